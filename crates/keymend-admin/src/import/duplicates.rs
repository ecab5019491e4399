//! I3: an import must not give a public key a second key ID.
//!
//! Names have different holders, so the nodes cannot see that. The proposer and each approver compare
//! the import with the cluster's keys, and with the manifests of the imports that can still deliver
//! keys. A further import outdates the proposal, so no approved import escapes that comparison.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use crate::get_unix_time_ms;
use anyhow::{Result, ensure};
use keymend_types::cluster::{Annotation, ClusterState, KeyStatus, Record};
use keymend_types::transfer::{Import, ImportEntry, build_key_tree};
use keymend_types::{KeyId, Seed};

use super::identity::{list_recorded_key_ids, select_by_seed};
use super::inventory::Inventory;
use super::plan::describe_entry;
use super::propose::read_known_keys;
use crate::text::format_list;
use crate::{Observer, Refusal};

/// Covers the nodes' clock offsets, and the dealings that began before the expiry of an import.
const EXPIRY_MARGIN_MS: u64 = 600_000;

/// Returns the record that any import outdates which the proposer of `entries` has not seen.
pub fn propose_comparison(state: &ClusterState, entries: &[ImportEntry]) -> Record {
    let has_names = has_names(entries);
    let earlier_count = state.list_competing_imports(has_names).len();
    Record::Annotation(Annotation::ComparedImports { has_names, earlier_count })
}

fn has_names(entries: &[ImportEntry]) -> bool {
    entries.iter().any(|entry| entry.descriptor.get_name().is_some())
}

/// The keys of the earlier imports whose manifests are known.
pub struct EarlierImports<'a> {
    key_ids: BTreeMap<Seed, KeyId>,
    /// The competing imports without a manifest.
    unknown: Vec<&'a Import>,
}

