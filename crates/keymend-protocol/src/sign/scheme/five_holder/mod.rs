//! ECDSA by all five holders, on triple seeds (S8). `docs/internals/ecdsa-five-holders.md` specifies it.
//!
//! A signature takes 3 one-way delays: the proposal with the coordinator's nonce point, the other
//! holders' nonce points, and their fragments.

mod coordinator;
mod deferral;
mod exemption;
mod holder;
mod message;
mod replay;
mod round;
mod seed;

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::ecdsa::Fragment;
use keymend_crypto::ecdsa::five_holder::{AwaitingPoints, NonceMessage, RoundError};

pub use self::message::{AllHolders, FiveHolderMessage, FiveHolderStart};
pub use self::seed::{DeliveredSeed, MemberPair, SeedCursor, SeedUpdate};
use super::early::EarlyMessages;
use super::{SchemeResult, Schemes};
use crate::api::RequestError;
use crate::cluster::Holders;
use crate::key::KeyEntry;
use crate::sign::interface::{Aggregate, AggregateError};
use crate::sign::suspension::Suspensions;
use crate::sign::{AttemptId, SigningResult};
use crate::{Context, NodeId};

/// The state of the protocol. None of it is ever stored.
#[derive(Default)]
pub(super) struct FiveHolderState {
    seeds: seed::Seeds,
    used_contexts: replay::UsedContexts,
    /// The attempts that this node coordinates.
    attempts: BTreeMap<AttemptId, Box<coordinator::FiveHolderAttempt>>,
    /// S8: numbers those attempts, so this process never proposes a context twice.
    sequence: u64,
    /// The recent wait for its audit log that each holder has reported with its last fragment.
    audit_delays: BTreeMap<NodeId, Duration>,
    /// The sessions of the other coordinators, by coordinator.
    sessions: BTreeMap<NodeId, BTreeMap<AttemptId, Box<holder::Session>>>,
    deferred_points: deferral::DeferredPoints,
    early_points: BTreeMap<NodeId, EarlyMessages<NonceMessage, 1024>>,
    /// The holder sets, each in ascending order, that use the fallback after a failure or a stall.
    /// The fallback costs several times as much, so a long suspension would overload a busy key.
    suspensions: Suspensions<Holders, 20, 1000>,
}

/// The output of a job.
pub(crate) enum FiveHolderResult {
    Seeds(Vec<seed::NewSeed>),
    CoordinatorPoint(AttemptId, Result<AwaitingPoints, RoundError>),
    Aggregate(AttemptId, Holders, Box<Result<Aggregate, AggregateError>>),
    HolderPoint(holder::SessionHandle, Result<Result<AwaitingPoints, RoundError>, RequestError>),
    Fragment(holder::SessionHandle, NonceMessage, Result<Fragment, RoundError>),
}

impl From<FiveHolderResult> for SigningResult {
    fn from(result: FiveHolderResult) -> Self {
        SchemeResult::FiveHolder(result).into()
    }
}

