//! The reconciler: whatever a node should hold and does not, it repairs.
//!
//! One mechanism serves a blank disk, an old backup, a corrupt record and a missed message. Peers
//! compare [`inventory`] digests and [`pull`] the keys where they differ. A [`listing`] opens a
//! [`task`], which waits in the [`queue`]. Each [`round`] learns the holders' [`view`]s and
//! [`decide`]s what to repair (R6). A blank node first repairs whole [`ranges`] of keys. A key that
//! only waits for a silent holder is in [`suspension`].

mod abandon;
mod completeness;
mod damage;
mod decide;
mod erasure;
mod follow_up;
mod input;
mod intermediate_layouts;
mod invariant;
mod inventory;
mod key_lists;
mod known_keys;
mod listing;
mod open_restores;
mod page;
mod parts;
mod pull;
mod queue;
mod ranges;
mod release;
mod retired;
mod rollback;
mod round;
mod rows;
mod settled_shares;
mod suspension;
mod task;
mod tracker;
mod traffic;
mod unresolved;
mod view;
mod wait;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

pub use completeness::{InventoryMarker, StoreHistory};
pub(crate) use input::{RecoveryResult, RecoveryTimer, RecoveryWrite};
pub(crate) use key_lists::KeySet;
pub use page::{InventoryPage, InventoryRequest};
pub use parts::{EqualParts, PartDigests};
pub use release::Absence;
pub(crate) use release::Release;
pub use view::KeyView;

use self::tracker::{RecoveryEvent, RecoveryTracker};
use crate::api::KeyState;
use crate::cluster::{LayoutId, Record};
use crate::encoding::hash_value;
use crate::key::{CertifiedRecord, Stage, VersionId};
use crate::repair::Repairs;
use crate::{Context, IncarnationDigest, Instant, KeyId, NodeId, Priority};

/// A request counts as lost after this long without progress (R11).
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_millis(800);

/// Versions with their stages on one node.
pub type VersionList = Vec<(VersionId, Stage)>;

/// A message of the reconciler.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReconcileMessage {
    /// Sent to each cell peer periodically.
    Summary {
        /// The digest of the committed versions that the sender holds together with the receiver.
        digest: u128,
        /// Whether the sender may lack keys because it is blank or recovering (R8).
        may_lack_keys: bool,
        /// Whether the sender has completed a recovery since it started, and lacks no listed creation (R8).
        has_completed: bool,
        /// A hash of the sender's active layouts (R8).
        layout_tag: [u8; 8],
        /// Whether the sender has a share of each of its keys of which any node has one (R8).
        has_complete_inventory: bool,
    },
    /// Asks for the keys in the buckets whose digests differ.
    Pull(InventoryRequest),
    /// Answers `Pull`.
    Page(InventoryPage),
    /// Asks a holder for its versions of one key.
    Query {
        /// The key.
        key_id: KeyId,
        /// Identifies the query.
        round: u64,
        /// The versions whose certificates the sender has verified.
        known: VersionList,
    },
    /// Answers `Query`.
    View(KeyView),
    /// Suggests that the receiver compare this key with its holders.
    Changed(KeyId),
}

impl ReconcileMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        // A summary shares its write with the heartbeat.
        if matches!(self, Self::Summary { .. }) { Priority::Signing } else { Priority::Background }
    }
}

