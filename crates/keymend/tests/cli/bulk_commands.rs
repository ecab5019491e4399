//! Each bulk command beside a lost, an unresolved, a destroyed and a quorumless key.

use std::collections::BTreeSet;

use keymend_protocol::KeyId;
use serde_json::{Deserializer, Value};

use crate::import::compute_point;
use crate::lost_keys::{import_key, lose_new_key};
use crate::support::{APPROVAL, Workspace, wait_until};

/// Returns the JSON values that `command` prints.
fn run_bulk_command(workspace: &Workspace, expected_code: i32, command: &str) -> Vec<Value> {
    let (output, _) = workspace.run_with_code(expected_code, &format!("{command} --json"));
    Deserializer::from_str(&output).into_iter().map(Result::unwrap).collect()
}

/// Signs with all `key_ids` in one batch, and returns those that have signed.
fn sign_batch(workspace: &Workspace, key_ids: &[KeyId]) -> BTreeSet<KeyId> {
    let rows = String::from_iter(key_ids.iter().map(|key_id| format!("{key_id},0xab\n")));
    workspace.write_file("batch.csv", format!("key_id,message\n{rows}"));
    let results = run_bulk_command(workspace, 4, "sign --batch batch.csv");
    assert_eq!(results.len(), key_ids.len());
    let signed =
        key_ids.iter().zip(results).filter(|(_, row)| row["result"]["signature"].is_string());
    signed.map(|(key_id, _)| *key_id).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_keys_affect_only_themselves() {
    const INTACT_COUNT: usize = 20;
    let (workspace, cluster) = Workspace::start_with_backup(12).await;
    let create_key = || workspace.create_keys("").remove(0);
    let create_archived_key = || {
        let key_id = create_key();
        workspace.export_keys();
        key_id
    };
    let destroyed_id = create_archived_key();
    workspace.destroy_keys(&destroyed_id);
    let (lost_id, _) = lose_new_key(&workspace, &cluster, 3, create_archived_key).await;
    let (unresolved_id, _) = lose_new_key(&workspace, &cluster, 5, create_key).await;
    let intact_ids = workspace.create_keys(&format!("--count {INTACT_COUNT}"));
    let intact_ids: BTreeSet<KeyId> = intact_ids.iter().map(|id| id.parse().unwrap()).collect();
    let bad_ids = [destroyed_id.parse().unwrap(), lost_id, unresolved_id];
    let key_ids: Vec<_> = bad_ids.into_iter().chain(intact_ids.iter().copied()).collect();
    let run_command = |expected_code, command| run_bulk_command(&workspace, expected_code, command);

    assert_eq!(sign_batch(&workspace, &key_ids), intact_ids);
    let listing = run_command(4, "key list");
    let listed_ids = listing.iter().map(|key| key["key_id"].as_str().unwrap().parse().unwrap());
    assert!(BTreeSet::from_iter(listed_ids).is_superset(&intact_ids));
    let export = run_command(4, "backup export --archive archive").remove(0);
    assert_eq!(export["exported_count"], INTACT_COUNT);
    let status = run_command(1, "backup status --archive archive").remove(0);
    assert_eq!(status["unarchived_key_ids"], serde_json::json!([unresolved_id]));
    let verification = "backup verify --archive archive --recovery-key 1.key";
    assert_eq!(run_command(0, verification)[0]["key_count"], INTACT_COUNT + 2);
    workspace.write_file("keys", String::from_iter(key_ids.iter().map(|id| format!("{id}\n"))));
    for refresh in [
        "refresh schedule --once --max-age 1h",
        "key refresh --all",
        "key refresh --held-by 1,2,3,4,5,6,7,8",
        "key refresh --keys-from keys",
    ] {
        assert_eq!(run_command(4, refresh)[0]["refreshed"], INTACT_COUNT, "{refresh}");
    }
    // A change of the operators is atomic, so one unconfirmed key refuses it.
    for change in ["key disable", "key schedule-destruction"] {
        let command = format!("{change} --keys-from keys {APPROVAL}");
        workspace.expect_error(3, &command, "pass --allow-unconfirmed");
    }
    // The listing has the lost key, but not the unresolved one.
    let creation = format!("--count {} --count-existing", INTACT_COUNT + 2);
    assert_eq!(workspace.create_keys(&creation).len(), 1);
    import_key(&workspace, 7);

    // Three holders of the first intact key stop.
    let state = cluster.get_cluster_state();
    let get_holders =
        |key_id: &KeyId| state.get_newest_layout().unwrap().select_holders(key_id.get_seed());
    let quorumless_id = intact_ids.first().unwrap();
    let stopped_ids = &get_holders(quorumless_id)[..3];
    for node_id in stopped_ids {
        cluster.kill_node(*node_id).await.unwrap();
    }
    let has_quorum =
        |key_id: &&KeyId| !stopped_ids.iter().all(|id| get_holders(key_id).contains(id));
    let signing_ids: BTreeSet<_> = intact_ids.iter().filter(has_quorum).copied().collect();
    assert_eq!(sign_batch(&workspace, &key_ids), signing_ids);
    let new_ids = workspace.create_keys("--count 3");
    assert_eq!(new_ids.len(), 3);
    // Every earlier key can have a stopped holder.
    let all_ids = key_ids.iter().map(KeyId::to_string).chain(new_ids);
    workspace.write_file("keys", String::from_iter(all_ids.map(|id| id + "\n")));
    let has_all_holders =
        |key_id: &&KeyId| stopped_ids.iter().all(|id| !get_holders(key_id).contains(id));
    let refresh = run_command(4, "key refresh --keys-from keys").remove(0);
    assert_eq!(refresh["refreshed"], 3 + intact_ids.iter().filter(has_all_holders).count());
    let manifest = format!("scheme,public_key,name\necdsa-secp256k1,{},other", compute_point(8));
    let import = format!("{} {APPROVAL}", workspace.prepare_proposal(&manifest));
    // The stopped nodes can hide a key, so no command may take a listing as complete.
    for command in [
        "key list",
        "backup export --archive archive",
        "backup status --archive archive",
        "refresh schedule --once --max-age 1h",
        "key refresh --all",
        "key refresh --held-by 1,2,3,4,5,6,7,8",
        "key create --scheme ed25519 --count 30 --count-existing",
        &import,
    ] {
        workspace.run_with_code(3, &format!("{command} --timeout 1s"));
    }
    let proposal = workspace.prepare_restore(workspace.get_directory());
    let omission = format!("this needs a new plan: archived key_id {quorumless_id}");
    workspace.expect_error(4, &format!("{proposal} --dry-run"), &omission);

    for node_id in stopped_ids {
        cluster.restart_node(*node_id).await.unwrap();
    }
    wait_until("every archived key is accounted for", || {
        workspace.build_command(&format!("{proposal} --dry-run")).output().unwrap().status.success()
    });
    let (_, report) = workspace.restore_archive(&workspace);
    assert_eq!([&report["key_count"], &report["signed_count"]], [1, 1]);
    assert_eq!(sign_batch(&workspace, &key_ids), &intact_ids | &BTreeSet::from([lost_id]));
}