impl Schemes {
    pub(super) fn handle_five_holder_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: FiveHolderMessage,
    ) {
        match message {
            FiveHolderMessage::Start(start) => {
                self.join_five_holder_session(context, sender, &start)
            }
            FiveHolderMessage::Point { session_id, nonce }
                if session_id.coordinator == context.id =>
            {
                self.accept_response(context, sender, session_id.attempt_id, *nonce);
            }
            FiveHolderMessage::Point { session_id, nonce } => {
                self.accept_point(context, sender, session_id, *nonce);
            }
            FiveHolderMessage::Fragment { attempt_id, fragment, nonce, audit_delay_us } => {
                let audit_delay = Duration::from_micros(audit_delay_us.into());
                self.five_holder.audit_delays.insert(sender, audit_delay);
                if let Some(nonce) = nonce {
                    self.accept_response(context, sender, attempt_id, *nonce);
                }
                self.accept_five_holder_fragment(context, sender, attempt_id, *fragment);
            }
            FiveHolderMessage::Abort { attempt_id } => {
                self.accept_abort(context, sender, attempt_id)
            }
            FiveHolderMessage::SeedCursor { cursor, needs_reply } => {
                self.five_holder.seeds.accept_cursor(context, sender, cursor, needs_reply);
            }
            FiveHolderMessage::SeedUpdate(update) => {
                self.five_holder.seeds.accept_update(context, sender, *update);
            }
            FiveHolderMessage::SeedRetirement(seeds) => {
                self.five_holder.seeds.accept_retirement(context, sender, seeds);
            }
        }
    }

    pub(super) fn handle_five_holder_result(
        &mut self,
        context: &mut Context,
        result: FiveHolderResult,
    ) {
        match result {
            FiveHolderResult::Seeds(seeds) => {
                self.five_holder.seeds.finish_generation(context, seeds)
            }
            FiveHolderResult::CoordinatorPoint(attempt_id, result) => {
                self.send_five_holder_proposals(context, attempt_id, result);
            }
            FiveHolderResult::Aggregate(attempt_id, holders, result) => {
                self.finish_five_holder_attempt(context, attempt_id, holders, result);
            }
            FiveHolderResult::HolderPoint(handle, result) => {
                self.send_point(context, handle, result)
            }
            FiveHolderResult::Fragment(handle, nonce, result) => {
                self.release_five_holder_fragment(context, handle, nonce, result);
            }
        }
    }

    /// S8: the seeds of one signature reveal the key whatever its version, so a refresh retires them.
    pub(crate) fn retire_refreshed_seeds(
        &mut self,
        context: &Context,
        previous: &KeyEntry,
        entry: &KeyEntry,
    ) {
        let Some((old, new)) = previous.get_committed().next().zip(entry.get_committed().next())
        else {
            return;
        };
        let holders = [old.record.holders, new.record.holders];
        // A holder that has missed a refresh may see only the version that supersedes it.
        if old.id != new.id
            && new.record.descriptor.scheme == Scheme::EcdsaSecp256k1
            && (new.record.is_refresh() || holders[0] == holders[1])
        {
            for record in [&old.record, &new.record] {
                self.five_holder.seeds.retire_seeds(context, record);
            }
        }
    }

    pub(crate) fn count_triple_seeds(&self) -> usize {
        self.five_holder.seeds.table.count_seeds()
    }

    pub(crate) fn handle_seed_timer(&mut self, context: &mut Context) {
        self.five_holder.seeds.handle_timer(context);
    }
}

impl FiveHolderState {
    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        let now = context.get_now();
        // S8: a context is forgotten only after its seeds.
        self.seeds.handle_tick(context);
        self.used_contexts.remove_expired_windows(now);
        // P6: a coordinator that gives up sends nothing.
        for sessions in self.sessions.values_mut() {
            sessions.retain(|_, session| now < session.expires_at);
        }
        self.early_points.values_mut().for_each(|points| points.expire_messages(now));
        self.suspensions.remove_expired_entries(now);
    }

    pub(super) fn handle_peer_connected(&mut self, context: &mut Context, peer_id: NodeId) {
        self.seeds.request_cursor(context, peer_id);
    }

    /// Ends the sessions with a peer that has lost its link, or has restarted.
    pub(super) fn handle_peer_lost(&mut self, context: &mut Context, peer_id: NodeId) {
        self.seeds.update_peer(context, peer_id);
        self.early_points.remove(&peer_id);
        for (coordinator, sessions) in &mut self.sessions {
            sessions.retain(|attempt_id, session| {
                let is_lost = session.peers.contains(&peer_id);
                if is_lost && *coordinator != peer_id {
                    context.send_message(
                        *coordinator,
                        FiveHolderMessage::Abort { attempt_id: *attempt_id },
                    );
                }
                !is_lost
            });
        }
    }

    /// S9: erases every seed. The caller ends the sessions.
    pub(super) fn erase_seeds(&mut self) {
        self.seeds.erase_all();
    }

    pub(super) fn count_sessions(&self) -> usize {
        self.attempts.len() + self.sessions.values().map(BTreeMap::len).sum::<usize>()
    }
}
