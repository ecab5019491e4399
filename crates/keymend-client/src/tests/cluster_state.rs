//! The check of a node's TLS key (T2), and the exchange of cluster state (T3, T6).

use std::cell::Cell;
use std::time::Duration;

use keymend_api::ClusterPage;
use keymend_types::cluster::{Change, ChangeError, Record};

use super::fixture::*;
use super::mock::{MockCluster, wait_until};
use crate::cluster::pages::download_state;
use crate::{ClientOptions, Error, NodeId};

const NODE: NodeId = NodeId(7);

/// T2
#[tokio::test(start_paused = true)]
async fn uses_a_replacement_only_after_its_approval() {
    let mut cluster = MockCluster::start().await;
    let client = cluster.create_client();
    assert_eq!(client.connect_all().await, []);
    cluster.restart_node(NODE, 2).await;
    let error = client.fetch_cluster_state(NODE).await.unwrap_err();
    assert!(matches!(error, Error::WrongIncarnation { node_id: NODE, .. }), "{error}");

    let approval = vec![Record::Incarnation(build_incarnation(NODE, 2))];
    let cluster_id = cluster.get_state().get_cluster_id();
    cluster.shared.state.lock().merge_changes(&[approve_records(cluster_id, approval)]);
    assert_eq!(client.connect_all().await, []);
    assert_eq!(client.get_cluster_state().get_digest(), cluster.get_state().get_digest());
}

/// T2
#[tokio::test(start_paused = true)]
async fn drops_the_connection_to_a_fenced_incarnation() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    client.connect_all().await;
    let approval = vec![Record::Incarnation(build_incarnation(NODE, 2))];
    client.merge_changes(&[approve_records(cluster.get_state().get_cluster_id(), approval)]);
    assert_eq!(client.connect_all().await, [NODE]);
}

#[tokio::test(start_paused = true)]
async fn fetches_the_cluster_state_periodically() {
    let cluster = MockCluster::start().await;
    let sync_interval = Duration::from_millis(10);
    let client =
        cluster.create_client_with(None, ClientOptions { sync_interval, ..Default::default() });
    let change = approve_records(cluster.get_state().get_cluster_id(), vec![build_layout(2)]);
    cluster.shared.state.lock().merge_changes(&[change]);
    wait_until(async || {
        client.get_cluster_state().get_digest() == cluster.get_state().get_digest()
    })
    .await;
}

/// T6
#[tokio::test(start_paused = true)]
async fn keeps_its_operator_chain_when_nodes_serve_a_fork() {
    let cluster = MockCluster::start().await;
    let client = cluster.create_client();
    let rotate = |number| {
        let change = cluster.get_state().propose_rotation(build_operators(number));
        let mut rotation = approve_change(&change, 1);
        rotation.add_approval(&derive_key("operator", number));
        rotation
    };
    client.merge_changes(&[rotate(2)]);
    let fork = rotate(3);
    assert_eq!(cluster.shared.state.lock().merge_changes(&[fork]).refused, []);
    assert_eq!(*client.sync_cluster_state().await.unwrap().get_operators(), build_operators(2));
}

/// T3
#[tokio::test(start_paused = true)]
async fn reports_the_nodes_that_have_not_stored_a_change() {
    let mut cluster = MockCluster::start().await;
    cluster.stop_node(NODE).await;
    let client = cluster.create_client_with(None, ClientOptions::default());
    let cluster_id = cluster.get_state().get_cluster_id();
    let change = Change::Records { cluster_id, records: vec![build_layout(2)] };

    let error = client.submit_changes(vec![approve_change(&change, 9)]).await.unwrap_err();
    assert!(matches!(error, Error::InvalidChange(ChangeError::TooFewApprovals { .. })));

    // T8: only `keymend-admin` checks whether a change loses keys.
    let error = client.submit_changes(vec![approve_change(&change, 1)]).await.unwrap_err();
    assert!(matches!(error, Error::UncheckedChange(_)), "{error}");
    assert_eq!(client.get_cluster_state().get_newest_layout().unwrap().get_id().number, 1);

    let report = client.deliver_changes(vec![approve_change(&change, 1)]).await.unwrap();
    assert_eq!(report.stored.len(), NODE_COUNT as usize - 1);
    assert!(matches!(report.failed[..], [(NODE, Error::Connection { .. })]), "{:?}", report.failed);
    assert_eq!(cluster.get_state().get_newest_layout().unwrap().get_id().number, 2);

    let error = client.sign(cluster.build_arguments(1, b"").0).await.unwrap_err();
    assert_eq!(error, Error::MissingClientKey);
}

/// T3
#[tokio::test(start_paused = true)]
async fn merges_all_pages_together_and_ends_a_download_that_repeats_a_page() {
    let state = MockCluster::start().await.get_state();
    let changes =
        [2, 3].map(|number| approve_records(state.get_cluster_id(), vec![build_layout(number)]));
    for (last_index, expected_count) in [(1, Some(2)), (usize::MAX, None)] {
        let page_count = Cell::new(0);
        let send_request = |_| {
            let index = page_count.replace(page_count.get() + 1);
            let page = ClusterPage {
                cluster_id: state.get_cluster_id(),
                changes: vec![changes[index % 2].clone()],
                next_cursor: (index < last_index).then(|| (index + 1).to_string()),
            };
            std::future::ready(Ok(http::Response::new(serde_json::to_vec(&page).unwrap())))
        };
        let download = download_state(&state, &[], None, send_request).await;
        assert_eq!(download.ok().flatten().map(|download| download.changes.len()), expected_count);
        assert!(page_count.get() <= 3);
    }
}

