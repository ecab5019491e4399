//! BIP-32 and BIP32-Ed25519 derivation and Taproot tweaks, applied at signing time.
//!
//! Shares stay as dealt. A derived key is `±Y + t·G` for the group key `Y` and a public scalar `t`,
//! so a child key needs no storage and no repair.

use std::array;

use hmac::{Hmac, KeyInit, Mac};
use ripemd::Ripemd160;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};

use crate::{
    Curve, Error, PointBytes, Result, Scheme,
    group::{Group, Scalar, dispatch},
    signature::{start_tagged_hash, verify_ecdsa, verify_schnorr},
};

const FIRST_HARDENED_INDEX: u32 = 1 << 31;

/// The version bytes of a mainnet extended public key.
const XPUB_VERSION: [u8; 4] = [0x04, 0x88, 0xb2, 0x1e];

/// The key under which a signature verifies: a group key after derivation and tweak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SigningTarget {
    scheme: Scheme,
    /// `Y + additive_tweak·G`, or `-Y + additive_tweak·G` if `negates_group_key`.
    point: PointBytes,
    negates_group_key: bool,
    additive_tweak: [u8; 32],
}

impl SigningTarget {
    /// Returns the scheme of the key.
    pub const fn get_scheme(&self) -> Scheme {
        self.scheme
    }

    /// Returns the key as verifiers take it: 32 bytes, or 33 for ECDSA.
    pub fn get_public_key(&self) -> Vec<u8> {
        match self.scheme {
            Scheme::EcdsaSecp256k1 => self.point.0.to_vec(),
            _ => self.get_coordinate().to_vec(),
        }
    }

    /// Returns the derived point, with its parity.
    pub const fn get_point(&self) -> PointBytes {
        self.point
    }

    /// Returns the scalar `t` in the curve's standard byte order. For ECDSA, the derived point is `Y + t·G`.
    pub const fn get_additive_tweak(&self) -> [u8; 32] {
        self.additive_tweak
    }

    pub(crate) const fn get_coordinate(&self) -> [u8; 32] {
        self.point.get_coordinate(self.scheme.get_curve())
    }

    /// Returns whether a Schnorr signer negates its share, so that the final key has an even y.
    pub(crate) fn negates_shares(&self) -> bool {
        self.negates_group_key != self.point.has_odd_y(self.scheme.get_curve())
    }
}

/// The last step of a derivation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Tweak {
    /// The derived key signs as it is.
    #[default]
    None,
    /// The output key of BIP 341 without a script path, as BIP 86 uses it.
    TaprootKeyPath,
    /// The output key of BIP 341 that commits to the script tree with this Merkle root.
    TaprootMerkleRoot(#[serde(with = "serde_bytes")] [u8; 32]),
}

/// Applies the non-hardened `path`, and then `tweak`, to `public_key`.
///
/// With an empty path and no tweak, `public_key` is validated only when the target is used.
pub fn derive_target(
    scheme: Scheme,
    public_key: &PointBytes,
    chain_code: &[u8; 32],
    path: &[u32],
    tweak: &Tweak,
) -> Result<SigningTarget> {
    if scheme != Scheme::Bip340 && *tweak != Tweak::None {
        return Err(Error::UnsupportedTweak(scheme));
    }
    validate_path(path)?;
    if path.is_empty() && *tweak == Tweak::None {
        let point = *public_key;
        return Ok(SigningTarget {
            scheme,
            point,
            negates_group_key: false,
            additive_tweak: [0; 32],
        });
    }
    dispatch!(scheme.get_curve(), G => {
        let mut key = TweakedKey::<G>::new(public_key)?;
        key.derive_path(chain_code, path)?;
        key.apply_taproot_tweak(tweak)?;
        Ok(key.into_target(scheme))
    })
}

/// The depth, parent fingerprint and child number of an extended key, as BIP-32 serializes them.
/// All bytes are zero for a master key.
pub type XpubPosition = [u8; 9];

/// Returns the BIP-32 extended public key at `path` below the secp256k1 key `public_key`, which is
/// at `position` in its tree.
pub fn export_xpub(
    public_key: &PointBytes,
    chain_code: &[u8; 32],
    position: &XpubPosition,
    path: &[u32],
) -> Result<String> {
    let depth = (validate_path(path)?.checked_add(position[0]))
        .ok_or(Error::PathTooLong(path.len() + usize::from(position[0])))?;
    let (parent_path, last_index) = path.split_at(path.len().saturating_sub(1));
    let (parent, child, child_chain_code) = dispatch!(const Secp256k1, G => {
        let mut key = TweakedKey::<G>::new(public_key)?;
        let parent_chain_code = key.derive_path(chain_code, parent_path)?;
        let parent = key.encoding;
        let child_chain_code = key.derive_path(&parent_chain_code, last_index)?;
        (parent, key.encoding, child_chain_code)
    });
    let mut payload = [&XPUB_VERSION[..], &[depth]].concat();
    match last_index {
        [index] => {
            payload.extend(&Ripemd160::digest(Sha256::digest(parent.0))[..4]);
            payload.extend(index.to_be_bytes());
        }
        _ => payload.extend(&position[1..]),
    }
    payload.extend(child_chain_code);
    payload.extend(child.0);
    let checksum = Sha256::digest(Sha256::digest(&payload));
    payload.extend(&checksum[..4]);
    Ok(bs58::encode(payload).into_string())
}

