//! Five real nodes: signing, restarts, replacement, fencing and damaged disks.

mod support;

use std::fs;
use std::os::unix::fs::FileExt;

use keymend_node::NodeError;
use keymend_protocol::api::NodeState;
use keymend_protocol::cluster::{MoveRate, Record};
use keymend_protocol::{KeyId, NodeId};
use keymend_store::{DataDirectory, SHARE_FILE_NAME, ShareStore, WriteOperation};
use support::{NODE_IDS, TestCluster, TestNode, wait_until};

/// Passes the share store of a stopped node, and its values, to `edit_store`.
fn open_store(
    cluster: &TestCluster,
    node_id: u32,
    edit_store: impl FnOnce(&mut ShareStore, Vec<(KeyId, Vec<u8>)>),
) {
    let (config, cluster_id) = (&cluster.configs[&node_id], cluster.state.get_cluster_id());
    let sealing_key = config.sealing_key.load_key().expect("the key file exists");
    let directory =
        DataDirectory::open(&config.data_directory, cluster_id.0, node_id, &sealing_key)
            .expect("the node is stopped");
    let mut values = Vec::new();
    let (mut store, _) =
        ShareStore::open(&directory, |key, value| values.push((KeyId(*key), value.to_vec())))
            .expect("the store is intact");
    edit_store(&mut store, values);
}

/// P7, and the parallel start-up: 600 entries span two chunks.
#[tokio::test]
async fn keys_survive_a_restart_of_every_node() {
    let mut cluster = TestCluster::start().await;
    let mut key_ids = Vec::new();
    for _ in 0..6 {
        key_ids.extend(cluster.create_keys(100).await);
    }
    cluster.sign_with_keys(2, &key_ids[..50]).await.unwrap();
    NODE_IDS.into_iter().for_each(|node_id| drop(cluster.remove_node(node_id)));

    // Without peers, only its own disk can supply a node's keys.
    cluster.start_node(1);
    assert_eq!(cluster.get_handle(1).get_status().await.unwrap().keys.held, key_ids.len());
    drop(cluster.remove_node(1));
    cluster.start_all().await;
    cluster.sign_with_keys(3, &key_ids[550..]).await.unwrap();
}

/// T1, T2, P5.
#[tokio::test]
async fn replacement_is_repaired_after_approval_and_fences_the_old_node() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(20).await;
    let (old_config, old_node) = (cluster.configs[&5].clone(), cluster.remove_node(5));
    let records = cluster.prepare_incarnation(5, 2);
    cluster.start_node(5);
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
    let status = cluster.get_handle(5).get_status().await.unwrap();
    assert_eq!((status.state, status.keys.held), (NodeState::AwaitingApproval, 0));
    let response = cluster.fetch_path(5, "/readyz").await;
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("awaiting_approval"));

    let approval = cluster.sign_records(records);
    cluster.get_handle(1).submit_changes(vec![approval]).await.unwrap();
    assert!(matches!(old_node.wait_for_exit().await, Err(NodeError::Fenced(NodeId(5)))));
    let result = TestNode::start(&old_config).unwrap().wait_for_exit().await;
    assert!(matches!(result, Err(NodeError::Fenced(NodeId(5)))));

    cluster.wait_for_status(5, |status| status.is_ready && status.keys.held == 20).await;
    assert!(cluster.fetch_path(5, "/readyz").await.starts_with("HTTP/1.1 200"));
    drop((cluster.remove_node(1), cluster.remove_node(2)));
    cluster.sign_with_keys(5, &key_ids).await.unwrap();
}

/// T3: an acknowledged change is durable, although the cluster file lacks it.
#[tokio::test]
async fn acknowledged_change_survives_a_restart() {
    let mut cluster = TestCluster::new();
    cluster.start_node(1);
    let record = Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 });
    let change = cluster.sign_records(vec![record]);
    let outcome = cluster.get_handle(1).submit_changes(vec![change.clone()]).await.unwrap();
    cluster.state.merge_changes(&outcome.accepted);
    let status = cluster.get_handle(1).get_status().await.unwrap();
    assert_eq!(status.stored_state_digest, cluster.state.get_digest());
    drop(cluster.remove_node(1));
    cluster.start_node(1);
    assert!(cluster.get_handle(1).get_cluster_changes().await.unwrap().contains(&change));
}

/// R7, D1: a correctly sealed share that fails its commitment check is neither loaded nor erased.
#[tokio::test]
async fn invalid_stored_share_prevents_the_start_and_is_kept() {
    let mut cluster = TestCluster::start().await;
    cluster.create_keys(3).await;
    drop(cluster.remove_node(1));
    open_store(&cluster, 1, |store, mut values| {
        let (key_id, mut value) = values.remove(0);
        // The share precedes the final byte, which encodes the absent successor.
        let index = value.len() - 16;
        value[index] ^= 1;
        store.write_batch(&[WriteOperation::Put { key: key_id.0, value: &value }]).unwrap();
    });
    let path = cluster.configs[&1].data_directory.join(SHARE_FILE_NAME);
    let expected_bytes = fs::read(&path).unwrap();
    let result = TestNode::start(&cluster.configs[&1]);
    assert!(matches!(result, Err(NodeError::InvalidEntry { .. })));
    assert!(fs::read(&path).unwrap() == expected_bytes);
}

