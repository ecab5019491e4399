//! A working directory with the executable, and optionally a running cluster.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use keymend_testbed::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_keymend");
/// The arguments that approve a change of a [`LocalCluster`].
pub const APPROVAL: &str = "--operator-key operator-1.key --operator-key operator-2.key";
/// Bounds every wait. It is far above what the slowest machine needs.
pub const TIMEOUT: Duration = Duration::from_secs(300);

/// A temporary directory in which commands run.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Starts a cluster whose cluster file and keys are in this directory.
    pub async fn start_cluster(&self, node_count: u32) -> LocalCluster {
        let options = ClusterOptions::new(BINARY, self.get_directory(), node_count);
        let cluster = LocalCluster::start(options).await.unwrap();
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
        cluster
    }

    pub fn get_directory(&self) -> &Path {
        self.0.path()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Waits until the share file that this process has closed is unlocked. A process that
    /// another test forked meanwhile shares its lock until its `exec`.
    pub fn wait_for_unlock(&self, node_id: u32) {
        let file = fs::File::open(self.get_path(&format!("node-{node_id}/data/shares"))).unwrap();
        wait_until("the share file is unlocked", || file.try_lock().is_ok());
        file.unlock().unwrap();
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    /// Compiles the C code `source` for `LD_PRELOAD`, and returns the library's relative path.
    pub fn compile_library(&self, source: &str) -> &'static str {
        self.write_file("preload.c", source);
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "preload.so", "preload.c"]);
        assert!(compiler.current_dir(self.get_directory()).status().unwrap().success());
        "./preload.so"
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Builds `keymend` with the space-separated `arguments` and an empty environment.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).current_dir(self.0.path()).env_clear();
        command
            .env("TMPDIR", self.0.path())
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }

    /// Checks the exit code, and returns standard output and standard error.
    #[track_caller]
    pub fn run_with_code(&self, expected_code: i32, arguments: &str) -> (String, String) {
        check_output(self.build_command(arguments).output().unwrap(), expected_code, arguments)
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        self.run_with_code(0, arguments).0
    }

    /// Returns the last JSON line of a command that must succeed.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(
            self.run_command(&format!("{arguments} --json")).lines().last().unwrap(),
        )
        .unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, expected_code: i32, arguments: &str, expected_message: &str) {
        let (_, message) = self.run_with_code(expected_code, arguments);
        assert!(message.contains(expected_message), "{arguments}: {message}");
    }
}

/// Checks the exit code, and returns standard output and standard error.
#[track_caller]
pub fn check_output(output: Output, expected_code: i32, label: &str) -> (String, String) {
    let [stdout, stderr] = [output.stdout, output.stderr]
        .map(|bytes| String::from_utf8(bytes).unwrap().trim().to_owned());
    assert_eq!(output.status.code(), Some(expected_code), "{label}\n{stdout}\n{stderr}");
    (stdout, stderr)
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the first 3 octets of random loopback addresses, so that several runs can share a machine.
pub fn select_loopback_prefix() -> String {
    format!("127.{}.{}.", rand::random_range(1..255), rand::random_range(1..255))
}

/// Counts the running `keymend node run` processes whose configuration is below `directory`.
pub fn count_node_processes(directory: &Path) -> usize {
    let pattern = format!("\0run\0--config\0{}", directory.display());
    let read_arguments =
        |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(read_arguments)
        .filter(|text| text.contains(&pattern))
        .count()
}
