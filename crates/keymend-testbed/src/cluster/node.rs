//! One node of a local cluster, across all its processes. Every method may block.

use std::fs::{self, OpenOptions};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};

use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_protocol::encoding::hex_array;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;
use serde::Deserialize;

use super::ClusterOptions;
use super::process::{NodeProcess, ProcessUsage};
use crate::error::IoContext;
use crate::{NodeFiles, TestbedError};

pub(super) struct LocalNode {
    pub(super) node_id: NodeId,
    pub(super) files: NodeFiles,
    options: ClusterOptions,
    state: Mutex<ProcessState>,
}

#[derive(Default)]
struct ProcessState {
    process: Option<NodeProcess>,
    /// The usage of the processes that were killed.
    earlier_usage: ProcessUsage,
}

impl LocalNode {
    /// Refers to the node's files, and to the detached process that they name, if any.
    pub(super) fn open(node_id: NodeId, options: &ClusterOptions) -> Self {
        let files = NodeFiles::new(options.directory.join(format!("node-{node_id}")));
        let content = fs::read(files.get_process_file_path()).unwrap_or_default();
        let state =
            ProcessState { process: serde_json::from_slice(&content).ok(), ..Default::default() };
        Self { node_id, files, options: options.clone(), state: Mutex::new(state) }
    }

    /// Runs `keymend node init`, and returns the public key that it prints.
    pub(super) fn initialize(&self) -> Result<PublicKey, TestbedError> {
        #[derive(Deserialize)]
        struct Output {
            #[serde(with = "hex_array")]
            public_key: PublicKey,
        }
        let output = self.build_command("init").arg("--json").output();
        let output = output.add_context("run", &self.options.binary)?;
        serde_json::from_slice(&output.stdout).map(|Output { public_key }| public_key).map_err(
            |_| {
                let output =
                    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
                TestbedError::Exited { node_id: self.node_id, output }
            },
        )
    }

    /// Starts `keymend node run`.
    pub(super) fn start(&self) -> Result<(), TestbedError> {
        let mut state = self.lock_state();
        if state.process.as_ref().is_some_and(NodeProcess::is_running) {
            return Err(TestbedError::AlreadyRunning(self.node_id));
        }
        let log_path = self.get_log_path();
        let log = OpenOptions::new().create(true).append(true).open(&log_path);
        let mut command = self.build_command("run");
        // A separate process group keeps the terminal's SIGINT away from the nodes.
        command.process_group(0).stdout(Stdio::null()).stderr(log.add_context("open", &log_path)?);
        if !self.options.is_detached {
            command.arg("--parent-pid").arg(std::process::id().to_string());
        }
        let process = NodeProcess::spawn(command).add_context("run", &self.options.binary)?;
        let content = serde_json::to_vec(&process).expect("a process has only integer fields");
        if let Some(exited) = state.process.replace(process) {
            exited.kill();
        }
        let path = self.files.get_process_file_path();
        fs::write(&path, content).add_context("write", &path)
    }

    /// Sends SIGKILL and waits for the exit.
    pub(super) fn kill(&self) {
        let mut state = self.lock_state();
        if let Some(process) = state.process.take() {
            state.earlier_usage = state.earlier_usage.combine(process.read_usage());
            process.kill();
        }
    }

    pub(super) fn send_signal(&self, signal: Signal) -> Result<(), TestbedError> {
        let is_sent =
            self.lock_state().process.as_ref().is_some_and(|process| process.send_signal(signal));
        is_sent.then_some(()).ok_or(TestbedError::NotRunning(self.node_id))
    }

    pub(super) fn get_pid(&self) -> Option<u32> {
        self.lock_state()
            .process
            .as_ref()
            .filter(|process| process.is_running())
            .map(NodeProcess::get_pid)
    }

    pub(super) fn get_exit_status(&self) -> Option<ExitStatus> {
        self.lock_state().process.as_mut()?.get_exit_status()
    }

    pub(super) fn read_usage(&self) -> ProcessUsage {
        let state = self.lock_state();
        state
            .earlier_usage
            .combine(state.process.as_ref().map(NodeProcess::read_usage).unwrap_or_default())
    }

    /// Returns the last lines of the node's log.
    pub(super) fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(self.get_log_path()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }

    fn get_log_path(&self) -> PathBuf {
        self.options.get_log_directory().join(format!("node-{}.log", self.node_id))
    }

    fn build_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.options.binary);
        command.args(["node", subcommand, "--config"]).arg(self.files.get_config_path());
        // Copies of one fixture have the same cluster ID, and must not log each other's spilled events.
        command.env("RUNTIME_DIRECTORY", self.options.get_log_directory());
        command.envs(self.options.environment.iter().flat_map(|hook| hook(self.node_id)));
        command.stdin(Stdio::null());
        command
    }

    fn lock_state(&self) -> MutexGuard<'_, ProcessState> {
        self.state.lock()
    }
}
