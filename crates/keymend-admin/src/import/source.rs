//! The files of shares or keys that a dealer reads. No error quotes their content.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use alloy_primitives::U256;
use anyhow::{Context as _, Result, anyhow, bail, ensure};
use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::secp256k1::constants::CURVE_ORDER;
use bitcoin::secp256k1::{Parity, Secp256k1, SecretKey, XOnlyPublicKey};
use bitcoin::taproot::TapTweakHash;
use keymend_api::{parse_hex, quote_path};
use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::{Identifier, are_sources_negated, compute_public_key};
use keymend_crypto::{Curve, Scheme, SecretScalar};
use keymend_types::ClusterId;
use keymend_types::encoding::parse_hex_array;
use keymend_types::key::KeyDescriptor;
use keymend_types::transfer::ImportArguments;
use serde::Deserialize;

use super::manifest::{check_address_type, compress_point, decode_extended_key, derive_chain_code};
use super::plan::EntryDetails;
use crate::table_file::{Row, Schema, read_table};

const TAPROOT_CIPHERSUITE: &str = "FROST-secp256k1-SHA256-TR-v1";
const XPRV_VERSION: [u8; 4] = [0x04, 0x88, 0xad, 0xe4];

/// The format of a dealer's file.
#[derive(Clone, Copy, Debug)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
pub enum Format {
    /// CSV with public_key, index and share: Shamir shares over the curve's scalar field
    Shamir,
    /// CSV with public_key and share: shares that add up to the key
    Additive,
    /// JSON key packages of the frost crates, one after another
    Frost,
    /// CSV with private_key: whole secp256k1 keys, as hex or WIF
    PrivateKey,
    /// CSV with xprv and optionally path: whole BIP-32 keys
    Xprv,
    /// CSV with seed: whole Ed25519 keys of RFC 8032
    Ed25519Seed,
    /// Shares of single bytes, which are refused with an explanation
    #[cfg_attr(feature = "clap", value(hide = true, name = "slip39", aliases = ["slip-39", "vault", "bip39", "mnemonic"]))]
    Bytewise,
}

/// A public key without its sign on secp256k1, as an x-only key has it.
type KeyCoordinate = [u8; 32];

/// A dealer's part of one key, which can be the whole key.
#[derive(Debug, PartialEq)]
struct SourceShare {
    /// The evaluation point of a Shamir share.
    index: Option<U256>,
    secret: SecretScalar,
    /// The version bytes and the chain code, if the source is an extended key.
    extension: Option<([u8; 4], [u8; 32])>,
    /// The sign of the public key, if the source may have applied the tweak of BIP 86.
    taproot_parity: Option<Parity>,
}

impl SourceShare {
    fn new(index: Option<U256>, secret: SecretScalar) -> Self {
        Self { index, secret, extension: None, taproot_parity: None }
    }

    /// Libraries keep indexes, and clamped Ed25519 scalars, that exceed the group order.
    fn reduce_values(&self, curve: Curve) -> Result<(Option<Identifier>, SecretScalar)> {
        let reduce_ed25519 =
            |bytes| curve25519_dalek::Scalar::from_bytes_mod_order(bytes).to_bytes();
        let identifier = self.index.map(|index| match curve {
            Curve::Ed25519 => reduce_ed25519(index.to_le_bytes()),
            Curve::Secp256k1 => (index % U256::from_be_bytes(CURVE_ORDER)).to_be_bytes(),
        });
        ensure!(identifier != Some([0; 32]), "the index is a multiple of the group order");
        let secret = match curve {
            Curve::Ed25519 => SecretScalar::from_bytes(reduce_ed25519(*self.secret.expose_bytes())),
            Curve::Secp256k1 => self.secret.clone(),
        };
        Ok((identifier, secret))
    }
}

/// A dealer's shares by public key.
pub struct SourceShares(BTreeMap<KeyCoordinate, SourceShare>);

