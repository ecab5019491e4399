//! The transactions that wait for people.

use anyhow::Result;
use keymend_crypto::identity::PublicKey;
use keymend_wallet::Error;
use rusqlite::{Params, params};

use super::{DAY_MS, Decision, Ledger};
use crate::approval::{Approval, ApprovalId, ApprovalOperation, ApprovalStatus, Summary};

/// Keeps a stolen client key from filling the disk, or the answer to an approver.
const MAX_OPEN_COUNT: i64 = 1000;
const MAX_OPEN_BYTES: i64 = 32 << 20;
const IS_OPEN: &str = "rejected_by IS NULL AND NOT is_signed AND expires_at_ms > ?";

impl Ledger {
    /// Marks `summary` as signed if it has `threshold` approvals, and otherwise queues it.
    pub(super) fn consume_approval(
        &self,
        summary: &Summary,
        threshold: usize,
        now_ms: u64,
    ) -> Result<Decision<()>> {
        let approval_id = summary.compute_approval_id();
        let approval_count = match self.find_approval(approval_id, now_ms)? {
            Some(Approval { rejected_by: Some(name), .. }) => {
                return Ok(Err(Error::Denied(format!(
                    "{name} has rejected approval_id {approval_id}"
                ))));
            }
            Some(Approval { approved_by, .. }) => {
                self.connection.execute(
                    "UPDATE approvals SET threshold = ?, is_signed = ? WHERE approval_id = ?",
                    params![threshold as i64, approved_by.len() >= threshold, &approval_id.0],
                )?;
                approved_by.len()
            }
            None if threshold == 0 => 0,
            None => {
                let text = serde_json::to_string(summary)?;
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
                    "REPLACE INTO approvals VALUES (?, ?, ?, x'', NULL, 0, ?)",
                    params![&approval_id.0, (now_ms + DAY_MS) as i64, threshold as i64, text],
                )?;
                0
            }
        };
        if approval_count >= threshold {
            return Ok(Ok(()));
        }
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
                return self.read_approvals(IS_OPEN, [now_ms as i64]).map(Ok);
            }
            ApprovalOperation::Show(approval_id)
            | ApprovalOperation::Approve(approval_id)
            | ApprovalOperation::Reject(approval_id) => approval_id,
        };
        let refuse =
            |problem: &str| Ok(Err(Error::Denied(format!("approval_id {approval_id} {problem}"))));
        let Some(approval) = self.find_approval(approval_id, now_ms)? else {
            return refuse("does not exist or has expired");
        };
        let name = &self.rules.approvers[&approver];
        let has_approved = approval.approved_by.contains(name);
        match (operation, approval.status) {
            (ApprovalOperation::Reject(_), ApprovalStatus::Signed) => {
                return refuse("is already signed");
            }
            (ApprovalOperation::Approve(_), ApprovalStatus::Rejected) => {
                return refuse("is rejected");
            }
            (ApprovalOperation::Reject(_), ApprovalStatus::Pending | ApprovalStatus::Approved) => {
                let statement = "UPDATE approvals SET rejected_by = ? WHERE approval_id = ?";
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
        Ok(Ok(Vec::from_iter(self.find_approval(approval_id, now_ms)?)))
    }

    fn find_approval(&self, approval_id: ApprovalId, now_ms: u64) -> Result<Option<Approval>> {
        let condition = "approval_id = ? AND expires_at_ms > ?";
        Ok(self.read_approvals(condition, params![&approval_id.0, now_ms as i64])?.pop())
    }

    /// A vote counts only while the rules name its approver.
    fn read_approvals(&self, condition: &str, parameters: impl Params) -> Result<Vec<Approval>> {
        let query = format!("SELECT * FROM approvals WHERE {condition} ORDER BY expires_at_ms");
        let mut statement = self.connection.prepare_cached(&query)?;
        let approvals = statement.query(parameters)?.and_then(|row| {
            let keys: Vec<u8> = row.get("approvers")?;
            let find_name = |key: &[u8; 32]| self.rules.approvers.get(&PublicKey(*key)).cloned();
            let approved_by: Vec<_> = keys.as_chunks().0.iter().filter_map(find_name).collect();
            let rejected_by: Option<String> = row.get("rejected_by")?;
            let threshold = row.get::<_, u32>("threshold")? as usize;
            let status = match row.get("is_signed")? {
                true => ApprovalStatus::Signed,
                false if rejected_by.is_some() => ApprovalStatus::Rejected,
                false if approved_by.len() >= threshold => ApprovalStatus::Approved,
                false => ApprovalStatus::Pending,
            };
            Ok(Approval {
                approval_id: ApprovalId(row.get("approval_id")?),
                status,
                threshold,
                approved_by,
                rejected_by,
                expires_at_ms: row.get::<_, i64>("expires_at_ms")? as u64,
                summary: serde_json::from_str(&row.get::<_, String>("summary")?)?,
            })
        });
        approvals.collect()
    }
}
