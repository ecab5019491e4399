//! One page of an inventory: how a node fills it, and how its receiver compares it. Jobs do both (R9).

use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use serde::{Deserialize, Serialize};

use super::inventory::BUCKET_COUNT;
use super::parts::{EqualParts, PartDigests, compare_parts, divide_buckets, is_in_equal_part};
use super::{ReconcileMessage, Reconciler, RecoveryResult, VersionList};
use crate::backlog::is_misplaced;
use crate::cluster::Placement;
use crate::entry_map::{EntryMap, Slot};
use crate::key::{Stage, VersionId};
use crate::{BootId, Context, KeyId, Limits, NodeId};

/// A comparison examines this many entries in the time in which a page lists one.
const COMPARED_KEYS_PER_SCANNED_KEY: usize = 4;

/// Asks for a peer's keys from `start` up to `end_bucket`. The page can end earlier.
#[derive(Debug, Serialize, Deserialize)]
pub struct InventoryRequest {
    /// Identifies the pull.
    pub pull_id: u64,
    /// The first key ID to consider.
    pub start: KeyId,
    /// The first bucket not to consider, if any.
    pub end_bucket: Option<u8>,
    /// The requester's digests of consecutive buckets, from that of `start`.
    pub digests: Vec<u128>,
    /// The sum of its digests from that bucket up to `end_bucket`.
    pub remaining_digest: u128,
    /// Its digests of the parts of some buckets that an earlier page has shown to differ.
    pub part_digests: PartDigests,
    /// The most keys that the page should have (R11).
    pub max_key_count: usize,
}

/// A peer's keys from `start` up to `next`, in the buckets that differ.
#[derive(Debug, Serialize, Deserialize)]
pub struct InventoryPage {
    /// Echoes the request.
    pub pull_id: u64,
    /// Echoes the request.
    pub start: KeyId,
    /// Where the next page starts; `None` after the last bucket.
    pub next: Option<KeyId>,
    /// The buckets whose digests differ.
    pub differing_buckets: BTreeSet<u8>,
    /// The parts of those buckets that do not differ, and whose keys are left out.
    pub equal_parts: EqualParts,
    /// The committed versions that name both nodes as holders, in ascending order of key ID.
    pub keys: Vec<(KeyId, VersionList)>,
    /// As in [`ReconcileMessage::Summary`].
    pub may_lack_keys: bool,
    /// As in [`ReconcileMessage::Summary`].
    pub has_completed: bool,
    /// As in [`ReconcileMessage::Summary`].
    pub layout_tag: [u8; 8],
    /// As in [`ReconcileMessage::Summary`].
    pub has_complete_inventory: bool,
    /// Whether the sender has recovered all its keys since it started. If not, the page is provisional.
    pub has_recovered: bool,
}

/// The result of [`InventoryPage::compare_keys`].
#[derive(Default)]
pub(crate) struct PageComparison {
    /// The keys that the peer lacks, in ascending order. The event loop copies them, because each
    /// worker's allocator arena would keep the memory of a long-lived set after its use.
    pub(super) missing_keys: Vec<KeyId>,
    /// Those whose holders differ in the newest layout.
    pub(super) misplaced_key_ids: Vec<KeyId>,
    /// For the request of the next page.
    pub(super) part_digests: PartDigests,
}

impl InventoryPage {
    pub(super) fn get_range(&self) -> (Bound<KeyId>, Bound<KeyId>) {
        (Included(self.start), self.next.map_or(Unbounded, Excluded))
    }

    /// Returns a snapshot for a job, or `None` if none of `entries` belongs in this page.
    pub(super) fn take_snapshot(&self, entries: &EntryMap) -> Option<EntryMap> {
        self.list_bucket_slots(entries).next().map(|_| entries.take_snapshot(self.start..))
    }

