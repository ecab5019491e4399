//! Builds the records that supersede those of a cluster state, for operators to approve.

use keymend_crypto::identity::PublicKey;

use super::{
    Change, ChangeError, ClientRecord, ClusterState, Grant, Incarnation, KeyStatus,
    KeyStatusRecord, Member, MoveRate, NodeRecord, Record, SignedChange, plan_layout,
};
use crate::{KeyId, NodeId};

/// P10: what a revocation or a disabling adds to the sequence number. Other records add 1, so those
/// from a cluster state that lacks the restriction rank below it.
const RESTRICTION_STEP: u64 = 1_000_000;

impl ClusterState {
    /// Returns `node` with the next sequence number of its node ID.
    pub fn propose_node(&self, node: NodeRecord) -> Record {
        let previous = self.get_nodes().get(&node.node_id).map_or(0, |node| node.sequence);
        Record::Node(NodeRecord { sequence: previous + 1, ..node })
    }

    /// Returns the record that makes `public_key` the current incarnation of `node_id`.
    pub fn propose_incarnation(
        &self,
        node_id: NodeId,
        public_key: PublicKey,
        proposed_at_ms: u64,
    ) -> Record {
        let incarnations =
            self.get_incarnations().values().filter(|other| other.node_id == node_id);
        let previous = incarnations.map(|other| other.number).max().unwrap_or(0);
        Record::Incarnation(Incarnation {
            node_id,
            number: previous + 1,
            proposed_at_ms,
            public_key,
        })
    }

    /// Returns the successor of the newest layout, with the `added` nodes and without the `drained`.
    pub fn propose_layout(
        &self,
        added: &[NodeRecord],
        drained: &[NodeId],
    ) -> Result<Record, ChangeError> {
        let previous = self.get_newest_layout().map(|placement| placement.get_layout());
        let cells = previous.iter().flat_map(|layout| &layout.cells);
        let retained = cells
            .flat_map(|cell| &cell.members)
            .filter(|member| !drained.contains(&member.node_id));
        let added =
            added.iter().map(|node| Member { node_id: node.node_id, zone: node.zone.clone() });
        plan_layout(previous, &retained.cloned().chain(added).collect::<Vec<_>>())
            .map(Record::Layout)
    }

    /// Returns the record that replaces the grants of the client `public_key`.
    pub fn propose_client(
        &self,
        public_key: PublicKey,
        name: String,
        grants: Vec<Grant>,
    ) -> Record {
        let previous = self.get_clients().get(&public_key).map_or(0, |client| client.sequence);
        let step = if grants.is_empty() { RESTRICTION_STEP } else { 1 };
        Record::Client(ClientRecord { public_key, sequence: previous + step, name, grants })
    }

    /// Returns the record that sets the status of `key_id`.
    pub fn propose_key_status(&self, key_id: KeyId, status: KeyStatus) -> Record {
        let previous = self.get_key_statuses().get(&key_id);
        // T7: a destruction and a cancellation both directly follow their schedule.
        let was_enabled = previous.is_none_or(|record| record.status == KeyStatus::Enabled);
        let step = if was_enabled && status != KeyStatus::Enabled { RESTRICTION_STEP } else { 1 };
        let sequence = previous.map_or(0, |record| record.sequence) + step;
        Record::KeyStatus(KeyStatusRecord { key_id, sequence, status })
    }

    /// Returns the record that limits each node to `keys_per_second` moves.
    pub fn propose_move_rate(&self, keys_per_second: u32) -> Record {
        Record::MoveRate(MoveRate { sequence: self.get_move_rate().sequence + 1, keys_per_second })
    }
}

impl SignedChange {
    /// T6: returns the records with which the new quorum adopts this omitted change.
    pub fn propose_adoption(&self) -> Result<Vec<Record>, ChangeError> {
        let Change::Records { records, .. } = self.parse_body()? else {
            return Err(ChangeError::Malformed("only a change of records can be adopted".into()));
        };
        Ok([Record::Adopt(self.compute_digest())].into_iter().chain(records).collect())
    }

    /// T6: returns the record with which the new quorum lifts this omitted change.
    pub fn propose_lift(&self) -> Record {
        Record::Lift(self.body.clone())
    }
}
