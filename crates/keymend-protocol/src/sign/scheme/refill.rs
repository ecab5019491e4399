//! The messages and jobs that fill the pools of VOLEs (S10).
//!
//! A refill takes three jobs: the receiver's requests, the sender's responses with check 1, and the
//! receiver's check 2. A batch is only framing: each VOLE has its own randomness and its own checks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chacha20::ChaCha12Rng;
use keymend_crypto::SecretScalar;
use keymend_crypto::ecdsa::{
    PendingVole, ReceiverVole, SenderVole, SetupId, VoleError, VoleKind, VoleResponse,
    answer_vole_request, request_vole,
};

use super::peer::SigningPeer;
use super::vole_pool::{MAX_BATCH_SIZE, Refill, VolePool};
use super::{SchemeResult, Schemes};
use crate::encoding::hash_parts;
use crate::entropy::Purpose;
use crate::key::KeyRecord;
use crate::peer_health::MAX_JITTER;
use crate::schedule::JobResult;
use crate::sign::input::SigningResult;
use crate::sign::{RefillRequest, SignMessage, Urgency, VoleMessage};
use crate::{Completion, Context, Counter, NodeId};

/// The estimated CPU time of one VOLE in any of its jobs.
const VOLE_COST: Duration = Duration::from_micros(50);
/// S6: the most jobs that answer one peer at once.
const MAX_ANSWER_JOB_COUNT: usize = 8;
/// Exceeds the request for one VOLE of either construction.
const MAX_REQUEST_BYTES: usize = 11 * 1024;

/// The output of a job that started while the state of the peer's process had `process_serial`.
pub(crate) struct RefillResult {
    job: RefillJob,
    process_serial: u64,
    output: Result<RefillOutput, VoleError>,
}

#[derive(Clone, Copy)]
struct RefillJob {
    peer_id: NodeId,
    refill_id: u64,
    urgency: Urgency,
    count: usize,
    is_answer: bool,
}

enum RefillOutput {
    Requested(SetupId, Vec<(PendingVole, Bytes)>),
    Answered(Vec<(SenderVole, VoleResponse)>),
    Checked(Vec<ReceiverVole>),
}

impl Completion {
    /// Returns copies of the secrets of the VOLE halves that the job has computed. No frame carries
    /// them, so the leak checks learn them here. A production driver never calls this.
    pub fn expose_vole_secrets(&self) -> Vec<SecretScalar> {
        let JobResult::Signing(_, SigningResult::Scheme(result)) = &*self.result else {
            return Vec::new();
        };
        let result = if let SchemeResult::Paced(_, inner) = result { inner } else { result };
        match result {
            SchemeResult::Refill(RefillResult { output: Ok(output), .. }) => match output {
                RefillOutput::Requested(..) => Vec::new(),
                RefillOutput::Answered(answers) => {
                    answers.iter().flat_map(|(half, _)| half.expose_secrets()).collect()
                }
                RefillOutput::Checked(halves) => {
                    halves.iter().flat_map(ReceiverVole::expose_secrets).collect()
                }
            },
            _ => Vec::new(),
        }
    }

    /// Like [`Self::expose_vole_secrets`], for the seeds of the setup on which the job has received VOLEs.
    pub fn expose_setup_seeds(&self) -> Vec<SecretScalar> {
        let JobResult::Signing(_, SigningResult::Scheme(result)) = &*self.result else {
            return Vec::new();
        };
        let result = if let SchemeResult::Paced(_, inner) = result { inner } else { result };
        match result {
            SchemeResult::Refill(RefillResult {
                output: Ok(RefillOutput::Checked(halves)),
                ..
            }) => halves.first().map_or_else(Vec::new, |half| half.get_setup().expose_seeds()),
            _ => Vec::new(),
        }
    }
}

impl Schemes {
    pub(super) fn get_vole_pool(&mut self, peer_id: NodeId) -> &mut VolePool {
        &mut self.get_or_insert_peer(peer_id).process.voles
    }

    /// Notes ECDSA attempts of any protocol. A failure could move them to any pair of the holders.
    pub(super) fn record_ecdsa_demand(
        &mut self,
        context: &mut Context,
        record: &KeyRecord,
        attempt_count: usize,
    ) {
        for holder in record.holders {
            if holder != context.id
                && self.get_vole_pool(holder).record_demand(context.get_now(), attempt_count)
            {
                self.request_refills(context, holder);
            }
        }
    }

