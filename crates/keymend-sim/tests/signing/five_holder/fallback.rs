//! A faulty holder forces the three-holder protocol, within the deadline, and causes nothing worse.

use keymend_protocol::api::Operation;
use keymend_sim::create_sign_arguments;

use super::*;
use crate::fixture::{DEADLINE, WIDE_AREA_DELAY};

/// Half of the round trip between regions.
const REGION_DELAY: Duration = Duration::from_millis(30);

fn list_zone_members(cluster: &Cluster, node_id: NodeId) -> Vec<NodeId> {
    let nodes = cluster.get_cluster_state().get_nodes();
    nodes.keys().copied().filter(|other| nodes[other].zone == nodes[&node_id].zone).collect()
}

fn create_fixture_with_zone_delay(delay: Duration) -> Fixture {
    let mut fixture = create_fixture_with(ClusterOptions { link_delay: delay, ..build_options() });
    for sender in fixture.cluster.list_nodes() {
        for recipient in list_zone_members(&fixture.cluster, sender) {
            fixture.cluster.set_link_delay(sender, recipient, build_options().link_delay);
        }
    }
    fixture.cluster.run_for(Duration::from_secs(3));
    fixture
}

/// Runs `test` concurrently for round trips of 0.5, 40 and 60 ms.
fn run_with_each_delay(test: impl Fn(Duration) + Sync) {
    let test = &test;
    std::thread::scope(|scope| {
        for delay in [build_options().link_delay, WIDE_AREA_DELAY, REGION_DELAY] {
            let builder = std::thread::Builder::new().name(format!("link_delay {delay:?}"));
            builder.spawn_scoped(scope, move || test(delay)).unwrap();
        }
    });
}

#[test]
fn requests_meet_the_deadline_when_a_holder_or_its_zone_falls_silent() {
    run_with_each_delay(|delay| {
        for (offset, is_whole_zone) in (0..4).flat_map(|offset| [(offset, false), (offset, true)]) {
            let mut fixture = create_fixture_with_zone_delay(delay);
            fixture.assert_signer_count(5);
            // The power fails while attempts are in each of their rounds.
            let mut handles = Vec::new();
            for _ in 0..12 {
                handles.extend(fixture.start_requests(1));
                fixture.cluster.run_for(delay / 3);
            }
            let holder = fixture.peers[offset];
            for node_id in list_zone_members(&fixture.cluster, holder) {
                if node_id == holder || (is_whole_zone && node_id != fixture.coordinator) {
                    fixture.cluster.cut_power(node_id);
                }
            }
            let later = fixture.sign_at_intervals(60);
            let earlier: Vec<_> =
                handles.into_iter().map(|handle| fixture.wait_for_signature(handle)).collect();
            println!(
                "delay {delay:?}, holder {holder}, zone {is_whole_zone}: {earlier:?}, {later:?}"
            );
            assert!(earlier.into_iter().chain([later]).all(|latency| latency <= DEADLINE));
            fixture.take_messages();
            fixture.sign_payload();
            assert!(fixture.take_five_holder_messages().is_empty());
            fixture.assert_no_open_session();
        }
    });
}

#[test]
fn blank_holder_rejoins_without_delaying_or_failing_an_attempt() {
    // The owner of 6 triples, and a node that owns none.
    for (replaced, coordinator) in [(NodeId(1), NodeId(3)), (NodeId(5), NodeId(1))] {
        let mut fixture = create_fixture();
        fixture.coordinator = coordinator;
        fixture.cluster.replace_node(replaced);
        fixture.take_messages();
        for _ in 0..100 {
            let latency = fixture.sign_payload();
            assert!(latency < Duration::from_millis(5), "{latency:?}");
            fixture.cluster.run_for(DISTRIBUTION_TIME / 100);
        }
        let mut messages = fixture.take_five_holder_messages().into_iter();
        assert!(!messages.any(|(.., message)| matches!(message, FiveHolderMessage::Abort { .. })));
        fixture.assert_signer_count(5);
        fixture.coordinator = replaced;
        fixture.assert_signer_count(5);
    }
}

