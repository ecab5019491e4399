//! A node's data directory: its lock, its identity file and its cluster state file.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fmt, io};

use zeroize::Zeroizing;

use crate::cipher::{Cipher, SEAL_OVERHEAD};
use crate::cluster_state::{ClusterStateCodec, ClusterStatePart, StoredClusterState};
use crate::directory_lock::DirectoryLock;
use crate::error::IoContext;
use crate::file::{
    create_private_directory, is_same_file, list_directory, restore_directory, write_atomically,
};
use crate::header::{BASE_DIRECTORY_FORMAT, DIRECTORY_FORMAT_VERSION, FileHeader, HEADER_LENGTH};
use crate::reseal::finish_reseal;
use crate::shares::create_share_file;
use crate::watched_file::{FileStamp, stamp_file};
use crate::{SealingKey, StoreError};

/// The file with the sealed incarnation seed.
pub const IDENTITY_FILE_NAME: &str = "identity";
/// What a new file system or an interrupted initialization leaves in an empty directory.
const IGNORED_ENTRY_NAMES: [&str; 2] = ["lost+found", "identity.tmp"];

/// An initialized data directory, locked against other processes.
///
/// The lock lasts until this value and the [`ShareStore`](crate::ShareStore) opened from it are
/// dropped.
pub struct DataDirectory {
    path: PathBuf,
    incarnation_seed: Box<Zeroizing<[u8; 32]>>,
    pub(crate) header: FileHeader,
    pub(crate) share_cipher: Cipher,
    pub(crate) lock: Arc<DirectoryLock>,
    identity_cipher: Cipher,
    state_codec: ClusterStateCodec,
    /// The directory format that the identity file names.
    format: AtomicU32,
    /// D2: the stamp of each small file when it was last read or written; `None` if it was absent.
    expected_stamps: Mutex<BTreeMap<&'static str, Option<FileStamp>>>,
    reseal_erasure_error: Option<StoreError>,
}

impl DataDirectory {
    /// Returns whether `path` has an entry that prevents its initialization.
    pub fn has_data(path: &Path) -> bool {
        fs::read_dir(path).is_ok_and(|entries| {
            let mut names = entries.flatten().map(|entry| entry.file_name());
            names.any(|name| !IGNORED_ENTRY_NAMES.contains(&&*name.to_string_lossy()))
        })
    }

    /// Initializes an empty or absent directory, seals `incarnation_seed` in it, and opens it.
    pub fn initialize(
        path: impl AsRef<Path>,
        cluster_id: [u8; 16],
        node_id: u32,
        sealing_key: &SealingKey,
        incarnation_seed: &[u8; 32],
    ) -> Result<Self, StoreError> {
        let path = path.as_ref();
        create_private_directory(path)?;
        let lock = lock_directory(path)?;
        for entry_path in list_directory(path)? {
            let entry_name = entry_path.file_name().unwrap_or_default().to_string_lossy();
            if !IGNORED_ENTRY_NAMES.contains(&&*entry_name) {
                let entry_name = entry_name.into_owned();
                return Err(StoreError::NotEmpty { path: path.to_owned(), entry_name });
            }
        }
        let header = FileHeader::new(cluster_id, node_id, sealing_key);
        let cipher = derive_identity_cipher(&header, sealing_key);
        let content =
            seal_identity(header.with_format(BASE_DIRECTORY_FORMAT), &cipher, incarnation_seed);
        write_atomically(&path.join(IDENTITY_FILE_NAME), &content)?;
        create_share_file(path, &header)?;
        Self::open_locked(path, header, sealing_key, lock)
    }

    /// Opens and locks an initialized directory. A refusal changes nothing on disk.
    pub fn open(
        path: impl AsRef<Path>,
        cluster_id: [u8; 16],
        node_id: u32,
        sealing_key: &SealingKey,
    ) -> Result<Self, StoreError> {
        let path = path.as_ref();
        let header = FileHeader::new(cluster_id, node_id, sealing_key);
        let lock = lock_directory(path)?;
        let reseal_erasure_error = finish_reseal(path, &header, sealing_key)?;
        Ok(Self { reseal_erasure_error, ..Self::open_locked(path, header, sealing_key, lock)? })
    }

    /// D4: fails, once, if [`Self::open`] could not erase a file that a reseal has left.
    pub fn check_reseal_erasure(&mut self) -> Result<(), StoreError> {
        self.reseal_erasure_error.take().map_or(Ok(()), Err)
    }

    /// Returns the incarnation seed, after the checks of [`Self::open`]. It takes no lock, so a
    /// node may be running in the directory.
    pub fn read_incarnation_seed(
        path: &Path,
        cluster_id: [u8; 16],
        node_id: u32,
        sealing_key: &SealingKey,
    ) -> Result<Zeroizing<[u8; 32]>, StoreError> {
        let header = FileHeader::new(cluster_id, node_id, sealing_key);
        IdentityFile::read(path)?.unseal_seed(&header, sealing_key)
    }

