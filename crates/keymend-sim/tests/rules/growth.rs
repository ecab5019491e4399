//! What a layout change costs, and how its work yields to signing (R9).

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::catalog::CatalogMessage;
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::route::RouteMessage;
use keymend_protocol::sign::{SignMessage, VoleMessage};
use keymend_sim::{Cluster, ClusterOptions};

use crate::moves::{replace_all_holders, set_move_rate};
use crate::support::*;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const LONG_WAIT: Duration = Duration::from_millis(2);

/// Returns a cluster whose moves are paused, its keys, and their holders in the newest layout.
fn start_paused_moves(key_count: usize) -> (Cluster, Vec<CertifiedRecord>, [NodeId; 5]) {
    let mut cluster = Cluster::with_node_count(5);
    let keys = (0..key_count).map(|_| cluster.create_key(Scheme::Ed25519)).collect();
    set_move_rate(&mut cluster, 1, 0);
    let new_holders = replace_all_holders(&mut cluster);
    cluster.run_for(5 * SECOND);
    (cluster, keys, new_holders)
}

/// Reports `core_wait` to the old holders for `duration`, while each signs with `key` if there is one.
fn run_with_core_wait(
    cluster: &mut Cluster,
    key: Option<&CertifiedRecord>,
    core_wait: Duration,
    duration: Duration,
) {
    for index in 0..duration.as_millis() / SAMPLE_INTERVAL.as_millis() {
        for node_id in (1..=5).map(NodeId) {
            cluster.with_node(node_id, |node| node.record_core_wait(core_wait));
            if let Some(key) = key.filter(|_| index % 10 == 0) {
                cluster.send_sign_request(node_id, key);
            }
        }
        cluster.run_for(SAMPLE_INTERVAL);
    }
}

/// Returns how many of 200 keys move within 4 s, once `core_wait` has lasted for `age`.
fn count_moves(is_signing: bool, core_wait: Duration, age: Duration) -> usize {
    count_moves_at_rate(is_signing, core_wait, age, 50)
}

fn count_moves_at_rate(is_signing: bool, core_wait: Duration, age: Duration, rate: u32) -> usize {
    let (mut cluster, keys, new_holders) = start_paused_moves(200);
    let key = is_signing.then_some(&keys[0]);
    run_with_core_wait(&mut cluster, key, core_wait, age);
    let plans = record_messages(&mut cluster, move |_, recipient, message| {
        let is_plan = matches!(message, Message::Deal(DealMessage::Start(_)));
        (is_plan && recipient == new_holders[0]).then_some(())
    });
    set_move_rate(&mut cluster, 2, rate);
    run_with_core_wait(&mut cluster, key, core_wait, 4 * SECOND);
    plans.take().len()
}

#[test]
fn moves_slow_down_only_while_signing_waits_for_a_core_and_never_stop() {
    assert_eq!(count_moves(true, Duration::ZERO, 2 * SECOND), 200);
    assert_eq!(count_moves(false, LONG_WAIT, 2 * SECOND), 200);
    let count = count_moves(true, LONG_WAIT, 2 * SECOND);
    assert!((10..=50).contains(&count), "{count} keys have moved");
}

#[test]
fn wait_that_slower_moves_do_not_end_delays_a_drain_only_briefly() {
    assert_eq!(count_moves(true, LONG_WAIT, 16 * SECOND), 200);
}

#[test]
fn lasting_wait_never_admits_more_than_three_eighths_of_the_moves() {
    let full_count = count_moves_at_rate(true, Duration::ZERO, 2 * SECOND, 8);
    assert!(full_count < 200, "the rate limits no move");
    for age in [10, 16, 60].map(Duration::from_secs) {
        let count = count_moves_at_rate(true, LONG_WAIT, age, 8);
        // Each node's first move needs no wait.
        assert!(
            (5..=full_count * 3 / 8 + 5).contains(&count),
            "{count} of {full_count} keys move after {age:?}"
        );
    }
}

