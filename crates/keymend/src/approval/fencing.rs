//! T8: a change that fences a node must leave each of its keys 3 shares, unless it says otherwise.
//!
//! A removal needs no check here: it is refused until L4 shows that the node holds no key.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use keymend_protocol::NodeId;
use keymend_protocol::api::{NodeState, NodeStatus};
use keymend_protocol::cluster::{Change, ClusterState, KeyRisk, Record};

use super::outdated_state::list_unassessed_nodes;
use super::{Session, get_unix_time_ms};
use crate::cluster_status::ClusterStatus;
use crate::failure::Failure;
use crate::output::format_list;
use crate::risk::{ShareRisk, assess_share_risk};

/// The result for each set of fenced nodes, so that one command proposes and checks the same limits.
/// An error is the reason why the risk is unknown.
pub(super) type Assessments = RefCell<BTreeMap<BTreeSet<NodeId>, Result<ShareRisk, String>>>;

/// Asks the live nodes which keys `change` would leave with fewer than 3 shares. If there are any,
/// or the answer is unknown, `change` must accept at least that much.
///
/// The `concurrent` changes take effect too, although the nodes' statuses do not show them.
pub(super) async fn check_fencing(
    session: &Session<'_>,
    change: &Change,
    concurrent: &[Change],
) -> Result<()> {
    let (records, state) = (change.get_records(), session.get_state());
    let own_ids = list_fenced_nodes(records, &state);
    if own_ids.is_empty() {
        return Ok(());
    }
    let mut node_ids = own_ids.clone();
    for other in concurrent {
        node_ids.extend(list_fenced_nodes(other.get_records(), &session.initial_state));
    }
    let limit = records.iter().find_map(|record| match record {
        Record::AcceptKeyRisk(limit) => Some(limit),
        _ => None,
    });
    let (is_within_limit, consequence) = match session.assess_fencing(&node_ids).await {
        Ok(risk) if risk.summary.is_empty() => return Ok(()),
        Ok(ShareRisk { summary, key_ids }) => (
            limit.is_some_and(|limit| summary.is_within(limit)),
            format!(
                "leaves {} keys with fewer than 3 shares on live nodes ({}): {}",
                key_ids.len(),
                format_list(&key_ids),
                describe_risk(&summary)
            ),
        ),
        Err(reason) => (false, format!("may leave keys with fewer than 3 shares; {reason}")),
    };
    let consequence = format!("fencing node {} {consequence}", format_list(&node_ids));
    let has_no_limit = |node_id: &NodeId| records.contains(&Record::AcceptKeyLoss(*node_id));
    if is_within_limit || own_ids.iter().all(has_no_limit) {
        session.context.output.print_note(format_args!("warning: {consequence}"));
        return Ok(());
    }
    let accepted =
        limit.map(|limit| format!("; the approvers accepted only that {}", describe_risk(limit)));
    let statuses = session.cluster_status.iter().flat_map(|status| status.statuses.values());
    let merging = statuses.filter(|status| status.state == NodeState::Merging);
    let merging: Vec<_> = merging.map(|status| status.node_id).collect();
    let remedy = if merging.is_empty() {
        "If that is impossible, propose the change with --accept-key-loss, and keep the old disks \
         for `keymend node salvage`"
            .into()
    } else {
        format!(
            "The shares of nodes {} do not count while they wait for a majority of their cell; if \
             none can start, run `keymend node confirm` first",
            format_list(merging)
        )
    };
    let message = format!(
        "{consequence}{}. First start every node whose disk or backup is readable, and let \
         recoveries complete. {remedy}",
        accepted.unwrap_or_default()
    );
    Err(Failure::Refused(message).into())
}

/// Returns a clause that states every limit of `risk`.
pub(super) fn describe_risk(risk: &KeyRisk) -> String {
    let mut text = format!("{} keys are lost", risk.lost_key_count);
    if risk.waiting_key_count > 0 {
        // Approvers must see the whole list.
        let node_ids: Vec<_> = risk.unreachable_nodes.iter().map(NodeId::to_string).collect();
        text += &format!(
            ", and {} keys wait for nodes {}",
            risk.waiting_key_count,
            node_ids.join(", ")
        );
    }
    if risk.may_overlook_keys {
        text += ", and any number of keys that no live node knows may be lost";
    }
    text
}

/// Returns the nodes that can hold keys and whose current incarnation `records` replace.
pub(super) fn list_fenced_nodes(records: &[Record], state: &ClusterState) -> BTreeSet<NodeId> {
    let find_fenced_node = |record: &Record| {
        let Record::Incarnation(incarnation) = record else { return None };
        let (current, _) = state.get_current_incarnation(incarnation.node_id)?;
        let mut layouts = state.get_active_layouts();
        let can_hold_keys = layouts.any(|layout| layout.find_cell(current.node_id).is_some());
        (can_hold_keys && current.public_key != incarnation.public_key).then_some(current.node_id)
    };
    records.iter().filter_map(find_fenced_node).collect()
}

/// Returns whether the node may lack a share, and its start or its approval was within `timeout` of `now_ms`.
fn is_starting(status: &NodeStatus, state: &ClusterState, now_ms: u64, timeout: Duration) -> bool {
    let is_recent = |age_ms| Duration::from_millis(age_ms) < timeout;
    // The uptime of a replacement includes its wait for the approval.
    let is_recently_approved = |(incarnation, _)| {
        let approval = Record::Incarnation(incarnation);
        state.get_changes().values().any(|change| {
            let submitted_at_ms = change.submission.map_or(0, |signed| signed.submitted_at_ms);
            is_recent(now_ms.saturating_sub(submitted_at_ms))
                && change.parse_body().is_ok_and(|body| body.get_records().contains(&approval))
        })
    };
    !status.recovery.has_settled_shares
        && (is_recent(status.recovery.uptime_ms)
            || state.get_current_incarnation(status.node_id).is_some_and(is_recently_approved))
}

