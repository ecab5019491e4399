//! T6, T11: the certificates of the log, when a rotation omits the approvals of their voters.

use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, CommitError, Record, SignedChange};
use keymend_sim::{Cluster, ClusterOptions};

use crate::commits::start_nodes;
use crate::support::*;

/// Gives `change` to every running node through its cluster file.
fn force_change(cluster: &mut Cluster, change: &SignedChange) {
    for node_id in cluster.list_running_nodes() {
        cluster.with_node(node_id, |node| node.force_changes(std::slice::from_ref(change)));
    }
    cluster.run_for(SECOND);
    cluster.sync_operators();
}

/// The replacement of node 5 completes the quorum of the entry that lists its approval.
#[test]
fn certificate_stays_valid_after_an_offline_rotation_omits_a_voter() {
    let (mut cluster, _) = start_nodes(5);
    let rotation = cluster.propose_rotation();
    cluster.replace_node(NodeId(5));
    cluster.wait_until_ready();
    let mut submitter = cluster.create_submitter(Vec::new());
    submitter.reachable = vec![NodeId(3), NodeId(4), NodeId(5)];
    cluster.finish_submitter(submitter).unwrap();
    cluster.run_for(SECOND);
    force_change(&mut cluster, &rotation.change);
    let expected = cluster.get_cluster_state().clone();
    assert_eq!((expected.get_next_log_index(), expected.list_omitted_changes().count()), (2, 1));

    cluster.restart_node(NodeId(1));
    cluster.run_for(5 * SECOND);
    let restarted = cluster.get_node(NodeId(1)).get_cluster_state();
    let file = ClusterState::from_changes(expected.get_cluster_id(), &cluster.list_changes());
    assert_eq!(
        (restarted.get_digest(), file.map(|state| state.get_digest())),
        (expected.get_digest(), Ok(expected.get_digest()))
    );
}

/// Replaces 3 of 5 nodes by new ones in separate changes, and then publishes a rotation that omits
/// all of those.
fn omit_new_voters(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(ClusterOptions { has_log: true, seed, ..Default::default() });
    let rotation = cluster.propose_rotation();
    let added = [(); 3].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[NodeId(1), NodeId(2), NodeId(3)]);
    cluster.retire_old_layouts();
    cluster.publish_rotation(rotation);
    cluster
}

/// The seeds vary the digests of the omitted changes, and so the order in which a state lists them.
#[test]
fn simulated_operators_adopt_the_approvals_before_their_layout() {
    for seed in 0..8 {
        let mut cluster = omit_new_voters(seed);
        cluster.adopt_omitted_changes();
        let state = cluster.get_cluster_state();
        assert_eq!(state.list_omitted_changes().count(), 0);
        assert_eq!(state.list_uncommitted_changes().count(), 0);
    }
}

/// No command certifies an entry with omitted approvals. A forced adoption restores the quorum.
#[test]
fn layout_that_is_adopted_before_its_approvals_commits_nothing_until_one_is_forced() {
    let mut cluster = omit_new_voters(0);
    cluster.set_automatic_commits(false);
    let omitted = cluster.get_cluster_state().list_omitted_changes();
    let (approvals, layouts): (Vec<_>, Vec<_>) = omitted
        .map(|(_, change)| change.propose_adoption().unwrap())
        .partition(|records| records.iter().any(|record| matches!(record, Record::Incarnation(_))));
    let [approvals, layouts] = [approvals, layouts].map(|adoptions| {
        Vec::from_iter(adoptions.into_iter().map(|records| cluster.approve_records(records)))
    });
    cluster.commit_changes(layouts).unwrap();
    let result = cluster.commit_changes(approvals.clone());
    assert!(matches!(result, Err(CommitError::NoQuorum { .. })), "{result:?}");
    approvals.iter().for_each(|approval| force_change(&mut cluster, approval));
    for node_id in cluster.list_nodes() {
        cluster.restart_node(node_id);
    }
    cluster.run_for(10 * SECOND);
    cluster.commit_changes(Vec::new()).unwrap();
    assert_eq!(cluster.get_cluster_state().list_uncommitted_changes().count(), 0);
}
