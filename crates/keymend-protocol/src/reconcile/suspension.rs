//! R9: a key that only waits for a silent holder keeps its version and the reason, and no task.
//!
//! An outage of two holders can block most keys of a node. A suspended key has no timer and causes
//! no query. Whatever can change the result of its last round turns it into a task again.
//!
//! Beyond a window of tasks, so does a key whose helpers refuse or whose write fails. No event shows the
//! end of those faults, so a few such keys are retried per tick, and one success resumes them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{self, Excluded, Unbounded};

use keymend_crypto::THRESHOLD;

use super::listing::{InventoryClaim, MAX_LISTING_WAIT};
use super::queue::{Lane, Source};
use super::task::{Phase, Task};
use super::view::View;
use super::{Reconciler, VersionList, list_active_layouts};
use crate::api::{BlockReason, KeyState};
use crate::backlog::is_misplaced;
use crate::catalog::Row;
use crate::cluster::LayoutId;
use crate::invariant::{InvariantResult, require_equal};
use crate::key::{PackedEntry, Stage, VersionId};
use crate::{Context, Instant, KeyId, Namespace, NodeId};

/// The keys per tick that are asked whether they have moved away.
const MOVE_CHECKS_PER_TICK: usize = 8;
/// The most refused keys that are retried at a time, to find out whether their fault has ended.
const MAX_PROBE_COUNT: usize = 256;
/// Fewer suspended keys can have adjacent IDs by chance.
const MIN_DENSITY_SAMPLE_COUNT: usize = 8;

/// What remains of a task whose rounds have shown one version, which has settled.
#[derive(Clone, Copy)]
pub(super) struct SuspendedKey {
    /// This node has verified its settle certificate, and is one of its holders.
    pub(super) version: VersionId,
    namespace: Namespace,
    /// The reason that the key's state names.
    reason: BlockReason,
    /// Has a bit for the offset of each other holder that has shown `version`.
    helper_mask: u8,
    /// Whether this node has `version`, and only lacks 3 answers (R6).
    pub(super) has_share: bool,
    pub(super) was_recovered: bool,
    has_unreported_repair: bool,
    /// Whether the next scan resumes the key, whichever peers have returned.
    is_due: bool,
}

impl SuspendedKey {
    pub(super) fn get_state(&self) -> KeyState {
        KeyState::Blocked(self.reason)
    }

    /// Returns `None` for a key that a helper or the store has refused.
    pub(super) fn find_silent_holder(&self) -> Option<NodeId> {
        match self.reason {
            BlockReason::HolderUnreachable(holder) => Some(holder),
            _ => None,
        }
    }

    /// K4: returns the row of the missing version. No empty answer closes a task that has it.
    pub(super) fn find_missing_row(&self, key_id: KeyId) -> Option<Row> {
        let rank = (self.version.layout, self.version.number);
        (!self.has_share).then_some(Row { key_id, rank, namespace: self.namespace })
    }
}

/// Which keys a scan resumes, besides the due ones.
#[derive(Default)]
struct ScanCause {
    /// The keys of these peers, which have a new link or answer again.
    peers: BTreeSet<NodeId>,
    /// Whether one of them was silent in a suspended key's last round, until that has led to a decision
    /// on a pass.
    has_returned_holder: bool,
    follows_pass: bool,
    includes_refused_keys: bool,
    includes_all_keys: bool,
}

struct Scan {
    cause: ScanCause,
    next_key_id: KeyId,
    /// `None` while a pass over the ranges repairs the keys.
    started_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Suspensions {
    keys: BTreeMap<KeyId, SuspendedKey>,
    /// Those of `keys` without a silent holder, which only a probe retries.
    refused_keys: BTreeSet<KeyId>,
    /// The keys without [`SuspendedKey::has_share`].
    missing_share_count: usize,
    /// The silent holders for which suspended keys or rechecks wait.
    pub(super) awaited_holders: BTreeSet<NodeId>,
    /// The active layouts and the removed nodes at the last tick.
    membership: (BTreeSet<LayoutId>, BTreeSet<NodeId>),
    scan: Option<Scan>,
    /// P6: a later cause waits for the next scan, since a peer can reconnect without end.
    next_cause: Option<ScanCause>,
    /// The keys that scans have queued, oldest first. Their number is bounded until they start.
    resumed_keys: VecDeque<KeyId>,
    last_move_check: Option<KeyId>,
    /// The refused keys whose retries have not ended.
    probes: Vec<KeyId>,
    last_probe: Option<KeyId>,
}

impl Suspensions {
    pub(super) fn find_key(&self, key_id: &KeyId) -> Option<&SuspendedKey> {
        self.keys.get(key_id)
    }

