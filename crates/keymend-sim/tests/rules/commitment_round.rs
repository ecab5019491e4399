//! V6: no dealer of a creation can select its dealing after it has seen another.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

use k256::ecdsa::signature::hazmat::PrehashVerifier;
use k256::elliptic_curve::{Field, group::GroupEncoding, ops::Reduce, point::AffineCoordinates};
use k256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar};
use keymend_crypto::dealing::{Dealing, PublicDealing, deal_random_secret};
use keymend_crypto::derivation::{Tweak, derive_target};
use keymend_crypto::{Curve, PointBytes, Scheme, ShareIndex};
use keymend_protocol::api::Response;
use keymend_protocol::deal::{DealMessage, Plan, Purpose, compute_dealing_hash};
use keymend_protocol::encoding::hash_parts;
use keymend_protocol::key::{CertifiedRecord, Claim, Endorsement};
use keymend_protocol::message::Message;
use keymend_protocol::settle::{SettleMessage, Step};
use keymend_protocol::{DealingId, Limits, NodeId, RecordDigest};
use keymend_sim::{Cluster, RushedCreation, RushingDealer, Verdict};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const CORRUPT: NodeId = NodeId(5);
const HONEST: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];

/// Makes `constant_term` the first scalar that a dealer samples.
struct PresetGenerator {
    constant_term: Option<Scalar>,
    rng: ChaCha8Rng,
}

impl rand::TryRng for PresetGenerator {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.rng.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.rng.next_u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        match self.constant_term.take() {
            Some(scalar) => bytes.copy_from_slice(&[[0; 32], scalar.to_bytes().into()].concat()),
            None => self.rng.fill_bytes(bytes),
        }
        Ok(())
    }
}

impl rand::TryCryptoRng for PresetGenerator {}

fn decode_constant_term(public: &PublicDealing) -> ProjectivePoint {
    AffinePoint::from_bytes(&public.get_constant_term().0.into()).unwrap().into()
}

fn endorse_claim(cluster: &Cluster, claim: Claim, digest: &RecordDigest) -> Endorsement {
    let message = claim.get_signed_message(digest);
    Endorsement {
        incarnation: cluster.get_cluster_state().get_current_incarnation(CORRUPT).unwrap().1,
        signature: cluster.get_incarnation_key(CORRUPT).sign_message(&message),
    }
}

/// Sends the corrupt holder's vote for the version that `message` is about.
fn send_vote(cluster: &mut Cluster, message: Message) {
    let vote: Message = match message {
        Message::Deal(DealMessage::Prepared { dealing_id, record, .. }) => {
            let digest = record.compute_version_id().digest;
            let endorsement = endorse_claim(cluster, Claim::Prepare, &digest);
            DealMessage::Prepared { dealing_id, record, endorsement }.into()
        }
        Message::Settle(SettleMessage { key_id, version, step }) => {
            let step = match step {
                Step::Store(certificate) => Step::Stored(certificate.get_stage(), [0; 16]),
                Step::Confirm(all) => {
                    let hash = hash_parts("keymend/1/acknowledgements", &[all.as_flattened()]);
                    let claim = Claim::Settle(hash);
                    Step::Endorsed(claim, endorse_claim(cluster, claim, &version.digest))
                }
                _ => return,
            };
            SettleMessage { key_id, version, step }.into()
        }
        _ => return,
    };
    cluster.inject_message(CORRUPT, HONEST[0], vote);
}

