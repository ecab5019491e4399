//! The checks that every signer and dealer makes on a client's request (T4, T5).

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_crypto::identity::{PreparedPublicKey, PublicKey};

use crate::api::{
    Call, Cosignature, ErrorCode, MAX_BATCH_SIZE, MAX_COSIGNATURE_COUNT, MAX_EXPIRY_MS,
    MAX_MESSAGE_BYTES, MAX_PAGE_SIZE, NodeState, Operation, Request, RequestError,
    derive_cosigned_message,
};
use crate::client_keys::ClientKeys;
use crate::cluster::{ClientRecord, KeyStatus, Permission};
use crate::key::{CertificateCheck, CertifiedRecord, KeyRecord, RecordError};
use crate::policy::{check_export_freezes, check_key_policies, find_active_client};
use crate::signature_cache::{SignatureCache, SignedMessage};
use crate::transfer::MAX_DEALER_COUNT;
use crate::{AuditAccount, AuditEvent, ClusterId, Context, KeyId, Namespace, RecoverySetId};

/// Exceeds the incarnations of two cells.
const MAX_PREPARED_KEYS: usize = 256;
const MAX_DERIVATION_DEPTH: usize = 255;
const MAX_IMPORT_PROOF_LENGTH: usize = 32;

/// Caches that speed up signature checks.
#[derive(Default)]
pub(crate) struct Verifiers {
    /// The keys of incarnations.
    prepared_keys: BTreeMap<PublicKey, Arc<PreparedPublicKey>>,
    /// With it, a batch costs one verification per node, and a node's own endorsement none.
    pub(crate) signatures: Arc<SignatureCache>,
    pub(crate) client_keys: Arc<ClientKeys>,
}

impl Verifiers {
    pub(crate) fn prepare_key(&mut self, key: &PublicKey) -> Option<Arc<PreparedPublicKey>> {
        if let Some(prepared) = self.prepared_keys.get(key) {
            return Some(prepared.clone());
        }
        if self.prepared_keys.len() >= MAX_PREPARED_KEYS {
            self.prepared_keys.pop_first();
        }
        let prepared = Arc::new(PreparedPublicKey::new(key).ok()?);
        self.prepared_keys.insert(*key, prepared.clone());
        Some(prepared)
    }
}

/// The remaining, expensive check of a request, which can run on another thread.
#[must_use]
pub(crate) struct SignatureCheck {
    cluster_id: ClusterId,
    client: PublicKey,
    /// Only keys that a policy names enter `client_keys`, so that no client can fill it.
    cosigners: Vec<PublicKey>,
    client_keys: Arc<ClientKeys>,
    signatures: Arc<SignatureCache>,
    is_verified: bool,
}

impl SignatureCheck {
    /// Omits the check of the client's signature if this node has made it when `call` arrived.
    pub(crate) fn for_call(self, call: &Call) -> Self {
        Self { is_verified: call.is_verified, ..self }
    }

    /// T4, T9: verifies that the client and each listed co-signer signed `request`, with all its
    /// arguments, for this cluster.
    pub(crate) fn verify_request(&self, request: &Request) -> Result<(), RequestError> {
        if self.is_verified && request.cosignatures.is_empty() {
            return Ok(());
        }
        let message = request.get_signed_message(self.cluster_id);
        if !self.is_verified {
            let signed = SignedMessage(self.client, &message, request.authorization.signature);
            self.verify_signer(request, "client", signed)?;
        }
        if !request.cosignatures.is_empty() {
            let message = derive_cosigned_message(&message);
            for &Cosignature { cosigner, signature } in &request.cosignatures {
                let signed = SignedMessage(cosigner, &message, signature);
                self.verify_signer(request, "co-signer", signed)?;
            }
        }
        Ok(())
    }

