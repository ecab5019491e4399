//! K1 to K6: the rows of a cell outlive the disks of a key's holders.

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, Operation, Response};
use keymend_protocol::catalog::{CatalogMessage, CatalogTable, Row};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::{CertifiedRecord, KeyRecord};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::list::ListMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::{Alarm, KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk, Verdict};

use crate::key_statuses::read_statuses;
use crate::mixed_backups::{is_replaced, restore_disks, take_backups};
use crate::names::{build_creation, build_read, create_named_key, execute_operation};
use crate::regressions::swap_cells;
use crate::retirement::{can_retire, list_blockers_without};
use crate::support::*;

mod confirmation;
mod handover;
mod large_cells;
mod replication;

/// Exceeds an announcement's delay and a sync.
const SPREAD_TIME: std::time::Duration = std::time::Duration::from_secs(4);

/// Returns 12 nodes that all have the row of a named key, and the backups from before that key.
fn start_with_spread_key() -> (Cluster, KeyRecord, Vec<(NodeId, Disk)>) {
    let (mut cluster, ..) = start_with_key(12);
    cluster.run_for(SPREAD_TIME);
    let backups = take_backups(&cluster, &cluster.list_nodes());
    let key = create_named_key(&mut cluster).record;
    cluster.run_for(SPREAD_TIME);
    (cluster, KeyRecord::clone(&key), backups)
}

/// Starts `node_ids` from their `backups` at one instant. The other nodes keep running.
fn restore_nodes(cluster: &mut Cluster, backups: &[(NodeId, Disk)], node_ids: &[NodeId]) {
    node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
    for (node_id, backup) in backups.iter().filter(|(node_id, _)| node_ids.contains(node_id)) {
        cluster.restore_disk(*node_id, backup);
    }
}

fn create_name(cluster: &mut Cluster, node_id: NodeId) -> Result<KeyId, ErrorCode> {
    let result = execute_operation(cluster, node_id, build_creation(Scheme::Ed25519));
    result.map(|key| key.record.key_id).map_err(|error| error.code)
}

/// Returns whether a listing at `node_id` ends without an error, and without `key_id`.
fn is_omitted(cluster: &mut Cluster, node_id: NodeId, key_id: KeyId) -> bool {
    let mut next_cursor = Some(Default::default());
    while let Some(cursor) = next_cursor {
        let request =
            cluster.create_request(Operation::ListKeys { namespace: None, cursor, limit: 100 });
        match cluster.execute_request(node_id, request) {
            Ok(Response::KeyPage(page))
                if !page.unresolved_key_ids.contains(&key_id)
                    && !page.keys.iter().any(|key| key.record.key_id == key_id) =>
            {
                next_cursor = page.next_cursor
            }
            _ => return false,
        }
    }
    true
}

/// Asserts for 5 s that `node_id` neither denies nor omits the named `key_id`, nor creates another.
#[track_caller]
fn assert_key_remembered(cluster: &mut Cluster, node_id: NodeId, key_id: KeyId) {
    let (start, mut delay) = (cluster.get_time(), SECOND / 1000);
    while cluster.get_time() < start + 5 * SECOND {
        for operation in [Operation::GetKey(key_id), build_read()] {
            let code = get_error_code(execute_operation(cluster, node_id, operation));
            assert_ne!(code, Some(ErrorCode::KeyNotFound));
        }
        assert_eq!(create_name(cluster, node_id).unwrap_or(key_id), key_id);
        assert!(!is_omitted(cluster, node_id, key_id));
        cluster.run_for(delay);
        delay = delay * 3 / 2;
    }
}

