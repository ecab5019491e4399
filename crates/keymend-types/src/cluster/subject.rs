//! The merge rule of all records that have a sequence number.
//!
//! A record replaces its subject's records of lower rank, and the subject's value permits only what
//! every unreplaced record permits. No rank replaces an omitted record, which in turn replaces
//! nothing and grants nothing (T6). `journal/merge-rules.md` says why a record names no predecessor.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::shared_map::{MutableMap, SharedMap};
use super::{ClientRecord, KeyStatus, KeyStatusRecord, MoveRate, NodeRecord, OperatorName};
use crate::transfer::RecoverySet;

/// A record that sets the value of one subject. In a tie, the fields that forbid nothing are those
/// of the greatest record.
pub(super) trait SubjectRecord: Clone + Ord {
    /// Returns a value that is greater than that of every record which this one replaces.
    fn get_rank(&self) -> impl Ord + use<Self>;

    /// Removes what `other` forbids. Neither the order nor a repetition of calls may matter.
    fn restrict_to(&mut self, other: &Self);

    /// Merges another valid record of the same subject.
    fn merge_record(&mut self, mut other: Self) {
        match other.get_rank().cmp(&self.get_rank()) {
            Ordering::Less => {}
            Ordering::Greater => *self = other,
            Ordering::Equal => {
                if other > *self {
                    std::mem::swap(self, &mut other);
                }
                self.restrict_to(&other);
            }
        }
    }
}

impl SubjectRecord for NodeRecord {
    fn get_rank(&self) -> impl Ord + use<> {
        self.sequence
    }

    fn restrict_to(&mut self, other: &Self) {
        self.removed |= other.removed;
    }
}

impl SubjectRecord for MoveRate {
    fn get_rank(&self) -> impl Ord + use<> {
        self.sequence
    }

    fn restrict_to(&mut self, other: &Self) {
        self.keys_per_second = self.keys_per_second.min(other.keys_per_second);
    }
}

impl SubjectRecord for RecoverySet {
    fn get_rank(&self) -> impl Ord + use<> {
        self.sequence
    }

    /// X1: each set forbids exports to any other.
    fn restrict_to(&mut self, other: &Self) {
        if self != other {
            *self = Self { sequence: self.sequence, ..Self::default() };
        }
    }
}

impl SubjectRecord for ClientRecord {
    fn get_rank(&self) -> impl Ord + use<> {
        self.sequence
    }

    fn restrict_to(&mut self, other: &Self) {
        self.intersect_grants(other);
        self.expires_at_ms = self.expires_at_ms.into_iter().chain(other.expires_at_ms).min();
    }
}

impl SubjectRecord for OperatorName {
    fn get_rank(&self) -> impl Ord + use<> {
        self.sequence
    }

    /// A name forbids nothing.
    fn restrict_to(&mut self, _: &Self) {}
}

impl SubjectRecord for KeyStatusRecord {
    /// T7: a cancellation has the sequence number of the destruction that it replaces.
    fn get_rank(&self) -> impl Ord + use<> {
        (self.sequence, self.status != KeyStatus::Destroyed)
    }

    /// A schedule or a destruction forbids signing. The erasure is something that it permits.
    fn restrict_to(&mut self, other: &Self) {
        self.status = self.status.max(other.status.min(KeyStatus::Disabled));
    }
}

/// The records of one type, by subject.
#[derive(Clone, Debug)]
pub(super) struct SubjectMap<S, R, M = SharedMap<S, R>> {
    /// The merged valid records. The omitted ones count only after [`Self::restrict_values`].
    pub(super) values: M,
    /// The records of the omitted changes that are neither adopted nor lifted.
    pub(super) omitted: BTreeMap<S, Vec<R>>,
}

impl<S, R, M: Default> Default for SubjectMap<S, R, M> {
    fn default() -> Self {
        Self { values: M::default(), omitted: BTreeMap::new() }
    }
}

impl<S: Ord, R: SubjectRecord, M: MutableMap<S, R>> SubjectMap<S, R, M> {
    pub(super) fn insert_record(&mut self, subject: S, record: R, is_omitted: bool) {
        if is_omitted {
            return self.omitted.entry(subject).or_default().push(record);
        }
        match self.values.get_mut(&subject) {
            Some(value) => value.merge_record(record),
            None => self.values.insert_value(subject, record),
        }
    }

    pub(super) fn list_omitted(&self, subject: &S) -> &[R] {
        self.omitted.get(subject).map_or(&[], Vec::as_slice)
    }

    /// Applies the omitted records to `values`, for a type whose readers borrow that map.
    pub(super) fn restrict_values(&mut self) {
        for (subject, records) in &self.omitted {
            if let Some(value) = self.values.get_mut(subject) {
                records.iter().for_each(|omitted| value.restrict_to(omitted));
            }
        }
    }
}

impl<S: Ord + Clone, R: SubjectRecord> SubjectMap<S, R> {
    /// Returns the value of `subject`, or `default` if it has none, within the omitted records.
    pub(super) fn compute_value(&self, subject: &S, default: R) -> R {
        let mut value = self.values.get(subject).cloned().unwrap_or(default);
        self.list_omitted(subject).iter().for_each(|omitted| value.restrict_to(omitted));
        value
    }
}
