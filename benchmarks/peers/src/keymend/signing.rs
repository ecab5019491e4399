//! Signing with keymend, in all three schemes.

use std::sync::Arc;

use anyhow::{Context, Result};
use keymend_crypto::{
    Scheme,
    derivation::{SigningTarget, Tweak, derive_target},
    ecdsa::{self, PairSetup, SetupInitiator, SetupResponder, SigningRequest, VoleKind},
    frost::{self, Nonce, NonceCommitment, SigningPackage},
};

use super::{Identity, NAME, QUORUM, SharedKey};
use crate::{
    case::{Case, Operation},
    wire::{Broadcast, COORDINATOR, deliver_message, transmit_message},
};

const NONCE_BATCH_SIZE: usize = 8;
const RECORD_DIGEST: [u8; 32] = [0; 32];

/// For each signer, the position of each peer and its own position among that peer's peers.
const ROUTES: [[(usize, usize); 2]; 3] = [[(1, 0), (2, 0)], [(0, 0), (2, 1)], [(0, 1), (1, 1)]];

pub(super) fn build_case(scheme: Scheme, key: SharedKey) -> Result<Case> {
    // Signing a request is the client's work, so all runs verify one request.
    let (client, request) = (Identity::generate_random()?, rand::random::<[u8; 128]>());
    let request_signature = client.signing_key.sign_message(&request);
    let setups = (scheme == Scheme::EcdsaSecp256k1).then(connect_signers).transpose()?;
    let mut nonce_pools = Default::default();
    Ok(Case::new(Operation::Sign(scheme), NAME, move || {
        for _ in QUORUM.get_indexes() {
            client.public_key.verify_signature(&request, &request_signature)?;
        }
        let target =
            derive_target(scheme, &key.commitments.get_public_key(), &[0; 32], &[], &Tweak::None)?;
        match &setups {
            Some(setups) => sign_with_dkls23(&key, target, setups),
            None => sign_with_frost(&key, &target, &mut nonce_pools),
        }
    }))
}

fn sign_with_frost(
    key: &SharedKey,
    target: &SigningTarget,
    nonce_pools: &mut [Vec<(Nonce, NonceCommitment)>; 3],
) -> Result<()> {
    let (mut nonces, mut commitments) = (Vec::new(), Vec::new());
    for (signer, pool) in nonce_pools.iter_mut().enumerate() {
        if pool.is_empty() {
            *pool = frost::generate_nonces(
                target.get_scheme().get_curve(),
                NONCE_BATCH_SIZE,
                &mut rand::rng(),
            );
        }
        let (nonce, commitment) = pool.pop().context("the nonce pool is empty")?;
        nonces.push(nonce);
        commitments.push(deliver_message(signer, COORDINATOR, commitment)?);
    }
    let request = Broadcast::new(
        COORDINATOR,
        (<[_; 3]>::try_from(&commitments[..])?, rand::random::<[u8; 32]>()),
    )?;
    let (mut packages, mut responses) = (Vec::new(), Vec::new());
    for (signer, nonce) in nonces.into_iter().enumerate() {
        let (commitments, message) = request.receive_copy(signer)?;
        let package = SigningPackage::new(target, &RECORD_DIGEST, QUORUM, &commitments, &message)?;
        responses.push(deliver_message(
            signer,
            COORDINATOR,
            frost::sign_share(&package, &key.shares[signer], nonce)?,
        )?);
        packages.push(package);
    }
    frost::aggregate_shares(&packages[COORDINATOR], responses[..].try_into()?)?;
    Ok(())
}

/// Returns the two setups of each signer, in peer order.
fn connect_signers() -> Result<[[Arc<PairSetup>; 2]; 3]> {
    let connect_pair = || -> Result<_> {
        let (context, rng) = (rand::random(), &mut rand::rng());
        let (initiator, offer) = SetupInitiator::start(&context, VoleKind::Base16, rng);
        let (responder, reply) = SetupResponder::start(&context, VoleKind::Base16, &offer, rng)?;
        let (setup, confirmation) = initiator.finish(&reply, rng)?;
        Ok([setup, responder.finish(&confirmation)?].map(Arc::new))
    };
    let [[ab, ba], [ac, ca], [bc, cb]] = [connect_pair()?, connect_pair()?, connect_pair()?];
    Ok([[ab, ac], [ba, bc], [ca, cb]])
}

fn sign_with_dkls23(
    key: &SharedKey,
    target: SigningTarget,
    setups: &[[Arc<PairSetup>; 2]; 3],
) -> Result<()> {
    let rng = &mut rand::rng();
    let request =
        SigningRequest { attempt: rand::random(), quorum: QUORUM, target, digest: rand::random() };
    let (mut first_states, mut first_messages) = (Vec::new(), Vec::new());
    // Signers run in ascending order, so each list gets the order of its owner's peers.
    let mut sender_halves: [Vec<_>; 3] = Default::default();
    for (signer, routes) in ROUTES.into_iter().enumerate() {
        let [first, second] = [0, 1].map(|offset| -> Result<_> {
            let (peer, position) = routes[offset];
            let (pending, request) = ecdsa::request_vole(&setups[signer][offset], rng)?;
            let (half, response) = ecdsa::answer_vole_request(
                &setups[peer][position],
                &transmit_message(&request)?,
                rng,
            )?;
            sender_halves[peer].push(half);
            Ok(pending.finish(&transmit_message(&response)?, rng)?)
        });
        let (state, messages) =
            ecdsa::start_signing(&request, &key.shares[signer], [first?, second?], rng)?;
        first_states.push(state);
        first_messages.push(messages);
    }
    let (mut second_states, mut second_messages) = (Vec::new(), Vec::new());
    for ((state, routes), voles) in first_states.into_iter().zip(ROUTES).zip(sender_halves) {
        let voles = voles.try_into().ok().context("a signer is the sender of 2 VOLEs")?;
        let [first, second] =
            routes.map(|(peer, position)| transmit_message(&first_messages[peer][position]));
        let (state, messages) = state.run_round2([&first?, &second?], voles)?;
        second_states.push(state);
        second_messages.push(messages);
    }
    let mut fragments = Vec::new();
    for (signer, (state, routes)) in second_states.into_iter().zip(ROUTES).enumerate() {
        let [first, second] =
            routes.map(|(peer, position)| transmit_message(&second_messages[peer][position]));
        fragments.push(deliver_message(
            signer,
            COORDINATOR,
            state.run_round3([&first?, &second?])?,
        )?);
    }
    ecdsa::aggregate(&request, fragments[..].try_into()?)?;
    Ok(())
}
