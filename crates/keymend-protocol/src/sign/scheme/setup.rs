//! The pairwise ECDSA setups: their exchange, their scheduling, and the quarantine of cheaters (S3).
//!
//! The node with the lower ID initiates, and gives each exchange a higher generation. A higher
//! generation replaces a lower one, and a lost message is sent again instead of recomputed.
//!
//! S9: a setup opens the recorded traffic that used it, so it expires. The initiator replaces it
//! well before that, and both nodes sign with the old one until the new one is ready.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::ecdsa::{
    PairSetup, SetupConfirmation, SetupError, SetupInitiator, SetupOffer, SetupReply,
    SetupResponder,
};

use rand::RngExt;

use super::{SchemeResult, Schemes};
use crate::encoding::hash_parts;
use crate::entropy::Purpose;
use crate::sign::{SetupStep, SignMessage};
use crate::{Context, Instant, NodeId, Priority};

/// A job takes several milliseconds, and others must not queue behind dozens of them (R9).
const MAX_BACKGROUND_JOB_COUNT: usize = 2;
/// Limits the CPU time that a peer can claim by asking for new setups.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
const BACKGROUND_RESEND_INTERVAL: Duration = Duration::from_millis(900);
/// The first quarantine. Each further one lasts twice as long, up to 64 times this.
const QUARANTINE_DURATION: Duration = Duration::from_secs(10);
/// Exceeds the size of an offer and of a reply.
const MAX_STEP_BYTES: usize = 64 * 1024;

/// The setup with one process of a peer.
#[derive(Default)]
pub(super) struct Pairing {
    stage: Stage,
    /// The setup that stays in use while `stage` replaces it.
    replaced: Option<Arc<PairSetup>>,
    /// When the initiator starts to replace the setup in use, and when both nodes destroy it.
    renews_at: Instant,
    expires_at: Instant,
    generation: u64,
    /// Whether a request waits for the setup, here or at the peer.
    is_urgent: bool,
    next_send_at: Instant,
    next_exchange_at: Instant,
}

#[derive(Default)]
enum Stage {
    #[default]
    Missing,
    /// Waits for a job slot, or for the end of a quarantine.
    Queued(Box<Work>),
    /// A job with this serial number is running.
    Computing(u64),
    Offered(Box<(SetupInitiator, SetupOffer)>),
    Replied(Box<(SetupResponder, SetupReply)>),
    /// The initiator keeps its confirmation, in case it was lost.
    Ready(Arc<PairSetup>, Option<Box<SetupConfirmation>>),
}

enum Work {
    Offer,
    Reply(SetupOffer),
    Confirm(SetupInitiator, SetupReply),
}

impl Pairing {
    /// Replaces the stage. Attempts that still hold the previous setup can no longer use it.
    fn set_stage(&mut self, stage: Stage) {
        if let Stage::Ready(setup, _) = std::mem::replace(&mut self.stage, stage) {
            setup.destroy();
        }
        self.next_send_at = Instant::default();
    }

    /// Like [`Self::set_stage`], but keeps a finished setup in use.
    fn start_renewal(&mut self, work: Work) {
        if let Stage::Ready(setup, _) = std::mem::take(&mut self.stage) {
            self.replaced = Some(setup);
        }
        self.set_stage(Stage::Queued(Box::new(work)));
    }

    /// Destroys the setup in use. An exchange that replaces it continues.
    fn destroy_setup(&mut self) {
        if let Some(setup) = self.replaced.take() {
            setup.destroy();
        }
        if matches!(self.stage, Stage::Ready(..)) {
            self.set_stage(Stage::Missing);
        }
    }

    fn mark_urgent(&mut self) {
        if !matches!(self.stage, Stage::Ready(..)) && !std::mem::replace(&mut self.is_urgent, true)
        {
            self.next_send_at = Instant::default();
        }
    }
}

