//! What the cluster already has of the keys of an import.
//!
//! A listing shows which keys exist. Only the holders' own answers show whether a key is intact: a
//! lost key can be listed by a former holder, or by survivors that have yet to learn of the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use keymend_client::{Client, Error};
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_types::cluster::{ClusterState, KeyStatus};
use keymend_types::key::{CertifiedRecord, KeyDescriptor, KeyDetails, KeyRecord, Stage, VersionId};
use keymend_types::transfer::{
    ImportEntry, MAX_LISTED_SEED_COUNT, StoredShares, TransferOutput, TransferStep,
};
use keymend_types::verdict::{Denial, KeyEvidence, Verdict, decide_verdict};
use keymend_types::{KeyId, Namespace, NodeId, RecordDigest, Seed};
use rayon::prelude::*;

use super::identity::{list_recorded_key_ids, select_by_seed};
use super::possession::prove_claims;
use crate::DEFAULT_NAMESPACE;
use crate::Observer;
use crate::key_listing::{get_tag, list_keys};
use crate::text::format_list;

const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// The keys that an [`Inventory`] keeps, so that its size does not depend on the cluster's.
#[derive(Default)]
pub struct InventoryScope {
    /// The holders of these seeds are asked for their shares.
    pub queried_seeds: BTreeSet<Seed>,
    /// A key is also kept if its seed, or the hash of its public key, is among these.
    pub compared_seeds: BTreeSet<Seed>,
}

impl InventoryScope {
    /// Selects `entries`, and every key that has the name or the public key of one.
    pub fn from_entries(entries: &[ImportEntry]) -> Self {
        Self {
            queried_seeds: entries.iter().map(|entry| entry.key_id.get_seed()).collect(),
            compared_seeds: entries
                .iter()
                .map(|entry| entry.descriptor.hash_public_key())
                .collect(),
        }
    }

    fn contains_key(&self, record: &KeyRecord) -> bool {
        let seeds = [record.key_id.get_seed(), record.descriptor.hash_public_key()];
        seeds
            .iter()
            .any(|seed| self.queried_seeds.contains(seed) || self.compared_seeds.contains(seed))
    }
}

/// The keys of the cluster that are in an [`InventoryScope`], or that a record names.
#[derive(Default)]
pub struct Inventory {
    /// The keys of which a node has shown a valid certificate.
    pub key_ids: BTreeSet<KeyId>,
    /// The keys that the catalog knows, and for which the listing had no certificate.
    pub unresolved_ids: BTreeSet<KeyId>,
    /// The tags of all keys that an import or a restore has brought in, in the scope or not.
    imported_tags: BTreeSet<u64>,
    /// The namespace of each key, by the hash of its public key.
    public_keys: BTreeMap<(Seed, KeyId), Namespace>,
    /// The highest settled version of each key.
    settled_versions: BTreeMap<KeyId, VersionId>,
    /// The highest settled record that a holder has sent. Every key that is not intact has one.
    originals: BTreeMap<KeyId, CertifiedRecord>,
    /// The holders that have shown a committed share.
    shares: BTreeMap<KeyId, BTreeSet<(VersionId, NodeId)>>,
    /// The holders that have proved their share of the version in `originals`.
    proved_shares: BTreeSet<(KeyId, NodeId)>,
    /// The nodes that could not repair their share of a key.
    failed_repairs: BTreeSet<(KeyId, NodeId)>,
    /// The error of each node whose answer is missing.
    node_errors: BTreeMap<NodeId, String>,
    has_listing_failed: bool,
    /// The keys whose settled version has risen since the last query began, so that an answer to it
    /// can precede their shares.
    changed_ids: BTreeSet<KeyId>,
    /// Whether a silent holder counts although the newest layout has moved its key to other nodes.
    pub awaits_former_holders: bool,
}

/// What the holders' answers show about one key.
#[derive(Debug, PartialEq, Eq)]
pub enum Condition {
    /// 3 holders have their shares of its highest settled version, or of a later one, and so has
    /// every other holder that has answered. Unless all 5 have answered, 3 have proved theirs.
    Intact,
    /// It lacks them, or the cluster has never had it.
    Missing,
    /// That depends on holders that have not answered or contradict each other, for this reason.
    Unknown(String),
}

