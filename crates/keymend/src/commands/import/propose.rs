//! `keymend import propose` and `keymend import check`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use keymend_api::WriteMode;
use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{Change, ClusterState, LayoutId, Permission, Record};
use keymend_types::transfer::{Import, ImportEntry, MAX_DEALER_COUNT, build_key_tree};
use serde_json::json;

use super::inventory::Inventory;
use super::manifest::read_manifest;
use super::plan::{EntryDetails, Plan, PlanArguments};
use crate::approval::{ApprovalArguments, Session, get_unix_time_ms, read_proposal};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_variant;
use crate::parsers::{parse_duration, parse_public_key};

#[derive(Debug, Args)]
pub struct Arguments {
    /// A CSV file with the columns scheme, and public_key or xpub
    manifest: PathBuf,
    /// A dealer's public key; repeat for each source machine
    #[arg(long, required = true, value_parser = parse_public_key, value_name = "PUBLIC_KEY")]
    dealer: Vec<PublicKey>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// The options that an import and a restore share.
#[derive(Debug, Args)]
pub struct ProposalArguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The time from now within which the keys must arrive
    #[arg(long, default_value = "7d", value_parser = parse_duration, value_name = "DURATION")]
    valid_for: Duration,
    #[command(flatten)]
    pub approval: ApprovalArguments,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let session = self.proposal.approval.open_session(context).await?;
        let state = session.get_state();
        let layout = state.get_newest_layout().context("the cluster has no layout")?.get_id();
        let keys = read_first_attempt(&self.manifest, &state, layout)?;
        let plan = self.proposal.build_plan(context, &state, keys, self.dealer)?;
        // `import run` repeats this check.
        if !self.proposal.approval.offline {
            let client = context.create_client()?;
            let inventory = Inventory::collect_keys(context, &client).await?;
            inventory.check_conflicts(&plan.entries)?;
        }
        self.proposal.propose_plan(&session, &plan, Vec::new()).await
    }
}

/// Reads a manifest with the creation layout of its first approval, or else with `layout`, so that
/// every attempt has the same key IDs.
fn read_first_attempt(
    manifest: &Path,
    state: &ClusterState,
    layout: LayoutId,
) -> Result<(Vec<ImportEntry>, Vec<EntryDetails>)> {
    let keys = read_manifest(manifest, state.get_cluster_id(), layout)?;
    let candidates: BTreeSet<_> = (state.get_imports().values())
        .filter(|earlier| earlier.key_count == keys.0.len() && earlier.layout < layout)
        .map(|earlier| (earlier.layout, earlier.key_root))
        .collect();
    for (layout, key_root) in candidates {
        let earlier_keys = read_manifest(manifest, state.get_cluster_id(), layout)?;
        if build_key_tree(&earlier_keys.0).get_root() == key_root {
            return Ok(earlier_keys);
        }
    }
    Ok(keys)
}

impl ProposalArguments {
    /// Returns the plan with which the command's client relays `entries` from `dealers`.
    pub fn build_plan(
        &self,
        context: &Context,
        state: &ClusterState,
        (entries, details): (Vec<ImportEntry>, Vec<EntryDetails>),
        dealers: Vec<PublicKey>,
    ) -> Result<Plan> {
        let (dealers, client) = (BTreeSet::from_iter(dealers), context.load_client_key()?);
        let dealer_count = dealers.len();
        ensure!(
            dealer_count <= MAX_DEALER_COUNT,
            "got {dealer_count} dealers; the limit is {MAX_DEALER_COUNT}"
        );
        let expires_at_ms = get_unix_time_ms() + self.valid_for.as_millis() as u64;
        let import = Import::new(state, &entries, &dealers, client.get_public_key(), expires_at_ms)
            .context("the cluster has no layout")?;
        let record = state.get_clients().get(&import.client);
        for namespace in &import.namespaces {
            for permission in [Permission::Create, Permission::Read, Permission::Sign] {
                let message = format!(
                    "the client lacks the permission {} in namespace {namespace}",
                    format_variant(permission)
                );
                let is_granted = record
                    .is_some_and(|record| record.has_permission(permission, Some(*namespace)));
                ensure!(is_granted, Failure::Refused(message));
            }
        }
        Ok(Plan { import, entries, details, cluster: None, import_keys: Vec::new() })
    }

    /// Saves `plan`, and proposes or submits its import together with `records`.
    pub async fn propose_plan(
        &self,
        session: &Session<'_>,
        plan: &Plan,
        records: Vec<Record>,
    ) -> Result<()> {
        let records = [vec![Record::Import(plan.import.clone().into())], records].concat();
        // An approval without its plan is useless, so the plan is durable first.
        self.file.save_plan(plan, WriteMode::CreatePublic)?;
        let result = self.approval.apply_change(session, session.build_change(records)).await;
        let is_submitted =
            session.get_state().get_imports().contains_key(&plan.import.compute_id());
        if self.approval.dry_run || (result.is_err() && !is_submitted) {
            self.file.remove_plan()?;
        }
        result
    }
}

#[derive(Debug, Args)]
pub struct CheckArguments {
    /// The approver's own copy of the manifest
    manifest: PathBuf,
    /// The proposal file
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
}

impl CheckArguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let change = read_proposal(&self.proposal)?.parse_body()?;
        let import = match &change {
            Change::Records { records, .. } if let [Record::Import(import)] = &records[..] => {
                import
            }
            _ => bail!("{:?} does not propose just one import", self.proposal),
        };
        let (entries, _) =
            read_first_attempt(&self.manifest, &context.load_state()?, import.layout)?;
        let message = format!("{:?} imports other keys than {:?}", self.proposal, self.manifest);
        ensure!(build_key_tree(&entries).get_root() == import.key_root, Failure::Refused(message));
        let key_count = entries.len();
        context.output.print_result(
            &json!({ "import_id": import.compute_id(), "key_count": key_count }),
            format_args!("The proposal imports exactly the {key_count} keys of the manifest."),
        )
    }
}