    pub(super) fn list_keys(
        &self,
        start: Bound<KeyId>,
    ) -> impl Iterator<Item = (&KeyId, &SuspendedKey)> {
        self.keys.range((start, Unbounded))
    }

    pub(super) fn count_keys(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn has_missing_shares(&self) -> bool {
        self.missing_share_count > 0
    }

    pub(super) fn list_missing_shares(&self) -> impl Iterator<Item = &KeyId> {
        let keys = self.keys.iter().filter(|(_, key)| !key.has_share);
        keys.take(self.missing_share_count).map(|(key_id, _)| key_id)
    }

    pub(super) fn is_scan_due(&self) -> bool {
        self.scan.is_some() || self.next_cause.is_some()
    }

    pub(super) fn check_invariants(&self) -> InvariantResult {
        let expected_count = self.keys.values().filter(|key| !key.has_share).count();
        require_equal("missing_share_count", self.missing_share_count, expected_count)?;
        let refused = self.keys.iter().filter(|(_, key)| key.find_silent_holder().is_none());
        let is_indexed = refused.map(|(key_id, _)| key_id).eq(&self.refused_keys);
        require_equal("whether refused_keys matches keys", is_indexed, true)?;
        let is_overlooked = self.keys.values().any(|key| key.is_due) && !self.is_scan_due();
        require_equal("whether a due key has no scan", is_overlooked, false)
    }
}

impl Task {
    /// R5: returns whether 3 responsive holders have shown the highest version. A failed repair then
    /// names only the reason of its last helper set, and another set can succeed at any time.
    pub(super) fn has_responsive_helpers(&self, context: &Context) -> bool {
        self.records.last().is_some_and(|(version, known)| {
            let helpers = self.list_helpers(*version, known).into_iter();
            helpers.filter(|helper| context.is_responsive(*helper)).count() >= THRESHOLD
        })
    }

    /// Returns the suspended form of this task and the holders that it awaits, if no round can have
    /// another result until one of those returns, a peer lists the key, or the entry changes.
    /// `possible_holders` are those that a round asks. With `has_many_tasks`, a refused key counts too.
    fn create_suspension(
        &self,
        context: &Context,
        key_id: &KeyId,
        possible_holders: impl FnOnce() -> BTreeSet<NodeId>,
        has_many_tasks: bool,
    ) -> Option<(SuspendedKey, Vec<NodeId>)> {
        let (KeyState::Blocked(reason), true) = self.get_category() else { return None };
        let silent_holder = match reason {
            BlockReason::HolderUnreachable(holder) => Some(holder),
            BlockReason::HelperRefused(_) | BlockReason::WriteFailed if has_many_tasks => None,
            _ => return None,
        };
        let (&version, known) = self.records.last()?;
        let (record, row) = (&known.record, Row::from_record(&known.record));
        let entry = context.keys.get_latest_with_released(key_id);
        let has_share = entry.get_settled().is_some_and(|held| held.id == version);
        let has_plain_entry = entry.released.is_empty()
            && entry.successor.is_none()
            && entry.versions.iter().all(|held| Some(held.id) == entry.get_floor())
            && !context.keys.is_writing(key_id);
        let shows_only_version = |view: &View| {
            view.successor.is_none()
                && view.versions.iter().all(|shown| *shown == (version, Stage::Settled))
        };
        let has_one_version = known.certificate.get_stage() == Stage::Settled
            && self.records.keys().all(|id| *id == version || Some(*id) == entry.get_floor())
            && self.views.values().all(shows_only_version)
            && self.row.is_none_or(|other| !other.is_above(version))
            && !self.has_unverified_listing(entry.get_floor());
        // I4: the row attests the key. Only the holders in an active layout compare inventories.
        let is_placed = record.holders.contains(&context.id)
            && context.is_responsible_for_row(&row)
            && context.cluster.get_active_layouts().any(|layout| !is_misplaced(record, layout));
        let has_other_work = self.has_damaged_record
            || self.was_unrecoverable
            || self.failed_helpers.is_some()
            || (silent_holder.is_some() && (!has_share && self.has_responsive_helpers(context)))
            || !self.former_holders.is_empty()
            || !self.late_records.is_empty()
            || self.queried_state_tag != context.gossip.get_tag()
            || self.has_shown_versions != has_share;
        let find_answer = |holder: &NodeId| self.views.get(holder).filter(|view| view.is_fresh);
        let mut helper_mask = 0;
        for (offset, holder) in record.holders.iter().enumerate() {
            let is_helper = find_answer(holder).is_some_and(|view| !view.versions.is_empty());
            helper_mask |= u8::from(is_helper) << offset;
        }
        // R6: the answer of a holder in any active layout can complete the round.
        let awaited_holders: Vec<_> = (possible_holders().into_iter())
            .filter(|holder| find_answer(holder).is_none() && !context.cluster.is_removed(*holder))
            .chain(silent_holder)
            .collect();
        // This node dials its cell peers until they answer.
        let is_silent = |holder: &NodeId| {
            !context.is_responsive(*holder) && context.links.get_cell_peers().contains(holder)
        };
        let key = SuspendedKey {
            version,
            namespace: row.namespace,
            reason,
            helper_mask,
            has_share,
            was_recovered: self.was_recovered,
            has_unreported_repair: self.has_unreported_repair,
            is_due: false,
        };
        (has_plain_entry
            && has_one_version
            && is_placed
            && !has_other_work
            && awaited_holders.iter().all(is_silent))
        .then_some((key, awaited_holders))
    }
}

impl Reconciler {
    /// Suspends the task of `key_id`, whose round has ended. Returns false if it needs a retry.
    pub(super) fn suspend_task(&mut self, context: &Context, key_id: KeyId) -> bool {
        let possible_holders = || self.list_possible_holders(context, &key_id);
        // P6: a failed probe that remained a task would keep its slot, and no other key would be probed.
        let has_many_tasks = self.tasks.len() > context.limits.recovery_window
            || self.suspensions.probes.contains(&key_id);
        let suspension = (self.tasks.get(&key_id)).and_then(|task| {
            task.create_suspension(context, &key_id, possible_holders, has_many_tasks)
        });
        let Some((key, awaited_holders)) = suspension else { return false };
        self.close_task(key_id);
        *self.task_counts.entry((key.get_state(), true)).or_default() += 1;
        self.suspensions.missing_share_count += usize::from(!key.has_share);
        self.suspensions.awaited_holders.extend(awaited_holders);
        self.suspensions.refused_keys.extend(key.find_silent_holder().is_none().then_some(key_id));
        self.suspensions.keys.insert(key_id, key);
        true
    }

