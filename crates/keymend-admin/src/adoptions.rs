//! T6: the adoptions that are submitted in one batch with a rotation, so that it omits nothing.

use keymend_types::ChangeDigest;
use keymend_types::cluster::{Change, ChangeHeader, ClusterState, OperatorSet, SignedChange};

use crate::checks::rotation::list_omissions;
use crate::operator_key::{find_operator_key, sign_submission};
use crate::{Error, OperatorKey, Refusal, Result, check_own_version, get_unix_time_ms};

/// One adoption for each change that a rotation omits from the operator's own cluster state.
///
/// The bodies follow from that state and the rotation. A file contributes only approvals.
pub struct Adoptions {
    new_operators: OperatorSet,
    /// Each omitted change with its adoption.
    changes: Vec<(ChangeDigest, SignedChange)>,
    /// The omitted changes that one operator has signed.
    freezes: Vec<ChangeDigest>,
}

impl Adoptions {
    /// Builds the adoptions for `rotation`, with their approvals among `saved`.
    pub fn new(
        rotation: &SignedChange,
        state: &ClusterState,
        saved: &[SignedChange],
    ) -> Result<Self> {
        let change = rotation.parse_body()?;
        let Change::Rotation { operators, .. } = &change else {
            return Err(Error::InvalidInput("--adoptions needs the proposal of a rotation".into()));
        };
        let operator_link = Some(rotation.compute_digest());
        let expires_at_ms =
            rotation.parse_header()?.map_or(u64::MAX, |header| header.expires_at_ms);
        let (mut changes, mut freezes) = (Vec::new(), Vec::new());
        for digest in list_omissions(&change, state) {
            let omitted = &state.get_changes()[&digest];
            check_own_version(omitted)?;
            freezes.extend(omitted.parse_freeze().map(|_| digest));
            let adoption = state.propose_records(omitted.propose_adoption()?);
            let min_versions = adoption.get_min_versions();
            let header = ChangeHeader { min_versions, operator_link, expires_at_ms };
            let signed = SignedChange::encode_change(Some(&header), &adoption);
            let copy = saved.iter().find(|copy| copy.body == signed.body);
            let approvals = copy.map(|copy| copy.approvals.clone()).unwrap_or_default();
            changes.push((digest, SignedChange { approvals, ..signed }));
        }
        Ok(Self { new_operators: operators.clone(), changes, freezes })
    }

    /// Returns the number of adopted changes.
    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Returns the adoptions with the approval of `key`.
    pub fn add_approvals(self, key: &impl OperatorKey) -> Result<Vec<SignedChange>> {
        self.find_new_operator(std::slice::from_ref(key))?;
        let mut changes: Vec<_> = self.changes.into_iter().map(|(_, signed)| signed).collect();
        changes.iter_mut().try_for_each(|signed| key.approve_change(signed))?;
        Ok(changes)
    }

    /// T10: returns the adoptions with the submission signature of a new operator among `keys`.
    pub fn sign_submissions(mut self, keys: &[impl OperatorKey]) -> Result<Vec<SignedChange>> {
        let key = self.find_new_operator(keys)?;
        let threshold = self.new_operators.get_threshold();
        // T14: a freeze stays in force without an adoption, and so does not hold back the rotation.
        self.changes.retain(|(digest, signed)| {
            !self.freezes.contains(digest)
                || self.new_operators.list_approvers(signed).count() >= threshold
        });
        for (digest, signed) in &mut self.changes {
            let approval_count = self.new_operators.list_approvers(signed).count();
            ensure!(
                approval_count >= threshold,
                Refusal::UnapprovedAdoption { digest: *digest, approval_count, threshold }
            );
            sign_submission(key, signed, get_unix_time_ms())?;
        }
        Ok(self.changes.into_iter().map(|(_, signed)| signed).collect())
    }

    fn find_new_operator<'a, K: OperatorKey>(&self, keys: &'a [K]) -> Result<&'a K> {
        let message = "--adoptions needs the --operator-key of one of the new operators";
        find_operator_key(keys, &self.new_operators)
            .ok_or_else(|| Error::InvalidInput(message.into()))
    }
}
