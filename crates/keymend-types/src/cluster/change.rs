//! The unit that operators sign and nodes exchange.

use std::collections::BTreeSet;
use std::sync::Arc;

use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use super::{ChangeText, KeyStatus, MAX_FREEZES_PER_OPERATOR, Record};
use crate::encoding::{hex_array, parse_hex_array};
use crate::{ChangeDigest, ClusterId, NodeId};

/// The most operators, and the most approvals of one change.
const MAX_OPERATOR_COUNT: usize = 64;

/// A change of the cluster state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The first change. Its digest is the cluster ID, which authenticates it without approvals.
    Genesis {
        /// A random value that separates clusters with the same operators.
        #[serde(with = "hex_array")]
        nonce: [u8; 16],
        /// The first operators.
        operators: OperatorSet,
    },
    /// Replaces the operators. The previous quorum and the new one sign it (T6).
    Rotation {
        /// The cluster.
        cluster_id: ClusterId,
        /// The genesis or rotation that named the previous operators.
        previous: ChangeDigest,
        /// The new operators.
        operators: OperatorSet,
        /// Every change of records that stays valid. Retired operators authorize nothing else.
        carried: BTreeSet<ChangeDigest>,
        /// False only in a rotation of release 0.1.0, which the previous quorum signed alone.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        requires_new_quorum: bool,
    },
    /// Adds records.
    Records {
        /// The cluster.
        cluster_id: ClusterId,
        /// The records, which take effect together.
        records: Vec<Record>,
    },
}

impl Change {
    /// Returns the records. A genesis and a rotation have none.
    pub fn get_records(&self) -> &[Record] {
        match self {
            Self::Records { records, .. } => records,
            _ => &[],
        }
    }

    /// Returns whether this only revokes clients, disables keys and freezes. Nothing holds those back.
    pub fn is_restriction(&self) -> bool {
        matches!(self, Self::Records { records, .. } if records.iter().all(Record::is_restriction))
    }
}

impl Record {
    pub(super) fn is_restriction(&self) -> bool {
        match self {
            Self::Client(client) => client.grants.is_empty(),
            Self::KeyStatus(key) => key.status == KeyStatus::Disabled,
            Self::Freeze(_) => true,
            _ => false,
        }
    }
}

/// M of N operator keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "OperatorSetText", into = "OperatorSetText")]
pub struct OperatorSet {
    threshold: usize,
    keys: BTreeSet<PublicKey>,
}

impl OperatorSet {
    /// Requires `threshold` of the distinct `keys`.
    pub fn new(
        threshold: usize,
        keys: impl IntoIterator<Item = PublicKey>,
    ) -> Result<Self, ChangeError> {
        let keys: BTreeSet<_> = keys.into_iter().collect();
        if keys.len() > MAX_OPERATOR_COUNT {
            return Err(ChangeError::Malformed(format!(
                "there are {} operator keys; the limit is {MAX_OPERATOR_COUNT}",
                keys.len()
            )));
        }
        if !(1..=keys.len()).contains(&threshold) {
            return Err(ChangeError::Malformed(format!(
                "threshold {threshold} is outside 1 to {}, the count of distinct operator keys",
                keys.len()
            )));
        }
        Ok(Self { threshold, keys })
    }

    /// Returns the number of approvals that a change needs.
    pub fn get_threshold(&self) -> usize {
        self.threshold
    }

    /// Returns the operator keys.
    pub fn get_keys(&self) -> &BTreeSet<PublicKey> {
        &self.keys
    }

    /// Checks that at least the threshold of distinct operators approved `change` (T1).
    pub fn verify_approvals(&self, change: &SignedChange) -> Result<(), ChangeError> {
        let approval_count = self.list_approvers(change).take(self.threshold).count();
        if approval_count < self.threshold {
            return Err(ChangeError::TooFewApprovals { approval_count, threshold: self.threshold });
        }
        Ok(())
    }

    /// T10: checks that an operator of this set submitted `change`, and returns the time it signed.
    pub(super) fn verify_submission(&self, change: &SignedChange) -> Result<u64, ChangeError> {
        let submission = change.get_verified_submission();
        let submission = submission.filter(|submission| self.keys.contains(&submission.operator));
        Ok(submission.ok_or(ChangeError::NotSubmitted)?.submitted_at_ms)
    }

