//! Sends the streams of a scenario through the SDK, and records every result.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use keymend_client::{Client, ClientOptions};
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{Payload, SignArguments};
use keymend_protocol::key::KeyDetails;
use keymend_protocol::{KeyId, Namespace};
use keymend_testbed::load::{KeySampler, run_arrivals};
use keymend_testbed::{create_keys, get_creation_concurrency};
use rand::{Rng, RngExt};
use tokio::sync::mpsc;

use crate::clock::Clock;
use crate::history::{History, Interval, Item, Key, KeyIndex, Message, Outcome, Request};
use crate::lock_mutex;
use crate::scenario::{KeyDistribution, KeySettings, Operation, Scenario, Stream};

/// How long a created or refreshed key stays in the `recent` distribution.
const RECENT_WINDOW: Duration = Duration::from_secs(3);
/// A request that outlasts this has hung: it is far above the SDK's own timeout.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// Streams that are ready to start.
pub struct Load {
    shared: Arc<Shared>,
    sources: Vec<RequestSource>,
}

struct Shared {
    client: Client,
    settings: KeySettings,
    initial_keys: Vec<Key>,
    churn: Mutex<Churn>,
}

/// The keys that change during the load.
#[derive(Default)]
struct Churn {
    created_keys: Vec<Key>,
    /// For each scheme, the creations and refreshes in order of time. The last one never expires.
    recent: [VecDeque<(Instant, Target)>; Scheme::ALL.len()],
}

/// The key of an item.
#[derive(Clone, Copy)]
struct Target {
    index: KeyIndex,
    id: KeyId,
    scheme: Scheme,
}

/// Draws the requests of one stream.
struct RequestSource {
    stream: Stream,
    seed: u64,
    end_s: f64,
    /// The initial keys that the stream may use.
    candidates: Vec<KeyIndex>,
    sampler: KeySampler,
    drawn_count: usize,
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
    let concurrency = get_creation_concurrency(client).div_ceil(client_count.isqrt());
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
    pub fn new(scenario: &Scenario, client: Client, initial_keys: Vec<Key>) -> Result<Self> {
        let build_source = |(index, stream): (usize, &Stream)| {
            let is_candidate = |key: &Key| {
                stream.scheme.is_none_or(|scheme| scheme == key.scheme)
                    && (stream.key_distribution != KeyDistribution::HeldBy
                        || key.holders.iter().any(|node| stream.nodes.contains(node)))
            };
            let candidates: Vec<_> = (0..initial_keys.len())
                .filter(|index| is_candidate(&initial_keys[*index]))
                .collect();
            let needs_keys = stream.operation != Operation::CreateKey
                && stream.key_distribution != KeyDistribution::Recent;
            ensure!(!needs_keys || !candidates.is_empty(), "load {} matches no key", index + 1);
            // All Zipf streams over the same keys agree on the ranks.
            let sampler = match stream.key_distribution {
                KeyDistribution::Zipf if needs_keys => KeySampler::zipf(
                    candidates.len(),
                    stream.zipf_exponent.unwrap_or(1.0),
                    scenario.seed,
                ),
                _ => KeySampler::uniform(candidates.len().max(1)),
            };
            Ok(RequestSource {
                stream: stream.clone(),
                seed: scenario.seed.wrapping_mul(1_000_003).wrapping_add(index as u64 + 1),
                end_s: stream.end_s.unwrap_or(scenario.duration_s),
                candidates,
                sampler,
                drawn_count: 0,
            })
        };
        let sources =
            scenario.streams.iter().enumerate().map(build_source).collect::<Result<_>>()?;
        let shared = Shared {
            client,
            settings: scenario.keys.clone(),
            initial_keys,
            churn: Mutex::default(),
        };
        Ok(Self { shared: Arc::new(shared), sources })
    }

    /// Runs all streams, and waits for the last result.
    pub async fn run_streams(self, clock: Clock) -> History {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let run_stream = |mut source: RequestSource| {
            let (shared, sender) = (self.shared.clone(), sender.clone());
            let window = Duration::from_secs_f64(source.stream.start_s)
                ..Duration::from_secs_f64(source.end_s);
            run_arrivals(
                clock.start,
                window,
                source.stream.rate,
                source.seed,
                move |scheduled, rng| {
                    let Some(drafts) = source.draw_items(&shared, rng) else { return };
                    let (shared, sender, operation) =
                        (shared.clone(), sender.clone(), source.stream.operation);
                    tokio::spawn(async move {
                        let items = shared.send_items(operation, drafts).await;
                        let interval =
                            Interval::new(clock.convert_to_ms(scheduled), clock.read_ms());
                        sender.send(Request { operation, interval, items })
                    });
                },
            )
        };
        join_all(self.sources.into_iter().map(run_stream)).await;
        drop(sender);
        let mut requests = Vec::new();
        while receiver.recv_many(&mut requests, usize::MAX).await > 0 {}
        requests.sort_by(|left, right| left.interval.start_ms.total_cmp(&right.interval.start_ms));
        let keys =
            [self.shared.initial_keys.as_slice(), &lock_mutex(&self.shared.churn).created_keys]
                .concat();
        History { keys, initial_key_count: self.shared.initial_keys.len(), requests }
    }
}

/// An item that has not been sent. A creation has no target.
type Draft = (Option<Target>, Scheme, Message);

impl RequestSource {
    /// Returns `None` only if the distribution is `recent` and no key exists yet.
    fn draw_items(&mut self, shared: &Shared, rng: &mut impl Rng) -> Option<Vec<Draft>> {
        (0..self.stream.batch_size).map(|_| self.draw_item(shared, rng)).collect()
    }

