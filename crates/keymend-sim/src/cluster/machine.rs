//! Machines and their processes: the driver that feeds a node's inputs and executes its actions.

use std::collections::VecDeque;
use std::time::Duration;

use keymend_protocol::cluster::SignedChange;
use keymend_protocol::{
    Action, AuditEvent, EntropySource, Instant, InvariantError, Job, Node, NodeConfig, NodeId,
    Priority, Time,
};
use rand::RngExt;

use super::audit::{AuditQueue, AuditTiming};
use super::catalog::CatalogQueue;
use super::disk::{Disk, Write, WriteQueue};
use super::queue::Event;
use super::{Cluster, Observation};

/// The wall clock at the bootstrap.
const EPOCH_MS: u64 = 1_800_000_000_000;

/// Identifies a disk and the processes that run on it. A replaced node gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub(super) usize);

/// Identifies one run of a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ProcessId(pub(super) usize);

pub(super) struct Machine {
    pub(super) node_id: NodeId,
    pub(super) disk: Disk,
    pub(super) process_id: Option<ProcessId>,
    /// A machine without power does not even reset connections.
    pub(super) has_power: bool,
    pub(super) is_destroyed: bool,
    pub(super) is_disk_full: bool,
    pub(super) disk_step_time: Duration,
    pub(super) audit_timing: AuditTiming,
    pub(super) job_time: Duration,
    pub(super) clock_skew_ms: i64,
    pub(super) audit_events: Vec<AuditEvent>,
}

pub(super) struct Process {
    pub(super) machine_id: MachineId,
    pub(super) node: Node,
    pub(super) is_paused: bool,
    /// The events that arrived during a pause.
    pub(super) backlog: Vec<Event>,
    pub(super) writes: WriteQueue,
    pub(super) audit: AuditQueue,
    pub(super) catalog: CatalogQueue,
    /// The result of all writes of the cluster state, durable or not.
    written_changes: Vec<SignedChange>,
    started_at: Duration,
    /// The earliest queued [`Event::Timeout`].
    timeout_at: Option<Instant>,
    /// The jobs that wait for a worker, by priority.
    jobs: [VecDeque<Job>; 2],
    busy_worker_count: usize,
}

impl Cluster {
    /// Returns the machine that has the address of `node_id`.
    #[track_caller]
    pub fn get_machine_id(&self, node_id: NodeId) -> MachineId {
        *self.addresses.get(&node_id).unwrap_or_else(|| panic!("node_id {node_id} does not exist"))
    }

    /// Returns the state machine on `machine_id`, if its process exists. It may be a zombie.
    pub fn find_machine_node(&self, machine_id: MachineId) -> Option<&Node> {
        self.find_process(machine_id).map(|process| &process.node)
    }

    /// Checks the invariants of the node on `machine_id`, if its process exists.
    pub fn check_invariants(&self, machine_id: MachineId) -> Result<(), InvariantError> {
        let Some(process) = self.find_process(machine_id) else { return Ok(()) };
        process.node.check_invariants(process.busy_worker_count > 0)
    }

    /// Returns the wall clock of a machine without skew, in milliseconds since the Unix epoch.
    pub fn get_unix_ms(&self) -> u64 {
        EPOCH_MS + self.get_time().as_millis() as u64
    }

    pub(super) fn get_machine(&self, node_id: NodeId) -> &Machine {
        &self.machines[self.get_machine_id(node_id).0]
    }

    pub(super) fn get_machine_mut(&mut self, node_id: NodeId) -> &mut Machine {
        let machine_id = self.get_machine_id(node_id);
        &mut self.machines[machine_id.0]
    }

    /// Returns when the process of `machine_id` started, if it exists and is not paused.
    pub(crate) fn find_start_time(&self, machine_id: MachineId) -> Option<Duration> {
        let process = self.find_process(machine_id).filter(|process| !process.is_paused)?;
        Some(process.started_at)
    }

    pub(super) fn find_process(&self, machine_id: MachineId) -> Option<&Process> {
        self.processes[self.machines[machine_id.0].process_id?.0].as_deref()
    }

