//! The choice of request IDs (L2), and the checks on new and refreshed keys (V2).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::PointBytes;
use keymend_types::Seed;
use keymend_types::api::{RequestError, Response};
use keymend_types::cluster::{ClusterState, Record};
use keymend_types::key::{Claim, KeyDescriptor, KeyRecord};

use super::fixture::*;
use super::mock::{MockCluster, Reply, wait_until};
use crate::{Error, ErrorCode, Key, NodeId, Scheme};

const SETTLE: Claim = Claim::Settle([0; 16]);

fn find_zone_members(node_ids: &[u32]) -> Vec<NodeId> {
    let is_member =
        |node_id: &NodeId| node_ids.iter().any(|id| get_zone(NodeId(*id)) == get_zone(*node_id));
    (1..=NODE_COUNT).map(NodeId).filter(is_member).collect()
}

/// Returns another seed whose key passes the client's check of the placement of `record`.
fn find_seed_with_same_holders(state: &ClusterState, record: &KeyRecord) -> Seed {
    let placement = state.get_newest_layout().unwrap();
    let mut seeds = (0..1_000_000_u128).map(|number| Seed(number.to_le_bytes()));
    seeds.find(|seed| placement.select_holders(*seed) == record.holders).unwrap()
}

/// Makes the first answer the result of `forge`, and checks that the client returns the second.
async fn assert_rejects(
    cluster: &MockCluster,
    forge: impl Fn(KeyRecord) -> Key + Send + Sync + 'static,
) {
    let forged = Arc::new(parking_lot::Mutex::new(None));
    let recorded = forged.clone();
    cluster.set_script(move |index, _, response| match response {
        Response::Key(key) if index == 0 => {
            let forgery = forge(KeyRecord::clone(&key.record));
            Reply::Answer(Response::Key(recorded.lock().insert(forgery).clone()))
        }
        response => Reply::Answer(response),
    });
    let key = cluster.create_client().create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    assert_ne!(key, forged.lock().take().unwrap());
}

/// V2
#[tokio::test(start_paused = true)]
async fn rejects_a_new_key_that_is_not_the_requested_and_settled_one() {
    let forgeries: [fn(&ClusterState, KeyRecord) -> Key; 8] = [
        |state, record| certify_record(state, record, Claim::Prepare),
        |state, record| {
            certify_record(state, build_record(state, record.descriptor, Seed([9; 16])), SETTLE)
        },
        |state, record| {
            let seed = find_seed_with_same_holders(state, &record);
            certify_record(state, build_record(state, record.descriptor, seed), SETTLE)
        },
        |state, record| {
            let descriptor =
                KeyDescriptor { namespace: "other".parse().unwrap(), ..record.descriptor };
            certify_record(state, build_record(state, descriptor, record.origin), SETTLE)
        },
        |state, record| {
            let descriptor = KeyDescriptor { scheme: Scheme::Bip340, ..record.descriptor };
            let public_key = PointBytes::from_x_coordinate(
                &std::array::from_fn(|index| u8::from(index == 31)),
                false,
            );
            certify_record(
                state,
                build_record(state, KeyDescriptor { public_key, ..descriptor }, record.origin),
                SETTLE,
            )
        },
        |state, record| {
            let own =
                build_record(state, build_descriptor(state, &derive_key("own", 1)), record.origin);
            certify_record(state, KeyRecord { key_id: record.key_id, ..own }, SETTLE)
        },
        |state, record| {
            let mut reversed = record.holders;
            reversed.reverse();
            certify_record(state, KeyRecord { holders: reversed, ..record }, SETTLE)
        },
        |state, record| {
            let mut key = certify_record(state, record, SETTLE);
            Arc::make_mut(&mut key.certified.certificate).endorsements[4].signature.0[40] ^= 1;
            key
        },
    ];
    let cluster = MockCluster::start().await;
    for forge in forgeries {
        let state = cluster.get_state();
        assert_rejects(&cluster, move |record| forge(&state, record)).await;
    }
}

/// V2: fenced incarnations still sign validly, but cannot certify a new key.
#[tokio::test(start_paused = true)]
async fn rejects_a_new_key_from_fenced_incarnations() {
    let mut cluster = MockCluster::start().await;
    let old = cluster.get_state();
    let records = (1..=NODE_COUNT).map(|id| Record::Incarnation(build_incarnation(NodeId(id), 2)));
    let change = approve_records(old.get_cluster_id(), records.collect());
    cluster.shared.state.lock().merge_changes(&[change]);
    for node_id in (1..=NODE_COUNT).map(NodeId) {
        cluster.restart_node(node_id, 2).await;
    }
    let forge = move |record: KeyRecord| {
        certify_record(&old, build_record(&old, record.descriptor, record.origin), SETTLE)
    };
    assert_rejects(&cluster, forge).await;
}

