//! Verifies the `signed` events of many logs, and joins them to one row per request.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use crate::text::format_timestamp;
use keymend_api::format_derivation_path;
use keymend_crypto::THRESHOLD;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::PublicKey;
use keymend_types::api::{Item, LoggedPayload, Operation, Payload, RequestEvidence, SignArguments};
use keymend_types::cluster::{ClusterState, Record};
use keymend_types::encoding::hex_array;
use keymend_types::{KeyId, NodeId, RequestId};
use serde::{Deserialize, Serialize};

use super::list_all_records;
use crate::text::format_variant;

/// An event that is further from the time of its request belongs to a retry.
const MAX_ATTEMPT_MS: u64 = 2000;

/// One signer's `signed` or `authorized` event, of any release.
#[derive(Deserialize, Serialize)]
pub struct SignedEvent {
    pub time_ms: u64,
    #[serde(with = "hex_array")]
    pub client: PublicKey,
    pub request_id: RequestId,
    pub key_id: KeyId,
    #[serde(with = "hex_array")]
    pub item_hash: [u8; 32],
    pub request: Option<RequestEvidence>,
    /// Whether the event is `signed`.
    #[serde(skip)]
    is_released: bool,
}

/// What the client's signature proves about an event.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verification {
    /// The cluster file lacks the client, so anyone can have made the signature.
    UnknownClient,
    /// The event lacks the signature.
    Unsigned,
    /// The client signed `item_hash`. Without the message, the other fields are a node's claims.
    HashOnly,
    /// The client signed the request ID and all arguments.
    Verified,
}

