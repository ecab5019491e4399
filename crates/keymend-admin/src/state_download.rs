//! The download of the cluster states that the nodes report (T3, T6).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::future::join_all;
use keymend_client::Client;
use keymend_crypto::THRESHOLD;
use keymend_types::api::NodeStatus;
use keymend_types::cluster::{ClusterState, SignedChange};
use keymend_types::{ChangeDigest, NodeId, StateDigest};

use crate::text::{format_error, format_list};
use crate::{Error, Result};

/// The changes that the answering nodes have. Nothing here is verified.
#[derive(Default)]
pub struct StateDownloads {
    /// The changes that are valid or committed on a node, and the entries of its log.
    pub changes: Vec<SignedChange>,
    /// T6: the changes that a rotation omitted on a node, and that await a decision there.
    pub omitted_changes: Vec<SignedChange>,
    /// The error of each node that answered the status query, and whose changes are unknown.
    pub errors: BTreeMap<NodeId, String>,
    finished: BTreeSet<Resource>,
    /// The part of `changes` that has exactly this digest.
    state_ranges: BTreeMap<StateDigest, Range<usize>>,
}

/// What a status announces.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Resource {
    State(StateDigest),
    Omissions(Vec<ChangeDigest>),
}

/// The result of the requests for one resource.
#[derive(Default)]
struct Download {
    changes: Vec<SignedChange>,
    /// How many of the last `changes` form the answer that has the announced digests.
    exact_count: usize,
    errors: BTreeMap<NodeId, String>,
}

impl StateDownloads {
    /// Downloads what `statuses` announce and is still unknown. `client` merges the valid changes.
    pub async fn download_missing(
        &mut self,
        client: &Client,
        statuses: &BTreeMap<NodeId, NodeStatus>,
    ) {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for (node_id, status) in statuses {
            let omissions = Some(status.omitted_changes.clone()).filter(|list| !list.is_empty());
            let resources = omissions.map(Resource::Omissions).into_iter();
            for resource in resources.chain([Resource::State(status.stored_state_digest)]) {
                sources.entry(resource).or_default().push(*node_id);
            }
        }
        sources.retain(|resource, _| !self.finished.contains(resource));
        let downloads = sources.iter().map(|(resource, nodes)| resource.download(client, nodes));
        self.errors.clear();
        for (resource, download) in sources.keys().zip(join_all(downloads).await) {
            match resource {
                Resource::State(digest) => {
                    self.changes.extend(download.changes);
                    let end = self.changes.len();
                    self.state_ranges.insert(*digest, end - download.exact_count..end);
                }
                Resource::Omissions(_) => self.omitted_changes.extend(download.changes),
            }
            self.finished.extend(download.errors.is_empty().then(|| resource.clone()));
            self.errors.extend(download.errors);
        }
    }

    /// T10: returns the changes that at least 3 of `statuses` announce, and so an honest node.
    pub fn list_attested_changes(
        &self,
        statuses: &BTreeMap<NodeId, NodeStatus>,
    ) -> Vec<SignedChange> {
        let mut reports = BTreeMap::new();
        for (digest, range) in &self.state_ranges {
            let nodes = statuses.values().filter(|status| status.stored_state_digest == *digest);
            let (node_count, changes) = (nodes.count(), self.changes[range.clone()].iter());
            // An answer can repeat a change.
            let distinct = changes.map(|signed| (signed.compute_digest(), signed));
            for (change_digest, signed) in BTreeMap::from_iter(distinct) {
                let (count, copies) = reports.entry(change_digest).or_insert((0, Vec::new()));
                *count += node_count;
                // A digest covers no approvals, so a corrupt node's copy can be invalid.
                copies.push(signed);
            }
        }
        let attested = reports.into_values().filter(|(count, _)| *count >= THRESHOLD);
        attested.flat_map(|(_, copies)| copies).cloned().collect()
    }

