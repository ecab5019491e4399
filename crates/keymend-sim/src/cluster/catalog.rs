//! The catalog's store: its jobs run in order, and a crash undoes the writes of the last second.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use keymend_protocol::catalog::{CatalogItems, CatalogJob, CatalogStore, CatalogTable, Row};
use keymend_protocol::{KeyId, NodeId};

use super::Cluster;
use super::machine::{MachineId, ProcessId};

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

type Items = BTreeMap<Vec<u8>, Vec<u8>>;

/// A process's use of its catalog.
#[derive(Default)]
pub(super) struct CatalogQueue {
    pub(super) jobs: VecDeque<CatalogJob>,
    /// When the latest writes are synced, and the items before them.
    unsynced: Option<(Duration, Items)>,
}

struct SimulatedStore<'a> {
    items: &'a mut Items,
    unsynced: &'a mut Option<(Duration, Items)>,
    now: Duration,
    is_disk_full: bool,
}

impl CatalogStore for SimulatedStore<'_> {
    fn read_items(&mut self, range: RangeInclusive<&[u8]>, limit: usize) -> Option<CatalogItems> {
        self.items.read_items(range, limit)
    }

    fn write_items(&mut self, items: CatalogItems) -> bool {
        if self.unsynced.as_ref().is_none_or(|(sync_at, _)| *sync_at <= self.now) {
            *self.unsynced = Some((self.now + SYNC_INTERVAL, self.items.clone()));
        }
        !self.is_disk_full && self.items.write_items(items)
    }

    fn clear_items(&mut self) {
        self.items.clear();
    }
}

impl super::Disk {
    /// Returns the rows of the catalog.
    pub fn list_rows(&self) -> Vec<Row> {
        let rows = CatalogTable(&mut self.catalog.clone())
            .read_rows(KeyId::MIN..=KeyId([0xff; 40]), usize::MAX);
        rows.expect("a simulated catalog has no damage")
    }
}

impl Cluster {
    /// Returns the row of `key_id` on the disk of `node_id`.
    pub fn find_row(&self, node_id: NodeId, key_id: KeyId) -> Option<Row> {
        self.get_disk(node_id).list_rows().into_iter().find(|row| row.key_id == key_id)
    }

    pub(super) fn run_catalog_job(&mut self, process_id: ProcessId) {
        let now = self.get_time();
        let Some(process) = self.processes[process_id.0].as_deref_mut() else { return };
        let Some(job) = process.catalog.jobs.pop_front() else { return };
        let machine = &mut self.machines[process.machine_id.0];
        let completion = job.run(&mut SimulatedStore {
            items: &mut machine.disk.catalog,
            unsynced: &mut process.catalog.unsynced,
            now,
            is_disk_full: machine.is_disk_full,
        });
        self.drive_process(process_id, |node| node.handle_completion(completion));
    }

    pub(super) fn interrupt_catalog(&mut self, machine_id: MachineId, queue: CatalogQueue) {
        if let Some((_, items)) = queue.unsynced.filter(|(sync_at, _)| *sync_at > self.get_time()) {
            self.machines[machine_id.0].disk.catalog = items;
        }
    }
}
