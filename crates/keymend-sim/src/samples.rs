//! A fixed cluster and workload that yield a sample of every message variant.
//!
//! The fixtures of the wire format and the seeds of the fuzz targets come from here.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{ErrorCode, InspectFilter, Operation, RequestError, SignArguments};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::sign::{Refusal, SetupStep, SignMessage, VoleMessage};
use keymend_protocol::{NodeId, RecordDigest};

use crate::{Cluster, Verdict, create_sign_arguments};

/// A cluster of 6 nodes with one key of each scheme. Every start yields the same IDs.
pub struct SampleCluster {
    /// The nodes.
    pub cluster: Cluster,
    /// The keys as they were created.
    pub keys: [CertifiedRecord; 3],
}

impl SampleCluster {
    /// Starts the nodes and creates the keys.
    pub fn start() -> Self {
        let mut cluster = Cluster::with_node_count(6);
        let schemes = [Scheme::Ed25519, Scheme::Bip340, Scheme::EcdsaSecp256k1];
        let keys = schemes.map(|scheme| cluster.create_key(scheme));
        Self { cluster, keys }
    }

    /// Returns valid operations of every kind.
    pub fn list_operations(&self) -> Vec<Operation> {
        let namespace = self.keys[0].record.descriptor.namespace;
        let (cursor, limit) = (Bytes::new(), 2);
        let mut operations = vec![
            Operation::ListKeys { namespace: Some(namespace), cursor: cursor.clone(), limit },
            Operation::InspectKeys {
                filter: InspectFilter::All,
                cursor,
                limit,
                salt: Some([1; 16]),
            },
            Operation::Sign(SignArguments {
                derivation_path: vec![0, 1],
                tweak: Tweak::TaprootMerkleRoot([2; 32]),
                ..create_sign_arguments(&self.keys[1], [3; 32])
            }),
        ];
        for key in &self.keys {
            operations.extend([
                Operation::Sign(create_sign_arguments(key, [3; 32])),
                Operation::GetKey(key.record.key_id),
                Operation::RefreshKey(key.record.key_id),
                Operation::CreateKey { namespace, scheme: key.record.descriptor.scheme },
            ]);
        }
        operations
    }

    /// Runs every operation and a recovery. Returns the encoded samples by `get_variant_name`.
    pub fn record_samples(mut self) -> BTreeMap<String, Vec<Vec<u8>>> {
        let samples = Rc::new(RefCell::new(Samples::default()));
        let recorder = samples.clone();
        self.cluster.set_frame_hook(move |_, _, frame| {
            let mut samples = recorder.borrow_mut();
            samples.add_frame(frame);
            for message in derive_rare_messages(&frame.message) {
                samples.add_frame(&Frame {
                    state_tag: frame.state_tag,
                    load: Default::default(),
                    message,
                });
            }
            Verdict::Deliver
        });
        // The nodes distribute their triple seeds.
        self.cluster.run_for(Duration::from_secs(3));
        for node_id in self.cluster.list_nodes() {
            for operation in self.list_operations() {
                let request = self.cluster.create_request(operation);
                self.cluster.execute_request(node_id, request).expect("the operation is valid");
            }
        }
        let backup = self.cluster.snapshot_disk(NodeId(1));
        self.cluster.replace_node(NodeId(2));
        // Without one of its holders, the ECDSA key signs with three.
        let [coordinator, .., stopped] = self.keys[2].record.holders;
        self.cluster.run_for(Duration::from_secs(5));
        self.cluster.crash_node(stopped);
        self.cluster.sign_with_key(coordinator, &self.keys[2]).expect("4 holders are up");
        self.cluster.restart_node(stopped);
        self.cluster.run_for(Duration::from_secs(5));
        for key in &self.keys {
            self.cluster.refresh_key(NodeId(3), key.record.key_id).expect("all holders are up");
        }
        self.cluster.restore_disk(NodeId(1), &backup);
        self.cluster.run_for(Duration::from_secs(5));
        let added = self.cluster.add_node();
        self.cluster.change_layout(&[added], &[NodeId(4)]);
        self.cluster.run_for(Duration::from_secs(10));
        samples.take().frames
    }
}

