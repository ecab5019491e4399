//! The HTTP/1.1 server and client of the gateway, the co-signer and the programs that call them.
//!
//! Nodes use neither: their API is HTTP/2 with pinned keys.

mod body;
mod client;
mod monitoring;
mod server;
mod shared_writer;
#[cfg(test)]
mod tests;

pub use body::{BodyBudget, BodyCharge, BodyError};
pub use client::Endpoint;
pub use monitoring::Monitor;
pub use server::{
    Request, RequestBody, Response, bind_listener, build_json_response, serve_connections,
    serve_until_stopped,
};
/// Asks a server to stop.
pub use tokio_util::sync::CancellationToken as StopToken;
