//! What a node reports about itself.

use std::collections::BTreeSet;

use std::fmt;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, Scheme};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Wait;
use crate::cluster::Holders;
use crate::key::{CertifiedRecord, Stage, VersionId};
use crate::{BootId, ChangeDigest, ClusterId, KeyId, NodeId, RecordDigest, StateDigest, Version};

/// The SDKs add this to the expiry of each request, so a node whose clock is within it accepts them.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(30);

/// A node's status. It names no key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The node.
    pub node_id: NodeId,
    /// The node's release (C2). Releases before 0.2.0-alpha.1 report none.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub version: Option<Version>,
    /// The release that the node's cluster state needs, if that is newer than `version` (C1).
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub required_version: Option<Version>,
    /// The node's incarnation number, once it is approved.
    pub incarnation: Option<u64>,
    /// Whether the node serves requests.
    pub state: NodeState,
    /// Whether the node serves requests, has started with its settled shares, is not stopping and
    /// has no fault that prevents signing. Its peers' faults do not affect this.
    pub is_ready: bool,
    /// Whether the node has received a stop signal. It still serves, but counts as no key's holder.
    #[serde(default)]
    pub is_stopping: bool,
    /// Whether the node's host has marked it for a stop, so that `cluster can-stop` counts it as stopped.
    #[serde(default)]
    pub is_stop_planned: bool,
    /// Whether the node refuses creations and refreshes, because they have used their audit quota.
    #[serde(default)]
    pub is_dealing_quota_exhausted: bool,
    /// The clients that the node refuses because of their audit quota. Creations and refreshes count as one.
    #[serde(default)]
    pub exhausted_quota_count: usize,
    /// What the node has found wrong with itself (D3). It recovers from each fault by itself.
    #[serde(default)]
    pub faults: BTreeSet<NodeFault>,
    /// How far the node's clock is ahead of the median of its cell peers' clocks, in milliseconds.
    #[serde(default)]
    pub clock_offset_ms: i64,
    /// What the node waits for, while its state is `merging`.
    #[serde(default)]
    pub startup: Option<StartupStatus>,
    /// The digest of the cluster state that the node has stored durably.
    pub stored_state_digest: StateDigest,
    /// The newest entries of the node's log: none before entry 0, and several after a fork (T11).
    #[serde(default)]
    pub log_heads: Vec<ChangeDigest>,
    /// The entry that the node has locked, and that is not in its log yet (T11).
    #[serde(default)]
    pub locked_entry: Option<ChangeDigest>,
    /// The node's keys.
    pub keys: KeyCounts,
    /// The progress of repair since the node started.
    pub recovery: RecoveryStatus,
    /// The node's cell peers in all active layouts.
    pub peers: Vec<PeerStatus>,
    /// Unfinished signing, dealing, settling, forwarding and repair sessions.
    pub open_session_count: usize,
    /// What the unfinished requests and keys wait for.
    #[serde(default)]
    pub waits: Vec<Wait>,
    /// Alarms raised since the node started.
    pub alarm_count: u64,
    /// The whole days until the audit log fills its volume at its recent growth, at most 9,999.
    #[serde(default)]
    pub audit_remaining_days: Option<u32>,
    /// The damaged records, blocks and files that the store has not erased (D1).
    #[serde(default)]
    pub retained_damage: usize,
    /// Whether this replacement has learned and repaired all its keys (R8).
    #[serde(default)]
    pub has_complete_inventory: bool,
    /// Whether this incarnation counts as a replacement, because its share file was lost or outdated (R8).
    #[serde(default)]
    pub has_lost_store: bool,
    /// Milliseconds since the latest alarm.
    #[serde(default)]
    pub alarm_age_ms: Option<u64>,
    /// The `kind` of the latest alarm, as in the audit log.
    #[serde(default)]
    pub alarm_kind: Option<String>,
    /// The changes that the node applied and a rotation omitted, until the operators adopt or lift
    /// them (T6).
    #[serde(default)]
    pub omitted_changes: Vec<ChangeDigest>,
    /// The freezes in force on this node (T9).
    #[serde(default)]
    pub freeze_count: usize,
    /// The time until the first client's last key expires, if any does.
    #[serde(default)]
    pub client_remaining_ms: Option<u64>,
}

impl NodeStatus {
    /// Returns whether the node's store has seen every dealing of its keys.
    pub fn has_original_store(&self) -> bool {
        self.incarnation == Some(1) && !self.has_lost_store
    }

