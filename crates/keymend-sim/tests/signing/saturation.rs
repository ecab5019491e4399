//! S6: a coordinator with spare capacity, whose signers or links are saturated.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::{AttemptHint, ErrorCode};
use keymend_protocol::sign::SignMessage;

use crate::fixture::Fixture;
use crate::overload::start_batch;

/// Sends a request per `interval` for 15 s, and counts the signatures of the last 6 s. Nearly all
/// other requests of that period must be refused as `overloaded` after one wait in the queue.
fn count_sustained_signatures(fixture: &mut Fixture, interval: Duration) -> usize {
    let mut handles = Vec::new();
    for _ in 0..Duration::from_secs(15).div_duration_f32(interval) as usize {
        handles.extend(fixture.start_requests(1));
        fixture.cluster.run_for(interval);
        fixture.take_messages();
    }
    let handles = handles.split_off(handles.len() * 3 / 5);
    let (mut signed_count, mut refused_count) = (0, 0);
    for handle in &handles {
        match fixture.wait_for_result(*handle) {
            (Ok(_), _) => signed_count += 1,
            (Err(error), latency) => {
                refused_count +=
                    usize::from(error.code == ErrorCode::Overloaded && latency.as_millis() < 1050)
            }
        }
    }
    let other_count = handles.len() - signed_count - refused_count;
    assert!(other_count <= handles.len() / 10, "{other_count} requests timed out");
    signed_count
}

fn create_fixture(scheme: Scheme, holder_count: usize) -> Fixture {
    let mut fixture = Fixture::with_options(scheme, Default::default());
    fixture.peers[holder_count - 1..].iter().for_each(|peer| fixture.cluster.crash_node(*peer));
    fixture.cluster.run_for(Duration::from_millis(100));
    fixture
}

fn create_fixture_with_bandwidth(holder_count: usize, mbit_s: u32) -> Fixture {
    let mut fixture = create_fixture(Scheme::EcdsaSecp256k1, holder_count);
    for node_id in fixture.cluster.list_running_nodes() {
        fixture.cluster.set_bandwidth(node_id, Some(mbit_s));
    }
    fixture
}

#[test]
fn keeps_signing_when_only_the_signers_lack_cpu() {
    // A signature takes nearly 4 jobs of each signer.
    for (job_ms, min_count) in [(40, 30), (80, 12)] {
        let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
        fixture.keep_three_holders();
        for peer in &fixture.peers[..2] {
            fixture.cluster.set_job_time(*peer, Duration::from_millis(job_ms));
        }
        let count = count_sustained_signatures(&mut fixture, Duration::from_millis(40));
        assert!(count >= min_count, "{count} signatures at {job_ms} ms per job");
    }
}

/// The measured round trips follow a standing queue only after tens of seconds.
#[test]
fn long_saturation_causes_few_timeouts() {
    let mut fixture = create_fixture_with_bandwidth(3, 9);
    let mut handles = Vec::new();
    for _ in 0..3600 {
        handles.extend(fixture.start_requests(1));
        fixture.cluster.run_for(Duration::from_millis(16));
        fixture.take_messages();
    }
    let errors = handles.into_iter().filter_map(|handle| fixture.wait_for_result(handle).0.err());
    let count = errors.filter(|error| error.message.contains("found no 3 holders")).count();
    assert!(count <= 72, "{count} requests timed out");
}

/// A longer route looks like a queue until the measured round trip has followed it.
#[test]
fn longer_round_trips_cause_no_refusal() {
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        for holder_count in [3, 5] {
            let mut fixture = create_fixture(scheme, holder_count);
            fixture.sign_payload();
            set_round_trips(&mut fixture, Duration::from_millis(140));
            let count = count_failures(&mut fixture, 150, Duration::from_millis(33));
            assert_eq!(count, 0, "{scheme} with {holder_count} holders");
        }
    }
}