    /// Returns the operators of this set whose approvals of `change` verify.
    pub fn list_approvers(&self, change: &SignedChange) -> impl Iterator<Item = PublicKey> {
        let message = change.get_signed_message();
        self.keys.iter().copied().filter(move |key| {
            let approval = change.approvals.iter().find(|approval| approval.operator == *key);
            approval.is_some_and(|approval| {
                change.body.is_signature_valid(*key, &message, approval.signature)
            })
        })
    }
}

#[derive(Serialize, Deserialize)]
struct OperatorSetText {
    threshold: usize,
    keys: Vec<String>,
}

impl From<OperatorSet> for OperatorSetText {
    fn from(set: OperatorSet) -> Self {
        Self {
            threshold: set.threshold,
            keys: set.keys.iter().map(|key| const_hex::encode(key.0)).collect(),
        }
    }
}

impl TryFrom<OperatorSetText> for OperatorSet {
    type Error = ChangeError;

    fn try_from(text: OperatorSetText) -> Result<Self, ChangeError> {
        let keys: Result<Vec<_>, _> =
            text.keys.iter().map(|key| parse_hex_array(key).map(PublicKey)).collect();
        Self::new(text.threshold, keys.map_err(|error| ChangeError::Malformed(error.to_string()))?)
    }
}

/// A change as exact JSON text, with the signatures collected so far.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, ToSchema)]
pub struct SignedChange {
    /// The JSON encoding of a header and a change. Signatures cover these bytes, so JSON needs no
    /// canonical form.
    #[schema(value_type = String)]
    pub body: ChangeText,
    /// The operators' signatures.
    pub approvals: Vec<Approval>,
    /// Absent in a proposal, in a genesis, and in a change without a header.
    #[serde(default)]
    pub submission: Option<SubmissionSignature>,
}

/// JSON omits an absent `submission`, so that earlier releases can still read their own changes.
impl Serialize for SignedChange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_submission = self.submission.is_some() || !serializer.is_human_readable();
        let mut fields =
            serializer.serialize_struct("SignedChange", 2 + usize::from(has_submission))?;
        fields.serialize_field("body", &self.body)?;
        fields.serialize_field("approvals", &self.approvals)?;
        if has_submission {
            fields.serialize_field("submission", &self.submission)?;
        }
        fields.end()
    }
}

/// The signature with which one operator puts an approved change into effect (T10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmissionSignature {
    /// The operator's key.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub operator: PublicKey,
    /// The operator's clock, in milliseconds since the Unix epoch.
    pub submitted_at_ms: u64,
    /// Covers the label `keymend/1/submission`, a zero byte, the SHA-256 hash of the labelled body,
    /// and `submitted_at_ms` as 8 big-endian bytes.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub signature: Signature,
}

/// One operator's signature of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    /// The operator's key.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub operator: PublicKey,
    /// Covers the label `keymend/1/approval`, a zero byte and the SHA-256 hash of the labelled body.
    #[serde(with = "hex_array")]
    #[schema(value_type = String, format = "hex")]
    pub signature: Signature,
}

impl SignedChange {
    /// Wraps `body`, without signatures.
    pub fn from_body(body: Arc<str>) -> Self {
        Self { body: body.into(), approvals: Vec::new(), submission: None }
    }

    /// Adds the approval of `operator`, or replaces its earlier one.
    pub fn add_approval(&mut self, operator: &SigningKey) {
        self.insert_approval(Approval {
            operator: operator.get_public_key(),
            signature: operator.sign_message(&self.get_signed_message()),
        });
    }

    /// Adds `approval`, or replaces its operator's earlier one. This verifies nothing.
    pub fn insert_approval(&mut self, approval: Approval) {
        self.approvals.retain(|other| other.operator != approval.operator);
        self.approvals.push(approval);
    }

    /// T10: adds the signature with which `operator` submits this change.
    pub fn add_submission(&mut self, operator: &SigningKey, submitted_at_ms: u64) {
        self.submission = Some(SubmissionSignature {
            operator: operator.get_public_key(),
            submitted_at_ms,
            signature: operator.sign_message(&self.get_submission_message(submitted_at_ms)),
        });
    }

    /// S6: anyone who relays a change can append approvals, and nodes store and spread them.
    pub(super) fn check_approval_count(&self) -> Result<(), ChangeError> {
        if self.approvals.len() > MAX_OPERATOR_COUNT {
            return Err(ChangeError::Malformed(format!(
                "it has {} approvals; the limit is {MAX_OPERATOR_COUNT}",
                self.approvals.len()
            )));
        }
        Ok(())
    }

