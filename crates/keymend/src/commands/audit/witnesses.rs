//! Finds the checkpoints that a node's peers have logged and that its own logs lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use keymend_crypto::identity::PublicKey;
use keymend_protocol::AuditCheckpoint;
use keymend_protocol::cluster::ClusterState;
use keymend_store::audit::Checkpoint;
use serde::Deserialize;

use super::find_checkpoint_signer;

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
}

/// Returns the checkpoint in `text`, if that is a `peer_checkpoint` event with a node's signature.
pub fn parse_peer_checkpoint(text: &str, state: &ClusterState) -> Option<AuditCheckpoint> {
    #[derive(Deserialize)]
    struct Event {
        checkpoint: AuditCheckpoint,
    }
    text.split_once(r#""event":"#)?.1.strip_prefix(r#""peer_checkpoint""#)?;
    let checkpoint = serde_json::from_str::<Event>(text).ok()?.checkpoint;
    let AuditCheckpoint { sequence, previous_hash, time_ms, public_key, signature } = checkpoint;
    let (public_key, signature) = (public_key.0, signature.0);
    let message =
        Checkpoint { sequence, previous_hash, time_ms, public_key, signature }.encode_message();
    find_checkpoint_signer(state, &public_key, &message, &signature).map(|_| checkpoint)
}

impl WitnessedCheckpoints {
    pub fn add_runs(&mut self, runs: impl IntoIterator<Item = CheckpointRun>) {
        runs.into_iter().for_each(|run| self.runs.entry(run.signer).or_default().push(run));
    }

    pub fn add_peer_checkpoint(&mut self, checkpoint: &AuditCheckpoint) {
        let witnessed = self.witnessed.entry(checkpoint.public_key).or_default();
        witnessed.insert((checkpoint.time_ms, checkpoint.sequence));
    }

    /// Returns the periods in which `signer` made a checkpoint that its logs lack. Returns none if
    /// no log of `signer` was read.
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
        witnessed.iter().filter(is_missing).map(find_period).collect()
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::Signature;

    use super::*;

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
            checkpoints.add_peer_checkpoint(&checkpoint);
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
