//! The spread of cluster state, and the rule that a node merges before it acts (T3).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::connection::update_link;
use super::dial::{dial_permanent_peers, keep_on_demand_link, select_permanent_peers};
use super::erasure::ErasureAnswer;
use super::input::LinkTimer;
use super::merge::MergeReport;
use super::pull::Transfer;
use super::pull::request_changes;
use super::staging::Staging;
use super::startup::{StartCheck, update_start_check};
use super::verification::ReceivedChanges;
use super::voting::VoteVersion;
use super::{Link, LinkMessage, startup};
use crate::api::{CellMerge, NodeState, StartupStatus};
use crate::cluster::{ClusterState, SignedChange, SuccessorPriority};
use crate::event::Event;
use crate::keyring::WriteOwner;
use crate::message::Message;
use crate::{Alarm, ChangeDigest, Context, Instant, LinkId, NodeId, Priority, StateDigest};

/// The cell peers to which a node passes a change. A node that all of them miss, about 1 in 400,
/// pulls it when it sees the next frame.
const FAN_OUT: usize = 6;
/// The concurrent changes that peers can receive in any order without delaying their requests.
pub(super) const RECENT_CHANGE_COUNT: usize = 4;
/// Smaller changes are pushed. Larger ones are announced and then pulled.
const MAX_PUSHED_BYTES: usize = 8 * 1024;
/// Spaces the requests on one link, and lets one link's answer arrive before others are asked.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// S6: the most messages that one link holds, and their most bytes.
const HOLD_LIMITS: (usize, usize) = (2048, 8 << 20);
const UNAUTHENTICATED_HOLD_LIMITS: (usize, usize) = (16, 64 * 1024);
/// The sender of a message that is held for longer has given up on it.
const HOLD_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the start of a whole cell waits for the other cells to dial it.
const OTHER_CELL_TIMEOUT: Duration = Duration::from_millis(500);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Gossip {
    /// When this process first had the majorities of T3.
    majority_at: Option<Instant>,
    is_start_timer_running: bool,
    pub(super) start_check: StartCheck,
    /// When this process got its approval, unless it started with it.
    pub(crate) approved_at: Option<Instant>,
    tag: u64,
    /// The tags of the states that this node has had, or would have had with its recent changes in
    /// another order. A peer with one of them knows nothing new.
    past_tags: BTreeSet<u64>,
    /// The newest first.
    recent_changes: VecDeque<ChangeDigest>,
    /// The tag that was last requested on any link.
    requested_tag: Option<u64>,
    stored_digest: StateDigest,
    /// The accepted changes and entries that no write has yet.
    pub(super) unwritten_changes: Vec<SignedChange>,
    pub(super) written_vote_version: VoteVersion,
    pub(super) stored_vote_version: VoteVersion,
    pub(super) successor_priority: SuccessorPriority,
    /// Whether any peer has ever offered an uncommitted layout.
    pub(super) has_refused_layout: bool,
    /// The heads of the log, as of the last alarm or merge.
    head_count: usize,
    pub(super) staging: Staging,
    /// The running jobs that verify or merge the changes of links, by [`Priority`].
    pub(super) job_counts: [usize; 2],
    /// The tags of the states that the operators have confirmed for this process.
    confirmed_tags: BTreeSet<u64>,
    /// T6: the omitted changes for which this process has raised an alarm.
    reported_omissions: BTreeSet<ChangeDigest>,
}

impl Gossip {
    pub(crate) fn new(stored: &ClusterState) -> Self {
        Self {
            majority_at: None,
            is_start_timer_running: false,
            start_check: StartCheck::default(),
            approved_at: None,
            tag: 0,
            past_tags: BTreeSet::new(),
            recent_changes: VecDeque::new(),
            requested_tag: None,
            stored_digest: stored.get_digest(),
            unwritten_changes: Vec::new(),
            written_vote_version: None,
            stored_vote_version: None,
            successor_priority: SuccessorPriority::default(),
            has_refused_layout: false,
            head_count: 0,
            staging: Staging::default(),
            job_counts: [0; 2],
            confirmed_tags: BTreeSet::new(),
            reported_omissions: BTreeSet::new(),
        }
    }

    /// Returns the digest of the cluster state that is durable.
    pub(crate) fn get_stored_digest(&self) -> StateDigest {
        self.stored_digest
    }

    pub(crate) fn set_stored_state(&mut self, digest: StateDigest, vote_version: VoteVersion) {
        (self.stored_digest, self.stored_vote_version) = (digest, vote_version);
    }

