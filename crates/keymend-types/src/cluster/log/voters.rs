//! T11: who votes, and how many votes certify an entry.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::identity::PublicKey;

use super::VotePhase;
use crate::NodeId;
use crate::cluster::{Approval, ClusterState, LayoutId, Placement, SignedChange};

/// Bounds the length of a certificate, and the requests of one attempt.
const MAX_VOTER_COUNT: usize = 64;

/// The members of a layout that vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voters {
    /// The layout.
    pub layout: LayoutId,
    /// All its members, or 64 that are spread over its cells and zones.
    pub node_ids: BTreeSet<NodeId>,
    /// The votes of a certificate: 3 of 5 voters, or fewer so that one zone can be down, but a majority.
    pub quorum: usize,
}

impl Voters {
    /// Selects the voters of `placement`.
    pub fn new(placement: &Placement) -> Self {
        let mut groups = BTreeMap::<&str, BTreeMap<u32, Vec<NodeId>>>::new();
        for cell in &placement.get_layout().cells {
            for member in &cell.members {
                let cells = groups.entry(&member.zone).or_default();
                cells.entry(cell.cell_id).or_default().push(member.node_id);
            }
        }
        // The zones take turns. Each goes through its cells, and starts at another one.
        let mut turns = Vec::new();
        for (zone_index, cells) in groups.values().enumerate() {
            let start = zone_index * cells.len() / groups.len();
            let mut members = Vec::new();
            for (cell_index, node_ids) in cells.values().enumerate() {
                let distance = (cell_index + cells.len() - start) % cells.len();
                members.extend(node_ids.iter().enumerate().map(|(rank, id)| (rank, distance, *id)));
            }
            members.sort_unstable();
            turns.extend((0..).zip(members).map(|(turn, (.., id))| (turn, zone_index, id)));
        }
        turns.sort_unstable();
        turns.truncate(MAX_VOTER_COUNT);
        let count_zone = |index| turns.iter().filter(|(_, zone, _)| *zone == index).count();
        let largest_zone_size = (0..groups.len()).map(count_zone).max().unwrap_or(0);
        let count = turns.len();
        Self {
            layout: placement.get_id(),
            node_ids: turns.iter().map(|(.., node_id)| *node_id).collect(),
            quorum: (count / 2 + 1).max((3 * count).div_ceil(5).min(count - largest_zone_size)),
        }
    }
}

impl Placement {
    fn get_voters(&self) -> &Voters {
        self.voters.get_or_init(|| Voters::new(self))
    }
}

impl ClusterState {
    /// Returns the voters of the next entry: those of the oldest active layout, so that added nodes
    /// which never start block nothing.
    pub fn get_voters(&self) -> Option<Voters> {
        self.get_active_layouts().last().map(|placement| placement.get_voters().clone())
    }

    /// Returns the votes of `signed` for `phase`, if they are from a quorum of the voters of `layout`.
    ///
    /// Every approved incarnation of a voter counts, since a receiver can have a later replacement.
    pub(super) fn verify_certificate(
        &self,
        signed: &SignedChange,
        layout: LayoutId,
        phase: VotePhase,
    ) -> Option<Vec<Approval>> {
        let voters = self.get_layout(layout)?.get_voters();
        let incarnations = self.get_incarnations().values();
        let keys: BTreeMap<PublicKey, NodeId> = incarnations
            .filter(|incarnation| voters.node_ids.contains(&incarnation.node_id))
            .map(|incarnation| (incarnation.public_key, incarnation.node_id))
            .collect();
        let (message, mut node_ids) = (signed.get_vote_message(phase), BTreeSet::new());
        let mut votes = signed.approvals.clone();
        votes.retain(|vote| {
            keys.get(&vote.operator).is_some_and(|node_id| {
                vote.operator.verify_signature(&message, &vote.signature).is_ok()
                    && node_ids.insert(*node_id)
            })
        });
        (votes.len() >= voters.quorum).then_some(votes)
    }
}
