//! The life of one link: opening, authentication, heartbeats, replacement and closing.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::repair::MaskSeed;
use rand::RngExt;

use super::process::Challenge;
use super::{Claim, HEARTBEAT_INTERVAL, Heartbeat, Introduction, Link, LinkInfo, LinkMessage};
use crate::event::Event;
use crate::health::{PeerReport, measure_clock_offset};
use crate::message::{Frame, Message};
use crate::{Action, Alarm, Instant, LinkId, Node, NodeId, Time};

/// Closes a link that is silent, or neither authenticated nor carrying pages, for this long.
const LINK_TIMEOUT: Duration = Duration::from_secs(15);
/// Closes an on-demand link that carries only heartbeats for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Two links that open within this time were dialed from both ends at once.
const SIMULTANEOUS_WINDOW: Duration = Duration::from_secs(1);
/// A replaced link still delivers for this long and a round trip, since the other end switches later.
const REPLACED_LINK_GRACE: Duration = Duration::from_millis(500);

impl Node {
    /// Registers a link whose TLS handshake has finished.
    pub fn handle_link_opened(&mut self, link_id: LinkId, info: LinkInfo) {
        let now = self.get_now();
        let own_challenge = Challenge::new(&info.secret, &self.identity.get_public_key());
        let renewed = (self.links.peers.keys())
            .filter_map(|peer| self.links.find_link(*peer).filter(|_| self.is_responsive(*peer)))
            .find(|link| link.public_key == info.public_key);
        let introduction = Introduction {
            proof: self.process_key.create_proof(own_challenge),
            renewed_seed_id: renewed.map(|link| link.seed.get_id()),
        };
        // S9: links that opened together are renewed at different times, with time left for retries.
        let lifetime = self.limits.link_lifetime;
        let link = Link {
            public_key: info.public_key,
            seed: MaskSeed::from_bytes(*info.secret),
            dialed: info.dialed,
            opened_at: now,
            last_received_at: now,
            format: info.format,
            renew_at: now + self.rng.random_range(lifetime / 2..=lifetime * 3 / 4),
            introduction: Some(introduction.into()),
            challenge: Challenge::new(&info.secret, &info.public_key),
            claim: None,
            is_authenticated: false,
            last_heartbeat: None,
            report: PeerReport::default(),
            sync: Default::default(),
        };
        self.links.links.insert(link_id, link);
        self.send_heartbeat(link_id);
    }

    /// Forgets a link that the transport or the other end closed.
    pub(crate) fn remove_link(&mut self, link_id: LinkId) {
        let Some(link) = self.links.links.remove(&link_id) else { return };
        if let Some(dialed) = link.dialed.filter(|_| !link.is_authenticated) {
            self.record_dial_failure(dialed);
        }
        let Some(Claim { node_id, .. }) = link.claim else { return };
        if let Some(peer) =
            self.links.peers.get_mut(&node_id).filter(|peer| peer.link_id == Some(link_id))
        {
            peer.link_id = None;
            self.emit_event(Event::PeerDisconnected(node_id));
            self.schedule_dial(node_id);
        }
    }

    /// Returns whether the other end of `link_id` is a node's current incarnation.
    pub fn is_link_authenticated(&self, link_id: LinkId) -> bool {
        self.links.links.get(&link_id).is_some_and(|link| link.is_authenticated)
    }

    /// Handles a frame that arrived on `link_id`. Returns its message with the sender, if that is
    /// for another subsystem and need not be held.
    pub(crate) fn receive_frame(
        &mut self,
        link_id: LinkId,
        Frame { state_tag, load, message }: Frame,
    ) -> Option<(NodeId, Message)> {
        let link = self.context.links.links.get_mut(&link_id)?;
        link.last_received_at = self.context.time.monotonic;
        if let Some(sender) = link.get_sender() {
            self.context
                .peer_health
                .entry(sender)
                .or_default()
                .record_load(link.last_received_at, load.into());
        }
        match message {
            Message::Link(LinkMessage::Heartbeat(heartbeat)) => {
                self.handle_heartbeat(link_id, &heartbeat)
            }
            Message::Link(LinkMessage::SyncRequest(request)) => {
                self.answer_page_request(link_id, &request)
            }
            Message::Link(LinkMessage::Changes { page: Some(header), changes }) => {
                self.handle_change_page(link_id, state_tag, header, &changes)
            }
            Message::Link(LinkMessage::Changes { page: None, changes }) if changes.is_empty() => {}
            Message::Link(LinkMessage::Changes { page: None, changes }) => {
                self.merge_peer_changes(link_id, &changes);
            }
            message => return self.deliver_when_merged(link_id, state_tag, message),
        }
        self.compare_cluster_state(link_id, state_tag);
        None
    }

