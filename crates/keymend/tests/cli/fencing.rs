//! T8: the guard of `node approve`, and `node salvage`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use keymend_protocol::key::KeyEntry;
use keymend_protocol::{KeyId, NodeId};
use keymend_store::{DataDirectory, ShareStore, WriteOperation};
use keymend_testbed::LocalCluster;

use crate::support::{APPROVAL, Workspace, check_output, wait_until};

const KEY_COUNT: usize = 20;
const REFUSAL: &str = "leaves 20 keys with fewer than 3 shares";

/// Returns 5 nodes and the ID of one of their keys.
pub async fn start_populated_cluster(workspace: &Workspace) -> (LocalCluster, String) {
    let cluster = workspace.start_cluster(5).await;
    let key_ids =
        workspace.run_command(&format!("key create --scheme ed25519 --count {KEY_COUNT}"));
    wait_for_all_holders(workspace);
    (cluster, key_ids.lines().next().unwrap().to_owned())
}

fn wait_for_all_holders(workspace: &Workspace) {
    wait_until("every key has 5 holders", || {
        workspace.run_json("cluster status")["keys_by_holder_count"][5] == KEY_COUNT
    });
}

/// Stops the node and moves its disk and sealing key to `old-N`. Initializes a blank directory with
/// a new sealing key, and returns the command that approves it without a running host.
pub async fn prepare_replacement(
    workspace: &Workspace,
    cluster: &LocalCluster,
    node_id: u32,
) -> String {
    cluster.kill_node(NodeId(node_id)).await.unwrap();
    fs::create_dir(workspace.get_path(&format!("old-{node_id}"))).unwrap();
    for name in ["data", "sealing.key"] {
        let [source, target] =
            ["node", "old"].map(|prefix| workspace.get_path(&format!("{prefix}-{node_id}/{name}")));
        fs::rename(source, target).unwrap();
    }
    let public_key = workspace.run_command(&format!("node init --config node-{node_id}/node.toml"));
    format!("node approve {node_id} --public-key {public_key} --skip-host-check")
}

