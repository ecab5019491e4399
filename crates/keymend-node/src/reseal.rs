//! D4: changes the sealing key of a stopped node.

use std::fs::{self, File};
use std::path::Path;

use keymend_store::{DataDirectory, StoreError, reseal_directory};

use crate::storage::StartFile;
use crate::{Config, NodeError, SealingKeySource};

/// Seals the data directory of `config`, which `old_source` opens, with the key of `config`.
///
/// Returns the number of resealed keys, or `None` if the directory has that key already.
pub fn reseal_node(
    config: &Config,
    old_source: &SealingKeySource,
) -> Result<Option<usize>, NodeError> {
    let cluster_id = StartFile::load(&config.cluster_file)?.get_cluster_id().0;
    let open_with =
        |key| DataDirectory::open(&config.data_directory, cluster_id, config.node_id.0, key);
    let (old_key, new_key) = (old_source.load_key()?, config.load_sealing_key()?);
    if old_key.encode_hex() == new_key.encode_hex() {
        return Err(NodeError::SealingKey("both configurations give the same key".into()));
    }
    // This also completes a committed change.
    match open_with(&new_key) {
        Err(StoreError::WrongSealingKey { .. }) => {}
        result => return Ok(result?.check_reseal_erasure().map(|()| None)?),
    }
    let directory = open_with(&old_key)?;
    // The shares must not depend on a key that the next start cannot load.
    if config.load_sealing_key()?.encode_hex() != new_key.encode_hex() {
        return Err(NodeError::SealingKey("the new source gives another key each time".into()));
    }
    if let SealingKeySource::File(path) = &config.sealing_key {
        sync_key_file(path)
            .map_err(|cause| NodeError::from_file("sealing_key.file", path, cause))?;
    }
    Ok(Some(reseal_directory(directory, &new_key)?))
}

/// A read-only file system, such as that of a mounted secret, can refuse a sync, and needs none.
fn sync_key_file(path: &Path) -> std::io::Result<()> {
    use std::io::ErrorKind::{InvalidInput, ReadOnlyFilesystem};
    let path = fs::canonicalize(path)?;
    path.ancestors().take(2).try_for_each(|path| match File::open(path)?.sync_all() {
        Err(error) if matches!(error.kind(), InvalidInput | ReadOnlyFilesystem) => Ok(()),
        result => result,
    })
}