    fn verify_signer(
        &self,
        request: &Request,
        role: &str,
        signed: SignedMessage,
    ) -> Result<(), RequestError> {
        let SignedMessage(key, message, signature) = signed;
        let verify = || match key == self.client || self.cosigners.contains(&key) {
            true => self.client_keys.verify_signature(&key, message, &signature),
            false => key.verify_signature(message, &signature),
        };
        if self.signatures.check_signature(signed, !request.proof.is_empty(), verify) {
            return Ok(());
        }
        let (key, request_id) = (const_hex::encode(key.0), request.item.request_id);
        let message =
            format!("the signature of {role} {key} does not cover request_id {request_id}");
        Err(RequestError::new(ErrorCode::Unauthenticated, message))
    }
}

impl Context {
    /// Checks the limits, the expiry and the client's enrolment, which need no key.
    pub(crate) fn admit_request(
        &mut self,
        request: &Request,
    ) -> Result<SignatureCheck, RequestError> {
        if self.state != NodeState::Serving {
            return Err(RequestError::new(
                ErrorCode::Unavailable,
                format!("node_id {} is in state {:?}", self.id, self.state),
            ));
        }
        check_limits(request)?;
        let (expires_at_ms, now_ms) = (request.authorization.expires_at_ms, self.time.unix_ms);
        let is_invalid_at =
            |now_ms: u64| !(now_ms..=now_ms.saturating_add(MAX_EXPIRY_MS)).contains(&expires_at_ms);
        if is_invalid_at(now_ms) {
            let problem = match now_ms.checked_sub(expires_at_ms) {
                Some(age_ms) => format!("passed {age_ms} ms ago"),
                None => format!("is more than {MAX_EXPIRY_MS} ms ahead"),
            };
            let message = format!(
                "expires_at_ms {expires_at_ms} {problem}, by the time {now_ms} of node_id {}; check the client's clock",
                self.id
            );
            // D3: this node's clock may be the wrong one, and then another node must get to serve it.
            let code = if self.is_confirmed_by_peer_clocks(is_invalid_at) {
                ErrorCode::InvalidExpiry
            } else {
                ErrorCode::Unavailable
            };
            return Err(RequestError::new(code, message));
        }
        let key = &request.authorization.client;
        self.find_client(key)?;
        Ok(SignatureCheck {
            cluster_id: self.cluster.get_cluster_id(),
            client: *key,
            cosigners: Vec::new(),
            client_keys: self.verifiers.client_keys.clone(),
            signatures: self.verifiers.signatures.clone(),
            is_verified: false,
        })
    }

    /// Returns the record of an active client. D3: an expiry is final only if the peers' clocks agree.
    fn find_client(&self, key: &PublicKey) -> Result<&ClientRecord, RequestError> {
        find_active_client(&self.cluster, key, self.time.unix_ms).map_err(|error| {
            let is_refused_at = |unix_ms| find_active_client(&self.cluster, key, unix_ms).is_err();
            match is_refused_at(0) || self.is_confirmed_by_peer_clocks(is_refused_at) {
                true => error,
                false => RequestError::new(ErrorCode::Unavailable, error.message),
            }
        })
    }

