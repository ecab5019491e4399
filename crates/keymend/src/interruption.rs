//! SIGINT and SIGTERM in every command but a node.

use std::time::Duration;
use std::{io, thread};

use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// How long an interrupted command may clean up, or stay blocked on a standard stream.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a receiver of the first signal. [`EXIT_TIMEOUT`] after it, `exit_process` is called.
pub fn watch_signals(exit_process: fn() -> !) -> io::Result<oneshot::Receiver<()>> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let (mut interrupt, mut terminate) = {
        let _guard = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let (sender, receiver) = oneshot::channel();
    thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        let _ = sender.send(());
        thread::sleep(EXIT_TIMEOUT);
        exit_process()
    })?;
    Ok(receiver)
}