impl SourceShares {
    pub fn read_file(path: &Path, format: Format) -> Result<Self> {
        let read_rows = |required, optional, parse_row: fn(&Row) -> Result<_>| {
            read_table(path, &Schema { required, optional }, parse_row)
        };
        let rows = match format {
            Format::Shamir => read_rows(&["public_key", "index", "share"], &[], parse_shamir_row),
            Format::Additive => read_rows(&["public_key", "share"], &[], parse_additive_row),
            Format::Frost => read_key_packages(path).with_context(|| quote_path(path)),
            Format::PrivateKey => read_rows(&["private_key"], &[], parse_private_key_row),
            Format::Xprv => read_rows(&["xprv"], &["path"], parse_xprv_row),
            Format::Ed25519Seed => read_rows(&["seed"], &[], parse_seed_row),
            Format::Bytewise => bail!(
                "SLIP-39 shares, Vault shares and BIP-39 words encode the bytes of a seed, not a share \
                 of a key; combine them on an offline machine, and deal there with --format xprv or \
                 ed25519-seed"
            ),
        }?;
        let mut shares = BTreeMap::new();
        for (row_number, (coordinate, share)) in (1_usize..).zip(rows) {
            ensure!(
                shares.get(&coordinate).is_none_or(|earlier| *earlier == share),
                "{path:?}: row {row_number} has a second share of one public key; deal each share \
                 from a file of its own, with a dealer key of its own"
            );
            shares.insert(coordinate, share);
        }
        Ok(Self(shares))
    }

    /// Returns the identifier and the share of the key of `descriptor`.
    pub fn find_share(
        &self,
        descriptor: &KeyDescriptor,
        has_unchecked_children: bool,
    ) -> Result<(Option<Identifier>, SecretScalar)> {
        let (scheme, curve) = (descriptor.scheme, descriptor.scheme.get_curve());
        let coordinate = get_coordinate(descriptor.public_key.as_slice(curve));
        let Some(share) = self.0.get(&coordinate) else {
            let share = (scheme == Scheme::Bip340).then(|| self.remove_tweak(&coordinate));
            let share = share.flatten().context("the file has no share of this key")?;
            ensure!(
                !has_unchecked_children,
                "a tweaked key package does not show the first byte of its untweaked key, on which \
                 the children depend; add child_path and child_public_key to the manifest"
            );
            return share.reduce_values(curve);
        };
        if let Some((version, chain_code)) = share.extension {
            check_address_type(scheme, &version)?;
            ensure!(
                chain_code == descriptor.chain_code,
                "the xprv has another chain code than the manifest, so its children would change"
            );
        }
        share.reduce_values(curve)
    }

    /// Returns a share of `internal_key`, if the file has one of its BIP-86 output key, as the DKG
    /// of frost-secp256k1-tr returns it. A constant added to each Shamir share is added to the key.
    fn remove_tweak(&self, internal_key: &KeyCoordinate) -> Option<SourceShare> {
        let internal_key = XOnlyPublicKey::from_slice(internal_key).ok()?;
        let tweak = TapTweakHash::from_key_and_tweak(internal_key, None).to_scalar();
        let (output_key, parity) =
            internal_key.add_tweak(&Secp256k1::verification_only(), &tweak).ok()?;
        let share = self.0.get(&output_key.serialize())?;
        let secret = SecretKey::from_slice(share.secret.expose_bytes()).ok()?;
        let negated = if share.taproot_parity? == parity { secret.negate() } else { secret };
        let secret = negated.add_tweak(&tweak).ok()?.negate().secret_bytes();
        Some(SourceShare::new(share.index, SecretScalar::from_bytes(secret)))
    }
}

/// Returns whether the source has children that the manifest does not compare with the key's.
pub fn has_unchecked_children(
    cluster_id: ClusterId,
    descriptor: &KeyDescriptor,
    details: &EntryDetails,
) -> bool {
    descriptor.chain_code != derive_chain_code(cluster_id, &descriptor.public_key)
        && details.child_path.is_empty()
}

