//! What a node can do at present, and what follows for its keys (D3, R10).
//!
//! Each node derives its own [`Condition`] and announces it in its heartbeats. No node reports on
//! another. [`holders`] defines a verified holder from the conditions and the inventories, and
//! [`counts`] counts the keys by that definition.

mod clock;
mod condition;
mod counts;
mod holders;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub(crate) use clock::measure_clock_offset;
pub(crate) use condition::{ProbeWrite, has_settled_shares};
pub(crate) use counts::HolderHistogram;
pub(crate) use holders::{
    describe_key, is_certainly_absent, is_key_at_risk, is_key_unrecoverable, list_holders,
    list_verified_holders,
};

use crate::Time;
use crate::api::NodeFault;

/// What a node announces about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// Whether the node serves requests.
    pub is_serving: bool,
    /// Whether the node has received a stop signal.
    pub is_stopping: bool,
    /// Whether the node has its shares.
    pub shares: ShareState,
    /// Whether the node has finished its round of the catalog (K3).
    pub has_checked_catalog: bool,
    /// The node's faults.
    pub faults: BTreeSet<NodeFault>,
}

/// Whether a node has the current share of each of its settled keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShareState {
    /// Its recovery is incomplete (R8).
    #[default]
    Recovering,
    /// It has every share.
    Complete,
    /// It has every share except those of unrecoverable keys, of which there is at least one.
    CompleteExceptUnrecoverable,
}

impl Condition {
    fn can_sign(&self) -> bool {
        self.is_serving
            && !self.is_stopping
            && !self.faults.iter().any(|fault| fault.prevents_signing())
    }
}

/// What the latest heartbeat on a link has shown.
#[derive(Default)]
pub(crate) struct PeerReport {
    pub(crate) condition: Condition,
    /// The result of [`measure_clock_offset`].
    pub(crate) clock_offset_ms: Option<i64>,
    /// The peer's wall clock, with this node's monotonic clock at its arrival.
    pub(crate) clock: Time,
}

#[derive(Default)]
pub(crate) struct Health {
    store: condition::StoreState,
    is_audit_stalled: bool,
    pub(crate) is_stopping: bool,
    /// Whether this process has ever had its shares and enough signing setups.
    has_started: bool,
    counts: counts::HolderCounts,
}
