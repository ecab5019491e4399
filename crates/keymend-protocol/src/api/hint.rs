//! What a caller says about an attempt, besides the request that it has signed.

use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use serde::{Deserialize, Serialize};

use crate::{Instant, NodeId};

/// Unsigned facts about the call to which an attempt belongs (S5). They affect timing, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptHint {
    /// The time since the call began.
    pub age_ms: u32,
    /// The time after which the caller no longer needs an answer.
    pub remaining_ms: Option<u32>,
    /// The nodes that fell silent during this call.
    pub failed_nodes: [Option<NodeId>; HOLDER_COUNT - THRESHOLD],
    /// Whether a responsive node is still working on the call. Such an attempt is never queued.
    pub is_speculative: bool,
}

/// An [`AttemptHint`] with the time at which it reached this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub(crate) hint: AttemptHint,
    pub(crate) received_at: Instant,
    /// Whether this node has verified the client's signature on arrival.
    pub(crate) is_verified: bool,
}

impl Call {
    pub(crate) fn get_age(&self, now: Instant) -> Duration {
        Duration::from_millis(self.hint.age_ms.into()) + (now - self.received_at)
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        let remaining = self.hint.remaining_ms.map(|ms| Duration::from_millis(ms.into()));
        self.received_at + remaining.unwrap_or(Duration::MAX)
    }

    /// Returns the hint for an attempt that this node sends at `now`.
    pub(crate) fn build_hint(&self, now: Instant) -> AttemptHint {
        let elapsed_ms = (now - self.received_at).as_millis() as u32;
        AttemptHint {
            age_ms: self.hint.age_ms.saturating_add(elapsed_ms),
            remaining_ms: self.hint.remaining_ms.map(|ms| ms.saturating_sub(elapsed_ms)),
            ..self.hint
        }
    }
}
