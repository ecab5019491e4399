//! Text forms of bytes, derivation paths, tweaks and the `Authorization` header.

use std::fmt;
use std::path::Path;

use bytes::Bytes;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::{PublicKey, Signature};
use keymend_types::api::{Authorization, ErrorCode, RequestError};
use keymend_types::encoding::parse_hex_array;
use keymend_types::{StateDigest, redact_secrets};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;
use zeroize::Zeroizing;

/// BIP-32 encodes the depth in one byte.
const MAX_PATH_LENGTH: usize = 255;
/// The most characters of a value that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 100;

/// Bytes as hex digits. Input may have either case and a `0x` prefix; output is lowercase.
#[derive(Clone, Debug, Default, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, format = "hex")]
pub struct Hex(pub Bytes);

impl Hex {
    /// Copies `bytes`.
    pub fn from_slice(bytes: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(bytes))
    }

    /// Returns exactly `N` bytes, or an error that names `field`.
    pub fn to_array<const N: usize>(&self, field: &str) -> Result<[u8; N], RequestError> {
        self.0[..].try_into().map_err(|_| {
            reject(format!("{field}: {} has {} bytes; expected {N}", self.quote(), self.0.len()))
        })
    }

    pub(crate) fn quote(&self) -> String {
        quote_value(&const_hex::encode(&self.0[..self.0.len().min(MAX_QUOTED_CHARACTERS)]))
    }
}

impl fmt::Display for Hex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&const_hex::encode(&self.0))
    }
}

impl Serialize for Hex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Hex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct HexVisitor;

        impl de::Visitor<'_> for HexVisitor {
            type Value = Hex;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a string of hex digits")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Hex, E> {
                parse_hex(text).map(Hex).map_err(E::custom)
            }
        }

        deserializer.deserialize_str(HexVisitor)
    }
}

/// Parses hex digits in either case, with or without `0x`.
pub fn parse_hex(text: &str) -> Result<Bytes, RequestError> {
    let digits = text.trim();
    let digits = digits.strip_prefix("0X").filter(|rest| !rest.starts_with("0x")).unwrap_or(digits);
    const_hex::decode(digits)
        .map(Bytes::from)
        .map_err(|error| reject(format!("{} is not hex: {error}", quote_value(text))))
}

/// Parses non-hardened BIP-32 indexes, such as `m/0/1`. The `m/` is optional; `m` is the empty path.
pub fn parse_derivation_path(text: &str) -> Result<Vec<u32>, RequestError> {
    let reject_path =
        |problem: String| reject(format!("derivation_path {}: {problem}", quote_value(text)));
    let path = text.trim();
    if ["", "m", "M"].contains(&path) {
        return Ok(Vec::new());
    }
    let parts = path.strip_prefix("m/").or_else(|| path.strip_prefix("M/")).unwrap_or(path);
    let parse_index = |part: &str| {
        let digits = part.trim_end_matches(['\'', '\u{2019}', 'h', 'H']);
        match digits.parse::<u32>() {
            Ok(_) if parts == path && digits.len() > 1 && digits.starts_with('0') => {
                Err(reject_path(
                    "a leading zero suggests a spreadsheet's date; start the path with m/".into(),
                ))
            }
            Ok(index) if digits == part && index < 1 << 31 => Ok(index),
            Ok(_) => Err(reject_path(format!(
                "index {} is hardened, which needs the full private key; use indexes from 0 to 2147483647 without ' or h",
                quote_value(part)
            ))),
            Err(_) => Err(reject_path(format!(
                "index {} is not an integer from 0 to 2147483647",
                quote_value(part)
            ))),
        }
    };
    if parts.split('/').nth(MAX_PATH_LENGTH).is_some() {
        return Err(reject_path(format!("it has more than {MAX_PATH_LENGTH} indexes")));
    }
    parts.split('/').map(parse_index).collect()
}

/// Formats `path` as `m/0/1`.
pub fn format_derivation_path(path: &[u32]) -> String {
    path.iter().fold("m".into(), |text, index| format!("{text}/{index}"))
}

/// The last step of a derivation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TweakName {
    /// The derived key signs as it is.
    None,
    /// The BIP-341 output key, which commits to `merkle_root` if that is present.
    Taproot,
}

