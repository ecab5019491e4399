//! T12: the merge of entries, and the changes that a node takes without one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use super::{LogEntry, StoredEntry, VotePhase};
use crate::ChangeDigest;
use crate::cluster::layout::Placement;
use crate::cluster::{
    Approval, Change, ChangeError, ClusterState, KeyStatus, MergeOutcome, Record, SignedChange,
};

/// The uncommitted changes that a merge takes once the log has an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Every valid one. This is for clients, and for a node's own disk and cluster file.
    All,
    /// Those for which [`Change::is_pending_kind`] holds.
    Pending,
    /// Those of them that replace or move no node.
    PendingWithoutReplacements,
}

type Bodies<'a> = BTreeMap<ChangeDigest, &'a SignedChange>;
/// The entries that are not in the log yet, parents first.
type NewEntries<'a> = BTreeMap<(u64, ChangeDigest), (LogEntry, &'a SignedChange)>;

impl Change {
    /// T12: returns whether this takes effect before its commit, and so needs no quorum of nodes: it
    /// only restricts signing, confirms a process, or replaces or moves nodes.
    pub fn is_pending_kind(&self) -> bool {
        let is_pending = |record: &Record| match record {
            Record::Client(_) | Record::KeyStatus(_) | Record::Freeze(_) => record.is_restriction(),
            Record::Policy(policy) => policy.replaces.is_empty(),
            Record::CarriedRestriction(_) | Record::ConfirmState(_) => true,
            record => record.is_part_of_replacement(),
        };
        matches!(self, Self::Records { records, .. } if records.iter().all(is_pending))
    }

    /// P10: returns whether a command withholds this after a restore, unless the operator repeats it.
    fn is_irreversible(&self) -> bool {
        self.get_records().iter().any(|record| match record {
            Record::KeyStatus(key) => key.status == KeyStatus::Destroyed,
            record => matches!(record, Record::Incarnation(_) | Record::RetireLayout(_)),
        })
    }

    /// A rotation counts, because a later certificate can need a pending replacement that only the
    /// new operators approved.
    fn can_change_voters(&self) -> bool {
        let names_voters = |record| matches!(record, &Record::Layout(_) | &Record::Incarnation(_));
        matches!(self, Self::Rotation { .. }) || self.get_records().iter().any(names_voters)
    }
}

/// What any change of an entry does, which decides the certificates that the log keeps.
#[derive(Default)]
struct ChangeKinds {
    can_change_voters: bool,
    is_irreversible: bool,
}

impl ChangeKinds {
    fn add_change(&mut self, change: &Change) {
        self.can_change_voters |= change.can_change_voters();
        self.is_irreversible |= change.is_irreversible();
    }
}

impl Record {
    fn is_part_of_replacement(&self) -> bool {
        match self {
            Self::Node(node) => !node.removed,
            Self::Incarnation(_) => true,
            record => record.is_risk_acceptance(),
        }
    }
}

/// Returns the pending replacements among `changes` whose keys have signed one of `entries`.
fn select_voter_approvals(entries: &NewEntries<'_>, changes: &[SignedChange]) -> Vec<SignedChange> {
    let votes = entries.values().flat_map(|(_, signed)| &signed.approvals);
    let keys: BTreeSet<_> = votes.map(|vote| vote.operator).collect();
    let approves_voter = |record: &Record| matches!(record, Record::Incarnation(approval) if keys.contains(&approval.public_key));
    let is_selected = |change: Change| {
        change.is_pending_kind() && change.get_records().iter().any(approves_voter)
    };
    let changes = changes.iter().filter(|_| !keys.is_empty());
    changes.filter(|signed| signed.parse_body().is_ok_and(is_selected)).cloned().collect()
}

