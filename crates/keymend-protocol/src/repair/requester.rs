//! The requester's part of a repair: it tries helper sets until one yields a verified share.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::time::Duration;

use keymend_crypto::{Quorum, ShareIndex, THRESHOLD};

use super::verify::{Answers, verify_shares};
use super::{Contribution, RepairMessage, RepairTarget, list_helper_sets, select_record_sender};
use crate::api::BlockReason;
use crate::cluster::Holders;
use crate::flow::RequestStamp;
use crate::key::{CertifiedRecord, HeldVersion, VersionId};
use crate::reconcile::{ANSWER_TIMEOUT, Reconciler, RecoveryResult, RecoveryTimer};
use crate::schedule::TimerId;
use crate::{Alarm, Context, KeyId, NodeId, Priority};

/// A version that this node should hold and does not.
pub(crate) struct RepairOrder {
    pub(crate) version: VersionId,
    /// The placement of the key in the version's layout.
    pub(crate) holders: Holders,
    /// This node's index among them.
    pub(crate) index: ShareIndex,
    /// The holders that show the version as committed.
    pub(crate) candidates: BTreeSet<NodeId>,
    /// The record, if this node has already verified its certificate.
    pub(crate) certified: Option<CertifiedRecord>,
}

pub(super) struct Repair {
    order: RepairOrder,
    /// Earlier attempts stay open, so a slow helper's answer still counts.
    attempts: Vec<RepairAttempt>,
    timer: Option<TimerId>,
    failure: BlockReason,
    suspicion: Option<Suspicion>,
}

/// R5: what the failed commitment checks of one repair show.
struct Suspicion {
    /// The first set that failed. Only this is proof: one of its members is faulty.
    suspects: [NodeId; THRESHOLD],
    /// The helpers that were in every set that failed, and not in the one that succeeded. A helper
    /// that lies only sometimes, or two that lie, can leave just honest ones here.
    likeliest: Vec<NodeId>,
}

impl Suspicion {
    fn new(suspects: [NodeId; THRESHOLD]) -> Self {
        Self { suspects, likeliest: suspects.to_vec() }
    }
}

struct RepairAttempt {
    helpers: Quorum,
    stamp: RequestStamp,
    contributions: [Option<Contribution>; THRESHOLD],
    is_closed: bool,
}

impl super::Repairs {
    /// Returns the helpers that owe a contribution to a repair of `key_ids`.
    pub(crate) fn list_awaited_helpers(
        &self,
        key_ids: impl RangeBounds<KeyId>,
    ) -> impl Iterator<Item = NodeId> {
        self.running.range(key_ids).flat_map(|(_, repair)| {
            repair.attempts.iter().flat_map(|attempt| repair.list_awaited(attempt))
        })
    }
}

impl Repair {
    /// Returns the helpers that have not answered `attempt`, while it is open.
    fn list_awaited(&self, attempt: &RepairAttempt) -> impl Iterator<Item = NodeId> {
        let members =
            self.order.get_members(attempt.helpers).into_iter().zip(&attempt.contributions);
        members
            .filter(|(_, answer)| answer.is_none() && !attempt.is_closed)
            .map(|(helper, _)| helper)
    }
}

impl RepairOrder {
    fn get_members(&self, helpers: Quorum) -> [NodeId; THRESHOLD] {
        helpers.get_indexes().map(|index| self.holders[index.to_offset()])
    }
}

impl Reconciler {
    /// Repairs one version of `key_id`, then calls [`Self::handle_repair_result`].
    pub(crate) fn start_repair(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        order: RepairOrder,
    ) {
        let repair = Repair {
            order,
            attempts: Vec::with_capacity(1),
            timer: None,
            failure: BlockReason::VersionLacksHelpers,
            suspicion: self.take_failed_helpers(&key_id).map(Suspicion::new),
        };
        self.repairs.running.insert(key_id, Box::new(repair));
        self.try_next_helpers(context, key_id);
    }

