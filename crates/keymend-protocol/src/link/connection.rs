//! The life of one link: opening, authentication, heartbeats, replacement and closing.

use std::time::Duration;

use keymend_crypto::identity::PublicKey;
use keymend_crypto::repair::MaskSeed;
use rand::RngExt;

use super::dial::{
    confirm_dial, dial_permanent_peers, dial_replacement_links, record_dial_failure, schedule_dial,
};
use super::erasure::ErasureAnswer;
use super::gossip::{compare_cluster_state, deliver_when_merged};
use super::input::LinkTimer;
use super::liveness::{Liveness, MAX_PERIOD};
use super::process::Challenge;
use super::pull::answer_page_request;
use super::startup::update_start_check;
use super::verification::{ReceivedChanges, receive_changes};
use super::{Claim, HEARTBEAT_INTERVAL, Heartbeat, Introduction, Link, LinkInfo, LinkMessage};
use crate::conclusion::Conclusion;
use crate::event::Event;
use crate::health::{PeerReport, measure_clock_offset};
use crate::message::{Frame, Message};
use crate::{Action, Alarm, Context, Instant, LinkId, NodeId, Time};

/// Closes a link that is silent, or neither authenticated nor carrying pages, for this long.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(15);
/// Closes an on-demand link that carries only heartbeats for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Two links that open within this time were dialed from both ends at once.
const SIMULTANEOUS_WINDOW: Duration = Duration::from_secs(1);
/// The first link format whose ends compare two links by the same clock.
const MIN_SHARED_CLOCK_FORMAT: u8 = 8;
/// A replaced link still delivers for this long and a round trip, since the other end switches later.
const REPLACED_LINK_GRACE: Duration = Duration::from_millis(500);
/// R11: a renewed link also delivers the frames that background work has queued on a slow path.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(4);

pub(crate) fn handle_link_opened(context: &mut Context, link_id: LinkId, info: LinkInfo) {
    // After a heartbeat, the other end would replace its working link with this one.
    if let Some(dialed) = info.dialed
        && is_key_of_other_node(context, &info.public_key, dialed)
    {
        context.actions.push_back(Action::Close(link_id));
        return record_dial_failure(context, dialed);
    }
    let now = context.get_now();
    let own_challenge = Challenge::new(&info.secret, &context.identity.get_public_key());
    let renewed = (context.links.peers.keys())
        .filter_map(|peer| context.links.find_link(*peer).filter(|_| context.is_responsive(*peer)))
        .find(|link| link.public_key == info.public_key);
    let introduction = Introduction {
        proof: context.process_key.create_proof(own_challenge),
        renewed_seed_id: renewed.map(|link| link.seed.get_id()),
    };
    // S9: links that opened together are renewed at different times, with time left for retries.
    let lifetime = context.limits.link_lifetime;
    let link = Link {
        public_key: info.public_key,
        seed: MaskSeed::from_bytes(*info.secret),
        dialed: info.dialed,
        is_dial_unconfirmed: info.dialed.is_some(),
        opened_at: now,
        liveness: Liveness::new(now),
        format: info.format,
        renew_at: now + context.rng.random_range(lifetime / 2..=lifetime * 3 / 4),
        restart_at: None,
        introduction: Some(introduction.into()),
        challenge: Challenge::new(&info.secret, &info.public_key),
        claim: None,
        is_authenticated: false,
        last_heartbeat: None,
        report: PeerReport::default(),
        sync: Default::default(),
    };
    context.links.links.insert(link_id, link);
    send_heartbeat(context, link_id);
}

/// Returns whether the address of `dialed` has led to the current incarnation of another node.
fn is_key_of_other_node(context: &Context, public_key: &PublicKey, dialed: NodeId) -> bool {
    let has_key = |node_id: &NodeId| {
        let current = context.cluster.get_current_incarnation(*node_id);
        current.is_some_and(|(incarnation, _)| incarnation.public_key == *public_key)
    };
    !has_key(&dialed) && context.cluster.get_nodes().keys().any(has_key)
}

/// Forgets a link that the transport or the other end closed.
pub(crate) fn remove_link(context: &mut Context, link_id: LinkId) {
    let Some(link) = context.links.links.remove(&link_id) else { return };
    if let Some(dialed) = link.dialed.filter(|_| !link.is_authenticated) {
        record_dial_failure(context, dialed);
    }
    let Some(Claim { node_id, .. }) = link.claim else { return };
    if let Some(peer) =
        context.links.peers.get_mut(&node_id).filter(|peer| peer.link_id == Some(link_id))
    {
        peer.link_id = None;
        context.emit_event(Event::PeerDisconnected(node_id));
        schedule_dial(context, node_id);
    }
}

