//! I3: which key ID a key from outside gets. Every attempt must find the same one, because statuses,
//! policies, freezes and clients name the key by it.
//!
//! The ID covers a creation layout, so one descriptor has an *equivalent* ID for each layout.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result};
use keymend_types::cluster::{ClusterState, FreezeTarget, LayoutId, PolicyScope, Record};
use keymend_types::key::KeyDescriptor;
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, Namespace, Seed};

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

/// The newest layout before the first import into each namespace. No later layout or loss changes it.
pub struct DefaultLayouts(BTreeMap<Namespace, LayoutId>);

impl DefaultLayouts {
    pub fn new(state: &ClusterState) -> Self {
        let mut defaults = BTreeMap::new();
        for change in state.get_changes().values().filter_map(|signed| signed.parse_body().ok()) {
            let records = change.get_records();
            // X3: a plan with a lost key adds a layout after its IDs were computed.
            let adds_layout = records.iter().any(|record| matches!(record, Record::Layout(_)));
            for record in records {
                let Record::Import(import) = record else { continue };
                let layouts = state.get_active_layouts().chain(state.get_retired_layouts());
                let earlier = (layouts.map(|placement| placement.get_id())).filter(|id| {
                    if adds_layout { *id < import.layout } else { *id == import.layout }
                });
                let Some(layout_id) = earlier.max() else { continue };
                for namespace in &import.namespaces {
                    let first = defaults.entry(*namespace).or_insert(layout_id);
                    *first = layout_id.min(*first);
                }
            }
        }
        Self(defaults)
    }

    /// Returns the entry of a key of which the cluster knows no ID.
    pub fn build_default_entry(
        &self,
        state: &ClusterState,
        descriptor: &KeyDescriptor,
    ) -> Result<ImportEntry> {
        let newest = state.get_newest_layout().context("the cluster has no layout")?.get_id();
        Ok(build_entry(state, descriptor, *self.0.get(&descriptor.namespace).unwrap_or(&newest)))
    }
}
