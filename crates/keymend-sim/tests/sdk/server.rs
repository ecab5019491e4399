//! The API of a simulated node: the routes that the SDK needs for keys and signatures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::extract::State;
use axum::http::header::{ETAG, IF_NONE_MATCH};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::map_response_with_state;
use axum::response::{IntoResponse, Response as HttpResponse};
use axum::routing::get;
use keymend_api::{ClusterFile, WARM_UP_HEADER, format_entity_tag};
use keymend_protocol::api::{AttemptHint, Request, RequestError, Response};
use keymend_protocol::{Node, NodeId};
use keymend_sim::Cluster;
use keymend_sim_network::{HttpsServer, Listener, RequestHandler, route_signed_requests};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// Runs once per tick, for as long as it returns true.
pub type Call = Box<dyn FnMut(&mut Cluster) -> bool + Send>;

/// Dropping it closes the listener and its connections.
pub struct NodeServer {
    _task: JoinSet<()>,
    is_warming_up: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Handler {
    node_id: NodeId,
    calls: UnboundedSender<Call>,
}

impl NodeServer {
    pub fn start(
        cluster: &Cluster,
        node_id: NodeId,
        mut listener: Listener,
        calls: UnboundedSender<Call>,
    ) -> Self {
        let (handler, is_warming_up) =
            (Handler { node_id, calls }, Arc::new(AtomicBool::new(false)));
        let router = route_signed_requests()
            .route(
                "/livez",
                get(async |State(handler): State<Handler>| handler.read_node(|_| ()).await),
            )
            .route("/v1/status", get(get_status))
            .route("/v1/cluster", get(get_cluster))
            .route("/v1/cluster/omitted", get(get_omitted_changes))
            .layer(map_response_with_state(is_warming_up.clone(), mark_warm_up))
            .with_state(handler.clone());
        let server = HttpsServer::new(cluster.get_incarnation_key(node_id), router);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Some(socket) = listener.accept_socket().await {
                handler.read_node(|_| ()).await;
                connections.spawn(server.clone().serve_connection(socket));
            }
        });
        Self { _task: task, is_warming_up }
    }

    pub fn set_warming_up(&self, is_warming_up: bool) {
        self.is_warming_up.store(is_warming_up, Ordering::Relaxed);
    }
}

impl Handler {
    /// Calls `poll` in each tick in which the node runs, until it has a result or the caller is dropped.
    async fn poll_cluster<T: Send + 'static>(
        &self,
        mut poll: impl FnMut(&mut Cluster) -> Option<T> + Send + 'static,
    ) -> T {
        let (node_id, (sender, receiver)) = (self.node_id, oneshot::channel());
        let mut sender = Some(sender);
        let call = move |cluster: &mut Cluster| {
            if let Some(output) = cluster.is_running(node_id).then(|| poll(cluster)).flatten() {
                let _ = sender.take().unwrap().send(output);
            }
            sender.as_ref().is_some_and(|sender| !sender.is_closed())
        };
        self.calls.send(Box::new(call)).unwrap();
        receiver.await.unwrap()
    }

    async fn read_node<T: Send + 'static>(&self, read: impl Fn(&Node) -> T + Send + 'static) -> T {
        let node_id = self.node_id;
        self.poll_cluster(move |cluster| Some(read(cluster.get_node(node_id)))).await
    }
}

impl RequestHandler for Handler {
    async fn execute_requests(
        &self,
        mut requests: Vec<Request>,
        hint: Option<AttemptHint>,
    ) -> Vec<Result<Response, RequestError>> {
        let (node_id, hint, mut handles) = (self.node_id, hint.unwrap_or_default(), Vec::new());
        self.poll_cluster(move |cluster| {
            handles.extend(
                requests
                    .drain(..)
                    .map(|request| cluster.send_hinted_request(node_id, request, hint)),
            );
            let replies: Option<Vec<_>> =
                handles.iter().map(|handle| cluster.find_reply(*handle)).collect();
            Some(replies?.into_iter().map(|reply| reply.result.clone()).collect())
        })
        .await
    }
}

async fn mark_warm_up(
    State(is_warming_up): State<Arc<AtomicBool>>,
    mut response: HttpResponse,
) -> HttpResponse {
    if is_warming_up.load(Ordering::Relaxed) {
        response.headers_mut().insert(WARM_UP_HEADER, HeaderValue::from_static("1"));
    }
    response
}

async fn get_status(State(handler): State<Handler>) -> Vec<u8> {
    serde_json::to_vec(&handler.read_node(Node::get_status).await).unwrap()
}

async fn get_cluster(State(handler): State<Handler>, headers: HeaderMap) -> HttpResponse {
    let encode_state = move |node: &Node| {
        let tag = format_entity_tag(node.get_cluster_state().get_digest());
        if headers.get(IF_NONE_MATCH).is_some_and(|tags| tags.to_str().unwrap().contains(&tag)) {
            return StatusCode::NOT_MODIFIED.into_response();
        }
        let file = ClusterFile::from_state(node.get_cluster_state());
        ([(ETAG, tag)], serde_json::to_vec(&file).unwrap()).into_response()
    };
    handler.read_node(encode_state).await
}

async fn get_omitted_changes(State(handler): State<Handler>) -> Vec<u8> {
    let encode_changes = |node: &Node| {
        let state = node.get_cluster_state();
        let changes = state.list_omitted_changes().map(|(_, change)| change.clone()).collect();
        let file = ClusterFile { cluster_id: state.get_cluster_id(), changes, log: Vec::new() };
        serde_json::to_vec(&file).unwrap()
    };
    handler.read_node(encode_changes).await
}
