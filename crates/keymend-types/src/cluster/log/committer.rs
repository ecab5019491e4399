//! T11: the submitter's side of a commit. It has no I/O and no clock, so the SDK and the simulator
//! drive the same logic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::request::{MAX_ROUND_LEAD_MS, get_overridden_entry};
use super::{Lock, LogEntry, VotePhase, VoteRefusal, VoteRequest, VoteResponse, Voters};
use crate::cluster::{Approval, Change, ClusterState, SignedChange};
use crate::{ChangeDigest, NodeId};

/// The attempts after which a [`Committer`] gives up.
const MAX_ATTEMPT_COUNT: u32 = 24;
/// The freezes of others in one entry. A stolen key can add more than a request can carry.
const MAX_LISTED_FREEZE_COUNT: usize = 256;
/// The longest delay before a retry grows by this much with each attempt.
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);

/// Commits changes. The caller executes each [`CommitStep`], starting with [`Self::start_attempt`].
#[derive(Debug)]
pub struct Committer {
    changes: Vec<SignedChange>,
    /// Whether an entry of this committer's own is committed.
    has_committed: bool,
    may_commit_later: bool,
    attempt_count: u32,
    /// The clock at the start of the present attempt.
    unix_ms: u64,
    /// The index of the present attempt, to which `highest_round` and `lock` belong.
    index: u64,
    highest_round: u64,
    /// The reported lock with the highest round.
    lock: Option<Lock>,
    /// The index at which the voters are asked for a lock, even if nothing else is to be committed.
    probed_index: Option<u64>,
    /// The uncommitted changes of others that the voters have refused.
    refused_changes: BTreeSet<ChangeDigest>,
    /// The changes that the voters required, with the attempt count at that time.
    unlisted_changes: BTreeMap<ChangeDigest, u32>,
    attempt: Option<OpenAttempt>,
}

#[derive(Debug)]
struct OpenAttempt {
    voters: Voters,
    request: VoteRequest,
    /// With their submission signatures.
    changes: Vec<SignedChange>,
    is_own: bool,
    votes: BTreeMap<NodeId, Approval>,
    refusals: BTreeMap<NodeId, VoteRefusal>,
}

/// What the caller of a [`Committer`] does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitStep {
    /// Check `changes` against the state that was passed to [`Committer::start_attempt`]. Then add a
    /// current operator's submission signature with the time `round` to `entry`, and pass that to
    /// [`Committer::send_attempt`].
    Sign {
        /// The entry.
        entry: SignedChange,
        /// The round.
        round: u64,
        /// The changes that take effect through the entry.
        changes: Vec<SignedChange>,
        /// False for the locked entry of another submitter, which must be finished first.
        is_own: bool,
    },
    /// Send `request` to `voters`, and pass each response to [`Committer::add_response`]. If that
    /// returns no step, call [`Committer::finish_phase`] after the last response or a timeout.
    Send {
        /// The recipients.
        voters: Vec<NodeId>,
        /// The request.
        request: Box<VoteRequest>,
    },
    /// Merge this certified entry and its changes, send them to all nodes, and start another attempt.
    Deliver(Vec<SignedChange>),
    /// Wait for a random time up to this one, exchange the state with the nodes, and start another
    /// attempt.
    Retry(Duration),
    /// The changes are committed.
    Done,
    /// The changes are not committed. See [`Committer::may_commit_later`].
    Failed(CommitError),
}

/// Why a [`Committer`] has given up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum CommitError {
    #[error(
        "{available_count} of {voter_count} voting nodes are available; a commit needs {quorum}"
    )]
    NoQuorum { available_count: usize, voter_count: usize, quorum: usize },
    #[error("node_id {node_id} refuses the entry: {refusal}")]
    Refused { node_id: NodeId, refusal: VoteRefusal },
    #[error("{MAX_ATTEMPT_COUNT} attempts failed beside concurrent changes; try again")]
    Contention,
}

impl Committer {
    /// A request carries changes that voters can have already only up to this length of all its bodies.
    /// The caller delivers larger ones before the attempt.
    pub const MAX_CARRIED_BYTES: usize = 1 << 20;

    /// Commits `changes` in one entry, together with the uncommitted changes of the caller's state.
    pub fn new(changes: Vec<SignedChange>) -> Self {
        Self {
            changes,
            has_committed: false,
            may_commit_later: false,
            attempt_count: 0,
            unix_ms: 0,
            index: 0,
            highest_round: 0,
            lock: None,
            probed_index: None,
            refused_changes: BTreeSet::new(),
            unlisted_changes: BTreeMap::new(),
            attempt: None,
        }
    }