/// V2: a certificate of an old layout counts only if the newest layout has the same 5 holders.
#[tokio::test(start_paused = true)]
async fn accepts_a_key_of_an_old_layout_only_from_the_newest_holders() {
    let create_key = async |cluster: &MockCluster| {
        let client = cluster.create_client();
        client.create_key_with_token(get_namespace(), Scheme::Ed25519, [1; 32]).await.unwrap()
    };
    for drains_holder in [false, true] {
        let cluster = MockCluster::start().await;
        let key = create_key(&cluster).await;
        let is_drained = |node_id: &NodeId| key.record.holders.contains(node_id) == drains_holder;
        let drained = (1..=NODE_COUNT).map(NodeId).find(is_drained).unwrap();
        let layout = build_layout_without(2, &[drained]);
        let change = approve_records(cluster.get_state().get_cluster_id(), vec![layout]);
        cluster.shared.state.lock().merge_changes(&[change]);
        let old_key = key.clone();
        cluster.set_script(move |index, _, response| {
            Reply::Answer(if index == 0 { Response::Key(old_key.clone()) } else { response })
        });
        let expected_layout = if drains_holder { 2 } else { 1 };
        assert_eq!(create_key(&cluster).await.record.layout.number, expected_layout);
    }
}

/// V2: the client learns of a drain after its key has settled, and the key's move is far away.
#[tokio::test(start_paused = true)]
async fn accepts_a_key_whose_layout_was_the_newest_when_the_call_began() {
    let cluster = MockCluster::start().await;
    let (client, shared) = (cluster.create_client(), cluster.shared.clone());
    let (caller, first_response) = (client.clone(), std::sync::OnceLock::new());
    cluster.set_script(move |index, _, response| {
        if let (0, Response::Key(key)) = (index, &response) {
            let layout = build_layout_without(2, &key.record.holders[..1]);
            let changes = [approve_records(caller.shared.cluster_id, vec![layout])];
            shared.state.lock().merge_changes(&changes);
            caller.merge_changes(&changes);
        }
        Reply::Answer(first_response.get_or_init(|| response).clone())
    });
    let key = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    assert_eq!((key.record.layout.number, cluster.get_log().len()), (1, 1));
}

/// Holders that keep failing report no fault, so each request ID could be retried for 20 s.
#[tokio::test]
async fn bulk_creation_fails_after_four_timeouts_without_a_key() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|_, _, _| Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "")));
    let client = cluster.create_client().with_timeout(Duration::from_millis(300));
    let creation =
        client.create_keys_in_bulk(get_namespace(), &[(Scheme::Ed25519, 1)], 1, |_| Ok(()));
    let result: Result<(), Error> =
        tokio::time::timeout(Duration::from_secs(15), creation).await.unwrap();
    let seeds = BTreeSet::from_iter(cluster.get_log().iter().map(|entry| entry.1.derive_seed()));
    assert!(result.is_err() && seeds.len() <= 1, "{result:?} with {} request IDs", seeds.len());
}

/// The open creations share a CPU that finishes 6 per second, so those of one batch end together.
#[tokio::test(start_paused = true)]
async fn bulk_creation_finishes_on_holders_that_are_too_slow_for_a_whole_batch() {
    const KEY_COUNT: usize = 400;
    let cluster = MockCluster::start().await;
    let batch = std::sync::Mutex::new((BTreeSet::new(), tokio::time::Instant::now()));
    cluster.set_script(move |_, request, response| {
        let ((seeds, finish_at), now) = (&mut *batch.lock().unwrap(), tokio::time::Instant::now());
        if seeds.insert(request.derive_seed()) {
            *finish_at = now.max(*finish_at) + Duration::from_secs(1) / 6;
        }
        match now >= *finish_at {
            true => Reply::Answer(response),
            false => Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "")),
        }
    });
    let (client, mut key_count) = (cluster.create_client(), 0);
    let count_key = |_| {
        key_count += 1;
        Ok::<_, Error>(())
    };
    let counts = [(Scheme::Ed25519, KEY_COUNT)];
    client.create_keys_in_bulk(get_namespace(), &counts, 2048, count_key).await.unwrap();
    let seeds = BTreeSet::from_iter(cluster.get_log().iter().map(|entry| entry.1.derive_seed()));
    assert_eq!([key_count, seeds.len()], [KEY_COUNT; 2]);
}

