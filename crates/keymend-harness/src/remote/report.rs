//! Builds one report from the partial reports.

use std::collections::BTreeMap;
use std::fmt;

use keymend_protocol::NodeId;
use serde::Serialize;

use super::faults::DeclaredFaults;
use super::part::{
    BIN_WIDTH_MS, Bin, Bins, KeysPart, LoadPart, MonitorPart, RemoteRecovery, Slice,
};
use super::profile::Profile;
use super::usage::{UsageLog, measure_usage};
use super::verdict::{check_incidents, check_monitor};
use crate::check::{
    Rule, Violations, check_alarms, check_best_effort_rate, check_timely_signature_rate,
};
use crate::events::LoggedAlarm;
use crate::history::Interval;
use crate::output::{ItemSummary, Measurements, RecoverySummary, Report, Timeline, TimelineBin};
use crate::scenario::Operation;

/// The report of a local run, with the fields that only this mode has.
#[derive(Serialize)]
pub struct MergedReport {
    #[serde(flatten)]
    pub report: Report,
    created_key_count: usize,
    /// The confirmed keys that signed after the load.
    checked_key_count: usize,
    /// The recovered shares whose salted hash was known before the loss.
    compared_share_count: usize,
    /// The runs of `start` whose usage is included.
    usage_report_count: usize,
    /// In milliseconds since the start of the load.
    outages: Vec<(NodeId, Interval)>,
    #[serde(flatten)]
    profile: Profile,
    timeline: Vec<TimelineBin>,
}

/// Everything that the machines recorded.
#[derive(Default)]
pub struct Parts {
    pub creations: Vec<KeysPart>,
    pub key_checks: Vec<KeysPart>,
    pub loads: Vec<LoadPart>,
    pub monitor: MonitorPart,
    /// By machine.
    pub usages: BTreeMap<usize, Vec<UsageLog>>,
    pub alarms: Vec<LoggedAlarm>,
    pub faults: DeclaredFaults,
}

/// The operation and the scheduled time of a failed item that was allowed to fail.
type ExemptFailure = (Operation, f64);

impl Parts {
    /// Judges the parts, and summarizes them in intervals of `interval_ms`.
    pub fn build_report(&self, interval_ms: f64) -> (MergedReport, Timeline) {
        let window = span_intervals(self.loads.iter().map(|load| load.interval));
        let recoveries = &self.monitor.recoveries;
        let build_windows = |get_start_ms: fn(&RemoteRecovery) -> f64| -> Vec<_> {
            recoveries
                .iter()
                .map(|recovery| Interval::new(get_start_ms(recovery), recovery.ended_ms))
                .collect()
        };
        let (losses, rebuilds) = (
            build_windows(|recovery| recovery.lost_ms),
            build_windows(|recovery| recovery.started_ms),
        );
        let is_inside =
            |bin: Interval, windows: &[Interval]| windows.iter().any(|window| window.overlaps(bin));
        let (mut violations, excused) = self.collect_violations();
        let best_effort_rate = self.check_best_effort_rate(&mut violations);
        self.check_timely_signature_rate(&mut violations);
        let summarize_items = |operation, is_selected: &dyn Fn(Interval) -> bool| {
            self.summarize_items(operation, &[false, true], &excused, is_selected)
        };
        let sign_best_effort = self.summarize_items(Operation::Sign, &[true], &[], |_| true);
        let report = Report {
            measurements: self.build_measurements(window),
            sign_guaranteed: self.summarize_items(Operation::Sign, &[false], &excused, |_| true),
            sign_best_effort,
            best_effort_rate,
            sign: summarize_items(Operation::Sign, &|_| true),
            sign_during_recovery: summarize_items(Operation::Sign, &|bin| is_inside(bin, &losses)),
            sign_during_rebuild: summarize_items(Operation::Sign, &|bin| is_inside(bin, &rebuilds)),
            sign_outside_recovery: summarize_items(Operation::Sign, &|bin| {
                !is_inside(bin, &losses)
            }),
            create_key: summarize_items(Operation::CreateKey, &|_| true),
            refresh_key: summarize_items(Operation::RefreshKey, &|_| true),
            get_key: summarize_items(Operation::GetKey, &|_| true),
            recoveries: recoveries.iter().map(summarize_recovery).collect(),
            ..Report::from_violations(&violations)
        };
        let sign_bins = [false, true].map(|class| self.merge_bins(Operation::Sign, &[class]));
        let profile = Profile::new(&sign_bins, &self.usages, window, interval_ms);
        let timeline = self.build_timeline(window.start_ms, &profile);
        let shift_outage = |(node, outage): &(NodeId, Interval)| {
            (
                *node,
                Interval::new(outage.start_ms - window.start_ms, outage.end_ms - window.start_ms),
            )
        };
        let merged = MergedReport {
            report,
            created_key_count: self.creations.iter().map(|part| part.key_count).sum(),
            checked_key_count: self.key_checks.iter().map(|part| part.key_count).sum(),
            compared_share_count: recoveries
                .iter()
                .map(|recovery| recovery.compared_share_count)
                .sum(),
            usage_report_count: self.usages.values().flatten().count(),
            profile,
            outages: self.monitor.outages.iter().map(shift_outage).collect(),
            timeline: timeline.bins.clone(),
        };
        (merged, timeline)
    }

