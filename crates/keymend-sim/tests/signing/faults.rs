//! Silent, disconnected, restarted and outdated holders, and an unreliable network.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_crypto::ecdsa::SetupId;
use keymend_protocol::NodeId;
use keymend_protocol::api::{AttemptHint, ErrorCode, Operation};
use keymend_protocol::sign::{Refusal, SetupStep, SignMessage};

use crate::fixture::{DEADLINE, Fixture, WIDE_AREA_DELAY, get_proposal};

/// S5: every pair of other holders stops at the moment of a request.
#[test]
fn signs_with_two_silent_holders() {
    for scheme in Scheme::ALL {
        for (first, second) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
            let mut fixture = Fixture::with_delay(scheme, WIDE_AREA_DELAY);
            let healthy_latency = fixture.sign_payload();
            fixture.cluster.run_for(Duration::from_secs(1));
            let silent = [fixture.peers[first], fixture.peers[second]];
            fixture.set_interceptor(move |from, _, _| !silent.contains(&from));
            // The spare holders are probed, so one hedge is enough.
            assert!(
                fixture.sign_payload() <= healthy_latency + 4 * WIDE_AREA_DELAY,
                "{scheme}, {silent:?}"
            );
            // By now the first probes are overdue, even if that request needed no hedge.
            fixture.cluster.run_for(WIDE_AREA_DELAY);
            assert!(
                fixture.sign_payload() < healthy_latency + WIDE_AREA_DELAY,
                "silent holders are avoided"
            );
            fixture.assert_no_open_session();
        }
    }
}

/// S5: two holders answer probes, and withhold one kind of message from the attempts that choose them.
#[test]
fn signs_with_two_withholding_holders() {
    type IsWithheld = fn(&SignMessage) -> bool;
    let cases: [(Scheme, IsWithheld); 4] = [
        (Scheme::Ed25519, |message| matches!(message, SignMessage::FrostShare { .. })),
        (Scheme::EcdsaSecp256k1, |message| matches!(message, SignMessage::EcdsaRound1 { .. })),
        (Scheme::EcdsaSecp256k1, |message| matches!(message, SignMessage::EcdsaRound2 { .. })),
        (Scheme::EcdsaSecp256k1, |message| matches!(message, SignMessage::EcdsaFragment { .. })),
    ];
    for (scheme, is_withheld) in cases {
        let mut fixture = Fixture::with_delay(scheme, WIDE_AREA_DELAY);
        fixture.corrupt_chosen_holders(move |message| !is_withheld(message));
        assert!(fixture.sign_payload() < DEADLINE, "{scheme}");
        assert!(fixture.count_attempts() >= 3);
        fixture.assert_no_open_session();
    }
}

/// Returns the hint of a client that has waited `age` for `failed_node`.
fn build_hint(age: Duration, failed_node: NodeId) -> AttemptHint {
    let (age_ms, failed_nodes) = (age.as_millis() as u32, [Some(failed_node), None]);
    AttemptHint { age_ms, failed_nodes, ..Default::default() }
}

/// S5: a coordinator's zone falls silent just before it answers, and the client asks another holder.
#[test]
fn avoids_zone_of_previous_coordinator() {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, WIDE_AREA_DELAY);
    // Of the 3 zones, one has nodes 1 and 4.
    let silent = [NodeId(1), NodeId(4)];
    for successor in [2, 3, 5, 2, 3, 5].map(NodeId) {
        let request = fixture.create_request();
        fixture.cluster.send_request(silent[0], request.clone());
        fixture.cluster.run_for(3 * WIDE_AREA_DELAY);
        fixture.set_interceptor(move |from, _, _| !silent.contains(&from));
        fixture.coordinator = successor;
        let handle =
            fixture.start_hinted_request(request, build_hint(3 * WIDE_AREA_DELAY, silent[0]));
        assert!(fixture.wait_for_signature(handle) < 5 * WIDE_AREA_DELAY, "no hedge is needed");
        fixture.set_interceptor(|_, _, _| true);
        fixture.assert_no_open_session();
    }
}

