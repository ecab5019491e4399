//! The path of a change from an operator's command to the nodes.
//!
//! A command builds a [`Change`] from the merged state of the reachable nodes. The change is either
//! approved at once with local keys, or collects approvals as a proposal: in a file, or on the nodes.

mod proposal;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use keymend_admin::{
    ChangeReport, Error, Overrides, Refusal, Session, SubmitError, check_approval,
    compute_schedule_times, get_unix_time_ms,
};
use keymend_api::WriteMode;
use keymend_protocol::cluster::{
    Change, ClusterState, DEFAULT_PROPOSAL_LIFETIME, KeyStatus, Record, SignedChange,
};
use keymend_protocol::{ChangeDigest, KeyId};

pub use self::proposal::{
    ProposalLocation, add_approval, read_adoptions, read_proposal, write_proposal,
};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_duration;
use crate::private_key::PrivateKey;

/// The options that permit the replacement of a node for which no blank host waits.
#[derive(Clone, Copy, Debug, Args)]
pub struct HostArguments {
    /// Replace a node although its current incarnation still answers
    #[arg(long)]
    fence_running: bool,
    /// Replace a node although no waiting host presents its node ID and the new public key
    #[arg(long)]
    skip_host_check: bool,
}

impl HostArguments {
    /// Opens a session, and waits for the hosts of the replacements among the result of `build_records`.
    pub async fn open_checked_session(
        self,
        context: &Context,
        is_offline: bool,
        build_records: impl Fn(&ClusterState) -> Result<Vec<Record>>,
    ) -> Result<(Session, Vec<Record>)> {
        let (mut session, Self { fence_running, skip_host_check }) =
            (context.open_session(is_offline).await?, self);
        session.overrides = Overrides { fence_running, skip_host_check, ..session.overrides };
        session.wait_for_replacements(build_records).await
    }
}

async fn repeat_change(
    context: &Context,
    session: &Session,
    change: &Change,
    keys: &[PrivateKey],
) -> Result<()> {
    let (delivery, result) = session.repeat_change(change, keys).await;
    context.output.print_report(&delivery)?;
    Ok(result?)
}

/// Returns the entry, the reason and the destroyed keys of the lock at which `result` has failed.
fn find_failed_lock(result: &Result<()>) -> Option<(ChangeDigest, &str, &[KeyId])> {
    match result.as_ref().err()?.downcast_ref()? {
        Error::Refused(Refusal::FailedLock { entry, reason, destroyed_keys }) => {
            Some((*entry, reason, destroyed_keys))
        }
        _ => None,
    }
}

/// Returns whether `other` disables a key of `change`, or schedules its destruction.
fn restricts_keys(other: &Change, change: &Change) -> bool {
    let list_keys = |change: &Change, is_selected: fn(KeyStatus) -> bool| {
        BTreeSet::from_iter(change.get_records().iter().filter_map(|record| match record {
            Record::KeyStatus(key) if is_selected(key.status) => Some(key.key_id),
            _ => None,
        }))
    };
    !list_keys(other, |status| !matches!(status, KeyStatus::Enabled | KeyStatus::Destroyed))
        .is_disjoint(&list_keys(change, |_| true))
}

/// Submits `signed`, and prints its delivery even if that is incomplete.
pub async fn submit_change(
    context: &Context,
    session: &Session,
    signed: SignedChange,
    keys: &[PrivateKey],
) -> Result<()> {
    match session.submit_change(signed, keys).await {
        Ok(report) => context.output.print_report(&report),
        Err(SubmitError { error, report }) => {
            report.iter().try_for_each(|report| context.output.print_report(report))?;
            Err(error.into())
        }
    }
}

/// Publishes `signed`, and describes it.
pub async fn publish_proposal(
    context: &Context,
    session: &Session,
    signed: &SignedChange,
) -> Result<()> {
    let node_count = session.publish_proposal(signed).await?;
    context.output.print_report(&ChangeReport::from_proposal(signed, &session.get_state())?)?;
    context
        .output
        .print_note(format_args!("Published on {node_count} nodes; see `keymend proposal list`."));
    Ok(())
}

/// What happens to the change that a command builds.
#[derive(Debug, Args)]
#[command(next_help_heading = "Approval")]
pub struct ApprovalArguments {
    /// Approve with this operator's private key; repeat for each operator
    #[arg(long, value_name = "FILE", required_unless_present_any = ["propose", "dry_run"])]
    operator_key: Vec<PathBuf>,
    /// Write the change to a new proposal file instead of submitting it
    #[arg(long, value_name = "FILE")]
    pub propose: Option<PathBuf>,
    /// Publish the change on the nodes as a proposal instead of submitting it
    #[arg(long, conflicts_with_all = ["propose", "dry_run", "offline", "force"])]
    publish: bool,
    /// The time within which the change must be submitted [default: 7d]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    expires_in: Option<Duration>,
    /// Replaces `expires_in` for a change whose records depend on its expiry.
    #[arg(skip)]
    expires_at_ms: Option<u64>,
    /// Only describe the change
    #[arg(long, conflicts_with = "propose")]
    pub dry_run: bool,
    /// Use and update only the cluster file, for example while no node runs
    #[arg(long)]
    pub offline: bool,
    /// Without a quorum of nodes, save the change in the cluster file; a node takes it from its own copy
    #[arg(long, conflicts_with_all = ["offline", "dry_run", "propose"])]
    pub force: bool,
}