#[test]
fn key_is_reported_as_lost_after_a_restore_of_all_holders() {
    let (mut cluster, key, backups) = start_with_spread_key();
    restore_nodes(&mut cluster, &backups, &key.holders);
    let outsider = find_outsider(&cluster, &key.holders);
    assert_key_remembered(&mut cluster, outsider, key.key_id);
    for holder in key.holders {
        let recovery = get_recovery(&cluster, holder);
        assert_eq!((recovery.is_complete, recovery.unrecoverable), (true, 1));
    }
    let namespace = Some(key.descriptor.namespace);
    let listing = Operation::ListKeys { namespace, cursor: Default::default(), limit: 100 };
    let request = cluster.create_request(listing);
    let Ok(Response::KeyPage(page)) = cluster.execute_request(outsider, request) else {
        panic!("expected a page")
    };
    assert_eq!((page.keys.len(), page.unresolved_key_ids), (1, vec![key.key_id]));
    assert_eq!(create_name(&mut cluster, outsider), Err(ErrorCode::KeyUnrecoverable));
    for operation in [Operation::GetKey(key.key_id), build_read()] {
        let code = get_error_code(execute_operation(&mut cluster, outsider, operation));
        assert_eq!(code, Some(ErrorCode::KeyUnrecoverable));
    }
}

#[test]
fn name_has_one_key_after_five_lost_disks_of_twelve() {
    let (mut cluster, key, _) = start_with_spread_key();
    key.holders.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    key.holders.iter().for_each(|node_id| cluster.replace_node(*node_id));
    assert_key_remembered(&mut cluster, key.holders[0], key.key_id);
    assert_eq!(create_name(&mut cluster, key.holders[0]), Err(ErrorCode::KeyUnrecoverable));
}

/// K4: the restored holder stores the row itself, between its scan and its pass, so neither reports it.
#[test]
fn key_stays_lost_after_the_last_record_of_its_newest_version_is_gone() {
    let (mut cluster, _, key_id, holders) = start_with_key(12);
    let (restored, last) = (holders[0], holders[4]);
    cluster.run_for(SPREAD_TIME);
    let backups = take_backups(&cluster, &[restored]);
    let row = Row::from_record(&refresh_and_settle(&mut cluster, key_id).record);
    cluster.run_for(SPREAD_TIME);
    holders[1..4].iter().for_each(|node_id| cluster.destroy_node(*node_id));
    let drop_to_restored = |cluster: &mut Cluster, is_dropped: fn(&Message) -> bool| {
        drop_messages(cluster, move |sender, recipient, message| {
            sender != restored && recipient == restored && is_dropped(message)
        })
    };
    drop_to_restored(&mut cluster, |message| !matches!(message, Message::Link(_)));
    restore_nodes(&mut cluster, &backups, &[restored]);
    holders[1..4].iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SPREAD_TIME);
    drop_to_restored(&mut cluster, |message| matches!(message, Message::Catalog(_)));
    cluster.wait_until("the holder has stored the row", |cluster| {
        cluster.find_row(restored, key_id) == Some(row)
    });
    drop_to_restored(&mut cluster, |message| {
        matches!(message, Message::Catalog(CatalogMessage::Announcement(_)))
    });
    cluster.replace_node(last);
    cluster.run_for(60 * SECOND);
    assert!(!get_recovery(&cluster, restored).is_catalog_unchecked);
    assert_eq!(get_key_state(&cluster, restored, key_id), KeyState::Unrecoverable);
}

/// The holders hear each other and their cell, but no answer about the catalog.
#[test]
fn restored_holders_conclude_nothing_before_their_round_and_still_sign() {
    let (mut cluster, key, backups) = start_with_spread_key();
    drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
    restore_nodes(&mut cluster, &backups, &key.holders);
    assert_key_remembered(&mut cluster, key.holders[0], key.key_id);
    for _ in 0..10 {
        let unnamed = cluster.create_key(Scheme::Ed25519);
        cluster.sign_with_key(key.holders[0], &unnamed).unwrap();
    }
    let recovery = get_recovery(&cluster, key.holders[0]);
    assert!(recovery.is_complete && recovery.is_catalog_unchecked);
    cluster.change_layout(&[], &key.holders[..1]);
    assert!(!cluster.run_until(20 * SECOND, can_retire));
    cluster.clear_frame_hook();
    cluster.wait_until("the round has finished", can_retire);
}

