//! Combines partial reports into one.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keymend_protocol::NodeId;
use walkdir::WalkDir;

use super::faults::DeclaredFaults;
use super::part::{PART_SUFFIX, Part};
use super::report::Parts;
use super::usage::{USAGE_SUFFIX, UsageLog};
use super::verdict::check_schedule;
use crate::alarm_log::read_alarms;
use crate::check::Violations;
use crate::output::write_json;

/// The options of `remote merge`.
#[derive(clap::Args)]
pub struct MergeOptions {
    /// The copies of the machines' output directories, or directories that contain them.
    #[arg(required = true)]
    inputs: Vec<PathBuf>,
    /// The TOML file of the injected faults, which alone excuse a request [default: no faults]
    #[arg(long)]
    faults: Option<PathBuf>,
    /// Declare the scenario's faults at their scheduled times, and check that they took place.
    #[arg(long, conflicts_with = "faults")]
    scheduled_faults: bool,
    /// The seconds per row of the summary over time.
    #[arg(long, default_value = "5")]
    interval_s: NonZeroU32,
    /// Receives report.json and timeline.svg.
    #[arg(long = "output-dir", value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
}

/// Reads the partial reports, judges the failed and late items, and prints the summary.
pub fn merge_parts(options: &MergeOptions) -> Result<bool> {
    let faults = options.faults.as_deref().map(DeclaredFaults::read_file).transpose()?;
    let mut parts = Parts { faults: faults.unwrap_or_default(), ..read_parts(&options.inputs)? };
    if options.scheduled_faults {
        let load = parts.loads.first().context("--scheduled-faults requires a report of load")?;
        parts.faults = DeclaredFaults::from_schedule(load)?;
        let mut violations = Violations::default();
        check_schedule(&parts.monitor, &parts.faults, &mut violations);
        parts.monitor.violations.merge_violations(violations);
    }
    let (merged, timeline) = parts.build_report(f64::from(options.interval_s.get()) * 1e3);
    std::fs::create_dir_all(&options.output_directory)?;
    write_json(&options.output_directory.join("report.json"), &merged)?;
    timeline.write_svg(&options.output_directory.join("timeline.svg"))?;
    println!("{merged}");
    Ok(merged.report.passed)
}

fn read_parts(inputs: &[PathBuf]) -> Result<Parts> {
    let mut parts = Parts::default();
    for entry in inputs.iter().flat_map(WalkDir::new) {
        let path = entry?.into_path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let log_node = name.strip_prefix("node-").and_then(|rest| rest.strip_suffix(".log"));
        if let Some(node) = log_node.and_then(|number| number.parse().ok()) {
            parts.alarms.extend(read_alarms(&path, NodeId(node))?);
        } else if name.ends_with(USAGE_SUFFIX) {
            let machine = name.split_once('-').and_then(|(machine, _)| machine.parse().ok());
            let machine = machine.with_context(|| format!("{name} names no machine"))?;
            parts.usages.entry(machine).or_default().push(UsageLog::read_file(&path)?);
        } else if name.ends_with(PART_SUFFIX) {
            match serde_json::from_slice(&std::fs::read(&path)?)
                .with_context(|| path.display().to_string())?
            {
                Part::Creation(part) => parts.creations.push(part),
                Part::KeyCheck(part) => parts.key_checks.push(part),
                Part::Load(part) => parts.loads.push(*part),
                Part::Monitor(part) => parts.monitor = part,
            }
        }
    }
    ensure!(
        parts.creations.len() + parts.key_checks.len() + parts.loads.len() > 0,
        "{inputs:?} contain no report of create-keys, load or check-keys"
    );
    Ok(parts)
}