impl ApprovalArguments {
    /// Builds a change with `build_records`, and describes, writes or submits it.
    pub async fn apply_records(
        &self,
        context: &Context,
        build_records: impl FnOnce(&ClusterState) -> Result<Vec<Record>>,
    ) -> Result<()> {
        let session = self.open_session(context).await?;
        let records = build_records(&session.get_state())?;
        self.apply_change(context, &session, session.build_change(records)).await
    }

    /// Ends a repeated command whose change the state has. After an interruption, the nodes may lack it.
    pub async fn complete_earlier_change(&self, session: &Session) -> Result<()> {
        if !self.offline && !self.dry_run && !self.is_proposal() {
            session.sync_nodes(&[] as &[PrivateKey]).await.1?;
        }
        Ok(())
    }

    /// Lets the proposal expire after `max_lifetime` at the latest.
    pub fn limit_lifetime(&mut self, max_lifetime: Duration) {
        self.expires_in =
            Some(self.expires_in.unwrap_or(DEFAULT_PROPOSAL_LIFETIME).min(max_lifetime));
    }

    /// Sets the expiry of a schedule, and returns the end of its `waiting_period`.
    pub fn plan_schedule(&mut self, waiting_period: Duration) -> u64 {
        let is_direct = !self.is_proposal() && !self.offline;
        let (expires_at_ms, not_before_ms) =
            compute_schedule_times(waiting_period, self.expires_in, is_direct, get_unix_time_ms());
        self.expires_at_ms = Some(expires_at_ms);
        not_before_ms
    }

    /// Returns whether the change waits for further approvals.
    pub fn is_proposal(&self) -> bool {
        self.propose.is_some() || self.publish
    }

    /// Merges the state of the reachable nodes.
    pub async fn open_session(&self, context: &Context) -> Result<Session> {
        let mut session = context.open_session(self.offline).await?;
        session.overrides.force = self.force;
        Ok(session)
    }

    /// Approves `signed`, the proposal at `location`. Submits it if it has a quorum, and else saves it.
    pub async fn advance_proposal(
        &self,
        context: &Context,
        session: &Session,
        location: &ProposalLocation,
        mut signed: SignedChange,
    ) -> Result<()> {
        let state = session.get_state();
        let keys = self.add_approvals(&mut signed, &state)?;
        let operators = state.get_operators();
        if operators.list_approvers(&signed).count() >= operators.get_threshold() {
            return submit_change(context, session, signed, &keys).await;
        }
        check_approval(&state, &signed, session.overrides, get_unix_time_ms())?;
        location.save_proposal(session, &signed).await?;
        context.output.print_report(&ChangeReport::from_proposal(&signed, &state)?)?;
        let message = format!("{location} has no quorum yet; pass it to another operator");
        Err(Failure::Incomplete(message).into())
    }

    fn add_approvals(
        &self,
        signed: &mut SignedChange,
        state: &ClusterState,
    ) -> Result<Vec<PrivateKey>> {
        self.operator_key.iter().map(|path| add_approval(signed, state, path)).collect()
    }

    /// Describes `change`, writes it to the proposal file, or submits it.
    pub async fn apply_change(
        &self,
        context: &Context,
        session: &Session,
        change: Change,
    ) -> Result<()> {
        match session.cancels_destruction(&change) {
            true => self.apply_cancellation(context, session, &change).await,
            false => self.approve_change(context, session, change).await,
        }
    }

    /// P10: delivers the destruction that the cluster file has for the keys of `change`. A quorum has
    /// approved that, so one operator can repeat it.
    pub async fn repeat_destruction(
        &self,
        context: &Context,
        session: &Session,
        change: Change,
    ) -> Result<()> {
        ensure!(
            !self.dry_run && !self.is_proposal(),
            "the cluster file has an approved destruction of these keys that the nodes lack; \
             `keymend key destroy` with one --operator-key, and without a proposal, delivers it"
        );
        let state = session.get_state();
        let keys = self.add_approvals(&mut state.create_proposal(&change, 0), &state)?;
        repeat_change(context, session, &change, &keys).await
    }