    pub(crate) fn start_heartbeats(&mut self) {
        self.schedule(HEARTBEAT_INTERVAL, |node| {
            for link_id in node.list_links() {
                if node.has_link_expired(link_id) {
                    node.close_link(link_id);
                } else {
                    node.send_heartbeat(link_id);
                }
            }
            node.context.flush_audit_summaries(Some(node.context.get_now()));
            node.dial_permanent_peers();
            node.dial_replacement_links();
            node.update_overdue_renewals();
            node.context
                .gossip
                .staging
                .expire_pages(&node.context.cluster, node.context.time.monotonic);
            node.emit_event(Event::Tick);
            node.start_heartbeats();
        });
    }

    /// S9: with the default lifetime, a renewal is overdue after a minute.
    fn update_overdue_renewals(&mut self) {
        let is_overdue = |peer: &NodeId| {
            let link = self.links.find_link(*peer);
            link.is_some_and(|link| self.get_now() - link.renew_at > self.limits.link_lifetime / 60)
        };
        self.links.overdue_peers = self.links.peers.keys().copied().filter(is_overdue).collect();
    }

    /// Returns the peers whose link works but could not be renewed in time, as of the last tick (S9).
    pub fn get_overdue_renewals(&self) -> &BTreeSet<NodeId> {
        &self.links.overdue_peers
    }

    pub(super) fn list_links(&self) -> Vec<LinkId> {
        self.links.links.keys().copied().collect()
    }

    /// Sends a heartbeat on every link, ahead of the interval.
    pub(crate) fn broadcast_heartbeat(&mut self) {
        self.list_links().into_iter().for_each(|link_id| self.send_heartbeat(link_id));
    }

    pub(super) fn send_heartbeat(&mut self, link_id: LinkId) {
        let Some(link) = self.links.links.get(&link_id) else { return };
        let now = self.get_now();
        let echo_us = link
            .last_heartbeat
            .map(|(sent_us, received_at)| (Instant(sent_us) + (now - received_at)).0);
        let heartbeat = Heartbeat {
            node_id: self.id,
            introduction: link.introduction.clone(),
            sent_us: now.0,
            echo_us,
            unix_ms: self.time.unix_ms,
            condition: self.condition.clone(),
            erasure_tag: (!self.cluster.has_omitted_cancellation()).then(|| self.gossip.get_tag()),
        };
        self.send_on_link(link_id, Message::Link(LinkMessage::Heartbeat(heartbeat)));
    }

    fn handle_heartbeat(&mut self, link_id: LinkId, heartbeat: &Heartbeat) {
        let now = self.get_now();
        let Some(link) = self.context.links.links.get_mut(&link_id) else { return };
        let is_first = link.claim.is_none();
        if is_first {
            let Some(Introduction { proof, renewed_seed_id }) =
                heartbeat.introduction.as_deref().copied()
            else {
                return self.close_link(link_id);
            };
            let Some(process) = proof.verify_process(link.challenge) else {
                return self.close_link(link_id);
            };
            link.claim = Some(Claim {
                node_id: heartbeat.node_id,
                process,
                renewed_seed_id,
                is_duplicate: false,
            });
        }
        link.introduction.take_if(|_| heartbeat.echo_us.is_some());
        link.last_heartbeat = Some((heartbeat.sent_us, now));
        link.sync.erasure_tag = heartbeat.erasure_tag;
        let has_changed = link.is_authenticated && link.report.condition != heartbeat.condition;
        let clock_offset_ms = heartbeat.echo_us.map(|echo_us| {
            measure_clock_offset(
                self.context.time.unix_ms,
                heartbeat.unix_ms,
                now - Instant(echo_us),
            )
        });
        let clock = Time { monotonic: now, unix_ms: heartbeat.unix_ms };
        link.report = PeerReport { condition: heartbeat.condition.clone(), clock_offset_ms, clock };
        if is_first {
            // The reply gives the other end its first round-trip sample.
            self.send_heartbeat(link_id);
        }
        if !self.is_link_authenticated(link_id) {
            self.review_link(link_id);
        }
        if has_changed {
            self.emit_event(Event::PeerConditionChanged);
        }
        let sender = self.context.links.links.get(&link_id).and_then(Link::get_sender);
        if let Some((peer, echo_us)) = sender
            .and_then(|sender| self.context.links.peers.get_mut(&sender))
            .zip(heartbeat.echo_us)
        {
            // Queues and pauses only lengthen a sample, so the estimate falls at once and rises slowly.
            // The peer chooses `echo_us`, and timeouts include the estimate, so it has a limit (P6).
            let sample = (now - Instant(echo_us)).min(super::UNRESPONSIVE_AFTER);
            peer.round_trip = Some(
                peer.round_trip
                    .map_or(sample, |old| sample.min(old + old / 4 + Duration::from_micros(200))),
            );
        }
    }

