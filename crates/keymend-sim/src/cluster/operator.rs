//! What the operators do: the bootstrap, approvals and layout changes.

use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{
    Cell, Change, ClusterState, Grant, Layout, LogEntry, Member, NodeRecord, OperatorSet,
    Permission, Record, SignedChange, VotePhase, Voters,
};
use keymend_protocol::{ClusterId, NodeId};
use rand::{CryptoRng, RngExt};

use super::{Cluster, Disk};

/// Of 3 operators, this many approve each change.
pub(super) const APPROVAL_COUNT: usize = 2;

pub(super) struct Operators {
    pub(super) keys: [SigningKey; 3],
    /// Contains every change that they have signed.
    pub(super) state: ClusterState,
    /// Whether the simulator certifies an entry for each change of `state`.
    commits_automatically: bool,
    /// Those of the state after the newest entry.
    voters: Option<Voters>,
}

impl Operators {
    pub(super) fn new(rng: &mut impl CryptoRng, has_old_genesis: bool) -> Self {
        let keys = [(); 3].map(|()| SigningKey::generate(rng));
        let operators = create_operator_set(&keys);
        let mut state = ClusterState::create_cluster(rng.random(), operators.clone());
        if has_old_genesis {
            let genesis = Change::Genesis { nonce: [0; 16], operators };
            let genesis = SignedChange::encode_change(None, &genesis);
            state = ClusterState::from_changes(ClusterId(genesis.compute_digest().0), &[genesis])
                .expect("a genesis authenticates itself");
        }
        Self { keys, state, commits_automatically: false, voters: None }
    }
}

pub(super) fn create_operator_set(keys: &[SigningKey; 3]) -> OperatorSet {
    OperatorSet::new(APPROVAL_COUNT, keys.iter().map(SigningKey::get_public_key))
        .expect("the threshold does not exceed the key count")
}

impl Cluster {
    /// Returns the 3 operator keys, of which a change needs 2.
    pub fn get_operator_keys(&self) -> &[SigningKey; 3] {
        &self.operators.keys
    }

    /// Signs `records` as one change, and merges it into the operators' state only.
    #[track_caller]
    pub fn sign_records(&mut self, records: Vec<Record>) -> SignedChange {
        let change = self.approve_records(records);
        let refused = self.operators.state.merge_changes(std::slice::from_ref(&change)).refused;
        assert!(refused.is_empty(), "the change is invalid: {refused:?}");
        self.certify_changes(None);
        change
    }

    /// While this is on, each change of the operators' state gets an entry at once, which the
    /// simulator signs with the voters' keys. Otherwise only a [`super::Submitter`] commits.
    pub fn set_automatic_commits(&mut self, is_enabled: bool) {
        self.operators.commits_automatically = is_enabled;
        self.operators.voters = self.operators.state.get_voters();
    }

    /// Appends an entry with the uncommitted changes and `new_change` to the operators' state, if
    /// commits are automatic.
    pub(super) fn certify_changes(&mut self, new_change: Option<&SignedChange>) {
        let Operators { keys, state, commits_automatically: true, voters: Some(voters) } =
            &self.operators
        else {
            return;
        };
        let mut changes: Vec<_> =
            state.list_uncommitted_changes().map(|(digest, _)| digest).collect();
        let new_digest = new_change.map(SignedChange::compute_digest);
        changes.extend(new_digest.filter(|digest| !state.get_changes().contains_key(digest)));
        if changes.is_empty() {
            return;
        }
        let (index, parents) = (state.get_next_log_index(), state.get_log_heads().clone());
        let mut entry = LogEntry { index, parents, layout: voters.layout, changes }.encode_entry();
        entry.add_submission(&keys[0], self.get_unix_ms());
        for node_id in voters.node_ids.iter().take(voters.quorum) {
            let first = self.machines.iter().find(|machine| machine.node_id == *node_id);
            let key = &first.expect("each voter has had a machine").disk.identity;
            entry.approvals.push(entry.sign_vote(VotePhase::Commit, key));
        }
        let refused = self
            .operators
            .state
            .merge_changes(&Vec::from_iter(new_change.cloned().into_iter().chain([entry])))
            .refused;
        assert!(refused.is_empty(), "the entry is invalid: {refused:?}");
        self.operators.voters = self.operators.state.get_voters();
    }

    /// Submits `changes` to `node_id`, if it is running. Gossip spreads them.
    pub fn submit_changes(&mut self, node_id: NodeId, changes: &[SignedChange]) {
        if self.is_running(node_id) {
            self.with_node(node_id, |node| node.submit_changes(changes));
        }
    }

