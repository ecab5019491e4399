//! R11: a rebuild finishes on any working link, at about its speed, and signing continues on it.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::Operation;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::Message;
use keymend_protocol::settle::Step;
use keymend_protocol::sign::SignMessage;
use keymend_protocol::{AuditEvent, NodeId};
use keymend_sim::{Cluster, Verdict};

use crate::support::*;

const SLOW_NODE: NodeId = NodeId(1);
const DEADLINE: Duration = Duration::from_millis(300);

/// Returns a cluster in which [`SLOW_NODE`] holds about `share_count` keys, and those keys.
fn start_with_shares(node_count: u32, share_count: u32) -> (Cluster, Vec<CertifiedRecord>) {
    let mut cluster = Cluster::with_node_count(node_count);
    let keys = (0..share_count * node_count / 5).map(|_| cluster.create_key(Scheme::Ed25519));
    let keys = keys.filter(|key| key.record.holders.contains(&SLOW_NODE)).collect();
    (cluster, keys)
}

#[derive(Debug)]
struct Measurement {
    duration: Duration,
    byte_count: usize,
    /// Of the signing requests that [`SLOW_NODE`] received meanwhile.
    max_latency: Duration,
}

/// Waits until [`SLOW_NODE`] has repaired all of `keys`.
fn measure_repair(cluster: &mut Cluster, keys: &[CertifiedRecord]) -> Measurement {
    let (started_at, start_bytes) = (cluster.get_time(), cluster.count_received_bytes(SLOW_NODE));
    let mut handles = Vec::new();
    while get_recovery(cluster, SLOW_NODE).repaired < keys.len() {
        assert!(handles.len() < 600, "{:?}", get_recovery(cluster, SLOW_NODE));
        cluster.run_for(SECOND / 10);
        handles.push(cluster.send_sign_request(SLOW_NODE, &keys[0]));
    }
    let duration = cluster.get_time() - started_at;
    let byte_count = cluster.count_received_bytes(SLOW_NODE) - start_bytes;
    // A node that has just started refuses requests until it has merged (T3).
    let replies = handles.into_iter().map(|handle| cluster.wait_for_reply(handle));
    let latencies = replies
        .skip_while(|reply| reply.result.is_err())
        .map(|reply| reply.result.map_or(Duration::MAX, |_| reply.latency));
    Measurement { duration, byte_count, max_latency: latencies.max().unwrap_or_default() }
}

/// Compares the repair after `lose_shares` on slow links with that on an unlimited link.
fn assert_repair_at_link_speed(
    node_count: u32,
    lose_shares: impl Fn(&mut Cluster, &[CertifiedRecord]) -> Vec<CertifiedRecord>,
) {
    let (mut cluster, keys) = start_with_shares(node_count, 1200);
    let mut measure = |mbit_s| {
        cluster.set_bandwidth(SLOW_NODE, mbit_s);
        let lost_keys = lose_shares(&mut cluster, &keys);
        measure_repair(&mut cluster, &lost_keys)
    };
    let fast = measure(None);
    for mbit_s in [10, 2] {
        let slow = measure(Some(mbit_s));
        let description =
            format!("{node_count} nodes, {mbit_s} Mbit/s: {slow:?}, against {fast:?}");
        let transfer_time = Duration::from_micros(8 * slow.byte_count as u64) / mbit_s;
        assert!(2 * slow.byte_count < 3 * fast.byte_count, "{description}");
        assert!(slow.duration < transfer_time * 5 / 4 + SECOND / 5, "{description}");
        assert!(slow.max_latency < DEADLINE, "{description}");
    }
}

fn replace_disk(cluster: &mut Cluster, keys: &[CertifiedRecord]) -> Vec<CertifiedRecord> {
    cluster.replace_node(SLOW_NODE);
    keys.to_vec()
}

/// Damages 3 of 4 entries. They do not form a range, so each is repaired by itself.
fn damage_entries(cluster: &mut Cluster, keys: &[CertifiedRecord]) -> Vec<CertifiedRecord> {
    let damaged = &keys[..keys.len() * 3 / 4];
    cluster.crash_node(SLOW_NODE);
    damaged.iter().for_each(|key| cluster.corrupt_entry(SLOW_NODE, key.record.key_id));
    cluster.restart_node(SLOW_NODE);
    damaged.to_vec()
}

