//! P10: which restrictions of a key's other IDs the restores have carried over to it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::cluster::{KeyStatus, KeyStatusRecord, PolicyScope, RESTRICTION_STEP};
use crate::{ChangeDigest, KeyId};

/// States that `scopes` have received the restrictions of `change`, so no later plan repeats them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedRestriction {
    /// A change of the archive's cluster, or one of this cluster for another ID of the keys.
    pub change: ChangeDigest,
    /// If set, this record disables the keys. Unlike a status, it reserves no name (L2).
    pub is_destruction: bool,
    /// The keys, or the namespaces in which a freeze of this cluster has replaced the archived one.
    pub scopes: BTreeSet<PolicyScope>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct CarriedTable {
    pub(crate) scopes: BTreeSet<(ChangeDigest, PolicyScope)>,
    pub(crate) destructions: BTreeMap<KeyId, ChangeDigest>,
}

impl CarriedTable {
    /// T6: an omitted `record` disables its keys, and exempts them from no later plan.
    pub(crate) fn insert_record(&mut self, record: CarriedRestriction, is_omitted: bool) {
        for scope in record.scopes {
            self.scopes.extend((!is_omitted).then_some((record.change, scope)));
            if let (PolicyScope::Key(key_id), true) = (scope, record.is_destruction) {
                let change = self.destructions.entry(key_id).or_insert(record.change);
                *change = record.change.max(*change);
            }
        }
    }

    /// Returns the effect of a carried destruction of `key_id`, which ranks like its first disabling.
    pub(crate) fn find_disabling(&self, key_id: KeyId) -> Option<KeyStatusRecord> {
        let (sequence, status) = (RESTRICTION_STEP, KeyStatus::Disabled);
        self.destructions.get(&key_id).map(|_| KeyStatusRecord { key_id, sequence, status })
    }
}
