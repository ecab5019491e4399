//! One attempt at its coordinator: its signers' responses and their timeout.

use std::sync::Arc;
use std::time::Duration;

use super::Planner;
use super::coordinator::SigningCoordination;
use super::queue::count_slots;
use super::selection::Choice;
use crate::attempts::{Cause, Token};
use crate::key::KeyRecord;
use crate::sign::interface::{AttemptPlan, Progress, Start};
use crate::sign::{AttemptId, Method};
use crate::{Context, Counter, Instant, NodeId};

/// How long the signers of a stalled attempt rank behind the others.
const STALL_SUSPICION: Duration = Duration::from_millis(500);
/// From this round trip on, finding two silent holders one after the other takes too long.
const PROBED_ROUND_TRIP: Duration = Duration::from_millis(10);

/// An attempt that can still succeed.
pub(super) struct Attempt {
    pub(super) id: AttemptId,
    pub(super) method: Method,
    pub(super) record: Arc<KeyRecord>,
    /// The other signers.
    pub(super) peers: Vec<NodeId>,
    /// Those of `peers` that have sent nothing for this attempt.
    unresponsive_peers: Vec<NodeId>,
    pub(super) slot_count: usize,
    pub(super) created_at: Instant,
    pub(super) phase: Phase,
    /// Whether `phase` has exceeded its timeout.
    pub(super) is_overdue: bool,
    /// The time that a refill can add to a phase. See [`Progress::Delayed`].
    pub(super) refill_time: Option<Duration>,
    pub(super) token: Option<Token>,
}

/// What an attempt waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// This node's first job.
    Computing,
    /// The signers' first responses to the proposals, which were sent at this time.
    Proposed(Instant),
    /// The rounds after the first responses, of which the last arrived at this time.
    Acknowledged(Instant),
    /// This node's last job.
    Aggregating,
}

pub(super) fn sort_pair([first, second]: [NodeId; 2]) -> [NodeId; 2] {
    [first.min(second), first.max(second)]
}

impl Attempt {
    /// Returns when the phase is overdue. This node's own jobs never are: a hedge would wait too.
    pub(super) fn get_due_time(&self, context: &Context) -> Option<Instant> {
        let get_timeout = |peer| {
            context.peer_health[peer].get_timeout(context.get_now())
                + self.refill_time.unwrap_or_default()
        };
        match self.phase {
            Phase::Computing | Phase::Aggregating => None,
            Phase::Proposed(since) => {
                Some(since + self.unresponsive_peers.iter().map(get_timeout).min()?)
            }
            // T4: a fragment waits for its signer's audit log, unlike the responses that set the timeout.
            Phase::Acknowledged(since) => {
                let audit_delay = context.audit_delay.get_delay(context.get_now());
                Some(since + audit_delay + self.peers.iter().map(get_timeout).max()?)
            }
        }
    }

    /// Returns whether load is not what delays this overdue attempt: a link between two signers is
    /// cut, or one withholds a message. Three signers get extra time, for a refill between them.
    pub(super) fn has_silent_link(&self, context: &Context) -> bool {
        self.find_stall_duration(context).is_some_and(|duration| {
            self.has_all_holders() || duration >= context.limits.latency_target / 3
        })
    }

    /// Returns how long the signers have awaited each other, if each answers this node promptly.
    pub(super) fn find_stall_duration(&self, context: &Context) -> Option<Duration> {
        let now = context.get_now();
        let mut peers = self.peers.iter();
        let since = match self.phase {
            Phase::Acknowledged(since) => since,
            // A signer's first response waits for a VOLE from the other.
            Phase::Proposed(since)
                if self.find_pair().is_some()
                    && !peers.clone().any(|peer| context.is_silent(*peer)) =>
            {
                since
            }
            _ => return None,
        };
        (!peers.any(|peer| context.peer_health[peer].is_congested(now))).then(|| now - since)
    }

    /// Returns the two other signers, if they have to exchange messages with each other.
    pub(super) fn find_pair(&self) -> Option<[NodeId; 2]> {
        (self.method == Method::EcdsaThree).then(|| sort_pair([self.peers[0], self.peers[1]]))
    }

    /// Returns the longest time that the attempt's messages can spend on an idle network.
    ///
    /// Two other signers are at most as far apart as their paths through this node.
    pub(super) fn bound_network_time(&self, context: &Context) -> Duration {
        let round_trips = self.peers.iter().map(|peer| context.peer_health[peer].get_round_trip());
        let [longest, second] = round_trips.fold([Duration::ZERO; 2], |[longest, second], next| {
            [longest.max(next), second.max(longest.min(next))]
        });
        longest
            + (longest + second) * (self.method.get_delay_count() - 2) / 2
            + self.refill_time.unwrap_or_default()
    }
}

