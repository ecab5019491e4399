//! The checks reject violations in states that few seeds reach.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId, RequestHandle};

use super::{CheckResult, Checker};
use crate::cluster::Observation;
use crate::{Cluster, RareState, Verdict};

/// Creates a key on 5 of `node_count` nodes. The checker has not seen the response yet.
fn create_key(node_count: u32) -> (Cluster, Checker, RequestHandle, KeyId) {
    let (mut cluster, mut checker) = (Cluster::with_node_count(node_count), Checker::default());
    cluster.start_recording();
    let request = cluster.create_key_request(Scheme::Ed25519);
    let handle = cluster.send_request(NodeId(1), request.clone());
    checker.record_request(handle, request, NodeId(1));
    run_without_responses(&mut cluster, &mut checker).unwrap();
    let key_id = *checker.keys.keys().next().unwrap();
    (cluster, checker, handle, key_id)
}

/// Runs for 10 s, and checks every observation except the responses to clients.
fn run_without_responses(cluster: &mut Cluster, checker: &mut Checker) -> CheckResult {
    let (end, mut observations) = (cluster.get_time() + Duration::from_secs(10), Vec::new());
    while cluster.step(end) {
        cluster.swap_observations(&mut observations);
        for (machine_id, observation) in observations.drain(..) {
            if !matches!(observation, Observation::Responded(_)) {
                checker.check_observation(cluster, machine_id, &observation, &mut Vec::new())?;
            }
        }
    }
    Ok(())
}

#[test]
fn key_that_was_confirmed_with_three_faulty_holders_must_survive_after_a_recovery() {
    let (mut cluster, mut checker, handle, key_id) = create_key(5);
    checker.byzantine = [NodeId(2), NodeId(3)].into_iter().collect();
    checker.record_loss(&cluster, NodeId(4), None);
    cluster.set_frame_hook(|_, _, frame| match frame.message {
        Message::Link(_) => Verdict::Deliver,
        _ => Verdict::Drop,
    });
    cluster.replace_node(NodeId(4));
    checker.check_reply(&cluster, handle).unwrap();
    assert_eq!(checker.coverage.get_count(RareState::ConfirmedWithThreeFaultyHolders), 1);
    run_without_responses(&mut cluster, &mut checker).unwrap();
    assert_eq!(checker.find_fatal_loss(&cluster), None);

    cluster.clear_frame_hook();
    run_without_responses(&mut cluster, &mut checker).unwrap();
    assert_eq!(checker.find_fatal_loss(&cluster), None);
    cluster.corrupt_entry(NodeId(4), key_id);
    assert_eq!(checker.check_keys_survive(&cluster).unwrap_err().rule, "P7");
}

#[test]
fn forwarding_records_of_other_nodes_do_not_confirm_a_key() {
    let (cluster, mut checker, handle, key_id) = create_key(7);
    checker.check_reply(&cluster, handle).unwrap();
    let other_holders = &cluster.get_holders(key_id)[1..];
    let history = checker.keys.get_mut(&key_id).unwrap().versions.values_mut().next().unwrap();
    history.settled_by = cluster
        .list_nodes()
        .into_iter()
        .filter(|node_id| !other_holders.contains(node_id))
        .collect();
    assert_eq!(checker.check_reply(&cluster, handle).unwrap_err().rule, "V2");
}
