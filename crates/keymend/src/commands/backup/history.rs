//! P10: the restrictions that a cluster has had. A restore repeats none, because the cluster's
//! operators may have ended it.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, CosignerSet, FreezeTarget, PolicyScope, Record};

use super::target::Restrictions;

/// The present and the ended restrictions of each key.
pub struct RestrictionHistory {
    disabled_key_ids: BTreeSet<KeyId>,
    policies: BTreeMap<KeyId, Vec<CosignerSet>>,
    freeze_targets: BTreeSet<FreezeTarget>,
}

impl RestrictionHistory {
    pub fn new(state: &ClusterState) -> Self {
        let mut policies = BTreeMap::<_, Vec<_>>::new();
        let mut freeze_targets = BTreeSet::new();
        for change in state.get_changes().values().filter_map(|signed| signed.parse_body().ok()) {
            for record in change.get_records() {
                if let Record::Freeze(freeze) = record {
                    freeze_targets.insert(freeze.target);
                } else if let Record::Policy(policy) = record
                    && let PolicyScope::Key(key_id) = policy.scope
                {
                    policies.entry(key_id).or_default().extend(policy.cosigners.clone());
                }
            }
        }
        Self { disabled_key_ids: state.list_once_disabled_keys(), policies, freeze_targets }
    }

    pub fn has_disabling(&self, key_id: &KeyId) -> bool {
        self.disabled_key_ids.contains(key_id)
    }

    pub fn has_freeze(&self, target: &FreezeTarget) -> bool {
        self.freeze_targets.contains(target)
    }

    /// Removes from `restrictions` a disabling that `key_id` has had, and the policies that have
    /// ended. Returns whether one of those is not in force in `state`, whose `holds` do not count.
    pub fn remove_known(
        &self,
        (state, holds): (&ClusterState, &BTreeSet<KeyId>),
        key_id: KeyId,
        restrictions: &mut Restrictions,
    ) -> bool {
        let mut present = Restrictions::default();
        present.add_keys(state, holds, [key_id]);
        let is_known = restrictions.is_stopped && self.has_disabling(&key_id);
        restrictions.is_stopped &= !is_known;
        let known = self.policies.get(&key_id).map_or(&[][..], Vec::as_slice);
        let policy_count = restrictions.policies.len();
        restrictions.policies.retain(|set| present.policies.contains(set) || !known.contains(set));
        (is_known && !present.is_stopped) || restrictions.policies.len() < policy_count
    }
}
