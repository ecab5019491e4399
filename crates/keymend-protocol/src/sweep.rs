//! The periodic pass that moves, scrubs and erases keys, in slices (R9).
//!
//! It visits all keys only after a change of the layouts, and otherwise those that await a move.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::verify_share;

use crate::backlog::{MoveBacklog, is_misplaced};
use crate::cluster::LayoutId;
use crate::event::{Event, Move};
use crate::key::{HeldVersion, KeyEntry, KeyRecord};
use crate::schedule::RateLimiter;
use crate::{Alarm, Context, Instant, KeyId, Node, NodeId, Priority, health};

const SLICE_INTERVAL: Duration = Duration::from_millis(5);
const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// Normally only one live holder of a key moves it. The others help after this long without progress.
const MOVE_STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// Shares that are verified again per pass.
const SCRUB_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Sweep {
    /// The counts of the last finished pass.
    pub(crate) finished: Tally,
    current: Tally,
    pub(crate) backlog: MoveBacklog,
    /// The layouts that were active when the latest pass started.
    active_layouts: Vec<LayoutId>,
    /// Whether a forwarding record may need to be dropped, which takes a full pass.
    pub(crate) has_stale_record: bool,
    /// Whether this pass visits all keys.
    is_full: bool,
    is_running: bool,
    finished_at: Instant,
    /// When `awaiting_move` last changed, or moves were last paused.
    progressed_at: Instant,
    /// The keys that wait for the rate limit, which therefore never delays the counts. A timer
    /// drains it whenever it is not empty.
    move_queue: VecDeque<KeyId>,
    /// Whether this pass fills `move_queue`. It starts empty, so keys that cannot move starve no others.
    is_queueing_moves: bool,
    move_limiter: RateLimiter,
    scrubbed_until: Option<KeyId>,
}

#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) layout: Option<LayoutId>,
    /// It shows whether the moves progress. A retirement needs [`Node::count_awaiting_move`].
    awaiting_move: usize,
}

impl Node {
    /// Starts a pass if one is due.
    pub(crate) fn start_sweep(&mut self) {
        let layout = self.context.cluster.get_newest_layout().map(|placement| placement.get_id());
        if !self.sweep.is_running
            && (self.get_now() - self.sweep.finished_at >= PASS_INTERVAL
                || layout != self.sweep.finished.layout)
        {
            let active_layouts: Vec<_> =
                self.cluster.get_active_layouts().map(|placement| placement.get_id()).collect();
            self.sweep.is_full = std::mem::take(&mut self.sweep.has_stale_record)
                || active_layouts != self.sweep.active_layouts
                || layout != self.sweep.finished.layout;
            (self.sweep.active_layouts, self.sweep.is_running) = (active_layouts, true);
            self.sweep.is_queueing_moves = self.sweep.move_queue.is_empty();
            self.sweep.current = Tally { layout, ..Tally::default() };
            self.sweep.backlog.set_target(self.context.cluster.get_newest_layout());
            self.erase_destroyed_keys();
            self.scrub_shares();
            self.sweep_slice(KeyId::MIN);
        }
    }

    /// Erases the shares of the keys that the operators have destroyed.
    ///
    /// T7: a node that is cut off from the majority of its cell may lack a cancellation.
    pub(crate) fn erase_destroyed_keys(&mut self) {
        if !self.has_agreeing_majority() {
            return;
        }
        let key_ids = self.cluster.get_key_statuses().keys().copied();
        let destroyed = key_ids.filter(|key_id| self.is_key_destroyed(key_id));
        let is_stored =
            |key_id: &KeyId| self.keys.get_latest(key_id).is_some_and(|entry| !entry.is_empty());
        for key_id in destroyed.filter(is_stored).collect::<Vec<_>>() {
            self.rewrite_key(key_id);
        }
    }

