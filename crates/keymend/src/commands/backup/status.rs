//! `keymend backup status`. Only the archive can tell what it covers, so no node reports this.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use keymend_api::{WriteMode, write_file};
use keymend_types::key::KeyDetails;
use keymend_types::transfer::RecoverySet;
use keymend_types::{KeyId, Namespace};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Serialize;

use super::archive::ArchiveArguments;
use super::coverage::Coverage;
use crate::approval::get_unix_time_ms;
use crate::cluster_status::list_keys;
use crate::commands::import::session::connect_client;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list};

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Count only the keys of this namespace
    #[arg(long)]
    namespace: Option<Namespace>,
    /// Also write the counts as Prometheus metrics, for the node exporter's textfile collector
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Report {
    key_count: usize,
    /// Includes the keys that are not archived.
    unverified_count: usize,
    unarchived_key_ids: Vec<KeyId>,
    damaged_segment_count: usize,
    /// Whether the archive's recovery set has ended, so that its keys may have been destroyed.
    is_replaced: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (archive, client) = (self.archive.open_archive()?, connect_client(context).await?);
        let current_id = client.get_cluster_state().get_recovery_set().map(RecoverySet::compute_id);
        let is_replaced = current_id != Some(archive.header.recovery_set_id);
        let coverage = Coverage::read_archive(&archive, context.output)?;
        let mut report = Report {
            is_replaced,
            damaged_segment_count: coverage.damaged_segment_count,
            ..Report::default()
        };
        let count_page = |keys: Vec<KeyDetails>| {
            for key_id in keys.iter().map(|key| key.record.key_id) {
                report.key_count += 1;
                report.unverified_count += usize::from(!coverage.is_verified(&key_id));
                report
                    .unarchived_key_ids
                    .extend((!coverage.is_archived(&key_id)).then_some(key_id));
            }
            Ok(true)
        };
        list_keys(&client, self.namespace, count_page).await?;
        let unarchived = &report.unarchived_key_ids;
        let counts = [
            ("keys", "The cluster's keys", report.key_count),
            ("unarchived_keys", "The keys that the archive lacks", unarchived.len()),
            (
                "unverified_keys",
                "The keys that lack the receipts of all 5 custodians",
                report.unverified_count,
            ),
            ("damaged_segments", "The archive's unreadable files", report.damaged_segment_count),
            ("replaced", "1 if the archive's recovery set has ended", is_replaced.into()),
        ];
        if let Some(path) = &self.metrics_file {
            let time = (
                "checked_timestamp_seconds",
                "The time of this check",
                (get_unix_time_ms() / 1000) as usize,
            );
            let (mut registry, mut text) = (Registry::with_prefix("keymend_backup"), String::new());
            for (name, help, count) in counts.into_iter().chain([time]) {
                registry.register(name, help, ConstGauge::new(count as i64));
            }
            prometheus_client::encoding::text::encode(&mut text, &registry)?;
            write_file(path, &[text.as_bytes()], WriteMode::ReplacePublic)?;
        }
        let fields = counts.map(|(name, _, count)| (name, count.to_string()));
        context.output.print_result(&report, format_fields(fields))?;
        let message = format!("no backup covers the key IDs {}", format_list(unarchived));
        ensure!(unarchived.is_empty(), Failure::Refused(message));
        let message = "the archive's recovery set is no longer the cluster's";
        ensure!(!is_replaced, Failure::Refused(message.into()));
        Ok(())
    }
}
