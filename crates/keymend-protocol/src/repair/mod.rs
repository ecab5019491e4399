//! Blinded repair of one share: one request to each of 3 helpers, and one response from each.
//!
//! The transport coalesces the messages for each helper, so a rebuild is one stream per peer.

mod helper;
mod queue;
mod requester;
mod verify;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::{Quorum, SecretScalar};
use serde::{Deserialize, Serialize};

pub(crate) use requester::RepairOrder;

use crate::invariant::{InvariantResult, require_equal};
use crate::key::CertifiedRecord;
use crate::reconcile::Reconciler;
use crate::schedule::{AdaptiveTimeout, RateLimiter};
use crate::{Context, Instant, KeyId, Limits, NodeId, RecordDigest};

/// A message of a repair.
#[derive(Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    /// Asks a helper for its contribution.
    Request {
        /// What is repaired, and by whom.
        target: RepairTarget,
        /// Whether this helper also sends the record.
        needs_record: bool,
    },
    /// A helper's answer, on its direct link to the requester (R4).
    Response {
        /// Echoes the request.
        target: RepairTarget,
        /// `None` is a refusal.
        contribution: Option<Contribution>,
    },
}

/// A version and a helper set. The lost index is not a field: it follows from the sender (R3).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RepairTarget {
    /// The key.
    pub key_id: KeyId,
    /// The version.
    pub digest: RecordDigest,
    /// The helpers' share indexes.
    pub helpers: Quorum,
}

/// One helper's masked part of a share.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contribution {
    /// The weighted share plus two masks.
    pub value: SecretScalar,
    /// The IDs of the seeds shared with the other two helpers, in index order (R2).
    pub seed_ids: [u64; 2],
    /// The hash of the helper's certificate. Three equal hashes include an honest one.
    pub certificate_hash: [u8; 32],
    /// The record, if it was requested.
    pub certified: Option<CertifiedRecord>,
}

pub(crate) struct Repairs {
    running: BTreeMap<KeyId, Box<requester::Repair>>,
    /// Helpers that were silent or wrong, and until when they are chosen last.
    suspects: BTreeMap<NodeId, Instant>,
    timeout: AdaptiveTimeout,
    /// R9: one budget for all requesters.
    helper_budget: RateLimiter,
    request_queue: queue::RequestQueue,
}

impl Default for Repairs {
    fn default() -> Self {
        Self {
            running: BTreeMap::new(),
            suspects: BTreeMap::new(),
            timeout: AdaptiveTimeout::new(Duration::from_millis(200), Duration::from_secs(3)),
            helper_budget: RateLimiter::default(),
            request_queue: queue::RequestQueue::default(),
        }
    }
}

impl Repairs {
    pub(crate) fn count_sessions(&self) -> usize {
        self.running.len() + self.request_queue.count_requests()
    }

    /// Checks the helper's queue, and that each running repair belongs to one of `working_keys`.
    pub(crate) fn check_invariants<'a>(
        &self,
        limits: &Limits,
        working_keys: impl Iterator<Item = &'a KeyId>,
    ) -> InvariantResult {
        let owned_count = working_keys.filter(|key_id| self.running.contains_key(key_id)).count();
        require_equal("the count of running repairs", self.running.len(), owned_count)?;
        self.request_queue.check_invariants(limits.queued_repair_requests)
    }
}

impl Reconciler {
    pub(crate) fn handle_repair_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: RepairMessage,
    ) {
        match message {
            RepairMessage::Request { target, needs_record } => self.admit_repair_request(
                context,
                queue::QueuedRequest { requester: sender, target, needs_record },
            ),
            RepairMessage::Response { target, contribution } => {
                self.receive_contribution(context, sender, target, contribution)
            }
        }
    }
}