    /// R10: returns whether the node and its responsive peers are at most half of its cell.
    ///
    /// Each side of a partition counts the same keys, and at most one side is no minority.
    pub fn is_in_minority(&self) -> bool {
        let responsive_count = self.peers.iter().filter(|peer| peer.is_responsive).count();
        2 * responsive_count < self.peers.len()
    }

    /// Returns whether the node knows every key that it holds together with one of `peers`.
    pub fn knows_keys_of(&self, peers: &BTreeSet<NodeId>) -> bool {
        let Self { incarnation, recovery, .. } = self;
        self.has_original_store()
            || self.has_complete_inventory
            || (incarnation.is_some()
                && !recovery.unheard_peers.iter().any(|peer| peers.contains(peer)))
    }

    /// Returns whether the node says of itself that it can take part in a creation.
    pub fn can_deal(&self) -> bool {
        let is_tolerated = |fault: &NodeFault| {
            *fault == NodeFault::WrongClock
                && u128::from(self.clock_offset_ms.unsigned_abs()) <= MAX_CLOCK_SKEW.as_millis()
        };
        self.state == NodeState::Serving
            && !self.is_dealing_quota_exhausted
            && self.faults.iter().all(is_tolerated)
    }

    /// Returns whether the node says of itself that it can go on signing with the shares that it has.
    pub fn can_sign(&self) -> bool {
        self.state == NodeState::Serving
            && !self.is_stopping
            && !self.faults.iter().any(|fault| fault.prevents_signing())
    }

    /// Returns whether the node is ready, has no fault, and can sign in every scheme with every
    /// responsive peer.
    pub fn is_ready_with_all_peers(&self) -> bool {
        self.is_ready
            && self.faults.is_empty()
            && self.recovery.is_complete
            && self.peers.iter().all(|peer| peer.can_sign || !peer.is_responsive)
    }

    /// Returns why the node is not ready, or else its faults. Returns `None` if it is ready without any.
    pub fn describe_problems(&self) -> Option<String> {
        let faults = Vec::from_iter(self.faults.iter().map(NodeFault::to_string));
        match self.describe_unreadiness() {
            Some(reason) => Some(format!("not ready: {reason}")),
            None => (!faults.is_empty()).then(|| format!("signs, but {}", faults.join(", and "))),
        }
    }

    /// Returns why the node is not ready, or `None` if it is ready.
    pub fn describe_unreadiness(&self) -> Option<String> {
        let RecoveryStatus { is_complete, pending, blocked, unheard_peers, .. } = &self.recovery;
        let phase = match self.state {
            _ if self.is_ready => return None,
            _ if self.is_stopping => Some("the node is stopping".into()),
            NodeState::AwaitingApproval => Some("state is awaiting_approval".into()),
            NodeState::Merging => {
                Some(self.startup.as_ref().map_or("state is merging".into(), |startup| {
                    format!("state is merging; it {startup}")
                }))
            }
            NodeState::Fenced => Some("state is fenced".into()),
            NodeState::UpgradeRequired => Some(format!(
                "state is upgrade_required; the cluster state needs version {}",
                self.required_version.as_ref().map_or("unknown".into(), Version::to_string)
            )),
            NodeState::Unknown => Some("state is unknown to this release".into()),
            NodeState::Serving if !is_complete => Some(format!(
                "recovery is incomplete: {pending} pending keys, {blocked} blocked keys, {} unheard peers",
                unheard_peers.len()
            )),
            NodeState::Serving if !self.faults.iter().any(|fault| fault.prevents_signing()) => {
                Some("starting: ECDSA setups or queued requests remain, or peers have not reached its host name".into())
            }
            NodeState::Serving => None,
        };
        let reasons: Vec<_> = self.faults.iter().map(NodeFault::to_string).chain(phase).collect();
        Some(reasons.join(", and "))
    }
}

/// A fault that a node has found in itself (D3). With any of them, others prefer another node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    /// A write to the data directory has failed, and no probe has succeeded since.
    #[error("writes to the data directory fail")]
    StoreFailing,
    /// A write to the data directory has been pending for more than 3 s.
    #[error("writes to the data directory are stalled")]
    StoreStalled,
    /// The audit log cannot be opened, or its volume or its backlog in memory is full.
    #[error("the audit log cannot be written")]
    AuditUnavailable,
    /// The clock differs by more than 10 s from those of most cell peers, and of at least 3.
    #[error("the clock differs from the peers' clocks")]
    WrongClock,
    /// Audit events wait in memory, because writes fail or take over 3 s. The node still signs.
    #[error("writes to the audit log are stalled")]
    AuditStalled,
    /// A value that only a later release knows (C3).
    #[error("it has a fault that is unknown to this release")]
    #[serde(other)]
    Unknown,
}