/// S5: with 60 ms between zones, a client's hedge has no time to detect a second silent holder.
#[test]
fn survives_second_silent_holder_in_final_retry() {
    let delay = Duration::from_millis(30);
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, delay);
    fixture.coordinator = NodeId(2);
    for silent in [[1, 3], [1, 4], [1, 5], [5, 1], [5, 3], [5, 4]].map(|pair| pair.map(NodeId)) {
        let request = fixture.create_request();
        fixture.cluster.send_request(silent[0], request.clone());
        fixture.cluster.run_for(4 * delay);
        fixture.set_interceptor(move |from, _, _| !silent.contains(&from));
        fixture.cluster.run_for(delay);
        let handle = fixture.start_hinted_request(request, build_hint(5 * delay, silent[0]));
        assert!(fixture.wait_for_signature(handle) < DEADLINE - 5 * delay, "{silent:?}");
        fixture.set_interceptor(|_, _, _| true);
        fixture.assert_no_open_session();
        // This request probes the holders that were silent.
        fixture.sign_payload();
        fixture.cluster.run_for(Duration::from_secs(2));
    }
}

/// A replacement would refuse the keys that it has not repaired, and each refusal costs a round trip.
#[test]
fn avoids_recovering_holder_until_it_has_recovered() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let replaced = fixture.peers[0];
    fixture.cluster.replace_node(replaced);
    fixture.cluster.set_disk_step_time(replaced, Duration::from_millis(500));
    while fixture.cluster.get_stored_entry(replaced, fixture.key.record.key_id).is_none() {
        assert!(fixture.cluster.get_node(replaced).is_warming_up());
        let attempt_count = fixture.count_attempts();
        fixture.sign_payload();
        assert_eq!(fixture.count_attempts(), attempt_count + 1);
        fixture.cluster.run_for(Duration::from_millis(20));
    }
    fixture.cluster.wait_until_ready();
    fixture.cluster.run_for(Duration::from_secs(2));
    for _ in 0..20 {
        fixture.sign_payload();
    }
    assert!(fixture.count_signed_events(replaced) > 0);
    assert!(!fixture.cluster.get_node(replaced).is_warming_up());
}

#[test]
fn is_not_ready_until_the_backlog_of_its_start_has_drained() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let coordinator = fixture.coordinator;
    fixture.restart_node(coordinator);
    fixture.cluster.wait_until_ready();
    fixture.cluster.set_job_time(coordinator, Duration::from_millis(100));
    for is_starting in [true, false] {
        let handle = fixture.start_requests(1)[0];
        let mut was_unready = false;
        while fixture.cluster.find_reply(handle).is_none() {
            was_unready |= !fixture.cluster.get_node(coordinator).get_status().is_ready;
            fixture.cluster.run_for(Duration::from_millis(5));
        }
        assert_eq!(was_unready, is_starting);
        assert!(fixture.cluster.get_node(coordinator).get_status().is_ready);
        fixture.cluster.run_for(Duration::from_secs(10));
    }
}

/// S5: the hedge does not cancel the first attempt.
#[test]
fn finishes_overdue_attempt() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::FrostShare { .. }));
    let handle = fixture.start_requests(1)[0];
    fixture.cluster.run_for(Duration::from_millis(60));
    assert!(fixture.count_attempts() >= 2);
    for (from, to, message) in fixture.take_messages() {
        if matches!(message, SignMessage::FrostShare { attempt_id, .. } if attempt_id.number == 0) {
            fixture.cluster.inject_message(from, to, message);
        }
    }
    fixture.wait_for_signature(handle);
}

#[test]
fn retries_at_once_after_refusal() {
    for reason in [Refusal::Busy, Refusal::VersionMissing(Vec::new()), Refusal::UnknownNonce] {
        let mut fixture = Fixture::new(Scheme::Ed25519);
        fixture.corrupt_chosen_holders(move |message| {
            if let SignMessage::FrostShare { attempt_id, .. } = *message {
                *message = SignMessage::Refusal { attempt_id, reason: reason.clone() };
            }
            true
        });
        assert!(fixture.sign_payload() < Duration::from_millis(15), "no hedge timeout has passed");
        assert_eq!(fixture.count_attempts(), 3);
    }
}

#[test]
fn retries_at_once_after_link_loss() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        fixture.set_interceptor(|_, _, message| {
            get_proposal(message).is_none_or(|proposal| proposal.attempt_id.number > 0)
        });
        let handle = fixture.start_requests(1)[0];
        fixture.cluster.run_for(Duration::from_millis(2));
        let (_, signer, _) = fixture.take_first_start();
        fixture.cluster.crash_node(signer);
        assert!(
            fixture.wait_for_signature(handle) < Duration::from_millis(15),
            "no hedge timeout has passed"
        );
    }
}

