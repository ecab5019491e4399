//! Listings: the unverified claims of peers' inventories about one key (R8).

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::Reconciler;
use super::VersionList;
use super::queue::{Lane, Source};
use super::task::{Phase, Task};
use crate::api::KeyState;
use crate::cluster::Holders;
use crate::key::{Stage, VersionId, find_index};
use crate::repair::RepairOrder;
use crate::{Context, KeyId, NodeId};

/// How long a listed key waits for 3 equal listings before its holders are asked directly.
const LISTING_WAIT: Duration = Duration::from_millis(150);
/// P6: the limit of that wait while listings are outstanding, which a holder can prolong.
pub(super) const MAX_LISTING_WAIT: Duration = Duration::from_secs(3);
/// A listing without a certificate is refuted when this many other holders lack its version.
const REFUTING_HOLDER_COUNT: usize = 2;
/// After this many refuted listings, all listings of that incarnation count as refuted.
const MAX_REFUTED_LISTINGS: usize = 8;

/// What one peer's inventory shows of a key. Its size does not depend on the peer's input (S6).
pub(super) struct InventoryClaim {
    peer: NodeId,
    highest_version: VersionId,
    /// Whether `highest_version` is settled and no other version is listed.
    is_sole_and_settled: bool,
    /// Whether the listing showed something that this node lacked.
    is_ahead: bool,
    is_refuted: bool,
}

impl InventoryClaim {
    /// Returns the listing of a `peer` that has only `version`.
    pub(super) fn from_settled_version(peer: NodeId, version: VersionId, is_ahead: bool) -> Self {
        Self {
            peer,
            highest_version: version,
            is_sole_and_settled: true,
            is_ahead,
            is_refuted: false,
        }
    }

    fn get_sole_version(&self) -> Option<VersionId> {
        self.is_sole_and_settled.then_some(self.highest_version)
    }
}

impl Task {
    /// Returns whether a certificate or an unrefuted listing has shown a version above `floor`.
    pub(super) fn knows_version_above(&self, floor: VersionId) -> bool {
        let listed = self.listings.iter().filter(|claim| !claim.is_refuted);
        listed.map(|claim| &claim.highest_version).chain(self.records.keys()).any(|id| *id > floor)
    }

    /// Returns whether an unrefuted listing has a version above `floor` whose certificate is unknown.
    pub(super) fn has_unverified_listing(&self, floor: Option<VersionId>) -> bool {
        let listed = self.listings.iter().filter(|claim| !claim.is_refuted);
        (listed.map(|claim| claim.highest_version))
            .any(|version| Some(version) > floor && !self.records.contains_key(&version))
    }

    /// Returns the version that at least 3 holders listed as their only one, if none disagrees.
    fn find_unanimous_version(&self) -> Option<VersionId> {
        let version = self.listings.first()?.get_sole_version();
        let is_unanimous =
            self.listings.iter().all(|listing| listing.get_sole_version() == version);
        version
            .filter(|_| is_unanimous && self.round_count == 0 && self.listings.len() >= THRESHOLD)
    }

    /// Returns whether a listing that is not refuted claims that this node lacks a version.
    pub(super) fn has_listed_gap(&self) -> bool {
        self.listings.iter().any(|listing| listing.is_ahead && !listing.is_refuted)
    }

    /// Returns whether only refuted listings, of at most 2 peers, claim that this node lacks a version.
    ///
    /// K4: a row is independent of the listings.
    pub(super) fn is_refuted(&self) -> bool {
        let mut claims = self.listings.iter().filter(|listing| listing.is_ahead);
        !self.has_verified_gap
            && self.row.is_none()
            && (1..THRESHOLD).contains(&claims.clone().count())
            && claims.all(|listing| listing.is_refuted)
    }
}

