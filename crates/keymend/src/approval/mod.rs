//! The path of a change from an operator's command to the nodes.
//!
//! A command builds a [`Change`] from the merged state of the reachable nodes. The change is either
//! approved at once with local keys, or written to a proposal file that collects approvals offline.

mod adoptions;
mod concurrency;
mod control;
mod delivery;
mod description;
mod effects;
mod exposure;
mod fencing;
mod hosts;
mod outdated_state;
mod outranked;
mod preconditions;
mod proposal;
mod rotation;
mod schedule;
mod session;
mod submission;
mod transfer;
mod versions;
mod withheld;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use keymend_api::WriteMode;
use keymend_protocol::cluster::{
    Change, ClusterState, DEFAULT_PROPOSAL_LIFETIME, Record, SignedChange,
};

pub use self::adoptions::Adoptions;
pub use self::control::{
    describe_grants, describe_operator, describe_scope, describe_target, find_replaced_client,
};
pub use self::delivery::check_delivery;
pub use self::description::{describe_change, format_timestamp};
pub use self::hosts::HostArguments;
pub use self::outranked::check_outranked_restrictions;
pub use self::preconditions::{UPDATE_HINT, check_against_state, check_expiry, get_unix_time_ms};
pub use self::proposal::{ChangeReport, add_approval, read_proposal, write_proposal};
pub use self::rotation::check_omissions;
pub use self::session::Session;
pub use self::versions::check_own_version;
pub use self::withheld::copy_genesis;
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_duration;
use crate::private_key::PrivateKey;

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
        self.apply_change(&session, session.build_change(records)).await
    }

    /// Lets the proposal expire after `max_lifetime` at the latest.
    pub fn limit_lifetime(&mut self, max_lifetime: Duration) {
        self.expires_in =
            Some(self.expires_in.unwrap_or(DEFAULT_PROPOSAL_LIFETIME).min(max_lifetime));
    }

    /// Merges the state of the reachable nodes.
    pub async fn open_session<'a>(&self, context: &'a Context) -> Result<Session<'a>> {
        Session::open(context, self.offline).await
    }

    /// Approves `signed`, the proposal at `path`. Submits it if it has a quorum, and else saves it.
    pub async fn advance_proposal(
        &self,
        session: &Session<'_>,
        path: &Path,
        mut signed: SignedChange,
    ) -> Result<()> {
        let state = session.get_state();
        let keys = self.add_approvals(&mut signed, &state)?;
        let operators = state.get_operators();
        if operators.list_approvers(&signed).count() >= operators.get_threshold() {
            return session.submit_change(signed, &keys).await;
        }
        check_expiry(&signed)?;
        session.check_change(&signed.parse_body()?)?;
        write_proposal(path, &signed, WriteMode::ReplacePublic)?;
        session.context.output.print_report(&ChangeReport::new(&signed, &state)?)?;
        let message = format!("{path:?} has no quorum yet; pass it to another operator");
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
    pub async fn apply_change(&self, session: &Session<'_>, change: Change) -> Result<()> {
        let state = session.get_state();
        let lifetime_ms = self.expires_in.unwrap_or(DEFAULT_PROPOSAL_LIFETIME).as_millis() as u64;
        let expires_at_ms = self.expires_at_ms.unwrap_or(get_unix_time_ms() + lifetime_ms);
        let mut signed = state.create_proposal(&change, expires_at_ms);
        let keys = self.add_approvals(&mut signed, &state)?;
        if !self.dry_run && self.propose.is_none() {
            return session.submit_change(signed, &keys).await;
        }
        session.check_change(&change)?;
        // T8: `--offline` defers this to the submission, which `--accept-key-loss` would not guard.
        if !self.offline {
            fencing::check_fencing(session, &change, &[]).await?;
        }
        if let Some(path) = &self.propose {
            write_proposal(path, &signed, WriteMode::CreatePublic)?;
        }
        session.context.output.print_report(&ChangeReport::new(&signed, &state)?)
    }
}
