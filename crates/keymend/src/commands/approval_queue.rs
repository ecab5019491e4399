//! `keymend approval`: the transactions that wait at a co-signer for people.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use keymend_admin::text::format_timestamp;
use keymend_admin::{OperatorKey, get_unix_time_ms};
use keymend_client::build_cosigner_request_message;
use keymend_cosigner::approval::{
    APPROVALS_ROUTE, Approval, ApprovalId, ApprovalOperation, ApprovalRequest, ApprovalStatus,
    SummaryLine,
};
use keymend_wallet::Endpoint;
use keymend_wallet::cosigning::{Credential, call_cosigner};

use super::proposal::ask_for_confirmation;
use super::transaction::convert_wallet_error;

use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list, format_titled_table, format_variant};
use crate::private_key::PrivateKey;

/// Leaves time for a hardware key, and tolerates clocks that are 2 minutes apart.
const REQUEST_LIFETIME_MS: u64 = 150_000;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The co-signer
    #[arg(
        long,
        global = true,
        env = "KEYMEND_COSIGNER_URL",
        default_value = "http://127.0.0.1:4600",
        value_name = "URL"
    )]
    cosigner_url: Endpoint,
    /// The private key of one of the rules' approvers
    #[arg(
        long,
        global = true,
        env = "KEYMEND_APPROVER_KEY",
        hide_env_values = true,
        default_value = "approver.key",
        value_name = "FILE"
    )]
    approver_key: PathBuf,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// List the transactions that are neither signed nor rejected
    List,
    /// Show the recipients, amounts and fee of a transaction
    Show { approval_id: ApprovalId },
    /// Show a transaction, ask for confirmation and approve it
    Approve {
        approval_id: ApprovalId,
        /// Do not ask, because `approval show` has shown it
        #[arg(long)]
        yes: bool,
    },
    /// Deny a transaction, whatever other approvers say
    Reject { approval_id: ApprovalId },
}

struct Session {
    cosigner: Endpoint,
    key: PrivateKey,
    timeout: Duration,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        let key = PrivateKey::load_file(&self.approver_key).context("--approver-key")?;
        let session = Session {
            cosigner: self.cosigner_url,
            key,
            timeout: context.get_client_options().timeout,
        };
        context.run_until_interrupted(self.command.run(context, &session))
    }
}

impl Command {
    async fn run(self, context: &Context, session: &Session) -> Result<()> {
        let (approval_id, operation) = match self {
            Self::List => {
                let approvals = session.execute_operation(ApprovalOperation::List).await?;
                return context.output.print_result(&approvals, format_queue(&approvals));
            }
            Self::Show { approval_id } => (approval_id, ApprovalOperation::Show(approval_id)),
            Self::Reject { approval_id } => (approval_id, ApprovalOperation::Reject(approval_id)),
            Self::Approve { approval_id, yes } => {
                if !yes {
                    let approval = session
                        .fetch_approval(approval_id, ApprovalOperation::Show(approval_id))
                        .await?;
                    let advice = "check `keymend approval show` and pass --yes";
                    ask_for_confirmation(
                        describe_approval(&approval) + "\n",
                        "transaction",
                        advice,
                    )?;
                }
                (approval_id, ApprovalOperation::Approve(approval_id))
            }
        };
        let approval = session.fetch_approval(approval_id, operation).await?;
        if let ApprovalOperation::Reject(_) = operation {
            ensure!(
                approval.status == ApprovalStatus::Rejected,
                Failure::Refused(format!("the answer does not reject approval_id {approval_id}"))
            );
            if approval.was_signed {
                context.output.print_note(
                    "The transaction is already signed by the co-signer. The rejection denies later \
                     requests, but a released co-signature stays valid for up to 5 minutes, and a \
                     signature forever.",
                );
            }
        }
        context.output.print_result(&approval, describe_approval(&approval))
    }
}

