//! The submission of an approved change: its last checks, its commit, its delivery and its result.

use keymend_types::NodeId;
use keymend_types::cluster::{
    Change, ClusterState, CommitError, Record, SignedChange, VoteRefusal,
};

use super::Session;
use super::commit::{Origin, check_length};
use super::delayed::Intent;
use super::delivery::Delivery;
use super::exposure::Exposure;
use super::withheld::{FileChanges, is_replacement};
use crate::checks::preconditions::{check_against_state, check_expiry};
use crate::operator_key::{select_submitter, sign_submission};
use crate::text::format_error;
use crate::{
    ChangeReport, Error, OperatorKey, Overrides, Refusal, Result, SubmitError, get_unix_time_ms,
    plan_change,
};

/// Bounds the repetitions of checks whose status query is outdated when they end.
const MAX_CHECK_COUNT: usize = 3;
/// A longer change would stay in the cluster file, and fail every later delivery or commit. The rest
/// of a request is for the entry and its certificates.
const MAX_CHANGE_BYTES: usize = keymend_api::MAX_BODY_BYTES - 256 * 1024;

/// T12: how a change relates to its commit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Urgency {
    /// It takes effect first, and succeeds only once it is committed too.
    Restriction,
    /// It takes effect at once, since the voters do not serve. A later entry lists it.
    Confirmation,
    /// A replacement or an address change, which also takes effect if the commit fails.
    Replacement,
    /// It takes effect only through its commit, unless it is forced.
    Ordinary,
}

impl Urgency {
    fn classify_change(change: &Change) -> Self {
        let has_record =
            |predicate: fn(&Record) -> bool| change.get_records().iter().any(predicate);
        if !change.is_pending_kind() {
            Self::Ordinary
        } else if is_replacement(change) {
            Self::Replacement
        } else if has_record(|record| matches!(record, Record::ConfirmState(_))) {
            Self::Confirmation
        } else {
            Self::Restriction
        }
    }
}

impl Session {
    /// Checks `signed` with [`plan_change`], commits it, adds it to the cluster file and sends it to the
    /// nodes. Repeating this is harmless. It succeeds only if the change is then in force.
    ///
    /// The checks use the state that the entry follows, and are repeated after a lost race. A
    /// restriction is delivered before its commit, and a replacement also without one (T12).
    ///
    /// The first current operator among `keys` signs the submission, and each attempt to commit it.
    pub async fn submit_change(
        &self,
        mut signed: SignedChange,
        keys: &[impl OperatorKey],
    ) -> Result<ChangeReport, SubmitError> {
        let change = signed.parse_body()?;
        let session = self.bypass_withheld_changes(&change).await;
        let state = session.get_state();
        let report = ChangeReport::new(&signed, &state)?.add_adoptions(self.adoptions.len());
        if let Some(known) = state.get_changes().get(&report.digest) {
            signed = known.clone();
        } else {
            // These need no request, and spare the operator a prompt.
            check_expiry(&signed, get_unix_time_ms())?;
            check_against_state(&change, &state, get_unix_time_ms())?;
            // T10: a freeze takes no submission signature, and neither does a proposal without a header.
            if signed.parse_header()?.is_some() && signed.parse_freeze().is_none() {
                sign_submission(select_submitter(keys, &state)?, &mut signed, get_unix_time_ms())?;
            }
        }
        session.renew_status().await?.submit_signed_change(signed, &change, report, keys).await
    }