/// Combines the fields `tweak` and `merkle_root`.
pub fn parse_tweak(
    name: Option<TweakName>,
    merkle_root: Option<&Hex>,
) -> Result<Tweak, RequestError> {
    match (name, merkle_root) {
        (None | Some(TweakName::None), None) => Ok(Tweak::None),
        (Some(TweakName::Taproot), None) => Ok(Tweak::TaprootKeyPath),
        (Some(TweakName::Taproot), Some(root)) => {
            root.to_array("merkle_root").map(Tweak::TaprootMerkleRoot)
        }
        (_, Some(root)) => {
            Err(reject(format!("merkle_root {} needs tweak \"taproot\"", root.quote())))
        }
    }
}

/// Returns the fields `tweak` and `merkle_root`.
pub(crate) fn format_tweak(tweak: &Tweak) -> (Option<TweakName>, Option<Hex>) {
    match tweak {
        Tweak::None => (None, None),
        Tweak::TaprootKeyPath => (Some(TweakName::Taproot), None),
        Tweak::TaprootMerkleRoot(root) => (Some(TweakName::Taproot), Some(Hex::from_slice(root))),
    }
}

/// Returns the `Authorization` header: `Keymend CLIENT.EXPIRES_AT_MS.SIGNATURE`.
pub fn format_authorization(authorization: &Authorization) -> String {
    format!(
        "Keymend {}.{}.{}",
        const_hex::const_encode::<32, false>(&authorization.client.0).as_str(),
        authorization.expires_at_ms,
        const_hex::const_encode::<64, false>(&authorization.signature.0).as_str()
    )
}

/// Parses the `Authorization` header. This does not verify the signature.
pub fn parse_authorization(header: &str) -> Result<Authorization, RequestError> {
    let reject_header = |problem: String| {
        RequestError::new(ErrorCode::Unauthenticated, format!("Authorization header: {problem}"))
    };
    let split_fields = || {
        let (scheme, credentials) = header.trim().split_once(' ')?;
        let (client, rest) = credentials.split_once('.')?;
        scheme.eq_ignore_ascii_case("Keymend").then_some((client, rest.split_once('.')?))
    };
    // The message omits the header, which may hold a credential of another service.
    let (client, (expiry, signature)) = split_fields()
        .ok_or_else(|| reject_header("expected Keymend CLIENT.EXPIRES_AT_MS.SIGNATURE".into()))?;
    Ok(Authorization {
        client: parse_hex_array(client)
            .map(PublicKey)
            .map_err(|error| reject_header(format!("client: {error}")))?,
        expires_at_ms: expiry.parse().map_err(|_| {
            reject_header(format!("expires_at_ms {} is not an integer", quote_value(expiry)))
        })?,
        signature: parse_hex_array(signature)
            .map(Signature)
            .map_err(|error| reject_header(format!("signature: {error}")))?,
    })
}

/// Returns the `ETag` of `GET /v1/cluster` for the state with `digest`.
pub fn format_entity_tag(digest: StateDigest) -> String {
    format!("\"{digest}\"")
}

/// Quotes and escapes the start of `text` for an error message, without what could be a secret.
pub fn quote_value(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", redact_secrets(&text[..end])),
        None => format!("{:?}", redact_secrets(text)),
    }
}

/// Quotes `path` for an error message. Unless it exists, it may be a key instead of the key's path.
pub fn quote_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    format!("{:?}", if path.exists() { text } else { redact_secrets(&text).into() })
}

/// Returns the first word of `command` for a message. The other words can be a token or a PIN.
pub fn describe_program(command: &[String]) -> &str {
    command.first().and_then(|program| program.split_whitespace().next()).unwrap_or_default()
}

/// Returns the first PEM block of `text` with `label`, without the padding of its lines.
pub fn extract_pem_block(text: &str, label: &str) -> Option<Zeroizing<String>> {
    let block = &text[text.find(&format!("-----BEGIN {label}-----"))?..];
    let block = block.split_inclusive(&format!("-----END {label}-----")).next()?;
    let lines = block.split(['\r', '\n']).map(str::trim).filter(|line| !line.is_empty());
    Some(Zeroizing::new(lines.collect::<Vec<_>>().join("\n")))
}

/// Returns an `invalid_request` error.
pub(crate) fn reject(message: impl Into<String>) -> RequestError {
    RequestError::new(ErrorCode::InvalidRequest, message)
}
