//! K1 to K3: how rows spread, what corrupt nodes cannot do with them, and what never waits for them.

use std::cell::Cell;
use std::rc::Rc;

use keymend_protocol::catalog::{CatalogAnswer, CatalogMessage, CatalogQuery};
use keymend_protocol::{Limits, Seed};
use keymend_sim::Verdict;

use super::*;

fn count_rows(cluster: &Cluster) -> Vec<usize> {
    let node_ids = cluster.list_running_nodes().into_iter();
    node_ids.map(|node_id| cluster.get_disk(node_id).list_rows().len()).collect()
}

pub(super) fn is_checked(cluster: &Cluster, node_id: NodeId) -> bool {
    !get_recovery(cluster, node_id).is_catalog_unchecked
}

/// Returns the row of a key that does not exist, with the seed of the tests' name.
fn invent_row(cluster: &mut Cluster) -> Row {
    let request = cluster.create_request(build_creation(Scheme::Ed25519));
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    let key_id = KeyId::new(request.get_placement_seed().unwrap(), [7; 24]);
    Row { key_id, rank: (layout, u64::MAX), namespace: "default".parse().unwrap() }
}

/// Returns rows of an unknown layout, for which nobody is responsible, in random order.
pub(super) fn invent_unassigned_rows(cluster: &mut Cluster, row_count: u32) -> Vec<Row> {
    let mut template = invent_row(cluster);
    template.rank.0.digest.0[0] ^= 1;
    let create_row = |index: u32| {
        let seed = Seed(keymend_protocol::encoding::hash_parts("seed", &[&index.to_be_bytes()]));
        Row { key_id: KeyId::new(seed, [7; 24]), ..template }
    };
    (0..row_count).map(create_row).collect()
}

/// Restarts `node_id` with `rows` in its catalog, which it then reports like any other.
pub(super) fn plant_rows(cluster: &mut Cluster, node_id: NodeId, rows: &[Row]) {
    let mut disk = cluster.snapshot_disk(node_id);
    CatalogTable(&mut disk.catalog).raise_rows(rows.iter().copied());
    cluster.restore_disk(node_id, &disk);
}

#[test]
fn announcements_spread_a_row_and_passes_find_a_missed_one() {
    for drops_announcements in [false, true] {
        let mut cluster = Cluster::with_node_count(12);
        drop_messages(&mut cluster, move |_, _, message| match message {
            Message::Catalog(CatalogMessage::Announcement(_)) => drops_announcements,
            Message::Catalog(_) => !drops_announcements,
            _ => false,
        });
        let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
        let row = Row::from_record(&refresh_and_settle(&mut cluster, key_id).record);
        cluster.run_for(if drops_announcements { 15 * SECOND } else { 5 * SECOND / 2 });
        for node_id in cluster.list_nodes() {
            assert_eq!(cluster.get_disk(node_id).list_rows(), [row], "node_id {node_id}");
        }
    }
}

#[test]
fn row_needs_equal_announcements_of_three_of_its_holders() {
    let mut cluster = Cluster::with_node_count(12);
    let row = invent_row(&mut cluster);
    let holders = cluster.get_holders(row.key_id);
    let mut others = cluster.list_nodes();
    others.retain(|node_id| !holders.contains(node_id));
    let recipient = others.remove(0);
    let mut announce_row = |senders: &[NodeId], row: Row| {
        for sender in senders {
            let message = CatalogMessage::Announcement(vec![row; 3]);
            assert!(cluster.inject_message(*sender, recipient, message));
        }
        cluster.run_for(SECOND / 4);
        cluster.run_for(if senders.len() == 1 { SECOND } else { SECOND / 100 });
        cluster.find_row(recipient, row.key_id)
    };
    assert_eq!(announce_row(&[&others, &holders[..2]].concat(), row), None);
    assert_eq!(
        announce_row(&holders[2..3], Row { namespace: "other".parse().unwrap(), ..row }),
        None
    );
    assert_eq!(announce_row(&holders[3..4], row), Some(row));
}

