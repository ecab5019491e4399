//! `timeline.svg`: latency, throughput, recovery progress and CPU use over time.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use keymend_testbed::load::LatencySummary;
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::Serialize;

use super::CpuSample;
use crate::check::{Analysis, Recovery, RunRecord};
use crate::events::ExecutedFault;
use crate::scenario::Operation;

const BIN_COUNT: f64 = 200.0;
const MIN_BIN_WIDTH_MS: f64 = 100.0;
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
];
const FONT: (&str, u32) = ("sans-serif", 15);

/// A named line of `(seconds, value)` points.
type Series = (String, Vec<(f64, f64)>);

/// The data of the plot.
#[derive(Default)]
pub struct Timeline {
    pub bins: Vec<TimelineBin>,
    /// The number of recovered shares, for each recovery.
    pub recoveries: Vec<Series>,
    /// The number of busy cores, for each group of processes.
    pub cpu: Vec<Series>,
    /// The time and the label of each fault.
    pub markers: Vec<(f64, String)>,
}

/// The signing items of one short interval.
#[derive(Clone, Serialize)]
pub struct TimelineBin {
    pub start_s: f64,
    /// Of the items that were scheduled in the interval.
    pub latency_ms: LatencySummary,
    /// Items per second that ended in the interval, or on separate machines were scheduled in it.
    pub success_rate: f64,
    pub failure_rate: f64,
}

impl Timeline {
    /// Collects the data of a local run.
    pub fn from_run(run: &RunRecord, analysis: &Analysis, cpu_samples: &[CpuSample]) -> Self {
        let width_ms = (run.scenario.duration_s * 1e3 / BIN_COUNT).max(MIN_BIN_WIDTH_MS);
        let end_ms =
            run.history.requests.iter().map(|request| request.interval.end_ms).fold(0.0, f64::max);
        let mut bins = vec![(Vec::new(), [0.0; 2]); (end_ms / width_ms) as usize + 1];
        for (request, item) in run.history.list_items(Operation::Sign) {
            bins[(request.interval.start_ms / width_ms) as usize]
                .0
                .push(request.interval.get_length_ms());
            bins[(request.interval.end_ms / width_ms) as usize].1
                [usize::from(item.outcome.get_error().is_some())] += 1e3 / width_ms;
        }
        let build_bin =
            |(index, (latencies_ms, [success_rate, failure_rate])): (usize, (_, [f64; 2]))| {
                TimelineBin {
                    start_s: index as f64 * width_ms / 1e3,
                    latency_ms: LatencySummary::from_samples(latencies_ms),
                    success_rate,
                    failure_rate,
                }
            };
        // The nodes of one fault get one marker.
        let is_same_fault = |left: &ExecutedFault, right: &ExecutedFault| {
            left.action == right.action && right.at_ms - left.at_ms < 50.0
        };
        let build_marker = |faults: &[ExecutedFault]| {
            let nodes: BTreeSet<_> = faults.iter().map(|fault| fault.node.0).collect();
            (
                faults[0].at_ms / 1e3,
                format!(
                    "{} {}",
                    faults[0].action,
                    nodes.iter().map(u32::to_string).collect::<Vec<_>>().join(",")
                ),
            )
        };
        let trace_cpu = |(index, name): (usize, &str)| {
            let pairs = cpu_samples
                .array_windows()
                .filter(|[earlier, later]| later.at_s - earlier.at_s > 0.1);
            let points = pairs.map(|[earlier, later]| {
                let core_count =
                    (later.cpu_s[index] - earlier.cpu_s[index]) / (later.at_s - earlier.at_s);
                (earlier.at_s.midpoint(later.at_s), core_count.max(0.0))
            });
            (name.to_owned(), points.collect())
        };
        Self {
            cpu: ["nodes", "harness", "other programs", "steal time"]
                .into_iter()
                .enumerate()
                .map(trace_cpu)
                .collect(),
            bins: bins.into_iter().enumerate().map(build_bin).collect(),
            recoveries: analysis.recoveries.iter().filter_map(trace_progress).collect(),
            markers: run.events.faults.chunk_by(is_same_fault).map(build_marker).collect(),
        }
    }

