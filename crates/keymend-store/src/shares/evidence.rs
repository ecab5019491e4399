//! D1: what the store retains although it did not load it, because it may be the last copy of a share.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Serialize;

use super::extent::{Extent, append_extent};
use super::record::RecordHeader;
use super::scanner::{ExtentContent, Scanner};
use super::set_aside::list_set_aside_files;
use super::slot_file::SlotFile;
use super::{RecordKey, ShareStore, read_header};
use crate::StoreError;
use crate::error::IoContext;
use crate::file::{StorageFile, remove_file_if_present, sync_parent_directory};

/// Counts what the store retains, as an exception to V5.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DamageReport {
    /// The damaged records, and those of set-aside files, whose key is not recovered yet.
    pub unreplaced_record_count: usize,
    /// The records of the share file that have become readable. The next start loads them.
    pub unloaded_record_count: usize,
    /// The runs of unreadable or damaged blocks that name no key, and of zeros in set-aside files.
    pub unidentified_run_count: usize,
    /// The set-aside files of another cluster, node, sealing key or format version.
    pub foreign_file_count: usize,
    /// The set-aside files that cannot be read or removed.
    pub inaccessible_file_count: usize,
    /// The replaced records that stay readable because their page also holds damage.
    pub deferred_erasure_count: usize,
}

impl DamageReport {
    /// Returns the sum of all counts.
    pub fn count_items(&self) -> usize {
        self.unreplaced_record_count
            + self.unloaded_record_count
            + self.unidentified_run_count
            + self.foreign_file_count
            + self.inaccessible_file_count
            + self.deferred_erasure_count
    }
}

