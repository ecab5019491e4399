//! Faults of processes, disks, clocks and the network.

use std::time::Duration;

use keymend_protocol::{KeyId, NodeId};

use super::{Cluster, Disk, MachineId};

impl Cluster {
    /// Kills the process. Its links close, and its page cache survives.
    pub fn crash_node(&mut self, node_id: NodeId) {
        self.end_process(self.get_machine_id(node_id), true);
    }

    /// Cuts the power. The links fall silent, and any subset of the unsynced records is lost.
    pub fn cut_power(&mut self, node_id: NodeId) {
        self.end_process(self.get_machine_id(node_id), false);
    }

    /// Starts a process from the node's disk, after killing the current one, if any.
    pub fn restart_node(&mut self, node_id: NodeId) {
        self.crash_node(node_id);
        self.start_process(self.get_machine_id(node_id));
    }

    /// Freezes the process. Its links stay open, and its inputs wait.
    pub fn pause_node(&mut self, node_id: NodeId) {
        self.set_machine_paused(self.get_machine_id(node_id), true);
    }

    /// Ends a pause.
    pub fn resume_node(&mut self, node_id: NodeId) {
        self.set_machine_paused(self.get_machine_id(node_id), false);
    }

    /// Freezes or wakes the process on `machine_id`, which may be a zombie.
    pub fn set_machine_paused(&mut self, machine_id: MachineId, is_paused: bool) {
        let Some(process_id) = self.machines[machine_id.0].process_id else { return };
        let Some(process) = self.processes[process_id.0].as_deref_mut() else { return };
        process.is_paused = is_paused;
        for event in std::mem::take(&mut process.backlog) {
            self.queue.push(Duration::ZERO, process_id, event);
        }
    }

    /// Kills the process and erases the disk. Only a replacement or a backup brings the node back.
    pub fn destroy_node(&mut self, node_id: NodeId) {
        self.crash_node(node_id);
        let machine = self.get_machine_mut(node_id);
        machine.is_destroyed = true;
        machine.disk.entries.clear();
        machine.disk.catalog.clear();
    }

    /// Destroys the node, starts a blank one and approves its incarnation. Does not wait.
    pub fn replace_node(&mut self, node_id: NodeId) {
        self.destroy_node(node_id);
        self.start_blank_node(node_id);
        self.approve_node(node_id);
    }

    /// Gives the node's address to a blank machine with a new, unapproved incarnation key.
    ///
    /// A process on the previous machine keeps running as a zombie.
    pub fn start_blank_node(&mut self, node_id: NodeId) {
        let disk = self.create_blank_disk();
        let machine_id = self.add_machine(node_id, disk);
        self.start_process(machine_id);
    }

    /// Gives the node's address to a second machine with a copy of its disk. Both keep running.
    pub fn start_duplicate_node(&mut self, node_id: NodeId) {
        let machine_id = self.add_machine(node_id, self.snapshot_disk(node_id));
        self.start_process(machine_id);
    }

    /// Returns a backup of the node's disk.
    pub fn snapshot_disk(&self, node_id: NodeId) -> Disk {
        self.get_disk(node_id).clone()
    }

    /// Destroys the node, and starts it from `backup` on a new machine.
    pub fn restore_disk(&mut self, node_id: NodeId, backup: &Disk) {
        self.destroy_node(node_id);
        let machine_id = self.add_machine(node_id, backup.clone());
        self.start_process(machine_id);
    }

    /// Starts a process from `disk` beside that of `node_id`, which keeps the node's address.
    pub fn start_copy(&mut self, node_id: NodeId, disk: &Disk) -> MachineId {
        let original = self.get_machine_id(node_id);
        let copy = self.add_machine(node_id, disk.clone());
        self.addresses.insert(node_id, original);
        self.start_process(copy);
        copy
    }

    /// Makes the stored entry of `key_id` unreadable. A running process keeps its copy in memory.
    pub fn corrupt_entry(&mut self, node_id: NodeId, key_id: KeyId) {
        let disk = &mut self.get_machine_mut(node_id).disk;
        disk.has_complete_inventory &= disk.entries.remove(&key_id).is_none();
    }

    /// While the disk is full, every write fails.
    pub fn set_disk_full(&mut self, node_id: NodeId, is_full: bool) {
        self.get_machine_mut(node_id).is_disk_full = is_full;
    }

    /// Overrides [`super::ClusterOptions::disk_step_time`] for one machine.
    pub fn set_disk_step_time(&mut self, node_id: NodeId, step_time: Duration) {
        self.get_machine_mut(node_id).disk_step_time = step_time;
    }

    /// Overrides [`super::ClusterOptions::job_time`] for one machine.
    pub fn set_job_time(&mut self, node_id: NodeId, job_time: Duration) {
        self.get_machine_mut(node_id).job_time = job_time;
    }

    /// Offsets the node's wall clock.
    pub fn set_clock_skew(&mut self, node_id: NodeId, skew_ms: i64) {
        self.get_machine_mut(node_id).clock_skew_ms = skew_ms;
    }

    /// Loses everything that `sender` sends to `recipient`, and fails dials in both directions.
    pub fn block_direction(&mut self, sender: NodeId, recipient: NodeId) {
        self.network.blocked.insert((self.get_machine_id(sender), self.get_machine_id(recipient)));
    }

    /// Cuts the machines of `side` off from those of all other nodes, in both directions.
    pub fn partition_nodes(&mut self, side: &[NodeId]) {
        for outer in self.list_nodes().into_iter().filter(|node_id| !side.contains(node_id)) {
            for inner in side {
                self.block_direction(*inner, outer);
                self.block_direction(outer, *inner);
            }
        }
    }

    /// Ends all partitions.
    pub fn heal_partitions(&mut self) {
        self.network.blocked.clear();
    }

    /// Ends every pause, those of zombies included.
    pub fn resume_all_machines(&mut self) {
        (0..self.machines.len())
            .for_each(|offset| self.set_machine_paused(MachineId(offset), false));
    }
}
