//! A cluster of node processes on one machine.

mod network;
mod node;
mod options;
mod process;
mod submitter;

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_api::ClusterFile;
use keymend_client::{Client, ClientOptions, SubmitReport};
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{ClusterState, NodeRecord, Record, SignedChange};
pub use network::Listener;
pub use options::{AdvertiseHook, ClusterOptions, EnvironmentHook};
use parking_lot::Mutex;
pub use process::ProcessUsage;
use rustix::process::Signal;

use self::network::Network;
use self::node::LocalNode;
use self::submitter::Submitter;
use crate::error::IoContext;
use crate::{CLUSTER_FILE_NAME, NodeFiles, NodeSettings, Operators, TestbedError};

const NETWORK_FILE_NAME: &str = "network.json";
/// The nodes that are initialized, started or polled at once.
const CONCURRENCY: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One `keymend node run` process per node, with the operators and a client.
///
/// Operations on different nodes can run concurrently. Dropping the cluster kills the nodes unless
/// it is detached, and leaves the directory to the caller.
pub struct LocalCluster {
    options: ClusterOptions,
    network: Network,
    operators: Arc<Mutex<Operators>>,
    nodes: Mutex<BTreeMap<NodeId, Arc<LocalNode>>>,
    /// Submits changes and polls status. Load uses separate connections.
    client: Client,
    commit_lock: Arc<tokio::sync::Mutex<()>>,
}

