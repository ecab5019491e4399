//! The endpoints for supervisors, load balancers and Prometheus.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use keymend_protocol::api::NodeStatus;
use tokio::runtime::Handle;

use super::Drain;
use crate::NodeHandle;
use crate::metrics::Metrics;

pub(super) const LIVENESS_PATH: &str = "/livez";
const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type HealthState = State<(NodeHandle, Arc<Metrics>, Arc<Drain>)>;
type Failure = (StatusCode, String);

/// Routes `/livez`, `/readyz` and `/metrics`.
pub(crate) fn create_health_router(
    node: NodeHandle,
    metrics: Arc<Metrics>,
    drain: Arc<Drain>,
) -> Router {
    let event_loop = Handle::current();
    Router::new()
        .route(LIVENESS_PATH, get(move || check_liveness(event_loop)))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(encode_metrics))
        .with_state((node, metrics, drain))
}

/// The answer proves that the thread of `event_loop` runs.
async fn check_liveness(event_loop: Handle) -> &'static str {
    if Handle::current().id() != event_loop.id() {
        let _ = event_loop.spawn(async {}).await;
    }
    "ok\n"
}

async fn check_readiness(State((node, _, drain)): HealthState) -> Result<&'static str, Failure> {
    if let Some(reason) = get_status(&node).await?.describe_unreadiness() {
        return Err(create_failure(&reason));
    }
    drain.record_readiness();
    Ok("ok\n")
}

async fn encode_metrics(
    State((node, metrics, _)): HealthState,
) -> Result<impl IntoResponse, Failure> {
    Ok(([(CONTENT_TYPE, OPEN_METRICS_TYPE)], metrics.encode_text(&get_status(&node).await?)))
}

async fn get_status(node: &NodeHandle) -> Result<NodeStatus, Failure> {
    node.get_status().await.map_err(|error| create_failure(&error.message))
}

fn create_failure(reason: &str) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n"))
}
