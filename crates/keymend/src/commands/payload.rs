//! The arguments that name what is signed, and with which derived key.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use clap::builder::{NonEmptyStringValueParser, TypedValueParser};
use keymend_api::{Hex, TweakName, parse_derivation_path, parse_hex, parse_tweak};
use keymend_crypto::derivation::Tweak;
use keymend_protocol::api::{MAX_MESSAGE_BYTES, Payload};
use keymend_protocol::encoding::parse_hex_array;

/// The bytes to sign or verify.
#[derive(Debug, Args)]
#[group(id = "payload", multiple = false)]
pub struct PayloadArguments {
    /// The whole message in hex, for ed25519 and bip340; the empty message is 0x
    #[arg(long, value_parser = NonEmptyStringValueParser::new().try_map(|text| parse_hex(&text)), value_name = "HEX")]
    message: Option<Bytes>,
    /// A file whose exact bytes are the message; - is standard input
    #[arg(long, value_name = "FILE")]
    message_file: Option<PathBuf>,
    /// A 32-byte hash in hex that is not hashed again, for ecdsa-secp256k1 and bip340
    #[arg(long, value_parser = parse_hex_array::<32>, value_name = "HEX")]
    digest: Option<[u8; 32]>,
}

impl PayloadArguments {
    /// Reads the payload.
    pub fn read_payload(&self) -> Result<Payload> {
        let read_file = |path: &Path| {
            read_input(path, MAX_MESSAGE_BYTES).with_context(|| format!("--message-file {path:?}"))
        };
        let content = self.message_file.as_deref().map(read_file).transpose()?;
        select_payload(self.message.clone().or(content), self.digest)
    }

    /// Reads the payload, if any argument names one.
    pub fn read_optional_payload(&self) -> Result<Option<Payload>> {
        let is_absent = matches!(self, Self { message: None, message_file: None, digest: None });
        (!is_absent).then(|| self.read_payload()).transpose()
    }
}

/// Requires exactly one of `message` and `digest`.
pub fn select_payload(message: Option<Bytes>, digest: Option<[u8; 32]>) -> Result<Payload> {
    match (message, digest) {
        (Some(message), None) => {
            ensure!(
                message.len() <= MAX_MESSAGE_BYTES,
                "the message exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
            );
            Ok(Payload::Message(message))
        }
        (None, Some(digest)) => Ok(Payload::Digest(digest)),
        _ => bail!("expected either a message or a digest"),
    }
}

/// Reads at most one byte more than `max_bytes`. The path `-` is standard input.
pub fn read_input(path: &Path, max_bytes: usize) -> io::Result<Bytes> {
    let reader: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut message = Vec::new();
    reader.take(max_bytes as u64 + 1).read_to_end(&mut message)?;
    Ok(message.into())
}

/// The derived key.
#[derive(Debug, Args)]
#[group(id = "derivation")]
pub struct DerivationArguments {
    /// Non-hardened indexes, such as m/0/1
    // An unset shell variable must not select the root key.
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), value_name = "PATH")]
    derivation_path: Option<String>,
    /// Applied after the derivation, for bip340: none or taproot
    #[arg(long, value_parser = parse_tweak_name)]
    tweak: Option<TweakName>,
    /// The root of the Taproot script tree, with --tweak taproot
    #[arg(long, value_parser = parse_hex, value_name = "HEX")]
    merkle_root: Option<Bytes>,
}

impl DerivationArguments {
    /// Returns the derivation path and the tweak.
    pub fn parse_derivation(self) -> Result<(Vec<u32>, Tweak)> {
        let path = parse_derivation_path(&self.derivation_path.unwrap_or_default())?;
        Ok((path, parse_tweak(self.tweak, self.merkle_root.map(Hex).as_ref())?))
    }
}

/// Parses `none` or `taproot`.
pub fn parse_tweak_name(text: &str) -> Result<TweakName> {
    Ok(serde_json::from_value(text.to_ascii_lowercase().into())?)
}
