//! Reads and verifies a data directory at start-up.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use keymend_protocol::KeyId;
use keymend_protocol::key::{EntryError, KeyEntry, PackedEntry};
use keymend_store::{DataDirectory, ShareStore};

use super::MarkerFiles;
use crate::NodeError;

/// A start verifies this many entries at once, in about 0.5 s of CPU time, and defers the checks of
/// the others. So a systematic fault still ends it before the node has a link.
pub(crate) const EAGER_ENTRY_COUNT: usize = 16_384;

type Entries = Vec<(KeyId, PackedEntry)>;

/// Opens the share store, and verifies the shares of `eager_count` entries against their commitments.
/// The others are verified before their first use (R7). The entries are in ascending order.
///
/// D1: an entry that authenticates but is invalid shows a software or processor fault, which the
/// other holders may share. It is an error, and the store stays unchanged.
pub(crate) fn load_entries(
    directory: &DataDirectory,
    max_thread_count: NonZeroUsize,
    eager_count: usize,
) -> Result<(ShareStore, Entries), NodeError> {
    let verified_count = AtomicUsize::new(0);
    let decode_entry = |_: &_, value: &[u8]| {
        let increment = |count| (count < eager_count).then_some(count + 1);
        let result = match verified_count.fetch_update(Relaxed, Relaxed, increment) {
            Ok(_) => KeyEntry::decode(value),
            Err(_) => KeyEntry::decode_deferred(value),
        };
        result.map(PackedEntry::from).map_err(Box::new)
    };
    let (mut store, report, decoded_entries) =
        ShareStore::open_decoded(directory, max_thread_count, decode_entry)?;
    let check_entry =
        |(key, result): (_, Result<_, Box<EntryError>>)| match result.map_err(|error| *error) {
            Ok(entry) => Ok((KeyId(key), entry)),
            Err(EntryError::UnsupportedFormat(version)) => {
                Err(NodeError::UnsupportedEntryFormat(version))
            }
            Err(cause) => Err(NodeError::InvalidEntry { key_id: KeyId(key), cause }),
        };
    let entries = decoded_entries.into_iter().map(check_entry).collect::<Result<_, _>>()?;
    MarkerFiles::record_new_loss(directory.get_path(), &store);
    if store.is_whole() {
        // D1: this records the length of an earlier release's file. Any later batch does so too.
        let _ = store.write_batch(&[]);
    } else if !MarkerFiles::is_loss_recorded(directory.get_path()) {
        store.keep_loss_evidence();
    }
    if store.has_damaged_records() {
        tracing::warn!(?report, "each damaged record is kept until its key is recovered");
    }
    // V5. A disk that refuses writes can still serve its shares: the storage thread retries this
    // and reports the error.
    let _ = store.sync_erasures();
    Ok((store, entries))
}
