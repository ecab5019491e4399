//! V3, P6: a key with 3 shares of one version converges, whatever the ages of the restored disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{Scheme, THRESHOLD};
use keymend_protocol::api::{KeyState, Operation, Response};
use keymend_protocol::cluster::Record;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::key::Stage::{self, Committed, Prepared, Settled};
use keymend_protocol::list::ListMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Disk, Verdict};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::moves::set_move_rate;
use crate::regressions::swap_cells;
use crate::retirement::can_retire;
use crate::support::*;

/// Returns whether the holders in the newest layout have one settled version, and no other node has one.
pub fn has_converged(cluster: &Cluster, key_id: KeyId) -> bool {
    let holders = cluster.get_holders(key_id);
    let expected =
        cluster.get_stored_entry(holders[0], key_id).and_then(|entry| entry.get_settled());
    cluster.list_nodes().into_iter().all(|node_id| {
        let entry = cluster.get_stored_entry(node_id, key_id);
        let committed = entry.into_iter().flat_map(|entry| entry.get_committed());
        let versions: Vec<_> = committed.map(|held| (held.id, held.get_stage())).collect();
        let has_expected = match holders.contains(&node_id) {
            true => expected.is_some_and(|held| versions == [(held.id, Settled)]),
            false => versions.is_empty(),
        };
        has_expected && get_recovery(cluster, node_id).is_complete
    })
}

pub fn restore_disks(cluster: &mut Cluster, backups: &[(NodeId, Disk)]) {
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    for node_id in cluster.list_nodes() {
        match backups.iter().find(|(other, _)| *other == node_id) {
            Some((_, backup)) => cluster.restore_disk(node_id, backup),
            None => cluster.restart_node(node_id),
        }
    }
}

pub fn take_backups(cluster: &Cluster, node_ids: &[NodeId]) -> Vec<(NodeId, Disk)> {
    node_ids.iter().map(|node_id| (*node_id, cluster.snapshot_disk(*node_id))).collect()
}

#[test]
fn key_converges_from_backups_of_two_ages() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let mut backups = take_backups(&cluster, &holders[..3]);
    refresh_and_settle(&mut cluster, key_id);
    backups.extend(take_backups(&cluster, &holders[3..4]));
    refresh_and_settle(&mut cluster, key_id);
    restore_disks(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    refresh_and_settle(&mut cluster, key_id);
}

#[test]
fn key_converges_from_backups_that_replace_disks_during_a_refresh() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let backups = take_backups(&cluster, &holders[..3]);
    refresh_and_settle(&mut cluster, key_id);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    cluster.refresh_key(holders[0], key_id).unwrap_err();
    assert_eq!(list_versions(&cluster, holders[4], key_id), [(2, Settled), (3, Committed)]);
    restore_disks(&mut cluster, &backups);
    cluster.clear_frame_hook();
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// Backs up all nodes before, during and after refreshes and moves. Returns the backups in order.
fn record_history(cluster: &mut Cluster, key_id: KeyId) -> Vec<Vec<(NodeId, Disk)>> {
    let node_ids = cluster.list_nodes();
    cluster.run_for(SECOND / 10);
    let mut history = vec![take_backups(cluster, &node_ids)];
    let mut drained = Vec::new();
    for _ in 0..3 {
        let holder = cluster.get_holders(key_id)[cluster.get_rng().random_range(0..5)];
        if cluster.get_rng().random_bool(0.6) {
            let request = cluster.create_request(Operation::RefreshKey(key_id));
            cluster.send_request(holder, request);
        } else {
            cluster.change_layout(&std::mem::replace(&mut drained, vec![holder]), &[holder]);
        }
        let is_dealt = |cluster: &Cluster| {
            node_ids.iter().any(|node_id| list_versions(cluster, *node_id, key_id).len() > 1)
        };
        cluster.wait_until("a holder has prepared a version", is_dealt);
        let delay = Duration::from_micros(cluster.get_rng().random_range(0..12_000));
        cluster.run_for(delay);
        history.push(take_backups(cluster, &node_ids));
        cluster.run_for(SECOND / 10);
        cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
        history.push(take_backups(cluster, &node_ids));
        if cluster.get_rng().random_bool(0.3) {
            cluster.retire_old_layouts();
        }
    }
    history
}

/// Returns whether a version of the key has 3 shares and a certificate in `backups`.
fn has_quorum(backups: &[(NodeId, Disk)], key_id: KeyId) -> bool {
    let mut stages = BTreeMap::<_, Vec<Stage>>::new();
    let entries = backups.iter().filter_map(|(_, disk)| disk.entries.get(&key_id));
    for held in entries.flat_map(|entry| &entry.versions) {
        stages.entry(held.id).or_default().push(held.get_stage());
    }
    stages
        .values()
        .any(|stages| stages.len() >= THRESHOLD && stages.iter().any(|stage| *stage >= Committed))
}

