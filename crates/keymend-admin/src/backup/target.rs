//! X3: which key ID an archived key has in the restoring cluster, and what forbids it to sign.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keymend_types::cluster::{ClusterState, CosignerSet, FreezeTarget, KeyStatus, PolicyScope};
use keymend_types::encoding::hash_parts;
use keymend_types::key::{CertifiedRecord, KeyDescriptor, KeyRecord, encode_scheme};
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, Seed};

use super::carryover::RestrictionIndex;
use crate::import::identity::{
    DefaultLayouts, build_entry, list_equivalent_entries, list_recorded_key_ids, select_by_seed,
};
use crate::import::inventory::{Condition, Inventory};

/// Where an archived key goes.
pub enum Target {
    /// `other_ids` are the cluster's other keys with its public key.
    Key { entry: Box<ImportEntry>, other_ids: BTreeSet<KeyId> },
    /// The restoring cluster has had the key, and has destroyed it.
    Destroyed,
    /// Other keys have all its possible seeds, this one among them.
    Blocked(KeyId),
}

/// What the records of some key IDs forbid, except for the holds of restores.
#[derive(Default)]
pub struct Restrictions {
    pub is_stopped: bool,
    pub policies: Vec<CosignerSet>,
}

impl Restrictions {
    /// `holds` are those of `state`.
    pub fn add_keys(
        &mut self,
        state: &ClusterState,
        holds: &BTreeSet<KeyId>,
        key_ids: impl IntoIterator<Item = KeyId>,
    ) {
        for key_id in key_ids {
            self.is_stopped |= state.find_freeze(FreezeTarget::Key(key_id)).is_some()
                || (state.get_key_status(&key_id) != KeyStatus::Enabled
                    && !holds.contains(&key_id));
            for policy in state.get_policies(PolicyScope::Key(key_id)) {
                if !self.policies.contains(&policy.cosigners) {
                    self.policies.push(policy.cosigners.clone());
                }
            }
        }
    }
}

/// Returns the forms in which another cluster can take the archived `descriptor`, best first: with its
/// name, without a name, and with a generated one. Each has another seed.
pub fn list_variants(descriptor: &KeyDescriptor) -> Vec<KeyDescriptor> {
    let KeyDescriptor { scheme, public_key, chain_code, .. } = descriptor;
    let parts = [&[encode_scheme(*scheme)][..], &public_key.0, chain_code];
    let suffix = const_hex::encode(hash_parts::<8>("keymend/4/restored-name", &parts));
    let generated_name = format!("restored-{suffix}").parse().expect("the name is valid");
    let mut names = vec![descriptor.get_name().cloned(), None, Some(generated_name)];
    names.dedup();
    let build_variant = |name| {
        let mut variant = descriptor.clone();
        let attributes = Arc::make_mut(variant.attributes.get_or_insert_default());
        (attributes.name, attributes.imported) = (name, true);
        variant
    };
    names.into_iter().map(build_variant).collect()
}

/// Returns the seeds that the archived `key` can have in its own cluster, or else in another.
pub fn list_target_seeds(key: &KeyRecord, is_own_cluster: bool) -> Vec<Seed> {
    match is_own_cluster {
        true => vec![key.key_id.get_seed()],
        false => {
            list_variants(&key.descriptor).iter().filter_map(KeyDescriptor::derive_seed).collect()
        }
    }
}

/// Assigns the targets of one plan.
pub struct TargetFinder<'a> {
    state: &'a ClusterState,
    is_own_cluster: bool,
    inventory: &'a Inventory,
    /// The keys that the cluster has, or that its records name.
    known_key_ids: BTreeSet<KeyId>,
    /// L2: the keys that the cluster has or that have a status, and the targets so far.
    reserving_key_ids: BTreeSet<KeyId>,
    target_ids: BTreeSet<KeyId>,
    /// The IDs that a carried destruction disables.
    carried_destruction_ids: BTreeSet<KeyId>,
    default_layouts: DefaultLayouts,
}

