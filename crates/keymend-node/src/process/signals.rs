//! Handles every signal whose default action ends the process, apart from those of a crash.

use std::io;

use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

/// The Rust runtime already ignores SIGPIPE.
const IGNORED_SIGNALS: &[Signal] = &[
    Signal::HUP,
    Signal::USR1,
    Signal::USR2,
    Signal::ALARM,
    Signal::VTALARM,
    Signal::PROF,
    Signal::IO,
    Signal::XCPU,
    #[cfg(target_os = "linux")]
    Signal::POWER,
    #[cfg(target_os = "linux")]
    Signal::STKFLT,
];

/// Logs each such signal. Unlike `SIG_IGN`, a handler is not inherited by child processes.
pub(super) fn ignore_other_signals() -> io::Result<()> {
    // The failed write is reported. A log line for this signal could raise the next one.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let numbers = IGNORED_SIGNALS.iter().map(|signal| signal.as_raw());
    #[cfg(target_os = "linux")]
    let numbers = numbers.chain(libc::SIGRTMIN()..=libc::SIGRTMAX());
    for signal_number in numbers {
        let mut stream = signal(SignalKind::from_raw(signal_number))?;
        tokio::spawn(async move {
            while stream.recv().await.is_some() {
                tracing::info!(signal_number, "ignored a signal; SIGTERM stops the node");
            }
        });
    }
    Ok(())
}

/// Returns a future that completes on SIGINT or SIGQUIT. On SIGTERM it first runs `drain`, until
/// any of the three arrives.
pub(super) fn register_stop_signals(
    drain: impl Future<Output = ()>,
) -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut quit = signal(SignalKind::quit())?;
    Ok(async move {
        let drain_on_signal = async {
            terminate.recv().await;
            tokio::select! {
                () = drain => {}
                _ = terminate.recv() => {}
            }
        };
        tokio::select! {
            () = drain_on_signal => {}
            _ = interrupt.recv() => {}
            _ = quit.recv() => {}
        }
    })
}