#[test]
fn three_restored_holders_of_twelve_omit_no_key_of_a_silent_zone() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let get_zone = |node_id: &NodeId| node_id.0 % 3;
    let count_holders = |zone| key.holders.iter().filter(|id| get_zone(id) == zone).count();
    let zone = (0..3).find(|zone| count_holders(*zone) == 2).unwrap();
    let (silent, running): (Vec<_>, Vec<_>) =
        cluster.list_nodes().into_iter().partition(|node_id| get_zone(node_id) == zone);
    silent.iter().for_each(|node_id| cluster.crash_node(*node_id));
    let restored = Vec::from_iter(running.into_iter().filter(|id| key.holders.contains(id)));
    restore_nodes(&mut cluster, &backups, &restored);
    assert_key_remembered(&mut cluster, restored[0], key.key_id);
}

/// No kill can precede a marker, because each process finds the row again.
#[test]
fn four_restored_holders_of_twelve_permit_no_retirement_of_the_fifth() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let [restored @ .., silent] = key.holders;
    cluster.crash_node(silent);
    restore_nodes(&mut cluster, &backups, &restored);
    assert_key_remembered(&mut cluster, restored[0], key.key_id);
    cluster.change_layout(&[], &[silent]);
    for _ in 0..3 {
        assert!(!cluster.run_until(20 * SECOND, can_retire));
        restore_nodes(&mut cluster, &backups, &restored);
    }
    cluster.wait_until("the operators can give the disk up", |cluster| {
        list_blockers_without(cluster, &[silent]).is_empty()
    });
    cluster.retire_old_layouts();
    assert_key_remembered(&mut cluster, restored[0], key.key_id);
}

#[test]
fn restarted_replacements_of_twelve_permit_no_retirement_of_the_last_holders() {
    let (mut cluster, key, _) = start_with_spread_key();
    let (replaced, silent) = key.holders.split_at(3);
    key.holders.iter().for_each(|node_id| cluster.crash_node(*node_id));
    replaced.iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SPREAD_TIME);
    for node_id in replaced {
        let mut disk = cluster.snapshot_disk(*node_id);
        disk.has_complete_inventory = true;
        cluster.restore_disk(*node_id, &disk);
    }
    cluster.change_layout(&[], silent);
    assert!(!cluster.run_until(30 * SECOND, can_retire));
}

/// The 2 survivors list the key, and answer no query.
#[test]
fn restored_holders_of_twelve_never_complete_without_the_key_of_silent_survivors() {
    for restored_count in [1, 3] {
        let (mut cluster, key, backups) = start_with_spread_key();
        let [lost @ .., first, second] = key.holders;
        drop_messages(&mut cluster, move |sender, _, message| {
            [first, second].contains(&sender)
                && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
        });
        lost[restored_count..].iter().for_each(|node_id| cluster.replace_node(*node_id));
        restore_nodes(&mut cluster, &backups, &lost[..restored_count]);
        let overlooks_key = |cluster: &Cluster| {
            let recovery = get_recovery(cluster, lost[0]);
            recovery.is_complete && recovery.unrecoverable == 0
        };
        assert!(!cluster.run_until(20 * SECOND, overlooks_key), "restored_count {restored_count}");
    }
}

/// Two restored holders refute the survivor's listing. Its certificate arrives during a later query.
#[test]
fn certificate_ends_a_refutation_before_its_query_ends() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let [restored @ .., survivor] = key.holders;
    let drop_views = |cluster: &mut Cluster, senders: Vec<NodeId>| {
        drop_messages(cluster, move |sender, _, message| match message {
            Message::Reconcile(ReconcileMessage::View(_)) => senders.contains(&sender),
            _ => matches!(message, Message::Catalog(_)),
        })
    };
    drop_views(&mut cluster, vec![survivor, restored[3]]);
    restore_nodes(&mut cluster, &backups, &restored);
    let holder = restored[0];
    cluster.wait_until("the refuted listing delays no recovery", |cluster| {
        let recovery = get_recovery(cluster, holder);
        recovery.is_complete && recovery.blocked == 1
    });
    let list_awaited = |cluster: &Cluster| {
        let waits = cluster.get_node(holder).report_key(key.key_id, None).waits;
        Vec::from_iter(waits.into_iter().flat_map(|wait| wait.node_ids))
    };
    drop_views(&mut cluster, restored.to_vec());
    cluster.wait_until("only the survivor has answered", |cluster| {
        list_awaited(cluster).len() == 3 && !list_awaited(cluster).contains(&survivor)
    });
    assert!(!get_recovery(&cluster, holder).is_complete);
}

