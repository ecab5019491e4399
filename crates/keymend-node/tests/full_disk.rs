//! A disk that refuses every write. The limit applies to the process, so this file has one test.

mod support;

use keymend_protocol::api::{ErrorCode, Operation};
use keymend_protocol::cluster::{MoveRate, Record};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use support::{NODE_IDS, TestCluster, wait_until};
use tokio::signal::unix::{SignalKind, signal};

#[tokio::test]
async fn nothing_is_acknowledged_until_the_disk_works_again() {
    let cluster = TestCluster::start().await;
    let key_ids = cluster.create_keys(1).await;
    // With a handler for this signal, a write beyond the limit returns an error.
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let original_limit = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..original_limit }).unwrap();

    let record = Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 7 });
    let change = cluster.sign_records(vec![record]);
    let merge_result = cluster.get_handle(1).submit_changes(vec![change.clone()]).await;
    for node_id in NODE_IDS {
        wait_until("the audit log fails", async || {
            cluster.fetch_path(node_id, "/readyz").await.contains("audit log cannot be written")
        })
        .await;
    }
    let sign_result = cluster.sign_with_keys(1, &key_ids).await;
    let refresh_results =
        cluster.submit_operations(1, vec![Operation::RefreshKey(key_ids[0])]).await;
    let metrics = cluster.fetch_path(1, "/metrics").await;
    setrlimit(Resource::Fsize, original_limit).unwrap();
    // D3
    for expected in [
        r#"keymend_fault{fault="store_failing"} 1"#,
        r#"keymend_fault{fault="audit_unavailable"} 1"#,
        r#"keymend_fault{fault="wrong_clock"} 0"#,
        r#"keymend_failed_requests_total{operation="sign"} 1"#,
        "keymend_zone_responsive_peers{zone=",
    ] {
        assert!(metrics.contains(expected), "{expected} is missing from {metrics}");
    }
    assert_eq!(merge_result.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(sign_result.unwrap_err().code, ErrorCode::Unavailable);
    assert!(refresh_results[0].is_err());

    for node_id in NODE_IDS {
        wait_until("the node is ready", async || {
            cluster.fetch_path(node_id, "/readyz").await.starts_with("HTTP/1.1 200")
        })
        .await;
        cluster.wait_for_status(node_id, |status| status.faults.is_empty()).await;
    }
    let metrics = cluster.fetch_path(1, "/metrics").await;
    assert!(metrics.contains(r#"keymend_fault{fault="store_failing"} 0"#), "{metrics}");
    cluster.sign_with_keys(1, &key_ids).await.unwrap();
    let event = format!(r#""event":"change_accepted","change":"{}""#, change.compute_digest());
    cluster.get_handle(1).submit_changes(vec![change]).await.unwrap();

    // The event that arrived while the disk was full is not lost.
    let directory = cluster.configs[&1].get_audit_directory();
    let path = keymend_store::audit::list_log_files(&directory).unwrap()[0].get_path();
    let text = std::fs::read_to_string(path).unwrap();
    assert_eq!(text.matches(&event).count(), 1);
    assert_eq!(text.matches("change_accepted").count(), 1 + 7, "the cluster file has 7 changes");
}
