//! P7: the losses that the promise covers, and whether any of them would destroy a key.

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_protocol::key::{Stage, VersionId};
use keymend_protocol::{KeyId, NodeId};

use super::{CheckResult, Checker, KeyHistory, Protection, require};
use crate::node_set::NodeSet;
use crate::{Cluster, RareState};

/// Durability needs the corrupt plus the unrecovered holders to be at most this many.
const FAULT_BUDGET: usize = HOLDER_COUNT - THRESHOLD;

/// The honest disks that hold one version now.
pub(super) struct StoredCopies {
    pub(super) id: VersionId,
    pub(super) holders: NodeSet,
    pub(super) shares: NodeSet,
    pub(super) committed: NodeSet,
    pub(super) settled: NodeSet,
}

impl StoredCopies {
    /// A prepared share counts while one surviving disk has the certificate.
    fn survives_loss(&self, lost: NodeSet) -> bool {
        (self.shares - lost).len() >= THRESHOLD && !(self.committed - lost).is_empty()
    }
}

impl Checker {
    /// Returns whether P7 covers the loss of the disks of `target_nodes` now, for every key.
    pub(crate) fn is_loss_covered(&self, cluster: &Cluster, target_nodes: NodeSet) -> bool {
        self.keys.iter().all(|(key_id, key)| {
            is_within_budget(
                &list_holder_sets(cluster, *key_id, key),
                self.get_faulty(cluster, key),
                target_nodes,
            )
        })
    }

    /// Notes that `node_id` is about to lose its entry of `key_id`, or of all keys for `None`.
    pub(crate) fn record_loss(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        key_id: Option<KeyId>,
    ) {
        self.is_durability_outdated = true;
        for (key_id, key) in
            self.keys.iter_mut().filter(|(other, _)| key_id.is_none_or(|key_id| key_id == **other))
        {
            key.unrecovered.insert(node_id);
            let Some(entry) = cluster.get_stored_entry(node_id, *key_id) else { continue };
            let Some(settled) = entry.get_settled() else { continue };
            key.lost_disk_count += 1;
            let holders: NodeSet = settled.record.holders.into_iter().collect();
            let is_moving = cluster.get_holders(*key_id) != settled.record.holders;
            self.coverage.mark_if(RareState::DiskLostBeforeSettlement, entry.versions.len() > 1);
            self.coverage.mark_if(RareState::DiskLostDuringMove, is_moving);
            self.coverage
                .mark_if(RareState::TwoHoldersUnrecovered, (key.unrecovered & holders).len() > 1);
            self.coverage.mark_if(RareState::FourDisksLost, key.lost_disk_count >= 4);
        }
    }

    pub(crate) fn record_removal(&mut self, removed: NodeSet) {
        self.removed = self.removed | removed;
        (self.is_durability_outdated, self.is_removal_unchecked) = (true, true);
    }

    /// L4: the disks that a retirement has just removed have no 3 shares of a confirmed key's version.
    pub(crate) fn check_removed_disks(&mut self, cluster: &Cluster) -> CheckResult {
        if !std::mem::take(&mut self.is_removal_unchecked) {
            return Ok(());
        }
        for (key_id, key) in self.keys.iter().filter(|(_, key)| key.is_protected()) {
            for history in key.versions.values() {
                let has_share = |holder: &NodeId| {
                    let entry = cluster.get_stored_entry(*holder, *key_id);
                    entry.is_some_and(|entry| entry.find_version(&history.id.digest).is_some())
                };
                let holders = (history.holders & self.removed) - self.byzantine;
                let holders: NodeSet = holders.iter().filter(has_share).collect();
                require!(
                    holders.len() < THRESHOLD,
                    "L4",
                    "the removed nodes {holders:?} keep shares of version {} of key_id {key_id}",
                    history.id.number
                );
            }
        }
        Ok(())
    }

    /// Returns disks whose loss P7 covers and that would destroy a confirmed key, if there are any.
    ///
    /// The answer covers every choice that an adversary has at this instant.
    pub(crate) fn find_fatal_loss(&mut self, cluster: &Cluster) -> Option<NodeSet> {
        if !std::mem::take(&mut self.is_durability_outdated) {
            return None;
        }
        self.protect_recovered_keys(cluster);
        self.keys.iter().filter(|(_, key)| key.is_protected()).find_map(|(key_id, key)| {
            let (copies, faulty) =
                (self.list_copies(cluster, *key_id), self.get_faulty(cluster, key));
            let is_safe = |version: &StoredCopies| {
                let budget = FAULT_BUDGET.saturating_sub((version.holders & faulty).len());
                (version.committed - faulty).len() >= THRESHOLD + budget
            };
            if copies.iter().any(is_safe) {
                return None;
            }
            let holder_sets = list_holder_sets(cluster, *key_id, key);
            let candidates =
                copies.iter().fold(NodeSet::default(), |all, version| all | version.shares);
            candidates.list_subsets().find(|target_nodes| {
                is_within_budget(&holder_sets, faulty, *target_nodes)
                    && !copies.iter().any(|version| version.survives_loss(*target_nodes))
            })
        })
    }

