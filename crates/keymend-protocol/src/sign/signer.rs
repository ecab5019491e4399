//! The checks that a signer makes before it contributes to a signature, in any scheme (T4, T5).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::derivation::{SigningTarget, derive_target};

use super::interface::SignerSet;
use super::scheme::Method;
use super::{AttemptId, Proposal, Refusal, SignMessage};
use crate::api::{
    ErrorCode, NodeFault, Operation, Payload, Request, RequestError, RequestEvidence, SignArguments,
};
use crate::audit_budget::Cause;
use crate::authorize::SignatureCheck;
use crate::cluster::Permission;
use crate::event::Event;
use crate::key::{HeldVersion, KeyDescriptor, KeyRecord};
use crate::release_guard::ReleasePurpose;
use crate::releases::OutputId;
use crate::{AuditEvent, Context, KeyId, NodeId};

/// S6: a peer causes one failed verification of an audit copy in this time.
const INVALID_COPY_PENALTY: Duration = Duration::from_millis(50);

/// Returns the arguments of a signing request.
pub(super) fn get_arguments(request: &Request) -> Result<&SignArguments, RequestError> {
    match &request.item.operation {
        Operation::Sign(arguments) => Ok(arguments),
        _ => Err(RequestError::new(
            ErrorCode::InvalidRequest,
            format!("the operation of request_id {} is not sign", request.item.request_id),
        )),
    }
}

pub(super) fn get_payload_length(request: &Request) -> usize {
    get_arguments(request).map_or(0, |arguments| arguments.payload.as_bytes().len())
}

/// Returns the estimated CPU time of a FROST signer's job, or of an aggregation in any scheme.
pub(super) fn estimate_job_cost(request: &Request) -> Duration {
    // The items of a batch share one verification of its co-signatures.
    let cosignature_cost =
        (20 * request.cosignatures.len() as u64).unbounded_shr(request.proof.len() as u32);
    Duration::from_micros(60 + cosignature_cost)
        + Duration::from_nanos(4 * get_payload_length(request) as u64)
}

/// Verifies the client's signature, and derives the key to sign with from the signed arguments.
pub(super) fn verify_request(
    check: &SignatureCheck,
    request: &Request,
    descriptor: &KeyDescriptor,
) -> Result<SigningTarget, RequestError> {
    // T4: the coordinator could have changed the payload, the key, the path or the tweak.
    check.verify_request(request)?;
    let SignArguments { key_id, payload, derivation_path, tweak } = get_arguments(request)?;
    let KeyDescriptor { scheme, public_key, chain_code, .. } = descriptor;
    let reject = |problem: &dyn std::fmt::Display| {
        RequestError::new(ErrorCode::InvalidRequest, format!("key_id {key_id}: {problem}"))
    };
    match (scheme, payload) {
        (Scheme::Ed25519, Payload::Digest(_)) => {
            Err(reject(&"scheme ed25519 signs the field message; the request has digest"))
        }
        (Scheme::EcdsaSecp256k1, Payload::Message(_)) => Err(reject(
            &"scheme ecdsa-secp256k1 signs the 32-byte field digest; the request has message",
        )),
        _ => derive_target(*scheme, public_key, chain_code, derivation_path, tweak)
            .map_err(|error| reject(&error)),
    }
}

/// Describes this node's part of a signature for the audit log. This hashes the payload.
pub(super) fn build_signed_event(
    request: &Request,
    record: &KeyRecord,
    signers: impl SignerSet,
) -> AuditEvent {
    AuditEvent::Signed {
        client: request.authorization.client,
        request_id: request.item.request_id,
        key_id: record.key_id,
        version: record.number,
        item_hash: request.item.compute_hash(),
        signers: signers.list_members(record),
        request: RequestEvidence::from_request(request).map(Box::new),
    }
}

impl Context {
    /// Makes every check on `proposal` except [`verify_request`], which the caller runs in a job.
    pub(super) fn admit_proposal(
        &mut self,
        coordinator: NodeId,
        proposal: &Proposal<impl SignerSet>,
        method: Method,
    ) -> Result<(HeldVersion, SignatureCheck), Refusal> {
        let key_id = get_arguments(&proposal.request).map_err(Refusal::Rejected)?.key_id;
        let entry = self.keys.get_entry(&key_id);
        // R7: only a durable, committed version signs.
        let Some(version) =
            entry.and_then(|entry| entry.find_committed(&proposal.version)).cloned()
        else {
            let committed = entry.into_iter().flat_map(|entry| entry.get_committed());
            let digests = committed.map(|version| version.id.digest).collect();
            self.emit_event(Event::KeyRequested { sender: coordinator, key_id });
            return Err(Refusal::VersionMissing(digests));
        };
        let KeyDescriptor { scheme, namespace, .. } = version.record.descriptor;
        let members = proposal.quorum.list_members(&version.record);
        if !method.supports_scheme(scheme)
            || !members.contains(&self.id)
            || !members.contains(&coordinator)
        {
            let message = format!(
                "node_id {coordinator} cannot propose {method:?} with signers {members:?} to node_id {} for key_id {key_id} of scheme {scheme}",
                self.id
            );
            return Err(Refusal::Rejected(RequestError::new(ErrorCode::InvalidRequest, message)));
        }
        let check = self
            .authorize_request(&proposal.request, Some(namespace))
            .map_err(Refusal::Rejected)?;
        Ok((version, check))
    }