    /// Returns the slots in this page's range that can differ.
    fn list_slots<'a>(&self, entries: &'a EntryMap) -> impl Iterator<Item = &'a Slot> {
        let slots = self.list_bucket_slots(entries);
        slots.filter(|slot| !is_in_equal_part(&self.equal_parts, &slot.key_id))
    }

    fn list_bucket_slots<'a>(&self, entries: &'a EntryMap) -> impl Iterator<Item = &'a Slot> {
        let slots = self.differing_buckets.iter().flat_map(|bucket| {
            let end = bucket.checked_add(1).map(get_bucket_start).map_or(Unbounded, Excluded);
            entries.list_slots((Included(self.start.max(get_bucket_start(*bucket))), end))
        });
        slots.take_while(|slot| self.next.is_none_or(|next| slot.key_id < next))
    }

    /// Leaves out the parts that have the `digests` of `peer`. The page then ends at the first
    /// differing bucket beyond them, so that the next request can divide that too.
    fn omit_equal_parts(
        &mut self,
        entries: &EntryMap,
        peer: NodeId,
        digests: &PartDigests,
        limits: &Limits,
    ) {
        let buckets = self.differing_buckets.iter().copied();
        self.equal_parts = compare_parts(entries, peer, buckets, digests, limits);
        if let Some((last, _)) = self.equal_parts.last_key_value()
            && let Some(bucket) = self.differing_buckets.range((Excluded(last), Unbounded)).next()
        {
            self.next = Some(get_bucket_start(*bucket));
        }
    }

    /// Lists the `entries` that name `peer`, and ends the page where it reaches a limit.
    fn fill_keys(
        &mut self,
        entries: &EntryMap,
        peer: NodeId,
        max_key_count: usize,
        max_scanned_count: usize,
    ) {
        let (mut keys, mut next) = (Vec::new(), self.next);
        for (scanned_count, slot) in self.list_slots(entries).enumerate() {
            if scanned_count >= max_scanned_count || keys.len() >= max_key_count {
                next = Some(slot.key_id);
                break;
            }
            if slot.may_have_holder(peer) {
                let common =
                    slot.entry.list_committed().filter(|held| held.record.holders.contains(&peer));
                let versions: VersionList = common.map(|held| (held.id, held.stage)).collect();
                keys.extend((!versions.is_empty()).then_some((slot.key_id, versions)));
            }
        }
        (self.keys, self.next) = (keys, next);
    }

    /// R9: ends the page where it covers too many of the `entries` for one job, as that of a blank peer
    /// does. The result is a page that its sender could have sent.
    pub(super) fn limit_range(&mut self, entries: &EntryMap, limits: &Limits) {
        let max_count = COMPARED_KEYS_PER_SCANNED_KEY * limits.inventory_scanned_keys;
        let end = self.list_slots(entries).nth(max_count).map(|slot| slot.key_id);
        if let Some(end) = end {
            self.keys.retain(|(key_id, _)| *key_id < end);
            self.next = Some(end);
        }
    }

    /// Compares the page of `peer` with this node's `entries`.
    pub(super) fn compare_keys(
        &self,
        entries: &EntryMap,
        peer: NodeId,
        newest_layout: Option<&Placement>,
        limits: &Limits,
    ) -> PageComparison {
        let slots = self.list_missing_keys(entries, peer);
        let needs_move = |slot: &&&Slot| {
            let settled = slot.entry.find_settled().zip(newest_layout);
            settled.is_some_and(|(held, layout)| is_misplaced(held.record, layout))
        };
        // Where most keys differ, a page ends within one bucket, and further digests would be unused.
        let part_digests = self.next.map(|next| {
            let bucket_count = 2 * self.differing_buckets.range(..next.0[0]).count() + 1;
            let buckets = self.differing_buckets.range(next.0[0]..).take(bucket_count);
            divide_buckets(entries, peer, buckets.copied(), limits)
        });
        PageComparison {
            part_digests: part_digests.unwrap_or_default(),
            missing_keys: slots.iter().map(|slot| slot.key_id).collect(),
            misplaced_key_ids: slots.iter().filter(needs_move).map(|slot| slot.key_id).collect(),
        }
    }

    /// R10: returns the `entries` of which `peer` lists neither the settled version nor a higher one.
    fn list_missing_keys<'a>(&self, entries: &'a EntryMap, peer: NodeId) -> Vec<&'a Slot> {
        let is_missing = |slot: &&Slot| {
            let index = self.keys.binary_search_by_key(&slot.key_id, |(listed, _)| *listed);
            let is_current = |&(version, stage): &(VersionId, Stage)| {
                let own = slot.entry.find_settled().map(|own| own.id);
                Some(version) == own || (Some(version) > own && stage == Stage::Settled)
            };
            !index.is_ok_and(|index| self.keys[index].1.iter().any(is_current))
        };
        let is_common = |slot: &&Slot| {
            slot.get_settled_holders().is_some_and(|holders| holders.contains(&peer))
        };
        self.list_slots(entries).filter(is_common).filter(is_missing).collect()
    }
}

impl Reconciler {
    pub(super) fn answer_pull(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        request: InventoryRequest,
    ) {
        let InventoryRequest { pull_id, start, ref digests, remaining_digest, .. } = request;
        let inventory = self.inventories.entry(peer).or_default();
        let (first, end) =
            (usize::from(start.0[0]), request.end_bucket.map_or(BUCKET_COUNT, usize::from));
        let buckets = (start.0[0]..=u8::MAX).take(end.saturating_sub(first));
        let (differing_buckets, end) = match inventory.compute_digest(first..end) {
            digest if digest == remaining_digest => (BTreeSet::new(), end),
            0 => (buckets.collect(), end),
            _ => {
                let differing = buckets.zip(digests).filter(|(bucket, digest)| {
                    inventory.get_bucket_digest((*bucket).into()) != **digest
                });
                (differing.map(|(bucket, _)| bucket).collect(), end.min(first + digests.len()))
            }
        };
        let next = u8::try_from(end).ok().map(get_bucket_start);
        // R6: the flags describe the instant of the snapshot.
        let mut page = InventoryPage {
            pull_id,
            start,
            next,
            differing_buckets,
            equal_parts: EqualParts::new(),
            keys: Vec::new(),
            may_lack_keys: self.may_lack_keys(context),
            has_completed: self.claim_completion(context),
            layout_tag: super::compute_layout_tag(context),
            has_complete_inventory: self.can_claim_complete_inventory(context),
            has_recovered: self.update_has_recovered(context),
        };
        let Some(entries) = page.take_snapshot(context.keys.get_entries()) else {
            return context.send_message(peer, ReconcileMessage::Page(page));
        };
        let max_key_count = request.max_key_count.clamp(1, context.limits.inventory_page_keys);
        let (limits, boot_id) = (context.limits, context.links.get_boot_id(peer));
        context.start_peer_job(peer, move || {
            page.omit_equal_parts(&entries, peer, &request.part_digests, &limits);
            page.fill_keys(&entries, peer, max_key_count, limits.inventory_scanned_keys);
            RecoveryResult::FilledPage(peer, boot_id, page)
        });
    }
}

/// R6: a later process of `peer` could take the page for the answer to a pull of its own.
pub(super) fn send_page(
    context: &mut Context,
    peer: NodeId,
    boot_id: Option<BootId>,
    page: InventoryPage,
) {
    if context.links.get_boot_id(peer).is_some_and(|current| Some(current) == boot_id) {
        context.send_message(peer, ReconcileMessage::Page(page));
    }
}

pub(super) fn get_bucket_start(bucket: u8) -> KeyId {
    let mut key_id = KeyId::MIN;
    key_id.0[0] = bucket;
    key_id
}