    /// Makes every check on `request` except that of its signature, which the caller must then run.
    ///
    /// `namespace` comes from this node's own record of the key; `None` stands for all namespaces.
    pub(crate) fn authorize_request(
        &mut self,
        request: &Request,
        namespace: Option<Namespace>,
    ) -> Result<SignatureCheck, RequestError> {
        let mut check = self.admit_request(request)?;
        let operation = &request.item.operation;
        let permission = match operation {
            Operation::CreateKey { .. }
            | Operation::CreateNamedKey { .. }
            | Operation::ImportKey(_) => Permission::Create,
            Operation::Transfer { step, .. } => step.get_permission(),
            Operation::GetKey(_) | Operation::GetNamedKey { .. } | Operation::ListKeys { .. } => {
                Permission::Read
            }
            Operation::RefreshKey(_) => Permission::Refresh,
            Operation::Sign(_) => Permission::Sign,
            Operation::InspectKeys { .. } => Permission::Inspect,
        };
        // T5
        let client = self.cluster.get_clients().get(&request.authorization.client);
        if !client.is_some_and(|client| client.has_permission(permission, namespace)) {
            // The caller is not yet authenticated, so the message does not disclose the key's namespace.
            let scope = operation.get_key_id().map_or_else(
                || {
                    namespace.map_or("all namespaces".into(), |namespace| {
                        format!("namespace {namespace}")
                    })
                },
                |key_id| format!("the namespace of key_id {key_id}"),
            );
            return Err(RequestError::new(
                ErrorCode::PermissionDenied,
                format!("the client lacks the permission {permission:?} in {scope}"),
            ));
        }
        self.check_key_status(operation)?;
        // V7: the key's own seed is the origin of each move, which would count as this refresh.
        if matches!(operation, Operation::RefreshKey(key_id) if key_id.get_seed() == request.derive_seed())
        {
            let message = "this request_id has created the key; a refresh needs a new one";
            return Err(RequestError::new(ErrorCode::InvalidRequest, message));
        }
        if let (Operation::Sign(arguments), Some(namespace)) = (operation, namespace) {
            check_key_policies(&self.cluster, request, arguments.key_id, namespace)?;
            for Cosignature { cosigner, .. } in &request.cosignatures {
                let mut policies = self.cluster.list_key_policies(arguments.key_id, namespace);
                if policies.any(|policy| policy.cosigners.get_keys().contains(cosigner)) {
                    check.cosigners.push(*cosigner);
                }
            }
        }
        if !self.is_audit_available && !matches!(permission, Permission::Read | Permission::Inspect)
        {
            return Err(RequestError::new(
                ErrorCode::Unavailable,
                format!("node_id {} cannot write its audit log", self.id),
            ));
        }
        self.check_audit_quota(request.authorization.client, permission)?;
        Ok(check)
    }