/// One retained item.
pub(super) struct Evidence {
    pub(super) location: Location,
    pub(super) content: Content,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Location {
    /// Quarantined blocks of the share file.
    Blocks(Extent),
    /// An index into the store's set-aside files.
    File(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Content {
    /// A record whose header, which may be unauthenticated, names this key.
    Record(RecordKey),
    /// An intact record of the share file that is newer than what was loaded for its key.
    UnloadedRecord,
    /// See [`ExtentContent::Remnant`].
    Remnant,
    Unidentified,
    ForeignFile,
    InaccessibleFile,
}

impl Evidence {
    fn get_key(&self) -> Option<RecordKey> {
        if let Content::Record(key) = self.content { Some(key) } else { None }
    }

    /// A complete recovery proves nothing: no peer lists a key that all its holders misread.
    pub(super) fn is_superseded(&self, replaced_keys: &BTreeSet<RecordKey>) -> bool {
        self.content == Content::Remnant
            || self.get_key().is_some_and(|key| replaced_keys.contains(&key))
    }
}

/// After a longer time without a replaced key, every key of a set-aside file must be named again.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// Extends that limit, because the node asks about only 2,048 keys a second.
const MAX_PAUSE_PER_RECORD: Duration = Duration::from_millis(1);

impl ShareStore {
    /// Reads the damaged blocks and the set-aside files again, which can take seconds per bad
    /// sector. The other methods on damage act on what the last call found.
    pub fn examine_damage(&mut self) -> Result<(), StoreError> {
        let mut evidence = self.slot_file.examine_quarantine().add_context("read", &self.path)?;
        let directory_path = self.path.parent().expect("the path was joined to a directory");
        let paths = list_set_aside_files(directory_path)?;
        for (index, path) in paths.iter().enumerate() {
            let contents = self.examine_file(path).unwrap_or(vec![Content::InaccessibleFile]);
            let location = Location::File(index);
            evidence.extend(contents.into_iter().map(|content| Evidence { location, content }));
        }
        (self.evidence, self.set_aside_paths) = (evidence, paths.into_iter().enumerate().collect());
        Ok(())
    }

    /// Returns the keys of the retained records, in ascending order.
    pub fn list_retained_keys(&self) -> Vec<RecordKey> {
        Vec::from_iter(BTreeSet::from_iter(self.evidence.iter().filter_map(Evidence::get_key)))
    }

    /// Counts what is retained.
    pub fn report_damage(&self) -> DamageReport {
        let deferred_erasure_count = self.slot_file.deferred_erasures.len();
        let mut report = DamageReport { deferred_erasure_count, ..DamageReport::default() };
        for evidence in &self.evidence {
            match evidence.content {
                Content::Record(_) => report.unreplaced_record_count += 1,
                Content::UnloadedRecord => report.unloaded_record_count += 1,
                Content::Unidentified | Content::Remnant => report.unidentified_run_count += 1,
                Content::ForeignFile => report.foreign_file_count += 1,
                Content::InaccessibleFile => report.inaccessible_file_count += 1,
            }
        }
        report
    }

    /// V5: erases the retained records of `replaced_keys`, and the set-aside files that hold nothing
    /// else. D1: each of these keys must be recovered on this node, destroyed or moved away.
    /// They are ignored if the previous call ended more than 10 s ago by `get_time`.
    pub fn erase_superseded_damage(
        &mut self,
        replaced_keys: &BTreeSet<RecordKey>,
        get_time: impl Fn() -> Instant,
    ) -> Result<(), StoreError> {
        let is_older =
            |time: Option<Instant>, age| time.is_some_and(|time| get_time() - time > age);
        // V1: `replaced_keys` can be as old as the previous call.
        let is_outdated = is_older(self.last_call_time, MAX_PAUSE);
        let replaced_keys = if is_outdated { &BTreeSet::new() } else { replaced_keys };
        if !replaced_keys.is_empty() {
            // V1: a file keeps its replaced records, whose keys can have lost shares during a pause.
            let max_pause = MAX_PAUSE + MAX_PAUSE_PER_RECORD * self.evidence.len() as u32;
            if is_older(self.last_answer_time, max_pause) && !self.set_aside_paths.is_empty() {
                self.examine_damage()?;
            }
            // The time is read again, so that a slow examination does not cause the next one.
            self.last_answer_time = Some(get_time());
        }
        let result = self.erase_evidence(|evidence| evidence.is_superseded(replaced_keys));
        self.last_call_time = Some(get_time());
        result
    }

    /// Erases everything that is retained. This can lose a key, so only an operator decides it.
    pub fn erase_all_damage(&mut self) -> Result<(), StoreError> {
        self.slot_file.release_zeros();
        self.erase_evidence(|_| true)
    }

    fn erase_evidence(&mut self, is_erased: impl Fn(&Evidence) -> bool) -> Result<(), StoreError> {
        self.slot_file.release_evidence(self.evidence.extract_if(.., |item| is_erased(item)));
        let is_unused = |index: &usize, _: &mut PathBuf| {
            self.evidence.iter().all(|evidence| evidence.location != Location::File(*index))
        };
        let mut result = Ok(());
        for (index, path) in Vec::from_iter(self.set_aside_paths.extract_if(.., is_unused)) {
            let removal = remove_file_if_present(&path).and_then(|()| sync_parent_directory(&path));
            if removal.is_err() {
                let location = Location::File(index);
                self.evidence.push(Evidence { location, content: Content::InaccessibleFile });
                self.set_aside_paths.insert(index, path);
            }
            result = result.and(removal);
        }
        self.sync_erasures().and(result)
    }

    /// Returns what the set-aside file at `path` holds. Its sequence numbers are unrelated to those
    /// of the share file.
    fn examine_file(&self, path: &Path) -> io::Result<Vec<Content>> {
        let file = File::open(path)?;
        file.evict_cache(0..file.get_length()?);
        if read_header(&file)
            .is_some_and(|header| header.check_matches(&self.header, path).is_err())
        {
            return Ok(vec![Content::ForeignFile]);
        }
        let scanner = Scanner::from_file(&file, &self.slot_file.cipher)?;
        let items = identify_blocks(scanner, |header| {
            (!header.is_tombstone()).then_some(Content::Record(header.key))
        })?;
        Ok(items.into_iter().filter_map(|(_, content)| content).collect())
    }
}

impl SlotFile {
    /// Reads the quarantined blocks again.
    pub(super) fn examine_quarantine(&mut self) -> io::Result<Vec<Evidence>> {
        let deletions: BTreeSet<_> =
            self.tombstones.values().map(|header| (header.key, header.sequence)).collect();
        // The loaded record of a key can be older than its quarantined one.
        let classify_record = |&RecordHeader { key, sequence, .. }: &RecordHeader| {
            let is_outdated = self.index.get(&key).is_some_and(|entry| entry.sequence >= sequence)
                || deletions.range((key, sequence)..=(key, u64::MAX)).next().is_some();
            Some(if is_outdated { Content::Record(key) } else { Content::UnloadedRecord })
        };
        let (mut runs, mut items) = (Vec::new(), Vec::new());
        for &first_block in &self.quarantine {
            append_extent(&mut runs, Extent { first_block, block_count: 1 });
        }
        for mut run in runs {
            // Only the free block before it identifies a remnant.
            if self.free_space.find_extent(run.first_block - 1).is_some() {
                run = Extent { first_block: run.first_block - 1, block_count: run.block_count + 1 };
            }
            self.file.evict_cache(run.align_outward().get_byte_range());
            let scanner = Scanner::new(&*self.file, &self.cipher, run.get_blocks());
            items.extend(identify_blocks(scanner, classify_record)?);
        }
        items.retain(|(extent, _)| self.quarantine.range(extent.get_blocks()).next().is_some());
        let evidence = items.into_iter().map(|(extent, content)| Evidence {
            location: Location::Blocks(extent),
            content: content.unwrap_or(Content::Unidentified),
        });
        // A neighbor that could not be relocated may be readable by now.
        self.obsolete_extents.append(&mut self.deferred_erasures);
        Ok(evidence.collect())
    }

    /// Schedules the erasure of the blocks of `evidence`.
    pub(super) fn release_evidence(&mut self, evidence: impl IntoIterator<Item = Evidence>) {
        for Evidence { location, .. } in evidence {
            if let Location::Blocks(extent) = location {
                self.release_blocks(extent);
            }
        }
    }

    fn release_blocks(&mut self, extent: Extent) {
        let mut runs = Vec::new();
        for first_block in extent.get_blocks().filter(|block| self.quarantine.remove(block)) {
            append_extent(&mut runs, Extent { first_block, block_count: 1 });
        }
        self.obsolete_extents.extend(runs);
    }
}

/// Splits the blocks of `scanner` into intact records, whose content `classify_record` returns,
/// damaged records and runs of other damage. Zeros are damage: they can be a misread record.
fn identify_blocks(
    mut scanner: Scanner<'_>,
    classify_record: impl Fn(&RecordHeader) -> Option<Content>,
) -> io::Result<Vec<(Extent, Option<Content>)>> {
    let mut items = Vec::<(Extent, _)>::new();
    // The length of a damaged record is unauthenticated, so it also ends at the next header.
    let mut damaged_record_end = 0;
    while let Some((extent, content)) = scanner.read_next_extent()? {
        match content {
            ExtentContent::Record(header, _) => {
                damaged_record_end = 0;
                items.push((extent, classify_record(&header)));
            }
            ExtentContent::Damaged(Some(header)) => {
                damaged_record_end = extent.first_block + header.count_blocks();
                items.push((extent, Some(Content::Record(header.key))));
            }
            ExtentContent::Remnant => items.push((extent, Some(Content::Remnant))),
            ExtentContent::Damaged(None) | ExtentContent::Zeros | ExtentContent::Free => {
                let is_empty = matches!(content, ExtentContent::Free);
                let content = (!is_empty).then_some(Content::Unidentified);
                let is_continuation = is_empty || extent.first_block < damaged_record_end;
                match items.last_mut() {
                    Some(last) if is_continuation || last.1 == content => last.0.block_count += 1,
                    _ => items.push((extent, content)),
                }
            }
        }
    }
    Ok(items)
}