impl<'a> TargetFinder<'a> {
    pub fn new(
        old_state: &ClusterState,
        state: &'a ClusterState,
        inventory: &'a Inventory,
    ) -> Self {
        let with_status = state.get_key_statuses().keys();
        let key_ids = &inventory.key_ids | &inventory.unresolved_ids;
        Self {
            state,
            is_own_cluster: old_state.get_cluster_id() == state.get_cluster_id(),
            inventory,
            known_key_ids: &list_recorded_key_ids(state) | &key_ids,
            reserving_key_ids: with_status.chain(&key_ids).copied().collect(),
            target_ids: BTreeSet::new(),
            carried_destruction_ids: state.list_carried_destructions().map(|(id, _)| id).collect(),
            default_layouts: DefaultLayouts::new(state),
        }
    }

    pub fn find_target(&mut self, key: &CertifiedRecord) -> Result<Target> {
        let mut target = match self.is_own_cluster {
            true => self.find_own_target(key),
            false => self.find_foreign_target(&key.record.descriptor)?,
        };
        if let Target::Key { entry, other_ids } = &mut target {
            other_ids.extend(self.inventory.list_duplicates(&entry.descriptor));
            other_ids
                .extend(select_by_seed(&self.known_key_ids, entry.descriptor.hash_public_key()));
            other_ids.remove(&entry.key_id);
            self.reserving_key_ids.insert(entry.key_id);
            self.target_ids.insert(entry.key_id);
        }
        Ok(target)
    }

    /// The key keeps its ID, unless it was imported again and lives on under an equivalent one.
    fn find_own_target(&self, key: &CertifiedRecord) -> Target {
        let list_equivalents = |key_ids| {
            list_equivalent_entries(self.state, &key.record.descriptor, key_ids).into_iter()
        };
        let is_live = |entry: &ImportEntry| self.is_intact(entry) && !self.is_destroyed(entry);
        let own = ImportEntry::from_original(key.clone());
        let replacement = (list_equivalents(&self.inventory.key_ids).find(is_live))
            .or_else(|| list_equivalents(&self.target_ids).next())
            .filter(|_| !is_live(&own));
        Target::Key { entry: replacement.unwrap_or(own).into(), other_ids: BTreeSet::new() }
    }

    fn find_foreign_target(&self, descriptor: &KeyDescriptor) -> Result<Target> {
        let variants = list_variants(descriptor);
        let list_known =
            |variant| list_equivalent_entries(self.state, variant, &self.known_key_ids);
        let known: Vec<_> = variants.iter().flat_map(list_known).collect();
        let destroyed =
            list_equivalent_entries(self.state, &variants[0], &self.carried_destruction_ids);
        let other_ids = known.iter().chain(&destroyed).map(|entry| entry.key_id).collect();
        let find_rival = |entry: &ImportEntry| {
            let mut key_ids = select_by_seed(&self.reserving_key_ids, entry.key_id.get_seed());
            key_ids.find(|key_id| *key_id != entry.key_id)
        };
        let candidates = || known.iter().filter(|entry| !self.is_destroyed(entry));
        let has_settled =
            |entry: &&ImportEntry| self.inventory.find_original(&entry.key_id).is_some();
        let earlier = (candidates().find(|entry| self.is_intact(entry)))
            .or_else(|| candidates().find(has_settled))
            .or_else(|| candidates().find(|entry| find_rival(entry).is_none()));
        if let Some(entry) = earlier {
            return Ok(Target::Key { entry: entry.clone().into(), other_ids });
        }
        let mut rival = KeyId::MIN;
        for variant in &variants {
            if list_known(variant).iter().any(|entry| self.is_destroyed(entry)) {
                return Ok(Target::Destroyed);
            }
            let entry = self.default_layouts.build_default_entry(self.state, variant)?;
            match find_rival(&entry) {
                None => return Ok(Target::Key { entry: entry.into(), other_ids }),
                Some(key_id) => rival = key_id,
            }
        }
        Ok(Target::Blocked(rival))
    }

    /// Returns the ID that a key from another cluster gets with its name. A record names any other.
    pub fn compute_default_id(&self, descriptor: &KeyDescriptor) -> Result<KeyId> {
        Ok(self.default_layouts.build_default_entry(self.state, descriptor)?.key_id)
    }

    pub fn is_key_known(&self, key_id: &KeyId) -> bool {
        self.known_key_ids.contains(key_id)
    }

    /// Returns the IDs under which the archived `key` has arrived from another cluster, or is expected to.
    pub fn list_arrived_ids(&self, key: &CertifiedRecord) -> Vec<KeyId> {
        let variants = list_variants(&key.record.descriptor);
        (variants.iter().filter(|_| !self.is_own_cluster))
            .flat_map(|variant| list_equivalent_entries(self.state, variant, &self.known_key_ids))
            .map(|entry| entry.key_id)
            .collect()
    }

