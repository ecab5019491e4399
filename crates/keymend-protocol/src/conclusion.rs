//! When a node may say that something does not exist, or act on that for good.
//!
//! Such a conclusion needs evidence from the present cluster state, and that state must lack
//! nothing that could refute it. So each node that contributes to one needs a conclusive tag.

use crate::api::NodeState;
use crate::{Context, KeyId};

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
    /// cancellation that it must protect (T7).
    pub(crate) fn get_conclusive_tag(&self, conclusion: Conclusion) -> Option<u64> {
        let has_omission = match conclusion {
            Conclusion::NoOtherVersion => {
                self.cluster.has_omitted_layout() || self.has_uncommitted_peer_layout()
            }
            Conclusion::NoCancellation => {
                self.cluster.has_omitted_cancellation()
                    || self.list_protected_keys().next().is_some()
            }
        };
        (self.state == NodeState::Serving && !has_omission).then(|| self.gossip.get_tag())
    }

    /// T7: returns the keys of this holder that have a withheld cancellation, and can still have 3 shares.
    fn list_protected_keys(&self) -> impl Iterator<Item = &KeyId> {
        self.cluster.list_keys_lacking_cancellation().filter(|key_id| {
            let mark = self.keys.cancellation_writes.keys_with_silent_quorum.get(key_id);
            self.is_placed_here(key_id)
                && (self.find_sole_certificate(key_id).is_none()
                    || mark.is_some_and(|expiry| expiry.is_none_or(|time| self.get_now() < time)))
        })
    }

    /// T7, L4: counts the protected keys whose erasure would not need this node after a retirement.
    pub(crate) fn count_protected_former_keys(&self) -> usize {
        let Some(newest) = self.cluster.get_newest_layout() else { return 0 };
        self.list_protected_keys()
            .filter(|key_id| !newest.is_holder(key_id.get_seed(), self.id))
            .count()
    }

    /// Returns whether evidence from this instant can support `conclusion`.
    pub(crate) fn can_conclude(&self, conclusion: Conclusion) -> bool {
        self.get_conclusive_tag(conclusion).is_some()
    }
}
