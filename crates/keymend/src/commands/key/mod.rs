//! `keymend key`.

mod create;
mod destruction;
mod key_list;
pub(super) mod reference;
mod refresh;
mod show;

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_admin::Session;
use keymend_api::KeySummaryBody;
use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, KeyPresence};
use keymend_protocol::cluster::KeyStatus;
use keymend_protocol::key::{EffectiveStatus, KeyDetails};
use keymend_protocol::{KeyId, Namespace};
use serde::Serialize;

pub use self::key_list::KeyListArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::key_listing::list_resolved_keys;
use crate::output::{Output, format_variant, print_diagnostic};
use crate::parsers::parse_period;

/// The namespace of keys and permissions for which none is given.
pub const DEFAULT_NAMESPACE: &str = "default";
const CONCURRENT_CHECK_COUNT: usize = 256;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Create keys, and print their IDs
    Create(create::Arguments),
    /// Print the ID, namespace, scheme, public key and status of each key
    List {
        /// Only this namespace; required unless the client may read all namespaces
        #[arg(long)]
        namespace: Option<Namespace>,
        /// Only this scheme
        #[arg(long)]
        scheme: Option<Scheme>,
        /// Only this status: enabled, frozen, disabled, pending_destruction, destroyed, unrecoverable or undetermined
        #[arg(long, value_parser = parse_status)]
        status: Option<EffectiveStatus>,
        /// Stop after this many keys
        #[arg(long)]
        limit: Option<usize>,
    },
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
            Self::List { namespace, scheme, status, limit } => {
                print_keys(context, namespace, scheme, status, limit).await
            }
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
        let key_ids = self.keys.read_key_ids()?;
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
        self.approval.apply_change(context, &session, session.build_change(records.collect())).await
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

fn parse_status(text: &str) -> Result<EffectiveStatus> {
    let status = serde_json::from_value(text.to_ascii_lowercase().replace('-', "_").into())?;
    ensure!(
        status != EffectiveStatus::Unknown,
        "expected enabled, frozen, disabled, pending_destruction, destroyed, unrecoverable or undetermined"
    );
    Ok(status)
}

async fn print_keys(
    context: &Context,
    namespace: Option<Namespace>,
    scheme: Option<Scheme>,
    status: Option<EffectiveStatus>,
    limit: Option<usize>,
) -> Result<()> {
    let mut remaining_count = limit.unwrap_or(usize::MAX);
    let mut undetermined_count = 0;
    let print_page = |keys: Vec<KeyDetails>| {
        undetermined_count += keys.iter().filter(|key| key.is_undetermined()).count();
        let mut lines = Vec::new();
        let keys = keys
            .iter()
            .filter(|key| status.is_none_or(|status| key.status == status))
            .filter(|key| scheme.is_none_or(|scheme| key.record.descriptor.scheme == scheme));
        for key in keys.take(remaining_count) {
            write_summary(context.output, &mut lines, key)?;
            remaining_count -= 1;
        }
        io::stdout().write_all(&lines)?;
        Ok(remaining_count > 0)
    };
    let result = list_resolved_keys(&context.create_client()?, namespace, print_page).await;
    let unresolved_ids = result.map_err(|error| {
        match error.downcast_ref().and_then(keymend_client::Error::get_code) {
            Some(ErrorCode::PermissionDenied) if namespace.is_none() => {
                error.context(format!("pass a namespace, as in --namespace {DEFAULT_NAMESPACE}"))
            }
            _ => error,
        }
    })?;
    for key_id in &unresolved_ids {
        print_diagnostic(format_args!("unresolved: {key_id}"));
    }
    let message = format!(
        "{undetermined_count} keys are undetermined, and {} unresolved keys may exist without a verifiable certificate; see `keymend cluster status`",
        unresolved_ids.len()
    );
    ensure!(undetermined_count == 0 && unresolved_ids.is_empty(), Failure::Incomplete(message));
    Ok(())
}

#[derive(Serialize)]
struct ListedKey {
    #[serde(flatten)]
    summary: KeySummaryBody,
    status: EffectiveStatus,
}

fn write_summary(output: Output, writer: &mut impl Write, key: &KeyDetails) -> Result<()> {
    let body = ListedKey { summary: KeySummaryBody::from(&*key.record), status: key.status };
    let KeySummaryBody { key_id, public_key, descriptor } = &body.summary;
    let status = format_variant(key.status);
    let name = key.record.descriptor.get_name().map(|name| format!(" {name}")).unwrap_or_default();
    output.write_result(
        writer,
        &body,
        format_args!(
            "{key_id} {} {} {public_key} {status}{name}",
            descriptor.namespace, descriptor.scheme
        ),
    )
}
