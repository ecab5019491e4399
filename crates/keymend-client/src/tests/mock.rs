//! Mock nodes on a simulated network.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use keymend_api::{ClusterFile, decode_json};
use keymend_sim_network::{HttpsServer, Network, RequestHandler, route_signed_requests};
use keymend_types::api::{
    AttemptHint, Authorization, KeyPage, Operation, Request, RequestError, Response,
    SignatureOutput,
};
use keymend_types::cluster::{ClusterState, Holders, SignedChange};
use keymend_types::key::{Claim, KeyRecord};
use keymend_types::{KeyId, NodeId, Seed};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::fixture::*;
use crate::{Client, ClientOptions, Payload, SignArguments, SigningKey, Tweak};

const TIMEOUT: Duration = Duration::from_secs(30);

/// What a node does with a request.
pub(super) enum Reply {
    Answer(Response),
    Refuse(RequestError),
    /// Never answers this request, but still answers probes.
    Stall,
}

/// Decides the reply, given the request's arrival index, the request and the correct response.
type Script = Box<dyn Fn(usize, &Request, Response) -> Reply + Send + Sync>;

pub(super) type BodyEdit = fn(&mut serde_json::Value);

pub(crate) struct MockCluster {
    pub(crate) shared: Arc<Shared>,
    pub(super) network: Network,
    servers: BTreeMap<NodeId, JoinSet<()>>,
}

pub(crate) struct Shared {
    /// The state that all mock nodes serve.
    pub(super) state: Mutex<ClusterState>,
    /// The nodes that have missed changes, with the state that each serves instead.
    pub(super) outdated_states: Mutex<BTreeMap<NodeId, ClusterState>>,
    /// The omitted changes of the other nodes.
    pub(super) omitted_changes: Mutex<Vec<SignedChange>>,
    /// The node of every request for the cluster state, and whether the client lacked that state.
    pub(super) state_requests: Mutex<Vec<(NodeId, bool)>>,
    /// Each changes the body of one response to a batch, and is then removed.
    pub(super) body_edits: Mutex<Vec<BodyEdit>>,
    /// Every item that a node has received, in order of arrival.
    pub(super) log: Mutex<Vec<(NodeId, Request)>>,
    /// The hint of every signing request.
    pub(super) hints: Mutex<Vec<AttemptHint>>,
    /// Nodes that keep their connections open and answer nothing.
    pub(super) paused: Mutex<Vec<NodeId>>,
    /// Whether a paused node still finishes handshakes, like one whose event loop is busy.
    pub(super) accepts_while_paused: Mutex<bool>,
    resumption: Notify,
    /// The delay of every TLS handshake and every response.
    delay: Mutex<Option<Duration>>,
    /// Makes the established connections silent for good, as a firewall that loses its state does.
    pub(super) firewall_reset: Notify,
    script: Mutex<Script>,
}

type MockNode = State<Handler>;

#[derive(Clone)]
struct Handler(NodeId, Arc<Shared>);

pub(super) fn get_address(node_id: NodeId) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, node_id.0 as u8], 7400))
}