/// K2
#[test]
fn row_needs_equal_attestations_of_three_possible_holders_of_its_cell() {
    let mut cluster = Cluster::with_node_count(12);
    let (row, recipient) = (invent_row(&mut cluster), NodeId(12));
    let mut attest_row = |sender_ids: &[u32], row: Row| {
        for sender_id in sender_ids {
            let message = CatalogMessage::Attestation(vec![(row, NodeId(1)); 3]);
            assert!(cluster.inject_message(NodeId(*sender_id), recipient, message));
        }
        cluster.run_for(SECOND / 10);
        cluster.find_row(recipient, row.key_id)
    };
    // These nodes are one zone.
    assert_eq!(attest_row(&[1, 4, 7, 10], row), None);
    assert_eq!(attest_row(&[2], Row { namespace: "other".parse().unwrap(), ..row }), None);
    assert_eq!(attest_row(&[2], row), Some(row));
}

/// Of 5 nodes, 2 are replaced, or 1 is replaced and 1 is down, while a corrupt one invents a row.
#[test]
fn one_reporter_creates_no_row_and_blocks_nothing() {
    for is_second_down in [false, true] {
        let (mut cluster, _, key_id, [corrupt, replaced, second, honest, _]) = start_with_key(5);
        let row = invent_row(&mut cluster);
        plant_rows(&mut cluster, corrupt, &[row]);
        cluster.wait_until_ready();
        cluster.destroy_node(second);
        cluster.replace_node(replaced);
        if !is_second_down {
            cluster.replace_node(second);
        }
        drop_messages(&mut cluster, move |sender, _, message| {
            sender == corrupt && matches!(message, Message::Reconcile(ReconcileMessage::Changed(_)))
        });
        cluster.run_for(30 * SECOND);
        for node_id in cluster.list_running_nodes().into_iter().filter(|id| *id != corrupt) {
            let recovery = get_recovery(&cluster, node_id);
            assert!(recovery.is_complete && !recovery.is_catalog_unchecked, "{recovery:?}");
            let rows = cluster.get_disk(node_id).list_rows();
            assert_eq!(Vec::from_iter(rows.iter().map(|row| row.key_id)), [key_id]);
        }
        let code = get_error_code(cluster.get_key(honest, row.key_id));
        assert_eq!(code, Some(ErrorCode::KeyNotFound));
    }
}

#[test]
fn one_corrupt_zone_neither_creates_a_row_nor_prolongs_a_round() {
    let (mut cluster, ..) = start_with_key(12);
    let row = invent_row(&mut cluster);
    let rows: Vec<_> = (0..3000_u128)
        .map(|index| KeyId::new(Seed((index * (u128::MAX / 3000)).to_be_bytes()), [7; 24]))
        .map(|key_id| Row { key_id, ..row })
        .collect();
    [3, 6, 9, 12].into_iter().for_each(|id| plant_rows(&mut cluster, NodeId(id), &rows));
    cluster.run_for(SPREAD_TIME);
    cluster.replace_node(NodeId(1));
    assert!(cluster.run_until(SECOND, |cluster| is_checked(cluster, NodeId(1))));
    cluster.run_for(15 * SECOND);
    assert_eq!(count_rows(&cluster), [1, 1, 3001].repeat(4));
}

/// With 5 of 12 nodes down, only one running node has the row.
#[test]
fn undetermined_row_withholds_only_its_own_denial_until_a_majority_lacks_it() {
    let mut cluster = Cluster::with_node_count(12);
    let row = invent_row(&mut cluster);
    let holders = cluster.get_holders(row.key_id);
    let mut others = cluster.list_nodes();
    others.retain(|node_id| !holders.contains(node_id));
    plant_rows(&mut cluster, others[0], &[row]);
    others[2..].iter().for_each(|node_id| cluster.crash_node(*node_id));
    holders.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(SPREAD_TIME);
    let mut neighbor_id = row.key_id;
    let neighbor_ids = std::iter::repeat_with(|| {
        neighbor_id.0[14..16].copy_from_slice(&rand::RngExt::random::<[u8; 2]>(cluster.get_rng()));
        (neighbor_id, cluster.get_holders(neighbor_id))
    });
    let (neighbor_id, _) = { neighbor_ids }.find(|(_, other)| *other == holders).unwrap();
    let mut read_code = |key_id| get_error_code(cluster.get_key(holders[0], key_id)).unwrap();
    assert_eq!(read_code(neighbor_id), ErrorCode::KeyNotFound);
    assert_eq!(read_code(row.key_id), ErrorCode::Unavailable);
    assert_eq!(create_name(&mut cluster, holders[0]), Err(ErrorCode::Unavailable));
    assert_eq!(cluster.find_row(holders[0], row.key_id), None);
    cluster.restart_node(others[2]);
    cluster.run_for(SPREAD_TIME);
    assert!(create_name(&mut cluster, holders[0]).is_ok());
}

