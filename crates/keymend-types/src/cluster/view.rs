//! What the records of a set of changes amount to. No result depends on their order.
//!
//! T6: retired keys may have signed an omitted change, so it grants nothing. What it forbids stays
//! forbidden until the new quorum adopts or lifts it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use super::freeze::FreezeTable;
use super::policy::PolicyTable;
use super::restriction::RestrictionTable;
use super::schedule::Schedule;
use super::shared_map::{MutableMap, SharedMap};
use super::subject::SubjectMap;
use super::{
    Change, ChangeError, ClientRecord, Incarnation, KeyStatus, KeyStatusRecord, LayoutId, MoveRate,
    NodeRecord, OperatorName, Placement, Record, RetirementTarget, SignedChange,
};
use crate::transfer::{CarriedTable, Import, RecoverySet};
use crate::{ChangeDigest, ImportId, IncarnationDigest, KeyId, NodeId};

/// A node record, with the approval that came with it.
type NodeVersion = (NodeRecord, Option<Incarnation>);

/// Each merge in a job starts with a copy, so copies share the maps that grow with the cluster.
#[derive(Clone, Debug, Default)]
pub(super) struct RecordView {
    pub(super) nodes: Arc<SubjectMap<NodeId, NodeRecord, BTreeMap<NodeId, NodeRecord>>>,
    /// Every record of each node, with the approval of that node in the same change.
    node_histories: Arc<BTreeMap<NodeId, Vec<NodeVersion>>>,
    pub(super) incarnations: Arc<BTreeMap<IncarnationDigest, Incarnation>>,
    pub(super) newest_incarnations: Arc<BTreeMap<NodeId, (Incarnation, IncarnationDigest)>>,
    /// The latest `proposed_at_ms` under each node and incarnation number.
    approval_times: Arc<BTreeMap<(NodeId, u64), u64>>,
    pub(super) layouts: BTreeMap<LayoutId, Arc<Placement>>,
    /// The changes that contain each of those.
    pub(super) layout_changes: BTreeMap<LayoutId, Vec<ChangeDigest>>,
    pub(super) retired_layouts: BTreeSet<LayoutId>,
    /// The changes that retire each of those.
    pub(super) retirements: BTreeMap<LayoutId, Vec<ChangeDigest>>,
    /// The highest layout of each change that retires layouts.
    pub(super) retirement_bounds: BTreeSet<LayoutId>,
    /// Empty for the retirements of releases up to 0.2.0-alpha.2.
    pub(super) retirement_targets: BTreeSet<RetirementTarget>,
    pub(super) move_rate: SubjectMap<(), MoveRate>,
    pub(super) clients: SubjectMap<PublicKey, ClientRecord>,
    /// The records that have grants. A revocation has no expiry (C2), so these keep it.
    pub(super) unrevoked_clients: SubjectMap<PublicKey, ClientRecord>,
    pub(super) key_statuses: SubjectMap<KeyId, KeyStatusRecord>,
    /// The schedule with the latest `not_before_ms` under each key and sequence number.
    pub(super) schedules: SharedMap<(KeyId, u64), Schedule>,
    /// The highest sequence number of each key's destructions, the cancelled ones included, and its change.
    pub(super) destructions: SharedMap<KeyId, (u64, ChangeDigest)>,
    pub(super) restrictions: RestrictionTable,
    pub(super) policies: PolicyTable,
    pub(super) freezes: FreezeTable,
    pub(super) operator_names: SubjectMap<PublicKey, OperatorName>,
    pub(super) imports: BTreeMap<ImportId, Import>,
    pub(super) cancelled_imports: BTreeSet<ImportId>,
    pub(super) carried: CarriedTable,
    pub(super) recovery_set: SubjectMap<(), RecoverySet>,
    /// T6: the omitted changes that are neither adopted nor lifted.
    pub(super) omitted_changes: BTreeSet<ChangeDigest>,
    /// The newest approval of each node in those changes.
    omitted_incarnations: BTreeMap<NodeId, Incarnation>,
    pub(super) has_omitted_layout: bool,
    /// T6: the omitted changes that the operators have adopted or lifted.
    pub(super) resolved_changes: BTreeSet<ChangeDigest>,
    /// The layouts in the lifted changes.
    pub(super) lifted_layouts: BTreeMap<LayoutId, Arc<Placement>>,
    /// L2: the keys that the lifted changes destroy. Their shares may be erased.
    pub(super) lifted_destructions: BTreeSet<KeyId>,
}

