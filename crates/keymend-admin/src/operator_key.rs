//! The key of an operator, which can be in another process or on a device.

use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_types::cluster::{
    Approval, ClusterState, OperatorSet, SignedChange, SubmissionSignature,
};

use crate::{Error, Result};

/// Signs with an operator's Ed25519 key. A call may prompt, and so take any time.
pub trait OperatorKey {
    /// Returns the public key.
    fn get_public_key(&self) -> PublicKey;

    /// Returns a valid signature of `message`, or [`Error::Signing`].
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

/// Returns the first of `keys` that belongs to a current operator of `state`.
pub(crate) fn select_submitter<'a, K: OperatorKey>(
    keys: &'a [K],
    state: &ClusterState,
) -> Result<&'a K> {
    let message = "the submission needs the --operator-key of one current operator";
    find_operator_key(keys, state.get_operators())
        .ok_or_else(|| Error::InvalidInput(message.into()))
}

/// T10: adds the signature with which `key` submits `signed`. The time of an entry is its round.
pub(crate) fn sign_submission(
    key: &impl OperatorKey,
    signed: &mut SignedChange,
    submitted_at_ms: u64,
) -> Result<()> {
    let operator = key.get_public_key();
    let signature = key.create_signature(&signed.get_submission_message(submitted_at_ms))?;
    signed.submission = Some(SubmissionSignature { operator, submitted_at_ms, signature });
    Ok(())
}
