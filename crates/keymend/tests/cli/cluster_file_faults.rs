//! Interrupted and failed writes of the cluster file.

use std::fs;
use std::time::Duration;

use keymend_api::ClusterFile;
use keymend_client::Client;

use crate::approval::{build_enrollment, create_cluster};
use crate::support::{APPROVAL, Workspace, check_output, wait_until};

/// A library for `LD_PRELOAD` that creates no file, and exits in the middle of write `CRASH_INDEX`.
const CRASH_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    if (flags & O_CREAT) return errno = EROFS, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    static int index;
    if (index++ != atoi(getenv("CRASH_INDEX"))) return syscall(SYS_pwrite64, file, bytes, length, offset);
    syscall(SYS_pwrite64, file, bytes, length - 100, offset);
    _exit(99);
}
"#;

#[test]
fn file_that_cannot_be_replaced_survives_successive_crashes() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let library = workspace.compile_library(CRASH_LIBRARY_SOURCE);
    let count_clients =
        || ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap().get_clients().len();
    for (index, crash_index) in [0, 1, 0, 1, 1, 2].into_iter().enumerate() {
        let expected_count = count_clients() + usize::from(crash_index > 0);
        let enrollment = build_enrollment(&workspace, &format!("wallet-{index}"));
        let mut command = workspace.build_command(&format!("{enrollment} {APPROVAL}"));
        command.env("LD_PRELOAD", library).env("CRASH_INDEX", crash_index.to_string());
        check_output(command.output().unwrap(), if crash_index < 2 { 99 } else { 0 }, &enrollment);
        assert_eq!(count_clients(), expected_count);
    }
    serde_json::from_str::<ClusterFile>(&workspace.read_file("cluster.json")).unwrap();
}

/// Returns a client whose cluster file `other.json` lacks the move rate 1.
fn create_outdated_client(workspace: &Workspace) -> Client {
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!("layout set-rate 1 {APPROVAL}"));
    Client::from_files(workspace.get_path("other.json"), workspace.get_path("client.key")).unwrap()
}

fn is_file_current(workspace: &Workspace) -> bool {
    let state = ClusterFile::load_state(workspace.get_path("other.json")).unwrap();
    state.get_move_rate().keys_per_second == 1
}

#[tokio::test(flavor = "multi_thread")]
async fn first_call_of_a_client_updates_its_file() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    create_outdated_client(&workspace).update_cluster_file().await;
    assert!(is_file_current(&workspace));
}

#[tokio::test(flavor = "multi_thread")]
async fn client_repeats_a_failed_write_of_its_file() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let client = create_outdated_client(&workspace);
    let (path, moved_path) = (workspace.get_path("other.json"), workspace.get_path("moved.json"));
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    client.sync_cluster_state().await.unwrap();
    client.update_cluster_file().await;
    fs::remove_dir(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    wait_until("the file has the change", || is_file_current(&workspace));
}

#[tokio::test(flavor = "multi_thread")]
async fn flush_of_a_locked_file_ends_within_the_timeout() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let client = create_outdated_client(&workspace);
    let file = fs::File::open(workspace.get_path("other.json")).unwrap();
    file.lock().unwrap();
    client.sync_cluster_state().await.unwrap();
    let client = client.with_timeout(Duration::from_millis(200));
    // A writer waits 10 s for the lock.
    tokio::time::timeout(Duration::from_secs(6), client.flush_cluster_file()).await.unwrap();
}
