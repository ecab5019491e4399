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
    /// Returns whether `client` must read `key_id` before it signs with it.
    ///
    /// A client without the permission `read` is exempt while the nodes let it sign only in `namespace`.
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
        let requires_read = |state: &ClusterState| {
            let record = state.get_clients().get(&client.get_public_key()?)?;
            let can_read = record.has_permission(Permission::Read, Some(namespace));
            Some(can_read || record.grants.iter().any(is_foreign))
        };
        if requires_read(&client.get_cluster_state()) == Some(true) {
            return Ok(true);
        }
        // The grants can have widened since the last periodic merge.
        let state = client.confirm_cluster_state().await;
        let state = state.map_err(|error| KmsError::from_client(error, Exception::KmsInternal))?;
        Ok(requires_read(&state).unwrap_or(true))
    }

    /// Records that `key_id` is in the gateway's namespace.
    pub(crate) fn add_key(&self, key_id: KeyId) {
        let mut key_ids = self.0.lock();
        if key_ids.insert(key_id) && key_ids.len() > MAX_KEY_COUNT {
            key_ids.clear();
        }
    }
}
