//! The exchange of cluster state between an operator and the nodes.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};

use super::exposure::Exposure;
use super::fencing::{Assessments, check_fencing};
use super::preconditions::{
    check_against_nodes, check_against_state, check_expiry, check_offline_submission,
    check_permission_change,
};
use super::rotation::{check_reported_omissions, is_reported_adoption};
use super::versions::check_node_versions;
use super::withheld::is_restriction;
use super::{ChangeReport, check_delivery, check_omissions, get_unix_time_ms};
use crate::cluster_status::ClusterStatus;
use crate::context::Context;
use crate::failure::Failure;
use crate::private_key::PrivateKey;

/// An operator's view of the cluster.
pub struct Session<'a> {
    pub(super) context: &'a Context,
    /// Holds the merged state.
    pub client: Client,
    /// The nodes' status, unless the session is offline or the cluster has no nodes yet.
    pub cluster_status: Option<ClusterStatus>,
    /// Whether a rotation may omit changes of the merged state (T6).
    pub allows_omissions: bool,
    /// The signed adoptions of those changes, which are submitted in one batch with the rotation.
    pub adoptions: Vec<SignedChange>,
    /// The merged state at the time of the status query.
    pub(super) initial_state: Arc<ClusterState>,
    pub(super) assessments: Assessments,
}

impl<'a> Session<'a> {
    /// Merges the state of every reachable node into the cluster file, so that sequence numbers
    /// continue from the newest records and a rotation carries all of them forward (T6).
    pub async fn open(context: &'a Context, is_offline: bool) -> Result<Self> {
        let client = context.create_anonymous_client()?;
        let state = client.get_cluster_state();
        if is_offline || state.get_nodes().is_empty() {
            return Ok(Self::new(context, client, None));
        }
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        if let (true, Some((node_id, error))) =
            (cluster_status.statuses.is_empty(), cluster_status.errors.first_key_value())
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
        Ok(Self::new(context, client, Some(cluster_status)))
    }

    pub(super) fn new(
        context: &'a Context,
        client: Client,
        cluster_status: Option<ClusterStatus>,
    ) -> Self {
        let initial_state = client.get_cluster_state();
        Self {
            context,
            client,
            cluster_status,
            allows_omissions: false,
            adoptions: Vec::new(),
            initial_state,
            assessments: Assessments::default(),
        }
    }

    /// Returns the merged state.
    pub fn get_state(&self) -> Arc<ClusterState> {
        self.client.get_cluster_state()
    }

    /// Returns whether the state has gained a change since the status query.
    pub fn has_new_changes(&self) -> bool {
        self.get_state().get_digest() != self.initial_state.get_digest()
    }

    /// Wraps `records` in a change of this cluster.
    pub fn build_change(&self, records: Vec<Record>) -> Change {
        self.get_state().propose_records(records)
    }