fn read_source_files(workspace: &Workspace, node_id: u32) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(workspace.get_path(&format!("old-{node_id}/data"))).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn approval_that_leaves_fewer_than_three_shares_needs_a_signed_option() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let approve = prepare_replacement(&workspace, &cluster, 1).await;
    cluster.kill_node(NodeId(2)).await.unwrap();
    // 2 lost nodes need neither the option nor a client key.
    workspace
        .run_command(&format!("{approve} {APPROVAL} --propose early.json --client-key absent"));
    workspace.expect_error(1, &format!("{approve} {APPROVAL} --offline"), "cannot ask the nodes");
    // An offline proposal needs no option, which would disable the check at its submission.
    workspace.run_command(&format!("{approve} {APPROVAL} --offline --propose offline.json"));

    cluster.kill_node(NodeId(3)).await.unwrap();
    let cluster_file = workspace.read_file("cluster.json");
    wait_until("the live nodes have noticed the loss", || {
        workspace.run_json("cluster status")["keys_by_holder_count"][2] == KEY_COUNT
    });
    for option in ["--dry-run", "--propose refused.json", APPROVAL] {
        workspace.expect_error(1, &format!("{approve} {option}"), REFUSAL);
    }
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key early.json",
        REFUSAL,
    );
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key offline.json",
        REFUSAL,
    );
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key early.json --offline",
        "cannot ask the nodes",
    );
    workspace.expect_error(
        1,
        "proposal submit --skip-host-check --operator-key operator-1.key early.json --client-key absent",
        "may leave keys",
    );
    assert_eq!(workspace.read_file("cluster.json"), cluster_file);

    workspace.run_command(&format!("{approve} {APPROVAL} --propose late.json --accept-key-loss"));
    assert!(workspace.run_command("proposal show late.json").contains("ACCEPT THE OUTAGE"));
    assert!(!workspace.run_command("proposal show early.json").contains("ACCEPT"));
    let (report, warning) = workspace.run_with_code(
        4,
        "proposal submit --skip-host-check --operator-key operator-1.key late.json",
    );
    assert!(report.contains("Incarnation 1 is fenced") && warning.contains(REFUSAL), "{warning}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_counts_only_the_keys_of_the_fenced_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    let key_ids = workspace.run_command("key create --scheme ed25519 --count 200");
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let count_keys = |predicate: fn(bool, usize) -> bool| {
        let matches = |key_id: &&str| {
            let holders = layout.select_holders(key_id.parse::<KeyId>().unwrap().get_seed());
            let remaining_count = holders.iter().filter(|holder| holder.0 > 4).count();
            predicate(holders.contains(&NodeId(4)), remaining_count)
        };
        key_ids.lines().filter(matches).count()
    };
    assert!(count_keys(|is_holder, remaining_count| !is_holder && remaining_count < 3) > 0);
    let expected_count = count_keys(|is_holder, remaining_count| is_holder && remaining_count < 3);
    workspace.run_command("cluster status --wait 5m");
    for node_id in 1..=3 {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    let public_key = workspace.run_command("client keygen unused.key");
    let approve = format!("node approve 4 --public-key {public_key} --fence-running --dry-run");
    workspace.expect_error(1, &approve, &format!("leaves {expected_count} keys"));
}

/// The first two replacements answer, but cannot recover while the third node is down.
#[tokio::test(flavor = "multi_thread")]
async fn live_blank_replacements_do_not_count_and_salvage_restores_their_keys() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    let mut approvals = Vec::new();
    for node_id in 1..=3 {
        approvals.push(prepare_replacement(&workspace, &cluster, node_id).await);
    }
    for (node_id, approve) in (1..).zip(&approvals) {
        if node_id == 3 {
            workspace.expect_error(1, &format!("{approve} {APPROVAL}"), REFUSAL);
        }
        let mut command =
            workspace.build_command(&format!("{approve} {APPROVAL} --accept-key-loss"));
        assert!(matches!(command.output().unwrap().status.code(), Some(0 | 4)));
        let node_file = workspace.get_path(&format!("node-{node_id}/cluster.json"));
        fs::remove_file(&node_file).unwrap();
        fs::copy(workspace.get_path("cluster.json"), node_file).unwrap();
        cluster.restart_node(NodeId(node_id)).await.unwrap();
        wait_until("the replacement answers", || {
            let mut command = workspace.build_command(&format!("node status {node_id}"));
            command.output().unwrap().status.success()
        });
    }
    wait_until("node 3 has left the state Merging", || {
        let mut command = workspace.build_command("node status 3 --unrecovered");
        command.output().unwrap().status.code() != Some(3)
    });
    wait_until("the keys are unrecoverable", || {
        let status = workspace.run_command("node status 3 --unrecovered");
        status.lines().filter(|line| line.ends_with("unrecoverable")).count() >= KEY_COUNT
    });
    // Node 4 has one of the last 2 shares.
    let public_key = workspace.run_command("client keygen unused.key");
    let approve = format!("node approve 4 --public-key {public_key} --fence-running --dry-run");
    workspace.expect_error(1, &approve, REFUSAL);
    let new_key_id = workspace.run_command("key create --scheme bip340 --timeout 5m");

    let source_files = read_source_files(&workspace, 3);
    let salvage = "node salvage old-3/data --config node-3/node.toml";
    let salvage_with_key = format!("{salvage} --source-sealing-key old-3/sealing.key");
    workspace.expect_error(2, &salvage_with_key, "stop the node first");
    cluster.kill_node(NodeId(3)).await.unwrap();
    workspace.expect_error(2, salvage, "needs --source-sealing-key");
    workspace.expect_error(2, &salvage_with_key.replace("old-3", "old-2"), "belongs to node 2");
    workspace.expect_error(2, &salvage.replace("old-3/data", "old-3"), "old-3/shares");
    assert_eq!(workspace.run_json(&salvage_with_key)["salvaged_key_count"], KEY_COUNT);
    assert_eq!(workspace.run_json(&salvage_with_key)["salvaged_key_count"], 0);
    assert!(read_source_files(&workspace, 3) == source_files);
    assert_eq!(read_entries(&cluster, 3).1.len(), KEY_COUNT + 1);
    workspace.wait_for_unlock(3);

    cluster.restart_node(NodeId(3)).await.unwrap();
    workspace.run_command("cluster status --wait 5m");
    for key_id in [key_id, new_key_id] {
        workspace.run_command(&format!("sign {key_id} --message 00"));
    }
}

