//! Sends the streams of a scenario through the SDK, and records every result.

mod clients;
mod source;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keymend_client::{Client, ClientOptions};
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{Payload, SignArguments};
use keymend_protocol::key::KeyDetails;
use keymend_protocol::{KeyId, Namespace, NodeId};
use keymend_testbed::create_keys;
use keymend_testbed::load::run_arrivals;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;

pub use self::clients::Clients;
use self::source::{Draft, KeyPool, RequestSource};
use crate::clock::Clock;
use crate::history::{History, Interval, Item, Key, Outcome, Request};
use crate::scenario::{Operation, Scenario, Stream};

/// A request that outlasts this has hung: it is far above the SDK's own timeout.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// The requests of each stream from which the load of each node is estimated.
const LOAD_SAMPLE_COUNT: usize = 20_000;

/// Streams that are ready to start.
pub struct Load {
    clients: Clients,
    keys: Arc<KeyPool>,
    sources: Vec<RequestSource>,
}

/// Returns the namespace of all test keys.
pub fn get_namespace() -> Namespace {
    "harness".parse().expect("the name has only letters")
}

/// Returns the SDK's defaults, without its signature verification: the harness verifies after the load.
pub fn get_client_options() -> ClientOptions {
    ClientOptions { verify_signatures: false, ..ClientOptions::default() }
}

/// Returns the arguments that sign `message` with the key itself.
pub fn build_sign_arguments(key_id: KeyId, scheme: Scheme, message: Vec<u8>) -> SignArguments {
    let payload = match message.as_slice().try_into() {
        Ok(digest) if scheme == Scheme::EcdsaSecp256k1 => Payload::Digest(digest),
        _ => Payload::Message(message.into()),
    };
    SignArguments { key_id, payload, derivation_path: Vec::new(), tweak: Tweak::None }
}

/// Extends `keys` to `count` keys in the scenario's mix. `client_count` clients do so at once.
pub async fn create_missing_keys(
    client: &Client,
    scenario: &Scenario,
    count: usize,
    client_count: usize,
    keys: &mut Vec<Key>,
) -> Result<()> {
    let mut counts = scenario.keys.split_count(count);
    for (scheme, count) in &mut counts {
        *count = count.saturating_sub(keys.iter().filter(|key| key.scheme == *scheme).count());
    }
    let concurrency = client.get_creation_concurrency().div_ceil(client_count.isqrt());
    let result = create_keys(client, get_namespace(), &counts, concurrency, |key| {
        keys.push(Key::from(&*key.record))
    })
    .await;
    // The order of creation groups the keys by scheme.
    keys.sort_unstable_by_key(|key| key.id);
    result.with_context(|| format!("key creation stopped after {} of {count} keys", keys.len()))
}

impl Load {
    /// Selects each stream's keys among `initial_keys`.
    pub fn new(scenario: &Scenario, clients: Clients, initial_keys: Vec<Key>) -> Result<Self> {
        let keys = Arc::new(KeyPool::new(scenario.keys.clone(), initial_keys)?);
        if let Some(key) = keys.get_hottest_key() {
            eprintln!("the hottest key is on nodes {:?}", key.holders.map(|node| node.0));
        }
        let build_source = |index| RequestSource::new(scenario, index, &keys);
        let sources = (0..scenario.streams.len()).map(build_source).collect::<Result<_>>()?;
        Ok(Self { clients, keys, sources })
    }

    /// Returns a positive weight for each node: 1 plus the items of the load whose key it holds.
    pub fn estimate_node_loads(&self, scenario: &Scenario) -> Result<BTreeMap<NodeId, f64>> {
        let mut loads: BTreeMap<_, _> = scenario.list_all_nodes().map(|node| (node, 1.0)).collect();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(scenario.seed);
        for (index, stream) in scenario.streams.iter().enumerate() {
            let mut source = RequestSource::new(scenario, index, &self.keys)?;
            let request_count = source.get_max_rate() * (source.end_s - stream.start_s);
            let weight = request_count * stream.batch_size as f64 / LOAD_SAMPLE_COUNT as f64;
            let targets = (0..LOAD_SAMPLE_COUNT)
                .filter_map(|_| source.draw_item(&self.keys, &mut rng)?.target);
            for node in targets.flat_map(|target| self.keys.initial_keys[target.index].holders) {
                *loads.entry(node).or_default() += weight;
            }
        }
        Ok(loads)
    }

