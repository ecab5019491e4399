//! When a node may say that something does not exist, or act on that for good.
//!
//! Such a conclusion needs evidence from the present cluster state, and that state must lack
//! nothing that could refute it. So each node that contributes to one needs a conclusive tag.

use crate::Context;
use crate::api::NodeState;

/// What a node concludes from the lack of a record or a key.
#[derive(Clone, Copy)]
pub(crate) enum Conclusion {
    /// No holder has a key, or a version of it, that this node has not seen (S7, L2, V7).
    NoOtherVersion,
    /// The operators have not cancelled a destruction (T7).
    NoCancellation,
}

impl Context {
    /// Returns the tag of the cluster state, unless it may lack a change that refutes `conclusion`:
    /// one that the node has yet to merge (T3), one that a rotation has omitted (T6), or a withheld
    /// cancellation for a key that it holds and has not erased (T7).
    pub(crate) fn get_conclusive_tag(&self, conclusion: Conclusion) -> Option<u64> {
        let has_omission = match conclusion {
            Conclusion::NoOtherVersion => {
                self.cluster.has_omitted_layout() || self.has_uncommitted_peer_layout()
            }
            Conclusion::NoCancellation => {
                let mut key_ids = self.cluster.list_keys_lacking_cancellation();
                self.cluster.has_omitted_cancellation()
                    || key_ids.any(|key_id| {
                        self.is_placed_here(key_id) && self.find_sole_certificate(key_id).is_none()
                    })
            }
        };
        (self.state == NodeState::Serving && !has_omission).then(|| self.gossip.get_tag())
    }

    /// Returns whether evidence from this instant can support `conclusion`.
    pub(crate) fn can_conclude(&self, conclusion: Conclusion) -> bool {
        self.get_conclusive_tag(conclusion).is_some()
    }
}