impl RecordView {
    /// Applies the `records` of the change `digest`, or none of them if a layout is invalid.
    pub(super) fn apply_records(
        &mut self,
        digest: ChangeDigest,
        records: Vec<Record>,
        is_omitted: bool,
    ) -> Result<(), ChangeError> {
        if is_omitted {
            self.omitted_changes.insert(digest);
        } else {
            for placement in build_placements(&records).collect::<Result<Vec<_>, _>>()? {
                self.layout_changes.entry(placement.get_id()).or_default().push(digest);
                self.layouts.insert(placement.get_id(), Arc::new(placement));
            }
        }
        let (mut nodes, mut approvals) = (Vec::new(), BTreeMap::new());
        let mut retired_layouts = BTreeSet::new();
        let adopted = list_adopted_changes(&records);
        let original_digest = adopted.last().copied().unwrap_or(digest);
        let adopted_expiry_ms = records.iter().rev().find_map(|record| match record {
            Record::AdoptedHeader(header) => Some(header.expires_at_ms),
            _ => None,
        });
        for record in records {
            if !is_omitted {
                self.restrictions.insert_record([digest, original_digest], &record);
            }
            match record {
                Record::Policy(policy) => {
                    self.policies.insert_record(original_digest, policy, is_omitted)
                }
                Record::Freeze(freeze) => self.freezes.insert_freeze(digest, &adopted, freeze),
                Record::MoveRate(rate) => self.move_rate.insert_record((), rate, is_omitted),
                Record::Client(client) => {
                    if !client.grants.is_empty() {
                        let copy = client.clone();
                        self.unrevoked_clients.insert_record(client.public_key, copy, is_omitted);
                    }
                    self.clients.insert_record(client.public_key, client, is_omitted);
                }
                Record::KeyStatus(record) => {
                    self.apply_key_status(record, (original_digest, adopted_expiry_ms), is_omitted)
                }
                Record::RecoverySet(set) => self.recovery_set.insert_record((), set, is_omitted),
                Record::CarriedRestriction(record) => {
                    self.carried.insert_record(record, is_omitted)
                }
                Record::CancelImport(import_id) => drop(self.cancelled_imports.insert(import_id)),
                Record::Layout(_) => self.has_omitted_layout |= is_omitted,
                Record::Node(node) if is_omitted => {
                    Arc::make_mut(&mut self.nodes).insert_record(node.node_id, node, true)
                }
                Record::Node(node) => nodes.push(node),
                Record::Incarnation(approval) if is_omitted => {
                    keep_greater(&mut self.omitted_incarnations, approval.node_id, approval);
                }
                Record::Incarnation(approval) => {
                    self.apply_incarnation(approval);
                    keep_greater(&mut approvals, approval.node_id, approval);
                }
                // T6: a record that can forbid something belongs above this arm.
                _ if is_omitted => {}
                Record::OperatorName(name) => {
                    self.operator_names.insert_record(name.public_key, name, false)
                }
                Record::RetireLayout(layout_id) => drop(retired_layouts.insert(layout_id)),
                Record::RetirementTarget(target) => drop(self.retirement_targets.insert(target)),
                Record::Import(import) => drop(self.imports.insert(import.compute_id(), *import)),
                Record::Adopt(adopted) => drop(self.resolved_changes.insert(adopted)),
                Record::Lift(body) => {
                    self.apply_lift(&SignedChange::from_body(body), !adopted.is_empty())
                }
                Record::ConfirmState(_)
                | Record::AcceptKeyLoss(_)
                | Record::AcceptKeyRisk(_)
                | Record::OverrideLock(_)
                | Record::ClusterVersion(_)
                | Record::Annotation(_)
                | Record::AdoptedHeader(_) => {}
            }
        }
        self.retirement_bounds.extend(retired_layouts.last());
        for layout_id in &retired_layouts {
            self.retirements.entry(*layout_id).or_default().push(digest);
        }
        self.retired_layouts.extend(retired_layouts);
        let mut node_ids: BTreeSet<_> = approvals.keys().copied().collect();
        for node in nodes {
            node_ids.insert(node.node_id);
            let approval = approvals.get(&node.node_id).copied();
            Arc::make_mut(&mut self.node_histories)
                .entry(node.node_id)
                .or_default()
                .push((node, approval));
        }
        node_ids.into_iter().for_each(|node_id| self.select_node_record(node_id));
        Ok(())
    }

