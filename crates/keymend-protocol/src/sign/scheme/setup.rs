//! The pairwise ECDSA setups: their exchange, their scheduling, and the quarantine of cheaters (S3).
//!
//! The node with the lower ID initiates, and gives each exchange a higher generation. A higher
//! generation replaces a lower one, and a lost message is sent again instead of recomputed.
//!
//! S9: a setup opens the recorded traffic that used it, so it expires. The initiator replaces it
//! well before that, and both nodes sign with the old one until the new one has a pool of VOLEs.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::ecdsa::{
    PairSetup, SetupConfirmation, SetupError, SetupId, SetupInitiator, SetupOffer, SetupReply,
    SetupResponder, VoleKind,
};

use rand::RngExt;

use super::{PairJobKind, SchemeResult, Schemes};
use crate::encoding::hash_parts;
use crate::entropy::Purpose;
use crate::health::ShareState;
use crate::sign::{SetupStep, SignMessage, Urgency};
use crate::{Context, EcdsaMode, Instant, NodeId};

/// How long a setup outlives its replacement, whose pool fills meanwhile.
const RETIREMENT_DURATION: Duration = Duration::from_secs(30);
/// S9: refreshes cause no renewal of a setup below this age.
const MIN_RENEWAL_AGE: Duration = Duration::from_secs(120);
/// Those renewals are spread over this time.
const RENEWAL_SPREAD_MS: u64 = 30_000;
/// Limits the CPU time that a peer can claim by asking for new setups.
const MIN_EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// R11: doubles with each copy, up to 4 times this, because the earlier ones can still be queued.
/// A higher limit prolongs the warm-up after a lost step, and with it the use of three holders (S8).
const BACKGROUND_RESEND_INTERVAL: Duration = Duration::from_millis(900);
/// The first quarantine. Each further one lasts twice as long, up to 64 times this.
const QUARANTINE_DURATION: Duration = Duration::from_secs(10);
/// Exceeds the size of an offer and of a reply.
const MAX_STEP_BYTES: usize = 64 * 1024;

/// The setup with one process of a peer.
#[derive(Default)]
pub(super) struct Pairing {
    stage: SetupStage,
    /// The setup that stays in use while `stage` replaces it.
    replaced: Option<Arc<PairSetup>>,
    /// The previous setup, whose VOLEs remain usable, and when it is destroyed.
    retired: Option<(Arc<PairSetup>, Instant)>,
    /// When the initiator starts to replace the setup in use, and when both nodes destroy it.
    renews_at: Instant,
    expires_at: Instant,
    /// Whether the setup in use, and the retired one, have been live during a refresh.
    spans_refresh: [bool; 2],
    generation: u64,
    /// Whether a request waits for the setup, here or at the peer.
    is_urgent: bool,
    next_send_at: Instant,
    /// How often the step of `stage` has been sent.
    send_count: u32,
    next_exchange_at: Instant,
}

#[derive(Default)]
enum SetupStage {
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
    Finish(SetupResponder, SetupConfirmation),
}

impl Pairing {
    /// Replaces the stage. Attempts that still hold the previous setup can no longer use it.
    fn set_stage(&mut self, stage: SetupStage) {
        if let SetupStage::Ready(setup, _) = std::mem::replace(&mut self.stage, stage) {
            setup.destroy();
        }
        (self.next_send_at, self.send_count) = (Instant::default(), 0);
    }

    /// Like [`Self::set_stage`], but keeps a finished setup in use.
    fn start_renewal(&mut self, work: Work) {
        if let SetupStage::Ready(setup, _) = std::mem::take(&mut self.stage) {
            self.replaced = Some(setup);
        }
        self.set_stage(SetupStage::Queued(Box::new(work)));
    }

    /// Returns a live setup, which the peer can consider the current one.
    pub(super) fn find_setup_by_id(&self, setup_id: SetupId) -> Option<&Arc<PairSetup>> {
        let mut setups =
            self.find_current().into_iter().chain(self.retired.iter().map(|(setup, _)| setup));
        setups.find(|setup| setup.get_id() == setup_id && !setup.is_destroyed())
    }

    fn find_current(&self) -> Option<&Arc<PairSetup>> {
        match &self.stage {
            SetupStage::Ready(setup, _) => Some(setup),
            _ => self.replaced.as_ref(),
        }
    }

