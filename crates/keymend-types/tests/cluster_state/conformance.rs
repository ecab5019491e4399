//! Generates `tests/conformance/cluster-state.jsonl`, which the other implementations must match.
//!
//! Each line is a case: `changes`, of which the first is the genesis, and `steps`. A step merges the
//! changes with the indexes in `batch`, and has the `expected` result.

use std::{env, fs};

use serde_json::{Value, json};

use super::order::{describe_routing, draw_batches, draw_history};
use super::*;

const PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/conformance/cluster-state.jsonl");

fn build_case(name: &str, history: &[SignedChange], batches: Vec<Vec<usize>>) -> Value {
    let mut state = create_state(0);
    let changes: Vec<_> = state.get_changes().values().chain(history).cloned().collect();
    let run_step = |batch: Vec<usize>| {
        let batch: Vec<_> = batch.iter().map(|index| index + 1).collect();
        state.merge_changes(&Vec::from_iter(batch.iter().map(|index| changes[*index].clone())));
        json!({ "batch": batch, "expected": describe_routing(&state) })
    };
    let steps: Vec<_> = batches.into_iter().map(run_step).collect();
    json!({ "name": name, "cluster_id": state.get_cluster_id(), "changes": changes, "steps": steps })
}

fn build_directed_cases() -> Vec<Value> {
    let state = create_state(0);
    let sign_records = |records, signers: &[u8]| {
        approve_change(&Change::Records { cluster_id: state.get_cluster_id(), records }, signers)
    };
    let merge_into_copy = |changes: &[SignedChange]| {
        let mut state = state.clone();
        state.merge_changes(changes);
        state
    };
    let bootstrap = sign_records(
        vec![create_node(1, false), create_incarnation(1, 1), create_layout(1)],
        &[1, 2],
    );
    let initial = merge_into_copy(std::slice::from_ref(&bootstrap));
    let rotation = initial.propose_rotation(create_operators([4, 5, 6]));
    let approved = approve_change(&rotation, &[1, 2, 4, 5]);
    let old_form = approve_change(&propose_old_rotation(&initial, [4, 5, 6]), &[1, 2]);
    let follow_in_old_form = |rotation: &SignedChange, signers: &[u8]| {
        let rotated = merge_into_copy(&[bootstrap.clone(), rotation.clone()]);
        approve_change(&propose_old_rotation(&rotated, [7, 8, 9]), signers)
    };
    let fork =
        approve_change(&initial.propose_rotation(create_operators([7, 8, 9])), &[1, 2, 7, 8]);
    let fencing = sign_records(vec![create_incarnation(2, 2), create_layout(2)], &[1, 2]);
    let adoption = sign_records(fencing.propose_adoption().unwrap(), &[4, 5]);
    let lifting = sign_records(vec![fencing.propose_lift()], &[4, 5]);
    let removal = sign_records(vec![create_node(2, true)], &[1, 2]);
    let retirement = Record::RetireLayout(initial.get_newest_layout().unwrap().get_id());
    let upgrade =
        submit_change(&initial, &initial.propose_rotation(create_operators([1, 2, 3])), &[1, 2]);
    let replacement = initial.propose_records(vec![create_incarnation(3, 3)]);
    let outdated = submit_change(&initial, &replacement, &[1, 2]);
    let upgraded = merge_into_copy(&[bootstrap.clone(), upgrade.clone()]);
    let cases = [
        (
            "invalid submissions",
            proposals::list_invalid_submissions(&initial)
                .into_iter()
                .map(|(change, _)| change)
                .collect(),
        ),
        (
            "proposals from before a rotation to the same operators",
            vec![
                upgrade.clone(),
                fencing.clone(),
                outdated,
                follow_in_old_form(&upgrade, &[1, 2, 7, 8]),
                submit_change(&upgraded, &replacement, &[2, 3]),
            ],
        ),
        (
            "rotation without a submission",
            vec![
                SignedChange { submission: None, ..upgrade },
                submit_change(&initial, &rotation, &[4, 5, 1, 2]),
            ],
        ),
        ("unknown content", releases::list_later_changes(&initial).into()),
        ("newer client", vec![releases::sign_unknown_content(&initial, ["99.0.0"; 2])]),
        ("fork", vec![approved.clone(), fork]),
        (
            "rotation without the new quorum",
            vec![approve_change(&rotation, &[1, 2, 4]), approved.clone()],
        ),
        ("rotation without the old quorum", vec![approve_change(&rotation, &[1, 4, 5])]),
        (
            "two rotations of the old form",
            vec![old_form.clone(), follow_in_old_form(&old_form, &[4, 5])],
        ),
        (
            "old form after the new form",
            vec![
                approved.clone(),
                follow_in_old_form(&approved, &[4, 5]),
                follow_in_old_form(&approved, &[4, 5, 7, 8]),
            ],
        ),
        ("change of retired operators", vec![approved.clone(), fencing.clone()]),
        ("adopted fencing", vec![fencing.clone(), approved.clone(), adoption]),
        ("lifted fencing", vec![fencing.clone(), approved.clone(), lifting]),
        ("omitted removal", vec![removal, approved.clone()]),
        (
            "omitted retirement",
            vec![sign_records(vec![create_layout(2), retirement], &[1, 2]), approved],
        ),
        (
            "tie of the old form",
            [3, 9, 4].map(|key| sign_records(vec![create_incarnation(2, key)], &[1, 2])).into(),
        ),
    ];
    let build_in_order = |(name, changes): (_, Vec<_>)| {
        let history = [vec![bootstrap.clone()], changes].concat();
        build_case(name, &history, (0..history.len()).map(|index| vec![index]).collect())
    };
    cases.map(build_in_order).into()
}

#[test]
fn committed_corpus_is_current() {
    let random_cases = (0..24).map(|seed| {
        let rng = &mut ChaCha12Rng::seed_from_u64(seed);
        let history = draw_history(rng);
        let batches = match seed % 2 {
            0 => (0..history.len()).map(|index| vec![index]).collect(),
            _ => draw_batches(rng, history.len()),
        };
        build_case(&format!("seed {seed}"), &history, batches)
    });
    let cases = build_directed_cases().into_iter().chain(random_cases);
    let generated: String = cases.map(|case| format!("{case}\n")).collect();
    if env::var_os("KEYMEND_UPDATE_DOCS").is_some() {
        fs::write(PATH, &generated).unwrap();
    }
    let is_current = fs::read_to_string(PATH).unwrap() == generated;
    assert!(is_current, "{PATH} is outdated; rerun with KEYMEND_UPDATE_DOCS=1");
}
