//! T16: the proposals that operators pass to each other through the nodes.
//!
//! A published proposal has no submission signature, so it has no effect anywhere (T10).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Change, ChangeError, ClusterState, SignedChange};
use crate::ChangeDigest;

/// A node keeps this many of the proposals that one operator has approved: those that expire last.
const MAX_PROPOSAL_COUNT: usize = 32;
/// Likewise for the bytes of their bodies.
const MAX_PROPOSAL_BYTES: usize = 4 << 20;

/// A proposal with only valid approvals, one of them by a current operator.
#[derive(Clone, Debug)]
pub struct PublishedProposal {
    signed: SignedChange,
    digest: ChangeDigest,
    operator_link: ChangeDigest,
    expires_at_ms: u64,
}

/// Published proposals, with the approvals of all their copies.
#[derive(Debug, Default)]
pub struct ProposalSet(BTreeMap<ChangeDigest, PublishedProposal>);

impl ClusterState {
    /// Checks that a current operator has approved `signed`, and that it is unexpired at `unix_ms`.
    pub fn verify_publication(
        &self,
        signed: &SignedChange,
        unix_ms: u64,
    ) -> Result<PublishedProposal, ChangeError> {
        let (change, operator_link) = (signed.parse_body()?, self.get_operator_link());
        let header =
            signed.parse_header()?.filter(|header| header.operator_link == Some(operator_link));
        let expires_at_ms =
            header.ok_or(ChangeError::OutdatedProposal { current: operator_link })?.expires_at_ms;
        // A freeze needs no submission signature. Its expiry is 0.
        if expires_at_ms <= unix_ms {
            return Err(ChangeError::Expired { submitted_at_ms: unix_ms, expires_at_ms });
        }
        let mut approvers: BTreeSet<_> = self.get_operators().list_approvers(signed).collect();
        if approvers.is_empty() {
            return Err(ChangeError::TooFewApprovals { approval_count: 0, threshold: 1 });
        }
        if let Change::Rotation { operators, .. } = &change {
            approvers.extend(operators.list_approvers(signed));
        }
        let mut proposal = SignedChange { submission: None, ..signed.clone() };
        // Only the first approval of each operator is verified.
        proposal.approvals.retain(|approval| approvers.remove(&approval.operator));
        Ok(PublishedProposal {
            digest: proposal.compute_digest(),
            signed: proposal,
            operator_link,
            expires_at_ms,
        })
    }
}

impl ProposalSet {
    /// Adds `proposal`, or its approvals to an earlier copy.
    pub fn insert_proposal(&mut self, proposal: PublishedProposal) {
        let approvals = proposal.signed.approvals.clone();
        let known = self.0.entry(proposal.digest).or_insert(proposal);
        approvals.into_iter().for_each(|approval| known.signed.insert_approval(approval));
    }

    /// Removes the proposals that `state` has applied or outdated, those that have expired by `unix_ms`,
    /// and those beyond the limits of all their approvers. So no operator displaces another's proposal.
    pub fn remove_closed(&mut self, state: &ClusterState, unix_ms: u64) {
        self.0.retain(|digest, proposal| {
            proposal.operator_link == state.get_operator_link()
                && unix_ms < proposal.expires_at_ms
                && !state.is_omission_known(digest)
        });
        let mut proposals: Vec<_> = self.0.values().collect();
        proposals.sort_by_key(|proposal| Reverse(proposal.expires_at_ms));
        let mut retained = BTreeSet::new();
        for operator in state.get_operators().get_keys() {
            let mut remaining_bytes = MAX_PROPOSAL_BYTES;
            let own = proposals.iter().filter(|PublishedProposal { signed, .. }| {
                let is_retained = signed.body.len() <= remaining_bytes
                    && signed.approvals.iter().any(|approval| approval.operator == *operator);
                remaining_bytes -= if is_retained { signed.body.len() } else { 0 };
                is_retained
            });
            retained.extend(own.take(MAX_PROPOSAL_COUNT).map(|proposal| proposal.digest));
        }
        self.0.retain(|digest, _| retained.contains(digest));
    }

    /// Returns the proposal with `digest`.
    pub fn get_proposal(&self, digest: &ChangeDigest) -> Option<&SignedChange> {
        self.0.get(digest).map(|proposal| &proposal.signed)
    }

    /// Returns every proposal.
    pub fn list_proposals(&self) -> impl Iterator<Item = &SignedChange> {
        self.0.values().map(|proposal| &proposal.signed)
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;
    use crate::cluster::{Freeze, FreezeTarget, OperatorSet};

    fn create_cluster() -> (ClusterState, [SigningKey; 3]) {
        let keys = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]));
        let operators = OperatorSet::new(2, keys[..2].iter().map(SigningKey::get_public_key));
        (ClusterState::create_cluster([0; 16], operators.unwrap()), keys)
    }

    fn approve_proposal(
        state: &ClusterState,
        expires_at_ms: u64,
        key: &SigningKey,
    ) -> SignedChange {
        let change = state.propose_records(vec![state.propose_move_rate(1)]);
        let mut signed = state.create_proposal(&change, expires_at_ms);
        signed.add_approval(key);
        signed
    }

    #[test]
    fn published_proposal_needs_an_operator_and_is_valid_nowhere() {
        let (mut state, [first, second, outsider]) = create_cluster();
        let operator = first.get_public_key();
        let mut freeze = state.create_freeze(Freeze {
            target: FreezeTarget::Cluster,
            operator,
            frozen_at_ms: 0,
            reason: String::new(),
        });
        freeze.add_approval(&first);
        for signed in
            [approve_proposal(&state, 9, &outsider), approve_proposal(&state, 5, &first), freeze]
        {
            state.verify_publication(&signed, 5).unwrap_err();
        }
        let mut proposals = ProposalSet::default();
        for key in [&first, &second] {
            let mut signed = approve_proposal(&state, 9, key);
            signed.add_approval(&outsider);
            signed.add_submission(key, 5);
            proposals.insert_proposal(state.verify_publication(&signed, 5).unwrap());
        }
        let mut changes: Vec<_> = proposals.list_proposals().cloned().collect();
        assert_eq!(changes[0].approvals.len(), 2);
        assert_eq!(state.merge_changes(&changes).refused[0].1, ChangeError::NotSubmitted);
        changes[0].add_submission(&first, 5);
        assert_eq!(state.merge_changes(&changes).refused, []);
        proposals.remove_closed(&state, 5);
        assert_eq!(proposals.list_proposals().count(), 0);
    }

    #[test]
    fn operator_displaces_no_proposal_that_another_has_approved() {
        let (state, [first, second, _]) = create_cluster();
        let mut proposals = ProposalSet::default();
        let flood = (9..100).map(|expires_at_ms| approve_proposal(&state, expires_at_ms, &second));
        let shared = approve_proposal(&state, 9, &first);
        for signed in [shared.clone()].into_iter().chain(flood) {
            proposals.insert_proposal(state.verify_publication(&signed, 0).unwrap());
            proposals.remove_closed(&state, 0);
        }
        assert_eq!(proposals.list_proposals().count(), MAX_PROPOSAL_COUNT + 1);
        assert!(proposals.get_proposal(&shared.compute_digest()).is_some());
        proposals.remove_closed(&state, 9);
        assert_eq!(proposals.list_proposals().count(), MAX_PROPOSAL_COUNT);
    }
}
