//! Mock nodes on loopback sockets.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use keymend_api::{
    BatchBody, BatchResults, ClusterFile, CreateKeyBody, ErrorResponse, GetKeyQuery, HINT_HEADER,
    ItemBody, KeyBody, KeyPageBody, ListKeysQuery, NamedKeyQuery, RefreshKeyBody, ResponseBody,
    SignBody, SignatureBody, decode_json, decode_query, parse_authorization, parse_hint,
};
use keymend_crypto::identity::SigningKey;
use keymend_types::api::{
    AttemptHint, Authorization, Item, KeyPage, Operation, Request, RequestError, Response,
    SignatureOutput,
};
use keymend_types::cluster::{ClusterState, Holders, SignedChange};
use keymend_types::key::{Claim, KeyRecord};
use keymend_types::{KeyId, NodeId, Seed};
use parking_lot::Mutex;
use rustls::pki_types::PrivatePkcs8KeyDer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use super::fixture::*;
use crate::{Client, ClientOptions, Payload, SignArguments, Tweak};

/// Generous, because no test that should succeed may depend on the machine's speed.
const TIMEOUT: Duration = Duration::from_secs(30);
const ED25519_PKCS8_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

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
    pub(super) shared: Arc<Shared>,
    addresses: Vec<String>,
    servers: BTreeMap<NodeId, JoinSet<()>>,
}

pub(super) struct Shared {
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
    pub(super) paused: watch::Sender<Vec<NodeId>>,
    /// The delay of every TLS handshake and every response.
    delay: Mutex<Option<Duration>>,
    /// Makes the established connections silent for good, as a firewall that loses its state does.
    pub(super) firewall_reset: Notify,
    script: Mutex<Script>,
}

type MockNode = State<(NodeId, Arc<Shared>)>;

impl MockCluster {
    pub(crate) async fn start() -> Self {
        let mut listeners = Vec::new();
        for _ in 0..NODE_COUNT {
            // On a shared address, a parallel test could take the port of a stopped node.
            let address = [127, rand::random_range(1..255), rand::random(), 1];
            listeners
                .push(TcpListener::bind(std::net::SocketAddr::from((address, 0))).await.unwrap());
        }
        let addresses: Vec<_> =
            listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        let shared = Arc::new(Shared {
            state: Mutex::new(build_state(&addresses)),
            outdated_states: Mutex::default(),
            omitted_changes: Mutex::default(),
            state_requests: Mutex::default(),
            body_edits: Mutex::default(),
            log: Mutex::default(),
            hints: Mutex::default(),
            paused: watch::Sender::default(),
            delay: Mutex::default(),
            firewall_reset: Notify::new(),
            script: Mutex::new(Box::new(|_, _, response| Reply::Answer(response))),
        });
        let mut cluster = Self { shared, addresses, servers: BTreeMap::new() };
        for (node_id, listener) in (1..).map(NodeId).zip(listeners) {
            cluster.spawn_server(node_id, 1, listener);
        }
        cluster
    }

