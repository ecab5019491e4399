//! The listing of keys, page by page.

use anyhow::Result;
use keymend_client::{Client, Error};
use keymend_types::key::KeyDetails;
use keymend_types::{KeyId, Namespace};

/// Passes each page of the keys in `namespace` to `handle_page`, until that returns false.
pub async fn list_keys(
    client: &Client,
    namespace: Option<Namespace>,
    mut handle_page: impl FnMut(Vec<KeyDetails>) -> Result<bool>,
) -> Result<()> {
    let mut scan = client.scan_keys(namespace)?;
    while let Some(keys) = scan.fetch_page().await?
        && handle_page(keys)?
    {}
    Ok(())
}

/// Like [`list_keys`], but returns the unresolved keys instead of failing for them (S7).
pub async fn list_resolved_keys(
    client: &Client,
    namespace: Option<Namespace>,
    handle_page: impl FnMut(Vec<KeyDetails>) -> Result<bool>,
) -> Result<Vec<KeyId>> {
    let Err(error) = list_keys(client, namespace, handle_page).await else { return Ok(Vec::new()) };
    match error.downcast_ref() {
        Some(Error::UnresolvedKeys(key_ids)) => Ok(key_ids.clone()),
        _ => Err(error),
    }
}