/// The request arrives before the seeds. No setup completes, or only the coordinator's do.
#[test]
fn request_that_waits_for_setups_uses_five_holders_when_their_seeds_arrive() {
    for has_coordinator_setups in [false, true] {
        let mut fixture = create_fixture();
        let coordinator = fixture.coordinator;
        fixture.set_interceptor(move |sender, recipient, message| {
            !matches!(message, SignMessage::Setup { .. })
                || (has_coordinator_setups && [sender, recipient].contains(&coordinator))
        });
        fixture.key.record.holders.into_iter().for_each(|id| fixture.cluster.restart_node(id));
        fixture.cluster.run_for(Duration::from_millis(100));
        let latency = fixture.sign_payload();
        assert!(latency < Duration::from_secs(1), "{has_coordinator_setups}: {latency:?}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Misbehavior {
    WrongPoint,
    InvalidPoint,
    WrongContext,
    WrongFragment,
    Abort,
    WithheldPoint,
    WithheldFragment,
}

impl Misbehavior {
    /// Edits `message`, and returns false to withhold it.
    fn apply_to(self, message: &mut FiveHolderMessage) -> bool {
        use FiveHolderMessage::{Fragment, Point};
        match (self, &mut *message) {
            (Self::WrongPoint, Point { nonce, .. }) => nonce.point.0[0] ^= 1,
            (Self::InvalidPoint, Point { nonce, .. }) => nonce.point.0[0] = 0,
            (Self::WrongContext, Point { nonce, .. }) => nonce.context[0] ^= 1,
            (Self::WrongFragment, Fragment { fragment, .. }) => fragment.numerator[31] ^= 1,
            (Self::Abort, &mut Fragment { attempt_id, .. }) => {
                *message = FiveHolderMessage::Abort { attempt_id }
            }
            (Self::WithheldPoint, Point { .. }) | (Self::WithheldFragment, Fragment { .. }) => {
                return false;
            }
            _ => {}
        }
        true
    }
}

mod corrupt_holder_forces_the_fallback_for_its_own_keys_only {
    use super::Misbehavior::*;
    use super::*;

    fn check_each_delay(misbehavior: Misbehavior, is_selective: bool) {
        run_with_each_delay(|link_delay| {
            let options = ClusterOptions { node_count: 6, link_delay, ..build_options() };
            check_misbehavior(create_fixture_with(options), misbehavior, is_selective);
        });
    }

    #[test]
    fn with_wrong_point() {
        check_each_delay(WrongPoint, false);
    }

    #[test]
    fn with_invalid_point() {
        check_each_delay(InvalidPoint, false);
    }

    #[test]
    fn with_wrong_context() {
        check_each_delay(WrongContext, false);
    }

    #[test]
    fn with_wrong_fragment() {
        check_each_delay(WrongFragment, false);
    }

    #[test]
    fn with_abort() {
        check_each_delay(Abort, false);
    }

    #[test]
    fn with_withheld_point() {
        check_each_delay(WithheldPoint, false);
    }

    #[test]
    fn with_withheld_fragment() {
        check_each_delay(WithheldFragment, false);
    }

    #[test]
    fn with_wrong_point_for_one_peer() {
        check_each_delay(WrongPoint, true);
    }

    #[test]
    fn with_withheld_point_for_one_peer() {
        check_each_delay(WithheldPoint, true);
    }
}

fn check_misbehavior(mut fixture: Fixture, misbehavior: Misbehavior, is_selective: bool) {
    let [corrupt, victim, ..] = fixture.peers;
    let mut keys = std::iter::repeat_with(|| fixture.cluster.create_key(Scheme::EcdsaSecp256k1));
    let other_key = keys.find(|key| !key.record.holders.contains(&corrupt)).unwrap();
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    fixture.intercept_five_holder_messages(move |sender, recipient, message| {
        sender != corrupt || (is_selective && recipient != victim) || misbehavior.apply_to(message)
    });
    fixture.take_messages();
    let latency = fixture.sign_at_intervals(200);
    assert!(latency <= DEADLINE, "{latency:?}");
    let messages = fixture.take_five_holder_messages().into_iter();
    let start_count =
        messages.filter(|(.., message)| matches!(message, FiveHolderMessage::Start(_))).count();
    assert!(start_count / 4 <= 50, "{start_count} proposals");
    let count = count_five_holder_signatures(&mut fixture.cluster, fixture.coordinator, &other_key);
    assert!(count >= 9, "{count} of 10 signatures of another key had 5 signers");
    let alarms = fixture.list_alarms();
    assert!(alarms.iter().all(|(accused, _)| *accused == corrupt), "{alarms:?}");
    fixture.assert_no_open_session();
    fixture.intercept_five_holder_messages(|_, _, _| true);
    fixture.cluster.run_for(Duration::from_secs(3));
    fixture.assert_signer_count(5);
}

/// The fallback costs several times as much, so a long suspension overloads a busy key.
#[test]
fn single_fault_moves_only_a_few_requests_to_the_fallback() {
    for misbehavior in [Misbehavior::Abort, Misbehavior::WrongFragment] {
        let mut fixture = create_fixture();
        let mut is_first = true;
        fixture.intercept_five_holder_messages(move |_, _, message| {
            let is_fragment = matches!(message, FiveHolderMessage::Fragment { .. });
            !is_fragment || !std::mem::take(&mut is_first) || misbehavior.apply_to(message)
        });
        fixture.sign_at_intervals(200);
        let fallback_count = fixture.count_attempts();
        assert!((1..=12).contains(&fallback_count), "{misbehavior:?}: {fallback_count} of 200");
    }
}

#[test]
fn single_late_point_moves_only_a_few_requests_to_the_fallback() {
    let mut fixture = create_fixture();
    let (coordinator, mut is_first) = (fixture.coordinator, true);
    fixture.intercept_five_holder_messages(move |_, recipient, message| {
        let is_point =
            matches!(message, FiveHolderMessage::Point { .. } | FiveHolderMessage::Fragment { .. });
        !is_point || recipient != coordinator || !std::mem::take(&mut is_first)
    });
    fixture.sign_at_intervals(200);
    let fallback_count = fixture.count_attempts();
    assert!((1..=12).contains(&fallback_count), "{fallback_count} of 200");
}

#[test]
fn requests_meet_the_deadline_when_two_holders_lose_their_link() {
    for delay in [build_options().link_delay, WIDE_AREA_DELAY] {
        let mut fixture = create_fixture_with_zone_delay(delay);
        let [first, second, ..] = fixture.peers;
        fixture.cluster.block_direction(first, second);
        fixture.cluster.block_direction(second, first);
        for _ in 0..20 {
            let latency = fixture.sign_at_intervals(10);
            assert!(latency <= DEADLINE, "{latency:?} with delay {delay:?}");
            fixture.cluster.run_for(Duration::from_secs(1));
        }
    }
}

/// S10
#[test]
fn baseline_mode_of_one_holder_turns_the_protocol_off_for_its_keys() {
    let mut fixture = create_fixture();
    let holder = fixture.peers[0];
    fixture.cluster.set_ecdsa_mode(holder, EcdsaMode::Baseline);
    fixture.take_messages();
    fixture.restart_node(holder);
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    for coordinator in fixture.key.record.holders {
        fixture.coordinator = coordinator;
        fixture.assert_signer_count(3);
    }
    for (sender, recipient, message) in fixture.take_five_holder_messages() {
        let is_question = matches!(message, FiveHolderMessage::SeedCursor { .. });
        assert!(sender != holder && (recipient != holder || is_question), "{message:?}");
    }
}

/// T4: a holder with a slow volume logs the request only as one of 3 signers.
#[test]
fn replays_do_not_keep_the_request_out_of_the_log_of_a_fallback() {
    let Fixture { mut cluster, key, .. } = create_fixture();
    let [first, second, .., last] = key.record.holders;
    let [replayed, request] = [0, 1].map(|byte| {
        cluster.create_request(Operation::Sign(create_sign_arguments(&key, [byte; 32])))
    });
    let sync_time = Duration::from_millis(80);
    cluster.set_audit_timing(last, keymend_sim::AuditTiming { sync_time, ..Default::default() });
    for _ in 0..120 {
        cluster.execute_request(last, replayed.clone()).unwrap();
    }
    let earlier_count = cluster.get_audit_events(last).len();
    cluster.execute_request(last, request.clone()).unwrap();
    [first, second].into_iter().for_each(|holder| cluster.crash_node(holder));
    cluster.execute_request(last, request).unwrap();
    let events = cluster.get_audit_events(last)[earlier_count..].iter();
    let summaries = events.filter_map(|event| match event {
        AuditEvent::Signed { signers, request, .. } => Some((signers.len(), request.is_some())),
        _ => None,
    });
    assert_eq!(summaries.collect::<Vec<_>>(), [(5, false), (3, true)]);
}

/// The corrupt holder sends its point only to the coordinator, and only with its fragment.
#[test]
fn holder_that_answers_only_the_coordinator_makes_no_request_late() {
    let mut fixture = create_fixture_with(ClusterOptions {
        node_count: 6,
        link_delay: REGION_DELAY,
        ..build_options()
    });
    let (corrupt, mut points) = (fixture.peers[0], std::collections::BTreeMap::new());
    fixture.intercept_five_holder_messages(move |sender, _, message| {
        match message {
            FiveHolderMessage::Point { session_id, nonce } if sender == corrupt => {
                points.insert(session_id.attempt_id, nonce.clone());
                return false;
            }
            FiveHolderMessage::Fragment { attempt_id, nonce, .. } if sender == corrupt => {
                *nonce = points.remove(attempt_id)
            }
            _ => {}
        }
        true
    });
    let latency = fixture.sign_at_intervals(200);
    assert!(latency <= DEADLINE, "the fallback is late: {latency:?}");
}