impl Inventory {
    /// Lists all namespaces, because any of them can have a public key of the import (I3). Then asks
    /// the holders of the queried seeds for their shares.
    ///
    /// X3: a listing can fail. A restore proceeds without it, and then also asks for the keys that records
    /// name, whose restrictions a restored key with their public key inherits. The holders of an unresolved
    /// key are asked too. An import fails while they may still have it, because its public key is unknown.
    pub async fn collect_keys(
        observer: &dyn Observer,
        client: &Client,
        scope: InventoryScope,
        is_restore: bool,
    ) -> Result<Self> {
        let (mut inventory, progress) =
            (Self::default(), observer.start_stage("listing keys", None));
        let recorded_ids = list_recorded_key_ids(&client.get_cluster_state());
        let add_page = |keys: Vec<KeyDetails>| {
            progress(keys.len());
            keys.iter().for_each(|key| inventory.add_listed_key(key, &scope, &recorded_ids));
            Ok(true)
        };
        let result = list_keys(client, None, add_page).await;
        let mut seeds = scope.queried_seeds;
        match result {
            Err(error) if is_restore && error.downcast_ref().is_some_and(Error::is_retryable) => {
                observer.report_note(&format!(
                    "warning: the keys cannot be listed, so only their holders are asked: {error:#}"
                ));
                inventory.has_listing_failed = true;
                let recorded_ids = list_recorded_key_ids(&client.get_cluster_state());
                seeds.extend(recorded_ids.iter().map(|key_id| key_id.get_seed()));
            }
            result => inventory.unresolved_ids.extend(result?),
        }
        seeds.extend(inventory.unresolved_ids.iter().map(|key_id| key_id.get_seed()));
        let find_listed_version = |seed: Seed| {
            let key_id = select_by_seed(&inventory.key_ids, seed).next();
            (seed, key_id.and_then(|key_id| Some(inventory.settled_versions.get(&key_id)?.digest)))
        };
        let mut queries: BTreeMap<_, _> = seeds.into_iter().map(find_listed_version).collect();
        inventory.query_holders(client, &queries).await?;
        // The second answers have all records, and the shares of a key that was moving meanwhile.
        let state = client.get_cluster_state();
        queries.retain(|seed, omitted_digest| {
            *omitted_digest = None;
            let mut key_ids = select_by_seed(&inventory.key_ids, *seed);
            key_ids.any(|key_id| inventory.get_condition(&state, &key_id) != Condition::Intact)
        });
        let deadline = Instant::now() + client.get_timeout();
        loop {
            inventory.query_holders(client, &queries).await?;
            queries.retain(|seed, _| {
                let mut key_ids = select_by_seed(&inventory.key_ids, *seed);
                key_ids.any(|key_id| {
                    inventory.awaits_repair(&state, &key_id)
                        || (inventory.changed_ids.contains(&key_id)
                            && inventory.get_condition(&state, &key_id) != Condition::Intact)
                })
            });
            if queries.is_empty() || Instant::now() >= deadline {
                let hidden_ids = inventory.list_hidden_keys(&state);
                ensure!(is_restore || hidden_ids.is_empty(), Error::UnresolvedKeys(hidden_ids));
                let claims = inventory.list_untested_claims(&state);
                inventory.proved_shares =
                    prove_claims(client, DEFAULT_NAMESPACE.parse()?, claims).await;
                return Ok(inventory);
            }
            tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
        }
    }

    /// Returns the unresolved keys that silent holders may still have.
    pub fn list_hidden_keys(&self, state: &ClusterState) -> Vec<KeyId> {
        let unseen = self.unresolved_ids.difference(&self.key_ids).copied();
        unseen.filter(|key_id| self.get_condition(state, key_id) != Condition::Missing).collect()
    }

    /// Returns whether the cluster can have keys whose public keys and namespaces no node has shown.
    pub fn has_unseen_keys(&self, state: &ClusterState) -> bool {
        self.has_listing_failed || !self.list_hidden_keys(state).is_empty()
    }

