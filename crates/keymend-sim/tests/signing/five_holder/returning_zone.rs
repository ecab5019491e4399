//! R9, R11: a returning node waits for no tick and no pause while the cores are idle.

use std::cell::RefCell;
use std::rc::Rc;

use keymend_protocol::Counter;
use keymend_protocol::message::Message;
use keymend_protocol::sign::Method;
use keymend_protocol::sign::five_holder::SeedCursor;
use keymend_sim::Verdict;

use super::*;

const NODE_COUNT: u32 = 12;
/// Each node is in this many triples.
const SEED_COUNT: usize = 55;
const ZONE: [NodeId; 4] = [NodeId(3), NodeId(6), NodeId(9), NodeId(12)];

/// Returns a cluster whose jobs take 1 ms, and its keys.
fn start_cluster() -> (Cluster, Vec<CertifiedRecord>) {
    let job_time = Duration::from_millis(1);
    let options = ClusterOptions { node_count: NODE_COUNT, job_time, ..build_options() };
    let mut cluster = Cluster::start(options);
    let keys = (0..40).map(|_| cluster.create_key(Scheme::EcdsaSecp256k1)).collect();
    cluster.run_for(DISTRIBUTION_TIME);
    (cluster, keys)
}

/// Returns the time until `condition` holds on each of `node_ids`.
fn measure_wait(
    cluster: &mut Cluster,
    node_ids: &[NodeId],
    condition: impl Fn(&keymend_protocol::Node) -> bool,
) -> Duration {
    let start = cluster.get_time();
    while !node_ids.iter().all(|node_id| condition(cluster.get_node(*node_id))) {
        assert!(cluster.get_time() < start + 10 * DISTRIBUTION_TIME);
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.get_time() - start
}

#[test]
fn replacements_are_ready_without_a_tick() {
    for node_ids in [&[NodeId(1)][..], &[NodeId(12)], &ZONE] {
        let (mut cluster, _) = start_cluster();
        node_ids.iter().for_each(|node_id| cluster.destroy_node(*node_id));
        cluster.run_for(DISTRIBUTION_TIME);
        node_ids.iter().for_each(|node_id| cluster.replace_node(*node_id));
        let duration = measure_wait(&mut cluster, node_ids, |node| {
            node.get_status().is_ready_with_all_peers()
        });
        assert!(duration < Duration::from_millis(200), "{node_ids:?}: {duration:?}");
    }
}

#[test]
fn five_holders_sign_a_few_round_trips_after_their_return() {
    type RestoreNode = fn(&mut Cluster, NodeId);
    let all_nodes: Vec<_> = (1..=NODE_COUNT).map(NodeId).collect();
    let cases: [(&[NodeId], RestoreNode); 3] = [
        (&ZONE, Cluster::replace_node),
        (&ZONE, Cluster::restart_node),
        (&all_nodes, Cluster::restart_node),
    ];
    for (index, (node_ids, restore_node)) in cases.into_iter().enumerate() {
        let (mut cluster, keys) = start_cluster();
        node_ids.iter().for_each(|node_id| cluster.crash_node(*node_id));
        for node_id in node_ids {
            cluster.run_for(Duration::from_millis(70));
            restore_node(&mut cluster, *node_id);
        }
        let duration =
            measure_wait(&mut cluster, node_ids, |node| node.count_triple_seeds() == SEED_COUNT);
        assert!(duration < Duration::from_millis(100), "case {index}: {duration:?}");
        cluster.run_for(Duration::from_millis(20));
        let last_id = node_ids.last().unwrap();
        let key = keys.iter().find(|key| key.record.holders.contains(last_id)).unwrap();
        let count = count_five_holder_signatures(&mut cluster, key.record.holders[0], key);
        assert!(count >= 9, "case {index}: {count} of 10 had 5 signers");
    }
}

/// The first job takes 200 ms while the cores are busy, so its full pause is 800 ms.
#[test]
fn pause_between_setups_ends_with_the_wait_for_a_core() {
    let (mut cluster, node_id) = (start_cluster().0, NodeId(1));
    let set_load = |cluster: &mut Cluster, job_time, core_wait| {
        cluster.set_job_time(node_id, job_time);
        (0..16).for_each(|_| cluster.with_node(node_id, |node| node.record_core_wait(core_wait)));
    };
    cluster.restart_node(node_id);
    set_load(&mut cluster, Duration::from_millis(200), Duration::from_millis(1));
    cluster.run_for(Duration::from_millis(450));
    set_load(&mut cluster, Duration::ZERO, Duration::ZERO);
    let duration = measure_wait(&mut cluster, &[node_id], |node| {
        node.get_status().peers.iter().all(|peer| peer.can_sign)
    });
    assert!(duration < Duration::from_millis(250), "{duration:?}");
}

/// R9: a replacement's readiness waits for its setups, and not for its catalog.
#[test]
fn setups_of_a_replacement_precede_its_catalog() {
    let (mut cluster, node_id) = (start_cluster().0, NodeId(12));
    cluster.replace_node(node_id);
    cluster.set_job_time(node_id, Duration::from_millis(20));
    measure_wait(&mut cluster, &[node_id], |node| !node.get_status().recovery.is_catalog_unchecked);
    assert!(cluster.get_node(node_id).get_status().is_ready_with_all_peers());
}

/// S6: a corrupt peer opens a new subscription every millisecond.
#[test]
fn new_subscriptions_cause_a_bounded_rate_of_updates() {
    let (mut cluster, _) = start_cluster();
    let (owner, corrupt) = (NodeId(1), NodeId(2));
    let update_count = Rc::new(RefCell::new(0));
    let counter = Rc::clone(&update_count);
    cluster.set_frame_hook(move |sender, recipient, frame| {
        if let Message::Sign(SignMessage::FiveHolder(FiveHolderMessage::SeedUpdate(_))) =
            frame.message
        {
            *counter.borrow_mut() += u32::from((sender, recipient) == (owner, corrupt));
        }
        Verdict::Deliver
    });
    for subscription in 100..4100 {
        let cursor = SeedCursor { subscription, generation: 0 };
        let message = FiveHolderMessage::SeedCursor { cursor, needs_reply: false };
        assert!(cluster.inject_message(corrupt, owner, message));
        cluster.run_for(Duration::from_millis(1));
    }
    let update_count = update_count.take();
    assert!((20..=30).contains(&update_count), "{update_count} updates in 4 s");
}

/// The cell never answers as a whole, and the new processes have no setups for three holders.
#[test]
fn restarted_cluster_gets_its_seeds_beside_a_dead_node() {
    let (mut cluster, _) = start_cluster();
    cluster.list_nodes().into_iter().for_each(|node_id| cluster.crash_node(node_id));
    let node_ids: Vec<_> = (1..NODE_COUNT).map(NodeId).collect();
    for node_id in &node_ids {
        cluster.run_for(Duration::from_millis(10));
        cluster.restart_node(*node_id);
    }
    let duration = measure_wait(&mut cluster, &node_ids, |node| node.count_triple_seeds() == 45);
    assert!(duration < Duration::from_millis(60), "{duration:?}");
}

/// R9: two holders start 100 ms after the others, and after the request.
#[test]
fn request_after_a_restart_of_all_nodes_waits_for_the_seeds() {
    let (mut cluster, keys) = start_cluster();
    let [coordinator, .., fourth, fifth] = keys[0].record.holders;
    for node_id in cluster.list_nodes() {
        match [fourth, fifth].contains(&node_id) {
            true => cluster.crash_node(node_id),
            false => cluster.restart_node(node_id),
        }
    }
    cluster.run_for(Duration::from_millis(10));
    let handle = cluster.send_sign_request(coordinator, &keys[0]);
    cluster.run_for(Duration::from_millis(100));
    [fourth, fifth].into_iter().for_each(|node_id| cluster.restart_node(node_id));
    let reply = cluster.wait_for_reply(handle);
    assert!(reply.result.is_ok() && reply.latency < Duration::from_millis(200), "{reply:?}");
    let counters = cluster.get_node(coordinator).list_counters();
    let is_fallback =
        |(counter, _): &_| matches!(counter, Counter::Attempts(Method::EcdsaThree, _));
    assert!(!counters.iter().any(is_fallback), "{counters:?}");
}
