//! Which nodes to dial, and when.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;

use super::LinkMessage;
use super::input::LinkTimer;
use super::startup::{find_required_voters, list_required_cells};
use crate::api::NodeState;
use crate::event::Event;
use crate::message::Message;
use crate::{Action, Context, Instant, LinkId, NodeId};

const MIN_DIAL_DELAY_MS: u64 = 25;
/// With the transport's connect timeout, a healed partition is noticed within a second.
const MAX_DIAL_DELAY_MS: u64 = 400;
/// The first dials of added nodes are spread over this time per cell peer. Their handshakes then
/// cause no burst, and few pairs dial from both ends.
const JOIN_DELAY_MS: u64 = 50;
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

/// Handles an [`Action::Dial`] that produced no link.
pub(crate) fn record_dial_failure(context: &mut Context, node_id: NodeId) {
    let peer = context.links.peers.entry(node_id).or_default();
    let had_queue = !peer.dialer.take_queue().is_empty();
    peer.dialer.is_active = false;
    peer.dialer.failure_count += 1;
    peer.dialer.last_failure_at = Some(context.time.monotonic);
    if had_queue {
        context.emit_event(Event::PeerDisconnected(node_id));
    }
    schedule_dial(context, node_id);
}

/// Selects the permanent peers. Their number depends on the cell size, not on the cluster size.
///
/// Returns whether a cell peer is new.
pub(super) fn select_permanent_peers(context: &mut Context) -> bool {
    let mut cell_peers = BTreeSet::new();
    let mut gossip_peers = BTreeSet::new();
    for placement in context.cluster.get_active_layouts() {
        let Some(cell) = placement.find_cell(context.id) else { continue };
        cell_peers.extend(cell.members.iter().map(|member| member.node_id));
        // Each member links to one other cell, so a change reaches every cell in a few hops.
        let cells = &placement.get_layout().cells;
        let member_offset =
            cell.members.iter().take_while(|member| member.node_id != context.id).count();
        let cell_offset = cells.iter().take_while(|other| other.cell_id != cell.cell_id).count();
        if let Some(distance) = member_offset.checked_rem(cells.len() - 1) {
            let members = &cells[(cell_offset + 1 + distance) % cells.len()].members;
            gossip_peers.insert(members[member_offset % members.len()].node_id);
        }
    }
    if cell_peers.is_empty() {
        let nodes = context.cluster.get_nodes();
        let successors =
            nodes.range(context.id..).chain(nodes.range(..context.id)).map(|(node_id, _)| *node_id);
        let newest = context.cluster.get_newest_layout();
        let is_member = |node_id: &NodeId| {
            *node_id != context.id
                && newest.is_none_or(|placement| placement.find_cell(*node_id).is_some())
        };
        gossip_peers.extend(successors.filter(is_member).take(SPARE_NODE_PEER_COUNT));
    }
    if context.state == NodeState::Merging {
        let cells = list_required_cells(&context.cluster, context.id);
        let members = cells.iter().flat_map(|(_, cell)| &cell.members);
        let voters = find_required_voters(context).into_iter().flat_map(|voters| voters.node_ids);
        let node_ids =
            members.map(|member| member.node_id).chain(voters.filter(|id| *id != context.id));
        gossip_peers.extend(node_ids.filter(|node_id| !cell_peers.contains(node_id)));
    }
    cell_peers.remove(&context.id);
    let has_new_cell_peer = !cell_peers.is_subset(&context.links.cell_peers);
    (context.links.cell_peers, context.links.gossip_peers) = (cell_peers, gossip_peers);
    has_new_cell_peer
}

pub(super) fn dial_permanent_peers(context: &mut Context) {
    let peers: Vec<_> = context.links.list_permanent_peers().collect();
    for node_id in peers {
        schedule_dial(context, node_id);
    }
    dial_substitutes(context);
}

/// Dials beside each link that is silent, or due for renewal (S9).
pub(super) fn dial_replacement_links(context: &mut Context) {
    let peers = context.links.peers.keys().copied().filter(|peer| needs_link(context, *peer));
    for node_id in peers.collect::<Vec<_>>() {
        schedule_dial(context, node_id);
    }
}

