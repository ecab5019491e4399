//! What a node refuses in a submission although it accepts it as history, from a peer or its disk.
//!
//! Nothing in a change of release 0.1.0 shows whether a node stored it or it waited in a proposal
//! file. A submission is where the second kind enters the cluster.

use std::collections::BTreeMap;

use super::{Change, ChangeError, Incarnation, Record, SignedChange};
use crate::{IncarnationDigest, NodeId};

type NewestIncarnations = BTreeMap<NodeId, (Incarnation, IncarnationDigest)>;

/// The changes of one submission, and the incarnations that were the newest before it.
pub(super) struct Submission<'a> {
    pub(super) changes: &'a [SignedChange],
    pub(super) initial_incarnations: NewestIncarnations,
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
            Change::Records { records, .. } => {
                records.iter().try_for_each(|record| self.check_record(record, newest))
            }
            Change::Genesis { .. } => Ok(()),
        }
    }

    /// T7: only a higher number fences an incarnation that was already current.
    fn check_record(
        &self,
        record: &Record,
        newest: &NewestIncarnations,
    ) -> Result<(), ChangeError> {
        let Record::Incarnation(approval) = record else { return Ok(()) };
        let Incarnation { node_id, number, public_key, .. } = *approval;
        let initial = self.initial_incarnations.get(&node_id);
        let is_fenced_by_tie = |(current, _): &(Incarnation, _)| {
            current.number == number && current.public_key != public_key && approval > current
        };
        if initial == newest.get(&node_id) && initial.is_some_and(is_fenced_by_tie) {
            return Err(ChangeError::TiedIncarnation { node_id, number });
        }
        Ok(())
    }
}
