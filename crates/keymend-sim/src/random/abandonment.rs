//! Creations that fewer than 3 holders commit, so that a retry must free their seed (L2, V3).

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::interceptor::{Filter, FrameKind};
use super::profile::choose;
use super::{Simulation, note};
use crate::Verdict;
use crate::node_set::NodeSet;

/// Without other faults, a creation reaches its commit within this time.
const COMMIT_DURATION: Duration = Duration::from_millis(100);

impl Simulation {
    /// Starts a creation whose commit reaches 1 or 2 holders. The others then drop their prepared shares.
    pub(super) fn abandon_creation(&mut self) {
        let request = self.cluster.create_key_request(choose(&mut self.rng, &self.profile.schemes));
        let Some(placement) = self.cluster.get_cluster_state().get_newest_layout() else { return };
        let holders = placement.select_holders(request.derive_seed());
        let committed_count = self.rng.random_range(1..=2);
        let committed: NodeSet =
            holders.into_iter().sample(&mut self.rng, committed_count).into_iter().collect();
        note!(self, "only nodes {committed:?} commit the next creation");
        let (senders, recipients) = (NodeSet::ALL, NodeSet::ALL - committed);
        let kinds = vec![FrameKind::Commit, FrameKind::View];
        self.add_filter(
            Filter { senders, recipients, kinds, verdict: Verdict::Drop },
            COMMIT_DURATION,
        );
        self.dealing_requests.push(request.clone());
        self.send_request(committed, request);
        self.schedule(COMMIT_DURATION, move |simulation| {
            simulation.drop_prepared_creations(holders.into_iter().collect::<NodeSet>() - committed)
        });
    }
}
