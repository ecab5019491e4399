//! The routes `/livez` and `/metrics`, which need no credential.

use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use crate::{Request, Response};

const DURATION_BUCKETS_S: [f64; 7] = [0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0];

/// The metrics of a server.
#[derive(Debug)]
pub struct Monitor {
    registry: Registry,
    durations: Family<[(&'static str, String); 1], Histogram>,
}

impl Monitor {
    /// Names each metric with `prefix`.
    pub fn new(prefix: &str) -> Self {
        let create_histogram: fn() -> _ = || Histogram::new(DURATION_BUCKETS_S);
        let durations = Family::new_with_constructor(create_histogram);
        let mut registry = Registry::with_prefix(prefix);
        registry.register("request_duration_seconds", "Time to answer a call", durations.clone());
        Self { registry, durations }
    }

    /// Returns the registry, for further metrics.
    pub fn get_registry_mut(&mut self) -> &mut Registry {
        &mut self.registry
    }

    /// `outcome` is `ok` or the class of an error.
    pub fn record_request(&self, outcome: &str, duration: Duration) {
        self.durations
            .get_or_create(&[("outcome", outcome.into())])
            .observe(duration.as_secs_f64());
    }

    /// Returns `None` for a request to any other route.
    pub fn answer_request(&self, request: &Request) -> Option<Response> {
        let mut text = String::new();
        let content_type = match (request.method(), request.uri().path()) {
            (&Method::GET, "/livez") => "text/plain",
            (&Method::GET, "/metrics") => {
                prometheus_client::encoding::text::encode(&mut text, &self.registry)
                    .expect("a String accepts writes");
                "application/openmetrics-text; version=1.0.0; charset=utf-8"
            }
            _ => return None,
        };
        let mut response = Response::new(text.into());
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
        Some(response)
    }
}
