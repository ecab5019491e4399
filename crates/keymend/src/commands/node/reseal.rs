//! `keymend node reseal`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::describe_program;
use keymend_node::{Config, NodeError, SealingKeySource, reseal_node};
use keymend_store::{IDENTITY_FILE_NAME, SHARE_FILE_NAME, StoreError};
use rustix::process::geteuid;
use serde_json::json;

use super::ConfigArguments;
use crate::context::Context;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArguments,
    /// A copy of the node's TOML file with the present sealing_key; --config has the new one
    #[arg(long, value_name = "FILE")]
    old_config: PathBuf,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let config = Config::load_file(self.config.config)?;
        let old_config = Config::load_file(self.old_config).context("--old-config")?;
        check_file_owner(&config)?;
        let key_count = reseal_node(&config, &old_config.sealing_key).map_err(add_advice)?;
        let source = match &config.sealing_key {
            SealingKeySource::File(path) => format!("the file {path:?}"),
            SealingKeySource::Credential(name) => format!("the credential {name:?}"),
            SealingKeySource::Command(command) => format!("{:?}", describe_program(command)),
        };
        let text = match key_count {
            Some(count) => format!("Sealed the shares of {count} keys with the key from {source}."),
            None => format!("The data directory is already sealed with the key from {source}."),
        };
        context.output.print_result(&json!({ "resealed_key_count": key_count }), text)
    }
}

/// The rewritten files belong to this process's user, and no other can read them.
pub(super) fn check_file_owner(config: &Config) -> Result<()> {
    let user_id = geteuid().as_raw();
    // A salvage creates a missing share file. The command itself reports a file that it cannot open.
    let find_owner = |name: &str| {
        let path = config.data_directory.join(name);
        Some((fs::metadata(&path).ok()?.uid(), path))
    };
    let Some((owner_id, path)) =
        [SHARE_FILE_NAME, IDENTITY_FILE_NAME].into_iter().find_map(find_owner)
    else {
        return Ok(());
    };
    ensure!(
        owner_id == user_id,
        "{path:?} belongs to user {owner_id}, who could not read the files that user {user_id} writes; \
         run this command with `sudo -u '#{owner_id}'`"
    );
    Ok(())
}

fn add_advice(error: NodeError) -> anyhow::Error {
    let advice = match &error {
        NodeError::Store(StoreError::Locked { .. }) => "stop the node first",
        NodeError::Store(StoreError::WrongSealingKey { .. }) => {
            "neither --config nor --old-config has the present sealing key"
        }
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(advice)
}
