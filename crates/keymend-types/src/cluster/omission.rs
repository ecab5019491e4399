//! T6: what remains of the changes that were applied here and that a rotation then omitted.
//!
//! Retired keys may have signed them, so they grant nothing, and they never spread: they are outside
//! the state digest. What they forbid stays forbidden until the new quorum adopts or lifts them.

use std::collections::{BTreeMap, BTreeSet};

use super::view::{RecordView, keep_greater};
use super::{Change, ClientRecord, Incarnation, KeyStatus, Record, SignedChange};
use crate::{ChangeDigest, KeyId, NodeId};

/// The prohibitions of the omitted changes that are neither adopted nor lifted.
#[derive(Clone, Debug, Default)]
pub(super) struct Restrictions {
    /// Those changes.
    pub(super) digests: BTreeSet<ChangeDigest>,
    pub(super) has_layout: bool,
    pub(super) max_move_rate: Option<u32>,
    pub(super) disabled_keys: BTreeSet<KeyId>,
    /// The keys with a status that may cancel or postpone a destruction.
    pub(super) protected_keys: BTreeSet<KeyId>,
    newest_incarnations: BTreeMap<NodeId, Incarnation>,
    removed_nodes: BTreeSet<NodeId>,
    clients: Vec<ClientRecord>,
}

impl Restrictions {
    pub(super) fn from_changes<'a>(
        changes: impl Iterator<Item = (&'a ChangeDigest, &'a SignedChange)>,
    ) -> Self {
        let mut restrictions = Self::default();
        for (digest, signed) in changes {
            restrictions.digests.insert(*digest);
            if let Ok(Change::Records { records, .. }) = signed.parse_body() {
                records.into_iter().for_each(|record| restrictions.add_record(record));
            }
        }
        restrictions
    }

    fn add_record(&mut self, record: Record) {
        match record {
            Record::Node(node) => self.removed_nodes.extend(node.removed.then_some(node.node_id)),
            Record::Incarnation(approval) => {
                keep_greater(&mut self.newest_incarnations, approval.node_id, approval, Ord::cmp);
            }
            Record::Layout(_) => self.has_layout = true,
            Record::MoveRate(rate) => {
                self.max_move_rate =
                    self.max_move_rate.into_iter().chain([rate.keys_per_second]).min();
            }
            Record::Client(client) => self.clients.push(client),
            Record::KeyStatus(record) => {
                if record.status != KeyStatus::Enabled {
                    self.disabled_keys.insert(record.key_id);
                }
                if record.status != KeyStatus::Destroyed {
                    self.protected_keys.insert(record.key_id);
                }
            }
            Record::RetireLayout(_)
            | Record::ConfirmState(_)
            | Record::AcceptKeyLoss(_)
            | Record::AcceptKeyRisk(_)
            | Record::Adopt(_)
            | Record::AdoptedHeader(_)
            | Record::Lift(_) => {}
        }
    }

    /// Removes nodes and narrows the clients' grants in `view`. Repeating this has no effect.
    pub(super) fn restrict_view(&self, view: &mut RecordView) {
        for node_id in &self.removed_nodes {
            view.nodes.entry(*node_id).and_modify(|node| node.removed = true);
        }
        for omitted in &self.clients {
            let client = view.clients.entry(omitted.public_key);
            client.and_modify(|client| client.intersect_grants(omitted));
        }
    }

    /// Returns whether an omitted approval replaced `incarnation`.
    pub(super) fn is_fenced(&self, incarnation: &Incarnation) -> bool {
        self.newest_incarnations.get(&incarnation.node_id).is_some_and(|omitted| {
            omitted > incarnation && omitted.public_key != incarnation.public_key
        })
    }
}
