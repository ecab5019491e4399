//! T16: the exchange of proposals through the nodes.

use futures_util::future::join_all;
use keymend_types::NodeId;
use keymend_types::cluster::{ProposalSet, SignedChange};

use super::Session;
use crate::text::format_error;
use crate::{Error, Result, get_unix_time_ms};

impl Session {
    /// Gives `proposal`, which a current operator has approved, to every reachable node. It takes no
    /// effect there. Returns the number of nodes that keep it, and fails if none does.
    pub async fn publish_proposal(&self, proposal: &SignedChange) -> Result<usize> {
        self.get_state().verify_publication(proposal, get_unix_time_ms())?;
        let publish = |node_id| self.client.publish_proposal(node_id, proposal);
        Ok(self.call_reachable_nodes("keeps the proposal", publish).await?.len())
    }

    /// Returns the open proposals of the reachable nodes, with all their valid approvals.
    pub async fn fetch_proposals(&self) -> Result<ProposalSet> {
        let fetch = |node_id| self.client.fetch_proposals(node_id);
        let mut copies = self.call_reachable_nodes("lists its proposals", fetch).await?.concat();
        copies.sort_by(|left, right| left.body.cmp(&right.body));
        copies.dedup();
        let (state, now_ms, mut proposals) =
            (self.get_state(), get_unix_time_ms(), ProposalSet::default());
        for proposal in copies.iter().flat_map(|copy| state.verify_publication(copy, now_ms)) {
            proposals.insert_proposal(proposal);
        }
        proposals.remove_closed(&state, now_ms);
        Ok(proposals)
    }

    /// Returns the successful results of `call_node`. Without any, the error says that no node has the `effect`.
    async fn call_reachable_nodes<T, F: Future<Output = Result<T, keymend_client::Error>>>(
        &self,
        effect: &str,
        call_node: impl Fn(NodeId) -> F,
    ) -> Result<Vec<T>> {
        let node_ids = self.cluster_status.iter().flat_map(|status| status.statuses.keys());
        let results = join_all(node_ids.copied().map(call_node)).await;
        let error = results.iter().find_map(|result| result.as_ref().err());
        let cause = error.map_or("none was contacted".into(), |error| format_error(error));
        let values: Vec<_> = results.into_iter().flatten().collect();
        ensure!(!values.is_empty(), Error::Unavailable(format!("no node {effect}: {cause}")));
        Ok(values)
    }
}
