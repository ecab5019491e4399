//! What a client does. It reaches every running node without delay, partitions included.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{
    AttemptHint, ErrorCode, Item, Operation, Payload, Request, RequestError, Response,
    SignArguments, SignatureOutput, sign_batch,
};
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::{KeyId, NodeId, RequestHandle, RequestId};
use rand::{CryptoRng, RngExt};

use super::Cluster;
use super::machine::ProcessId;
use super::queue::Event;

const REQUEST_LIFETIME_MS: u64 = 150_000;

/// A node's answer to a request.
#[derive(Clone, Debug)]
pub struct Reply {
    /// A request whose node is down, or whose process ends, fails as `Unavailable`.
    pub result: Result<Response, RequestError>,
    /// The virtual time from the request to the answer.
    pub latency: Duration,
}

pub(super) struct Clients {
    key: SigningKey,
    /// The process that has each unanswered request, and when it was sent.
    pending: BTreeMap<RequestHandle, (Option<ProcessId>, Duration)>,
    replies: BTreeMap<RequestHandle, Reply>,
    request_count: u64,
}

impl Clients {
    pub(super) fn new(rng: &mut impl CryptoRng) -> Self {
        let key = SigningKey::generate(rng);
        Self { key, pending: BTreeMap::new(), replies: BTreeMap::new(), request_count: 0 }
    }
}

/// Returns the arguments that sign the 32 bytes of `payload` with `key`, without derivation.
pub fn create_sign_arguments(key: &CertifiedRecord, payload: [u8; 32]) -> SignArguments {
    SignArguments {
        key_id: key.record.key_id,
        payload: match key.record.descriptor.scheme {
            Scheme::EcdsaSecp256k1 => Payload::Digest(payload),
            Scheme::Ed25519 | Scheme::Bip340 => Payload::Message(Bytes::copy_from_slice(&payload)),
        },
        derivation_path: Vec::new(),
        tweak: Tweak::None,
    }
}

impl Cluster {
    /// Returns the key of the default client, which has every permission in all namespaces.
    pub fn get_client_key(&self) -> &SigningKey {
        &self.clients.key
    }

    /// Signs `operation` as the default client, with a new request ID.
    pub fn create_request(&mut self, operation: Operation) -> Request {
        let client = self.clients.key.clone();
        self.create_batch(&client, vec![operation]).remove(0)
    }

    /// Signs `operations` as one batch of `client`, with new request IDs.
    pub fn create_batch(
        &mut self,
        client: &SigningKey,
        operations: Vec<Operation>,
    ) -> Vec<Request> {
        let create_item = |operation| Item { request_id: RequestId(self.rng.random()), operation };
        let items: Vec<_> = operations.into_iter().map(create_item).collect();
        let cluster_id = self.operators.state.get_cluster_id();
        let expires_at_ms = self.get_unix_ms() + REQUEST_LIFETIME_MS;
        Request::split_batch(sign_batch(client, cluster_id, expires_at_ms, &items), items)
    }

    /// Returns a request that creates a key of `scheme` in the namespace `default`.
    pub fn create_key_request(&mut self, scheme: Scheme) -> Request {
        let namespace = "default".parse().expect("the namespace is valid");
        self.create_request(Operation::CreateKey { namespace, scheme })
    }

    /// Sends `request` to `node_id`, and does not wait.
    pub fn send_request(&mut self, node_id: NodeId, request: Request) -> RequestHandle {
        self.send_hinted_request(node_id, request, AttemptHint::default())
    }

    /// Like [`Self::send_request`], with what the client knows about its call.
    pub fn send_hinted_request(
        &mut self,
        node_id: NodeId,
        request: Request,
        hint: AttemptHint,
    ) -> RequestHandle {
        self.clients.request_count += 1;
        let handle = RequestHandle(self.clients.request_count);
        let process_id = self.get_machine(node_id).process_id;
        self.clients.pending.insert(handle, (process_id, self.get_time()));
        match process_id {
            Some(process_id) => {
                self.queue.push(
                    Duration::ZERO,
                    process_id,
                    Event::Request(handle, request.into(), hint),
                );
            }
            None => self.fail_request(handle),
        }
        handle
    }

    /// Returns the answer to `handle`, once it has arrived.
    pub fn find_reply(&self, handle: RequestHandle) -> Option<&Reply> {
        self.clients.replies.get(&handle)
    }

    /// Waits for the answer to `handle`.
    #[track_caller]
    pub fn wait_for_reply(&mut self, handle: RequestHandle) -> Reply {
        self.wait_until("the request is answered", |cluster| cluster.find_reply(handle).is_some());
        self.clients.replies[&handle].clone()
    }

