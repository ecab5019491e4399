//! T6: from which peers a node takes a change that a rotation has omitted.

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::{ErrorCode, NodeState};
use keymend_protocol::cluster::{Freeze, FreezeTarget, SignedChange};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_sim::{Cluster, ClusterOptions};

use crate::governance::revoke_client;
use crate::support::*;

/// Stops all nodes but `informed`, gives those the changes of `sign_changes`, and then a rotation that
/// omits them and keeps `kept_count` operators. Returns the stopped nodes.
fn omit_changes(
    cluster: &mut Cluster,
    informed: &[u32],
    kept_count: usize,
    sign_changes: impl FnOnce(&mut Cluster) -> Vec<SignedChange>,
) -> Vec<NodeId> {
    let (rotation, mut stopped) =
        (cluster.propose_partial_rotation(kept_count), cluster.list_nodes());
    stopped.retain(|node_id| !informed.contains(&node_id.0));
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let changes = sign_changes(cluster);
    cluster.submit_changes(NodeId(informed[0]), &changes);
    cluster.run_for(5 * SECOND);
    cluster.publish_rotation(rotation);
    stopped
}

/// Gives the `stopped` nodes the rotation without the omitted changes, as a current cluster file does.
fn install_rotation(cluster: &mut Cluster, stopped: &[NodeId]) {
    cluster.partition_nodes(stopped);
    for node_id in stopped {
        cluster.restart_node(*node_id);
        cluster.submit_changes(*node_id, &cluster.list_changes());
    }
    cluster.run_for(SECOND);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.heal_partitions();
    cluster.run_for(SECOND);
}

/// Starts `node_ids`, and checks that each has an omitted change by the time that it serves.
fn assert_informed_start(cluster: &mut Cluster, node_ids: &[NodeId]) {
    node_ids.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.wait_until("the nodes serve", |cluster| {
        let statuses = node_ids.iter().map(|node_id| cluster.get_node(*node_id).get_status());
        let serving = statuses.filter(|status| status.state == NodeState::Serving);
        serving.inspect(|status| assert_eq!(status.omitted_changes.len(), 1)).count()
            == node_ids.len()
    });
}

/// Returns the nodes that lack an omitted revocation some time after they have returned.
fn list_uninformed_nodes(
    options: ClusterOptions,
    informed: &[u32],
    kept_count: usize,
) -> Vec<NodeId> {
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    let stopped =
        omit_changes(&mut cluster, informed, kept_count, |cluster| vec![revoke_client(cluster)]);
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(5 * SECOND);
    let is_uninformed = |node_id: &NodeId| {
        get_error_code(cluster.sign_with_key(*node_id, &key)) != Some(ErrorCode::Unauthenticated)
            || cluster.get_node(*node_id).get_status().omitted_changes.is_empty()
    };
    stopped.into_iter().filter(is_uninformed).collect()
}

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

#[test]
fn omitted_revocation_reaches_a_cell_that_was_down() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    assert_eq!(list_uninformed_nodes(options, &[1, 2, 3, 4, 5], 0), []);
}

#[test]
fn omitted_revocation_spreads_from_one_zone() {
    let options = ClusterOptions { node_count: 9, ..Default::default() };
    assert_eq!(list_uninformed_nodes(options, &[1, 4, 7], 0), []);
}

#[test]
fn omitted_revocation_spreads_from_one_node_if_a_current_operator_submitted_it() {
    assert_eq!(list_uninformed_nodes(ClusterOptions::default(), &[1], 1), []);
}

#[test]
fn proposal_that_a_retired_operator_submits_does_not_spread_from_one_node() {
    let mut cluster = Cluster::with_node_count(5);
    let stopped = omit_changes(&mut cluster, &[1], 1, |cluster| {
        let mut change = revoke_client(cluster);
        change.add_submission(&cluster.get_operator_keys()[1], cluster.get_unix_ms());
        vec![change]
    });
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(5 * SECOND);
    for node_id in cluster.list_nodes() {
        let omission_count = cluster.get_node(node_id).get_status().omitted_changes.len();
        assert_eq!(omission_count, usize::from(node_id == NodeId(1)));
    }
}

/// T3: the nodes that have the change are needed for the majority.
#[test]
fn change_without_witnesses_does_not_prevent_a_start() {
    let mut cluster = Cluster::with_node_count(5);
    omit_changes(&mut cluster, &[1, 2], 0, |cluster| sign_freezes(cluster, 0, 1));
    cluster.restart_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_node(NodeId(3)).get_status().state, NodeState::Serving);
}