impl ClusterState {
    /// Applies the certified entries among `items` with their changes, and passes the other changes
    /// that `admission` allows to `merge_uncommitted`.
    pub(in crate::cluster) fn merge_with_log(
        &mut self,
        items: &[SignedChange],
        admission: Admission,
        merge_uncommitted: impl Fn(&mut Self, &[SignedChange]) -> MergeOutcome,
    ) -> MergeOutcome {
        let (mut outcome, mut bodies) = (MergeOutcome::default(), Bodies::new());
        let (mut entries, mut changes) = (NewEntries::new(), Vec::new());
        for signed in items {
            let digest = signed.compute_digest();
            if !signed.is_entry() {
                bodies.insert(digest, signed);
                changes.push((digest, signed));
            } else if self.get_log_entry(&digest).is_none() {
                match signed.parse_entry() {
                    Ok(entry) => drop(entries.insert((entry.index, digest), (entry, signed))),
                    Err(error) => outcome.refused.push((digest, error)),
                }
            }
        }
        // A certificate can need a pending replacement, which can need an earlier entry's rotation.
        loop {
            let mut refused =
                self.merge_entries(&mut entries, &bodies, admission, &mut outcome.accepted);
            let mut admitted = Vec::new();
            for (digest, signed) in &changes {
                match self.admit_uncommitted(digest, signed, admission) {
                    Ok(true) => admitted.push((*signed).clone()),
                    Ok(false) => {}
                    Err(error) => refused.push((*digest, error)),
                }
            }
            // T11: the voters come first, because an uncommitted rotation can omit their approvals.
            let approvals = select_voter_approvals(&entries, &admitted);
            let merged = (!approvals.is_empty())
                .then(|| merge_uncommitted(self, &approvals))
                .filter(|merged| !merged.accepted.is_empty())
                .unwrap_or_else(|| merge_uncommitted(self, &admitted));
            let is_last = entries.is_empty() || merged.accepted.is_empty();
            outcome.accepted.extend(merged.accepted);
            if is_last {
                outcome.refused.extend(merged.refused.into_iter().chain(refused));
                return outcome;
            }
        }
    }

    /// Returns whether `signed` is new, and may take effect without an entry in the same merge.
    fn admit_uncommitted(
        &self,
        digest: &ChangeDigest,
        signed: &SignedChange,
        admission: Admission,
    ) -> Result<bool, ChangeError> {
        if self.get_portable_change(digest).is_some_and(|known| known == signed)
            || self.changes.contains_key(digest)
        {
            return Ok(false);
        }
        if self.is_committed(digest) {
            // T6: the new quorum can approve an omitted change of an earlier release again.
            return Ok(self.chain.get_newest_link().authorize_change(digest, signed).is_ok());
        }
        if admission == Admission::All || self.log.is_empty() || self.is_carried(digest) {
            return Ok(true);
        }
        let change = signed.parse_body()?;
        let is_replacement = change.get_records().iter().any(Record::is_part_of_replacement);
        let is_pending = change.is_pending_kind();
        if is_pending && (!is_replacement || admission == Admission::Pending) {
            return Ok(true);
        }
        // The caller distinguishes a change of the operators from any other.
        self.chain.clone().admit_change(&(*digest, signed, change))?;
        // `TooFewPeers` defers the link's merge, so it is only for a change that more peers would admit.
        Err(if is_pending { ChangeError::TooFewPeers } else { ChangeError::Uncommitted })
    }

    /// Moves each of `entries` into the log that has a certificate, or a descendant with one.
    /// Returns why the others remain.
    fn merge_entries(
        &mut self,
        entries: &mut NewEntries<'_>,
        bodies: &Bodies<'_>,
        admission: Admission,
        accepted: &mut Vec<SignedChange>,
    ) -> Vec<(ChangeDigest, ChangeError)> {
        let certified = entries.iter().filter(|(_, (_, signed))| !signed.approvals.is_empty());
        let mut errors = BTreeMap::new();
        for key in certified.map(|(key, _)| *key).collect::<Vec<_>>() {
            if let Err(error) =
                self.merge_certified_entry(key, entries, bodies, admission, accepted)
            {
                errors.insert(key.1, error);
            }
        }
        let describe_error = |(_, digest): &(u64, ChangeDigest)| {
            let error = errors.remove(digest);
            (*digest, error.unwrap_or(ChangeError::InvalidEntry("no certificate covers it")))
        };
        entries.keys().map(describe_error).collect()
    }