    pub(super) fn accept_vole_message(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        message: VoleMessage,
    ) {
        let pool = self.get_vole_pool(peer_id);
        match message {
            VoleMessage::Request(request) => {
                let is_oversized = |bytes: &Bytes| bytes.len() > MAX_REQUEST_BYTES;
                if !(1..=MAX_BATCH_SIZE).contains(&request.requests.len())
                    || request.requests.iter().any(is_oversized)
                {
                    return context.penalize_peer(
                        peer_id,
                        format!("refill_id {} is empty or oversized", request.refill_id),
                    );
                }
                pool.queue_request(context.get_now(), &context.limits, request);
            }
            VoleMessage::Response { refill_id, index, response, .. } => {
                if response.message.len() > VoleKind::Binary.get_response_size() {
                    return context.penalize_peer(
                        peer_id,
                        format!("a response of refill_id {refill_id} is oversized"),
                    );
                }
                let refill = pool.refills.get_mut(&refill_id);
                if let Some((_, slot)) =
                    refill.and_then(|refill| refill.exchanges.get_mut(usize::from(index)))
                {
                    slot.get_or_insert(response);
                }
            }
            VoleMessage::Erased => pool.receiver_halves.clear(),
            VoleMessage::Missing { setup_id, numbers } => {
                pool.receiver_halves.remove_range(setup_id, numbers)
            }
        }
        self.advance_refills(context, peer_id);
    }

    /// Starts the jobs that the pool with `peer_id` needs next.
    pub(super) fn advance_refills(&mut self, context: &mut Context, peer_id: NodeId) {
        self.check_responses(context, peer_id);
        self.answer_requests(context, peer_id);
        self.request_refills(context, peer_id);
    }

    pub(super) fn request_refills(&mut self, context: &mut Context, peer_id: NodeId) {
        let Some(setup) = self.find_setup(peer_id).filter(|_| context.has_link(peer_id)).cloned()
        else {
            return;
        };
        let now = context.get_now();
        let health = context.get_health(peer_id);
        let (round_trip, overdue_after) = (health.get_round_trip(), 2 * health.get_timeout(now));
        // R9: a reserve takes no bandwidth from a rebuild.
        let are_recovered = health.is_recovered && self.pacer.is_recovered;
        // Busy cores alone do not count: an outage must build the surplus that its rebuild needs.
        let is_congested = health.predict_response_time(now) > round_trip + MAX_JITTER
            || (!context.has_spare_cores() && context.cluster.get_active_layouts().count() > 1);
        // R9: a rebuild or congestion consumes the surplus, which lowers the load just then.
        let is_surplus_suspended = now < self.pacer.repair_deadline || is_congested;
        if is_surplus_suspended {
            self.get_vole_pool(peer_id).limit_credit();
        }
        // R9: the minimum reserves of all pairs would keep a machine with many nodes saturated.
        let mut limits = context.limits;
        if context.is_machine_saturated() {
            limits.min_vole_demand = 0;
        }
        while let Some((count, urgency)) =
            self.get_vole_pool(peer_id).plan_refill(now, &limits, round_trip, overdue_after, &setup)
            && self.can_start_job(urgency)
            && (are_recovered || urgency > Urgency::Reserve)
            && (urgency != Urgency::Surplus || !is_surplus_suspended)
        {
            let (refill_id, setup) = (self.allocate_serial(), Arc::clone(&setup));
            context.add_count(Counter::RequestedVoles(urgency), count as u64);
            let refill = Refill { count, urgency, started_at: now, exchanges: Vec::new() };
            self.get_vole_pool(peer_id).insert_refill(refill_id, refill);
            let job = RefillJob { peer_id, refill_id, urgency, count, is_answer: false };
            self.start_refill_job(context, job, move |rng| {
                let requests = (0..count).map(|_| request_vole(&setup, rng));
                Ok(RefillOutput::Requested(setup.get_id(), requests.collect::<Result<_, _>>()?))
            });
        }
    }

    fn answer_requests(&mut self, context: &mut Context, peer_id: NodeId) {
        while self.get_or_insert_peer(peer_id).answer_job_count < MAX_ANSWER_JOB_COUNT {
            let SigningPeer { process, answer_job_count, .. } = &self.peers[&peer_id];
            // A surplus leaves half of the jobs to the refills that requests may wait for.
            let is_surplus_allowed = *answer_job_count < MAX_ANSWER_JOB_COUNT / 2;
            let Some((offset, setup)) =
                process.voles.requests.iter().enumerate().find_map(|(offset, (_, request))| {
                    let setup = process.pairing.find_setup_by_id(request.setup_id)?;
                    (self.can_start_job(request.urgency)
                        && (is_surplus_allowed || request.urgency != Urgency::Surplus))
                        .then(|| (offset, Arc::clone(setup)))
                })
            else {
                return;
            };
            let peer = self.get_or_insert_peer(peer_id);
            let (_, RefillRequest { refill_id, urgency, requests, .. }) =
                peer.process.voles.requests.remove(offset).expect("the request was just found");
            peer.answer_job_count += 1;
            let job =
                RefillJob { peer_id, refill_id, urgency, count: requests.len(), is_answer: true };
            self.start_refill_job(context, job, move |rng| {
                // S10: the first failure destroys the setup, and no response of the batch is sent.
                let answers =
                    requests.iter().map(|request| answer_vole_request(&setup, request, rng));
                answers.collect::<Result<_, _>>().map(RefillOutput::Answered)
            });
        }
    }