    /// Gives the address of `node_id` to a new machine with `disk`, and does not start it.
    pub(super) fn add_machine(&mut self, node_id: NodeId, disk: Disk) -> MachineId {
        let machine_id = MachineId(self.machines.len());
        self.machines.push(Machine {
            node_id,
            disk,
            process_id: None,
            has_power: true,
            is_destroyed: false,
            is_disk_full: false,
            disk_step_time: self.options.disk_step_time,
            audit_timing: self.options.audit_timing,
            job_time: self.options.job_time,
            clock_skew_ms: 0,
            audit_events: Vec::new(),
        });
        self.addresses.insert(node_id, machine_id);
        machine_id
    }

    pub(super) fn start_process(&mut self, machine_id: MachineId) {
        let (process_id, unix_ms) = (ProcessId(self.processes.len()), self.get_unix_ms());
        let machine = &mut self.machines[machine_id.0];
        assert!(!machine.is_destroyed, "the disk of node_id {} is destroyed", machine.node_id);
        (machine.process_id, machine.has_power) = (Some(process_id), true);
        let mut node = Node::new(
            NodeConfig {
                node_id: machine.node_id,
                max_repair_rate: self.options.max_repair_rate,
                limits: self.options.limits,
                stall_policy: self.options.stall_policy,
                start_quorum: self.options.start_quorum,
                ecdsa_mode: *self
                    .ecdsa_modes
                    .get(&machine.node_id)
                    .unwrap_or(&self.options.ecdsa_mode),
            },
            machine.disk.identity.clone(),
            machine.disk.load_cluster_state(self.operators.state.get_cluster_id()),
            machine.disk.load_entries(),
            EntropySource::from_test_seed(self.rng.random()),
            Time {
                monotonic: Instant(0),
                unix_ms: unix_ms.saturating_add_signed(machine.clock_skew_ms),
            },
        );
        node.load_store_history(machine.disk.load_store_history());
        if !std::mem::replace(&mut machine.disk.has_stored_state, true) {
            node.record_file_changes(&machine.disk.changes);
        }
        let written_changes = node.get_cluster_state().list_stored_changes();
        self.processes.push(Some(Box::new(Process {
            machine_id,
            node,
            is_paused: false,
            backlog: Vec::new(),
            writes: WriteQueue::default(),
            audit: AuditQueue::default(),
            catalog: CatalogQueue::default(),
            written_changes,
            started_at: self.queue.get_time(),
            timeout_at: None,
            jobs: Default::default(),
            busy_worker_count: 0,
        })));
        self.drive_process(process_id, |_| {});
    }

    /// Ends the process on `machine_id`, if any. Without power, its peers are not told.
    pub(super) fn end_process(&mut self, machine_id: MachineId, has_power: bool) {
        let machine = &mut self.machines[machine_id.0];
        machine.has_power = has_power;
        let Some(process_id) = machine.process_id.take() else { return };
        let Some(process) = self.processes[process_id.0].take() else { return };
        self.interrupt_writes(machine_id, process.writes, has_power);
        self.interrupt_catalog(machine_id, process.catalog);
        self.close_links(process_id, has_power);
        self.fail_requests(process_id);
    }

    pub(super) fn handle_event(&mut self, process_id: ProcessId, event: Event) {
        let Some(process) = self.processes[process_id.0].as_deref_mut() else {
            if let Event::Frame(link_id, _) = event {
                self.reset_link(link_id);
            }
            return;
        };
        if process.is_paused {
            return process.backlog.push(event);
        }
        match event {
            Event::Timeout => {
                let elapsed = self.queue.get_time() - process.started_at;
                if process.timeout_at.take_if(|time| *time <= Instant(0) + elapsed).is_some() {
                    self.drive_process(process_id, Node::handle_timeout);
                }
            }
            Event::Dial { peer, drops_frames } => self.connect_link(process_id, peer, drops_frames),
            Event::DialFailed(node_id) => {
                self.drive_process(process_id, |node| node.handle_dial_failed(node_id));
            }
            Event::LinkOpened(link_id) => self.announce_link(process_id, link_id),
            Event::LinkClosed(link_id) => self.announce_close(process_id, link_id),
            Event::Frame(link_id, bytes) => self.deliver_frame(process_id, link_id, bytes),
            Event::DiskStep => self.advance_writes(process_id),
            Event::AuditStep { is_sync } => self.finish_audit_operation(process_id, is_sync),
            Event::CatalogStep => self.run_catalog_job(process_id),
            Event::JobFinished(job) => {
                process.busy_worker_count -= 1;
                let completion = job.run();
                if let Some(recording) = &mut self.recording {
                    recording.vole_secrets.extend(completion.expose_vole_secrets());
                }
                self.drive_process(process_id, |node| node.handle_completion(completion));
            }
            Event::Request(handle, request, hint) => {
                self.drive_process(process_id, |node| node.handle_request(handle, *request, hint));
            }
        }
    }

