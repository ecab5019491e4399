//! How one subsystem affects the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::api::Request;
use crate::key::{CertifiedRecord, KeyDetails, KeyRecord, PackedEntry};
use crate::route::{AuthorizedRequest, Requester};
use crate::{BootId, KeyId, NodeId};

/// Something that a subsystem has done or found. `Node::dispatch_events` lists the receivers.
pub(crate) enum Event {
    /// A heartbeat interval has passed, or the node has started to serve.
    Tick,
    /// `peer` has a new authenticated link, which does not just renew a responsive one.
    PeerConnected { peer: NodeId, boot_id: BootId },
    /// The peer has no link any more, or an attempt to connect to it has failed.
    PeerDisconnected(NodeId),
    /// A peer has announced another condition (D3).
    PeerConditionChanged,
    /// The node has applied a new cluster state.
    ClusterChanged { has_new_cell_peer: bool, have_omissions_changed: bool },
    /// T2: another incarnation has replaced this one.
    Fenced,
    /// The node holds its first key of a scheme.
    SchemeAdded,
    /// A request from `sender`, which can be this node, needs a version that this node lacks.
    KeyRequested { sender: NodeId, key_id: KeyId },
    /// The client's signature of a request has been verified.
    RequestAuthorized(Box<AuthorizedRequest>),
    /// This node's versions cannot serve `request`, but those of another holder may.
    RequestUnserved { requester: Requester, request: Box<Request> },
    /// A holder has answered a forwarded read with `key`. Its status is unconfirmed.
    KeyFound { requester: Requester, request: Box<Request>, key: KeyDetails },
    /// A read has found `version`, but only a higher one has 3 shares, and a holder says that it has settled.
    KeyOutdated { requester: Requester, request: Box<Request>, version: crate::key::VersionId },
    /// S9: this node takes part in an authorized refresh of this version.
    RefreshStarted(Arc<KeyRecord>),
    /// The settle certificate of a version that the node held has become durable.
    VersionSettled(Arc<KeyRecord>),
    /// `sender`, which can be this node, has a reason to think that this node's entry is outdated.
    KeySuspected { sender: NodeId, key_id: KeyId },
    /// L4: no inventory covers this stored key, so only a query shows a change.
    RecheckDue(KeyId),
    /// T7: an erasure certificate of the key has come into force.
    KeyErased(KeyId),
    /// The reconciler has learned something about a key.
    KeyStateChanged(KeyId),
    /// K4: the catalog has these rows, whose versions this node may lack.
    RowsFound(Vec<crate::catalog::Row>),
    /// K1: the version that clients have requested has settled, so only its row delays their answers.
    RequestSettled(Box<crate::catalog::SettledRequest>),
    /// K3: the catalog's rows in the range of a page, unless it cannot supply them all.
    RowsListed { listing_id: u64, rows: Option<Vec<crate::catalog::Row>> },
    /// I4: this node has refused a dealing of a named key that only a retired layout shows.
    DealingUnattested(KeyId),
    /// I4: the catalog's row of `key_id`, if it has one and can read it.
    RowLookedUp { key_id: KeyId, row: Option<crate::catalog::Row> },
    /// K3: the catalog's round has begun or finished.
    CatalogRoundChanged,
    /// V3: it is this node's turn to advance a version.
    VersionStalled(Stall),
    /// L4: it is this node's turn to move a key to its holders in the newest layout.
    MoveDue(ResharingSource),
    /// R7: a share in memory has failed the commitment check, and is no longer in the key's entry.
    ShareCorrupted(KeyId),
    /// `entry` has replaced the durable entry of a key.
    EntryChanged { key_id: KeyId, previous: Option<PackedEntry>, entry: PackedEntry },
}

/// The highest known version of a key, which has not settled in time.
pub(crate) enum Stall {
    /// This node has prepared it, and knows no certificate.
    Prepared(Arc<KeyRecord>),
    /// This node has committed it.
    Committed(ResharingSource),
    /// It lacks the holders to settle, and a resharing can supersede it.
    Unsettleable(ResharingSource),
}

/// A version, `parent`, that any 3 of the `candidates` can deal again.
pub(crate) struct ResharingSource {
    pub(crate) parent: CertifiedRecord,
    /// The highest certified version, which the new one must exceed.
    pub(crate) highest: CertifiedRecord,
    pub(crate) candidates: BTreeSet<NodeId>,
}
