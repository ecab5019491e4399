//! The open bugs of `docs/known-issues.md`. Each test expects its failure.

use keymend_protocol::api::Operation;
use keymend_protocol::message::Message;
use keymend_sim::Cluster;

use crate::key_statuses::read_statuses;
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

/// K3: a replacement scans only after its round, which copies every row of the cell.
#[test]
#[should_panic(expected = "known issue: a listing waits for the catalogs of 3 replacements")]
fn listing_succeeds_while_three_rebuilt_nodes_copy_the_catalog() {
    let (mut cluster, _, _, [replaced @ .., _, entry_node]) = start_with_key(12);
    cluster.run_for(5 * SECOND);
    drop_messages(&mut cluster, move |_, recipient, message| {
        replaced.contains(&recipient) && matches!(message, Message::Catalog(_))
    });
    for node_id in replaced {
        cluster.replace_node(node_id);
        cluster.run_for(10 * SECOND);
        assert!(get_recovery(&cluster, node_id).is_complete);
    }
    let list_keys = |cluster: &mut Cluster| {
        let listing =
            Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
        read_statuses(cluster, entry_node, listing)
    };
    let result = list_keys(&mut cluster);
    cluster.clear_frame_hook();
    cluster.run_for(30 * SECOND);
    assert_eq!(list_keys(&mut cluster).unwrap().len(), 1);
    assert!(result.is_ok(), "known issue: a listing waits for the catalogs of 3 replacements");
}