    pub(crate) fn get_tag(&self) -> u64 {
        self.tag
    }
}

#[derive(Default)]
pub(super) struct LinkSync {
    /// The other end's clock in its first heartbeat, which it sends when the link opens.
    pub(super) peer_opened_at: Instant,
    /// The tag of the latest frame.
    pub(super) announced_tag: Option<u64>,
    /// T7: from the latest heartbeat.
    pub(super) erasure_answer: Option<ErasureAnswer>,
    /// T12: from the latest heartbeat.
    pub(super) operator_link: Option<ChangeDigest>,
    /// Whether the latest pull had a replacement for which too few peers vouched.
    pub(super) has_deferred_replacement: bool,
    /// The valid changes with a layout that the latest pull offered without an entry.
    pub(super) uncommitted_layouts: Vec<ChangeDigest>,
    /// The tag of the latest answer to a request.
    pub(super) merged_tag: Option<u64>,
    /// Everything that the other end knew at this local time is merged.
    pub(super) merged_until: Option<Instant>,
    /// T12: like `merged_tag` and `merged_until`, except for deferred replacements.
    pub(super) deferred_merge: Option<(u64, Instant)>,
    /// Whether all pages of a pull have arrived, whatever the node has refused of them.
    pub(super) has_ended_pull: bool,
    pub(super) is_waiting: bool,
    pub(super) has_open_request: bool,
    pub(super) transfer: Option<Transfer>,
    /// When the link last carried one of several pages, in either direction.
    pub(super) paged_at: Instant,
    held: VecDeque<HeldMessage>,
    pub(super) unverified: VecDeque<(Priority, ReceivedChanges)>,
}

/// A message that waits for authentication or a merge.
struct HeldMessage {
    tag: u64,
    received_at: Instant,
    byte_count: usize,
    message: Message,
}

impl LinkSync {
    /// Returns whether the state of the latest frame is merged.
    pub(super) fn is_current(&self, gossip: &Gossip) -> bool {
        self.announced_tag.is_some_and(|tag| self.is_merged(gossip, tag))
    }

    fn is_merged(&self, gossip: &Gossip, tag: u64) -> bool {
        tag == gossip.tag || self.merged_tag == Some(tag) || gossip.past_tags.contains(&tag)
    }

    /// Returns whether the sender of `message` knew nothing that its receiver needs and lacks.
    ///
    /// T12: signing names no incarnation, so a deferred replacement does not stop it.
    fn is_ready(&self, gossip: &Gossip, tag: u64, received_at: Instant, message: &Message) -> bool {
        let is_signing = matches!(message, Message::Sign(_));
        self.is_merged(gossip, tag)
            || Some(received_at) < self.merged_until
            || (self.deferred_merge.filter(|_| is_signing))
                .is_some_and(|(merged_tag, until)| tag == merged_tag || received_at < until)
    }
}

/// Logs, stores and spreads the changes that a merge has accepted.
pub(super) fn publish_merge(context: &mut Context, report: &mut MergeReport) {
    let accepted = &report.outcome.accepted;
    if accepted.is_empty() {
        return;
    }
    for event in report.events.drain(..) {
        context.record_event(event);
    }
    context.queue_changes(accepted);
    persist_cluster_state(context);
    update_tag(context);
    add_reordered_tags(context, &report.recent_digests);
    record_confirmations(context, accepted);
    let changes = if is_small(accepted) { accepted.clone() } else { Vec::new() };
    for link_id in select_gossip_links(context) {
        context.send_on_link(
            link_id,
            Message::Link(LinkMessage::Changes { page: None, changes: changes.clone() }),
        );
    }
    apply_cluster_state(context);
}

fn record_confirmations(context: &mut Context, accepted: &[SignedChange]) {
    for signed in accepted.iter().filter(|_| context.state != NodeState::Serving) {
        let digests =
            startup::list_confirmed_states(&context.cluster, signed, (context.id, context.boot_id));
        context.gossip.confirmed_tags.extend(digests.into_iter().map(compute_tag));
    }
}

