//! The records that operators sign, and the order in which they merge.

use std::sync::Arc;

use keymend_crypto::identity::PublicKey;
use serde::{Deserialize, Serialize};

use super::{ChangeHeader, Freeze, KeyRisk, Layout, LayoutId, PolicyRecord};
use crate::encoding::{hash_parts, hex_array};
use crate::transfer::{CarriedRestriction, Import, RecoverySet};
use crate::{BootId, ChangeDigest, IncarnationDigest, KeyId, Namespace, NodeId, StateDigest};

/// One statement of the operator quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// Sets a node's zone and addresses.
    Node(NodeRecord),
    /// Approves a node's key, and fences its earlier incarnations (T1, T2).
    Incarnation(Incarnation),
    /// Assigns nodes to cells and zones. Keys move to the newest layout.
    Layout(Layout),
    /// Declares that no key remains in an old layout (L4). The newest layout is always active.
    RetireLayout(LayoutId),
    /// Limits the rate at which keys move.
    MoveRate(MoveRate),
    /// Sets a client's permissions (T5).
    Client(ClientRecord),
    /// Enables, disables or destroys a key.
    KeyStatus(KeyStatusRecord),
    /// Lets one process serve although it cannot reach a majority of its cell (T3).
    ConfirmState(StateConfirmation),
    /// Shows that the approvers accept fewer than 3 shares for the keys of this node, which the same
    /// change fences (T8) or removes (L4). It has no effect on the state.
    AcceptKeyLoss(NodeId),
    /// Ends the restrictions of an omitted change, whose records follow in the same change (T6).
    Adopt(ChangeDigest),
    /// Follows [`Self::Adopt`], so that approvers can compute its digest. It has no effect on the state.
    AdoptedHeader(ChangeHeader),
    /// Ends the freeze or the omitted change with this body, which approvers must see (T6, T9).
    Lift(Arc<str>),
    /// Like `AcceptKeyLoss`, but only up to these limits (T8).
    AcceptKeyRisk(KeyRisk),
    /// Requires co-signers for a namespace or a key (T9).
    Policy(PolicyRecord),
    /// Stops a client or keys from signing (T9).
    Freeze(Freeze),
    /// Labels an operator's key.
    OperatorName(OperatorName),
    /// Lets outside dealers bring a set of keys in (I1).
    Import(Box<Import>),
    /// Sets the custodians to which keys may be exported (X1).
    RecoverySet(RecoverySet),
    /// Names the layout that a retirement leaves active. Each later layout's change repeats it (L2).
    RetirementTarget(RetirementTarget),
    /// Names the keys to which a restore has applied a restriction of their other IDs (P10).
    CarriedRestriction(CarriedRestriction),
    /// Lets voters abandon this locked entry of an interrupted command. It has no effect on the
    /// state. If that entry is committed after all, the log forks (T11).
    OverrideLock(ChangeDigest),
    /// Informs the checks of submitters. It has no effect on the state.
    Annotation(super::Annotation),
    /// Ends an import before its expiry (I3).
    CancelImport(crate::ImportId),
    /// Lets nodes write the formats of this release, and ends the rollback to earlier ones (C4).
    ClusterVersion(crate::Version),
}

/// States that no key of the layouts up to `retired` awaited a move to `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetirementTarget {
    /// The highest layout that the retirement names.
    pub retired: LayoutId,
    /// The newest layout at that time.
    pub target: LayoutId,
}

/// A label that authorizes nothing. The highest `sequence` per key wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperatorName {
    /// The subject.
    #[serde(with = "hex_array")]
    pub public_key: PublicKey,
    /// Orders the records of this subject.
    pub sequence: u64,
    /// The label.
    pub name: String,
}

/// The operators' word that a process has the newest cluster state. It affects no other process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateConfirmation {
    /// The node.
    pub node_id: NodeId,
    /// Its process.
    pub boot_id: BootId,
    /// The state that the process must have merged.
    pub state_digest: StateDigest,
}

/// Where a node runs. The highest `sequence` per node wins; in a tie, removal wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The subject.
    pub node_id: NodeId,
    /// Orders the records of this subject.
    pub sequence: u64,
    /// A removed node has no current incarnation.
    pub removed: bool,
    /// The failure domain that new layouts assign to the node.
    pub zone: String,
    /// The `host:port` that other nodes connect to.
    pub peer_address: String,
    /// The `host:port` that clients connect to.
    pub api_address: String,
}

/// One disk of a node. The highest (`number`, `proposed_at_ms`, `public_key`) per node is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The subject.
    pub node_id: NodeId,
    /// Starts at 1 and increases with each replacement.
    pub number: u64,
    /// T7: the later proposal wins a tie. Milliseconds since the Unix epoch; 0 in release 0.1.0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub proposed_at_ms: u64,
    /// Authenticates the node's links and certificate signatures.
    #[serde(with = "hex_array")]
    pub public_key: PublicKey,
}

