//! V1: the evidence that a share is no longer needed, whatever its stage and wherever it is stored.
//!
//! After restores, any share on a disk can be one of the last 3 of its key.

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use super::task::Task;
use crate::key::{CertifiedRecord, HeldVersion, KeyEntry, KeyRecord, Stage, VersionId};
use crate::keyring::WriteOwner;
use crate::{Context, KeyId, NodeId};

impl Task {
    /// Returns the highest settled version of which this round shows 3 shares.
    fn find_settled_quorum(&self, entry: &KeyEntry) -> Option<VersionId> {
        let has_quorum = |(version, known): &(&VersionId, &CertifiedRecord)| {
            known.certificate.get_stage() == Stage::Settled
                && self.count_shares(**version, known, entry) >= THRESHOLD
        };
        self.records.iter().rfind(has_quorum).map(|(version, _)| *version)
    }

    /// Returns whether the key has settled, and this round shows 3 shares of no settled version.
    pub(super) fn lacks_settled_quorum(&self, entry: &KeyEntry) -> bool {
        self.has_settled_record() && self.find_settled_quorum(entry).is_none()
    }

    /// Returns whether this round permits `own_id` to erase the shares that `version` replaces.
    ///
    /// That needs 3 shares of a settled version that is not lower and, if the key has moved away,
    /// the word of all 5 new holders. After restores, those can have different versions.
    pub(super) fn can_erase_below(
        &self,
        version: VersionId,
        own_id: NodeId,
        entry: &KeyEntry,
    ) -> bool {
        let has_confirmed = |holder: &NodeId| {
            self.views.get(holder).is_some_and(|view| {
                // A holder with lower, salvaged versions has not seen 3 shares of its own.
                let floor = view.get_floor();
                floor >= Some(version) && view.versions.iter().all(|(held, _)| Some(*held) >= floor)
            })
        };
        self.find_settled_quorum(entry) >= Some(version)
            && self.records.get(&version).is_some_and(|known| {
                let holders = &known.record.holders;
                holders.contains(&own_id) || holders.iter().all(has_confirmed)
            })
    }

    /// Returns the released shares of `entry` that are used again: their version has settled, or
    /// another one has and lacks 3 shares.
    pub(super) fn list_needed_releases(&self, entry: &KeyEntry) -> Vec<HeldVersion> {
        let is_needed = |released: &&HeldVersion| {
            let stage = self.records.get(&released.id).map(|known| known.certificate.get_stage());
            entry.get_floor().is_none()
                && entry.find_version(&released.id.digest).is_none()
                && (stage == Some(Stage::Settled) || self.lacks_settled_quorum(entry))
        };
        entry.released.iter().filter(is_needed).cloned().collect()
    }
}

impl Reconciler {
    /// Gives up the prepared versions of `key_id` that `is_selected` accepts.
    ///
    /// One that this process has prepared cannot have settled without its commit, and is erased. One
    /// from the disk stays while a settled key lacks 3 shares. Without a settled version in the entry,
    /// it is only released.
    pub(crate) fn drop_prepared_shares(
        &self,
        context: &mut Context,
        key_id: KeyId,
        is_selected: fn(&Context, &KeyRecord) -> bool,
    ) {
        let Some(entry) = context.keys.get_latest(&key_id).cloned() else { return };
        let mut dropped_ids = Vec::new();
        for held in &entry.versions {
            if held.certificate.is_some() || !is_selected(context, &held.record) {
                continue;
            }
            if context.keys.loaded_unsettled_versions.contains(&held.id) {
                let task = self.tasks.get(&key_id);
                if self.may_lack_settled_quorum(&key_id)
                    || task.is_some_and(|task| task.records.contains_key(&held.id))
                {
                    continue;
                }
                if entry.get_floor().is_none() {
                    context.keys.release_version(held.clone());
                }
            }
            dropped_ids.push(held.id);
        }
        if !dropped_ids.is_empty() {
            context.write_entry(
                key_id,
                |entry| entry.versions.retain(|held| !dropped_ids.contains(&held.id)),
                WriteOwner::None,
            );
        }
    }
}
