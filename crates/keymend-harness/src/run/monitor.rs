//! Polls one process of a node from its start, and records what it reports.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keymend_client::Error;
use keymend_protocol::NodeId;
use keymend_protocol::api::{InspectFilter, KeyState, NodeState, NodeStatus};
use keymend_protocol::key::Stage;
use tokio::sync::watch;

use super::RunContext;
use super::write_limit::WriteLimit;
use crate::events::EventKind;
use crate::inspect::Inspection;

/// While a fault waits for the recovery.
const TRIGGER_INTERVAL: Duration = Duration::from_millis(1);
/// Until the node is ready and has recovered. It bounds the error of `recovery_s`.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(10);
/// Afterwards, and between two listings of the unrecovered keys.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// How long the responses that a process sent before its kill may take to arrive.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(20);
/// This many keys almost certainly include every scheme with a weight of 3% or more.
const REPRESENTATIVE_KEY_COUNT: usize = 256;

/// The progress of one recovery, across the node's restarts.
pub struct RecoveryProgress {
    /// A lower bound of the number of shares to recover.
    min_share_count: usize,
    reported_count: AtomicUsize,
    /// Whether `when_recovered` faults wait for this recovery.
    has_trigger: bool,
    is_complete: AtomicBool,
}

impl RecoveryProgress {
    pub fn new(min_share_count: usize, has_trigger: bool) -> Self {
        Self { min_share_count, reported_count: 0.into(), has_trigger, is_complete: false.into() }
    }
}

/// The observer of one process.
pub struct Monitor {
    context: Arc<RunContext>,
    node: NodeId,
    recovery: Option<Arc<RecoveryProgress>>,
    /// When the process was killed.
    killed_ms: watch::Receiver<Option<f64>>,
    /// The limit before a kill, and the fraction that triggers it.
    write_limit: Option<(WriteLimit, f64)>,
    repairs: Inspection,
    /// The repairs that the last status counted.
    repaired_count: usize,
    listed_count: usize,
    blocked_count: usize,
    is_ready: bool,
    has_reached_peers: bool,
    has_reached_peers_in_every_scheme: bool,
    last_summary: Option<Instant>,
}

impl Monitor {
    pub fn new(
        context: Arc<RunContext>,
        node: NodeId,
        recovery: Option<Arc<RecoveryProgress>>,
        killed_ms: watch::Receiver<Option<f64>>,
        write_limit: Option<(WriteLimit, f64)>,
    ) -> Self {
        let repairs = Inspection::new(node, InspectFilter::Repaired, None);
        Self {
            context,
            node,
            recovery,
            killed_ms,
            write_limit,
            repairs,
            repaired_count: 0,
            listed_count: 0,
            blocked_count: 0,
            is_ready: false,
            has_reached_peers: false,
            has_reached_peers_in_every_scheme: false,
            last_summary: None,
        }
    }