/// Runs a creation in which the corrupt holder computes its constant term from the sum of the
/// honest ones, and votes for the result. Returns the key, if the client receives one.
fn run_rushed_creation(
    scheme: Scheme,
    mut select_term: impl FnMut(ProjectivePoint, &mut ChaCha8Rng) -> Scalar,
) -> Option<CertifiedRecord> {
    let mut cluster = Cluster::with_node_count(5);
    let dealer = Rc::new(RefCell::new(RushingDealer::new(CORRUPT)));
    let inbox = Rc::new(RefCell::new(Vec::new()));
    let (hook_dealer, hook_inbox) = (dealer.clone(), inbox.clone());
    cluster.set_frame_hook(move |sender, recipient, frame| match frame.message {
        Message::Deal(DealMessage::Prepared { .. } | DealMessage::Refused(..))
        | Message::Settle(_)
            if sender == CORRUPT =>
        {
            Verdict::Drop
        }
        Message::Deal(DealMessage::Prepared { .. }) | Message::Settle(_) => {
            let mut bytes = Vec::new();
            frame.encode_into(&mut bytes);
            hook_inbox.borrow_mut().push(bytes);
            Verdict::Deliver
        }
        _ => hook_dealer.borrow_mut().intercept_message(sender, recipient, &frame.message),
    });
    let mut selection_count = 0;
    let mut select_dealing = |creation: RushedCreation| {
        selection_count += 1;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let honest_sum = creation.honest_dealings.iter().map(decode_constant_term).sum();
        let term = select_term(honest_sum, &mut rng);
        let mut generator = PresetGenerator { constant_term: Some(term), rng };
        let context = &creation.dealing_id.0;
        let dealing = deal_random_secret(creation.curve, context, creation.index, &mut generator);
        assert_eq!(decode_constant_term(&dealing.public), ProjectivePoint::GENERATOR * term);
        dealing
    };
    let request = cluster.create_key_request(scheme);
    let handle = cluster.send_request(HONEST[0], request);
    while cluster.find_reply(handle).is_none() {
        cluster.run_for(SECOND / 20);
        dealer.borrow_mut().send_messages(&mut cluster, &mut select_dealing);
        for bytes in inbox.take() {
            let frame = keymend_protocol::message::Frame::decode(&bytes).unwrap();
            send_vote(&mut cluster, frame.message);
        }
    }
    assert_eq!(selection_count, 1, "the corrupt holder did not obtain the honest dealings");
    match cluster.wait_for_reply(handle).result {
        Ok(Response::Key(key)) => Some(CertifiedRecord::clone(&key)),
        Ok(response) => panic!("the creation returned {response:?}"),
        Err(error) => {
            assert!(error.message.contains("node_id 5 does not match its hash"), "{error}");
            assert!(HONEST.iter().all(|node_id| cluster.get_disk(*node_id).entries.is_empty()));
            None
        }
    }
}

/// P8: with `R = a*G + b*X`, `s = r/b` and the term `(s*a - digest)/r`, `(r, s)` signs `digest`.
#[test]
fn last_dealer_cannot_forge_an_ecdsa_signature() {
    let (digest, mut forgery) = ([0x42; 32], None);
    let key = run_rushed_creation(Scheme::EcdsaSecp256k1, |honest_sum, rng| {
        let [alpha, beta] = [(); 2].map(|()| Scalar::random(rng));
        let nonce_point = ProjectivePoint::GENERATOR * alpha + honest_sum * beta;
        let r = Scalar::reduce(&nonce_point.to_affine().x());
        let s = r * beta.invert().unwrap();
        forgery = Some(k256::ecdsa::Signature::from_scalars(r, s).unwrap().normalize_s());
        (s * alpha - Scalar::reduce(&FieldBytes::from(digest))) * r.invert().unwrap()
    });
    let is_forged = key.is_some_and(|key| {
        let public_key = key.record.descriptor.public_key.0;
        let verifier = k256::ecdsa::VerifyingKey::from_sec1_bytes(&public_key).unwrap();
        verifier.verify_prehash(&digest, &forgery.unwrap()).is_ok()
    });
    assert!(!is_forged, "the corrupt holder has a signature under the client's new key");
}

