//! T11, T12: votes, commits and forced changes on real nodes, over HTTP.

#![allow(clippy::unwrap_used, reason = "a failed unwrap fails the test")]

mod support;

use keymend_api::{ClusterFile, ClusterPage};
use keymend_protocol::cluster::{CommitStep, Committer, SignedChange};
use support::api::{post_json, send_request};
use support::{NODE_IDS, TestCluster};

async fn post_changes(cluster: &TestCluster, node_id: u32, changes: Vec<SignedChange>) -> u16 {
    let file = ClusterFile { cluster_id: cluster.state.get_cluster_id(), changes, log: Vec::new() };
    post_json(cluster, node_id, "/v1/cluster", &file).await.0
}

/// Returns the first entry that the nodes certify for a submitter of `change`, with its changes.
async fn certify_entry(cluster: &TestCluster, change: &SignedChange) -> Vec<SignedChange> {
    let (mut committer, state) = (Committer::new(vec![change.clone()]), &cluster.state);
    let mut step = committer.start_attempt(state, 1);
    loop {
        step = match step {
            CommitStep::Sign { mut entry, round, .. } => {
                entry.add_submission(&cluster.operator, round);
                committer.send_attempt(entry)
            }
            CommitStep::Send { voters, request } => {
                let mut next_step = None;
                for voter in voters {
                    let (_, body) =
                        post_json(cluster, voter.0, "/v1/cluster/votes", &request).await;
                    next_step =
                        committer.add_response(state, voter, serde_json::from_str(&body).unwrap());
                    if next_step.is_some() {
                        break;
                    }
                }
                next_step.unwrap_or_else(|| committer.finish_phase(state))
            }
            CommitStep::Retry(_) => committer.start_attempt(state, 1),
            CommitStep::Deliver(changes) => return changes,
            step => panic!("{step:?}"),
        };
    }
}

#[tokio::test]
async fn lock_survives_a_restart_and_only_the_cluster_file_forces_a_change() {
    let mut cluster = TestCluster::new();
    NODE_IDS.into_iter().for_each(|node_id| cluster.configure_certificate(node_id));
    cluster.start_all().await;
    let [first, second] =
        [1, 2].map(|rate| cluster.sign_records(vec![cluster.state.propose_move_rate(rate)]));
    certify_entry(&cluster, &first).await;
    NODE_IDS.into_iter().for_each(|node_id| drop(cluster.remove_node(node_id)));
    cluster.start_all().await;
    let committed = certify_entry(&cluster, &second).await;
    assert_eq!(committed[0], first);
    assert_eq!(post_changes(&cluster, 1, committed.clone()).await, 204);
    assert_eq!(cluster.state.merge_changes(&committed).refused, []);
    cluster
        .wait_for_status(5, |status| status.stored_state_digest == cluster.state.get_digest())
        .await;

    assert_eq!(post_changes(&cluster, 1, vec![second.clone()]).await, 400);
    cluster.state.merge_changes(std::slice::from_ref(&second));
    ClusterFile::from_state(&cluster.state).save(&cluster.configs[&1].cluster_file).unwrap();
    assert_eq!(post_changes(&cluster, 1, vec![second.clone()]).await, 204);
    let head = cluster.state.list_checkpoints()[0];
    for (node_id, expected) in [(1, vec![second]), (2, Vec::new())] {
        let (_, body) =
            send_request(&cluster, node_id, &format!("GET /v1/cluster?after={head}"), "").await;
        assert_eq!(serde_json::from_str::<ClusterPage>(&body).unwrap().changes, expected);
    }
    // Released clients get no entry.
    let (_, body) = send_request(&cluster, 1, "GET /v1/cluster?cursor=0", "").await;
    let page: ClusterPage = serde_json::from_str(&body).unwrap();
    assert_eq!(page.changes.len(), cluster.state.get_changes().len());
}
