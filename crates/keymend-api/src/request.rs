//! Request bodies. Each converts to the item that the client signed.

use keymend_crypto::Scheme;
use keymend_types::api::{
    Authorization, Item, MAX_BATCH_SIZE, MAX_MESSAGE_BYTES, Operation, Payload, Request,
    RequestError, SignArguments,
};
use keymend_types::key::KeyName;
use keymend_types::{KeyId, Namespace, RequestId};
use serde::{Deserialize, Deserializer, Serialize, de};
use utoipa::ToSchema;

use crate::text::{format_tweak, reject};
use crate::{Hex, TweakName, format_derivation_path, parse_derivation_path, parse_tweak};

/// The depth of the Merkle tree of the largest batch.
const MAX_PROOF_LENGTH: usize = MAX_BATCH_SIZE.ilog2() as usize;

/// The JSON form of one operation, alone or in a batch.
pub trait ItemBody: Sized {
    /// Returns the signed item and its `proof` field. `path_key_id` is the key that the URL names.
    fn into_item(self, path_key_id: Option<KeyId>) -> Result<(Item, Option<Hex>), RequestError>;

    /// Returns the body of `request`, or `None` if it is another operation.
    fn from_request(request: &Request) -> Option<Self>;

    /// Converts a single request.
    fn into_request(
        self,
        path_key_id: Option<KeyId>,
        authorization: Authorization,
    ) -> Result<Request, RequestError> {
        let (item, proof) = self.into_item(path_key_id)?;
        attach_proof(item, proof, authorization)
    }
}

/// Creates a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateKeyBody {
    /// Without a `name`, this selects the holders. A retry with the same value returns the same key.
    pub request_id: RequestId,
    /// Every request with this name and namespace returns the same key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<KeyName>,
    /// Decides which clients may use the key.
    pub namespace: Namespace,
    /// The only scheme in which the key will sign.
    #[serde(deserialize_with = "deserialize_scheme")]
    pub scheme: Scheme,
    /// The item's Merkle proof, if the signature covers a batch that is sent in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Hex>,
}

impl ItemBody for CreateKeyBody {
    fn into_item(self, _: Option<KeyId>) -> Result<(Item, Option<Hex>), RequestError> {
        let Self { request_id, name, namespace, scheme, proof } = self;
        let operation = match name {
            Some(name) => Operation::CreateNamedKey { namespace, scheme, name },
            None => Operation::CreateKey { namespace, scheme },
        };
        Ok((Item { request_id, operation }, proof))
    }

    fn from_request(request: &Request) -> Option<Self> {
        let (namespace, scheme, name) = match &request.item.operation {
            Operation::CreateKey { namespace, scheme } => (*namespace, *scheme, None),
            Operation::CreateNamedKey { namespace, scheme, name } => {
                (*namespace, *scheme, Some(name.clone()))
            }
            _ => return None,
        };
        let request_id = request.item.request_id;
        Some(Self { request_id, name, namespace, scheme, proof: format_proof(request) })
    }
}

/// Replaces a key's shares. The public key does not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefreshKeyBody {
    /// A retry with the same value returns the same version.
    pub request_id: RequestId,
    /// Required in a batch. Otherwise the URL names the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_id: Option<KeyId>,
    /// The item's Merkle proof, if the signature covers a batch that is sent in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Hex>,
}

impl ItemBody for RefreshKeyBody {
    fn into_item(self, path_key_id: Option<KeyId>) -> Result<(Item, Option<Hex>), RequestError> {
        let operation = Operation::RefreshKey(select_key_id(path_key_id, self.key_id)?);
        Ok((Item { request_id: self.request_id, operation }, self.proof))
    }

    fn from_request(request: &Request) -> Option<Self> {
        let Item { request_id, operation: Operation::RefreshKey(key_id) } = request.item else {
            return None;
        };
        Some(Self { request_id, key_id: Some(key_id), proof: format_proof(request) })
    }
}

/// Signs a message or a digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignBody {
    /// Identifies the request in audit logs. A retry may return another valid signature.
    pub request_id: RequestId,
    /// Required in a batch. Otherwise the URL names the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_id: Option<KeyId>,
    /// The whole message, for `ed25519` and `bip340`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<Hex>,
    /// A 32-byte hash that is not hashed again, for `ecdsa-secp256k1` and `bip340`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<Hex>,
    /// Non-hardened BIP-32 indexes, such as `m/0/1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub derivation_path: Option<String>,
    /// Applied after the derivation; only for `bip340`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tweak: Option<TweakName>,
    /// The root of the Taproot script tree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merkle_root: Option<Hex>,
    /// The item's Merkle proof, if the signature covers a batch that is sent in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Hex>,
}

