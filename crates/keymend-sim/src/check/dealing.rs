//! The checks on the order of dealings: V6 and V7.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::api::{Operation, Request};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::key::{KeyRecord, VersionId};
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::{DealingId, KeyId, NodeId, Seed};

use super::{CheckResult, Checker, require};
use crate::node_set::NodeSet;
use crate::{MachineId, RareState};

#[derive(Default)]
pub(super) struct DealingHistory {
    /// The dealers whose hashes have reached a machine.
    committed_dealers: BTreeMap<(MachineId, DealingId), NodeSet>,
    /// The constant terms of the revealed dealings of creations, with their recipients.
    revealed: BTreeSet<([u8; 33], NodeId)>,
    /// The constant term that a machine revealed last. A repeated plan can yield another.
    latest_terms: BTreeMap<(MachineId, DealingId), [u8; 33]>,
    /// The constant terms that the rushing adversary had seen when it selected a dealing.
    rushed_terms: BTreeSet<[u8; 33]>,
    /// By the origin of a refresh, the versions that existed when it was first requested.
    earlier_versions: BTreeMap<Seed, Vec<VersionId>>,
    /// The versions that would undo a confirmed refresh.
    barred_versions: Vec<(KeyId, VersionId)>,
}

impl Checker {
    pub(super) fn record_commitment(
        &mut self,
        machine_id: MachineId,
        dealer: NodeId,
        dealing_id: DealingId,
    ) {
        self.dealings.committed_dealers.entry((machine_id, dealing_id)).or_default().insert(dealer);
    }

    pub(crate) fn record_rushed_dealing(&mut self, seen_terms: &[[u8; 33]]) {
        self.dealings.rushed_terms.extend(seen_terms);
    }

    /// V6: an honest holder reveals its dealing once, only when it has the other 4 hashes, and never
    /// prepares a creation with a dealing that was selected after that.
    pub(super) fn check_commitment_round(
        &mut self,
        (sender, machine_id): (NodeId, MachineId),
        recipient: NodeId,
        frame: &Frame,
    ) -> CheckResult {
        let (dealing_id, public) = match &frame.message {
            Message::Deal(DealMessage::SubShare { dealing_id, public, .. })
                if public.has_proof() =>
            {
                (dealing_id, public)
            }
            Message::Deal(DealMessage::Prepared { dealing_id, record, .. }) => {
                let term = self.dealings.latest_terms.get(&(machine_id, *dealing_id));
                require!(
                    term.is_none_or(|term| !self.dealings.rushed_terms.contains(term)),
                    "V6",
                    "node_id {sender} prepared key_id {}, whose last dealer had seen the other dealings",
                    record.key_id
                );
                return Ok(());
            }
            _ => return Ok(()),
        };
        let term = public.get_constant_term().0;
        self.dealings.latest_terms.insert((machine_id, *dealing_id), term);
        let dealers = self.dealings.committed_dealers.get(&(machine_id, *dealing_id));
        let dealers = dealers.copied().unwrap_or_default();
        require!(
            dealers.contains(recipient) && dealers.len() >= HOLDER_COUNT - 1,
            "V6",
            "node_id {sender} revealed its dealing to node_id {recipient} with the hashes of only nodes {dealers:?}"
        );
        require!(
            self.dealings.revealed.insert((term, recipient)),
            "V6",
            "node_id {sender} revealed one dealing twice to node_id {recipient}"
        );
        Ok(())
    }

    pub(super) fn record_refresh_request(&mut self, request: &Request) {
        if let Operation::RefreshKey(key_id) = &request.item.operation {
            let versions = self.keys.get(key_id).into_iter().flat_map(|key| key.versions.values());
            let earlier = self.dealings.earlier_versions.entry(request.derive_seed());
            earlier.or_insert_with(|| versions.map(|history| history.id).collect());
        }
    }

    /// Notes that a client has received `record` as the result of its refresh with `origin`.
    pub(super) fn record_confirmed_refresh(&mut self, origin: Seed, record: &KeyRecord) {
        let id = record.compute_version_id();
        let earlier = self.dealings.earlier_versions.get(&origin).into_iter().flatten();
        for version in earlier.filter(|version| record.origin == origin && **version > id) {
            self.dealings.barred_versions.push((record.key_id, *version));
            self.coverage.mark(RareState::RefreshOvertookHigherVersion);
        }
    }

    /// V7: no version that was dealt before a confirmed refresh began replaces it.
    pub(super) fn check_refreshes_last(&self) -> CheckResult {
        for (key_id, version) in &self.dealings.barred_versions {
            let history = self.keys.get(key_id).and_then(|key| key.versions.get(&version.digest));
            require!(
                history.is_none_or(|history| history.settled_by.is_empty()),
                "V7",
                "version {} of key_id {key_id} has settled above a later, confirmed refresh",
                version.number
            );
        }
        Ok(())
    }
}
