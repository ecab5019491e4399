//! X3: the status records by which a restore keeps its keys from signing until their review.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{Change, ClusterState, KeyStatus, KeyStatusRecord, Record};
use crate::{ImportId, KeyId};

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
        let sequence = self.find_status_record(&key_id).map_or(0, |record| record.sequence) + 1;
        Record::KeyStatus(KeyStatusRecord { key_id, sequence, status: KeyStatus::Disabled })
    }

    /// Returns the keys that restores have disabled, and whose status no other change has set since.
    pub fn list_restore_disablings(&self) -> BTreeMap<KeyId, RestoreDisabling> {
        let mut disablings = BTreeMap::<_, RestoreDisabling>::new();
        let (mut other_key_ids, mut enablings, mut restore_records) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let valid = self.get_changes().values().map(|signed| (signed, false));
        for (signed, is_omitted) in
            valid.chain(self.list_omitted_changes().map(|(_, signed)| (signed, true)))
        {
            let Ok(Change::Records { records, .. }) = signed.parse_body() else { continue };
            let import_id = find_restore_id(&records);
            let has_enabling = records.iter().any(Record::is_key_enabling);
            for record in &records {
                let Record::KeyStatus(KeyStatusRecord { key_id, sequence, status }) = *record
                else {
                    continue;
                };
                let newest = self.find_status_record(&key_id).map_or(0, |newest| newest.sequence);
                if status == KeyStatus::Enabled {
                    enablings.insert((key_id, sequence));
                } else if import_id.is_some() {
                    restore_records.insert((key_id, sequence));
                }
                match import_id.filter(|_| status == KeyStatus::Disabled) {
                    // T6: it forbids whatever its rank, and grants nothing.
                    _ if is_omitted => {
                        other_key_ids.extend((status != KeyStatus::Enabled).then_some(key_id))
                    }
                    _ if sequence < newest => {}
                    Some(id) => drop(disablings.entry(key_id).or_default().import_ids.insert(id)),
                    // `restore enable --propose` repeats the holds of duplicates.
                    None if has_enabling && status == KeyStatus::Disabled => {}
                    None => drop(other_key_ids.insert(key_id)),
                }
            }
        }
        disablings.retain(|key_id, disabling| {
            // Only holds lie between a hold and the last enabling. A concurrent disabling can
            // directly precede a carried restriction.
            let newest = self.find_status_record(key_id).map_or(0, |newest| newest.sequence);
            disabling.is_hold = (0..newest)
                .rev()
                .find(|sequence| !restore_records.contains(&(*key_id, *sequence)))
                .is_some_and(|sequence| sequence == 0 || enablings.contains(&(*key_id, sequence)));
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

impl Record {
    /// Returns whether this record sets the status of a key to `Enabled`.
    pub fn is_key_enabling(&self) -> bool {
        matches!(self, Self::KeyStatus(key) if key.status == KeyStatus::Enabled)
    }
}

fn find_restore_id(records: &[Record]) -> Option<ImportId> {
    records.iter().find_map(|record| match record {
        Record::Import(import) if import.is_restore => Some(import.compute_id()),
        _ => None,
    })
}
