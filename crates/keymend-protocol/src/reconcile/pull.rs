//! A pull: the list of a peer's keys in the buckets whose digests differ, page by page.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::inventory::BUCKET_COUNT;
use super::queue::Source;
use super::{ANSWER_TIMEOUT, ReconcileMessage, Reconciler, VersionList};
use crate::flow::RequestStamp;
use crate::key::{KeyEntry, Stage, VersionId};
use crate::{Context, KeyId, NodeId};

/// R11: this many listings have half the bytes of one key's repair, so pages use half a window.
const LISTINGS_PER_WINDOW_KEY: usize = 6;
/// A listing has the bytes of about this many bucket digests.
const DIGESTS_PER_LISTING: usize = 6;

/// Asks for a peer's keys from `start` to the end of the last bucket in `digests`.
#[derive(Debug, Serialize, Deserialize)]
pub struct InventoryRequest {
    /// Identifies the pull.
    pub pull_id: u64,
    /// The first key ID to consider.
    pub start: KeyId,
    /// The requester's digests of consecutive buckets, from that of `start`.
    pub digests: Vec<u128>,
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
    /// The committed versions that name both nodes as holders, in ascending order of key ID.
    pub keys: Vec<(KeyId, VersionList)>,
    /// As in [`ReconcileMessage::Summary`].
    pub may_lack_keys: bool,
    /// Whether the sender has recovered all its keys since it started. If not, the page is provisional.
    pub has_recovered: bool,
}

pub(super) struct Pull {
    pull_id: u64,
    start: KeyId,
    /// The outstanding request; `None` while the pull pauses.
    request: Option<RequestStamp>,
}

impl Reconciler {
    /// Starts to pull the inventory of `peer`, if it is a cell peer.
    pub(crate) fn start_pull(&mut self, context: &mut Context, peer: NodeId) {
        if context.links.get_cell_peers().contains(&peer) {
            self.round_count += 1;
            let pull = Pull { pull_id: self.round_count, start: KeyId::MIN, request: None };
            self.inventories.entry(peer).or_default().pull = Some(pull);
            self.request_page(context, peer);
        }
    }

    /// Requests the next page of `peer`, unless it can still be on its way.
    pub(super) fn resume_pull(&mut self, context: &mut Context, peer: NodeId) {
        if self.find_awaited_pull(context, peer, ANSWER_TIMEOUT).is_none() {
            self.request_page(context, peer);
        }
    }

    fn find_awaited_pull(
        &self,
        context: &Context,
        peer: NodeId,
        timeout: Duration,
    ) -> Option<&Pull> {
        let pull = self.inventories.get(&peer)?.pull.as_ref()?;
        (!self.traffic.is_overdue(context, peer, pull.request?, timeout)).then_some(pull)
    }

    fn request_page(&mut self, context: &mut Context, peer: NodeId) {
        if self.queue.count_tasks(Source::CellPeer(peer))
            >= context.limits.unconfirmed_keys_per_peer
        {
            return;
        }
        let pull_count = self.inventories.values().filter(|other| other.pull.is_some()).count();
        let pull_count = pull_count.max(self.list_unheard_peers(context).count()).max(1);
        let max_key_count =
            (self.traffic.get_window(context) * LISTINGS_PER_WINDOW_KEY).div_ceil(pull_count);
        let Some(inventory) = self.inventories.get_mut(&peer) else { return };
        let Some(pull) = &mut inventory.pull else { return };
        pull.request = Some(self.traffic.stamp_request(context));
        let (pull_id, start) = (pull.pull_id, pull.start);
        // This node scans the same range when the page arrives.
        let bucket_count = BUCKET_COUNT * context.limits.inventory_scanned_keys
            / context.keys.get_entries().len().max(1);
        let digests = (usize::from(start.0[0])..BUCKET_COUNT)
            .take(bucket_count.clamp(1, max_key_count * DIGESTS_PER_LISTING))
            .map(|bucket| inventory.get_bucket_digest(bucket))
            .collect();
        let request = InventoryRequest { pull_id, start, digests, max_key_count };
        context.send(peer, ReconcileMessage::Pull(request));
    }

    pub(super) fn answer_pull(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        request: &InventoryRequest,
    ) {
        let InventoryRequest { pull_id, start, digests, max_key_count } = request;
        let inventory = self.inventories.entry(peer).or_default();
        let buckets = (start.0[0]..=u8::MAX).zip(digests);
        let differing_buckets = buckets
            .filter(|(bucket, digest)| inventory.get_bucket_digest((*bucket).into()) != **digest)
            .map(|(bucket, _)| bucket)
            .collect();
        let mut next =
            u8::try_from(usize::from(start.0[0]) + digests.len()).ok().map(get_bucket_start);
        let mut keys = Vec::new();
        for (scanned_count, (key_id, entry)) in
            Self::scan_buckets(context, &differing_buckets, *start).enumerate()
        {
            if scanned_count >= context.limits.inventory_scanned_keys
                || keys.len() >= (*max_key_count).clamp(1, context.limits.inventory_page_keys)
            {
                next = Some(*key_id);
                break;
            }
            let common =
                entry.get_committed().filter(|version| version.record.holders.contains(&peer));
            let versions: VersionList =
                common.map(|version| (version.id, version.get_stage())).collect();
            if !versions.is_empty() {
                keys.push((*key_id, versions));
            }
        }
        let page = InventoryPage {
            pull_id: *pull_id,
            start: *start,
            next,
            differing_buckets,
            keys,
            may_lack_keys: self.may_lack_keys(context),
            has_recovered: self.update_has_recovered(context),
        };
        context.send(peer, ReconcileMessage::Page(page));
    }

