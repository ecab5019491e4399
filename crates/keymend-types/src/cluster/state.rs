//! The merged view of a set of signed changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use super::chain::ParsedChange;
use super::log::Log;
use super::shared_map::{MutableMap, SharedMap};
use super::subject::{SubjectMap, SubjectRecord};
use super::submission::Submission;
use super::view::RecordView;
use super::{
    Admission, Change, ChangeError, ClientRecord, Incarnation, KeyStatus, KeyStatusRecord,
    LayoutId, MinVersions, MoveRate, NodeRecord, OperatorChain, OperatorSet, Placement,
    PolicyScope, SignedChange, VoteRecord,
};
use crate::encoding::hash_parts;
use crate::transfer::{Import, RecoverySet};
use crate::{
    BASE_VERSION, ChangeDigest, ClusterId, IncarnationDigest, KeyId, NodeId, StateDigest, Version,
};

/// Applies until the operators sign a [`MoveRate`].
const DEFAULT_MOVE_RATE: MoveRate = MoveRate { sequence: 0, keys_per_second: 50 };

/// A merge of this many signatures takes about 3 ms. A certificate has at most 39.
const MAX_QUICK_SIGNATURE_COUNT: usize = 64;
/// A merge of this many bytes takes about 1 ms.
const MAX_QUICK_BYTES: usize = 32 * 1024;
/// The records of this many changes are derived again in about 2 ms.
const MAX_QUICK_REBUILD_COUNT: usize = 256;
/// A short merge has at most this many times the work of a quick one.
const SHORT_MERGE_FACTOR: usize = 8;

/// The result of [`ClusterState::estimate_merge`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeDuration {
    /// Under 5 ms.
    Quick,
    /// Under 40 ms, as for a few concurrent changes or a layout.
    Short,
    /// Anything longer.
    Long,
}

/// Verified changes and the records that result from them. A clone shares the history.
///
/// The valid changes do not depend on the order of arrival, so a fork of the log merges. The omitted
/// changes are the committed ones, and those that arrived before the rotation that omits them (T6).
#[derive(Clone, Debug)]
pub struct ClusterState {
    digest: StateDigest,
    pub(super) changes: SharedMap<ChangeDigest, SignedChange>,
    pub(super) log: Log,
    pub(super) vote_record: Option<VoteRecord>,
    /// T7: when this node first saw the schedules of each change.
    pub(super) schedule_receipts: SharedMap<ChangeDigest, u64>,
    /// T7: the sequence number of each key's destruction whose cancellation this node has only verified.
    pub(super) cancelled_destructions: SharedMap<KeyId, u64>,
    pub(super) chain: OperatorChain,
    /// Of the valid changes and the unresolved omitted ones.
    min_versions: MinVersions,
    pub(super) records: RecordView,
    /// Includes the adopted and lifted ones, because a later rotation can omit that decision too.
    pub(super) omitted: BTreeMap<ChangeDigest, SignedChange>,
    /// T12: the valid changes that peers have offered without an entry. They are not stored.
    uncommitted_peer_changes: BTreeSet<ChangeDigest>,
}

type Refusal<'a> = (&'a SignedChange, ChangeError);

/// The effect of [`ClusterState::merge_changes`].
#[derive(Clone, Debug, Default)]
pub struct MergeOutcome {
    /// The changes that were new and valid.
    pub accepted: Vec<SignedChange>,
    /// The changes that were refused.
    pub refused: Vec<(ChangeDigest, ChangeError)>,
}

impl ClusterState {
    /// Builds the state of `cluster_id` from `changes` in any order. Every change must be valid,
    /// unless it is of a later release, which may have further ways to authorize one (C3).
    pub fn from_changes(
        cluster_id: ClusterId,
        changes: &[SignedChange],
    ) -> Result<Self, ChangeError> {
        let (state, mut refused) = Self::merge_with_genesis(cluster_id, changes, false)?;
        refused.retain(|(signed, _)| signed.get_min_versions().find_node_upgrade().is_none());
        refused.pop().map_or(Ok(state), |(_, error)| Err(error))
    }

