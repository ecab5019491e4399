//! T11: what a node remembers of its votes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Ballot, CheckedRequest, Conflict, Lock, VotePhase, VoteRefusal};
use crate::cluster::{ChangeError, ClusterState, OperatorSet, SignedChange};
use crate::encoding::decode_json_strictly;

const RECORD_PREFIX: &str = r#"{"vote_record":"#;
/// T14: how long one attempt to commit a rotation excludes the operators that it removes.
const PRIORITY_DURATION: Duration = Duration::from_secs(60);

/// The votes of a node for one index. It is stored with the cluster state, and never sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRecord {
    index: u64,
    /// The attempt with the highest round, without votes.
    vote: SignedChange,
    lock: Option<Lock>,
}

#[derive(Serialize, Deserialize)]
struct RecordBody<R> {
    vote_record: R,
}

/// T14: the only operators whose attempts a voter serves for now, so that a stolen key cannot block
/// its own removal. It is only in memory.
#[derive(Debug, Default)]
pub struct SuccessorPriority {
    operators: Option<OperatorSet>,
    /// Of the attempt that set `operators`. Its replay extends nothing.
    round: u64,
    expires_at: Duration,
}

impl VoteRecord {
    fn get_ballot(&self) -> Ballot {
        let lock = self.lock.as_ref().map(|lock| lock.certificate.get_attempt());
        Ballot { vote: Some(self.vote.get_attempt()), lock }
    }

    /// Returns a value that increases with every change of a node's record.
    pub fn get_version(&self) -> (u64, Ballot) {
        (self.index, self.get_ballot())
    }

    /// Encodes this record as an element of [`ClusterState::list_stored_changes`].
    pub fn encode_record(&self) -> SignedChange {
        let body = serde_json::to_string(&RecordBody { vote_record: self });
        SignedChange::from_body(body.expect("a record has only string keys").into())
    }
}

impl SignedChange {
    /// Returns whether this element of [`ClusterState::list_stored_changes`] is a [`VoteRecord`].
    pub fn is_vote_record(&self) -> bool {
        self.body.starts_with(RECORD_PREFIX)
    }

    /// Keeps only the last copy of each of `changes`, and the last vote record. Those are the result of
    /// [`ClusterState::list_stored_changes`], and what the node has appended since.
    pub fn compact_stored_changes(changes: &mut Vec<Self>) {
        let mut bodies = BTreeSet::new();
        changes.reverse();
        changes.retain(|signed| {
            bodies.insert((!signed.is_vote_record()).then(|| *signed.body.get_hash()))
        });
        changes.reverse();
    }
}

impl ClusterState {
    /// Returns the votes of the node that owns this state.
    pub fn get_vote_record(&self) -> Option<&VoteRecord> {
        self.vote_record.as_ref()
    }

    /// Returns the entry that the node has locked, until its log has an entry with that index.
    pub fn get_open_lock(&self) -> Option<&Lock> {
        let record = self.vote_record.as_ref()?;
        record.lock.as_ref().filter(|_| record.index >= self.get_next_log_index())
    }

    /// Takes the newest of the vote records among `changes`, which are from the node's own disk.
    pub fn restore_vote_record(&mut self, changes: &[SignedChange]) -> Result<(), ChangeError> {
        for signed in changes.iter().filter(|signed| signed.is_vote_record()) {
            let body: RecordBody<VoteRecord> = decode_json_strictly(signed.body.as_bytes())?;
            let records = self.vote_record.take().into_iter().chain([body.vote_record]);
            self.vote_record = records.max_by_key(VoteRecord::get_version);
        }
        Ok(())
    }

    /// Decides on `checked` at the monotonic time `now`, and updates the vote record.
    ///
    /// Returns the attempt that the node signs once that record is durable.
    pub fn record_vote(
        &mut self,
        checked: CheckedRequest,
        priority: &mut SuccessorPriority,
        now: Duration,
    ) -> Result<(VotePhase, SignedChange), VoteRefusal> {
        let CheckedRequest { request, entry, successors, verdict } = checked;
        let (attempt, phase) = (request.attempt.get_attempt(), request.phase);
        let submitter = request.attempt.submission.map(|submission| submission.operator);
        if let Some(operators) = priority.operators.as_ref().filter(|_| now < priority.expires_at)
            && !submitter.is_some_and(|submitter| operators.get_keys().contains(&submitter))
        {
            return Err(VoteRefusal::OperatorRemoved);
        }
        if successors.is_some()
            && (attempt.round > priority.round || successors != priority.operators)
        {
            let expires_at = now + PRIORITY_DURATION;
            *priority =
                SuccessorPriority { operators: successors, round: attempt.round, expires_at };
        }
        // An operator who has nothing to commit asks for the lock with an entry without changes.
        if let Some(lock) =
            self.get_open_lock().filter(|_| entry.changes.is_empty() && verdict.is_err())
        {
            return Err(VoteRefusal::Locked { lock: lock.clone().into() });
        }
        let overridden = verdict?;
        // The log can have grown since the check.
        self.check_parents(&entry, phase == VotePhase::Commit || request.certificate.is_some())?;
        let record = self.vote_record.as_ref().filter(|record| record.index >= entry.index);
        if let Some(record) = record.filter(|record| record.index > entry.index) {
            return Err(VoteRefusal::OtherParents { next_index: record.index });
        }
        let mut ballot = record.map(VoteRecord::get_ballot).unwrap_or_default();
        ballot.lock.take_if(|lock| overridden.contains(&lock.entry));
        let mut lock = record.and_then(|record| record.lock.clone());
        let decision = match phase {
            VotePhase::Prepare => {
                let certified_round = request.certificate.as_ref().map(SignedChange::get_round);
                ballot.decide_prepare(attempt, certified_round)
            }
            VotePhase::Commit => ballot.decide_commit(attempt),
        };
        match (decision, record, &lock) {
            (Ok(_), ..) => {}
            (Err(Conflict::Locked), _, Some(lock)) => {
                return Err(VoteRefusal::Locked { lock: lock.clone().into() });
            }
            (Err(_), record, _) => {
                let vote = &record.expect("an empty ballot has no conflict").vote;
                return Err(VoteRefusal::Superseded { attempt: vote.clone().into() });
            }
        }
        let vote = SignedChange { approvals: Vec::new(), ..request.attempt.clone() };
        if phase == VotePhase::Commit && ballot.lock != Some(attempt) {
            let bodies: BTreeMap<_, _> =
                request.changes.iter().map(|signed| (signed.compute_digest(), signed)).collect();
            // The check has not verified the request's copies of the changes that are valid here.
            let select_change = |digest| match self.changes.get(digest) {
                Some(own) => bodies.contains_key(digest).then_some(own),
                None => bodies.get(digest).copied().or_else(|| self.omitted.get(digest)),
            };
            let changes = entry.changes.iter().filter_map(select_change).cloned().collect();
            lock = Some(Lock { certificate: request.attempt, changes });
        }
        self.vote_record = Some(VoteRecord { index: entry.index, vote: vote.clone(), lock });
        Ok((phase, vote))
    }
}
