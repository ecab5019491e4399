//! The signing protocols, and the secrets that they keep per pair of processes.
//!
//! A scheme runs the attempts that the planner starts, and answers other coordinators. It decides
//! no retry and calls nothing in the planner: it queues [`Report`]s.

mod background;
mod early;
mod ecdsa;
mod ecdsa_attempt;
mod ecdsa_round;
pub mod five_holder;
mod frost;
mod halves;
mod method;
mod nonce;
mod peer;
mod pool;
mod refill;
mod repeats;
mod sender_pool;
mod setup;
mod vole_pool;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keymend_crypto::Curve;

pub(crate) use self::background::PairJobKind;
pub use self::method::Method;
use super::input::SigningResult;
use super::interface::{Aggregate, AggregateError, Progress, Report};
use super::{AttemptId, SessionId, SignMessage};
use crate::invariant::{InvariantResult, require_equal};
use crate::schedule::JobResult;
use crate::{Context, Limits, NodeId, Priority};

/// The state of all protocols. None of it is ever stored (S1).
#[derive(Default)]
pub(crate) struct Schemes {
    repeats: repeats::RepeatBudget,
    /// Includes this node, which draws its own nonces from a pool too.
    peers: BTreeMap<NodeId, peer::SigningPeer>,
    /// The pools that have received commitments, and may have waiting requests.
    refilled_pools: BTreeSet<(NodeId, Curve)>,
    five_holder: five_holder::FiveHolderState,
    frost_attempts: BTreeMap<AttemptId, Box<frost::FrostAttempt>>,
    ecdsa_attempts: BTreeMap<AttemptId, Box<ecdsa_attempt::EcdsaAttempt>>,
    ecdsa_sessions: BTreeMap<SessionId, Box<ecdsa::Session>>,
    /// The receiver halves that those sessions take from all pools.
    vole_usage: vole_pool::EventRate,
    pacer: background::Pacer,
    /// The estimated CPU time of the unfinished signing jobs.
    backlog: Duration,
    serial_count: u64,
    reports: VecDeque<Report>,
}

/// The output of a scheme's job.
#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
pub(crate) enum SchemeResult {
    FiveHolder(five_holder::FiveHolderResult),
    Nonces(nonce::NonceBatch),
    FrostShare(frost::ShareResult),
    Setup(setup::SetupResult),
    Refill(refill::RefillResult),
    /// The result of a paced job, with its cost.
    Paced(Duration, Box<SchemeResult>),
    EcdsaRound(ecdsa_round::RoundResult),
    Aggregate(AttemptId, Box<Result<Aggregate, AggregateError>>),
}