/// Refuses dealings of the negated key, unless neither an address nor a child depends on the sign.
pub fn check_parity(
    cluster_id: ClusterId,
    arguments: &ImportArguments,
    details: &EntryDetails,
) -> Result<()> {
    let descriptor @ KeyDescriptor { scheme, public_key, .. } = &arguments.entry.descriptor;
    if *scheme == Scheme::Bip340 && !has_unchecked_children(cluster_id, descriptor, details) {
        return Ok(());
    }
    let dealings = arguments.dealings.iter();
    let sources: Vec<_> = dealings.map(|signed| (signed.identifier, &signed.dealing)).collect();
    ensure!(
        !are_sources_negated(scheme.get_curve(), public_key, &sources)?,
        "the shares are those of the negated public key (on secp256k1, with the other first byte), \
         so its addresses or children would change; propose a corrected manifest. If a bip340 \
         source derives its children from the listed key, add child_path and child_public_key"
    );
    Ok(())
}

fn get_coordinate(encoding: &[u8]) -> KeyCoordinate {
    *encoding.last_chunk().expect("an encoded point has 32 or 33 bytes")
}

fn parse_coordinate(text: &str) -> Result<KeyCoordinate> {
    let bytes = parse_hex(text).map_err(|_| anyhow!("expected hex digits"))?;
    match bytes.len() {
        32 => Ok(get_coordinate(&bytes)),
        _ => Ok(get_coordinate(&compress_point(&bytes)?.0)),
    }
}

/// A shorter value could be decimal, or have lost digits in a spreadsheet.
fn parse_secret(text: &str) -> Result<SecretScalar> {
    let bytes = parse_hex_array(text).map_err(|_| anyhow!("expected 64 hex digits"))?;
    Ok(SecretScalar::from_bytes(bytes))
}

fn parse_index(text: &str) -> Result<U256> {
    let (digits, radix) = match text.strip_prefix("0x").or(text.strip_prefix("0X")) {
        Some(digits) => (digits, 16),
        None => (text, 10),
    };
    // A padded value such as 0010 can be hex.
    let is_valid = digits.chars().all(|digit| digit.is_digit(radix)) && !text.starts_with("00");
    let index = U256::from_str_radix(digits, radix.into()).ok();
    index.filter(|index| is_valid && !index.is_zero()).ok_or_else(|| {
        anyhow!("expected the share's evaluation point: a positive decimal integer, or hex with 0x")
    })
}

fn parse_shamir_row(row: &Row) -> Result<(KeyCoordinate, SourceShare)> {
    let index = row.parse_required("index", parse_index)?;
    let share = SourceShare::new(Some(index), row.parse_required("share", parse_secret)?);
    Ok((row.parse_required("public_key", parse_coordinate)?, share))
}

fn parse_additive_row(row: &Row) -> Result<(KeyCoordinate, SourceShare)> {
    let share = SourceShare::new(None, row.parse_required("share", parse_secret)?);
    Ok((row.parse_required("public_key", parse_coordinate)?, share))
}

fn describe_whole_key(curve: Curve, secret: SecretScalar) -> Result<(KeyCoordinate, SourceShare)> {
    let coordinate = get_coordinate(compute_public_key(curve, &secret)?.as_slice(curve));
    Ok((coordinate, SourceShare::new(None, secret)))
}

fn parse_private_key_row(row: &Row) -> Result<(KeyCoordinate, SourceShare)> {
    let parse_key = |text: &str| match bitcoin::PrivateKey::from_wif(text) {
        Ok(key) => Ok(SecretScalar::from_bytes(key.inner.secret_bytes())),
        Err(_) => parse_secret(text).map_err(|_| anyhow!("expected 64 hex digits or a WIF key")),
    };
    describe_whole_key(Curve::Secp256k1, row.parse_required("private_key", parse_key)?)
}