    async fn submit_signed_change(
        mut self,
        mut signed: SignedChange,
        change: &Change,
        mut report: ChangeReport,
        keys: &[impl OperatorKey],
    ) -> Result<ChangeReport, SubmitError> {
        let (previous, mut digest, urgency) =
            (self.get_state(), report.digest, Urgency::classify_change(change));
        let intent = Intent::Change(change);
        let file_changes = self.check_file_changes(intent).await;
        self.check_withheld_changes(change, &file_changes)?;
        if let Err(error) = self.check_dropped_changes(Some(change)) {
            self.report_warning(error);
        }
        let is_new = !previous.get_changes().contains_key(&digest);
        let commits_first = is_new && matches!(urgency, Urgency::Replacement | Urgency::Ordinary);
        if is_new
            && let Err(error) = self
                .apply_new_change(&signed, change, commits_first.then_some(&file_changes), keys)
                .await
        {
            // The commit can have finished the locked entry of an interrupted run of this command.
            let state = self.get_state();
            let is_stale = matches!(error, Error::Refused(Refusal::StaleProposal { .. }));
            let duplicate =
                state.get_changes().iter().filter(|_| is_stale).find(|(other, known)| {
                    !previous.get_changes().contains_key(other)
                        && known.parse_body().is_ok_and(|body| body == *change)
                });
            signed = duplicate.ok_or(error)?.1.clone();
            report = ChangeReport::new(&signed, &previous)?;
            digest = report.digest;
        }
        // A cluster file that cannot be written must not hold back a revocation.
        let mut save_result = if is_new { self.save_state() } else { Ok(()) };
        let mut sender = self.exclude_withheld(&file_changes).await;
        let mut delivery = sender.deliver_state(Some(digest)).await;
        let mut commit_result = Ok(());
        if !commits_first
            && urgency != Urgency::Confirmation
            && !sender.get_state().is_committed(&digest)
            && !self.precedes_log()
            && self.cluster_status.is_some()
        {
            commit_result =
                self.commit_file_changes(&file_changes, Some(&signed), intent, keys).await;
            if commit_result.is_ok() {
                save_result = self.save_state();
                sender = self.exclude_withheld(&file_changes).await;
                delivery = sender.deliver_state(Some(digest)).await;
            }
        }
        delivery.is_committed = sender.get_state().is_committed(&digest);
        let delivery_result = sender.complete_delivery(change, &previous, &mut delivery).await;
        let acceptance_result = match urgency {
            Urgency::Replacement | Urgency::Ordinary if !delivery.is_committed => Ok(()),
            _ => delivery.check_acceptance().map_err(Error::from),
        };
        let effect_result = sender.check_effects(digest, change, &delivery).await;
        if let Change::Rotation { .. } = change
            && delivery.is_committed
        {
            self.spread_omitted_restrictions(keys).await;
        }
        let commit_result = commit_result.or_else(|error| {
            let message = format!(
                "the change is in force only on the nodes that have stored it; {}",
                format_error(&error)
            );
            ensure!(
                urgency == Urgency::Replacement || self.overrides.force,
                Error::Incomplete(message)
            );
            Ok(())
        });
        if let Err(error) = sender.check_early_restrictions(&previous) {
            self.report_warning(error);
        }
        self.report_missing_commit(&delivery);
        report.delivery = Some(delivery);
        let save_result = save_result.map_err(|error| match self.cluster_status {
            Some(_) => Error::Incomplete(format!(
                "the change was sent, but the cluster file lacks it: {}. Remove the cause, and \
                 run `keymend cluster sync`",
                format_error(&error)
            )),
            None => error,
        });
        match acceptance_result
            .and(effect_result)
            .and(save_result)
            .and(delivery_result)
            .and(commit_result)
        {
            Ok(()) => Ok(report),
            Err(error) => Err(SubmitError { error, report: Some(report.into()) }),
        }
    }

    /// Checks `signed`, whose body is `change`, and merges it into the state. With `file_changes`, it
    /// is first committed, after those.
    async fn apply_new_change(
        &mut self,
        signed: &SignedChange,
        change: &Change,
        file_changes: Option<&FileChanges>,
        keys: &[impl OperatorKey],
    ) -> Result<()> {
        let changes = [vec![signed.clone()], self.adoptions.clone()].concat();
        changes.iter().try_for_each(|signed| check_length(signed, MAX_CHANGE_BYTES))?;
        // The cluster file must not gain a change that the nodes refuse.
        let refusal = (*self.get_state()).clone().merge_submission(&changes).refused.pop();
        refusal.map_or(Ok(()), |(_, error)| Err(error))?;
        let mut commit_error = None;
        if let Some(file_changes) =
            file_changes.filter(|_| self.cluster_status.is_some() && !self.precedes_log())
        {
            commit_error =
                self.commit_new_changes(changes.clone(), change, file_changes, keys).await?;
            if commit_error.is_none() {
                return Ok(());
            }
        }
        for _ in 0..MAX_CHECK_COUNT {
            self.check_submission(signed, false).await?;
            if let Some(error) = commit_error.take() {
                ensure!(change.is_pending_kind() || self.overrides.force, error);
                ensure!(!matches!(change, Change::Rotation { .. }), Refusal::ForcedRotation);
                self.report_warning("a quorum of nodes has not committed the change, so it is delivered without a commit");
            }
            if !self.is_status_outdated() {
                let refusal = self.client.merge_changes(&changes).refused.pop();
                return refusal.map_or(Ok(()), |(_, error)| Err(error.into()));
            }
        }
        let max_age = self.options.max_check_age;
        Err(Error::Unavailable(format!("the checks of the change take longer than {max_age:?}")))
    }

