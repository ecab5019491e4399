//! `keymend report`.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use clap::Subcommand;
use keymend_admin::cluster_status::{ClusterStatus, get_live_node};
use keymend_admin::text::format_timestamp;
use keymend_api::{WriteMode, write_file_with};
use keymend_client::Client;
use keymend_protocol::api::{InspectFilter, KeyState};
use keymend_protocol::cluster::ClusterState;
use keymend_protocol::encoding::parse_hex_array;
use keymend_protocol::recovery_report::{
    MAX_PART_KEY_COUNT, RecoveryClaims, ReportSummary, ReportVerifier,
};
use keymend_protocol::{ClusterId, KeyId, NodeId};
use serde::Serialize;

use super::node::describe_key_state;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::{format_fields, format_list};
use crate::parsers::parse_node_id;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Save and verify a node's signed proof that it holds its shares; needs inspect and read
    Save {
        /// The node
        #[arg(value_parser = parse_node_id)]
        node_id: NodeId,
        /// The report file, which must not exist; it reveals the keys' chain codes
        file: PathBuf,
        /// 16 bytes that the proof must cover, such as an auditor's [default: random]
        #[arg(long, value_parser = parse_hex_array::<16>, value_name = "HEX")]
        challenge: Option<[u8; 16]>,
    },
    /// Verify a saved report against the cluster file, offline
    Verify {
        /// The report file
        file: PathBuf,
        /// Require that the report was saved with this challenge
        #[arg(long, value_parser = parse_hex_array::<16>, value_name = "HEX")]
        challenge: Option<[u8; 16]>,
    },
}

/// A valid report, which keeps what is proved apart from what the node claims.
#[derive(Serialize)]
struct Verdict {
    verified: VerifiedFacts,
    claimed: ClaimedFacts,
}

#[derive(Serialize)]
struct VerifiedFacts {
    cluster_id: ClusterId,
    node_id: NodeId,
    incarnation: u64,
    /// Whether the cluster file has a later incarnation or a removal of the node.
    is_fenced: bool,
    public_key: String,
    approved_by: Vec<String>,
    challenge: String,
    proved_key_count: usize,
}

#[derive(Serialize)]
struct ClaimedFacts {
    expected_key_count: usize,
    missing_keys: Vec<(KeyId, KeyState)>,
    #[serde(flatten)]
    recovery: RecoveryClaims,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Verify { file, challenge } => {
                check_report(context, &context.load_state()?, &file, challenge, None)
            }
            Self::Save { node_id, file, challenge } => {
                ensure!(!file.exists(), "{file:?} already exists");
                let challenge = challenge.unwrap_or_else(rand::random);
                let state = context.run_until_interrupted(async {
                    let client = context.create_client()?;
                    ClusterStatus::fetch_status(&client).await;
                    get_live_node(&client.get_cluster_state(), node_id)?;
                    // A file without a name leaves no chain codes behind after an interruption.
                    let mut content =
                        tempfile::tempfile_in(std::path::absolute(&file)?.with_file_name(""))
                            .with_context(|| format!("cannot write {file:?}"))?;
                    fetch_report(context, &client, (node_id, challenge), &mut content).await?;
                    content.rewind()?;
                    write_file_with(&file, WriteMode::CreatePrivate, |target| {
                        io::copy(&mut content, target).map(drop)
                    })?;
                    Ok(client.get_cluster_state())
                })?;
                check_report(context, &state, &file, Some(challenge), Some(node_id))
            }
        }
    }
}

/// Writes one line of JSON for each part.
async fn fetch_report(
    context: &Context,
    client: &Client,
    (node_id, challenge): (NodeId, [u8; 16]),
    file: &mut File,
) -> Result<()> {
    let (progress, mut cursor) = (context.output.start_counter("saving parts"), Bytes::new());
    loop {
        let (filter, limit) = (InspectFilter::Report, MAX_PART_KEY_COUNT);
        let page = client.inspect_keys(node_id, filter, cursor, limit, Some(challenge)).await?;
        file.write_all((serde_json::to_string(&page.report_part)? + "\n").as_bytes())?;
        progress.inc(1);
        if page.is_last {
            return Ok(());
        }
        cursor = page.next_cursor;
    }
}