/// P8: the root key would be the Taproot output key of the corrupt holder's script tree.
#[test]
fn last_dealer_cannot_embed_a_taproot_script_path() {
    let (tweak, mut output_key) = (Tweak::TaprootMerkleRoot([0x51; 32]), Vec::new());
    let key = run_rushed_creation(Scheme::Bip340, |honest_sum, rng| {
        loop {
            let offset = Scalar::random(rng);
            let point = honest_sum + ProjectivePoint::GENERATOR * offset;
            let internal_key = PointBytes(point.to_bytes().into());
            if internal_key.0[0] == 2 {
                let target =
                    derive_target(Scheme::Bip340, &internal_key, &[0; 32], &[], &tweak).unwrap();
                output_key = target.get_public_key();
                break offset + Scalar::reduce(&FieldBytes::from(target.get_additive_tweak()));
            }
        }
    });
    let is_embedded = key.is_some_and(|key| key.record.descriptor.public_key.0[1..] == output_key);
    assert!(!is_embedded, "the client's new key commits to the corrupt holder's script tree");
}

/// A creation that the corrupt holder coordinates. The test sends all of that holder's messages.
struct ScriptedCreation {
    cluster: Cluster,
    plan: Arc<Plan>,
    dealing_id: DealingId,
    curve: Curve,
    holders: [NodeId; 5],
    /// The dealings that honest holders have sent, with their senders.
    revealed: Rc<RefCell<Vec<(NodeId, PublicDealing)>>>,
}

impl ScriptedCreation {
    fn start(scheme: Scheme) -> Self {
        let mut cluster = Cluster::with_node_count(5);
        let revealed = Rc::new(RefCell::new(Vec::new()));
        let sink = revealed.clone();
        cluster.set_frame_hook(move |sender, _, frame| match &frame.message {
            Message::Deal(_) if sender == CORRUPT => Verdict::Drop,
            Message::Deal(DealMessage::SubShare { public, .. }) => {
                sink.borrow_mut().push((sender, PublicDealing::clone(public)));
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        });
        let request = cluster.create_key_request(scheme);
        let placement = cluster.get_cluster_state().get_newest_layout().unwrap();
        let (layout, holders) =
            (placement.get_id(), placement.select_holders(request.derive_seed()));
        let purpose = Purpose::Create(request.into());
        let plan = Arc::new(Plan { attempt: [1; 16], layout, time_ms: 0, purpose });
        let (dealing_id, curve) = (plan.compute_id(CORRUPT), scheme.get_curve());
        let mut creation = Self { cluster, plan, dealing_id, curve, holders, revealed };
        creation.send_plan();
        creation
    }

    fn get_index(&self, node_id: NodeId) -> ShareIndex {
        ShareIndex::ALL[self.holders.iter().position(|holder| *holder == node_id).unwrap()]
    }

    fn create_dealing(&mut self) -> Dealing {
        let index = self.get_index(CORRUPT);
        deal_random_secret(self.curve, &self.dealing_id.0, index, self.cluster.get_rng())
    }

    fn send_messages(&mut self, create_message: impl Fn(&Self, NodeId) -> DealMessage) {
        for node_id in HONEST {
            let message = create_message(self, node_id);
            assert!(self.cluster.inject_message(CORRUPT, node_id, message));
        }
        self.cluster.run_for(SECOND / 10);
    }

    fn send_plan(&mut self) {
        self.send_messages(|creation, _| DealMessage::Start(creation.plan.clone()));
    }

    fn send_hash(&mut self, dealing: &Dealing) {
        let hash = compute_dealing_hash(self.dealing_id, self.get_index(CORRUPT), &dealing.public);
        self.send_messages(|creation, _| DealMessage::Commitment(creation.dealing_id, hash));
    }

    fn send_dealing(&mut self, dealing: &Dealing) {
        self.send_messages(|creation, node_id| DealMessage::SubShare {
            dealing_id: creation.dealing_id,
            public: Box::new(dealing.public.clone()),
            sub_share: dealing.sub_shares[creation.get_index(node_id).to_offset()].clone(),
        });
    }

    fn count_prepared_holders(&self) -> usize {
        HONEST.iter().filter(|node_id| !self.cluster.get_disk(**node_id).entries.is_empty()).count()
    }
}

#[test]
fn holder_that_withholds_its_hash_receives_no_dealing() {
    for scheme in [Scheme::Ed25519, Scheme::Bip340, Scheme::EcdsaSecp256k1] {
        let mut creation = ScriptedCreation::start(scheme);
        let dealing = creation.create_dealing();
        // A dealing without a hash, as release 0.1.0 sends it, is no substitute.
        creation.send_dealing(&dealing);
        creation.cluster.run_for(2 * SECOND);
        assert_eq!(creation.revealed.borrow().len(), 0);
        assert_eq!(creation.count_prepared_holders(), 0);
        creation.send_hash(&dealing);
        assert_eq!(creation.revealed.borrow().len(), 4 * 4);
        assert_eq!(creation.count_prepared_holders(), 4);
    }
}

#[test]
fn dealing_that_differs_from_its_hash_is_refused() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    let [committed, other] = [(); 2].map(|()| creation.create_dealing());
    creation.send_hash(&committed);
    creation.send_dealing(&other);
    assert_eq!(creation.count_prepared_holders(), 0);
}