    /// Runs all streams, and waits for the last result.
    pub async fn run_streams(self, clock: Clock) -> History {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let run_stream = |mut source: RequestSource| {
            let (keys, sender) = (self.keys.clone(), sender.clone());
            let (clients, runtime) = self.clients.select_clients(&source.stream);
            let Stream { operation, start_s, best_effort: is_best_effort, .. } = source.stream;
            let window = Duration::from_secs_f64(start_s)..Duration::from_secs_f64(source.end_s);
            for client in clients.iter().filter(|_| source.stream.connects_at_start) {
                let (client, start) = (client.clone(), clock.start + window.start);
                runtime.spawn(async move {
                    tokio::time::sleep_until(start.into()).await;
                    client.connect_all().await
                });
            }
            let (rate, seed) = (source.get_max_rate(), source.seed);
            // A separate generator keeps the requests of a seed the same for every `client_count`.
            let mut client_rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
            run_arrivals(clock.start, window, rate, seed, move |scheduled, rng| {
                let scheduled_ms = clock.convert_to_ms(scheduled);
                let Some(drafts) = source.draw_items(&keys, scheduled_ms / 1e3, rng) else {
                    return;
                };
                let client = clients[client_rng.random_range(0..clients.len())].clone();
                let (keys, sender) = (keys.clone(), sender.clone());
                runtime.spawn(async move {
                    let items = send_items(&client, &keys, operation, drafts).await;
                    let interval = Interval::new(scheduled_ms, clock.read_ms());
                    sender.send(Request { operation, is_best_effort, interval, items })
                });
            })
        };
        join_all(self.sources.into_iter().map(run_stream)).await;
        drop(sender);
        let mut requests = Vec::new();
        while receiver.recv_many(&mut requests, usize::MAX).await > 0 {}
        requests.sort_by(|left, right| left.interval.start_ms.total_cmp(&right.interval.start_ms));
        History {
            keys: self.keys.list_keys(),
            initial_key_count: self.keys.initial_keys.len(),
            requests,
        }
    }
}

async fn send_items(
    client: &Client,
    keys: &KeyPool,
    operation: Operation,
    drafts: Vec<Draft>,
) -> Vec<Item> {
    let mut outcomes = tokio::time::timeout(HANG_TIMEOUT, call_client(client, operation, &drafts))
        .await
        .unwrap_or_default();
    outcomes.resize(drafts.len(), Outcome::Hung);
    let finish_item = |(Draft { target, scheme, message, path }, outcome): (Draft, Outcome)| {
        let mut key = target.map(|target| target.index);
        if let (Operation::CreateKey | Operation::RefreshKey, Outcome::Key(returned)) =
            (operation, &outcome)
        {
            key = Some(keys.record_version(key, returned));
        }
        Item { key, scheme, message, path, outcome }
    };
    drafts.into_iter().zip(outcomes).map(finish_item).collect()
}

/// Only `sign` has a batch endpoint. The items of other batches are sent concurrently.
async fn call_client(client: &Client, operation: Operation, drafts: &[Draft]) -> Vec<Outcome> {
    let describe_error = |error: keymend_client::Error| Outcome::Error(error.to_string());
    if operation == Operation::Sign {
        let build_arguments = |&Draft { target, scheme, message, path }: &Draft| {
            let mut arguments = build_sign_arguments(target?.id, scheme, message.generate_bytes());
            if let Some(path) = path {
                path.update_arguments(scheme, &mut arguments);
            }
            Some(arguments)
        };
        let results =
            match <[_; 1]>::try_from(drafts.iter().filter_map(build_arguments).collect::<Vec<_>>())
            {
                Ok([arguments]) => vec![client.sign(arguments).await],
                Err(batch) => client.sign_batch(batch).await,
            };
        return results
            .into_iter()
            .map(|result| {
                result.map_or_else(describe_error, |output| Outcome::Signature(output.signature))
            })
            .collect();
    }
    let call_once = async |Draft { target, scheme, .. }| {
        let result = match target {
            None => client.create_key(get_namespace(), scheme).await,
            Some(target) if operation == Operation::RefreshKey => {
                client.refresh_key(target.id).await
            }
            Some(target) => client.get_key(target.id).await,
        };
        result.map_or_else(describe_error, |key: KeyDetails| {
            Outcome::Key(Box::new(Key::from(&*key.record)))
        })
    };
    // Boxed, so that the future of the common single signature stays small.
    Box::pin(join_all(drafts.iter().copied().map(call_once))).await
}
