//! The chain of operator sets, which decides whether a change is valid (T1, T6, T10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Change, ChangeError, Freeze, OperatorSet, SignedChange};
use crate::{ChangeDigest, ClusterId};

/// The genesis and the rotations, oldest first. A clone shares their content.
#[derive(Clone, Debug)]
pub struct OperatorChain {
    pub(super) digests: Vec<ChangeDigest>,
    pub(super) links: Vec<Arc<OperatorLink>>,
    /// Set only while a node loads what it has verified before.
    pub(super) skips_signatures: bool,
}

/// The genesis or a rotation.
#[derive(Debug)]
pub(super) struct OperatorLink {
    pub(super) digest: ChangeDigest,
    pub(super) operators: OperatorSet,
    pub(super) carried: BTreeSet<ChangeDigest>,
    /// Whether this or an earlier link has the form in which a rotation needs its new quorum.
    requires_new_quorum: bool,
    /// Whether this link has a header, so that every later change needs one.
    pub(super) requires_header: bool,
}

impl OperatorLink {
    /// Checks the change of records with this `digest`.
    pub(super) fn authorize_change(
        &self,
        digest: &ChangeDigest,
        signed: &SignedChange,
    ) -> Result<(), ChangeError> {
        if self.carried.contains(digest) {
            return Ok(());
        }
        match signed.parse_freeze() {
            Some(freeze) => self.verify_freeze(signed, &freeze),
            None => self.verify_signatures(signed),
        }
    }

    /// T9: `signed` names this link, and the operator of its `freeze` belongs to it and approved.
    fn verify_freeze(&self, signed: &SignedChange, freeze: &Freeze) -> Result<(), ChangeError> {
        if signed.parse_header()?.and_then(|header| header.operator_link) != Some(self.digest) {
            return Err(ChangeError::OutdatedProposal { current: self.digest });
        }
        let is_approved = self.operators.list_approvers(signed).any(|key| key == freeze.operator);
        is_approved
            .then_some(())
            .ok_or(ChangeError::TooFewApprovals { approval_count: 0, threshold: 1 })
    }

    /// T1, T10: the quorum of this link approved `signed`, and one of its operators submitted it.
    fn verify_signatures(&self, signed: &SignedChange) -> Result<(), ChangeError> {
        self.operators.verify_approvals(signed)?;
        let header = match signed.parse_header()? {
            None if !self.requires_header => return Ok(()),
            Some(header) if header.operator_link == Some(self.digest) => header,
            _ => return Err(ChangeError::OutdatedProposal { current: self.digest }),
        };
        let submitted_at_ms = self.operators.verify_submission(signed)?;
        if submitted_at_ms >= header.expires_at_ms {
            let expires_at_ms = header.expires_at_ms;
            return Err(ChangeError::Expired { submitted_at_ms, expires_at_ms });
        }
        Ok(())
    }
}

/// A change with its digest and its parsed body.
pub(super) type ParsedChange<'a> = (ChangeDigest, &'a SignedChange, Change);

impl OperatorChain {
    pub(super) fn from_genesis(genesis: &SignedChange) -> Result<Self, ChangeError> {
        let Change::Genesis { operators, .. } = genesis.parse_body()? else {
            return Err(ChangeError::MissingGenesis);
        };
        let (digest, has_header) = (genesis.compute_digest(), genesis.parse_header()?.is_some());
        let link = OperatorLink {
            digest,
            operators,
            carried: BTreeSet::new(),
            requires_new_quorum: has_header,
            requires_header: has_header,
        };
        Ok(Self { digests: vec![digest], links: vec![Arc::new(link)], skips_signatures: false })
    }

    pub(super) fn get_cluster_id(&self) -> ClusterId {
        ClusterId(self.digests[0].0)
    }

    pub(super) fn get_newest_link(&self) -> &OperatorLink {
        self.links.last().expect("the chain starts with the genesis")
    }

    /// S6: verifies the operators' signatures of `changes`, and stops at the first invalid one.
    ///
    /// Entries and the changes of retired operators pass, since only a merge can tell whether a
    /// certificate covers them.
    pub fn verify_changes(
        mut self,
        changes: &BTreeMap<ChangeDigest, SignedChange>,
    ) -> Result<(), (ChangeDigest, ChangeError)> {
        let mut parsed = Vec::new();
        let (entries, changes): (Vec<_>, Vec<_>) =
            changes.iter().partition(|(_, signed)| signed.is_entry());
        for (&digest, signed) in changes.into_iter().filter(|(key, _)| !self.digests.contains(key))
        {
            parsed.push((digest, signed, signed.parse_body().map_err(|error| (digest, error))?));
        }
        self.sort_changes(&mut parsed);
        for change in &parsed {
            if let Err(error) = self.admit_change(change)
                && !self.was_authorized(change)
            {
                return Err((change.0, error));
            }
        }
        let verify_entry = |(digest, signed): (&ChangeDigest, _)| {
            self.verify_attempt(signed).map_err(|error| (*digest, error))
        };
        entries.into_iter().try_for_each(verify_entry)
    }

