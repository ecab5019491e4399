//! What approvers are told about an import or a recovery set, and what the CLI refuses of them.

use std::time::Duration;

use keymend_types::cluster::{
    Change, ClusterState, FreezeTarget, KeyStatus, KeyStatusRecord, PolicyRecord, PolicyScope,
    Record,
};
use keymend_types::transfer::{CarriedRestriction, Import, RecoverySet};

use super::control::describe_scope;
use super::description::format_timestamp;

fn join_all(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

pub(super) fn describe_import(import: &Import) -> Vec<String> {
    let title = format!(
        "{} {} keys into the namespaces {}, until {}. Whoever has their source can sign with them.",
        if import.is_restore { "Restore" } else { "Import" },
        import.key_count,
        join_all(&import.namespaces),
        format_timestamp(import.expires_at_ms),
    );
    let fields = [
        ("import ID", import.compute_id().to_string()),
        ("root of the key IDs", const_hex::encode(import.key_root)),
        ("relaying client", const_hex::encode(import.client.0)),
    ];
    let dealers = import.dealers.iter().map(|dealer| ("dealer", const_hex::encode(dealer.0.0)));
    let lines = fields.into_iter().chain(dealers).map(|(name, value)| format!("  {name} {value}"));
    [title].into_iter().chain(lines).collect()
}

pub(super) fn describe_carried_restriction(record: &CarriedRestriction) -> Vec<String> {
    let change = record.change;
    let title = match record.is_destruction {
        true => format!("Disable these keys, which change {change} has destroyed under other IDs:"),
        false => format!("Let no later restore repeat the restrictions of change {change} for:"),
    };
    let scopes = record.scopes.iter().map(|scope| format!("  {}", describe_scope(*scope)));
    [title].into_iter().chain(scopes).collect()
}

pub(super) fn describe_recovery_set(set: &RecoverySet) -> Vec<String> {
    if set.custodians.is_empty() {
        return vec!["Turn backup off. Existing archives stay usable.".into()];
    }
    let scope = (set.namespaces.as_ref())
        .map_or("all namespaces".into(), |names| format!("the namespaces {}", join_all(names)));
    let title = format!(
        "Let the keys of {scope} be exported to recovery set {}, after a waiting period of {}. An \
         archive with any 3 of these recovery keys IS every exported key. Its use leaves no audit \
         trace and cannot be revoked:",
        set.compute_id(),
        humantime::format_duration(Duration::from_millis(set.waiting_period_ms)),
    );
    [title].into_iter().chain(set.custodians.iter().map(|key| format!("  {key}"))).collect()
}

/// I2: a dealer accepts any cluster state that has the import's layout and incarnations.
pub(super) fn find_import_problem(import: &Import, state: &ClusterState) -> Option<String> {
    let current = state.get_nodes().keys().filter_map(|id| state.get_current_incarnation(*id));
    let is_current = current.into_iter().all(|(_, digest)| import.incarnations.contains(&digest))
        && state.get_newest_layout().is_some_and(|newest| newest.get_id() <= import.layout);
    (!is_current).then(|| {
        "a node or the layout has changed since the import was proposed; propose it again".into()
    })
}

/// P10: checks that what `record`, one of `records`, reports as applied will be in force.
pub(super) fn find_carryover_problem(
    record: &CarriedRestriction,
    records: &[Record],
    state: &ClusterState,
) -> Option<String> {
    record.scopes.iter().find_map(|scope| match *scope {
        _ if state.is_restriction_carried(record.change, *scope) => Some(format!(
            "another restore has restricted {}; propose the restore again",
            describe_scope(*scope)
        )),
        PolicyScope::Namespace(namespace) => {
            let targets = [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)];
            (targets.iter().all(|target| state.find_freeze(*target).is_none())).then(|| {
                format!("namespace {namespace} is no longer frozen; propose the restore again")
            })
        }
        // A status can outrank the carried destruction, so such a key needs a disabling too.
        PolicyScope::Key(key_id) => {
            let status = state.get_key_statuses().get(&key_id)?.status;
            (record.is_destruction
                && status <= KeyStatus::Disabled
                && !records.contains(&state.propose_key_status(key_id, KeyStatus::Disabled)))
            .then(|| format!("key {key_id} has got a status; propose the restore again"))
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
pub(super) fn find_recovery_set_problem(set: &RecoverySet, state: &ClusterState) -> Option<String> {
    if state.propose_recovery_set(set.clone()) != Record::RecoverySet(set.clone()) {
        return Some(
            "the recovery set has changed since this was proposed; propose it again".into(),
        );
    }
    if let Err(error) = set.get_recipients()
        && !set.custodians.is_empty()
    {
        return Some(error.to_string());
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
    Some(format!(
        "the recovery key {key} is invalid, or belongs to an earlier set; generate a new one"
    ))
}
