//! T6: how many nodes must have an omitted change before another node takes it from them.

use super::{ClusterState, Record, SignedChange};

/// The peers that must announce an omitted change, because retired keys can sign one at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// For a restriction of signing that a current operator submitted, who could freeze as much (T9).
    OneNode,
    /// Of one cell, for a restriction of signing that the old quorum approved and a retired operator
    /// submitted.
    ThreeNodes,
    /// For any other change: 3 nodes that can hold one key, and so include an honest one.
    ThreeHolders,
}

impl ClusterState {
    /// Returns whether the omitted change `signed` can only restrict the use of keys, until a lift.
    pub fn is_signing_restriction(&self, signed: &SignedChange) -> bool {
        // The omitted records of the other types grant nothing and affect at most signing, export and erasure.
        let affects_nodes = |record: &Record| {
            matches!(
                record,
                Record::Node(_) | Record::Incarnation(_) | Record::Layout(_) | Record::MoveRate(_)
            )
        };
        let exceeds_limit = signed.parse_freeze().is_some_and(|freeze| {
            let (digest, node_count) = (signed.compute_digest(), self.get_nodes().len());
            self.records.freezes.exceeds_limit(digest, freeze.operator, node_count)
        });
        !exceeds_limit
            && signed.get_min_versions().find_node_upgrade().is_none()
            && signed.parse_body().is_ok_and(|body| !body.get_records().iter().any(affects_nodes))
    }

    /// Returns the witnesses that the omitted change `signed` needs. It does not verify the change.
    pub fn select_witnesses(&self, signed: &SignedChange) -> Witnesses {
        // T10: an approval alone can belong to a proposal that the rotation was meant to cancel.
        let operators = self.get_operators();
        match signed.parse_freeze() {
            _ if !self.is_signing_restriction(signed) => Witnesses::ThreeHolders,
            Some(_) if operators.list_approvers(signed).next().is_some() => Witnesses::OneNode,
            Some(_) => Witnesses::ThreeHolders,
            None if operators.verify_submission(signed).is_ok() => Witnesses::OneNode,
            None => Witnesses::ThreeNodes,
        }
    }
}
