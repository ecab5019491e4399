//! Builds the changes and records that follow a cluster state, for operators to approve.

use std::time::Duration;

use keymend_crypto::identity::{PublicKey, SigningKey};

use super::restriction::Subject;
use super::{
    Change, ChangeError, ChangeHeader, ClientRecord, ClusterState, Grant, Incarnation, KeyStatus,
    KeyStatusRecord, Member, MoveRate, NodeRecord, OperatorName, OperatorSet, Record, SignedChange,
    plan_layout,
};
use crate::{BASE_VERSION, ClusterId, KeyId, NodeId, VERSION};

/// T10: the time within which a proposal must be submitted, unless its proposer chooses another.
pub const DEFAULT_PROPOSAL_LIFETIME: Duration = Duration::from_hours(7 * 24);
/// P10: what a revocation, a disabling or a removal adds to the sequence number. Other records add
/// less, so those from a cluster state that lacks the restriction rank below it.
pub(crate) const RESTRICTION_STEP: u64 = 1_000_000;
/// Likewise for a record that takes away some of a client's permissions. It grants the others, so
/// it must rank below a revocation.
const NARROWING_STEP: u64 = 1_000;
/// Likewise for the schedule of a destruction, which the disablings made without it must not undo.
const SCHEDULE_STEP: u64 = 1_000_000_000;
/// The most omitted layouts below a lifted one that no reachable node needs to have.
const MAX_LAYOUT_GAP: u32 = 64;

impl ClusterState {
    /// Returns the state of a new cluster. `nonce` separates clusters with the same `operators`.
    pub fn create_cluster(nonce: [u8; 16], operators: OperatorSet) -> Self {
        let change = Change::Genesis { nonce, operators };
        let mut min_versions = change.get_min_versions();
        // C4: a new cluster has no earlier release to return to.
        if *VERSION > *BASE_VERSION {
            min_versions.node = VERSION.clone();
        }
        let header = ChangeHeader { min_versions, operator_link: None, expires_at_ms: 0 };
        let genesis = SignedChange::encode_change(Some(&header), &change);
        Self::from_changes(ClusterId(genesis.compute_digest().0), &[genesis])
            .expect("the cluster ID is the digest of the genesis")
    }

    /// T10: encodes `change` for the current operators, who must submit it before `expires_at_ms`.
    pub fn create_proposal(&self, change: &Change, expires_at_ms: u64) -> SignedChange {
        let (min_versions, operator_link) =
            (change.get_min_versions(), Some(self.get_operator_link()));
        let header = ChangeHeader { min_versions, operator_link, expires_at_ms };
        SignedChange::encode_change(Some(&header), change)
    }

