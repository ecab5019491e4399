//! The submission of an approved change: its last checks, its delivery and its result.

use keymend_types::NodeId;
use keymend_types::cluster::{Change, ClusterState, Record, SignedChange};

use super::delivery::Delivery;
use super::exposure::Exposure;
use super::withheld::WithheldChanges;
use super::{Session, check_delivery};
use crate::checks::preconditions::{check_against_state, check_expiry};
use crate::operator_key::{find_operator_key, sign_submission};
use crate::{
    ChangeReport, Error, OperatorKey, Refusal, Result, SubmitError, get_unix_time_ms, plan_change,
};

impl Session {
    /// Checks `signed` with [`plan_change`] against a recent snapshot, adds it to the cluster file and
    /// sends it to the nodes. Repeating this is harmless. It succeeds only if the change is then in force.
    ///
    /// T10: the first current operator among `keys` signs the submission.
    pub async fn submit_change(
        &self,
        mut signed: SignedChange,
        keys: &[impl OperatorKey],
    ) -> Result<ChangeReport, SubmitError> {
        let (state, change) = (self.get_state(), signed.parse_body()?);
        if !state.get_changes().contains_key(&signed.compute_digest()) {
            // These need no request, and spare the operator a prompt.
            check_expiry(&signed, get_unix_time_ms())?;
            check_against_state(&change, &state, get_unix_time_ms())?;
            add_submission_signature(&mut signed, &state, keys)?;
        }
        // T8: a prompt takes any time, so every check follows the last one.
        let session = self.renew_status().await?.wait_for_known_risk(change.get_records()).await?;
        session.submit_signed_change(signed, &change).await
    }

    async fn submit_signed_change(
        &self,
        signed: SignedChange,
        change: &Change,
    ) -> Result<ChangeReport, SubmitError> {
        let state = self.get_state();
        let mut report = ChangeReport::new(&signed, &state)?.add_adoptions(self.adoptions.len());
        let mut save_result = Ok(());
        let withheld = self.find_withheld_changes().await;
        self.check_withheld_changes(change, &withheld)?;
        if let Err(error) = self.check_dropped_changes(Some(change)) {
            self.report_warning(error);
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
                return Err(error.into());
            }
            // A cluster file that cannot be written must not hold back a revocation.
            save_result = self.save_state();
        }
        let delivery = report.delivery.insert(self.deliver_state(&withheld).await);
        let delivery_result = self.complete_delivery(change, &state, delivery).await;
        let effect_result = self.check_effects(report.digest, change, delivery).await;
        match effect_result.and(save_result).and(delivery_result) {
            Ok(()) => Ok(report),
            Err(error) => Err(SubmitError { error, report: Some(report.into()) }),
        }
    }

    /// Any other change could build on a withheld one. A restriction needs only its operators.
    fn check_withheld_changes(&self, change: &Change, withheld: &WithheldChanges) -> Result<()> {
        let state = self.get_state();
        let has_operators =
            |kept: ClusterState| kept.get_operator_link() == state.get_operator_link();
        if !(change.is_restriction() && withheld.exclude_from(&state).is_none_or(has_operators)) {
            withheld.require_none()?;
        } else if let Err(error) = withheld.require_none() {
            self.report_warning(error);
        }
        Ok(())
    }

    /// Checks every precondition of `signed`, whose body is `change`.
    async fn check_submission(&self, signed: &SignedChange, change: &Change) -> Result<()> {
        let mut snapshot = self.fetch_snapshot(change).await;
        // T8: a refused fencing is not announced, since it would hold back others.
        plan_change(&snapshot, signed, self.overrides, get_unix_time_ms())?;
        self.announce_fencing(&mut snapshot, signed, change).await?;
        let checked = plan_change(&snapshot, signed, self.overrides, get_unix_time_ms())?;
        checked.accepted_risks.iter().for_each(|risk| self.report_warning(risk));
        Ok(())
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
fn add_submission_signature(
    signed: &mut SignedChange,
    state: &ClusterState,
    keys: &[impl OperatorKey],
) -> Result<()> {
    if signed.parse_header()?.is_some() && signed.parse_freeze().is_none() {
        let message = "the submission needs the --operator-key of one current operator";
        let key = find_operator_key(keys, state.get_operators());
        sign_submission(key.ok_or_else(|| Error::InvalidInput(message.into()))?, signed)?;
    }
    Ok(())
}

/// A change that no body can carry would stay in the cluster file, and fail every later delivery.
fn check_length(signed: &SignedChange) -> Result<()> {
    let (length, limit) = (
        serde_json::to_vec(signed).expect("a change is JSON").len(),
        keymend_api::MAX_BODY_BYTES - 1024,
    );
    ensure!(length <= limit, Refusal::TooLong { length, limit });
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
