//! What an audit log keeps of a signing request, so that anyone can verify the client's signature.

use bytes::Bytes;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::{PublicKey, Signature};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::request::{build_signed_message, derive_cosigned_message};
use super::{Cosignature, Operation, Payload, Request};
use crate::ClusterId;
use crate::encoding::hex_array;
use crate::merkle::hash_pair;

/// A log has only the hash of a longer message.
pub const MAX_LOGGED_MESSAGE_BYTES: usize = 128;
const COSIGNATURE_BYTES: usize = 96;

/// The parts of a signing request other than its client, request ID and key ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestEvidence {
    /// What was signed.
    pub payload: LoggedPayload,
    /// Non-hardened BIP-32 indexes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub derivation_path: Vec<u32>,
    /// Applied after the derivation.
    #[serde(default, skip_serializing_if = "is_absent", with = "TweakText")]
    pub tweak: Tweak,
    /// The expiry of the batch.
    pub expires_at_ms: u64,
    /// The client's signature of the batch.
    #[serde(with = "hex_array")]
    pub signature: Signature,
    /// The sibling hashes from the item to the batch's root.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "const_hex::serde::no_prefix")]
    proof: Vec<u8>,
    /// The public key and the signature of each co-signer.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "const_hex::serde::no_prefix")]
    cosignatures: Vec<u8>,
}

/// A [`Payload`] or its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoggedPayload {
    /// A message of at most [`MAX_LOGGED_MESSAGE_BYTES`].
    Message(#[serde(with = "const_hex::serde::no_prefix")] Vec<u8>),
    /// The SHA-256 of a longer message.
    MessageSha256(#[serde(with = "hex_array")] [u8; 32]),
    /// A digest.
    Digest(#[serde(with = "hex_array")] [u8; 32]),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Tweak", rename_all = "snake_case")]
enum TweakText {
    None,
    TaprootKeyPath,
    TaprootMerkleRoot(#[serde(with = "hex_array")] [u8; 32]),
}

fn is_absent(tweak: &Tweak) -> bool {
    *tweak == Tweak::None
}

impl LoggedPayload {
    /// Returns what a log keeps of `payload`.
    pub fn new(payload: &Payload) -> Self {
        match payload {
            Payload::Digest(digest) => Self::Digest(*digest),
            Payload::Message(message) if message.len() <= MAX_LOGGED_MESSAGE_BYTES => {
                Self::Message(message.to_vec())
            }
            Payload::Message(message) => Self::MessageSha256(Sha256::digest(message).into()),
        }
    }

    /// Returns the payload, unless this is only its hash.
    pub fn to_payload(&self) -> Option<Payload> {
        match self {
            Self::Message(message) => Some(Payload::Message(Bytes::copy_from_slice(message))),
            Self::MessageSha256(_) => None,
            Self::Digest(digest) => Some(Payload::Digest(*digest)),
        }
    }
}

impl RequestEvidence {
    /// Returns `None` unless `request` asks for a signature.
    pub fn from_request(request: &Request) -> Option<Self> {
        let Operation::Sign(arguments) = &request.item.operation else { return None };
        let mut proof = Vec::with_capacity(32 * request.proof.len());
        request.proof.iter().for_each(|hash| proof.extend_from_slice(hash.as_slice()));
        let encode_cosignature = |Cosignature { cosigner, signature }: &Cosignature| {
            cosigner.0.into_iter().chain(signature.0)
        };
        Some(Self {
            payload: LoggedPayload::new(&arguments.payload),
            derivation_path: arguments.derivation_path.clone(),
            tweak: arguments.tweak,
            expires_at_ms: request.authorization.expires_at_ms,
            signature: request.authorization.signature,
            proof,
            cosignatures: request.cosignatures.iter().flat_map(encode_cosignature).collect(),
        })
    }

    /// Returns the co-signatures, without verifying them.
    pub fn list_cosignatures(&self) -> impl Iterator<Item = Cosignature> {
        self.cosignatures.chunks(COSIGNATURE_BYTES).filter_map(|bytes| {
            let (cosigner, signature) = bytes.split_first_chunk()?;
            let signature = Signature(signature.try_into().ok()?);
            Some(Cosignature { cosigner: PublicKey(*cosigner), signature })
        })
    }

    /// Returns whether `client` and every listed co-signer signed a batch that has `item_hash`.
    pub fn verify_signatures(
        &self,
        cluster_id: ClusterId,
        client: &PublicKey,
        item_hash: [u8; 32],
    ) -> bool {
        let (siblings, []) = self.proof.as_chunks() else { return false };
        let root = siblings.iter().fold(item_hash, |hash, sibling| hash_pair(&hash, sibling));
        let message = build_signed_message(cluster_id, client, self.expires_at_ms, &root);
        let is_valid = |Cosignature { cosigner, signature }| {
            cosigner.verify_signature(&derive_cosigned_message(&message), &signature).is_ok()
        };
        self.cosignatures.len().is_multiple_of(COSIGNATURE_BYTES)
            && client.verify_signature(&message, &self.signature).is_ok()
            && self.list_cosignatures().all(is_valid)
    }
}
