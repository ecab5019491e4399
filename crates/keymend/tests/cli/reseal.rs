//! D4: `keymend node reseal`.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use keymend_node::Config;
use keymend_protocol::NodeId;
use keymend_store::{
    ClusterStatePart, DataDirectory, RecordKey, SealingKey, ShareStore, StoreError,
    StoredClusterState,
};
use keymend_testbed::LocalCluster;

use crate::support::{APPROVAL, Workspace};

pub const RESEAL: &str = "node reseal --config node-1/node.toml --old-config node-1/old.toml";

/// Ends the process before its call number `$FAULT_INDEX` that changes a file. With `$FAULT_IS_ERROR`,
/// that call fails instead.
const FAULT_LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
int raise(int);
static int call_count;
#define WRAP(name, condition) long name(long a, long b, long c, long d) { \
  if ((condition) && __sync_fetch_and_add(&call_count, 1) == atoi(getenv("FAULT_INDEX"))) { \
    if (!getenv("FAULT_IS_ERROR")) raise(9); \
    errno = EIO; \
    return -1; \
  } \
  return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d); }
WRAP(write, (int)a > 2) WRAP(pwrite64, 1) WRAP(fsync, 1) WRAP(fdatasync, 1)
WRAP(rename, 1) WRAP(mkdir, 1) WRAP(unlinkat, 1)
"#;

/// All that the sealing key protects.
#[derive(Debug, PartialEq)]
pub struct SealedContent {
    incarnation_seed: [u8; 32],
    format: u32,
    cluster_state: [Option<StoredClusterState>; 2],
    records: BTreeMap<RecordKey, Vec<u8>>,
    is_whole: bool,
}

/// Returns `None` if the key of `config_name` is wrong.
pub fn read_content(workspace: &Workspace, config_name: &str) -> Option<SealedContent> {
    let config = Config::load_file(workspace.get_path(&format!("node-1/{config_name}"))).unwrap();
    let state = keymend_api::ClusterFile::load_state(&config.cluster_file).unwrap();
    let (cluster_id, key) = (state.get_cluster_id().0, config.load_sealing_key().unwrap());
    let directory = match DataDirectory::open(&config.data_directory, cluster_id, 1, &key) {
        Err(StoreError::WrongSealingKey { .. }) => return None,
        result => result.unwrap(),
    };
    let mut records = BTreeMap::new();
    let (store, _) =
        ShareStore::open(&directory, |key, value| drop(records.insert(*key, value.into())))
            .unwrap();
    Some(SealedContent {
        incarnation_seed: *directory.get_incarnation_seed(),
        format: directory.get_format(),
        cluster_state: [ClusterStatePart::Base, ClusterStatePart::Recent]
            .map(|part| directory.read_cluster_state(part)),
        records,
        is_whole: store.is_whole(),
    })
}

pub fn run_shell(workspace: &Workspace, script: &str) -> String {
    let mut command = Command::new("sh");
    let output = command.args(["-ec", script]).current_dir(workspace.get_directory()).output();
    crate::support::check_output(output.unwrap(), 0, script).0
}

fn set_key_source(workspace: &Workspace, source: &str) {
    let mut config = Config::load_file(workspace.get_path("node-1/old.toml")).unwrap();
    config.sealing_key = serde_json::from_str(source).unwrap();
    workspace.write_file("node-1/node.toml", config.encode_toml().unwrap());
}

