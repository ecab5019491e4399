//! D2: finds the other writers of a file that this process keeps open, when they close it.

use std::collections::BTreeSet;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{LazyLock, Mutex, PoisonError};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// A user has few instances, and closing one blocks for milliseconds, so the process shares one.
static INSTANCE: LazyLock<Option<OwnedFd>> =
    LazyLock::new(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
/// The descriptors of the live watches that have had an event.
static TRIGGERED_WATCHES: Mutex<BTreeSet<i32>> = Mutex::new(BTreeSet::new());

/// An inotify watch. A file can have only one at a time.
pub(crate) struct WriterWatch {
    instance: &'static OwnedFd,
    descriptor: i32,
}

impl WriterWatch {
    /// Returns `None` if the user's inotify limits are reached.
    pub(crate) fn start(path: &Path) -> Option<Self> {
        let instance = INSTANCE.as_ref()?;
        let descriptor = inotify::add_watch(instance, path, WatchFlags::CLOSE_WRITE).ok()?;
        Some(Self { instance, descriptor })
    }

    /// Returns whether a descriptor that could write to the file was closed since the start.
    pub(crate) fn has_seen_writer(&self) -> bool {
        let mut descriptors = TRIGGERED_WATCHES.lock().unwrap_or_else(PoisonError::into_inner);
        let mut buffer = [MaybeUninit::uninit(); 256];
        let mut reader = inotify::Reader::new(self.instance, &mut buffer);
        while let Ok(event) = reader.next() {
            match event.events().contains(ReadFlags::IGNORED) {
                true => descriptors.remove(&event.wd()),
                false => descriptors.insert(event.wd()),
            };
        }
        descriptors.contains(&self.descriptor)
    }
}

impl Drop for WriterWatch {
    fn drop(&mut self) {
        let _ = inotify::remove_watch(self.instance, self.descriptor);
    }
}
