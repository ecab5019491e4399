//! The merged view of a set of signed changes.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use super::{
    Change, ChangeError, ClientRecord, Incarnation, KeyStatus, KeyStatusRecord, LayoutId, MoveRate,
    NodeRecord, OperatorSet, Placement, Record, SignedChange,
};
use crate::encoding::hash_parts;
use crate::{ChangeDigest, ClusterId, IncarnationDigest, KeyId, NodeId, StateDigest};

/// Applies until the operators sign a [`MoveRate`].
const DEFAULT_MOVE_RATE: MoveRate = MoveRate { sequence: 0, keys_per_second: 50 };

/// Verified changes and the records that result from them.
///
/// The result does not depend on the order in which changes arrive, so nodes need no consensus.
#[derive(Clone, Debug)]
pub struct ClusterState {
    cluster_id: ClusterId,
    digest: StateDigest,
    changes: BTreeMap<ChangeDigest, SignedChange>,
    /// The genesis and the rotations, oldest first.
    operator_chain: Vec<ChangeDigest>,
    operators: OperatorSet,
    carried: BTreeSet<ChangeDigest>,
    records: Records,
}

/// The effect of [`ClusterState::merge_changes`].
#[derive(Clone, Debug, Default)]
pub struct MergeOutcome {
    /// The changes that were new and valid.
    pub accepted: Vec<SignedChange>,
    /// The changes that were refused.
    pub refused: Vec<(ChangeDigest, ChangeError)>,
}

#[derive(Clone, Debug, Default)]
struct Records {
    nodes: BTreeMap<NodeId, NodeRecord>,
    incarnations: BTreeMap<IncarnationDigest, Incarnation>,
    newest_incarnations: BTreeMap<NodeId, (Incarnation, IncarnationDigest)>,
    layouts: BTreeMap<LayoutId, Arc<Placement>>,
    retired_layouts: BTreeSet<LayoutId>,
    move_rate: Option<MoveRate>,
    clients: BTreeMap<PublicKey, ClientRecord>,
    key_statuses: BTreeMap<KeyId, KeyStatusRecord>,
    /// The latest `not_before_ms` that was scheduled under each key and sequence number.
    waiting_periods: BTreeMap<(KeyId, u64), u64>,
}

impl ClusterState {
    /// Builds the state of `cluster_id` from `changes` in any order. Every change must be valid.
    pub fn from_changes(
        cluster_id: ClusterId,
        changes: &[SignedChange],
    ) -> Result<Self, ChangeError> {
        let digest = ChangeDigest(cluster_id.0);
        let genesis = changes
            .iter()
            .find(|change| change.compute_digest() == digest)
            .ok_or(ChangeError::MissingGenesis)?;
        let Change::Genesis { operators, .. } = genesis.parse_body()? else {
            return Err(ChangeError::MissingGenesis);
        };
        let mut state = Self {
            cluster_id,
            digest: StateDigest([0; 16]),
            changes: BTreeMap::from([(digest, genesis.clone())]),
            operator_chain: vec![digest],
            operators,
            carried: BTreeSet::new(),
            records: Records::default(),
        };
        match state.merge_changes(changes).refused.pop() {
            Some((_, error)) => Err(error),
            None => Ok(state),
        }
    }

    /// Verifies and applies the new ones among `changes`, in any order.
    pub fn merge_changes(&mut self, changes: &[SignedChange]) -> MergeOutcome {
        let mut outcome = MergeOutcome::default();
        let mut pending = BTreeMap::new();
        for signed in changes {
            let digest = signed.compute_digest();
            if !self.changes.contains_key(&digest) {
                match signed.parse_body() {
                    Ok(change) => drop(pending.insert((digest, pending.len()), (signed, change))),
                    Err(error) => outcome.refused.push((digest, error)),
                }
            }
        }
        // Rotations go first, in chain order, because they decide which other changes are valid.
        while !pending.is_empty() {
            let is_next_rotation = |change: &Change| matches!(change, Change::Rotation { previous, .. } if *previous == self.get_operator_link());
            let rotation = pending
                .iter()
                .find(|(_, (_, change))| is_next_rotation(change))
                .map(|(key, _)| *key);
            let ready = rotation
                .and_then(|key| pending.remove_entry(&key))
                .map_or_else(|| std::mem::take(&mut pending), |entry| [entry].into());
            for ((digest, _), (signed, change)) in ready {
                if self.changes.contains_key(&digest) {
                    continue;
                }
                match self.apply_change(digest, signed, change) {
                    Ok(()) => outcome.accepted.push(signed.clone()),
                    Err(error) => outcome.refused.push((digest, error)),
                }
            }
        }
        self.digest = self.compute_digest_without(&[]);
        outcome
    }

