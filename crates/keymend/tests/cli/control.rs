//! T9: policies, freezes, and the expiry and rotation of clients.

use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

fn enroll_wallet(workspace: &Workspace, options: &str) -> String {
    let public_key = workspace.run_command("client keygen wallet.key");
    workspace.run_command(&format!("client enroll --name wallet --public-key {public_key} --allow sign,read {options} {APPROVAL}"));
    public_key
}

fn get_client(workspace: &Workspace, public_key: &str) -> serde_json::Value {
    let list = workspace.run_json("client list");
    list["clients"]
        .as_array()
        .unwrap()
        .iter()
        .find(|client| client["public_key"] == public_key)
        .unwrap()
        .clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_operator_freezes_and_only_the_quorum_unfreezes() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    workspace.write_file("old.json", workspace.read_file("cluster.json"));
    let wallet = enroll_wallet(&workspace, "");
    let [first, second, third] = [1, 2, 3]
        .map(|index| workspace.run_command(&format!("operator public-key operator-{index}.key")));
    workspace.run_command(&format!("operator name On-Call={third} {APPROVAL}"));
    workspace.expect_error(1, &format!("operator name on-call={first} {APPROVAL}"), "one operator");
    assert!(workspace.run_command("operator list").contains(&format!("on-call  {third}")));
    let rotation = format!("operator rotate --operator {first} --operator {second}");
    workspace.run_command(&format!("{rotation} --operator {third} {APPROVAL}"));
    let sign = format!("sign {key_id} --message 00 --client-key wallet.key");
    // `old.json` lacks the client and the rotation.
    for target in [
        "client wallet --cluster old.json",
        &format!("key {key_id}"),
        "namespace default",
        "cluster",
    ] {
        workspace.run_command(&sign);
        let report = workspace
            .run_json(&format!("freeze {target} --operator-key operator-3.key --reason theft"));
        workspace.expect_error(1, &sign, "is frozen by change");
        let list = workspace.run_command("freeze list");
        assert!(list.lines().count() == 2 && list.ends_with("(\"on-call\")  theft"), "{list}");
        let statuses =
            [get_client(&workspace, &wallet), workspace.run_json(&format!("key show {key_id}"))]
                .map(|object| object["status"].clone());
        assert_eq!(
            statuses,
            if target.starts_with("client") { ["frozen", "enabled"] } else { ["active", "frozen"] }
        );
        let unfreeze = format!("unfreeze {}", report["digest"].as_str().unwrap());
        workspace.expect_error(1, &format!("{unfreeze} --operator-key operator-3.key"), "needs 2");
        assert!(workspace.run_command(&format!("{unfreeze} {APPROVAL}")).contains("UNFREEZE"));
    }
    workspace.expect_error(2, "freeze cluster --operator-key wallet.key", "not a current operator");
    workspace.expect_error(2, "freeze client walet --operator-key operator-3.key", "no client has");
    workspace.run_command(&sign);

    // T6: a rotation that omits a freeze does not lift it, and neither does a restart.
    workspace.run_command(&format!("{rotation} {APPROVAL} --propose rotation.json"));
    workspace.run_command("freeze cluster --operator-key operator-3.key");
    workspace.run_command(&format!("proposal submit rotation.json --allow-omissions {APPROVAL}"));
    for node_id in cluster.get_node_ids() {
        cluster.kill_node(node_id).await.unwrap();
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    workspace.expect_error(1, &sign, "is frozen by change");
    assert!(workspace.run_command("cluster status").contains("FREEZES in force: 1"));
    assert_eq!(workspace.run_json("key list")["status"], "frozen");
    workspace.run_command(&format!("unfreeze --frozen-by {third} {APPROVAL}"));
    workspace.run_command(&sign);
}

#[tokio::test(flavor = "multi_thread")]
async fn policy_requires_the_cosignatures_of_a_prepared_batch() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let cosigners = [1, 2, 3]
        .map(|index| workspace.run_command(&format!("cosigner keygen {index}.key")))
        .join(",");
    let wallet = enroll_wallet(&workspace, "");
    let set_policy = format!("policy set --threshold 2 {APPROVAL} --cosigner {cosigners}");
    workspace.expect_error(
        1,
        &format!("{set_policy},{wallet} --key {key_id}"),
        "key of the client",
    );
    workspace.expect_error(1, &format!("{set_policy} --key {:080}", 0), "does not exist");
    workspace.expect_error(0, &format!("{set_policy} --namespace defualt --dry-run"), "spelling");
    workspace.run_command(&format!("{set_policy} --namespace default"));
    assert!(workspace.run_command("policy list").contains("2 of 3"));
    let sign = format!("sign {key_id} --message 00");
    workspace.expect_error(1, &sign, "needs 2 of the co-signers");

    let rows = (0..300).map(|index| format!("{key_id},{index:04}\n"));
    workspace.write_file("rows.csv", format!("key_id,message\n{}", rows.collect::<String>()));
    workspace.write_file("batch.json", workspace.run_command("sign --batch rows.csv --prepare"));
    workspace.write_file("other.json", workspace.run_command(&format!("{sign} --prepare")));
    let [first, second] = [1, 3].map(|index| {
        format!(
            "--cosignature {}",
            workspace.run_command(&format!(
                "cosigner approve batch.json --cosigner-key {index}.key --yes"
            ))
        )
    });
    workspace.expect_error(2, "cosigner approve batch.json --cosigner-key 1.key", "not a terminal");
    let (errors, _) =
        workspace.run_with_code(1, &format!("sign --prepared batch.json {first} {first}"));
    assert_eq!(errors.matches("the request has 1").count(), 300);
    workspace.expect_error(
        1,
        &format!("sign --prepared other.json {first} {second}"),
        "does not cover",
    );
    let sign_batch = format!("sign --prepared batch.json {first} {second}");
    workspace.expect_error(2, &format!("{sign_batch} --client-key wallet.key"), "was prepared for");
    let signatures = workspace.run_command(&sign_batch);
    let signature = signatures.lines().nth(299).unwrap();
    workspace.run_command(&format!("verify {key_id} --message 0299 --signature {signature}"));

    workspace.expect_error(1, &format!("policy remove --key {key_id} {APPROVAL}"), "has no policy");
    workspace.run_command(&format!("policy remove --namespace default {APPROVAL}"));
    workspace.run_command(&sign);
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_overlaps_unless_the_old_key_is_frozen() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let key_id = workspace.run_command("key create --scheme ed25519");
    let first = enroll_wallet(&workspace, "--valid-for 90d");
    let [second, third] =
        ["second", "third"].map(|name| workspace.run_command(&format!("client keygen {name}.key")));
    let get_expiry = |public_key| get_client(&workspace, public_key)["expires_at_ms"].as_u64();
    let build_sign = |name| format!("sign {key_id} --message 00 --client-key {name}.key");
    let build_rotation =
        |public_key| format!("client rotate wallet --public-key {public_key} {APPROVAL}");
    let initial_expiry = get_expiry(&first).unwrap();
    let report = workspace.run_json(&format!("{} --overlap 2h", build_rotation(&second)));
    assert_eq!(get_expiry(&second), Some(initial_expiry));
    let margin_ms = get_expiry(&first).unwrap() - report["expires_at_ms"].as_u64().unwrap();
    assert!((3_500_000..=3_600_000).contains(&margin_ms), "{margin_ms}");
    workspace.run_command(&build_sign("wallet"));
    workspace.run_command(&build_sign("second"));
    workspace.expect_error(1, &build_rotation(&third), "first revoke all but one");

    let enroll = format!("client enroll --name wallet --allow sign {APPROVAL} --public-key");
    workspace.run_command(&format!("{enroll} {second}"));
    assert_eq!(get_expiry(&second), Some(initial_expiry));
    workspace.run_command("freeze client wallet --operator-key operator-3.key");
    workspace.expect_error(1, &build_sign("wallet"), "is frozen");
    workspace.expect_error(1, &build_sign("second"), "is frozen");
    workspace.run_command(&format!("{enroll} {first} --valid-for 10s"));
    wait_until("the first key has expired", || {
        get_client(&workspace, &first)["status"] == "expired"
    });
    workspace.run_command(&format!("{} --no-expiry", build_rotation(&third)));
    assert_eq!(get_expiry(&third), None);
    workspace.run_command(&build_sign("third"));
    workspace.run_command(&format!("unfreeze --all {APPROVAL}"));
    workspace.expect_error(1, &build_sign("wallet"), "has expired");
    workspace.expect_error(1, &build_sign("second"), "is revoked");
}
