//! The open bugs of `docs/known-issues.md`. Each test expects its failure.

use keymend_protocol::api::{BlockReason, ErrorCode, KeyState, Operation, Response};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::Cluster;

use crate::key_statuses::read_statuses;
use crate::mixed_backups::{has_converged, restore_disks, take_backups};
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

/// S7: each of the 3 running holders can compare its inventory with only 2 others.
#[test]
#[should_panic(expected = "known issue: an absent key is unavailable")]
fn absent_key_is_not_found_after_a_restart_with_a_zone_down() {
    let (mut cluster, _, key_id, holders) = start_with_key(12);
    let absent_id = KeyId::new(key_id.get_seed(), [0; 24]);
    let count_holders = |zone: &u32| holders.iter().filter(|holder| holder.0 % 3 == *zone).count();
    let zone = (0..3).max_by_key(count_holders).unwrap();
    let (stopped, running): (Vec<NodeId>, Vec<_>) =
        cluster.list_nodes().iter().partition(|node_id| node_id.0 % 3 == zone);
    stopped.iter().for_each(|node_id| cluster.crash_node(*node_id));
    running.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(30 * SECOND);
    cluster.get_key(running[0], key_id).unwrap();
    let code = get_error_code(cluster.get_key(running[0], absent_id)).unwrap();
    assert!(code == ErrorCode::KeyNotFound || code.is_retryable(), "{code:?}");
    assert_eq!(code, ErrorCode::KeyNotFound, "known issue: an absent key is unavailable");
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

/// T7, S7: the key is enabled and has a row, but the erasure has removed every settle certificate.
#[test]
#[should_panic(expected = "known issue: an erased key is unresolved after a late cancellation")]
fn listing_is_determined_after_a_cancellation_that_follows_the_erasure() {
    let (mut cluster, key, key_id, holders @ [entry_node, ..]) = start_with_key(5);
    cluster.wait_until_settled(&key);
    cluster.run_for(5 * SECOND);
    cluster.schedule_destruction(key_id);
    let cancellation = cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    assert!(holders.iter().all(|holder| list_shares(&cluster, *holder, key_id).is_empty()));
    holders.iter().for_each(|holder| cluster.restart_node(*holder));
    cluster.publish_records(vec![cancellation]);
    cluster.run_for(60 * SECOND);
    let request_page = |cluster: &mut Cluster| {
        let listing =
            Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
        let request = cluster.create_request(listing);
        match cluster.execute_request(entry_node, request).unwrap() {
            Response::KeyPage(page) => page,
            response => panic!("expected a page, got {response:?}"),
        }
    };
    let page = request_page(&mut cluster);
    let listed = page.keys.iter().map(|key| &key.record.key_id).chain(&page.unresolved_key_ids);
    assert_eq!(Vec::from_iter(listed), [&key_id]);

    cluster.schedule_destruction(key_id);
    cluster.set_key_status(key_id, KeyStatus::Destroyed);
    cluster.run_for(SECOND);
    request_page(&mut cluster).check_determined().unwrap();
    assert!(
        page.check_determined().is_ok(),
        "known issue: an erased key is unresolved after a late cancellation"
    );
}

/// K6, L2: the only version with 3 shares is unsettled in a retired layout, so no holder deals from it.
#[test]
#[should_panic(expected = "known issue: a key with 3 shares of a stranded move stays blocked")]
fn key_converges_from_backups_of_an_unsettled_move_in_a_retired_layout() {
    let (mut cluster, key, key_id, first_holders) = start_with_key(7);
    let finish_move = |cluster: &mut Cluster| {
        cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
        cluster.wait_until("the old layout has no keys", can_retire);
        cluster.retire_old_layouts();
        cluster.run_for(5 * SECOND);
    };
    cluster.run_for(SECOND);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    cluster.change_layout(&[], &[first_holders[0]]);
    let mut holders = cluster.get_holders(key_id);
    cluster.wait_until("all holders have committed the move", |cluster| {
        holders
            .iter()
            .all(|holder| list_versions(cluster, *holder, key_id).contains(&(2, Stage::Committed)))
    });
    // The new holder comes first, so that `backups` has only 2 shares of the settled version.
    holders.sort_by_key(|holder| first_holders.contains(holder));
    let [restored @ .., _, drained] = holders;
    let backups = take_backups(&cluster, &restored);
    cluster.clear_frame_hook();
    finish_move(&mut cluster);
    let settled_backups = take_backups(&cluster, &restored[..1]);
    cluster.change_layout(&[], &[drained]);
    finish_move(&mut cluster);
    assert!(restored.iter().all(|node_id| cluster.get_holders(key_id).contains(node_id)));

    restore_disks(&mut cluster, &backups);
    let is_converged = cluster.run_until(150 * SECOND, |cluster| has_converged(cluster, key_id));
    cluster.sign_with_key(restored[0], &key).unwrap();
    if !is_converged {
        for node_id in restored {
            let state = get_key_state(&cluster, node_id, key_id);
            assert_eq!(state, KeyState::Blocked(BlockReason::VersionLacksHelpers));
            assert!(list_versions(&cluster, node_id, key_id).contains(&(2, Stage::Committed)));
        }
        restore_disks(&mut cluster, &settled_backups);
        cluster.wait_until("the workaround restores the key", |cluster| {
            has_converged(cluster, key_id)
        });
    }
    assert!(is_converged, "known issue: a key with 3 shares of a stranded move stays blocked");
}
