//! T3: what the nodes that lack a restrictive change can still do.

use std::collections::BTreeSet;
use std::fmt;

use keymend_crypto::THRESHOLD;
use keymend_types::cluster::{
    Change, ClusterState, Freeze, FreezeTarget, KeyStatus, Member, Placement, PolicyRecord,
    PolicyScope, Record, count_placeable, has_quorum,
};
use keymend_types::{KeyId, NodeId, Seed};
use serde::Serialize;

use crate::text::format_list;

const SAMPLE_COUNT: u128 = 20_000;

/// The keys of which 3 holders lack a restrictive change. If those holders are running, they ignore
/// the change until they reach another node.
#[derive(Debug, PartialEq, Serialize)]
pub struct Exposure {
    /// Those among the keys that the change disables or destroys.
    key_ids: Vec<KeyId>,
    /// For a change that can concern any key: the nodes that hold such keys.
    node_ids: BTreeSet<NodeId>,
    /// The estimated fraction of all keys that have 3 holders among `node_ids`.
    key_fraction: f64,
    /// Whether the change restricts only exports.
    #[serde(skip)]
    is_export_restriction: bool,
}

impl Exposure {
    /// Returns whether the nodes that lack the change can sign with no key that it concerns.
    pub fn is_empty(&self) -> bool {
        self.key_ids.is_empty() && self.node_ids.is_empty()
    }

    /// Returns `None` unless `change`, applied after `previous`, restricts and a node lacks it.
    pub fn assess(
        change: &Change,
        previous: &ClusterState,
        lacking: &BTreeSet<NodeId>,
    ) -> Option<Self> {
        let (records, mut key_ids) = (change.get_records(), Vec::new());
        // T6: a node without a rotation obeys the retired operators.
        let mut concerns_all_keys = matches!(change, Change::Rotation { .. });
        for record in records {
            match record {
                Record::KeyStatus(key) if key.status != KeyStatus::Enabled => {
                    key_ids.push(key.key_id)
                }
                Record::Freeze(Freeze { target: FreezeTarget::Key(key_id), .. })
                | Record::Policy(PolicyRecord {
                    scope: PolicyScope::Key(key_id),
                    cosigners: Some(_),
                    ..
                }) => key_ids.push(*key_id),
                record => concerns_all_keys |= restricts_all_keys(record, previous),
            }
        }
        if lacking.is_empty() || (key_ids.is_empty() && !concerns_all_keys) {
            return None;
        }
        // A fenced process can stay with those nodes, although its successor has stored the change.
        let fenced = records.iter().filter_map(|record| match record {
            Record::Incarnation(incarnation) if incarnation.number > 1 => Some(incarnation.node_id),
            Record::Node(node) if node.removed => Some(node.node_id),
            _ => None,
        });
        let lacking = &lacking.iter().copied().chain(fenced).collect::<BTreeSet<_>>();
        let is_exposed = |seed: Seed| {
            previous.get_active_layouts().any(|placement| {
                let holders = placement.select_holders(seed);
                has_quorum(&holders, |holder| lacking.contains(holder))
            })
        };
        key_ids.retain(|key_id| is_exposed(key_id.get_seed()));
        let layouts = previous.get_active_layouts().filter(|_| concerns_all_keys);
        let node_ids: BTreeSet<_> =
            layouts.flat_map(|placement| list_possible_signers(placement, lacking)).collect();
        let seeds = (0..SAMPLE_COUNT).map(|index| Seed(index.to_be_bytes()));
        let exposed_count = seeds.filter(|seed| !node_ids.is_empty() && is_exposed(*seed)).count();
        Some(Self {
            key_ids,
            node_ids,
            key_fraction: exposed_count as f64 / SAMPLE_COUNT as f64,
            is_export_restriction: matches!(records, [Record::RecoverySet(_)]),
        })
    }
}

/// Returns whether `record` fences a node or takes a permission away. A record that `previous`
/// already contains counts too, since a repeated submission cannot tell what it replaced.
fn restricts_all_keys(record: &Record, previous: &ClusterState) -> bool {
    match record {
        Record::Client(client) => {
            client.sequence > 1 && {
                previous.get_clients().get(&client.public_key).is_none_or(|old| {
                    old.sequence >= client.sequence || !client.has_all_permissions_of(old)
                })
            }
        }
        Record::Incarnation(incarnation) => incarnation.number > 1,
        Record::Node(node) => node.removed,
        Record::Freeze(_) => true,
        Record::RecoverySet(set) => set.sequence > 1,
        Record::Policy(policy) => policy.cosigners.is_some(),
        _ => false,
    }
}

/// Returns the members of each cell in which 3 of `lacking` can hold the same key.
fn list_possible_signers(placement: &Placement, lacking: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let cells = placement.get_layout().cells.iter().map(|cell| {
        cell.members.iter().filter(|member| lacking.contains(&member.node_id)).collect::<Vec<_>>()
    });
    let can_sign = |members: &Vec<&Member>| {
        let zones = members.iter().map(|member| member.zone.as_str());
        count_placeable(zones) >= THRESHOLD
    };
    cells.filter(can_sign).flatten().map(|member| member.node_id).collect()
}

impl fmt::Display for Exposure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return write!(formatter, "No key that the change concerns has 3 holders among them.");
        }
        let operation = if self.is_export_restriction { "export" } else { "sign with" };
        write!(
            formatter,
            "If they are running, they ignore the change and can still {operation}:"
        )?;
        self.key_ids.iter().try_for_each(|key_id| write!(formatter, "\n  {key_id}"))?;
        if !self.node_ids.is_empty() {
            write!(
                formatter,
                "\n  every key that has 3 holders among the nodes {} (about {:.2}% of all keys)",
                format_list(&self.node_ids),
                100.0 * self.key_fraction
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;
    use keymend_types::ClusterId;
    use keymend_types::cluster::{Incarnation, OperatorSet, SignedChange, plan_layout};

    use super::*;

    /// T3
    #[test]
    fn fenced_process_counts_as_a_holder_that_lacks_its_fencing() {
        let operator = SigningKey::from_seed(&[1; 32]);
        let public_key = operator.get_public_key();
        let operators = OperatorSet::new(1, [public_key]).unwrap();
        let genesis =
            SignedChange::encode_change(None, &Change::Genesis { nonce: [0; 16], operators });
        let cluster_id = ClusterId(genesis.compute_digest().0);
        let build_change = |record| Change::Records { cluster_id, records: vec![record] };
        let members =
            [1, 2, 3, 4, 5].map(|id| Member { node_id: NodeId(id), zone: id.to_string() });
        let layout = Record::Layout(plan_layout(None, &members).unwrap());
        let mut signed = SignedChange::encode_change(None, &build_change(layout));
        signed.add_approval(&operator);
        let state = ClusterState::from_changes(cluster_id, &[genesis, signed]).unwrap();

        let assess_approval = |number, lacking: &[u32]| {
            let incarnation =
                Incarnation { node_id: NodeId(1), number, proposed_at_ms: 0, public_key };
            let change = build_change(Record::Incarnation(incarnation));
            let lacking = lacking.iter().copied().map(NodeId).collect();
            Exposure::assess(&change, &state, &lacking).map(|exposure| exposure.key_fraction)
        };
        assert_eq!(assess_approval(1, &[2, 3, 4]), None);
        assert_eq!(assess_approval(2, &[]), None);
        assert_eq!(assess_approval(2, &[2]), Some(0.0));
        assert_eq!(assess_approval(2, &[2, 3]), Some(1.0));
    }
}