    /// Checks that a present or retired operator has signed the round of the entry `signed`.
    pub(super) fn verify_attempt(&self, signed: &SignedChange) -> Result<(), ChangeError> {
        if self.skips_signatures {
            return Ok(());
        }
        let operator = signed.get_verified_submission().map(|submission| submission.operator);
        let is_signed = operator.is_some_and(|operator| {
            self.links.iter().any(|link| link.operators.get_keys().contains(&operator))
        });
        is_signed.then_some(()).ok_or(ChangeError::InvalidEntry("no operator has signed it"))
    }

    /// Returns whether `signed` is an operator's attempt or a change of retired operators. Only a
    /// merge with the log can tell whether it is committed.
    pub fn may_be_committed(&self, signed: &SignedChange) -> bool {
        match signed.parse_body() {
            Ok(change) => self.was_authorized(&(signed.compute_digest(), signed, change)),
            Err(_) => signed.is_entry() && self.verify_attempt(signed).is_ok(),
        }
    }

    /// Returns whether the operators of any link have authorized this change of records.
    pub(super) fn was_authorized(&self, (digest, signed, change): &ParsedChange<'_>) -> bool {
        matches!(change, Change::Records { cluster_id, .. } if *cluster_id == self.get_cluster_id())
            && self.links.iter().any(|link| link.authorize_change(digest, signed).is_ok())
    }

    /// Rotations go first, in chain order, because they decide which other changes are valid.
    pub(super) fn sort_changes(&self, changes: &mut [ParsedChange<'_>]) {
        let mut successors = BTreeMap::<_, Vec<_>>::new();
        for (digest, _, change) in &*changes {
            if let Change::Rotation { previous, .. } = change {
                successors.entry(*previous).or_default().push(*digest);
            }
        }
        let (mut depths, mut stack) = (BTreeMap::new(), vec![(self.get_newest_link().digest, 0)]);
        while let Some((digest, depth)) = stack.pop() {
            depths.insert(digest, depth);
            let next_digests = successors.remove(&digest).unwrap_or_default();
            stack.extend(next_digests.into_iter().map(|next| (next, depth + 1)));
        }
        changes
            .sort_by_cached_key(|(digest, ..)| (*depths.get(digest).unwrap_or(&u32::MAX), *digest));
    }

    /// Verifies a change under the newest link. A valid rotation becomes the newest link.
    pub(super) fn admit_change(&mut self, parsed: &ParsedChange<'_>) -> Result<(), ChangeError> {
        self.admit_unless(parsed, |_| true)
    }

    /// Like [`Self::admit_change`], but needs no submission signature.
    pub(super) fn admit_proposal(&mut self, parsed: &ParsedChange<'_>) -> Result<(), ChangeError> {
        self.admit_unless(parsed, |error| *error != ChangeError::NotSubmitted)
    }

    fn admit_unless(
        &mut self,
        (digest, signed, change): &ParsedChange<'_>,
        is_fatal: impl Fn(&ChangeError) -> bool,
    ) -> Result<(), ChangeError> {
        let filter_error =
            |result: Result<(), _>| result.err().filter(&is_fatal).map_or(Ok(()), Err);
        let actual = match change {
            Change::Genesis { .. } => ClusterId(digest.0),
            Change::Rotation { cluster_id, .. } | Change::Records { cluster_id, .. } => *cluster_id,
        };
        if actual != self.get_cluster_id() {
            return Err(ChangeError::WrongCluster { expected: self.get_cluster_id(), actual });
        }
        let link = self.get_newest_link();
        let Change::Rotation { previous, operators, carried, requires_new_quorum, .. } = change
        else {
            // Only the link that a header names can have authorized that change.
            if self.skips_signatures
                && signed
                    .parse_header()?
                    .is_some_and(|header| header.operator_link == Some(link.digest))
            {
                return Ok(());
            }
            return filter_error(link.authorize_change(digest, signed));
        };
        // T6: the chain never forks.
        if *previous != link.digest {
            return Err(ChangeError::Fork { previous: *previous, current: link.digest });
        }
        filter_error(link.verify_signatures(signed))?;
        // T6: only the history of release 0.1.0 lacks the approvals of the new quorum.
        let requires_header = signed.parse_header()?.is_some();
        let requires_new_quorum =
            *requires_new_quorum || requires_header || link.requires_new_quorum;
        if requires_new_quorum {
            operators.verify_approvals(signed).map_err(|_| ChangeError::TooFewNewApprovals {
                approval_count: operators.list_approvers(signed).count(),
                threshold: operators.get_threshold(),
            })?;
        }
        self.digests.push(*digest);
        self.links.push(Arc::new(OperatorLink {
            digest: *digest,
            operators: operators.clone(),
            carried: carried.clone(),
            requires_new_quorum,
            requires_header,
        }));
        Ok(())
    }
}
