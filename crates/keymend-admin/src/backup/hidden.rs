//! P10: the restrictions that a key from another cluster may have to inherit from an unseen duplicate.

use std::collections::BTreeSet;

use keymend_types::cluster::{ClusterState, FreezeTarget, KeyStatus};
use keymend_types::key::KeyRecord;
use keymend_types::{ClusterId, KeyId, Namespace};
use parking_lot::Mutex;

use super::carryover::RestrictionIndex;
use super::target::list_variants;
use crate::import::identity::list_equivalent_entries;
use crate::import::inventory::{Condition, Inventory};

/// The keys and namespaces that the restoring cluster restricts. It is empty for its own archive.
pub struct RestrictedKeys<'a> {
    state: &'a ClusterState,
    key_ids: BTreeSet<KeyId>,
    namespaces: BTreeSet<Namespace>,
    /// Those of `key_ids` whose public keys the archive shows.
    identified_ids: Mutex<BTreeSet<KeyId>>,
}

/// The restrictions of keys whose public keys are unknown.
pub struct HiddenRestrictions {
    /// Names one restricted key whose holders are silent.
    silent_reason: Option<String>,
    /// Names one restricted key that is lost, and that the archive lacks.
    lost_reason: Option<String>,
    namespaces: BTreeSet<Namespace>,
}

impl<'a> RestrictedKeys<'a> {
    /// `archived_id` is the ID of the archive's cluster.
    pub fn new(state: &'a ClusterState, archived_id: ClusterId) -> Self {
        let (mut key_ids, mut namespaces) = (BTreeSet::new(), BTreeSet::new());
        let index = RestrictionIndex::new(state);
        for target in index.list_targets().filter(|_| state.get_cluster_id() != archived_id) {
            match target {
                FreezeTarget::Key(key_id)
                    if state.get_key_status(&key_id) != KeyStatus::Destroyed =>
                {
                    key_ids.insert(key_id);
                }
                FreezeTarget::Namespace(namespace) => drop(namespaces.insert(namespace)),
                _ => {}
            }
        }
        Self { state, key_ids, namespaces, identified_ids: Mutex::default() }
    }

    /// Records the IDs under which the archived `record` has arrived. It must get all, selected or not.
    pub fn identify_key(&self, record: &KeyRecord) {
        if !self.key_ids.is_empty() {
            for variant in list_variants(&record.descriptor) {
                let entries = list_equivalent_entries(self.state, &variant, &self.key_ids);
                if !entries.is_empty() {
                    self.identified_ids.lock().extend(entries.iter().map(|entry| entry.key_id));
                }
            }
        }
    }

    pub fn find_hidden_restrictions(&self, inventory: &Inventory) -> HiddenRestrictions {
        let Self { state, .. } = self;
        let identified_ids = self.identified_ids.lock();
        let unseen_ids = || self.key_ids.difference(&inventory.key_ids);
        let silent_id = unseen_ids()
            .find(|key_id| matches!(inventory.get_condition(state, key_id), Condition::Unknown(_)));
        // Without an import, no key of this cluster has come from another.
        let lost_id = unseen_ids().find(|key_id| {
            inventory.unresolved_ids.contains(key_id)
                && !identified_ids.contains(key_id)
                && !state.get_imports().is_empty()
        });
        let describe_key = |key_id: Option<&KeyId>, cause: &str| {
            Some(format!("the restricted key_id {} may have its public key, and {cause}", key_id?))
        };
        let namespaces = self.namespaces.iter().filter(|_| inventory.has_unseen_keys(state));
        HiddenRestrictions {
            silent_reason: describe_key(silent_id, "its holders are silent"),
            lost_reason: describe_key(lost_id, "it is lost; first restore, import or destroy it"),

            namespaces: namespaces.copied().collect(),
        }
    }
}

impl HiddenRestrictions {
    /// Returns why a key may not arrive in `namespace`, whose own restrictions it would get anyway.
    pub fn find_reason(&self, namespace: Namespace, has_arrived: bool) -> Option<String> {
        // A key that has arrived before returns with the restrictions that it had beside any duplicate.
        let lost_reason = self.lost_reason.as_ref().filter(|_| !has_arrived);
        self.silent_reason.as_ref().or(lost_reason).cloned().or_else(|| {
            let other = self.namespaces.iter().find(|other| **other != namespace)?;
            Some(format!(
                "a key of the restricted namespace {other} may have its public key, and silent nodes \
                 hide some keys"
            ))
        })
    }
}
