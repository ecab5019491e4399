//! The simulated cluster and its event loop.

mod audit;
mod bandwidth;
mod catalog;
mod client;
mod disk;
mod fault;
mod generation;
mod governance;
mod machine;
mod network;
mod observation;
mod operator;
mod queue;
mod submitter;
mod transfer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{ClusterState, Holders};
use keymend_protocol::key::KeyEntry;
use keymend_protocol::{
    Alarm, AuditEvent, EcdsaMode, KeyId, Limits, Node, NodeId, StallPolicy, StartQuorum,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use audit::AuditTiming;
pub(crate) use audit::ReleaseEvent;
pub use client::{Reply, create_sign_arguments};
pub use disk::Disk;
pub(crate) use governance::RotationProposal;
pub use machine::MachineId;
pub use network::{FrameFaults, FrameHook, OutboundFaults, Verdict};
pub(crate) use observation::Observation;
pub use submitter::Submitter;
pub use transfer::KeySource;

use machine::{Machine, Process};

/// The virtual time after which a waiting helper gives up.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// The shape and the timing of a [`Cluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Determines every random choice.
    pub seed: u64,
    /// The node IDs are 1 to this count.
    pub node_count: u32,
    /// Nodes are assigned to this many zones in turn.
    pub zone_count: u32,
    /// The first layout splits the nodes into this many cells of consecutive IDs.
    pub cell_count: u32,
    /// The one-way delay between two nodes, unless [`Cluster::set_link_delay`] overrides it.
    pub link_delay: Duration,
    /// The duration of each step of a write: write, fsync and acknowledgement.
    pub disk_step_time: Duration,
    /// The speed of every audit volume, unless [`Cluster::set_audit_timing`] overrides it.
    pub audit_timing: AuditTiming,
    /// The policy of every node.
    pub stall_policy: StallPolicy,
    /// The virtual CPU time of each job.
    pub job_time: Duration,
    /// The jobs that one node runs at once.
    pub worker_count: usize,
    /// As in [`keymend_protocol::NodeConfig`].
    pub max_repair_rate: Option<u32>,
    /// The limits of every node.
    pub limits: Limits,
    /// The mode of every node, unless [`Cluster::set_ecdsa_mode`] overrides it.
    pub ecdsa_mode: EcdsaMode,
    /// As in [`keymend_protocol::NodeConfig`].
    pub start_quorum: StartQuorum,
    /// Whether an earlier release created the cluster, so that changes need no header (T10).
    pub has_old_genesis: bool,
    /// Whether the bootstrap commits entry 0, so that nodes require commits (T12). See
    /// [`Cluster::set_automatic_commits`].
    pub has_log: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            node_count: 5,
            zone_count: 3,
            cell_count: 1,
            link_delay: Duration::from_micros(250),
            disk_step_time: Duration::from_micros(500),
            audit_timing: AuditTiming::default(),
            stall_policy: StallPolicy::default(),
            job_time: Duration::ZERO,
            worker_count: 2,
            max_repair_rate: None,
            limits: Limits::default(),
            ecdsa_mode: EcdsaMode::default(),
            start_quorum: StartQuorum::default(),
            has_old_genesis: false,
            has_log: false,
        }
    }
}

/// Production nodes with a simulated network, disks, workers and clocks.
///
/// Time advances only in [`Self::step`] and in the methods that wait. A method that names a
/// [`NodeId`] acts on the machine that has that node's address, and panics if there is none.
pub struct Cluster {
    pub(crate) options: ClusterOptions,
    rng: ChaCha8Rng,
    queue: queue::EventQueue,
    machines: Vec<Machine>,
    /// The machine that answers at each node's address.
    addresses: BTreeMap<NodeId, MachineId>,
    /// Every process that was ever started; `None` once it has ended.
    processes: Vec<Option<Box<Process>>>,
    ecdsa_modes: BTreeMap<NodeId, EcdsaMode>,
    network: network::Network,
    clients: client::Clients,
    operators: operator::Operators,
    release_events: Vec<ReleaseEvent>,
    signed_parts: BTreeMap<keymend_protocol::RequestId, Vec<(NodeId, Vec<NodeId>)>>,
    recording: Option<observation::Recording>,
    generations: generation::Generations,
}

