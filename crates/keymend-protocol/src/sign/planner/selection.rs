//! The choice of a key version and of the two other signers for an attempt (S5).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::derivation::SigningTarget;
use keymend_crypto::{Quorum, ShareIndex};
use rand::RngExt;

use super::{Planner, Protocol};
use crate::cluster::Holders;
use crate::key::{HeldVersion, VersionId};
use crate::sign::scheme::Method;
use crate::{Context, Instant, KeyId, NodeId, RecordDigest, RequestId};

/// Holders whose expected latencies differ by less than this share a hot key's load.
const LATENCY_JITTER_US: u64 = 2000;
/// The expected wait for an ECDSA setup, besides its round trips.
const SETUP_LATENCY: Duration = Duration::from_millis(100);
/// One failure within the request outweighs any penalty from earlier requests.
const STRIKE_PENALTY: u32 = 10;
/// A holder that began to coordinate a request more recently than this serves the same hedge.
const MIN_PRIOR_AGE: Duration = Duration::from_millis(12);

/// What the earlier attempts of one request have shown.
#[derive(Default)]
pub(super) struct History {
    holders: BTreeMap<NodeId, HolderHistory>,
    pairs: BTreeMap<[NodeId; 2], PairHistory>,
    /// The failures and stalls that identified no signer.
    pub(super) unattributed_count: u32,
    /// How long other holders had coordinated the request before it reached this node.
    pub(super) prior_age: Duration,
}

#[derive(Default)]
pub(super) struct HolderHistory {
    /// Ranks the holder behind those with fewer. An identified failure adds 2, a shared one 1.
    pub(super) strike_count: u32,
    /// The holder's committed versions, if it has refused one.
    pub(super) versions: Option<Vec<RecordDigest>>,
    /// Why the holder is not asked again.
    pub(super) exclusion: Option<String>,
}

#[derive(Default)]
struct PairHistory {
    attempt_count: u32,
    next_attempt_at: Instant,
}

impl History {
    pub(super) fn get_holder(&mut self, node_id: NodeId) -> &mut HolderHistory {
        self.holders.entry(node_id).or_default()
    }

    /// Blames both of `peers` for something that at least one of them did.
    pub(super) fn record_unattributed(&mut self, peers: [NodeId; 2]) {
        self.unattributed_count += 1;
        peers.into_iter().for_each(|peer| self.get_holder(peer).strike_count += 1);
    }

    pub(super) fn record_attempt(&mut self, peers: [NodeId; 2]) {
        self.pairs.entry(peers).or_default().attempt_count += 1;
    }

    /// Delays the next attempt with `peers` by `delay`, doubled for each repetition up to 16 times.
    pub(super) fn delay_pair(&mut self, now: Instant, peers: [NodeId; 2], delay: Duration) {
        let pair = self.pairs.entry(peers).or_default();
        pair.next_attempt_at = now + delay * (1 << pair.attempt_count.saturating_sub(1).min(4));
    }

    /// Returns whether a holder has answered that it lacks a version.
    pub(super) fn has_version_refusal(&self) -> bool {
        self.holders.values().any(|holder| holder.versions.is_some())
    }

    /// Returns the versions that holders have listed in their refusals.
    pub(super) fn list_peer_versions(&self) -> impl Iterator<Item = &RecordDigest> {
        self.holders.values().flat_map(|holder| holder.versions.iter().flatten())
    }

    /// Forgets those lists, which a refresh in progress outdates. Returns whether there were any.
    pub(super) fn forget_peer_versions(&mut self) -> bool {
        let forgotten = self.holders.values_mut().filter_map(|holder| holder.versions.take());
        forgotten.count() > 0
    }
}

/// The result of [`Node::select_signers`].
pub(super) enum Selection {
    /// The best signers.
    Chosen(Choice),
    /// Every usable pair was tried a moment ago.
    Delayed,
    /// There are enough holders only if silent ones answer.
    Silent,
    /// Fewer than 2 other holders can sign with any version of this node.
    Impossible,
}

