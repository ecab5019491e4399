//! The spread of cluster state, and the rule that a node merges before it acts (T3).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::pull::Transfer;
use super::staging::Staging;
use super::{Link, LinkMessage, startup};
use crate::api::{CellMerge, NodeState, StartupStatus};
use crate::cluster::{ClusterState, MergeOutcome, SignedChange};
use crate::event::Event;
use crate::keyring::WriteOwner;
use crate::message::Message;
use crate::{
    Action, Alarm, AuditEvent, ChangeDigest, Context, Instant, LinkId, Node, NodeId, StateDigest,
};

/// The cell peers to which a node passes a change. A node that all of them miss, about 1 in 400,
/// pulls it when it sees the next frame.
const FAN_OUT: usize = 6;
/// The concurrent changes that peers can receive in any order without delaying their requests.
const RECENT_CHANGE_COUNT: usize = 4;
/// Smaller changes are pushed. Larger ones are announced and then pulled.
const MAX_PUSHED_BYTES: usize = 8 * 1024;
/// Spaces the requests on one link, and lets one link's answer arrive before others are asked.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// S6: the most messages that one link holds, and their most bytes.
const HOLD_LIMITS: (usize, usize) = (2048, 8 << 20);
const UNAUTHENTICATED_HOLD_LIMITS: (usize, usize) = (16, 64 * 1024);
/// The sender of a message that is held for longer has given up on it.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Gossip {
    tag: u64,
    /// The tags of the states that this node has had, or would have had with its recent changes in
    /// another order. A peer with one of them knows nothing new.
    past_tags: BTreeSet<u64>,
    /// The newest first.
    recent_changes: VecDeque<ChangeDigest>,
    /// The tag that was last requested on any link.
    requested_tag: Option<u64>,
    stored_digest: StateDigest,
    pub(super) staging: Staging,
    /// The tags of the states that the operators have confirmed for this process.
    confirmed_tags: BTreeSet<u64>,
    /// T6: the omitted changes for which this process has raised an alarm.
    reported_omissions: BTreeSet<ChangeDigest>,
}

impl Gossip {
    pub(crate) fn new(stored: &ClusterState) -> Self {
        Self {
            tag: 0,
            past_tags: BTreeSet::new(),
            recent_changes: VecDeque::new(),
            requested_tag: None,
            stored_digest: stored.get_digest(),
            staging: Staging::default(),
            confirmed_tags: BTreeSet::new(),
            reported_omissions: BTreeSet::new(),
        }
    }

    pub(crate) fn get_tag(&self) -> u64 {
        self.tag
    }
}

#[derive(Default)]
pub(super) struct LinkSync {
    /// The tag of the latest frame.
    announced_tag: Option<u64>,
    /// The `erasure_tag` of the latest heartbeat.
    pub(super) erasure_tag: Option<u64>,
    /// The tag of the latest answer to a request.
    pub(super) merged_tag: Option<u64>,
    /// Everything that the other end knew at this local time is merged.
    pub(super) merged_until: Option<Instant>,
    pub(super) is_waiting: bool,
    pub(super) has_open_request: bool,
    pub(super) transfer: Option<Transfer>,
    /// When the link last carried one of several pages, in either direction.
    pub(super) paged_at: Instant,
    held: VecDeque<HeldMessage>,
}

/// A message that waits for authentication or a merge.
struct HeldMessage {
    tag: u64,
    received_at: Instant,
    byte_count: usize,
    message: Message,
}

impl LinkSync {
    fn is_merged(&self, gossip: &Gossip, tag: u64) -> bool {
        tag == gossip.tag || self.merged_tag == Some(tag) || gossip.past_tags.contains(&tag)
    }
}

impl Node {
    /// Merges the `changes` that an operator submits, then stores and spreads the new ones.
    pub(crate) fn merge_submitted_changes(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        let outcome = self.cluster.merge_submission(changes);
        self.publish_merge(outcome)
    }

    /// Merges the `changes` that arrived on `link_id`.
    ///
    /// T10: anyone can open a link, so they are a submission until this node's own state approves
    /// the link's key. That includes a node that awaits its approval, since it spreads them later.
    pub(super) fn merge_peer_changes(
        &mut self,
        link_id: LinkId,
        changes: &[SignedChange],
    ) -> MergeOutcome {
        if !self.is_link_key_approved(link_id) {
            let outcome = self.merge_submitted_changes(changes);
            if !self.is_link_key_approved(link_id) {
                return outcome;
            }
        }
        let outcome = self.cluster.merge_changes(changes);
        self.publish_merge(outcome)
    }

