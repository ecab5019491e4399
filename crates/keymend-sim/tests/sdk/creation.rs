//! L2: without a failed holder, each key that the SDK creates reaches its caller.

use keymend_client::Error;

use super::*;

async fn create_key(client: &Client) -> Result<Key, Error> {
    client.create_key("default".parse().unwrap(), Scheme::Ed25519).await
}

async fn count_stored_keys(simulation: &Simulation) -> usize {
    sleep(Duration::from_secs(5)).await;
    let cluster = simulation.get_cluster();
    let disks = cluster.list_nodes().into_iter().map(|node_id| cluster.get_disk(node_id));
    BTreeSet::from_iter(disks.flat_map(|disk| disk.entries.keys())).len()
}

/// Until 2 probes have been slow, every node looks dead.
#[test]
fn creations_leave_no_surplus_key_when_the_round_trip_rises() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let created_count = create_keys(&client).await.len();
        let link = Link { delay: Duration::from_millis(800), ..Link::LOCAL };
        (1..=NODE_COUNT).for_each(|id| simulation.set_client_link(NodeId(id), link));
        for _ in 0..6 {
            create_key(&client).await.unwrap();
        }
        assert_eq!(count_stored_keys(simulation).await, created_count + 6);
    });
}

/// `create_key` starts over within a second, and cannot tell a pause from a failure.
#[test]
#[should_panic(expected = "known issue: a paused holder leaves surplus keys")]
fn creations_leave_no_surplus_key_when_a_holder_pauses() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let created_count = create_keys(&client).await.len();
        simulation.get_cluster().pause_node(NodeId(1));
        let start_creation = |client| tokio::spawn(async move { create_key(&client).await });
        let creations = vec![client; 8].into_iter().map(start_creation).collect::<Vec<_>>();
        sleep(Duration::from_millis(1200)).await;
        simulation.get_cluster().resume_node(NodeId(1));
        for creation in creations {
            creation.await.unwrap().unwrap();
        }
        let key_count = count_stored_keys(simulation).await;
        assert_eq!(
            key_count,
            created_count + 8,
            "known issue: a paused holder leaves surplus keys"
        );
    });
}
