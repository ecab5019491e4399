//! Draws the keys and messages of a stream's requests.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keymend_crypto::Scheme;
use keymend_protocol::KeyId;
use keymend_testbed::load::KeySampler;
use parking_lot::Mutex;
use rand::{Rng, RngExt};

use crate::derivation::DerivationPath;
use crate::history::{Key, KeyIndex, Message};
use crate::scenario::{HottestKey, KeyDistribution, KeySettings, Operation, Scenario, Stream};

/// How long a created or refreshed key stays in the `recent` distribution.
const RECENT_WINDOW: Duration = Duration::from_secs(3);

/// The keys that all streams share.
pub struct KeyPool {
    settings: KeySettings,
    pub initial_keys: Vec<Key>,
    /// The key that `settings.hottest` selects.
    hottest: Option<KeyIndex>,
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
pub struct Target {
    pub index: KeyIndex,
    pub id: KeyId,
    scheme: Scheme,
}

/// An item that has not been sent.
#[derive(Clone, Copy)]
pub struct Draft {
    /// A creation has none.
    pub target: Option<Target>,
    pub scheme: Scheme,
    pub message: Message,
    pub path: Option<DerivationPath>,
}

/// Draws the requests of one stream.
pub struct RequestSource {
    pub stream: Stream,
    pub seed: u64,
    pub end_s: f64,
    /// The initial keys that the stream may use.
    candidates: Vec<KeyIndex>,
    sampler: KeySampler,
    drawn_count: usize,
}

impl KeyPool {
    pub fn new(settings: KeySettings, initial_keys: Vec<Key>) -> Result<Self> {
        let find_hottest = |HottestKey { scheme, holders }: &HottestKey| {
            let is_match = |key: &Key| {
                key.scheme == *scheme && holders.iter().all(|node| key.holders.contains(node))
            };
            initial_keys.iter().position(is_match).context("keys.hottest matches no key")
        };
        let hottest = settings.hottest.as_ref().map(find_hottest).transpose()?;
        Ok(Self { settings, initial_keys, hottest, churn: Mutex::default() })
    }

    /// Returns the key that `keys.hottest` selects.
    pub fn get_hottest_key(&self) -> Option<&Key> {
        self.initial_keys.get(self.hottest?)
    }

    /// Records a confirmed refresh of the key at `index`, or else a creation. Returns the key's index.
    pub fn record_version(&self, index: Option<KeyIndex>, key: &Key) -> KeyIndex {
        let mut churn = self.churn.lock();
        let index = index.unwrap_or_else(|| {
            churn.created_keys.push(key.clone());
            self.initial_keys.len() + churn.created_keys.len() - 1
        });
        let target = Target { index, id: key.id, scheme: key.scheme };
        churn.recent[key.scheme as usize].push_back((Instant::now(), target));
        index
    }

    /// Returns the initial and the created keys, by index.
    pub fn list_keys(&self) -> Vec<Key> {
        [self.initial_keys.as_slice(), &self.churn.lock().created_keys].concat()
    }
}

impl RequestSource {
    /// Selects the keys of the stream at `index` among the initial ones of `keys`.
    pub fn new(scenario: &Scenario, index: usize, keys: &KeyPool) -> Result<Self> {
        let stream = scenario.streams[index].clone();
        let is_candidate = |index: &KeyIndex| {
            let key = &keys.initial_keys[*index];
            stream.scheme.is_none_or(|scheme| scheme == key.scheme)
                && match stream.key_distribution {
                    KeyDistribution::HeldBy => {
                        key.holders.iter().any(|node| stream.nodes.contains(node))
                    }
                    KeyDistribution::Hottest => keys.hottest == Some(*index),
                    KeyDistribution::Uniform => keys.hottest != Some(*index),
                    _ => true,
                }
        };
        let candidates: Vec<_> = (0..keys.initial_keys.len()).filter(is_candidate).collect();
        let needs_keys = stream.operation != Operation::CreateKey
            && stream.key_distribution != KeyDistribution::Recent;
        ensure!(!needs_keys || !candidates.is_empty(), "load {} matches no key", index + 1);
        // All Zipf streams over the same keys agree on the ranks.
        let mut sampler = match stream.key_distribution {
            KeyDistribution::Zipf if needs_keys => KeySampler::zipf(
                candidates.len(),
                stream.zipf_exponent.unwrap_or(1.0),
                scenario.seed,
            ),
            _ => KeySampler::uniform(candidates.len().max(1)),
        };

        if let Some(offset) = candidates.iter().position(|index| keys.hottest == Some(*index)) {
            sampler.set_hottest_index(offset);
        }
        Ok(Self {
            seed: scenario.seed.wrapping_mul(1_000_003).wrapping_add(index as u64 + 1),
            end_s: stream.end_s.unwrap_or(scenario.duration_s),
            stream,
            candidates,
            sampler,
            drawn_count: 0,
        })
    }

