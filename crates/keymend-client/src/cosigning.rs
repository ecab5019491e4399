//! T9: signing with keys whose policy requires co-signers.

use keymend_crypto::identity::{PublicKey, Signature};
use keymend_types::RequestId;
use keymend_types::api::{Cosignature, Item, Operation, SignArguments, SignatureOutput};

use crate::batch::map_chunks;
use crate::client::{MAX_TIMEOUT, extract_signature};
use crate::{Client, PreparedBatch, Result};

/// Returns the bytes that authenticate a request to `keymend cosigner serve` whose body has the
/// SHA-256 hash `body_hash`. No node accepts a signature with this label.
pub fn build_cosigner_request_message(body_hash: &[u8; 32]) -> Vec<u8> {
    [&b"keymend/1/cosigner-request\0"[..], body_hash].concat()
}

impl Client {
    /// Signs [`build_cosigner_request_message`] with the client key.
    pub fn sign_cosigner_request(&self, body_hash: &[u8; 32]) -> Result<(PublicKey, Signature)> {
        let key = self.get_signing_key()?;
        Ok((key.get_public_key(), key.sign_message(&build_cosigner_request_message(body_hash))))
    }

    /// Fixes the request IDs and the expiry of 1 to 4,096 items, for co-signers to approve. This
    /// contacts no node. [`Self::sign_prepared`] must finish within the next 240 s.
    pub fn prepare_batch(&self, batch: Vec<SignArguments>) -> Result<PreparedBatch> {
        self.prepare_batch_with_ids(
            batch.into_iter().map(|item| (self.generate_request_id(), item)),
        )
    }

    /// Like [`Self::prepare_batch`], with the caller's request IDs.
    pub fn prepare_batch_with_ids(
        &self,
        batch: impl IntoIterator<Item = (RequestId, SignArguments)>,
    ) -> Result<PreparedBatch> {
        let build_item =
            |(request_id, arguments)| Item { request_id, operation: Operation::Sign(arguments) };
        let client = self.get_signing_key()?.get_public_key();
        let items = batch.into_iter().map(build_item).collect();
        Ok(PreparedBatch::new(
            self.shared.cluster_id,
            client,
            self.compute_expiry(MAX_TIMEOUT),
            items,
        )?)
    }

    /// Signs the items of `batch` with the approval of `cosignatures`, and returns one result for
    /// each, in order. It sends nothing if a co-signature is invalid.
    ///
    /// The timeout applies to each chunk of 256 items. The call can be repeated until `batch` expires.
    pub async fn sign_prepared(
        &self,
        batch: &PreparedBatch,
        cosignatures: &[Cosignature],
    ) -> Result<Vec<Result<SignatureOutput>>> {
        batch.check_client(self.shared.cluster_id, self.get_signing_key()?.get_public_key())?;
        cosignatures.iter().try_for_each(|cosignature| batch.verify_cosignature(cosignature))?;
        let mut requests =
            self.sign_items_until(batch.get_items().to_vec(), batch.expires_at_ms)?;
        requests.iter_mut().for_each(|request| request.cosignatures = cosignatures.to_vec());
        let execute_chunk =
            |chunk: Vec<_>| self.execute_requests(chunk.into(), self.compute_deadline());
        Ok(map_chunks(requests, execute_chunk).await.into_iter().map(extract_signature).collect())
    }
}
