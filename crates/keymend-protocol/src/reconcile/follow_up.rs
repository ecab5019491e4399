//! V3: what a holder does about versions that have not settled.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use super::task::Task;
use super::view::View;
use crate::api::KeyState;
use crate::deal::{has_settled_successor, is_layout_outdated, is_stranded};
use crate::event::{Event, ResharingSource, Stall};
use crate::key::{CertifiedRecord, KeyEntry, PackedEntry, Stage, VersionId};
use crate::settle::{SettleMessage, Step};
use crate::{Context, Instant, KeyId, NodeId, RecordDigest};

/// A prepared share for which no certificate appears is dropped after this long.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(60);
/// L4: replaces that timeout if one of its holders is silent and drained. Each restart starts both again.
const DRAINED_PREPARED_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the other holders are asked whether they have prepared it too.
const PREPARED_RETRY_SECONDS: u64 = 8;
/// How often the holders compare a key whose highest version waits for one of them.
const STALLED_QUERY_INTERVAL: Duration = Duration::from_secs(60);
/// Holders take the initiative one after another, in the order of their indexes.
const STAGGER: Duration = Duration::from_millis(300);
/// S6: the most dropped creations that a process remembers.
const MAX_DROPPED_CREATIONS: usize = 1 << 16;

/// The progress of a key that has an unsettled version.
pub(super) struct UnsettledKey {
    /// When the entry last changed.
    changed_at: Instant,
    /// The start of [`PREPARED_TIMEOUT`]: `changed_at`, or when a share last had to be kept.
    kept_at: Instant,
    /// The highest committed version, if it is unsettled, and since when it has been the highest.
    /// Further prepared shares do not reset that time, or repeated dealings would hide a stall.
    committed: Option<(VersionId, Instant)>,
    /// Whether the entry has only ever been a prepared creation, and this process has written it.
    is_new_creation: bool,
    /// V1: whether the key has settled, and no round since `changed_at`, or not the latest, has shown
    /// 3 shares of a settled version.
    may_lack_quorum: bool,
}

impl Task {
    /// V4: returns whether this node has the highest version, which can neither settle nor be
    /// superseded until an unreachable holder returns, and a recent round has found nothing to repair.
    pub(super) fn is_waiting_for_holder(&self, context: &Context, key_id: &KeyId) -> bool {
        let Some((version, top)) = self.records.last() else { return false };
        let entry = context.keys.get_entry(key_id);
        let held = entry.and_then(|entry| entry.get_committed().next());
        self.state == KeyState::Recovered
            && self.round_count > 1
            && held.is_some_and(|held| (held.id, held.get_stage()) == (*version, Stage::Committed))
            && self.concluded_state_tag == context.gossip.get_tag()
            && context.get_now() - self.round_started_at < STALLED_QUERY_INTERVAL
            && !context.needs_move(&top.record)
            && context.check_reachable(top.record.holders).is_err()
    }
}

impl Reconciler {
    /// Notes that the durable entry of `key_id` has become `entry`.
    pub(crate) fn update_unsettled_key(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        entry: &PackedEntry,
    ) {
        let previous = self.unsettled.remove(&key_id);
        let Some(entry) = entry.get_unpacked() else {
            // The entry has one version, which is settled.
            self.dropped_creations.remove(&key_id);
            return;
        };
        // The entries of the disk are loaded before a recovery can complete.
        let is_new_creation =
            previous.as_ref().map_or(self.tracker.has_completed(), |key| key.is_new_creation)
                && entry.successor.is_none()
                && entry.versions.iter().all(|held| {
                    // The attempts of an import have one key ID.
                    held.id.number == 1
                        && held.certificate.is_none()
                        && !context.keys.loaded_unsettled_versions.contains(&held.id)
                        && !held.record.descriptor.is_imported()
                });
        if !entry.is_empty() {
            self.dropped_creations.remove(&key_id);
        } else if is_new_creation && previous.is_some() {
            if self.dropped_creations.len() >= MAX_DROPPED_CREATIONS {
                self.dropped_creations.pop_first();
            }
            self.dropped_creations.insert(key_id);
        }
        let previous = previous.and_then(|key| key.committed);
        if entry.versions.iter().all(|version| version.get_stage() == Stage::Settled)
            && !entry.has_versions_below_floor()
        {
            return;
        }
        let now = context.get_now();
        let committed = (entry.get_committed().next())
            .filter(|top| top.get_stage() == Stage::Committed)
            .map(|top| previous.filter(|(id, _)| *id == top.id).unwrap_or((top.id, now)));
        let may_lack_quorum = entry.get_floor().is_some() || self.has_seen_settlement(&key_id);
        self.unsettled.insert(
            key_id,
            UnsettledKey {
                changed_at: now,
                kept_at: now,
                committed,
                is_new_creation,
                may_lack_quorum,
            },
        );
    }