impl<'a> EarlierImports<'a> {
    /// The import of `entries` itself needs no manifest.
    pub fn read_manifests(
        manifests: &[PathBuf],
        state: &'a ClusterState,
        entries: &[ImportEntry],
    ) -> Result<EarlierImports<'a>> {
        let competing = state.list_competing_imports(has_names(entries)).into_iter();
        let mut unknown: Vec<_> =
            competing.map(|import_id| &state.get_imports()[&import_id]).collect();
        let (mut key_ids, own_root) = (BTreeMap::new(), build_key_tree(entries).get_root());
        unknown.retain(|import| import.key_root != own_root);
        for path in manifests {
            let (earlier, _) = read_known_keys(path, state, None)?;
            let root = build_key_tree(&earlier).get_root();
            let is_approved = state.get_imports().values().any(|import| import.key_root == root);
            ensure!(
                is_approved,
                "--earlier-manifest {path:?} is the manifest of no approved import"
            );
            if unknown.extract_if(.., |import| import.key_root == root).count() > 0 {
                let live = earlier
                    .iter()
                    .filter(|entry| state.get_key_status(&entry.key_id) != KeyStatus::Destroyed);
                key_ids
                    .extend(live.map(|entry| (entry.descriptor.hash_public_key(), entry.key_id)));
            }
        }
        Ok(EarlierImports { key_ids, unknown })
    }

    /// Returns whether only the cluster's keys can show a duplicate.
    pub fn needs_inventory(&self) -> bool {
        !self.unknown.is_empty()
    }

    /// Fails if `inventory`, a record of `state` or an earlier import has a public key or a name of
    /// `entries` under another ID, or if an import without a manifest can still deliver keys.
    pub fn check_entries(
        &self,
        state: &ClusterState,
        entries: &[ImportEntry],
        inventory: &Inventory,
        observer: &dyn Observer,
    ) -> Result<()> {
        let recorded_key_ids = list_recorded_key_ids(state);
        let destroyed_ids: BTreeMap<_, _> = (state.list_public_key_hashes())
            .filter(|(_, key_id)| state.get_key_status(key_id) == KeyStatus::Destroyed)
            .collect();
        let (mut conflicts, mut revivals) = (Vec::new(), Vec::new());
        for entry in entries {
            let hash = entry.descriptor.hash_public_key();
            let key_id = &entry.key_id;
            let message = format!("{} is destroyed, as key_id {key_id}", describe_entry(entry));
            ensure!(state.get_key_status(key_id) != KeyStatus::Destroyed, Refusal::Job(message));
            // That is how a wrong name is corrected.
            revivals.extend(
                destroyed_ids
                    .get(&hash)
                    .map(|other| format!("{} (key_id {other})", describe_entry(entry))),
            );
            // P10: under another ID, the key would sign without the records of its earlier one.
            let seeds = [entry.key_id.get_seed(), hash];
            let recorded =
                seeds.into_iter().flat_map(|seed| select_by_seed(&recorded_key_ids, seed));
            let mut others = recorded.chain(self.key_ids.get(&hash).copied());
            let is_new = !inventory.key_ids.contains(&entry.key_id);
            let other = inventory.find_conflict(entry, false);
            if let Some(other) = other.or(others.find(|other| is_new && *other != entry.key_id)) {
                conflicts.push(format!("{} as key_id {other}", describe_entry(entry)));
            }
        }
        let message = format!(
            "the cluster or an earlier import already has the public key or the name of {}",
            format_list(&conflicts)
        );
        ensure!(conflicts.is_empty(), Refusal::Job(message));
        if !revivals.is_empty() {
            observer.report_warning(&format!("the operators have destroyed these keys under other names, and they would sign again: {}",
                format_list(revivals)
            ));
        }
        self.check_unresolved_keys(state, entries, inventory)?;
        self.check_open_imports(state, inventory)
    }

    /// P10: only a manifest shows the public key of an unresolved key with a name. Under another name,
    /// it would sign without that key's restrictions.
    fn check_unresolved_keys(
        &self,
        state: &ClusterState,
        entries: &[ImportEntry],
        inventory: &Inventory,
    ) -> Result<()> {
        let entry_ids = BTreeSet::from_iter(entries.iter().map(|entry| entry.key_id));
        let has_new_key = !(&entry_ids - &inventory.key_ids).is_subset(&inventory.unresolved_ids);
        let compared_ids = BTreeSet::from_iter(self.key_ids.values().chain(&entry_ids));
        let may_be_restricted = |key_id: &&KeyId| {
            let mut namespaces = self.unknown.iter().flat_map(|import| &import.namespaces);
            !compared_ids.contains(key_id)
                && state.get_key_status(key_id) != KeyStatus::Destroyed
                && namespaces.any(|namespace| {
                    !state.can_key_sign(key_id, *namespace)
                        || state.list_key_policies(**key_id, *namespace).next().is_some()
                })
        };
        let unseen_ids = inventory.unresolved_ids.difference(&inventory.key_ids);
        let key_ids = Vec::from_iter(unseen_ids.filter(may_be_restricted));
        let message = format!(
            "the unresolved keys {} may have a restriction and a public key of this import; pass \
             --earlier-manifest for each earlier import, or first restore or destroy those keys",
            format_list(&key_ids)
        );
        ensure!(key_ids.is_empty() || !has_new_key, Refusal::Job(message));
        Ok(())
    }

    fn check_open_imports(&self, state: &ClusterState, inventory: &Inventory) -> Result<()> {
        let is_open = |import: &&&Import| {
            get_unix_time_ms() < import.expires_at_ms.saturating_add(EXPIRY_MARGIN_MS)
                && !state.is_import_cancelled(&import.compute_id())
        };
        let open_ids: Vec<_> =
            self.unknown.iter().filter(is_open).map(|import| import.compute_id()).collect();
        let message = format!(
            "the imports {} can still deliver keys, and may have a public key of this one; pass \
             --earlier-manifest for each, or end them with `keymend import cancel`",
            format_list(&open_ids)
        );
        ensure!(open_ids.is_empty() || has_all_keys(state, inventory), Refusal::Job(message));
        Ok(())
    }
}

/// Returns whether every approved key has arrived. Only an import brings an imported key, so their
/// number then reaches the sum of all imports.
fn has_all_keys(state: &ClusterState, inventory: &Inventory) -> bool {
    let destroyed_ids = (state.list_public_key_hashes().map(|(_, key_id)| key_id))
        .filter(|key_id| state.get_key_status(key_id) == KeyStatus::Destroyed);
    inventory.count_imported_keys(destroyed_ids) >= state.count_approved_keys()
}
