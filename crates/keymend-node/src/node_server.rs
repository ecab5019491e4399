//! Assembles a node from its parts, and shuts it down in order.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper_util::server::graceful::GracefulShutdown;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::NodeState;
use keymend_protocol::reconcile::StoreHistory;
use keymend_protocol::{AuditEvent, ClientVerifier, EntropySource, Node, NodeConfig, NodeId};
use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::task::coop::unconstrained;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::driver::{Clock, Driver, Event, EventSender, Services};
use crate::identity::open_directory;
use crate::listener::bind_listener;
use crate::metrics::Metrics;
use crate::peer::{Connector, HandshakeThread};
use crate::runtime_thread::RuntimeThread;
use crate::server::{
    ConnectionLimits, Drain, HttpServer, TimeBudget, TlsListener, create_acceptor,
    create_health_router,
};
use crate::storage::{
    AuditWriter, CatalogThread, ClusterStore, EAGER_ENTRY_COUNT, MarkerFiles, StoreWriter,
    StoredData, WriteAheadRing, load_entries,
};
use crate::{Config, NodeError, NodeHandle};

/// How long clients' open requests may delay a shutdown. It is the SDKs' default timeout.
const REQUEST_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long anonymous requests and unsent responses may delay it further.
const CONNECTION_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// A node that has loaded its data directory and bound its sockets.
///
/// It is designed for a single-threaded Tokio runtime of its own, as [`crate::run_node`] provides.
pub struct NodeServer {
    node_id: NodeId,
    /// The incarnation's public key in hex.
    pub(crate) public_key: String,
    driver: Driver,
    receiver: UnboundedReceiver<Event>,
    events: EventSender,
    handle: NodeHandle,
    acceptor: TlsAcceptor,
    connection_limits: ConnectionLimits,
    metrics: Arc<Metrics>,
    anonymous_budget: Arc<TimeBudget>,
    pub(crate) drain: Arc<Drain>,
    peer_task: JoinSet<()>,
    api_listener: TcpListener,
    api_thread: Option<RuntimeThread>,
    metrics_listener: Option<TcpListener>,
}

impl NodeServer {
    /// Loads and verifies the data directory, then binds the sockets. Blocks the calling thread.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn open(config: &Config) -> Result<Self, NodeError> {
        let (clock, limits) = (Clock::new(), config.get_limits()?);
        let (directory, file_state) = open_directory(config)?;
        let key = SigningKey::from_seed(directory.get_incarnation_seed());
        let acceptor = create_acceptor(config, &key)?;
        let thread_count = config.get_worker_thread_count();
        let (store, entries) = load_entries(&directory, thread_count, EAGER_ENTRY_COUNT)?;
        let (mut cluster_store, cluster) = ClusterStore::read_state(&directory, file_state)?;
        let file_changes = std::mem::take(&mut cluster_store.file_changes);
        let mut write_ahead_ring = WriteAheadRing::new(&config.data_directory);
        let time_ms = clock.get_time(Instant::now()).unix_ms;
        write_ahead_ring.write_changes(time_ms, &file_changes, cluster_store.directory_format);
        cluster_store.store_loaded_state(&directory);
        let is_state_durable = cluster_store.is_loaded_state_durable;
        let data = StoredData::new(directory, store, &entries, cluster_store);
        let markers = MarkerFiles::new(&config.data_directory);
        let history =
            StoreHistory { has_lost_store: data.has_lost_store, marker: markers.load_marker() };

        let (events, receiver) = EventSender::create_channel();
        let verifier = watch::Sender::new(ClientVerifier::from_state(&cluster).into());
        let handle = NodeHandle::new(
            cluster.get_cluster_id(),
            &config.cluster_file,
            events.clone(),
            verifier.subscribe(),
        );
        let anonymous_budget = Arc::new(TimeBudget::new());
        let metrics = Arc::new(Metrics::new());
        let connector = Connector::new(&key, config.peer_listen.ip());
        let mut services = Services {
            clock,
            handshakes: HandshakeThread::start_thread(connector)
                .map_err(|cause| NodeError::System { operation: "start a thread", cause })?,
            audit: AuditWriter::start_thread(
                config,
                &cluster,
                key.clone(),
                &write_ahead_ring,
                events.clone(),
                Arc::clone(&metrics),
            )?,
            catalog: CatalogThread::start_thread(&config.data_directory, events.clone())?,
            store: StoreWriter::start_thread(
                data,
                write_ahead_ring,
                config.get_scrub_interval(),
                events.clone(),
                Arc::clone(&metrics),
            )?,
            markers,
            events: events.clone(),
            metrics: Arc::clone(&metrics),
            anonymous_budget: Arc::clone(&anonymous_budget),
            verifier,
        };
        let node_id = config.node_id;
        let (public_key, key_count) = (const_hex::encode(key.get_public_key().0), entries.len());
        let node_config = NodeConfig {
            node_id,
            max_repair_rate: config.max_repair_rate.map(u32::from),
            limits,
            ecdsa_mode: config.ecdsa_mode,
            stall_policy: config.audit.on_stall.unwrap_or_default(),
            start_quorum: config.start_quorum,
        };
        let time = clock.get_time(Instant::now());
        for change in &file_changes {
            services.audit.record_event(time.unix_ms, AuditEvent::from_change(change));
        }
        let entropy = EntropySource::new(|bytes| UnwrapErr(SysRng).fill_bytes(bytes));
        let mut node = Node::new(node_config, key, cluster, entries, entropy, time);
        // The store has yet to examine its damage.
        node.set_possible_damage(true);
        node.load_store_history(history);
        node.record_file_changes(&file_changes);
        if !is_state_durable {
            node.mark_state_unstored();
        }

