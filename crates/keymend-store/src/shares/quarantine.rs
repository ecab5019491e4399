//! D1: the blocks that were damaged at the start stay untouched until their keys are recovered.

use std::collections::BTreeSet;
use std::io;

use super::extent::{Extent, append_extent};
use super::record::RecordHeader;
use super::scanner::{ExtentContent, Scanner};
use super::slot_file::SlotFile;

/// What [`ShareStore::erase_damage`](super::ShareStore::erase_damage) has kept.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct DamageReport {
    /// The blocks that the device still cannot read.
    pub unreadable_block_count: usize,
    /// The intact records that no loaded one supersedes, in the share file or a set-aside file.
    pub unloaded_record_count: usize,
    /// The set-aside files of another cluster, node, sealing key or format version.
    pub foreign_file_count: usize,
}

impl SlotFile {
    /// Reads the quarantined blocks again, and schedules the erasure of those that can no longer
    /// be the only copy of a share.
    pub(super) fn release_quarantine(&mut self) -> io::Result<DamageReport> {
        let deletions: BTreeSet<_> =
            self.tombstones.values().map(|header| (header.key, header.sequence)).collect();
        // The loaded record of a key can be older than its quarantined one.
        let is_superseded = |&RecordHeader { key, sequence, .. }: &RecordHeader| {
            self.index.get(&key).is_some_and(|entry| entry.sequence >= sequence)
                || deletions.range((key, sequence)..=(key, u64::MAX)).next().is_some()
        };
        let mut report = DamageReport::default();
        let (mut kept_extents, mut released_extents) = (Vec::new(), Vec::new());
        for run in &self.quarantine {
            self.file.evict_cache(run.get_byte_range());
            let mut scanner = Scanner::new(&*self.file, &self.cipher, run.get_blocks());
            let mut verdicts = Vec::new();
            while let Some((mut extent, content)) = scanner.read_next_extent()? {
                extent.block_count =
                    extent.block_count.min(run.get_end_block() - extent.first_block);
                let is_kept = match content {
                    // The start of a record has its salt, without which the rest reveals nothing.
                    ExtentContent::Record(header, _) | ExtentContent::Damaged(Some(header))
                        if is_superseded(&header) =>
                    {
                        Some(false)
                    }
                    ExtentContent::Record(..) => Some(true),
                    ExtentContent::Damaged(_) | ExtentContent::Empty => None,
                };
                report.unloaded_record_count += usize::from(is_kept == Some(true));
                verdicts.push((extent, is_kept));
            }
            // No peer lists a key that is unreadable on all its holders, so a recovery proves
            // nothing about an unreadable block, or about the other parts of its record.
            let unreadable_count = scanner.count_unreadable_blocks(*run);
            report.unreadable_block_count += unreadable_count;
            for (extent, is_kept) in verdicts {
                match is_kept.unwrap_or(unreadable_count > 0) {
                    true => append_extent(&mut kept_extents, extent),
                    false => append_extent(&mut released_extents, extent),
                }
            }
        }
        self.quarantine = kept_extents;
        self.obsolete_extents.extend(released_extents);
        Ok(report)
    }

    /// Quarantines `extent`, which must not be free.
    pub(super) fn quarantine_extent(&mut self, extent: Extent) {
        append_extent(&mut self.quarantine, extent);
        self.has_unknown_sequences = true;
    }

    /// V5: raises `next_sequence` above that of every quarantined record, so that none replaces a
    /// later write when it becomes readable again.
    ///
    /// Any block can be unreadable, so the counter that survives is the length of the file. Each
    /// call raises the sequence by at least 2^40 over the previous call.
    pub(super) fn skip_unknown_sequences(&mut self) -> io::Result<()> {
        if self.has_unknown_sequences {
            self.grow_file()?;
            self.file.sync_writes()?;
            self.next_sequence = self.next_sequence.max(u64::from(self.block_count) << 32);
            self.has_unknown_sequences = false;
        }
        Ok(())
    }
}