impl Session<'_> {
    /// Returns the records of `--accept-key-loss` for the approvals among `records`. They accept the
    /// present risk and no more, or any risk if that is unknown.
    pub async fn propose_risk_acceptance(&self, records: &[Record]) -> Vec<Record> {
        let accept_any_loss = |record: &Record| match record {
            Record::Incarnation(approval) => Some(Record::AcceptKeyLoss(approval.node_id)),
            _ => None,
        };
        let state = self.get_state();
        let mut acceptances = match self.assess_fencing(&list_fenced_nodes(records, &state)).await {
            Ok(risk) if risk.summary.is_empty() => Vec::new(),
            Ok(risk) => vec![Record::AcceptKeyRisk(risk.summary)],
            Err(_) => records.iter().filter_map(accept_any_loss).collect(),
        };
        if !self.cluster_status.as_ref().is_some_and(ClusterStatus::has_merged_majority) {
            let node_ids = list_unassessed_nodes(&[records, &acceptances].concat(), &state);
            acceptances.extend(node_ids.into_iter().map(Record::AcceptKeyLoss));
        }
        acceptances
    }

    /// If `records` seem to endanger keys, returns the nodes that started less than `timeout` ago
    /// and cannot yet tell whether they lack a share.
    pub(super) async fn list_awaited_nodes(
        &self,
        records: &[Record],
        timeout: Duration,
    ) -> Vec<NodeId> {
        let state = self.get_state();
        let now_ms = get_unix_time_ms();
        let statuses = self.cluster_status.iter().flat_map(|status| status.statuses.values());
        let starting = statuses.filter(|status| is_starting(status, &state, now_ms, timeout));
        let node_ids: Vec<_> = starting.map(|status| status.node_id).collect();
        let fenced = list_fenced_nodes(records, &state);
        let needs_no_wait = node_ids.is_empty()
            || fenced.is_empty()
            || self.assess_fencing(&fenced).await.is_ok_and(|risk| risk.summary.is_empty());
        if needs_no_wait { Vec::new() } else { node_ids }
    }

    /// Returns whether `records` need an inspection that is impossible. Newer statuses may need none,
    /// because a late answer or a key that is just being compared makes a healthy node doubtful.
    pub(super) async fn is_fencing_risk_unknown(&self, records: &[Record]) -> bool {
        let fenced = list_fenced_nodes(records, &self.get_state());
        self.cluster_status.is_some()
            && !fenced.iter().all(|node_id| records.contains(&Record::AcceptKeyLoss(*node_id)))
            && self.assess_fencing(&fenced).await.is_err()
    }

    async fn assess_fencing(&self, node_ids: &BTreeSet<NodeId>) -> Result<ShareRisk, String> {
        let cluster_status =
            self.cluster_status.as_ref().ok_or("--offline cannot ask the nodes")?;
        if let Some(result) = self.assessments.borrow().get(node_ids) {
            return result.clone();
        }
        // The replacement of up to 2 lost nodes needs no inspection, and so no client key.
        let (context, state) = (self.context, (*self.get_state()).clone());
        let key = context.load_client_key();
        let public_key = key.as_ref().ok().map(|key| key.get_public_key());
        let options = context.get_client_options();
        let client = context.create_client_with(state, key.as_ref().ok().cloned(), options);
        let result = assess_share_risk(&client, public_key, cluster_status, node_ids).await;
        let result = result.map_err(|error| match key {
            Ok(_) => format!("the nodes' keys cannot be inspected: {error:#}"),
            Err(error) => {
                format!("listing them needs a client key with the permission inspect ({error:#})")
            }
        });
        self.assessments.borrow_mut().insert(node_ids.clone(), result.clone());
        result
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;
    use crate::risk::{build_cluster_status, register_nodes};

    #[test]
    fn replacement_is_awaited_after_the_submission_of_an_old_proposal() {
        const DAY_MS: u64 = 86_400_000;
        let (mut operators, node_id, now_ms) = (register_nodes(), NodeId(1), get_unix_time_ms());
        let key = SigningKey::generate(&mut rand::rng()).get_public_key();
        let approval = operators.get_state().propose_incarnation(node_id, key, now_ms - DAY_MS);
        operators.sign_records(vec![approval]).unwrap();
        let state = operators.get_state();
        for (node_id, uptime_ms, delay_ms, has_settled_shares, expected) in [
            (node_id, DAY_MS, 0, false, true),
            (node_id, DAY_MS, 0, true, false),
            (node_id, DAY_MS, DAY_MS, false, false),
            (node_id, 0, DAY_MS, false, true),
            (NodeId(2), DAY_MS, 0, false, false),
        ] {
            let mut status = build_cluster_status(state).statuses.remove(&node_id).unwrap();
            status.recovery.uptime_ms = uptime_ms;
            status.recovery.has_settled_shares = has_settled_shares;
            let actual = is_starting(&status, state, now_ms + delay_ms, Duration::from_secs(10));
            assert_eq!(actual, expected, "delay_ms {delay_ms}, {status:?}");
        }
    }
}
