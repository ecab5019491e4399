//! `keymend cluster status`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use console::Term;
use keymend_admin::cluster_status::{ClusterStatus, NO_NODES_MESSAGE, find_waiting_hosts};
use keymend_admin::describe_locked_entries;
use keymend_admin::risk::{can_overlook_keys, list_isolated_nodes};
use keymend_client::Client;
use keymend_crypto::HOLDER_COUNT;
use keymend_node::AUDIT_WARNING_DAYS;
use keymend_protocol::api::{NodeStatus, RecoveryStatus};
use keymend_protocol::cluster::{ClusterState, FreezeTarget, count_placeable};
use keymend_protocol::{ChangeDigest, ClusterId, NodeId};
use serde::Serialize;

use crate::commands::node::describe_block_reason;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list, format_titled_table};
use crate::parsers::parse_duration;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(200);
/// Key counts follow a change of a holder within a heartbeat and one pass over the keys.
const KEY_COUNT_LAG: Duration = Duration::from_secs(3);
/// An alarm makes the cluster unhealthy for as long as it fires the alert `KeymendAlarm`.
const RECENT_ALARM_MS: u64 = 600_000;
/// A node is slow if its median round trip exceeds this, and 3 times the median of all nodes.
const MIN_SLOW_ROUND_TRIP_US: u64 = 20_000;

#[derive(Debug, Args)]
pub struct Arguments {
    /// Print the status every second
    #[arg(long)]
    watch: bool,
    /// Wait this long until all nodes are ready and have the cluster state, and every key has 5
    /// verified holders
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", conflicts_with = "watch")]
    wait: Option<Duration>,
    /// Exit with 1 unless the cluster is healthy
    #[arg(long, conflicts_with = "watch")]
    check: bool,
}