    fn build_measurements(&self, window: Interval) -> Measurements {
        let logs = || self.usages.values().flatten();
        let (resources, counters) = measure_usage(logs(), window);
        let creation = span_intervals(self.creations.iter().map(|part| part.interval));
        let convert_count = |count: f64| (count > 0.0).then_some(count as u64);
        let mut measurements = Measurements {
            alarm_count: self.alarms.len(),
            key_creation_s: creation.get_length_ms() / 1e3,
            node_cpu_s: resources.node_cpu_ms / 1e3,
            harness_cpu_s: self.loads.iter().map(|load| load.cpu_s).sum(),
            other_cpu_s: (resources.machine_cpu_ms - resources.node_cpu_ms) / 1e3,
            steal_s: resources.steal_ms / 1e3,
            peer_bytes: convert_count(resources.accepted_peer_bytes),
            peer_segment_count: convert_count(resources.accepted_peer_segment_count),
            node_peak_rss_bytes: logs()
                .map(|log| log.get_peak_rss_bytes(window.end_ms))
                .max()
                .unwrap_or(0),
            ..Measurements::default()
        };
        measurements.set_node_counters(counters);
        measurements
    }

    fn check_best_effort_rate(&self, violations: &mut Violations) -> f64 {
        let bins = self
            .loads
            .iter()
            .flat_map(|load| load.bins.values())
            .flat_map(|[_, bins]| bins.values());
        let success_count = bins.map(|bin| bin.latencies.count_samples() - bin.failed_count).sum();
        self.loads
            .first()
            .map_or(0.0, |load| check_best_effort_rate(&load.scenario, success_count, violations))
    }

    fn check_timely_signature_rate(&self, violations: &mut Violations) {
        let bins = self.merge_bins(Operation::Sign, &[false, true]);
        let count = bins.values().map(|bin| bin.latencies.count_samples() - bin.missed_count).sum();
        if let Some(load) = self.loads.first() {
            check_timely_signature_rate(&load.scenario, count, violations);
        }
    }

