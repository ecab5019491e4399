//! L2: the state by which a holder keeps one seed from yielding two keys.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Resharing;
use super::check::create_version_conflict;
use crate::api::{ErrorCode, RequestError};
use crate::backlog::is_misplaced;
use crate::cluster::{ClusterState, Holders, LayoutId, Placement, RetirementTarget};
use crate::key::{CertifiedRecord, KeyRecord, Stage};
use crate::reconcile::Reconciler;
use crate::{Context, DealingId, KeyId, NodeId, Seed, health};

/// Returns whether `certified` is unsettled, and a retirement has left its holders in no active layout.
///
/// It must neither settle nor be dealt again, even if a later layout has the same holders, because the
/// dealers of a creation with its seed may not have asked them. That loses no confirmed key: all 5
/// holders of such a key have committed it, so an honest one blocks the retirement until it has moved.
/// Restores can undo that move, so [`has_settled_successor`] makes an exception for dealings.
pub(crate) fn is_stranded(certified: &CertifiedRecord, cluster: &ClusterState) -> bool {
    let record = &certified.record;
    let has_other_holders = |placement: &Placement| is_misplaced(record, placement);
    let mut retirements = cluster.get_retirement_targets().iter();
    // A layout that has yet to arrive can have any holders.
    let has_left_record = |RetirementTarget { retired, target }: &RetirementTarget| {
        *retired >= record.layout
            && (cluster.get_layout(*target))
                .map_or(!cluster.is_layout_lifted(*target), |target| has_other_holders(target))
    };
    certified.certificate.get_stage() != Stage::Settled
        && (cluster.get_active_layouts().all(|placement| has_other_holders(placement))
            || retirements.any(has_left_record)
            || (cluster.list_retirement_targets(record.layout))
                .any(|targets| targets.into_iter().all(has_other_holders)))
}

/// L2, L4: returns whether the layouts keep the holders of an unsettled `certified` from confirming it.
pub(crate) fn is_layout_outdated(context: &Context, certified: &CertifiedRecord) -> bool {
    context.needs_move(&certified.record) || is_stranded(certified, &context.cluster)
}

/// K6: returns whether a version of the key above `record` is known to have settled. The key has then
/// won its seed, so `record` may be dealt even if it is stranded. `highest` must be verified.
///
/// I4: retired nodes can certify any record, so a certificate counts only with an active holder set.
pub(crate) fn has_settled_successor(
    context: &Context,
    reconciler: &Reconciler,
    record: &KeyRecord,
    highest: Option<&CertifiedRecord>,
) -> bool {
    let (key_id, version) = (&record.key_id, record.compute_version_id());
    let is_settled_successor = |known: &CertifiedRecord| {
        known.certificate.get_stage() == Stage::Settled
            && known.record.compute_version_id() > version
            && !context
                .cluster
                .get_active_layouts()
                .all(|layout| is_misplaced(&known.record, layout))
    };
    reconciler.find_row(key_id).is_some_and(|row| row.is_above(version))
        || reconciler.list_task_records(key_id).chain(highest).any(is_settled_successor)
}

/// Refuses to receive shares that are dealt from a stranded version without a settled successor.
pub(super) fn check_parent_active(
    context: &Context,
    reconciler: &Reconciler,
    Resharing { parent, highest, .. }: &Resharing,
) -> Result<(), RequestError> {
    if is_stranded(parent, &context.cluster)
        && !has_settled_successor(context, reconciler, &parent.record, highest.as_ref())
    {
        let number = parent.record.layout.number;
        return Err(create_version_conflict(format!(
            "the dealt version is unsettled in retired layout {number}"
        )));
    }
    Ok(())
}

/// Refuses a new key for a `seed` whose key has any status: a cancellation can follow the erasure.
///
/// The error is retryable, because that key may be on its way to this node.
pub(super) fn check_seed_unreserved(
    seed: Seed,
    retried: Option<KeyId>,
    cluster: &ClusterState,
) -> Result<(), RequestError> {
    let mut key_ids = cluster.list_reserved_keys(get_key_range(seed));
    let reserved = key_ids.find(|key_id| Some(*key_id) != retried);
    reserved.map_or(Ok(()), |key_id| Err(create_reservation_error(key_id)))
}

fn create_reservation_error(key_id: KeyId) -> RequestError {
    let message =
        format!("this request_id, name or public key has key_id {key_id}, which a holder lacks");
    RequestError::new(ErrorCode::Unavailable, message)
}

