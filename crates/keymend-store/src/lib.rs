//! Everything that a keymend node keeps on disk.
//!
//! The crate is synchronous, and keys and values are opaque bytes. `docs/internals/storage.md` specifies the
//! file formats.
//!
//! ```
//! use keymend_store::{DataDirectory, SealingKey, ShareStore, WriteOperation};
//!
//! # let temporary_directory = tempfile::tempdir()?;
//! # let path = temporary_directory.path();
//! let sealing_key = SealingKey::generate();
//! let directory = DataDirectory::initialize(path, [1; 16], 7, &sealing_key, &[2; 32])?;
//! let (mut store, _report) = ShareStore::open(&directory, |_key, _value| {})?;
//! store.write_batch(&[WriteOperation::Put { key: [3; 40], value: b"share" }])?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod appendable_file;
pub mod audit;
mod cipher;
mod cluster_state;
mod directory;
mod directory_lock;
mod error;
#[cfg(test)]
mod faulty_file;
mod file;
mod header;
pub mod inspect;
mod reseal;
mod sealing_key;
mod shares;
mod watched_file;

pub use appendable_file::AppendableFile;
pub use cluster_state::{ClusterStatePart, StoredClusterState};
pub use directory::{DataDirectory, IDENTITY_FILE_NAME};
pub use error::StoreError;
pub use header::{BASE_DIRECTORY_FORMAT, DIRECTORY_FORMAT_VERSION, FORMAT_VERSION};
pub use reseal::reseal_directory;
pub use sealing_key::{SealingKey, SealingKeyError};
pub use shares::{
    DamageReport, FREE_BLOCK, MAX_VALUE_LENGTH, OpenReport, RecordKey, RecordMap, SHARE_FILE_NAME,
    ScrubReport, ShareStore, WriteOperation,
};
