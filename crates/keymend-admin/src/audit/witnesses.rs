//! Finds the checkpoints that a node's peers have logged and that its own logs lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use keymend_crypto::identity::PublicKey;
use keymend_protocol::AuditCheckpoint;
use keymend_store::audit::Checkpoint;
use keymend_types::cluster::ClusterState;
use serde::Deserialize;

use super::find_checkpoint_signer;

/// A `summary` counts the events of a minute, and each of those waits for up to a minute. The third
/// minute covers late timers.
const SUMMARY_PERIOD_MS: u64 = 180_000;

/// The checkpoints of one process in one directory, between which no line is missing.
#[derive(Clone)]
pub struct CheckpointRun {
    pub signer: PublicKey,
    sequences: RangeInclusive<u64>,
    times_ms: RangeInclusive<u64>,
}

impl CheckpointRun {
    pub fn new(signer: PublicKey, sequence: u64, time_ms: u64) -> Self {
        Self { signer, sequences: sequence..=sequence, times_ms: time_ms..=time_ms }
    }

    pub fn add_checkpoint(&mut self, sequence: u64, time_ms: u64) {
        self.sequences = *self.sequences.start()..=sequence;
        self.times_ms = time_ms.min(*self.times_ms.start())..=time_ms.max(*self.times_ms.end());
    }
}

/// A period from which a log lacks signed lines.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MissingPeriod {
    /// The time of the log's last checkpoint before it.
    pub start_ms: Option<u64>,
    /// The time of the log's next checkpoint.
    pub end_ms: Option<u64>,
}

#[derive(Default)]
pub struct WitnessedCheckpoints {
    runs: BTreeMap<PublicKey, Vec<CheckpointRun>>,
    /// The time and the sequence number of each checkpoint that a peer has logged, by its signer.
    witnessed: BTreeMap<PublicKey, BTreeSet<(u64, u64)>>,
    /// The time of the last checkpoint in each `summary`, by its signer. The earlier ones are unknown.
    summaries_ms: BTreeMap<PublicKey, BTreeSet<u64>>,
}

/// A checkpoint in the log of its signer's peer.
pub struct PeerCheckpoint {
    pub checkpoint: AuditCheckpoint,
    /// Whether the peer only counted the checkpoints before it, because they exceeded their budget.
    is_summary: bool,
}

/// Returns the checkpoint in `text`, if that is a `peer_checkpoint` event with a node's signature, or
/// a `summary` of such events.
pub fn parse_peer_checkpoint(text: &str, state: &ClusterState) -> Option<PeerCheckpoint> {
    let (checkpoint, is_summary) = decode_peer_checkpoint(text)?;
    let AuditCheckpoint { sequence, previous_hash, time_ms, public_key, signature } = checkpoint;
    let (public_key, signature) = (public_key.0, signature.0);
    let message =
        Checkpoint { sequence, previous_hash, time_ms, public_key, signature }.encode_message();
    find_checkpoint_signer(state, &public_key, &message, &signature)?;
    Some(PeerCheckpoint { checkpoint, is_summary })
}

