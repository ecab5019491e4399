//! Cluster state: operator-signed records that every node and client verifies and merges.

mod change;
mod key_risk;
mod layout;
mod omission;
mod paging;
mod planner;
mod proposal;
mod record;
mod retirement;
mod state;
mod submission;
mod view;

pub use change::{Approval, Change, ChangeError, OperatorSet, SignedChange};
pub use key_risk::KeyRisk;
pub use layout::{
    Cell, Holders, Layout, LayoutId, MAX_CELL_SIZE, MAX_HOLDERS_PER_ZONE, Member, Placement,
    count_placeable,
};
pub use paging::{ChangeCursor, ChangePage};
pub use planner::{estimate_moved_fraction, plan_layout};
pub use record::{
    ClientRecord, Grant, Incarnation, KeyStatus, KeyStatusRecord, MoveRate, NodeRecord, Permission,
    Record, StateConfirmation,
};
pub use state::{ClusterState, MergeOutcome};
