//! `keymend bench`.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use indicatif::ProgressBar;
use keymend_client::{Client, ClientOptions};
use keymend_crypto::Scheme;
use keymend_protocol::Namespace;
use keymend_protocol::api::{MAX_BATCH_SIZE, MAX_MESSAGE_BYTES};
use keymend_protocol::key::{CertifiedRecord, EffectiveStatus, KeyDetails};
use keymend_testbed::load::{KeySampler, LoadKey, SignLoad, SignRecord, SignSummary};
use keymend_testbed::{CUSTODY_MIX, create_keys, split_by_fraction};
use serde::Serialize;
use tokio::sync::mpsc;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_fields;
use crate::parsers::{parse_duration, parse_rate};
use keymend_admin::key_listing::list_keys;

/// Bounds the records that are kept in memory until the load ends.
const MAX_RETAINED_BYTES: f64 = 16e9;
/// The size of a record without its message.
const RECORD_BYTES: usize = size_of::<SignRecord>();

#[derive(Debug, Args)]
pub struct Arguments {
    /// Requests per second
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    rate: f64,
    /// The length of the run
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// The number of keys; those that the namespace lacks are created and kept
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    keys: u32,
    /// The keys' namespace; its keys sign random payloads, so it must hold no funds
    #[arg(long, default_value = "bench")]
    namespace: Namespace,
    /// Only this scheme [default: 60% ecdsa-secp256k1, 30% ed25519, 10% bip340]
    #[arg(long)]
    scheme: Option<Scheme>,
    /// The popularity of keys
    #[arg(long, default_value = "zipf", ignore_case = true)]
    distribution: Distribution,
    /// Signatures per request
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=MAX_BATCH_SIZE as i64))]
    batch_size: u32,
    /// The length of Schnorr messages [default: uniform from 32 to 1200]
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=MAX_MESSAGE_BYTES as i64))]
    message_bytes: Option<u32>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Distribution {
    /// Exponent 1: a few keys receive most requests
    Zipf,
    /// Every key is equally likely
    Uniform,
}

#[derive(Serialize)]
struct BenchReport {
    key_count: usize,
    signatures_per_second: f64,
    sign: SignSummary,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut load = SignLoad {
            batch_size: self.batch_size as usize,
            ..SignLoad::new(self.rate, self.duration)
        };
        if let Some(length) = self.message_bytes {
            load.message_bytes = length as usize..=length as usize;
        }
        let item_count = self.rate * self.duration.as_secs_f64() * f64::from(self.batch_size);
        let retained_bytes = item_count * (RECORD_BYTES + load.message_bytes.end()) as f64;
        ensure!(
            retained_bytes <= MAX_RETAINED_BYTES,
            "{item_count:.0} signatures could need {:.0} GB until they are verified; reduce --rate or --duration",
            retained_bytes / 1e9
        );
        let client = context.create_client_with(
            context.load_state()?,
            Some(context.load_client_key()?),
            get_load_options(context),
        );
        client.connect_all().await;
        let keys = self.prepare_keys(context, &client).await?;
        let sampler = match self.distribution {
            Distribution::Zipf => KeySampler::zipf(keys.len(), 1.0, load.seed),
            Distribution::Uniform => KeySampler::uniform(keys.len()),
        };
        let key_count = keys.len();
        let (sender, receiver) = mpsc::unbounded_channel();
        let progress = context.output.start_progress("signing", item_count as usize);
        let ((), records) = tokio::join!(
            load.send_requests(client, keys.into(), sampler, sender),
            collect_records(receiver, progress)
        );
        let last_finish = records.iter().map(|record| record.scheduled + record.latency).max();
        let elapsed = last_finish
            .zip(records.iter().map(|record| record.scheduled).min())
            .map(|(end, start)| end - start);
        let sign = SignSummary::from_records(&records);
        let signatures_per_second =
            sign.succeeded as f64 / elapsed.unwrap_or_default().max(self.duration).as_secs_f64();
        let report = BenchReport { key_count, signatures_per_second, sign };
        context.output.print_report(&report)?;
        check_summary(&report.sign)
    }

    /// Lists the namespace's keys, and creates those that are missing.
    async fn prepare_keys(&self, context: &Context, client: &Client) -> Result<Vec<LoadKey>> {
        let fractions = self.scheme.map_or(CUSTODY_MIX.to_vec(), |scheme| vec![(scheme, 1.0)]);
        let mut missing = split_by_fraction(self.keys as usize, &fractions);
        let mut keys = Vec::new();
        let take_page = |page: Vec<KeyDetails>| {
            let enabled = page.iter().filter(|key| key.status == EffectiveStatus::Enabled);
            for key in enabled.map(|key| &key.record) {
                if let Some((_, count)) = missing
                    .iter_mut()
                    .find(|(scheme, count)| *scheme == key.descriptor.scheme && *count > 0)
                {
                    *count -= 1;
                    keys.push(LoadKey::new(key.key_id, &key.descriptor));
                }
            }
            Ok(keys.len() < self.keys as usize)
        };
        list_keys(client, Some(self.namespace), take_page).await?;
        keys.extend(create_load_keys(context, client, self.namespace, &missing).await?);
        Ok(keys)
    }
}

/// Returns options under which the SDK leaves verification to [`SignSummary`], after the load.
pub fn get_load_options(context: &Context) -> ClientOptions {
    ClientOptions { verify_signatures: false, ..context.get_client_options() }
}

/// Creates `counts` keys, with a progress bar.
pub async fn create_load_keys(
    context: &Context,
    client: &Client,
    namespace: Namespace,
    counts: &[(Scheme, usize)],
) -> Result<Vec<LoadKey>> {
    let progress =
        context.output.start_progress("creating keys", counts.iter().map(|(_, count)| count).sum());
    let mut keys = Vec::new();
    let add_key = |key: CertifiedRecord| {
        keys.push(LoadKey::new(key.record.key_id, &key.record.descriptor));
        progress.inc(1);
    };
    create_keys(client, namespace, counts, client.get_creation_concurrency(), add_key).await?;
    Ok(keys)
}

/// Receives every record, and advances `progress`.
pub async fn collect_records(
    mut receiver: mpsc::UnboundedReceiver<SignRecord>,
    progress: ProgressBar,
) -> Vec<SignRecord> {
    let mut records = Vec::new();
    while receiver.recv_many(&mut records, usize::MAX).await > 0 {
        progress.set_position(records.len() as u64);
        // Waking for every record would cost more than signing the request.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    records
}

/// Fails if a signature is invalid or a request failed.
pub fn check_summary(summary: &SignSummary) -> Result<()> {
    ensure!(
        summary.invalid == 0,
        Failure::Refused(format!("{} signatures are invalid", summary.invalid))
    );
    match &summary.first_error {
        Some(error) => Err(Failure::Incomplete(format!(
            "{} signing requests failed, the first with: {error}",
            summary.failed
        ))
        .into()),
        None => Ok(()),
    }
}

/// Formats the counts of `summary`.
pub fn format_counts(summary: &SignSummary) -> String {
    format!(
        "{} verified, {} invalid, {} failed",
        summary.succeeded, summary.invalid, summary.failed
    )
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_fields([
            ("keys", self.key_count.to_string()),
            ("signatures", format_counts(&self.sign)),
            ("rate", format!("{:.0} signatures/s", self.signatures_per_second)),
            ("latency", self.sign.latency_ms.to_string()),
        ]))
    }
}