/// Each node lacks the row only while it answers, and at most 5 of 12 lack it at one instant.
#[test]
fn nodes_that_are_restored_in_turn_are_no_majority() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let current = take_backups(&cluster, &cluster.list_nodes());
    let (requester, answering) = (key.holders[0], Rc::new(Cell::new(NodeId(0))));
    let sender_id = answering.clone();
    drop_messages(&mut cluster, move |sender, recipient, message| match message {
        Message::Catalog(CatalogMessage::Response(..)) if recipient == requester => {
            sender != sender_id.get()
        }
        message => matches!(message, Message::Catalog(CatalogMessage::Response(..))),
    });
    restore_nodes(&mut cluster, &backups, &[requester]);
    for node_id in cluster.list_nodes().into_iter().filter(|id| *id != requester) {
        restore_nodes(&mut cluster, &backups, &[node_id]);
        answering.set(node_id);
        assert!(!cluster.run_until(17 * SECOND, |cluster| is_checked(cluster, requester)));
        restore_nodes(&mut cluster, &current, &[node_id]);
    }
}

/// The round begins while its peers restart one after another.
#[test]
fn round_ends_after_a_rolling_restart_with_a_member_down() {
    let (mut cluster, _, _, [node_id, peers @ .., dead]) = start_with_key(5);
    cluster.destroy_node(dead);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
    cluster.restart_node(node_id);
    for peer in peers {
        cluster.run_for(SECOND / 4);
        cluster.restart_node(peer);
    }
    assert!(!is_checked(&cluster, node_id));
    cluster.clear_frame_hook();
    assert!(cluster.run_until(2 * SECOND, |cluster| is_checked(cluster, node_id)));
}

#[test]
fn replacement_rebuilds_and_signs_without_the_catalog() {
    let (mut cluster, key, _, [replaced, ..]) = start_with_key(12);
    cluster.run_for(SPREAD_TIME);
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
    cluster.replace_node(replaced);
    let is_ready =
        |cluster: &Cluster| cluster.get_node(replaced).get_status().is_ready_with_all_peers();
    assert!(cluster.run_until(SECOND, is_ready) && !is_checked(&cluster, replaced));
    cluster.sign_with_key(replaced, &key).unwrap();
    cluster.run_for(SECOND);
    // The other holders vouch for a name.
    for index in 0..10 {
        let (namespace, name) = ("default".parse().unwrap(), format!("a{index}").parse().unwrap());
        let operation = Operation::CreateNamedKey { namespace, scheme: Scheme::Ed25519, name };
        execute_operation(&mut cluster, replaced, operation).unwrap();
    }
}

#[test]
fn continuous_creations_leave_no_row_undetermined_and_every_recovery_complete() {
    let mut cluster = Cluster::with_node_count(9);
    for index in 0..1000 {
        let request = cluster.create_key_request(Scheme::Ed25519);
        cluster.send_request(NodeId(2), request);
        cluster.run_for(SECOND / 200);
        if index == 400 {
            cluster.restart_node(NodeId(1));
        }
        for node_id in cluster.list_nodes().into_iter().skip(usize::from(index < 600)) {
            assert!(is_checked(&cluster, node_id), "index {index}, node_id {node_id}");
        }
        assert!(get_recovery(&cluster, NodeId(2)).is_complete, "index {index}");
    }
}