impl MockCluster {
    /// `KEYMEND_NETWORK_SEED` selects other random choices of the client.
    pub(crate) async fn start() -> Self {
        let seed = std::env::var("KEYMEND_NETWORK_SEED").map_or(0, |text| text.parse().unwrap());
        let network =
            Network::new(seed, SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000));
        let addresses =
            Vec::from_iter((1..=NODE_COUNT).map(|id| get_address(NodeId(id)).to_string()));
        let shared = Arc::new(Shared {
            state: Mutex::new(build_state(&addresses)),
            outdated_states: Mutex::default(),
            omitted_changes: Mutex::default(),
            state_requests: Mutex::default(),
            body_edits: Mutex::default(),
            log: Mutex::default(),
            hints: Mutex::default(),
            paused: Mutex::default(),
            accepts_while_paused: Mutex::default(),
            resumption: Notify::new(),
            delay: Mutex::default(),
            firewall_reset: Notify::new(),
            script: Mutex::new(Box::new(|_, _, response| Reply::Answer(response))),
        });
        let mut cluster = Self { shared, network, servers: BTreeMap::new() };
        (1..=NODE_COUNT).for_each(|id| cluster.spawn_server(NodeId(id), 1));
        cluster
    }

    pub(crate) fn create_client(&self) -> Client {
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        self.create_client_with(Some(derive_key("client", 1)), options)
    }

    pub(super) fn create_client_with(
        &self,
        key: Option<SigningKey>,
        options: ClientOptions,
    ) -> Client {
        Client::with_environment(self.get_state(), key, options, Arc::new(self.network.clone()))
    }

    pub(super) fn get_state(&self) -> ClusterState {
        self.shared.state.lock().clone()
    }

    pub(super) fn set_script(
        &self,
        script: impl Fn(usize, &Request, Response) -> Reply + Send + Sync + 'static,
    ) {
        self.shared.log.lock().clear();
        *self.shared.script.lock() = Box::new(script);
    }

    /// Simulates a link with the round trip `delay` behind a nearby TCP proxy.
    pub(crate) fn set_delay(&self, delay: Option<Duration>) {
        *self.shared.delay.lock() = delay;
    }

    pub(crate) fn get_log(&self) -> Vec<(NodeId, Request)> {
        self.shared.log.lock().clone()
    }

    /// Closes the node's listener and its connections.
    pub(crate) async fn stop_node(&mut self, node_id: NodeId) {
        self.servers.get_mut(&node_id).unwrap().shutdown().await;
    }

    /// Serves the node's address with the key of `incarnation`, whether or not that is approved.
    pub(super) async fn restart_node(&mut self, node_id: NodeId, incarnation: u64) {
        self.stop_node(node_id).await;
        self.spawn_server(node_id, incarnation);
    }

    /// Returns the arguments that sign `message` with the key of `seed_byte`, and its holders.
    pub(crate) fn build_arguments(
        &self,
        seed_byte: u8,
        message: &[u8],
    ) -> (SignArguments, Holders) {
        let record = self.shared.build_record(Seed([seed_byte; 16]));
        let arguments = SignArguments {
            key_id: record.key_id,
            payload: Payload::Message(Bytes::copy_from_slice(message)),
            derivation_path: Vec::new(),
            tweak: Tweak::None,
        };
        (arguments, record.holders)
    }

    fn spawn_server(&mut self, node_id: NodeId, incarnation: u64) {
        let router = route_signed_requests()
            .route("/livez", get(async |node: MockNode| node.0.1.delay_response(node.0.0).await))
            .route("/v1/cluster", get(get_cluster).post(merge_changes))
            .route("/v1/cluster/omitted", get(get_omitted_changes))
            .fallback(async |node: MockNode| {
                node.0.1.delay_response(node.0.0).await;
                StatusCode::NOT_FOUND
            })
            .with_state(Handler(node_id, self.shared.clone()));
        let server = HttpsServer::new(&derive_node_key(node_id, incarnation), router);
        let (shared, mut listener) =
            (self.shared.clone(), self.network.bind_listener(get_address(node_id)));
        self.servers.entry(node_id).or_default().spawn(async move {
            let mut connections = JoinSet::new();
            while let Some(socket) = listener.accept_socket().await {
                if !*shared.accepts_while_paused.lock() {
                    shared.wait_until_resumed(node_id).await;
                }
                let (shared, server) = (shared.clone(), server.clone());
                connections.spawn(async move {
                    shared.wait_for_link().await;
                    let mut connection = std::pin::pin!(server.serve_connection(socket));
                    tokio::select! {
                        biased;
                        () = shared.firewall_reset.notified() => std::future::pending().await,
                        () = &mut connection => {}
                    }
                });
            }
        });
    }
}

impl Shared {
    /// Pauses `node_ids`, and resumes the other nodes.
    pub(crate) fn set_paused(&self, node_ids: Vec<NodeId>) {
        *self.paused.lock() = node_ids;
        self.resumption.notify_waiters();
    }

    async fn delay_response(&self, node_id: NodeId) {
        self.wait_for_link().await;
        self.wait_until_resumed(node_id).await;
    }

    async fn wait_for_link(&self) {
        let Some(delay) = *self.delay.lock() else { return };
        tokio::time::sleep(delay).await;
    }

    async fn wait_until_resumed(&self, node_id: NodeId) {
        loop {
            let resumption = self.resumption.notified();
            if !self.paused.lock().contains(&node_id) {
                return;
            }
            resumption.await;
        }
    }

