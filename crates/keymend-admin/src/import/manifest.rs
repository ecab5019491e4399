//! The CSV file of public keys that the operators approve.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use keymend_api::{parse_derivation_path, parse_hex};
use keymend_crypto::derivation::{Tweak, XpubPosition, derive_target};
use keymend_crypto::transfer::validate_public_key;
use keymend_crypto::{Curve, PointBytes, Scheme};
use keymend_types::ClusterId;
use keymend_types::cluster::LayoutId;
use keymend_types::encoding::{hash_parts, parse_hex_array};
use keymend_types::key::{KeyAttributes, KeyDescriptor};
use keymend_types::transfer::ImportEntry;

use super::plan::{EntryDetails, describe_entry};
use crate::DEFAULT_NAMESPACE;
use crate::table_file::{Row, Schema, read_table};

/// The version bytes of an xpub, an xprv, a tpub and a tprv.
const BIP32_VERSIONS: [u32; 4] = [0x0488_b21e, 0x0488_ade4, 0x0435_87cf, 0x0435_8394];

const SCHEMA: Schema = Schema {
    required: &["scheme"],
    optional: &[
        "public_key",
        "xpub",
        "chain_code",
        "namespace",
        "name",
        "child_path",
        "child_public_key",
    ],
};

/// Reads the manifest at `path`. The result is sorted by key ID, so the order of rows is irrelevant.
pub fn read_manifest(
    path: &Path,
    cluster_id: ClusterId,
    creation_layout: LayoutId,
) -> Result<(Vec<ImportEntry>, Vec<EntryDetails>)> {
    let mut rows = read_table(path, &SCHEMA, |row| parse_row(row, cluster_id, creation_layout))?;
    let mut row_numbers = BTreeMap::new();
    for (row_number, (entry, _)) in (1..).zip(&rows) {
        // I3, I4
        for seed in [entry.descriptor.hash_public_key(), entry.key_id.get_seed()] {
            let first_number: usize = *row_numbers.entry(seed).or_insert(row_number);
            ensure!(
                first_number == row_number,
                "{path:?}: rows {first_number} and {row_number} have the same public key or name: {}",
                describe_entry(entry)
            );
        }
    }
    rows.sort_unstable_by_key(|(entry, _)| entry.key_id);
    Ok(rows.into_iter().unzip())
}

fn parse_row(
    row: &Row,
    cluster_id: ClusterId,
    creation_layout: LayoutId,
) -> Result<(ImportEntry, EntryDetails)> {
    let scheme: Scheme = row.parse_required("scheme", str::parse)?;
    let (public_key, chain_code, xpub_position) = parse_key_columns(row, scheme)?;
    let child_path = row.parse_optional("child_path", parse_derivation_path)?;
    let child_key = row.parse_optional("child_public_key", |text| parse_point(scheme, text))?;
    match (&child_path, child_key, &chain_code) {
        // A chain code of SLIP-10 would give the key other children than it had.
        (None, None, Some(_)) if scheme == Scheme::Ed25519 => bail!(
            "the chain_code of an ed25519 key needs child_path and child_public_key. Unless the key \
             comes from a keymend cluster, import each derived key as a row of its own"
        ),
        (None, None, _) => {}
        (Some(path), Some((expected, is_x_only)), Some(chain_code)) => {
            ensure!(
                scheme != Scheme::Ed25519 || !path.is_empty(),
                "child_path must name a child, since the key itself does not depend on chain_code"
            );
            let child = derive_target(scheme, &public_key, chain_code, path, &Tweak::None)?;
            let start = usize::from(is_x_only);
            ensure!(
                child.get_point().0[start..] == expected.0[start..],
                "child_public_key is not the key at child_path; the chain code may be wrong"
            );
        }
        _ => bail!("child_path and child_public_key need each other, and an xpub or a chain_code"),
    }
    let namespace = row.parse_optional("namespace", str::parse)?;
    let name = row.parse_optional("name", str::parse)?;
    let descriptor = KeyDescriptor {
        namespace: namespace.map_or_else(|| DEFAULT_NAMESPACE.parse(), Ok)?,
        scheme,
        creation_layout,
        public_key,
        chain_code: chain_code.unwrap_or_else(|| derive_chain_code(cluster_id, &public_key)),
        attributes: Some(Arc::new(KeyAttributes { name, imported: true, xpub_position })),
    };
    let details = EntryDetails { child_path: child_path.unwrap_or_default(), ..Default::default() };
    Ok((ImportEntry::from_descriptor(cluster_id, descriptor), details))
}

/// Returns the chain code of a key whose source has none.
pub fn derive_chain_code(cluster_id: ClusterId, public_key: &PointBytes) -> [u8; 32] {
    hash_parts("keymend/4/chain-code", &[&cluster_id.0, &public_key.0])
}

