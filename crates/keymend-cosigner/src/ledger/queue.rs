//! The transactions that wait for people.

use anyhow::Result;
use keymend_crypto::identity::PublicKey;
use keymend_wallet::Error;
use rusqlite::{Connection, Params, params};

use super::{DAY_MS, Decision, Ledger};
use crate::approval::{Approval, ApprovalId, ApprovalOperation, ApprovalStatus, Summary};
use crate::assessment::Assessment;

/// Keeps a stolen client key from filling the disk, or the answer to an approver.
const MAX_OPEN_COUNT: i64 = 1000;
const MAX_OPEN_BYTES: i64 = 32 << 20;
const IS_OPEN: &str = "rejected_by IS NULL AND NOT is_signed AND expires_at_ms > ?";

/// A row of `approvals`.
pub(super) struct Entry {
    approval: Approval,
    /// A vote counts only while the rules name its approver.
    voters: Vec<[u8; 32]>,
}

/// Completes the rows of format 1.
pub(super) fn add_legacy_identities(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare("SELECT rowid, summary FROM approvals")?;
    let rows = statement.query_map([], |row| <(i64, String)>::try_from(row))?;
    for (row_id, text) in rows.collect::<Result<Vec<_>, _>>()? {
        let identity = serde_json::from_str::<Summary>(&text)?.compute_legacy_identity();
        connection.execute(
            "UPDATE approvals SET identity = ? WHERE rowid = ?",
            params![&identity, row_id],
        )?;
    }
    Ok(())
}

impl Ledger {
    /// Returns the entry whose votes count for `assessment`, or the transaction's rejection.
    pub(super) fn find_votes(
        &self,
        Assessment { identity, summary, .. }: &Assessment,
        now_ms: u64,
    ) -> Result<Decision<Option<Entry>>> {
        let entries = self.read_entries(
            "identity IN (?1, ?2) AND (identity = ?1 OR rejected_by IS NOT NULL OR unhex(summary ->> 'digest') = ?3)",
            [identity, &summary.compute_legacy_identity(), &summary.digest],
        )?;
        for Entry { approval: Approval { approval_id, rejected_by, .. }, .. } in &entries {
            if let Some(name) = rejected_by {
                return Ok(Err(Error::Denied(format!(
                    "{name} has rejected approval_id {approval_id}"
                ))));
            }
        }
        let is_usable = |Entry { approval, .. }: &Entry| {
            approval.expires_at_ms > now_ms && approval.summary.covers_summary(summary)
        };
        Ok(Ok(entries.into_iter().filter(is_usable).max_by_key(|entry| entry.voters.len())))
    }

    /// Returns the number of votes if it reaches `threshold`, and otherwise queues `assessment`.
    pub(super) fn consume_votes(
        &self,
        assessment: &Assessment,
        entry: Option<Entry>,
        threshold: usize,
        was_signed: bool,
        now_ms: u64,
    ) -> Result<Decision<usize>> {
        let expires_at_ms = (now_ms + DAY_MS) as i64;
        let (approval_id, approval_count) = match entry {
            Some(Entry { approval, voters }) if voters.len() >= threshold => {
                // The votes last as long as the amount counts, so that the client can repeat its request.
                self.connection.execute(
                    "UPDATE approvals SET threshold = ?, approvers = ?, expires_at_ms = ?, uptime_ms = ?,
                     is_signed = 1, was_signed = 1 WHERE approval_id = ? AND NOT is_signed",
                    params![threshold as i64, voters.as_flattened(), expires_at_ms, self.get_uptime_ms(), &approval.approval_id.0],
                )?;
                return Ok(Ok(voters.len()));
            }
            Some(Entry { approval, voters }) => {
                self.connection.execute(
                    "UPDATE approvals SET threshold = ?, is_signed = 0 WHERE approval_id = ?",
                    params![threshold as i64, &approval.approval_id.0],
                )?;
                (approval.approval_id, voters.len())
            }
            None if threshold == 0 => return Ok(Ok(0)),
            None => {
                let Assessment { identity, summary, .. } = assessment;
                let (approval_id, text) =
                    (summary.compute_approval_id(), serde_json::to_string(summary)?);
                let (open_count, open_bytes): (i64, i64) = self.connection.query_row(
                    &format!("SELECT count(*), coalesce(sum(octet_length(summary)), 0) FROM approvals WHERE {IS_OPEN}"),
                    [now_ms as i64],
                    |row| row.try_into(),
                )?;
                if open_count >= MAX_OPEN_COUNT || open_bytes + text.len() as i64 > MAX_OPEN_BYTES {
                    let message =
                        format!("the approval queue is full, with {open_count} transactions");
                    return Ok(Err(Error::Denied(message)));
                }
                self.connection.execute(
                    "REPLACE INTO approvals VALUES (?, ?, ?, x'', NULL, 0, ?, ?, ?, ?)",
                    params![
                        &approval_id.0,
                        expires_at_ms,
                        threshold as i64,
                        text,
                        identity,
                        was_signed,
                        self.get_uptime_ms()
                    ],
                )?;
                (approval_id, 0)
            }
        };
        let message = format!(
            "approval_id {approval_id} has {approval_count} of {threshold} approvals; repeat the same transaction once it has all"
        );
        Ok(Err(Error::ApprovalPending { approval_id: approval_id.to_string(), message }))
    }