impl ItemBody for SignBody {
    fn into_item(self, path_key_id: Option<KeyId>) -> Result<(Item, Option<Hex>), RequestError> {
        let payload = match (self.message, self.digest) {
            (Some(Hex(message)), None) => Payload::Message(message),
            (None, Some(digest)) => Payload::Digest(digest.to_array("digest")?),
            (None, None) => return Err(reject("missing field `message` or `digest`")),
            (Some(_), Some(_)) => {
                return Err(reject("both `message` and `digest` are present; expected one"));
            }
        };
        let arguments = SignArguments {
            key_id: select_key_id(path_key_id, self.key_id)?,
            payload,
            derivation_path: parse_derivation_path(&self.derivation_path.unwrap_or_default())?,
            tweak: parse_tweak(self.tweak, self.merkle_root.as_ref())?,
        };
        validate_payload(&arguments.payload)?;
        Ok((
            Item { request_id: self.request_id, operation: Operation::Sign(arguments) },
            self.proof,
        ))
    }

    fn from_request(request: &Request) -> Option<Self> {
        Some(Self { proof: format_proof(request), ..Self::from_item(&request.item)? })
    }
}

impl SignBody {
    pub(crate) fn from_item(item: &Item) -> Option<Self> {
        let Operation::Sign(arguments) = &item.operation else { return None };
        let (message, digest) = match &arguments.payload {
            Payload::Message(message) => (Some(Hex(message.clone())), None),
            Payload::Digest(digest) => (None, Some(Hex::from_slice(digest))),
        };
        let path = &arguments.derivation_path;
        let (tweak, merkle_root) = format_tweak(&arguments.tweak);
        Some(Self {
            request_id: item.request_id,
            key_id: Some(arguments.key_id),
            message,
            digest,
            derivation_path: (!path.is_empty()).then(|| format_derivation_path(path)),
            tweak,
            merkle_root,
            proof: None,
        })
    }
}

/// Operations of one kind under one client signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchBody<T> {
    /// 1 to 4,096 items. Either all of them have a `proof`, or none.
    pub items: Vec<T>,
}

impl<T: ItemBody> BatchBody<T> {
    /// Converts every item. One malformed item refuses the batch, because the signature covers all.
    pub fn into_requests(self, authorization: Authorization) -> Result<Vec<Request>, RequestError> {
        let item_count = self.items.len();
        if !(1..=MAX_BATCH_SIZE).contains(&item_count) {
            return Err(reject(format!(
                "items has {item_count} elements; expected 1 to {MAX_BATCH_SIZE}"
            )));
        }
        let locate = |index: usize| move |error| reject(format!("items[{index}]: {error}"));
        let mut items = Vec::with_capacity(item_count);
        for (index, body) in self.items.into_iter().enumerate() {
            items.push(body.into_item(None).map_err(locate(index))?);
        }
        match items.iter().filter(|(_, proof)| proof.is_some()).count() {
            0 => {
                let items = items.into_iter().map(|(item, _)| item).collect();
                Ok(Request::split_batch(authorization, items))
            }
            proof_count if proof_count == item_count => (items.into_iter().enumerate())
                .map(|(index, (item, proof))| {
                    attach_proof(item, proof, authorization).map_err(locate(index))
                })
                .collect(),
            proof_count => Err(reject(format!(
                "{proof_count} of {item_count} items have a proof; expected all or none"
            ))),
        }
    }
}

/// Checks the limits that do not depend on the key, for which a node refuses a whole batch.
pub fn validate_sign_arguments(arguments: &SignArguments) -> Result<(), RequestError> {
    if !arguments.derivation_path.is_empty() {
        parse_derivation_path(&format_derivation_path(&arguments.derivation_path))?;
    }
    validate_payload(&arguments.payload)
}

fn validate_payload(payload: &Payload) -> Result<(), RequestError> {
    match payload.as_bytes().len() {
        0..=MAX_MESSAGE_BYTES => Ok(()),
        length => {
            Err(reject(format!("message has {length} bytes; the limit is {MAX_MESSAGE_BYTES}")))
        }
    }
}

fn deserialize_scheme<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Scheme, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
}

fn select_key_id(in_path: Option<KeyId>, in_body: Option<KeyId>) -> Result<KeyId, RequestError> {
    match (in_path, in_body) {
        (Some(in_path), Some(in_body)) if in_path != in_body => {
            Err(reject(format!("key_id {in_body} differs from key_id {in_path} in the URL")))
        }
        _ => in_path.or(in_body).ok_or_else(|| reject("missing field `key_id`")),
    }
}

fn attach_proof(
    item: Item,
    proof: Option<Hex>,
    authorization: Authorization,
) -> Result<Request, RequestError> {
    let Hex(bytes) = proof.unwrap_or_default();
    match bytes.as_chunks::<32>() {
        (hashes, []) if hashes.len() <= MAX_PROOF_LENGTH => Ok(Request::new(
            item,
            authorization,
            hashes.iter().map(|hash| (*hash).into()).collect(),
        )),
        _ => Err(reject(format!(
            "proof has {} bytes; expected at most {MAX_PROOF_LENGTH} hashes of 32 bytes",
            bytes.len()
        ))),
    }
}

pub(crate) fn format_proof(request: &Request) -> Option<Hex> {
    let hashes: Vec<[u8; 32]> = request.proof.iter().map(|hash| **hash).collect();
    (!hashes.is_empty()).then(|| Hex(hashes.into_flattened().into()))
}
