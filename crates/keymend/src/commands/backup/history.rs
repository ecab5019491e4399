//! P10: the restrictions that a cluster has had. A restore repeats none, because the cluster's
//! operators may have ended it.

use std::collections::{BTreeMap, BTreeSet};

use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, CosignerSet, PolicyScope, Record};

use super::target::Restrictions;

/// The present and the ended restrictions of each key.
pub struct RestrictionHistory {
    disabled_key_ids: BTreeSet<KeyId>,
    policies: BTreeMap<KeyId, Vec<CosignerSet>>,
}

impl RestrictionHistory {
    pub fn new(state: &ClusterState) -> Self {
        let mut policies = BTreeMap::<_, Vec<_>>::new();
        for change in state.get_changes().values().filter_map(|signed| signed.parse_body().ok()) {
            for record in change.get_records() {
                if let Record::Policy(policy) = record
                    && let PolicyScope::Key(key_id) = policy.scope
                {
                    policies.entry(key_id).or_default().extend(policy.cosigners.clone());
                }
            }
        }
        Self { disabled_key_ids: state.list_once_disabled_keys(), policies }
    }

    pub fn list_policies(&self, key_id: KeyId) -> &[CosignerSet] {
        self.policies.get(&key_id).map_or(&[], Vec::as_slice)
    }

    /// Removes the `restrictions` that `key_id` has had.
    pub fn remove_known(&self, key_id: KeyId, restrictions: &mut Restrictions) {
        restrictions.is_stopped &= !self.disabled_key_ids.contains(&key_id);
        if restrictions.policies.iter().all(|policy| self.list_policies(key_id).contains(policy)) {
            restrictions.policies.clear();
        }
    }
}