impl SignedEvent {
    /// Returns `None` for other events. A `summary` only repeats one that the log has.
    pub fn parse(text: &str) -> serde_json::Result<Option<Self>> {
        let kind = text.split_once(r#""event":"#).map(|(_, rest)| rest);
        let has_kind = |name| kind.is_some_and(|kind| kind.starts_with(name));
        let is_released = has_kind(r#""signed""#);
        let parse_event = || Ok(Self { is_released, ..serde_json::from_str(text)? });
        (is_released || has_kind(r#""authorized""#)).then(parse_event).transpose()
    }

    /// Returns `None` if the event is forged. `known_payload` can supply a message that it lacks.
    pub fn verify(
        &self,
        state: &ClusterState,
        known_payload: Option<&Payload>,
    ) -> Option<Verification> {
        if !state.get_clients().contains_key(&self.client) {
            return Some(Verification::UnknownClient);
        }
        let Some(request) = &self.request else { return Some(Verification::Unsigned) };
        if !request.verify_signatures(state.get_cluster_id(), &self.client, self.item_hash) {
            return None;
        }
        let find_known_payload =
            || known_payload.filter(|known| LoggedPayload::new(known) == request.payload).cloned();
        let Some(payload) = request.payload.to_payload().or_else(find_known_payload) else {
            return Some(Verification::HashOnly);
        };
        // A long message in place of its hash would escape a query for that message.
        if LoggedPayload::new(&payload) != request.payload {
            return None;
        }
        let operation = Operation::Sign(SignArguments {
            key_id: self.key_id,
            payload,
            derivation_path: request.derivation_path.clone(),
            tweak: request.tweak,
        });
        let item_hash = Item { request_id: self.request_id, operation }.compute_hash();
        (item_hash == self.item_hash).then_some(Verification::Verified)
    }

    fn get_arguments(&self) -> Option<(&LoggedPayload, &[u32], Tweak)> {
        let request = self.request.as_ref()?;
        Some((&request.payload, &request.derivation_path, request.tweak))
    }
}

/// One request.
#[derive(Serialize)]
pub struct Row {
    #[serde(flatten)]
    event: SignedEvent,
    client_name: Option<String>,
    cosigners: Vec<String>,
    verification: Verification,
    /// The nodes whose verified checkpoints cover a `signed` event of the request.
    logged_by: BTreeSet<NodeId>,
    /// The other nodes whose verified checkpoints cover an `authorized` event.
    authorized_by: BTreeSet<NodeId>,
    /// The other nodes whose directories have an event, which no checkpoint covers.
    pending_by: BTreeSet<NodeId>,
    release: Release,
}

/// Whether a log says that its node released a part of the signature.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Release {
    /// The request was aborted or frozen, is in flight, or a crash lost its `signed` events.
    #[default]
    Unknown,
    Logged,
}

/// A corrupt node can change any part, so each is needed to keep its event from hiding another.
type RowKey = (PublicKey, RequestId, KeyId, [u8; 32]);

/// An event that no checkpoint covers yet: its row, the co-signers that it lists, and whether it is `signed`.
pub struct UnsignedEvent(RowKey, Vec<PublicKey>, bool);

/// The events of one request.
#[derive(Default)]
struct RequestEvents {
    /// One verified event, or else those with distinct arguments.
    variants: Vec<(SignedEvent, Verification)>,
    /// The time of the first event by the index of its log, so that each log has one vote.
    times_ms: BTreeMap<usize, u64>,
    /// The earliest and the latest time of an event in the selected period.
    selected_times_ms: Option<[u64; 2]>,
    /// The union over all events, because a corrupt node can omit a co-signature. Each has the nodes
    /// whose checkpoints cover an event that lists it.
    cosigners: BTreeMap<PublicKey, BTreeSet<NodeId>>,
    logged_by: BTreeSet<NodeId>,
    authorized_by: BTreeSet<NodeId>,
    release: Release,
}

impl RequestEvents {
    /// Returns the time of the row, unless the request is outside `period_ms`.
    fn find_time(&self, period_ms: &Range<u64>) -> Option<u64> {
        let mut times_ms = Vec::from_iter(self.times_ms.values().copied());
        times_ms.sort_unstable();
        let median_ms = times_ms[times_ms.len() / 2];
        let is_retry = |time_ms: &u64| time_ms.abs_diff(median_ms) > MAX_ATTEMPT_MS;
        match period_ms.contains(&median_ms) {
            true => Some(median_ms),
            false => self.selected_times_ms?.into_iter().find(is_retry),
        }
    }
}

pub struct RowSet {
    requests: BTreeMap<RowKey, RequestEvents>,
    period_ms: Range<u64>,
    /// The requests with an event in `period_ms`.
    selected_count: usize,
    /// The node that signed the last checkpoint of a log, by the index of that log.
    log_owners: BTreeMap<usize, NodeId>,
}

impl RowSet {
    pub fn new(period_ms: Range<u64>) -> Self {
        Self {
            requests: BTreeMap::new(),
            period_ms,
            selected_count: 0,
            log_owners: BTreeMap::new(),
        }
    }

    pub fn add_event(
        &mut self,
        log_index: usize,
        event: SignedEvent,
        verification: Verification,
    ) -> UnsignedEvent {
        let key = (event.client, event.request_id, event.key_id, event.item_hash);
        let events = self.requests.entry(key).or_default();
        if self.period_ms.contains(&event.time_ms) {
            self.selected_count += usize::from(events.selected_times_ms.is_none());
            let [first_ms, last_ms] = events.selected_times_ms.unwrap_or([event.time_ms; 2]);
            events.selected_times_ms =
                Some([first_ms.min(event.time_ms), last_ms.max(event.time_ms)]);
        }
        let is_released = event.is_released;
        if is_released {
            events.release = Release::Logged;
        }
        let is_first_in_log = !events.times_ms.contains_key(&log_index);
        events.times_ms.entry(log_index).or_insert(event.time_ms);
        let request = event.request.iter().filter(|_| verification != Verification::UnknownClient);
        let cosignatures = request.flat_map(RequestEvidence::list_cosignatures);
        let cosigners: Vec<_> = cosignatures.map(|cosignature| cosignature.cosigner).collect();
        for cosigner in &cosigners {
            events.cosigners.entry(*cosigner).or_default();
        }
        let covers_event = |(other, verification): &(SignedEvent, _)| {
            *verification == Verification::Verified
                || other.get_arguments() == event.get_arguments()
        };
        if verification == Verification::Verified {
            events.variants = vec![(event, verification)];
        } else if is_first_in_log && !events.variants.iter().any(covers_event) {
            events.variants.reserve_exact(1);
            events.variants.push((event, verification));
        }
        UnsignedEvent(key, cosigners, is_released)
    }

    /// Notes that a checkpoint of `node_id` in the log with `log_index` covers `signed_events`.
    pub fn add_witness(
        &mut self,
        log_index: usize,
        node_id: NodeId,
        signed_events: impl Iterator<Item = UnsignedEvent>,
    ) {
        self.log_owners.insert(log_index, node_id);
        for UnsignedEvent(key, cosigners, is_released) in signed_events {
            let events = self.requests.entry(key).or_default();
            let node_ids =
                if is_released { &mut events.logged_by } else { &mut events.authorized_by };
            node_ids.insert(node_id);
            for cosigner in cosigners {
                events.cosigners.entry(cosigner).or_default().insert(node_id);
            }
        }
    }

    pub fn count_rows(&self) -> usize {
        self.selected_count
    }

    /// Returns the rows of the period, in the order of their median times.
    pub fn into_rows(self, state: &ClusterState) -> Vec<Row> {
        let (mut rows, policy_cosigners) = (Vec::new(), list_policy_cosigners(state));
        for events in self.requests.into_values() {
            let Some(time_ms) = events.find_time(&self.period_ms) else { continue };
            // Anyone can co-sign with a key of their own, and a corrupt node can log that.
            let cosigners = events.cosigners.iter().filter(|(key, witnesses)| {
                policy_cosigners.contains(key) || witnesses.len() >= THRESHOLD
            });
            let cosigners: Vec<_> = cosigners.map(|(key, _)| const_hex::encode(key.0)).collect();
            let owners = events.times_ms.keys().filter_map(|index| self.log_owners.get(index));
            let pending_by = &BTreeSet::from_iter(owners.copied())
                - &(&events.logged_by | &events.authorized_by);
            for (event, verification) in events.variants {
                let client = state.get_clients().get(&event.client);
                rows.push(Row {
                    client_name: client.map(|client| client.name.clone()),
                    cosigners: cosigners.clone(),
                    event: SignedEvent { time_ms, ..event },
                    verification,
                    logged_by: events.logged_by.clone(),
                    authorized_by: &events.authorized_by - &events.logged_by,
                    pending_by: pending_by.clone(),
                    release: events.release,
                });
            }
        }
        rows.sort_by_key(|row| row.event.time_ms);
        rows
    }
}

/// Returns the keys that any policy has named.
fn list_policy_cosigners(state: &ClusterState) -> BTreeSet<PublicKey> {
    let sets = list_all_records(state).filter_map(|record| match record {
        Record::Policy(policy) => policy.cosigners,
        _ => None,
    });
    sets.flat_map(|set| set.get_keys().clone()).collect()
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SignedEvent { time_ms, client, request_id, key_id, .. } = &self.event;
        let client = self.client_name.clone().unwrap_or_else(|| const_hex::encode(client.0));
        let time = format_timestamp(*time_ms);
        write!(formatter, "{time} client={client:?} request_id={request_id} key_id={key_id}")?;
        if let Some((payload, path, tweak)) = self.event.get_arguments() {
            write!(formatter, " path={}", format_derivation_path(path))?;
            if tweak != Tweak::None {
                write!(formatter, " tweak=taproot")?;
            }
            if let Tweak::TaprootMerkleRoot(root) = tweak {
                write!(formatter, " merkle_root={}", const_hex::encode(root))?;
            }
            let (name, bytes) = match payload {
                LoggedPayload::Message(message) => ("message", message.as_slice()),
                LoggedPayload::MessageSha256(hash) => ("message_sha256", hash.as_slice()),
                LoggedPayload::Digest(digest) => ("digest", digest.as_slice()),
            };
            write!(formatter, " {name}={}", const_hex::encode(bytes))?;
        }
        if !self.cosigners.is_empty() {
            write!(formatter, " cosigners={}", self.cosigners.join(","))?;
        }
        let join_ids = |node_ids: &BTreeSet<NodeId>| match node_ids.is_empty() {
            true => "none".to_owned(),
            false => Vec::from_iter(node_ids.iter().map(NodeId::to_string)).join(","),
        };
        if !self.pending_by.is_empty() {
            write!(formatter, " pending_by={}", join_ids(&self.pending_by))?;
        }
        if !self.authorized_by.is_empty() {
            write!(formatter, " authorized_by={}", join_ids(&self.authorized_by))?;
        }
        if self.release == Release::Unknown {
            write!(formatter, " release=unknown")?;
        }
        let verification = format_variant(self.verification);
        write!(formatter, " logged_by={} {verification}", join_ids(&self.logged_by))
    }
}