/// An earlier release leaves no catalog. Nodes are killed at random times while they build it.
#[test]
fn directories_without_a_catalog_convert_with_a_zone_down_and_across_kills() {
    let limits = Limits { catalog_page_rows: 4, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 12, limits, ..Default::default() });
    (0..100).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    let row = invent_row(&mut cluster);
    cluster.run_for(SECOND);
    let mut backups = take_backups(&cluster, &cluster.list_nodes());
    backups.iter_mut().for_each(|(_, disk)| disk.catalog.clear());
    CatalogTable(&mut backups[0].1.catalog).raise_rows([row]);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let (zone, running): (Vec<_>, Vec<_>) =
        cluster.list_nodes().iter().partition(|id| id.0 % 3 == 0);
    restore_nodes(&mut cluster, &backups, &running);
    for (delay_ms, node_id) in (0..).step_by(40).zip(running.repeat(2)) {
        cluster.run_for(SECOND * delay_ms / 1000);
        cluster.restart_node(node_id);
    }
    cluster.run_for(15 * SECOND);
    assert_eq!(count_rows(&cluster), [&[101][..], &[100; 7]].concat());
    restore_nodes(&mut cluster, &backups, &zone);
    cluster.run_for(SPREAD_TIME);
    assert_eq!(count_rows(&cluster), [&[101][..], &[100; 11]].concat());
}

/// The copy receives each row about once, and a restart receives none.
#[test]
fn replacement_copies_each_row_once_and_a_restart_none() {
    let mut cluster = Cluster::with_node_count(12);
    (0..600).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(SPREAD_TIME);
    let row_counts = record_messages(&mut cluster, |_, recipient, message| match message {
        Message::Catalog(CatalogMessage::Response(_, CatalogAnswer::Rows(rows))) => {
            (recipient == NodeId(1)).then_some(rows.len())
        }
        _ => None,
    });
    cluster.replace_node(NodeId(1));
    cluster.run_for(SPREAD_TIME);
    assert_eq!(count_rows(&cluster), [600; 12]);
    assert!(row_counts.take().iter().sum::<usize>() <= 2 * 600);
    cluster.restart_node(NodeId(1));
    cluster.run_for(SPREAD_TIME);
    assert!(is_checked(&cluster, NodeId(1)) && row_counts.take().is_empty());
}

/// The first source of each page omits its rows, and 2 peers never answer a query for rows.
#[test]
fn lying_source_hides_no_row_from_a_copy() {
    let mut cluster = Cluster::with_node_count(12);
    (0..40).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(SPREAD_TIME);
    let mut fetch_ids = Vec::new();
    cluster.set_frame_hook(move |sender, _, frame| {
        match &mut frame.message {
            Message::Catalog(CatalogMessage::Request(id, CatalogQuery::Rows(_, known))) => {
                fetch_ids.extend(known.is_empty().then_some(*id))
            }
            Message::Catalog(CatalogMessage::Response(_, answer))
                if sender.0 > 10 && !matches!(answer, CatalogAnswer::Summaries(_)) =>
            {
                return Verdict::Drop;
            }
            Message::Catalog(CatalogMessage::Response(id, CatalogAnswer::Rows(rows)))
                if fetch_ids.contains(id) =>
            {
                rows.clear()
            }
            _ => {}
        }
        Verdict::Deliver
    });
    cluster.replace_node(NodeId(1));
    cluster.wait_until("the round has finished", |cluster| is_checked(cluster, NodeId(1)));
    assert_eq!(count_rows(&cluster), [40; 12]);
}

/// The node then answers for no row that it has not stored, and still finds the key that it lacks.
#[test]
fn round_finishes_on_a_full_disk() {
    let (mut cluster, key, backups) = start_with_spread_key();
    restore_nodes(&mut cluster, &backups, &key.holders);
    cluster.set_disk_full(key.holders[0], true);
    cluster.run_for(SPREAD_TIME);
    assert_eq!(cluster.find_row(key.holders[0], key.key_id), None);
    assert_eq!(get_recovery(&cluster, key.holders[0]).unrecoverable, 1);
    cluster.set_disk_full(key.holders[0], false);
    cluster.run_for(15 * SECOND);
    assert_eq!(count_rows(&cluster), [2; 12]);
}

