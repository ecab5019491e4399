//! The peers that can help a pass, and what they say about the number of keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use crate::repair::RepairMessage;
use crate::{Context, Instant, NodeId};

/// While peers still join at shorter intervals than this, the pass waits for the others.
const JOIN_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Helpers {
    peers: BTreeMap<NodeId, HelperState>,
    /// When a peer was last asked for the first time, or first answered.
    pub(super) joined_at: Option<Instant>,
}

#[derive(Default)]
struct HelperState {
    /// The content of its latest [`RepairMessage::Count`].
    answer: Option<Option<u32>>,
    /// Whether it has left a range unanswered since. The next count shows that its queue is empty.
    is_overdue: bool,
}

/// Returns whether `helper_count` helpers can repair a useful part of the keys.
pub(super) fn are_enough(context: &Context, helper_count: usize) -> bool {
    helper_count >= THRESHOLD && 2 * helper_count > context.links.get_cell_peers().len()
}

/// Returns whether a key of this node can have fewer than 3 other holders outside `peers`.
pub(super) fn can_leave_key_without_quorum(context: &Context, peers: &BTreeSet<NodeId>) -> bool {
    (context.cluster.get_active_layouts())
        .any(|placement| placement.count_joint_holders(context.id, peers) >= THRESHOLD)
}

impl Helpers {
    /// Asks `peer` for its count, unless it already helps.
    pub(super) fn request_count(&mut self, context: &mut Context, peer: NodeId) {
        self.peers.entry(peer).or_insert_with(|| {
            self.joined_at = Some(context.get_now());
            HelperState::default()
        });
        if self.find_answer(peer).flatten().is_none() {
            context.send_message(peer, RepairMessage::CountRequest);
        }
    }

    pub(super) fn record_count(&mut self, peer: NodeId, count: Option<u32>, now: Instant) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        peer.is_overdue = false;
        if peer.answer.replace(count).is_none() {
            self.joined_at = Some(now);
        }
    }

    pub(super) fn mark_overdue(&mut self, context: &mut Context, peer: NodeId) {
        self.peers.entry(peer).and_modify(|peer| peer.is_overdue = true);
        self.request_count(context, peer);
    }

    fn find_answer(&self, peer: NodeId) -> Option<Option<u32>> {
        self.peers.get(&peer).filter(|peer| !peer.is_overdue)?.answer
    }

    pub(super) fn has_declined(&self, peer: NodeId) -> bool {
        self.find_answer(peer) == Some(None)
    }

    /// Returns whether the latest answer of `peer` was a count, even if it is overdue now.
    pub(super) fn has_keys(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.answer.flatten().is_some())
    }

    /// Returns the peers that can help now.
    pub(super) fn list_ready(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let is_ready = |peer: &NodeId| {
            self.find_answer(*peer).flatten().is_some() && context.is_responsive(*peer)
        };
        context.links.get_cell_peers().iter().copied().filter(is_ready)
    }

    pub(super) fn have_all_answered(&self, context: &Context) -> bool {
        context.links.get_cell_peers().iter().all(|peer| self.find_answer(*peer).is_some())
    }

    /// Returns whether helpers are about to join. The blank nodes of a returning
    /// zone start at different times, and no key waits for them.
    pub(super) fn are_joining(&self, context: &Context) -> bool {
        let is_zone_returning = self.peers.keys().any(|peer| self.has_declined(*peer));
        let peers = context.links.get_cell_peers().iter().copied();
        let unable = peers.filter(|peer| self.find_answer(*peer).flatten().is_none());
        self.joined_at.is_some_and(|time| context.get_now() - time < JOIN_INTERVAL)
            && !self.have_all_answered(context)
            && (!is_zone_returning || can_leave_key_without_quorum(context, &unable.collect()))
    }

    /// Estimates the number of this node's keys. A minority of false counts changes it little.
    pub(super) fn estimate_key_count(&self, context: &Context) -> usize {
        let counts = self.peers.values().filter_map(|peer| Some(peer.answer?? as usize));
        let mut counts: Vec<_> = counts.collect();
        counts.sort_unstable();
        let Some(median) = counts.get(counts.len().saturating_sub(1) / 2) else { return 0 };
        let sum: usize = counts.iter().map(|count| (2 * median + 1).min(*count)).sum();
        sum * context.links.get_cell_peers().len() / (counts.len() * (HOLDER_COUNT - 1))
    }
}