    /// Lets a committer without changes finish the entry that a voter has locked at `index`.
    pub fn probe_lock(&mut self, index: u64) {
        self.probed_index = Some(index);
    }

    /// Returns whether a voter may have locked the changes, so that another submitter finishes them.
    pub fn may_commit_later(&self) -> bool {
        self.may_commit_later
    }

    /// Starts an attempt that follows `state`, at the time `unix_ms`.
    pub fn start_attempt(&mut self, state: &ClusterState, unix_ms: u64) -> CommitStep {
        let mut own_changes = self.changes.clone();
        own_changes.retain(|signed| !state.is_committed(&signed.compute_digest()));
        let (listed, mut changes) = self.list_changes(state, &own_changes);
        let is_finished = self.has_committed
            || !self.changes.is_empty()
            || (listed.is_empty()
                && state.get_log_heads().len() < 2
                && self.probed_index != Some(state.get_next_log_index()));
        if own_changes.is_empty() && is_finished {
            return CommitStep::Done;
        }
        let Some(voters) = state.get_voters() else {
            let error = CommitError::NoQuorum { available_count: 0, voter_count: 0, quorum: 1 };
            return CommitStep::Failed(error);
        };
        self.attempt_count += 1;
        if self.attempt_count > MAX_ATTEMPT_COUNT {
            return CommitStep::Failed(CommitError::Contention);
        }
        let index = state.get_next_log_index();
        if std::mem::replace(&mut self.index, index) != index {
            (self.highest_round, self.lock) = (0, None);
        }
        (self.unix_ms, self.highest_round) = (unix_ms, unix_ms.max(self.highest_round + 1));
        let (parents, layout) = (state.get_log_heads().clone(), voters.layout);
        let mut entry = LogEntry { index, parents, layout, changes: listed }.encode_entry();
        let (mut effective_changes, mut is_own) = (own_changes, true);
        if let Some(lock) = &self.lock {
            is_own = lock.certificate.body == entry.body;
            entry = SignedChange::from_body(lock.certificate.body.clone().into());
            changes.clone_from(&lock.changes);
            effective_changes.clone_from(&changes);
            effective_changes
                .retain(|signed| state.get_portable_change(&signed.compute_digest()).is_none());
        }
        limit_carried_changes(state, &mut changes);
        let remove_submission = |signed: &SignedChange| {
            let digest = signed.compute_digest();
            // A lock's changes have been sent with their signatures.
            let is_known = self.lock.is_some()
                || state.get_changes().contains_key(&digest)
                || state.get_omitted_change(&digest).is_some();
            SignedChange { submission: signed.submission.filter(|_| is_known), ..signed.clone() }
        };
        let request = VoteRequest {
            phase: VotePhase::Prepare,
            attempt: entry.clone(),
            certificate: self.lock.as_ref().map(|lock| lock.certificate.clone()),
            changes: changes.iter().map(remove_submission).collect(),
        };
        let (votes, refusals) = Default::default();
        self.attempt = Some(OpenAttempt { voters, request, changes, is_own, votes, refusals });
        CommitStep::Sign { entry, round: self.highest_round, changes: effective_changes, is_own }
    }

    /// Returns the digests for an entry with `own_changes`, and the changes that voters may lack.
    ///
    /// T13: restrictions come first, since a change of their subject that follows them ends them.
    fn list_changes(
        &self,
        state: &ClusterState,
        own_changes: &[SignedChange],
    ) -> (Vec<ChangeDigest>, Vec<SignedChange>) {
        let own_digests: Vec<_> = own_changes.iter().map(SignedChange::compute_digest).collect();
        let carried = own_changes.iter().find_map(|signed| match signed.parse_body() {
            Ok(Change::Rotation { carried, .. }) => Some(carried),
            _ => None,
        });
        let omitted =
            state.list_omitted_changes().filter(|(digest, _)| !state.is_committed(digest));
        let (mut listed, mut changes) = (Vec::new(), Vec::new());
        // Dropping refused freezes one at a time could use up all attempts.
        let has_refused_freeze = (self.refused_changes.iter())
            .filter_map(|digest| {
                state.get_changes().get(digest).or(state.get_omitted_change(digest))
            })
            .any(|signed| signed.parse_freeze().is_some());
        let mut remaining_freeze_count =
            if has_refused_freeze { 0 } else { MAX_LISTED_FREEZE_COUNT };
        for (digest, signed) in omitted.chain(state.list_uncommitted_changes()) {
            if own_digests.contains(&digest) || self.refused_changes.contains(&digest) {
                continue;
            }
            if signed.parse_freeze().is_some() {
                let Some(count) = remaining_freeze_count.checked_sub(1) else { continue };
                remaining_freeze_count = count;
            }
            let Ok(change) = signed.parse_body() else { continue };
            listed.push((!change.is_restriction(), digest));
            // T12: nobody has checked any other change, so only the voters that have it list it.
            let is_admissible = change.is_pending_kind()
                || state.get_omitted_change(&digest).is_some()
                || carried.as_ref().is_some_and(|carried| carried.contains(&digest));
            let is_history =
                state.get_log_heads().is_empty() && state.get_omitted_change(&digest).is_none();
            if is_admissible && !is_history {
                changes.push(signed.clone());
            }
        }
        listed.sort_unstable();
        changes.extend_from_slice(own_changes);
        (listed.into_iter().map(|(_, digest)| digest).chain(own_digests).collect(), changes)
    }