    async fn query_holders(
        &mut self,
        client: &Client,
        queries: &BTreeMap<Seed, Option<RecordDigest>>,
    ) -> Result<()> {
        let (state, namespace) = (client.get_cluster_state(), DEFAULT_NAMESPACE.parse()?);
        self.changed_ids.clear();
        let mut node_queries = BTreeMap::<NodeId, Vec<_>>::new();
        for (seed, omitted_digest) in queries {
            for holder in list_possible_holders(&state, *seed) {
                node_queries.entry(holder).or_default().push((*seed, *omitted_digest));
            }
        }
        let query_node = async |(node_id, seeds): (NodeId, Vec<_>)| {
            let mut keys = Vec::new();
            for chunk in seeds.chunks(MAX_LISTED_SEED_COUNT) {
                let step = (namespace, TransferStep::ListShares(chunk.to_vec()));
                let results = client.execute_transfer_steps(node_id, vec![step]).await;
                match results.and_then(|mut results| results.swap_remove(0)) {
                    Ok(TransferOutput::Shares(page)) => keys.extend(page),
                    Ok(_) => return (node_id, keys, Some("it sent another result".into())),
                    Err(error) => return (node_id, keys, Some(error.to_string())),
                }
            }
            (node_id, keys, None)
        };
        for (node_id, keys, error) in join_all(node_queries.into_iter().map(query_node)).await {
            self.add_answer(&client.get_cluster_state(), node_id, keys);
            self.node_errors.extend(error.map(|error| (node_id, error)));
        }
        Ok(())
    }

    fn add_answer(&mut self, state: &ClusterState, node_id: NodeId, keys: Vec<StoredShares>) {
        let records: Vec<_> = (keys.par_iter().filter_map(|key| key.certified.as_ref()))
            .filter(|certified| self.originals.get(&certified.record.key_id) != Some(certified))
            .filter(|certified| certified.verify(state).is_ok())
            .collect();
        for certified in records {
            self.add_key(certified);
            let (key_id, version) =
                (certified.record.key_id, certified.record.compute_version_id());
            let known = self.originals.get(&key_id).map(|known| known.record.compute_version_id());
            if certified.certificate.get_stage() == Stage::Settled && Some(version) > known {
                self.originals.insert(key_id, certified.clone());
            }
        }
        for StoredShares { key_id, versions, has_repair_failed, .. } in keys {
            self.failed_repairs.extend(has_repair_failed.then_some((key_id, node_id)));
            let is_holder =
                |version: &VersionId| list_holders(state, &key_id, version).contains(&node_id);
            let shares = versions.into_iter().filter(is_holder).map(|version| (version, node_id));
            self.shares.entry(key_id).or_default().extend(shares);
        }
    }

    fn add_listed_key(
        &mut self,
        key: &CertifiedRecord,
        scope: &InventoryScope,
        recorded_ids: &BTreeSet<KeyId>,
    ) {
        match scope.contains_key(&key.record) || recorded_ids.contains(&key.record.key_id) {
            true => self.add_key(key),
            false => self.add_imported_tag(&key.record),
        }
    }

    fn add_imported_tag(&mut self, record: &KeyRecord) {
        self.imported_tags.extend(record.descriptor.is_imported().then(|| get_tag(&record.key_id)));
    }

    /// Returns a lower bound of the number of keys that are imported or among `other_ids`.
    pub fn count_imported_keys(&self, other_ids: impl Iterator<Item = KeyId>) -> usize {
        let other_tags: BTreeSet<_> = other_ids.map(|key_id| get_tag(&key_id)).collect();
        self.imported_tags.union(&other_tags).count()
    }

    /// The caller has verified `key`.
    fn add_key(&mut self, key: &CertifiedRecord) {
        let (key_id, version) = (key.record.key_id, key.record.compute_version_id());
        self.key_ids.insert(key_id);
        self.add_imported_tag(&key.record);
        self.public_keys.insert(
            (key.record.descriptor.hash_public_key(), key_id),
            key.record.descriptor.namespace,
        );
        if key.certificate.get_stage() == Stage::Settled {
            self.raise_settled_version(key_id, version);
        }
    }

    fn raise_settled_version(&mut self, key_id: KeyId, version: VersionId) {
        if Some(version) > self.find_settled_version(&key_id) {
            self.settled_versions.insert(key_id, version);
            self.changed_ids.insert(key_id);
        }
    }

