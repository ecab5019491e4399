//! T4: no failing operation of an audit device loses the event of a returned signature.

use std::fs;
use std::sync::Arc;

use keymend_client::ClientOptions;
use keymend_protocol::RequestId;
use keymend_protocol::api::{Payload, SignArguments};
use keymend_testbed::{ClusterOptions, LocalCluster};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BINARY, TIMEOUT, Workspace, wait_until};

/// The operations that a few signatures cause on one node, with a rotation.
const OPERATION_COUNT: u32 = 8;

/// A library for `LD_PRELOAD` that models the device below each `audit-N.jsonl` as `device-N.jsonl`.
/// A sync copies the byte ranges in `dirty--N.jsonl` to it. A failed one only forgets them, as Linux does.
/// The file `FAULT_PATH` has the first and the last index of the failing operations, and whether buffered
/// writes fail too. Each process counts its operations from when that file exists.
const DEVICE_LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int is_failing(int is_buffered) {
    static _Atomic int operation_count;
    int first, last, includes_buffered, field_count = 0;
    FILE *file = fopen(getenv("FAULT_PATH"), "re");
    if (file) field_count = fscanf(file, "%d %d %d", &first, &last, &includes_buffered), fclose(file);
    if (field_count != 3 || (is_buffered && !includes_buffered)) return 0;
    int index = operation_count++;
    return first <= index && index <= last && (errno = EIO);
}
static int find_audit_path(int file, char *path) {
    char link[64];
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, 4000) > 0 && strstr(path, "/data/audit");
}
static int is_log(const char *path) { return strcmp(path + strlen(path) - 6, ".jsonl") == 0; }
static int open_sibling(const char *path, const char *prefix, int flags) {
    char sibling[4096];
    strcpy(sibling, path);
    sprintf(strrchr(sibling, '/'), "/%s%s", prefix, strrchr(path, '-'));
    return open(sibling, flags | O_CLOEXEC, 0600);
}
static void copy_range(int file, int device, off64_t offset, size_t length) {
    off64_t target = offset;
    while (length > 0) {
        ssize_t count = copy_file_range(file, &offset, device, &target, length, 0);
        if (count <= 0) break;
        length -= count;
    }
}
long syscall(long number, ...) {
    __builtin_va_list list;
    __builtin_va_start(list, number);
    long values[6];
    for (int index = 0; index < 6; index++) values[index] = __builtin_va_arg(list, long);
    if (number == SYS_io_uring_enter && is_failing(0)) return -1;
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    return next(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    char path[4096] = {0};
    if (find_audit_path(file, path) && is_failing(is_log(path))) return -1;
    if (!strstr(path, "/data/audit") || !is_log(path)) return syscall(SYS_pwrite64, file, bytes, length, offset);
    pthread_mutex_lock(&mutex);
    int device = open_sibling(path, "device", O_WRONLY | O_CREAT | O_EXCL);
    if (device >= 0) copy_range(file, device, 0, 1 << 30), close(device);
    int dirty = open_sibling(path, "dirty-", O_WRONLY | O_CREAT | O_APPEND);
    off64_t range[2] = {offset, length};
    if (write(dirty, range, sizeof range) != sizeof range) _exit(1);
    close(dirty);
    ssize_t result = syscall(SYS_pwrite64, file, bytes, length, offset);
    pthread_mutex_unlock(&mutex);
    return result;
}
int fdatasync(int file) {
    char path[4096] = {0};
    if (!find_audit_path(file, path)) return syscall(SYS_fdatasync, file);
    int has_failed = is_failing(0);
    if (is_log(path)) {
        pthread_mutex_lock(&mutex);
        int dirty = open_sibling(path, "dirty-", O_RDWR), device = open_sibling(path, "device", O_WRONLY);
        off64_t range[2];
        while (!has_failed && read(dirty, range, sizeof range) == sizeof range) copy_range(file, device, range[0], range[1]);
        if (dirty >= 0 && ftruncate(dirty, 0)) _exit(1);
        close(dirty), close(device);
        pthread_mutex_unlock(&mutex);
    }
    return has_failed ? (errno = EIO, -1) : 0;
}
int fsync(int file) {
    char path[4096] = {0};
    if (!find_audit_path(file, path)) return syscall(SYS_fsync, file);
    return is_failing(0) ? -1 : 0;
}
"#;

/// Replaces each plain file of the stopped nodes with what its device has.
fn drop_page_cache(workspace: &Workspace) {
    for node_id in 1..=5 {
        let directory = workspace.get_path(&format!("node-{node_id}/data/audit"));
        for entry in fs::read_dir(&directory).unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            let Some(suffix) = name.strip_prefix("device-") else { continue };
            let path = directory.join(format!("audit-{suffix}"));
            if path.exists() {
                fs::copy(directory.join(&name), path).unwrap();
            }
        }
    }
}

