//! `keymend key create`.

use std::io::{self, BufWriter, IsTerminal, Write};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::KeySummaryBody;
use keymend_crypto::Scheme;
use keymend_protocol::Namespace;
use keymend_protocol::key::{EffectiveStatus, KeyDetails, KeyName};

use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_variant;
use keymend_admin::key_listing::list_keys;

#[derive(Debug, Args)]
pub struct Arguments {
    /// ed25519, bip340 or ecdsa-secp256k1
    #[arg(long)]
    scheme: Scheme,
    /// Decides which clients may use the keys
    #[arg(long, default_value = super::DEFAULT_NAMESPACE)]
    namespace: Namespace,
    /// Return the namespace's key with this name, and create it only if there is none
    #[arg(long, conflicts_with_all = ["count", "count_existing"])]
    name: Option<KeyName>,
    /// The number of keys
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    count: u32,
    /// Count the namespace's existing keys of this scheme toward --count, to resume a run
    #[arg(long)]
    count_existing: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        if let Some(name) = &self.name {
            let key = client.get_or_create_key(self.namespace, name, self.scheme).await?;
            let (key_id, status) = (key.record.key_id, format_variant(key.status));
            let message =
                format!("the key {name} exists as key_id {key_id}, with the status {status}");
            ensure!(key.status == EffectiveStatus::Enabled, Failure::Refused(message));
            return context.output.print_result(&KeySummaryBody::from(&*key.record), key_id);
        }
        let mut count = self.count as usize;
        if self.count_existing {
            client.wait_for_dealings().await;
            let count_page = |keys: Vec<KeyDetails>| {
                count = count.saturating_sub(
                    keys.iter().filter(|key| key.record.descriptor.scheme == self.scheme).count(),
                );
                Ok(count > 0)
            };
            list_keys(&client, Some(self.namespace), count_page).await?;
        }
        let progress = context.output.start_progress("creating keys", count);
        if io::stdout().is_terminal() {
            // The printed IDs show the progress.
            progress.set_draw_target(indicatif::ProgressDrawTarget::hidden());
        }
        let (mut stdout, mut created_count) = (BufWriter::new(io::stdout()), 0);
        let print_key = |key: KeyDetails| {
            created_count += 1;
            progress.inc(1);
            context.output.write_result(
                &mut stdout,
                &KeySummaryBody::from(&*key.record),
                key.record.key_id,
            )
        };
        let concurrency = client.get_creation_concurrency();
        let result = client
            .create_keys_in_bulk(self.namespace, &[(self.scheme, count)], concurrency, print_key)
            .await;
        stdout.flush()?;
        match created_count {
            0 => result,
            _ => result.context(Failure::Incomplete(format!(
                "created {created_count} of {count} keys; --count-existing resumes"
            ))),
        }
    }
}
