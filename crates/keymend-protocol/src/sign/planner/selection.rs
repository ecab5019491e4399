//! The choice of a key version, a method and the other signers for an attempt (S5).

use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use rand::RngExt;

use super::attempt::{Attempt, sort_pair};
use super::coordinator::SigningCoordination;
use super::history::History;
use super::{Planner, Protocol};
use crate::cluster::Holders;
use crate::decision::{Plan, select_plan};
use crate::health::ShareState;
use crate::key::HeldVersion;
use crate::peer_health::MAX_JITTER;
use crate::sign::Method;
use crate::{Context, NodeId};

/// Holders whose loads differ by less than this share a hot key.
const LOAD_JITTER_US: u64 = 2000;
/// The expected wait for a repair or an ECDSA setup, besides the round trips.
const PREPARATION_TIME: Duration = Duration::from_millis(200);
/// One in this many requests prefers three ready holders to five, so that path is known to work.
const THREE_HOLDER_INTERVAL: u64 = 1000;

/// The terms of [`Plan::cost`]. Each outweighs the later ones.
const REPETITION_COST: u32 = 1 << 24;
const FAILURE_COST: u32 = 1 << 12;
const LATENESS_COST: u32 = 1 << 11;
const CONDUCT_COST: u32 = 1 << 8;
const VERSION_COST: u32 = 1 << 4;

/// The result of [`Planner::select_signers`].
pub(super) enum Selection {
    /// The best signers.
    Chosen(Choice),
    /// The best pair was tried a moment ago, or still owes its answers.
    Delayed,
    /// There are enough holders only if silent ones answer.
    Silent,
    /// Fewer than 2 other holders can sign with any version of this node.
    Impossible,
}

pub(super) struct Choice {
    pub(super) method: Method,
    pub(super) version: HeldVersion,
    /// The signers other than this node, in the order of their share indexes.
    pub(super) peers: Vec<NodeId>,
    pub(super) duration: Duration,
}

#[derive(Clone, Copy)]
struct Candidate {
    node_id: NodeId,
    /// What its conduct adds to the cost of a plan.
    cost: u32,
    /// What it adds besides as one of 3 signers. Five holders need no setup, and try a holder that
    /// may lack the share, because its refusal costs less than their fallback.
    pair_cost: u32,
    round_trip: Duration,
    response_time: Duration,
    usual_response_time: Duration,
    /// The expected wait for a repair, nonces or a setup, if 3 holders sign.
    preparation: Duration,
    /// Whether an attempt with it would expedite an ECDSA setup during its recovery.
    is_rebuilding: bool,
    load: Duration,
}

/// Returns whether 3 of `holders` have a link, and have been silent for less than `max_silence`.
pub(super) fn has_quorum(context: &Context, holders: &Holders, max_silence: Duration) -> bool {
    let may_answer = |holder: &&NodeId| {
        let health = context.peer_health.get(holder).filter(|_| **holder != context.id);
        context.has_link(**holder)
            && health.is_none_or(|health| health.get_silence(context.get_now()) < max_silence)
    };
    holders.iter().filter(may_answer).count() >= THRESHOLD
}

/// Returns whether exactly 2 of `holders` are silent. That suggests the loss of a zone, where one
/// suggests a pause, and more a stall of this node.
pub(super) fn has_silent_pair(context: &Context, holders: &Holders) -> bool {
    let silent =
        holders.iter().filter(|holder| **holder != context.id && context.is_silent(**holder));
    silent.count() == HOLDER_COUNT - THRESHOLD
}

/// Returns the time that `method` takes if each round trip takes `response_time`.
pub(super) fn scale_response_time(method: Method, response_time: Duration) -> Duration {
    response_time * method.get_delay_count() / 2
}