#[test]
fn lasting_wait_raises_the_share_only_while_signatures_are_prompt_for_their_links() {
    for (job_ms, delay_ms, is_raised) in [(0, 0, true), (0, 60, true), (60, 0, false)] {
        let link_delay = Duration::from_millis(delay_ms) + Duration::from_micros(250);
        let mut cluster = Cluster::start(ClusterOptions { link_delay, ..Default::default() });
        let key = cluster.create_key(Scheme::Ed25519);
        for node_id in cluster.list_nodes() {
            cluster.set_job_time(node_id, Duration::from_millis(job_ms));
        }
        run_with_core_wait(&mut cluster, Some(&key), LONG_WAIT, 17 * SECOND);
        let expected = if is_raised { 3.0 / 8.0 } else { 1.0 / 32.0 };
        let share = cluster.get_node(NodeId(1)).get_background_share();
        assert_eq!(share, expected, "job_ms {job_ms}, delay_ms {delay_ms}");
    }
}

/// The node's own signatures stay prompt while a client on its machine starves.
#[test]
fn raised_minimum_ends_once_it_saturates_the_machine() {
    let (mut cluster, key, ..) = start_with_key(5);
    let get_share = |cluster: &Cluster| cluster.get_node(NodeId(1)).get_background_share();
    run_with_core_wait(&mut cluster, Some(&key), Duration::from_micros(200), 12 * SECOND);
    assert!(get_share(&cluster) > 1.0 / 8.0);
    run_with_core_wait(&mut cluster, Some(&key), LONG_WAIT, SECOND / 4);
    assert_eq!(get_share(&cluster), 1.0 / 32.0);
}

/// K5: each former holder tells each member of the new cell once.
#[test]
fn announced_move_needs_no_attestation_of_other_witnesses() {
    let (mut cluster, keys, new_holders) = start_paused_moves(50);
    let row_counts = record_messages(&mut cluster, |_, _, message| match message {
        Message::Catalog(CatalogMessage::Attestation(rows)) => Some(rows.len()),
        _ => None,
    });
    set_move_rate(&mut cluster, 2, 50);
    cluster.wait_until("no key awaits a move", |cluster| {
        (1..=5).all(|id| cluster.get_node(NodeId(id)).get_status().keys.awaiting_move == Some(0))
    });
    let expected = keys.len() * 5 * new_holders.len();
    // Attestations leave at the next tick. Other witnesses would be asked 4 ticks after a move.
    for duration in [SECOND, 10 * SECOND] {
        cluster.run_for(duration);
        let row_count: usize = row_counts.borrow().iter().sum();
        assert!((expected..expected * 3 / 2).contains(&row_count), "{row_count} attested rows");
    }
}

#[test]
fn new_layout_starts_at_the_lowest_share_and_reaches_the_full_one() {
    let (mut cluster, key, ..) = start_with_key(5);
    let get_share = |cluster: &Cluster| cluster.get_node(NodeId(1)).get_background_share();
    run_with_core_wait(&mut cluster, Some(&key), Duration::ZERO, SECOND);
    assert_eq!(get_share(&cluster), 1.0);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[]);
    run_with_core_wait(&mut cluster, Some(&key), Duration::ZERO, SECOND);
    assert!(get_share(&cluster) < 0.2);
    run_with_core_wait(&mut cluster, Some(&key), Duration::ZERO, 8 * SECOND);
    assert_eq!(get_share(&cluster), 1.0);
}

#[test]
fn share_of_moves_rises_slowly_while_half_of_the_cores_are_busy() {
    let (mut cluster, key, ..) = start_with_key(5);
    let get_share = |cluster: &Cluster| cluster.get_node(NodeId(1)).get_background_share();
    let core_wait = Duration::from_micros(50);
    run_with_core_wait(&mut cluster, Some(&key), core_wait, SECOND);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[]);
    run_with_core_wait(&mut cluster, Some(&key), core_wait, 8 * SECOND);
    assert!(get_share(&cluster) < 0.2);
    run_with_core_wait(&mut cluster, Some(&key), core_wait, 56 * SECOND);
    assert_eq!(get_share(&cluster), 1.0);
}