/// Returns a few random links within the cell, as many of those that moves and forwarded requests
/// have opened to other cells, and all other links.
fn select_gossip_links(context: &mut Context) -> Vec<LinkId> {
    let (mut cell_links, mut on_demand_links, mut links) = (Vec::new(), Vec::new(), Vec::new());
    for (link_id, link) in &context.links.links {
        match link.get_sender().filter(|peer| context.is_responsive(*peer)) {
            Some(peer) if context.links.cell_peers.contains(&peer) => cell_links.push(*link_id),
            Some(peer) if !context.links.is_permanent(peer) => on_demand_links.push(*link_id),
            _ => links.push(*link_id),
        }
    }
    if on_demand_links.len() > FAN_OUT {
        on_demand_links = on_demand_links.sample(&mut context.rng, FAN_OUT).copied().collect();
    }
    links.extend(on_demand_links);
    links.sort_unstable();
    links.extend(cell_links.sample(&mut context.rng, FAN_OUT));
    links
}

/// Brings the node's identity and links in line with its cluster state.
pub(crate) fn apply_cluster_state(context: &mut Context) {
    update_tag(context);
    let omissions: BTreeSet<_> =
        context.cluster.list_omitted_changes().map(|(digest, _)| digest).collect();
    let reported = std::mem::replace(&mut context.gossip.reported_omissions, omissions.clone());
    for &change in omissions.difference(&reported) {
        context.raise_alarm(Alarm::ChangeOmitted { change });
    }
    let head_count = context.cluster.get_log_heads().len();
    if head_count > std::mem::replace(&mut context.gossip.head_count, head_count).max(1) {
        context.raise_alarm(Alarm::LogFork { index: context.cluster.get_next_log_index() - 1 });
    }
    let public_key = context.identity.get_public_key();
    let current = context
        .cluster
        .get_current_incarnation(context.id)
        .filter(|(incarnation, _)| incarnation.public_key == public_key);
    if current.is_some() && context.incarnation.is_none() && context.get_now() > context.started_at
    {
        context.gossip.approved_at = Some(context.get_now());
    }
    context.incarnation = current.map(|(_, digest)| digest);
    let was_approved = context
        .cluster
        .get_incarnations()
        .values()
        .any(|other| other.node_id == context.id && other.public_key == public_key);
    let needs_upgrade = context.cluster.get_min_versions().find_node_upgrade().is_some();
    context.state = match (context.state, current) {
        (NodeState::Fenced, _) => return,
        // C1
        (_, Some(_)) if needs_upgrade => NodeState::UpgradeRequired,
        (NodeState::AwaitingApproval | NodeState::UpgradeRequired, Some(_)) => NodeState::Merging,
        (state, Some(_)) => state,
        // T2
        (_, None) if was_approved && context.cluster.get_nodes().contains_key(&context.id) => {
            NodeState::Fenced
        }
        (_, None) => NodeState::AwaitingApproval,
    };
    let has_new_cell_peer = select_permanent_peers(context);
    let have_omissions_changed = omissions != reported;
    // It precedes the queued events, whose receivers already read the new state.
    context.events.push_front(Event::ClusterChanged { has_new_cell_peer, have_omissions_changed });
    for link_id in context.links.list_link_ids() {
        update_link(context, link_id);
    }
    if context.state == NodeState::Fenced {
        return context.emit_event(Event::Fenced);
    }
    dial_permanent_peers(context);
    try_start_serving(context);
    release_all_links(context);
}

fn update_tag(context: &mut Context) {
    context.gossip.tag = compute_tag(context.cluster.get_digest());
    context.gossip.past_tags.insert(context.gossip.tag);
}

fn add_reordered_tags(context: &mut Context, accepted: &[ChangeDigest]) {
    let Gossip { recent_changes, past_tags, .. } = &mut context.gossip;
    accepted.iter().for_each(|digest| recent_changes.push_front(*digest));
    recent_changes.truncate(RECENT_CHANGE_COUNT);
    for mask in 1..1 << recent_changes.len() {
        let subset = recent_changes.iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
        let excluded: Vec<_> = subset.map(|(_, digest)| *digest).collect();
        past_tags.insert(compute_tag(context.cluster.compute_digest_without(&excluded)));
    }
}

pub(super) fn persist_cluster_state(context: &mut Context) {
    context.write_cluster_state(WriteOwner::Gossip(context.cluster.get_digest()));
}

/// Repeats a failed write of the state with `digest`, unless a newer state has replaced it.
pub(crate) fn handle_state_write(context: &mut Context, digest: StateDigest, is_durable: bool) {
    if !is_durable && digest == context.cluster.get_digest() {
        context.start_timer(WRITE_RETRY_DELAY, LinkTimer::RepeatWrite);
    }
}

