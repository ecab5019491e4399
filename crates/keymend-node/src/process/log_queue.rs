//! Passes log lines to a thread, so that a blocked standard error blocks nothing else (S6).

use std::io::{self, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// With this many queued bytes, further lines are only counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long unwritten lines may delay the exit.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// A writer that never blocks. Each call of `write` must pass whole lines.
#[derive(Clone, Default)]
pub struct LogQueue(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

impl LogQueue {
    /// Starts the thread that writes to `output` until the process exits.
    pub fn start_thread(output: impl Write + Send + 'static) -> io::Result<Self> {
        let queue = Self::default();
        let thread_queue = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || thread_queue.run_loop(output))?;
        Ok(queue)
    }

    /// Returns when all lines are written, or after [`FLUSH_TIMEOUT`].
    pub fn wait_until_written(&self) {
        let (state, changed) = &*self.0;
        let is_pending = |state: &mut State| state.is_writing || !state.bytes.is_empty();
        changed.wait_while_for(&mut state.lock(), is_pending, FLUSH_TIMEOUT);
    }

    fn run_loop(&self, mut output: impl Write) {
        let (state, changed) = &*self.0;
        loop {
            let State { bytes, dropped_line_count, .. } = {
                let mut state = state.lock();
                state.is_writing = false;
                changed.notify_all();
                changed.wait_while(&mut state, |state| state.bytes.is_empty());
                std::mem::replace(&mut *state, State { is_writing: true, ..State::default() })
            };
            if dropped_line_count > 0 {
                tracing::error!(dropped_line_count, "standard error did not accept all log lines");
            }
            // Short writes keep lines whole in a pipe that other processes share.
            for line in bytes.split_inclusive(|byte| *byte == b'\n') {
                // A closed pipe or a full disk leaves no place to report the error.
                let _ = output.write_all(line);
            }
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let (state, changed) = &*self.0;
        let mut state = state.lock();
        if state.bytes.len() < MAX_QUEUED_BYTES {
            state.bytes.extend_from_slice(lines);
        } else {
            state.dropped_line_count += 1;
        }
        changed.notify_all();
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_output_bounds_the_queue_and_the_flush() {
        let (_reader, writer) = io::pipe().unwrap();
        let mut queue = LogQueue::start_thread(writer).unwrap();
        (0..5000).for_each(|_| queue.write_all(&[b'x'; 1024]).unwrap());
        queue.wait_until_written();
        let state = queue.0.0.lock();
        assert!(state.bytes.len() <= MAX_QUEUED_BYTES && state.is_writing);
    }
}