    /// Removes the suspension of `key_id`, and opens no task.
    pub(super) fn remove_suspension(&mut self, key_id: &KeyId) -> Option<SuspendedKey> {
        let key = self.suspensions.keys.remove(key_id)?;
        self.suspensions.refused_keys.remove(key_id);
        self.task_counts.entry((key.get_state(), true)).and_modify(|count| *count -= 1);
        self.suspensions.missing_share_count -= usize::from(!key.has_share);
        Some(key)
    }

    /// Queues a task for `key_id`, if the key is suspended.
    pub(super) fn resume_task(&mut self, context: &mut Context, key_id: KeyId) {
        let Some(key) = self.remove_suspension(&key_id) else { return };
        let mut task =
            Task::new(key.get_state(), key.was_recovered, Source::Local, context.get_now());
        (task.is_settled, task.row) = (true, key.find_missing_row(key_id));
        (task.has_verified_gap, task.has_shown_versions) = (!key.has_share, key.has_share);
        task.has_unreported_repair = key.has_unreported_repair;
        // With a third listing, the repair needs no query.
        let holders = self.select_version_holders(context, &key_id, key.version);
        task.listings = (holders.into_iter().flatten().enumerate())
            .filter(|(offset, _)| key.helper_mask >> offset & 1 == 1)
            .map(|(_, peer)| {
                InventoryClaim::from_settled_version(peer, key.version, !key.has_share)
            })
            .collect();
        self.insert_task(key_id, task);
        self.enqueue_task(context, key_id, Lane::Retry);
    }

    /// Notes that `peer` lists `versions` of `key_id`. Returns false unless the key stays suspended.
    pub(super) fn record_suspended_listing(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        key_id: KeyId,
        versions: &VersionList,
    ) -> bool {
        let Some(&SuspendedKey { version, .. }) = self.suspensions.find_key(&key_id) else {
            return false;
        };
        let holders = self.select_version_holders(context, &key_id, version);
        let offset = holders.and_then(|holders| holders.iter().position(|holder| *holder == peer));
        let Some(offset) = offset.filter(|_| versions[..] == [(version, Stage::Settled)]) else {
            self.resume_task(context, key_id);
            return false;
        };
        if let Some(key) = self.suspensions.keys.get_mut(&key_id)
            && key.helper_mask >> offset & 1 == 0
        {
            (key.helper_mask, key.is_due) = (key.helper_mask | 1 << offset, true);
            self.request_scan(context, |_| {});
        }
        true
    }

