//! P10: which changes of a subject the approvers of a delayed change knew.
//!
//! Two branches of the log can have records with equal sequence numbers, so only the log shows that.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{Change, ClusterState, KeyStatus, LogEntry, Record, SignedChange};
use keymend_types::{ChangeDigest, KeyId, NodeId};

/// What a record with a sequence number sets. A policy or a lift names the changes that it ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Client(PublicKey),
    Key(KeyId),
    Node(NodeId),
    Layout,
    MoveRate,
    RecoverySet,
}

fn find_subject(record: &Record) -> Option<Subject> {
    Some(match record {
        Record::Client(client) => Subject::Client(client.public_key),
        Record::KeyStatus(key) => Subject::Key(key.key_id),
        Record::Node(node) => Subject::Node(node.node_id),
        Record::Incarnation(approval) => Subject::Node(approval.node_id),
        Record::Layout(_) => Subject::Layout,
        Record::MoveRate(_) => Subject::MoveRate,
        Record::RecoverySet(_) => Subject::RecoverySet,
        _ => return None,
    })
}

/// An index of the merged state, which has the log of the cluster file and that of the nodes.
pub(super) struct Ancestry {
    entries: BTreeMap<ChangeDigest, LogEntry>,
    /// The lowest index that has several entries.
    fork_index: u64,
    /// The lowest index at which each change is listed, with that entry.
    first_entries: BTreeMap<ChangeDigest, (u64, ChangeDigest)>,
    subject_changes: BTreeMap<Subject, Vec<ChangeDigest>>,
}

impl Ancestry {
    pub(super) fn new(state: &ClusterState, node_state: &ClusterState) -> Self {
        let (mut entries, mut indexes, mut fork_index) =
            (BTreeMap::new(), BTreeSet::new(), u64::MAX);
        let (mut first_entries, mut subject_changes) = (BTreeMap::new(), BTreeMap::new());
        for signed in state.list_log_changes() {
            let (digest, Ok(entry)) = (signed.compute_digest(), signed.parse_entry()) else {
                continue;
            };
            if !indexes.insert(entry.index) {
                fork_index = fork_index.min(entry.index);
            }
            for change in &entry.changes {
                let first = first_entries.entry(*change).or_insert((entry.index, digest));
                *first = (entry.index, digest).min(*first);
            }
            entries.insert(digest, entry);
        }
        // T6: a lost rotation omits the later changes of the nodes from the merged state.
        let omitted = (node_state.get_changes().iter())
            .filter(|(digest, _)| !state.get_changes().contains_key(digest));
        for (digest, signed) in state.get_changes().iter().chain(omitted) {
            for record in signed.parse_body().iter().flat_map(Change::get_records) {
                // T7: a cancellation outranks a destruction, also one that it did not know.
                if let Some(subject) = find_subject(record)
                    && !matches!(record, Record::KeyStatus(key) if key.status == KeyStatus::Destroyed)
                {
                    subject_changes.entry(subject).or_insert_with(Vec::new).push(*digest);
                }
            }
        }
        Self { entries, fork_index, first_entries, subject_changes }
    }

    /// Returns whether an entry lists the change `digest`.
    pub(super) fn is_committed(&self, digest: &ChangeDigest) -> bool {
        self.first_entries.contains_key(digest)
    }

    /// Returns a change of `node_state` that has a subject of `records`, which belong to `signed`, and
    /// that the approvers of `signed` did not know.
    pub(super) fn find_unknown_change(
        &self,
        signed: &SignedChange,
        records: &[Record],
        node_state: &ClusterState,
    ) -> Option<ChangeDigest> {
        let subjects = records.iter().filter_map(find_subject);
        let digests = subjects.filter_map(|subject| self.subject_changes.get(&subject)).flatten();
        let mut others =
            digests.filter(|digest| node_state.get_changes().contains_key(digest)).peekable();
        others.peek()?;
        let Some((_, entry)) = self.first_entries.get(&signed.compute_digest()) else {
            // The sequence numbers are checked too, so a wrong clock can only withhold a change.
            let get_time_ms = |signed: &SignedChange| Some(signed.submission?.submitted_at_ms);
            let own_ms = get_time_ms(signed)?;
            let is_later = |digest: &&ChangeDigest| {
                get_time_ms(&node_state.get_changes()[digest]) > Some(own_ms)
            };
            return others.find(is_later).copied();
        };
        let (common_count, branch_changes) = self.list_known_changes(entry);
        let is_known = |digest: &ChangeDigest| {
            branch_changes.contains(digest)
                || self.first_entries.get(digest).is_some_and(|(index, _)| *index < common_count)
        };
        others.find(|digest| !is_known(digest)).copied()
    }

    /// Returns the index below which every entry is `entry` or its ancestor, and the changes that
    /// `entry` and its other ancestors list.
    fn list_known_changes(&self, entry: &ChangeDigest) -> (u64, BTreeSet<ChangeDigest>) {
        let (mut open, mut changes) =
            (BTreeSet::from([(self.entries[entry].index, *entry)]), BTreeSet::new());
        while let Some((index, digest)) = open.pop_last() {
            if index < self.fork_index {
                return (index + 1, changes);
            }
            let LogEntry { parents, changes: listed, .. } = &self.entries[&digest];
            changes.extend(listed);
            open.extend(parents.iter().map(|parent| (self.entries[parent].index, *parent)));
        }
        (0, changes)
    }
}
