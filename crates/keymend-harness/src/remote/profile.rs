//! When requests were late, and what the machines did meanwhile.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use keymend_testbed::load::LatencySummary;
use serde::Serialize;

use super::part::{BIN_WIDTH_MS, Bin, Bins};
use super::usage::{Resources, UsageLog, measure_usage};
use crate::counters::Counters;
use crate::history::Interval;

/// The time before the first miss over which the rate is averaged.
const PEAK_WINDOW_MS: f64 = 2000.0;
const SHOWN_MACHINE_COUNT: usize = 5;

/// The signing load by time and by machine.
#[derive(Serialize)]
pub struct Profile {
    /// The items per second that were offered just before the first late or failed one, if any.
    rate_before_first_miss: Option<f64>,
    intervals: Vec<IntervalSummary>,
    /// The busiest first.
    machines: Vec<MachineSummary>,
}

#[derive(Serialize)]
struct IntervalSummary {
    start_s: f64,
    duration_s: f64,
    guaranteed: IntervalItems,
    best_effort: IntervalItems,
    /// Peer and API traffic of all machines, with each byte counted once.
    cluster_mb_s: f64,
    node_cores: f64,
    busiest_machine: Option<MachineSummary>,
    node_counters: Counters,
}

/// The signing items that were scheduled in one interval.
#[derive(Serialize)]
struct IntervalItems {
    offered_rate: f64,
    on_time_rate: f64,
    /// Late or failed, whether or not a fault excuses them.
    missed_count: usize,
    failed_count: usize,
    latency_ms: LatencySummary,
}

#[derive(Serialize)]
struct MachineSummary {
    machine: usize,
    machine_cores: f64,
    node_cores: f64,
    steal_cores: f64,
    received_peer_mb_s: f64,
    segments_per_s: f64,
}

impl Profile {
    /// Divides `window` into intervals of `width_ms`. `bins` are the guaranteed and best-effort ones.
    pub fn new(
        bins: &[Bins; 2],
        usages: &BTreeMap<usize, Vec<UsageLog>>,
        window: Interval,
        width_ms: f64,
    ) -> Self {
        let summarize_interval = |index: u32| {
            let offset_ms = f64::from(index) * width_ms;
            let start_ms = window.start_ms + offset_ms;
            let interval = Interval::new(start_ms, window.end_ms.min(start_ms + width_ms));
            let [guaranteed, best_effort] =
                bins.each_ref().map(|bins| summarize_items(bins, interval));
            let (resources, node_counters) = measure_usage(usages.values().flatten(), interval);
            let duration_s = interval.get_length_ms() / 1e3;
            IntervalSummary {
                start_s: offset_ms / 1e3,
                duration_s,
                guaranteed,
                best_effort,
                cluster_mb_s: (resources.accepted_peer_bytes + resources.api_bytes)
                    / duration_s
                    / 1e6,
                node_cores: resources.node_cpu_ms / interval.get_length_ms(),
                busiest_machine: summarize_machines(usages, interval).into_iter().next(),
                node_counters,
            }
        };
        let misses = bins.iter().flatten().filter(|(_, bin)| bin.missed_count > 0);
        let measure_earlier_rate = |index: u64| {
            let end_ms = index as f64 * BIN_WIDTH_MS;
            let interval = Interval::new(end_ms - PEAK_WINDOW_MS, end_ms);
            bins.iter().map(|bins| summarize_items(bins, interval).offered_rate).sum()
        };
        let interval_count = (window.get_length_ms().round() / width_ms).ceil() as u32;
        Self {
            rate_before_first_miss: misses.map(|(index, _)| *index).min().map(measure_earlier_rate),
            intervals: (0..interval_count).map(summarize_interval).collect(),
            machines: summarize_machines(usages, window),
        }
    }

    /// Returns the cores that all nodes used, at the middle of each interval.
    pub fn trace_node_cores(&self) -> Vec<(f64, f64)> {
        self.intervals
            .iter()
            .map(|interval| (interval.start_s + interval.duration_s / 2.0, interval.node_cores))
            .collect()
    }

