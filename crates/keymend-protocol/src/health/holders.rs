//! R10: the definition of a verified holder. Every count, check and choice of dealers uses it.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::ShareState;
use crate::api::Requirement;
use crate::conclusion::Conclusion;
use crate::key::{CertifiedRecord, HeldVersion, KeyDetails, KeyRecord};
use crate::link::UNRESPONSIVE_AFTER;
use crate::reconcile::{KeySet, Reconciler};
use crate::{Context, KeyId, NodeId};

/// What a responsive node has shown about itself.
pub(super) struct HolderState {
    pub(super) can_sign: bool,
    pub(super) is_complete: bool,
    /// The keys of this node whose current share it lacks.
    missing_keys: Option<Arc<KeySet>>,
}

impl HolderState {
    /// Returns whether `other` says the same about each key in `buckets`.
    pub(super) fn is_equal_within(&self, other: &Self, buckets: RangeInclusive<u8>) -> bool {
        let [own_keys, other_keys] = [self, other].map(|state| {
            state.missing_keys.iter().flat_map(|keys| keys.list_buckets(buckets.clone()))
        });
        (self.can_sign, self.is_complete) == (other.can_sign, other.is_complete)
            && own_keys.eq(other_keys)
    }

    pub(super) fn meets_requirement(&self, key_id: &KeyId, requirement: Requirement) -> bool {
        let has_share = self.missing_keys.as_ref().is_none_or(|keys| !keys.contains(key_id));
        has_share && (requirement == Requirement::Share || self.can_sign)
    }
}

/// Returns `None` if `holder` counts for no key.
///
/// A holder that announces a complete recovery has every share. Its inventory is consulted only
/// otherwise, because a page lags behind creations, refreshes and moves.
pub(super) fn find_holder_state(
    context: &Context,
    reconciler: &Reconciler,
    holder: NodeId,
) -> Option<HolderState> {
    let condition = context.find_condition(holder)?;
    let is_complete = condition.shares == ShareState::Complete;
    let missing_keys = match is_complete || holder == context.id {
        true => None,
        false => Some(reconciler.get_missing_keys(holder)?.clone()),
    };
    Some(HolderState { can_sign: condition.can_sign(), is_complete, missing_keys })
}

/// Returns the holders of this node's settled version `record` that meet `requirement` now.
pub(crate) fn list_holders(
    context: &Context,
    reconciler: &Reconciler,
    record: &KeyRecord,
    requirement: Requirement,
) -> impl Iterator<Item = NodeId> {
    let key_id = record.key_id;
    record.holders.into_iter().filter(move |holder| {
        find_holder_state(context, reconciler, *holder)
            .is_some_and(|state| state.meets_requirement(&key_id, requirement))
    })
}

/// Returns the holders of `version` that could sign with it now.
pub(crate) fn list_verified_holders(
    context: &Context,
    reconciler: &Reconciler,
    version: &HeldVersion,
) -> impl Iterator<Item = NodeId> {
    list_holders(context, reconciler, &version.record, Requirement::Signing)
}

/// Returns the record of this node's settled version, unless it knows a higher settled one.
pub(super) fn find_current_record<'a>(
    context: &'a Context,
    reconciler: &Reconciler,
    key_id: &KeyId,
) -> Option<&'a KeyRecord> {
    let version = context.find_settled(key_id)?;
    (!reconciler.is_superseded(key_id, version.id)).then_some(&version.record)
}

/// Returns whether fewer than 3 holders of `key_id` outside `excluded` meet `requirement`, or may:
/// a node that is blocked without a settled version cannot count them.
pub(crate) fn is_key_at_risk(
    context: &Context,
    reconciler: &Reconciler,
    key_id: &KeyId,
    excluded: &[NodeId],
    requirement: Requirement,
) -> bool {
    let Some(record) = find_current_record(context, reconciler, key_id) else {
        return reconciler.is_unrecoverable(key_id)
            || (reconciler.is_key_missing(context, key_id)
                && context.find_settled(key_id).is_none());
    };
    let holders = list_holders(context, reconciler, record, requirement);
    holders.filter(|holder| !excluded.contains(holder)).count() < THRESHOLD
}

/// Returns whether this node, or each of 3 other holders, has failed to repair `key_id` for good
/// or is removed.
///
/// This is a hint for routing, and errs in both directions. An error or a status needs 3 holders'
/// answers to the request (S7).
pub(crate) fn is_key_unrecoverable(
    context: &Context,
    reconciler: &Reconciler,
    key_id: &KeyId,
) -> bool {
    let has_lost_share = |holder: &&NodeId| {
        let missing_keys = reconciler.get_missing_keys(**holder);
        missing_keys.is_some_and(|keys| keys.contains(key_id))
            && context.find_condition(**holder).is_some_and(|condition| {
                condition.shares == ShareState::CompleteExceptUnrecoverable
            })
    };
    // The holders of a version that has moved are removed too, but they are in no active layout.
    let is_removed = |holder: NodeId| {
        let mut layouts = context.cluster.get_active_layouts();
        context.cluster.is_removed(holder)
            && layouts.any(|layout| layout.find_cell(holder).is_some())
    };
    let has_lost_share = |holder: &&NodeId| has_lost_share(holder) || is_removed(**holder);
    reconciler.is_unrecoverable(key_id)
        || find_current_record(context, reconciler, key_id)
            .is_some_and(|record| record.holders.iter().filter(has_lost_share).count() >= THRESHOLD)
}

/// Adds the operators' status to `certified`, or `unrecoverable` if this node knows the key only as lost.
pub(crate) fn describe_key(
    context: &Context,
    reconciler: &Reconciler,
    certified: CertifiedRecord,
) -> KeyDetails {
    let key_id = &certified.record.key_id;
    let is_unrecoverable =
        reconciler.is_unrecoverable(key_id) && context.find_settled(key_id).is_none();
    KeyDetails::new(certified, &context.cluster, is_unrecoverable)
}

/// S7. The holders in an omitted layout cannot be asked (T6).
pub(crate) fn is_certainly_absent(
    context: &Context,
    reconciler: &Reconciler,
    key_id: &KeyId,
) -> bool {
    context.keys.get_latest(key_id).is_none()
        && !reconciler.has_task(key_id)
        && !context.may_have_undiscovered_row(key_id.get_seed())
        && (reconciler.has_heard_holders(context, key_id)
            || can_catalog_replace_holders(context, reconciler, key_id))
        && !reconciler.may_have_undiscovered_key(context, key_id)
        && context.can_conclude(Conclusion::NoOtherVersion)
}

/// S7, K3: returns whether the round stands in for the inventories of the unresponsive holders of `key_id`.
///
/// In a cell of 5, the 3 other holders are its majority, so it adds no evidence to their own.
fn can_catalog_replace_holders(context: &Context, reconciler: &Reconciler, key_id: &KeyId) -> bool {
    let mut cells =
        context.cluster.get_active_layouts().filter_map(|layout| layout.find_cell(context.id));
    // Just after the start, an unresponsive peer may only be connecting.
    context.get_now() - context.started_at > UNRESPONSIVE_AFTER
        && cells.all(|cell| cell.members.len() > HOLDER_COUNT)
        && reconciler.has_heard_responsive_holders(context, key_id)
}