/// T2, T3: returns `message` with its sender, or holds it until its link is authenticated and
/// its sender's state is merged.
pub(super) fn deliver_when_merged(
    context: &mut Context,
    link_id: LinkId,
    tag: u64,
    message: Message,
) -> Option<(NodeId, Message)> {
    let now = context.get_now();
    let link = context.links.links.get_mut(&link_id)?;
    if let Some(sender) = link.get_sender().filter(|_| {
        can_handle(context.state, &message)
            && link.sync.is_ready(&context.gossip, tag, now, &message)
    }) {
        context.links.peers.entry(sender).or_default().last_used_at = now;
        return Some((sender, message));
    }
    let (max_count, max_bytes) =
        if link.is_authenticated { HOLD_LIMITS } else { UNAUTHENTICATED_HOLD_LIMITS };
    let byte_count = postcard::serialized_size(&message).unwrap_or(usize::MAX);
    let held_bytes: usize = link.sync.held.iter().map(|held| held.byte_count).sum();
    if link.sync.held.len() < max_count && byte_count <= max_bytes - held_bytes {
        link.sync.held.push_back(HeldMessage { tag, received_at: now, byte_count, message });
    }
    compare_cluster_state(context, link_id, tag);
    None
}

/// Starts a merge if the other end of `link_id`, whose state has `tag`, may know more.
pub(super) fn compare_cluster_state(context: &mut Context, link_id: LinkId, tag: u64) {
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    link.sync.announced_tag = Some(tag);
    if !link.sync.is_merged(&context.gossip, tag) && !link.sync.is_waiting {
        link.sync.is_waiting = true;
        if context.gossip.requested_tag.replace(tag) != Some(tag) {
            request_changes(context, link_id);
        }
        context.start_timer(SYNC_INTERVAL, LinkTimer::RepeatSync(link_id, SYNC_INTERVAL));
    }
    if try_start_serving(context) {
        release_all_links(context);
    } else {
        release_held_messages(context, link_id);
    }
    update_start_check(context);
    // Concurrent changes give peers many different tags, so a request cannot wait for the timer.
    if let Some(link) = context.links.links.get(&link_id)
        && link.is_authenticated
        && link.sync.held.iter().any(|held| can_handle(context.state, &held.message))
        && !link.sync.has_open_request
        // T12: the same answer would come again at once, so the timer repeats that pull.
        && !link.sync.has_deferred_replacement
    {
        request_changes(context, link_id);
    }
}

pub(super) fn repeat_sync_request(context: &mut Context, link_id: LinkId, interval: Duration) {
    let Some(Link { sync, .. }) = context.links.links.get_mut(&link_id) else { return };
    let mut tags = sync.held.iter().map(|held| held.tag).chain(sync.announced_tag);
    sync.is_waiting = !tags.all(|tag| sync.is_merged(&context.gossip, tag));
    if sync.is_waiting {
        request_changes(context, link_id);
        let interval = (2 * interval).min(super::HEARTBEAT_INTERVAL);
        context.start_timer(interval, LinkTimer::RepeatSync(link_id, interval));
    } else if sync.transfer.take().is_some() {
        sync.has_open_request = false;
    }
}

/// Returns what the node waits for, while it is merging.
pub(crate) fn get_startup_status(context: &Context) -> Option<StartupStatus> {
    (context.state == NodeState::Merging)
        .then(|| StartupStatus { boot_id: context.boot_id, cells: count_merges(context) })
}

/// T3: only an authenticated link counts, and only once all of its state is merged.
pub(super) fn list_merged_peers(context: &Context) -> BTreeSet<NodeId> {
    let links = context.links.links.values().filter(|link| link.sync.is_current(&context.gossip));
    links.filter_map(Link::get_sender).collect()
}

fn count_merges(context: &Context) -> Vec<CellMerge> {
    startup::count_start_merges(context, &list_merged_peers(context))
}

/// Returns whether this node's cell is one of several, and none of its members serves.
///
/// After a restart, a member that does not wait for the voters counts only once it has finished its
/// round, which needs a serving majority.
fn is_whole_cell_starting(context: &Context) -> bool {
    let is_serving = |peer: &NodeId| {
        context.links.find_link(*peer).is_some_and(|link| {
            let condition = &link.report.condition;
            condition.is_serving
                && (condition.has_checked_catalog
                    || !context.gossip.start_check.is_restart
                    || startup::waits_for_voters(context, *peer))
        })
    };
    let (cell_peers, gossip_peers) = (&context.links.cell_peers, &context.links.gossip_peers);
    let has_other_cell = !cell_peers.is_empty() && !gossip_peers.is_subset(cell_peers);
    has_other_cell && !cell_peers.iter().any(is_serving)
}