    /// Returns the digest of the state that has all of this one's changes except `excluded`.
    pub(crate) fn compute_digest_without(&self, excluded: &[ChangeDigest]) -> StateDigest {
        let included = self.changes.keys().filter(|digest| !excluded.contains(digest));
        let digests: Vec<&[u8]> = included.map(|digest| digest.0.as_slice()).collect();
        StateDigest(hash_parts("keymend/1/state", &digests))
    }

    fn apply_change(
        &mut self,
        digest: ChangeDigest,
        signed: &SignedChange,
        change: Change,
    ) -> Result<(), ChangeError> {
        let actual = match &change {
            Change::Genesis { .. } => ClusterId(digest.0),
            Change::Rotation { cluster_id, .. } | Change::Records { cluster_id, .. } => *cluster_id,
        };
        if actual != self.cluster_id {
            return Err(ChangeError::WrongCluster { expected: self.cluster_id, actual });
        }
        match change {
            Change::Genesis { .. } => {}
            Change::Rotation { previous, operators, carried, .. } => {
                // T6: the chain never forks.
                if previous != self.get_operator_link() {
                    return Err(ChangeError::Fork { previous, current: self.get_operator_link() });
                }
                self.operators.verify_approvals(signed)?;
                self.rotate_operators(digest, operators, carried);
            }
            Change::Records { records, .. } => {
                if !self.carried.contains(&digest) {
                    self.operators.verify_approvals(signed)?;
                }
                self.records.apply_records(records)?;
            }
        }
        self.changes.insert(digest, signed.clone());
        Ok(())
    }

    /// T6: retired operators authorize only the changes that the rotation carries forward.
    fn rotate_operators(
        &mut self,
        digest: ChangeDigest,
        operators: OperatorSet,
        carried: BTreeSet<ChangeDigest>,
    ) {
        self.operator_chain.push(digest);
        self.records = Records::default();
        self.changes.retain(|digest, signed| match signed.parse_body() {
            Ok(Change::Records { records, .. }) => {
                (carried.contains(digest) || operators.verify_approvals(signed).is_ok())
                    && self.records.apply_records(records).is_ok()
            }
            _ => true,
        });
        self.operators = operators;
        self.carried = carried;
    }

    /// Returns a rotation to `operators` that carries every current change forward.
    pub fn propose_rotation(&self, operators: OperatorSet) -> Change {
        let carried = self
            .changes
            .keys()
            .filter(|digest| !self.operator_chain.contains(digest))
            .copied()
            .collect();
        Change::Rotation {
            cluster_id: self.cluster_id,
            previous: self.get_operator_link(),
            operators,
            carried,
        }
    }

    /// Returns the cluster ID.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Returns a digest that is equal on two nodes exactly when their changes are.
    pub fn get_digest(&self) -> StateDigest {
        self.digest
    }

    /// Returns every valid change.
    pub fn get_changes(&self) -> &BTreeMap<ChangeDigest, SignedChange> {
        &self.changes
    }

    /// Returns the current operators.
    pub fn get_operators(&self) -> &OperatorSet {
        &self.operators
    }

    /// Returns the digest of the change that named the current operators.
    pub fn get_operator_link(&self) -> ChangeDigest {
        *self.operator_chain.last().expect("the chain starts with the genesis")
    }

    /// Returns the digests of the genesis and the rotations, oldest first.
    pub fn get_operator_chain(&self) -> &[ChangeDigest] {
        &self.operator_chain
    }