    /// Returns the condition of `key_id`, whose seed the holders were asked for.
    pub fn get_condition(&self, state: &ClusterState, key_id: &KeyId) -> Condition {
        match decide_verdict(&self.collect_evidence(state, key_id)) {
            Verdict::Present { version, .. } => self.check_claims(state, key_id, version),
            Verdict::Lost if self.changed_ids.contains(key_id) => Condition::Unknown(
                "it was moved or refreshed while its holders were asked; repeat this command"
                    .into(),
            ),
            Verdict::Lost | Verdict::Absent => Condition::Missing,
            Verdict::Undetermined(node_ids) => {
                let holders = node_ids.iter().filter_map(|node_id| {
                    Some(format!("{node_id} ({})", self.node_errors.get(node_id)?))
                });
                let nodes = format_list(holders);
                let has_former_holder = self.awaits_former_holders
                    && node_ids.iter().any(|node_id| !is_newest_holder(state, key_id, node_id));
                let advice = match has_former_holder {
                    true => {
                        "; if its former holders are lost for good, pass --ignore-former-holders"
                    }
                    false => "",
                };
                Condition::Unknown(format!(
                    "whether it is intact depends on the silent nodes {nodes}{advice}"
                ))
            }
        }
    }

    fn collect_evidence(&self, state: &ClusterState, key_id: &KeyId) -> KeyEvidence {
        let (seed, settled) = (key_id.get_seed(), self.settled_versions.get(key_id).copied());
        let is_silent = |holder: &NodeId| self.node_errors.contains_key(holder);
        let Some(settled) = settled else {
            // Without a listing, 3 silent holders can have a key that no answer shows.
            let layouts = state.get_active_layouts();
            let mut evidence = KeyEvidence::new(layouts.map(|layout| layout.select_holders(seed)));
            let holders = evidence.placements.iter().flatten();
            let is_unlisted = self.has_listing_failed || self.unresolved_ids.contains(key_id);
            let absent = holders.filter(|holder| !is_unlisted || !is_silent(holder));
            evidence.holders.extend(absent.map(|holder| (*holder, Denial::Absent.into())));
            return evidence;
        };
        let holders = state.get_layout(settled.layout).map(|layout| layout.select_holders(seed));
        let mut evidence = KeyEvidence { min_version: Some(settled), ..KeyEvidence::new(holders) };
        // An import needs the holders in the newest layout anyway. Others hold up only a restore's
        // proposal, which would disable the key.
        let is_awaited = |id: &NodeId| {
            is_silent(id)
                && (is_newest_holder(state, key_id, id)
                    || (self.awaits_former_holders
                        && list_possible_holders(state, seed).contains(id)))
        };
        let decided = holders.into_iter().flatten().filter(|holder| !is_awaited(holder));
        evidence.holders.extend(decided.map(|holder| (holder, Denial::Lost.into())));
        for (version, node_id) in self.shares.get(key_id).into_iter().flatten() {
            if *version >= settled {
                let holder = evidence.holders.entry(*node_id).or_default();
                holder.versions.push(*version);
                holder.denial.take_if(|_| *version == settled);
            }
        }
        evidence
    }

    /// A corrupt holder can claim a share that it lacks or withholds. A repair tests that, and a
    /// proof of possession tests the former.
    fn check_claims(&self, state: &ClusterState, key_id: &KeyId, version: VersionId) -> Condition {
        let holders = self.list_unrepaired_holders(state, key_id, version);
        let failed =
            holders.iter().find(|holder| self.failed_repairs.contains(&(*key_id, **holder)));
        let Some(holder) = failed.or(holders.first()) else {
            let proof_count = self
                .proved_shares
                .range((*key_id, NodeId(0))..=(*key_id, NodeId(u32::MAX)))
                .count();
            return match proof_count >= THRESHOLD || self.have_all_holders_claimed(key_id, version)
            {
                true => Condition::Intact,
                false => Condition::Unknown(format!(
                    "a holder is silent, and only {proof_count} of the others have proved their shares"
                )),
            };
        };
        Condition::Unknown(format!(
            "{THRESHOLD} holders claim a share, but node {holder} {} repair its own; see \
             `keymend node status {holder} --unrecovered`",
            if failed.is_some() { "cannot" } else { "has yet to" }
        ))
    }

    fn have_all_holders_claimed(&self, key_id: &KeyId, version: VersionId) -> bool {
        let shares = self.shares.get(key_id).into_iter().flatten();
        let holders = shares.filter(|(shown, _)| *shown >= version).map(|(_, node_id)| node_id);
        BTreeSet::from_iter(holders).len() >= HOLDER_COUNT
    }

