//! An in-memory file that injects faults and models the page cache, for tests.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::RngExt;
use rand::rngs::StdRng;
use rustix::io::Errno;

use crate::file::StorageFile;

const SECTOR_SIZE: usize = 512;
const PHYSICAL_SECTOR_SIZE: usize = 4096;

/// A handle to a simulated file. Clones share its state.
#[derive(Clone, Default)]
pub(crate) struct FaultyFile(Arc<Mutex<FileState>>);

#[derive(Clone, Default)]
pub(crate) struct FileState {
    /// What reads return.
    pub(crate) cached_bytes: Vec<u8>,
    /// What survives any power loss.
    pub(crate) durable_bytes: Vec<u8>,
    /// The (offset, bytes) of each write since the last sync.
    unsynced_writes: Vec<(usize, Vec<u8>)>,
    /// The number of writes, truncations and syncs so far.
    pub(crate) operation_count: usize,
    pub(crate) sync_count: usize,
    pub(crate) written_byte_count: usize,
    /// The operations that fail with `ENOSPC`. A failed write stores half of its bytes.
    pub(crate) failing_operations: Range<usize>,
    /// Whether the first failure kills the process, so that later operations have no effect.
    pub(crate) is_failure_fatal: bool,
    /// Whether every attempt to extend the file fails with `ENOSPC`.
    pub(crate) is_length_fixed: bool,
    /// Sectors whose reads fail with `EIO` until they are written.
    pub(crate) bad_sectors: BTreeSet<usize>,
    /// Sectors that read as zeros, whatever they hold.
    pub(crate) zeroed_sectors: BTreeSet<usize>,
}