#[test]
fn blank_node_is_rebuilt_at_the_speed_of_its_link() {
    for node_count in [5, 12] {
        assert_repair_at_link_speed(node_count, replace_disk);
    }
}

#[test]
fn damaged_entries_are_repaired_at_the_speed_of_the_link() {
    for node_count in [5, 12] {
        assert_repair_at_link_speed(node_count, damage_entries);
    }
}

/// The answers to the fast link's window take seconds on the slow one, which exceeds every timeout.
#[test]
fn link_that_becomes_slow_causes_few_repeated_requests() {
    let [by_range, by_key] = [replace_disk, damage_entries];
    // At 2 Mbit/s, per-key repairs that time out too early repeat too few bytes to exceed the bound.
    for (lose_shares, mbit_s) in [(by_range, 2), (by_key, 2), (by_key, 1)] {
        let (mut cluster, keys) = start_with_shares(5, 3000);
        set_link_delays(&mut cluster, SECOND / 100);
        let lost_keys = lose_shares(&mut cluster, &keys);
        let fast = measure_repair(&mut cluster, &lost_keys);

        let start_bytes = cluster.count_received_bytes(SLOW_NODE);
        let count_bytes = |cluster: &Cluster| cluster.count_received_bytes(SLOW_NODE) - start_bytes;
        lose_shares(&mut cluster, &keys);
        cluster.wait_until("a third has arrived", |cluster| {
            3 * count_bytes(cluster) > fast.byte_count
        });
        cluster.set_bandwidth(SLOW_NODE, Some(mbit_s));
        let slow = measure_repair(&mut cluster, &lost_keys);
        assert!(
            4 * count_bytes(&cluster) < 5 * fast.byte_count,
            "{mbit_s} Mbit/s: {slow:?}, against {fast:?}"
        );
    }
}

/// Rebuilds [`SLOW_NODE`], and calls `inject_fault` at two points of the pass.
fn assert_pass_outlasts(inject_fault: impl Fn(&mut Cluster)) {
    let (mut cluster, keys) = start_with_shares(5, 3000);
    let restore_link = |cluster: &mut Cluster| {
        cluster.set_bandwidth(SLOW_NODE, None);
        set_link_delays(cluster, SECOND / 100);
        cluster.run_for(SECOND);
    };
    restore_link(&mut cluster);
    cluster.replace_node(SLOW_NODE);
    let fast = measure_repair(&mut cluster, &keys);
    for percent in [20, 50] {
        restore_link(&mut cluster);
        let start_bytes = cluster.count_received_bytes(SLOW_NODE);
        let count_bytes = |cluster: &Cluster| cluster.count_received_bytes(SLOW_NODE) - start_bytes;
        cluster.replace_node(SLOW_NODE);
        cluster.wait_until("the pass has advanced", |cluster| {
            100 * count_bytes(cluster) > percent * fast.byte_count
        });
        inject_fault(&mut cluster);
        measure_repair(&mut cluster, &keys);
        let events = cluster.get_audit_events(SLOW_NODE).iter();
        let single_count =
            events.filter(|event| matches!(event, AuditEvent::Repaired { .. })).count();
        let byte_count = count_bytes(&cluster);
        // The signing requests have their one key repaired first.
        assert!(
            single_count <= 1 && 4 * byte_count < 5 * fast.byte_count,
            "{percent}%: {single_count} single repairs, {byte_count} bytes, against {fast:?}"
        );
    }
}

fn set_link_delays(cluster: &mut Cluster, delay: Duration) {
    for helper in cluster.list_nodes() {
        cluster.set_link_delay(SLOW_NODE, helper, delay);
    }
}

/// Heartbeats wait behind the ranges in flight, so the helpers look silent for seconds.
#[test]
fn pass_continues_after_its_link_drops_to_1_mbit_s() {
    assert_pass_outlasts(|cluster| cluster.set_bandwidth(SLOW_NODE, Some(1)));
}

/// TCP connections share a link, so at 1 Mbit/s all responses to a full range arrive after 5 s.
#[test]
fn pass_keeps_its_requests_while_no_frame_arrives() {
    assert_pass_outlasts(|cluster| {
        cluster.set_frame_hook(|_, recipient, _| {
            if recipient == SLOW_NODE { Verdict::Hold } else { Verdict::Deliver }
        });
        cluster.run_for(5 * SECOND);
        cluster.set_frame_hook(|_, _, _| Verdict::Deliver);
        cluster.release_held_frames();
    });
}