    fn open_locked(
        path: &Path,
        header: FileHeader,
        sealing_key: &SealingKey,
        lock: DirectoryLock,
    ) -> Result<Self, StoreError> {
        let names = ClusterStatePart::ALL.map(ClusterStatePart::get_file_name);
        let stamps = (names.into_iter().chain([IDENTITY_FILE_NAME]))
            .map(|name| (name, FileStamp::read(&path.join(name))));
        let expected_stamps = Mutex::new(stamps.collect());
        let identity = IdentityFile::read(path)?;
        let incarnation_seed = Box::new(identity.unseal_seed(&header, sealing_key)?);
        Ok(Self {
            path: path.to_owned(),
            identity_cipher: derive_identity_cipher(&header, sealing_key),
            state_codec: ClusterStateCodec::new(&header, sealing_key),
            format: identity.header.format_version.into(),
            incarnation_seed,
            expected_stamps,
            header,
            share_cipher: derive_share_cipher(&header, sealing_key),
            lock: Arc::new(lock),
            reseal_erasure_error: None,
        })
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the seed of the node's incarnation key.
    pub fn get_incarnation_seed(&self) -> &[u8; 32] {
        &self.incarnation_seed
    }

    /// C4: returns the directory format. Nothing of a later one may be written.
    pub fn get_format(&self) -> u32 {
        self.format.load(Ordering::Relaxed)
    }

    /// C1: makes the releases before `format` refuse this directory. It never lowers the format.
    /// Calls must not overlap with other writes.
    pub fn raise_format(&self, format: u32) -> Result<(), StoreError> {
        if self.get_format() < format { self.write_identity(format) } else { Ok(()) }
    }

    fn write_identity(&self, format: u32) -> Result<(), StoreError> {
        let header = self.header.with_format(format);
        let content = seal_identity(header, &self.identity_cipher, &self.incarnation_seed);
        self.write_file(IDENTITY_FILE_NAME, &content)?;
        self.format.store(format, Ordering::Relaxed);
        Ok(())
    }

    /// Returns a part of the cluster state, or `None` if it is absent, damaged or unreadable.
    pub fn read_cluster_state(&self, part: ClusterStatePart) -> Option<StoredClusterState> {
        self.state_codec.read_part(&self.path, part)
    }

    /// Like [`Self::read_cluster_state`]. It takes no lock, so a node may be running in the directory.
    pub fn read_unlocked_cluster_state(
        path: &Path,
        cluster_id: [u8; 16],
        node_id: u32,
        sealing_key: &SealingKey,
        part: ClusterStatePart,
    ) -> Option<StoredClusterState> {
        let header = FileHeader::new(cluster_id, node_id, sealing_key);
        ClusterStateCodec::new(&header, sealing_key).read_part(path, part)
    }

    /// Atomically and durably replaces a part of the cluster state, which is not encrypted. Calls
    /// must not overlap.
    pub fn write_cluster_state(
        &self,
        part: ClusterStatePart,
        state: &[u8],
    ) -> Result<(), StoreError> {
        self.raise_format(BASE_DIRECTORY_FORMAT)?;
        self.write_file(part.get_file_name(), &self.state_codec.encode_file(state))
    }

    /// Durably appends `bytes` to [`ClusterStatePart::Recent`], which this process has last written
    /// as empty. After a failure, it must do so again. Calls must not overlap.
    pub fn append_cluster_state(&self, bytes: &[u8]) -> Result<(), StoreError> {
        let name = ClusterStatePart::Recent.get_file_name();
        let (path, expected) =
            (self.path.join(name), self.lock_stamps().get(name).copied().flatten());
        let append_frame = || {
            let mut file = OpenOptions::new().append(true).open(&path)?;
            // D2: the new stamp would hide that change.
            if Some(FileStamp::from_metadata(&file.metadata()?)) != expected {
                return Err(io::Error::other("another process has changed the file"));
            }
            let result = file.write_all(&self.state_codec.encode_append(bytes));
            self.lock_stamps().insert(name, Some(stamp_file(&file)?));
            result.and_then(|()| file.sync_data())
        };
        append_frame().add_context("append to", &path)
    }

    /// D2: returns the directory, identity file or cluster state file that another process has
    /// removed, replaced or modified, if there is one.
    pub fn find_changed_file(&self) -> Option<PathBuf> {
        if !is_same_file(&self.lock, &self.path) {
            return Some(self.path.clone());
        }
        let stamps = self.lock_stamps();
        let mut files = stamps.iter().map(|(name, stamp)| (self.path.join(name), stamp));
        files.find(|(path, stamp)| FileStamp::read(path) != **stamp).map(|(path, _)| path)
    }

    /// D2: creates and locks the directory again if needed, and writes the identity file again.
    /// The caller then writes both parts of the cluster state.
    ///
    /// A directory that is on another device, that another process has locked, or that has another
    /// intact identity, is refused.
    pub fn restore_identity(&mut self) -> Result<(), StoreError> {
        let new_lock = restore_directory(&self.lock, &self.path)?;
        if let Ok(identity) = IdentityFile::read(&self.path)
            && identity.is_foreign_to(self)
        {
            return Err(StoreError::ForeignIdentity { path: identity.path });
        }
        if let Some(lock) = new_lock {
            self.lock = Arc::new(lock);
        }
        self.write_identity(self.get_format().max(BASE_DIRECTORY_FORMAT))
    }

    fn write_file(&self, name: &'static str, content: &[u8]) -> Result<(), StoreError> {
        let stamp = write_atomically(&self.path.join(name), content)?;
        self.lock_stamps().insert(name, Some(stamp));
        Ok(())
    }

    fn lock_stamps(&self) -> MutexGuard<'_, BTreeMap<&'static str, Option<FileStamp>>> {
        self.expected_stamps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for DataDirectory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("DataDirectory").field("path", &self.path).finish_non_exhaustive()
    }
}

/// The content of an identity file whose header is intact.
pub(crate) struct IdentityFile {
    pub(crate) header: FileHeader,
    path: PathBuf,
    content: Vec<u8>,
}

impl IdentityFile {
    pub(crate) fn read(directory_path: &Path) -> Result<Self, StoreError> {
        let path = directory_path.join(IDENTITY_FILE_NAME);
        let content =
            require_initialized(fs::read(&path), directory_path)?.add_context("read", &path)?;
        match FileHeader::decode(&content) {
            Some(header) => Ok(Self { header, path, content }),
            None => Err(StoreError::DamagedIdentity { path }),
        }
    }

