//! The key of an operator, which can be in another process or on a device.

use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_types::cluster::{Approval, OperatorSet, SignedChange, SubmissionSignature};

use crate::Result;

/// Signs with an operator's Ed25519 key. A call may prompt, and so take any time.
pub trait OperatorKey {
    /// Returns the public key.
    fn get_public_key(&self) -> PublicKey;

    /// Returns a valid signature of `message`, or [`Error::Signing`](crate::Error::Signing).
    fn create_signature(&self, message: &[u8]) -> Result<Signature>;

    /// Adds this operator's approval to `signed`.
    fn approve_change(&self, signed: &mut SignedChange) -> Result<()> {
        let signature = self.create_signature(&signed.get_signed_message())?;
        signed.insert_approval(Approval { operator: self.get_public_key(), signature });
        Ok(())
    }
}

impl OperatorKey for SigningKey {
    fn get_public_key(&self) -> PublicKey {
        self.get_public_key()
    }

    fn create_signature(&self, message: &[u8]) -> Result<Signature> {
        Ok(self.sign_message(message))
    }
}

/// Returns the first of `keys` that belongs to `operators`.
pub(crate) fn find_operator_key<'a, K: OperatorKey>(
    keys: &'a [K],
    operators: &OperatorSet,
) -> Option<&'a K> {
    keys.iter().find(|key| operators.get_keys().contains(&key.get_public_key()))
}

/// T10: adds the signature with which `key` submits `signed`.
pub(crate) fn sign_submission(key: &impl OperatorKey, signed: &mut SignedChange) -> Result<()> {
    let (operator, submitted_at_ms) = (key.get_public_key(), crate::get_unix_time_ms());
    let signature = key.create_signature(&signed.get_submission_message(submitted_at_ms))?;
    signed.submission = Some(SubmissionSignature { operator, submitted_at_ms, signature });
    Ok(())
}
