//! What a node's unfinished requests and keys wait for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeId;

/// The requests or keys that wait for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wait {
    /// What they wait for.
    pub reason: WaitReason,
    /// Their number.
    pub count: usize,
    /// Nodes that owe them an answer, as far as the first 64 of them show.
    pub node_ids: BTreeSet<NodeId>,
}

/// What a request or a key waits for.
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
pub enum WaitReason {
    /// A signing request is queued. A large payload counts as several.
    #[error("a free signing slot")]
    SigningSlot,
    /// A signing request has no open attempt, because the holders are silent or have just failed.
    #[error("two usable signers")]
    UsableSigners,
    /// The chosen signers lack what an attempt needs.
    #[error("nonces or ECDSA setups")]
    SignerPreparation,
    /// The latest attempt of a signing request is open.
    #[error("signers' answers")]
    SignerAnswers,
    /// A request was forwarded.
    #[error("a holder's answer")]
    ForwardedAnswer,
    /// A listing collects the keys of a cell.
    #[error("key lists")]
    Scans,
    /// A creation or refresh is queued.
    #[error("a free dealing slot")]
    DealingSlot,
    /// A refresh is deferred.
    #[error("an earlier dealing of the same key")]
    EarlierDealing,
    /// A dealer's message has arrived before the coordinator's.
    #[error("the plan of a dealing")]
    DealingPlan,
    /// This node is a recipient of a dealing.
    #[error("dealers' sub-shares")]
    SubShares,
    /// All 5 holders must store their new shares.
    #[error("holders to prepare a version")]
    PrepareVotes,
    /// This node drives a round that commits or settles a version.
    #[error("holders to store a certificate")]
    StoreAcknowledgements,
    /// All 5 holders must sign the settle claim.
    #[error("holders to confirm a version")]
    ConfirmVotes,
    /// Too few holders have listed a key to start its repair.
    #[error("further holders' inventories")]
    Inventories,
    /// The comparison or repair of a key is queued.
    #[error("a free repair slot")]
    RepairSlot,
    /// This node has asked the holders of a key what they have.
    #[error("the holders' versions")]
    HolderVersions,
    /// A share, or a range of keys, is being repaired.
    #[error("helpers' contributions")]
    Contributions,
    /// The last round for a key did not finish it.
    #[error("the next retry")]
    Retry,
    /// A job is queued or running.
    #[error("a computation on this node")]
    Computation,
    /// The result of a repair is not durable yet.
    #[error("a write to the store")]
    Write,
    /// A destroyed key keeps its shares until every holder has the destruction (T7).
    #[error("holders to confirm a destruction")]
    Erasure,
    /// A value that only a later release knows (C3).
    #[error("something that is unknown to this release")]
    #[serde(other)]
    Unknown,
}
