//! One round of a task: it queries or repairs, stores the result, and sets the key's state (R6, R7).

use std::time::Duration;

use keymend_crypto::THRESHOLD;
use rand::RngExt;

use super::decide::{Decision, Outcome, RoundEvidence, classify_key};
use super::follow_up::is_drained;
use super::open_restores::may_be_restored_elsewhere;
use super::queue::{Lane, URGENT_ROUND_COUNT};
use super::rollback::is_rollback;
use super::task::{Phase, Task};
use super::view::View;
use super::{ReconcileMessage, Reconciler, RecoveryTimer, RecoveryWrite, Release};
use crate::api::{BlockReason, KeyState, NodeState};
use crate::event::Event;
use crate::key::{CertifiedRecord, HeldVersion, KeyEntry, Stage, VersionId};
use crate::{AuditEvent, Context, KeyId, NodeId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const UNRECOVERABLE_RETRY_DELAY: Duration = Duration::from_secs(20);
/// A lost key's verdict outlasts this many consecutive rounds that a responsive holder answers too late.
const MAX_UNANSWERED_ROUNDS: u8 = 3;

/// How a round chose the versions that it stores.
pub(crate) enum RoundKind {
    /// Three holders listed the same version.
    Listed,
    /// The holders answered a query. The value is why a version is still missing.
    Queried(Option<BlockReason>),
}

impl Reconciler {
    pub(super) fn start_task_round(&mut self, context: &mut Context, key_id: KeyId) {
        let order = self.plan_listed_repair(context, &key_id);
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        task.round_count += 1;
        task.round_started_at = context.get_now();
        task.is_outdated = false;
        task.repairs.clear();
        match order {
            Some(order) => {
                self.set_task_phase(context, key_id, Phase::RepairingListed(order.version));
                self.start_repair(context, key_id, order);
            }
            None => self.query_holders(context, key_id),
        }
    }

    /// Continues a task whose query or repair has ended.
    pub(super) fn advance_task(&mut self, context: &mut Context, key_id: KeyId) {
        if context.is_key_erased(&key_id) {
            return self.finish_task_round(context, key_id, None, false);
        }
        let entry = context.keys.get_latest_with_released(&key_id);
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        task.insert_known_entry(&entry);
        let Task { records, views, .. } = task.as_mut();
        // A removed node never answers again, and has no shares.
        let holders = records.values().flat_map(|known| known.record.holders);
        for removed in holders.filter(|holder| context.cluster.is_removed(*holder)) {
            views.insert(removed, View { is_fresh: true, ..View::default() });
        }
        let is_shown = |version: &VersionId| {
            views
                .values()
                .any(|view| view.get_stage(*version).is_some() || view.successor == Some(*version))
        };
        records.retain(|version, _| {
            is_shown(version)
                || entry.find_version(&version.digest).is_some()
                || entry.get_floor() == Some(*version)
        });
        let released = task.list_needed_releases(&entry);
        if !released.is_empty() {
            // The next round decides with these shares.
            task.is_outdated = true;
            return self.store_round(context, key_id, released, None, RoundKind::Queried(None));
        }
        let mut decision = task.decide_next_step(context.id, &entry);
        if let Decision::Finish(Outcome { updates, successor, .. }) = &mut decision {
            // V7: the new holders see the objection when they query this node.
            let refused = successor
                .take_if(|known| is_rollback(context, &entry, known.record.compute_version_id()));
            for holder in refused.into_iter().flat_map(|known| known.record.holders) {
                context.send_message(holder, ReconcileMessage::Changed(key_id));
            }
            // V7: storing a rollback again would change nothing.
            updates.retain(|held| {
                Some(held.id) != entry.get_floor() || !is_rollback(context, &entry, held.id)
            });
        }
        let gains_share = matches!(decision, Decision::Repair(_)) || !task.repairs.is_empty();
        let is_barred = gains_share && task.may_be_released(context);
        let gains_record = matches!(decision, Decision::Finish(Outcome { successor: Some(_), .. }));
        let is_unattested = (gains_share || gains_record) && task.is_unattested(context);
        self.update_task(key_id, |task| task.is_settled |= task.has_settled_record());
        match decision {
            _ if is_barred => {
                self.finish_task_round(context, key_id, Some(KeyState::Pending), true)
            }
            _ if is_unattested => {
                self.start_row_lookup(context, key_id);
                let state = KeyState::Blocked(BlockReason::KeyUnattested);
                self.finish_task_round(context, key_id, Some(state), true)
            }
            Decision::Repair(order) => {
                self.update_task(key_id, |task| {
                    (task.has_verified_gap, task.has_shown_versions) = (true, false);
                    if task.state == KeyState::Recovered {
                        task.state = KeyState::Pending;
                    }
                });
                self.start_repair(context, key_id, order);
            }
            // T3: a starting node does not erase the share of a key that moved away.
            Decision::Finish(Outcome { successor: Some(_), .. })
                if context.state != NodeState::Serving =>
            {
                self.finish_task_round(context, key_id, Some(KeyState::Pending), true);
            }
            Decision::Finish(Outcome { updates, successor, block_reason }) => {
                let has_gap = block_reason.is_some() || !updates.is_empty();
                self.update_task(key_id, |task| task.has_verified_gap |= has_gap);
                if updates.is_empty() && successor.is_none() && !context.keys.is_writing(&key_id) {
                    return self.conclude_round(context, key_id, block_reason);
                }
                self.store_round(
                    context,
                    key_id,
                    updates,
                    successor,
                    RoundKind::Queried(block_reason),
                );
            }
        }
    }

    /// Continues a task with the result of [`Self::start_repair`].
    pub(crate) fn handle_repair_result(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        version: VersionId,
        result: Result<HeldVersion, BlockReason>,
    ) {
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        task.has_unused_rate_unit = false;
        task.repairs.reserve_exact(1);
        task.repairs.push((version, result.clone()));
        match (&task.phase, result) {
            (Phase::RepairingListed(_), Ok(repaired)) if repaired.get_stage() == Stage::Settled => {
                self.store_round(context, key_id, vec![repaired], None, RoundKind::Listed)
            }
            (Phase::RepairingListed(_), _) => self.finish_task_round(context, key_id, None, true),
            _ => self.advance_task(context, key_id),
        }
    }

    /// R7: stores all of a round's versions in one write, and continues only after its fsync.
    fn store_round(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        updates: Vec<HeldVersion>,
        successor: Option<CertifiedRecord>,
        kind: RoundKind,
    ) {
        let listed = self.tasks.get(&key_id).and_then(|task| match task.phase {
            Phase::RepairingListed(version) => Some(version),
            _ => None,
        });
        self.set_task_phase(context, key_id, Phase::Writing(listed));
        let latest = context.keys.get_latest(&key_id);
        let rollback_ids: Vec<_> = (updates.iter().map(|version| version.id))
            .filter(|id| latest.is_some_and(|entry| is_rollback(context, entry, *id)))
            .collect();
        let change = |entry: &mut KeyEntry| {
            for version in updates {
                match version.get_stage() == Stage::Settled && rollback_ids.contains(&version.id) {
                    true => entry.insert_rollback(version),
                    false => entry.insert_recovered_version(version),
                }
            }
            successor.into_iter().for_each(|successor| entry.set_successor(successor));
        };
        context.write_entry(key_id, change, RecoveryWrite::Round(key_id, kind));
    }

    pub(super) fn handle_stored_round(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        kind: RoundKind,
        is_durable: bool,
    ) {
        if !is_durable {
            return self.finish_task_round(
                context,
                key_id,
                Some(KeyState::Blocked(BlockReason::WriteFailed)),
                true,
            );
        }
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        let repaired: Vec<_> = task
            .repairs
            .iter()
            .filter(|(_, result)| result.is_ok())
            .map(|(version, _)| *version)
            .collect();
        task.has_unreported_repair |= !repaired.is_empty();
        self.has_repaired_settled_share |= (task.repairs.iter()).any(|(_, result)| {
            result.as_ref().is_ok_and(|held| held.get_stage() == Stage::Settled)
        });
        for version in repaired {
            context.record_event(AuditEvent::Repaired {
                key_id,
                version: version.number,
                record: version.digest,
            });
        }
        match kind {
            RoundKind::Queried(block_reason) => self.conclude_round(context, key_id, block_reason),
            RoundKind::Listed => {
                let entry = context.keys.get_entry(&key_id).cloned().unwrap_or_default();
                let is_recovered = self.has_heard_holders(context, &key_id)
                    && self.find_row_block_reason(context, &key_id, &entry).is_none();
                self.finish_task_round(
                    context,
                    key_id,
                    is_recovered.then_some(KeyState::Recovered),
                    false,
                );
            }
        }
    }

    fn conclude_round(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        block_reason: Option<BlockReason>,
    ) {
        let entry = context.keys.get_entry(&key_id).cloned().unwrap_or_default();
        self.record_damage_evidence(context, key_id, &entry);
        self.record_settled_quorum(key_id, &entry);
        let Some(task) = self.tasks.get(&key_id) else { return };
        let row_block_reason = self.find_row_block_reason(context, &key_id, &entry);
        let block_reason = block_reason.or(row_block_reason);
        let lacks_quorum = |(version, known): (&VersionId, &CertifiedRecord)| {
            task.find_silent_holder(known, context.id).is_none()
                && task.count_shares(*version, known, &entry) < THRESHOLD
        };
        // R6: a removal counts as an empty answer, so the others must not predate it.
        let is_conclusive =
            !task.records.is_empty() && task.queried_state_tag == context.gossip.get_tag();
        let is_still_lost =
            task.was_unrecoverable && task.has_three_empty_holders(context, &key_id, &entry);
        let has_no_quorum = match row_block_reason {
            Some(_) if task.has_no_shares_of_row(context, &key_id, &entry) => true,
            Some(BlockReason::HolderUnreachable(_)) => false,
            _ => is_conclusive && (is_still_lost || task.records.iter().all(lacks_quorum)),
        };
        let is_abandoned = is_conclusive
            && task.row.is_none()
            && !task.has_settled_record()
            && task
                .records
                .iter()
                .all(|known| lacks_quorum(known) || task.is_refused(context, known));
        // A task that opened without evidence of a missing version changes nothing by hearing nobody.
        // R6: answers of different rounds can come from holders that lost their disks in turn.
        let has_answered =
            |holder: NodeId| task.views.get(&holder).is_some_and(|view| view.is_fresh);
        let has_heard_holders = task.state == KeyState::Recovered
            || self.has_quorum_in_own_layouts(context, &key_id, has_answered);
        let awaited_holder = match has_heard_holders {
            _ if block_reason.is_some() => None,
            true => task.find_deciding_holder(context, &entry),
            false => (self.list_possible_holders(context, &key_id).into_iter())
                .find(|holder| !has_answered(*holder)),
        };
        let state = classify_key(RoundEvidence {
            is_abandoned,
            block_reason,
            has_no_quorum,
            has_new_record: task.has_new_record,
            // A resumed task has had earlier rounds.
            is_first_round: task.round_count == 1 && !matches!(task.state, KeyState::Blocked(_)),
            has_heard_holders,
            awaited_holder,
        });
        // L4: drained holders may never answer, and the retirement that ends the wait needs this node.
        // D3: a node that holds no known version of the key would be complete without this task.
        let holds_no_version = block_reason.is_none() && entry.versions.is_empty();
        let is_uncompared = matches!(state, KeyState::Blocked(_))
            && !has_heard_holders
            && entry.get_floor().is_some_and(|floor| !task.knows_version_above(floor))
            && (holds_no_version
                || (self.list_possible_holders(context, &key_id).into_iter())
                    .all(|holder| has_answered(holder) || is_drained(context, holder)));
        let state = match state {
            // T7: its certificate is still being formed. The task stays, for a cancellation.
            KeyState::Unrecoverable if context.is_key_destroyed(&key_id) => KeyState::Moved,
            // T3: a starting node does not know yet whether the destruction is cancelled.
            KeyState::Unrecoverable
                if context.cluster.is_key_destroyed(&key_id, context.time.unix_ms) =>
            {
                KeyState::Pending
            }
            _ if is_uncompared => KeyState::Uncompared,
            state => state,
        };
        // R8: some of many rechecks always miss an answer, and no recovery would stay complete.
        if task.state == KeyState::Unrecoverable
            && task.unanswered_round_count < MAX_UNANSWERED_ROUNDS
            && matches!(state, KeyState::Blocked(BlockReason::HolderUnreachable(holder))
                if context.is_responsive(holder))
        {
            self.update_task(key_id, |task| task.unanswered_round_count += 1);
            return self.finish_task_round(context, key_id, None, true);
        }
        task.announce_retired_version(context, &entry);
        let release = is_abandoned.then(|| self.decide_release(context, task, &entry));
        self.update_task(key_id, |task| {
            task.concluded_state_tag = task.queried_state_tag;
            task.unanswered_round_count = 0;
            task.has_shown_versions =
                block_reason.is_none() && !task.has_unverified_listing(entry.get_floor());
            task.record_intermediate_answers(context);
            task.release = release.unwrap_or(Release::Undecided);
        });
        // T3: a starting node neither settles nor deals. Its tick takes the key up once it serves.
        let has_follow_up = context.state == NodeState::Serving
            && self.advance_unsettled_key(context, key_id, &entry);
        self.finish_task_round(
            context,
            key_id,
            Some(state),
            state != KeyState::Recovered || has_follow_up,
        );
    }

    /// Ends a round. The task closes unless `needs_retry`; `state` is `None` if it is undecided.
    fn finish_task_round(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        state: Option<KeyState>,
        needs_retry: bool,
    ) {
        let now = context.get_now();
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        task.repairs.clear();
        // R9: keys that cannot be repaired must not use up the rate of the others.
        if let (true, Some(rate)) =
            (std::mem::take(&mut task.has_unused_rate_unit), self.max_repair_rate)
        {
            self.queue.rate_limiter.refund_unit(rate);
        }
        if context.is_key_erased(&key_id) {
            self.set_task_phase(context, key_id, Phase::Repairing);
            context.emit_event(Event::KeyStateChanged(key_id));
            return self.close_task(key_id);
        }
        let Some(state) = state.filter(|_| !task.is_outdated) else {
            let is_urgent = task.round_count <= URGENT_ROUND_COUNT;
            let lane = if is_urgent { Lane::Repair } else { Lane::Retry };
            return self.enqueue_task(context, key_id, lane);
        };
        if state == KeyState::Recovered {
            task.was_recovered = true;
            // R7: the report follows the fsync.
            if std::mem::take(&mut task.has_unreported_repair) {
                self.repaired_keys.push(key_id);
                self.last_repair_at = Some(now);
            }
        }
        if state == KeyState::Unrecoverable && !task.was_unrecoverable {
            let lacks_own_share = task.lacks_own_share(context, &key_id);
            self.tracker.apply_event(super::RecoveryEvent::KeyLost { lacks_own_share });
        }
        if !matches!(state, KeyState::Blocked(_)) {
            task.was_unrecoverable = state == KeyState::Unrecoverable;
        }
        let delay = match state {
            KeyState::Abandoned | KeyState::Unrecoverable
                if task.round_count > URGENT_ROUND_COUNT
                    && !may_be_restored_elsewhere(context, &key_id) =>
            {
                UNRECOVERABLE_RETRY_DELAY
            }
            _ => (MIN_RETRY_DELAY * (1 << task.round_count.min(8))).min(MAX_RETRY_DELAY),
        };
        self.update_task(key_id, |task| task.state = state);
        context.emit_event(Event::KeyStateChanged(key_id));
        if !needs_retry {
            return self.close_task(key_id);
        }
        if !self.suspend_task(context, key_id) {
            self.start_task_backoff(context, key_id, delay);
        }
    }

    /// T7: ends the task of `key_id`. One that awaits a repair or a write ends with that.
    pub(crate) fn end_task_of_erased_key(&mut self, context: &mut Context, key_id: KeyId) {
        self.resume_task(context, key_id);
        let is_idle = |phase: &Phase| !phase.is_active() || matches!(phase, Phase::Querying(_));
        if context.is_key_erased(&key_id)
            && self.tasks.get(&key_id).is_some_and(|task| is_idle(&task.phase))
        {
            self.finish_task_round(context, key_id, None, false);
        }
    }

    /// R11: queries about a version that only waits for a silent holder would fill a slow link.
    pub(super) fn end_task_backoff(&mut self, context: &mut Context, key_id: KeyId) {
        let Some(task) = self.tasks.get(&key_id) else { return };
        if task.is_waiting_for_holder(context, &key_id) {
            self.start_task_backoff(context, key_id, MAX_RETRY_DELAY);
        } else {
            let lane = task.select_retry_lane(context);
            if let (Lane::Recheck, KeyState::Blocked(BlockReason::HolderUnreachable(holder))) =
                (lane, task.state)
            {
                self.suspensions.awaited_holders.insert(holder);
            }
            self.enqueue_task(context, key_id, lane);
        }
    }

    fn start_task_backoff(&mut self, context: &mut Context, key_id: KeyId, delay: Duration) {
        let delay = context.rng.random_range(delay / 2..=delay);
        let timer = context.start_timer(delay, RecoveryTimer::RetryTask(key_id));
        self.set_task_phase(context, key_id, Phase::Backoff(timer));
    }
}
