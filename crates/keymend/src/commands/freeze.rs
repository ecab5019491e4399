//! `keymend freeze` and `keymend unfreeze` (T9).

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use futures_util::future::join_all;
use keymend_admin::cluster_status::get_live_nodes;
use keymend_admin::description::{describe_operator, describe_target};
use keymend_admin::text::format_timestamp;
use keymend_admin::{OperatorKey, Session, find_replaced_client, get_unix_time_ms};
use keymend_client::Client;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::cluster::{ClusterState, Freeze, FreezeTarget, PolicyScope, SignedChange};
use keymend_protocol::{ChangeDigest, Namespace};
use serde_json::json;

use super::client::select_unrevoked_clients;
use super::key::reference::KeyReference;
use super::policy::check_scope_exists;
use crate::approval::{ApprovalArguments, submit_change};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_titled_table;
use crate::parsers::parse_public_key;
use crate::private_key::PrivateKey;

const MAX_REASON_BYTES: usize = 200;
/// A lift quotes its freeze, and this many of the longest fit in one change.
const MAX_LIFT_COUNT: usize = 2048;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The private key of one operator
    #[arg(long, global = true, value_name = "FILE")]
    operator_key: Option<PathBuf>,
    /// Text for the other operators. Like all cluster state, it is public
    #[arg(long, global = true, default_value = "", hide_default_value = true)]
    reason: String,
    /// Update only the cluster file, which nodes merge when they start
    #[arg(long, global = true)]
    offline: bool,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Refuse every request of a client
    Client {
        /// The client's public key, or its name for each unrevoked key with that name
        client: String,
    },
    /// Stop signing with a key
    Key {
        /// The key's ID. NAMESPACE/NAME also works, with a client that may read the key
        key_id: KeyReference,
    },
    /// Stop signing with the keys of a namespace
    Namespace { namespace: Namespace },
    /// Stop signing with any key
    Cluster,
    /// Stop all exports to a recovery set
    Backup,
    /// List the freezes in force
    List,
}

/// Sends every node only the freezes `changes`. T10: the session checks the file's other changes.
async fn send_freezes(client: Client, changes: Vec<SignedChange>) {
    client.merge_changes(&changes);
    let (state, digests) = (
        client.get_cluster_state(),
        Vec::from_iter(changes.iter().map(SignedChange::compute_digest)),
    );
    let is_freeze = |digest: &_| digests.contains(digest);
    join_all(get_live_nodes(&state).map(|node| client.upload_state(node.node_id, &[], is_freeze)))
        .await;
}

/// Fails if no client and no known key has the frozen `namespace`, and a client has a similar one.
/// Any other unused namespace can be frozen for its future keys.
async fn check_namespace_spelling(
    context: &Context,
    session: &Session,
    namespace: Namespace,
) -> Result<()> {
    let (state, name) = (session.get_state(), namespace.to_string());
    let grants = state.get_clients().values().flat_map(|client| &client.grants);
    let names = BTreeSet::from_iter(grants.filter_map(|grant| Some(grant.namespace?.to_string())));
    let similar = names.iter().find(|other| strsim::osa_distance(other, &name) == 1);
    let Some(similar) = similar.filter(|_| !names.contains(&name)) else { return Ok(()) };
    let has_keys = match session.get_cluster_status().map(|_| context.create_client()) {
        Some(Ok(client)) => (client.list_keys(Some(namespace), Default::default(), 1).await)
            .is_ok_and(|page| !page.keys.is_empty()),
        _ => false,
    };
    ensure!(
        has_keys,
        Failure::Incomplete(format!(
            "no client and no listed key has the namespace {name}, and the similar \
             namespace {similar} is NOT frozen by this command; check the spelling"
        ))
    );
    Ok(())
}

impl Arguments {
    pub async fn run(mut self, context: &Context) -> Result<()> {
        if matches!(self.command, Command::List) {
            return context.list_from_state(|state| print_freezes(context, state)).await;
        }
        ensure!(self.reason.len() <= MAX_REASON_BYTES, "--reason exceeds {MAX_REASON_BYTES} bytes");
        let key_path = self.operator_key.as_ref().context("a freeze needs one --operator-key")?;
        let (key, mut changes) = (PrivateKey::load_operator_key(key_path)?, Vec::new());
        if let Command::Key { key_id } = &mut self.command {
            *key_id = KeyReference::Id(key_id.resolve_key_id(context).await?);
        }
        // Opening a session waits for silent nodes, so the freeze goes to the others meanwhile. If
        // the cluster file is too old for that, only the session delivers one.
        if !self.offline {
            let client = Client::new(context.load_state()?, None, context.get_client_options());
            // In an outdated file, the name can belong to another client.
            let is_name = matches!(&self.command, Command::Client { client } if parse_public_key(client).is_err());
            let is_current = !is_name || client.sync_cluster_state().await.is_ok();
            let state = client.get_cluster_state();
            if is_current && let Ok(targets) = self.list_targets(&state, &key) {
                for target in targets {
                    changes.push(self.sign_freeze(&state, &key, target)?);
                }
                tokio::spawn(send_freezes(client, changes.clone()));
            }
        }
        let session = context.open_session(self.offline).await?;
        let mut result = Ok(());
        for target in self.list_targets(&session.get_state(), &key)? {
            let state = session.get_state();
            let is_reusable = |signed: &&SignedChange| {
                let freeze = signed.parse_freeze().filter(|freeze| freeze.target == target);
                freeze.is_some_and(|freeze| state.create_freeze(freeze).body == signed.body)
            };
            let signed = match changes.iter().find(is_reusable) {
                Some(signed) => signed.clone(),
                None => self.sign_freeze(&state, &key, target)?,
            };
            // A node that lacks one freeze must not hold back the next.
            result = result
                .and(submit_change(context, &session, signed, std::slice::from_ref(&key)).await);
        }
        let scope = match self.command {
            Command::Key { key_id: KeyReference::Id(key_id) } => PolicyScope::Key(key_id),
            Command::Namespace { namespace } => {
                if let Err(error) = check_namespace_spelling(context, &session, namespace).await {
                    if result.is_ok() {
                        return Err(error);
                    }
                    context.output.print_note(format_args!("warning: {error}"));
                    return result;
                }
                PolicyScope::Namespace(namespace)
            }
            _ => return result,
        };
        check_scope_exists(context, &session, scope).await.and(result)
    }

