//! Conditions under which a change has its intended effect. Nodes store whatever the quorum signs.
//!
//! They are checked when a change is built, approved and submitted, because a proposal can wait for
//! days while other changes pass it.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use keymend_protocol::cluster::{
    Change, ClusterState, KeyStatus, KeyStatusRecord, Member, NodeRecord, Record, SignedChange,
};

use super::control::{
    check_frozen_clients, describe_scope, find_client_problem, find_operator_name_problem,
    find_policy_problem,
};
use super::description::format_timestamp;
use super::rotation::{find_adoption_problem, find_rotation_problem};
use super::schedule::check_schedules;
use super::transfer::{
    find_carryover_problem, find_import_problem, find_recovery_set_problem, is_carried_policy,
    is_repeated_hold, is_restore_hold,
};
use crate::cluster_status::ClusterStatus;
use crate::failure::Failure;
use crate::output::format_list;

/// Returns the milliseconds since the Unix epoch.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// T10: refuses a proposal whose expiry has passed, or can follow its waiting period. A freeze has none.
pub fn check_expiry(signed: &SignedChange) -> Result<()> {
    let expires_at_ms = signed.parse_header()?.map_or(u64::MAX, |header| header.expires_at_ms);
    let message = format!("the proposal expired at {}", format_timestamp(expires_at_ms));
    ensure!(
        get_unix_time_ms() < expires_at_ms || signed.parse_freeze().is_some(),
        Failure::Refused(message)
    );
    check_schedules(signed)
}

/// Checks that `change` follows directly from `state`. This needs no network.
pub fn check_against_state(change: &Change, state: &ClusterState) -> Result<()> {
    let (Change::Rotation { cluster_id, .. } | Change::Records { cluster_id, .. }) = change else {
        anyhow::bail!("a genesis change creates a cluster and takes no approvals");
    };
    let expected = state.get_cluster_id();
    ensure!(
        *cluster_id == expected,
        "the change belongs to cluster_id {cluster_id}, not {expected}"
    );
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
                _ => records.iter().find_map(|record| find_problem(record, records, state)),
            }
        }
        Change::Genesis { .. } => None,
    };
    problem.map_or(Ok(()), |problem| Err(Failure::Refused(problem)))?;
    check_frozen_clients(change, state)
}

/// L4: checks that no key remains in the layouts that `change` retires, or on the nodes that it removes.
pub(super) fn check_against_nodes(
    change: &Change,
    state: &ClusterState,
    cluster_status: Option<&ClusterStatus>,
) -> Result<()> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    for record in records {
        if let Some(problem) = find_removal_problem(record, records, state)
            .or_else(|| find_remaining_shares(record, cluster_status?))
            .or_else(|| find_confirmation_problem(record, cluster_status?))
        {
            return Err(Failure::Refused(problem).into());
        }
        let Record::RetireLayout(layout_id) = record else { continue };
        // The nodes of a retired layout may be removed, and so cannot confirm that they are empty.
        if state.get_retired_layouts().any(|layout| layout.get_id() == *layout_id) {
            continue;
        }
        let blockers = match cluster_status {
            Some(cluster_status) => {
                let lost_nodes = records.iter().filter_map(|record| match record {
                    Record::AcceptKeyLoss(node_id) => Some(*node_id),
                    _ => None,
                });
                state.list_retirement_blockers_without(
                    *layout_id,
                    &cluster_status.statuses,
                    &lost_nodes.collect(),
                )
            }
            None => vec!["--offline cannot ask the nodes".into()],
        };
        let message = format!(
            "layout {} may still contain keys: {}",
            layout_id.number,
            format_list(&blockers)
        );
        ensure!(blockers.is_empty(), Failure::Refused(message));
    }
    // L2: the nodes have counted their keys against the newest layout, so only that is a valid target.
    let is_new_target = |record: &Record| {
        matches!(record, Record::RetirementTarget(target)
            if records.contains(&Record::RetireLayout(target.retired))
                && !state.get_retirement_targets().contains(target))
    };
    ensure!(
        !records.iter().any(is_new_target)
            || records.iter().any(|record| matches!(record, Record::Adopt(_)))
            || state.propose_retirement().iter().all(|expected| records.contains(expected)),
        Failure::Refused(
            "the layouts have changed since the proposal; run `keymend layout retire` again".into()
        )
    );
    Ok(())
}