    /// Tells `coordinator` that this node does not contribute to its attempt for `request`.
    pub(super) fn refuse_attempt(
        &mut self,
        coordinator: NodeId,
        attempt_id: AttemptId,
        request: &Request,
        reason: Refusal,
    ) {
        if let Refusal::Rejected(error) = &reason {
            self.record_refusal(request, error);
        }
        self.send_message(coordinator, SignMessage::Refusal { attempt_id, reason });
    }

    /// Starts the sync that the release with the `signed` event would otherwise wait for. The caller
    /// has verified `request`.
    pub(super) fn record_authorization(&mut self, request: &Request, signed: &AuditEvent) {
        let client = request.authorization.client;
        if self.is_audit_available && self.check_audit_quota(client, Permission::Sign).is_ok() {
            self.number_authorization(request, signed);
        }
    }

    /// Records the `signed` event of the signature that this node is about to return.
    pub(super) fn record_release(
        &mut self,
        request: &Arc<Request>,
        record: &KeyRecord,
        signed: AuditEvent,
    ) -> Result<(), RequestError> {
        self.record_part(None, request, record, signed)
    }

    /// Records the `signed` event of the part that this node is about to send for `attempt_id`, or to
    /// aggregate for `None`. If the event has the request, the output waits until that is durable.
    ///
    /// The audit log can fail, and the cluster state can change, while a job computes the part.
    pub(super) fn record_part(
        &mut self,
        attempt_id: Option<AttemptId>,
        request: &Arc<Request>,
        record: &KeyRecord,
        signed: AuditEvent,
    ) -> Result<(), RequestError> {
        self.authorize_release(request, record)?;
        if !self.is_audit_available {
            let message = format!("node_id {} cannot write its audit log", self.id);
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        let number = self.number_authorization(request, &signed);
        match attempt_id {
            Some(attempt_id) => {
                let (key_id, namespace) = (record.key_id, record.descriptor.namespace);
                let purpose =
                    ReleasePurpose::Signature { request: Arc::clone(request), key_id, namespace };
                let guard = self.create_release_guard(purpose);
                self.releases.guard_output(OutputId::Part(attempt_id), number.unwrap_or(0), guard);
            }
            None => self.releases.delay_signature(number.unwrap_or(0)),
        }
        if let Some(number) = number {
            self.releases.copies.add_event(number, request, record.holders);
        }
        let cause = match &signed {
            AuditEvent::Signed { item_hash, request: evidence, .. } => {
                Some(Cause::from_request(request, item_hash, evidence.is_some()))
            }
            _ => None,
        };
        self.record_caused_event(signed, cause);
        Ok(())
    }

    /// Logs the request of the `signed` event once per item, and returns the number of that event.
    fn number_authorization(&mut self, request: &Request, signed: &AuditEvent) -> Option<u64> {
        let AuditEvent::Signed { key_id, item_hash, request: Some(evidence), .. } = signed else {
            return None;
        };
        Some(self.log_authorization(request, *key_id, *item_hash, evidence))
    }

    fn log_authorization(
        &mut self,
        request: &Request,
        key_id: KeyId,
        item_hash: [u8; 32],
        evidence: &RequestEvidence,
    ) -> u64 {
        let cause = Cause::from_request(request, &item_hash, true);
        let (number, is_new) = self.releases.number_authorization(cause);
        if is_new {
            let (client, request_id) = (request.authorization.client, request.item.request_id);
            let request = Box::new(evidence.clone());
            let event = AuditEvent::Authorized { client, request_id, key_id, item_hash, request };
            self.record_caused_event(event, None);
        }
        number
    }

    /// Handles [`SignMessage::AuditCopy`].
    pub(super) fn accept_audit_copy(&mut self, sender: NodeId, number: u64, request: &Request) {
        let ignored_until = self.releases.copies.ignored_until.get(&sender);
        if ignored_until.is_some_and(|time| self.get_now() < *time) {
            return;
        }
        self.releases.copies.received_at = Some(self.get_now());
        let item_hash = request.item.compute_hash();
        let own_number = self
            .releases
            .find_authorization(&Cause::from_request(request, &item_hash, true))
            .or_else(|| self.log_audit_copy(sender, request, item_hash));
        let answer =
            SignMessage::AuditCopyAck { number, item_hash, is_stored: own_number.is_some() };
        self.releases.copies.defer_answer(own_number.unwrap_or(0), sender, answer);
        self.release_outputs();
    }

    /// Logs `request` if this node would sign it and its log works, and returns the event's number.
    fn log_audit_copy(
        &mut self,
        sender: NodeId,
        request: &Request,
        item_hash: [u8; 32],
    ) -> Option<u64> {
        if self.condition.faults.contains(&NodeFault::AuditStalled) {
            return None;
        }
        let key_id = get_arguments(request).ok()?.key_id;
        let namespace =
            self.keys.get_entry(&key_id)?.get_committed().next()?.record.descriptor.namespace;
        let check = self.authorize_request(request, Some(namespace)).ok()?;
        if check.verify_request(request).is_err() {
            let deadline = self.get_now() + INVALID_COPY_PENALTY;
            self.releases.copies.ignored_until.insert(sender, deadline);
            return None;
        }
        Some(self.log_authorization(
            request,
            key_id,
            item_hash,
            &RequestEvidence::from_request(request)?,
        ))
    }
}
