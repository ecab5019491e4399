//! T6, T14: which nodes learn of a change that a rotation has omitted.

use std::time::Duration;

use keymend_protocol::api::{ErrorCode, NodeState};
use keymend_protocol::cluster::{Freeze, FreezeTarget, SignedChange};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::{Alarm, NodeId, StartQuorum};
use keymend_sim::{Cluster, ClusterOptions};

use crate::commits::{approve_revocation, start_nodes, start_voting_cluster};
use crate::governance::revoke_client;
use crate::support::*;

pub fn sign_freezes(cluster: &Cluster, operator_index: usize, count: u64) -> Vec<SignedChange> {
    let key = &cluster.get_operator_keys()[operator_index];
    let sign_freeze = |frozen_at_ms| {
        let (target, operator) = (FreezeTarget::Backup, key.get_public_key());
        let freeze = Freeze { target, operator, frozen_at_ms, reason: String::new() };
        let mut signed = cluster.get_cluster_state().create_freeze(freeze);
        signed.add_approval(key);
        signed
    };
    (0..count).map(sign_freeze).collect()
}

fn count_omissions(cluster: &Cluster, id: u32) -> usize {
    cluster.get_node(NodeId(id)).get_status().omitted_changes.len()
}

/// Stops all nodes but `informed`, and gives those the committed changes of `sign_changes` and a
/// rotation that omits them. Returns the stopped nodes.
fn omit_committed_changes(
    cluster: &mut Cluster,
    informed: &[u32],
    sign_changes: impl FnOnce(&mut Cluster) -> Vec<SignedChange>,
) -> Vec<NodeId> {
    let (rotation, mut stopped) = (cluster.propose_rotation(), cluster.list_nodes());
    stopped.retain(|node_id| !informed.contains(&node_id.0));
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.set_automatic_commits(true);
    for change in sign_changes(cluster) {
        cluster.publish_proposal(&change);
    }
    cluster.publish_rotation(rotation);
    cluster.run_for(SECOND);
    stopped
}

/// Starts `node_ids`, and checks that each has `omission_count` omitted changes once it serves.
fn assert_informed_start(cluster: &mut Cluster, node_ids: &[NodeId], omission_count: usize) {
    node_ids.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.wait_until("the nodes serve", |cluster| {
        let statuses = node_ids.iter().map(|node_id| cluster.get_node(*node_id).get_status());
        let serving = statuses.filter(|status| status.state == NodeState::Serving);
        serving.inspect(|status| assert_eq!(status.omitted_changes.len(), omission_count)).count()
            == node_ids.len()
    });
}

/// T3
#[test]
fn returning_cell_serves_only_with_the_omitted_revocation() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    let (mut cluster, key) = start_voting_cluster(options);
    let stopped = omit_committed_changes(&mut cluster, &[1, 2, 3, 4, 5], |cluster| {
        vec![approve_revocation(cluster)]
    });
    assert_informed_start(&mut cluster, &stopped[..5], 1);
    assert_informed_start(&mut cluster, &stopped[5..], 1);
    let code = get_error_code(cluster.sign_with_key(key.record.holders[0], &key));
    assert_eq!(code, Some(ErrorCode::Unauthenticated));
}

/// T3: the starting nodes need that peer for their majority.
#[test]
fn committed_omitted_changes_spread_from_one_peer_before_a_node_serves() {
    let (mut cluster, _) = start_nodes(5);
    let stopped = omit_committed_changes(&mut cluster, &[1], |cluster| {
        [sign_freezes(cluster, 0, 200), vec![approve_revocation(cluster)]].concat()
    });
    assert_informed_start(&mut cluster, &stopped[..2], 201);
    cluster.destroy_node(NodeId(1));
    assert_informed_start(&mut cluster, &stopped[2..], 201);
    assert_eq!(cluster.get_node(NodeId(5)).get_status().freeze_count, 200);
}

/// Gives a revocation only to `informed`, while the other nodes commit a rotation.
fn rotate_beside_revocation(cluster: &mut Cluster, informed: &[NodeId]) {
    let (rotation, revocation) = (cluster.propose_rotation(), approve_revocation(cluster));
    cluster.partition_nodes(informed);
    cluster.submit_changes(informed[0], &[revocation]);
    let mut submitter = cluster.create_submitter(vec![rotation.change.clone()]);
    submitter.reachable.retain(|node_id| !informed.contains(node_id));
    cluster.finish_submitter(submitter).unwrap();
    cluster.set_operator_keys(&rotation);
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
}

