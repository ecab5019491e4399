//! A deterministic network between the keymend SDK and simulated nodes, for tests only.
//!
//! [`Network`] is the SDK's [`keymend_api::Environment`]: TCP, DNS, the wall clock and all random
//! values derive from one seed and from Tokio's clock. On a current-thread runtime with a paused
//! clock, a run takes virtual time and replays exactly. TLS and HTTP/2 are the real ones.

mod network;
mod routes;
mod server;

pub use network::{Link, Listener, Network};
pub use routes::{RequestHandler, route_signed_requests};
pub use server::HttpsServer;
