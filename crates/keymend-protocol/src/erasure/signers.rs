//! Whose votes a node trusts.
//!
//! At most 2 nodes of each holder set that a key has had are corrupt. Any number can be in a layout
//! that the key has never been in, so a valid certificate alone must not end the protection of a share.

use std::collections::BTreeMap;

use super::has_entry;
use crate::cluster::{Holders, has_quorum};
use crate::key::{Endorsement, ErasureCertificate};
use crate::reconcile::Reconciler;
use crate::{Context, NodeId};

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

/// Returns whether this node has counted the waiting period, or 3 holders of its highest settled version
/// have signed `certificate` or `votes`. The counts of other signers leave 3 holders that may have signed until now.
///
/// A node that has nothing of the key erases nothing, so it needs neither.
fn is_waiting_period_counted(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
    votes: &BTreeMap<NodeId, Endorsement>,
) -> bool {
    let key_id = &certificate.destruction.key_id;
    let entry = context.keys.get_latest_with_released(key_id);
    let settled = entry.get_settled().map(|held| &held.record).into_iter();
    let highest = (settled.chain(entry.successor.as_ref().map(|known| &known.record)))
        .max_by_key(|record| record.compute_version_id());
    context.has_counted_waiting_period(key_id)
        || match highest {
            Some(record) => has_quorum(&record.holders, |holder| {
                votes.contains_key(holder)
                    || certificate.votes.iter().any(|(signer, _)| signer == holder)
            }),
            None => {
                entry.is_empty() && !context.keys.is_writing(key_id) && !reconciler.may_have_damage
            }
        }
}

/// Returns whether this node may act on the verified `certificate`. It has also verified `votes`.
///
/// Other signers count if the node has neither a share to keep nor one to repair, or would vote itself.
pub(super) fn is_certificate_trusted(
    context: &Context,
    reconciler: &Reconciler,
    certificate: &ErasureCertificate,
    votes: &BTreeMap<NodeId, Endorsement>,
) -> bool {
    let key_id = &certificate.destruction.key_id;
    let has_trusted_signers = has_known_signers(context, reconciler, certificate)
        || (!has_entry(context, key_id)
            && !context.keys.is_writing(key_id)
            && !reconciler.may_repair_key(context, key_id)
            && reconciler.is_recovery_complete(context)
            && reconciler.has_heard_holders(context, key_id))
        || (context.can_erase_key(key_id) && context.has_counted_waiting_period(key_id));
    has_trusted_signers && is_waiting_period_counted(context, reconciler, certificate, votes)
}
