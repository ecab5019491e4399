//! P4, S5: a zone with 2 holders of the hottest key fails under load, and returns.

use std::time::Duration;

use keymend_client::{Client, Key, NodeId, Scheme};
use keymend_protocol::attempts::DEFAULT_LATENCY_TARGET;
use keymend_sim::{Cluster, ClusterOptions, OutboundFaults, create_sign_arguments};
use keymend_sim_network::Link;
use tokio::time::{Instant, sleep};

use crate::simulation::Simulation;
use crate::{NODE_COUNT, ZONE};

/// At this rate, 3 holders of the hottest key are overloaded if [`JOB_TIME`] is 1 ms.
const CALL_INTERVAL: Duration = Duration::from_millis(1);
const JOB_TIME: Duration = Duration::from_micros(600);
const FAULT_START_INDEX: usize = 400;
const FAULT_END_INDEX: usize = 1400;
const CALL_COUNT: usize = 2000;

/// Returns 12 keys. The first 4 are one ECDSA key with 2 holders in [`ZONE`].
async fn create_keys(client: &Client) -> Vec<Key> {
    let mut keys = Vec::new();
    for (scheme, count) in [(Scheme::EcdsaSecp256k1, 4), (Scheme::Ed25519, 4)] {
        let results = client.create_keys("default".parse().unwrap(), scheme, count).await;
        keys.extend(results.into_iter().map(Result::unwrap));
    }
    let count_zone_holders =
        |key: &Key| ZONE.iter().filter(|node_id| key.record.holders.contains(node_id)).count();
    let hottest = keys[..4].iter().find(|key| count_zone_holders(key) == 2).unwrap().clone();
    [vec![hottest; 4], keys].concat()
}

/// Calls `set_fault` for each node of [`ZONE`] if the fault starts or ends at the call `index`.
fn update_zone_fault(
    simulation: &Simulation,
    link: Link,
    index: usize,
    set_fault: impl Fn(&Simulation, NodeId, Link, bool),
) {
    if index == FAULT_START_INDEX || index == FAULT_END_INDEX {
        ZONE.into_iter().for_each(|id| set_fault(simulation, id, link, index == FAULT_START_INDEX));
    }
}

fn measure_latencies(
    seed: u64,
    zone_round_trip: Duration,
    set_fault: impl Fn(&Simulation, NodeId, Link, bool),
) -> Vec<Duration> {
    measure_latencies_with_hook(seed, zone_round_trip, |simulation, _, link, index| {
        update_zone_fault(simulation, link, index, &set_fault)
    })
}

/// Signs in an open loop from outside [`ZONE`], and returns the latency of each call. Before each call,
/// `hook` gets the hottest key, the client's link to another zone and the call's index.
fn measure_latencies_with_hook(
    seed: u64,
    zone_round_trip: Duration,
    hook: impl Fn(&Simulation, &Key, Link, usize),
) -> Vec<Duration> {
    let options =
        ClusterOptions { seed, node_count: NODE_COUNT, job_time: JOB_TIME, ..Default::default() };
    let distant_link = Link { delay: zone_round_trip / 2, ..Link::LOCAL };
    Simulation::run_test(Cluster::start(options), seed, async |simulation| {
        for node_id in (1..=NODE_COUNT).map(NodeId) {
            for peer in (1..=NODE_COUNT).map(NodeId).filter(|peer| peer.0 % 3 != node_id.0 % 3) {
                simulation.get_cluster().set_link_delay(node_id, peer, distant_link.delay);
            }
            if node_id.0 % 3 != 0 {
                simulation.set_client_link(node_id, distant_link);
            }
        }
        let client = simulation.create_client();
        let (keys, mut calls) = (create_keys(&client).await, Vec::new());
        assert_eq!(client.connect_all().await, []);
        sleep(Duration::from_secs(2)).await;
        for (index, key) in keys.iter().cycle().take(CALL_COUNT).enumerate() {
            hook(simulation, &keys[0], distant_link, index);
            let (client, arguments) =
                (client.clone(), create_sign_arguments(key, [index as u8; 32]));
            calls.push(tokio::spawn(async move {
                let started_at = Instant::now();
                client.sign(arguments).await.map_or(Duration::MAX, |_| started_at.elapsed())
            }));
            sleep(CALL_INTERVAL).await;
        }
        let mut latencies = Vec::new();
        for call in calls {
            latencies.push(call.await.unwrap());
        }
        latencies
    })
}

