//! One attempt at its coordinator: its signers' responses, and how late it is.

use std::sync::Arc;
use std::time::Duration;

use super::Planner;
use super::coordinator::SigningCoordination;
use super::selection::{Choice, scale_response_time};
use crate::attempts::Cause;
use crate::key::KeyRecord;
use crate::peer_health::{MAX_JITTER, PeerHealth};
use crate::sign::interface::{AttemptPlan, Progress, SIGNING_TIMEOUT, Start};
use crate::sign::{AttemptId, Method};
use crate::{Context, Counter, Instant, NodeId};

/// With fewer round trips than this left, a probe that waits for a late attempt comes too late.
const PROBED_ROUND_TRIP_COUNT: u32 = 8;

/// An attempt that can still succeed.
pub(super) struct Attempt {
    pub(super) id: AttemptId,
    pub(super) method: Method,
    pub(super) record: Arc<KeyRecord>,
    /// The other signers.
    pub(super) peers: Vec<NodeId>,
    /// Bit `n` is set once `peers[n]` has sent something for this attempt.
    responded_mask: u8,
    pub(super) created_at: Instant,
    pub(super) phase: Phase,
    /// Whether the request's history blames a signer for the delay of `phase`.
    is_blamed: bool,
    /// See [`Progress::Delayed`].
    pub(super) has_awaited_refill: bool,
    /// What it has taken from the budget.
    pub(super) token_count: u32,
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

/// Returns the longest of the times that `get_time` yields for `peers`.
pub(super) fn find_longest(
    context: &Context,
    peers: &[NodeId],
    get_time: impl Fn(&PeerHealth) -> Duration,
) -> Duration {
    peers.iter().map(|peer| get_time(&context.peer_health[peer])).max().unwrap_or_default()
}

impl Attempt {
    /// Returns when `phase` usually ends. This node's own jobs are never late: a hedge would wait too.
    fn get_due_time(&self, context: &Context) -> Option<Instant> {
        // A queue that grows at one of five holders would make any delay usual, although three can avoid it.
        let max_queueing = match self.method {
            Method::EcdsaFive => context.limits.latency_target / 6,
            _ => SIGNING_TIMEOUT,
        };
        let response_time = find_longest(context, &self.peers, |health| {
            health.get_usual_response_time().min(health.get_round_trip() + max_queueing)
        });
        let refill_time = response_time * self.has_awaited_refill.into();
        match self.phase {
            Phase::Computing | Phase::Aggregating => None,
            Phase::Proposed(since) => Some(since + response_time + refill_time),
            // T4: a fragment waits for its signer's audit log, unlike the first responses.
            Phase::Acknowledged(since) => Some(
                since
                    + (scale_response_time(self.method, response_time) - response_time)
                    + refill_time
                    + context.audit_delay.get_delay(context.get_now()),
            ),
        }
    }

    /// Returns by how much the attempt is now predicted to end later than usual.
    pub(super) fn predict_delay(&self, context: &Context) -> Duration {
        let now = context.get_now();
        let Some(due_at) = self.get_due_time(context) else { return Duration::ZERO };
        // A signer that is late for one round is expected to be late for the others too. The time
        // that is allowed for audit logs does not explain it.
        let max_delay = now + context.audit_delay.get_delay(now) - due_at;
        let signer_delay = self.get_signer_delay(context).min(max_delay);
        (now - due_at).max(scale_response_time(self.method, signer_delay))
    }

    /// Returns the earliest time at which [`Self::predict_delay`] can exceed [`MAX_JITTER`].
    pub(super) fn get_update_time(&self, context: &Context) -> Instant {
        let now = context.get_now();
        let round_trip = || find_longest(context, &self.peers, PeerHealth::get_round_trip);
        self.get_due_time(context).unwrap_or_else(|| now + round_trip()) + MAX_JITTER / 2
    }

    /// Returns how much later than usual the slowest signer answers now.
    fn get_signer_delay(&self, context: &Context) -> Duration {
        find_longest(context, &self.peers, |health| {
            health.predict_response_time(context.get_now()) - health.get_usual_response_time()
        })
    }

    /// Returns whether a signer's response time explains the delay. Otherwise the signers answer probes,
    /// and a link between them is cut or one withholds a message.
    pub(super) fn has_late_signer(&self, context: &Context) -> bool {
        let now = context.get_now();
        let delay = find_longest(context, &self.peers, |health| {
            health.predict_response_time(now) - health.get_round_trip()
        });
        8 * delay >= self.predict_delay(context).max(MAX_JITTER)
    }

