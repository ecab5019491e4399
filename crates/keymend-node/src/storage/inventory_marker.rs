//! R8: records across restarts that a replacement has learned all of its keys.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::thread;

use keymend_protocol::api::NodeStatus;

const FILE_NAME: &str = "inventory-complete";

/// An empty file in the data directory. Its loss only makes the operators' checks more cautious.
pub(crate) struct InventoryMarker {
    path: PathBuf,
    is_set: bool,
}

impl InventoryMarker {
    pub fn load_marker(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { is_set: path.exists(), path }
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    /// Sets the marker once a replacement has repaired every key that any cell peer lists for it, and
    /// no silent peer can have another.
    pub fn update_marker(&mut self, status: &NodeStatus) {
        let NodeStatus { incarnation, recovery, .. } = status;
        // Nothing of an unrecoverable key is stored, so a restarted node can overlook it.
        let has_all_keys = recovery.is_complete
            && (recovery.unheard_peers.is_empty() || status.has_complete_inventory)
            && recovery.unrecoverable == 0;
        if self.is_set || !has_all_keys || *incarnation <= Some(1) {
            return;
        }
        self.is_set = true;
        let path = self.path.clone();
        // A stalled volume must block neither the event loop nor the exit.
        let _ = thread::Builder::new().spawn(move || {
            if let Err(error) = File::options().create(true).append(true).mode(0o600).open(&path) {
                tracing::warn!(?path, %error, "cannot create the inventory marker");
            }
        });
    }
}
