//! The routes `/livez` and `/metrics`, which need no credential.

use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Method, Request, Response};
use http_body_util::Full;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const DURATION_BUCKETS_S: [f64; 7] = [0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0];

pub(crate) struct Monitor {
    registry: Registry,
    durations: Family<[(&'static str, String); 1], Histogram>,
}

impl Monitor {
    pub(crate) fn new() -> Self {
        let create_histogram: fn() -> _ = || Histogram::new(DURATION_BUCKETS_S);
        let durations = Family::new_with_constructor(create_histogram);
        let mut registry = Registry::with_prefix("keymend_gateway");
        registry.register("request_duration_seconds", "Time to answer a call", durations.clone());
        Self { registry, durations }
    }

    /// `outcome` is `ok` or the type of an exception.
    pub(crate) fn record_request(&self, outcome: &str, duration: Duration) {
        self.durations
            .get_or_create(&[("outcome", outcome.into())])
            .observe(duration.as_secs_f64());
    }

    /// Returns `None` for a request to any other route.
    pub(crate) fn answer_request<B>(
        &self,
        request: &Request<B>,
    ) -> Option<http::Result<Response<Full<Bytes>>>> {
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
        Some(Response::builder().header(CONTENT_TYPE, content_type).body(text.into()))
    }
}