    /// Notes that the durable entry of `key_id` has become `entry`.
    pub(super) fn record_suspended_entry(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        entry: &PackedEntry,
    ) {
        let Some(key) = self.suspensions.keys.get_mut(&key_id) else { return };
        // The end of the range that has stored the share removes the suspension.
        if self.range_pass.is_some() && !key.has_share && entry.get_floor() == Some(key.version) {
            key.is_due = true;
            self.request_scan(context, |_| {});
        } else {
            self.resume_task(context, key_id);
        }
    }

    /// R6: returns whether a range may store `entry`, because no task knows another version of its key.
    pub(super) fn accepts_range_entry(&self, key_id: &KeyId, entry: &PackedEntry) -> bool {
        !self.tasks.contains_key(key_id)
            && (self.suspensions.find_key(key_id))
                .is_none_or(|key| entry.get_floor() == Some(key.version))
    }

    /// P6: resumes the suspended keys of `peer`, which has a new link or answers again.
    pub(super) fn resume_keys_of_peer(&mut self, context: &mut Context, peer: NodeId) {
        let was_awaited = self.suspensions.awaited_holders.remove(&peer);
        self.request_scan(context, |cause| {
            cause.peers.insert(peer);
            cause.has_returned_holder |= was_awaited;
        });
    }

    /// Resumes the keys whose holder answers again, and all keys after a change of the holders.
    pub(super) fn watch_suspended_keys(&mut self, context: &mut Context) {
        for peer in self.suspensions.awaited_holders.clone() {
            if context.is_responsive(peer) {
                self.resume_blocked_tasks(context, peer);
            }
        }
        let removed = context.cluster.get_nodes().values().filter(|node| node.removed);
        let membership = (list_active_layouts(context), removed.map(|node| node.node_id).collect());
        if self.suspensions.membership != membership {
            self.suspensions.membership = membership;
            self.request_scan(context, |cause| cause.includes_all_keys = true);
        }
        self.check_moving_keys(context);
        self.probe_refused_keys(context);
    }

    /// P6: retries the next refused keys, and all of them once one has been repaired.
    fn probe_refused_keys(&mut self, context: &mut Context) {
        let mut probes = std::mem::take(&mut self.suspensions.probes);
        if probes.iter().any(|key_id| !self.has_task(key_id)) {
            self.request_scan(context, |cause| cause.includes_refused_keys = true);
        }
        probes.retain(|key_id| self.tasks.contains_key(key_id));
        let start = self.suspensions.last_probe.map_or(Unbounded, Excluded);
        let free_count =
            MAX_PROBE_COUNT.min(context.limits.recovery_window).saturating_sub(probes.len());
        let refused_keys = self.suspensions.refused_keys.range((start, Unbounded));
        let key_ids: Vec<_> = refused_keys.take(free_count).copied().collect();
        // A tick without a free slot keeps the cursor. Only the end of the keys resets it.
        if free_count > 0 {
            self.suspensions.last_probe = key_ids.last().copied();
        }
        for key_id in key_ids {
            self.resume_task(context, key_id);
            probes.push(key_id);
        }
        self.suspensions.probes = probes;
    }

    /// L4: holders that only this node cannot reach can move a key away, and no peer lists it then.
    fn check_moving_keys(&mut self, context: &mut Context) {
        let Some(newest) = context.cluster.get_newest_layout().cloned() else { return };
        let start = self.suspensions.last_move_check.take().map_or(Unbounded, Excluded);
        let keys = self.suspensions.list_keys(start).take(MOVE_CHECKS_PER_TICK);
        let key_ids: Vec<_> = keys.map(|(key_id, _)| *key_id).collect();
        self.suspensions.last_move_check = key_ids.last().copied();
        for key_id in key_ids {
            if !newest.is_holder(key_id.get_seed(), context.id) {
                self.resume_task(context, key_id);
            }
        }
    }

    fn request_scan(&mut self, context: &mut Context, add_cause: impl FnOnce(&mut ScanCause)) {
        if !self.suspensions.keys.is_empty() {
            add_cause(self.suspensions.next_cause.get_or_insert_default());
            self.schedule_task_slice(context);
        }
    }

