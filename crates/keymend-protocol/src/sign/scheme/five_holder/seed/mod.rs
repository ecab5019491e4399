//! The distribution, replacement and erasure of triple seeds (S8).
//!
//! Each node subscribes to every cell peer and to itself. As an owner, its `publisher` sends seeds
//! and IDs to its subscribers, whose `table` stores them.

mod message;
mod publisher;
mod table;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::ecdsa::five_holder::{Process, SeedId};
use keymend_crypto::{Quorum, Scheme};
use rand::RngExt;

pub use self::message::{DeliveredSeed, MemberPair, SeedCursor, SeedUpdate};
pub(super) use self::publisher::NewSeed;
use self::publisher::SeedPublisher;
use self::table::{RETIREMENT_DELAY, SeedTable};
use super::{FiveHolderMessage, FiveHolderResult};
use crate::api::NodeState;
use crate::entropy::Purpose;
use crate::key::KeyRecord;
use crate::schedule::TimerId;
use crate::sign::SigningTimer;
use crate::sign::scheme::SchemeResult;
use crate::{BootId, Context, EcdsaMode, IncarnationDigest, Instant, KeyId, NodeId};

/// The changes of this period share one update per subscriber, so the message count does not grow
/// with the number of nodes that return together.
const BATCH_DELAY: Duration = Duration::from_millis(200);
/// A new process has no ECDSA setups to sign with meanwhile, and a peer can be late or dead. So its
/// batches last this long at first, and then a quarter of the time since its first round.
const INITIAL_BATCH_DELAY: Duration = Duration::from_millis(20);
/// Afterwards, the holders that have started have their seeds, even on saturated cores.
const FIRST_SEEDS_TIMEOUT: Duration = Duration::from_millis(400);
/// S6: this many rounds can follow each other sooner than that. A new process needs 3.
const ROUND_BURST: u32 = 8;
/// R9: one slice of about 1 ms examines this many entries, and the next follows after this delay.
const ENTRIES_PER_SLICE: usize = 4096;
const SLICE_DELAY: Duration = Duration::from_millis(2);

/// The seeds that this process holds or distributes. None of them is ever stored.
#[derive(Default)]
pub(super) struct Seeds {
    pub(super) table: SeedTable,
    publisher: SeedPublisher,
    /// The current incarnation of each cell peer, and its latest process that had a link.
    peers: BTreeMap<NodeId, (Option<IncarnationDigest>, Option<BootId>)>,
    /// R11: a node subscribes during its rebuild, unless its repairs need the whole link.
    is_active: bool,
    renews_at: Instant,
    /// S8: when the retired seeds of each refreshed key expire. Until then five holders must not sign
    /// with it, because a signature with 9 retired seeds and a new one would outlast their erasure.
    pub(super) refreshed_keys: BTreeMap<KeyId, Instant>,
    /// The subscribers that the current round of updates has yet to serve.
    round: Vec<NodeId>,
    /// When the next slice is due.
    timer: Option<(Instant, TimerId)>,
    /// When the rounds so far would have ended, at one per [`BATCH_DELAY`].
    budget_used_until: Instant,
    first_round_at: Option<Instant>,
    has_job: bool,
    /// The first refresh during the current job, for each triple that this node owns.
    refresh_times: BTreeMap<MemberPair, Instant>,
}

pub(super) fn build_process(node_id: NodeId, boot_id: BootId) -> Process {
    Process { node_id: node_id.0, boot_id: boot_id.0 }
}

/// Returns the ID of a seed for the processes that its `owner` named.
fn compute_seed_id(owner: (NodeId, BootId), delivered: &DeliveredSeed) -> SeedId {
    let DeliveredSeed { members, boot_ids, seed } = delivered;
    let processes = [owner, (members[0], boot_ids[0]), (members[1], boot_ids[1])];
    seed.compute_id(processes.map(|(node_id, boot_id)| build_process(node_id, boot_id)))
}

/// Returns the boot ID of this node, or that of its authenticated link with `node_id`.
pub(super) fn find_boot_id(context: &Context, node_id: NodeId) -> Option<BootId> {
    if node_id == context.id { Some(context.boot_id) } else { context.links.get_boot_id(node_id) }
}

