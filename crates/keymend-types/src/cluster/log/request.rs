//! T11, T14: the request for a vote, and what a voter checks against its cluster state.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{LogEntry, VotePhase};
use crate::ChangeDigest;
use crate::cluster::chain::ParsedChange;
use crate::cluster::{
    Approval, Change, ChangeError, ClusterState, OperatorSet, Placement, Record, SignedChange,
};

/// A round is at most this far ahead of the voter's clock, so that a higher one always becomes
/// possible. It is 100 years, so no clock error blocks an index.
pub(super) const MAX_ROUND_LEAD_MS: u64 = 100 * 365 * 24 * 3_600_000;

/// The body of `POST /v1/cluster/votes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoteRequest {
    /// The requested vote.
    pub phase: VotePhase,
    /// The entry, with a current operator's signature of the round. In the commit phase, its
    /// approvals are the prepare votes of a quorum.
    pub attempt: SignedChange,
    /// The same entry with the prepare votes of an earlier round, which release older locks.
    #[serde(default)]
    pub certificate: Option<SignedChange>,
    /// The listed changes that a voter may lack. New ones have no submission signature in the
    /// prepare phase, so that a refused change is valid nowhere.
    pub changes: Vec<SignedChange>,
}

/// An entry that may be committed, with what another submitter needs to finish it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lock {
    /// The entry with its prepare votes.
    pub certificate: SignedChange,
    /// The changes of the commit request.
    pub changes: Vec<SignedChange>,
}

/// The response of `POST /v1/cluster/votes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VoteResponse {
    /// The signature of the node's incarnation key.
    Vote(Approval),
    /// The node does not vote for this attempt.
    Refusal(VoteRefusal),
}

/// Why a node does not vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum VoteRefusal {
    #[error("the node does not serve, or cannot store its vote")]
    Unavailable,
    #[error("the entry does not follow the node's log, whose next index is {next_index}")]
    OtherParents { next_index: u64 },
    #[error("the node has voted in a round that is at least as high")]
    Superseded { attempt: Box<SignedChange> },
    #[error("the node has locked another entry")]
    Locked { lock: Box<Lock> },
    #[error("the round is more than 100 years ahead of the node's clock")]
    RoundTooHigh,
    #[error("a rotation that removes the submitting operator is being committed")]
    OperatorRemoved,
    #[error("the node has change {change}, which the entry does not list")]
    UnlistedChange { change: ChangeDigest },
    #[error("change {change} is refused: {problem}")]
    InvalidChange { change: ChangeDigest, problem: String },
    #[error("the request is invalid: {problem}")]
    InvalidRequest { problem: String },
}

/// A request whose signatures are verified. [`ClusterState::record_vote`] decides on it.
#[derive(Debug)]
pub struct CheckedRequest {
    pub(super) request: VoteRequest,
    pub(super) entry: LogEntry,
    /// The operators of the approved rotation in the request, if they include its submitter.
    pub(super) successors: Option<OperatorSet>,
    /// The entries whose locks the operator quorum overrides, or why the entry is refused.
    pub(super) verdict: Result<Vec<ChangeDigest>, VoteRefusal>,
}

fn refuse_request(problem: impl ToString) -> VoteRefusal {
    VoteRefusal::InvalidRequest { problem: problem.to_string() }
}

fn refuse_change(change: ChangeDigest, problem: impl ToString) -> VoteRefusal {
    VoteRefusal::InvalidChange { change, problem: problem.to_string() }
}

impl ClusterState {
    /// Verifies `request` at `unix_ms`. This changes nothing, so it can run on any thread.
    pub fn check_vote_request(
        &self,
        request: VoteRequest,
        unix_ms: u64,
    ) -> Result<CheckedRequest, VoteRefusal> {
        let entry = request.attempt.parse_entry().map_err(refuse_request)?;
        let Ok(round) = self.get_operators().verify_submission(&request.attempt) else {
            self.check_parents(&entry, true)?;
            return Err(refuse_request("no current operator has signed the attempt"));
        };
        if round > unix_ms.saturating_add(MAX_ROUND_LEAD_MS) {
            return Err(VoteRefusal::RoundTooHigh);
        }
        let successors = self.find_successors(&request, unix_ms);
        let verdict = self.check_entry(&request, &entry, unix_ms);
        Ok(CheckedRequest { request, entry, successors, verdict })
    }