#[derive(Serialize)]
struct ClusterReport {
    cluster_id: ClusterId,
    /// Whether `has_converged` holds, the cluster is not frozen, and no node has a recent alarm, an overdue link renewal,
    /// an exhausted audit quota or retained damage.
    is_healthy: bool,
    /// The condition of `--wait`. Any faulty peer can cause alarms, so they must not hold it up.
    has_converged: bool,
    node_count: usize,
    ready_count: usize,
    /// The number of reachable nodes with each version (C2).
    versions: BTreeMap<String, usize>,
    /// The oldest release to which a node can return (C4).
    cluster_version: String,
    /// Whether the upgrade still needs its rotation of the operators (T10).
    needs_rotation: bool,
    /// The changes that no entry of the log lists yet (T11).
    uncommitted_count: usize,
    /// The changes of the cluster file that the reachable nodes lack (T10).
    undelivered_count: usize,
    /// The entries that voters have locked, and that no log has yet (T11).
    locked_entries: BTreeSet<ChangeDigest>,
    /// The most freezes that any reachable node has in force (T9).
    freeze_count: usize,
    active_layouts: Vec<u32>,
    /// The element at index `n` counts the keys with `n` live, verified holders.
    keys_by_holder_count: [usize; HOLDER_COUNT + 1],
    /// Whether settled keys exist, but no node has counted any.
    is_awaiting_count: bool,
    /// Whether a key can be in no count, because all its holders are unreachable or recovering.
    can_overlook_keys: bool,
    recoveries: BTreeMap<NodeId, RecoveryStatus>,
    /// The unreachable nodes at whose address a blank host awaits its approval.
    awaiting_approval: Vec<NodeId>,
    problems: BTreeMap<NodeId, Vec<String>>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_anonymous_client()?;
        let deadline = self.wait.map(|timeout| Instant::now() + timeout);
        let mut first_converged_at = None;
        loop {
            let cluster_status = ClusterStatus::fetch_status(&client).await;
            let mut report = ClusterReport::new(&client.get_cluster_state(), &cluster_status);
            // The first such report can have counts from before a restart or recovery.
            first_converged_at.take_if(|_| !report.has_converged);
            let is_confirming = report.has_converged
                && first_converged_at.get_or_insert_with(Instant::now).elapsed() < KEY_COUNT_LAG;
            let is_confirmed = report.has_converged && !is_confirming && !report.is_awaiting_count;
            // A confirmation can end after the deadline, but then none begins again.
            let is_waiting = |deadline| is_confirming || Instant::now() < deadline;
            if !is_confirmed && deadline.is_some_and(is_waiting) {
                tokio::time::sleep(WAIT_INTERVAL).await;
                continue;
            }
            report.add_waiting_hosts(&client, &cluster_status).await;
            if self.watch && !context.output.json && Term::stdout().is_term() {
                Term::stdout().clear_screen()?;
            }
            context.output.print_report(&report)?;
            if !self.watch {
                ensure!(report.node_count > 0, Failure::Unavailable(NO_NODES_MESSAGE.into()));
                ensure!(
                    !cluster_status.statuses.is_empty(),
                    Failure::Unavailable("no node is reachable".into())
                );
                ensure!(
                    is_confirmed || deadline.is_none(),
                    Failure::Unavailable("the cluster is not healthy after --wait".into())
                );
                ensure!(
                    report.is_healthy || !self.check,
                    Failure::Refused("the cluster is not healthy".into())
                );
                return Ok(());
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }
}

impl ClusterReport {
    fn new(state: &ClusterState, cluster_status: &ClusterStatus) -> Self {
        let statuses = || cluster_status.statuses.values();
        let isolated = list_isolated_nodes(state, cluster_status);
        let keys_by_holder_count: [usize; HOLDER_COUNT + 1] = std::array::from_fn(|holder_count| {
            let linked = statuses().filter(|status| !isolated.contains(&status.node_id));
            linked.map(|status| status.keys.by_holder_count[holder_count]).sum()
        });
        let node_count = cluster_status.statuses.len() + cluster_status.errors.len();
        let ready_count = statuses().filter(|status| status.is_ready).count();
        let has_recovery = |status: &&NodeStatus| {
            !status.recovery.is_complete || status.recovery.unrecoverable > 0
        };
        let recoveries: BTreeMap<_, _> = statuses()
            .filter(has_recovery)
            .map(|status| (status.node_id, status.recovery.clone()))
            .collect();
        let is_node_converged = |status: &NodeStatus| {
            status.is_ready_with_all_peers()
                && !status.recovery.is_catalog_unchecked
                && status.stored_state_digest == state.get_digest()
                && status.omitted_changes.is_empty()
                && status.peers.iter().all(|peer| peer.is_responsive)
        };
        let has_converged = node_count > 0
            && cluster_status.errors.is_empty()
            && recoveries.is_empty()
            && statuses().all(is_node_converged)
            && keys_by_holder_count[..HOLDER_COUNT].iter().all(|count| *count == 0);
        let has_alert = |status: &NodeStatus| {
            status.alarm_age_ms.is_some_and(|age_ms| age_ms < RECENT_ALARM_MS)
                || status.exhausted_quota_count > 0
                || status.peers.iter().any(|peer| peer.is_renewal_overdue)
        };
        // D1: every key with a row has its 5 shares, so damage matters only if it can hide a whole key.
        let damaged_zones = (statuses().filter(|status| status.retained_damage > 0))
            .filter_map(|status| Some(state.get_nodes().get(&status.node_id)?.zone.as_str()));
        let can_damage_hide_key = count_placeable(damaged_zones) >= HOLDER_COUNT;
        let mut versions = BTreeMap::new();
        for version in statuses().map(|status| status.version.as_ref()) {
            *versions.entry(version.map_or("0.1".into(), ToString::to_string)).or_default() += 1;
        }
        Self {
            cluster_id: state.get_cluster_id(),
            is_healthy: has_converged
                && state.find_freeze(FreezeTarget::Cluster).is_none()
                && !can_damage_hide_key
                && !statuses().any(has_alert),
            has_converged,
            node_count,
            ready_count,
            versions,
            cluster_version: state.get_cluster_version().to_string(),
            needs_rotation: state.accepts_old_proposals(),
            uncommitted_count: state.list_uncommitted_changes().count(),
            undelivered_count: (cluster_status.list_undelivered_changes(state).iter())
                .filter(|digest| state.get_changes().contains_key(digest))
                .count(),
            locked_entries: cluster_status.list_locked_entries(state),
            freeze_count: statuses().map(|status| status.freeze_count).max().unwrap_or(0),
            active_layouts: state
                .get_active_layouts()
                .map(|layout| layout.get_id().number)
                .collect(),
            keys_by_holder_count,
            is_awaiting_count: keys_by_holder_count.iter().all(|count| *count == 0)
                && statuses().any(|status| status.keys.held > status.keys.unsettled),
            can_overlook_keys: can_overlook_keys(state, cluster_status),
            recoveries,
            awaiting_approval: Vec::new(),
            problems: find_problems(state, cluster_status),
        }
    }

    async fn add_waiting_hosts(&mut self, client: &Client, cluster_status: &ClusterStatus) {
        let state = client.get_cluster_state();
        let get_address = |node_id: &NodeId| state.get_nodes()[node_id].api_address.as_str();
        let hosts = find_waiting_hosts(client, cluster_status.errors.keys().map(get_address)).await;
        for node_id in cluster_status.errors.keys() {
            if let Some(host) = hosts.get(get_address(node_id)) {
                self.awaiting_approval.push(*node_id);
                let problem = format!("a blank host {host}; see `keymend node approve`");
                self.problems.insert(*node_id, vec![problem]);
            }
        }
    }