    /// Commits the undelivered ones of `file_changes`, and then `changes`, whose first has the body
    /// `change`. Returns the error of the commit if `change` may take effect without one.
    async fn commit_new_changes(
        &mut self,
        changes: Vec<SignedChange>,
        change: &Change,
        file_changes: &FileChanges,
        keys: &[impl OperatorKey],
    ) -> Result<Option<Error>> {
        let intent = Intent::Change(change);
        if !file_changes.undelivered.is_empty() {
            if let Err(error) = self.commit_file_changes(file_changes, None, intent, keys).await {
                // Another change of the file must not hold back a replacement.
                ensure!(change.is_pending_kind() || can_bypass_commit(change, &error), error);
                return Ok(Some(error));
            }
            self.deliver_state(None).await;
            *self = self.query_nodes().await?;
        }
        match self.commit_changes(changes, Origin::Submission, intent, keys).await {
            Err(error) if can_bypass_commit(change, &error) => Ok(Some(error)),
            result => result.map(|()| None),
        }
    }

    /// Any other change could build on a withheld one. A restriction needs only its operators.
    fn check_withheld_changes(&self, change: &Change, file_changes: &FileChanges) -> Result<()> {
        let Err(error) = file_changes.require_deliverable() else { return Ok(()) };
        if let Some(nodes) = &file_changes.node_session {
            self.report_uncancelled_keys(&nodes.get_state());
        }
        let kept = self.build_deliverable_state(file_changes);
        let has_operators = kept.get_operator_link() == self.get_state().get_operator_link();
        ensure!(change.is_restriction() && has_operators, error);
        self.report_warning(error);
        Ok(())
    }

    /// Checks every precondition of `signed` against a recent status query. `can_commit` says that
    /// only a commit will give it effect.
    pub(super) async fn check_submission(
        &mut self,
        signed: &SignedChange,
        can_commit: bool,
    ) -> Result<()> {
        let change = signed.parse_body()?;
        *self = self.renew_status().await?.wait_for_known_risk(change.get_records()).await?;
        // A concurrent command has finished the commit, or has delivered the same change.
        if self.get_state().get_changes().contains_key(&signed.compute_digest()) {
            return Ok(());
        }
        self.check_cancellations(&change).await?;
        let mut snapshot = self.fetch_snapshot(&change).await;
        snapshot.can_commit = can_commit;
        // T14: voters let a rotation omit only what it adopts.
        let allow_omissions =
            self.overrides.allow_omissions && !(can_commit && self.adoptions.is_empty());
        let overrides = Overrides { allow_omissions, ..self.overrides };
        // T8: a refused fencing is not announced, since it would hold back others.
        plan_change(&snapshot, signed, overrides, get_unix_time_ms())?;
        self.announce_fencing(&mut snapshot, signed, &change).await?;
        let checked = plan_change(&snapshot, signed, overrides, get_unix_time_ms())?;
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
        let is_required = |node_id: &NodeId| {
            concerns_node(change, *node_id)
                && !names_node(change, *node_id)
                && !(is_in_force && is_unreachable(node_id))
                && (state.get_active_layouts().take(layout_count))
                    .any(|layout| layout.find_cell(*node_id).is_some())
        };
        delivery.check_nodes(is_required)
    }
}

/// T12: returns whether `change` may take effect although its commit has failed with `error`. An
/// ordinary change then also needs to be forced.
fn can_bypass_commit(change: &Change, error: &Error) -> bool {
    match error {
        Error::NotCommitted { error: CommitError::NoQuorum { .. }, .. } => true,
        Error::NotCommitted { error: CommitError::Refused { refusal, .. }, .. } => {
            change.is_pending_kind() && !matches!(refusal, VoteRefusal::InvalidChange { .. })
        }
        Error::NotCommitted { .. } | Error::Refused(Refusal::FailedLock { .. }) => {
            change.is_pending_kind()
        }
        _ => false,
    }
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

pub(super) fn names_node(change: &Change, node_id: NodeId) -> bool {
    let Change::Records { records, .. } = change else { return false };
    records.iter().any(|record| match record {
        Record::Node(node) => node.node_id == node_id,
        Record::Incarnation(incarnation) => incarnation.node_id == node_id,
        _ => false,
    })
}
