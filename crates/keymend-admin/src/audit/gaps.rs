//! Joins the parts of a log that different directories hold, and finds the lines that none has.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use crate::text::format_timestamp;
use keymend_crypto::THRESHOLD;
use keymend_crypto::identity::PublicKey;
use keymend_store::audit::ChainHead;
use keymend_types::cluster::{Change, ClusterState, Incarnation, Record};

use super::witnesses::{MissingPeriod, WitnessedCheckpoints};
use crate::text::format_list;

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
    pub file_starts: BTreeSet<ChainHead>,
    /// The end and the last checkpoint of each directory whose newest file is compressed. A node
    /// compresses only a file that has a successor.
    pub closed_ends: BTreeMap<ChainHead, (PublicKey, u64)>,
    pub witnessed: WitnessedCheckpoints,
    /// By the last checkpoint of each directory: whether one with that checkpoint has its log's end.
    complete_ends: BTreeMap<(PublicKey, u64), bool>,
    /// The time of the next checkpoint, by the last one before each start that found no ring.
    pub missing_rings: BTreeMap<(PublicKey, u64), u64>,
    /// The same by the start of a directory, if the previous checkpoint is in an archived file.
    pub starts_without_rings: BTreeMap<ChainHead, u64>,
    first_checkpoints_ms: BTreeMap<PublicKey, u64>,
    last_checkpoints_ms: BTreeMap<PublicKey, u64>,
    /// The time of the signer's next checkpoint, by each result of `list_uncontinued_ends`.
    resumptions_ms: BTreeMap<(PublicKey, u64), u64>,
}

impl LogCoverage {
    pub fn add_checkpoint(&mut self, signer: PublicKey, time_ms: u64) {
        let first_ms = self.first_checkpoints_ms.entry(signer).or_insert(time_ms);
        *first_ms = time_ms.min(*first_ms);
        let last_ms = self.last_checkpoints_ms.entry(signer).or_default();
        *last_ms = time_ms.max(*last_ms);
        for (_, next_ms) in self.resumptions_ms.range_mut((signer, 0)..(signer, time_ms)) {
            *next_ms = time_ms.min(*next_ms);
        }
    }

    /// Notes whether a directory whose last checkpoint is `last_checkpoint` has all later events.
    pub fn add_directory_end(&mut self, last_checkpoint: (PublicKey, u64), is_complete: bool) {
        *self.complete_ends.entry(last_checkpoint).or_default() |= is_complete;
    }

    /// Returns the period after the last checkpoint of `signer`, if the directories lack its events.
    fn find_missing_end(&self, signer: &PublicKey) -> Option<MissingPeriod> {
        let time_ms = *self.last_checkpoints_ms.get(signer)?;
        let is_complete = *self.complete_ends.get(&(*signer, time_ms))?;
        (!is_complete).then_some(MissingPeriod { start_ms: Some(time_ms), end_ms: None })
    }

    /// Returns the periods of the rings of `signer` that a start lacked. Another directory's ring does
    /// not end one, because it can be an earlier copy.
    fn list_missing_rings(&self, signer: PublicKey) -> impl Iterator<Item = MissingPeriod> {
        let archived = (self.starts_without_rings.iter())
            .filter_map(|(start, end_ms)| Some((self.closed_ends.get(start)?, end_ms)));
        (self.missing_rings.iter().chain(archived)).filter(move |((key, _), _)| *key == signer).map(
            |(&(_, start_ms), &end_ms)| MissingPeriod {
                start_ms: Some(start_ms),
                end_ms: Some(end_ms),
            },
        )
    }

    /// Returns the last checkpoint before each absent successor of a compressed file.
    fn list_uncontinued_ends(&self) -> impl Iterator<Item = (PublicKey, u64)> {
        let ends = self.closed_ends.iter().filter(|(end, _)| !self.file_starts.contains(end));
        ends.map(|(_, checkpoint)| *checkpoint)
    }

    /// Notes each such end whose signer has a later checkpoint, as after a restore from a backup.
    /// Returns whether there is one. Adding all checkpoints again then finds the earliest.
    pub fn find_resumed_logs(&mut self) -> bool {
        let ends = self.list_uncontinued_ends();
        let resumptions = ends.map(|end| (end, self.last_checkpoints_ms[&end.0]));
        self.resumptions_ms = resumptions.filter(|(end, last_ms)| end.1 < *last_ms).collect();
        !self.resumptions_ms.is_empty()
    }

