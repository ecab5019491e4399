//! Layout changes under load.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;

use crate::support::{APPROVAL, Workspace, check_output, wait_until};

const BENCH: &str = "bench --keys 60 --rate 30 --duration 1s --distribution uniform";

/// Ends the load when the layout change has finished or panicked.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn moves_keys_to_a_new_node_and_off_a_dead_one_under_load() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command(BENCH);
    let list_keys =
        || workspace.run_command("key list").lines().map(String::from).collect::<BTreeSet<_>>();
    let keys = list_keys();
    let node_ids = cluster.add_nodes(1).await.unwrap();
    cluster.wait_until_ready(&node_ids, crate::support::TIMEOUT).await.unwrap();
    workspace.run_command("layout status --watch");
    workspace.run_command(&format!("layout retire {APPROVAL} --propose retire.json"));
    workspace.run_command(&format!("layout set-rate 0 {APPROVAL}"));
    cluster.destroy_node(NodeId(2)).await.unwrap();

    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                assert!(workspace.run_json(BENCH)["sign"]["succeeded"].as_u64() > Some(0));
            }
        });
        let _guard = StopGuard(&is_finished);
        workspace.run_command(&format!("layout drain 2 {APPROVAL}"));
        // L4: moves are paused, so the old layouts keep their keys.
        let retire = format!("layout retire {APPROVAL}");
        workspace.expect_error(1, &retire, "may still contain keys");
        wait_until("keys await a move", || {
            workspace.run_json("layout status")["shares_awaiting_move"].as_u64() > Some(0)
        });
        workspace.expect_error(1, &retire, "keys that await a move");
        let status = workspace.run_command("layout status");
        assert!(status.contains("at least"), "the count omits the destroyed node: {status}");
        let node_ids = workspace.run_json("layout status")["uncounted_node_ids"].clone();
        assert!(node_ids.as_array().unwrap().contains(&2.into()), "{node_ids}");
        // T8: a proposal from before the drain is checked against the present counts.
        // It retires only layout 1, whose nodes may start to count up to a second after the added one.
        wait_until("a node of layout 1 has counted", || {
            let (_, error) = workspace
                .run_with_code(1, "proposal submit --operator-key operator-1.key retire.json");
            error.contains("keys that await a move")
        });
        workspace.expect_error(
            1,
            "proposal submit --operator-key operator-1.key retire.json --offline",
            "cannot ask the nodes",
        );
        workspace.run_command(&format!("layout set-rate 5 {APPROVAL}"));
        workspace.run_command("layout status --watch");
        let submission = "proposal submit --operator-key operator-1.key retire.json";
        workspace.expect_error(1, submission, "the layouts have changed since the proposal");
        workspace.run_command(&retire);
    });

    assert_eq!(
        workspace.run_json("cluster status --wait 5m")["active_layouts"],
        serde_json::json!([3])
    );
    assert_eq!((keys.len(), list_keys()), (60, keys.clone()));
    let read_holders = |line: &String| {
        workspace.run_json(&format!("key show {}", &line[..80]))["holders"]
            .as_array()
            .unwrap()
            .clone()
    };
    let holders: BTreeSet<_> =
        keys.iter().flat_map(read_holders).map(|holder| holder.as_u64().unwrap()).collect();
    assert_eq!(holders, BTreeSet::from([1, 3, 4, 5, 6, 7]));
    workspace.run_command(BENCH);

    // A drained node that still runs exits once it is removed.
    workspace.run_command(&format!("layout set-rate 100 {APPROVAL}"));
    workspace.run_command(&format!("layout drain 7 {APPROVAL}"));
    workspace.run_command("layout status --watch");
    assert!(
        workspace
            .run_command(&format!("layout retire {APPROVAL}"))
            .ends_with("Stored by all 5 nodes.")
    );
    wait_until("node 7 exits", || cluster.get_exit_status(NodeId(7)).is_some());
    assert_eq!(cluster.get_exit_status(NodeId(7)).unwrap().code(), Some(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn watch_does_not_end_while_no_node_is_reachable() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    let mut command = workspace.build_command("layout status --watch --timeout 1s");
    let mut process = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    for _ in 0..3 {
        workspace.expect_error(3, "layout status --timeout 1s", "no node is reachable");
        thread::sleep(std::time::Duration::from_millis(300));
    }
    let exit_status = process.try_wait().unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    assert_eq!(exit_status, None);
}

/// L4
#[tokio::test(flavor = "multi_thread")]
async fn retires_a_layout_whose_added_nodes_never_started() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command("key create --scheme ed25519 --count 10");
    let state = cluster.get_cluster_state();
    let mut rows = String::from("node_id,zone,peer_address,api_address,public_key\n");
    for (node_id, node) in (7..=9).zip(state.get_nodes().values()) {
        let (host, _) = node.peer_address.rsplit_once(':').unwrap();
        let key = const_hex::encode(SigningKey::generate(&mut rand::rng()).get_public_key().0);
        rows += &format!("{node_id},{},{host}:91{node_id},{host}:92{node_id},{key}\n", node.zone);
    }
    workspace.write_file("added.csv", rows);
    workspace.run_command(&format!("layout add-nodes added.csv {APPROVAL}"));
    let drain =
        workspace.build_command(&format!("layout drain 7,8,9 {APPROVAL}")).output().unwrap();
    assert!(matches!(drain.status.code(), Some(0 | 4)), "{drain:?}");
    let retire = format!("layout retire {APPROVAL}");
    workspace.expect_error(1, &retire, "--accept-key-loss");
    workspace.expect_error(2, &format!("{retire} --accept-key-loss 1"), "not a drained node");
    wait_until("the layouts are retired", || {
        let mut command = workspace.build_command(&format!("{retire} --accept-key-loss 7,8,9"));
        command.output().unwrap().status.success()
    });
    assert_eq!(workspace.run_command("key list").lines().count(), 10);
}

/// The cluster file and the only running node have both missed a drain.
#[tokio::test(flavor = "multi_thread")]
async fn status_is_not_taken_from_one_outdated_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.write_file("old.json", workspace.read_file("cluster.json"));
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.run_with_code(4, &format!("layout drain 6 {APPROVAL}"));
    workspace.write_file("cluster.json", workspace.read_file("old.json"));
    for node_id in 2..=6 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    cluster.restart_node(NodeId(1)).await.unwrap();
    let has_succeeded = |arguments| {
        let output = workspace.build_command(arguments).output().unwrap();
        output.status.success()
    };
    wait_until("node 1 answers", || has_succeeded("node status 1"));
    let watch = workspace.build_command("layout status --watch --json").spawn().unwrap();
    let commands = [
        "layout status",
        "client list",
        "operator list",
        "freeze list",
        "policy list",
        "cluster history",
    ];
    let outputs =
        commands.map(|command| (workspace.build_command(command).output().unwrap(), command));
    for node_id in 2..=6 {
        cluster.restart_node(NodeId(node_id)).await.unwrap();
    }
    let (report, _) = check_output(watch.wait_with_output().unwrap(), 0, "layout status --watch");
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["active_layouts"].as_array().unwrap().len(), 2);
    for (output, command) in outputs {
        check_output(output, 3, command);
    }
}
