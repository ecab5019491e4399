//! The choice of a key version, a method and the other signers for an attempt (S5).

use std::cmp::Reverse;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use rand::RngExt;

use super::attempt::sort_pair;
use super::coordinator::SigningCoordination;
use super::history::History;
use super::{Planner, Protocol};
use crate::key::{HeldVersion, VersionId};
use crate::sign::Method;
use crate::{Context, NodeId};

/// Holders whose expected latencies differ by less than this share a hot key's load.
const LATENCY_JITTER_US: u64 = 2000;
/// The expected wait for what an ECDSA signer lacks, besides the round trips.
const SETUP_LATENCY: Duration = Duration::from_millis(100);
/// One failure within the request outweighs any penalty from earlier requests.
const FAILURE_PENALTY: u32 = 20;
/// In a retry, a holder whose answer is overdue ranks behind one that only shared an attempt and
/// a zone with a suspect.
const OVERDUE_PENALTY: u32 = FAILURE_PENALTY * 7 / 2;
/// A holder that is recovering or has a fault ranks behind any that has only earlier penalties.
const UNREADY_PENALTY: u32 = 5;
/// A pair that has recently failed to exchange messages ranks behind two suspected holders.
const UNLINKED_PENALTY: u32 = 4;

/// The result of [`Planner::select_signers`].
pub(super) enum Selection {
    /// The best signers.
    Chosen(Choice),
    /// Every usable pair was tried a moment ago.
    Delayed,
    /// There are enough holders only if silent ones answer, or if a pair ends its open attempts.
    Silent,
    /// Fewer than 2 other holders can sign with any version of this node.
    Impossible,
}

pub(super) struct Choice {
    pub(super) method: Method,
    pub(super) version: HeldVersion,
    /// The signers other than this node, in the order of their share indexes.
    pub(super) peers: Vec<NodeId>,
}

/// Orders the pairs of candidates. The lowest is chosen.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    attempt_count: u32,
    penalty: u32,
    is_other_version: bool,
    version: Reverse<VersionId>,
    latency: Duration,
}

#[derive(Clone, Copy)]
struct Candidate {
    node_id: NodeId,
    /// Whether the holder can sign without a repair or an ECDSA setup.
    is_ready: bool,
    /// Whether an attempt that needs every holder can count on this one.
    is_reliable: bool,
    penalty: u32,
    round_trip: Duration,
    /// The expected latency beyond the round trip.
    delay: Duration,
    /// The expected wait for nonces or a setup, and a random term.
    preparation: Duration,
}

impl Candidate {
    /// The farther signer sets the latency. A near second signer only saves traffic between zones,
    /// which is worth a little queueing there, but not an overload.
    fn estimate_pair_latency(&self, other: &Self) -> Duration {
        let (near, far) =
            (self.round_trip.min(other.round_trip), self.round_trip.max(other.round_trip));
        far + near / 16 + self.delay + other.delay + self.preparation + other.preparation
    }
}

