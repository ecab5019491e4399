//! T13: a revocation or a disabling outranks every record that precedes it in the log.
//!
//! One that was made from an outdated cluster file can have a lower sequence number than a grant or an
//! enabling. It then counts as if it had been proposed after that record, so no clock orders anything.

use std::collections::BTreeSet;

use keymend_crypto::identity::PublicKey;

use super::log::{Log, LogPosition};
use super::shared_map::{MutableMap, SharedMap};
use super::view::RecordView;
use super::{ClientRecord, ClusterState, KeyStatus, KeyStatusRecord, RESTRICTION_STEP, Record};
use crate::{ChangeDigest, KeyId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Client(PublicKey),
    Key(KeyId),
}

#[derive(Clone, Copy, Debug)]
struct RankedRecord {
    /// The record's change, and the original of an adoption.
    changes: [ChangeDigest; 2],
    sequence: u64,
    effect: Effect,
}

/// At one position, restrictions come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Restriction,
    Permit,
    /// A schedule or a destruction. An outdated disabling must not cancel it (T7).
    Destruction,
}

/// The records of clients and key statuses in the valid changes.
#[derive(Clone, Debug, Default)]
pub(super) struct RestrictionTable {
    histories: SharedMap<Subject, Vec<RankedRecord>>,
    /// The subjects with a new record or position.
    changed_subjects: BTreeSet<Subject>,
}

/// Returns the subject and the sequence number of `record`, if it permits or forbids signing.
fn find_subject(record: &Record) -> Option<(Subject, u64)> {
    match record {
        Record::Client(client) => Some((Subject::Client(client.public_key), client.sequence)),
        Record::KeyStatus(key) => Some((Subject::Key(key.key_id), key.sequence)),
        _ => None,
    }
}

impl RestrictionTable {
    pub(super) fn insert_record(&mut self, changes: [ChangeDigest; 2], record: &Record) {
        if let Some((subject, sequence)) = find_subject(record) {
            let effect = match record {
                _ if record.is_restriction() => Effect::Restriction,
                Record::KeyStatus(key) if key.status != KeyStatus::Enabled => Effect::Destruction,
                _ => Effect::Permit,
            };
            let ranked = RankedRecord { changes, sequence, effect };
            match self.histories.get_mut(&subject) {
                Some(history) => history.push(ranked),
                None => self.histories.insert_value(subject, vec![ranked]),
            }
            self.changed_subjects.insert(subject);
        }
    }

    /// Notes that the change with `records` has got a position.
    pub(super) fn mark_subjects(&mut self, records: &[Record]) {
        self.changed_subjects.extend(records.iter().filter_map(find_subject).map(|(key, _)| key));
    }

    /// Notes that every change has got a position.
    pub(super) fn mark_all_subjects(&mut self) {
        self.changed_subjects.extend(self.histories.keys());
    }
}

/// The effect of the order of the log on the records of one subject.
#[derive(Default)]
struct Ranking {
    /// The sequence number with which the restrictions end what precedes them, if their own do not.
    raised_sequence: Option<u64>,
    /// The restrictions after the last other record that have left the sequence number unchanged.
    repetition_count: u64,
}

fn rank_records(history: &[RankedRecord], log: &Log) -> Ranking {
    const UNCOMMITTED: LogPosition = (u64::MAX, 0);
    let get_position = |record: &RankedRecord| {
        let positions = record.changes.iter().filter_map(|digest| log.get_position(digest));
        positions.min().unwrap_or(UNCOMMITTED)
    };
    let mut records: Vec<_> = history.iter().map(|record| (get_position(record), record)).collect();
    records.sort_by_key(|(position, record)| (*position, record.effect, record.sequence));
    let (mut highest_permit, mut highest_destruction, mut highest) = (0, 0, 0);
    let mut ranking = Ranking::default();
    for (_, &RankedRecord { mut sequence, effect, .. }) in records {
        match effect {
            Effect::Permit => highest_permit = highest_permit.max(sequence),
            Effect::Destruction => highest_destruction = highest_destruction.max(sequence),
            Effect::Restriction
                if sequence < highest_permit && highest_destruction <= highest_permit =>
            {
                sequence = highest_permit.saturating_add(RESTRICTION_STEP);
                ranking.raised_sequence = Some(sequence);
            }
            Effect::Restriction => {}
        }
        match (effect, sequence > highest) {
            (Effect::Restriction, false) => ranking.repetition_count += 1,
            (Effect::Permit | Effect::Destruction, true) => ranking.repetition_count = 0,
            _ => {}
        }
        highest = highest.max(sequence);
    }
    ranking
}

impl ClusterState {
    /// Returns the highest number that the operators have signed for the client or key of `record`.
    /// A raised number can be higher, and falls again if a fork lists its restriction earlier.
    pub fn find_signed_sequence(&self, record: &Record) -> Option<u64> {
        let history = self.records.restrictions.histories.get(&find_subject(record)?.0)?;
        history.iter().map(|ranked| ranked.sequence).max()
    }

    /// Returns what a grant or an enabling of `subject` adds to its sequence number, so that every
    /// further restriction outdates it, even one that leaves the subject's number unchanged.
    pub(super) fn count_repeated_restrictions(&self, subject: Subject) -> u64 {
        let history = self.records.restrictions.histories.get(&subject);
        history.map_or(0, |history| rank_records(history, &self.log).repetition_count)
    }
}

impl RecordView {
    /// Merges a restriction with a higher sequence number for each outranked one.
    pub(super) fn raise_restrictions(&mut self, log: &Log) {
        for subject in std::mem::take(&mut self.restrictions.changed_subjects) {
            let history =
                self.restrictions.histories.get(&subject).filter(|records| records.len() > 1);
            let Some(sequence) =
                history.and_then(|history| rank_records(history, log).raised_sequence)
            else {
                continue;
            };
            match subject {
                Subject::Client(public_key) => {
                    let name = self.clients.values[&public_key].name.clone();
                    let (grants, expires_at_ms) = Default::default();
                    let record = ClientRecord { public_key, sequence, name, grants, expires_at_ms };
                    self.clients.insert_record(public_key, record, false);
                }
                Subject::Key(key_id) => {
                    let record = KeyStatusRecord { key_id, sequence, status: KeyStatus::Disabled };
                    self.key_statuses.insert_record(key_id, record, false);
                }
            }
        }
    }
}
