//! A cluster of real nodes on loopback sockets, each on a thread of the test process.

#![allow(dead_code, reason = "each test binary uses a subset")]
#![allow(clippy::unwrap_used, reason = "test support")]

pub mod api;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use keymend_api::ClusterFile;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::SigningKey;
use keymend_node::{Config, NodeError, NodeHandle, NodeServer, SealingKeySource, initialize_node};
use keymend_protocol::api::{
    Authorization, Item, NodeStatus, Operation, Payload, Request, RequestError, Response,
    SignArguments, sign_batch,
};
use keymend_protocol::cluster::{
    Cell, ClientRecord, ClusterState, Grant, Incarnation, Layout, Member, NodeRecord, OperatorSet,
    Permission, Record, SignedChange,
};
use keymend_protocol::{KeyId, NodeId, RequestId};
use keymend_store::{SealingKey, StoreError};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;

pub const NODE_IDS: [u32; 5] = [1, 2, 3, 4, 5];

pub struct TestCluster {
    pub state: ClusterState,
    pub configs: BTreeMap<u32, Config>,
    nodes: BTreeMap<u32, TestNode>,
    pub operator: SigningKey,
    client: SigningKey,
    /// Bound but not listening, so that only a node of this cluster can take their ports.
    reserved_sockets: Vec<TcpSocket>,
    pub directory: TempDir,
}

pub struct TestNode {
    pub handle: NodeHandle,
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<Result<(), NodeError>>>,
}

impl TestNode {
    pub fn start(config: &Config) -> Result<Self, NodeError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let opened = {
            let _context = runtime.enter();
            NodeServer::open(config)
        };
        let server = match opened {
            Ok(server) => server,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (handle, (stop_sender, stop_receiver)) = (server.get_handle(), oneshot::channel());
        let stop_signal = async { drop(stop_receiver.await) };
        let thread = thread::spawn(move || runtime.block_on(server.run_until(stop_signal)));
        Ok(Self { handle, stop_sender: Some(stop_sender), thread: Some(thread) })
    }

    /// Waits until the node stops by itself.
    pub async fn wait_for_exit(mut self) -> Result<(), NodeError> {
        let thread = self.thread.take().unwrap();
        wait_until("the node exits", async || thread.is_finished()).await;
        thread.join().unwrap()
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.stop_sender = None;
        if let Some(thread) = self.thread.take() {
            let result = thread.join();
            assert!(thread::panicking() || matches!(result, Ok(Ok(()))), "{result:?}");
        }
    }
}

