//! `keymend demo`: the main job from start to finish, on a temporary local cluster.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fmt, thread};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use indicatif::ProgressBar;
use keymend_admin::cluster_status::inspect_keys;
use keymend_client::{Client, ClientOptions};
use keymend_protocol::api::InspectFilter;
use keymend_protocol::{KeyId, NodeId, RecordDigest};
use keymend_testbed::load::{KeySampler, LatencySummary, SignLoad, SignRecord, SignSummary};
use keymend_testbed::{CUSTODY_MIX, ClusterOptions, LocalCluster, split_by_fraction};
use serde::Serialize;
use tokio::sync::mpsc;

use super::bench::{
    check_summary, collect_records, create_load_keys, format_counts, get_load_options,
};
use super::local::{READY_TIMEOUT, wait_for_nodes, watch_rebuild};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{Output, format_fields};
use crate::parsers::{parse_duration, parse_rate};

/// The default node count, key count and rate for a machine with at least the given core count.
/// The rate loads about half of the cores.
const SIZES: [(usize, u32, u32, f64); 5] = [
    (32, 48, 60_000, 4000.0),
    (16, 24, 20_000, 1500.0),
    (8, 12, 8_000, 600.0),
    (4, 8, 4_000, 250.0),
    (0, 7, 2_000, 100.0),
];
const DESTROYED_NODE: NodeId = NodeId(3);

#[derive(Debug, Args)]
pub struct Arguments {
    /// The number of nodes [default: from 7 on 2 cores to 48 on 32 cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(5..=2000))]
    nodes: Option<u32>,
    /// The number of keys [default: from 2000 to 60000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    keys: Option<u32>,
    /// Signatures per second [default: from 100 to 4000]
    #[arg(long, value_parser = parse_rate)]
    rate: Option<f64>,
    /// The time of signing before the loss, without the node, and after its rebuild
    #[arg(long, default_value = "3s", value_parser = parse_duration, value_name = "DURATION")]
    phase_duration: Duration,
}