impl Reconciler {
    /// Handles the claim of `peer` that it holds `versions` of `key_id` together with this node.
    pub(super) fn handle_listing(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        key_id: KeyId,
        mut versions: VersionList,
        is_first_pull: bool,
    ) {
        let layouts = versions.iter().map(|(version, _)| version.layout);
        for layout in
            layouts.filter(|id| is_first_pull && context.cluster.get_layout(*id).is_none())
        {
            // T6: peers keep the versions of a lifted layout for good, so no recovery waits for it.
            if context.cluster.is_layout_lifted(layout) {
                self.ignored_layouts.insert(layout);
            } else {
                self.inventories.entry(peer).or_default().has_unknown_layout = true;
            }
        }
        // L3: a version exists only where the placement puts both nodes.
        versions.retain(|(version, _)| {
            self.select_version_holders(context, &key_id, *version)
                .is_some_and(|holders| holders.contains(&peer) && holders.contains(&context.id))
        });
        let Some(&(highest_version, _)) = versions.iter().max() else { return };
        if self.record_suspended_listing(context, peer, key_id, &versions) {
            return;
        }
        // R7: a pending write can fail, and a key without a task counts as recovered.
        let entry = context.keys.get_entry(&key_id);
        let floor = entry.and_then(|entry| entry.get_floor());
        // Later pulls often see a round in progress. If it stalls, the watch of unsettled keys acts.
        let is_ahead = versions.iter().any(|(version, stage)| {
            let held = entry.and_then(|entry| entry.find_version(&version.digest));
            Some(*version) > floor
                && held.is_none_or(|held| is_first_pull && held.get_stage() < *stage)
        });
        if is_ahead && self.open_task(context, key_id, Source::CellPeer(peer)) {
            self.listed.push_back((context.get_now(), key_id));
            self.schedule_task_slice(context);
        }
        let is_settled = versions.iter().any(|(_, stage)| *stage == Stage::Settled);
        let mut listing = InventoryClaim {
            peer,
            highest_version,
            is_sole_and_settled: is_settled && versions.len() == 1,
            is_ahead,
            is_refuted: self.count_refuted_listings(context, peer) >= MAX_REFUTED_LISTINGS,
        };

        let Some(task) = self.tasks.get_mut(&key_id) else { return };
        let is_known = match task.views.get(&peer) {
            Some(view) => versions.iter().all(|version| view.versions.contains(version)),
            None => match task.phase {
                Phase::RepairingListed(version) | Phase::Writing(Some(version)) => {
                    listing.get_sole_version() == Some(version)
                }
                _ => false,
            },
        };
        listing.is_refuted |=
            task.listings.iter().any(|other| other.peer == peer && other.is_refuted);
        // P6: a peer that repeats a false listing must not void the result of every round.
        let needs_round = is_ahead && !is_known && !listing.is_refuted;
        let is_pending = needs_round && matches!(task.phase, Phase::Listed);
        task.listings.retain(|other| other.peer != peer);
        task.listings.reserve_exact(1);
        task.listings.push(listing);
        let listing_count = task.listings.len();
        task.has_shown_versions &= !needs_round;
        task.is_outdated |= needs_round && task.phase.is_active();
        let is_ready = match &task.phase {
            Phase::Listed => task.find_unanimous_version().is_some(),
            phase => needs_round && phase.is_waiting(),
        };
        self.update_task(key_id, |task| {
            task.is_settled |= is_settled;
            if is_pending {
                task.state = KeyState::Pending;
            }
        });
        if listing_count >= THRESHOLD {
            self.confirm_task(key_id);
        }
        if is_ready {
            self.enqueue_task(context, key_id, Lane::Repair);
        }
    }

    pub(super) fn select_version_holders(
        &self,
        context: &Context,
        key_id: &KeyId,
        version: VersionId,
    ) -> Option<Holders> {
        Some(context.cluster.get_layout(version.layout)?.select_holders(key_id.get_seed()))
    }

    /// Queues the listed keys for which no further listing can be expected.
    pub(super) fn promote_listed_tasks(&mut self, context: &mut Context) {
        let now = context.get_now();
        for _ in 0..context.limits.promoted_tasks_per_slice {
            let Some(&(listed_at, key_id)) = self.listed.front() else { return };
            let is_listed =
                self.tasks.get(&key_id).is_some_and(|task| matches!(task.phase, Phase::Listed));
            if is_listed && now - listed_at < LISTING_WAIT {
                return;
            }
            self.listed.pop_front();
            if is_listed && self.is_awaiting_listings(context, &key_id) {
                self.listed.push_back((now, key_id));
            } else if is_listed {
                self.enqueue_task(context, key_id, Lane::Repair);
            }
        }
    }

