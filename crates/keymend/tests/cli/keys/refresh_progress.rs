//! `key refresh --resume` counts only the progress of the run that it continues.

use keymend_protocol::NodeId;

use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

const PROGRESS_FILE: &str = "keymend-refresh.progress";

/// Each batch would otherwise wait for the whole timeout, which is longer than any test may take.
#[tokio::test(flavor = "multi_thread")]
async fn bulk_refresh_does_not_wait_for_a_dead_holder() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    workspace.run_command("key create --scheme ed25519 --count 60");
    cluster.kill_node(NodeId(4)).await.unwrap();
    let start = std::time::Instant::now();
    let (output, message) = workspace.run_with_code(4, "key refresh --all --timeout 4m --json");
    assert!(start.elapsed().as_secs() < 200, "{:?}", start.elapsed());
    assert!(message.contains("node_id 4"), "{message}");
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    let [refreshed, failed] = ["refreshed", "failed"].map(|name| report[name].as_u64().unwrap());
    assert!(refreshed > 0 && failed > 0 && refreshed + failed == 60, "{report}");
}

/// The listing has several pages, and the interrupted run has recorded a cursor.
#[tokio::test(flavor = "multi_thread")]
async fn interrupted_refresh_and_listing_continue_at_their_cursor() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.run_command("key create --scheme ed25519 --count 800 --timeout 4m");
    let mut refresh =
        workspace.build_command("key refresh --all --rate 150 --timeout 4m").spawn().unwrap();
    let find_cursor = || {
        let text = std::fs::read_to_string(workspace.get_path(PROGRESS_FILE)).ok()?;
        text.lines()
            .find_map(|line| Some(line.strip_prefix("cursor ")?.strip_suffix('.')?.to_owned()))
    };
    wait_until("the first page is refreshed", || find_cursor().is_some());
    refresh.kill().unwrap();
    refresh.wait().unwrap();
    let (all, rest) = (
        workspace.run_command("key list"),
        workspace.run_command(&format!("key list --cursor {}", find_cursor().unwrap())),
    );
    assert!(all.ends_with(&rest) && (1..800).contains(&rest.lines().count()), "{rest}");

    // Some of these precede the cursor.
    workspace.run_command("key create --scheme ed25519 --count 100 --timeout 4m");
    let report = workspace.run_json("key refresh --all --resume --timeout 4m");
    let [refreshed, skipped] = ["refreshed", "skipped"].map(|name| report[name].as_u64().unwrap());
    assert!(refreshed > 0 && skipped > 0 && refreshed + skipped == 900, "{report}");
    for line in all.lines().step_by(40) {
        assert_ne!(workspace.run_json(&format!("key show {}", &line[..80]))["version"], 1);
    }
}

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

#[tokio::test(flavor = "multi_thread")]
async fn listing_continues_at_a_cursor_whose_layout_the_cluster_file_lacks() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(6).await;
    workspace.write_file("old.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    workspace.run_command("layout status --watch");
    workspace.run_command(&format!("layout retire {APPROVAL}"));
    workspace.run_command("key create --scheme ed25519 --count 5");
    let path = |name| workspace.get_path(name);
    let client =
        keymend_client::Client::from_files(path("cluster.json"), path("client.key")).unwrap();
    let cursor = const_hex::encode(client.scan_keys(None).unwrap().get_cursor().unwrap());
    let keys = workspace.run_command(&format!("key list --cluster old.json --cursor {cursor}"));
    assert_eq!(keys.lines().count(), 5);
}
