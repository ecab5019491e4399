//! The preconditions of imports, restores and recovery sets.

use keymend_types::cluster::{
    Change, ClusterState, FreezeTarget, KeyStatus, KeyStatusRecord, PolicyRecord, PolicyScope,
    Record,
};
use keymend_types::transfer::{CarriedRestriction, Import, RecoverySet};

use crate::Refusal;

/// I2: a dealer accepts any cluster state that has the import's layout and incarnations.
pub(super) fn find_import_problem(import: &Import, state: &ClusterState) -> Option<Refusal> {
    let current = state.get_nodes().keys().filter_map(|id| state.get_current_incarnation(*id));
    let is_current = current.into_iter().all(|(_, digest)| import.incarnations.contains(&digest))
        && state.get_newest_layout().is_some_and(|newest| newest.get_id() <= import.layout);
    (!is_current).then_some(Refusal::StaleImport)
}

/// P10: checks that what `record`, one of `records`, reports as applied will be in force.
pub(super) fn find_carryover_problem(
    record: &CarriedRestriction,
    records: &[Record],
    state: &ClusterState,
) -> Option<Refusal> {
    record.scopes.iter().find_map(|scope| match *scope {
        _ if state.is_restriction_carried(record.change, *scope) => {
            Some(Refusal::RepeatedCarryover { scope: *scope })
        }
        PolicyScope::Namespace(namespace) => {
            let targets = [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)];
            (targets.iter().all(|target| state.find_freeze(*target).is_none()))
                .then_some(Refusal::UnfrozenNamespace { namespace })
        }
        // A status can outrank the carried destruction, so such a key needs a disabling too.
        PolicyScope::Key(key_id) => {
            let status = state.get_key_statuses().get(&key_id)?.status;
            (record.is_destruction
                && status <= KeyStatus::Disabled
                && !records.contains(&state.propose_key_status(key_id, KeyStatus::Disabled)))
            .then_some(Refusal::NewKeyStatus { key_id })
        }
    })
}

/// T9: returns whether `policy` is one that the restore with `records` adds to policies that it has seen.
pub(super) fn is_carried_policy(
    policy: &PolicyRecord,
    records: &[Record],
    state: &ClusterState,
) -> bool {
    let list_carried = || {
        records.iter().rev().map_while(|record| match record {
            Record::CarriedRestriction(carried) => Some(carried),
            _ => None,
        })
    };
    policy.replaces.is_empty()
        && list_carried().next().is_some()
        && state.get_policies(policy.scope).iter().all(|present| {
            state.is_restriction_carried(present.change, policy.scope)
                || list_carried().any(|carried| {
                    carried.change == present.change && carried.scopes.contains(&policy.scope)
                })
        })
}

/// X3: returns whether `key`, one of `records`, is the next hold of the restore that they approve.
pub(super) fn is_restore_hold(
    key: &KeyStatusRecord,
    records: &[Record],
    state: &ClusterState,
) -> bool {
    matches!(records.first(), Some(Record::Import(import)) if import.is_restore)
        && state.get_key_status(&key.key_id) <= KeyStatus::Disabled
        && state.propose_restore_hold(key.key_id) == Record::KeyStatus(*key)
}

/// P10: returns whether `key` only repeats its current disabling among `records` that enable other keys.
pub(super) fn is_repeated_hold(
    key: &KeyStatusRecord,
    records: &[Record],
    state: &ClusterState,
) -> bool {
    key.status == KeyStatus::Disabled
        && state.find_status_record(&key.key_id) == Some(*key)
        && records.iter().any(Record::is_key_enabling)
}

/// X1: a recovery key serves one set, so that its destruction ends only that set's archives.
pub(super) fn find_recovery_set_problem(
    set: &RecoverySet,
    state: &ClusterState,
) -> Option<Refusal> {
    if state.propose_recovery_set(set.clone()) != Record::RecoverySet(set.clone()) {
        return Some(Refusal::StaleRecoverySet);
    }
    if let Err(error) = set.get_recipients()
        && !set.custodians.is_empty()
    {
        return Some(Refusal::InvalidRecoverySet { reason: error.to_string() });
    }
    let records = state.get_changes().values().flat_map(|signed| match signed.parse_body() {
        Ok(Change::Records { records, .. }) => records,
        _ => Vec::new(),
    });
    let used_keys: Vec<_> = records
        .flat_map(|record| match record {
            Record::RecoverySet(earlier) => earlier.custodians,
            _ => Vec::new(),
        })
        .map(|key| key.encryption_key)
        .collect();
    let mut custodians = set.custodians.iter();
    let key = custodians.find(|key| !key.is_valid() || used_keys.contains(&key.encryption_key))?;
    let is_current = state.get_recovery_set().is_some_and(|set| set.custodians.contains(key));
    let problem = match key.is_valid() {
        false => "is invalid",
        true if is_current => "belongs to the current set, whose terms cannot change",
        true => "belongs to an earlier set",
    };
    let reason = format!("the recovery key {key} {problem}; generate a new one");
    Some(Refusal::InvalidRecoverySet { reason })
}
