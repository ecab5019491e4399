//! A thread with a Tokio runtime of its own.

use std::io;

use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::workers::lower_thread_priority;

/// Dropping it ends the thread and its tasks.
pub(crate) struct RuntimeThread {
    pub runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl RuntimeThread {
    pub fn start_thread(name: &str, nice_increment: i32) -> io::Result<Self> {
        let (handle_sender, handle_receiver) = std::sync::mpsc::channel();
        let (stop_sender, stop_receiver) = oneshot::channel();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            lower_thread_priority(nice_increment);
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = handle_sender.send(Ok(runtime.handle().clone()));
                    let _ = runtime.block_on(stop_receiver);
                    runtime.shutdown_background();
                }
                Err(error) => drop(handle_sender.send(Err(error))),
            }
        })?;
        let runtime = handle_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { runtime, _stop_sender: stop_sender })
    }
}

/// Moves `listener` to `runtime`, and runs `accept_connections` there until `tasks` ends.
pub(crate) fn spawn_listener<F: Future<Output = ()> + Send + 'static>(
    runtime: &Handle,
    tasks: &mut JoinSet<()>,
    listener: TcpListener,
    accept_connections: impl FnOnce(TcpListener) -> F,
) -> io::Result<()> {
    let listener = listener.into_std()?;
    let _guard = runtime.enter();
    tasks.spawn(accept_connections(TcpListener::from_std(listener)?));
    Ok(())
}
