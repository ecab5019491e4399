//! The requests with which people review transactions that wait for them.

use std::fmt;
use std::str::FromStr;

use keymend_crypto::identity::PublicKey;
use keymend_types::encoding::{hash_value, hex_array, parse_hex_array};
use keymend_types::{KeyId, ParseError};
use serde::{Deserialize, Serialize};

/// The route of an [`ApprovalRequest`]. Its answer is a list of [`Approval`].
pub const APPROVALS_ROUTE: &str = "/v1/approvals";

/// The hash of a [`Summary`]. Whoever approves an ID has approved that text and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalId(#[serde(with = "hex_array")] pub [u8; 32]);

impl FromStr for ApprovalId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        parse_hex_array(text).map(Self)
    }
}

impl fmt::Display for ApprovalId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&const_hex::encode(self.0))
    }
}

/// What the co-signer decoded from a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The hash of the transaction's signing requests.
    #[serde(with = "hex_array")]
    pub digest: [u8; 32],
    /// The requesting client.
    #[serde(with = "hex_array")]
    pub client: PublicKey,
    /// The keys that sign.
    pub key_ids: Vec<KeyId>,
    /// Absent for a personal message.
    pub chain: Option<String>,
    /// Each effect, except Bitcoin change.
    pub lines: Vec<SummaryLine>,
    /// The highest possible fee, in whole coins.
    pub fee: Option<String>,
    /// The sender and the nonce, or a message. The client chooses this text.
    pub description: String,
}

/// One effect of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryLine {
    /// The name of the rule that allows it.
    pub rule: String,
    /// The rule's action.
    pub action: String,
    /// In whole coins or tokens.
    pub amount: Option<String>,
    /// The rule's asset.
    pub asset: Option<String>,
    /// The recipient, the spender, or the contract that verifies typed data.
    pub recipient: Option<String>,
}

impl Summary {
    /// Returns the ID under which people approve this summary.
    pub fn compute_approval_id(&self) -> ApprovalId {
        ApprovalId(hash_value("keymend/1/approval", self))
    }

    /// Returns whether votes for this summary hold for `other`, a request of the same transaction.
    ///
    /// People have seen each effect, and either the keys that sign or the rules that cover them.
    pub(crate) fn covers_summary(&self, other: &Self) -> bool {
        let has_same_rules = self.lines == other.lines && !self.lines.is_empty();
        (self.fee == other.fee && self.list_effects() == other.list_effects())
            && (self.key_ids == other.key_ids || has_same_rules)
    }

    /// Returns the identity of an approval of format 1, which stored only the summary.
    ///
    /// It is equal for all requests of one transaction, but also for Solana messages with equal effects.
    pub(crate) fn compute_legacy_identity(&self) -> [u8; 32] {
        let label = "keymend/1/legacy-identity";
        match self.chain.as_deref() {
            // The description has the transaction's ID.
            Some("bitcoin") => hash_value(label, &self.description),
            Some("solana") => hash_value(label, &(&self.description, self.list_effects())),
            _ => self.digest,
        }
    }

    fn list_effects(&self) -> Vec<SummaryLine> {
        self.lines.iter().map(|line| SummaryLine { rule: String::new(), ..line.clone() }).collect()
    }
}

/// A transaction in the queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// A reader must check it against `summary`.
    pub approval_id: ApprovalId,
    /// Its state.
    pub status: ApprovalStatus,
    /// The approvals that the transaction needed when it was last requested.
    pub threshold: usize,
    /// The names of those who have approved. A signed transaction has the key of a removed approver.
    pub approved_by: Vec<String>,
    /// The name of the approver who has rejected it.
    pub rejected_by: Option<String>,
    /// Whether a co-signature has been released, which a rejection cannot recall.
    #[serde(default)]
    pub was_signed: bool,
    /// When it leaves the queue. A rejection never ends.
    pub expires_at_ms: u64,
    /// The decoded transaction.
    pub summary: Summary,
}

/// The state of an [`Approval`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalStatus {
    /// It lacks approvals.
    Pending,
    /// The client's next request of the transaction succeeds, if the daily limits allow it.
    Approved,
    /// One approver has rejected it.
    Rejected,
    /// The co-signature has been released.
    Signed,
}

/// An approver's request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// At most 5 minutes ahead, which bounds a replay.
    pub expires_at_ms: u64,
    /// What to do.
    pub operation: ApprovalOperation,
}

/// What an approver can request. Each operation returns the approvals that it concerns.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalOperation {
    /// Lists those that are pending or approved, oldest first.
    List,
    /// Reads one.
    Show(ApprovalId),
    /// Adds the approver's vote.
    Approve(ApprovalId),
    /// Denies every later request of the transaction.
    Reject(ApprovalId),
}
