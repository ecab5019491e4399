//! `NAMESPACE/NAME` in place of a key ID.

use crate::support::{APPROVAL, Workspace};

#[tokio::test(flavor = "multi_thread")]
async fn each_command_acts_on_the_key_of_a_name() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let [hot_id, cold_id] =
        ["hot", "cold/1"].map(|name| workspace.create_keys(&format!("--name {name}")).remove(0));
    let assert_only_hot = |command: &str| {
        let output = workspace.run_command(command);
        assert!(output.contains(&hot_id) && !output.contains(&cold_id), "{command}: {output}");
    };

    workspace.write_file("batch.csv", "key_id,message\ndefault/cold/1,01\ndefault/hot,02\n");
    let results = workspace.run_command("sign --batch batch.csv --json");
    let lines: Vec<_> = results.lines().collect();
    assert!(lines[0].contains("\"cold/1\"") && lines[1].contains("\"hot\""), "{results}");
    assert_only_hot(
        "audit query default/hot --logs node-1/data/audit --logs node-2/data/audit --logs node-3/data/audit --logs node-4/data/audit --logs node-5/data/audit",
    );

    let get_version = |key: &str| workspace.run_json(&format!("key show {key}"))["version"].clone();
    let versions = [&hot_id, &cold_id].map(|key_id| get_version(key_id));
    workspace.run_command("key refresh default/hot");
    assert_ne!(get_version(&hot_id), versions[0]);
    assert_eq!(get_version(&cold_id), versions[1]);

    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    workspace
        .run_command(&format!("policy set --key default/hot --cosigner {cosigner} {APPROVAL}"));
    assert_only_hot("policy list");
    workspace.run_command("freeze key default/hot --operator-key operator-1.key");
    assert_only_hot("freeze list");

    workspace.write_file("keys.txt", "\u{feff}default/cold/1\r\n");
    workspace.run_command(&format!("key disable --keys-from keys.txt {APPROVAL}"));
    workspace.expect_error(1, &format!("sign {cold_id} --message 00"), "isabled");
    // One unknown name changes no key.
    let command = format!("key enable default/cold/1 default/typo {APPROVAL}");
    workspace.expect_error(1, &command, "cannot look up default/typo");
    workspace.expect_error(1, &format!("sign {cold_id} --message 00"), "isabled");
    workspace.run_command(&format!("key enable default/cold/1 {APPROVAL}"));
    workspace.run_command(&format!("sign {cold_id} --message 00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn unknown_name_fails_only_its_rows_of_a_batch() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.create_keys("--name hot");
    // The first chunk of 64 rows has no known name.
    let rows = "default/absent,01\n".repeat(65) + "default/hot,02\ndefault/absent,03\n";
    workspace.write_file("batch.csv", format!("key_id,message\n{rows}"));
    let (output, message) = workspace.run_with_code(4, "sign --batch batch.csv --json");
    assert!(message.contains("66 of 67 rows failed"), "{message}");
    for (index, line) in output.lines().take(67).enumerate() {
        assert!(line.contains(if index == 65 { "\"hot\"" } else { "key_not_found" }), "{line}");
    }
    workspace.expect_error(1, "sign --batch batch.csv --prepare", "cannot look up default/absent");
}
