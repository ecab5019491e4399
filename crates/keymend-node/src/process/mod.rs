//! Runs a node as a whole process: limits, logs and signals.

#[cfg(target_os = "linux")]
mod huge_pages;
mod limits;
mod log_queue;
mod signals;
mod swap;

use std::io::{self, IsTerminal};
use std::{panic, process};

use sd_notify::NotifyState;
use tracing::Level;

pub use self::limits::{LimitError, check_process_limits};
pub use self::log_queue::LogQueue;
pub use self::swap::{SwapProtection, protect_from_swap};
use crate::driver::{pause_thread, record_wake_up};
use crate::{Config, LogFormat, LogLevel, NodeError, NodeServer};

/// Runs a node on the calling thread until SIGTERM, SIGINT or SIGQUIT, or until it is fenced.
///
/// This disables core dumps, locks the memory, installs a log subscriber and signal handlers, and
/// makes a panic abort the process. To run a node without those effects, use [`NodeServer`].
///
/// # Panics
///
/// Panics inside a Tokio runtime.
pub fn run_node(config: Config) -> Result<(), NodeError> {
    let log_queue = LogQueue::start_thread(io::stderr())
        .map_err(|cause| NodeError::System { operation: "start a thread", cause })?;
    install_log_subscriber(&config, log_queue.clone());
    // A node that has lost a thread would keep its links open and answer nothing.
    let panic_queue = log_queue.clone();
    panic::set_hook(Box::new(move |panic| {
        if crate::storage::is_importing_rows() {
            return tracing::error!(%panic, "the catalog of an earlier release is damaged");
        }
        tracing::error!(%panic, "aborting");
        panic_queue.wait_until_written();
        process::abort();
    }));
    let result = serve_node(&config);
    log_queue.wait_until_written();
    result
}

fn serve_node(config: &Config) -> Result<(), NodeError> {
    limits::set_process_limits()
        .map_err(|cause| NodeError::System { operation: "set resource limits", cause })?;
    if let Err(error) = check_process_limits() {
        tracing::warn!(%error, "a resource limit can stop this node");
    }
    if let exposure @ SwapProtection::Exposed = protect_from_swap() {
        tracing::warn!("{exposure}");
    }
    #[cfg(target_os = "linux")]
    huge_pages::request_huge_code_pages();
    #[cfg(feature = "plaintext-tap")]
    crate::tap::open_tap(config.node_id)?;

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(pause_thread)
        .on_thread_unpark(record_wake_up)
        .build();
    let runtime = runtime.map_err(|cause| NodeError::System { operation: "start Tokio", cause })?;
    let result = runtime.block_on(async {
        let create_error = |cause| NodeError::System { operation: "handle signals", cause };
        signals::ignore_other_signals().map_err(create_error)?;
        // Until this returns, a stop signal ends the process at once, even if the disk stalls.
        let server = NodeServer::open(config)?;
        let (drain, delay) = (server.drain.clone(), config.get_shutdown_delay());
        let node = server.get_handle();
        let drain = async move { drain.wait_for_load_balancers(&node, delay).await };
        let stop_signal = signals::register_stop_signals(drain).map_err(create_error)?;
        let status =
            format!("node_id {} with the public key {}", config.node_id, server.public_key);
        if let Err(error) = sd_notify::notify(&[NotifyState::Ready, NotifyState::Status(&status)]) {
            tracing::warn!(%error, "cannot notify the service manager");
        }
        // Waking the future of `block_on` costs a system call; waking a task does not.
        tokio::spawn(server.run_until(stop_signal)).await.expect("a panic aborts the process")
    });
    // A pending name lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

fn install_log_subscriber(config: &Config, log_queue: LogQueue) {
    let level = match config.log_level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // The leak scan must see every line that any `log_level` can produce.
    let level = if cfg!(feature = "plaintext-tap") { Level::DEBUG } else { level };
    let builder = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(move || log_queue.clone())
        // Such a report would bypass the queue.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    // An embedding program's own subscriber takes precedence.
    let _ = match config.log_format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}