#[test]
fn second_hash_does_not_replace_the_first() {
    for (revealed_offset, expected_count) in [(0, 4), (1, 0)] {
        let mut creation = ScriptedCreation::start(Scheme::Ed25519);
        let dealings = [(); 2].map(|()| creation.create_dealing());
        dealings.iter().for_each(|dealing| creation.send_hash(dealing));
        creation.send_dealing(&dealings[revealed_offset]);
        assert_eq!(creation.count_prepared_holders(), expected_count);
    }
}

#[test]
fn repeated_plan_does_not_reset_the_hashes() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    let [first, second] = [(); 2].map(|()| creation.create_dealing());
    creation.send_hash(&first);
    creation.send_plan();
    creation.send_hash(&second);
    creation.send_dealing(&second);
    assert_eq!(creation.revealed.borrow().len(), 4 * 4);
    assert_eq!(creation.count_prepared_holders(), 0);
}

#[test]
fn expired_participation_never_pairs_a_revealed_dealing_with_new_hashes() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    let [first, second] = [(); 2].map(|()| creation.create_dealing());
    creation.send_hash(&first);
    let earlier = creation.revealed.take();
    assert_eq!(earlier.len(), 4 * 4);
    creation.cluster.wait_until("the participations expire", |cluster| {
        HONEST.iter().all(|node_id| cluster.get_node(*node_id).get_status().open_session_count == 0)
    });
    creation.send_plan();
    assert_eq!(creation.revealed.borrow().len(), 0);
    creation.send_hash(&second);
    creation.send_dealing(&second);
    assert_eq!(creation.count_prepared_holders(), 4);
    assert!(creation.revealed.borrow().iter().all(|dealing| !earlier.contains(dealing)));
}

/// The job that computes the dealing outlasts the participation, and with it the hashes.
#[test]
fn dealing_of_an_expired_participation_is_never_revealed() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    creation.cluster.run_for(8 * SECOND);
    creation.cluster.set_job_time(HONEST[0], 10 * SECOND);
    creation.send_plan();
    let dealing = creation.create_dealing();
    creation.send_hash(&dealing);
    creation.cluster.run_for(30 * SECOND);
    assert_eq!(creation.revealed.borrow().len(), 0);
}

/// S9: the first run of a restored machine may have revealed the dealing.
#[test]
fn dealing_does_not_outlive_a_jump_of_the_wall_clock() {
    for (skew_ms, expected_count) in [(200, 4 * 4), (5_000, 0)] {
        let mut creation = ScriptedCreation::start(Scheme::EcdsaSecp256k1);
        HONEST.iter().for_each(|node_id| creation.cluster.set_clock_skew(*node_id, skew_ms));
        let dealing = creation.create_dealing();
        creation.send_hash(&dealing);
        assert_eq!(creation.revealed.borrow().len(), expected_count, "skew_ms {skew_ms}");
    }
}