    /// Returns the newest record of every node, removed ones included.
    pub fn get_nodes(&self) -> &BTreeMap<NodeId, NodeRecord> {
        &self.records.nodes
    }

    /// Returns the current incarnation of `node_id`. A removed node has none.
    pub fn get_current_incarnation(
        &self,
        node_id: NodeId,
    ) -> Option<(Incarnation, IncarnationDigest)> {
        self.records.nodes.get(&node_id).filter(|node| !node.removed)?;
        self.records.newest_incarnations.get(&node_id).copied()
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
        self.records.move_rate.unwrap_or(DEFAULT_MOVE_RATE)
    }

    /// Returns the newest record of every client, revoked ones included.
    pub fn get_clients(&self) -> &BTreeMap<PublicKey, ClientRecord> {
        &self.records.clients
    }

    /// Returns the newest record of every key whose status was ever set.
    pub fn get_key_statuses(&self) -> &BTreeMap<KeyId, KeyStatusRecord> {
        &self.records.key_statuses
    }

    /// Returns the newest status that the operators approved for `key_id`.
    pub fn get_key_status(&self, key_id: &KeyId) -> KeyStatus {
        self.records.key_statuses.get(key_id).map(|record| record.status).unwrap_or_default()
    }

    /// Returns whether the shares of `key_id` are to be erased at `unix_ms`: the operators approved
    /// its destruction directly after scheduling it, and the waiting period has ended.
    pub fn is_key_destroyed(&self, key_id: &KeyId, unix_ms: u64) -> bool {
        (self.records.key_statuses.get(key_id))
            .filter(|record| record.status == KeyStatus::Destroyed)
            .and_then(|record| record.sequence.checked_sub(1))
            .and_then(|sequence| self.records.waiting_periods.get(&(*key_id, sequence)))
            .is_some_and(|not_before_ms| unix_ms >= *not_before_ms)
    }
}

impl Records {
    /// Applies all of `records`, or none if a layout is invalid.
    fn apply_records(&mut self, records: Vec<Record>) -> Result<(), ChangeError> {
        let placements = records.iter().filter_map(|record| match record {
            Record::Layout(layout) => Some(Placement::new(layout.clone())),
            _ => None,
        });
        for placement in placements.collect::<Result<Vec<_>, _>>()? {
            self.layouts.insert(placement.get_id(), Arc::new(placement));
        }
        for record in records {
            match record {
                Record::Layout(_) | Record::ConfirmState(_) => {}
                Record::Node(node) => keep_greater(&mut self.nodes, node.node_id, node, Ord::cmp),
                Record::Incarnation(incarnation) => {
                    let digest = incarnation.compute_digest();
                    self.incarnations.insert(digest, incarnation);
                    keep_greater(
                        &mut self.newest_incarnations,
                        incarnation.node_id,
                        (incarnation, digest),
                        Ord::cmp,
                    );
                }
                Record::RetireLayout(layout_id) => drop(self.retired_layouts.insert(layout_id)),
                Record::MoveRate(rate) => {
                    self.move_rate = self
                        .move_rate
                        .into_iter()
                        .chain([rate])
                        .max_by_key(|rate| (rate.sequence, Reverse(rate.keys_per_second)));
                }
                Record::Client(client) => match self.clients.get_mut(&client.public_key) {
                    Some(current) if current.sequence == client.sequence => {
                        current.intersect(&client)
                    }
                    _ => keep_greater(&mut self.clients, client.public_key, client, |a, b| {
                        a.sequence.cmp(&b.sequence)
                    }),
                },
                Record::KeyStatus(record) => {
                    if let KeyStatus::PendingDestruction { not_before_ms } = record.status {
                        let subject = (record.key_id, record.sequence);
                        keep_greater(&mut self.waiting_periods, subject, not_before_ms, Ord::cmp);
                    }
                    keep_greater(&mut self.key_statuses, record.key_id, record, Ord::cmp);
                }
            }
        }
        Ok(())
    }
}

fn keep_greater<K: Ord, V>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    compare: impl Fn(&V, &V) -> Ordering,
) {
    if map.get(&key).is_none_or(|current| compare(&value, current).is_gt()) {
        map.insert(key, value);
    }
}