fn is_renewal_due(context: &Context, node_id: NodeId) -> bool {
    context.links.find_link(node_id).is_some_and(|link| context.get_now() >= link.renew_at)
}

/// Dials a peer that needs a new link, after a delay that grows with its failures.
pub(super) fn schedule_dial(context: &mut Context, node_id: NodeId) {
    if !needs_link(context, node_id) {
        return;
    }
    let is_deferrable = is_dial_deferrable(context, node_id);
    let dialer = &mut context.links.peers.entry(node_id).or_default().dialer;
    if std::mem::replace(&mut dialer.is_active, true) {
        return;
    }
    let limit_ms = (MIN_DIAL_DELAY_MS << dialer.failure_count.min(8)).min(MAX_DIAL_DELAY_MS);
    let delay_ms = if is_deferrable {
        context.rng.random_range(0..=JOIN_DELAY_MS * context.links.cell_peers.len() as u64)
    } else if context.get_now() == context.started_at {
        0
    } else {
        context.rng.random_range(limit_ms / 2..=limit_ms)
    };
    context.start_timer(Duration::from_millis(delay_ms), LinkTimer::Dial(node_id));
}

/// R9: returns whether this is the first dial between two nodes that a layout has added.
/// Only moves need that link, unlike the links of a node that restarts or is replaced.
fn is_dial_deferrable(context: &Context, node_id: NodeId) -> bool {
    let is_added = |node_id: NodeId| {
        let incarnation = context.cluster.get_current_incarnation(node_id);
        let oldest_layout = context.cluster.get_active_layouts().last();
        incarnation.is_some_and(|(incarnation, _)| incarnation.number == 1)
            && oldest_layout.is_some_and(|placement| placement.find_cell(node_id).is_none())
    };
    let is_first = context.links.peers.get(&node_id).is_none_or(|peer| {
        peer.dialer.failure_count == 0 && peer.newest_link_opened_at == Instant::default()
    });
    let is_blank = || context.keys.get_entries().range(..).next().is_none();
    is_first && is_added(context.id) && is_added(node_id) && is_blank()
}

pub(super) fn start_scheduled_dial(context: &mut Context, node_id: NodeId) {
    let is_dialing = needs_link(context, node_id) && dial_node(context, node_id);
    context.links.peers.entry(node_id).or_default().dialer.is_active = is_dialing;
}

fn needs_link(context: &Context, node_id: NodeId) -> bool {
    let links = &context.links;
    let may_work = context.is_responsive(node_id)
        || (links.range_senders.contains(&node_id) && links.find_link(node_id).is_some());
    let is_in_use = links.is_permanent(node_id)
        || (links.peers.get(&node_id))
            .is_some_and(|peer| peer.link_id.is_some() || !peer.dialer.queue.is_empty());
    context.state != NodeState::Fenced
        && (is_renewal_due(context, node_id)
            || (is_in_use && !may_work)
            || (may_work && owes_dial(context, node_id)))
}

fn has_host_name(context: &Context, node_id: NodeId) -> bool {
    context.limits.resolves_host_names
        && (context.cluster.get_nodes().get(&node_id))
            .is_some_and(|record| record.peer_address.parse::<SocketAddr>().is_err())
}

/// D3: returns whether a cell peer waits for the proof that its host name leads to its process. The
/// new link renews the one that the peer has dialed.
fn owes_dial(context: &Context, node_id: NodeId) -> bool {
    let links = &context.links;
    has_host_name(context, node_id)
        && links.cell_peers.contains(&node_id)
        && (links.peers.get(&node_id))
            .is_some_and(|peer| peer.dialed_boot_id != links.get_boot_id(node_id))
        && links.find_link(node_id).is_none_or(|link| link.dialed.is_none())
}

/// D3: counts the dial of `link_id` if `message` shows that the other end has adopted that link.
///
/// A peer that still lacks an approval adopts no link, and this one can be closed before it has it.
pub(super) fn confirm_dial(context: &mut Context, link_id: LinkId, tag: u64, message: &Message) {
    let is_adopted = match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) => {
            heartbeat.echo_us.is_some() && tag == context.gossip.get_tag()
        }
        message => !matches!(message, Message::Link(_)),
    };
    if let Some(link) = context.links.links.get_mut(&link_id)
        && let Some(claim) = link.claim.filter(|_| is_adopted && link.is_authenticated)
    {
        link.is_dial_unconfirmed = false;
        let peer = context.links.peers.entry(claim.node_id).or_default();
        peer.dialed_boot_id = Some(claim.process.boot_id);
    }
}

