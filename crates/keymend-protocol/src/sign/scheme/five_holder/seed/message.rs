//! The peer messages that distribute triple seeds and their IDs.

use std::sync::Arc;

use keymend_crypto::ecdsa::five_holder::{SeedId, TripleSeed};
use serde::{Deserialize, Serialize};

use crate::{BootId, NodeId};

/// The two members of a triple other than its owner, in ascending order. The owner is the member
/// with the lowest node ID.
pub type MemberPair = [NodeId; 2];

/// Tells an owner which of its updates the sender has applied. It subscribes, and it acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedCursor {
    /// Rises whenever the sender's process has discarded all that it had from the owner.
    pub subscription: u64,
    /// The generation of the last applied update of that subscription; 0 for none.
    pub generation: u64,
}

/// The changes of an owner's triples between two of its generations, for one subscriber.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeedUpdate {
    /// The subscriber applies the update only at exactly this cursor.
    pub base: SeedCursor,
    /// The subscriber's generation after the update.
    pub generation: u64,
    /// The new seeds of the triples that contain the subscriber.
    pub seeds: Vec<DeliveredSeed>,
    /// The IDs of new seeds that all three members have; `None` withdraws a triple's ID.
    pub seed_ids: Vec<(MemberPair, Option<SeedId>)>,
}

/// A seed on its way from its owner to another member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeliveredSeed {
    /// The triple.
    pub members: MemberPair,
    /// The processes of `members` that get the seed.
    pub boot_ids: [BootId; 2],
    /// The secret.
    pub seed: Arc<TripleSeed>,
}
