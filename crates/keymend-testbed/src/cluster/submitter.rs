//! The delivery of changes to a local cluster, by operators who have access to every host.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keymend_client::{Client, Error, SubmitReport};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::SignedChange;
use parking_lot::Mutex;

use super::POLL_INTERVAL;
use super::node::LocalNode;
use crate::{CLUSTER_FILE_NAME, Operators, TestbedError, commit_change};

/// How long the approval of a replacement is offered to the new process.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(60);

/// What a submission needs of a cluster, so that it can run in the background.
pub(super) struct Submitter {
    pub(super) client: Client,
    pub(super) operators: Arc<Mutex<Operators>>,
    pub(super) nodes: BTreeMap<NodeId, Arc<LocalNode>>,
    pub(super) directory: PathBuf,
    /// Keeps concurrent submissions from competing for one index.
    pub(super) commit_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Submitter {
    pub(super) async fn submit_change(
        &self,
        change: SignedChange,
    ) -> Result<SubmitReport, TestbedError> {
        let restrictions =
            Vec::from_iter(change.parse_body()?.is_restriction().then(|| change.clone()));
        let deliver_restriction = async {
            if !restrictions.is_empty() {
                drop(self.client.deliver_changes(restrictions).await);
            }
        };
        let commit_and_deliver = async {
            let (items, mut report) = (self.commit_change(change).await?, SubmitReport::default());
            let state = self.client.get_cluster_state();
            let node_ids = self.nodes.keys().filter(|node_id| !state.is_removed(**node_id));
            let deliveries = node_ids
                .map(async |node_id| (*node_id, self.deliver_items(*node_id, &items).await));
            for (node_id, result) in join_all(Vec::from_iter(deliveries)).await {
                match result {
                    Ok(()) => report.stored.push(node_id),
                    Err(error) => report.failed.push((node_id, error)),
                }
            }
            Ok(report)
        };
        tokio::join!(deliver_restriction, commit_and_deliver).1
    }

    /// Commits `change`, which approves `node_id`, and sends it to that node and its cell peers.
    pub(super) async fn deliver_replacement(self, node_id: NodeId, change: SignedChange) {
        // T12: a replacement needs no commit.
        let items = self.commit_change(change.clone()).await.unwrap_or_else(|_| vec![change]);
        let state = self.client.get_cluster_state();
        let cells = state.get_active_layouts().filter_map(|layout| layout.find_cell(node_id));
        // A peer that is down receives the approval by gossip.
        let mut deliveries = Vec::new();
        for peer in cells.flat_map(|cell| &cell.members).filter(|peer| peer.node_id != node_id) {
            deliveries.push(self.deliver_items(peer.node_id, &items));
        }
        // The node may still be starting, and all its peers may be down.
        let own_delivery = tokio::time::timeout(APPROVAL_TIMEOUT, async {
            while self.deliver_items(node_id, &items).await.is_err() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        let _ = tokio::join!(join_all(deliveries), own_delivery);
    }

    pub(super) fn copy_cluster_file(&self, node_id: NodeId) -> Result<(), TestbedError> {
        let node = self.nodes.get(&node_id).ok_or(TestbedError::UnknownNode(node_id))?;
        // The lock keeps the file from being replaced while it is linked.
        let _operators = self.operators.lock();
        node.files.link_cluster_file(&self.directory.join(CLUSTER_FILE_NAME))
    }

    async fn commit_change(&self, change: SignedChange) -> Result<Vec<SignedChange>, TestbedError> {
        let key = self.operators.lock().get_submitter_key().clone();
        let _guard = self.commit_lock.lock().await;
        let items = commit_change(&self.client, &key, change).await?;
        self.operators
            .lock()
            .merge_changes(&self.client.get_cluster_state().list_portable_changes());
        Ok(items)
    }

    /// T12: forces the items on a node that refuses them.
    async fn deliver_items(&self, node_id: NodeId, items: &[SignedChange]) -> Result<(), Error> {
        match self.client.submit_changes_to(node_id, items.to_vec()).await {
            Err(Error::Refused(error))
                if !error.code.is_retryable() && self.copy_cluster_file(node_id).is_ok() =>
            {
                self.client.submit_changes_to(node_id, items.to_vec()).await
            }
            result => result,
        }
    }
}
