//! Batches whose timeout is short for the cluster's state.

use keymend_client::{Error, ErrorCode};

use super::*;

/// Returns the errors of `batch_count` concurrent batches of 256 items.
async fn sign_batches(client: &Client, keys: &[Key], batch_count: u8) -> Vec<Error> {
    let start_batch = |byte| {
        let items = keys.iter().cycle().take(256).map(|key| create_sign_arguments(key, [byte; 32]));
        let (client, items) = (client.clone(), items.collect());
        tokio::spawn(async move { client.sign_batch(items).await })
    };
    let mut errors = Vec::new();
    for batch in Vec::from_iter((0..batch_count).map(start_batch)) {
        errors.extend(batch.await.unwrap().into_iter().filter_map(Result::err));
    }
    errors
}

fn set_job_times(simulation: &Simulation, job_time: Duration) {
    (1..=NODE_COUNT).for_each(|id| simulation.get_cluster().set_job_time(NodeId(id), job_time));
}

/// P4: the zone answers the client's probes, but reaches no quorum.
#[test]
fn batch_with_a_short_timeout_succeeds_beside_an_isolated_zone() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let keys = create_keys(&client).await;
        set_job_times(simulation, Duration::from_micros(200));
        sleep(Duration::from_secs(2)).await;
        simulation.get_cluster().partition_nodes(&ZONE);
        let client = client.with_timeout(Duration::from_millis(700));
        for _ in 0..2 {
            let errors = sign_batches(&client, &keys, 4).await;
            assert!(errors.is_empty(), "{} errors, such as: {}", errors.len(), errors[0]);
        }
    });
}

/// S6: the batches need 4 times the CPU time of their timeout.
#[test]
fn excess_batch_items_fail_as_overloaded() {
    Simulation::run_test(start_cluster(0), 0, async |simulation| {
        let client = simulation.create_client();
        let keys = create_keys(&client).await;
        set_job_times(simulation, Duration::from_millis(10));
        let errors = sign_batches(&client.with_timeout(Duration::from_secs(3)), &keys, 16).await;
        assert!((2048..3584).contains(&errors.len()), "{} errors", errors.len());
        for error in errors {
            assert_eq!(error.get_code(), Some(ErrorCode::Overloaded), "{error}");
        }
    });
}

/// K1: in a cell of under 12 nodes, the answer waits 1 s for the paused node to store the key's row.
#[test]
#[should_panic(expected = "known issue: a silent node fails the refreshes of other keys")]
fn refreshes_with_a_timeout_of_one_second_succeed_beside_a_silent_node() {
    for timeout_s in [2, 1] {
        Simulation::run_test(start_cluster(0), 0, async |simulation| {
            let client = simulation.create_client();
            let mut keys = create_keys(&client).await;
            keys.retain(|key| !key.record.holders.contains(&NodeId(1)));
            let key_ids = Vec::from_iter(keys.iter().map(|key| key.record.key_id));
            assert!(key_ids.len() > 1);
            simulation.get_cluster().pause_node(NodeId(1));
            let client = client.with_timeout(Duration::from_secs(timeout_s));
            let errors = Vec::from_iter(
                client.refresh_keys(&key_ids).await.into_iter().filter_map(Result::err),
            );
            assert!(errors.is_empty() || timeout_s == 1, "{errors:?}");
            assert!(
                errors.is_empty(),
                "known issue: a silent node fails the refreshes of other keys: {errors:?}"
            );
        });
    }
}
