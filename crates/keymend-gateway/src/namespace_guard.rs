//! Keeps the gateway from requesting a signature with a key that it would refuse.

use std::collections::HashSet;

use keymend_client::{Client, KeyId, Namespace};
use keymend_types::cluster::{ClusterState, Permission};
use parking_lot::Mutex;

/// Bounds the cache to about 20 MB.
const MAX_KEY_COUNT: usize = 400_000;

/// A cache of the keys that are in the gateway's namespace. A key ID proves its namespace, so no
/// entry becomes outdated.
#[derive(Debug, Default)]
pub(crate) struct NamespaceGuard(Mutex<HashSet<KeyId>>);

/// Returns whether the nodes let `client` sign in `namespace`, but not read there. Only a read shows a
/// key's namespace and scheme before it signs, so such a gateway would refuse every signature.
///
/// Returns false if the nodes do not answer, so that a gateway can start before them.
pub async fn lacks_read_permission(client: &Client, namespace: Namespace) -> bool {
    let lacks_permission = |state: &ClusterState| {
        let record = client.get_public_key().and_then(|key| state.get_clients().get(&key));
        record.is_some_and(|record| {
            record.has_permission(Permission::Sign, Some(namespace))
                && !record.has_permission(Permission::Read, Some(namespace))
        })
    };
    lacks_permission(&client.get_cluster_state())
        && client.confirm_cluster_state().await.is_ok_and(|state| lacks_permission(&state))
}

impl NamespaceGuard {
    /// Returns whether the gateway has read `key_id`, and accepted it.
    pub(crate) fn has_key(&self, key_id: &KeyId) -> bool {
        self.0.lock().contains(key_id)
    }

    /// Records that `key_id` is in the gateway's namespace.
    pub(crate) fn add_key(&self, key_id: KeyId) {
        let mut key_ids = self.0.lock();
        if key_ids.insert(key_id) && key_ids.len() > MAX_KEY_COUNT {
            key_ids.clear();
        }
    }
}