/// Prints the verdict. Fails unless the report is valid, has the expected values and lacks no key.
fn check_report(
    context: &Context,
    state: &ClusterState,
    path: &Path,
    expected_challenge: Option<[u8; 16]>,
    expected_node_id: Option<NodeId>,
) -> Result<()> {
    let summary = verify_file(path, state)?;
    let (challenge, node_id) = (summary.subject.challenge, summary.incarnation.node_id);
    ensure!(
        expected_challenge.is_none_or(|expected| expected == challenge),
        Failure::Refused(format!(
            "{path:?} has another challenge, {}",
            const_hex::encode(challenge)
        ))
    );
    ensure!(
        expected_node_id.is_none_or(|expected| expected == node_id),
        Failure::Refused(format!("{path:?} is the report of another node, node_id {node_id}"))
    );
    let is_complete = summary.claims.is_complete && summary.missing_keys.is_empty();
    context.output.print_report(&Verdict::new(summary, state))?;
    let message = format!("the report is valid, but node {node_id} may lack keys");
    ensure!(is_complete, Failure::Incomplete(message));
    Ok(())
}

fn verify_file(path: &Path, state: &ClusterState) -> Result<ReportSummary> {
    let file = File::open(path).with_context(|| format!("cannot read {path:?}"))?;
    let mut verifier = ReportVerifier::new(state);
    for (line, line_number) in BufReader::new(file).lines().zip(1..) {
        let line = line.with_context(|| format!("cannot read {path:?}"))?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            let part = serde_json::from_str(text).with_context(|| {
                format!("line {line_number} of {path:?} is no part of a report")
            })?;
            let refuse =
                |error| Failure::Refused(format!("line {line_number} of {path:?}: {error}"));
            verifier.verify_part(&part).map_err(refuse)?;
        }
    }
    Ok(verifier.finish_report().map_err(|error| Failure::Refused(format!("{path:?}: {error}")))?)
}

impl Verdict {
    fn new(summary: ReportSummary, state: &ClusterState) -> Self {
        let ReportSummary { subject, incarnation, proved_key_count, missing_keys, .. } = summary;
        let current = state.get_current_incarnation(incarnation.node_id);
        Self {
            verified: VerifiedFacts {
                cluster_id: subject.cluster_id,
                node_id: incarnation.node_id,
                incarnation: incarnation.number,
                is_fenced: current.is_none_or(|(_, digest)| digest != subject.incarnation),
                public_key: const_hex::encode(incarnation.public_key.0),
                approved_by: summary.approvers.iter().map(|key| const_hex::encode(key.0)).collect(),
                challenge: const_hex::encode(subject.challenge),
                proved_key_count,
            },
            claimed: ClaimedFacts {
                expected_key_count: proved_key_count + missing_keys.len(),
                missing_keys,
                recovery: summary.claims,
            },
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { verified, claimed }, recovery) = (self, &self.claimed.recovery);
        let fencing = if verified.is_fenced { " (now FENCED)" } else { "" };
        let verified_fields = format_fields([
            ("cluster", verified.cluster_id.to_string()),
            ("node", verified.node_id.to_string()),
            ("incarnation", format!("{}{fencing}", verified.incarnation)),
            ("public key", verified.public_key.clone()),
            ("approved by", verified.approved_by.join("\n")),
            ("challenge", verified.challenge.clone()),
            ("shares", format!("{} match their certified commitments", verified.proved_key_count)),
        ]);
        let missing_keys = (claimed.missing_keys.iter())
            .map(|(key_id, state)| format!("{key_id} ({})", describe_key_state(*state)));
        let claimed_fields = format_fields([
            ("recovery", if recovery.is_complete { "complete" } else { "INCOMPLETE" }.into()),
            ("expected keys", claimed.expected_key_count.to_string()),
            ("repaired durably", format!("{} since its start", recovery.repaired_key_count)),
            ("missing keys", format_list(missing_keys)),
            ("unheard peers", format_list(&recovery.unheard_peers)),
            ("started at", format_timestamp(recovery.started_at_ms)),
            ("last repair at", format_list(recovery.last_repair_at_ms.map(format_timestamp))),
            ("reported at", format_timestamp(recovery.reported_at_ms)),
        ]);
        write!(formatter, "Verified:\n{verified_fields}\n\nClaimed by the node:\n{claimed_fields}")
    }
}
