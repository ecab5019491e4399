//! P4, S5: a zone is cut off repeatedly, and each of many clients has too few calls to notice early.

use std::time::Duration;

use keymend_client::{NodeId, Scheme};
use keymend_protocol::attempts::DEFAULT_LATENCY_TARGET;
use keymend_sim::{Cluster, ClusterOptions, create_sign_arguments};
use keymend_sim_network::Link;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::simulation::Simulation;

const NODE_COUNT: u32 = 12;
const ZONE_COUNT: u32 = 3;
const CLIENT_COUNT: usize = 100;
const DISTANT_LINK: Link = Link { delay: Duration::from_millis(15), ..Link::LOCAL };
/// The first cut follows as much time without a fault.
const CUT_PERIOD_MS: u64 = 3000;

/// Cuts zone 0 off 3 times for `cut_ms`, from the other nodes and from the clients. Those are nearest
/// to that zone, and make 4 calls per second each. Returns the latency of each call.
fn measure_latencies(seed: u64, cut_ms: u64) -> Vec<Duration> {
    let job_time = Duration::from_micros(600);
    let options =
        ClusterOptions { seed, node_count: NODE_COUNT, job_time, ..ClusterOptions::default() };
    let node_ids = Vec::from_iter((1..=NODE_COUNT).map(NodeId));
    let get_zone = |node_id: &NodeId| node_id.0 % ZONE_COUNT;
    let get_link = |node_id: &NodeId| {
        if get_zone(node_id) == 0 { Link::LOCAL } else { DISTANT_LINK }
    };
    let cut_nodes = Vec::from_iter(node_ids.iter().copied().filter(|id| get_zone(id) == 0));
    Simulation::run_test(Cluster::start(options), seed, async |simulation| {
        let (creator, mut keys) = (simulation.create_client(), Vec::new());
        for (scheme, count) in [(Scheme::EcdsaSecp256k1, 60), (Scheme::Ed25519, 40)] {
            let results = creator.create_keys("default".parse().unwrap(), scheme, count).await;
            keys.extend(results.into_iter().map(Result::unwrap));
        }
        for node_id in &node_ids {
            for peer in node_ids.iter().filter(|peer| get_zone(peer) != get_zone(node_id)) {
                simulation.get_cluster().set_link_delay(*node_id, *peer, DISTANT_LINK.delay);
            }
            simulation.set_client_link(*node_id, get_link(node_id));
        }
        // The nodes' estimates of the round trips rise slowly.
        sleep(Duration::from_secs(10)).await;
        let clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| simulation.create_client()));
        for client in &clients {
            assert_eq!(client.connect_all().await, []);
        }
        let mut calls = Vec::new();
        for time_ms in 0..4 * CUT_PERIOD_MS {
            if time_ms >= CUT_PERIOD_MS && time_ms % CUT_PERIOD_MS == 0 {
                cut_nodes.iter().for_each(|id| simulation.set_client_link(*id, Link::CUT));
                simulation.get_cluster().partition_nodes(&cut_nodes);
                simulation.get_cluster().retransmit_blocked_frames(Duration::from_millis(cut_ms));
            } else if time_ms % CUT_PERIOD_MS == cut_ms {
                cut_nodes.iter().for_each(|id| simulation.set_client_link(*id, get_link(id)));
                simulation.get_cluster().heal_partitions();
            }
            for client in &clients {
                let Some(key) = ({
                    let mut cluster = simulation.get_cluster();
                    let rng = cluster.get_rng();
                    rng.random_ratio(4, 1000).then(|| &keys[rng.random_range(0..keys.len())])
                }) else {
                    continue;
                };
                let (client, arguments) = (client.clone(), create_sign_arguments(key, [1; 32]));
                calls.push(tokio::spawn(async move {
                    let started_at = Instant::now();
                    client.sign(arguments).await.unwrap();
                    started_at.elapsed()
                }));
            }
            sleep(Duration::from_millis(1)).await;
        }
        let mut latencies = Vec::new();
        for call in calls {
            latencies.push(call.await.unwrap());
        }
        latencies
    })
}

/// The links resume with TCP's third retransmission after the shorter cut, and with its fourth otherwise.
#[test]
fn no_call_of_many_clients_is_late_beside_a_flapping_zone() {
    for (seed, cut_ms) in [(0, 1500), (1, 1750)] {
        let latencies = measure_latencies(seed, cut_ms);
        let count_above = |limit| latencies.iter().filter(|latency| **latency > limit).count();
        let [slow_count, late_count] =
            [Duration::from_millis(120), DEFAULT_LATENCY_TARGET].map(count_above);
        println!("{cut_ms} ms: {slow_count} slow and {late_count} late of {}", latencies.len());
        assert_eq!(late_count, 0, "cut_ms {cut_ms}");
        // Each cut delays about one call of each client, and not one for each node.
        assert!((1..=3 * CLIENT_COUNT).contains(&slow_count), "cut_ms {cut_ms}: {slow_count}");
    }
}