/// P6
#[test]
fn fails_without_quorum_and_resumes() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        let [_, silent @ ..] = fixture.peers;
        fixture.set_interceptor(move |from, _, _| !silent.contains(&from));
        let error = fixture.expect_failure();
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains(&format!("node_id {} is silent", silent[0])), "{error}");
        fixture.assert_no_open_session();
        fixture.set_interceptor(|_, _, _| true);
        assert!(fixture.sign_payload() < DEADLINE);

        silent.into_iter().for_each(|peer| fixture.cluster.crash_node(peer));
        let error = fixture.expect_failure();
        assert!(
            error.message.contains(&format!("node_id {} is not connected", silent[0])),
            "{error}"
        );
    }
}

/// With exactly 3 holders, the same quorum has to be tried again.
#[test]
fn signs_when_any_one_message_is_lost() {
    for (scheme, message_count) in [(Scheme::Ed25519, 8), (Scheme::EcdsaSecp256k1, 14)] {
        let mut fixture = Fixture::new(scheme);
        fixture.keep_three_holders();
        for lost_index in 0..message_count {
            let mut indexes = 0..;
            fixture.set_interceptor(move |_, _, _| indexes.next() != Some(lost_index));
            assert!(fixture.sign_payload() < DEADLINE, "{scheme}, message {lost_index}");
        }
        fixture.assert_no_open_session();
    }
}

#[test]
fn tolerates_duplicated_and_reordered_messages() {
    for scheme in Scheme::ALL {
        let mut fixture = Fixture::new(scheme);
        fixture.set_interceptor(|_, _, _| false);
        let handles = fixture.start_requests(20);
        // Each message arrives twice, and those of one step arrive in reverse order.
        for _ in 0..12 {
            fixture.cluster.run_for(Duration::from_millis(1));
            for (from, to, message) in fixture.take_messages().into_iter().rev() {
                fixture.cluster.inject_message(from, to, message.clone());
                fixture.cluster.inject_message(from, to, message);
            }
        }
        for handle in handles {
            fixture.wait_for_signature(handle);
        }
        let signed_count: usize =
            fixture.peers.into_iter().map(|peer| fixture.count_signed_events(peer)).sum();
        assert_eq!(signed_count, 2 * 20, "{scheme}: one attempt for each request");
        assert_eq!(fixture.list_alarms(), []);
    }
}

#[test]
fn accepts_round1_ahead_of_proposal() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.lose_next_start();
    let handle = fixture.start_requests(1)[0];
    fixture.cluster.run_for(Duration::from_millis(8));
    let (from, to, start) = fixture.take_first_start();
    fixture.cluster.inject_message(from, to, start);
    fixture.wait_for_signature(handle);
    assert_eq!(fixture.count_attempts(), 1);
}

fn list_setup_ids(fixture: &mut Fixture) -> BTreeSet<SetupId> {
    fixture.take_messages();
    fixture.sign_payload();
    let find_id = |(_, _, message)| match message {
        SignMessage::EcdsaStart { round1: Some(message), .. }
        | SignMessage::EcdsaRound1 { message, .. } => Some(message.setup_id),
        _ => None,
    };
    fixture.take_messages().into_iter().filter_map(find_id).collect()
}

/// S1, S3
#[test]
fn keeps_setup_across_reconnection_but_not_restart() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.keep_three_holders();
    let original = list_setup_ids(&mut fixture);
    assert_eq!(original.len(), 3);
    fixture.cluster.disconnect_nodes(fixture.coordinator, fixture.peers[0]);
    fixture.cluster.run_for(Duration::from_secs(1));
    assert_eq!(list_setup_ids(&mut fixture), original);
    fixture.restart_node(fixture.peers[0]);
    assert_eq!(list_setup_ids(&mut fixture).intersection(&original).count(), 1);
}

/// S3: the node is not ready without its setups, and a waiting request builds those that it needs.
#[test]
fn builds_setup_for_waiting_request() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.keep_three_holders();
    fixture.set_interceptor(|_, _, message| match message {
        SignMessage::Setup { is_urgent, step, .. } => {
            *is_urgent || matches!(**step, SetupStep::Confirmation(_))
        }
        _ => true,
    });
    let restarted = fixture.peers[0];
    fixture.restart_node(restarted);
    assert!(!fixture.can_sign_with(restarted, fixture.coordinator));
    assert!(fixture.sign_payload() < DEADLINE);
    assert!(fixture.can_sign_with(restarted, fixture.coordinator));
}

