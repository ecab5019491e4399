//! The timers and job results of signing, and its entry points on [`Node`].

use std::time::Duration;

use super::SignMessage;
use super::planner::VerifiedRequest;
use super::scheme::SchemeResult;
use crate::schedule::{JobResult, Timer};
use crate::{Node, NodeId};

pub(crate) enum SigningTimer {
    /// The request with this signing ID may need another attempt.
    Coordination(u64),
    /// Updates of triple seeds may be due.
    Seeds,
    /// Queued requests may have expired.
    Queue,
    /// The next paced job of an ECDSA setup or pool may start.
    PairJobs,
}

#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
pub(crate) enum SigningResult {
    Verified(VerifiedRequest),
    Scheme(SchemeResult),
}

impl From<SigningTimer> for Timer {
    fn from(timer: SigningTimer) -> Self {
        Self::Signing(timer)
    }
}

impl From<SchemeResult> for SigningResult {
    fn from(result: SchemeResult) -> Self {
        Self::Scheme(result)
    }
}

/// For a job that is not part of the signing backlog.
impl From<SchemeResult> for JobResult {
    fn from(result: SchemeResult) -> Self {
        Self::Signing(Duration::ZERO, result.into())
    }
}

impl Node {
    /// Returns whether this process has yet to finish its recovery and its ECDSA setups for the first
    /// time. Until then a request takes extra round trips here, so clients and peers prefer other holders.
    pub fn is_warming_up(&self) -> bool {
        self.signing.is_warming_up()
    }

    /// Returns whether at least 2 connected peers have not reported a complete recovery.
    pub fn has_concurrent_recoveries(&self) -> bool {
        let context = &self.context;
        let mut recovering = context.peer_health.iter().filter(|(peer_id, health)| {
            !health.is_recovered && **peer_id != context.id && context.has_link(**peer_id)
        });
        recovering.nth(1).is_some()
    }

    pub(crate) fn handle_sign_message(&mut self, sender: NodeId, message: SignMessage) {
        let is_recovered = matches!(message, SignMessage::Probe)
            && self.reconciler.is_recovery_complete(&self.context);
        self.signing.handle_message(&mut self.context, sender, message, is_recovered);
    }

    pub(crate) fn maintain_signing(&mut self) {
        let is_recovered = self.reconciler.is_recovery_complete(&self.context);
        self.signing.handle_tick(&mut self.context, is_recovered);
    }

    /// Counts the triple seeds that this node can sign with (S8), the replaced ones included.
    pub fn count_triple_seeds(&self) -> usize {
        self.signing.schemes.count_triple_seeds()
    }

    pub(crate) fn can_sign_with(&self, peer_id: NodeId) -> bool {
        self.signing.can_sign_with(&self.context, peer_id)
    }

    pub(crate) fn has_startup_backlog(&self) -> bool {
        self.signing.has_startup_backlog(&self.context)
    }
}
