//! T9: the descriptions of clients, policies, freezes and operators.

use std::collections::BTreeMap;

use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{
    ClientRecord, ClusterState, Freeze, FreezeTarget, Grant, PolicyRecord, PolicyScope,
};

use crate::get_unix_time_ms;
use crate::text::{format_timestamp, format_variant};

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
