//! A helper's part of a repair. It keeps no session: the same request gets the same answer (R1).

use keymend_crypto::repair::{RepairContext, compute_contribution};

use super::queue::QueuedRequest;
use super::{Contribution, RepairMessage, RepairTarget};
use crate::audit_budget::Cause;
use crate::reconcile::{Reconciler, RecoveryTimer};
use crate::{AuditEvent, Context, IncarnationDigest, NodeId};

impl Reconciler {
    pub(super) fn admit_repair_request(&mut self, context: &mut Context, request: QueuedRequest) {
        if let Some(QueuedRequest { requester, target, .. }) =
            self.repairs.request_queue.push_request(request, context.limits.queued_repair_requests)
        {
            context.send(requester, RepairMessage::Response { target, contribution: None });
        } else if self.repairs.request_queue.count_requests() == 1 {
            self.answer_repair_requests(context);
        }
    }

    pub(crate) fn answer_repair_requests(&mut self, context: &mut Context) {
        while self.repairs.request_queue.count_requests() > 0 {
            if let Err(delay) = self
                .repairs
                .helper_budget
                .try_acquire(context.time.monotonic, context.limits.contributions_per_second)
            {
                context.start_timer(delay, RecoveryTimer::AnswerRequests);
                return;
            }
            let Some(request) = self.repairs.request_queue.pop_request() else { return };
            let QueuedRequest { requester, target, needs_record } = request;
            let contribution = self.create_contribution(context, requester, target, needs_record);
            context.send(requester, RepairMessage::Response { target, contribution });
        }
    }

    /// R3: the lost index and every node ID come from this node's own record. Only the current
    /// incarnation of `requester` has a link, so only it receives the answer.
    fn create_contribution(
        &mut self,
        context: &mut Context,
        requester: NodeId,
        target: RepairTarget,
        needs_record: bool,
    ) -> Option<Contribution> {
        let RepairTarget { key_id, digest, helpers } = target;
        // R10: this does not depend on the audit log.
        let version = context.keys.get_entry(&key_id)?.find_committed(&digest)?;
        let helper_node_ids = version.record.get_members(helpers);
        let repair = RepairContext {
            cluster_id: context.cluster.get_cluster_id().0,
            record_digest: digest.0,
            target: version.record.find_index(requester)?,
            requester_node_id: requester.0,
            requester_incarnation: context.cluster.get_current_incarnation(requester)?.1.0,
            helpers,
            helper_node_ids: helper_node_ids.map(|node_id| node_id.0),
        };
        // R2: a missing seed is a refusal.
        let mut seeds = helper_node_ids
            .into_iter()
            .filter(|helper| *helper != context.id)
            .map(|helper| context.links.get_mask_seed(helper));
        let seeds = [seeds.next()??, seeds.next()??];
        let contribution = Contribution {
            value: compute_contribution(&version.share, &repair, seeds).ok()?,
            seed_ids: seeds.map(|seed| seed.get_id()),
            certificate_hash: version.certificate.as_ref()?.compute_hash(),
            certified: version.to_certified().filter(|_| needs_record),
        };
        let event =
            AuditEvent::Contributed { key_id, record: digest, requester, helpers: helper_node_ids };
        let incarnation = IncarnationDigest(repair.requester_incarnation);
        let cause = Cause::from_repair(incarnation, key_id, context.time.unix_ms);
        context.record_caused_event(event, Some(cause));
        Some(contribution)
    }
}