    /// A query costs up to 20 signature checks, and cannot recover a key before 3 holders respond.
    fn is_awaiting_listings(&self, context: &Context, key_id: &KeyId) -> bool {
        let task = self.tasks.get(key_id);
        let is_expected = |holder: NodeId| self.is_listing_expected(context, holder, key_id);
        task.is_some_and(|task| context.get_now() - task.opened_at < MAX_LISTING_WAIT)
            && (!self.has_heard_holders(context, key_id)
                || self.list_possible_holders(context, key_id).into_iter().any(is_expected))
    }

    /// The normal case needs no query: 3 holders list the same settled version and nothing else.
    pub(super) fn plan_listed_repair(
        &self,
        context: &Context,
        key_id: &KeyId,
    ) -> Option<RepairOrder> {
        let task = self.tasks.get(key_id)?;
        let version = task.find_unanimous_version()?;
        let entry = context.keys.get_latest(key_id);
        if entry.is_some_and(|entry| {
            entry.get_floor() >= Some(version)
                || entry.versions.iter().any(|held| held.id >= version)
        }) {
            return None;
        }
        let holders = self.select_version_holders(context, key_id, version)?;
        let candidates: BTreeSet<_> = task.listings.iter().map(|listing| listing.peer).collect();
        Some(RepairOrder {
            version,
            holders,
            index: find_index(&holders, context.id)?,
            candidates,
            certified: None,
        })
    }

    /// R8: marks the listings that the query has refuted, so that they delay no recovery.
    ///
    /// The task stays open, because the key's own state still needs 3 answers (R6).
    pub(super) fn refute_listings(&mut self, context: &mut Context, key_id: KeyId) {
        let Some(task) = self.tasks.get(&key_id) else { return };
        let find_answer = |holder: &NodeId| task.views.get(holder).filter(|view| view.is_fresh);
        let is_disproved =
            |&InventoryClaim { peer, highest_version: version, .. }: &InventoryClaim| {
                // Replacements that have lost the same key must not outvote its silent survivor.
                let counts_any_answer =
                    find_answer(&peer).is_some() || self.knows_all_keys(context);
                let lacks_version = |holder: &NodeId| {
                    let inventory = self.inventories.get(holder);
                    find_answer(holder).is_some_and(|view| {
                        view.get_stage(version).is_none()
                            && (counts_any_answer
                                || !view.versions.is_empty()
                                || inventory
                                    .is_some_and(|inventory| inventory.has_complete_inventory))
                    })
                };
                task.records.keys().all(|known| *known < version)
                    && self.select_version_holders(context, &key_id, version).is_some_and(
                        |holders| {
                            holders.into_iter().filter(lacks_version).count()
                                >= REFUTING_HOLDER_COUNT
                        },
                    )
            };
        let peers: Vec<_> = (task.listings.iter())
            .filter(|listing| !listing.is_refuted && is_disproved(listing))
            .map(|listing| listing.peer)
            .collect();
        for peer in peers {
            self.mark_listing_refuted(key_id, peer);
            let Some((_, incarnation)) = context.cluster.get_current_incarnation(peer) else {
                continue;
            };
            *self.refuted_listing_counts.entry(incarnation).or_default() += 1;
            if self.count_refuted_listings(context, peer) == MAX_REFUTED_LISTINGS {
                for key_id in self.tasks.keys().copied().collect::<Vec<_>>() {
                    self.mark_listing_refuted(key_id, peer);
                }
            }
        }
    }

    fn mark_listing_refuted(&mut self, key_id: KeyId, peer: NodeId) {
        self.update_task(key_id, |task| {
            task.listings.iter_mut().for_each(|listing| listing.is_refuted |= listing.peer == peer)
        });
    }

    fn count_refuted_listings(&self, context: &Context, peer: NodeId) -> usize {
        let Some((_, incarnation)) = context.cluster.get_current_incarnation(peer) else {
            return 0;
        };
        self.refuted_listing_counts.get(&incarnation).copied().unwrap_or_default()
    }
}