/// The backups and the first holders' clocks hide that the key's layout precedes the start.
#[test]
fn restored_holders_find_the_key_of_a_layout_that_their_backups_lack() {
    let mut cluster = Cluster::with_node_count(12);
    let backups = take_backups(&cluster, &cluster.list_nodes());
    let added = [(); 3].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    cluster.wait_until_ready();
    let key = create_named_key(&mut cluster).record;
    cluster.run_for(SPREAD_TIME);
    let (restored, silent): (Vec<_>, Vec<_>) = key.holders.iter().partition(|id| id.0 <= 12);
    silent.iter().for_each(|node_id| cluster.crash_node(*node_id));
    restore_nodes(&mut cluster, &backups, &restored);
    restored.iter().for_each(|node_id| cluster.set_clock_skew(*node_id, -20_000));
    let overlooks_key = |cluster: &Cluster| {
        let recovery = get_recovery(cluster, restored[0]);
        recovery.is_complete && recovery.unrecoverable == 0
    };
    assert!(restored.len() >= 3 && !cluster.run_until(20 * SECOND, overlooks_key));
}

#[test]
fn first_listing_has_a_key_that_was_restored_to_a_retired_layout_in_cells_of_twelve() {
    let options = ClusterOptions { node_count: 24, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519).record;
    let backups = take_backups(&cluster, &cluster.list_nodes());
    swap_cells(&mut cluster);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(SPREAD_TIME);
    let holders = cluster.get_holders(key.key_id);
    drop_messages(&mut cluster, |sender, recipient, message| {
        (sender.0 <= 12) != (recipient.0 <= 12) && matches!(message, Message::Reconcile(_))
    });
    restore_nodes(&mut cluster, &backups, &[key.holders, holders].concat());
    for _ in 0..100 {
        assert!(!is_omitted(&mut cluster, holders[0], key.key_id));
        cluster.run_for(SECOND / 50);
    }
    cluster.clear_frame_hook();
    cluster.wait_until("the key has moved again", |cluster| {
        let is_recovered = |id| get_key_state(cluster, id, key.key_id) == KeyState::Recovered;
        holders
            .iter()
            .all(|id| is_recovered(*id) && !list_shares(cluster, *id, key.key_id).is_empty())
    });
}

/// Grows a cell of 5 to 11, and creates a key. Returns it, with the first nodes and their earlier backups.
fn create_key_after_growth() -> (Cluster, KeyId, [NodeId; 5], Vec<(NodeId, Disk)>) {
    create_key_after_growth_with_limits(Limits::default())
}

fn create_key_after_growth_with_limits(
    limits: Limits,
) -> (Cluster, KeyId, [NodeId; 5], Vec<(NodeId, Disk)>) {
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..Default::default() });
    let original = cluster.create_key(Scheme::Ed25519).record.holders;
    cluster.run_for(SPREAD_TIME);
    let backups = take_backups(&cluster, &original);
    let added = [(); 6].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.wait_until("the key has moved", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(SPREAD_TIME);
    let key_id = create_named_key(&mut cluster).record.key_id;
    cluster.run_for(SPREAD_TIME);
    (cluster, key_id, original, backups)
}

