//! A disk that fails while the audit log has nothing to write. The limit applies to the process, so
//! this file has one test.

#![allow(clippy::unwrap_used, reason = "a failed unwrap fails the test")]

mod support;

use keymend_crypto::Scheme;
use keymend_protocol::api::{NodeFault, Operation};
use keymend_protocol::cluster::{CommitStep, Committer};
use keymend_store::audit::verify_log;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use support::api::post_json;
use support::{NODE_IDS, TestCluster, wait_until};
use tokio::signal::unix::{SignalKind, signal};

/// R10: otherwise the node counts as a verified holder until its next signature.
#[tokio::test]
async fn fault_of_the_store_tests_the_audit_log() {
    let mut cluster = TestCluster::new();
    cluster.configure_certificate(1);
    cluster.start_all().await;
    cluster.create_keys(1).await;
    // A vote has no audit event, so only the probe writes to the log. A creation logs `dealt`.
    check_faults_of_write(&cluster, request_vote(&cluster)).await;
    let operation =
        Operation::CreateKey { namespace: "test".parse().unwrap(), scheme: Scheme::Ed25519 };
    check_faults_of_write(&cluster, cluster.submit_operations(1, vec![operation])).await;
}

/// Sends the first request of a commit to node 1.
async fn request_vote(cluster: &TestCluster) {
    let change = cluster.sign_records(vec![cluster.state.propose_move_rate(1)]);
    let mut committer = Committer::new(vec![change]);
    let CommitStep::Sign { mut entry, round, .. } = committer.start_attempt(&cluster.state, 1)
    else {
        panic!("expected CommitStep::Sign");
    };
    entry.add_submission(&cluster.operator, round);
    let CommitStep::Send { request, .. } = committer.send_attempt(entry) else {
        panic!("expected CommitStep::Send");
    };
    post_json(cluster, 1, "/v1/cluster/votes", &request).await;
}

/// Runs `write` while no file can grow. A node must report both faults, and recover afterwards.
async fn check_faults_of_write(cluster: &TestCluster, write: impl Future) {
    let verify_node_log =
        |node_id| verify_log(cluster.configs[&node_id].get_audit_directory(), |_, _, _| true);
    for node_id in NODE_IDS {
        wait_until("the audit log is idle", async || {
            verify_node_log(node_id)
                .is_ok_and(|report| report.event_count > 0 && report.unsigned_event_count == 0)
        })
        .await;
    }

    // With a handler for this signal, a write beyond the limit returns an error.
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let original_limit = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..original_limit }).unwrap();
    write.await;
    // The first failure ends the creation, so not every node writes.
    let mut faulty_node_id = None;
    wait_until("a node reports both faults", async || {
        for node_id in NODE_IDS {
            let faults = cluster.get_handle(node_id).get_status().await.unwrap().faults;
            if faults == [NodeFault::StoreFailing, NodeFault::AuditUnavailable].into() {
                faulty_node_id = Some(node_id);
            }
        }
        faulty_node_id.is_some()
    })
    .await;
    setrlimit(Resource::Fsize, original_limit).unwrap();
    cluster
        .wait_for_status(faulty_node_id.unwrap(), |status| {
            status.is_ready && status.faults.is_empty()
        })
        .await;
    verify_node_log(faulty_node_id.unwrap()).unwrap();
}