/// Retired keys could have signed that revocation.
#[test]
fn revocation_of_retired_operators_stays_on_one_node_after_old_replacements() {
    let (mut cluster, _) = start_nodes(5);
    for node_id in [3, 4, 5].map(NodeId) {
        cluster.replace_node(node_id);
        cluster.run_for(10 * SECOND);
    }
    rotate_beside_revocation(&mut cluster, &[NodeId(1)]);
    for node_id in [2, 3, 4, 5].map(NodeId).repeat(2) {
        cluster.restart_node(node_id);
        cluster.run_for(10 * SECOND);
    }
    assert_eq!([1, 2, 3, 4, 5].map(|id| count_omissions(&cluster, id)), [1, 0, 0, 0, 0]);
}

/// T9: neither a corrupt zone nor a corrupt cell lets retired operators restrict the other nodes.
#[test]
fn revocation_of_retired_operators_spreads_from_no_zone_or_cell() {
    let cases: [(_, _, &[u32]); 3] =
        [(9, 1, &[1, 4, 7]), (18, 2, &[1, 2, 10]), (15, 3, &[1, 2, 3, 4, 5])];
    for (node_count, cell_count, informed) in cases {
        let options = ClusterOptions { node_count, cell_count, ..Default::default() };
        let (mut cluster, _) = start_voting_cluster(options);
        let informed_nodes = Vec::from_iter(informed.iter().copied().map(NodeId));
        rotate_beside_revocation(&mut cluster, &informed_nodes);
        let others = (1..=node_count).filter(|id| !informed.contains(id));
        others.for_each(|id| cluster.restart_node(NodeId(id)));
        cluster.wait_until_ready();
        cluster.run_for(10 * SECOND);
        let with_omission = (1..=node_count).filter(|id| count_omissions(&cluster, *id) > 0);
        assert_eq!(Vec::from_iter(with_omission), informed);
    }
}

/// A limit of the threat model: it has the same bytes as a forgery by the retired keys.
#[test]
fn revocation_that_no_voter_of_a_rotation_has_spreads_only_through_an_operator() {
    let (mut cluster, _) = start_nodes(5);
    rotate_beside_revocation(&mut cluster, &[1, 2].map(NodeId));
    assert_eq!([1, 2, 3, 4, 5].map(|id| count_omissions(&cluster, id)), [1, 1, 0, 0, 0]);
    let mut submitter = cluster.create_submitter(Vec::new());
    let reported = cluster.get_node(NodeId(1)).get_cluster_state().list_omitted_changes();
    submitter.state.add_omissions(reported.map(|(_, change)| change));
    cluster.finish_submitter(submitter).unwrap();
    assert_eq!([1, 2, 3, 4, 5].map(|id| count_omissions(&cluster, id)), [1; 5]);
}

/// Lets a whole cell miss a revocation, and start in a partition.
fn restart_cell_in_partition(start_quorum: StartQuorum) -> (Cluster, CertifiedRecord) {
    let options =
        ClusterOptions { node_count: 10, cell_count: 2, start_quorum, ..Default::default() };
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, ..options });
    let key = cluster.create_key(keymend_crypto::Scheme::Ed25519);
    let holders = key.record.holders;
    holders.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(find_outsider(&cluster, &holders), &[revocation]);
    cluster.run_for(5 * SECOND);
    cluster.partition_nodes(&holders);
    holders.iter().for_each(|node_id| cluster.restart_node(*node_id));
    (cluster, key)
}

/// Returns whether that cell signs while its partition lasts for `duration`, or directly afterwards.
fn can_returning_cell_sign(start_quorum: StartQuorum, duration: Duration) -> bool {
    let (mut cluster, key) = restart_cell_in_partition(start_quorum);
    let entry_node = key.record.holders[0];
    cluster.run_for(duration);
    let can_sign = cluster.sign_with_key(entry_node, &key).is_ok();
    cluster.heal_partitions();
    let can_sign = can_sign || cluster.sign_with_key(entry_node, &key).is_ok();
    cluster.run_for(20 * SECOND);
    let code = get_error_code(cluster.sign_with_key(entry_node, &key));
    assert_eq!(code, Some(ErrorCode::Unauthenticated));
    can_sign
}

fn has_start_alarm(cluster: &Cluster, node_id: NodeId) -> bool {
    let mut alarms = cluster.list_alarms(node_id).into_iter();
    alarms.any(|alarm| matches!(alarm, Alarm::StartedWithoutVoters { .. }))
}

/// That run looks the same as one in which the other cells are down, and this cell must sign (P4).
#[test]
#[should_panic(expected = "known issue: a cell that returns in a partition misses a revocation")]
fn returning_cell_in_a_long_partition_does_not_sign_for_a_revoked_client_by_default() {
    let can_sign = can_returning_cell_sign(StartQuorum::Cell, 10 * SECOND);
    assert!(!can_sign, "known issue: a cell that returns in a partition misses a revocation");
}

/// T3
#[test]
fn returning_cell_catches_up_with_the_voters_after_a_short_partition() {
    assert!(!can_returning_cell_sign(StartQuorum::Cell, SECOND));
}

