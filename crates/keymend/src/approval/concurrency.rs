//! T8: fencings that are submitted at the same time, and that no status shows yet.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use futures_util::future::join_all;
use keymend_client::Error;
use keymend_protocol::Version;
use keymend_protocol::cluster::{Change, SignedChange};

use super::fencing::{check_fencing, list_fenced_nodes};
use super::{Session, check_against_state, check_expiry};
use crate::failure::Failure;
use crate::output::format_list;

/// The first release whose nodes take announcements.
const ANNOUNCEMENT_VERSION: &str = "0.2.0-alpha.3";

impl Session<'_> {
    /// Announces `signed`, whose body is `change`, if it fences a node. Then checks it together with
    /// the fencings that others have announced.
    pub(super) async fn check_concurrent_fencings(
        &self,
        signed: &SignedChange,
        change: &Change,
    ) -> Result<()> {
        let state = &self.initial_state;
        let is_fencing = !list_fenced_nodes(change.get_records(), state).is_empty();
        let cluster_status = self.cluster_status.as_ref();
        let Some(cluster_status) =
            cluster_status.filter(|_| is_fencing && state.is_approved_fencing(signed))
        else {
            return Ok(());
        };
        let min_version = Some(Version::parse(ANNOUNCEMENT_VERSION)?);
        let statuses = cluster_status.statuses.iter();
        let current = statuses.filter(|(_, status)| status.version >= min_version);
        let results =
            join_all(current.map(|(node_id, _)| self.client.announce_fencing(*node_id, signed)))
                .await;
        // A node that refuses lacks the rotation to these operators, and so refuses the others too.
        let is_failure = |result: &&Result<_, Error>| {
            result.as_ref().is_err_and(
                |error| !matches!(error, Error::Refused(error) if !error.code.is_retryable()),
            )
        };
        let failure_count = results.iter().filter(is_failure).count();
        ensure!(
            2 * failure_count < cluster_status.statuses.len(),
            Failure::Unavailable(format!(
                "{failure_count} nodes did not take the announcement of this fencing, so a \
                 simultaneous one could go unnoticed; repeat the command"
            ))
        );
        let mut others = BTreeMap::new();
        for other in
            results.into_iter().flatten().flatten().filter(|other| other.body != signed.body)
        {
            // A fencing that the statuses already show, or that another has replaced, is outdated.
            if !others.contains_key(&other.compute_digest())
                && state.is_approved_fencing(&other)
                && check_expiry(&other).is_ok()
                && let Ok(body) = other.parse_body()
                && check_against_state(&body, state).is_ok()
            {
                others.insert(other.compute_digest(), body);
            }
        }
        if others.is_empty() {
            return Ok(());
        }
        let (digests, others): (Vec<_>, Vec<_>) = others.into_iter().unzip();
        check_fencing(self, change, &others).await.with_context(|| {
            format!(
                "the fencings {} were announced in the last 2 minutes, and count too; repeat this \
                 one after their recoveries",
                format_list(digests)
            )
        })
    }
}
