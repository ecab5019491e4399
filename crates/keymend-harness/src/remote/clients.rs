//! The steps that run on the load machines, each on its own slice of the keys.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use keymend_client::Client;

use super::approve::list_changes;
use super::directory::TestDirectory;
use super::part::{BIN_WIDTH_MS, Bins, KeysPart, LoadPart, Part, Slice};
use super::read_unix_ms;
use crate::algebra::is_valid_signature;
use crate::check::{
    DEFAULT_DEADLINE_MS, ItemVerdict, Rule, Violations, check_signatures, check_versions,
};
use crate::clock::{Clock, read_own_cpu_s};
use crate::history::{History, Interval, Key, Outcome};
use crate::load::{Clients, Load, build_sign_arguments, create_missing_keys};
use crate::scenario::{Operation, RateOverride, Scenario};

/// How often the creation resumes after failures, which outside faults can cause.
const MAX_CREATION_ATTEMPT_COUNT: usize = 10;
const MAX_INCIDENT_COUNT: usize = 10_000;
const SHOWN_KEY_COUNT: usize = 3;
const CHECK_BATCH_SIZE: usize = 64;
/// The signatures that `check-keys` has in flight per node, over all slices.
const CHECKS_PER_NODE: usize = 16;

/// The options of the commands that work on one slice.
#[derive(clap::Args)]
pub struct SliceOptions {
    /// The prepared directory.
    directory: PathBuf,
    /// This machine's slice of the keys and the load, such as 0/4.
    #[arg(long, default_value = "0/1", value_name = "INDEX/COUNT")]
    slice: Slice,
    /// Holds the slice's list of keys, about 300 bytes per key, between the steps.
    #[arg(long = "data-dir", value_name = "DATA_DIR")]
    data_directory: PathBuf,
    /// Receives the partial report.
    #[arg(long = "output-dir", value_name = "OUTPUT_DIR")]
    output_directory: PathBuf,
}

/// The options of `remote load`.
#[derive(clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    slice: SliceOptions,
    /// The common start of all slices, in seconds since the Unix epoch [default: at once]
    #[arg(long)]
    start_at: Option<f64>,
    /// Use the load and the expectations of this file instead of the prepared ones.
    #[arg(long)]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    rate_override: RateOverride,
}

impl SliceOptions {
    async fn open_directory(&self) -> Result<(TestDirectory, Client)> {
        let test = TestDirectory::read_directory(&self.directory)?;
        fs::create_dir_all(&self.data_directory)?;
        fs::create_dir_all(&self.output_directory)?;
        let client = test.connect_client().await?;
        Ok((test, client))
    }

    fn get_key_path(&self) -> PathBuf {
        self.data_directory.join(format!("keys-{}.bin", self.slice.index))
    }

    fn read_keys(&self) -> Result<Vec<Key>> {
        let path = self.get_key_path();
        let bytes = fs::read(&path)
            .with_context(|| format!("read {}, which create-keys writes", path.display()))?;
        Ok(postcard::from_bytes_exact(&bytes)?)
    }

    fn write_keys(&self, keys: &[Key]) -> Result<()> {
        Ok(fs::write(self.get_key_path(), postcard::to_vec(keys)?)?)
    }

    /// Writes and prints the result of the step `name`, and returns whether it passed.
    fn finish_step(
        &self,
        name: &str,
        wrap: fn(KeysPart) -> Part,
        started_ms: f64,
        key_count: usize,
        violations: Violations,
    ) -> Result<bool> {
        let interval = Interval::new(started_ms, read_unix_ms());
        println!("{name}: {key_count} keys in {:.1} s{violations}", interval.get_length_ms() / 1e3);
        let has_passed = violations.is_empty();
        let part = wrap(KeysPart { slice: self.slice, interval, key_count, violations });
        part.write_file(&self.output_directory, &format!("{name}-{}", self.slice.index))?;
        Ok(has_passed)
    }
}

