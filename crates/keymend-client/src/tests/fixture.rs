//! Keys, cluster states and certificates. A test key is a plain Ed25519 key that every mock node knows.

use std::sync::Arc;

use keymend_crypto::identity::SigningKey;
use keymend_crypto::{Commitments, PointBytes, Scheme};
use keymend_types::cluster::{
    Cell, Change, ClusterState, Incarnation, Layout, Member, NodeRecord, OperatorSet, Record,
    SignedChange,
};
use keymend_types::key::{
    Certificate, CertifiedRecord, Claim, Endorsement, KeyDescriptor, KeyRecord,
};
use keymend_types::{ClusterId, Namespace, NodeId, Seed};

use crate::Key;

pub(super) const NODE_COUNT: u32 = 12;
const ZONE_COUNT: u32 = 4;

pub(super) fn derive_key(label: &str, number: u64) -> SigningKey {
    SigningKey::from_seed(&keymend_types::encoding::hash_parts(label, &[&number.to_be_bytes()]))
}

pub(super) fn derive_node_key(node_id: NodeId, incarnation: u64) -> SigningKey {
    derive_key(&format!("node {node_id}"), incarnation)
}

pub(super) fn get_namespace() -> Namespace {
    "wallets".parse().unwrap()
}

pub(super) fn get_zone(node_id: NodeId) -> String {
    format!("zone-{}", node_id.0 % ZONE_COUNT)
}

pub(super) fn build_operators(operator_number: u64) -> OperatorSet {
    OperatorSet::new(1, [derive_key("operator", operator_number).get_public_key()]).unwrap()
}

pub(super) fn approve_change(change: &Change, operator_number: u64) -> SignedChange {
    let mut signed = SignedChange::encode_change(None, change);
    signed.add_approval(&derive_key("operator", operator_number));
    signed
}

pub(super) fn approve_records(cluster_id: ClusterId, records: Vec<Record>) -> SignedChange {
    approve_change(&Change::Records { cluster_id, records }, 1)
}

pub(super) fn build_incarnation(node_id: NodeId, number: u64) -> Incarnation {
    Incarnation {
        node_id,
        number,
        proposed_at_ms: 0,
        public_key: derive_node_key(node_id, number).get_public_key(),
    }
}

pub(super) fn build_layout(number: u32) -> Record {
    build_layout_without(number, &[])
}

pub(super) fn build_layout_without(number: u32, drained: &[NodeId]) -> Record {
    let node_ids = (1..=NODE_COUNT).map(NodeId).filter(|node_id| !drained.contains(node_id));
    let members = node_ids.map(|node_id| Member { node_id, zone: get_zone(node_id) });
    Record::Layout(Layout {
        number,
        cells: vec![Cell { cell_id: 1, members: members.collect(), weight: None }],
    })
}

/// Node `n` listens at `addresses[n - 1]`.
pub(super) fn build_state(addresses: &[String]) -> ClusterState {
    let genesis = SignedChange::encode_change(
        None,
        &Change::Genesis { nonce: [0; 16], operators: build_operators(1) },
    );
    let cluster_id = ClusterId(genesis.compute_digest().0);
    let mut records = vec![build_layout(1)];
    for (node_id, address) in (1..).map(NodeId).zip(addresses) {
        records.push(Record::Incarnation(build_incarnation(node_id, 1)));
        records.push(Record::Node(NodeRecord {
            node_id,
            sequence: 1,
            removed: false,
            zone: get_zone(node_id),
            peer_address: address.clone(),
            api_address: address.clone(),
        }));
    }
    ClusterState::from_changes(cluster_id, &[genesis, approve_records(cluster_id, records)])
        .unwrap()
}

pub(super) fn build_descriptor(state: &ClusterState, secret: &SigningKey) -> KeyDescriptor {
    KeyDescriptor {
        namespace: get_namespace(),
        scheme: Scheme::Ed25519,
        creation_layout: state.get_active_layouts().last().unwrap().get_id(),
        public_key: PointBytes::from_ed25519(&secret.get_public_key().0),
        chain_code: [3; 32],
        attributes: None,
    }
}

pub(super) fn build_record(
    state: &ClusterState,
    descriptor: KeyDescriptor,
    seed: Seed,
) -> KeyRecord {
    let placement = state.get_newest_layout().unwrap();
    KeyRecord {
        key_id: descriptor.compute_key_id(state.get_cluster_id(), seed),
        layout: placement.get_id(),
        number: 1,
        origin: seed,
        holders: placement.select_holders(seed),
        commitments: Commitments([descriptor.public_key; 3]),
        descriptor,
    }
}

/// Signs `claim` with the incarnations that are current in `state`.
pub(super) fn certify_record(state: &ClusterState, record: KeyRecord, claim: Claim) -> Key {
    let message = claim.get_signed_message(&record.compute_version_id().digest);
    let endorsements = record.holders.map(|node_id| {
        let (current, incarnation) = state.get_current_incarnation(node_id).unwrap();
        let signature = derive_node_key(node_id, current.number).sign_message(&message);
        Endorsement { incarnation, signature }
    });
    let certificate = Arc::new(Certificate { claim, endorsements });
    Key::new(CertifiedRecord { record: Arc::new(record), certificate }, state, false)
}
