use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyState, RecoveryStatus, RequestError};
use keymend_protocol::key::{CertifiedRecord, Stage};
use keymend_protocol::message::Message;
use keymend_protocol::repair::{KeyRange, RangeRequest, RepairMessage};
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{KeyId, NodeId};
use keymend_sim::{Cluster, Verdict};

pub const SECOND: Duration = Duration::from_secs(1);

/// Starts `node_count` nodes with one Ed25519 key.
pub fn start_with_key(node_count: u32) -> (Cluster, CertifiedRecord, KeyId, [NodeId; 5]) {
    let mut cluster = Cluster::with_node_count(node_count);
    let key = cluster.create_key(Scheme::Ed25519);
    let (key_id, holders) = (key.record.key_id, key.record.holders);
    (cluster, key, key_id, holders)
}

/// Like [`start_with_key`] for 5 nodes, which require commits. The simulator certifies each change.
pub fn start_with_log() -> (Cluster, CertifiedRecord, KeyId, [NodeId; 5]) {
    let mut cluster =
        Cluster::start(keymend_sim::ClusterOptions { has_log: true, ..Default::default() });
    let key = cluster.create_key(Scheme::Ed25519);
    let (key_id, holders) = (key.record.key_id, key.record.holders);
    (cluster, key, key_id, holders)
}

/// Refreshes the key, and waits until all holders have erased the old version.
pub fn refresh_and_settle(cluster: &mut Cluster, key_id: KeyId) -> CertifiedRecord {
    let key = cluster.refresh_key(cluster.get_holders(key_id)[0], key_id).unwrap();
    cluster.wait_until_settled(&key);
    key
}

pub fn find_outsider(cluster: &Cluster, holders: &[NodeId]) -> NodeId {
    cluster.list_nodes().into_iter().find(|node_id| !holders.contains(node_id)).unwrap()
}

/// Returns 1 for a creation, 2 for the first resharing, and so on.
pub fn get_generation(cluster: &Cluster, key: &CertifiedRecord) -> u64 {
    cluster.get_generation(key.record.key_id, key.record.number)
}

/// Returns the generations and stages of the versions on the disk of `node_id`.
pub fn list_versions(cluster: &Cluster, node_id: NodeId, key_id: KeyId) -> Vec<(u64, Stage)> {
    let versions =
        cluster.get_stored_entry(node_id, key_id).into_iter().flat_map(|entry| &entry.versions);
    versions
        .map(|held| (cluster.get_generation(key_id, held.id.number), held.get_stage()))
        .collect()
}

/// Returns the shares on the disk of `node_id`, by ascending version.
pub fn list_shares(cluster: &Cluster, node_id: NodeId, key_id: KeyId) -> Vec<[u8; 32]> {
    let versions =
        cluster.get_stored_entry(node_id, key_id).into_iter().flat_map(|entry| &entry.versions);
    versions.map(|version| *version.share.expose_secret().expose_bytes()).collect()
}

pub fn get_key_state(cluster: &Cluster, node_id: NodeId, key_id: KeyId) -> KeyState {
    cluster.get_node(node_id).report_key(key_id, None).state
}

pub fn get_recovery(cluster: &Cluster, node_id: NodeId) -> RecoveryStatus {
    cluster.get_node(node_id).get_status().recovery
}

pub fn get_error_code<T>(result: Result<T, RequestError>) -> Option<ErrorCode> {
    result.err().map(|error| error.code)
}

pub fn get_step(message: &Message) -> Option<&Step> {
    match message {
        Message::Settle(SettleMessage { step, .. }) => Some(step),
        _ => None,
    }
}

/// Drops the messages for which `is_dropped(sender, recipient, message)` holds.
pub fn drop_messages(
    cluster: &mut Cluster,
    is_dropped: impl Fn(NodeId, NodeId, &Message) -> bool + 'static,
) {
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if is_dropped(sender, recipient, &frame.message) { Verdict::Drop } else { Verdict::Deliver }
    });
}

/// Collects what `select(sender, recipient, message)` returns for every delivered message.
pub fn record_messages<T: 'static>(
    cluster: &mut Cluster,
    select: impl Fn(NodeId, NodeId, &mut Message) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<T>>> {
    let records = Rc::new(RefCell::new(Vec::new()));
    let sink = records.clone();
    cluster.set_frame_hook(move |sender, recipient, frame| {
        sink.borrow_mut().extend(select(sender, recipient, &mut frame.message));
        Verdict::Deliver
    });
    records
}

/// Returns whether `message` answers a request for contributions, to one key or to a range.
pub fn is_repair_response(message: &Message) -> bool {
    matches!(
        message,
        Message::Repair(RepairMessage::Response { .. } | RepairMessage::RangeResponse(_))
    )
}

/// How a blank node repairs its keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RepairPath {
    Range,
    PerKey,
}

impl RepairPath {
    pub const ALL: [Self; 2] = [Self::Range, Self::PerKey];

    /// For [`Self::PerKey`], edits `message` so that its sender declines to help with ranges.
    pub fn edit_message(self, message: &mut Message) {
        if let (Self::PerKey, Message::Repair(RepairMessage::Count(count))) = (self, message) {
            *count = None;
        }
    }
}

/// Returns a request for the contributions of `helpers` to all keys.
pub fn create_range_request(helpers: Vec<NodeId>) -> RepairMessage {
    let keys = KeyRange { first: 0, last: u32::MAX, ..KeyRange::default() };
    RepairMessage::RangeRequest(RangeRequest { range_id: 0, keys, helpers }.into())
}

/// Verifies and stages one page of an upload, as the HTTP route does.
pub fn stage_changes(
    node: &mut keymend_protocol::Node,
    upload_id: Option<u64>,
    changes: &[keymend_protocol::cluster::SignedChange],
) -> (u64, keymend_protocol::cluster::MergeOutcome) {
    let page = node.create_upload_checker(upload_id).unwrap().check_page(changes.to_vec());
    node.stage_page(upload_id, page).unwrap()
}
