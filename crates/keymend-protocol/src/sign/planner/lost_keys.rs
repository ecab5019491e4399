//! A negative cache of the keys that have no quorum, because holders have answered that they have no share.
//!
//! An attempt consumes VOLEs or nonces before a holder refuses it. An entry applies only while at most
//! 2 holders can have a share and a link, so a repair lacks its 3 helpers too. Two corrupt holders
//! cannot create one for a key whose other holders are connected.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::history::History;
use crate::key::HeldVersion;
use crate::{Context, Instant, KeyId, NodeId, RecordDigest};

/// Bounds the effect of a repair by a helper that only this node does not reach.
const ENTRY_LIFETIME: Duration = Duration::from_secs(1);

/// When the refusal of each holder expires, by this node's settled version. A restore changes that.
#[derive(Default)]
pub(super) struct LostKeys(BTreeMap<(RecordDigest, NodeId), Instant>);

impl LostKeys {
    /// Records the refusals of a request that has found no quorum.
    pub(super) fn record_refusals(&mut self, context: &Context, key_id: &KeyId, history: &History) {
        let Some(version) = find_settled_version(context, key_id) else { return };
        let lacks_share = |holder| {
            let versions = history.find_holder(holder).and_then(|holder| holder.versions.as_ref());
            versions.is_some_and(Vec::is_empty)
        };
        for holder in select_blocking_holders(context, version, lacks_share) {
            self.0.entry((version.id.digest, holder)).or_insert(context.get_now() + ENTRY_LIFETIME);
        }
    }

    /// Copies the cached refusals to the `history` of a new request. Returns whether there are any.
    pub(super) fn apply_refusals(
        &self,
        context: &Context,
        key_id: &KeyId,
        history: &mut History,
    ) -> bool {
        let version = Some(key_id).filter(|_| !self.0.is_empty());
        let Some(version) = version.and_then(|key_id| find_settled_version(context, key_id)) else {
            return false;
        };
        let is_cached =
            |holder| self.0.get(&(version.id.digest, holder)) > Some(&context.get_now());
        let holders = select_blocking_holders(context, version, is_cached);
        for holder in &holders {
            history.get_or_insert_holder(*holder).versions = Some(Vec::new());
        }
        !holders.is_empty()
    }

    pub(super) fn remove_expired_entries(&mut self, now: Instant) {
        self.0.retain(|_, expires_at| now < *expires_at);
    }
}

/// Every holder has had a settled version, so one without any share has lost it.
fn find_settled_version<'a>(context: &'a Context, key_id: &KeyId) -> Option<&'a HeldVersion> {
    context.keys.get_entry(key_id)?.get_settled()
}

/// Returns the holders of `version` for which `lacks_share` holds, if they are 3, or 2 beside a
/// disconnected one.
fn select_blocking_holders(
    context: &Context,
    version: &HeldVersion,
    lacks_share: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let (holders, others): (Vec<_>, Vec<_>) =
        version.record.holders.into_iter().partition(|holder| lacks_share(*holder));
    let has_disconnected_holder = others.iter().any(|holder| !context.has_link(*holder));
    let count = holders.len() + usize::from(has_disconnected_holder);
    if count >= THRESHOLD { holders } else { Vec::new() }
}
