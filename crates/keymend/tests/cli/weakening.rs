//! P10: no default, routine step or wrong clock weakens a safeguard.

use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use crate::approval::{build_enrollment, create_cluster, list_clients};
use crate::support::{APPROVAL, Workspace, check_output};

/// Shifts the wall clock by `CLOCK_OFFSET_S`.
const CLOCK_LIBRARY: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_S"));
    return result;
}
"#;

pub fn build_shifted_command(workspace: &Workspace, offset_s: i64, arguments: &str) -> Command {
    let mut command = workspace.build_command(arguments);
    command.env("LD_PRELOAD", workspace.compile_library(CLOCK_LIBRARY));
    command.env("CLOCK_OFFSET_S", offset_s.to_string());
    command
}

#[tokio::test(flavor = "multi_thread")]
async fn schedule_from_a_slow_clock_is_refused() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let schedule = format!("key schedule-destruction {key_id} {APPROVAL}");
    let output = build_shifted_command(&workspace, -86_400, &schedule).output().unwrap();
    assert!(check_output(output, 1, &schedule).1.contains("the nodes' clocks show"));
}

#[test]
fn freeze_and_revocation_from_a_fast_clock_cover_the_old_key_of_a_rotation() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet")));
    let public_key = workspace.run_command("client keygen successor.key");
    workspace.run_command(&format!(
        "client rotate wallet --public-key {public_key} --overlap 1h {APPROVAL}"
    ));
    for (arguments, expected) in [
        ("freeze client wallet --operator-key operator-1.key", "frozen"),
        (&format!("client revoke wallet {APPROVAL}"), "revoked"),
    ] {
        check_output(
            build_shifted_command(&workspace, 7200, arguments).output().unwrap(),
            0,
            arguments,
        );
        let statuses =
            list_clients(&workspace).into_iter().map(|mut client| client["status"].take());
        assert_eq!(Vec::from_iter(statuses), [expected; 2]);
    }
}

#[test]
fn enrollment_after_a_revocation_keeps_the_expiry() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    workspace.run_command(&format!("{enrollment} --valid-for 1d"));
    let expected = list_clients(&workspace)[0]["expires_at_ms"].as_u64().unwrap();
    workspace.run_command(&format!("client revoke wallet {APPROVAL}"));
    let description = workspace.run_command(&format!("{enrollment} --no-expiry --dry-run"));
    assert!(description.contains("EXTENDS its expiry"), "{description}");
    workspace.run_command(&enrollment);
    assert_eq!(list_clients(&workspace)[0]["expires_at_ms"], expected);
}

#[test]
fn rotation_keeps_the_threshold_by_default() {
    let workspace = Workspace::new();
    let operators = create_cluster(&workspace).join(" --operator ");
    let rotation =
        format!("operator rotate --operator {operators} {APPROVAL} --operator-key operator-3.key");
    workspace.run_command(&format!("{rotation} --threshold 3"));
    workspace.run_command(&rotation);
    assert_eq!(workspace.run_json("operator list")["threshold"], 3);
    assert!(workspace.run_command(&format!("{rotation} --threshold 2")).contains("LOWERS"));
}

#[tokio::test(flavor = "multi_thread")]
async fn cosigner_refuses_an_expiry_beyond_the_limit_of_the_nodes() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.run_command("cosigner keygen cosigner.key");
    let mut batch: Value = serde_json::from_str(
        &workspace.run_command(&format!("sign {key_id} --message 00 --prepare")),
    )
    .unwrap();
    let delay_ms = Duration::from_hours(1).as_millis() as u64;
    batch["expires_at_ms"] = (batch["expires_at_ms"].as_u64().unwrap() + delay_ms).into();
    workspace.write_file("batch.json", batch.to_string());
    workspace.expect_error(
        1,
        "cosigner approve batch.json --cosigner-key cosigner.key --yes",
        "ahead",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_from_an_outdated_file_spares_a_renamed_client() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let enrollment = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
    workspace.run_command(&enrollment);
    workspace.write_file("outdated.json", workspace.read_file("cluster.json"));
    workspace.run_command(&enrollment.replace("--name wallet", "--name billing"));
    let freeze = "freeze client wallet --operator-key operator-1.key --cluster outdated.json";
    workspace.expect_error(2, freeze, "no client has the name");
    assert_eq!(workspace.run_json("freeze list")["freezes"], Value::Array(Vec::new()));
}

#[test]
fn list_with_a_new_node_undoes_no_drain() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let mut rows = vec!["node_id,zone,peer_address,api_address,public_key".to_owned()];
    for id in 1..=7 {
        let public_key = workspace.run_command(&format!("client keygen {id}.key"));
        rows.push(format!(
            "{id},zone-{id},127.0.0.1:{},127.0.0.1:{},{public_key}",
            2 * id,
            2 * id + 1
        ));
    }
    workspace.write_file("initial.csv", rows[..7].join("\n"));
    workspace.write_file("extended.csv", rows.join("\n"));
    workspace.run_command(&format!("layout add-nodes initial.csv --offline {APPROVAL}"));
    workspace.run_command(&format!("layout drain 2 --offline {APPROVAL}"));
    let addition = "layout add-nodes --offline --dry-run";
    workspace.expect_error(2, &format!("{addition} extended.csv"), "node_id 2 was drained");
    assert!(workspace.run_command(&format!("{addition} initial.csv")).contains("Node 2 joins"));
}
