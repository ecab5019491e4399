//! `keymend client`.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use keymend_admin::description::describe_grants;
use keymend_admin::get_unix_time_ms;
use keymend_admin::text::format_timestamp;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::Namespace;
use keymend_protocol::cluster::{
    ClientRecord, ClusterState, FreezeTarget, Grant, Permission, Record,
};
use serde_json::json;

use super::operator::KeygenArguments;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_list, format_titled_table, format_variant};
use crate::parsers::{parse_label, parse_period, parse_public_key};

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write a new private key, and print its public key
    Keygen(KeygenArguments),
    /// Set a client's permissions, replacing its earlier ones
    Enroll {
        #[command(flatten)]
        enrollment: Enrollment,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Give a client's name and permissions to a new key, and let the old key expire
    Rotate {
        #[command(flatten)]
        rotation: Rotation,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Remove all permissions of a client
    Revoke {
        /// The client's public key, or its name if only one active client has it
        client: String,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// List the clients and their permissions
    List,
}

#[derive(Debug, Args)]
pub struct Enrollment {
    /// A label for operators, which no other active client has
    #[arg(long, value_parser = parse_label)]
    name: String,
    /// The client's public key
    #[arg(long, value_parser = parse_public_key)]
    public_key: PublicKey,
    /// The permissions: create, read, sign, refresh, inspect, export
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_permission, value_name = "PERMISSIONS")]
    allow: Vec<Permission>,
    /// The namespaces in which the permissions apply
    #[arg(long, value_delimiter = ',', default_value = super::key::DEFAULT_NAMESPACE)]
    namespace: Vec<Namespace>,
    /// Apply the permissions in all namespaces
    #[arg(long, conflicts_with = "namespace")]
    all_namespaces: bool,
    #[command(flatten)]
    expiry: ExpiryArguments,
}

#[derive(Debug, Args)]
struct ExpiryArguments {
    /// Let the key expire after this time, such as 90d [default: the client's present expiry, if any]
    #[arg(long, value_parser = parse_period, value_name = "DURATION")]
    valid_for: Option<Duration>,
    /// Remove the client's expiry
    #[arg(long, conflicts_with = "valid_for")]
    no_expiry: bool,
}

#[derive(Debug, Args)]
pub struct Rotation {
    /// The client's name or public key
    client: String,
    /// The new public key
    #[arg(long, value_parser = parse_public_key)]
    public_key: PublicKey,
    /// How long the old key stays valid, from now. A frozen key is revoked instead
    #[arg(long, default_value = "7d", value_parser = parse_period, value_name = "DURATION")]
    overlap: Duration,
    #[command(flatten)]
    expiry: ExpiryArguments,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Enroll { enrollment, approval } => {
                let grants = enrollment.list_grants()?;
                let Enrollment { name, public_key, expiry, .. } = enrollment;
                approval
                    .apply_records(context, |state| {
                        let expires_at_ms =
                            expiry.compute_expiry(state.get_client_expiry(&public_key));
                        let client =
                            ClientRecord { public_key, sequence: 0, name, grants, expires_at_ms };
                        Ok(vec![state.propose_client_record(client)])
                    })
                    .await
            }
            Self::Rotate { rotation, mut approval } => {
                // A later submission would leave too little time to deploy the new key.
                approval.limit_lifetime(rotation.overlap / 2);
                let session = approval.open_session(context).await?;
                let (state, restricted) = (session.get_state(), session.get_restricted_state());
                let clients = rotation.propose_clients(&restricted)?;
                let records = clients.map(|client| state.propose_client_record(client));
                approval.apply_change(context, &session, session.build_change(records.into())).await
            }
            Self::Revoke { client, approval } => {
                approval.apply_records(context, |state| propose_revocation(state, &client)).await
            }
            Self::List => context.list_from_state(|state| list_clients(context, state)).await,
        }
    }
}

impl Enrollment {
    fn list_grants(&self) -> Result<Vec<Grant>> {
        if self.allow.contains(&Permission::Inspect) && !self.all_namespaces {
            bail!("--allow inspect needs --all-namespaces");
        }
        let namespaces = if self.all_namespaces {
            vec![None]
        } else {
            self.namespace.iter().copied().map(Some).collect()
        };
        let list_permissions = |namespace| {
            self.allow.iter().map(move |permission| Grant { namespace, permission: *permission })
        };
        Ok(namespaces.into_iter().flat_map(list_permissions).collect())
    }
}

fn parse_permission(text: &str) -> Result<Permission> {
    let permission = Permission::ALL
        .into_iter()
        .find(|permission| format_variant(permission).eq_ignore_ascii_case(text.trim()));
    permission.ok_or_else(|| {
        anyhow::anyhow!("expected one of {}", format_list(Permission::ALL.map(format_variant)))
    })
}

