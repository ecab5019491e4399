//! Queries: a task asks every possible holder what it has, and verifies the certificates.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

use super::task::{Phase, Task};
use super::{ANSWER_TIMEOUT, Absence, ReconcileMessage, VersionList};
use super::{Reconciler, RecoveryResult, RecoveryTimer};
use crate::api::KeyState;
use crate::erasure::{ErasureMessage, is_foreign_destroyed_key};
use crate::event::Event;
use crate::flow::RequestStamp;
use crate::key::{
    CertificateCheck, CertifiedRecord, HeldVersion, KeyEntry, RecordError, Stage, VersionId,
};
use crate::repair::MAX_REPAIR_TIMEOUT;
use crate::schedule::TimerId;
use crate::{Context, KeyId, NodeId};

/// R8: once 3 holders have answered, a silent one delays the round by this much and a round trip.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_millis(40);
/// Exceeds the versions that a correct holder can have.
pub(super) const MAX_VIEW_VERSIONS: usize = 64;

/// A holder's answer to a query.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyView {
    /// The key.
    pub key_id: KeyId,
    /// Echoes the query.
    pub round: u64,
    /// The versions that the holder has durably.
    pub versions: VersionList,
    /// The settled version to which the key moved away from the holder.
    pub successor: Option<VersionId>,
    /// The records and certificates of the above that the query did not name as known.
    pub records: Vec<CertifiedRecord>,
    /// The known versions that the holder lacks although it has recovered the key (R6).
    pub denied: Vec<VersionId>,
    /// What it means if the holder lacks a creation.
    pub absence: Absence,
}

/// A [`KeyView`] without the claims that have no valid certificate.
#[derive(Default)]
pub(super) struct View {
    pub(super) versions: VersionList,
    pub(super) successor: Option<VersionId>,
    pub(super) denied: Box<[VersionId]>,
    pub(super) absence: Absence,
    /// Whether this is an answer to the current round.
    pub(super) is_fresh: bool,
}

impl View {
    pub(super) fn get_stage(&self, version: VersionId) -> Option<Stage> {
        self.versions.iter().find(|(other, _)| *other == version).map(|(_, stage)| *stage)
    }

    /// Returns the highest settled version that the holder has or has handed over to.
    pub(super) fn get_floor(&self) -> Option<VersionId> {
        self.versions
            .iter()
            .filter(|(_, stage)| *stage == Stage::Settled)
            .map(|(version, _)| *version)
            .max()
            .max(self.successor)
    }
}

/// A [`KeyView`] whose new `records` have had their certificates checked.
pub(crate) struct CheckedView {
    holder: NodeId,
    view: KeyView,
    records: Vec<CertifiedRecord>,
    /// T6: whether a failed check accuses nobody.
    is_unverifiable: bool,
    result: Result<(), RecordError>,
}

pub(super) struct Query {
    round: u64,
    pub(super) awaited: BTreeSet<NodeId>,
    stamp: RequestStamp,
    pub(super) timer: TimerId,
}

impl Task {
    /// Remembers a verified record, unless a stronger certificate is known.
    pub(super) fn insert_known_record(&mut self, certified: CertifiedRecord) {
        let known =
            self.records.entry(certified.record.compute_version_id()).or_insert_with(|| {
                self.has_new_record = true;
                certified.clone()
            });
        if certified.certificate.get_stage() > known.certificate.get_stage() {
            *known = certified;
        }
    }

    pub(super) fn insert_known_entry(&mut self, entry: &KeyEntry) {
        list_certified(entry).for_each(|certified| self.insert_known_record(certified));
    }
}

impl Reconciler {
    /// Returns the other holders of `key_id` in every active layout and in every known version.
    pub(super) fn list_possible_holders(
        &self,
        context: &Context,
        key_id: &KeyId,
    ) -> BTreeSet<NodeId> {
        let placed = context
            .cluster
            .get_active_layouts()
            .map(|placement| placement.select_holders(key_id.get_seed()));
        let known = self
            .tasks
            .get(key_id)
            .into_iter()
            .flat_map(|task| task.records.values().map(|known| known.record.holders));
        let former = self.tasks.get(key_id).into_iter().flat_map(|task| &task.former_holders);
        placed
            .chain(known)
            .flatten()
            .chain(former.copied())
            .chain(self.list_former_row_holders(context, key_id))
            .filter(|holder| *holder != context.id)
            .collect()
    }

