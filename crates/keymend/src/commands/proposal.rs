//! `keymend proposal`.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::Subcommand;
use keymend_api::{WriteMode, read_key_file};
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, SignedChange};

use crate::approval::{
    ChangeReport, HostArguments, add_approval, check_against_state, check_expiry, check_omissions,
    read_proposal, write_proposal,
};
use crate::context::Context;
use crate::failure::Failure;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Describe a proposal in plain words, offline
    Show {
        /// The proposal file
        file: PathBuf,
    },
    /// Describe a proposal, ask for confirmation and add an approval to the file, offline
    Approve {
        /// The proposal file
        file: PathBuf,
        /// The operator's private key
        #[arg(long, value_name = "FILE")]
        operator_key: PathBuf,
        /// Do not ask, provided that the change has this digest, as `proposal show` prints it
        #[arg(long)]
        digest: Option<ChangeDigest>,
        /// Accept a rotation that omits later changes; the new operators then adopt them
        #[arg(long)]
        allow_omissions: bool,
    },
    /// Send an approved proposal to the nodes
    Submit {
        /// The proposal file, or several copies of it with different approvals
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The private key of the operator who submits it
        #[arg(long, value_name = "FILE")]
        operator_key: Option<PathBuf>,
        /// Update only the cluster file
        #[arg(long)]
        offline: bool,
        #[command(flatten)]
        hosts: HostArguments,
        /// Accept a rotation that omits later changes; the new operators then adopt them
        #[arg(long)]
        allow_omissions: bool,
    },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Show { file } => context
                .output
                .print_report(&ChangeReport::new(&read_proposal(&file)?, &context.load_state()?)?),
            Self::Approve { file, operator_key, digest, allow_omissions } => {
                approve_proposal(context, &file, &operator_key, digest, allow_omissions)
            }
            Self::Submit { files, operator_key, offline, hosts, allow_omissions } => {
                let signed = merge_copies(&files)?;
                let key = operator_key.map(read_key_file).transpose().context("--operator-key")?;
                let records = match signed.parse_body()? {
                    Change::Records { records, .. } => records,
                    _ => Vec::new(),
                };
                context.run_until_interrupted(async {
                    let (mut session, _) = hosts
                        .open_checked_session(context, offline, |_| Ok(records.clone()))
                        .await?;
                    session.allows_omissions = allow_omissions;
                    session.submit_change(signed, key.as_slice()).await
                })
            }
        }
    }
}

fn approve_proposal(
    context: &Context,
    file: &Path,
    key_path: &Path,
    expected_digest: Option<ChangeDigest>,
    allows_omissions: bool,
) -> Result<()> {
    let (state, mut signed) = (context.load_state()?, read_proposal(file)?);
    let change = signed.parse_body()?;
    check_expiry(&signed)?;
    check_against_state(&change, &state)?;
    if !allows_omissions {
        check_omissions(&change, &state)?;
    }
    let report = ChangeReport::new(&signed, &state)?;
    match expected_digest {
        Some(expected) => ensure!(
            report.digest == expected,
            Failure::Refused(format!(
                "{file:?} has the digest {}, not --digest {expected}",
                report.digest
            ))
        ),
        None => ask_for_confirmation(&report)?,
    }
    add_approval(&mut signed, &state, key_path)?;
    write_proposal(file, &signed, WriteMode::ReplacePublic)?;
    context.output.print_report(&ChangeReport::new(&signed, &state)?)
}

fn ask_for_confirmation(report: &ChangeReport) -> Result<()> {
    ensure!(
        io::stdin().is_terminal(),
        "standard input is not a terminal; read `keymend proposal show` and pass its digest as --digest"
    );
    eprint!("{report}Type \"yes\" to approve this change: ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(
        answer.trim().eq_ignore_ascii_case("yes"),
        Failure::Refused("the change was not approved".into())
    );
    Ok(())
}

/// Joins the approvals of several copies of one proposal.
fn merge_copies(files: &[PathBuf]) -> Result<SignedChange> {
    let mut merged = read_proposal(&files[0])?;
    for file in &files[1..] {
        let copy = read_proposal(file)?;
        ensure!(copy.body == merged.body, "{file:?} and {:?} propose different changes", files[0]);
        copy.approvals.into_iter().for_each(|approval| {
            if !merged.approvals.contains(&approval) {
                merged.approvals.push(approval);
            }
        });
    }
    Ok(merged)
}
