//! A pull: the list of a peer's keys in the buckets whose digests differ, page by page.

use std::sync::Arc;
use std::time::Duration;

use super::inventory::{BUCKET_COUNT, PeerClaims};
use super::page::PageComparison;
use super::parts::PartDigests;
use super::queue::Source;
use super::view::MAX_VIEW_VERSIONS;
use super::{
    ANSWER_TIMEOUT, InventoryPage, InventoryRequest, KeySet, ReconcileMessage, Reconciler,
    RecoveryResult,
};
use crate::flow::RequestStamp;
use crate::{Context, Instant, KeyId, NodeId, Priority};

/// R11: this many listings have half the bytes of one key's repair, so pages use half a window.
const LISTINGS_PER_WINDOW_KEY: usize = 6;
/// A listing has the bytes of about this many bucket digests.
const DIGESTS_PER_LISTING: usize = 6;
/// R11: a request to a recovering peer waits behind the answers to its repairs, and so would a retry.
const RECOVERING_PEER_TIMEOUT: Duration = Duration::from_secs(6);

pub(super) struct Pull {
    pull_id: u64,
    start: KeyId,
    phase: PullPhase,
    started_at: Instant,
    /// What all pages so far have claimed.
    pub(super) claims: PeerClaims,
}

enum PullPhase {
    Paused,
    Requested(RequestStamp),
    /// A job compares the page with this node's keys.
    Comparing,
}

impl Reconciler {
    /// Starts to pull the inventory of `peer`, if it is a cell peer.
    pub(crate) fn start_pull(&mut self, context: &mut Context, peer: NodeId) {
        if context.links.get_cell_peers().contains(&peer) {
            self.round_count += 1;
            let pull = Pull {
                pull_id: self.round_count,
                start: KeyId::MIN,
                phase: PullPhase::Paused,
                started_at: context.get_now(),
                claims: PeerClaims::ALL,
            };
            self.inventories.entry(peer).or_default().pull = Some(pull);
            self.request_page(context, peer, None);
        }
    }

    /// Requests the next page of `peer`, unless it can still be on its way.
    pub(super) fn resume_pull(&mut self, context: &mut Context, peer: NodeId) {
        let is_optional = self.tracker.has_completed()
            && self
                .inventories
                .get(&peer)
                .is_some_and(|other| other.is_synced && other.may_lack_keys);
        let timeout = if is_optional { RECOVERING_PEER_TIMEOUT } else { ANSWER_TIMEOUT };
        if self.find_awaited_pull(context, peer, timeout).is_none() {
            self.request_page(context, peer, None);
        }
    }

    fn find_awaited_pull(
        &self,
        context: &Context,
        peer: NodeId,
        timeout: Duration,
    ) -> Option<&Pull> {
        let pull = self.inventories.get(&peer)?.pull.as_ref()?;
        match pull.phase {
            PullPhase::Paused => None,
            PullPhase::Requested(stamp)
                if self.traffic.is_overdue(context, peer, stamp, timeout) =>
            {
                None
            }
            PullPhase::Requested(_) | PullPhase::Comparing => Some(pull),
        }
    }

    /// `part_digests` is `None` unless the request directly follows a page.
    fn request_page(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        part_digests: Option<PartDigests>,
    ) {
        let end_bucket = self.join_range_pass(context, peer);
        if self.queue.count_tasks(Source::CellPeer(peer))
            >= context.limits.unconfirmed_keys_per_peer
        {
            return;
        }
        let pull_count = self.inventories.values().filter(|other| other.pull.is_some()).count();
        // A peer that has started or is recovering gets a pull from every node of its cell.
        let is_steady = self
            .inventories
            .get(&peer)
            .is_some_and(|other| other.is_compared && !other.may_lack_keys);
        let pull_count =
            if is_steady { pull_count } else { context.links.get_cell_peers().len() }.max(1);
        let max_key_count =
            (self.traffic.get_window(context) * LISTINGS_PER_WINDOW_KEY).div_ceil(pull_count);
        let Some(inventory) = self.inventories.get_mut(&peer) else { return };
        let end = end_bucket.map_or(BUCKET_COUNT, usize::from);
        let Some(pull) = inventory.pull.as_mut().filter(|pull| usize::from(pull.start.0[0]) < end)
        else {
            return;
        };
        pull.phase = PullPhase::Requested(self.traffic.stamp_request(context));
        let (pull_id, start) = (pull.pull_id, pull.start);
        let buckets = usize::from(start.0[0])..end;
        let digests = (buckets.clone())
            .take(max_key_count * DIGESTS_PER_LISTING)
            .map(|bucket| inventory.get_bucket_digest(bucket))
            .collect();
        let remaining_digest = inventory.compute_digest(buckets);
        // Such a page only has to show which of the large buckets differ.
        let part_keys = context.limits.inventory_part_keys;
        let is_survey =
            part_digests.is_none() && inventory.version_count as usize > BUCKET_COUNT * part_keys;
        let max_key_count = if is_survey { 1 } else { max_key_count };
        let (mut part_digests, mut digest_count) = (part_digests.unwrap_or_default(), 0);
        part_digests.retain(|_, parts| {
            digest_count += parts.len();
            digest_count - parts.len() < max_key_count * DIGESTS_PER_LISTING
        });
        let request = InventoryRequest {
            pull_id,
            start,
            end_bucket,
            digests,
            remaining_digest,
            part_digests,
            max_key_count,
        };
        context.send_message(peer, ReconcileMessage::Pull(request));
    }