    pub(crate) fn create_client(&self) -> Client {
        let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
        Client::new(self.get_state(), Some(derive_key("client", 1)), options)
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

    pub(super) fn get_log(&self) -> Vec<(NodeId, Request)> {
        self.shared.log.lock().clone()
    }

    /// Closes the node's listener and its connections.
    pub(crate) async fn stop_node(&mut self, node_id: NodeId) {
        self.servers.get_mut(&node_id).unwrap().shutdown().await;
    }

    /// Serves the node's address with the key of `incarnation`, whether or not that is approved.
    pub(super) async fn restart_node(&mut self, node_id: NodeId, incarnation: u64) {
        self.stop_node(node_id).await;
        let listener = TcpListener::bind(&self.addresses[node_id.0 as usize - 1]).await.unwrap();
        self.spawn_server(node_id, incarnation, listener);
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

    fn spawn_server(&mut self, node_id: NodeId, incarnation: u64, listener: TcpListener) {
        let acceptor = create_acceptor(&derive_node_key(node_id, incarnation));
        let router = Router::new()
            .route("/livez", get(async |node: MockNode| node.0.1.delay_response(node.0.0).await))
            .route("/v1/cluster", get(get_cluster).post(merge_changes))
            .route("/v1/cluster/omitted", get(get_omitted_changes))
            .route("/v1/keys", get(list_keys))
            .route("/v1/keys/{key_id}", get(get_key))
            .route("/v1/names", get(get_named_key))
            .route("/v1/sign", post(execute_batch::<SignBody, SignatureBody>))
            .route("/v1/create", post(execute_batch::<CreateKeyBody, KeyBody>))
            .route("/v1/refresh", post(execute_batch::<RefreshKeyBody, KeyBody>))
            .fallback(async |node: MockNode| {
                node.0.1.delay_response(node.0.0).await;
                StatusCode::NOT_FOUND
            })
            .with_state((node_id, self.shared.clone()));
        let shared = self.shared.clone();
        self.servers.entry(node_id).or_default().spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                shared.wait_until_resumed(node_id).await;
                socket.set_nodelay(true).unwrap();
                let (acceptor, service) =
                    (acceptor.clone(), TowerToHyperService::new(router.clone()));
                let shared = shared.clone();
                connections.spawn(async move {
                    shared.wait_for_link().await;
                    let stream = TokioIo::new(acceptor.accept(socket).await.ok()?);
                    let mut builder =
                        hyper::server::conn::http2::Builder::new(TokioExecutor::new());
                    builder.max_concurrent_streams(None).max_pending_accept_reset_streams(4096);
                    let mut connection = std::pin::pin!(builder.serve_connection(stream, service));
                    tokio::select! {
                        biased;
                        () = shared.firewall_reset.notified() => std::future::pending().await,
                        result = &mut connection => result.ok(),
                    }
                });
            }
        });
    }
}

impl Shared {
    async fn delay_response(&self, node_id: NodeId) {
        self.wait_for_link().await;
        self.wait_until_resumed(node_id).await;
    }

    async fn wait_for_link(&self) {
        let Some(delay) = *self.delay.lock() else { return };
        tokio::time::sleep(delay).await;
    }

    async fn wait_until_resumed(&self, node_id: NodeId) {
        self.paused.subscribe().wait_for(|paused| !paused.contains(&node_id)).await.unwrap();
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
                return Response::KeyPage(KeyPage { keys, next_cursor: None });
            }
            Operation::RefreshKey(_) => (record.number, record.origin) = (2, request.derive_seed()),
            _ => {}
        }
        Response::Key(certify_record(&self.state.lock(), record, Claim::Settle([0; 16])))
    }

    async fn execute_request<T: ResponseBody>(
        &self,
        node_id: NodeId,
        request: Request,
    ) -> Result<T, RequestError> {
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
            Reply::Answer(response) => T::from_response(&request.item.operation, response),
            Reply::Refuse(error) => Err(error),
            Reply::Stall => std::future::pending().await,
        }
    }
}

async fn execute_batch<I: ItemBody + DeserializeOwned, T: ResponseBody + Serialize>(
    State((node_id, shared)): MockNode,
    headers: HeaderMap,
    body: Bytes,
) -> Vec<u8> {
    let batch: BatchBody<I> = decode_json(&body).unwrap();
    let hint = headers.get(HINT_HEADER).map(|value| parse_hint(value.to_str().unwrap()).unwrap());
    shared.hints.lock().extend(hint);
    let mut results = Vec::new();
    for request in batch.into_requests(read_authorization(&headers)).unwrap() {
        results.push(shared.execute_request::<T>(node_id, request).await.into());
    }
    let mut body = serde_json::to_value(BatchResults { results }).unwrap();
    if let Some(edit_body) = shared.body_edits.lock().pop() {
        edit_body(&mut body);
    }
    serde_json::to_vec(&body).unwrap()
}