    /// T8: delivers the replacement that the cluster file has for the nodes of `change`. The risk
    /// that `change` accepts can exceed the stored one, so this needs a quorum.
    pub async fn repeat_replacement(
        &self,
        context: &Context,
        session: &Session,
        change: Change,
    ) -> Result<()> {
        let state = session.get_state();
        let mut signed = state.create_proposal(&change, 0);
        let keys = self.add_approvals(&mut signed, &state)?;
        let threshold = state.get_operators().get_threshold();
        ensure!(
            !self.dry_run && !self.is_proposal() && signed.approvals.len() >= threshold,
            "the cluster file has a committed approval of these public keys that the nodes lack; \
             this command delivers it with the --operator-key of a quorum of {threshold}, and \
             without a proposal"
        );
        repeat_change(context, session, &change, &keys).await
    }

    /// P10: neither a withheld change nor a lock blocks a cancellation.
    ///
    /// Beside a failing lock, the keys are first disabled, which needs no commit. A locked destruction
    /// of only those keys is then harmless, and is finished. The override of a running command's lock
    /// can fork the log, so it is left for a lock that destroys further keys too.
    async fn apply_cancellation(
        &self,
        context: &Context,
        session: &Session,
        change: &Change,
    ) -> Result<()> {
        let session = session.bypass_withheld_changes(change).await;
        let state = session.get_state();
        let propose_records = |state: &ClusterState| {
            let propose_again = |record: &Record| match record {
                Record::KeyStatus(key) => state.propose_key_status(key.key_id, key.status),
                other => other.clone(),
            };
            Vec::from_iter(change.get_records().iter().map(propose_again))
        };
        let mut records = propose_records(&state);
        // A lock that outlasts the approvals of a proposal is not that of a running command.
        if self.is_proposal() && !change.is_restriction() {
            records.extend(session.list_locked_entries().into_iter().map(Record::OverrideLock));
        }
        let mut result =
            self.approve_change(context, &session, session.build_change(records.clone())).await;
        if find_failed_lock(&result).is_some() && !change.is_restriction() {
            let disabling = self.disable_keys(context, &session, &state, change).await?;
            let next = session.get_state();
            // P10: a concurrent restriction still outdates the enabling.
            if !next.get_changes().iter().any(|(digest, signed)| {
                *digest != disabling
                    && !state.get_changes().contains_key(digest)
                    && signed.parse_body().is_ok_and(|other| restricts_keys(&other, change))
            }) {
                records = propose_records(&next);
            }
            result =
                self.approve_change(context, &session, session.build_change(records.clone())).await;
        }
        let Some((entry, reason, destroyed_keys)) = find_failed_lock(&result) else {
            return result;
        };
        let is_destroyed = |record: &Record| matches!(record, Record::KeyStatus(key) if destroyed_keys.contains(&key.key_id));
        if !records.iter().any(is_destroyed) {
            return result;
        }
        context
            .output
            .print_note(format_args!("Abandoning the entry {entry} of another command: {reason}."));
        records.push(Record::OverrideLock(entry));
        self.approve_change(context, &session, session.build_change(records)).await
    }

    /// Disables the keys of `change` that are scheduled or destroyed in `state`. Returns the digest of that.
    async fn disable_keys(
        &self,
        context: &Context,
        session: &Session,
        state: &ClusterState,
        change: &Change,
    ) -> Result<ChangeDigest> {
        let records = change.get_records().iter().filter_map(|record| match record {
            Record::KeyStatus(key) if state.get_key_status(&key.key_id) > KeyStatus::Disabled => {
                Some(state.propose_key_status(key.key_id, KeyStatus::Disabled))
            }
            _ => None,
        });
        let expires_at_ms = get_unix_time_ms() + DEFAULT_PROPOSAL_LIFETIME.as_millis() as u64;
        let mut signed =
            state.create_proposal(&state.propose_records(records.collect()), expires_at_ms);
        let (keys, digest) = (self.add_approvals(&mut signed, state)?, signed.compute_digest());
        let note = "Another command has locked an entry, so the keys are first disabled, which cancels their destruction.";
        context.output.print_note(note);
        if let Err(SubmitError { error, .. }) = session.submit_change(signed, &keys).await {
            context.output.print_note(format_args!("warning: {error}"));
        }
        Ok(digest)
    }

    async fn approve_change(
        &self,
        context: &Context,
        session: &Session,
        change: Change,
    ) -> Result<()> {
        let state = session.get_state();
        let lifetime_ms = self.expires_in.unwrap_or(DEFAULT_PROPOSAL_LIFETIME).as_millis() as u64;
        let expires_at_ms = self.expires_at_ms.unwrap_or(get_unix_time_ms() + lifetime_ms);
        let mut signed = state.create_proposal(&change, expires_at_ms);
        let keys = self.add_approvals(&mut signed, &state)?;
        if !self.dry_run && !self.is_proposal() {
            return submit_change(context, session, signed, &keys).await;
        }
        session.check_proposal(&signed).await?;
        if let Some(path) = &self.propose {
            write_proposal(path, &signed, WriteMode::CreatePublic)?;
        }
        if self.publish {
            return publish_proposal(context, session, &signed).await;
        }
        context.output.print_report(&ChangeReport::from_proposal(&signed, &state)?)
    }
}
