//! The conditions that depend only on the cluster state and the time.

use keymend_types::cluster::{
    Annotation, Change, ClusterState, KeyStatus, KeyStatusRecord, Member, Record, SignedChange,
};

use super::control::{
    check_frozen_clients, find_client_problem, find_operator_name_problem, find_policy_problem,
};
use super::retirement::find_removal_problem;
use super::rotation::{find_adoption_problem, find_rotation_problem};
use super::schedule::check_schedules;
use super::transfer::{
    find_carryover_problem, find_import_problem, find_recovery_set_problem, is_carried_policy,
    is_repeated_hold, is_restore_hold,
};
use crate::Refusal;
use crate::description::describe_scope;

/// T10: refuses a proposal whose expiry has passed, or can follow its waiting period. A freeze has none.
pub(crate) fn check_expiry(signed: &SignedChange, now_ms: u64) -> Result<(), Refusal> {
    let expires_at_ms = signed.parse_header()?.map_or(u64::MAX, |header| header.expires_at_ms);
    ensure!(
        now_ms < expires_at_ms || signed.parse_freeze().is_some(),
        Refusal::Expired { expires_at_ms }
    );
    check_schedules(signed, now_ms)
}

/// Checks that `change` follows directly from `state`. This needs no network.
pub(crate) fn check_against_state(
    change: &Change,
    state: &ClusterState,
    now_ms: u64,
) -> Result<(), Refusal> {
    let (Change::Rotation { cluster_id, .. } | Change::Records { cluster_id, .. }) = change else {
        return Err(Refusal::Genesis);
    };
    let expected = state.get_cluster_id();
    ensure!(*cluster_id == expected, Refusal::WrongCluster { actual: *cluster_id, expected });
    let problem = match change {
        Change::Rotation { previous, carried, .. } => {
            find_rotation_problem(previous, carried, state)
        }
        Change::Records { records, .. } => {
            let is_option = |record: &&Record| record.is_risk_acceptance();
            match &records[records.iter().take_while(is_option).count()..] {
                // The records of an adopted change keep their sequence numbers.
                [Record::Adopt(digest), adopted @ ..] => {
                    find_adoption_problem(expected, *digest, adopted)
                }
                _ => records.iter().find_map(|record| find_problem(record, records, state, now_ms)),
            }
        }
        Change::Genesis { .. } => None,
    };
    problem.map_or(Ok(()), Err)?;
    check_frozen_clients(change, state, now_ms)
}

