//! `keymend backup status`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use keymend_admin::backup::{Archive, check_coverage};
use keymend_admin::{Outcome, get_unix_time_ms};
use keymend_api::{WriteMode, write_file};
use keymend_types::Namespace;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::ArchiveArguments;
use crate::context::Context;
use crate::output::format_fields;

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

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (archive, client) = (Archive::open(&self.archive.archive)?, context.create_client()?);
        let Outcome { report, result } =
            check_coverage(&client, &archive, self.namespace, &context.output).await?;
        let counts = [
            ("keys", "The cluster's keys", report.key_count),
            ("unarchived_keys", "The keys that the archive lacks", report.unarchived_key_ids.len()),
            (
                "unverified_keys",
                "The keys that lack the receipts of all 5 custodians",
                report.unverified_count,
            ),
            ("damaged_segments", "The archive's unreadable files", report.damaged_segment_count),
            (
                "gaps",
                "The exported keys and restrictions that a restore would lack",
                report.gaps.len(),
            ),
            ("replaced", "1 if the archive's recovery set has ended", report.is_replaced.into()),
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
        result
    }
}