    /// Adds `signed` to the cluster file and sends it to the nodes. Repeating this is harmless.
    ///
    /// T10: the first current operator among `keys` signs the submission.
    pub async fn submit_change(&self, mut signed: SignedChange, keys: &[PrivateKey]) -> Result<()> {
        let (state, change) = (self.get_state(), signed.parse_body()?);
        let mut report = ChangeReport::new(&signed, &state)?.add_adoptions(self.adoptions.len());
        let mut save_result = Ok(());
        let withheld = self.find_withheld_changes().await;
        // Any other change could build on a withheld one. A restriction needs only its operators.
        let has_operators =
            |kept: ClusterState| kept.get_operator_link() == state.get_operator_link();
        if !(is_restriction(&change) && withheld.exclude_from(&state).is_none_or(has_operators)) {
            withheld.require_none()?;
        } else if let Err(error) = withheld.require_none() {
            self.context.output.print_note(format_args!("warning: {error}"));
        }
        if !state.get_changes().contains_key(&report.digest) {
            check_expiry(&signed)?;
            check_node_versions(&signed, self.cluster_status.as_ref())?;
            self.check_change(&change)?;
            check_fencing(self, &change).await?;
            if self.cluster_status.is_none() && !state.get_nodes().is_empty() {
                check_offline_submission(&change)?;
            }
            self.cluster_status
                .iter()
                .try_for_each(|cluster_status| check_permission_change(&change, cluster_status))?;
            sign_submission(&mut signed, &state, keys)?;
            let changes = [vec![signed], self.adoptions.clone()].concat();
            changes.iter().try_for_each(check_length)?;
            // The cluster file must not gain a change that the nodes refuse.
            if let Some((_, error)) = (*state).clone().merge_submission(&changes).refused.pop() {
                return Err(Failure::Refused(error.to_string()).into());
            }
            self.client.merge_changes(&changes);
            // A cluster file that cannot be written must not hold back a revocation.
            save_result = self.context.save_state(&self.get_state());
        }
        let delivery = report.delivery.insert(self.deliver_state(&withheld).await);
        let lacking = delivery.not_stored.keys().copied().collect();
        delivery.exposure = Exposure::assess(&change, &state, &lacking);
        let replaced = list_replaced_nodes(&change);
        // A fencing is in force once the nodes without it cannot sign with the fenced processes.
        let is_in_force =
            !replaced.is_empty() && delivery.exposure.as_ref().is_some_and(Exposure::is_empty);
        self.deliver_to_replacements(&replaced, delivery).await;
        let is_unreachable = |node_id: &NodeId| {
            self.cluster_status
                .as_ref()
                .is_some_and(|cluster_status| cluster_status.errors.contains_key(node_id))
        };
        // A node that the change approves, moves or drains is expected to be down.
        let is_required = |node_id: &&NodeId| {
            concerns_node(&change, **node_id)
                && !names_node(&change, **node_id)
                && !(is_in_force && is_unreachable(node_id))
                && self
                    .get_state()
                    .get_newest_layout()
                    .is_some_and(|layout| layout.find_cell(**node_id).is_some())
        };
        let result = check_delivery(delivery.not_stored.keys().filter(is_required));
        self.context.output.print_report(&report)?;
        save_result.and(result)
    }

    /// Checks the preconditions of `change`, except T8.
    pub(super) fn check_change(&self, change: &Change) -> Result<()> {
        let state = self.get_state();
        check_against_state(change, &state)?;
        if !self.allows_omissions {
            check_omissions(change, &state)?;
        }
        // The nodes that an applied retirement removed can no longer confirm that they are empty.
        let cluster_status = self.cluster_status.as_ref();
        if !is_reported_adoption(change, cluster_status) {
            check_reported_omissions(change, cluster_status)?;
            check_against_nodes(change, &state, cluster_status)?;
        }
        Ok(())
    }
}

/// A freeze takes no submission signature, and neither does a proposal without a header.
fn sign_submission(
    signed: &mut SignedChange,
    state: &ClusterState,
    keys: &[PrivateKey],
) -> Result<()> {
    if signed.parse_header()?.is_some() && signed.parse_freeze().is_none() {
        let operators = state.get_operators().get_keys();
        let key = (keys.iter().find(|key| operators.contains(&key.get_public_key())))
            .context("the submission needs the --operator-key of one current operator")?;
        key.sign_submission(signed, get_unix_time_ms())?;
    }
    Ok(())
}

/// A change that no body can carry would stay in the cluster file, and fail every later delivery.
fn check_length(signed: &SignedChange) -> Result<()> {
    let (length, limit) = (serde_json::to_vec(signed)?.len(), keymend_api::MAX_BODY_BYTES - 1024);
    let message = format!("the change has {length} bytes; the limit is {limit}, so split it");
    ensure!(length <= limit, Failure::Refused(message));
    Ok(())
}

/// Returns the nodes that `change` approves, if it has only the kinds of records of `node approve`.
fn list_replaced_nodes(change: &Change) -> Vec<NodeId> {
    let Change::Records { records, .. } = change else { return Vec::new() };
    let mut node_ids = Vec::new();
    for record in records.iter().filter(|record| !record.is_risk_acceptance()) {
        match record {
            Record::Incarnation(incarnation) => node_ids.push(incarnation.node_id),
            Record::Node(_) => {}
            _ => return Vec::new(),
        }
    }
    node_ids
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