/// Creates the slice's keys, and keeps every confirmed one even if the creation fails.
pub async fn create_keys(options: &SliceOptions) -> Result<bool> {
    let (TestDirectory { scenario, .. }, client) = options.open_directory().await?;
    let Slice { index, count } = options.slice;
    let key_count = (scenario.keys.count + index) / count;
    let (started_ms, mut keys, mut result) = (read_unix_ms(), Vec::new(), Ok(()));
    for _ in 0..MAX_CREATION_ATTEMPT_COUNT {
        result = create_missing_keys(&client, &scenario, key_count, count, &mut keys).await;
        let Err(error) = &result else { break };
        eprintln!("{error:#}");
    }
    options.write_keys(&keys)?;
    let mut violations = Violations::default();
    if let Err(error) = result {
        violations.add_violation(Rule::RunFailed, format_args!("{error:#}"));
    }
    options.finish_step("create-keys", Part::Creation, started_ms, keys.len(), violations)
}

/// Runs the slice's share of every stream. `merge` judges the items that failed or were late.
pub async fn run_load(options: &LoadOptions) -> Result<bool> {
    let (keys, slice) = (options.slice.read_keys()?, options.slice.slice);
    let (TestDirectory { scenario: prepared, mut operators, .. }, client) =
        options.slice.open_directory().await?;
    let mut scenario = options.scenario.as_deref().map_or(Ok(prepared), Scenario::read_file)?;
    options.rate_override.update_scenario(&mut scenario)?;
    scenario.seed = scenario.seed.wrapping_mul(65_537).wrapping_add(slice.index as u64);
    for stream in &mut scenario.streams {
        stream.rate /= slice.count as f64;
        stream.end_rate = stream.end_rate.map(|rate| rate / slice.count as f64);
    }
    operators.merge_changes(&list_changes(&client));
    let client_key = operators.get_client_key().clone();
    let submitter = client.clone();
    let submit_records = async |records| {
        let change = operators.sign_records(records)?;
        Ok(keymend_testbed::submit_change(&submitter, operators.get_submitter_key(), change)
            .await?)
    };
    let clients = Clients::connect(&scenario, client, &client_key, submit_records).await?;
    let load = Load::new(&scenario, clients, keys)?;
    let now_ms = read_unix_ms();
    let start_ms = options
        .start_at
        .map_or((now_ms / BIN_WIDTH_MS).ceil() * BIN_WIDTH_MS, |start_s| start_s * 1e3);
    let delay_s = (start_ms - now_ms) / 1e3;
    ensure!(
        (0.0..=3600.0).contains(&delay_s),
        "--start-at is {delay_s:.1} s after this machine is ready, expected 0 to 3600"
    );
    println!("running the load from Unix time {:.3}", start_ms / 1e3);
    let initial_cpu_s = read_own_cpu_s()?;
    let history =
        load.run_streams(Clock { start: Instant::now() + Duration::from_secs_f64(delay_s) }).await;
    let cpu_s = read_own_cpu_s()? - initial_cpu_s;
    options.slice.write_keys(&history.keys)?;
    let part = LoadPart { cpu_s, ..summarize_load(&scenario, &history, slice, start_ms) };
    print_incident_keys(&part.incidents);
    println!(
        "load: {} requests, {} of them for merge to judge{}",
        history.requests.len(),
        part.incidents.requests.len(),
        part.violations
    );
    let has_passed = part.violations.is_empty();
    Part::Load(part.into())
        .write_file(&options.slice.output_directory, &format!("load-{}", slice.index))?;
    Ok(has_passed)
}

/// Prints the keys with the most items in `incidents`.
fn print_incident_keys(incidents: &History) {
    let mut counts: Vec<_> = incidents.keys.iter().map(|key| (0, key)).collect();
    let items = incidents.requests.iter().flat_map(|request| &request.items);
    items.filter_map(|item| item.key).for_each(|index| counts[index].0 += 1);
    counts.sort_by_key(|(count, _)| *count);
    for (count, key) in counts.iter().rev().take(SHOWN_KEY_COUNT) {
        let holders = key.holders.map(|node| node.0);
        println!("{count} items to judge for one {} key on nodes {holders:?}", key.scheme);
    }
}