async fn get_key(
    node: MockNode,
    Path(key_id): Path<KeyId>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<Vec<u8>, (StatusCode, Vec<u8>)> {
    let GetKeyQuery { request_id, .. } = decode_query(&query.unwrap()).unwrap();
    let item = Item { request_id, operation: Operation::GetKey(key_id) };
    execute_read::<KeyBody>(node, item, &headers).await
}

async fn get_named_key(
    node: MockNode,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<Vec<u8>, (StatusCode, Vec<u8>)> {
    let NamedKeyQuery { request_id, namespace, name } = decode_query(&query.unwrap()).unwrap();
    let item = Item { request_id, operation: Operation::GetNamedKey { namespace, name } };
    execute_read::<KeyBody>(node, item, &headers).await
}

async fn list_keys(
    node: MockNode,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<Vec<u8>, (StatusCode, Vec<u8>)> {
    let query: ListKeysQuery = decode_query(&query.unwrap()).unwrap();
    execute_read::<KeyPageBody>(node, query.into_item().unwrap(), &headers).await
}

async fn execute_read<T: ResponseBody + Serialize>(
    State((node_id, shared)): MockNode,
    item: Item,
    headers: &HeaderMap,
) -> Result<Vec<u8>, (StatusCode, Vec<u8>)> {
    let request = Request::new(item, read_authorization(headers), Vec::new());
    match shared.execute_request::<T>(node_id, request).await {
        Ok(body) => Ok(serde_json::to_vec(&body).unwrap()),
        Err(error) => {
            let body = ErrorResponse { error: error.into() };
            Err((StatusCode::BAD_REQUEST, serde_json::to_vec(&body).unwrap()))
        }
    }
}

async fn get_cluster(State((node_id, shared)): MockNode, headers: HeaderMap) -> Vec<u8> {
    shared.delay_response(node_id).await;
    let outdated_state = shared.outdated_states.lock().get(&node_id).cloned();
    let state = outdated_state.unwrap_or_else(|| shared.state.lock().clone());
    let tag = keymend_api::format_entity_tag(state.get_digest());
    let is_known =
        headers.get("if-none-match").is_some_and(|tags| tags.to_str().unwrap().contains(&tag));
    shared.state_requests.lock().push((node_id, !is_known));
    serde_json::to_vec(&ClusterFile::from_state(&state)).unwrap()
}

async fn get_omitted_changes(State((node_id, shared)): MockNode) -> Vec<u8> {
    let mut file = ClusterFile::from_state(&shared.state.lock());
    let is_outdated = shared.outdated_states.lock().contains_key(&node_id);
    file.changes = if is_outdated { Vec::new() } else { shared.omitted_changes.lock().clone() };
    serde_json::to_vec(&file).unwrap()
}

async fn merge_changes(State((_, shared)): MockNode, body: Bytes) {
    shared.state.lock().merge_changes(&decode_json::<ClusterFile>(&body).unwrap().changes);
}

fn read_authorization(headers: &HeaderMap) -> Authorization {
    parse_authorization(headers["authorization"].to_str().unwrap()).unwrap()
}

fn create_acceptor(key: &SigningKey) -> tokio_rustls::TlsAcceptor {
    let private_key = PrivatePkcs8KeyDer::from([ED25519_PKCS8_PREFIX, key.expose_seed()].concat());
    let key_pair = rcgen::KeyPair::try_from(&private_key).unwrap();
    let certificate = rcgen::CertificateParams::default().self_signed(&key_pair).unwrap();
    let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_no_client_auth()
    .with_single_cert(vec![certificate.into()], private_key.into())
    .unwrap();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Arc::new(config).into()
}

/// Advances a paused clock only while all tasks are idle, and no faster than real time.
///
/// Computation then takes no time on any machine, and no timer overtakes a loopback socket.
pub(super) fn pace_paused_clock() {
    const TICK: Duration = Duration::from_millis(1);
    tokio::spawn(async {
        loop {
            std::thread::sleep(TICK);
            tokio::time::sleep(TICK).await;
        }
    });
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
