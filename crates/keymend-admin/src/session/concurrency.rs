//! T8: fencings that are submitted at the same time, and that no status shows yet.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use keymend_client::Error as ClientError;
use keymend_types::cluster::{Change, SignedChange};
use keymend_types::{NodeId, Version};

use super::Session;
use crate::checks::fencing::list_fenced_nodes;
use crate::checks::preconditions::{check_against_state, check_expiry};
use crate::{ClusterSnapshot, Error, Result, get_unix_time_ms};

/// The first release whose nodes take announcements.
const ANNOUNCEMENT_VERSION: &str = "0.2.0-alpha.3";

impl Session {
    /// Announces `signed`, whose body is `change`, if it fences a node. Adds the fencings that others
    /// have announced to `snapshot`, with the risk of all together.
    pub(super) async fn announce_fencing(
        &self,
        snapshot: &mut ClusterSnapshot,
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
        let min_version = Some(Version::parse(ANNOUNCEMENT_VERSION).expect("it is a version"));
        let statuses = cluster_status.statuses.iter();
        let current = statuses.filter(|(_, status)| status.version >= min_version);
        let node_ids: Vec<_> = current.map(|(node_id, _)| *node_id).collect();
        let announce_fencing = async |node_id| self.client.announce_fencing(node_id, signed).await;
        let announced =
            exchange_announcements(&node_ids, cluster_status.statuses.len(), announce_fencing)
                .await?;
        let (mut others, now_ms) = (BTreeMap::new(), get_unix_time_ms());
        for other in announced.into_iter().filter(|other| other.body != signed.body) {
            // A fencing that the statuses already show, or that another has replaced, is outdated.
            if !others.contains_key(&other.compute_digest())
                && state.is_approved_fencing(&other)
                && check_expiry(&other, now_ms).is_ok()
                && let Ok(body) = other.parse_body()
                && check_against_state(&body, state, now_ms).is_ok()
            {
                others.insert(other.compute_digest(), body);
            }
        }
        self.add_share_risk(snapshot, others.values().chain([change])).await;
        snapshot.concurrent_fencings = others;
        Ok(())
    }
}

/// Returns the fencings that `node_ids` report. Fails if half of `reachable_count` nodes do not answer.
///
/// Three majorities need no common node. So a second round follows, which reports every fencing
/// whose first round ended before this one's.
async fn exchange_announcements(
    node_ids: &[NodeId],
    reachable_count: usize,
    announce_fencing: impl AsyncFn(NodeId) -> Result<Vec<SignedChange>, ClientError>,
) -> Result<Vec<SignedChange>> {
    // A node that refuses lacks the rotation to these operators, and so refuses the others too.
    let is_failure = |result: &&Result<_, ClientError>| {
        result.as_ref().is_err_and(
            |error| !matches!(error, ClientError::Refused(error) if !error.code.is_retryable()),
        )
    };
    let mut announced = Vec::new();
    for _ in 0..2 {
        let results = join_all(node_ids.iter().map(|node_id| announce_fencing(*node_id))).await;
        let failure_count = results.iter().filter(is_failure).count();
        ensure!(
            2 * failure_count < reachable_count,
            Error::Unavailable(format!(
                "{failure_count} nodes did not take the announcement of this fencing, so a \
                 simultaneous one could go unnoticed; repeat the command"
            ))
        );
        announced.extend(results.into_iter().flatten().flatten());
    }
    Ok(announced)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use keymend_types::api::{ErrorCode, RequestError};
    use tokio::sync::watch;

    use super::*;

    /// Command N reaches node N first, then node N + 1 after that node's command, and never the third.
    #[tokio::test]
    async fn one_of_three_commands_without_a_common_node_sees_both_others() {
        let nodes = watch::Sender::new([const { Vec::new() }; 3]);
        let run_command = async |command_index: u32| {
            let announce_fencing = async |NodeId(id)| {
                if id == (command_index + 2) % 3 {
                    return Err(ClientError::Refused(RequestError::new(ErrorCode::Overloaded, "")));
                }
                let (index, mut receiver) = (id as usize, nodes.subscribe());
                let is_due = |nodes: &[Vec<_>; 3]| id == command_index || !nodes[index].is_empty();
                receiver.wait_for(is_due).await.unwrap();
                let change = SignedChange::from_body(command_index.to_string().into());
                nodes.send_modify(|nodes| nodes[index].push(change));
                Ok(nodes.borrow()[index].clone())
            };
            let announced =
                exchange_announcements(&[0, 1, 2].map(NodeId), 3, announce_fencing).await.unwrap();
            let digests: BTreeSet<_> = announced.iter().map(SignedChange::compute_digest).collect();
            digests.len()
        };
        let seen_counts = join_all([0, 1, 2].map(&run_command)).await;
        assert!(seen_counts.contains(&3), "{seen_counts:?}");
    }
}
