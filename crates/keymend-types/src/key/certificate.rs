//! Certificates: the signatures of all 5 holders on one claim about a version.

use std::sync::Arc;

use keymend_crypto::HOLDER_COUNT;
use keymend_crypto::batch_verification::verify_signatures;
use keymend_crypto::identity::{PreparedPublicKey, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{KeyRecord, RecordError};
use crate::cluster::{ClusterState, Holders};
use crate::encoding::{hash_parts, hex_array};
use crate::{IncarnationDigest, NodeId, RecordDigest};

/// How far a version has advanced.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The share is stored, and no certificate is known. It cannot sign.
    Prepared,
    /// All 5 holders prepared the version. It can sign.
    Committed,
    /// At one instant, all 5 holders held the version committed. It replaces lower versions.
    Settled,
}

/// What the holders of a version sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// The signer has verified its share and stored it durably.
    Prepare,
    /// The signer still holds the share, and the set of 5 commit acknowledgements with this hash
    /// contains the one of its current boot.
    #[schema(value_type = String)]
    Settle(#[serde(with = "hex_array")] [u8; 16]),
}

impl Claim {
    /// Returns the bytes that a holder of the version `digest` signs.
    pub fn get_signed_message(&self, digest: &RecordDigest) -> Vec<u8> {
        match self {
            Self::Prepare => [b"keymend/1/prepare\0".as_slice(), &digest.0].concat(),
            Self::Settle(acknowledgements) => {
                [b"keymend/1/settle\0".as_slice(), &digest.0, acknowledgements].concat()
            }
        }
    }
}

/// One holder's signature of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Endorsement {
    /// The incarnation that signed.
    pub incarnation: IncarnationDigest,
    /// The signature.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub signature: Signature,
}

/// A claim with the signatures of all 5 holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// The signed claim.
    pub claim: Claim,
    /// The signatures by share index.
    pub endorsements: [Endorsement; HOLDER_COUNT],
}

impl Certificate {
    /// Returns the certificate once every holder has endorsed `claim`.
    pub fn assemble(
        claim: Claim,
        endorsements: &[Option<Endorsement>; HOLDER_COUNT],
    ) -> Option<Self> {
        let endorsements: Option<Vec<_>> = endorsements.iter().copied().collect();
        Some(Self { claim, endorsements: endorsements?.try_into().ok()? })
    }

    /// Returns a hash by which helpers show that they have the same certificate.
    pub fn compute_hash(&self) -> [u8; 32] {
        // Only the claim varies in length.
        let mut parts: [&[u8]; 1 + 2 * HOLDER_COUNT] = Default::default();
        if let Claim::Settle(acknowledgements) = &self.claim {
            parts[0] = acknowledgements;
        }
        for (pair, signed) in parts[1..].as_chunks_mut().0.iter_mut().zip(&self.endorsements) {
            *pair = [&signed.incarnation.0, &signed.signature.0];
        }
        hash_parts("keymend/3/certificate", &parts)
    }

    /// Returns the stage that this certificate proves.
    pub fn get_stage(&self) -> Stage {
        match self.claim {
            Claim::Prepare => Stage::Committed,
            Claim::Settle(_) => Stage::Settled,
        }
    }

    /// Returns whether every signer is the current incarnation of its holder (V2).
    pub fn has_current_signers(&self, holders: &Holders, cluster: &ClusterState) -> bool {
        self.list_current_signers(holders, cluster).count() == HOLDER_COUNT
    }

    /// Returns those of `holders` whose current incarnation has signed.
    pub fn list_current_signers(
        &self,
        holders: &Holders,
        cluster: &ClusterState,
    ) -> impl Iterator<Item = NodeId> {
        holders.iter().zip(&self.endorsements).filter_map(|(node_id, endorsement)| {
            let (_, current) = cluster.get_current_incarnation(*node_id)?;
            (current == endorsement.incarnation).then_some(*node_id)
        })
    }
}

/// The subgroup checks of a batch cost as much as the single verifications of about this many keys.
const MIN_BATCH_KEY_COUNT: usize = 48;

type HolderSignatures = Vec<(NodeId, PublicKey, Signature)>;

/// A record with its certificate, as nodes and clients exchange it. It may be unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedRecord {
    /// The version.
    pub record: Arc<KeyRecord>,
    /// Its prepare or settle certificate.
    pub certificate: Arc<Certificate>,
}