/// K3, T3: the backups know only a cell of 5, and no peer's changes arrive.
#[test]
fn restored_majority_of_an_earlier_cell_omits_no_key() {
    for restored_count in [2, 3, 4] {
        let (mut cluster, key_id, original, backups) = create_key_after_growth();
        drop_messages(&mut cluster, |_, _, message| {
            matches!(message, Message::Link(LinkMessage::Changes { .. }))
        });
        restore_nodes(&mut cluster, &backups, &original[..restored_count]);
        for _ in 0..120 {
            cluster.run_for(SECOND / 2);
            assert!(!is_omitted(&mut cluster, original[0], key_id), "{restored_count}");
        }
        cluster.clear_frame_hook();
        cluster.run_for(2 * SECOND);
        assert_key_remembered(&mut cluster, original[0], key_id);
    }
}

/// K3: only nodes that the backups do not know have the layout. They connect late, and are slow.
#[test]
fn restored_earlier_cell_omits_no_key_while_the_added_nodes_connect() {
    let (mut cluster, key_id, original, backups) = create_key_after_growth();
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Link(LinkMessage::Changes { .. }))
    });
    restore_nodes(&mut cluster, &backups, &original);
    cluster.partition_nodes(&original);
    for step in 0..100 {
        if step == 10 {
            cluster.heal_partitions();
        }
        cluster.run_for(SECOND / 10);
        assert!(!is_omitted(&mut cluster, original[0], key_id), "step {step}");
    }
    cluster.clear_frame_hook();
    cluster.run_for(2 * SECOND);
    assert_key_remembered(&mut cluster, original[0], key_id);
}

/// K3: a pull starts again on each new link, and its repeated pages do not count as progress.
#[test]
#[should_panic(expected = "known issue: repeated pulls end the wait for the added nodes")]
fn restored_earlier_cell_omits_no_key_while_its_pulls_outlast_their_links() {
    let is_omitted_during_pulls = |link_lifetime| {
        let limits = Limits { state_page_bytes: 1, link_lifetime, ..Limits::default() };
        let (mut cluster, key_id, original, backups) = create_key_after_growth_with_limits(limits);
        cluster.set_frame_hook(move |sender, _, frame| match frame.message {
            Message::Link(LinkMessage::Changes { .. }) if !original.contains(&sender) => {
                Verdict::Delay(4 * SECOND)
            }
            _ => Verdict::Deliver,
        });
        restore_nodes(&mut cluster, &backups, &original);
        let has_omitted = (0..60).any(|_| {
            cluster.run_for(SECOND);
            is_omitted(&mut cluster, original[0], key_id)
        });
        cluster.clear_frame_hook();
        cluster.run_for(10 * SECOND);
        assert_key_remembered(&mut cluster, original[0], key_id);
        has_omitted
    };
    assert!(!is_omitted_during_pulls(Limits::default().link_lifetime), "default link_lifetime");
    assert!(
        !is_omitted_during_pulls(30 * SECOND),
        "known issue: repeated pulls end the wait for the added nodes"
    );
}

/// K3: a disk without keys can be a backup too.
#[test]
fn restored_earlier_cell_without_keys_omits_no_key_while_the_added_nodes_connect() {
    let (mut cluster, key_id, original, mut backups) = create_key_after_growth();
    for (_, disk) in &mut backups {
        (disk.entries, disk.catalog) = Default::default();
    }
    restore_nodes(&mut cluster, &backups, &original);
    cluster.partition_nodes(&original);
    let start = cluster.get_time();
    while cluster.get_time() < start + 2 * SECOND {
        cluster.run_for(SECOND / 10);
        assert!(!is_omitted(&mut cluster, original[0], key_id));
    }
    cluster.heal_partitions();
    assert_key_remembered(&mut cluster, original[0], key_id);
}

/// Only the cluster file has the approvals, so these nodes see the same as at their first start.
#[test]
#[should_panic(expected = "known issue: directories from before the approvals skip the wait")]
fn restored_earlier_cell_without_approvals_omits_no_key_while_the_added_nodes_connect() {
    let (mut cluster, key_id, original, mut backups) = create_key_after_growth();
    for (_, disk) in &mut backups {
        (disk.entries, disk.catalog, disk.has_stored_state) = Default::default();
    }
    restore_nodes(&mut cluster, &backups, &original);
    cluster.partition_nodes(&original);
    cluster.run_for(3 * SECOND / 2);
    let has_omitted = is_omitted(&mut cluster, original[0], key_id);
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    assert_key_remembered(&mut cluster, original[0], key_id);
    assert!(!has_omitted, "known issue: directories from before the approvals skip the wait");
}

