//! What one request has learned about its key's holders.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cluster::{ClusterState, Holders};
use crate::{Instant, NodeId, RecordDigest};

/// What the earlier attempts of one request have shown.
#[derive(Default)]
pub(super) struct History {
    holders: BTreeMap<NodeId, HolderHistory>,
    /// The attempts of 3 signers, by those other than this node.
    quorums: Vec<([NodeId; 2], QuorumHistory)>,
    /// Whether the latest failure or stall has identified a faulty signer.
    pub(super) has_culprit: bool,
    /// The failures and stalls that identified no signer.
    pub(super) unattributed_count: u32,
    /// The attempts that a signer has refused because it lacked a setup or a session with another.
    pub(super) unprepared_count: u32,
}

#[derive(Default)]
pub(super) struct HolderHistory {
    /// Ranks the holder behind those with fewer. An identified failure adds 2, a shared one 1.
    pub(super) failure_score: u32,
    /// Adds to `failure_score` for missing nonces or setups, which five holders do not need.
    pub(super) preparation_score: u32,
    /// The holder's committed versions, if it has refused one.
    pub(super) versions: Option<Vec<RecordDigest>>,
    /// Why the holder is not asked again.
    pub(super) exclusion: Option<String>,
}

#[derive(Default)]
pub(super) struct QuorumHistory {
    pub(super) attempt_count: u32,
    pub(super) first_attempt_at: Instant,
    pub(super) next_attempt_at: Instant,
    pub(super) is_unlinked: bool,
}

impl History {
    pub(super) fn get_or_insert_holder(&mut self, node_id: NodeId) -> &mut HolderHistory {
        self.holders.entry(node_id).or_default()
    }

    pub(super) fn find_holder(&self, node_id: NodeId) -> Option<&HolderHistory> {
        self.holders.get(&node_id)
    }

    pub(super) fn find_quorum(&self, peers: &[NodeId]) -> Option<&QuorumHistory> {
        self.quorums.iter().find_map(|(pair, quorum)| (pair == peers).then_some(quorum))
    }

    fn find_quorum_mut(&mut self, peers: &[NodeId]) -> Option<&mut QuorumHistory> {
        self.quorums.iter_mut().find_map(|(pair, quorum)| (pair == peers).then_some(quorum))
    }

    /// Blames each of `peers` for something that at least one of them did.
    pub(super) fn record_unattributed(&mut self, peers: &[NodeId]) {
        self.has_culprit = false;
        self.unattributed_count += 1;
        peers.iter().for_each(|peer| self.get_or_insert_holder(*peer).failure_score += 1);
    }

    /// Ranks `suspect` last, and the other `holders` in its zone just before it.
    pub(super) fn suspect_zone(
        &mut self,
        cluster: &ClusterState,
        holders: Holders,
        suspect: NodeId,
    ) {
        let get_zone = |node_id| cluster.get_nodes().get(&node_id).map(|node| &node.zone);
        for holder in holders.into_iter().filter(|holder| get_zone(*holder) == get_zone(suspect)) {
            self.get_or_insert_holder(holder).failure_score +=
                if holder == suspect { 4 } else { 2 };
        }
    }

    /// Notes an attempt with `peers`, which is repeated after `delay` at the earliest.
    pub(super) fn record_attempt(&mut self, now: Instant, peers: &[NodeId], delay: Duration) {
        if let Some(quorum) = self.find_quorum_mut(peers) {
            quorum.attempt_count += 1;
        } else if let Ok(pair) = peers.try_into() {
            let quorum =
                QuorumHistory { attempt_count: 1, first_attempt_at: now, ..Default::default() };
            self.quorums.push((pair, quorum));
        }
        self.delay_quorum(now, peers, delay);
    }

    /// Delays the next attempt with `peers` by `delay`, doubled for each repetition up to 16 times.
    pub(super) fn delay_quorum(&mut self, now: Instant, peers: &[NodeId], delay: Duration) {
        if let Some(quorum) = self.find_quorum_mut(peers) {
            quorum.next_attempt_at = now + delay * (1 << (quorum.attempt_count - 1).min(4));
        }
    }

    /// Notes that two of `peers` have no link with each other.
    pub(super) fn exclude_quorum(&mut self, peers: &[NodeId]) {
        if let Some(quorum) = self.find_quorum_mut(peers) {
            quorum.is_unlinked = true;
        }
    }

    /// Returns a clause for each unlinked quorum, and one for the holders that failed an attempt.
    pub(super) fn describe_faults(&self) -> String {
        let join_ids = |node_ids: Vec<&NodeId>| {
            node_ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
        };
        let unlinked = self.quorums.iter().filter(|(_, quorum)| quorum.is_unlinked);
        let mut text: String = unlinked
            .map(|(peers, _)| {
                format!("; nodes {} are not linked", join_ids(peers.iter().collect()))
            })
            .collect();
        let suspects = (self.holders.iter())
            .filter(|(_, holder)| holder.failure_score + holder.preparation_score > 0);
        let suspects = join_ids(suspects.map(|(node_id, _)| node_id).collect());
        if !suspects.is_empty() {
            text += &format!("; suspected nodes: {suspects}");
        }
        text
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
    pub(super) fn clear_peer_versions(&mut self) -> bool {
        let forgotten = self.holders.values_mut().filter_map(|holder| holder.versions.take());
        forgotten.count() > 0
    }
}
