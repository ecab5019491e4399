//! T7: the answers of its peers that a node needs before it erases a destroyed key.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Heartbeat, dial, startup};
use crate::{Context, Instant, KeyId, NodeId};

/// Includes the longest heartbeat period and a round trip.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);

/// A peer's statement that its state had `tag`, and no omitted key status, at its time `unix_ms`.
pub(super) struct ErasureAnswer {
    tag: u64,
    unix_ms: u64,
    /// A local time that precedes the statement, however long it was in transit.
    requested_at: Instant,
}

impl ErasureAnswer {
    pub(super) fn from_heartbeat(heartbeat: &Heartbeat) -> Option<Self> {
        let (tag, echo_us) = heartbeat.erasure_tag.zip(heartbeat.echo_us)?;
        Some(Self { tag, unix_ms: heartbeat.unix_ms, requested_at: Instant(echo_us) })
    }
}

impl Context {
    /// Returns whether the destruction of `key_id` is final. Until then the shares stay, because a node
    /// that has not answered may have a cancellation.
    pub(crate) fn can_erase_key(&self, key_id: &KeyId) -> bool {
        // T6: the holders in an omitted layout are unknown.
        self.is_key_destroyed(key_id)
            && !self.cluster.has_omitted_layout()
            && !self.cluster.lacks_cancellation(key_id)
            && self.list_erasure_blockers(key_id).is_empty()
    }

    /// Returns whether this node has known of the schedule of `key_id` for its whole period.
    pub(crate) fn has_counted_waiting_period(&self, key_id: &KeyId) -> bool {
        self.cluster.has_counted_waiting_period(key_id, self.time.unix_ms)
    }

    /// Returns the peers that have yet to confirm the destruction of `key_id`: its holders in all
    /// active layouts, and the members of each cell of this node in which a majority has not.
    pub(crate) fn list_erasure_blockers(&self, key_id: &KeyId) -> BTreeSet<NodeId> {
        let has_confirmed = |peer: &NodeId| self.has_confirmed_destruction(*peer, key_id);
        let confirmed = self.links.cell_peers.iter().copied().filter(has_confirmed).collect();
        let cell_members = (startup::count_merges(&self.cluster, self.id, &confirmed).into_iter())
            .filter(|cell| cell.missing_count > 0 && !self.links.cell_peers.is_empty())
            .flat_map(|cell| cell.unmerged_nodes);
        (self.cluster.get_active_layouts())
            .flat_map(|placement| placement.select_holders(key_id.get_seed()))
            .filter(|holder| *holder != self.id && !self.cluster.is_removed(*holder))
            .filter(|holder| !has_confirmed(holder))
            .chain(cell_members)
            .collect()
    }

    /// Keeps a link with each of `peers` that is outside this node's cells, for its heartbeats.
    pub(crate) fn request_erasure_answers(&mut self, peers: &BTreeSet<NodeId>) {
        for &peer in peers {
            if !self.links.is_permanent(peer) {
                dial::keep_on_demand_link(self, peer);
            }
        }
    }

    /// Returns whether `peer` has just had this node's state, with the waiting period ended by its
    /// own clock. A cancellation would change that state.
    fn has_confirmed_destruction(&self, peer: NodeId, key_id: &KeyId) -> bool {
        let answer = self.links.find_link(peer).and_then(|link| link.sync.erasure_answer.as_ref());
        answer.is_some_and(|answer| {
            answer.tag == self.gossip.get_tag()
                && self.get_now() - answer.requested_at < MAX_ANSWER_AGE
                && self.cluster.is_key_destroyed(key_id, answer.unix_ms)
        })
    }
}
