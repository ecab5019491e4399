//! X3: a holder proves that it knows its shares, with the proof of a recovery report (R12).

use keymend_crypto::possession::{PossessionProof, prove_possession, verify_possession};
use keymend_crypto::{Curve, VerifiedShare};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::encoding::{hash_value, hex_array};
use crate::key::KeyRecord;

const CURVES: [Curve; 2] = [Curve::Ed25519, Curve::Secp256k1];

/// What a [`ShareProof`] is about.
pub struct ShareStatement<'a> {
    /// Chosen at random by the verifier.
    pub challenge: [u8; 16],
    /// The prover.
    pub node_id: NodeId,
    /// The versions. The verifier has checked their certificates.
    pub records: Vec<&'a KeyRecord>,
}

/// One proof for each curve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareProof(
    #[serde(with = "hex_array")] PossessionProof,
    #[serde(with = "hex_array")] PossessionProof,
);

impl ShareStatement<'_> {
    /// Proves `shares`, which belong to `records` in that order.
    pub fn prove_shares(&self, shares: &[&VerifiedShare], rng: &mut impl CryptoRng) -> ShareProof {
        let digest = self.compute_digest();
        let [first, second] = CURVES.map(|curve| prove_possession(curve, &digest, shares, rng));
        ShareProof(first, second)
    }

    /// Returns whether `proof` shows that its author knows the share of `node_id` in each record.
    pub fn is_proved_by(&self, proof: &ShareProof) -> bool {
        let digest = self.compute_digest();
        CURVES.into_iter().zip([&proof.0, &proof.1]).all(|(curve, proof)| {
            let statements: Option<Vec<_>> = (self.records.iter())
                .filter(|record| record.descriptor.scheme.get_curve() == curve)
                .map(|record| Some((&record.commitments, record.find_index(self.node_id)?)))
                .collect();
            statements
                .is_some_and(|statements| verify_possession(curve, &digest, &statements, proof))
        })
    }

    /// A record's digest covers its commitments and holders, so this fixes every public share.
    fn compute_digest(&self) -> [u8; 32] {
        let digests =
            Vec::from_iter(self.records.iter().map(|record| record.compute_version_id().digest));
        hash_value("keymend/7/share-proof", &(self.challenge, self.node_id, digests))
    }
}
