//! T9: the batch that a client shows to its co-signers.

use keymend_api::format_derivation_path;
use keymend_client::{Payload, RequestId, SignArguments, Tweak, format_cosignatures};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::error::reject_input;
use crate::identity::ClientKey;

/// Signing requests whose IDs and expiry are fixed, so that co-signers can approve them.
///
/// It lacks the client's signature, so it authorizes nothing.
#[pyclass(frozen, eq, module = "keymend")]
#[derive(PartialEq)]
pub(crate) struct PreparedBatch(pub(crate) keymend_client::PreparedBatch);

#[pymethods]
impl PreparedBatch {
    /// Decode and validate the output of `encode_json`.
    #[staticmethod]
    fn from_json(text: &str) -> PyResult<Self> {
        let batch = keymend_api::decode_json(text.as_bytes());
        batch.map(Self).map_err(|error| reject_input(error.message))
    }

    /// Return the JSON text that co-signers in any language accept.
    fn encode_json(&self) -> String {
        serde_json::to_string(&self.0).expect("a batch has only string keys")
    }

    /// The only cluster that accepts the co-signatures.
    #[getter]
    fn get_cluster_id(&self) -> [u8; 16] {
        self.0.cluster_id.0
    }

    /// The public key of the only client that can use the co-signatures.
    #[getter]
    fn get_client(&self) -> [u8; 32] {
        self.0.client.0
    }

    /// Milliseconds since the Unix epoch after which nodes refuse the batch.
    #[getter]
    fn get_expires_at_ms(&self) -> u64 {
        self.0.expires_at_ms
    }

    /// Return each `SignRequest`. A co-signer must check all of them.
    fn list_requests<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let module = py.import("keymend.keys")?;
        let items = self.0.get_items().iter().zip(self.0.list_arguments());
        items.map(|(item, arguments)| build_request(&module, item.request_id, arguments)).collect()
    }

    /// Return the bytes that a co-signer signs with Ed25519, for a key that is not a `ClientKey`.
    fn get_cosigned_message(&self) -> Vec<u8> {
        self.0.get_cosigned_message()
    }

    /// Approve every request, and return the public key and the signature as `HEX.HEX`.
    fn create_cosignature(&self, cosigner: &ClientKey) -> String {
        format_cosignatures(&[self.0.create_cosignature(&cosigner.0)])
    }
}

fn build_request<'py>(
    module: &Bound<'py, PyModule>,
    request_id: RequestId,
    arguments: &SignArguments,
) -> PyResult<Bound<'py, PyAny>> {
    let SignArguments { key_id, payload, derivation_path, tweak } = arguments;
    let fields = PyDict::new(module.py());
    let payload_name = if matches!(payload, Payload::Digest(_)) { "digest" } else { "message" };
    fields.set_item(payload_name, payload.as_bytes())?;
    fields.set_item("derivation_path", format_derivation_path(derivation_path))?;
    fields.set_item("request_id", request_id.to_string())?;
    let tweak = match tweak {
        Tweak::None => None,
        Tweak::TaprootKeyPath => Some(module.call_method0("Taproot")?),
        Tweak::TaprootMerkleRoot(root) => Some(module.call_method1("Taproot", (root,))?),
    };
    fields.set_item("tweak", tweak)?;
    module.call_method("SignRequest", (key_id.to_string(),), Some(&fields))
}