    /// Continues [`CommitStep::Sign`] with the signed `entry`.
    pub fn send_attempt(&mut self, entry: SignedChange) -> CommitStep {
        let Some(attempt) = &mut self.attempt else { return self.plan_retry() };
        attempt.request.attempt = entry;
        attempt.build_step()
    }

    /// Adds the `response` of `node_id` to the present request. Returns a step once a quorum has voted.
    pub fn add_response(
        &mut self,
        state: &ClusterState,
        node_id: NodeId,
        response: VoteResponse,
    ) -> Option<CommitStep> {
        let attempt = self.attempt.as_mut()?;
        let VoteRequest { phase, attempt: entry, .. } = &attempt.request;
        let is_valid = |vote: &Approval| {
            let current = state.get_current_incarnation(node_id);
            current.is_some_and(|(incarnation, _)| incarnation.public_key == vote.operator)
                && (vote.operator)
                    .verify_signature(&entry.get_vote_message(*phase), &vote.signature)
                    .is_ok()
        };
        match response {
            _ if !attempt.voters.node_ids.contains(&node_id) => {}
            VoteResponse::Vote(vote) if is_valid(&vote) => {
                attempt.votes.insert(node_id, vote);
            }
            VoteResponse::Vote(_) | VoteResponse::Refusal(VoteRefusal::Unavailable) => {}
            VoteResponse::Refusal(refusal) => drop(attempt.refusals.insert(node_id, refusal)),
        }
        if attempt.votes.len() < attempt.voters.quorum {
            return None;
        }
        attempt.request.attempt.approvals = attempt.votes.values().copied().collect();
        if attempt.request.phase == VotePhase::Prepare {
            (attempt.votes, attempt.refusals) = Default::default();
            (attempt.request.phase, attempt.request.certificate) = (VotePhase::Commit, None);
            attempt.request.changes.clone_from(&attempt.changes);
            self.may_commit_later |= attempt.is_own;
            return Some(attempt.build_step());
        }
        let OpenAttempt { request, mut changes, is_own, .. } = self.attempt.take()?;
        self.has_committed |= is_own;
        changes.push(request.attempt);
        Some(CommitStep::Deliver(changes))
    }

    /// Ends a phase that has too few votes.
    pub fn finish_phase(&mut self, state: &ClusterState) -> CommitStep {
        let Some(OpenAttempt { voters, request, votes, refusals, .. }) = self.attempt.take() else {
            return self.plan_retry();
        };
        let (available_count, quorum) = (votes.len() + refusals.len(), voters.quorum);
        if available_count < quorum {
            let voter_count = voters.node_ids.len();
            let error = CommitError::NoQuorum { available_count, voter_count, quorum };
            return CommitStep::Failed(error);
        }
        // A corrupt voter can report an attempt whose round the other voters never accept.
        let believes_rounds = !refusals.values().any(|other| *other == VoteRefusal::RoundTooHigh);
        let (mut final_refusals, mut blamed) = (Vec::new(), BTreeMap::<_, usize>::new());
        for (node_id, refusal) in refusals {
            match &refusal {
                VoteRefusal::Superseded { attempt } if believes_rounds => {
                    self.record_round(state, attempt)
                }
                VoteRefusal::Locked { lock } => self.record_lock(state, lock),
                VoteRefusal::InvalidChange { change, .. }
                    if self.can_drop_change(state, change) =>
                {
                    *blamed.entry(*change).or_default() += 1
                }
                // The first report can be of a change that the next download supplies.
                VoteRefusal::UnlistedChange { change }
                    if *self.unlisted_changes.entry(*change).or_insert(self.attempt_count)
                        == self.attempt_count => {}
                VoteRefusal::InvalidChange { .. }
                | VoteRefusal::UnlistedChange { .. }
                | VoteRefusal::InvalidRequest { .. }
                | VoteRefusal::OperatorRemoved => final_refusals.push((node_id, refusal)),
                _ => {}
            }
        }
        // No voter accepts an entry without changes, so such an attempt only finds locks.
        let is_probe = |entry: LogEntry| entry.changes.is_empty() && entry.parents.len() < 2;
        if request.attempt.parse_entry().is_ok_and(is_probe) {
            return if self.lock.is_some() { self.plan_retry() } else { CommitStep::Done };
        }
        let spare_count = available_count - quorum;
        if final_refusals.len() > spare_count {
            let (node_id, refusal) = final_refusals.swap_remove(0);
            return CommitStep::Failed(CommitError::Refused { node_id, refusal });
        }
        if final_refusals.len() + blamed.values().sum::<usize>() > spare_count {
            let most_blamed = blamed.into_iter().max_by_key(|(_, count)| *count);
            self.refused_changes.extend(most_blamed.map(|(change, _)| change));
        }
        self.plan_retry()
    }

