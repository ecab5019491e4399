//! R8: whether this node knows all of its keys. This derives the events of the [`super::tracker`].

use super::{Reconciler, RecoveryEvent};
use crate::api::KeyState;
use crate::{Action, Context, KeyId, NodeId};

/// A fact that a driver stores for later processes. Each replaces the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InventoryMarker {
    /// The share file was lost or outdated. [`StoreHistory::has_lost_store`] holds from now on.
    Lost,
    /// The node has learned and repaired all its keys, since that loss or its replacement.
    Complete,
}

/// What the data directory shows about earlier processes of this incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreHistory {
    /// Whether the share file is not whole, or [`InventoryMarker::Lost`] was ever stored.
    pub has_lost_store: bool,
    /// The latest stored marker.
    pub marker: Option<InventoryMarker>,
}

/// What the status and the operators' guards say about the store.
#[derive(Clone, Copy)]
pub(crate) struct StoreReport {
    pub(crate) has_complete_inventory: bool,
    pub(crate) has_lost_store: bool,
}

impl Reconciler {
    pub(crate) fn load_store_history(&mut self, history: StoreHistory) {
        self.inventory_marker = history.marker;
        if history.has_lost_store {
            self.tracker.apply_event(RecoveryEvent::StoreLost);
        }
        if history.marker == Some(InventoryMarker::Complete) {
            self.tracker.apply_event(RecoveryEvent::InventoryLearned);
        }
    }

    /// While an outdated store may lack keys, it counts like a lost one.
    pub(crate) fn report_store(&self, context: &Context) -> StoreReport {
        let is_outdated = self.has_outdated_store(context);
        StoreReport {
            has_complete_inventory: self.tracker.is_rebuilt() && !is_outdated,
            has_lost_store: self.tracker.has_lost_store() || is_outdated,
        }
    }

    /// S7: returns whether a missing share shows a restore, because this is no unfinished replacement.
    pub(crate) fn has_had_all_shares(&self, context: &Context) -> bool {
        self.tracker.has_learned_all_keys(is_first_incarnation(context))
            || self.tracker.has_lost_store()
    }

    pub(super) fn update_completeness(&mut self, context: &mut Context) {
        let has_inherited = self.has_inherited_inventory(context);
        if has_inherited && !self.has_original_store(context) {
            self.tracker.apply_event(RecoveryEvent::InventoryLearned);
        }
        if has_inherited || self.list_unsynchronized_peers(context).next().is_none() {
            self.tracker.apply_event(RecoveryEvent::InventoryVerified);
        }
        let marker = self.select_marker(context);
        if let Some(marker) = marker.filter(|marker| Some(*marker) != self.inventory_marker) {
            self.inventory_marker = Some(marker);
            if marker == InventoryMarker::Complete {
                self.tracker.apply_event(RecoveryEvent::InventoryLearned);
            }
            context.actions.push_back(Action::PersistInventoryMarker(marker));
        }
    }

    /// Returns `Complete` once a replacement has repaired every key that any cell peer lists for it, and
    /// no silent peer can have another. Until then, returns `Lost` for an outdated store, of which
    /// the next process may find no sign.
    fn select_marker(&self, context: &Context) -> Option<InventoryMarker> {
        let StoreReport { has_complete_inventory, has_lost_store } = self.report_store(context);
        let is_original = is_first_incarnation(context) && !has_lost_store;
        let has_all_keys = self.has_all_known_shares(context)
            && (is_original
                || has_complete_inventory
                || self.list_unsynchronized_peers(context).next().is_none());
        match has_all_keys {
            true => (!is_original || self.inventory_marker.is_some())
                .then_some(InventoryMarker::Complete),
            false => (has_lost_store && !has_complete_inventory && self.has_lacked_settled_share())
                .then_some(InventoryMarker::Lost),
        }
    }

    /// Nothing of an unrecoverable key is stored or listed, so a peer or a later process can overlook it.
    fn has_all_known_shares(&self, context: &Context) -> bool {
        self.is_recovery_complete(context)
            && self.get_task_counts().all(|(state, ..)| state != KeyState::Unrecoverable)
    }

    pub(super) fn can_claim_complete_inventory(&self, context: &Context) -> bool {
        self.knows_all_keys(context) && self.has_all_known_shares(context)
    }

