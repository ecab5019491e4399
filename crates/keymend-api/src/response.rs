//! Response bodies. Converting one back to a protocol type verifies nothing.

use std::sync::Arc;

use keymend_crypto::derivation::{Tweak, derive_target, export_xpub};
use keymend_crypto::ecdsa::encode_der;
use keymend_crypto::{Commitments, Curve, PointBytes, Scheme, THRESHOLD};
use keymend_types::api::{
    ErrorCode, InspectionPage, KeyPage, KeyReport, Operation, RequestError, Response,
    SignArguments, SignatureOutput,
};
use keymend_types::cluster::{Holders, LayoutId};
use keymend_types::key::{
    Certificate, CertifiedRecord, EffectiveStatus, KeyAttributes, KeyDescriptor, KeyDetails,
    KeyRecord,
};
use keymend_types::recovery_report::SignedPart;
use keymend_types::{KeyId, Namespace, RecordDigest, Seed};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Hex;
use crate::text::reject;

/// The JSON form of one kind of [`Response`].
pub trait ResponseBody: Sized {
    /// Describes `response`, the result of `operation`.
    fn from_response(operation: &Operation, response: Response) -> Result<Self, RequestError>;

    /// Drops the fields that follow from the others. Fails if a field has the wrong length.
    fn into_response(self) -> Result<Response, RequestError>;
}

/// The values of a key that never change. The key ID proves them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DescriptorBody {
    /// Decides which clients may use the key.
    pub namespace: Namespace,
    /// The only scheme in which the key signs.
    pub scheme: Scheme,
    /// The layout of the first version.
    pub creation_layout: LayoutId,
    /// The key before any derivation: 32 bytes for `ed25519`, otherwise a 33-byte compressed point.
    pub group_public_key: Hex,
    /// The 32-byte BIP-32 chain code.
    pub chain_code: Hex,
    /// Present only if the key has a name or is imported.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attributes: Option<KeyAttributes>,
}

impl DescriptorBody {
    /// Returns the JSON form of `descriptor`.
    pub fn new(descriptor: &KeyDescriptor) -> Self {
        Self {
            namespace: descriptor.namespace,
            scheme: descriptor.scheme,
            creation_layout: descriptor.creation_layout,
            group_public_key: format_point(descriptor.scheme, &descriptor.public_key),
            chain_code: Hex::from_slice(&descriptor.chain_code),
            attributes: descriptor.attributes.as_deref().cloned(),
        }
    }

    /// Decodes the descriptor. The caller must verify it against its key ID.
    pub fn to_descriptor(&self) -> Result<KeyDescriptor, RequestError> {
        Ok(KeyDescriptor {
            namespace: self.namespace,
            scheme: self.scheme,
            creation_layout: self.creation_layout,
            public_key: parse_point(self.scheme, &self.group_public_key, "group_public_key")?,
            chain_code: self.chain_code.to_array("chain_code")?,
            attributes: self.attributes.clone().map(Arc::new),
        })
    }
}

/// A key's settled version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyBody {
    /// The key.
    pub key_id: KeyId,
    /// Whether the key can sign. Issue deposit addresses only while it is `enabled`.
    #[serde(default)]
    #[schema(required)]
    pub status: EffectiveStatus,
    /// The key after derivation and tweak, as verifiers take it: 33 bytes for ECDSA, otherwise 32.
    pub public_key: Hex,
    /// The BIP-32 extended public key at the derivation path. Absent for `ed25519`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub xpub: Option<String>,
    /// The values that `key_id` proves.
    pub descriptor: DescriptorBody,
    /// Starts at 1. A refresh or move raises it to at least its Unix time in milliseconds.
    pub version: u64,
    /// The hash of this version, which the certificate signs.
    pub record_digest: RecordDigest,
    /// The layout that selected the holders.
    pub layout: LayoutId,
    /// The 5 node IDs by share index.
    #[schema(value_type = Vec<keymend_types::NodeId>)]
    pub holders: Holders,
    /// The seed of the request that caused this version.
    pub origin: Seed,
    /// The 3 Feldman commitments, encoded like `group_public_key`.
    pub commitments: [Hex; THRESHOLD],
    /// The signatures of all 5 holders.
    pub certificate: Certificate,
}

impl KeyBody {
    /// Describes `key`, with the public key at `path` and `tweak`.
    pub fn new(key: &KeyDetails, path: &[u32], tweak: &Tweak) -> Result<Self, RequestError> {
        let KeyRecord { key_id, descriptor, layout, number, origin, holders, commitments } =
            &*key.record;
        let public_key = derive_public_key(descriptor, path, tweak)?;
        let xpub = (descriptor.scheme.get_curve() == Curve::Secp256k1).then(|| {
            export_xpub(
                &descriptor.public_key,
                &descriptor.chain_code,
                &descriptor.get_xpub_position(),
                path,
            )
        });
        Ok(Self {
            key_id: *key_id,
            status: key.status,
            public_key,
            xpub: xpub.transpose().map_err(|error| reject(error.to_string()))?,
            descriptor: DescriptorBody::new(descriptor),
            version: *number,
            record_digest: key.record.compute_version_id().digest,
            layout: *layout,
            holders: *holders,
            origin: *origin,
            commitments: commitments.0.map(|point| format_point(descriptor.scheme, &point)),
            certificate: Certificate::clone(&key.certificate),
        })
    }