    /// A prepared entry can precede a fork of a lower index, so its parents need not be all heads.
    pub(super) fn check_parents(
        &self,
        entry: &LogEntry,
        is_prepared: bool,
    ) -> Result<(), VoteRefusal> {
        let next_index = self.get_next_log_index();
        let has_parents = if is_prepared {
            entry.parents.iter().all(|parent| self.get_log_entry(parent).is_some())
        } else {
            entry.parents == *self.get_log_heads()
                && self.get_voters().is_some_and(|voters| voters.layout == entry.layout)
        };
        let follows_log = has_parents && entry.index == next_index;
        follows_log.then_some(()).ok_or(VoteRefusal::OtherParents { next_index })
    }

    fn find_successors(&self, request: &VoteRequest, unix_ms: u64) -> Option<OperatorSet> {
        let (signed, operators) =
            request.changes.iter().find_map(|signed| match signed.parse_body() {
                Ok(Change::Rotation { operators, .. }) => Some((signed, operators)),
                _ => None,
            })?;
        let submitter = request.attempt.submission?.operator;
        let parsed = (signed.compute_digest(), signed, signed.parse_body().ok()?);
        (operators.get_keys().contains(&submitter)
            && check_expiry(signed, unix_ms).is_ok()
            && self.chain.clone().admit_proposal(&parsed).is_ok())
        .then_some(operators)
    }

    /// Returns the entries whose locks the request overrides.
    fn check_entry(
        &self,
        request: &VoteRequest,
        entry: &LogEntry,
        unix_ms: u64,
    ) -> Result<Vec<ChangeDigest>, VoteRefusal> {
        let certificate = match request.phase {
            VotePhase::Prepare => request.certificate.as_ref(),
            VotePhase::Commit => Some(&request.attempt),
        };
        self.check_parents(entry, certificate.is_some())?;
        let changes = self.parse_new_changes(request, entry)?;
        match certificate {
            None => self.check_new_entry(entry, &changes, unix_ms)?,
            // A quorum has made those checks, and a locked entry must stay finishable.
            Some(certificate) => {
                let votes = self.verify_certificate(certificate, entry.layout, VotePhase::Prepare);
                if certificate.body != request.attempt.body || votes.is_none() {
                    return Err(refuse_request("the prepare certificate lacks a quorum of votes"));
                }
            }
        }
        let (mut chain, mut overridden) = (self.chain.clone(), Vec::new());
        for parsed @ (digest, signed, change) in &changes {
            let result = match request.phase {
                VotePhase::Prepare => chain.admit_proposal(parsed),
                VotePhase::Commit => chain.admit_change(parsed),
            };
            match result {
                Ok(()) => {
                    overridden.extend(change.get_records().iter().filter_map(get_overridden_entry))
                }
                // T6: this node enforces it already, or the submitting operator could freeze as much.
                Err(_)
                    if chain.was_authorized(parsed)
                        && (self.omitted.contains_key(digest)
                            || self.is_signing_restriction(signed)) => {}
                Err(error) => return Err(refuse_change(*digest, error)),
            }
        }
        Ok(overridden)
    }

