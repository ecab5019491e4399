//! Shares that have passed the commitment check.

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
