//! Encryption of a sub-share to one recipient: single-shot HPKE (RFC 9180) in base mode, with
//! DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and ChaCha20Poly1305.

use std::fmt;

use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::{Error, Result, SecretScalar};

/// HPKE's `info`. The associated data separates the uses.
const INFO: &[u8] = b"keymend/4/sub-share";
const ENCAPSULATION_LENGTH: usize = 32;
pub(crate) const CIPHERTEXT_LENGTH: usize = 80;

/// The encapsulated key, the encrypted scalar and the authentication tag.
pub(crate) type Ciphertext = [u8; CIPHERTEXT_LENGTH];

/// An X25519 public key, not yet validated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EncryptionKey(pub [u8; 32]);

impl EncryptionKey {
    /// Fails if this key has a small order.
    pub(crate) fn encrypt_scalar(
        &self,
        secret: &SecretScalar,
        associated_data: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Ciphertext> {
        let recipient = Deserializable::from_bytes(&self.0).expect("an X25519 key has 32 bytes");
        let (encapsulation, body) = hpke::single_shot_seal_with_rng::<Aead, Kdf, X25519>(
            &OpModeS::Base,
            &recipient,
            INFO,
            secret.expose_bytes(),
            associated_data,
            rng,
        )
        .map_err(|_| Error::InvalidPoint)?;
        let bytes = [&encapsulation.to_bytes()[..], &body].concat();
        Ok(bytes.try_into().expect("the cipher suite fixes the length"))
    }
}

/// An X25519 private key. It is on the heap, so that moving the value leaves no copy behind.
pub struct DecryptionKey {
    secret: Box<<X25519 as Kem>::PrivateKey>,
    public_key: EncryptionKey,
}

impl DecryptionKey {
    /// Generates a key from `rng`.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// Applies `DeriveKeyPair` of RFC 9180 to `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let (secret, public_key) = X25519::derive_keypair(seed);
        Self { secret: Box::new(secret), public_key: EncryptionKey(public_key.to_bytes().into()) }
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> EncryptionKey {
        self.public_key
    }

    pub(crate) fn decrypt_scalar(
        &self,
        ciphertext: &Ciphertext,
        associated_data: &[u8],
    ) -> Option<SecretScalar> {
        let (encapsulation, body) = ciphertext.split_at(ENCAPSULATION_LENGTH);
        let plaintext = hpke::single_shot_open::<Aead, Kdf, X25519>(
            &OpModeR::Base,
            &self.secret,
            &Deserializable::from_bytes(encapsulation).ok()?,
            INFO,
            body,
            associated_data,
        );
        Zeroizing::new(plaintext.ok()?).as_slice().try_into().ok().map(SecretScalar::from_bytes)
    }
}

impl fmt::Debug for DecryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "DecryptionKey(<redacted>, {})", const_hex::encode(self.public_key.0))
    }
}
