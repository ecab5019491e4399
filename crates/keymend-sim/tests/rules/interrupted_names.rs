//! I4, L2, V3: an interrupted creation neither blocks its name nor gives it a second key.

use std::collections::BTreeSet;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, RequestError};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::Stage::{self, Committed, Prepared};
use keymend_protocol::key::{CertifiedRecord, KeyEntry};
use keymend_protocol::message::Message;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::mixed_backups::take_backups;
use crate::names::{build_creation, build_read, execute_operation};
use crate::seed_reuse::list_settled_keys;
use crate::support::*;

const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

/// Starts a named creation whose certificate of `stage` only `recipients` receive, and returns its key.
fn interrupt_creation(cluster: &mut Cluster, stage: Stage, recipients: &'static [NodeId]) -> KeyId {
    drop_messages(cluster, move |_, recipient, message| {
        !recipients.contains(&recipient)
            && matches!(get_step(message), Some(Step::Store(stored)) if stored.get_stage() == stage)
    });
    let request = cluster.create_request(build_creation(Scheme::Ed25519));
    let seed = request.get_placement_seed().unwrap();
    cluster.send_request(recipients[0], request);
    cluster.run_for(SECOND / 10);
    let mut key_ids = cluster.get_disk(recipients[0]).entries.keys();
    *key_ids.find(|key_id| key_id.get_seed() == seed).unwrap()
}

/// Restarts all nodes, after those in `lacking` have lost their entries of `key_id`.
fn restart_without_key(cluster: &mut Cluster, lacking: &[NodeId], key_id: KeyId) {
    NODES.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    cluster.clear_frame_hook();
    lacking.iter().for_each(|node_id| cluster.corrupt_entry(*node_id, key_id));
    NODES.into_iter().for_each(|node_id| cluster.restart_node(node_id));
    cluster.run_for(10 * SECOND);
}

/// Repeats the creation through `entry_node` after retryable errors, at most 4 times.
fn create_name(cluster: &mut Cluster, entry_node: NodeId) -> Result<CertifiedRecord, RequestError> {
    let mut result = execute_operation(cluster, entry_node, build_creation(Scheme::Ed25519));
    for _ in 0..4 {
        if result.as_ref().is_err_and(|error| error.code.is_retryable()) {
            cluster.run_for(SECOND / 10);
            result = execute_operation(cluster, entry_node, build_creation(Scheme::Ed25519));
        }
    }
    result
}

fn assert_shares_are_kept(cluster: &mut Cluster, key_id: KeyId) {
    for entry_node in NODES {
        let read = execute_operation(cluster, entry_node, build_read());
        assert_ne!(get_error_code(read), Some(ErrorCode::KeyNotFound));
        create_name(cluster, entry_node).unwrap_err();
    }
    for holder in &NODES[3..] {
        assert_eq!(list_versions(cluster, *holder, key_id), [(1, Committed)]);
    }
}

#[test]
fn prepared_creation_waits_for_holders_that_restart_late() {
    for adds_node in [false, true] {
        let mut cluster = Cluster::with_node_count(5);
        let key_id = interrupt_creation(&mut cluster, Committed, &NODES[3..]);
        NODES.into_iter().for_each(|node_id| cluster.crash_node(node_id));
        cluster.clear_frame_hook();
        NODES[..3].iter().for_each(|node_id| cluster.restart_node(*node_id));
        while adds_node && cluster.get_holders(key_id) == NODES {
            let added = cluster.add_node();
            cluster.change_layout(&[added], &[]);
        }
        cluster.run_for(200 * SECOND);
        assert_eq!(list_versions(&cluster, NODES[0], key_id), [(1, Prepared)]);
        NODES[3..].iter().for_each(|node_id| cluster.restart_node(*node_id));
        cluster.run_for(10 * SECOND);
        assert_eq!(create_name(&mut cluster, NODES[0]).unwrap().record.key_id, key_id);
    }
}

/// Releases up to 0.2.0-alpha.2 left this state after such a restart.
#[test]
fn abandoned_creation_frees_its_name() {
    for entry_node in [NODES[0], NODES[4]] {
        let mut cluster = Cluster::with_node_count(5);
        let abandoned_id = interrupt_creation(&mut cluster, Committed, &NODES[3..]);
        restart_without_key(&mut cluster, &NODES[..3], abandoned_id);
        assert_eq!(get_key_state(&cluster, NODES[4], abandoned_id), KeyState::Abandoned);
        let read = execute_operation(&mut cluster, entry_node, build_read());
        assert_eq!(get_error_code(read), Some(ErrorCode::KeyNotFound));
        let key = create_name(&mut cluster, entry_node).unwrap();
        cluster.run_for(30 * SECOND);
        for node_id in NODES {
            let read = execute_operation(&mut cluster, node_id, build_read()).unwrap();
            assert_eq!(read.record, key.record);
            let mut entries = cluster.snapshot_disk(node_id).entries;
            entries.retain(|_, entry| !entry.versions.is_empty() || entry.successor.is_some());
            assert_eq!(Vec::from_iter(entries.keys()), [&key.record.key_id]);
            assert_eq!(get_recovery(&cluster, node_id).abandoned, 0);
        }
    }
}