/// Each batch takes over half of the timeout, whatever its size.
#[tokio::test(start_paused = true)]
async fn bulk_creation_does_not_take_latency_for_a_lack_of_cpu_time() {
    const LATENCY: Duration = Duration::from_secs(16);
    let cluster = MockCluster::start().await;
    let finish_times = std::sync::Mutex::new(std::collections::BTreeMap::new());
    cluster.set_script(move |_, request, response| {
        let (mut times, now) = (finish_times.lock().unwrap(), tokio::time::Instant::now());
        match now >= *times.entry(request.derive_seed()).or_insert(now + LATENCY) {
            true => Reply::Answer(response),
            false => Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "")),
        }
    });
    let (client, start) = (cluster.create_client(), tokio::time::Instant::now());
    let (counts, accept_key) = ([(Scheme::Ed25519, 400)], |_| Ok::<_, Error>(()));
    client.create_keys_in_bulk(get_namespace(), &counts, 2048, accept_key).await.unwrap();
    assert!(start.elapsed() < 6 * LATENCY, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn rejects_an_earlier_version_as_the_result_of_a_refresh() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let created = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    let key_id = created.record.key_id;
    cluster.set_script(move |index, _, response| {
        Reply::Answer(if index == 0 { Response::Key(created.clone()) } else { response })
    });
    assert_eq!(client.refresh_key(key_id).await.unwrap().record.number, 2);
}

/// P8
#[tokio::test(start_paused = true)]
async fn rejects_another_key_as_the_result_of_a_lookup() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let other = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    cluster.set_script(move |index, _, response| {
        Reply::Answer(if index == 0 { Response::Key(other.clone()) } else { response })
    });
    let key_id = cluster.build_arguments(1, b"").0.key_id;
    assert_eq!(client.get_key(key_id).await.unwrap().record.key_id, key_id);
}

/// L2
#[tokio::test(start_paused = true)]
async fn places_new_keys_outside_a_silent_zone() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    client.connect_all().await;
    let silent = find_zone_members(&[1]);
    cluster.shared.set_paused(silent.clone());
    // Until an answer is this old, the client may still take its node for reachable.
    tokio::time::sleep(crate::creation::MAX_ANSWER_AGE).await;
    let creation = async move { client.create_keys(get_namespace(), Scheme::Ed25519, 40).await };
    let keys: Vec<_> =
        tokio::spawn(creation).await.unwrap().into_iter().map(Result::unwrap).collect();
    assert_eq!(keys.iter().map(|key| key.record.key_id).collect::<BTreeSet<_>>().len(), 40);
    assert!(keys.iter().flat_map(|key| key.record.holders).all(|holder| !silent.contains(&holder)));
}

/// L2: a new key needs the votes of all its holders in an older layout.
#[tokio::test(start_paused = true)]
async fn draws_no_request_id_that_needs_the_vote_of_a_silent_drained_node() {
    let (cluster, drained) = (MockCluster::start().await, NodeId(1));
    let old_placement = cluster.get_state().get_newest_layout().unwrap().clone();
    let layout = build_layout_without(2, &[drained]);
    let change = approve_records(cluster.get_state().get_cluster_id(), vec![layout]);
    cluster.shared.state.lock().merge_changes(&[change]);
    cluster.shared.set_paused(vec![drained]);
    for key in cluster.create_client().create_keys(get_namespace(), Scheme::Ed25519, 20).await {
        let seed = key.unwrap().record.key_id.get_seed();
        assert!(!old_placement.select_holders(seed).contains(&drained));
    }
}

/// L2: every key has a holder in the lost zones of the older layout.
#[tokio::test(start_paused = true)]
async fn creation_during_a_move_from_silent_nodes_names_the_retirement() {
    let (cluster, drained) = (MockCluster::start().await, find_zone_members(&[1, 2]));
    let layout = build_layout_without(2, &drained[..1]);
    let change = approve_records(cluster.get_state().get_cluster_id(), vec![layout]);
    cluster.shared.state.lock().merge_changes(&[change]);
    cluster.shared.set_paused(drained);
    let client = cluster.create_client().with_timeout(Duration::from_secs(2));
    client.sync_cluster_state().await.unwrap();
    let error = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap_err();
    assert!(error.to_string().contains("keymend layout retire"), "{error}");
}

/// L2: the search is bounded.
#[tokio::test(start_paused = true)]
async fn sends_no_creation_while_only_two_zones_are_reachable() {
    let mut cluster = MockCluster::start().await;
    for node_id in find_zone_members(&[1, 2]) {
        cluster.stop_node(node_id).await;
    }
    let timeout = Duration::from_millis(300);
    let client = cluster.create_client().with_timeout(timeout);
    let error = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap_err();
    assert_eq!(error, Error::Timeout { timeout, last_error: Some(Box::new(Error::TooFewHolders)) });
    assert_eq!(cluster.get_log(), []);
}

/// L2: a node's word that others are down does not change the placement; a conflict does.
#[tokio::test(start_paused = true)]
async fn changes_the_request_id_after_a_conflict_only() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    for (code, keeps_id) in [(ErrorCode::Unavailable, true), (ErrorCode::CreationConflict, false)] {
        cluster.set_script(move |index, _, response| {
            if index < 3 {
                Reply::Refuse(RequestError::new(code, "scripted"))
            } else {
                Reply::Answer(response)
            }
        });
        let key = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
        assert_eq!(key.record.key_id.get_seed() == cluster.get_log()[0].1.derive_seed(), keeps_id);
    }
}

