//! The public keys of `derivation` streams, computed without `keymend-crypto`'s code.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::{PointBytes, Scheme};
use keymend_protocol::api::SignArguments;
use rand::{Rng, RngExt};
use secp256k1::{Parity, PublicKey, Scalar};
use serde::{Deserialize, Serialize};

use crate::history::Key;

/// Non-hardened BIP-32 indexes. For BIP-340, the Taproot tweak of BIP 86 follows them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DerivationPath(pub [u32; 2]);

impl DerivationPath {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self([(); 2].map(|()| rng.random_range(0..1 << 31)))
    }

    /// Makes `arguments`, for a key of `scheme`, request the derived key.
    pub fn update_arguments(self, scheme: Scheme, arguments: &mut SignArguments) {
        arguments.derivation_path = self.0.into();
        if scheme == Scheme::Bip340 {
            arguments.tweak = Tweak::TaprootKeyPath;
        }
    }

    /// Returns the public key that is derived from `key`, unless `key` is not a secp256k1 point.
    pub fn derive_public_key(self, key: &Key) -> Option<PointBytes> {
        let add_tweak = |point: PublicKey, tweak: &[u8]| {
            point.add_exp_tweak(&Scalar::from_be_bytes(*tweak.first_chunk()?).ok()?).ok()
        };
        let mut point = PublicKey::from_slice(&key.public_key.0).ok()?;
        let mut chain_code = key.chain_code;
        for index in self.0 {
            let input = [&point.serialize()[..], &index.to_be_bytes()].concat();
            let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA512, &chain_code), &input);
            point = add_tweak(point, tag.as_ref())?;
            chain_code = *tag.as_ref().last_chunk()?;
        }
        if key.scheme == Scheme::Bip340 {
            let internal_key = point.x_only_public_key().0.public_key(Parity::Even);
            let tag = digest(&SHA256, b"TapTweak");
            let input = [tag.as_ref(), tag.as_ref(), &internal_key.serialize()[1..]].concat();
            point = add_tweak(internal_key, digest(&SHA256, &input).as_ref())?;
        }
        Some(PointBytes(point.serialize()))
    }
}
