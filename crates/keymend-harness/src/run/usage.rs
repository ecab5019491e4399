//! The nodes' traffic and counters, and the CPU time of the nodes, the harness and other programs.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keymend_protocol::NodeId;
use keymend_testbed::{Listener, LocalCluster, ProcessUsage};
use tokio::task::spawn_blocking;

use super::RunContext;
use crate::clock::{read_machine_cpu_s, read_own_cpu_s, read_steal_s};
use crate::counters::Counters;
use crate::output::{CpuSample, Measurements};
use crate::traffic::{Traffic, TrafficMeter};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Keeps the cost of sampling a large cluster at a few percent of a core.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// A scrape costs a node some CPU time, so it is less frequent than a sample.
const SAMPLES_PER_SCRAPE: u32 = 4;
const SCRAPE_CONCURRENCY: usize = 32;

/// Measures the use of resources during the load.
pub struct UsageMeter {
    cpu_samples: Vec<CpuSample>,
    traffic: TrafficMeter,
    initial_traffic: Option<Traffic>,
    counters: ProcessCounters,
}

/// The last counters of each node process, by node and process ID.
#[derive(Default)]
struct ProcessCounters(HashMap<(NodeId, u32), Counters>);

impl UsageMeter {
    /// Takes the samples at the start of the load.
    pub async fn start(cluster: &LocalCluster) -> Result<Self> {
        let (mut traffic, mut counters) = (TrafficMeter::default(), ProcessCounters::default());
        counters.scrape_nodes(cluster).await;
        let initial_traffic = read_peer_traffic(cluster, &mut traffic);
        Ok(Self { cpu_samples: vec![read_cpu_times(cluster)?], traffic, initial_traffic, counters })
    }

    /// Runs `work`, and takes samples at intervals and at its end.
    pub async fn measure_during<T>(
        self,
        context: &Arc<RunContext>,
        work: impl Future<Output = T>,
    ) -> Result<(T, Measurements, Vec<CpuSample>)> {
        let Self { mut cpu_samples, mut traffic, initial_traffic, mut counters } = self;
        let (cluster, initial_counters) = (&context.cluster, counters.sum_counters());
        let interval =
            MIN_SAMPLE_INTERVAL.max(SAMPLE_INTERVAL_PER_NODE * cluster.get_node_ids().len() as u32);
        let sample_kernel = async {
            let mut work = pin!(work);
            loop {
                let result = tokio::time::timeout(interval, &mut work).await;
                let context = context.clone();
                let (sample, total);
                (sample, total, traffic) = spawn_blocking(move || {
                    (
                        read_sample(&context),
                        read_peer_traffic(&context.cluster, &mut traffic),
                        traffic,
                    )
                })
                .await?;
                cpu_samples.push(sample?);
                if let Ok(output) = result {
                    return anyhow::Ok((output, total));
                }
            }
        };
        let scrape_nodes = async {
            loop {
                tokio::time::sleep(interval * SAMPLES_PER_SCRAPE).await;
                counters.scrape_nodes(cluster).await;
            }
        };
        let (output, total) = tokio::select! {
            result = sample_kernel => result?,
            never = scrape_nodes => never,
        };
        counters.scrape_nodes(cluster).await;
        let traffic = total.zip(initial_traffic);
        let mut measurements = Measurements {
            peer_bytes: traffic.map(|(end, start)| end.bytes - start.bytes),
            peer_segment_count: traffic.map(|(end, start)| end.segment_count - start.segment_count),
            ..Measurements::from_cpu_samples(&cpu_samples)
        };
        measurements
            .set_node_counters(counters.sum_counters().subtract_counters(&initial_counters));
        Ok((output, measurements, cpu_samples))
    }
}

impl ProcessCounters {
    /// Updates the counters of each process that answers.
    async fn scrape_nodes(&mut self, cluster: &LocalCluster) {
        let scrape_node = async |node| {
            let pid = cluster.get_pid(node)?;
            let address = cluster.get_listen_address(node, Listener::Metrics).ok()?;
            let counters = Counters::scrape_node(address).await.ok()?;
            (cluster.get_pid(node) == Some(pid)).then_some(((node, pid), counters))
        };
        let scrapes = stream::iter(cluster.get_node_ids()).map(scrape_node);
        let results: Vec<_> = scrapes.buffer_unordered(SCRAPE_CONCURRENCY).collect().await;
        self.0.extend(results.into_iter().flatten());
    }

    fn sum_counters(&self) -> Counters {
        let mut total = Counters::default();
        self.0.values().for_each(|counters| total.add_counters(counters));
        total
    }
}

/// Returns `None` on a kernel without TCP statistics.
fn read_peer_traffic(cluster: &LocalCluster, meter: &mut TrafficMeter) -> Option<Traffic> {
    let get_address = |node| cluster.get_listen_address(node, Listener::Peer);
    let listeners: Result<HashSet<_>, _> =
        cluster.get_node_ids().into_iter().map(get_address).collect();
    meter.read_total(&listeners.ok()?).ok()
}

fn read_sample(context: &RunContext) -> Result<CpuSample> {
    Ok(CpuSample { at_s: context.clock.read_ms() / 1e3, ..read_cpu_times(&context.cluster)? })
}

/// Returns the cumulative CPU times, as the sample at the start of the load.
pub fn read_cpu_times(cluster: &LocalCluster) -> Result<CpuSample> {
    let nodes_s = read_node_usage(cluster).cpu_time.as_secs_f64();
    let harness_s = read_own_cpu_s()?;
    let others_s = read_machine_cpu_s()? - nodes_s - harness_s;
    Ok(CpuSample { at_s: 0.0, cpu_s: [nodes_s, harness_s, others_s, read_steal_s()?] })
}

/// Returns the total CPU time and the largest resident set of all node processes.
pub fn read_node_usage(cluster: &LocalCluster) -> ProcessUsage {
    let usages = cluster.get_node_ids().into_iter().map(|node| cluster.get_usage(node));
    usages.fold(ProcessUsage::default(), ProcessUsage::combine)
}
