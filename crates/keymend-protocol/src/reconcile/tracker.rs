//! R8: the state machine for what a process knows about the completeness of its own store.
//!
//! [`RecoveryTracker::apply_event`] is the only transition function. The reconciler derives the events
//! from its tasks and inventories, in [`super::completeness`].

/// The progress of the recovery since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RecoveryPhase {
    /// The process started without keys, and has never completed a recovery.
    #[default]
    Blank,
    /// The store has keys, but can be an old backup.
    Starting,
    /// A recovery has completed in the active layouts.
    Completed,
}

/// R6: the holders whose inventories a complete recovery has compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PeerCoverage {
    /// Fewer than 3 other holders of some key.
    #[default]
    Partial,
    /// All cell peers but one, and so 3 other holders of every key.
    Quorum,
}

/// The history of the share file of this incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum StoreOrigin {
    /// No loss is recorded. The store of a first incarnation has then seen every dealing of its keys.
    #[default]
    Retained,
    /// No loss is recorded, and the node has learned all its keys from its peers.
    Rebuilt,
    /// The file was missing, truncated or outdated.
    Lost,
    /// It was, and the node has since learned all its keys from its peers.
    RebuiltAfterLoss,
}

/// Whether this process has evidence that the store is current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum StoreFreshness {
    /// The process has neither heard every peer nor inherited a complete inventory, since it last
    /// found a new unrecoverable key.
    #[default]
    Unverified,
    /// It has done one of these.
    Verified,
    /// `Unverified`, and it has lacked its share of an unrecoverable key, even one destroyed since.
    Outdated,
    /// `Verified` after `Outdated`.
    Reverified,
}

/// An input of [`RecoveryTracker::apply_event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RecoveryEvent {
    /// The store had an entry at the start.
    EntryLoaded,
    /// This process or an earlier one found the share file missing, truncated or outdated.
    StoreLost,
    /// This process or an earlier one has learned all its keys from its peers.
    InventoryLearned,
    /// The process has heard every peer, or has inherited a complete inventory.
    InventoryVerified,
    /// No settled key is pending or blocked, and none could be undiscovered.
    RecoveryCompleted,
    /// That holds with at most one unsynchronized peer.
    QuorumHeard,
    /// A layout has added a cell peer.
    CellPeerAdded,
    /// A layout has arrived that precedes the start, so a backup can lack its keys.
    EarlierLayoutAdded,
    /// A key has become unrecoverable. The inventory may come from holders with outdated stores.
    KeyLost { lacks_own_share: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecoveryTracker {
    phase: RecoveryPhase,
    coverage: PeerCoverage,
    origin: StoreOrigin,
    freshness: StoreFreshness,
}

impl RecoveryTracker {
    pub(super) fn apply_event(&mut self, event: RecoveryEvent) {
        use {RecoveryEvent::*, StoreFreshness::*, StoreOrigin::*};
        match event {
            EntryLoaded => self.phase = self.phase.max(RecoveryPhase::Starting),
            RecoveryCompleted => self.phase = RecoveryPhase::Completed,
            QuorumHeard => self.coverage = PeerCoverage::Quorum,
            CellPeerAdded => self.coverage = PeerCoverage::Partial,
            EarlierLayoutAdded => {
                self.phase = self.phase.min(RecoveryPhase::Starting);
                self.coverage = PeerCoverage::Partial;
            }
            StoreLost => self.origin = if self.is_rebuilt() { RebuiltAfterLoss } else { Lost },
            InventoryLearned => {
                self.origin = if self.has_lost_store() { RebuiltAfterLoss } else { Rebuilt };
            }
            InventoryVerified => {
                self.freshness = if self.has_lost_share() { Reverified } else { Verified };
            }
            KeyLost { lacks_own_share } => {
                let is_outdated = lacks_own_share || self.has_lost_share();
                self.freshness = if is_outdated { Outdated } else { Unverified };
            }
        }
    }

    pub(super) fn is_blank(self) -> bool {
        self.phase == RecoveryPhase::Blank
    }

    pub(super) fn has_completed(self) -> bool {
        self.phase == RecoveryPhase::Completed
    }

    pub(super) fn has_heard_quorum(self) -> bool {
        self.coverage == PeerCoverage::Quorum
    }

    pub(super) fn has_lost_store(self) -> bool {
        matches!(self.origin, StoreOrigin::Lost | StoreOrigin::RebuiltAfterLoss)
    }

    pub(super) fn is_rebuilt(self) -> bool {
        matches!(self.origin, StoreOrigin::Rebuilt | StoreOrigin::RebuiltAfterLoss)
    }

    pub(super) fn has_lost_share(self) -> bool {
        matches!(self.freshness, StoreFreshness::Outdated | StoreFreshness::Reverified)
    }

    /// Returns whether the store has seen every dealing of its keys.
    pub(super) fn has_original_store(self, is_first_incarnation: bool) -> bool {
        is_first_incarnation && !self.has_lost_store()
    }

    /// Returns whether the store has had all its keys at some time.
    pub(super) fn has_learned_all_keys(self, is_first_incarnation: bool) -> bool {
        self.is_rebuilt() || self.has_original_store(is_first_incarnation)
    }

    /// A store that has lacked a share is outdated, so the process must learn its keys like a replacement.
    pub(super) fn knows_all_keys(self, is_first_incarnation: bool, has_lacked_share: bool) -> bool {
        self.has_learned_all_keys(is_first_incarnation)
            && match self.freshness {
                StoreFreshness::Verified | StoreFreshness::Reverified => true,
                StoreFreshness::Unverified => !has_lacked_share,
                StoreFreshness::Outdated => false,
            }
    }
}

#[cfg(test)]
mod tests;
