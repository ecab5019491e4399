//! What load balancers, proxies and rolling restarts rely on (D3).

use std::io::Read;
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use keymend_node::Config;
use keymend_protocol::NodeId;
use keymend_testbed::{ClusterOptions, LocalCluster};

use crate::process::fetch_path;
use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, select_loopback_prefix, wait_until};

/// Resolves a host name to the address in the file of that name in `$TEST_DIRECTORY`.
const RESOLVER_LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **result) {
  char path[4096], address[64] = "";
  snprintf(path, sizeof path, "%s/%s", getenv("TEST_DIRECTORY"), name);
  FILE *file = fopen(path, "r");
  if (!file) return EAI_NONAME;
  int count = fscanf(file, "%63s", address);
  fclose(file);
  return count != 1 ? EAI_AGAIN : ((typeof(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(address, port, hints, result);
}
"#;

/// Delays each sync by 4 s while `$TEST_DIRECTORY/slow` exists.
const SLOW_SYNC_LIBRARY: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  char path[4096];
  snprintf(path, sizeof path, "%s/slow", getenv("TEST_DIRECTORY"));
  if (!access(path, F_OK)) sleep(4);
  return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }
"#;

/// Returns the cluster, and the directory of the library, which is its `$TEST_DIRECTORY`.
async fn start_with_library(workspace: &Workspace, source: &str) -> (LocalCluster, Workspace) {
    let library = Workspace::new();
    let paths = [library.compile_library(source), ""].map(|name| library.get_path(name));
    let values = paths.map(|path| path.display().to_string());
    let names = ["LD_PRELOAD", "TEST_DIRECTORY"].map(String::from);
    let variables = Vec::from_iter(names.into_iter().zip(values));
    let mut options = ClusterOptions::new(BINARY, workspace.get_directory(), 5);
    options.environment = Some(Arc::new(move |_| variables.clone()));
    let cluster = LocalCluster::start(options).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    (cluster, library)
}

fn load_config(workspace: &Workspace, node_id: u32) -> Config {
    Config::load_file(workspace.get_path(&format!("node-{node_id}/node.toml"))).unwrap()
}

async fn restart_with(cluster: &LocalCluster, workspace: &Workspace, config: &Config) {
    let node_id = config.node_id;
    cluster.kill_node(node_id).await.unwrap();
    workspace.write_file(&format!("node-{node_id}/node.toml"), config.encode_toml().unwrap());
    cluster.restart_node(node_id).await.unwrap();
}

fn is_ready(config: &Config) -> bool {
    let head = fetch_path(config.metrics_listen.unwrap(), "/readyz");
    head.is_ok_and(|head| head.starts_with("HTTP/1.1 200"))
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_new_address_is_ready_only_once_peers_resolve_it() {
    let workspace = Workspace::new();
    let (cluster, library) = start_with_library(&workspace, RESOLVER_LIBRARY).await;
    let key_id = workspace.run_command("key create --scheme ecdsa-secp256k1");
    let sign_digest = || workspace.run_command(&format!("sign {key_id} --digest {:064}", 1));
    let publish_address =
        |node_id, ip: IpAddr| library.write_file(&format!("n{node_id}.invalid"), ip.to_string());
    for node_id in 1..=5 {
        let address = load_config(&workspace, node_id).peer_listen;
        publish_address(node_id, address.ip());
        workspace.run_command(&format!(
            "node set-address {node_id} --peer-address n{node_id}.invalid:{} {APPROVAL}",
            address.port()
        ));
    }
    let prefix = select_loopback_prefix();
    for node_id in 1..=3 {
        let mut config = load_config(&workspace, node_id);
        config.peer_listen.set_ip(format!("{prefix}{node_id}").parse().unwrap());
        restart_with(&cluster, &workspace, &config).await;
        wait_until("only the incoming links are missing", || {
            let mut command = workspace.build_command(&format!("node status {node_id} --json"));
            let output = command.output().unwrap().stdout;
            let status: serde_json::Value = serde_json::from_slice(&output).unwrap_or_default();
            let can_sign = |index: usize| status["peers"][index]["can_sign"] == true;
            status["recovery"]["is_complete"] == true && (0..4).all(can_sign)
        });
        for _ in 0..10 {
            sign_digest();
            assert!(!is_ready(&config), "node {node_id}");
            sleep(Duration::from_millis(200));
        }
        publish_address(node_id, config.peer_listen.ip());
        wait_until("the node is ready", || is_ready(&config));
    }
    workspace.run_command("cluster status --wait 5m");
    for node_id in [4, 5] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    sign_digest();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_stay_ready_and_sign_while_every_sync_takes_4_s() {
    let workspace = Workspace::new();
    let (_cluster, library) = start_with_library(&workspace, SLOW_SYNC_LIBRARY).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let configs = [1, 2, 3, 4, 5].map(|node_id| load_config(&workspace, node_id));
    library.write_file("slow", "");
    let refresh = workspace.build_command(&format!("key refresh {key_id} --timeout 1m")).spawn();
    let mut refresh = refresh.unwrap();
    let mut has_fault = false;
    wait_until("the store is stalled", || {
        has_fault |= workspace.run_json("node status 1")["faults"][0] == "store_stalled";
        assert!(configs.iter().all(is_ready));
        workspace.run_command(&format!("sign {key_id} --message 00"));
        has_fault || refresh.try_wait().unwrap().is_some()
    });
    assert!(has_fault);
    let _ = refresh.kill().and_then(|()| refresh.wait());
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connection_closes_after_idle_timeout_s() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let config =
        Config { idle_timeout_s: Some(2.try_into().unwrap()), ..load_config(&workspace, 1) };
    restart_with(&cluster, &workspace, &config).await;
    wait_until("the node is ready", || is_ready(&config));
    let start = Instant::now();
    let mut stream = TcpStream::connect(config.metrics_listen.unwrap()).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(50))).unwrap();
    stream.read_to_end(&mut Vec::new()).unwrap();
    assert!(start.elapsed() >= Duration::from_secs(2));
}