#[derive(Default)]
pub(crate) struct Reconciler {
    inventories: BTreeMap<NodeId, inventory::PeerInventory>,
    tasks: BTreeMap<KeyId, Box<task::Task>>,
    /// No key is both here and in `tasks`. Outside this module, a suspended key has a task.
    suspensions: suspension::Suspensions,
    /// I4: the lookups for the keys whose dealings this node has refused as unattested.
    dealing_lookups: BTreeMap<KeyId, retired::RowLookup>,
    /// The number of tasks and suspended keys by state, and by whether the key can delay a recovery.
    task_counts: BTreeMap<(KeyState, bool), usize>,
    /// R9: the tasks that a returning holder can resume. A scan of all lost keys stalls the event loop.
    resumable_keys: BTreeSet<KeyId>,
    /// R9: the tasks that are `pending` or `blocked`, for the same reason.
    undecided_keys: BTreeSet<KeyId>,
    /// Tasks that wait for more listings, oldest first.
    listed: VecDeque<(Instant, KeyId)>,
    queue: queue::TaskQueue,
    range_pass: Option<ranges::RangePass>,
    /// The keys that the pass has stored, and that are not yet `recovered`. Each list is sorted.
    unreported_ranges: VecDeque<Vec<KeyId>>,
    range_review: ranges::RangeReview,
    pub(crate) repairs: Repairs,
    pub(crate) traffic: traffic::Traffic,
    refuted_listing_counts: BTreeMap<IncarnationDigest, usize>,
    /// The lifted layouts in which peers have listed versions.
    ignored_layouts: BTreeSet<LayoutId>,
    round_count: u64,
    /// D1: for the keys with a damaged record, the settled version that permits its erasure (V1),
    /// and when a round has shown that.
    damaged_key_quorums: BTreeMap<KeyId, Option<(VersionId, Instant)>>,
    /// D1: whether the store retains damage, or has not been examined yet.
    pub(crate) may_have_damage: bool,
    /// The keys with a version that has not settled.
    unsettled: BTreeMap<KeyId, follow_up::UnsettledKey>,
    /// V3: the creations that this process has prepared, and then dropped without a commit.
    dropped_creations: BTreeSet<KeyId>,
    /// The last unsettled key that a tick took up. The next tick continues after it.
    last_stalled_key: Option<KeyId>,
    tracker: RecoveryTracker,
    /// The latest marker that the driver has loaded or was asked to store.
    inventory_marker: Option<InventoryMarker>,
    /// The active layouts when the recovery completed, or at the latest change of the cluster state.
    completed_layouts: BTreeSet<LayoutId>,
    /// The value of `round_count` when a new process of a peer last connected.
    last_boot_round: u64,
    pub(crate) max_repair_rate: Option<u32>,
    /// The keys that were repaired and reported `recovered`, in that order.
    pub(crate) repaired_keys: key_lists::KeyLog,
    /// R8: whether a repaired version had settled, which shows that this node had once committed it.
    /// A correct store can lack any other version, because a prepared share times out.
    has_repaired_settled_share: bool,
    pub(crate) last_repair_at: Option<Instant>,
}

impl Reconciler {
    pub(crate) fn new(max_repair_rate: Option<u32>) -> Self {
        Self { max_repair_rate, ..Self::default() }
    }

    /// R6: a node that starts from an old backup may hold keys in layouts that it learns of later.
    pub(crate) fn reopen_recovery(&mut self, context: &Context, has_new_cell_peer: bool) {
        if has_new_cell_peer {
            self.tracker.apply_event(RecoveryEvent::CellPeerAdded);
        }
        let layouts = list_active_layouts(context);
        let new_layouts = &layouts - &self.completed_layouts;
        self.completed_layouts = layouts;
        // R8: a layout from after the start has no key that the backup lacks.
        if !new_layouts.is_empty() && has_earlier_layout(context, &new_layouts) {
            self.tracker.apply_event(RecoveryEvent::EarlierLayoutAdded);
            self.inventories.values_mut().for_each(inventory::PeerInventory::invalidate_completion);
        }
    }

    /// Notes that the node started with stored keys.
    pub(crate) fn clear_blank(&mut self) {
        self.tracker.apply_event(RecoveryEvent::EntryLoaded);
    }

    /// Returns the number of tasks by state, and by whether the key can delay a recovery.
    pub(crate) fn get_task_counts(&self) -> impl Iterator<Item = (KeyState, bool, usize)> {
        self.task_counts
            .iter()
            .filter(|(_, count)| **count > 0)
            .map(|(&(state, can_delay), &count)| (state, can_delay, count))
    }

    /// Counts the keys without a task that are not yet `recovered`. During a pass, this is an estimate.
    pub(crate) fn count_pending_range_keys(&self, context: &Context) -> usize {
        let known_count =
            context.keys.count_held() + self.tasks.len() + self.suspensions.count_keys();
        let missing_count =
            self.estimate_key_count(context).unwrap_or(0).saturating_sub(known_count);
        missing_count + self.unreported_ranges.iter().map(Vec::len).sum::<usize>()
    }

    /// Returns the keys with a task, from `start`.
    pub(crate) fn list_task_keys(&self, start: KeyId) -> impl Iterator<Item = KeyId> {
        self.list_keys_with_tasks(Bound::Included(start))
    }

