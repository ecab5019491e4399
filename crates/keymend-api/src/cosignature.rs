//! T9: the batch that a client shows to its co-signers, and the header that carries their answers.

use std::time::UNIX_EPOCH;

use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_types::ClusterId;
use keymend_types::api::{
    Cosignature, ErrorCode, Item, MAX_BATCH_SIZE, MAX_COSIGNATURE_COUNT, MAX_EXPIRY_MS, Operation,
    RequestError, SignArguments, build_cosigned_message,
};
use keymend_types::encoding::{hex_array, parse_hex_array};
use serde::{Deserialize, Serialize};

use crate::text::reject;
use crate::{ItemBody, SignBody, quote_value, validate_sign_arguments};

/// The header of a signing request that lists its co-signatures.
pub const COSIGNATURE_HEADER: &str = "keymend-cosignatures";

/// Signing requests whose IDs and expiry are fixed, so that co-signers can approve them.
///
/// It lacks the client's signature, so it authorizes nothing. `docs/reference/api.md` specifies its JSON form.
/// Decoding fails if the expiry is more than 5 minutes ahead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "PreparedBatchBody", into = "PreparedBatchBody")]
pub struct PreparedBatch {
    /// The only cluster that accepts the co-signatures.
    pub cluster_id: ClusterId,
    /// The only client that can use them.
    pub client: PublicKey,
    /// Milliseconds since the Unix epoch after which nodes refuse the batch.
    pub expires_at_ms: u64,
    items: Vec<Item>,
}

impl PreparedBatch {
    /// Checks that `items` are 1 to 4,096 valid signing requests.
    pub fn new(
        cluster_id: ClusterId,
        client: PublicKey,
        expires_at_ms: u64,
        items: Vec<Item>,
    ) -> Result<Self, RequestError> {
        if !(1..=MAX_BATCH_SIZE).contains(&items.len()) {
            let item_count = items.len();
            return Err(reject(format!(
                "the batch has {item_count} items; expected 1 to {MAX_BATCH_SIZE}"
            )));
        }
        for (index, item) in items.iter().enumerate() {
            let result = match &item.operation {
                Operation::Sign(arguments) => validate_sign_arguments(arguments),
                _ => Err(reject("the operation is not sign")),
            };
            result.map_err(|error| reject(format!("items[{index}]: {error}")))?;
        }
        Ok(Self { cluster_id, client, expires_at_ms, items })
    }

    /// Like deserializing `text`, but separates malformed JSON from an invalid batch. An expiry that
    /// is too far ahead has [`ErrorCode::InvalidExpiry`].
    pub fn parse_json(text: &str) -> serde_json::Result<Result<Self, RequestError>> {
        serde_json::from_str::<PreparedBatchBody>(text).map(Self::try_from)
    }

    /// Returns the items.
    pub fn get_items(&self) -> &[Item] {
        &self.items
    }

    /// Returns the arguments of each item. A co-signer must check all of them.
    pub fn list_arguments(&self) -> impl Iterator<Item = &SignArguments> {
        self.items.iter().map(|item| match &item.operation {
            Operation::Sign(arguments) => arguments,
            _ => unreachable!("the constructor accepts no other operation"),
        })
    }

    /// Returns the bytes that a co-signer signs with Ed25519.
    pub fn get_cosigned_message(&self) -> Vec<u8> {
        build_cosigned_message(&self.client, self.cluster_id, self.expires_at_ms, &self.items)
    }

    /// Approves every item as `cosigner`.
    pub fn create_cosignature(&self, cosigner: &SigningKey) -> Cosignature {
        let signature = cosigner.sign_message(&self.get_cosigned_message());
        Cosignature { cosigner: cosigner.get_public_key(), signature }
    }

    /// Checks that this batch was prepared for `client` of `cluster_id`.
    pub fn check_client(
        &self,
        cluster_id: ClusterId,
        client: PublicKey,
    ) -> Result<(), RequestError> {
        if (self.cluster_id, self.client) == (cluster_id, client) {
            return Ok(());
        }
        Err(reject(format!(
            "the batch was prepared for client {} of cluster_id {}, not for client {} of cluster_id {cluster_id}",
            const_hex::encode(self.client.0),
            self.cluster_id,
            const_hex::encode(client.0),
        )))
    }