/// The 6 added nodes are one zone, so listings need none of them, and half of the new cell.
#[test]
fn layout_whose_nodes_never_start_revokes_no_round() {
    let (mut cluster, _, key_id, _) = start_with_key(6);
    let added = [(); 6].map(|()| cluster.add_node());
    added.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    cluster.change_layout(&added, &[]);
    let is_unchecked = |cluster: &Cluster| (1..=6).any(|id| !is_checked(cluster, NodeId(id)));
    assert!(!cluster.run_until(10 * SECOND, is_unchecked));
    assert!(cluster.get_key(NodeId(1), key_id).is_ok());
}

/// The corrupt node completes the first majority, and claims that every prefix has too many rows.
#[test]
fn corrupt_node_in_a_fast_majority_makes_no_round_endless() {
    let (mut cluster, _, _, [node_id, _, corrupt, distant @ ..]) = start_with_key(5);
    cluster.set_frame_hook(move |sender, _, frame| match &mut frame.message {
        Message::Catalog(CatalogMessage::Response(_, CatalogAnswer::Summaries(summaries)))
            if sender == corrupt =>
        {
            summaries.iter_mut().for_each(|summary| summary.row_count = u64::MAX);
            Verdict::Deliver
        }
        Message::Catalog(_) if distant.contains(&sender) => Verdict::Delay(SECOND / 10),
        _ => Verdict::Deliver,
    });
    cluster.restart_node(node_id);
    assert!(cluster.run_until(30 * SECOND, |cluster| is_checked(cluster, node_id)));
}

/// No page can have as many rows as otherwise show that a node is behind.
#[test]
fn pass_hurries_with_tiny_pages_too() {
    let limits = Limits { catalog_page_rows: 2, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 6, limits, ..Default::default() });
    cluster.run_for(SPREAD_TIME);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Catalog(CatalogMessage::Announcement(_)))
    });
    (0..200).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(30 * SECOND);
    assert_eq!(count_rows(&cluster), [200; 6]);
}

/// Every disk is full between the settlement and the write of its row.
#[test]
fn holders_write_a_row_again_after_a_full_disk() {
    let mut cluster = Cluster::with_node_count(6);
    cluster.run_for(SPREAD_TIME + SECOND / 2);
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&key);
    // The sixth node has the row from before the answer, but one reporter supplies none.
    for (is_full, row_count) in [(true, 1), (false, 6)] {
        cluster.list_nodes().into_iter().for_each(|id| cluster.set_disk_full(id, is_full));
        cluster.run_for(40 * SECOND);
        assert_eq!(count_rows(&cluster).into_iter().sum::<usize>(), row_count);
    }
}

/// The corrupt node completes a bare majority for a while, and fills the pass with empty prefixes.
/// No 3 nodes could report the row.
#[test]
fn holders_write_a_row_again_after_a_failed_read() {
    let (mut cluster, ..) = start_with_key(5);
    cluster.run_for(SPREAD_TIME);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.damage_catalog(node_id));
    cluster.wait_until("all rows are lost", |cluster| count_rows(cluster) == [0; 5]);
    cluster.wait_until("the rows are stored again", |cluster| count_rows(cluster) == [1; 5]);
}

/// The rows are scattered among many, so a pass of one step per second would take minutes.
#[test]
fn node_catches_up_after_a_pause_without_new_links_and_after_a_full_disk() {
    for is_paused in [true, false] {
        let mut cluster = Cluster::with_node_count(9);
        let rows = invent_unassigned_rows(&mut cluster, 5000);
        cluster.list_nodes().into_iter().for_each(|id| plant_rows(&mut cluster, id, &rows));
        cluster.run_for(25 * SECOND);
        let (node_id, layout) =
            (NodeId(9), cluster.get_cluster_state().get_newest_layout().cloned().unwrap());
        let requests = std::iter::repeat_with(|| cluster.create_key_request(Scheme::Ed25519));
        let requests = Vec::from_iter(
            requests.filter(|request| !layout.is_holder(request.derive_seed(), node_id)).take(30),
        );
        cluster.set_disk_full(node_id, !is_paused);
        if is_paused {
            cluster.pause_node(node_id);
            cluster.run_for(7 * SECOND / 2);
        }
        let handles = Vec::from_iter(
            requests.into_iter().map(|request| cluster.send_request(NodeId(1), request)),
        );
        handles.into_iter().for_each(|handle| drop(cluster.wait_for_reply(handle).result.unwrap()));
        cluster.run_for(3 * SECOND / 2);
        cluster.set_disk_full(node_id, false);
        cluster.resume_all_machines();
        cluster.run_for(if is_paused { 4 * SECOND } else { 22 * SECOND });
        assert_eq!(count_rows(&cluster), [5030; 9], "is_paused {is_paused}");
    }
}

