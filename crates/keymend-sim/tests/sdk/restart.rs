//! P4, S6: all nodes lose power under load, and one of them starts later than the others.

use std::time::Duration;

use keymend_client::{NodeId, Scheme};
use keymend_protocol::attempts::DEFAULT_LATENCY_TARGET;
use keymend_sim::{Cluster, ClusterOptions, create_sign_arguments};
use keymend_sim_network::Link;
use tokio::time::{Instant, sleep};

use crate::simulation::Simulation;

const NODE_COUNT: u32 = 18;
const POWER_LOSS_MS: u64 = 200;
const RESTART_MS: u64 = 5400;
const LAST_RESTART_MS: u64 = RESTART_MS + 1500;
const END_MS: u64 = RESTART_MS + 2000;

/// One call starts each millisecond. The jobs of five holders use 15% of the workers' time.
#[test]
fn backlog_ends_within_two_seconds_and_new_calls_are_on_time_after_half_of_one() {
    let job_time = Duration::from_micros(600);
    let options = ClusterOptions { node_count: NODE_COUNT, job_time, ..ClusterOptions::default() };
    Simulation::run_test(Cluster::start(options), 0, async |simulation| {
        let (client, mut keys) = (simulation.create_client(), Vec::new());
        for (scheme, count) in [(Scheme::EcdsaSecp256k1, 60), (Scheme::Ed25519, 40)] {
            let results = client.create_keys("default".parse().unwrap(), scheme, count).await;
            keys.extend(results.into_iter().map(Result::unwrap));
        }
        assert_eq!(client.connect_all().await, []);
        let (started_at, mut calls) = (Instant::now(), Vec::new());
        for time_ms in 0..END_MS {
            for node_id in (1..=NODE_COUNT).map(NodeId) {
                let restart_ms = match node_id.0 {
                    NODE_COUNT => LAST_RESTART_MS,
                    number => RESTART_MS + u64::from(number * 7 % NODE_COUNT) * 5,
                };
                if time_ms == POWER_LOSS_MS {
                    simulation.set_client_link(node_id, Link::CUT);
                    simulation.get_cluster().cut_power(node_id);
                } else if time_ms == restart_ms {
                    simulation.set_client_link(node_id, Link::LOCAL);
                    simulation.get_cluster().restart_node(node_id);
                }
            }
            let key = &keys[time_ms as usize * 37 % keys.len()];
            let (client, arguments) = (client.clone(), create_sign_arguments(key, [1; 32]));
            calls.push(tokio::spawn(async move {
                client.sign(arguments).await.unwrap();
                started_at.elapsed().as_millis() as u64
            }));
            sleep(Duration::from_millis(1)).await;
        }
        let mut end_times_ms = Vec::new();
        for call in calls {
            end_times_ms.push(call.await.unwrap());
        }
        let (backlog, new_calls) = end_times_ms.split_at(RESTART_MS as usize);
        let latencies_ms =
            Vec::from_iter(new_calls.iter().zip(RESTART_MS..).map(|(end, start)| end - start));
        let maxima_ms =
            Vec::from_iter(latencies_ms.chunks(100).map(|part| *part.iter().max().unwrap()));
        let backlog_ms = backlog.iter().max().unwrap() - RESTART_MS;
        println!("backlog {backlog_ms} ms; maxima of new calls {maxima_ms:?}");
        assert!(backlog_ms <= 2000, "{backlog_ms} ms");
        let max_latency = Duration::from_millis(*maxima_ms[5..].iter().max().unwrap());
        assert!(max_latency <= DEFAULT_LATENCY_TARGET, "{maxima_ms:?}");
    });
}
