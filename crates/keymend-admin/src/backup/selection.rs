//! What a restore does with each archived key: it is destroyed, intact, in the plan, or omitted with
//! a reason.

use std::collections::{BTreeMap, BTreeSet};

use crate::description::{describe_scope, describe_target};
use anyhow::{Result, ensure};
use keymend_types::cluster::{ClusterState, KeyStatus, PolicyScope, Record};
use keymend_types::key::CertifiedRecord;
use keymend_types::transfer::ImportEntry;
use keymend_types::{KeyId, Namespace, Seed};

use super::carryover::{Carryover, Restriction, RestrictionIndex};
use super::hidden::HiddenRestrictions;
use super::target::{Target, TargetFinder};
use crate::Refusal;
use crate::import::identity::{list_equivalent_entries, list_recorded_key_ids, select_by_seed};
use crate::import::inventory::{Condition, Inventory};
use crate::import::plan::{EntryDetails, Remarks, describe_entry};
use crate::text::format_list;

/// Each status record stays in every copy of the cluster state.
const MAX_DISABLED_KEY_COUNT: usize = 1000;

/// The content of a plan.
#[derive(Default)]
pub struct Selection {
    pub entries: Vec<ImportEntry>,
    pub details: Vec<EntryDetails>,
    /// The statuses and policies that the keys get.
    pub records: Vec<Record>,
    pub remarks: Remarks,
    pub intact_count: usize,
    pub destroyed_count: usize,
    /// The differences that the operators must resolve. The proposal exits with 4 if there is one.
    pub conflicts: Vec<String>,
}

/// One key of the plan.
struct SelectedKey {
    entry: ImportEntry,
    /// Those of the key's other IDs, in this cluster or the archive's.
    restrictions: Vec<Restriction>,
    /// Whether its name, and so its ID, depends on another key.
    is_renamed: bool,
    /// Whether the hold of an earlier plan stays, so that this plan cannot enable the key.
    keeps_hold: bool,
}

/// The archived restrictions of keys that are not in the plan.
type KeyRestrictions = BTreeMap<(KeyId, Namespace), Vec<Restriction>>;

