//! The operators' mistakes (P10): approved proposals that are submitted after others have passed them.
//!
//! Whoever has such a file can post it to any node, so no check of the CLI applies.

use std::time::Duration;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{KeyStatus, SignedChange};
use rand::RngExt;

use super::profile::choose;
use super::{Simulation, note};
use crate::RareState;
use crate::cluster::RotationProposal;

/// The proposals that the operators have approved and not merged into their own state.
#[derive(Default)]
pub(super) struct Proposals {
    /// Each with the change that passed it, until every node has stored that one.
    outdated: Vec<(SignedChange, Option<SignedChange>)>,
    rotation: Option<RotationProposal>,
}

impl Simulation {
    /// Schedules the destruction of a key, approves it, and cancels it.
    pub(super) fn cancel_destruction(&mut self) {
        // A rotation would omit these changes, and a node that lacks the cancellation may erase.
        if self.proposals.rotation.is_some() {
            return;
        }
        let key_id = self.draw_key();
        note!(self, "schedule the destruction of {key_id}, approve it, and cancel it");
        self.checker.disabled_keys.insert(key_id);
        self.cluster.schedule_destruction(key_id);
        let destruction = self.cluster.propose_destruction(key_id);
        let status =
            self.cluster.get_cluster_state().propose_key_status(key_id, KeyStatus::Enabled);
        let cancellation = self.publish_records(vec![status]);
        self.proposals.outdated.push((destruction, Some(cancellation)));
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
        self.proposals.outdated.extend(abandoned.map(|abandoned| (abandoned, Some(approval))));
    }

    pub(super) fn submit_outdated_proposal(&mut self) {
        if self.proposals.outdated.is_empty() {
            return;
        }
        let offset = self.rng.random_range(0..self.proposals.outdated.len());
        let (proposal, successor) = &self.proposals.outdated[offset];
        let is_stored_by =
            |change, node_id| self.cluster.get_disk(node_id).changes.contains(change);
        let members = self.list_members();
        if successor
            .iter()
            .all(|change| members.iter().all(|node_id| is_stored_by(change, node_id)))
        {
            let proposal = proposal.clone();
            // From now on it can also reach a node that a restored backup has set back.
            self.proposals.outdated[offset].1 = None;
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
        self.checker.has_outdated_rotation = true;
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
