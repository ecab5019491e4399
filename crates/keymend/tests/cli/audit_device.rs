//! T4: no failing operation of an audit device loses the event of a returned signature.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Instant;

use keymend_client::ClientOptions;
use keymend_protocol::RequestId;
use keymend_protocol::api::{Payload, SignArguments};
use keymend_testbed::{ClusterOptions, LocalCluster};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BINARY, TIMEOUT, Workspace, wait_until};

/// The faults start at each index below this, and then at each further one that any node reaches.
const MIN_OPERATION_COUNT: u32 = 8;
const COMMON_OPERATIONS: [&str; 5] = ["create", "directory_sync", "remove", "sync", "write"];

/// A library for `LD_PRELOAD` that models the device below each `audit-N.jsonl` as `device-N.jsonl`.
/// A sync copies the byte ranges in `dirty--N.jsonl` to it. A failed one only forgets them, as Linux does.
/// The file `FAULT_PATH` has the first and the last index of the failing operations, and whether buffered
/// writes fail too. Each process counts its operations from when that file exists, and appends the name of each
/// failed one to `FAILURES_PATH`. While the file `STALL_PATH` exists, no write through `io_uring` ends.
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
static int is_failing(const char *name, int is_buffered) {
    static _Atomic int operation_count;
    int first, last, includes_buffered, field_count = 0;
    FILE *file = fopen(getenv("FAULT_PATH"), "re");
    if (file) field_count = fscanf(file, "%d %d %d", &first, &last, &includes_buffered), fclose(file);
    if (field_count != 3 || (is_buffered && !includes_buffered)) return 0;
    int index = operation_count++;
    if (index < first || index > last) return 0;
    file = fopen(getenv("FAILURES_PATH"), "ae");
    fprintf(file, "%s\n", name), fclose(file);
    return errno = EIO;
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
static void replace_ring(int replacement) {
    for (int file = 3; file < 1024; file++) {
        char path[4096] = {0};
        if (find_audit_path(file, path) && strstr(path, "/.ring")) dup3(replacement, file, O_CLOEXEC);
    }
    close(replacement);
}
static int open_full_pipe(void) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC | O_NONBLOCK)) _exit(1);
    while (write(ends[1], (char[4096]){0}, 4096) > 0) {}
    fcntl(ends[1], F_SETFL, 0);
    return ends[1];
}
long syscall(long number, ...) {
    __builtin_va_list list;
    __builtin_va_start(list, number);
    long values[6];
    for (int index = 0; index < 6; index++) values[index] = __builtin_va_arg(list, long);
    if (number == SYS_io_uring_enter) {
        if (is_failing("submission", 0)) return -1;
        if (is_failing("completion", 0)) replace_ring(open("/dev/null", O_RDONLY | O_CLOEXEC));
        if (access(getenv("STALL_PATH"), F_OK) == 0) replace_ring(open_full_pipe());
    }
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    return next(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    char path[4096] = {0};
    if (find_audit_path(file, path) && is_failing(is_log(path) ? "write" : "ring_write", is_log(path))) return -1;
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
    int has_failed = is_failing("sync", 0);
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
    return is_failing("directory_sync", 0) ? -1 : 0;
}
static int is_failing_at(const char *name, const char *path) { return strstr(path, "data/audit/") && is_failing(name, 1); }
int open64(const char *path, int flags, ...) {
    return (flags & O_CREAT) && is_failing_at("create", path) ? -1 : open(path, flags, 0600);
}
int unlink(const char *path) { return is_failing_at("remove", path) ? -1 : unlinkat(AT_FDCWD, path, 0); }
int rename(const char *path, const char *target) {
    return is_failing_at("rename", path) ? -1 : renameat(AT_FDCWD, path, AT_FDCWD, target);
}
int ftruncate64(int file, off64_t length) {
    char path[4096] = {0};
    return find_audit_path(file, path) && is_failing("truncate", 1) ? -1 : ftruncate(file, length);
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

pub async fn stop_nodes(cluster: &LocalCluster, signal: Signal) {
    let node_ids = cluster.get_node_ids();
    for node_id in &node_ids {
        let pid = Pid::from_raw(cluster.get_pid(*node_id).unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
    }
    wait_until("the nodes exit", || {
        node_ids.iter().all(|node_id| cluster.get_exit_status(*node_id).is_some())
    });
}

pub async fn start_nodes(cluster: &LocalCluster) {
    for node_id in cluster.get_node_ids() {
        cluster.restart_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
}

/// A cluster on modelled audit devices.
struct Fixture {
    cluster: LocalCluster,
    workspace: Workspace,
    /// Has the library, its files `fault`, `failures` and `stall`, and the spill files.
    device_workspace: Workspace,
    arguments: SignArguments,
}

impl Fixture {
    async fn start_cluster(use_io_uring: bool) -> Self {
        let (workspace, device_workspace) = (Workspace::new(), Workspace::new());
        let mut options = ClusterOptions::new(BINARY, workspace.get_directory(), 5);
        let settings = format!(
            "shutdown_delay_s = 0\n[audit]\nuse_io_uring = {use_io_uring}\nmax_file_size = 12000"
        );
        options.node_settings = settings.parse().unwrap();
        let variables = [
            ("LD_PRELOAD", device_workspace.compile_library(DEVICE_LIBRARY_SOURCE)),
            ("FAULT_PATH", "fault"),
            ("FAILURES_PATH", "failures"),
            ("STALL_PATH", "stall"),
            ("RUNTIME_DIRECTORY", ""),
        ]
        .map(|(name, path)| {
            (name.to_owned(), device_workspace.get_path(path).display().to_string())
        });
        options.environment = Some(Arc::new(move |_| variables.to_vec()));
        let cluster = LocalCluster::start(options).await.unwrap();
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
        let arguments = SignArguments {
            key_id: workspace.run_command("key create --scheme ed25519").parse().unwrap(),
            payload: Payload::Message(vec![1].into()),
            derivation_path: Vec::new(),
            tweak: Default::default(),
        };
        Self { cluster, workspace, device_workspace, arguments }
    }

    async fn sign_requests(&self, request_ids: &[RequestId]) {
        let client = self.cluster.create_client(ClientOptions::default());
        for request_id in request_ids {
            client.sign_with_id(*request_id, self.arguments.clone()).await.unwrap();
        }
    }

    /// Runs the stopped nodes once, and checks what their devices then have.
    async fn check_logs(&self, request_ids: &[RequestId], description: &str) {
        start_nodes(&self.cluster).await;
        stop_nodes(&self.cluster, Signal::TERM).await;
        drop_page_cache(&self.workspace);

        let rows = self.workspace.run_command("audit query --json --logs .");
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
                "fewer than 3 logs have request_id {request_id} after {description}"
            );
        }
    }
}

async fn check_each_failing_operation(use_io_uring: bool, seed: u64, ring_operations: &[&str]) {
    let fixture = Fixture::start_cluster(use_io_uring).await;
    let Fixture { cluster, workspace, device_workspace, .. } = &fixture;
    let mut rng = StdRng::seed_from_u64(seed);
    device_workspace.write_file("failures", "");
    for index in 0.. {
        let earlier_failures = device_workspace.read_file("failures");
        for (last_index, includes_buffered) in
            [(index, 1), (i32::MAX as u32, 0), (i32::MAX as u32, 1)]
        {
            let signal = if rng.random() { Signal::KILL } else { Signal::TERM };
            let is_cache_dropped = rng.random();
            let fault = format!("{index} {last_index} {includes_buffered}");
            device_workspace.write_file("fault", &fault);
            let request_ids = [(); 8].map(|()| RequestId(rng.random()));
            fixture.sign_requests(&request_ids).await;
            stop_nodes(cluster, signal).await;
            fs::remove_file(device_workspace.get_path("fault")).unwrap();
            if is_cache_dropped {
                drop_page_cache(workspace);
            }
            let description =
                format!("the fault {fault} and {signal:?}; is_cache_dropped is {is_cache_dropped}");
            fixture.check_logs(&request_ids, &description).await;
            start_nodes(cluster).await;
        }
        if index >= MIN_OPERATION_COUNT
            && device_workspace.read_file("failures") == earlier_failures
        {
            break;
        }
    }
    let failures = device_workspace.read_file("failures");
    let names = BTreeSet::from_iter(failures.lines());
    let mut expected_names = COMMON_OPERATIONS.iter().chain(ring_operations);
    assert!(expected_names.all(|name| names.contains(name)), "only {names:?} have failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn returned_signature_survives_each_failing_operation_with_a_thread() {
    check_each_failing_operation(false, 1, &["ring_write"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs io_uring; .ci/io-uring runs it"]
async fn returned_signature_survives_each_failing_operation_with_io_uring() {
    check_each_failing_operation(true, 2, &["submission", "completion"]).await;
}

/// S6, D3
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs io_uring; .ci/io-uring runs it"]
async fn returned_signature_survives_stalled_writes_with_io_uring() {
    let fixture = Fixture::start_cluster(true).await;
    let Fixture { cluster, workspace, device_workspace, .. } = &fixture;
    device_workspace.write_file("stall", "");
    let (client, mut request_ids) = (cluster.create_client(ClientOptions::default()), Vec::new());
    let deadline = Instant::now() + TIMEOUT;
    let is_stalled =
        |id| workspace.read_file(&format!("logs/node-{id}.log")).contains("AuditStalled");
    while (1..=5).filter(|node_id| is_stalled(*node_id)).count() < 3 || request_ids.len() < 8 {
        assert!(Instant::now() < deadline, "fewer than 3 nodes report a stalled log");
        let request_id = *request_ids.push_mut(RequestId(rand::random()));
        client.sign_with_id(request_id, fixture.arguments.clone()).await.unwrap();
    }
    stop_nodes(cluster, Signal::KILL).await;
    fs::remove_file(device_workspace.get_path("stall")).unwrap();
    drop_page_cache(workspace);
    fixture.check_logs(&request_ids, "a stall").await;
}
