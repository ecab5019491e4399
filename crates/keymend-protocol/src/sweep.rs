//! The periodic pass that moves keys, in slices (R9).
//!
//! It visits all keys only after a change of the layouts, and otherwise those that await a move.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;
use rand::RngExt;

use crate::backlog::{MoveBacklog, is_misplaced};
use crate::cluster::LayoutId;
use crate::event::{Event, ResharingSource};
use crate::key::{HeldVersion, KeyEntry, KeyRecord, PackedEntry};
use crate::keyring::WriteOwner;
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::schedule::{RateLimiter, Timer};
use crate::{Context, Instant, KeyId, NodeId, health, link};

const SLICE_INTERVAL: Duration = Duration::from_millis(5);
const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// Normally only one live holder of a key moves it. The others help after this long without progress.
const MOVE_STALL_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Sweep {
    /// The counts of the last finished pass.
    finished: SweepCounts,
    /// The running pass. A timer continues it.
    pass: Option<Pass>,
    pub(crate) backlog: MoveBacklog,
    /// The layouts that were active when the latest pass started.
    active_layouts: Vec<LayoutId>,
    /// Whether a forwarding record may need to be dropped, which takes a full pass.
    has_stale_record: bool,
    finished_at: Instant,
    /// When `awaiting_move` last changed, or moves were last paused.
    progressed_at: Instant,
    /// The keys that wait for the rate limit, which therefore never delays the counts. A timer
    /// drains it whenever it is not empty.
    move_queue: VecDeque<KeyId>,
    move_limiter: RateLimiter,
}

pub(crate) enum SweepTimer {
    /// The pass continues at this key.
    Slice(KeyId),
    Moves,
}

impl From<SweepTimer> for Timer {
    fn from(timer: SweepTimer) -> Self {
        Self::Sweep(timer)
    }
}

struct Pass {
    counts: SweepCounts,
    /// Whether it visits all keys.
    is_full: bool,
    /// Whether it fills `move_queue`. That starts empty, so keys that cannot move starve no others.
    is_queueing_moves: bool,
}

#[derive(Default, PartialEq, Eq)]
struct SweepCounts {
    layout: Option<LayoutId>,
    /// It shows whether the moves progress. A retirement needs [`Sweep::count_awaiting_move`].
    awaiting_move: usize,
}

impl Sweep {
    /// Starts a pass if one is due.
    pub(crate) fn start_sweep(&mut self, context: &mut Context, reconciler: &Reconciler) {
        let layout = context.cluster.get_newest_layout().map(|placement| placement.get_id());
        if self.pass.is_none()
            && (context.get_now() - self.finished_at >= PASS_INTERVAL
                || layout != self.finished.layout)
        {
            let active_layouts: Vec<_> =
                context.cluster.get_active_layouts().map(|placement| placement.get_id()).collect();
            let is_full = std::mem::take(&mut self.has_stale_record)
                || active_layouts != self.active_layouts
                || layout != self.finished.layout;
            if layout != self.finished.layout && !context.has_spare_cores() {
                // R9: the added nodes start first, and the holders begin at different times.
                let rate = context.throttle_rate(context.cluster.get_move_rate().keys_per_second);
                let unit_count = context.rng.random_range(HOLDER_COUNT..=3 * HOLDER_COUNT);
                if rate > 0 && self.move_limiter.try_acquire(context.get_now(), rate).is_ok() {
                    self.move_limiter.consume_units(unit_count, rate);
                }
            }
            self.active_layouts = active_layouts;
            self.pass = Some(Pass {
                counts: SweepCounts { layout, awaiting_move: 0 },
                is_full,
                is_queueing_moves: self.move_queue.is_empty(),
            });
            self.backlog.set_target(context.cluster.get_newest_layout());
            self.sweep_slice(context, reconciler, KeyId::MIN);
        }
    }

