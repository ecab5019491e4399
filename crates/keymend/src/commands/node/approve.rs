//! `keymend node approve`.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Args;
use keymend_admin::cluster_status::get_node;
use keymend_admin::{ChangeReport, Error, Refusal, Session, check_approval, get_unix_time_ms};
use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, ClusterState, Incarnation, NodeRecord, Record};

use super::status::wait_until_ready;
use super::{AddressArguments, watch_recovery};
use crate::approval::{ApprovalArguments, HostArguments, ProposalLocation};
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::{parse_node_id, parse_public_key};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The nodes
    #[arg(required = true, value_delimiter = ',', value_parser = parse_node_id)]
    node_ids: Vec<NodeId>,
    /// The public key that each new host printed on its console, in the order of the nodes
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_public_key)]
    public_key: Vec<PublicKey>,
    #[command(flatten)]
    addresses: AddressArguments,
    /// Approve this proposal if it matches the other arguments, and submit it once it has a quorum
    #[arg(long, value_name = "FILE_OR_DIGEST", conflicts_with_all = ["propose", "publish", "dry_run", "offline", "expires_in"])]
    from_proposal: Option<ProposalLocation>,
    /// Like --from-proposal, for the published proposal that matches the other arguments
    #[arg(long, conflicts_with_all = ["from_proposal", "propose", "publish", "dry_run", "offline", "expires_in"])]
    from_published: bool,
    /// Show the progress of the recovery until it is complete
    #[arg(long, conflicts_with_all = ["propose", "publish", "dry_run", "offline"])]
    watch: bool,
    #[command(flatten)]
    hosts: HostArguments,
    /// Replace the nodes although keys are left with fewer than 3 shares; approvers sign how many
    #[arg(long)]
    accept_key_loss: bool,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let public_keys = self.index_public_keys()?;
        let build_records = |state: &ClusterState| {
            let mut records = Vec::new();
            for (&node_id, &public_key) in &public_keys {
                let node = get_node(state, node_id)?;
                records.extend(self.addresses.propose_update(state, node));
                records.push(state.propose_incarnation(node_id, public_key, get_unix_time_ms()));
            }
            Ok(records)
        };
        let (mut session, mut records) =
            self.hosts.open_checked_session(context, self.approval.offline, build_records).await?;
        session.overrides.force = self.approval.force;
        let was_approved = session.has_incarnations(&public_keys);
        // The nodes drop a published proposal once it is submitted.
        let is_repetition = self.from_published
            && records.iter().all(|record| session.get_state().is_record_in_force(record));
        let location = match self.from_published && !is_repetition {
            true => Some(Self::find_published_proposal(&session, &records).await?),
            false => self.from_proposal.clone(),
        };
        let result = if is_repetition {
            context.output.print_note("These public keys are already approved.");
            deliver_approval(context, &public_keys).await
        } else if let Some(location) = &location {
            self.approve_matching_proposal(context, &session, location, &records).await
        } else {
            if self.accept_key_loss {
                records.extend(session.propose_risk_acceptance(&records).await);
            }
            let change = session.build_change(records);
            match self.open_repeating_session(context, &session, &public_keys).await? {
                Some(complete) => {
                    session = complete;
                    self.approval.repeat_replacement(context, &session, change).await
                }
                None => self.approval.apply_change(context, &session, change).await,
            }
        };
        let is_approved = session.has_incarnations(&public_keys);
        let result = match result {
            // The submission has finished the locked entry of an interrupted approval of these keys.
            Err(error)
                if is_approved
                    && !was_approved
                    && matches!(
                        error.downcast_ref(),
                        Some(Error::Refused(Refusal::StaleProposal { .. }))
                    ) =>
            {
                deliver_approval(context, &public_keys).await
            }
            result => result,
        };
        // After an incomplete delivery, the nodes that have the approval can still rebuild the shares.
        let is_delivered = result.as_ref().err().is_none_or(|error| {
            matches!(error.downcast_ref(), Some(Error::Incomplete(_) | Error::ClusterFile(_)))
        });
        if self.watch && is_approved && is_delivered {
            for node_id in public_keys.into_keys() {
                watch_recovery(&session.client, node_id, context.output).await?;
                let report = wait_until_ready(&session.client, node_id, context.output).await?;
                context.output.print_report(&report)?;
            }
        }
        result
    }

    /// Returns a session with the whole cluster file, if a rotation that the nodes lack follows its
    /// withheld approval of `public_keys`. The nodes would refuse a new approval by those operators.
    async fn open_repeating_session(
        &self,
        context: &Context,
        session: &Session,
        public_keys: &BTreeMap<NodeId, PublicKey>,
    ) -> Result<Option<Session>> {
        if self.approval.offline || !self.accept_key_loss || !session.has_undelivered_rotation() {
            return Ok(None);
        }
        let mut complete = context.open_session(false).await?;
        complete.overrides = session.overrides;
        Ok(complete.has_undelivered_replacement(public_keys).then_some(complete))
    }

    fn index_public_keys(&self) -> Result<BTreeMap<NodeId, PublicKey>> {
        let (node_count, key_count) = (self.node_ids.len(), self.public_key.len());
        ensure!(
            node_count == key_count,
            "expected one --public-key for each of the {node_count} node IDs, got {key_count}"
        );
        let AddressArguments { peer_address, api_address } = &self.addresses;
        ensure!(
            node_count == 1 || (peer_address.is_none() && api_address.is_none()),
            "--peer-address and --api-address need a single node ID; for {node_count} nodes, run \
             `keymend node set-address` first"
        );
        let mut public_keys = BTreeMap::new();
        for (&node_id, &public_key) in self.node_ids.iter().zip(&self.public_key) {
            ensure!(
                public_keys.values().all(|other| *other != public_key),
                "--public-key repeats the key of node_id {node_id}"
            );
            ensure!(
                public_keys.insert(node_id, public_key).is_none(),
                "node_id {node_id} is repeated"
            );
        }
        Ok(public_keys)
    }

    /// Returns the current proposal with the effects `expected` that has the most approvals.
    async fn find_published_proposal(
        session: &Session,
        expected: &[Record],
    ) -> Result<ProposalLocation> {
        let (state, proposals) = (session.get_state(), session.fetch_proposals().await?);
        let matches = proposals.list_proposals().filter(|signed| {
            signed.parse_body().is_ok_and(|change| has_effects(change.get_records(), expected))
                && check_approval(&state, signed, session.overrides, get_unix_time_ms()).is_ok()
        });
        let signed = matches.max_by_key(|signed| signed.approvals.len()).ok_or_else(|| {
            Failure::Refused(
                "no published proposal has these node IDs, public keys and addresses; compare both \
                 the arguments and `keymend proposal list` with the hosts' consoles".into(),
            )
        })?;
        Ok(ProposalLocation::Published(signed.compute_digest()))
    }

    /// The arguments are the operator's confirmation, so the proposal may have no other effect.
    async fn approve_matching_proposal(
        &self,
        context: &Context,
        session: &Session,
        location: &ProposalLocation,
        expected: &[Record],
    ) -> Result<()> {
        let signed = location.load_proposal(session).await?;
        let Change::Records { records, .. } = signed.parse_body()? else {
            bail!(Failure::Refused(format!("{location} does not replace a node")));
        };
        ensure!(
            has_effects(&records, expected),
            Failure::Refused(format!(
                "{location} has other node IDs, public keys, addresses or effects than the arguments; \
                 compare both the arguments and `keymend proposal show` with the hosts' consoles"
            ))
        );
        ensure!(
            self.accept_key_loss || !records.iter().any(Record::is_risk_acceptance),
            Failure::Refused(format!(
                "the approval of {location} needs --accept-key-loss:\n{}",
                ChangeReport::from_proposal(&signed, &session.get_state())?
            ))
        );
        self.approval.advance_proposal(context, session, location, signed).await
    }
}

/// Fails unless every node but those of `public_keys` has stored their earlier approval.
async fn deliver_approval(
    context: &Context,
    public_keys: &BTreeMap<NodeId, PublicKey>,
) -> Result<()> {
    let session = context.open_session(false).await?;
    let mut node_ids = Vec::from_iter(session.get_state().get_nodes().keys().copied());
    node_ids.retain(|node_id| !public_keys.contains_key(node_id));
    Ok(session.deliver_to_nodes(&node_ids).await?)
}

/// Returns whether `records` are the `expected` ones, apart from the risk that they accept.
fn has_effects(records: &[Record], expected: &[Record]) -> bool {
    let effects = records.iter().filter(|record| !record.is_risk_acceptance());
    effects.map(clear_sequence).eq(expected.iter().map(clear_sequence))
}

/// Clears the fields that no argument determines. The preconditions check the sequence numbers.
fn clear_sequence(record: &Record) -> Record {
    match record.clone() {
        Record::Incarnation(incarnation) => {
            Record::Incarnation(Incarnation { number: 0, proposed_at_ms: 0, ..incarnation })
        }
        Record::Node(node) => Record::Node(NodeRecord { sequence: 0, ..node }),
        record => record,
    }
}
