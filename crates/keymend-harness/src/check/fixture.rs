//! A correct record of a small run, which the tests of the checks falsify.

use std::collections::HashSet;

use aws_lc_rs::signature::Ed25519KeyPair;
use aws_lc_rs::signature::KeyPair;
use keymend_crypto::{Commitments, Curve, PointBytes, Scheme};
use keymend_protocol::cluster::LayoutId;
use keymend_protocol::key::{Stage, VersionId};
use keymend_protocol::{KeyId, LayoutDigest, NodeId, RecordDigest};

use super::{FinalState, NodeFinalState, Rule, RunRecord, check_run};
use crate::algebra::{encode_integer, get_algebra};
use crate::events::{EventKind, EventLog};
use crate::history::{History, Interval, Item, Key, KeyIndex, Message, Outcome, Request};
use crate::image::{StoreImage, StoredShare};
use crate::scenario::{Operation, Scenario};

const CURVE: Curve = Curve::Secp256k1;
/// The holders of the two keys.
const HOLDERS: [[u32; 5]; 2] = [[1, 2, 3, 4, 5], [1, 2, 4, 5, 6]];
const SCENARIO: &str = "
    seed = 1
    duration_s = 10
    cluster = { node_count = 6, zone_count = 3 }
    keys = { count = 2, schemes = { bip340 = 1 } }
    expect = { max_latency_ms = 300, max_recovery_s = 1 }";

/// Returns a run with two keys on 6 nodes, without requests or faults.
pub fn build_run() -> RunRecord {
    let nodes = || (1..=6).map(NodeId);
    let build_images =
        |taken_ms| nodes().map(|node| (node, build_image(node, taken_ms, 1))).collect();
    RunRecord {
        scenario: Scenario::parse_text(SCENARIO).unwrap(),
        history: History {
            keys: vec![build_key(0, 1), build_key(1, 1)],
            initial_key_count: 2,
            requests: Vec::new(),
        },
        events: EventLog::default(),
        initial_images: build_images(f64::NEG_INFINITY),
        fault_images: Vec::new(),
        final_state: FinalState {
            taken_ms: 20_000.0,
            running_nodes: nodes().map(|node| (node, NodeFinalState::default())).collect(),
            images: build_images(f64::INFINITY),
        },
    }
}

/// Returns the coefficients of version `number` of key `index`.
fn get_polynomial(index: KeyIndex, number: u64) -> [u64; 3] {
    [1000 + index as u64, 7 * number, 101 * number]
}

pub fn commit_polynomial(coefficients: [u64; 3]) -> Commitments {
    Commitments(
        coefficients
            .map(|value| get_algebra(CURVE).derive_public_key(&encode_integer(CURVE, value))),
    )
}

pub fn build_key(index: KeyIndex, number: u64) -> Key {
    let commitments = commit_polynomial(get_polynomial(index, number));
    let layout = LayoutId { number: 1, digest: LayoutDigest([0; 16]) };
    Key {
        id: KeyId([index as u8; 40]),
        scheme: Scheme::Bip340,
        version: VersionId { layout, number, digest: RecordDigest([0; 32]) },
        holders: HOLDERS[index].map(NodeId),
        commitments,
        public_key: commitments.get_public_key(),
        chain_code: [7; 32],
    }
}

/// Returns the store of `node` with version `number` of key 0 and version 1 of key 1.
pub fn build_image(node: NodeId, taken_ms: f64, number: u64) -> StoreImage {
    let build_share = |(key_index, number)| {
        let (key, [a, b, c]) = (build_key(key_index, number), get_polynomial(key_index, number));
        let x = key.holders.iter().position(|holder| *holder == node)? as u64 + 1;
        Some(StoredShare {
            key_id: key.id,
            version: key.version,
            stage: Stage::Settled,
            curve: CURVE,
            public_key: key.public_key,
            index: x as u8,
            holder: node,
            value: encode_integer(CURVE, a + b * x + c * x * x),
        })
    };
    StoreImage {
        node,
        taken_ms,
        shares: [(0, number), (1, 1)].into_iter().filter_map(build_share).collect(),
        successors: Vec::new(),
    }
}