/// Handles a frame that arrived on `link_id`. Returns its message with the sender, if that is
/// for another subsystem and need not be held.
pub(crate) fn receive_frame(
    context: &mut Context,
    link_id: LinkId,
    Frame { state_tag, load, message }: Frame,
) -> Option<(NodeId, Message)> {
    let link = context.links.links.get_mut(&link_id)?;
    let now = context.time.monotonic;
    link.liveness.record_received_message(now, &message);
    if let Some(sender) = link.get_sender() {
        context.peer_health.entry(sender).or_default().record_load(now, load.into());
    }
    if link.is_dial_unconfirmed {
        confirm_dial(context, link_id, state_tag, &message);
    }
    match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) => {
            handle_heartbeat(context, link_id, &heartbeat)
        }
        Message::Link(LinkMessage::SyncRequest(request)) => {
            answer_page_request(context, link_id, &request)
        }
        Message::Link(LinkMessage::Changes { page, changes }) => {
            let received_at = context.get_now();
            receive_changes(
                context,
                ReceivedChanges { link_id, received_at, state_tag, page, changes },
            )
        }
        message => return deliver_when_merged(context, link_id, state_tag, message),
    }
    compare_cluster_state(context, link_id, state_tag);
    None
}

/// Does the periodic work of the links. That of the other subsystems shares the wake-up.
pub(super) fn maintain_links(context: &mut Context) {
    for link_id in context.links.list_link_ids() {
        if has_link_expired(context, link_id) {
            close_link(context, link_id);
        } else if let Some(node_id) = find_expired_session(context, link_id) {
            context.actions.push_back(Action::RestartSession { link_id, node_id });
            remove_link(context, link_id);
        } else if advance_heartbeat_schedule(context, link_id) {
            send_heartbeat(context, link_id);
        }
    }
    context.flush_audit_summaries(Some(context.get_now()));
    dial_permanent_peers(context);
    dial_replacement_links(context);
    update_overdue_renewals(context);
    context.gossip.staging.expire_pages(&context.cluster, context.time.monotonic);
    update_start_check(context);
    context.emit_event(Event::Tick);
    context.start_timer(HEARTBEAT_INTERVAL, LinkTimer::Heartbeat);
}

/// Returns whether this tick must send a heartbeat on `link_id`.
fn advance_heartbeat_schedule(context: &mut Context, link_id: LinkId) -> bool {
    let link = context.links.links.get(&link_id);
    let period = (link.filter(|link| link.is_authenticated))
        .map_or(1, |link| context.select_heartbeat_period(&link.report.condition));
    context.links.links.get_mut(&link_id).is_some_and(|link| link.liveness.advance_tick(period))
}

/// S9: returns the peer of a working link that this node has dialed, and that no new connection has
/// replaced within its lifetime, or by its `restart_at`.
fn find_expired_session(context: &Context, link_id: LinkId) -> Option<NodeId> {
    let link = context.links.links.get(&link_id)?;
    let age = context.get_now() - link.opened_at;
    link.dialed.filter(|peer| {
        (age + HEARTBEAT_INTERVAL > context.limits.link_lifetime
            || link.restart_at.is_some_and(|time| context.get_now() >= time))
            && context.links.peers.get(peer).is_some_and(|peer| peer.link_id == Some(link_id))
            && context.is_responsive(*peer)
    })
}

/// S9: with the default lifetime, a renewal is overdue after a minute.
fn update_overdue_renewals(context: &mut Context) {
    let is_overdue = |peer: &NodeId| {
        let link = context.links.find_link(*peer);
        link.is_some_and(|link| {
            context.get_now() - link.renew_at > context.limits.link_lifetime / 60
        })
    };
    context.links.overdue_peers = context.links.peers.keys().copied().filter(is_overdue).collect();
}

/// Sends a heartbeat on every link, ahead of the interval.
pub(crate) fn broadcast_heartbeat(context: &mut Context) {
    context.links.list_link_ids().into_iter().for_each(|link_id| send_heartbeat(context, link_id));
}

pub(super) fn send_heartbeat(context: &mut Context, link_id: LinkId) {
    let Some(link) = context.links.links.get(&link_id) else { return };
    let now = context.get_now();
    let echo_us = link
        .last_heartbeat
        .map(|(sent_us, received_at)| (Instant(sent_us) + (now - received_at)).0);
    let heartbeat = Heartbeat {
        node_id: context.id,
        introduction: link.introduction.clone(),
        sent_us: now.0,
        echo_us,
        unix_ms: context.time.unix_ms,
        condition: context.condition.clone(),
        erasure_tag: context.get_conclusive_tag(Conclusion::NoCancellation),
        operator_link: context.cluster.get_operator_link(),
        period: link.liveness.period,
    };
    context.send_on_link(link_id, Message::Link(LinkMessage::Heartbeat(heartbeat)));
}

