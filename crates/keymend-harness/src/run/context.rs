//! The state that the tasks of a run share.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::SignedChange;
use keymend_testbed::LocalCluster;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::watch;

use super::affinity::CoreAssignment;
use super::power_loss::DurableStates;
use super::runtime_directory::RuntimeDirectories;
use crate::check::{Rule, Violations};
use crate::clock::Clock;
use crate::events::{ClientChange, Event, EventKind, EventLog, ExecutedFault, ImageIndex};
use crate::history::Key;
use crate::image::StoreImage;
use crate::load::get_client_options;
use crate::proxy::Proxy;
use crate::scenario::{Fault, Scenario};

const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The cluster of a run, and what has happened to it.
pub struct RunContext {
    pub cluster: LocalCluster,
    pub clock: Clock,
    /// Inspects the nodes. It shares no connection and no knowledge with the client of the load.
    pub client: Client,
    pub(super) proxy: Proxy,
    pub(super) seed: u64,
    pub(super) max_repair_rate: Option<u32>,
    /// The number of initial keys that each node holds.
    pub(super) initial_share_counts: HashMap<NodeId, usize>,
    /// The reported fraction of each node's first recovery, once that has started.
    pub(super) progress: watch::Sender<HashMap<NodeId, f64>>,
    /// Receives the copies of data directories.
    pub(super) image_directory: PathBuf,
    pub(super) durable_states: DurableStates,
    pub(super) runtime_directories: RuntimeDirectories,
    cores: CoreAssignment,
    suspensions: Mutex<HashMap<NodeId, Arc<Mutex<BTreeSet<Suspension>>>>>,
    conditions: Mutex<BTreeMap<NodeId, Condition>>,
    events: Mutex<EventLog>,
    copies: Mutex<Vec<DirectoryCopy>>,
    violations: Mutex<Violations>,
}

/// The faults that are in force on a node.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Condition {
    pub is_stopped: bool,
    pub is_paused: bool,
    pub is_partitioned: bool,
}

/// A reason to keep a node's process stopped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspension {
    Pause,
    Snapshot,
    Throttle,
}

/// A copy of a data directory. It is decoded only after the load.
#[derive(Clone)]
pub struct DirectoryCopy {
    pub node: NodeId,
    pub taken_ms: f64,
    pub path: PathBuf,
}

impl RunContext {
    pub(super) fn new(
        scenario: &Scenario,
        cluster: LocalCluster,
        proxy: Proxy,
        keys: &[Key],
        image_directory: PathBuf,
        durable_states: DurableStates,
        runtime_directories: RuntimeDirectories,
    ) -> Result<Self> {
        let mut initial_share_counts = HashMap::new();
        for node in keys.iter().flat_map(|key| key.holders) {
            *initial_share_counts.entry(node).or_default() += 1;
        }
        std::fs::create_dir_all(&image_directory)?;
        Ok(Self {
            client: cluster.create_client(get_client_options()).with_timeout(INSPECTION_TIMEOUT),
            cluster,
            clock: Clock { start: Instant::now() },
            proxy,
            seed: scenario.seed,
            max_repair_rate: scenario.cluster.max_repair_rate,
            initial_share_counts,
            progress: watch::Sender::default(),
            image_directory,
            durable_states,
            runtime_directories,
            cores: CoreAssignment::default(),
            suspensions: Mutex::default(),
            conditions: Mutex::default(),
            events: Mutex::default(),
            copies: Mutex::default(),
            violations: Mutex::default(),
        })
    }

    pub(super) fn start_clock(self, clock: Clock) -> Self {
        Self { clock, ..self }
    }

    /// Confines the running nodes to `cores`, and those that [`Self::pin_node`] names later.
    pub(super) fn assign_cores(self, cores: CoreAssignment) -> Result<Self> {
        let context = Self { cores, ..self };
        context.cluster.get_node_ids().into_iter().try_for_each(|node| context.pin_node(node))?;
        Ok(context)
    }

    /// Confines the process of `node` to its cores, if it is running.
    pub(super) fn pin_node(&self, node: NodeId) -> Result<()> {
        self.cluster.get_pid(node).map_or(Ok(()), |pid| self.cores.pin_process(node, pid))
    }

    /// Adds or removes `reason`. The process of `node` runs while it has none. Fails if it is down.
    pub(super) fn set_suspended(
        &self,
        node: NodeId,
        reason: Suspension,
        is_suspended: bool,
    ) -> Result<()> {
        let reasons = self.suspensions.lock().entry(node).or_default().clone();
        let mut reasons = reasons.lock();
        if is_suspended {
            reasons.insert(reason);
        } else {
            reasons.remove(&reason);
        }
        Ok(if reasons.is_empty() {
            self.cluster.resume_node(node)
        } else {
            self.cluster.pause_node(node)
        }?)
    }

