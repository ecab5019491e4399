//! X3: the status records by which a restore keeps its keys from signing until their review.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{Change, ClusterState, KeyStatus, KeyStatusRecord, RESTRICTION_STEP, Record};
use crate::{ImportId, KeyId};

/// What a restriction that a restore carries over adds to the sequence number. That distinguishes it
/// from the holds of 0.2.0-alpha.2, which add as much as any disabling.
const CARRIED_RESTRICTION_STEP: u64 = RESTRICTION_STEP - 1_000;

/// The newest status of a key, if only restores have set it.
#[derive(Clone, Debug, Default)]
pub struct RestoreDisabling {
    /// The restores whose changes have the record.
    pub import_ids: BTreeSet<ImportId>,
    /// Whether [`ClusterState::propose_restore_hold`] made the record. Otherwise the restore has
    /// carried a restriction over, or is of 0.2.0-alpha.2.
    pub is_hold: bool,
}

impl ClusterState {
    /// Returns the record that disables `key_id` for a restore.
    ///
    /// P10: unlike a disabling, it takes the next sequence number. So neither it nor the enabling
    /// that follows outranks a disabling or a destruction that this state lacks.
    pub fn propose_restore_hold(&self, key_id: KeyId) -> Record {
        self.propose_disabling(key_id, 1)
    }

    /// Returns the record with which a restore disables `key_id` for a restriction under another ID.
    pub fn propose_carried_restriction(&self, key_id: KeyId) -> Record {
        self.propose_disabling(key_id, CARRIED_RESTRICTION_STEP)
    }

    /// Returns the keys that a status other than the hold of a restore has ever stopped.
    pub fn list_once_disabled_keys(&self) -> BTreeSet<KeyId> {
        let (mut key_ids, mut sequences, mut of_restores) =
            (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for change in self.get_changes().values().filter_map(|signed| signed.parse_body().ok()) {
            let is_restore = find_restore_id(change.get_records()).is_some();
            for record in change.get_records() {
                let Record::KeyStatus(KeyStatusRecord { key_id, sequence, status }) = *record
                else {
                    continue;
                };
                sequences.extend([(key_id, 0), (key_id, sequence)]);
                match status {
                    KeyStatus::Enabled => {}
                    _ if is_restore => of_restores.push((key_id, sequence)),
                    _ => drop(key_ids.insert(key_id)),
                }
            }
        }
        of_restores.retain(|(key_id, sequence)| {
            let previous = sequence.checked_sub(CARRIED_RESTRICTION_STEP);
            previous.is_some_and(|previous| sequences.contains(&(*key_id, previous)))
        });
        key_ids.extend(of_restores.into_iter().map(|(key_id, _)| key_id));
        key_ids
    }

    fn propose_disabling(&self, key_id: KeyId, step: u64) -> Record {
        let sequence =
            self.get_key_statuses().get(&key_id).map_or(0, |record| record.sequence) + step;
        Record::KeyStatus(KeyStatusRecord { key_id, sequence, status: KeyStatus::Disabled })
    }

    /// Returns the keys that restores have disabled, and whose status no other change has set since.
    pub fn list_restore_disablings(&self) -> BTreeMap<KeyId, RestoreDisabling> {
        let mut disablings = BTreeMap::<_, RestoreDisabling>::new();
        let (mut other_key_ids, mut preceded_key_ids) = (BTreeSet::new(), BTreeSet::new());
        let valid = self.get_changes().values().map(|signed| (signed, false));
        for (signed, is_omitted) in
            valid.chain(self.list_omitted_changes().map(|(_, signed)| (signed, true)))
        {
            let Ok(Change::Records { records, .. }) = signed.parse_body() else { continue };
            let import_id = find_restore_id(&records);
            for record in &records {
                let Record::KeyStatus(KeyStatusRecord { key_id, sequence, status }) = *record
                else {
                    continue;
                };
                let newest =
                    self.get_key_statuses().get(&key_id).map_or(0, |newest| newest.sequence);
                if newest == 1 || newest.checked_sub(1) == Some(sequence) {
                    preceded_key_ids.insert(key_id);
                }
                match import_id.filter(|_| status == KeyStatus::Disabled) {
                    // T6: it forbids whatever its rank, and grants nothing.
                    _ if is_omitted => {
                        other_key_ids.extend((status != KeyStatus::Enabled).then_some(key_id))
                    }
                    _ if sequence < newest => {}
                    Some(id) => drop(disablings.entry(key_id).or_default().import_ids.insert(id)),
                    None => drop(other_key_ids.insert(key_id)),
                }
            }
        }
        disablings.retain(|key_id, disabling| {
            disabling.is_hold = preceded_key_ids.contains(key_id);
            !other_key_ids.contains(key_id)
        });
        disablings
    }

    /// Returns the keys whose status is only the hold of a restore.
    pub fn list_restore_holds(&self) -> BTreeSet<KeyId> {
        let disablings = self.list_restore_disablings().into_iter();
        disablings.filter(|(_, disabling)| disabling.is_hold).map(|(key_id, _)| key_id).collect()
    }
}

fn find_restore_id(records: &[Record]) -> Option<ImportId> {
    records.iter().find_map(|record| match record {
        Record::Import(import) if import.is_restore => Some(import.compute_id()),
        _ => None,
    })
}
