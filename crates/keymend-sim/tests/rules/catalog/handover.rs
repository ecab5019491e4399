//! K5: a lost key stays lost when a layout places it in another cell.

use keymend_protocol::Seed;
use keymend_protocol::encoding::hash_parts;

use super::*;
use crate::retirement::publish_layout;

/// Returns 2 cells of 12 nodes, a named key, and the cell that lacks it.
fn start_with_two_cells() -> (Cluster, KeyRecord, Vec<NodeId>) {
    let options = ClusterOptions { node_count: 24, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = KeyRecord::clone(&create_named_key(&mut cluster).record);
    cluster.run_for(SPREAD_TIME);
    let first_id = if key.holders[0] <= NodeId(12) { 13 } else { 1 };
    (cluster, key, (first_id..first_id + 12).map(NodeId).collect())
}

fn start_with_lost_key() -> (Cluster, KeyRecord, Vec<NodeId>) {
    let (mut cluster, key, new_cell) = start_with_two_cells();
    key.holders.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    (cluster, key, new_cell)
}

fn replace_holders(cluster: &mut Cluster, key: &KeyRecord) {
    key.holders.iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SPREAD_TIME);
}

/// Polls at intervals, because the statuses of 24 nodes after each event would take minutes.
#[track_caller]
fn wait_for_retirement(cluster: &mut Cluster, lost_nodes: &[NodeId]) {
    let (deadline, mut delay) = (cluster.get_time() + 60 * SECOND, SECOND / 1000);
    while let [blocker, ..] = &list_blockers_without(cluster, lost_nodes)[..] {
        assert!(cluster.get_time() < deadline, "{blocker}");
        cluster.run_for(delay);
        delay = (delay * 2).min(SECOND / 50);
    }
}

/// Retires the old layouts as soon as that is permitted without `lost_nodes`.
#[track_caller]
fn assert_lost_after_retirement(cluster: &mut Cluster, key_id: KeyId, lost_nodes: &[NodeId]) {
    wait_for_retirement(cluster, lost_nodes);
    cluster.retire_old_layouts();
    lost_nodes.iter().for_each(|node_id| cluster.remove_node(*node_id));
    let holder = cluster.get_holders(key_id)[0];
    assert_key_remembered(cluster, holder, key_id);
    assert_eq!(create_name(cluster, holder), Err(ErrorCode::KeyUnrecoverable));
}

#[test]
fn lost_key_blocks_the_retirement_until_its_new_cell_has_started() {
    let (mut cluster, key, new_cell) = start_with_lost_key();
    replace_holders(&mut cluster, &key);
    new_cell.iter().for_each(|node_id| cluster.crash_node(*node_id));
    publish_layout(&mut cluster, 2, &new_cell);
    cluster.run_for(20 * SECOND);
    let get_count = |node_id| cluster.get_node(node_id).get_status().keys.awaiting_move;
    let counts = key.holders.map(get_count);
    new_cell.iter().for_each(|node_id| cluster.restart_node(*node_id));
    assert_lost_after_retirement(&mut cluster, key.key_id, &[]);
    assert_eq!(counts, [Some(1); 5]);
}

#[test]
fn key_whose_holders_are_never_replaced_keeps_its_name_in_another_cell() {
    let (mut cluster, key, new_cell) = start_with_lost_key();
    publish_layout(&mut cluster, 2, &new_cell);
    assert_lost_after_retirement(&mut cluster, key.key_id, &key.holders);
}

#[test]
fn key_that_is_lost_during_a_layout_change_keeps_its_name() {
    for replaces_holders in [false, true] {
        let (mut cluster, key, new_cell) = start_with_two_cells();
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Deal(_)));
        publish_layout(&mut cluster, 2, &new_cell);
        cluster.run_for(SPREAD_TIME);
        key.holders.iter().for_each(|node_id| cluster.destroy_node(*node_id));
        cluster.clear_frame_hook();
        cluster.run_for(SECOND / 10);
        if replaces_holders {
            key.holders.iter().for_each(|node_id| cluster.replace_node(*node_id));
        }
        let lost_nodes = if replaces_holders { &[][..] } else { &key.holders };
        assert_lost_after_retirement(&mut cluster, key.key_id, lost_nodes);
    }
}

/// Moves `key` to `new_cell`, and returns once its former holders have erased their shares.
fn move_key(cluster: &mut Cluster, key: &KeyRecord, new_cell: &[NodeId]) {
    publish_layout(cluster, 2, new_cell);
    cluster.wait_until("the former holders have no share", |cluster| {
        key.holders.iter().all(|node_id| cluster.get_node(*node_id).get_status().keys.held == 0)
    });
}

