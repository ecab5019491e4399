//! The forms in which wallets and other tools take a public key.

use anyhow::Result;
use bitcoin::bip32::Xpub;
use bitcoin::key::TweakedPublicKey;
use bitcoin::{CompressedPublicKey, Network, XOnlyPublicKey};
use k256::pkcs8::LineEnding;
use keymend_crypto::Scheme;
use keymend_crypto::derivation::{SigningTarget, Tweak, derive_target};
use keymend_gateway::encode_public_key;
use keymend_protocol::key::KeyDescriptor;
use miniscript::{Descriptor, DescriptorPublicKey};

/// Returns the name and value of each address that the key at `path` and `tweak` controls.
///
/// A Taproot address always commits to a tweak; without one, it is the key-path tweak of BIP 86.
/// An imported key may already be an output key, so it has a second address.
pub fn derive_addresses(
    descriptor: &KeyDescriptor,
    path: &[u32],
    tweak: Tweak,
    network: Network,
) -> Result<Vec<(&'static str, String)>> {
    let needs_tweak = descriptor.scheme == Scheme::Bip340 && tweak == Tweak::None;
    let tweak = if needs_tweak { Tweak::TaprootKeyPath } else { tweak };
    let public_key = derive_key(descriptor, path, tweak)?.get_public_key();
    Ok(match descriptor.scheme {
        Scheme::Ed25519 => {
            vec![("solana", solana_address::Address::try_from(&public_key[..])?.to_string())]
        }
        Scheme::Bip340 => {
            let mut addresses =
                vec![("bitcoin_taproot", encode_taproot_address(&public_key, network)?)];
            if needs_tweak && path.is_empty() && descriptor.is_imported() {
                let root_key = derive_key(descriptor, path, Tweak::None)?.get_public_key();
                addresses.push((
                    "bitcoin_taproot_untweaked",
                    encode_taproot_address(&root_key, network)?,
                ));
            }
            addresses
        }
        Scheme::EcdsaSecp256k1 => {
            let key = CompressedPublicKey::from_slice(&public_key)?;
            let ethereum = alloy_primitives::Address::from_raw_public_key(
                &key.0.serialize_uncompressed()[1..],
            );
            vec![
                ("ethereum", ethereum.to_checksum(None)),
                ("bitcoin_segwit", bitcoin::Address::p2wpkh(&key, network).to_string()),
            ]
        }
    })
}

fn encode_taproot_address(output_key: &[u8], network: Network) -> Result<String> {
    let key = TweakedPublicKey::dangerous_assume_tweaked(XOnlyPublicKey::from_slice(output_key)?);
    Ok(bitcoin::Address::p2tr_tweaked(key, network).to_string())
}

/// Gives `xpub` the version bytes of `network`. Wallets on test networks accept only a `tpub`.
pub fn convert_xpub(xpub: &str, network: Network) -> Result<String> {
    Ok(Xpub { network: network.into(), ..xpub.parse()? }.to_string())
}

/// Returns the BIP-380 descriptor, with its checksum, of the children `BRANCH/*` of `xpub`.
///
/// A key signs in one scheme only, so it can spend only this output type. There is no descriptor
/// for a `tweak` with a Merkle root, because it would have to list the scripts.
pub fn format_output_descriptor(
    scheme: Scheme,
    xpub: &str,
    tweak: Tweak,
    branch: u32,
) -> Result<Option<String>> {
    let function = match (scheme, tweak) {
        (Scheme::EcdsaSecp256k1, _) => "wpkh",
        (Scheme::Bip340, Tweak::None | Tweak::TaprootKeyPath) => "tr",
        _ => return Ok(None),
    };
    let descriptor: Descriptor<DescriptorPublicKey> =
        format!("{function}({xpub}/{branch}/*)").parse()?;
    Ok(Some(descriptor.to_string()))
}

/// Encodes the key at `path` and `tweak` as a PEM `SubjectPublicKeyInfo`.
pub fn encode_pem(descriptor: &KeyDescriptor, path: &[u32], tweak: Tweak) -> Result<String> {
    let document = encode_public_key(&derive_key(descriptor, path, tweak)?)?;
    Ok(document.to_pem("PUBLIC KEY", LineEnding::LF)?)
}

fn derive_key(descriptor: &KeyDescriptor, path: &[u32], tweak: Tweak) -> Result<SigningTarget> {
    Ok(derive_target(
        descriptor.scheme,
        &descriptor.public_key,
        &descriptor.chain_code,
        path,
        &tweak,
    )?)
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::Secp256k1;
    use keymend_crypto::PointBytes;
    use keymend_protocol::LayoutDigest;
    use keymend_protocol::cluster::LayoutId;

    use super::*;

    /// The public key of the secp256k1 private key 1, whose addresses are widely known.
    const GENERATOR: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

    fn describe_key(scheme: Scheme, public_key: PointBytes) -> KeyDescriptor {
        let creation_layout = LayoutId { number: 1, digest: LayoutDigest([0; 16]) };
        KeyDescriptor {
            namespace: "a".parse().unwrap(),
            scheme,
            creation_layout,
            public_key,
            chain_code: [0; 32],
            attributes: None,
        }
    }

    fn list_addresses(scheme: Scheme, public_key: PointBytes) -> Vec<String> {
        let addresses =
            derive_addresses(&describe_key(scheme, public_key), &[], Tweak::None, Network::Bitcoin);
        addresses.unwrap().into_iter().map(|(_, address)| address).collect()
    }

    #[test]
    fn derives_known_addresses() {
        let generator = PointBytes(const_hex::decode_to_array(GENERATOR).unwrap());
        assert_eq!(
            list_addresses(Scheme::EcdsaSecp256k1, generator),
            [
                "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf",
                "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"
            ]
        );
        let internal_key = XOnlyPublicKey::from_slice(&generator.0[1..]).unwrap();
        let taproot =
            bitcoin::Address::p2tr(&Secp256k1::new(), internal_key, None, Network::Bitcoin);
        assert_eq!(list_addresses(Scheme::Bip340, generator), [taproot.to_string()]);
        assert_eq!(
            list_addresses(Scheme::Ed25519, PointBytes::from_ed25519(&[0; 32])),
            ["1".repeat(32)]
        );
    }

    #[test]
    fn encodes_pem_with_the_standard_prefixes() {
        let generator = PointBytes(const_hex::decode_to_array(GENERATOR).unwrap());
        for (scheme, public_key, prefix) in [
            (Scheme::EcdsaSecp256k1, generator, "MFYwEAYHKoZIzj0CAQYFK4EEAAoDQgAEeb5m"),
            (Scheme::Ed25519, PointBytes::from_ed25519(&[0; 32]), "MCowBQYDK2VwAyEAAAAA"),
        ] {
            let pem = encode_pem(&describe_key(scheme, public_key), &[], Tweak::None).unwrap();
            assert!(pem.starts_with(&format!("-----BEGIN PUBLIC KEY-----\n{prefix}")), "{pem}");
        }
    }
}
