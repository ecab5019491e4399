//! Watches every node while faults come from outside.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::api::{InspectFilter, KeyReport, NodeState, NodeStatus};
use keymend_testbed::Operators;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::approve::{list_changes, probe_waiting_key, sign_approval};
use super::directory::TestDirectory;
use super::part::{MonitorPart, Part, RemoteRecovery};
use super::read_unix_ms;
use super::share_history::ShareHistory;
use crate::check::Rule;
use crate::history::Interval;
use crate::inspect::Inspection;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// While a node is down or not ready.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(20);
/// The polls per second that all ready nodes share.
const IDLE_POLL_RATE: u32 = 500;
/// How long a node may take to become ready after `--until`.
const READY_TIMEOUT_MS: f64 = 60_000.0;
/// Without `--nodes`, all shares are hashed only if there are at most this many keys.
const MAX_DEFAULT_KEY_COUNT: usize = 200_000;

/// The options of `remote monitor`.
#[derive(clap::Args)]
pub struct MonitorOptions {
    /// The prepared directory.
    directory: PathBuf,
    /// When to check the nodes' final state and exit, in seconds since the Unix epoch.
    #[arg(long)]
    until: f64,
    /// The nodes whose shares are hashed first, to compare them after a recovery
    /// [default: all, up to 200,000 keys]
    #[arg(long, value_delimiter = ',')]
    nodes: Vec<u32>,
    /// Receives the partial report.
    #[arg(long = "output-dir", value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
}

struct Shared {
    client: Client,
    operators: Mutex<Operators>,
    salt: [u8; 16],
    idle_interval: Duration,
    until_ms: f64,
}

/// The observer of one node.
struct Watcher {
    shared: Arc<Shared>,
    node: NodeId,
    share_history: ShareHistory,
    repairs: Inspection,
    listed_count: usize,
    /// The time of the last answer, and the uptime in it.
    last_answer: (f64, u64),
    /// The last answer before the present outage.
    outage_start_ms: Option<f64>,
    part: MonitorPart,
}

/// Watches the nodes until `options.until`, and writes the partial report.
pub async fn monitor_nodes(options: &MonitorOptions) -> Result<bool> {
    let test = TestDirectory::read_directory(&options.directory)?;
    let cluster = test.scenario.cluster.clone();
    ensure!(
        options.nodes.iter().all(|node| (1..=cluster.node_count).contains(node)),
        "--nodes is {:?}, expected 1 to {}",
        options.nodes,
        cluster.node_count
    );
    std::fs::create_dir_all(&options.output_directory)?;
    let hashes_all = options.nodes.is_empty() && test.scenario.keys.count <= MAX_DEFAULT_KEY_COUNT;
    let shared = Arc::new(Shared {
        client: test.connect_client().await?,
        operators: test.operators.into(),
        salt: rand::random(),
        idle_interval: (Duration::from_secs(1) * cluster.node_count / IDLE_POLL_RATE)
            .max(ACTIVE_INTERVAL * 5),
        until_ms: options.until * 1e3,
    });
    let prepare_watcher = async |node: NodeId| {
        let mut watcher = Watcher::new(shared.clone(), node);
        if hashes_all || options.nodes.contains(&node.0) {
            watcher.share_history.compare_shares(&watcher.read_all_shares().await?);
        }
        anyhow::Ok(watcher)
    };
    let watchers: Vec<_> = stream::iter(cluster.list_nodes())
        .map(prepare_watcher)
        .buffer_unordered(16)
        .try_collect()
        .await?;
    let interval = Some(Interval::new(read_unix_ms(), shared.until_ms));
    println!(
        "hashed the shares of {} nodes; watching",
        watchers.iter().filter(|watcher| watcher.share_history.has_shares()).count()
    );
    let mut part = MonitorPart { interval, ..MonitorPart::default() };
    for node_part in
        watchers.into_iter().map(Watcher::watch_node).collect::<JoinSet<_>>().join_all().await
    {
        part.merge_part(node_part);
    }
    println!(
        "monitor: {} outages, {} recoveries{}",
        part.outages.len(),
        part.recoveries.len(),
        part.violations
    );
    let has_passed = part.violations.is_empty();
    Part::Monitor(part).write_file(&options.output_directory, "monitor")?;
    Ok(has_passed)
}