#[test]
fn false_counts_delay_no_later_row() {
    let mut cluster = Cluster::with_node_count(6);
    cluster.set_frame_hook(move |sender, _, frame| match &mut frame.message {
        Message::Catalog(CatalogMessage::Response(_, CatalogAnswer::Summaries(summaries)))
            if sender == NodeId(1) =>
        {
            summaries.iter_mut().for_each(|summary| summary.row_count = u64::MAX);
            Verdict::Deliver
        }
        Message::Catalog(_) if sender.0 > 4 => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    cluster.run_for(40 * SECOND);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Catalog(CatalogMessage::Announcement(_)))
    });
    (0..10).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(40 * SECOND);
    assert_eq!(count_rows(&cluster), [10; 6]);
}

/// A first start has no wait of 2.5 s, which would hide the duration of the round.
#[test]
fn round_is_fast_if_every_catalog_lacks_many_scattered_rows() {
    assert_rounds_with_scattered_rows(false, SECOND);
}

/// A restart during creations leaves each node without other rows. Names wait for the rounds.
#[test]
fn round_is_fast_after_a_restart_if_every_catalog_lacks_many_scattered_rows() {
    assert_rounds_with_scattered_rows(true, SECOND * 7 / 2);
}

fn assert_rounds_with_scattered_rows(has_stored_state: bool, timeout: std::time::Duration) {
    const ROW_COUNT: u32 = 10_000;
    let mut cluster = Cluster::with_node_count(12);
    let all_rows = invent_unassigned_rows(&mut cluster, ROW_COUNT);
    for node_id in cluster.list_nodes() {
        // A tenth of the rows has reached only the holders.
        let rows = all_rows.iter().copied().enumerate().filter(|(index, row)| {
            index % 10 != 0 || cluster.get_holders(row.key_id).contains(&node_id)
        });
        let rows = Vec::from_iter(rows.map(|(_, row)| row));
        let mut disk = Disk { has_stored_state, ..cluster.snapshot_disk(node_id) };
        CatalogTable(&mut disk.catalog).raise_rows(rows);
        cluster.restore_disk(node_id, &disk);
    }
    let start = cluster.get_time();
    cluster.wait_until("every round has finished", |cluster| {
        cluster.list_nodes().into_iter().all(|node_id| is_checked(cluster, node_id))
    });
    let duration = cluster.get_time() - start;
    assert!(duration < timeout, "the rounds took {duration:?}");
    assert_eq!(count_rows(&cluster), [ROW_COUNT as usize; 12]);
}

/// Starts 9 nodes whose zones are 30 ms apart. A copy of their rows has about 1,000 pages.
fn start_with_many_pages() -> (Cluster, Vec<Row>) {
    let limits = Limits { catalog_page_rows: 32, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 9, limits, ..Default::default() });
    let (rows, node_ids) = (invent_unassigned_rows(&mut cluster, 25_000), cluster.list_nodes());
    node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
    for node_id in &node_ids {
        plant_rows(&mut cluster, *node_id, &rows);
        for peer in node_ids.iter().filter(|peer| peer.0 % 3 != node_id.0 % 3) {
            cluster.set_link_delay(*node_id, *peer, SECOND * 15 / 1000);
        }
    }
    cluster.run_for(SPREAD_TIME);
    (cluster, rows)
}

