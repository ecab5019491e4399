//! Runs the writes of the ring without blocking the event loop (S6).

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use keymend_store::audit::RingWrite;

#[cfg(target_os = "linux")]
use super::uring::{QUEUE_DEPTH, UringWriter};
use crate::NodeError;
use crate::driver::{Event, EventSender};

/// Sends [`Event::ReleasesLogged`] at the end of each write.
pub(super) enum RingIo {
    Thread(Sender<RingWrite>, Receiver<io::Result<u64>>),
    #[cfg(target_os = "linux")]
    Uring(Box<UringWriter>),
}

impl RingIo {
    /// Starts a thread unless `use_io_uring` is set and the system permits it.
    pub fn new(use_io_uring: bool, events: EventSender) -> Result<Self, NodeError> {
        #[cfg(target_os = "linux")]
        if use_io_uring {
            match UringWriter::new(events.clone()) {
                Ok(writer) => return Ok(Self::Uring(writer.into())),
                Err(error) => tracing::info!(%error, "no io_uring; a thread writes the audit ring"),
            }
        }
        let ((write_sender, writes), (results, result_receiver)) =
            (mpsc::channel::<RingWrite>(), mpsc::channel());
        let run_writes = move || {
            for write in writes {
                let result = write.file.write_all_at(write.get_bytes(), write.offset);
                drop(results.send(result.map(|()| write.last_number)));
                events.send_event(Event::ReleasesLogged);
            }
        };
        match thread::Builder::new().name("audit-ring".into()).spawn(run_writes) {
            Ok(_) => Ok(Self::Thread(write_sender, result_receiver)),
            Err(cause) => Err(NodeError::System { operation: "start a thread", cause }),
        }
    }

    /// Changes to a thread if `io_uring` has refused a submission. No write may be in flight.
    pub fn replace_failed_writer(&mut self) {
        #[cfg(target_os = "linux")]
        if let Self::Uring(writer) = self
            && let Some(events) = writer.get_events_after_failure()
        {
            match Self::new(false, events) {
                Ok(writer) => *self = writer,
                Err(error) => tracing::warn!(%error, "cannot replace io_uring"),
            }
        }
    }

    /// Returns how many writes can be in flight.
    pub fn get_queue_depth(&self) -> usize {
        match self {
            Self::Thread(..) => 1,
            #[cfg(target_os = "linux")]
            Self::Uring(_) => QUEUE_DEPTH,
        }
    }

    /// Starts `write`. The caller observes [`Self::get_queue_depth`].
    pub fn submit_write(&mut self, write: RingWrite) -> io::Result<()> {
        match self {
            Self::Thread(sender, _) => sender.send(write).map_err(io::Error::other),
            #[cfg(target_os = "linux")]
            Self::Uring(writer) => writer.submit_write(write),
        }
    }

    /// Returns the `last_number` of the oldest write, once that has ended.
    pub fn take_result(&mut self) -> Option<io::Result<u64>> {
        match self {
            Self::Thread(_, receiver) => receiver.try_recv().ok(),
            #[cfg(target_os = "linux")]
            Self::Uring(writer) => writer.take_result(),
        }
    }
}
