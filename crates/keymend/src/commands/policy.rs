//! `keymend policy` (T9).

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use keymend_admin::Session;
use keymend_admin::description::describe_scope;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::Namespace;
use keymend_protocol::api::{KeyPresence, MAX_COSIGNATURE_COUNT};
use keymend_protocol::cluster::{ClusterState, CosignerSet, PolicyScope};
use serde_json::json;

use super::key::reference::KeyReference;
use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_titled_table;
use crate::parsers::parse_public_key;

/// One request must be able to satisfy the policies of a key and of its namespace.
const MAX_THRESHOLD: usize = MAX_COSIGNATURE_COUNT / 2;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Require co-signers for each signature, replacing the earlier policy of that namespace or key
    Set {
        #[command(flatten)]
        scope: ScopeArguments,
        /// A co-signer's public key; repeat for each co-signer
        #[arg(long, required = true, value_delimiter = ',', value_parser = parse_public_key, value_name = "PUBLIC_KEY")]
        cosigner: Vec<PublicKey>,
        /// The number of co-signers that must approve each request [default: all]
        #[arg(long)]
        threshold: Option<usize>,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// Remove the policy of a namespace or a key
    Remove {
        #[command(flatten)]
        scope: ScopeArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
    /// List the policies
    List,
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
pub struct ScopeArguments {
    /// All present and future keys of this namespace
    #[arg(long)]
    namespace: Option<Namespace>,
    /// One key, by its ID or as NAMESPACE/NAME, to which the policy of its namespace also applies
    #[arg(long, value_name = "KEY_ID")]
    key: Option<KeyReference>,
}

impl ScopeArguments {
    async fn resolve_scope(self, context: &Context) -> Result<PolicyScope> {
        Ok(match self.key {
            Some(reference) => PolicyScope::Key(reference.resolve_key_id(context).await?),
            None => PolicyScope::Namespace(self.namespace.expect("clap requires one argument")),
        })
    }
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Set { scope, cosigner, threshold, approval } => {
                let (scope, cosigners) =
                    (scope.resolve_scope(context).await?, build_cosigner_set(cosigner, threshold)?);
                let session = approval.open_session(context).await?;
                check_scope_exists(context, &session, scope).await?;
                let record = session.get_state().propose_policy(scope, Some(cosigners));
                approval.apply_change(context, &session, session.build_change(vec![record])).await
            }
            Self::Remove { scope, approval } => {
                let scope = scope.resolve_scope(context).await?;
                approval
                    .apply_records(context, |state| {
                        let message = format!("{} has no policy of its own", describe_scope(scope));
                        ensure!(!state.get_policies(scope).is_empty(), Failure::Refused(message));
                        Ok(vec![state.propose_policy(scope, None)])
                    })
                    .await
            }
            Self::List => context.list_from_state(|state| list_policies(context, state)).await,
        }
    }
}

fn build_cosigner_set(keys: Vec<PublicKey>, threshold: Option<usize>) -> Result<CosignerSet> {
    let distinct_keys = std::collections::BTreeSet::from_iter(keys.iter().copied());
    ensure!(distinct_keys.len() == keys.len(), "--cosigner repeats a public key");
    let (threshold, max_threshold) =
        (threshold.unwrap_or(keys.len()), keys.len().min(MAX_THRESHOLD));
    ensure!(
        (1..=max_threshold).contains(&threshold),
        "--threshold {threshold} is outside 1 to {max_threshold}"
    );
    Ok(CosignerSet::new(threshold, distinct_keys)?)
}

/// A mistyped key ID or namespace would protect nothing. Only the first can be told for certain.
pub async fn check_scope_exists(
    context: &Context,
    session: &Session,
    scope: PolicyScope,
) -> Result<()> {
    let is_confirmed = match scope {
        PolicyScope::Namespace(namespace) => {
            let state = session.get_state();
            let mut grants = state.get_clients().values().flat_map(|client| &client.grants);
            grants.any(|grant| grant.namespace == Some(namespace))
        }
        PolicyScope::Key(_) if session.get_cluster_status().is_none() => false,
        PolicyScope::Key(key_id) => {
            let presence = session.client.get_key_presence(key_id).await;
            ensure!(
                presence != KeyPresence::Absent,
                Failure::Refused(format!("key_id {key_id} does not exist"))
            );
            presence == KeyPresence::Present
        }
    };
    if !is_confirmed {
        let scope = describe_scope(scope);
        context.output.print_note(format_args!(
            "warning: cannot confirm that {scope} is in use; check its spelling"
        ));
    }
    Ok(())
}

fn list_policies(context: &Context, state: &ClusterState) -> Result<()> {
    let policies: Vec<_> = state.list_policies().collect();
    let rows = policies.iter().map(|policy| {
        let keys = policy.cosigners.get_keys().iter().map(|key| const_hex::encode(key.0));
        [
            describe_scope(policy.scope),
            policy.change.to_string(),
            format!("{} of {}", policy.cosigners.get_threshold(), keys.len()),
            keys.collect::<Vec<_>>().join(" "),
        ]
    });
    context.output.print_result(
        &json!({ "policies": policies }),
        format_titled_table(["scope", "change", "threshold", "co-signers"], rows),
    )
}