    /// Sends `request` to `node_id` once, and waits for the result.
    #[track_caller]
    pub fn execute_request(
        &mut self,
        node_id: NodeId,
        request: Request,
    ) -> Result<Response, RequestError> {
        let handle = self.send_request(node_id, request);
        self.wait_for_reply(handle).result
    }

    /// Creates a key through the first running node, and waits until all holders have settled it.
    #[track_caller]
    pub fn create_key(&mut self, scheme: Scheme) -> CertifiedRecord {
        let request = self.create_key_request(scheme);
        let result = self.execute_key_request(self.list_running_nodes()[0], request);
        let key = result.expect("the creation succeeds");
        self.wait_until_settled(&key);
        key
    }

    /// Waits until the highest settled version on the disk of every holder is that of `key`.
    #[track_caller]
    pub fn wait_until_settled(&mut self, key: &CertifiedRecord) {
        let (record, version) = (&key.record, key.record.compute_version_id());
        self.wait_until("every holder has settled the version", |cluster| {
            record.holders.iter().all(|holder| {
                let entry = cluster.get_stored_entry(*holder, record.key_id);
                entry.and_then(|entry| entry.get_floor()) == Some(version)
            })
        });
        self.run_for(2 * self.options.disk_step_time);
    }

    /// Reads the settled version of `key_id` through `node_id`.
    #[track_caller]
    pub fn get_key(
        &mut self,
        node_id: NodeId,
        key_id: KeyId,
    ) -> Result<CertifiedRecord, RequestError> {
        let request = self.create_request(Operation::GetKey(key_id));
        self.execute_key_request(node_id, request)
    }

    /// Refreshes `key_id` through `node_id`.
    #[track_caller]
    pub fn refresh_key(
        &mut self,
        node_id: NodeId,
        key_id: KeyId,
    ) -> Result<CertifiedRecord, RequestError> {
        let request = self.create_request(Operation::RefreshKey(key_id));
        self.execute_key_request(node_id, request)
    }

    /// Like [`Self::execute_request`], for an operation that yields a key. Verifies its certificate.
    #[track_caller]
    pub fn execute_key_request(
        &mut self,
        node_id: NodeId,
        request: Request,
    ) -> Result<CertifiedRecord, RequestError> {
        let Response::Key(key) = self.execute_request(node_id, request)? else {
            panic!("the response of node_id {node_id} is not a key");
        };
        key.verify(&self.operators.state).expect("a returned key has a valid certificate");
        Ok(key.certified)
    }

    /// Sends a request to sign a random payload with `key`, and does not wait.
    pub fn send_sign_request(&mut self, node_id: NodeId, key: &CertifiedRecord) -> RequestHandle {
        let arguments = create_sign_arguments(key, self.rng.random());
        let request = self.create_request(Operation::Sign(arguments));
        self.send_request(node_id, request)
    }

    /// Signs a random payload with `key` through `node_id`. Panics if the signature is invalid.
    #[track_caller]
    pub fn sign_with_key(
        &mut self,
        node_id: NodeId,
        key: &CertifiedRecord,
    ) -> Result<SignatureOutput, RequestError> {
        let arguments = create_sign_arguments(key, self.rng.random());
        let request = self.create_request(Operation::Sign(arguments.clone()));
        match self.execute_request(node_id, request)? {
            Response::Signature(output)
                if output.is_valid_for(self.operators.state.get_cluster_id(), &arguments) =>
            {
                Ok(*output)
            }
            response => panic!("node_id {node_id} returned no valid signature: {response:?}"),
        }
    }

    pub(super) fn record_reply(
        &mut self,
        handle: RequestHandle,
        result: Result<Response, RequestError>,
    ) {
        let (_, sent_at) =
            self.clients.pending.remove(&handle).expect("a request is answered once");
        self.clients.replies.insert(handle, Reply { result, latency: self.get_time() - sent_at });
    }

    pub(super) fn fail_requests(&mut self, process_id: ProcessId) {
        let pending = self.clients.pending.iter();
        let lost = pending.filter(|(_, (owner, _))| *owner == Some(process_id));
        for handle in lost.map(|(handle, _)| *handle).collect::<Vec<_>>() {
            self.fail_request(handle);
        }
    }

    fn fail_request(&mut self, handle: RequestHandle) {
        let error = RequestError::new(ErrorCode::Unavailable, "the connection to the node failed");
        self.record_reply(handle, Err(error));
    }
}