    /// Checks that `cosignature` covers this batch.
    pub fn verify_cosignature(&self, cosignature: &Cosignature) -> Result<(), RequestError> {
        let Cosignature { cosigner, signature } = cosignature;
        cosigner.verify_signature(&self.get_cosigned_message(), signature).map_err(|_| {
            let cosigner = const_hex::encode(cosigner.0);
            let message = format!("the signature of co-signer {cosigner} does not cover the batch");
            RequestError::new(ErrorCode::Unauthenticated, message)
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PreparedBatchBody {
    cluster_id: ClusterId,
    #[serde(with = "hex_array")]
    client: PublicKey,
    expires_at_ms: u64,
    items: Vec<SignBody>,
}

impl From<PreparedBatch> for PreparedBatchBody {
    fn from(PreparedBatch { cluster_id, client, expires_at_ms, items }: PreparedBatch) -> Self {
        let items = items.iter().filter_map(SignBody::from_item).collect();
        Self { cluster_id, client, expires_at_ms, items }
    }
}

impl TryFrom<PreparedBatchBody> for PreparedBatch {
    type Error = RequestError;

    fn try_from(body: PreparedBatchBody) -> Result<Self, RequestError> {
        // The client could otherwise collect co-signatures, and use them all later.
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if body.expires_at_ms > now_ms + MAX_EXPIRY_MS {
            let message = format!(
                "expires_at_ms {} is more than {MAX_EXPIRY_MS} ms ahead; check the clocks of this \
                 machine and the client",
                body.expires_at_ms
            );
            return Err(RequestError::new(ErrorCode::InvalidExpiry, message));
        }
        let convert_item = |(index, body): (usize, SignBody)| match body.into_item(None) {
            Ok((item, None)) => Ok(item),
            // A proof stands for items that the co-signer cannot see.
            Ok(_) => Err(reject(format!("items[{index}] has a proof; expected the whole batch"))),
            Err(error) => Err(reject(format!("items[{index}]: {error}"))),
        };
        let items =
            body.items.into_iter().enumerate().map(convert_item).collect::<Result<_, _>>()?;
        Self::new(body.cluster_id, body.client, body.expires_at_ms, items)
    }
}

/// Returns the value of [`COSIGNATURE_HEADER`]: `COSIGNER.SIGNATURE` for each, separated by commas.
pub fn format_cosignatures(cosignatures: &[Cosignature]) -> String {
    let format_element = |Cosignature { cosigner, signature }: &Cosignature| {
        format!("{}.{}", const_hex::encode(cosigner.0), const_hex::encode(signature.0))
    };
    cosignatures.iter().map(format_element).collect::<Vec<_>>().join(",")
}

/// Parses the value of [`COSIGNATURE_HEADER`]. This verifies no signature.
pub fn parse_cosignatures(text: &str) -> Result<Vec<Cosignature>, RequestError> {
    let elements = text.split(',').filter(|element| !element.trim().is_empty());
    if elements.clone().nth(MAX_COSIGNATURE_COUNT).is_some() {
        return Err(reject(format!("there are more than {MAX_COSIGNATURE_COUNT} co-signatures")));
    }
    let parse_element = |element: &str| {
        let (cosigner, signature) = element.split_once('.').unwrap_or_default();
        match (parse_hex_array(cosigner).map(PublicKey), parse_hex_array(signature).map(Signature))
        {
            (Ok(cosigner), Ok(signature)) => Ok(Cosignature { cosigner, signature }),
            _ => Err(reject(format!(
                "co-signature {} is not COSIGNER.SIGNATURE, with 64 and 128 hex digits",
                quote_value(element)
            ))),
        }
    };
    elements.map(parse_element).collect()
}

#[cfg(test)]
mod tests {
    use keymend_types::api::Payload;
    use keymend_types::{KeyId, RequestId};

    use super::*;

    #[test]
    fn batch_with_a_distant_expiry_is_not_decoded() {
        let operation = Operation::Sign(SignArguments {
            key_id: KeyId([1; 40]),
            payload: Payload::Digest([2; 32]),
            derivation_path: Vec::new(),
            tweak: keymend_crypto::derivation::Tweak::None,
        });
        let items = vec![Item { request_id: RequestId([3; 16]), operation }];
        let mut batch =
            PreparedBatch::new(ClusterId([4; 16]), PublicKey([5; 32]), 0, items).unwrap();
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        for (lifetime_ms, expected) in [(240_000, true), (86_400_000, false)] {
            batch.expires_at_ms = now_ms + lifetime_ms;
            let result =
                serde_json::from_str::<PreparedBatch>(&serde_json::to_string(&batch).unwrap());
            assert_eq!(result.is_ok(), expected, "lifetime_ms {lifetime_ms}: {result:?}");
        }
    }
}