    pub(crate) fn list_unsettled_keys(&self) -> impl Iterator<Item = &KeyId> {
        self.unsettled.keys()
    }

    /// Returns the versions of `key_id` whose certificates its task has verified.
    pub(crate) fn list_task_records(
        &self,
        key_id: &KeyId,
    ) -> impl Iterator<Item = &CertifiedRecord> {
        self.tasks.get(key_id).into_iter().flat_map(|task| task.records.values())
    }

    pub(crate) fn has_task(&self, key_id: &KeyId) -> bool {
        self.tasks.contains_key(key_id) || self.suspensions.find_key(key_id).is_some()
    }

    /// Returns whether `key_id` has a task, or is absent while a pass over the ranges runs.
    pub(crate) fn may_repair_key(&self, context: &Context, key_id: &KeyId) -> bool {
        self.has_task(key_id)
            || (self.range_pass.is_some() && context.keys.get_latest(key_id).is_none())
    }

    fn has_unrecovered_keys(&self) -> bool {
        !self.unreported_ranges.is_empty()
            || self.get_task_counts().any(|(state, can_delay, _)| {
                can_delay && matches!(state, KeyState::Pending | KeyState::Blocked(_))
            })
    }
}

impl Reconciler {
    pub(crate) fn handle_reconcile_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: ReconcileMessage,
    ) {
        match message {
            ReconcileMessage::Summary {
                digest,
                may_lack_keys,
                has_completed,
                layout_tag,
                has_complete_inventory,
            } => {
                let inventory = self.inventories.entry(sender).or_default();
                inventory.update_completion(context, has_completed, layout_tag);
                inventory.has_complete_inventory = has_complete_inventory;
                self.handle_summary(context, sender, digest, may_lack_keys)
            }
            ReconcileMessage::Pull(request) => self.answer_pull(context, sender, request),
            ReconcileMessage::Page(page) => self.handle_page(context, sender, page),
            ReconcileMessage::Query { key_id, round, known } => {
                self.answer_query(context, sender, key_id, round, &known)
            }
            ReconcileMessage::View(view) => self.handle_view(context, sender, view),
            ReconcileMessage::Changed(key_id) => {
                self.check_key_for(context, sender, key_id);
                self.add_former_holder(context, sender, key_id);
            }
        }
    }

    /// R8: no settled key is pending or blocked, and no key could be undiscovered.
    pub(crate) fn is_recovery_complete(&self, context: &Context) -> bool {
        if context.state != crate::api::NodeState::Serving || self.has_unrecovered_keys() {
            return false;
        }
        // One silent peer can hide no key that has 3 shares. Waiting for it would keep blank nodes
        // waiting for each other.
        if self.list_unsynchronized_peers(context).nth(1).is_none() {
            return true;
        }
        let list_unheard_or = |is_included: fn(&inventory::PeerInventory) -> bool| {
            let peers = context.links.get_cell_peers().iter().copied().filter(|peer| {
                (self.inventories.get(peer))
                    .is_none_or(|inventory| !inventory.is_synced() || is_included(inventory))
            });
            peers.collect::<BTreeSet<_>>()
        };
        let silent_peers = list_unheard_or(|_| false);
        let mut responsive_peers = silent_peers.clone();
        responsive_peers.retain(|peer| context.is_responsive(*peer));
        let silent_or_blank_peers = list_unheard_or(|peer| !peer.get_usable_claims().has_all_keys);
        let silent_or_starting_peers =
            list_unheard_or(|peer| !peer.get_usable_claims().has_completed);
        !context.cluster.get_active_layouts().any(|placement| {
            // Any starting peer can run from an old backup, so it rules out no key with 3 shares.
            // A key with fewer shares counts only if the peers show signs of a loss. Otherwise no
            // node could complete after a restart of all nodes but 2.
            placement.can_place_together(context.id, &silent_or_blank_peers)
                // No claim of another peer replaces inventories that are on their way. P6: one of 3
                // possible holders is honest, so this wait ends.
                || placement.count_joint_holders(context.id, &responsive_peers) > THRESHOLD
                || (placement.count_joint_holders(context.id, &silent_peers) > THRESHOLD
                    && placement.can_place_together(context.id, &silent_or_starting_peers))
        })
    }

    /// L4: returns whether the recovery waits only for silent peers that the newest layout lacks.
    pub(crate) fn awaits_only_drained_peers(&self, context: &Context) -> bool {
        context.state == crate::api::NodeState::Serving
            && !self.has_unrecovered_keys()
            && self
                .list_unsynchronized_peers(context)
                .all(|peer| !context.is_responsive(peer) && follow_up::is_drained(context, peer))
    }

    /// Returns whether this node has completed a recovery since it started.
    fn update_has_completed(&mut self, context: &Context) -> bool {
        if !self.tracker.has_completed()
            && self.is_recovery_complete(context)
            && !self.lacks_listed_creation(context)
        {
            self.tracker.apply_event(RecoveryEvent::RecoveryCompleted);
            self.completed_layouts = list_active_layouts(context);
        }
        self.tracker.has_completed()
    }

    /// R8: returns the claim of completion for a summary or a page. It vouches for this node's
    /// inventory, so it is withdrawn while that lacks a listed creation.
    fn claim_completion(&mut self, context: &Context) -> bool {
        self.update_has_completed(context) && !self.lacks_listed_creation(context)
    }

    /// Returns the cell peers whose inventory has not arrived since this node started.
    pub(crate) fn list_unsynchronized_peers(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = NodeId> {
        let is_heard = |peer: &NodeId| {
            self.inventories.get(peer).is_some_and(inventory::PeerInventory::is_synced)
        };
        context.links.get_cell_peers().iter().copied().filter(move |peer| !is_heard(peer))
    }

    /// Returns this node's state for `key_id` (R6).
    pub(crate) fn get_key_state(&self, context: &Context, key_id: &KeyId) -> KeyState {
        if let Some(key) = self.suspensions.find_key(key_id) {
            return key.get_state();
        }
        let entry = context.keys.get_entries().get(key_id);
        match self.tasks.get(key_id) {
            Some(task) => task.state,
            // A forwarding record is no exception: a later layout can have moved the key back.
            None if !self.has_heard_holders(context, key_id) => {
                match self.is_recovery_complete(context) {
                    true => KeyState::Uncompared,
                    false => KeyState::Pending,
                }
            }
            None if entry.is_some_and(|entry| entry.list_versions().next().is_none()) => {
                KeyState::Moved
            }
            None => KeyState::Recovered,
        }
    }

    /// L4: an abandoned creation can still settle until its holders know a newer layout, so only
    /// answers in the present cluster state exempt it from a move.
    pub(crate) fn is_abandoned_in_present_state(&self, context: &Context, key_id: &KeyId) -> bool {
        self.tasks.get(key_id).is_some_and(|task| {
            task.state == KeyState::Abandoned
                && task.concluded_state_tag == context.gossip.get_tag()
        })
    }
}

