//! The text of a change, with the results that a merge would otherwise compute many times.

use std::fmt;
use std::num::NonZero;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use keymend_crypto::batch_verification::verify_signatures;
use keymend_crypto::identity::{PublicKey, Signature};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ChangeError, ChangeHeader, SignedChange};
use crate::encoding::hash_parts;

/// The changes whose signatures are verified together.
const CHANGES_PER_BATCH: usize = 1024;

/// The immutable body of a [`SignedChange`]. Clones share it, and what is known about it.
#[derive(Clone)]
pub struct ChangeText(Arc<SharedText>);

struct SharedText {
    text: Arc<str>,
    hash: OnceLock<[u8; 32]>,
    header: OnceLock<Option<Box<ChangeHeader>>>,
    /// The tags of the signatures that [`SignedChange::precompute_verification`] has found valid.
    valid_signatures: OnceLock<Box<[[u8; 32]]>>,
}

#[derive(Deserialize)]
struct BodyPrefix {
    header: Option<Box<ChangeHeader>>,
}

impl ChangeText {
    pub(super) fn get_hash(&self) -> &[u8; 32] {
        self.0.hash.get_or_init(|| hash_parts("keymend/1/change", &[self.as_bytes()]))
    }

    pub(super) fn parse_header(&self) -> Result<Option<&ChangeHeader>, ChangeError> {
        if let Some(header) = self.0.header.get() {
            return Ok(header.as_deref());
        }
        let header = serde_json::from_str::<BodyPrefix>(self)?.header;
        Ok(self.0.header.get_or_init(|| header).as_deref())
    }

    /// Returns the result of [`PublicKey::verify_signature`].
    pub(super) fn is_signature_valid(
        &self,
        key: PublicKey,
        message: &[u8],
        signature: Signature,
    ) -> bool {
        let tags = self.0.valid_signatures.get();
        tags.is_some_and(|tags| tags.contains(&compute_tag(key, message, signature)))
            || key.verify_signature(message, &signature).is_ok()
    }
}

fn compute_tag(key: PublicKey, message: &[u8], signature: Signature) -> [u8; 32] {
    hash_parts("keymend/7/valid-signature", &[&key.0, &signature.0, message])
}

impl SignedChange {
    /// Verifies the operators' signatures of `changes` in batches, on all cores, so that later merges
    /// of them or their clones need not. This changes the result of no merge.
    pub fn precompute_verification(changes: &[Self]) {
        let next_index = AtomicUsize::new(0);
        let verify_batches = || {
            let take_batch = || {
                changes.chunks(CHANGES_PER_BATCH).nth(next_index.fetch_add(1, Ordering::Relaxed))
            };
            std::iter::from_fn(take_batch).for_each(verify_batch)
        };
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        std::thread::scope(|scope| {
            for _ in 1..core_count.min(changes.len().div_ceil(CHANGES_PER_BATCH)) {
                scope.spawn(verify_batches);
            }
            verify_batches();
        });
    }

    /// The approvals of an entry are votes, which only its certificate's check can verify.
    fn list_operator_signatures(&self) -> Vec<(PublicKey, Vec<u8>, Signature)> {
        let approvals = (self.approvals.iter().filter(|_| !self.is_entry()))
            .map(|approval| (approval.operator, self.get_signed_message(), approval.signature));
        let submission = self.submission.map(|submission| {
            let message = self.get_submission_message(submission.submitted_at_ms);
            (submission.operator, message, submission.signature)
        });
        approvals.chain(submission).collect()
    }
}

/// Records the signatures of `changes` as valid, unless any of them is not.
fn verify_batch(changes: &[SignedChange]) {
    let signatures = Vec::from_iter(changes.iter().map(SignedChange::list_operator_signatures));
    let batch = signatures.iter().flatten();
    let batch = batch.map(|(key, message, signature)| (*key, message.as_slice(), *signature));
    if verify_signatures(&Vec::from_iter(batch), &mut rand::rng()).is_err() {
        return;
    }
    for (change, signatures) in changes.iter().zip(signatures) {
        let tags = signatures
            .iter()
            .map(|(key, message, signature)| compute_tag(*key, message, *signature));
        change.body.0.valid_signatures.get_or_init(|| tags.collect());
        if !change.is_entry() {
            let _ = change.body.parse_header();
        }
    }
}

impl From<Arc<str>> for ChangeText {
    fn from(text: Arc<str>) -> Self {
        let (hash, header, valid_signatures) = Default::default();
        Self(Arc::new(SharedText { text, hash, header, valid_signatures }))
    }
}

impl From<String> for ChangeText {
    fn from(text: String) -> Self {
        Arc::<str>::from(text).into()
    }
}

impl From<ChangeText> for Arc<str> {
    fn from(text: ChangeText) -> Self {
        text.0.text.clone()
    }
}

impl Deref for ChangeText {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0.text
    }
}

impl PartialEq for ChangeText {
    fn eq(&self, other: &Self) -> bool {
        self.0.text == other.0.text
    }
}

impl Eq for ChangeText {}

impl fmt::Debug for ChangeText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0.text, formatter)
    }
}

impl fmt::Display for ChangeText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self)
    }
}

impl Serialize for ChangeText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for ChangeText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;

    fn sign_change(index: usize, operator: &SigningKey) -> SignedChange {
        let mut change = SignedChange::from_body(format!("{{\"index\":{index}}}").into());
        change.add_approval(operator);
        change.add_submission(operator, 1);
        change
    }

    #[test]
    fn precomputed_verification_accepts_no_invalid_signature_of_a_batch() {
        let operator = SigningKey::from_seed(&[1; 32]);
        let mut changes =
            Vec::from_iter((0..CHANGES_PER_BATCH + 2).map(|index| sign_change(index, &operator)));
        changes[7].approvals[0].signature = changes[8].approvals[0].signature;
        SignedChange::precompute_verification(&changes);
        for (index, change) in changes.iter().enumerate() {
            let is_recorded = change.body.0.valid_signatures.get().is_some();
            assert_eq!(is_recorded, index >= CHANGES_PER_BATCH, "index {index}");
            assert_eq!(change.list_approvers().count(), usize::from(index != 7), "index {index}");
            assert!(change.get_verified_submission().is_some(), "index {index}");
        }
    }

    #[test]
    fn precomputed_verification_covers_no_other_signature_of_a_clone() {
        let [operator, other] = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        let change = sign_change(0, &operator);
        SignedChange::precompute_verification(std::slice::from_ref(&change));
        let mut clones = [(); 3].map(|()| change.clone());
        clones[0].approvals[0].operator = other.get_public_key();
        clones[1].approvals[0].signature = change.submission.unwrap().signature;
        clones[2].submission.as_mut().unwrap().submitted_at_ms = 2;
        assert!(clones[..2].iter().all(|clone| clone.list_approvers().next().is_none()));
        assert_eq!(clones[2].get_verified_submission(), None);
    }
}
