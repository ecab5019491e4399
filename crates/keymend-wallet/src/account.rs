//! The keys that sign a transaction.

use std::fmt;
use std::str::FromStr;

use keymend_api::{format_derivation_path, parse_derivation_path};
use keymend_client::{KeyId, Payload, Scheme, SignArguments, Tweak};
use keymend_crypto::derivation::derive_target;
use keymend_types::key::KeyDescriptor;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result, reject_field};

/// A key or one of its children. Its text form is `KEY_ID` or `KEY_ID/m/0/1`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Account {
    /// The key.
    pub key_id: KeyId,
    /// Non-hardened indexes.
    pub derivation_path: Vec<u32>,
}

impl Account {
    pub(crate) fn build_arguments(&self, payload: Payload, tweak: Tweak) -> SignArguments {
        let Self { key_id, derivation_path } = self.clone();
        SignArguments { key_id, payload, derivation_path, tweak }
    }
}

impl From<KeyId> for Account {
    fn from(key_id: KeyId) -> Self {
        Self { key_id, derivation_path: Vec::new() }
    }
}

impl FromStr for Account {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key_id, path) = text.trim().split_once('/').unwrap_or((text, "m"));
        let key_id = key_id.parse().map_err(|error| reject_field("key_id", error))?;
        // An unset variable in `KEY_ID/$PATH` must not select the root key.
        if path.is_empty() {
            return Err(reject_field("derivation_path", "it is empty; expected m or m/0/1"));
        }
        Ok(Self { key_id, derivation_path: parse_derivation_path(path)? })
    }
}

impl TryFrom<String> for Account {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Account> for String {
    fn from(account: Account) -> Self {
        account.to_string()
    }
}

impl fmt::Display for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.derivation_path.as_slice() {
            [] => write!(formatter, "{}", self.key_id),
            path => write!(formatter, "{}/{}", self.key_id, format_derivation_path(path)),
        }
    }
}

/// An account with the public values of its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountKey {
    /// The account.
    pub account: Account,
    /// The values that the account's key ID proves.
    pub descriptor: KeyDescriptor,
}

impl AccountKey {
    /// Returns the account's public key: 33 bytes for ECDSA, otherwise 32.
    pub fn derive_public_key(&self) -> Result<Vec<u8>> {
        self.derive_child_key(&self.account.derivation_path, Tweak::None)
    }

    /// Returns the public key at `path` below the root key, whatever the account's own path is.
    pub(crate) fn derive_child_key(&self, path: &[u32], tweak: Tweak) -> Result<Vec<u8>> {
        let KeyDescriptor { scheme, public_key, chain_code, .. } = &self.descriptor;
        let target = derive_target(*scheme, public_key, chain_code, path, &tweak);
        Ok(target.map_err(|error| reject_field("derivation_path", error))?.get_public_key())
    }

    pub(crate) fn check_scheme(&self, chain: &str, expected: &[Scheme]) -> Result<()> {
        let scheme = self.descriptor.scheme;
        if expected.contains(&scheme) {
            return Ok(());
        }
        let expected = expected.iter().map(Scheme::to_string).collect::<Vec<_>>().join(" or ");
        Err(reject_field(
            format_args!("key_id {}", self.account.key_id),
            format_args!("its scheme is {scheme}, but {chain} needs {expected}"),
        ))
    }
}
