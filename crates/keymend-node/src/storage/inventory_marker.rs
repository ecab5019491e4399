//! R8: records across restarts that a node's share file was lost or outdated, and that it has learned
//! all of its keys since that loss or its replacement.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{io, thread};

use keymend_protocol::reconcile::InventoryMarker;
use keymend_store::{SHARE_FILE_NAME, ShareStore};
use rustix::fs::{AtFlags, Mode, OFlags};

const FILE_NAME: &str = "inventory-complete";
const LOSS_FILE_NAME: &str = "store-lost";

/// Two files in the data directory. The loss of `inventory-complete` only makes guards more cautious.
pub(crate) struct MarkerFiles {
    data_directory: PathBuf,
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

impl MarkerFiles {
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

    pub fn new(data_directory: &Path) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            writer: None,
            device: fs::metadata(data_directory).ok().map(|metadata| metadata.dev()),
        }
    }

    pub fn load_marker(&self) -> Option<InventoryMarker> {
        match self.data_directory.join(FILE_NAME).exists() {
            true => Some(InventoryMarker::Complete),
            false => Self::is_loss_recorded(&self.data_directory).then_some(InventoryMarker::Lost),
        }
    }

    /// A stalled volume must block neither the event loop nor the exit.
    pub fn store_marker(&mut self, marker: InventoryMarker) {
        let (path, device) = (self.data_directory.clone(), self.device);
        let previous = self.writer.take();
        let writer = thread::Builder::new().spawn(move || {
            previous.map(thread::JoinHandle::join);
            let result = File::open(&path).and_then(|directory| {
                // D2: the volume can have been unmounted.
                match marker {
                    _ if Some(directory.metadata()?.dev()) != device => {
                        Err(io::ErrorKind::CrossesDevices.into())
                    }
                    InventoryMarker::Complete => create_marker(&directory, FILE_NAME),
                    InventoryMarker::Lost => write_loss_marker(&directory),
                }
            });
            if let Err(error) = result {
                tracing::warn!(?path, %error, "cannot write the inventory marker");
            }
        });
        self.writer = writer.ok();
    }
}