impl Work {
    fn run(self, context: &[u8; 32], rng: &mut impl rand::CryptoRng) -> Result<Stage, SetupError> {
        Ok(match self {
            Self::Offer => Stage::Offered(Box::new(SetupInitiator::start(context, rng))),
            Self::Reply(offer) => {
                Stage::Replied(Box::new(SetupResponder::start(context, &offer, rng)?))
            }
            Self::Confirm(initiator, reply) => {
                let (setup, confirmation) = initiator.finish(&reply, rng)?;
                Stage::Ready(Arc::new(setup), Some(Box::new(confirmation)))
            }
        })
    }
}

/// The period in which a peer that cheated gets no new setup.
#[derive(Default)]
pub(super) struct Quarantine {
    ends_at: Instant,
    offense_count: u32,
}

/// Limits the setup jobs that no request waits for.
#[derive(Default)]
pub(super) struct Scheduler {
    pub(super) background_job_count: usize,
}

/// The output of the job with `serial`.
pub(crate) struct SetupResult {
    peer_id: NodeId,
    serial: u64,
    is_urgent: bool,
    result: Result<Stage, SetupError>,
}

impl Schemes {
    /// Returns the setup with `peer_id`, unless it is unfinished or destroyed.
    pub(super) fn find_setup(&self, peer_id: NodeId) -> Option<&Arc<PairSetup>> {
        let pairing = &self.peers.get(&peer_id)?.process.pairing;
        let setup = match &pairing.stage {
            Stage::Ready(setup, _) => setup,
            _ => pairing.replaced.as_ref()?,
        };
        (!setup.is_destroyed()).then_some(setup)
    }

    /// S9: queues the replacements that are due, and destroys the setups that have expired.
    pub(super) fn renew_setups(&mut self, context: &mut Context) {
        let now = context.get_now();
        for (peer_id, peer) in &mut self.peers {
            let pairing = &mut peer.process.pairing;
            if now >= pairing.expires_at {
                pairing.destroy_setup();
            } else if now >= pairing.renews_at
                && context.id < *peer_id
                && matches!(pairing.stage, Stage::Ready(..))
            {
                pairing.start_renewal(Work::Offer);
            }
        }
    }

    pub(crate) fn is_quarantined(&self, context: &Context, peer_id: NodeId) -> bool {
        self.peers.get(&peer_id).is_some_and(|peer| context.get_now() < peer.quarantine.ends_at)
    }

    /// S3: destroys the setup with a peer that failed a check, and aborts every session with it.
    pub(super) fn quarantine_peer(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        problem: String,
    ) {
        let now = context.get_now();
        let peer = self.get_peer(peer_id);
        peer.process.pairing.destroy_setup();
        peer.process.pairing.set_stage(Stage::Missing);
        if now >= peer.quarantine.ends_at {
            peer.quarantine.ends_at =
                now + QUARANTINE_DURATION * (1 << peer.quarantine.offense_count.min(6));
            peer.quarantine.offense_count += 1;
        }
        context.penalize_peer(peer_id, problem);
        self.abort_sessions_with(context, peer_id);
    }

    /// Moves the setup with `peer_id` ahead of background work, because a request needs it.
    pub(super) fn expedite_setup(&mut self, context: &mut Context, peer_id: NodeId) {
        self.get_pairing(peer_id).mark_urgent();
        self.advance_setup(context, peer_id);
    }

    /// Starts the job, or sends the message, that the setup with `peer_id` needs next.
    pub(super) fn advance_setup(&mut self, context: &mut Context, peer_id: NodeId) {
        if !context.has_link(peer_id) || self.is_quarantined(context, peer_id) {
            return;
        }
        let (now, is_initiator, has_ecdsa_key) = (
            context.get_now(),
            context.id < peer_id,
            context.keys.has_scheme(Scheme::EcdsaSecp256k1),
        );
        let peer = self.get_peer(peer_id);
        let pairing = &mut peer.process.pairing;
        let step = match &pairing.stage {
            Stage::Missing if !has_ecdsa_key => return,
            Stage::Missing if is_initiator => {
                pairing.set_stage(Stage::Queued(Box::new(Work::Offer)));
                return self.start_setup_job(context, peer_id);
            }
            Stage::Queued(_) => return self.start_setup_job(context, peer_id),
            Stage::Computing(_) | Stage::Ready(..) => return,
            _ if now < pairing.next_send_at => return,
            Stage::Missing => SetupStep::Request,
            Stage::Offered(offered) => SetupStep::Offer(offered.1.clone()),
            Stage::Replied(replied) => SetupStep::Reply(replied.1.clone()),
        };
        pairing.next_send_at = now
            + if pairing.is_urgent {
                2 * context.get_health(peer_id).get_timeout(now)
            } else {
                BACKGROUND_RESEND_INTERVAL
            };
        self.send_setup_step(context, peer_id, step);
    }

