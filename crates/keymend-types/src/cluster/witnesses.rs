//! T6: how many nodes must have an omitted change before another node takes it from them.

use super::{ClusterState, Record, SignedChange};

/// The peers that must announce an omitted change, because retired keys can sign one at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// For a restriction of signing that a current operator submitted, who could freeze as much (T9).
    OneNode,
    /// For a restriction of signing that the old quorum approved, and a retired operator submitted.
    ThreeNodes,
    /// For any other change: 3 nodes that can hold one key, and so include an honest one.
    ThreeHolders,
}

impl ClusterState {
    /// Returns the witnesses that the omitted change `signed` needs. It does not verify the change.
    pub fn select_witnesses(&self, signed: &SignedChange) -> Witnesses {
        // The omitted records of the other types grant nothing and affect at most signing, export and erasure.
        let affects_nodes = |record: &Record| {
            matches!(
                record,
                Record::Node(_) | Record::Incarnation(_) | Record::Layout(_) | Record::MoveRate(_)
            )
        };
        let freeze = signed.parse_freeze();
        let exceeds_limit = freeze.as_ref().is_some_and(|freeze| {
            let (digest, node_count) = (signed.compute_digest(), self.get_nodes().len());
            self.records.freezes.exceeds_limit(digest, freeze.operator, node_count)
        });
        let is_restriction = signed.get_min_versions().find_node_upgrade().is_none()
            && signed.parse_body().is_ok_and(|body| !body.get_records().iter().any(affects_nodes));
        // T10: an approval alone can belong to a proposal that the rotation was meant to cancel.
        let operators = self.get_operators();
        match freeze {
            _ if !is_restriction || exceeds_limit => Witnesses::ThreeHolders,
            Some(_) if operators.list_approvers(signed).next().is_some() => Witnesses::OneNode,
            Some(_) => Witnesses::ThreeHolders,
            None if operators.verify_submission(signed).is_ok() => Witnesses::OneNode,
            None => Witnesses::ThreeNodes,
        }
    }
}
