//! The listing of keys, page by page, for every bulk operation.

use std::time::Duration;

use anyhow::Result;
use keymend_client::{Client, Error, Key, KeyScan};
use keymend_types::key::KeyDetails;
use keymend_types::{KeyId, Namespace};

const MAX_PAGE_ATTEMPT_COUNT: usize = 3;
const PAGE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A scan that neither one failed request nor an unresolved key ends early.
pub(crate) struct KeyListing {
    pub scan: KeyScan,
    /// The keys that may exist without a verifiable certificate. They are known after the last page.
    pub unresolved_ids: Vec<KeyId>,
    has_started: bool,
}

impl KeyListing {
    pub fn new(scan: KeyScan) -> Self {
        Self { scan, unresolved_ids: Vec::new(), has_started: false }
    }

    /// Returns the next keys, or `None` at the end. It repeats a failed request unless that is the
    /// first, since a new listing would fetch all earlier keys again.
    pub async fn fetch_page(&mut self) -> Result<Option<Vec<Key>>, Error> {
        let mut attempt_count = 1;
        loop {
            match self.scan.fetch_page().await {
                Err(Error::UnresolvedKeys(key_ids)) => {
                    self.unresolved_ids = key_ids;
                    return Ok(None);
                }
                Err(error)
                    if error.is_retryable()
                        && self.has_started
                        && attempt_count < MAX_PAGE_ATTEMPT_COUNT =>
                {
                    attempt_count += 1;
                    tokio::time::sleep(PAGE_RETRY_DELAY).await;
                }
                result => return result.inspect(|_| self.has_started = true),
            }
        }
    }

    /// Like [`Self::fetch_page`], but unresolved keys are an error after the last page.
    pub async fn fetch_resolved_page(&mut self) -> Result<Option<Vec<Key>>, Error> {
        match self.fetch_page().await? {
            None if !self.unresolved_ids.is_empty() => {
                Err(Error::UnresolvedKeys(self.unresolved_ids.clone()))
            }
            page => Ok(page),
        }
    }
}

/// The end of a key ID is a hash of its descriptor.
pub(crate) fn get_tag(key_id: &KeyId) -> u64 {
    u64::from_le_bytes(*key_id.0.last_chunk().expect("a key ID has 40 bytes"))
}

/// Passes each page of the keys in `namespace` to `handle_page`, until that returns false. After the
/// last page, it returns the keys that may exist without a verifiable certificate.
pub async fn list_keys(
    client: &Client,
    namespace: Option<Namespace>,
    mut handle_page: impl FnMut(Vec<KeyDetails>) -> Result<bool>,
) -> Result<Vec<KeyId>> {
    let mut listing = KeyListing::new(client.scan_keys(namespace)?);
    while let Some(keys) = listing.fetch_page().await?
        && handle_page(keys)?
    {}
    Ok(listing.unresolved_ids)
}
