//! The operator changes that release 0.1.0 wrote to `tests/fixtures/format-1-governance`.

use serde_json::Value;

use super::*;

const DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/format-1-governance");

fn read_changes(name: &str) -> (ClusterId, Vec<SignedChange>) {
    let text = std::fs::read_to_string(format!("{DIRECTORY}/{name}")).unwrap();
    let mut file: Value = serde_json::from_str(&text).unwrap();
    let changes = serde_json::from_value(file["changes"].take()).unwrap();
    (serde_json::from_value(file["cluster_id"].take()).unwrap(), changes)
}

#[test]
fn history_of_release_0_1_0_keeps_its_effect_and_its_encoding() {
    let (cluster_id, changes) = read_changes("cluster.json");
    let state = ClusterState::from_changes(cluster_id, &changes).unwrap();
    assert_eq!(state.get_operator_chain().len(), 2);
    assert_eq!((state.get_incarnations().len(), state.get_clients().len()), (5, 2));
    assert!(state.is_key_destroyed(&"ab".repeat(40).parse().unwrap(), u64::MAX));
    // An adoption repeats the records, and its approvers compare their digest.
    for change in changes {
        assert_eq!(
            SignedChange::encode_change(None, &change.parse_body().unwrap()).body,
            change.body
        );
    }
}

/// T6
#[test]
fn rotation_of_release_0_1_0_is_history_but_no_submission() {
    let (cluster_id, earlier_changes) = read_changes("before-rotation.json");
    let (_, mut changes) = read_changes("cluster.json");
    let mut state = ClusterState::from_changes(cluster_id, &earlier_changes).unwrap();
    assert_eq!(state.clone().merge_changes(&changes).accepted.len(), 1);
    assert_eq!(state.merge_submission(&changes).refused[0].1, ChangeError::UnprovenRotation);

    let by_new_quorum = std::fs::read(format!("{DIRECTORY}/approval.proposal")).unwrap();
    changes.push(serde_json::from_slice(&by_new_quorum).unwrap());
    assert_eq!(state.merge_submission(&changes).accepted.len(), 2);
}
