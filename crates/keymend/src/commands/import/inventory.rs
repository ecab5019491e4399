//! What the cluster already has of the keys of an import.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keymend_client::Client;
use keymend_types::cluster::{Holders, LayoutId};
use keymend_types::key::{KeyDescriptor, KeyDetails};
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, NodeId, Seed};

use super::plan::{Plan, describe_entry};
use crate::cluster_status::{ClusterStatus, list_keys};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;

/// The keys of the cluster.
#[derive(Default)]
pub struct Inventory {
    layouts: BTreeMap<KeyId, LayoutId>,
    unrecoverable: BTreeMap<KeyId, Holders>,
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

    /// Like [`Self::collect_keys`], once the listing shows every key that a node has found unrecoverable.
    ///
    /// Only a key's surviving holders list it, and they learn of the loss seconds after the others.
    /// One node must not block a restore, so a lasting difference is only a warning.
    pub async fn collect_keys_after_loss(context: &Context, client: &Client) -> Result<Self> {
        let deadline = Instant::now() + context.get_client_options().timeout;
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let statuses = ClusterStatus::fetch_status(client).await.statuses;
            let inventory = Self::collect_keys(context, client).await?;
            let count_listed = |node_id: &NodeId| {
                inventory.unrecoverable.values().filter(|holders| holders.contains(node_id)).count()
            };
            let unlisted = statuses.iter().find(|(node_id, status)| {
                status.recovery.pending > 0 || status.recovery.unrecoverable > count_listed(node_id)
            });
            match unlisted {
                None => return Ok(inventory),
                Some((node_id, _)) if is_last_attempt => {
                    eprintln!(
                        "warning: node_id {node_id} may have lost keys that this restore lacks; check \
                         `keymend cluster status` afterwards, and restore again"
                    );
                    return Ok(inventory);
                }
                Some(_) => tokio::time::sleep(Duration::from_secs(1)).await,
            }
        }
    }

    fn add_key(&mut self, key: &KeyDetails) {
        let key_id = key.record.key_id;
        self.layouts.insert(key_id, key.record.layout);
        self.unrecoverable.extend(key.is_unrecoverable().then_some((key_id, key.record.holders)));
        let seeds = [key_id.get_seed(), key.record.descriptor.hash_public_key()];
        self.key_ids.extend(seeds.map(|seed| (seed, key_id)));
    }

    /// Returns whether the public key of `descriptor` is listed, and not as unrecoverable.
    pub fn has_public_key(&self, descriptor: &KeyDescriptor) -> bool {
        let key_id = self.key_ids.get(&descriptor.hash_public_key());
        key_id.is_some_and(|key_id| !self.unrecoverable.contains_key(key_id))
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
