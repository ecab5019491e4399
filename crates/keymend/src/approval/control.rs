//! T9: the descriptions and preconditions of clients, policies, freezes and operator names.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use keymend_crypto::identity::PublicKey;
use keymend_protocol::cluster::{
    Change, ClientRecord, ClusterState, Freeze, FreezeTarget, Grant, OperatorName, PolicyRecord,
    PolicyScope, Record, SignedChange,
};

use super::rotation::is_adoption;
use super::{format_timestamp, get_unix_time_ms};
use crate::failure::Failure;
use crate::output::format_variant;

/// Lists the permissions in each namespace.
pub fn describe_grants(grants: &[Grant]) -> String {
    let mut permissions = BTreeMap::<_, Vec<_>>::new();
    for grant in grants {
        permissions.entry(grant.namespace).or_default().push(format_variant(grant.permission));
    }
    let parts = permissions.iter().map(|(namespace, permissions)| match namespace {
        Some(namespace) => format!("{} in namespace {namespace}", permissions.join(", ")),
        None => format!("{} in all namespaces", permissions.join(", ")),
    });
    parts.collect::<Vec<_>>().join("; ")
}

/// Returns an operator's public key, followed by its name if it has one.
pub fn describe_operator(public_key: &PublicKey, state: &ClusterState) -> String {
    let name = state.get_operator_name(public_key).map(|name| format!(" ({name:?})"));
    const_hex::encode(public_key.0) + &name.unwrap_or_default()
}

/// Names the keys of `scope`.
pub fn describe_scope(scope: PolicyScope) -> String {
    match scope {
        PolicyScope::Namespace(namespace) => format!("namespace {namespace}"),
        PolicyScope::Key(key_id) => format!("key {key_id}"),
    }
}

/// Names what a freeze stops.
pub fn describe_target(target: FreezeTarget, state: &ClusterState) -> String {
    match target {
        FreezeTarget::Backup => "all exports to a recovery set".into(),
        FreezeTarget::Cluster => "the cluster".into(),
        FreezeTarget::Namespace(namespace) => format!("namespace {namespace}"),
        FreezeTarget::Key(key_id) => format!("key {key_id}"),
        FreezeTarget::Client(public_key) => {
            let name =
                state.get_clients().get(&public_key).map(|client| format!(" ({:?})", client.name));
            format!("client {}{}", const_hex::encode(public_key.0), name.unwrap_or_default())
        }
    }
}

pub(super) fn describe_freeze(freeze: &Freeze, state: &ClusterState) -> String {
    format!(
        "Freeze {}, by operator {} at {}, for the reason {:?}.",
        describe_target(freeze.target, state),
        describe_operator(&freeze.operator, state),
        format_timestamp(freeze.frozen_at_ms),
        freeze.reason
    )
}

/// Says which client key can make requests again if `freeze` ends.
pub(super) fn describe_revival(freeze: &Freeze, state: &ClusterState) -> Option<String> {
    let FreezeTarget::Client(public_key) = freeze.target else { return None };
    state.get_clients().get(&public_key)?.is_active(get_unix_time_ms()).then(|| {
        let client = describe_target(freeze.target, state);
        format!("The {client} is NOT REVOKED, so whoever has that key can use it again.")
    })
}

pub(super) fn describe_client(client: &ClientRecord, state: &ClusterState) -> String {
    let public_key = const_hex::encode(client.public_key.0);
    let subject = format!("the client {:?} with the public key {public_key}", client.name);
    if client.grants.is_empty() {
        return format!("Revoke {subject}.");
    }
    let expiry = client.expires_at_ms.map(|time| format!(", until {}", format_timestamp(time)));
    let mut warning = String::new();
    if state.get_clients().get(&client.public_key).is_some_and(|old| old.grants.is_empty()) {
        warning += " This UNDOES its revocation.";
    }
    if let Some(previous_ms) = state.get_client_expiry(&client.public_key)
        && previous_ms < client.get_expiry_ms()
    {
        warning += &format!(" This EXTENDS its expiry of {}.", format_timestamp(previous_ms));
    }
    let grants = describe_grants(&client.grants);
    format!("Allow {subject} exactly this{}: {grants}.{warning}", expiry.unwrap_or_default())
}

pub(super) fn describe_policy(policy: &PolicyRecord) -> Vec<String> {
    let (scope, mut lines) = (describe_scope(policy.scope), Vec::new());
    for change in &policy.replaces {
        lines.push(format!("REMOVE the policy of change {change} from {scope}."));
    }
    let Some(cosigners) = &policy.cosigners else {
        lines.push(format!("Signing with {scope} then needs NO co-signer of its own."));
        return lines;
    };
    let (threshold, keys) = (cosigners.get_threshold(), cosigners.get_keys());
    lines.push(format!(
        "Let {scope} sign only with {threshold} of these {} co-signers:",
        keys.len()
    ));
    lines.extend(keys.iter().map(|key| format!("  {}", const_hex::encode(key.0))));
    lines
}

/// Whoever steals a client's key must not thereby obtain a co-signer's.
pub(super) fn find_policy_problem(policy: &PolicyRecord, state: &ClusterState) -> Option<String> {
    let keys = policy.cosigners.as_ref()?.get_keys();
    let client = keys.iter().find_map(|key| state.get_clients().get(key))?;
    let public_key = const_hex::encode(client.public_key.0);
    Some(format!("the co-signer {public_key} is the key of the client {:?}", client.name))
}