/// Returns the public key, its chain code if it has one, and its position in a BIP-32 tree.
fn parse_key_columns(
    row: &Row,
    scheme: Scheme,
) -> Result<(PointBytes, Option<[u8; 32]>, XpubPosition)> {
    let public_key = row.parse_optional("public_key", |text| parse_point(scheme, text))?;
    let chain_code = row.parse_optional("chain_code", parse_hex_array)?;
    let xpub = row.parse_optional("xpub", |text| parse_xpub(scheme, text))?;
    ensure!(
        scheme != Scheme::Ed25519 || xpub.is_none(),
        "an ed25519 key has no xpub; import each derived key as a row of its own"
    );
    match (public_key, chain_code, xpub) {
        (None, None, Some((point, chain_code, position))) => {
            Ok((point, Some(chain_code), position))
        }
        (Some((_, true)), Some(_), None) => {
            bail!(
                "with a chain_code, public_key needs its 33 bytes: the children depend on its sign"
            )
        }
        (Some((point, _)), chain_code, None) => Ok((point, chain_code, XpubPosition::default())),
        _ => bail!("expected either an xpub, or a public_key with an optional chain_code"),
    }
}

/// Parses a key of `scheme`, and returns whether it is x-only. Errors omit `text`: it may be a
/// private key in the wrong column.
fn parse_point(scheme: Scheme, text: &str) -> Result<(PointBytes, bool)> {
    let bytes = parse_hex(text).map_err(|_| anyhow!("expected hex digits"))?;
    let point = match (scheme, <[u8; 32]>::try_from(&bytes[..])) {
        (Scheme::Ed25519, Ok(encoding)) => PointBytes::from_ed25519(&encoding),
        (Scheme::Ed25519, Err(_)) => bail!("expected 32 bytes, got {}", bytes.len()),
        (Scheme::Bip340, Ok(x_coordinate)) => PointBytes::from_x_coordinate(&x_coordinate, false),
        _ => compress_point(&bytes)?,
    };
    validate_public_key(scheme.get_curve(), &point)?;
    Ok((point, scheme == Scheme::Bip340 && bytes.len() == 32))
}

/// Accepts a compressed or uncompressed SEC1 point, or its two coordinates as Ethereum writes them.
pub fn compress_point(bytes: &[u8]) -> Result<PointBytes> {
    let length = bytes.len();
    ensure!([33, 64, 65].contains(&length), "expected 33, 64 or 65 bytes, got {length}");
    let prefix: &[u8] = if length == 64 { &[4] } else { &[] };
    let point = bitcoin::secp256k1::PublicKey::from_slice(&[prefix, bytes].concat());
    Ok(PointBytes(point.context("expected a point of secp256k1")?.serialize()))
}

/// Wallets name a network and an address type in the `version` bytes of an extended key. Only those
/// of BIP-32 are used for Taproot, and a `bip340` key cannot sign for the other address types.
pub fn check_address_type(scheme: Scheme, version: &[u8]) -> Result<()> {
    ensure!(
        scheme != Scheme::Bip340
            || BIP32_VERSIONS.iter().any(|known| known.to_be_bytes() == version),
        "the prefix of this extended key, like that of a ypub or zpub, names addresses that are not \
         Taproot, and a bip340 key cannot sign for them; import it as ecdsa-secp256k1"
    );
    Ok(())
}

fn parse_xpub(scheme: Scheme, text: &str) -> Result<(PointBytes, [u8; 32], XpubPosition)> {
    let bytes = decode_extended_key(text)?;
    ensure!(bytes[45] != 0, "this is an extended PRIVATE key; a manifest has public keys only");
    check_address_type(scheme, &bytes[..4])?;
    let point = PointBytes(bytes[45..].try_into()?);
    validate_public_key(Curve::Secp256k1, &point)?;
    Ok((point, bytes[13..45].try_into()?, bytes[4..13].try_into()?))
}

/// Decodes the serialization of BIP-32. Errors omit `text`.
pub fn decode_extended_key(text: &str) -> Result<[u8; 78]> {
    let bytes = bitcoin::base58::decode_check(text).ok().and_then(|bytes| bytes.try_into().ok());
    let bytes: [u8; 78] = bytes.context("expected an extended key with a valid Base58 checksum")?;
    ensure!(
        bytes[4] != 0 || bytes[5..13] == [0; 8],
        "this extended key has depth 0, but a parent fingerprint or a child number"
    );
    ensure!(
        text.get(1..4) != Some(if bytes[45] == 0 { "pub" } else { "prv" }),
        "the prefix of this extended key and its content disagree on whether it is private"
    );
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use bitcoin::NetworkKind;
    use bitcoin::bip32::{Xpriv, Xpub};
    use bitcoin::secp256k1::Secp256k1;

    use super::*;

    #[test]
    fn extended_key_must_agree_with_its_depth_and_its_prefix() {
        let xprv = Xpriv::new_master(NetworkKind::Main, &[1; 32]).unwrap();
        let (private, public) = (xprv.encode(), Xpub::from_priv(&Secp256k1::new(), &xprv).encode());
        for (key, other) in [(private, public), (public, private)] {
            let is_accepted = |offset: usize, replacement: &[u8]| {
                let mut bytes = key;
                bytes[offset..][..replacement.len()].copy_from_slice(replacement);
                decode_extended_key(&bitcoin::base58::encode_check(&bytes)).is_ok()
            };
            // Some wallets export an account without its parent's fingerprint.
            assert!(is_accepted(4, &[0]) && is_accepted(4, &[3]) && is_accepted(4, &[3; 9]));
            assert!(!is_accepted(5, &[1]) && !is_accepted(12, &[1]));
            assert!(!is_accepted(0, &other[..4]));
        }
    }
}