    fn apply_key_status(
        &mut self,
        record: KeyStatusRecord,
        (change, adopted_expiry_ms): (ChangeDigest, Option<u64>),
        is_omitted: bool,
    ) {
        match record.status {
            _ if is_omitted => {}
            KeyStatus::PendingDestruction { not_before_ms } => {
                let schedule = Schedule { not_before_ms, change, adopted_expiry_ms };
                keep_greater(&mut self.schedules, (record.key_id, record.sequence), schedule);
            }
            KeyStatus::Destroyed => {
                keep_greater(&mut self.destructions, record.key_id, (record.sequence, change))
            }
            KeyStatus::Enabled | KeyStatus::Disabled => {}
        }
        self.key_statuses.insert_record(record.key_id, record, is_omitted);
    }

    fn apply_lift(&mut self, lifted: &SignedChange, is_adopted: bool) {
        self.resolved_changes.insert(lifted.compute_digest());
        if let Ok(Change::Records { records, .. }) = lifted.parse_body() {
            self.freezes.lift_change(lifted.compute_digest(), &records);
            if is_adopted {
                self.freezes.lift_adoptions(lifted.compute_digest(), &records);
            }
            self.lifted_destructions.extend(records.iter().filter_map(|record| match record {
                Record::KeyStatus(key) if key.status == KeyStatus::Destroyed => Some(key.key_id),
                _ => None,
            }));
            let placements = build_placements(&records).flatten();
            self.lifted_layouts.extend(placements.map(|layout| (layout.get_id(), layout.into())));
        }
    }

    fn apply_incarnation(&mut self, incarnation: Incarnation) {
        let Incarnation { node_id, number, proposed_at_ms, .. } = incarnation;
        let digest = incarnation.compute_digest();
        keep_greater(Arc::make_mut(&mut self.incarnations), digest, incarnation);
        keep_greater(Arc::make_mut(&mut self.newest_incarnations), node_id, (incarnation, digest));
        keep_greater(Arc::make_mut(&mut self.approval_times), (node_id, number), proposed_at_ms);
    }

    /// T7: the addresses that came with an abandoned approval are those of the abandoned host.
    fn select_node_record(&mut self, node_id: NodeId) {
        let is_abandoned = |approval: Incarnation| {
            approval.proposed_at_ms < self.approval_times[&(node_id, approval.number)]
        };
        let history = self.node_histories.get(&node_id).into_iter().flatten();
        let (abandoned, others): (Vec<_>, Vec<_>) =
            history.partition(|(_, approval)| approval.is_some_and(is_abandoned));
        let nodes = Arc::make_mut(&mut self.nodes);
        nodes.values.remove(&node_id);
        for (node, _) in if others.is_empty() { abandoned } else { others } {
            nodes.insert_record(node_id, node.clone(), false);
        }
    }

    /// T6: returns whether an omitted approval replaced `incarnation`.
    pub(super) fn is_fenced(&self, incarnation: &Incarnation) -> bool {
        self.omitted_incarnations.get(&incarnation.node_id).is_some_and(|omitted| {
            omitted > incarnation && omitted.public_key != incarnation.public_key
        })
    }
}

/// Returns the changes that `records` adopt, the original last. An adoption can itself be adopted.
fn list_adopted_changes(records: &[Record]) -> Vec<ChangeDigest> {
    let digests = records.iter().filter_map(|record| match record {
        Record::Adopt(digest) => Some(*digest),
        _ => None,
    });
    digests.collect()
}

fn build_placements(records: &[Record]) -> impl Iterator<Item = Result<Placement, ChangeError>> {
    records.iter().filter_map(|record| match record {
        Record::Layout(layout) => Some(Placement::new(layout.clone())),
        _ => None,
    })
}

fn keep_greater<K, V: Ord>(map: &mut impl MutableMap<K, V>, key: K, value: V) {
    if map.get_mut(&key).is_none_or(|current| value > *current) {
        map.insert_value(key, value);
    }
}
