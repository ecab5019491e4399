//! `keymend node erase-damage`.

use anyhow::{Result, ensure};
use clap::Args;
use keymend_node::{Config, NodeError, erase_damage};
use keymend_store::{DamageReport, StoreError};

use super::ConfigArguments;
use crate::context::Context;
use crate::failure::Failure;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// Erase the damage although it may hold the last shares of a key; otherwise it is only counted
    #[arg(long)]
    accept_key_loss: bool,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let config = Config::load_file(self.config.config)?;
        let report = erase_damage(&config, self.accept_key_loss).map_err(|error| match error {
            NodeError::Store(StoreError::Locked { .. }) => {
                anyhow::Error::new(error).context("stop the node first")
            }
            error => error.into(),
        })?;
        if report.count_items() == 0 {
            return context.output.print_result(&report, "The node retains no damage.");
        }
        let description = describe_damage(&report);
        ensure!(
            self.accept_key_loss,
            Failure::Refused(format!(
                "the node retains {description}. They may hold the last shares of keys that no node \
                 lists; check that all your keys sign, then pass --accept-key-loss"
            ))
        );
        context.output.print_result(&report, format!("Erased {description}."))
    }
}

fn describe_damage(report: &DamageReport) -> String {
    let counts = [
        (report.unreplaced_record_count, "damaged or set-aside records"),
        (report.unloaded_record_count, "records that are readable only at times"),
        (report.unidentified_run_count, "runs of damaged blocks that name no key"),
        (report.foreign_file_count, "share files of another node or sealing key"),
        (report.inaccessible_file_count, "set-aside files that cannot be read"),
        (report.deferred_erasure_count, "replaced records in damaged pages"),
    ];
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    counts.map(|(count, label)| format!("{count} {label}")).collect::<Vec<_>>().join(", ")
}
