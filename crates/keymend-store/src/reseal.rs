//! D4: changes the sealing key of a data directory. `journal/reseal.md` has the argument.
//!
//! The sealed files are copied to a staging directory whose name identifies the new key. The
//! replacement of the identity file commits the change. Whoever opens the directory next installs
//! the copies of its own key, and overwrites the files that they replace, or any other copies.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read};
use std::num::NonZeroUsize;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use zeroize::Zeroizing;

use crate::directory::{IDENTITY_FILE_NAME, IdentityFile};
use crate::error::IoContext;
use crate::file::{
    list_directory, remove_file_if_present, sync_parent_directory, write_atomically,
};
use crate::header::FileHeader;
use crate::shares::set_aside::list_set_aside_files;
use crate::{
    BASE_DIRECTORY_FORMAT, ClusterStatePart, DataDirectory, RecordKey, SHARE_FILE_NAME, SealingKey,
    ShareStore, StoreError, WriteOperation,
};

const STAGING_PREFIX: &str = "resealed-";
/// Precedes the name of each hard link in the staging directory to a file that the reseal replaces.
const REPLACED_PREFIX: &str = "replaced-";
/// Bounds the memory of one write.
const BATCH_LENGTH: usize = 4096;

/// Seals `directory` with `new_key`, which must differ from its key, and returns its record count.
///
/// After an error or a crash, exactly one of the two keys opens the directory, with all its content.
pub fn reseal_directory(
    mut directory: DataDirectory,
    new_key: &SealingKey,
) -> Result<usize, StoreError> {
    // The commit would install the outdated copies of a remaining staging directory.
    directory.check_reseal_erasure()?;
    let (path, FileHeader { cluster_id, node_id, .. }) = (directory.get_path(), directory.header);
    let header = FileHeader::new(cluster_id, node_id, new_key);
    if header.key_check == directory.header.key_check {
        return Err(create_refusal(path, "the new sealing key equals the old one"));
    }
    let staging_path = path.join(get_staging_name(&header));
    let record_count = copy_sealed_files(&directory, &staging_path, new_key)
        .and_then(|count| link_replaced_files(&staging_path, path).map(|()| count))
        .inspect_err(|_| drop(erase_directory(&staging_path)))?;
    let identity_path = staging_path.join(IDENTITY_FILE_NAME);
    let identity = fs::read(&identity_path).add_context("read", &identity_path)?;
    write_atomically(&path.join(IDENTITY_FILE_NAME), &identity)?;
    finish_reseal(path, &header, new_key)?.map_or(Ok(record_count), Err)
}

/// Completes or undoes an interrupted [`reseal_directory`] in the locked directory at `path`. It
/// changes nothing unless `sealing_key` opens the identity file.
///
/// Returns the first error in the erasure of the files that are no longer in use. The directory is
/// usable despite it, and the next call repeats the erasure.
pub(crate) fn finish_reseal(
    path: &Path,
    header: &FileHeader,
    sealing_key: &SealingKey,
) -> Result<Option<StoreError>, StoreError> {
    let sealed_names = ClusterStatePart::ALL.map(ClusterStatePart::get_file_name);
    let sealed_names = [&sealed_names[..], &[IDENTITY_FILE_NAME, SHARE_FILE_NAME]].concat();
    let mut leftover_paths = list_directory(path)?;
    leftover_paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // C4: 0.2.0-alpha.4 moves the hard links to the data directory, together with the copies.
        name.starts_with(STAGING_PREFIX)
            || name.strip_prefix(REPLACED_PREFIX).is_some_and(|name| sealed_names.contains(&name))
    });
    let Some(first_path) = leftover_paths.first() else { return Ok(None) };
    IdentityFile::read(path)?.unseal_seed(header, sealing_key)?;
    // An earlier process may have ended between the commit and its sync.
    sync_parent_directory(first_path)?;
    let staging_path = path.join(get_staging_name(header));
    if leftover_paths.contains(&staging_path) {
        install_files(&staging_path, path)?;
    }
    let results = leftover_paths.iter().map(|path| {
        match path.is_dir() {
            true => erase_directory(path)?,
            false => overwrite_file(path).and_then(|()| remove_file_if_present(path))?,
        }
        sync_parent_directory(path)
    });
    Ok(results.fold(Ok(()), Result::and).err())
}

fn get_staging_name(header: &FileHeader) -> String {
    format!("{STAGING_PREFIX}{}", const_hex::encode(header.key_check))
}

/// Durably gives each file in `path` that has a copy in `staging_path` a second name there, so that
/// its blocks stay allocated until they are overwritten.
fn link_replaced_files(staging_path: &Path, path: &Path) -> Result<(), StoreError> {
    for copy_path in list_directory(staging_path)? {
        let name = copy_path.file_name().unwrap_or_default();
        let link_path = staging_path.join(format!("{REPLACED_PREFIX}{}", name.display()));
        fs::hard_link(path.join(name), &link_path).add_context("link", &link_path)?;
    }
    sync_parent_directory(&staging_path.join(IDENTITY_FILE_NAME))
}

