//! T11: an exhaustive search of the votes for one index. Submitters and corrupt voters send anything.

use std::collections::HashSet;

use keymend_types::ChangeDigest;
use keymend_types::cluster::{Attempt, Ballot, Conflict};

type PrepareRule = fn(Ballot, Attempt, Option<u64>) -> Result<Ballot, Conflict>;
type CommitRule = fn(Ballot, Attempt) -> Result<Ballot, Conflict>;

#[derive(Clone, Copy)]
struct Model {
    voter_count: usize,
    quorum: usize,
    /// These sign everything.
    corrupt_count: usize,
    /// These can forget their ballots at any time.
    restored_count: usize,
    round_count: u64,
    is_weakened: bool,
    decide_prepare: PrepareRule,
    decide_commit: CommitRule,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    ballot: Ballot,
    can_be_restored: bool,
    /// A bit for each vote that it has signed, if its ballot can forget one.
    signed_votes: Option<u16>,
}

/// The voters are sorted, since they are interchangeable. The counts are by phase and attempt.
type State = (Vec<Voter>, [u8; 16]);

const SEVEN_VOTERS: Model = Model {
    voter_count: 7,
    quorum: 5,
    corrupt_count: 2,
    restored_count: 0,
    round_count: 3,
    is_weakened: false,
    decide_prepare: Ballot::decide_prepare,
    decide_commit: Ballot::decide_commit,
};
const FOUR_VOTERS: Model = Model { voter_count: 4, quorum: 3, corrupt_count: 1, ..SEVEN_VOTERS };

/// Returns the count of reachable states, or `None` if two entries can be committed.
fn search_states(model: Model) -> Option<usize> {
    let required_count = (model.quorum - model.corrupt_count) as u8;
    let attempts: Vec<_> = (1..=model.round_count)
        .flat_map(|round| [0, 1].map(|byte| Attempt { round, entry: ChangeDigest([byte; 16]) }))
        .collect();
    let create_voter = |index| Voter {
        ballot: Ballot::default(),
        can_be_restored: index < model.restored_count,
        signed_votes: (index < model.restored_count || model.is_weakened).then_some(0),
    };
    let voters = (0..model.voter_count - model.corrupt_count).rev().map(create_voter).collect();
    let mut stack: Vec<State> = vec![(voters, [0; 16])];
    let mut visited: HashSet<_> = stack.iter().cloned().collect();
    while let Some((voters, counts)) = stack.pop() {
        let list_certified = |phase: usize| {
            let attempts = attempts.iter().enumerate();
            attempts.filter(move |(index, _)| counts[8 * phase + index] == required_count)
        };
        if list_certified(1).map(|(_, attempt)| attempt.entry).collect::<HashSet<_>>().len() > 1 {
            return None;
        }
        for (voter_index, voter) in voters.iter().enumerate() {
            let mut votes = Vec::new();
            for (index, attempt) in attempts.iter().enumerate() {
                let certified = list_certified(0).filter(|(_, other)| other.entry == attempt.entry);
                for round in certified.map(|(_, other)| Some(other.round)).chain([None]) {
                    votes.push((index, (model.decide_prepare)(voter.ballot, *attempt, round)));
                }
            }
            for (index, attempt) in list_certified(0) {
                votes.push((8 + index, (model.decide_commit)(voter.ballot, *attempt)));
            }
            let restored =
                voter.can_be_restored.then_some(Voter { ballot: Ballot::default(), ..*voter });
            let mut successors: Vec<_> =
                restored.map(|voter| (voter, counts)).into_iter().collect();
            for (index, ballot) in votes {
                let Ok(ballot) = ballot else { continue };
                let attempt = Some(attempts[index % 8]);
                // A repeated vote counts once. A voter that has locked an attempt without preparing it
                // adds nothing to its certificate, which exists.
                let is_repeated = match voter.signed_votes {
                    Some(bits) => bits >> index & 1 == 1,
                    None if index < 8 => voter.ballot.vote == attempt,
                    None => voter.ballot.lock == attempt,
                };
                let mut counts = counts;
                counts[index] = required_count.min(counts[index] + u8::from(!is_repeated));
                let signed_votes = voter.signed_votes.map(|bits| bits | 1 << index);
                successors.push((Voter { ballot, signed_votes, ..*voter }, counts));
            }
            for (successor, counts) in successors {
                let mut voters = voters.clone();
                voters[voter_index] = successor;
                voters.sort_unstable();
                if visited.insert((voters.clone(), counts)) {
                    stack.push((voters, counts));
                }
            }
        }
    }
    Some(visited.len())
}

#[test]
fn no_run_commits_two_entries_with_fewer_faulty_voters_than_two_quorums_share() {
    for model in [
        SEVEN_VOTERS,
        Model { round_count: 4, ..FOUR_VOTERS },
        Model { voter_count: 5, quorum: 3, corrupt_count: 0, round_count: 2, ..SEVEN_VOTERS },
        Model { corrupt_count: 0, restored_count: 1, round_count: 2, ..FOUR_VOTERS },
    ] {
        let state_count = search_states(model).expect("the rules allow no fork");
        println!(
            "{} voters, {} rounds: {state_count} states",
            model.voter_count, model.round_count
        );
        assert!(state_count > 1000, "the search ended after {state_count} states");
    }
}

#[test]
fn one_more_faulty_voter_forks_the_log() {
    let five_voters = Model { voter_count: 5, quorum: 3, round_count: 2, ..SEVEN_VOTERS };
    for model in [
        Model { quorum: 4, ..SEVEN_VOTERS },
        Model { corrupt_count: 1, ..five_voters },
        Model { corrupt_count: 0, restored_count: 1, ..five_voters },
    ] {
        assert_eq!(search_states(model), None);
    }
}

#[test]
fn each_weakened_rule_forks_the_log() {
    let prepare_rules: [PrepareRule; 4] = [
        // The lock is ignored.
        |ballot, attempt, _| {
            let next = Ballot { lock: None, ..ballot }.decide_prepare(attempt, None)?;
            Ok(Ballot { lock: ballot.lock, ..next })
        },
        // A certificate of any round releases the lock.
        |ballot, attempt, round| {
            let lock = ballot.lock.filter(|_| round.is_none());
            let next = Ballot { lock, ..ballot }.decide_prepare(attempt, None)?;
            Ok(Ballot { lock: ballot.lock, ..next })
        },
        // The vote is not stored.
        |ballot, attempt, round| ballot.decide_prepare(attempt, round).map(|_| ballot),
        // A lower round is accepted.
        |ballot, attempt, round| Ballot { vote: None, ..ballot }.decide_prepare(attempt, round),
    ];
    let commit_rules: [CommitRule; 2] = [
        // A later prepare vote is ignored.
        |ballot, attempt| {
            let next = Ballot { vote: ballot.lock, ..ballot }.decide_commit(attempt)?;
            Ok(Ballot { vote: next.vote.max(ballot.vote), ..next })
        },
        // The lock is not stored.
        |ballot, attempt| Ok(Ballot { lock: None, ..ballot.decide_commit(attempt)? }),
    ];
    let models =
        (prepare_rules.map(|rule| Model { decide_prepare: rule, ..FOUR_VOTERS }).into_iter())
            .chain(commit_rules.map(|rule| Model { decide_commit: rule, ..FOUR_VOTERS }));
    for (index, model) in models.enumerate() {
        assert_eq!(search_states(Model { is_weakened: true, ..model }), None, "weakening {index}");
    }
}
