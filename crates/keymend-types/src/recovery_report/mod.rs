//! The report in which a node proves that it holds its shares; see `docs/internals/recovery-report.md`.
//!
//! A report is a sequence of parts. Each covers a range of key IDs, and has its own signature.

mod verify;

use keymend_crypto::identity::{Signature, SigningKey};
use keymend_crypto::possession::{PossessionProof, prove_possession};
use keymend_crypto::{Curve, VerifiedShare};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

pub use self::verify::{ReportError, ReportSummary, ReportVerifier};
use crate::api::KeyState;
use crate::encoding::{hash_parts, hex_array};
use crate::key::CertifiedRecord;
use crate::{BootId, ClusterId, IncarnationDigest, KeyId, NodeId};

/// The most keys in one part. It keeps the node's job near a millisecond.
pub const MAX_PART_KEY_COUNT: u32 = 512;

/// What all parts of one report have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportSubject {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The incarnation that signs, which determines the node.
    pub incarnation: IncarnationDigest,
    /// The node's process.
    pub boot_id: BootId,
    /// The client's value. If it was unpredictable, the proofs were made after it was chosen.
    #[serde(with = "hex_array")]
    pub challenge: [u8; 16],
}

/// What a node states without a proof. Times are in milliseconds since the Unix epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryClaims {
    /// When the process started.
    pub started_at_ms: u64,
    /// When its latest repair ended.
    pub last_repair_at_ms: Option<u64>,
    /// When it made this statement.
    pub reported_at_ms: u64,
    /// The keys that this process has repaired durably.
    pub repaired_key_count: usize,
    /// R8: whether no key is pending, blocked or possibly undiscovered.
    pub is_complete: bool,
    /// The cell peers whose inventory has not arrived.
    pub unheard_peers: Vec<NodeId>,
}

/// The signed content of a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartBody {
    /// The report to which this part belongs.
    pub subject: ReportSubject,
    /// The state of the whole recovery.
    pub claims: RecoveryClaims,
    /// The lowest key ID of the range.
    pub start: KeyId,
    /// The `start` of the next part; `None` in the last one.
    pub end: Option<KeyId>,
    /// The settled versions whose shares the node proves, by ascending key ID.
    pub held_keys: Vec<CertifiedRecord>,
    /// The other keys that the node should hold, by ascending key ID.
    pub missing_keys: Vec<(KeyId, KeyState)>,
}

/// A part with its proofs and its signature. It may be unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPart {
    /// The JSON text of a [`PartBody`].
    pub body: String,
    /// The proof for the held keys on Ed25519.
    #[serde(with = "hex_array")]
    pub ed25519_proof: PossessionProof,
    /// The proof for the held keys on secp256k1.
    #[serde(with = "hex_array")]
    pub secp256k1_proof: PossessionProof,
    /// The incarnation's signature of the other fields.
    #[serde(with = "hex_array")]
    pub signature: Signature,
}

impl PartBody {
    /// Proves `shares`, which belong to `held_keys` in that order, and signs with `identity`.
    pub fn sign_part(
        &self,
        shares: &[&VerifiedShare],
        identity: &SigningKey,
        rng: &mut impl CryptoRng,
    ) -> SignedPart {
        let body = serde_json::to_string(self).expect("a body has no map");
        let digest = hash_body(&body);
        let mut part = SignedPart {
            body,
            ed25519_proof: prove_possession(Curve::Ed25519, &digest, shares, rng),
            secp256k1_proof: prove_possession(Curve::Secp256k1, &digest, shares, rng),
            signature: Signature([0; 64]),
        };
        part.signature = identity.sign_message(&part.get_signed_message(&digest));
        part
    }
}

impl SignedPart {
    fn get_signed_message(&self, digest: &[u8; 32]) -> Vec<u8> {
        let label = b"keymend/1/recovery-report-signature\0".as_slice();
        [label, digest, &self.ed25519_proof, &self.secp256k1_proof].concat()
    }
}

fn hash_body(body: &str) -> [u8; 32] {
    hash_parts("keymend/1/recovery-report", &[body.as_bytes()])
}