/// Checks `client`, which has grants and is one of `records`.
pub(super) fn find_client_problem(
    client: &ClientRecord,
    records: &[Record],
    state: &ClusterState,
) -> Option<String> {
    let (name, now_ms) = (&client.name, get_unix_time_ms());
    if !client.is_active(now_ms) {
        let expiry = format_timestamp(client.get_expiry_ms());
        return Some(format!(
            "the client {name:?} expired at {expiry}; pass --valid-for or --no-expiry"
        ));
    }
    if state.list_policies().any(|policy| policy.cosigners.get_keys().contains(&client.public_key))
    {
        return Some(format!("the public key of the client {name:?} is that of a co-signer"));
    }
    // A name selects one active client, except during a rotation. Duplicates can still change permissions.
    let has_name = |other: &&ClientRecord| other.name == *name && other.is_active(now_ms);
    let is_replaced = |other: &ClientRecord| {
        records.iter().any(|record| {
            matches!(record, Record::Client(old) if old.public_key == other.public_key
                && (old.grants.is_empty() || old.expires_at_ms.is_some()))
        })
    };
    let clients = state.get_clients();
    let is_known = clients.get(&client.public_key).filter(has_name).is_some();
    let other = clients.values().filter(has_name).find(|other| !is_known && !is_replaced(other))?;
    Some(format!(
        "the active client with the public key {} already has the name {name:?}; to replace its key, \
         use `keymend client rotate`",
        const_hex::encode(other.public_key.0),
    ))
}

/// Returns the client key that `freeze` stops, if only the overlap of a rotation keeps it active.
pub fn find_replaced_client<'a>(
    freeze: &Freeze,
    state: &'a ClusterState,
) -> Option<&'a ClientRecord> {
    let FreezeTarget::Client(public_key) = freeze.target else { return None };
    let is_active = |client: &&ClientRecord| client.is_active(get_unix_time_ms());
    let old = state.get_clients().get(&public_key).filter(is_active)?;
    let mut others = state.get_clients().values().filter(is_active);
    let has_other_key = others.any(|new| new.name == old.name && new.public_key != public_key);
    (has_other_key && !is_latest_successor(public_key, state)).then_some(old)
}

/// Returns whether the latest client rotation that names `public_key` has it as the new key.
fn is_latest_successor(public_key: PublicKey, state: &ClusterState) -> bool {
    let changes = state.get_changes().values().filter_map(|signed| signed.parse_body().ok());
    let roles = changes.filter_map(|change| {
        let [.., Record::Client(new), Record::Client(old)] = change.get_records() else {
            return None;
        };
        let is_rotation = !matches!(change.get_records()[0], Record::Lift(_));
        let own =
            [new, old].into_iter().find(|client| is_rotation && client.public_key == public_key)?;
        Some((own.sequence, own == new))
    });
    roles.max().is_some_and(|(_, is_new)| is_new)
}

/// Refuses to lift `lifted` if it freezes a replaced client key, unless `records` repeat its grants.
fn check_lifted_freeze(
    lifted: &SignedChange,
    records: &[Record],
    state: &ClusterState,
) -> Result<()> {
    for record in lifted.parse_body().iter().flat_map(Change::get_records) {
        let Record::Freeze(freeze) = record else { continue };
        let Some(old) = find_replaced_client(freeze, state) else { continue };
        let names_key = |record: &Record| matches!(record, Record::Client(client) if client.public_key == old.public_key);
        ensure!(
            records.iter().any(names_key),
            Failure::Refused(format!(
                "the frozen {} has a successor, but is not revoked and would sign again; run `keymend \
                 client revoke {}` first, or `keymend unfreeze {}`",
                describe_target(freeze.target, state),
                const_hex::encode(old.public_key.0),
                lifted.compute_digest()
            ))
        );
    }
    Ok(())
}

/// Refuses the rotation of a client whose old key is frozen and would keep its permissions. That key
/// may be stolen, and would sign again once the freeze is lifted. Likewise refuses that lift after a rotation.
pub(super) fn check_frozen_clients(change: &Change, state: &ClusterState) -> Result<()> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    // An adoption cannot be proposed differently.
    if is_adoption(change) {
        return Ok(());
    }
    if matches!(records.first(), Some(Record::Lift(_))) {
        return records.iter().try_for_each(|record| match record {
            Record::Lift(body) => {
                check_lifted_freeze(&SignedChange::from_body(body.clone()), records, state)
            }
            _ => Ok(()),
        });
    }
    let clients = records.iter().filter_map(|record| match record {
        Record::Client(client) if !client.grants.is_empty() => Some(client),
        _ => None,
    });
    let is_frozen = |client: &&ClientRecord| {
        state.find_freeze(FreezeTarget::Client(client.public_key)).is_some()
    };
    for old in clients.clone().filter(is_frozen) {
        ensure!(
            !clients.clone().any(|new| new.name == old.name && new.public_key != old.public_key),
            Failure::Refused(format!(
                "the old key {} of the client {:?} is frozen, and this rotation would let it sign \
                 again after `unfreeze`; run `keymend client rotate` again, which revokes it",
                const_hex::encode(old.public_key.0),
                old.name
            ))
        );
    }
    Ok(())
}

pub(super) fn find_operator_name_problem(
    record: &OperatorName,
    records: &[Record],
    state: &ClusterState,
) -> Option<String> {
    let operators = state.get_operators().get_keys();
    if !operators.contains(&record.public_key) {
        return Some(format!(
            "{} is not a current operator",
            const_hex::encode(record.public_key.0)
        ));
    }
    let get_name = |key: &PublicKey| {
        let new_name = records.iter().find_map(|other| match other {
            Record::OperatorName(other) if other.public_key == *key => Some(other.name.as_str()),
            _ => None,
        });
        new_name.or(state.get_operator_name(key))
    };
    let holders = operators.iter().filter(|key| get_name(key) == Some(&record.name));
    (!holders.eq([&record.public_key])).then(|| {
        format!("the name {:?} must belong to one operator, who has no other", record.name)
    })
}