    /// Polls until the process is killed, and then records the reports that it had already sent.
    pub async fn watch_process(mut self) {
        let mut killed_ms = self.killed_ms.clone();
        let wait_for_drain = async {
            drop(killed_ms.wait_for(Option::is_some).await);
            tokio::time::sleep(DRAIN_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            () = self.poll_until_killed() => {}
            () = wait_for_drain => {}
        }
        let unlisted_count = self.repaired_count.saturating_sub(self.listed_count);
        self.record_event(EventKind::UnlistedRepairs(unlisted_count));
    }

    fn record_event(&self, kind: EventKind) {
        let at_ms = self.killed_ms.borrow().unwrap_or_else(|| self.context.clock.read_ms());
        self.context.record_event_at(self.node, at_ms, kind);
    }

    async fn poll_until_killed(&mut self) {
        while self.killed_ms.borrow().is_none() {
            // The node may be starting, paused or partitioned. The checker reports a lasting silence.
            let _ = self.poll_node().await;
            let interval = match self.get_running_recovery() {
                Some(recovery) if recovery.has_trigger => TRIGGER_INTERVAL,
                None if self.is_ready && self.has_reached_peers => IDLE_INTERVAL,
                _ => ACTIVE_INTERVAL,
            };
            let _ = tokio::time::timeout(interval, self.killed_ms.changed()).await;
        }
    }

    fn get_running_recovery(&self) -> Option<Arc<RecoveryProgress>> {
        self.recovery.clone().filter(|recovery| !recovery.is_complete.load(Relaxed))
    }

    async fn poll_node(&mut self) -> Result<(), Error> {
        let (context, node) = (self.context.clone(), self.node);
        let status = context.client.get_node_status(node).await?;
        if status.state != NodeState::Serving {
            return Ok(());
        }
        // P2: a blocked store can leave its last acknowledged shares counted as durable, but unlisted.
        let held_count = if self.write_limit.is_some() { status.keys.held } else { 0 };
        self.repaired_count = status.recovery.repaired.max(held_count);
        // `can_sign` covers only the schemes that the node holds, so a repair can revoke it.
        let is_recovered = status.is_ready_with_all_peers();
        let can_sign = (is_recovered || status.keys.held > 0)
            && status.peers.iter().all(|peer| peer.can_sign || !context.is_running(peer.node_id));
        self.has_reached_peers &= can_sign || self.has_reached_peers_in_every_scheme;
        self.has_reached_peers_in_every_scheme |=
            can_sign && (is_recovered || status.keys.held >= REPRESENTATIVE_KEY_COUNT);
        if status.is_ready && !std::mem::replace(&mut self.is_ready, true) {
            self.record_event(EventKind::ReportedReady);
        }
        if can_sign && !std::mem::replace(&mut self.has_reached_peers, true) {
            self.record_event(EventKind::ReachedPeers);
        }
        if std::mem::replace(&mut self.blocked_count, status.recovery.blocked) != self.blocked_count
        {
            self.record_event(EventKind::Blocked(self.blocked_count));
        }
        self.publish_progress(&status);
        if self.listed_count < status.recovery.repaired {
            while !self.read_repairs().await? {
                // The node can store shares faster than their reports are read.
                if self.get_running_recovery().is_some_and(|recovery| recovery.has_trigger) {
                    self.publish_progress(&context.client.get_node_status(node).await?);
                }
            }
            self.publish_progress(&status);
        }
        self.read_summary(&status).await
    }

    /// Records one page of repairs, and returns whether it is the last.
    async fn read_repairs(&mut self) -> Result<bool, Error> {
        let (reports, is_last) = self.repairs.read_page(&self.context.client).await?;
        self.listed_count += reports.len();
        let recovered = reports
            .iter()
            .filter(|report| report.state == KeyState::Recovered)
            .filter_map(|report| {
                Some((
                    report.key_id,
                    report.versions.iter().rfind(|version| version.stage > Stage::Prepared)?.id,
                ))
            });
        self.record_event(EventKind::Repaired(recovered.collect()));
        if let Some(recovery) = &self.recovery {
            recovery.reported_count.fetch_add(reports.len(), Relaxed);
        }
        Ok(is_last)
    }

    fn publish_progress(&mut self, status: &NodeStatus) {
        let Some(recovery) = self.get_running_recovery().filter(|recovery| recovery.has_trigger)
        else {
            return;
        };
        let reported_count = recovery.reported_count.load(Relaxed)
            + status.recovery.repaired.saturating_sub(self.listed_count);
        let known_count = reported_count + status.recovery.pending + status.recovery.blocked;
        // A blank node stores a range before it can report it (R6), so a later fault could find every
        // share stored. Only a blank node has a `min_share_count`.
        let stored_count = if recovery.min_share_count > 0 { status.keys.held } else { 0 };
        // P2: a kill must test reported shares. Without a rate limit, few precede the last write.
        let count = match self.context.max_repair_rate {
            Some(_) => stored_count.clamp(reported_count, reported_count + reported_count / 4),
            None if reported_count == 0 => 0,
            None => stored_count.max(reported_count),
        };
        // Only the end of the recovery reaches the fraction 1.
        let fraction =
            count as f64 / known_count.max(recovery.min_share_count).max(count + 1) as f64;
        let fraction = self.write_limit.as_mut().map_or(fraction, |(limit, kill_fraction)| {
            match limit.observe_status(status) {
                true => *kill_fraction,
                false => fraction.min(kill_fraction.next_down()),
            }
        });
        self.set_fraction(fraction);
    }

    fn set_fraction(&self, fraction: f64) {
        self.context.progress.send_modify(|progress| _ = progress.insert(self.node, fraction));
    }

    /// Records which keys are unrecovered, once the node has discovered all keys and has none queued.
    async fn read_summary(&mut self, status: &NodeStatus) -> Result<(), Error> {
        let (Some(progress), recovery) = (self.get_running_recovery(), &status.recovery) else {
            return Ok(());
        };
        // A key is undiscovered only if all 4 other holders are silent.
        let is_stalled =
            recovery.pending == 0 && recovery.blocked > 0 && recovery.unheard_peers.len() < 4;
        if !(recovery.is_complete
            || is_stalled && self.last_summary.is_none_or(|last| last.elapsed() > IDLE_INTERVAL))
        {
            return Ok(());
        }
        let mut unrecovered = HashSet::new();
        if !recovery.is_complete || recovery.unrecoverable > 0 {
            let reports = Inspection::new(self.node, InspectFilter::Unrecovered, None)
                .read_all_keys(&self.context.client)
                .await?;
            unrecovered.extend(reports.iter().map(|report| report.key_id));
        }
        self.record_event(EventKind::RecoveredExcept(unrecovered));
        self.last_summary = Some(Instant::now());
        progress.is_complete.store(recovery.is_complete, Relaxed);
        if recovery.is_complete && progress.has_trigger {
            self.set_fraction(1.0);
        }
        Ok(())
    }
}