    fn collect_violations(&self) -> (Violations, Vec<ExemptFailure>) {
        let mut violations = self.monitor.violations.clone();
        let keys_parts = self.creations.iter().chain(&self.key_checks).map(|part| &part.violations);
        keys_parts
            .chain(self.loads.iter().map(|part| &part.violations))
            .for_each(|other| violations.merge_violations(other.clone()));
        check_slices(
            "create-keys",
            self.creations.iter().map(|part| part.slice).collect(),
            &mut violations,
        );
        check_slices(
            "check-keys",
            self.key_checks.iter().map(|part| part.slice).collect(),
            &mut violations,
        );
        check_slices("load", self.loads.iter().map(|part| part.slice).collect(), &mut violations);
        check_monitor(&self.monitor, &self.loads, &self.faults, &mut violations);
        let alarm_counts = self.monitor.alarm_counts.clone().into_iter();
        check_alarms(&self.alarms, alarm_counts, &mut violations);
        let mut excused = Vec::new();
        for load in &self.loads {
            let verdicts = check_incidents(load, &self.monitor, &self.faults, &mut violations);
            for (request, verdicts) in load.incidents.requests.iter().zip(verdicts) {
                let failure =
                    (request.operation, load.interval.start_ms + request.interval.start_ms);
                let items = request.items.iter().zip(verdicts).filter(|(item, verdict)| {
                    !request.is_best_effort
                        && item.outcome.get_error().is_some()
                        && !verdict.must_succeed
                });
                excused.extend(items.map(|_| failure));
            }
        }
        let limit_s = self.loads.first().and_then(|load| load.scenario.expect.max_recovery_s);
        let limit_s = limit_s.unwrap_or(f64::INFINITY);
        for summary in self
            .monitor
            .recoveries
            .iter()
            .map(summarize_recovery)
            .filter(|summary| summary.recovery_s > limit_s)
        {
            let message = format_args!(
                "the recovery of node {} took {:.3} s; max_recovery_s is {limit_s}",
                summary.node, summary.recovery_s
            );
            violations.add_violation(Rule::RecoveryTooSlow, message);
        }
        (violations, excused)
    }

    /// Adds up the bins of `operation` whose `best_effort` value is in `classes`.
    fn merge_bins(&self, operation: Operation, classes: &[bool]) -> Bins {
        let mut bins = Bins::new();
        let pairs = self.loads.iter().filter_map(|load| load.bins.get(&operation));
        for (index, bin) in
            pairs.flat_map(|pair| classes.iter().flat_map(|class| &pair[usize::from(*class)]))
        {
            bins.entry(*index).or_default().add_bin(bin);
        }
        bins
    }

    fn summarize_items(
        &self,
        operation: Operation,
        classes: &[bool],
        excused: &[ExemptFailure],
        is_selected: impl Fn(Interval) -> bool,
    ) -> ItemSummary {
        let is_bin_selected = |index: u64| {
            is_selected(Interval::new(
                index as f64 * BIN_WIDTH_MS,
                (index + 1) as f64 * BIN_WIDTH_MS,
            ))
        };
        let [mut total, best_effort] = [false, true].map(|class| {
            let mut sum = Bin::default();
            for (index, bin) in self.merge_bins(operation, &[class]) {
                if classes.contains(&class) && is_bin_selected(index) {
                    sum.add_bin(&bin);
                }
            }
            sum
        });
        total.add_bin(&best_effort);
        let is_counted = |(other, start_ms): &&ExemptFailure| {
            *other == operation && is_bin_selected((start_ms / BIN_WIDTH_MS) as u64)
        };
        let excused_count = excused.iter().filter(is_counted).count() + best_effort.failed_count;
        ItemSummary {
            requested: total.latencies.count_samples(),
            succeeded: total.latencies.count_samples() - total.failed_count,
            invalid: total.invalid_count,
            failed_with_quorum: total.failed_count - excused_count,
            failed_without_quorum: excused_count,
            over_deadline: total.late_count - best_effort.late_count,
            latency_ms: total.latencies.summarize_latency(),
        }
    }

