//! Whose votes a node trusts.
//!
//! At most 2 nodes of each holder set that a key has had are corrupt. Any number can be in a layout
//! that the key has never been in, so a valid certificate alone must not end the protection of a share.

use super::has_entry;
use crate::Context;
use crate::cluster::Holders;
use crate::key::ErasureCertificate;
use crate::reconcile::Reconciler;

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

/// Returns whether this node may act on the verified `certificate`.
///
/// Other signers count if the node has neither a share to keep nor one to repair, or would vote itself.
pub(super) fn is_certificate_trusted(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
) -> bool {
    let key_id = &certificate.destruction.key_id;
    has_known_signers(context, reconciler, certificate)
        || (!has_entry(context, key_id)
            && !context.keys.is_writing(key_id)
            && !reconciler.may_repair_key(context, key_id)
            && reconciler.is_recovery_complete(context)
            && reconciler.has_heard_holders(context, key_id))
        || (context.can_erase_key(key_id) && context.has_counted_waiting_period(key_id))
}
