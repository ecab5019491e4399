//! Changes that arrive in several pages (T3).
//!
//! Each page is verified when it arrives, so that only changes of the operators occupy memory. The
//! node applies them after the last page, so that it stores its state once, and never acts on a
//! destruction or a removal whose cancellation is on a later page.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use crate::api::{ErrorCode, RequestError};
use crate::cluster::{ClusterState, MergeOutcome, SignedChange};
use crate::{ChangeDigest, Instant, Node};

/// The pages are dropped when no other follows for this long.
const STAGING_TIMEOUT: Duration = Duration::from_secs(60);

/// A copy of the cluster state, with the pages of all unfinished transfers.
pub(super) struct Staging {
    id: u64,
    state: ClusterState,
    used_at: Instant,
    /// When a page last contained a new, valid change.
    pub(super) progressed_at: Instant,
}

impl Staging {
    /// A rotation that the node has applied meanwhile decides which changes are valid.
    pub(super) fn is_usable(&self, cluster: &ClusterState, now: Instant) -> bool {
        now - self.used_at < STAGING_TIMEOUT
            && self.state.get_operator_chain().starts_with(cluster.get_operator_chain())
    }

    /// Returns the digests of the valid ones among `changes`, which were staged.
    pub(super) fn list_valid_digests(
        &self,
        changes: &[SignedChange],
    ) -> impl Iterator<Item = ChangeDigest> {
        let digests = changes.iter().map(SignedChange::compute_digest);
        digests.filter(|digest| self.state.get_changes().contains_key(digest))
    }

    /// Returns the changes with `digests`, and the operator chain under which they are valid.
    pub(super) fn list_changes(&self, mut digests: BTreeSet<ChangeDigest>) -> Vec<SignedChange> {
        digests.extend(self.state.get_operator_chain());
        digests.iter().filter_map(|digest| self.state.get_changes().get(digest)).cloned().collect()
    }
}

impl Node {
    /// Verifies and keeps one page, without applying it. The first page has no `staging_id`.
    ///
    /// Returns the `staging_id` of the next page.
    pub fn stage_changes(
        &mut self,
        staging_id: Option<u64>,
        changes: &[SignedChange],
    ) -> Result<(u64, MergeOutcome), RequestError> {
        let now = self.get_now();
        self.expire_staging();
        staging_id.map(|staging_id| self.find_staging(staging_id)).transpose()?;
        let staging = self.gossip.staging.get_or_insert_with(|| Staging {
            id: self.rng.random::<u32>().into(),
            state: self.cluster.clone(),
            used_at: now,
            progressed_at: Instant::default(),
        });
        let outcome = staging.state.merge_changes(changes);
        staging.used_at = now;
        if !outcome.accepted.is_empty() {
            staging.progressed_at = now;
        }
        Ok((staging.id, outcome))
    }

    /// Returns every staged change that the node lacks, for [`Self::submit_changes`].
    pub fn list_staged_changes(&self, staging_id: u64) -> Result<Vec<SignedChange>, RequestError> {
        let staged = self.find_staging(staging_id)?.state.get_changes().iter();
        let missing = staged.filter(|(digest, _)| !self.cluster.get_changes().contains_key(digest));
        Ok(missing.map(|(_, change)| change.clone()).collect())
    }

    fn find_staging(&self, staging_id: u64) -> Result<&Staging, RequestError> {
        self.gossip.staging.as_ref().filter(|staging| staging.id == staging_id).ok_or_else(|| {
            let message = format!("the pages of upload_id {staging_id} expired; send all again");
            RequestError::new(ErrorCode::Unavailable, message)
        })
    }

    pub(super) fn expire_staging(&mut self) {
        let now = self.get_now();
        self.gossip.staging.take_if(|staging| !staging.is_usable(&self.cluster, now));
    }
}
