//! `keymend sign`.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::{ArgGroup, Args};
use futures_util::{Stream, StreamExt, stream};
use keymend_api::{
    Hex, SignatureBody, parse_cosignatures, parse_derivation_path, parse_hex, parse_tweak,
};
use keymend_client::Client;
use keymend_protocol::api::{SignArguments, SignatureOutput};
use keymend_protocol::encoding::parse_hex_array;
use keymend_protocol::{KeyId, RequestId};
use keymend_wallet::Account;
use serde::Serialize;
use serde_json::json;
use tokio::task::JoinError;

use super::cosigner::read_prepared_batch;
use super::key::reference::{KeyReference, look_up_key_ids};
use super::payload::{DerivationArguments, PayloadArguments, parse_tweak_name, select_payload};
use super::transaction::{AccountReference, TransactionArguments};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_request_id;
use keymend_admin::table_file::{Row, Schema, read_table};

const BATCH_SCHEMA: Schema = Schema {
    required: &["key_id"],
    optional: &["message", "digest", "derivation_path", "tweak", "merkle_root", "request_id"],
};
/// The rows in one request, and the requests in flight.
const BATCH_SIZE: usize = 64;
const CONCURRENCY: usize = 4;

type SignRow = (RequestId, SignArguments);
/// A row of a batch, whose key's lookup can have failed.
type BatchRow = (RequestId, keymend_client::Result<SignArguments>);
type ChunkResults = Vec<keymend_client::Result<SignatureOutput>>;

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("input").args(["message", "message_file", "digest"]).args(TransactionArguments::FILE_OPTIONS))]
pub struct Arguments {
    /// KEY_ID, KEY_ID/m/0/1 or NAMESPACE/NAME
    #[arg(required_unless_present_any = ["batch", "prepared"], requires = "input")]
    key_id: Option<AccountReference>,
    #[command(flatten)]
    payload: PayloadArguments,
    #[command(flatten)]
    transaction: TransactionArguments,
    #[command(flatten)]
    derivation: DerivationArguments,
    /// Identifies the request in the audit logs: 32 hex digits or a UUID [default: random]
    #[arg(long, value_parser = parse_request_id, value_name = "ID", conflicts_with_all = ["batch", "prepared"])]
    request_id: Option<RequestId>,
    /// A CSV file with the columns key_id, message or digest, and optionally derivation_path, tweak,
    /// merkle_root and request_id; prints one line per row, in order
    #[arg(long, value_name = "FILE", conflicts_with_all = ["key_id", "payload", "derivation"])]
    batch: Option<PathBuf>,
    /// Sign nothing, and print the batch that co-signers must approve
    #[arg(long)]
    prepare: bool,
    /// Sign the batch that --prepare printed to this file in the last 4 minutes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["key_id", "payload", "derivation", "batch", "prepare"])]
    prepared: Option<PathBuf>,
    /// A co-signer's approval of --prepared; repeat for each co-signer
    #[arg(long, value_name = "COSIGNER.SIGNATURE", conflicts_with_all = ["key_id", "batch"])]
    cosignature: Vec<String>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        if let Some(path) = &self.prepared {
            return sign_prepared_file(context, path, &self.cosignature).await;
        }
        if let (Some(reference), Some(transaction)) =
            (&self.key_id, self.transaction.read_transaction()?)
        {
            let (derivation_path, _) = self.derivation.parse_derivation()?;
            let account = resolve_signer(context, reference, derivation_path).await?;
            return self.transaction.sign_transaction(context, account, &transaction).await;
        }
        // The whole file is parsed before anything is signed.
        let rows = match (&self.batch, self.key_id) {
            (Some(path), _) => {
                let (references, builders): (Vec<_>, Vec<_>) =
                    read_table(path, &BATCH_SCHEMA, parse_row)?.into_iter().unzip();
                let key_ids = look_up_key_ids(context, &references, self.prepare).await?;
                let rows = builders.into_iter().zip(key_ids).map(|(build, key_id)| build(key_id));
                if !self.prepare {
                    return sign_rows(context, &context.create_client()?, &Vec::from_iter(rows))
                        .await;
                }
                rows.map(|(request_id, arguments)| Ok((request_id, arguments?)))
                    .collect::<Result<_>>()?
            }
            (None, key_id) => {
                let reference = key_id.expect("clap requires key_id, --batch or --prepared");
                let (derivation_path, tweak) = self.derivation.parse_derivation()?;
                let payload = self.payload.read_payload()?;
                let Account { key_id, derivation_path } =
                    resolve_signer(context, &reference, derivation_path).await?;
                vec![build_row(
                    self.request_id,
                    SignArguments { key_id, payload, derivation_path, tweak },
                )]
            }
        };
        let client = context.create_client()?;
        if self.prepare {
            let batch = client.prepare_batch_with_ids(rows)?;
            return context.output.print_result(&batch, serde_json::to_string_pretty(&batch)?);
        }
        let (request_id, arguments) = rows[0].clone();
        print_signature(context, &rows[0], client.sign_with_id(request_id, arguments).await, false)
    }
}

/// Returns the account of `reference`, with the `derivation_path` of `--derivation-path` if it has none.
async fn resolve_signer(
    context: &Context,
    reference: &AccountReference,
    derivation_path: Vec<u32>,
) -> Result<Account> {
    let account = reference.resolve_account(context).await?;
    if derivation_path.is_empty() {
        return Ok(account);
    }
    ensure!(
        account.derivation_path.is_empty(),
        "KEY_ID ends with a derivation path, so --derivation-path is ambiguous"
    );
    Ok(Account { derivation_path, ..account })
}

