//! A negative cache of the keys for which 3 holders have answered that they have no share.
//!
//! An attempt consumes VOLEs or nonces before a holder refuses it. No repair can outdate an entry,
//! because it would need 3 helpers, and 2 corrupt holders cannot create one for a healthy key.

use keymend_crypto::THRESHOLD;

use super::history::History;
use crate::key::HeldVersion;
use crate::sign::suspension::Suspensions;
use crate::{Context, Instant, KeyId, NodeId, RecordDigest};

/// The holders without a share, by this node's highest committed version. A restore changes that.
#[derive(Default)]
pub(super) struct LostKeys(Suspensions<(RecordDigest, NodeId), 20, 1000>);

impl LostKeys {
    /// Records the refusals of a request that has found no quorum.
    pub(super) fn record_refusals(&mut self, context: &Context, key_id: &KeyId, history: &History) {
        let Some(version) = find_highest_version(context, key_id) else { return };
        let lacks_share = |holder| {
            let versions = history.find_holder(holder).and_then(|holder| holder.versions.as_ref());
            versions.is_some_and(Vec::is_empty)
        };
        for holder in select_majority(version, lacks_share) {
            self.0.record_failure(context.get_now(), (version.id.digest, holder));
        }
    }

    /// Copies the cached refusals to the `history` of a new request. Returns whether there are any.
    pub(super) fn apply_refusals(
        &self,
        context: &Context,
        key_id: &KeyId,
        history: &mut History,
    ) -> bool {
        let Some(version) = find_highest_version(context, key_id) else { return false };
        let is_cached =
            |holder| self.0.is_suspended(context.get_now(), &(version.id.digest, holder));
        let holders = select_majority(version, is_cached);
        for holder in &holders {
            history.get_or_insert_holder(*holder).versions = Some(Vec::new());
        }
        !holders.is_empty()
    }

    pub(super) fn remove_expired_entries(&mut self, now: Instant) {
        self.0.remove_expired_entries(now);
    }
}

fn find_highest_version<'a>(context: &'a Context, key_id: &KeyId) -> Option<&'a HeldVersion> {
    context.keys.get_entry(key_id)?.get_committed().next()
}

/// Returns the holders of `version` for which `is_selected` holds, if they are at least 3.
fn select_majority(version: &HeldVersion, is_selected: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let holders = version.record.holders.into_iter().filter(|holder| is_selected(*holder));
    Some(holders.collect::<Vec<_>>())
        .filter(|holders| holders.len() >= THRESHOLD)
        .unwrap_or_default()
}