/// Opens the data directory of a stopped node. Retries while it is locked: a process that another
/// test forks inherits the lock of an earlier call until its `exec`.
pub fn open_directory(cluster: &LocalCluster, node_id: u32) -> DataDirectory {
    let files = cluster.get_node_files(NodeId(node_id)).unwrap();
    let cluster_id = cluster.get_cluster_state().get_cluster_id().0;
    let sealing_key = files.read_sealing_key().unwrap();
    let try_open =
        || DataDirectory::open(files.get_data_directory(), cluster_id, node_id, &sealing_key);
    let mut directory = try_open();
    wait_until("the data directory is unlocked", || {
        if directory.is_err() {
            directory = try_open();
        }
        directory.is_ok()
    });
    directory.unwrap()
}

/// Opens the store of a stopped node.
pub fn read_entries(
    cluster: &LocalCluster,
    node_id: u32,
) -> (ShareStore, Vec<([u8; 40], KeyEntry)>) {
    let directory = open_directory(cluster, node_id);
    let mut entries = Vec::new();
    let add_entry =
        |key: &[u8; 40], value: &[u8]| entries.push((*key, KeyEntry::decode(value).unwrap()));
    (ShareStore::open(&directory, add_entry).unwrap().0, entries)
}

/// Copies the share file of node 1 to `backup`, refreshes `key_id`, and stops node 1.
pub async fn back_up_and_refresh_key(workspace: &Workspace, cluster: &LocalCluster, key_id: &str) {
    fs::copy(workspace.get_path("node-1/data/shares"), workspace.get_path("backup")).unwrap();
    workspace.run_command(&format!("key refresh {key_id}"));
    wait_until("the refresh has settled", || {
        let status = workspace.run_json("node status 1");
        status.to_string().contains(r#""unsettled":0"#)
    });
    cluster.kill_node(NodeId(1)).await.unwrap();
}

/// Returns the floor of `key_id` in the store of the stopped node 1.
fn read_floor(
    workspace: &Workspace,
    cluster: &LocalCluster,
    key_id: &str,
) -> Option<keymend_protocol::key::VersionId> {
    let entries = read_entries(cluster, 1).1;
    workspace.wait_for_unlock(1);
    BTreeMap::from_iter(entries)[&key_id.parse::<KeyId>().unwrap().0].get_floor()
}

/// D1: the record of the refreshed share is damaged during the first salvage only.
#[tokio::test(flavor = "multi_thread")]
async fn salvaged_share_does_not_erase_a_newer_one_that_is_damaged() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    back_up_and_refresh_key(&workspace, &cluster, &key_id).await;
    let key = key_id.parse::<KeyId>().unwrap().0;
    let expected_floor = read_floor(&workspace, &cluster, &key_id);
    let path = workspace.get_path("node-1/data/shares");
    let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let offsets = (0..bytes.len() - key.len()).filter(|offset| bytes[*offset..].starts_with(&key));
    let offsets: Vec<_> = offsets.collect();
    let write_key_bytes = |byte| {
        offsets.iter().for_each(|offset| file.write_all_at(&[byte], *offset as u64).unwrap());
    };

    write_key_bytes(!key[0]);
    let report = workspace.run_json("node salvage backup --config node-1/node.toml");
    assert_eq!(report["salvaged_key_count"], 1);
    assert!(read_floor(&workspace, &cluster, &key_id) < expected_floor);
    write_key_bytes(key[0]);
    workspace.run_command("node salvage node-1/data --config node-1/node.toml");
    assert_eq!(read_floor(&workspace, &cluster, &key_id), expected_floor);
    assert_eq!(read_entries(&cluster, 1).1.len(), KEY_COUNT);
}