/// Requires that the fault delays some call, and makes none late.
fn check_latencies(set_fault: impl Fn(&Simulation, NodeId, Link, bool)) {
    let mut late_calls = Vec::new();
    for (seed, round_trip_ms) in [(0, 2), (1, 8)] {
        let latencies = measure_latencies(seed, Duration::from_millis(round_trip_ms), &set_fault);
        let maxima = Vec::from_iter(latencies.chunks(200).map(|part| *part.iter().max().unwrap()));
        let late = (0..).zip(latencies).filter(|(_, latency)| *latency > DEFAULT_LATENCY_TARGET);
        let late = Vec::from_iter(late);
        println!("seed {seed}, {round_trip_ms} ms: {} late; maxima {maxima:.0?}", late.len());
        assert!(maxima[2..].iter().any(|latency| *latency > maxima[0]), "the fault had no effect");
        late_calls.extend(late.into_iter().take(10).map(|(index, latency)| (seed, index, latency)));
    }
    assert_eq!(late_calls, [], "(seed, call index, latency)");
}

fn set_delay(simulation: &Simulation, node_id: NodeId, link: Link, is_start: bool) {
    let delay = Duration::from_millis(150) * is_start.into();
    simulation.set_client_link(node_id, Link { delay: link.delay + delay / 2, ..link });
    let faults = OutboundFaults { delay, ..OutboundFaults::default() };
    simulation.get_cluster().set_outbound_faults(node_id, faults);
}

#[test]
fn no_call_is_late_beside_a_slow_zone() {
    check_latencies(set_delay);
}

/// The coordinators must not attribute the zone's delay to their cores.
#[test]
fn no_call_is_late_beside_a_slow_zone_on_saturated_cores() {
    check_latencies(|simulation, node_id, link, is_start| {
        set_delay(simulation, node_id, link, is_start);
        for node_id in (1..=NODE_COUNT).cycle().take(4 * NODE_COUNT as usize).map(NodeId) {
            let core_wait = Duration::from_millis(3);
            simulation.get_cluster().with_node(node_id, |node| node.record_core_wait(core_wait));
        }
    });
}

fn set_cut(simulation: &Simulation, node_id: NodeId, link: Link, is_start: bool) {
    simulation.set_client_link(node_id, if is_start { Link::CUT } else { link });
    set_cut_from_peers(simulation, node_id, link, is_start);
}

#[test]
fn no_call_is_late_beside_a_cut_zone() {
    check_latencies(set_cut);
}

/// The zone answers every probe of the client.
fn set_cut_from_peers(simulation: &Simulation, _: NodeId, _: Link, is_start: bool) {
    match is_start {
        true => simulation.get_cluster().partition_nodes(&ZONE),
        false => simulation.get_cluster().heal_partitions(),
    }
}

#[test]
fn no_call_is_late_beside_a_zone_that_is_cut_from_its_peers_only() {
    check_latencies(set_cut_from_peers);
}

#[test]
fn no_call_is_late_beside_a_zone_that_returns_blank() {
    check_latencies(|simulation, node_id, link, is_start| {
        simulation.set_client_link(node_id, if is_start { Link::CUT } else { link });
        match is_start {
            true => simulation.get_cluster().destroy_node(node_id),
            false => simulation.get_cluster().replace_node(node_id),
        }
    });
}

