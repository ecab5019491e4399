//! K1: the answer to a creation, an import or a refresh waits until the cell has synced its row.
//!
//! No node outside the holders can block it. One that is down, runs an earlier release or misses the
//! timeout lacks the row until an announcement or a pass brings it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::replication::{can_replicate, list_replicas, request_attestations};
use super::{CatalogTimer, Row};
use crate::api::Response;
use crate::cluster::Holders;
use crate::key::KeyDetails;
use crate::route::Requester;
use crate::{Context, Instant, KeyId, NodeId};

/// The timeout of a wait. The slowest holder's round trip extends it twice, up to [`MAX_TIMEOUT`].
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A wait repeats its request to all holders this often. An acknowledgement in the first interval shows
/// a busy cell, and saves that repetition. Later ones save none, since a corrupt witness can time them.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// No answer waits for a node for this long after it has missed a timeout, unless it meets another.
const LATE_PERIOD: Duration = Duration::from_secs(10);

/// A version that 3 holders have settled, and the clients that have requested it.
pub(crate) struct SettledRequest {
    pub(crate) requesters: Vec<Requester>,
    pub(crate) key: KeyDetails,
    /// The holders that have acknowledged the settle certificate.
    pub(crate) witnesses: Vec<NodeId>,
}

/// The key, and a number that distinguishes concurrent requests for it.
pub(super) type WaitId = (KeyId, u64);

struct Wait {
    row: Row,
    holders: Holders,
    /// `None` once it is answered. The wait then only finds the late nodes.
    request: Option<SettledRequest>,
    /// The other members of the cell that have not acknowledged the row.
    awaited_nodes: BTreeSet<NodeId>,
    /// The further acknowledgements with which no majority lacks the row, even if all holders do.
    required_count: usize,
    has_acknowledgement: bool,
    is_first_interval: bool,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Confirmations {
    waits: BTreeMap<WaitId, Wait>,
    wait_count: u64,
    /// When each late node last missed a timeout.
    late_nodes: BTreeMap<NodeId, Instant>,
}

impl Confirmations {
    /// Counts the versions whose answers wait.
    pub(super) fn count_sessions(&self) -> usize {
        self.waits.values().filter(|wait| wait.request.is_some()).count()
    }

    pub(super) fn start_wait(&mut self, context: &mut Context, request: SettledRequest) {
        let (row, holders) = (Row::from_record(&request.key.record), request.key.record.holders);
        let required_count = list_replicas(context, &row.key_id).count().div_ceil(2);
        let is_capable = |node_id: &NodeId| can_replicate(context, *node_id);
        // A member of another cell dials this node for its acknowledgement.
        let is_undialed = |node_id: &NodeId| {
            context.links.get_format(*node_id).is_none()
                && !context.links.get_cell_peers().contains(node_id)
        };
        let awaited_nodes: BTreeSet<_> = list_replicas(context, &row.key_id)
            .filter(|id| !holders.contains(id) && (is_capable(id) || is_undialed(id)))
            .collect();
        if awaited_nodes.is_empty() || holders.into_iter().filter(is_capable).count() < THRESHOLD {
            return send_answers(context, request);
        }
        let witnesses = match request.witnesses.iter().all(is_capable) {
            true => &request.witnesses[..],
            false => &holders[..],
        };
        request_attestations(context, witnesses.iter().map(|witness| (*witness, row)));
        let round_trips = holders.iter().filter_map(|holder| context.links.get_round_trip(*holder));
        let timeout = MAX_TIMEOUT.min(MIN_TIMEOUT + 2 * round_trips.max().unwrap_or_default());
        let (request, deadline) = (Some(request), context.get_now() + timeout);
        self.wait_count += 1;
        let wait_id = (row.key_id, self.wait_count);
        let wait = Wait {
            row,
            holders,
            request,
            awaited_nodes,
            required_count,
            has_acknowledgement: false,
            is_first_interval: true,
            deadline,
        };
        self.waits.insert(wait_id, wait);
        context.start_timer(RETRY_INTERVAL, CatalogTimer::RetryConfirmation(wait_id));
        self.advance_wait(context, wait_id);
    }

    /// Records that `sender` has synced `row`.
    pub(super) fn count_acknowledgement(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        row: Row,
    ) {
        let mut wait_ids = Vec::new();
        for (wait_id, wait) in self.waits.range_mut((row.key_id, 0)..=(row.key_id, u64::MAX)) {
            if row.rank >= wait.row.rank && wait.awaited_nodes.remove(&sender) {
                wait.required_count = wait.required_count.saturating_sub(1);
                wait.has_acknowledgement = true;
                self.late_nodes.remove(&sender);
                wait_ids.push(*wait_id);
            }
        }
        wait_ids.into_iter().for_each(|wait_id| self.advance_wait(context, wait_id));
    }

    pub(super) fn handle_retry_timer(&mut self, context: &mut Context, wait_id: WaitId) {
        let now = context.get_now();
        if let Some(wait) = self.waits.get_mut(&wait_id).filter(|wait| wait.deadline <= now) {
            let late_nodes = std::mem::take(&mut wait.awaited_nodes);
            self.late_nodes.extend(late_nodes.into_iter().map(|node_id| (node_id, now)));
        }
        self.advance_wait(context, wait_id);
        let Some(wait) = self.waits.get_mut(&wait_id) else { return };
        let is_progressing =
            std::mem::take(&mut wait.is_first_interval) && wait.has_acknowledgement;
        if !is_progressing && wait.request.is_some() {
            request_attestations(context, wait.holders.map(|holder| (holder, wait.row)));
        }
        let delay = RETRY_INTERVAL.min(wait.deadline - now);
        context.start_timer(delay, CatalogTimer::RetryConfirmation(wait_id));
    }

    pub(super) fn handle_peer_disconnected(&mut self, context: &mut Context, peer: NodeId) {
        let remove_peer = |(wait_id, wait): (&WaitId, &mut Wait)| {
            wait.awaited_nodes.remove(&peer).then_some(*wait_id)
        };
        for wait_id in Vec::from_iter(self.waits.iter_mut().filter_map(remove_peer)) {
            self.advance_wait(context, wait_id);
        }
    }

    /// Answers the request of `wait_id` if it can, and ends the wait once it awaits no node.
    fn advance_wait(&mut self, context: &mut Context, wait_id: WaitId) {
        let Some(wait) = self.waits.get_mut(&wait_id) else { return };
        let now = context.get_now();
        let is_late =
            |id: &NodeId| self.late_nodes.get(id).is_some_and(|time| now - *time < LATE_PERIOD);
        let is_replicated = wait.required_count == 0 || wait.awaited_nodes.iter().all(is_late);
        if let Some(request) = wait.request.take_if(|_| is_replicated) {
            send_answers(context, request);
        }
        if wait.awaited_nodes.is_empty() {
            self.waits.remove(&wait_id);
        }
    }
}

fn send_answers(context: &mut Context, SettledRequest { requesters, key, .. }: SettledRequest) {
    for requester in requesters {
        context.send_response(requester, Ok(Response::Key(key.clone())));
    }
}
