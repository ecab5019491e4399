//! The whole-cluster figure, from a report of the harness.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use keymend_crypto::Scheme;
use serde::Deserialize;

use crate::case::{Measurement, Operation};

/// The violations that leave the CPU time per successful operation valid.
const OVERLOAD_RULES: [&str; 3] = ["latency_exceeded", "recovery_too_slow", "request_failed"];

/// The CPU time of all node processes for each operation of one run, in microseconds.
#[derive(Clone)]
pub struct ClusterReport {
    /// The name of the report's directory.
    name: String,
    costs: Vec<(Operation, f64)>,
}

impl ClusterReport {
    pub fn list_measurements(&self) -> impl Iterator<Item = Measurement> {
        self.costs.iter().map(|&(operation, cpu_us)| Measurement {
            operation,
            implementation: format!("cluster, {}", self.name),
            median_us: cpu_us,
            minimum_us: cpu_us,
        })
    }
}

#[derive(Deserialize)]
struct ReportFile {
    violation_counts: BTreeMap<String, u64>,
    node_cpu_s: f64,
    key_creation_cpu_us: f64,
    sign: SignCounts,
    recoveries: Vec<Recovery>,
}

#[derive(Deserialize)]
struct Recovery {
    share_count: u64,
}

#[derive(Deserialize)]
struct SignCounts {
    succeeded: u64,
}

/// Loads the report that `argument` names as `SCHEME=PATH`.
pub fn load_cluster_report(argument: &str) -> Result<ClusterReport> {
    let (scheme, path) = argument.split_once('=').context("expected SCHEME=PATH")?;
    let scheme: Scheme = scheme.parse()?;
    let content = std::fs::read(path).with_context(|| format!("cannot read {path}"))?;
    let ReportFile { violation_counts, node_cpu_s, key_creation_cpu_us, sign, recoveries } =
        serde_json::from_slice(&content)
            .with_context(|| format!("{path} is not a harness report"))?;
    for (rule, count) in violation_counts {
        ensure!(OVERLOAD_RULES.contains(&&*rule), "{path} has {count} violations of {rule}");
        eprintln!("{path} has {count} violations of {rule}, so the machine was overloaded");
    }
    let share_count: u64 = recoveries.iter().map(|recovery| recovery.share_count).sum();
    ensure!(
        (sign.succeeded > 0) != (share_count > 0),
        "{path} needs either signatures or repaired shares"
    );
    let cpu_us = node_cpu_s * 1e6 / (sign.succeeded + share_count) as f64;
    let curve = scheme.get_curve();
    let operation =
        if share_count == 0 { Operation::Sign(scheme) } else { Operation::Repair(curve) };
    let name = Path::new(path).parent().and_then(Path::file_name).unwrap_or_default();
    Ok(ClusterReport {
        name: name.display().to_string(),
        costs: vec![(operation, cpu_us), (Operation::Create(curve), key_creation_cpu_us)],
    })
}
