//! S6: a coordinator with spare capacity, whose signers or links are saturated.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::ErrorCode;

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

fn create_fixture_with_bandwidth(holder_count: usize, mbit_s: u32) -> Fixture {
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, Default::default());
    fixture.peers[holder_count - 1..].iter().for_each(|peer| fixture.cluster.crash_node(*peer));
    fixture.cluster.run_for(Duration::from_millis(100));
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

/// The links carry at most 32 signatures per second, or 42 with a fourth holder.
#[test]
fn keeps_signing_on_saturated_links() {
    for holder_count in [3, 4] {
        let mut fixture = create_fixture_with_bandwidth(holder_count, 10);
        let count = count_sustained_signatures(&mut fixture, Duration::from_millis(16));
        assert!(count >= 96, "{count} signatures by {holder_count} holders");
    }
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

mod known_issues {
    /// The first window and the refills of its pools take longer than a request's timeout.
    #[test]
    #[should_panic(expected = "known issue: the first window overloads a very slow link")]
    fn batch_completes_on_links_for_16_signatures_per_second() {
        let count = super::count_batch_failures(3, 5);
        assert_eq!(count, 0, "known issue: the first window overloads a very slow link");
    }
}
