//! The requests and responses of [`keymend_types::api`], and what only a node adds to them.

use std::collections::BTreeSet;
use std::time::Duration;

pub use keymend_types::api::*;

use crate::{Instant, NodeId};

/// An [`AttemptHint`] with the time at which it reached this node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub(crate) hint: AttemptHint,
    pub(crate) received_at: Instant,
    /// Whether this node has verified the client's signature on arrival.
    pub(crate) is_verified: bool,
}

impl Call {
    /// Returns whether `request` is one of several items of this call.
    pub(crate) fn is_batch(&self, request: &Request) -> bool {
        !request.proof.is_empty() && !self.hint.is_combined
    }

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

/// Bounds the cost of a status under load.
const MAX_EXAMINED_COUNT: usize = 64;

/// Collects one [`Wait`] per reason, in the order of the reasons.
#[derive(Default)]
pub(crate) struct WaitList(pub(crate) Vec<Wait>);

impl WaitList {
    /// Adds `count` waiters. Only if there are few so far is `node_ids` consumed, and only in part.
    pub(crate) fn add_waiters(
        &mut self,
        reason: WaitReason,
        count: usize,
        node_ids: impl IntoIterator<Item = NodeId>,
    ) {
        if count == 0 {
            return;
        }
        let index =
            self.0.binary_search_by_key(&reason, |wait| wait.reason).unwrap_or_else(|index| {
                self.0.insert(index, Wait { reason, count: 0, node_ids: BTreeSet::new() });
                index
            });
        let wait = &mut self.0[index];
        if wait.count < MAX_EXAMINED_COUNT {
            wait.node_ids.extend(node_ids.into_iter().take(MAX_EXAMINED_COUNT));
        }
        wait.count += count;
    }
}
