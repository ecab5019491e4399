//! The comparison of two nodes' keys.
//!
//! Each node keeps, per peer, a sum of hashes of the committed versions that name both as holders,
//! in 256 buckets by the first byte of the key ID. Equal sums cost nothing further; otherwise the
//! node pulls the peer's list of the buckets that differ, or of the [`super::parts`] of large ones.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::RecoveryTimer;
use super::pull::Pull;
use super::ranges::RangePass;
use super::{KeySet, ReconcileMessage, Reconciler, RecoveryEvent, compute_layout_tag};
use crate::api::KeyState;
use crate::cluster::Holders;
use crate::key::{PackedEntry, Stage, VersionId};
use crate::{BootId, Context, Instant, KeyId, NodeId};

pub(super) const BUCKET_COUNT: usize = 256;
/// Digests differ all the time while keys are being created, so periodic pulls are spaced.
const PULL_INTERVAL: Duration = Duration::from_secs(3);
/// During a rebuild at full speed, a periodic pull mostly lists the queued keys again.
const REBUILD_PULL_INTERVAL: Duration = Duration::from_secs(12);
/// The longest interval after a slow pull of a recovering peer.
const MAX_PULL_INTERVAL: Duration = Duration::from_secs(60);
/// A pull of a peer that is being rebuilt can list all its keys. Each that it lacked adds this interval.
const PULL_INTERVAL_PER_KEY: Duration = Duration::from_micros(200);
/// Lets the peers that start together share one repetition of a pull.
const REPEATED_PULL_DELAY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(super) struct PeerInventory {
    /// This node's sums; empty until the two nodes have a key in common.
    bucket_digests: Vec<u128>,
    /// The sum of all buckets, which each tick and each summary needs.
    total_digest: u128,
    /// The number of versions in those sums.
    pub(super) version_count: u32,
    /// The peer's first pull since this node started has covered the key IDs below this one.
    pub(super) heard_until: Option<KeyId>,
    pub(super) is_synced: bool,
    /// Whether the two fields above rest on a provisional page.
    pub(super) is_provisional: bool,
    /// Whether the first pull listed a version in a layout that this node lacks, as after an omission.
    /// The peer then counts as unsynchronized.
    pub(super) has_unknown_layout: bool,
    /// The peer's latest process.
    boot_id: Option<BootId>,
    pub(super) pull: Option<Pull>,
    /// When the last pull finished.
    pub(super) pulled_at: Instant,
    /// This node's and the peer's digest when the last periodic pull started.
    pulled_digests: Option<(u128, u128)>,
    /// The fields of the last summary that this node has sent.
    sent_summary: Option<(u128, [bool; 3], [u8; 8])>,
    /// How long the last pull took.
    pub(super) pull_duration: Duration,
    pub(super) may_lack_keys: bool,
    /// Whether the peer has completed a recovery since it started.
    pub(super) has_completed: bool,
    pub(super) has_complete_inventory: bool,
    /// R8: the most that the peer has claimed throughout one finished comparison.
    pub(super) compared_claims: PeerClaims,
    /// The keys of which the peer listed neither this node's settled version nor a higher settled one.
    pub(super) missing_keys: Arc<KeySet>,
    /// Whether `missing_keys` describes the peer's latest process.
    pub(super) is_compared: bool,
}

/// What a summary or a page says about the sender's own recovery.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct PeerClaims {
    pub(super) has_all_keys: bool,
    pub(super) has_completed: bool,
    pub(super) has_complete_inventory: bool,
}

impl PeerClaims {
    pub(super) const ALL: Self =
        Self { has_all_keys: true, has_completed: true, has_complete_inventory: true };

    pub(super) fn combine_claims(self, other: Self, operator: fn(bool, bool) -> bool) -> Self {
        Self {
            has_all_keys: operator(self.has_all_keys, other.has_all_keys),
            has_completed: operator(self.has_completed, other.has_completed),
            has_complete_inventory: operator(
                self.has_complete_inventory,
                other.has_complete_inventory,
            ),
        }
    }
}

impl PeerInventory {
    pub(super) fn get_latest_claims(&self) -> PeerClaims {
        PeerClaims {
            has_all_keys: !self.may_lack_keys,
            has_completed: self.has_completed,
            has_complete_inventory: self.has_complete_inventory,
        }
    }

    /// R8: a claim says nothing about an earlier inventory, which lacks what the peer has repaired since.
    pub(super) fn get_usable_claims(&self) -> PeerClaims {
        self.get_latest_claims().combine_claims(self.compared_claims, bool::min)
    }