/// Stops node 1 of a cluster with keys, and gives its configuration a new key.
pub async fn prepare_cluster(workspace: &Workspace) -> (LocalCluster, String) {
    let cluster = workspace.start_cluster(5).await;
    let key_ids = workspace.run_command("key create --scheme bip340 --count 20");
    workspace.run_command(&format!("layout set-rate 7 {APPROVAL}"));
    workspace.run_command("cluster status --wait 5m");
    cluster.kill_node(NodeId(1)).await.unwrap();
    workspace.write_file("node-1/old.toml", workspace.read_file("node-1/node.toml"));
    workspace.write_file("node-1/new.key", &*SealingKey::generate().encode_hex());
    set_key_source(workspace, r#"{ "file": "new.key" }"#);
    (cluster, key_ids)
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_opens_all_content_after_a_kill_or_an_error_at_any_step() {
    let workspace = Workspace::new();
    let (cluster, key_ids) = prepare_cluster(&workspace).await;
    let library = workspace.compile_library(FAULT_LIBRARY);
    let expected = read_content(&workspace, "old.toml").unwrap();
    assert!(expected.records.len() == 20 && expected.cluster_state.iter().all(Option::is_some));
    let expected_names = run_shell(&workspace, "cp -a node-1/data original; ls original");
    let run_with_fault = |index: usize, is_error: bool| {
        let mut command = workspace.build_command(RESEAL);
        command.env("LD_PRELOAD", library).env("FAULT_INDEX", index.to_string());
        command.envs(is_error.then_some(("FAULT_IS_ERROR", "1"))).output().unwrap().status
    };
    let restore_directory =
        || run_shell(&workspace, "rm -r node-1/data; cp -a original node-1/data");
    let mut outcome_counts = [0, 0];
    for index in 0.. {
        restore_directory();
        if run_with_fault(index, false).success() {
            break;
        }
        // The interrupted command is repeated, at first with a further kill.
        run_with_fault(index % 7, false);
        workspace.run_command(RESEAL);
        assert_eq!(read_content(&workspace, "node.toml").as_ref(), Some(&expected), "{index}");

        // A node starts instead.
        for is_error in [false, true] {
            restore_directory();
            let status = run_with_fault(index, is_error);
            assert_eq!(status.signal().is_none(), is_error, "{index}");
            let contents = ["old.toml", "node.toml"].map(|name| read_content(&workspace, name));
            assert_eq!(Vec::from_iter(contents.iter().flatten()), [&expected], "{index}");
            assert!(!status.success(), "{index}");
            let names = run_shell(&workspace, "ls node-1/data | grep -v identity.tmp");
            assert_eq!(names, expected_names, "{index}");
            outcome_counts[usize::from(contents[1].is_some())] += 1;
        }
    }
    assert!(outcome_counts[0] > 30 && outcome_counts[1] > 10, "{outcome_counts:?}");

    workspace.expect_error(2, "node run --config node-1/old.toml", "wrong sealing key");
    assert!(workspace.run_command(RESEAL).contains("already"));
    let _node = crate::format_1::start_process(&workspace, "node-1/node.toml");
    workspace.run_command("cluster status --wait 5m");
    let status = workspace.run_json("node status 1");
    assert!(status["recovery"]["repaired"] == 0 && status["has_lost_store"] == false, "{status}");
    workspace.expect_error(2, RESEAL, "stop the node first");
    for node_id in [2, 3] {
        cluster.kill_node(NodeId(node_id)).await.unwrap();
    }
    for key_id in key_ids.lines() {
        workspace.run_command(&format!("sign {key_id} --message 00"));
    }
}

/// Fails each write of the old share file.
const OLD_FILE_FAULT_LIBRARY: &str = r#"
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int file, const void *bytes, size_t length) {
  char path[32], target[4096] = "";
  sprintf(path, "/proc/self/fd/%d", file);
  if (readlink(path, target, 4095) > 0 && strstr(target, "replaced-shares")) return errno = EIO, -1;
  return syscall(SYS_write, file, bytes, length);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn old_file_that_cannot_be_overwritten_fails_only_the_reseal() {
    let workspace = Workspace::new();
    drop(prepare_cluster(&workspace).await);
    let library = workspace.compile_library(OLD_FILE_FAULT_LIBRARY);
    let expected = read_content(&workspace, "old.toml").unwrap();
    run_shell(&workspace, "chmod 400 node-1/data/identity");
    // `node init` opens the directory as a start does.
    for (arguments, code) in [(RESEAL, 2), (RESEAL, 2), ("node init --config node-1/node.toml", 0)]
    {
        let output = workspace.build_command(arguments).env("LD_PRELOAD", library).output();
        crate::support::check_output(output.unwrap(), code, arguments);
    }
    let script =
        "cd node-1/data/resealed-*; stat -c %a replaced-identity; tr -d '\\0' < replaced-identity";
    assert_eq!(run_shell(&workspace, script).trim(), "600");
    assert_eq!(read_content(&workspace, "node.toml"), Some(expected));
    run_shell(&workspace, "! ls node-1/data | grep resealed-");
}

/// C4: 0.2.0-alpha.4 moves them out of the staging directory.
#[tokio::test(flavor = "multi_thread")]
async fn old_files_in_the_data_directory_are_overwritten() {
    let workspace = Workspace::new();
    drop(prepare_cluster(&workspace).await);
    run_shell(&workspace, "cp -a node-1/data original");
    workspace.run_command(RESEAL);
    let script = "echo > node-1/data/replaced-notes; ls node-1/data";
    let expected_names = run_shell(&workspace, script);
    let script =
        "for name in identity shares; do cp original/$name node-1/data/replaced-$name; done";
    run_shell(&workspace, script);
    let file = std::fs::File::open(workspace.get_path("node-1/data/replaced-shares")).unwrap();
    assert!(workspace.run_command(RESEAL).contains("already"));
    assert_eq!(run_shell(&workspace, "ls node-1/data"), expected_names);
    assert!(std::io::read_to_string(file).unwrap().bytes().all(|byte| byte == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_whatever_a_copy_would_lose() {
    let workspace = Workspace::new();
    drop(prepare_cluster(&workspace).await);
    let expect_refusal = |expected_message| {
        let compute_digests =
            || run_shell(&workspace, "find node-1/data -type f | sort | xargs sha256sum");
        let digests = compute_digests();
        workspace.expect_error(2, RESEAL, expected_message);
        assert_eq!(compute_digests(), digests, "{expected_message}");
    };
    run_shell(&workspace, "cp -a node-1/data original");
    for (damage, expected_message) in [
        ("cp shares shares.replaced-0", "set-aside files"),
        ("truncate --size -4096 shares", "truncated share file"),
        ("dd if=/dev/zero of=shares bs=4096 seek=1 count=1 conv=notrunc", "zeros"),
        ("echo >> cluster-state", "cluster state is damaged"),
    ] {
        run_shell(&workspace, &format!("cd node-1/data; {damage}"));
        expect_refusal(expected_message);
        run_shell(&workspace, "rm -r node-1/data; cp -a original node-1/data");
    }
    let random_key = "od -An -tx1 -N32 /dev/urandom | tr -dc 0-9a-f";
    set_key_source(&workspace, &format!(r#"{{ "command": ["/bin/sh", "-c", "{random_key}"] }}"#));
    expect_refusal("another key each time");
    run_shell(&workspace, "cp node-1/new.key node-1/data/");
    set_key_source(&workspace, r#"{ "file": "data/new.key" }"#);
    expect_refusal("inside the data directory");
    workspace.write_file("node-1/node.toml", workspace.read_file("node-1/old.toml"));
    expect_refusal("the same key");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_another_user_are_not_resealed() {
    let workspace = Workspace::new();
    let _cluster = prepare_cluster(&workspace).await;
    // Only root can give a file away. For other users, a link leads to a file of root.
    run_shell(&workspace, "chown 61234 node-1/data/shares || ln -sfn / node-1/data/shares");
    workspace.expect_error(2, RESEAL, "run this command with `sudo -u");
}

/// The open bugs of `docs/known-issues.md`. Each test expects its failure.
mod known_issues {
    use super::*;

    /// Fails each writable open and each removal in a staging directory, as for an immutable file.
    const IMMUTABLE_COPY_LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
long readlink(const char *, char *, size_t);
static int is_staged(int file) {
  char path[32], target[4096] = "";
  sprintf(path, "/proc/self/fd/%d", file);
  return readlink(path, target, 4095) > 0 && strstr(target, "/resealed-");
}
#define WRAP(name, condition) long name(long a, long b, long c, long d) { \
  if (condition) return errno = EPERM, -1; \
  return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, #name))(a, b, c, d); }
WRAP(open64, (b & 3) && strstr((char *)a, "/resealed-"))
WRAP(unlinkat, is_staged(a)) WRAP(unlink, strstr((char *)a, "/resealed-"))
"#;

    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "known issue: a node starts beside a copy of its shares")]
    async fn start_leaves_no_copy_of_an_interrupted_reseal() {
        let workspace = Workspace::new();
        drop(prepare_cluster(&workspace).await);
        let library = workspace.compile_library(IMMUTABLE_COPY_LIBRARY);
        let script = "cd node-1; mkdir data/resealed-00; cp data/shares data/resealed-00";
        run_shell(&workspace, &format!("{script}; cp data/shares original"));
        // `node init` opens the directory as a start does.
        let arguments = "node init --config node-1/old.toml";
        let output = workspace.build_command(arguments).env("LD_PRELOAD", library).output();
        crate::support::check_output(output.unwrap(), 0, arguments);
        let read_file = |path| std::fs::read(workspace.get_path(path)).ok();
        assert!(
            read_file("node-1/data/resealed-00/shares") != read_file("node-1/original"),
            "known issue: a node starts beside a copy of its shares"
        );
    }
}
