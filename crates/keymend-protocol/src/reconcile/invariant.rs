//! The invariants of the reconciler's tasks.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::Reconciler;
use super::queue::TaskQueue;
use super::task::Phase;
use crate::invariant::{InvariantResult, require_equal};
use crate::{KeyId, Limits};

impl Reconciler {
    pub(crate) fn check_invariants(&self, limits: &Limits) -> InvariantResult {
        let (mut expected_counts, mut expected_queue) = (BTreeMap::new(), TaskQueue::default());
        for (key_id, task) in &self.tasks {
            *expected_counts.entry(task.get_category()).or_default() += 1;
            expected_queue.add_task(task.source, &task.phase);
            if matches!(task.phase, Phase::Listed) {
                let is_indexed = self.listed.iter().any(|(_, listed)| listed == key_id);
                require_equal("the presence of a listed task in `listed`", is_indexed, true)?;
            }
        }
        for (key_id, key) in self.suspensions.list_keys(Bound::Unbounded) {
            *expected_counts.entry((key.get_state(), true)).or_default() += 1;
            require_equal(
                "whether a suspended key has a task",
                self.tasks.contains_key(key_id),
                false,
            )?;
        }
        let resumable = self.tasks.iter().filter(|(_, task)| task.is_resumable());
        let expected_keys = resumable.map(|(key_id, _)| *key_id).collect();
        require_equal("resumable_keys", &self.resumable_keys, &expected_keys)?;
        let undecided = self.tasks.iter().filter(|(_, task)| task.is_undecided());
        let expected_keys = undecided.map(|(key_id, _)| *key_id).collect();
        require_equal("undecided_keys", &self.undecided_keys, &expected_keys)?;
        self.suspensions.check_invariants()?;
        let counts = self.get_task_counts().map(|(state, delays, count)| ((state, delays), count));
        require_equal("task_counts", counts.collect(), expected_counts)?;
        self.repairs.check_invariants(limits, self.list_working_keys())?;
        let has_unqueued_work = !self.listed.is_empty() || self.suspensions.is_scan_due();
        self.queue.check_invariants(&expected_queue, limits, has_unqueued_work)
    }

    /// Returns the keys whose task may have a running repair.
    fn list_working_keys(&self) -> impl Iterator<Item = &KeyId> {
        let is_working =
            |phase: &Phase| matches!(phase, Phase::RepairingListed(_) | Phase::Repairing);
        self.tasks.iter().filter(move |(_, task)| is_working(&task.phase)).map(|(key_id, _)| key_id)
    }
}