    /// Returns each node's claims of the settled versions that some holder has not claimed.
    fn list_untested_claims(&self, state: &ClusterState) -> BTreeMap<NodeId, Vec<&KeyRecord>> {
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for (key_id, certified) in &self.originals {
            if let Verdict::Present { version, .. } =
                decide_verdict(&self.collect_evidence(state, key_id))
                && version == certified.record.compute_version_id()
                && !self.have_all_holders_claimed(key_id, version)
            {
                for (_, node_id) in
                    self.shares[key_id].iter().filter(|(shown, _)| *shown == version)
                {
                    claims.entry(*node_id).or_default().push(&*certified.record);
                }
            }
        }
        claims
    }

    /// Returns the answering holders of `version` that claim neither it nor a higher one.
    fn list_unrepaired_holders(
        &self,
        state: &ClusterState,
        key_id: &KeyId,
        version: VersionId,
    ) -> Vec<NodeId> {
        let shares = || self.shares.get(key_id).into_iter().flatten();
        let queried = list_possible_holders(state, key_id.get_seed());
        let mut holders = list_holders(state, key_id, &version);
        holders.retain(|holder| {
            queried.contains(holder)
                && !self.node_errors.contains_key(holder)
                && !shares().any(|(shown, node_id)| node_id == holder && *shown >= version)
        });
        holders
    }

    /// Returns whether only repairs that are still running keep `key_id` from being intact.
    fn awaits_repair(&self, state: &ClusterState, key_id: &KeyId) -> bool {
        let Verdict::Present { version, .. } =
            decide_verdict(&self.collect_evidence(state, key_id))
        else {
            return false;
        };
        let holders = self.list_unrepaired_holders(state, key_id, version);
        state.get_key_status(key_id) != KeyStatus::Destroyed
            && !holders.is_empty()
            && holders.iter().all(|holder| !self.failed_repairs.contains(&(*key_id, *holder)))
    }

    /// Returns the highest settled version of `key_id`.
    pub fn find_settled_version(&self, key_id: &KeyId) -> Option<VersionId> {
        self.settled_versions.get(key_id).copied()
    }

    /// X3: returns the record with which an import replaces the remains of the lost `key_id`.
    pub fn find_original(&self, key_id: &KeyId) -> Option<CertifiedRecord> {
        self.originals.get(key_id).cloned()
    }

    /// Returns the keys with the public key of `descriptor`.
    pub fn list_duplicates(&self, descriptor: &KeyDescriptor) -> impl Iterator<Item = KeyId> {
        self.list_duplicate_namespaces(descriptor).map(|(key_id, _)| key_id)
    }

    /// Like [`Self::list_duplicates`], with the namespace of each key.
    pub fn list_duplicate_namespaces(
        &self,
        descriptor: &KeyDescriptor,
    ) -> impl Iterator<Item = (KeyId, Namespace)> {
        let hash = descriptor.hash_public_key();
        let keys = self.public_keys.range((hash, KeyId::MIN)..=(hash, KeyId([0xff; 40])));
        keys.map(|((_, key_id), namespace)| (*key_id, *namespace))
    }

    /// I3, I4: returns another key with the seed of `entry`, or with its public key unless that
    /// is restored (P9). A key that has settled in this cluster has won its seed.
    pub fn find_conflict(&self, entry: &ImportEntry, is_restore: bool) -> Option<KeyId> {
        let duplicates = self.list_duplicates(&entry.descriptor).filter(|_| !is_restore);
        let seed = entry.key_id.get_seed();
        // An unresolved key keeps its name. Without one, its seed is the hash of its public key.
        let unresolved = [seed, entry.descriptor.hash_public_key()]
            .into_iter()
            .flat_map(|seed| select_by_seed(&self.unresolved_ids, seed).filter(|_| !is_restore));
        let mut others = select_by_seed(&self.key_ids, seed).chain(duplicates).chain(unresolved);
        others.find(|other| *other != entry.key_id && entry.original.is_none())
    }
}

/// Returns the holders of `seed` in all active layouts.
pub fn list_possible_holders(state: &ClusterState, seed: Seed) -> BTreeSet<NodeId> {
    state.get_active_layouts().flat_map(|layout| layout.select_holders(seed)).collect()
}

fn is_newest_holder(state: &ClusterState, key_id: &KeyId, node_id: &NodeId) -> bool {
    let layout = state.get_newest_layout();
    layout.is_some_and(|layout| layout.select_holders(key_id.get_seed()).contains(node_id))
}

fn list_holders(state: &ClusterState, key_id: &KeyId, version: &VersionId) -> Vec<NodeId> {
    let layout = state.get_layout(version.layout).into_iter();
    layout.flat_map(|layout| layout.select_holders(key_id.get_seed())).collect()
}