/// C3
#[tokio::test(start_paused = true)]
async fn signs_after_a_change_of_a_later_release_unless_that_needs_a_newer_client() {
    let cluster = MockCluster::start().await;
    let (client, state) = (cluster.create_client(), cluster.get_state());
    let body = state.create_proposal(&state.propose_records(Vec::new()), 1).body;
    let mut body = body.replace("[]", r#"[{"fence_zone":"zone-1"}]"#);
    for (reader, needs_upgrade) in [("node", false), ("client", true)] {
        body = body.replace(&format!(r#""{reader}":"0."#), &format!(r#""{reader}":"99."#));
        let mut change = keymend_types::cluster::SignedChange::from_body(body.as_str().into());
        change.add_approval(&derive_key("operator", 1));
        change.add_submission(&derive_key("operator", 1), 0);
        assert_eq!(client.merge_changes(&[change]).accepted.len(), 1);
        match client.sign(cluster.build_arguments(1, b"").0).await {
            Ok(_) => assert!(!needs_upgrade),
            Err(error) => {
                assert!(needs_upgrade && matches!(error, Error::UpgradeRequired(_)), "{error}")
            }
        }
    }
}

/// C3
#[test]
fn unknown_error_code_follows_retryable() {
    for retryable in [false, true] {
        let error =
            serde_json::json!({ "code": "later_code", "retryable": retryable, "message": "text" });
        let body = serde_json::to_vec(&serde_json::json!({ "error": error })).unwrap();
        let response = http::Response::builder().status(409).body(body).unwrap();
        let error = crate::exchange::check_status(&response).unwrap_err();
        assert_eq!((error.is_retryable(), error.to_string()), (retryable, "text".into()));
    }
}

/// C3
#[test]
fn unknown_key_status_is_not_resolved_to_enabled() {
    use keymend_types::key::{Claim, EffectiveStatus};
    let state = build_state(&vec![String::new(); NODE_COUNT as usize]);
    let descriptor = build_descriptor(&state, &derive_key("key", 1));
    let record = build_record(&state, descriptor, keymend_types::Seed([0; 16]));
    let mut key = certify_record(&state, record, Claim::Prepare);
    key.status = EffectiveStatus::Unknown;
    assert_eq!(key.resolve_status(&state).status, EffectiveStatus::Unknown);
}

/// T6
#[tokio::test(start_paused = true)]
async fn learns_a_change_that_its_only_connected_node_lacks() {
    let cluster = MockCluster::start().await;
    let (state, sync_interval) = (cluster.get_state(), Duration::from_millis(10));
    let client =
        cluster.create_client_with(None, ClientOptions { sync_interval, ..Default::default() });
    let list_connected = || {
        let endpoints = client.shared.cluster.get_view().shuffle_endpoints();
        Vec::from_iter(endpoints.iter().filter(|node| node.is_connected()).map(|node| node.node_id))
    };
    wait_until(async || !list_connected().is_empty()).await;
    let outdated = list_connected().into_iter().map(|node_id| (node_id, state.clone()));
    cluster.shared.outdated_states.lock().extend(outdated.take(2));
    let change = approve_records(state.get_cluster_id(), vec![build_layout(2)]);
    cluster.shared.state.lock().merge_changes(&[change]);
    wait_until(async || client.get_cluster_state().get_digest() != state.get_digest()).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_share_one_download_of_a_missed_change() {
    let cluster = MockCluster::start().await;
    let options = ClientOptions {
        sync_interval: Duration::from_hours(1),
        timeout: Duration::from_secs(30),
        ..Default::default()
    };
    let (state, key_id) = (cluster.get_state(), cluster.build_arguments(1, b"").0.key_id);
    let client = cluster.create_client_with(Some(derive_key("client", 1)), options);
    client.connect_all().await;
    let record = state.propose_key_status(key_id, keymend_types::cluster::KeyStatus::Disabled);
    let change = approve_records(state.get_cluster_id(), vec![record]);
    cluster.shared.state.lock().merge_changes(&[change]);
    let keys = futures_util::future::join_all((0..200).map(|_| client.get_key(key_id))).await;
    assert!(keys.into_iter().all(|key| key.unwrap().status == crate::EffectiveStatus::Disabled));
    let requests = cluster.shared.state_requests.lock().clone();
    // Without sharing, each of the 200 reads sends a request.
    assert!(requests.len() <= 8 * NODE_COUNT as usize, "{} requests", requests.len());
    let downloads: Vec<_> = requests.iter().filter(|(_, is_download)| *is_download).collect();
    let nodes = std::collections::BTreeSet::from_iter(&downloads);
    assert!(!nodes.is_empty() && nodes.len() == downloads.len(), "downloads: {downloads:?}");
}