#[test]
fn key_with_three_shares_converges_from_backups_of_random_ages() {
    check_random_ages(0..90, Duration::ZERO, draw_backup);
}

/// V1: no node erases a share while the others that make it one of 3 are down.
#[test]
fn key_with_three_shares_converges_if_its_restored_holders_start_in_turn() {
    check_random_ages(0..30, 70 * SECOND, draw_backup);
}

fn draw_backup(
    history: &[Vec<(NodeId, Disk)>],
    index: usize,
    cluster: &mut Cluster,
) -> (NodeId, Disk) {
    history.choose(cluster.get_rng()).unwrap()[index].clone()
}

/// T8
#[test]
fn key_with_three_shares_converges_from_salvages_of_random_ages() {
    // In seed 542, a former holder has the third share, and in 1043 the only one of a higher version.
    check_random_ages((0..90).chain([542, 1043]), Duration::ZERO, |history, index, cluster| {
        let mut ages = [(); 2].map(|()| cluster.get_rng().random_range(0..history.len()));
        ages.sort();
        let [(_, older), (node_id, mut newer)] = ages.map(|age| history[age][index].clone());
        for (key_id, entry) in older.entries {
            let (mut merged, source) = ((*entry).clone(), newer.entries.entry(key_id).or_default());
            merged.merge_salvaged_versions(source.versions.clone());
            *source = merged.into();
        }
        (node_id, newer)
    });
}

fn check_random_ages(
    seeds: impl Iterator<Item = u64>,
    start_interval: Duration,
    draw_disk: impl Fn(&[Vec<(NodeId, Disk)>], usize, &mut Cluster) -> (NodeId, Disk),
) {
    for seed in seeds {
        let mut cluster =
            Cluster::start(ClusterOptions { seed, node_count: 7, ..Default::default() });
        let key_id = cluster.create_key(Scheme::Ed25519).record.key_id;
        let history = record_history(&mut cluster, key_id);
        let backups = loop {
            let draw_backup = |index: usize| draw_disk(&history, index, &mut cluster);
            let backups: Vec<_> = (0..history[0].len()).map(draw_backup).collect();
            if has_quorum(&backups, key_id) {
                break backups;
            }
        };
        restore_disks(&mut cluster, &backups);
        cluster.submit_changes(NodeId(1), &cluster.list_changes());
        if !start_interval.is_zero() {
            let late = [5, 6, 7].map(NodeId);
            late.into_iter().for_each(|node_id| cluster.crash_node(node_id));
            for node_id in late {
                cluster.run_for(start_interval);
                cluster.restart_node(node_id);
            }
        }
        cluster.wait_until(&format!("seed {seed} has converged"), |cluster| {
            has_converged(cluster, key_id)
        });
    }
}

/// Refreshes the key, and returns the backups of `node_ids` from the instant at which each has version 2 in `stage`.
pub fn back_up_during_refresh(
    cluster: &mut Cluster,
    key_id: KeyId,
    node_ids: &[NodeId],
    stage: Stage,
) -> Vec<(NodeId, Disk)> {
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    cluster.send_request(node_ids[0], request);
    cluster.wait_until("version 2 has the stage", |cluster| {
        let has_stage = |node_id: &NodeId| {
            matches!(list_versions(cluster, *node_id, key_id)[..], [(1, Settled), (_, actual)] if actual == stage)
        };
        node_ids.iter().all(has_stage)
    });
    let backups = take_backups(cluster, node_ids);
    cluster.run_for(SECOND);
    backups
}

/// V1: only version 1 has 3 shares, and one of its holders also has version 2, which has settled.
#[test]
fn settle_certificate_without_three_shares_erases_no_older_version() {
    for (stage, is_late) in
        [(Prepared, false), (Committed, false), (Prepared, true), (Committed, true)]
    {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let mut backups = take_backups(&cluster, &holders[..2]);
        backups.extend(back_up_during_refresh(&mut cluster, key_id, &holders[2..3], stage));
        backups.extend(take_backups(&cluster, &holders[3..4]));
        refresh_and_settle(&mut cluster, key_id);
        restore_disks(&mut cluster, &backups);
        // Otherwise a dealing from version 1 can precede the write that would erase it.
        if is_late {
            cluster.crash_node(holders[0]);
            cluster.run_for(5 * SECOND);
            cluster.restart_node(holders[0]);
        }
        cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    }
}

