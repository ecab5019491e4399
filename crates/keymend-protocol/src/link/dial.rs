//! Which nodes to dial, and when.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use super::startup::list_required_cells;
use crate::api::NodeState;
use crate::event::Event;
use crate::message::Message;
use crate::{Action, Context, Instant, Node, NodeId};

const MIN_DIAL_DELAY_MS: u64 = 25;
/// With the transport's connect timeout, a healed partition is noticed within a second.
const MAX_DIAL_DELAY_MS: u64 = 400;
/// After a failed dial, a node outside the cell counts as unreachable for this long.
const ON_DEMAND_BACKOFF: Duration = Duration::from_millis(500);
/// The links of a node that no layout contains yet.
const SPARE_NODE_PEER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Dialer {
    /// From scheduling a dial until its link is authenticated or has failed.
    is_active: bool,
    failure_count: u32,
    last_failure_at: Option<Instant>,
    /// Messages that wait for an on-demand link.
    queue: Vec<Message>,
}

impl Dialer {
    pub(super) fn record_success(&mut self) {
        (self.is_active, self.failure_count, self.last_failure_at) = (false, 0, None);
    }

    pub(super) fn take_queue(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.queue)
    }
}

impl Node {
    /// Handles an [`Action::Dial`] that produced no link.
    pub(crate) fn record_dial_failure(&mut self, node_id: NodeId) {
        let peer = self.context.links.peers.entry(node_id).or_default();
        let had_queue = !peer.dialer.take_queue().is_empty();
        peer.dialer.is_active = false;
        peer.dialer.failure_count += 1;
        peer.dialer.last_failure_at = Some(self.context.time.monotonic);
        if had_queue {
            self.emit_event(Event::PeerDisconnected(node_id));
        }
        self.schedule_dial(node_id);
    }

    /// Selects the permanent peers. Their number depends on the cell size, not on the cluster size.
    ///
    /// Returns whether a cell peer is new.
    pub(super) fn select_permanent_peers(&mut self) -> bool {
        let mut cell_peers = BTreeSet::new();
        let mut gossip_peers = BTreeSet::new();
        for placement in self.cluster.get_active_layouts() {
            let Some(cell) = placement.find_cell(self.id) else { continue };
            cell_peers.extend(cell.members.iter().map(|member| member.node_id));
            // Each member links to one other cell, so a change reaches every cell in a few hops.
            let cells = &placement.get_layout().cells;
            let member_offset =
                cell.members.iter().take_while(|member| member.node_id != self.id).count();
            let cell_offset =
                cells.iter().take_while(|other| other.cell_id != cell.cell_id).count();
            if let Some(distance) = member_offset.checked_rem(cells.len() - 1) {
                let members = &cells[(cell_offset + 1 + distance) % cells.len()].members;
                gossip_peers.insert(members[member_offset % members.len()].node_id);
            }
        }
        if cell_peers.is_empty() {
            let nodes = self.cluster.get_nodes();
            let successors =
                nodes.range(self.id..).chain(nodes.range(..self.id)).map(|(node_id, _)| *node_id);
            let newest = self.cluster.get_newest_layout();
            let is_member = |node_id: &NodeId| {
                *node_id != self.id
                    && newest.is_none_or(|placement| placement.find_cell(*node_id).is_some())
            };
            gossip_peers.extend(successors.filter(is_member).take(SPARE_NODE_PEER_COUNT));
        }
        if self.state == NodeState::Merging {
            let cells = list_required_cells(&self.cluster, self.id);
            let members = cells.iter().flat_map(|(_, cell)| &cell.members);
            let node_ids = members.map(|member| member.node_id);
            gossip_peers.extend(node_ids.filter(|node_id| !cell_peers.contains(node_id)));
        }
        cell_peers.remove(&self.id);
        let has_new_cell_peer = !cell_peers.is_subset(&self.links.cell_peers);
        (self.links.cell_peers, self.links.gossip_peers) = (cell_peers, gossip_peers);
        has_new_cell_peer
    }

    pub(super) fn dial_permanent_peers(&mut self) {
        let peers: Vec<_> = self.links.list_permanent_peers().collect();
        for node_id in peers {
            self.schedule_dial(node_id);
        }
        self.context.dial_substitutes();
    }

    /// S9: dials beside each link that is due for renewal.
    pub(super) fn dial_replacement_links(&mut self) {
        let peers = self.links.peers.keys().copied().filter(|peer| self.is_renewal_due(*peer));
        for node_id in peers.collect::<Vec<_>>() {
            self.schedule_dial(node_id);
        }
    }