impl Cluster {
    /// Bootstraps a cluster, and waits until every node is ready.
    pub fn start(options: ClusterOptions) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let mut cluster = Self {
            queue: queue::EventQueue::default(),
            machines: Vec::new(),
            addresses: BTreeMap::new(),
            processes: Vec::new(),
            ecdsa_modes: BTreeMap::new(),
            network: network::Network::default(),
            clients: client::Clients::new(&mut rng),
            operators: operator::Operators::new(&mut rng, options.has_old_genesis),
            release_events: Vec::new(),
            signed_parts: BTreeMap::new(),
            recording: None,
            generations: generation::Generations::default(),
            options,
            rng,
        };
        cluster.bootstrap();
        cluster.wait_until_ready();
        cluster
    }

    /// Starts one cell of `node_count` nodes with the default options.
    pub fn with_node_count(node_count: u32) -> Self {
        Self::start(ClusterOptions { node_count, ..ClusterOptions::default() })
    }

    /// Sets the mode of the processes of `node_id` that start from now on.
    pub fn set_ecdsa_mode(&mut self, node_id: NodeId, mode: EcdsaMode) {
        self.ecdsa_modes.insert(node_id, mode);
    }

    /// Returns the virtual time since the bootstrap.
    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    /// Handles the next event, if one is due by `deadline`. Otherwise advances to `deadline`.
    pub fn step(&mut self, deadline: Duration) -> bool {
        let Some((process_id, event)) = self.queue.pop_until(deadline) else { return false };
        self.handle_event(process_id, event);
        true
    }

    /// Runs for `duration` of virtual time.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while self.step(deadline) {}
    }

    /// Runs until `condition` holds, checked after every event. Returns false after `timeout`.
    #[must_use]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.get_time() + timeout;
        while !condition(self) {
            if !self.step(deadline) {
                return condition(self);
            }
        }
        true
    }

    /// Like [`Self::run_until`], but panics with `description` after 120 s of virtual time.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl FnMut(&Self) -> bool) {
        let is_reached = self.run_until(WAIT_TIMEOUT, condition);
        assert!(is_reached, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
    }

    /// Waits until every running node reports `is_ready` and can sign with its running cell peers.
    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        let deadline = self.get_time() + WAIT_TIMEOUT;
        loop {
            self.run_for(Duration::from_millis(20));
            let running = self.list_running_nodes();
            let mut statuses = running.iter().map(|node_id| self.get_node(*node_id).get_status());
            let Some(status) = statuses.find(|status| {
                !status.is_ready
                    || status
                        .peers
                        .iter()
                        .any(|peer| !peer.can_sign && running.contains(&peer.node_id))
            }) else {
                return;
            };
            assert!(self.get_time() < deadline, "a node is not ready: {status:#?}");
        }
    }

    /// Returns the ID of every node that was ever added.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.addresses.keys().copied().collect()
    }

    /// Returns the nodes whose process exists and is not paused.
    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        self.addresses.keys().copied().filter(|node_id| self.is_running(*node_id)).collect()
    }

    /// Returns whether the process of `node_id` exists and is not paused.
    pub fn is_running(&self, node_id: NodeId) -> bool {
        self.find_process(self.get_machine_id(node_id)).is_some_and(|process| !process.is_paused)
    }

    /// Returns the state machine of `node_id`, if its process exists.
    pub fn find_node(&self, node_id: NodeId) -> Option<&Node> {
        self.find_machine_node(self.get_machine_id(node_id))
    }

    /// Returns the state machine of `node_id`, whose process must exist.
    #[track_caller]
    pub fn get_node(&self, node_id: NodeId) -> &Node {
        self.find_node(node_id).unwrap_or_else(|| panic!("node_id {node_id} has no process"))
    }

    /// Calls `operation` on the state machine of `node_id`, and executes the resulting actions.
    #[track_caller]
    pub fn with_node<T>(&mut self, node_id: NodeId, operation: impl FnOnce(&mut Node) -> T) -> T {
        let process_id = self.get_machine(node_id).process_id;
        process_id
            .and_then(|process_id| self.drive_process(process_id, operation))
            .unwrap_or_else(|| panic!("node_id {node_id} has no process"))
    }

    /// Returns the operators' cluster state, which contains every change that they have signed.
    pub fn get_cluster_state(&self) -> &ClusterState {
        &self.operators.state
    }

    /// Returns the holders of `key_id` in the newest layout, by share index.
    pub fn get_holders(&self, key_id: KeyId) -> Holders {
        let placement = self.operators.state.get_newest_layout();
        placement.expect("the bootstrap signs a layout").select_holders(key_id.get_seed())
    }

    /// Returns the private key of the incarnation on the disk of `node_id`.
    pub fn get_incarnation_key(&self, node_id: NodeId) -> &SigningKey {
        &self.get_disk(node_id).identity
    }

    /// Returns the durable content of the disk of `node_id`.
    pub fn get_disk(&self, node_id: NodeId) -> &Disk {
        &self.get_machine(node_id).disk
    }

    /// Returns the durable entry of `key_id` on the disk of `node_id`, unless it has only an erasure certificate.
    pub fn get_stored_entry(&self, node_id: NodeId, key_id: KeyId) -> Option<&Arc<KeyEntry>> {
        self.get_disk(node_id).entries.get(&key_id).filter(|entry| !entry.is_empty())
    }

    /// Returns the audit log of the machine of `node_id`, across its restarts.
    pub fn get_audit_events(&self, node_id: NodeId) -> &[AuditEvent] {
        &self.get_machine(node_id).audit_events
    }

    /// Returns the alarms in the audit log of `node_id`.
    pub fn list_alarms(&self, node_id: NodeId) -> Vec<&Alarm> {
        let events = self.get_audit_events(node_id).iter();
        events
            .filter_map(|event| match event {
                AuditEvent::Alarm { alarm } => Some(alarm),
                _ => None,
            })
            .collect()
    }

    /// Returns the cluster's generator, so that a test's own choices also derive from the seed.
    pub fn get_rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.rng
    }
}