    /// Executes the request of `approver`, whom the caller has authenticated.
    pub(crate) fn execute_approval_operation(
        &self,
        approver: PublicKey,
        operation: ApprovalOperation,
        now_ms: u64,
    ) -> Result<Decision<Vec<Approval>>> {
        let approval_id = match operation {
            ApprovalOperation::List => {
                let entries = self.read_entries(IS_OPEN, [now_ms as i64])?;
                return Ok(Ok(entries.into_iter().map(|entry| entry.approval).collect()));
            }
            ApprovalOperation::Show(approval_id)
            | ApprovalOperation::Approve(approval_id)
            | ApprovalOperation::Reject(approval_id) => approval_id,
        };
        let refuse =
            |problem: &str| Ok(Err(Error::Denied(format!("approval_id {approval_id} {problem}"))));
        // An expired transaction can be requested again, so it can still be rejected.
        let is_visible = |approval: &Approval| match operation {
            _ if approval.expires_at_ms > now_ms || approval.rejected_by.is_some() => true,
            ApprovalOperation::Show(_) => approval.was_signed,
            operation => matches!(operation, ApprovalOperation::Reject(_)),
        };
        let Some(approval) = self.find_approval(approval_id)?.filter(is_visible) else {
            return refuse("does not exist or has expired");
        };
        let name = &self.rules.approvers[&approver];
        let has_approved = approval.approved_by.contains(name);
        match (operation, approval.status) {
            (ApprovalOperation::Approve(_), ApprovalStatus::Rejected) => {
                return refuse("is rejected");
            }
            (ApprovalOperation::Reject(_), _) => {
                let statement = "UPDATE approvals SET rejected_by = ? WHERE rejected_by IS NULL
                                 AND identity = (SELECT identity FROM approvals WHERE approval_id = ?)";
                self.connection.execute(statement, params![name, &approval_id.0])?;
            }
            (ApprovalOperation::Approve(_), ApprovalStatus::Pending | ApprovalStatus::Approved)
                if !has_approved =>
            {
                let statement = "UPDATE approvals SET approvers = unhex(hex(approvers) || hex(?)) WHERE approval_id = ?";
                self.connection.execute(statement, [&approver.0, &approval_id.0])?;
            }
            _ => {}
        }
        Ok(Ok(Vec::from_iter(self.find_approval(approval_id)?)))
    }

    fn find_approval(&self, approval_id: ApprovalId) -> Result<Option<Approval>> {
        Ok(self
            .read_entries("approval_id = ?", [&approval_id.0])?
            .pop()
            .map(|entry| entry.approval))
    }

    fn read_entries(&self, condition: &str, parameters: impl Params) -> Result<Vec<Entry>> {
        let query = format!("SELECT * FROM approvals WHERE {condition} ORDER BY expires_at_ms");
        let mut statement = self.connection.prepare_cached(&query)?;
        let entries = statement.query(parameters)?.and_then(|row| {
            let (keys, is_signed): (Vec<u8>, bool) = (row.get("approvers")?, row.get("is_signed")?);
            let keys = keys.as_chunks().0.iter();
            let find_name = |key: &[u8; 32]| self.rules.approvers.get(&PublicKey(*key)).cloned();
            let voters: Vec<_> =
                keys.clone().filter(|key| find_name(key).is_some()).copied().collect();
            let describe_voter =
                |key| find_name(key).or_else(|| is_signed.then(|| const_hex::encode(key)));
            let rejected_by: Option<String> = row.get("rejected_by")?;
            let threshold = row.get::<_, u32>("threshold")? as usize;
            let status = match is_signed {
                _ if rejected_by.is_some() => ApprovalStatus::Rejected,
                true => ApprovalStatus::Signed,
                false if voters.len() >= threshold => ApprovalStatus::Approved,
                false => ApprovalStatus::Pending,
            };
            let approval = Approval {
                approval_id: ApprovalId(row.get("approval_id")?),
                status,
                threshold,
                approved_by: keys.filter_map(describe_voter).collect(),
                rejected_by,
                was_signed: row.get("was_signed")?,
                expires_at_ms: row.get::<_, i64>("expires_at_ms")? as u64,
                summary: serde_json::from_str(&row.get::<_, String>("summary")?)?,
            };
            Ok(Entry { approval, voters })
        });
        entries.collect()
    }
}