impl TestCluster {
    /// Initializes and approves five nodes, but starts none.
    pub fn new() -> Self {
        let (operator, client) = (SigningKey::from_seed(&[1; 32]), SigningKey::from_seed(&[2; 32]));
        let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
        let mut cluster = Self {
            state: ClusterState::create_cluster(rand::random(), operators),
            configs: BTreeMap::new(),
            nodes: BTreeMap::new(),
            operator,
            client,
            reserved_sockets: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        let create_member = |id: u32| Member { node_id: NodeId(id), zone: id.to_string() };
        let cells =
            vec![Cell { cell_id: 1, members: NODE_IDS.map(create_member).into(), weight: None }];
        let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission }).into();
        let public_key = cluster.client.get_public_key();
        cluster.apply_records(vec![
            Record::Layout(Layout { number: 1, cells }),
            Record::Client(ClientRecord {
                public_key,
                sequence: 1,
                name: "test".into(),
                grants,
                expires_at_ms: None,
            }),
        ]);
        for node_id in NODE_IDS {
            let records = cluster.prepare_incarnation(node_id, 1);
            cluster.apply_records(records);
        }
        cluster
    }

    /// Starts five nodes and waits until they are ready.
    pub async fn start() -> Self {
        let mut cluster = Self::new();
        cluster.start_all().await;
        cluster
    }

    pub async fn start_all(&mut self) {
        NODE_IDS.into_iter().for_each(|node_id| self.start_node(node_id));
        for node_id in NODE_IDS {
            self.wait_for_status(node_id, |status| {
                status.is_ready_with_all_peers()
                    && status.peers.iter().all(|peer| peer.is_responsive)
            })
            .await;
        }
    }

    /// Initializes a blank directory with new addresses, and returns the records that approve it.
    pub fn prepare_incarnation(&mut self, node_id: u32, number: u64) -> Vec<Record> {
        let root = self.directory.path().to_owned();
        let key_path = root.join(format!("sealing-{node_id}-{number}.key"));
        fs::write(&key_path, SealingKey::generate().encode_hex()).unwrap();
        let mut config = Config::new(
            NodeId(node_id),
            root.join("cluster.json"),
            root.join(format!("data-{node_id}-{number}")),
            self.reserve_address(),
            self.reserve_address(),
            SealingKeySource::File(key_path),
        );
        config.metrics_listen = Some(self.reserve_address());
        config.scrub_interval_s = Some(0);
        let public_key = initialize_node(&config).unwrap();
        let record = NodeRecord {
            node_id: config.node_id,
            sequence: number,
            removed: false,
            zone: node_id.to_string(),
            peer_address: config.peer_listen.to_string(),
            api_address: config.api_listen.to_string(),
        };
        let incarnation =
            Incarnation { node_id: config.node_id, number, proposed_at_ms: 0, public_key };
        self.configs.insert(node_id, config);
        vec![Record::Node(record), Record::Incarnation(incarnation)]
    }

    fn reserve_address(&mut self) -> SocketAddr {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        self.reserved_sockets.push_mut(socket).local_addr().unwrap()
    }

    pub fn sign_records(&self, records: Vec<Record>) -> SignedChange {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.state.sign_change(&self.state.propose_records(records), [&self.operator], now_ms)
    }

    /// Adds `records` to the cluster file.
    pub fn apply_records(&mut self, records: Vec<Record>) {
        assert_eq!(self.state.merge_changes(&[self.sign_records(records)]).refused, []);
        let path = self.directory.path().join("cluster.json");
        ClusterFile::from_state(&self.state).save(path).unwrap();
    }

    pub fn start_node(&mut self, node_id: u32) {
        let config = &self.configs[&node_id];
        // A process that another test forked shares the previous run's locks until its `exec`.
        let deadline = Instant::now() + Duration::from_secs(5);
        let node = loop {
            match TestNode::start(config) {
                Err(NodeError::Store(StoreError::Locked { .. })) if Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(10));
                }
                result => break result.unwrap(),
            }
        };
        self.nodes.insert(node_id, node);
    }

    /// Dropping the result stops the node.
    pub fn remove_node(&mut self, node_id: u32) -> TestNode {
        self.nodes.remove(&node_id).unwrap()
    }

    pub fn get_handle(&self, node_id: u32) -> &NodeHandle {
        &self.nodes[&node_id].handle
    }

    pub async fn wait_for_status(&self, node_id: u32, condition: impl Fn(&NodeStatus) -> bool) {
        let handle = self.get_handle(node_id);
        let description = format!("node {node_id} has the expected status");
        wait_until(&description, async || condition(&handle.get_status().await.unwrap())).await;
    }

    pub fn sign_items(&self, items: &[Item]) -> Authorization {
        let expires_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 60_000;
        sign_batch(&self.client, self.state.get_cluster_id(), expires_at_ms, items)
    }

    pub async fn submit_operations(
        &self,
        node_id: u32,
        operations: Vec<Operation>,
    ) -> Vec<Result<Response, RequestError>> {
        let create_item = |operation| Item { request_id: RequestId(rand::random()), operation };
        let items: Vec<Item> = operations.into_iter().map(create_item).collect();
        let signed = self.sign_items(&items);
        self.get_handle(node_id).submit_requests(Request::split_batch(signed, items)).await
    }

    /// Creates Ed25519 keys, and waits until every node has stored them as settled.
    pub async fn create_keys(&self, key_count: usize) -> Vec<KeyId> {
        let operation =
            Operation::CreateKey { namespace: "test".parse().unwrap(), scheme: Scheme::Ed25519 };
        let results = self.submit_operations(1, vec![operation; key_count]).await;
        let key_ids = results.into_iter().map(|result| match result.unwrap() {
            Response::Key(key) => key.record.key_id,
            response => panic!("expected a key, got {response:?}"),
        });
        let key_ids = key_ids.collect();
        for node_id in NODE_IDS {
            self.wait_for_status(node_id, |status| status.keys.unsettled == 0).await;
        }
        key_ids
    }

    /// Signs with each key in one batch, and verifies the signatures in the order of the keys.
    pub async fn sign_with_keys(
        &self,
        node_id: u32,
        key_ids: &[KeyId],
    ) -> Result<(), RequestError> {
        let create_arguments = |key_id: &KeyId| SignArguments {
            key_id: *key_id,
            payload: Payload::Message(rand::random::<[u8; 32]>().to_vec().into()),
            derivation_path: Vec::new(),
            tweak: Tweak::None,
        };
        let arguments: Vec<_> = key_ids.iter().map(create_arguments).collect();
        let operations = arguments.iter().cloned().map(Operation::Sign).collect();
        let results = self.submit_operations(node_id, operations).await;
        assert_eq!(results.len(), key_ids.len());
        for (arguments, result) in arguments.iter().zip(results) {
            let Response::Signature(output) = result? else { panic!("expected a signature") };
            assert!(output.is_valid_for(self.state.get_cluster_id(), arguments));
        }
        Ok(())
    }

    /// Returns the whole HTTP response of `metrics_listen` for `path`.
    pub async fn fetch_path(&self, node_id: u32, path: &str) -> String {
        let stream = TcpStream::connect(self.configs[&node_id].metrics_listen.unwrap()).await;
        let request = format!("GET {path} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\r\n");
        exchange_bytes(stream.unwrap(), request.as_bytes()).await
    }
}

/// Sends `request`, and returns everything that arrives until the connection ends or fails.
pub async fn exchange_bytes(stream: impl AsyncRead + AsyncWrite, request: &[u8]) -> String {
    let ((mut reader, mut writer), mut response) = (tokio::io::split(stream), Vec::new());
    let send_request = async { writer.write_all(request).await.and(writer.flush().await) };
    let _ = tokio::join!(send_request, reader.read_to_end(&mut response));
    String::from_utf8_lossy(&response).into_owned()
}

/// The timeout only ends a hung test.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition().await {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
