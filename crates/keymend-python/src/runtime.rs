//! The threads of one client, the warnings that they log, and their absence after a `fork`.

use std::io::{self, Write};
use std::num::NonZero;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{mem, process, thread};

use pyo3::prelude::*;
use tracing::{Dispatch, Level};

use crate::error::reject_input;

/// The interpreter converts results on one thread, so further ones would only wait for it.
const MAX_THREAD_COUNT: usize = 4;
/// Bounds the memory of a client that no call uses.
const MAX_QUEUED_WARNING_COUNT: usize = 1024;

/// A value that refers to threads, locks or sockets of the process that created it.
///
/// A forked process can neither use nor drop it. It lacks those threads, and shares the sockets.
pub(crate) struct ProcessLocal<T> {
    value: Option<T>,
    process_id: u32,
}

impl<T> ProcessLocal<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: Some(value), process_id: process::id() }
    }

    pub(crate) fn get_value(&self) -> PyResult<&T> {
        let Self { value, process_id } = self;
        value.as_ref().filter(|_| *process_id == process::id()).ok_or_else(|| {
            reject_input(format_args!(
                "this client belongs to process {process_id}; create one after the fork"
            ))
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.process_id != process::id() {
            mem::forget(self.value.take());
        }
    }
}

/// A Tokio runtime. Dropping it cancels its tasks, and does not wait for a DNS lookup.
pub(crate) struct Runtime(Option<tokio::runtime::Runtime>);

impl Runtime {
    /// Starts threads that log to `warnings`.
    pub(crate) fn new(warnings: Arc<Warnings>) -> io::Result<Self> {
        let format = tracing_subscriber::fmt().without_time().with_level(false).with_target(false);
        let subscriber = format.with_ansi(false).with_max_level(Level::WARN).with_writer(warnings);
        let dispatch = Dispatch::new(subscriber.finish());
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(core_count.min(MAX_THREAD_COUNT))
            .thread_name("keymend")
            .on_thread_start(move || mem::forget(tracing::dispatcher::set_default(&dispatch)))
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    pub(crate) fn get_handle(&self) -> &tokio::runtime::Handle {
        self.0.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// The log lines that wait for a Python thread. The end of each call forwards them.
#[derive(Default)]
pub(crate) struct Warnings(Mutex<Vec<String>>);

impl Warnings {
    pub(crate) fn forward_to_logger(&self, py: Python) -> PyResult<()> {
        let lines = mem::take(&mut *lock_mutex(&self.0));
        for line in lines {
            let logger = py.import("logging")?.call_method1("getLogger", ("keymend",))?;
            logger.call_method1("warning", ("%s", line))?;
        }
        Ok(())
    }
}

impl Write for &Warnings {
    /// The subscriber writes each line at once.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut lines = lock_mutex(&self.0);
        if lines.len() < MAX_QUEUED_WARNING_COUNT {
            lines.push(String::from_utf8_lossy(line).trim().into());
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
