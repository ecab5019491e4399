//! S5: the latency and the attempts per request under faults, at 500 requests per second.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::message::Message;
use keymend_protocol::sign::SignMessage;
use keymend_protocol::sign::five_holder::FiveHolderMessage;
use keymend_protocol::{EcdsaMode, NodeId};
use keymend_sim::{AuditTiming, Cluster, ClusterOptions, FrameFaults};

const REQUEST_COUNT: u32 = 600;

/// How the audit logs delay the parts of signatures.
#[derive(Clone, Copy, Debug)]
enum AuditDelay {
    None,
    /// Each part that is sent waits for this many milliseconds, which the coordinators already know.
    Fixed(u64),
    /// Each sync of the simulated volumes takes this many milliseconds.
    Sync(u64),
}

#[derive(Debug)]
struct Case {
    round_trip_ms: u64,
    /// Each frame is delayed by up to this long, as on a machine with a long run queue.
    max_jitter_ms: u64,
    audit_delay: AuditDelay,
    /// The nodes that are paused in the middle of the run.
    paused_nodes: &'static [NodeId],
    max_latency_ms: u128,
    max_hedge_count: u32,
}

#[test]
fn bounds_latency_and_attempts() {
    const TWO_NODES: &[NodeId] = &[NodeId(4), NodeId(5)];
    for (round_trip_ms, max_jitter_ms, paused_nodes, max_latency_ms, max_hedge_count) in [
        (1, 0, TWO_NODES, 50, 10),
        (40, 2, TWO_NODES, 220, 70),
        (60, 2, TWO_NODES, 300, 90),
        (60, 2, &[], 135, 0),
        (150, 2, &[], 315, 0),
        (1, 25, &[], 150, 30),
    ] {
        let case = Case {
            round_trip_ms,
            max_jitter_ms,
            audit_delay: AuditDelay::None,
            paused_nodes,
            max_latency_ms,
            max_hedge_count,
        };
        // The choice of signers before a fault depends on the seed.
        let (case, seed_count) = (&case, if paused_nodes.is_empty() { 1 } else { 5 });
        std::thread::scope(|scope| {
            for seed in 0..seed_count {
                for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
                    scope.spawn(move || check_case(case, scheme, EcdsaMode::Baseline, seed));
                }
            }
            // With five holders, all 12 requests before the first timeout include a paused one.
            let max_hedge_count = max_hedge_count.max(if paused_nodes.is_empty() { 0 } else { 12 });
            let case = Case { max_hedge_count, ..*case };
            check_case(&case, Scheme::EcdsaSecp256k1, EcdsaMode::default(), 0);
        });
    }
}

/// `node preflight` accepts a volume whose syncs take 50 ms.
#[test]
fn slow_audit_volumes_cause_no_hedges() {
    for (ecdsa_mode, audit_delay, paused_nodes, max_latency_ms, max_hedge_count) in [
        (EcdsaMode::Baseline, AuditDelay::Fixed(30), &[][..], 50, 0),
        (EcdsaMode::default(), AuditDelay::Fixed(30), &[], 50, 0),
        (EcdsaMode::default(), AuditDelay::Fixed(80), &[NodeId(4), NodeId(5)], 220, 100),
        // An event waits for the running sync and its own, first at the signers and then at the
        // coordinator, so a request takes up to 4 syncs.
        (EcdsaMode::Baseline, AuditDelay::Sync(30), &[], 125, 0),
        (EcdsaMode::default(), AuditDelay::Sync(30), &[], 125, 0),
        (EcdsaMode::default(), AuditDelay::Sync(40), &[NodeId(4), NodeId(5)], 250, 100),
    ] {
        let case = Case {
            round_trip_ms: 1,
            max_jitter_ms: 0,
            audit_delay,
            paused_nodes,
            max_latency_ms,
            max_hedge_count,
        };
        check_case(&case, Scheme::EcdsaSecp256k1, ecdsa_mode, 0);
    }
}

