//! The five KMS operations, in terms of the SDK.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use keymend_api::quote_value;
use keymend_client::{
    Client, EffectiveStatus, ErrorCode, KeyId, Namespace, RequestId, Scheme, SignArguments, Tweak,
};
use keymend_crypto::derivation::{SigningTarget, derive_target};
use keymend_crypto::ecdsa::encode_der;
use keymend_types::cluster::KeyStatus;
use keymend_types::key::KeyDescriptor;
use serde_json::{Value, json};

use crate::encode_public_key;
use crate::error::{Exception, KmsError, Result};
use crate::key_reference::{ACCOUNT_ID, KeyReference, find_alias};
use crate::namespace_guard::NamespaceGuard;
use crate::request::{
    CreateKeyRequest, KEY_USAGE, KeyRequest, KeySpec, ListKeysRequest, ORIGIN, SignRequest,
    decode_parameters,
};

/// One authenticated request.
pub(crate) struct Call<'a> {
    pub(crate) client: &'a Client,
    pub(crate) guard: &'a NamespaceGuard,
    pub(crate) namespace: Namespace,
    /// The region of the ARNs in the response.
    pub(crate) region: &'a str,
    /// Stays the same when an AWS SDK retries.
    pub(crate) request_id: RequestId,
}

impl Call<'_> {
    /// Executes the operation that `target`, the value of `x-amz-target`, names.
    pub(crate) async fn execute_operation(&self, target: &str, body: &[u8]) -> Result<Value> {
        match target {
            "TrentService.CreateKey" => self.create_key(decode_parameters(body)?).await,
            "TrentService.DescribeKey" => self.describe_key(decode_parameters(body)?).await,
            "TrentService.GetPublicKey" => self.get_public_key(decode_parameters(body)?).await,
            "TrentService.ListKeys" => self.list_keys(decode_parameters(body)?).await,
            "TrentService.Sign" => self.sign_message(decode_parameters(body)?).await,
            _ => Err(Exception::UnknownOperation.with_message(format!(
                "operation {} is not supported; expected CreateKey, DescribeKey, GetPublicKey, \
                 ListKeys or Sign",
                quote_value(target)
            ))),
        }
    }

    async fn create_key(&self, request: CreateKeyRequest) -> Result<Value> {
        let spec = request.parse_key_spec()?;
        // `request_id` is no idempotency token: callers restored from one snapshot repeat it.
        let key = self.client.create_key(self.namespace, spec.scheme).await;
        let key = key.map_err(|error| KmsError::from_client(error, Exception::Validation))?;
        Ok(self.describe_metadata(&key.record.key_id.into(), spec, key.status))
    }

    async fn describe_key(&self, request: KeyRequest) -> Result<Value> {
        let reference = self.resolve_reference(&request.key_id).await?;
        let (spec, _, status) = self.fetch_key(&reference).await?;
        Ok(self.describe_metadata(&reference, spec, status))
    }

    async fn get_public_key(&self, request: KeyRequest) -> Result<Value> {
        let reference = self.resolve_reference(&request.key_id).await?;
        let (spec, target, status) = self.fetch_key(&reference).await?;
        // As in KMS, a key that cannot sign does not yield an address that could receive funds.
        require_enabled(reference.key_id, status)?;
        let public_key = encode_public_key(&target)
            .map_err(|error| Exception::KmsInternal.with_message(error))?;
        let mut response = describe_key_spec(spec);
        response["KeyId"] = reference.format_arn(self.region).into();
        response["PublicKey"] = BASE64_STANDARD.encode(public_key.as_bytes()).into();
        Ok(response)
    }

    async fn list_keys(&self, request: ListKeysRequest) -> Result<Value> {
        let (cursor, limit) = (request.parse_cursor()?, request.parse_limit()?);
        let page = self.client.list_keys(Some(self.namespace), cursor, limit).await;
        let page = page.map_err(|error| KmsError::from_client(error, Exception::InvalidMarker))?;
        let keys: Vec<_> = (page.keys.iter().map(|key| &key.record))
            .filter(|key| KeySpec::from_scheme(key.descriptor.scheme).is_some())
            .map(|key| {
                let arn = KeyReference::from(key.key_id).format_arn(self.region);
                json!({ "KeyId": key.key_id.to_string(), "KeyArn": arn })
            })
            .collect();
        let mut response = json!({ "Keys": keys, "Truncated": page.next_cursor.is_some() });
        if let Some(cursor) = page.next_cursor {
            response["NextMarker"] = const_hex::encode(cursor).into();
        }
        Ok(response)
    }

    async fn sign_message(&self, request: SignRequest) -> Result<Value> {
        let reference = self.resolve_reference(&request.key_id).await?;
        let (spec, payload) = request.parse_payload()?;
        self.check_namespace(&reference).await?;
        let arn = reference.format_arn(self.region);
        let KeyReference { key_id, derivation_path } = reference;
        let arguments = SignArguments { key_id, payload, derivation_path, tweak: Tweak::None };
        let output = match self.client.sign_with_id(self.request_id, arguments).await {
            Ok(output) => output,
            Err(error) => {
                let is_frozen = error.get_code() == Some(ErrorCode::Frozen);
                let error = KmsError::from_client(error, Exception::InvalidKeyUsage);
                if is_frozen || error.exception == Exception::Disabled {
                    // The cluster has one error code for the states that KMS distinguishes.
                    // A read fetches the change that the gateway may still lack, unless it is refused.
                    if self.client.get_key(key_id).await.is_err() {
                        let _ = self.client.confirm_cluster_state().await;
                    }
                    let state = self.client.get_cluster_state();
                    require_enabled(key_id, state.get_key_status(&key_id).into())?;
                    if state.find_key_freeze(&key_id, self.namespace).is_some() {
                        return Err(Exception::Disabled.with_message(error.message));
                    }
                }
                return Err(error);
            }
        };
        if self.select_key_spec(key_id, &output.descriptor)? != spec {
            let algorithm = spec.signing_algorithm;
            let message = format!("key {key_id} does not support SigningAlgorithm {algorithm}");
            return Err(Exception::InvalidKeyUsage.with_message(message));
        }
        let signature = match spec.scheme {
            Scheme::EcdsaSecp256k1 => encode_der(&output.signature)
                .map_err(|error| Exception::KmsInternal.with_message(error))?,
            _ => output.signature.to_vec(),
        };
        Ok(json!({
            "KeyId": arn,
            "Signature": BASE64_STANDARD.encode(signature),
            "SigningAlgorithm": spec.signing_algorithm,
        }))
    }

    /// Refuses a key of another namespace, or of a scheme that KMS lacks, before it signs.
    async fn check_namespace(&self, reference: &KeyReference) -> Result<()> {
        if !self.guard.has_key(&reference.key_id) {
            self.fetch_key(reference).await?;
            self.guard.add_key(reference.key_id);
        }
        Ok(())
    }

    /// An alias is the name of a key in the gateway's namespace.
    async fn resolve_reference(&self, text: &str) -> Result<KeyReference> {
        let Some(name) = find_alias(text) else { return text.parse() };
        let name = name.parse().map_err(|error| Exception::Validation.with_message(error))?;
        let key = self.client.get_key_by_name(self.namespace, &name).await;
        Ok(key.map_err(convert_read_error)?.record.key_id.into())
    }

    /// Returns the derived key, after the SDK has verified the certificate of its root.
    async fn fetch_key(
        &self,
        reference: &KeyReference,
    ) -> Result<(KeySpec, SigningTarget, EffectiveStatus)> {
        let key = self.client.get_key(reference.key_id).await.map_err(convert_read_error)?;
        let descriptor @ KeyDescriptor { scheme, public_key, chain_code, .. } =
            &key.record.descriptor;
        let spec = self.select_key_spec(reference.key_id, descriptor)?;
        let path = &reference.derivation_path;
        let target = derive_target(*scheme, public_key, chain_code, path, &Tweak::None)
            .map_err(|error| Exception::InvalidKeyUsage.with_message(error))?;
        Ok((spec, target, key.status))
    }

    /// Refuses the keys that `ListKeys` omits.
    fn select_key_spec(&self, key_id: KeyId, descriptor: &KeyDescriptor) -> Result<KeySpec> {
        let KeyDescriptor { namespace, scheme, .. } = descriptor;
        if *namespace != self.namespace {
            return Err(Exception::NotFound.with_message(format!(
                "key {key_id} is in namespace {namespace}; the gateway's --namespace is {}",
                self.namespace
            )));
        }
        KeySpec::from_scheme(*scheme).ok_or_else(|| {
            Exception::InvalidKeyUsage
                .with_message(format!("key {key_id} has the scheme {scheme}, which KMS lacks"))
        })
    }

    fn describe_metadata(
        &self,
        reference: &KeyReference,
        spec: KeySpec,
        status: EffectiveStatus,
    ) -> Value {
        let state = match status {
            EffectiveStatus::Enabled => "Enabled",
            EffectiveStatus::Disabled | EffectiveStatus::Frozen => "Disabled",
            EffectiveStatus::PendingDestruction | EffectiveStatus::Destroyed => "PendingDeletion",
            EffectiveStatus::Unrecoverable
            | EffectiveStatus::Undetermined
            | EffectiveStatus::Unknown => "Unavailable",
        };
        let mut metadata = describe_key_spec(spec);
        for (name, value) in [
            ("AWSAccountId", json!(ACCOUNT_ID)),
            ("Arn", json!(reference.format_arn(self.region))),
            ("Description", json!("")),
            ("Enabled", json!(status == EffectiveStatus::Enabled)),
            ("KeyId", json!(reference.to_string())),
            ("KeyManager", json!("CUSTOMER")),
            ("KeyState", json!(state)),
            ("MultiRegion", json!(false)),
            ("Origin", json!(ORIGIN)),
        ] {
            metadata[name] = value;
        }
        if let KeyStatus::PendingDestruction { not_before_ms } =
            self.client.get_cluster_state().get_key_status(&reference.key_id)
        {
            metadata["DeletionDate"] = (not_before_ms / 1000).into();
        }
        json!({ "KeyMetadata": metadata })
    }
}

