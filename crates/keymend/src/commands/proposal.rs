//! `keymend proposal`.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use keymend_admin::{
    Adoptions, ChangeReport, Overrides, Refusal, Session, check_approval, check_own_version,
    get_unix_time_ms,
};
use keymend_api::WriteMode;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};
use keymend_protocol::encoding::parse_hex_array;

use crate::approval::{
    HostArguments, ProposalLocation, add_approval, publish_proposal, read_adoptions, read_proposal,
    submit_change, write_proposal,
};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_public_key;
use crate::private_key::PrivateKey;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Publish a proposal file on the nodes; a current operator must have approved it
    Publish {
        /// The proposal file
        file: PathBuf,
    },
    /// Describe the published proposals that are neither submitted nor expired
    List,
    /// Describe a proposal in plain words; a file needs no network
    Show {
        /// The proposal file, or the digest of a published proposal
        #[arg(value_name = "FILE_OR_DIGEST")]
        location: ProposalLocation,
    },
    /// Describe a proposal, ask for confirmation and add an approval; a file needs no network
    Approve(ApproveArguments),
    /// Send an approved proposal to the nodes
    Submit {
        /// The proposal file or its published digest, or several copies with different approvals
        #[arg(required = true, value_name = "FILE_OR_DIGEST")]
        locations: Vec<ProposalLocation>,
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

#[derive(Debug, Args)]
pub struct ApproveArguments {
    /// The proposal file, or the digest of a published proposal
    #[arg(value_name = "FILE_OR_DIGEST")]
    location: ProposalLocation,
    /// The operator's private key
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// Do not ask, provided that the change has this digest, all 64 digits as `proposal show` prints it
    #[arg(long, value_parser = parse_hex_array::<32>)]
    digest: Option<[u8; 32]>,
    /// The key on the console of each replacement host; a published replacement needs them
    #[arg(long, value_delimiter = ',', value_parser = parse_public_key)]
    public_key: Vec<PublicKey>,
    #[command(flatten)]
    omissions: OmissionArguments,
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
        context.run_until_interrupted(self.execute_command(context))
    }

    async fn execute_command(self, context: &Context) -> Result<()> {
        match self {
            Self::Publish { file } => {
                let (signed, session) = (read_proposal(&file)?, context.open_session(false).await?);
                publish_proposal(context, &session, &signed).await
            }
            Self::List => list_proposals(context).await,
            Self::Show { location } => {
                let session = context.open_session(location.is_file()).await?;
                let signed = location.load_proposal(&session).await?;
                context
                    .output
                    .print_report(&ChangeReport::from_proposal(&signed, &session.get_state())?)
            }
            Self::Approve(arguments) => arguments.approve_proposal(context).await,
            Self::Submit { locations, operator_key, offline, force, hosts, omissions } => {
                let is_local = offline || locations.iter().all(ProposalLocation::is_file);
                let signed =
                    merge_copies(&locations, &context.open_session(is_local).await?).await?;
                let keys = operator_key.iter().map(PrivateKey::load_operator_key);
                let keys = keys.collect::<Result<Vec<_>>>()?;
                let records = match signed.parse_body()? {
                    Change::Records { records, .. } => records,
                    _ => Vec::new(),
                };
                let (mut session, _) =
                    hosts.open_checked_session(context, offline, |_| Ok(records.clone())).await?;
                session.overrides.force = force;
                session.overrides.allow_omissions = omissions.allows_omissions();
                if let Some(path) = &omissions.adoptions {
                    let adoptions = read_adoptions(path, &signed, &session.get_state())?;
                    session.adoptions = adoptions.sign_submissions(&keys)?;
                }
                submit_change(context, &session, signed, &keys).await
            }
        }
    }
}

/// A published proposal, and why it cannot be approved.
#[derive(serde::Serialize)]
struct ListedProposal {
    #[serde(flatten)]
    report: ChangeReport,
    problem: Option<String>,
}