/// A blank holder refuses the retry, so 2 holders drop their shares before the certificate arrives.
/// Both have repaired other keys since they started.
#[test]
fn creation_that_its_retry_has_abandoned_frees_its_name() {
    let mut cluster = Cluster::with_node_count(5);
    cluster.create_key(Scheme::Ed25519);
    replace_nodes_in_turn(&mut cluster);
    let key_id = interrupt_creation(&mut cluster, Committed, &NODES[3..]);
    cluster.replace_node(NODES[2]);
    cluster.run_for(SECOND / 2);
    for entry_node in &NODES[..2] {
        execute_operation(&mut cluster, *entry_node, build_creation(Scheme::Ed25519)).unwrap_err();
    }
    cluster.run_for(SECOND / 10);
    cluster.clear_frame_hook();
    cluster.run_for(30 * SECOND);
    assert_eq!(get_key_state(&cluster, NODES[4], key_id), KeyState::Abandoned);
    let key = create_name(&mut cluster, NODES[0]).unwrap();
    cluster.sign_with_key(NODES[0], &key).unwrap();
}

/// The client repeats its request during the faults, which include up to 2 lost disks.
#[test]
fn name_is_usable_after_retries_during_random_faults() {
    for seed in 0..40 {
        let mut cluster =
            Cluster::start(ClusterOptions { seed, node_count: 5, ..Default::default() });
        cluster.create_key(Scheme::Ed25519);
        if seed % 2 == 0 {
            replace_nodes_in_turn(&mut cluster);
        }
        let mut lost_disk_count = 0;
        for _ in 0..20 {
            let [entry_node, target] = [(); 2].map(|()| *NODES.choose(cluster.get_rng()).unwrap());
            if cluster.is_running(entry_node) {
                let request = cluster.create_request(build_creation(Scheme::Ed25519));
                cluster.send_request(entry_node, request);
            }
            let max_delay_ms = *[3, 10, 10, 10, 30, 500, 90_000].choose(cluster.get_rng()).unwrap();
            let delay = cluster.get_rng().random_range(SECOND / 1000..SECOND * max_delay_ms / 1000);
            cluster.run_for(delay);
            match cluster.get_rng().random_range(0..8) {
                0 => cluster.cut_power(target),
                1 => cluster.block_direction(entry_node, target),
                2 => cluster.heal_partitions(),
                3 if lost_disk_count < 2 => {
                    lost_disk_count += 1;
                    cluster.destroy_node(target);
                    cluster.replace_node(target);
                }
                _ => cluster.restart_node(target),
            }
        }
        cluster.heal_partitions();
        for node_id in NODES {
            if !cluster.is_running(node_id) {
                cluster.restart_node(node_id);
            }
        }
        cluster.run_for(30 * SECOND);
        let result = create_name(&mut cluster, NODES[0]);
        let key = result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(list_settled_keys(&cluster).len(), 2, "seed {seed}");
        cluster.sign_with_key(NODES[1], &key).unwrap();
    }
}

fn replace_nodes_in_turn(cluster: &mut Cluster) {
    for node_id in NODES {
        cluster.destroy_node(node_id);
        cluster.replace_node(node_id);
        cluster.wait_until_ready();
    }
}

/// Three shares of the first creation return, as if 2 corrupt holders had delayed a contribution.
#[test]
fn released_creation_does_not_settle_beside_the_key_of_its_name() {
    let mut cluster = Cluster::with_node_count(5);
    let abandoned_id = interrupt_creation(&mut cluster, Committed, &NODES[2..]);
    let backups = NODES.map(|node_id| cluster.snapshot_disk(node_id));
    restart_without_key(&mut cluster, &NODES[..3], abandoned_id);
    let key = create_name(&mut cluster, NODES[0]).unwrap();
    cluster.wait_until_settled(&key);
    for (node_id, backup) in NODES.into_iter().zip(backups).skip(2) {
        let mut disk = cluster.snapshot_disk(node_id);
        disk.entries.extend(backup.entries);
        cluster.restore_disk(node_id, &disk);
    }
    cluster.run_for(60 * SECOND);
    assert_eq!(list_settled_keys(&cluster), BTreeSet::from([key.record.key_id]));
    assert_eq!(list_versions(&cluster, NODES[0], abandoned_id), []);
}