impl NodeFault {
    /// Every fault.
    pub const ALL: [Self; 5] = [
        Self::StoreFailing,
        Self::StoreStalled,
        Self::AuditUnavailable,
        Self::WrongClock,
        Self::AuditStalled,
    ];

    /// Returns whether the node cannot be relied on to sign. Signing reads only memory.
    pub fn prevents_signing(self) -> bool {
        matches!(self, Self::AuditUnavailable | Self::WrongClock)
    }

    /// Returns whether the node cannot store a share.
    pub fn prevents_storing(self) -> bool {
        matches!(self, Self::StoreFailing | Self::StoreStalled)
    }
}

/// What a holder needs in order to count toward a key's redundancy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// It is live and has its share of the current version.
    Share,
    /// It could also sign with that share now, which makes it a verified holder (R10).
    Signing,
}

/// Whether a node serves requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The operators have not approved this incarnation (T1).
    AwaitingApproval,
    /// The node has not yet merged its cluster state with a majority of its cell (T3).
    Merging,
    /// The node serves requests.
    Serving,
    /// A newer incarnation replaced this one, or the node was removed (T2).
    Fenced,
    /// The cluster state has a change that needs a newer release (C1).
    UpgradeRequired,
    /// A value that only a later release knows (C3).
    #[serde(other)]
    Unknown,
}

/// What a starting node needs before it serves (T3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StartupStatus {
    /// The process, which the operators name when they confirm its state instead.
    pub boot_id: BootId,
    /// The cells of which it needs a majority. Empty while it knows no layout.
    pub cells: Vec<CellMerge>,
}

/// A starting node's progress toward the majority of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellMerge {
    /// The cell's layout.
    pub layout_number: u32,
    /// The cell, or 4294967295 for the voters of the log.
    pub cell_id: u32,
    /// How many of `unmerged_nodes` the node still needs.
    pub missing_count: usize,
    /// The members whose cluster state it has not merged.
    pub unmerged_nodes: Vec<NodeId>,
}

impl CellMerge {
    /// The `cell_id` of the voters, which a node with `start_quorum = "cluster"` needs too.
    pub const VOTERS_ID: u32 = u32::MAX;
}

impl fmt::Display for StartupStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(cell) = self.cells.iter().max_by_key(|cell| cell.missing_count) else {
            return write!(formatter, "waits for a cluster state that has a layout");
        };
        let node_ids: Vec<_> = cell.unmerged_nodes.iter().map(NodeId::to_string).collect();
        let group = match cell.cell_id {
            CellMerge::VOTERS_ID => "the voters".to_owned(),
            cell_id => format!("cell {cell_id}"),
        };
        write!(
            formatter,
            "waits for {} of the nodes {} (a majority of {group} in layout {}); start them \
             with this node's release or, if that is impossible, run `keymend node confirm`",
            cell.missing_count,
            node_ids.join(", "),
            cell.layout_number
        )
    }
}

/// Counts of a node's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyCounts {
    /// Keys of which the node durably holds a committed share.
    pub held: usize,
    /// Those of them that have a committed version which has not settled.
    pub unsettled: usize,
    /// Settled keys by their number of verified holders (0 to 5): those that could sign with the
    /// current version now. One holder counts each key, so the nodes' counts add up to the cluster's.
    pub by_holder_count: [usize; HOLDER_COUNT + 1],
    /// Keys of which the node now has a version, in any stage, with other holders than in the newest
    /// layout; `None` until a sweep has finished with that layout and, for 0, the recovery is complete
    /// and the node awaits no erasure of a suspended share that has a drained holder.
    pub awaiting_move: Option<usize>,
    /// The silent holders that may have the third share of an interrupted creation that awaits a
    /// move. It blocks a retirement until they answer or are replaced.
    #[serde(default)]
    pub deciding_holders: Vec<NodeId>,
}