    /// Draws the four panels.
    pub fn write_svg(&self, path: &Path) -> Result<()> {
        let collect_series = |name: &str, get_value: fn(&TimelineBin) -> f64| {
            (name.to_owned(), self.bins.iter().map(|bin| (bin.start_s, get_value(bin))).collect())
        };
        let mut latencies: [Series; 3] = [
            collect_series("p50", |bin| bin.latency_ms.p50),
            collect_series("p99", |bin| bin.latency_ms.p99),
            collect_series("maximum", |bin| bin.latency_ms.max),
        ];
        latencies
            .iter_mut()
            .for_each(|(_, points)| points.retain(|(_, latency_ms)| *latency_ms > 0.0));
        let rates = [
            collect_series("succeeded", |bin| bin.success_rate),
            collect_series("failed", |bin| bin.failure_rate),
        ];
        let times = [&rates[..], &self.recoveries]
            .into_iter()
            .flatten()
            .flat_map(|(_, points)| points)
            .map(|point| point.0);
        let end_s = times.chain(self.markers.iter().map(|marker| marker.0)).fold(1.0, f64::max);
        let root = SVGBackend::new(path, (1100, 960)).into_drawing_area();
        root.fill(&WHITE)?;
        let areas = root.split_evenly((4, 1));
        self.draw_panel(&areas[0], "signing latency (ms)", &latencies, end_s, false)?;
        self.draw_panel(&areas[1], "signatures per second", &rates, end_s, false)?;
        self.draw_panel(&areas[2], "recovered shares", &self.recoveries, end_s, true)?;
        self.draw_panel(&areas[3], "busy cores", &self.cpu, end_s, false)?;
        Ok(root.present()?)
    }

    fn draw_panel(
        &self,
        area: &DrawingArea<SVGBackend<'_>, Shift>,
        title: &str,
        series: &[Series],
        end_s: f64,
        labels_markers: bool,
    ) -> Result<()> {
        let top =
            series.iter().flat_map(|(_, points)| points).map(|point| point.1).fold(1.0, f64::max)
                * 1.1;
        let mut chart = ChartBuilder::on(area)
            .margin(10)
            .margin_right(24)
            .x_label_area_size(38)
            .y_label_area_size(75)
            .build_cartesian_2d(0.0..end_s, 0.0..top)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_labels(6)
            .x_label_formatter(&f64::to_string)
            .y_label_formatter(&|value| format!("{}", *value as f32))
            .label_style(FONT)
            .x_desc("time (s)")
            .y_desc(title)
            .draw()?;
        for (index, (at_s, label)) in self.markers.iter().enumerate() {
            chart.draw_series(DashedLineSeries::new(
                [(*at_s, 0.0), (*at_s, top)],
                4,
                4,
                BLACK.mix(0.5).into(),
            ))?;
            if labels_markers {
                let position = (at_s + end_s * 0.003, top * (0.98 - 0.09 * (index % 8) as f64));
                chart.draw_series([Text::new(label.clone(), position, FONT)])?;
            }
        }
        for ((name, points), color) in series.iter().zip(COLORS.into_iter().cycle()) {
            let style = color.stroke_width(2);
            let line = chart.draw_series(LineSeries::new(points.iter().copied(), style))?;
            line.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        Ok(legend
            .position(SeriesLabelPosition::MiddleRight)
            .background_style(WHITE.mix(0.8))
            .label_font(FONT)
            .draw()?)
    }
}

fn trace_progress(recovery: &Recovery) -> Option<Series> {
    let mut times_ms: Vec<f64> =
        recovery.shares.values().filter_map(|share| share.recovered_ms).collect();
    times_ms.sort_unstable_by(f64::total_cmp);
    let mut points = vec![(recovery.started_ms?.min(*times_ms.first()?) / 1e3, 0.0)];
    for group in times_ms.chunk_by(|left, right| left == right) {
        points.push((group[0] / 1e3, points[points.len() - 1].1 + group.len() as f64));
    }
    Some((format!("node {}", recovery.node), points))
}
