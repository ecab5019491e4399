//! T1: a replacement by two operators, each with one command and a cluster file of their own.

use std::fs;
use std::io::{BufRead, BufReader};

use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, SignedChange};
use keymend_testbed::LocalCluster;
use serde_json::json;

use crate::fencing::start_populated_cluster;
use crate::proposals::start_blank_node;
use crate::support::{APPROVAL, TIMEOUT, Workspace, check_output, wait_until};

const PROPOSE: &str = "--operator-key operator-1.key --propose a.json";
const COMPLETE: &str = "--operator-key operator-2.key --from-proposal a.json";

/// Replaces the hosts of `node_ids` with blank ones, and returns their keys once the status shows them.
async fn start_waiting_hosts<const N: usize>(
    workspace: &Workspace,
    cluster: &LocalCluster,
    node_ids: [u32; N],
) -> [String; N] {
    let mut public_keys = Vec::new();
    for node_id in node_ids {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
        public_keys.push(start_blank_node(workspace, cluster, node_id).await);
    }
    wait_until("the status shows the waiting hosts", || {
        workspace.run_json("cluster status")["awaiting_approval"] == json!(node_ids[..])
    });
    public_keys.try_into().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn second_operator_submits_one_proposal_for_two_nodes_from_an_outdated_file() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    cluster.destroy_node(NodeId(4)).await.unwrap();
    cluster.replace_node(NodeId(4)).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    let [key_4, key_5] = start_waiting_hosts(&workspace, &cluster, [4, 5]).await;
    let status = workspace.run_command("cluster status");
    assert!(status.contains(&key_4[..8]) && !status.contains(&key_4), "{status}");

    let build_approval =
        |keys: &[&str]| format!("node approve 4,5 --public-key {}", keys.join(","));
    for (keys, code, expected) in [
        (&[&*key_5, &*key_4][..], 1, "contradicts the host"),
        (&[&*key_4, &*key_4], 2, "repeats the key"),
        (&[&*key_4], 2, "one --public-key for each"),
    ] {
        workspace.expect_error(code, &format!("{} {PROPOSE}", build_approval(keys)), expected);
    }
    let approve = build_approval(&[&key_4, &key_5]);
    workspace.run_command(&format!("{approve} {PROPOSE}"));
    let repetition =
        format!("{approve} --operator-key operator-1.key --from-proposal a.json --watch");
    workspace.expect_error(4, &repetition, "has no quorum yet");

    // The order of the nodes is free, and a repetition is harmless.
    let complete = format!("node approve 5,4 --public-key {key_5},{key_4} {COMPLETE} --watch");
    for _ in 0..2 {
        let report = workspace.run_command(&format!("--cluster outdated.json {complete}"));
        assert!(report.contains("Incarnation 2 is fenced."), "{report}");
        assert!(report.contains("Stored by all 5 nodes.\nnode "), "{report}");
        assert_eq!(report.matches("20 held").count(), 2, "{report}");
    }
}

/// T16: the operators share nothing but the nodes.
#[tokio::test(flavor = "multi_thread")]
async fn published_replacement_needs_no_file_and_each_approver_enters_the_key() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let [key_4, key_5] = start_waiting_hosts(&workspace, &cluster, [4, 5]).await;
    workspace.write_file("second.json", workspace.read_file("cluster.json"));
    let as_second = "--cluster second.json --operator-key operator-2.key";
    let list_proposals = || workspace.run_command("proposal list --cluster second.json");
    let publish_replacement = |node_id: u32, key: &str| {
        let options = "--publish --operator-key operator-1.key";
        let report =
            workspace.run_json(&format!("node approve {node_id} --public-key {key} {options}"));
        report["digest"].as_str().unwrap().to_owned()
    };
    let digest = publish_replacement(4, &key_4);
    assert!(list_proposals().contains(&digest) && list_proposals().contains("1 of the required 2"));
    let approval = format!("proposal approve {digest} --digest {digest} {as_second}");
    for option in [String::new(), format!("--public-key {key_5}")] {
        workspace.expect_error(1, &format!("{approval} {option}"), "its host's own console");
    }
    workspace.run_command(&format!("{approval} --public-key {key_4}"));
    assert!(
        workspace.run_command(&format!("proposal show {digest}")).contains("2 of the required 2")
    );
    assert_eq!(workspace.run_json("cluster status")["awaiting_approval"], json!([4, 5]));
    workspace.run_command(&format!("proposal submit {digest} {as_second}"));
    assert_eq!(list_proposals(), "");

    let completion = format!("node approve 5 --public-key {key_5} --watch {as_second}");
    workspace.expect_error(1, &format!("{completion} --from-published"), "no published proposal");
    let digest = publish_replacement(5, &key_5);
    for option in ["--from-published".into(), format!("--from-proposal {digest}")] {
        assert!(workspace.run_command(&format!("{completion} {option}")).contains("20 held"));
    }
}

