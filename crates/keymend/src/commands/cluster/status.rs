//! `keymend cluster status`.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use console::Term;
use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::api::{NodeState, NodeStatus, RecoveryStatus};
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::{ClusterId, NodeId};
use serde::Serialize;

use crate::commands::node::describe_block_reason;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list, format_titled_table, format_variant};
use crate::parsers::parse_duration;
use crate::survey::Survey;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(200);
/// Key counts are from each node's last sweep, which repeats 2 s after it ends.
const KEY_COUNT_LAG: Duration = Duration::from_secs(3);
/// A node is slow if its median round trip exceeds this, and 3 times the median of all nodes.
const MIN_SLOW_ROUND_TRIP_US: u64 = 20_000;

#[derive(Debug, Args)]
pub struct Arguments {
    /// Print the status every second
    #[arg(long)]
    watch: bool,
    /// Wait this long until all nodes are ready and every key has 5 verified holders
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", conflicts_with = "watch")]
    wait: Option<Duration>,
}

#[derive(Serialize)]
struct ClusterReport {
    cluster_id: ClusterId,
    is_healthy: bool,
    node_count: usize,
    ready_count: usize,
    active_layouts: Vec<u32>,
    /// The element at index `n` counts the keys with `n` live, verified holders.
    keys_by_holder_count: [usize; HOLDER_COUNT + 1],
    /// Whether settled keys exist, but no sweep has counted any.
    is_awaiting_count: bool,
    recoveries: BTreeMap<NodeId, RecoveryStatus>,
    problems: BTreeMap<NodeId, Vec<String>>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_anonymous_client()?;
        let deadline = self.wait.map(|timeout| Instant::now() + timeout);
        let mut first_healthy_at = None;
        loop {
            let survey = Survey::collect(&client).await;
            let report = ClusterReport::new(&client.get_cluster_state(), &survey);
            // The first healthy report can have counts from before a restart or recovery.
            let is_confirmed = report.is_healthy
                && first_healthy_at.get_or_insert_with(Instant::now).elapsed() >= KEY_COUNT_LAG
                && !report.is_awaiting_count;
            if !is_confirmed && deadline.is_some_and(|deadline| Instant::now() < deadline) {
                tokio::time::sleep(WAIT_INTERVAL).await;
                continue;
            }
            if self.watch && !context.output.json && Term::stdout().is_term() {
                Term::stdout().clear_screen()?;
            }
            context.output.print_report(&report)?;
            if !self.watch {
                ensure!(
                    !survey.statuses.is_empty(),
                    Failure::Unavailable("no node is reachable".into())
                );
                ensure!(
                    report.is_healthy || deadline.is_none(),
                    Failure::Unavailable("the cluster is not healthy after --wait".into())
                );
                return Ok(());
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }
}

impl ClusterReport {
    fn new(state: &ClusterState, survey: &Survey) -> Self {
        let statuses = || survey.statuses.values();
        let keys_by_holder_count: [usize; HOLDER_COUNT + 1] = std::array::from_fn(|holder_count| {
            statuses().map(|status| status.keys.by_holder_count[holder_count]).sum()
        });
        let node_count = survey.statuses.len() + survey.errors.len();
        let ready_count = statuses().filter(|status| status.is_ready).count();
        let has_recovery = |status: &&NodeStatus| {
            !status.recovery.is_complete || status.recovery.unrecoverable > 0
        };
        let recoveries: BTreeMap<_, _> = statuses()
            .filter(has_recovery)
            .map(|status| (status.node_id, status.recovery.clone()))
            .collect();
        Self {
            cluster_id: state.get_cluster_id(),
            is_healthy: node_count > 0
                && ready_count == node_count
                && recoveries.is_empty()
                && statuses().all(|status| status.omitted_changes.is_empty())
                && statuses().all(|status| status.peers.iter().all(|peer| peer.is_responsive))
                && keys_by_holder_count[..HOLDER_COUNT].iter().all(|count| *count == 0),
            node_count,
            ready_count,
            active_layouts: state
                .get_active_layouts()
                .map(|layout| layout.get_id().number)
                .collect(),
            keys_by_holder_count,
            is_awaiting_count: keys_by_holder_count.iter().all(|count| *count == 0)
                && statuses().any(|status| status.keys.held > status.keys.unsettled),
            recoveries,
            problems: find_problems(state, survey),
        }
    }
}

fn find_problems(state: &ClusterState, survey: &Survey) -> BTreeMap<NodeId, Vec<String>> {
    let mut problems = BTreeMap::<_, Vec<_>>::new();
    let mut add_problem =
        |node_id: NodeId, problem: String| problems.entry(node_id).or_default().push(problem);
    for (node_id, error) in &survey.errors {
        add_problem(*node_id, format!("unreachable: {error}"));
    }
    let (mut observers, mut round_trips) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (node_id, status) in &survey.statuses {
        match status.state {
            NodeState::Serving if status.is_ready => {}
            NodeState::Serving => add_problem(*node_id, "not ready".into()),
            state => add_problem(*node_id, format_variant(state)),
        }
        if status.stored_state_digest != state.get_digest() {
            add_problem(*node_id, "lacks changes of the cluster state".into());
        }
        if !status.omitted_changes.is_empty() {
            let digests = format_list(&status.omitted_changes);
            add_problem(
                *node_id,
                format!("a rotation omitted its changes {digests}; see `keymend operator adopt`"),
            );
        }
        if status.alarm_count > 0 {
            add_problem(*node_id, format!("{} alarms in its log", status.alarm_count));
        }
        for peer in status.peers.iter().filter(|peer| survey.statuses.contains_key(&peer.node_id)) {
            if peer.is_responsive {
                round_trips.entry(peer.node_id).or_default().extend(peer.round_trip_us);
            } else {
                observers.entry(peer.node_id).or_default().push(*node_id);
            }
        }
    }
    for (node_id, observers) in observers {
        add_problem(node_id, format!("unresponsive to nodes {}", format_list(observers)));
    }
    let medians: BTreeMap<_, _> = round_trips
        .into_iter()
        .map(|(node_id, samples)| (node_id, compute_median(samples)))
        .collect();
    let limit_us = MIN_SLOW_ROUND_TRIP_US
        .max(compute_median(medians.values().copied().collect()).saturating_mul(3));
    for (node_id, median_us) in medians.into_iter().filter(|(_, median_us)| *median_us > limit_us) {
        add_problem(
            node_id,
            format!("slow: its peers measure a round trip of {} ms", median_us / 1000),
        );
    }
    problems
}

fn compute_median(mut samples: Vec<u64>) -> u64 {
    samples.sort_unstable();
    samples.get(samples.len() / 2).copied().unwrap_or(0)
}

impl fmt::Display for ClusterReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key_counts =
            self.keys_by_holder_count.iter().enumerate().rev().filter(|(_, count)| **count > 0);
        let summary = format_fields([
            (
                "cluster",
                format!(
                    "{} ({})",
                    self.cluster_id,
                    if self.is_healthy { "healthy" } else { "NOT healthy" }
                ),
            ),
            ("nodes", format!("{} of {} ready", self.ready_count, self.node_count)),
            ("layout numbers", format_list(&self.active_layouts)),
            (
                "keys",
                if self.is_awaiting_count {
                    "not counted yet".into()
                } else {
                    format_list(key_counts.map(|(holder_count, count)| {
                        format!("{count} with {holder_count} verified holders")
                    }))
                },
            ),
        ]);
        writeln!(formatter, "{summary}")?;
        if !self.recoveries.is_empty() {
            let rows = self.recoveries.iter().map(|(node_id, recovery)| {
                let reasons = recovery
                    .block_reasons
                    .iter()
                    .map(|(reason, count)| format!("{count}: {}", describe_block_reason(*reason)));
                let [repaired, pending, lost] =
                    [recovery.repaired, recovery.pending, recovery.unrecoverable]
                        .map(|count| count.to_string());
                [node_id.to_string(), repaired, pending, lost, format_list(reasons)]
            });
            writeln!(
                formatter,
                "\n{}",
                format_titled_table(
                    ["recovering", "repaired", "pending", "unrecoverable", "blocked"],
                    rows
                )
            )?;
        }
        if !self.problems.is_empty() {
            let rows = self
                .problems
                .iter()
                .map(|(node_id, problems)| [node_id.to_string(), problems.join("; ")]);
            writeln!(formatter, "\n{}", format_titled_table(["node", "problems"], rows))?;
        }
        Ok(())
    }
}