/// V1: a read or a repeated request makes a holder send its settle certificate to the others.
#[test]
fn settle_certificate_from_a_peer_erases_no_older_version() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let mut backups = take_backups(&cluster, &holders[..2]);
    backups.extend(back_up_during_refresh(&mut cluster, key_id, &holders[2..3], Committed));
    let settled = cluster.get_key(holders[3], key_id).unwrap();
    cluster.corrupt_entry(holders[4], key_id);
    restore_disks(&mut cluster, &backups);
    cluster.crash_node(holders[0]);
    cluster.run_for(5 * SECOND);
    let (version, step) =
        (settled.record.compute_version_id(), Step::Store(settled.certificate.clone()));
    cluster.inject_message(holders[3], holders[2], SettleMessage { key_id, version, step });
    cluster.run_for(SECOND);
    cluster.restart_node(holders[0]);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// Only version 2 has 3 shares, and its certificate is on a holder that starts late.
#[test]
fn prepared_shares_wait_for_the_holder_with_their_certificate() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let backups = back_up_during_refresh(&mut cluster, key_id, &holders[..2], Prepared);
    holders[3..].iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
    restore_disks(&mut cluster, &backups);
    cluster.crash_node(holders[2]);
    cluster.run_for(100 * SECOND);
    cluster.restart_node(holders[2]);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// V1: all 5 new holders have a settled version, but no 3 have the same one.
