//! T11: the commit of changes, with their checks against the state that the entry follows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keymend_types::ChangeDigest;
use keymend_types::api::NodeStatus;
use keymend_types::cluster::{ClusterState, CommitStep, Committer, SignedChange};

use super::attestation::is_omission_attested;
use super::delayed::{Intent, list_destroyed_keys};
use super::withheld::exclude_changes;
use super::{MAX_STATUS_AGE, Session};
use crate::checks::preconditions::check_against_state;
use crate::checks::{Predecessors, Route};
use crate::operator_key::{select_submitter, sign_submission};
use crate::snapshot::{check_quorum, has_log, is_serving};
use crate::text::format_error;
use crate::{Error, OperatorKey, Refusal, Result, get_unix_time_ms};

/// Bounds the wait for voters that answer, and that have yet to merge with their peers.
const START_TIMEOUT: Duration = Duration::from_secs(3);

/// Where the changes of a commit come from, which determines their checks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// This session submits the first one. The others are its adoptions.
    Submission,
    /// An earlier command has checked them, and has left them in the cluster file.
    ClusterFile,
}

impl Session {
    /// Commits `changes` together with the uncommitted changes of the merged state, which then has
    /// the entry. The caller delivers that. Each attempt needs a signature of one of `keys`.
    pub(super) async fn commit_changes(
        &mut self,
        changes: Vec<SignedChange>,
        origin: Origin,
        intent: Intent<'_>,
        keys: &[impl OperatorKey],
    ) -> Result<()> {
        self.prepare_voters().await?;
        let mut committer = Committer::new(changes);
        if !self.list_locked_entries().is_empty() {
            committer.probe_lock(self.get_state().get_next_log_index());
        }
        let result = self.run_committer(&mut committer, origin, intent, keys).await;
        if committer.may_commit_later()
            && !matches!(result, Ok(()) | Err(Error::NotCommitted { .. }))
        {
            self.report_warning("nodes may have locked an earlier attempt, which the next command commits if it then passes its checks");
        }
        result
    }

    async fn run_committer(
        &mut self,
        committer: &mut Committer,
        origin: Origin,
        intent: Intent<'_>,
        keys: &[impl OperatorKey],
    ) -> Result<()> {
        let mut state = self.build_commit_state();
        let mut step = committer.start_attempt(&state, get_unix_time_ms());
        loop {
            step = match step {
                CommitStep::Sign { mut entry, round, changes, is_own } => {
                    sign_submission(select_submitter(keys, &state)?, &mut entry, round)?;
                    // T8: a prompt takes any time, so every check follows the last one.
                    if changes
                        .iter()
                        .any(|signed| !state.is_omission_known(&signed.compute_digest()))
                    {
                        *self = self.renew_status().await?;
                    }
                    if is_own {
                        self.check_own_entry(&state, &entry, &changes, origin, intent).await?;
                        committer.send_attempt(entry)
                    } else if let Err(error) =
                        self.check_locked_entry(&entry, &changes, intent).await
                    {
                        // The lock can be that of a command which is still running.
                        tokio::time::sleep(MAX_STATUS_AGE).await;
                        *self = self.query_nodes().await?;
                        ensure!(self.get_state().get_log_heads() != state.get_log_heads(), error);
                        CommitStep::Retry(Duration::ZERO)
                    } else {
                        committer.send_attempt(entry)
                    }
                }
                CommitStep::Send { .. } if self.is_status_outdated() => {
                    CommitStep::Retry(Duration::ZERO)
                }
                CommitStep::Send { mut voters, request } => {
                    check_length(&request, keymend_api::MAX_BODY_BYTES)?;
                    voters.retain(|node_id| {
                        self.get_cluster_status()
                            .is_some_and(|status| status.statuses.contains_key(node_id))
                    });
                    self.client.collect_votes(committer, &state, &voters, &request).await
                }
                CommitStep::Deliver(items) => {
                    self.client
                        .merge_changes(&items)
                        .refused
                        .pop()
                        .map_or(Ok(()), |(_, error)| Err(error))?;
                    // After another submitter's entry, the checks need the statuses that follow it.
                    match committer.start_attempt(&self.build_commit_state(), get_unix_time_ms()) {
                        CommitStep::Done => CommitStep::Done,
                        _ => CommitStep::Retry(Duration::ZERO),
                    }
                }
                CommitStep::Retry(max_delay) => {
                    tokio::time::sleep(rand::random_range(Duration::ZERO..=max_delay)).await;
                    *self = self.query_nodes_keeping_risks().await?;
                    self.update_voters().await?;
                    state = self.build_commit_state();
                    committer.start_attempt(&state, get_unix_time_ms())
                }
                CommitStep::Done => return Ok(()),
                CommitStep::Failed(error) => {
                    return Err(Error::NotCommitted {
                        error,
                        may_commit_later: committer.may_commit_later(),
                    });
                }
            };
        }
    }

    /// T11: returns the entries that voters report as locked.
    pub fn list_locked_entries(&self) -> BTreeSet<ChangeDigest> {
        let state = self.get_state();
        self.cluster_status.iter().flat_map(|status| status.list_locked_entries(&state)).collect()
    }

    /// Returns whether no answering node has a log, as before an upgrade. Those take any valid change.
    pub(super) fn precedes_log(&self) -> bool {
        self.get_state().get_log_heads().is_empty()
            && self.cluster_status.iter().all(|status| !status.statuses.values().any(has_log))
    }