    fn write_intervals(
        &self,
        formatter: &mut Formatter<'_>,
        title: &str,
        select_items: fn(&IntervalSummary) -> &IntervalItems,
    ) -> fmt::Result {
        if self.intervals.iter().all(|interval| select_items(interval).offered_rate == 0.0) {
            return Ok(());
        }
        writeln!(
            formatter,
            "{title:<11} offered/s on time/s  missed  failed  p50 ms  p99 ms  max ms    MB/s attempts/s  busiest machine"
        )?;
        for interval in &self.intervals {
            let IntervalSummary { start_s, duration_s, cluster_mb_s, .. } = interval;
            let IntervalItems {
                offered_rate,
                on_time_rate,
                missed_count,
                failed_count,
                latency_ms,
            } = select_items(interval);
            let LatencySummary { p50, p99, max, .. } = latency_ms;
            write!(formatter, "{start_s:>9} s{offered_rate:>10.0}{on_time_rate:>10.0}")?;
            write!(formatter, "{missed_count:>8}{failed_count:>8}{p50:>8.1}{p99:>8.1}{max:>8.1}")?;
            if let Some(MachineSummary { machine, machine_cores, .. }) = interval.busiest_machine {
                let attempt_rate = interval.node_counters.count_attempts() / duration_s;
                write!(formatter, "{cluster_mb_s:>8.1}{attempt_rate:>11.0}")?;
                write!(formatter, "  {machine}: {machine_cores:.2} cores")?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }

    /// Writes the counters of the first interval, the first with a miss and that with the most.
    fn write_counters(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let count_misses = |interval: &&IntervalSummary| {
            (interval.guaranteed.missed_count, interval.best_effort.missed_count)
        };
        let with_misses =
            || self.intervals.iter().filter(|interval| count_misses(interval) > (0, 0));
        let selected =
            [self.intervals.first(), with_misses().next(), with_misses().max_by_key(count_misses)];
        let mut selected: Vec<_> = selected.into_iter().flatten().collect();
        selected.dedup_by_key(|interval| interval.start_s);
        for IntervalSummary { start_s, duration_s, node_counters, .. } in selected {
            write!(formatter, "node counters per second from {start_s} s:")?;
            for (name, increase) in &node_counters.0 {
                write!(formatter, " {name}={:.1}", increase / duration_s)?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

fn summarize_items(bins: &Bins, interval: Interval) -> IntervalItems {
    let [start, end] =
        [interval.start_ms, interval.end_ms].map(|at_ms| (at_ms / BIN_WIDTH_MS) as u64);
    let mut total = Bin::default();
    bins.range(start..end).for_each(|(_, bin)| total.add_bin(bin));
    let (count, duration_s) = (total.latencies.count_samples(), interval.get_length_ms() / 1e3);
    IntervalItems {
        offered_rate: count as f64 / duration_s,
        on_time_rate: (count - total.missed_count) as f64 / duration_s,
        missed_count: total.missed_count,
        failed_count: total.failed_count,
        latency_ms: total.latencies.summarize_latency(),
    }
}

fn summarize_machines(
    usages: &BTreeMap<usize, Vec<UsageLog>>,
    interval: Interval,
) -> Vec<MachineSummary> {
    let duration_ms = interval.get_length_ms();
    let summarize_machine = |(machine, logs): (&usize, &Vec<UsageLog>)| {
        let (
            Resources { machine_cpu_ms, node_cpu_ms, machine_segment_count, steal_ms, .. },
            counters,
        ) = measure_usage(logs, interval);
        MachineSummary {
            machine: *machine,
            machine_cores: machine_cpu_ms / duration_ms,
            node_cores: node_cpu_ms / duration_ms,
            steal_cores: steal_ms / duration_ms,
            received_peer_mb_s: counters.sum_series("peer_received_bytes") / duration_ms / 1e3,
            segments_per_s: machine_segment_count / duration_ms * 1e3,
        }
    };
    let mut machines: Vec<_> =
        usages.iter().filter(|_| duration_ms > 0.0).map(summarize_machine).collect();
    machines.sort_by(|left, right| right.machine_cores.total_cmp(&left.machine_cores));
    machines
}

impl Display for Profile {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write_intervals(formatter, "guaranteed", |interval| &interval.guaranteed)?;
        self.write_intervals(formatter, "best effort", |interval| &interval.best_effort)?;
        if let Some(rate) = self.rate_before_first_miss {
            writeln!(formatter, "offered before the first late or failed item: {rate:.0}/s")?;
        }
        let Some(median) = self.machines.get(self.machines.len() / 2) else { return Ok(()) };
        let busiest =
            self.machines.iter().take(SHOWN_MACHINE_COUNT).map(|summary| ("busy", summary));
        for (label, summary) in busiest.chain([("median", median)]) {
            writeln!(
                formatter,
                "{label} machine {}: {:.2} cores, {:.2} in nodes, {:.2} steal time, {:.1} MB/s from peers, {:.0} TCP segments/s",
                summary.machine,
                summary.machine_cores,
                summary.node_cores,
                summary.steal_cores,
                summary.received_peer_mb_s,
                summary.segments_per_s
            )?;
        }
        self.write_counters(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_rate_before_the_first_miss() {
        // Bin `index` has `index` items. From 13 s on, each bin has one miss.
        let build_bin = |index: u64| {
            let mut bin = Bin { missed_count: usize::from(index >= 52), ..Bin::default() };
            (0..index).for_each(|_| bin.latencies.add_sample(1.0));
            (index, bin)
        };
        let bins = [(40..56).map(build_bin).collect(), Bins::new()];
        let profile =
            Profile::new(&bins, &BTreeMap::new(), Interval::new(10_000.0, 14_000.0), 3000.0);
        assert_eq!(profile.rate_before_first_miss, Some(190.0));
        let items = profile.intervals.iter().map(|interval| &interval.guaranteed);
        let rows: Vec<_> = items
            .map(|items| (items.offered_rate, items.on_time_rate, items.missed_count))
            .collect();
        assert_eq!(rows, [(182.0, 182.0, 0), (214.0, 210.0, 4)]);
    }
}
