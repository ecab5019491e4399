//! Disks, and the three steps of a write: write, fsync and acknowledgement.

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_crypto::identity::SigningKey;
use keymend_protocol::cluster::{ClusterState, SignedChange};
use keymend_protocol::key::KeyEntry;
use keymend_protocol::reconcile::{InventoryMarker, StoreHistory};
use keymend_protocol::{ClusterId, KeyId, WriteId};
use rand::RngExt;

use super::machine::{MachineId, ProcessId};
use super::{Cluster, Observation};

/// The durable content of a data directory. A clone is a backup.
#[derive(Clone, Debug)]
pub struct Disk {
    /// The incarnation key.
    pub identity: SigningKey,
    /// The cluster state.
    pub changes: Vec<SignedChange>,
    /// Whether a process has stored `changes`. Before the first start, only the cluster file has them.
    pub has_stored_state: bool,
    /// The key entries.
    pub entries: BTreeMap<KeyId, Arc<KeyEntry>>,
    /// The rows of the catalog, and their summaries.
    pub catalog: keymend_protocol::catalog::MemoryCatalog,
    /// R8: whether the directory has the marker `inventory-complete`.
    pub has_complete_inventory: bool,
    /// R8: whether it has the marker `store-lost`.
    pub has_lost_store: bool,
    /// R7: whether a start defers the checks of the shares, as it does for a large store.
    pub defers_share_checks: bool,
}

impl Disk {
    /// Skips the signatures, as a node does for the files that it has authenticated.
    pub(super) fn load_cluster_state(&self, cluster_id: ClusterId) -> ClusterState {
        ClusterState::from_stored_changes(cluster_id, &self.changes, true)
            .expect("stored changes are valid")
    }

    pub(super) fn load_store_history(&self) -> StoreHistory {
        let marker = match self.has_complete_inventory {
            true => Some(InventoryMarker::Complete),
            false => self.has_lost_store.then_some(InventoryMarker::Lost),
        };
        StoreHistory { has_lost_store: self.has_lost_store, marker }
    }

    /// Passes each entry through its encoding, and skips one that fails to decode.
    pub(super) fn load_entries(&self) -> impl Iterator<Item = (KeyId, KeyEntry)> {
        let decode =
            if self.defers_share_checks { KeyEntry::decode_deferred } else { KeyEntry::decode };
        let entries = self.entries.iter();
        entries.filter_map(move |(key_id, entry)| Some((*key_id, decode(&entry.encode()).ok()?)))
    }
}

/// One atomic record.
pub(super) enum Write {
    Key(KeyId, Option<Arc<KeyEntry>>),
    Cluster(Vec<SignedChange>),
}

/// A process's unfinished writes. Those that wait together share one fsync.
#[derive(Default)]
pub(super) struct WriteQueue {
    waiting: Vec<(WriteId, Write)>,
    /// In the page cache.
    written: Vec<(WriteId, Write)>,
    /// Past the fsync, with whether it succeeded.
    unacknowledged: Vec<(WriteId, bool)>,
    is_step_queued: bool,
}

impl WriteQueue {
    pub(super) fn push(&mut self, write_id: WriteId, write: Write) {
        self.waiting.push((write_id, write));
    }

    /// Returns whether the caller must queue the next step.
    pub(super) fn start_step(&mut self) -> bool {
        let is_idle =
            self.waiting.is_empty() && self.written.is_empty() && self.unacknowledged.is_empty();
        !is_idle && !std::mem::replace(&mut self.is_step_queued, true)
    }

    pub(super) fn write_all(&mut self) {
        self.written.append(&mut self.waiting);
    }
}

impl Cluster {
    pub(super) fn advance_writes(&mut self, process_id: ProcessId) {
        let Some(process) = self.processes[process_id.0].as_deref_mut() else { return };
        let (machine_id, writes) = (process.machine_id, &mut process.writes);
        let is_durable = !self.machines[machine_id.0].is_disk_full;
        writes.is_step_queued = false;
        let finished = std::mem::take(&mut writes.unacknowledged);
        let synced = std::mem::take(&mut writes.written);
        if finished.is_empty() && synced.is_empty() {
            writes.write_all();
        }
        writes.unacknowledged.extend(synced.iter().map(|(write_id, _)| (*write_id, is_durable)));
        for (_, write) in synced.into_iter().filter(|_| is_durable) {
            self.apply_write(machine_id, write);
        }
        self.drive_process(process_id, |node| {
            for (write_id, is_durable) in finished {
                node.handle_write_finished(write_id, is_durable);
            }
        });
    }

    /// The page cache survives the end of a process. A power loss keeps any subset of its records.
    pub(super) fn interrupt_writes(
        &mut self,
        machine_id: MachineId,
        writes: WriteQueue,
        has_power: bool,
    ) {
        for (_, write) in writes.written {
            if !self.machines[machine_id.0].is_disk_full && (has_power || self.rng.random()) {
                self.apply_write(machine_id, write);
            }
        }
    }

    pub(super) fn store_marker(&mut self, machine_id: MachineId, marker: InventoryMarker) {
        let machine = &mut self.machines[machine_id.0];
        if !machine.is_disk_full {
            machine.disk.has_complete_inventory = marker == InventoryMarker::Complete;
            machine.disk.has_lost_store |= marker == InventoryMarker::Lost;
        }
    }

    fn apply_write(&mut self, machine_id: MachineId, write: Write) {
        let disk = &mut self.machines[machine_id.0].disk;
        match write {
            Write::Key(key_id, new) => {
                let old = match &new {
                    Some(entry) => disk.entries.insert(key_id, entry.clone()),
                    None => disk.entries.remove(&key_id),
                };
                self.record_observation(machine_id, Observation::EntryStored { key_id, old, new });
            }
            Write::Cluster(changes) => disk.changes = changes,
        }
    }
}