fn handle_heartbeat(context: &mut Context, link_id: LinkId, heartbeat: &Heartbeat) {
    let now = context.get_now();
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    let is_first = link.claim.is_none();
    if is_first {
        let Some(Introduction { proof, renewed_seed_id }) =
            heartbeat.introduction.as_deref().copied()
        else {
            return close_link(context, link_id);
        };
        let Some(process) = proof.verify_process(link.challenge) else {
            return close_link(context, link_id);
        };
        link.sync.peer_opened_at = Instant(heartbeat.sent_us);
        link.claim = Some(Claim {
            node_id: heartbeat.node_id,
            process,
            renewed_seed_id,
            is_duplicate: false,
        });
    }
    link.introduction.take_if(|_| heartbeat.echo_us.is_some());
    let previous = link.last_heartbeat.replace((heartbeat.sent_us, now));
    link.liveness.set_peer_period(heartbeat.period);
    link.sync.operator_link = Some(heartbeat.operator_link);
    link.sync.erasure_answer = ErasureAnswer::from_heartbeat(heartbeat);
    let has_changed = link.is_authenticated && link.report.condition != heartbeat.condition;
    let clock_offset_ms = heartbeat.echo_us.map(|echo_us| {
        measure_clock_offset(context.time.unix_ms, heartbeat.unix_ms, now - Instant(echo_us))
    });
    let clock = Time { monotonic: now, unix_ms: heartbeat.unix_ms };
    link.report = PeerReport { condition: heartbeat.condition.clone(), clock_offset_ms, clock };
    if is_first {
        // The reply gives the other end its first round-trip sample.
        send_heartbeat(context, link_id);
    }
    if !context.links.is_authenticated(link_id) {
        update_link(context, link_id);
    }
    if has_changed {
        context.emit_event(Event::PeerConditionChanged);
    }
    let sender = context.links.links.get(&link_id).and_then(Link::get_sender);
    if let Some((peer, echo_us)) =
        sender.and_then(|sender| context.links.peers.get_mut(&sender)).zip(heartbeat.echo_us)
    {
        // Queues and pauses only lengthen a sample, so the estimate falls at once and rises slowly.
        // The peer chooses `echo_us`, and timeouts include the estimate, so it has a limit (P6).
        let sample = (now - Instant(echo_us)).min(super::UNRESPONSIVE_AFTER);
        let elapsed = previous.map_or(Duration::ZERO, |(_, received_at)| now - received_at);
        let step_count = (elapsed.div_duration_f32(HEARTBEAT_INTERVAL).round() as u32)
            .clamp(1, heartbeat.period.clamp(1, MAX_PERIOD).into());
        let raise_limit = |old: Duration, _| old + old / 4 + Duration::from_micros(200);
        peer.round_trip = Some(
            peer.round_trip
                .map_or(sample, |old| sample.min((0..step_count).fold(old, raise_limit))),
        );
    }
}

/// T2: authenticates a link whose key has become current, and closes one whose key no longer is.
pub(super) fn update_link(context: &mut Context, link_id: LinkId) {
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    let Some(claim @ Claim { node_id, .. }) = link.claim else { return };
    let current = context.cluster.get_current_incarnation(node_id);
    let is_current = context.incarnation.is_some()
        && current.is_some_and(|(incarnation, _)| incarnation.public_key == link.public_key);
    let is_misdirected =
        node_id == context.id || link.dialed.is_some_and(|dialed| dialed != node_id);
    if is_misdirected || (link.is_authenticated && !is_current) {
        close_link(context, link_id);
    } else if is_current && !link.is_authenticated && admit_process(context, link_id, claim) {
        adopt_link(context, link_id, claim);
    }
}

/// Raises an alarm for a process that was replaced and connects again, since it is still running.
///
/// Every peer then keeps the process that started first, so that the two do not take turns.
fn admit_process(context: &mut Context, link_id: LinkId, claim: Claim) -> bool {
    let Claim { node_id, process, .. } = claim;
    // The first heartbeat of an ended process can arrive after that of its successor.
    let is_duplicate = context.links.peers.get(&node_id).is_some_and(|peer| {
        context.links.links[&link_id].opened_at >= peer.newest_link_opened_at
            && peer.processes.is_duplicate(process.boot_id, context.get_now())
    });
    if is_duplicate && !claim.is_duplicate {
        let claim = Some(Claim { is_duplicate, ..claim });
        context.links.links.entry(link_id).and_modify(|link| link.claim = claim);
        context.raise_alarm(Alarm::DuplicateIncarnation { node_id });
    }
    let current = context.links.find_link(node_id).and_then(|link| link.claim);
    !((is_duplicate || claim.is_duplicate)
        && context.is_responsive(node_id)
        && current.is_some_and(|current| current.process < process))
}

