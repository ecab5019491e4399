//! R10: a holder counts toward a key's redundancy only if it could sign with the current version now.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{InspectFilter, Operation, Response};
use keymend_protocol::cluster::{MoveRate, Record};
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

/// Returns the sum of the running nodes' counts.
fn sum_holder_counts(cluster: &Cluster) -> [usize; 6] {
    let node_ids = cluster.list_running_nodes().into_iter();
    let counts: Vec<_> = node_ids
        .map(|node_id| cluster.get_node(node_id).get_status().keys.by_holder_count)
        .collect();
    std::array::from_fn(|holder_count| counts.iter().map(|counts| counts[holder_count]).sum())
}

/// Returns the keys that any running node lists for `filter`.
fn inspect_keys(cluster: &mut Cluster, filter: &InspectFilter) -> BTreeSet<KeyId> {
    let mut key_ids = BTreeSet::new();
    for node_id in cluster.list_running_nodes() {
        let (filter, cursor) = (filter.clone(), Default::default());
        let operation = Operation::InspectKeys { filter, cursor, limit: 1000, salt: None };
        let request = cluster.create_request(operation);
        let Ok(Response::Inspection(page)) = cluster.execute_request(node_id, request) else {
            panic!("node_id {node_id} refused the inspection");
        };
        key_ids.extend(page.keys.iter().map(|key| key.key_id));
    }
    key_ids
}

fn count_keys_at_risk(cluster: &mut Cluster, node_ids: &[NodeId]) -> usize {
    inspect_keys(cluster, &InspectFilter::AtRiskWithout(node_ids.to_vec())).len()
}

fn count_keys_with_few_shares(cluster: &mut Cluster, node_ids: &[NodeId]) -> usize {
    inspect_keys(cluster, &InspectFilter::FewSharesWithout(node_ids.to_vec())).len()
}

fn start_with_keys(options: ClusterOptions, key_count: usize) -> Cluster {
    let mut cluster = Cluster::start(options);
    (0..key_count).for_each(|_| drop(cluster.create_key(Scheme::Ed25519)));
    cluster.run_for(5 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 0, key_count]);
    cluster
}

#[test]
fn holder_with_an_obsolete_version_does_not_count() {
    let (mut cluster, _, key_id, [stale, first, second, ..]) = start_with_key(5);
    let backup = cluster.snapshot_disk(stale);
    refresh_and_settle(&mut cluster, key_id);
    cluster.restore_disk(stale, &backup);
    cluster.set_disk_full(stale, true);
    cluster.run_for(30 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 1, 0]);
    assert_eq!(count_keys_at_risk(&mut cluster, &[first, second]), 1);
    assert_eq!(count_keys_at_risk(&mut cluster, &[first, stale]), 0);
    assert_eq!(count_keys_with_few_shares(&mut cluster, &[first, second]), 1);

    cluster.set_disk_full(stale, false);
    cluster.run_for(5 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 0, 1]);
}

#[test]
fn holder_that_cannot_sign_counts_only_as_a_share() {
    let (mut cluster, _, _, holders) = start_with_key(5);
    cluster.with_node(holders[0], |node| node.set_audit_available(false));
    cluster.run_for(4 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 1, 0]);
    assert_eq!(count_keys_at_risk(&mut cluster, &holders[3..]), 1);
    assert_eq!(count_keys_with_few_shares(&mut cluster, &holders[3..]), 0);

    cluster.set_clock_skew(holders[1], 45_000);
    cluster.run_for(4 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 1, 0, 0]);

    for holder in holders {
        cluster.with_node(holder, |node| node.set_audit_available(false));
    }
    cluster.run_for(4 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [1, 0, 0, 0, 0, 0]);
}

#[test]
fn move_puts_no_key_at_risk() {
    const KEY_COUNT: usize = 300;
    let link_delay = Duration::from_millis(5);
    let options = ClusterOptions {
        node_count: 9,
        link_delay,
        disk_step_time: link_delay * 4,
        ..ClusterOptions::default()
    };
    let mut cluster = start_with_keys(options, KEY_COUNT);
    cluster.publish_records(vec![Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 3 })]);
    let added = [(); 6].map(|()| cluster.add_node());
    cluster.run_for(3 * SECOND);
    // The drained node keeps each version for a while after the other holders have erased it.
    cluster.set_disk_step_time(NodeId(1), SECOND / 2);
    cluster.change_layout(&added, &[NodeId(1)]);
    let mut sample_count = 0;
    while cluster.get_node(NodeId(1)).get_status().keys.held > 0 {
        cluster.run_for(Duration::from_millis(70));
        let counts = sum_holder_counts(&cluster);
        assert_eq!(counts[..5], [0; 5], "at {:?}", cluster.get_time());
        // The old and the new holders learn of a settlement a few round trips apart.
        assert!(counts[5].abs_diff(KEY_COUNT) <= cluster.list_nodes().len(), "{counts:?}");
        assert_eq!(count_keys_at_risk(&mut cluster, &[NodeId(2), NodeId(3)]), 0);
        sample_count += 1;
    }
    assert!(sample_count > 20, "sample_count {sample_count}");
    cluster.run_for(30 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 0, KEY_COUNT]);
}

