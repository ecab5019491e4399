//! What a restore does with each archived key: it is destroyed, intact, in the plan, or omitted with
//! a reason.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keymend_types::cluster::{ClusterState, FreezeTarget, KeyStatus, PolicyScope, Record};
use keymend_types::key::CertifiedRecord;
use keymend_types::transfer::{ImportEntry, build_key_tree};
use keymend_types::{KeyId, Namespace};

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
    /// The differences that the operators must resolve. The proposal exits with 4 if there is one.
    pub conflicts: Vec<String>,
    /// The keys that get a policy beside one that none of their other IDs has.
    conflicting_policy_ids: Vec<KeyId>,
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
        let history = RestrictionHistory::new(state);
        let is_own_cluster = old_state.get_cluster_id() == state.get_cluster_id();
        let hidden_key_id = finder.find_hidden_restriction(&holds);
        let Remarks { omissions, warnings } = &mut selection.remarks;
        let (mut destroyed_ids, mut targets) = (BTreeSet::new(), BTreeMap::new());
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
                    if arrived_ids.is_empty() && !is_own_cluster {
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
            targets.insert(key_id, entry.clone());
            // In its own cluster, the key keeps the records of its ID.
            let old_ids = (equivalents.iter().map(|other| other.key_id).chain([archived_id]))
                .filter(|other| *other != key_id);
            let add_archived_restrictions = |restrictions: &mut Restrictions| {
                restrictions.add_keys(old_state, &old_holds, old_ids.clone());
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
        if !unrecorded_keys.is_empty() {
            let is_intact = |key_id: &KeyId| arrived.contains_key(key_id);
            let namespaces = list_namespaces_of_unknown_plans(state, &history, &targets, is_intact);
            unrecorded_keys.retain(|key| namespaces.contains(&key.record.descriptor.namespace));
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
        let mut ended_ids = BTreeSet::new();
        for (key_id, SelectedKey { restrictions, other_ids, .. }) in &mut selected {
            if !is_own_cluster && history.remove_known((state, &holds), *key_id, restrictions) {
                ended_ids.insert(*key_id);
            }
            restrictions.add_keys(state, &holds, other_ids.iter().copied());
        }
        selection.add_keys(selected.into_values(), (old_state, state), &holds)?;
        let is_enabled = |key_id: &KeyId| {
            state.get_key_status(key_id) == KeyStatus::Enabled || holds.contains(key_id)
        };
        let mut frozen_ids = Vec::new();
        for (key_id, restrictions) in &mut arrived {
            if history.remove_known((state, &holds), *key_id, restrictions) {
                ended_ids.insert(*key_id);
            }
            let namespace = targets[key_id].descriptor.namespace;
            let freezes = list_missing_freezes((old_state, state), namespace);
            if freezes.is_empty() || restrictions.is_stopped || !is_enabled(key_id) {
                continue;
            }
            if history.has_disabling(key_id)
                || freezes.iter().all(|target| history.has_freeze(target))
            {
                ended_ids.insert(*key_id);
            } else {
                frozen_ids.push(*key_id);
            }
        }
        if frozen_ids.len() > MAX_DISABLED_KEY_COUNT {
            selection.conflicts.push(format!(
                "the archive has a namespace or cluster freeze of {} keys that arrived earlier, which \
                 are too many to disable; run `keymend freeze` for them: {}",
                frozen_ids.len(),
                format_list(&frozen_ids)
            ));
            frozen_ids.clear();
        }
        // A destruction is final, so no ended disabling outranks it.
        destroyed_ids.retain(|key_id| {
            !targets.contains_key(key_id) && (is_enabled(key_id) || !history.has_disabling(key_id))
        });
        for key_id in destroyed_ids.into_iter().chain(frozen_ids) {
            arrived.entry(key_id).or_default().is_stopped = true;
        }
        selection.restrict_arrived_keys(arrived, state);
        if !ended_ids.is_empty() {
            selection.remarks.warnings.push(format!(
                "the archive has a disabling, freeze or policy of these keys, which is not repeated \
                 because this cluster's operators have ended one like it: {}",
                format_list(&ended_ids)
            ));
        }
        if !selection.conflicting_policy_ids.is_empty() {
            selection.conflicts.push(format!(
                "these keys have another policy in this cluster than under an earlier ID, so with this \
                 change they need both until `keymend policy set` selects one: {}",
                format_list(&selection.conflicting_policy_ids)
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
                "the archive has a destruction, disabling, freeze or policy of {} keys that an earlier \
                 plan has restored or may still restore, so this change disables them or adds that \
                 policy: {}",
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

    /// T9: adds the policies that `key_id` lacks. It ends none, because nothing proves which is newer.
    fn set_policies(
        &mut self,
        key_id: KeyId,
        mut restrictions: Restrictions,
        state: &ClusterState,
    ) {
        let scope = PolicyScope::Key(key_id);
        let present: Vec<_> =
            state.get_policies(scope).iter().map(|policy| &policy.cosigners).collect();
        if restrictions.policies.iter().all(|set| present.contains(&set)) {
            return;
        }
        // A record replaces all present policies, so the change sets those again.
        let required_count = restrictions.policies.len();
        restrictions.add_keys(state, &BTreeSet::new(), [key_id]);
        if restrictions.policies.len() > required_count {
            self.conflicting_policy_ids.push(key_id);
        }
        let policies = restrictions.policies.into_iter();
        self.records.extend(policies.map(|set| state.propose_policy(scope, Some(set))));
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
            let freezes = list_missing_freezes((old_state, state), namespace);
            let is_stopped = restrictions.is_stopped || !freezes.is_empty();
            missing_freezes.extend(freezes);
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

fn list_wide_targets(namespace: Namespace) -> [FreezeTarget; 2] {
    [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)]
}

/// Returns the freezes of `namespace` and of the cluster that `old_state` has and `state` lacks.
fn list_missing_freezes(
    (old_state, state): (&ClusterState, &ClusterState),
    namespace: Namespace,
) -> Vec<FreezeTarget> {
    let is_missing = |target: &FreezeTarget| {
        old_state.find_freeze(*target).is_some() && state.find_freeze(*target).is_none()
    };
    list_wide_targets(namespace).into_iter().filter(is_missing).collect()
}

/// Returns the namespaces in which an unexpired plan can have a key that is not among `targets`, and
/// that has no hold because the plan relied on a freeze. Any later freeze makes that plan usable again.
///
/// `state` has only the Merkle root of a plan, so this compares it with the likely subsets of `targets`.
fn list_namespaces_of_unknown_plans(
    state: &ClusterState,
    history: &RestrictionHistory,
    targets: &BTreeMap<KeyId, ImportEntry>,
    is_intact: impl Fn(&KeyId) -> bool,
) -> BTreeSet<Namespace> {
    let has_status = |key_id: &KeyId| state.get_key_statuses().contains_key(key_id);
    let filters: [&dyn Fn(&KeyId) -> bool; 4] =
        [&|_| true, &is_intact, &|key_id| !is_intact(key_id), &has_status];
    let imports = state.get_imports().values().filter(|import| {
        let matches_root = |filter: &dyn Fn(&KeyId) -> bool| {
            let entries = targets.values().filter(|entry| {
                import.namespaces.contains(&entry.descriptor.namespace) && filter(&entry.key_id)
            });
            build_key_tree(&Vec::from_iter(entries.cloned())).get_root() == import.key_root
        };
        import.is_restore
            && get_unix_time_ms() < import.expires_at_ms
            && !filters.into_iter().any(matches_root)
    });
    let was_frozen = |namespace: &Namespace| {
        list_wide_targets(*namespace)
            .iter()
            .any(|target| history.has_freeze(target) || state.find_freeze(*target).is_some())
    };
    imports.flat_map(|import| import.namespaces.iter().copied()).filter(was_frozen).collect()
}
