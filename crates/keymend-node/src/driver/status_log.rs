//! Logs each change of the node's status that an operator would look for afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keymend_protocol::NodeId;
use keymend_protocol::api::{NodeFault, NodeState, NodeStatus, PeerStatus};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// What has been logged so far.
#[derive(Default)]
pub(super) struct StatusLog {
    state: Option<NodeState>,
    faults: BTreeSet<NodeFault>,
    /// The cell peers that have ever been responsive, and since when each is not.
    peers: BTreeMap<NodeId, Option<Instant>>,
    /// The repaired keys at the end of the last recovery.
    repaired_count: Option<usize>,
    has_overdue_renewal: bool,
    next_status_at: Option<Instant>,
}

impl StatusLog {
    pub fn log_state(&mut self, state: NodeState) {
        if self.state.replace(state) != Some(state) {
            tracing::info!(?state, "node state changed");
        }
    }

    /// Returns the faults that are new.
    pub fn log_faults(&mut self, faults: BTreeSet<NodeFault>) -> BTreeSet<NodeFault> {
        match faults.is_empty() {
            _ if faults == self.faults => return BTreeSet::new(),
            true => tracing::info!("the node has recovered from its faults"),
            false => tracing::error!(?faults, "the node has faults"),
        }
        let previous = std::mem::replace(&mut self.faults, faults);
        &self.faults - &previous
    }

    pub fn log_overdue_renewals(&mut self, node_ids: &BTreeSet<NodeId>) {
        let is_overdue = !node_ids.is_empty();
        if !std::mem::replace(&mut self.has_overdue_renewal, is_overdue) && is_overdue {
            tracing::error!(?node_ids, "cannot renew links, because new connections fail");
        }
    }

    /// Makes the next [`Self::log_status`] due, so that a short outage of a peer is logged too.
    pub fn expire_status(&mut self) {
        self.next_status_at = None;
    }

    /// Logs lost and returned peers and a finished recovery, once per [`STATUS_INTERVAL`].
    pub fn log_status(&mut self, now: Instant, get_status: impl FnOnce() -> NodeStatus) {
        if Some(now) < self.next_status_at {
            return;
        }
        self.next_status_at = Some(now + STATUS_INTERVAL);
        let NodeStatus { peers, recovery, .. } = get_status();
        peers.iter().for_each(|peer| self.log_peer(now, peer));
        if recovery.is_complete
            && self.repaired_count.replace(recovery.repaired) != Some(recovery.repaired)
        {
            tracing::info!(
                repaired_count = recovery.repaired,
                unrecoverable_count = recovery.unrecoverable,
                last_repair_ms = recovery.last_repair_ms,
                "recovery finished"
            );
        }
    }

    fn log_peer(&mut self, now: Instant, peer: &PeerStatus) {
        let PeerStatus { node_id, silence_ms, .. } = *peer;
        if peer.is_responsive {
            if let Some(Some(lost_at)) = self.peers.insert(node_id, None) {
                tracing::info!(%node_id, outage = ?(now - lost_at), "peer returned");
            }
        } else if let Some(lost_at @ None) = self.peers.get_mut(&node_id) {
            *lost_at = now.checked_sub(Duration::from_millis(silence_ms.unwrap_or(0)));
            let cause = if silence_ms.is_some() { "silent" } else { "link closed" };
            tracing::warn!(%node_id, cause, silence_ms, "peer lost");
        }
    }
}
