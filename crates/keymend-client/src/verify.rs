//! The checks that make a response trustworthy whichever node sent it (P1, P8, V2).

use std::sync::Arc;

use keymend_crypto::identity::{PreparedPublicKey, PublicKey};
use keymend_types::api::{ErrorCode, Operation, Request, RequestError, Response};
use keymend_types::cluster::ClusterState;
use keymend_types::key::{CertifiedRecord, KeyRecord, Stage};

use crate::endpoint::Endpoint;
use crate::task::unwrap_output;
use crate::{Client, Error, Key, Result};

impl Client {
    /// Returns `response` if it is a valid result of `request`. It came from `endpoint`.
    pub(crate) async fn verify_response(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        response: Response,
    ) -> Result<Response> {
        let cluster = &self.shared.cluster;
        let cluster_id = self.shared.cluster_id;
        match (&request.item.operation, &response) {
            (Operation::Sign(arguments), Response::Signature(output)) => {
                // P1 and P8.
                let is_valid = if self.shared.options.verify_signatures {
                    output.is_valid_for(cluster_id, arguments)
                } else {
                    output.descriptor.verify_key_id(cluster_id, &arguments.key_id).is_ok()
                };
                require(
                    is_valid,
                    "the signature does not verify under the key that key_id proves",
                )?;
            }
            (_, Response::Key(key)) => {
                require(request.is_answered_by(&key.record), "the key is not the requested one")?;
                // The certificate may name a layout or an incarnation that this client has not seen.
                let state = cluster.get_state();
                if !key.has_status_of(&state)
                    || self.verify_certificate(&state, request, key).is_err()
                {
                    Box::pin(cluster.sync_with(endpoint)).await?;
                    self.verify_certificate(&cluster.get_state(), request, key)?;
                }
                check_origin(request, &key.record)?;
                let state = cluster.get_state();
                // S7: the holders have just confirmed a dealing, and one node's word proves no loss.
                if key.is_unrecoverable() && !request.item.operation.is_key_read() {
                    return Ok(Response::Key(Key::new(key.certified.clone(), &state, false)));
                }
                return Ok(Response::Key(key.resolve_status(&state)));
            }
            _ => require(false, "the response belongs to another operation")?,
        }
        Ok(response)
    }

    /// P8: verifies the certificate of each of `keys`, which came from `endpoint`.
    pub(crate) async fn verify_listed_keys(
        &self,
        endpoint: &Arc<Endpoint>,
        request: &Request,
        keys: &[Key],
    ) -> Result<()> {
        let state = self.shared.cluster.get_state();
        if !keys.iter().all(|key| key.has_status_of(&state))
            || self.verify_on_thread(request, keys).await.is_err()
        {
            Box::pin(self.shared.cluster.sync_unless_stalled(endpoint)).await?;
            self.verify_on_thread(request, keys).await?;
        }
        Ok(())
    }

    async fn verify_on_thread(&self, request: &Request, keys: &[Key]) -> Result<()> {
        if keys.is_empty() || self.shared.cluster.environment.is_deterministic() {
            return self.verify_certificates(request, keys);
        }
        // The pages of a scan are concurrent, and a larger batch costs less per key.
        let (client, request, keys) = (self.clone(), request.clone(), keys.to_vec());
        let job = tokio::task::spawn_blocking(move || client.verify_certificates(&request, &keys));
        unwrap_output(job.await).await
    }

    fn verify_certificates(&self, request: &Request, keys: &[Key]) -> Result<()> {
        let state = self.shared.cluster.get_state();
        if keys.iter().all(|key| key.certificate.get_stage() == Stage::Settled)
            && CertifiedRecord::confirm_batch(keys.iter().map(|key| &key.certified), &state)
        {
            return Ok(());
        }
        keys.iter().try_for_each(|key| self.verify_certificate(&state, request, key))
    }

    fn verify_certificate(&self, state: &ClusterState, request: &Request, key: &Key) -> Result<()> {
        // V2: an unsettled version can still be lost.
        require(key.certificate.get_stage() == Stage::Settled, "the version has not settled")?;
        key.prepare_check(state, |public_key| self.prepare_public_key(public_key))
            .and_then(|check| check.verify_signatures())
            .map_err(Error::from_invalid_response)?;
        if request.item.operation.is_creation() {
            // V2: the stolen keys of fenced incarnations or retired nodes must not certify a new key.
            // A key whose holders do not change keeps its layout. See journal/creation-tokens.md.
            let newest = state.get_newest_layout().ok_or(Error::MissingLayout)?.get_id();
            let oldest = self.pinned_layout.map_or(newest, |pinned| pinned.min(newest));
            let is_placed = state.get_active_layouts().any(|placement| {
                placement.get_id() >= oldest
                    && placement.select_holders(key.record.key_id.get_seed()) == key.record.holders
            });
            require(is_placed, "the key has not moved to its holders in the newest layout")?;
            let is_current = key.certificate.has_current_signers(&key.record.holders, state);
            require(is_current, "a signer of the certificate is not a current incarnation")?;
        }
        Ok(())
    }

    fn prepare_public_key(&self, public_key: &PublicKey) -> Option<Arc<PreparedPublicKey>> {
        let cached = self.shared.incarnation_keys.lock().get(public_key).cloned();
        cached.or_else(|| {
            let prepared = Arc::new(PreparedPublicKey::new(public_key).ok()?);
            self.shared.incarnation_keys.lock().insert(*public_key, prepared.clone());
            Some(prepared)
        })
    }
}

/// Stops a node from passing off an earlier version as the refreshed one.
///
/// T4: a correct node also answers a repeated request with another version, once a later refresh has
/// replaced its own. As after a creation conflict, only a new request ID can then succeed.
fn check_origin(request: &Request, record: &KeyRecord) -> Result<()> {
    if matches!(request.item.operation, Operation::RefreshKey(_))
        && record.origin != request.derive_seed()
    {
        let (number, request_id) = (record.number, request.item.request_id);
        let message = format!("version {number} does not result from request_id {request_id}");
        return Err(RequestError::new(ErrorCode::CreationConflict, message).into());
    }
    Ok(())
}

pub(crate) fn require(condition: bool, problem: &str) -> Result<()> {
    condition.then_some(()).ok_or_else(|| Error::InvalidResponse(problem.into()))
}