/// The cluster refuses to read a key only once it is destroyed.
fn convert_read_error(error: keymend_client::Error) -> KmsError {
    let error = KmsError::from_client(error, Exception::Validation);
    match error.exception {
        Exception::Disabled => Exception::NotFound.with_message(error.message),
        _ => error,
    }
}

fn require_enabled(key_id: KeyId, status: EffectiveStatus) -> Result<()> {
    let (exception, state) = match status {
        EffectiveStatus::Enabled => return Ok(()),
        EffectiveStatus::Disabled => (Exception::Disabled, "disabled"),
        EffectiveStatus::Frozen => (Exception::Disabled, "frozen"),
        EffectiveStatus::PendingDestruction => (Exception::KmsInvalidState, "pending deletion"),
        EffectiveStatus::Destroyed => (Exception::NotFound, "destroyed"),
        EffectiveStatus::Unrecoverable => (Exception::KmsInvalidState, "unrecoverable"),
        EffectiveStatus::Undetermined | EffectiveStatus::Unknown => {
            (Exception::KmsInvalidState, "in an unknown state")
        }
    };
    Err(exception.with_message(format!("key {key_id} is {state}")))
}

/// Returns the fields that `KeyMetadata` and the result of `GetPublicKey` share.
fn describe_key_spec(spec: KeySpec) -> Value {
    let mut fields = json!({
        "KeySpec": spec.name,
        "KeyUsage": KEY_USAGE,
        "SigningAlgorithms": [spec.signing_algorithm],
    });
    // The enumeration of this deprecated field has no value for Ed25519.
    if spec.scheme != Scheme::Ed25519 {
        fields["CustomerMasterKeySpec"] = spec.name.into();
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omits_the_deprecated_key_spec_for_ed25519() {
        let values = [Scheme::EcdsaSecp256k1, Scheme::Ed25519].map(|scheme| {
            describe_key_spec(KeySpec::from_scheme(scheme).unwrap())
                .get("CustomerMasterKeySpec")
                .cloned()
        });
        assert_eq!(values, [Some(json!("ECC_SECG_P256K1")), None]);
    }
}