impl Selection {
    /// Decides on `keys`, a subset of the archive's. `archived_ids` has all archived keys with their public keys.
    /// `old_state` is that of their cluster, and `state` that of the restoring one.
    pub fn select_keys(
        keys: &[&CertifiedRecord],
        archived_ids: &BTreeMap<Seed, Vec<(KeyId, Namespace)>>,
        (old_state, state): (&ClusterState, &ClusterState),
        inventory: &Inventory,
        hidden: &HiddenRestrictions,
    ) -> Result<Self> {
        let (mut selection, mut selected) = (Self::default(), BTreeMap::<_, SelectedKey>::new());
        let mut finder = TargetFinder::new(old_state, state, inventory);
        let holds = state.list_restore_holds();
        let old_key_ids = list_recorded_key_ids(old_state);
        let [old_index, index] = [old_state, state].map(RestrictionIndex::new);
        let is_own_cluster = old_state.get_cluster_id() == state.get_cluster_id();
        let Remarks { omissions, warnings, duplicates } = &mut selection.remarks;
        let (mut arrived, mut destroyed) = (KeyRestrictions::new(), KeyRestrictions::new());
        let mut target_ids = BTreeSet::new();
        // Of the equivalent IDs of a key, the latest one is that in use.
        let mut keys = keys.to_vec();
        keys.sort_by_key(|key| std::cmp::Reverse(key.record.descriptor.creation_layout));
        for key in keys {
            let (archived_id, descriptor) = (key.record.key_id, &key.record.descriptor);
            let name = || {
                let entry = ImportEntry::from_original(key.clone());
                format!("archived key_id {archived_id}, {}", describe_entry(&entry))
            };
            let equivalents = list_equivalent_entries(old_state, descriptor, &old_key_ids);
            let old_ids = equivalents.iter().map(|other| other.key_id).chain([archived_id]);
            let is_destroyed = |key_id| old_state.get_key_status(key_id) == KeyStatus::Destroyed;
            let successor = equivalents.iter().find(|other| {
                other.descriptor.creation_layout > descriptor.creation_layout
                    && is_destroyed(&other.key_id)
            });
            if let Some(successor) = successor.filter(|_| !is_destroyed(&archived_id)) {
                warnings.push(format!("{} is destroyed as key_id {}", name(), successor.key_id));
            }
            let target = match successor.is_some() || is_destroyed(&archived_id) {
                true => Target::Destroyed,
                false => finder.find_target(key)?,
            };
            let (mut entry, other_ids) = match target {
                Target::Key { entry, other_ids } => (*entry, other_ids),
                Target::Destroyed => {
                    selection.destroyed_count += 1;
                    let mut key_ids = finder.list_arrived_ids(key);
                    if key_ids.is_empty() && !is_own_cluster {
                        key_ids.push(finder.compute_default_id(descriptor)?);
                    }
                    let mut restrictions = old_index.list_for_keys(old_ids);
                    restrictions.retain(Restriction::is_destruction);
                    for key_id in key_ids {
                        let entry = destroyed.entry((key_id, descriptor.namespace)).or_default();
                        entry.extend(restrictions.clone());
                    }
                    continue;
                }
                Target::Blocked(other) => {
                    omissions.push(format!("{}: key_id {other} has taken its seed", name()));
                    continue;
                }
            };
            let key_id = entry.key_id;
            target_ids.insert(key_id);
            // In its own cluster, the key keeps the records of its ID and the freezes.
            let mut restrictions =
                old_index.list_for_keys(old_ids.clone().filter(|id| *id != key_id));
            // An import without a name shows its public key in its ID, even if it was never exported.
            let hash = descriptor.hash_public_key();
            let mut old_duplicate_ids = BTreeSet::from_iter(select_by_seed(&old_key_ids, hash));
            old_duplicate_ids.extend(archived_ids[&hash].iter().map(|(key_id, _)| key_id));
            old_duplicate_ids.retain(|other| old_ids.clone().all(|id| id != *other));
            let mut inherited = old_index.list_for_keys(old_duplicate_ids.iter().copied());
            let namespaces = archived_ids[&hash].iter().map(|(_, namespace)| *namespace);
            inherited.extend(old_index.list_for_other_namespaces(namespaces, descriptor.namespace));
            // The operators can have imported the public key again after a destruction.
            inherited
                .retain(|source| !source.is_destruction() || source.follows_key(old_state, key));
            if !inherited.is_empty() {
                warnings.push(format!(
                    "{} has the public key of the restricted key_id {} of the archive",
                    name(),
                    format_list(&old_duplicate_ids)
                ));
            }
            restrictions.extend(inherited);
            if !is_own_cluster {
                restrictions.extend(old_index.list_wide_freezes(descriptor.namespace));
                if finder.is_key_known(&key_id) {
                    let entry = arrived.entry((key_id, descriptor.namespace)).or_default();
                    entry.extend(restrictions.clone());
                }
            }
            if let Some(difference) = finder.describe_difference(key, &entry) {
                warnings.push(format!("{} {difference}", name()));
            }
            let is_held = holds.contains(&key_id);
            match inventory.get_condition(state, &key_id) {
                Condition::Unknown(reason) => {
                    omissions.push(format!("{}: {reason}", name()));
                    continue;
                }
                // An earlier plan has brought the key back, and this one will enable it.
                Condition::Intact if is_held => entry.original = None,
                Condition::Intact => {
                    selection.intact_count += 1;
                    continue;
                }
                Condition::Missing => {
                    entry.original = entry.original.or_else(|| inventory.find_original(&key_id))
                }
            }
            // A key under a hold may never have signed, and this plan would enable it.
            let has_arrived = !is_held
                && (inventory.key_ids.contains(&key_id)
                    || inventory.unresolved_ids.contains(&key_id));
            let mut keeps_hold = false;
            if let Some(reason) = hidden.find_reason(descriptor.namespace, has_arrived) {
                // Lost held keys with restrictions hide their public keys from each other. One that
                // returns under its hold shows its public key, and can sign no more than before.
                keeps_hold = inventory.unresolved_ids.contains(&key_id)
                    && !index.list_for_keys([key_id]).is_empty()
                    && hidden.find_reason(descriptor.namespace, true).is_none();
                if !keeps_hold {
                    omissions.push(format!("{}: {reason}", name()));
                    continue;
                }
                warnings.push(format!(
                    "{} returns disabled, and only a later plan enables it: {reason}",
                    name()
                ));
            }
            if let Some(other) = equivalents.iter().find(|other| is_destroyed(&other.key_id)) {
                warnings.push(format!(
                    "{} is restored, although its other key_id {} is destroyed",
                    name(),
                    other.key_id
                ));
            }
            let is_renamed = entry.descriptor.get_name() != descriptor.get_name();
            for (other, namespace) in inventory.list_duplicate_namespaces(descriptor) {
                restrictions
                    .extend(index.list_for_other_namespaces([namespace], descriptor.namespace));
                duplicates.entry(key_id).or_default().insert(other, namespace);
            }
            restrictions.extend(index.list_for_keys(other_ids));
            let entry = SelectedKey { entry, is_renamed, keeps_hold, restrictions: Vec::new() };
            selected.entry(key_id).or_insert(entry).restrictions.extend(restrictions);
        }
        // The restrictions of this plan's own change are not new to its other keys.
        duplicates.retain(|_, others| {
            others.retain(|other, _| !selected.contains_key(other));
            !others.is_empty()
        });
        let is_known = |key_id: &&KeyId| {
            is_own_cluster
                || inventory.key_ids.contains(key_id)
                || inventory.unresolved_ids.contains(key_id)
        };
        selection
            .records
            .extend(state.propose_returning_keys(selected.keys().filter(is_known).count()));
        let mut carryover = Carryover::new(state, &holds);
        arrived.retain(|(key_id, _), _| !selected.contains_key(key_id));
        destroyed.retain(|(key_id, _), _| !target_ids.contains(key_id));
        for (key @ (key_id, _), restrictions) in destroyed {
            if finder.is_key_known(&key_id) {
                arrived.insert(key, restrictions);
            } else {
                // Another plan can still deliver the key, but a status would reserve its name.
                let scope = PolicyScope::Key(key_id);
                restrictions.iter().for_each(|source| carryover.record_scope(source, scope));
            }
        }
        selection.add_keys(selected.into_values(), (old_state, state), &holds, &mut carryover)?;
        selection.restrict_arrived_keys(arrived, &mut carryover);
        selection.remarks.warnings.extend(carryover.list_warnings());
        if !carryover.conflicting_policy_ids.is_empty() {
            selection.conflicts.push(format!(
                "these keys have another policy in this cluster than under an earlier ID, so with this \
                 change they need both until `keymend policy set` selects one: {}",
                format_list(&carryover.conflicting_policy_ids)
            ));
        }
        selection.records.extend(carryover.into_records());
        Ok(selection)
    }

