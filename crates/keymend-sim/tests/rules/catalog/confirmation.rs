//! K1: a client's answer waits for the row of its version, but no node outside the holders blocks it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keymend_protocol::Seed;
use keymend_protocol::catalog::CatalogStore;
use keymend_protocol::encoding::hash_parts;
use keymend_sim::Verdict;

use super::*;

/// Exceeds a refresh between healthy nodes, and is below the timeout of the wait for its row.
const FAST_DURATION: Duration = Duration::from_millis(200);

fn list_outsiders(cluster: &Cluster, holders: &[NodeId]) -> Vec<NodeId> {
    cluster.list_nodes().into_iter().filter(|node_id| !holders.contains(node_id)).collect()
}

fn measure_refresh(cluster: &mut Cluster, key_id: KeyId) -> (Row, Duration) {
    let start = cluster.get_time();
    let key = cluster.refresh_key(cluster.get_holders(key_id)[0], key_id).unwrap();
    (Row::from_record(&key.record), cluster.get_time() - start)
}

/// Cuts the power of all nodes, and counts the nodes outside the holders that still have `row`.
fn count_durable_rows(cluster: &mut Cluster, row: Row) -> usize {
    cluster.list_running_nodes().into_iter().for_each(|node_id| cluster.cut_power(node_id));
    let has_row = |node_id: &NodeId| cluster.find_row(*node_id, row.key_id) == Some(row);
    list_outsiders(cluster, &cluster.get_holders(row.key_id)).into_iter().filter(has_row).count()
}

#[test]
fn name_keeps_its_key_if_all_holders_are_restored_at_the_instant_of_its_answer() {
    let (mut cluster, ..) = start_with_key(12);
    cluster.run_for(SPREAD_TIME);
    let backups = take_backups(&cluster, &cluster.list_nodes());
    let key = execute_operation(&mut cluster, NodeId(1), build_creation(Scheme::Ed25519));
    let KeyRecord { key_id, holders, .. } = *key.unwrap().record;
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.cut_power(node_id));
    let outsiders = list_outsiders(&cluster, &holders);
    outsiders.iter().for_each(|node_id| cluster.restart_node(*node_id));
    for (node_id, backup) in backups.iter().filter(|(node_id, _)| holders.contains(node_id)) {
        cluster.restore_disk(*node_id, backup);
    }
    assert_key_remembered(&mut cluster, outsiders[0], key_id);
    assert_eq!(create_name(&mut cluster, outsiders[0]), Err(ErrorCode::KeyUnrecoverable));
}

#[test]
fn refresh_waits_for_half_of_the_cell_or_all_other_nodes() {
    for (node_count, expected_count) in [(6, 1), (9, 4), (12, 6), (24, 12)] {
        let (mut cluster, _, key_id, holders) = start_with_key(node_count);
        let outsiders = list_outsiders(&cluster, &holders);
        let (required, others) = outsiders.split_at(expected_count);
        cluster.set_disk_step_time(required[0], SECOND / 20);
        others.iter().for_each(|node_id| cluster.set_disk_step_time(*node_id, 5 * SECOND));
        let (row, duration) = measure_refresh(&mut cluster, key_id);
        assert!(duration < FAST_DURATION, "node_count {node_count}: {duration:?}");
        assert_eq!(count_durable_rows(&mut cluster, row), expected_count);
    }
}

