//! L4, V1: a former holder whose background jobs wait for a core.

use std::time::Duration;

use keymend_protocol::NodeId;

use crate::support::*;

/// Returns whether a holder that has missed a move erases its share within 2 minutes.
fn erases_moved_share(job_time: Duration) -> bool {
    let (mut cluster, _, key_id, _) = start_with_key(5);
    let (drained_id, added_id) = (NodeId(5), cluster.add_node());
    cluster.crash_node(drained_id);
    cluster.change_layout(&[added_id], &[drained_id]);
    cluster.run_for(30 * SECOND);
    assert_eq!(list_shares(&cluster, added_id, key_id).len(), 1);
    cluster.restart_node(drained_id);
    cluster.set_job_time(drained_id, job_time);
    cluster.run_until(120 * SECOND, |cluster| list_shares(cluster, drained_id, key_id).is_empty())
}

/// The slower jobs verify each answer's certificate after the query's timeout.
#[test]
fn former_holder_erases_its_share_with_slow_jobs() {
    for job_time in [SECOND / 10, SECOND, 2 * SECOND] {
        assert!(erases_moved_share(job_time), "job_time {job_time:?}");
    }
}

/// The peers repeat their requests for nonces meanwhile, whose jobs have priority.
#[test]
fn former_holder_erases_its_share_with_jobs_of_5_s() {
    assert!(erases_moved_share(5 * SECOND));
}
