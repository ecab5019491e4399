//! S5, S6: a busy ECDSA key on slow machines, whose holders pause, fall silent or become distant.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::api::AttemptHint;
use keymend_protocol::attempts::Cause;
use keymend_protocol::sign::Method;
use keymend_protocol::{Counter, NodeId};
use keymend_sim::{Cluster, ClusterOptions, Verdict};
use rand::RngExt;

use crate::fixture::Fixture;

/// Nodes 1 to 3 coordinate the requests.
const FAULTY_NODES: [NodeId; 2] = [NodeId(4), NodeId(5)];
/// The requests use about 70% of the capacity of 3 holders.
const REQUESTS_PER_MS: f64 = 0.35;
const JOB_TIME: Duration = Duration::from_micros(400);
const SATURATED_CORE_WAIT: Duration = Duration::from_millis(3);

#[derive(Debug)]
struct Measurement {
    max_latency_ms: u128,
    /// The three-holder attempts per 100 requests.
    fallback_percent: u64,
    hedge_count: u64,
}

fn create_fixture(seed: u64) -> Fixture {
    let link_delay = Duration::from_millis(1);
    let options = ClusterOptions { seed, link_delay, ..Default::default() };
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
    fixture.cluster.run_for(Duration::from_secs(3));
    for node_id in fixture.cluster.list_nodes() {
        fixture.cluster.set_job_time(node_id, JOB_TIME);
    }
    fixture.cluster.clear_frame_hook();
    measure_requests(&mut fixture, 1000, |_, _| {});
    fixture
}

fn count_attempts(cluster: &Cluster, is_counted: fn(Method, Cause) -> bool) -> u64 {
    let counters = (1..=3).flat_map(|id| cluster.get_node(NodeId(id)).list_counters());
    let counted = counters.filter(|(counter, _)| {
        matches!(counter, Counter::Attempts(method, cause) if is_counted(*method, *cause))
    });
    counted.map(|(_, count)| count).sum()
}

/// Sends requests for `duration_ms`, and calls `inject_fault` with the index of each millisecond.
fn measure_requests(
    Fixture { cluster, key, .. }: &mut Fixture,
    duration_ms: u32,
    mut inject_fault: impl FnMut(&mut Cluster, u32),
) -> Measurement {
    let count_fallbacks =
        |cluster: &_| count_attempts(cluster, |method, _| method == Method::EcdsaThree);
    let count_hedges = |cluster: &_| count_attempts(cluster, |_, cause| cause != Cause::First);
    let (fallback_count, hedge_count) = (count_fallbacks(cluster), count_hedges(cluster));
    let mut handles = Vec::new();
    for time_ms in 0..duration_ms {
        inject_fault(cluster, time_ms);
        if cluster.get_rng().random_bool(REQUESTS_PER_MS) {
            let coordinator = NodeId(cluster.get_rng().random_range(1..=3));
            handles.push(cluster.send_sign_request(coordinator, key));
        }
        cluster.run_for(Duration::from_millis(1));
    }
    let latencies = handles.iter().map(|handle| {
        let reply = cluster.wait_for_reply(*handle);
        reply.result.map(|_| reply.latency.as_millis()).unwrap()
    });
    let measurement = Measurement {
        max_latency_ms: latencies.max().unwrap(),
        fallback_percent: 100 * (count_fallbacks(cluster) - fallback_count) / handles.len() as u64,
        hedge_count: count_hedges(cluster) - hedge_count,
    };
    println!("{measurement:?}");
    measurement
}

/// Runs `test` concurrently for 3 seeds.
fn run_with_each_seed(test: fn(Fixture)) {
    std::thread::scope(|scope| {
        (0..3).for_each(|seed| _ = scope.spawn(move || test(create_fixture(seed))));
    });
}

/// Pauses each of `node_ids` independently, half of the time and for up to `max_pause_ms`.
fn measure_pauses(fixture: &mut Fixture, node_ids: &[u32], max_pause_ms: u32) -> Measurement {
    let mut states = vec![(false, 0); node_ids.len()];
    measure_requests(fixture, 4000, |cluster, time_ms| {
        for (node_id, (is_paused, toggle_at_ms)) in node_ids.iter().zip(&mut states) {
            if time_ms >= *toggle_at_ms && (*is_paused || time_ms + max_pause_ms < 4000) {
                *is_paused = !*is_paused;
                let change_node =
                    if *is_paused { Cluster::pause_node } else { Cluster::resume_node };
                change_node(cluster, NodeId(*node_id));
                *toggle_at_ms = time_ms + cluster.get_rng().random_range(5..max_pause_ms);
            }
        }
    })
}

