//! `keymend operator adopt` and `keymend operator lift` (T6).

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use keymend_admin::{Session, check_own_version};
use keymend_api::ClusterFile;
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, KeyStatus, Record, SignedChange};

use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use keymend_admin::backup::{OMISSION_FILE_NAME, read_json};

/// Selects a change that a rotation omitted.
#[derive(Debug, Args)]
pub struct OmissionArguments {
    /// The omitted change, as `cluster status` prints it
    digest: ChangeDigest,
    /// Read the change from this earlier cluster file, or from an archive's omitted-changes.json
    #[arg(long, value_name = "FILE")]
    from_file: Option<PathBuf>,
    /// Proceed although keys may be lost; approvers see this
    #[arg(long)]
    accept_key_loss: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl OmissionArguments {
    pub async fn adopt_change(self, context: &Context) -> Result<()> {
        let session = self.approval.open_session(context).await?;
        let omitted = self.find_change(&session)?;
        check_own_version(&omitted)?;
        let adoption = omitted.propose_adoption()?;
        // T8 applies to an adopted approval as to any other.
        let mut records = Vec::new();
        if self.accept_key_loss {
            records = session.propose_risk_acceptance(&adoption).await;
        }
        records.extend(adoption);
        self.approval.apply_change(context, &session, session.build_change(records)).await
    }

    pub async fn lift_change(self, context: &Context) -> Result<()> {
        let session = self.approval.open_session(context).await?;
        let (state, omitted) = (session.get_state(), self.find_change(&session)?);
        let protects_keys = |record: &Record| match record {
            Record::Incarnation(_) => true,
            Record::KeyStatus(record) => {
                state.get_key_status(&record.key_id) == KeyStatus::Destroyed
            }
            _ => false,
        };
        let Change::Records { records, .. } = omitted.parse_body()? else {
            bail!("change {} is not a change of records", self.digest);
        };
        // T14: keys can name that layout, and nobody could verify their records any more.
        let message =
            format!("change {} has a layout; adopt it, and then drain or add nodes", self.digest);
        ensure!(
            !records.iter().any(|record| matches!(record, Record::Layout(_))),
            Failure::Refused(message)
        );
        ensure!(
            self.accept_key_loss || !records.iter().any(protects_keys),
            Failure::Refused(format!(
                "change {} has a node's approval or the cancellation of a destruction, so \
                 keys may depend on it; adopt it, or pass --accept-key-loss",
                self.digest
            ))
        );
        let change = session.build_change(vec![omitted.propose_lift()]);
        self.approval.apply_change(context, &session, change).await
    }

    /// The digest authenticates the body, so any source will do.
    fn find_change(&self, session: &Session) -> Result<SignedChange> {
        let (state, digest) = (session.get_state(), self.digest);
        ensure!(
            !state.get_changes().contains_key(&digest),
            Failure::Refused(format!("change {digest} is valid; no rotation has omitted it"))
        );
        let select_change = |changes: Vec<SignedChange>| {
            changes.into_iter().find(|change| change.compute_digest() == digest)
        };
        if let Some(path) = &self.from_file {
            let changes = match path.ends_with(OMISSION_FILE_NAME) {
                true => read_json(path)?,
                false => {
                    let ClusterFile { changes, log, .. } = ClusterFile::load(path)?;
                    [changes, log, ClusterFile::load_omitted_changes(path)?].concat()
                }
            };
            return select_change(changes)
                .ok_or_else(|| anyhow::anyhow!("--from-file {path:?} lacks the change {digest}"));
        }
        if let Some(change) = select_change(session.get_restricted_state().list_stored_changes()) {
            return Ok(change);
        }
        session.check_downloads()?;
        bail!(Failure::Refused(format!(
            "no reachable node has the omitted change {digest}; check the digest, or pass --from-file"
        )))
    }
}