/// T3, P4
#[test]
fn cell_that_starts_without_the_voters_serves_with_an_alarm() {
    let (mut cluster, key) = restart_cell_in_partition(StartQuorum::Cell);
    let holders = key.record.holders;
    cluster.run_for(3 * SECOND);
    assert!(holders.iter().all(|id| cluster.get_node(*id).get_state() == NodeState::Serving));
    assert!(holders.iter().any(|node_id| has_start_alarm(&cluster, *node_id)));
    cluster.restart_node(holders[0]);
    cluster.run_for(SECOND / 4);
    assert_eq!(cluster.get_node(holders[0]).get_state(), NodeState::Serving);
}

/// Like [`restart_cell_in_partition`] for a cell of 6, whose member without the key can be replaced.
fn restart_cell_beside_keyless_member(is_replaced: bool, seed: u64) -> (Cluster, CertifiedRecord) {
    let options = ClusterOptions { node_count: 18, cell_count: 3, seed, ..Default::default() };
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, ..options });
    let key = cluster.create_key(keymend_crypto::Scheme::Ed25519);
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap();
    let cell = layout.find_cell(key.record.holders[0]).unwrap();
    let members = Vec::from_iter(cell.members.iter().map(|member| member.node_id));
    let keyless = *members.iter().find(|id| !key.record.holders.contains(id)).unwrap();
    members.iter().for_each(|node_id| cluster.crash_node(*node_id));
    if is_replaced {
        cluster.replace_node(keyless);
        cluster.run_for(5 * SECOND);
        cluster.crash_node(keyless);
    }
    let outsider = cluster.list_running_nodes()[0];
    let approved_changes = cluster.list_changes();
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(outsider, &[revocation]);
    cluster.run_for(5 * SECOND);
    members.iter().for_each(|node_id| cluster.restart_node(*node_id));
    if is_replaced {
        let mut disk = cluster.snapshot_disk(keyless);
        (disk.changes, disk.has_stored_state) = (approved_changes, false);
        cluster.restore_disk(keyless, &disk);
    }
    cluster.partition_nodes(&members);
    (cluster, key)
}

/// T3: the seeds vary which member lacks the key.
#[test]
fn keyless_member_does_not_end_the_wait_for_the_voters() {
    for (is_replaced, seed) in (0..8).flat_map(|seed| [(false, seed), (true, seed)]) {
        let (mut cluster, key) = restart_cell_beside_keyless_member(is_replaced, seed);
        let holders = key.record.holders;
        cluster.run_for(2 * SECOND);
        let is_serving =
            |cluster: &Cluster, id| cluster.get_node(id).get_state() == NodeState::Serving;
        assert!(!holders.iter().any(|id| is_serving(&cluster, *id)), "{is_replaced} {seed}");
        cluster.run_for(4 * SECOND);
        assert!(holders.iter().all(|id| is_serving(&cluster, *id)), "{is_replaced} {seed}");
        let has_alarm = cluster.list_nodes().into_iter().any(|id| has_start_alarm(&cluster, id));
        assert!(has_alarm, "{is_replaced} {seed}");
    }
}

/// T3: the first start of a cell needs no other cell.
#[test]
fn first_start_of_a_cell_does_not_wait_for_the_voters() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let node_ids = cluster.list_nodes();
    node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
    for node_id in &node_ids[..5] {
        let mut disk = cluster.snapshot_disk(*node_id);
        disk.has_stored_state = false;
        cluster.restore_disk(*node_id, &disk);
    }
    cluster.run_for(SECOND);
    for node_id in &node_ids[..5] {
        assert_eq!(cluster.get_node(*node_id).get_state(), NodeState::Serving, "node_id {node_id}");
        assert!(!has_start_alarm(&cluster, *node_id), "node_id {node_id}");
    }
}

/// T3: the voters are in all cells, and a member's permanent links reach too few of them.
#[test]
fn restart_of_all_cells_is_not_delayed_by_the_voters() {
    let options = ClusterOptions { node_count: 25, cell_count: 5, ..Default::default() };
    let mut cluster = Cluster::start(options);
    (0..20).for_each(|_| drop(cluster.create_key(keymend_crypto::Scheme::Ed25519)));
    let node_ids = cluster.list_nodes();
    node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
    node_ids.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(SECOND * 7 / 10);
    for node_id in node_ids {
        assert_eq!(cluster.get_node(node_id).get_state(), NodeState::Serving, "node_id {node_id}");
        assert!(!has_start_alarm(&cluster, node_id), "node_id {node_id}");
    }
}

/// T3
#[test]
fn returning_cell_in_a_partition_does_not_sign_for_a_revoked_client() {
    assert!(!can_returning_cell_sign(StartQuorum::Cluster, 10 * SECOND));
}
