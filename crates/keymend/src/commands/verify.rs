//! `keymend verify`.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use keymend_api::{derive_public_key, parse_hex};
use keymend_crypto::Scheme;
use keymend_protocol::api::Payload;
use keymend_protocol::encoding::parse_hex_array;
use keymend_testbed::verify_independently;
use serde_json::json;

use super::key::reference::KeyReference;
use super::payload::{DerivationArguments, PayloadArguments};
use crate::context::Context;
use crate::failure::Failure;

#[derive(Debug, Args)]
pub struct Arguments {
    /// The key, whose public key is read from the cluster
    #[arg(required_unless_present = "public_key")]
    key_id: Option<KeyReference>,
    /// Verify offline under this key: 33 bytes for ecdsa-secp256k1, otherwise 32
    #[arg(long, value_parser = parse_hex, value_name = "HEX", requires = "scheme", conflicts_with_all = ["key_id", "derivation"])]
    public_key: Option<Bytes>,
    /// The scheme of --public-key: ed25519, bip340 or ecdsa-secp256k1
    #[arg(long, conflicts_with = "key_id")]
    scheme: Option<Scheme>,
    /// The 64-byte signature; for ECDSA, r and a low s
    #[arg(long, value_parser = parse_hex_array::<64>, value_name = "HEX", requires = "payload")]
    signature: [u8; 64],
    #[command(flatten)]
    payload: PayloadArguments,
    #[command(flatten)]
    derivation: DerivationArguments,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let payload = self.payload.read_payload()?;
        let (scheme, public_key) = match (self.key_id, self.scheme.zip(self.public_key)) {
            (Some(reference), _) => {
                let (path, tweak) = self.derivation.parse_derivation()?;
                let client = context.create_client()?;
                let key = client.get_key(reference.resolve_key_id(context).await?).await?;
                (
                    key.record.descriptor.scheme,
                    derive_public_key(&key.record.descriptor, &path, &tweak)?.0,
                )
            }
            (None, key) => key.expect("clap requires key_id, or --scheme and --public-key"),
        };
        let expected_length = if scheme == Scheme::EcdsaSecp256k1 { 33 } else { 32 };
        ensure!(
            public_key.len() == expected_length,
            "--public-key has {} bytes; {scheme} needs {expected_length}",
            public_key.len()
        );
        match (scheme, &payload) {
            (Scheme::EcdsaSecp256k1, Payload::Message(_)) => bail!("{scheme} needs --digest"),
            (Scheme::Ed25519, Payload::Digest(_)) => {
                bail!("{scheme} needs --message or --message-file")
            }
            _ => {}
        }
        let is_valid =
            verify_independently(scheme, &public_key, payload.as_bytes(), &self.signature);
        context.output.print_result(
            &json!({ "valid": is_valid }),
            if is_valid { "valid" } else { "invalid" },
        )?;
        let message = format!(
            "the signature is not valid under the {scheme} public key {}",
            const_hex::encode(public_key)
        );
        ensure!(is_valid, Failure::Refused(message));
        Ok(())
    }
}
