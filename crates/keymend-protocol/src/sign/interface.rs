//! What the planner and the schemes tell each other.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::{Quorum, ShareIndex};

use super::scheme::Method;
use super::{AttemptId, Proposal};
use crate::api::Request;
use crate::key::{HeldVersion, KeyRecord};
use crate::{AuditEvent, Instant, NodeId};

/// P6: a request that has left the queue ends within this time.
pub(super) const SIGNING_TIMEOUT: Duration = Duration::from_secs(2);

/// An attempt that the planner has decided to start.
pub(crate) struct AttemptPlan {
    pub(super) method: Method,
    pub(super) attempt_id: AttemptId,
    /// The planner has authorized it, and derived `target` from it.
    pub(super) request: Arc<Request>,
    pub(super) target: SigningTarget,
    pub(super) version: HeldVersion,
    /// The signers other than this node, in the order of their share indexes.
    pub(super) peers: Vec<NodeId>,
    /// The time until the request's deadline.
    pub(super) remaining: Duration,
}

impl AttemptPlan {
    /// Returns the signers of a method that has 3.
    pub(super) fn get_quorum(&self) -> Quorum {
        let find_index = |offset: usize| {
            self.version.record.find_index(self.peers[offset]).expect("a signer is a holder")
        };
        Quorum::new([self.version.share.get_index(), find_index(0), find_index(1)])
            .expect("the signers are distinct")
    }

    pub(super) fn build_proposal<S: SignerSet>(&self, quorum: S) -> Proposal<S> {
        Proposal {
            attempt_id: self.attempt_id,
            request: self.request.clone(),
            version: self.version.id.digest,
            quorum,
            remaining_ms: self.remaining.as_millis() as u32,
        }
    }
}

impl<S> Proposal<S> {
    /// Returns when a signer that has received the proposal at `now` may drop its session.
    pub(super) fn get_deadline(&self, now: Instant) -> Instant {
        now + Duration::from_millis(self.remaining_ms.into()).min(SIGNING_TIMEOUT)
    }
}

/// How a proposal names its signers.
pub(crate) trait SignerSet: Copy {
    /// Returns the signers in the order of their share indexes.
    fn list_members(self, record: &KeyRecord) -> Vec<NodeId>;
}

impl SignerSet for Quorum {
    fn list_members(self, record: &KeyRecord) -> Vec<NodeId> {
        record.get_members(self).into()
    }
}

/// How far an attempt has got when it starts.
pub(crate) enum Start {
    /// Its proposals have been sent.
    Sent,
    /// [`Progress::Sent`] follows.
    Computing,
}

/// A step of an attempt that this node coordinates.
#[derive(Clone, Copy)]
pub(crate) enum Progress {
    /// The proposals have been sent.
    Sent,
    /// This node has waited for a refill since [`Self::Sent`]. The signers probably wait for theirs,
    /// so either of the remaining phases can take one more round trip.
    Delayed,
    /// A signer's first message has arrived, which depends on the proposal alone.
    Responded(NodeId),
    /// Nothing more is needed from any peer. [`Report::Finished`] follows.
    Complete,
}

/// What a scheme tells the planner.
pub(crate) enum Report {
    Progress(AttemptId, Progress),
    Finished(AttemptId, Box<Result<Aggregate, AggregateError>>),
    /// The request with this signing ID can get what it waited for.
    Prepared(u64),
    /// No open attempt with this peer can finish.
    PeerLost(NodeId),
}

/// A signature that has been verified (S4).
pub(crate) struct Aggregate {
    pub(super) signature: [u8; 64],
    pub(super) recovery_id: Option<u8>,
    /// The coordinator's own part, if the aggregation computed it.
    pub(super) unrecorded_part: Option<AuditEvent>,
}

/// The parts do not form a valid signature. Lists the signers known to be at fault, with the reason.
pub(crate) struct AggregateError(pub(super) Vec<(ShareIndex, String)>);
