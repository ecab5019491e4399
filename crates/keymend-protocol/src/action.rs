//! What a node asks its driver to do.

use std::fmt;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;
use serde::Serialize;

use crate::api::{ErrorCode, RequestError, Response};
use crate::cluster::SignedChange;
use crate::encoding::hex_array;
use crate::key::PackedEntry;
use crate::message::Frame;
use crate::schedule::JobResult;
use crate::{ChangeDigest, KeyId, NodeId, RecordDigest, RequestId};

/// Identifies a connection. The driver never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Identifies a client request. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestHandle(pub u64);

/// Identifies a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// An output of [`crate::Node::poll_action`].
#[derive(Debug)]
pub enum Action {
    /// Connect to a peer, then call [`crate::Node::handle_link_opened`] or [`crate::Node::handle_dial_failed`].
    Dial {
        /// The expected peer.
        node_id: NodeId,
        /// Its `host:port`.
        address: String,
    },
    /// Send the link's queued frames briefly, then close it. The node has already forgotten it.
    Close(LinkId),
    /// End the TLS session of a dialed link, which the node has already forgotten, and start another
    /// on the same connection. Then call [`crate::Node::handle_link_opened`].
    RestartSession {
        /// The link.
        link_id: LinkId,
        /// The expected peer.
        node_id: NodeId,
    },
    /// Send a frame. [`Priority::Background`] frames must not delay the others (R9), so frames may
    /// be reordered. The protocol tolerates loss and duplication too.
    Send {
        /// The link.
        link_id: LinkId,
        /// The frame.
        frame: Frame,
    },
    /// Seal and store an entry, fsync, then call [`crate::Node::handle_write_finished`].
    ///
    /// Writes of entries take effect and finish in the order of their actions.
    PersistKey {
        /// Identifies the write.
        write_id: WriteId,
        /// The key.
        key_id: KeyId,
        /// Replaces the stored entry; `None` deletes it.
        entry: Option<PackedEntry>,
    },
    /// Append to the stored cluster state, fsync, then call [`crate::Node::handle_write_finished`].
    ///
    /// A write is durable only together with the state at the start and all earlier writes, failed
    /// ones included.
    PersistCluster {
        /// Identifies the write.
        write_id: WriteId,
        /// See [`SignedChange::compact_stored_changes`].
        changes: Vec<SignedChange>,
    },
    /// Store this for [`crate::Node::load_store_history`], in the order of these actions (R8).
    /// Nothing waits for the write.
    PersistInventoryMarker(crate::reconcile::InventoryMarker),
    /// Run a job on any thread, then call [`crate::Node::handle_completion`].
    Compute(Job),
    /// Run a job on the catalog's store, then call [`crate::Node::handle_completion`].
    AccessCatalog(crate::catalog::CatalogJob),
    /// Answer a client. Every request is answered exactly once.
    Respond {
        /// The request.
        handle: RequestHandle,
        /// The answer.
        result: Result<Response, RequestError>,
    },
    /// Append to the audit log. If [`AuditEvent::is_awaited`] holds, write and sync the event at
    /// once, and report both to [`crate::Node::handle_audit_durable`].
    Audit(AuditEvent),
    /// T4: make this event durable before the next [`Self::PersistKey`], which causes it if it succeeds.
    /// Log it only if the process ends before the [`Self::Audit`] of that outcome is durable.
    AuditAhead(AuditEvent),
    /// D3: the next outputs go ahead of this node's audit log, which is late. First copy all unsynced
    /// events to where they survive a kill (T4).
    BypassAuditLog {
        /// How many of their events are durable in fewer than 3 logs of other holders.
        unreplicated_count: u64,
    },
    /// Write a line about a slow or failed request to the operational log.
    LogRequest {
        /// The client's ID of the request.
        request_id: RequestId,
        /// The time since the client's call began.
        duration: Duration,
        /// What delayed or ended the request. It can quote a peer.
        cause: String,
    },
    /// The node is fenced (T2). Finish the pending writes and exit.
    Exit,
}

/// The scheduling class of a job or a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A signing request or a link depends on it.
    Signing,
    /// Dealing, repair, listing and precomputation.
    Background,
}

/// Computation that needs no node state.
pub struct Job {
    /// The scheduling class.
    pub priority: Priority,
    /// Whether the job must stay off the event loop even with [`Priority::Signing`] (R9).
    pub needs_worker: bool,
    pub(crate) work: Box<dyn FnOnce() -> Completion + Send>,
}

impl Job {
    /// Performs the computation.
    pub fn run(self) -> Completion {
        (self.work)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").field("priority", &self.priority).finish_non_exhaustive()
    }
}

/// The result of a [`Job`].
pub struct Completion {
    pub(crate) result: Box<JobResult>,
    /// The peer against whose limit the job counts.
    pub(crate) peer: Option<NodeId>,
}