    /// P7 applies to a key that was confirmed with 3 faulty holders once 3 honest ones have it.
    fn protect_recovered_keys(&mut self, cluster: &Cluster) {
        let is_recovered = |(key_id, key): &(&KeyId, &KeyHistory)| {
            let has_quorum = |version: &StoredCopies| {
                (version.committed - self.get_faulty(cluster, key)).len() >= THRESHOLD
            };
            key.confirmed.is_some()
                && key.protection == Protection::Pending
                && self.list_copies(cluster, **key_id).iter().any(has_quorum)
        };
        let key_ids = self.keys.iter().filter(is_recovered).map(|(key_id, _)| *key_id);
        for key_id in key_ids.collect::<Vec<_>>() {
            self.keys.entry(key_id).or_default().protection = Protection::Active;
        }
    }

    /// P7: every confirmed key has a version with 3 shares on honest disks.
    pub(crate) fn check_keys_survive(&self, cluster: &Cluster) -> CheckResult {
        for (key_id, _) in self.keys.iter().filter(|(_, key)| key.is_protected()) {
            let copies = self.list_copies(cluster, *key_id);
            let shares: Vec<_> =
                copies.iter().map(|version| (version.id.number, version.shares)).collect();
            require!(
                copies.iter().any(|version| version.survives_loss(NodeSet::default())),
                "P7",
                "key_id {key_id} is lost; the honest holders by version are {shares:?}"
            );
        }
        Ok(())
    }

    /// Returns the versions of `key_id` that honest disks hold, in ascending order.
    pub(super) fn list_copies(&self, cluster: &Cluster, key_id: KeyId) -> Vec<StoredCopies> {
        let collect_copies = |history: &super::storage::VersionHistory| {
            let list_holders = |stage: Stage| {
                let has_stage = |holder: &NodeId| {
                    let entry = cluster.get_stored_entry(*holder, key_id);
                    let held = entry.and_then(|entry| entry.find_version(&history.id.digest));
                    held.is_some_and(|held| held.get_stage() >= stage)
                };
                (history.holders - self.byzantine - self.removed)
                    .iter()
                    .filter(has_stage)
                    .collect::<NodeSet>()
            };
            let shares = Some(list_holders(Stage::Prepared)).filter(|shares| !shares.is_empty())?;
            let (committed, settled) =
                (list_holders(Stage::Committed), list_holders(Stage::Settled));
            Some(StoredCopies {
                id: history.id,
                holders: history.holders,
                shares,
                committed,
                settled,
            })
        };
        let mut copies: Vec<_> =
            self.keys[&key_id].versions.values().filter_map(collect_copies).collect();
        copies.sort_by_key(|version| version.id);
        copies
    }

    fn get_faulty(&self, cluster: &Cluster, key: &KeyHistory) -> NodeSet {
        let destroyed =
            cluster.list_nodes().into_iter().filter(|node_id| cluster.is_destroyed(*node_id));
        self.byzantine | key.unrecovered | destroyed.collect()
    }
}

/// Returns the holder sets that the key has had or can get.
fn list_holder_sets(cluster: &Cluster, key_id: KeyId, key: &KeyHistory) -> Vec<NodeSet> {
    let layouts = cluster.get_cluster_state().get_active_layouts();
    let placed =
        layouts.map(|placement| placement.select_holders(key_id.get_seed()).into_iter().collect());
    let is_stored = |history: &&super::storage::VersionHistory| {
        history.holders.iter().any(|holder| {
            let entry = cluster.get_stored_entry(holder, key_id);
            entry.is_some_and(|entry| entry.find_version(&history.id.digest).is_some())
        })
    };
    placed.chain(key.versions.values().filter(is_stored).map(|history| history.holders)).collect()
}

fn is_within_budget(holder_sets: &[NodeSet], faulty: NodeSet, target_nodes: NodeSet) -> bool {
    let affected = holder_sets.iter().filter(|holders| !(**holders & target_nodes).is_empty());
    affected.into_iter().all(|holders| (*holders & (faulty | target_nodes)).len() <= FAULT_BUDGET)
}