fn set_packet_loss(simulation: &Simulation, node_id: NodeId, link: Link, is_start: bool) {
    let loss_probability = if is_start { 0.03 } else { 0.0 };
    simulation.set_client_link(node_id, Link { loss_probability, ..link });
    let faults = OutboundFaults { loss_probability, ..OutboundFaults::default() };
    simulation.get_cluster().set_outbound_faults(node_id, faults);
}

#[test]
fn no_call_is_late_beside_a_zone_that_loses_packets() {
    check_latencies(set_packet_loss);
}

mod known_issues {
    use super::*;

    fn count_late_calls(latencies: &[Duration]) -> usize {
        let late_count = latencies.iter().filter(|time| **time > DEFAULT_LATENCY_TARGET).count();
        println!("{late_count} late; at most {:?}", latencies.iter().max().unwrap());
        late_count
    }

    /// Requires that no call is late with `set_fault` and `hook`, after a control run with `hook` alone.
    fn check_combined_faults(
        set_fault: fn(&Simulation, NodeId, Link, bool),
        hook: impl Fn(&Simulation, &Key, usize),
    ) {
        let [control_count, late_count] = [false, true].map(|has_zone_fault| {
            let round_trip = Duration::from_millis(8);
            let latencies =
                measure_latencies_with_hook(1, round_trip, |simulation, key, link, index| {
                    if has_zone_fault {
                        update_zone_fault(simulation, link, index, set_fault);
                    }
                    hook(simulation, key, index);
                });
            count_late_calls(&latencies)
        });
        assert_eq!(control_count, 0, "calls are late without the zone's fault");
        assert_eq!(late_count, 0, "known issue: calls are late with both faults");
    }

    /// Pauses a holder of `key` outside [`ZONE`] for 250 calls, which is less than the latency target.
    fn stall_third_holder(simulation: &Simulation, key: &Key, index: usize) {
        let holder = *key.record.holders.iter().find(|holder| !ZONE.contains(holder)).unwrap();
        match index {
            900 => simulation.get_cluster().pause_node(holder),
            1150 => simulation.get_cluster().resume_node(holder),
            _ => {}
        }
    }

    #[test]
    #[should_panic(expected = "known issue: calls are late with both faults")]
    fn no_call_is_late_beside_a_slow_zone_and_a_stalled_holder() {
        check_combined_faults(set_delay, stall_third_holder);
    }

    #[test]
    #[should_panic(expected = "known issue: calls are late with both faults")]
    fn no_call_is_late_beside_a_cut_zone_and_a_stalled_holder() {
        check_combined_faults(set_cut, stall_third_holder);
    }

    /// The workers suffice for five holders of the hottest key, but not for three.
    #[test]
    #[should_panic(expected = "known issue: calls are late with both faults")]
    fn no_call_is_late_beside_a_slow_zone_with_nearly_saturated_workers() {
        check_combined_faults(set_delay, |simulation, _, index| {
            for node_id in (1..=NODE_COUNT).map(NodeId).filter(|_| index == 0) {
                simulation.get_cluster().set_job_time(node_id, Duration::from_millis(1));
            }
        });
    }

    /// Requires that no call of 4 seeds is late, with 24 ms between the zones.
    fn check_distant_zone(set_fault: fn(&Simulation, NodeId, Link, bool)) {
        for seed in 2..6 {
            let latencies = measure_latencies(seed, Duration::from_millis(24), set_fault);
            assert_eq!(
                count_late_calls(&latencies),
                0,
                "known issue: calls are late beside a distant zone"
            );
        }
    }

    /// A coordinator refuses after 150 ms of silence, and all retries then reach 3 holders at once.
    #[test]
    #[should_panic(expected = "known issue: calls are late beside a distant zone")]
    fn no_call_is_late_beside_a_distant_zone_that_is_cut_from_its_peers_only() {
        check_distant_zone(set_cut_from_peers);
    }

    #[test]
    #[should_panic(expected = "known issue: calls are late beside a distant zone")]
    fn no_call_is_late_beside_a_distant_zone_that_loses_packets() {
        check_distant_zone(set_packet_loss);
    }
}
