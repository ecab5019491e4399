//! A change with the approvals collected so far: its report and its file.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use keymend_api::{WriteMode, write_file};
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, ClusterState, OperatorSet, SignedChange};
use serde::Serialize;

use super::delivery::Delivery;
use super::description::{describe_change, format_timestamp};
use super::{check_own_version, describe_operator};
use crate::private_key::PrivateKey;

/// A change in plain words, with its approvals.
#[derive(Debug, Serialize)]
pub struct ChangeReport {
    /// Identifies the change.
    pub digest: ChangeDigest,
    effects: Vec<String>,
    /// T10: absent in a freeze, and in a proposal of an earlier release.
    expires_at_ms: Option<u64>,
    #[serde(flatten)]
    approvals: Approvals,
    /// T6: the approvals of the operators that a rotation names.
    #[serde(skip_serializing_if = "Option::is_none")]
    new_operators: Option<Approvals>,
    /// Present once the change is submitted.
    pub(super) delivery: Option<Delivery>,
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
        writeln!(formatter, "Change {}", self.digest)?;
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

fn get_new_operators(change: &Change) -> Option<&OperatorSet> {
    match change {
        Change::Rotation { operators, .. } => Some(operators),
        _ => None,
    }
}

/// Approves `signed` with the key at `key_path`, which must belong to a current operator or to
/// a new operator of a rotation. Returns that key.
pub fn add_approval(
    signed: &mut SignedChange,
    state: &ClusterState,
    key_path: &Path,
) -> Result<PrivateKey> {
    let key = PrivateKey::load_operator_key(key_path)?;
    let change = signed.parse_body()?;
    let mut operator_sets = get_new_operators(&change).into_iter().chain([state.get_operators()]);
    ensure!(
        operator_sets.any(|operators| operators.get_keys().contains(&key.get_public_key())),
        "--operator-key {key_path:?} has the public key {}, which is not a current operator{}",
        const_hex::encode(key.get_public_key().0),
        if get_new_operators(&change).is_some() { " or one of --operator" } else { "" }
    );
    key.approve_change(signed)?;
    Ok(key)
}

/// Reads a proposal file.
pub fn read_proposal(path: &Path) -> Result<SignedChange> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let signed: SignedChange = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{path:?} is not a proposal file"))?;
    check_own_version(&signed)?;
    // T10: a proposal file never keeps a submission signature.
    Ok(SignedChange { submission: None, ..signed })
}

/// Writes a proposal file.
pub fn write_proposal(path: &Path, signed: &SignedChange, mode: WriteMode) -> Result<()> {
    Ok(write_file(path, &[serde_json::to_string_pretty(signed)?.as_bytes(), b"\n"], mode)?)
}
