//! A change in plain words, with the approvals collected so far.

use std::fmt;

use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, ClusterState, OperatorSet, SignedChange};
use serde::Serialize;

use crate::description::{describe_change, describe_operator};
use crate::text::format_timestamp;
use crate::{Delivery, Result};

/// A change in plain words, with its approvals.
#[derive(Debug, Serialize)]
pub struct ChangeReport {
    /// Identifies the change.
    #[serde(skip)]
    pub digest: ChangeDigest,
    /// The digest, or the full digest of a proposal.
    #[serde(rename = "digest")]
    printed_digest: String,
    effects: Vec<String>,
    /// T10: absent in a freeze, and in a proposal of an earlier release.
    expires_at_ms: Option<u64>,
    #[serde(flatten)]
    approvals: Approvals,
    /// T6: the approvals of the operators that a rotation names.
    #[serde(skip_serializing_if = "Option::is_none")]
    new_operators: Option<Approvals>,
    /// Present once the change is submitted.
    pub delivery: Option<Delivery>,
}

/// The valid approvals by one set of operators.
#[derive(Debug, Serialize)]
struct Approvals {
    approved_by: Vec<String>,
    /// The same keys, with their names.
    #[serde(skip)]
    descriptions: Vec<String>,
    threshold: usize,
}

impl ChangeReport {
    /// Describes `signed` relative to `state`.
    pub fn new(signed: &SignedChange, state: &ClusterState) -> Result<Self> {
        let change = signed.parse_body()?;
        let list_approvals = |operators: &OperatorSet| Approvals {
            approved_by: operators
                .list_approvers(signed)
                .map(|key| const_hex::encode(key.0))
                .collect(),
            descriptions: operators
                .list_approvers(signed)
                .map(|key| describe_operator(&key, state))
                .collect(),
            threshold: if signed.parse_freeze().is_some() { 1 } else { operators.get_threshold() },
        };
        let mut effects = describe_change(&change, state);
        if let Some(version) = signed.get_min_versions().find_client_upgrade() {
            effects.push(format!("STOP every client that is older than version {version}."));
        }
        Ok(Self {
            digest: signed.compute_digest(),
            printed_digest: signed.compute_digest().to_string(),
            effects,
            expires_at_ms: signed
                .parse_header()?
                .map(|header| header.expires_at_ms)
                .filter(|time| *time > 0),
            approvals: list_approvals(state.get_operators()),
            new_operators: get_new_operators(&change).map(list_approvals),
            delivery: None,
        })
    }

    /// Like [`Self::new`], with the full digest by which an approver confirms the proposal `signed`.
    pub fn from_proposal(signed: &SignedChange, state: &ClusterState) -> Result<Self> {
        let printed_digest = const_hex::encode(signed.compute_full_digest());
        Ok(Self { printed_digest, ..Self::new(signed, state)? })
    }

    /// States that the `adoption_count` changes that a rotation omits are adopted together with it.
    pub fn add_adoptions(mut self, adoption_count: usize) -> Self {
        self.effects.extend((adoption_count > 0).then(|| {
            format!("ADOPT these {adoption_count} omitted changes, which therefore stay valid.")
        }));
        self
    }
}

impl fmt::Display for ChangeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Change {}", self.printed_digest)?;
        self.effects.iter().try_for_each(|effect| writeln!(formatter, "  {effect}"))?;
        if let Some(expires_at_ms) = self.expires_at_ms.filter(|_| self.delivery.is_none()) {
            writeln!(formatter, "Expires at {}", format_timestamp(expires_at_ms))?;
        }
        write!(formatter, "Approvals: {}", self.approvals)?;
        if let Some(approvals) = &self.new_operators {
            write!(formatter, "Approvals by the new operators: {approvals}")?;
        }
        self.delivery.iter().try_for_each(|delivery| delivery.fmt(formatter))
    }
}

impl fmt::Display for Approvals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{} of the required {}", self.approved_by.len(), self.threshold)?;
        self.descriptions.iter().try_for_each(|operator| writeln!(formatter, "  {operator}"))
    }
}

/// Returns the operators that `change` names, if it is a rotation.
pub fn get_new_operators(change: &Change) -> Option<&OperatorSet> {
    match change {
        Change::Rotation { operators, .. } => Some(operators),
        _ => None,
    }
}