#[test]
fn former_holders_keep_the_only_version_with_three_shares() {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    let key_id = key.record.key_id;
    cluster.wait_until_settled(&key);
    let mut backups = take_backups(&cluster, &key.record.holders[..3]);
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
    let holders = cluster.get_holders(key_id);
    for node_ids in [&holders[..2], &holders[2..3]] {
        backups.extend(take_backups(&cluster, node_ids));
        refresh_and_settle(&mut cluster, key_id);
    }
    restore_disks(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    cluster.sign_with_key(holders[0], &key).unwrap();
}

/// Creates a key. Returns it with the backups of its first 3 holders: one from the instant at which
/// it had only prepared its share, and 2 with the settled version.
fn back_up_during_creation(cluster: &mut Cluster) -> (KeyId, Vec<(NodeId, Disk)>) {
    let (request, holders) = crate::two_corrupt_dealers::create_request(cluster);
    cluster.send_request(holders[1], request);
    let find_key = |cluster: &Cluster| cluster.snapshot_disk(holders[0]).entries.into_keys().next();
    cluster.wait_until("a share is prepared", |cluster| find_key(cluster).is_some());
    let key_id = find_key(cluster).unwrap();
    assert_eq!(list_versions(cluster, holders[0], key_id), [(1, Prepared)]);
    let mut backups = take_backups(cluster, &holders[..1]);
    cluster.wait_until("the key has settled", |cluster| has_converged(cluster, key_id));
    backups.extend(take_backups(cluster, &holders[1..3]));
    (key_id, backups)
}

/// Restores the first of `backups`, and the others 200 s later.
fn restore_in_two_steps(cluster: &mut Cluster, backups: &[(NodeId, Disk)]) {
    restore_disks(cluster, &backups[..1]);
    cluster.run_for(200 * SECOND);
    backups[1..].iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
}

/// V1: the moved version has 2 shares left.
#[test]
fn former_holder_keeps_a_prepared_or_released_third_share() {
    for is_released in [false, true] {
        let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
        let mut cluster = Cluster::start(options);
        let (key_id, mut backups) = back_up_during_creation(&mut cluster);
        if is_released {
            let entry = Arc::make_mut(backups[0].1.entries.get_mut(&key_id).unwrap());
            entry.released = std::mem::take(&mut entry.versions);
        }
        swap_cells(&mut cluster);
        cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
        for holder in &cluster.get_holders(key_id)[..3] {
            cluster.corrupt_entry(*holder, key_id);
        }
        restore_disks(&mut cluster, &backups[..1]);
        cluster.run_for(5 * SECOND);
        assert!(cluster.inject_message(
            backups[1].0,
            backups[0].0,
            ReconcileMessage::Changed(key_id)
        ));
        cluster.run_for(5 * SECOND);
        backups[0].1 = cluster.snapshot_disk(backups[0].0);
        restore_in_two_steps(&mut cluster, &backups);
        cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    }
}

/// V1: until the second restore, nothing shows that the creation has settled.
#[test]
fn restored_prepared_creation_outlasts_holders_that_lack_it() {
    let mut cluster = Cluster::with_node_count(5);
    let (key_id, backups) = back_up_during_creation(&mut cluster);
    cluster.list_nodes().into_iter().for_each(|holder| cluster.corrupt_entry(holder, key_id));
    restore_in_two_steps(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// V1: until the second restore, no holder has a certificate of version 2.
#[test]
fn unrecoverable_key_keeps_a_prepared_share() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let mut backups = back_up_during_refresh(&mut cluster, key_id, &holders[..1], Prepared);
    backups.extend(take_backups(&cluster, &holders[1..3]));
    holders.iter().for_each(|holder| cluster.corrupt_entry(*holder, key_id));
    restore_in_two_steps(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// T8: only version 2 has 3 shares, and one of them is prepared, below a salvaged version 3.
#[test]
fn prepared_share_below_a_salvaged_version_completes_a_quorum() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let mut backups = back_up_during_refresh(&mut cluster, key_id, &holders[..1], Prepared);
    backups.extend(take_backups(&cluster, &holders[1..3]));
    refresh_and_settle(&mut cluster, key_id);
    let newer = cluster.get_stored_entry(holders[0], key_id).unwrap().versions.clone();
    Arc::make_mut(backups[0].1.entries.get_mut(&key_id).unwrap()).merge_salvaged_versions(newer);
    cluster.corrupt_entry(holders[4], key_id);
    restore_disks(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// R6: the holders have salvaged more versions together than one node can have.
#[test]
fn key_converges_after_salvages_of_many_distinct_versions() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let mut backups = take_backups(&cluster, &holders[..4]);
    let salvage_version = |(_, disk): &mut (NodeId, Disk), source: &Disk| {
        let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
        entry.merge_salvaged_versions(source.entries[&key_id].versions.clone());
    };
    for index in 0..96 {
        refresh_and_settle(&mut cluster, key_id);
        let source = cluster.snapshot_disk(holders[index % 4]);
        match index < 4 {
            true => backups[index].1 = source,
            false => salvage_version(&mut backups[index % 4], &source),
        }
    }
    refresh_and_settle(&mut cluster, key_id);
    let latest = take_backups(&cluster, &holders[..2]);
    holders[..4].iter().for_each(|holder| cluster.crash_node(*holder));
    backups.iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    cluster.wait_until("the key is unrecoverable", |cluster| {
        holders[..4].iter().all(|id| get_key_state(cluster, *id, key_id) == KeyState::Unrecoverable)
    });
    for (backup, (node_id, source)) in backups.iter_mut().zip(&latest) {
        salvage_version(backup, source);
        cluster.restore_disk(*node_id, &backup.1);
    }
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// Returns the backups of version 3, and its record, after a restore of version 1 and a new refresh.
pub fn refresh_after_rollback(
    cluster: &mut Cluster,
    key_id: KeyId,
) -> (Vec<(NodeId, Disk)>, CertifiedRecord) {
    let holders = cluster.get_holders(key_id);
    cluster.wait_until("the key has settled", |cluster| has_converged(cluster, key_id));
    let older = take_backups(cluster, &holders);
    refresh_and_settle(cluster, key_id);
    let outdated = refresh_and_settle(cluster, key_id);
    let newer = take_backups(cluster, &holders);
    restore_disks(cluster, &older);
    cluster.wait_until_ready();
    refresh_and_settle(cluster, key_id);
    (newer, outdated)
}

/// Waits until the key has converged, and returns whether it has another version than `outdated`.
pub fn is_replaced(cluster: &mut Cluster, outdated: &CertifiedRecord) -> bool {
    let (key_id, holder) = (outdated.record.key_id, outdated.record.holders[0]);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
    cluster.get_stored_entry(holder, key_id).unwrap().versions[0].record != outdated.record
}

/// V7: one holder is down at first, and the others restart after they have repaired version 3.
#[test]
fn settled_version_from_backups_does_not_undo_a_refresh() {
    for restored_count in [3, 4] {
        let (mut cluster, _, key_id, holders) = start_with_key(5);
        let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
        holders[..4].iter().for_each(|holder| cluster.crash_node(*holder));
        backups[..3].iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
        cluster.run_for(100 * SECOND);
        restore_disks(&mut cluster, &backups[..restored_count]);
        assert!(is_replaced(&mut cluster, &outdated), "restored_count {restored_count}");
    }
}

/// V7: every holder of version 3 has repaired it.
#[test]
fn repaired_version_from_backups_does_not_undo_a_refresh() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
    holders.iter().for_each(|holder| cluster.crash_node(*holder));
    backups[..4].iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    for holder in &holders[..4] {
        cluster.run_for(10 * SECOND);
        cluster.replace_node(*holder);
        cluster.wait_until("the holder has repaired version 3", |cluster| {
            list_versions(cluster, *holder, key_id) == [(3, Settled)]
        });
    }
    cluster.restart_node(holders[4]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// V7: three holders store the settle certificate of version 3 only after their restore.
#[test]
fn backups_from_the_last_round_of_a_dealing_do_not_undo_a_refresh() {
    let (mut cluster, outdated) = restore_backups_from_the_last_round(Duration::ZERO);
    cluster.restart_node(outdated.record.holders[4]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// V7: the only holder whose backup has version 3 as settled is down when the refresh returns.
#[test]
fn backups_without_a_settle_certificate_do_not_undo_a_refresh() {
    let (mut cluster, outdated) = restore_backups_from_the_last_round(SECOND);
    let [first, .., last] = outdated.record.holders;
    cluster.crash_node(first);
    cluster.restart_node(last);
    cluster.run_for(10 * SECOND);
    cluster.restart_node(first);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// V7: three holders repair version 3 before a restore brings its settle certificate.
#[test]
fn version_that_is_repaired_before_its_certificate_does_not_undo_a_refresh() {
    let (mut cluster, mut backups, outdated) = refresh_after_backups_from_the_last_round();
    let (key_id, holders) = (outdated.record.key_id, outdated.record.holders);
    // As on the new holders of a move. Above a resharing, the repair would also note a rival.
    for (_, disk) in &mut backups {
        let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
        entry.versions.retain(|held| held.record == outdated.record);
    }
    holders.iter().for_each(|holder| cluster.crash_node(*holder));
    backups[..3].iter().for_each(|(node_id, backup)| cluster.restore_disk(*node_id, backup));
    for holder in &holders[..4] {
        cluster.crash_node(*holder);
        cluster.corrupt_entry(*holder, key_id);
        cluster.restart_node(*holder);
        cluster.run_for(10 * SECOND);
        assert!(list_versions(&cluster, *holder, key_id).contains(&(3, Committed)));
    }
    cluster.restore_disk(holders[0], &backups[3].1);
    cluster.wait_until("4 holders have version 3 as settled", |cluster| {
        holders[..4].iter().all(|holder| list_versions(cluster, *holder, key_id) == [(3, Settled)])
    });
    cluster.restart_node(holders[4]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// Restores the backups of 4 holders. The last holder keeps the refresh, and is down. Returns version 3.
fn restore_backups_from_the_last_round(refresh_age: Duration) -> (Cluster, CertifiedRecord) {
    let (mut cluster, backups, outdated) = refresh_after_backups_from_the_last_round();
    cluster.run_for(refresh_age);
    restore_disks(&mut cluster, &backups);
    cluster.crash_node(outdated.record.holders[4]);
    cluster.run_for(8 * SECOND);
    (cluster, outdated)
}

/// Like [`refresh_after_rollback`], with 3 backups that have version 3 as committed, and then the
/// first holder's, which has it as settled.
fn refresh_after_backups_from_the_last_round() -> (Cluster, Vec<(NodeId, Disk)>, CertifiedRecord) {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    cluster.wait_until("the key has settled", |cluster| has_converged(cluster, key_id));
    let older = take_backups(&cluster, &holders);
    refresh_and_settle(&mut cluster, key_id);
    let request = cluster.create_request(Operation::RefreshKey(key_id));
    cluster.send_request(holders[0], request);
    cluster.wait_until("version 3 is committed", |cluster| {
        holders.iter().all(|id| list_versions(cluster, *id, key_id).contains(&(3, Committed)))
    });
    let mut newer = take_backups(&cluster, &holders[1..4]);
    cluster.run_for(SECOND);
    newer.extend(take_backups(&cluster, &holders[..1]));
    let outdated = cluster.get_key(holders[0], key_id).unwrap();
    restore_disks(&mut cluster, &older);
    cluster.wait_until_ready();
    refresh_and_settle(&mut cluster, key_id);
    (cluster, newer, outdated)
}

/// V1: the holders in the retired layout compare no inventories.
#[test]
fn released_third_share_returns_in_a_retired_layout() {
    let options = ClusterOptions { node_count: 14, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let (key_id, backups) = back_up_during_creation(&mut cluster);
    swap_cells(&mut cluster);
    let mut layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().clone();
    let is_released = |node_id: NodeId| node_id == backups[0].0;
    let index =
        usize::from(layout.cells[1].members.iter().any(|member| is_released(member.node_id)));
    let member =
        layout.cells[index].members.extract_if(.., |member| is_released(member.node_id)).next();
    layout.cells[1 - index].members.extend(member);
    layout.cells[1 - index].members.sort_by_key(|member| member.node_id);
    layout.number += 1;
    cluster.publish_records(vec![Record::Layout(layout)]);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    cluster.run_for(5 * SECOND);
    cluster
        .get_holders(key_id)
        .into_iter()
        .for_each(|holder| cluster.corrupt_entry(holder, key_id));
    let mut backups = backups.clone();
    let entry = Arc::make_mut(backups[0].1.entries.get_mut(&key_id).unwrap());
    entry.released = std::mem::take(&mut entry.versions);
    restore_in_two_steps(&mut cluster, &backups);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// Restores a layout in which no holder has the latest refresh. Returns the version in that layout.
fn restore_earlier_move() -> (Cluster, CertifiedRecord) {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519);
    cluster.wait_until_settled(&key);
    let (key_id, older) = (key.record.key_id, take_backups(&cluster, &cluster.list_nodes()));
    swap_cells(&mut cluster);
    cluster.wait_until("the key has moved", |cluster| has_converged(cluster, key_id));
    let newer = take_backups(&cluster, &cluster.get_holders(key_id));
    let outdated = newer[0].1.entries[&key_id].versions[0].to_certified().unwrap();
    restore_disks(&mut cluster, &older);
    cluster.run_for(10 * SECOND);
    assert_eq!(
        cluster.refresh_key(key.record.holders[0], key_id).unwrap().record.layout,
        key.record.layout
    );
    cluster.run_for(SECOND);
    restore_disks(&mut cluster, &newer);
    (cluster, outdated)
}

/// V7
#[test]
fn refresh_outlasts_a_restored_move() {
    let (mut cluster, outdated) = restore_earlier_move();
    assert!(is_replaced(&mut cluster, &outdated), "a restored move undoes a refresh");
}

/// V7: no round of a former holder hears all new holders.
#[test]
fn refresh_outlasts_a_restored_move_whose_holders_answer_in_turn() {
    let (mut cluster, outdated) = restore_earlier_move();
    let holders = outdated.record.holders;
    for silent in [holders[0], holders[1]] {
        drop_messages(&mut cluster, move |sender, _, message| {
            sender == silent && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
        });
        cluster.run_for(60 * SECOND);
    }
    cluster.clear_frame_hook();
    assert!(is_replaced(&mut cluster, &outdated));
}

/// P5: the drained holder returns after all others have restarted.
#[test]
fn return_of_a_former_holder_causes_no_dealing() {
    let (mut cluster, _, key_id, [former, ..]) = start_with_key(7);
    refresh_and_settle(&mut cluster, key_id);
    cluster.crash_node(former);
    cluster.change_layout(&[], &[former]);
    cluster.run_for(20 * SECOND);
    let current = cluster.get_key(cluster.get_holders(key_id)[0], key_id).unwrap();
    restore_disks(&mut cluster, &[]);
    assert!(!is_replaced(&mut cluster, &current));
}

/// V7, T8
#[test]
fn salvaged_settled_version_does_not_undo_a_refresh() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let (sources, outdated) = refresh_after_rollback(&mut cluster, key_id);
    let mut disks = take_backups(&cluster, &holders[..3]);
    for ((_, disk), (_, source)) in disks.iter_mut().zip(&sources) {
        let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
        entry.merge_salvaged_versions(source.entries[&key_id].versions.clone());
    }
    restore_disks(&mut cluster, &disks);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// P5: the higher version is the later one.
#[test]
fn restore_of_an_earlier_refresh_causes_no_dealing() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    refresh_and_settle(&mut cluster, key_id);
    let backups = take_backups(&cluster, &holders[..2]);
    let current = refresh_and_settle(&mut cluster, key_id);
    restore_disks(&mut cluster, &backups);
    assert!(!is_replaced(&mut cluster, &current));
}

/// P5: the other holders have run since they confirmed the salvaged version.
#[test]
fn salvage_of_the_current_version_causes_no_dealing() {
    let (mut cluster, _, key_id, [holder, ..]) = start_with_key(5);
    refresh_and_settle(&mut cluster, key_id);
    let mut disk = cluster.snapshot_disk(holder);
    let current = refresh_and_settle(&mut cluster, key_id);
    let source = cluster.get_stored_entry(holder, key_id).unwrap().versions.clone();
    Arc::make_mut(disk.entries.get_mut(&key_id).unwrap()).merge_salvaged_versions(source);
    cluster.restore_disk(holder, &disk);
    assert!(!is_replaced(&mut cluster, &current));
}

/// Moves a key to another cell, retires its layout, pauses the moves, and restores its 10 holders.
fn restore_key_to_retired_layout() -> (Cluster, KeyId) {
    let options = ClusterOptions { node_count: 12, cell_count: 2, ..Default::default() };
    let mut cluster = Cluster::start(options);
    let key = cluster.create_key(Scheme::Ed25519).record;
    let mut backups = take_backups(&cluster, &cluster.list_nodes());
    swap_cells(&mut cluster);
    cluster.wait_until("nothing blocks the retirement", can_retire);
    cluster.retire_old_layouts();
    set_move_rate(&mut cluster, 1, 0);
    cluster.run_for(SECOND);
    let holders = [key.holders, cluster.get_holders(key.key_id)].concat();
    backups.retain(|(node_id, _)| holders.contains(node_id));
    restore_disks(&mut cluster, &backups);
    (cluster, key.key_id)
}

/// Returns the keys of both cells, or `None` if a page fails.
fn list_key_ids(cluster: &mut Cluster) -> Option<Vec<KeyId>> {
    let (mut key_ids, mut next_cursor) = (Vec::new(), Some(Default::default()));
    while let Some(cursor) = next_cursor {
        let request =
            cluster.create_request(Operation::ListKeys { namespace: None, cursor, limit: 10 });
        let Ok(Response::KeyPage(page)) = cluster.execute_request(NodeId(1), request) else {
            return None;
        };
        key_ids.extend(page.keys.iter().map(|key| key.record.key_id));
        next_cursor = page.next_cursor;
    }
    Some(key_ids)
}

/// S7: only nodes of another cell have the key.
#[test]
fn listing_has_a_key_that_was_restored_to_a_retired_layout() {
    let (mut cluster, key_id) = restore_key_to_retired_layout();
    cluster.run_for(10 * SECOND);
    assert_eq!(list_key_ids(&mut cluster), Some(vec![key_id]));
    set_move_rate(&mut cluster, 2, 50);
    cluster.wait_until("the key has converged", |cluster| has_converged(cluster, key_id));
}

/// The key moves away and back. Its 5 holders are then restored to the time before the moves.
#[test]
fn restored_former_holder_erases_the_only_share_of_a_higher_version() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    let mut backups = take_backups(&cluster, &holders);
    cluster.change_layout(&[], &holders[..1]);
    cluster.run_for(20 * SECOND);
    let mut added = cluster.get_holders(key_id).to_vec();
    added.retain(|holder| !holders.contains(holder));
    backups.extend(take_backups(&cluster, &added));
    cluster.change_layout(&holders[..1], &[]);
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_holders(key_id) == holders && has_converged(&cluster, key_id));
    cluster.retire_old_layouts();
    restore_disks(&mut cluster, &backups);
    cluster.submit_changes(NodeId(1), &cluster.list_changes());
    cluster.run_for(120 * SECOND);
    assert!(has_converged(&cluster, key_id), "a former holder keeps a share");
}

/// Restores the last holder to an earlier refresh, after the replacement of `replaced_count` others
/// and a restart of all. If `is_rebuilt`, it has repaired that refresh. Returns whether a dealing follows.
fn deals_after_restore(replaced_count: usize, is_rebuilt: bool) -> bool {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let replace_nodes = |cluster: &mut Cluster, node_ids: &[NodeId]| {
        for node_id in node_ids {
            cluster.replace_node(*node_id);
            cluster.run_for(5 * SECOND);
        }
    };
    refresh_and_settle(&mut cluster, key_id);
    replace_nodes(&mut cluster, &holders[4..4 + usize::from(is_rebuilt)]);
    let backups = take_backups(&cluster, &holders[4..]);
    let current = refresh_and_settle(&mut cluster, key_id);
    replace_nodes(&mut cluster, &holders[..replaced_count]);
    restore_disks(&mut cluster, &backups);
    is_replaced(&mut cluster, &current)
}

/// P5
#[test]
fn restore_beside_replacements_causes_no_dealing() {
    for (replaced_count, is_rebuilt) in [(2, false), (3, false), (4, false), (0, true), (4, true)] {
        assert!(!deals_after_restore(replaced_count, is_rebuilt), "{replaced_count} {is_rebuilt}");
    }
}

/// V7: the only holder with the refresh has repaired it.
#[test]
fn refresh_on_a_replacement_outlasts_settled_backups() {
    let (mut cluster, _, key_id, holders) = start_with_key(5);
    let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
    cluster.replace_node(holders[4]);
    cluster.run_for(5 * SECOND);
    restore_disks(&mut cluster, &backups[..4]);
    assert!(is_replaced(&mut cluster, &outdated));
}

/// The limit of K3: no disk shows that the refresh has happened.
#[test]
fn restore_of_a_whole_cell_of_five_undoes_a_refresh() {
    let (mut cluster, _, key_id, _) = start_with_key(5);
    let (backups, outdated) = refresh_after_rollback(&mut cluster, key_id);
    restore_disks(&mut cluster, &backups);
    assert!(!is_replaced(&mut cluster, &outdated));
}

/// S7: 5 of the 6 nodes of each cell are restored, and the former holders are slow.
#[test]
fn restored_majorities_omit_no_key_of_a_retired_layout() {
    let (mut cluster, key_id) = restore_key_to_retired_layout();
    // Decides the race between the starts of the two cells.
    drop_messages(&mut cluster, |sender, recipient, message| {
        (sender.0 <= 6) != (recipient.0 <= 6) && matches!(message, Message::Reconcile(_))
    });
    for attempt in 0..400 {
        cluster.run_for(SECOND / 20);
        let key_ids = list_key_ids(&mut cluster);
        assert!(key_ids.is_none_or(|key_ids| key_ids == [key_id]), "attempt {attempt}");
    }
    cluster.clear_frame_hook();
    cluster.run_for(10 * SECOND);
    assert_eq!(list_key_ids(&mut cluster), Some(vec![key_id]));
}

/// S7: the page is complete, and in its grace period, when the third outdated node answers.
#[test]
fn listing_waits_for_distant_former_holders_after_a_late_outdated_scan() {
    let (mut cluster, key_id) = restore_key_to_retired_layout();
    cluster.run_for(20 * SECOND);
    cluster.set_frame_hook(|sender, _, frame| {
        let Message::List(
            ListMessage::ScanResponse { listing_id, scan, may_be_restored }
            | ListMessage::OutdatedScanResponse { listing_id, scan, may_be_restored },
        ) = &mut frame.message
        else {
            return Verdict::Deliver;
        };
        let (listing_id, scan, may_be_restored) = (*listing_id, scan.take(), *may_be_restored);
        frame.message = Message::List(match sender.0 {
            4..=6 => ListMessage::OutdatedScanResponse { listing_id, scan, may_be_restored },
            _ => ListMessage::ScanResponse { listing_id, scan, may_be_restored },
        });
        match sender.0 {
            ..=4 => Verdict::Deliver,
            5..=6 => Verdict::Delay(SECOND / 50),
            _ => Verdict::Delay(SECOND / 10),
        }
    });
    assert_eq!(list_key_ids(&mut cluster), Some(vec![key_id]));
}

/// S7: the first start has stored the retirement, so the second sees no sign of the restore.
#[test]
#[should_panic(expected = "known issue: a second restart hides the restore from a listing")]
fn restored_majorities_omit_no_key_of_a_retired_layout_after_a_second_restart() {
    let (mut cluster, key_id) = restore_key_to_retired_layout();
    drop_messages(&mut cluster, |sender, recipient, message| {
        (sender.0 <= 6) != (recipient.0 <= 6) && matches!(message, Message::Reconcile(_))
    });
    cluster.run_for(5 * SECOND);
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(10 * SECOND);
    let key_ids = list_key_ids(&mut cluster);
    cluster.clear_frame_hook();
    cluster.run_for(10 * SECOND);
    assert_eq!(list_key_ids(&mut cluster), Some(vec![key_id]));
    assert!(
        key_ids.is_none_or(|key_ids| key_ids == [key_id]),
        "known issue: a second restart hides the restore from a listing"
    );
}

/// K6, L2: the only version with 3 shares is unsettled in a retired layout.
#[test]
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
            .all(|holder| list_versions(cluster, *holder, key_id).contains(&(2, Committed)))
    });
    // The new holder comes first, so that `backups` has only 2 shares of the settled version.
    holders.sort_by_key(|holder| first_holders.contains(holder));
    let [restored @ .., _, drained] = holders;
    let backups = take_backups(&cluster, &restored);
    cluster.clear_frame_hook();
    finish_move(&mut cluster);
    cluster.change_layout(&[], &[drained]);
    finish_move(&mut cluster);
    assert!(restored.iter().all(|node_id| cluster.get_holders(key_id).contains(node_id)));

    restore_disks(&mut cluster, &backups);
    assert!(cluster.run_until(150 * SECOND, |cluster| has_converged(cluster, key_id)));
    cluster.sign_with_key(restored[0], &key).unwrap();
}