/// S9: the job computed its dealing before the jump, and a repeated plan reopens the participation.
#[test]
fn dealing_job_does_not_outlive_a_jump_of_the_wall_clock() {
    let mut creation = ScriptedCreation::start(Scheme::EcdsaSecp256k1);
    creation.cluster.run_for(8 * SECOND);
    creation.cluster.set_job_time(HONEST[0], SECOND);
    creation.send_plan();
    creation.cluster.set_job_time(HONEST[0], 10 * SECOND);
    HONEST.iter().for_each(|node_id| creation.cluster.set_clock_skew(*node_id, 5_000));
    creation.send_plan();
    let dealing = creation.create_dealing();
    creation.send_hash(&dealing);
    creation.cluster.run_for(2 * SECOND);
    assert_eq!(creation.revealed.borrow().len(), 0);
}

/// The corrupt holder reads the honest dealings, and repeats the plan with another dealing once the
/// honest holders have lost the hashes.
#[test]
fn evicted_or_restarted_participation_never_reuses_a_revealed_dealing() {
    let discard_hashes: [fn(&mut Cluster, NodeId); 2] =
        [Cluster::restart_node, |cluster, holder| {
            for number in 0..Limits::default().participations_per_peer {
                let other_id = DealingId(hash_parts("other", &[&number.to_be_bytes()]));
                cluster.inject_message(CORRUPT, holder, DealMessage::Commitment(other_id, [0; 32]));
            }
        }];
    for discard_hashes in discard_hashes {
        let mut creation = ScriptedCreation::start(Scheme::Ed25519);
        let [first, second] = [(); 2].map(|()| creation.create_dealing());
        creation.send_hash(&first);
        let earlier = creation.revealed.take();
        assert_eq!(earlier.len(), 4 * 4);
        HONEST.iter().for_each(|holder| discard_hashes(&mut creation.cluster, *holder));
        creation.cluster.run_for(SECOND);
        creation.send_hash(&second);
        creation.send_dealing(&second);
        assert_eq!(creation.count_prepared_holders(), 0);
        creation.send_plan();
        assert_eq!(creation.count_prepared_holders(), 4);
        assert!(creation.revealed.borrow().iter().all(|dealing| !earlier.contains(dealing)));
    }
}

/// The corrupt holder sends one hash to half of the holders, and another to the rest.
#[test]
fn equivocating_dealer_gets_no_record_that_all_holders_prepare() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    let dealings = [(); 2].map(|()| creation.create_dealing());
    let select_dealing = |node_id: NodeId| &dealings[node_id.0 as usize % 2];
    let (dealing_id, index) = (creation.dealing_id, creation.get_index(CORRUPT));
    creation.send_messages(|_, node_id| {
        let hash = compute_dealing_hash(dealing_id, index, &select_dealing(node_id).public);
        DealMessage::Commitment(dealing_id, hash)
    });
    // Only the holders that have the hash of this dealing accept it.
    creation.send_dealing(&dealings[0]);
    assert_eq!(creation.count_prepared_holders(), 2);
}

#[test]
fn hash_for_another_dealer_index_is_refused() {
    let mut creation = ScriptedCreation::start(Scheme::Ed25519);
    let dealing = creation.create_dealing();
    let (dealing_id, other_index) = (creation.dealing_id, creation.get_index(HONEST[0]));
    let hash = compute_dealing_hash(dealing_id, other_index, &dealing.public);
    creation.send_messages(|_, _| DealMessage::Commitment(dealing_id, hash));
    assert_eq!(creation.revealed.borrow().len(), 4 * 4);
    creation.send_dealing(&dealing);
    assert_eq!(creation.count_prepared_holders(), 0);
}
