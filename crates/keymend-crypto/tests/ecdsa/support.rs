//! Five holders in one process, shared by the ECDSA tests and the ECDSA benchmark.

use std::{collections::BTreeMap, sync::Arc};

use k256::{
    ProjectivePoint, Scalar,
    elliptic_curve::{Field, group::GroupEncoding},
};
use keymend_crypto::{
    Commitments, Curve, PointBytes, Quorum, Scheme, SecretScalar, ShareIndex, VerifiedShare,
    derivation::{SigningTarget, Tweak, derive_target},
    ecdsa::{
        PairSetup, ReceiverVole, SenderVole, SetupInitiator, SetupResponder, Signature,
        SigningRequest, VoleKind, answer_vole_request, get_peers, request_vole,
    },
    verify_share,
};
use rand::{CryptoRng, RngExt};

/// A key whose secret is known to the test.
pub struct TestKey {
    pub coefficients: [Scalar; 3],
}

impl TestKey {
    pub fn generate_random(rng: &mut impl CryptoRng) -> Self {
        Self { coefficients: std::array::from_fn(|_| Scalar::random(rng)) }
    }

    pub fn compute_commitments(&self) -> Commitments {
        let commit =
            |scalar| PointBytes(ProjectivePoint::mul_by_generator(scalar).to_bytes().into());
        Commitments(self.coefficients.each_ref().map(commit))
    }

    pub fn compute_share(&self, index: ShareIndex) -> VerifiedShare {
        let ([constant, linear, quadratic], x) =
            (self.coefficients, Scalar::from(u64::from(index.get())));
        let secret =
            SecretScalar::from_bytes((constant + x * (linear + x * quadratic)).to_bytes().into());
        verify_share(Curve::Secp256k1, &self.compute_commitments(), index, secret)
            .expect("the share is on the polynomial")
    }

    pub fn derive_target(&self, path: &[u32]) -> SigningTarget {
        let public_key = self.compute_commitments().get_public_key();
        derive_target(Scheme::EcdsaSecp256k1, &public_key, &[7; 32], path, &Tweak::None)
            .expect("the path is not hardened")
    }

    pub fn create_request(&self, quorum: Quorum, rng: &mut impl CryptoRng) -> SigningRequest {
        let target = self.derive_target(&[]);
        SigningRequest { attempt: rng.random(), quorum, target, digest: rng.random() }
    }
}

/// Both ends of the setups between holders.
pub struct Setups {
    kind: VoleKind,
    /// By offset of the owner and then of the peer.
    ends: [[Option<Arc<PairSetup>>; 5]; 5],
}

/// For each signer of a quorum, one value per peer.
pub type PerPeer<T> = [[T; 2]; 3];

impl Setups {
    pub fn connect_all(kind: VoleKind, indexes: &[ShareIndex], rng: &mut impl CryptoRng) -> Self {
        let mut setups = Self { kind, ends: Default::default() };
        for (position, first) in indexes.iter().enumerate() {
            for second in &indexes[position + 1..] {
                setups.connect_pair(*first, *second, rng);
            }
        }
        setups
    }

    pub fn connect_pair(
        &mut self,
        first: ShareIndex,
        second: ShareIndex,
        rng: &mut impl CryptoRng,
    ) {
        let context = rng.random();
        let (initiator, offer) = SetupInitiator::start(&context, self.kind, rng);
        let (responder, reply) =
            SetupResponder::start(&context, self.kind, &offer, rng).expect("valid offer");
        let (first_setup, confirmation) = initiator.finish(&reply, rng).expect("valid reply");
        let second_setup = responder.finish(&confirmation).expect("valid confirmation");
        self.ends[first.to_offset()][second.to_offset()] = Some(Arc::new(first_setup));
        self.ends[second.to_offset()][first.to_offset()] = Some(Arc::new(second_setup));
    }

    pub fn get_setup(&self, owner: ShareIndex, peer: ShareIndex) -> Arc<PairSetup> {
        self.ends[owner.to_offset()][peer.to_offset()].clone().expect("the pair is connected")
    }

    /// Computes one VOLE.
    pub fn create_vole(
        &self,
        receiver: ShareIndex,
        sender: ShareIndex,
        rng: &mut impl CryptoRng,
    ) -> (ReceiverVole, SenderVole) {
        let (pending, request) =
            request_vole(&self.get_setup(receiver, sender), rng).expect("live setup");
        let (sender_half, response) =
            answer_vole_request(&self.get_setup(sender, receiver), &request, rng)
                .expect("valid request");
        (pending.finish(&response, rng).expect("valid response"), sender_half)
    }

    /// Computes the six VOLEs of one signature.
    pub fn create_voles(
        &self,
        quorum: Quorum,
        rng: &mut impl CryptoRng,
    ) -> (PerPeer<ReceiverVole>, PerPeer<SenderVole>) {
        let routes = quorum.get_indexes().map(|owner| {
            get_peers(quorum, owner).expect("the owner is in the quorum").map(|peer| (owner, peer))
        });
        let mut sender_halves = BTreeMap::new();
        let receiver_halves = routes.map(|routes| {
            routes.map(|(owner, peer)| {
                let (receiver_half, sender_half) = self.create_vole(owner, peer, rng);
                sender_halves.insert((peer, owner), sender_half);
                receiver_half
            })
        });
        (
            receiver_halves,
            routes.map(|routes| {
                routes.map(|route| sender_halves.remove(&route).expect("each route has a VOLE"))
            }),
        )
    }
}

/// Returns the messages for the signer at `position`, given the messages that each signer sent.
pub fn select_incoming<T>(sent: &[[T; 2]; 3], position: usize) -> [&T; 2] {
    match position {
        0 => [&sent[1][0], &sent[2][0]],
        1 => [&sent[0][0], &sent[2][1]],
        _ => [&sent[0][1], &sent[1][1]],
    }
}

/// Asserts that libsecp256k1, which requires low S, verifies `signature` and recovers the key.
pub fn assert_valid(request: &SigningRequest, signature: &Signature) {
    use secp256k1::ecdsa::{RecoverableSignature, RecoveryId, verify};
    let public_key = secp256k1::PublicKey::from_byte_array_compressed(request.target.get_point().0)
        .expect("the target is a curve point");
    let digest = secp256k1::Message::from_digest(request.digest);
    let recovery_id = RecoveryId::try_from(i32::from(signature.recovery_id)).expect("ID in range");
    let parsed =
        RecoverableSignature::from_compact(&signature.bytes, recovery_id).expect("r, s in range");
    assert_eq!(verify(&parsed.to_standard(), digest, &public_key), Ok(()));
    assert_eq!(parsed.recover(digest), Ok(public_key));
}
