//! The submission of an approved change: its last checks, its delivery and its result.

use anyhow::{Context as _, Result, ensure};
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, ClusterState, Record, SignedChange};

use super::delivery::Delivery;
use super::exposure::Exposure;
use super::fencing::check_fencing;
use super::outdated_state::{check_offline_submission, check_permission_change};
use super::preconditions::{check_against_state, check_expiry};
use super::schedule::check_node_clocks;
use super::versions::check_node_versions;
use super::withheld::WithheldChanges;
use super::{ChangeReport, Session, check_delivery, get_unix_time_ms};
use crate::failure::Failure;
use crate::private_key::PrivateKey;

impl Session<'_> {
    /// Adds `signed` to the cluster file and sends it to the nodes. Repeating this is harmless.
    /// It succeeds only if the change is then in force.
    ///
    /// T10: the first current operator among `keys` signs the submission.
    pub async fn submit_change(&self, mut signed: SignedChange, keys: &[PrivateKey]) -> Result<()> {
        let (state, change) = (self.get_state(), signed.parse_body()?);
        if !state.get_changes().contains_key(&signed.compute_digest()) {
            // These need no request, and spare the operator a prompt.
            check_expiry(&signed)?;
            check_against_state(&change, &state)?;
            sign_submission(&mut signed, &state, keys)?;
        }
        // T8: a prompt takes any time, so every check follows the last one.
        let Some(session) = self.renew_status().await? else {
            return self.submit_signed_change(signed, &change).await;
        };
        let session = session.wait_for_known_risk(change.get_records()).await?;
        if let Some(hosts) = session.host_arguments {
            hosts.check_hosts(&session, &change).await?;
        }
        session.submit_signed_change(signed, &change).await
    }

    async fn submit_signed_change(&self, signed: SignedChange, change: &Change) -> Result<()> {
        let state = self.get_state();
        let mut report = ChangeReport::new(&signed, &state)?.add_adoptions(self.adoptions.len());
        let mut save_result = Ok(());
        let withheld = self.find_withheld_changes().await;
        self.check_withheld_changes(change, &withheld)?;
        if let Err(error) = self.check_dropped_changes(Some(change)) {
            self.context.output.print_note(format_args!("warning: {error}"));
        }
        if !state.get_changes().contains_key(&report.digest) {
            self.check_submission(&signed, change).await?;
            let changes = [vec![signed], self.adoptions.clone()].concat();
            changes.iter().try_for_each(check_length)?;
            // The cluster file must not gain a change that the nodes refuse.
            let refusal = (*state).clone().merge_submission(&changes).refused.pop();
            if let Some((_, error)) =
                refusal.or_else(|| self.client.merge_changes(&changes).refused.pop())
            {
                return Err(Failure::Refused(error.to_string()).into());
            }
            // A cluster file that cannot be written must not hold back a revocation.
            save_result = self.context.save_state(&self.get_state());
        }
        let delivery = report.delivery.insert(self.deliver_state(&withheld).await);
        let delivery_result = self.complete_delivery(change, &state, delivery).await;
        let effect_result = self.check_effects(report.digest, change, delivery).await;
        self.context.output.print_report(&report)?;
        effect_result.and(save_result).and(delivery_result)
    }

    /// Any other change could build on a withheld one. A restriction needs only its operators.
    fn check_withheld_changes(&self, change: &Change, withheld: &WithheldChanges) -> Result<()> {
        let state = self.get_state();
        let has_operators =
            |kept: ClusterState| kept.get_operator_link() == state.get_operator_link();
        if !(change.is_restriction() && withheld.exclude_from(&state).is_none_or(has_operators)) {
            withheld.require_none()?;
        } else if let Err(error) = withheld.require_none() {
            self.context.output.print_note(format_args!("warning: {error}"));
        }
        Ok(())
    }

    /// Checks every precondition of `signed`, whose body is `change`.
    async fn check_submission(&self, signed: &SignedChange, change: &Change) -> Result<()> {
        check_node_versions(signed, self.cluster_status.as_ref())?;
        self.check_change(change)?;
        check_fencing(self, change, &[]).await?;
        match &self.cluster_status {
            Some(cluster_status) => {
                check_permission_change(change, &self.get_state(), cluster_status)?;
                check_node_clocks(signed, &self.client, cluster_status).await?;
            }
            None if self.get_state().get_nodes().is_empty() => {}
            None => check_offline_submission(change, &self.get_state())?,
        }
        check_expiry(signed)?;
        self.check_concurrent_fencings(signed, change).await
    }

    /// Adds the replacements and the exposure to the `delivery` of `change`, which follows
    /// `previous`. Fails if a node that needs the change lacks it.
    async fn complete_delivery(
        &self,
        change: &Change,
        previous: &ClusterState,
        delivery: &mut Delivery,
    ) -> Result<()> {
        let lacking = delivery.not_stored.keys().copied().collect();
        delivery.exposure = Exposure::assess(change, previous, &lacking);
        let replaced = list_replaced_nodes(change);
        let is_exposed = delivery.exposure.as_ref().map(|exposure| !exposure.is_empty());
        // A fencing is in force once the nodes without it cannot sign with the fenced processes.
        let is_in_force = !replaced.is_empty() && is_exposed == Some(false);
        self.deliver_to_replacements(&replaced, delivery).await;
        let is_unreachable = |node_id: &NodeId| {
            self.cluster_status
                .as_ref()
                .is_some_and(|cluster_status| cluster_status.errors.contains_key(node_id))
        };
        // A node that the change approves, moves or drains is expected to be down. So is one that
        // was drained before, but it still signs with the keys that have not moved.
        let state = self.get_state();
        let layout_count = if is_exposed == Some(true) { usize::MAX } else { 1 };
        let is_required = |node_id: &&NodeId| {
            concerns_node(change, **node_id)
                && !names_node(change, **node_id)
                && !(is_in_force && is_unreachable(node_id))
                && (state.get_active_layouts().take(layout_count))
                    .any(|layout| layout.find_cell(**node_id).is_some())
        };
        check_delivery(delivery.not_stored.keys().filter(is_required))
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
