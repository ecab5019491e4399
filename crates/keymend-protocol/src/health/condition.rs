//! D3: a node's own faults and readiness.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::clock::{MAX_CLOCK_OFFSET_MS, compute_median_offset};
use super::{Condition, ShareState};
use crate::api::{ErrorCode, KeyState, NodeFault, NodeState, RequestError};
use crate::keyring::WriteOwner;
use crate::link::UNRESPONSIVE_AFTER;
use crate::{Context, Node, NodeId, link};

/// The store is stalled while a write has been pending for longer than this.
const MAX_WRITE_AGE: Duration = Duration::from_secs(3);

/// Only a probe ends a failure. On a full disk, some writes still fit into free slots.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum StoreState {
    #[default]
    Working,
    Failing,
    /// A probe is pending, and no write has failed since it started.
    Probing,
}

impl Node {
    /// Returns this node's present faults.
    pub fn list_faults(&self) -> BTreeSet<NodeFault> {
        let oldest_write = self.keys.get_oldest_write_time();
        let is_stalled = oldest_write.is_some_and(|time| self.get_now() - time > MAX_WRITE_AGE);
        let checks = [
            (NodeFault::StoreFailing, self.health.store != StoreState::Working),
            (NodeFault::StoreStalled, is_stalled),
            (NodeFault::AuditUnavailable, !self.is_audit_available),
            (NodeFault::WrongClock, self.clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS),
            (NodeFault::AuditStalled, self.is_audit_available && self.health.is_audit_stalled),
        ];
        checks.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).collect()
    }

    /// While the audit log is stalled, the node still signs, but its peers prefer other signers.
    pub fn set_audit_stalled(&mut self, is_stalled: bool) {
        if std::mem::replace(&mut self.health.is_audit_stalled, is_stalled) != is_stalled {
            self.announce_condition();
        }
    }

    /// Returns whether this node has every share that its responsive peers show as settled. Unlike a
    /// complete recovery, this does not wait for holders that are down.
    pub(crate) fn has_settled_shares(&self) -> bool {
        // Just after the start, an unresponsive peer may only be connecting.
        self.reconciler.is_recovery_complete(&self.context)
            || (self.state == NodeState::Serving
                && self.get_now() - self.started_at > UNRESPONSIVE_AFTER
                && !self
                    .reconciler
                    .list_unheard_peers(&self.context)
                    .any(|peer| self.is_responsive(peer))
                && !self.reconciler.may_lack_settled_share(&self.context))
    }

    /// Returns whether this node has started and has no fault.
    ///
    /// The start is latched, because a peer that restarts or joins reopens setups and the recovery.
    pub(crate) fn is_ready(&self) -> bool {
        self.state == NodeState::Serving
            && self.has_started()
            && !self.has_startup_backlog()
            && self.list_faults().is_empty()
    }

    /// Each key needs only 2 of its 4 other holders, so 2 peers cannot delay this.
    fn has_started(&self) -> bool {
        let lacks_setup =
            |peer: &&NodeId| self.is_responsive(**peer) && !self.can_sign_with(**peer);
        self.health.has_started
            || !self.is_warming_up()
            || (self.has_settled_shares()
                && self.links.get_cell_peers().iter().filter(lacks_setup).count()
                    <= HOLDER_COUNT - THRESHOLD)
    }

    /// Called once per tick.
    pub(crate) fn review_health(&mut self) {
        let peers = self.links.get_cell_peers().iter().filter(|peer| self.is_responsive(**peer));
        let offsets_ms = peers.filter_map(|peer| self.links.get_report(*peer)?.clock_offset_ms);
        self.clock_offset_ms = compute_median_offset(offsets_ms.collect());
        self.health.has_started = self.has_started();
        self.probe_store();
        self.announce_condition();
        self.review_holder_counts();
    }

    /// Sends heartbeats at once if this node's condition has changed.
    pub(crate) fn announce_condition(&mut self) {
        let is_unrecoverable = |(state, ..): (KeyState, _, _)| state == KeyState::Unrecoverable;
        let shares = if !self.reconciler.is_recovery_complete(&self.context) {
            ShareState::Recovering
        } else if self.reconciler.get_task_counts().any(is_unrecoverable) {
            ShareState::CompleteExceptUnrecoverable
        } else {
            ShareState::Complete
        };
        let is_serving = self.state == NodeState::Serving;
        let condition = Condition { is_serving, shares, faults: self.list_faults() };
        if condition != self.condition {
            self.condition = condition;
            link::broadcast_heartbeat(&mut self.context);
            self.review_holder_counts();
        }
    }

    /// Called at the end of each write, before its continuation.
    pub(crate) fn record_write_outcome(&mut self, is_durable: bool) {
        let has_failed_first = !is_durable
            && std::mem::replace(&mut self.health.store, StoreState::Failing)
                == StoreState::Working;
        if has_failed_first || self.condition.faults.contains(&NodeFault::StoreStalled) {
            self.announce_condition();
        }
    }

    /// Others avoid a failing store, so only the node's own writes can show that it works again.
    ///
    /// The entry tests the share file. The cluster state is a new file, which needs free space.
    fn probe_store(&mut self) {
        if self.health.store != StoreState::Failing {
            return;
        }
        self.health.store = StoreState::Probing;
        let write_cluster_state = |node: &mut Self, _| {
            node.write_cluster_state(WriteOwner::Callback(Box::new(|node, _| {
                if node.health.store == StoreState::Probing {
                    node.health.store = StoreState::Working;
                    node.announce_condition();
                }
            })))
        };
        let first_key = self.keys.get_entries().range(..).next().map(|(key_id, _)| *key_id);
        match first_key {
            Some(key_id) => self.update_key(key_id, |_| {}, write_cluster_state),
            None => write_cluster_state(self, true),
        }
    }
}

impl Context {
    /// D3: returns whether `peer` has announced a fault, so that another signer is preferable.
    pub(crate) fn has_announced_fault(&self, peer: NodeId) -> bool {
        self.links.get_report(peer).is_some_and(|report| !report.condition.faults.is_empty())
    }

    /// Returns the condition that `node_id` has announced, if it is this node or a responsive peer.
    pub(super) fn find_condition(&self, node_id: NodeId) -> Option<&Condition> {
        if node_id == self.id {
            return Some(&self.condition);
        }
        let report = self.links.get_report(node_id).filter(|_| self.is_responsive(node_id));
        report.map(|report| &report.condition)
    }

    /// Returns the error for the first of `recipients` that has announced that it cannot store a share.
    pub(crate) fn check_stores(
        &self,
        recipients: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), RequestError> {
        for node_id in recipients {
            let mut faults =
                self.find_condition(node_id).into_iter().flat_map(|found| &found.faults);
            if let Some(fault) = faults.find(|fault| fault.prevents_storing()) {
                let message = format!("holder node_id {node_id} reports a fault: {fault}");
                return Err(RequestError::new(ErrorCode::Unavailable, message));
            }
        }
        Ok(())
    }
}
