//! S7: what the refusals of several nodes prove. Any 2 holders may lie or have an outdated state.

use std::collections::BTreeMap;

use keymend_crypto::THRESHOLD;
use keymend_types::api::ErrorCode;
use keymend_types::cluster::{ClusterState, has_quorum};
use keymend_types::{NodeId, Seed};

/// The nodes that refused one request, each with its latest code.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<NodeId, ErrorCode>);

impl Refusals {
    pub(super) fn record_refusal(&mut self, node_id: NodeId, code: ErrorCode) {
        self.0.insert(node_id, code);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether an honest node has answered with `code`. Only 3 holders of one layout
    /// include one; any number of other nodes may lie.
    pub(super) fn is_proved(
        &self,
        state: &ClusterState,
        seed: Option<Seed>,
        code: ErrorCode,
    ) -> bool {
        let has_refused = |node_id: &NodeId| self.0.get(node_id) == Some(&code);
        let Some(seed) = seed else {
            return self.0.keys().copied().filter(has_refused).count() >= THRESHOLD;
        };
        (state.get_active_layouts())
            .any(|placement| has_quorum(&placement.select_holders(seed), has_refused))
    }

    /// Returns the nodes that need not be asked again. Of nodes that disagree, some have an outdated
    /// cluster state, which gossip corrects.
    pub(super) fn list_final_refusers(&self) -> impl Iterator<Item = NodeId> {
        let first_code = self.0.values().next();
        let is_unanimous = self.0.values().all(|code| Some(code) == first_code);
        self.0.keys().copied().filter(move |_| is_unanimous)
    }
}
