//! `report.json`.

use std::collections::BTreeMap;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::KeyState;
use keymend_testbed::load::LatencySummary;
use serde::Serialize;

use crate::check::{Analysis, Recovery, Rule, RunRecord, Violations};
use crate::counters::Counters;
use crate::events::{ClientChange, ExecutedFault};
use crate::history::{Interval, Item, Request};
use crate::scan::ScanSummary;
use crate::scenario::Operation;

/// The result of a run.
#[derive(Default, Serialize)]
pub struct Report {
    pub passed: bool,
    /// The first violations of each rule.
    pub violations: Vec<String>,
    pub violation_counts: BTreeMap<Rule, usize>,
    #[serde(flatten)]
    pub measurements: Measurements,
    pub sign: ItemSummary,
    /// From each `destroy` until that node's recovery ends.
    pub sign_during_recovery: ItemSummary,
    /// From the start of each recovering node until its recovery ends.
    pub sign_during_rebuild: ItemSummary,
    /// The requests that are in neither of the above.
    pub sign_outside_recovery: ItemSummary,
    pub sign_by_scheme: BTreeMap<Scheme, ItemSummary>,
    /// The part of `sign` that is not best-effort.
    pub sign_guaranteed: ItemSummary,
    pub sign_best_effort: ItemSummary,
    /// Best-effort items that succeeded, per second in which a best-effort stream ran.
    pub best_effort_rate: f64,
    pub create_key: ItemSummary,
    pub refresh_key: ItemSummary,
    pub get_key: ItemSummary,
    pub recoveries: Vec<RecoverySummary>,
    pub lost_key_count: usize,
    pub faults: Vec<ExecutedFault>,
    pub client_changes: Vec<ClientChange>,
    pub scan: ScanSummary,
}

/// What the harness measures besides requests and recoveries.
#[derive(Default, Serialize)]
pub struct Measurements {
    /// Until all nodes first report ready.
    pub startup_s: f64,
    pub key_creation_s: f64,
    /// All node processes, per initial key.
    pub key_creation_cpu_us: f64,
    /// All node processes, while the load runs.
    pub node_cpu_s: f64,
    /// The load generator, the SDK, the proxy and the monitors, while the load runs.
    pub harness_cpu_s: f64,
    /// Other programs on the machine, while the load runs. They can cause latency violations.
    pub other_cpu_s: f64,
    /// The time for which the hypervisor withheld cores, summed over them, while the load runs.
    pub steal_s: f64,
    /// The TCP payload between nodes, as the kernel counts it, while the load runs. `None` if it does not.
    pub peer_bytes: Option<u64>,
    /// The TCP segments that carried `peer_bytes`.
    pub peer_segment_count: Option<u64>,
    /// The signing attempts that the nodes started, while the load runs.
    pub attempt_count: u64,
    /// The increase of each counter of `/metrics`, summed over the nodes, while the load runs.
    pub node_counters: Counters,
    pub node_peak_rss_bytes: u64,
    /// The alarms that all processes logged.
    pub alarm_count: usize,
}

/// The cumulative CPU seconds of the nodes, the harness and other programs, and the steal time, at one time.
#[derive(Clone, Copy)]
pub struct CpuSample {
    pub at_s: f64,
    pub cpu_s: [f64; 4],
}

impl Measurements {
    /// Sets `node_counters`, and the `attempt_count` that they contain.
    pub fn set_node_counters(&mut self, counters: Counters) {
        self.attempt_count = counters.count_attempts() as u64;
        self.node_counters = counters;
    }

    /// Returns measurements with only the CPU times between the first and the last of `samples`.
    pub fn from_cpu_samples(samples: &[CpuSample]) -> Self {
        let [node_cpu_s, harness_cpu_s, other_cpu_s, steal_s] = std::array::from_fn(|index| {
            samples
                .array_windows()
                .map(|[earlier, later]| later.cpu_s[index] - earlier.cpu_s[index])
                .sum::<f64>()
                .max(0.0)
        });
        Self { node_cpu_s, harness_cpu_s, other_cpu_s, steal_s, ..Self::default() }
    }
}

/// Counts of items. "With quorum" means not allowed to fail, which a best-effort item never is.
#[derive(Default, Serialize)]
pub struct ItemSummary {
    pub requested: usize,
    pub succeeded: usize,
    pub invalid: usize,
    pub failed_with_quorum: usize,
    pub failed_without_quorum: usize,
    pub over_deadline: usize,
    pub latency_ms: LatencySummary,
}

/// One recovery.
#[derive(Serialize)]
pub struct RecoverySummary {
    pub node: NodeId,
    /// The removed shares that were reported recovered.
    pub share_count: usize,
    pub wrong_share_count: usize,
    /// The keys that the node reports as blocked at the end of the run.
    pub blocked_key_count: usize,
    pub peak_blocked_key_count: usize,
    pub recovery_s: f64,
    /// `None` if the process was killed before it could sign with every peer.
    pub ready_s: Option<f64>,
    pub is_complete: bool,
}

