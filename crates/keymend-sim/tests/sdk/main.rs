//! The real SDK against simulated nodes, in virtual time. `--nocapture` prints the latencies.

#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod batches;
mod creation;
mod gray_failures;
mod hot_key;
mod many_clients;
mod restart;
mod simulation;

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_client::{Client, Key, NodeId, Scheme};
use keymend_protocol::attempts::DEFAULT_LATENCY_TARGET;
use keymend_sim::{Cluster, ClusterOptions, FrameFaults, create_sign_arguments};
use keymend_sim_network::Link;
use tokio::time::{Instant, sleep};

use crate::simulation::Simulation;

const NODE_COUNT: u32 = 9;
/// One of the 3 zones, and so at most 2 holders of each key.
const ZONE: [NodeId; 3] = [NodeId(1), NodeId(4), NodeId(7)];
const KEY_COUNT: usize = 12;
const CALL_INTERVAL: Duration = Duration::from_millis(5);
const SLOW_LINK: Link = Link { delay: Duration::from_millis(150), ..Link::LOCAL };
const LOSSY_LINK: Link = Link { loss_probability: 0.05, ..Link::LOCAL };

fn start_cluster(seed: u64) -> Cluster {
    Cluster::start(ClusterOptions { seed, node_count: NODE_COUNT, ..ClusterOptions::default() })
}

async fn create_keys(client: &Client) -> Vec<Key> {
    let results = client.create_keys("default".parse().unwrap(), Scheme::Ed25519, KEY_COUNT).await;
    results.into_iter().map(Result::unwrap).collect()
}