#[derive(Serialize)]
struct SignatureReport<'a> {
    request_id: RequestId,
    #[serde(flatten)]
    body: &'a SignatureBody,
    /// A prepared batch can have one row, and its reader expects the field that all rows have.
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<&'a SignatureBody>,
}

fn build_row<T>(request_id: Option<RequestId>, arguments: T) -> (RequestId, T) {
    (request_id.unwrap_or_else(|| RequestId(rand::random())), arguments)
}

async fn sign_prepared_file(context: &Context, path: &Path, cosignatures: &[String]) -> Result<()> {
    let batch = read_prepared_batch(path)?;
    let cosignatures = parse_cosignatures(&cosignatures.join(",")).context("--cosignature")?;
    let mut results = context.create_client()?.sign_prepared(&batch, &cosignatures).await?;
    let request_ids = batch.get_items().iter().map(|item| item.request_id);
    match request_ids.zip(batch.list_arguments().cloned()).collect::<Vec<_>>().as_slice() {
        [row] => print_signature(context, row, results.swap_remove(0), true),
        rows => {
            let rows =
                Vec::from_iter(rows.iter().map(|(id, arguments)| (*id, Ok(arguments.clone()))));
            print_results(context, &rows, stream::iter([Ok(results)])).await
        }
    }
}

async fn sign_rows(context: &Context, client: &Client, rows: &[BatchRow]) -> Result<()> {
    let sign_chunk = |chunk: &[BatchRow]| {
        let (client, chunk) = (client.clone(), chunk.to_vec());
        tokio::spawn(async move {
            let items =
                chunk.iter().filter_map(|(id, arguments)| Some((*id, arguments.clone().ok()?)));
            let mut results = client.sign_batch_with_ids(items.collect()).await.into_iter();
            let take_result = |(_, arguments): BatchRow| {
                arguments.and_then(|_| results.next().expect("each item has a result"))
            };
            chunk.into_iter().map(take_result).collect()
        })
    };
    let results = stream::iter(rows.chunks(BATCH_SIZE)).map(sign_chunk).buffered(CONCURRENCY);
    print_results(context, rows, results).await
}

fn print_signature(
    context: &Context,
    (request_id, arguments): &SignRow,
    result: keymend_client::Result<SignatureOutput>,
    is_prepared: bool,
) -> Result<()> {
    let output = result.with_context(|| format!("request_id {request_id}"))?;
    let body = &SignatureBody::new(arguments, &output)?;
    let report =
        SignatureReport { request_id: *request_id, body, result: is_prepared.then_some(body) };
    context.output.print_result(&report, &report.body.signature)
}

/// Prints one line for each of `rows`, as the chunks of `results` arrive.
async fn print_results(
    context: &Context,
    rows: &[BatchRow],
    mut results: impl Stream<Item = Result<ChunkResults, JoinError>> + Unpin,
) -> Result<()> {
    let progress = context.output.start_progress("signing", rows.len());
    let (mut stdout, mut remaining_rows, mut failed_count) =
        (BufWriter::new(io::stdout()), rows.iter(), 0);
    let mut is_retryable = false;
    while let Some(chunk) = results.next().await {
        for (result, (request_id, arguments)) in chunk?.into_iter().zip(&mut remaining_rows) {
            match arguments
                .as_ref()
                .map_err(Clone::clone)
                .and_then(|arguments| Ok((arguments, result?)))
            {
                Ok((arguments, output)) => {
                    let body = SignatureBody::new(arguments, &output)?;
                    context.output.write_result(
                        &mut stdout,
                        &json!({ "request_id": request_id, "result": body }),
                        &body.signature,
                    )?;
                }
                Err(error) => {
                    failed_count += 1;
                    is_retryable |= error.is_retryable();
                    let body = json!({ "code": error.get_code(), "retryable": error.is_retryable(), "message": error.to_string() });
                    let text =
                        format!("error: {}", error.to_string().replace(char::is_control, " "));
                    context.output.write_result(
                        &mut stdout,
                        &json!({ "request_id": request_id, "error": body }),
                        text,
                    )?;
                }
            }
            progress.inc(1);
        }
        progress.suspend(|| stdout.flush())?;
    }
    let message = format!("{failed_count} of {} rows failed", rows.len());
    match failed_count {
        0 => Ok(()),
        _ if failed_count < rows.len() => bail!(Failure::Incomplete(message)),
        _ if is_retryable => bail!(Failure::Unavailable(message)),
        _ => bail!(Failure::Refused(message)),
    }
}

/// Returns the row's key, and a function that builds the row from that key's lookup.
fn parse_row(
    row: &Row,
) -> Result<(KeyReference, impl FnOnce(keymend_client::Result<KeyId>) -> BatchRow + use<>)> {
    let merkle_root = row.parse_optional("merkle_root", parse_hex)?.map(Hex);
    let reference = row.parse_required("key_id", str::parse)?;
    let payload = select_payload(
        row.parse_optional("message", parse_hex)?,
        row.parse_optional("digest", parse_hex_array)?,
    )?;
    let derivation_path =
        row.parse_optional("derivation_path", parse_derivation_path)?.unwrap_or_default();
    let tweak = parse_tweak(row.parse_optional("tweak", parse_tweak_name)?, merkle_root.as_ref())?;
    let request_id = row.parse_optional("request_id", parse_request_id)?;
    Ok((reference, move |key_id: keymend_client::Result<KeyId>| {
        build_row(
            request_id,
            key_id.map(|key_id| SignArguments { key_id, payload, derivation_path, tweak }),
        )
    }))
}
