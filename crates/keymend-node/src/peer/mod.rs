//! The transport between nodes: length-prefixed frames over mutual TLS 1.3.

mod connect;
mod framing;
mod handshakes;
mod link;
mod link_set;
mod pending_connects;
mod tls;

pub(crate) use self::handshakes::HandshakeThread;
pub use connect::probe_peer_address;
pub(crate) use connect::{Connection, Connector};
pub(crate) use link_set::LinkSet;
pub(crate) use tls::encode_private_key;
