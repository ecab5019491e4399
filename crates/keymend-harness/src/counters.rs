//! The counters in the nodes' `/metrics`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Serialize;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

/// Values by name. A node's series is named like `requests{code="ok"}`, without prefix and suffix.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Counters(pub BTreeMap<String, f64>);

impl Counters {
    /// Reads the counters of the node whose metrics listener is at `address`.
    pub async fn scrape_node(address: SocketAddr) -> Result<Self> {
        let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
        let read_body = async {
            let response = client.get(format!("http://{address}/metrics").parse()?).await?;
            ensure!(response.status().is_success(), "the status is {}", response.status());
            Ok(response.collect().await?.to_bytes())
        };
        let body = tokio::time::timeout(SCRAPE_TIMEOUT, read_body).await??;
        Ok(Self::parse_metrics(str::from_utf8(&body)?))
    }

    fn parse_metrics(text: &str) -> Self {
        let parse_line = |line: &str| {
            let (series, value) = line.strip_prefix("keymend_")?.rsplit_once(' ')?;
            let (name, labels) = series.split_at(series.find('{').unwrap_or(series.len()));
            Some((format!("{}{labels}", name.strip_suffix("_total")?), value.parse().ok()?))
        };
        Self(text.lines().filter_map(parse_line).collect())
    }

    pub fn add_counters(&mut self, other: &Self) {
        for (name, value) in &other.0 {
            *self.0.entry(name.clone()).or_default() += value;
        }
    }

    /// Returns the increase of each counter that is higher than in `earlier`.
    pub fn subtract_counters(&self, earlier: &Self) -> Self {
        let increases = self
            .0
            .iter()
            .map(|(name, value)| (name.clone(), value - earlier.0.get(name).unwrap_or(&0.0)));
        Self(increases.filter(|(_, increase)| *increase > 0.0).collect())
    }

    /// Returns the number of signing attempts.
    pub fn count_attempts(&self) -> f64 {
        self.sum_series("sign_attempts")
    }

    /// Returns the sum of the counter `name` over all its labels.
    pub fn sum_series(&self, name: &str) -> f64 {
        let series = self.0.iter().filter(|(series, _)| series.split('{').next() == Some(name));
        series.fold(0.0, |sum, (_, value)| sum + value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_increase_of_a_counter_over_its_labels() {
        let earlier = Counters::parse_metrics("keymend_a_total{x=\"1\"} 3\nkeymend_b_total 5\n");
        let later = Counters::parse_metrics(
            "# HELP keymend_a 1\nkeymend_a_total{x=\"1\"} 7\nkeymend_a_total{x=\"2\"} 2\n\
             keymend_ab_total 9\nkeymend_b_total 5\nkeymend_gauge 8\n",
        );
        let increase = later.subtract_counters(&earlier);
        assert_eq!((increase.0.len(), increase.sum_series("a")), (3, 6.0));
    }
}
