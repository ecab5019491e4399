//! I3: which key ID a key from outside gets. Every attempt must find the same one, because statuses,
//! policies, freezes and clients name the key by it.
//!
//! The ID covers a creation layout, so one descriptor has an *equivalent* ID for each layout.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result};
use keymend_types::cluster::{ClusterState, FreezeTarget, LayoutId, PolicyScope};
use keymend_types::key::KeyDescriptor;
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, Seed};

/// Returns the keys that a status record, a policy or a freeze names.
pub fn list_recorded_key_ids(state: &ClusterState) -> BTreeSet<KeyId> {
    let with_policy = state.list_policies().filter_map(|policy| match policy.scope {
        PolicyScope::Key(key_id) => Some(key_id),
        PolicyScope::Namespace(_) => None,
    });
    let with_freeze = state.list_freezes().filter_map(|(_, freeze)| match freeze.target {
        FreezeTarget::Key(key_id) => Some(key_id),
        _ => None,
    });
    state.get_key_statuses().keys().copied().chain(with_policy).chain(with_freeze).collect()
}

/// Returns those of `key_ids` that have `seed`.
pub fn select_by_seed(key_ids: &BTreeSet<KeyId>, seed: Seed) -> impl Iterator<Item = KeyId> {
    key_ids.range(KeyId::new(seed, [0; 24])..=KeyId::new(seed, [0xff; 24])).copied()
}

/// Returns the entry that imports `descriptor` with `creation_layout` instead of its own.
pub fn build_entry(
    state: &ClusterState,
    descriptor: &KeyDescriptor,
    creation_layout: LayoutId,
) -> ImportEntry {
    let descriptor = KeyDescriptor { creation_layout, ..descriptor.clone() };
    ImportEntry::from_descriptor(state.get_cluster_id(), descriptor)
}

/// Returns the entries of those `key_ids` that are equivalent IDs of the imported `descriptor`.
pub fn list_equivalent_entries(
    state: &ClusterState,
    descriptor: &KeyDescriptor,
    key_ids: &BTreeSet<KeyId>,
) -> Vec<ImportEntry> {
    let seed = descriptor.derive_seed().filter(|_| descriptor.is_imported());
    if seed.is_none_or(|seed| select_by_seed(key_ids, seed).next().is_none()) {
        return Vec::new();
    }
    let layouts = state.get_active_layouts().chain(state.get_retired_layouts());
    let entries = layouts.map(|placement| build_entry(state, descriptor, placement.get_id()));
    entries.filter(|entry| key_ids.contains(&entry.key_id)).collect()
}

/// Returns the entry of a key of which the cluster knows no ID. Its creation layout is that of the
/// first import into its namespace, which no later layout or loss changes.
pub fn build_default_entry(
    state: &ClusterState,
    descriptor: &KeyDescriptor,
) -> Result<ImportEntry> {
    let imports = state.get_imports().values();
    let earlier = imports.filter(|import| import.namespaces.contains(&descriptor.namespace));
    let layouts = earlier.map(|import| import.layout).filter(|id| state.get_layout(*id).is_some());
    let newest = state.get_newest_layout().context("the cluster has no layout")?.get_id();
    Ok(build_entry(state, descriptor, layouts.min().unwrap_or(newest)))
}