/// Returns the two outer variants of `message`, such as `Sign.Probe`.
pub fn get_variant_name(message: &Message) -> String {
    list_identifiers(&format!("{message:?}")).take(2).collect::<Vec<_>>().join(".")
}

/// Returns the names of the types and variants in the `Debug` output `text`.
fn list_identifiers(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    // A shorter word can be part of a byte string.
    words.filter(|word| word.len() > 3 && word.starts_with(char::is_uppercase))
}

#[derive(Default)]
struct Samples {
    frames: BTreeMap<String, Vec<Vec<u8>>>,
    identifiers: BTreeMap<String, BTreeSet<String>>,
}

impl Samples {
    /// Keeps `frame` if it contains a type or variant that no sample of its message contains.
    fn add_frame(&mut self, frame: &Frame) {
        let name = get_variant_name(&frame.message);
        let known = self.identifiers.entry(name.clone()).or_default();
        let known_count = known.len();
        // Every second part is the content of a string.
        for part in format!("{:?}", frame.message)
            .replace("\\\\", "")
            .replace("\\\"", "")
            .split('"')
            .step_by(2)
        {
            known.extend(list_identifiers(part).map(String::from));
        }
        if known.len() > known_count {
            frame.encode_into(self.frames.entry(name).or_default().push_mut(Vec::new()));
        }
    }
}

/// Returns the messages that only a fault causes, with the IDs in `message`.
fn derive_rare_messages(message: &Message) -> Vec<Message> {
    let error = RequestError::new(ErrorCode::Overloaded, "a sample");
    match *message {
        Message::Sign(SignMessage::FrostShare { attempt_id, .. }) => {
            let reasons = [
                Refusal::Busy,
                Refusal::VersionMissing(vec![RecordDigest([4; 32])]),
                Refusal::UnknownNonce,
                Refusal::NotLinked,
                Refusal::PeerUnavailable,
                Refusal::CheckFailed,
                Refusal::Rejected(error),
            ];
            let refusals = reasons.map(|reason| SignMessage::Refusal { attempt_id, reason });
            let others = [
                SignMessage::EcdsaCancel { attempt_id },
                SignMessage::Vole(VoleMessage::Erased),
                SignMessage::Vole(VoleMessage::Missing {
                    setup_id: keymend_crypto::ecdsa::SetupId([1; 32]),
                    numbers: 1..=2,
                }),
                SignMessage::Probe { sent_us: 1 },
                SignMessage::AuditCopyAck { number: 1, item_hash: [2; 32], is_stored: true },
                SignMessage::ProbeAck { sent_us: 1, job_delay_us: 2, is_recovered: true },
                SignMessage::Setup {
                    generation: 1,
                    is_urgent: true,
                    step: SetupStep::Request.into(),
                },
            ];
            refusals.into_iter().chain(others).map(Message::from).collect()
        }
        Message::Deal(DealMessage::Prepared { dealing_id, ref record, .. }) => vec![
            DealMessage::CheckSeed(dealing_id, record.layout, record.origin, Some(record.key_id))
                .into(),
            DealMessage::SeedChecked(dealing_id, Ok(())).into(),
            DealMessage::Refused(dealing_id, error).into(),
        ],
        Message::Settle(SettleMessage { key_id, version, .. }) => vec![
            SettleMessage { key_id, version, step: Step::Prepare }.into(),
            SettleMessage { key_id, version, step: Step::Refused(error) }.into(),
            SettleMessage { key_id, version, step: Step::Contested([1; 16], vec![version.digest]) }
                .into(),
            ReconcileMessage::Changed(key_id).into(),
        ],
        _ => Vec::new(),
    }
}