/// T9: one corrupt zone must not let a retired operator freeze the cluster.
#[test]
fn only_the_freeze_of_a_current_operator_spreads_from_one_zone() {
    let mut cluster = Cluster::with_node_count(9);
    let stopped = omit_changes(&mut cluster, &[1, 4, 7], 1, |cluster| {
        [sign_freezes(cluster, 0, 1), sign_freezes(cluster, 1, 1)].concat()
    });
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(5 * SECOND);
    for node_id in stopped {
        let freezes = cluster.get_node(node_id).get_cluster_state().list_freezes();
        let operators: Vec<_> = freezes.map(|(_, freeze)| freeze.operator).collect();
        assert_eq!(operators, [cluster.get_operator_keys()[0].get_public_key()]);
    }
    let requests = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Link(LinkMessage::OmissionRequest(_))).then_some(())
    });
    cluster.run_for(5 * SECOND);
    assert_eq!(requests.borrow().len(), 0);
}

/// T3: one heartbeat announces only 64 changes.
#[test]
fn returning_node_serves_only_with_all_omitted_changes() {
    let mut cluster = Cluster::with_node_count(5);
    let node_id =
        omit_changes(&mut cluster, &[1, 2, 3, 4], 0, |cluster| sign_freezes(cluster, 0, 200))[0];
    cluster.restart_node(node_id);
    cluster.wait_until("the node serves", |cluster| {
        cluster.get_node(node_id).get_status().state == NodeState::Serving
    });
    assert_eq!(cluster.get_node(node_id).get_status().freeze_count, 200);
}

#[test]
fn corrupt_peers_that_withhold_announced_changes_delay_no_start() {
    let mut cluster = Cluster::with_node_count(5);
    let digest = sign_freezes(&cluster, 0, 1)[0].compute_digest();
    record_messages(&mut cluster, move |sender, _, message| {
        let Message::Link(LinkMessage::Heartbeat(heartbeat)) = message else { return None };
        (sender.0 <= 2).then(|| heartbeat.omissions = vec![digest])
    });
    cluster.restart_node(NodeId(5));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_node(NodeId(5)).get_status().state, NodeState::Serving);
}

#[test]
fn returning_cell_serves_only_with_the_omitted_revocation() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let stopped =
        omit_changes(&mut cluster, &[1, 2, 3, 4, 5], 0, |cluster| vec![revoke_client(cluster)]);
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    let get_status = |cluster: &Cluster| cluster.get_node(stopped[0]).get_status();
    cluster
        .wait_until("the node serves", |cluster| get_status(cluster).state == NodeState::Serving);
    assert!(
        !get_status(&cluster).omitted_changes.is_empty(),
        "a returning cell serves before it has a revocation"
    );
}

/// T3: a majority has stored the change, and only 2 of those nodes run.
#[test]
fn starting_node_takes_the_omitted_restrictions_of_the_peers_that_it_needs() {
    for is_freeze in [false, true] {
        let mut cluster = Cluster::with_node_count(7);
        let stopped = omit_changes(&mut cluster, &[1, 2, 3, 4], 0, |cluster| match is_freeze {
            true => sign_freezes(cluster, 0, 1),
            false => vec![revoke_client(cluster)],
        });
        install_rotation(&mut cluster, &stopped);
        [3, 4].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
        assert_informed_start(&mut cluster, &stopped);
    }
}