/// T3: returns the voters that a restarted cell lacks, unless it has merged with a majority of them.
fn find_missing_voters(context: &Context) -> Option<Vec<NodeId>> {
    let is_restart = context.gossip.start_check.is_restart && is_whole_cell_starting(context);
    let voters = context.cluster.get_voters().filter(|_| is_restart)?;
    let merge = startup::count_voter_merges(context, voters, &list_merged_peers(context));
    (merge.missing_count > 0).then_some(merge.unmerged_nodes)
}

/// One member dials the voters for its cell, so that a start of all nodes needs few links. The others
/// start when it serves.
fn dial_missing_voters(context: &mut Context) {
    let mut lower_peers = context.links.cell_peers.range(..context.id);
    if !lower_peers
        .any(|peer| context.is_responsive(*peer) && startup::waits_for_voters(context, *peer))
    {
        let mut voters = find_missing_voters(context).unwrap_or_default();
        voters.retain(|voter| !context.links.is_permanent(*voter));
        voters.into_iter().for_each(|voter| keep_on_demand_link(context, voter));
    }
}

/// T3: returns whether a peer outside the majority, as in another cell, may be about to supply a change.
fn is_change_expected(context: &Context, majority_at: Instant) -> bool {
    let mut links = context.links.links.values().filter(|link| link.is_authenticated);
    let is_recent = context.get_now() - majority_at < OTHER_CELL_TIMEOUT;
    (is_recent && is_whole_cell_starting(context))
        || find_missing_voters(context).is_some()
        || links.any(|link| !link.sync.is_current(&context.gossip))
}

/// T3: a whole cell can have missed a change, so a node with a majority still waits for the changes
/// of its other peers, up to a timeout. Returns whether it waits.
fn delay_start(context: &mut Context) -> bool {
    let now = context.get_now();
    let majority_at = *context.gossip.majority_at.get_or_insert(now);
    let is_delayed =
        now - majority_at < super::UNRESPONSIVE_AFTER && is_change_expected(context, majority_at);
    if is_delayed && !std::mem::replace(&mut context.gossip.is_start_timer_running, true) {
        context.start_timer(SYNC_INTERVAL, LinkTimer::RetryStart);
        dial_missing_voters(context);
    }
    is_delayed
}

pub(super) fn retry_start(context: &mut Context) {
    context.gossip.is_start_timer_running = false;
    if try_start_serving(context) {
        release_all_links(context);
    }
}

/// T3: starts to serve once a majority or the operators vouch for the node's state.
fn try_start_serving(context: &mut Context) -> bool {
    let can_start = context.state == NodeState::Merging
        && (!context.gossip.confirmed_tags.is_disjoint(&context.gossip.past_tags)
            || (startup::has_majorities(&count_merges(context)) && !delay_start(context)));
    if can_start {
        if let Some(voters) = find_missing_voters(context) {
            context.raise_alarm(Alarm::StartedWithoutVoters { voters });
        }
        context.state = NodeState::Serving;
        select_permanent_peers(context);
        update_start_check(context);
        context.emit_event(Event::Tick);
    }
    can_start
}

fn release_all_links(context: &mut Context) {
    for link_id in context.links.list_link_ids() {
        release_held_messages(context, link_id);
    }
}

fn release_held_messages(context: &mut Context, link_id: LinkId) {
    let now = context.get_now();
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    link.sync.held.retain(|held| now - held.received_at < HOLD_TIMEOUT);
    if !link.is_authenticated {
        return;
    }
    // A message that waits for a deferred replacement holds back no later one.
    let (is_ordered, mut is_blocked) = (!link.sync.has_deferred_replacement, false);
    let held = std::mem::take(&mut link.sync.held);
    let (released, kept): (VecDeque<_>, _) = held.into_iter().partition(|held| {
        let is_ready =
            link.sync.is_ready(&context.gossip, held.tag, held.received_at, &held.message);
        is_blocked |= is_ordered && !is_ready;
        is_ready && !is_blocked && can_handle(context.state, &held.message)
    });
    link.sync.held = kept;
    context.links.released.extend(released.into_iter().map(|held| (link_id, held.message)));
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
