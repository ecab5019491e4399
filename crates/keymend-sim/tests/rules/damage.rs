//! D1: the keys whose damaged records a store may erase.

use keymend_protocol::cluster::KeyStatus;

use crate::support::*;

#[test]
fn damage_is_erasable_only_while_its_key_is_recovered_or_destroyed() {
    for damaged_count in [1, 3, 5] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        holders.iter().for_each(|holder| cluster.crash_node(*holder));
        holders[..damaged_count].iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
        holders.iter().for_each(|holder| cluster.restart_node(*holder));
        assert!(!cluster.get_node(holders[4]).can_erase_damage(&key_id));
        cluster.run_for(5 * SECOND);
        let actual = holders.map(|holder| cluster.get_node(holder).can_erase_damage(&key_id));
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
    assert!(!cluster.get_node(holders[0]).can_erase_damage(&key_id));

    cluster.restart_node(holders[1]);
    cluster.wait_until("the key is recovered", |cluster| {
        cluster.get_node(holders[0]).can_erase_damage(&key_id)
    });
}
