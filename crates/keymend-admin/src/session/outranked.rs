//! P10: revocations and disablings that lose to an earlier change, which their cluster file lacked.

use std::collections::BTreeMap;

use keymend_crypto::identity::PublicKey;
use keymend_types::KeyId;
use keymend_types::cluster::{ClusterState, Record};

use crate::description::describe_record;
use crate::{Refusal, Result};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Client(PublicKey),
    Key(KeyId),
}

struct SubmittedRecord {
    record: Record,
    sequence: u64,
    /// `None` in a change of release 0.1.0.
    submitted_at_ms: Option<u64>,
    is_restriction: bool,
}

/// Fails if the last change of a client or a key is a restriction that is not in force.
pub fn check_outranked_restrictions(state: &ClusterState) -> Result<()> {
    let mut histories = BTreeMap::<Subject, Vec<SubmittedRecord>>::new();
    for signed in state.get_changes().values() {
        let change = signed.parse_body()?;
        let is_restriction = change.is_restriction();
        let submitted_at_ms =
            signed.submission.as_ref().map(|submission| submission.submitted_at_ms);
        for record in change.get_records().iter().cloned() {
            let (subject, sequence) = match &record {
                Record::Client(client) => (Subject::Client(client.public_key), client.sequence),
                Record::KeyStatus(key) => (Subject::Key(key.key_id), key.sequence),
                _ => continue,
            };
            let entry = SubmittedRecord { record, sequence, submitted_at_ms, is_restriction };
            histories.entry(subject).or_default().push(entry);
        }
    }
    let effects: Vec<_> = (histories.values().filter_map(|history| find_last_restriction(history)))
        .filter(|record| !state.is_record_in_force(record))
        .flat_map(|record| describe_record(record, state))
        .collect();
    ensure!(effects.is_empty(), Refusal::OutrankedRestrictions { effects });
    Ok(())
}

/// Returns the last record of one subject's `history`, if that is a restriction that nobody ended.
fn find_last_restriction(history: &[SubmittedRecord]) -> Option<&Record> {
    let get_order = |entry: &&SubmittedRecord| (entry.submitted_at_ms, entry.sequence);
    let mut last = history.iter().max_by_key(get_order)?;
    while last.is_restriction {
        // A record that can have no other predecessor is later, whatever its submitter's clock said.
        let is_unique = history.iter().filter(|entry| entry.sequence == last.sequence).count() == 1;
        let successors = (history.iter())
            .filter(|entry| is_unique && entry.record.can_follow_restriction(last.sequence));
        let Some(successor) = successors.max_by_key(get_order) else { return Some(&last.record) };
        last = successor;
    }
    None
}

#[cfg(test)]
mod tests {
    use keymend_types::cluster::{KeyStatus, KeyStatusRecord};

    use super::*;

    fn build_entry(sequence: u64, status: KeyStatus, time_ms: u64) -> SubmittedRecord {
        SubmittedRecord {
            record: Record::KeyStatus(KeyStatusRecord { key_id: KeyId::MIN, sequence, status }),
            sequence,
            submitted_at_ms: Some(time_ms),
            is_restriction: status == KeyStatus::Disabled,
        }
    }

    #[test]
    fn successor_from_a_slow_clock_ends_a_disabling() {
        let schedule = KeyStatus::PendingDestruction { not_before_ms: 0 };
        for (sequence, status, is_ended) in [
            (1_000_001, KeyStatus::Enabled, true),
            (1_001_000_000, schedule, true),
            (1_000_000_000, schedule, false),
        ] {
            let history =
                [build_entry(1_000_000, KeyStatus::Disabled, 2), build_entry(sequence, status, 1)];
            assert_eq!(find_last_restriction(&history).is_none(), is_ended, "sequence {sequence}");
        }
    }

    #[test]
    fn repeated_disabling_from_a_slow_clock_is_the_last_one_until_its_end() {
        let mut history = vec![build_entry(1_000_000, KeyStatus::Disabled, 9)];
        for count in 2..=3 {
            history.push(build_entry(count * 1_000_000, KeyStatus::Disabled, count));
        }
        history.push(build_entry(3_000_001, KeyStatus::Enabled, 4));
        assert_eq!(find_last_restriction(&history), None);
        assert_eq!(find_last_restriction(&history[..3]), Some(&history[2].record));
    }

    mod known_issues {
        use super::*;

        /// The disabling was made last, without the other two records.
        #[test]
        #[should_panic(expected = "known issue: a slow clock hides an outranked disabling")]
        fn outranked_disabling_from_a_slow_clock_is_found() {
            let history = [
                build_entry(1_000_000_000, KeyStatus::PendingDestruction { not_before_ms: 0 }, 2),
                build_entry(1_000_000_001, KeyStatus::Enabled, 3),
                build_entry(1_000_000, KeyStatus::Disabled, 1),
            ];
            assert!(
                find_last_restriction(&history).is_some(),
                "known issue: a slow clock hides an outranked disabling"
            );
        }

        #[test]
        #[should_panic(expected = "known issue: a slow clock hides the end of two disablings")]
        fn enabling_from_a_slow_clock_ends_concurrent_disablings() {
            let history = [
                build_entry(1_000_000, KeyStatus::Disabled, 2),
                build_entry(1_000_000, KeyStatus::Disabled, 3),
                build_entry(1_000_001, KeyStatus::Enabled, 1),
            ];
            assert!(
                find_last_restriction(&history).is_none(),
                "known issue: a slow clock hides the end of two disablings"
            );
        }
    }
}
