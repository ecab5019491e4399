//! One round of a task: it queries or repairs, stores the result, and sets the key's state (R6, R7).

use std::time::Duration;

use keymend_crypto::THRESHOLD;
use rand::RngExt;

use super::decide::{Decision, Outcome};
use super::task::{Phase, Task};
use super::view::View;
use crate::api::{BlockReason, KeyState, NodeState};
use crate::key::{CertifiedRecord, HeldVersion, KeyEntry, Stage, VersionId};
use crate::{AuditEvent, KeyId, Node, NodeId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const UNRECOVERABLE_RETRY_DELAY: Duration = Duration::from_secs(20);

impl Node {
    pub(super) fn start_task_round(&mut self, key_id: KeyId) {
        let order = self.plan_listed_repair(&key_id);
        let Some(task) = self.reconciler.tasks.get_mut(&key_id) else { return };
        task.round_count += 1;
        task.is_outdated = false;
        task.repairs.clear();
        match order {
            Some(order) => {
                self.set_task_phase(key_id, Phase::RepairingListed(order.version));
                self.start_repair(key_id, order);
            }
            None => self.query_holders(key_id),
        }
    }

    /// Continues a task whose query or repair has ended.
    pub(super) fn advance_task(&mut self, key_id: KeyId) {
        if self.is_key_destroyed(&key_id) {
            return self.finish_task_round(key_id, Some(KeyState::Moved), false);
        }
        let entry = self.context.keys.get_latest(&key_id).cloned().unwrap_or_default();
        let Some(task) = self.reconciler.tasks.get_mut(&key_id) else { return };
        task.learn_entry(&entry);
        let Task { records, views, .. } = task.as_mut();
        // A removed node never answers again, and has no shares.
        let holders = records.values().flat_map(|known| known.record.holders);
        for removed in holders.filter(|holder| self.context.cluster.is_removed(*holder)) {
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
        let decision = task.decide_next_step(self.context.id, &entry);
        self.update_task(key_id, |task| task.is_settled |= task.has_settled_record());
        match decision {
            Decision::Repair(order) => {
                self.update_task(key_id, |task| {
                    task.has_verified_gap = true;
                    if task.state == KeyState::Recovered {
                        task.state = KeyState::Pending;
                    }
                });
                self.start_repair(key_id, order);
            }
            // T3: a starting node does not erase the share of a key that moved away.
            Decision::Finish(Outcome { successor: Some(_), .. })
                if self.context.state != NodeState::Serving =>
            {
                self.finish_task_round(key_id, Some(KeyState::Pending), true);
            }
            Decision::Finish(Outcome { updates, successor, block_reason }) => {
                let has_gap = block_reason.is_some() || !updates.is_empty();
                self.update_task(key_id, |task| task.has_verified_gap |= has_gap);
                if updates.is_empty()
                    && successor.is_none()
                    && !self.context.keys.is_writing(&key_id)
                {
                    return self.conclude_round(key_id, block_reason);
                }
                self.store_round(key_id, updates, successor, move |node| {
                    node.conclude_round(key_id, block_reason)
                });
            }
        }
    }

    /// Continues a task with the result of [`Self::start_repair`].
    pub(crate) fn handle_repair_result(
        &mut self,
        key_id: KeyId,
        version: VersionId,
        result: Result<HeldVersion, BlockReason>,
    ) {
        let Some(task) = self.reconciler.tasks.get_mut(&key_id) else { return };
        task.repairs.reserve_exact(1);
        task.repairs.push((version, result.clone()));
        match (&task.phase, result) {
            (Phase::RepairingListed(_), Ok(repaired)) if repaired.get_stage() == Stage::Settled => {
                self.store_round(key_id, vec![repaired], None, move |node| {
                    let is_recovered = node.has_heard_holders(&key_id);
                    node.finish_task_round(
                        key_id,
                        is_recovered.then_some(KeyState::Recovered),
                        false,
                    );
                })
            }
            (Phase::RepairingListed(_), _) => self.finish_task_round(key_id, None, true),
            _ => self.advance_task(key_id),
        }
    }

    /// R7: stores all of a round's versions in one write, and continues only after its fsync.
    fn store_round(
        &mut self,
        key_id: KeyId,
        updates: Vec<HeldVersion>,
        successor: Option<CertifiedRecord>,
        continuation: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        let change = |entry: &mut KeyEntry| {
            updates.into_iter().for_each(|version| entry.insert_version(version));
            successor.into_iter().for_each(|successor| entry.set_successor(successor));
        };
        self.update_key(key_id, change, move |node, is_durable| {
            if !is_durable {
                return node.finish_task_round(
                    key_id,
                    Some(KeyState::Blocked(BlockReason::WriteFailed)),
                    true,
                );
            }
            let Some(task) = node.reconciler.tasks.get_mut(&key_id) else { return };
            let repaired: Vec<_> = task
                .repairs
                .iter()
                .filter(|(_, result)| result.is_ok())
                .map(|(version, _)| *version)
                .collect();
            task.has_unreported_repair |= !repaired.is_empty();
            for version in repaired {
                node.record_event(AuditEvent::Repaired {
                    key_id,
                    version: version.number,
                    record: version.digest,
                });
            }
            continuation(node);
        });
    }

    fn conclude_round(&mut self, key_id: KeyId, block_reason: Option<BlockReason>) {
        let entry = self.keys.get_entry(&key_id).cloned().unwrap_or_default();
        let Some(task) = self.reconciler.tasks.get(&key_id) else { return };
        let lacks_quorum = |(version, known): (&VersionId, &CertifiedRecord)| {
            task.find_silent_holder(known, self.id).is_none()
                && task.count_shares(*version, known, &entry) < THRESHOLD
        };
        // V3: a creation cannot settle once 3 holders lack it, whatever the silent ones have.
        let is_refused = |(version, known): (&VersionId, &CertifiedRecord)| {
            let lacks_share = |holder: &&NodeId| {
                task.views
                    .get(holder)
                    .is_some_and(|view| view.is_fresh && view.get_stage(*version).is_none())
            };
            known.record.holders.iter().filter(lacks_share).count() >= THRESHOLD
        };
        // R6: a removal counts as an empty answer, so the others must not predate it.
        let is_conclusive =
            !task.records.is_empty() && task.queried_state_tag == self.gossip.get_tag();
        let has_no_quorum = is_conclusive && task.records.iter().all(lacks_quorum);
        let is_abandoned = is_conclusive
            && !task.has_settled_record()
            && task.records.iter().all(|known| lacks_quorum(known) || is_refused(known));
        // A task that opened without evidence of a missing version changes nothing by hearing nobody.
        // R6: answers of different rounds can come from holders that lost their disks in turn.
        let has_answered =
            |holder: NodeId| task.views.get(&holder).is_some_and(|view| view.is_fresh);
        let has_heard_holders = task.state == KeyState::Recovered
            || self.has_quorum_in_own_layouts(&key_id, has_answered);
        let state = match block_reason {
            _ if is_abandoned => KeyState::Abandoned,
            // The holders of a new version may have answered before it was dealt.
            Some(_) if has_no_quorum && !task.has_new_record => KeyState::Unrecoverable,
            // The first round may have caught the holders in the middle of a change.
            Some(_) if task.round_count == 1 => KeyState::Pending,
            Some(reason) => KeyState::Blocked(reason),
            None if has_heard_holders => KeyState::Recovered,
            None => {
                let silent = self
                    .list_possible_holders(&key_id)
                    .into_iter()
                    .find(|holder| !has_answered(*holder));
                silent.map_or(KeyState::Pending, |holder| {
                    KeyState::Blocked(BlockReason::HolderUnreachable(holder))
                })
            }
        };
        self.update_task(key_id, |task| task.concluded_state_tag = task.queried_state_tag);
        // T3: a starting node neither settles nor deals. Its tick takes the key up once it serves.
        let has_follow_up = self.state == NodeState::Serving && self.follow_up_key(key_id, &entry);
        self.finish_task_round(key_id, Some(state), state != KeyState::Recovered || has_follow_up);
    }

    /// Ends a round. The task closes unless `needs_retry`; `state` is `None` if it is undecided.
    fn finish_task_round(&mut self, key_id: KeyId, state: Option<KeyState>, needs_retry: bool) {
        let now = self.get_now();
        let Some(task) = self.reconciler.tasks.get_mut(&key_id) else { return };
        task.repairs.clear();
        let Some(state) = state.filter(|_| !task.is_outdated) else {
            return self.enqueue_task(key_id, false);
        };
        if state == KeyState::Recovered {
            task.was_recovered = true;
            // R7: the report follows the fsync.
            if std::mem::take(&mut task.has_unreported_repair) {
                self.reconciler.repaired_keys.push(key_id);
                self.reconciler.last_repair_at = Some(now);
            }
        }
        let delay = match state {
            KeyState::Abandoned | KeyState::Unrecoverable if task.round_count > 3 => {
                UNRECOVERABLE_RETRY_DELAY
            }
            _ => (MIN_RETRY_DELAY * (1 << task.round_count.min(8))).min(MAX_RETRY_DELAY),
        };
        self.update_task(key_id, |task| task.state = state);
        self.count_holders(key_id);
        if !needs_retry {
            return self.close_task(key_id);
        }
        let delay = self.rng.random_range(delay / 2..=delay);
        let timer = self.schedule(delay, move |node| node.retry_task(key_id));
        self.set_task_phase(key_id, Phase::Backoff(timer));
    }
}
