//! T8: the consequences of a fencing, up to which its approvers accept it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Record;
use crate::NodeId;

/// The keys that keep fewer than 3 shares on live nodes when some nodes are fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRisk {
    /// The fenced nodes.
    pub node_ids: BTreeSet<NodeId>,
    /// Keys that would have fewer than 3 shares even if every unreachable node returned.
    pub lost_key_count: u64,
    /// Keys that have 3 shares again if `unreachable_nodes` return with their disks.
    pub waiting_key_count: u64,
    /// The unreachable holders of the waiting keys.
    pub unreachable_nodes: BTreeSet<NodeId>,
    /// Whether further keys could exist of which no live node knows (R8).
    #[serde(rename = "may_overlook_keys")]
    pub may_have_undiscovered_keys: bool,
}

impl KeyRisk {
    /// Counts the keys that are known to be at risk.
    pub fn count_keys(&self) -> u64 {
        self.lost_key_count.saturating_add(self.waiting_key_count)
    }

    /// Returns whether no key can be at risk.
    pub fn is_empty(&self) -> bool {
        self.count_keys() == 0 && !self.may_have_undiscovered_keys
    }

    /// Returns whether approvers who accepted `limit` have accepted this. A wait is less than a loss.
    pub fn is_within(&self, limit: &Self) -> bool {
        self.node_ids.is_subset(&limit.node_ids)
            && self.lost_key_count <= limit.lost_key_count
            && self.count_keys() <= limit.count_keys()
            && self.unreachable_nodes.is_subset(&limit.unreachable_nodes)
            && (limit.may_have_undiscovered_keys || !self.may_have_undiscovered_keys)
    }
}

impl Record {
    /// Returns whether this only shows what the approvers accept, and has no effect on the state.
    pub fn is_risk_acceptance(&self) -> bool {
        matches!(self, Self::AcceptKeyLoss(_) | Self::AcceptKeyRisk(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_signed_limit_binds() {
        let limit = KeyRisk { lost_key_count: 2, waiting_key_count: 5, ..KeyRisk::default() };
        let is_accepted = |modify_risk: fn(&mut KeyRisk)| {
            let mut risk = limit.clone();
            modify_risk(&mut risk);
            risk.is_within(&limit)
        };
        assert!(is_accepted(|risk| (risk.lost_key_count, risk.waiting_key_count) = (0, 7)));
        assert!(!is_accepted(|risk| (risk.lost_key_count, risk.waiting_key_count) = (3, 0)));
        assert!(!is_accepted(|risk| risk.waiting_key_count = 6));
        assert!(!is_accepted(|risk| risk.node_ids = [NodeId(1)].into()));
        assert!(!is_accepted(|risk| risk.unreachable_nodes = [NodeId(2)].into()));
        assert!(!is_accepted(|risk| risk.may_have_undiscovered_keys = true));
    }
}
