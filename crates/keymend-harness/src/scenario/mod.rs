//! The scenario file. `docs/internals/testing.md` describes every field.

mod generate;
mod overrides;
mod validate;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Not;
use std::path::Path;

use anyhow::{Context, Result};
use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_testbed::split_by_fraction;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

pub use generate::generate_scenario;
pub use overrides::{NodeOverrides, RateOverride};

/// A cluster, its keys, a load, faults and expectations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Determines arrival times, key choices, messages and corrupted bytes.
    pub seed: u64,
    pub duration_s: f64,
    pub cluster: ClusterSettings,
    pub keys: KeySettings,
    #[serde(default, rename = "load")]
    pub streams: Vec<Stream>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expectations,
}

/// The `[cluster]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSettings {
    pub node_count: u32,
    pub zone_count: u32,
    /// Added between nodes of different zones.
    #[serde(default)]
    pub zone_round_trip_ms: f64,
    /// Shares per second and recovering node.
    pub max_repair_rate: Option<u32>,
    /// Limits each node's peer traffic in each direction, from the start of the load.
    pub node_mbit_s: Option<f64>,
    /// Confines each node to this many cores, from the start of the load.
    pub cores_per_node: Option<usize>,
    /// Added to each node's configuration file.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub node_settings: toml::Table,
}

/// The keys that exist before the load starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySettings {
    pub count: usize,
    /// Relative weights. They also apply to `create_key` streams.
    pub schemes: BTreeMap<Scheme, f64>,
    pub hottest: Option<HottestKey>,
    /// This many of the ECDSA keys are imported, and then exported to a backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub imported_count: Option<usize>,
    /// Whether a scan ends with derived keys, a proposal, a key's destruction and a reseal.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub scan_maintenance: bool,
    /// Whether the harness writes the keys into the stores itself, instead of requesting creations.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub deal_offline: bool,
}

/// Selects the key that has rank 1 in Zipf streams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HottestKey {
    pub scheme: Scheme,
    /// The key's holders include all of these.
    #[serde(default)]
    pub holders: Vec<NodeId>,
}

/// An open-loop Poisson stream of requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub operation: Operation,
    #[serde(default)]
    pub start_s: f64,
    /// Defaults to the scenario's `duration_s`.
    pub end_s: Option<f64>,
    /// Requests per second.
    pub rate: f64,
    /// The rate at `end_s`, to which `rate` changes linearly.
    pub end_rate: Option<f64>,
    #[serde(default)]
    pub key_distribution: KeyDistribution,
    pub zipf_exponent: Option<f64>,
    /// The holders for [`KeyDistribution::HeldBy`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeId>,
    pub scheme: Option<Scheme>,
    #[serde(default = "get_default_batch_size")]
    pub batch_size: usize,
    /// The inclusive range of message lengths.
    #[serde(default = "get_default_message_bytes")]
    pub message_bytes: [usize; 2],
    /// Streams with different names use different credentials, SDK instances and runtimes.
    pub client: Option<String>,
    /// Each request uses a random one of this many credentials. The default is 1.
    pub client_count: Option<usize>,
    /// Whether each credential has an SDK instance of its own, which dials all nodes at `start_s`.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub connects_at_start: bool,
    /// Whether the requests may fail or be late.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub best_effort: bool,
    /// Whether secp256k1 keys sign with a random path of 2 indexes, and BIP-340 with the Taproot tweak.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub derivation: bool,
}

fn get_default_batch_size() -> usize {
    1
}

fn get_default_message_bytes() -> [usize; 2] {
    [32, 1200]
}

/// A client operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Sign,
    CreateKey,
    RefreshKey,
    GetKey,
}

/// How a stream draws its keys. Only `Recent` includes keys that are created during the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyDistribution {
    #[default]
    Uniform,
    Zipf,
    Sequential,
    /// Uniform among the keys created or refreshed in the last 3 s.
    Recent,
    /// Uniform among the keys that any of the stream's `nodes` holds.
    HeldBy,
    /// Only the key that `keys.hottest` selects.
    Hottest,
}

/// An action on nodes, with exactly one of `at_s` and `when_recovered`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Option<f64>,
    pub when_recovered: Option<RecoveryTrigger>,
    pub action: Action,
    #[serde(default)]
    pub nodes: Vec<NodeId>,
    /// For [`Action::Delay`].
    pub delay_ms: Option<f64>,
    /// For [`Action::Delay`]: the maximum of a uniform random addition to `delay_ms`.
    pub jitter_ms: Option<f64>,
    /// For [`Action::LosePackets`].
    pub loss_percent: Option<f64>,
    /// For [`Action::ThrottleCpu`].
    pub cpu_percent: Option<f64>,
    /// For [`Action::SlowDisk`].
    pub sync_delay_ms: Option<f64>,
}

