//! `key refresh --resume` counts only the progress of the run that it continues.

use keymend_protocol::NodeId;

use crate::support::{TIMEOUT, Workspace};

const PROGRESS_FILE: &str = "keymend-refresh.progress";

#[tokio::test(flavor = "multi_thread")]
async fn resumed_refresh_skips_no_key_of_another_run() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    workspace.run_command("key create --scheme ed25519 --count 60");
    cluster.kill_node(NodeId(4)).await.unwrap();
    workspace.expect_error(4, "key refresh --all --timeout 3s", "--resume");
    let earlier_progress = workspace.read_file(PROGRESS_FILE);
    cluster.restart_node(NodeId(4)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    let count_skipped = |selection: &str| {
        let report = workspace.run_json(&format!("key refresh {selection} --resume"));
        workspace.write_file(PROGRESS_FILE, &earlier_progress);
        report["skipped"].as_u64().unwrap()
    };
    assert_ne!(count_skipped("--all"), 0);

    // A new run that fails before it has listed a key.
    workspace.expect_error(2, "key refresh --all --client-key absent.key", "--client-key");
    assert_eq!(count_skipped("--all"), 0, "after a run that failed early");

    assert_eq!(count_skipped("--held-by 1,2,3"), 0, "with another selection");

    cluster.destroy_node(NodeId(3)).await.unwrap();
    cluster.replace_node(NodeId(3)).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert_eq!(count_skipped("--all"), 0, "after a replacement");
}