    /// Drops the fields that follow from the others. This verifies nothing.
    pub fn into_key(self) -> Result<KeyDetails, RequestError> {
        let descriptor = self.descriptor.to_descriptor()?;
        let [first, second, third] =
            self.commitments.map(|point| parse_point(descriptor.scheme, &point, "commitments"));
        let record = KeyRecord {
            key_id: self.key_id,
            descriptor,
            layout: self.layout,
            number: self.version,
            origin: self.origin,
            holders: self.holders,
            commitments: Commitments([first?, second?, third?]),
        };
        let certified =
            CertifiedRecord { record: Arc::new(record), certificate: Arc::new(self.certificate) };
        Ok(KeyDetails { certified, status: self.status })
    }
}

impl ResponseBody for KeyBody {
    fn from_response(_: &Operation, response: Response) -> Result<Self, RequestError> {
        match response {
            Response::Key(key) => Self::new(&key, &[], &Tweak::None),
            _ => Err(describe_mismatch()),
        }
    }

    fn into_response(self) -> Result<Response, RequestError> {
        self.into_key().map(Response::Key)
    }
}

/// A signature, with what a client needs to verify it given only the key ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SignatureBody {
    /// 64 bytes: `R || s` for Schnorr signatures, and `r || s` with low `s` for ECDSA.
    pub signature: Hex,
    /// The key after derivation and tweak, as verifiers take it: 33 bytes for ECDSA, otherwise 32.
    pub public_key: Hex,
    /// For ECDSA, 32 big-endian bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub r: Option<Hex>,
    /// For ECDSA, 32 big-endian bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s: Option<Hex>,
    /// For ECDSA, 0 or 1: Ethereum's `y_parity`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_id: Option<u8>,
    /// For ECDSA, the strict DER encoding, without a sighash byte.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub der: Option<Hex>,
    /// The values that the key ID proves.
    pub descriptor: DescriptorBody,
}

impl SignatureBody {
    /// Describes `output`, the result of signing `arguments`.
    pub fn new(arguments: &SignArguments, output: &SignatureOutput) -> Result<Self, RequestError> {
        let SignatureOutput { signature, recovery_id, descriptor } = output;
        let is_ecdsa = descriptor.scheme == Scheme::EcdsaSecp256k1;
        let der = is_ecdsa.then(|| encode_der(signature)).transpose();
        let signature = Hex::from_slice(signature);
        Ok(Self {
            public_key: derive_public_key(
                descriptor,
                &arguments.derivation_path,
                &arguments.tweak,
            )?,
            r: is_ecdsa.then(|| Hex(signature.0.slice(..32))),
            s: is_ecdsa.then(|| Hex(signature.0.slice(32..))),
            recovery_id: *recovery_id,
            der: der.map_err(|error| reject(error.to_string()))?.map(|der| Hex(der.into())),
            descriptor: DescriptorBody::new(descriptor),
            signature,
        })
    }
}

impl ResponseBody for SignatureBody {
    fn from_response(operation: &Operation, response: Response) -> Result<Self, RequestError> {
        match (operation, response) {
            (Operation::Sign(arguments), Response::Signature(output)) => {
                Self::new(arguments, &output)
            }
            _ => Err(describe_mismatch()),
        }
    }

    fn into_response(self) -> Result<Response, RequestError> {
        Ok(Response::Signature(Box::new(SignatureOutput {
            signature: self.signature.to_array("signature")?,
            recovery_id: self.recovery_id,
            descriptor: self.descriptor.to_descriptor()?,
        })))
    }
}

/// The values of a key that are the same in all its versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySummaryBody {
    /// The key.
    pub key_id: KeyId,
    /// The key as verifiers take it: 33 bytes for ECDSA, otherwise 32.
    pub public_key: Hex,
    /// The values that `key_id` proves.
    pub descriptor: DescriptorBody,
}

impl From<&KeyRecord> for KeySummaryBody {
    fn from(KeyRecord { key_id, descriptor, .. }: &KeyRecord) -> Self {
        let public_key = derive_public_key(descriptor, &[], &Tweak::None)
            .expect("every scheme accepts an empty path without a tweak");
        Self { key_id: *key_id, public_key, descriptor: DescriptorBody::new(descriptor) }
    }
}

/// One page of the cluster's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyPageBody {
    /// A settled version of each key. A page can be short or empty before the end.
    pub keys: Vec<KeyBody>,
    /// The keys in the page's range that may exist, and have no verifiable certificate. Only a
    /// request with the header `keymend-accept-undetermined` gets any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unresolved_key_ids: Vec<KeyId>,
    /// Requests the next page; null after the last one.
    pub next_cursor: Option<Hex>,
}

