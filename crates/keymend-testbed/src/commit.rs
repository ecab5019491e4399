//! T11: commits changes without the checks of `keymend-admin`, as tests of faults must.

use std::time::Duration;

use keymend_api::ClusterFile;
use keymend_client::{Client, SubmitReport};
use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{ClusterState, CommitError, CommitStep, Committer, SignedChange};

use crate::TestbedError;
use crate::operators::get_unix_time_ms;

/// Bounds each request of a commit, so that silent nodes delay it little.
const VOTE_TIMEOUT: Duration = Duration::from_secs(3);

/// Commits `change` as the operator with `key`, and merges the entry into the state of `client`.
/// Returns what the nodes need, which is only `change` if there is no quorum of nodes with a log.
pub async fn commit_change(
    client: &Client,
    key: &SigningKey,
    change: SignedChange,
) -> Result<Vec<SignedChange>, TestbedError> {
    let (client, digest) = (client.with_timeout(VOTE_TIMEOUT), change.compute_digest());
    // The client has merged the change, which the state that the entry follows lacks.
    let build_parent_state = || {
        let state = client.get_cluster_state();
        let mut file = ClusterFile::from_state(&state);
        file.changes.retain(|other| other.body != change.body || state.is_committed(&digest));
        file.to_state()
    };
    let (mut committer, mut state) = (Committer::new(vec![change.clone()]), build_parent_state()?);
    let (mut step, mut items) = (committer.start_attempt(&state, get_unix_time_ms()), Vec::new());
    loop {
        step = match step {
            CommitStep::Sign { mut entry, round, .. } => {
                entry.add_submission(key, round);
                committer.send_attempt(entry)
            }
            CommitStep::Send { voters, request } => {
                client.collect_votes(&mut committer, &state, &voters, &request).await
            }
            CommitStep::Deliver(certified) => {
                client.merge_changes(&certified);
                items = certified;
                if client.get_cluster_state().is_committed(&digest) {
                    CommitStep::Done
                } else {
                    CommitStep::Retry(Duration::ZERO)
                }
            }
            CommitStep::Retry(max_delay) => {
                tokio::time::sleep(rand::random_range(Duration::ZERO..=max_delay)).await;
                client.sync_cluster_state().await?;
                state = build_parent_state()?;
                client.deliver_changes(list_prerequisites(&state)).await?;
                committer.start_attempt(&state, get_unix_time_ms())
            }
            CommitStep::Done | CommitStep::Failed(CommitError::NoQuorum { .. }) => {
                items.extend(list_heads(&client.get_cluster_state()));
                items.push(change);
                return Ok(items);
            }
            CommitStep::Failed(error) => return Err(error.into()),
        };
    }
}

/// Like [`commit_change`], and sends the result to every node.
pub async fn submit_change(
    client: &Client,
    key: &SigningKey,
    change: SignedChange,
) -> Result<SubmitReport, TestbedError> {
    Ok(client.deliver_changes(commit_change(client, key, change).await?).await?)
}

fn list_heads(state: &ClusterState) -> Vec<SignedChange> {
    state.get_log_heads().iter().filter_map(|head| state.get_log_entry(head)).cloned().collect()
}

/// Returns what the voters need for an entry that follows `state`. A request for entry 0 does not
/// carry the other changes that it lists, such as the approvals of concurrent replacements.
fn list_prerequisites(state: &ClusterState) -> Vec<SignedChange> {
    if !state.get_log_heads().is_empty() {
        return list_heads(state);
    }
    let uncommitted = state.list_uncommitted_changes().map(|(_, signed)| signed.clone());
    uncommitted
        .filter(|signed| signed.parse_body().is_ok_and(|change| change.is_pending_kind()))
        .collect()
}
