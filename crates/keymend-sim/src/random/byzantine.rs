//! Byzantine nodes: production nodes whose outgoing frames are rewritten, dropped and replayed.

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_crypto::dealing::deal_random_secret;
use keymend_crypto::ecdsa::five_holder::TripleSeed;
use keymend_crypto::{Curve, Quorum, SecretScalar, ShareIndex};
use keymend_protocol::api::{ErrorCode, Operation, Payload, RequestError, Response};
use keymend_protocol::deal::{DealMessage, Plan, Purpose, Reason};
use keymend_protocol::erasure::ErasureMessage;
use keymend_protocol::key::{Certificate, CertifiedRecord, Claim, Stage, VersionId};
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::reconcile::{KeyView, ReconcileMessage, VersionList};
use keymend_protocol::repair::{Contribution, RangeBody, RangeRequest, RepairMessage};
use keymend_protocol::route::{Answer, RouteMessage};
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::sign::five_holder::FiveHolderMessage;
use keymend_protocol::sign::{Proposal, SignMessage};
use keymend_protocol::{KeyId, NodeId, RecordDigest};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::catalog::falsify_catalog_message;
use super::profile::choose;
use crate::edit_contributions;
use crate::node_set::NodeSet;

const MAX_RECORDED_FRAMES: usize = 256;

/// The Byzantine nodes, which share what they see.
pub(super) struct ByzantineNodes {
    pub(super) nodes: NodeSet,
    /// The probability of a lie in a message of signing, routing, dealing, settlement,
    /// reconciliation and repair.
    pub(super) probabilities: [f64; 6],
    rng: ChaCha8Rng,
    /// The versions that queries have named, which a Byzantine node can deny or claim.
    queried_versions: BTreeMap<KeyId, VersionList>,
    /// Encoded frames that they sent, withheld or received.
    recorded_frames: Vec<Vec<u8>>,
}

impl ByzantineNodes {
    pub(super) fn new(nodes: NodeSet, mut rng: ChaCha8Rng) -> Self {
        let probabilities = [(); 6].map(|()| choose(&mut rng, &[0.0, 0.0, 0.1, 0.5, 1.0]));
        Self {
            nodes,
            probabilities,
            rng,
            queried_versions: BTreeMap::new(),
            recorded_frames: Vec::new(),
        }
    }

    /// Edits `frame` if a Byzantine node sends it. Returns false if the Byzantine node withholds it.
    pub(super) fn falsify_frame(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        frame: &mut Frame,
    ) -> bool {
        if !self.nodes.contains(sender) && !self.nodes.contains(recipient) {
            return true;
        }
        self.record_frame(frame);
        let class = match frame.message {
            Message::Link(_) | Message::List(_) | Message::AuditCheckpoint(_) => return true,
            Message::Sign(_) => 0,
            Message::Route(_) => 1,
            Message::Deal(_) => 2,
            Message::Settle(_) => 3,
            Message::Reconcile(_) | Message::Erasure(_) | Message::Catalog(_) => 4,
            Message::Repair(_) => 5,
        };
        if !self.nodes.contains(sender) || !self.rng.random_bool(self.probabilities[class]) {
            return true;
        }
        self.edit_message(&mut frame.message);
        !self.rng.random_bool(0.25)
    }

    /// Returns the encoding of an earlier frame, unchanged or falsified, for a Byzantine node to send to anyone.
    pub(super) fn create_replay(&mut self) -> Option<Vec<u8>> {
        let mut frame = Frame::decode(self.recorded_frames.choose(&mut self.rng)?).ok()?;
        if self.rng.random() {
            self.edit_message(&mut frame.message);
        }
        let mut bytes = Vec::new();
        frame.encode_into(&mut bytes);
        Some(bytes)
    }