    /// Returns the rate of the arrivals, of which `draw_items` drops some to follow `end_rate`.
    pub fn get_max_rate(&self) -> f64 {
        self.stream.rate.max(self.stream.end_rate.unwrap_or(0.0))
    }

    /// Returns the items of the arrival at `at_s`, unless it is dropped, or the distribution is
    /// `recent` and no key exists yet.
    pub fn draw_items(
        &mut self,
        keys: &KeyPool,
        at_s: f64,
        rng: &mut impl Rng,
    ) -> Option<Vec<Draft>> {
        if let Stream { start_s, rate, end_rate: Some(end_rate), .. } = self.stream {
            let fraction = (at_s - start_s) / (self.end_s - start_s);
            if rng.random::<f64>() * self.get_max_rate() >= rate + (end_rate - rate) * fraction {
                return None;
            }
        }
        (0..self.stream.batch_size).map(|_| self.draw_item(keys, rng)).collect()
    }

    /// Returns one item, unless the distribution is `recent` and no key exists yet.
    pub fn draw_item(&mut self, keys: &KeyPool, rng: &mut impl Rng) -> Option<Draft> {
        if self.stream.operation == Operation::CreateKey {
            let scheme = self.stream.scheme.unwrap_or_else(|| keys.settings.draw_scheme(rng));
            return Some(Draft { target: None, scheme, message: Message::default(), path: None });
        }
        let target = self.draw_target(keys, rng)?;
        let [min_length, max_length] = self.stream.message_bytes;
        let length = match (self.stream.operation, target.scheme) {
            (Operation::Sign, Scheme::EcdsaSecp256k1) => 32,
            (Operation::Sign, _) => rng.random_range(min_length..=max_length),
            _ => 0,
        };
        let message = Message { seed: rng.random(), length };
        let derives = self.stream.derivation
            && self.stream.operation == Operation::Sign
            && target.scheme != Scheme::Ed25519;
        let path = derives.then(|| DerivationPath::draw(rng));
        Some(Draft { target: Some(target), scheme: target.scheme, message, path })
    }

    fn draw_target(&mut self, keys: &KeyPool, rng: &mut impl Rng) -> Option<Target> {
        if self.stream.key_distribution == KeyDistribution::Recent
            && let Some(target) =
                keys.churn.lock().draw_recent(self.stream.scheme, self.candidates.is_empty(), rng)
        {
            return Some(target);
        }
        let offset = match self.stream.key_distribution {
            KeyDistribution::Sequential => self.drawn_count % self.candidates.len(),
            _ => self.sampler.sample_index(rng),
        };
        self.drawn_count += 1;
        let index = *self.candidates.get(offset)?;
        let key = &keys.initial_keys[index];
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::Xoshiro256PlusPlus;

    use super::*;
    use crate::check::fixture::build_run;

    /// Returns the items of 1,000 arrivals at `at_s`. Only key 0 has holder 3, and only key 1 holder 6.
    fn draw_arrivals(fields: &str, hottest_holder: u32, at_s: f64) -> Vec<Draft> {
        let mut run = build_run();
        let hottest = format!("scheme = 'bip340'\nholders = [1, {hottest_holder}]");
        run.scenario.keys.hottest = Some(toml::from_str(&hottest).unwrap());
        run.scenario
            .streams
            .push(toml::from_str(&format!("operation = 'sign'\nrate = 100\n{fields}")).unwrap());
        let keys = KeyPool::new(run.scenario.keys.clone(), run.history.keys).unwrap();
        let mut source = RequestSource::new(&run.scenario, 0, &keys).unwrap();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        (0..1000).filter_map(|_| source.draw_items(&keys, at_s, &mut rng)).flatten().collect()
    }

    #[test]
    fn prefers_the_hottest_key() {
        for (holder, index) in [(3, 0), (6, 1)] {
            for (name, expected) in
                [("zipf", 620..=710), ("hottest", 1000..=1000), ("uniform", 0..=0)]
            {
                let drafts = draw_arrivals(&format!("key_distribution = '{name}'"), holder, 0.0);
                let count =
                    drafts.iter().filter(|draft| draft.target.unwrap().index == index).count();
                assert!(expected.contains(&count), "{name}: {count}");
            }
        }
    }

    #[test]
    fn follows_the_rate_ramp() {
        for (at_s, expected) in [(0.0, 70..=130), (5.0, 500..=600), (10.0, 1000..=1000)] {
            let count = draw_arrivals("end_rate = 1000", 3, at_s).len();
            assert!(expected.contains(&count), "{at_s}: {count}");
        }
    }
}