#[test]
fn returning_cell_that_has_the_rotation_waits_for_the_witnesses() {
    let options = ClusterOptions { node_count: 15, cell_count: 3, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let stopped =
        omit_changes(&mut cluster, &[1, 2, 3, 4, 5], 0, |cluster| vec![revoke_client(cluster)]);
    install_rotation(&mut cluster, &stopped);
    assert_informed_start(&mut cluster, &stopped);
}

#[test]
fn witnesses_depend_on_the_submitter_and_are_of_one_cell() {
    let cases: [(&[u32], _, _); 3] = [(&[1], 1, 1), (&[1, 4, 7], 0, 1), (&[1, 2, 10], 0, 0)];
    for (informed, kept_count, expected) in cases {
        let options = ClusterOptions { node_count: 18, cell_count: 2, ..Default::default() };
        let mut cluster = Cluster::start(options);
        let stopped = omit_changes(&mut cluster, informed, kept_count, |cluster| {
            vec![revoke_client(cluster)]
        });
        install_rotation(&mut cluster, &stopped);
        stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
        cluster.run_for(10 * SECOND);
        for node_id in cluster.list_nodes() {
            let omission_count = cluster.get_node(node_id).get_status().omitted_changes.len();
            assert_eq!(omission_count, if stopped.contains(&node_id) { expected } else { 1 });
        }
    }
}

fn count_omissions(cluster: &Cluster, id: u32) -> usize {
    cluster.get_node(NodeId(id)).get_status().omitted_changes.len()
}

#[test]
fn restriction_of_a_needed_peer_does_not_spread_and_ends_once_a_majority_lacks_it() {
    let mut cluster = Cluster::with_node_count(5);
    let key = cluster.create_key(Scheme::Ed25519);
    let stopped = omit_changes(&mut cluster, &[1], 0, |cluster| vec![revoke_client(cluster)]);
    assert_informed_start(&mut cluster, &stopped[..2]);
    // A process keeps its verifier for as long as its state digest.
    let request = cluster.create_key_request(Scheme::Ed25519);
    let verifier = cluster.get_node(stopped[1]).create_client_verifier();
    assert!(verifier.verify_batch(vec![request], cluster.get_unix_ms()).is_ok());
    cluster.restart_node(stopped[2]);
    cluster.restart_node(stopped[0]);
    cluster.run_for(10 * SECOND);
    assert_eq!([1, 2, 3, 4].map(|id| count_omissions(&cluster, id)), [1, 0, 0, 0]);
    cluster.sign_with_key(stopped[1], &key).unwrap();
}

#[test]
fn restriction_of_a_needed_peer_is_stored_once_it_has_its_witnesses() {
    let mut cluster = Cluster::with_node_count(7);
    let stopped =
        omit_changes(&mut cluster, &[1, 2, 3, 4], 0, |cluster| vec![revoke_client(cluster)]);
    [3, 4].into_iter().for_each(|id| cluster.crash_node(NodeId(id)));
    assert_informed_start(&mut cluster, &stopped);
    cluster.run_for(10 * SECOND);
    assert_eq!([5, 6, 7].map(|id| count_omissions(&cluster, id)), [1; 3]);
    cluster.restart_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    (1..=7).for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.restart_node(NodeId(5));
    assert_eq!(count_omissions(&cluster, 5), 1);
}

/// T3: the peers announce the revocation only once the starting nodes have given them the rotation.
#[test]
fn starting_node_waits_for_the_omissions_of_peers_that_lack_its_rotation() {
    let mut cluster = Cluster::with_node_count(7);
    let (rotation, stopped) = (cluster.propose_rotation(), [5, 6, 7].map(NodeId));
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(NodeId(1), &[revocation]);
    cluster.run_for(5 * SECOND);
    (1..=4).for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.publish_rotation(rotation);
    install_rotation(&mut cluster, &stopped);
    let request_count = std::cell::Cell::new(0);
    drop_messages(&mut cluster, move |sender, _, message| {
        sender.0 <= 2
            && matches!(message, Message::Link(LinkMessage::SyncRequest(_)))
            && request_count.replace(request_count.get() + 1) < 8
    });
    (1..=2).for_each(|id| cluster.restart_node(NodeId(id)));
    assert_informed_start(&mut cluster, &stopped);
}

/// T3: the peer sends its new state before the heartbeat that announces the revocation.
#[test]
fn starting_node_waits_for_the_announcement_of_its_only_informed_peer() {
    let mut cluster = Cluster::with_node_count(5);
    let (rotation, stopped) = (cluster.propose_rotation(), [4, 5].map(NodeId));
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let revocation = revoke_client(&mut cluster);
    cluster.submit_changes(NodeId(1), &[revocation]);
    cluster.run_for(5 * SECOND);
    (1..=3).for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.publish_rotation(rotation);
    install_rotation(&mut cluster, &stopped);
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(5 * SECOND);
    cluster.restart_node(NodeId(1));
    cluster.run_for(10 * SECOND);
    assert_eq!([4, 5].map(|id| count_omissions(&cluster, id)), [1; 2]);
}

#[test]
fn replacement_does_not_end_the_restriction_of_a_needed_peer() {
    let mut cluster = Cluster::with_node_count(5);
    let stopped = omit_changes(&mut cluster, &[1, 2, 3], 0, |cluster| vec![revoke_client(cluster)]);
    cluster.destroy_node(NodeId(3));
    assert_informed_start(&mut cluster, &stopped);
    cluster.replace_node(NodeId(3));
    cluster.run_for(10 * SECOND);
    assert_eq!([4, 5].map(|id| count_omissions(&cluster, id)), [1; 2]);
}

/// Replaces node 3 of the 3 nodes that have an omitted change, and then starts the other two.
fn start_beside_replacement(
    sign_changes: impl FnOnce(&mut Cluster) -> Vec<SignedChange>,
) -> Cluster {
    let mut cluster = Cluster::with_node_count(5);
    let stopped = omit_changes(&mut cluster, &[1, 2, 3], 0, sign_changes);
    cluster.destroy_node(NodeId(3));
    cluster.replace_node(NodeId(3));
    stopped.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(10 * SECOND);
    cluster
}

#[test]
fn replacement_completes_no_majority_against_an_omitted_revocation() {
    let mut cluster = start_beside_replacement(|cluster| vec![revoke_client(cluster)]);
    for id in 3..=5 {
        assert_informed_start(&mut cluster, &[NodeId(id)]);
        cluster.run_for(10 * SECOND);
        assert_eq!([3, 4, 5].map(|id| count_omissions(&cluster, id)), [1; 3]);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: a start before the announcers ends a revocation")]
    fn omitted_revocation_reaches_nodes_that_started_beside_a_replacement() {
        let mut cluster = start_beside_replacement(|cluster| vec![revoke_client(cluster)]);
        (1..=5).for_each(|id| cluster.crash_node(NodeId(id)));
        for node_ids in [3..=5, 1..=2] {
            node_ids.for_each(|id| cluster.restart_node(NodeId(id)));
            cluster.run_for(15 * SECOND);
        }
        assert_eq!(
            [3, 4, 5].map(|id| count_omissions(&cluster, id)),
            [1; 3],
            "known issue: a start before the announcers ends a revocation"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: old replacements spread a revocation from one node")]
    fn revocation_of_retired_operators_stays_on_one_node_after_old_replacements() {
        let mut cluster = Cluster::with_node_count(5);
        for node_id in [3, 4, 5].map(NodeId) {
            cluster.destroy_node(node_id);
            cluster.replace_node(node_id);
            cluster.run_for(10 * SECOND);
        }
        let stopped = omit_changes(&mut cluster, &[1], 0, |cluster| vec![revoke_client(cluster)]);
        // In the second round, each node has a majority without node 1.
        for node_id in stopped.repeat(2) {
            cluster.restart_node(node_id);
            cluster.run_for(10 * SECOND);
        }
        assert_eq!(count_omissions(&cluster, 1), 1);
        assert_eq!(
            [2, 3, 4, 5].map(|id| count_omissions(&cluster, id)),
            [0; 4],
            "known issue: old replacements spread a revocation from one node"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a replacement hides a retired operator's freeze")]
    fn replacement_completes_no_majority_against_an_omitted_freeze() {
        let mut cluster = start_beside_replacement(|cluster| sign_freezes(cluster, 0, 1));
        cluster.restart_node(NodeId(4));
        cluster.run_for(10 * SECOND);
        assert_eq!(
            count_omissions(&cluster, 4),
            1,
            "known issue: a replacement hides a retired operator's freeze"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a cell that returns in a partition signs")]
    fn returning_cell_in_a_partition_does_not_sign_for_a_revoked_client() {
        let options = ClusterOptions { node_count: 10, cell_count: 2, ..Default::default() };
        let mut cluster = Cluster::start(options);
        let key = cluster.create_key(Scheme::Ed25519);
        let holders = key.record.holders;
        holders.iter().for_each(|node_id| cluster.crash_node(*node_id));
        let other_id = cluster.list_nodes().into_iter().find(|id| !holders.contains(id)).unwrap();
        let revocation = revoke_client(&mut cluster);
        cluster.submit_changes(other_id, &[revocation]);
        cluster.run_for(5 * SECOND);
        cluster.partition_nodes(&holders);
        holders.iter().for_each(|node_id| cluster.restart_node(*node_id));
        cluster.run_for(2 * SECOND);
        assert!(
            cluster.sign_with_key(holders[0], &key).is_err(),
            "known issue: a cell that returns in a partition signs"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a revocation by retired operators stays on 2 nodes")]
    fn omitted_revocation_of_retired_operators_spreads_from_two_nodes() {
        let uninformed = list_uninformed_nodes(ClusterOptions::default(), &[1, 2], 0);
        assert_eq!(
            uninformed,
            [],
            "known issue: a revocation by retired operators stays on 2 nodes"
        );
    }
}