/// Sends requests for one key to nodes 1 to 3.
fn check_case(case: &Case, scheme: Scheme, ecdsa_mode: EcdsaMode, seed: u64) {
    let link_delay = Duration::from_millis(case.round_trip_ms) / 2;
    let job_time = Duration::from_micros(100);
    let mut cluster = Cluster::start(ClusterOptions {
        ecdsa_mode,
        seed,
        link_delay,
        job_time,
        ..Default::default()
    });
    let key = cluster.create_key(scheme);
    cluster.wait_until_ready();
    let max_delay = Duration::from_millis(case.max_jitter_ms);
    cluster.set_frame_faults(FrameFaults {
        delay_probability: 1.0,
        max_delay,
        ..Default::default()
    });
    cluster.run_for(Duration::from_secs(5));
    let attempts = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_attempts = Rc::clone(&attempts);
    let [fixed_delay, sync_time] = match case.audit_delay {
        AuditDelay::None => [0, 0],
        AuditDelay::Fixed(delay_ms) => [delay_ms, 0],
        AuditDelay::Sync(sync_ms) => [0, sync_ms],
    }
    .map(Duration::from_millis);
    for node_id in cluster.list_nodes() {
        cluster.set_audit_timing(node_id, AuditTiming { sync_time, ..AuditTiming::default() });
    }
    // The coordinators learn the delay from their own volumes.
    for index in 0..if sync_time.is_zero() { 0 } else { REQUEST_COUNT / 4 } {
        cluster.send_sign_request(NodeId(1 + index % 3), &key);
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.set_frame_hook(move |sender, _, frame| {
        let attempt_id = match &frame.message {
            Message::Sign(SignMessage::FrostStart(start)) => start.proposal.attempt_id,
            Message::Sign(SignMessage::EcdsaStart { proposal, .. }) => proposal.attempt_id,
            Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::Start(start))) => {
                start.proposal.attempt_id
            }
            Message::Sign(
                SignMessage::FrostShare { .. }
                | SignMessage::EcdsaFragment { .. }
                | SignMessage::FiveHolder(FiveHolderMessage::Fragment { .. }),
            ) if !fixed_delay.is_zero() => {
                return keymend_sim::Verdict::Delay(fixed_delay);
            }
            _ => return keymend_sim::Verdict::Deliver,
        };
        recorded_attempts.borrow_mut().insert((sender, attempt_id));
        keymend_sim::Verdict::Deliver
    });
    let mut handles = Vec::new();
    for index in 0..REQUEST_COUNT {
        if index == REQUEST_COUNT / 2 {
            case.paused_nodes.iter().for_each(|node_id| cluster.pause_node(*node_id));
        }
        let node_id = NodeId(1 + index % 3);
        // The frame hook stands for every node's volume, so every node measures its delay.
        for holder in cluster.list_running_nodes().into_iter().filter(|_| !fixed_delay.is_zero()) {
            cluster.with_node(holder, |node| node.record_audit_delay(fixed_delay));
        }
        handles.push(cluster.send_sign_request(node_id, &key));
        cluster.run_for(Duration::from_millis(2));
    }
    let wait_for_latency = |handle| {
        let reply = cluster.wait_for_reply(handle);
        reply.result.map(|_| reply.latency.as_millis()).unwrap()
    };
    // The first requests wait for the nonce pools to grow.
    let latency_ms = handles.into_iter().skip(250).map(wait_for_latency).max().unwrap();
    let attempt_count = attempts.borrow().len() as u32;
    assert!(
        latency_ms <= case.max_latency_ms,
        "{scheme}, {ecdsa_mode:?}, seed {seed}, {case:?}: {latency_ms} ms"
    );
    assert!(
        attempt_count <= REQUEST_COUNT + case.max_hedge_count,
        "{scheme}, {ecdsa_mode:?}, seed {seed}, {case:?}: {attempt_count} attempts"
    );
}
