//! Reads and verifies a data directory at start-up.

use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::thread;

use keymend_protocol::KeyId;
use keymend_protocol::key::{EntryError, KeyEntry};
use keymend_store::{DataDirectory, ShareStore};
use zeroize::Zeroizing;

use super::MarkerFiles;
use crate::NodeError;

/// The records that one thread verifies at a time. A smaller store starts only one thread.
const CHUNK_LENGTH: usize = 512;

type Chunk = Vec<(KeyId, Zeroizing<Vec<u8>>)>;
type DecodedEntry = (KeyId, Result<KeyEntry, EntryError>);

/// Opens the share store, and verifies every share against its commitments (R7).
///
/// D1: an entry that authenticates but is invalid shows a software or processor fault, which the
/// other holders may share. It is an error, and the store stays unchanged.
pub(crate) fn load_entries(
    directory: &DataDirectory,
    max_thread_count: NonZeroUsize,
) -> Result<(ShareStore, Vec<(KeyId, KeyEntry)>), NodeError> {
    let (result, decoded_entries) = thread::scope(|scope| {
        let (mut senders, mut threads) = (Vec::new(), Vec::new());
        let mut chunk_count = 0;
        let mut submit_chunk = |chunk: Chunk| {
            let index = chunk_count % max_thread_count;
            chunk_count += 1;
            if index == senders.len() {
                let (sender, chunks) = mpsc::sync_channel::<Chunk>(1);
                senders.push(sender);
                threads.push(scope.spawn(move || decode_entries(chunks.into_iter().flatten())));
            }
            senders[index].send(chunk).expect("the thread runs until its sender is dropped");
        };
        let mut chunk = Chunk::new();
        let result = ShareStore::open(directory, |key, value| {
            chunk.push((KeyId(*key), Zeroizing::new(value.to_vec())));
            if chunk.len() == CHUNK_LENGTH {
                submit_chunk(std::mem::take(&mut chunk));
            }
        });
        drop(senders);
        let mut entries = decode_entries(chunk.into_iter());
        for thread in threads {
            entries.extend(thread.join().expect("decoding returns errors instead of panicking"));
        }
        (result, entries)
    });
    let (mut store, report) = result?;
    let check_entry = |(key_id, result)| match result {
        Ok(entry) => Ok((key_id, entry)),
        Err(EntryError::UnsupportedFormat(version)) => {
            Err(NodeError::UnsupportedEntryFormat(version))
        }
        Err(cause) => Err(NodeError::InvalidEntry { key_id, cause }),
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

fn decode_entries(records: impl Iterator<Item = (KeyId, Zeroizing<Vec<u8>>)>) -> Vec<DecodedEntry> {
    records.map(|(key_id, value)| (key_id, KeyEntry::decode(&value))).collect()
}
