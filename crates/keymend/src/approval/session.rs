//! The exchange of cluster state between an operator and the nodes.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use keymend_client::{Client, Error};
use keymend_protocol::NodeId;
use keymend_protocol::api::NodeStatus;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};
use serde::Serialize;

use super::exposure::Exposure;
use super::fencing::{Assessments, check_fencing};
use super::preconditions::{check_against_nodes, check_against_state, check_offline_submission};
use super::rotation::{check_reported_omissions, is_reported_adoption};
use super::{ChangeReport, check_omissions};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;
use crate::survey::{Survey, get_live_node};

/// An operator's view of the cluster.
pub struct Session<'a> {
    pub(super) context: &'a Context,
    /// Holds the merged state.
    pub client: Client,
    /// The nodes' status, unless the session is offline or the cluster has no nodes yet.
    pub survey: Option<Survey>,
    /// Whether a rotation may omit changes of the merged state (T6).
    pub allows_omissions: bool,
    /// The merged state at the time of the survey.
    initial_state: Arc<ClusterState>,
    pub(super) assessments: Assessments,
}

impl<'a> Session<'a> {
    /// Merges the state of every reachable node into the cluster file, so that sequence numbers
    /// continue from the newest records and a rotation carries all of them forward (T6).
    pub async fn open(context: &'a Context, is_offline: bool) -> Result<Self> {
        let client = context.create_anonymous_client()?;
        let state = client.get_cluster_state();
        if is_offline || state.get_nodes().is_empty() {
            return Ok(Self {
                context,
                client,
                survey: None,
                allows_omissions: false,
                assessments: Assessments::default(),
                initial_state: state,
            });
        }
        let survey = Survey::collect(&client).await;
        if let (true, Some((node_id, error))) =
            (survey.statuses.is_empty(), survey.errors.first_key_value())
        {
            let message = format!(
                "no node is reachable (node_id {node_id}: {error}); --offline uses only the cluster file"
            );
            return Err(Failure::Unavailable(message).into());
        }
        if client.get_cluster_state().get_digest() != state.get_digest()
            && let Err(error) = context.save_state(&client.get_cluster_state())
        {
            // This must not hold back a revocation. A command that saves again fails after its delivery.
            context.output.print_note(format_args!("warning: {error:#}"));
        }
        Ok(Self {
            context,
            initial_state: client.get_cluster_state(),
            client,
            survey: Some(survey),
            allows_omissions: false,
            assessments: Assessments::default(),
        })
    }