/// Returns why `record`, one of `records`, must not be applied to `state`.
fn find_problem(record: &Record, records: &[Record], state: &ClusterState) -> Option<String> {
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
            return is_stale.then(|| describe_staleness("the layout"));
        }
        Record::RetirementTarget(target) => {
            let is_valid = state.get_retirement_targets().contains(target)
                || records.contains(&Record::RetireLayout(target.retired));
            return (!is_valid).then(|| describe_staleness("the layout"));
        }
        Record::CarriedRestriction(record) => {
            return find_carryover_problem(record, records, state);
        }
        Record::Import(import) => return find_import_problem(import, state),
        Record::RecoverySet(set) => return find_recovery_set_problem(set, state),
        Record::Adopt(digest) => {
            return Some(format!("the adoption of {digest} is not the first record"));
        }
        Record::RetireLayout(_)
        | Record::ConfirmState(_)
        | Record::AcceptKeyLoss(_)
        | Record::AcceptKeyRisk(_)
        | Record::AdoptedHeader(_)
        | Record::Freeze(_)
        | Record::Lift(_) => return None,
    };
    if expected != *record {
        return Some(describe_staleness(&subject));
    }
    match record {
        // T8: a removal fences the node's incarnation for good.
        Record::Node(node) if !node.removed && state.is_removed(node.node_id) => {
            let is_approval = |other: &Record| matches!(other, Record::Incarnation(approval) if approval.node_id == node.node_id);
            (!records.iter().any(is_approval)).then(|| {
                format!("the removed node {} can return only with a new key", node.node_id)
            })
        }
        Record::Node(_) => find_removal_problem(record, records, state),
        Record::Incarnation(incarnation) => {
            let other = state
                .get_incarnations()
                .values()
                .find(|other| other.public_key == incarnation.public_key)?;
            Some(format!(
                "the public key {} was already approved as incarnation {} of node {}",
                const_hex::encode(other.public_key.0),
                other.number,
                other.node_id
            ))
        }
        Record::KeyStatus(record) => find_status_problem(record, state),
        Record::Client(client) if !client.grants.is_empty() => {
            find_client_problem(client, records, state)
        }
        Record::Policy(policy) => find_policy_problem(policy, state),
        Record::OperatorName(name) => find_operator_name_problem(name, records, state),
        _ => None,
    }
}

/// T3: a confirmation has no effect on a later process of its node.
fn find_confirmation_problem(record: &Record, cluster_status: &ClusterStatus) -> Option<String> {
    let Record::ConfirmState(confirmation) = record else { return None };
    let node_id = confirmation.node_id;
    let startup = cluster_status.statuses.get(&node_id)?.startup.as_ref()?;
    (startup.boot_id != confirmation.boot_id).then(|| {
        format!("node {node_id} has restarted since the proposal; run `keymend node confirm` again")
    })
}

/// T8: a readmitted node is in no active layout, but can have the salvaged shares of a retired one.
fn find_remaining_shares(record: &Record, cluster_status: &ClusterStatus) -> Option<String> {
    let Record::Node(NodeRecord { node_id, removed: true, .. }) = record else { return None };
    let keys = &cluster_status.statuses.get(node_id)?.keys;
    let count = keys.awaiting_move.unwrap_or(keys.held);
    (count > 0).then(|| format!("node {node_id} holds {count} keys that await a move"))
}

