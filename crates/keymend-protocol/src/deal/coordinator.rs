//! The coordinator of a dealing: it chooses the plan and collects the prepare certificate.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, Quorum, THRESHOLD};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::check::{check_seed_history, create_version_conflict};
use super::plan::get_creation_seed;
use super::seed::{SeedVotes, check_seed_of_erased_key, get_key_range};
use super::{DealMessage, Plan, Purpose, Reason, Resharing};
use crate::api::{ErrorCode, Operation, Request, RequestError, Requirement, WaitList, WaitReason};
use crate::cluster::Holders;
use crate::event::{Event, ResharingSource};
use crate::flow::RequestStamp;
use crate::key::{
    Certificate, CertifiedRecord, Claim, Endorsement, HeldVersion, KeyRecord, Stage, find_index,
};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::route::Requester;
use crate::schedule::Timer;
use crate::settle::Waiters;
use crate::{Context, DealingId, KeyId, NodeId, health};

pub(super) struct DealingCoordination {
    plan: Arc<Plan>,
    recipients: Holders,
    /// The dealers, the recipients and the voters on the seed, all of which must take part.
    participants: BTreeSet<NodeId>,
    record: Option<Arc<KeyRecord>>,
    endorsements: [Option<Endorsement>; HOLDER_COUNT],
    requester: Option<Requester>,
    stamp: RequestStamp,
}

impl DealingCoordination {
    pub(super) fn collect_wait(&self, waits: &mut WaitList) {
        let votes = self.recipients.into_iter().zip(&self.endorsements);
        let awaited = votes.filter_map(|(holder, vote)| vote.is_none().then_some(holder));
        waits.add_waiters(WaitReason::PrepareVotes, 1, awaited);
    }
}

impl Lifecycle {
    /// Creates or refreshes a key for an authorized request. This node is one of its holders.
    pub(crate) fn coordinate_dealing(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        request: Request,
    ) {
        self.queue_dealing(context, (requester, request));
        self.start_waiting_dealings(context, reconciler);
    }

    fn queue_dealing(&mut self, context: &mut Context, call: (Requester, Request)) {
        self.dealings.waiting.push_request(context, 2 * context.limits.queued_dealings, call);
    }

    /// Counts the dealings that can start before `limit` sessions are open.
    fn count_free_slots(&self, limit: usize) -> usize {
        limit.saturating_sub(self.dealings.coordinated.len() + self.settlements.count_sessions())
    }

    /// R11: counts the dealings that the measured window admits, if it has at least `min_size`.
    ///
    /// A dealing that a later one has overtaken waits for one of its own holders, and does not count.
    fn count_admitted_dealings(&self, context: &Context, min_size: usize) -> usize {
        let window = &self.dealings.window;
        let stamps = self.dealings.coordinated.values().map(|coordination| coordination.stamp);
        let queued = (stamps.chain(self.settlements.list_dealing_stamps()))
            .filter_map(|stamp| window.progress.find_last_advance(stamp));
        window.get_size(context.get_now()).max(min_size).saturating_sub(queued.count())
    }

    /// Returns whether the window has room for a dealing that no client waits for.
    pub(crate) fn has_spare_dealing_capacity(&self, context: &Context) -> bool {
        self.count_free_slots(context.limits.dealing_window.div_ceil(2)) > 0
    }

    /// Counts the moves that can start.
    pub(crate) fn count_spare_slots(&self, context: &Context) -> usize {
        let free_count = self.count_free_slots(context.limits.dealing_window.div_ceil(2));
        free_count.min(self.count_admitted_dealings(context, 0))
    }