/// A holder in the old cell coordinates the refresh, which moves the key.
#[test]
fn refresh_into_another_cell_waits_for_half_of_that_cell() {
    let options = ClusterOptions { node_count: 24, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.publish_records(vec![cluster.get_cluster_state().propose_move_rate(0)]);
    swap_cells(&mut cluster);
    cluster.run_for(5 * SECOND);
    let (row, duration) = measure_refresh(&mut cluster, key.record.key_id);
    assert!(row.rank.0 > key.record.layout);
    let row_count = count_durable_rows(&mut cluster, row);
    assert!(row_count >= 6, "row_count {row_count} after {duration:?}");
}

/// S6: the 6 first nodes are no majority of their grown cell, so they hand 12,000 lost keys over to it.
#[test]
fn handovers_take_no_quota_from_a_refresh() {
    let (mut cluster, key, ..) = start_with_key(6);
    let row = Row::from_record(&key.record);
    let lost_rows = Vec::from_iter((0..12_000_u32).map(|index| {
        let seed = Seed(hash_parts("lost", &[&index.to_be_bytes()]));
        Row { key_id: KeyId::new(seed, [0; 24]), ..row }
    }));
    let old_nodes = cluster.list_nodes();
    let mut backups = take_backups(&cluster, &old_nodes);
    for (_, backup) in &mut backups {
        backup.catalog.raise_rows(lost_rows.clone());
    }
    restore_disks(&mut cluster, &backups);
    cluster.run_for(10 * SECOND);
    let added = [(); 6].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.run_for(2 * SECOND);
    let key_id = loop {
        let KeyRecord { key_id, holders, .. } = *cluster.create_key(Scheme::Ed25519).record;
        if holders.iter().filter(|holder| old_nodes.contains(holder)).count() >= 3 {
            break key_id;
        }
    };
    for _ in 0..20 {
        let (_, duration) = measure_refresh(&mut cluster, key_id);
        assert!(duration < FAST_DURATION, "{duration:?}");
        cluster.run_for(SECOND / 10);
    }
}

#[test]
fn two_holders_that_attest_nothing_keep_no_row_from_the_cell() {
    let (mut cluster, _, key_id, holders) = start_with_key(9);
    holders[3..].iter().for_each(|node_id| cluster.set_disk_step_time(*node_id, SECOND / 100));
    drop_messages(&mut cluster, move |sender, _, message| {
        matches!(message, Message::Catalog(CatalogMessage::Attestation(_)))
            && holders[..2].contains(&sender)
    });
    let (row, _) = measure_refresh(&mut cluster, key_id);
    assert_eq!(count_durable_rows(&mut cluster, row), 4);
}

/// The acknowledgements of one node arrive at once, and those of the others late.
#[test]
fn early_acknowledgement_saves_only_the_first_repetition() {
    for (delay_ms, is_repeated) in [(400, false), (600, true)] {
        let (mut cluster, _, key_id, holders) = start_with_key(9);
        cluster.run_for(SPREAD_TIME);
        let (fast_node, request_count) = (find_outsider(&cluster, &holders), Rc::new(Cell::new(0)));
        let count = request_count.clone();
        cluster.set_frame_hook(move |sender, _, frame| match frame.message {
            Message::Catalog(CatalogMessage::Acknowledgement(_)) if sender != fast_node => {
                Verdict::Delay(Duration::from_millis(delay_ms))
            }
            Message::Catalog(CatalogMessage::AttestationRequest(_)) => {
                count.set(count.get() + 1);
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        measure_refresh(&mut cluster, key_id);
        assert_eq!(request_count.get() > 3, is_repeated, "delay_ms {delay_ms}");
    }
}

/// P4
#[test]
fn faulty_node_outside_the_holders_delays_at_most_one_answer() {
    type Fault = fn(&mut Cluster, NodeId);
    let faults: [(Fault, u32); 4] = [
        (|cluster, node_id| cluster.crash_node(node_id), 0),
        (|cluster, node_id| cluster.pause_node(node_id), 1),
        (|cluster, node_id| cluster.set_disk_full(node_id, true), 1),
        (|cluster, node_id| cluster.set_disk_step_time(node_id, 20 * SECOND), 1),
    ];
    for (index, (inject_fault, delay_s)) in faults.into_iter().enumerate() {
        let (mut cluster, _, key_id, holders) = start_with_key(9);
        let outsider = find_outsider(&cluster, &holders);
        inject_fault(&mut cluster, outsider);
        let (_, first) = measure_refresh(&mut cluster, key_id);
        let (row, second) = measure_refresh(&mut cluster, key_id);
        assert!(first < delay_s * SECOND + FAST_DURATION, "fault {index}: {first:?}");
        assert!(second < FAST_DURATION, "fault {index}: {second:?}");
        assert_eq!(count_durable_rows(&mut cluster, row), 3, "fault {index}");
    }
}

#[test]
fn late_node_is_awaited_again_after_a_timely_acknowledgement() {
    let (mut cluster, _, key_id, holders) = start_with_key(6);
    let outsider = find_outsider(&cluster, &holders);
    cluster.set_disk_full(outsider, true);
    measure_refresh(&mut cluster, key_id);
    cluster.set_disk_full(outsider, false);
    cluster.set_disk_step_time(outsider, SECOND / 20);
    measure_refresh(&mut cluster, key_id);
    cluster.run_for(SECOND / 2);
    let (row, _) = measure_refresh(&mut cluster, key_id);
    assert_eq!(count_durable_rows(&mut cluster, row), 1);
}

/// C4
#[test]
fn node_of_the_previous_release_gets_no_new_message_and_delays_no_answer() {
    for (old_holder_count, expected_count) in [(0, 3), (2, 3), (3, 0)] {
        let (mut cluster, _, key_id, holders) = start_with_key(9);
        let mut old_nodes = holders[5 - old_holder_count..].to_vec();
        old_nodes.push(find_outsider(&cluster, &holders));
        for node_id in &old_nodes {
            cluster.crash_node(*node_id);
            cluster.set_peer_format(*node_id, 7);
            cluster.restart_node(*node_id);
        }
        cluster.wait_until_ready();
        let links = record_messages(&mut cluster, |sender, recipient, message| match message {
            Message::Catalog(
                CatalogMessage::AttestationRequest(_)
                | CatalogMessage::Attestation(_)
                | CatalogMessage::Acknowledgement(_),
            ) => Some([sender, recipient]),
            _ => None,
        });
        let (row, duration) = measure_refresh(&mut cluster, key_id);
        assert!(duration < 2 * FAST_DURATION, "old_nodes {old_nodes:?}: {duration:?}");
        assert!(links.borrow().iter().flatten().all(|node_id| !old_nodes.contains(node_id)));
        assert_eq!(count_durable_rows(&mut cluster, row), expected_count);
    }
}
