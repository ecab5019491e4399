//! The collection of what the checks of one change need.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use keymend_types::cluster::{Change, Record, SignedChange};

use super::Session;
use crate::checks::fencing::list_all_fenced_nodes;
use crate::checks::hosts::list_host_addresses;
use crate::checks::schedule::list_schedules;
use crate::cluster_status::{WaitingHost, find_waiting_hosts};
use crate::{CheckedChange, ClusterSnapshot, Result, get_unix_time_ms, plan_proposal};

impl Session {
    /// Returns this session's state and statuses, with the further evidence that `change` needs.
    /// It changes nothing on any node.
    pub async fn fetch_snapshot(&self, change: &Change) -> ClusterSnapshot {
        let mut snapshot = self.create_snapshot();
        snapshot.waiting_hosts = self.fetch_waiting_hosts(change.get_records()).await;
        self.add_share_risk(&mut snapshot, [change]).await;
        if list_schedules(change).next().is_some() {
            snapshot.node_time_ms = self.fetch_node_time_ms().await;
        }
        snapshot
    }

    /// Applies [`plan_proposal`] to `signed`, and warns of the risk that it accepts.
    pub async fn check_proposal(&self, signed: &SignedChange) -> Result<CheckedChange> {
        let (mut snapshot, change) = (self.create_snapshot(), signed.parse_body()?);
        self.check_cancellations(&change).await?;
        self.add_share_risk(&mut snapshot, [&change]).await;
        let checked = plan_proposal(&snapshot, signed, self.overrides, get_unix_time_ms())?;
        checked.accepted_risks.iter().for_each(|risk| self.report_warning(risk));
        Ok(checked)
    }

    /// T8: assesses the loss of all nodes that `changes` fence.
    pub(super) async fn add_share_risk<'a>(
        &self,
        snapshot: &mut ClusterSnapshot,
        changes: impl IntoIterator<Item = &'a Change>,
    ) {
        let node_ids = list_all_fenced_nodes(changes, &snapshot.state);
        if !node_ids.is_empty() {
            let risk = self.assess_fencing(&node_ids).await;
            snapshot.share_risks.insert(node_ids, risk);
        }
    }

    pub(super) async fn fetch_waiting_hosts(
        &self,
        records: &[Record],
    ) -> BTreeMap<String, WaitingHost> {
        let state = self.get_state();
        let statuses = self.cluster_status.iter().filter(|_| !self.overrides.skip_host_check);
        let addresses = statuses.flat_map(|status| list_host_addresses(records, &state, status));
        let hosts = find_waiting_hosts(&self.client, Vec::from_iter(addresses)).await;
        hosts.into_iter().map(|(address, host)| (address.into(), host)).collect()
    }

    pub(super) async fn fetch_node_time_ms(&self) -> Option<u64> {
        let node_ids = self.cluster_status.as_ref()?.statuses.keys();
        let queries = node_ids.map(|node_id| self.client.get_node_time(*node_id));
        let mut times: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        times.sort_unstable();
        Some(times.get(times.len() / 2)?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
    }
}