    /// S6
    pub(crate) fn check_audit_quota(
        &self,
        client: PublicKey,
        permission: Permission,
    ) -> Result<(), RequestError> {
        let account = match permission {
            Permission::Read | Permission::Inspect => return Ok(()),
            Permission::Create | Permission::Refresh => AuditAccount::Dealings,
            _ => AuditAccount::Client(client),
        };
        if self.exhausted_audit_accounts.contains(&account) {
            let message = format!(
                "the recent audit events of {account} take more space than node_id {} has left; archive its log or enlarge the volume",
                self.id
            );
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    /// T9: repeats the checks of a signing request that a change, the clock or the audit quota can
    /// fail after its admission.
    pub(crate) fn authorize_release(
        &self,
        request: &Request,
        record: &KeyRecord,
    ) -> Result<(), RequestError> {
        self.check_signing_permission(request, record.key_id, record.descriptor.namespace)?;
        self.check_audit_quota(request.authorization.client, Permission::Sign)
    }

    /// T9: repeats the checks of a signing request that a change or the clock can fail.
    pub(crate) fn check_signing_permission(
        &self,
        request: &Request,
        key_id: KeyId,
        namespace: Namespace,
    ) -> Result<(), RequestError> {
        self.check_key_status(&request.item.operation)?;
        let client = self.find_client(&request.authorization.client)?;
        if !client.has_permission(Permission::Sign, Some(namespace)) {
            let message = format!("the client has lost the permission Sign for key_id {key_id}");
            return Err(RequestError::new(ErrorCode::PermissionDenied, message));
        }
        check_key_policies(&self.cluster, request, key_id, namespace)
    }

    /// T9, X1: repeats the checks of an export that a change or the clock can fail.
    pub(crate) fn check_export_permission(
        &self,
        client: &PublicKey,
        key_id: KeyId,
        namespace: Namespace,
        set_id: RecoverySetId,
    ) -> Result<(), RequestError> {
        self.check_key_status(&Operation::GetKey(key_id))?;
        let message =
            if !self.find_client(client)?.has_permission(Permission::Export, Some(namespace)) {
                format!("the client has lost the permission Export for key_id {key_id}")
            } else if self.cluster.get_recovery_set().is_none_or(|set| set.compute_id() != set_id) {
                format!("recovery set {set_id} is no longer the active one of node_id {}", self.id)
            } else {
                return check_export_freezes(&self.cluster, key_id, namespace);
            };
        Err(RequestError::new(ErrorCode::PermissionDenied, message))
    }

    /// A disabled key cannot sign, and a destroyed key allows no operation.
    pub(crate) fn check_key_status(&self, operation: &Operation) -> Result<(), RequestError> {
        let Some(key_id) = operation.get_key_id() else { return Ok(()) };
        let status = self.cluster.get_key_status(key_id);
        if self.is_key_destroyed(key_id)
            || self.is_key_erased(key_id)
            || (status != KeyStatus::Enabled && matches!(operation, Operation::Sign(_)))
        {
            return Err(RequestError::new(
                ErrorCode::KeyDisabled,
                format!("key_id {key_id} has the status {status:?}"),
            ));
        }
        Ok(())
    }

    /// Writes a final refusal of `request` to the audit log.
    pub(crate) fn record_refusal(&mut self, request: &Request, error: &RequestError) {
        if !error.code.is_retryable() {
            let (client, request_id) = (request.authorization.client, request.item.request_id);
            self.record_event(AuditEvent::Refused {
                client,
                request_id,
                key_id: request.item.operation.get_key_id().copied(),
                code: error.code,
            });
        }
    }

    /// Validates `certified`, and returns its signature checks for a job.
    pub(crate) fn prepare_certificate_check(
        &mut self,
        certified: &CertifiedRecord,
    ) -> Result<CertificateCheck, RecordError> {
        let check =
            certified.prepare_check(&self.cluster, |key| self.verifiers.prepare_key(key))?;
        Ok(check.skip_signatures(|key, message, signature| {
            key == self.identity.get_public_key()
                && self.verifiers.signatures.has_signature(SignedMessage(key, message, signature))
        }))
    }
}

/// Checks the sizes of the arguments of `request`.
pub(crate) fn check_limits(request: &Request) -> Result<(), RequestError> {
    let check_range = |name: &str, value: usize, min: usize, max: usize| {
        if (min..=max).contains(&value) {
            return Ok(());
        }
        Err(RequestError::new(
            ErrorCode::InvalidRequest,
            format!("{name} {value} is outside {min} to {max}"),
        ))
    };
    check_range("batch proof length", request.proof.len(), 0, MAX_BATCH_SIZE.ilog2() as usize)?;
    check_range("co-signature count", request.cosignatures.len(), 0, MAX_COSIGNATURE_COUNT)?;
    match &request.item.operation {
        Operation::Sign(arguments) => {
            check_range(
                "message length",
                arguments.payload.as_bytes().len(),
                0,
                MAX_MESSAGE_BYTES,
            )?;
            check_range(
                "derivation_path length",
                arguments.derivation_path.len(),
                0,
                MAX_DERIVATION_DEPTH,
            )
        }
        Operation::ListKeys { limit, .. } | Operation::InspectKeys { limit, .. } => {
            check_range("limit", *limit as usize, 1, MAX_PAGE_SIZE as usize)
        }
        Operation::ImportKey(arguments) => {
            check_range("key proof length", arguments.proof.len(), 0, MAX_IMPORT_PROOF_LENGTH)?;
            check_range("dealing count", arguments.dealings.len(), 1, MAX_DEALER_COUNT)
        }
        Operation::CreateKey { .. }
        | Operation::GetKey(_)
        | Operation::RefreshKey(_)
        | Operation::CreateNamedKey { .. }
        | Operation::GetNamedKey { .. }
        | Operation::Transfer { .. } => Ok(()),
    }
}
