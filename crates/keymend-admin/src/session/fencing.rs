//! T8: the assessment of a fencing, and the waits that let it succeed while hosts and nodes start.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use keymend_client::Client;
use keymend_crypto::THRESHOLD;
use keymend_types::NodeId;
use keymend_types::api::RecoveryStatus;
use keymend_types::cluster::{ClusterState, Record};

use super::withheld::is_replacement;
use super::{MAX_STATUS_AGE, Session};
use crate::checks::fencing::list_fenced_nodes;
use crate::checks::hosts::check_hosts;
use crate::checks::outdated_state::{list_reusable_node_ids, list_unassessed_nodes};
use crate::risk::{ShareRisk, assess_share_risk, count_placeable_holders};
use crate::text::{format_error, format_list};
use crate::{Error, Refusal, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A starting node waits 2.5 s for silent peers, and then examines the dealings that it interrupted.
const MIN_START_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns whether the node may lack a share, and has started or got its approval within `timeout`.
fn is_starting(recovery: &RecoveryStatus, timeout: Duration) -> bool {
    let age_ms = recovery.uptime_ms.saturating_sub(recovery.approval_ms.unwrap_or(0));
    !recovery.has_settled_shares && Duration::from_millis(age_ms) < timeout
}

impl Session {
    /// Waits for the hosts of the replacements among the result of `build_records`, and for starting
    /// nodes, which have the client's timeout for that. Returns the last session with its records.
    ///
    /// Each attempt has a new status query, since T8 needs a recent one.
    pub async fn wait_for_replacements<E: From<Error>>(
        mut self,
        build_records: impl Fn(&ClusterState) -> Result<Vec<Record>, E>,
    ) -> Result<(Self, Vec<Record>), E> {
        let change = self.build_change(build_records(&self.get_state())?);
        if is_replacement(&change) {
            self = self.bypass_withheld_changes(&change).await;
        }
        let (start, timeout) = (self.opened_at, self.client.get_timeout());
        let start_timeout = timeout.max(MIN_START_TIMEOUT);
        let (mut has_reported_wait, mut is_last_attempt) = (false, false);
        loop {
            let records = build_records(&self.get_state())?;
            match self.check_waiting_hosts(&records).await {
                Ok(()) => {
                    let node_ids = self.list_awaited_nodes(&records, start_timeout).await;
                    if node_ids.is_empty() || start.elapsed() >= start_timeout {
                        if self.is_fencing_risk_unknown(&records).await {
                            self = self.wait_for_known_risk(&records).await?;
                            self.check_waiting_hosts(&records).await?;
                        }
                        return Ok((self, records));
                    }
                    if !std::mem::replace(&mut has_reported_wait, true) {
                        let node_ids = format_list(node_ids);
                        self.report_note(format_args!(
                            "Waiting for the starting nodes {node_ids}."
                        ));
                    }
                }
                Err(Error::Refused(Refusal::AbsentHost { .. })) if !is_last_attempt => {}
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            is_last_attempt = start.elapsed() >= timeout;
            self = self.query_nodes().await?;
        }
    }

    async fn check_waiting_hosts(&self, records: &[Record]) -> Result<()> {
        let mut snapshot = self.create_snapshot();
        snapshot.waiting_hosts = self.fetch_waiting_hosts(records).await;
        Ok(check_hosts(&snapshot, records, self.overrides)?)
    }

    /// Repeats the status query while the risk of `records` is unknown, for [`MIN_START_TIMEOUT`].
    pub(super) async fn wait_for_known_risk(mut self, records: &[Record]) -> Result<Self> {
        let mut deadline = None;
        // No status spares the inspection if the fenced nodes alone can be 3 holders of a key.
        let (state, load_key) = (self.get_state(), self.options.load_inspection_key.clone());
        let lacks_required_key = || {
            count_placeable_holders(&state, &list_fenced_nodes(records, &state)) >= THRESHOLD
                && load_key().is_err()
        };
        while self.is_fencing_risk_unknown(records).await && !lacks_required_key() {
            let deadline = *deadline.get_or_insert_with(|| {
                self.report_note("Waiting for the other nodes to report their shares.");
                Instant::now() + MIN_START_TIMEOUT
            });
            if Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(MAX_STATUS_AGE).await;
            self = self.query_nodes().await?;
        }
        Ok(self)
    }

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
        let records = [records, &acceptances].concat();
        let node_ids = match self.get_cluster_status() {
            Some(status) if status.has_merged_majority() => {
                list_reusable_node_ids(&records, &state, status)
            }
            _ => list_unassessed_nodes(&records, &state),
        };
        acceptances.extend(node_ids.into_iter().map(Record::AcceptKeyLoss));
        acceptances
    }

    /// If `records` seem to endanger keys, returns the nodes that started less than `timeout` ago
    /// and cannot yet tell whether they lack a share.
    async fn list_awaited_nodes(&self, records: &[Record], timeout: Duration) -> Vec<NodeId> {
        let state = self.get_state();
        let statuses = self.cluster_status.iter().flat_map(|status| status.statuses.values());
        let starting = statuses.filter(|status| is_starting(&status.recovery, timeout));
        let node_ids: Vec<_> = starting.map(|status| status.node_id).collect();
        let fenced = list_fenced_nodes(records, &state);
        let needs_no_wait = node_ids.is_empty()
            || fenced.is_empty()
            || self.assess_fencing(&fenced).await.is_ok_and(|risk| risk.summary.is_empty());
        if needs_no_wait { Vec::new() } else { node_ids }
    }

    /// Returns whether `records` need an inspection that is impossible. Newer statuses may need none,
    /// because a late answer or a key that is just being compared makes a healthy node doubtful.
    async fn is_fencing_risk_unknown(&self, records: &[Record]) -> bool {
        let fenced = list_fenced_nodes(records, &self.get_state());
        self.cluster_status.is_some()
            && !fenced.iter().all(|node_id| records.contains(&Record::AcceptKeyLoss(*node_id)))
            && self.assess_fencing(&fenced).await.is_err()
    }

    /// One session has one result for `node_ids`, so that it proposes and checks the same limits.
    pub(super) async fn assess_fencing(
        &self,
        node_ids: &BTreeSet<NodeId>,
    ) -> Result<ShareRisk, String> {
        let cluster_status =
            self.cluster_status.as_ref().ok_or("--offline cannot ask the nodes")?;
        if let Some(result) = self.share_risks.lock().get(node_ids) {
            return result.clone();
        }
        // The replacement of up to 2 lost nodes needs no inspection, and so no client key.
        let (options, state) = (&self.options, (*self.get_state()).clone());
        let key = (options.load_inspection_key)();
        let public_key = key.as_ref().ok().map(|key| key.get_public_key());
        let client = Client::new(state, key.as_ref().ok().cloned(), options.client_options.clone());
        let result = assess_share_risk(&client, public_key, cluster_status, node_ids).await;
        let result = result.map_err(|error| match key {
            Ok(_) => format!("the nodes' keys cannot be inspected: {}", format_error(&error)),
            Err(reason) => {
                format!("listing them needs a client key with the permission inspect ({reason})")
            }
        });
        self.share_risks.lock().insert(node_ids.clone(), result.clone());
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_is_awaited_after_it_gets_its_approval() {
        const DAY_MS: u64 = 86_400_000;
        for (uptime_ms, approval_ms, has_settled_shares, expected) in [
            (DAY_MS, Some(DAY_MS), false, true),
            (DAY_MS, Some(DAY_MS), true, false),
            (2 * DAY_MS, Some(DAY_MS), false, false),
            (0, None, false, true),
            (DAY_MS, None, false, false),
        ] {
            let recovery =
                RecoveryStatus { uptime_ms, approval_ms, has_settled_shares, ..Default::default() };
            assert_eq!(is_starting(&recovery, Duration::from_secs(10)), expected, "{recovery:?}");
        }
    }
}