    /// Verifies the certificate of the entry `key`, and applies that entry and its new ancestors.
    fn merge_certified_entry(
        &mut self,
        key: (u64, ChangeDigest),
        entries: &mut NewEntries<'_>,
        bodies: &Bodies<'_>,
        admission: Admission,
        accepted: &mut Vec<SignedChange>,
    ) -> Result<(), ChangeError> {
        let Some((entry, signed)) = entries.get(&key) else { return Ok(()) };
        let verify_votes = |state: &Self| {
            let votes = state.verify_certificate(signed, entry.layout, VotePhase::Commit);
            votes.ok_or(ChangeError::InvalidEntry("it lacks the votes of a quorum of nodes"))
        };
        let mut votes = if self.log.is_empty() && entry.index == 0 {
            // Entry 0 lists the changes that name its voters. An empty log admits those anyway.
            let mut state = self.clone();
            state.apply_listed_changes(entry, signed, bodies, &mut Vec::new())?;
            verify_votes(&state)?
        } else {
            verify_votes(self)?
        };
        let (mut missing, mut run) = (BTreeSet::from([key.1]), Vec::new());
        for (other_key, (entry, _)) in entries.range(..=key).rev() {
            if missing.remove(&other_key.1) {
                let parents = entry.parents.iter().copied();
                missing.extend(parents.filter(|parent| self.get_log_entry(parent).is_none()));
                run.push(*other_key);
            }
        }
        // A node stores an entry only with a certificate that covers it, which its peers need too.
        let backup = (run.len() > 1 && admission != Admission::All).then(|| self.clone());
        let (accepted_count, mut changes_voters) = (accepted.len(), false);
        for other_key in run.iter().rev() {
            let (entry, signed) = &entries[other_key];
            let votes = if *other_key == key { std::mem::take(&mut votes) } else { Vec::new() };
            let result =
                self.apply_entry(entry, signed, votes, bodies, &mut changes_voters, accepted);
            if let Err(error) = result {
                if let Some(backup) = backup {
                    *self = backup;
                    accepted.truncate(accepted_count);
                }
                return Err(error);
            }
        }
        run.iter().for_each(|key| drop(entries.remove(key)));
        Ok(())
    }

    /// Applies `entry` and its changes, or nothing. `changes_voters` says whether an entry since the
    /// last certificate has a layout, an approval of a node or a rotation.
    fn apply_entry(
        &mut self,
        entry: &LogEntry,
        signed: &SignedChange,
        votes: Vec<Approval>,
        bodies: &Bodies<'_>,
        changes_voters: &mut bool,
        accepted: &mut Vec<SignedChange>,
    ) -> Result<(), ChangeError> {
        if self.get_log_entry(&signed.compute_digest()).is_some() {
            return Ok(());
        }
        let mut next_index = 0;
        for parent in &entry.parents {
            let parent = self.log.entries.get(parent);
            let parent = parent.ok_or(ChangeError::InvalidEntry("a parent is missing"))?;
            next_index = next_index.max(parent.index + 1);
        }
        if entry.index != next_index {
            return Err(ChangeError::InvalidEntry("its index does not follow its parents"));
        }
        if self.is_retired_before(entry) {
            return Err(ChangeError::InvalidEntry("an ancestor has retired its layout"));
        }
        let mut known_digests = entry.changes.clone();
        known_digests
            .retain(|key| self.changes.contains_key(key) || self.omitted.contains_key(key));
        let mut kinds = self.apply_listed_changes(entry, signed, bodies, accepted)?;
        // Entry 0 lists the whole earlier history, with the first layout, so that is not parsed again.
        if entry.index == 0 {
            *changes_voters = true;
            self.records.restrictions.mark_all_subjects();
            known_digests.clear();
        }
        for digest in &known_digests {
            let listed = self.changes.get(digest).or_else(|| self.omitted.get(digest));
            let Some(Ok(change)) = listed.map(SignedChange::parse_body) else { continue };
            self.records.restrictions.mark_subjects(change.get_records());
            kinds.add_change(&change);
        }
        *changes_voters |= kinds.can_change_voters;
        // The earlier entries must stay deliverable without this one.
        if kinds.is_irreversible {
            self.log.keep_parent_certificates(entry);
        }
        let signed = SignedChange { approvals: votes, ..signed.clone() };
        accepted.push(signed.clone());
        let (digest, keeps_certificate) = (signed.compute_digest(), *changes_voters);
        let stored =
            StoredEntry { signed, index: entry.index, end_offset: None, keeps_certificate };
        self.log.insert_entry(digest, entry, stored);
        if self.log.heads.len() > 1 {
            // T13: a branch can list a restriction at an earlier position than this state assumed.
            self.rebuild_records();
        }
        Ok(())
    }

