//! What a caller says about an attempt, besides the request that it has signed.

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Unsigned facts about the call to which an attempt belongs (S5). They affect timing, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptHint {
    /// The time since the call began.
    pub age_ms: u32,
    /// The time after which the caller no longer needs an answer.
    pub remaining_ms: Option<u32>,
    /// The nodes that fell silent during this call.
    pub failed_nodes: [Option<NodeId>; HOLDER_COUNT - THRESHOLD],
    /// Whether a responsive node is still working on the call. Such an attempt is never queued.
    pub is_speculative: bool,
    /// Whether the request is a call of its own, although other calls share its client signature.
    pub is_combined: bool,
}