    fn build_record(&self, seed: Seed) -> KeyRecord {
        let state = self.state.lock();
        build_record(&state, build_descriptor(&state, &derive_key("group", 1)), seed)
    }

    fn compute_response(&self, request: &Request) -> Response {
        let operation = &request.item.operation;
        let seed = operation.get_key_id().map_or(request.derive_seed(), KeyId::get_seed);
        let mut record = self.build_record(seed);
        match operation {
            Operation::Sign(arguments) => {
                let signature = derive_key("group", 1).sign_message(arguments.payload.as_bytes()).0;
                let output =
                    SignatureOutput { signature, recovery_id: None, descriptor: record.descriptor };
                return Response::Signature(Box::new(output));
            }
            Operation::ListKeys { limit, .. } => {
                let build_key = |seed_byte| {
                    let record = self.build_record(Seed([seed_byte; 16]));
                    certify_record(&self.state.lock(), record, Claim::Settle([0; 16]))
                };
                let keys = (0..*limit as u8).map(build_key).collect();
                return Response::KeyPage(KeyPage { keys, ..KeyPage::default() });
            }
            Operation::RefreshKey(_) => (record.number, record.origin) = (2, request.derive_seed()),
            _ => {}
        }
        Response::Key(certify_record(&self.state.lock(), record, Claim::Settle([0; 16])))
    }

    async fn execute_request(
        &self,
        node_id: NodeId,
        request: Request,
    ) -> Result<Response, RequestError> {
        let Authorization { client, signature, .. } = request.authorization;
        let message = request.get_signed_message(self.state.lock().get_cluster_id());
        client.verify_signature(&message, &signature).unwrap();
        let arrival_index = {
            let mut log = self.log.lock();
            log.push((node_id, request.clone()));
            log.len() - 1
        };
        self.delay_response(node_id).await;
        let reply = self.script.lock()(arrival_index, &request, self.compute_response(&request));
        match reply {
            Reply::Answer(response) => Ok(response),
            Reply::Refuse(error) => Err(error),
            Reply::Stall => std::future::pending().await,
        }
    }
}

impl RequestHandler for Handler {
    async fn execute_requests(
        &self,
        requests: Vec<Request>,
        hint: Option<AttemptHint>,
    ) -> Vec<Result<Response, RequestError>> {
        let Self(node_id, shared) = self;
        shared.hints.lock().extend(hint);
        let mut results = Vec::new();
        for request in requests {
            results.push(shared.execute_request(*node_id, request).await);
        }
        results
    }

    fn edit_batch_body(&self, body: &mut Vec<u8>) {
        if let Some(edit_body) = self.1.body_edits.lock().pop() {
            let mut value = serde_json::from_slice(body).unwrap();
            edit_body(&mut value);
            *body = serde_json::to_vec(&value).unwrap();
        }
    }
}

async fn get_cluster(State(Handler(node_id, shared)): MockNode, headers: HeaderMap) -> Vec<u8> {
    shared.delay_response(node_id).await;
    let outdated_state = shared.outdated_states.lock().get(&node_id).cloned();
    let state = outdated_state.unwrap_or_else(|| shared.state.lock().clone());
    let tag = keymend_api::format_entity_tag(state.get_digest());
    let is_known =
        headers.get("if-none-match").is_some_and(|tags| tags.to_str().unwrap().contains(&tag));
    shared.state_requests.lock().push((node_id, !is_known));
    serde_json::to_vec(&ClusterFile::from_state(&state)).unwrap()
}

async fn get_omitted_changes(State(Handler(node_id, shared)): MockNode) -> Vec<u8> {
    let mut file = ClusterFile::from_state(&shared.state.lock());
    let is_outdated = shared.outdated_states.lock().contains_key(&node_id);
    file.changes = if is_outdated { Vec::new() } else { shared.omitted_changes.lock().clone() };
    serde_json::to_vec(&file).unwrap()
}

async fn merge_changes(State(Handler(_, shared)): MockNode, body: Bytes) {
    shared.state.lock().merge_changes(&decode_json::<ClusterFile>(&body).unwrap().changes);
}

/// Repeats `attempt` until it returns true.
pub(crate) async fn wait_until(mut attempt: impl AsyncFnMut() -> bool) {
    let repeat = async {
        while !attempt().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, repeat).await.expect("the condition should become true");
}