    /// L4: counts the keys that await a move at this instant, writes in flight included.
    ///
    /// Returns `None` while the count is unknown. A count of 0 proves nothing before the node knows
    /// all its keys. An abandoned creation is not counted, since it never moves.
    pub(crate) fn count_awaiting_move(&self) -> Option<usize> {
        let backlog = &self.sweep.backlog;
        let durable = backlog.get_keys(self.cluster.get_newest_layout()?.get_id())?;
        let staged = (self.keys.list_staged())
            .filter(|(key_id, entry)| !durable.contains(key_id) && backlog.is_awaiting_move(entry));
        let abandoned = (self.reconciler.list_unsettled_keys()).filter(|key_id| {
            durable.contains(key_id)
                && self.reconciler.is_abandoned_in_present_state(&self.context, key_id)
        });
        // A status names the stored state, and a rotation in memory can have omitted its layout.
        let is_state_stored = self.gossip.get_stored_digest() == self.cluster.get_digest();
        Some(durable.len() + staged.count() - abandoned.count()).filter(|count| {
            *count > 0 || (is_state_stored && self.reconciler.is_recovery_complete(&self.context))
        })
    }

    /// V3: returns the silent holders on which the unsettled keys that await a move depend.
    pub(crate) fn list_deciding_holders(&self) -> Vec<NodeId> {
        let find_holder = |key_id| {
            let holder = self.reconciler.get_deciding_holder(key_id)?;
            self.sweep.backlog.is_awaiting_move(self.keys.get_entry(key_id)?).then_some(holder)
        };
        let holders: BTreeSet<_> =
            self.reconciler.list_unsettled_keys().filter_map(find_holder).collect();
        holders.into_iter().collect()
    }

    fn sweep_slice(&mut self, start: KeyId) {
        let (stored, limit) = (self.keys.get_entries(), self.limits.swept_keys_per_slice);
        let key_ids: Vec<_> = match self.sweep.is_full {
            true => stored.range(start..).map(|(key_id, _)| *key_id).take(limit + 1).collect(),
            false => self.sweep.backlog.list_keys(start).copied().take(limit + 1).collect(),
        };
        key_ids.iter().take(limit).for_each(|key_id| self.sweep_key(*key_id));
        if let Some(&next) = key_ids.get(limit) {
            self.schedule(SLICE_INTERVAL, move |node| node.sweep_slice(next));
            return;
        }
        let (now, sweep) = (self.get_now(), &mut self.sweep);
        sweep.backlog.mark_complete();
        let is_paused = self.context.cluster.get_move_rate().keys_per_second == 0;
        if is_paused
            || (sweep.current.layout, sweep.current.awaiting_move)
                != (sweep.finished.layout, sweep.finished.awaiting_move)
        {
            sweep.progressed_at = now;
        }
        (sweep.finished, sweep.is_running, sweep.finished_at) =
            (std::mem::take(&mut sweep.current), false, now);
    }

    fn sweep_key(&mut self, key_id: KeyId) {
        let Some(entry) = &self.keys.get_entries().get(&key_id).cloned() else { return };
        self.sweep.backlog.update_key(key_id, entry);
        let Some(settled) = entry.get_settled() else {
            return self.drop_stale_forwarding_record(key_id, entry);
        };
        if self.needs_move(&settled.record) {
            let verified_holders: BTreeSet<_> =
                health::list_verified_holders(&self.context, &self.reconciler, settled).collect();
            self.sweep.current.awaiting_move += 1;
            let is_stalled = self.sweep.finished.layout == self.sweep.current.layout
                && self.sweep.finished_at - self.sweep.progressed_at > MOVE_STALL_TIMEOUT;
            // The seed spreads the moves, and so their rate limit, evenly over the holders.
            let mover_offset = usize::from(key_id.get_seed().0[0]) % verified_holders.len().max(1);
            let is_mover = verified_holders.iter().nth(mover_offset) == Some(&self.id);
            if self.sweep.is_queueing_moves && (is_mover || is_stalled) {
                if self.sweep.move_queue.is_empty() {
                    self.schedule(Duration::ZERO, Self::start_queued_moves);
                }
                self.sweep.move_queue.push_back(key_id);
            }
        }
    }

    fn start_queued_moves(&mut self) {
        let mut slot_count = self.lifecycle.count_spare_slots(&self.context);
        for _ in 0..self.limits.swept_keys_per_slice {
            match self.sweep.move_queue.front().copied() {
                None => return,
                Some(key_id) if self.move_key(key_id, &mut slot_count) => {
                    self.sweep.move_queue.pop_front();
                }
                Some(_) => break,
            }
        }
        if !self.sweep.move_queue.is_empty() {
            self.schedule(SLICE_INTERVAL, Self::start_queued_moves);
        }
    }