/// In this test and the next two, the 3 holders that had the settle certificate lose the key.
#[test]
fn confirmed_key_keeps_its_name_after_three_replacements() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = confirm_creation_of_earlier_release(&mut cluster);
    NODES[..3].iter().for_each(|node_id| cluster.destroy_node(*node_id));
    NODES[..3].iter().for_each(|node_id| cluster.replace_node(*node_id));
    cluster.run_for(SECOND);
    restart_without_key(&mut cluster, &[], key_id);
    assert_shares_are_kept(&mut cluster, key_id);
    let error = create_name(&mut cluster, NODES[4]).unwrap_err();
    assert_eq!(error.code, ErrorCode::CreationConflict);
}

#[test]
fn confirmed_key_keeps_its_name_while_its_holders_lack_other_keys() {
    let mut cluster = Cluster::with_node_count(5);
    let other_id = cluster.create_key(Scheme::Ed25519).record.key_id;
    let key_id = confirm_creation_of_earlier_release(&mut cluster);
    NODES[..3].iter().for_each(|node_id| cluster.corrupt_entry(*node_id, other_id));
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    assert_shares_are_kept(&mut cluster, key_id);
}

#[test]
fn holder_keeps_a_creation_that_it_has_confirmed() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = interrupt_creation(&mut cluster, Stage::Settled, &NODES[..3]);
    for node_id in &NODES[..3] {
        cluster.crash_node(*node_id);
        cluster.corrupt_entry(*node_id, key_id);
    }
    cluster.clear_frame_hook();
    NODES[..3].iter().for_each(|node_id| cluster.restart_node(*node_id));
    cluster.run_for(10 * SECOND);
    for entry_node in NODES {
        create_name(&mut cluster, entry_node).unwrap_err();
    }
    assert_eq!(list_versions(&cluster, NODES[4], key_id), [(1, Committed)]);
}

#[test]
fn confirmed_key_keeps_its_name_after_replacements_and_restores() {
    for replaced_count in [1, 2] {
        let mut cluster = Cluster::with_node_count(5);
        let key_id = confirm_creation_of_earlier_release(&mut cluster);
        NODES[..replaced_count].iter().for_each(|node_id| cluster.replace_node(*node_id));
        restart_without_key(&mut cluster, &NODES[replaced_count..3], key_id);
        cluster.submit_changes(NODES[4], &cluster.list_changes());
        cluster.run_for(10 * SECOND);
        assert_eq!(get_key_state(&cluster, NODES[4], key_id), KeyState::Abandoned);
        assert_shares_are_kept(&mut cluster, key_id);
    }
}

/// D1: the damaged record can be the third share.
#[test]
fn confirmed_key_keeps_its_name_while_a_holder_retains_damage() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = confirm_creation_of_earlier_release(&mut cluster);
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    cluster.with_node(NODES[2], |node| node.set_possible_damage(true));
    cluster.run_for(21 * SECOND);
    assert_shares_are_kept(&mut cluster, key_id);
}

/// The other 2 holders have restarted, so only their disks show that the key can have settled.
#[test]
fn confirmed_key_keeps_its_name_after_three_restores() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = interrupt_creation(&mut cluster, Stage::Settled, &NODES[..3]);
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    assert_shares_are_kept(&mut cluster, key_id);
    for entry_node in NODES {
        let error = create_name(&mut cluster, entry_node).unwrap_err();
        assert_eq!(error.code, ErrorCode::CreationConflict);
    }
}

/// Confirms a named key whose last 2 holders miss its settle certificate, and stops all nodes.
/// Those 2 have the entries of release 0.2.0-alpha.2, which do not record a confirmation.
fn confirm_creation_of_earlier_release(cluster: &mut Cluster) -> KeyId {
    let key_id = interrupt_creation(cluster, Stage::Settled, &NODES[..3]);
    for node_id in &NODES[3..] {
        let mut disk = cluster.snapshot_disk(*node_id);
        let mut entry = KeyEntry::default();
        entry.versions.clone_from(&disk.entries[&key_id].versions);
        disk.entries.insert(key_id, entry.into());
        cluster.restore_disk(*node_id, &disk);
    }
    NODES.into_iter().for_each(|node_id| cluster.crash_node(node_id));
    key_id
}