    /// R5: each helper set is tried once, the healthiest first.
    fn try_next_helpers(&mut self, context: &mut Context, key_id: KeyId) {
        let now = context.get_now();
        let Some(repair) = self.repairs.running.get(&key_id) else { return };
        let order = &repair.order;
        let is_untried =
            |helpers: &Quorum| repair.attempts.iter().all(|attempt| attempt.helpers != *helpers);
        let can_help = order
            .holders
            .map(|holder| order.candidates.contains(&holder) && context.is_responsive(holder));
        let is_available = |helpers: &Quorum| {
            helpers.get_indexes().iter().all(|index| can_help[index.to_offset()])
        };
        // R11: a retry never joins a queue that still holds the original.
        let awaited: Vec<_> =
            repair.attempts.iter().flat_map(|attempt| repair.list_awaited(attempt)).collect();
        let is_idle = |helpers: &Quorum| {
            !order.get_members(*helpers).iter().any(|helper| awaited.contains(helper))
        };
        let count_suspects = |helpers: &Quorum| {
            order
                .get_members(*helpers)
                .iter()
                .filter(|helper| self.repairs.is_suspect(**helper, now))
                .count()
        };
        let Some(helpers) = list_helper_sets(&key_id, order.index)
            .filter(is_untried)
            .filter(is_available)
            .filter(is_idle)
            .min_by_key(count_suspects)
        else {
            let timeout = self.repairs.timeout.get().max(ANSWER_TIMEOUT);
            let is_awaited = |attempt: &RepairAttempt| {
                !attempt.is_closed
                    && is_available(&attempt.helpers)
                    && !repair.list_awaited(attempt).any(|helper| {
                        self.traffic.is_overdue(context, helper, attempt.stamp, timeout)
                    })
            };
            if repair.attempts.iter().any(is_awaited) {
                return self.restart_repair_timer(context, key_id, Duration::ZERO);
            }
            for attempt in repair.attempts.iter().filter(|attempt| !attempt.is_closed) {
                self.traffic.record_timeout(context, attempt.stamp);
            }
            let unreachable = order
                .candidates
                .iter()
                .find(|helper| !context.is_responsive(**helper))
                .filter(|_| repair.attempts.is_empty());
            let failure = unreachable
                .map_or(repair.failure, |helper| BlockReason::HolderUnreachable(*helper));
            return self.finish_repair(context, key_id, Err(failure));
        };
        self.ask_helpers(context, key_id, helpers);
    }

    fn ask_helpers(&mut self, context: &mut Context, key_id: KeyId, helpers: Quorum) {
        let Some(repair) = self.repairs.running.get_mut(&key_id) else { return };
        let order = &repair.order;
        let (members, needs_record) = (order.get_members(helpers), order.certified.is_none());
        let target = RepairTarget { key_id, digest: order.version.digest, helpers };
        let round_trip = members
            .iter()
            .filter_map(|helper| context.links.get_round_trip(*helper))
            .max()
            .unwrap_or_default();
        for (position, helper) in members.into_iter().enumerate() {
            context.send_message(
                helper,
                RepairMessage::Request {
                    target,
                    needs_record: needs_record && position == select_record_sender(&key_id),
                },
            );
        }
        repair.attempts.push(RepairAttempt {
            helpers,
            stamp: self.traffic.stamp_request(context),
            contributions: Default::default(),
            is_closed: false,
        });
        self.restart_repair_timer(context, key_id, round_trip);
    }

    fn restart_repair_timer(&mut self, context: &mut Context, key_id: KeyId, round_trip: Duration) {
        let timer = context.start_timer(
            self.repairs.timeout.get() + round_trip,
            RecoveryTimer::RepairTimeout(key_id),
        );
        let Some(repair) = self.repairs.running.get_mut(&key_id) else { return };
        if let Some(previous) = repair.timer.replace(timer) {
            context.cancel_timer(previous);
        }
    }

    pub(crate) fn handle_repair_timeout(&mut self, context: &mut Context, key_id: KeyId) {
        let Some(repair) = self.repairs.running.get_mut(&key_id) else { return };
        let Some(attempt) = repair.attempts.last() else { return };
        for helper in repair.list_awaited(attempt).collect::<Vec<_>>() {
            self.repairs.suspects.insert(helper, context.get_now() + super::SUSPECT_DURATION);
            repair.failure = BlockReason::HolderUnreachable(helper);
        }
        self.try_next_helpers(context, key_id);
    }