/// Keeps one link per peer. Both ends choose the same one without further messages.
fn adopt_link(
    context: &mut Context,
    link_id: LinkId,
    Claim { node_id, process, renewed_seed_id, .. }: Claim,
) {
    context.links.links.entry(link_id).and_modify(|link| link.is_authenticated = true);
    let is_responsive = context.is_responsive(node_id);
    let peer = context.links.peers.entry(node_id).or_default();
    let link = &context.links.links[&link_id];
    let opened_at = link.opened_at;
    if link.dialed.is_some() {
        peer.dialer.record_success();
    } else {
        peer.has_dialed = true;
    }
    let mut is_renewal = false;
    if let Some((old_id, old)) =
        peer.link_id.and_then(|old_id| Some((old_id, context.links.links.get(&old_id)?)))
    {
        let is_same_process = old.claim.is_some_and(|old| old.process == process);
        // A handshake can end much later at one end, so both use the clock of the lower node ID.
        // An end with an earlier format uses its own.
        let uses_peer_clock =
            is_same_process && (node_id < context.id || link.format < MIN_SHARED_CLOCK_FORMAT);
        let [new_time, old_time] = [link, old]
            .map(|link| if uses_peer_clock { link.sync.peer_opened_at } else { link.opened_at });
        let is_simultaneous = (new_time - old_time).max(old_time - new_time) < SIMULTANEOUS_WINDOW;
        let is_preferred = if is_same_process && is_simultaneous {
            link.seed.get_id() > old.seed.get_id()
        } else {
            new_time >= old_time
        };
        // Both ends may have dialed a replacement of the same link.
        let renewed_seed_ids =
            [Some(old.seed.get_id()), old.claim.and_then(|old| old.renewed_seed_id)];
        is_renewal = is_same_process
            && is_responsive
            && renewed_seed_id.is_some()
            && renewed_seed_ids.contains(&renewed_seed_id);
        let replaced_id = if is_preferred { old_id } else { link_id };
        if is_preferred {
            peer.link_id = Some(link_id);
        }
        if is_same_process {
            let queue_time = MAX_QUEUE_TIME.min(context.limits.link_lifetime / 12);
            let grace = REPLACED_LINK_GRACE
                + peer.round_trip.unwrap_or_default()
                + queue_time * u32::from(is_renewal && is_preferred);
            context.start_timer(grace, LinkTimer::Close(replaced_id));
        } else {
            close_link(context, replaced_id);
        }
        if !is_preferred {
            return;
        }
    }
    let peer = context.links.peers.entry(node_id).or_default();
    peer.link_id = Some(link_id);
    if opened_at >= peer.newest_link_opened_at {
        peer.newest_link_opened_at = opened_at;
        peer.processes.record_process(process.boot_id, context.time.monotonic);
    }
    // S9: a renewal loses no frame, so nonce pools and inventories stay valid.
    if is_renewal {
        return;
    }
    peer.last_used_at = context.time.monotonic;
    for message in peer.dialer.take_queue() {
        context.send_on_link(link_id, message);
    }
    context.emit_event(Event::PeerConnected { peer: node_id, boot_id: process.boot_id });
}

fn has_link_expired(context: &Context, link_id: LinkId) -> bool {
    let Some(link) = context.links.links.get(&link_id) else { return false };
    let now = context.get_now();
    // S9: an authenticated link stays until its replacement exists, since signing needs it (P4).
    let Some(sender) = link.get_sender() else {
        return now - link.opened_at.max(link.sync.paged_at) > LINK_TIMEOUT
            || now - link.opened_at + HEARTBEAT_INTERVAL > context.limits.link_lifetime;
    };
    let is_idle =
        context.links.peers.get(&sender).is_some_and(|peer| now - peer.last_used_at > IDLE_TIMEOUT);
    now - link.liveness.last_received_at > LINK_TIMEOUT
        || (is_idle && link.dialed.is_some() && !context.links.is_permanent(sender))
}

pub(super) fn close_link(context: &mut Context, link_id: LinkId) {
    if context.links.links.contains_key(&link_id) {
        context.actions.push_back(Action::Close(link_id));
        remove_link(context, link_id);
    }
}

impl Link {
    /// Returns the node at the other end, if the link is authenticated.
    pub(super) fn get_sender(&self) -> Option<NodeId> {
        self.claim.filter(|_| self.is_authenticated).map(|claim| claim.node_id)
    }
}
