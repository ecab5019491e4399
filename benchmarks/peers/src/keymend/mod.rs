//! The cases of keymend: the calls that its nodes make, without the nodes.

mod five_holder;
mod signing;

use std::rc::Rc;

use anyhow::{Result, ensure};
use keymend_crypto::{
    Commitments, Curve, Quorum, Scheme, ShareIndex, VerifiedShare,
    dealing::{combine_creation, deal_random_secret},
    identity::{PreparedPublicKey, SigningKey},
    repair::{MaskSeed, RepairContext, combine_contributions, compute_contribution},
};

use crate::{
    case::{Case, Operation},
    wire::{Broadcast, deliver_message, transmit_message},
};

const NAME: &str = "keymend";

/// Holders 1 to 3 sign and help.
const QUORUM: Quorum = Quorum::ALL[0];

pub fn list_cases() -> Result<Vec<Case>> {
    let nodes = Rc::new((0..5).map(|_| Identity::generate_random()).collect::<Result<Vec<_>>>()?);
    let mut cases = Vec::new();
    for scheme in Scheme::ALL {
        cases.push(signing::build_case(scheme, create_key(scheme.get_curve(), &nodes)?)?);
    }
    cases.push(five_holder::build_case(create_key(Curve::Secp256k1, &nodes)?)?);
    for curve in Curve::ALL {
        let (key, nodes) = (create_key(curve, &nodes)?, nodes.clone());
        let seeds = [(); 3].map(|()| MaskSeed::from_bytes(rand::random()));
        cases.push(Case::new(Operation::Repair(curve), NAME, move || repair_share(&key, &seeds)));
        cases.push(Case::new(Operation::Create(curve), NAME, move || {
            create_key(curve, &nodes).map(drop)
        }));
    }
    Ok(cases)
}

/// The identity key of a node or a client, with the public key as its peers keep it.
struct Identity {
    signing_key: SigningKey,
    public_key: PreparedPublicKey,
}

impl Identity {
    fn generate_random() -> Result<Self> {
        let signing_key = SigningKey::generate(&mut rand::rng());
        Ok(Self { public_key: PreparedPublicKey::new(&signing_key.get_public_key())?, signing_key })
    }
}

struct SharedKey {
    commitments: Commitments,
    shares: Vec<VerifiedShare>,
}

fn create_key(curve: Curve, nodes: &[Identity]) -> Result<SharedKey> {
    let context = rand::random();
    let mut dealings = Vec::new();
    for dealer in ShareIndex::ALL {
        let dealing = deal_random_secret(curve, &context, dealer, &mut rand::rng());
        dealings.push((Broadcast::new(dealer.to_offset(), dealing.public)?, dealing.sub_shares));
    }
    let mut results = Vec::new();
    for (holder, index) in ShareIndex::ALL.into_iter().enumerate() {
        let received = dealings.iter().enumerate().map(|(dealer, (public, sub_shares))| {
            Ok((
                public.receive_copy(holder)?,
                deliver_message(dealer, holder, sub_shares[holder].clone())?,
            ))
        });
        results.push(combine_creation(
            curve,
            &context,
            index,
            &received.collect::<Result<Vec<_>>>()?,
        )?);
    }
    let (commitments, shares): (Vec<_>, _) = results.into_iter().unzip();
    for certificate in ["prepare", "settle"] {
        let statements =
            commitments.iter().map(|commitments| postcard::to_vec(&(certificate, commitments)));
        exchange_signatures(nodes, &statements.collect::<Result<Vec<_>, _>>()?)?;
    }
    Ok(SharedKey { commitments: commitments[0], shares })
}

/// Each node signs its statement, and checks that the other 4 signed the same one.
fn exchange_signatures(nodes: &[Identity], statements: &[Vec<u8>]) -> Result<()> {
    for (signer, node) in nodes.iter().enumerate() {
        let signature = Broadcast::new(signer, node.signing_key.sign_message(&statements[signer]))?;
        for verifier in (0..nodes.len()).filter(|verifier| *verifier != signer) {
            node.public_key
                .verify_signature(&statements[verifier], &signature.receive_copy(verifier)?)?;
        }
    }
    Ok(())
}

/// Repairs share 5. `seeds` belong to the helper pairs (1, 2), (1, 3) and (2, 3).
fn repair_share(key: &SharedKey, seeds: &[MaskSeed; 3]) -> Result<()> {
    let lost = &key.shares[4];
    let context = RepairContext {
        cluster_id: [0; 16],
        record_digest: rand::random(),
        target: lost.get_index(),
        requester_node_id: 5,
        requester_incarnation: [0; 16],
        helpers: QUORUM,
        helper_node_ids: [1, 2, 3],
    };
    let contribute = |helper: usize, pairs: [usize; 2]| {
        transmit_message(&compute_contribution(
            &key.shares[helper],
            &context,
            pairs.map(|pair| &seeds[pair]),
        )?)
    };
    let contributions = [contribute(0, [0, 1])?, contribute(1, [0, 2])?, contribute(2, [1, 2])?];
    let commitments = transmit_message(&key.commitments)?;
    let repaired =
        combine_contributions(lost.get_curve(), &commitments, context.target, &contributions)?;
    ensure!(repaired.expose_secret() == lost.expose_secret(), "the share differs");
    Ok(())
}
