//! T11: the voting rules for one index. `tests/cluster_state/voting_model.rs` searches all their runs.

use crate::ChangeDigest;

/// An operator's attempt to commit an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attempt {
    /// Orders the attempts of one index.
    pub round: u64,
    /// The digest of the entry.
    pub entry: ChangeDigest,
}

/// What one voter has signed for one index. It is durable before the signature leaves the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    /// The attempt with the highest round.
    pub vote: Option<Attempt>,
    /// The latest attempt with a commit vote.
    pub lock: Option<Attempt>,
}

/// Why a voter refuses an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// It has voted for another attempt in that round or a higher one.
    Superseded,
    /// It has locked another entry, which may be committed.
    Locked,
}

impl Ballot {
    /// Returns the ballot after a prepare vote for `attempt`.
    ///
    /// `certified_round` is an earlier round in which the same entry got a prepare certificate.
    pub fn decide_prepare(
        self,
        attempt: Attempt,
        certified_round: Option<u64>,
    ) -> Result<Self, Conflict> {
        self.check_round(attempt)?;
        let is_released = |lock: Attempt| {
            lock.entry == attempt.entry
                || certified_round.is_some_and(|round| lock.round < round && round < attempt.round)
        };
        if !self.lock.is_none_or(is_released) {
            return Err(Conflict::Locked);
        }
        Ok(Self { vote: Some(attempt), ..self })
    }

    /// Returns the ballot after a commit vote for `attempt`, which has a prepare certificate.
    pub fn decide_commit(self, attempt: Attempt) -> Result<Self, Conflict> {
        self.check_round(attempt)?;
        Ok(Self { vote: Some(attempt), lock: Some(attempt) })
    }

    fn check_round(self, attempt: Attempt) -> Result<(), Conflict> {
        let is_newest = self.vote.is_none_or(|vote| vote == attempt || vote.round < attempt.round);
        is_newest.then_some(()).ok_or(Conflict::Superseded)
    }
}