    /// P10: an earlier plan can have used an outdated copy of the archive.
    fn restrict_arrived_keys(&mut self, mut keys: KeyRestrictions, carryover: &mut Carryover) {
        let is_missing = |key, source: &_| carryover.find_missing_freeze(key, source).is_some();
        let frozen_ids: Vec<_> = (keys.iter())
            .filter(|(key, sources)| sources.iter().any(|source| is_missing(**key, source)))
            .map(|((key_id, _), _)| *key_id)
            .collect();
        if frozen_ids.len() > MAX_DISABLED_KEY_COUNT {
            self.conflicts.push(format!(
                "the archive has a namespace or cluster freeze of {} keys that arrived earlier, which \
                 are too many to disable; make the same freeze with `keymend freeze`, and repeat \
                 this command: {}",
                frozen_ids.len(),
                format_list(&frozen_ids)
            ));
            for (key, sources) in &mut keys {
                sources.retain(|source| !is_missing(*key, source));
            }
        }
        keys.retain(|key, restrictions| {
            let added = carryover.restrict_key(*key, restrictions);
            added.is_stopped || added.has_policy
        });
        if !keys.is_empty() {
            self.remarks.warnings.push(format!(
                "the archive has a destruction, disabling, freeze or policy of {} keys that an earlier \
                 plan has restored or may still restore, so this change disables them or adds that \
                 policy: {}",
                keys.len(),
                format_list(keys.keys().map(|(key_id, _)| key_id))
            ));
        }
    }