    pub(super) fn receive_contribution(
        &mut self,
        context: &mut Context,
        helper: NodeId,
        target: RepairTarget,
        contribution: Option<Contribution>,
    ) {
        let RepairTarget { key_id, digest, helpers } = target;
        self.traffic.record_arrival(context, helper);
        // Contributions of different versions or helper sets are never combined.
        let Some(repair) = self
            .repairs
            .running
            .get_mut(&key_id)
            .filter(|repair| repair.order.version.digest == digest)
        else {
            return;
        };
        let members = repair.order.get_members(helpers);
        let Some(position) = members.iter().position(|member| *member == helper) else { return };
        let Some(attempt) = repair
            .attempts
            .iter_mut()
            .find(|attempt| attempt.helpers == helpers && !attempt.is_closed)
        else {
            return;
        };
        self.traffic.record_answer(
            context,
            (helper, attempt.stamp),
            &(target, &contribution),
            Duration::ZERO,
        );
        attempt.is_closed = contribution.is_none();
        attempt.contributions[position] = contribution;
        if attempt.is_closed {
            return self.fail_helper_set(context, target, BlockReason::HelperRefused(helper));
        }
        if attempt.contributions.iter().any(Option::is_none) {
            return;
        }
        attempt.is_closed = true;
        self.repairs.timeout.record_sample(context.time.monotonic - attempt.stamp.sent_at);
        let [Some(first), Some(second), Some(third)] = std::mem::take(&mut attempt.contributions)
        else {
            return;
        };
        let answers = Answers { target, senders: members, contributions: [first, second, third] };
        let (known, version) = (repair.order.certified.as_ref(), repair.order.version);
        let prepare_key = |key: &_| context.verifiers.prepare_key(key);
        match answers.authenticate_record((&context.cluster, context.id), known, prepare_key) {
            Ok(share) if share.id == version => {
                if let Some(timer) = repair.timer.take() {
                    context.cancel_timer(timer);
                }
                context.start_job(Priority::Background, move || {
                    RecoveryResult::Share(target, verify_shares(vec![share]).remove(0))
                });
            }
            Ok(_) => self.fail_helper_set(context, target, BlockReason::CommitmentCheckFailed),
            Err(reason) => self.fail_helper_set(context, target, reason),
        }
    }

    /// Ends the repair, or the attempt if a check failed and `version` is `None`.
    pub(crate) fn handle_checked_share(
        &mut self,
        context: &mut Context,
        target: RepairTarget,
        version: Option<HeldVersion>,
    ) {
        let repair = self.repairs.running.get_mut(&target.key_id);
        let Some(repair) = repair.filter(|repair| repair.order.version.digest == target.digest)
        else {
            return;
        };
        let Some(version) = version else {
            return self.fail_helper_set(context, target, BlockReason::CommitmentCheckFailed);
        };
        let correct_helpers = repair.order.get_members(target.helpers);
        if let Some(suspicion) = &mut repair.suspicion {
            suspicion.likeliest.retain(|suspect| !correct_helpers.contains(suspect));
        }
        self.finish_repair(context, target.key_id, Ok(version));
    }

    fn fail_helper_set(
        &mut self,
        context: &mut Context,
        target: RepairTarget,
        reason: BlockReason,
    ) {
        let Some(repair) = self.repairs.running.get_mut(&target.key_id) else { return };
        if reason == BlockReason::CommitmentCheckFailed {
            let members = repair.order.get_members(target.helpers);
            repair
                .suspicion
                .get_or_insert_with(|| Suspicion::new(members))
                .likeliest
                .retain(|suspect| members.contains(suspect));
        }
        if repair.failure != BlockReason::CommitmentCheckFailed {
            repair.failure = reason;
        }
        if repair.timer.is_none()
            || repair.attempts.last().is_some_and(|attempt| attempt.helpers == target.helpers)
        {
            self.try_next_helpers(context, target.key_id);
        }
    }

    fn finish_repair(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        result: Result<HeldVersion, BlockReason>,
    ) {
        let Some(repair) = self.repairs.running.remove(&key_id) else { return };
        let Repair { order, timer, suspicion, .. } = *repair;
        if let Some(timer) = timer {
            context.cancel_timer(timer);
        }
        if let Some(Suspicion { suspects, likeliest }) = suspicion {
            likeliest
                .iter()
                .for_each(|helper| self.repairs.add_suspect(*helper, context.get_now()));
            context.raise_alarm(Alarm::CommitmentCheckFailed { key_id, suspects, likeliest });
        }
        self.handle_repair_result(context, key_id, order.version, result);
    }
}