/// T16
#[tokio::test(flavor = "multi_thread")]
async fn node_keeps_only_a_proposal_that_an_operator_has_approved() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("layout set-rate 7 --propose a.json");
    workspace.expect_error(1, "proposal publish a.json", "0 valid approvals");
    let (client, text) = (cluster.create_client(Default::default()), workspace.read_file("a.json"));
    let error = client.publish_proposal(NodeId(1), &serde_json::from_str(&text).unwrap()).await;
    assert!(error.unwrap_err().to_string().contains("0 valid approvals"));
    crate::approval::approve_proposal(&workspace, "a.json", 1);
    let digest =
        workspace.run_json("proposal publish a.json")["digest"].as_str().unwrap().to_owned();
    cluster.kill_node(NodeId(1)).await.unwrap();
    crate::fencing::restart_node(&workspace, &cluster, 1).await;
    assert_eq!(workspace.run_json("proposal list")["problem"], json!(null));
    workspace.run_command(&format!("layout set-rate 8 {APPROVAL}"));
    assert!(workspace.run_command("proposal list").contains("Cannot be approved"));
    let approval =
        format!("proposal approve {digest} --digest {digest} --operator-key operator-2.key");
    workspace.expect_error(1, &approval, "propose the change again");
    workspace.expect_error(
        1,
        &format!("proposal show {}", "0".repeat(32)),
        "no reachable node has",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn second_operator_approves_nothing_beyond_the_arguments() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let [public_key] = start_waiting_hosts(&workspace, &cluster, [5]).await;
    let cluster_file = workspace.read_file("cluster.json");
    let approve = format!("node approve 5 --public-key {public_key}");
    let complete = format!("{approve} {COMPLETE}");
    let write_proposal = |command: &str| {
        let _ = fs::remove_file(workspace.get_path("a.json"));
        workspace.run_command(&format!("{command} {PROPOSE} --skip-host-check"));
    };
    let other_key = workspace.run_command("client keygen other.key");
    for command in [
        format!("node approve 5 --public-key {other_key}"),
        format!("node approve 4 --public-key {public_key} --fence-running"),
        format!("{approve} --peer-address a.invalid:1"),
    ] {
        write_proposal(&command);
        workspace.expect_error(1, &complete, "than the arguments");
    }

    write_proposal(&approve);
    let signed: SignedChange = serde_json::from_str(&workspace.read_file("a.json")).unwrap();
    let Ok(Change::Records { mut records, .. }) = signed.parse_body() else { panic!() };
    let state = cluster.get_cluster_state();
    records.push(state.propose_move_rate(0));
    let extended = state.create_proposal(&state.propose_records(records), u64::MAX);
    workspace.write_file("a.json", serde_json::to_vec(&extended).unwrap());
    workspace.expect_error(1, &complete, "than the arguments");

    write_proposal(&format!("{approve} --offline --accept-key-loss"));
    workspace.expect_error(1, &complete, "ACCEPT THE LOSS");
    assert_eq!(workspace.read_file("cluster.json"), cluster_file);
    workspace.run_command(&format!("{complete} --accept-key-loss"));
}

#[tokio::test(flavor = "multi_thread")]
async fn submission_checks_the_host_again() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let other_key = workspace.run_command("client keygen other.key");
    let approve = format!("node approve 5 --public-key {other_key} {APPROVAL}");
    workspace.run_command(&format!("{approve} --offline --propose a.json"));
    let submit = "proposal submit a.json --operator-key operator-1.key";
    workspace.expect_error(1, submit, "still answers");

    cluster.kill_node(NodeId(5)).await.unwrap();
    for command in [&*approve, submit] {
        workspace.expect_error(1, &format!("{command} --timeout 1s"), "no blank host waits");
    }
    start_waiting_hosts(&workspace, &cluster, [5]).await;
    workspace.expect_error(1, submit, "contradicts the host");
    let report = workspace.run_command(&format!("{submit} --skip-host-check"));
    assert!(report.contains("have not stored it: 5"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn service_initializes_only_the_empty_root_of_a_volume() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.run_command("cluster status --wait 5m --check");
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.expect_error(1, "cluster status --check", "not healthy");
    let data_directory = workspace.get_path("node-5/data");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::create_dir(&data_directory).unwrap();
    let run = "node run --init-blank-volume --config node-5/node.toml";
    workspace.expect_error(2, run, "is not initialized");

    // Like a mount point, the link has another device than its parent directory.
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::remove_dir(&data_directory).unwrap();
    std::os::unix::fs::symlink(volume.path(), &data_directory).unwrap();
    // An interrupted first start leaves this file.
    fs::write(volume.path().join("identity.tmp"), "partial").unwrap();
    let mut process = workspace.build_command(run).spawn().unwrap();
    let mut public_key = String::new();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut public_key).unwrap();
    let approve = format!("node approve 5 --public-key {public_key} {APPROVAL} --watch");
    let output = workspace.build_command(&approve).output().unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    check_output(output, 0, &approve);
}