    pub(crate) fn start_waiting_dealings(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
    ) {
        while !self.dealings.waiting.is_empty()
            && self.count_free_slots(context.limits.dealing_window) > 0
            && self.count_admitted_dealings(context, super::MIN_REQUEST_WINDOW) > 0
            && let Some((requester, request)) = self.dealings.waiting.pop_request(context)
        {
            let result = match request.item.operation {
                Operation::ImportKey(ref arguments) => {
                    self.start_import(context, reconciler, requester, (&request, arguments))
                }
                Operation::RefreshKey(key_id) => {
                    self.start_refresh(context, reconciler, requester, request, key_id)
                }
                _ => self.start_creation(context, reconciler, requester, request),
            };
            if let Err(error) = result {
                context.send_response(requester, Err(error));
            }
        }
        // S6: a creation that ends after its caller has given up leaves a key that nobody knows.
        let max_duration = self.dealings.timeout.get();
        self.dealings.waiting.expire_requests(context, max_duration, Timer::WaitingDealings);
    }

    fn start_creation(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        request: Request,
    ) -> Result<(), RequestError> {
        let seed = get_creation_seed(&request);
        check_seed_history(context, seed)?;
        let Some(key_id) = context.keys.find_by_seed(seed, None) else {
            check_seed_of_erased_key(context, reconciler, seed)?;
            return self.start_dealing(context, Purpose::Create(request.into()), Some(requester));
        };
        self.release_creation(context, reconciler, key_id)?;
        let entries = context.keys.get_entries().range(get_key_range(seed));
        if entries.filter(|(_, entry)| entry.get_floor().is_some()).count() > 1 {
            let message =
                format!("request_id {} has created several keys", request.item.request_id);
            return Err(RequestError::new(ErrorCode::CreationConflict, message));
        }
        // L2: a retry returns the same key, confirmed again by its current holders.
        let entry = context.keys.get_latest(&key_id).cloned().unwrap_or_default();
        let (record, certificate) =
            match (entry.get_settled().or(entry.versions.last()), &entry.successor) {
                (Some(version), None) => (version.record.clone(), version.certificate.clone()),
                (_, successor) => successor
                    .clone()
                    .map(|moved| (moved.record, Some(moved.certificate)))
                    .ok_or_else(|| create_version_conflict("the key is being erased"))?,
            };
        if !request.is_answered_by(&record) {
            let message = match &request.item.operation {
                Operation::CreateNamedKey { name, .. } => {
                    format!("the key {name} has another scheme")
                }
                _ => format!(
                    "request_id {} was used with another namespace or scheme",
                    request.item.request_id
                ),
            };
            if context.keys.get_entry(&key_id).is_some_and(|durable| {
                durable.get_committed().next().is_some() || durable.successor.is_some()
            }) {
                return Err(RequestError::new(ErrorCode::CreationConflict, message));
            }
            // L2: the other creation can still be dropped, so the conflict is not final.
            self.settle_version(context, reconciler, record, None, Waiters::default());
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        self.settle_version(
            context,
            reconciler,
            record,
            certificate,
            Waiters::from_requester(Some(requester)),
        );
        Ok(())
    }

    fn start_refresh(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        request: Request,
        key_id: KeyId,
    ) -> Result<(), RequestError> {
        let entry = context.keys.get_entry(&key_id).cloned().unwrap_or_default();
        // Concurrent dealings of one key invalidate each other, so each holder runs one at a time.
        if self.is_dealing_key(&key_id)
            || self.settlements.find_highest(&key_id) > entry.get_floor()
        {
            let deferred = self.dealings.deferred.entry(key_id).or_default();
            if deferred.len() >= context.limits.deferred_refreshes_per_key {
                let message = format!("key_id {key_id} has {} refreshes queued", deferred.len());
                return Err(RequestError::new(ErrorCode::Overloaded, message));
            }
            deferred.push((requester, request));
            return Ok(());
        }
        let origin = request.derive_seed();
        let parent = entry
            .get_settled()
            .and_then(HeldVersion::to_certified)
            .ok_or_else(|| create_version_conflict("the key has moved"))?;
        let highest = entry
            .get_committed()
            .next()
            .and_then(HeldVersion::to_certified)
            .unwrap_or_else(|| parent.clone());
        // T4: a repeated request finishes the version that it caused, and deals no other.
        let is_repeated = self.has_refreshed(Some(&parent.record), origin);
        let is_unfinished = !is_repeated
            && highest.record.origin == origin
            && highest.record.number > 1
            && reconciler.can_settle(context, &key_id, &highest);
        if is_repeated || is_unfinished {
            // V2: this node's own settle certificate does not show that 3 holders have stored one.
            let CertifiedRecord { record, certificate } =
                if is_repeated { parent } else { highest };
            self.settle_version(
                context,
                reconciler,
                record,
                Some(certificate),
                Waiters::from_requester(Some(requester)),
            );
        } else {
            let candidates =
                health::list_holders(context, reconciler, &parent.record, Requirement::Signing)
                    .collect();
            let reason = Reason::Refresh(request.into());
            let source = ResharingSource { parent, highest, candidates };
            let purpose = plan_resharing(context, reconciler, source, reason)?;
            return self.start_dealing(context, purpose, Some(requester));
        }
        Ok(())
    }

    /// Deals from `source` to the holders in the newest layout, although no client waits for it.
    pub(crate) fn start_resharing(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        source: ResharingSource,
        reason: Reason,
    ) -> Result<(), RequestError> {
        let purpose = plan_resharing(context, reconciler, source, reason)?;
        self.start_dealing(context, purpose, None)
    }

    pub(crate) fn start_move(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        source: ResharingSource,
    ) {
        let key_id = source.parent.record.key_id;
        let result = self.start_resharing(context, reconciler, source, Reason::Move);
        // V4: the next pass tries again. The other holders may already have moved the key.
        if result.is_err() {
            context.emit_event(Event::KeySuspected { sender: context.id, key_id });
        }
    }

    /// Returns whether this node is coordinating a dealing or settlement of `key_id`.
    pub(crate) fn is_advancing_key(&self, key_id: &KeyId) -> bool {
        self.settlements.find_highest(key_id).is_some() || self.is_dealing_key(key_id)
    }

    fn is_dealing_key(&self, key_id: &KeyId) -> bool {
        self.dealings.coordinated.values().any(|other| other.plan.get_key_id() == Some(*key_id))
    }

    pub(super) fn start_dealing(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        requester: Option<Requester>,
    ) -> Result<(), RequestError> {
        let newest = context.cluster.get_newest_layout().ok_or_else(|| {
            RequestError::new(ErrorCode::Unavailable, "the cluster has no layout")
        })?;
        // V7: the recipients would refuse the time of a wrong clock.
        let time_ms = context.time.unix_ms.saturating_sub_signed(context.clock_offset_ms);
        let attempt = context.rng.random();
        let plan = Arc::new(Plan { attempt, layout: newest.get_id(), time_ms, purpose });
        let recipients = newest.select_holders(plan.get_seed());
        let mut participants: BTreeSet<_> =
            plan.get_dealers(&recipients).into_iter().chain(recipients).collect();
        let voters = match plan.needs_seed_votes() {
            true => {
                SeedVotes::new(&context.cluster, plan.get_seed(), &recipients).list_awaited_voters()
            }
            false => Vec::new(),
        };
        participants.extend(&voters);
        // V4
        context.check_reachable(participants.iter().copied())?;
        context.check_stores(recipients)?;
        for participant in participants.iter().filter(|node_id| !voters.contains(node_id)) {
            context.send_message(*participant, DealMessage::Start(plan.clone()));
        }
        let dealing_id = plan.compute_id(context.id);
        let (endorsements, stamp) =
            ([None; HOLDER_COUNT], self.dealings.window.stamp_request(context.get_now()));
        let coordination = DealingCoordination {
            plan,
            recipients,
            participants,
            record: None,
            endorsements,
            requester,
            stamp,
        };
        self.dealings.coordinated.insert(dealing_id, coordination);
        Ok(())
    }

    /// Counts a recipient's signature of the prepare claim.
    pub(super) fn count_dealing_vote(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        dealing_id: DealingId,
        record: Arc<KeyRecord>,
        endorsement: Endorsement,
    ) {
        let Some(coordination) = self.dealings.coordinated.get_mut(&dealing_id) else { return };
        let Some(index) = find_index(&coordination.recipients, sender) else { return };
        if *coordination.record.get_or_insert_with(|| record.clone()) != record {
            return self.fail_dealing(
                context,
                dealing_id,
                create_version_conflict("the recipients computed different records"),
            );
        }
        coordination.endorsements[index.to_offset()] = Some(endorsement);
        if let Some(certificate) = Certificate::assemble(Claim::Prepare, &coordination.endorsements)
            && let Some(DealingCoordination {
                plan, record: Some(record), requester, stamp, ..
            }) = self.dealings.coordinated.remove(&dealing_id)
        {
            self.dealings.timeout.record_sample(context.get_now() - stamp.sent_at);
            let mut waiters = Waiters::from_requester(requester);
            waiters.dealing_stamp = Some(stamp);
            if let Purpose::Reshare(resharing) = &plan.purpose {
                waiters.departing_holders.extend(
                    resharing
                        .parent
                        .record
                        .holders
                        .iter()
                        .filter(|holder| !record.holders.contains(holder)),
                );
            }
            self.settle_version(context, reconciler, record, Some(certificate.into()), waiters);
        }
    }

    pub(super) fn handle_dealing_refusal(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        dealing_id: DealingId,
        mut error: RequestError,
    ) {
        let Some(coordination) = self.dealings.coordinated.get(&dealing_id) else { return };
        if coordination.participants.contains(&sender) {
            // L2: the other creation may be a confirmed key, and only a node that has it can tell.
            let (plan, seed) = (coordination.plan.clone(), coordination.plan.get_seed());
            if let Purpose::Create(request) = &plan.purpose
                && error.code == ErrorCode::CreationConflict
                && context.keys.find_by_seed(seed, None).is_none()
                && !self.may_prepare_creation(seed, sender)
                && let Some(coordination) = self.dealings.coordinated.get_mut(&dealing_id)
                && let Some(requester) = coordination.requester.take()
            {
                let request = Box::new(Request::clone(request));
                context.emit_event(Event::RequestUnserved { requester, request });
            }
            // This node accepted the request, so a participant's objection is never final.
            if !error.code.is_retryable() {
                error.code = ErrorCode::Unavailable;
            }
            let is_conflict = error.code == ErrorCode::VersionConflict;
            self.fail_dealing(context, dealing_id, error);
            // V7: a recipient at its limit of versions refuses every dealing until one of them settles.
            if let Purpose::Reshare(Resharing {
                parent,
                reason: Reason::Supersede,
                highest: Some(_),
                ..
            }) = &plan.purpose
                && is_conflict
                && parent.certificate.get_stage() == Stage::Committed
                && reconciler.can_settle(context, &parent.record.key_id, parent)
            {
                let CertifiedRecord { record, certificate } = parent.clone();
                self.settle_version(
                    context,
                    reconciler,
                    record,
                    Some(certificate),
                    Waiters::default(),
                );
            }
        }
    }

    pub(super) fn expire_coordinations(&mut self, context: &mut Context) {
        let (now, timeout) = (context.get_now(), self.dealings.timeout.get());
        let is_late =
            |coordination: &DealingCoordination| now - coordination.stamp.sent_at > timeout;
        let late = self.dealings.coordinated.values().filter(|coordination| is_late(coordination));
        if let Some(stamp) = late.map(|late| late.stamp).max_by_key(|stamp| stamp.sent_at) {
            self.dealings.window.record_timeout(now, stamp);
            self.dealings.timeout.record_timeout();
        }
        let find_error = |(dealing_id, coordination): (&DealingId, &DealingCoordination)| {
            let timed_out = || {
                RequestError::new(
                    ErrorCode::Unavailable,
                    format!("the dealing did not finish within {} ms", timeout.as_millis()),
                )
            };
            let error = context
                .check_reachable(coordination.participants.iter().copied())
                .and_then(|()| context.check_stores(coordination.recipients))
                .err();
            Some((*dealing_id, error.or_else(|| is_late(coordination).then(timed_out))?))
        };
        for (dealing_id, error) in
            self.dealings.coordinated.iter().filter_map(find_error).collect::<Vec<_>>()
        {
            self.fail_dealing(context, dealing_id, error);
        }
    }

    /// There is no abort message (V3): the participants time out, and a prepared share is harmless.
    fn fail_dealing(&mut self, context: &mut Context, dealing_id: DealingId, error: RequestError) {
        let Some(coordination) = self.dealings.coordinated.remove(&dealing_id) else { return };
        if let Some(requester) = coordination.requester {
            context.send_response(requester, Err(error));
        }
        let key_id = coordination.plan.get_key_id();
        if let Some(key_id) = key_id {
            context.emit_event(Event::KeySuspected { sender: context.id, key_id });
        }
        self.resume_waiting_dealings(context, key_id);
    }

    /// Lets the waiting requests use the slot of a dealing or a settlement of `key_id` that has ended.
    pub(crate) fn resume_waiting_dealings(&mut self, context: &mut Context, key_id: Option<KeyId>) {
        let deferred = key_id.and_then(|key_id| self.dealings.deferred.remove(&key_id));
        for refresh in deferred.into_iter().flatten() {
            self.queue_dealing(context, refresh);
        }
        // A timer, because `start_waiting_dealings` can be among the callers.
        if !self.dealings.waiting.is_empty() {
            context.start_timer(Duration::ZERO, Timer::WaitingDealings);
        }
    }

    /// Collects the waits of the dealings and settlements of `key_id` that this node coordinates.
    pub(crate) fn collect_key_waits(&self, key_id: KeyId, waits: &mut WaitList) {
        for coordination in self.dealings.coordinated.values() {
            if coordination.plan.get_key_id() == Some(key_id) {
                coordination.collect_wait(waits);
            }
        }
        self.settlements.collect_waits(Some(key_id), waits);
    }
}

/// Selects 3 dealers of `parent` among `candidates`.
fn plan_resharing(
    context: &mut Context,
    reconciler: &Reconciler,
    ResharingSource { parent, highest, candidates }: ResharingSource,
    reason: Reason,
) -> Result<Purpose, RequestError> {
    let is_available = |quorum: &Quorum| {
        parent.record.get_members(*quorum).iter().all(|dealer| candidates.contains(dealer))
    };
    let dealers =
        Quorum::ALL.into_iter().filter(is_available).choose(&mut context.rng).ok_or_else(|| {
            RequestError::new(
                ErrorCode::Unavailable,
                format!(
                    "key_id {} has fewer than {THRESHOLD} available dealers",
                    parent.record.key_id
                ),
            )
        })?;
    // K6: a wrong clock can have dated the version that the holders have lost.
    let time_ms = context.time.unix_ms.saturating_sub_signed(context.clock_offset_ms);
    let newest = context.cluster.get_newest_layout().map(|placement| placement.get_id());
    let row_number = match reconciler.find_row(&parent.record.key_id).map(|row| row.rank) {
        Some((layout, number))
            if Some(layout) == newest && number >= time_ms && number > highest.record.number =>
        {
            number
        }
        _ => 0,
    };
    let highest = (highest.record != parent.record).then_some(highest);
    let known_refreshes = reconciler.list_known_refreshes(context, &parent.record.key_id);
    Ok(Purpose::Reshare(Resharing {
        parent,
        dealers,
        highest,
        row_number,
        known_refreshes,
        reason,
    }))
}
