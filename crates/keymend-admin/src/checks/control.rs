//! T9: the preconditions of clients, policies, freezes and operator names.

use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{
    Annotation, Change, ClientRecord, ClusterState, Freeze, FreezeTarget, OperatorName,
    PolicyRecord, Record, SignedChange,
};

use super::rotation::is_adoption;
use crate::Refusal;

/// Whoever steals a client's key must not thereby obtain a co-signer's.
pub(super) fn find_policy_problem(policy: &PolicyRecord, state: &ClusterState) -> Option<Refusal> {
    let keys = policy.cosigners.as_ref()?.get_keys();
    let client = keys.iter().find_map(|key| state.get_clients().get(key))?;
    Some(Refusal::CosignerIsClient { public_key: client.public_key, name: client.name.clone() })
}

/// Checks `client`, which has grants and is one of `records`.
pub(super) fn find_client_problem(
    client: &ClientRecord,
    records: &[Record],
    state: &ClusterState,
    now_ms: u64,
) -> Option<Refusal> {
    let name = &client.name;
    if !client.is_active(now_ms) {
        let expires_at_ms = client.get_expiry_ms();
        return Some(Refusal::ExpiredClient { name: name.clone(), expires_at_ms });
    }
    if state.list_policies().any(|policy| policy.cosigners.get_keys().contains(&client.public_key))
    {
        return Some(Refusal::ClientIsCosigner { name: name.clone() });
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
    Some(Refusal::DuplicateClientName { public_key: other.public_key, name: name.clone() })
}

/// Returns the client key that `freeze` stops, if only the overlap of a rotation keeps it active.
pub fn find_replaced_client<'a>(
    freeze: &Freeze,
    state: &'a ClusterState,
    now_ms: u64,
) -> Option<&'a ClientRecord> {
    let FreezeTarget::Client(public_key) = freeze.target else { return None };
    let is_active = |client: &&ClientRecord| client.is_active(now_ms);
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
    now_ms: u64,
) -> Result<(), Refusal> {
    for record in lifted.parse_body().iter().flat_map(Change::get_records) {
        let Record::Freeze(freeze) = record else { continue };
        let Some(old) = find_replaced_client(freeze, state, now_ms) else { continue };
        let names_key = |record: &Record| matches!(record, Record::Client(client) if client.public_key == old.public_key);
        ensure!(
            records.iter().any(names_key),
            Refusal::RevivedClientKey {
                public_key: old.public_key,
                name: old.name.clone(),
                freeze: lifted.compute_digest()
            }
        );
    }
    Ok(())
}

/// Refuses the rotation of a client whose old key is frozen and would keep its permissions. That key
/// may be stolen, and would sign again once the freeze is lifted. Likewise refuses that lift after a rotation.
pub(super) fn check_frozen_clients(
    change: &Change,
    state: &ClusterState,
    now_ms: u64,
) -> Result<(), Refusal> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    // An adoption cannot be proposed differently.
    if is_adoption(change) {
        return Ok(());
    }
    if matches!(records.first(), Some(Record::Lift(_))) {
        return records.iter().try_for_each(|record| match record {
            Record::Lift(body) => {
                check_lifted_freeze(&SignedChange::from_body(body.clone()), records, state, now_ms)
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
            Refusal::FrozenClientKey { public_key: old.public_key, name: old.name.clone() }
        );
    }
    Ok(())
}

/// P10: refuses a change whose proposer has relied on other freezes or policies than those of `state`.
pub(super) fn check_expected_restrictions(
    change: &Change,
    state: &ClusterState,
) -> Result<(), Refusal> {
    for record in change.get_records().iter().filter(|_| !is_adoption(change)) {
        if let Record::Annotation(Annotation::ExpectedRestrictions(expected)) = record {
            ensure!(*expected == state.hash_restrictions(), Refusal::ChangedRestrictions);
        }
    }
    Ok(())
}

pub(super) fn find_operator_name_problem(
    record: &OperatorName,
    records: &[Record],
    state: &ClusterState,
) -> Option<Refusal> {
    let operators = state.get_operators().get_keys();
    if !operators.contains(&record.public_key) {
        return Some(Refusal::UnknownOperator { public_key: record.public_key });
    }
    let get_name = |key: &PublicKey| {
        let new_name = records.iter().find_map(|other| match other {
            Record::OperatorName(other) if other.public_key == *key => Some(other.name.as_str()),
            _ => None,
        });
        new_name.or(state.get_operator_name(key))
    };
    let holders = operators.iter().filter(|key| get_name(key) == Some(&record.name));
    (!holders.eq([&record.public_key]))
        .then(|| Refusal::DuplicateOperatorName { name: record.name.clone() })
}
