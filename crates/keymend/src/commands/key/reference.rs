//! An argument that selects a key.

use std::str::FromStr;

use anyhow::Result;
use keymend_types::key::KeyName;
use keymend_types::{KeyId, Namespace, ParseError};

use crate::context::Context;

/// A key ID, or `NAMESPACE/NAME`.
#[derive(Clone, Debug)]
pub enum KeyReference {
    Id(KeyId),
    Name(Namespace, KeyName),
}

impl FromStr for KeyReference {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        match text.trim().split_once('/') {
            Some((namespace, name)) => Ok(Self::Name(namespace.parse()?, name.parse()?)),
            None => text.parse().map(Self::Id),
        }
    }
}

impl KeyReference {
    pub async fn resolve_key_id(&self, context: &Context) -> Result<KeyId> {
        Ok(match self {
            Self::Id(key_id) => *key_id,
            Self::Name(namespace, name) => {
                context.create_client()?.get_key_by_name(*namespace, name).await?.record.key_id
            }
        })
    }
}
