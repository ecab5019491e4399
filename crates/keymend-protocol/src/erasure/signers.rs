//! Whose votes a node trusts.
//!
//! At most 2 nodes of each holder set that a key has had are corrupt. Any number can be in a layout
//! that the key has never been in, so a valid certificate alone must not end the protection of a share.

use std::collections::BTreeMap;

use super::{OpenErasure, has_entry};
use crate::backlog::is_misplaced;
use crate::cluster::{Holders, has_quorum};
use crate::key::{Endorsement, ErasureCertificate, KeyEntry, KeyRecord};
use crate::reconcile::Reconciler;
use crate::{Context, KeyId, NodeId};

/// Returns whether the signers of `certificate` are among the key's holders in the newest layout, or
/// in a version or a row that this node knows.
pub(super) fn has_known_signers(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
) -> bool {
    let (cluster, key_id) = (&context.cluster, &certificate.destruction.key_id);
    let has_signers =
        |holders: Holders| certificate.votes.iter().all(|(signer, _)| holders.contains(signer));
    let row_layout = reconciler.find_row(key_id).and_then(|row| cluster.get_layout(row.rank.0));
    let mut layouts = cluster.get_newest_layout().into_iter().chain(row_layout);
    let entry = context.keys.get_latest_with_released(key_id);
    let held = entry.versions.iter().chain(&entry.released).map(|held| &held.record);
    let known = entry.successor.iter().chain(reconciler.list_task_records(key_id));
    layouts.any(|layout| has_signers(layout.select_holders(key_id.get_seed())))
        || held.chain(known.map(|known| &known.record)).any(|record| has_signers(record.holders))
}

/// Returns the highest settled version of `entry`, which can be that of its forwarding record.
fn find_highest_record(entry: &KeyEntry) -> Option<&KeyRecord> {
    let settled = entry.get_settled().map(|held| &*held.record).into_iter();
    (settled.chain(entry.successor.as_ref().map(|known| &*known.record)))
        .max_by_key(|record| record.compute_version_id())
}

/// Returns this node's highest settled version of `key_id`, if its layout is retired.
fn find_retired_record<'a>(context: &'a Context, key_id: &KeyId) -> Option<&'a KeyRecord> {
    let record = find_highest_record(context.keys.find_durable(key_id)?)?;
    let mut layouts = context.cluster.get_retired_layouts();
    layouts.any(|placement| placement.get_id() == record.layout).then_some(record)
}

/// Returns whether a certificate may suspend this node's version of `key_id` before it may erase it. The
/// key has left those holders, so they give no further votes, and this node could repair nothing.
pub(super) fn can_suspend_uncounted(context: &Context, key_id: &KeyId) -> bool {
    !context.keys.is_writing(key_id)
        && find_retired_record(context, key_id).is_some_and(|record| {
            context.cluster.get_active_layouts().all(|placement| is_misplaced(record, placement))
        })
}

impl Context {
    /// Returns whether a certificate has only suspended `key_id`, until this node has counted the period.
    ///
    /// No file shows why a certificate was taken, so this covers each that may have been taken early.
    pub(super) fn awaits_own_count(&self, key_id: &KeyId) -> bool {
        let certificate = self.keys.erased.find_uncounted(key_id);
        certificate.zip(find_retired_record(self, key_id)).is_some_and(|(certificate, record)| {
            let has_signed = |id: &NodeId| certificate.votes.iter().any(|(signer, _)| signer == id);
            !has_quorum(&record.holders, has_signed) && !self.has_counted_waiting_period(key_id)
        })
    }

    /// Returns whether a certificate has suspended `key_id`, and this node may erase its shares now.
    pub(crate) fn can_erase_suspended_key(&self, key_id: &KeyId) -> bool {
        self.is_key_erased(key_id) && self.can_erase_key(key_id) && !self.awaits_own_count(key_id)
    }
}

/// Returns whether this node has counted the waiting period, or 3 holders of its highest settled version
/// have signed `certificate` or `votes`. The counts of other signers leave 3 holders that may have signed until now.
///
/// A node that has nothing of the key erases nothing, so it needs neither.
pub(super) fn is_waiting_period_counted(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
    votes: &BTreeMap<NodeId, Endorsement>,
) -> bool {
    let key_id = &certificate.destruction.key_id;
    let entry = context.keys.get_latest_with_released(key_id);
    context.has_counted_waiting_period(key_id)
        || match find_highest_record(&entry) {
            Some(record) => has_quorum(&record.holders, |holder| {
                votes.contains_key(holder)
                    || certificate.votes.iter().any(|(signer, _)| signer == holder)
            }),
            None => {
                entry.is_empty() && !context.keys.is_writing(key_id) && !reconciler.may_have_damage
            }
        }
}

/// Returns whether this node trusts the signers of the verified `certificate` for `open`.
///
/// Other signers count if the node has neither a share to keep nor one to repair, or would vote itself.
/// They also count once 3 holders in each active layout have a certificate. One of those is honest,
/// and had a share to keep.
pub(super) fn is_certificate_trusted(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
    open: &OpenErasure,
) -> bool {
    let key_id = &certificate.destruction.key_id;
    let is_certified = |holder: &NodeId| open.certified_nodes.contains(holder);
    has_known_signers(context, reconciler, certificate)
        || (context.cluster.get_active_layouts())
            .all(|placement| has_quorum(&placement.select_holders(key_id.get_seed()), is_certified))
        || (!has_entry(context, key_id)
            && !context.keys.is_writing(key_id)
            && !reconciler.may_repair_key(context, key_id)
            && reconciler.is_recovery_complete(context)
            && reconciler.has_heard_holders(context, key_id))
        || (context.can_erase_key(key_id) && context.has_counted_waiting_period(key_id))
}
