//! The proposal of an import, and its check by each approver.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::{Session, UPDATE_HINT, get_unix_time_ms};
use anyhow::{Context as _, Result, bail, ensure};
use keymend_api::WriteMode;
use keymend_client::Client;
use keymend_crypto::identity::PublicKey;
use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, Layout, Permission, Placement, Record, SignedChange};
use keymend_types::transfer::{Import, ImportEntry, MAX_DEALER_COUNT, build_key_tree};

use super::duplicates::{EarlierImports, propose_comparison};
use super::identity::{
    DefaultLayouts, build_entry, list_equivalent_entries, list_recorded_key_ids,
};
use super::inventory::{Condition, Inventory, InventoryScope};
use super::manifest::read_manifest;
use super::plan::{EntryDetails, Plan};
use crate::text::format_variant;
use crate::{Observer, Refusal};

/// The CSV files that name the keys of imports.
pub struct Manifests {
    /// That of the new import.
    pub path: PathBuf,
    /// Those of the earlier imports that can still deliver keys.
    pub earlier_paths: Vec<PathBuf>,
}

/// What the operators approve besides the keys and the dealers.
#[derive(Clone, Copy)]
pub struct ImportTerms {
    /// The client that relays the dealings.
    pub client_key: PublicKey,
    /// The time from now within which the keys must arrive.
    pub valid_for: Duration,
}

/// The records of a change, and the plan of the import among them.
pub struct ImportProposal {
    pub(crate) plan: Option<Plan>,
    pub(crate) records: Vec<Record>,
}

/// Returns the import of the keys in `manifests.path`. Without `client`, it asks no node.
pub async fn propose_import(
    session: &Session,
    client: Option<&Client>,
    manifests: &Manifests,
    dealers: Vec<PublicKey>,
    terms: ImportTerms,
    observer: &dyn Observer,
) -> Result<ImportProposal> {
    let state = session.get_state();
    let (mut entries, details) = read_known_keys(&manifests.path, &state, None)?;
    let mut inventory = Inventory::default();
    // `import run` repeats the check of conflicts, and finds the keys that need an original.
    if let Some(client) = client {
        let scope = InventoryScope::from_entries(&entries);
        inventory = Inventory::collect_keys(observer, client, scope, false).await?;
    }
    let recorded_key_ids = list_recorded_key_ids(&state);
    let known_key_ids = &inventory.key_ids | &inventory.unresolved_ids;
    for entry in &mut entries {
        if !recorded_key_ids.contains(&entry.key_id) {
            adopt_known_id(&state, entry, &known_key_ids);
        }
        if inventory.get_condition(&state, &entry.key_id) == Condition::Missing {
            entry.original = inventory.find_original(&entry.key_id);
        }
    }
    EarlierImports::read_manifests(&manifests.earlier_paths, &state, &entries)?
        .check_entries(&state, &entries, &inventory, observer)?;
    let comparison = propose_comparison(&state, &entries);
    let plan = terms.build_plan(&state, (entries, details), dealers)?;
    ImportProposal::from_plan(session, plan, vec![comparison])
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

impl ImportTerms {
    /// Returns the plan with which the client relays `entries` from `dealers`.
    pub(crate) fn build_plan(
        self,
        state: &ClusterState,
        (entries, details): Keys,
        dealers: Vec<PublicKey>,
    ) -> Result<Plan> {
        let dealers = BTreeSet::from_iter(dealers);
        let dealer_count = dealers.len();
        ensure!(
            dealer_count <= MAX_DEALER_COUNT,
            "got {dealer_count} dealers; the limit is {MAX_DEALER_COUNT}"
        );
        let expires_at_ms = get_unix_time_ms() + self.valid_for.as_millis() as u64;
        let import = Import::new(state, &entries, &dealers, self.client_key, expires_at_ms)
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
                ensure!(is_granted, Refusal::Job(message));
            }
        }
        let (import_keys, remarks) = Default::default();
        Ok(Plan { import, entries, details, cluster: None, import_keys, remarks })
    }
}

