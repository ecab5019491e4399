//! R7: the keys of a range are verified, stored, synced and only then reported.

use std::sync::Arc;

use super::RangePass;
use super::helpers::can_leave_key_without_quorum;
use crate::keyring::WriteOwner;
use crate::reconcile::{Reconciler, RecoveryResult, RecoveryWrite};
use crate::repair::{CheckedRange, RangeChecker};
use crate::{AuditEvent, Context, KeyId, Priority};

/// R9: looking up one key's holders costs as much as reporting this many keys without that.
const KEYS_PER_LOOKUP: usize = 32;

/// How many of the unreported ranges, from the first, remain to be examined.
#[derive(Default)]
pub(crate) struct RangeReview {
    range_count: usize,
    /// Those of them that a tick has asked for.
    tick_range_count: usize,
}

impl RangePass {
    /// Passes the responses of a range to a job, and plans the keys of its dismissed helpers again.
    pub(super) fn close_range(&mut self, context: &mut Context, range_id: u64) {
        let Some(range) = self.open.get_mut(&range_id) else { return };
        if !range.dismissed.is_empty()
            && let Some(mut retry) = range.attempt.create_retry()
        {
            retry.keys.any_of = range.dismissed.clone();
            retry.keys.any_of.sort_unstable();
            self.plan.add_span(retry);
        }
        let responses = std::mem::take(&mut range.responses);
        let key_ids = range.attempt.keys.get_key_ids();
        self.checker.take_if(|checker| !checker.is_current(context));
        let checker =
            self.checker.get_or_insert_with(|| Arc::new(RangeChecker::new(context))).clone();
        context.start_job(Priority::Background, move || {
            RecoveryResult::CheckedRange(range_id, checker.check_range(key_ids, responses))
        });
    }
}

impl Reconciler {
    pub(in crate::reconcile) fn store_range(
        &mut self,
        context: &mut Context,
        range_id: u64,
        checked: CheckedRange,
    ) {
        let CheckedRange { mut entries, failures } = checked;
        // Without the keys of a dismissed helper, the next ranges would be too wide for one answer.
        if let Some(pass) = &mut self.range_pass
            && let Some(range) = pass.open.get(&range_id)
            && range.dismissed.is_empty()
        {
            pass.plan.record_density(&range.attempt.keys, entries.len());
        }
        // R5: the key's own repair tries the other helper sets, and raises the alarm.
        for (key_id, helpers) in failures {
            self.check_key(context, key_id);
            self.update_task(key_id, |task| task.failed_helpers = Some(helpers));
        }
        // R6: a task decides what to store of a key about which this node knows anything else.
        entries.retain(|(key_id, entry)| {
            context.keys.get_latest(key_id).is_none()
                && self.accepts_range_entry(key_id, entry)
                && !context.is_key_erased(key_id)
        });
        let key_ids: Vec<_> = entries.iter().map(|(key_id, _)| *key_id).collect();
        // Writes finish in order, so the last one stands for the range.
        let Some((last_key_id, last_entry)) = entries.pop() else {
            return self.handle_stored_range(context, range_id, key_ids);
        };
        for (key_id, entry) in entries {
            context.write_new_entry(key_id, entry, WriteOwner::None);
        }
        let owner = RecoveryWrite::Range(range_id, key_ids).into();
        context.write_new_entry(last_key_id, last_entry, owner);
    }

    pub(in crate::reconcile) fn handle_stored_range(
        &mut self,
        context: &mut Context,
        range_id: u64,
        mut key_ids: Vec<KeyId>,
    ) {
        key_ids.retain(|key_id| context.keys.get_entries().get(key_id).is_some());
        for key_id in &key_ids {
            self.remove_suspension(key_id);
        }
        if !key_ids.is_empty() {
            context.record_event(AuditEvent::RepairedRange { key_ids: key_ids.clone() });
            self.unreported_ranges.push_back(key_ids);
        }
        if let Some(pass) = &mut self.range_pass {
            pass.open.remove(&range_id);
        }
        self.advance_range_pass(context);
    }