    pub(super) fn query_holders(&mut self, context: &mut Context, key_id: KeyId) {
        // T7: a restored peer can list such a key. No answer would end the task.
        if is_foreign_destroyed_key(context, &key_id) {
            self.set_task_phase(context, key_id, Phase::Repairing);
            context.emit_event(Event::KeyStateChanged(key_id));
            return self.close_task(key_id);
        }
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        context
            .keys
            .get_latest(&key_id)
            .into_iter()
            .for_each(|entry| task.insert_known_entry(entry));
        let has_late_records = !task.late_records.is_empty();
        let late_records = std::mem::take(&mut task.late_records).into_values();
        late_records.for_each(|certified| task.insert_known_record(certified));
        task.views.iter_mut().for_each(|(_, view)| view.is_fresh = false);
        (task.has_new_record, task.queried_state_tag) = (false, context.gossip.get_tag());
        let known: VersionList = task
            .records
            .iter()
            .map(|(version, known)| (*version, known.certificate.get_stage()))
            .collect();
        if has_late_records {
            self.record_certified_gap(context, key_id);
        }
        self.round_count += 1;
        let round = self.round_count;
        let awaited: BTreeSet<_> = self
            .list_possible_holders(context, &key_id)
            .into_iter()
            .filter(|holder| context.is_reachable(*holder))
            .collect();
        for holder in &awaited {
            context.send_message(
                *holder,
                ReconcileMessage::Query { key_id, round, known: known.clone() },
            );
        }
        let timeout = compute_query_timeout(context, &awaited);
        let timer = context.start_timer(timeout, RecoveryTimer::QueryTimeout(key_id));
        let query = Query { round, awaited, stamp: self.traffic.stamp_request(context), timer };
        self.set_task_phase(context, key_id, Phase::Querying(query));
    }

    pub(super) fn answer_query(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        key_id: KeyId,
        round: u64,
        known: &VersionList,
    ) {
        // T7: a view would deny the shares that the certificate has only suspended.
        if let Some(certificate) = context.keys.erased.find_in_force(&key_id).cloned() {
            return context.send_message(sender, ErasureMessage::Certificates(vec![certificate]));
        }
        // K4: a replacement inherits the certificate of an erasure that preceded its cancellation.
        if let Some(certificate) = context.find_sole_certificate(&key_id).cloned() {
            context.send_message(sender, ErasureMessage::Certificates(vec![certificate]));
        }
        let entry = context.keys.get_entry(&key_id).cloned().unwrap_or_default();
        // V1, R7: a share in a view can authorize an erasure. An invalid one will stop this node.
        if entry.finish_checks().is_err() {
            return;
        }
        // A record has the key's chain code, from which all its addresses follow.
        // X3: a holder in a lifted layout must learn of the restored version that replaces its own.
        let floor_layout = entry.get_floor().map(|floor| floor.layout);
        let lifted = context.cluster.get_lifted_layouts();
        let layouts = (context.cluster.get_active_layouts())
            .chain(context.cluster.get_retired_layouts())
            .chain(lifted.filter(|layout| Some(layout.get_id()) < floor_layout));
        let is_holder = (list_certified(&entry).map(|certified| certified.record.holders))
            .chain(layouts.map(|placement| placement.select_holders(key_id.get_seed())))
            .any(|holders| holders.contains(&sender));
        if !is_holder && list_certified(&entry).next().is_some() {
            return;
        }
        // V1: a holder in a retired layout lists nothing, so only its query shows the certificate.
        let mut released = context.keys.released.get(&key_id).into_iter().flatten();
        if released.any(|held| known.contains(&(held.id, Stage::Settled))) {
            self.check_key_for(context, sender, key_id);
            self.add_former_holder(context, sender, key_id);
        }
        let is_known = |certified: &CertifiedRecord| {
            let version = certified.record.compute_version_id();
            known.iter().any(|(other, stage)| {
                *other == version && *stage >= certified.certificate.get_stage()
            })
        };
        // R6: only a holder that has itself recovered the key since it started can deny a version.
        let has_recovered = (self.tasks.get(&key_id).map(|task| task.was_recovered))
            .or_else(|| Some(self.suspensions.find_key(&key_id)?.was_recovered))
            .unwrap_or_else(|| self.has_heard_holders(context, &key_id));
        let is_lacking = |version: &VersionId| {
            [Some(&entry), context.keys.get_latest(&key_id)]
                .into_iter()
                .flatten()
                .all(|entry| entry.find_version(&version.digest).is_none())
        };
        let view = KeyView {
            key_id,
            round,
            versions: entry
                .versions
                .iter()
                .map(|version| (version.id, version.get_stage()))
                .collect(),
            successor: entry
                .successor
                .as_ref()
                .map(|successor| successor.record.compute_version_id()),
            records: list_certified(&entry).filter(|certified| !is_known(certified)).collect(),
            denied: known
                .iter()
                .map(|(version, _)| *version)
                .filter(|version| has_recovered && is_lacking(version))
                .collect(),
            absence: self.assess_absence(context, &key_id),
        };
        context.send_message(sender, ReconcileMessage::View(view));
    }

