//! The listing of keys, page by page.

use anyhow::Result;
use keymend_client::Client;
use keymend_types::Namespace;
use keymend_types::key::KeyDetails;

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
