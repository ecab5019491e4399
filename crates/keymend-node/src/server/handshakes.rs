//! The thread on which clients' TLS handshakes run, so that a burst of them delays no signature (S6).

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;

use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::slots::ConnectionSlots;
use super::time_budget::{SlicedSocket, TimeBudget};
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connection};
use crate::runtime_thread::{RuntimeThread, spawn_listener};

/// On a busy core the thread gets a quarter of the time. Clients wait for it, unlike for background work.
const NICE_INCREMENT: i32 = 5;
/// Handshakes get half of the thread's time, and those of one IP address a third.
const TIME_DIVISORS: (u32, u32) = (2, 3);
/// The established connections that wait for the server. Further ones keep their handshake's slot.
const QUEUE_LENGTH: usize = 64;

pub(super) type ClientStream = TlsStream<SlicedSocket>;

/// Accepts connections and runs their handshakes. Dropping it ends the thread.
pub(crate) struct TlsListener {
    streams: mpsc::Receiver<(ClientStream, SocketAddr)>,
    task: JoinSet<()>,
    _thread: RuntimeThread,
}

impl TlsListener {
    /// Starts the thread, which has at most `capacity` unfinished handshakes.
    pub fn start_thread(
        listener: TcpListener,
        acceptor: TlsAcceptor,
        capacity: usize,
    ) -> io::Result<Self> {
        let thread = RuntimeThread::start_thread("api-handshakes", NICE_INCREMENT)?;
        let ((sender, streams), mut task) = (mpsc::channel(QUEUE_LENGTH), JoinSet::new());
        spawn_listener(&thread.runtime, &mut task, listener, |listener| async move {
            let budget = Arc::new(TimeBudget::with_divisors(TIME_DIVISORS));
            let mut slots = ConnectionSlots::new(capacity, budget);
            loop {
                let (socket, address) = accept_connection(&listener).await;
                let (acceptor, sender) = (acceptor.clone(), sender.clone());
                let handshake = async move {
                    match timeout(HANDSHAKE_TIMEOUT, run_handshake(acceptor, socket)).await {
                        Ok(Ok(stream)) => drop(sender.send((stream, address)).await),
                        Ok(Err(error)) => tracing::debug!(%address, %error, "TLS handshake failed"),
                        Err(error) => tracing::debug!(%address, %error, "TLS handshake failed"),
                    }
                };
                slots.spawn_anonymous_task(address.ip(), handshake).await;
            }
        })?;
        Ok(Self { streams, task, _thread: thread })
    }

    /// Returns the next established connection, whose socket then belongs to the calling runtime.
    pub(super) async fn accept_stream(&mut self) -> (ClientStream, SocketAddr) {
        loop {
            let (mut stream, address) = self.streams.recv().await.expect("the thread has a sender");
            let socket = &mut stream.get_mut().0.0;
            match socket.as_fd().try_clone_to_owned().and_then(|fd| TcpStream::from_std(fd.into()))
            {
                Ok(registered) => *socket = registered,
                Err(error) => {
                    tracing::warn!(%error, "cannot register a client's connection");
                    continue;
                }
            }
            return (stream, address);
        }
    }

    /// Returns once the listening socket is closed.
    pub async fn close_socket(mut self) {
        self.task.shutdown().await;
    }
}

async fn run_handshake(acceptor: TlsAcceptor, socket: TcpStream) -> io::Result<ClientStream> {
    // After a pause of the node, most waiting clients have given up. They cost no key exchange.
    if socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    acceptor.accept(SlicedSocket::wrap_socket(socket)).await
}