    fn scan_buckets<'a>(
        context: &'a Context,
        buckets: &'a BTreeSet<u8>,
        start: KeyId,
    ) -> impl Iterator<Item = (&'a KeyId, &'a KeyEntry)> {
        buckets.iter().flat_map(move |bucket| {
            let entries = context.keys.get_entries().range(start.max(get_bucket_start(*bucket))..);
            entries
                .take_while(move |(key_id, _)| key_id.0[0] == *bucket)
                .map(|(key_id, entry)| (key_id, entry.as_ref()))
        })
    }

    pub(super) fn handle_page(&mut self, context: &mut Context, peer: NodeId, page: InventoryPage) {
        let inventory = self.inventories.get(&peer);
        let pull = inventory.and_then(|inventory| inventory.pull.as_ref());
        let is_answered = |pull: &&Pull| (pull.pull_id, pull.start) == (page.pull_id, page.start);
        let Some(stamp) = pull.filter(is_answered).and_then(|pull| pull.request) else { return };
        self.traffic.record_answer(context, (peer, stamp), &page, Duration::ZERO);
        let InventoryPage {
            pull_id,
            start,
            next,
            differing_buckets,
            keys,
            may_lack_keys,
            has_recovered,
        } = page;
        let is_oversized = keys.len() > context.limits.inventory_page_keys
            || keys.iter().any(|(_, versions)| versions.len() > super::view::MAX_VIEW_VERSIONS);
        if next.is_some_and(|next| next <= start) || is_oversized {
            return;
        }
        let is_first_pull = !inventory.is_some_and(|inventory| inventory.is_synced);
        let is_in_page =
            |key_id: &KeyId| *key_id >= start && next.is_none_or(|next| *key_id < next);
        let is_missing = |(key_id, entry): &(&KeyId, &KeyEntry)| {
            let index = keys.binary_search_by_key(*key_id, |(listed, _)| *listed);
            let listed = index.map_or(&[][..], |index| &keys[index].1);
            entry.get_settled().is_some_and(|own| {
                let is_current = |&(version, stage): &(VersionId, Stage)| {
                    version == own.id || (version > own.id && stage == Stage::Settled)
                };
                own.record.holders.contains(&peer) && !listed.iter().any(is_current)
            })
        };
        let scanned = Self::scan_buckets(context, &differing_buckets, start)
            .take_while(|(key_id, _)| is_in_page(key_id));
        let missing_keys: Vec<_> = scanned.filter(is_missing).map(|(key_id, _)| *key_id).collect();
        // R8: the inventory is the union of all peers' lists. Tasks open before the peer counts as heard.
        for (key_id, versions) in keys {
            self.handle_listing(context, peer, key_id, versions, is_first_pull);
        }
        let inventory = self.inventories.entry(peer).or_default();
        inventory.may_lack_keys = may_lack_keys;
        let range = (Included(start), next.map_or(Unbounded, Excluded));
        inventory.missing_keys.extract_if(range, |_| true).for_each(drop);
        inventory.missing_keys.extend(missing_keys);
        inventory.is_compared |= next.is_none();
        if is_first_pull && !has_recovered && !self.has_recovered {
            if pull_id <= self.last_boot_round {
                return self.start_pull(context, peer);
            }
            inventory.is_provisional = true;
        }
        inventory.heard_until = inventory.heard_until.max(next);
        inventory.pull = next.map(|start| Pull { pull_id, start, request: None });
        if next.is_none() {
            (inventory.is_synced, inventory.pulled_at) = (true, context.time.monotonic);
        }
        self.request_page(context, peer);
    }

    /// Returns whether a listing of `key_id` by `peer` is still on its way.
    pub(super) fn is_listing_expected(
        &self,
        context: &Context,
        peer: NodeId,
        key_id: &KeyId,
    ) -> bool {
        self.find_awaited_pull(context, peer, ANSWER_TIMEOUT / 2)
            .is_some_and(|pull| pull.start <= *key_id)
    }
}

fn get_bucket_start(bucket: u8) -> KeyId {
    let mut key_id = KeyId::MIN;
    key_id.0[0] = bucket;
    key_id
}
