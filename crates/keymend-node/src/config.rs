//! A node's configuration file. `docs/reference/configuration.md` describes every option.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

pub use keymend_protocol::StallPolicy;
use keymend_protocol::{EcdsaMode, Limits, NodeId, StartQuorum, redact_secrets};
use keymend_store::audit::{AUDIT_DIRECTORY_NAME, AuditOptions};
use serde::{Deserialize, Serialize};

use crate::NodeError;

/// One event loop cannot keep more threads than this busy.
const MAX_DEFAULT_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).expect("8 is not zero");
const DEFAULT_SCRUB_INTERVAL_S: u32 = 3600;
/// HAProxy by default needs 3 checks, 2 s apart. Container engines by default kill after 10 s.
const DEFAULT_SHUTDOWN_DELAY_S: u32 = 7;
/// Below this range, a loaded node's own pacing would exceed the delay target of its windows.
const LATENCY_TARGETS_MS: RangeInclusive<u32> = 100..=10_000;
const DEFAULT_BACKUP_WAITING_PERIOD_H: u16 = 72;

/// The settings of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's ID in the cluster state.
    pub node_id: NodeId,
    /// The cluster file, which pins the cluster ID and names the first peers.
    pub cluster_file: PathBuf,
    /// Holds the sealed identity, the sealed shares and the cluster state.
    pub data_directory: PathBuf,
    /// Accepts links from other nodes. Unless its IP is a wildcard, outgoing links bind to it.
    pub peer_listen: SocketAddr,
    /// Serves the HTTPS API.
    pub api_listen: SocketAddr,
    /// Serves `/livez`, `/readyz` and `/metrics` over plain HTTP.
    pub metrics_listen: Option<SocketAddr>,
    /// The most connections of `api_listen`, within the limit on file descriptors. The default is 8,192.
    pub max_connections: Option<NonZeroUsize>,
    /// The seconds after which an HTTP/1.1 connection without a request is closed. The default is 620.
    pub idle_timeout_s: Option<NonZeroU32>,
    /// The most threads in each of the signing and background pools. Threads start on demand.
    pub worker_threads: Option<NonZeroUsize>,
    /// Serves the API on its own thread, which raises the capacity of a saturated event loop. It is off
    /// because each request then needs two more wake-ups. Turn it on where a node with at least 6 cores
    /// takes part in over 10,000 signatures per second. See `journal/hot-key.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub api_thread: bool,
    /// The implementation of the curves.
    #[serde(default)]
    pub arithmetic: Arithmetic,
    /// The ECDSA protocols that the node takes part in.
    #[serde(default)]
    pub ecdsa_mode: EcdsaMode,
    /// Whose cluster state the node merges before it serves.
    #[serde(default, skip_serializing_if = "StartQuorum::is_default")]
    pub start_quorum: StartQuorum,
    /// The milliseconds within which a signature should reach its caller. It times hedges and queues.
    pub latency_target_ms: Option<u32>,
    /// The hours for which this node has a recovery set before it exports. The default is 72.
    pub min_backup_waiting_period_h: Option<u16>,
    /// The most shares per second that this node repairs for itself. Unlimited by default.
    pub max_repair_rate: Option<NonZeroU32>,
    /// The seconds between two passes of the scrubber over the share file.
    pub scrub_interval_s: Option<u32>,
    /// The seconds for which a node still serves after SIGTERM, if something checks its `/readyz`.
    pub shutdown_delay_s: Option<u32>,
    /// A PEM certificate chain for the API, instead of the self-signed certificate.
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of `tls_certificate`.
    pub tls_key: Option<PathBuf>,
    /// The encoding of log lines on standard error.
    #[serde(default)]
    pub log_format: LogFormat,
    /// The lowest severity that is logged.
    #[serde(default)]
    pub log_level: LogLevel,
    /// Supplies the key that seals the data directory.
    pub sealing_key: SealingKeySource,
    /// The location and retention of the audit log.
    #[serde(default)]
    pub audit: AuditConfig,
}

/// Where the 64 hexadecimal digits of a sealing key come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SealingKeySource {
    /// A file outside the data directory.
    File(PathBuf),
    /// The name of a systemd credential.
    Credential(String),
    /// A program and its arguments. It prints the key on standard output.
    Command(Vec<String>),
}

/// The location and retention of the audit log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditConfig {
    /// Defaults to `audit` inside the data directory.
    pub directory: Option<PathBuf>,
    /// The size in bytes at which a file is rotated.
    pub max_file_size: Option<NonZeroU64>,
    /// The number of files to keep. By default, none is deleted.
    pub max_file_count: Option<NonZeroUsize>,
    /// The free space of the volume below which the log starts no further file.
    pub min_free_bytes: Option<u64>,
    /// A program and its arguments. It receives the path of a closed file as a further argument,
    /// and the file is deleted if it exits with 0.
    pub archive_command: Option<Vec<String>>,
    /// The names of the variables that `archive_command` inherits, besides `PATH` and `HOME`.
    pub archive_environment: Option<Vec<String>>,
    /// The average rate for which `node preflight` checks the volume.
    pub expected_events_per_second: Option<u32>,
    /// What the node does while the volume is stalled.
    pub on_stall: Option<StallPolicy>,
    /// With `false`, a thread writes the ring even where `io_uring` is permitted.
    pub use_io_uring: Option<bool>,
}