    /// R8: returns whether this node may have lost a key whose last shares are on unsynchronized peers.
    pub(crate) fn may_have_undiscovered_keys(&self, context: &Context) -> bool {
        !self.knows_all_keys(context) && self.list_unsynchronized_peers(context).next().is_some()
    }

    /// R8: returns whether this node may overlook keys only because its store has lacked a share.
    fn has_outdated_store(&self, context: &Context) -> bool {
        (self.tracker.has_lost_share() || self.has_repaired_settled_share)
            && self.tracker.has_learned_all_keys(is_first_incarnation(context))
            && self.may_have_undiscovered_keys(context)
    }

    /// Returns whether this process has repaired a settled share, or lacks one that it cannot repair.
    fn has_lacked_settled_share(&self) -> bool {
        self.has_repaired_settled_share
            || self.get_task_counts().any(|(state, ..)| state == KeyState::Unrecoverable)
    }

    pub(super) fn knows_all_keys(&self, context: &Context) -> bool {
        self.tracker.knows_all_keys(is_first_incarnation(context), self.has_lacked_settled_share())
    }

    /// Like [`Self::may_have_undiscovered_keys`], for one key. Any holder with a complete inventory rules it out.
    pub(crate) fn may_have_undiscovered_key(&self, context: &Context, key_id: &KeyId) -> bool {
        let is_unsynchronized = |holder: &NodeId| {
            *holder != context.id
                && !self.has_covered(*holder, key_id)
                && !context.cluster.is_removed(*holder)
        };
        let layouts = context.cluster.get_active_layouts();
        !self.knows_all_keys(context)
            && layouts.map(|placement| placement.select_holders(key_id.get_seed())).any(|holders| {
                holders.contains(&context.id)
                    && holders.iter().any(is_unsynchronized)
                    && holders.iter().all(|holder| self.lacks_current_claim(holder))
            })
    }

    /// A peer withdraws its claim of a complete inventory when it finds that its own store is outdated.
    fn lacks_current_claim(&self, peer: &NodeId) -> bool {
        self.lacks_complete_inventory(peer) || !self.inventories[peer].has_complete_inventory
    }

    /// Returns whether this node has compared no complete inventory of `peer`.
    fn lacks_complete_inventory(&self, peer: &NodeId) -> bool {
        self.inventories.get(peer).is_none_or(|inventory| {
            !inventory.is_synced() || !inventory.compared_claims.has_complete_inventory
        })
    }

    /// R8: returns whether this node has repaired all that its peers list, and each
    /// of its possible keys has another holder whose inventory was complete.
    fn has_inherited_inventory(&self, context: &Context) -> bool {
        if !self.has_all_known_shares(context) {
            return false;
        }
        let lacks_complete_inventory = |peer: &NodeId| match self.tracker.has_lost_share() {
            true => self.lacks_current_claim(peer),
            false => self.lacks_complete_inventory(peer),
        };
        let peers = context
            .links
            .get_cell_peers()
            .iter()
            .copied()
            .filter(lacks_complete_inventory)
            .collect();
        let mut layouts = context.cluster.get_active_layouts();
        !layouts.any(|placement| placement.can_place_together(context.id, &peers))
    }

    pub(super) fn may_lack_keys(&self, context: &Context) -> bool {
        self.may_lack_shown_version()
            || (self.tracker.is_blank()
                && !self.is_joining_or_leaving(context)
                && !self.is_recovery_complete(context))
    }

    /// R8: returns whether a layout change explains an empty store, because this is the node's first
    /// incarnation and an active layout lacks the node.
    fn is_joining_or_leaving(&self, context: &Context) -> bool {
        self.has_original_store(context)
            && (context.cluster.get_active_layouts())
                .any(|placement| placement.find_cell(context.id).is_none())
    }

    fn has_original_store(&self, context: &Context) -> bool {
        self.tracker.has_original_store(is_first_incarnation(context))
    }
}

fn is_first_incarnation(context: &Context) -> bool {
    let incarnation = context.cluster.get_current_incarnation(context.id);
    incarnation.is_some_and(|(incarnation, _)| incarnation.number == 1)
}