impl Shared {
    fn begin_inspection(&self, node: NodeId, filter: InspectFilter) -> Inspection {
        Inspection::new(node, filter, Some(self.salt))
    }
}

impl Watcher {
    fn new(shared: Arc<Shared>, node: NodeId) -> Self {
        Self {
            repairs: shared.begin_inspection(node, InspectFilter::Repaired),
            shared,
            node,
            share_history: ShareHistory::new(node),
            listed_count: 0,
            last_answer: (read_unix_ms(), 0),
            outage_start_ms: None,
            part: MonitorPart::default(),
        }
    }

    async fn read_all_shares(&self) -> Result<Vec<KeyReport>> {
        Ok(self
            .shared
            .begin_inspection(self.node, InspectFilter::All)
            .read_all_keys(&self.shared.client)
            .await?)
    }

    async fn watch_node(mut self) -> MonitorPart {
        let until_ms = self.shared.until_ms;
        let result = loop {
            let result = self.poll_node().await;
            let now_ms = read_unix_ms();
            if now_ms > until_ms + if result.is_ok() { 0.0 } else { READY_TIMEOUT_MS } {
                break result;
            }
            let last_recovery = self.part.recoveries.last();
            let is_recovering = last_recovery.is_some_and(|recovery| recovery.ready_ms.is_none());
            tokio::time::sleep(if self.outage_start_ms.is_some() || is_recovering {
                ACTIVE_INTERVAL
            } else {
                self.shared.idle_interval
            })
            .await;
        };
        let check_shares = async {
            result?;
            if self.share_history.has_shares() {
                let reports = self.read_all_shares().await?;
                self.part.final_compared_count = self.share_history.check_final_shares(&reports);
            }
            anyhow::Ok(())
        };
        if let Err(error) = check_shares.await {
            self.part
                .violations
                .add_violation(Rule::NotConverged, format_args!("node {}: {error:#}", self.node));
        }
        self.part.outages.extend(
            self.outage_start_ms
                .map(|start_ms| (self.node, Interval::new(start_ms, read_unix_ms()))),
        );
        self.part.violations.merge_violations(self.share_history.violations);
        self.part
    }

    /// Succeeds if the node is ready and has no unrecoverable key.
    async fn poll_node(&mut self) -> Result<()> {
        let client = self.shared.client.with_timeout(POLL_TIMEOUT);
        if self.outage_start_ms.is_some() {
            self.approve_replacement(&client).await?;
        }
        let status =
            client.get_node_status(self.node).await.inspect_err(|_| self.begin_outage())?;
        let (now_ms, uptime_ms) = (read_unix_ms(), status.recovery.uptime_ms);
        // The process is new if it started after the last answer.
        if self.last_answer.1 > 0
            && (uptime_ms < self.last_answer.1
                || now_ms - uptime_ms as f64
                    > self.last_answer.0 + POLL_TIMEOUT.as_secs_f64() * 1e3)
        {
            self.begin_boot(false);
        }
        self.last_answer = (now_ms, uptime_ms);
        let alarm_count = self.part.alarm_counts.entry(self.node).or_default();
        *alarm_count = status.alarm_count.max(*alarm_count);
        ensure!(status.state == NodeState::Serving, "the state is {:?}", status.state);
        self.follow_recovery(&status).await?;
        ensure!(
            status.is_ready || self.outage_start_ms.is_none() && now_ms < self.shared.until_ms,
            "not ready: {:?}",
            status.recovery
        );
        if let Some(start_ms) = self.outage_start_ms.take() {
            self.part.outages.push((self.node, Interval::new(start_ms, now_ms)));
            self.part.ready_times.push((self.node, now_ms));
        }
        ensure!(
            status.recovery.unrecoverable == 0,
            "{} keys are unrecoverable",
            status.recovery.unrecoverable
        );
        Ok(())
    }