impl AuditConfig {
    /// Returns the limits of the log, with the default for each missing setting.
    pub fn get_options(&self) -> AuditOptions {
        let defaults = AuditOptions::default();
        AuditOptions {
            max_file_size: self.max_file_size.map_or(defaults.max_file_size, u64::from),
            max_file_count: self.max_file_count,
            min_free_bytes: self.min_free_bytes.unwrap_or(defaults.min_free_bytes),
        }
    }
}

/// The implementation of the curves. It applies to the whole process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arithmetic {
    /// keymend's vector code on a processor with AVX-512 IFMA, its ADX code on other x86-64
    /// processors since Broadwell and Zen, and otherwise the libraries.
    #[default]
    #[serde(alias = "AUTO")]
    Auto,
    /// Like `Auto` on a processor without AVX-512 IFMA. It is slower where IFMA exists. Select it to
    /// estimate the capacity of such machines on one that has it. See journal/adx-arithmetic.md.
    #[serde(alias = "ADX")]
    Adx,
    /// Always the libraries, which take about 4 times as long as the vector code. Select it if policy
    /// allows only third-party curve arithmetic. See journal/vector-arithmetic-checks.md.
    #[serde(alias = "LIBRARY")]
    Library,
}

/// The encoding of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// A message followed by `field=value` pairs.
    #[default]
    #[serde(alias = "TEXT")]
    Text,
    /// One JSON object per line.
    #[serde(alias = "JSON")]
    Json,
}

/// The severity of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    /// Alarms and storage failures.
    #[serde(alias = "ERROR")]
    Error,
    /// Damaged records and protocol violations.
    #[serde(alias = "WARN")]
    Warn,
    /// State changes of the node.
    #[default]
    #[serde(alias = "INFO")]
    Info,
    /// Every connection.
    #[serde(alias = "DEBUG")]
    Debug,
}

impl Config {
    /// Creates a configuration in which every optional setting has its default.
    pub fn new(
        node_id: NodeId,
        cluster_file: PathBuf,
        data_directory: PathBuf,
        peer_listen: SocketAddr,
        api_listen: SocketAddr,
        sealing_key: SealingKeySource,
    ) -> Self {
        Self {
            node_id,
            cluster_file,
            data_directory,
            peer_listen,
            api_listen,
            metrics_listen: None,
            worker_threads: None,
            max_connections: None,
            idle_timeout_s: None,
            api_thread: false,
            arithmetic: Arithmetic::default(),
            ecdsa_mode: EcdsaMode::default(),
            start_quorum: StartQuorum::default(),
            latency_target_ms: None,
            min_backup_waiting_period_h: None,
            max_repair_rate: None,
            scrub_interval_s: None,
            shutdown_delay_s: None,
            tls_certificate: None,
            tls_key: None,
            log_format: LogFormat::default(),
            log_level: LogLevel::default(),
            sealing_key,
            audit: AuditConfig::default(),
        }
    }

