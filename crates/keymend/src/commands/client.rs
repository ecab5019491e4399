//! `keymend client`.

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use keymend_crypto::identity::PublicKey;
use keymend_protocol::Namespace;
use keymend_protocol::cluster::{ClientRecord, ClusterState, Grant, Permission, Record};
use serde_json::json;

use super::operator::KeygenArguments;
use crate::approval::{ApprovalArguments, describe_grants};
use crate::cluster_status::ClusterStatus;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_list, format_titled_table, format_variant};
use crate::parsers::{parse_label, parse_public_key};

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
    /// The permissions: create, read, sign, refresh, inspect
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_permission, value_name = "PERMISSIONS")]
    allow: Vec<Permission>,
    /// The namespaces in which the permissions apply
    #[arg(long, value_delimiter = ',', default_value = super::key::DEFAULT_NAMESPACE)]
    namespace: Vec<Namespace>,
    /// Apply the permissions in all namespaces
    #[arg(long, conflicts_with = "namespace")]
    all_namespaces: bool,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Keygen(arguments) => arguments.run(context),
            Self::Enroll { enrollment, approval } => {
                let grants = enrollment.list_grants()?;
                let Enrollment { name, public_key, .. } = enrollment;
                approval
                    .apply_records(context, |state| {
                        Ok(vec![state.propose_client(public_key, name, grants)])
                    })
                    .await
            }
            Self::Revoke { client, approval } => {
                approval.apply_records(context, |state| propose_revocation(state, &client)).await
            }
            Self::List => list_clients(context).await,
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

fn propose_revocation(state: &ClusterState, name_or_key: &str) -> Result<Vec<Record>> {
    let (public_key, name) = (parse_public_key(name_or_key).ok(), parse_label(name_or_key).ok());
    let clients = state.get_clients().values();
    let matches = clients.filter(|client| {
        Some(client.public_key) == public_key || Some(&client.name) == name.as_ref()
    });
    let (active, revoked): (Vec<_>, Vec<_>) = matches.partition(|client| !client.grants.is_empty());
    if active.len() > 1 {
        let public_keys = active.iter().map(|client| const_hex::encode(client.public_key.0));
        bail!(Failure::Refused(format!(
            "{} active clients have the name {name_or_key:?}; pass one of their public keys: {}",
            active.len(),
            format_list(public_keys)
        )));
    }
    // Revoking again is harmless, and defeats an enrollment that waits in a proposal file.
    let selected = if active.is_empty() { revoked } else { active };
    if selected.is_empty() {
        bail!("no client has the name or public key {name_or_key:?}");
    }
    let propose_record = |client: &ClientRecord| {
        state.propose_client(client.public_key, client.name.clone(), Vec::new())
    };
    Ok(selected.into_iter().map(propose_record).collect())
}

async fn list_clients(context: &Context) -> Result<()> {
    let client = context.create_anonymous_client()?;
    if ClusterStatus::fetch_status(&client).await.statuses.is_empty() {
        context
            .output
            .print_note("No node is reachable; this list comes from the cluster file alone.");
    }
    let state = client.get_cluster_state();
    let clients: Vec<_> = state.get_clients().values().collect();
    let rows = clients.iter().map(|client| {
        let permissions = if client.grants.is_empty() {
            "revoked".into()
        } else {
            describe_grants(&client.grants)
        };
        [
            client.name.escape_debug().to_string(),
            const_hex::encode(client.public_key.0),
            permissions,
        ]
    });
    context.output.print_result(
        &json!({ "clients": clients }),
        format_titled_table(["name", "public key", "permissions"], rows),
    )
}