    fn destroy_retired(&mut self) {
        if let Some((setup, _)) = self.retired.take() {
            setup.destroy();
        }
    }

    /// Destroys the setups in use. An exchange that replaces them continues.
    fn destroy_setup(&mut self) {
        self.destroy_retired();
        if let Some(setup) = self.replaced.take() {
            setup.destroy();
        }
        if matches!(self.stage, SetupStage::Ready(..)) {
            self.set_stage(SetupStage::Missing);
        }
    }

    /// Destroys the setups in use, and the secrets of an open exchange.
    pub(super) fn erase_setups(&mut self) {
        self.destroy_setup();
        self.set_stage(SetupStage::Missing);
    }

    fn mark_urgent(&mut self) {
        if !matches!(self.stage, SetupStage::Ready(..))
            && !std::mem::replace(&mut self.is_urgent, true)
        {
            self.next_send_at = Instant::default();
        }
    }
}

impl Work {
    fn estimate_cost(&self) -> Duration {
        Duration::from_millis(match self {
            Self::Offer | Self::Confirm(..) => 3,
            Self::Reply(_) => 8,
            Self::Finish(..) => 1,
        })
    }

    fn run(
        self,
        context: &[u8; 32],
        kind: VoleKind,
        rng: &mut impl rand::CryptoRng,
    ) -> Result<SetupStage, SetupError> {
        Ok(match self {
            Self::Offer => SetupStage::Offered(Box::new(SetupInitiator::start(context, kind, rng))),
            Self::Reply(offer) => {
                SetupStage::Replied(Box::new(SetupResponder::start(context, kind, &offer, rng)?))
            }
            Self::Confirm(initiator, reply) => {
                let (setup, confirmation) = initiator.finish(&reply, rng)?;
                SetupStage::Ready(Arc::new(setup), Some(Box::new(confirmation)))
            }
            Self::Finish(responder, confirmation) => {
                SetupStage::Ready(Arc::new(responder.finish(&confirmation)?), None)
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

/// The output of the job with `serial`.
pub(crate) struct SetupResult {
    peer_id: NodeId,
    serial: u64,
    result: Result<SetupStage, SetupError>,
}

impl Schemes {
    /// Returns the setup with `peer_id`, unless it is unfinished or destroyed.
    pub(super) fn find_setup(&self, peer_id: NodeId) -> Option<&Arc<PairSetup>> {
        let setup = self.peers.get(&peer_id)?.process.pairing.find_current()?;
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
                && matches!(pairing.stage, SetupStage::Ready(..))
            {
                pairing.start_renewal(Work::Offer);
            }
            if pairing.retired.as_ref().is_some_and(|(_, expires_at)| now >= *expires_at) {
                pairing.destroy_retired();
                // A later theft of the session's keys must not open the messages of that setup.
                if std::mem::take(&mut pairing.spans_refresh[1]) {
                    context.shorten_link_lifetime(*peer_id);
                }
            }
            peer.process.voles.remove_destroyed();
            peer.process.voles.expire_refills(now);
        }
    }

    /// S9: has the setup with `peer_id` replaced soon, because it serves the shares of two versions.
    pub(crate) fn shorten_setup_lifetime(&mut self, context: &Context, peer_id: NodeId) {
        let Some(peer) = self.peers.get_mut(&peer_id) else { return };
        let pairing = &mut peer.process.pairing;
        if pairing.find_current().is_none()
            || std::mem::replace(&mut pairing.spans_refresh[0], true)
        {
            return;
        }
        // `renews_at` is random.
        let spread_ms = pairing.renews_at.0 / 1000;
        let age = context
            .limits
            .ecdsa_setup_lifetime
            .saturating_sub(pairing.expires_at - context.get_now());
        let delay = MIN_RENEWAL_AGE.saturating_sub(age)
            + Duration::from_millis(spread_ms % RENEWAL_SPREAD_MS);
        pairing.renews_at = pairing.renews_at.min(context.get_now() + delay);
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
        let peer = self.get_or_insert_peer(peer_id);
        peer.process.pairing.destroy_setup();
        peer.process.pairing.set_stage(SetupStage::Missing);
        peer.process.erase_voles();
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
        self.get_or_insert_pairing(peer_id).mark_urgent();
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
        let is_peer_recovering = (context.links.get_report(peer_id))
            .is_none_or(|report| report.condition.shares == ShareState::Recovering);
        let peer = self.get_or_insert_peer(peer_id);
        let pairing = &mut peer.process.pairing;
        // R11: a recovering responder requests its first setup itself, after its rebuild.
        let is_postponed = !pairing.is_urgent
            && (context.is_rebuilding
                || (is_initiator && is_peer_recovering && pairing.generation == 0));
        let step = match &pairing.stage {
            SetupStage::Missing if !has_ecdsa_key || is_postponed => return,
            SetupStage::Missing if is_initiator => {
                pairing.set_stage(SetupStage::Queued(Box::new(Work::Offer)));
                return self.start_setup_job(context, peer_id);
            }
            SetupStage::Queued(_) => return self.start_setup_job(context, peer_id),
            SetupStage::Computing(_) | SetupStage::Ready(..) => return,
            _ if now < pairing.next_send_at => return,
            SetupStage::Missing => SetupStep::Request,
            SetupStage::Offered(offered) => SetupStep::Offer(offered.1.clone()),
            SetupStage::Replied(replied) => SetupStep::Reply(replied.1.clone()),
        };
        pairing.next_send_at = now
            + if pairing.is_urgent {
                2 * context.get_health(peer_id).get_timeout(now)
            } else {
                BACKGROUND_RESEND_INTERVAL * (1 << pairing.send_count.min(2))
            };
        pairing.send_count = pairing.send_count.saturating_add(1);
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
        let pairing = self.get_or_insert_pairing(peer_id);
        let is_current = generation == pairing.generation;
        let is_newer = generation > pairing.generation;
        match (step, &pairing.stage) {
            (SetupStep::Request, SetupStage::Queued(_) | SetupStage::Computing(_)) => {}
            (SetupStep::Request, stage)
                if is_current || is_newer || matches!(stage, SetupStage::Missing) =>
            {
                pairing.generation = pairing.generation.max(generation);
                pairing.set_stage(SetupStage::Queued(Box::new(Work::Offer)));
            }
            (
                SetupStep::Request | SetupStep::Reply(_),
                SetupStage::Ready(_, Some(confirmation)),
            ) => {
                let step = SetupStep::Confirmation((**confirmation).clone());
                return self.send_setup_step(context, peer_id, step);
            }
            (SetupStep::Offer(offer), _) if is_newer => {
                pairing.generation = generation;
                pairing.start_renewal(Work::Reply(offer));
            }
            (SetupStep::Reply(reply), SetupStage::Offered(_)) if is_current => {
                if let SetupStage::Offered(offered) = std::mem::take(&mut pairing.stage) {
                    pairing
                        .set_stage(SetupStage::Queued(Box::new(Work::Confirm(offered.0, reply))));
                }
            }
            (SetupStep::Confirmation(confirmation), SetupStage::Replied(_)) if is_current => {
                if let SetupStage::Replied(replied) = std::mem::take(&mut pairing.stage) {
                    pairing.set_stage(SetupStage::Queued(Box::new(Work::Finish(
                        replied.0,
                        confirmation,
                    ))));
                }
            }
            // The initiator finished an exchange that this node has forgotten. The next request names it.
            (SetupStep::Confirmation(_), _) if is_newer => {
                pairing.generation = generation;
                pairing.set_stage(SetupStage::Missing);
            }
            _ => {}
        }
        if is_urgent {
            pairing.mark_urgent();
        }
        self.advance_setup(context, peer_id);
    }

    /// Starts the queued job of the setup with `peer_id`, if there is one that may start.
    pub(super) fn start_setup_job(&mut self, context: &mut Context, peer_id: NodeId) {
        let (now, has_free_slot) = (context.get_now(), self.pacer.is_slot_free(PairJobKind::Setup));
        let is_eligible = context.has_link(peer_id) && !self.is_quarantined(context, peer_id);
        let pairing = self.get_or_insert_pairing(peer_id);
        let SetupStage::Queued(work) = &pairing.stage else { return };
        let is_new_exchange = matches!(**work, Work::Offer | Work::Reply(_));
        // The initiator already uses a setup that it has confirmed.
        let is_paced = !pairing.is_urgent && !matches!(**work, Work::Finish(..));
        if !is_eligible
            || (is_paced && !has_free_slot)
            || (is_paced && is_new_exchange && context.is_rebuilding)
            || (is_new_exchange && now < pairing.next_exchange_at)
        {
            return;
        }
        let Some(pair_context) = self.derive_pair_context(context, peer_id) else { return };
        let serial = self.allocate_serial();
        let pairing = self.get_or_insert_pairing(peer_id);
        let SetupStage::Queued(work) =
            std::mem::replace(&mut pairing.stage, SetupStage::Computing(serial))
        else {
            return;
        };
        if is_new_exchange {
            pairing.next_exchange_at = now + MIN_EXCHANGE_INTERVAL;
        }
        if matches!(*work, Work::Offer) {
            pairing.generation = serial.max(pairing.generation.saturating_add(1));
        }
        let entropy = context.entropy.clone();
        let kind = match context.ecdsa_mode {
            EcdsaMode::Baseline => VoleKind::Binary,
            EcdsaMode::Compact => VoleKind::Base16,
        };
        // R9: a request that waits only lifts the pacing. A returning zone needs hundreds of setups.
        let urgency = match *work {
            Work::Finish(..) => Urgency::Awaited,
            _ => Urgency::Surplus,
        };
        let cost = work.estimate_cost();
        let run_step = move || {
            let result =
                work.run(&pair_context, kind, &mut entropy.create_generator(Purpose::EcdsaSetup));
            SchemeResult::Setup(SetupResult { peer_id, serial, result })
        };
        match is_paced {
            true => self.start_paced_job(context, peer_id, PairJobKind::Setup, cost, run_step),
            false => self.start_pair_job(context, peer_id, urgency, cost, run_step),
        }
    }

    pub(super) fn finish_setup_job(&mut self, context: &mut Context, job: SetupResult) {
        let SetupResult { peer_id, serial, result } = job;
        if matches!(self.get_or_insert_pairing(peer_id).stage, SetupStage::Computing(running) if running == serial)
        {
            self.finish_setup_step(context, peer_id, result);
        }
    }

    fn finish_setup_step(
        &mut self,
        context: &mut Context,
        peer_id: NodeId,
        result: Result<SetupStage, SetupError>,
    ) {
        let stage = match result {
            Ok(stage) => stage,
            Err(SetupError::TranscriptMismatch) => SetupStage::Missing,
            Err(error) => return self.quarantine_peer(context, peer_id, error.to_string()),
        };
        let (now, lifetime) = (context.get_now(), context.limits.ecdsa_setup_lifetime);
        // The random delay keeps the setups of a node that has started from being replaced together.
        let renewal_delay = context.rng.random_range(lifetime / 2..=lifetime * 3 / 4);
        let pairing = self.get_or_insert_pairing(peer_id);
        pairing.set_stage(stage);
        let SetupStage::Ready(_, confirmation) = &pairing.stage else {
            return self.advance_setup(context, peer_id);
        };
        let confirmation = confirmation.clone();
        pairing.is_urgent = false;
        pairing.destroy_retired();
        let retired_until = pairing.expires_at.min(now + RETIREMENT_DURATION);
        pairing.spans_refresh = [false, pairing.spans_refresh[0]];
        pairing.retired = pairing.replaced.take().map(|setup| (setup, retired_until));
        (pairing.renews_at, pairing.expires_at) = (now + renewal_delay, now + lifetime);
        if let Some(confirmation) = confirmation {
            self.send_setup_step(context, peer_id, SetupStep::Confirmation(*confirmation));
        }
        self.get_vole_pool(peer_id).remove_destroyed();
        self.advance_refills(context, peer_id);
    }

    fn send_setup_step(&mut self, context: &mut Context, peer_id: NodeId, step: SetupStep) {
        let Pairing { generation, is_urgent, .. } = *self.get_or_insert_pairing(peer_id);
        context.send_message(
            peer_id,
            SignMessage::Setup { generation, is_urgent, step: Box::new(step) },
        );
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

    fn get_or_insert_pairing(&mut self, peer_id: NodeId) -> &mut Pairing {
        &mut self.get_or_insert_peer(peer_id).process.pairing
    }
}
