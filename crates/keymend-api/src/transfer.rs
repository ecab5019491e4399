//! The bodies of an import and a backup. Their content is binary, and changes between releases.

use keymend_types::RequestId;
use keymend_types::api::{Item, Operation, Request, RequestError, Response};
use keymend_types::encoding::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::request::format_proof;
use crate::text::reject;
use crate::{Hex, ItemBody, ResponseBody, describe_mismatch};

/// One step of `keymend import` or `keymend backup`, which must be of the node's release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferBody {
    /// Identifies the request in audit logs.
    pub request_id: RequestId,
    /// The encoded operation. It contains secrets only as ciphertexts.
    pub operation: Hex,
    /// The item's Merkle proof, if the signature covers a batch that is sent in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Hex>,
}

fn is_transfer(operation: &Operation) -> bool {
    matches!(operation, Operation::ImportKey(_) | Operation::Transfer { .. })
}

impl ItemBody for TransferBody {
    fn into_item(
        self,
        _: Option<keymend_types::KeyId>,
    ) -> Result<(Item, Option<Hex>), RequestError> {
        let operation = decode_value(&self.operation.0).filter(is_transfer).ok_or_else(|| {
            reject("operation is no step of an import or a backup in this node's release")
        })?;
        Ok((Item { request_id: self.request_id, operation }, self.proof))
    }

    fn from_request(request: &Request) -> Option<Self> {
        let Item { request_id, operation } = &request.item;
        is_transfer(operation).then(|| Self {
            request_id: *request_id,
            operation: Hex(encode_value(operation).into()),
            proof: format_proof(request),
        })
    }
}

/// The result of a step that one node takes alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferOutputBody {
    /// The encoded result. It contains secrets only as ciphertexts.
    pub output: Hex,
}

impl ResponseBody for TransferOutputBody {
    fn from_response(_: &Operation, response: Response) -> Result<Self, RequestError> {
        match response {
            Response::Transfer(output) => Ok(Self { output: Hex(encode_value(&output).into()) }),
            _ => Err(describe_mismatch()),
        }
    }

    fn into_response(self) -> Result<Response, RequestError> {
        decode_value(&self.output.0).map(Response::Transfer).ok_or_else(describe_mismatch)
    }
}