pub(super) struct Choice {
    pub(super) method: Method,
    pub(super) version: HeldVersion,
    pub(super) quorum: Quorum,
    /// The members of `quorum` other than this node, in its order.
    pub(super) peers: [NodeId; 2],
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

struct Candidate {
    node_id: NodeId,
    index: ShareIndex,
    penalty: u32,
    round_trip: Duration,
    /// The expected latency beyond the round trip.
    delay: Duration,
}

impl Candidate {
    /// The farther signer sets the latency. A near second signer only saves traffic between zones,
    /// which is worth a little queueing there, but not an overload.
    fn estimate_pair_latency(&self, other: &Self) -> Duration {
        let (near, far) =
            (self.round_trip.min(other.round_trip), self.round_trip.max(other.round_trip));
        far + near / 16 + self.delay + other.delay
    }
}

impl Planner {
    /// Ranks the pairs of other holders of each committed version by their conduct, then by latency.
    ///
    /// With `is_untried_required`, only a pair without an earlier attempt is chosen.
    pub(super) fn select_signers(
        &mut self,
        context: &mut Context,
        key_id: &KeyId,
        target: &SigningTarget,
        history: &History,
        is_untried_required: bool,
    ) -> Selection {
        let now = context.get_now();
        let Some(entry) = context.keys.get_entries().get(key_id).cloned() else {
            return Selection::Impossible;
        };
        // All holders had the settled version. A refusal suggests that a higher one is replacing it.
        let is_changing = history.list_peer_versions().next().is_some();
        let preferred = entry.get_settled().filter(|_| !is_changing).map(|version| version.id);
        let mut best: Option<(Rank, _, _, _)> = None;
        let mut fallback = Selection::Impossible;
        for version in entry.get_committed() {
            let (candidates, silent_count) =
                self.list_candidates(context, version, target, history);
            if candidates.len() >= 2 {
                fallback = Selection::Delayed;
            } else if candidates.len() + silent_count >= 2
                && matches!(fallback, Selection::Impossible)
            {
                fallback = Selection::Silent;
            }
            for (offset, first) in candidates.iter().enumerate() {
                for second in &candidates[offset + 1..] {
                    let peers = [first.node_id, second.node_id];
                    let pair = history.pairs.get(&peers);
                    if pair.is_some_and(|pair| is_untried_required || now < pair.next_attempt_at) {
                        continue;
                    }
                    let rank = Rank {
                        attempt_count: pair.map_or(0, |pair| pair.attempt_count),
                        penalty: first.penalty + second.penalty,
                        is_other_version: Some(version.id) != preferred,
                        version: Reverse(version.id),
                        latency: first.estimate_pair_latency(second),
                    };
                    if best.as_ref().is_none_or(|(best_rank, ..)| rank < *best_rank) {
                        best = Some((rank, version, peers, [first.index, second.index]));
                    }
                }
            }
        }
        best.map_or(fallback, |(_, version, peers, [first, second])| {
            let quorum = Quorum::new([version.share.get_index(), first, second])
                .expect("candidates have distinct indexes");
            Selection::Chosen(Choice {
                method: self.schemes.list_methods(version)[0],
                version: version.clone(),
                quorum,
                peers,
            })
        })
    }

    /// Returns the history with which an ECDSA request starts.
    ///
    /// S5: a request that another holder has coordinated comes again because that holder fell silent,
    /// perhaps with its whole zone. Learning that from a timeout would use up the request's 300 ms.
    pub(super) fn infer_history(
        &self,
        context: &Context,
        key_id: &KeyId,
        request_id: RequestId,
    ) -> History {
        let mut history = History::default();
        let Some(version) = context.find_settled(key_id) else { return history };
        let holders = version.record.holders;
        for coordinator in holders {
            let age = self.find_request_age(context, coordinator, request_id);
            let Some(age) = age.filter(|age| *age >= MIN_PRIOR_AGE) else { continue };
            history.prior_age = history.prior_age.max(age);
            self.suspect_zone(context, &mut history, holders, coordinator);
        }
        history
    }

    /// Ranks `suspect` last, and the other `holders` in its zone just before it.
    pub(super) fn suspect_zone(
        &self,
        context: &Context,
        history: &mut History,
        holders: Holders,
        suspect: NodeId,
    ) {
        let get_zone = |node_id| context.cluster.get_nodes().get(&node_id).map(|node| &node.zone);
        for holder in holders.into_iter().filter(|holder| get_zone(*holder) == get_zone(suspect)) {
            history.get_holder(holder).strike_count += if holder == suspect { 4 } else { 2 };
        }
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
            history.holders.get(&holder)?.exclusion.as_deref()
        }
    }

    /// Returns the other holders that can sign with `version`, and counts and probes the silent ones.
    fn list_candidates(
        &mut self,
        context: &mut Context,
        version: &HeldVersion,
        target: &SigningTarget,
        history: &History,
    ) -> (Vec<Candidate>, usize) {
        let (now, scheme) = (context.get_now(), target.get_scheme());
        let (mut candidates, mut silent_count) = (Vec::with_capacity(4), 0);
        for index in ShareIndex::ALL {
            let node_id = version.record.get_holder(index);
            let holder = history.holders.get(&node_id);
            let versions = holder.and_then(|holder| holder.versions.as_ref());
            if index == version.share.get_index()
                || versions.is_some_and(|versions| !versions.contains(&version.id.digest))
                || self.find_exclusion_reason(context, node_id, scheme.into(), history).is_some()
            {
                continue;
            }
            if context.is_silent(node_id) {
                silent_count += 1;
                context.probe_peer(node_id);
                continue;
            }
            let is_prepared = self.schemes.is_prepared(
                context,
                self.schemes.list_methods(version)[0],
                scheme,
                node_id,
            );
            let jitter = Duration::from_micros(context.rng.random_range(0..LATENCY_JITTER_US));
            let has_fault = context.has_announced_fault(node_id);
            let health = context.get_health(node_id);
            let preparation = match Protocol::from(scheme) {
                _ if is_prepared => Duration::ZERO,
                Protocol::Frost => health.get_round_trip() + health.estimate_delay(now) + jitter,
                Protocol::Ecdsa => 2 * health.get_round_trip() + SETUP_LATENCY,
            };
            let strike_count = holder.map_or(0, |holder| holder.strike_count);
            candidates.push(Candidate {
                node_id,
                index,
                penalty: strike_count * STRIKE_PENALTY
                    + health.get_penalty(now)
                    + u32::from(!health.is_recovered || has_fault),
                round_trip: health.get_round_trip(),
                delay: health.estimate_delay(now) + preparation + jitter,
            });
        }
        (candidates, silent_count)
    }
}