    pub(super) fn accept_setup_step(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        generation: u64,
        is_urgent: bool,
        step: SetupStep,
    ) {
        let is_oversized = postcard::serialized_size(&step).is_ok_and(|size| size > MAX_STEP_BYTES);
        let is_from_responder = matches!(step, SetupStep::Request | SetupStep::Reply(_));
        if is_oversized || is_from_responder != (context.id < peer_id) {
            return context.penalize_peer(peer_id, format!("the setup step of generation {generation} is oversized or has the wrong direction"));
        }
        let pairing = self.get_pairing(peer_id);
        let is_current = generation == pairing.generation;
        let is_newer = generation > pairing.generation;
        match (step, &pairing.stage) {
            (SetupStep::Request, Stage::Queued(_) | Stage::Computing(_)) => {}
            (SetupStep::Request, stage)
                if is_current || is_newer || matches!(stage, Stage::Missing) =>
            {
                pairing.generation = pairing.generation.max(generation);
                pairing.set_stage(Stage::Queued(Box::new(Work::Offer)));
            }
            (SetupStep::Request | SetupStep::Reply(_), Stage::Ready(_, Some(confirmation))) => {
                let step = SetupStep::Confirmation((**confirmation).clone());
                return self.send_setup_step(context, peer_id, step);
            }
            (SetupStep::Offer(offer), _) if is_newer => {
                pairing.generation = generation;
                pairing.start_renewal(Work::Reply(offer));
            }
            (SetupStep::Reply(reply), Stage::Offered(_)) if is_current => {
                if let Stage::Offered(offered) = std::mem::take(&mut pairing.stage) {
                    pairing.set_stage(Stage::Queued(Box::new(Work::Confirm(offered.0, reply))));
                }
            }
            (SetupStep::Confirmation(confirmation), Stage::Replied(_)) if is_current => {
                if let Stage::Replied(replied) = std::mem::take(&mut pairing.stage) {
                    let result = replied
                        .0
                        .finish(&confirmation)
                        .map(|setup| Stage::Ready(Arc::new(setup), None));
                    return self.finish_setup_step(context, peer_id, result);
                }
            }
            // The initiator finished an exchange that this node has forgotten. The next request names it.
            (SetupStep::Confirmation(_), _) if is_newer => {
                pairing.generation = generation;
                pairing.set_stage(Stage::Missing);
            }
            _ => {}
        }
        if is_urgent {
            pairing.mark_urgent();
        }
        self.advance_setup(context, peer_id);
    }

    fn start_setup_job(&mut self, context: &mut Context, peer_id: NodeId) {
        let (now, serial) = (context.get_now(), self.allocate_serial());
        let has_slot = self.setups.background_job_count < MAX_BACKGROUND_JOB_COUNT;
        let Some(pair_context) = self.derive_pair_context(context, peer_id) else { return };
        let pairing = self.get_pairing(peer_id);
        let Stage::Queued(work) = &pairing.stage else { return };
        let (is_urgent, is_new_exchange) =
            (pairing.is_urgent, !matches!(**work, Work::Confirm(..)));
        if !(is_urgent || has_slot) || (is_new_exchange && now < pairing.next_exchange_at) {
            return;
        }
        let Stage::Queued(work) = std::mem::replace(&mut pairing.stage, Stage::Computing(serial))
        else {
            return;
        };
        if is_new_exchange {
            pairing.next_exchange_at = now + MIN_EXCHANGE_INTERVAL;
        }
        if matches!(*work, Work::Offer) {
            pairing.generation = serial.max(pairing.generation.saturating_add(1));
        }
        self.setups.background_job_count += usize::from(!is_urgent);
        let priority = if is_urgent { Priority::Signing } else { Priority::Background };
        let entropy = context.entropy.clone();
        context.start_job(priority, move || {
            let result =
                work.run(&pair_context, &mut entropy.create_generator(Purpose::EcdsaSetup));
            SchemeResult::Setup(SetupResult { peer_id, serial, is_urgent, result })
        });
    }

