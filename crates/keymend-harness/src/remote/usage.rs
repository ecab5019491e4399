//! The log of one machine's CPU time, traffic and node counters. It grows by one line per sample.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::history::Interval;

/// Ends the name of every usage log.
pub const USAGE_SUFFIX: &str = ".usage.jsonl";

/// What the kernel counts for one machine.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Resources {
    pub node_cpu_ms: f64,
    /// All programs and the kernel.
    pub machine_cpu_ms: f64,
    /// The TCP payload of the peer connections that this machine accepted, in both directions.
    pub accepted_peer_bytes: f64,
    pub accepted_peer_segment_count: f64,
    pub api_bytes: f64,
    /// The TCP segments that all programs sent and received.
    pub machine_segment_count: f64,
    pub steal_ms: f64,
}

/// The increases since the previous line. Each counter's name is written only once.
#[derive(Serialize, Deserialize)]
struct Line {
    at_ms: f64,
    peak_rss_bytes: u64,
    resources: [f64; 7],
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    new_names: Vec<String>,
    counters: Vec<f32>,
}

/// Appends samples to a log.
pub struct UsageWriter {
    file: File,
    names: Vec<String>,
    previous: (Resources, Counters),
}

/// The content of a log.
pub struct UsageLog(Vec<Line>);

impl Resources {
    fn to_array(self) -> [f64; 7] {
        [
            self.node_cpu_ms,
            self.machine_cpu_ms,
            self.accepted_peer_bytes,
            self.accepted_peer_segment_count,
            self.api_bytes,
            self.machine_segment_count,
            self.steal_ms,
        ]
    }

    fn from_array(values: [f64; 7]) -> Self {
        Self {
            node_cpu_ms: values[0],
            machine_cpu_ms: values[1],
            accepted_peer_bytes: values[2],
            accepted_peer_segment_count: values[3],
            api_bytes: values[4],
            machine_segment_count: values[5],
            steal_ms: values[6],
        }
    }
}

impl UsageWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("create {}", path.display()))?;
        Ok(Self { file, names: Vec::new(), previous: Default::default() })
    }

    /// Appends the cumulative `resources` and `counters` at `at_ms`.
    pub fn append_sample(
        &mut self,
        at_ms: f64,
        peak_rss_bytes: u64,
        resources: Resources,
        counters: Counters,
    ) -> Result<()> {
        let Counters(increases) = counters.subtract_counters(&self.previous.1);
        let new_names: Vec<_> =
            increases.keys().filter(|name| !self.names.contains(name)).cloned().collect();
        self.names.extend(new_names.iter().cloned());
        let [present, previous] = [resources, self.previous.0].map(Resources::to_array);
        let line = Line {
            at_ms,
            peak_rss_bytes,
            resources: std::array::from_fn(|index| present[index] - previous[index]),
            new_names,
            counters: self
                .names
                .iter()
                .map(|name| *increases.get(name).unwrap_or(&0.0) as f32)
                .collect(),
        };
        self.previous = (resources, counters);
        Ok(self.file.write_all((serde_json::to_string(&line)? + "\n").as_bytes())?)
    }
}

impl UsageLog {
    /// Reads the log at `path`, which may have been copied in the middle of a write.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path)?;
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines: Result<_, _> = lines.map(serde_json::from_str).collect();
        lines.map(Self).with_context(|| path.display().to_string())
    }

    /// Returns the largest resident set of a node until `end_ms`.
    pub fn get_peak_rss_bytes(&self, end_ms: f64) -> u64 {
        self.0.iter().rfind(|line| line.at_ms <= end_ms).map_or(0, |line| line.peak_rss_bytes)
    }
}

/// Returns the sums over `logs` during `interval`, with linear interpolation between samples.
pub fn measure_usage<'a>(
    logs: impl IntoIterator<Item = &'a UsageLog>,
    interval: Interval,
) -> (Resources, Counters) {
    let (mut resources, mut counters) = ([0.0; 7], Counters::default());
    for UsageLog(lines) in logs {
        let names: Vec<_> = lines.iter().flat_map(|line| line.new_names.iter().cloned()).collect();
        let mut sums = vec![0.0; names.len()];
        for [previous, line] in lines.array_windows() {
            let overlap_ms =
                line.at_ms.min(interval.end_ms) - previous.at_ms.max(interval.start_ms);
            if overlap_ms > 0.0 {
                let fraction = overlap_ms / (line.at_ms - previous.at_ms);
                let values = line
                    .resources
                    .into_iter()
                    .chain(line.counters.iter().map(|value| f64::from(*value)));
                resources
                    .iter_mut()
                    .chain(&mut sums)
                    .zip(values)
                    .for_each(|(sum, value)| *sum += value * fraction);
            }
        }
        counters.add_counters(&Counters(
            names.into_iter().zip(sums).filter(|(_, sum)| *sum > 0.0).collect(),
        ));
    }
    (Resources::from_array(resources), counters)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolates_samples_and_ignores_an_incomplete_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut writer = UsageWriter::create(file.path()).unwrap();
        let build_counters = |a, b| Counters([("a".into(), a), ("b".into(), b)].into());
        for (at_ms, api_bytes, a, b) in
            [(0.0, 50.0, 0.0, 7.0), (10.0, 70.0, 0.0, 9.0), (20.0, 170.0, 4.0, 9.0)]
        {
            let resources = Resources { api_bytes, ..Resources::default() };
            writer.append_sample(at_ms, 0, resources, build_counters(a, b)).unwrap();
        }
        writer.file.write_all(b"{").unwrap();
        let log = UsageLog::read_file(file.path()).unwrap();
        let (resources, counters) = measure_usage([&log], Interval::new(5.0, 30.0));
        assert_eq!((resources.api_bytes, counters), (110.0, build_counters(4.0, 1.0)));
    }
}
