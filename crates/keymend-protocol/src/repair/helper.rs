//! A helper's part of a repair. It keeps no session: the same request gets the same answer (R1).

use keymend_crypto::Quorum;
use keymend_crypto::repair::{MaskSeed, RepairContext, compute_contribution};

use super::queue::{QueuedRequest, Work};
use super::{Contribution, RepairMessage, RepairTarget};
use crate::audit_budget::Cause;
use crate::key::HeldVersion;
use crate::reconcile::{Reconciler, RecoveryTimer};
use crate::{AuditEvent, ClusterId, Context, IncarnationDigest, NodeId};

/// The sender of a request, as this node's cluster state describes it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Recipient {
    cluster_id: ClusterId,
    pub(super) node_id: NodeId,
    pub(super) incarnation: IncarnationDigest,
}

impl Recipient {
    /// R3: only the current incarnation of `node_id` has a link, so only it receives an answer.
    pub(super) fn find_current(context: &Context, node_id: NodeId) -> Option<Self> {
        let (_, incarnation) = context.cluster.get_current_incarnation(node_id)?;
        Some(Self { cluster_id: context.cluster.get_cluster_id(), node_id, incarnation })
    }

    /// R3: the lost index and every node ID come from the record of this node's own `version`.
    pub(super) fn create_contribution<'a>(
        &self,
        version: &HeldVersion,
        helpers: Quorum,
        needs_record: bool,
        find_seed: impl Fn(NodeId) -> Option<&'a MaskSeed>,
    ) -> Option<Contribution> {
        let HeldVersion { id, record, certificate, share } = version;
        let repair = RepairContext {
            cluster_id: self.cluster_id.0,
            record_digest: id.digest.0,
            target: record.find_index(self.node_id)?,
            requester_node_id: self.node_id.0,
            requester_incarnation: self.incarnation.0,
            helpers,
            helper_node_ids: record.get_members(helpers).map(|node_id| node_id.0),
        };
        // R2: a missing seed is a refusal.
        let others = helpers.get_indexes().into_iter().filter(|index| *index != share.get_index());
        let mut seeds = others.map(|index| find_seed(record.get_holder(index)));
        let seeds = [seeds.next()??, seeds.next()??];
        Some(Contribution {
            value: compute_contribution(share, &repair, seeds).ok()?,
            seed_ids: seeds.map(|seed| seed.get_id()),
            certificate_hash: certificate.as_ref()?.compute_hash(),
            certified: needs_record.then(|| version.to_certified()).flatten(),
        })
    }
}

impl Reconciler {
    pub(super) fn admit_repair_request(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        work: Work,
    ) {
        let queue = &mut self.repairs.request_queue;
        match queue
            .push_request(QueuedRequest { requester, work }, context.limits.queued_repair_requests)
        {
            Some(QueuedRequest { requester, work: Work::Key { target, .. } }) => context
                .send_message(requester, RepairMessage::Response { target, contribution: None }),
            None if queue.count_requests() == 1 => self.answer_repair_requests(context),
            _ => {}
        }
    }

    /// R10: this does not depend on the audit log.
    pub(crate) fn answer_repair_requests(&mut self, context: &mut Context) {
        let (now, rate) = (context.get_now(), context.limits.contributions_per_second);
        while self.repairs.request_queue.count_requests() > 0 {
            if let Err(delay) = self.repairs.helper_budget.try_acquire(now, rate) {
                context.start_timer(delay, RecoveryTimer::AnswerRequests);
                return;
            }
            let Some(QueuedRequest { requester, work }) = self.repairs.request_queue.pop_request()
            else {
                return;
            };
            match work {
                Work::Key { target, needs_record } => {
                    let contribution = contribute_to_key(context, requester, target, needs_record);
                    context
                        .send_message(requester, RepairMessage::Response { target, contribution });
                }
                Work::Range(request, received_at) => {
                    let cost = self.start_range_answer(context, requester, request, received_at);
                    self.repairs.helper_budget.consume_units(cost, rate);
                }
            }
        }
    }
}

fn contribute_to_key(
    context: &mut Context,
    requester: NodeId,
    target: RepairTarget,
    needs_record: bool,
) -> Option<Contribution> {
    let RepairTarget { key_id, digest, helpers } = target;
    let recipient = Recipient::find_current(context, requester)?;
    let version = context.keys.get_entry(&key_id)?.find_committed(&digest)?;
    let find_seed = |helper| context.links.get_mask_seed(helper);
    let contribution = recipient.create_contribution(version, helpers, needs_record, find_seed)?;
    let helpers = version.record.get_members(helpers);
    let event = AuditEvent::Contributed { key_id, record: digest, requester, helpers };
    let cause = Cause::from_repair(recipient.incarnation, key_id, context.time.unix_ms);
    context.record_caused_event(event, Some(cause));
    Some(contribution)
}