    /// Returns the merged state.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.client.get_cluster_state()
    }

    /// Wraps `records` in a change of this cluster.
    pub fn build_change(&self, records: Vec<Record>) -> Change {
        Change::Records { cluster_id: self.get_state().get_cluster_id(), records }
    }

    /// Adds `signed` to the cluster file and sends it to the nodes. Repeating this is harmless.
    pub async fn submit_change(&self, signed: SignedChange) -> Result<()> {
        let (state, change) = (self.get_state(), signed.parse_body()?);
        let mut report = ChangeReport::new(&signed, &state)?;
        let mut save_result = Ok(());
        if !state.get_changes().contains_key(&report.digest) {
            self.check_change(&change)?;
            check_fencing(self, &change).await?;
            if self.survey.is_none() && !state.get_nodes().is_empty() {
                check_offline_submission(&change)?;
            }
            check_length(&signed)?;
            // The cluster file must not gain a change that the nodes refuse.
            let changes = [signed];
            if let Some((_, error)) = (*state).clone().merge_submission(&changes).refused.pop() {
                return Err(Failure::Refused(error.to_string()).into());
            }
            self.client.merge_changes(&changes);
            // A cluster file that cannot be written must not hold back a revocation.
            save_result = self.context.save_state(&self.get_state());
        }
        let delivery = report.delivery.insert(self.deliver_state().await);
        let lacking = delivery.not_stored.keys().copied().collect();
        delivery.exposure = Exposure::assess(&change, &state, &lacking);
        // A node that the change approves, moves or drains is expected to be down.
        let is_required = |node_id: &&NodeId| {
            concerns_node(&change, **node_id)
                && !names_node(&change, **node_id)
                && self
                    .get_state()
                    .get_newest_layout()
                    .is_some_and(|layout| layout.find_cell(**node_id).is_some())
        };
        let result = check_delivery(delivery.not_stored.keys().filter(is_required));
        self.context.output.print_report(&report)?;
        save_result.and(result)
    }

    /// Sends the changes that each reachable node may lack, and reports who has stored them (T3).
    pub async fn deliver_state(&self) -> Delivery {
        let Some(survey) = &self.survey else { return Delivery::default() };
        let state = self.get_state();
        let submit_missing = async |(node_id, status): (&NodeId, &NodeStatus)| {
            let is_current = status.stored_state_digest == self.initial_state.get_digest();
            let is_missing =
                |digest| !is_current || !self.initial_state.get_changes().contains_key(digest);
            let missing = state.get_changes().iter().filter(|(digest, _)| is_missing(digest));
            self.client
                .submit_changes_to(*node_id, missing.map(|(_, change)| change.clone()).collect())
                .await
        };
        let mut delivery = Delivery { not_stored: survey.errors.clone(), ..Delivery::default() };
        let submissions = survey.statuses.iter().map(submit_missing);
        let results: Vec<_> = survey.statuses.keys().zip(join_all(submissions).await).collect();
        let refusal = results.iter().find_map(|(node_id, result)| match result {
            Err(Error::Refused(error)) if !error.code.is_retryable() => Some((node_id, error)),
            _ => None,
        });
        if let Some((node_id, error)) = refusal {
            self.context.output.print_note(format_args!(
                "warning: node {node_id} refuses a change of the cluster file: {:?}. If no node \
                 stores it, start no node with this file, and replace the file with a copy that \
                 lacks that change",
                error.message
            ));
        }
        for (node_id, result) in results {
            match result {
                Ok(_) => delivery.stored.push(*node_id),
                Err(error) => drop(delivery.not_stored.insert(*node_id, error.to_string())),
            }
        }
        // A removed node learns of its removal from its former peers.
        delivery.not_stored.retain(|node_id, _| get_live_node(&state, *node_id).is_ok());
        delivery
    }

    /// Checks the preconditions of `change`, except T8.
    pub(super) fn check_change(&self, change: &Change) -> Result<()> {
        let state = self.get_state();
        check_against_state(change, &state)?;
        if !self.allows_omissions {
            check_omissions(change, &state)?;
        }
        // The nodes that an applied retirement removed can no longer confirm that they are empty.
        let survey = self.survey.as_ref();
        if !is_reported_adoption(change, survey) {
            check_reported_omissions(change, survey)?;
            check_against_nodes(change, &state, survey)?;
        }
        Ok(())
    }
}

/// A change that no body can carry would stay in the cluster file, and fail every later delivery.
fn check_length(signed: &SignedChange) -> Result<()> {
    let (length, limit) = (serde_json::to_vec(signed)?.len(), keymend_api::MAX_BODY_BYTES - 1024);
    let message = format!("the change has {length} bytes; the limit is {limit}, so split it");
    ensure!(length <= limit, Failure::Refused(message));
    Ok(())
}

/// Fails if there are `missing` nodes.
pub fn check_delivery<'a>(missing: impl Iterator<Item = &'a NodeId>) -> Result<()> {
    let missing: Vec<_> = missing.collect();
    ensure!(
        missing.is_empty(),
        Failure::Incomplete(format!(
            "nodes {} have not stored the cluster state; they receive it from their peers when they \
             return, and `keymend cluster sync` checks again",
            format_list(missing)
        ))
    );
    Ok(())
}

/// A confirmation concerns only its node. It exists because the others are down.
fn concerns_node(change: &Change, node_id: NodeId) -> bool {
    let Change::Records { records, .. } = change else { return true };
    records.iter().any(|record| match record {
        Record::ConfirmState(confirmation) => confirmation.node_id == node_id,
        _ => true,
    })
}

fn names_node(change: &Change, node_id: NodeId) -> bool {
    let Change::Records { records, .. } = change else { return false };
    records.iter().any(|record| match record {
        Record::Node(node) => node.node_id == node_id,
        Record::Incarnation(incarnation) => incarnation.node_id == node_id,
        _ => false,
    })
}

/// Which nodes have stored the cluster state durably.
#[derive(Debug, Default, Serialize)]
pub struct Delivery {
    stored: Vec<NodeId>,
    /// The error of each other node.
    pub not_stored: BTreeMap<NodeId, String>,
    /// Present if the change is restrictive, and a node lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    exposure: Option<Exposure>,
}

impl fmt::Display for Delivery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.stored.len(), self.not_stored.len()) {
            (0, 0) => write!(formatter, "Saved in the cluster file; no node was contacted."),
            (count, 0) => write!(formatter, "Stored by all {count} nodes."),
            (count, _) => write!(
                formatter,
                "Stored by {count} nodes. Node IDs that have not stored it: {}.",
                format_list(self.not_stored.keys())
            ),
        }?;
        self.exposure.iter().try_for_each(|exposure| write!(formatter, "\n{exposure}"))
    }
}
