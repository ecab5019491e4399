//! `keymend key list`.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::KeySummaryBody;
use keymend_client::{Error, KeyScan};
use keymend_crypto::Scheme;
use keymend_protocol::Namespace;
use keymend_protocol::api::ErrorCode;
use keymend_protocol::key::{EffectiveStatus, KeyDetails};
use serde::Serialize;

use super::DEFAULT_NAMESPACE;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{Output, format_variant, print_diagnostic};

#[derive(Debug, Args)]
pub struct Arguments {
    /// Only this namespace; required unless the client may read all namespaces
    #[arg(long)]
    namespace: Option<Namespace>,
    /// Only this scheme
    #[arg(long)]
    scheme: Option<Scheme>,
    /// Only this status: enabled, frozen, disabled, pending_destruction, destroyed, unrecoverable or undetermined
    #[arg(long, value_parser = parse_status)]
    status: Option<EffectiveStatus>,
    /// Stop after this many keys
    #[arg(long)]
    limit: Option<usize>,
    /// Continue a listing that has failed, at the position that its error names
    #[arg(long, value_name = "HEX")]
    cursor: Option<String>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let cursor = const_hex::decode(self.cursor.as_deref().unwrap_or_default().trim());
        let (cursor, client) = (cursor.context("--cursor")?, context.create_client()?);
        let mut scan = match client.resume_scan(self.namespace, &cursor) {
            // The cursor can name a layout that the cluster file lacks.
            Err(error) if error.is_retryable() => {
                client.sync_cluster_state().await?;
                client.resume_scan(self.namespace, &cursor)?
            }
            result => result?,
        };
        let (initial_cursor, mut undetermined_count) = (scan.get_cursor(), 0);
        let result = self.print_keys(context, &mut scan, &mut undetermined_count).await;
        let unresolved_ids = match result.map_err(anyhow::Error::downcast::<Error>) {
            Ok(()) => scan.list_unresolved_keys(),
            Err(Ok(Error::UnresolvedKeys(key_ids))) => key_ids,
            Err(Ok(error)) => {
                let cursor =
                    scan.get_cursor().filter(|cursor| Some(cursor) != initial_cursor.as_ref());
                return Err(self.add_remedy(error, cursor.as_deref()));
            }
            Err(Err(error)) => return Err(error),
        };
        for key_id in &unresolved_ids {
            print_diagnostic(format_args!("unresolved: {key_id}"));
        }
        let message = format!(
            "{undetermined_count} keys are undetermined, and {} unresolved keys may exist without a verifiable certificate; see `keymend cluster status`",
            unresolved_ids.len()
        );
        ensure!(undetermined_count == 0 && unresolved_ids.is_empty(), Failure::Incomplete(message));
        Ok(())
    }

    async fn print_keys(
        &self,
        context: &Context,
        scan: &mut KeyScan,
        undetermined_count: &mut usize,
    ) -> Result<()> {
        let mut remaining_count = self.limit.unwrap_or(usize::MAX);
        // On a terminal, the keys themselves show the progress.
        let progress =
            (!io::stdout().is_terminal()).then(|| context.output.start_counter("listing keys"));
        while let Some(keys) = scan.fetch_page().await? {
            for key in keys.iter().filter(|key| key.is_undetermined()) {
                print_diagnostic(format_args!("undetermined: {}", key.record.key_id));
                *undetermined_count += 1;
            }
            progress.as_ref().inspect(|progress| progress.inc(keys.len() as u64));
            let mut lines = Vec::new();
            let keys = (keys.iter())
                .filter(|key| self.status.is_none_or(|status| key.status == status))
                .filter(|key| {
                    self.scheme.is_none_or(|scheme| key.record.descriptor.scheme == scheme)
                });
            for key in keys.take(remaining_count) {
                write_summary(context.output, &mut lines, key)?;
                remaining_count -= 1;
            }
            io::stdout().write_all(&lines)?;
            if remaining_count == 0 {
                break;
            }
        }
        Ok(())
    }

    fn add_remedy(&self, error: Error, cursor: Option<&[u8]>) -> anyhow::Error {
        let remedy = match (error.get_code(), cursor) {
            (Some(ErrorCode::PermissionDenied), _) if self.namespace.is_none() => {
                format!("pass a namespace, as in --namespace {DEFAULT_NAMESPACE}")
            }
            (_, Some(cursor)) => format!("continue with --cursor {}", const_hex::encode(cursor)),
            _ => return error.into(),
        };
        anyhow::Error::new(error).context(remedy)
    }
}

fn parse_status(text: &str) -> Result<EffectiveStatus> {
    let status = serde_json::from_value(text.to_ascii_lowercase().replace('-', "_").into())?;
    ensure!(
        status != EffectiveStatus::Unknown,
        "expected enabled, frozen, disabled, pending_destruction, destroyed, unrecoverable or undetermined"
    );
    Ok(status)
}

#[derive(Serialize)]
struct ListedKey {
    #[serde(flatten)]
    summary: KeySummaryBody,
    status: EffectiveStatus,
}

fn write_summary(output: Output, writer: &mut impl Write, key: &KeyDetails) -> Result<()> {
    let body = ListedKey { summary: KeySummaryBody::from(&*key.record), status: key.status };
    let KeySummaryBody { key_id, public_key, descriptor } = &body.summary;
    let status = format_variant(key.status);
    let name = key.record.descriptor.get_name().map(|name| format!(" {name}")).unwrap_or_default();
    output.write_result(
        writer,
        &body,
        format_args!(
            "{key_id} {} {} {public_key} {status}{name}",
            descriptor.namespace, descriptor.scheme
        ),
    )
}