    /// Returns `change`, approved by all `operators` and submitted by the first at `unix_ms`.
    pub fn sign_change<'a>(
        &self,
        change: &Change,
        operators: impl IntoIterator<Item = &'a SigningKey>,
        unix_ms: u64,
    ) -> SignedChange {
        let mut signed =
            self.create_proposal(change, unix_ms + DEFAULT_PROPOSAL_LIFETIME.as_millis() as u64);
        for operator in operators {
            signed.add_approval(operator);
            if signed.submission.is_none() {
                signed.add_submission(operator, unix_ms);
            }
        }
        signed
    }

    /// T8: returns whether the current quorum has approved `signed`, and it approves a node.
    pub fn is_approved_fencing(&self, signed: &SignedChange) -> bool {
        let is_approval = |record: &Record| matches!(record, Record::Incarnation(_));
        let link = signed.parse_header().ok().flatten().and_then(|header| header.operator_link);
        link == Some(self.get_operator_link())
            && signed.check_approval_count().is_ok()
            && self.get_operators().verify_approvals(signed).is_ok()
            && signed.parse_body().is_ok_and(|change| change.get_records().iter().any(is_approval))
    }

    /// Wraps `records` in a change of this cluster.
    pub fn propose_records(&self, records: Vec<Record>) -> Change {
        Change::Records { cluster_id: self.get_cluster_id(), records }
    }

    /// Returns a rotation to `operators` that carries every current change forward.
    pub fn propose_rotation(&self, operators: OperatorSet) -> Change {
        let digests = self.get_changes().keys().copied();
        Change::Rotation {
            cluster_id: self.get_cluster_id(),
            previous: self.get_operator_link(),
            operators,
            carried: digests.filter(|digest| !self.get_operator_chain().contains(digest)).collect(),
            requires_new_quorum: true,
        }
    }

    /// Returns `node` with the next sequence number of its node ID.
    pub fn propose_node(&self, node: NodeRecord) -> Record {
        let previous = self.get_nodes().get(&node.node_id).map_or(0, |node| node.sequence);
        let step = if node.removed { RESTRICTION_STEP } else { 1 };
        Record::Node(NodeRecord { sequence: previous + step, ..node })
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

    /// X3: returns the number of the layout that an import of lost keys adds. It skips the lifted
    /// layouts, whose versions the holders keep, but none after a long gap, which retired keys can choose.
    pub fn compute_restore_layout_number(&self) -> u32 {
        let next = self.get_newest_layout().map_or(0, |layout| layout.get_id().number) + 1;
        let lifted_ids = self.records.lifted_layouts.keys();
        lifted_ids.fold(next, |number, lifted| match lifted.number.checked_sub(number) {
            Some(gap) if gap <= MAX_LAYOUT_GAP => lifted.number + 1,
            _ => number,
        })
    }

    /// Returns the record that replaces the grants of the client `public_key`, and keeps its expiry.
    pub fn propose_client(
        &self,
        public_key: PublicKey,
        name: String,
        grants: Vec<Grant>,
    ) -> Record {
        let expires_at_ms = self.get_client_expiry(&public_key).filter(|_| !grants.is_empty());
        self.propose_client_record(ClientRecord {
            public_key,
            sequence: 0,
            name,
            grants,
            expires_at_ms,
        })
    }

    /// Returns `client` with the next sequence number of its key.
    pub fn propose_client_record(&self, mut client: ClientRecord) -> Record {
        let previous = self.get_clients().get(&client.public_key);
        client.sequence = previous.map_or(0, |client| client.sequence);
        client.sequence += match previous {
            _ if client.grants.is_empty() => RESTRICTION_STEP,
            Some(previous) if !client.has_all_permissions_of(previous) => NARROWING_STEP,
            _ => 1 + self.count_repeated_restrictions(Subject::Client(client.public_key)),
        };
        Record::Client(client)
    }

    /// Returns the record that gives `name` to the operator `public_key`.
    pub fn propose_operator_name(&self, public_key: PublicKey, name: String) -> Record {
        let previous = self.records.operator_names.values.get(&public_key);
        let sequence = previous.map_or(0, |record| record.sequence) + 1;
        Record::OperatorName(OperatorName { public_key, sequence, name })
    }

    /// Returns the record that sets the status of `key_id`.
    pub fn propose_key_status(&self, key_id: KeyId, status: KeyStatus) -> Record {
        let previous = self.find_status_record(&key_id);
        // T7: a destruction and a cancellation both directly follow their schedule.
        let is_unscheduled = previous.is_none_or(|record| record.status <= KeyStatus::Disabled);
        let step = match status {
            KeyStatus::PendingDestruction { .. } if is_unscheduled => SCHEDULE_STEP,
            KeyStatus::Disabled | KeyStatus::Destroyed if is_unscheduled => RESTRICTION_STEP,
            KeyStatus::Enabled => 1 + self.count_repeated_restrictions(Subject::Key(key_id)),
            _ => 1,
        };
        let sequence = previous.map_or(0, |record| record.sequence) + step;
        Record::KeyStatus(KeyStatusRecord { key_id, sequence, status })
    }

    /// Returns the record that limits each node to `keys_per_second` moves.
    pub fn propose_move_rate(&self, keys_per_second: u32) -> Record {
        Record::MoveRate(MoveRate { sequence: self.get_move_rate().sequence + 1, keys_per_second })
    }
}

impl Record {
    /// Returns whether this record can directly follow a revocation or a disabling of its subject
    /// that has the number `sequence`.
    pub fn can_follow_restriction(&self, sequence: u64) -> bool {
        let (own_sequence, step) = match self {
            Self::Client(client) if client.grants.is_empty() => (client.sequence, RESTRICTION_STEP),
            Self::Client(client) => (client.sequence, 1),
            Self::KeyStatus(key) => match key.status {
                KeyStatus::Enabled => (key.sequence, 1),
                KeyStatus::PendingDestruction { .. } => (key.sequence, SCHEDULE_STEP),
                KeyStatus::Disabled => (key.sequence, RESTRICTION_STEP),
                KeyStatus::Destroyed => return false,
            },
            _ => return false,
        };
        sequence.checked_add(step) == Some(own_sequence)
    }
}

impl SignedChange {
    /// T6: returns the records with which the new quorum adopts this omitted change.
    pub fn propose_adoption(&self) -> Result<Vec<Record>, ChangeError> {
        let Change::Records { records, .. } = self.parse_body()? else {
            return Err(ChangeError::Malformed("only a change of records can be adopted".into()));
        };
        let header = self.parse_header()?.map(Record::AdoptedHeader);
        Ok([Record::Adopt(self.compute_digest())]
            .into_iter()
            .chain(header)
            .chain(records)
            .collect())
    }

    /// T6: returns the record with which the new quorum lifts this omitted change.
    pub fn propose_lift(&self) -> Record {
        Record::Lift(self.body.clone().into())
    }
}
