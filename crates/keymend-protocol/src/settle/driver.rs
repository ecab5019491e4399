//! The node that collects the holders' answers in each round.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::HOLDER_COUNT;

use super::decide::{StoreOutcome, decide_store_outcome, has_common_rival};
use super::holder::get_settle_claim;
use super::{Acknowledgement, SettleMessage, Step};
use crate::api::{ErrorCode, RequestError, WaitList, WaitReason};
use crate::catalog::SettledRequest;
use crate::event::Event;
use crate::flow::RequestStamp;
use crate::key::{
    Certificate, CertificateCheck, CertifiedRecord, Claim, Endorsement, KeyEntry, KeyRecord, Stage,
    VersionId,
};
use crate::lifecycle::{Lifecycle, LifecycleResult};
use crate::reconcile::ReconcileMessage;
use crate::reconcile::{Reconciler, Release};
use crate::route::Requester;
use crate::{Context, Instant, KeyId, NodeId, Priority, RecordDigest, health};

/// Who is told when a version has settled.
#[derive(Default)]
pub(crate) struct Waiters {
    requesters: Vec<Requester>,
    /// Holders of the previous version that do not hold this one.
    pub(crate) departing_holders: Vec<NodeId>,
    /// The start of the dealing, if the version was dealt just now, as opposed to resumed.
    pub(crate) dealing_stamp: Option<RequestStamp>,
}

impl Waiters {
    pub(crate) fn from_requester(requester: Option<Requester>) -> Self {
        Self { requesters: requester.into_iter().collect(), ..Self::default() }
    }
}

pub(super) struct Settlement {
    record: Arc<KeyRecord>,
    round: Round,
    round_started_at: Instant,
    endorsements: [Option<Endorsement>; HOLDER_COUNT],
    acknowledgements: [Option<Acknowledgement>; HOLDER_COUNT],
    /// V7: the higher versions that each holder would drop if it confirmed this one.
    rivals: [Vec<RecordDigest>; HOLDER_COUNT],
    waiters: Waiters,
}

/// What the driver has asked of the holders.
enum Round {
    Prepare,
    /// They store a prepare certificate, or a settle certificate of an earlier settlement.
    Store(Arc<Certificate>),
    Confirm([Acknowledgement; HOLDER_COUNT]),
    /// They store the settle certificate that this settlement has assembled. 3 answers suffice.
    Last(Arc<Certificate>),
}

impl Round {
    fn is_last(&self) -> bool {
        matches!(self, Self::Last(_))
    }

    fn to_step(&self) -> Step {
        match self {
            Self::Prepare => Step::Prepare,
            Self::Store(certificate) | Self::Last(certificate) => Step::Store(certificate.clone()),
            Self::Confirm(acknowledgements) => Step::Confirm(*acknowledgements),
        }
    }

    fn get_requested_claim(&self) -> Option<Claim> {
        match self {
            Self::Prepare => Some(Claim::Prepare),
            Self::Confirm(acknowledgements) => Some(get_settle_claim(acknowledgements)),
            Self::Store(_) | Self::Last(_) => None,
        }
    }
}

impl Settlement {
    /// Returns the holders that have not answered in the current round.
    fn list_awaited(&self) -> impl Iterator<Item = NodeId> {
        let is_awaited = |offset: &usize| {
            self.endorsements[*offset].is_none() && self.acknowledgements[*offset].is_none()
        };
        (0..HOLDER_COUNT).filter(is_awaited).map(|offset| self.record.holders[offset])
    }

    pub(super) fn collect_wait(&self, waits: &mut WaitList) {
        let reason = match self.round {
            Round::Prepare => WaitReason::PrepareVotes,
            Round::Store(_) | Round::Last(_) => WaitReason::StoreAcknowledgements,
            Round::Confirm(_) => WaitReason::ConfirmVotes,
        };
        waits.add_waiters(reason, 1, self.list_awaited());
    }
}

impl super::Settlements {
    pub(crate) fn list_dealing_stamps(&self) -> impl Iterator<Item = RequestStamp> {
        self.driven.values().filter_map(|settlement| settlement.waiters.dealing_stamp)
    }
}

