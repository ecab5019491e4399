//! A running operation. A thread blocks on it, or an event loop watches a socket for its end.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tokio::task::JoinHandle;

use crate::error::{KeymendError, convert_wallet_error};
use crate::runtime::{ProcessLocal, Runtime, Warnings, lock_mutex};

/// How often a blocked call lets the interpreter run its signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Builds a result or an exception, on a Python thread.
type Conversion = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

/// An operation that has started.
#[pyclass(frozen, generic, module = "keymend._native")]
pub(crate) struct Call {
    /// `None` after [`Self::cancel`]. A handle keeps the runtime's descriptors open.
    task: ProcessLocal<Mutex<Option<JoinHandle<Conversion>>>>,
    warnings: Arc<Warnings>,
}

impl Call {
    pub(crate) fn start<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        runtime: &Runtime,
        warnings: Arc<Warnings>,
        operation: impl Future<Output = keymend_wallet::Result<T>> + Send + 'static,
    ) -> Self {
        let task = runtime.get_handle().spawn(async {
            let result = operation.await;
            Box::new(|py: Python| result.map_err(convert_wallet_error)?.into_py_any(py))
                as Conversion
        });
        Self { task: ProcessLocal::new(Mutex::new(Some(task))), warnings }
    }

    /// Returns the result in a tuple, or `None` after it has registered `waker`.
    fn poll_task(&self, py: Python, waker: &Waker) -> PyResult<Option<(Py<PyAny>,)>> {
        let mut context = Context::from_waker(waker);
        let poll = match &mut *lock_mutex(self.task.get_value()?) {
            Some(task) => Pin::new(task).poll(&mut context),
            None => return Err(KeymendError::new_err("the call was cancelled")),
        };
        let Poll::Ready(result) = poll else { return Ok(None) };
        self.warnings.forward_to_logger(py)?;
        match result {
            Ok(convert_result) => Ok(Some((convert_result(py)?,))),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(KeymendError::new_err("the client was closed during the call")),
        }
    }
}

#[pymethods]
impl Call {
    /// Block until the operation ends, and return its result.
    fn wait_for_result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let waker = Arc::new(ThreadWaker(thread::current())).into();
        loop {
            if let Some((result,)) = self.poll_task(py, &waker)? {
                return Ok(result);
            }
            py.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            py.check_signals()?;
        }
    }

    /// Return the result in a tuple. Or return `None`, and later pass `token` to `notifier`.
    fn poll_result(
        &self,
        py: Python,
        notifier: &Notifier,
        token: u64,
    ) -> PyResult<Option<(Py<PyAny>,)>> {
        self.poll_task(py, &Arc::new(TokenWaker(notifier.0.clone(), token)).into())
    }

    /// Stop the operation, if it still runs.
    fn cancel(&self) {
        if let Some(task) = self.task.get_value().ok().and_then(|task| lock_mutex(task).take()) {
            task.abort();
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// A queue of tokens, with a socket that is readable while there are any.
#[pyclass(frozen, module = "keymend._native")]
pub(crate) struct Notifier(Arc<TokenQueue>);

struct TokenQueue {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Notifier {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(Arc::new(TokenQueue { tokens: Mutex::default(), reader, writer })))
    }

    /// Return the descriptor of the socket.
    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// Empty the queue, and return its tokens.
    fn take_tokens(&self) -> PyResult<Vec<u64>> {
        let mut tokens = lock_mutex(&self.0.tokens);
        if !tokens.is_empty() {
            (&self.0.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

struct TokenWaker(Arc<TokenQueue>, u64);

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = lock_mutex(&self.0.tokens);
        if tokens.is_empty() {
            (&self.0.writer).write_all(&[0]).expect("the socket is open and empty");
        }
        tokens.push(self.1);
    }
}