impl FaultyFile {
    pub(crate) fn from_bytes(bytes: Vec<u8>) -> Self {
        let state =
            FileState { cached_bytes: bytes.clone(), durable_bytes: bytes, ..FileState::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, FileState> {
        self.0.lock().unwrap()
    }

    /// Returns the file as a new process sees it: the page cache is intact.
    pub(crate) fn simulate_restart(&self) -> Self {
        let state = FileState {
            operation_count: 0,
            failing_operations: 0..0,
            is_failure_fatal: false,
            ..self.lock_state().clone()
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns the file after a power loss that keeps a random subset of the unsynced sector
    /// writes, some of them only in part.
    pub(crate) fn simulate_power_loss(&self, rng: &mut StdRng) -> Self {
        self.simulate_sector_loss(rng, 0.05)
    }

    /// Likewise, with the `torn_probability` that a kept sector is kept only in part.
    pub(crate) fn simulate_sector_loss(&self, rng: &mut StdRng, torn_probability: f64) -> Self {
        let state = self.lock_state();
        let mut bytes = state.durable_bytes.clone();
        let keep_probability = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for (offset, written_bytes) in &state.unsynced_writes {
            for (index, sector) in written_bytes.chunks(SECTOR_SIZE).enumerate() {
                let is_possible = sector.len() == SECTOR_SIZE || torn_probability > 0.0;
                if rng.random_bool(keep_probability) && is_possible {
                    let is_torn = rng.random_bool(torn_probability);
                    let length =
                        if is_torn { rng.random_range(0..sector.len()) } else { sector.len() };
                    copy_at(&mut bytes, offset + index * SECTOR_SIZE, &sector[..length]);
                }
            }
        }
        Self::from_bytes(bytes)
    }

    /// Returns the file after a power loss on a device with 4 KiB physical sectors, which destroys
    /// a random subset of the sectors that had unsynced writes.
    pub(crate) fn simulate_torn_physical_sectors(&self, rng: &mut StdRng) -> Self {
        let mut bytes = self.simulate_power_loss(rng).lock_state().durable_bytes.clone();
        for (offset, written_bytes) in &self.lock_state().unsynced_writes {
            let sectors = bytes.chunks_mut(PHYSICAL_SECTOR_SIZE);
            let end_index = (offset + written_bytes.len()).div_ceil(PHYSICAL_SECTOR_SIZE);
            for sector in sectors.take(end_index).skip(offset / PHYSICAL_SECTOR_SIZE) {
                if rng.random_bool(0.5) {
                    sector.fill(0xa5);
                }
            }
        }
        Self::from_bytes(bytes)
    }
}

impl FileState {
    /// Returns whether `offset` is in a wholly unreadable page, and not at its start.
    fn is_inside_bad_page(&self, offset: usize) -> bool {
        let page_offset = offset - offset % PHYSICAL_SECTOR_SIZE;
        let mut sectors = list_sectors(page_offset as u64, PHYSICAL_SECTOR_SIZE);
        offset != page_offset && sectors.all(|sector| self.bad_sectors.contains(&sector))
    }

    fn check_length(&self, length: usize) -> io::Result<()> {
        let is_full = self.is_length_fixed && length > self.cached_bytes.len();
        if is_full { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn count_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        if self.failing_operations.contains(&(self.operation_count - 1)) {
            return Err(Errno::NOSPC.into());
        }
        Ok(())
    }
}

impl StorageFile for FaultyFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_state().cached_bytes.len() as u64)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.lock_state();
        if state.bad_sectors.range(list_sectors(offset, buffer.len())).next().is_some() {
            return Err(Errno::IO.into());
        }
        let available = state.cached_bytes.get(offset as usize..).unwrap_or_default();
        let length = available.len().min(buffer.len());
        buffer.fill(0);
        buffer[..length].copy_from_slice(&available[..length]);
        for sector in state.zeroed_sectors.range(list_sectors(offset, buffer.len())) {
            let [start, end] = [*sector, sector + 1]
                .map(|sector| (sector * SECTOR_SIZE).saturating_sub(offset as usize));
            buffer.iter_mut().take(end).skip(start).for_each(|byte| *byte = 0);
        }
        Ok(())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.lock_state();
        state.check_length(offset as usize + bytes.len())?;
        // Like Linux, a write to part of a page reads the page first.
        let boundaries = [offset as usize, offset as usize + bytes.len()];
        if boundaries.into_iter().any(|boundary| state.is_inside_bad_page(boundary)) {
            return Err(Errno::IO.into());
        }
        let is_dead =
            state.is_failure_fatal && state.operation_count > state.failing_operations.start;
        let result = state.count_operation();
        if !is_dead {
            let bytes = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
            copy_at(&mut state.cached_bytes, offset as usize, bytes);
            state.written_byte_count += bytes.len();
            state.unsynced_writes.push((offset as usize, bytes.to_vec()));
            state.bad_sectors.retain(|sector| !list_sectors(offset, bytes.len()).contains(sector));
        }
        result
    }

    fn truncate_to(&self, length: u64) -> io::Result<()> {
        let mut state = self.lock_state();
        state.check_length(length as usize)?;
        state.count_operation()?;
        state.cached_bytes.resize(length as usize, 0);
        Ok(())
    }

    fn allocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.truncate_to(range.end.max(self.get_length()?))
    }

    /// Like Linux, a failed sync marks the pages clean: a later sync does not write them.
    fn sync_writes(&self) -> io::Result<()> {
        let state = &mut *self.lock_state();
        let result = state.count_operation();
        if result.is_err() && state.is_failure_fatal {
            return result;
        }
        state.sync_count += 1;
        // A failed sync stores every second write.
        let step = if result.is_ok() { 1 } else { 2 };
        for (offset, bytes) in state.unsynced_writes.drain(..).skip(step - 1).step_by(step) {
            copy_at(&mut state.durable_bytes, offset, &bytes);
        }
        state.durable_bytes.truncate(state.cached_bytes.len());
        result
    }

    /// Drops every clean page.
    fn evict_cache(&self, _range: Range<u64>) {
        let state = &mut *self.lock_state();
        state.cached_bytes = state.durable_bytes.clone();
        for (offset, bytes) in &state.unsynced_writes {
            copy_at(&mut state.cached_bytes, *offset, bytes);
        }
    }
}

fn list_sectors(offset: u64, length: usize) -> Range<usize> {
    offset as usize / SECTOR_SIZE..(offset as usize + length).div_ceil(SECTOR_SIZE)
}

fn copy_at(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..offset + bytes.len()].copy_from_slice(bytes);
}
