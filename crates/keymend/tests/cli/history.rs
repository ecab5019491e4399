//! The order of `cluster history`.

use keymend_api::ClusterFile;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{
    Change, ClusterState, Member, OperatorSet, Record, SignedChange, plan_layout,
};
use keymend_protocol::{ClusterId, NodeId};
use serde_json::Value;

use crate::approval::create_cluster;
use crate::support::{APPROVAL, Workspace};

fn list_entries(workspace: &Workspace) -> Vec<Value> {
    let output = workspace.run_command("cluster history --offline --json");
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn freezes_are_in_the_order_of_their_times() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let freeze = "freeze cluster --operator-key operator-3.key";
    let commands = [
        &format!("layout set-rate 1 {APPROVAL}"),
        freeze,
        &format!("unfreeze --all {APPROVAL}"),
        freeze,
    ];
    let expected = commands.map(|command| workspace.run_json(command)["digest"].take());
    let entries = list_entries(&workspace);
    assert!(entries[1..].iter().map(|entry| &entry["digest"]).eq(&expected), "{entries:?}");
    assert!(entries[1..].iter().all(|entry| entry["submitted_at_ms"].is_u64()));
}

/// Release 0.1.0 signed no times.
#[test]
fn changes_without_a_time_follow_those_that_they_replace() {
    let operator = SigningKey::from_seed(&[1; 32]);
    let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
    let genesis = SignedChange::encode_change(None, &Change::Genesis { nonce: [0; 16], operators });
    let cluster_id = ClusterId(genesis.compute_digest().0);
    let mut state = ClusterState::from_changes(cluster_id, &[genesis]).unwrap();
    let members = (1..=9).map(|id| Member { node_id: NodeId(id), zone: id.to_string() });
    let first = Record::Layout(plan_layout(None, &Vec::from_iter(members)).unwrap());
    for node_id in 0..=4 {
        let layout = match node_id {
            0 => first.clone(),
            _ => state.propose_layout(&[], &[NodeId(node_id)]).unwrap(),
        };
        let mut signed = SignedChange::encode_change(None, &state.propose_records(vec![layout]));
        signed.add_approval(&operator);
        assert_eq!(state.merge_changes(&[signed]).refused, []);
    }
    let workspace = Workspace::new();
    ClusterFile::from_state(&state).save(workspace.get_path("cluster.json")).unwrap();
    let entries = list_entries(&workspace);
    assert_eq!(entries.len(), 6);
    for (node_id, entry) in (1..).zip(&entries[2..]) {
        let expected = format!("  Node {node_id} leaves, and its keys move to other nodes.");
        assert_eq!(entry["effects"][1], expected);
    }
}