    /// Returns when each former incarnation was replaced or removed, or 0 if nothing shows that time.
    fn list_end_times(&self, state: &ClusterState) -> BTreeMap<PublicKey, u64> {
        let mut end_times = BTreeMap::<PublicKey, u64>::new();
        for change in state.list_stored_changes() {
            let Ok(Change::Records { records, .. }) = change.parse_body() else { continue };
            for record in records {
                let (node_id, number, time_ms) = match record {
                    Record::Incarnation(Incarnation {
                        node_id,
                        number,
                        proposed_at_ms,
                        public_key,
                    }) => {
                        let start_ms = self.first_checkpoints_ms.get(&public_key).unwrap_or(&0);
                        (node_id, number, proposed_at_ms.max(*start_ms))
                    }
                    Record::Node(node) if node.removed => (node.node_id, u64::MAX, 0),
                    _ => continue,
                };
                let incarnations = state.get_incarnations().values();
                for former in
                    incarnations.filter(|other| other.node_id == node_id && other.number < number)
                {
                    let submission = change.get_verified_submission();
                    let time_ms = time_ms.max(submission.map_or(0, |other| other.submitted_at_ms));
                    let end_ms = end_times.entry(former.public_key).or_insert(time_ms);
                    *end_ms = time_ms.min(*end_ms);
                }
            }
        }
        end_times
    }

    /// T4: describes the logs that lack lines since `since_ms`, if they can be those of all 3 signers of
    /// a signature. One must precede a replacement or a restore, or lack its end or a checkpoint that a
    /// peer has.
    pub fn describe_absent_logs(
        &self,
        state: &ClusterState,
        since_ms: u64,
        until_ms: Option<u64>,
    ) -> Option<String> {
        let end_times = self.list_end_times(state);
        let (mut node_ids, mut last_end_ms) = (BTreeSet::new(), None);
        let mut outdated_since_ms = None::<u64>;
        for Incarnation { node_id, public_key, .. } in state.get_incarnations().values() {
            let replaced_at_ms = end_times.get(public_key).copied();
            let is_absent = !self.first_checkpoints_ms.contains_key(public_key);
            let mut periods = self.witnessed.list_missing_periods(public_key);
            periods.extend(self.find_missing_end(public_key));
            periods.extend(self.list_missing_rings(*public_key));
            periods.retain(|period| period.start_ms < Some(until_ms.unwrap_or(u64::MAX)));
            for MissingPeriod { start_ms, end_ms } in &periods {
                if let (Some(start_ms), None) = (start_ms, end_ms.or(replaced_at_ms)) {
                    outdated_since_ms = Some(outdated_since_ms.unwrap_or(u64::MAX).min(*start_ms));
                }
            }
            let gap_ends_ms = (self.list_uncontinued_ends())
                .filter(|(signer, time_ms)| {
                    signer == public_key && *time_ms < until_ms.unwrap_or(u64::MAX)
                })
                .map(|end| self.resumptions_ms.get(&end).copied().or(replaced_at_ms))
                .chain(is_absent.then_some(replaced_at_ms))
                .chain(periods.iter().map(|period| period.end_ms.or(replaced_at_ms)));
            for end_ms in gap_ends_ms.filter(|end_ms| end_ms.unwrap_or(u64::MAX) >= since_ms) {
                node_ids.insert(*node_id);
                last_end_ms = last_end_ms.max(end_ms);
            }
        }
        let remedies = [
            last_end_ms.map(|time_ms| {
                format!("--since {} or later", format_timestamp(time_ms.saturating_add(1000)))
            }),
            outdated_since_ms
                .map(|time_ms| format!("--until {} or earlier", format_timestamp(time_ms))),
        ];
        let remedies = Vec::from_iter(remedies.into_iter().flatten());
        (node_ids.len() >= THRESHOLD && !remedies.is_empty()).then(|| {
            format!(
                "logs of nodes {} are absent or lack their newest file or other lines, or .ring, as \
                 after a replacement, a removal, a restore or an earlier copy; add their files, or pass {}",
                format_list(&node_ids),
                remedies.join(" and ")
            )
        })
    }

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