    fn record_frame(&mut self, frame: &Frame) {
        match &frame.message {
            Message::Reconcile(ReconcileMessage::Query { key_id, known, .. }) => {
                self.queried_versions.insert(*key_id, known.clone());
            }
            Message::Deal(DealMessage::Start(_))
            | Message::Settle(SettleMessage { step: Step::Store(_) | Step::Confirm(_), .. })
            | Message::Sign(SignMessage::FrostStart(_) | SignMessage::EcdsaStart { .. })
            | Message::Sign(SignMessage::FiveHolder(
                FiveHolderMessage::Start(_) | FiveHolderMessage::SeedUpdate(_),
            ))
            | Message::Route(RouteMessage::Forward { .. })
            | Message::Repair(RepairMessage::Request { .. } | RepairMessage::RangeRequest(_))
                if self.recorded_frames.len() < MAX_RECORDED_FRAMES =>
            {
                let mut bytes = Vec::new();
                frame.encode_into(&mut bytes);
                self.recorded_frames.push(bytes);
            }
            _ => {}
        }
    }

    fn edit_message(&mut self, message: &mut Message) {
        match message {
            Message::Sign(SignMessage::FrostStart(start)) => {
                self.edit_proposal(&mut start.proposal)
            }
            Message::Sign(SignMessage::EcdsaStart { proposal, .. }) => self.edit_proposal(proposal),
            Message::Sign(SignMessage::FiveHolder(message)) => {
                self.edit_five_holder_message(message)
            }
            Message::Erasure(ErasureMessage::Votes(votes)) => votes[0].1.signature.0[40] ^= 1,
            Message::Erasure(ErasureMessage::Certificates(certificates)) => {
                let votes = &mut Arc::make_mut(&mut certificates[0]).votes;
                votes[2].1 = votes[0].1;
            }
            Message::Sign(SignMessage::FrostShare { share, .. }) => share.0[15] ^= 1,
            Message::Route(RouteMessage::Answer { answer, .. }) => self.edit_answer(answer),
            Message::Deal(message) => self.edit_deal_message(message),
            Message::Settle(message) => self.edit_step(&mut message.step),
            Message::Catalog(message) => falsify_catalog_message(&mut self.rng, message),
            Message::Reconcile(message) => self.edit_reconcile_message(message),
            Message::Repair(repair) => {
                self.edit_repair_message(repair);
                edit_contributions(message, |_, contribution| self.edit_contribution(contribution));
            }
            _ => {}
        }
    }

    fn edit_five_holder_message(&mut self, message: &mut FiveHolderMessage) {
        match (message, self.rng.random_range(0..4)) {
            (FiveHolderMessage::Start(start), 0) => self.edit_proposal(&mut start.proposal),
            (FiveHolderMessage::Start(start), 1) => start.seed_ids.rotate_left(1),
            // A replay then repeats a context under another session ID.
            (FiveHolderMessage::Start(start), _) => start.proposal.attempt_id.number += 1,
            (FiveHolderMessage::Point { nonce, .. }, 0) => nonce.context[0] ^= 1,
            (FiveHolderMessage::Point { nonce, .. }, _) => nonce.point.0[0] ^= 1,
            (FiveHolderMessage::Fragment { fragment, .. }, _) => fragment.numerator[31] ^= 1,
            (FiveHolderMessage::SeedCursor { cursor, .. }, 0) => cursor.generation += 1,
            // Each member gets another seed.
            (FiveHolderMessage::SeedUpdate(update), 0) => {
                for delivered in &mut update.seeds {
                    delivered.seed = Arc::new(TripleSeed::generate(&mut self.rng));
                }
            }
            _ => {}
        }
    }

    fn edit_proposal<S>(&mut self, proposal: &mut Proposal<S>) {
        if let Operation::Sign(arguments) = &mut Arc::make_mut(&mut proposal.request).item.operation
        {
            arguments.payload = match arguments.payload {
                Payload::Message(_) => Payload::Message("another message".into()),
                Payload::Digest(_) => Payload::Digest(self.rng.random()),
            };
        }
    }

    fn edit_answer(&mut self, answer: &mut Answer) {
        match (answer, self.rng.random_range(0..4)) {
            (Answer::Served(Ok(Response::Signature(output))), 0 | 1) => output.signature[40] ^= 1,
            (Answer::Served(Ok(Response::Key(key))), 0 | 1) => {
                self.edit_certified_record(&mut key.certified)
            }
            (answer, 2) => *answer = Answer::Absent,
            (answer, _) => *answer = Answer::Served(Err(self.create_error())),
        }
    }