    pub(super) fn finish_setup_job(&mut self, context: &mut Context, job: SetupResult) {
        let SetupResult { peer_id, serial, is_urgent, result } = job;
        self.setups.background_job_count -= usize::from(!is_urgent);
        if matches!(self.get_pairing(peer_id).stage, Stage::Computing(running) if running == serial)
        {
            self.finish_setup_step(context, peer_id, result);
        }
        self.start_queued_setup_jobs(context);
    }

    fn start_queued_setup_jobs(&mut self, context: &mut Context) {
        let queued = self
            .peers
            .iter()
            .filter(|(_, peer)| matches!(peer.process.pairing.stage, Stage::Queued(_)));
        for peer_id in queued.map(|(peer_id, _)| *peer_id).collect::<Vec<_>>() {
            if self.setups.background_job_count < MAX_BACKGROUND_JOB_COUNT {
                self.advance_setup(context, peer_id);
            }
        }
    }

    fn finish_setup_step(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        result: Result<Stage, SetupError>,
    ) {
        let stage = match result {
            Ok(stage) => stage,
            Err(SetupError::TranscriptMismatch) => Stage::Missing,
            Err(error) => return self.quarantine_peer(context, peer_id, error.to_string()),
        };
        let (now, lifetime) = (context.get_now(), context.limits.ecdsa_setup_lifetime);
        // The random delay keeps the setups of a node that has started from being replaced together.
        let renewal_delay = context.rng.random_range(lifetime / 2..=lifetime * 3 / 4);
        let pairing = self.get_pairing(peer_id);
        pairing.set_stage(stage);
        let Stage::Ready(_, confirmation) = &pairing.stage else {
            return self.advance_setup(context, peer_id);
        };
        pairing.is_urgent = false;
        // Open sessions finish with the old setup. It is erased with the last of them.
        pairing.replaced = None;
        (pairing.renews_at, pairing.expires_at) = (now + renewal_delay, now + lifetime);
        if let Some(confirmation) = confirmation.clone() {
            self.send_setup_step(context, peer_id, SetupStep::Confirmation(*confirmation));
        }
    }

    fn send_setup_step(&mut self, context: &mut Context, peer_id: NodeId, step: SetupStep) {
        let Pairing { generation, is_urgent, .. } = *self.get_pairing(peer_id);
        context.send(peer_id, SignMessage::Setup { generation, is_urgent, step: Box::new(step) });
    }

    /// S1: binds a setup to both nodes and both processes.
    fn derive_pair_context(&self, context: &Context, peer_id: NodeId) -> Option<[u8; 32]> {
        let mut ends =
            [(context.id, context.boot_id), (peer_id, context.links.get_boot_id(peer_id)?)];
        ends.sort_unstable();
        let [(low_id, low_boot), (high_id, high_boot)] = ends;
        let parts: [&[u8]; 5] = [
            &context.cluster.get_cluster_id().0,
            &low_id.0.to_be_bytes(),
            &low_boot.0,
            &high_id.0.to_be_bytes(),
            &high_boot.0,
        ];
        Some(hash_parts("keymend/1/ecdsa-pair", &parts))
    }

    fn get_pairing(&mut self, peer_id: NodeId) -> &mut Pairing {
        &mut self.get_peer(peer_id).process.pairing
    }
}