fn set_outgoing_delay(cluster: &mut Cluster, delay: Duration) {
    for sender in FAULTY_NODES {
        for recipient in cluster.list_nodes() {
            cluster.set_link_delay(sender, recipient, delay);
        }
    }
}

/// Stalls the connections of the faulty nodes as TCP does after a loss, in each direction by itself.
/// Each millisecond, `get_stall_ms` returns the duration of a new stall of one direction, or 0.
fn measure_stalls(
    fixture: &mut Fixture,
    get_stall_ms: fn(&mut Cluster, u32) -> u64,
) -> Measurement {
    let remaining_ms = Rc::new(RefCell::new(BTreeMap::new()));
    for faulty in FAULTY_NODES {
        for other in fixture.cluster.list_nodes() {
            remaining_ms.borrow_mut().extend([((faulty, other), 0), ((other, faulty), 0)]);
        }
    }
    let shared = Rc::clone(&remaining_ms);
    fixture.cluster.set_frame_hook(move |sender, recipient, _| {
        let delay_ms = shared.borrow().get(&(sender, recipient)).copied().unwrap_or(0);
        Verdict::Delay(Duration::from_millis(delay_ms))
    });
    measure_requests(fixture, 3000, |cluster, time_ms| {
        for stall_ms in remaining_ms.borrow_mut().values_mut() {
            *stall_ms = if *stall_ms > 0 { *stall_ms - 1 } else { get_stall_ms(cluster, time_ms) };
        }
    })
}

#[test]
fn connections_that_resume_one_at_a_time_need_one_hedge() {
    run_with_each_seed(|mut fixture| {
        let result = measure_stalls(&mut fixture, |cluster, time_ms| match time_ms {
            0 => cluster.get_rng().random_range(800..2000),
            _ => 0,
        });
        assert!(result.max_latency_ms <= 150, "{result:?}");
    });
}

#[test]
fn retransmission_timeouts_of_two_holders_make_no_request_late() {
    run_with_each_seed(|mut fixture| {
        let result = measure_stalls(&mut fixture, |cluster, _| {
            let is_lost = cluster.get_rng().random_ratio(1, 1000);
            if is_lost { 200 << cluster.get_rng().random_range(0..2) } else { 0 }
        });
        assert!(result.max_latency_ms <= 300, "{result:?}");
    });
}

#[test]
fn five_holders_keep_signing_through_short_pauses() {
    run_with_each_seed(|mut fixture| {
        let result = measure_pauses(&mut fixture, &[5], 60);
        assert!(result.fallback_percent <= 3 && result.max_latency_ms <= 150, "{result:?}");
    });
}

/// As on one machine whose cores are saturated.
#[test]
fn pauses_of_all_holders_cause_few_hedges() {
    run_with_each_seed(|mut fixture| {
        let result = measure_pauses(&mut fixture, &[1, 2, 3, 4, 5], 30);
        assert!(result.fallback_percent <= 5 && result.max_latency_ms <= 300, "{result:?}");
    });
}

/// Reports `core_wait` to every node, as its driver does every 50 ms.
fn report_core_wait(cluster: &mut Cluster, core_wait: Duration) {
    for node_id in cluster.list_nodes() {
        (0..16).for_each(|_| cluster.with_node(node_id, |node| node.record_core_wait(core_wait)));
    }
}

/// A saturated scheduler delays a few processes at a time, so the others seem to be better signers.
#[test]
fn pauses_that_the_core_wait_explains_cause_no_hedge() {
    run_with_each_seed(|mut fixture| {
        report_core_wait(&mut fixture.cluster, SATURATED_CORE_WAIT);
        let result = measure_pauses(&mut fixture, &[4, 5], 80);
        assert!(result.hedge_count == 0 && result.fallback_percent <= 5, "{result:?}");
        assert!(result.max_latency_ms <= 300, "{result:?}");
    });
}

#[test]
fn silent_holders_make_no_request_late_on_saturated_cores() {
    for silent_count in [1, 2] {
        let mut fixture = create_fixture(0);
        report_core_wait(&mut fixture.cluster, SATURATED_CORE_WAIT);
        FAULTY_NODES[..silent_count].iter().for_each(|id| fixture.cluster.pause_node(*id));
        let result = measure_requests(&mut fixture, 1000, |_, _| {});
        assert!(result.max_latency_ms <= 250, "{silent_count}: {result:?}");
    }
}