/// The other holders no longer list the key to the drained one, which has not learned of the move.
#[test]
fn uninformed_former_holder_reports_no_risk() {
    let (mut cluster, _, key_id, holders @ [drained, ..]) = start_with_key(7);
    drop_messages(&mut cluster, move |_, recipient, message| {
        recipient == drained && matches!(message, Message::Reconcile(ReconcileMessage::View(_)))
    });
    cluster.change_layout(&[], &[drained]);
    cluster.run_for(15 * SECOND);
    assert_ne!(
        list_versions(&cluster, drained, key_id),
        list_versions(&cluster, holders[1], key_id)
    );
    assert!(!list_versions(&cluster, drained, key_id).is_empty());
    assert_eq!(sum_holder_counts(&cluster)[..5], [0; 5]);
    assert_eq!(count_keys_at_risk(&mut cluster, &holders[1..3]), 0);
}

#[test]
fn counts_add_up_during_and_after_a_recovery() {
    const KEY_COUNT: usize = 100;
    let options = ClusterOptions { max_repair_rate: Some(10), ..ClusterOptions::default() };
    let mut cluster = start_with_keys(options, KEY_COUNT);
    cluster.replace_node(NodeId(1));
    cluster.run_for(2 * SECOND);
    assert!(sum_holder_counts(&cluster)[4] > KEY_COUNT / 2);
    let mut wrong_totals = Vec::new();
    for _ in 0..200 {
        cluster.run_for(SECOND / 10);
        let counts = sum_holder_counts(&cluster);
        let repaired_count = cluster.get_node(NodeId(1)).get_status().keys.held;
        assert!(
            counts[..4] == [0; 4] && (counts[5] <= repaired_count || repaired_count == KEY_COUNT)
        );
        wrong_totals.extend(Some(counts[4] + counts[5]).filter(|total| *total != KEY_COUNT));
    }
    // One sample can fall between two nodes' passes over their keys.
    assert!(wrong_totals.len() <= 1, "{wrong_totals:?}");
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 0, KEY_COUNT]);
}

#[test]
fn blank_replacement_never_counts_before_its_repair() {
    let (mut cluster, _, _, [blank, first, second, ..]) = start_with_key(5);
    drop_messages(&mut cluster, move |sender, _, message| {
        sender == blank && matches!(message, Message::Reconcile(_))
    });
    cluster.replace_node(blank);
    cluster.run_for(5 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 1, 0]);
    assert_eq!(count_keys_with_few_shares(&mut cluster, &[first, second]), 1);
}

#[test]
fn unrecoverable_key_counts_with_its_surviving_holders() {
    let (mut cluster, _, _, holders) = start_with_key(5);
    holders[..3].iter().for_each(|holder| cluster.destroy_node(*holder));
    holders[..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.run_for(10 * SECOND);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 1, 0, 0, 0]);
    holders[3..].iter().for_each(|holder| cluster.crash_node(*holder));
    assert_eq!(count_keys_with_few_shares(&mut cluster, &holders[3..4]), 1);
}

/// The job that counts all keys takes seconds here, and entries change meanwhile.
#[test]
fn keys_that_are_created_during_a_count_are_counted_once() {
    let mut cluster = start_with_keys(ClusterOptions::default(), 3);
    cluster.set_job_time(NodeId(1), 2 * SECOND);
    cluster.with_node(NodeId(5), |node| node.set_audit_available(false));
    cluster.run_for(SECOND / 50);
    cluster.set_job_time(NodeId(1), Duration::ZERO);
    cluster.with_node(NodeId(5), |node| node.set_audit_available(true));
    cluster.create_key(Scheme::Ed25519);
    cluster.wait_until("the count has finished", |cluster| sum_holder_counts(cluster)[4] > 0);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 4, 0]);
    cluster.run_for(SECOND / 10);
    assert_eq!(sum_holder_counts(&cluster), [0, 0, 0, 0, 0, 4]);
}
