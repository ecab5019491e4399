//! Listening sockets that survive failed connections.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::NodeError;

/// How long the other side may take for a TLS handshake.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const BACKLOG: u32 = 4096;
/// Keeps the accept loop from spinning while the process has no free file descriptor.
const ERROR_DELAY: Duration = Duration::from_millis(50);

/// Listens on `address`, the value of the setting `parameter`.
pub(crate) fn bind_listener(
    parameter: &'static str,
    address: SocketAddr,
) -> Result<TcpListener, NodeError> {
    let bind_socket = || {
        let socket = create_socket(address)?;
        socket.set_reuseaddr(true)?;
        // Ends a connection whose other host vanished before HTTP/2 began its own pings.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind_socket().map_err(|cause| NodeError::Listen { parameter, address, cause })
}

/// Creates a socket of the family of `address`. Accepted connections inherit `TCP_NODELAY`.
pub(crate) fn create_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Returns the next connection, and logs the failures before it.
pub(crate) async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ERROR_DELAY).await;
    }
}