    fn is_intact(&self, entry: &ImportEntry) -> bool {
        self.inventory.get_condition(self.state, &entry.key_id) == Condition::Intact
    }

    fn is_destroyed(&self, entry: &ImportEntry) -> bool {
        self.state.get_key_status(&entry.key_id) == KeyStatus::Destroyed
    }

    /// Returns what clients must know about `entry`, the target of the archived `key`.
    pub fn describe_difference(
        &self,
        key: &CertifiedRecord,
        entry: &ImportEntry,
    ) -> Option<String> {
        let ImportEntry { key_id, descriptor, .. } = entry;
        let is_other = |other: &KeyId| other != key_id;
        if self.is_own_cluster && *key_id != key.record.key_id {
            Some(format!("was imported again, and is now key_id {key_id}"))
        } else if descriptor.get_name() != key.record.descriptor.get_name() {
            let name =
                descriptor.get_name().map_or("no name".into(), |name| format!("the name {name}"));
            Some(format!(
                "is key_id {key_id} with {name}, because another key has taken its name or public key"
            ))
        } else if self.is_intact(entry) {
            None
        } else if let Some(other) = self.inventory.list_duplicates(descriptor).find(is_other) {
            Some(format!("becomes key_id {key_id}, beside key_id {other} with the same public key"))
        } else {
            let other =
                select_by_seed(&self.inventory.key_ids, key_id.get_seed()).find(is_other)?;
            Some(format!("shares its name with key_id {other}; use both by their IDs"))
        }
    }
}

/// Checks a plan's entries for a custodian, since the approvers see only a Merkle root.
pub struct EntryChecker<'a> {
    old_state: &'a ClusterState,
    state: &'a ClusterState,
    recorded_key_ids: BTreeSet<KeyId>,
    holds: BTreeSet<KeyId>,
    index: RestrictionIndex,
}

impl<'a> EntryChecker<'a> {
    /// `old_state` is that of the archive's cluster, and `state` that of the restoring one.
    pub fn new(old_state: &'a ClusterState, state: &'a ClusterState) -> Self {
        let (recorded_key_ids, holds) = (list_recorded_key_ids(state), state.list_restore_holds());
        Self { old_state, state, recorded_key_ids, holds, index: RestrictionIndex::new(state) }
    }

    /// X3: checks that `entry` gives the archived `key` no other namespace or scheme, no name of the
    /// proposer's choice, and no ID that escapes its records.
    pub fn check_entry(&self, key: &CertifiedRecord, entry: &ImportEntry) -> Result<()> {
        let KeyRecord { key_id, descriptor, .. } = &*key.record;
        descriptor.verify_key_id(self.old_state.get_cluster_id(), key_id)?;
        let status = self.old_state.get_key_status(key_id);
        ensure!(status != KeyStatus::Destroyed, "key_id {key_id} is destroyed");
        let mut expected_ids = vec![*key_id];
        let mut required = Restrictions::default();
        if self.old_state.get_cluster_id() != self.state.get_cluster_id() {
            expected_ids.clear();
            for variant in list_variants(descriptor) {
                let layout = entry.descriptor.creation_layout;
                expected_ids.push(build_entry(self.state, &variant, layout).key_id);
                let known = list_equivalent_entries(self.state, &variant, &self.recorded_key_ids);
                // P10: the operators can have ended what an earlier plan has carried over.
                let key_ids = known.iter().map(|known| known.key_id).filter(|other| {
                    (self.index.list_for_keys([*other]).iter()).any(|source| {
                        !source.is_carried(self.state, entry.key_id, descriptor.namespace)
                    })
                });
                required.add_keys(self.state, &self.holds, key_ids);
            }
        }
        ensure!(
            expected_ids.contains(&entry.key_id),
            "the plan describes key_id {key_id} unlike the archive"
        );
        let mut actual = Restrictions::default();
        actual.add_keys(self.state, &self.holds, [entry.key_id]);
        ensure!(
            actual.is_stopped >= required.is_stopped
                && (required.policies.is_empty() || !actual.policies.is_empty()),
            "the plan drops a restriction that key_id {key_id} has under another ID in this cluster"
        );
        Ok(())
    }
}