impl LocalCluster {
    /// Bootstraps a cluster in an empty or absent directory, and starts its nodes without waiting.
    pub async fn start(options: ClusterOptions) -> Result<Self, TestbedError> {
        let directory = &options.directory;
        if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(TestbedError::DirectoryNotEmpty(directory.clone()));
        }
        let network = Network::allocate()
            .map_err(|source| TestbedError::Address { node_id: NodeId(1), source })?;
        let cluster = Self::new(options, network, Operators::generate());
        let nodes = cluster.describe_new_nodes(cluster.options.node_count)?;
        cluster.get_cluster_state().propose_layout(&nodes, &[])?;
        for directory in [&cluster.options.directory, &cluster.options.get_log_directory()] {
            fs::create_dir_all(directory).add_context("create", directory)?;
        }
        let path = cluster.options.directory.join(NETWORK_FILE_NAME);
        let content = serde_json::to_vec(&network).expect("a network has only string keys");
        fs::write(&path, content).add_context("write", &path)?;
        cluster.operators.lock().save(&cluster.options.directory)?;
        cluster.admit_nodes(nodes).await?;
        Ok(cluster)
    }

    /// Takes control of the detached cluster in `options.directory`.
    pub fn attach(options: ClusterOptions) -> Result<Self, TestbedError> {
        let path = options.directory.join(NETWORK_FILE_NAME);
        let content = fs::read(&path).add_context("read", &path)?;
        let network = serde_json::from_slice(&content).add_context("parse", &path)?;
        let operators = Operators::load(&options.directory)?;
        Ok(Self::new(options, network, operators))
    }

    fn new(options: ClusterOptions, network: Network, operators: Operators) -> Self {
        let node_ids = operators.get_state().get_nodes().keys();
        let nodes =
            node_ids.map(|node_id| (*node_id, Arc::new(LocalNode::open(*node_id, &options))));
        Self {
            nodes: Mutex::new(nodes.collect()),
            client: Client::new(operators.get_state().clone(), None, ClientOptions::default()),
            operators: Arc::new(Mutex::new(operators)),
            commit_lock: Arc::default(),
            options,
            network,
        }
    }

    /// Waits until each of `node_ids` is ready and can sign with all its responsive peers. Fails at
    /// once if one has exited.
    pub async fn wait_until_ready(
        &self,
        node_ids: &[NodeId],
        timeout: Duration,
    ) -> Result<(), TestbedError> {
        let deadline = Instant::now() + timeout;
        let wait_for_node = async |node_id: NodeId| loop {
            let detail = match self.client.get_node_status(node_id).await {
                Ok(status) if status.is_ready_with_all_peers() => return Ok(()),
                Ok(status) => format!("state {:?}, {:?}", status.state, status.recovery),
                Err(error) => error.to_string(),
            };
            self.check_running(node_id)?;
            if Instant::now() > deadline {
                return Err(TestbedError::NotReady { node_id, timeout, detail });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let waits: Vec<_> = node_ids.iter().map(|node_id| wait_for_node(*node_id)).collect();
        stream::iter(waits).buffer_unordered(CONCURRENCY).try_collect().await
    }

    /// Waits until the node has exited, and returns an error with the end of its log.
    pub async fn wait_for_exit(&self, node_id: NodeId) -> TestbedError {
        loop {
            if let Err(error) = self.check_running(node_id) {
                return error;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends SIGKILL to the node, if it is running, and waits for its exit.
    pub async fn kill_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        let node = self.get_node(node_id)?;
        run_blocking(move || node.kill()).await;
        Ok(())
    }

    /// Kills the node and erases its data directory.
    pub async fn destroy_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        self.kill_node(node_id).await?;
        let files = self.get_node_files(node_id)?;
        run_blocking(move || files.erase_data_directory()).await
    }

    /// Starts a stopped node on its data directory.
    pub async fn restart_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        let node = self.get_node(node_id)?;
        run_blocking(move || node.start()).await
    }

    /// Starts a blank node in place of `node_id`, after destroying what remains of the old one.
    ///
    /// As in the runbook, the operators approve its new key after it has started. The approval is
    /// committed, and submitted to the node and its cell peers, in the background.
    pub async fn replace_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        self.replace_node_with(node_id, false).await
    }

    /// Like [`Self::replace_node`]. With `accepts_key_loss`, the approval has the option of T8.
    pub async fn replace_node_with(
        &self,
        node_id: NodeId,
        accepts_key_loss: bool,
    ) -> Result<(), TestbedError> {
        self.destroy_node(node_id).await?;
        self.merge_cluster_file()?;
        let node = self.get_node(node_id)?;
        let public_key = run_blocking({
            let node = node.clone();
            move || node.initialize()
        });
        let public_key = public_key.await?;
        self.start_nodes(vec![node]).await?;
        let change = self.sign_change(move |operators| {
            if accepts_key_loss {
                operators.approve_with_key_loss(node_id, public_key)
            } else {
                operators.approve_incarnations(&[(node_id, public_key)])
            }
        });
        let (submitter, change) = (self.create_submitter(), change.await?);
        tokio::spawn(submitter.deliver_replacement(node_id, change));
        Ok(())
    }

    /// Sends SIGSTOP to the node. Its connections stay open.
    pub fn pause_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        self.get_node(node_id)?.send_signal(Signal::STOP)
    }

    /// Sends SIGCONT to the node.
    pub fn resume_node(&self, node_id: NodeId) -> Result<(), TestbedError> {
        self.get_node(node_id)?.send_signal(Signal::CONT)
    }

    /// Starts `count` new nodes and submits a layout that contains them. Calls must not overlap.
    pub async fn add_nodes(&self, count: u32) -> Result<Vec<NodeId>, TestbedError> {
        let nodes = self.describe_new_nodes(count)?;
        let node_ids = nodes.iter().map(|node| node.node_id).collect();
        let change = self.admit_nodes(nodes).await?;
        self.submit_change(change).await?;
        Ok(node_ids)
    }

    /// Approves `records` as one change, and submits it to no node.
    pub async fn sign_records(&self, records: Vec<Record>) -> Result<SignedChange, TestbedError> {
        self.sign_change(|operators| operators.sign_records(records)).await
    }

    /// Approves `records` as one change, and passes that to [`Self::submit_change`].
    pub async fn submit_records(&self, records: Vec<Record>) -> Result<SubmitReport, TestbedError> {
        self.submit_change(self.sign_records(records).await?).await
    }

    /// Commits `change` without any check, and sends it to every node. A restriction is sent first.
    /// Without a quorum of nodes, it is forced.
    pub async fn submit_change(&self, change: SignedChange) -> Result<SubmitReport, TestbedError> {
        self.create_submitter().submit_change(change).await
    }

    /// T12: gives the node the present cluster file, from which it takes uncommitted changes.
    pub fn copy_cluster_file(&self, node_id: NodeId) -> Result<(), TestbedError> {
        self.create_submitter().copy_cluster_file(node_id)
    }

    /// Kills every node and waits for their exits.
    pub fn kill_all_nodes(&self) {
        let nodes = self.nodes.lock();
        // Signalling all nodes first lets them exit in parallel.
        nodes.values().for_each(|node| drop(node.send_signal(Signal::KILL)));
        nodes.values().for_each(|node| node.kill());
    }

    /// Returns the IDs of all nodes, running or not.
    pub fn get_node_ids(&self) -> Vec<NodeId> {
        self.nodes.lock().keys().copied().collect()
    }

    /// Returns the process ID of the node, if it is running.
    pub fn get_pid(&self, node_id: NodeId) -> Option<u32> {
        self.get_node(node_id).ok()?.get_pid()
    }

    /// Returns the exit status of the node, if it exited without being killed through this cluster.
    pub fn get_exit_status(&self, node_id: NodeId) -> Option<ExitStatus> {
        self.get_node(node_id).ok()?.get_exit_status()
    }

    /// Returns the usage of all processes of the node, killed ones included.
    pub fn get_usage(&self, node_id: NodeId) -> ProcessUsage {
        self.get_node(node_id).map(|node| node.read_usage()).unwrap_or_default()
    }

    /// Returns the paths of the node's files.
    pub fn get_node_files(&self, node_id: NodeId) -> Result<NodeFiles, TestbedError> {
        Ok(self.get_node(node_id)?.files.clone())
    }

    /// Returns the address that the node binds for `listener`.
    pub fn get_listen_address(
        &self,
        node_id: NodeId,
        listener: Listener,
    ) -> Result<SocketAddr, TestbedError> {
        self.network
            .get_address(node_id, listener)
            .map_err(|source| TestbedError::Address { node_id, source })
    }

    /// Returns the state that results from all changes signed so far.
    pub fn get_cluster_state(&self) -> ClusterState {
        self.operators.lock().get_state().clone()
    }

    /// Returns all changes signed so far.
    pub fn get_cluster_file(&self) -> ClusterFile {
        self.operators.lock().get_cluster_file()
    }

    /// Returns the key of the client that has every permission.
    pub fn get_client_key(&self) -> SigningKey {
        self.operators.lock().get_client_key().clone()
    }

    /// Returns a client that has every permission and connections of its own.
    pub fn create_client(&self, options: ClientOptions) -> Client {
        Client::new(self.get_cluster_state(), Some(self.get_client_key()), options)
    }

    /// Merges what the command line has added to the cluster file.
    pub fn merge_cluster_file(&self) -> Result<(), TestbedError> {
        let mut operators = self.operators.lock();
        let file = ClusterFile::load(self.options.directory.join(CLUSTER_FILE_NAME))?;
        let changes = [file.changes, file.log].concat();
        operators.merge_changes(&changes);
        self.client.merge_changes(&changes);
        Ok(())
    }

    fn create_submitter(&self) -> Submitter {
        Submitter {
            client: self.client.clone(),
            operators: self.operators.clone(),
            nodes: self.nodes.lock().clone(),
            directory: self.options.directory.clone(),
            commit_lock: self.commit_lock.clone(),
        }
    }

    fn get_node(&self, node_id: NodeId) -> Result<Arc<LocalNode>, TestbedError> {
        self.nodes.lock().get(&node_id).cloned().ok_or(TestbedError::UnknownNode(node_id))
    }

    fn check_running(&self, node_id: NodeId) -> Result<(), TestbedError> {
        let node = self.get_node(node_id)?;
        node.get_pid()
            .map(drop)
            .ok_or_else(|| TestbedError::Exited { node_id, output: node.read_log_tail() })
    }

    /// Returns the records of `count` nodes with the next node IDs.
    fn describe_new_nodes(&self, count: u32) -> Result<Vec<NodeRecord>, TestbedError> {
        let advertise_address = |node_id, listener| {
            let address = self.get_listen_address(node_id, listener)?;
            let advertised = self
                .options
                .advertise
                .as_ref()
                .map_or(Ok(address), |hook| hook(node_id, listener, address));
            advertised.map_err(|source| TestbedError::Address { node_id, source })
        };
        let describe_node = |node_id| {
            Ok(NodeRecord {
                node_id,
                sequence: 1,
                removed: false,
                zone: self.options.get_zone(node_id),
                peer_address: advertise_address(node_id, Listener::Peer)?.to_string(),
                api_address: advertise_address(node_id, Listener::Api)?.to_string(),
            })
        };
        let first_id = self.get_node_ids().last().map_or(1, |node_id| node_id.0 + 1);
        (first_id..).take(count as usize).map(NodeId).map(describe_node).collect()
    }

    /// Initializes, approves and starts the nodes of `records`.
    async fn admit_nodes(&self, records: Vec<NodeRecord>) -> Result<SignedChange, TestbedError> {
        let (mut nodes, mut initializations) = (Vec::new(), Vec::new());
        for NodeRecord { node_id, .. } in &records {
            let settings = NodeSettings {
                node_id: *node_id,
                peer_listen: self.get_listen_address(*node_id, Listener::Peer)?,
                api_listen: self.get_listen_address(*node_id, Listener::Api)?,
                metrics_listen: Some(self.get_listen_address(*node_id, Listener::Metrics)?),
                max_repair_rate: self.options.max_repair_rate,
                worker_threads: self.options.worker_threads,
                overrides: self.options.node_settings.clone(),
            };
            let node = Arc::new(LocalNode::open(*node_id, &self.options));
            nodes.push(node.clone());
            let cluster_file = self.options.directory.join(CLUSTER_FILE_NAME);
            initializations.push(run_blocking(move || {
                node.files.write_config(&settings)?;
                node.files.link_cluster_file(&cluster_file)?;
                Ok::<_, TestbedError>((node.node_id, node.initialize()?))
            }));
        }
        let public_keys: Vec<_> =
            stream::iter(initializations).buffered(CONCURRENCY).try_collect().await?;
        let change =
            self.sign_change(move |operators| operators.admit_nodes(records, &public_keys)).await?;
        self.nodes.lock().extend(nodes.iter().map(|node| (node.node_id, node.clone())));
        self.start_nodes(nodes).await?;
        Ok(change)
    }

    /// Starts `nodes` with the present cluster file.
    async fn start_nodes(&self, nodes: Vec<Arc<LocalNode>>) -> Result<(), TestbedError> {
        let cluster_file = self.options.directory.join(CLUSTER_FILE_NAME);
        let operators = self.operators.clone();
        run_blocking(move || {
            nodes.iter().try_for_each(|node| {
                // The lock keeps the file from being replaced while it is linked.
                let operators = operators.lock();
                node.files.link_cluster_file(&cluster_file)?;
                drop(operators);
                node.start()
            })
        })
        .await
    }

    /// Signs a change with `sign`, and adds it to the cluster file.
    async fn sign_change(
        &self,
        sign: impl FnOnce(&mut Operators) -> Result<SignedChange, TestbedError> + Send + 'static,
    ) -> Result<SignedChange, TestbedError> {
        let (operators, directory) = (self.operators.clone(), self.options.directory.clone());
        let change = run_blocking(move || {
            let mut operators = operators.lock();
            let change = sign(&mut operators)?;
            operators.save(&directory).map(|()| change)
        });
        let change = change.await?;
        self.client.merge_changes(std::slice::from_ref(&change));
        Ok(change)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if !self.options.is_detached {
            self.kill_all_nodes();
        }
    }
}

async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function).await.expect("process and file operations do not panic")
}
