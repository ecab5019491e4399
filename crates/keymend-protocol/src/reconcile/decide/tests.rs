use super::*;
use crate::Instant;
use crate::api::BlockReason::{CommitmentCheckFailed, HolderUnreachable, VersionLacksHelpers};
use crate::key::Stage::{Committed, Prepared, Settled};
use crate::key::fixture::{create_entry, create_version};
use crate::reconcile::queue::Source;
use crate::reconcile::view::View;

/// What a holder has answered about version 2.
#[derive(Clone, Copy, Debug)]
enum Answer {
    Holds(Stage),
    Lacks,
    /// It lacks the version although it has recovered the key.
    Denies,
    Silent,
}
use Answer::{Denies, Holds, Lacks, Silent};

#[derive(Debug, PartialEq)]
enum Expected {
    /// With the node IDs of the candidates.
    Repair(Vec<NodeId>),
    /// With the stages of the stored versions.
    Finish(Vec<Stage>, Option<BlockReason>),
}
use Expected::{Finish, Repair};

/// Returns a task of node 1 that knows version 2 in `stage`, with the `answers` of nodes 2 to 5.
fn create_task(stage: Stage, answers: [Answer; 4]) -> Task {
    let version = create_version(2, stage);
    let mut task = Task::new(KeyState::Pending, false, Source::Local, Instant::default());
    task.insert_known_record(version.to_certified().unwrap());
    for (holder, answer) in (2..).map(NodeId).zip(answers) {
        let mut view = View { is_fresh: true, ..View::default() };
        match answer {
            Holds(stage) => view.versions = [(version.id, stage)].into_iter().collect(),
            Lacks => {}
            Denies => view.denied = [version.id].into(),
            Silent => continue,
        }
        task.views.insert(holder, view);
    }
    task
}

fn summarize_decision(task: &Task, own_versions: &[(u64, Stage)]) -> Expected {
    match task.decide_next_step(NodeId(1), &create_entry(own_versions)) {
        Decision::Repair(order) => Repair(order.candidates.into_iter().collect()),
        Decision::Finish(Outcome { updates, block_reason, .. }) => {
            Finish(updates.iter().map(HeldVersion::get_stage).collect(), block_reason)
        }
    }
}

#[test]
fn repair_needs_three_holders_that_have_committed_the_version() {
    let (helper, prepared) = (Holds(Committed), Holds(Prepared));
    let block_key = |reason| Finish(vec![], Some(reason));
    for (stage, answers, expected) in [
        (Settled, [Holds(Settled), helper, Silent, helper], Repair([2, 3, 5].map(NodeId).into())),
        (Committed, [Lacks, helper, helper, helper], Repair([3, 4, 5].map(NodeId).into())),
        (Settled, [helper, helper, prepared, prepared], block_key(VersionLacksHelpers)),
        (Settled, [helper, helper, Silent, Lacks], block_key(HolderUnreachable(NodeId(4)))),
        (Committed, [helper, helper, Denies, Lacks], block_key(VersionLacksHelpers)),
        (Committed, [helper, helper, Denies, Denies], Finish(vec![], None)),
        (Settled, [helper, helper, Denies, Denies], block_key(VersionLacksHelpers)),
    ] {
        let decision = summarize_decision(&create_task(stage, answers), &[(1, Settled)]);
        assert_eq!(decision, expected, "{stage:?} {answers:?}");
    }
}

#[test]
fn round_stores_only_a_held_or_verified_share() {
    let failure = CommitmentCheckFailed;
    for (own_version, repair, expected) in [
        ((1, Settled), Some(Ok(create_version(2, Settled))), Finish(vec![Settled], None)),
        ((1, Settled), Some(Err(failure)), Finish(vec![], Some(failure))),
        ((2, Prepared), None, Finish(vec![Settled], None)),
        ((2, Settled), None, Finish(vec![], None)),
        ((3, Settled), None, Finish(vec![], None)),
    ] {
        let mut task = create_task(Settled, [Holds(Settled); 4]);
        task.repairs.extend(repair.map(|result| (create_version(2, Settled).id, result)));
        assert_eq!(summarize_decision(&task, &[own_version]), expected, "{own_version:?}");
    }
}

#[test]
fn key_is_recovered_or_unrecoverable_only_on_complete_evidence() {
    use KeyState::{Abandoned, Blocked, Pending, Recovered, Unrecoverable};
    let unsynchronized = RoundEvidence::default();
    let heard = RoundEvidence { has_heard_holders: true, ..unsynchronized };
    let lacking = RoundEvidence { block_reason: Some(VersionLacksHelpers), ..heard };
    let lost = RoundEvidence { has_no_quorum: true, ..lacking };
    let (awaited_holder, unreachable) = (Some(NodeId(4)), HolderUnreachable(NodeId(4)));
    for (evidence, expected) in [
        (heard, Recovered),
        (unsynchronized, Pending),
        (RoundEvidence { awaited_holder, ..heard }, Blocked(unreachable)),
        (RoundEvidence { awaited_holder, ..unsynchronized }, Blocked(unreachable)),
        (lacking, Blocked(VersionLacksHelpers)),
        (RoundEvidence { is_first_round: true, ..lacking }, Pending),
        (lost, Unrecoverable),
        (RoundEvidence { has_new_record: true, ..lost }, Blocked(VersionLacksHelpers)),
        (RoundEvidence { block_reason: None, ..lost }, Recovered),
        (RoundEvidence { is_abandoned: true, ..lost }, Abandoned),
    ] {
        assert_eq!(classify_key(evidence), expected, "{evidence:?}");
    }
}
