//! `keymend node approve`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_protocol::api::NodeState;

use super::{AddressArguments, watch_recovery};
use crate::approval::{ApprovalArguments, Session, get_unix_time_ms};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::{parse_node_id, parse_public_key};

/// Bounds the wait for an address that the survey has just found silent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct Arguments {
    /// The node
    #[arg(value_parser = parse_node_id)]
    node_id: NodeId,
    /// The public key that `node init` printed on the new host
    #[arg(long, value_parser = parse_public_key)]
    public_key: PublicKey,
    #[command(flatten)]
    addresses: AddressArguments,
    /// Show the progress of the recovery until it is complete
    #[arg(long, conflicts_with_all = ["propose", "dry_run", "offline"])]
    watch: bool,
    /// Replace the node although its current incarnation still answers
    #[arg(long)]
    fence_running: bool,
    /// Approve the key although a waiting host presents another, or presents it as another node
    #[arg(long)]
    ignore_presented_keys: bool,
    /// Replace the node although keys are left with fewer than 3 shares; approvers sign how many
    #[arg(long)]
    accept_key_loss: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self { node_id, public_key, .. } = self;
        let session = self.approval.open_session(context).await?;
        let state = session.get_state();
        let node = (state.get_nodes().get(&node_id))
            .with_context(|| format!("node_id {node_id} is not in the cluster"))?;
        // A mistyped node ID would otherwise fence a healthy node for good.
        let survey = session.survey.as_ref();
        ensure!(
            self.fence_running
                || survey.is_none_or(|survey| !survey.statuses.contains_key(&node_id)),
            Failure::Refused(format!(
                "the approved incarnation of node_id {node_id} still answers; check the ID, and \
                 stop that node or pass --fence-running"
            ))
        );
        let api_address = self.addresses.api_address.as_ref().unwrap_or(&node.api_address);
        if !self.ignore_presented_keys
            && let Some(problem) = self.find_key_conflict(&session, api_address).await
        {
            bail!(Failure::Refused(format!(
                "{problem}; compare the node ID and the key with what `node init` printed, or pass \
                 --ignore-presented-keys"
            )));
        }
        let mut records = self.addresses.propose_update(&state, node);
        records.push(state.propose_incarnation(node_id, public_key, get_unix_time_ms()));
        if self.accept_key_loss {
            records.extend(session.propose_risk_acceptance(&records).await);
        }
        let result = self.approval.apply_change(&session, session.build_change(records)).await;
        let is_approved = session.get_state().get_digest() != state.get_digest();
        if self.watch && is_approved {
            let report = watch_recovery(&session.client, node_id, context.output).await?;
            context.output.print_report(&report)?;
        }
        result
    }

    /// Compares the arguments with the hosts that await their approval at `api_address` and at the
    /// addresses of the unreachable nodes. Nothing authenticates them, so a match proves nothing.
    async fn find_key_conflict(&self, session: &Session<'_>, api_address: &str) -> Option<String> {
        let (state, client) = (session.get_state(), session.client.with_timeout(PROBE_TIMEOUT));
        let unreachable = session.survey.as_ref()?.errors.keys();
        let mut addresses: BTreeSet<_> =
            unreachable.map(|node_id| state.get_nodes()[node_id].api_address.as_str()).collect();
        addresses.insert(api_address);
        let results = join_all(addresses.iter().map(|address| client.probe_address(address))).await;
        addresses.into_iter().zip(results).find_map(|(address, result)| {
            let (public_key, status) = result.ok()?;
            let is_conflict = if public_key == self.public_key {
                status.node_id != self.node_id
            } else {
                (address, status.node_id) == (api_address, self.node_id)
            };
            (is_conflict && status.state == NodeState::AwaitingApproval).then(|| {
                let (node_id, key_text) = (status.node_id, const_hex::encode(public_key.0));
                format!("node_id {node_id} at {address} presents the public key {key_text}")
            })
        })
    }
}
