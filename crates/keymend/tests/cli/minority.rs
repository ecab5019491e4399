//! P10: changes that are made without the newest state.

use std::process::Command;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::NodeRecord;

use crate::commits::SYNC;
use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

const NODE_COLUMNS: &str = "node_id,zone,peer_address,api_address,public_key";

fn generate_public_key() -> String {
    const_hex::encode(SigningKey::generate(&mut rand::rng()).get_public_key().0)
}

fn retire_layouts(workspace: &Workspace) {
    wait_until("the old layout is retired", || {
        let output = workspace.build_command(&format!("layout retire {APPROVAL}")).output();
        output.unwrap().status.success()
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn minority_neither_adds_nor_readmits_nor_removes_a_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    workspace.run_command(&format!("layout drain 6 {APPROVAL}"));
    retire_layouts(&workspace);
    for node_id in 3..=5 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let node = cluster.get_cluster_state().get_nodes()[&NodeId(6)].clone();
    let (host, _) = node.peer_address.rsplit_once(':').unwrap();
    let row = format!("7,{},{host}:9107,{host}:9207,{}", node.zone, generate_public_key());
    workspace.write_file("added.csv", format!("{NODE_COLUMNS}\n{row}\n"));
    for (command, node_ids) in [
        (format!("node approve 6 --public-key {} --skip-host-check", generate_public_key()), ""),
        ("layout retire".into(), " 6"),
        ("layout add-nodes added.csv".into(), ""),
    ] {
        let state = workspace.read_file("cluster.json");
        workspace.expect_error(1, &format!("{command} {APPROVAL} --force"), "only 2 of");
        assert_eq!(workspace.read_file("cluster.json"), state, "{command}");
        workspace
            .run_with_code(4, &format!("{command} {APPROVAL} --force --accept-key-loss{node_ids}"));
        assert_ne!(workspace.read_file("cluster.json"), state, "{command}");
        workspace.force_cluster_file(&cluster, 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn layout_proposal_is_refused_after_a_retirement() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    let state = cluster.get_cluster_state();
    let NodeRecord { zone, peer_address, api_address, .. } = &state.get_nodes()[&NodeId(7)];
    let key = const_hex::encode(state.get_current_incarnation(NodeId(7)).unwrap().0.public_key.0);
    workspace.write_file(
        "added.csv",
        format!("{NODE_COLUMNS}\n7,{zone},{peer_address},{api_address},{key}\n"),
    );
    workspace.run_command(&format!("layout drain 7 {APPROVAL}"));
    let proposals = [("add-nodes added.csv", "addition.json"), ("drain 6", "drain.json")];
    for (command, file) in proposals {
        workspace.run_command(&format!("layout {command} --propose {file} {APPROVAL}"));
    }
    retire_layouts(&workspace);
    for (_, file) in proposals {
        workspace.expect_error(
            1,
            &format!("proposal submit {file} {APPROVAL}"),
            "history of the layout",
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_from_an_outdated_state_ends_an_earlier_enrollment() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key = generate_public_key();
    let enroll = format!("client enroll --name other --public-key {key} --allow sign {APPROVAL}");
    let revoke = format!("client revoke other {APPROVAL}");
    workspace.run_command(&enroll);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    cluster.kill_node(NodeId(1)).await.unwrap();
    // The next revocation then has the sequence number after that of the outdated one.
    workspace.run_with_code(4, &enroll.replace("--allow sign", "--allow sign,read"));
    workspace.run_with_code(4, &revoke);
    workspace.run_with_code(4, &enroll);
    let (outdated, other_ids) = (workspace.read_file("outdated.json"), [2, 3, 4, 5].map(NodeId));
    for node_id in other_ids {
        cluster.kill_node(node_id).await.unwrap();
    }
    workspace.write_file("cluster.json", outdated);
    cluster.restart_node(NodeId(1)).await.unwrap();
    wait_until("node 1 stores the revocation", || {
        workspace.build_command(&revoke).output().unwrap().status.code() == Some(4)
    });
    for node_id in other_ids {
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    let is_revoked = || workspace.run_command("client list").contains("revoked");
    for command in ["cluster sync", SYNC] {
        workspace.run_command(command);
        assert!(is_revoked(), "{command}");
    }
    workspace.run_command(&enroll);
    assert!(!is_revoked());
}

#[tokio::test(flavor = "multi_thread")]
async fn offline_disabling_ends_the_cancellation_of_an_earlier_schedule() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.create_keys("").remove(0);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    for action in ["schedule-destruction", "enable"] {
        workspace.run_command(&format!("key {action} {key_id} {APPROVAL}"));
    }
    workspace.run_command(&format!(
        "key disable {key_id} --offline --allow-unconfirmed --cluster outdated.json {APPROVAL}"
    ));
    workspace.run_command("cluster sync --cluster outdated.json");
    workspace.expect_error(1, &format!("sign {key_id} --message 00"), "Disabled");
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_drain_needs_a_majority_of_all_nodes_or_of_the_remaining_ones() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    for node_id in 4..=6 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.expect_error(1, &format!("layout drain 3 --force {APPROVAL}"), "only 3 of 6");
    workspace.run_with_code(4, &format!("layout drain 6 --force {APPROVAL}"));
}

/// T3: nodes that have not merged with a majority since their start can all be outdated.
#[tokio::test(flavor = "multi_thread")]
async fn merging_nodes_are_no_majority_of_the_remaining_ones() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(6).await;
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    for node_id in 1..=3 {
        crate::fencing::restart_node(&workspace, &cluster, node_id).await;
    }
    workspace.expect_error(1, &format!("layout drain 6 --force {APPROVAL}"), "only 3 of 6");
    workspace.run_command(&format!("node confirm {APPROVAL}"));
    wait_until("the confirmed nodes accept the drain", || {
        let output =
            workspace.build_command(&format!("layout drain 6 --force {APPROVAL}")).output();
        output.unwrap().status.code() == Some(4)
    });
}

/// The pause stands for a link on which the handshakes and a status take over 3 s.
#[tokio::test(flavor = "multi_thread")]
async fn status_query_is_repeated_if_no_node_answers_in_time() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.get_node_ids().into_iter().for_each(|node_id| cluster.pause_node(node_id).unwrap());
    let command = workspace.build_command("client list --timeout 1m").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.get_node_ids().into_iter().for_each(|node_id| cluster.resume_node(node_id).unwrap());
    let output = command.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// The pause stands for one node with a slow link.
#[tokio::test(flavor = "multi_thread")]
async fn slow_node_is_reachable_with_a_longer_status_timeout() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.pause_node(NodeId(1)).unwrap();
    let mut command = workspace.build_command("cluster status --json --status-timeout 1m");
    let slow_command = command.spawn().unwrap();
    let is_listed = |status: serde_json::Value| status.to_string().contains("unreachable: ");
    assert!(is_listed(workspace.run_json("cluster status")));
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.resume_node(NodeId(1)).unwrap();
    let output = slow_command.wait_with_output().unwrap();
    assert!(!is_listed(serde_json::from_slice(&output.stdout).unwrap()), "{output:?}");
}

/// The nodes 1 and 2 miss an addition, and node 3 is restored to before it.
#[tokio::test(flavor = "multi_thread")]
async fn restored_node_completes_no_outdated_majority() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let node = cluster.get_cluster_state().get_nodes()[&NodeId(1)].clone();
    let (host, _) = node.peer_address.rsplit_once(':').unwrap();
    let addition = format!("layout add-nodes added.csv {APPROVAL}");
    let write_node_list = |node_id: u64, port: u16, public_key: &str| {
        let row = format!("{node_id},{},{host}:{port},{host}:{},{public_key}", node.zone, port + 1);
        workspace.write_file("added.csv", format!("{NODE_COLUMNS}\n{row}\n"));
    };
    let (outdated, directory) = (workspace.read_file("cluster.json"), workspace.get_directory());
    let restart_nodes = async |script: &str, node_ids: [NodeId; 3]| {
        for node_id in 1..=5 {
            drop(cluster.kill_node(NodeId(node_id)).await);
        }
        assert!(
            Command::new("sh")
                .args(["-c", script])
                .current_dir(directory)
                .status()
                .unwrap()
                .success()
        );
        workspace.write_file("cluster.json", &outdated);
        for node_id in node_ids {
            cluster.restart_node(node_id).await.unwrap();
        }
        wait_until("3 nodes answer", || {
            workspace
                .build_command("client list")
                .output()
                .is_ok_and(|output| output.status.success() && output.stderr.is_empty())
        });
    };

    restart_nodes("cp -a node-3/data backup", [3, 4, 5].map(NodeId)).await;
    let first_key = generate_public_key();
    write_node_list(6, 9106, &first_key);
    workspace.expect_error(1, &addition, "nodes 1, 2 do not answer");
    workspace.run_with_code(4, &format!("{addition} --accept-key-loss"));

    restart_nodes("rm -r node-3/data && mv backup node-3/data", [1, 2, 3].map(NodeId)).await;
    write_node_list(6, 9106, &generate_public_key());
    workspace.expect_error(1, &addition, "nodes 4, 5 do not answer");
    let build_config = |node_id| {
        format!(
            "node_id = {node_id}\ncluster_file = 'cluster.json'\ndata_directory = 'added'\n\
             peer_listen = '{host}:9108'\napi_listen = '{host}:9109'\nmetrics_listen = '{host}:9110'\n\
             sealing_key = {{ file = 'added.key' }}\n"
        )
    };
    workspace.write_file("added.toml", build_config(6));
    let added = workspace.run_json("node init --derive-id --config added.toml");
    assert_eq!(workspace.run_json("node init --derive-id --config added.toml"), added);
    let (node_id, key) =
        (added["node_id"].as_u64().unwrap(), added["public_key"].as_str().unwrap());
    write_node_list(node_id, 9108, &generate_public_key());
    workspace.expect_error(1, &addition, "nodes 4, 5 do not answer");
    write_node_list(node_id, 9108, key);
    workspace.run_with_code(4, &addition);
    workspace.write_file("added.toml", build_config(node_id));
    let _added = crate::format_1::start_process(&workspace, "added.toml");

    for node_id in [4, 5] {
        cluster.restart_node(NodeId(node_id)).await.unwrap();
    }
    wait_until("the added node serves with both branches", || {
        let command = format!("node status {node_id} --json");
        let output = workspace.build_command(&command).output().unwrap();
        serde_json::from_slice(&output.stdout).is_ok_and(|status: serde_json::Value| {
            status["state"] == "serving" && status["log_heads"].as_array().unwrap().len() == 2
        })
    });
    workspace.run_with_code(4, "cluster sync");
    let state = keymend_api::ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    for (node_id, expected_key) in [(6, first_key.as_str()), (node_id as u32, key)] {
        let (incarnation, _) = state.get_current_incarnation(NodeId(node_id)).unwrap();
        assert_eq!(const_hex::encode(incarnation.public_key.0), expected_key);
    }
}

/// Nodes 1 to 3 miss their own drain and removal, and later run without all others.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a forced drain returns a removed node to the layout")]
async fn forced_drain_through_three_outdated_nodes_returns_no_removed_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(11).await;
    workspace.run_command(SYNC);
    let outdated_file = workspace.read_file("cluster.json");
    for node_id in 1..=3 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.run_command(&format!("layout drain 1,2,3 {APPROVAL}"));
    wait_until("the drained nodes are removed", || {
        let retirement = format!("layout retire {APPROVAL} --accept-key-loss 1,2,3");
        workspace.build_command(&retirement).output().unwrap();
        workspace.load_state().get_nodes()[&NodeId(1)].removed
    });
    let mut state = workspace.load_state();
    for node_id in 4..=11 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    workspace.write_file("cluster.json", outdated_file);
    for node_id in 1..=3 {
        crate::fencing::restart_node(&workspace, &cluster, node_id).await;
    }
    workspace.run_command(&format!("node confirm {APPROVAL}"));
    wait_until("the confirmed nodes accept the drain", || {
        let drain = format!("layout drain 6,7,8,9,10,11 --force {APPROVAL}");
        workspace.build_command(&drain).output().unwrap().status.code() == Some(4)
    });
    assert_eq!(state.merge_changes(&workspace.load_state().list_portable_changes()).refused, []);
    let mut members =
        state.get_active_layouts().flat_map(|layout| &layout.get_layout().cells[0].members);
    assert!(
        members.all(|member| member.node_id != NodeId(1)),
        "known issue: a forced drain returns a removed node to the layout"
    );
}
