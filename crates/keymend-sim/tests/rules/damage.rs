//! D1: the keys whose damaged records a store may erase.

use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

/// Asks as the store of `node_id` does.
fn query_damage(cluster: &mut Cluster, node_id: NodeId, key_id: KeyId) -> bool {
    cluster.with_node(node_id, |node| node.check_damaged_key(key_id));
    cluster.run_for(SECOND);
    cluster.get_node(node_id).can_erase_damage(&key_id)
}

#[test]
fn damage_is_erasable_only_while_its_key_is_recovered_or_destroyed() {
    for damaged_count in [1, 3, 5] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        holders.iter().for_each(|holder| cluster.crash_node(*holder));
        holders[..damaged_count].iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
        holders.iter().for_each(|holder| cluster.restart_node(*holder));
        assert!(!cluster.get_node(holders[4]).can_erase_damage(&key_id));
        cluster.run_for(5 * SECOND);
        let actual = holders.map(|holder| query_damage(&mut cluster, holder, key_id));
        assert_eq!(actual[..damaged_count], vec![damaged_count == 1; damaged_count]);

        cluster.set_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms: 0 });
        cluster.set_key_status(key_id, KeyStatus::Destroyed);
        cluster.run_for(5 * SECOND);
        assert!(cluster.get_node(holders[0]).can_erase_damage(&key_id));
    }
}

/// The loaded record is older than the damaged one, which is the third share of its version.
#[test]
fn older_share_does_not_make_damage_erasable() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let backup = cluster.snapshot_disk(holders[0]);
    cluster.refresh_key(holders[0], key_id).unwrap();
    cluster.run_for(SECOND);
    holders[..3].iter().for_each(|holder| cluster.crash_node(*holder));
    cluster.restore_disk(holders[0], &backup);
    cluster.run_for(5 * SECOND);
    assert!(!query_damage(&mut cluster, holders[0], key_id));

    cluster.restart_node(holders[1]);
    cluster.run_for(5 * SECOND);
    assert!(query_damage(&mut cluster, holders[0], key_id));
}

/// V1: the retained record can be one of the 3 shares of another version that a salvage will join.
#[test]
fn version_without_three_shares_does_not_make_damage_erasable() {
    for blank_count in [2, 3, 4] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        holders.iter().for_each(|holder| cluster.crash_node(*holder));
        holders[..blank_count].iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
        holders.iter().for_each(|holder| cluster.restart_node(*holder));
        cluster.run_for(5 * SECOND);
        assert_eq!(query_damage(&mut cluster, holders[4], key_id), blank_count == 2);
    }
}

/// V1: a store can retain another record of the key long after the first query.
#[test]
fn earlier_quorum_does_not_make_the_damage_of_a_lost_key_erasable() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    assert!(query_damage(&mut cluster, holders[4], key_id));
    holders[..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.run_for(10 * SECOND);
    assert!(!query_damage(&mut cluster, holders[4], key_id));
}

/// V1: nothing tells the node of the loss.
#[test]
fn earlier_quorum_expires_if_the_key_has_moved_or_its_lost_holders_are_down() {
    for has_moved in [false, true] {
        let (mut cluster, _, key_id, [damaged, ..]) = start_with_key(7);
        if has_moved {
            cluster.change_layout(&[], &[damaged]);
            cluster.run_for(20 * SECOND);
        }
        assert!(query_damage(&mut cluster, damaged, key_id));
        let others = cluster.get_holders(key_id).into_iter().filter(|holder| *holder != damaged);
        others.take(3).for_each(|holder| cluster.destroy_node(holder));
        cluster.run_for(10 * SECOND);
        assert!(!cluster.get_node(damaged).can_erase_damage(&key_id), "has_moved {has_moved}");
        assert!(!query_damage(&mut cluster, damaged, key_id), "has_moved {has_moved}");
    }
}

/// A limit in the threat model: the node's inputs equal those of a run without the losses.
#[test]
fn damage_is_erasable_just_after_three_unnoticed_losses() {
    let (mut cluster, _, key_id, [damaged, others @ ..]) = start_with_key(7);
    assert!(query_damage(&mut cluster, damaged, key_id));
    others[..3].iter().for_each(|holder| cluster.destroy_node(*holder));
    assert!(cluster.get_node(damaged).can_erase_damage(&key_id));
}

/// V1: the damaged record may be a share of the old version, so all 5 new holders must confirm the move.
#[test]
fn damage_of_a_key_that_has_moved_away_is_erasable() {
    for is_retired in [false, true] {
        let (mut cluster, _, key_id, [former, silent, ..]) = start_with_key(7);
        cluster.crash_node(former);
        cluster.corrupt_entry(former, key_id);
        cluster.change_layout(&[], &[former]);
        cluster.run_for(20 * SECOND);
        if is_retired {
            cluster.retire_old_layouts();
        }
        cluster.crash_node(silent);
        cluster.restart_node(former);
        let poll_damage = |cluster: &mut Cluster| {
            (0..5).any(|_| {
                cluster.with_node(former, |node| node.check_damaged_key(key_id));
                cluster.run_for(5 * SECOND);
                cluster.get_node(former).can_erase_damage(&key_id)
            })
        };
        assert!(!poll_damage(&mut cluster), "is_retired {is_retired}");
        cluster.restart_node(silent);
        assert!(poll_damage(&mut cluster), "is_retired {is_retired}");
    }
}

/// V1: the moved version has lost 3 shares since the forwarding record was stored.
#[test]
fn forwarding_record_alone_does_not_make_damage_erasable() {
    for blank_count in [0, 3] {
        let (mut cluster, _, key_id, [former, ..]) = start_with_key(7);
        cluster.change_layout(&[], &[former]);
        cluster.run_for(20 * SECOND);
        let holders = &cluster.get_holders(key_id)[..blank_count];
        holders.iter().for_each(|holder| cluster.crash_node(*holder));
        holders.iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
        holders.iter().for_each(|holder| cluster.restart_node(*holder));
        cluster.run_for(5 * SECOND);
        assert_eq!(query_damage(&mut cluster, former, key_id), blank_count == 0);
    }
}

/// T7: the erasure needs the heartbeats of holders with which this node has no permanent link.
#[test]
fn damage_of_a_destroyed_key_of_another_cell_is_erasable() {
    let options = ClusterOptions { node_count: 10, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(keymend_crypto::Scheme::Ed25519).record;
    let outsider = find_outsider(&cluster, &key.holders);
    cluster.schedule_destruction(key.key_id);
    cluster.set_key_status(key.key_id, KeyStatus::Destroyed);
    cluster.run_for(10 * SECOND);
    cluster.crash_node(key.holders[4]);
    cluster.restart_node(outsider);
    assert!(!(0..10).any(|_| query_damage(&mut cluster, outsider, key.key_id)));
    cluster.restart_node(key.holders[4]);
    assert!((0..10).any(|_| query_damage(&mut cluster, outsider, key.key_id)));
}
