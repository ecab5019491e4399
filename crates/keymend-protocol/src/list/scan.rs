//! One node's keys for a page.

use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::{Cursor, Filter, Frontier, authorize_listing};
use crate::api::Request;
use crate::conclusion::Conclusion;
use crate::key::{CertifiedRecord, KeyDetails, PackedEntry};
use crate::reconcile::Reconciler;
use crate::{Context, KeyId, health};

/// The matching keys of one node, from the cursor to `frontier`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// In ascending order of their IDs.
    pub keys: Vec<KeyDetails>,
    /// The keys that may have settled, and of which the sender has no settle certificate to show.
    pub unresolved_key_ids: Vec<KeyId>,
    pub(super) frontier: Frontier,
    /// Whether the sender may have lost a key whose last shares are on peers that it has not heard.
    pub(super) may_have_undiscovered_keys: bool,
    /// Whether the sender lacks a share. Its scan then counts only if the others make no page.
    pub(super) is_partial: bool,
}

/// V2: an unsettled key is never shown. A key that moved away is, because its new holders may have
/// been scanned before it arrived.
fn find_settled_record(entry: &PackedEntry) -> Option<CertifiedRecord> {
    entry.find_certified().or_else(|| entry.get_unpacked()?.successor.clone())
}

/// R8: returns whether this node has evidence that its store is outdated, and has an unsynchronized peer.
pub(super) fn may_be_restored(
    context: &Context,
    reconciler: &Reconciler,
    scan: Option<&Scan>,
) -> bool {
    reconciler.has_had_all_shares(context)
        && reconciler.list_unsynchronized_peers(context).next().is_some()
        && (scan.is_none_or(|scan| scan.is_partial)
            || reconciler.may_have_undiscovered_keys(context))
}

/// K3: returns whether only its round separates this node from a scan, so another catalog can stand in.
fn can_scan_unchecked(context: &Context) -> bool {
    !context.may_have_outdated_state() && !context.has_missed_retirement()
}

/// Returns `None` if this node refuses `request`, or may lack a key that it cannot name.
pub(super) fn scan_keys(
    context: &mut Context,
    reconciler: &Reconciler,
    request: &Request,
    cursor: Cursor,
    max_key_count: usize,
) -> Option<Scan> {
    let (namespace, ..) = authorize_listing(context, request).ok()?;
    let filter = Filter::new(&context.cluster, namespace, cursor).ok()?;
    // A recovering node must not vouch for the absence of a key, nor one that lacks its layout (T6).
    // A node that only waits for silent holders has each of its settled keys.
    let is_partial = !health::has_settled_shares(context, reconciler);
    let can_name_missing_keys = reconciler.can_name_missing_keys(context);
    if (is_partial && !can_name_missing_keys)
        || (!context.has_checked_catalog() && !can_scan_unchecked(context))
        || !context.can_conclude(Conclusion::NoOtherVersion)
    {
        return None;
    }
    let mut scan = Scan {
        keys: Vec::new(),
        unresolved_key_ids: Vec::new(),
        frontier: Frontier::End,
        may_have_undiscovered_keys: reconciler.may_have_undiscovered_keys(context)
            || context.has_undetermined_rows(),
        is_partial,
    };
    let start = cursor.after.map_or(Bound::Unbounded, Bound::Excluded);
    let max_key_count = max_key_count.min(context.limits.listing_keys_per_scan);
    let entries = context.keys.get_entries();
    let next_entries = entries.range((start, Bound::Unbounded)).take(max_key_count);
    Vec::from_iter(next_entries).iter().for_each(|(_, entry)| entry.prefetch_entry());
    scan.keys.reserve(max_key_count);
    for (scanned_count, key_id) in (1..).zip(reconciler.list_known_keys(context, start)) {
        let key = (entries.get(&key_id).and_then(find_settled_record))
            .or_else(|| reconciler.find_lost_record(&key_id).cloned());
        if let Some(key) = key {
            let key = Some(key).filter(|key| filter.is_match(&key.record));
            scan.keys.extend(key.map(|key| health::describe_key(context, reconciler, key)));
        } else if reconciler.is_key_unresolved(context, &key_id) {
            // T5: a client must learn no key ID of another namespace.
            let is_selected =
                namespace.is_none() || namespace == Some(reconciler.find_namespace(&key_id)?);
            scan.is_partial = true;
            (scan.unresolved_key_ids)
                .extend((is_selected && filter.is_in_range(&key_id)).then_some(key_id));
        }
        if scan.keys.len() + scan.unresolved_key_ids.len() >= max_key_count
            || scanned_count == context.limits.listing_scanned_keys
        {
            scan.frontier = Frontier::Key(key_id);
            break;
        }
    }
    // R8: a store that lacks a share is outdated, so an unsynchronized peer can have further keys.
    scan.may_have_undiscovered_keys |=
        scan.is_partial && reconciler.list_unsynchronized_peers(context).next().is_some();
    (!scan.is_partial || can_name_missing_keys).then_some(scan)
}