impl CertifiedRecord {
    /// Returns whether this names a layout or a signer that `cluster` may lack through no fault of
    /// the sender, because its change is omitted (T6) or forced (T12). A failed check then accuses nobody.
    pub fn may_name_missing_change(&self, cluster: &ClusterState) -> bool {
        let layouts = [self.record.layout, self.record.descriptor.creation_layout];
        let mut signers = self.certificate.endorsements.iter().map(|signed| &signed.incarnation);
        cluster.may_lack_peer_changes()
            && (layouts.into_iter().any(|layout_id| cluster.get_layout(layout_id).is_none())
                || signers.any(|signer| !cluster.get_incarnations().contains_key(signer)))
    }

    /// Checks the record and all 5 signatures. Fenced incarnations count as signers.
    pub fn verify(&self, cluster: &ClusterState) -> Result<(), RecordError> {
        let (message, signatures) = self.list_signatures(cluster)?;
        signatures.into_iter().try_for_each(|(node_id, key, signature)| {
            key.verify_signature(&message, &signature)
                .map_err(|_| RecordError::InvalidEndorsement(node_id))
        })
    }

    /// Returns true only if [`Self::verify`] accepts all `keys`, in a fraction of its time.
    ///
    /// After `false`, which it also returns for few keys, the caller must verify each.
    pub fn confirm_batch<'a>(
        keys: impl ExactSizeIterator<Item = &'a Self>,
        cluster: &ClusterState,
    ) -> bool {
        if keys.len() < MIN_BATCH_KEY_COUNT {
            return false;
        }
        let Ok(keys) = keys.map(|key| key.list_signatures(cluster)).collect::<Result<Vec<_>, _>>()
        else {
            return false;
        };
        let signatures = keys.iter().flat_map(|(message, signatures)| {
            signatures.iter().map(|(_, key, signature)| (*key, &message[..], *signature))
        });
        verify_signatures(&Vec::from_iter(signatures), &mut rand::rng()).is_ok()
    }

    /// Checks the record, and returns the signed message with the holders' signatures.
    fn list_signatures(
        &self,
        cluster: &ClusterState,
    ) -> Result<(Vec<u8>, HolderSignatures), RecordError> {
        self.record.validate(cluster)?;
        let signatures = self.record.holders.iter().zip(&self.certificate.endorsements).map(
            |(&node_id, &Endorsement { incarnation, signature })| {
                let approved = cluster.get_incarnations().get(&incarnation);
                let approved = approved.filter(|approved| approved.node_id == node_id);
                let approved =
                    approved.ok_or(RecordError::UnknownIncarnation { node_id, incarnation })?;
                Ok((node_id, approved.public_key, signature))
            },
        );
        let message =
            self.certificate.claim.get_signed_message(&self.record.compute_version_id().digest);
        Ok((message, signatures.collect::<Result<_, _>>()?))
    }

    /// Runs the checks that need `cluster`, and returns the remaining signature checks.
    ///
    /// `prepare_key` lets the caller cache the incarnations' keys.
    pub fn prepare_check(
        &self,
        cluster: &ClusterState,
        mut prepare_key: impl FnMut(&PublicKey) -> Option<Arc<PreparedPublicKey>>,
    ) -> Result<CertificateCheck, RecordError> {
        let (message, signatures) = self.list_signatures(cluster)?;
        let signatures = signatures.into_iter().map(|(node_id, key, signature)| {
            let key = prepare_key(&key).ok_or(RecordError::InvalidEndorsement(node_id))?;
            Ok((node_id, key, signature))
        });
        Ok(CertificateCheck { message, signatures: signatures.collect::<Result<_, _>>()? })
    }
}

/// The signature checks of a certificate, which can run on another thread.
#[must_use]
pub struct CertificateCheck {
    message: Vec<u8>,
    signatures: Vec<(NodeId, Arc<PreparedPublicKey>, Signature)>,
}

impl CertificateCheck {
    /// Omits the signatures for which `is_known_valid` holds, given the key and the message.
    pub fn skip_signatures(
        mut self,
        is_known_valid: impl Fn(PublicKey, &[u8], Signature) -> bool,
    ) -> Self {
        (self.signatures).retain(|(_, key, signature)| {
            !is_known_valid(key.get_public_key(), &self.message, *signature)
        });
        self
    }

    /// Verifies the signatures.
    pub fn verify_signatures(self) -> Result<(), RecordError> {
        self.signatures.iter().try_for_each(|(node_id, key, signature)| {
            key.verify_signature(&self.message, signature)
                .map_err(|_| RecordError::InvalidEndorsement(*node_id))
        })
    }
}