    /// R8: a peer that lacks one of this node's layouts cannot have completed in it.
    pub(super) fn update_completion(
        &mut self,
        context: &Context,
        has_completed: bool,
        layout_tag: [u8; 8],
    ) {
        self.has_completed =
            has_completed && (self.has_completed || layout_tag == compute_layout_tag(context));
    }

    /// R8: the peer's completion counts again after a new claim and a comparison.
    pub(super) fn invalidate_completion(&mut self) {
        (self.has_completed, self.compared_claims.has_completed) = (false, false);
        self.pull.iter_mut().for_each(|pull| pull.claims.has_completed = false);
    }

    pub(super) fn record_comparison(&mut self, claims: PeerClaims) {
        self.is_compared = true;
        self.compared_claims = self.compared_claims.combine_claims(claims, bool::max);
    }

    pub(super) fn is_synced(&self) -> bool {
        self.is_synced && !self.has_unknown_layout
    }

    pub(super) fn get_bucket_digest(&self, bucket: usize) -> u128 {
        self.bucket_digests.get(bucket).copied().unwrap_or_default()
    }

    /// Returns the sum of the digests of `buckets`.
    pub(super) fn compute_digest(&self, buckets: Range<usize>) -> u128 {
        self.bucket_digests
            .get(buckets)
            .into_iter()
            .flatten()
            .fold(0, |sum, digest| sum.wrapping_add(*digest))
    }
}

/// Returns what a committed `version` adds to a digest.
pub(super) fn compute_version_hash(version: VersionId, stage: Stage) -> u128 {
    u128::from_le_bytes(version.digest.0.as_chunks().0[usize::from(stage == Stage::Settled)])
}

impl Reconciler {
    /// Returns the keys whose current share `holder` lacked in the latest comparison, or `None` if
    /// none has finished with its present process.
    pub(crate) fn get_missing_keys(&self, holder: NodeId) -> Option<&Arc<KeySet>> {
        let inventory = self.inventories.get(&holder).filter(|inventory| inventory.is_compared)?;
        Some(&inventory.missing_keys)
    }

    /// Returns the number of versions that this node holds with `peer`, unless it repairs ranges itself.
    pub(crate) fn count_common_keys(&self, peer: NodeId) -> Option<u32> {
        let count = self.inventories.get(&peer).map_or(0, |inventory| inventory.version_count);
        self.range_pass.is_none().then_some(count)
    }

    /// Returns the nodes together with which this node has held a key since it started.
    pub(crate) fn list_other_holders(&self) -> impl Iterator<Item = NodeId> {
        let inventories = self.inventories.iter();
        inventories
            .filter(|(_, inventory)| !inventory.bucket_digests.is_empty())
            .map(|(peer, _)| *peer)
    }

    /// Returns whether a holder has shown a settled version of `key_id` above `version`.
    pub(crate) fn is_superseded(&self, key_id: &KeyId, version: VersionId) -> bool {
        let higher = self.tasks.get(key_id).into_iter().flat_map(|task| task.records.iter());
        higher
            .filter(|(other, _)| **other > version)
            .any(|(_, known)| known.certificate.get_stage() == Stage::Settled)
            || self.suspensions.find_key(key_id).map(|key| key.version) > Some(version)
    }

    /// Returns whether this node has found `key_id` unrecoverable (R6).
    pub(crate) fn is_unrecoverable(&self, key_id: &KeyId) -> bool {
        self.tasks.get(key_id).is_some_and(|task| task.state == KeyState::Unrecoverable)
    }
}

impl Reconciler {
    /// Updates the digests when the durable entry of `key_id` changes from `old` to `new`.
    pub(crate) fn update_inventories(
        &mut self,
        context: &mut Context,
        key_id: KeyId,
        old: Option<&PackedEntry>,
        new: &PackedEntry,
    ) {
        self.record_suspended_entry(context, key_id, new);
        let removed =
            old.into_iter().flat_map(PackedEntry::list_committed).map(|version| (version, true));
        for (version, is_removed) in
            removed.chain(new.list_committed().map(|version| (version, false)))
        {
            let hash = compute_version_hash(version.id, version.stage);
            for holder in version.record.holders.into_iter().filter(|holder| *holder != context.id)
            {
                let PeerInventory { bucket_digests: digests, total_digest, version_count, .. } =
                    self.inventories.entry(holder).or_default();
                *version_count = if is_removed { *version_count - 1 } else { *version_count + 1 };
                digests.resize(BUCKET_COUNT, 0);
                for digest in [&mut digests[usize::from(key_id.0[0])], total_digest] {
                    *digest = if is_removed {
                        digest.wrapping_sub(hash)
                    } else {
                        digest.wrapping_add(hash)
                    };
                }
            }
        }
    }