impl Lifecycle {
    /// Drives `record` forward from `certificate`, until 3 holders store a new settle certificate.
    pub(crate) fn settle_version(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        record: Arc<KeyRecord>,
        certificate: Option<Arc<Certificate>>,
        waiters: Waiters,
    ) {
        let id = (record.key_id, record.compute_version_id());
        if let Some(settlement) = self.settlements.driven.get_mut(&id) {
            if settlement.waiters.requesters.len() < context.limits.waiters_per_settlement {
                return settlement.waiters.requesters.extend(waiters.requesters);
            }
            let error = RequestError::new(
                ErrorCode::Overloaded,
                format!(
                    "{} copies of this request are in progress",
                    context.limits.waiters_per_settlement
                ),
            );
            return waiters
                .requesters
                .into_iter()
                .for_each(|requester| context.send_response(requester, Err(error.clone())));
        }
        let reachability = context.check_reachable(record.holders);
        let (endorsements, acknowledgements) = Default::default();
        let settlement = Settlement {
            record,
            round: Round::Prepare,
            round_started_at: context.get_now(),
            endorsements,
            acknowledgements,
            rivals: Default::default(),
            waiters,
        };
        self.settlements.driven.insert(id, settlement);
        match reachability {
            Ok(()) => {
                self.start_round(context, id, certificate.map_or(Round::Prepare, Round::Store))
            }
            Err(error) => self.finish_settlement(context, reconciler, id, Err(error)),
        }
    }

    pub(super) fn count_settlement_vote(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        key_id: KeyId,
        version: VersionId,
        answer: Step,
    ) {
        let id = (key_id, version);
        let Some(settlement) = self.settlements.driven.get_mut(&id) else { return };
        let Some(offset) = settlement.record.find_index(sender).map(|index| index.to_offset())
        else {
            return;
        };
        let answer = match answer {
            Step::Contested(acknowledgement, rivals) => {
                settlement.rivals[offset] = rivals;
                Step::Stored(Stage::Committed, acknowledgement)
            }
            answer => answer,
        };
        match (&settlement.round, answer) {
            (
                Round::Store(certificate) | Round::Last(certificate),
                Step::Stored(stage, acknowledgement),
            ) if stage == certificate.get_stage() => {
                settlement.acknowledgements[offset] = Some(acknowledgement);
                let is_contested = settlement.waiters.dealing_stamp.is_some()
                    && has_common_rival(&settlement.rivals);
                match decide_store_outcome(
                    &settlement.acknowledgements,
                    settlement.round.is_last(),
                    is_contested,
                ) {
                    StoreOutcome::Wait => {}
                    StoreOutcome::Report => {
                        let (record, certificate) =
                            (settlement.record.clone(), certificate.clone());
                        self.confirm_settlement(
                            context,
                            reconciler,
                            id,
                            CertifiedRecord { record, certificate },
                        );
                    }
                    StoreOutcome::Abort => {
                        let message =
                            format!("a concurrent dealing replaces version {}", version.number);
                        let error = RequestError::new(ErrorCode::VersionConflict, message);
                        self.finish_settlement(context, reconciler, id, Err(error));
                    }
                    StoreOutcome::Confirm(all) => {
                        self.start_round(context, id, Round::Confirm(all))
                    }
                }
            }
            (round, Step::Endorsed(claim, endorsement))
                if round.get_requested_claim() == Some(claim) =>
            {
                settlement.endorsements[offset] = Some(endorsement);
                if let Some(certificate) = Certificate::assemble(claim, &settlement.endorsements) {
                    let round = match claim {
                        Claim::Prepare => Round::Store(certificate.into()),
                        Claim::Settle(_) => Round::Last(certificate.into()),
                    };
                    self.start_round(context, id, round);
                }
            }
            // The last round needs only 3 holders.
            (round, Step::Refused(error)) if !settlement.round.is_last() => {
                let is_unprepared =
                    matches!(round, Round::Prepare) && error.code == ErrorCode::VersionConflict;
                let mut code =
                    if error.code.is_retryable() { error.code } else { ErrorCode::Unavailable };
                // After a restored backup, this node may not know yet that the creation has settled.
                if version.number == 1 && reconciler.is_recovery_complete(context) {
                    // Another attempt of an import has the same key ID.
                    let is_final = !settlement.record.descriptor.is_imported();
                    if is_final && reconciler.get_release(&key_id) == Some(Release::Forbidden) {
                        code = ErrorCode::CreationConflict;
                    } else if is_unprepared {
                        // L2: prepared shares do not last, so they justify no final error. Dropping
                        // them is as safe now as after their timeout, and lets a retry deal again.
                        reconciler.drop_prepared_shares(context, key_id, |_, _| true);
                        code = ErrorCode::Unavailable;
                    }
                } else if is_unprepared && reconciler.is_recovery_complete(context) {
                    // L4: they block a retirement, and this node would refuse to confirm them.
                    reconciler.drop_prepared_shares(context, key_id, Context::needs_move);
                }
                self.finish_settlement(
                    context,
                    reconciler,
                    id,
                    Err(RequestError::new(code, error.message)),
                );
            }
            _ => {}
        }
    }

