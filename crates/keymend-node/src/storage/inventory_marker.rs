//! R8: records across restarts that a node's share file was lost or outdated, and that it has learned
//! all of its keys since that loss or its replacement.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{io, thread};

use keymend_protocol::api::NodeStatus;
use keymend_store::{SHARE_FILE_NAME, ShareStore};
use rustix::fs::{AtFlags, Mode, OFlags};

const FILE_NAME: &str = "inventory-complete";
const LOSS_FILE_NAME: &str = "store-lost";

/// An empty file in the data directory. Its loss only makes the operators' checks more cautious.
pub(crate) struct InventoryMarker {
    data_directory: PathBuf,
    is_set: bool,
    is_loss_recorded: bool,
    /// The thread of the latest write, which the next one awaits.
    writer: Option<thread::JoinHandle<()>>,
    /// The device of `data_directory` at the start.
    device: Option<u64>,
}

fn create_marker(directory: &File, name: &str) -> io::Result<()> {
    let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(directory, name, flags, Mode::RUSR | Mode::WUSR).map(drop)?)
}

fn write_loss_marker(directory: &File) -> io::Result<()> {
    let _ = rustix::fs::unlinkat(directory, FILE_NAME, AtFlags::empty());
    create_marker(directory, LOSS_FILE_NAME).and_then(|()| directory.sync_all())
}

impl InventoryMarker {
    /// Durably replaces the marker by one for the loss of the share file.
    pub fn record_loss(data_directory: &Path) {
        let result = File::open(data_directory).and_then(|directory| write_loss_marker(&directory));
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
            is_loss_recorded: Self::is_loss_recorded(data_directory),
            writer: None,
            device: fs::metadata(data_directory).ok().map(|metadata| metadata.dev()),
        }
    }

    pub fn is_set(&self) -> bool {
        self.is_set
    }

    /// Sets the marker once a replacement has repaired every key that any cell peer lists for it, and
    /// no silent peer can have another. Until then, records the loss of an outdated store, of which
    /// the next process may find no sign.
    pub fn update_marker(&mut self, status: &NodeStatus) {
        let recovery = &status.recovery;
        // Nothing of an unrecoverable key is stored, so a restarted node can overlook it.
        let has_all_keys = recovery.is_complete
            && (recovery.unheard_peers.is_empty()
                || status.has_complete_inventory
                || status.has_original_store())
            && recovery.unrecoverable == 0;
        let has_lacked_share = status.has_lost_store
            && !status.has_complete_inventory
            && recovery.repaired + recovery.unrecoverable > 0;
        if has_all_keys {
            if !self.is_set && (self.is_loss_recorded || !status.has_original_store()) {
                self.is_set = true;
                self.start_write(|directory| create_marker(directory, FILE_NAME));
            }
        } else if has_lacked_share && (self.is_set || !self.is_loss_recorded) {
            (self.is_set, self.is_loss_recorded) = (false, true);
            self.start_write(write_loss_marker);
        }
    }

    /// A stalled volume must block neither the event loop nor the exit.
    fn start_write(&mut self, write_marker: fn(&File) -> io::Result<()>) {
        let (path, device) = (self.data_directory.clone(), self.device);
        let previous = self.writer.take();
        let writer = thread::Builder::new().spawn(move || {
            previous.map(thread::JoinHandle::join);
            let result = File::open(&path).and_then(|directory| {
                // D2: the volume can have been unmounted.
                match Some(directory.metadata()?.dev()) == device {
                    true => write_marker(&directory),
                    false => Err(io::ErrorKind::CrossesDevices.into()),
                }
            });
            if let Err(error) = result {
                tracing::warn!(?path, %error, "cannot write the inventory marker");
            }
        });
        self.writer = writer.ok();
    }
}