impl Seeds {
    /// Erases what has expired, and repeats the questions that have no answer.
    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        self.table.erase_expired_seeds(context.get_now());
        self.refreshed_keys.retain(|_, expires_at| context.get_now() < *expires_at);
        // The seeds that await an acknowledgement end only with their replacement.
        if context.state != NodeState::Serving && std::mem::take(&mut self.is_active) {
            self.erase_all();
        }
        self.is_active |= !context.is_rebuild_link_bound
            && context.ecdsa_mode == EcdsaMode::Compact
            && context.state == NodeState::Serving
            && context.keys.has_scheme(Scheme::EcdsaSecp256k1);
        if !self.is_active {
            return;
        }
        let cell_peers = context.links.get_cell_peers().clone();
        let departed = self.peers.keys().filter(|peer_id| !cell_peers.contains(peer_id));
        for peer_id in departed.copied().collect::<Vec<_>>() {
            self.peers.remove(&peer_id);
            self.erase_member(peer_id, None);
        }
        cell_peers.iter().for_each(|peer_id| self.update_peer(context, *peer_id));
        for node_id in cell_peers.into_iter().chain([context.id]) {
            self.request_cursor(context, node_id);
            let retired = self.table.list_retired_seeds(node_id);
            if !retired.is_empty() && context.is_responsive(node_id) {
                context.send_message(node_id, FiveHolderMessage::SeedRetirement(retired));
            }
        }
        if self.timer.is_none() {
            self.publish_changes(context);
        }
    }

    /// Subscribes to `node_id` and asks for its cursor, if that is missing.
    ///
    /// The question follows the update in its queue, so a slow link causes no repetition.
    pub(super) fn request_cursor(&mut self, context: &mut Context, node_id: NodeId) {
        if self.is_active && self.publisher.needs_cursor(node_id) && context.is_responsive(node_id)
        {
            self.send_cursor(context, node_id, true);
        }
    }

    /// S8: erases the seeds of `peer_id` if it has restarted or has been fenced.
    pub(super) fn update_peer(&mut self, context: &Context, peer_id: NodeId) {
        if !self.is_active || peer_id == context.id {
            return;
        }
        let incarnation =
            context.cluster.get_current_incarnation(peer_id).map(|(_, digest)| digest);
        let boot_id = context.links.get_boot_id(peer_id);
        let known = self.peers.entry(peer_id).or_insert((incarnation, None));
        if known.0 != incarnation || (boot_id.is_some() && boot_id != known.1) {
            *known = (incarnation, boot_id);
            self.erase_member(peer_id, boot_id);
        }
    }

    fn erase_member(&mut self, node_id: NodeId, kept_boot_id: Option<BootId>) {
        self.table.erase_member(node_id, kept_boot_id);
        self.publisher.remove_subscriber(node_id);
    }

    /// Erases the seeds of the holders of `record` shortly, and has them replaced until then.
    pub(super) fn retire_seeds(&mut self, context: &Context, record: &KeyRecord) {
        let now = context.get_now();
        self.refreshed_keys.insert(record.key_id, now + RETIREMENT_DELAY);
        for mut triple in Quorum::ALL.map(|quorum| record.get_members(quorum)) {
            self.table.retire_seeds(now, triple);
            triple.sort_unstable();
            let [owner, members @ ..] = triple;
            // S8: the owner's memory has a seed before any table has it.
            if owner == context.id {
                self.publisher.record_refresh(members, now);
                if self.has_job {
                    self.refresh_times.entry(members).or_insert(now);
                }
            }
        }
    }

    pub(super) fn accept_retirement(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        seeds: Vec<(MemberPair, SeedId)>,
    ) {
        for (members, seed_id) in seeds {
            if sender == context.id || members.contains(&sender) {
                self.publisher.retire_seed(members, seed_id);
            }
        }
        if self.is_active {
            self.start_timer(context, BATCH_DELAY);
        }
    }

    /// S9: erases every seed. The next tick opens new subscriptions.
    pub(super) fn erase_all(&mut self) {
        self.table.erase_all();
        self.publisher.remove_all_subscribers();
    }

    pub(super) fn accept_cursor(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        cursor: SeedCursor,
        needs_reply: bool,
    ) {
        let Some(boot_id) = self.identify_sender(context, sender) else { return };
        self.publisher.record_cursor(sender, boot_id, cursor);
        if needs_reply {
            self.send_cursor(context, sender, false);
        }
        self.schedule_round(context);
    }

    pub(super) fn accept_update(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        mut update: SeedUpdate,
    ) {
        let Some(boot_id) = self.identify_sender(context, sender) else { return };
        // S6: bounds the seeds of one owner by the number of cell peers.
        update.seeds.retain(|DeliveredSeed { members, .. }| {
            let is_cell_peer = |member| context.links.get_cell_peers().contains(member);
            sender == context.id
                || (members.contains(&context.id) && members.iter().any(is_cell_peer))
        });
        let expires_at = context.get_now() + context.limits.triple_seed_lifetime;
        let own_seeds = update.seeds.iter().filter(|_| sender == context.id);
        let outdated: Vec<_> = own_seeds
            .filter_map(|DeliveredSeed { members, .. }| {
                Some((*members, self.publisher.find_refresh_time(*members)?))
            })
            .collect();
        self.table.apply_update((sender, boot_id), update, expires_at);
        for &([first, second], refreshed_at) in &outdated {
            self.table.retire_seeds(refreshed_at, [sender, first, second]);
        }
        if !outdated.is_empty() {
            // After a slow job, `refreshed_keys` no longer protects the key.
            self.table.erase_expired_seeds(context.get_now());
        }
        self.send_cursor(context, sender, false);
    }

    /// Returns the process of `sender`, unless this node takes no part in the distribution.
    fn identify_sender(&mut self, context: &Context, sender: NodeId) -> Option<BootId> {
        self.update_peer(context, sender);
        find_boot_id(context, sender).filter(|_| self.is_active)
    }

    fn send_cursor(&mut self, context: &mut Context, owner: NodeId, needs_reply: bool) {
        let cursor = self.table.open_subscription(owner);
        context.send_message(owner, FiveHolderMessage::SeedCursor { cursor, needs_reply });
    }

    pub(super) fn handle_timer(&mut self, context: &mut Context) {
        self.timer = None;
        self.publish_changes(context);
    }

    pub(super) fn finish_generation(&mut self, context: &mut Context, seeds: Vec<NewSeed>) {
        self.has_job = false;
        self.publisher.add_seeds(seeds);
        for (members, time) in std::mem::take(&mut self.refresh_times) {
            self.publisher.record_refresh(members, time);
        }
        match self.timer {
            None => self.start_timer(context, Duration::ZERO),
            Some(_) => self.schedule_round(context),
        }
    }

    /// Starts the next round at once if the whole cell has answered, since a batch then gains nothing.
    fn schedule_round(&mut self, context: &mut Context) {
        let has_answered = |node_id: &NodeId| {
            !self.publisher.needs_cursor(*node_id) && find_boot_id(context, *node_id).is_some()
        };
        let is_due = self.round.is_empty()
            && !self.has_job
            && self.budget_used_until < context.get_now() + ROUND_BURST * BATCH_DELAY
            && context.links.get_cell_peers().iter().all(has_answered);
        let delay = if is_due { Duration::ZERO } else { self.get_batch_delay(context) };
        self.start_timer(context, delay);
    }

    /// Returns whether this process is so new that its first seeds are probably in transit.
    pub(super) fn is_starting(&self, now: Instant) -> bool {
        self.first_round_at.is_some_and(|time| now - time < FIRST_SEEDS_TIMEOUT)
    }

    fn get_batch_delay(&self, context: &Context) -> Duration {
        let age = self.first_round_at.map_or(Duration::ZERO, |time| context.get_now() - time);
        (age / 4).clamp(INITIAL_BATCH_DELAY, BATCH_DELAY)
    }

    /// Keeps a timer that is due earlier.
    fn start_timer(&mut self, context: &mut Context, delay: Duration) {
        let deadline = context.get_now() + delay;
        if let Some((_, timer_id)) = self.timer.take_if(|(due_at, _)| *due_at > deadline) {
            context.cancel_timer(timer_id);
        }
        self.timer
            .get_or_insert_with(|| (deadline, context.start_timer(delay, SigningTimer::Seeds)));
    }

    /// Sends one slice of the current round of updates, or of a new one.
    fn publish_changes(&mut self, context: &mut Context) {
        if self.round.is_empty() {
            let now = context.get_now();
            self.first_round_at.get_or_insert(now);
            let delay = self.get_batch_delay(context);
            self.budget_used_until = (self.budget_used_until.max(now) + delay)
                .min(now + (ROUND_BURST + 1) * BATCH_DELAY);
            self.publisher.announce_delivered_seeds();
            self.start_generation(context);
            self.round = self.publisher.list_due_subscribers().collect();
            if self.round.is_empty() {
                return;
            }
        }
        let update_count = 1 + ENTRIES_PER_SLICE / (1 + self.publisher.count_entries());
        for node_id in self.round.drain(..update_count.min(self.round.len())) {
            let boot_id = find_boot_id(context, node_id);
            if let Some(update) = boot_id.and_then(|id| self.publisher.build_update(node_id, id)) {
                context.send_message(node_id, FiveHolderMessage::SeedUpdate(Box::new(update)));
            }
        }
        match self.round.is_empty() {
            true => self.schedule_round(context),
            false => self.start_timer(context, SLICE_DELAY),
        }
    }

    /// Samples the missing seeds in a job, and all seeds if their replacement is due.
    fn start_generation(&mut self, context: &mut Context) {
        if self.has_job {
            return;
        }
        let (now, lifetime) = (context.get_now(), context.limits.triple_seed_lifetime);
        let is_renewal = now >= self.renews_at;
        if is_renewal {
            // Owners that started together replace their seeds at different times.
            self.renews_at = now + context.rng.random_range(lifetime * 8 / 11..=lifetime * 10 / 11);
        }
        let cells: Vec<_> = (context.cluster.get_active_layouts())
            .filter_map(|placement| placement.find_cell(context.id))
            .map(|cell| cell.members.iter().map(|member| member.node_id).collect())
            .collect();
        let triples = self.publisher.list_triples(context.id, &cells, is_renewal);
        if triples.is_empty() {
            return;
        }
        self.has_job = true;
        let entropy = context.entropy.clone();
        // R9: it takes about 1 ms, and ends the use of three holders. As a background job, it would
        // wait for seconds behind the repairs and the setups that their use causes.
        context.start_pool_job(move || {
            let mut rng = entropy.create_generator(Purpose::TripleSeeds);
            let seeds = triples.into_iter().map(|triple| NewSeed::generate(triple, &mut rng));
            SchemeResult::FiveHolder(FiveHolderResult::Seeds(seeds.collect())).into()
        });
    }
}
