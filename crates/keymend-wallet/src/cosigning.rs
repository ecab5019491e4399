//! The requests to `keymend cosigner serve`. `docs/reference/cosigner.md` specifies them.

use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use keymend_api::{DescriptorBody, PreparedBatch, decode_json};
use keymend_client::build_cosigner_request_message;
use keymend_crypto::identity::{PreparedPublicKey, PublicKey, Signature};
use keymend_http::Endpoint;
use keymend_types::encoding::parse_hex_array;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result, reject_field};
use crate::{Account, AccountKey, SigningPlan, Transaction};

/// The route of a [`CosignRequest`].
pub const COSIGN_ROUTE: &str = "/v1/cosign";
const AUTHORIZATION_SCHEME: &str = "Keymend-Cosigner ";
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Asks for the co-signature of a batch, and shows the transaction that its items sign.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CosignRequest {
    /// The signing requests.
    pub batch: PreparedBatch,
    keys: Vec<KeyBody>,
    transaction: Transaction,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyBody {
    account: Account,
    descriptor: DescriptorBody,
}

/// The answer to an approved [`CosignRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub struct CosignResponse {
    /// `COSIGNER.SIGNATURE`.
    pub cosignature: String,
}

impl CosignRequest {
    /// Returns the request for `batch`, which has the items of the plan of `keys` and `transaction`.
    pub fn new(batch: PreparedBatch, keys: &[AccountKey], transaction: Transaction) -> Self {
        let encode_key = |key: &AccountKey| KeyBody {
            account: key.account.clone(),
            descriptor: DescriptorBody::new(&key.descriptor),
        };
        Self { batch, keys: keys.iter().map(encode_key).collect(), transaction }
    }

    /// Checks that the key IDs prove the descriptors, and that the batch signs only the transaction.
    pub fn verify_plan(&self) -> Result<(Vec<AccountKey>, SigningPlan)> {
        let verify_key = |KeyBody { account, descriptor }: &KeyBody| {
            let descriptor = descriptor.to_descriptor()?;
            let result = descriptor.verify_key_id(self.batch.cluster_id, &account.key_id);
            result.map_err(|error| reject_field("keys", error))?;
            Ok(AccountKey { account: account.clone(), descriptor })
        };
        let keys = self.keys.iter().map(verify_key).collect::<Result<Vec<_>>>()?;
        let plan = SigningPlan::new(&keys, &self.transaction)?;
        if !self.batch.list_arguments().eq(&plan.arguments) {
            return Err(reject_field(
                "batch",
                "its items are not those that the transaction needs",
            ));
        }
        Ok((keys, plan))
    }
}

/// The `Authorization` header. It has the body's hash, so a server verifies it before it reads the body.
#[derive(Clone, Copy, Debug)]
pub struct Credential {
    /// The key of the client or the approver.
    pub public_key: PublicKey,
    body_hash: [u8; 32],
    signature: Signature,
}

impl Credential {
    /// Authenticates `body`. `sign_hash` signs [`build_cosigner_request_message`] of its argument.
    pub fn new<E>(
        body: &[u8],
        sign_hash: impl FnOnce(&[u8; 32]) -> Result<(PublicKey, Signature), E>,
    ) -> Result<Self, E> {
        let body_hash = Sha256::digest(body).into();
        let (public_key, signature) = sign_hash(&body_hash)?;
        Ok(Self { public_key, body_hash, signature })
    }

    /// Parses `Keymend-Cosigner PUBLIC_KEY.BODY_SHA256.SIGNATURE`, and verifies nothing.
    pub fn parse_header(header: &str) -> Option<Self> {
        let mut fields = header.strip_prefix(AUTHORIZATION_SCHEME)?.splitn(3, '.');
        Some(Self {
            public_key: PublicKey(parse_hex_array(fields.next()?).ok()?),
            body_hash: parse_hex_array(fields.next()?).ok()?,
            signature: Signature(parse_hex_array(fields.next()?).ok()?),
        })
    }

    /// Returns the header.
    pub fn format_header(&self) -> String {
        let fields = [&self.public_key.0[..], &self.body_hash, &self.signature.0];
        format!("{AUTHORIZATION_SCHEME}{}", fields.map(const_hex::encode).join("."))
    }

    /// Returns whether `key` has signed the hash.
    pub fn is_signed_by(&self, key: &PreparedPublicKey) -> bool {
        let message = build_cosigner_request_message(&self.body_hash);
        key.verify_signature(&message, &self.signature).is_ok()
    }

    /// Returns whether `body` has the hash.
    pub fn covers_body(&self, body: &[u8]) -> bool {
        Sha256::digest(body) == self.body_hash
    }
}

#[derive(Deserialize)]
struct ErrorResponse {
    error: ErrorFields,
}

#[derive(Deserialize)]
struct ErrorFields {
    code: String,
    message: String,
    approval_id: Option<String>,
}

/// Posts `body`, and repeats it until the co-signer answers. A co-signer counts no request twice.
pub async fn call_cosigner<T: DeserializeOwned>(
    cosigner: &Endpoint,
    route: &str,
    credential: &Credential,
    body: Bytes,
    timeout: Duration,
) -> Result<T> {
    let (deadline, header) = (Instant::now() + timeout, credential.format_header());
    loop {
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        let answer = cosigner.post_json(route, Some(&header), body.clone(), remaining_time).await;
        let result = match answer {
            Ok((status, body)) => decode_answer(cosigner, status, &body),
            Err(problem) => Err(Error::CosignerUnavailable(format!("co-signer {problem}"))),
        };
        match result {
            Err(Error::CosignerUnavailable(_)) if Instant::now() + 2 * RETRY_DELAY < deadline => {
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

fn decode_answer<T: DeserializeOwned>(
    cosigner: &Endpoint,
    status: StatusCode,
    body: &[u8],
) -> Result<T> {
    let describe_malformed = |error| {
        Error::CosignerUnavailable(format!(
            "co-signer {cosigner} answered {status} with an {error}"
        ))
    };
    if status == StatusCode::OK {
        return decode_json(body).map_err(describe_malformed);
    }
    let ErrorResponse { error } = decode_json(body).map_err(describe_malformed)?;
    let message = format!("co-signer {cosigner}: {}", error.message.replace(char::is_control, " "));
    Err(match (error.code.as_str(), error.approval_id) {
        ("approval_pending", Some(approval_id)) => Error::ApprovalPending { approval_id, message },
        ("invalid_request", _) => Error::InvalidInput(message),
        ("unavailable", _) => Error::CosignerUnavailable(message),
        _ => Error::Denied(message),
    })
}