#[tokio::test]
async fn entry_of_a_later_format_prevents_the_start_and_is_kept() {
    let cluster = TestCluster::new();
    let operation = WriteOperation::Put { key: [1; 40], value: &[4, 0, 0] };
    open_store(&cluster, 1, |store, _| store.write_batch(&[operation]).unwrap());
    let result = TestNode::start(&cluster.configs[&1]);
    assert!(matches!(result, Err(NodeError::UnsupportedEntryFormat(4))));
    open_store(&cluster, 1, |_, values| assert_eq!(values, [(KeyId([1; 40]), vec![4, 0, 0])]));
}

/// R7: the scrubber restores records that are damaged while the node runs.
#[tokio::test]
async fn scrubber_rewrites_damaged_records() {
    let mut cluster = TestCluster::start().await;
    cluster.create_keys(4).await;
    let path = cluster.configs[&1].data_directory.join(SHARE_FILE_NAME);
    let file = fs::File::options().write(true).open(&path).unwrap();
    // A device fault leaves the modification time unchanged. The node is idle after its last erasure.
    let uptime_ms = cluster.get_handle(1).get_status().await.unwrap().recovery.uptime_ms;
    cluster.wait_for_status(1, |status| status.recovery.uptime_ms > uptime_ms + 2500).await;
    let metadata = file.metadata().unwrap();
    file.write_all_at(&vec![0xff; metadata.len() as usize - 512], 512).unwrap();
    file.set_modified(metadata.modified().unwrap()).unwrap();
    wait_until("the scrubber reports 4 records", async || {
        cluster.fetch_path(1, "/metrics").await.contains("keymend_damaged_records_total 4\n")
    })
    .await;
    drop(cluster.remove_node(1));
    open_store(&cluster, 1, |_, values| assert_eq!(values.len(), 4));
}

#[tokio::test]
async fn metrics_and_audit_log_record_signatures() {
    let mut cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(2).await;
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
    cluster.sign_with_keys(1, &[KeyId([9; 40])]).await.unwrap_err();
    let metrics = cluster.fetch_path(1, "/metrics").await;
    for line in [
        r#"keymend_requests_total{operation="sign",code="ok"} 2"#,
        r#"keymend_requests_total{operation="sign",code="key_not_found"} 1"#,
        r#"keymend_request_duration_seconds_bucket{le="0.3",operation="sign"}"#,
        "keymend_held_keys 2",
        "keymend_responsive_peers 4",
    ] {
        assert!(metrics.contains(line), "{line} is missing from {metrics}");
    }
    assert!(!metrics.contains(&key_ids[0].to_string()));

    // The alert rules, the dashboard and the manual name only metrics that exist.
    for path in ["deploy/alerts.yml", "deploy/dashboard.json", "docs/reference/monitoring.md"] {
        let text =
            fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        // The tests of `refresh schedule` check its metrics.
        let words = words.filter(|word| !word.starts_with("keymend_refresh_"));
        for name in words.filter(|word| word.starts_with("keymend_")) {
            assert!(metrics.contains(name), "{path} names the unknown metric {name}");
        }
    }

    let mut signed_count = 0;
    for node_id in NODE_IDS {
        drop(cluster.remove_node(node_id));
        let directory = cluster.configs[&node_id].get_audit_directory();
        for file in keymend_store::audit::list_log_files(&directory).unwrap() {
            let log = fs::read_to_string(file.get_path()).unwrap();
            assert!(log.lines().last().unwrap().contains("checkpoint"));
            signed_count += log.matches(r#""event":"signed""#).count();
        }
    }
    assert!(signed_count >= 2 * 3, "{signed_count} signing events");
}

#[tokio::test]
async fn node_with_an_api_thread_signs_stops_and_starts_again() {
    use support::api::{ApiConnection, SignedBatch};
    let mut cluster = TestCluster::new();
    cluster.configure_certificate(1);
    cluster.configs.get_mut(&1).unwrap().api_thread = true;
    cluster.start_all().await;
    let key_id = cluster.create_keys(1).await[0];
    for _ in 0..2 {
        let connection = ApiConnection::open(&cluster, 1).await;
        assert_eq!(connection.get_status_code("/livez").await, 200);
        let batch = SignedBatch::new(&cluster, key_id, 3, 32);
        assert_eq!(connection.post_batch(&batch).await, ["ok"; 3]);
        drop(cluster.remove_node(1));
        wait_until("the connection closes", async || connection.is_closed()).await;
        cluster.start_node(1);
        cluster.wait_for_status(1, |status| status.describe_unreadiness().is_none()).await;
    }
}