/// Fires once, when `node` has reported `fraction` of the shares of its first recovery.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryTrigger {
    pub node: NodeId,
    pub fraction: f64,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Destroy,
    Replace,
    Kill,
    /// Kills the nodes, and discards the writes that they have not synced.
    PowerLoss,
    Restart,
    Pause,
    Resume,
    SnapshotDisk,
    RestoreDisk,
    CorruptDisk,
    Partition,
    /// Delays each packet that the nodes send.
    Delay,
    /// Drops a random part of the packets that the nodes send.
    LosePackets,
    /// Drops every packet that the nodes send.
    PartitionOutbound,
    /// Lets the nodes run for only a part of the time.
    ThrottleCpu,
    /// Delays each sync of the nodes.
    SlowDisk,
    /// Ends the partitions and the degradations of the nodes.
    Heal,
    /// Starts and approves new nodes, and signs a layout that includes them.
    AddNodes,
    /// Signs a layout without the nodes.
    Drain,
    /// Signs one layout without each node, all with the same number, and gives each to another node.
    CompeteLayouts,
    /// Signs and submits a change that enrolls a new client.
    EnrollClient,
    /// Signs and submits a change that revokes the newest client of [`Self::EnrollClient`].
    RevokeClient,
}

/// The `[expect]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectations {
    pub max_latency_ms: Option<f64>,
    pub max_recovery_s: Option<f64>,
    /// Best-effort items that succeed, per second in which a best-effort stream runs.
    pub min_best_effort_rate: Option<f64>,
    /// Signatures of all streams that succeed within `max_latency_ms`, per second of `duration_s`.
    pub min_timely_signature_rate: Option<f64>,
    pub lost_keys_held_by: Option<Vec<NodeId>>,
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let context = || format!("scenario {}", path.display());
        Self::parse_text(&std::fs::read_to_string(path).with_context(context)?)
            .with_context(context)
    }

    /// Parses and validates `text`.
    pub fn parse_text(text: &str) -> Result<Self> {
        let scenario = toml::from_str(text)?;
        validate::validate_scenario(&scenario)?;
        Ok(scenario)
    }

    /// Returns the time during which at least one best-effort stream runs.
    pub fn measure_best_effort_s(&self) -> f64 {
        let mut streams: Vec<_> = self.streams.iter().filter(|stream| stream.best_effort).collect();
        streams.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        let (mut total_s, mut covered_until_s) = (0.0, 0.0);
        for stream in streams {
            let end_s = stream.end_s.unwrap_or(self.duration_s).max(covered_until_s);
            total_s += end_s - stream.start_s.max(covered_until_s);
            covered_until_s = end_s;
        }
        total_s
    }

    /// Returns the nodes that any fault with `action` names.
    pub fn find_targets(&self, action: Action) -> impl Iterator<Item = NodeId> {
        let faults = self.faults.iter().filter(move |fault| fault.action == action);
        faults.flat_map(|fault| fault.nodes.iter().copied())
    }

    /// Returns the initial nodes, and those that faults add.
    pub fn list_all_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.cluster.list_nodes().chain(self.find_targets(Action::AddNodes))
    }

    /// Returns the triggers that kill a node during its own recovery, if that has no rate limit.
    pub fn list_unthrottled_kills(&self) -> impl Iterator<Item = RecoveryTrigger> {
        self.faults.iter().filter_map(|fault| {
            fault.when_recovered.filter(|trigger| {
                self.cluster.max_repair_rate.is_none()
                    && fault.action == Action::Kill
                    && fault.nodes.contains(&trigger.node)
                    && trigger.fraction < 1.0
            })
        })
    }
}

impl Fault {
    /// Returns a fault without a time, a trigger or a parameter.
    pub fn new(action: Action, nodes: Vec<NodeId>) -> Self {
        Self {
            at_s: None,
            when_recovered: None,
            action,
            nodes,
            delay_ms: None,
            jitter_ms: None,
            loss_percent: None,
            cpu_percent: None,
            sync_delay_ms: None,
        }
    }
}

impl Action {
    /// Returns whether the action leaves a node running, but slow or partly unreachable.
    pub fn is_degradation(self) -> bool {
        use Action::{Delay, LosePackets, PartitionOutbound, SlowDisk, ThrottleCpu};
        matches!(self, Delay | LosePackets | PartitionOutbound | ThrottleCpu | SlowDisk)
    }

    /// Returns whether the action is an operator change that names no node.
    pub fn is_client_change(self) -> bool {
        matches!(self, Self::EnrollClient | Self::RevokeClient)
    }
}

impl ClusterSettings {
    /// Returns the zone of `node`, from 1.
    pub fn get_zone(&self, node: NodeId) -> u32 {
        (node.0 - 1) % self.zone_count + 1
    }

    /// Returns the nodes that exist before any fault.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.node_count).map(NodeId)
    }

    /// Returns whether `nodes` can hold a key: 5 of them, with at most 2 per zone.
    pub fn can_place_key(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        let mut counts = BTreeMap::<u32, usize>::new();
        nodes.for_each(|node| *counts.entry(self.get_zone(node)).or_default() += 1);
        counts.into_values().map(|count| count.min(2)).sum::<usize>() >= 5
    }
}

impl KeySettings {
    /// Draws a scheme by weight.
    pub fn draw_scheme(&self, rng: &mut impl Rng) -> Scheme {
        let weights: Vec<_> = self.schemes.iter().collect();
        *weights
            .choose_weighted(rng, |(_, weight)| **weight)
            .expect("a validated weight is positive")
            .0
    }

    /// Divides `count` keys among the schemes by weight.
    pub fn split_count(&self, count: usize) -> Vec<(Scheme, usize)> {
        split_by_fraction(count, &self.schemes.clone().into_iter().collect::<Vec<_>>())
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