#[derive(Serialize)]
struct DemoReport {
    node_count: u32,
    key_count: u32,
    rate: f64,
    sign: SignSummary,
    latency_before_loss_ms: LatencySummary,
    latency_from_loss_to_rebuilt_ms: LatencySummary,
    rebuild_s: f64,
    lost_share_count: usize,
    identical_share_count: usize,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        // The directory outlives the runtime, so it is deleted after the last node has exited.
        let directory = tempfile::Builder::new()
            .prefix("keymend-demo-")
            .tempdir()
            .context("cannot create a temporary directory")?;
        let report = context.run_until_interrupted(self.run_cluster(context, directory.path()))?;
        context.output.print_report(&report)?;
        let wrong_count = report.lost_share_count - report.identical_share_count;
        ensure!(
            wrong_count == 0,
            Failure::Refused(format!("{wrong_count} shares are missing or differ"))
        );
        check_summary(&report.sign)
    }

    async fn run_cluster(self, context: &Context, directory: &Path) -> Result<DemoReport> {
        let core_count = thread::available_parallelism()?.get();
        let (_, node_count, key_count, rate) = *SIZES
            .iter()
            .find(|size| core_count >= size.0)
            .expect("the last size fits every machine");
        let (node_count, key_count, rate) = (
            self.nodes.unwrap_or(node_count),
            self.keys.unwrap_or(key_count),
            self.rate.unwrap_or(rate),
        );
        let output = context.output;

        let start = Instant::now();
        let cluster =
            LocalCluster::start(ClusterOptions::new(env::current_exe()?, directory, node_count))
                .await?;
        wait_for_nodes(context, &cluster, &cluster.get_node_ids()).await?;
        output.print_note(format_args!(
            "Started {node_count} node processes on {core_count} cores in {:.1?}.",
            start.elapsed()
        ));

        let start = Instant::now();
        let client = cluster.create_client(get_load_options(context));
        client.connect_all().await;
        let keys = create_load_keys(
            context,
            &client,
            "demo".parse()?,
            &split_by_fraction(key_count as usize, &CUSTODY_MIX),
        )
        .await?;
        output.print_note(format_args!(
            "Created {key_count} keys, each split 3-of-5 without a dealer, in {:.1?}.",
            start.elapsed()
        ));

        let salt = rand::random();
        let lost_shares = hash_shares(&client, salt).await?;
        output.print_note(format_args!(
            "Signing {rate}/s: 60% ECDSA, 30% Ed25519, 10% BIP-340, with Zipf key popularity."
        ));
        let load = SignLoad::new(rate, Duration::MAX);
        let sampler = KeySampler::zipf(keys.len(), 1.0, load.seed);
        let (sender, receiver) = mpsc::unbounded_channel();
        let collector = tokio::spawn(collect_records(receiver, ProgressBar::hidden()));
        let (outage, rebuild_time) = tokio::select! {
            () = load.send_requests(client.clone(), keys.into(), sampler, sender) => unreachable!("the schedule is unbounded"),
            result = self.destroy_and_rebuild(&cluster, lost_shares.len(), output) => result?,
        };
        let records = collector.await?;
        let rebuilt_shares = hash_shares(&client, salt).await?;
        drop(cluster);

        output.print_note("Verifying every signature with ed25519-dalek and libsecp256k1.\n");
        Ok(DemoReport {
            node_count,
            key_count,
            rate,
            sign: SignSummary::from_records(&records),
            latency_before_loss_ms: summarize_latency(&records, |record| {
                record.scheduled + record.latency < outage.start
            }),
            latency_from_loss_to_rebuilt_ms: summarize_latency(&records, |record| {
                record.scheduled + record.latency >= outage.start && record.scheduled < outage.end
            }),
            rebuild_s: rebuild_time.as_secs_f64(),
            lost_share_count: lost_shares.len(),
            identical_share_count: lost_shares
                .iter()
                .filter(|(key_id, hash)| rebuilt_shares.get(key_id) == Some(hash))
                .count(),
        })
    }

    /// Returns the time from the loss to the end of the rebuild, and the length of the rebuild.
    async fn destroy_and_rebuild(
        &self,
        cluster: &LocalCluster,
        share_count: usize,
        output: Output,
    ) -> Result<(Range<Instant>, Duration)> {
        self.wait_for_phase(output, "all nodes up").await;
        let loss = Instant::now();
        cluster.destroy_node(DESTROYED_NODE).await?;
        output.print_note(format_args!(
            "Killed node {DESTROYED_NODE} and erased its disk, with {share_count} shares."
        ));
        self.wait_for_phase(output, "one node lost").await;

        let replacement = Instant::now();
        // A separate client leaves the load to discover the replacement by itself, as a customer does.
        let observer = cluster.create_client(ClientOptions::default());
        cluster.replace_node(DESTROYED_NODE).await?;
        let recovery = tokio::time::timeout(
            READY_TIMEOUT,
            watch_rebuild(cluster, &observer, DESTROYED_NODE, output),
        )
        .await;
        recovery.map_err(|_| {
            Failure::Unavailable(format!("the rebuild did not finish in {READY_TIMEOUT:?}"))
        })??;
        let end = Instant::now();
        output.print_note(format_args!(
            "Started a blank node {DESTROYED_NODE}, which repaired its shares from its peers."
        ));
        self.wait_for_phase(output, "node rebuilt").await;
        Ok((loss..end, end - replacement))
    }

    async fn wait_for_phase(&self, output: Output, label: &'static str) {
        const STEP_COUNT: u32 = 100;
        let start = Instant::now();
        for step in output.start_progress(label, STEP_COUNT as usize).wrap_iter(1..=STEP_COUNT) {
            tokio::time::sleep_until((start + self.phase_duration * step / STEP_COUNT).into())
                .await;
        }
    }
}

/// Returns a salted hash of each share of the destroyed node. No share leaves the node.
async fn hash_shares(client: &Client, salt: [u8; 16]) -> Result<BTreeMap<KeyId, RecordDigest>> {
    let keys = inspect_keys(client, DESTROYED_NODE, &InspectFilter::All, Some(salt)).await?;
    Ok(keys.iter().filter_map(|key| Some((key.key_id, key.versions.last()?.share_hash?))).collect())
}

fn summarize_latency(
    records: &[SignRecord],
    is_included: impl Fn(&&SignRecord) -> bool,
) -> LatencySummary {
    LatencySummary::from_samples(
        records.iter().filter(is_included).map(SignRecord::get_latency_ms).collect(),
    )
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_fields([
            ("signatures", format_counts(&self.sign)),
            ("latency before the loss", self.latency_before_loss_ms.to_string()),
            ("latency from loss to rebuilt", self.latency_from_loss_to_rebuilt_ms.to_string()),
            ("rebuild time", format!("{:.2} s from the start of the blank node", self.rebuild_s)),
            (
                "rebuilt shares",
                format!(
                    "{} of {} are identical to the lost ones",
                    self.identical_share_count, self.lost_share_count
                ),
            ),
        ]))
    }
}