    fn create_error(&mut self) -> RequestError {
        let codes = [ErrorCode::KeyNotFound, ErrorCode::KeyDisabled, ErrorCode::VersionConflict];
        RequestError::new(choose(&mut self.rng, &codes), "a false error")
    }

    fn edit_deal_message(&mut self, message: &mut DealMessage) {
        match (&mut *message, self.rng.random()) {
            (DealMessage::Start(plan), _) => self.edit_plan(Arc::make_mut(plan)),
            (DealMessage::Commitment(_, hash), _) => *hash = self.rng.random(),
            (DealMessage::SubShare { sub_share, .. }, true) => *sub_share = self.create_scalar(),
            // A well-formed dealing of another secret, and a different one for each recipient.
            (DealMessage::SubShare { dealing_id, public, sub_share }, false) => {
                let (curve, index) =
                    (choose(&mut self.rng, &Curve::ALL), choose(&mut self.rng, &ShareIndex::ALL));
                let dealing = deal_random_secret(curve, &dealing_id.0, index, &mut self.rng);
                **public = dealing.public;
                *sub_share =
                    dealing.sub_shares[self.rng.random_range(0..ShareIndex::ALL.len())].clone();
            }
            (DealMessage::Prepared { endorsement, .. }, true) => endorsement.signature.0[40] ^= 1,
            (DealMessage::Prepared { dealing_id, .. }, false) => {
                *message = DealMessage::Refused(*dealing_id, self.create_error());
            }
            _ => {}
        }
    }

    fn edit_plan(&mut self, plan: &mut Plan) {
        match (&mut plan.purpose, self.rng.random_range(0..5)) {
            (Purpose::Create(request), _) => request.item.request_id.0[0] ^= 1,
            (Purpose::Reshare(resharing), 0) => resharing.reason = Reason::Supersede,
            (Purpose::Reshare(resharing), 1) => resharing.reason = Reason::Move,
            (Purpose::Reshare(resharing), 2) => resharing.highest = None,
            (Purpose::Reshare(resharing), 3) => {
                let mut highest = resharing.parent.clone();
                self.edit_certified_record(&mut highest);
                resharing.highest = Some(highest);
            }
            (Purpose::Reshare(resharing), _) => {
                if let Reason::Refresh(request) = &mut resharing.reason {
                    request.item.request_id.0[0] ^= 1;
                }
            }
        }
    }

    fn edit_step(&mut self, step: &mut Step) {
        match (&mut *step, self.rng.random()) {
            (Step::Store(certificate), _) => self.edit_certificate(Arc::make_mut(certificate)),
            (Step::Confirm(acknowledgements), _) => {
                acknowledgements[self.rng.random_range(0..5)][0] ^= 1
            }
            (Step::Endorsed(_, endorsement), true) => endorsement.signature.0[40] ^= 1,
            (Step::Stored(_, acknowledgement), true) => acknowledgement[0] ^= 1,
            (Step::Refused(_), _) => *step = Step::Stored(Stage::Committed, self.rng.random()),
            _ => *step = Step::Refused(self.create_error()),
        }
    }

    fn edit_certificate(&mut self, certificate: &mut Certificate) {
        if self.rng.random() {
            certificate.claim = Claim::Settle(self.rng.random());
        } else {
            certificate.endorsements = [certificate.endorsements[0]; 5];
        }
    }

    fn edit_certified_record(&mut self, certified: &mut CertifiedRecord) {
        let record = Arc::make_mut(&mut certified.record);
        match self.rng.random_range(0..4) {
            0 => record.number += 1,
            1 => record.commitments.0.swap(1, 2),
            2 => {
                record.commitments.0.swap(0, 1);
                record.descriptor.public_key = record.commitments.get_public_key();
            }
            _ => self.edit_certificate(Arc::make_mut(&mut certified.certificate)),
        }
    }