fn list_active_layouts(context: &Context) -> BTreeSet<LayoutId> {
    context.cluster.get_active_layouts().map(|placement| placement.get_id()).collect()
}

/// R8: returns a hash of the active layouts, to which a claim of completion refers.
fn compute_layout_tag(context: &Context) -> [u8; 8] {
    hash_value("keymend/5/active-layouts", &list_active_layouts(context))
}

/// Returns whether one of `layout_ids` was submitted before this process started, or is adopted.
pub(crate) fn has_earlier_layout(context: &Context, layout_ids: &BTreeSet<LayoutId>) -> bool {
    let started_at_ms = compute_start_time_ms(context);
    let is_selected = |record: &Record| {
        let mut placements = layout_ids.iter().filter_map(|id| context.cluster.get_layout(*id));
        matches!(record, Record::Layout(layout) if placements.any(|other| other.get_layout() == layout))
    };
    context.cluster.get_changes().values().any(|change| {
        change.parse_body().is_ok_and(|body| {
            let records = body.get_records();
            records.iter().any(is_selected)
                && (change
                    .submission
                    .is_none_or(|submission| submission.submitted_at_ms < started_at_ms)
                    || records.iter().any(|record| matches!(record, Record::Adopt(_))))
        })
    })
}

/// Returns the Unix time at which this process started.
pub(crate) fn compute_start_time_ms(context: &Context) -> u64 {
    let uptime = context.get_now() - context.started_at;
    context.time.unix_ms.saturating_sub(uptime.as_millis() as u64)
}