    /// T2: authenticates a link whose key has become current, and closes one whose key no longer is.
    pub(super) fn review_link(&mut self, link_id: LinkId) {
        let Some(link) = self.context.links.links.get_mut(&link_id) else { return };
        let Some(claim @ Claim { node_id, .. }) = link.claim else { return };
        let current = self.context.cluster.get_current_incarnation(node_id);
        let is_current = self.context.incarnation.is_some()
            && current.is_some_and(|(incarnation, _)| incarnation.public_key == link.public_key);
        let is_misdirected =
            node_id == self.context.id || link.dialed.is_some_and(|dialed| dialed != node_id);
        if is_misdirected || (link.is_authenticated && !is_current) {
            self.close_link(link_id);
        } else if is_current && !link.is_authenticated && self.admit_process(link_id, claim) {
            self.adopt_link(link_id, claim);
        }
    }

    /// Raises an alarm for a process that was replaced and connects again, since it is still running.
    ///
    /// Every peer then keeps the process that started first, so that the two do not take turns.
    fn admit_process(&mut self, link_id: LinkId, claim: Claim) -> bool {
        let Claim { node_id, process, .. } = claim;
        // The first heartbeat of an ended process can arrive after that of its successor.
        let is_duplicate = self.links.peers.get(&node_id).is_some_and(|peer| {
            self.links.links[&link_id].opened_at >= peer.newest_link_opened_at
                && peer.processes.is_duplicate(process.boot_id, self.get_now())
        });
        if is_duplicate && !claim.is_duplicate {
            let claim = Some(Claim { is_duplicate, ..claim });
            self.links.links.entry(link_id).and_modify(|link| link.claim = claim);
            self.raise_alarm(Alarm::DuplicateIncarnation { node_id });
        }
        let current = self.links.find_link(node_id).and_then(|link| link.claim);
        !((is_duplicate || claim.is_duplicate)
            && self.is_responsive(node_id)
            && current.is_some_and(|current| current.process < process))
    }

    /// Keeps one link per peer. Both ends choose the same one without further messages.
    fn adopt_link(
        &mut self,
        link_id: LinkId,
        Claim { node_id, process, renewed_seed_id, .. }: Claim,
    ) {
        self.context.links.links.entry(link_id).and_modify(|link| link.is_authenticated = true);
        let is_responsive = self.is_responsive(node_id);
        let peer = self.context.links.peers.entry(node_id).or_default();
        let link = &self.context.links.links[&link_id];
        let opened_at = link.opened_at;
        if link.dialed.is_some() {
            peer.dialer.record_success();
        }
        let mut is_renewal = false;
        if let Some((old_id, old)) =
            peer.link_id.and_then(|old_id| Some((old_id, self.context.links.links.get(&old_id)?)))
        {
            let is_same_process = old.claim.is_some_and(|old| old.process == process);
            let is_simultaneous = (link.opened_at - old.opened_at)
                .max(old.opened_at - link.opened_at)
                < SIMULTANEOUS_WINDOW;
            let is_preferred = if is_same_process && is_simultaneous {
                link.seed.get_id() > old.seed.get_id()
            } else {
                link.opened_at >= old.opened_at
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
                let grace = REPLACED_LINK_GRACE + peer.round_trip.unwrap_or_default();
                self.schedule(grace, move |node| node.close_link(replaced_id));
            } else {
                self.close_link(replaced_id);
            }
            if !is_preferred {
                return;
            }
        }
        let peer = self.context.links.peers.entry(node_id).or_default();
        peer.link_id = Some(link_id);
        if opened_at >= peer.newest_link_opened_at {
            peer.newest_link_opened_at = opened_at;
            peer.processes.record_process(process.boot_id, self.context.time.monotonic);
        }
        // S9: a renewal loses no frame, so nonce pools and inventories stay valid.
        if is_renewal {
            return;
        }
        peer.last_used_at = self.context.time.monotonic;
        for message in peer.dialer.take_queue() {
            self.send_on_link(link_id, message);
        }
        self.emit_event(Event::PeerConnected { peer: node_id, boot_id: process.boot_id });
    }

    fn has_link_expired(&self, link_id: LinkId) -> bool {
        let Some(link) = self.links.links.get(&link_id) else { return false };
        let now = self.get_now();
        // S9: an authenticated link stays until its replacement exists, since signing needs it (P4).
        let Some(sender) = link.get_sender() else {
            return now - link.opened_at.max(link.sync.paged_at) > LINK_TIMEOUT
                || now - link.opened_at + HEARTBEAT_INTERVAL > self.limits.link_lifetime;
        };
        let is_idle = self
            .links
            .peers
            .get(&sender)
            .is_some_and(|peer| now - peer.last_used_at > IDLE_TIMEOUT);
        now - link.last_received_at > LINK_TIMEOUT
            || (is_idle && link.dialed.is_some() && !self.links.is_permanent(sender))
    }

    fn close_link(&mut self, link_id: LinkId) {
        if self.links.links.contains_key(&link_id) {
            self.actions.push_back(Action::Close(link_id));
            self.remove_link(link_id);
        }
    }
}

impl Link {
    /// Returns the node at the other end, if the link is authenticated.
    pub(super) fn get_sender(&self) -> Option<NodeId> {
        self.claim.filter(|_| self.is_authenticated).map(|claim| claim.node_id)
    }
}