async fn list_proposals(context: &Context) -> Result<()> {
    let session = context.open_session(false).await?;
    let (state, proposals) = (session.get_state(), session.fetch_proposals().await?);
    for signed in proposals.list_proposals() {
        let verdict = check_own_version(signed).and_then(|()| {
            check_approval(&state, signed, Overrides::default(), get_unix_time_ms())
        });
        let records = signed.parse_body()?.get_records().to_vec();
        let problem = verdict.err().map(|refusal| match refusal {
            Refusal::StaleProposal { .. }
                if records.iter().all(|record| state.is_record_in_force(record)) =>
            {
                "another change has had the same effect, so nothing is left to do".into()
            }
            refusal => refusal.to_string(),
        });
        let listed =
            ListedProposal { report: ChangeReport::from_proposal(signed, &state)?, problem };
        let problem = listed.problem.iter().map(|problem| format!("Cannot be approved: {problem}"));
        context.output.print_result(
            &listed,
            format_args!("{}{}", listed.report, problem.collect::<String>()),
        )?;
    }
    if proposals.list_proposals().next().is_none() {
        context.output.print_note("No proposal is published.");
    }
    Ok(())
}

impl ApproveArguments {
    async fn approve_proposal(&self, context: &Context) -> Result<()> {
        let Self { location, omissions, .. } = self;
        let session = context.open_session(location.is_file()).await?;
        let (state, mut signed) = (session.get_state(), location.load_proposal(&session).await?);
        let overrides =
            Overrides { allow_omissions: omissions.allows_omissions(), ..Overrides::default() };
        check_approval(&state, &signed, overrides, get_unix_time_ms())?;
        self.check_public_keys(&signed.parse_body()?, &state)?;
        let load_adoptions = |path| read_adoptions(path, &signed, &state);
        let adoptions = omissions.adoptions.as_deref().map(load_adoptions).transpose()?;
        let adoption_count = adoptions.as_ref().map_or(0, Adoptions::count_changes);
        let report = ChangeReport::from_proposal(&signed, &state)?.add_adoptions(adoption_count);
        match self.digest {
            Some(expected) => ensure!(
                signed.compute_full_digest() == expected,
                Failure::Refused(format!(
                    "{location} has the digest {}, which differs from --digest",
                    const_hex::encode(signed.compute_full_digest())
                ))
            ),
            None => {
                // A signal ends this future at once, although the thread still reads the terminal.
                let (sender, receiver) = tokio::sync::oneshot::channel();
                let alternative = "read `keymend proposal show` and pass its digest as --digest";
                std::thread::spawn(move || {
                    sender.send(ask_for_confirmation(report, "change", alternative))
                });
                receiver.await??
            }
        }
        let key = add_approval(&mut signed, &state, &self.operator_key)?;
        if let Some((adoptions, path)) = adoptions.zip(omissions.adoptions.as_deref()) {
            write_proposal(path, &adoptions.add_approvals(&key)?, WriteMode::ReplacePublic)?;
        }
        location.save_proposal(&session, &signed).await?;
        context.output.print_report(
            &ChangeReport::from_proposal(&signed, &state)?.add_adoptions(adoption_count),
        )
    }

    /// T1: one stolen operator key can publish a replacement by its own host.
    fn check_public_keys(&self, change: &Change, state: &ClusterState) -> Result<()> {
        let public_keys = change.get_records().iter().filter_map(|record| match record {
            Record::Incarnation(approval) if state.get_nodes().contains_key(&approval.node_id) => {
                Some(&approval.public_key)
            }
            _ => None,
        });
        ensure!(
            (self.location.is_file() && self.public_key.is_empty())
                || BTreeSet::from_iter(public_keys) == BTreeSet::from_iter(&self.public_key),
            Failure::Refused(format!(
                "--public-key does not list exactly the keys of the replacements in {}; read each \
                 key on its host's own console",
                self.location
            ))
        );
        Ok(())
    }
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
async fn merge_copies(locations: &[ProposalLocation], session: &Session) -> Result<SignedChange> {
    let mut merged = locations[0].load_proposal(session).await?;
    for location in &locations[1..] {
        let copy = location.load_proposal(session).await?;
        ensure!(
            copy.body == merged.body,
            "{location} and {} propose different changes",
            locations[0]
        );
        copy.approvals.into_iter().for_each(|approval| {
            if !merged.approvals.contains(&approval) {
                merged.approvals.push(approval);
            }
        });
    }
    Ok(merged)
}