    pub(super) fn handle_view(&mut self, context: &mut Context, holder: NodeId, mut view: KeyView) {
        let key_id = view.key_id;
        let longest = view.versions.len().max(view.records.len());
        let is_awaited =
            |query: &Query| query.round == view.round && query.awaited.contains(&holder);
        let query = self.find_query(&key_id).filter(|query| is_awaited(query));
        let Some(&mut Query { stamp, .. }) = query.filter(|_| longest <= MAX_VIEW_VERSIONS) else {
            return self.traffic.record_arrival(context, holder);
        };
        self.traffic.record_answer(context, (holder, stamp), &view, Duration::ZERO);
        let mut records = std::mem::take(&mut view.records);
        records.retain(|certified| certified.record.key_id == key_id);
        if records.is_empty() {
            return self.accept_view(context, holder, view, records);
        }
        // Holders normally send the same certificate, and the first answer has already proved it.
        let known: Vec<_> = self
            .tasks
            .get(&key_id)
            .into_iter()
            .flat_map(|task| task.records.values().cloned())
            .collect();
        records.retain(|certified| !known.contains(certified));
        let is_unverifiable =
            records.iter().any(|certified| certified.may_name_missing_change(&context.cluster));
        let checks: Vec<_> =
            records.iter().map(|certified| context.prepare_certificate_check(certified)).collect();
        context.start_peer_job(holder, move || {
            let result = (checks.into_iter())
                .try_for_each(|check| check.and_then(CertificateCheck::verify_signatures));
            RecoveryResult::View(CheckedView { holder, view, records, is_unverifiable, result })
        });
    }

    pub(super) fn handle_checked_view(&mut self, context: &mut Context, checked: CheckedView) {
        let CheckedView { holder, view, records, is_unverifiable, result } = checked;
        match result {
            Ok(()) => self.accept_view(context, holder, view, records),
            Err(_) if is_unverifiable => {}
            Err(error) => context.report_misbehavior(holder, error),
        }
    }

    fn accept_view(
        &mut self,
        context: &mut Context,
        holder: NodeId,
        view: KeyView,
        records: Vec<CertifiedRecord>,
    ) {
        let KeyView { key_id, round, mut versions, successor, denied, absence, .. } = view;
        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        let query = match &mut task.phase {
            Phase::Querying(query) if query.round == round => query,
            // P6: every later answer would otherwise need the same slow job.
            _ => {
                return task.late_records.extend(records.into_iter().map(|certified| {
                    let version = certified.record.compute_version_id();
                    ((version, certified.certificate.get_stage()), certified)
                }));
            }
        };
        if !query.awaited.remove(&holder) {
            return;
        }
        let (timer, awaited) = (query.timer, query.awaited.clone());
        records.into_iter().for_each(|certified| task.insert_known_record(certified));
        let is_proved = |version: &VersionId, stage: Stage| {
            task.records.get(version).is_some_and(|known| known.certificate.get_stage() >= stage)
        };
        versions.retain(|(version, stage)| *stage == Stage::Prepared || is_proved(version, *stage));
        let successor = successor.filter(|version| is_proved(version, Stage::Settled));
        // S6: the known versions are those of all holders together, so no constant bounds them.
        let denied = task.records.keys().copied().filter(|id| denied.contains(id)).collect();
        versions.shrink_to_fit();
        let view = View { versions, successor, denied, absence, is_fresh: true };
        task.views.insert(holder, view);
        let fresh_count = task.views.values().filter(|view| view.is_fresh).count();
        if !task.records.is_empty() {
            self.confirm_task(key_id);
            self.record_certified_gap(context, key_id);
        }
        if awaited.is_empty() {
            self.end_query(context, key_id);
        } else if fresh_count >= THRESHOLD && awaited.len() == 1 {
            context.cancel_timer(timer);
            let round_trip = awaited
                .iter()
                .filter_map(|holder| context.links.get_round_trip(*holder))
                .max()
                .unwrap_or(ANSWER_TIMEOUT / 4);
            // A round that is repeated needs the last holder's answer, so it waits longer.
            let round_count = self.tasks.get(&key_id).map_or(1, |task| task.round_count);
            let max_timeout = if round_count > 1 {
                compute_query_timeout(context, &awaited)
            } else {
                ANSWER_TIMEOUT
            };
            let timer = context.start_timer(
                ((LAST_ANSWER_TIMEOUT + round_trip) * round_count).min(max_timeout),
                RecoveryTimer::QueryTimeout(key_id),
            );
            if let Some(query) = self.find_query(&key_id) {
                query.timer = timer;
            }
        }
    }

