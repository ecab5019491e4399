//! L2, V3: the evidence that an abandoned creation has never settled, so that its seed can be used again.

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

use super::Reconciler;
use super::task::Task;
use crate::api::KeyState;
use crate::deal::{has_competing_creation, is_stranded};
use crate::key::{KeyEntry, VersionId};
use crate::{Context, KeyId, NodeId, Seed};

/// Whether a holder may erase an abandoned creation to free its seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Release {
    /// A later round can permit it.
    Undecided,
    /// No settle certificate of this version, the only one, existed when the round began.
    Permitted(VersionId),
    /// The creation can be a confirmed key that has lost 3 disks.
    Forbidden,
}

/// V3: why a holder that lacks a creation has probably never committed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// Its disk may have lost the share.
    #[default]
    Inconclusive,
    /// Its store has no damage, and its recovery is complete and has found no lost share of any key.
    StoreIntact,
    /// Its present process has prepared the creation, and dropped it.
    NeverCommitted,
    /// It has the creation and has confirmed it, so every holder had committed it.
    Refuted,
}

impl Reconciler {
    /// Returns what it means if this node lacks the creation `key_id`.
    pub(super) fn assess_absence(&self, context: &Context, key_id: &KeyId) -> Absence {
        if context.keys.get_entry(key_id).is_some_and(|entry| entry.has_confirmed_creation) {
            Absence::Refuted
        } else if self.dropped_creations.contains(key_id) {
            Absence::NeverCommitted
        } else if self.is_store_intact(context) {
            Absence::StoreIntact
        } else {
            Absence::Inconclusive
        }
    }

    /// Returns whether nothing shows that this node's disk has lost a share.
    fn is_store_intact(&self, context: &Context) -> bool {
        !self.has_lacked_share() && !self.may_have_damage && self.is_recovery_complete(context)
    }

    /// Returns whether this process has repaired a share, or lacks one that it cannot repair.
    fn has_lacked_share(&self) -> bool {
        !self.repaired_keys.is_empty()
            || self.get_task_counts().any(|(state, ..)| state == KeyState::Unrecoverable)
    }

    /// A version settles only after all 5 holders have committed it, and one of any 3 is correct.
    ///
    /// The other conditions protect a confirmed key with more than 2 faulty holders, whose last
    /// shares a salvage needs.
    pub(super) fn decide_release(
        &self,
        context: &Context,
        task: &Task,
        entry: &KeyEntry,
    ) -> Release {
        let mut records = task.records.iter();
        let (Some((&version, known)), None) = (records.next(), records.next()) else {
            return Release::Forbidden;
        };
        // A removed node's empty answer is none of its own.
        let is_stranded = is_stranded(known, &context.cluster);
        let lacks_version = |holder: &NodeId| match task.views.get(holder) {
            _ if *holder == context.id => entry.find_version(&version.digest).is_none(),
            _ if context.cluster.is_removed(*holder) => is_stranded,
            view => view.is_none_or(|view| view.get_stage(version).is_none()),
        };
        let get_absence = |holder: NodeId| match holder == context.id {
            true => self.assess_absence(context, &known.record.key_id),
            false => task.views.get(&holder).map(|view| view.absence).unwrap_or_default(),
        };
        let holders = &known.record.holders;
        let signers = known.certificate.list_current_signers(holders, &context.cluster);
        let witnesses: Vec<_> = signers.filter(lacks_version).map(get_absence).collect();
        // L4: the retirement has shown that the removed holders had no confirmed key.
        let is_retired = |holder: &&NodeId| is_stranded && context.cluster.is_removed(**holder);
        let min_count = THRESHOLD.saturating_sub(holders.iter().filter(is_retired).count()).max(1);
        let has_proof = witnesses.contains(&Absence::NeverCommitted);
        let intact_count =
            witnesses.iter().filter(|absence| **absence == Absence::StoreIntact).count();
        let is_refuted = holders.iter().any(|holder| get_absence(*holder) == Absence::Refuted);
        if version.number > 1 || is_refuted || witnesses.is_empty() {
            Release::Forbidden
        } else if task.find_silent_holder(known, context.id).is_some()
            || holders.iter().copied().filter(lacks_version).count() < THRESHOLD
        {
            Release::Undecided
        } else if !has_proof && witnesses.len() < min_count {
            Release::Forbidden
        } else if has_proof || intact_count >= min_count {
            Release::Permitted(version)
        } else {
            Release::Undecided
        }
    }

    /// Returns the result of the latest round, if `key_id` is abandoned.
    pub(crate) fn get_release(&self, key_id: &KeyId) -> Option<Release> {
        let task = self.tasks.get(key_id).filter(|task| task.state == KeyState::Abandoned)?;
        Some(if task.has_settled_record() { Release::Forbidden } else { task.release })
    }

    /// Returns whether `key_id` is an abandoned creation that nothing has shown to have settled, and
    /// that no holder may release.
    pub(crate) fn is_creation_final(&self, key_id: &KeyId) -> bool {
        self.get_release(key_id) == Some(Release::Forbidden) && !self.has_seen_settlement(key_id)
    }

    /// Returns the keys with `seed` that have a task, except creations that no longer reserve it.
    pub(crate) fn list_seed_tasks(&self, seed: Seed) -> impl Iterator<Item = KeyId> {
        self.list_task_keys(KeyId::new(seed, [0; 24]))
            .take_while(move |key_id| key_id.get_seed() == seed)
            .filter(|key_id| !matches!(self.get_release(key_id), Some(Release::Permitted(_))))
    }

    /// Returns whether a holder has shown a settle certificate of `key_id`.
    pub(crate) fn has_seen_settlement(&self, key_id: &KeyId) -> bool {
        self.tasks.get(key_id).is_some_and(|task| task.has_settled_record())
            || self.suspensions.find_key(key_id).is_some()
    }
}

impl Task {
    /// L2: returns whether the helpers of this round may have released the creation since they
    /// answered. A repair would then revive it beside the key that has its seed.
    pub(super) fn may_be_released(&self, context: &Context) -> bool {
        !self.has_settled_record()
            && (self.queried_state_tag != context.gossip.get_tag()
                || self
                    .records
                    .values()
                    .any(|known| has_competing_creation(context, &known.record)))
    }
}