impl ImportProposal {
    /// Returns the import of `plan` together with `records`.
    pub(crate) fn from_plan(
        session: &Session,
        mut plan: Plan,
        mut records: Vec<Record>,
    ) -> Result<Self> {
        if plan.entries.iter().any(|entry| entry.original.is_some()) {
            let message = "a rotation has omitted a layout that can hold these keys; first run `keymend \
                           operator adopt` or `operator lift` for each one in `keymend cluster status`";
            let has_omitted_layout = session.get_restricted_state().has_omitted_layout();
            ensure!(!has_omitted_layout, Refusal::Job(message.into()));
            // X3: a copy of the layout moves no key, and ranks the new versions above all survivors.
            let state = session.get_state();
            let newest =
                state.get_newest_layout().context("the cluster has no layout")?.get_layout();
            let layout = Layout { number: state.compute_restore_layout_number(), ..newest.clone() };
            plan.import.layout = Placement::new(layout.clone())?.get_id();
            records.splice(..0, state.attach_retirements(Record::Layout(layout)));
        }
        let records = [vec![Record::Import(plan.import.clone().into())], records].concat();
        Ok(Self { plan: Some(plan), records })
    }

    /// Saves the plan at `plan_path`, and passes the records to `apply_records`, which proposes or
    /// submits them. The plan is removed again after a dry run, or a failure that approves nothing.
    pub async fn apply(
        self,
        session: &Session,
        plan_path: &Path,
        is_dry_run: bool,
        apply_records: impl AsyncFnOnce(Vec<Record>) -> Result<()>,
    ) -> Result<()> {
        let Some(plan) = self.plan else { return apply_records(self.records).await };
        // An approval without its plan is useless, so the plan is durable first.
        plan.save(plan_path, WriteMode::CreatePublic)?;
        let result = apply_records(self.records).await;
        let is_submitted =
            session.get_state().get_imports().contains_key(&plan.import.compute_id());
        if is_dry_run || (result.is_err() && !is_submitted) {
            fs::remove_file(plan_path).with_context(|| format!("cannot remove {plan_path:?}"))?;
        }
        result
    }
}

/// As an approver: returns the import in `proposal`, if it has exactly the keys of `manifests.path`, and none twice.
///
/// `plan` is needed only if 0.2.0-alpha.2 imported one of them. `create_client` is called only if
/// an earlier import has no manifest.
pub async fn check_import(
    state: &ClusterState,
    proposal: &SignedChange,
    manifests: &Manifests,
    plan: Option<Plan>,
    create_client: impl FnOnce() -> Result<Client>,
    observer: &dyn Observer,
) -> Result<Import> {
    let change = proposal.parse_body()?;
    let is_target = |record: &Record| matches!(record, Record::RetirementTarget(_));
    let (records, comparison) = match change.get_records() {
        [records @ .., comparison @ Record::Annotation(_)] => (records, Some(comparison)),
        records => (records, None),
    };
    let import = match records {
        [Record::Import(import)] => import,
        [Record::Import(import), Record::Layout(_), rest @ ..] if rest.iter().all(is_target) => {
            import
        }
        _ => bail!("the proposal does not propose just one import"),
    };
    let (mut entries, _) = read_known_keys(&manifests.path, state, Some(import))?;
    if let Some(plan) = plan {
        // Only the nodes know the ID of such a key, unless a record names it.
        let key_ids = plan.entries.iter().map(|entry| entry.key_id).collect();
        let recorded_key_ids = list_recorded_key_ids(state);
        (entries.iter_mut().filter(|entry| !recorded_key_ids.contains(&entry.key_id)))
            .for_each(|entry| adopt_known_id(state, entry, &key_ids));
    }
    let message = format!("the proposal imports other keys than {:?}", manifests.path);
    let (key_root, key_count) = (build_key_tree(&entries).get_root(), entries.len());
    ensure!((key_root, key_count) == (import.key_root, import.key_count), Refusal::Job(message));
    if !state.get_imports().contains_key(&import.compute_id()) {
        let message = format!(
            "the proposal and the cluster file disagree on the earlier imports; {UPDATE_HINT}. If that \
                 does not help, propose the import again"
        );
        ensure!(comparison == Some(&propose_comparison(state, &entries)), Refusal::Job(message));
    }
    let earlier = EarlierImports::read_manifests(&manifests.earlier_paths, state, &entries)?;
    let mut inventory = Inventory::default();
    if earlier.needs_inventory() {
        let client = create_client().context(
            "the comparison with earlier imports needs a client with the permission read, or \
                 --earlier-manifest for each of them",
        )?;
        let mut scope = InventoryScope::from_entries(&entries);
        scope.compared_seeds.append(&mut scope.queried_seeds);
        inventory = Inventory::collect_keys(observer, &client, scope, false).await?;
    }
    earlier.check_entries(state, &entries, &inventory, observer)?;
    Ok(Import::clone(import))
}