    fn check_responses(&mut self, context: &mut Context, peer_id: NodeId) {
        loop {
            let has_free_slot = self.pacer.has_free_slot();
            let Some((&refill_id, refill)) =
                self.get_vole_pool(peer_id).refills.iter_mut().find(|(_, refill)| {
                    refill.is_answered() && (has_free_slot || refill.urgency != Urgency::Reserve)
                })
            else {
                return;
            };
            // S10: the requests are removed before their responses are examined.
            let exchanges = std::mem::take(&mut refill.exchanges);
            let job = RefillJob {
                peer_id,
                refill_id,
                urgency: refill.urgency,
                count: refill.count,
                is_answer: false,
            };
            self.start_refill_job(context, job, move |rng| {
                let halves = exchanges.into_iter().map(|(pending, response)| {
                    pending.finish(&response.expect("the refill is answered"), rng)
                });
                halves.collect::<Result<_, _>>().map(RefillOutput::Checked)
            });
        }
    }

    fn can_start_job(&self, urgency: Urgency) -> bool {
        urgency != Urgency::Reserve || self.pacer.has_free_slot()
    }

    fn start_refill_job(
        &mut self,
        context: &mut Context,
        job: RefillJob,
        work: impl FnOnce(&mut ChaCha12Rng) -> Result<RefillOutput, VoleError> + Send + 'static,
    ) {
        let (process_serial, entropy) =
            (self.get_or_insert_peer(job.peer_id).process.serial, context.entropy.clone());
        // S9: even if the operating system repeats its entropy, no two jobs sample the same VOLE.
        let job_id = hash_parts(
            "keymend/3/refill-job",
            &[&context.boot_id.0, &self.allocate_serial().to_be_bytes()],
        );
        let cost = VOLE_COST * job.count as u32;
        self.start_pair_job(context, job.peer_id, job.urgency, cost, move || {
            let output =
                work(&mut entropy.create_bound_generator(Purpose::EcdsaRefill, &[&job_id]));
            SchemeResult::Refill(RefillResult { job, process_serial, output })
        });
    }

    pub(super) fn finish_refill_job(&mut self, context: &mut Context, result: RefillResult) {
        let RefillJob { peer_id, refill_id, urgency, is_answer, .. } = result.job;
        let peer = self.get_or_insert_peer(peer_id);
        peer.answer_job_count -= usize::from(is_answer);
        let pool = &mut peer.process.voles;
        match result.output {
            Err(VoleError::SetupDestroyed) if is_answer => {}
            Err(VoleError::SetupDestroyed) => drop(pool.refills.remove(&refill_id)),
            Err(error) => self.quarantine_peer(context, peer_id, error.to_string()),
            // S9: the peer has restarted, or this node has erased its secrets.
            Ok(_) if peer.process.serial != result.process_serial => {}
            Ok(RefillOutput::Requested(setup_id, outputs)) => {
                if let Some(refill) = pool.refills.get_mut(&refill_id) {
                    let requests;
                    (refill.exchanges, requests) = outputs
                        .into_iter()
                        .map(|(pending, request)| ((pending, None), request))
                        .unzip();
                    let demand_per_second = pool.demand.get_rate(context.get_now());
                    let gadget_seeds = pool.take_gadget_seeds(setup_id);
                    let request = RefillRequest {
                        refill_id,
                        setup_id,
                        urgency,
                        demand_per_second,
                        requests,
                        gadget_seeds,
                    };
                    context.send_message(peer_id, SignMessage::Vole(VoleMessage::Request(request)));
                }
            }
            Ok(RefillOutput::Answered(answers)) => {
                for (index, (half, response)) in (0..).zip(answers) {
                    pool.sender_halves.insert_half(&context.limits, half);
                    let message = VoleMessage::Response { refill_id, index, urgency, response };
                    context.send_message(peer_id, SignMessage::Vole(message));
                }
            }
            Ok(RefillOutput::Checked(halves)) => {
                pool.finish_refill(context.get_now(), refill_id, halves);
                self.resume_waiting_sessions(context, peer_id);
            }
        }
        self.advance_refills(context, peer_id);
    }
}