    fn is_link_key_approved(&self, link_id: LinkId) -> bool {
        let Some(link) = self.links.links.get(&link_id) else { return false };
        let current =
            link.claim.and_then(|claim| self.cluster.get_current_incarnation(claim.node_id));
        current.is_some_and(|(incarnation, _)| incarnation.public_key == link.public_key)
    }

    fn publish_merge(&mut self, outcome: MergeOutcome) -> MergeOutcome {
        if outcome.accepted.is_empty() {
            return outcome;
        }
        for change in &outcome.accepted {
            let operators = change.list_approvers().map(|key| const_hex::encode(key.0)).collect();
            self.record_event(AuditEvent::ChangeAccepted {
                change: change.compute_digest(),
                operators,
            });
        }
        self.persist_cluster_state();
        self.update_tag();
        self.add_reordered_tags(&outcome.accepted);
        self.note_confirmations(&outcome.accepted);
        let changes =
            if is_small(&outcome.accepted) { outcome.accepted.clone() } else { Vec::new() };
        for link_id in self.select_gossip_links() {
            self.send_on_link(
                link_id,
                Message::Link(LinkMessage::Changes { page: None, changes: changes.clone() }),
            );
        }
        self.apply_cluster_state();
        outcome
    }

    fn note_confirmations(&mut self, accepted: &[SignedChange]) {
        for signed in accepted.iter().filter(|_| self.context.state != NodeState::Serving) {
            let digests = startup::list_confirmed_states(
                &self.context.cluster,
                signed,
                (self.context.id, self.context.boot_id),
            );
            self.context.gossip.confirmed_tags.extend(digests.into_iter().map(compute_tag));
        }
    }

    /// Returns a few random links within the cell, and all other links.
    fn select_gossip_links(&mut self) -> Vec<LinkId> {
        let is_in_cell = |link_id: &LinkId| {
            let sender = self.links.links[link_id].get_sender();
            sender.is_some_and(|peer| {
                self.links.cell_peers.contains(&peer) && self.is_responsive(peer)
            })
        };
        let (cell_links, mut links): (Vec<_>, Vec<_>) =
            self.list_links().into_iter().partition(is_in_cell);
        links.extend(cell_links.sample(&mut self.rng, FAN_OUT));
        links
    }

    /// Returns the digest of the cluster state that is durable.
    pub fn get_stored_digest(&self) -> StateDigest {
        self.gossip.stored_digest
    }

    /// Brings the node's identity and links in line with its cluster state.
    pub(crate) fn apply_cluster_state(&mut self) {
        self.update_tag();
        let omissions: BTreeSet<_> =
            self.cluster.list_omitted_changes().map(|(digest, _)| digest).collect();
        let reported = std::mem::replace(&mut self.gossip.reported_omissions, omissions.clone());
        for &change in omissions.difference(&reported) {
            self.raise_alarm(Alarm::ChangeOmitted { change });
        }
        let public_key = self.identity.get_public_key();
        let current = self
            .cluster
            .get_current_incarnation(self.id)
            .filter(|(incarnation, _)| incarnation.public_key == public_key);
        self.incarnation = current.map(|(_, digest)| digest);
        let was_approved = self
            .cluster
            .get_incarnations()
            .values()
            .any(|other| other.node_id == self.id && other.public_key == public_key);
        let needs_upgrade = self.cluster.get_min_versions().find_node_upgrade().is_some();
        self.state = match (self.state, current) {
            (NodeState::Fenced, _) => return,
            // C1
            (_, Some(_)) if needs_upgrade => NodeState::UpgradeRequired,
            (NodeState::AwaitingApproval | NodeState::UpgradeRequired, Some(_)) => {
                NodeState::Merging
            }
            (state, Some(_)) => state,
            // T2
            (_, None) if was_approved && self.cluster.get_nodes().contains_key(&self.id) => {
                NodeState::Fenced
            }
            (_, None) => NodeState::AwaitingApproval,
        };
        let has_new_cell_peer = self.select_permanent_peers();
        let have_omissions_changed = omissions != reported;
        // It precedes the queued events, whose receivers already read the new state.
        self.events.push_front(Event::ClusterChanged { has_new_cell_peer, have_omissions_changed });
        for link_id in self.list_links() {
            self.review_link(link_id);
        }
        if self.state == NodeState::Fenced {
            return self.emit_event(Event::Fenced);
        }
        self.dial_permanent_peers();
        self.try_start_serving();
        self.release_all_links();
    }

