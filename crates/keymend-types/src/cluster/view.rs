//! The winning record of each subject. No result depends on the order in which records are applied.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use super::{
    Change, ChangeError, ClientRecord, Incarnation, KeyStatus, KeyStatusRecord, LayoutId, MoveRate,
    NodeRecord, Placement, Record, SignedChange,
};
use crate::{ChangeDigest, IncarnationDigest, KeyId, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct RecordView {
    pub(super) nodes: BTreeMap<NodeId, NodeRecord>,
    /// Every record of each node, with the approval of that node in the same change.
    node_histories: BTreeMap<NodeId, Vec<(NodeRecord, Option<Incarnation>)>>,
    pub(super) incarnations: BTreeMap<IncarnationDigest, Incarnation>,
    pub(super) newest_incarnations: BTreeMap<NodeId, (Incarnation, IncarnationDigest)>,
    /// The latest `proposed_at_ms` under each node and incarnation number.
    approval_times: BTreeMap<(NodeId, u64), u64>,
    pub(super) layouts: BTreeMap<LayoutId, Arc<Placement>>,
    pub(super) retired_layouts: BTreeSet<LayoutId>,
    /// The highest layout of each change that retires layouts.
    pub(super) retirement_bounds: BTreeSet<LayoutId>,
    pub(super) move_rate: Option<MoveRate>,
    pub(super) clients: BTreeMap<PublicKey, ClientRecord>,
    pub(super) key_statuses: BTreeMap<KeyId, KeyStatusRecord>,
    /// The latest `not_before_ms` that was scheduled under each key and sequence number.
    pub(super) waiting_periods: BTreeMap<(KeyId, u64), u64>,
    /// T6: the omitted changes that the operators have adopted or lifted.
    pub(super) resolved_changes: BTreeSet<ChangeDigest>,
    /// The layouts in the lifted changes.
    pub(super) lifted_layouts: BTreeSet<LayoutId>,
}

impl RecordView {
    /// Applies the `records` of one change, or none of them if a layout is invalid.
    pub(super) fn apply_records(&mut self, records: Vec<Record>) -> Result<(), ChangeError> {
        let placements = records.iter().filter_map(|record| match record {
            Record::Layout(layout) => Some(Placement::new(layout.clone())),
            _ => None,
        });
        for placement in placements.collect::<Result<Vec<_>, _>>()? {
            self.layouts.insert(placement.get_id(), Arc::new(placement));
        }
        let (mut nodes, mut approvals) = (Vec::new(), BTreeMap::new());
        let mut retired_layouts = BTreeSet::new();
        for record in records {
            match record {
                Record::Layout(_)
                | Record::ConfirmState(_)
                | Record::AcceptKeyLoss(_)
                | Record::AcceptKeyRisk(_) => {}
                Record::Node(node) => nodes.push(node),
                Record::Incarnation(incarnation) => {
                    self.apply_incarnation(incarnation);
                    keep_greater(&mut approvals, incarnation.node_id, incarnation, Ord::cmp);
                }
                Record::RetireLayout(layout_id) => drop(retired_layouts.insert(layout_id)),
                Record::MoveRate(rate) => {
                    self.move_rate = self
                        .move_rate
                        .into_iter()
                        .chain([rate])
                        .max_by_key(|rate| (rate.sequence, Reverse(rate.keys_per_second)));
                }
                Record::Client(client) => self.apply_client(client),
                Record::KeyStatus(record) => self.apply_key_status(record),
                Record::Adopt(digest) => drop(self.resolved_changes.insert(digest)),
                Record::AdoptedHeader(_) => {}
                Record::Lift(body) => {
                    let lifted = SignedChange::from_body(body);
                    self.resolved_changes.insert(lifted.compute_digest());
                    if let Ok(Change::Records { records, .. }) = lifted.parse_body() {
                        let placements = records.into_iter().filter_map(|record| match record {
                            Record::Layout(layout) => Placement::new(layout).ok(),
                            _ => None,
                        });
                        self.lifted_layouts.extend(placements.map(|placement| placement.get_id()));
                    }
                }
            }
        }
        self.retirement_bounds.extend(retired_layouts.last());
        self.retired_layouts.extend(retired_layouts);
        let mut node_ids: BTreeSet<_> = approvals.keys().copied().collect();
        for node in nodes {
            node_ids.insert(node.node_id);
            let approval = approvals.get(&node.node_id).copied();
            self.node_histories.entry(node.node_id).or_default().push((node, approval));
        }
        node_ids.into_iter().for_each(|node_id| self.select_node_record(node_id));
        Ok(())
    }

    fn apply_incarnation(&mut self, incarnation: Incarnation) {
        let Incarnation { node_id, number, proposed_at_ms, .. } = incarnation;
        let digest = incarnation.compute_digest();
        keep_greater(&mut self.incarnations, digest, incarnation, Ord::cmp);
        keep_greater(&mut self.newest_incarnations, node_id, (incarnation, digest), Ord::cmp);
        keep_greater(&mut self.approval_times, (node_id, number), proposed_at_ms, Ord::cmp);
    }

    /// T7: the addresses that came with an abandoned approval are those of the abandoned host.
    fn select_node_record(&mut self, node_id: NodeId) {
        let is_abandoned = |approval: Incarnation| {
            approval.proposed_at_ms < self.approval_times[&(node_id, approval.number)]
        };
        let history = self.node_histories.get(&node_id).into_iter().flatten();
        let ranked = history.map(|(node, approval)| (!approval.is_some_and(is_abandoned), node));
        if let Some((_, node)) = ranked.max() {
            self.nodes.insert(node_id, node.clone());
        }
    }

    fn apply_client(&mut self, client: ClientRecord) {
        match self.clients.get_mut(&client.public_key) {
            Some(current) if current.sequence == client.sequence => {
                current.intersect_grants(&client);
                current.name = current.name.clone().max(client.name);
            }
            _ => keep_greater(&mut self.clients, client.public_key, client, |a, b| {
                a.sequence.cmp(&b.sequence)
            }),
        }
    }

    fn apply_key_status(&mut self, record: KeyStatusRecord) {
        if let KeyStatus::PendingDestruction { not_before_ms } = record.status {
            let subject = (record.key_id, record.sequence);
            keep_greater(&mut self.waiting_periods, subject, not_before_ms, Ord::cmp);
        }
        // T7: a destruction loses every tie.
        let get_rank = |record: &KeyStatusRecord| {
            (record.sequence, record.status != KeyStatus::Destroyed, record.status)
        };
        keep_greater(&mut self.key_statuses, record.key_id, record, |a, b| {
            get_rank(a).cmp(&get_rank(b))
        });
    }
}

pub(super) fn keep_greater<K: Ord, V>(
    map: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    compare: impl Fn(&V, &V) -> Ordering,
) {
    if map.get(&key).is_none_or(|current| compare(&value, current).is_gt()) {
        map.insert(key, value);
    }
}
