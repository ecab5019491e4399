//! The operators' mistakes (P10): approved proposals that are submitted after others have passed them.
//!
//! Whoever has such a file can post it to any node, so no check of the CLI applies.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{KeyStatus, SignedChange};
use keymend_protocol::{ChangeDigest, NodeId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::profile::choose;
use super::{Simulation, note};
use crate::RareState;
use crate::check::is_approved;
use crate::cluster::RotationProposal;

/// The proposals that the operators have approved and not merged into their own state.
#[derive(Default)]
pub(super) struct Proposals {
    outdated: Vec<SignedChange>,
    /// For each node, its latest approval and the abandoned one with the same incarnation number.
    tied_approvals: BTreeMap<NodeId, [ChangeDigest; 2]>,
    rotation: Option<RotationProposal>,
}

impl Simulation {
    /// Schedules the destruction of a key, approves it, and cancels it.
    pub(super) fn cancel_destruction(&mut self) {
        let key_id = self.draw_key();
        note!(self, "schedule the destruction of {key_id}, approve it, and cancel it");
        self.cluster.schedule_destruction(key_id);
        let destruction = self.cluster.propose_destruction(key_id);
        let status =
            self.cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
        let cancellation = self.publish_records(vec![status]);
        self.checker.mistakes.record_cancellation(&self.cluster, key_id, cancellation);
        self.keep_outdated_proposal(destruction);
    }

    /// The last shares of a partly erased key block a retirement until the operators destroy it.
    pub(super) fn destroy_erased_keys(&mut self) {
        for (&key_id, _) in self.checker.keys.iter().filter(|(_, key)| key.is_destroyed()) {
            note!(self, "destroy {key_id} again");
            self.cluster.schedule_destruction(key_id);
            self.cluster.set_key_status(key_id, KeyStatus::Destroyed);
        }
    }

    /// Approves the blank disk of `node_id`, sometimes just after a host that is never used.
    pub(super) fn approve_replacement(&mut self, node_id: NodeId) {
        let abandoned = (self.profile.makes_mistakes && self.rng.random()).then(|| {
            let public_key = SigningKey::generate(&mut self.rng).get_public_key();
            let (state, unix_ms) = (self.cluster.get_cluster_state(), self.cluster.get_unix_ms());
            self.cluster.approve_records(vec![state.propose_incarnation(
                node_id,
                public_key,
                unix_ms - 1,
            )])
        });
        let approval = self.publish_records(vec![self.cluster.propose_approval(node_id)]);
        self.proposals.tied_approvals.remove(&node_id);
        if let Some(abandoned) = abandoned {
            let digests = [&approval, &abandoned].map(SignedChange::compute_digest);
            self.proposals.tied_approvals.insert(node_id, digests);
            self.keep_outdated_proposal(abandoned);
        }
    }

    /// T7: nodes that received an abandoned approval first refuse the submission of the later one.
    /// Only if no honest peer can give it to them, the operators approve the node again.
    pub(super) fn repeat_refused_approvals(&mut self) {
        for (node_id, [approval, abandoned]) in self.proposals.tied_approvals.clone() {
            let peers = self.list_running_nodes() - self.checker.byzantine - node_id.into();
            let is_known = |digest| {
                peers.iter().filter(|peer| is_approved(&self.cluster, *peer)).any(|peer| {
                    self.cluster
                        .get_node(peer)
                        .get_cluster_state()
                        .get_changes()
                        .contains_key(digest)
                })
            };
            if is_known(&abandoned) && !is_known(&approval) && is_approved(&self.cluster, node_id) {
                note!(self, "approve node {node_id} again");
                self.proposals.tied_approvals.remove(&node_id);
                self.publish_records(vec![self.cluster.propose_approval(node_id)]);
            }
        }
    }

    /// Sometimes also posts `proposal` at once, before the change that passed it has spread.
    fn keep_outdated_proposal(&mut self, proposal: SignedChange) {
        if self.rng.random_bool(0.25) {
            self.post_proposal(&proposal);
        }
        self.proposals.outdated.push(proposal);
    }

    pub(super) fn submit_outdated_proposal(&mut self) {
        if let Some(proposal) = self.proposals.outdated.choose(&mut self.rng).cloned() {
            self.checker.coverage.mark(RareState::OutdatedProposalSubmitted);
            self.post_proposal(&proposal);
        }
    }

    /// Approves a rotation, which reaches the nodes only after other changes have.
    pub(super) fn rotate_late(&mut self) {
        if self.proposals.rotation.is_some() {
            return;
        }
        let rotation = self.cluster.propose_rotation();
        let change = rotation.change.clone();
        note!(self, "approve the rotation {}", change.compute_digest());
        self.proposals.rotation = Some(rotation);
        self.checker.mistakes.start_rotation(&self.cluster);
        let delay = self.draw_duration(4 * self.profile.max_gap);
        self.schedule(delay, move |simulation| simulation.post_proposal(&change));
        let delay = delay + self.draw_duration(Duration::from_secs(8));
        self.schedule(delay, Self::finish_rotation);
    }

    /// The operators learn of the rotation, and adopt every change that it omitted.
    pub(super) fn finish_rotation(&mut self) {
        if let Some(rotation) = self.proposals.rotation.take() {
            note!(self, "adopt the changes that the rotation omitted");
            self.cluster.publish_rotation(rotation);
            self.checker.mistakes.finish_rotation(&self.cluster);
            self.cluster.adopt_omitted_changes();
        }
    }

    fn post_proposal(&mut self, proposal: &SignedChange) {
        let probability = choose(&mut self.rng, &[0.2, 1.0]);
        let recipients = self.draw_nodes(probability);
        note!(self, "post the proposal {} to nodes {recipients:?}", proposal.compute_digest());
        for node_id in recipients.iter() {
            self.cluster.submit_changes(node_id, std::slice::from_ref(proposal));
        }
    }
}

#[cfg(test)]
mod tests {
    use keymend_protocol::api::{ErrorCode, Operation, Response};
    use keymend_protocol::message::Message;

    use super::super::profile::Profile;
    use super::*;
    use crate::{ClusterOptions, TraceLevel, Verdict, create_sign_arguments};

    /// T6: the key is disabled only between the rotation and the adoptions, with no check between them.
    #[test]
    fn omitted_schedule_may_end_an_open_signing_request() {
        let mut rng = rand::SeedableRng::seed_from_u64(0);
        let mut profile = Profile::generate(&mut rng);
        profile.options = ClusterOptions { node_count: 7, ..ClusterOptions::default() };
        profile.initial_key_count = 1;
        let mut simulation = Simulation::from_profile(profile, rng, TraceLevel::Off);
        simulation.create_initial_keys().unwrap();
        let key_id = simulation.list_confirmed_keys()[0];
        let holder = simulation.cluster.get_holders(key_id)[0];
        let request = simulation.cluster.create_request(Operation::GetKey(key_id));
        let handle = simulation.send_request(holder.into(), request).unwrap();
        simulation.run_for(Duration::from_secs(1)).unwrap();
        let Ok(Response::Key(key)) = simulation.cluster.find_reply(handle).unwrap().result.clone()
        else {
            panic!("the read of key_id {key_id} failed")
        };

        simulation.proposals.rotation = Some(simulation.cluster.propose_rotation());
        simulation.checker.mistakes.start_rotation(&simulation.cluster);
        // The omitted layout and approvals end the attempt, so the node routes the request again.
        let drained = simulation.cluster.get_holders(key_id)[4];
        let added = simulation.cluster.add_node();
        simulation.cluster.change_layout(&[added], &[drained]);
        simulation.run_for(Duration::from_secs(10)).unwrap();
        for node_id in simulation.cluster.get_holders(key_id).into_iter().filter(|id| *id != holder)
        {
            simulation.cluster.replace_node(node_id);
            simulation.run_for(Duration::from_secs(10)).unwrap();
        }
        simulation.cluster.schedule_destruction(key_id);
        let state = simulation.cluster.get_cluster_state();
        let status = state.propose_key_status(key_id, KeyStatus::Enabled);
        let cancellation = simulation.publish_records(vec![status]);
        simulation.checker.mistakes.record_cancellation(&simulation.cluster, key_id, cancellation);
        simulation.run_for(Duration::from_secs(1)).unwrap();

        simulation.cluster.set_frame_hook(|_, _, frame| match frame.message {
            Message::Sign(_) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let operation = Operation::Sign(create_sign_arguments(&key, [7; 32]));
        let request = simulation.cluster.create_request(operation);
        let handle = simulation.send_request(holder.into(), request).unwrap();
        simulation.run_for(Duration::from_millis(10)).unwrap();
        simulation.finish_rotation();
        simulation.run_for(Duration::from_secs(1)).unwrap();
        let result = &simulation.cluster.find_reply(handle).unwrap().result;
        assert!(
            result.as_ref().is_err_and(|error| error.code == ErrorCode::KeyDisabled),
            "{result:?}"
        );
    }
}