impl ResponseBody for KeyPageBody {
    fn from_response(_: &Operation, response: Response) -> Result<Self, RequestError> {
        let Response::KeyPage(page) = response else { return Err(describe_mismatch()) };
        let keys = page.keys.iter().map(|key| KeyBody::new(key, &[], &Tweak::None));
        Ok(Self {
            keys: keys.collect::<Result<_, _>>()?,
            unresolved_key_ids: page.unresolved_key_ids,
            next_cursor: page.next_cursor.map(Hex),
        })
    }

    fn into_response(self) -> Result<Response, RequestError> {
        Ok(Response::KeyPage(KeyPage {
            keys: self.keys.into_iter().map(KeyBody::into_key).collect::<Result<_, _>>()?,
            unresolved_key_ids: self.unresolved_key_ids,
            next_cursor: self.next_cursor.map(|cursor| cursor.0),
        }))
    }
}

/// One page of a node's state per key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InspectionPageBody {
    /// The keys. A page can be short or empty before the end.
    pub keys: Vec<KeyReport>,
    /// Requests the next page.
    pub next_cursor: Hex,
    /// Whether no further key matches at present.
    pub is_last: bool,
    /// Replaces `keys` for the filter `report`; see `docs/internals/recovery-report.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub report_part: Option<Box<SignedPart>>,
}

impl From<InspectionPage> for InspectionPageBody {
    fn from(InspectionPage { keys, next_cursor, is_last, report_part }: InspectionPage) -> Self {
        Self { keys, next_cursor: Hex(next_cursor), is_last, report_part }
    }
}

impl ResponseBody for InspectionPageBody {
    fn from_response(_: &Operation, response: Response) -> Result<Self, RequestError> {
        match response {
            Response::Inspection(page) => Ok(page.into()),
            _ => Err(describe_mismatch()),
        }
    }

    fn into_response(self) -> Result<Response, RequestError> {
        let Self { keys, next_cursor: Hex(next_cursor), is_last, report_part } = self;
        Ok(Response::Inspection(InspectionPage { keys, next_cursor, is_last, report_part }))
    }
}

/// The results of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchResults<T> {
    /// One element per item, in the order of the items.
    pub results: Vec<Outcome<T>>,
}

/// The result of one item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome<T> {
    /// The item succeeded.
    Result(T),
    /// The item failed.
    Error(ErrorBody),
}

impl<T> From<Result<T, RequestError>> for Outcome<T> {
    fn from(result: Result<T, RequestError>) -> Self {
        result.map_or_else(|error| Self::Error(error.into()), Self::Result)
    }
}

/// The body of an HTTP error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// The error.
    pub error: ErrorBody,
}

/// A refused or failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The stable class of the error.
    pub code: ErrorCode,
    /// Whether the same request can succeed later or on another node.
    pub retryable: bool,
    /// Names the field and the value.
    pub message: String,
    /// With `overloaded`: the time for which the node expects its queue to stay full.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

impl From<RequestError> for ErrorBody {
    fn from(RequestError { code, message, retry_after_ms }: RequestError) -> Self {
        Self { code, retryable: code.is_retryable(), message, retry_after_ms }
    }
}

impl From<ErrorBody> for RequestError {
    fn from(body: ErrorBody) -> Self {
        // C3: an unknown code follows `retryable`.
        let is_transient = body.code == ErrorCode::Unknown && body.retryable;
        let code = if is_transient { ErrorCode::Unavailable } else { body.code };
        Self { code, message: body.message, retry_after_ms: body.retry_after_ms }
    }
}

/// Returns the key at `path` and `tweak` as verifiers take it: 33 bytes for ECDSA, otherwise 32.
pub fn derive_public_key(
    descriptor: &KeyDescriptor,
    path: &[u32],
    tweak: &Tweak,
) -> Result<Hex, RequestError> {
    derive_target(descriptor.scheme, &descriptor.public_key, &descriptor.chain_code, path, tweak)
        .map(|target| Hex(target.get_public_key().into()))
        .map_err(|error| reject(error.to_string()))
}

/// Returns the error for a forwarded request that a faulty node answered with another kind of result.
pub fn describe_mismatch() -> RequestError {
    RequestError::new(ErrorCode::Unavailable, "a node returned the result of another operation")
}

fn format_point(scheme: Scheme, point: &PointBytes) -> Hex {
    Hex::from_slice(point.as_slice(scheme.get_curve()))
}

fn parse_point(scheme: Scheme, point: &Hex, field: &str) -> Result<PointBytes, RequestError> {
    match scheme.get_curve() {
        Curve::Ed25519 => point.to_array(field).map(|bytes| PointBytes::from_ed25519(&bytes)),
        Curve::Secp256k1 => point.to_array(field).map(PointBytes),
    }
}
