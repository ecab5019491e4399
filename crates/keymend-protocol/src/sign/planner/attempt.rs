//! One attempt at its coordinator: a quorum's responses and their timeout.

use std::time::Duration;

use super::Planner;
use super::coordinator::Coordination;
use super::selection::Choice;
use crate::key::HeldVersion;
use crate::sign::interface::{AttemptPlan, Progress, SIGNING_TIMEOUT, Start};
use crate::sign::scheme::Method;
use crate::sign::{AttemptId, SignMessage};
use crate::{Context, Instant, NodeId};

/// How long the signers of a stalled attempt rank behind the others.
const STALL_SUSPICION: Duration = Duration::from_millis(500);
/// From this round trip on, finding two silent holders one after the other takes too long.
const PROBED_ROUND_TRIP: Duration = Duration::from_millis(10);

/// An attempt that can still succeed.
pub(super) struct Attempt {
    pub(super) id: AttemptId,
    pub(super) method: Method,
    pub(super) version: HeldVersion,
    /// The other two signers, in the order of the quorum.
    pub(super) peers: [NodeId; 2],
    /// When the attempt was created, and then when its requests were sent.
    pub(super) started_at: Instant,
    /// When the next responses are overdue; `None` once they were.
    due_at: Option<Instant>,
    has_responded: [bool; 2],
    /// Whether every part has arrived.
    pub(super) is_aggregating: bool,
}

impl Attempt {
    /// Returns when the attempt becomes overdue, unless it is.
    pub(super) fn get_due_time(&self) -> Option<Instant> {
        self.due_at
    }
}

impl Coordination {
    fn find_attempt(&mut self, attempt_id: AttemptId) -> Option<&mut Attempt> {
        self.attempts.iter_mut().find(|attempt| attempt.id == attempt_id)
    }
}

impl Planner {
    /// Starts an attempt with signers whose nonces or setups are available.
    pub(super) fn start_attempt(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
        Choice { method, version, quorum, peers }: Choice,
    ) {
        let now = context.get_now();
        let attempt_id =
            AttemptId { signing_id: coordination.id, number: coordination.attempt_count };
        let plan = AttemptPlan {
            method,
            attempt_id,
            request: coordination.request.clone(),
            target: coordination.target,
            version: version.clone(),
            peers: peers.into(),
            remaining: SIGNING_TIMEOUT,
        };
        let [timeout, longer_timeout] = self.get_timeouts(context, peers);
        coordination.attempt_count += 1;
        coordination.history.record_attempt(peers);
        coordination.history.delay_pair(now, peers, 2 * longer_timeout);
        let timeout = match self.schemes.start_attempt(context, plan) {
            Some(Start::Sent) => timeout,
            Some(Start::Computing) => SIGNING_TIMEOUT,
            None => return,
        };
        // S5: the spare holders acknowledge too, so the first hedge avoids a second silent one.
        if peers.iter().any(|peer| context.get_health(*peer).get_round_trip() >= PROBED_ROUND_TRIP)
        {
            let members = version.record.get_members(quorum);
            let spares =
                version.record.holders.into_iter().filter(|holder| !members.contains(holder));
            for spare in spares {
                match method {
                    Method::EcdsaThree if context.has_link(spare) => context.send_request(
                        spare,
                        SignMessage::Announce(coordination.request.item.request_id),
                    ),
                    _ => context.probe_peer(spare),
                }
            }
        }
        peers.into_iter().for_each(|peer| context.get_health(peer).open_attempt_count += 1);
        let (due_at, has_responded) = (Some(now + timeout), [false; 2]);
        coordination.attempts.push(Attempt {
            id: attempt_id,
            method,
            version,
            peers,
            started_at: now,
            due_at,
            has_responded,
            is_aggregating: false,
        });
    }

    pub(super) fn close_attempt(
        &mut self,
        context: &mut Context,
        Attempt { id, method, peers, .. }: Attempt,
    ) {
        peers.into_iter().for_each(|peer| context.get_health(peer).open_attempt_count -= 1);
        self.schemes.close_attempt(context, method, id);
    }