#[test]
fn new_holder_forwards_a_request_for_an_unmoved_key_once() {
    let (mut cluster, keys, new_holders) = start_paused_moves(1);
    let recipients = record_messages(&mut cluster, |_, recipient, message| {
        matches!(message, Message::Route(RouteMessage::Forward { .. })).then_some(recipient)
    });
    cluster.sign_with_key(new_holders[0], &keys[0]).unwrap();
    let recipients = recipients.take();
    assert!(matches!(recipients[..], [holder] if holder <= NodeId(5)), "{recipients:?}");
}

/// L4: a key that a peer lacks may have moved, unless that peer is recovering.
#[test]
fn rebuild_during_the_moves_causes_no_query_per_key() {
    let (mut cluster, keys, _) = start_paused_moves(100);
    let queries = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Reconcile(ReconcileMessage::Query { .. })).then_some(())
    });
    cluster.replace_node(NodeId(1));
    cluster.wait_until_ready();
    cluster.run_for(5 * SECOND);
    assert!(keys.iter().all(|key| list_shares(&cluster, NodeId(1), key.record.key_id).len() == 1));
    let query_count = queries.take().len();
    assert!(query_count < keys.len(), "{query_count} queries");
}

/// Returns how long a restarted holder needs for its ECDSA setups while its signing waits for a core.
fn measure_setup_time(has_moves: bool) -> Duration {
    let mut cluster = Cluster::with_node_count(8);
    let ecdsa_key = cluster.create_key(Scheme::EcdsaSecp256k1);
    let holder = ecdsa_key.record.holders[0];
    let mut keys = std::iter::repeat_with(|| cluster.create_key(Scheme::Ed25519));
    let key = keys.find(|key| key.record.holders.contains(&holder)).unwrap();
    set_move_rate(&mut cluster, 1, 0);
    if has_moves {
        cluster.change_layout(&[], &ecdsa_key.record.holders[4..]);
    }
    cluster.run_for(5 * SECOND);
    cluster.restart_node(holder);
    let start = cluster.get_time();
    while cluster.get_node(holder).is_warming_up() {
        assert!(cluster.get_time() - start < 30 * SECOND, "the setups do not progress");
        cluster.send_sign_request(holder, &key);
        cluster.with_node(holder, |node| node.record_core_wait(LONG_WAIT));
        cluster.run_for(SAMPLE_INTERVAL);
    }
    cluster.get_time() - start
}

#[test]
fn setups_yield_to_signing_only_during_moves() {
    let [usual, during_moves] = [false, true].map(measure_setup_time);
    assert!(during_moves > 2 * usual, "{during_moves:?} during moves, and {usual:?} otherwise");
}

#[test]
fn idle_vole_pools_fill_only_once_the_machine_is_not_saturated() {
    let (mut cluster, key, ..) = start_with_key(5);
    run_with_core_wait(&mut cluster, Some(&key), LONG_WAIT, SECOND);
    let refills = record_messages(&mut cluster, |_, _, message| {
        matches!(message, Message::Sign(SignMessage::Vole(VoleMessage::Request(_)))).then_some(())
    });
    let request = cluster.create_key_request(Scheme::EcdsaSecp256k1);
    cluster.send_request(NodeId(1), request);
    run_with_core_wait(&mut cluster, Some(&key), LONG_WAIT, 5 * SECOND);
    assert_eq!(refills.take().len(), 0);
    run_with_core_wait(&mut cluster, Some(&key), Duration::ZERO, 2 * SECOND);
    assert!(refills.take().len() >= 5 * 4);
}

/// Each node of an added cell is in that state until half of its peers have linked.
#[test]
fn blank_node_that_expects_no_key_seldom_wakes_up_while_it_awaits_its_peers() {
    let (mut cluster, node_id) = (Cluster::with_node_count(8), NodeId(1));
    (5..=8).for_each(|id| cluster.crash_node(NodeId(id)));
    cluster.replace_node(node_id);
    let mut deadlines = BTreeSet::new();
    for _ in 0..700 {
        cluster.run_for(SECOND / 1000);
        deadlines.insert(cluster.get_node(node_id).get_next_timeout());
    }
    assert!(deadlines.len() < 200, "{} timeouts within 700 ms", deadlines.len());
}