/// Returns an Ed25519 public key and its signature of `message`.
pub fn sign_with_ed25519(message: Message) -> (PointBytes, [u8; 64]) {
    let pair = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let public_key = PointBytes::from_ed25519(pair.public_key().as_ref().try_into().unwrap());
    (public_key, pair.sign(&message.generate_bytes()).as_ref().try_into().unwrap())
}

impl RunRecord {
    /// Returns the rules that the run violates.
    pub fn list_violated_rules(&self) -> Vec<Rule> {
        check_run(self).violations.count_by_rule().into_keys().collect()
    }

    /// Appends a request with one item on key 0, and returns the item.
    pub fn add_request(
        &mut self,
        operation: Operation,
        [start_ms, end_ms]: [f64; 2],
        outcome: Outcome,
    ) -> &mut Item {
        let message = Message { seed: self.history.requests.len() as u64, length: 40 };
        let key = (operation != Operation::CreateKey).then_some(0);
        let items = vec![Item { key, scheme: Scheme::Bip340, message, path: None, outcome }];
        &mut self
            .history
            .requests
            .push_mut(Request {
                operation,
                is_best_effort: false,
                interval: Interval { start_ms, end_ms },
                items,
            })
            .items[0]
    }

    /// Appends a request with a valid signature by key 0.
    pub fn add_signature(&mut self, interval: [f64; 2]) -> &mut Item {
        let keypair =
            secp256k1::Keypair::from_secret_bytes(encode_integer(CURVE, get_polynomial(0, 1)[0]))
                .unwrap();
        let item = self.add_request(Operation::Sign, interval, Outcome::Hung);
        item.outcome = Outcome::Signature(
            keypair.sign_schnorr_no_aux_rand(&item.message.generate_bytes()).to_byte_array(),
        );
        item
    }

    /// Appends a request that failed 10 ms after `start_ms`.
    pub fn add_failure(&mut self, operation: Operation, start_ms: f64) {
        self.add_request(
            operation,
            [start_ms, start_ms + 10.0],
            Outcome::Error("unavailable".into()),
        );
    }

    /// Appends a confirmed refresh of key 0 to version 2, and updates the final stores.
    pub fn add_refresh(&mut self, interval: [f64; 2]) -> &mut Item {
        self.final_state
            .images
            .iter_mut()
            .for_each(|(node, image)| *image = build_image(*node, f64::INFINITY, 2));
        self.add_request(Operation::RefreshKey, interval, Outcome::Key(Box::new(build_key(0, 2))))
    }

    pub fn add_event(&mut self, node: u32, at_ms: f64, kind: EventKind) {
        self.events.push_event(NodeId(node), at_ms, kind);
    }

    /// Kills `node`, and returns the store that it leaves.
    pub fn kill_node(&mut self, node: u32, at_ms: f64) -> &mut StoreImage {
        self.add_event(node, at_ms, EventKind::Killed(self.fault_images.len()));
        self.fault_images.push_mut(build_image(NodeId(node), at_ms, 1))
    }

    /// Destroys `node` at `at_ms`, and starts its replacement, which is ready at once, 1 s later.
    pub fn replace_node(&mut self, node: u32, at_ms: f64) {
        self.kill_node(node, at_ms);
        self.add_event(node, at_ms, EventKind::DiskChanged(None));
        self.add_event(node, at_ms + 1000.0, EventKind::Started);
        self.add_event(node, at_ms + 1000.0, EventKind::ReportedReady);
    }

    pub fn report_repair(&mut self, node: u32, at_ms: f64, index: KeyIndex) {
        let key = build_key(index, 1);
        self.add_event(node, at_ms, EventKind::Repaired(vec![(key.id, key.version)]));
    }

    pub fn report_completion(&mut self, node: u32, at_ms: f64) {
        self.add_event(node, at_ms, EventKind::RecoveredExcept(HashSet::new()));
    }

    /// Returns the final shares of `node`. The first is that of key 0.
    pub fn get_final_shares(&mut self, node: u32) -> &mut Vec<StoredShare> {
        &mut self.final_state.images.get_mut(&NodeId(node)).unwrap().shares
    }

    pub fn get_final_report(&mut self, node: u32) -> &mut NodeFinalState {
        self.final_state.running_nodes.get_mut(&NodeId(node)).unwrap()
    }
}