    fn build_timeline(&self, start_ms: f64, profile: &Profile) -> Timeline {
        let convert_time = |at_ms: f64| (at_ms - start_ms) / 1e3;
        let build_bin = |(index, bin): (u64, Bin)| TimelineBin {
            start_s: convert_time(index as f64 * BIN_WIDTH_MS).max(0.0),
            latency_ms: bin.latencies.summarize_latency(),
            success_rate: (bin.latencies.count_samples() - bin.failed_count) as f64 * 1e3
                / BIN_WIDTH_MS,
            failure_rate: bin.failed_count as f64 * 1e3 / BIN_WIDTH_MS,
        };
        let trace_progress = |recovery: &RemoteRecovery| {
            (
                format!("node {}", recovery.node),
                recovery
                    .progress
                    .iter()
                    .map(|(at_ms, count)| (convert_time(*at_ms), *count as f64))
                    .collect(),
            )
        };
        let has_load = !self.loads.is_empty();
        Timeline {
            cpu: vec![("nodes".into(), profile.trace_node_cores())],
            bins: self
                .merge_bins(Operation::Sign, &[false, true])
                .into_iter()
                .map(build_bin)
                .collect(),
            recoveries: self
                .monitor
                .recoveries
                .iter()
                .filter(|_| has_load)
                .map(trace_progress)
                .collect(),
            markers: self
                .monitor
                .outages
                .iter()
                .filter(|_| has_load)
                .map(|(node, outage)| (convert_time(outage.start_ms), format!("node {node} down")))
                .collect(),
        }
    }
}

/// A step need not have run, but if it has, each of its slices must have reported once.
fn check_slices(step: &str, mut slices: Vec<Slice>, violations: &mut Violations) {
    slices.sort_by_key(|slice| slice.index);
    let count = slices.first().map_or(0, |slice| slice.count);
    if !slices.iter().copied().eq((0..count).map(|index| Slice { index, count })) {
        let indexes: Vec<_> = slices.iter().map(|slice| slice.index).collect();
        violations.add_violation(
            Rule::RunFailed,
            format_args!(
                "{step} has reports of the slices {indexes:?}, expected each of {count} once"
            ),
        );
    }
}

fn span_intervals(intervals: impl Iterator<Item = Interval>) -> Interval {
    let join = |left: Interval, right: Interval| {
        Interval::new(left.start_ms.min(right.start_ms), left.end_ms.max(right.end_ms))
    };
    intervals.reduce(join).unwrap_or(Interval::new(0.0, 0.0))
}

fn summarize_recovery(recovery: &RemoteRecovery) -> RecoverySummary {
    let last_poll_ms = recovery.progress.last().map_or(recovery.approved_ms, |(at_ms, _)| *at_ms);
    RecoverySummary {
        node: recovery.node,
        share_count: recovery.share_count,
        wrong_share_count: recovery.wrong_share_count,
        blocked_key_count: recovery.blocked_key_count,
        peak_blocked_key_count: recovery.peak_blocked_key_count,
        recovery_s: (last_poll_ms - recovery.started_ms) / 1e3,
        ready_s: recovery.ready_ms.map(|ready_ms| (ready_ms - recovery.started_ms) / 1e3),
        is_complete: recovery.ended_ms.is_some(),
    }
}

impl fmt::Display for MergedReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "created {} keys in {:.1} s, checked {} afterwards, compared {} recovered shares, saw {} outages, read {} usage reports",
            self.created_key_count,
            self.report.measurements.key_creation_s,
            self.checked_key_count,
            self.compared_share_count,
            self.outages.len(),
            self.usage_report_count
        )?;
        self.profile.fmt(formatter)?;
        self.report.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_every_slice_once() {
        for (indexes, is_complete) in [(&[1, 0][..], true), (&[0], false), (&[0, 1, 1], false)] {
            let slices = indexes.iter().map(|index| Slice { index: *index, count: 2 }).collect();
            let mut violations = Violations::default();
            check_slices("load", slices, &mut violations);
            assert_eq!(violations.is_empty(), is_complete, "{indexes:?}");
        }
    }
}
