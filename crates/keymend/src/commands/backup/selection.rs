//! What a restore does with each archived key: it is destroyed, intact, in the plan, or omitted with
//! a reason.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, FreezeTarget, KeyStatus, PolicyScope, Record};
use keymend_types::key::CertifiedRecord;
use keymend_types::transfer::ImportEntry;

use super::history::RestrictionHistory;
use super::target::{Restrictions, Target, TargetFinder};
use crate::approval::{describe_scope, describe_target, get_unix_time_ms};
use crate::commands::import::identity::{list_equivalent_entries, list_recorded_key_ids};
use crate::commands::import::inventory::{Condition, Inventory};
use crate::commands::import::plan::{EntryDetails, Remarks, describe_entry};
use crate::failure::Failure;
use crate::output::format_list;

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
    /// The keys whose own policy differs from that of their other IDs.
    kept_policy_ids: Vec<KeyId>,
}

/// One key of the plan.
struct SelectedKey {
    entry: ImportEntry,
    /// Those of the key's other IDs, in this cluster or the archive's.
    restrictions: Restrictions,
    /// This cluster's other keys with its public key.
    other_ids: BTreeSet<KeyId>,
    /// Whether its name, and so its ID, depends on another key.
    is_renamed: bool,
}

impl Selection {
    /// Decides on each of `keys`. `old_state` is that of their cluster, and `state` that of the restoring one.
    pub fn select_keys(
        keys: &[&CertifiedRecord],
        (old_state, state): (&ClusterState, &ClusterState),
        inventory: &Inventory,
    ) -> Result<Self> {
        let (mut selection, mut selected) = (Self::default(), BTreeMap::<_, SelectedKey>::new());
        let mut finder = TargetFinder::new(old_state, state, inventory);
        let (old_holds, holds) = (old_state.list_restore_holds(), state.list_restore_holds());
        let old_key_ids = list_recorded_key_ids(old_state);
        let [old_history, history] = [old_state, state].map(RestrictionHistory::new);
        let is_own_cluster = old_state.get_cluster_id() == state.get_cluster_id();
        let hidden_key_id = finder.find_hidden_restriction(&holds);
        let Remarks { omissions, warnings } = &mut selection.remarks;
        let (mut destroyed_ids, mut target_ids) = (BTreeSet::new(), BTreeSet::new());
        let mut unrecorded_keys = Vec::new();
        let mut arrived = BTreeMap::<_, Restrictions>::new();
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
                    let arrived_ids = finder.list_arrived_ids(key);
                    if arrived_ids.is_empty() && !is_own_cluster && may_be_planned(key, state) {
                        unrecorded_keys.push(key);
                    }
                    destroyed_ids.extend(arrived_ids);
                    continue;
                }
                Target::Blocked(other) => {
                    omissions.push(format!("{}: key_id {other} has taken its seed", name()));
                    continue;
                }
            };
            let key_id = entry.key_id;
            target_ids.insert(key_id);
            // In its own cluster, the key keeps the records of its ID.
            let old_ids = (equivalents.iter().map(|other| other.key_id).chain([archived_id]))
                .filter(|other| *other != key_id);
            let add_archived_restrictions = |restrictions: &mut Restrictions| {
                restrictions.add_keys(old_state, &old_holds, old_ids.clone());
                let policies = old_ids.clone().flat_map(|old_id| old_history.list_policies(old_id));
                restrictions
                    .archived_policies
                    .extend(policies.filter(|_| !is_own_cluster).cloned());
            };
            if let Some(difference) = finder.describe_difference(key, &entry) {
                warnings.push(format!("{} {difference}", name()));
            }
            match inventory.get_condition(state, &key_id) {
                Condition::Unknown(reason) => {
                    omissions.push(format!("{}: {reason}", name()));
                    continue;
                }
                // An earlier plan has brought the key back, and this one will enable it.
                Condition::Intact if holds.contains(&key_id) => entry.original = None,
                Condition::Intact => {
                    selection.intact_count += 1;
                    if !is_own_cluster {
                        add_archived_restrictions(arrived.entry(key_id).or_default());
                    }
                    continue;
                }
                Condition::Missing => {
                    if let Some(other) = hidden_key_id {
                        omissions.push(format!(
                            "{}: the restricted key_id {other} may have its public key, and its holders are silent",
                            name()
                        ));
                        continue;
                    }
                    entry.original = entry.original.or_else(|| inventory.find_original(&key_id))
                }
            }
            if let Some(other) = equivalents.iter().find(|other| is_destroyed(&other.key_id)) {
                warnings.push(format!(
                    "{} is restored, although its other key_id {} is destroyed",
                    name(),
                    other.key_id
                ));
            }
            let is_renamed = entry.descriptor.get_name() != descriptor.get_name();
            let entry = SelectedKey {
                entry,
                is_renamed,
                restrictions: Restrictions::default(),
                other_ids: BTreeSet::new(),
            };
            let selected_key = selected.entry(key_id).or_insert(entry);
            add_archived_restrictions(&mut selected_key.restrictions);
            selected_key.other_ids.extend(other_ids);
        }
        if unrecorded_keys.len() > MAX_DISABLED_KEY_COUNT {
            warnings.push(format!(
                "{} destroyed keys are too many to disable, and an earlier plan may have them; end \
                 that plan with `keymend import close`",
                std::mem::take(&mut unrecorded_keys).len()
            ));
        }
        for key in unrecorded_keys {
            if let Target::Key { entry, .. } = finder.find_target(key)? {
                destroyed_ids.insert(entry.key_id);
            }
        }
        for (key_id, SelectedKey { restrictions, other_ids, .. }) in &mut selected {
            if !is_own_cluster {
                history.remove_known(*key_id, restrictions);
            }
            restrictions.add_keys(state, &holds, other_ids.iter().copied());
        }
        selection.add_keys(selected.into_values(), (old_state, state), &holds)?;
        for key_id in destroyed_ids.difference(&target_ids) {
            arrived.entry(*key_id).or_default().is_stopped = true;
        }
        arrived
            .iter_mut()
            .for_each(|(key_id, restrictions)| history.remove_known(*key_id, restrictions));
        selection.restrict_arrived_keys(arrived, state);
        if !selection.kept_policy_ids.is_empty() {
            selection.remarks.warnings.push(format!(
                "these keys keep the policy that they have in this cluster, although they have another \
                 under an earlier ID: {}",
                format_list(&selection.kept_policy_ids)
            ));
        }
        Ok(selection)
    }

    /// P10: an earlier plan can have used an outdated copy of the archive.
    fn restrict_arrived_keys(&mut self, keys: BTreeMap<KeyId, Restrictions>, state: &ClusterState) {
        let mut restricted_ids = Vec::new();
        for (key_id, restrictions) in keys {
            let record_count = self.records.len();
            if restrictions.is_stopped {
                self.records.push(match self.entries.is_empty() {
                    true => state.propose_key_status(key_id, KeyStatus::Disabled),
                    false => state.propose_carried_restriction(key_id),
                });
            }
            self.set_policies(key_id, restrictions, state);
            restricted_ids.extend((self.records.len() > record_count).then_some(key_id));
        }
        if !restricted_ids.is_empty() {
            self.remarks.warnings.push(format!(
                "the archive has a destruction, disabling, freeze or policy of {} keys that arrived \
                 earlier, so this change disables them or sets that policy: {}",
                restricted_ids.len(),
                format_list(&restricted_ids)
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

    /// T9: replaces a policy of `key_id` only if the archive shows that its own are the newer ones.
    fn set_policies(&mut self, key_id: KeyId, restrictions: Restrictions, state: &ClusterState) {
        let Restrictions { policies, archived_policies, .. } = restrictions;
        let scope = PolicyScope::Key(key_id);
        let present: Vec<_> =
            state.get_policies(scope).iter().map(|policy| &policy.cosigners).collect();
        if policies.iter().all(|set| present.contains(&set)) {
            return;
        }
        if present.iter().all(|set| archived_policies.contains(set)) {
            self.records
                .extend(policies.into_iter().map(|set| state.propose_policy(scope, Some(set))));
        } else {
            self.kept_policy_ids.push(key_id);
        }
    }

    /// X3, P10: each key arrives unable to sign, and only one without a restriction awaits enabling.
    fn add_keys(
        &mut self,
        keys: impl Iterator<Item = SelectedKey>,
        (old_state, state): (&ClusterState, &ClusterState),
        holds: &BTreeSet<KeyId>,
    ) -> Result<()> {
        let (mut stopped_key_ids, mut namespaces) = (Vec::new(), BTreeSet::new());
        let (mut avoidable_count, mut missing_freezes) = (0, BTreeSet::new());
        let mut renamed_ids = Vec::new();
        for SelectedKey { entry, restrictions, is_renamed, .. } in keys {
            let (key_id, namespace) = (entry.key_id, entry.descriptor.namespace);
            let is_missing = |target: &FreezeTarget| {
                old_state.find_freeze(*target).is_some() && state.find_freeze(*target).is_none()
            };
            let wide_freezes = [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)];
            missing_freezes.extend(wide_freezes.into_iter().filter(is_missing));
            let is_stopped = restrictions.is_stopped || wide_freezes.iter().any(is_missing);
            let (can_sign, is_held) =
                (state.can_key_sign(&key_id, namespace), holds.contains(&key_id));
            let awaits_enabling = !is_stopped && (can_sign || is_held);
            if awaits_enabling {
                self.records.push(state.propose_restore_hold(key_id));
                avoidable_count += usize::from(can_sign);
            } else if is_stopped && (is_held || state.get_key_status(&key_id) == KeyStatus::Enabled)
            {
                // The end of a freeze in this cluster must not enable the key.
                self.records.push(state.propose_carried_restriction(key_id));
                avoidable_count += usize::from(!restrictions.is_stopped);
                stopped_key_ids.push(key_id);
            } else if is_renamed && !state.get_key_statuses().contains_key(&key_id) {
                renamed_ids.push(key_id);
            }
            self.set_policies(key_id, restrictions, state);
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
        ensure!(avoidable_count <= MAX_DISABLED_KEY_COUNT, Failure::Refused(message));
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

/// Returns whether an unexpired plan can have `key` without a hold, because it relies on a freeze.
fn may_be_planned(key: &CertifiedRecord, state: &ClusterState) -> bool {
    let namespace = key.record.descriptor.namespace;
    state.find_key_freeze(&key.record.key_id, namespace).is_some()
        && state.get_imports().values().any(|import| {
            import.is_restore
                && import.namespaces.contains(&namespace)
                && get_unix_time_ms() < import.expires_at_ms
        })
}