/// Signs in an open loop for 3 s, and calls `start_fault` for each node of [`ZONE`] after 1 s.
/// Returns the latency of each call. All must succeed.
fn measure_latencies(seed: u64, start_fault: impl Fn(&Simulation, NodeId)) -> Vec<Duration> {
    Simulation::run_test(start_cluster(seed), seed, async |simulation| {
        let client = simulation.create_client();
        let (keys, mut calls) = (create_keys(&client).await, Vec::new());
        for (index, key) in keys.iter().cycle().take(600).enumerate() {
            if index == 200 {
                ZONE.into_iter().for_each(|node_id| start_fault(simulation, node_id));
            }
            let (client, arguments) =
                (client.clone(), create_sign_arguments(key, [index as u8; 32]));
            calls.push(tokio::spawn(async move {
                let started_at = Instant::now();
                client.sign(arguments).await.unwrap();
                started_at.elapsed()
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

/// Returns the highest latency in 3 seeds. The fault must delay some call.
fn measure_max_latency(start_fault: impl Fn(&Simulation, NodeId)) -> Duration {
    let measure_seed = |seed| {
        let latencies = measure_latencies(seed, &start_fault);
        let [before, after] =
            [&latencies[100..190], &latencies[190..]].map(|part| *part.iter().max().unwrap());
        let late_count =
            latencies.iter().filter(|latency| **latency > DEFAULT_LATENCY_TARGET).count();
        println!(
            "seed {seed}: at most {before:?} before the fault and {after:?} after it, {late_count} late"
        );
        assert!(after > 2 * before, "the fault had no effect");
        after.max(before)
    };
    (0..3).map(measure_seed).max().unwrap()
}

fn set_peer_delay(simulation: &Simulation, node_id: NodeId, delay: Duration) {
    for peer in (1..=NODE_COUNT).map(NodeId).filter(|peer| *peer != node_id) {
        simulation.get_cluster().set_link_delay(node_id, peer, delay);
    }
}

/// P4, S5
#[test]
fn signs_on_time_when_a_zone_pauses() {
    let latency =
        measure_max_latency(|simulation, node_id| simulation.get_cluster().pause_node(node_id));
    assert!(latency <= DEFAULT_LATENCY_TARGET, "{latency:?}");
}

/// P4, S5
#[test]
fn signs_on_time_when_a_zone_loses_power() {
    let latency = measure_max_latency(|simulation, node_id| {
        simulation.set_client_link(node_id, Link::CUT);
        simulation.get_cluster().cut_power(node_id);
    });
    assert!(latency <= DEFAULT_LATENCY_TARGET, "{latency:?}");
}

/// S5
#[test]
fn signs_on_time_when_the_client_loses_packets_to_a_zone() {
    let latency =
        measure_max_latency(|simulation, node_id| simulation.set_client_link(node_id, LOSSY_LINK));
    assert!(latency <= DEFAULT_LATENCY_TARGET, "{latency:?}");
}

/// S5
#[test]
fn signs_on_time_when_a_zone_becomes_slow() {
    let latency = measure_max_latency(|simulation, node_id| {
        simulation.set_client_link(node_id, SLOW_LINK);
        set_peer_delay(simulation, node_id, SLOW_LINK.delay);
    });
    assert!(latency <= DEFAULT_LATENCY_TARGET, "{latency:?}");
}

#[test]
fn seed_replays_exactly_with_slow_silent_and_lossy_nodes() {
    let start_fault = |simulation: &Simulation, node_id| {
        let faults = FrameFaults { loss_probability: 0.01, ..FrameFaults::default() };
        simulation.get_cluster().set_frame_faults(faults);
        match node_id {
            NodeId(1) => simulation.get_cluster().pause_node(node_id),
            NodeId(4) => simulation.set_client_link(node_id, SLOW_LINK),
            _ => simulation.set_client_link(node_id, LOSSY_LINK),
        }
    };
    let [first, second, other] = [7, 7, 8].map(|seed| measure_latencies(seed, start_fault));
    assert!(first == second && first != other);
}

/// T2, P2: with 2 other holders down, a signature needs the repaired share.
#[test]
fn manages_keys_across_a_replacement() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let keys = create_keys(&client).await;
        let (key_id, holders) = (keys[0].record.key_id, keys[0].record.holders);
        simulation.get_cluster().replace_node(holders[0]);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(client.connect_all().await, []);
        let refreshed = client.refresh_key(key_id).await.unwrap();
        assert!(refreshed.record.number > keys[0].record.number);
        assert_eq!(client.get_key(key_id).await.unwrap().record, refreshed.record);

        let (mut scan, mut listed) = (client.scan_keys(None).unwrap(), BTreeSet::new());
        while let Some(page) = scan.fetch_page().await.unwrap() {
            listed.extend(page.iter().map(|key| key.record.key_id));
        }
        assert_eq!(listed, keys.iter().map(|key| key.record.key_id).collect());

        holders[1..3].iter().for_each(|holder| simulation.get_cluster().crash_node(*holder));
        client.sign(create_sign_arguments(&keys[0], [1; 32])).await.unwrap();
        assert_eq!(
            BTreeSet::from_iter(client.connect_all().await),
            [holders[1], holders[2]].into()
        );
    });
}

/// The read of the name and its creation share one timeout.
#[test]
fn creation_by_name_ends_within_its_timeout_after_a_slow_read() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let (client, started_at) = (simulation.create_client(), Instant::now());
        let (namespace, name) = ("default".parse().unwrap(), "customer".parse().unwrap());
        let node_ids = simulation.get_cluster().list_nodes();
        node_ids.iter().for_each(|node_id| simulation.get_cluster().pause_node(*node_id));
        // The read needs 3 holders, and the creation also those in ZONE.
        let resume_nodes = async {
            sleep(Duration::from_secs(5)).await;
            let resumed_ids = node_ids.iter().filter(|node_id| !ZONE.contains(node_id));
            resumed_ids.for_each(|node_id| simulation.get_cluster().resume_node(*node_id));
        };
        let (result, ()) =
            tokio::join!(client.get_or_create_key(namespace, &name, Scheme::Ed25519), resume_nodes);
        assert!(result.is_err());
        let duration = started_at.elapsed();
        assert!(
            duration <= Duration::from_millis(10_100),
            "get_or_create_key exceeds its timeout of 10 s: {duration:?}"
        );
    });
}