/// D3: counts the responsive cell peers that have not reached this process by its host name.
pub(crate) fn count_awaited_dials(context: &Context) -> usize {
    if !has_host_name(context, context.id) {
        return 0;
    }
    let is_awaited = |peer: &&NodeId| {
        context.is_responsive(**peer)
            && context.links.peers.get(peer).is_none_or(|peer| !peer.has_dialed)
    };
    context.links.cell_peers.iter().filter(is_awaited).count()
}

/// T3: keeps an on-demand link into the cell of each gossip peer that cannot be dialed.
fn dial_substitutes(context: &mut Context) {
    let peers = context.links.gossip_peers.iter();
    let substitutes: Vec<_> = peers.filter_map(|peer| find_substitute(context, *peer)).collect();
    substitutes.into_iter().for_each(|node_id| keep_on_demand_link(context, node_id));
}

/// Dials `node_id` unless it is responsive, and keeps its link from closing as idle.
pub(super) fn keep_on_demand_link(context: &mut Context, node_id: NodeId) {
    let is_responsive = context.is_responsive(node_id);
    let peer = context.links.peers.entry(node_id).or_default();
    peer.last_used_at = context.time.monotonic;
    if !is_responsive && !std::mem::replace(&mut peer.dialer.is_active, true) {
        dial_node(context, node_id);
    }
}

/// If `peer` has failed, returns the next member of its cell that has not, or did so longest ago.
fn find_substitute(context: &Context, peer: NodeId) -> Option<NodeId> {
    let get_failure_time = |node_id: &NodeId| {
        let dialer = &context.links.peers.get(node_id)?.dialer;
        dialer.last_failure_at.filter(|_| !context.is_responsive(*node_id))
    };
    get_failure_time(&peer)?;
    let cell =
        context.cluster.get_active_layouts().find_map(|placement| placement.find_cell(peer))?;
    let members = cell.members.iter().map(|member| member.node_id);
    members
        .filter(|node_id| *node_id != context.id && !context.links.is_permanent(*node_id))
        .filter(|node_id| {
            context.cluster.get_nodes().get(node_id).is_some_and(|node| !node.removed)
        })
        .min_by_key(|node_id| (get_failure_time(node_id), *node_id < peer))
}

pub(crate) fn can_dial_on_demand(context: &Context, node_id: NodeId) -> bool {
    let peer = context.links.peers.get(&node_id);
    let has_failed = peer
        .and_then(|peer| peer.dialer.last_failure_at)
        .is_some_and(|time| context.get_now() - time < ON_DEMAND_BACKOFF);
    let has_link = peer.is_some_and(|peer| peer.link_id.is_some());
    !has_failed
        && !has_link
        && !context.links.is_permanent(node_id)
        && context.cluster.get_current_incarnation(node_id).is_some()
}

pub(super) fn send_after_dial(context: &mut Context, node_id: NodeId, message: Message) {
    if !can_dial_on_demand(context, node_id) {
        return;
    }
    let dialer = &mut context.links.peers.entry(node_id).or_default().dialer;
    let forwarded_count =
        if matches!(message, Message::Route(_)) { context.limits.forwarded_requests } else { 0 };
    if dialer.queue.len() < context.limits.queued_messages_per_peer + forwarded_count {
        dialer.queue.push(message);
    }
    if !std::mem::replace(&mut dialer.is_active, true) {
        dial_node(context, node_id);
    }
}

/// Returns false if the node has no address.
fn dial_node(context: &mut Context, node_id: NodeId) -> bool {
    let record = context.cluster.get_nodes().get(&node_id).filter(|record| !record.removed);
    context.actions.extend(
        record.map(|record| Action::Dial { node_id, address: record.peer_address.clone() }),
    );
    record.is_some()
}