impl Session {
    /// Returns approvals whose IDs prove their summaries, so the network cannot change what is shown.
    async fn execute_operation(&self, operation: ApprovalOperation) -> Result<Vec<Approval>> {
        let expires_at_ms = get_unix_time_ms() + REQUEST_LIFETIME_MS;
        let body = serde_json::to_vec(&ApprovalRequest { expires_at_ms, operation })?;
        let credential = Credential::new(&body, |hash| {
            let signature = self.key.sign_message(&build_cosigner_request_message(hash))?;
            anyhow::Ok((self.key.get_public_key(), signature))
        })?;
        let answer =
            call_cosigner(&self.cosigner, APPROVALS_ROUTE, &credential, body.into(), self.timeout);
        let approvals: Vec<Approval> = answer.await.map_err(convert_wallet_error)?;
        for Approval { approval_id, summary, .. } in &approvals {
            ensure!(
                summary.compute_approval_id() == *approval_id,
                Failure::Refused(format!(
                    "the summary of approval_id {approval_id} has been altered"
                ))
            );
        }
        Ok(approvals)
    }

    async fn fetch_approval(
        &self,
        approval_id: ApprovalId,
        operation: ApprovalOperation,
    ) -> Result<Approval> {
        match self.execute_operation(operation).await?.pop() {
            Some(approval) if approval.approval_id == approval_id => Ok(approval),
            _ => bail!(Failure::Refused(format!("the answer lacks approval_id {approval_id}"))),
        }
    }
}

fn format_queue(approvals: &[Approval]) -> String {
    let format_row = |approval: &Approval| {
        let effect = match &approval.summary.lines[..] {
            [] => "only a fee".into(),
            [line] => describe_line(line),
            [line, others @ ..] => format!("{}, and {} more", describe_line(line), others.len()),
        };
        let chain = approval.summary.chain.clone().unwrap_or_default();
        [approval.approval_id.to_string(), describe_status(approval), chain, effect]
            .map(escape_text)
    };
    format_titled_table(
        ["approval_id", "status", "chain", "effect"],
        approvals.iter().map(format_row),
    )
}

fn describe_approval(approval: &Approval) -> String {
    let summary = &approval.summary;
    let mut fields = vec![
        ("approval_id", approval.approval_id.to_string()),
        ("status", describe_status(approval)),
        ("approved_by", format_list(&approval.approved_by)),
    ];
    fields.extend(approval.rejected_by.clone().map(|name| ("rejected_by", name)));
    if approval.was_signed && approval.status != ApprovalStatus::Signed {
        fields.push(("was_signed", "yes, for an earlier request".into()));
    }
    if approval.rejected_by.is_none() {
        fields.push(("expires_at", format_timestamp(approval.expires_at_ms)));
    }
    fields.push(("client", const_hex::encode(summary.client.0)));
    fields.extend(summary.key_ids.iter().map(|key_id| ("key_id", key_id.to_string())));
    fields.extend(summary.chain.clone().map(|chain| ("chain", chain)));
    let describe_effect =
        |line: &SummaryLine| format!("{} (rule {})", describe_line(line), line.rule);
    fields.extend(summary.lines.iter().map(|line| ("effect", describe_effect(line))));
    fields.extend(summary.fee.clone().map(|fee| ("max_fee", fee)));
    fields.push(("description", summary.description.clone()));
    format_fields(fields.into_iter().map(|(name, text)| (name, escape_text(text))))
}

fn describe_status(approval: &Approval) -> String {
    let (status, count) = (format_variant(approval.status), approval.approved_by.len());
    format!("{status}, {count} of {}", approval.threshold)
}

fn describe_line(SummaryLine { action, amount, asset, recipient, .. }: &SummaryLine) -> String {
    let recipient = recipient.as_ref().map(|recipient| format!("to {recipient}"));
    let words = [Some(action), amount.as_ref(), asset.as_ref(), recipient.as_ref()];
    words.into_iter().flatten().cloned().collect::<Vec<_>>().join(" ")
}

/// A client's message must not add lines, move the cursor or reverse the text's direction.
fn escape_text(text: String) -> String {
    text.escape_debug().to_string().replace("\\\"", "\"").replace("\\'", "'")
}
