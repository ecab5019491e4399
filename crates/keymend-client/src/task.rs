//! The results of the tasks that a call spawns.

use tokio::task::JoinError;

/// Returns the output of a task, or resumes its panic.
///
/// Only the shutdown of the runtime cancels such a task. That drops the caller too, so it gets no result.
pub(crate) async fn unwrap_output<T>(joined: Result<T, JoinError>) -> T {
    match joined {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