fn decode_peer_checkpoint(text: &str) -> Option<(AuditCheckpoint, bool)> {
    #[derive(Deserialize)]
    #[serde(tag = "event", rename_all = "snake_case")]
    enum Event {
        PeerCheckpoint { checkpoint: AuditCheckpoint },
        Summary { last_event: Box<Event> },
    }
    let kind = text.split_once(r#""event":"#)?.1;
    kind.strip_prefix(r#""peer_checkpoint""#).or(kind.strip_prefix(r#""summary""#))?;
    let (event, is_summary) = match serde_json::from_str(text).ok()? {
        Event::Summary { last_event } => (*last_event, true),
        event => (event, false),
    };
    let Event::PeerCheckpoint { checkpoint } = event else { return None };
    Some((checkpoint, is_summary))
}

impl WitnessedCheckpoints {
    pub fn add_runs(&mut self, runs: impl IntoIterator<Item = CheckpointRun>) {
        runs.into_iter().for_each(|run| self.runs.entry(run.signer).or_default().push(run));
    }

    pub fn add_peer_checkpoint(
        &mut self,
        PeerCheckpoint { checkpoint, is_summary }: &PeerCheckpoint,
    ) {
        if *is_summary {
            self.summaries_ms.entry(checkpoint.public_key).or_default().insert(checkpoint.time_ms);
        }
        let witnessed = self.witnessed.entry(checkpoint.public_key).or_default();
        witnessed.insert((checkpoint.time_ms, checkpoint.sequence));
    }

    /// Returns the periods in which `signer` made a checkpoint that its logs lack, or that its peer
    /// only counted. Returns none if no log of `signer` was read.
    pub fn list_missing_periods(&self, signer: &PublicKey) -> BTreeSet<MissingPeriod> {
        let Some((runs, witnessed)) = self.runs.get(signer).zip(self.witnessed.get(signer)) else {
            return BTreeSet::new();
        };
        let is_missing = |(time_ms, sequence): &&(u64, u64)| {
            !runs
                .iter()
                .any(|run| run.times_ms.contains(time_ms) && run.sequences.contains(sequence))
        };
        let bounds_ms = runs.iter().flat_map(|run| [*run.times_ms.start(), *run.times_ms.end()]);
        let find_period = |(time_ms, _): &(u64, u64)| MissingPeriod {
            start_ms: bounds_ms.clone().filter(|bound_ms| bound_ms < time_ms).max(),
            end_ms: bounds_ms.clone().filter(|bound_ms| bound_ms >= time_ms).min(),
        };
        let summaries_ms = self.summaries_ms.get(signer).into_iter().flatten();
        let summarized_periods = summaries_ms.map(|time_ms| MissingPeriod {
            start_ms: find_period(&(time_ms.saturating_sub(SUMMARY_PERIOD_MS), 0)).start_ms,
            end_ms: Some(*time_ms),
        });
        witnessed.iter().filter(is_missing).map(find_period).chain(summarized_periods).collect()
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::Signature;
    use keymend_protocol::{AuditEvent, NodeId};

    use super::*;

    #[test]
    fn period_of_summarized_checkpoints_is_missing() {
        let (public_key, previous_hash) = (PublicKey([1; 32]), [0; 32]);
        let (sequence, time_ms, signature) = (20, 500_000, Signature([0; 64]));
        let checkpoint =
            AuditCheckpoint { sequence, previous_hash, time_ms, public_key, signature }.into();
        let last_event = AuditEvent::PeerCheckpoint { node_id: NodeId(1), checkpoint }.into();
        let text = serde_json::to_string(&AuditEvent::Summary { count: 2, last_event }).unwrap();
        let (checkpoint, is_summary) = decode_peer_checkpoint(&text).unwrap();
        let mut checkpoints = WitnessedCheckpoints::default();
        checkpoints.add_peer_checkpoint(&PeerCheckpoint { checkpoint, is_summary });
        let runs = [(5, 100_000), (10, 400_000), (sequence, time_ms)];
        checkpoints.add_runs(runs.map(|run| CheckpointRun::new(public_key, run.0, run.1)));
        let expected = MissingPeriod { start_ms: Some(100_000), end_ms: Some(time_ms) };
        assert_eq!(checkpoints.list_missing_periods(&public_key), [expected].into());
    }

    #[test]
    fn checkpoint_is_missing_unless_one_run_has_its_time_and_sequence_number() {
        let public_key = PublicKey([1; 32]);
        // The log was restored to sequence number 20, and continued at 500 ms.
        let runs = [[(10, 100), (20, 200)], [(22, 500), (40, 600)]].map(|[first, last]| {
            let mut run = CheckpointRun::new(public_key, first.0, first.1);
            run.add_checkpoint(last.0, last.1);
            run
        });
        for (sequence, time_ms, expected) in [
            (10, 100, None),
            (30, 550, None),
            (40, 600, None),
            (5, 50, Some((None, Some(100)))),
            (30, 300, Some((Some(200), Some(500)))),
            (90, 550, Some((Some(500), Some(600)))),
            (50, 700, Some((Some(600), None))),
        ] {
            let mut checkpoints = WitnessedCheckpoints::default();
            let (previous_hash, signature) = ([0; 32], Signature([0; 64]));
            let checkpoint =
                AuditCheckpoint { sequence, previous_hash, time_ms, public_key, signature };
            checkpoints.add_peer_checkpoint(&PeerCheckpoint { checkpoint, is_summary: false });
            assert!(checkpoints.list_missing_periods(&public_key).is_empty());
            checkpoints.add_runs(runs.clone());
            let expected = expected.map(|(start_ms, end_ms)| MissingPeriod { start_ms, end_ms });
            assert_eq!(
                checkpoints.list_missing_periods(&public_key),
                expected.into_iter().collect()
            );
        }
    }
}