    /// Reads the TOML file at `path`, and resolves relative paths from its directory.
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, NodeError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path)
            .map_err(|cause| NodeError::from_file("config file", path, cause))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            NodeError::from_file("config file", path, describe_toml_error(&text, error))
        })?;
        if config.audit.archive_command.as_ref().is_some_and(Vec::is_empty) {
            return Err(NodeError::InvalidConfig("audit.archive_command is empty".into()));
        }
        config.get_limits()?;
        config.resolve_paths(path.parent().unwrap_or(path))?;
        Ok(config)
    }

    /// Encodes the configuration as TOML. Fails if a path is not UTF-8.
    pub fn encode_toml(&self) -> Result<String, NodeError> {
        toml::to_string(self).map_err(|cause| NodeError::InvalidConfig(cause.to_string()))
    }

    /// Returns the directory of the audit log.
    pub fn get_audit_directory(&self) -> PathBuf {
        let directory = self.audit.directory.clone();
        directory.unwrap_or_else(|| self.data_directory.join(AUDIT_DIRECTORY_NAME))
    }

    /// Returns the directory of the audit log, or its nearest ancestor that exists.
    pub fn find_audit_volume(&self) -> PathBuf {
        let directory = self.get_audit_directory();
        directory.ancestors().find(|path| path.exists()).unwrap_or(Path::new(".")).to_owned()
    }

    pub(crate) fn get_worker_thread_count(&self) -> NonZeroUsize {
        let get_core_count = || thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        self.worker_threads.unwrap_or_else(|| get_core_count().min(MAX_DEFAULT_THREAD_COUNT))
    }

    pub(crate) fn get_limits(&self) -> Result<Limits, NodeError> {
        let hours = self.min_backup_waiting_period_h.unwrap_or(DEFAULT_BACKUP_WAITING_PERIOD_H);
        let limits = Limits {
            min_backup_waiting_period: Duration::from_hours(hours.into()),
            resolves_host_names: true,
            ..Limits::default()
        };
        let Some(target_ms) = self.latency_target_ms else { return Ok(limits) };
        if !LATENCY_TARGETS_MS.contains(&target_ms) {
            let (min, max) = LATENCY_TARGETS_MS.into_inner();
            let message = format!("latency_target_ms is {target_ms}; expected {min} to {max}");
            return Err(NodeError::InvalidConfig(message));
        }
        Ok(Limits { latency_target: Duration::from_millis(target_ms.into()), ..limits })
    }

    pub(crate) fn get_scrub_interval(&self) -> Duration {
        Duration::from_secs(self.scrub_interval_s.unwrap_or(DEFAULT_SCRUB_INTERVAL_S).into())
    }

    pub(crate) fn get_shutdown_delay(&self) -> Duration {
        Duration::from_secs(self.shutdown_delay_s.unwrap_or(DEFAULT_SHUTDOWN_DELAY_S).into())
    }

    fn resolve_paths(&mut self, base_directory: &Path) -> Result<(), NodeError> {
        let key_file = match &mut self.sealing_key {
            SealingKeySource::File(path) => Some(path),
            SealingKeySource::Credential(_) => None,
            SealingKeySource::Command(command) => {
                resolve_program(command, base_directory);
                None
            }
        };
        if let Some(command) = &mut self.audit.archive_command {
            resolve_program(command, base_directory);
        }
        for (parameter, path) in [
            ("cluster_file", Some(&mut self.cluster_file)),
            ("data_directory", Some(&mut self.data_directory)),
            ("tls_certificate", self.tls_certificate.as_mut()),
            ("tls_key", self.tls_key.as_mut()),
            ("audit.directory", self.audit.directory.as_mut()),
            ("sealing_key.file", key_file),
        ] {
            let Some(path) = path else { continue };
            if path.as_os_str().is_empty() {
                return Err(NodeError::InvalidConfig(format!("{parameter} is an empty path")));
            }
            *path = base_directory.join(&path);
        }
        Ok(())
    }
}

/// A program without a `/` is searched in `PATH`.
fn resolve_program(command: &mut [String], base_directory: &Path) {
    if let Some(program) = command.first_mut().filter(|program| program.contains('/')) {
        *program = base_directory.join(&program).to_string_lossy().into();
    }
}

/// Names the line and the setting. It omits the value, which can be a key or contain a token.
fn describe_toml_error(text: &str, mut error: toml::de::Error) -> String {
    let offset = error.span().map_or(0, |span| span.start);
    let line_number = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
    // Without its input, the error names the setting instead of quoting the line.
    error.set_input(None);
    let message = error.to_string().replace('\n', " ");
    let message = match message.rsplit_once(", expected ") {
        Some((start, expected)) if !start.starts_with("unknown field") => {
            format!("expected {expected}")
        }
        _ => message,
    };
    format!("line {line_number}: {}", redact_secrets(message.trim_end()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolves_relative_programs_from_the_directory_of_the_file() {
        let address = SocketAddr::from(([127, 0, 0, 1], 0));
        for (program, expected) in
            [("./a", "/etc/./a"), ("b/a", "/etc/b/a"), ("/a", "/a"), ("a", "a")]
        {
            let build_command = |program: &str| vec![program.to_owned(), "./argument".to_owned()];
            let key = SealingKeySource::Command(build_command(program));
            let mut config = Config::new(NodeId(1), "c".into(), "d".into(), address, address, key);
            config.audit.archive_command = Some(build_command(program));
            config.resolve_paths(Path::new("/etc")).unwrap();
            assert_eq!(config.sealing_key, SealingKeySource::Command(build_command(expected)));
            assert_eq!(config.audit.archive_command, Some(build_command(expected)));
        }
    }

    #[test]
    fn accepts_a_latency_target_only_within_its_range() {
        let (address, key) =
            (SocketAddr::from(([127, 0, 0, 1], 0)), SealingKeySource::File("k".into()));
        let mut config = Config::new(NodeId(1), "c".into(), "d".into(), address, address, key);
        for (setting, expected_ms) in
            [(None, Some(300)), (Some(100), Some(100)), (Some(99), None), (Some(10_001), None)]
        {
            config.latency_target_ms = setting;
            let waiting_period =
                config.get_limits().ok().map(|limits| limits.min_backup_waiting_period);
            assert_eq!(waiting_period, expected_ms.and(Some(Duration::from_hours(72))));
            assert_eq!(
                config.get_limits().ok().map(|limits| limits.latency_target.as_millis()),
                expected_ms
            );
        }
    }
}
