//! The open bugs of `docs/known-issues.md`. Each test expects its failure.

use crate::retirement::{can_retire, list_blockers};
use crate::support::*;

/// L4: the node's count does not tell a moved key from one that only this node knows.
#[test]
#[should_panic(expected = "known issue: a drained node with a stalled disk blocks the retirement")]
fn drained_node_with_a_stalled_disk_permits_the_retirement() {
    let (mut cluster, _, key_id, [drained, ..]) = start_with_key(6);
    cluster.change_layout(&[], &[drained]);
    cluster.set_disk_step_time(drained, 3600 * SECOND);
    let has_retired = cluster.run_until(60 * SECOND, can_retire);
    let new_holders = cluster.get_holders(key_id);
    assert!(new_holders.iter().all(|holder| list_shares(&cluster, *holder, key_id).len() == 1));
    let blockers = list_blockers(&cluster);
    cluster.crash_node(drained);
    cluster.wait_until("the workaround permits the retirement", can_retire);
    assert!(
        has_retired,
        "known issue: a drained node with a stalled disk blocks the retirement: {blockers:?}"
    );
}