/// The progress of repair since a node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveryStatus {
    /// Whether no settled key is pending or blocked, and none could be undiscovered (R8).
    pub is_complete: bool,
    /// Whether the node has every share that its responsive peers show as settled, except those of
    /// unrecoverable keys. Unlike `is_complete`, this does not wait for holders that are down.
    #[serde(default)]
    pub has_settled_shares: bool,
    /// Whether the node has yet to look all its keys up in the catalog of its cell (K3).
    #[serde(default)]
    pub is_catalog_unchecked: bool,
    /// Keys that were repaired and are `recovered`: their shares are verified and durable.
    pub repaired: usize,
    /// Keys that are `pending`.
    pub pending: usize,
    /// Keys that are `blocked`.
    pub blocked: usize,
    /// Keys that are `abandoned`.
    pub abandoned: usize,
    /// Keys that are `unrecoverable`.
    pub unrecoverable: usize,
    /// Pairs of a `BlockReason` and its number of blocked keys.
    // Client generators do not support the schema of a tuple.
    #[schema(value_type = Vec<Vec<Value>>)]
    pub block_reasons: Vec<(BlockReason, usize)>,
    /// Cell peers whose inventory has not arrived.
    pub unheard_peers: Vec<NodeId>,
    /// Milliseconds from the node's start to the end of the latest repair.
    pub last_repair_ms: Option<u64>,
    /// Milliseconds since the node started.
    pub uptime_ms: u64,
    /// Milliseconds from the node's start to its approval, if it has waited for that.
    #[serde(default)]
    pub approval_ms: Option<u64>,
}

/// A node's view of a cell peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    /// The peer.
    pub node_id: NodeId,
    /// The peer's zone, unless it is this node's zone.
    #[serde(default)]
    pub other_zone: Option<String>,
    /// Whether an authenticated link exists and has carried a message recently.
    pub is_responsive: bool,
    /// Milliseconds since the last message on the current link.
    pub silence_ms: Option<u64>,
    /// The smoothed round-trip time in microseconds.
    pub round_trip_us: Option<u64>,
    /// The peer format of the current link.
    #[serde(default)]
    pub peer_format: Option<u8>,
    /// Whether this node can sign with the peer in every scheme.
    pub can_sign: bool,
    /// Whether the link works, but new connections have failed to replace it for a minute (S9).
    #[serde(default)]
    pub is_renewal_overdue: bool,
}

/// Whether a key exists, as one of its holders sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "presence", rename_all = "snake_case")]
pub enum KeyPresence {
    /// The node has a settled version of the key, or its forwarding record.
    Present,
    /// The node has compared its inventory with 3 other holders in every active layout, and none has the key (S7).
    Absent,
    /// The key is in no layout that makes the node a holder, but can be in another one.
    NotHeld,
    /// None of these is certain at present.
    #[serde(other)]
    Unknown,
}

/// A node's state for one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyReport {
    /// The key.
    pub key_id: KeyId,
    /// Unknown until the node has seen a record.
    pub scheme: Option<Scheme>,
    /// The state.
    pub state: KeyState,
    /// What the key's repair waits for, or this node's rounds for an unsettled version of it.
    #[serde(default)]
    pub waits: Vec<Wait>,
    /// The durable versions, in ascending order.
    pub versions: Vec<VersionReport>,
    /// The record and certificate of the settled version, in an internal format. Present only with
    /// the filter `few_shares_without`, for a client that may read every namespace.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub settled_record: Option<CertifiedRecord>,
}

/// A version that a node holds durably.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionReport {
    /// The version.
    pub id: VersionId,
    /// Its stage on this node.
    pub stage: Stage,
    /// Its holders by share index.
    #[schema(value_type = Vec<NodeId>)]
    pub holders: Holders,
    /// The hash of the request's salt and the share.
    pub share_hash: Option<RecordDigest>,
}

/// How a node's versions of a key compare with those of the other holders (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum KeyState {
    /// The node has heard from 3 other holders and durably holds every version that they show.
    Recovered,
    /// A comparison or a repair is queued or running.
    Pending,
    /// The last attempt failed. The node retries by itself.
    Blocked(BlockReason),
    /// The creation never settled and cannot settle. No client has seen the key (V3).
    Abandoned,
    /// All holders have answered, and no version has 3 of them.
    Unrecoverable,
    /// The key has moved to other nodes.
    Moved,
    /// The recovery is complete and no peer shows a missing version, but fewer than 3 other holders
    /// have answered since the node started.
    // Earlier releases decode its index as `Unknown`.
    Uncompared,
    /// A value that only a later release knows (C3).
    Unknown,
}

/// Why a key's repair cannot finish at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum BlockReason {
    /// An answer from this holder is needed, and it is unreachable.
    HolderUnreachable(NodeId),
    /// Fewer than 3 holders have a committed version. A new dealing will supersede it.
    VersionLacksHelpers,
    /// This helper refused, or has no link to another helper.
    HelperRefused(NodeId),
    /// Every available helper set failed the commitment check.
    CommitmentCheckFailed,
    /// The store failed to write the share.
    WriteFailed,
    /// Only a retired layout shows this named key, and the catalog lacks it. The operators must enable it.
    KeyUnattested,
    /// A value that only a later release knows (C3).
    Unknown,
}

crate::encoding::implement_open_enum!(KeyState, BlockReason);
