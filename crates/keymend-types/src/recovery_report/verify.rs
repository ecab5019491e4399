//! Verifies a report against a cluster state, without a network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::Curve;
use keymend_crypto::identity::{PreparedPublicKey, PublicKey};
use keymend_crypto::possession::verify_possession;

use super::{PartBody, RecoveryClaims, ReportSubject, SignedPart, hash_body};
use crate::api::KeyState;
use crate::cluster::{Change, ClusterState, Incarnation, Record};
use crate::key::{CertifiedRecord, RecordError, Stage};
use crate::{ClusterId, IncarnationDigest, KeyId};

/// Why a report is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ReportError {
    #[error("the body is malformed: {0:?}")]
    Malformed(String),
    #[error("the report belongs to cluster_id {0}")]
    WrongCluster(ClusterId),
    #[error("the cluster state does not approve the incarnation {0}; it may be outdated")]
    UnknownIncarnation(IncarnationDigest),
    #[error("the signature of the incarnation is invalid")]
    InvalidSignature,
    #[error("a part is missing, repeated or from another report")]
    BrokenSequence,
    #[error("a key ID is repeated or outside the range of its part")]
    InvalidKeyList,
    #[error("the record of key_id {0} is invalid: {1}")]
    InvalidRecord(KeyId, RecordError),
    #[error("the version of key_id {0} is not settled, or the node is not among its holders")]
    NotHeld(KeyId),
    #[error("the proof of the shares on {0:?} is invalid")]
    InvalidProof(Curve),
}

/// The content of a valid report.
#[derive(Clone, Debug)]
pub struct ReportSummary {
    /// Identifies the report.
    pub subject: ReportSubject,
    /// The approved incarnation that signed it.
    pub incarnation: Incarnation,
    /// The operators whose approvals of that incarnation verify.
    pub approvers: BTreeSet<PublicKey>,
    /// The distinct keys for which the node has proved its share.
    pub proved_key_count: usize,
    /// The claims of the last part, except that `is_complete` must hold in every part.
    pub claims: RecoveryClaims,
    /// The keys that the node admits to lack.
    pub missing_keys: Vec<(KeyId, KeyState)>,
}

/// Verifies the parts of one report, in order.
pub struct ReportVerifier<'a> {
    cluster: &'a ClusterState,
    prepared_keys: BTreeMap<PublicKey, Option<Arc<PreparedPublicKey>>>,
    /// `None` after the last part.
    next_start: Option<KeyId>,
    summary: Option<ReportSummary>,
}

impl<'a> ReportVerifier<'a> {
    /// Returns a verifier that trusts only `cluster`.
    pub fn new(cluster: &'a ClusterState) -> Self {
        Self {
            cluster,
            prepared_keys: BTreeMap::new(),
            next_start: Some(KeyId::MIN),
            summary: None,
        }
    }

    /// Verifies the next part.
    pub fn verify_part(&mut self, part: &SignedPart) -> Result<(), ReportError> {
        let body: PartBody = serde_json::from_str(&part.body)
            .map_err(|error| ReportError::Malformed(error.to_string()))?;
        let (subject, digest) = (body.subject, hash_body(&part.body));
        if subject.cluster_id != self.cluster.get_cluster_id() {
            return Err(ReportError::WrongCluster(subject.cluster_id));
        }
        let incarnation = (self.cluster.get_incarnations().get(&subject.incarnation))
            .ok_or(ReportError::UnknownIncarnation(subject.incarnation))?;
        (incarnation.public_key)
            .verify_signature(&part.get_signed_message(&digest), &part.signature)
            .map_err(|_| ReportError::InvalidSignature)?;
        if Some(body.start) != self.next_start
            || self.summary.as_ref().is_some_and(|summary| summary.subject != subject)
        {
            return Err(ReportError::BrokenSequence);
        }
        check_key_list(&body)?;
        body.held_keys.iter().try_for_each(|certified| self.verify_held_record(certified))?;
        verify_shares(part, &digest, &body.held_keys, incarnation)?;

        self.next_start = body.end;
        let summary = self.summary.get_or_insert_with(|| ReportSummary {
            subject,
            incarnation: *incarnation,
            approvers: find_approvers(self.cluster, incarnation),
            proved_key_count: 0,
            claims: body.claims.clone(),
            missing_keys: Vec::new(),
        });
        summary.proved_key_count += body.held_keys.len();
        summary.missing_keys.extend(body.missing_keys);
        // A part from before the end of the recovery can omit keys that were undiscovered then.
        let is_complete = summary.claims.is_complete && body.claims.is_complete;
        summary.claims = RecoveryClaims { is_complete, ..body.claims };
        Ok(())
    }