    /// Remembers what a round has shown, because its task can close.
    pub(super) fn record_settled_quorum(&mut self, key_id: KeyId, entry: &KeyEntry) {
        if let Some((key, task)) = self.unsettled.get_mut(&key_id).zip(self.tasks.get(&key_id)) {
            key.may_lack_quorum = task.lacks_settled_quorum(entry);
        }
    }

    pub(super) fn may_lack_settled_quorum(&self, key_id: &KeyId) -> bool {
        self.unsettled.get(key_id).is_none_or(|key| key.may_lack_quorum)
    }

    /// Takes up the keys whose rounds have stalled, for example because their coordinator crashed.
    pub(crate) fn watch_unsettled_keys(&mut self, context: &mut Context, timeout: Duration) {
        let now = context.get_now();
        let is_due = |(key_id, key): &(&KeyId, &UnsettledKey)| {
            if let Some((_, committed_at)) = key.committed {
                return now - committed_at >= timeout && !self.has_task(key_id);
            }
            let age = now - key.changed_at;
            age.checked_sub(timeout).is_some_and(|overdue| {
                now - key.kept_at > PREPARED_TIMEOUT
                    || overdue.as_secs() % PREPARED_RETRY_SECONDS == 0
            })
        };
        let Self { unsettled, last_stalled_key, .. } = &*self;
        let last = last_stalled_key.unwrap_or(KeyId::MIN);
        let keys = unsettled.range((Excluded(last), Unbounded)).chain(unsettled.range(..=last));
        let stalled = keys.filter(is_due).take(context.limits.stalled_keys_per_tick);
        let ages: Vec<_> = stalled.map(|(key_id, key)| (*key_id, now - key.changed_at)).collect();
        self.last_stalled_key = ages.last().map(|(key_id, _)| *key_id).or(Some(last));
        for (key_id, age) in ages {
            let Some(top) =
                context.keys.get_entry(&key_id).and_then(|entry| entry.versions.last()).cloned()
            else {
                continue;
            };
            let is_needed = self.has_needed_prepared_share(context, &key_id);
            let Some(key) = self.unsettled.get_mut(&key_id) else { continue };
            if is_needed {
                key.kept_at = now;
            }
            // L4: a drain ends the wait for a silent holder.
            let has_drained_holder = top
                .record
                .holders
                .iter()
                .any(|holder| is_drained(context, *holder) && !context.is_responsive(*holder));
            let is_expired = now - key.kept_at > PREPARED_TIMEOUT
                || (!is_needed
                    && has_drained_holder
                    && age > DRAINED_PREPARED_TIMEOUT.max(2 * timeout));
            if is_expired && !context.keys.is_writing(&key_id) {
                self.drop_prepared_shares(context, key_id, |_, _| true);
            } else if top.certificate.is_none() && age >= timeout {
                context.emit_event(Event::VersionStalled(Stall::Prepared(top.record)));
            }
            self.check_key(context, key_id);
        }
    }

    /// V3: returns whether a certificate of a prepared share is known, or a silent holder or a backup
    /// can have one.
    /// A creation has no older version to be dealt from again, and after restores a key may have none.
    fn has_needed_prepared_share(&self, context: &Context, key_id: &KeyId) -> bool {
        let task = self.tasks.get(key_id);
        let is_blocked =
            task.is_some_and(|task| task.is_settled && matches!(task.state, KeyState::Blocked(_)));
        let versions = context.keys.get_entry(key_id).into_iter().flat_map(|entry| &entry.versions);
        versions.filter(|held| held.certificate.is_none()).any(|held| {
            // L4: a drained holder may never return.
            let is_awaited = |holder: &NodeId| {
                !context.is_responsive(*holder)
                    && (is_blocked
                        || (!is_drained(context, *holder)
                            && context.links.get_cell_peers().contains(holder)))
            };
            task.is_some_and(|task| task.records.contains_key(&held.id))
                || (context.keys.loaded_unsettled_versions.contains(&held.id)
                    && self.may_lack_settled_quorum(key_id))
                || held.record.holders.iter().any(is_awaited)
        })
    }