    fn begin_outage(&mut self) {
        self.outage_start_ms.get_or_insert(self.last_answer.0);
    }

    fn begin_boot(&mut self, is_replaced: bool) {
        self.begin_outage();
        self.share_history.begin_boot(is_replaced);
        self.repairs = self.shared.begin_inspection(self.node, InspectFilter::Repaired);
        (self.listed_count, self.last_answer.1) = (0, 0);
    }

    /// If a blank process answers at the node's address, approves it and tells its cell.
    async fn approve_replacement(&mut self, client: &Client) -> Result<()> {
        // A process that has answered a moment ago is not blank.
        if read_unix_ms() - self.last_answer.0 < 2.0 * ACTIVE_INTERVAL.as_secs_f64() * 1e3 {
            return Ok(());
        }
        let node = self.node;
        let Some(public_key) = probe_waiting_key(client, node).await? else { return Ok(()) };
        let state = client.get_cluster_state();
        if state
            .get_current_incarnation(node)
            .is_none_or(|(current, _)| current.public_key != public_key)
        {
            let change = sign_approval(client, &self.shared.operators, &[(node, public_key)])?;
            for peer in state
                .get_active_layouts()
                .filter_map(|layout| layout.find_cell(node))
                .flat_map(|cell| &cell.members)
            {
                let (client, peer, changes) = (client.clone(), peer.node_id, vec![change.clone()]);
                // A peer that is down receives the approval by gossip.
                tokio::spawn(async move { drop(client.submit_changes_to(peer, changes).await) });
            }
            self.begin_boot(true);
            let now_ms = read_unix_ms();
            let lost_ms = self.outage_start_ms.unwrap_or(now_ms);
            self.part.recoveries.push(RemoteRecovery::new(node, lost_ms, now_ms));
        }
        Ok(self.shared.client.submit_changes_to(node, list_changes(client)).await?)
    }

    async fn follow_recovery(&mut self, status: &NodeStatus) -> Result<()> {
        let now_ms = self.last_answer.0;
        let mut recovery =
            self.part.recoveries.last_mut().filter(|recovery| recovery.ready_ms.is_none());
        if let Some(recovery) = recovery.as_mut().filter(|recovery| recovery.ended_ms.is_none()) {
            recovery.blocked_key_count = status.recovery.blocked;
            recovery.peak_blocked_key_count =
                recovery.peak_blocked_key_count.max(status.recovery.blocked);
            recovery.started_ms = now_ms - status.recovery.uptime_ms as f64;
            recovery.ended_ms = status.recovery.is_complete.then_some(now_ms);
            recovery.progress.push((
                now_ms,
                self.share_history.count_recovered()
                    + status.recovery.repaired.saturating_sub(self.listed_count),
            ));
        }
        // One page per poll keeps the polls, which time the recovery, frequent.
        while self.listed_count < status.recovery.repaired {
            let (reports, is_last) = self.repairs.read_page(&self.shared.client).await?;
            self.listed_count += reports.len();
            let repairs = self.part.repairs.entry(self.node).or_default();
            let read_ms = read_unix_ms();
            repairs.extend(reports.iter().map(|report| (report.key_id, read_ms)));
            let comparison = self.share_history.record_repairs(&reports);
            if let Some(recovery) = &mut recovery {
                recovery.share_count = self.share_history.count_recovered();
                recovery.compared_share_count += comparison.compared_count;
                recovery.wrong_share_count += comparison.wrong_count;
            }
            if is_last || !status.is_ready {
                break;
            }
        }
        if let Some(recovery) = recovery {
            recovery.ready_ms = status.is_ready_with_all_peers().then_some(now_ms);
        }
        Ok(())
    }
}
