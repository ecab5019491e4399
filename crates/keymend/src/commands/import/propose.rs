//! `keymend import propose` and `keymend import check`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use keymend_admin::{Session, UPDATE_HINT, get_unix_time_ms};
use keymend_api::WriteMode;
use keymend_crypto::identity::PublicKey;
use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, Layout, Permission, Placement, Record};
use keymend_types::transfer::{Import, ImportEntry, MAX_DEALER_COUNT, build_key_tree};
use serde_json::json;

use super::duplicates::{DuplicateArguments, propose_comparison};
use super::identity::{
    DefaultLayouts, build_entry, list_equivalent_entries, list_recorded_key_ids,
};
use super::inventory::{Condition, Inventory};
use super::manifest::read_manifest;
use super::plan::{EntryDetails, Plan, PlanArguments};
use crate::approval::{ApprovalArguments, read_proposal};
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
    duplicates: DuplicateArguments,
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
        let (mut entries, details) = read_known_keys(&self.manifest, &state, None)?;
        let mut inventory = Inventory::default();
        // `import run` repeats the check of conflicts, and finds the keys that need an original.
        if !self.proposal.approval.offline {
            let seeds = entries.iter().map(|entry| entry.key_id.get_seed());
            inventory =
                Inventory::collect_keys(context, &context.create_client()?, seeds, false).await?;
        }
        let recorded_key_ids = list_recorded_key_ids(&state);
        for entry in &mut entries {
            if !recorded_key_ids.contains(&entry.key_id) {
                adopt_known_id(&state, entry, &inventory.key_ids);
            }
            if inventory.get_condition(&state, &entry.key_id) == Condition::Missing {
                entry.original = inventory.find_original(&entry.key_id);
            }
        }
        self.duplicates
            .read_imports(&state, &entries)?
            .check_entries(&state, &entries, &inventory)?;
        let comparison = propose_comparison(&state, &entries);
        let plan = self.proposal.build_plan(context, &state, (entries, details), self.dealer)?;
        self.proposal.propose_plan(context, &session, plan, vec![comparison]).await
    }
}

type Keys = (Vec<ImportEntry>, Vec<EntryDetails>);

/// Reads a manifest, and gives each key the ID that `state` knows for it, or else its default one.
///
/// `state` knows the IDs of its records, and those of an import of the whole manifest with one
/// creation layout, as 0.2.0-alpha.2 proposed them. `proposed` counts as such an import.
pub(super) fn read_known_keys(
    manifest: &Path,
    state: &ClusterState,
    proposed: Option<&Import>,
) -> Result<Keys> {
    let newest = state.get_newest_layout().context("the cluster has no layout")?.get_id();
    let (mut entries, details) = read_manifest(manifest, state.get_cluster_id(), newest)?;
    let imports = state.get_imports().values().chain(proposed);
    let candidates: BTreeSet<_> = (imports.filter(|import| import.key_count == entries.len()))
        .map(|import| (import.layout, import.key_root))
        .collect();
    let first_attempt = candidates.into_iter().find_map(|(layout, key_root)| {
        let rebuild_entry = |entry: &ImportEntry| build_entry(state, &entry.descriptor, layout);
        // The seeds differ, so the creation layout does not affect the order.
        let earlier: Vec<_> = entries.iter().map(rebuild_entry).collect();
        (build_key_tree(&earlier).get_root() == key_root).then_some(earlier)
    });
    let defaults = DefaultLayouts::new(state);
    entries = match first_attempt {
        Some(earlier) => earlier,
        None => {
            (entries.iter().map(|entry| defaults.build_default_entry(state, &entry.descriptor)))
                .collect::<Result<_>>()?
        }
    };
    let recorded_key_ids = list_recorded_key_ids(state);
    entries.iter_mut().for_each(|entry| adopt_known_id(state, entry, &recorded_key_ids));
    Ok((entries, details))
}

/// Gives `entry` an equivalent ID among `key_ids`, unless they have its present one.
fn adopt_known_id(state: &ClusterState, entry: &mut ImportEntry, key_ids: &BTreeSet<KeyId>) {
    if !key_ids.contains(&entry.key_id)
        && let Some(known) = list_equivalent_entries(state, &entry.descriptor, key_ids).pop()
    {
        *entry = known;
    }
}

impl ProposalArguments {
    /// Returns the plan with which the command's client relays `entries` from `dealers`.
    pub fn build_plan(
        &self,
        context: &Context,
        state: &ClusterState,
        (entries, details): Keys,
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
        let (import_keys, remarks) = Default::default();
        Ok(Plan { import, entries, details, cluster: None, import_keys, remarks })
    }

