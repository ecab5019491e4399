//! S9: a node takes the entropy of each secret from the operating system.

use std::process::Stdio;

use keymend_protocol::NodeId;

use crate::process::{NodeProcess, RUN_NODE};
use crate::support::Workspace;

/// A library for `LD_PRELOAD` that appends one byte to a file for each call of `getrandom`.
const COUNTER_LIBRARY_SOURCE: &str = r#"
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t getrandom(void *buffer, size_t length, unsigned flags) {
    int file = open("getrandom-calls", O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(file, ".", 1) != 1) _exit(1);
    close(file);
    return syscall(SYS_getrandom, buffer, length, flags);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn each_dealing_reads_the_generator_of_the_operating_system() {
    const KEY_COUNT: usize = 500;
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    cluster.kill_node(NodeId(1)).await.unwrap();
    let mut command = workspace.build_command(RUN_NODE);
    command.env("LD_PRELOAD", workspace.compile_library(COUNTER_LIBRARY_SOURCE));
    let _node = NodeProcess(command.stderr(Stdio::null()).spawn().unwrap());
    workspace.run_command("cluster status --wait 5m");
    let initial_count = workspace.read_file("getrandom-calls").len();
    workspace.run_command(&format!("key create --scheme ed25519 --count {KEY_COUNT}"));
    let call_count = workspace.read_file("getrandom-calls").len() - initial_count;
    assert!(call_count >= KEY_COUNT, "{call_count} calls of getrandom for {KEY_COUNT} dealings");
}