#[cfg(test)]
mod tests {
    use keymend_testbed::Operators;

    use super::*;

    /// X3: only a repair tests the 3 claims.
    #[test]
    fn claimed_shares_do_not_count_before_the_other_holders_have_repaired_theirs() {
        let (state, key_id) =
            (Operators::generate_with_nodes(5, 5).get_state().clone(), KeyId([7; 40]));
        let layout = state.get_newest_layout().unwrap().get_id();
        let version = VersionId { layout, number: 1, digest: RecordDigest([0; 32]) };
        let mut inventory = Inventory::default();
        inventory.settled_versions.insert(key_id, version);
        for id in 1..=5 {
            assert_ne!(inventory.get_condition(&state, &key_id), Condition::Intact, "node_id {id}");
            let answer = StoredShares {
                key_id,
                versions: vec![version],
                has_repair_failed: false,
                certified: None,
            };
            inventory.add_answer(&state, NodeId(id), vec![answer]);
        }
        assert_eq!(inventory.get_condition(&state, &key_id), Condition::Intact);
    }

    /// X3: the other holders have answered before the version settled.
    #[test]
    fn version_that_settles_during_a_query_is_lost_only_after_another_query() {
        let (state, key_id) =
            (Operators::generate_with_nodes(5, 5).get_state().clone(), KeyId([7; 40]));
        let layout = state.get_newest_layout().unwrap().get_id();
        let [old, new] =
            [1, 2].map(|number| VersionId { layout, number, digest: RecordDigest([0; 32]) });
        let mut inventory = Inventory::default();
        inventory.settled_versions.insert(key_id, old);
        let shares = [(old, 1), (old, 2), (old, 3), (old, 4), (new, 5)];
        inventory.shares.insert(key_id, shares.map(|(version, id)| (version, NodeId(id))).into());
        inventory.raise_settled_version(key_id, new);
        assert!(matches!(inventory.get_condition(&state, &key_id), Condition::Unknown(_)));
        inventory.changed_ids.clear();
        inventory.raise_settled_version(key_id, new);
        assert_eq!(inventory.get_condition(&state, &key_id), Condition::Missing);
    }

    /// X3
    #[test]
    fn claimed_shares_beside_silent_holders_count_only_with_three_proofs() {
        let (state, key_id) =
            (Operators::generate_with_nodes(5, 5).get_state().clone(), KeyId([7; 40]));
        let layout = state.get_newest_layout().unwrap().get_id();
        let version = VersionId { layout, number: 1, digest: RecordDigest([0; 32]) };
        let mut inventory = Inventory::default();
        inventory.settled_versions.insert(key_id, version);
        inventory.shares.insert(key_id, [1, 2, 3].map(|id| (version, NodeId(id))).into());
        inventory.node_errors = [4, 5].map(|id| (NodeId(id), "timeout".into())).into();
        for id in 1..=3 {
            assert!(matches!(inventory.get_condition(&state, &key_id), Condition::Unknown(_)));
            inventory.proved_shares.insert((key_id, NodeId(id)));
        }
        assert_eq!(inventory.get_condition(&state, &key_id), Condition::Intact);
    }

    /// X3: one of the 3 claims is false if the other holders cannot repair their shares.
    #[test]
    fn claimed_shares_do_not_outweigh_a_failed_repair() {
        let (state, key_id) =
            (Operators::generate_with_nodes(5, 5).get_state().clone(), KeyId([7; 40]));
        let layout = state.get_newest_layout().unwrap().get_id();
        let version = VersionId { layout, number: 1, digest: RecordDigest([0; 32]) };
        for (failed_id, is_intact) in
            [(None, true), (Some(1), true), (Some(6), true), (Some(5), false)]
        {
            let mut inventory = Inventory::default();
            inventory.settled_versions.insert(key_id, version);
            for id in 1..=6 {
                let versions = Vec::from_iter((id <= 3 || is_intact).then_some(version));
                let has_repair_failed = failed_id == Some(id);
                let answer = StoredShares { key_id, versions, has_repair_failed, certified: None };
                inventory.add_answer(&state, NodeId(id), vec![answer]);
            }
            match inventory.get_condition(&state, &key_id) {
                Condition::Unknown(reason) if !is_intact => assert!(reason.contains("node 5")),
                condition => assert!(is_intact && condition == Condition::Intact, "{failed_id:?}"),
            }
        }
    }
}
