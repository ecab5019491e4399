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
use keymend_protocol::api::{AttemptHint, ErrorCode, Request, RequestError, Response};
use keymend_protocol::{Node, NodeId, RequestHandle};
use keymend_sim_network::{HttpsServer, Listener, RequestHandler, route_signed_requests};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::Cluster;
use crate::node_set::NodeSet;

/// Runs once per tick, for as long as it returns true.
pub(super) type Call = Box<dyn FnMut(&mut CallContext<'_>) -> bool + Send>;

pub(super) struct CallContext<'a> {
    pub(super) cluster: &'a mut Cluster,
    pub(super) lying_nodes: NodeSet,
    pub(super) sent_requests: Vec<SentRequest>,
}

/// A request that a server has passed to its node.
pub(crate) struct SentRequest {
    pub(crate) handle: RequestHandle,
    pub(crate) request: Request,
    pub(crate) node_id: NodeId,
}

/// Dropping it closes the listener and its connections.
pub(super) struct NodeServer {
    _task: JoinSet<()>,
    is_warming_up: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Handler {
    node_id: NodeId,
    calls: UnboundedSender<Call>,
}

impl NodeServer {
    pub(super) fn start(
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

    pub(super) fn set_warming_up(&self, is_warming_up: bool) {
        self.is_warming_up.store(is_warming_up, Ordering::Relaxed);
    }
}

impl Handler {
    /// Calls `poll` in each tick in which the node runs, until it has a result or the caller is dropped.
    async fn poll_cluster<T: Send + 'static>(
        &self,
        mut poll: impl FnMut(&mut CallContext<'_>) -> Option<T> + Send + 'static,
    ) -> T {
        let (node_id, (sender, receiver)) = (self.node_id, oneshot::channel());
        let mut sender = Some(sender);
        let call = move |context: &mut CallContext<'_>| {
            if context.cluster.is_running(node_id)
                && let Some(output) = poll(context)
                && let Some(sender) = sender.take()
            {
                let _ = sender.send(output);
            }
            sender.as_ref().is_some_and(|sender| !sender.is_closed())
        };
        // Both operations fail only after the servers are dropped.
        let _ = self.calls.send(Box::new(call));
        match receiver.await {
            Ok(output) => output,
            Err(_) => std::future::pending().await,
        }
    }

    async fn read_node<T: Send + 'static>(&self, read: impl Fn(&Node) -> T + Send + 'static) -> T {
        let node_id = self.node_id;
        self.poll_cluster(move |context| Some(read(context.cluster.get_node(node_id)))).await
    }
}

impl RequestHandler for Handler {
    async fn execute_requests(
        &self,
        mut requests: Vec<Request>,
        hint: Option<AttemptHint>,
    ) -> Vec<Result<Response, RequestError>> {
        let (node_id, hint, mut handles) = (self.node_id, hint.unwrap_or_default(), Vec::new());
        self.poll_cluster(move |context| {
            for request in requests.drain(..) {
                let handle = context.cluster.send_hinted_request(node_id, request.clone(), hint);
                context.sent_requests.push(SentRequest { handle, request, node_id });
                handles.push(handle);
            }
            let find_result = |handle: &RequestHandle| {
                let result = context.cluster.find_reply(*handle)?.result.clone();
                Some(match context.lying_nodes.contains(node_id) {
                    true => falsify_result(*handle, result),
                    false => result,
                })
            };
            handles.iter().map(find_result).collect()
        })
        .await
    }
}

/// Returns a final error, a wrong signature, a page without keys or `result`, as `handle` selects.
fn falsify_result(
    handle: RequestHandle,
    mut result: Result<Response, RequestError>,
) -> Result<Response, RequestError> {
    use ErrorCode::*;
    let codes = [KeyNotFound, KeyDisabled, KeyUnrecoverable, PermissionDenied, CreationConflict];
    match (handle.0 % 4, &mut result) {
        (0, _) => return Err(RequestError::new(codes[handle.0 as usize % codes.len()], "a lie")),
        (1 | 2, Ok(Response::Signature(output))) => output.signature[63] ^= 1,
        (1 | 2, Ok(Response::KeyPage(page))) => page.keys.clear(),
        _ => {}
    }
    result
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
    serde_json::to_vec(&handler.read_node(Node::get_status).await)
        .expect("the body has only string keys")
}

async fn get_cluster(State(handler): State<Handler>, headers: HeaderMap) -> HttpResponse {
    let encode_state = move |node: &Node| {
        let tag = format_entity_tag(node.get_cluster_state().get_digest());
        if headers
            .get(IF_NONE_MATCH)
            .is_some_and(|tags| tags.to_str().is_ok_and(|tags| tags.contains(&tag)))
        {
            return StatusCode::NOT_MODIFIED.into_response();
        }
        let file = ClusterFile::from_state(node.get_cluster_state());
        ([(ETAG, tag)], serde_json::to_vec(&file).expect("the body has only string keys"))
            .into_response()
    };
    handler.read_node(encode_state).await
}

async fn get_omitted_changes(State(handler): State<Handler>) -> Vec<u8> {
    let encode_changes = |node: &Node| {
        let state = node.get_cluster_state();
        let changes = state.list_omitted_changes().map(|(_, change)| change.clone()).collect();
        let file = ClusterFile { cluster_id: state.get_cluster_id(), changes, log: Vec::new() };
        serde_json::to_vec(&file).expect("the body has only string keys")
    };
    handler.read_node(encode_changes).await
}
