//! Secret scalars in their encoded form.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::{Result, group::Scalar};

/// An unverified secret scalar: a share, a sub-share or a repair contribution.
///
/// The bytes are on the heap, so that moving the value leaves no copy behind.
#[derive(Clone)]
pub struct SecretScalar(Box<[u8; 32]>);

impl SecretScalar {
    /// Wraps `bytes`, which are in the curve's standard byte order. The range is checked on use.
    pub fn from_bytes(mut bytes: [u8; 32]) -> Self {
        let secret = Self(Box::new(bytes));
        bytes.zeroize();
        secret
    }

    /// Like [`Self::from_bytes`], without a copy on the stack.
    pub(crate) fn copy_from(bytes: &[u8; 32]) -> Self {
        let mut secret = Self(Box::new([0; 32]));
        secret.0.copy_from_slice(bytes);
        secret
    }

    /// Returns the secret in the curve's standard byte order.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn from_scalar(scalar: &impl Scalar) -> Self {
        Self::from_bytes(scalar.encode_bytes())
    }

    pub(crate) fn decode_scalar<S: Scalar>(&self) -> Result<Zeroizing<S>> {
        S::decode_bytes(&self.0).map(Zeroizing::new)
    }
}

impl Drop for SecretScalar {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl ZeroizeOnDrop for SecretScalar {}

impl PartialEq for SecretScalar {
    /// Compares in constant time.
    fn eq(&self, other: &Self) -> bool {
        subtle::ConstantTimeEq::ct_eq(&self.0[..], &other.0[..]).into()
    }
}

impl Eq for SecretScalar {}

impl fmt::Debug for SecretScalar {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretScalar(<redacted>)")
    }
}

impl Serialize for SecretScalar {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.expose_bytes())
    }
}

impl<'de> Deserialize<'de> for SecretScalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize(deserializer).map(Self::from_bytes)
    }
}
