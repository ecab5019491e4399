//! What the harness did to the nodes, and what the nodes reported.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use keymend_protocol::cluster::Placement;
use keymend_protocol::key::VersionId;
use keymend_protocol::{KeyId, NodeId};
use serde::Serialize;

use crate::scenario::{Action, RecoveryTrigger};

/// Everything that happened to the cluster during a run.
#[derive(Clone, Default)]
pub struct EventLog {
    /// Each node's events in order of time.
    pub nodes: BTreeMap<NodeId, Vec<Event>>,
    /// The faults that were executed.
    pub faults: Vec<ExecutedFault>,
    /// The layouts that faults signed, with their times.
    pub layouts: Vec<(f64, Arc<Placement>)>,
    /// The changes of clients that faults submitted.
    pub client_changes: Vec<ClientChange>,
    /// The alarms in the nodes' logs.
    pub alarms: Vec<LoggedAlarm>,
}

/// An alarm of any process of a node.
#[derive(Clone, Debug)]
pub struct LoggedAlarm {
    pub node: NodeId,
    pub line: String,
}

/// A fault that took effect on one node.
#[derive(Clone, Debug, Serialize)]
pub struct ExecutedFault {
    pub at_ms: f64,
    pub action: Action,
    pub node: NodeId,
    pub when_recovered: Option<RecoveryTrigger>,
}

/// An executed `enroll_client` or `revoke_client`.
#[derive(Clone, Debug, Serialize)]
pub struct ClientChange {
    pub at_ms: f64,
    pub action: Action,
    /// From the proposal until the last node's answer.
    pub duration_ms: f64,
}

/// An event of one node.
#[derive(Clone, Debug)]
pub struct Event {
    pub at_ms: f64,
    pub kind: EventKind,
}

/// An index into the list of [`crate::image::StoreImage`]s of a run.
pub type ImageIndex = usize;

/// The kinds of [`Event`].
#[derive(Clone, Debug)]
pub enum EventKind {
    /// The process got SIGKILL and left this store.
    Killed(ImageIndex),
    /// A process started: `restart` or `replace`.
    Started,
    Paused,
    Resumed,
    Partitioned,
    /// The node is slow or partly unreachable until it is healed.
    Degraded,
    Healed,
    /// The process was stopped until this time, for a crash-consistent copy.
    Copied {
        until_ms: f64,
    },
    /// The store of the stopped node was exchanged for this one, or erased.
    DiskChanged(Option<ImageIndex>),
    /// The node first reported `is_ready` since it started.
    ReportedReady,
    /// The node reported that it can sign with every reachable peer. A repair can repeat this.
    ReachedPeers,
    /// The node reported these keys recovered, each with its highest committed version.
    Repaired(Vec<(KeyId, VersionId)>),
    /// The status of the process that is killed next counted this many repairs beyond its list.
    UnlistedRepairs(usize),
    /// The node reported that it has recovered every key except these.
    RecoveredExcept(HashSet<KeyId>),
    /// The number of keys that the node reports as blocked changed.
    Blocked(usize),
}

impl EventLog {
    /// Appends an event of `node`.
    pub fn push_event(&mut self, node: NodeId, at_ms: f64, kind: EventKind) {
        self.nodes.entry(node).or_default().push(Event { at_ms, kind });
    }
}
