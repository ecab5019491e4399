//! Writes the ring with `io_uring`, which saves a thread's wake-ups. See `journal/audit-ring.md`.

use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, Probe, opcode, squeue, types};
use keymend_store::audit::RingWrite;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::AbortHandle;

use crate::driver::{Event, EventSender};

pub(super) struct UringWriter {
    /// Reports completions to the event loop. It starts with the first write, in that loop's runtime.
    watcher: Option<AbortHandle>,
    events: EventSender,
    /// The kernel may read its bytes until it has posted the completion.
    write: Option<RingWrite>,
    queues: IoUring,
}

impl UringWriter {
    pub fn new(events: EventSender) -> io::Result<Self> {
        let (queues, mut probe) = (IoUring::new(2)?, Probe::new());
        queues.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Self { watcher: None, events, write: None, queues })
    }

    #[allow(unsafe_code, reason = "the kernel reads the buffer after the submission has returned")]
    pub fn submit_write(&mut self, write: RingWrite) -> io::Result<()> {
        if self.write.is_some() {
            return Err(io::Error::other("an earlier submission to io_uring failed"));
        }
        if self.watcher.is_none() {
            self.watcher = Some(self.watch_completions()?);
        }
        let write = self.write.insert(write);
        let (file, bytes) = (types::Fd(write.file.as_raw_fd()), write.get_bytes());
        let entry = opcode::Write::new(file, bytes.as_ptr(), bytes.len() as u32);
        // S6: without `ASYNC`, the submission itself can wait for the file system's journal.
        let entry = entry.offset(write.offset).build().flags(squeue::Flags::ASYNC);
        // SAFETY: `self.write` owns the buffer and the file. It is freed only after the completion.
        unsafe { self.queues.submission().push(&entry) }.map_err(io::Error::other)?;
        self.queues.submit().map(drop)
    }

    pub fn take_result(&mut self) -> Option<io::Result<u64>> {
        let result = self.queues.completion().next()?.result();
        let write = self.write.take().expect("each completion has a write");
        Some(match usize::try_from(result) {
            Ok(length) if length == write.get_bytes().len() => Ok(write.last_number),
            Ok(_) => Err(io::ErrorKind::WriteZero.into()),
            Err(_) => Err(io::Error::from_raw_os_error(-result)),
        })
    }

    #[allow(unsafe_code, reason = "`IoUring` offers only its raw descriptor")]
    fn watch_completions(&self) -> io::Result<AbortHandle> {
        // SAFETY: `self.queues` keeps the descriptor open during this borrow.
        let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(self.queues.as_raw_fd()) };
        let descriptor = descriptor.try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let events = self.events.clone();
        let task = tokio::spawn(async move {
            while let Ok(mut readiness) = descriptor.readable().await {
                readiness.clear_ready();
                events.send_event(Event::ReleasesLogged);
            }
        });
        Ok(task.abort_handle())
    }
}

impl Drop for UringWriter {
    fn drop(&mut self) {
        self.watcher.iter().for_each(AbortHandle::abort);
        std::mem::forget(self.write.take());
    }
}