    /// R8: a settle certificate of a missing version ends a refutation at once, not with its round.
    fn record_certified_gap(&mut self, context: &Context, key_id: KeyId) {
        let entry = context.keys.get_entry(&key_id);
        self.update_task(key_id, |task| {
            let mut records = task.records.iter();
            let settled =
                records.rfind(|(_, known)| known.certificate.get_stage() == Stage::Settled);
            if let Some((&version, known)) = settled
                && known.record.holders.contains(&context.id)
                && entry.is_none_or(|entry| entry.find_version(&version.digest).is_none())
            {
                (task.is_settled, task.has_verified_gap) = (true, true);
                task.has_shown_versions = false;
                // K4: these states delay no recovery, and the row of a known version changes no state.
                if matches!(task.state, KeyState::Recovered | KeyState::Uncompared)
                    && Some(version) > entry.and_then(|entry| entry.get_floor())
                {
                    task.state = KeyState::Pending;
                }
            }
        });
    }

    fn find_query(&mut self, key_id: &KeyId) -> Option<&mut Query> {
        match &mut self.tasks.get_mut(key_id)?.phase {
            Phase::Querying(query) => Some(query),
            _ => None,
        }
    }

    /// R11: the query continues while the answers that it needs are behind earlier ones.
    pub(super) fn handle_query_timeout(&mut self, context: &mut Context, key_id: KeyId) {
        if let Some(Phase::Querying(query)) =
            self.tasks.get_mut(&key_id).map(|task| &mut task.phase)
            && query.awaited.len() > 1
        {
            let is_overdue = |holder: &NodeId| {
                self.traffic.is_overdue(context, *holder, query.stamp, ANSWER_TIMEOUT)
            };
            if !query.awaited.iter().all(is_overdue) {
                query.timer =
                    context.start_timer(ANSWER_TIMEOUT / 4, RecoveryTimer::QueryTimeout(key_id));
                return;
            }
            self.traffic.record_timeout(context, query.stamp);
        }
        self.end_query(context, key_id);
    }

    fn end_query(&mut self, context: &mut Context, key_id: KeyId) {
        self.set_task_phase(context, key_id, Phase::Repairing);
        self.refute_listings(context, key_id);
        // A version that the query has shown to be superseded stops counting before it is erased.
        context.emit_event(Event::KeyStateChanged(key_id));
        self.advance_task(context, key_id);
    }
}

/// R11: returns the time within which all of `holders` should answer, also over distant links.
fn compute_query_timeout(context: &Context, holders: &BTreeSet<NodeId>) -> Duration {
    let timeouts = holders.iter().map(|holder| {
        let round_trip = context.links.get_round_trip(*holder).unwrap_or_default();
        (round_trip * 3 / 2).clamp(ANSWER_TIMEOUT, MAX_REPAIR_TIMEOUT)
    });
    timeouts.max().unwrap_or_default()
}

/// Returns the records of `entry` that have a certificate, its forwarding record included.
fn list_certified(entry: &KeyEntry) -> impl Iterator<Item = CertifiedRecord> {
    entry.versions.iter().filter_map(HeldVersion::to_certified).chain(entry.successor.clone())
}