    /// T6: returns `state` with the restrictions that any node keeps after an omission.
    pub fn add_omissions(&self, state: &ClusterState) -> ClusterState {
        state.replace_omissions(self.changes.iter().chain(&self.omitted_changes))
    }

    /// Fails with [`Error::Incomplete`] if the changes of any node are unknown.
    pub fn check_complete(&self) -> Result<()> {
        if self.errors.is_empty() { Ok(()) } else { Err(Error::Incomplete(self.describe_errors())) }
    }

    /// Fails with [`Error::Unavailable`] if the changes of 3 nodes, or of all `answer_count`, are unknown.
    /// Fewer may be corrupt, and must not be able to hold back a change.
    pub fn check_usable(&self, answer_count: usize) -> Result<()> {
        let is_usable = self.errors.is_empty() || self.errors.len() < THRESHOLD.min(answer_count);
        if is_usable { Ok(()) } else { Err(Error::Unavailable(self.describe_errors())) }
    }

    fn describe_errors(&self) -> String {
        format!(
            "nodes {} may have further changes, whose download failed ({}); on a slow link, raise \
             --timeout",
            format_list(self.errors.keys()),
            self.errors.values().next().map_or("", String::as_str)
        )
    }
}

impl Resource {
    /// Asks up to 3 of `node_ids`, and so an honest one, until an answer has the announced digests.
    async fn download(&self, client: &Client, node_ids: &[NodeId]) -> Download {
        let state = client.get_cluster_state();
        if *self == Self::State(state.get_digest()) {
            let changes = state.list_portable_changes();
            return Download { exact_count: changes.len(), changes, ..Download::default() };
        }
        let (mut download, mut answered) = (Download::default(), Vec::new());
        let mut last_error = None;
        for &node_id in node_ids.iter().take(THRESHOLD) {
            let result = match self {
                Self::State(_) => client
                    .fetch_cluster_state(node_id)
                    .await
                    .map(|file| [file.changes, file.log].concat()),
                Self::Omissions(_) => client.fetch_omitted_changes(node_id).await,
            };
            match result {
                Ok(changes) => {
                    let is_exact = self.is_matched_by(&changes);
                    // T12: an honest node has taken their uncommitted changes from its cluster file.
                    if is_exact && node_ids.len() >= THRESHOLD && matches!(self, Self::State(_)) {
                        client.merge_changes(&changes);
                    }
                    download.exact_count = if is_exact { changes.len() } else { 0 };
                    download.changes.extend(changes);
                    if is_exact {
                        return download;
                    }
                    // Its state can have changed since the status. It does not speak for its peers.
                    answered.push(node_id);
                }
                Err(error) => last_error = Some(format_error(&error)),
            }
        }
        if let Some(error) = last_error {
            let unread = node_ids.iter().filter(|node_id| !answered.contains(node_id));
            download.errors.extend(unread.map(|node_id| (*node_id, error.clone())));
        }
        download
    }

    fn is_matched_by(&self, changes: &[SignedChange]) -> bool {
        let digests: BTreeSet<_> = changes.iter().map(SignedChange::compute_digest).collect();
        match self {
            Self::State(expected) => compute_state_digest(changes) == *expected,
            Self::Omissions(expected) => expected.iter().all(|digest| digests.contains(digest)),
        }
    }
}

/// Returns the digest of a state with exactly `changes`, without verifying them.
fn compute_state_digest(changes: &[SignedChange]) -> StateDigest {
    let (entries, changes): (Vec<_>, Vec<_>) = changes.iter().partition(|signed| signed.is_entry());
    let mut listed = BTreeSet::new();
    for entry in entries.iter().filter_map(|signed| signed.parse_entry().ok()) {
        listed.extend(entry.parents.into_iter().chain(entry.changes));
    }
    let [heads, uncommitted] = [entries, changes].map(|items| {
        let digests = items.into_iter().map(SignedChange::compute_digest);
        digests.filter(|digest| !listed.contains(digest)).collect::<BTreeSet<_>>()
    });
    ClusterState::hash_digests(heads.iter().chain(&uncommitted))
}
