//! The exit codes and the output of client commands, also with an unusable standard error.

use std::fs::File;
use std::io::{BufRead, BufReader};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::process::{NodeProcess, create_full_pipe};
use crate::support::{TIMEOUT, Workspace, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn batches_have_one_format_and_true_exit_codes() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("rows.csv", format!("key_id,message\n{key_id},00"));
    workspace.write_file("batch.json", workspace.run_command("sign --batch rows.csv --prepare"));
    let line: Value = workspace.run_json("sign --prepared batch.json");
    assert!(line["signature"].is_string() && line["result"]["signature"] == line["signature"]);
    workspace.write_file("rows.csv", format!("key_id,message\n{:080},00\n{:080},00", 1, 2));
    workspace.expect_error(1, "sign --batch rows.csv", "2 of 2 rows failed");
}

#[test]
fn incomplete_derivation_path_does_not_select_another_key() {
    for path in ["m/", "M/", "01/05/27"] {
        let arguments = format!("key show {:080} --derivation-path {path}", 0);
        Workspace::new().expect_error(2, &arguments, "derivation_path");
    }
}

#[test]
fn full_standard_error_does_not_change_the_exit_code() {
    for arguments in ["key list", "key list --json", "key list --unknown"] {
        let workspace = Workspace::new();
        let mut command = workspace.build_command(arguments);
        let status = command.stderr(File::create("/dev/full").unwrap()).status().unwrap();
        assert_eq!(status.code(), Some(2), "{arguments}");
    }
}

/// Each failed signature logs a warning.
#[tokio::test(flavor = "multi_thread")]
async fn blocked_standard_error_stops_no_result_and_no_signal() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_all_nodes();
    workspace.write_file("rows.csv", format!("key_id,message\n{:080},00", 1));
    let (_reader, stderr) = create_full_pipe();
    let mut command = workspace.build_command("sign --batch rows.csv --timeout 1s");
    let mut process = NodeProcess(command.stderr(stderr).spawn().unwrap());
    let mut stdout = BufReader::new(process.0.stdout.take().unwrap());
    let line = tokio::task::spawn_blocking(move || {
        let mut line = String::new();
        stdout.read_line(&mut line).map(|_| line)
    });
    let line = tokio::time::timeout(TIMEOUT / 10, line).await.expect("the result is blocked");
    assert!(line.unwrap().unwrap().starts_with("error: "));
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    wait_until("the command exits", || process.0.try_wait().unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn private_key_as_a_path_a_client_or_json_is_not_printed() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let secret = "5e".repeat(32);
    workspace.write_file("quoted.json", format!("{secret:?}"));
    for arguments in [
        format!("client revoke {secret} --operator-key operator-1.key"),
        format!("freeze client {secret} --operator-key operator-1.key"),
        format!("key disable --keys-from {secret} --operator-key operator-1.key"),
        format!("sign --prepared {secret}"),
        format!("proposal show {secret}"),
        format!("report verify {secret}"),
        "proposal show quoted.json".into(),
        "sign --prepared quoted.json".into(),
    ] {
        let output = workspace.build_command(&arguments).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!message.contains(&secret) && message.contains("<64 characters>"), "{message}");
    }
}