#[test]
fn key_that_is_lost_directly_after_its_move_keeps_its_name() {
    for restarts_former_holders in [false, true] {
        let (mut cluster, key, new_cell) = start_with_two_cells();
        drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
        move_key(&mut cluster, &key, &new_cell);
        let new_holders = cluster.get_holders(key.key_id);
        new_holders.iter().for_each(|node_id| cluster.destroy_node(*node_id));
        if restarts_former_holders {
            key.holders.iter().for_each(|node_id| cluster.restart_node(*node_id));
        }
        assert!(
            new_cell
                .iter()
                .filter(|node_id| !new_holders.contains(node_id))
                .all(|node_id| cluster.find_row(*node_id, key.key_id).is_none())
        );
        cluster.clear_frame_hook();
        new_holders.iter().for_each(|node_id| cluster.replace_node(*node_id));
        assert_lost_after_retirement(&mut cluster, key.key_id, &[]);
    }
}

/// The 3 running nodes of the old cell have rows of 2 versions, so they cannot attest one.
#[test]
fn moved_key_blocks_no_retirement_without_most_of_its_old_cell() {
    let (mut cluster, key, new_cell) = start_with_two_cells();
    move_key(&mut cluster, &key, &new_cell);
    let mut lost_nodes = cluster.list_nodes();
    lost_nodes.retain(|node_id| !new_cell.contains(node_id) && !key.holders.contains(node_id));
    lost_nodes.drain(..2);
    lost_nodes.extend(&key.holders[1..]);
    lost_nodes.iter().for_each(|node_id| cluster.crash_node(*node_id));
    cluster.run_for(20 * SECOND);
    wait_for_retirement(&mut cluster, &lost_nodes);
}

#[test]
fn lost_key_keeps_its_name_through_successive_changes_of_cells() {
    let (mut cluster, key, new_cell) = start_with_lost_key();
    replace_holders(&mut cluster, &key);
    // Two old holders stay, which are too few to report the row to the new cell.
    let mut mixed_cell = [&key.holders[..2], &new_cell[..6]].concat();
    mixed_cell.sort();
    publish_layout(&mut cluster, 2, &mixed_cell);
    assert_lost_after_retirement(&mut cluster, key.key_id, &[]);
    publish_layout(&mut cluster, 3, &new_cell[6..]);
    assert_lost_after_retirement(&mut cluster, key.key_id, &[]);
}

#[test]
fn destruction_ends_the_handover_of_a_lost_key() {
    let (mut cluster, key, _) = start_with_lost_key();
    replace_holders(&mut cluster, &key);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Catalog(CatalogMessage::Acknowledgement(_)))
    });
    swap_cells(&mut cluster);
    cluster.run_for(20 * SECOND);
    assert!(!can_retire(&cluster));
    cluster.schedule_destruction(key.key_id);
    cluster.set_key_status(key.key_id, KeyStatus::Destroyed);
    wait_for_retirement(&mut cluster, &[]);
}

#[test]
fn handover_of_several_batches_ends_with_every_row() {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 10, cell_count: 2, ..Default::default() });
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let (rank, namespace) = ((layout.get_id(), 1), "default".parse().unwrap());
    let seeds = (0..2500_u32).map(|index| Seed(hash_parts("seed", &[&index.to_be_bytes()])));
    let rows =
        Vec::from_iter((seeds.filter(|seed| layout.is_holder(*seed, NodeId(1)))).map(|seed| Row {
            key_id: KeyId::new(seed, [7; 24]),
            rank,
            namespace,
        }));
    (1..=5).for_each(|id| replication::plant_rows(&mut cluster, NodeId(id), &rows));
    cluster.run_for(SPREAD_TIME);
    swap_cells(&mut cluster);
    wait_for_retirement(&mut cluster, &[]);
    for row in rows {
        let has_row = |id: &u32| cluster.find_row(NodeId(*id), row.key_id) == Some(row);
        assert!((6..=10).filter(has_row).count() >= 3, "{row:?}");
    }
}

/// L4: the new holders announce each refresh to the former ones, whose handover has ended.
#[test]
fn refreshes_of_moved_keys_block_no_retirement() {
    for drains_old_nodes in [false, true] {
        let mut cluster = Cluster::with_node_count(6);
        let key_ids =
            Vec::from_iter((0..8).map(|_| cluster.create_key(Scheme::Ed25519).record.key_id));
        let drained = if drains_old_nodes { cluster.list_nodes() } else { Vec::new() };
        let added = [(); 6].map(|()| cluster.add_node());
        cluster.change_layout(&added, &drained);
        cluster.run_for(20 * SECOND);
        for key_id in key_ids {
            refresh_and_settle(&mut cluster, key_id);
            for _ in 0..30 {
                let blockers = list_blockers_without(&cluster, &[]);
                assert!(blockers.is_empty(), "drains_old_nodes {drains_old_nodes}: {blockers:?}");
                cluster.run_for(SECOND / 10);
            }
        }
    }
}