/// Verifies a signature of any scheme. For ECDSA, `payload` is the 32-byte digest and S must be low.
pub fn verify_signature(
    target: &SigningTarget,
    payload: &[u8],
    signature: &[u8; 64],
) -> Result<()> {
    verify_with_recovery_id(target, payload, signature).map(drop)
}

/// Like [`verify_signature`], and returns the recovery ID of an ECDSA signature.
pub fn verify_with_recovery_id(
    target: &SigningTarget,
    payload: &[u8],
    signature: &[u8; 64],
) -> Result<Option<u8>> {
    match target.scheme {
        Scheme::EcdsaSecp256k1 => {
            dispatch!(const Secp256k1, G => verify_ecdsa::<G>(&target.point, payload, signature).map(Some))
        }
        scheme => dispatch!(scheme.get_curve(), G => {
            verify_schnorr::<G>(&target.get_coordinate(), payload, signature).map(|()| None)
        }),
    }
}

/// Returns the depth of `path`.
fn validate_path(path: &[u32]) -> Result<u8> {
    match path.iter().find(|index| **index >= FIRST_HARDENED_INDEX) {
        Some(index) => Err(Error::HardenedIndex(*index)),
        None => u8::try_from(path.len()).map_err(|_| Error::PathTooLong(path.len())),
    }
}

/// Returns the two halves of the HMAC-SHA512 of `parts`.
fn compute_mac(chain_code: &[u8; 32], parts: &[&[u8]]) -> [[u8; 32]; 2] {
    let mac = Hmac::<Sha512>::new_from_slice(chain_code).expect("HMAC takes any key size");
    let output = parts.iter().fold(mac, Mac::chain_update).finalize().into_bytes();
    let (halves, _) = output.as_chunks();
    [halves[0], halves[1]]
}

/// Returns the little-endian tweak and the chain code of a child, by the public derivation of
/// Khovratovich and Law, "BIP32-Ed25519", 2017.
fn compute_ed25519_step(chain_code: &[u8; 32], parent: &PointBytes, index: u32) -> [[u8; 32]; 2] {
    let [[mut offset, _], [_, child_chain_code]] = [2, 3].map(|tag| {
        compute_mac(chain_code, &[&[tag], parent.as_slice(Curve::Ed25519), &index.to_le_bytes()])
    });
    // The tweak is 8 times the first 28 bytes, which is below the group order.
    offset[28..].fill(0);
    let get_carry = |position: usize| position.checked_sub(1).map_or(0, |lower| offset[lower] >> 5);
    [array::from_fn(|position| offset[position] << 3 | get_carry(position)), child_chain_code]
}

/// The tweak context of BIP 445.
pub(crate) struct TweakedKey<G: Group> {
    point: G::Point,
    encoding: PointBytes,
    negates_group_key: bool,
    additive_tweak: G::Scalar,
}

impl<G: Group> TweakedKey<G> {
    pub(crate) fn new(public_key: &PointBytes) -> Result<Self> {
        let point = G::decode_point(public_key)?;
        Ok(Self {
            point,
            encoding: *public_key,
            negates_group_key: false,
            additive_tweak: 0.into(),
        })
    }

    /// Adds `tweak·G`. An x-only tweak applies to the point with even y.
    pub(crate) fn apply_tweak(&mut self, tweak: &[u8; 32], is_x_only: bool) -> Result<()> {
        let tweak = G::Scalar::decode_bytes(tweak).map_err(|_| Error::InvalidTweak)?;
        let negates = is_x_only && self.encoding.has_odd_y(Curve::Secp256k1);
        self.point = if negates { -self.point } else { self.point } + G::multiply_generator(&tweak);
        if G::is_identity(&self.point) {
            return Err(Error::InvalidTweak);
        }
        self.encoding = G::encode_point_vartime(&self.point);
        self.negates_group_key ^= negates;
        self.additive_tweak = tweak + self.additive_tweak.negate_if(negates);
        Ok(())
    }

    pub(crate) fn into_target(self, scheme: Scheme) -> SigningTarget {
        SigningTarget {
            scheme,
            point: self.encoding,
            negates_group_key: self.negates_group_key,
            additive_tweak: self.additive_tweak.encode_bytes(),
        }
    }

    /// Moves to the descendant at `path`, and returns its chain code.
    fn derive_path(&mut self, chain_code: &[u8; 32], path: &[u32]) -> Result<[u8; 32]> {
        path.iter().try_fold(*chain_code, |chain_code, index| {
            let [tweak, child_chain_code] = match G::Scalar::CURVE {
                Curve::Secp256k1 => {
                    compute_mac(&chain_code, &[&self.encoding.0, &index.to_be_bytes()])
                }
                Curve::Ed25519 => compute_ed25519_step(&chain_code, &self.encoding, *index),
            };
            self.apply_tweak(&tweak, false)?;
            Ok(child_chain_code)
        })
    }

    fn apply_taproot_tweak(&mut self, tweak: &Tweak) -> Result<()> {
        let merkle_root: &[u8] = match tweak {
            Tweak::None => return Ok(()),
            Tweak::TaprootKeyPath => &[],
            Tweak::TaprootMerkleRoot(root) => root,
        };
        let internal_key = self.encoding.get_coordinate(Curve::Secp256k1);
        let hasher = start_tagged_hash("TapTweak").chain_update(internal_key);
        self.apply_tweak(&hasher.chain_update(merkle_root).finalize().into(), true)
    }
}
