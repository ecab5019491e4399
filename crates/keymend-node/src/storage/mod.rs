//! The threads that own the disk, so that the event loop never waits for it.

mod audit;
mod catalog;
mod cluster;
mod damage;
mod data;
mod inventory_marker;
mod load;
mod writer;

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

pub use audit::{AUDIT_WARNING_DAYS, AuditCapacity};
pub(crate) use audit::{AuditWriter, WriteAheadRing};
pub use catalog::store_catalog_rows;
pub(crate) use catalog::{CatalogThread, is_importing_rows};
pub use cluster::read_starting_state;
pub(crate) use cluster::{ClusterStore, StartFile};
pub use damage::erase_damage;
pub(crate) use data::StoredData;
pub(crate) use inventory_marker::MarkerFiles;
pub(crate) use load::{EAGER_ENTRY_COUNT, load_entries};
pub(crate) use writer::{StoreWriter, Write};

use crate::NodeError;

/// How long one thread may delay the exit. Ending it early has the effect of a crash.
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Waits for a thread when dropped. Declare it after the sender whose drop ends the thread.
struct JoinGuard(JoinHandle<()>);

impl JoinGuard {
    fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<Self, NodeError> {
        match thread::Builder::new().name(name.into()).spawn(run) {
            Ok(thread) => Ok(Self(thread)),
            Err(cause) => Err(NodeError::System { operation: "start a thread", cause }),
        }
    }
}

impl Drop for JoinGuard {
    fn drop(&mut self) {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        while !self.0.is_finished() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
        if !self.0.is_finished() {
            let thread = self.0.thread().name();
            tracing::error!(thread, timeout = ?JOIN_TIMEOUT, "exiting without a stalled thread");
        }
    }
}