impl Planner {
    /// Lists the plans of each committed version, and takes the cheapest that is timely.
    ///
    /// With `is_untried_required`, only a pair without an earlier attempt is chosen.
    pub(super) fn select_signers(
        &mut self,
        context: &mut Context,
        coordination: &SigningCoordination,
        is_untried_required: bool,
    ) -> Selection {
        let (now, history) = (context.get_now(), &coordination.history);
        let Some(entry) = context.keys.get_shared_entry(&coordination.key_id).cloned() else {
            return Selection::Impossible;
        };
        // All holders had the settled version. A refusal suggests that a higher one is replacing it.
        let is_changing = history.list_peer_versions().next().is_some();
        let preferred = entry.get_settled().filter(|_| !is_changing).map(|version| version.id);
        let mut plans = Vec::with_capacity(8);
        let mut fallback = Selection::Impossible;
        for (version, rank) in entry.get_committed().zip(1..) {
            let methods = self.schemes.list_methods(now, version);
            let method = *methods.last().expect("every scheme has a method for 3 signers");
            // R9: three new processes would need new setups, whose cost delays the seeds of all keys.
            if method == Method::EcdsaThree
                && self.schemes.is_awaiting_seeds(context, &version.record)
            {
                return Selection::Delayed;
            }
            let (mut candidates, silent_count) =
                self.list_candidates(context, version, method, coordination);
            let version_cost = if Some(version.id) == preferred { 0 } else { VERSION_COST * rank };
            if let [method @ Method::EcdsaFive, ..] = *methods
                && coordination.attempt_count == history.unprepared_count
                && candidates.len() == HOLDER_COUNT - 1
                && candidates.iter().all(|candidate| candidate.cost == 0)
                && !has_silent_pair(context, &version.record.holders)
            {
                let mut plan = plan_five_holders(context, &candidates, coordination.id);
                plan.cost += version_cost;
                plans.push(((version, method, None), plan));
            }
            // R9: a setup costs as much as 10 signatures, so a hedge with one would add to its own cause.
            let other_count = candidates.iter().filter(|holder| !holder.is_rebuilding).count();
            if (THRESHOLD - 1..candidates.len()).contains(&other_count)
                && now - coordination.admitted_at
                    < context.limits.latency_target
                        + 2 * self.measure_congestion(context, coordination)
            {
                candidates.retain(|holder| !holder.is_rebuilding);
            }
            if silent_count > 0 && candidates.len() + silent_count >= THRESHOLD - 1 {
                fallback = Selection::Silent;
            }
            for (offset, first) in candidates.iter().enumerate() {
                for second in &candidates[offset + 1..] {
                    let pair = [first.node_id, second.node_id];
                    let quorum = history.find_quorum(&pair);
                    if quorum.is_some_and(|quorum| quorum.is_unlinked || is_untried_required) {
                        continue;
                    }
                    let mut plan = plan_pair(context, method, first, second);
                    plan.cost += version_cost;
                    if self.suspended_pairs.is_suspended(now, &(method, sort_pair(pair))) {
                        // A retry prefers a signer of the failed attempt to such a pair.
                        plan.cost +=
                            CONDUCT_COST + FAILURE_COST * coordination.attempt_count.min(1);
                    }
                    if let Some(quorum) = quorum {
                        // A pair that answers at once, but never signs, must yield to a slow one.
                        plan.duration += now - quorum.first_attempt_at;
                        plan.cost += REPETITION_COST * quorum.attempt_count.min(100);
                    }
                    plans.push(((version, method, Some(pair)), plan));
                }
            }
        }
        let mut time = coordination.get_call_time(context);
        let method = coordination.slot.group_id.protocol.get_threshold_method();
        // The costly method must not be chosen for a gain of a few milliseconds.
        time.age = (time.age + self.get_window(coordination).predict_queueing(method))
            .min(time.latency_target / 2);
        let Some(((version, method, pair), plan)) = select_plan(time, plans.iter().copied()) else {
            return fallback;
        };
        let mut duration = plan.duration;
        if let Some(quorum) = pair.and_then(|pair| history.find_quorum(&pair)) {
            // S6: a repetition would wait behind the open attempt, and add to its signer's delay.
            let is_awaited = |attempt: &Attempt| {
                pair.is_some_and(|pair| attempt.peers == pair) && attempt.has_late_signer(context)
            };
            if now < quorum.next_attempt_at || coordination.attempts.iter().any(is_awaited) {
                return Selection::Delayed;
            }
            duration -= now - quorum.first_attempt_at;
        }
        let peers = match pair {
            Some(pair) => pair.into(),
            None => version.record.holders.into_iter().filter(|id| *id != context.id).collect(),
        };
        Selection::Chosen(Choice { method, version: version.clone(), peers, duration })
    }

