//! `keymend key`.

mod create;
mod destruction;
mod key_list;
mod list;
pub(super) mod reference;
mod refresh;
mod show;

use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use futures_util::{StreamExt, TryStreamExt, stream};
pub use keymend_admin::DEFAULT_NAMESPACE;
use keymend_admin::Session;
use keymend_protocol::KeyId;
use keymend_protocol::api::KeyPresence;
use keymend_protocol::cluster::KeyStatus;

pub use self::key_list::KeyListArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_period;

/// The namespace of keys and permissions for which none is given.
const CONCURRENT_CHECK_COUNT: usize = 256;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create keys, and print their IDs
    Create(create::Arguments),
    /// Print the ID, namespace, scheme, public key and status of each key
    List(list::Arguments),
    /// Print a key's status, public key, addresses, holders and version
    Show(show::Arguments),
    /// Replace the shares of keys; their public keys do not change
    Refresh(refresh::Arguments),
    /// Refuse all signatures with keys
    Disable(StatusArguments),
    /// Let keys sign again, and cancel their scheduled destruction
    Enable(StatusArguments),
    /// Disable keys, and start the waiting period that precedes their destruction
    ScheduleDestruction {
        /// The time from the expiry of this change until `key destroy` is accepted
        #[arg(long, default_value = "30d", value_parser = parse_period, value_name = "DURATION")]
        waiting_period: Duration,
        #[command(flatten)]
        keys: StatusArguments,
    },
    /// Erase the shares of keys whose waiting period has ended; this cannot be undone
    Destroy(StatusArguments),
}

#[derive(Debug, Args)]
#[command(mut_group("keys", |group| group.required(true)))]
pub struct StatusArguments {
    #[command(flatten)]
    keys: KeyListArguments,
    /// Accept IDs that 3 holders cannot confirm; a mistyped ID then leaves the real key unchanged
    #[arg(long)]
    allow_unconfirmed: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Create(arguments) => arguments.run(context).await,
            Self::List(arguments) => arguments.run(context).await,
            Self::Show(arguments) => arguments.run(context).await,
            Self::Refresh(arguments) => arguments.run(context).await,
            Self::Disable(keys) => keys.set_status(context, false, |_| KeyStatus::Disabled).await,
            Self::Enable(keys) => keys.set_status(context, false, |_| KeyStatus::Enabled).await,
            Self::ScheduleDestruction { waiting_period, keys } => {
                keys.set_status(context, true, |approval| KeyStatus::PendingDestruction {
                    not_before_ms: approval.plan_schedule(waiting_period),
                })
                .await
            }
            Self::Destroy(keys) => keys.set_status(context, true, |_| KeyStatus::Destroyed).await,
        }
    }
}

impl StatusArguments {
    async fn set_status(
        mut self,
        context: &Context,
        is_destruction: bool,
        build_status: impl FnOnce(&mut ApprovalArguments) -> KeyStatus,
    ) -> Result<()> {
        let key_ids = self.keys.read_key_ids(context).await?;
        let session = self.approval.open_session(context).await?;
        let state = session.get_state();
        // A key with a status was confirmed when it got that status.
        let new_ids = key_ids.iter().filter(|id| !state.get_key_statuses().contains_key(id));
        let checks = stream::iter(new_ids).map(|key_id| self.confirm_key(&session, *key_id));
        checks.buffered(CONCURRENT_CHECK_COUNT).try_collect::<()>().await?;
        let destroyed_ids =
            key_ids.iter().copied().filter(|_| is_destruction && !self.approval.offline);
        let hashes = destruction::propose_public_key_hashes(context, &state, destroyed_ids).await;
        let status = build_status(&mut self.approval);
        let records = key_ids.iter().map(|key_id| state.propose_key_status(*key_id, status));
        let records = records.chain(hashes);
        let change = session.build_change(records.collect());
        if status == KeyStatus::Destroyed && session.has_undelivered_destruction(&key_ids) {
            return self.approval.repeat_destruction(context, &session, change).await;
        }
        self.approval.apply_change(context, &session, change).await
    }

    async fn confirm_key(&self, session: &Session, key_id: KeyId) -> Result<()> {
        let presence = match session.get_cluster_status() {
            Some(_) => session.client.get_key_presence(key_id).await,
            None => KeyPresence::Unknown,
        };
        match presence {
            KeyPresence::Absent => {
                bail!(Failure::Refused(format!("key_id {key_id} does not exist")))
            }
            KeyPresence::Unknown if !self.allow_unconfirmed => {
                bail!(Failure::Unavailable(format!(
                    "fewer than 3 holders confirm that key_id {key_id} exists; check the ID, and pass \
                 --allow-unconfirmed"
                )))
            }
            _ => Ok(()),
        }
    }
}
