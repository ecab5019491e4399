//! How many connections a listener keeps, and for how long.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};

use crate::Config;

const DEFAULT_CONNECTION_COUNT: usize = 8192;
/// Health checks and scrapers need far fewer.
const METRICS_CONNECTION_COUNT: usize = 512;
/// Exceeds the 60 s of AWS and nginx and the 600 s of Google Cloud, so that the proxy closes first.
const DEFAULT_IDLE_TIMEOUT_S: u32 = 620;
/// For the peers, the metrics, the refused connections and the files.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimits {
    /// Further connections replace anonymous or idle ones, or else are refused.
    pub connection_count: usize,
    /// The most unfinished TLS handshakes.
    pub handshake_count: usize,
    /// How long a connection may wait for its first request, or with HTTP/1.1 for any.
    pub idle_timeout: Duration,
}

impl ConnectionLimits {
    /// Returns the limits of `api_listen`, within the file descriptors of this process.
    pub fn for_api(config: &Config) -> Self {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let spare_count =
            descriptor_count.saturating_sub(RESERVED_DESCRIPTOR_COUNT).max(descriptor_count / 2);
        let connection_count =
            (config.max_connections.map_or(DEFAULT_CONNECTION_COUNT, usize::from))
                .min(usize::try_from(spare_count / 3 * 2).unwrap_or(usize::MAX));
        let idle_timeout_s = config.idle_timeout_s.map_or(DEFAULT_IDLE_TIMEOUT_S, u32::from);
        Self {
            connection_count,
            handshake_count: (connection_count / 2).max(super::MAX_SURPLUS_COUNT),
            idle_timeout: Duration::from_secs(idle_timeout_s.into()),
        }
    }

    /// Returns the limits of `metrics_listen`.
    pub fn for_metrics(self) -> Self {
        Self { connection_count: METRICS_CONNECTION_COUNT, ..self }
    }
}