    /// Returns false if the rate limit postpones the move, or `slot_count` is 0. A move decrements it.
    fn move_key(&mut self, key_id: KeyId, slot_count: &mut usize) -> bool {
        let Some(entry) = self.keys.get_entry(&key_id).cloned() else { return true };
        let Some(settled) = entry.get_settled().filter(|settled| self.needs_move(&settled.record))
        else {
            return true;
        };
        let newest_layout = self.cluster.get_newest_layout().map(|placement| placement.get_id());
        let rate = self.cluster.get_move_rate().keys_per_second;
        let highest =
            entry.get_committed().next().filter(|highest| Some(highest.id.layout) != newest_layout);
        let Some((parent, highest)) = settled
            .to_certified()
            .zip(highest.and_then(HeldVersion::to_certified))
            .filter(|_| rate > 0)
        else {
            return true;
        };
        if *slot_count == 0
            || self.sweep.move_limiter.try_acquire(self.time.monotonic, rate).is_err()
        {
            return false;
        }
        let dealers =
            health::list_verified_holders(&self.context, &self.reconciler, settled).collect();
        *slot_count -= 1;
        self.emit_event(Event::MoveDue(Move { parent, highest, dealers }));
        true
    }

    fn drop_stale_forwarding_record(&mut self, key_id: KeyId, entry: &KeyEntry) {
        if self.has_stale_forwarding_record(&key_id, entry) {
            // The write can fail.
            self.sweep.has_stale_record = true;
            self.update_key(key_id, |entry| entry.successor = None, |_, _| {});
        }
    }

    /// R7: verifies a few shares in memory again. The store scrubs their sealed copies.
    fn scrub_shares(&mut self) {
        let entries = self
            .keys
            .get_entries()
            .range(self.sweep.scrubbed_until.unwrap_or(KeyId::MIN)..)
            .take(SCRUB_COUNT + 1);
        let mut entries: Vec<_> = entries.map(|(key_id, entry)| (*key_id, entry.clone())).collect();
        self.sweep.scrubbed_until = entries.get(SCRUB_COUNT).map(|(key_id, _)| *key_id);
        entries.truncate(SCRUB_COUNT);
        if entries.is_empty() {
            return;
        }
        let is_intact = |HeldVersion { record, share, .. }: &HeldVersion| {
            verify_share(
                share.get_curve(),
                &record.commitments,
                share.get_index(),
                share.expose_secret().clone(),
            )
            .is_ok()
        };
        let find_corrupt = move || {
            entries
                .into_iter()
                .filter(|(_, entry)| !entry.versions.iter().all(is_intact))
                .map(|(key_id, _)| key_id)
                .collect::<Vec<_>>()
        };
        self.compute(Priority::Background, find_corrupt, move |node, corrupt| {
            for key_id in corrupt {
                // The stored copy may be intact, so it stays until a repair replaces it.
                let mut entry = node.keys.get_entry(&key_id).cloned().unwrap_or_default();
                entry.versions.retain(is_intact);
                node.set_durable_entry(key_id, Arc::new(entry));
                node.raise_alarm(Alarm::ShareCorrupted { key_id });
                node.emit_event(Event::ShareCorrupted(key_id));
            }
        });
    }
}

impl Context {
    /// L4: a forwarding record is needed only while an active layout places the key on this node.
    pub(crate) fn has_stale_forwarding_record(&self, key_id: &KeyId, entry: &KeyEntry) -> bool {
        entry.versions.is_empty() && entry.successor.is_some() && !self.is_placed_here(key_id)
    }

    /// Returns whether the operators have destroyed `key_id`, and its waiting period has ended.
    ///
    /// T3: the state of a starting node may lack a cancellation.
    pub(crate) fn is_key_destroyed(&self, key_id: &KeyId) -> bool {
        self.state == crate::api::NodeState::Serving
            && self.cluster.is_key_destroyed(key_id, self.time.unix_ms)
    }

    /// Returns whether the newest layout has other holders than `record`. Otherwise a key stays.
    pub(crate) fn needs_move(&self, record: &KeyRecord) -> bool {
        self.cluster.get_newest_layout().is_some_and(|newest| is_misplaced(record, newest))
    }

    /// Returns whether an active layout makes this node a holder of `key_id`.
    pub(crate) fn is_placed_here(&self, key_id: &KeyId) -> bool {
        let mut layouts = self.cluster.get_active_layouts();
        layouts.any(|placement| placement.select_holders(key_id.get_seed()).contains(&self.id))
    }
}