impl Planner {
    /// Ranks the pairs of other holders of each committed version by their conduct, then by latency.
    ///
    /// With `is_untried_required`, only a pair without an earlier attempt is chosen.
    pub(super) fn select_signers(
        &mut self,
        context: &mut Context,
        coordination: &SigningCoordination,
        is_untried_required: bool,
    ) -> Selection {
        let (now, history) = (context.get_now(), &coordination.history);
        let Some(entry) = context.keys.get_entries().get(&coordination.key_id).cloned() else {
            return Selection::Impossible;
        };
        // All holders had the settled version. A refusal suggests that a higher one is replacing it.
        let is_changing = history.list_peer_versions().next().is_some();
        let preferred = entry.get_settled().filter(|_| !is_changing).map(|version| version.id);
        let mut best: Option<(Rank, Choice)> = None;
        let mut fallback = Selection::Impossible;
        for version in entry.get_committed() {
            let methods = self.schemes.list_methods(now, version, coordination.id);
            let method = *methods.last().expect("every scheme has a method for 3 signers");
            let (candidates, silent_count) =
                self.list_candidates(context, version, method, coordination, is_untried_required);
            if silent_count > 0
                && candidates.len() + silent_count >= THRESHOLD - 1
                && matches!(fallback, Selection::Impossible)
            {
                fallback = Selection::Silent;
            }
            let pairs = (candidates.iter().enumerate()).flat_map(|(offset, first)| {
                candidates[offset + 1..].iter().map(|second| [*first, *second])
            });
            let window = &self.admission_queues[coordination.queue_id.get_index()].window;
            let ranked_pairs = pairs.filter_map(|pair @ [first, second]| {
                let quorum = history.find_quorum(&[first.node_id, second.node_id]);
                if quorum.is_some_and(|quorum| quorum.is_unlinked) {
                    return None;
                }
                // S6: slots that were released for other keys must not add to the load of this pair.
                let load =
                    self.quorum_loads.get_slot_count(method, [first.node_id, second.node_id]);
                if coordination.attempts.is_empty() && !window.is_below_resume_limit(load) {
                    if matches!(fallback, Selection::Impossible) {
                        fallback = Selection::Silent;
                    }
                    return None;
                }
                fallback = Selection::Delayed;
                if quorum.is_some() && !window.is_below_resume_limit(load) {
                    return None;
                }
                // A retry prefers a signer of the failed attempt to such a pair.
                let pair_penalty = match method == Method::EcdsaThree
                    && self
                        .unlinked_pairs
                        .is_suspended(now, &sort_pair([first.node_id, second.node_id]))
                {
                    true => UNLINKED_PENALTY + FAILURE_PENALTY * coordination.attempt_count.min(1),
                    false => 0,
                };
                let rank = Rank {
                    attempt_count: quorum.map_or(0, |quorum| quorum.attempt_count),
                    penalty: first.penalty + second.penalty + pair_penalty,
                    is_other_version: Some(version.id) != preferred,
                    version: Reverse(version.id),
                    latency: first.estimate_pair_latency(&second),
                };
                quorum
                    .is_none_or(|quorum| !is_untried_required && now >= quorum.next_attempt_at)
                    .then_some((rank, pair))
            });
            let Some((rank, pair)) = ranked_pairs.min_by(|(left, _), (right, _)| left.cmp(right))
            else {
                continue;
            };
            if best.as_ref().is_none_or(|(best_rank, _)| rank < *best_rank) {
                let (method, signers) =
                    match can_use_all_holders(context, coordination, methods, &candidates, pair) {
                        true => (methods[0], &candidates[..]),
                        false => (method, &pair[..]),
                    };
                let peers = signers.iter().map(|signer| signer.node_id).collect();
                best = Some((rank, Choice { method, version: version.clone(), peers }));
            }
        }
        best.map_or(fallback, |(_, choice)| Selection::Chosen(choice))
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

    /// Returns the other holders that can sign with `version`, and counts and probes the silent ones.
    fn list_candidates(
        &mut self,
        context: &mut Context,
        version: &HeldVersion,
        method: Method,
        SigningCoordination { history, admitted_at, attempt_count, .. }: &SigningCoordination,
        is_untried_required: bool,
    ) -> (Vec<Candidate>, usize) {
        let (now, scheme) = (context.get_now(), version.record.descriptor.scheme);
        let (mut candidates, mut silent_count) = (Vec::with_capacity(HOLDER_COUNT - 1), 0);
        let (grace_period, mut ready_count) = (self.common_delay.get_grace_period(now), 0);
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
            let is_responsive = context.is_responsive(node_id);
            let health = context.get_health(node_id);
            let is_ready = health.is_recovered && (is_prepared || method == Method::Frost);
            ready_count += usize::from(
                is_ready && is_responsive && health.get_silence(now) < 2 * grace_period,
            );
            if context.is_silent(node_id) {
                silent_count += 1;
                context.probe_peer(node_id);
                continue;
            }
            let jitter = Duration::from_micros(context.rng.random_range(0..LATENCY_JITTER_US));
            let has_fault = context.has_announced_fault(node_id);
            let health = context.get_health(node_id);
            let (round_trip, delay) =
                (health.get_round_trip(), health.estimate_delay(now, &self.common_delay));
            let preparation = match Protocol::from(scheme) {
                _ if is_prepared => Duration::ZERO,
                Protocol::Frost => round_trip + delay + jitter,
                Protocol::Ecdsa => 2 * round_trip + SETUP_LATENCY,
            };
            let failure_score = holder.map_or(0, |holder| holder.failure_score);
            let is_overdue = *attempt_count > 0 && health.is_falling_silent(now, grace_period);
            // A further concurrent attempt with a holder that has stalled one would waste a token.
            if is_untried_required && is_overdue && failure_score > 0 {
                continue;
            }
            candidates.push(Candidate {
                node_id,
                is_ready,
                is_reliable: failure_score == 0
                    && !has_fault
                    && health.is_reliable(now)
                    && !self.late_holders.is_suspended(now, &node_id),
                penalty: failure_score * FAILURE_PENALTY
                    + OVERDUE_PENALTY * u32::from(is_overdue)
                    + health.get_penalty(now)
                    + UNREADY_PENALTY * u32::from(has_fault || !health.is_recovered),
                round_trip,
                delay,
                preparation: preparation + jitter,
            });
        }
        // R9: a recovering holder needs repairs and setups first. Under congestion, those would delay
        // the ready holders further, and more requests would then select recovering ones.
        if ready_count >= THRESHOLD - 1 && now - *admitted_at < 8 * grace_period {
            candidates.retain(|candidate| candidate.is_ready);
        }
        (candidates, silent_count)
    }
}

/// S8: returns whether the first of `methods` needs all holders, and is better than `pair`.
///
/// It is cheaper, so it is used unless one holder is much busier than the pair, or so distant that
/// no time would remain for the fallback.
fn can_use_all_holders(
    context: &Context,
    coordination: &SigningCoordination,
    methods: &[Method],
    candidates: &[Candidate],
    pair: [Candidate; 2],
) -> bool {
    let &[method, fallback] = methods else { return false };
    let find_worst = |signers: &[Candidate]| {
        let round_trips = signers.iter().map(|signer| signer.round_trip);
        (
            round_trips.max().unwrap_or_default(),
            signers.iter().map(|signer| signer.delay).max().unwrap_or_default(),
        )
    };
    let ((round_trip, delay), (pair_round_trip, pair_delay)) =
        (find_worst(candidates), find_worst(&pair));
    let duration = round_trip * method.get_delay_count() / 2;
    let fallback_duration = pair_round_trip * fallback.get_delay_count() / 2;
    let target = context.limits.latency_target;
    coordination.attempt_count == 0
        && candidates.len() + 1 == method.get_signer_count()
        && candidates.iter().all(|candidate| candidate.is_reliable)
        && delay <= 2 * pair_delay + target / 10
        && (duration <= fallback_duration || 2 * round_trip + fallback_duration < target * 5 / 6)
}
