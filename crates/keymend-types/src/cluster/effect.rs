//! Whether a record has its effect in a state, which other changes can prevent (P10).

use super::{ClusterState, KeyStatus, MoveRate, NodeRecord, Record};
use crate::transfer::RecoverySet;

impl ClusterState {
    /// Returns whether the subject of `record` has the value that `record` sets, whichever change
    /// gave it that value.
    pub fn is_record_in_force(&self, record: &Record) -> bool {
        match record {
            Record::Node(node) => self.get_nodes().get(&node.node_id).is_some_and(|current| {
                *current == NodeRecord { sequence: current.sequence, ..node.clone() }
            }),
            Record::Incarnation(approval) => (self.get_current_incarnation(approval.node_id))
                .is_some_and(|(current, _)| current.public_key == approval.public_key),
            Record::Layout(layout) => {
                self.get_newest_layout().is_some_and(|newest| newest.get_layout() == layout)
            }
            Record::MoveRate(MoveRate { keys_per_second, .. }) => {
                self.get_move_rate().keys_per_second == *keys_per_second
            }
            Record::Client(client) => {
                self.get_clients().get(&client.public_key).is_some_and(|current| {
                    (client.grants.is_empty() && current.grants.is_empty())
                        || (current.has_all_permissions_of(client)
                            && client.has_all_permissions_of(current))
                })
            }
            Record::KeyStatus(key) => match (key.status, self.get_key_status(&key.key_id)) {
                (KeyStatus::Disabled, current) => current != KeyStatus::Enabled,
                (status, current) => status == current,
            },
            Record::Policy(policy) => {
                let mut policies = self.get_policies(policy.scope).iter();
                match &policy.cosigners {
                    Some(cosigners) => policies.any(|current| current.cosigners == *cosigners),
                    None => policies.next().is_none(),
                }
            }
            Record::Freeze(freeze) => self.find_freeze(freeze.target).is_some(),
            Record::OperatorName(record) => {
                self.get_operator_name(&record.public_key) == Some(&record.name)
            }
            Record::RecoverySet(set) => match self.get_recovery_set() {
                Some(current) => {
                    *current == RecoverySet { sequence: current.sequence, ..set.clone() }
                }
                None => set.custodians.is_empty(),
            },
            // No other record replaces these.
            Record::RetireLayout(_)
            | Record::RetirementTarget(_)
            | Record::CarriedRestriction(_)
            | Record::OverrideLock(_)
            | Record::ConfirmState(_)
            | Record::AcceptKeyLoss(_)
            | Record::AcceptKeyRisk(_)
            | Record::Annotation(_)
            | Record::CancelImport(_)
            | Record::ClusterVersion(_)
            | Record::Adopt(_)
            | Record::AdoptedHeader(_)
            | Record::Lift(_)
            | Record::Import(_) => true,
        }
    }
}
