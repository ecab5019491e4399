//! A node as a process of its host: signals, standard error, limits and `node preflight`.

use std::fs;
use std::io::{self, PipeReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::process::{Child, Command, Stdio};

use keymend_node::Config;
use keymend_protocol::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, select_loopback_prefix, wait_until};

pub const RUN_NODE: &str = "node run --config node-1/node.toml";

/// Kills the node when a test fails.
pub struct NodeProcess(pub Child);

impl NodeProcess {
    fn start(workspace: &Workspace, stderr: impl Into<Stdio>) -> Self {
        let node = Self(workspace.build_command(RUN_NODE).stderr(stderr).spawn().unwrap());
        let address = load_config(workspace).metrics_listen.unwrap();
        wait_until("the node answers /livez", || fetch_path(address, "/livez").is_ok());
        node
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn wait_for_exit_code(mut self) -> Option<i32> {
        wait_until("the node exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn load_config(workspace: &Workspace) -> Config {
    Config::load_file(workspace.get_path("node-1/node.toml")).unwrap()
}

/// Returns the head of the response.
pub fn fetch_path(address: SocketAddr, path: &str) -> io::Result<String> {
    let (mut stream, mut head) = (TcpStream::connect(address)?, Vec::new());
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nhost: test\r\n\r\n").as_bytes())?;
    while !head.ends_with(b"\r\n\r\n") {
        stream.read_exact(std::slice::from_mut(head.push_mut(0)))?;
    }
    Ok(String::from_utf8(head).unwrap())
}

/// Returns a pipe whose next write blocks while its reader exists.
pub fn create_full_pipe() -> (PipeReader, Stdio) {
    let (reader, mut writer) = io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer.into())
}

async fn create_stopped_cluster() -> Workspace {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
    }
    workspace
}

/// Runs `node preflight` after the shell command `setup`, and returns the check `name`.
fn run_preflight_check(workspace: &Workspace, setup: &str, config: &Config, name: &str) -> Value {
    workspace.write_file("preflight.toml", config.encode_toml().unwrap());
    let script = format!("{setup} && exec \"$0\" node preflight --json --config preflight.toml");
    let mut command = Command::new("sh");
    command.args(["-c", &script, BINARY]).current_dir(workspace.get_directory());
    let report: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    report["checks"].as_array().unwrap().iter().find(|check| check["name"] == name).unwrap().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_stop_signal_ends_a_node_and_it_signs_its_log() {
    let workspace = create_stopped_cluster().await;
    let node = NodeProcess::start(&workspace, fs::File::create(workspace.get_path("log")).unwrap());
    node.send_signal(Signal::XFSZ);
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::ALARM, Signal::XCPU] {
        node.send_signal(signal);
        let field = format!("signal_number={}\n", signal.as_raw());
        wait_until("the signal is logged", || workspace.read_file("log").contains(&field));
    }
    node.send_signal(Signal::QUIT);
    assert_eq!(node.wait_for_exit_code(), Some(0));
    assert!(workspace.read_file("log").contains("node stopping"));
    let report = workspace.run_json("audit verify node-1/data/audit --node 1");
    assert_eq!(report["unsigned_event_count"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn terminated_node_fails_its_readiness_check_while_it_still_serves() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let config = Config { shutdown_delay_s: Some(3600), ..load_config(&workspace) };
    workspace.write_file("node-1/node.toml", config.encode_toml().unwrap());
    let node = NodeProcess::start(&workspace, Stdio::null());
    let fetch_readiness = || fetch_path(config.metrics_listen.unwrap(), "/readyz").unwrap();
    wait_until("the node is ready", || fetch_readiness().starts_with("HTTP/1.1 200"));

    node.send_signal(Signal::TERM);
    wait_until("the node is not ready", || fetch_readiness().starts_with("HTTP/1.1 503"));
    let head = fetch_readiness();
    assert!(head.contains("connection: close") && head.contains("keymend-warming-up"), "{head}");
    // A creation needs all 5 nodes.
    workspace.run_command("key create --scheme ed25519");
    workspace.expect_error(1, "cluster can-stop 2,3", "cannot be stopped safely");
    workspace.run_command("cluster can-stop 1,2");
    workspace.expect_error(1, "cluster status --check", "not healthy");
    wait_until("the key has 4 verified holders", || {
        let report = workspace.run_json("cluster status");
        assert_eq!(report["problems"]["1"][0], "not ready: the node is stopping");
        report["keys_by_holder_count"] == serde_json::json!([0, 0, 0, 0, 1, 0])
    });
    node.send_signal(Signal::TERM);
    assert_eq!(node.wait_for_exit_code(), Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_gateway_exits_with_zero_on_a_stop_signal() {
    let workspace = create_stopped_cluster().await;
    workspace.write_file("secret", const_hex::encode(rand::random::<[u8; 32]>()));
    let address = SocketAddr::new(load_config(&workspace).metrics_listen.unwrap().ip(), 4599);
    let arguments = format!("gateway --access-key-id a --secret-file secret --listen {address}");
    let (_reader, stdout) = create_full_pipe();
    let gateway = NodeProcess(workspace.build_command(&arguments).stdout(stdout).spawn().unwrap());
    wait_until("the gateway listens", || TcpStream::connect(address).is_ok());
    gateway.send_signal(Signal::TERM);
    assert_eq!(gateway.wait_for_exit_code(), Some(0));
}

/// S6
#[tokio::test(flavor = "multi_thread")]
async fn blocked_standard_error_holds_neither_the_event_loop_nor_the_exit() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let (_reader, stderr) = create_full_pipe();
    let node = NodeProcess::start(&workspace, stderr);
    node.send_signal(Signal::TERM);
    assert_eq!(node.wait_for_exit_code(), Some(0));

    // A fenced node also prints an error.
    let (_reader, stderr) = create_full_pipe();
    let node = NodeProcess::start(&workspace, stderr);
    cluster.wait_until_ready(&[NodeId(2)], TIMEOUT).await.unwrap();
    let public_key = workspace.run_command("client keygen unused.key");
    let approve = format!("node approve 1 --public-key {public_key} --fence-running {APPROVAL}");
    wait_until("the replacement is approved", || {
        let code = workspace.build_command(&approve).output().unwrap().status.code();
        matches!(code, Some(0 | 4))
    });
    assert_eq!(node.wait_for_exit_code(), Some(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn node_locks_its_memory_whenever_preflight_says_so() {
    let workspace = create_stopped_cluster().await;
    let check = run_preflight_check(&workspace, "true", &load_config(&workspace), "swap");
    let node = NodeProcess::start(&workspace, Stdio::null());
    let status = fs::read_to_string(format!("/proc/{}/status", node.0.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmLck:")).unwrap();
    assert_eq!(!line.ends_with(" 0 kB"), check["detail"] == "the memory is locked", "{check}");
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_fails_for_low_limits() {
    let workspace = create_stopped_cluster().await;
    let config = load_config(&workspace);
    for (setup, setting) in [("ulimit -n 1024", "LimitNOFILE is 1024"), ("ulimit -t 9999", "CPU")] {
        let check = run_preflight_check(&workspace, setup, &config, "resource limits");
        assert!(check["passed"] == false && check.to_string().contains(setting), "{check}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_fails_for_an_audit_volume_that_fills_within_a_week() {
    let workspace = create_stopped_cluster().await;
    let mut config = load_config(&workspace);
    let check_volume =
        |config: &Config| run_preflight_check(&workspace, "true", config, "audit volume");
    config.audit.expected_events_per_second = Some(1);
    assert_eq!(check_volume(&config)["passed"], true);
    config.audit.expected_events_per_second = Some(u32::MAX);
    let check = check_volume(&config);
    assert!(check["passed"] == false && check.to_string().contains("last 0 days"), "{check}");
    config.audit.max_file_count = std::num::NonZeroUsize::new(2);
    assert_eq!(check_volume(&config)["passed"], true);
    config.audit.max_file_count = None;
    config.audit.archive_command = Some(vec!["true".into()]);
    assert_eq!(check_volume(&config)["passed"], true);
    config.audit.directory = Some(workspace.get_path("cluster.json/audit"));
    assert_eq!(check_volume(&config)["passed"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_warns_of_a_sealing_key_on_the_data_volume() {
    let workspace = create_stopped_cluster().await;
    let mut config = load_config(&workspace);
    let check = run_preflight_check(&workspace, "true", &config, "sealing key volume");
    assert!(check["is_warning"] == true && check.to_string().contains("sealing.key"), "{check}");

    let other_volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let key_path = other_volume.path().join("sealing.key");
    fs::copy(workspace.get_path("node-1/sealing.key"), &key_path).unwrap();
    config.sealing_key = keymend_node::SealingKeySource::File(key_path);
    workspace.write_file("other.toml", config.encode_toml().unwrap());
    let output = workspace.build_command("node preflight --config other.toml").output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(report.contains("sealing key") && !report.contains("sealing key volume"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn preflight_fails_if_the_node_could_not_use_its_identity() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let config = load_config(&workspace);
    let assert_identity = |config: &Config, has_passed: bool, detail: &str| {
        let check = run_preflight_check(&workspace, "true", config, "identity");
        assert!(check["passed"] == has_passed && check.to_string().contains(detail), "{check}");
    };
    assert_identity(&config, true, "the cluster file approves");

    workspace.write_file("other.key", "5a".repeat(32));
    let sealing_key = keymend_node::SealingKeySource::File(workspace.get_path("other.key"));
    assert_identity(&Config { sealing_key, ..config.clone() }, false, "wrong sealing key");
    assert_identity(&Config { node_id: NodeId(2), ..config.clone() }, false, "belongs to node 1");
    let data_directory = workspace.get_path("copy");
    fs::create_dir(&data_directory).unwrap();
    let cluster_file = workspace.get_path("cluster.json");
    let copy = Config { data_directory, cluster_file, ..config.clone() };
    assert_identity(&copy, false, "not initialized");

    fs::copy(config.data_directory.join("identity"), workspace.get_path("copy/identity")).unwrap();
    cluster.destroy_node(NodeId(1)).await.unwrap();
    cluster.replace_node(NodeId(1)).await.unwrap();
    cluster.wait_until_ready(&[NodeId(1)], TIMEOUT).await.unwrap();
    workspace.run_command("cluster sync");
    assert_identity(&copy, false, "is fenced");
}

/// A node never writes its cluster file, so that lacks the replacements.
#[tokio::test(flavor = "multi_thread")]
async fn preflight_fails_for_a_fencing_that_only_the_peers_or_the_data_directory_have() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.write_file("old.json", workspace.read_file("cluster.json"));
    let config = load_config(&workspace);
    let [data_directory, cluster_file] = ["copy", "old.json"].map(|name| workspace.get_path(name));
    let copy = Config { data_directory, cluster_file, ..config.clone() };
    fs::create_dir(&copy.data_directory).unwrap();
    fs::copy(config.data_directory.join("identity"), workspace.get_path("copy/identity")).unwrap();
    cluster.destroy_node(NodeId(1)).await.unwrap();
    cluster.replace_node(NodeId(1)).await.unwrap();
    cluster.wait_until_ready(&[NodeId(1)], TIMEOUT).await.unwrap();
    let assert_fenced = || {
        let check = run_preflight_check(&workspace, "true", &copy, "identity");
        assert!(check["passed"] == false && check.to_string().contains("is fenced"), "{check}");
    };
    assert_fenced();

    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.run_with_code(5, "node run --config preflight.toml");
    for node_id in 2..=5 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    assert_fenced();
}

#[test]
fn node_notifies_its_service_manager_once_it_listens() {
    let workspace = Workspace::new();
    let public_key = initialize_host(&workspace, "");
    let socket = UnixDatagram::bind(workspace.get_path("notify")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = workspace.build_command("node run --config node.toml");
    let _node =
        NodeProcess(command.env("NOTIFY_SOCKET", workspace.get_path("notify")).spawn().unwrap());
    let mut buffer = [0; 256];
    let length = socket.recv(&mut buffer).unwrap();
    let message = String::from_utf8_lossy(&buffer[..length]);
    assert!(message.starts_with("READY=1\n") && message.contains(&public_key), "{message}");
}

/// Initializes the only host of a cluster with the further `settings`, and returns its public key.
fn initialize_host(workspace: &Workspace, settings: &str) -> String {
    let operator = workspace.run_command("operator keygen operator.key");
    workspace.run_command(&format!(
        "cluster init --operator {operator} --threshold 1 --allow-single-approval"
    ));
    let config = r#"
        node_id = 1
        cluster_file = "cluster.json"
        data_directory = "data"
        peer_listen = "HOST:7400"
        api_listen = "HOST:7401"
        sealing_key = { file = "sealing.key" }
    "#;
    workspace.write_file(
        "node.toml",
        config.replace("HOST", &(select_loopback_prefix() + "1")) + settings,
    );
    workspace.run_command("node init --config node.toml")
}

#[test]
fn preflight_loads_the_certificate() {
    let workspace = Workspace::new();
    initialize_host(&workspace, "tls_certificate = \"empty\"\ntls_key = \"sealing.key\"");
    workspace.write_file("empty", "");
    let (report, _) = workspace.run_with_code(1, "node preflight --config node.toml");
    assert!(report.contains("has no PEM certificate"), "{report}");
}

mod known_issues {
    use super::*;

    #[tokio::test]
    #[should_panic(expected = "known issue: memory stays resident after an overload")]
    async fn resident_memory_falls_after_an_overload() {
        let workspace = Workspace::new();
        let cluster = workspace.start_cluster(5).await;
        let sum_resident_kib = || -> u64 {
            let read_resident_kib = |node_id| {
                let pid = cluster.get_pid(node_id).unwrap();
                let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
                let value = status.split_once("RssAnon:").unwrap().1.split_whitespace().next();
                value.unwrap().parse::<u64>().unwrap()
            };
            cluster.get_node_ids().into_iter().map(read_resident_kib).sum()
        };
        let key_id = workspace.run_command("key create --scheme ed25519");
        let sign_message = format!("sign {key_id} --message 01 --timeout 2m");
        workspace.run_command(&sign_message);
        let initial_kib = sum_resident_kib();
        let row = format!("{key_id},{}\n", "01".repeat(16 << 10));
        workspace.write_file("batch.csv", format!("key_id,message\n{}", row.repeat(1024)));
        // Without a quorum, the other two holders queue the whole batch.
        (3..=5).for_each(|node_id| cluster.pause_node(NodeId(node_id)).unwrap());
        workspace.build_command("sign --batch batch.csv --timeout 8s").output().unwrap();
        (3..=5).for_each(|node_id| cluster.resume_node(NodeId(node_id)).unwrap());
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        workspace.run_command(&sign_message);
        let growth_kib = sum_resident_kib().saturating_sub(initial_kib);
        assert!(
            growth_kib < 4 << 10,
            "known issue: memory stays resident after an overload: {growth_kib} KiB"
        );
    }
}
