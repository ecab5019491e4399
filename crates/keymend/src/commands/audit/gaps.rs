//! Joins the parts of a log that different directories hold, and finds the lines that none has.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use keymend_crypto::identity::PublicKey;
use keymend_store::audit::ChainHead;

use crate::approval::format_timestamp;

/// Consecutive files of one directory.
pub struct Segment {
    pub directory: PathBuf,
    pub start: ChainHead,
    /// The signer and the time of its first checkpoint.
    pub first_checkpoint: Option<(PublicKey, u64)>,
}

#[derive(Default)]
pub struct LogCoverage {
    pub segments: Vec<Segment>,
    /// Where each intact file ends. The hash identifies its log.
    pub file_ends: BTreeSet<ChainHead>,
}

impl LogCoverage {
    /// Describes each segment that continues no file, unless it is the oldest of its signer and
    /// starts before `since_ms`.
    pub fn describe_gaps(&self, since_ms: u64) -> impl Iterator<Item = String> {
        let mut first_sequences = BTreeMap::new();
        for Segment { start, first_checkpoint, .. } in &self.segments {
            let signer = first_checkpoint.map(|(signer, _)| signer);
            let sequence = first_sequences.entry(signer).or_insert(start.sequence);
            *sequence = start.sequence.min(*sequence);
        }
        let has_gap = |Segment { start, .. }: &&Segment| {
            start.sequence > 0 && !self.file_ends.contains(start)
        };
        self.segments.iter().filter(has_gap).filter_map(move |segment| {
            let Segment { directory, start: ChainHead { sequence, .. }, .. } = segment;
            let gap =
                format!("no log has the lines before sequence number {sequence} of {directory:?}");
            match segment.first_checkpoint {
                Some((signer, time_ms)) if first_sequences[&Some(signer)] == *sequence => {
                    let since = format_timestamp(time_ms.saturating_add(1000));
                    (time_ms >= since_ms).then(|| {
                        format!("{gap}; add its archive, or pass --since {since} or later")
                    })
                }
                _ => Some(gap),
            }
        })
    }
}
