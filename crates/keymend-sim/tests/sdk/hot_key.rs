//! S6: a busy ECDSA key whose 3 remaining holders have spare CPU time, and pause in turn.

use std::time::Duration;

use keymend_client::Scheme;
use keymend_protocol::Counter;
use keymend_protocol::attempts::{Cause, DEFAULT_LATENCY_TARGET};
use keymend_sim::{Cluster, ClusterOptions, create_sign_arguments};
use keymend_sim_network::Link;
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::simulation::Simulation;

const CUT_AT_MS: u64 = 500;
const FIRST_PAUSE_AT_MS: u64 = 1500;
const PAUSE_MS: u64 = 100;
const PAUSE_INTERVAL_MS: u64 = 500;
/// About half of the capacity of 3 holders.
const CALLS_PER_MS: f64 = 0.7;

fn count_hedges(cluster: &Cluster) -> u64 {
    let counters =
        cluster.list_nodes().into_iter().flat_map(|id| cluster.get_node(id).list_counters());
    let hedges = counters.filter(
        |(counter, _)| matches!(counter, Counter::Attempts(_, cause) if *cause != Cause::First),
    );
    hedges.map(|(_, count)| count).sum()
}

/// A repetition with the only quorum would wait behind the first attempt.
#[test]
fn pauses_of_needed_holders_make_no_call_late_and_repeat_few_attempts() {
    let options = ClusterOptions {
        job_time: Duration::from_micros(200),
        worker_count: 1,
        link_delay: Duration::from_micros(1500),
        ..Default::default()
    };
    Simulation::run_test(Cluster::start(options), 0, async |simulation| {
        let client = simulation.create_client();
        let key = client.create_key("default".parse().unwrap(), Scheme::EcdsaSecp256k1).await;
        let key = key.unwrap();
        assert_eq!(client.connect_all().await, []);
        sleep(Duration::from_secs(2)).await;
        let (holders, mut calls, mut earlier_count) = (key.record.holders, Vec::new(), 0);
        for time_ms in 0..4000 {
            let holder = holders[(time_ms / PAUSE_INTERVAL_MS % 3) as usize];
            if time_ms == CUT_AT_MS {
                holders[3..].iter().for_each(|id| simulation.set_client_link(*id, Link::CUT));
                simulation.get_cluster().partition_nodes(&holders[3..]);
            } else if time_ms + 1 == FIRST_PAUSE_AT_MS {
                earlier_count = count_hedges(&simulation.get_cluster());
            }
            match time_ms.checked_sub(FIRST_PAUSE_AT_MS).map(|ms| ms % PAUSE_INTERVAL_MS) {
                Some(0) => simulation.get_cluster().pause_node(holder),
                Some(PAUSE_MS) => simulation.get_cluster().resume_node(holder),
                _ => {}
            }
            if simulation.get_cluster().get_rng().random_bool(CALLS_PER_MS) {
                let digest = simulation.get_cluster().get_rng().random();
                let (client, arguments) = (client.clone(), create_sign_arguments(&key, digest));
                calls.push(tokio::spawn(async move {
                    let started_at = Instant::now();
                    client.sign(arguments).await.map(|_| started_at.elapsed())
                }));
            }
            sleep(Duration::from_millis(1)).await;
        }
        for call in calls {
            let latency = call.await.unwrap().unwrap();
            assert!(latency <= DEFAULT_LATENCY_TARGET, "{latency:?}");
        }
        let calls_per_pause = (CALLS_PER_MS * PAUSE_MS as f64) as u64;
        let hedge_count = count_hedges(&simulation.get_cluster()) - earlier_count;
        assert!(hedge_count <= calls_per_pause, "{hedge_count} attempts were repeated");
    });
}