    fn update_tag(&mut self) {
        self.context.gossip.tag = compute_tag(self.context.cluster.get_digest());
        self.context.gossip.past_tags.insert(self.context.gossip.tag);
    }

    fn add_reordered_tags(&mut self, accepted: &[SignedChange]) {
        let Gossip { recent_changes, past_tags, .. } = &mut self.context.gossip;
        accepted.iter().for_each(|change| recent_changes.push_front(change.compute_digest()));
        recent_changes.truncate(RECENT_CHANGE_COUNT);
        for mask in 1..1 << recent_changes.len() {
            let subset = recent_changes.iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
            let excluded: Vec<_> = subset.map(|(_, digest)| *digest).collect();
            past_tags.insert(compute_tag(self.context.cluster.compute_digest_without(&excluded)));
        }
    }

    fn persist_cluster_state(&mut self) {
        let digest = self.cluster.get_digest();
        self.write_cluster_state(move |node, is_durable| {
            if !is_durable && digest == node.cluster.get_digest() {
                node.schedule(WRITE_RETRY_DELAY, Self::persist_cluster_state);
            }
        });
    }

    /// Writes the cluster state once, and tells `continuation` whether it is durable.
    pub(crate) fn write_cluster_state(
        &mut self,
        continuation: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let digest = self.context.cluster.get_digest();
        let callback = Box::new(move |node: &mut Self, is_durable| {
            if is_durable {
                node.context.gossip.stored_digest = digest;
            }
            continuation(node, is_durable);
        });
        let write_id = self.register_write(None, WriteOwner::Callback(callback));
        self.context.actions.push_back(Action::PersistCluster {
            write_id,
            changes: self.context.cluster.list_stored_changes(),
        });
    }

    /// T2, T3: returns `message` with its sender, or holds it until its link is authenticated and
    /// its sender's state is merged.
    pub(super) fn deliver_when_merged(
        &mut self,
        link_id: LinkId,
        tag: u64,
        message: Message,
    ) -> Option<(NodeId, Message)> {
        let now = self.get_now();
        let link = self.context.links.links.get_mut(&link_id)?;
        if let Some(sender) = link.get_sender().filter(|_| {
            can_handle(self.context.state, &message)
                && link.sync.is_merged(&self.context.gossip, tag)
        }) {
            self.context.links.peers.entry(sender).or_default().last_used_at = now;
            return Some((sender, message));
        }
        let (max_count, max_bytes) =
            if link.is_authenticated { HOLD_LIMITS } else { UNAUTHENTICATED_HOLD_LIMITS };
        let byte_count = postcard::serialized_size(&message).unwrap_or(usize::MAX);
        let held_bytes: usize = link.sync.held.iter().map(|held| held.byte_count).sum();
        if link.sync.held.len() < max_count && byte_count <= max_bytes - held_bytes {
            link.sync.held.push_back(HeldMessage { tag, received_at: now, byte_count, message });
        }
        self.compare_cluster_state(link_id, tag);
        None
    }

    /// Starts a merge if the other end of `link_id`, whose state has `tag`, may know more.
    pub(super) fn compare_cluster_state(&mut self, link_id: LinkId, tag: u64) {
        let Some(link) = self.context.links.links.get_mut(&link_id) else { return };
        link.sync.announced_tag = Some(tag);
        if !link.sync.is_merged(&self.context.gossip, tag) && !link.sync.is_waiting {
            link.sync.is_waiting = true;
            if self.context.gossip.requested_tag.replace(tag) != Some(tag) {
                self.request_changes(link_id);
            }
            self.schedule(SYNC_INTERVAL, move |node| {
                node.repeat_sync_request(link_id, SYNC_INTERVAL)
            });
        }
        if self.try_start_serving() {
            self.release_all_links();
        } else {
            self.release_held_messages(link_id);
        }
        // Concurrent changes give peers many different tags, so a request cannot wait for the timer.
        if let Some(link) = self.context.links.links.get(&link_id)
            && link.is_authenticated
            && link.sync.held.iter().any(|held| can_handle(self.context.state, &held.message))
            && !link.sync.has_open_request
        {
            self.request_changes(link_id);
        }
    }

