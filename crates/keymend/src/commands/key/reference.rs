//! An argument that selects a key.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use anyhow::{Context as _, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use keymend_types::key::KeyName;
use keymend_types::{KeyId, Namespace, ParseError};

use crate::context::Context;

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 64;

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
        Ok(resolve_key_ids(context, std::slice::from_ref(self)).await?[0])
    }
}

/// Returns the ID of each reference, and fails at the first name that it cannot look up.
pub async fn resolve_key_ids(context: &Context, references: &[KeyReference]) -> Result<Vec<KeyId>> {
    let results = look_up_key_ids(context, references, true).await?;
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}

/// Returns a result for each reference, or with `stops_at_error` the first error.
///
/// Only names need the cluster, and the permission `read`.
pub async fn look_up_key_ids(
    context: &Context,
    references: &[KeyReference],
    stops_at_error: bool,
) -> Result<Vec<keymend_client::Result<KeyId>>> {
    let names: BTreeSet<_> = (references.iter())
        .filter_map(|reference| match reference {
            KeyReference::Id(_) => None,
            KeyReference::Name(namespace, name) => Some((*namespace, name)),
        })
        .collect();
    let mut key_ids = BTreeMap::new();
    if !names.is_empty() {
        let client =
            context.create_client().context("a key name needs a client; an ID does not")?;
        let fetch_key_id =
            async |(namespace, name)| match client.get_key_by_name(namespace, name).await {
                Err(error) if stops_at_error => {
                    Err(error).with_context(|| format!("cannot look up {namespace}/{name}"))
                }
                result => Ok(((namespace, name), result.map(|key| key.record.key_id))),
            };
        let lookups = stream::iter(names).map(fetch_key_id);
        key_ids = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT).try_collect().await?;
    }
    let get_key_id = |reference: &KeyReference| match reference {
        KeyReference::Id(key_id) => Ok(*key_id),
        KeyReference::Name(namespace, name) => key_ids[&(*namespace, name)].clone(),
    };
    Ok(references.iter().map(get_key_id).collect())
}