    fn is_renewal_due(&self, node_id: NodeId) -> bool {
        self.links.find_link(node_id).is_some_and(|link| self.get_now() >= link.renew_at)
    }

    /// Dials a peer that needs a new link, after a delay that grows with its failures.
    pub(super) fn schedule_dial(&mut self, node_id: NodeId) {
        if !self.needs_link(node_id) {
            return;
        }
        let dialer = &mut self.links.peers.entry(node_id).or_default().dialer;
        if std::mem::replace(&mut dialer.is_active, true) {
            return;
        }
        let limit_ms = (MIN_DIAL_DELAY_MS << dialer.failure_count.min(8)).min(MAX_DIAL_DELAY_MS);
        let delay_ms = if self.get_now() == self.started_at {
            0
        } else {
            self.rng.random_range(limit_ms / 2..=limit_ms)
        };
        self.schedule(Duration::from_millis(delay_ms), move |node| {
            let is_dialing = node.needs_link(node_id) && node.dial_node(node_id);
            node.links.peers.entry(node_id).or_default().dialer.is_active = is_dialing;
        });
    }

    fn needs_link(&self, node_id: NodeId) -> bool {
        self.state != NodeState::Fenced
            && (self.is_renewal_due(node_id)
                || (self.links.is_permanent(node_id) && !self.is_responsive(node_id)))
    }
}

impl Context {
    /// T3: keeps an on-demand link into the cell of each gossip peer that cannot be dialed.
    fn dial_substitutes(&mut self) {
        let peers = self.links.gossip_peers.iter();
        let substitutes: Vec<_> = peers.filter_map(|peer| self.find_substitute(*peer)).collect();
        for node_id in substitutes {
            let is_responsive = self.is_responsive(node_id);
            let peer = self.links.peers.entry(node_id).or_default();
            peer.last_used_at = self.time.monotonic;
            if !is_responsive && !std::mem::replace(&mut peer.dialer.is_active, true) {
                self.dial_node(node_id);
            }
        }
    }

    /// If `peer` has failed, returns the next member of its cell that has not, or did so longest ago.
    fn find_substitute(&self, peer: NodeId) -> Option<NodeId> {
        let get_failure_time = |node_id: &NodeId| {
            let dialer = &self.links.peers.get(node_id)?.dialer;
            dialer.last_failure_at.filter(|_| !self.is_responsive(*node_id))
        };
        get_failure_time(&peer)?;
        let cell =
            self.cluster.get_active_layouts().find_map(|placement| placement.find_cell(peer))?;
        let members = cell.members.iter().map(|member| member.node_id);
        members
            .filter(|node_id| *node_id != self.id && !self.links.is_permanent(*node_id))
            .filter(|node_id| {
                self.cluster.get_nodes().get(node_id).is_some_and(|node| !node.removed)
            })
            .min_by_key(|node_id| (get_failure_time(node_id), *node_id < peer))
    }

    pub(super) fn can_dial_on_demand(&self, node_id: NodeId) -> bool {
        let peer = self.links.peers.get(&node_id);
        let has_failed = peer
            .and_then(|peer| peer.dialer.last_failure_at)
            .is_some_and(|time| self.get_now() - time < ON_DEMAND_BACKOFF);
        let has_link = peer.is_some_and(|peer| peer.link_id.is_some());
        !has_failed
            && !has_link
            && !self.links.is_permanent(node_id)
            && self.cluster.get_current_incarnation(node_id).is_some()
    }

    pub(super) fn send_after_dial(&mut self, node_id: NodeId, message: Message) {
        if !self.can_dial_on_demand(node_id) {
            return;
        }
        let dialer = &mut self.links.peers.entry(node_id).or_default().dialer;
        if dialer.queue.len() < self.limits.queued_messages_per_peer {
            dialer.queue.push(message);
        }
        if !std::mem::replace(&mut dialer.is_active, true) {
            self.dial_node(node_id);
        }
    }

    /// Returns false if the node has no address.
    fn dial_node(&mut self, node_id: NodeId) -> bool {
        let record = self.cluster.get_nodes().get(&node_id).filter(|record| !record.removed);
        self.actions.extend(
            record.map(|record| Action::Dial { node_id, address: record.peer_address.clone() }),
        );
        record.is_some()
    }
}