impl Incarnation {
    /// Returns the digest by which certificates refer to this incarnation.
    pub fn compute_digest(&self) -> IncarnationDigest {
        let parts: [&[u8]; 3] =
            [&self.node_id.0.to_be_bytes(), &self.number.to_be_bytes(), &self.public_key.0];
        IncarnationDigest(hash_parts("keymend/1/incarnation", &parts))
    }
}

/// A change of release 0.1.0 keeps its digest when it is encoded again.
fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// The limit on moves. The highest `sequence` wins; in a tie, the lower rate wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MoveRate {
    /// Orders the records.
    pub sequence: u64,
    /// Moves that each node starts per second. Zero pauses moves.
    pub keys_per_second: u32,
}

/// A client's permissions. The highest `sequence` per key wins; a tie keeps only what both grant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClientRecord {
    /// The subject, which is also the client ID.
    #[serde(with = "hex_array")]
    pub public_key: PublicKey,
    /// Orders the records of this subject.
    pub sequence: u64,
    /// A label for operators.
    pub name: String,
    /// Empty for a revoked client.
    pub grants: Vec<Grant>,
    /// T9: the Unix time from which the client has no permission. Absent in a revocation (C2).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at_ms: Option<u64>,
}

impl ClientRecord {
    /// Returns `expires_at_ms`, or the highest value for a client that does not expire.
    pub fn get_expiry_ms(&self) -> u64 {
        self.expires_at_ms.unwrap_or(u64::MAX)
    }

    /// Returns whether the client is neither revoked nor expired at `unix_ms`. It may be frozen.
    pub fn is_active(&self, unix_ms: u64) -> bool {
        !self.grants.is_empty() && unix_ms < self.get_expiry_ms()
    }

    /// Returns whether the client has `permission` in `namespace`, or in all namespaces for `None`.
    pub fn has_permission(&self, permission: Permission, namespace: Option<Namespace>) -> bool {
        self.grants.iter().any(|grant| {
            grant.permission == permission
                && (grant.namespace.is_none() || grant.namespace == namespace)
        })
    }

    /// Returns whether this record grants everything that `other` does, for as long.
    pub fn has_all_permissions_of(&self, other: &Self) -> bool {
        self.get_expiry_ms() >= other.get_expiry_ms()
            && other
                .grants
                .iter()
                .all(|grant| self.has_permission(grant.permission, grant.namespace))
    }

    /// Restricts this record to what `other` also grants.
    pub(super) fn intersect_grants(&mut self, other: &Self) {
        let is_common = |grant: &&Grant| {
            [&*self, other]
                .iter()
                .all(|record| record.has_permission(grant.permission, grant.namespace))
        };
        let mut grants: Vec<Grant> =
            self.grants.iter().chain(&other.grants).filter(is_common).copied().collect();
        grants.sort_unstable();
        grants.dedup();
        self.grants = grants;
    }
}

/// One permission in one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    /// `None` grants the permission in all namespaces.
    pub namespace: Option<Namespace>,
    /// The permitted operation.
    pub permission: Permission,
}

/// A class of client operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    /// Create keys.
    Create,
    /// Get and list keys.
    Read,
    /// Sign.
    Sign,
    /// Refresh shares.
    Refresh,
    /// Read a node's state per key. Effective only when granted in all namespaces.
    Inspect,
    /// Export keys to the recovery set.
    Export,
}

impl Permission {
    /// Every permission.
    pub const ALL: [Self; 6] =
        [Self::Create, Self::Read, Self::Sign, Self::Refresh, Self::Inspect, Self::Export];
}

/// A key's status. The highest `sequence` per key wins. In a tie, the more restrictive status wins,
/// but a destruction always loses (T7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyStatusRecord {
    /// The subject.
    pub key_id: KeyId,
    /// Orders the records of this subject.
    pub sequence: u64,
    /// The new status.
    pub status: KeyStatus,
}

/// Whether a key may sign, from the least to the most restrictive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyStatus {
    /// The key signs.
    #[default]
    Enabled,
    /// The key does not sign. Its shares are still repaired, refreshed and moved.
    Disabled,
    /// Disabled, and announced for destruction. No clock erases a share: that takes a second change.
    PendingDestruction {
        /// The end of the waiting period, in milliseconds since the Unix epoch.
        not_before_ms: u64,
    },
    /// Disabled, and erased once the schedule that it completes has ended: the one with the
    /// preceding sequence number. A cancellation of that schedule ties with this record.
    Destroyed,
}