    fn repeat_sync_request(&mut self, link_id: LinkId, interval: Duration) {
        let Some(Link { sync, .. }) = self.context.links.links.get_mut(&link_id) else { return };
        let mut tags = sync.held.iter().map(|held| held.tag).chain(sync.announced_tag);
        sync.is_waiting = !tags.all(|tag| sync.is_merged(&self.context.gossip, tag));
        if sync.is_waiting {
            self.request_changes(link_id);
            let interval = (2 * interval).min(super::HEARTBEAT_INTERVAL);
            self.schedule(interval, move |node| node.repeat_sync_request(link_id, interval));
        } else if sync.transfer.take().is_some() {
            sync.has_open_request = false;
        }
    }

    /// Returns what the node waits for, while it is merging.
    pub(crate) fn get_startup_status(&self) -> Option<StartupStatus> {
        (self.state == NodeState::Merging)
            .then(|| StartupStatus { boot_id: self.boot_id, cells: self.count_merges() })
    }

    /// T3: only an authenticated link counts, and only once all of its state is merged.
    fn count_merges(&self) -> Vec<CellMerge> {
        self.count_peers(|sync| {
            sync.announced_tag.is_some_and(|tag| sync.is_merged(&self.gossip, tag))
        })
    }

    /// T3: starts to serve once a majority or the operators vouch for the node's state.
    fn try_start_serving(&mut self) -> bool {
        let can_start = self.state == NodeState::Merging
            && (!self.gossip.confirmed_tags.is_disjoint(&self.gossip.past_tags)
                || startup::has_majorities(&self.count_merges()));
        if can_start {
            self.state = NodeState::Serving;
            self.select_permanent_peers();
            self.emit_event(Event::Tick);
        }
        can_start
    }

    fn release_all_links(&mut self) {
        for link_id in self.list_links() {
            self.release_held_messages(link_id);
        }
    }

    fn release_held_messages(&mut self, link_id: LinkId) {
        let now = self.get_now();
        let Some(link) = self.context.links.links.get_mut(&link_id) else { return };
        link.sync.held.retain(|held| now - held.received_at < HOLD_TIMEOUT);
        if !link.is_authenticated {
            return;
        }
        let is_ready = |HeldMessage { tag, received_at, .. }: &HeldMessage| {
            link.sync.is_merged(&self.context.gossip, *tag)
                || Some(*received_at) < link.sync.merged_until
        };
        let ready_count = link.sync.held.iter().take_while(|held| is_ready(held)).count();
        let ready = link.sync.held.drain(..ready_count);
        let (released, kept): (Vec<_>, Vec<_>) =
            ready.partition(|held| can_handle(self.context.state, &held.message));
        kept.into_iter().rev().for_each(|held| link.sync.held.push_front(held));
        self.links.released.extend(released.into_iter().map(|held| (link_id, held.message)));
    }
}

/// T3: a merging node does nothing for others.
fn can_handle(state: NodeState, message: &Message) -> bool {
    state == NodeState::Serving || (state == NodeState::Merging && startup::is_own_repair(message))
}

pub(super) fn is_small(changes: &[SignedChange]) -> bool {
    changes.iter().map(|change| change.body.len()).sum::<usize>() <= MAX_PUSHED_BYTES
}

fn compute_tag(digest: StateDigest) -> u64 {
    u128::from_le_bytes(digest.0) as u64
}

impl Context {
    /// T7: returns whether a majority of each cell of this node has announced exactly its state. That
    /// state then contains every cancellation that a majority had stored before its newest change.
    ///
    /// A node in no active layout holds no key that another node needs.
    pub(crate) fn has_agreeing_majority(&self) -> bool {
        let cells = self.count_peers(|sync| sync.erasure_tag == Some(self.gossip.tag));
        self.links.cell_peers.is_empty() || startup::has_majorities(&cells)
    }

    fn count_peers(&self, is_counted: impl Fn(&LinkSync) -> bool) -> Vec<CellMerge> {
        let links = self.links.links.values().filter(|link| is_counted(&link.sync));
        startup::count_merges(&self.cluster, self.id, &links.filter_map(Link::get_sender).collect())
    }
}