    /// Returns why `holder` cannot sign for this request, whatever the version.
    pub(super) fn find_exclusion_reason<'a>(
        &self,
        context: &Context,
        holder: NodeId,
        protocol: Protocol,
        history: &'a History,
    ) -> Option<&'a str> {
        if !context.has_link(holder) {
            Some("is not connected")
        } else if protocol == Protocol::Ecdsa && self.schemes.is_quarantined(context, holder) {
            Some("is quarantined")
        } else {
            history.find_holder(holder)?.exclusion.as_deref()
        }
    }

    /// Returns the other holders that can sign with `version`, and counts the silent ones. Probes
    /// those that are late, because a holder that is avoided yields no other sample.
    fn list_candidates(
        &mut self,
        context: &mut Context,
        version: &HeldVersion,
        method: Method,
        SigningCoordination { history, attempt_count, .. }: &SigningCoordination,
    ) -> (Vec<Candidate>, usize) {
        let (now, scheme) = (context.get_now(), version.record.descriptor.scheme);
        let max_silence = context.limits.latency_target / 2;
        let (mut candidates, mut silent_count) = (Vec::with_capacity(HOLDER_COUNT - 1), 0);
        for node_id in version.record.holders {
            let holder = history.find_holder(node_id);
            let versions = holder.and_then(|holder| holder.versions.as_ref());
            if node_id == context.id
                || versions.is_some_and(|versions| !versions.contains(&version.id.digest))
                || self.find_exclusion_reason(context, node_id, scheme.into(), history).is_some()
            {
                continue;
            }
            let is_prepared = self.schemes.is_prepared(context, method, scheme, node_id);
            let condition = context.find_condition(node_id).map(|condition| {
                (
                    condition.is_serving && condition.shares != ShareState::Recovering,
                    !condition.is_serving || !condition.faults.is_empty(),
                )
            });
            let jitter = Duration::from_micros(context.rng.random_range(0..LOAD_JITTER_US));
            let health = context.get_health(node_id);
            let (round_trip, silence) = (health.get_round_trip(), health.get_silence(now));
            let response_time = health.predict_response_time(now);
            if let Some((has_shares, has_fault)) = condition.filter(|_| silence < max_silence) {
                // In a retry, an overdue answer outweighs a shared attempt and zone with a suspect.
                let is_overdue = *attempt_count > 0 && silence > MAX_JITTER / 8;
                let failure_score =
                    holder.map_or(0, |holder| holder.failure_score) + 4 * u32::from(is_overdue);
                let preparation = match method {
                    _ if !has_shares => 2 * round_trip + PREPARATION_TIME,
                    _ if is_prepared => Duration::ZERO,
                    Method::Frost => response_time,
                    _ => 2 * round_trip + PREPARATION_TIME,
                };
                let delay = (response_time - round_trip).saturating_sub(MAX_JITTER / 2);
                let is_ready =
                    !health.is_suspected(now) && (method == Method::Frost || health.is_recovered);
                candidates.push(Candidate {
                    node_id,
                    cost: FAILURE_COST * failure_score.min(1000)
                        + CONDUCT_COST
                            * 2
                            * (u32::from(health.is_avoided(now)) + 2 * u32::from(has_fault)),
                    pair_cost: FAILURE_COST
                        * holder.map_or(0, |holder| holder.preparation_score.min(1000))
                        + CONDUCT_COST
                            * (4 * u32::from(!has_shares && !has_fault) + u32::from(!is_ready)),
                    round_trip,
                    response_time,
                    usual_response_time: health.get_usual_response_time(),
                    preparation,
                    is_rebuilding: !has_shares && !is_prepared && method == Method::EcdsaThree,
                    load: health.estimate_load(now) + silence + delay + preparation + jitter,
                });
            } else {
                silent_count += 1;
            }
            if condition.is_none() || response_time > round_trip + MAX_JITTER {
                context.probe_peer(node_id);
            }
        }
        (candidates, silent_count)
    }
}

/// Returns the cost of a plan that is late whenever its signers take their usual time. Another plan
/// that only a recent pause prolongs may still be on time.
fn compute_lateness_cost(context: &Context, usual_duration: Duration) -> u32 {
    LATENESS_COST * u32::from(usual_duration >= context.limits.latency_target)
}

fn plan_five_holders(context: &Context, candidates: &[Candidate], signing_id: u64) -> Plan {
    // Signing IDs have regular gaps, which Fibonacci hashing removes.
    let hash = signing_id.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let is_sample = hash < u64::MAX / THREE_HOLDER_INTERVAL;
    let mut usual_times: [_; HOLDER_COUNT - 1] =
        std::array::from_fn(|offset| candidates[offset].usual_response_time);
    usual_times.sort_unstable();
    // The longest path leads through 2 holders, whose delays can each lie in one direction.
    let [.., second_longest, longest] = usual_times;
    let slowest = candidates.iter().map(|candidate| candidate.response_time).max();
    Plan {
        duration: scale_response_time(Method::EcdsaFive, slowest.unwrap_or_default())
            .max(longest + second_longest),
        cost: compute_lateness_cost(context, longest + second_longest)
            + (Method::EcdsaThree.get_cost() + 1) * u32::from(is_sample),
        load: Duration::ZERO,
    }
}

fn plan_pair(context: &Context, method: Method, first: &Candidate, second: &Candidate) -> Plan {
    let (near, far) =
        (first.round_trip.min(second.round_trip), first.round_trip.max(second.round_trip));
    let usual_time = first.usual_response_time.max(second.usual_response_time);
    Plan {
        duration: scale_response_time(method, first.response_time.max(second.response_time))
            + first.preparation.max(second.preparation),
        cost: method.get_cost()
            + compute_lateness_cost(context, scale_response_time(method, usual_time))
            + (first.cost + first.pair_cost)
            + (second.cost + second.pair_cost),
        // The farther signer sets the latency. A near second signer only saves traffic between zones,
        // which is worth a little queueing there, but not an overload.
        load: far + near / 16 + first.load + second.load,
    }
}