/// L2: a holder can fail every dealing without reporting a fault.
#[tokio::test(start_paused = true)]
async fn changes_the_request_id_after_three_holders_have_failed() {
    let cluster = MockCluster::start().await;
    let first_id = std::sync::OnceLock::new();
    cluster.set_script(move |_, request, response| {
        if *first_id.get_or_init(|| request.item.request_id) == request.item.request_id {
            return Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "scripted"));
        }
        Reply::Answer(response)
    });
    let key = cluster.create_client().create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    assert_ne!(key.record.origin, cluster.get_log()[0].1.derive_seed());
}

/// L2
#[tokio::test(start_paused = true)]
async fn never_hedges_a_creation() {
    let cluster = MockCluster::start().await;
    cluster.set_script(|_, _, _| Reply::Stall);
    let client = cluster.create_client();
    let request_ids = client.choose_request_ids(1, None).await.unwrap();
    let client = client.with_timeout(Duration::from_millis(380));
    let results = client.create_keys_with_ids(get_namespace(), Scheme::Ed25519, &request_ids).await;
    assert!(matches!(results[..], [Err(Error::Timeout { .. })]));
    assert!(cluster.get_log().len() <= 1);
}

/// L2
#[tokio::test(start_paused = true)]
async fn abandons_a_creation_whose_holder_goes_silent() {
    let cluster = MockCluster::start().await;
    let shared = Arc::downgrade(&cluster.shared);
    cluster.set_script(move |index, _, response| match &response {
        Response::Key(key) if index == 0 => {
            shared.upgrade().unwrap().set_paused(vec![key.record.holders[0]]);
            Reply::Stall
        }
        _ => Reply::Answer(response),
    });
    let key = cluster.create_client().create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    assert!(!key.record.holders.contains(&cluster.shared.paused.lock()[0]));
}

/// L2: a token yields one key or an error, whichever nodes are reachable.
#[tokio::test(start_paused = true)]
async fn repeats_a_creation_with_the_same_token() {
    let mut cluster = MockCluster::start().await;
    let create_key = async |client: crate::Client, token| {
        client.create_key_with_token(get_namespace(), Scheme::Ed25519, token).await
    };
    let key = create_key(cluster.create_client(), [1; 32]).await.unwrap();
    assert_ne!(create_key(cluster.create_client(), [2; 32]).await.unwrap(), key);

    let holder = key.record.holders[0];
    cluster.stop_node(holder).await;
    assert_eq!(create_key(cluster.create_client(), [1; 32]).await, Ok(key));
    let client = cluster.create_client();
    let other_key =
        client.create_key_with_fallback(get_namespace(), Scheme::Ed25519, [1; 32]).await;
    assert!(!other_key.unwrap().record.holders.contains(&holder));
}

/// T4: holders answer a repeated refresh with the version that has replaced its own.
#[tokio::test(start_paused = true)]
async fn repeats_an_overtaken_refresh_with_a_new_request_id() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let key = client.create_key(get_namespace(), Scheme::Ed25519).await.unwrap();
    let (key_id, first_id) = (key.record.key_id, std::sync::OnceLock::new());
    cluster.set_script(move |_, request, response| {
        let is_first = *first_id.get_or_init(|| request.item.request_id) == request.item.request_id;
        Reply::Answer(if is_first { Response::Key(key.clone()) } else { response })
    });
    assert_eq!(client.refresh_key(key_id).await.unwrap().record.number, 2);
}

#[tokio::test(start_paused = true)]
async fn bulk_creation_keeps_its_request_id_through_a_pause() {
    let cluster = MockCluster::start().await;
    let shared = cluster.shared.clone();
    cluster.set_script(move |index, _, response| {
        if let (0, Response::Key(key)) = (index, &response) {
            shared.set_paused(vec![key.record.holders[0]]);
        }
        if shared.paused.lock().is_empty() {
            return Reply::Answer(response);
        }
        Reply::Refuse(RequestError::new(ErrorCode::Unavailable, "a holder is silent"))
    });
    let client = cluster.create_client();
    let resume = async {
        wait_until(async || !cluster.shared.paused.lock().is_empty()).await;
        tokio::time::sleep(Duration::from_millis(1500)).await;
        cluster.shared.set_paused(Vec::new());
    };
    let (keys, ()) = tokio::join!(client.create_keys(get_namespace(), Scheme::Ed25519, 1), resume);
    assert_eq!(keys[0].as_ref().unwrap().record.origin, cluster.get_log()[0].1.derive_seed());
}