impl Report {
    /// Summarizes a run that reached its checks.
    pub fn new(
        run: &RunRecord,
        analysis: &Analysis,
        measurements: Measurements,
        scan: ScanSummary,
    ) -> Self {
        let recoveries = &analysis.recoveries;
        let losses: Vec<_> = recoveries
            .iter()
            .filter(|recovery| recovery.follows_destroy)
            .map(Recovery::get_interval)
            .collect();
        let rebuilds: Vec<_> = recoveries
            .iter()
            .filter_map(|recovery| {
                Some(Interval { start_ms: recovery.started_ms?, ..recovery.get_interval() })
            })
            .collect();
        let is_inside = |request: &Request, windows: &[Interval]| {
            windows.iter().any(|window| window.overlaps(request.interval))
        };
        let summarize = |operation, is_selected: &dyn Fn(&Request, &Item) -> bool| {
            summarize_items(run, analysis, operation, is_selected)
        };
        let summarize_scheme =
            |scheme| (scheme, summarize(Operation::Sign, &|_, item| item.scheme == scheme));
        Self {
            measurements,
            sign: summarize(Operation::Sign, &|_, _| true),
            sign_during_recovery: summarize(Operation::Sign, &|request, _| {
                is_inside(request, &losses)
            }),
            sign_during_rebuild: summarize(Operation::Sign, &|request, _| {
                is_inside(request, &rebuilds)
            }),
            sign_outside_recovery: summarize(Operation::Sign, &|request, _| {
                !is_inside(request, &losses) && !is_inside(request, &rebuilds)
            }),
            sign_by_scheme: Scheme::ALL
                .into_iter()
                .map(summarize_scheme)
                .filter(|(_, summary)| summary.requested > 0)
                .collect(),
            sign_guaranteed: summarize(Operation::Sign, &|request, _| !request.is_best_effort),
            sign_best_effort: summarize(Operation::Sign, &|request, _| request.is_best_effort),
            best_effort_rate: analysis.best_effort_rate,
            create_key: summarize(Operation::CreateKey, &|_, _| true),
            refresh_key: summarize(Operation::RefreshKey, &|_, _| true),
            get_key: summarize(Operation::GetKey, &|_, _| true),
            recoveries: recoveries
                .iter()
                .filter_map(|recovery| summarize_recovery(run, recovery))
                .collect(),
            lost_key_count: analysis.lost_keys.len(),
            faults: run.events.faults.clone(),
            client_changes: run.events.client_changes.clone(),
            scan,
            ..Self::from_violations(&analysis.violations)
        }
    }

    /// Returns a report with only the verdict.
    pub fn from_violations(violations: &Violations) -> Self {
        Self {
            passed: violations.is_empty(),
            violations: violations.list_messages(),
            violation_counts: violations.count_by_rule(),
            ..Self::default()
        }
    }
}

fn summarize_items(
    run: &RunRecord,
    analysis: &Analysis,
    operation: Operation,
    is_selected: &dyn Fn(&Request, &Item) -> bool,
) -> ItemSummary {
    let mut summary = ItemSummary::default();
    let mut latencies_ms = Vec::new();
    let requests = run.history.requests.iter().zip(&analysis.verdicts);
    for (request, verdicts) in requests.filter(|(request, _)| request.operation == operation) {
        for (item, verdict) in
            request.items.iter().zip(verdicts).filter(|(item, _)| is_selected(request, item))
        {
            summary.requested += 1;
            summary.invalid += usize::from(verdict.is_invalid);
            summary.over_deadline += usize::from(verdict.is_over_deadline);
            *match (item.outcome.get_error(), verdict.must_succeed) {
                (None, _) => &mut summary.succeeded,
                (Some(_), true) => &mut summary.failed_with_quorum,
                (Some(_), false) => &mut summary.failed_without_quorum,
            } += 1;
            latencies_ms.push(request.interval.get_length_ms());
        }
    }
    ItemSummary { latency_ms: LatencySummary::from_samples(latencies_ms), ..summary }
}

/// Returns `None` for a recovery that never started, or that a later fault ended.
fn summarize_recovery(run: &RunRecord, recovery: &Recovery) -> Option<RecoverySummary> {
    let final_state = run
        .final_state
        .running_nodes
        .get(&recovery.node)
        .filter(|_| recovery.superseded_ms.is_none());
    let states = final_state.into_iter().flat_map(|state| state.unrecovered.values());
    Some(RecoverySummary {
        node: recovery.node,
        share_count: recovery.shares.values().filter(|share| share.recovered_ms.is_some()).count(),
        wrong_share_count: recovery.wrong_share_count,
        blocked_key_count: states.filter(|state| matches!(state, KeyState::Blocked(_))).count(),
        peak_blocked_key_count: recovery.peak_blocked_key_count,
        recovery_s: recovery.get_duration_s(run.final_state.taken_ms)?,
        ready_s: recovery
            .ready_ms
            .zip(recovery.started_ms)
            .map(|(ready_ms, started_ms)| (ready_ms - started_ms) / 1e3),
        is_complete: recovery.ended_ms.is_some(),
    })
}
