//! R8: records across restarts that a node has lost its share file, and that it has learned all of
//! its keys since that loss or its replacement.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{io, thread};

use keymend_protocol::api::NodeStatus;
use keymend_store::{SHARE_FILE_NAME, ShareStore};
use rustix::fs::{Mode, OFlags};

const FILE_NAME: &str = "inventory-complete";
const LOSS_FILE_NAME: &str = "store-lost";

/// An empty file in the data directory. Its loss only makes the operators' checks more cautious.
pub(crate) struct InventoryMarker {
    data_directory: PathBuf,
    is_set: bool,
    /// The device of `data_directory` at the start.
    device: Option<u64>,
}

fn create_marker(directory: &File, name: &str) -> io::Result<()> {
    let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(directory, name, flags, Mode::RUSR | Mode::WUSR).map(drop)?)
}

impl InventoryMarker {
    /// Durably replaces the marker by one for the loss of the share file.
    pub fn record_loss(data_directory: &Path) {
        let _ = fs::remove_file(data_directory.join(FILE_NAME));
        let result = File::open(data_directory).and_then(|directory| {
            create_marker(&directory, LOSS_FILE_NAME).and_then(|()| directory.sync_all())
        });
        if let Err(error) = result {
            tracing::error!(%error, "cannot record the loss of the share file");
        }
    }

    /// Records the loss of a `store` that is not whole, unless it has only zeros that the last start saw.
    /// The store writes no record to them, so they cannot hide a later one.
    pub fn record_new_loss(data_directory: &Path, store: &ShareStore) {
        let path = data_directory.join(LOSS_FILE_NAME);
        // A rewritten file has other records at those positions.
        let file_id = fs::metadata(data_directory.join(SHARE_FILE_NAME))
            .map(|metadata| format!("{} {:?}", metadata.ino(), metadata.created().ok()))
            .ok();
        let known: Option<(String, Vec<Range<u32>>)> =
            fs::read(&path).ok().and_then(|content| serde_json::from_slice(&content).ok());
        let zeros = store.list_zeroed_blocks();
        let are_zeros_known = known.is_some_and(|(known_id, known_zeros)| {
            let is_known = |range: &Range<u32>| {
                let index = known_zeros.partition_point(|known| known.end < range.end);
                known_zeros.get(index).is_some_and(|known| known.start <= range.start)
            };
            Some(known_id) == file_id && zeros.iter().all(is_known)
        });
        if store.is_truncated_or_damaged() || !(store.is_whole() || are_zeros_known) {
            Self::record_loss(data_directory);
        }
        // Without this content, the next start records the loss again.
        if let Ok(file) = File::options().write(true).truncate(true).open(path) {
            let _ = serde_json::to_writer(io::BufWriter::new(file), &(file_id, zeros));
        }
    }

    pub fn is_loss_recorded(data_directory: &Path) -> bool {
        data_directory.join(LOSS_FILE_NAME).exists()
    }

    pub fn load_marker(data_directory: &Path) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            is_set: data_directory.join(FILE_NAME).exists(),
            device: fs::metadata(data_directory).ok().map(|metadata| metadata.dev()),
        }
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
        let (path, device) = (self.data_directory.clone(), self.device);
        // A stalled volume must block neither the event loop nor the exit.
        let _ = thread::Builder::new().spawn(move || {
            let result = File::open(&path).and_then(|directory| {
                // D2: the volume can have been unmounted.
                match Some(directory.metadata()?.dev()) == device {
                    true => create_marker(&directory, FILE_NAME),
                    false => Err(io::ErrorKind::CrossesDevices.into()),
                }
            });
            if let Err(error) = result {
                tracing::warn!(?path, %error, "cannot create the inventory marker");
            }
        });
    }
}