/// Removes `staging_path`, after overwriting its files.
fn erase_directory(staging_path: &Path) -> Result<(), StoreError> {
    let paths = list_directory(staging_path)?;
    paths.iter().map(|path| overwrite_file(path)).fold(Ok(()), Result::and)?;
    fs::remove_dir_all(staging_path).add_context("remove", staging_path)
}

/// Overwrites the file at `path` unless it has another name, which is that of a file in use, or of an
/// operator's backup.
fn overwrite_file(path: &Path) -> Result<(), StoreError> {
    let metadata = fs::symlink_metadata(path).add_context("inspect", path)?;
    if !metadata.is_file() || metadata.nlink() > 1 {
        return Ok(());
    }
    let result = fs::set_permissions(path, Permissions::from_mode(0o600))
        .and_then(|()| File::options().write(true).open(path))
        .and_then(|mut file| {
            io::copy(&mut io::repeat(0).take(metadata.len()), &mut file)?;
            file.sync_data()
        });
    match result {
        // Only a copy-on-write file system needs space for that, and it keeps the old blocks anyway.
        Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
        result => result.add_context("overwrite", path),
    }
}

fn install_files(staging_path: &Path, path: &Path) -> Result<(), StoreError> {
    let mut sources = list_directory(staging_path)?;
    sources.retain(|source| {
        let name = source.file_name().unwrap_or_default().to_string_lossy();
        name != IDENTITY_FILE_NAME && !name.starts_with(REPLACED_PREFIX)
    });
    for source in sources {
        let target = path.join(source.file_name().unwrap_or_default());
        fs::rename(&source, &target).add_context("replace", &target)?;
    }
    sync_parent_directory(&path.join(SHARE_FILE_NAME))
}

/// Durably writes a data directory with the content of `source`, and reads it again.
fn copy_sealed_files(
    source: &DataDirectory,
    staging_path: &Path,
    new_key: &SealingKey,
) -> Result<usize, StoreError> {
    let (path, FileHeader { cluster_id, node_id, .. }) = (source.get_path(), source.header);
    let read_records = |directory| {
        let copy_value = |_: &RecordKey, value: &[u8]| Zeroizing::new(value.to_vec());
        ShareStore::open_decoded(directory, NonZeroUsize::MIN, copy_value)
    };
    // A copy would present a state that nobody has verified as authenticated.
    let parts = ClusterStatePart::ALL.map(|part| (part, source.read_cluster_state(part)));
    let is_readable = parts.iter().all(|(part, state)| match state {
        Some(state) => !state.is_unauthenticated,
        None => !path.join(part.get_file_name()).exists(),
    });
    if !is_readable || source.get_format() < BASE_DIRECTORY_FORMAT {
        let reason = "its cluster state is damaged, or of an earlier release; start the node once";
        return Err(create_refusal(path, reason));
    }
    // D1: a copy would lack the damaged records, and the evidence of a loss.
    let (store, _, records) = read_records(source)?;
    if !store.is_whole() || !list_set_aside_files(path)?.is_empty() {
        let reason = "it has a truncated share file, damage, zeros or set-aside files; let the node \
                      recover, and then see `keymend node erase-damage`";
        return Err(create_refusal(path, reason));
    }

    let seed = source.get_incarnation_seed();
    let copy = DataDirectory::initialize(staging_path, cluster_id, node_id, new_key, seed)?;
    copy.raise_format(source.get_format())?;
    for (part, state) in &parts {
        state.iter().try_for_each(|state| copy.write_cluster_state(*part, &state.bytes))?;
    }
    let mut copied_store = ShareStore::open(&copy, |_, _| {})?.0;
    for batch in records.chunks(BATCH_LENGTH) {
        let operations = batch.iter().map(|(key, value)| WriteOperation::Put { key: *key, value });
        copied_store.write_batch(&Vec::from_iter(operations))?;
    }
    copied_store.sync_erasures()?;
    if copied_store.has_header_error() {
        return Err(create_refusal(path, "a write of the copy has failed; check the device"));
    }
    drop(copied_store);

    let (copied_store, _, copied_records) = read_records(&copy)?;
    let has_equal_state =
        parts.iter().all(|(part, state)| copy.read_cluster_state(*part) == *state);
    if !copied_store.is_whole() || copied_records != records || !has_equal_state {
        return Err(create_refusal(path, "the copy differs from the original; check the device"));
    }
    Ok(records.len())
}

fn create_refusal(path: &Path, reason: &'static str) -> StoreError {
    StoreError::CannotReseal { path: path.to_owned(), reason }
}