    /// Builds the state from the result of [`Self::list_stored_changes`], on a node's own disk.
    ///
    /// `are_verified` skips the operators' signatures, so the node must have authenticated that file.
    pub fn from_stored_changes(
        cluster_id: ClusterId,
        changes: &[SignedChange],
        are_verified: bool,
    ) -> Result<Self, ChangeError> {
        let (mut state, refused) = Self::merge_with_genesis(cluster_id, changes, are_verified)?;
        state.restore_local_records(changes)?;
        for (signed, error) in refused {
            let digest = signed.compute_digest();
            // C1: only a change that this release has applied can be an omitted one.
            if matches!(error, ChangeError::Malformed(_)) || !state.was_authorized(&digest, signed)
            {
                return Err(error);
            }
            state.omitted.insert(digest, signed.clone());
        }
        state.update_restrictions();
        Ok(state)
    }

    /// T6: returns this state as a node has it that applied exactly `changes` before the rotations
    /// that omit them. It ignores the valid changes, and those that no operators ever authorized.
    pub fn replace_omissions<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a SignedChange>,
    ) -> Self {
        let mut state = self.clone();
        state.omitted.retain(|digest, _| self.is_committed(digest));
        state.add_omissions(changes);
        state
    }

    /// T6: keeps what `changes` forbid, like [`Self::replace_omissions`]. Returns whether any was new.
    ///
    /// Retired keys can sign such a change at any time, so the caller must trust their source.
    pub fn add_omissions<'a>(
        &mut self,
        changes: impl IntoIterator<Item = &'a SignedChange>,
    ) -> bool {
        let initial_count = self.omitted.len();
        for signed in changes.into_iter().filter(|signed| !signed.is_entry()) {
            let digest = signed.compute_digest();
            if !self.changes.contains_key(&digest)
                && !self.omitted.contains_key(&digest)
                && matches!(signed.parse_body(), Ok(Change::Records { cluster_id, .. }) if cluster_id == self.get_cluster_id())
                && self.chain.get_newest_link().authorize_change(&digest, signed).is_err()
                && self.was_authorized(&digest, signed)
            {
                self.omitted.insert(digest, signed.clone());
            }
        }
        self.update_restrictions();
        self.omitted.len() > initial_count
    }

    /// T6: returns whether the change `digest` is valid or omitted here, or the operators have decided on it.
    pub fn is_omission_known(&self, digest: &ChangeDigest) -> bool {
        self.changes.contains_key(digest)
            || self.omitted.contains_key(digest)
            || self.records.resolved_changes.contains(digest)
    }

    /// T12: notes that a peer has the change `digest`, which a merge refused only for lack of an entry.
    pub fn record_uncommitted_peer_change(&mut self, digest: ChangeDigest) {
        self.uncommitted_peer_changes.insert(digest);
    }

    /// Returns whether a correct peer can have a change that no merge adds to this state: one that a
    /// rotation has omitted (T6), or one that was forced on that peer (T12).
    pub fn may_lack_peer_changes(&self) -> bool {
        self.get_operator_chain().len() > 1
            || self.uncommitted_peer_changes.iter().any(|digest| !self.is_omission_known(digest))
    }

    /// T6: returns the omitted change `digest`, also after the decision on it.
    pub fn get_omitted_change(&self, digest: &ChangeDigest) -> Option<&SignedChange> {
        self.omitted.get(digest)
    }

    /// Returns whether the newest rotation lists the change `digest`.
    pub fn is_carried(&self, digest: &ChangeDigest) -> bool {
        self.chain.get_newest_link().carried.contains(digest)
    }

    /// Returns whether the operators of any link have authorized `signed`.
    fn was_authorized(&self, digest: &ChangeDigest, signed: &SignedChange) -> bool {
        self.chain.links.iter().any(|link| link.authorize_change(digest, signed).is_ok())
    }

    /// Returns the state of the valid ones among `changes`, and the others.
    fn merge_with_genesis(
        cluster_id: ClusterId,
        changes: &[SignedChange],
        are_verified: bool,
    ) -> Result<(Self, Vec<Refusal<'_>>), ChangeError> {
        let digest = ChangeDigest(cluster_id.0);
        let genesis = changes
            .iter()
            .find(|change| change.compute_digest() == digest)
            .ok_or(ChangeError::MissingGenesis)?;
        let mut state = Self::from_chain(OperatorChain::from_genesis(genesis)?, |_| genesis);
        state.min_versions = genesis.get_min_versions();
        let mut errors =
            BTreeMap::from_iter(state.merge_stored_changes(changes, are_verified).refused);
        // The peers supply a refused entry again, if it is certified.
        let changes =
            changes.iter().filter(|signed| !signed.is_entry() && !signed.is_local_record());
        let refused = changes.filter_map(|signed| {
            errors.remove(&signed.compute_digest()).map(|error| (signed, error))
        });
        Ok((state, refused.collect()))
    }

    fn from_chain<'a>(
        chain: OperatorChain,
        get_change: impl Fn(&ChangeDigest) -> &'a SignedChange,
    ) -> Self {
        let mut state = Self {
            digest: StateDigest([0; 16]),
            changes: SharedMap::default(),
            chain,
            min_versions: MinVersions::default(),
            records: RecordView::default(),
            omitted: BTreeMap::new(),
            uncommitted_peer_changes: BTreeSet::new(),
            log: Log::default(),
            vote_record: None,
            schedule_receipts: SharedMap::default(),
            cancelled_destructions: SharedMap::default(),
        };
        for digest in &state.chain.digests {
            state.changes.insert_value(*digest, get_change(digest).clone());
            state.log.uncommitted.insert(*digest);
        }
        state.digest = state.compute_digest_without(&[]);
        state
    }

    /// Returns a state with only the genesis and the rotations, which verifies other changes.
    pub fn copy_operator_changes(&self) -> Self {
        Self::from_chain(self.chain.clone(), |digest| &self.changes[digest])
    }

    /// Like [`Self::merge_changes`], with `are_verified` as in [`Self::from_stored_changes`].
    pub fn merge_stored_changes(
        &mut self,
        changes: &[SignedChange],
        are_verified: bool,
    ) -> MergeOutcome {
        self.chain.skips_signatures = are_verified;
        let outcome = self.merge_changes(changes);
        self.chain.skips_signatures = false;
        outcome
    }

    /// Estimates the duration of a merge of `changes`. Those that this state has cost only a hash.
    pub fn estimate_merge(&self, changes: &[SignedChange]) -> MergeDuration {
        let total_bytes: usize = changes.iter().map(|signed| signed.body.len()).sum();
        // A decision on an omitted change derives all records again, and so does each branch of a fork.
        let may_rebuild =
            !self.records.omitted_changes.is_empty() || self.get_log_heads().len() > 1;
        if total_bytes > SHORT_MERGE_FACTOR * MAX_QUICK_BYTES
            || changes.len() > SHORT_MERGE_FACTOR * MAX_QUICK_SIGNATURE_COUNT
        {
            return MergeDuration::Long;
        }
        let (mut signature_count, mut byte_count) = (0, 0);
        for signed in changes {
            let digest = signed.compute_digest();
            if !self.changes.contains_key(&digest) && self.get_log_entry(&digest).is_none() {
                signature_count += signed.approvals.len() + 1;
                byte_count += signed.body.len();
            }
        }
        let rebuild_count = if may_rebuild { self.changes.len() } else { 0 };
        let factor = (signature_count.div_ceil(MAX_QUICK_SIGNATURE_COUNT))
            .max(byte_count.div_ceil(MAX_QUICK_BYTES))
            .max(rebuild_count.div_ceil(MAX_QUICK_REBUILD_COUNT));
        match factor {
            ..=1 => MergeDuration::Quick,
            2..=SHORT_MERGE_FACTOR => MergeDuration::Short,
            _ => MergeDuration::Long,
        }
    }

    /// Exchanges everything but the local records and the uncommitted changes of peers with `other`.
    pub fn swap_changes(&mut self, other: &mut Self) {
        std::mem::swap(self, other);
        std::mem::swap(&mut self.vote_record, &mut other.vote_record);
        std::mem::swap(&mut self.schedule_receipts, &mut other.schedule_receipts);
        std::mem::swap(&mut self.cancelled_destructions, &mut other.cancelled_destructions);
        std::mem::swap(&mut self.uncommitted_peer_changes, &mut other.uncommitted_peer_changes);
    }

    /// Verifies and applies the new ones among `changes`, in any order. They may be of any age.
    pub fn merge_changes(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        self.merge_history(changes, Admission::All)
    }

    /// Like [`Self::merge_changes`], but takes only the uncommitted changes that `admission` allows.
    pub fn merge_history(
        &mut self,
        changes: &[SignedChange],
        admission: Admission,
    ) -> MergeOutcome {
        self.merge_with_log(changes, admission, |state, changes| {
            state.merge_with_retry(changes, None)
        })
    }

    /// Like [`Self::merge_changes`], for changes that no node may have stored yet.
    ///
    /// It also refuses a rotation whose new quorum has approved none of `changes` (T6), and an
    /// approval that would fence the current incarnation without having a higher number (T7).
    pub fn merge_submission(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        self.merge_with_log(changes, Admission::All, Self::merge_uncommitted_submission)
    }

    pub(super) fn merge_uncommitted_submission(
        &mut self,
        changes: &[SignedChange],
    ) -> MergeOutcome {
        let initial_incarnations = self.records.newest_incarnations.clone();
        let submission = Submission { changes, initial_incarnations };
        self.merge_with_retry(changes, Some(&submission))
    }

    fn merge_with_retry(
        &mut self,
        changes: &[SignedChange],
        submission: Option<&Submission<'_>>,
    ) -> MergeOutcome {
        let outcome = self.merge_batch(changes, submission);
        let depends_on_order = |(_, error): &(_, _)| {
            matches!(error, ChangeError::TiedIncarnation { .. } | ChangeError::TooManyFreezes)
        };
        if outcome.accepted.is_empty() || !outcome.refused.iter().any(depends_on_order) {
            return outcome;
        }
        // An accepted approval with a higher number makes a tie irrelevant, and a lift ends freezes.
        let retry = self.merge_batch(changes, submission);
        MergeOutcome { accepted: [outcome.accepted, retry.accepted].concat(), ..retry }
    }

    fn merge_batch(
        &mut self,
        changes: &[SignedChange],
        submission: Option<&Submission<'_>>,
    ) -> MergeOutcome {
        let mut outcome = MergeOutcome::default();
        let mut pending = Vec::new();
        for signed in changes {
            let digest = signed.compute_digest();
            if !self.changes.contains_key(&digest) {
                match signed.parse_body() {
                    Ok(change) => pending.push((digest, signed, change)),
                    Err(error) => outcome.refused.push((digest, error)),
                }
            }
        }
        self.chain.sort_changes(&mut pending);
        // T9: a state that is being loaded has no nodes yet, and keeps every freeze.
        let node_count = if submission.is_some() { 1 } else { self.get_nodes().len() };
        for (digest, signed, change) in pending {
            if !self.changes.contains_key(&digest) {
                match self.apply_change((digest, signed, change), submission, node_count) {
                    Ok(()) => outcome.accepted.push(signed.clone()),
                    Err(error) => outcome.refused.push((digest, error)),
                }
            }
        }
        self.update_restrictions();
        self.digest = self.compute_digest_without(&[]);
        outcome
    }

    /// Returns the digest of the state that lacks the uncommitted changes among `excluded`.
    pub fn compute_digest_without(&self, excluded: &[ChangeDigest]) -> StateDigest {
        let uncommitted = self.log.uncommitted.iter().filter(|digest| !excluded.contains(digest));
        Self::hash_digests(self.get_log_heads().iter().chain(uncommitted))
    }

    /// Returns the digest of a state with `digests`: the heads of its log, and then its uncommitted
    /// changes, each in ascending order.
    pub fn hash_digests<'a>(digests: impl IntoIterator<Item = &'a ChangeDigest>) -> StateDigest {
        let digests: Vec<&[u8]> = digests.into_iter().map(|digest| digest.0.as_slice()).collect();
        StateDigest(hash_parts("keymend/1/state", &digests))
    }

    fn apply_change(
        &mut self,
        parsed: ParsedChange<'_>,
        submission: Option<&Submission<'_>>,
        node_count: usize,
    ) -> Result<(), ChangeError> {
        let mut chain = self.chain.clone();
        chain.admit_change(&parsed)?;
        let (digest, signed, change) = parsed;
        if let Some(submission) = submission {
            submission.check_change(&change, &self.records.newest_incarnations)?;
        }
        if let Some(freeze) = signed.parse_freeze()
            && node_count > 0
            && !self.is_carried(&digest)
            && self.records.freezes.exceeds_limit(digest, freeze.operator, node_count)
        {
            return Err(ChangeError::TooManyFreezes);
        }
        match change {
            Change::Genesis { .. } => {}
            Change::Rotation { .. } => self.rotate_operators(chain),
            Change::Records { records, .. } => {
                self.records.apply_records(digest, records, false)?
            }
        }
        self.insert_change(digest, signed);
        Ok(())
    }

    /// Adds a valid change whose records are applied.
    pub(super) fn insert_change(&mut self, digest: ChangeDigest, signed: &SignedChange) {
        self.min_versions.raise_to(signed.get_min_versions());
        self.omitted.remove(&digest);
        self.changes.insert_value(digest, signed.clone());
        if !self.is_committed(&digest) {
            self.log.uncommitted.insert(digest);
        }
    }

    /// T6: retired operators authorize only the changes that the rotation carries forward.
    pub(super) fn rotate_operators(&mut self, chain: OperatorChain) {
        let link = chain.get_newest_link();
        let is_omitted = |(digest, signed): &(&ChangeDigest, &SignedChange)| {
            !chain.digests.contains(digest) && link.authorize_change(digest, signed).is_err()
        };
        let omitted = self.changes.iter().filter(is_omitted);
        let omitted: Vec<_> = omitted.map(|(digest, signed)| (*digest, signed.clone())).collect();
        self.chain = chain;
        if !omitted.is_empty() {
            omitted.iter().for_each(|(digest, _)| self.changes.remove(digest));
            self.omitted.extend(omitted);
            self.log.uncommitted.retain(|digest| self.changes.contains_key(digest));
            self.rebuild_records();
        }
    }

    pub(super) fn rebuild_records(&mut self) {
        (self.records, self.min_versions) = Default::default();
        let valid = self.changes.iter().map(|change| (change, false));
        for ((digest, signed), is_omitted) in
            valid.chain(self.omitted.iter().map(|change| (change, true)))
        {
            if is_omitted && self.records.resolved_changes.contains(digest) {
                continue;
            }
            // C1: an omitted change still forbids, also with what this release does not know.
            self.min_versions.raise_to(signed.get_min_versions());
            if let Ok(Change::Records { records, .. }) = signed.parse_body() {
                (self.records.apply_records(*digest, records, is_omitted))
                    .expect("these records were applied before");
            }
        }
    }

    /// T6: keeps in force what the omitted changes forbid, until the operators resolve them.
    fn update_restrictions(&mut self) {
        let RecordView { resolved_changes, omitted_changes, .. } = &self.records;
        let unresolved = self.omitted.keys().filter(|digest| !resolved_changes.contains(digest));
        if !unresolved.eq(omitted_changes) {
            self.rebuild_records();
        }
        self.records.raise_restrictions(&self.log);
        if !self.records.nodes.omitted.is_empty() {
            Arc::make_mut(&mut self.records.nodes).restrict_values();
        }
        self.records.clients.restrict_values();
    }

    /// Returns the cluster ID.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.chain.get_cluster_id()
    }

    /// Returns the oldest releases that may act on this state (C1, C3).
    pub fn get_min_versions(&self) -> &MinVersions {
        &self.min_versions
    }

    /// C4: returns the oldest release that may run in this cluster. Nodes store nothing that it cannot read.
    pub fn get_cluster_version(&self) -> Version {
        (&self.min_versions.node).max(&BASE_VERSION).clone()
    }

    /// T10: returns whether an approved proposal of an earlier release would still take effect.
    pub fn accepts_old_proposals(&self) -> bool {
        !self.chain.get_newest_link().requires_header
    }

    /// Returns a copy of the operator chain, which can verify changes on another thread.
    pub fn clone_chain(&self) -> OperatorChain {
        self.chain.clone()
    }

    /// Returns a digest that is equal on two nodes exactly when their valid changes and logs are.
    pub fn get_digest(&self) -> StateDigest {
        self.digest
    }

    /// Returns every valid change.
    pub fn get_changes(&self) -> &SharedMap<ChangeDigest, SignedChange> {
        &self.changes
    }

    /// T6: returns the changes that were applied here, that a rotation then omitted, and that the
    /// operators have neither adopted nor lifted.
    pub fn list_omitted_changes(&self) -> impl Iterator<Item = (ChangeDigest, &SignedChange)> {
        self.records.omitted_changes.iter().map(|digest| (*digest, &self.omitted[digest]))
    }

    /// T6: returns whether keys can be in a layout that only an omitted change describes.
    pub fn has_omitted_layout(&self) -> bool {
        self.records.has_omitted_layout
    }

    /// T6: returns whether an omitted change may cancel or postpone a destruction.
    pub fn has_omitted_cancellation(&self) -> bool {
        self.records.key_statuses.omitted.values().flatten().any(may_cancel_destruction)
    }

    /// T6: returns whether the operators have discarded `layout_id`, and with it its key versions.
    pub fn is_layout_lifted(&self, layout_id: LayoutId) -> bool {
        self.records.lifted_layouts.contains_key(&layout_id)
    }

    /// T6: returns the layouts that the operators have discarded.
    pub fn get_lifted_layouts(&self) -> impl Iterator<Item = &Arc<Placement>> {
        self.records.lifted_layouts.values()
    }

    /// Returns what a node stores: the valid changes, the omitted ones, the log and its own records.
    pub fn list_stored_changes(&self) -> Vec<SignedChange> {
        let changes = self.changes.values().chain(self.omitted.values());
        let vote_record = self.vote_record.as_ref().map(VoteRecord::encode_record);
        let local_records = self
            .encode_schedule_receipts()
            .chain(self.encode_cancelled_destructions())
            .chain(vote_record);
        changes.chain(self.log.list_entries()).cloned().chain(local_records).collect()
    }

    /// Returns the current operators.
    pub fn get_operators(&self) -> &OperatorSet {
        &self.chain.get_newest_link().operators
    }

    /// Returns the name of a present or former operator, if the quorum has set one.
    pub fn get_operator_name(&self, public_key: &PublicKey) -> Option<&str> {
        self.records.operator_names.values.get(public_key).map(|record| record.name.as_str())
    }

    /// Returns the digest of the change that named the current operators.
    pub fn get_operator_link(&self) -> ChangeDigest {
        self.chain.get_newest_link().digest
    }

    /// Returns the digests of the genesis and the rotations, oldest first.
    pub fn get_operator_chain(&self) -> &[ChangeDigest] {
        &self.chain.digests
    }

    /// Returns the newest record of every node, removed ones included.
    pub fn get_nodes(&self) -> &BTreeMap<NodeId, NodeRecord> {
        &self.records.nodes.values
    }

    /// Returns the current incarnation of `node_id`. A removed node has none, and neither has one
    /// whose newest approval is omitted (T6).
    pub fn get_current_incarnation(
        &self,
        node_id: NodeId,
    ) -> Option<(Incarnation, IncarnationDigest)> {
        self.records.nodes.values.get(&node_id).filter(|node| !node.removed)?;
        let newest = self.records.newest_incarnations.get(&node_id).copied();
        newest.filter(|(incarnation, _)| !self.records.is_fenced(incarnation))
    }

    /// Returns whether the operators have removed `node_id`, so that its shares are gone for good.
    pub fn is_removed(&self, node_id: NodeId) -> bool {
        self.records.nodes.values.get(&node_id).is_some_and(|node| node.removed)
    }

    /// Returns every incarnation that was ever approved, fenced ones included.
    pub fn get_incarnations(&self) -> &BTreeMap<IncarnationDigest, Incarnation> {
        &self.records.incarnations
    }

    /// Returns any layout that was ever signed, retired ones included.
    pub fn get_layout(&self, layout_id: LayoutId) -> Option<&Arc<Placement>> {
        self.records.layouts.get(&layout_id)
    }

    /// Returns the layout in which new versions are dealt.
    pub fn get_newest_layout(&self) -> Option<&Arc<Placement>> {
        self.records.layouts.values().next_back()
    }

    /// Returns the layouts that can contain keys, newest first (L4).
    pub fn get_active_layouts(&self) -> impl Iterator<Item = &Arc<Placement>> {
        let layouts = self.records.layouts.iter().rev().enumerate();
        layouts
            .filter(|(age, (id, _))| *age == 0 || !self.records.retired_layouts.contains(id))
            .map(|(_, (_, placement))| placement)
    }

    /// Returns the layouts that are not active, newest first.
    pub fn get_retired_layouts(&self) -> impl Iterator<Item = &Arc<Placement>> {
        let layouts = self.records.layouts.values().rev().skip(1);
        layouts.filter(|placement| self.records.retired_layouts.contains(&placement.get_id()))
    }

    /// Returns the limit on moves.
    pub fn get_move_rate(&self) -> MoveRate {
        self.records.move_rate.compute_value(&(), DEFAULT_MOVE_RATE)
    }

    /// Returns the newest record of every client, revoked ones included.
    pub fn get_clients(&self) -> &SharedMap<PublicKey, ClientRecord> {
        &self.records.clients.values
    }

    /// Returns the expiry of a client. For a revoked one, that is the expiry which it had before.
    pub fn get_client_expiry(&self, public_key: &PublicKey) -> Option<u64> {
        let clients = &self.records.unrevoked_clients;
        clients.compute_value(public_key, clients.values.get(public_key)?.clone()).expires_at_ms
    }

    /// Returns the newest record of every key whose status was ever set.
    pub fn get_key_statuses(&self) -> &SharedMap<KeyId, KeyStatusRecord> {
        &self.records.key_statuses.values
    }

    /// L2: returns the keys among `key_ids` that have a status record, be it in an omitted change.
    pub fn list_keys_with_status(
        &self,
        key_ids: RangeInclusive<KeyId>,
    ) -> impl Iterator<Item = KeyId> {
        let SubjectMap { values, omitted } = &self.records.key_statuses;
        let valid = values.range(key_ids.clone()).map(|(key_id, _)| *key_id);
        valid.chain(omitted.range(key_ids).map(|(key_id, _)| *key_id))
    }

    /// L2: returns the keys in `key_ids` that reserve their seeds by a status or a lifted destruction.
    pub fn list_reserved_keys(
        &self,
        key_ids: RangeInclusive<KeyId>,
    ) -> impl Iterator<Item = KeyId> {
        let lifted = self.records.lifted_destructions.range(key_ids.clone()).copied();
        self.list_keys_with_status(key_ids).chain(lifted)
    }

    /// Returns the newest status that the operators approved for `key_id`. An omitted change can
    /// only disable the key (T6).
    pub fn get_key_status(&self, key_id: &KeyId) -> KeyStatus {
        let default = KeyStatusRecord { key_id: *key_id, sequence: 0, status: KeyStatus::Enabled };
        let mut record = self.find_status_record(key_id).unwrap_or(default);
        let omitted = self.records.key_statuses.list_omitted(key_id);
        omitted.iter().for_each(|omitted| record.restrict_to(omitted));
        record.status
    }

    /// Returns the record that the next status of `key_id` must outrank.
    pub fn find_status_record(&self, key_id: &KeyId) -> Option<KeyStatusRecord> {
        let newest = self.get_key_statuses().get(key_id).copied();
        let records = newest.into_iter().chain(self.records.carried.find_disabling(*key_id));
        records.reduce(|mut record, other| {
            record.merge_record(other);
            record
        })
    }

    /// P10: returns whether a restore has applied the restrictions of `change` to `scope`.
    pub fn is_restriction_carried(&self, change: ChangeDigest, scope: PolicyScope) -> bool {
        self.records.carried.scopes.contains(&(change, scope))
    }

    /// Returns each key that a destruction under another ID keeps disabled, with that change.
    pub fn list_carried_destructions(&self) -> impl Iterator<Item = (KeyId, ChangeDigest)> {
        let table = &self.records.carried;
        (table.destructions.iter().map(|(key_id, change)| (*key_id, *change)))
            .filter(|(key_id, _)| self.find_status_record(key_id) == table.find_disabling(*key_id))
    }

    /// Returns whether no record keeps `key_id`, a key of `namespace`, from signing.
    pub fn can_key_sign(&self, key_id: &KeyId, namespace: crate::Namespace) -> bool {
        self.get_key_status(key_id) == KeyStatus::Enabled
            && self.find_key_freeze(key_id, namespace).is_none()
    }

    /// Returns every approved import, expired ones included.
    pub fn get_imports(&self) -> &BTreeMap<crate::ImportId, Import> {
        &self.records.imports
    }

    /// X1: returns the custodians to which keys may be exported, unless backup is off.
    pub fn get_recovery_set(&self) -> Option<&RecoverySet> {
        let sets = &self.records.recovery_set;
        sets.values.get(&()).filter(|set| !set.custodians.is_empty() && sets.omitted.is_empty())
    }

    /// Returns the record that replaces the recovery set with `set`.
    pub fn propose_recovery_set(&self, set: RecoverySet) -> super::Record {
        super::Record::RecoverySet(RecoverySet {
            sequence: self.records.recovery_set.values.get(&()).map_or(0, |set| set.sequence) + 1,
            ..set
        })
    }

    /// Returns whether the shares of `key_id` are to be erased at `unix_ms`: the operators approved
    /// its destruction directly after scheduling it, and the waiting period has ended.
    pub fn is_key_destroyed(&self, key_id: &KeyId, unix_ms: u64) -> bool {
        (self.records.key_statuses.values.get(key_id))
            .filter(|record| record.status == KeyStatus::Destroyed)
            // C1: an unknown record could be a cancellation.
            .filter(|_| self.min_versions.find_node_upgrade().is_none())
            .filter(|_| {
                !self.records.key_statuses.list_omitted(key_id).iter().any(may_cancel_destruction)
            })
            .and_then(|_| self.find_schedule(key_id))
            .is_some_and(|schedule| unix_ms >= schedule.not_before_ms)
    }
}

fn may_cancel_destruction(record: &KeyStatusRecord) -> bool {
    record.status != KeyStatus::Destroyed
}