    /// Returns the summary, provided that the parts cover every key ID.
    pub fn finish_report(self) -> Result<ReportSummary, ReportError> {
        self.summary.filter(|_| self.next_start.is_none()).ok_or(ReportError::BrokenSequence)
    }

    /// Checks the key ID, the placement (L3) and the certificate.
    fn verify_held_record(&mut self, certified: &CertifiedRecord) -> Result<(), ReportError> {
        let prepare_key = |key: &PublicKey| {
            let entry = self.prepared_keys.entry(*key);
            entry.or_insert_with(|| PreparedPublicKey::new(key).ok().map(Arc::new)).clone()
        };
        (certified.prepare_check(self.cluster, prepare_key))
            .and_then(|check| check.verify_signatures())
            .map_err(|error| ReportError::InvalidRecord(certified.record.key_id, error))
    }
}

/// With ranges that ascend, this makes the key IDs of the whole report distinct.
fn check_key_list(body: &PartBody) -> Result<(), ReportError> {
    let is_in_range = |key_id| body.start <= key_id && body.end.is_none_or(|end| key_id < end);
    let held = body.held_keys.iter().map(|certified| certified.record.key_id);
    let mut key_ids = held.chain(body.missing_keys.iter().map(|(key_id, _)| *key_id));
    let mut listed = BTreeSet::new();
    let is_valid = is_in_range(body.start)
        && key_ids.all(|key_id| is_in_range(key_id) && listed.insert(key_id));
    is_valid.then_some(()).ok_or(ReportError::InvalidKeyList)
}

/// Takes each curve, index and commitment from the verified records `held_keys`.
fn verify_shares(
    part: &SignedPart,
    digest: &[u8; 32],
    held_keys: &[CertifiedRecord],
    incarnation: &Incarnation,
) -> Result<(), ReportError> {
    for (curve, proof) in
        [(Curve::Ed25519, &part.ed25519_proof), (Curve::Secp256k1, &part.secp256k1_proof)]
    {
        let mut statements = Vec::new();
        for CertifiedRecord { record, certificate } in held_keys {
            let index = (record.find_index(incarnation.node_id))
                .filter(|_| certificate.get_stage() == Stage::Settled)
                .ok_or(ReportError::NotHeld(record.key_id))?;
            if record.descriptor.scheme.get_curve() == curve {
                statements.push((&record.commitments, index));
            }
        }
        if !verify_possession(curve, digest, &statements, proof) {
            return Err(ReportError::InvalidProof(curve));
        }
    }
    Ok(())
}

/// Anyone can append an approval to a change, so only the operators of its link count. A change of
/// an earlier release names no link, and then those of every link do.
fn find_approvers(cluster: &ClusterState, incarnation: &Incarnation) -> BTreeSet<PublicKey> {
    let mut approvers = BTreeSet::new();
    for signed in cluster.get_changes().values() {
        let Ok(Change::Records { records, .. }) = signed.parse_body() else { continue };
        if !records.contains(&Record::Incarnation(*incarnation)) {
            continue;
        }
        let named_link =
            signed.parse_header().ok().flatten().and_then(|header| header.operator_link);
        let links = cluster.get_operator_chain().iter();
        for link in links.filter(|link| named_link.is_none_or(|named| named == **link)) {
            if let Ok(Change::Genesis { operators, .. } | Change::Rotation { operators, .. }) =
                cluster.get_changes()[link].parse_body()
            {
                approvers.extend(operators.list_approvers(signed));
            }
        }
    }
    approvers
}
