//! The key that seals a data directory.

use std::fmt;

use rand::Rng;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use zeroize::Zeroizing;

/// A 256-bit secret, kept outside the data directory, from which all storage keys are derived.
#[derive(Clone)]
pub struct SealingKey(Box<Zeroizing<[u8; 32]>>);

/// The reason why a text is not a sealing key. It never includes the text.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealingKeyError {
    /// The text has a character that is not a hexadecimal digit.
    #[error("sealing key has a non-hexadecimal character at index {index}")]
    InvalidCharacter {
        /// The index, counted from the first digit.
        index: usize,
    },
    /// The text does not have 64 digits.
    #[error("sealing key has {digit_count} hexadecimal digits, expected 64")]
    InvalidLength {
        /// The number of digits.
        digit_count: usize,
    },
}

impl SealingKey {
    /// Generates a random key.
    pub fn generate() -> Self {
        let mut key = Self::from_bytes(&[0; 32]);
        UnwrapErr(SysRng).fill_bytes(key.0.as_mut_slice());
        key
    }

    /// Copies a key from raw bytes.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(Box::new(Zeroizing::new(*bytes)))
    }

    /// Parses 64 hexadecimal digits in either case, ignoring a byte order mark, surrounding
    /// whitespace and a `0x` prefix.
    pub fn parse_hex(text: &str) -> Result<Self, SealingKeyError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).unwrap_or(text);
        if let Some(index) = digits.find(|character: char| !character.is_ascii_hexdigit()) {
            return Err(SealingKeyError::InvalidCharacter { index });
        }
        let mut key = Self::from_bytes(&[0; 32]);
        const_hex::decode_to_slice(digits, key.0.as_mut_slice())
            .map_err(|_| SealingKeyError::InvalidLength { digit_count: digits.len() })?;
        Ok(key)
    }

    /// Encodes the key as 64 lowercase hexadecimal digits.
    pub fn encode_hex(&self) -> Zeroizing<String> {
        Zeroizing::new(const_hex::encode(self.0.as_slice()))
    }

    /// Derives the subkey for one `purpose` on one node of one cluster.
    pub(crate) fn derive_subkey(
        &self,
        purpose: &str,
        cluster_id: [u8; 16],
        node_id: u32,
    ) -> Zeroizing<[u8; 32]> {
        let input = [&cluster_id, &node_id.to_le_bytes()[..], purpose.as_bytes()].concat();
        Zeroizing::new(blake3::keyed_hash(&self.0, &input).into())
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SealingKey(<redacted>)")
    }
}