    /// Fails without a quorum of serving voters, which spares the operator a prompt.
    async fn prepare_voters(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) =
            check_quorum(&self.get_state(), self.get_cluster_status(), is_serving)
        {
            let may_start =
                check_quorum(&self.get_state(), self.get_cluster_status(), has_log).is_ok();
            ensure!(may_start && Instant::now() < deadline, error);
            tokio::time::sleep(MAX_STATUS_AGE / 2).await;
            *self = self.query_nodes().await?;
        }
        self.update_voters().await
    }

    /// Delivers the merged state, unless a quorum of the voters has its log.
    async fn update_voters(&mut self) -> Result<()> {
        let state = self.get_state();
        let lengths = state.list_uncommitted_changes().map(|(_, signed)| signed.body.len());
        let are_carried = lengths.sum::<usize>() <= Committer::MAX_CARRIED_BYTES;
        let is_current = |status: &NodeStatus| {
            // A request for votes carries small uncommitted restrictions, but not the history of entry 0.
            let has_heads =
                !status.log_heads.is_empty() && status.log_heads.iter().eq(state.get_log_heads());
            is_serving(status)
                && ((has_heads && are_carried) || status.stored_state_digest == state.get_digest())
        };
        if check_quorum(&state, self.get_cluster_status(), is_current).is_err() {
            self.deliver_state(None).await;
            *self = self.query_nodes().await?;
        }
        Ok(())
    }

    /// T14: returns the merged state with the omitted changes that an entry may spread.
    pub(super) fn build_commit_state(&self) -> ClusterState {
        let (state, mut reporters) =
            (self.get_state(), BTreeMap::<ChangeDigest, BTreeSet<_>>::new());
        for (node_id, status) in self.cluster_status.iter().flat_map(|status| &status.statuses) {
            for digest in &status.omitted_changes {
                reporters.entry(*digest).or_default().insert(*node_id);
            }
        }
        let is_attested = |signed: &&SignedChange| {
            let node_ids = reporters.get(&signed.compute_digest());
            is_omission_attested(&state, signed, node_ids.unwrap_or(&BTreeSet::new()))
        };
        let omitted =
            self.cluster_status.iter().flat_map(|status| &status.downloads.omitted_changes);
        state.replace_omissions(omitted.filter(is_attested))
    }

    /// Checks those of `changes` that no node has yet. `entry` lists them, and follows `state`.
    async fn check_own_entry(
        &mut self,
        state: &ClusterState,
        entry: &SignedChange,
        changes: &[SignedChange],
        origin: Origin,
        intent: Intent<'_>,
    ) -> Result<()> {
        let is_new = |signed: &&SignedChange| {
            !self.get_state().get_changes().contains_key(&signed.compute_digest())
        };
        let changes: Vec<_> = changes.iter().filter(is_new).cloned().collect();
        let (Origin::Submission, Some(signed)) = (origin, changes.first()) else {
            let select_route = |digest: &ChangeDigest| self.select_file_route(digest);
            return self.require_delayed_changes(&changes, select_route, intent).await;
        };
        // The entry can lack an uncommitted change that the voters have refused.
        let listed: BTreeSet<_> = entry.parse_entry()?.changes.into_iter().collect();
        let mut unlisted: BTreeSet<_> =
            state.list_uncommitted_changes().map(|(digest, _)| digest).collect();
        unlisted.retain(|digest| !listed.contains(digest));
        if !unlisted.is_empty() {
            check_against_state(
                &signed.parse_body()?,
                &exclude_changes(state, &unlisted),
                get_unix_time_ms(),
            )?;
        }
        self.check_submission(signed, true).await
    }

    /// Repeats the checks of the `changes` of `entry`. Restrictions can have passed them without one.
    async fn check_locked_entry(
        &self,
        entry: &SignedChange,
        changes: &[SignedChange],
        intent: Intent<'_>,
    ) -> Result<()> {
        let entry = entry.compute_digest();
        if let Err(error) = self.require_delayed_changes(changes, |_| Route::Lock, intent).await {
            let bodies = Vec::from_iter(changes.iter().flat_map(SignedChange::parse_body));
            let destroyed_keys = bodies.iter().flat_map(list_destroyed_keys).collect();
            let reason = format_error(&error);
            return Err(Refusal::FailedLock { entry, reason, destroyed_keys }.into());
        }
        self.report_note(format_args!("Finishing the entry {entry} of another command."));
        Ok(())
    }

    /// Fails unless all `changes` pass their checks against the merged state.
    async fn require_delayed_changes(
        &self,
        changes: &[SignedChange],
        select_route: impl Fn(&ChangeDigest) -> Route,
        intent: Intent<'_>,
    ) -> Result<()> {
        let mut predecessors = Predecessors::new(&self.get_state());
        let errors = self
            .check_delayed_changes(
                &mut predecessors,
                changes,
                |digest, _| select_route(digest),
                intent,
            )
            .await;
        errors.into_values().next().map_or(Ok(()), Err)
    }
}

/// Fails if the JSON encoding of `value` exceeds `limit`.
pub(super) fn check_length(value: &impl serde::Serialize, limit: usize) -> Result<()> {
    let length = serde_json::to_vec(value).expect("the value has only string keys").len();
    ensure!(length <= limit, Refusal::TooLong { length, limit });
    Ok(())
}
