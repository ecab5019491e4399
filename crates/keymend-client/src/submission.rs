//! The transport of changes and votes to the nodes (T3, T11).
//!
//! Only `keymend-admin` knows whether a change loses keys, so the hidden methods are its transport.

use std::collections::BTreeSet;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keymend_api::ClusterFile;
use keymend_types::cluster::{
    ChangeCursor, ChangeError, ClusterState, CommitStep, Committer, SignedChange, VoteRequest,
};
use keymend_types::{ChangeDigest, NodeId};

use crate::cluster::pages::upload_changes;
use crate::connection::HttpRequest;
use crate::exchange::{check_status, decode_response, encode_post};
use crate::{Client, Error, Result};

/// Which nodes have stored a change durably (T3).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubmitReport {
    /// The nodes that confirmed it, in ascending order.
    pub stored: Vec<NodeId>,
    /// The other nodes, in ascending order. They receive it from their peers when they return.
    pub failed: Vec<(NodeId, Error)>,
}

impl Client {
    /// Merges `changes` into the client's state and sends them to every node, together with the log
    /// where a node lacks that.
    ///
    /// Each must be committed, or only revoke, disable or freeze. Otherwise no node is contacted. Other
    /// changes need the checks and the commit of `keymend_admin::Session::submit_change`.
    pub async fn submit_changes(&self, changes: Vec<SignedChange>) -> Result<SubmitReport> {
        let mut merged = (*self.get_cluster_state()).clone();
        merged.merge_changes(&changes).refused.pop().map_or(Ok(()), |(_, error)| Err(error))?;
        for signed in changes.iter().filter(|signed| !signed.is_entry()) {
            let digest = signed.compute_digest();
            if !merged.is_committed(&digest) && !signed.parse_body()?.is_restriction() {
                return Err(Error::UncheckedChange(digest));
            }
        }
        self.deliver_changes(changes).await
    }

    /// Like [`Self::submit_changes`], for any valid change.
    #[doc(hidden)]
    pub async fn deliver_changes(&self, changes: Vec<SignedChange>) -> Result<SubmitReport> {
        let digests = self.prepare_submission(changes)?;
        Ok(self.call_every_node(|node_id| self.send_submission(node_id, &digests)).await)
    }

    /// Like [`Self::deliver_changes`], for one node.
    #[doc(hidden)]
    pub async fn submit_changes_to(
        &self,
        node_id: NodeId,
        changes: Vec<SignedChange>,
    ) -> Result<()> {
        self.send_submission(node_id, &self.prepare_submission(changes)?).await
    }

    /// Sends what follows `checkpoints` in the client's state and meets `is_selected`, and returns
    /// once `node_id` has stored it. The timeout applies to each page.
    #[doc(hidden)]
    pub async fn upload_state(
        &self,
        node_id: NodeId,
        checkpoints: &[ChangeDigest],
        is_selected: impl Fn(&ChangeDigest) -> bool,
    ) -> Result<()> {
        let send_request = |request| self.call_node(node_id, request);
        upload_changes(&self.get_cluster_state(), checkpoints, is_selected, send_request).await
    }

    /// T7: shows `node_id` what follows `checkpoints` in `state`. The node applies none of it, and
    /// erases no key whose destruction it cancels.
    #[doc(hidden)]
    pub async fn upload_cancellation_proof(
        &self,
        node_id: NodeId,
        state: &ClusterState,
        checkpoints: &[ChangeDigest],
    ) -> Result<()> {
        let page =
            state.read_log_page(checkpoints, (ChangeCursor::FIRST, None), usize::MAX, |_| true);
        let file = ClusterFile {
            cluster_id: state.get_cluster_id(),
            changes: page.changes,
            log: Vec::new(),
        };
        check_status(
            &self.call_node(node_id, encode_post("/v1/cluster/cancellations", &file)).await?,
        )
    }

    /// Executes [`CommitStep::Send`] for an attempt that follows `state`, and returns the next step.
    #[doc(hidden)]
    pub async fn collect_votes(
        &self,
        committer: &mut Committer,
        state: &ClusterState,
        voters: &[NodeId],
        request: &VoteRequest,
    ) -> CommitStep {
        let (request, mut responses) =
            (encode_post("/v1/cluster/votes", request), FuturesUnordered::new());
        for &node_id in voters {
            let response = self.call_node(node_id, request.clone());
            responses.push(async move { (node_id, response.await) });
        }
        while let Some((node_id, response)) = responses.next().await {
            if let Ok(response) = response.and_then(|response| decode_response(&response))
                && let Some(step) = committer.add_response(state, node_id, response)
            {
                return step;
            }
        }
        committer.finish_phase(state)
    }

    /// T8: tells `node_id` that the approved `fencing` is about to be submitted, and returns the
    /// fencings that were announced there recently. Nothing verifies them.
    #[doc(hidden)]
    pub async fn announce_fencing(
        &self,
        node_id: NodeId,
        fencing: &SignedChange,
    ) -> Result<Vec<SignedChange>> {
        let proposal = SignedChange { submission: None, ..fencing.clone() };
        let request = encode_post("/v1/cluster/fencings", &proposal);
        Ok(decode_response::<ClusterFile>(&self.call_node(node_id, request).await?)?.changes)
    }

    /// T16: gives `proposal` to `node_id`, which shows it to other operators.
    #[doc(hidden)]
    pub async fn publish_proposal(&self, node_id: NodeId, proposal: &SignedChange) -> Result<()> {
        let proposal = SignedChange { submission: None, ..proposal.clone() };
        check_status(
            &self.call_node(node_id, encode_post("/v1/cluster/proposals", &proposal)).await?,
        )
    }

    /// T16: returns the proposals that are published on `node_id`. Nothing verifies them.
    #[doc(hidden)]
    pub async fn fetch_proposals(&self, node_id: NodeId) -> Result<Vec<SignedChange>> {
        let response =
            self.call_node(node_id, HttpRequest::from_path("/v1/cluster/proposals")).await?;
        Ok(decode_response::<ClusterFile>(&response)?.changes)
    }

    fn prepare_submission(&self, changes: Vec<SignedChange>) -> Result<BTreeSet<ChangeDigest>> {
        if let Some((_, error)) = self.merge_changes(&changes).refused.pop() {
            return Err(error.into());
        }
        Ok(changes.iter().map(SignedChange::compute_digest).collect())
    }

    async fn send_submission(
        &self,
        node_id: NodeId,
        digests: &BTreeSet<ChangeDigest>,
    ) -> Result<()> {
        let state = self.get_cluster_state();
        // T6: a rotation that was merged meanwhile has omitted the change, so no page would have it.
        if !digests.iter().all(|digest| state.get_portable_change(digest).is_some()) {
            return Err(ChangeError::OutdatedProposal { current: state.get_operator_link() }.into());
        }
        match self.upload_state(node_id, &[], |digest| digests.contains(digest)).await {
            // The node may lack an entry, or the rotation that authorizes the changes.
            Err(Error::Refused(_)) => {
                let is_selected = |digest: &ChangeDigest| {
                    digests.contains(digest)
                        || state.is_committed(digest)
                        || state.get_log_entry(digest).is_some()
                };
                self.upload_state(node_id, &[], is_selected).await
            }
            result => result,
        }
    }
}
