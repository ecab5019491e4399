//! Prometheus metrics. `docs/reference/monitoring.md` lists them. No label contains a key ID.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::hash::Hash;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use keymend_protocol::api::{ErrorCode, NodeFault, NodeState, NodeStatus, Operation};
use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeLabelSet, EncodeLabelValue, LabelValueEncoder};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use serde::Serialize;

use crate::signing_metrics::register_signing_metrics;

const DURATION_BUCKETS_S: [f64; 13] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 2.5, 10.0];

/// The metrics that accumulate. The others are derived from the node's status at each scrape.
pub(crate) struct Metrics {
    started_at: SystemTime,
    requests: Family<RequestLabels, Counter>,
    failed_requests: Family<[(&'static str, OperationKind); 1], Counter>,
    request_durations: Family<[(&'static str, OperationKind); 1], Histogram>,
    pub commit_duration: Histogram,
    pub storage_failures: Counter,
    pub damaged_records: Counter,
    pub retained_damage: Gauge,
    pub audit_available: Gauge,
    /// For the HTTP server. A scrape has it among the faults.
    pub is_audit_stalled: AtomicBool,
    pub audit_free_bytes: Gauge,
    pub audit_remaining_days: Gauge,
    pub audit_archive_failures: Counter,
    pub audit_unreplicated_events: Counter,
    pub warmed_up: Gauge,
    pub write_interval: Gauge<f64, std::sync::atomic::AtomicU64>,
    pub background_share: Gauge<f64, std::sync::atomic::AtomicU64>,
    pub triple_seeds: Gauge,
    /// As of the latest status.
    pub signing_counters: Mutex<Vec<(keymend_protocol::Counter, u64)>>,
    pub received_frames: Counter,
    pub received_bytes: Counter,
    pub dropped_frames: Counter,
    pub refused_http_requests: Counter,
}

/// The value of the label `operation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, EncodeLabelValue)]
#[expect(non_camel_case_types, reason = "the names are the label values")]
pub(crate) enum OperationKind {
    create_key,
    get_key,
    refresh_key,
    sign,
    list_keys,
    inspect_keys,
    import_key,
    transfer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    operation: OperationKind,
    code: ResultCode,
}

/// `ok`, or the code of an error as the API spells it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ResultCode(Option<ErrorCode>);

impl EncodeLabelValue for ResultCode {
    fn encode(&self, encoder: &mut LabelValueEncoder<'_>) -> fmt::Result {
        EncodeLabelValue::encode(&self.0.map_or("ok".into(), get_variant_name), encoder)
    }
}

impl From<&Operation> for OperationKind {
    fn from(operation: &Operation) -> Self {
        match operation {
            Operation::CreateKey { .. } | Operation::CreateNamedKey { .. } => Self::create_key,
            Operation::GetKey(_) | Operation::GetNamedKey { .. } => Self::get_key,
            Operation::RefreshKey(_) => Self::refresh_key,
            Operation::Sign(_) => Self::sign,
            Operation::ListKeys { .. } => Self::list_keys,
            Operation::InspectKeys { .. } => Self::inspect_keys,
            Operation::ImportKey(_) => Self::import_key,
            Operation::Transfer { .. } => Self::transfer,
        }
    }
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(DURATION_BUCKETS_S);
        let metrics = Self {
            started_at: SystemTime::now(),
            requests: Family::default(),
            failed_requests: Family::default(),
            request_durations: Family::new_with_constructor(create_histogram),
            commit_duration: create_histogram(),
            storage_failures: Counter::default(),
            damaged_records: Counter::default(),
            retained_damage: Gauge::default(),
            audit_available: Gauge::default(),
            is_audit_stalled: AtomicBool::default(),
            audit_free_bytes: Gauge::default(),
            audit_remaining_days: Gauge::default(),
            audit_archive_failures: Counter::default(),
            audit_unreplicated_events: Counter::default(),
            warmed_up: Gauge::default(),
            write_interval: Gauge::default(),
            background_share: Gauge::default(),
            triple_seeds: Gauge::default(),
            signing_counters: Mutex::default(),
            received_frames: Counter::default(),
            received_bytes: Counter::default(),
            dropped_frames: Counter::default(),
            refused_http_requests: Counter::default(),
        };
        // Prometheus cannot see the increase with which a series starts, and alerts need these.
        for operation in [OperationKind::sign, OperationKind::create_key] {
            drop(metrics.failed_requests.get_or_create(&[("operation", operation)]));
            drop(metrics.request_durations.get_or_create(&[("operation", operation)]));
        }
        metrics
    }

    /// Counts one answered item.
    pub fn count_request(
        &self,
        operation: OperationKind,
        error_code: Option<ErrorCode>,
        duration: Duration,
    ) {
        let labels = RequestLabels { operation, code: ResultCode(error_code) };
        self.requests.get_or_create(&labels).inc();
        if error_code.is_some() {
            self.failed_requests.get_or_create(&[("operation", operation)]).inc();
        }
        let histogram = self.request_durations.get_or_create(&[("operation", operation)]);
        histogram.observe(duration.as_secs_f64());
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode_text(&self, status: &NodeStatus) -> String {
        let mut registry = Registry::with_prefix("keymend");
        self.register_accumulated_metrics(&mut registry);
        register_signing_metrics(&mut registry, &self.signing_counters.lock());
        register_status_metrics(&mut registry, status);
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }

    fn register_accumulated_metrics(&self, registry: &mut Registry) {
        let start_time = self.started_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let gauge = ConstGauge::new(start_time.as_secs() as i64);
        registry.register("start_time_seconds", "Unix time of the start", gauge);
        registry.register("requests", "Answered request items", self.requests.clone());
        let failures = self.failed_requests.clone();
        registry.register("failed_requests", "Items answered with any error", failures);
        let durations = self.request_durations.clone();
        registry.register("request_duration_seconds", "Time to answer an item", durations);
        let durations = self.commit_duration.clone();
        registry.register("commit_duration_seconds", "Time to write and fsync shares", durations);
        let item_count = self.retained_damage.clone();
        registry.register("retained_damage", "Damaged items that are not erased", item_count);
        let is_available = self.audit_available.clone();
        registry.register("audit_available", "1 while the audit log keeps up", is_available);
        let free_bytes = self.audit_free_bytes.clone();
        registry.register("audit_free_bytes", "Free space of the audit log's volume", free_bytes);
        let days = self.audit_remaining_days.clone();
        registry.register("audit_remaining_days", "Days until the audit volume is full", days);
        let seed_count = self.triple_seeds.clone();
        registry.register("triple_seeds", "Seeds for five-holder ECDSA in memory", seed_count);
        registry.register(
            "write_interval_seconds",
            "The least time between two writes of signing frames to one link",
            self.write_interval.clone(),
        );
        registry.register(
            "background_share",
            "The part of the move rate that the wait for a core permits",
            self.background_share.clone(),
        );
        let has_warmed_up = self.warmed_up.clone();
        registry.register(
            "warmed_up",
            "1 once the first recovery and the setups are complete",
            has_warmed_up,
        );
        for (name, help, counter) in [
            ("storage_failures", "Failed storage operations", &self.storage_failures),
            ("damaged_records", "Damaged records that the scrubber found", &self.damaged_records),
            ("audit_archive_failures", "Failed archive passes", &self.audit_archive_failures),
            (
                "audit_unreplicated_events",
                "Requests signed ahead of a stalled audit log, with fewer than 3 other logs",
                &self.audit_unreplicated_events,
            ),
            ("peer_received_frames", "Frames received from peers", &self.received_frames),
            ("peer_received_bytes", "Frame bytes received from peers", &self.received_bytes),
            ("peer_dropped_frames", "Frames dropped by a full send queue", &self.dropped_frames),
            ("http_refused_requests", "Requests over an HTTP limit", &self.refused_http_requests),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}

fn register_status_metrics(registry: &mut Registry, status: &NodeStatus) {
    let NodeStatus { keys, recovery, peers, .. } = status;
    let remaining_s = status.client_remaining_ms.map_or(f64::INFINITY, |time| time as f64 / 1000.0);
    registry.register(
        "client_remaining_seconds",
        "Time until the first client's last key expires",
        ConstGauge::new(remaining_s),
    );
    let responsive_count = peers.iter().filter(|peer| peer.is_responsive).count();
    let overdue_count = peers.iter().filter(|peer| peer.is_renewal_overdue).count();
    for (name, help, value) in [
        ("node_id", "The node's ID", status.node_id.0 as usize),
        ("ready", "1 while /readyz succeeds", status.is_ready.into()),
        ("uptime_seconds", "Time since the start", (recovery.uptime_ms / 1000) as usize),
        (
            "audit_exhausted_quotas",
            "Clients that the audit quota refuses",
            status.exhausted_quota_count,
        ),
        ("freezes", "Freezes in force", status.freeze_count),
        ("open_sessions", "Unfinished protocol sessions", status.open_session_count),
        ("held_keys", "Keys of which the node holds a committed share", keys.held),
        ("unsettled_keys", "Held keys with an unsettled version", keys.unsettled),
        ("keys_awaiting_move", "Held keys in an old layout", keys.awaiting_move.unwrap_or(0)),
        ("recovery_complete", "1 once the recovery is complete", recovery.is_complete.into()),
        ("unheard_peers", "Peers whose inventory is missing", recovery.unheard_peers.len()),
        ("peers", "Cell peers", peers.len()),
        ("responsive_peers", "Cell peers with a live link", responsive_count),
        ("overdue_link_renewals", "Cell peers whose link cannot be renewed", overdue_count),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let versions = create_gauges("version", [(keymend_protocol::VERSION.to_string(), 1)]);
    registry.register("version", "1 for the node's software version", versions);
    registry.register("alarms", "Alarms raised", ConstCounter::new(status.alarm_count));

    let states = [
        NodeState::AwaitingApproval,
        NodeState::Merging,
        NodeState::Serving,
        NodeState::UpgradeRequired,
    ];
    let states = states.map(|state| (get_variant_name(state), usize::from(state == status.state)));
    registry.register("state", "1 for the node's state", create_gauges("state", states));
    let faults = NodeFault::ALL
        .map(|fault| (get_variant_name(fault), usize::from(status.faults.contains(&fault))));
    registry.register("fault", "1 while the node has this fault", create_gauges("fault", faults));
    let offset = ConstGauge::new(status.clock_offset_ms as f64 / 1e3);
    registry.register("clock_offset_seconds", "Lead of the clock over the peers' median", offset);
    let mut zones = BTreeMap::<_, [usize; 2]>::new();
    for (zone, peer) in peers.iter().filter_map(|peer| Some((peer.other_zone.as_ref()?, peer))) {
        let [peer_count, responsive_count] = zones.entry(zone).or_default();
        *peer_count += 1;
        *responsive_count += usize::from(peer.is_responsive);
    }
    for (index, name, help) in [
        (0, "zone_peers", "Cell peers in each other zone"),
        (1, "zone_responsive_peers", "Cell peers with a live link in each other zone"),
    ] {
        let counts = zones.iter().map(|(zone, counts)| (zone.to_string(), counts[index]));
        registry.register(name, help, create_gauges("zone", counts));
    }
    let gauges = Family::<_, Gauge>::default();
    for (holder_count, key_count) in keys.by_holder_count.into_iter().enumerate() {
        let labels = [
            ("holders", holder_count.to_string()),
            ("minority", status.is_in_minority().to_string()),
        ];
        gauges.get_or_create(&labels).set(key_count as i64);
    }
    registry.register("keys_by_holder_count", "Keys by live, verified holders", gauges);
    let recovery_counts = [
        ("repaired", recovery.repaired),
        ("pending", recovery.pending),
        ("blocked", recovery.blocked),
        ("abandoned", recovery.abandoned),
        ("unrecoverable", recovery.unrecoverable),
    ];
    let gauges = create_gauges("state", recovery_counts);
    registry.register("recovery_keys", "Keys by state of repair", gauges);
    let round_trips = peers.iter().filter_map(|peer| Some(peer.round_trip_us? as f64 / 1e6));
    let gauge = ConstGauge::new(round_trips.fold(0.0, f64::max));
    registry.register("max_peer_round_trip_seconds", "Round trip of the slowest peer", gauge);
}

fn create_gauges<V: Clone + Hash + Eq>(
    label: &'static str,
    values: impl IntoIterator<Item = (V, usize)>,
) -> Family<[(&'static str, V); 1], Gauge> {
    let family = Family::<_, Gauge>::default();
    for (label_value, value) in values {
        family.get_or_create(&[(label, label_value)]).set(value as i64);
    }
    family
}

/// Returns the JSON name of a variant without fields.
pub(crate) fn get_variant_name(variant: impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}