/// Returns why `record`, one of `records`, must not be applied to `state`.
fn find_problem(
    record: &Record,
    records: &[Record],
    state: &ClusterState,
    now_ms: u64,
) -> Option<Refusal> {
    let (expected, subject) = match record {
        Record::Node(node) => (state.propose_node(node.clone()), format!("node {}", node.node_id)),
        Record::Incarnation(incarnation) => (
            state.propose_incarnation(
                incarnation.node_id,
                incarnation.public_key,
                incarnation.proposed_at_ms,
            ),
            format!("node {}", incarnation.node_id),
        ),
        Record::MoveRate(rate) => {
            (state.propose_move_rate(rate.keys_per_second), "the move rate".into())
        }
        Record::Client(client) => {
            (state.propose_client_record(client.clone()), format!("client {:?}", client.name))
        }
        Record::KeyStatus(key) if is_restore_hold(key, records, state) => return None,
        Record::KeyStatus(key) if is_repeated_hold(key, records, state) => return None,
        Record::KeyStatus(key) => {
            (state.propose_key_status(key.key_id, key.status), format!("key {}", key.key_id))
        }
        Record::Policy(policy) if is_carried_policy(policy, records, state) => {
            return find_policy_problem(policy, state);
        }
        Record::Policy(policy) => (
            state.propose_policy(policy.scope, policy.cosigners.clone()),
            format!("the policy of {}", describe_scope(policy.scope)),
        ),
        Record::OperatorName(record) => (
            state.propose_operator_name(record.public_key, record.name.clone()),
            "an operator's name".into(),
        ),
        Record::Layout(layout) => {
            let expected_number = match records.first() {
                Some(Record::Import(_)) => state.compute_restore_layout_number(),
                _ => state.get_newest_layout().map_or(0, |layout| layout.get_id().number) + 1,
            };
            // A retirement keeps the newest number, but it removes nodes and adds a target (L2).
            let is_removed = |member: &Member| {
                let is_readmission = |other: &Record| matches!(other, Record::Node(node) if node.node_id == member.node_id && !node.removed);
                state.is_removed(member.node_id) && !records.iter().any(is_readmission)
            };
            let is_stale = layout.number != expected_number
                || layout.cells.iter().flat_map(|cell| &cell.members).any(is_removed)
                || !state
                    .attach_retirements(record.clone())
                    .iter()
                    .all(|expected| records.contains(expected));
            return is_stale.then(|| Refusal::StaleProposal { subject: "the layout".into() });
        }
        Record::RetirementTarget(target) => {
            let is_valid = state.get_retirement_targets().contains(target)
                || records.contains(&Record::RetireLayout(target.retired));
            return (!is_valid).then(|| Refusal::StaleProposal { subject: "the layout".into() });
        }
        Record::CarriedRestriction(record) => {
            return find_carryover_problem(record, records, state);
        }
        Record::Import(import) => return find_import_problem(import, state),
        Record::RecoverySet(set) => return find_recovery_set_problem(set, state),
        Record::Adopt(digest) => {
            return Some(Refusal::MisplacedAdoption { digest: *digest });
        }
        Record::Annotation(Annotation::ComparedImports { has_names, earlier_count }) => {
            let is_current = state.list_competing_imports(*has_names).len() == *earlier_count;
            return (!is_current).then(|| Refusal::StaleProposal { subject: "the imports".into() });
        }
        Record::CancelImport(import_id) => {
            let is_known = state.get_imports().contains_key(import_id);
            return (!is_known).then_some(Refusal::UnknownImport { import_id: *import_id });
        }
        Record::ClusterVersion(version) => {
            let current = state.get_cluster_version();
            return (*version <= current).then_some(Refusal::FinalizedUpgrade { version: current });
        }
        Record::Annotation(_)
        | Record::OverrideLock(_)
        | Record::RetireLayout(_)
        | Record::ConfirmState(_)
        | Record::AcceptKeyLoss(_)
        | Record::AcceptKeyRisk(_)
        | Record::AdoptedHeader(_)
        | Record::Freeze(_)
        | Record::Lift(_) => return None,
    };
    if expected != *record {
        return Some(Refusal::StaleProposal { subject });
    }
    match record {
        // T8: a removal fences the node's incarnation for good.
        Record::Node(node) if !node.removed && state.is_removed(node.node_id) => {
            let is_approval = |other: &Record| matches!(other, Record::Incarnation(approval) if approval.node_id == node.node_id);
            (!records.iter().any(is_approval))
                .then_some(Refusal::RemovedNode { node_id: node.node_id })
        }
        Record::Node(_) => find_removal_problem(record, records, state),
        Record::Incarnation(incarnation) => {
            let other = state
                .get_incarnations()
                .values()
                .find(|other| other.public_key == incarnation.public_key)?;
            let (public_key, number, node_id) = (other.public_key, other.number, other.node_id);
            Some(Refusal::ReusedNodeKey { public_key, number, node_id })
        }
        Record::KeyStatus(record) => find_status_problem(record, state, now_ms),
        Record::Client(client) if !client.grants.is_empty() => {
            find_client_problem(client, records, state, now_ms)
        }
        Record::Policy(policy) => find_policy_problem(policy, state),
        Record::OperatorName(name) => find_operator_name_problem(name, records, state),
        _ => None,
    }
}

fn find_status_problem(
    KeyStatusRecord { key_id, status, .. }: &KeyStatusRecord,
    state: &ClusterState,
    now_ms: u64,
) -> Option<Refusal> {
    match (state.get_key_status(key_id), status) {
        // T7: the holders know whether a cancellation is still in time, so its submission asks them.
        (_, KeyStatus::Enabled | KeyStatus::Disabled) => None,
        _ if state.is_key_destroyed(key_id, now_ms) => {
            Some(Refusal::DestroyedKey { key_id: *key_id })
        }
        (KeyStatus::PendingDestruction { not_before_ms }, KeyStatus::Destroyed) => (now_ms
            < not_before_ms)
            .then_some(Refusal::EarlyDestruction { key_id: *key_id, not_before_ms }),
        (_, KeyStatus::Destroyed) => Some(Refusal::UnscheduledDestruction { key_id: *key_id }),
        _ => None,
    }
}
