//! T6: the adoptions that are submitted in one batch with a rotation, so that it omits nothing.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use keymend_api::{WriteMode, write_file};
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, ChangeHeader, ClusterState, OperatorSet, SignedChange};

use super::get_unix_time_ms;
use super::rotation::list_omissions;
use crate::failure::Failure;
use crate::private_key::PrivateKey;

/// One adoption for each change that a rotation omits from the operator's own cluster state.
///
/// The bodies follow from that state and the rotation. A file contributes only approvals.
pub struct Adoptions {
    new_operators: OperatorSet,
    /// Each omitted change with its adoption.
    changes: Vec<(ChangeDigest, SignedChange)>,
}

impl Adoptions {
    /// Builds the adoptions for `rotation`, with their approvals in the file at `path`, if it exists.
    pub fn load_file(path: &Path, rotation: &SignedChange, state: &ClusterState) -> Result<Self> {
        let change = rotation.parse_body()?;
        let Change::Rotation { operators, .. } = &change else {
            bail!("--adoptions needs the proposal of a rotation");
        };
        let operator_link = Some(rotation.compute_digest());
        let expires_at_ms =
            rotation.parse_header()?.map_or(u64::MAX, |header| header.expires_at_ms);
        let mut saved = Vec::<SignedChange>::new();
        if path.exists() {
            let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
            saved = serde_json::from_str(text.trim_start_matches('\u{feff}'))
                .with_context(|| format!("--adoptions {path:?} is not a file of adoptions"))?;
        }
        let mut changes = Vec::new();
        for digest in list_omissions(&change, state) {
            let omitted = &state.get_changes()[&digest];
            super::check_own_version(omitted)?;
            let adoption = state.propose_records(omitted.propose_adoption()?);
            let min_versions = adoption.get_min_versions();
            let header = ChangeHeader { min_versions, operator_link, expires_at_ms };
            let signed = SignedChange::encode_change(Some(&header), &adoption);
            let copy = saved.iter().find(|copy| copy.body == signed.body);
            let approvals = copy.map(|copy| copy.approvals.clone()).unwrap_or_default();
            changes.push((digest, SignedChange { approvals, ..signed }));
        }
        Ok(Self { new_operators: operators.clone(), changes })
    }

    /// Returns the number of adopted changes.
    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Approves each adoption with `key`, and writes them to `path`.
    pub fn save_approvals(self, path: &Path, key: &PrivateKey) -> Result<()> {
        self.find_new_operator(std::slice::from_ref(key))?;
        let mut changes: Vec<_> = self.changes.into_iter().map(|(_, signed)| signed).collect();
        changes.iter_mut().try_for_each(|signed| key.approve_change(signed))?;
        let text = serde_json::to_string_pretty(&changes)?;
        Ok(write_file(path, &[text.as_bytes(), b"\n"], WriteMode::ReplacePublic)?)
    }

    /// T10: returns the adoptions with the submission signature of a new operator among `keys`.
    pub fn sign_submissions(mut self, keys: &[PrivateKey]) -> Result<Vec<SignedChange>> {
        let key = self.find_new_operator(keys)?;
        for (digest, signed) in &mut self.changes {
            let approval_count = self.new_operators.list_approvers(signed).count();
            let threshold = self.new_operators.get_threshold();
            ensure!(
                approval_count >= threshold,
                Failure::Refused(format!(
                    "the adoption of change {digest} has {approval_count} approvals by the new \
                     operators and needs {threshold}; each runs `keymend cluster sync` and then \
                     `keymend proposal approve` with --adoptions"
                ))
            );
            key.sign_submission(signed, get_unix_time_ms())?;
        }
        Ok(self.changes.into_iter().map(|(_, signed)| signed).collect())
    }

    fn find_new_operator<'a>(&self, keys: &'a [PrivateKey]) -> Result<&'a PrivateKey> {
        let operators = self.new_operators.get_keys();
        (keys.iter().find(|key| operators.contains(&key.get_public_key())))
            .context("--adoptions needs the --operator-key of one of the new operators")
    }
}
