//! ECDSA with keymend while all five holders are up.

use anyhow::Result;
use keymend_crypto::{
    HOLDER_COUNT, Quorum, Scheme, ShareIndex,
    derivation::{Tweak, derive_target},
    ecdsa::five_holder::{self, Process, SigningRequest, TripleSeed},
};

use super::{Identity, SharedKey};
use crate::{
    case::{Case, Operation},
    wire::{Broadcast, COORDINATOR, deliver_message},
};

const SCHEME: Scheme = Scheme::EcdsaSecp256k1;

pub(super) fn build_case(key: SharedKey) -> Result<Case> {
    let (client, message) = (Identity::generate_random()?, rand::random::<[u8; 128]>());
    let request_signature = client.signing_key.sign_message(&message);
    let holders = [1, 2, 3, 4, 5].map(|node_id| Process { node_id, boot_id: [0; 16] });
    let seeds = Quorum::ALL.map(|_| TripleSeed::generate(&mut rand::rng()));
    let seed_ids = std::array::from_fn(|offset| {
        let members = Quorum::ALL[offset].get_indexes().map(|index| holders[index.to_offset()]);
        seeds[offset].compute_id(members)
    });
    Ok(Case::new(Operation::Sign(SCHEME), "keymend, five holders", move || {
        for _ in holders {
            client.public_key.verify_signature(&message, &request_signature)?;
        }
        let public_key = key.commitments.get_public_key();
        let request = SigningRequest {
            coordinator: ShareIndex::ALL[COORDINATOR],
            sequence: 1,
            holders,
            record_digest: [0; 32],
            target: derive_target(SCHEME, &public_key, &[0; 32], &[], &Tweak::None)?,
            digest: rand::random(),
            seed_ids,
        };
        sign_digest(&key, &seeds, &request)
    }))
}

fn sign_digest(key: &SharedKey, seeds: &[TripleSeed], request: &SigningRequest) -> Result<()> {
    let (mut signers, mut messages) = (Vec::new(), Vec::new());
    for (holder, share) in key.shares.iter().enumerate() {
        let triples = five_holder::list_own_triples(share.get_index());
        let own_seeds = triples.map(|(offset, _)| &seeds[offset]);
        let signer = five_holder::start_signing(request, share, own_seeds)?;
        messages.push(Broadcast::new(holder, signer.get_message())?);
        signers.push(signer);
    }
    let mut fragments = Vec::new();
    for (holder, signer) in signers.into_iter().enumerate() {
        let peers = (0..HOLDER_COUNT).filter(|peer| *peer != holder);
        let received: Vec<_> =
            peers.map(|peer| messages[peer].receive_copy(holder)).collect::<Result<_>>()?;
        let fragment = signer.compute_fragment(received[..].try_into()?)?;
        fragments.push(deliver_message(holder, COORDINATOR, fragment)?);
    }
    five_holder::aggregate(&request.target, &request.digest, fragments[..].try_into()?)?;
    Ok(())
}