    /// R11: many missing shares get a pass over the ranges, and the next scan resumes the keys that it
    /// leaves. The pass waits for no running scan, whose keys can be queued behind all single repairs.
    fn start_pass_for_returned_holder(&mut self, context: &mut Context) -> Option<()> {
        let cause = self.suspensions.next_cause.as_ref()?;
        // The estimate can visit all suspended keys, so it is not repeated until the running pass ends.
        if !cause.has_returned_holder || (cause.follows_pass && self.range_pass.is_some()) {
            return None;
        }
        if self.is_pass_faster(context, self.count_absent_keys(context)) {
            self.suspensions.next_cause.as_mut()?.follows_pass = true;
            self.start_further_pass(context)?;
        }
        self.suspensions.next_cause.as_mut()?.has_returned_holder = false;
        Some(())
    }

    fn start_scan(&mut self, context: &Context) -> Option<Scan> {
        let cause = self.suspensions.next_cause.take_if(|cause| !cause.has_returned_holder)?;
        let started_at = (!cause.follows_pass).then(|| context.get_now());
        Some(Scan { cause, next_key_id: KeyId::MIN, started_at })
    }

    /// Estimates the missing keys without an entry, from the missing shares with the lowest IDs. A range
    /// stores no other. The keys that an interrupted pass has stored can be suspended too, and precede them.
    ///
    /// The pulls list the keys in ascending order, and need minutes for a million blocked ones. So the
    /// sample's density also stands for the higher key IDs, which they may not have reached.
    fn count_absent_keys(&self, context: &Context) -> usize {
        let sample =
            Vec::from_iter(self.suspensions.list_missing_shares().take(context.limits.range_keys));
        let absent_count =
            sample.iter().filter(|key_id| context.keys.get_latest(key_id).is_none()).count();
        let listed_count =
            self.suspensions.missing_share_count * absent_count / sample.len().max(1);
        if sample.len() < MIN_DENSITY_SAMPLE_COUNT {
            return listed_count;
        }
        let [first, last] = [sample[0], sample[sample.len() - 1]].map(|key_id| {
            u32::from_be_bytes(*key_id.0.first_chunk().expect("a key ID has 40 bytes"))
        });
        let factor = f64::from(u32::MAX - first) / f64::from((last - first).max(1));
        listed_count.max((absent_count as f64 * factor).min(u32::MAX.into()) as usize)
    }

    /// Examines one slice of the suspended keys, and queues at most a window of them.
    pub(super) fn continue_suspension_scan(&mut self, context: &mut Context) {
        self.start_pass_for_returned_holder(context);
        let Some(mut scan) = self.suspensions.scan.take().or_else(|| self.start_scan(context))
        else {
            return;
        };
        if scan.started_at.is_none() && self.range_pass.is_some() {
            self.suspensions.scan = Some(scan);
            return;
        }
        let scan_time = context.get_now() - *scan.started_at.get_or_insert(context.get_now());
        let Self { suspensions, tasks, .. } = self;
        let is_queued = |key_id: &KeyId| {
            tasks.get(key_id).is_some_and(|task| matches!(task.phase, Phase::Queued(_)))
        };
        while suspensions.resumed_keys.pop_front_if(|key_id| !is_queued(key_id)).is_some() {}
        let mut start = Bound::Included(scan.next_key_id);
        for examined_count in 0.. {
            let Some((&key_id, &key @ SuspendedKey { is_due, .. })) =
                self.suspensions.list_keys(start).next()
            else {
                return;
            };
            let cause = &scan.cause;
            // A returning holder's listing saves the query. P6: it can prolong its pull without end.
            let is_expected = |peer: &NodeId| self.is_listing_expected(context, *peer, &key_id);
            if examined_count == context.limits.started_tasks_per_slice
                || self.suspensions.resumed_keys.len() >= context.limits.recovery_window
                || (!is_due && scan_time < MAX_LISTING_WAIT && cause.peers.iter().any(is_expected))
            {
                scan.next_key_id = key_id;
                break;
            }
            let has_peer =
                || !self.list_possible_holders(context, &key_id).is_disjoint(&cause.peers);
            if is_due
                || cause.includes_all_keys
                || (cause.includes_refused_keys && key.find_silent_holder().is_none())
                || (!cause.peers.is_empty() && has_peer())
            {
                self.resume_task(context, key_id);
                self.suspensions.resumed_keys.push_back(key_id);
            }
            start = Excluded(key_id);
        }
        self.suspensions.scan = Some(scan);
    }
}
