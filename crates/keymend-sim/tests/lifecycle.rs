//! The main job from start to finish, without further faults.

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_sim::Cluster;

#[test]
fn creates_refreshes_and_signs_through_every_node() {
    let mut cluster = Cluster::with_node_count(7);
    for scheme in Scheme::ALL {
        let key = cluster.create_key(scheme);
        let refreshed =
            cluster.refresh_key(NodeId(7), key.record.key_id).expect("the refresh succeeds");
        assert!(refreshed.record.number.abs_diff(cluster.get_unix_ms()) < 1000);
        cluster.wait_until_ready();
        for node_id in cluster.list_nodes() {
            cluster.sign_with_key(node_id, &key).expect("the key signs");
        }
    }
}

/// P5
#[test]
fn replaced_node_gets_its_exact_share_back() {
    let mut cluster = Cluster::with_node_count(6);
    let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    let holder = cluster.get_holders(key_id)[2];
    let read_entry =
        |cluster: &Cluster| cluster.get_stored_entry(holder, key_id).map(|entry| entry.encode());
    let expected = read_entry(&cluster);
    cluster.replace_node(holder);
    assert_eq!(read_entry(&cluster), None);
    cluster.wait_until_ready();
    assert_eq!(read_entry(&cluster), expected);
}

#[test]
fn keys_move_off_a_drained_node() {
    let mut cluster = Cluster::with_node_count(6);
    let key = cluster.create_key(Scheme::Bip340);
    let (key_id, drained) = (key.record.key_id, key.record.holders[0]);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[drained]);
    cluster.wait_until("the drained node has erased its share", |cluster| {
        cluster.get_stored_entry(drained, key_id).is_none_or(|entry| entry.versions.is_empty())
    });
    cluster.retire_old_layouts();
    cluster.sign_with_key(drained, &key).expect("the moved key signs");
}
