//! The archive thread, which compresses closed audit files and runs `audit.archive_command`.

use std::io;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_store::StoreError;
use keymend_store::audit::{AuditFile, list_log_files};
use rustix::process::{Pid, Signal, kill_process_group};

use super::Health;
use super::capacity::measure_log_bytes;
use crate::metrics::Metrics;
use crate::storage::JoinGuard;
use crate::{Config, NodeError};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);
const COMMAND_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Stops the thread and its command when dropped.
pub(super) struct Archiver {
    _stop_sender: Sender<()>,
    _thread: JoinGuard,
}

struct ArchiveThread {
    directory: PathBuf,
    command: Option<Vec<String>>,
    variable_names: Vec<String>,
    node_id: NodeId,
    public_key: PublicKey,
    health: Arc<Health>,
    metrics: Arc<Metrics>,
    stop_receiver: Receiver<()>,
}

#[derive(Debug, thiserror::Error)]
enum ArchiveError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot run audit.archive_command: {0}")]
    Spawn(#[from] io::Error),
    #[error("audit.archive_command ended with {status} for {path}")]
    Failed { path: PathBuf, status: ExitStatus },
    #[error("audit.archive_command exceeded its timeout of {COMMAND_TIMEOUT:?} for {0}")]
    TimedOut(PathBuf),
    #[error("the node is stopping")]
    Stopping,
}

impl Archiver {
    pub fn start_thread(
        config: &Config,
        public_key: PublicKey,
        health: Arc<Health>,
        metrics: Arc<Metrics>,
    ) -> Result<Self, NodeError> {
        let (_stop_sender, stop_receiver) = mpsc::channel();
        health.is_archiving.store(config.audit.archive_command.is_some(), Relaxed);
        let thread = ArchiveThread {
            directory: config.get_audit_directory(),
            command: config.audit.archive_command.clone(),
            variable_names: config.audit.archive_environment.clone().unwrap_or_default(),
            node_id: config.node_id,
            public_key,
            health,
            metrics,
            stop_receiver,
        };
        let _thread = JoinGuard::spawn_thread("audit-archive", move || thread.run_loop())?;
        Ok(Self { _stop_sender, _thread })
    }
}

impl ArchiveThread {
    fn run_loop(self) {
        let (mut finished_sequence, mut delay) = (0, CHECK_INTERVAL);
        while self.sleep_unless_stopped(delay).is_ok() {
            let open_sequence = self.health.open_sequence.load(Relaxed);
            if open_sequence == finished_sequence {
                continue;
            }
            let result = self.process_closed_files(open_sequence);
            self.health.log_bytes.store(measure_log_bytes(&self.directory), Relaxed);
            let has_caught_up =
                result.is_ok() && self.health.open_sequence.load(Relaxed) == open_sequence;
            self.health.is_archiving.store(self.command.is_some() && has_caught_up, Relaxed);
            match result {
                Ok(()) => (finished_sequence, delay) = (open_sequence, CHECK_INTERVAL),
                Err(ArchiveError::Stopping) => return,
                Err(error) => {
                    tracing::error!(%error, "cannot compress or archive an audit file");
                    self.metrics.audit_archive_failures.inc();
                    delay = RETRY_DELAY;
                }
            }
        }
    }

    fn sleep_unless_stopped(&self, duration: Duration) -> Result<(), ArchiveError> {
        match self.stop_receiver.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            _ => Err(ArchiveError::Stopping),
        }
    }

    /// Archives oldest first, so that the remaining files always form one chain.
    fn process_closed_files(&self, open_sequence: u64) -> Result<(), ArchiveError> {
        let files = self.list_closed_files(0..open_sequence)?;
        let compression_result = self.compress_files(&files)?;
        // On a full volume the compression fails, and the command receives the plain file.
        let Some(command) = &self.command else { return Ok(compression_result?) };
        for file in &files {
            let path = file.get_path();
            file.archive(|path| self.run_command(command, path, open_sequence))?;
            tracing::info!(?path, "archived and deleted an audit file");
        }
        Ok(())
    }

    fn list_closed_files(&self, sequences: Range<u64>) -> Result<Vec<AuditFile>, StoreError> {
        let mut files = list_log_files(&self.directory)?;
        files.retain(|file| sequences.contains(&file.first_sequence));
        Ok(files)
    }

    /// Tries all `files`, and returns the first failure of a compression as the inner result.
    fn compress_files(&self, files: &[AuditFile]) -> Result<Result<(), StoreError>, ArchiveError> {
        let mut result = Ok(());
        for file in files {
            self.sleep_unless_stopped(Duration::ZERO)?;
            result = result.and(file.compress());
        }
        Ok(result)
    }

    /// The command has fallen behind once the open file is no longer that of `open_sequence`.
    fn run_command(
        &self,
        command: &[String],
        path: &Path,
        open_sequence: u64,
    ) -> Result<(), ArchiveError> {
        let (program, arguments) =
            command.split_first().ok_or_else(|| io::Error::other("it is empty"))?;
        // The node's environment can lead to its sealing key.
        let names = self.variable_names.iter().map(String::as_str).chain(["PATH", "HOME"]);
        let mut child = Command::new(program)
            .args(arguments)
            .arg(std::path::absolute(path)?)
            .env_clear()
            .envs(names.filter_map(|name| Some((name, std::env::var_os(name)?))))
            .env("KEYMEND_NODE_ID", self.node_id.to_string())
            .env("KEYMEND_INCARNATION_KEY", const_hex::encode(self.public_key.0))
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .spawn()?;
        let deadline = Instant::now() + COMMAND_TIMEOUT;
        let mut compressed_sequence = open_sequence;
        let error = loop {
            let sequence = self.health.open_sequence.load(Relaxed);
            if sequence != compressed_sequence {
                self.health.is_archiving.store(false, Relaxed);
                // The quota counts compressed bytes. The next pass reports a failure.
                let files = self.list_closed_files(compressed_sequence..sequence);
                drop(self.compress_files(&files.unwrap_or_default()));
                compressed_sequence = sequence;
            }
            match child.try_wait()? {
                Some(status) if status.success() => return Ok(()),
                Some(status) => return Err(ArchiveError::Failed { path: path.to_owned(), status }),
                None if Instant::now() >= deadline => break ArchiveError::TimedOut(path.into()),
                None => {}
            }
            if let Err(error) = self.sleep_unless_stopped(COMMAND_POLL_INTERVAL) {
                break error;
            }
        };
        // The children of a script must end too. The unreaped leader keeps the group's ID in use.
        kill_process_group(Pid::from_child(&child), Signal::KILL).map_err(io::Error::from)?;
        child.wait()?;
        Err(error)
    }
}