/// Each key sends about 3.5 KB to each of its holders, so the link needs 7 s for 500 of them.
/// Without a window they would still succeed, but signing requests would fail behind them.
#[test]
fn many_creations_and_refreshes_succeed_at_the_speed_of_the_link() {
    for sign_count in [0, 40] {
        let (mut cluster, keys) = start_with_shares(5, 500);
        cluster.run_for(15 * SECOND);
        cluster.set_bandwidth(SLOW_NODE, Some(2));
        let creation = cluster.create_key_request(Scheme::Ed25519).item.operation;
        let refreshes = keys.iter().map(|key| Operation::RefreshKey(key.record.key_id));
        for operations in [vec![creation; keys.len()], refreshes.collect()] {
            let coordinators = cluster.list_nodes().into_iter().cycle();
            let send_request = |(operation, node_id)| {
                let request = cluster.create_request(operation);
                cluster.send_request(node_id, request)
            };
            let mut handles: Vec<_> =
                operations.into_iter().zip(coordinators).map(send_request).collect();
            for _ in 0..sign_count {
                cluster.run_for(SECOND / 5);
                handles.push(cluster.send_sign_request(SLOW_NODE, &keys[0]));
            }
            for handle in handles {
                let reply = cluster.wait_for_reply(handle);
                assert!(reply.result.is_ok() && reply.latency < 10 * SECOND, "{reply:?}");
            }
        }
    }
}

#[test]
fn keys_move_to_a_new_node_at_the_speed_of_its_link() {
    let (mut cluster, _) = start_with_shares(12, 600);
    cluster.run_for(15 * SECOND);
    let added = cluster.add_node();
    cluster.set_bandwidth(added, Some(2));
    cluster.change_layout(&[added], &[]);
    cluster.run_for(15 * SECOND);
    let held_count = cluster.get_node(added).get_status().keys.held;
    assert!(held_count > 400);
    // A key needs about 3.5 KB, unless its rounds time out in the link's queue and are repeated.
    let bytes_per_key = cluster.count_received_bytes(added) / held_count;
    assert!(bytes_per_key < 5000, "bytes_per_key {bytes_per_key}");
    for node_id in cluster.list_nodes() {
        assert_eq!(cluster.get_node(node_id).get_status().keys.awaiting_move, Some(0));
    }
}

/// V3: no version can settle while one of its holders is down.
#[test]
fn stalled_versions_leave_most_of_a_slow_link_free() {
    let (mut cluster, keys) = start_with_shares(5, 500);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    for (key, node_id) in keys.iter().zip((1..=5).cycle().map(NodeId)) {
        let request = cluster.create_request(Operation::RefreshKey(key.record.key_id));
        cluster.send_request(node_id, request);
    }
    cluster.wait_until("all refreshes have stalled", |cluster| {
        cluster.get_node(SLOW_NODE).get_status().keys.unsettled == keys.len()
    });
    cluster.crash_node(NodeId(5));
    cluster.set_bandwidth(SLOW_NODE, Some(1));
    cluster.run_for(10 * SECOND);
    let start_bytes = cluster.count_received_bytes(SLOW_NODE);
    cluster.run_for(10 * SECOND);
    let bit_s = (cluster.count_received_bytes(SLOW_NODE) - start_bytes) * 8 / 10;
    assert!(bit_s < 500_000, "stalled versions fill a slow link: {bit_s} bit/s");
    cluster.clear_frame_hook();
    cluster.set_bandwidth(SLOW_NODE, None);
    cluster.restart_node(NodeId(5));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_node(SLOW_NODE).get_status().keys.unsettled, 0);
}

/// R9: the rows of the creations would otherwise wait for a tick, and then fill the link at once.
#[test]
fn signing_is_timely_on_a_slow_link_after_a_bulk_creation() {
    let (mut cluster, keys) = start_with_shares(5, 1);
    let requests: Vec<_> = (0..2000).map(|_| cluster.create_key_request(Scheme::Ed25519)).collect();
    let handles: Vec<_> = (requests.into_iter().zip(cluster.list_nodes().into_iter().cycle()))
        .map(|(request, node_id)| cluster.send_request(node_id, request))
        .collect();
    handles.into_iter().for_each(|handle| drop(cluster.wait_for_reply(handle).result.unwrap()));
    cluster.run_for(SECOND / 100);
    cluster.set_bandwidth(SLOW_NODE, Some(4));
    let mut handles = Vec::new();
    for _ in 0..60 {
        handles.push(cluster.send_sign_request(SLOW_NODE, &keys[0]));
        cluster.run_for(SECOND / 50);
    }
    for reply in handles.into_iter().map(|handle| cluster.wait_for_reply(handle)) {
        assert!(reply.result.is_ok() && reply.latency < DEADLINE, "{:?}", reply.latency);
    }
}