async fn stop_nodes(cluster: &LocalCluster, signal: Signal) {
    let node_ids = cluster.get_node_ids();
    for node_id in &node_ids {
        let pid = Pid::from_raw(cluster.get_pid(*node_id).unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
    wait_until("the nodes exit", || {
        node_ids.iter().all(|node_id| cluster.get_exit_status(*node_id).is_some())
    });
}

async fn start_nodes(cluster: &LocalCluster) {
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
}

async fn check_each_failing_operation(use_io_uring: bool, seed: u64) {
    let (workspace, build_workspace) = (Workspace::new(), Workspace::new());
    let library = build_workspace.get_path(build_workspace.compile_library(DEVICE_LIBRARY_SOURCE));
    let (fault_path, runtime_path) =
        (build_workspace.get_path("fault"), build_workspace.get_path(""));
    let mut options = ClusterOptions::new(BINARY, workspace.get_directory(), 5);
    let settings = format!(
        "shutdown_delay_s = 0\n[audit]\nuse_io_uring = {use_io_uring}\nmax_file_size = 12000"
    );
    options.node_settings = settings.parse().unwrap();
    let variables = [
        ("LD_PRELOAD", &library),
        ("FAULT_PATH", &fault_path),
        ("RUNTIME_DIRECTORY", &runtime_path),
    ]
    .map(|(name, path)| (name.to_owned(), path.display().to_string()));
    options.environment = Some(Arc::new(move |_| variables.to_vec()));
    let cluster = LocalCluster::start(options).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    let arguments = SignArguments {
        key_id: workspace.run_command("key create --scheme ed25519").parse().unwrap(),
        payload: Payload::Message(vec![1].into()),
        derivation_path: Vec::new(),
        tweak: Default::default(),
    };
    let mut rng = StdRng::seed_from_u64(seed);
    for index in 0..OPERATION_COUNT {
        for (last_index, includes_buffered) in
            [(index, 1), (i32::MAX as u32, 0), (i32::MAX as u32, 1)]
        {
            let signal = if rng.random() { Signal::KILL } else { Signal::TERM };
            let is_cache_dropped = rng.random();
            let fault = format!("{index} {last_index} {includes_buffered}");
            fs::write(&fault_path, &fault).unwrap();
            let client = cluster.create_client(ClientOptions::default());
            let request_ids = [(); 8].map(|()| RequestId(rng.random()));
            for request_id in request_ids {
                client.sign_with_id(request_id, arguments.clone()).await.unwrap();
            }
            stop_nodes(&cluster, signal).await;
            fs::remove_file(&fault_path).unwrap();
            if is_cache_dropped {
                drop_page_cache(&workspace);
            }
            start_nodes(&cluster).await;
            stop_nodes(&cluster, Signal::TERM).await;
            drop_page_cache(&workspace);

            let rows = workspace.run_command("audit query --json --logs .");
            let rows = rows.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
            let count_logs = |row: &serde_json::Value| {
                ["logged_by", "authorized_by"]
                    .map(|name| row[name].as_array().unwrap().len())
                    .iter()
                    .sum::<usize>()
            };
            let logged_ids = Vec::from_iter(
                rows.filter(|row| count_logs(row) >= 3).map(|row| row["request_id"].clone()),
            );
            for request_id in request_ids {
                assert!(
                    logged_ids.contains(&request_id.to_string().into()),
                    "fewer than 3 logs have request_id {request_id} after the fault {fault} and {signal:?}; is_cache_dropped is {is_cache_dropped}"
                );
            }
            start_nodes(&cluster).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn returned_signature_survives_each_failing_operation_with_a_thread() {
    check_each_failing_operation(false, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn returned_signature_survives_each_failing_operation_with_io_uring() {
    check_each_failing_operation(true, 2).await;
}