    /// R6: reports the stored keys that the pulls have confirmed. Between ticks, a range waits for the
    /// responsive peers that any key can need. A tick opens a task for each key for which no page is expected.
    pub(in crate::reconcile) fn report_ranges(&mut self, context: &mut Context, is_tick: bool) {
        let review = &mut self.range_review;
        review.range_count = self.unreported_ranges.len();
        if is_tick {
            review.tick_range_count = review.range_count;
        }
        self.continue_range_review(context);
    }

    /// R9: examines one slice of the ranges, and returns whether others remain.
    pub(in crate::reconcile) fn continue_range_review(&mut self, context: &mut Context) -> bool {
        let (mut cost, reported_count) = (0, self.repaired_keys.len());
        while self.range_review.range_count > 0
            && cost < context.limits.promoted_tasks_per_slice
            && let Some(mut key_ids) = self.unreported_ranges.pop_front()
        {
            let RangeReview { range_count, tick_range_count } = &mut self.range_review;
            let is_tick = *tick_range_count > 0;
            (*range_count, *tick_range_count) =
                (*range_count - 1, tick_range_count.saturating_sub(1));
            cost += self.report_range(context, &mut key_ids, is_tick);
            self.unreported_ranges.extend((!key_ids.is_empty()).then_some(key_ids));
        }
        if self.repaired_keys.len() > reported_count {
            self.last_repair_at = Some(context.get_now());
        }
        let is_unfinished = self.range_review.range_count > 0;
        if is_unfinished {
            self.schedule_task_slice(context);
        }
        is_unfinished
    }

    /// Removes the `key_ids` that are reported or get a task. Returns the cost in lookups of a key.
    fn report_range(
        &mut self,
        context: &mut Context,
        key_ids: &mut Vec<KeyId>,
        is_tick: bool,
    ) -> usize {
        let is_pulled = |last: &KeyId| {
            self.range_pass.as_ref().is_none_or(|pass| last.0[0] < pass.finished_bucket)
        };
        let Some(last) = key_ids.last().copied().filter(is_pulled) else { return 0 };
        let unsynchronized = self.list_unsynchronized_holders(context, &last);
        let responsive = unsynchronized.iter().copied().filter(|peer| context.is_responsive(*peer));
        if !is_tick && can_leave_key_without_quorum(context, &responsive.collect()) {
            return 1;
        }
        // R11: if no page at all has arrived, the queries of tasks would only follow the pages.
        let is_link_behind =
            context.links.get_cell_peers().iter().all(|peer| unsynchronized.contains(peer))
                && unsynchronized.iter().any(|peer| context.is_responsive(*peer));
        let is_awaited = self.range_pass.is_some()
            || is_link_behind
            || unsynchronized.iter().any(|peer| self.is_listing_expected(context, *peer, &last));
        // R9: each tick would otherwise look up every stored key that no pull has reached.
        let mut peers = context.links.get_cell_peers().iter();
        if is_link_behind && !peers.any(|peer| self.has_covered(*peer, &key_ids[0])) {
            return 1;
        }
        self.has_repaired_settled_share = true;
        let (needs_lookups, key_count) = (unsynchronized.len() > 1, key_ids.len());
        key_ids.retain(|key_id| {
            let has_task = self.has_task(key_id);
            if !has_task && (!needs_lookups || self.has_heard_holders(context, key_id)) {
                self.repaired_keys.push(*key_id);
            } else if !has_task && (is_awaited || !is_tick) {
                return true;
            } else {
                self.check_key(context, *key_id);
                self.update_task(*key_id, |task| {
                    (task.has_unreported_repair, task.is_settled) = (true, true)
                });
            }
            false
        });
        if needs_lookups { key_count } else { key_count.div_ceil(KEYS_PER_LOOKUP) }
    }
}