    pub(super) fn find_pair(&self) -> Option<(Method, [NodeId; 2])> {
        Some((self.method, sort_pair(self.peers[..].try_into().ok()?)))
    }
}

impl Planner {
    /// Starts an attempt with signers that are prepared.
    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        coordination: &mut SigningCoordination,
        Choice { method, version, peers, .. }: Choice,
        cause: Cause,
        token_count: u32,
    ) {
        let now = context.get_now();
        let id = AttemptId { signing_id: coordination.id, number: coordination.attempt_count };
        let round_trip = find_longest(context, &peers, PeerHealth::get_round_trip);
        coordination.attempt_count += 1;
        coordination.history.record_attempt(now, &peers, 2 * (round_trip + MAX_JITTER));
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
        let window = self.get_window(coordination);
        window.set_round_trip(round_trip);
        self.get_controller(coordination.slot.group_id).record_attempt(&coordination.slot, method);
        // S5: the spare holders answer too, so the first hedge avoids a second silent one.
        if PROBED_ROUND_TRIP_COUNT * round_trip
            > coordination.get_call_time(context).get_remaining()
        {
            probe_holders(
                context,
                record.holders.into_iter().filter(|holder| !peers.contains(holder)),
            );
        }
        peers.iter().for_each(|peer| context.get_health(*peer).open_attempt_count += 1);
        coordination.attempts.push(Attempt {
            id,
            method,
            record,
            peers,
            responded_mask: 0,
            created_at: now,
            phase,
            is_blamed: false,
            has_awaited_refill: false,
            token_count,
        });
    }

    pub(super) fn close_attempt(&mut self, context: &mut Context, attempt: &Attempt) {
        attempt.peers.iter().for_each(|peer| context.get_health(*peer).open_attempt_count -= 1);
        self.schemes.close_attempt(context, attempt.method, attempt.id);
    }

    /// Advances the phase of an attempt. The request's timer stays.
    pub(super) fn record_progress(
        &mut self,
        context: &Context,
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
                attempt.has_awaited_refill = true;
                if matches!(phase, Phase::Acknowledged(_)) {
                    Phase::Acknowledged(now)
                } else {
                    phase
                }
            }
            (Progress::Complete, _) => Phase::Aggregating,
            (Progress::Responded(sender), Phase::Proposed(_)) => {
                let offset = attempt.peers.iter().position(|peer| *peer == sender);
                attempt.responded_mask |= offset.map_or(0, |offset| 1 << offset);
                if (attempt.responded_mask.count_ones() as usize) < attempt.peers.len() {
                    return;
                }
                Phase::Acknowledged(now)
            }
            (Progress::Responded(_), _) => return,
        };
        attempt.is_blamed = false;
    }

    /// Notes in the request's history who delays each of its attempts, which are all late.
    pub(super) fn blame_signers(&self, context: &Context, coordination: &mut SigningCoordination) {
        let history = &mut coordination.history;
        for attempt in &mut coordination.attempts {
            if std::mem::replace(&mut attempt.is_blamed, true) {
                continue;
            }
            if let Phase::Proposed(_) = attempt.phase {
                for (offset, peer) in attempt.peers.iter().enumerate() {
                    if attempt.responded_mask & (1 << offset) == 0 {
                        history.get_or_insert_holder(*peer).failure_score += 2;
                    }
                }
                history.has_culprit = true;
                continue;
            }
            // After the first responses, any signer can stall the others.
            history.record_unattributed(&attempt.peers);
            if let [straggler] = self.schemes.list_awaited(context, attempt.method, attempt.id)[..]
            {
                history.suspect_zone(&context.cluster, attempt.record.holders, straggler);
            }
        }
    }

    /// Lets later requests avoid signers whose failure their response times cannot show.
    pub(super) fn suspend_signers(&mut self, context: &Context, attempt: &Attempt) {
        match attempt.find_pair() {
            Some(pair) => self.suspended_pairs.record_failure(context.get_now(), pair),
            None => self.schemes.record_five_holder_stall(context, attempt.record.holders),
        }
    }
}

/// Probes those of `holders` that are other nodes with a link.
pub(super) fn probe_holders(context: &mut Context, holders: impl IntoIterator<Item = NodeId>) {
    for holder in holders {
        if holder != context.id && context.has_link(holder) {
            context.probe_peer(holder);
        }
    }
}