/// Returns the unrevoked clients that have this name or public key, or else the revoked ones.
///
/// The expired ones come last. They are included because the nodes' clocks decide that, not this one.
pub fn select_unrevoked_clients<'a>(
    state: &'a ClusterState,
    name_or_key: &str,
) -> Result<Vec<&'a ClientRecord>> {
    let (public_key, name) = (parse_public_key(name_or_key).ok(), parse_label(name_or_key).ok());
    let clients = state.get_clients().values();
    let matches = clients.filter(|client| {
        Some(client.public_key) == public_key || Some(&client.name) == name.as_ref()
    });
    let (revoked, unrevoked): (Vec<_>, Vec<_>) =
        matches.partition(|client| client.grants.is_empty());
    let mut selected = if unrevoked.is_empty() { revoked } else { unrevoked };
    if selected.is_empty() {
        bail!("no client has the name or public key {}", keymend_api::quote_value(name_or_key));
    }
    selected.sort_by_key(|client| Reverse(client.get_expiry_ms()));
    Ok(selected)
}

fn select_active<'a>(clients: &[&'a ClientRecord]) -> Vec<&'a ClientRecord> {
    clients.iter().copied().filter(|client| client.is_active(get_unix_time_ms())).collect()
}

fn describe_ambiguity(name: &str, clients: &[&ClientRecord], remedy: &str) -> Failure {
    let public_keys =
        format_list(clients.iter().map(|client| const_hex::encode(client.public_key.0)));
    let client_count = clients.len();
    Failure::Refused(format!(
        "{client_count} active clients have the name {name:?}; {remedy}: {public_keys}"
    ))
}

fn propose_revocation(state: &ClusterState, name_or_key: &str) -> Result<Vec<Record>> {
    let clients = select_unrevoked_clients(state, name_or_key)?;
    if let active @ [_, _, ..] = select_active(&clients).as_slice() {
        bail!(describe_ambiguity(name_or_key, active, "pass one of their public keys"));
    }
    // Revoking again is harmless, and defeats an enrollment that waits in a proposal file.
    let propose_record = |client: &ClientRecord| {
        state.propose_client(client.public_key, client.name.clone(), Vec::new())
    };
    Ok(clients.into_iter().map(propose_record).collect())
}

impl ExpiryArguments {
    /// Returns the new `expires_at_ms` of a client whose expiry was `previous_ms`.
    fn compute_expiry(&self, previous_ms: Option<u64>) -> Option<u64> {
        match self.valid_for {
            Some(lifetime) => Some(get_unix_time_ms() + lifetime.as_millis() as u64),
            None => previous_ms.filter(|_| !self.no_expiry),
        }
    }
}

impl Rotation {
    /// Returns the records of the new and the old key, which still need their sequence numbers.
    fn propose_clients(&self, state: &ClusterState) -> Result<[ClientRecord; 2]> {
        let (public_key, now_ms) = (self.public_key, get_unix_time_ms());
        let clients = select_unrevoked_clients(state, &self.client)?;
        let old = match select_active(&clients).as_slice() {
            [] => bail!(Failure::Refused(format!(
                "the client {:?} is revoked or expired; use `keymend client enroll`",
                clients[0].name
            ))),
            [client] => *client,
            active => bail!(describe_ambiguity(&self.client, active, "first revoke all but one")),
        };
        if let Some(other) = state.get_clients().get(&public_key) {
            bail!(Failure::Refused(format!(
                "--public-key was already enrolled as the client {:?}",
                other.name
            )));
        }
        let expires_at_ms = self.expiry.compute_expiry(find_expiry_without_overlap(old, state));
        let new = ClientRecord { public_key, expires_at_ms, ..old.clone() };
        // A frozen key may be stolen, so it must not sign again when the freeze is lifted.
        let old = if state.find_freeze(FreezeTarget::Client(old.public_key)).is_some() {
            ClientRecord { grants: Vec::new(), expires_at_ms: None, ..old.clone() }
        } else {
            let expiry_ms = old.get_expiry_ms().min(now_ms + self.overlap.as_millis() as u64);
            ClientRecord { expires_at_ms: Some(expiry_ms), ..old.clone() }
        };
        Ok([new, old])
    }
}

/// If a rotation has set the expiry of `old`, the client's own is that of its successor in that change.
fn find_expiry_without_overlap(old: &ClientRecord, state: &ClusterState) -> Option<u64> {
    let mut changes = state.get_changes().values().filter_map(|signed| signed.parse_body().ok());
    let successor_expiry = changes.find_map(|change| match change.get_records() {
        [.., Record::Client(new), Record::Client(rotated)]
            if rotated == old && new.name == old.name =>
        {
            Some(new.expires_at_ms)
        }
        _ => None,
    });
    successor_expiry.unwrap_or(old.expires_at_ms)
}

fn list_clients(context: &Context, state: &ClusterState) -> Result<()> {
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for client in state.get_clients().values() {
        let status = match state.find_freeze(FreezeTarget::Client(client.public_key)) {
            _ if client.grants.is_empty() => "revoked",
            _ if !client.is_active(get_unix_time_ms()) => "expired",
            Some(_) => "frozen",
            None => "active",
        };
        objects.push_mut(json!(client))["status"] = status.into();
        rows.push([
            client.name.escape_debug().to_string(),
            const_hex::encode(client.public_key.0),
            status.into(),
            client.expires_at_ms.map_or("-".into(), format_timestamp),
            describe_grants(&client.grants),
        ]);
    }
    context.output.print_result(
        &json!({ "clients": objects }),
        format_titled_table(["name", "public key", "status", "expiry", "permissions"], rows),
    )
}