impl Planner {
    /// Starts the attempt at `index` of a plan, with signers that are prepared.
    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        Choice { method, version, peers }: Choice,
        cause: Cause,
        index: u32,
    ) {
        let now = context.get_now();
        let id = AttemptId { signing_id: coordination.id, number: coordination.attempt_count };
        let timeout = peers.iter().map(|peer| context.get_health(*peer).get_timeout(now)).max();
        coordination.attempt_count += 1;
        coordination.history.record_attempt(now, &peers, 2 * timeout.unwrap_or_default());
        let record = version.record.clone();
        let plan = AttemptPlan {
            method,
            attempt_id: id,
            request: coordination.request.clone(),
            target: coordination.target,
            version,
            peers: peers.clone(),
            remaining: coordination.deadline - now,
        };
        let start = self.schemes.start_attempt(context, plan);
        coordination.has_failure = start.is_none();
        let phase = match start {
            Some(Start::Sent) => Phase::Proposed(now),
            Some(Start::Computing) => Phase::Computing,
            None => return,
        };
        context.add_count(Counter::Attempts(method, cause), 1);
        // S5: the spare holders acknowledge too, so the first hedge avoids a second silent one.
        if peers.iter().any(|peer| context.get_health(*peer).get_round_trip() >= PROBED_ROUND_TRIP)
        {
            let spares = record.holders.into_iter().filter(|holder| !peers.contains(holder));
            spares.for_each(|spare| context.probe_peer(spare));
        }
        peers.iter().for_each(|peer| context.get_health(*peer).open_attempt_count += 1);
        let attempt = Attempt {
            id,
            method,
            record,
            unresponsive_peers: peers.clone(),
            peers,
            slot_count: count_slots(&coordination.request),
            created_at: now,
            phase,
            is_overdue: false,
            refill_time: None,
            token: self.budget.record_attempt(cause, index),
        };
        self.quorum_loads.add_attempt(&attempt);
        coordination.attempts.push(attempt);
    }

    pub(super) fn close_attempt(&mut self, context: &mut Context, attempt: &Attempt) {
        attempt.peers.iter().for_each(|peer| context.get_health(*peer).open_attempt_count -= 1);
        self.quorum_loads.remove_attempt(attempt);
        self.schemes.close_attempt(context, attempt.method, attempt.id);
    }

    /// Advances the phase of an attempt. The request's timer stays, unless it would be too late.
    pub(super) fn record_progress(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        progress: Progress,
    ) {
        let Some(coordination) = self.coordinations.get_mut(&attempt_id.signing_id) else { return };
        let Some(attempt) =
            coordination.attempts.iter_mut().find(|attempt| attempt.id == attempt_id)
        else {
            return;
        };
        let now = context.get_now();
        attempt.phase = match (progress, attempt.phase) {
            (Progress::Sent, _) => Phase::Proposed(now),
            (Progress::Delayed, phase) => {
                let round_trips =
                    attempt.peers.iter().map(|peer| context.peer_health[peer].get_round_trip());
                attempt.refill_time = round_trips.max();
                if matches!(phase, Phase::Acknowledged(_)) {
                    Phase::Acknowledged(now)
                } else {
                    phase
                }
            }
            (Progress::Complete, _) => Phase::Aggregating,
            (Progress::Responded(sender), Phase::Proposed(since))
                if attempt.unresponsive_peers.contains(&sender) =>
            {
                let latency_target = context.limits.latency_target;
                let health = context.get_health(sender);
                let is_sample = attempt.refill_time.is_none();
                if is_sample {
                    health.record_response(now, now - since, latency_target);
                }
                if is_sample && attempt.unresponsive_peers.len() == attempt.peers.len() {
                    let delay = (now - since).saturating_sub(health.get_round_trip());
                    self.common_delay.record_sample(now, delay.max(coordination.own_delay));
                }
                if is_sample && health.is_behind() {
                    context.probe_peer(sender);
                }
                attempt.unresponsive_peers.retain(|peer| *peer != sender);
                if !attempt.unresponsive_peers.is_empty() {
                    return;
                }
                Phase::Acknowledged(now)
            }
            (Progress::Responded(_), _) => return,
        };
        attempt.is_overdue = false;
        if let Some(due_at) = attempt.get_due_time(context) {
            coordination.wake_by(context, due_at);
        }
    }

    /// Notes who delays each attempt whose timeout has passed. The attempt stays open.
    pub(super) fn mark_overdue_attempts(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        grace_period: Duration,
    ) {
        let (now, history) = (context.get_now(), &mut coordination.history);
        for attempt in coordination.attempts.iter_mut().filter(|attempt| !attempt.is_overdue) {
            attempt.is_overdue =
                attempt.get_due_time(context).is_some_and(|due_at| now >= due_at + grace_period);
            if !attempt.is_overdue {
                continue;
            }
            let mut suspects = attempt.unresponsive_peers.clone();
            if let Phase::Proposed(since) = attempt.phase {
                suspects.retain(|peer| now - since >= context.get_health(*peer).get_round_trip());
                suspects
                    .iter()
                    .for_each(|peer| history.get_or_insert_holder(*peer).failure_score += 2);
                history.has_culprit = true;
            } else {
                // After the first responses, any signer can stall the others.
                suspects.clone_from(&attempt.peers);
                if attempt.find_stall_duration(context).is_some() {
                    match attempt.find_pair() {
                        Some(pair) => self.unlinked_pairs.record_failure(now, pair),
                        None => {
                            self.schemes.record_five_holder_stall(context, attempt.record.holders)
                        }
                    }
                }
                history.record_unattributed(&suspects);
                if let [straggler] =
                    self.schemes.list_awaited(context, attempt.method, attempt.id)[..]
                {
                    history.suspect_zone(&context.cluster, attempt.record.holders, straggler);
                }
            }
            for peer in suspects {
                // A timeout is no latency sample: it would lengthen the next timeout of a silent peer.
                context.get_health(peer).suspect_until(now + STALL_SUSPICION);
                context.probe_peer(peer);
            }
        }
    }
}
