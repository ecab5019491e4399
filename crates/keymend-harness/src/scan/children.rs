//! The private keys and the shares of derived keys, computed without `keymend-crypto`'s code.

use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use keymend_crypto::{Curve, PointBytes};

use super::secrets::{Identity, Secret};
use crate::algebra::{ScalarBytes, get_algebra};
use crate::history::Key;

/// The derivation path of the scan's requests has this one index.
pub const CHILD_INDEX: u32 = 7;

/// Returns the scalar that the child of `key` adds to its private key and to each of its shares.
fn compute_offset(key: &Key) -> ScalarBytes {
    let compute_tag = |parts: &[&[u8]]| {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA512, &key.chain_code), &parts.concat());
        *tag.as_ref().first_chunk().expect("the tag has 64 bytes")
    };
    match key.scheme.get_curve() {
        Curve::Secp256k1 => compute_tag(&[&key.public_key.0, &CHILD_INDEX.to_be_bytes()]),
        Curve::Ed25519 => {
            let mut bytes: ScalarBytes =
                compute_tag(&[&[2], &key.public_key.0[..32], &CHILD_INDEX.to_le_bytes()]);
            bytes[28..].fill(0);
            let scalar = curve25519_dalek::Scalar::from_bytes_mod_order(bytes);
            (scalar * curve25519_dalek::Scalar::from(8_u8)).to_bytes()
        }
    }
}

/// Returns the public key of the child of `key`, or `None` if `key` is not a point.
pub fn derive_child_public_key(key: &Key) -> Option<PointBytes> {
    let offset = compute_offset(key);
    Some(match key.scheme.get_curve() {
        Curve::Secp256k1 => {
            let point = secp256k1::PublicKey::from_slice(&key.public_key.0).ok()?;
            let offset = secp256k1::Scalar::from_be_bytes(offset).ok()?;
            PointBytes(point.add_exp_tweak(&offset).ok()?.serialize())
        }
        Curve::Ed25519 => {
            let point = CompressedEdwardsY(*key.public_key.0.first_chunk()?).decompress()?;
            let offset = curve25519_dalek::Scalar::from_bytes_mod_order(offset);
            let child = point + EdwardsPoint::mul_base(&offset);
            PointBytes::from_ed25519(child.compress().as_bytes())
        }
    })
}

/// Returns the child's form of each private key and share of `keys` that `secrets` has.
pub fn derive_secrets(keys: &[Key], secrets: &[Secret]) -> Result<Vec<Secret>> {
    let mut children = Vec::new();
    for key in keys {
        let (algebra, offset) = (get_algebra(key.scheme.get_curve()), compute_offset(key));
        let is_of_key = |secret: &&Secret| match secret.identity {
            Identity::Key(key_id) | Identity::Share { key_id, .. } => key_id == key.id,
            _ => false,
        };
        let derive_secret = |secret: &Secret| Secret {
            value: algebra.add_scalars(&secret.value, &offset),
            ..*secret
        };
        let derived: Vec<_> = secrets.iter().filter(is_of_key).map(derive_secret).collect();
        let private_key = derived.iter().find(|secret| secret.index == 0);
        let private_key = private_key.with_context(|| format!("the tap lacks key {}", key.id))?;
        ensure!(
            Some(algebra.derive_public_key(&private_key.value)) == derive_child_public_key(key),
            "the derived private key of key {} does not match the child that signed",
            key.id
        );
        children.extend(derived);
    }
    Ok(children)
}