/// D1, P10
#[tokio::test(flavor = "multi_thread")]
async fn damage_that_names_no_key_is_erased_only_with_the_explicit_option() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let command = "node erase-damage --config node-1/node.toml";
    workspace.expect_error(2, command, "stop the node first");
    cluster.kill_node(NodeId(1)).await.unwrap();
    let path = workspace.get_path("node-1/data/shares");
    fs::write(&path, [fs::read(&path).unwrap(), vec![0xa5; 4096]].concat()).unwrap();
    let has_damage = || fs::read(&path).unwrap().chunks(512).any(|block| block == [0xa5; 512]);

    cluster.restart_node(NodeId(1)).await.unwrap();
    wait_until("the status reports the damage", || {
        let output = workspace.build_command("node status 1").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("erase-damage")
    });
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.expect_error(1, command, "retains 1 runs of damaged blocks");
    assert!(has_damage());
    let report = workspace.run_json(&format!("{command} --accept-key-loss"));
    assert_eq!(report["unidentified_run_count"], 1);
    assert!(!has_damage());
    assert!(workspace.run_command(command).contains("no damage"));
    assert_eq!(read_entries(&cluster, 1).1.len(), KEY_COUNT);
}

/// V5
#[tokio::test(flavor = "multi_thread")]
async fn salvage_restores_no_share_that_a_refresh_has_replaced() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    back_up_and_refresh_key(&workspace, &cluster, &key_id).await;
    let report = workspace.run_json("node salvage backup --config node-1/node.toml");
    assert_eq!(
        (&report["source_key_count"], &report["salvaged_key_count"]),
        (&KEY_COUNT.into(), &0.into())
    );
    assert!(read_entries(&cluster, 1).1.iter().all(|(_, entry)| entry.versions.len() == 1));
}

/// R7
#[tokio::test(flavor = "multi_thread")]
async fn salvage_skips_and_reports_records_that_do_not_verify() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_all_nodes();
    let other_holder_entries: BTreeMap<_, _> = read_entries(&cluster, 2).1.into_iter().collect();
    let (mut store, mut entries) = read_entries(&cluster, 1);
    entries[1].1.versions[0].certificate = entries[0].1.versions[0].certificate.clone();
    entries[2].1 = other_holder_entries[&entries[2].0].clone();
    let mut values: Vec<_> = entries.iter().map(|(_, entry)| entry.encode()).collect();
    // The share precedes the final byte.
    let index = values[0].len() - 16;
    values[0][index] ^= 1;
    for ((key, _), value) in entries.iter().zip(&values).take(3) {
        store.write_batch(&[WriteOperation::Put { key: *key, value }]).unwrap();
    }
    drop(store);
    workspace.wait_for_unlock(1);

    prepare_replacement(&workspace, &cluster, 1).await;
    let salvage =
        "node salvage old-1/data --config node-1/node.toml --source-sealing-key old-1/sealing.key";
    workspace.expect_error(4, salvage, "3 keys of the source do not verify");
    assert_eq!(read_entries(&cluster, 1).1.len(), KEY_COUNT - 3);
}

/// A node that has just started cannot yet tell whether it lacks a share.
#[tokio::test(flavor = "multi_thread")]
async fn approval_waits_for_starting_nodes() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    let approve = prepare_replacement(&workspace, &cluster, 1).await;
    cluster.kill_all_nodes();
    for node_id in [3, 4] {
        restart_node(&workspace, &cluster, node_id).await;
    }
    let approve = format!("{approve} {APPROVAL} --client-key absent --timeout 5m");
    let mut process = workspace.build_command(&approve).spawn().unwrap();
    let mut note = String::new();
    BufReader::new(process.stderr.as_mut().unwrap()).read_line(&mut note).unwrap();
    cluster.restart_node(NodeId(5)).await.unwrap();
    check_output(process.wait_with_output().unwrap(), 0, &note);
    assert_eq!(note, "Waiting for the starting nodes 3, 4.\n");
}

/// Returns once the node answers.
pub async fn restart_node(workspace: &Workspace, cluster: &LocalCluster, node_id: u32) {
    cluster.restart_node(NodeId(node_id)).await.unwrap();
    let mut status = workspace.build_command(&format!("node status {node_id}"));
    wait_until("the node answers", || status.output().unwrap().status.success());
}

