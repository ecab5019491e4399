//! Versions of one key, for the table tests of decisions. Their certificates have no valid signature.

use std::sync::{Arc, LazyLock};

use keymend_crypto::dealing::{combine_creation, deal_random_secret};
use keymend_crypto::identity::Signature;
use keymend_crypto::{Commitments, Scheme, ShareIndex, VerifiedShare};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    Certificate, Claim, Endorsement, HeldVersion, KeyDescriptor, KeyEntry, KeyRecord, Stage,
};
use crate::cluster::LayoutId;
use crate::{IncarnationDigest, KeyId, LayoutDigest, NodeId, Seed};

static SHARING: LazyLock<(Commitments, Arc<VerifiedShare>)> = LazyLock::new(|| {
    let (curve, mut rng) = (Scheme::Ed25519.get_curve(), ChaCha8Rng::seed_from_u64(0));
    let dealings = ShareIndex::ALL.map(|dealer| {
        let dealing = deal_random_secret(curve, &[0; 32], dealer, &mut rng);
        (dealing.public, dealing.sub_shares[0].clone())
    });
    let (commitments, share) =
        combine_creation(curve, &[0; 32], ShareIndex::ALL[0], &dealings).unwrap();
    (commitments, share.into())
});

/// Returns node 1's version `number` in `stage`. Each version after the first is a refresh.
pub(crate) fn create_version(number: u64, stage: Stage) -> HeldVersion {
    let (commitments, share) = SHARING.clone();
    let layout = LayoutId { number: 1, digest: LayoutDigest([0; _]) };
    let descriptor = KeyDescriptor {
        namespace: "default".parse().unwrap(),
        scheme: Scheme::Ed25519,
        creation_layout: layout,
        public_key: commitments.get_public_key(),
        chain_code: [0; _],
        attributes: None,
    };
    let (key_id, holders) = (KeyId::MIN, [1, 2, 3, 4, 5].map(NodeId));
    let origin = if number == 1 { key_id.get_seed() } else { Seed([1; _]) };
    let record = KeyRecord { key_id, descriptor, layout, number, origin, holders, commitments };
    let claim = match stage {
        Stage::Prepared => None,
        Stage::Committed => Some(Claim::Prepare),
        Stage::Settled => Some(Claim::Settle([0; _])),
    };
    let endorsement =
        Endorsement { incarnation: IncarnationDigest([0; _]), signature: Signature([0; _]) };
    let certificate =
        claim.map(|claim| Certificate { claim, endorsements: [endorsement; _] }.into());
    HeldVersion { id: record.compute_version_id(), record: record.into(), certificate, share }
}

/// Returns an entry with `versions`, which are numbers and stages in ascending order.
pub(crate) fn create_entry(versions: &[(u64, Stage)]) -> KeyEntry {
    let versions = versions.iter().map(|(number, stage)| create_version(*number, *stage));
    KeyEntry { versions: versions.collect(), ..KeyEntry::default() }
}