    /// V2: the acknowledgements can be late ones for another settle certificate of the version, so
    /// they do not show that this one is valid. If this node has stored it, it has verified it.
    fn confirm_settlement(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        id: (KeyId, VersionId),
        certified: CertifiedRecord,
    ) {
        let stored =
            context.keys.get_latest(&id.0).and_then(|entry| entry.find_version(&id.1.digest));
        if stored.is_some_and(|held| held.certificate.as_ref() == Some(&certified.certificate)) {
            return self.finish_settlement(context, reconciler, id, Ok(certified));
        }
        let check = context.prepare_certificate_check(&certified);
        context.start_job(Priority::Background, move || {
            let result = (check.and_then(CertificateCheck::verify_signatures))
                .map_err(|error| RequestError::new(ErrorCode::Unavailable, error.to_string()));
            LifecycleResult::Settlement(id, result.map(|()| certified))
        });
    }

    /// P6: repeats the requests that may have been lost, and ends the settlements that cannot finish.
    pub(crate) fn expire_settlements(&mut self, context: &mut Context, reconciler: &Reconciler) {
        let (now, timeout) = (context.get_now(), self.dealings.timeout.get());
        self.settlements.confirmed_versions.retain(|key_id, versions| {
            let floor = context.keys.get_entry(key_id).and_then(KeyEntry::get_floor);
            versions.retain(|version| Some(*version) > floor);
            !versions.is_empty() && !context.is_key_erased(key_id)
        });
        for id in self.settlements.driven.keys().copied().collect::<Vec<_>>() {
            let Some(settlement) = self.settlements.driven.get(&id) else { continue };
            let elapsed = now - settlement.round_started_at;
            let reachability = if settlement.round.is_last() {
                Ok(())
            } else {
                context.check_reachable(settlement.record.holders)
            };
            if let Err(error) = reachability {
                self.finish_settlement(context, reconciler, id, Err(error));
            } else if elapsed > timeout {
                let message = format!(
                    "a round of version {} did not finish within {} ms",
                    id.1.number,
                    timeout.as_millis()
                );
                self.finish_settlement(
                    context,
                    reconciler,
                    id,
                    Err(RequestError::new(ErrorCode::Unavailable, message)),
                );
            } else if elapsed > timeout / 4 {
                self.send_round(context, id);
            }
        }
    }

    fn start_round(&mut self, context: &mut Context, id: (KeyId, VersionId), round: Round) {
        let Some(settlement) = self.settlements.driven.get_mut(&id) else { return };
        (settlement.endorsements, settlement.acknowledgements) = Default::default();
        (settlement.round, settlement.round_started_at) = (round, context.time.monotonic);
        self.send_round(context, id);
    }

    /// Sends the current round's request to the holders that have not answered it.
    fn send_round(&mut self, context: &mut Context, (key_id, version): (KeyId, VersionId)) {
        let Some(settlement) = self.settlements.driven.get(&(key_id, version)) else { return };
        let step = settlement.round.to_step();
        for holder in settlement.list_awaited() {
            context.send_message(holder, SettleMessage { key_id, version, step: step.clone() });
        }
    }

    pub(crate) fn finish_settlement(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        id: (KeyId, VersionId),
        result: Result<CertifiedRecord, RequestError>,
    ) {
        let Some(Settlement { waiters, acknowledgements, .. }) =
            self.settlements.driven.remove(&id)
        else {
            return;
        };
        if let Some(stamp) = waiters.dealing_stamp.filter(|_| result.is_ok()) {
            let now = context.get_now();
            self.dealings.window.record_answer(
                now,
                stamp,
                1,
                [Duration::ZERO, now - stamp.sent_at],
            );
        }
        match (result, waiters.requesters) {
            (Ok(certified), requesters) if !requesters.is_empty() => {
                let answers = certified.record.holders.into_iter().zip(acknowledgements);
                let witnesses = answers.filter_map(|(id, answer)| answer.map(|_| id)).collect();
                let key = health::describe_key(context, reconciler, certified);
                let request = SettledRequest { requesters, key, witnesses };
                context.emit_event(Event::RequestSettled(Box::new(request)));
            }
            (Ok(_), _) => {}
            (Err(error), requesters) => {
                requesters.into_iter().for_each(|id| context.send_response(id, Err(error.clone())))
            }
        }
        for holder in waiters.departing_holders {
            context.send_message(holder, ReconcileMessage::Changed(id.0));
        }
        self.resume_waiting_dealings(context, Some(id.0));
    }
}