    pub(super) fn handle_page(&mut self, context: &mut Context, peer: NodeId, page: InventoryPage) {
        self.traffic.record_arrival(context, peer);
        let is_oversized = page.keys.len() > context.limits.inventory_page_keys
            || page.keys.iter().any(|(_, versions)| versions.len() > MAX_VIEW_VERSIONS);
        let Some(pull) = self.find_pull(peer, &page) else { return };
        let PullPhase::Requested(stamp) = pull.phase else { return };
        if page.next.is_some_and(|next| next <= page.start) || is_oversized {
            return;
        }
        pull.phase = PullPhase::Comparing;
        self.traffic.record_answer(context, (peer, stamp), &page, Duration::ZERO);
        let (newest_layout, limits) =
            (context.cluster.get_newest_layout().cloned(), context.limits);
        match page.take_snapshot(context.keys.get_entries()) {
            None => self.accept_page(context, peer, page, PageComparison::default()),
            Some(entries) => context.start_job(Priority::Background, move || {
                let mut page = page;
                page.limit_range(&entries, &limits);
                let comparison =
                    page.compare_keys(&entries, peer, newest_layout.as_deref(), &limits);
                RecoveryResult::ComparedPage(peer, page, comparison)
            }),
        }
    }

    /// Returns the pull that `page` continues.
    fn find_pull(&mut self, peer: NodeId, page: &InventoryPage) -> Option<&mut Pull> {
        let pull = self.inventories.get_mut(&peer)?.pull.as_mut();
        pull.filter(|pull| (pull.pull_id, pull.start) == (page.pull_id, page.start))
    }

    pub(super) fn accept_page(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        page: InventoryPage,
        comparison: PageComparison,
    ) {
        let Some(&mut Pull { started_at, claims, .. }) = self.find_pull(peer, &page) else {
            return;
        };
        let range = page.get_range();
        let InventoryPage { pull_id, next, keys, may_lack_keys, has_recovered, .. } = page;
        let is_first_pull =
            !self.inventories.get(&peer).is_some_and(|inventory| inventory.is_synced);
        // R8: the inventory is the union of all peers' lists. Tasks open before the peer counts as heard.
        for (key_id, versions) in keys {
            self.handle_listing(context, peer, key_id, versions, is_first_pull);
        }
        // L4: no peer lists a key to its former holder, which only sees the key disappear.
        // A recovering peer lacks keys whether or not they have moved.
        for key_id in comparison.misplaced_key_ids.into_iter().filter(|_| !may_lack_keys) {
            if context.find_settled(&key_id).is_some_and(|held| context.needs_move(&held.record)) {
                self.check_key_for(context, peer, key_id);
            }
        }
        let inventory = self.inventories.entry(peer).or_default();
        inventory.may_lack_keys = may_lack_keys;
        inventory.update_completion(context, page.has_completed, page.layout_tag);
        inventory.has_complete_inventory = page.has_complete_inventory;
        let missing_keys = KeySet::from_sorted(&comparison.missing_keys);
        Arc::make_mut(&mut inventory.missing_keys).replace_range(range, missing_keys);
        let claims = claims.combine_claims(inventory.get_latest_claims(), bool::min);
        if next.is_none() {
            inventory.record_comparison(claims);
            inventory.pull_duration = context.get_now() - started_at;
        }
        if is_first_pull && !has_recovered && !self.tracker.has_heard_quorum() {
            if pull_id <= self.last_boot_round {
                return self.start_pull(context, peer);
            }
            inventory.is_provisional = true;
        }
        inventory.heard_until = inventory.heard_until.max(next);
        inventory.pull =
            next.map(|start| Pull { pull_id, start, phase: PullPhase::Paused, started_at, claims });
        if next.is_none() {
            (inventory.is_synced, inventory.pulled_at) = (true, context.time.monotonic);
        }
        self.report_ranges(context, false);
        self.update_has_completed(context);
        self.request_page(context, peer, Some(comparison.part_digests));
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