fn parse_seed_row(row: &Row) -> Result<(KeyCoordinate, SourceShare)> {
    let seed = row.parse_required("seed", parse_secret)?;
    describe_whole_key(Curve::Ed25519, SigningKey::from_seed(seed.expose_bytes()).expose_scalar())
}

fn parse_xprv_row(row: &Row) -> Result<(KeyCoordinate, SourceShare)> {
    let parse_xprv = |text: &str| {
        let mut bytes = decode_extended_key(text)?;
        ensure!(bytes[45] == 0, "expected an extended private key, got a public one");
        let version = bytes[..4].try_into()?;
        bytes[..4].copy_from_slice(&XPRV_VERSION);
        Ok((
            version,
            Xpriv::decode(&bytes).map_err(|_| anyhow!("the private key is out of range"))?,
        ))
    };
    let parse_path = |text: &str| {
        text.parse::<DerivationPath>().map_err(|_| anyhow!("expected a path such as m/84'/0'/0'"))
    };
    let path = row.parse_optional("path", parse_path)?.unwrap_or_default();
    let (version, parent) = row.parse_required("xprv", parse_xprv)?;
    let key = parent.derive_priv(&Secp256k1::signing_only(), &path)?;
    let secret = SecretScalar::from_bytes(key.private_key.secret_bytes());
    let (coordinate, share) = describe_whole_key(Curve::Secp256k1, secret)?;
    Ok((coordinate, SourceShare { extension: Some((version, key.chain_code.to_bytes())), ..share }))
}

/// The fields of `frost_core::keys::KeyPackage` that an import needs.
#[derive(Deserialize)]
struct KeyPackage {
    header: PackageHeader,
    identifier: String,
    signing_share: String,
    verifying_key: String,
}

#[derive(Deserialize)]
struct PackageHeader {
    ciphersuite: String,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum KeyPackages {
    One(KeyPackage),
    Many(Vec<KeyPackage>),
}

fn read_key_packages(path: &Path) -> Result<Vec<(KeyCoordinate, SourceShare)>> {
    let text = fs::read_to_string(path).context("cannot read the file as UTF-8 text")?;
    let mut packages = Vec::new();
    for value in serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}')).into_iter()
    {
        match value
            .map_err(|_| anyhow!("value {} is not a JSON key package", packages.len() + 1))?
        {
            KeyPackages::One(package) => packages.push(package),
            KeyPackages::Many(array) => packages.extend(array),
        }
    }
    let numbered = (1_usize..).zip(&packages);
    numbered
        .map(|(number, package)| {
            parse_key_package(package).context(format!("key package {number}"))
        })
        .collect()
}

fn parse_key_package(package: &KeyPackage) -> Result<(KeyCoordinate, SourceShare)> {
    let identifier = *parse_secret(&package.identifier).context("identifier")?.expose_bytes();
    let index = match package.header.ciphersuite.as_str() {
        "FROST-ED25519-SHA512-v1" => U256::from_le_bytes(identifier),
        "FROST-secp256k1-SHA256-v1" | TAPROOT_CIPHERSUITE => U256::from_be_bytes(identifier),
        _ => bail!(
            "expected the ciphersuite of frost-ed25519, frost-secp256k1 or frost-secp256k1-tr"
        ),
    };
    let secret = parse_secret(&package.signing_share).context("signing_share")?;
    let coordinate = parse_coordinate(&package.verifying_key).context("verifying_key")?;
    let is_odd =
        matches!(parse_hex(&package.verifying_key)?.split_last_chunk::<32>(), Some(([3], _)));
    let taproot_parity = (package.header.ciphersuite == TAPROOT_CIPHERSUITE).then_some(if is_odd {
        Parity::Odd
    } else {
        Parity::Even
    });
    Ok((coordinate, SourceShare { taproot_parity, ..SourceShare::new(Some(index), secret) }))
}
