//! Shares that have passed the commitment check.

use std::fmt;
use std::sync::Arc;

use zeroize::Zeroize;

use crate::{
    Commitments, Curve, Error, Result, SecretScalar, ShareIndex,
    group::{Group, Scalar, dispatch},
    polynomial::evaluate_commitments,
};

/// A share that satisfies `s·G = C_0 + i·C_1 + i²·C_2` for its key's commitments.
///
/// R7: only this type can sign, deal or help a repair. It cannot be deserialized or cloned.
#[derive(Debug)]
pub struct VerifiedShare {
    curve: Curve,
    index: ShareIndex,
    secret: SecretScalar,
}

impl VerifiedShare {
    /// The only constructor: it checks `secret` against the decoded `commitments`.
    pub(crate) fn new<G: Group>(
        commitments: &[G::Point],
        index: ShareIndex,
        secret: SecretScalar,
    ) -> Result<Self> {
        let public_share = G::multiply_generator(&*secret.decode_scalar()?);
        if !G::are_equal(&public_share, &evaluate_commitments::<G>(commitments, index)) {
            return Err(Error::ShareMismatch(index));
        }
        Ok(Self { curve: G::Scalar::CURVE, index, secret })
    }

    /// Returns the evaluation point of the share.
    pub const fn get_index(&self) -> ShareIndex {
        self.index
    }

    /// Returns the curve of the share.
    pub const fn get_curve(&self) -> Curve {
        self.curve
    }

    /// Returns the secret value.
    pub const fn expose_secret(&self) -> &SecretScalar {
        &self.secret
    }
}

/// A share's secret, curve and index.
const PACKED_SHARE_BYTES: usize = 34;
const COUNT_BYTES: usize = size_of::<u32>();

/// Verified shares and their owner's public bytes in one allocation, which clones share.
///
/// R7: it accepts only verified shares and cannot be changed, so it yields only verified shares.
#[derive(Clone)]
pub struct PackedShares(
    /// The number of shares as a `u32`, the shares, and the public bytes.
    Arc<[u8]>,
);

impl PackedShares {
    /// Copies `public_bytes` and `shares`.
    pub fn new<'a>(
        public_bytes: &[u8],
        shares: impl ExactSizeIterator<Item = &'a VerifiedShare>,
    ) -> Self {
        let public_offset = COUNT_BYTES + shares.len() * PACKED_SHARE_BYTES;
        let mut allocation: Arc<[u8]> =
            std::iter::repeat_n(0, public_offset + public_bytes.len()).collect();
        let bytes = Arc::get_mut(&mut allocation).expect("the allocation is new");
        bytes[..COUNT_BYTES].copy_from_slice(&(shares.len() as u32).to_ne_bytes());
        bytes[public_offset..].copy_from_slice(public_bytes);
        let chunks = bytes[COUNT_BYTES..].as_chunks_mut::<PACKED_SHARE_BYTES>().0;
        for ([secret @ .., curve, index], share) in chunks.iter_mut().zip(shares) {
            secret.copy_from_slice(share.secret.expose_bytes());
            *curve = u8::from(share.curve != Curve::ALL[0]);
            *index = share.index.to_offset() as u8;
        }
        Self(allocation)
    }

    /// Returns the `public_bytes` of [`Self::new`].
    pub fn get_public_bytes(&self) -> &[u8] {
        &self.0[self.get_public_offset()..]
    }

    /// Returns copies of the shares, in their original order.
    pub fn list_shares(&self) -> impl Iterator<Item = VerifiedShare> {
        let chunks =
            self.0[COUNT_BYTES..self.get_public_offset()].as_chunks::<PACKED_SHARE_BYTES>().0;
        chunks.iter().map(|[secret @ .., curve, index]| VerifiedShare {
            curve: Curve::ALL[usize::from(*curve)],
            index: ShareIndex::ALL[usize::from(*index)],
            secret: SecretScalar::from_bytes(*secret),
        })
    }

    fn get_public_offset(&self) -> usize {
        let count = self.0.first_chunk().expect("the bytes begin with the count");
        COUNT_BYTES + u32::from_ne_bytes(*count) as usize * PACKED_SHARE_BYTES
    }
}

impl Drop for PackedShares {
    /// If two threads drop the last two clones at once, only the node's allocator zeroes the shares.
    fn drop(&mut self) {
        let public_offset = self.get_public_offset();
        if let Some(bytes) = Arc::get_mut(&mut self.0) {
            bytes[..public_offset].zeroize();
        }
    }
}

impl fmt::Debug for PackedShares {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PackedShares(<{} bytes>)", self.0.len())
    }
}

/// Checks `secret` against `commitments` at `index`.
///
/// The commitments get no subgroup check here. They had one when they were dealt, so the caller
/// must take them from a certified key record.
pub fn verify_share(
    curve: Curve,
    commitments: &Commitments,
    index: ShareIndex,
    secret: SecretScalar,
) -> Result<VerifiedShare> {
    dispatch!(curve, G => VerifiedShare::new::<G>(&G::decode_points(&commitments.0)?, index, secret))
}
