//! R8: records across restarts that a node has lost its share file, and that it has learned all of
//! its keys since that loss or its replacement.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{io, thread};

use keymend_protocol::api::NodeStatus;
use keymend_store::SHARE_FILE_NAME;

const FILE_NAME: &str = "inventory-complete";
const LOSS_FILE_NAME: &str = "store-lost";

/// An empty file in the data directory. Its loss only makes the operators' checks more cautious.
pub(crate) struct InventoryMarker {
    path: PathBuf,
    is_set: bool,
}

fn create_marker(path: &Path) -> io::Result<()> {
    File::options().create(true).append(true).mode(0o600).open(path).map(drop)
}

impl InventoryMarker {
    /// Returns whether a node has run in `data_directory`, and its share file is missing or empty.
    pub fn is_store_missing(data_directory: &Path) -> bool {
        let metadata = fs::metadata(data_directory.join(SHARE_FILE_NAME));
        !metadata.is_ok_and(|metadata| metadata.len() > 0)
            && ["cluster-state", "audit", FILE_NAME]
                .iter()
                .any(|name| data_directory.join(name).exists())
    }

    /// Durably replaces the marker by one for the loss of the share file.
    pub fn record_loss(data_directory: &Path) {
        let _ = fs::remove_file(data_directory.join(FILE_NAME));
        let result = create_marker(&data_directory.join(LOSS_FILE_NAME));
        if let Err(error) = result.and_then(|()| File::open(data_directory)?.sync_all()) {
            tracing::error!(%error, "cannot record the loss of the share file");
        }
    }

    pub fn is_loss_recorded(data_directory: &Path) -> bool {
        data_directory.join(LOSS_FILE_NAME).exists()
    }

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
        let recovery = &status.recovery;
        // Nothing of an unrecoverable key is stored, so a restarted node can overlook it.
        let has_all_keys = recovery.is_complete
            && (recovery.unheard_peers.is_empty() || status.has_complete_inventory)
            && recovery.unrecoverable == 0;
        if self.is_set || !has_all_keys || status.has_original_store() {
            return;
        }
        self.is_set = true;
        let path = self.path.clone();
        // A stalled volume must block neither the event loop nor the exit.
        let _ = thread::Builder::new().spawn(move || {
            if let Err(error) = create_marker(&path) {
                tracing::warn!(?path, %error, "cannot create the inventory marker");
            }
        });
    }
}