        // Until here connections are refused, so that no client waits for a loading node.
        let peer_listener = bind_listener("peer_listen", config.peer_listen)?;
        let api_listener = bind_listener("api_listen", config.api_listen)?;
        let bind_metrics = |address: SocketAddr| bind_listener("metrics_listen", address);
        let metrics_listener = config.metrics_listen.map(bind_metrics).transpose()?;
        let (mut peer_task, sender) = (JoinSet::new(), events.clone());
        let on_connection =
            move |connection| sender.send_event(Event::Connected(Box::new(connection), None));
        (services.handshakes.accept_peers(&mut peer_task, peer_listener, on_connection))
            .map_err(|cause| NodeError::System { operation: "accept peers", cause })?;
        tracing::info!(
            %node_id,
            version = %*keymend_protocol::VERSION,
            cluster_id = %handle.get_cluster_id(),
            public_key,
            key_count,
            arithmetic = %keymend_crypto::get_arithmetic_name(),
            peer_listen = %config.peer_listen,
            api_listen = %config.api_listen,
            "node started"
        );
        Ok(Self {
            node_id,
            public_key,
            driver: Driver::new(node, services, thread_count.get()),
            receiver,
            events,
            handle,
            acceptor,
            connection_limits: ConnectionLimits::for_api(config),
            metrics,
            anonymous_budget,
            drain: Arc::default(),
            peer_task,
            api_listener,
            api_thread: (config
                .api_thread
                .then(|| RuntimeThread::start_thread("api", 0))
                .transpose())
            .map_err(|cause| NodeError::System { operation: "start a thread", cause })?,
            metrics_listener,
        })
    }

    /// Returns a handle, whose calls are answered while [`Self::run_until`] runs.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Serves until `stop_signal` completes, then finishes open requests and pending writes.
    ///
    /// Returns [`NodeError::Fenced`] if the node stops by itself (T2).
    pub async fn run_until(self, stop_signal: impl Future<Output = ()>) -> Result<(), NodeError> {
        let (mut driver_task, mut peer_task) = (JoinSet::new(), self.peer_task);
        driver_task.spawn(unconstrained(self.driver.run_loop(self.receiver)));

        let health_router =
            create_health_router(self.handle.clone(), self.metrics.clone(), self.drain.clone());
        let api_router = crate::http::create_router(self.handle).merge(health_router.clone());
        let create_server = |router, limits| {
            let (metrics, budget) = (self.metrics.clone(), self.anonymous_budget.clone());
            HttpServer::new(router, limits, metrics, budget, self.drain.clone())
        };
        let limits = self.connection_limits;
        let api_server = create_server(api_router, limits);
        let connections = Arc::new(GracefulShutdown::new());
        let runtime =
            self.api_thread.as_ref().map_or_else(Handle::current, |api| api.runtime.clone());
        let (mut api_task, server, shutdown) =
            (JoinSet::new(), api_server.clone(), connections.clone());
        let mut api_listener =
            TlsListener::start_thread(self.api_listener, self.acceptor, limits.handshake_count)
                .map_err(|cause| NodeError::System { operation: "accept clients", cause })?;
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        let accept_clients = async move {
            tokio::select! {
                never = server.accept_tls_clients(&mut api_listener, &shutdown) => match never {},
                _ = stop_receiver => api_listener.close_socket().await,
            }
        };
        api_task.spawn_on(accept_clients, &runtime);
        let serve_metrics = async {
            let Some(listener) = self.metrics_listener else { return pending().await };
            let server = create_server(health_router, limits.for_metrics());
            server.accept_plain_clients(listener, &connections).await
        };
        let early_result = tokio::select! {
            () = stop_signal => None,
            result = driver_task.join_next() => result,
            never = serve_metrics => match never {},
        };
        drop(stop_sender);
        api_task.join_all().await;
        let connections = Arc::into_inner(connections).expect("the listener's task has ended");

        tracing::info!("node stopping");
        let wait_for_timeouts = async {
            let _ = timeout(REQUEST_DRAIN_TIMEOUT, api_server.wait_for_client_requests()).await;
            sleep(CONNECTION_DRAIN_TIMEOUT).await;
        };
        tokio::select! {
            () = connections.shutdown() => {}
            () = wait_for_timeouts => {}
        }
        peer_task.shutdown().await;
        self.events.send_event(Event::Stop);
        let result = early_result.or(driver_task.join_next().await).expect("the task was spawned");
        match result.expect("the event loop does not panic") {
            (_, Some((key_id, cause))) => Err(NodeError::InvalidEntry { key_id, cause }),
            (NodeState::Fenced, _) => Err(NodeError::Fenced(self.node_id)),
            _ => Ok(()),
        }
    }
}