    fn edit_reconcile_message(&mut self, message: &mut ReconcileMessage) {
        match message {
            ReconcileMessage::Summary {
                digest,
                may_lack_keys,
                has_completed,
                has_complete_inventory,
                ..
            } => {
                *has_completed = self.rng.random();
                *has_complete_inventory = *has_completed;
                (*digest, *may_lack_keys) = (self.rng.random_range(0..3), self.rng.random());
            }
            ReconcileMessage::Page(page) => {
                match (page.keys.first().cloned(), self.rng.random_range(0..3)) {
                    (Some((mut key_id, versions)), 0) => {
                        key_id.0[39] ^= 1;
                        page.keys.push((key_id, versions));
                    }
                    (_, 1) => {
                        page.keys.iter_mut().for_each(|(_, versions)| self.edit_versions(versions))
                    }
                    _ => (page.keys, page.may_lack_keys) = (Vec::new(), false),
                }
            }
            ReconcileMessage::View(view) => self.edit_view(view),
            _ => {}
        }
    }

    fn edit_versions(&mut self, versions: &mut VersionList) {
        match (versions.last().copied(), self.rng.random_range(0..3)) {
            (Some((top, _)), 0) => {
                let digest = RecordDigest(self.rng.random());
                *versions =
                    vec![(VersionId { number: top.number + 1, digest, ..top }, Stage::Settled)];
            }
            (Some((top, _)), 1) => *versions = vec![(top, Stage::Settled)],
            _ => versions.truncate(1),
        }
    }

    fn edit_view(&mut self, view: &mut KeyView) {
        let queried = self.queried_versions.get(&view.key_id).cloned().unwrap_or_default();
        match self.rng.random_range(0..5) {
            0 => self.edit_versions(&mut view.versions),
            1 => view.records.iter_mut().for_each(|record| self.edit_certified_record(record)),
            2 => {
                (view.successor, view.versions) =
                    (queried.last().map(|(version, _)| *version), queried)
            }
            _ => {
                (view.versions, view.records) = Default::default();
                view.denied = queried.iter().map(|(version, _)| *version).collect();
            }
        }
    }

    fn edit_repair_message(&mut self, message: &mut RepairMessage) {
        match (message, self.rng.random_range(0..4)) {
            (RepairMessage::Request { target, .. }, _) => {
                target.helpers = choose(&mut self.rng, &Quorum::ALL)
            }
            (RepairMessage::Count(count), _) => {
                *count = choose(&mut self.rng, &[None, Some(0), Some(u32::MAX)])
            }
            (RepairMessage::RangeRequest(request), choice) => {
                let RangeRequest { keys, helpers, .. } = Arc::make_mut(request);
                (keys.first, keys.last) =
                    if choice == 0 { self.rng.random() } else { (0, u32::MAX) };
                // This can name the sender, or omit the receiver.
                *helpers = (1..=16).map(NodeId).filter(|_| self.rng.random_bool(0.8)).collect();
            }
            (RepairMessage::RangeResponse(response), 0) => response.service_us = u64::MAX,
            // One node answers for all 3 helpers.
            (RepairMessage::RangeResponse(response), 1) => {
                let items: Vec<_> = (0..3).flat_map(|_| response.body.decode_items()).collect();
                response.body = RangeBody::from_items(&items);
            }
            _ => {}
        }
    }

    fn edit_contribution(&mut self, contribution: &mut Option<Contribution>) {
        match (contribution.as_mut(), self.rng.random_range(0..6)) {
            (Some(Contribution { certified: Some(certified), certificate_hash, .. }), 0 | 1) => {
                self.edit_certified_record(certified);
                *certificate_hash = certified.certificate.compute_hash();
            }
            (Some(contribution), 2) => contribution.seed_ids[0] ^= 1,
            (Some(contribution), 0..5) => contribution.value = self.create_scalar(),
            _ => *contribution = None,
        }
    }

    /// Returns a value that is in range on both curves.
    fn create_scalar(&mut self) -> SecretScalar {
        let mut bytes: [u8; 32] = self.rng.random();
        (bytes[0], bytes[31]) = (0, 0);
        SecretScalar::from_bytes(bytes)
    }
}
