//! The encoding of entries and votes.
//!
//! An entry travels as a [`SignedChange`]. Its submission signature is the operator's *attempt*, with
//! the round in `submitted_at_ms`, and its approvals are the nodes' votes for that attempt.

use std::collections::BTreeSet;

use keymend_crypto::identity::SigningKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Attempt;
use crate::ChangeDigest;
use crate::cluster::{Approval, ChangeError, LayoutId, SignedChange};
use crate::encoding::decode_json_strictly;

const ENTRY_PREFIX: &str = r#"{"entry":"#;

/// One step of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// One more than the highest index of `parents`, or 0.
    pub index: u64,
    /// The heads of the state against which the submitter checked `changes`.
    pub parents: BTreeSet<ChangeDigest>,
    /// The oldest active layout of that state. Its members vote.
    pub layout: LayoutId,
    /// The changes that the entry commits, in order.
    pub changes: Vec<ChangeDigest>,
}

#[derive(Serialize, Deserialize)]
struct EntryBody<E> {
    entry: E,
}

/// The two votes for an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VotePhase {
    /// The voter accepts the entry, and no lower round any more.
    Prepare,
    /// The voter has locked the entry, whose prepare certificate it has seen.
    Commit,
}

impl LogEntry {
    /// Encodes this entry, without signatures.
    pub fn encode_entry(&self) -> SignedChange {
        let body = serde_json::to_string(&EntryBody { entry: self });
        SignedChange::from_body(body.expect("an entry has only string keys").into())
    }
}

impl SignedChange {
    /// Returns whether this is an entry of the log, and so has no [`crate::cluster::Change`].
    pub fn is_entry(&self) -> bool {
        self.body.starts_with(ENTRY_PREFIX)
    }

    /// Decodes an entry. This checks no signature.
    pub fn parse_entry(&self) -> Result<LogEntry, ChangeError> {
        self.check_approval_count()?;
        if !self.is_entry() {
            return Err(ChangeError::Malformed("the body is not an entry".into()));
        }
        Ok(decode_json_strictly::<EntryBody<LogEntry>>(self.body.as_bytes())?.entry)
    }

    /// Returns the round and the digest of this entry.
    pub fn get_attempt(&self) -> Attempt {
        Attempt { round: self.get_round(), entry: self.compute_digest() }
    }

    /// Returns the vote of the node with `key` for this attempt.
    pub fn sign_vote(&self, phase: VotePhase, key: &SigningKey) -> Approval {
        let signature = key.sign_message(&self.get_vote_message(phase));
        Approval { operator: key.get_public_key(), signature }
    }

    pub(super) fn get_round(&self) -> u64 {
        self.submission.map_or(0, |submission| submission.submitted_at_ms)
    }

    pub(super) fn get_vote_message(&self, phase: VotePhase) -> Vec<u8> {
        let label = match phase {
            VotePhase::Prepare => b"keymend/1/prepare-vote\0".as_slice(),
            VotePhase::Commit => b"keymend/1/commit-vote\0",
        };
        [label, &self.hash_body::<32>(), &self.get_round().to_be_bytes()].concat()
    }
}
