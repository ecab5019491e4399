//! T9: what a signer requires of a request, from its own cluster state.

use std::collections::BTreeMap;

use keymend_crypto::identity::PublicKey;

use crate::api::{ErrorCode, Request, RequestError};
use crate::cluster::{ClientRecord, ClusterState, FreezeTarget, Policy};
use crate::{ChangeDigest, KeyId, Namespace};

/// Returns the record of `public_key`, unless that client is revoked, expired at `unix_ms` or frozen.
pub(crate) fn find_active_client<'a>(
    cluster: &'a ClusterState,
    public_key: &PublicKey,
    unix_ms: u64,
) -> Result<&'a ClientRecord, RequestError> {
    let describe_client = || format!("client {}", const_hex::encode(public_key.0));
    let problem = match cluster.get_clients().get(public_key) {
        None => "is not enrolled".into(),
        Some(client) if client.grants.is_empty() => "is revoked".into(),
        Some(client) if !client.is_active(unix_ms) => {
            format!("has expired; its expires_at_ms is {}", client.get_expiry_ms())
        }
        Some(client) => {
            let freeze = cluster.find_freeze(FreezeTarget::Client(*public_key));
            return freeze
                .map_or(Ok(client), |change| Err(describe_freeze(&describe_client(), change)));
        }
    };
    Err(RequestError::new(ErrorCode::Unauthenticated, format!("{} {problem}", describe_client())))
}

/// Returns the time from `unix_ms` until some client name has no active key. A key that a rotation
/// has replaced expires without an outage.
pub(crate) fn compute_client_remaining_ms(cluster: &ClusterState, unix_ms: u64) -> Option<u64> {
    let list_active = || cluster.get_clients().values().filter(|client| client.is_active(unix_ms));
    // Each status calls this, and a map of 10,000 names would take milliseconds.
    let expiring = list_active().filter(|client| client.get_expiry_ms() < u64::MAX);
    let mut expiries: BTreeMap<&str, u64> = expiring.map(|client| (&*client.name, 0)).collect();
    expiries.first_key_value()?;
    for client in list_active() {
        (expiries.entry(&client.name))
            .and_modify(|expiry_ms| *expiry_ms = client.get_expiry_ms().max(*expiry_ms));
    }
    Some(expiries.into_values().filter(|expiry_ms| *expiry_ms < u64::MAX).min()? - unix_ms)
}

/// Checks that `key_id` of `namespace` is not frozen, and that `request` lists the co-signers of each
/// of its policies. [`crate::authorize::SignatureCheck`] verifies every listed co-signature.
pub(crate) fn check_key_policies(
    cluster: &ClusterState,
    request: &Request,
    key_id: KeyId,
    namespace: Namespace,
) -> Result<(), RequestError> {
    if let Some(change) = cluster.find_key_freeze(&key_id, namespace) {
        return Err(describe_freeze(&format!("key_id {key_id}"), change));
    }
    let has_cosigned = |key: &&PublicKey| {
        **key != request.authorization.client
            && request.cosignatures.iter().any(|cosignature| cosignature.cosigner == **key)
    };
    for Policy { change, cosigners, .. } in cluster.list_key_policies(key_id, namespace) {
        let cosigner_count = cosigners.get_keys().iter().filter(has_cosigned).count();
        let threshold = cosigners.get_threshold();
        if cosigner_count < threshold {
            let message = format!(
                "key_id {key_id} needs {threshold} of the co-signers of policy {change}; the request has {cosigner_count}"
            );
            return Err(RequestError::new(ErrorCode::CosignatureRequired, message));
        }
    }
    Ok(())
}

/// Checks that neither `key_id` of `namespace` nor backup is frozen.
pub(crate) fn check_export_freezes(
    cluster: &ClusterState,
    key_id: KeyId,
    namespace: Namespace,
) -> Result<(), RequestError> {
    let freeze =
        cluster.find_key_freeze(&key_id, namespace).or(cluster.find_freeze(FreezeTarget::Backup));
    freeze.map_or(Ok(()), |change| Err(describe_freeze("the export", change)))
}

fn describe_freeze(subject: &str, change: ChangeDigest) -> RequestError {
    RequestError::new(ErrorCode::Frozen, format!("{subject} is frozen by change {change}"))
}