/// Five holders have enlarged the window. After a silence, only two of them return.
#[test]
fn window_restarts_small_after_a_silence() {
    let mut fixture = create_fixture(Scheme::EcdsaSecp256k1, 5);
    fixture.cluster.run_for(Duration::from_secs(4));
    let handles = start_batch(&mut fixture, 900);
    fixture.wait_for_signature(handles[300]);
    fixture.peers.iter().for_each(|peer| fixture.cluster.pause_node(*peer));
    fixture.cluster.run_for(Duration::from_millis(400));
    for peer in &fixture.peers[..2] {
        fixture.cluster.resume_node(*peer);
    }
    // No session ends, so the window cannot grow.
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::EcdsaFragment { .. }));
    let earlier_count = fixture.count_attempts();
    fixture.cluster.run_for(Duration::from_millis(100));
    let count = fixture.count_attempts() - earlier_count;
    assert!((1..=48).contains(&count), "{count} attempts");
}

fn set_round_trips(fixture: &mut Fixture, round_trip: Duration) {
    for sender in fixture.key.record.holders {
        for recipient in fixture.key.record.holders {
            fixture.cluster.set_link_delay(sender, recipient, round_trip / 2);
        }
    }
}

/// Sends `request_count` requests with a deadline.
fn count_failures(fixture: &mut Fixture, request_count: usize, interval: Duration) -> usize {
    let hint = AttemptHint { remaining_ms: Some(10_000), ..Default::default() };
    let mut handles = Vec::new();
    for _ in 0..request_count {
        let request = fixture.create_request();
        handles.push(fixture.start_hinted_request(request, hint));
        fixture.cluster.run_for(interval);
    }
    handles.into_iter().filter(|handle| fixture.wait_for_result(*handle).0.is_err()).count()
}

fn count_batch_failures(holder_count: usize, mbit_s: u32) -> usize {
    let mut fixture = create_fixture_with_bandwidth(holder_count, mbit_s);
    let handles = start_batch(&mut fixture, 150);
    handles.into_iter().filter(|handle| fixture.wait_for_result(*handle).0.is_err()).count()
}

#[test]
fn batch_completes_on_saturated_links() {
    for (holder_count, mbit_s) in [(3, 10), (3, 14), (4, 20)] {
        assert_eq!(count_batch_failures(holder_count, mbit_s), 0, "{mbit_s} Mbit/s");
    }
}

#[test]
fn batch_completes_on_links_for_16_signatures_per_second() {
    let count = count_batch_failures(3, 5);
    assert_eq!(count, 0);
}

/// The links carry at most 32 signatures per second, or 42 with a fourth holder.
#[test]
fn keeps_signing_on_saturated_links() {
    for (holder_count, interval_ms) in [(3, 16), (4, 16), (4, 15), (4, 17), (4, 14), (4, 18)] {
        let mut fixture = create_fixture_with_bandwidth(holder_count, 10);
        let count = count_sustained_signatures(&mut fixture, Duration::from_millis(interval_ms));
        assert!(count >= 96, "{count} signatures by {holder_count} holders");
    }
}

/// The window first takes the longer round trip for a queue.
#[test]
fn longer_round_trip_causes_no_refusal_for_a_busy_key() {
    for (scheme, holder_count, round_trip_ms) in [
        (Scheme::Ed25519, 5, 100),
        (Scheme::Ed25519, 5, 60),
        (Scheme::Ed25519, 3, 140),
        (Scheme::EcdsaSecp256k1, 5, 100),
    ] {
        let mut fixture = create_fixture(scheme, holder_count);
        let interval = Duration::from_millis(1);
        assert_eq!(count_failures(&mut fixture, 200, interval), 0);
        set_round_trips(&mut fixture, Duration::from_millis(round_trip_ms));
        let count = count_failures(&mut fixture, 4000, interval);
        assert_eq!(count, 0, "{scheme} with {holder_count} holders at {round_trip_ms} ms");
    }
}

mod known_issues {
    use super::*;

    /// The window shrinks by less than a third, which does not show that it has no effect on the delay.
    #[test]
    #[should_panic(expected = "known issue: the window stays small after the round trip rises")]
    fn slightly_longer_round_trip_causes_no_refusal_for_a_busy_key() {
        let mut fixture = create_fixture(Scheme::Ed25519, 5);
        let interval = Duration::from_millis(1);
        assert_eq!(count_failures(&mut fixture, 200, interval), 0);
        set_round_trips(&mut fixture, Duration::from_millis(54));
        let count = count_failures(&mut fixture, 8000, interval);
        assert_eq!(count, 0, "known issue: the window stays small after the round trip rises");
    }
}