    /// L4: counts the keys that await a move at this instant, writes in flight included.
    ///
    /// Returns `None` while the count is unknown. A count of 0 proves nothing before the node knows
    /// all its keys, except those that only silent, drained nodes could show.
    /// An abandoned creation is not counted, since it never moves. Nor is a suspended share, but while
    /// one of its holders is drained, its node reports no count, like a stopped one.
    pub(crate) fn count_awaiting_move(
        &self,
        context: &Context,
        reconciler: &Reconciler,
    ) -> Option<usize> {
        let backlog = &self.backlog;
        let durable = backlog.get_keys(context.cluster.get_newest_layout()?.get_id())?;
        let staged = (context.keys.list_staged())
            .filter(|(key_id, entry)| !durable.contains(key_id) && backlog.is_awaiting_move(entry));
        let abandoned = (reconciler.list_unsettled_keys()).filter(|key_id| {
            durable.contains(key_id) && reconciler.is_abandoned_in_present_state(context, key_id)
        });
        // A status names the stored state, and a rotation in memory can have omitted its layout.
        let is_state_stored = context.gossip.get_stored_digest() == context.cluster.get_digest();
        Some(durable.len() + staged.count() - abandoned.count()).filter(|count| {
            *count > 0
                || (is_state_stored
                    && !context.has_suspended_share_with_drained_holder()
                    && (reconciler.is_recovery_complete(context)
                        || reconciler.awaits_only_drained_peers(context)))
        })
    }

    /// V3: returns the silent holders on which the unsettled keys that await a move depend.
    pub(crate) fn list_deciding_holders(
        &self,
        context: &Context,
        reconciler: &Reconciler,
    ) -> Vec<NodeId> {
        let find_holder = |key_id| {
            let holder = reconciler.get_deciding_holder(key_id)?;
            self.backlog.is_awaiting_move(context.keys.get_entries().get(key_id)?).then_some(holder)
        };
        let holders: BTreeSet<_> =
            reconciler.list_unsettled_keys().filter_map(find_holder).collect();
        holders.into_iter().collect()
    }

    fn sweep_slice(&mut self, context: &mut Context, reconciler: &Reconciler, start: KeyId) {
        let Some(mut pass) = self.pass.take() else { return };
        let (stored, limit) = (context.keys.get_entries(), context.limits.swept_keys_per_slice);
        let key_ids: Vec<_> = match pass.is_full {
            true => stored.range(start..).map(|(key_id, _)| *key_id).take(limit + 1).collect(),
            false => self.backlog.list_keys(start).copied().take(limit + 1).collect(),
        };
        key_ids
            .iter()
            .take(limit)
            .for_each(|key_id| self.sweep_key(context, reconciler, &mut pass, *key_id));
        if let Some(&next) = key_ids.get(limit) {
            self.pass = Some(pass);
            context.start_timer(context.throttle_interval(SLICE_INTERVAL), SweepTimer::Slice(next));
            return;
        }
        self.backlog.mark_complete();
        let is_paused = context.cluster.get_move_rate().keys_per_second == 0;
        if is_paused || pass.counts != self.finished {
            self.progressed_at = context.get_now();
        }
        (self.finished, self.finished_at) = (pass.counts, context.get_now());
    }

    fn sweep_key(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        pass: &mut Pass,
        key_id: KeyId,
    ) {
        let Some(packed) = context.keys.get_entries().get(&key_id) else { return };
        if pass.is_full {
            self.backlog.update_key(key_id, packed);
        }
        if packed.find_settled().is_some_and(|settled| !context.needs_move(settled.record)) {
            return;
        }
        let entry = &packed.unpack_entry();
        let Some(settled) = entry.get_settled() else {
            return self.drop_stale_forwarding_record(context, key_id, entry);
        };
        if context.needs_move(&settled.record) {
            pass.counts.awaiting_move += 1;
            // L4: holders that no active layout has may compare no inventories with this node.
            if context
                .cluster
                .get_active_layouts()
                .all(|layout| is_misplaced(&settled.record, layout))
            {
                context.emit_event(Event::RecheckDue(key_id));
            }
            if !pass.is_queueing_moves {
                return;
            }
            let verified_holders: BTreeSet<_> =
                health::list_verified_holders(context, reconciler, settled).collect();
            let is_stalled = self.finished.layout == pass.counts.layout
                && self.finished_at - self.progressed_at > MOVE_STALL_TIMEOUT;
            // The seed spreads the moves, and so their rate limit, evenly over the holders.
            let mover_offset = usize::from(key_id.get_seed().0[0]) % verified_holders.len().max(1);
            let is_mover = verified_holders.iter().nth(mover_offset) == Some(&context.id);
            if is_mover || is_stalled {
                if self.move_queue.is_empty() {
                    context.start_timer(Duration::ZERO, SweepTimer::Moves);
                }
                self.move_queue.push_back(key_id);
            }
        }
    }

