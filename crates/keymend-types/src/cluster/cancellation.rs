//! T7: the destructions that a node has seen cancelled in a history that it has not applied.
//!
//! After a restore, a cancellation can follow a withheld entry. A node then only notes that it exists.
//! That note prevents the erasure, and has no other effect. `journal/lost-changes.md` has the argument.

use serde::{Deserialize, Serialize};

use super::shared_map::MutableMap;
use super::{Admission, ChangeError, ClusterState, KeyStatus, Record, SignedChange};
use crate::KeyId;
use crate::encoding::decode_json_strictly;

pub(super) const RECORD_PREFIX: &str = r#"{"cancelled_destruction":"#;

/// A destruction whose cancellation the node has verified. It is stored with the cluster state, and never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelledDestruction {
    /// The key.
    pub key_id: KeyId,
    /// The sequence number of the destruction. A later destruction of the key has a higher one.
    sequence: u64,
}

#[derive(Serialize, Deserialize)]
struct RecordBody {
    cancelled_destruction: CancelledDestruction,
}

impl CancelledDestruction {
    /// Encodes this as an element of [`ClusterState::list_stored_changes`].
    pub fn encode_record(self) -> SignedChange {
        let body = serde_json::to_string(&RecordBody { cancelled_destruction: self });
        SignedChange::from_body(body.expect("the record has no map").into())
    }
}

impl ClusterState {
    /// Returns the winning destructions that anyone could cancel by submitting `history` at `unix_ms`.
    pub fn find_cancelled_destructions(
        &self,
        history: &[SignedChange],
        unix_ms: u64,
    ) -> Vec<CancelledDestruction> {
        let (mut merged, mut destructions) = (self.clone(), Vec::new());
        let accepted = merged.merge_submission_at(history, unix_ms, Admission::Pending).accepted;
        for change in accepted.iter().flat_map(SignedChange::parse_body) {
            for record in change.get_records() {
                // T6: a rotation that omits the destruction does not cancel it.
                if let Record::KeyStatus(key) = record
                    && let Some(sequence) = self.find_winning_destruction(&key.key_id)
                    && merged.find_winning_destruction(&key.key_id).is_none()
                    && merged.find_destruction_sequence(&key.key_id) >= Some(sequence)
                {
                    destructions.push(CancelledDestruction { key_id: key.key_id, sequence });
                }
            }
        }
        destructions
    }

    /// Notes a result of [`Self::find_cancelled_destructions`]. Returns whether it is new, and still wins.
    pub fn record_cancelled_destruction(&mut self, destruction: CancelledDestruction) -> bool {
        let CancelledDestruction { key_id, sequence } = destruction;
        let is_new = self.find_winning_destruction(&key_id) == Some(sequence)
            && !self.lacks_cancellation(&key_id);
        if is_new {
            self.cancelled_destructions.insert_value(key_id, sequence);
        }
        is_new
    }

    /// Returns whether the winning destruction of `key_id` has a cancellation that this state lacks.
    pub fn lacks_cancellation(&self, key_id: &KeyId) -> bool {
        (self.cancelled_destructions.get(key_id))
            .is_some_and(|sequence| self.find_winning_destruction(key_id) == Some(*sequence))
    }

    /// Returns the keys for which [`Self::lacks_cancellation`] holds.
    pub fn list_keys_lacking_cancellation(&self) -> impl Iterator<Item = &KeyId> {
        self.cancelled_destructions.keys().filter(|key_id| self.lacks_cancellation(key_id))
    }

    /// Drops the note on `key_id` from memory if its destruction no longer wins, since each heartbeat reads all notes.
    pub fn prune_cancelled_destruction(&mut self, key_id: &KeyId) {
        if self.cancelled_destructions.contains_key(key_id) && !self.lacks_cancellation(key_id) {
            self.cancelled_destructions.remove(key_id);
        }
    }

    fn find_winning_destruction(&self, key_id: &KeyId) -> Option<u64> {
        let record = self.records.key_statuses.values.get(key_id)?;
        (record.status == KeyStatus::Destroyed).then_some(record.sequence)
    }

    pub(super) fn restore_cancelled_destructions(
        &mut self,
        changes: &[SignedChange],
    ) -> Result<(), ChangeError> {
        for signed in changes.iter().filter(|signed| signed.body.starts_with(RECORD_PREFIX)) {
            let body: RecordBody = decode_json_strictly(signed.body.as_bytes())?;
            let CancelledDestruction { key_id, sequence } = body.cancelled_destruction;
            self.cancelled_destructions.insert_value(key_id, sequence);
        }
        Ok(())
    }

    pub(super) fn encode_cancelled_destructions(&self) -> impl Iterator<Item = SignedChange> {
        (self.cancelled_destructions.iter())
            .map(|(&key_id, &sequence)| CancelledDestruction { key_id, sequence }.encode_record())
    }
}
