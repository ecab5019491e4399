//! Keeps the gateway from requesting a signature with a key of another namespace.

use std::collections::HashSet;

use keymend_client::{Client, KeyId, Namespace};
use keymend_types::cluster::{ClusterState, Grant, Permission};
use parking_lot::Mutex;

use crate::error::{Exception, KmsError, Result};

/// Bounds the cache to about 20 MB.
const MAX_KEY_COUNT: usize = 400_000;

/// A cache of the keys that are in the gateway's namespace. A key ID proves its namespace, so no
/// entry becomes outdated.
#[derive(Debug, Default)]
pub(crate) struct NamespaceGuard(Mutex<HashSet<KeyId>>);

impl NamespaceGuard {
    /// Returns whether `key_id` may be outside `namespace`, and the nodes would let `client` sign with it.
    pub(crate) async fn needs_read(
        &self,
        client: &Client,
        namespace: Namespace,
        key_id: &KeyId,
    ) -> Result<bool> {
        if self.0.lock().contains(key_id) {
            return Ok(false);
        }
        let is_foreign = |grant: &Grant| {
            grant.permission == Permission::Sign && grant.namespace != Some(namespace)
        };
        let has_foreign_grant = |state: &ClusterState| {
            let record = state.get_clients().get(&client.get_public_key()?)?;
            Some(record.grants.iter().any(is_foreign))
        };
        if let Some(result) = has_foreign_grant(&client.get_cluster_state()) {
            return Ok(result);
        }
        let state = client.sync_cluster_state().await;
        let state = state.map_err(|error| KmsError::from_client(error, Exception::KmsInternal))?;
        Ok(has_foreign_grant(&state).unwrap_or(true))
    }

    /// Records that `key_id` is in the gateway's namespace.
    pub(crate) fn add_key(&self, key_id: KeyId) {
        let mut key_ids = self.0.lock();
        if key_ids.len() == MAX_KEY_COUNT {
            key_ids.clear();
        }
        key_ids.insert(key_id);
    }
}
