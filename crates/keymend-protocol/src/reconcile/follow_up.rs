//! V3: what a holder does about versions that have not settled.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use crate::deal::Reason;
use crate::key::{CertifiedRecord, KeyEntry, Stage, VersionId};
use crate::settle::{SettleMessage, Step, Waiters};
use crate::{Instant, KeyId, Node, NodeId, RecordDigest};

/// A prepared share for which no certificate appears is dropped after this long.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the other holders are asked whether they have prepared it too.
const PREPARED_RETRY_SECONDS: u64 = 8;
/// Holders take the initiative one after another, in the order of their indexes.
const STAGGER: Duration = Duration::from_millis(300);

/// The progress of a key that has an unsettled version.
pub(super) struct UnsettledKey {
    /// When the entry last changed.
    changed_at: Instant,
    /// The highest committed version, if it is unsettled, and since when it has been the highest.
    /// Further prepared shares do not reset that time, or repeated dealings would hide a stall.
    committed: Option<(VersionId, Instant)>,
}

impl Node {
    /// Notes that the durable entry of `key_id` has become `entry`.
    pub(crate) fn update_unsettled_key(&mut self, key_id: KeyId, entry: &KeyEntry) {
        let previous = self.reconciler.unsettled.remove(&key_id).and_then(|key| key.committed);
        if entry.versions.iter().all(|version| version.get_stage() == Stage::Settled) {
            return;
        }
        let now = self.get_now();
        let committed = (entry.get_committed().next())
            .filter(|top| top.get_stage() == Stage::Committed)
            .map(|top| previous.filter(|(id, _)| *id == top.id).unwrap_or((top.id, now)));
        self.reconciler.unsettled.insert(key_id, UnsettledKey { changed_at: now, committed });
    }

    /// Takes up the keys whose rounds have stalled, for example because their coordinator crashed.
    pub(crate) fn watch_unsettled_keys(&mut self) {
        let (now, timeout) = (self.get_now(), self.dealings.timeout.get());
        let is_due = |(key_id, key): &(&KeyId, &UnsettledKey)| {
            if let Some((_, committed_at)) = key.committed {
                return now - committed_at >= timeout && !self.reconciler.has_task(key_id);
            }
            let age = now - key.changed_at;
            age.checked_sub(timeout).is_some_and(|overdue| {
                age > PREPARED_TIMEOUT || overdue.as_secs() % PREPARED_RETRY_SECONDS == 0
            })
        };
        let Reconciler { unsettled, last_stalled_key, .. } = &self.reconciler;
        let last = last_stalled_key.unwrap_or(KeyId::MIN);
        let keys = unsettled.range((Excluded(last), Unbounded)).chain(unsettled.range(..=last));
        let stalled = keys.filter(is_due).take(self.limits.stalled_keys_per_tick);
        let ages: Vec<_> = stalled.map(|(key_id, key)| (*key_id, now - key.changed_at)).collect();
        self.reconciler.last_stalled_key = ages.last().map(|(key_id, _)| *key_id).or(Some(last));
        for (key_id, age) in ages {
            let Some(top) =
                self.keys.get_entry(&key_id).and_then(|entry| entry.versions.last()).cloned()
            else {
                continue;
            };
            if age > PREPARED_TIMEOUT && !self.keys.is_writing(&key_id) {
                self.update_key(key_id, |entry| entry.drop_prepared_versions(0), |_, _| {});
            } else if top.certificate.is_none()
                && age >= timeout
                && self.has_spare_dealing_capacity()
            {
                self.settle_version(top.record, None, Waiters::default());
            }
            self.check_key(key_id);
        }
    }

    /// V7: returns the highest certified refreshes of `key_id` that its holders have shown.
    pub(crate) fn list_known_refreshes(&self, key_id: &KeyId) -> Vec<RecordDigest> {
        let records = self.reconciler.tasks.get(key_id).into_iter().flat_map(|task| &task.records);
        let refreshes = records.rev().filter(|(_, known)| known.record.is_refresh());
        refreshes.map(|(id, _)| id.digest).take(self.limits.committed_versions_per_key).collect()
    }

    /// Returns whether `certified` is not known to lack the holders that it needs to settle.
    pub(crate) fn can_settle(&self, key_id: &KeyId, certified: &CertifiedRecord) -> bool {
        // L4: its holders do not confirm it any more.
        if certified.certificate.get_stage() == Stage::Committed
            && self.needs_move(&certified.record)
        {
            return false;
        }
        let Some((task, entry)) =
            self.reconciler.tasks.get(key_id).zip(self.keys.get_entry(key_id))
        else {
            return true;
        };
        let is_removed = |holder: &NodeId| self.cluster.is_removed(*holder);
        if task.find_silent_holder(certified, self.id).is_some()
            || certified.record.holders.iter().any(is_removed)
        {
            // Once a newer layout has other holders, the missing one may never return.
            return !self.needs_move(&certified.record);
        }
        task.count_shares(certified.record.compute_version_id(), certified, entry) >= THRESHOLD
    }

    /// Settles or supersedes the highest known version. Returns whether the key needs more rounds.
    pub(super) fn follow_up_key(&mut self, key_id: KeyId, entry: &KeyEntry) -> bool {
        let Some(task) = self.reconciler.tasks.get(&key_id) else { return false };
        let Some((&top_id, top)) = task
            .records
            .last_key_value()
            .filter(|(version, _)| Some(**version) > entry.get_floor())
        else {
            return false;
        };
        let top = top.clone();
        // A holder that has only prepared a version can help with it once it has the certificate.
        let uncertified: Vec<_> = (task.records.iter())
            .flat_map(|(version, known)| {
                task.views
                    .iter()
                    .filter(|(_, view)| view.get_stage(*version) == Some(Stage::Prepared))
                    .map(|(holder, _)| (*holder, *version, known.certificate.clone()))
            })
            .collect();
        // The highest version that has 3 dealers. A new holder of the key need not be one of them.
        let own_index =
            top.record.find_index(self.id).filter(|_| entry.get_committed().next().is_some());
        let mut candidates = (task.records.iter().rev())
            .take_while(|(version, _)| Some(**version) >= entry.get_floor());
        let parent = candidates.find_map(|(version, certified)| {
            let held = entry.find_committed(&version.digest);
            let index = held.map(|held| held.share.get_index()).or(own_index)?;
            let mut dealers = task.list_helpers(*version, certified);
            dealers.extend(held.map(|_| self.id));
            dealers.retain(|dealer| self.is_reachable(*dealer));
            (dealers.len() >= THRESHOLD).then(|| (certified.clone(), dealers, index))
        });
        let age = self.get_now() - task.opened_at;
        for (holder, version, certificate) in uncertified {
            self.send(holder, SettleMessage { key_id, version, step: Step::Store(certificate) });
        }
        let is_turn = |(_, _, index): &(_, _, keymend_crypto::ShareIndex)| {
            age >= STAGGER * u32::from(index.get() - 1)
        };
        if let Some((parent, dealers, _)) = parent
            .filter(is_turn)
            .filter(|_| self.has_spare_dealing_capacity() && !self.is_advancing_key(&key_id))
        {
            if !self.can_settle(&key_id, &top) {
                // An unreachable recipient is retried in the next round (V4).
                let _ = self.start_resharing(parent, top, &dealers, Reason::Supersede, None);
            } else if entry.find_committed(&top_id.digest).is_some() {
                self.settle_version(top.record, Some(top.certificate), Waiters::default());
            }
        }
        // A node that holds nothing of the key has no part in the other holders' rounds.
        entry.get_committed().next().is_some()
    }
}