    /// Returns the listed changes that are not valid here, rotations first.
    fn parse_new_changes<'a>(
        &'a self,
        request: &'a VoteRequest,
        entry: &LogEntry,
    ) -> Result<Vec<ParsedChange<'a>>, VoteRefusal> {
        let bodies: BTreeMap<_, _> =
            request.changes.iter().map(|signed| (signed.compute_digest(), signed)).collect();
        let mut changes = Vec::new();
        for digest in entry.changes.iter().collect::<BTreeSet<_>>() {
            if !self.changes.contains_key(digest) {
                let signed = bodies.get(digest).copied().or_else(|| self.omitted.get(digest));
                let signed = signed.ok_or_else(|| refuse_change(*digest, "the node lacks it"))?;
                let change = signed.parse_body().map_err(|error| refuse_change(*digest, error))?;
                changes.push((*digest, signed, change));
            }
        }
        self.chain.sort_changes(&mut changes);
        Ok(changes)
    }

    /// Checks an entry that has no prepare certificate, with the `changes` that are new here.
    fn check_new_entry(
        &self,
        entry: &LogEntry,
        changes: &[ParsedChange<'_>],
        unix_ms: u64,
    ) -> Result<(), VoteRefusal> {
        // S6: one operator cannot make the log grow without changes.
        if entry.parents.len() < 2 && entry.changes.is_empty() {
            return Err(refuse_request("the entry lists no change"));
        }
        let listed: BTreeSet<_> = entry.changes.iter().collect();
        if listed.len() < entry.changes.len() || listed.iter().any(|key| self.is_committed(key)) {
            return Err(refuse_request("the entry lists a change that is already listed"));
        }
        let carried = changes.iter().find_map(|(digest, _, change)| match change {
            Change::Rotation { carried, .. } => Some((*digest, carried)),
            _ => None,
        });
        for (digest, signed, change) in changes {
            if carried.is_none_or(|(_, carried)| !carried.contains(digest)) {
                (self.check_new_change(*digest, signed, change, unix_ms))
                    .map_err(|error| refuse_change(*digest, error))?;
            }
        }
        // T14: a stolen key can freeze at any time, so no freeze outdates a rotation.
        let is_required = |signed: &SignedChange| signed.parse_freeze().is_none();
        if entry.index == 0 || carried.is_some() {
            let mut uncommitted = self.list_uncommitted_changes();
            if let Some((change, _)) =
                uncommitted.find(|(digest, signed)| !listed.contains(digest) && is_required(signed))
            {
                return Err(VoteRefusal::UnlistedChange { change });
            }
        }
        let Some((rotation, carried)) = carried else { return Ok(()) };
        let records = changes.iter().flat_map(|(.., change)| change.get_records());
        let adopted: BTreeSet<_> = records.filter_map(get_adopted_change).collect();
        let is_omitted = |(digest, signed): &(&ChangeDigest, &SignedChange)| {
            !carried.contains(digest)
                && !adopted.contains(digest)
                && !self.chain.digests.contains(digest)
                && is_required(signed)
        };
        match self.changes.iter().find(is_omitted) {
            Some((digest, _)) => Err(refuse_change(rotation, ChangeError::Omission(*digest))),
            None => Ok(()),
        }
    }

    /// Returns whether the omitted change `signed` can only restrict the use of keys, until a lift.
    pub fn is_signing_restriction(&self, signed: &SignedChange) -> bool {
        // The omitted records of the other types grant nothing and affect at most signing, export and erasure.
        let affects_nodes = |record: &Record| {
            matches!(
                record,
                Record::Node(_) | Record::Incarnation(_) | Record::Layout(_) | Record::MoveRate(_)
            )
        };
        let exceeds_limit = signed.parse_freeze().is_some_and(|freeze| {
            let (digest, node_count) = (signed.compute_digest(), self.get_nodes().len());
            self.records.freezes.exceeds_limit(digest, freeze.operator, node_count)
        });
        !exceeds_limit
            && signed.get_min_versions().find_node_upgrade().is_none()
            && signed.parse_body().is_ok_and(|body| !body.get_records().iter().any(affects_nodes))
    }

    fn check_new_change(
        &self,
        digest: ChangeDigest,
        signed: &SignedChange,
        change: &Change,
        unix_ms: u64,
    ) -> Result<(), ChangeError> {
        if signed.parse_freeze().is_some() && !self.is_signing_restriction(signed) {
            return Err(ChangeError::TooManyFreezes);
        }
        let link = signed.parse_header()?.and_then(|header| header.operator_link);
        let is_retired = |link| self.chain.digests.iter().rev().skip(1).any(|old| *old == link);
        if !change.is_restriction()
            && !link.is_some_and(is_retired)
            && !self.omitted.contains_key(&digest)
        {
            check_expiry(signed, unix_ms)?;
        }
        for record in change.get_records() {
            self.check_incarnation_tie(record)?;
            match record {
                Record::Layout(layout) => drop(Placement::new(layout.clone())?),
                // T14: keys can name that layout, and nobody could verify their records any more.
                Record::Lift(body) if SignedChange::from_body(body.clone()).has_layout() => {
                    return Err(ChangeError::LiftedLayout);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn check_expiry(signed: &SignedChange, unix_ms: u64) -> Result<(), ChangeError> {
    match signed.parse_header()?.map(|header| header.expires_at_ms) {
        Some(expires_at_ms) if expires_at_ms <= unix_ms => {
            Err(ChangeError::Expired { submitted_at_ms: unix_ms, expires_at_ms })
        }
        _ => Ok(()),
    }
}

pub(super) fn get_overridden_entry(record: &Record) -> Option<ChangeDigest> {
    if let Record::OverrideLock(entry) = record { Some(*entry) } else { None }
}

fn get_adopted_change(record: &Record) -> Option<ChangeDigest> {
    if let Record::Adopt(change) = record { Some(*change) } else { None }
}