/// With one open step, the copy takes over a minute.
#[test]
fn round_between_distant_zones_has_concurrent_steps_and_ends_with_every_row() {
    let (mut cluster, rows) = start_with_many_pages();
    for (missing_count, timeout) in [(rows.len(), 5 * SECOND), (250, 2 * SECOND)] {
        let mut disk = cluster.snapshot_disk(NodeId(1));
        disk.catalog.clear();
        CatalogTable(&mut disk.catalog).raise_rows(rows[missing_count..].iter().copied());
        cluster.restore_disk(NodeId(1), &disk);
        let start = cluster.get_time();
        cluster.wait_until("the round has finished", |cluster| is_checked(cluster, NodeId(1)));
        let duration = cluster.get_time() - start;
        assert!(duration < timeout, "the round took {duration:?} for {missing_count} rows");
        assert_eq!(count_rows(&cluster), [rows.len(); 9]);
    }
}

/// R11: a long round trip is no queue. With a window of one step, the copy takes 8 minutes.
#[test]
fn copy_over_a_round_trip_of_280_ms_has_concurrent_steps() {
    let (mut cluster, rows) = start_with_many_pages();
    for peer in (2..=9).map(NodeId) {
        cluster.set_link_delay(NodeId(1), peer, SECOND * 140 / 1000);
        cluster.set_link_delay(peer, NodeId(1), SECOND * 140 / 1000);
    }
    let mut disk = cluster.snapshot_disk(NodeId(1));
    disk.catalog.clear();
    cluster.restore_disk(NodeId(1), &disk);
    cluster.run_for(40 * SECOND);
    assert_eq!(count_rows(&cluster), [rows.len(); 9]);
    assert!(is_checked(&cluster, NodeId(1)));
}

/// Each peer is late now and then, and two cuts fail all open steps. Without a source for its fetch,
/// a page would arrive from every peer.
#[test]
fn long_copy_keeps_its_sources_after_delays_and_cuts() {
    let (mut cluster, rows) = start_with_many_pages();
    let (received_count, mut answer_count) = (Rc::new(Cell::new(0)), 0);
    let row_count = received_count.clone();
    cluster.set_frame_hook(move |_, recipient, frame| {
        let Message::Catalog(CatalogMessage::Response(_, answer)) = &frame.message else {
            return Verdict::Deliver;
        };
        if let (NodeId(1), CatalogAnswer::Rows(rows)) = (recipient, answer) {
            row_count.set(row_count.get() + rows.len());
        }
        answer_count += 1;
        if answer_count % 101 == 0 { Verdict::Delay(SECOND / 5) } else { Verdict::Deliver }
    });
    cluster.replace_node(NodeId(1));
    for _ in 0..2 {
        cluster.run_for(SECOND);
        assert!(!is_checked(&cluster, NodeId(1)));
        cluster.partition_nodes(&[NodeId(1)]);
        cluster.run_for(3 * SECOND / 2);
        cluster.heal_partitions();
    }
    cluster.wait_until("the round has finished", |cluster| is_checked(cluster, NodeId(1)));
    assert_eq!(count_rows(&cluster), [rows.len(); 9]);
    assert!(received_count.get() < 3 * rows.len() / 2, "{} rows arrived", received_count.get());
}

/// The key changes cells and is refreshed there. Of its former cell, 2 nodes have the row of the
/// refresh, 2 have that of the move, and 1 is dead, so the rows alone decide nothing.
#[test]
fn holders_decide_an_undetermined_row_so_that_its_former_cell_can_retire() {
    let options = ClusterOptions { node_count: 10, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519).record;
    let [dead, outdated @ .., first, second] = key.holders;
    cluster.run_for(SPREAD_TIME);
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", can_retire);
    cluster.destroy_node(dead);
    let row = Row::from_record(&refresh_and_settle(&mut cluster, key.key_id).record);
    let new_holder = cluster.get_holders(key.key_id)[0];
    for node_id in [first, second] {
        assert!(cluster.inject_message(new_holder, node_id, ReconcileMessage::Changed(key.key_id)));
    }
    cluster.run_for(SPREAD_TIME);
    let has_row = |cluster: &Cluster, node_id| cluster.find_row(node_id, key.key_id) == Some(row);
    assert!(has_row(&cluster, first) && has_row(&cluster, second));
    outdated.iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.wait_until("nothing blocks the retirement", can_retire);
    assert!(outdated.iter().all(|node_id| has_row(&cluster, *node_id)));
}
