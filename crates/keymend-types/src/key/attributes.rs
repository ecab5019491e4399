//! The name and the origin of a key, which its key ID proves (I3, I4).

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use keymend_crypto::derivation::XpubPosition;
use keymend_crypto::{Curve, PointBytes, Scheme};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use super::KeyDescriptor;
use crate::cluster::LayoutId;
use crate::encoding::{hash_parts, hex_array};
use crate::{Namespace, ParseError, Seed};

const MAX_NAME_LENGTH: usize = 128;

/// Identifies a key in its namespace: 1 to 128 characters from `A-Z`, `a-z`, `0-9` and `-_./:@+=`.
///
/// It is case-sensitive, because two customer IDs can differ only in case.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(value_type = String)]
pub struct KeyName(Box<str>);

impl KeyName {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// I4: returns the seed of the only key with this name in `namespace`.
    pub fn derive_seed(&self, namespace: Namespace) -> Seed {
        Seed(hash_parts("keymend/4/name-seed", &[namespace.as_padded_bytes(), self.0.as_bytes()]))
    }
}

impl FromStr for KeyName {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./:@+=".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&text.len()) || !text.bytes().all(is_allowed) {
            let expected = format!(
                "a key name of 1 to {MAX_NAME_LENGTH} ASCII letters, digits or characters of \"-_./:@+=\""
            );
            return Err(ParseError::new(text, expected));
        }
        Ok(Self(text.into()))
    }
}

impl TryFrom<String> for KeyName {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl fmt::Display for KeyName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// The values that only a named or an imported key has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyAttributes {
    /// The key's name in its namespace.
    pub name: Option<KeyName>,
    /// Whether the key came from outside this cluster, where it may still exist.
    pub imported: bool,
    /// The depth, parent fingerprint and child number of an imported xpub; otherwise 9 zero bytes.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub xpub_position: XpubPosition,
}

impl KeyAttributes {
    /// Returns the attributes of a key that the cluster creates under `name`.
    pub fn from_name(name: KeyName) -> Self {
        Self { name: Some(name), ..Self::default() }
    }

    /// Extends `fingerprint`, which covers the other values of a descriptor.
    pub(super) fn extend_fingerprint(&self, fingerprint: [u8; 24]) -> [u8; 24] {
        let name = self.name.as_ref().map_or("", KeyName::as_str);
        hash_parts(
            "keymend/4/key-attributes",
            &[&fingerprint, &[self.imported.into()], &self.xpub_position, name.as_bytes()],
        )
    }
}

impl KeyDescriptor {
    /// Returns the key's name, if it has one.
    pub fn get_name(&self) -> Option<&KeyName> {
        self.attributes.as_ref()?.name.as_ref()
    }

    /// Returns whether the key came from outside this cluster.
    pub fn is_imported(&self) -> bool {
        self.attributes.as_ref().is_some_and(|attributes| attributes.imported)
    }

    /// Returns the position of the key in its BIP-32 tree.
    pub fn get_xpub_position(&self) -> XpubPosition {
        self.attributes.as_ref().map(|attributes| attributes.xpub_position).unwrap_or_default()
    }

    /// Returns the seed that the attributes prescribe, if the key has a name or is imported.
    pub fn derive_seed(&self) -> Option<Seed> {
        match self.get_name() {
            Some(name) => Some(name.derive_seed(self.namespace)),
            None => self.is_imported().then(|| self.hash_public_key()),
        }
    }

    /// I3: hashes the public key without its scheme and its sign. A key signs for its negation.
    pub fn hash_public_key(&self) -> Seed {
        let mut encoding = self.public_key.0;
        let curve_tag = match self.scheme.get_curve() {
            Curve::Ed25519 => {
                encoding[31] &= 0x7f;
                1
            }
            Curve::Secp256k1 => {
                encoding[0] = 0;
                2
            }
        };
        Seed(hash_parts("keymend/4/import-seed", &[&[curve_tag], &encoding]))
    }
}

/// The encoding of a [`KeyDescriptor`].
#[derive(Serialize, Deserialize)]
struct EncodedDescriptor<'a> {
    namespace: Namespace,
    #[serde(rename = "scheme")]
    kind: KeyKind<'a>,
    creation_layout: LayoutId,
    public_key: PointBytes,
    #[serde(with = "hex_array")]
    chain_code: [u8; 32],
}

/// The first 3 variants encode like a [`Scheme`], so a key without attributes has the bytes that
/// release 0.1.0 stored, and that release refuses to load any other key.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum KeyKind<'a> {
    Ed25519,
    Bip340,
    EcdsaSecp256k1,
    WithAttributes(Scheme, Cow<'a, Arc<KeyAttributes>>),
}

impl Serialize for KeyDescriptor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { namespace, scheme, creation_layout, public_key, chain_code, .. } = *self;
        let kind = match (&self.attributes, scheme) {
            (Some(attributes), _) => KeyKind::WithAttributes(scheme, Cow::Borrowed(attributes)),
            (None, Scheme::Ed25519) => KeyKind::Ed25519,
            (None, Scheme::Bip340) => KeyKind::Bip340,
            (None, Scheme::EcdsaSecp256k1) => KeyKind::EcdsaSecp256k1,
        };
        EncodedDescriptor { namespace, kind, creation_layout, public_key, chain_code }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeyDescriptor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedDescriptor { namespace, kind, creation_layout, public_key, chain_code } =
            EncodedDescriptor::deserialize(deserializer)?;
        let (scheme, attributes) = match kind {
            KeyKind::Ed25519 => (Scheme::Ed25519, None),
            KeyKind::Bip340 => (Scheme::Bip340, None),
            KeyKind::EcdsaSecp256k1 => (Scheme::EcdsaSecp256k1, None),
            KeyKind::WithAttributes(scheme, attributes) => (scheme, Some(attributes.into_owned())),
        };
        Ok(Self { namespace, scheme, creation_layout, public_key, chain_code, attributes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recovery reports of 0.2.0-alpha.1 contain this form.
    #[test]
    fn keeps_the_json_of_a_descriptor_without_attributes() {
        for scheme in ["ed25519", "bip340", "ecdsa-secp256k1"] {
            let expected = serde_json::json!({
                "namespace": "bench",
                "scheme": scheme,
                "creation_layout": {
                    "number": 1,
                    "digest": "835229b4948112d4548b452560f94f40"
                },
                "public_key": [
                    51,
                    37,
                    126,
                    55,
                    98,
                    190,
                    2,
                    28,
                    37,
                    239,
                    245,
                    4,
                    223,
                    124,
                    75,
                    186,
                    121,
                    44,
                    77,
                    187,
                    223,
                    250,
                    107,
                    242,
                    76,
                    212,
                    20,
                    231,
                    251,
                    162,
                    100,
                    28,
                    0
                ],
                "chain_code": "eafd26a7f99cecd15ce154ae04f54529d56c52ec6481f777c6d7b6b997bf4544"
            });
            let descriptor: KeyDescriptor = serde_json::from_str(&expected.to_string()).unwrap();
            assert_eq!(descriptor.scheme.to_string(), scheme);
            assert_eq!(serde_json::to_value(descriptor).unwrap(), expected);
        }
    }
}