    /// Signs `records`, and submits the operators' state to every running node.
    #[track_caller]
    pub fn publish_records(&mut self, records: Vec<Record>) {
        self.sign_records(records);
        self.publish_state();
    }

    /// Submits the operators' state to every running node.
    pub(super) fn publish_state(&mut self) {
        let changes = self.list_changes();
        for node_id in self.list_nodes() {
            self.submit_changes(node_id, &changes);
        }
    }

    /// Returns every valid change that the operators have signed, and the log.
    pub fn list_changes(&self) -> Vec<SignedChange> {
        self.operators.state.list_portable_changes()
    }

    /// Returns the record that approves the incarnation key on the disk of `node_id`.
    pub fn propose_approval(&self, node_id: NodeId) -> Record {
        let public_key = self.get_incarnation_key(node_id).get_public_key();
        self.operators.state.propose_incarnation(node_id, public_key, self.get_unix_ms())
    }

    /// Publishes the approval of the incarnation key on the disk of `node_id`.
    pub fn approve_node(&mut self, node_id: NodeId) {
        self.publish_records(vec![self.propose_approval(node_id)]);
    }

    /// Starts and approves a node with the next ID. No layout contains it yet.
    pub fn add_node(&mut self) -> NodeId {
        let node_id = NodeId(self.addresses.len() as u32 + 1);
        self.start_blank_node(node_id);
        let record = Record::Node(self.create_node_record(node_id));
        self.publish_records(vec![record, self.propose_approval(node_id)]);
        node_id
    }

    /// Publishes the planner's next layout, with the `added` nodes and without the `drained`.
    #[track_caller]
    pub fn change_layout(&mut self, added: &[NodeId], drained: &[NodeId]) {
        let added: Vec<_> = added.iter().map(|node_id| self.create_node_record(*node_id)).collect();
        let layout = self.operators.state.propose_layout(&added, drained);
        let layout = layout.expect("the remaining nodes can hold a key");
        self.publish_records(self.operators.state.attach_retirements(layout));
    }

    /// Publishes the retirement of every layout but the newest.
    pub fn retire_old_layouts(&mut self) {
        self.publish_records(self.operators.state.propose_retirement());
    }

    /// Publishes the removal of `node_id`, which fences its incarnation.
    pub fn remove_node(&mut self, node_id: NodeId) {
        let record = NodeRecord { removed: true, ..self.create_node_record(node_id) };
        self.publish_records(vec![self.operators.state.propose_node(record)]);
    }

    /// Returns `node_id` with its zone.
    pub fn create_member(&self, node_id: NodeId) -> Member {
        Member { node_id, zone: format!("zone-{}", node_id.0 % self.options.zone_count) }
    }

    fn create_node_record(&self, node_id: NodeId) -> NodeRecord {
        NodeRecord {
            node_id,
            sequence: 1,
            removed: false,
            zone: self.create_member(node_id).zone,
            peer_address: format!("node-{node_id}.invalid:1"),
            api_address: format!("node-{node_id}.invalid:2"),
        }
    }

    pub(super) fn create_blank_disk(&mut self) -> Disk {
        let identity = SigningKey::generate(&mut self.rng);
        Disk {
            identity,
            changes: self.list_changes(),
            has_stored_state: false,
            entries: Default::default(),
            catalog: Default::default(),
            has_complete_inventory: false,
            has_lost_store: false,
            defers_share_checks: false,
        }
    }

    /// Generates the incarnation keys, signs one change for everything and starts the nodes.
    pub(super) fn bootstrap(&mut self) {
        let node_ids: Vec<_> = (1..=self.options.node_count).map(NodeId).collect();
        let mut records = Vec::new();
        for &node_id in &node_ids {
            let disk = self.create_blank_disk();
            self.add_machine(node_id, disk);
            records.push(Record::Node(self.create_node_record(node_id)));
            records.push(self.propose_approval(node_id));
        }
        let cell_size = self.options.node_count.div_ceil(self.options.cell_count) as usize;
        let cells = (0..).zip(node_ids.chunks(cell_size)).map(|(cell_id, node_ids)| Cell {
            cell_id,
            members: node_ids.iter().map(|node_id| self.create_member(*node_id)).collect(),
            weight: None,
        });
        records.push(Record::Layout(Layout { number: 1, cells: cells.collect() }));
        let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
        let client = self.get_client_key().get_public_key();
        records.push(self.operators.state.propose_client(client, "client".into(), grants.into()));
        self.sign_records(records);
        self.set_automatic_commits(self.options.has_log);
        self.certify_changes(None);
        for node_id in node_ids {
            self.get_machine_mut(node_id).disk.changes = self.list_changes();
            self.start_process(self.get_machine_id(node_id));
        }
    }
}
