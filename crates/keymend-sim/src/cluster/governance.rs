//! Operator actions whose proposals can wait while other changes pass them (T6, T7).

use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{CommitError, KeyStatus, Record, SignedChange};
use keymend_protocol::{KeyId, Node};

use super::Cluster;
use super::operator::{APPROVAL_COUNT, create_operator_set};

/// A rotation that both quorums have approved, and the private keys of its operators.
pub struct RotationProposal {
    /// The rotation.
    pub change: SignedChange,
    /// The new operators.
    pub keys: [SigningKey; 3],
}

impl Cluster {
    /// Signs `records` as one change, which no state contains yet. It has a submission signature,
    /// like a change that was submitted to an offline cluster file (T10).
    pub fn approve_records(&self, records: Vec<Record>) -> SignedChange {
        let (state, keys) = (&self.operators.state, &self.operators.keys[..APPROVAL_COUNT]);
        state.sign_change(&state.propose_records(records), keys, self.get_unix_ms())
    }

    /// Merges the proposal `change` into the operators' state, and submits that to every running
    /// node. Returns false, and submits nothing, if the CLI's own merge would refuse it.
    pub fn publish_proposal(&mut self, change: &SignedChange) -> bool {
        let changes = std::slice::from_ref(change);
        let outcome = self.operators.state.clone().merge_submission(changes);
        if outcome.refused.is_empty() {
            self.certify_changes(Some(change));
            self.operators.state.merge_submission(changes);
            self.publish_state();
        }
        outcome.refused.is_empty()
    }

    /// Merges the changes of the running nodes into the operators' state, like `cluster sync`.
    pub fn sync_operators(&mut self) {
        for node_id in self.list_running_nodes() {
            let state = self.get_node(node_id).get_cluster_state();
            if state.get_digest() != self.operators.state.get_digest() {
                let changes = state.list_portable_changes();
                self.operators.state.merge_changes(&changes);
            }
        }
        self.certify_changes(None);
    }

    /// Publishes the lifting of each omitted change that a running node with the operators' state reports.
    pub fn lift_reported_omissions(&mut self) {
        for node_id in self.list_running_nodes() {
            // A lift can fence a node, which then exits.
            let Some(state) = self.find_node(node_id).map(Node::get_cluster_state) else {
                continue;
            };
            let lifts: Vec<_> =
                state.list_omitted_changes().map(|(_, change)| change.propose_lift()).collect();
            if state.get_digest() == self.operators.state.get_digest() && !lifts.is_empty() {
                self.publish_records(lifts);
            }
        }
    }

    /// Publishes the next status of `key_id`. [`KeyStatus::Enabled`] cancels a destruction.
    pub fn set_key_status(&mut self, key_id: KeyId, status: KeyStatus) {
        self.publish_records(vec![self.operators.state.propose_key_status(key_id, status)]);
    }

    /// Publishes a schedule for the destruction of `key_id` whose waiting period ends now.
    pub fn schedule_destruction(&mut self, key_id: KeyId) {
        let not_before_ms = self.get_unix_ms();
        self.set_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms });
    }

    /// Returns an approved schedule for `key_id` that expires in 5 s, when its `waiting_period` begins.
    pub fn propose_schedule(
        &self,
        key_id: KeyId,
        waiting_period: std::time::Duration,
    ) -> SignedChange {
        let (state, expires_at_ms) = (&self.operators.state, self.get_unix_ms() + 5000);
        let not_before_ms = expires_at_ms + waiting_period.as_millis() as u64;
        let record =
            state.propose_key_status(key_id, KeyStatus::PendingDestruction { not_before_ms });
        let mut signed = state.create_proposal(&state.propose_records(vec![record]), expires_at_ms);
        self.operators.keys[..APPROVAL_COUNT].iter().for_each(|key| signed.add_approval(key));
        signed.add_submission(&self.operators.keys[0], self.get_unix_ms());
        signed
    }

    /// Returns an approved destruction of `key_id`, which completes its present schedule.
    pub fn propose_destruction(&self, key_id: KeyId) -> SignedChange {
        let record = self.operators.state.propose_key_status(key_id, KeyStatus::Destroyed);
        self.approve_records(vec![record])
    }

    /// Returns a rotation to 3 new operators. It omits every change that is signed after this call.
    pub fn propose_rotation(&mut self) -> RotationProposal {
        self.propose_partial_rotation(0)
    }

    /// Like [`Self::propose_rotation`], but keeps the first `kept_count` operators.
    pub fn propose_partial_rotation(&mut self, kept_count: usize) -> RotationProposal {
        let mut keys = [(); 3].map(|()| SigningKey::generate(&mut self.rng));
        keys[..kept_count].clone_from_slice(&self.operators.keys[..kept_count]);
        let rotation = self.operators.state.propose_rotation(create_operator_set(&keys));
        let signers = self.operators.keys[..APPROVAL_COUNT].iter().chain(&keys[..APPROVAL_COUNT]);
        let change = self.operators.state.sign_change(&rotation, signers, self.get_unix_ms());
        RotationProposal { change, keys }
    }

    /// Publishes `proposal`. Its operators sign all later changes.
    #[track_caller]
    pub fn publish_rotation(&mut self, proposal: RotationProposal) {
        assert!(self.publish_proposal(&proposal.change), "another rotation has passed this one");
        self.operators.keys = proposal.keys;
    }

    /// Commits `proposal` with `adoptions` through the nodes' votes. Its operators then sign all
    /// later changes.
    pub fn commit_rotation(
        &mut self,
        proposal: &RotationProposal,
        adoptions: Vec<SignedChange>,
    ) -> Result<(), CommitError> {
        self.commit_changes([vec![proposal.change.clone()], adoptions].concat())?;
        self.set_operator_keys(proposal);
        Ok(())
    }

    /// Lets the operators of `proposal` sign all later changes.
    pub fn set_operator_keys(&mut self, proposal: &RotationProposal) {
        self.operators.keys.clone_from(&proposal.keys);
    }

    /// Publishes the adoption of each change that a rotation has omitted.
    pub fn adopt_omitted_changes(&mut self) {
        self.resolve_omitted_changes(|change| change.propose_adoption().expect("it has records"));
    }

    /// Publishes the lifting of each change that a rotation has omitted.
    pub fn lift_omitted_changes(&mut self) {
        self.resolve_omitted_changes(|change| vec![change.propose_lift()]);
    }

    fn resolve_omitted_changes(&mut self, propose_records: impl Fn(&SignedChange) -> Vec<Record>) {
        let omitted = self.operators.state.list_omitted_changes();
        let mut decisions: Vec<_> = omitted.map(|(_, change)| propose_records(change)).collect();
        // T11: the members of an adopted layout can vote only if their approvals are valid again.
        let is_approval = |record: &Record| matches!(record, Record::Incarnation(_));
        decisions.sort_by_key(|records| !records.iter().any(is_approval));
        for records in decisions {
            self.publish_records(records);
        }
    }
}