    /// V7: returns each holder's highest committed refresh and settled version of `key_id`, which
    /// a plan must name.
    pub(crate) fn list_known_refreshes(
        &self,
        context: &Context,
        key_id: &KeyId,
    ) -> Vec<RecordDigest> {
        let Some(task) = self.tasks.get(key_id) else { return Vec::new() };
        let mut unnamed_holders: BTreeSet<_> =
            task.views.keys().copied().chain([context.id]).collect();
        // After a restore, the only version with 3 shares can be below some holders' settled ones.
        let floors = task.views.values().filter_map(View::get_floor);
        let own_floor = context.keys.get_latest(key_id).and_then(KeyEntry::get_floor);
        let mut digests: BTreeSet<_> = floors.chain(own_floor).map(|floor| floor.digest).collect();
        for (id, known) in task.records.iter().rev().filter(|(_, known)| known.record.is_refresh())
        {
            let mut holders = task.list_helpers(*id, known);
            let held =
                context.keys.get_latest(key_id).and_then(|entry| entry.find_committed(&id.digest));
            holders.extend(held.map(|_| context.id));
            if !unnamed_holders.is_disjoint(&holders) {
                unnamed_holders = &unnamed_holders - &holders;
                digests.insert(id.digest);
            }
        }
        digests.into_iter().collect()
    }

    /// Returns whether `certified` is not known to lack the holders that it needs to settle.
    pub(crate) fn can_settle(
        &self,
        context: &Context,
        key_id: &KeyId,
        certified: &CertifiedRecord,
    ) -> bool {
        // L4: its holders do not confirm it any more.
        if certified.certificate.get_stage() == Stage::Committed
            && is_layout_outdated(context, certified)
        {
            return false;
        }
        let Some((task, entry)) = self.tasks.get(key_id).zip(context.keys.get_entry(key_id)) else {
            return true;
        };
        let is_removed = |holder: &NodeId| context.cluster.is_removed(*holder);
        if task.find_silent_holder(certified, context.id).is_some()
            || certified.record.holders.iter().any(is_removed)
        {
            // Once a newer layout has other holders, the missing one may never return.
            return !context.needs_move(&certified.record);
        }
        task.count_shares(certified.record.compute_version_id(), certified, entry) >= THRESHOLD
    }

    /// Settles or supersedes the highest known version. Returns whether the key needs more rounds.
    pub(super) fn advance_unsettled_key(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        entry: &KeyEntry,
    ) -> bool {
        let Some(task) = self.tasks.get(&key_id) else { return false };
        let later = task.find_later_dealing(context, entry);
        let is_below_row = task.has_lost_row_version(context, entry);
        let Some((&top_id, top)) = (task.records.last())
            .filter(|(id, _)| later.is_some() || is_below_row || entry.can_supersede(**id))
        else {
            return false;
        };
        let top = top.clone();
        let later = later.filter(|_| entry.get_floor() == Some(top_id));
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
            top.record.find_index(context.id).filter(|_| entry.get_committed().next().is_some());
        let (mut stranded, others): (Vec<_>, Vec<_>) = (task.records.iter().rev())
            .take_while(|(version, _)| {
                Some(**version) >= entry.get_floor() || entry.has_versions_below_floor()
            })
            .partition(|(_, certified)| is_stranded(certified, &context.cluster));
        // K6: after restores, a stranded move can be the only version with 3 shares.
        stranded.retain(|(_, known)| has_settled_successor(context, self, &known.record, None));
        let parent = others.into_iter().chain(stranded).find_map(|(version, certified)| {
            let held = entry.find_committed(&version.digest);
            let index = held.map(|held| held.share.get_index()).or(own_index)?;
            let mut dealers = task.list_helpers(*version, certified);
            dealers.extend(held.map(|_| context.id));
            dealers.retain(|dealer| context.is_reachable(*dealer));
            (dealers.len() >= THRESHOLD).then(|| (certified.clone(), dealers, index))
        });
        let age = context.get_now() - task.opened_at;
        for (holder, version, certificate) in uncertified {
            context.send_message(
                holder,
                SettleMessage { key_id, version, step: Step::Store(certificate) },
            );
        }
        let is_turn = |(_, _, index): &(_, _, keymend_crypto::ShareIndex)| {
            age >= STAGGER * u32::from(index.get() - 1)
        };
        if let Some((parent, dealers, _)) = parent.filter(is_turn) {
            // V7: the dealers of a settled version need the later dealing as their reason.
            let highest = later.filter(|_| parent.record == top.record).cloned().unwrap_or(top);
            let source = ResharingSource { parent, highest, candidates: dealers };
            if later.is_some()
                || is_below_row
                || !self.can_settle(context, &key_id, &source.highest)
            {
                context.emit_event(Event::VersionStalled(Stall::Unsettleable(source)));
            } else if entry.find_committed(&top_id.digest).is_some() {
                context.emit_event(Event::VersionStalled(Stall::Committed(source)));
            }
        }
        // A node that holds nothing of the key has no part in the other holders' rounds.
        entry.get_committed().next().is_some()
    }
}

/// Returns whether the newest layout lacks `node_id`.
pub(super) fn is_drained(context: &Context, node_id: NodeId) -> bool {
    context.cluster.get_newest_layout().is_some_and(|newest| newest.find_cell(node_id).is_none())
}