    /// T11: returns whether an ancestor of `entry` has retired the layout whose members vote on it.
    fn is_retired_before(&self, entry: &LogEntry) -> bool {
        let ancestor_count = self.log.count_known_items(&Vec::from_iter(entry.parents.clone()));
        let has_ancestor = |digests: &Vec<ChangeDigest>| {
            let mut offsets = digests.iter().filter_map(|digest| self.log.get_offset(digest));
            offsets.any(|offset| offset < ancestor_count)
        };
        // The newest layout is active even if it is retired.
        let mut later_layouts =
            self.records.layout_changes.range((Excluded(entry.layout), Unbounded));
        self.records.retirements.get(&entry.layout).is_some_and(has_ancestor)
            && later_layouts.any(|(_, digests)| has_ancestor(digests))
    }

    /// Verifies and applies the new changes that `entry` lists, or none of them.
    ///
    /// T6: a change that only retired operators authorize becomes an omitted one.
    fn apply_listed_changes(
        &mut self,
        entry: &LogEntry,
        signed: &SignedChange,
        bodies: &Bodies<'_>,
        accepted: &mut Vec<SignedChange>,
    ) -> Result<ChangeKinds, ChangeError> {
        let (mut chain, mut parsed) = (self.chain.clone(), Vec::new());
        for digest in entry.changes.iter().collect::<BTreeSet<_>>() {
            if !self.changes.contains_key(digest) && !self.omitted.contains_key(digest) {
                let body = bodies.get(digest);
                let body = *body.ok_or(ChangeError::InvalidEntry("a listed change is missing"))?;
                parsed.push((*digest, body, body.parse_body()?));
            }
        }
        chain.sort_changes(&mut parsed);
        let mut verdicts = Vec::new();
        for change in &parsed {
            let result = chain.admit_change(change);
            let is_omitted = result.is_err() && chain.was_authorized(change);
            if !is_omitted {
                result?;
            }
            for record in change.2.get_records() {
                if let Record::Layout(layout) = record {
                    Placement::new(layout.clone())?;
                }
            }
            verdicts.push(is_omitted);
        }
        chain.verify_attempt(signed)?;
        if chain.digests.len() > self.chain.digests.len() {
            self.rotate_operators(chain);
        }
        let mut kinds = ChangeKinds::default();
        for ((digest, body, change), is_omitted) in parsed.into_iter().zip(verdicts) {
            accepted.push(body.clone());
            kinds.add_change(&change);
            self.records.restrictions.mark_subjects(change.get_records());
            if is_omitted {
                self.omitted.insert(digest, body.clone());
                continue;
            }
            if let Change::Records { records, .. } = change {
                self.records.apply_records(digest, records, false)?;
            }
            self.insert_change(digest, body);
        }
        Ok(kinds)
    }
}