    pub(super) fn record_progress(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        progress: Progress,
    ) {
        self.update_coordination(
            context,
            attempt_id.signing_id,
            |planner, context, coordination| {
                let (now, attempt) = (context.get_now(), coordination.find_attempt(attempt_id)?);
                match progress {
                    Progress::Sent => {
                        attempt.started_at = now;
                        attempt.due_at =
                            Some(now + planner.get_timeouts(context, attempt.peers)[0]);
                    }
                    Progress::Responded(sender) => {
                        let is_first = planner.record_response(context, attempt, sender).is_some();
                        // The remaining rounds take one more round trip.
                        if is_first && attempt.has_responded == [true; 2] {
                            let has_more_rounds = attempt.method.get_delay_count() > 2;
                            let timeout = planner.get_timeouts(context, attempt.peers)[1];
                            attempt.due_at =
                                Some(now + if has_more_rounds { timeout } else { SIGNING_TIMEOUT });
                        }
                    }
                    // Only this node's own job is missing, for which a hedge would wait too.
                    Progress::Complete => {
                        (attempt.is_aggregating, attempt.due_at) =
                            (true, Some(now + SIGNING_TIMEOUT));
                    }
                }
                None
            },
        );
    }

    /// Notes who delays each attempt whose timeout has passed. The attempt stays open.
    pub(super) fn mark_overdue_attempts(
        &mut self,
        context: &mut Context,
        coordination: &mut Coordination,
        grace_period: Duration,
    ) {
        let now = context.get_now();
        for attempt in &mut coordination.attempts {
            if attempt.due_at.take_if(|due_at| now >= *due_at + grace_period).is_none() {
                continue;
            }
            // After round 1 of ECDSA, either signer can stall the other.
            let is_unattributed = attempt.has_responded == [true; 2];
            if is_unattributed {
                coordination.history.record_unattributed(attempt.peers);
                if let [straggler] =
                    self.schemes.list_awaited(context, attempt.method, attempt.id)[..]
                {
                    self.suspect_zone(
                        context,
                        &mut coordination.history,
                        attempt.version.record.holders,
                        straggler,
                    );
                }
            }
            for (peer, has_responded) in attempt.peers.into_iter().zip(attempt.has_responded) {
                let health = context.get_health(peer);
                if !is_unattributed {
                    if has_responded || now - attempt.started_at < health.get_round_trip() {
                        continue;
                    }
                    coordination.history.get_holder(peer).strike_count += 2;
                }
                // A timeout is no latency sample: it would lengthen the next timeout of a silent peer.
                health.suspect_until(now + STALL_SUSPICION);
                context.probe_peer(peer);
            }
        }
    }

    /// Times the first response of `sender`. Returns its offset in `peers`, unless it responded before.
    fn record_response(
        &mut self,
        context: &mut Context,
        attempt: &mut Attempt,
        sender: NodeId,
    ) -> Option<usize> {
        let offset = attempt.peers.iter().position(|peer| *peer == sender)?;
        if std::mem::replace(&mut attempt.has_responded[offset], true) {
            return None;
        }
        let now = context.get_now();
        context.get_health(sender).record_response(now, now - attempt.started_at);
        if !attempt.has_responded[1 - offset] {
            let round_trip = context.get_health(sender).get_round_trip();
            self.common_delay
                .record_sample(now, (now - attempt.started_at).saturating_sub(round_trip));
            let timeout = context.get_health(attempt.peers[1 - offset]).get_timeout(now);
            attempt.due_at = Some(attempt.started_at + timeout)
                .filter(|due_at| attempt.due_at.is_some() || *due_at > now);
        }
        Some(offset)
    }

    /// Returns the timeouts of `peers`, the shorter first.
    fn get_timeouts(&mut self, context: &mut Context, peers: [NodeId; 2]) -> [Duration; 2] {
        let now = context.get_now();
        let [first, second] = peers.map(|peer| context.get_health(peer).get_timeout(now));
        [first.min(second), first.max(second)]
    }
}