    /// Gives each of `key_ids` a status that changes nothing, but lets a later plan find the ID.
    fn record_key_ids(&mut self, key_ids: &[KeyId], state: &ClusterState) {
        let (recorded, others) = key_ids.split_at(key_ids.len().min(MAX_DISABLED_KEY_COUNT));
        self.records.extend(
            recorded.iter().map(|key_id| state.propose_key_status(*key_id, KeyStatus::Enabled)),
        );
        if !others.is_empty() {
            self.remarks.warnings.push(format!(
                "{} keys without their archived name are too many to record, and can get another ID \
                 after a loss of all their holders: {}",
                others.len(),
                format_list(others)
            ));
        }
    }

    /// X3, P10: each key arrives unable to sign, and only one without a restriction awaits enabling.
    fn add_keys(
        &mut self,
        keys: impl Iterator<Item = SelectedKey>,
        (old_state, state): (&ClusterState, &ClusterState),
        holds: &BTreeSet<KeyId>,
        carryover: &mut Carryover,
    ) -> Result<()> {
        let (mut stopped_key_ids, mut namespaces) = (Vec::new(), BTreeSet::new());
        let (mut avoidable_count, mut missing_freezes) = (0, BTreeSet::new());
        let mut renamed_ids = Vec::new();
        for SelectedKey { entry, restrictions, is_renamed, keeps_hold } in keys {
            let (key_id, namespace) = (entry.key_id, entry.descriptor.namespace);
            let find_freeze = |source| carryover.find_missing_freeze((key_id, namespace), source);
            missing_freezes.extend(restrictions.iter().filter_map(find_freeze));
            let added = carryover.restrict_key((key_id, namespace), &restrictions);
            let (can_sign, is_held) =
                (state.can_key_sign(&key_id, namespace), holds.contains(&key_id));
            let has_status = state.get_key_statuses().contains_key(&key_id);
            let awaits_enabling = !added.is_stopped && !keeps_hold && (can_sign || is_held);
            if awaits_enabling {
                self.records.push(state.propose_restore_hold(key_id));
                avoidable_count += usize::from(can_sign);
            } else if added.is_stopped {
                avoidable_count += usize::from(!added.has_own_stop);
                stopped_key_ids.push(key_id);
            } else if !has_status && state.get_key_status(&key_id) != KeyStatus::Enabled {
                stopped_key_ids.push(key_id);
            } else if is_renamed && !has_status {
                renamed_ids.push(key_id);
            }
            namespaces.insert(namespace);
            self.entries.push(entry);
            self.details.push(EntryDetails { awaits_enabling, ..Default::default() });
        }
        let mut message = format!(
            "restored keys must arrive unable to sign, and {avoidable_count} are too many to disable \
             one by one; first run `keymend freeze` for their namespaces or the cluster"
        );
        for target in missing_freezes {
            message += &format!(
                ", and for {}, which the archive has as frozen",
                describe_target(target, state)
            );
        }
        ensure!(avoidable_count <= MAX_DISABLED_KEY_COUNT, Refusal::Job(message));
        self.record_key_ids(&renamed_ids, state);
        if !stopped_key_ids.is_empty() {
            self.remarks.warnings.push(format!(
                "{} keys were disabled or frozen under an earlier ID, and stay disabled until \
                 `keymend key enable`: {}",
                stopped_key_ids.len(),
                format_list(&stopped_key_ids)
            ));
        }
        for scope in namespaces.into_iter().map(PolicyScope::Namespace) {
            if !old_state.get_policies(scope).is_empty() && state.get_policies(scope).is_empty() {
                self.remarks.warnings.push(format!(
                    "{} needed co-signers in the archive's cluster; run `keymend policy set` before \
                     its keys are enabled",
                    describe_scope(scope)
                ));
            }
        }
        Ok(())
    }
}