/// K1: holders with the peer format of 0.2.0-alpha.4 attest no row, so the answer cannot wait for it.
#[test]
#[should_panic(expected = "known issue: holders of the previous release spread a row late")]
fn key_of_previous_release_holders_survives_their_restore_at_the_instant_of_its_answer() {
    let (mut cluster, ..) = start_with_key(12);
    let request = cluster.create_request(build_creation(Scheme::Ed25519));
    let seed = request.get_placement_seed().unwrap();
    let holders = cluster.get_holders(KeyId::new(seed, [0; 24]));
    for holder in holders {
        cluster.set_peer_format(holder, 7);
        cluster.restart_node(holder);
    }
    cluster.run_for(2 * SPREAD_TIME);
    let backups = take_backups(&cluster, &holders);
    let key_id = cluster.execute_key_request(holders[0], request).unwrap().record.key_id;
    restore_nodes(&mut cluster, &backups, &holders);
    cluster.run_for(2 * SPREAD_TIME);
    let outsider = find_outsider(&cluster, &holders);
    assert_eq!(
        get_error_code(cluster.get_key(outsider, key_id)),
        Some(ErrorCode::KeyUnrecoverable),
        "known issue: holders of the previous release spread a row late"
    );
}

/// These nodes see the same as in a cell of 5 that has never grown, and has 2 nodes down.
#[test]
#[should_panic(expected = "known issue: an isolated majority of an earlier cell omits a key")]
fn isolated_majority_of_an_earlier_cell_omits_no_key() {
    let (mut cluster, key_id, original, backups) = create_key_after_growth();
    restore_nodes(&mut cluster, &backups, &original[..3]);
    cluster.partition_nodes(&original[..3]);
    cluster.run_for(10 * SECOND);
    let has_omitted = is_omitted(&mut cluster, original[0], key_id);
    cluster.heal_partitions();
    cluster.run_for(10 * SECOND);
    assert_key_remembered(&mut cluster, original[0], key_id);
    assert!(!has_omitted, "known issue: an isolated majority of an earlier cell omits a key");
}

/// K3: 3 peers that have checked their catalogs outweigh the states that 2 others announce.
#[test]
fn announced_states_of_two_corrupt_peers_block_no_round_during_restarts() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    cluster.set_frame_hook(move |sender, _, frame| {
        if !holders[3..].contains(&sender) {
            return Verdict::Deliver;
        }
        frame.state_tag ^= 1;
        match frame.message {
            Message::Link(LinkMessage::Changes { .. }) => Verdict::Drop,
            _ => Verdict::Deliver,
        }
    });
    for node_id in cluster.list_nodes().into_iter().filter(|id| !holders[3..].contains(id)) {
        cluster.restart_node(node_id);
        cluster.run_for(5 * SECOND);
        assert!(!get_recovery(&cluster, node_id).is_catalog_unchecked, "node_id {node_id}");
    }
    cluster.get_key(holders[0], key_id).unwrap();
}