#[test]
fn builds_setups_when_each_step_is_lost_once() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    let mut seen = Vec::new();
    fixture.set_interceptor(move |from, to, message| {
        let SignMessage::Setup { step, .. } = message else { return true };
        let key = (from, to, std::mem::discriminant(&**step));
        let is_repeated = seen.contains(&key);
        seen.push(key);
        is_repeated
    });
    // This node initiates some of its setups, and responds in the others.
    let restarted = NodeId(3);
    fixture.restart_node(restarted);
    fixture.cluster.run_for(Duration::from_secs(6));
    for peer in fixture.key.record.holders.into_iter().filter(|holder| *holder != restarted) {
        assert!(fixture.can_sign_with(restarted, peer) && fixture.can_sign_with(peer, restarted));
    }
}

/// S7: every request succeeds while refreshes commit and erase versions at different times.
#[test]
fn signs_during_refreshes() {
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        let mut fixture = Fixture::with_delay(scheme, Duration::from_millis(3));
        let mut handles = Vec::new();
        for _ in 0..4 {
            let refresh =
                fixture.cluster.create_request(Operation::RefreshKey(fixture.key.record.key_id));
            fixture.cluster.send_request(fixture.peers[0], refresh);
            for _ in 0..60 {
                handles.extend(fixture.start_requests(1));
                fixture.cluster.run_for(Duration::from_millis(1));
            }
        }
        for handle in handles {
            assert!(fixture.wait_for_signature(handle) < DEADLINE);
        }
        let is_mismatch = |(.., message): &(_, _, _)| {
            matches!(message, SignMessage::Refusal { reason: Refusal::VersionMissing(_), .. })
        };
        assert!(
            fixture.take_messages().iter().any(is_mismatch),
            "{scheme}: no attempt met another version"
        );
    }
}

/// S7: the other holders have a version that the coordinator lacks, so one of them coordinates.
#[test]
fn hands_request_back_when_stale() {
    let mut fixture = Fixture::new(Scheme::Ed25519);
    let coordinator = fixture.coordinator;
    fixture.set_interceptor(move |from, _, message| {
        if let Some(proposal) = get_proposal(message).filter(|_| from == coordinator) {
            proposal.version.0[0] ^= 1;
        }
        if let SignMessage::Refusal { reason: Refusal::VersionMissing(versions), .. } = message {
            versions[0].0[1] ^= 1;
        }
        true
    });
    assert!(fixture.sign_payload() < DEADLINE);
    let mut messages = fixture.take_messages().into_iter();
    assert!(
        messages.any(|(from, _, message)| from != coordinator
            && matches!(message, SignMessage::FrostStart(_)))
    );
}

/// S5, S6: 3 zones are 60 ms apart, one node coordinates 600 ECDSA requests per second for a key,
/// and the zone with 2 of its holders is cut off.
#[test]
fn keeps_hot_key_within_deadline_when_distant_zone_is_cut_off() {
    let mut fixture = Fixture::with_delay(Scheme::EcdsaSecp256k1, Duration::from_millis(30));
    // The zones are {1, 4}, {2, 5} and {3}.
    for (sender, recipient) in [(1, 4), (4, 1), (2, 5), (5, 2)] {
        fixture.cluster.set_link_delay(NodeId(sender), NodeId(recipient), Duration::from_millis(1));
    }
    fixture.cluster.run_for(Duration::from_secs(30));
    fixture.coordinator = NodeId(1);
    let mut handles = Vec::new();
    for step in 0..300 {
        if step == 100 {
            fixture.cluster.partition_nodes(&[NodeId(2), NodeId(5)]);
        }
        handles.extend(fixture.start_requests(3));
        fixture.cluster.run_for(Duration::from_millis(5));
    }
    let latencies: Vec<_> =
        handles.into_iter().map(|handle| fixture.wait_for_signature(handle)).collect();
    assert!(latencies.iter().all(|latency| *latency < DEADLINE), "{:?}", latencies.iter().max());
    assert!(
        latencies[600..].iter().all(|latency| *latency < Duration::from_millis(125)),
        "no request stays queued"
    );
}

/// No 3 of the 4 running holders are linked pairwise.
#[test]
fn fails_cheaply_without_a_linked_quorum() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.coordinator = NodeId(1);
    fixture.cluster.crash_node(NodeId(5));
    for pair in [[1, 2], [3, 4]].map(|pair| pair.map(NodeId)) {
        fixture.cluster.block_direction(pair[0], pair[1]);
        fixture.cluster.block_direction(pair[1], pair[0]);
        fixture.cluster.disconnect_nodes(pair[0], pair[1]);
    }
    fixture.cluster.run_for(Duration::from_secs(1));
    assert_eq!(fixture.expect_failure().code, ErrorCode::Unavailable);
    assert_eq!(fixture.count_attempts(), 1);
}