/// The shares take about 60 s at the speed of the link.
#[test]
fn rebuild_finishes_on_a_very_slow_link() {
    let (mut cluster, keys) = start_with_shares(5, 600);
    cluster.set_bandwidth_kbit_s(SLOW_NODE, Some(100));
    cluster.replace_node(SLOW_NODE);
    let is_rebuilt = |cluster: &Cluster| get_recovery(cluster, SLOW_NODE).repaired == keys.len();
    assert!(cluster.run_until(240 * SECOND, is_rebuilt), "a rebuild stalls at 100 kbit/s");
}

/// The ranges in flight take longer than the timeout of the links.
#[test]
fn rebuild_finishes_after_its_link_drops_to_100_kbit_s() {
    let (mut cluster, keys) = start_with_shares(5, 1500);
    set_link_delays(&mut cluster, SECOND / 100);
    cluster.replace_node(SLOW_NODE);
    cluster.wait_until("the pass has advanced", |cluster| {
        cluster.get_disk(SLOW_NODE).entries.len() > 300
    });
    cluster.set_bandwidth_kbit_s(SLOW_NODE, Some(100));
    cluster.run_for(400 * SECOND);
    assert_eq!(get_recovery(&cluster, SLOW_NODE).repaired, keys.len());
}

/// Only queries can show that a key is lost.
#[test]
fn recovery_ends_although_a_round_trip_exceeds_the_answer_timeout() {
    for round_trip_ms in [700, 1000, 2000] {
        for replaced_count in [1, 2, 3] {
            let (mut cluster, keys) = start_with_shares(5, 20);
            set_link_delays(&mut cluster, Duration::from_millis(round_trip_ms / 2));
            (1..=replaced_count).for_each(|node_id| cluster.crash_node(NodeId(node_id)));
            (1..=replaced_count).for_each(|node_id| cluster.replace_node(NodeId(node_id)));
            cluster.run_for(120 * SECOND);
            let recovery = get_recovery(&cluster, SLOW_NODE);
            let count = if replaced_count < 3 { recovery.repaired } else { recovery.unrecoverable };
            assert!(
                recovery.is_complete && count == keys.len(),
                "{round_trip_ms} ms: {recovery:?}"
            );
        }
    }
}

/// Rebuilds `node_id` with keys of `scheme` at 200 kbit/s. Returns the duration, and the number of
/// ECDSA setup messages per peer.
fn measure_rebuild_beside_setups(scheme: Scheme, node_id: NodeId) -> (Duration, usize) {
    let mut cluster = Cluster::with_node_count(9);
    (0..40).for_each(|_| drop(cluster.create_key(scheme)));
    cluster.wait_until_ready();
    cluster.set_bandwidth_kbit_s(node_id, Some(200));
    let steps = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Sign(SignMessage::Setup { .. })).then_some(())
    });
    let started_at = cluster.get_time();
    cluster.replace_node(node_id);
    cluster.wait_until("the rebuild ends", |cluster| get_recovery(cluster, node_id).is_complete);
    let duration = cluster.get_time() - started_at;
    cluster.wait_until("the setups end", |cluster| cluster.get_node(node_id).get_status().is_ready);
    (duration, steps.take().len() / 8)
}

/// A setup has 4 steps, which take seconds to arrive.
#[test]
fn setup_steps_are_repeated_less_often_on_a_slow_link() {
    let (_, step_count) = measure_rebuild_beside_setups(Scheme::EcdsaSecp256k1, SLOW_NODE);
    assert!(step_count <= 10, "step_count {step_count}");
}

/// The lowest node initiates all its setups, and the highest none.
#[test]
fn rebuild_precedes_the_setups_on_a_slow_link() {
    for node_id in [SLOW_NODE, NodeId(9)] {
        let [expected, actual] = [Scheme::Ed25519, Scheme::EcdsaSecp256k1]
            .map(|scheme| measure_rebuild_beside_setups(scheme, node_id).0);
        assert!(actual < 2 * expected, "node_id {node_id}: {actual:?} against {expected:?}");
    }
}