/// K4: a finished round stays valid after another node of its majority has merged.
#[test]
fn restored_majority_of_an_earlier_cell_denies_no_key() {
    let (mut cluster, ..) = start_with_key(7);
    cluster.run_for(SPREAD_TIME);
    let original = cluster.list_nodes();
    let backups = take_backups(&cluster, &original);
    let old_layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let added = [(); 4].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.wait_until("the key has moved", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(SPREAD_TIME);
    let key_id = create_named_key(&mut cluster).record.key_id;
    cluster.run_for(SPREAD_TIME);
    let restored = old_layout.select_holders(key_id.get_seed())[..4].to_vec();
    let drop_changes = |cluster: &mut Cluster, unmerged_count: usize| {
        let unmerged = restored[..unmerged_count].to_vec();
        drop_messages(cluster, move |_, recipient, message| {
            unmerged.contains(&recipient)
                && matches!(message, Message::Link(LinkMessage::Changes { .. }))
        });
    };
    drop_changes(&mut cluster, 4);
    restore_nodes(&mut cluster, &backups, &restored);
    cluster.run_for(10 * SECOND);
    let denials = [3, 2].map(|unmerged_count| {
        drop_changes(&mut cluster, unmerged_count);
        cluster.run_for(5 * SECOND);
        let merged = cluster.get_node(restored[unmerged_count]).get_cluster_state();
        assert_eq!(merged.get_digest(), cluster.get_cluster_state().get_digest());
        let request = cluster.create_request(Operation::GetKey(key_id));
        let result = cluster.execute_key_request(restored[0], request);
        result.is_err_and(|error| error.code == ErrorCode::KeyNotFound)
    });
    cluster.clear_frame_hook();
    cluster.run_for(5 * SECOND);
    assert_key_remembered(&mut cluster, restored[0], key_id);
    assert!(!denials[1], "2 outdated holders deny an existing key");
    assert!(!denials[0], "3 outdated holders deny an existing key");
}

#[test]
fn lost_key_keeps_its_name_in_another_cell() {
    let options = ClusterOptions { node_count: 24, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = create_named_key(&mut cluster).record;
    cluster.run_for(SPREAD_TIME);
    key.holders.iter().for_each(|node_id| cluster.destroy_node(*node_id));
    key.holders.iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SPREAD_TIME);
    swap_cells(&mut cluster);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    let holder = cluster.get_holders(key.key_id)[0];
    assert_key_remembered(&mut cluster, holder, key.key_id);
    assert_eq!(create_name(&mut cluster, holder), Err(ErrorCode::KeyUnrecoverable));
}

/// Restores all holders of a key to before a refresh that the clocks have dated `skew_ms` ahead.
/// Returns the version that they then settle, and that refresh.
fn restore_before_refresh(skew_ms: i64) -> (Cluster, CertifiedRecord, CertifiedRecord) {
    let (mut cluster, key, key_id, holders) = start_with_key(12);
    cluster.wait_until_settled(&key);
    let backups = take_backups(&cluster, &holders);
    let set_clocks = |cluster: &mut Cluster, skew_ms| {
        cluster.list_nodes().into_iter().for_each(|id| cluster.set_clock_skew(id, skew_ms));
        cluster.run_for(SPREAD_TIME);
    };
    set_clocks(&mut cluster, skew_ms);
    let refresh = refresh_and_settle(&mut cluster, key_id);
    set_clocks(&mut cluster, 0);
    restore_disks(&mut cluster, &backups);
    let is_healthy = |cluster: &Cluster| get_recovery(cluster, holders[0]).is_complete;
    cluster.wait_until("a holder reports a complete recovery", is_healthy);
    assert!(list_versions(&cluster, holders[0], key_id).iter().any(|(number, _)| *number > 1));
    cluster.run_for(SPREAD_TIME);
    let current = cluster.get_key(holders[0], key_id).unwrap();
    (cluster, current, refresh)
}

#[test]
fn refresh_outlasts_a_restore_of_all_holders_of_twelve() {
    for skew_ms in [0, 50_000] {
        let (mut cluster, current, refresh) = restore_before_refresh(skew_ms);
        assert!(current.record.number > refresh.record.number, "skew_ms {skew_ms}");
        assert!(!is_replaced(&mut cluster, &current));
        cluster.sign_with_key(NodeId(1), &current).unwrap();
    }
}

/// A cluster-wide clock error raises the number for good. The cell must take its successors too.
#[test]
fn row_that_is_a_year_ahead_raises_an_alarm_and_is_raised_by_each_refresh() {
    let (mut cluster, key, key_id, holders) = start_with_key(12);
    let mut row = Row::from_record(&key.record);
    row.rank.1 = cluster.get_unix_ms() + 365 * 86_400_000;
    cluster.run_for(SPREAD_TIME);
    let mut backups = take_backups(&cluster, &cluster.list_nodes());
    for (_, disk) in &mut backups {
        CatalogTable(&mut disk.catalog).raise_rows([row]);
    }
    restore_disks(&mut cluster, &backups);
    cluster.run_for(SPREAD_TIME);
    assert!(matches!(cluster.list_alarms(holders[0])[..], [Alarm::VersionAhead { .. }]));
    assert_eq!(refresh_and_settle(&mut cluster, key_id).record.number, row.rank.1 + 2);
    cluster.run_for(SPREAD_TIME);
    let outsider = find_outsider(&cluster, &holders);
    assert_eq!(cluster.find_row(outsider, key_id).unwrap().rank.1, row.rank.1 + 2);
}

#[test]
fn destruction_ends_the_report_of_a_key_without_shares() {
    let (mut cluster, key, backups) = start_with_spread_key();
    restore_nodes(&mut cluster, &backups, &key.holders);
    cluster.run_for(SPREAD_TIME);
    assert_eq!(get_recovery(&cluster, key.holders[0]).unrecoverable, 1);
    cluster.schedule_destruction(key.key_id);
    cluster.set_key_status(key.key_id, KeyStatus::Destroyed);
    for _ in 0..2 {
        cluster.run_for(30 * SECOND);
        for holder in key.holders {
            let recovery = get_recovery(&cluster, holder);
            assert_eq!((recovery.is_complete, recovery.unrecoverable), (true, 0));
        }
        assert!(is_omitted(&mut cluster, NodeId(1), key.key_id));
        key.holders.iter().for_each(|holder| cluster.restart_node(*holder));
    }
    cluster.change_layout(&[], &key.holders[..1]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

#[test]
fn later_backups_of_three_holders_bring_a_key_without_shares_back() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let later_backups = take_backups(&cluster, &key.holders);
    restore_nodes(&mut cluster, &backups, &key.holders);
    cluster.run_for(SPREAD_TIME);
    restore_nodes(&mut cluster, &later_backups, &key.holders[..3]);
    cluster.wait_until("every holder has its share", |cluster| {
        let is_recovered = |id| get_key_state(cluster, id, key.key_id) == KeyState::Recovered;
        key.holders.into_iter().all(is_recovered)
    });
    assert_eq!(create_name(&mut cluster, NodeId(1)), Ok(key.key_id));
    assert_eq!(cluster.find_row(NodeId(1), key.key_id), Some(Row::from_record(&key)));
}

/// K3: the entry node's catalog stands in for those of the replacements.
#[test]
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
    let listing = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 100 };
    assert_eq!(read_statuses(&mut cluster, entry_node, listing).unwrap().len(), 1);
}

/// K3: 3 holders are restored and have no round yet, and the other 2 are corrupt and hide the key.
#[test]
fn scans_of_nodes_without_a_round_omit_no_key() {
    let (mut cluster, key, backups) = start_with_spread_key();
    let [restored @ .., first, second] = key.holders;
    let corrupt = [first, second];
    drop_messages(&mut cluster, move |_, recipient, message| {
        key.holders.contains(&recipient) && matches!(message, Message::Catalog(_))
    });
    restore_nodes(&mut cluster, &backups, &key.holders);
    cluster.run_for(10 * SECOND);
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Message::List(ListMessage::UncheckedScanResponse { listing_id, scan }) =
            &mut frame.message
            && corrupt.contains(&sender)
        {
            let (listing_id, scan) = (*listing_id, Some(scan.clone()));
            frame.message =
                ListMessage::ScanResponse { listing_id, scan, may_be_restored: false }.into();
        }
        match frame.message {
            Message::Catalog(_)
                if restored.contains(&recipient) || corrupt.contains(&recipient) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        }
    });
    for node_id in cluster.list_nodes() {
        assert!(!is_omitted(&mut cluster, node_id, key.key_id), "node_id {node_id}");
    }
}
