//! V7: versions rank by layout first, so a backup can bring back a move that outranks a later refresh.
//! The numbers show that order. The holders of the refresh keep it until the move is dealt again.

use super::task::Task;
use crate::Context;
use crate::key::{CertifiedRecord, KeyEntry, Stage, VersionId};

/// Returns whether the settled version `lower` was dealt after `version`, which outranks it.
fn is_later_dealing(context: &Context, lower: VersionId, version: VersionId) -> bool {
    // T6: no dealer can verify a version of a lifted layout.
    lower.is_rolled_back_by(version) && context.cluster.get_layout(lower.layout).is_some()
}

/// Returns whether a settle certificate of `version` would erase a later dealing from `entry`.
pub(super) fn is_rollback(context: &Context, entry: &KeyEntry, version: VersionId) -> bool {
    let mut settled = entry.versions.iter().filter(|held| held.get_stage() == Stage::Settled);
    settled.any(|held| is_later_dealing(context, held.id, version))
}

impl Task {
    /// Returns the latest known dealing that the settled version of `entry` has rolled back.
    pub(super) fn find_later_dealing(
        &self,
        context: &Context,
        entry: &KeyEntry,
    ) -> Option<&CertifiedRecord> {
        let version = entry.get_settled()?.id;
        let later = self.records.iter().filter(|(id, known)| {
            known.certificate.get_stage() == Stage::Settled
                && is_later_dealing(context, **id, version)
        });
        later.max_by_key(|(id, _)| id.number).map(|(_, known)| known)
    }
}
