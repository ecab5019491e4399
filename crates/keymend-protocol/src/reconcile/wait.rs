//! What the reconciler's keys wait for.

use super::Reconciler;
use super::task::Phase;
use crate::KeyId;
use crate::api::{WaitList, WaitReason};

impl Reconciler {
    /// The cost does not depend on the number of tasks.
    pub(crate) fn collect_waits(&self, waits: &mut WaitList) {
        for (&reason, &count) in &self.queue.wait_counts {
            match reason {
                WaitReason::Contributions => {
                    waits.add_waiters(reason, count, self.repairs.list_awaited_helpers(..))
                }
                _ => waits.add_waiters(reason, count, []),
            }
        }
        waits.add_waiters(WaitReason::Retry, self.suspensions.count_keys(), []);
        self.range_pass.iter().for_each(|pass| pass.collect_waits(waits));
    }

    pub(crate) fn collect_key_wait(&self, key_id: KeyId, waits: &mut WaitList) {
        if let Some(key) = self.suspensions.find_key(&key_id) {
            return waits.add_waiters(WaitReason::Retry, 1, key.find_silent_holder());
        }
        let Some(task) = self.tasks.get(&key_id) else { return };
        let reason = task.phase.get_wait_reason();
        match &task.phase {
            Phase::Querying(query) => waits.add_waiters(reason, 1, query.awaited.iter().copied()),
            _ => waits.add_waiters(reason, 1, self.repairs.list_awaited_helpers(key_id..=key_id)),
        }
    }
}
