//! The catalog's store: its jobs run in order, and a crash undoes the unsynced writes of the last second.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use keymend_protocol::catalog::{
    CHILD_COUNT, CatalogJob, CatalogStore, MemoryCatalog, Prefix, Row, Summary,
};
use keymend_protocol::{KeyId, NodeId};

use super::Cluster;
use super::machine::{MachineId, ProcessId};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// A process's use of its catalog.
#[derive(Default)]
pub(super) struct CatalogQueue {
    pub(super) jobs: VecDeque<CatalogJob>,
    /// When the latest writes are synced, and the rows before them.
    unsynced: Option<(Duration, MemoryCatalog)>,
    /// Whether the next read of summaries fails and drops all rows.
    is_damaged: bool,
}

struct SimulatedStore<'a> {
    rows: &'a mut MemoryCatalog,
    unsynced: &'a mut Option<(Duration, MemoryCatalog)>,
    now: Duration,
    is_disk_full: bool,
    is_damaged: &'a mut bool,
}

impl CatalogStore for SimulatedStore<'_> {
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        self.rows.read_rows(range, limit)
    }

    fn raise_rows(&mut self, rows: Vec<Row>) -> Option<usize> {
        if !rows.iter().any(|row| row.is_replacement_for(self.rows.find_row(&row.key_id))) {
            return Some(0);
        }
        if self.unsynced.as_ref().is_none_or(|(sync_at, _)| *sync_at <= self.now) {
            *self.unsynced = Some((self.now + SYNC_INTERVAL, self.rows.clone()));
        }
        (!self.is_disk_full).then(|| self.rows.raise_rows(rows))?
    }

    fn sync_rows(&mut self) -> Option<()> {
        *self.unsynced = None;
        Some(())
    }

    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        if std::mem::take(self.is_damaged) {
            self.rows.clear();
            return None;
        }
        self.rows.get_summaries(parent)
    }
}

impl super::Disk {
    /// Returns the rows of the catalog.
    pub fn list_rows(&self) -> Vec<Row> {
        self.catalog.list_rows()
    }
}

impl Cluster {
    /// Returns the row of `key_id` on the disk of `node_id`.
    pub fn find_row(&self, node_id: NodeId, key_id: KeyId) -> Option<Row> {
        self.get_disk(node_id).catalog.find_row(&key_id).copied()
    }

    /// Makes the running process of `node_id` find its catalog damaged in the next pass.
    pub fn damage_catalog(&mut self, node_id: NodeId) {
        let process_id = self.machines[self.get_machine_id(node_id).0].process_id;
        let process = process_id.and_then(|id| self.processes[id.0].as_deref_mut());
        process.expect("node_id is running").catalog.is_damaged = true;
    }

    pub(super) fn run_catalog_job(&mut self, process_id: ProcessId) {
        let now = self.get_time();
        let Some(process) = self.processes[process_id.0].as_deref_mut() else { return };
        let Some(job) = process.catalog.jobs.pop_front() else { return };
        let machine = &mut self.machines[process.machine_id.0];
        let completion = job.run(&mut SimulatedStore {
            rows: &mut machine.disk.catalog,
            unsynced: &mut process.catalog.unsynced,
            now,
            is_disk_full: machine.is_disk_full,
            is_damaged: &mut process.catalog.is_damaged,
        });
        self.drive_process(process_id, |node| node.handle_completion(completion));
    }

    pub(super) fn interrupt_catalog(&mut self, machine_id: MachineId, queue: CatalogQueue) {
        if let Some((_, rows)) = queue.unsynced.filter(|(sync_at, _)| *sync_at > self.get_time()) {
            self.machines[machine_id.0].disk.catalog = rows;
        }
    }
}