    fn draw_item(&mut self, shared: &Shared, rng: &mut impl Rng) -> Option<Draft> {
        if self.stream.operation == Operation::CreateKey {
            let scheme = self.stream.scheme.unwrap_or_else(|| shared.settings.draw_scheme(rng));
            return Some((None, scheme, Message::default()));
        }
        let target = self.draw_target(shared, rng)?;
        let [min_length, max_length] = self.stream.message_bytes;
        let length = match (self.stream.operation, target.scheme) {
            (Operation::Sign, Scheme::EcdsaSecp256k1) => 32,
            (Operation::Sign, _) => rng.random_range(min_length..=max_length),
            _ => 0,
        };
        Some((Some(target), target.scheme, Message { seed: rng.random(), length }))
    }

    fn draw_target(&mut self, shared: &Shared, rng: &mut impl Rng) -> Option<Target> {
        if self.stream.key_distribution == KeyDistribution::Recent
            && let Some(target) = lock_mutex(&shared.churn).draw_recent(
                self.stream.scheme,
                self.candidates.is_empty(),
                rng,
            )
        {
            return Some(target);
        }
        let offset = match self.stream.key_distribution {
            KeyDistribution::Sequential => self.drawn_count % self.candidates.len(),
            _ => self.sampler.sample_index(rng),
        };
        self.drawn_count += 1;
        let index = *self.candidates.get(offset)?;
        let key = &shared.initial_keys[index];
        Some(Target { index, id: key.id, scheme: key.scheme })
    }
}

impl Churn {
    /// Draws a recent key of `scheme`. With `allows_expired`, the newest key stands in if none is recent.
    fn draw_recent(
        &mut self,
        scheme: Option<Scheme>,
        allows_expired: bool,
        rng: &mut impl Rng,
    ) -> Option<Target> {
        let is_expired = |entry: &(Instant, Target)| entry.0.elapsed() > RECENT_WINDOW;
        for queue in &mut self.recent {
            while queue.len() > 1 && is_expired(&queue[0]) {
                queue.pop_front();
            }
        }
        let queues = || {
            self.recent.iter().filter(|queue| {
                queue
                    .front()
                    .is_some_and(|entry| scheme.is_none_or(|scheme| scheme == entry.1.scheme))
            })
        };
        let fresh: Vec<_> = queues().filter(|queue| !is_expired(&queue[0])).collect();
        let offset =
            rng.random_range(0..fresh.iter().map(|queue| queue.len()).sum::<usize>().max(1));
        let expired = queues().flatten().filter(|_| allows_expired);
        let drawn = fresh.into_iter().flatten().nth(offset);
        drawn.or_else(|| expired.max_by_key(|entry| entry.0)).map(|entry| entry.1)
    }
}

impl Shared {
    async fn send_items(&self, operation: Operation, drafts: Vec<Draft>) -> Vec<Item> {
        let mut outcomes = tokio::time::timeout(HANG_TIMEOUT, self.call_client(operation, &drafts))
            .await
            .unwrap_or_default();
        outcomes.resize(drafts.len(), Outcome::Hung);
        let finish_item = |((target, scheme, message), outcome): (Draft, Outcome)| {
            let mut key = target.map(|target| target.index);
            if let (Operation::CreateKey | Operation::RefreshKey, Outcome::Key(returned)) =
                (operation, &outcome)
            {
                let mut churn = lock_mutex(&self.churn);
                let index = *key.get_or_insert_with(|| {
                    churn.created_keys.push((**returned).clone());
                    self.initial_keys.len() + churn.created_keys.len() - 1
                });
                churn.recent[scheme as usize]
                    .push_back((Instant::now(), Target { index, id: returned.id, scheme }));
            }
            Item { key, scheme, message, outcome }
        };
        drafts.into_iter().zip(outcomes).map(finish_item).collect()
    }

    /// Only `sign` has a batch endpoint. The items of other batches are sent concurrently.
    async fn call_client(&self, operation: Operation, drafts: &[Draft]) -> Vec<Outcome> {
        let describe_error = |error: keymend_client::Error| Outcome::Error(error.to_string());
        if operation == Operation::Sign {
            let build_arguments = |(target, scheme, message): &Draft| {
                Some(build_sign_arguments((*target)?.id, *scheme, message.generate_bytes()))
            };
            let results = match <[_; 1]>::try_from(
                drafts.iter().filter_map(build_arguments).collect::<Vec<_>>(),
            ) {
                Ok([arguments]) => vec![self.client.sign(arguments).await],
                Err(batch) => self.client.sign_batch(batch).await,
            };
            return results
                .into_iter()
                .map(|result| {
                    result
                        .map_or_else(describe_error, |output| Outcome::Signature(output.signature))
                })
                .collect();
        }
        let call_once = async |(target, scheme, _): Draft| {
            let result = match target {
                None => self.client.create_key(get_namespace(), scheme).await,
                Some(target) if operation == Operation::RefreshKey => {
                    self.client.refresh_key(target.id).await
                }
                Some(target) => self.client.get_key(target.id).await,
            };
            result.map_or_else(describe_error, |key: KeyDetails| {
                Outcome::Key(Box::new(Key::from(&*key.record)))
            })
        };
        // Boxed, so that the future of the common single signature stays small.
        Box::pin(join_all(drafts.iter().copied().map(call_once))).await
    }
}