    fn start_queued_moves(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        lifecycle: &Lifecycle,
    ) {
        let mut slot_count = lifecycle.count_spare_slots(context);
        for _ in 0..context.limits.swept_keys_per_slice {
            match self.move_queue.front().copied() {
                None => return,
                Some(key_id) if self.move_key(context, reconciler, key_id, &mut slot_count) => {
                    self.move_queue.pop_front();
                }
                Some(_) => break,
            }
        }
        if !self.move_queue.is_empty() {
            context.start_timer(context.throttle_interval(SLICE_INTERVAL), SweepTimer::Moves);
        }
    }

    /// Returns false if the rate limit postpones the move, or `slot_count` is 0. A move decrements it.
    fn move_key(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_id: KeyId,
        slot_count: &mut usize,
    ) -> bool {
        let Some(entry) = context.keys.get_entry(&key_id).cloned() else { return true };
        let Some(settled) =
            entry.get_settled().filter(|settled| context.needs_move(&settled.record))
        else {
            return true;
        };
        // P6: a recipient that has the higher version refuses every dealing of this one (V7).
        if reconciler.is_superseded(&key_id, settled.id) {
            return true;
        }
        let newest_layout = context.cluster.get_newest_layout().map(|placement| placement.get_id());
        let rate = context.throttle_rate(context.cluster.get_move_rate().keys_per_second);
        let highest =
            entry.get_committed().next().filter(|highest| Some(highest.id.layout) != newest_layout);
        let Some((parent, highest)) = settled
            .to_certified()
            .zip(highest.and_then(HeldVersion::to_certified))
            .filter(|_| rate > 0)
        else {
            return true;
        };
        if *slot_count == 0 || self.move_limiter.try_acquire(context.time.monotonic, rate).is_err()
        {
            return false;
        }
        if let Some(newest) = context.cluster.get_newest_layout() {
            // R9: the first moves to another cell cost mostly handshakes, on all their holders.
            let recipients = newest.select_holders(key_id.get_seed());
            let unlinked = recipients
                .iter()
                .filter(|id| **id != context.id && link::can_dial_on_demand(context, **id));
            self.move_limiter.consume_units(unlinked.count(), rate);
        }
        let candidates = health::list_verified_holders(context, reconciler, settled).collect();
        *slot_count -= 1;
        context.emit_event(Event::MoveDue(ResharingSource { parent, highest, candidates }));
        true
    }

    fn drop_stale_forwarding_record(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        entry: &KeyEntry,
    ) {
        if context.has_stale_forwarding_record(&key_id, entry) {
            // The write can fail.
            self.has_stale_record = true;
            context.write_entry(key_id, |entry| entry.successor = None, WriteOwner::None);
        }
    }

    pub(crate) fn handle_timer(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        lifecycle: &Lifecycle,
        timer: SweepTimer,
    ) {
        match timer {
            SweepTimer::Slice(start) => self.sweep_slice(context, reconciler, start),
            SweepTimer::Moves => self.start_queued_moves(context, reconciler, lifecycle),
        }
    }

    /// Notes that the durable entry of `key_id` has become `entry`.
    pub(crate) fn record_new_entry(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        entry: &PackedEntry,
    ) {
        self.backlog.update_key(key_id, entry);
        let is_stale = |entry: &Arc<_>| context.has_stale_forwarding_record(&key_id, entry);
        self.has_stale_record |= entry.get_unpacked().is_some_and(is_stale);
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
        layouts.any(|placement| placement.is_holder(key_id.get_seed(), self.id))
    }
}
