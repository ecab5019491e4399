//! T1: compares a replacement with the host that waits for it, when it is proposed and submitted.
//!
//! Nothing authenticates a waiting host. The check finds mistakes, and a match proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Change, ClusterState, Record};

use super::Session;
use crate::cluster_status::{WaitingHost, find_waiting_hosts};
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A starting node waits 2.5 s for silent peers, and then examines the dealings that it interrupted.
pub(super) const MIN_START_TIMEOUT: Duration = Duration::from_secs(10);

/// The options that permit the replacement of a node for which no blank host waits.
#[derive(Clone, Copy, Debug, Args)]
pub struct HostArguments {
    /// Replace a node although its current incarnation still answers
    #[arg(long)]
    fence_running: bool,
    /// Replace a node although no waiting host presents its node ID and the new public key
    #[arg(long)]
    skip_host_check: bool,
}

/// A new incarnation of a known node.
struct Replacement<'a> {
    node_id: NodeId,
    public_key: PublicKey,
    api_address: &'a str,
}

impl HostArguments {
    /// Opens a session, and checks the replacements among the result of `build_records`.
    ///
    /// Hosts and nodes have `--timeout` to start. Each attempt has a new session, since T8 needs a recent status query.
    pub async fn open_checked_session<'a>(
        &self,
        context: &'a Context,
        is_offline: bool,
        build_records: impl Fn(&ClusterState) -> Result<Vec<Record>>,
    ) -> Result<(Session<'a>, Vec<Record>)> {
        let (start, timeout) = (Instant::now(), context.get_client_options().timeout);
        let start_timeout = timeout.max(MIN_START_TIMEOUT);
        let mut has_printed_note = false;
        loop {
            let is_last_attempt = start.elapsed() >= timeout;
            let mut session = Session::open(context, is_offline).await?;
            session.host_arguments = Some(*self);
            let records = build_records(&session.get_state())?;
            match self.find_absent_host(&session, &records).await? {
                None => {
                    let node_ids = session.list_awaited_nodes(&records, start_timeout).await;
                    if node_ids.is_empty() || start.elapsed() >= start_timeout {
                        if session.is_fencing_risk_unknown(&records).await {
                            session = session.wait_for_known_risk(&records).await?;
                            self.check_hosts(&session, &session.build_change(records.clone()))
                                .await?;
                        }
                        return Ok((session, records));
                    }
                    if !std::mem::replace(&mut has_printed_note, true) {
                        let node_ids = format_list(node_ids);
                        context
                            .output
                            .print_note(format_args!("Waiting for the starting nodes {node_ids}."));
                    }
                }
                Some(message) if is_last_attempt => bail!(Failure::Refused(message)),
                Some(_) => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Repeats the check of [`Self::open_checked_session`] for `change`, without waiting.
    pub(super) async fn check_hosts(&self, session: &Session<'_>, change: &Change) -> Result<()> {
        let Change::Records { records, .. } = change else { return Ok(()) };
        let message = self.find_absent_host(session, records).await?;
        message.map_or(Ok(()), |message| Err(Failure::Refused(message).into()))
    }

    /// Describes a replacement whose host does not answer. Fails if a host contradicts one.
    async fn find_absent_host(
        &self,
        session: &Session<'_>,
        records: &[Record],
    ) -> Result<Option<String>> {
        let state = session.get_state();
        let replacements = list_replacements(records, &state);
        let Some(cluster_status) =
            session.cluster_status.as_ref().filter(|_| !replacements.is_empty())
        else {
            return Ok(None);
        };
        for Replacement { node_id, .. } in &replacements {
            ensure!(
                self.fence_running || !cluster_status.statuses.contains_key(node_id),
                Failure::Refused(format!(
                    "the approved incarnation of node_id {node_id} still answers; check the ID, \
                     and stop that node or pass --fence-running"
                ))
            );
        }
        if self.skip_host_check {
            return Ok(None);
        }
        let get_address = |node_id: &NodeId| state.get_nodes()[node_id].api_address.as_str();
        let mut addresses: BTreeSet<_> = cluster_status.errors.keys().map(get_address).collect();
        addresses.extend(replacements.iter().map(|replacement| replacement.api_address));
        let hosts = find_waiting_hosts(&session.client, addresses).await;
        replacements.iter().try_for_each(|replacement| replacement.check_conflicts(&hosts))?;
        // No host can wait at the address on which the running incarnation listens.
        let absent = replacements.iter().find(|Replacement { node_id, api_address, .. }| {
            let is_occupied = cluster_status.statuses.contains_key(node_id)
                && get_address(node_id) == *api_address;
            !is_occupied && !hosts.contains_key(api_address)
        });
        Ok(absent.map(|Replacement { node_id, api_address, .. }| {
            format!(
                "no blank host waits as node_id {node_id} at {api_address:?}; check the ID and the \
                 address, and start the host. --skip-host-check fences the node without one"
            )
        }))
    }
}

impl Replacement<'_> {
    /// Fails unless each host with this address or this key has both this key and this node ID.
    fn check_conflicts(&self, hosts: &BTreeMap<&str, WaitingHost>) -> Result<()> {
        for (address, host) in hosts {
            // The message shows no digit of the host's key, which only its console authenticates.
            let (is_conflict, determiner) = if host.public_key == self.public_key {
                (host.node_id != self.node_id, "this")
            } else {
                (*address == self.api_address, "another")
            };
            ensure!(
                !is_conflict,
                Failure::Refused(format!(
                    "the approval of node_id {} contradicts the host at {address:?}, which waits \
                     as node_id {} with {determiner} public key; read the node ID and the key on \
                     the host's console again",
                    self.node_id, host.node_id
                ))
            );
        }
        Ok(())
    }
}

/// Leaves out adopted and repeated approvals, whose hosts have already left the waiting state.
fn list_replacements<'a>(records: &'a [Record], state: &'a ClusterState) -> Vec<Replacement<'a>> {
    if records.iter().any(|record| matches!(record, Record::Adopt(_))) {
        return Vec::new();
    }
    let find_replacement = |record: &Record| {
        let Record::Incarnation(incarnation) = record else { return None };
        let (node_id, public_key) = (incarnation.node_id, incarnation.public_key);
        let updated_node = records.iter().find_map(|record| match record {
            Record::Node(node) if node.node_id == node_id => Some(node),
            _ => None,
        });
        let api_address = &updated_node.unwrap_or(state.get_nodes().get(&node_id)?).api_address;
        let is_new = state.get_incarnations().values().all(|other| other.public_key != public_key);
        is_new.then_some(Replacement { node_id, public_key, api_address })
    };
    records.iter().filter_map(find_replacement).collect()
}