    /// Returns the submission signature, if it verifies under the key that it names.
    pub fn get_verified_submission(&self) -> Option<SubmissionSignature> {
        self.submission.filter(|submission| {
            let message = self.get_submission_message(submission.submitted_at_ms);
            self.body.is_signature_valid(submission.operator, &message, submission.signature)
        })
    }

    /// Returns the keys whose approvals verify.
    pub fn list_approvers(&self) -> impl Iterator<Item = PublicKey> {
        let message = self.get_signed_message();
        let is_valid = move |approval: &&Approval| {
            self.body.is_signature_valid(approval.operator, &message, approval.signature)
        };
        self.approvals.iter().filter(is_valid).map(|approval| approval.operator)
    }

    /// Returns whether the body has a layout.
    pub fn has_layout(&self) -> bool {
        let is_layout = |record: &Record| matches!(record, Record::Layout(_));
        self.parse_body().is_ok_and(|change| change.get_records().iter().any(is_layout))
    }

    /// Returns the digest of the body.
    pub fn compute_digest(&self) -> ChangeDigest {
        ChangeDigest(self.hash_body())
    }

    /// Returns the hash of the body, which begins with the digest. A proposer can find two bodies
    /// with one digest in 2^64 steps, so only this confirms what an approver has read.
    pub fn compute_full_digest(&self) -> [u8; 32] {
        self.hash_body()
    }

    pub(super) fn hash_body<const N: usize>(&self) -> [u8; N] {
        *self.body.get_hash().first_chunk().expect("N is at most 32")
    }

    /// Returns the bytes that an approval covers.
    pub fn get_signed_message(&self) -> Vec<u8> {
        [b"keymend/1/approval\0".as_slice(), &self.hash_body::<32>()].concat()
    }

    /// Returns the bytes that a submission signature covers.
    pub fn get_submission_message(&self, submitted_at_ms: u64) -> Vec<u8> {
        let label = b"keymend/1/submission\0".as_slice();
        [label, &self.hash_body::<32>(), &submitted_at_ms.to_be_bytes()].concat()
    }
}

/// Why a change was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ChangeError {
    #[error("malformed change: {0}")]
    Malformed(String),
    #[error("the change belongs to cluster_id {actual}, not {expected}")]
    WrongCluster { expected: ClusterId, actual: ClusterId },
    #[error(
        "the change has {approval_count} valid approvals by current operators and needs {threshold}"
    )]
    TooFewApprovals { approval_count: usize, threshold: usize },
    #[error(
        "the rotation has {approval_count} valid approvals by its new operators and needs {threshold}"
    )]
    TooFewNewApprovals { approval_count: usize, threshold: usize },
    #[error(
        "the rotation has the form of release 0.1.0, and its new quorum has approved neither it nor another change"
    )]
    UnprovenRotation,
    #[error("no current operator has submitted the change; use `keymend proposal submit`")]
    NotSubmitted,
    #[error("submitted_at_ms {submitted_at_ms} is not before expires_at_ms {expires_at_ms}")]
    Expired { submitted_at_ms: u64, expires_at_ms: u64 },
    #[error(
        "expires_at_ms {expires_at_ms} has passed, so this node takes the change only from its peers or from the cluster file with which it starts"
    )]
    LateDelivery { expires_at_ms: u64 },
    #[error(
        "the change was not proposed under the current operators, whom change {current} named; propose it again"
    )]
    OutdatedProposal { current: ChangeDigest },
    #[error("node_id {node_id} already has an incarnation {number} with another public key")]
    TiedIncarnation { node_id: NodeId, number: u64 },
    #[error(
        "the operator already has {MAX_FREEZES_PER_OPERATOR} freezes in force; another operator can freeze, or the quorum can lift some"
    )]
    TooManyFreezes,
    #[error(
        "no entry of the log commits the change, and the node's cluster_file lacks it; submit it with `keymend proposal submit` or `keymend cluster sync`"
    )]
    Uncommitted,
    #[error(
        "the node has links to fewer than 2 cell peers with its operators, so it takes an uncommitted replacement only from its cluster_file"
    )]
    TooFewPeers,
    #[error("the log entry is invalid: {0}")]
    InvalidEntry(&'static str),
    #[error(
        "the rotation neither carries nor adopts change {0}; propose it again, or add adoptions"
    )]
    Omission(ChangeDigest),
    #[error("a layout cannot be lifted, because keys can name it; adopt it")]
    LiftedLayout,
    #[error("the cluster's genesis change is missing")]
    MissingGenesis,
    #[error(
        "the rotation follows change {previous}, but the current operators were named by change {current}"
    )]
    Fork { previous: ChangeDigest, current: ChangeDigest },
}
