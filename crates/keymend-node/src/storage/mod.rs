//! The threads that own the disk, so that the event loop never waits for it.

mod audit;
mod cluster;
mod data;
mod load;
mod writer;

use std::thread::{self, JoinHandle};

pub(crate) use audit::AuditWriter;
pub(crate) use cluster::{ClusterStore, list_changes};
pub(crate) use data::StoredData;
pub(crate) use load::load_entries;
pub(crate) use writer::{StoreWriter, Write};

use crate::NodeError;

/// Waits for a thread when dropped. Declare it after the sender whose drop ends the thread.
struct JoinGuard(Option<JoinHandle<()>>);

impl JoinGuard {
    fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<Self, NodeError> {
        match thread::Builder::new().name(name.into()).spawn(run) {
            Ok(thread) => Ok(Self(Some(thread))),
            Err(cause) => Err(NodeError::System { operation: "start a thread", cause }),
        }
    }
}

impl Drop for JoinGuard {
    fn drop(&mut self) {
        // The panic hook has already reported a panic.
        let _ = self.0.take().map(JoinHandle::join);
    }
}