fn find_removal_problem(
    record: &Record,
    records: &[Record],
    state: &ClusterState,
) -> Option<String> {
    let Record::Node(NodeRecord { node_id, removed: true, .. }) = record else { return None };
    let mut remaining = state
        .get_active_layouts()
        .filter(|layout| !records.contains(&Record::RetireLayout(layout.get_id())));
    let layout = remaining.find(|layout| layout.find_cell(*node_id).is_some())?;
    Some(format!("node {node_id} is still in layout {}", layout.get_id().number))
}

fn find_status_problem(
    KeyStatusRecord { key_id, status, .. }: &KeyStatusRecord,
    state: &ClusterState,
) -> Option<String> {
    match (state.get_key_status(key_id), status) {
        _ if state.is_key_destroyed(key_id, get_unix_time_ms()) => {
            Some(format!("key {key_id} is destroyed"))
        }
        (KeyStatus::PendingDestruction { not_before_ms }, KeyStatus::Destroyed) => {
            (get_unix_time_ms() < not_before_ms).then(|| {
                format!(
                    "the waiting period of key {key_id} ends at {}",
                    format_timestamp(not_before_ms)
                )
            })
        }
        (_, KeyStatus::Destroyed) => {
            Some(format!("key {key_id} needs `keymend key schedule-destruction` first"))
        }
        _ => None,
    }
}

/// Unlike `cluster sync`, that command succeeds while a node is down.
pub const UPDATE_HINT: &str =
    "update the cluster file with `keymend cluster status`, or copy a newer one";

fn describe_staleness(subject: &str) -> String {
    format!(
        "the proposal and the cluster file disagree on the history of {subject}; {UPDATE_HINT}. \
         If that does not help, propose the change again"
    )
}

#[cfg(test)]
mod tests {
    use keymend_protocol::api::{NodeState, NodeStatus};
    use keymend_protocol::cluster::{PolicyRecord, PolicyScope};
    use keymend_protocol::{KeyId, NodeId, StateDigest};
    use keymend_testbed::Operators;

    use super::*;

    /// Returns 9 nodes in 3 zones with 2 layouts, and a status query in which no key awaits a move.
    fn build_cluster() -> (ClusterState, ClusterStatus) {
        let build_node = |id| NodeRecord {
            node_id: NodeId(id),
            sequence: 1,
            removed: false,
            zone: (id % 3).to_string(),
            peer_address: String::new(),
            api_address: String::new(),
        };
        let mut operators = Operators::generate();
        operators.register_nodes((1..=9).map(build_node).collect()).unwrap();
        operators.register_nodes(vec![build_node(10)]).unwrap();
        let state = operators.get_state().clone();
        let cluster_status = crate::risk::build_cluster_status(&state);
        (state, cluster_status)
    }

    fn can_retire(node_ids: &[u32], modify_status: fn(&mut NodeStatus)) -> bool {
        let (state, mut cluster_status) = build_cluster();
        node_ids
            .iter()
            .for_each(|id| modify_status(cluster_status.statuses.get_mut(&NodeId(*id)).unwrap()));
        let old_layout = state.get_active_layouts().last().unwrap().get_id();
        state.list_retirement_blockers(old_layout, &cluster_status.statuses).is_empty()
    }

    /// C2
    #[test]
    fn old_node_holds_back_a_change_unless_that_restricts() {
        let (state, _) = build_cluster();
        let public_key = *state.get_clients().keys().next().unwrap();
        let changes = [
            state.propose_records(vec![state.propose_move_rate(1)]),
            state.propose_records(vec![state.propose_client(public_key, "a".into(), Vec::new())]),
            state.propose_rotation(state.get_operators().clone()),
        ];
        for (old_count, expected) in [(0, [true; 3]), (1, [false, true, true]), (10, [false; 3])] {
            let (_, mut cluster_status) = build_cluster();
            cluster_status
                .statuses
                .values_mut()
                .take(old_count)
                .for_each(|status| status.version = None);
            let is_accepted = |change| {
                let signed = state.create_proposal(change, 0);
                super::super::versions::check_node_versions(&signed, Some(&cluster_status)).is_ok()
            };
            assert_eq!(changes.each_ref().map(is_accepted), expected, "old_count {old_count}");
        }
    }