    /// Sets the node's clocks, calls `operation` and executes the actions. `None` if it has ended.
    pub(super) fn drive_process<T>(
        &mut self,
        process_id: ProcessId,
        operation: impl FnOnce(&mut Node) -> T,
    ) -> Option<T> {
        let mut process = self.processes[process_id.0].take()?;
        let machine_id = process.machine_id;
        let monotonic = Instant(0) + (self.get_time() - process.started_at);
        let skew_ms = self.machines[machine_id.0].clock_skew_ms;
        let unix_ms = self.get_unix_ms().saturating_add_signed(skew_ms);
        process.node.set_time(Time { monotonic, unix_ms });
        self.report_audit_stall(&mut process);
        let output = operation(&mut process.node);
        let mut has_exited = false;
        while let Some(action) = process.node.poll_action() {
            match action {
                Action::Dial { node_id, .. } => self.start_dial(process_id, machine_id, node_id),
                Action::RestartSession { link_id, node_id } => {
                    self.close_link(link_id);
                    self.start_handshake(process_id, machine_id, node_id, false);
                }
                Action::Close(link_id) => self.close_link(link_id),
                Action::Send { link_id, frame } => self.send_frame(link_id, frame),
                Action::PersistKey { write_id, key_id, entry } => {
                    let entry = entry.map(|packed| packed.unpack_entry());
                    self.generations.record_entry(key_id, entry.as_deref());
                    process.writes.push(write_id, Write::Key(key_id, entry));
                }
                Action::PersistCluster { write_id, changes } => {
                    process.written_changes.extend(changes);
                    SignedChange::compact_stored_changes(&mut process.written_changes);
                    process.writes.push(write_id, Write::Cluster(process.written_changes.clone()));
                }
                Action::PersistInventoryMarker(marker) => self.store_marker(machine_id, marker),
                Action::Compute(job) => {
                    process.jobs[usize::from(job.priority == Priority::Background)].push_back(job);
                }
                Action::AccessCatalog(job) => {
                    process.catalog.jobs.push_back(job);
                    let delay = self.machines[machine_id.0].disk_step_time;
                    self.queue.push(delay, process_id, Event::CatalogStep);
                }
                Action::Respond { handle, result } => {
                    self.record_reply(handle, result);
                    self.record_observation(machine_id, Observation::Responded(handle));
                }
                Action::BypassAuditLog { .. } => self.spill_audit_events(&process.audit),
                Action::Audit(event) => {
                    self.queue_audit_event(&mut process, &event);
                    self.record_observation(machine_id, Observation::Audited(event.clone()));
                    self.machines[machine_id.0].audit_events.push(event);
                }
                Action::AuditAhead(_) | Action::LogRequest { .. } => {}
                Action::Exit => has_exited = true,
            }
        }
        self.record_observation(machine_id, Observation::InputHandled);
        self.schedule_work(process_id, &mut process, monotonic);
        if has_exited {
            process.writes.write_all();
        }
        self.processes[process_id.0] = Some(process);
        if has_exited {
            self.end_process(machine_id, true);
        }
        Some(output)
    }

    /// Queues the events for the process's next timeout, jobs and writes.
    fn schedule_work(&mut self, process_id: ProcessId, process: &mut Process, now: Instant) {
        self.start_audit_operations(process_id, process.machine_id, &mut process.audit);
        let machine = &self.machines[process.machine_id.0];
        if let Some(due) = process.node.get_next_timeout()
            && process.timeout_at.is_none_or(|queued| due < queued)
        {
            process.timeout_at = Some(due);
            self.queue.push(due - now, process_id, Event::Timeout);
        }
        while process.busy_worker_count < self.options.worker_count
            && let Some(job) = process.jobs.iter_mut().find_map(VecDeque::pop_front)
        {
            process.busy_worker_count += 1;
            self.queue.push(machine.job_time, process_id, Event::JobFinished(job));
        }
        if process.writes.start_step() {
            self.queue.push(machine.disk_step_time, process_id, Event::DiskStep);
        }
    }
}
