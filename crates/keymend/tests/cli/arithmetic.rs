//! The setting `arithmetic` on real nodes.

use keymend_crypto::get_arithmetic_name;
use keymend_protocol::NodeId;

use crate::support::{TIMEOUT, Workspace, wait_until};

/// Returns the back end in the log line of the start with `start_index`.
fn read_logged_arithmetic(workspace: &Workspace, node_id: NodeId, start_index: usize) -> String {
    let find_line = || {
        let log = workspace.read_file(&format!("logs/node-{node_id}.log"));
        log.lines().filter(|line| line.contains("node started")).nth(start_index).map(String::from)
    };
    wait_until("the start is logged", || find_line().is_some());
    let line = find_line().unwrap();
    line.split(' ').find_map(|field| field.strip_prefix("arithmetic=")).unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_select_the_libraries_log_it_and_sign_with_the_others() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    for node_id in [NodeId(1), NodeId(2)] {
        assert_eq!(read_logged_arithmetic(&workspace, node_id, 0), get_arithmetic_name());
        cluster.kill_node(node_id).await.unwrap();
        let file_name = format!("node-{node_id}/node.toml");
        let config = workspace.read_file(&file_name);
        workspace.write_file(
            &file_name,
            config.replace("arithmetic = \"auto\"", "arithmetic = \"library\""),
        );
        cluster.restart_node(node_id).await.unwrap();
        assert_eq!(read_logged_arithmetic(&workspace, node_id, 1), "library");
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();

    let digest = format!("--digest {}", "11".repeat(32));
    let keys =
        [("ed25519", "--message 00"), ("bip340", "--message 00"), ("ecdsa-secp256k1", &digest)]
            .map(|(scheme, payload)| {
                (workspace.run_command(&format!("key create --scheme {scheme}")), payload)
            });
    // The only remaining quorum has both kinds of node.
    for node_id in [NodeId(4), NodeId(5)] {
        cluster.kill_node(node_id).await.unwrap();
    }
    for (key_id, payload) in keys {
        let signature = workspace.run_command(&format!("sign {key_id} {payload}"));
        workspace.run_command(&format!("verify {payload} --signature {signature} {key_id}"));
    }
}