    fn list_targets(&self, state: &ClusterState, key: &PrivateKey) -> Result<Vec<FreezeTarget>> {
        ensure!(
            state.get_operators().get_keys().contains(&key.get_public_key()),
            "--operator-key has the public key {}, which is not a current operator",
            const_hex::encode(key.get_public_key().0)
        );
        Ok(match &self.command {
            Command::Client { client } => (select_unrevoked_clients(state, client)?.iter())
                .map(|client| FreezeTarget::Client(client.public_key))
                .collect(),
            Command::Key { key_id: KeyReference::Id(key_id) } => vec![FreezeTarget::Key(*key_id)],
            Command::Key { .. } => unreachable!("`run` has resolved the name"),
            Command::Namespace { namespace } => vec![FreezeTarget::Namespace(*namespace)],
            Command::Cluster => vec![FreezeTarget::Cluster],
            Command::Backup => vec![FreezeTarget::Backup],
            Command::List => Vec::new(),
        })
    }

    fn sign_freeze(
        &self,
        state: &ClusterState,
        key: &PrivateKey,
        target: FreezeTarget,
    ) -> Result<SignedChange> {
        let (operator, reason) = (key.get_public_key(), self.reason.clone());
        let mut signed = state.create_freeze(Freeze {
            target,
            operator,
            frozen_at_ms: get_unix_time_ms(),
            reason,
        });
        key.approve_change(&mut signed)?;
        Ok(signed)
    }
}

#[derive(Debug, Args)]
pub struct UnfreezeArguments {
    /// The freezes, as `keymend freeze list` prints them
    #[arg(required_unless_present_any = ["all", "frozen_by"], conflicts_with_all = ["all", "frozen_by"])]
    digests: Vec<ChangeDigest>,
    /// Lift every freeze of the operator with this public key
    #[arg(long, value_parser = parse_public_key, value_name = "PUBLIC_KEY")]
    frozen_by: Option<PublicKey>,
    /// Lift every freeze that is in force now
    #[arg(long, conflicts_with = "frozen_by")]
    all: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl UnfreezeArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let session = self.approval.open_session(context).await?;
        let state = session.get_restricted_state();
        let mut freezes = collect_freezes(&state);
        for digest in &self.digests {
            let message = format!("change {digest} is not a freeze that is in force");
            ensure!(freezes.contains_key(digest), Failure::Refused(message));
        }
        freezes.retain(|digest, (freeze, _)| {
            self.all || self.frozen_by == Some(freeze.operator) || self.digests.contains(digest)
        });
        ensure!(!freezes.is_empty(), Failure::Refused("no such freeze is in force".into()));
        if freezes.len() > MAX_LIFT_COUNT {
            let freeze_count = freezes.len();
            context.output.print_note(format_args!(
                "This lifts {MAX_LIFT_COUNT} of {freeze_count} freezes; repeat the command."
            ));
        }
        let lifted = freezes.values().take(MAX_LIFT_COUNT);
        let mut records: Vec<_> = lifted.clone().map(|(_, signed)| signed.propose_lift()).collect();
        // Naming a freeze revives a replaced key on purpose. The change shows that by repeating its grants.
        let revived: BTreeSet<_> = (lifted.filter(|_| !self.digests.is_empty()))
            .filter_map(|(freeze, _)| find_replaced_client(freeze, &state, get_unix_time_ms()))
            .collect();
        let valid_state = session.get_state();
        records.extend(
            revived.into_iter().map(|client| valid_state.propose_client_record(client.clone())),
        );
        self.approval.apply_change(context, &session, session.build_change(records)).await
    }
}

/// Returns the freezes in force with their changes, be those valid or omitted (T6).
fn collect_freezes(state: &ClusterState) -> BTreeMap<ChangeDigest, (&Freeze, &SignedChange)> {
    let omitted: BTreeMap<_, _> = state.list_omitted_changes().collect();
    let get_change = |digest| state.get_changes().get(digest).unwrap_or_else(|| omitted[digest]);
    state.list_freezes().map(|(digest, freeze)| (*digest, (freeze, get_change(digest)))).collect()
}

fn print_freezes(context: &Context, state: &ClusterState) -> Result<()> {
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for (digest, (freeze, _)) in collect_freezes(state) {
        objects.push_mut(json!(freeze))["digest"] = json!(digest);
        rows.push([
            digest.to_string(),
            format_timestamp(freeze.frozen_at_ms),
            describe_target(freeze.target, state),
            describe_operator(&freeze.operator, state),
            freeze.reason.escape_debug().to_string(),
        ]);
    }
    context.output.print_result(
        &json!({ "freezes": objects }),
        format_titled_table(["digest", "time", "target", "operator", "reason"], rows),
    )
}