    fn can_drop_change(&self, state: &ClusterState, digest: &ChangeDigest) -> bool {
        self.lock.is_none()
            && (state.get_changes().contains_key(digest)
                || state.get_omitted_change(digest).is_some())
            && self.changes.iter().all(|own| own.compute_digest() != *digest)
    }

    fn record_round(&mut self, state: &ClusterState, attempt: &SignedChange) {
        if attempt.parse_entry().is_ok_and(|entry| entry.index == self.index)
            // A rotation without a commit leaves the votes for its retired operators at this index.
            && state.chain.verify_attempt(attempt).is_ok()
            && attempt.get_round() <= self.unix_ms.saturating_add(MAX_ROUND_LEAD_MS)
        {
            self.highest_round = self.highest_round.max(attempt.get_round());
        }
    }

    fn record_lock(&mut self, state: &ClusterState, lock: &Lock) {
        let Lock { certificate, changes } = lock;
        let Ok(entry) = certificate.parse_entry() else { return };
        let own_changes = self.changes.iter().filter_map(|signed| signed.parse_body().ok());
        let is_overridden = own_changes.into_iter().any(|change| {
            let mut entries = change.get_records().iter().filter_map(get_overridden_entry);
            entries.any(|overridden| overridden == certificate.compute_digest())
        });
        let round = certificate.get_round();
        // A corrupt voter can report a true certificate with false changes.
        let has_changes = || {
            let mut merged = state.clone();
            merged.merge_changes(changes);
            merged.add_omissions(changes);
            entry.changes.iter().all(|digest| {
                merged.get_changes().contains_key(digest)
                    || merged.get_omitted_change(digest).is_some()
            })
        };
        if !is_overridden
            && entry.index == self.index
            && self.lock.as_ref().is_none_or(|known| known.certificate.get_round() < round)
            && state.verify_certificate(certificate, entry.layout, VotePhase::Prepare).is_some()
            && has_changes()
        {
            let mut changes = changes.clone();
            changes.retain(|signed| entry.changes.contains(&signed.compute_digest()));
            self.highest_round = self.highest_round.max(round);
            self.lock = Some(Lock { certificate: certificate.clone(), changes });
        }
    }

    fn plan_retry(&self) -> CommitStep {
        CommitStep::Retry(RETRY_DELAY_STEP * self.attempt_count)
    }
}

/// Keeps those of `changes` that `state` lacks, and the others up to [`Committer::MAX_CARRIED_BYTES`].
///
/// T14: only a request spreads an omitted change, so one of any length can travel alone.
fn limit_carried_changes(state: &ClusterState, changes: &mut Vec<SignedChange>) {
    let is_valid =
        |signed: &SignedChange| state.get_changes().contains_key(&signed.compute_digest());
    let is_new = |signed: &SignedChange| {
        !is_valid(signed) && state.get_omitted_change(&signed.compute_digest()).is_none()
    };
    let new_changes = changes.iter().filter(|signed| is_new(signed));
    let mut byte_count: usize = new_changes.map(|signed| signed.body.len()).sum();
    changes.retain(|signed| {
        if is_new(signed) {
            return true;
        }
        let is_carried = byte_count + signed.body.len() <= Committer::MAX_CARRIED_BYTES
            || (byte_count == 0 && !is_valid(signed));
        byte_count += if is_carried { signed.body.len() } else { 0 };
        is_carried
    });
}

impl OpenAttempt {
    fn build_step(&self) -> CommitStep {
        let voters = self.voters.node_ids.iter().copied().collect();
        CommitStep::Send { voters, request: self.request.clone().into() }
    }
}