fn summarize_load(scenario: &Scenario, history: &History, slice: Slice, start_ms: f64) -> LoadPart {
    let mut violations = Violations::default();
    let mut verdicts: Vec<_> = history
        .requests
        .iter()
        .map(|request| vec![ItemVerdict::default(); request.items.len()])
        .collect();
    check_signatures(history, &mut verdicts, &mut violations);
    check_versions(history, &mut violations);
    let (mut bins, mut incidents) = (BTreeMap::<_, [Bins; 2]>::new(), Vec::new());
    let mut incident_item_count = 0;
    // Another refresh in flight excuses a failed one.
    let failed_refresh_keys: HashSet<_> = (history.list_items(Operation::RefreshKey))
        .filter_map(|(_, item)| item.outcome.get_error().and(item.key))
        .collect();
    for (request, verdicts) in history.requests.iter().zip(verdicts) {
        let operation = request.operation;
        let interval =
            Interval::new(start_ms + request.interval.start_ms, start_ms + request.interval.end_ms);
        let bin = bins.entry(operation).or_default()[usize::from(request.is_best_effort)]
            .entry((interval.start_ms / BIN_WIDTH_MS) as u64)
            .or_default();
        let is_late = matches!(operation, Operation::Sign | Operation::GetKey)
            && interval.get_length_ms()
                > scenario.expect.max_latency_ms.unwrap_or(DEFAULT_DEADLINE_MS);
        for (item, verdict) in request.items.iter().zip(verdicts) {
            bin.latencies.add_sample(interval.get_length_ms());
            bin.failed_count += usize::from(item.outcome.get_error().is_some());
            bin.invalid_count += usize::from(verdict.is_invalid);
            bin.late_count += usize::from(is_late);
            bin.missed_count += usize::from(is_late || item.outcome.get_error().is_some());
        }
        let error = request.items.iter().find_map(|item| item.outcome.get_error());
        let is_incident = if request.is_best_effort {
            request.items.iter().any(|item| matches!(item.outcome, Outcome::Hung))
        } else {
            error.is_some() || is_late && scenario.expect.max_latency_ms.is_some()
        };
        if is_incident && incident_item_count >= MAX_INCIDENT_COUNT {
            violations.add_violation(
                if error.is_some() { Rule::RequestFailed } else { Rule::LatencyExceeded },
                format_args!(
                    "{operation} scheduled at {:.0} ms: {}",
                    request.interval.start_ms,
                    error.unwrap_or("late")
                ),
            );
        } else if is_incident {
            incident_item_count += request.items.len();
            incidents.push(request.clone());
        } else if operation == Operation::RefreshKey {
            let mut keys = request.items.iter().filter_map(|item| item.key);
            incidents.extend(
                keys.any(|key| failed_refresh_keys.contains(&key)).then(|| request.clone()),
            );
        }
    }
    LoadPart {
        slice,
        interval: Interval::new(start_ms, start_ms + scenario.duration_s * 1e3),
        scenario: scenario.clone(),
        bins,
        cpu_s: 0.0,
        incidents: history.select_requests(incidents),
        violations,
    }
}

/// Checks that every confirmed key of the slice still signs under its public key (P7).
pub async fn check_keys(options: &SliceOptions) -> Result<bool> {
    let keys = options.read_keys()?;
    let (TestDirectory { scenario, .. }, client) = options.open_directory().await?;
    let started_ms = read_unix_ms();
    let concurrency = (scenario.cluster.node_count as usize * CHECKS_PER_NODE)
        .div_ceil(options.slice.count * CHECK_BATCH_SIZE);
    let batches = keys
        .chunks(CHECK_BATCH_SIZE)
        .map(|batch| tokio::spawn(check_batch(client.clone(), batch.to_vec())));
    let mut results = stream::iter(batches).buffer_unordered(concurrency);
    let mut violations = Violations::default();
    while let Some(result) = results.next().await {
        violations.merge_violations(result?);
    }
    options.finish_step("check-keys", Part::KeyCheck, started_ms, keys.len(), violations)
}

async fn check_batch(client: Client, keys: Vec<Key>) -> Violations {
    let message: [u8; 32] = rand::random();
    let batch =
        keys.iter().map(|key| build_sign_arguments(key.id, key.scheme, message.into())).collect();
    let mut violations = Violations::default();
    for (key, result) in keys.iter().zip(client.sign_batch(batch).await) {
        match result {
            Ok(output)
                if is_valid_signature(key.scheme, &key.public_key, &message, &output.signature) => {
            }
            Ok(_) => violations.add_violation(
                Rule::InvalidSignature,
                format_args!("the signature of key {} does not verify", key.id),
            ),
            Err(error) => violations.add_violation(
                Rule::KeyLost,
                format_args!("key {} does not sign: {error}", key.id),
            ),
        }
    }
    violations
}
