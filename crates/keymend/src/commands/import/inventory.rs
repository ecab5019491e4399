//! What the cluster already has of the keys of an import.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keymend_client::Client;
use keymend_types::cluster::LayoutId;
use keymend_types::key::{KeyDescriptor, KeyDetails};
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, Seed};

use super::plan::{Plan, describe_entry};
use crate::cluster_status::list_keys;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;

/// The keys of the cluster.
#[derive(Default)]
pub struct Inventory {
    layouts: BTreeMap<KeyId, LayoutId>,
    unrecoverable: BTreeSet<KeyId>,
    /// Each key under its seed, and under the hash of its public key.
    key_ids: BTreeMap<Seed, KeyId>,
}

impl Inventory {
    /// Lists all namespaces, because any of them can have a public key of the import (I3).
    pub async fn collect_keys(context: &Context, client: &Client) -> Result<Self> {
        let (mut inventory, progress) =
            (Self::default(), context.output.start_counter("listing keys"));
        let add_page = |keys: Vec<KeyDetails>| {
            progress.inc(keys.len() as u64);
            keys.iter().for_each(|key| inventory.add_key(key));
            Ok(true)
        };
        list_keys(client, None, add_page).await?;
        Ok(inventory)
    }

    fn add_key(&mut self, key: &KeyDetails) {
        let key_id = key.record.key_id;
        self.layouts.insert(key_id, key.record.layout);
        self.unrecoverable.extend(key.is_unrecoverable().then_some(key_id));
        let seeds = [key_id.get_seed(), key.record.descriptor.hash_public_key()];
        self.key_ids.extend(seeds.map(|seed| (seed, key_id)));
    }

    /// Returns whether the public key of `descriptor` is listed, and not as unrecoverable.
    pub fn has_public_key(&self, descriptor: &KeyDescriptor) -> bool {
        let key_id = self.key_ids.get(&descriptor.hash_public_key());
        key_id.is_some_and(|key_id| !self.unrecoverable.contains(key_id))
    }

    /// Marks the keys for which `plan` has nothing left to do.
    pub fn mark_finished_keys(&self, plan: &mut Plan) {
        for (entry, details) in plan.entries.iter().zip(&mut plan.details) {
            details.is_finished = (self.layouts.get(&entry.key_id))
                .is_some_and(|layout| entry.original.is_none() || *layout >= plan.import.layout);
        }
    }

    /// I3, I4: returns another key with the public key or the name of `entry`.
    pub fn find_conflict(&self, entry: &ImportEntry) -> Option<KeyId> {
        let seeds = [entry.descriptor.hash_public_key(), entry.key_id.get_seed()];
        let mut others = seeds.into_iter().filter_map(|seed| self.key_ids.get(&seed).copied());
        others.find(|other| *other != entry.key_id)
    }

    /// Refuses `entries` if any of them has a conflict, unless it returns to its own cluster (P9).
    pub fn check_conflicts<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a ImportEntry>,
    ) -> Result<()> {
        let describe_conflict = |entry: &ImportEntry| {
            let key_id = self.find_conflict(entry).filter(|_| entry.original.is_none())?;
            Some(format!("{} as key_id {key_id}", describe_entry(entry)))
        };
        let conflicts: Vec<_> = entries.into_iter().filter_map(describe_conflict).collect();
        let message = format!(
            "the cluster already has the public key or the name of {}",
            format_list(&conflicts)
        );
        ensure!(conflicts.is_empty(), Failure::Refused(message));
        Ok(())
    }
}