    fn describe_keys(&self) -> String {
        let counts = self.keys_by_holder_count.iter().enumerate().rev();
        let parts: Vec<_> = (counts.filter(|(_, count)| **count > 0))
            .map(|(holder_count, count)| format!("{count} with {holder_count} verified holders"))
            .collect();
        match (self.can_overlook_keys, parts.is_empty()) {
            (true, true) => "unknown".into(),
            (true, false) => format!("{}; others may have no live holder", format_list(parts)),
            (false, _) if self.is_awaiting_count => "not counted yet".into(),
            (false, _) => format_list(parts),
        }
    }
}

fn find_problems(
    state: &ClusterState,
    cluster_status: &ClusterStatus,
) -> BTreeMap<NodeId, Vec<String>> {
    let mut problems = BTreeMap::<_, Vec<_>>::new();
    let mut add_problem =
        |node_id: NodeId, problem: String| problems.entry(node_id).or_default().push(problem);
    for (node_id, error) in &cluster_status.errors {
        add_problem(*node_id, format!("unreachable: {error}"));
    }
    let (mut observers, mut round_trips) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (node_id, status) in &cluster_status.statuses {
        if let Some(problems) = status.describe_problems() {
            add_problem(*node_id, problems);
        }
        if status.is_ready && status.recovery.is_catalog_unchecked {
            add_problem(*node_id, "has yet to compare its catalog with a majority".into());
        }
        let unprepared = status.peers.iter().filter(|peer| peer.is_responsive && !peer.can_sign);
        let unprepared: Vec<_> = unprepared.map(|peer| peer.node_id).collect();
        if !unprepared.is_empty() {
            add_problem(*node_id, format!("no ECDSA setup with nodes {}", format_list(unprepared)));
        }
        let overdue = status.peers.iter().filter(|peer| peer.is_renewal_overdue);
        let overdue: Vec<_> = overdue.map(|peer| peer.node_id).collect();
        if !overdue.is_empty() {
            add_problem(
                *node_id,
                format!("cannot renew its links with nodes {}", format_list(overdue)),
            );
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
        if let Some(days) = status.audit_remaining_days.filter(|days| *days < AUDIT_WARNING_DAYS) {
            add_problem(*node_id, format!("{days} days remain until its audit volume is full"));
        }
        if let quota_count @ 1.. = status.exhausted_quota_count {
            add_problem(
                *node_id,
                format!("refuses {quota_count} clients whose audit quota is exhausted"),
            );
        }
        if let item_count @ 1.. = status.retained_damage {
            add_problem(*node_id, format!("its store retains {item_count} damaged items"));
        }
        if let Some(age_ms) = status.alarm_age_ms {
            let (alarm_count, age_s) = (status.alarm_count, age_ms / 1000);
            let kind = status.alarm_kind.as_deref().unwrap_or("unknown").escape_debug();
            add_problem(
                *node_id,
                format!(
                    "{alarm_count} alarms in its log, the latest {age_s} s ago, of kind {kind}"
                ),
            );
        }
        for peer in
            status.peers.iter().filter(|peer| cluster_status.statuses.contains_key(&peer.node_id))
        {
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
            ("versions", format_list(self.versions.keys())),
            ("cluster version", self.cluster_version.clone()),
            ("layout numbers", format_list(&self.active_layouts)),
            ("keys", self.describe_keys()),
        ]);
        writeln!(formatter, "{summary}")?;
        if self.freeze_count > 0 {
            writeln!(
                formatter,
                "\nFREEZES in force: {}; see `keymend freeze list`.",
                self.freeze_count
            )?;
        }
        if self.uncommitted_count > 0 {
            writeln!(
                formatter,
                "\nUncommitted changes: {}; `keymend cluster sync --operator-key FILE` commits them.",
                self.uncommitted_count
            )?;
        }
        if self.undelivered_count > 0 {
            writeln!(
                formatter,
                "\nChanges that only the cluster file has: {}; `keymend cluster sync` checks and delivers them.",
                self.undelivered_count
            )?;
        }
        if !self.locked_entries.is_empty() {
            writeln!(formatter, "\n{}", describe_locked_entries(&self.locked_entries))?;
        }
        if self.needs_rotation {
            writeln!(
                formatter,
                "\nAnyone can still post a proposal that an earlier release approved. To end that, \
                 run `keymend operator rotate`, even with the same operators."
            )?;
        }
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
