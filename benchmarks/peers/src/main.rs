//! Prints the CPU time of keymend and of published libraries side by side. See README.md.

mod case;
mod cluster;
mod keymend;
mod libraries;
mod wire;

use std::num::NonZeroUsize;

use anyhow::Result;
use clap::Parser;

use crate::{
    case::{Measurement, Operation, measure_cases},
    cluster::{ClusterReport, load_cluster_report},
};

/// Compares the CPU time of keymend with that of published threshold-signing libraries.
#[derive(Parser)]
struct Arguments {
    /// The number of times that each case is measured.
    #[arg(long, default_value = "41")]
    round_count: NonZeroUsize,
    /// Adds the whole-cluster figures from the harness report of a run that only signed or only repaired.
    #[arg(long = "cluster-report", value_name = "SCHEME=PATH", value_parser = parse_cluster_report)]
    cluster_reports: Vec<ClusterReport>,
}

fn parse_cluster_report(argument: &str) -> Result<ClusterReport, String> {
    load_cluster_report(argument).map_err(|error| format!("{error:#}"))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let ours = keymend::list_cases()?;
    let our_count = ours.len();
    let cases = ours.into_iter().chain(libraries::list_cases()?).collect();
    let mut ours = measure_cases(cases, arguments.round_count)?;
    let theirs = ours.split_off(our_count);
    ours.extend(arguments.cluster_reports.iter().flat_map(ClusterReport::list_measurements));
    print_table(&theirs, &ours);
    Ok(())
}

fn print_table(theirs: &[Measurement], ours: &[Measurement]) {
    println!("| Operation, 3-of-5 | Implementation | Median, us | Minimum, us | Times less CPU |");
    println!("|---|---|---:|---:|---:|");
    let mut operations: Vec<Operation> = theirs.iter().map(|row| row.operation).collect();
    operations.sort_unstable();
    operations.dedup();
    for operation in operations {
        let is_selected = |row: &&Measurement| row.operation == operation;
        let library_medians = theirs.iter().filter(is_selected).map(|row| row.median_us);
        let fastest_us = library_medians.fold(f64::INFINITY, f64::min);
        for row in theirs.iter().chain(ours).filter(is_selected) {
            println!(
                "| {:<26} | {:<26} | {:>8.1} | {:>8.1} | {:>5.1} |",
                operation.to_string(),
                row.implementation,
                row.median_us,
                row.minimum_us,
                fastest_us / row.median_us,
            );
        }
    }
}
