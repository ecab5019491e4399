//! Plain Ed25519 (RFC 8032) for the keys of operators, node incarnations and clients.

use std::{fmt, sync::Arc};

use curve25519_dalek::{Scalar, scalar::clamp_integer};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    Curve, PointBytes, Result,
    group::{Group, dispatch},
    signature::{
        compute_challenge, decode_public_key, join_halves, verify_schnorr, verify_schnorr_with,
    },
};

/// A private identity key.
#[derive(Clone)]
pub struct SigningKey {
    secret: Box<ExpandedSeed>,
    public_key: PublicKey,
}

/// A seed with the two values that RFC 8032, section 5.1.5, derives from it.
#[derive(Clone, ZeroizeOnDrop)]
struct ExpandedSeed {
    seed: [u8; 32],
    scalar: Scalar,
    nonce_prefix: [u8; 32],
}

impl SigningKey {
    /// Generates a key from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let digest = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(seed)));
        let (halves, _) = digest.as_chunks();
        let secret = Box::new(ExpandedSeed {
            seed: *seed,
            scalar: Scalar::from_bytes_mod_order(clamp_integer(halves[0])),
            nonce_prefix: halves[1],
        });
        Self { public_key: PublicKey(encode_multiple(&secret.scalar)), secret }
    }

    /// Returns the RFC 8032 seed.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.secret.seed
    }

    /// Returns the secret scalar, which an import of this key deals.
    pub fn expose_scalar(&self) -> crate::SecretScalar {
        crate::SecretScalar::from_scalar(&self.secret.scalar)
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `message` deterministically.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        let hasher = Sha512::new_with_prefix(self.secret.nonce_prefix).chain_update(message);
        let digest = Zeroizing::new(<[u8; 64]>::from(hasher.finalize()));
        let nonce = Zeroizing::new(Scalar::from_bytes_mod_order_wide(&digest));
        let nonce_point = encode_multiple(&nonce);
        let challenge: Scalar = compute_challenge(&nonce_point, &self.public_key.0, message);
        let response = *nonce + challenge * self.secret.scalar;
        Signature(join_halves(&nonce_point, response.as_bytes()))
    }
}

/// Returns the encoding of `scalar·G`.
fn encode_multiple(scalar: &Scalar) -> [u8; 32] {
    dispatch!(const Ed25519, G => G::encode_point(&G::multiply_generator(scalar)))
        .get_coordinate(Curve::Ed25519)
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(<redacted>, {:?})", self.get_public_key())
    }
}

/// An encoded public identity key, not yet validated.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl PublicKey {
    /// What precedes the key in a DER `SubjectPublicKeyInfo` (RFC 8410, section 4).
    const DER_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

    /// Extracts the key from a DER `SubjectPublicKeyInfo`, if that is of an Ed25519 key.
    pub fn from_der(key_info: &[u8]) -> Option<Self> {
        key_info.strip_prefix(Self::DER_PREFIX)?.try_into().ok().map(Self)
    }

    /// Returns the key's DER `SubjectPublicKeyInfo`.
    pub fn to_der(self) -> Vec<u8> {
        [Self::DER_PREFIX, &self.0].concat()
    }
}

impl PublicKey {
    /// Verifies `signature` with the cofactorless equation, and rejects small-order points.
    pub fn verify_signature(&self, message: &[u8], signature: &Signature) -> Result<()> {
        dispatch!(const Ed25519, G => verify_schnorr::<G>(&self.0, message, &signature.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicKey({})", const_hex::encode(self.0))
    }
}

type Verifier = dyn Fn(&[u8], &Signature) -> Result<()> + Send + Sync;

/// A validated public key, prepared for many verifications. Clones share the precomputation.
#[derive(Clone)]
pub struct PreparedPublicKey {
    public_key: PublicKey,
    verifier: Arc<Verifier>,
}

impl PreparedPublicKey {
    /// Validates and prepares `public_key`.
    pub fn new(public_key: &PublicKey) -> Result<Self> {
        let public_key = *public_key;
        let verifier: Arc<Verifier> = dispatch!(const Ed25519, G => {
            let point = decode_public_key::<G>(&PointBytes::from_ed25519(&public_key.0))?;
            let combination = G::prepare_combination(-point);
            Arc::new(move |message, signature| {
                verify_schnorr_with::<G>(&combination, &public_key.0, message, &signature.0)
            })
        });
        Ok(Self { public_key, verifier })
    }

    /// Returns the encoded key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Accepts exactly the signatures that [`PublicKey::verify_signature`] accepts.
    pub fn verify_signature(&self, message: &[u8], signature: &Signature) -> Result<()> {
        (self.verifier)(message, signature)
    }
}

impl PartialEq for PreparedPublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.public_key == other.public_key
    }
}

impl Eq for PreparedPublicKey {}

impl fmt::Debug for PreparedPublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("PreparedPublicKey").field(&self.public_key).finish()
    }
}

/// An Ed25519 signature by an identity key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signature({})", const_hex::encode(self.0))
    }
}