/// Gives the final error for a `seed` that a status reserves, if no holder has its key any more.
pub(super) fn check_seed_of_erased_key(
    context: &Context,
    reconciler: &Reconciler,
    seed: Seed,
) -> Result<(), RequestError> {
    let Some(key_id) = context.cluster.list_reserved_keys(get_key_range(seed)).next() else {
        return Ok(());
    };
    // This node compares inventories only with the holders of its own layouts.
    let is_holder = (context.cluster.get_active_layouts())
        .all(|placement| placement.select_holders(seed).contains(&context.id));
    if is_holder && health::is_certainly_absent(context, reconciler, &key_id) {
        let message =
            format!("this request_id or name has key_id {key_id}, whose shares are erased");
        return Err(RequestError::new(ErrorCode::CreationConflict, message));
    }
    Ok(())
}

/// K5: refuses a new key for a `seed` that has a row or awaits one, or for a name that may have one.
pub(super) fn check_seed_uncatalogued(
    context: &Context,
    reconciler: &Reconciler,
    (seed, is_named): (Seed, bool),
    retried: Option<KeyId>,
) -> Result<(), RequestError> {
    let has_row = |key_id: &KeyId| {
        Some(*key_id) != retried
            && (reconciler.find_row(key_id).is_some() || reconciler.awaits_attestation(key_id))
    };
    let key_ids = reconciler.list_task_keys(*get_key_range(seed).start());
    let (code, message) = match key_ids.take_while(|key_id| key_id.get_seed() == seed).find(has_row)
    {
        // Like another entry, this makes the entry node ask the other holders.
        Some(key_id) if reconciler.is_unrecoverable(&key_id) => (
            ErrorCode::CreationConflict,
            format!("this request_id, name or public key has the lost key_id {key_id}"),
        ),
        Some(key_id) => return Err(create_reservation_error(key_id)),
        None if is_named && !context.can_vouch_for_seed(seed) => (
            ErrorCode::Unavailable,
            format!("node_id {} has yet to look this name up in the catalog", context.id),
        ),
        None => return Ok(()),
    };
    Err(RequestError::new(code, message))
}

/// Returns the range of the key IDs with `seed`.
pub(crate) fn get_key_range(seed: Seed) -> RangeInclusive<KeyId> {
    KeyId::new(seed, [0; 24])..=KeyId::new(seed, [0xff; 24])
}

/// One dealer's check that the seed of a creation has no key in an older active layout.
///
/// Every holder there must vote. An honest one may have dropped a creation that all 5 prepared, and
/// any 3 others can still move it into the newest layout.
#[derive(Default)]
pub(super) struct SeedVotes {
    /// The holders that have yet to vote.
    awaited: BTreeSet<NodeId>,
    /// The layouts whose holders were asked.
    layouts: Vec<LayoutId>,
}

impl SeedVotes {
    /// The `recipients` need not vote: each checks the seed before it deals.
    pub(super) fn new(cluster: &ClusterState, seed: Seed, recipients: &Holders) -> Self {
        let holders =
            cluster.get_active_layouts().flat_map(|placement| placement.select_holders(seed));
        Self {
            awaited: holders.filter(|holder| !recipients.contains(holder)).collect(),
            layouts: cluster.get_active_layouts().map(|placement| placement.get_id()).collect(),
        }
    }

    /// Returns an active layout whose holders were not asked.
    ///
    /// T3: a node merges a peer's cluster state before it handles that peer's vote or hash.
    pub(super) fn find_unasked_layout(&self, cluster: &ClusterState) -> Option<LayoutId> {
        let mut layout_ids = cluster.get_active_layouts().map(|placement| placement.get_id());
        layout_ids.find(|layout_id| !self.layouts.contains(layout_id))
    }

    pub(super) fn list_awaited_voters(&self) -> Vec<NodeId> {
        self.awaited.iter().copied().collect()
    }

    /// Returns whether `voter` was awaited.
    pub(super) fn record_vote(&mut self, voter: NodeId) -> bool {
        self.awaited.remove(&voter)
    }

    /// X3: a restore needs no vote, and the key's surviving holders would refuse theirs.
    pub(super) fn clear_voters(&mut self) {
        self.awaited.clear();
    }

    pub(super) fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }
}

/// Creations by their seed.
#[derive(Default)]
pub(super) struct SeedIndex(BTreeSet<(Seed, DealingId)>);

impl SeedIndex {
    pub(super) fn insert_creation(&mut self, seed: Seed, dealing_id: DealingId) {
        self.0.insert((seed, dealing_id));
    }

    pub(super) fn remove_creation(&mut self, seed: Seed, dealing_id: DealingId) {
        self.0.remove(&(seed, dealing_id));
    }

    pub(super) fn list_creations(&self, seed: Seed) -> impl Iterator<Item = DealingId> {
        let range = (seed, DealingId([0; 32]))..=(seed, DealingId([0xff; 32]));
        self.0.range(range).map(|(_, dealing_id)| *dealing_id)
    }

    pub(super) fn contains_seed(&self, seed: Seed) -> bool {
        self.list_creations(seed).next().is_some()
    }

    pub(super) fn count_creations(&self) -> usize {
        self.0.len()
    }
}
