//! `keymend key refresh`.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{ArgGroup, Args};
use futures_util::{StreamExt, stream};
use keymend_admin::cluster_status::ClusterStatus;
use keymend_client::Client;
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::encoding::{encode_value, hash_parts};
use keymend_protocol::key::KeyDetails;
use keymend_protocol::{KeyId, Namespace, NodeId};
use serde_json::json;
use tokio::time::{MissedTickBehavior, interval};

use crate::context::Context;
use crate::failure::Failure;
use crate::key_listing::list_keys;
use crate::parsers::{parse_node_id, parse_rate};

/// The longest time that one request's keys take at the given rate.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BATCH_SIZE: usize = 256;
/// The requests in flight.
const CONCURRENCY: usize = 8;
/// The first line of a progress file. A file without it is never overwritten.
const PROGRESS_HEADER: &str = "# keymend key refresh: finished keys";
/// Starts the line that identifies the run of the keys below it.
const RUN_PREFIX: &str = "# run ";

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
        let key_ids = self.keys.read_key_ids()?;
        if !key_ids.is_empty() {
            let client = context.create_client()?;
            return self.refresh_keys(context, &client, &key_ids, 0, &mut io::sink()).await;
        }
        // Whatever ends this run from here on, no `--resume` may find an earlier run's keys.
        let path = &self.progress_file;
        let (mut file, lines) = open_progress_file(path, self.resume)
            .with_context(|| format!("--progress-file {path:?}"))?;
        let client = context.create_client()?;
        let mut key_ids = self.select_keys(&client).await?;
        let run_line = self.format_run_line(&client.get_cluster_state());
        let finished = collect_finished_keys(&lines, &run_line);
        if lines.iter().any(|line| line.starts_with(RUN_PREFIX) && *line != run_line) {
            context.output.print_note(format_args!(
                "{path:?} has keys of another selection, or from before a node's replacement; \
                 they are refreshed again."
            ));
        }
        writeln!(file, "\n{run_line}")?;
        let selected_count = key_ids.len();
        key_ids.retain(|key_id| !finished.contains(key_id));
        let result = self
            .refresh_keys(context, &client, &key_ids, selected_count - key_ids.len(), &mut file)
            .await;
        result.context("repeat the command with --resume")?;
        Ok(fs::remove_file(path)?)
    }

    /// Identifies the selection and the incarnations: a replacement follows the theft of a disk.
    fn format_run_line(&self, state: &ClusterState) -> String {
        let incarnations: Vec<_> = (state.get_nodes().keys())
            .map(|node_id| Some(state.get_current_incarnation(*node_id)?.0.public_key.0))
            .collect();
        let selection = (self.all, BTreeSet::from_iter(&self.held_by), self.namespace);
        let run = encode_value(&(state.get_cluster_id(), selection, incarnations));
        let digest: [u8; 16] = hash_parts("keymend/5/refresh-run", &[&run]);
        format!("{RUN_PREFIX}{}", const_hex::encode(digest))
    }

    async fn select_keys(&self, client: &Client) -> Result<Vec<KeyId>> {
        // Placement must be computed from the current layouts, even if the cluster file is old.
        ClusterStatus::fetch_status(client).await;
        let state = client.get_cluster_state();
        for node_id in &self.held_by {
            keymend_admin::cluster_status::get_live_node(&state, *node_id).context("--held-by")?;
        }
        let is_selected = |key_id: &KeyId| {
            let mut holders = state
                .get_active_layouts()
                .flat_map(|layout| layout.select_holders(key_id.get_seed()));
            self.all || holders.any(|holder| self.held_by.contains(&holder))
        };
        let mut key_ids = Vec::new();
        let select_page = |keys: Vec<KeyDetails>| {
            key_ids.extend(keys.iter().map(|key| key.record.key_id).filter(is_selected));
            Ok(true)
        };
        list_keys(client, self.namespace, select_page).await?;
        Ok(key_ids)
    }

    /// Refreshes `key_ids` at the given rate, and writes each finished key to `progress_file`.
    async fn refresh_keys(
        &self,
        context: &Context,
        client: &Client,
        key_ids: &[KeyId],
        skipped_count: usize,
        progress_file: &mut impl Write,
    ) -> Result<()> {
        let batch_size =
            ((self.rate * BATCH_INTERVAL.as_secs_f64()) as usize).clamp(1, MAX_BATCH_SIZE);
        let mut timer = interval(Duration::from_secs_f64(batch_size as f64 / self.rate));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let ticks = stream::poll_fn(|task| timer.poll_tick(task).map(Some));
        let refresh_batch = |(batch, _): (&[KeyId], _)| {
            let (client, batch) = (client.clone(), batch.to_vec());
            tokio::spawn(async move { client.refresh_keys(&batch).await.into_iter().zip(batch) })
        };
        let mut batches = stream::iter(key_ids.chunks(batch_size))
            .zip(ticks)
            .map(refresh_batch)
            .buffer_unordered(CONCURRENCY);
        let progress = context.output.start_progress("refreshing", key_ids.len());
        let (mut refreshed_count, mut first_error) = (0, None);
        while let Some(results) = batches.next().await {
            let mut lines = Vec::new();
            for (result, key_id) in results? {
                progress.inc(1);
                match result {
                    Ok(_) => {
                        refreshed_count += 1;
                        writeln!(lines, "{key_id}")?;
                    }
                    Err(error) => drop(first_error.get_or_insert((key_id, error))),
                }
            }
            progress_file.write_all(&lines)?;
        }
        drop(progress);
        let failed_count = key_ids.len() - refreshed_count;
        context.output.print_result(
            &json!({ "refreshed": refreshed_count, "skipped": skipped_count, "failed": failed_count }),
            format_args!("refreshed {refreshed_count} keys, skipped {skipped_count}, failed {failed_count}"),
        )?;
        let Some((key_id, error)) = first_error else { return Ok(()) };
        let error = anyhow::Error::new(error).context(format!("key {key_id}"));
        Err(match refreshed_count {
            0 => error,
            _ => error.context(Failure::Incomplete(format!("{failed_count} keys failed"))),
        })
    }
}

/// Opens the file for appending, and returns its lines below the header.
///
/// Without `is_resumed` it starts empty: a refresh before a theft must not count for one after it.
fn open_progress_file(path: &Path, is_resumed: bool) -> Result<(File, Vec<String>)> {
    let mut file = OpenOptions::new().read(true).append(true).create(!is_resumed).open(path)?;
    let mut lines = BufReader::new(&file).lines();
    let header = lines.next().transpose()?;
    ensure!(
        header.as_ref().is_none_or(|line| line == PROGRESS_HEADER),
        "the file exists and is not a progress file"
    );
    if is_resumed && header.is_some() {
        let lines = lines.map_while(Result::ok).collect();
        return Ok((file, lines));
    }
    file.set_len(0)?;
    writeln!(file, "{PROGRESS_HEADER}")?;
    file.sync_all()?;
    Ok((file, Vec::new()))
}

/// Returns the keys below each `run_line`. An incomplete line only causes a second refresh.
fn collect_finished_keys(lines: &[String], run_line: &str) -> HashSet<KeyId> {
    let runs = lines.chunk_by(|_, next| !next.starts_with('#')).filter(|run| run[0] == run_line);
    runs.flatten().filter_map(|line| line.parse().ok()).collect()
}