    /// Announces this node's digests, and repeats the pulls whose answers are overdue.
    pub(crate) fn exchange_inventories(&mut self, context: &mut Context) {
        let has_completed = self.claim_completion(context);
        self.report_ranges(context, true);
        self.update_task_order(context);
        self.watch_suspended_keys(context);
        context.links.range_senders =
            self.range_pass.iter().flat_map(RangePass::list_awaited_helpers).collect();
        let (may_lack_keys, layout_tag) =
            (self.may_lack_keys(context), compute_layout_tag(context));
        self.update_completeness(context);
        let has_complete_inventory = self.can_claim_complete_inventory(context);
        let peers: Vec<_> = context
            .links
            .get_cell_peers()
            .iter()
            .copied()
            .filter(|peer| context.is_responsive(*peer))
            .collect();
        for peer in peers {
            let inventory = self.inventories.entry(peer).or_default();
            let digest = inventory.total_digest;
            match &inventory.pull {
                Some(_) => self.resume_pull(context, peer),
                None if !inventory.is_synced => self.start_pull(context, peer),
                _ => {}
            }
            let summary = ReconcileMessage::Summary {
                digest,
                may_lack_keys,
                has_completed,
                layout_tag,
                has_complete_inventory,
            };
            // A summary that repeats the last one gets no packet of its own.
            let content =
                (digest, [may_lack_keys, has_completed, has_complete_inventory], layout_tag);
            let previous = self.inventories.entry(peer).or_default().sent_summary.replace(content);
            if previous != Some(content) || context.has_sent_heartbeat(peer) {
                context.send_message(peer, summary);
            }
        }
    }

    pub(super) fn handle_summary(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        digest: u128,
        may_lack_keys: bool,
    ) {
        let Self { queue, max_repair_rate, last_repair_at, .. } = &*self;
        let is_rebuilding = max_repair_rate.is_none()
            && last_repair_at.is_some_and(|time| context.get_now() - time < PULL_INTERVAL)
            && queue.has_queued_tasks();
        let mut pull_interval = if is_rebuilding { REBUILD_PULL_INTERVAL } else { PULL_INTERVAL };
        let inventory = self.inventories.entry(peer).or_default();
        inventory.may_lack_keys = may_lack_keys;
        if may_lack_keys && self.tracker.has_completed() {
            // R11: the pulls of a whole cell must leave most of a slow link to the peer's repairs.
            let missing_count = u32::try_from(inventory.missing_keys.len()).unwrap_or(u32::MAX);
            let interval = (4 * inventory.pull_duration).max(missing_count * PULL_INTERVAL_PER_KEY);
            pull_interval = pull_interval.max(interval.min(MAX_PULL_INTERVAL));
        }
        let has_new_claim = inventory.get_usable_claims() != inventory.get_latest_claims();
        let digests = (inventory.total_digest, digest);
        if digests.0 == digest {
            if !inventory.missing_keys.is_empty() {
                inventory.missing_keys = Arc::default();
            }
            inventory.record_comparison(inventory.get_latest_claims());
            inventory.pulled_digests = None;
        } else if inventory.pull.is_none()
            && (inventory.pulled_digests != Some(digests) || has_new_claim)
            && context.time.monotonic - inventory.pulled_at > pull_interval
        {
            inventory.pulled_digests = Some(digests);
            self.start_pull(context, peer);
        }
    }

    /// R6: the holders that a node has heard must not have lost their disks one after another.
    ///
    /// At most one other holder of a key is unrecovered at any instant. So provisional pages count
    /// only together with those of processes that were all running before the first was requested,
    /// and each new process of a peer voids them.
    pub(crate) fn record_peer_boot(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        boot_id: BootId,
    ) {
        let inventory = self.inventories.entry(peer).or_default();
        inventory.is_compared &= inventory.boot_id == Some(boot_id);
        if inventory.boot_id.replace(boot_id) == Some(boot_id) || self.update_has_recovered(context)
        {
            return;
        }
        self.last_boot_round = self.round_count;
        self.invalidate_inventories(context, |inventory| {
            std::mem::take(&mut inventory.is_provisional)
        });
    }