    /// Returns the faults that are in force on `node`.
    pub fn get_condition(&self, node: NodeId) -> Condition {
        self.conditions.lock().get(&node).copied().unwrap_or_default()
    }

    /// Returns whether `node` is neither stopped, paused nor partitioned.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.get_condition(node) == Condition::default()
    }

    /// Returns the nodes that are neither stopped, paused nor partitioned.
    pub fn list_running_nodes(&self) -> Vec<NodeId> {
        self.cluster.get_node_ids().into_iter().filter(|node| self.is_running(*node)).collect()
    }

    /// Returns how many nodes other than `node` are not running, or not ready since a change of disk.
    pub(super) fn count_other_impaired_nodes(&self, node: NodeId) -> usize {
        let is_recovering = |events: &[Event]| {
            let recent = events.iter().rev().map(|event| &event.kind);
            (recent.take_while(|kind| !matches!(kind, EventKind::ReportedReady)))
                .any(|kind| matches!(kind, EventKind::DiskChanged(_)))
        };
        let is_impaired = |(other, events): &(&NodeId, &Vec<Event>)| {
            **other != node && (!self.is_running(**other) || is_recovering(events))
        };
        self.events.lock().nodes.iter().filter(is_impaired).count()
    }

    /// Returns the copies of data directories, by [`ImageIndex`].
    pub fn list_copies(&self) -> Vec<DirectoryCopy> {
        self.copies.lock().clone()
    }

    /// Gives the inspecting client every change that the operators have signed.
    pub fn update_client(&self) {
        let changes: Vec<SignedChange> = self.cluster.get_cluster_state().list_portable_changes();
        self.client.merge_changes(&changes);
    }

    pub(super) fn update_condition(&self, node: NodeId, update: impl FnOnce(&mut Condition)) {
        update(self.conditions.lock().entry(node).or_default());
    }

    pub(super) fn record_event(&self, node: NodeId, kind: EventKind) {
        self.record_event_at(node, self.clock.read_ms(), kind);
    }

    pub(super) fn record_event_at(&self, node: NodeId, at_ms: f64, kind: EventKind) {
        self.events.lock().push_event(node, at_ms, kind);
    }

    pub(super) fn record_fault(&self, node: NodeId, fault: &Fault) {
        let executed = ExecutedFault {
            at_ms: self.clock.read_ms(),
            action: fault.action,
            node,
            when_recovered: fault.when_recovered,
        };
        self.events.lock().faults.push(executed);
    }

    pub(super) fn record_client_change(&self, change: ClientChange) {
        self.events.lock().client_changes.push(change);
    }

    /// Records the layouts that have been signed since the last call.
    pub(super) fn record_layouts(&self, at_ms: f64) {
        let state = self.cluster.get_cluster_state();
        let layouts = &mut self.events.lock().layouts;
        for layout in state.get_active_layouts().filter(|layout| layout.get_id().number > 1) {
            if layouts.iter().all(|(_, known)| known.get_id() != layout.get_id()) {
                layouts.push((at_ms, layout.clone()));
            }
        }
    }

    pub(super) fn record_copy(&self, copy: DirectoryCopy) -> ImageIndex {
        let mut copies = self.copies.lock();
        copies.push(copy);
        copies.len() - 1
    }

    pub(super) fn record_violation(&self, rule: Rule, message: impl Display) {
        self.violations.lock().add_violation(rule, message);
    }

    /// Records a violation if the process of `node` has exited without a fault.
    pub(super) fn report_exit(&self, node: NodeId) {
        if let Some(status) =
            self.cluster.get_exit_status(node).filter(|_| !self.get_condition(node).is_stopped)
        {
            self.record_violation(
                Rule::NodeExited,
                format_args!("node {node} ended with {status}; see logs/node-{node}.log"),
            );
            self.update_condition(node, |condition| condition.is_stopped = true);
        }
    }

    pub(super) fn report_exited_nodes(&self) {
        self.cluster.get_node_ids().into_iter().for_each(|node| self.report_exit(node));
    }

    pub(super) fn copy_events(&self) -> EventLog {
        self.events.lock().clone()
    }

    pub(super) fn take_violations(&self) -> Violations {
        std::mem::take(&mut self.violations.lock())
    }

    pub(super) fn read_fault_images(&self) -> Result<Vec<StoreImage>> {
        let read_image = |copy: &DirectoryCopy| {
            let sealing_key = self.cluster.get_node_files(copy.node)?.read_sealing_key()?;
            StoreImage::read_directory(&copy.path, &sealing_key, copy.taken_ms)
        };
        self.list_copies().par_iter().map(read_image).collect()
    }
}
