//! `keymend proposal`.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use keymend_admin::{Adoptions, ChangeReport, Overrides, check_approval, get_unix_time_ms};
use keymend_api::WriteMode;
use keymend_protocol::ChangeDigest;
use keymend_protocol::cluster::{Change, SignedChange};

use crate::approval::{
    HostArguments, add_approval, read_adoptions, read_proposal, submit_change, write_proposal,
};
use crate::context::Context;
use crate::failure::Failure;
use crate::private_key::PrivateKey;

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
        #[command(flatten)]
        omissions: OmissionArguments,
    },
    /// Send an approved proposal to the nodes
    Submit {
        /// The proposal file, or several copies of it with different approvals
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The private key of the operator who submits it; --adoptions also needs a new operator's
        #[arg(long, value_name = "FILE")]
        operator_key: Vec<PathBuf>,
        /// Update only the cluster file
        #[arg(long)]
        offline: bool,
        /// Without a quorum of nodes, save the change in the cluster file; a node takes it from its own copy
        #[arg(long, conflicts_with = "offline")]
        force: bool,
        #[command(flatten)]
        hosts: HostArguments,
        #[command(flatten)]
        omissions: OmissionArguments,
    },
}

/// What happens to the changes that were made after a rotation was proposed.
#[derive(Debug, Args)]
pub struct OmissionArguments {
    /// Accept a rotation that omits later changes; only an --offline submission can apply it
    #[arg(long)]
    allow_omissions: bool,
    /// Adopt those changes together with the rotation; this file collects the new operators' approvals
    #[arg(long, value_name = "FILE", conflicts_with = "allow_omissions")]
    adoptions: Option<PathBuf>,
}

impl OmissionArguments {
    fn allows_omissions(&self) -> bool {
        self.allow_omissions || self.adoptions.is_some()
    }
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Show { file } => context
                .output
                .print_report(&ChangeReport::new(&read_proposal(&file)?, &context.load_state()?)?),
            Self::Approve { file, operator_key, digest, omissions } => {
                approve_proposal(context, &file, &operator_key, digest, &omissions)
            }
            Self::Submit { files, operator_key, offline, force, hosts, omissions } => {
                let signed = merge_copies(&files)?;
                let keys = operator_key.iter().map(PrivateKey::load_operator_key);
                let keys = keys.collect::<Result<Vec<_>>>()?;
                let records = match signed.parse_body()? {
                    Change::Records { records, .. } => records,
                    _ => Vec::new(),
                };
                context.run_until_interrupted(async {
                    let (mut session, _) = hosts
                        .open_checked_session(context, offline, |_| Ok(records.clone()))
                        .await?;
                    session.overrides.force = force;
                    session.overrides.allow_omissions = omissions.allows_omissions();
                    if let Some(path) = &omissions.adoptions {
                        let adoptions = read_adoptions(path, &signed, &session.get_state())?;
                        session.adoptions = adoptions.sign_submissions(&keys)?;
                    }
                    submit_change(context, &session, signed, &keys).await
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
    omissions: &OmissionArguments,
) -> Result<()> {
    let (state, mut signed) = (context.load_state()?, read_proposal(file)?);
    let overrides =
        Overrides { allow_omissions: omissions.allows_omissions(), ..Overrides::default() };
    check_approval(&state, &signed, overrides, get_unix_time_ms())?;
    let load_adoptions = |path| read_adoptions(path, &signed, &state);
    let adoptions = omissions.adoptions.as_deref().map(load_adoptions).transpose()?;
    let adoption_count = adoptions.as_ref().map_or(0, Adoptions::count_changes);
    let report = ChangeReport::new(&signed, &state)?.add_adoptions(adoption_count);
    match expected_digest {
        Some(expected) => ensure!(
            report.digest == expected,
            Failure::Refused(format!(
                "{file:?} has the digest {}, not --digest {expected}",
                report.digest
            ))
        ),
        None => ask_for_confirmation(
            &report,
            "change",
            "read `keymend proposal show` and pass its digest as --digest",
        )?,
    }
    let key = add_approval(&mut signed, &state, key_path)?;
    if let Some((adoptions, path)) = adoptions.zip(omissions.adoptions.as_deref()) {
        write_proposal(path, &adoptions.add_approvals(&key)?, WriteMode::ReplacePublic)?;
    }
    write_proposal(file, &signed, WriteMode::ReplacePublic)?;
    context.output.print_report(&ChangeReport::new(&signed, &state)?.add_adoptions(adoption_count))
}

/// Shows `description`, and fails unless the user approves the `subject`. `alternative` says how to
/// approve without a terminal.
pub fn ask_for_confirmation(
    description: impl Display,
    subject: &str,
    alternative: &str,
) -> Result<()> {
    ensure!(io::stdin().is_terminal(), "standard input is not a terminal; {alternative}");
    eprint!("{description}Type \"yes\" to approve this {subject}: ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(
        answer.trim().eq_ignore_ascii_case("yes"),
        Failure::Refused(format!("the {subject} was not approved"))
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
