//! `keymend node salvage`.

use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_node::{Config, NodeError, SealingKeySource, salvage_shares};
use keymend_store::StoreError;

use super::ConfigArguments;
use super::reseal::check_file_owner;
use crate::context::Context;
use crate::failure::Failure;

#[derive(Debug, Args)]
pub struct Arguments {
    /// All earlier data directories of this node, their backups and share files, in any order; they are only read
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<PathBuf>,
    #[command(flatten)]
    config: ConfigArguments,
    /// The file with the sealing key of a source, unless that is the one in --config; repeatable
    #[arg(long, value_name = "FILE")]
    source_sealing_key: Vec<PathBuf>,
    /// Take the source's version of these keys, even if it is older or the key is imported. Name only keys that cannot sign
    #[arg(long, value_delimiter = ',', value_name = "KEY_IDS")]
    replace: Vec<keymend_types::KeyId>,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let config = Config::load_file(self.config.config)?;
        check_file_owner(&config)?;
        let load_key = |path| SealingKeySource::File(path).load_key();
        let sealing_keys: Result<Vec<_>, _> =
            self.source_sealing_key.into_iter().map(load_key).collect();
        let sealing_keys = sealing_keys.context("--source-sealing-key")?;
        let report = salvage_shares(&config, &self.sources, &sealing_keys, &self.replace)
            .map_err(add_advice)?;
        let text = format!(
            "Salvaged the shares of {} keys, of the {} keys in the source.",
            report.salvaged_key_count, report.source_key_count
        );
        context.output.print_result(&report, text)?;
        if report.has_set_file_aside {
            context.output.print_note(format_args!(
                "warning: this node's share file has damaged records or zeros, and was set aside; if \
                 they become readable, salvage {:?}",
                config.data_directory
            ));
        }
        if !report.conflicting_keys.is_empty() {
            context.output.print_note(format_args!(
                "warning: this node has a newer version than the source, or too many versions, of these keys, so their shares \
                 were left out: {}; if one stays unrecoverable, salvage all sources and this node's data \
                 directory in one command, with --replace KEY_ID",
                crate::output::format_list(&report.conflicting_keys)
            ));
        }
        if !report.erased_keys.is_empty() {
            context.output.print_note(format_args!(
                "warning: this node has the erasure certificates of these destroyed keys, so their shares were \
                 left out: {}; salvage again if a cancellation keeps one",
                crate::output::format_list(&report.erased_keys)
            ));
        }
        if !report.destroyed_keys.is_empty() {
            context.output.print_note(format_args!(
                "warning: these keys are destroyed, and their shares were salvaged because a cancellation may still \
                 need them: {}; the holders erase them again, at the latest one waiting period after all run",
                crate::output::format_list(&report.destroyed_keys)
            ));
        }
        if let Some((key_id, problem)) = report.invalid_keys.first_key_value() {
            let message = format!(
                "{} keys of the source do not verify, for example key_id {key_id}: {problem}; check \
                 that cluster_file is current",
                report.invalid_keys.len()
            );
            return Err(Failure::Incomplete(message).into());
        }
        let message = format!(
            "this node has another settled version of these imported keys, which may come from a later \
             import: {}; pass --replace only for those that cannot sign",
            crate::output::format_list(&report.skipped_keys)
        );
        ensure!(report.skipped_keys.is_empty(), Failure::Incomplete(message));
        let message =
            format!("files of the source were skipped: {}", report.file_errors.join("; "));
        ensure!(report.file_errors.is_empty(), Failure::Incomplete(message));
        let message = format!(
            "no sealing key opens any record in {} share files of the source; they are damaged, or \
             need another --source-sealing-key",
            report.unopened_file_count
        );
        ensure!(report.unopened_file_count == 0, Failure::Incomplete(message));
        let message = format!(
            "{} share files of the source are truncated, or their length is unknown because their first \
             block is damaged, so they can lack records; salvage a complete copy if there is one",
            report.truncated_file_count
        );
        ensure!(report.truncated_file_count == 0, Failure::Incomplete(message));
        ensure!(
            report.damaged_record_count + report.zeroed_block_count == 0,
            Failure::Incomplete(format!(
                "{} records of the source are damaged, and {} blocks read as zeros, which can hide \
                 records; keep it while a key is unrecoverable",
                report.damaged_record_count, report.zeroed_block_count
            ))
        );
        Ok(())
    }
}

fn add_advice(error: NodeError) -> anyhow::Error {
    let advice = match &error {
        NodeError::Store(StoreError::Locked { .. }) => "stop the node first",
        NodeError::Store(StoreError::WrongSealingKey { .. }) => {
            "a source with another sealing key needs --source-sealing-key"
        }
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(advice)
}
