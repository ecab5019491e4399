//! What a node refuses in a submission although it accepts it as history, from a peer or its disk.
//!
//! That includes a change that has expired by the clock of the node (T10).
//!
//! Nothing in a change of release 0.1.0 shows whether a node stored it or it waited in a proposal
//! file. A submission is where the second kind enters the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{
    Admission, Change, ChangeError, ClusterState, Incarnation, MergeOutcome, Record, SignedChange,
};
use crate::{IncarnationDigest, NodeId};

type NewestIncarnations = BTreeMap<NodeId, (Incarnation, IncarnationDigest)>;

/// The changes of one submission, and the incarnations that were the newest before it.
pub(super) struct Submission<'a> {
    pub(super) changes: &'a [SignedChange],
    pub(super) initial_incarnations: Arc<NewestIncarnations>,
}

impl ClusterState {
    /// T10: like [`Self::merge_submission`], but refuses the new changes that have expired by `unix_ms`,
    /// and so may be abandoned or backdated.
    ///
    /// Restrictions do not expire. Neither do a rotation and the changes that it lists, which a node
    /// that missed it must take from anyone.
    pub fn merge_submission_at(
        &mut self,
        changes: &[SignedChange],
        unix_ms: u64,
        admission: Admission,
    ) -> MergeOutcome {
        self.merge_with_log(changes, admission, |state, changes| {
            state.merge_unexpired(changes, unix_ms)
        })
    }

    /// T7: checks that `record` fences no incarnation without having a higher number.
    pub(super) fn check_incarnation_tie(&self, record: &Record) -> Result<(), ChangeError> {
        check_tie(record, &self.records.newest_incarnations, &self.records.newest_incarnations)
    }

    fn merge_unexpired(&mut self, changes: &[SignedChange], unix_ms: u64) -> MergeOutcome {
        let can_expire =
            |change: Change| !change.get_records().is_empty() && !change.is_restriction();
        let (mut current, mut expired) = (Vec::new(), Vec::new());
        for signed in changes {
            match signed.parse_header() {
                Ok(Some(header))
                    if header.expires_at_ms <= unix_ms
                        && signed.parse_body().is_ok_and(can_expire) =>
                {
                    expired.push((signed, header.expires_at_ms))
                }
                _ => current.push(signed.clone()),
            }
        }
        let (mut outcome, mut carried) = (self.merge_uncommitted_submission(&current), Vec::new());
        for (signed, expires_at_ms) in expired {
            let digest = signed.compute_digest();
            if self.is_carried(&digest) {
                carried.push(signed.clone());
            } else if !self.get_changes().contains_key(&digest) {
                outcome.refused.push((digest, ChangeError::LateDelivery { expires_at_ms }));
            }
        }
        if !carried.is_empty() {
            let MergeOutcome { accepted, refused } = self.merge_uncommitted_submission(&carried);
            outcome.accepted.extend(accepted);
            outcome.refused.extend(refused);
        }
        outcome
    }
}

impl Submission<'_> {
    /// Checks a `change` that its quorum approved, given the incarnations that are now the `newest`.
    pub(super) fn check_change(
        &self,
        change: &Change,
        newest: &NewestIncarnations,
    ) -> Result<(), ChangeError> {
        match change {
            // T6: its approval of any change shows that the new quorum has its private keys.
            Change::Rotation { operators, .. } => {
                let is_approved = |signed| operators.verify_approvals(signed).is_ok();
                let has_proof = self.changes.iter().any(is_approved);
                has_proof.then_some(()).ok_or(ChangeError::UnprovenRotation)
            }
            Change::Records { records, .. } => records
                .iter()
                .try_for_each(|record| check_tie(record, &self.initial_incarnations, newest)),
            Change::Genesis { .. } => Ok(()),
        }
    }
}

/// T7: only a higher number fences an incarnation that was already current.
fn check_tie(
    record: &Record,
    initial: &NewestIncarnations,
    newest: &NewestIncarnations,
) -> Result<(), ChangeError> {
    let Record::Incarnation(approval) = record else { return Ok(()) };
    let Incarnation { node_id, number, public_key, .. } = *approval;
    let initial = initial.get(&node_id);
    let is_fenced_by_tie = |(current, _): &(Incarnation, _)| {
        current.number == number && current.public_key != public_key && approval > current
    };
    if initial == newest.get(&node_id) && initial.is_some_and(is_fenced_by_tie) {
        return Err(ChangeError::TiedIncarnation { node_id, number });
    }
    Ok(())
}