/// V1: the disks have the same content as in `abandoned_creation_frees_its_name`.
#[test]
fn released_shares_return_with_a_salvaged_third_share() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = confirm_creation_of_earlier_release(&mut cluster);
    let salvaged = cluster.get_disk(NODES[0]).entries[&key_id].clone();
    let key = salvaged.get_settled().unwrap().to_certified().unwrap();
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    create_name(&mut cluster, NODES[0]).unwrap();
    restart_without_key(&mut cluster, &[], key_id);
    let mut disk = cluster.snapshot_disk(NODES[0]);
    disk.entries.insert(key_id, salvaged);
    cluster.restore_disk(NODES[0], &disk);
    cluster.wait_until_settled(&key);
    cluster.sign_with_key(NODES[4], &key).unwrap();
    let error = create_name(&mut cluster, NODES[0]).unwrap_err();
    assert_eq!(error.code, ErrorCode::CreationConflict);
}

/// V5
#[test]
fn destruction_erases_released_shares() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = interrupt_creation(&mut cluster, Committed, &NODES[3..]);
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    create_name(&mut cluster, NODES[0]).unwrap();
    let count_entries = |cluster: &Cluster| {
        NODES.into_iter().filter_map(|node_id| cluster.get_stored_entry(node_id, key_id)).count()
    };
    assert_eq!(count_entries(&cluster), 2);
    for status in [KeyStatus::PendingDestruction { not_before_ms: 0 }, KeyStatus::Destroyed] {
        let record = cluster.get_cluster_state().propose_key_status(key_id, status);
        cluster.publish_records(vec![record]);
    }
    cluster.wait_until("the shares are erased", |cluster| count_entries(cluster) == 0);
}

/// A limit of the data of 0.2.0-alpha.2, which did not store that a holder had confirmed a creation.
#[test]
fn three_restores_free_the_name_of_a_creation_of_an_earlier_release() {
    let mut cluster = Cluster::with_node_count(5);
    let key_id = confirm_creation_of_earlier_release(&mut cluster);
    restart_without_key(&mut cluster, &NODES[..3], key_id);
    assert_ne!(create_name(&mut cluster, NODES[0]).unwrap().record.key_id, key_id);
}

/// The limit of K3: no disk is left that knows the name.
#[test]
fn name_is_free_after_a_cell_of_five_loses_all_disks() {
    let mut cluster = Cluster::with_node_count(5);
    create_name(&mut cluster, NODES[0]).unwrap();
    NODES.into_iter().for_each(|node_id| cluster.destroy_node(node_id));
    NODES.into_iter().for_each(|node_id| cluster.replace_node(node_id));
    cluster.wait_until_ready();
    assert!(create_name(&mut cluster, NODES[0]).is_ok());
}

/// A limit of I4. Both runs leave the same entries and no row, and in one of them a client has the key.
#[test]
fn creation_keeps_its_name_after_three_replacements_whether_or_not_it_was_confirmed() {
    for (node_count, is_confirmed) in [(5, false), (5, true), (12, false), (12, true)] {
        let mut cluster = Cluster::with_node_count(node_count);
        cluster.run_for(5 * SECOND);
        let request = cluster.create_request(build_creation(Scheme::Ed25519));
        let seed = request.get_placement_seed().unwrap();
        let holders @ [replaced @ .., first, second] =
            cluster.get_holders(KeyId::new(seed, [0; 24]));
        drop_messages(&mut cluster, move |_, recipient, message| {
            replaced.contains(&recipient) && matches!(get_step(message), Some(Step::Store(_)))
        });
        cluster.send_request(first, request);
        cluster.run_for(SECOND / 10);
        let key_id = *cluster.get_disk(first).entries.keys().next().unwrap();
        let backups = take_backups(&cluster, &[first, second]);
        if is_confirmed {
            // The disks are lost before the holders' announcements arrive.
            drop_messages(&mut cluster, |_, _, message| matches!(message, Message::Catalog(_)));
            assert_eq!(create_name(&mut cluster, first).unwrap().record.key_id, key_id);
        }
        holders.iter().for_each(|node_id| cluster.crash_node(*node_id));
        cluster.clear_frame_hook();
        replaced.iter().for_each(|node_id| cluster.destroy_node(*node_id));
        backups.iter().for_each(|(node_id, disk)| cluster.restore_disk(*node_id, disk));
        replaced.iter().for_each(|node_id| cluster.replace_node(*node_id));
        cluster.run_for(30 * SECOND);
        assert!(cluster.list_nodes().into_iter().all(|id| cluster.find_row(id, key_id).is_none()));
        let code = get_error_code(create_name(&mut cluster, replaced[0]));
        assert_eq!(code, Some(ErrorCode::CreationConflict), "node_count {node_count}");
        for survivor in [first, second] {
            assert_eq!(list_versions(&cluster, survivor, key_id), [(1, Committed)]);
        }
    }
}
