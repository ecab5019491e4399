//! Merges that would stall the event loop, and so run in a job on a copy of the state.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{KeyStatus, SignedChange, VotePhase};
use keymend_protocol::link::{MergeJob, MergeStep};
use keymend_sim::Cluster;

use crate::commits::{approve_revocation, create_submitter, run_until_phase, start_nodes};
use crate::support::*;

const NODE_ID: NodeId = NodeId(1);

/// Returns disablings with more signatures than the event loop verifies.
fn approve_disablings(cluster: &Cluster, count: u8) -> Vec<SignedChange> {
    let approve_disabling = |byte| {
        let key_id = keymend_protocol::KeyId([byte; 40]);
        let record = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Disabled);
        cluster.approve_records(vec![record])
    };
    (0..count).map(approve_disabling).collect()
}

fn expect_job(step: MergeStep) -> Box<MergeJob> {
    let MergeStep::Run(job) = step else { panic!("the event loop has merged the changes") };
    job
}

fn count_statuses(cluster: &Cluster, node_id: NodeId) -> usize {
    cluster.get_node(node_id).get_cluster_state().get_key_statuses().len()
}

/// T11
#[test]
fn job_keeps_a_vote_that_the_node_records_meanwhile() {
    let (mut cluster, _) = start_nodes(5);
    let changes = approve_disablings(&cluster, 30);
    let job = expect_job(cluster.with_node(NODE_ID, |node| node.start_merge(changes, false)));
    let mut submitter = create_submitter(&cluster, &approve_revocation(&cluster), &[1, 2, 3]);
    run_until_phase(&mut cluster, &mut submitter, VotePhase::Commit);
    let get_vote_record = |cluster: &Cluster| {
        cluster.get_node(NODE_ID).get_cluster_state().get_vote_record().cloned()
    };
    let vote_record = get_vote_record(&cluster).unwrap();
    assert_eq!(count_statuses(&cluster, NODE_ID), 0);
    let step = cluster.with_node(NODE_ID, |node| node.finish_merge(*job.run_merge()));
    assert!(matches!(step, MergeStep::Done(report) if report.outcome.accepted.len() == 30));
    assert_eq!(get_vote_record(&cluster), Some(vote_record));
    cluster.run_for(SECOND);
    cluster.crash_node(NODE_ID);
    cluster.restart_node(NODE_ID);
    for node_id in cluster.list_running_nodes() {
        assert_eq!(count_statuses(&cluster, node_id), 30);
    }
}

/// T3: each job is outdated by a further restriction.
#[test]
fn outdated_job_undoes_no_change_and_the_merge_ends() {
    let (mut cluster, _) = start_nodes(5);
    let mut changes = approve_disablings(&cluster, 33);
    let concurrent_changes = changes.split_off(30);
    let mut step = cluster.with_node(NODE_ID, |node| node.start_merge(changes, false));
    for (index, change) in concurrent_changes.into_iter().enumerate() {
        assert_eq!(count_statuses(&cluster, NODE_ID), index);
        let merge = expect_job(step).run_merge();
        cluster.submit_changes(NODE_ID, &[change]);
        step = cluster.with_node(NODE_ID, |node| node.finish_merge(*merge));
    }
    assert!(matches!(step, MergeStep::Done(_)));
    assert_eq!(count_statuses(&cluster, NODE_ID), 33);
}

/// Every peer sends a change again, and so does its submitter.
#[test]
fn known_changes_need_no_job() {
    let (mut cluster, _) = start_nodes(5);
    let changes = approve_disablings(&cluster, 31);
    cluster.submit_changes(NODE_ID, &changes[1..]);
    let step = cluster.with_node(NODE_ID, |node| node.start_merge(changes, false));
    assert!(matches!(step, MergeStep::Done(report) if report.outcome.accepted.len() == 1));
}

/// T3, R9: signing messages wait for the merge.
#[test]
fn short_merge_overtakes_background_jobs() {
    const JOB_TIME: Duration = Duration::from_millis(20);
    let (mut cluster, _) = start_nodes(5);
    for node_id in cluster.list_nodes() {
        cluster.set_job_time(node_id, JOB_TIME);
        for _ in 0..40 {
            let request = cluster.create_key_request(Scheme::Ed25519);
            cluster.send_request(node_id, request);
        }
    }
    cluster.run_for(5 * JOB_TIME);
    cluster.submit_changes(NODE_ID, &approve_disablings(&cluster, 30));
    // One job can have just started.
    cluster.run_for(2 * JOB_TIME + JOB_TIME / 4);
    for node_id in cluster.list_nodes() {
        assert_eq!(count_statuses(&cluster, node_id), 30, "node_id {node_id}");
    }
}