impl Schemes {
    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: SignMessage,
    ) {
        match message {
            SignMessage::NonceRequest { curve, count } => {
                self.issue_nonces(context, sender, curve, count)
            }
            SignMessage::Nonces { curve, first_id, commitments } => {
                self.accept_commitments(context, sender, curve, first_id, commitments);
            }
            SignMessage::NoncesErased { curve, next_id } => {
                self.get_or_insert_commitment_pool(sender, curve).remove_commitments(next_id);
                self.replenish_commitments(context, sender, curve);
            }
            SignMessage::FiveHolder(message) => {
                self.handle_five_holder_message(context, sender, message)
            }
            SignMessage::FrostStart(start) => self.sign_frost_share(context, sender, *start),
            SignMessage::FrostShare { attempt_id, share } => {
                self.accept_frost_share(context, sender, attempt_id, share);
            }
            SignMessage::EcdsaStart { proposal, round1 } => {
                self.join_ecdsa_session(context, sender, proposal, round1);
            }
            SignMessage::EcdsaRound1 { session_id, message } => {
                self.accept_round1(context, sender, session_id, message);
            }
            SignMessage::EcdsaRound2 { session_id, message } => {
                self.accept_round2(context, sender, session_id, message);
            }
            SignMessage::EcdsaFragment { attempt_id, fragment } => {
                self.accept_fragment(context, sender, attempt_id, fragment);
            }
            SignMessage::EcdsaCancel { attempt_id } => {
                self.close_ecdsa_session(SessionId { coordinator: sender, attempt_id });
            }
            SignMessage::Setup { generation, is_urgent, step } => {
                self.accept_setup_step(context, sender, generation, is_urgent, *step);
            }
            SignMessage::Vole(message) => self.accept_vole_message(context, sender, message),
            // The planner handles these.
            SignMessage::Refusal { .. }
            | SignMessage::Probe { .. }
            | SignMessage::ProbeAck { .. }
            | SignMessage::AuditCopy { .. }
            | SignMessage::AuditCopyAck { .. } => {}
        }
    }

    pub(super) fn handle_result(&mut self, context: &mut Context, result: SchemeResult) {
        match result {
            SchemeResult::FiveHolder(result) => self.handle_five_holder_result(context, result),
            SchemeResult::Nonces(batch) => self.send_commitments(context, batch),
            SchemeResult::FrostShare(result) => self.release_frost_share(context, result),
            SchemeResult::Setup(result) => self.finish_setup_job(context, result),
            SchemeResult::Refill(result) => self.finish_refill_job(context, result),
            SchemeResult::Paced(cost, result) => {
                self.start_pause(context, cost, &result);
                self.handle_result(context, *result);
            }
            SchemeResult::EcdsaRound(result) => self.finish_round(context, result),
            SchemeResult::Aggregate(attempt_id, result) => {
                self.reports.push_back(Report::Finished(attempt_id, result));
            }
        }
    }

    pub(super) fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front().or_else(|| self.pop_nonce_waiter().map(Report::Prepared))
    }

    /// Counts the sessions that hold a secret of an unfinished attempt.
    pub(super) fn count_sessions(&self) -> usize {
        self.ecdsa_sessions.len() + self.five_holder.count_sessions()
    }

    pub(super) fn get_backlog(&self) -> Duration {
        self.backlog
    }

    /// Returns a positive number that exceeds all earlier ones of this process.
    pub(super) fn allocate_serial(&mut self) -> u64 {
        self.serial_count += 1;
        self.serial_count
    }

    /// Runs a job that a request waits for. `cost` estimates its CPU time, for admission (S6).
    pub(super) fn start_signing_job<T: Into<SigningResult>>(
        &mut self,
        context: &mut Context,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) {
        self.backlog += cost;
        context.start_job(Priority::Signing, move || JobResult::Signing(cost, work().into()));
    }

    pub(super) fn finish_signing_job(&mut self, cost: Duration) {
        self.backlog -= cost;
    }

    fn report_progress(&mut self, attempt_id: AttemptId, progress: Progress) {
        self.reports.push_back(Report::Progress(attempt_id, progress));
    }

    /// Ends an attempt that has all its parts with the result of `aggregate`.
    fn start_aggregation(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        cost: Duration,
        aggregate: impl FnOnce() -> Result<Aggregate, AggregateError> + Send + 'static,
    ) {
        self.report_progress(attempt_id, Progress::Complete);
        self.start_signing_job(context, cost, move || {
            SchemeResult::Aggregate(attempt_id, Box::new(aggregate()))
        });
    }

    pub(super) fn check_invariants(&self, limits: &Limits, has_jobs: bool) -> InvariantResult {
        require_equal("the unhandled report count", self.reports.len(), 0)?;
        for (peer_id, peer) in &self.peers {
            let sessions = self.ecdsa_sessions.keys().filter(|id| id.coordinator == *peer_id);
            require_equal("a peer's session_count", peer.session_count, sessions.count())?;
            let pool = &peer.process.voles;
            pool.sender_halves.check_invariants(limits)?;
            let closed =
                pool.waiters.iter().filter(|(_, id)| !self.ecdsa_sessions.contains_key(id));
            require_equal("the closed sessions that wait for a VOLE", closed.count(), 0)?;
            require_equal(
                "the halves that a waiting session could take",
                pool.waiters.len().min(pool.receiver_halves.len()),
                0,
            )?;
            if !has_jobs {
                require_equal("a peer's answer_job_count", peer.answer_job_count, 0)?;
                require_equal("a peer's backlog", peer.backlog, Duration::ZERO)?;
                let pending_counts = peer.process.nonces.iter().map(|pool| pool.pending_count);
                require_equal("a peer's pending nonce count", pending_counts.sum(), 0usize)?;
            }
        }
        if has_jobs {
            return Ok(());
        }
        require_equal("the signing backlog", self.backlog, Duration::ZERO)
    }
}
