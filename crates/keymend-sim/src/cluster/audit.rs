//! The audit volumes. As in the driver, a write and a sync run side by side, each for all that waits.

use std::collections::BTreeSet;
use std::time::Duration;

use keymend_protocol::{
    AUDIT_STALL_TIMEOUT, AuditEvent, AuditProgress, NodeId, RequestId, StallPolicy,
};

use super::Cluster;
use super::machine::{MachineId, Process, ProcessId};
use super::queue::Event;

/// How long the operations of an audit volume take. A stall is a long operation. With the default, an
/// event is durable before the node's next action.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AuditTiming {
    /// The duration of one write.
    pub write_time: Duration,
    /// The duration of one sync.
    pub sync_time: Duration,
}

/// What has become of one release event, whether or not its process still exists.
#[derive(Debug)]
pub(crate) struct ReleaseEvent {
    pub(crate) node_id: NodeId,
    /// The request of a signature. An export has none.
    pub(crate) request_id: Option<RequestId>,
    recorded_at: Duration,
    /// Whether it is written, or copied to a file in memory.
    pub(crate) survives_kill: bool,
    pub(crate) is_durable: bool,
    /// The highest age of its process's oldest unsynced event, at any input before its own sync.
    pub(crate) max_stall: Duration,
}

/// The audit log of one process.
#[derive(Default)]
pub(super) struct AuditQueue {
    /// The index of each of its release events in `Cluster::release_events`.
    event_indexes: Vec<usize>,
    progress: AuditProgress,
    /// The count that the running write, and the running sync, will reach.
    target_counts: [Option<u64>; 2],
    is_stalled: bool,
}

impl AuditQueue {
    fn list_unsynced_indexes(&self) -> &[usize] {
        &self.event_indexes[self.progress.durable_count as usize..]
    }

    /// Notes that the first `count` events are written, or with `is_sync` durable.
    fn advance_progress(&mut self, is_sync: bool, count: u64, events: &mut [ReleaseEvent]) {
        let AuditProgress { written_count, durable_count } = &mut self.progress;
        let previous =
            std::mem::replace(if is_sync { durable_count } else { written_count }, count);
        for index in &self.event_indexes[previous as usize..count as usize] {
            (events[*index].survives_kill, events[*index].is_durable) = (true, is_sync);
        }
    }
}

impl Cluster {
    /// Overrides [`super::ClusterOptions::audit_timing`] for the later operations of one machine.
    pub fn set_audit_timing(&mut self, node_id: NodeId, timing: AuditTiming) {
        self.get_machine_mut(node_id).audit_timing = timing;
    }

    pub(crate) fn get_release_events(&self) -> &[ReleaseEvent] {
        &self.release_events
    }

    /// Returns the nodes whose logs have `request_id` in a durable event.
    pub fn list_durable_logs(&self, request_id: RequestId) -> BTreeSet<NodeId> {
        let events = self.release_events.iter();
        let events =
            events.filter(|event| event.request_id == Some(request_id) && event.is_durable);
        events.map(|event| event.node_id).collect()
    }

    /// Returns the node and the signers of each `signed` event of `request_id`.
    pub(crate) fn get_signed_parts(&self, request_id: RequestId) -> &[(NodeId, Vec<NodeId>)] {
        self.signed_parts.get(&request_id).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn get_stall_policy(&self) -> StallPolicy {
        self.options.stall_policy
    }

    /// Queues `event` for the volume, if outputs wait for it.
    pub(super) fn queue_audit_event(&mut self, process: &mut Process, event: &AuditEvent) {
        let request_id = match event {
            AuditEvent::Authorized { request_id, .. } => Some(*request_id),
            AuditEvent::Signed { request_id, signers, .. } => {
                let part = (self.get_machine_node_id(process.machine_id), signers.clone());
                return self.signed_parts.entry(*request_id).or_default().push(part);
            }
            event if event.is_awaited() => None,
            _ => return,
        };
        process.audit.event_indexes.push(self.release_events.len());
        self.release_events.push(ReleaseEvent {
            node_id: self.get_machine_node_id(process.machine_id),
            request_id,
            recorded_at: self.get_time(),
            survives_kill: false,
            is_durable: false,
            max_stall: Duration::ZERO,
        });
        let Process { node, audit, machine_id, .. } = process;
        self.measure_audit_stall(audit);
        if self.machines[machine_id.0].audit_timing == AuditTiming::default()
            && audit.list_unsynced_indexes().len() == 1
        {
            let count = audit.event_indexes.len() as u64;
            for is_sync in [false, true] {
                audit.advance_progress(is_sync, count, &mut self.release_events);
            }
            node.handle_audit_durable(audit.progress);
        }
    }

    /// Copies the unsynced events to where they survive a kill.
    pub(super) fn spill_audit_events(&mut self, queue: &AuditQueue) {
        for index in queue.list_unsynced_indexes() {
            self.release_events[*index].survives_kill = true;
        }
    }

    /// D3: tells the node when its log becomes stalled, and when it works again.
    pub(super) fn report_audit_stall(&mut self, Process { node, audit, .. }: &mut Process) {
        let is_stalled = self.measure_audit_stall(audit) > AUDIT_STALL_TIMEOUT;
        if std::mem::replace(&mut audit.is_stalled, is_stalled) != is_stalled {
            node.set_audit_stalled(is_stalled);
            if self.options.stall_policy == StallPolicy::Refuse {
                node.set_audit_available(!is_stalled);
            }
        }
    }

    /// Starts a write and a sync, unless one is running or has nothing to do.
    pub(super) fn start_audit_operations(
        &mut self,
        process_id: ProcessId,
        machine_id: MachineId,
        queue: &mut AuditQueue,
    ) {
        let AuditTiming { write_time, sync_time } = self.machines[machine_id.0].audit_timing;
        let AuditProgress { written_count, durable_count } = queue.progress;
        for (is_sync, duration, finished_count, target_count) in [
            (false, write_time, written_count, queue.event_indexes.len() as u64),
            (true, sync_time, durable_count, written_count),
        ] {
            let running = &mut queue.target_counts[usize::from(is_sync)];
            if running.is_none() && finished_count < target_count {
                *running = Some(target_count);
                self.queue.push(duration, process_id, Event::AuditStep { is_sync });
            }
        }
    }

    pub(super) fn finish_audit_operation(&mut self, process_id: ProcessId, is_sync: bool) {
        let Some(Process { audit, .. }) = self.processes[process_id.0].as_deref_mut() else {
            return;
        };
        let count =
            audit.target_counts[usize::from(is_sync)].take().expect("the operation started");
        audit.advance_progress(is_sync, count, &mut self.release_events);
        let progress = audit.progress;
        self.drive_process(process_id, |node| node.handle_audit_durable(progress));
    }

    /// Returns the age of the oldest unsynced event, and notes it in all of them.
    fn measure_audit_stall(&mut self, queue: &AuditQueue) -> Duration {
        let indexes = queue.list_unsynced_indexes();
        let Some(oldest) = indexes.first() else { return Duration::ZERO };
        let stall = self.get_time() - self.release_events[*oldest].recorded_at;
        for index in indexes {
            let max_stall = &mut self.release_events[*index].max_stall;
            *max_stall = stall.max(*max_stall);
        }
        stall
    }
}