/// Only a timely call on idle cores avoids a holder that its caller has found silent, but that answers.
#[test]
fn hint_of_a_silent_node_causes_no_fallback_under_congestion_or_after_an_outage() {
    for (age_ms, core_wait, expected_count) in
        [(100, Duration::ZERO, 1), (100, SATURATED_CORE_WAIT, 0), (3000, Duration::ZERO, 0)]
    {
        let mut fixture = create_fixture(0);
        report_core_wait(&mut fixture.cluster, core_wait);
        let count_fallbacks =
            |cluster: &_| count_attempts(cluster, |method, _| method == Method::EcdsaThree);
        fixture.coordinator = NodeId(1);
        fixture.sign_payload();
        let earlier_count = count_fallbacks(&fixture.cluster);
        let failed_nodes = [Some(FAULTY_NODES[0]), None];
        let request = fixture.create_request();
        let hint = AttemptHint { age_ms, failed_nodes, ..Default::default() };
        let handle = fixture.start_hinted_request(request, hint);
        fixture.wait_for_signature(handle);
        let count = count_fallbacks(&fixture.cluster) - earlier_count;
        assert_eq!(count, expected_count, "age_ms {age_ms}, core_wait {core_wait:?}");
    }
}

#[test]
fn distant_holders_are_learned_once_and_used_again_when_they_return() {
    run_with_each_seed(|mut fixture| {
        set_outgoing_delay(&mut fixture.cluster, Duration::from_millis(151));
        let result = measure_requests(&mut fixture, 300, |_, _| {});
        assert!(result.max_latency_ms <= 150, "{result:?}");
        let result = measure_requests(&mut fixture, 4000, |_, _| {});
        assert!(result.hedge_count == 0 && result.max_latency_ms <= 100, "{result:?}");
        set_outgoing_delay(&mut fixture.cluster, Duration::from_millis(1));
        measure_requests(&mut fixture, 400, |_, _| {});
        let result = measure_requests(&mut fixture, 1000, |_, _| {});
        assert!(result.fallback_percent <= 3, "{result:?}");
    });
}

#[test]
fn one_silent_holder_leaves_half_of_the_latency_target() {
    run_with_each_seed(|mut fixture| {
        fixture.cluster.pause_node(FAULTY_NODES[0]);
        let result = measure_requests(&mut fixture, 1000, |_, _| {});
        assert!(result.max_latency_ms <= 150, "{result:?}");
    });
}

/// Five holders would take 2 times 151 ms. The third needed holder loses its cores for 110 ms at a time.
#[test]
fn pauses_of_a_needed_holder_move_no_request_to_two_distant_ones() {
    run_with_each_seed(|mut fixture| {
        set_outgoing_delay(&mut fixture.cluster, Duration::from_millis(151));
        measure_requests(&mut fixture, 1000, |_, _| {});
        let result = measure_requests(&mut fixture, 1500, |cluster, time_ms| match time_ms % 750 {
            0 => cluster.pause_node(NodeId(3)),
            110 => cluster.resume_node(NodeId(3)),
            _ => {}
        });
        assert!(result.max_latency_ms < 300, "{result:?}");
    });
}

#[test]
fn two_silent_holders_leave_half_of_the_latency_target() {
    run_with_each_seed(|mut fixture| {
        FAULTY_NODES.into_iter().for_each(|node_id| fixture.cluster.pause_node(node_id));
        let result = measure_requests(&mut fixture, 1500, |_, _| {});
        assert!(result.max_latency_ms <= 150, "{result:?}");
        FAULTY_NODES.into_iter().for_each(|node_id| fixture.cluster.resume_node(node_id));
        measure_requests(&mut fixture, 300, |_, _| {});
        let result = measure_requests(&mut fixture, 500, |_, _| {});
        assert!(result.fallback_percent <= 3, "{result:?}");
    });
}

/// Five holders need no ECDSA setup.
#[test]
fn five_holders_sign_after_a_rebuild_without_their_setups() {
    let mut fixture = create_fixture(0);
    fixture.set_interceptor(|_, _, message| {
        !matches!(message, keymend_protocol::sign::SignMessage::Setup { .. })
    });
    fixture.cluster.replace_node(FAULTY_NODES[0]);
    measure_requests(&mut fixture, 1500, |_, _| {});
    let result = measure_requests(&mut fixture, 500, |_, _| {});
    assert!(result.fallback_percent <= 3, "{result:?}");
}
