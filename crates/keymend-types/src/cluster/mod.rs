//! Cluster state: operator-signed records that every node and client verifies and merges.

mod annotation;
mod body;
mod cancellation;
mod chain;
mod change;
mod effect;
mod freeze;
mod key_risk;
mod layout;
mod log;
mod paging;
mod planner;
mod policy;
mod proposal;
mod publication;
mod record;
mod restriction;
mod retirement;
mod schedule;
mod shared_map;
mod state;
mod subject;
mod submission;
mod text;
mod view;

pub use annotation::Annotation;
pub use body::{ChangeHeader, MinVersions};
pub use cancellation::CancelledDestruction;
pub use chain::OperatorChain;
pub use change::{Approval, Change, ChangeError, OperatorSet, SignedChange, SubmissionSignature};
pub use freeze::{Freeze, FreezeTarget, MAX_FREEZES_PER_OPERATOR};
pub use key_risk::KeyRisk;
pub use layout::{
    Cell, Holders, Layout, LayoutId, MAX_CELL_SIZE, MAX_HOLDERS_PER_ZONE, Member, Placement,
    count_placeable, has_quorum,
};
pub use log::{
    Admission, Attempt, Ballot, CheckedRequest, CommitError, CommitStep, Committer, Conflict, Lock,
    LogEntry, MAX_CHECKPOINT_COUNT, SuccessorPriority, VotePhase, VoteRecord, VoteRefusal,
    VoteRequest, VoteResponse, Voters,
};
pub use paging::{ChangeCursor, ChangePage};
pub use planner::{estimate_moved_fraction, plan_layout};
pub use policy::{CosignerSet, Policy, PolicyRecord, PolicyScope};
pub use proposal::DEFAULT_PROPOSAL_LIFETIME;
pub(crate) use proposal::RESTRICTION_STEP;
pub use publication::{ProposalSet, PublishedProposal};
pub use record::{
    ClientRecord, Grant, Incarnation, KeyStatus, KeyStatusRecord, MoveRate, NodeRecord,
    OperatorName, Permission, Record, RetirementTarget, StateConfirmation,
};
pub use schedule::ScheduleReceipt;
pub use shared_map::SharedMap;
pub use state::{ClusterState, MergeDuration, MergeOutcome};
pub use text::ChangeText;