    /// Saves `plan`, and proposes or submits its import together with `records`.
    pub async fn propose_plan(
        &self,
        context: &Context,
        session: &Session,
        mut plan: Plan,
        mut records: Vec<Record>,
    ) -> Result<()> {
        if plan.entries.iter().any(|entry| entry.original.is_some()) {
            let message = "a rotation has omitted a layout that can hold these keys; first run `keymend \
                           operator adopt` or `operator lift` for each one in `keymend cluster status`";
            let has_omitted_layout = session.get_restricted_state().has_omitted_layout();
            ensure!(!has_omitted_layout, Failure::Refused(message.into()));
            // X3: a copy of the layout moves no key, and ranks the new versions above all survivors.
            let state = session.get_state();
            let newest =
                state.get_newest_layout().context("the cluster has no layout")?.get_layout();
            let layout = Layout { number: state.compute_restore_layout_number(), ..newest.clone() };
            plan.import.layout = Placement::new(layout.clone())?.get_id();
            records.splice(..0, state.attach_retirements(Record::Layout(layout)));
        }
        let records = [vec![Record::Import(plan.import.clone().into())], records].concat();
        // An approval without its plan is useless, so the plan is durable first.
        self.file.save_plan(&plan, WriteMode::CreatePublic)?;
        let result =
            self.approval.apply_change(context, session, session.build_change(records)).await;
        let is_submitted =
            session.get_state().get_imports().contains_key(&plan.import.compute_id());
        if self.approval.dry_run || (result.is_err() && !is_submitted) {
            self.file.remove_plan()?;
        }
        result.and(plan.remarks.require_completeness())
    }
}

#[derive(Debug, Args)]
pub struct CheckArguments {
    /// The approver's own copy of the manifest
    manifest: PathBuf,
    /// The proposal file
    #[arg(long, value_name = "FILE")]
    proposal: PathBuf,
    /// The proposer's plan. It is needed only if 0.2.0-alpha.2 imported a key of the manifest
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    #[command(flatten)]
    duplicates: DuplicateArguments,
}

impl CheckArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let change = read_proposal(&self.proposal)?.parse_body()?;
        let is_target = |record: &Record| matches!(record, Record::RetirementTarget(_));
        let (records, comparison) = match change.get_records() {
            [records @ .., comparison @ Record::Annotation(_)] => (records, Some(comparison)),
            records => (records, None),
        };
        let import = match records {
            [Record::Import(import)] => import,
            [Record::Import(import), Record::Layout(_), rest @ ..]
                if rest.iter().all(is_target) =>
            {
                import
            }
            _ => bail!("{:?} does not propose just one import", self.proposal),
        };
        let state = context.load_state()?;
        let (mut entries, _) = read_known_keys(&self.manifest, &state, Some(import))?;
        if let Some(plan) = self.plan {
            // Only the nodes know the ID of such a key, unless a record names it.
            let planned = PlanArguments { plan }.load_plan()?.entries;
            let key_ids = planned.iter().map(|entry| entry.key_id).collect();
            let recorded_key_ids = list_recorded_key_ids(&state);
            (entries.iter_mut().filter(|entry| !recorded_key_ids.contains(&entry.key_id)))
                .for_each(|entry| adopt_known_id(&state, entry, &key_ids));
        }
        let message = format!("{:?} imports other keys than {:?}", self.proposal, self.manifest);
        let (key_root, key_count) = (build_key_tree(&entries).get_root(), entries.len());
        ensure!(
            (key_root, key_count) == (import.key_root, import.key_count),
            Failure::Refused(message)
        );
        if !state.get_imports().contains_key(&import.compute_id()) {
            let message = format!(
                "{:?} and the cluster file disagree on the earlier imports; {UPDATE_HINT}. If that \
                 does not help, propose the import again",
                self.proposal
            );
            ensure!(
                comparison == Some(&propose_comparison(&state, &entries)),
                Failure::Refused(message)
            );
        }
        let (earlier, mut inventory) =
            (self.duplicates.read_imports(&state, &entries)?, Inventory::default());
        if earlier.needs_inventory() {
            let client = context.create_client().context(
                "the comparison with earlier imports needs a client with the permission read, or \
                 --earlier-manifest for each of them",
            )?;
            inventory = Inventory::collect_keys(context, &client, [], false).await?;
        }
        earlier.check_entries(&state, &entries, &inventory)?;
        context.output.print_result(
            &json!({ "import_id": import.compute_id(), "key_count": key_count }),
            format_args!("The proposal imports exactly the {key_count} keys of the manifest."),
        )
    }
}