/// D1
#[tokio::test(flavor = "multi_thread")]
async fn salvaged_share_does_not_erase_a_newer_one_that_reads_as_zeros() {
    let workspace = Workspace::new();
    let (cluster, key_id) = start_populated_cluster(&workspace).await;
    back_up_and_refresh_key(&workspace, &cluster, &key_id).await;
    let key = key_id.parse::<KeyId>().unwrap().0;
    let expected_floor = read_floor(&workspace, &cluster, &key_id);
    let path = workspace.get_path("node-1/data/shares");
    let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    let mut pages = (0..).step_by(4096).zip(bytes.chunks(4096));
    let (offset, page) =
        pages.find(|(_, page)| page.windows(key.len()).any(|window| window == key)).unwrap();

    file.write_all_at(&[0; 4096], offset).unwrap();
    workspace.run_command("node salvage backup --config node-1/node.toml");
    assert!(read_floor(&workspace, &cluster, &key_id) < expected_floor);
    let salvage = "node salvage node-1/data --config node-1/node.toml";
    let zeros_result = workspace.build_command(salvage).output().unwrap();
    file.write_all_at(page, offset).unwrap();
    workspace.run_command(salvage);
    assert_eq!(read_floor(&workspace, &cluster, &key_id), expected_floor);
    assert_eq!(zeros_result.status.code(), Some(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_continues_after_a_foreign_or_unreadable_file() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_all_nodes();
    workspace.wait_for_unlock(1);
    fs::create_dir_all(workspace.get_path("source/shares.replaced-0")).unwrap();
    let move_file = |node_id, name| {
        let path = workspace.get_path(&format!("node-{node_id}/data/shares"));
        fs::rename(path, workspace.get_path(name)).unwrap();
    };
    move_file(1, "source/shares.replaced-1");
    move_file(2, "source/shares");
    let salvage = "node salvage source --config node-1/node.toml";
    workspace.expect_error(4, salvage, "belongs to node 2");
    assert_eq!(read_entries(&cluster, 1).1.len(), read_entries(&cluster, 3).1.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_reports_a_truncated_source() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_all_nodes();
    workspace.wait_for_unlock(1);
    let content = fs::read(workspace.get_path("node-1/data/shares")).unwrap();
    fs::write(workspace.get_path("source"), &content[..8192]).unwrap();
    workspace.expect_error(4, "node salvage source --config node-1/node.toml", "truncated");
}

/// D1: the first block records the file's length.
#[tokio::test(flavor = "multi_thread")]
async fn salvage_reports_a_source_whose_length_is_unknown() {
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_all_nodes();
    workspace.wait_for_unlock(1);
    let content = fs::read(workspace.get_path("node-1/data/shares")).unwrap();
    // The whole block, and only the recorded length.
    for damaged_range in [0..512, 88..96] {
        let mut source = content[..4096].to_vec();
        source[damaged_range].fill(0);
        fs::write(workspace.get_path("source"), source).unwrap();
        workspace.expect_error(4, "node salvage source --config node-1/node.toml", "truncated");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn salvage_finds_the_sealing_key_of_a_source_without_a_header() {
    const SALVAGE: &str = "node salvage old-1/data --config node-1/node.toml";
    let workspace = Workspace::new();
    let (cluster, _) = start_populated_cluster(&workspace).await;
    cluster.kill_node(NodeId(2)).await.unwrap();
    prepare_replacement(&workspace, &cluster, 1).await;
    let file = File::options().write(true).open(workspace.get_path("old-1/data/shares")).unwrap();
    file.write_all_at(&[0; 64], 0).unwrap();
    let wrong_key = "--source-sealing-key node-2/sealing.key";
    let right_key = "--source-sealing-key old-1/sealing.key";
    for options in [[wrong_key, right_key], [right_key, wrong_key]] {
        let report = workspace.run_json(&format!("{SALVAGE} {}", options.join(" ")));
        assert_eq!(report["source_key_count"], KEY_COUNT);
    }
    workspace.expect_error(4, &format!("{SALVAGE} {wrong_key}"), "another --source-sealing-key");
}
