//! P6: a full queue or window delays work, and never stops it for good.

use std::sync::Arc;

use keymend_crypto::Scheme;
use keymend_protocol::api::KeyState;
use keymend_protocol::api::Operation;
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::{HeldVersion, Stage};
use keymend_protocol::message::Message;
use keymend_protocol::repair::RepairMessage;
use keymend_protocol::settle::Step;
use keymend_protocol::{KeyId, Limits, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

fn start_with_keys(limits: Limits, key_count: usize) -> (Cluster, Vec<KeyId>) {
    let mut cluster = Cluster::start(ClusterOptions { limits, ..ClusterOptions::default() });
    let create_key = |_| cluster.create_key(Scheme::Ed25519).record.key_id;
    let mut key_ids: Vec<_> = (0..key_count).map(create_key).collect();
    key_ids.sort_unstable();
    (cluster, key_ids)
}

/// Every answer took longer than the requester's timeout, so the helpers served only abandoned requests.
#[test]
fn repairs_finish_when_the_helpers_queues_outlast_the_timeout() {
    for path in RepairPath::ALL {
        let limits = Limits { contributions_per_second: 10, ..Limits::default() };
        let (mut cluster, key_ids) = start_with_keys(limits, 12);
        let requests = record_messages(&mut cluster, move |_, _, message| {
            path.edit_message(message);
            matches!(message, Message::Repair(RepairMessage::Request { .. })).then_some(())
        });
        let requesters = [NodeId(1), NodeId(2)];
        requesters.iter().for_each(|node_id| cluster.replace_node(*node_id));
        cluster.run_for(10 * SECOND);
        for node_id in requesters {
            assert_eq!(get_recovery(&cluster, node_id).repaired, key_ids.len(), "{path:?}");
        }
        assert!(requests.borrow().len() <= 2 * 3 * requesters.len() * key_ids.len(), "{path:?}");
    }
}

/// Both keys have a committed version, and only the second one can settle.
#[test]
fn key_that_cannot_settle_does_not_keep_the_task_limit_from_other_keys() {
    let limits = Limits { local_tasks: 1, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(limits, 2);
    let is_confirmation = |message: &Message| matches!(get_step(message), Some(Step::Confirm(_)));
    drop_messages(&mut cluster, move |_, _, message| is_confirmation(message));
    for key_id in &key_ids {
        assert!(cluster.refresh_key(NodeId(1), *key_id).is_err());
    }
    let first = key_ids[0];
    drop_messages(&mut cluster, move |_, _, message| {
        is_confirmation(message) && matches!(message, Message::Settle(step) if step.key_id == first)
    });
    for node_id in cluster.list_nodes() {
        cluster.restart_node(node_id);
    }
    cluster.wait_until("the second key settles", |cluster| {
        list_versions(cluster, NodeId(1), key_ids[1]) == [(2, Stage::Settled)]
    });
    assert_eq!(get_key_state(&cluster, NodeId(1), first), KeyState::Recovered);
}

/// Both keys have a prepared version, become due in the same ticks, and cannot settle.
#[test]
fn stalled_keys_take_turns() {
    let limits = Limits { stalled_keys_per_tick: 1, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(limits, 2);
    let first = key_ids[0];
    let is_vote =
        |message: &Message| matches!(message, Message::Deal(DealMessage::Prepared { .. }));
    drop_messages(&mut cluster, move |_, _, message| {
        is_vote(message) || get_step(message).is_some()
    });
    for key_id in &key_ids {
        assert!(cluster.refresh_key(NodeId(1), *key_id).is_err());
    }
    for node_id in cluster.list_nodes() {
        cluster.restart_node(node_id);
    }
    let proposed = record_messages(&mut cluster, |_, _, message| match message {
        Message::Settle(message) if matches!(message.step, Step::Prepare) => {
            let key_id = message.key_id;
            message.key_id = KeyId::MIN;
            Some(key_id)
        }
        _ => None,
    });
    cluster.run_for(40 * SECOND);
    assert!(proposed.borrow().contains(&first) && proposed.borrow().contains(&key_ids[1]));
}

/// V3, V7: each of two holders refuses every plan that omits the refresh which it alone has committed.
#[test]
fn key_converges_when_its_holders_together_have_more_refreshes_than_the_limit() {
    let limits = Limits { committed_versions_per_key: 1, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..ClusterOptions::default() });
    let key = cluster.create_key(Scheme::Ed25519);
    let (key_id, holders) = (key.record.key_id, key.record.holders);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Settle(_) | Message::Reconcile(_))
    });
    for holder in &holders[..2] {
        let request = cluster.create_request(Operation::RefreshKey(key_id));
        cluster.send_request(*holder, request);
    }
    cluster.run_for(SECOND);
    // Further dealings can evict the prepared shares at any time.
    for holder in holders {
        let mut disk = cluster.snapshot_disk(holder);
        let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
        entry.versions.retain(|held| held.certificate.is_some());
        cluster.restore_disk(holder, &disk);
    }
    let count_versions =
        |cluster: &Cluster| holders.map(|holder| list_versions(cluster, holder, key_id).len());
    assert_eq!(count_versions(&cluster), [2, 2, 1, 1, 1]);
    cluster.clear_frame_hook();
    cluster.wait_until("one version remains", |cluster| count_versions(cluster) == [1; 5]);
}

