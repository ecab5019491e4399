//! Writes the ring with `io_uring`, which saves a thread's wake-ups. See `journal/audit-ring.md`.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, Probe, opcode, squeue, types};
use keymend_store::audit::RingWrite;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::AbortHandle;

use crate::driver::{Event, EventSender};

/// The most writes in flight.
pub(super) const QUEUE_DEPTH: usize = 4;

pub(super) struct UringWriter {
    /// Reports completions to the event loop. It starts with the first write, in that loop's runtime.
    watcher: Option<AbortHandle>,
    events: EventSender,
    /// The writes in the order of submission, with their results. The kernel may read the bytes of one
    /// until it has posted that result.
    writes: VecDeque<(RingWrite, Option<i32>)>,
    /// The `user_data` of the first of `writes`.
    first_id: u64,
    /// After a failed submission, the queue has an entry that the caller does not expect.
    has_failed: bool,
    queues: IoUring,
}

impl UringWriter {
    pub fn new(events: EventSender) -> io::Result<Self> {
        let (queues, mut probe) = (IoUring::new(QUEUE_DEPTH as u32)?, Probe::new());
        queues.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Self {
            watcher: None,
            events,
            writes: VecDeque::new(),
            first_id: 0,
            has_failed: false,
            queues,
        })
    }

    #[allow(unsafe_code, reason = "the kernel reads the buffer after the submission has returned")]
    pub fn submit_write(&mut self, write: RingWrite) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("an earlier submission to io_uring failed"));
        }
        if self.watcher.is_none() {
            self.watcher = Some(self.watch_completions()?);
        }
        let (file, bytes) = (types::Fd(write.file.as_raw_fd()), write.get_bytes());
        let entry = opcode::Write::new(file, bytes.as_ptr(), bytes.len() as u32);
        // S6: without `ASYNC`, the submission itself can wait for the file system's journal.
        let entry = entry.offset(write.offset).build().flags(squeue::Flags::ASYNC);
        let entry = entry.user_data(self.first_id + self.writes.len() as u64);
        self.writes.push_back((write, None));
        self.has_failed = true;
        // SAFETY: `self.writes` owns the buffer and the file, and frees them only after the completion.
        unsafe { self.queues.submission().push(&entry) }.map_err(io::Error::other)?;
        // SAFETY: the call passes no pointer.
        self.has_failed = unsafe { self.queues.submitter().enter::<()>(1, 0, 0, None) }? != 1;
        match self.has_failed {
            true => Err(io::Error::other("io_uring did not accept the write")),
            false => Ok(()),
        }
    }

    /// Returns the channel for a successor, if a submission has failed.
    pub fn get_events_after_failure(&self) -> Option<EventSender> {
        self.has_failed.then(|| self.events.clone())
    }

    /// Returns the results in the order of submission, whatever the order of completion.
    pub fn take_result(&mut self) -> Option<io::Result<u64>> {
        for completion in self.queues.completion() {
            let index = (completion.user_data() - self.first_id) as usize;
            self.writes[index].1 = Some(completion.result());
        }
        let result = self.writes.front()?.1?;
        let (write, _) = self.writes.pop_front()?;
        self.first_id += 1;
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
        self.writes.drain(..).for_each(std::mem::forget);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;
    use std::os::fd::OwnedFd;
    use std::time::Duration;

    use keymend_store::audit::Ring;

    use super::*;

    #[test]
    #[ignore = "needs io_uring; .ci/io-uring runs it"]
    fn thread_replaces_io_uring_after_a_failed_submission() {
        use super::super::ring_io::RingIo;
        let writer = UringWriter::new(EventSender::create_channel().0).unwrap();
        let mut io = RingIo::Uring(writer.into());
        io.replace_failed_writer();
        let RingIo::Uring(writer) = &mut io else { panic!("a working writer was replaced") };
        writer.has_failed = true;
        io.replace_failed_writer();
        assert!(matches!(io, RingIo::Thread(..)));
    }

    /// T4
    #[tokio::test]
    #[ignore = "needs io_uring; .ci/io-uring runs it"]
    async fn finished_write_waits_for_an_earlier_one_with_io_uring() {
        let (events, mut completions) = EventSender::create_channel();
        let mut writer = UringWriter::new(events).unwrap();
        let mut wait_for_completion = async || {
            let event = tokio::time::timeout(Duration::from_secs(60), completions.recv()).await;
            assert!(event.is_ok(), "no write has ended");
        };
        let directory = tempfile::tempdir().unwrap();
        let (mut ring, _) = Ring::create(directory.path()).unwrap();
        let [mut first, second] =
            [1, 2].map(|number| ring.prepare_write([(number, &b"{}"[..])].into_iter(), 0).unwrap());
        // The first write blocks on a full socket, and fails once its peer is closed.
        let (reader, mut socket) = std::os::unix::net::UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 4096]).is_ok() {}
        socket.set_nonblocking(false).unwrap();
        first.file = File::from(OwnedFd::from(socket)).into();
        [first, second].into_iter().for_each(|write| writer.submit_write(write).unwrap());
        while writer.writes[1].1.is_none() {
            wait_for_completion().await;
            assert!(writer.take_result().is_none());
        }
        drop(reader);
        let result = loop {
            wait_for_completion().await;
            if let Some(result) = writer.take_result() {
                break result;
            }
        };
        assert!(result.is_err());
        assert_eq!(writer.take_result().unwrap().unwrap(), 2);
    }
}