    /// R6, T6: a listing in an unknown layout opened no task, and the layout may be known by now.
    /// An omission can also make a version unreadable whose task was already open.
    pub(crate) fn invalidate_unreadable_inventories(
        &mut self,
        context: &mut Context,
        have_omissions_changed: bool,
    ) {
        // The operators can still adopt a layout that they have lifted.
        let is_adopted = |layout: &_| context.cluster.get_layout(*layout).is_some();
        let adopted_count = self.ignored_layouts.extract_if(.., is_adopted).count();
        let are_all_void = have_omissions_changed || adopted_count > 0;
        self.invalidate_inventories(context, |inventory| {
            std::mem::take(&mut inventory.has_unknown_layout) || are_all_void
        });
    }

    /// Counts the peers whose inventories `is_invalid` selects as unsynchronized, and pulls them again.
    fn invalidate_inventories(
        &mut self,
        context: &mut Context,
        is_invalid: impl Fn(&mut PeerInventory) -> bool,
    ) {
        let mut voided = Vec::new();
        for (peer, inventory) in &mut self.inventories {
            if is_invalid(inventory) {
                (inventory.is_synced, inventory.heard_until, inventory.pull) = (false, None, None);
                inventory.compared_claims = PeerClaims::default();
                voided.push(*peer);
            }
        }
        for peer in voided {
            context.start_timer(REPEATED_PULL_DELAY, RecoveryTimer::RepeatPull(peer));
        }
    }

    /// Returns whether this node has heard 3 holders of every key and recovered it, since it started.
    pub(super) fn update_has_recovered(&mut self, context: &mut Context) -> bool {
        if !self.tracker.has_heard_quorum()
            && self.is_recovery_complete(context)
            && self.list_unsynchronized_peers(context).nth(1).is_none()
        {
            self.tracker.apply_event(RecoveryEvent::QuorumHeard);
        }
        self.tracker.has_heard_quorum()
    }

    /// R6, S7: returns whether the inventories of 3 other holders have covered `key_id`, in every
    /// layout in which this node could hold a current version of it.
    pub(crate) fn has_heard_holders(&self, context: &Context, key_id: &KeyId) -> bool {
        self.has_quorum_in_own_layouts(context, key_id, |peer| self.has_covered(peer, key_id))
    }

    /// Like [`Self::has_heard_holders`], but an unresponsive cell peer counts as heard.
    pub(crate) fn has_heard_responsive_holders(&self, context: &Context, key_id: &KeyId) -> bool {
        self.has_quorum_in_own_layouts(context, key_id, |peer| {
            self.has_covered(peer, key_id) || !context.is_responsive(peer)
        })
    }

    /// Returns the possible holders of any of this node's keys whose pull has not reached `key_id`.
    pub(super) fn list_unsynchronized_holders(
        &self,
        context: &Context,
        key_id: &KeyId,
    ) -> Vec<NodeId> {
        let cell_peers = context.links.get_cell_peers();
        let others = self.list_other_holders().filter(|holder| !cell_peers.contains(holder));
        cell_peers
            .iter()
            .copied()
            .chain(others)
            .filter(|peer| !self.has_covered(*peer, key_id))
            .collect()
    }

    pub(super) fn has_covered(&self, peer: NodeId, key_id: &KeyId) -> bool {
        self.inventories.get(&peer).is_some_and(|inventory| {
            (inventory.is_synced || inventory.heard_until > Some(*key_id))
                && !inventory.has_unknown_layout
        })
    }

    pub(super) fn has_quorum_in_own_layouts(
        &self,
        context: &Context,
        key_id: &KeyId,
        has_answered: impl Fn(NodeId) -> bool,
    ) -> bool {
        let entry = context.keys.get_entries().get(key_id);
        let floor = entry.and_then(PackedEntry::get_floor).map(|version| version.layout);
        // The layout of a stored version can be omitted, or retired before its successor is known.
        let versions = entry.into_iter().flat_map(PackedEntry::list_versions);
        let held = versions
            .filter(|held| {
                held.stage != Stage::Prepared
                    || context.cluster.get_layout(held.id.layout).is_none()
            })
            .map(|held| held.record.holders);
        let layouts = context
            .cluster
            .get_active_layouts()
            .filter(|placement| Some(placement.get_id()) >= floor);
        let has_quorum = |holders: Holders| {
            holders
                .into_iter()
                .filter(|holder| *holder != context.id && has_answered(*holder))
                .count()
                >= THRESHOLD
        };
        layouts
            .map(|placement| placement.select_holders(key_id.get_seed()))
            .filter(|holders| holders.contains(&context.id))
            .chain(held)
            .all(has_quorum)
    }
}
