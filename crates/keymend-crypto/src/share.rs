//! Shares that have passed the commitment check.

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use zeroize::Zeroize;

use crate::{
    Commitments, Curve, Error, Result, SecretScalar, ShareIndex,
    group::{Group, Scalar, dispatch},
    polynomial::evaluate_commitments,
};

/// Out of range on both curves, so that no computation accepts it.
static INVALID_SECRET: LazyLock<SecretScalar> =
    LazyLock::new(|| SecretScalar::from_bytes([0xff; 32]));

/// A value that has the commitments of a share.
pub type SharedCommitments = Arc<dyn AsRef<Commitments> + Send + Sync>;

/// A share that satisfies `s·G = C_0 + i·C_1 + i²·C_2` for its key's commitments.
///
/// R7: only this type can sign, deal or help a repair. It cannot be deserialized or cloned. The check
/// precedes its construction or, after [`defer_share_check`], the first use of its secret.
pub struct VerifiedShare {
    curve: Curve,
    index: ShareIndex,
    secret: SecretScalar,
    /// Set if the check was deferred.
    commitments: Option<SharedCommitments>,
    /// Whether the check has passed.
    is_valid: AtomicBool,
}

impl fmt::Debug for VerifiedShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("VerifiedShare");
        output.field("curve", &self.curve).field("index", &self.index);
        output.field("secret", &self.secret).finish_non_exhaustive()
    }
}

impl VerifiedShare {
    /// Checks `secret` against the decoded `commitments`.
    pub(crate) fn new<G: Group>(
        commitments: &[G::Point],
        index: ShareIndex,
        secret: SecretScalar,
    ) -> Result<Self> {
        let public_share = G::multiply_generator(&*secret.decode_scalar()?);
        if !G::are_equal(&public_share, &evaluate_commitments::<G>(commitments, index)) {
            return Err(Error::ShareMismatch(index));
        }
        Ok(Self {
            curve: G::Scalar::CURVE,
            index,
            secret,
            commitments: None,
            is_valid: true.into(),
        })
    }

    /// Returns the evaluation point of the share.
    pub const fn get_index(&self) -> ShareIndex {
        self.index
    }

    /// Returns the curve of the share.
    pub const fn get_curve(&self) -> Curve {
        self.curve
    }

    /// Returns whether the check is deferred, and has not passed yet.
    pub fn is_check_pending(&self) -> bool {
        !self.is_valid.load(Relaxed)
    }

    /// Runs the deferred check, unless it has passed.
    pub fn finish_check(&self) -> Result<()> {
        if let Some(commitments) = self.commitments.as_deref().filter(|_| self.is_check_pending()) {
            verify_share(self.curve, commitments.as_ref(), self.index, self.secret.clone())?;
            self.is_valid.store(true, Relaxed);
        }
        Ok(())
    }

    /// Returns the secret value, after [`Self::finish_check`]. If that fails, the result is a
    /// constant outside the scalar range, which every computation rejects.
    pub fn expose_secret(&self) -> &SecretScalar {
        if self.finish_check().is_ok() { &self.secret } else { &INVALID_SECRET }
    }

    /// Returns the secret value without a check, so that a store can write it again unchanged.
    pub const fn expose_stored_secret(&self) -> &SecretScalar {
        &self.secret
    }
}

/// Returns a share whose check against `commitments` precedes its first use.
///
/// This is for a share that was verified before it was sealed. `journal/large-stores.md` has the gain.
pub fn defer_share_check(
    curve: Curve,
    commitments: SharedCommitments,
    index: ShareIndex,
    secret: SecretScalar,
) -> VerifiedShare {
    VerifiedShare { curve, index, secret, commitments: Some(commitments), is_valid: false.into() }
}

/// A [`VerifiedShare`] without allocations, for a value that already has a fixed address.
///
/// R7: it is valid only as the copy of a valid share, or after its own check. The default is invalid.
pub struct PackedShare {
    curve: Curve,
    index: ShareIndex,
    secret: [u8; 32],
    is_valid: AtomicBool,
}

impl Default for PackedShare {
    fn default() -> Self {
        let (curve, index) = (Curve::ALL[0], ShareIndex::ALL[0]);
        Self { curve, index, secret: *INVALID_SECRET.expose_bytes(), is_valid: false.into() }
    }
}

impl PackedShare {
    /// Copies `share` in place, since a move of this value would leave a copy of the secret.
    pub fn copy_share(&mut self, share: &VerifiedShare) {
        (self.curve, self.index) = (share.curve, share.index);
        self.secret.copy_from_slice(share.secret.expose_bytes());
        self.is_valid = (!share.is_check_pending()).into();
    }

    /// Like [`VerifiedShare::is_check_pending`].
    pub fn is_check_pending(&self) -> bool {
        !self.is_valid.load(Relaxed)
    }

    /// Like [`VerifiedShare::finish_check`].
    pub fn finish_check(&self, commitments: &Commitments) -> Result<()> {
        if self.is_check_pending() {
            let secret = SecretScalar::copy_from(&self.secret);
            verify_share(self.curve, commitments, self.index, secret)?;
            self.is_valid.store(true, Relaxed);
        }
        Ok(())
    }

    /// Returns a copy of the share. If its check is pending, that uses `commitments`.
    pub fn unpack_share(&self, commitments: SharedCommitments) -> VerifiedShare {
        let is_valid = !self.is_check_pending();
        VerifiedShare {
            curve: self.curve,
            index: self.index,
            secret: SecretScalar::copy_from(&self.secret),
            commitments: (!is_valid).then_some(commitments),
            is_valid: is_valid.into(),
        }
    }
}

impl Drop for PackedShare {
    fn drop(&mut self) {
        self.secret.zeroize();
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Quorum;
    use crate::dealing::{combine_creation, deal_random_secret};
    use crate::repair::{MaskSeed, RepairContext, compute_contribution};

    struct Record(Commitments);

    impl AsRef<Commitments> for Record {
        fn as_ref(&self) -> &Commitments {
            &self.0
        }
    }

    /// R7
    #[test]
    fn deferred_check_precedes_the_first_use() {
        let ([first, second, third, fourth, _], mut rng) =
            (ShareIndex::ALL, ChaCha8Rng::seed_from_u64(0));
        for curve in Curve::ALL {
            let dealings = ShareIndex::ALL.map(|dealer| {
                let dealing = deal_random_secret(curve, &[0; 32], dealer, &mut rng);
                (dealing.public, dealing.sub_shares[0].clone())
            });
            let (commitments, valid) = combine_creation(curve, &[0; 32], first, &dealings).unwrap();
            let context = RepairContext {
                cluster_id: [0; 16],
                record_digest: [0; 32],
                target: fourth,
                requester_node_id: 4,
                requester_incarnation: [0; 16],
                helpers: Quorum::new([first, second, third]).unwrap(),
                helper_node_ids: [1, 2, 3],
            };
            let seeds = [1, 2].map(|byte| MaskSeed::from_bytes([byte; 32]));
            for (secret, is_valid) in [(valid.expose_secret(), true), (&dealings[0].1, false)] {
                let share =
                    defer_share_check(curve, Arc::new(Record(commitments)), first, secret.clone());
                assert!(share.is_check_pending());
                assert_eq!(
                    compute_contribution(&share, &context, seeds.each_ref()).is_ok(),
                    is_valid
                );
                assert_eq!(share.is_check_pending(), !is_valid);
                assert_eq!(share.expose_stored_secret(), secret);
            }
        }
    }
}