    /// C2
    #[test]
    fn old_node_holds_back_no_replacement_of_a_policy() {
        let (state, mut cluster_status) = build_cluster();
        cluster_status.statuses.values_mut().take(1).for_each(|status| status.version = None);
        let is_accepted = |cosigners| {
            let (scope, replaces) =
                (PolicyScope::Key(KeyId::MIN), [state.get_operator_link()].into());
            let records = vec![Record::Policy(PolicyRecord { scope, replaces, cosigners })];
            let signed = state.create_proposal(&state.propose_records(records), 0);
            super::super::versions::check_node_versions(&signed, Some(&cluster_status)).is_ok()
        };
        assert_eq!([Some(state.get_operators().clone()), None].map(is_accepted), [true, false]);
    }

    /// L4: nodes 1, 2 and 3 are replacements, and nodes 4 and 5 can have the last 2 shares of a key.
    #[test]
    fn retirement_waits_for_the_last_holders_of_an_unrecoverable_key() {
        let set_lost_key: fn(&mut NodeStatus) = |status| match status.node_id.0 {
            1..=3 => status.recovery.unrecoverable = 1,
            _ => status.keys.awaiting_move = None,
        };
        assert!(can_retire(&[1, 2, 3], set_lost_key) && can_retire(&[4, 5], set_lost_key));
        assert!(!can_retire(&[1, 2, 3, 4, 5], set_lost_key));
    }

    /// T8
    #[test]
    fn retirement_waits_for_the_only_holder_that_can_know_a_key() {
        let lose_stores: fn(&mut NodeStatus) = |status| match status.node_id.0 {
            1..=4 => {
                (status.has_lost_store, status.recovery.unheard_peers) = (true, [NodeId(5)].into())
            }
            _ => status.keys.awaiting_move = None,
        };
        assert!(can_retire(&[1, 2, 3, 5], lose_stores));
        assert!(!can_retire(&[1, 2, 3, 4, 5], lose_stores));
    }

    /// T8
    #[test]
    fn node_outside_the_layouts_is_not_removed_while_it_has_shares() {
        let (state, mut cluster_status) = build_cluster();
        let node_id = NodeId(11);
        let node = NodeRecord { node_id, removed: true, ..state.get_nodes()[&NodeId(1)].clone() };
        let removal = state.propose_records(vec![state.propose_node(node)]);
        for (count, is_accepted) in [(0, true), (1, false)] {
            let mut status = cluster_status.statuses[&NodeId(1)].clone();
            status.keys.awaiting_move = Some(count);
            cluster_status.statuses.insert(node_id, status);
            let result = check_against_nodes(&removal, &state, Some(&cluster_status));
            assert_eq!(result.is_ok(), is_accepted);
        }
    }

    /// L4
    #[test]
    fn retirement_needs_a_later_layout() {
        let (state, cluster_status) = build_cluster();
        let newest_id = state.get_newest_layout().unwrap().get_id();
        assert_eq!(state.list_retirement_blockers(newest_id, &cluster_status.statuses).len(), 1);
    }

    /// L4
    #[test]
    fn retirement_needs_three_informed_holders_of_every_key() {
        assert!(!can_retire(&[1], |status| status.keys.awaiting_move = Some(1)));
        let defects: [fn(&mut NodeStatus); 4] = [
            |status| status.keys.awaiting_move = None,
            |status| status.stored_state_digest = StateDigest([0; 16]),
            |status| status.recovery.is_complete = false,
            |status| status.state = NodeState::Merging,
        ];
        for defect in defects {
            assert!(can_retire(&[1, 2], defect) && can_retire(&[1, 4, 7], defect));
            assert!(!can_retire(&[1, 2, 4], defect));
        }
    }
}
