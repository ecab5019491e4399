//! The open bugs of `docs/known-issues.md`. Each test expects its failure.

use super::*;

/// L2: until 2 probes have been slow, the holders look dead, and the client tries other request IDs.
#[test]
#[should_panic(expected = "known issue: a rising round trip leaves surplus keys")]
fn creations_leave_no_surplus_key_when_the_round_trip_rises() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let mut created_count = create_keys(&client).await.len();
        let node_ids = simulation.get_cluster().list_nodes();
        let link = Link { delay: Duration::from_millis(800), ..Link::LOCAL };
        node_ids.iter().for_each(|node_id| simulation.set_client_link(*node_id, link));
        for _ in 0..6 {
            client.create_key("default".parse().unwrap(), Scheme::Ed25519).await.unwrap();
            created_count += 1;
        }
        sleep(Duration::from_secs(5)).await;
        let cluster = simulation.get_cluster();
        let disks = node_ids.iter().map(|node_id| cluster.get_disk(*node_id));
        let key_ids = BTreeSet::from_iter(disks.flat_map(|disk| disk.entries.keys()));
        assert_eq!(
            key_ids.len(),
            created_count,
            "known issue: a rising round trip leaves surplus keys"
        );
    });
}

/// The read of the name and its creation each get the whole timeout.
#[test]
#[should_panic(expected = "known issue: get_or_create_key exceeds its timeout")]
fn creation_by_name_ends_within_its_timeout_after_a_slow_read() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let (client, started_at) = (simulation.create_client(), Instant::now());
        let (namespace, name) = ("default".parse().unwrap(), "customer".parse().unwrap());
        let node_ids = simulation.get_cluster().list_nodes();
        node_ids.iter().for_each(|node_id| simulation.get_cluster().pause_node(*node_id));
        // The read needs 3 holders, and the creation also those in ZONE.
        let resume_nodes = async {
            sleep(Duration::from_secs(5)).await;
            let resumed_ids = node_ids.iter().filter(|node_id| !ZONE.contains(node_id));
            resumed_ids.for_each(|node_id| simulation.get_cluster().resume_node(*node_id));
        };
        let (result, ()) =
            tokio::join!(client.get_or_create_key(namespace, &name, Scheme::Ed25519), resume_nodes);
        assert!(result.is_err());
        let duration = started_at.elapsed();
        assert!(
            duration <= Duration::from_millis(10_100),
            "known issue: get_or_create_key exceeds its timeout of 10 s: {duration:?}"
        );
    });
}
