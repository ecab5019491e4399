//! `keymend key refresh`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::{ArgGroup, Args};
use keymend_admin::refresh::{ProgressFile, RefreshEvent, RefreshJob, RefreshReport, Selection};
use keymend_protocol::{Namespace, NodeId};
use serde_json::json;

use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::{parse_node_id, parse_rate};

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("selection").required(true).args(["key_ids", "keys_from", "all", "held_by"]))]
pub struct Arguments {
    #[command(flatten)]
    keys: super::KeyListArguments,
    /// Refresh every key
    #[arg(long)]
    all: bool,
    /// Refresh every key that any of these nodes holds
    #[arg(long, value_delimiter = ',', value_parser = parse_node_id, value_name = "NODE_IDS")]
    held_by: Vec<NodeId>,
    /// Restrict --all or --held-by to this namespace
    #[arg(long, conflicts_with = "keys")]
    namespace: Option<Namespace>,
    /// The most keys per second
    #[arg(long, default_value = "500", value_parser = parse_rate)]
    rate: f64,
    /// Records the finished keys of --all or --held-by; deleted when all have succeeded
    #[arg(long, default_value = "keymend-refresh.progress", value_name = "FILE")]
    progress_file: PathBuf,
    /// Skip the keys that the progress file has for this selection, unless a node was replaced since
    #[arg(long, conflicts_with = "keys")]
    resume: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (key_ids, path) = (self.keys.read_key_ids(context).await?, &self.progress_file);
        // Whatever ends this run from here on, no `--resume` may find an earlier run's keys.
        let file = key_ids.is_empty().then(|| ProgressFile::open(path, self.resume)).transpose();
        let file = file.with_context(|| format!("--progress-file {path:?}"))?;
        let client = context.create_client()?;
        let progress = match file {
            Some(_) => context.output.start_counter("refreshing"),
            None => context.output.start_progress("refreshing", key_ids.len()),
        };
        let handle_event = |event| match event {
            RefreshEvent::Refreshed { key_count } => progress.inc(key_count as u64),
            RefreshEvent::OtherRunFound => context.output.print_note(format_args!(
                "{path:?} has keys of another selection, or from before a node's replacement; \
                 they are refreshed again."
            )),
        };
        let job = RefreshJob::new(client, self.rate, &handle_event);
        let Some(file) = file else {
            let report = job.refresh_keys(key_ids).await?;
            progress.finish_and_clear();
            return print_report(context, report);
        };
        let held_by = self.held_by.iter().copied().collect();
        let report =
            job.refresh_selection(&Selection { namespace: self.namespace, held_by }, file).await?;
        progress.finish_and_clear();
        print_report(context, report).context("repeat the command with --resume")
    }
}

fn print_report(context: &Context, report: RefreshReport) -> Result<()> {
    let RefreshReport { refreshed_count, skipped_count, failures, listing_error, .. } = report;
    let failed_count = failures.key_ids.len();
    context.output.print_result(
        &json!({ "refreshed": refreshed_count, "skipped": skipped_count, "failed": failed_count }),
        format_args!(
            "refreshed {refreshed_count} keys, skipped {skipped_count}, failed {failed_count}"
        ),
    )?;
    let (error, summary) = match (listing_error, failures.first_error) {
        (Some(error), _) => {
            (anyhow::Error::new(error), "the listing of the keys is incomplete".into())
        }
        (None, Some((key_id, error))) => (
            anyhow::Error::new(error).context(format!("key {key_id}")),
            format!("{failed_count} keys failed"),
        ),
        (None, None) => return Ok(()),
    };
    Err(match refreshed_count {
        0 => error,
        _ => error.context(Failure::Incomplete(summary)),
    })
}