/// An entry of the audit log. None contains a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are named after their types")]
pub enum AuditEvent {
    /// This node verified a signing request, and is about to release its part. An abort or a freeze can
    /// still prevent that. A later [`Self::Signed`] with the request supersedes this event.
    Authorized {
        #[serde(with = "hex_array")]
        client: PublicKey,
        request_id: RequestId,
        key_id: KeyId,
        #[serde(with = "hex_array")]
        item_hash: [u8; 32],
        request: Box<crate::api::RequestEvidence>,
    },
    /// This node released its part of a signature. `item_hash` covers the payload, path and tweak.
    Signed {
        #[serde(with = "hex_array")]
        client: PublicKey,
        request_id: RequestId,
        key_id: KeyId,
        version: u64,
        #[serde(with = "hex_array")]
        item_hash: [u8; 32],
        signers: Vec<NodeId>,
        /// Present on 3 of the signers, of which one is honest and one survives 2 lost disks.
        #[serde(skip_serializing_if = "Option::is_none")]
        request: Option<Box<crate::api::RequestEvidence>>,
    },
    /// This node refused a request with a final error.
    Refused {
        #[serde(with = "hex_array")]
        client: PublicKey,
        request_id: RequestId,
        key_id: Option<KeyId>,
        code: ErrorCode,
    },
    /// This node accepted an operator-signed change.
    ChangeAccepted { change: ChangeDigest, operators: Vec<String> },
    /// This node stored the settle certificate of a creation, refresh or move.
    VersionSettled { key_id: KeyId, version: u64, record: RecordDigest },
    /// This node dealt its share of `version` to the key's holders in `layout`.
    Dealt { key_id: KeyId, version: u64, layout: u32, recipients: [NodeId; 5] },
    /// This node dealt a random secret to the holders in `layout` of a new key, whose ID starts with `seed`.
    #[serde(rename = "dealt")]
    DealtCreation { seed: crate::Seed, layout: u32, recipients: [NodeId; 5] },
    /// This node dealt its share of `version` to the custodians of `recovery_set`.
    Exported {
        #[serde(with = "hex_array")]
        client: PublicKey,
        key_id: KeyId,
        version: u64,
        recovery_set: crate::RecoverySetId,
    },
    /// This node sent a repair contribution.
    Contributed { key_id: KeyId, record: RecordDigest, requester: NodeId, helpers: [NodeId; 3] },
    /// This node stored a repaired share.
    Repaired { key_id: KeyId, version: u64, record: RecordDigest },
    /// This node sent contributions to `key_count` keys of a range. `key_ids` are those of them that
    /// no earlier event of this kind has named for the requester's incarnation on this day.
    ContributedRange { requester: NodeId, key_count: usize, key_ids: Vec<KeyId> },
    /// This node stored a repaired share of each of these keys.
    RepairedRange { key_ids: Vec<KeyId> },
    /// This node erased its shares of a key that moved away or was destroyed.
    Erased { key_id: KeyId },
    /// The cell peer `node_id` announced a checkpoint of its own log.
    PeerCheckpoint { node_id: NodeId, checkpoint: Box<crate::AuditCheckpoint> },
    /// Something happened that correct nodes and hardware do not cause.
    Alarm { alarm: Alarm },
    /// `count` events of the same source as `last_event`, itself included, exceeded their budget.
    Summary { count: u64, last_event: Box<AuditEvent> },
}

/// Evidence of a faulty peer, disk or operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Alarm {
    #[error(
        "at least one of the helpers {suspects:?} sent a wrong contribution for key_id {key_id}; if only one did, and did so in every attempt, it is among {likeliest:?}"
    )]
    CommitmentCheckFailed { key_id: KeyId, suspects: [NodeId; 3], likeliest: Vec<NodeId> },
    #[error("node_id {node_id} sent an invalid message: {problem}")]
    PeerMisbehaved { node_id: NodeId, problem: String },
    #[error("a sub-share from dealers {dealers:?} is invalid: {problem}")]
    InvalidDealing { dealers: Vec<NodeId>, problem: String },
    #[error("two processes use the incarnation key of node_id {node_id}")]
    DuplicateIncarnation { node_id: NodeId },
    #[error("change {change} forks the chain of operators")]
    OperatorFork { change: ChangeDigest },
    #[error("the log has several entries at index {index}; the next commit joins them")]
    LogFork { index: u64 },
    #[error("a rotation omits change {change}, which this node applied; adopt or lift it")]
    ChangeOmitted { change: ChangeDigest },
    #[error("the share of key_id {key_id} in memory failed the commitment check")]
    ShareCorrupted { key_id: KeyId },
    #[error("version {version} of key_id {key_id} is dated more than a day ahead")]
    VersionAhead { key_id: KeyId, version: u64 },
    #[error("another process removed, replaced or modified {path}")]
    FileChanged { path: String },
    #[error("keys can be exported to the new recovery set {recovery_set} after its waiting period")]
    RecoverySetApproved { recovery_set: crate::RecoverySetId },
    #[error("the cell has started without the voters {voters:?}, so it can lack a revocation")]
    StartedWithoutVoters { voters: Vec<NodeId> },
}

/// S6: the requests whose audit events share a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize)]
pub enum AuditAccount {
    /// The signatures and exports of one client.
    Client(PublicKey),
    /// All creations, imports and refreshes, whose events name no client.
    Dealings,
}

impl fmt::Display for AuditAccount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client(key) => write!(formatter, "client {}", const_hex::encode(key.0)),
            Self::Dealings => formatter.write_str("creations and refreshes"),
        }
    }
}

impl AuditEvent {
    /// Returns the account of an event that clients can cause without a bound.
    pub fn get_account(&self) -> Option<AuditAccount> {
        match self {
            Self::Authorized { client, .. }
            | Self::Signed { client, .. }
            | Self::Exported { client, .. } => Some(AuditAccount::Client(*client)),
            Self::Dealt { .. } | Self::DealtCreation { .. } | Self::VersionSettled { .. } => {
                Some(AuditAccount::Dealings)
            }
            _ => None,
        }
    }

    /// Returns whether a signature, a part of one or an exported dealing waits for this event (T4).
    pub fn is_awaited(&self) -> bool {
        matches!(self, Self::Authorized { .. } | Self::Exported { .. })
    }

    /// Returns the event for the acceptance of `change`.
    pub fn from_change(change: &SignedChange) -> Self {
        let operators = change.list_approvers().map(|key| const_hex::encode(key.0)).collect();
        Self::ChangeAccepted { change: change.compute_digest(), operators }
    }
}
