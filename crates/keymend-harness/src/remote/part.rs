//! The partial reports. Times are milliseconds since the Unix epoch.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use keymend_protocol::{KeyId, NodeId};
use serde::{Deserialize, Serialize};

use super::histogram::Histogram;
use crate::check::Violations;
use crate::history::{History, Interval};
use crate::scenario::{Operation, Scenario};

/// Ends the name of every partial report.
pub const PART_SUFFIX: &str = ".part.json";
/// The width of the bins of a load's timeline.
pub const BIN_WIDTH_MS: f64 = 250.0;

/// What one command on one machine observed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    Creation(KeysPart),
    KeyCheck(KeysPart),
    Load(Box<LoadPart>),
    Monitor(MonitorPart),
}

/// One of `count` equal parts of the keys and the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

/// The result of `create-keys` or `check-keys`.
#[derive(Serialize, Deserialize)]
pub struct KeysPart {
    pub slice: Slice,
    pub interval: Interval,
    pub key_count: usize,
    pub violations: Violations,
}

/// The result of `load`.
#[derive(Serialize, Deserialize)]
pub struct LoadPart {
    pub slice: Slice,
    pub interval: Interval,
    pub scenario: Scenario,
    /// For each operation, the items that are not best-effort, and then those that are.
    pub bins: BTreeMap<Operation, [Bins; 2]>,
    /// The CPU time of the load generator.
    pub cpu_s: f64,
    /// The requests that failed or were late, and the other refreshes of their keys, with times since
    /// the start of the load. Any beyond the limit of this list are violations.
    pub incidents: History,
    pub violations: Violations,
}

/// Items by the bin of their scheduled time.
pub type Bins = BTreeMap<u64, Bin>;

/// The items of one bin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bin {
    pub latencies: Histogram,
    pub failed_count: usize,
    pub invalid_count: usize,
    pub late_count: usize,
    /// Late or failed.
    pub missed_count: usize,
}

/// The result of `monitor`.
#[derive(Default, Serialize, Deserialize)]
pub struct MonitorPart {
    /// When the monitor watched. `None` stands for a missing report.
    pub interval: Option<Interval>,
    /// From a node's last answer before a failed poll or a restart until it is ready again.
    pub outages: Vec<(NodeId, Interval)>,
    /// When a node reported ready after an outage.
    pub ready_times: Vec<(NodeId, f64)>,
    pub recoveries: Vec<RemoteRecovery>,
    /// When each node reported each repair, in order of time.
    pub repairs: BTreeMap<NodeId, Vec<(KeyId, f64)>>,
    /// The highest `alarm_count` in any status of each node.
    pub alarm_counts: BTreeMap<NodeId, u64>,
    /// The final shares whose hash was known earlier.
    pub final_compared_count: usize,
    pub violations: Violations,
}

/// The recovery of a replaced node.
#[derive(Clone, Serialize, Deserialize)]
pub struct RemoteRecovery {
    pub node: NodeId,
    /// The last answer of the old incarnation.
    pub lost_ms: f64,
    /// The last start of the process before the recovery ended.
    pub started_ms: f64,
    pub approved_ms: f64,
    pub ended_ms: Option<f64>,
    pub ready_ms: Option<f64>,
    pub share_count: usize,
    /// The shares whose hash was known before the loss.
    pub compared_share_count: usize,
    pub wrong_share_count: usize,
    pub blocked_key_count: usize,
    pub peak_blocked_key_count: usize,
    /// The number of repaired shares over time.
    pub progress: Vec<(f64, usize)>,
}

impl Part {
    /// Replaces the report `name` in `directory` atomically, because it may be copied at any time.
    pub fn write_file(&self, directory: &Path, name: &str) -> Result<()> {
        let temporary_path = directory.join(format!("{name}.tmp"));
        fs::write(&temporary_path, serde_json::to_vec(self)?)
            .with_context(|| format!("write {}", temporary_path.display()))?;
        Ok(fs::rename(temporary_path, directory.join(format!("{name}{PART_SUFFIX}")))?)
    }
}

impl MonitorPart {
    /// Adds the observations of other nodes.
    pub fn merge_part(&mut self, other: Self) {
        self.outages.extend(other.outages);
        self.ready_times.extend(other.ready_times);
        self.recoveries.extend(other.recoveries);
        self.repairs.extend(other.repairs);
        self.alarm_counts.extend(other.alarm_counts);
        self.final_compared_count += other.final_compared_count;
        self.violations.merge_violations(other.violations);
    }
}

impl RemoteRecovery {
    /// Returns a recovery that has just been approved.
    pub fn new(node: NodeId, lost_ms: f64, approved_ms: f64) -> Self {
        Self {
            node,
            lost_ms,
            started_ms: approved_ms,
            approved_ms,
            ended_ms: None,
            ready_ms: None,
            share_count: 0,
            compared_share_count: 0,
            wrong_share_count: 0,
            blocked_key_count: 0,
            peak_blocked_key_count: 0,
            progress: vec![(approved_ms, 0)],
        }
    }
}

impl Bin {
    pub fn add_bin(&mut self, other: &Self) {
        self.latencies.add_histogram(&other.latencies);
        self.failed_count += other.failed_count;
        self.invalid_count += other.invalid_count;
        self.late_count += other.late_count;
        self.missed_count += other.missed_count;
    }
}

impl FromStr for Slice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text
            .split_once('/')
            .and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let slice = numbers.map(|(index, count)| Self { index, count });
        slice
            .filter(|slice| slice.index < slice.count)
            .ok_or_else(|| "expected INDEX/COUNT with INDEX from 0 to COUNT - 1".into())
    }
}
