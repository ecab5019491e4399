//! S6: verifies clients' signatures before their requests enter any queue, on any thread.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use keymend_crypto::identity::PublicKey;

use crate::api::{Authorization, ErrorCode, MAX_EXPIRY_MS, Request, RequestError};
use crate::client_keys::ClientKeys;
use crate::cluster::ClusterState;
use crate::policy::find_active_client;
use crate::signature_cache::{SignatureCache, SignedMessage};
use crate::{ClusterId, Context};

/// The enrolled clients of one cluster state.
#[derive(Debug)]
pub struct ClientVerifier {
    cluster_id: ClusterId,
    clients: Clients,
    pub(crate) client_keys: Arc<ClientKeys>,
    pub(crate) signatures: Arc<SignatureCache>,
}

#[derive(Debug)]
enum Clients {
    Listed(BTreeSet<PublicKey>),
    /// A copy shares its maps, so a change costs the event loop nothing per client.
    Enrolled(Box<ClusterState>),
}

/// A request for [`crate::Node::handle_request`]. A coordinator does not repeat the signature check of a
/// [`ClientVerifier`], but makes every other check.
#[derive(Clone, Debug)]
pub struct ClientRequest {
    pub(crate) request: Request,
    pub(crate) is_verified: bool,
}

impl From<Request> for ClientRequest {
    fn from(request: Request) -> Self {
        Self { request, is_verified: false }
    }
}

impl Deref for ClientRequest {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

impl ClientVerifier {
    /// Accepts the signatures of `clients` for `cluster_id`.
    pub fn new(cluster_id: ClusterId, clients: impl IntoIterator<Item = PublicKey>) -> Self {
        let clients = Clients::Listed(clients.into_iter().collect());
        Self { cluster_id, clients, client_keys: Arc::default(), signatures: Arc::default() }
    }

    /// Accepts the signatures of the clients that have a permission in `state` and are not frozen.
    pub fn from_state(state: &ClusterState) -> Self {
        let clients = Clients::Enrolled(state.clone().into());
        Self { clients, ..Self::new(state.get_cluster_id(), []) }
    }

    /// Checks that one signature of an enrolled client covers all `requests`, and is valid at
    /// `unix_ms`. Otherwise returns the first request that fails.
    pub fn verify_batch(
        &self,
        mut requests: Vec<Request>,
        unix_ms: u64,
    ) -> Result<Vec<ClientRequest>, Box<Request>> {
        let mut verified: Option<(Authorization, Vec<u8>)> = None;
        let invalid_index = requests.iter().position(|request| {
            let signed = (request.authorization, request.get_signed_message(self.cluster_id));
            match &verified {
                Some(verified) => signed != *verified,
                None => !self.is_signature_valid(
                    verified.insert(signed),
                    !request.proof.is_empty(),
                    unix_ms,
                ),
            }
        });
        if let Some(index) = invalid_index {
            return Err(requests.swap_remove(index).into());
        }
        Ok(requests
            .into_iter()
            .map(|request| ClientRequest { request, is_verified: true })
            .collect())
    }

    fn is_signature_valid(
        &self,
        signed: &(Authorization, Vec<u8>),
        is_shared: bool,
        unix_ms: u64,
    ) -> bool {
        let (Authorization { client, expires_at_ms, signature }, message) = signed;
        let is_current =
            expires_at_ms.checked_sub(unix_ms).is_some_and(|left_ms| left_ms <= MAX_EXPIRY_MS);
        let signed = SignedMessage(*client, message, *signature);
        let verify = || self.client_keys.verify_signature(client, message, signature);
        let is_active = match &self.clients {
            Clients::Listed(keys) => keys.contains(client),
            Clients::Enrolled(state) => find_active_client(state, client, unix_ms).is_ok(),
        };
        is_current && is_active && self.signatures.check_signature(signed, is_shared, verify)
    }
}

/// Returns the error for a request that a [`ClientVerifier`] has rejected, and audits it.
pub(crate) fn refuse_unverified_request(context: &mut Context, request: &Request) -> RequestError {
    let result = context.admit_request(request).and_then(|check| check.verify_request(request));
    let error = result.err().unwrap_or_else(|| {
        RequestError::new(
            ErrorCode::Unavailable,
            "the credential was invalid when the request arrived",
        )
    });
    context.record_refusal(request, &error);
    error
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;
    use crate::api::{Item, Operation, sign_batch};
    use crate::{KeyId, RequestId};

    /// T4
    #[test]
    fn accepts_only_a_batch_that_one_current_signature_covers() {
        let (cluster_id, client) = (ClusterId([1; 16]), SigningKey::from_seed(&[2; 32]));
        let sign_requests = |key, cluster_id, expires_at_ms| {
            let operation = Operation::GetKey(KeyId([3; 40]));
            let items = [1, 2, 3].map(|byte| Item {
                request_id: RequestId([byte; 16]),
                operation: operation.clone(),
            });
            Request::split_batch(sign_batch(key, cluster_id, expires_at_ms, &items), items.into())
        };
        let verifier = ClientVerifier::new(cluster_id, [client.get_public_key()]);
        let (valid, other_client) =
            (sign_requests(&client, cluster_id, 10), SigningKey::from_seed(&[4; 32]));
        // The later passes use the key's table.
        for _ in 0..10 {
            for index in 0..valid.len() {
                let mut changed = valid.clone();
                changed[index].item.operation = Operation::RefreshKey(KeyId([3; 40]));
                assert_eq!(
                    *verifier.verify_batch(changed.clone(), 10).unwrap_err(),
                    changed[index]
                );
            }
            for invalid in [
                sign_requests(&other_client, cluster_id, 10),
                sign_requests(&client, ClusterId([5; 16]), 10),
                sign_requests(&client, cluster_id, 9),
                sign_requests(&client, cluster_id, 11 + MAX_EXPIRY_MS),
            ] {
                assert!(verifier.verify_batch(invalid, 10).is_err());
            }
            assert_eq!(verifier.verify_batch(valid.clone(), 10).unwrap().len(), valid.len());
        }
    }
}
