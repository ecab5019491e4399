//! D3: a node's own faults and readiness.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::clock::{MAX_CLOCK_OFFSET_MS, compute_median_offset};
use super::{Condition, Health, ShareState};
use crate::api::{ErrorCode, KeyState, NodeFault, NodeState, RequestError};
use crate::keyring::WriteOwner;
use crate::link::UNRESPONSIVE_AFTER;
use crate::reconcile::Reconciler;
use crate::sign::Planner;
use crate::{Context, NodeId, link};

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

/// The two writes of a probe, in their order.
pub(crate) enum ProbeWrite {
    Entry,
    ClusterState,
}

impl Health {
    /// Returns this node's present faults.
    pub(crate) fn list_faults(&self, context: &Context) -> BTreeSet<NodeFault> {
        let oldest_write = context.keys.get_oldest_write_time();
        let is_stalled = oldest_write.is_some_and(|time| context.get_now() - time > MAX_WRITE_AGE);
        let checks = [
            (NodeFault::StoreFailing, self.store != StoreState::Working),
            (NodeFault::StoreStalled, is_stalled),
            (NodeFault::AuditUnavailable, !context.is_audit_available),
            (NodeFault::WrongClock, context.clock_offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS),
            (NodeFault::AuditStalled, context.is_audit_available && self.is_audit_stalled),
        ];
        checks.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).collect()
    }

    pub(crate) fn set_audit_stalled(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        is_stalled: bool,
    ) {
        if std::mem::replace(&mut self.is_audit_stalled, is_stalled) != is_stalled {
            self.announce_condition(context, reconciler);
        }
    }

    pub(crate) fn announce_stop(&mut self, context: &mut Context, reconciler: &Reconciler) {
        self.is_stopping = true;
        self.announce_condition(context, reconciler);
    }

    /// Returns whether this node has started, is not stopping and has no fault that prevents signing.
    /// Slow disks can affect all nodes at once, and a load balancer must keep those that sign.
    ///
    /// The start is latched, because a peer that restarts or joins reopens setups and the recovery.
    pub(crate) fn is_ready(
        &self,
        context: &Context,
        reconciler: &Reconciler,
        signing: &Planner,
    ) -> bool {
        context.state == NodeState::Serving
            && !self.is_stopping
            && self.has_started(context, reconciler, signing)
            && !signing.has_startup_backlog(context)
            && !self.list_faults(context).into_iter().any(NodeFault::prevents_signing)
    }

    /// Each key needs only 2 of its 4 other holders, so 2 peers cannot delay this.
    fn has_started(&self, context: &Context, reconciler: &Reconciler, signing: &Planner) -> bool {
        let lacks_setup = |peer: &&NodeId| {
            context.is_responsive(**peer) && !signing.can_sign_with(context, **peer)
        };
        if self.has_started || reconciler.is_awaiting_catalog(context) {
            return self.has_started;
        }
        // The next restart would cut this node off if its name still led to its previous address.
        if link::count_awaited_dials(context) > HOLDER_COUNT - THRESHOLD {
            return false;
        }
        !signing.is_warming_up()
            || (has_settled_shares(context, reconciler)
                && context.links.get_cell_peers().iter().filter(lacks_setup).count()
                    <= HOLDER_COUNT - THRESHOLD)
    }

    /// Called once per tick.
    pub(crate) fn update_health(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        signing: &Planner,
    ) {
        let peers =
            context.links.get_cell_peers().iter().filter(|peer| context.is_responsive(**peer));
        let offsets_ms = peers.filter_map(|peer| context.links.get_report(*peer)?.clock_offset_ms);
        context.clock_offset_ms = compute_median_offset(offsets_ms.collect());
        self.has_started = self.has_started(context, reconciler, signing);
        self.probe_store(context, reconciler);
        self.announce_condition(context, reconciler);
        self.update_holder_counts(context);
    }

    /// Sends heartbeats at once if this node's condition has changed.
    pub(crate) fn announce_condition(&mut self, context: &mut Context, reconciler: &Reconciler) {
        let is_unrecoverable = |(state, ..): (KeyState, _, _)| state == KeyState::Unrecoverable;
        let shares = if !reconciler.is_recovery_complete(context) {
            ShareState::Recovering
        } else if reconciler.get_task_counts().any(is_unrecoverable) {
            ShareState::CompleteExceptUnrecoverable
        } else {
            ShareState::Complete
        };
        let is_serving = context.state == NodeState::Serving;
        let faults = self.list_faults(context);
        let (is_stopping, has_checked_catalog) = (self.is_stopping, context.has_checked_catalog());
        let condition = Condition { is_serving, is_stopping, shares, has_checked_catalog, faults };
        if condition != context.condition {
            context.condition = condition;
            link::broadcast_heartbeat(context);
            self.update_holder_counts(context);
        }
    }

    /// Called at the end of each write, before its owner continues.
    pub(crate) fn record_write_outcome(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        is_durable: bool,
    ) {
        let has_failed_first = !is_durable
            && std::mem::replace(&mut self.store, StoreState::Failing) == StoreState::Working;
        if has_failed_first || context.condition.faults.contains(&NodeFault::StoreStalled) {
            self.announce_condition(context, reconciler);
        }
    }

    /// Others avoid a failing store, so only the node's own writes can show that it works again.
    ///
    /// The entry tests the share file. The cluster state is a new file, which needs free space.
    fn probe_store(&mut self, context: &mut Context, reconciler: &Reconciler) {
        if self.store != StoreState::Failing {
            return;
        }
        self.store = StoreState::Probing;
        let first_key = context.keys.get_entries().range(..).next().map(|(key_id, _)| *key_id);
        match first_key {
            Some(key_id) => {
                context.write_entry(key_id, |_| {}, WriteOwner::Probe(ProbeWrite::Entry))
            }
            None => self.continue_probe(context, reconciler, ProbeWrite::Entry),
        }
    }

    /// Continues after `write`. If that has failed, the store is no longer [`StoreState::Probing`].
    pub(crate) fn continue_probe(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        write: ProbeWrite,
    ) {
        match write {
            ProbeWrite::Entry => {
                context.write_cluster_state(WriteOwner::Probe(ProbeWrite::ClusterState))
            }
            ProbeWrite::ClusterState if self.store == StoreState::Probing => {
                self.store = StoreState::Working;
                self.announce_condition(context, reconciler);
            }
            ProbeWrite::ClusterState => {}
        }
    }
}

impl Context {
    /// D3: returns whether `peer` has announced a fault, so that another signer is preferable.
    pub(crate) fn has_announced_fault(&self, peer: NodeId) -> bool {
        self.links.get_report(peer).is_some_and(|report| !report.condition.faults.is_empty())
    }

    /// Returns the condition that `node_id` has announced, if it is this node or a responsive peer.
    pub(crate) fn find_condition(&self, node_id: NodeId) -> Option<&Condition> {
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

/// Returns whether this node has every share that its responsive peers show as settled. Unlike a
/// complete recovery, this does not wait for holders that are down.
pub(crate) fn has_settled_shares(context: &Context, reconciler: &Reconciler) -> bool {
    // Just after the start, an unresponsive peer may only be connecting.
    reconciler.is_recovery_complete(context)
        || (context.state == NodeState::Serving
            && context.get_now() - context.started_at > UNRESPONSIVE_AFTER
            && !reconciler
                .list_unsynchronized_peers(context)
                .any(|peer| context.is_responsive(peer))
            && !reconciler.may_lack_settled_share(context))
}
