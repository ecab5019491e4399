//! L2, V3: a holder sets an abandoned creation aside when a client needs its seed.

use super::seed::is_stranded;
use crate::api::{ErrorCode, RequestError};
use crate::key::{KeyEntry, KeyRecord, VersionId};
use crate::keyring::WriteOwner;
use crate::lifecycle::Lifecycle;
use crate::reconcile::{Reconciler, Release};
use crate::{Context, KeyId};

impl Lifecycle {
    /// Sets `key_id` aside if it has never settled and cannot, and then returns a retryable error.
    pub(super) fn release_creation(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        key_id: KeyId,
    ) -> Result<(), RequestError> {
        let Some(Release::Permitted(version)) = reconciler.get_release(&key_id) else {
            return Ok(());
        };
        // V1: after this node's confirmation, the version can have settled since that round.
        let Some(entry) = (context.keys.get_entry(&key_id))
            .filter(|entry| !entry.has_confirmed_creation && is_erasable(context, entry, version))
        else {
            return Ok(());
        };
        let held = entry.versions[0].clone();
        // A write in flight is this release, or it outdates that round.
        if !context.keys.is_writing(&key_id) {
            // V1: after a repair of the version, this node must not confirm an earlier acknowledgement.
            self.revoke_acknowledgements(context);
            context.keys.release_version(held);
            context.write_entry(key_id, |entry| entry.versions.clear(), WriteOwner::None);
        }
        let message = format!(
            "node_id {} releases an abandoned creation for this request_id, name or public key",
            context.id
        );
        Err(RequestError::new(ErrorCode::Unavailable, message))
    }
}

/// Returns whether `entry` has only `version`, unsettled, and no move of it can be under way.
fn is_erasable(context: &Context, entry: &KeyEntry, version: VersionId) -> bool {
    let ([held], None) = (&entry.versions[..], entry.get_floor()) else { return false };
    held.id == version
        && held.to_certified().is_some_and(|certified| {
            !context.needs_move(&held.record) || is_stranded(&certified, &context.cluster)
        })
}

/// Returns whether this node has another key that can have taken the seed of the unsettled `record`.
///
/// A creation from before the layout in which `record` was created is stranded, and does not count.
pub(crate) fn has_competing_creation(context: &Context, record: &KeyRecord) -> bool {
    let other = context.keys.find_by_seed(record.key_id.get_seed(), Some(record.key_id));
    other.and_then(|key_id| context.keys.get_latest(&key_id)).is_some_and(|entry| {
        let highest = entry.versions.last().map(|held| held.id).max(entry.get_floor());
        highest.is_some_and(|id| id.layout >= record.descriptor.creation_layout)
    })
}