/// V3, V7: the highest version has one share, and its holder refuses every further dealing.
#[test]
fn key_converges_through_a_lower_version_when_a_holder_is_at_the_limit() {
    assert_convergence_at_the_version_limit(None);
}

/// V7: that holder also refuses to confirm any of its versions, because it has repaired one.
#[test]
fn key_converges_when_repairs_have_taken_a_holder_to_the_limit() {
    assert_convergence_at_the_version_limit(Some(0));
}

/// V7: all holders have the highest version. One that has repaired it demands the new dealing.
#[test]
fn key_converges_when_a_holder_at_the_limit_would_confirm_what_another_has_repaired() {
    assert_convergence_at_the_version_limit(Some(1));
}

/// The holder at index 0 has 4 unsettled versions. The one at `repaired_index` has repaired a rival.
fn assert_convergence_at_the_version_limit(repaired_index: Option<usize>) {
    let limits = Limits { committed_versions_per_key: 4, ..Limits::default() };
    let (mut cluster, key_ids) = start_with_keys(limits, 1);
    let (key_id, holders) = (key_ids[0], cluster.get_holders(key_ids[0]));
    cluster.run_for(SECOND);
    let backups = holders.map(|holder| cluster.snapshot_disk(holder));
    let restore_disks = |cluster: &mut Cluster, first: &[&HeldVersion], common: &[HeldVersion]| {
        for (index, backup) in backups.iter().enumerate() {
            let mut disk = backup.clone();
            let entry = Arc::make_mut(disk.entries.get_mut(&key_id).unwrap());
            entry.versions.extend(first.iter().filter(|_| index == 0).map(|held| (*held).clone()));
            entry.versions.extend(common.get(index).cloned());
            entry.versions.sort_by_key(|held| held.id);
            entry.has_repaired_rival = repaired_index == Some(index) && !common.is_empty();
            cluster.restore_disk(holders[index], &disk);
        }
        cluster.wait_until_ready();
    };
    let wait_for_commit = |cluster: &mut Cluster, is_refresh: bool| {
        let get_highest = |cluster: &Cluster, holder| {
            cluster.get_stored_entry(holder, key_id).unwrap().versions.last().unwrap().clone()
        };
        cluster.wait_until("all holders commit a version", |cluster| {
            holders.map(|holder| get_highest(cluster, holder)).iter().all(|held| {
                held.get_stage() == Stage::Committed && held.record.is_refresh() == is_refresh
            })
        });
        holders.map(|holder| get_highest(cluster, holder))
    };
    let commit_refresh = |cluster: &mut Cluster| {
        restore_disks(cluster, &[], &[]);
        let request = cluster.create_request(Operation::RefreshKey(key_id));
        cluster.send_request(holders[0], request);
        wait_for_commit(cluster, true)[0].clone()
    };
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    let lowest = (repaired_index == Some(1)).then(|| commit_refresh(&mut cluster));
    let [first, second] = [(); 2].map(|()| commit_refresh(&mut cluster));
    restore_disks(&mut cluster, &[&second], &[]);
    let common = wait_for_commit(&mut cluster, false);
    let further = lowest.unwrap_or_else(|| commit_refresh(&mut cluster));
    assert_eq!(further.id < common[0].id, repaired_index == Some(1));
    cluster.clear_frame_hook();
    restore_disks(&mut cluster, &[&first, &second, &further], &common);
    cluster.wait_until("one version remains", |cluster| {
        holders.iter().all(|holder| {
            matches!(list_versions(cluster, *holder, key_id)[..], [(_, Stage::Settled)])
        })
    });
}
