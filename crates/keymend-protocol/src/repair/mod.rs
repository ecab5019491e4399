//! Blinded repair: each of 3 helpers sends the requester one contribution to its share.
//!
//! The [`requester`] asks for one version of one key. A blank node first asks for whole [`range`]s
//! of keys. Both ways share the [`helper`]'s rules and the checks in [`verify`].

mod helper;
mod queue;
mod range;
mod range_check;
mod requester;
mod verify;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{Quorum, SecretScalar, ShareIndex, THRESHOLD};
use serde::{Deserialize, Serialize};

pub(crate) use range::AnsweredRange;
pub use range::{KeyRange, RangeBody, RangeRequest, RangeResponse};
pub(crate) use range_check::{CheckedRange, RangeChecker};
pub(crate) use requester::RepairOrder;

use self::queue::Work;
use crate::invariant::{InvariantResult, require_equal};
use crate::key::CertifiedRecord;
use crate::reconcile::Reconciler;
use crate::schedule::{AdaptiveTimeout, RateLimiter};
use crate::{Context, Instant, KeyId, Limits, NodeId, RecordDigest};

/// The bounds of the time after which a silent helper's keys go to other helpers.
pub(crate) const MIN_REPAIR_TIMEOUT: Duration = Duration::from_millis(200);
pub(crate) const MAX_REPAIR_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a silent or wrong helper is chosen last. It is never excluded.
const SUSPECT_DURATION: Duration = Duration::from_secs(3);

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
    /// Asks whether the receiver can help with ranges of keys.
    CountRequest,
    /// The number of versions that the sender holds together with the receiver; `None` while the
    /// sender repairs ranges itself.
    Count(Option<u32>),
    /// Asks a helper for its contributions to a range of keys.
    RangeRequest(Arc<RangeRequest>),
    /// A helper's answer, on its direct link to the requester (R4).
    RangeResponse(RangeResponse),
}

/// A version and a helper set. The lost index is not a field: it follows from the sender (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RepairTarget {
    /// The key.
    pub key_id: KeyId,
    /// The version.
    pub digest: RecordDigest,
    /// The helpers' share indexes.
    pub helpers: Quorum,
}

/// Returns the position of the helper that sends the record of `key_id`, among the 3.
pub fn select_record_sender(key_id: &KeyId) -> usize {
    usize::from(key_id.0[38]) % THRESHOLD
}

/// Returns the 4 helper sets for the lost `index`. Their order spreads the keys evenly over them.
fn list_helper_sets(key_id: &KeyId, index: ShareIndex) -> impl Iterator<Item = Quorum> + use<> {
    const SET_COUNT: usize = 4;
    let sets = Quorum::ALL.into_iter().filter(move |helpers| !helpers.contains(index));
    sets.cycle().skip(usize::from(key_id.0[39]) % SET_COUNT).take(SET_COUNT)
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
            timeout: AdaptiveTimeout::new(MIN_REPAIR_TIMEOUT, MAX_REPAIR_TIMEOUT),
            helper_budget: RateLimiter::default(),
            request_queue: queue::RequestQueue::default(),
        }
    }
}

impl Repairs {
    pub(crate) fn add_suspect(&mut self, helper: NodeId, now: Instant) {
        self.suspects.insert(helper, now + SUSPECT_DURATION);
    }

    pub(crate) fn is_suspect(&self, helper: NodeId, now: Instant) -> bool {
        self.suspects.get(&helper) > Some(&now)
    }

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
            RepairMessage::Request { target, needs_record } => {
                self.admit_repair_request(context, sender, Work::Key { target, needs_record })
            }
            RepairMessage::RangeRequest(request) => {
                self.admit_repair_request(context, sender, Work::Range(request, context.get_now()))
            }
            RepairMessage::CountRequest => {
                context.send_message(sender, RepairMessage::Count(self.count_common_keys(sender)))
            }
            RepairMessage::Count(count) => self.handle_key_count(context, sender, count),
            RepairMessage::RangeResponse(response) => {
                self.handle_range_response(context, sender, response)
            }
            RepairMessage::Response { target, contribution } => {
                self.receive_contribution(context, sender, target, contribution)
            }
        }
    }
}