    fn check_header(&self, expected: &FileHeader) -> Result<(), StoreError> {
        let format_version = self.header.format_version.clamp(1, DIRECTORY_FORMAT_VERSION);
        self.header.check_matches(&expected.with_format(format_version), &self.path)
    }

    /// Returns whether this file belongs to another incarnation than that of `directory`.
    fn is_foreign_to(&self, directory: &DataDirectory) -> bool {
        let (header_bytes, sealed_seed) = self.content.split_at(HEADER_LENGTH);
        let seed = directory.identity_cipher.unseal_message(header_bytes, sealed_seed);
        self.check_header(&directory.header).is_err()
            || seed.is_some_and(|seed| seed.as_slice() != directory.get_incarnation_seed())
    }

    pub(crate) fn unseal_seed(
        &self,
        expected_header: &FileHeader,
        sealing_key: &SealingKey,
    ) -> Result<Zeroizing<[u8; 32]>, StoreError> {
        self.check_header(expected_header)?;
        let (header_bytes, sealed_seed) = self.content.split_at(HEADER_LENGTH);
        derive_identity_cipher(&self.header, sealing_key)
            .unseal_message(header_bytes, sealed_seed)
            .and_then(|seed| seed.as_slice().try_into().ok().map(Zeroizing::new))
            .ok_or_else(|| StoreError::DamagedIdentity { path: self.path.clone() })
    }
}

/// Returns the content of an identity file.
fn seal_identity(header: FileHeader, cipher: &Cipher, seed: &[u8; 32]) -> Vec<u8> {
    let mut content = header.encode();
    content.resize(HEADER_LENGTH + SEAL_OVERHEAD + seed.len(), 0);
    let (header_bytes, sealed_seed) = content.split_at_mut(HEADER_LENGTH);
    cipher.seal_message(header_bytes, seed, sealed_seed);
    content
}

pub(crate) fn derive_share_cipher(header: &FileHeader, sealing_key: &SealingKey) -> Cipher {
    Cipher::new(sealing_key.derive_subkey("shares", header.cluster_id, header.node_id))
}

fn derive_identity_cipher(header: &FileHeader, sealing_key: &SealingKey) -> Cipher {
    Cipher::new(sealing_key.derive_subkey("identity", header.cluster_id, header.node_id))
}

/// Locks the directory's own inode, so that a refused open creates no lock file.
fn lock_directory(path: &Path) -> Result<DirectoryLock, StoreError> {
    DirectoryLock::acquire(
        require_initialized(File::open(path), path)?.add_context("open", path)?,
        path,
    )
}

/// Converts `NotFound` to [`StoreError::NotInitialized`] and passes other results through.
fn require_initialized<T>(result: io::Result<T>, path: &Path) -> Result<io::Result<T>, StoreError> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(StoreError::NotInitialized { path: path.to_owned() })
        }
        result => Ok(result),
    }
}
