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
