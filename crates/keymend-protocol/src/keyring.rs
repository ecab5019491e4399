//! A node's key entries in memory, and the writes that make changes to them durable.
//!
//! Signing, helping and reporting read only durable entries (R7). A change starts from the latest
//! entry, which includes the writes that are still in flight.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use elsa::FrozenBTreeMap;
use keymend_crypto::Scheme;

use crate::api::{ErrorCode, RequestError};
use crate::audit_budget::Cause;
use crate::entry_map::EntryMap;
use crate::event::Event;
use crate::health::ProbeWrite;
use crate::key::{KeyEntry, PackedEntry};
use crate::lifecycle::LifecycleWrite;
use crate::reconcile::RecoveryWrite;
use crate::{Action, AuditEvent, Context, Instant, KeyId, Seed, StateDigest, WriteId};

/// The unpacked entries that outlast an input. They take 1.1 KB each.
const MAX_CACHED_ENTRY_COUNT: usize = 256;

/// Who learns whether a write is durable, after the events of the write have been dispatched (R7).
pub(crate) enum WriteOwner {
    None,
    Recovery(RecoveryWrite),
    Lifecycle(Box<LifecycleWrite>),
    /// The links have merged changes into the state with this digest.
    Gossip(StateDigest),
    /// D3: the write tests whether a failing store works again.
    Probe(ProbeWrite),
}

pub(crate) struct PendingWrite {
    started_at: Instant,
    pub(crate) content: WriteContent,
    pub(crate) owner: WriteOwner,
}

pub(crate) enum WriteContent {
    Entry(EntryWrite),
    ClusterState(StateDigest),
}

pub(crate) struct EntryWrite {
    key_id: KeyId,
    packed: PackedEntry,
    /// The owner's change was not applied.
    is_destroyed: bool,
}

struct StagedEntry {
    write_id: WriteId,
    packed: PackedEntry,
    unpacked: OnceCell<Box<KeyEntry>>,
}

impl StagedEntry {
    fn get_entry(&self) -> &KeyEntry {
        self.unpacked.get_or_init(|| self.packed.unpack().into())
    }
}

#[derive(Default)]
pub(crate) struct Keyring {
    durable: EntryMap,
    /// The durable entries that were read lately. A read inserts through a shared reference.
    cache: FrozenBTreeMap<KeyId, Arc<KeyEntry>>,
    /// The entry of each key's newest unfinished write.
    staged: BTreeMap<KeyId, StagedEntry>,
    writes: BTreeMap<WriteId, PendingWrite>,
    write_count: u64,
    held_count: usize,
    /// The schemes of the keys that the node has held since it started.
    schemes: BTreeSet<Scheme>,
}

impl Keyring {
    /// Returns all durable entries.
    pub(crate) fn get_entries(&self) -> &EntryMap {
        &self.durable
    }

    /// Returns the durable entry of `key_id`.
    pub(crate) fn get_entry(&self, key_id: &KeyId) -> Option<&KeyEntry> {
        self.cache.get(key_id).or_else(|| {
            Some(self.cache.insert(*key_id, Arc::new(self.durable.get(key_id)?.unpack())))
        })
    }

    /// Like [`Self::get_entry`], but the result does not borrow the keyring.
    pub(crate) fn clone_entry(&self, key_id: &KeyId) -> Option<Arc<KeyEntry>> {
        self.get_entry(key_id)?;
        self.cache.map_get(key_id, Arc::clone)
    }

    /// Empties the cache of [`Self::get_entry`] if it exceeds its limit. Called between inputs.
    pub(crate) fn trim_cache(&mut self) {
        if self.cache.len() > MAX_CACHED_ENTRY_COUNT {
            self.cache.as_mut().clear();
        }
    }

    /// Returns the entry of `key_id` as it will be once the pending writes have finished.
    pub(crate) fn get_latest(&self, key_id: &KeyId) -> Option<&KeyEntry> {
        self.staged.get(key_id).map(StagedEntry::get_entry).or_else(|| self.get_entry(key_id))
    }

    /// Returns the latest entry of each key that has a write in flight.
    pub(crate) fn list_staged(&self) -> impl Iterator<Item = (&KeyId, &KeyEntry)> {
        self.staged.iter().map(|(key_id, staged)| (key_id, staged.get_entry()))
    }

    /// Returns whether a write of `key_id` is in flight.
    pub(crate) fn is_writing(&self, key_id: &KeyId) -> bool {
        self.staged.contains_key(key_id)
    }

    /// Returns when the oldest unfinished write started.
    pub(crate) fn get_oldest_write_time(&self) -> Option<Instant> {
        self.writes.values().next().map(|write| write.started_at)
    }

    pub(crate) fn take_write(&mut self, write_id: WriteId) -> Option<PendingWrite> {
        self.writes.remove(&write_id)
    }

    /// Returns a key with `seed` that is durable or being written, preferring a certified one.
    pub(crate) fn find_by_seed(&self, seed: Seed) -> Option<KeyId> {
        let range = KeyId::new(seed, [0; 24])..=KeyId::new(seed, [0xff; 24]);
        let staged =
            self.staged.range(range.clone()).map(|(key_id, staged)| (key_id, staged.get_entry()));
        let rank = |entry: &KeyEntry| {
            (entry.get_floor().is_some(), entry.get_committed().next().is_some())
        };
        self.durable
            .range(range)
            .filter_map(|(key_id, _)| Some((key_id, self.get_entry(key_id)?)))
            .chain(staged)
            .max_by_key(|(_, entry)| rank(entry))
            .map(|(key_id, _)| *key_id)
    }

    /// Counts the keys of which the node durably holds a committed share.
    pub(crate) fn count_held(&self) -> usize {
        self.held_count
    }

    /// Returns whether the node has held a key of `scheme` since it started.
    pub(crate) fn has_scheme(&self, scheme: Scheme) -> bool {
        self.schemes.contains(&scheme)
    }
}

impl Context {
    /// Changes the entry of `key_id`, and tells `owner` whether the result is durable.
    pub(crate) fn write_entry(
        &mut self,
        key_id: KeyId,
        change: impl FnOnce(&mut KeyEntry),
        owner: impl Into<WriteOwner>,
    ) {
        let mut entry = self.keys.get_latest(&key_id).cloned().unwrap_or_default();
        let is_destroyed = self.is_key_destroyed(&key_id);
        if !is_destroyed {
            change(&mut entry);
        } else if self.has_agreeing_majority() {
            entry = KeyEntry::default();
        }
        let write = EntryWrite { key_id, packed: PackedEntry::new(key_id, &entry), is_destroyed };
        self.start_entry_write(write, entry.is_empty(), owner.into());
    }

    /// Like [`Self::write_entry`], for an entry that a job has packed. It must not be empty, and its
    /// key must have no entry and must not be destroyed.
    pub(crate) fn write_new_entry(&mut self, packed: PackedEntry, owner: WriteOwner) {
        let key_id = packed.get_key_id();
        debug_assert!(self.keys.get_latest(&key_id).is_none() && !self.is_key_destroyed(&key_id));
        self.start_entry_write(EntryWrite { key_id, packed, is_destroyed: false }, false, owner);
    }

    fn start_entry_write(&mut self, write: EntryWrite, is_deletion: bool, owner: WriteOwner) {
        let (key_id, packed) = (write.key_id, write.packed.clone());
        let entry = (!is_deletion).then(|| packed.clone());
        let write_id = self.register_write(WriteContent::Entry(write), owner);
        self.keys
            .staged
            .insert(key_id, StagedEntry { write_id, packed, unpacked: OnceCell::new() });
        self.actions.push_back(Action::PersistKey { write_id, key_id, entry });
    }

    /// Writes the cluster state once, and tells `owner` whether it is durable.
    pub(crate) fn write_cluster_state(&mut self, owner: WriteOwner) {
        let content = WriteContent::ClusterState(self.cluster.get_digest());
        let write_id = self.register_write(content, owner);
        let changes = self.cluster.list_stored_changes();
        self.actions.push_back(Action::PersistCluster { write_id, changes });
    }

    /// Returns the ID for a write whose outcome goes to `owner`.
    fn register_write(&mut self, content: WriteContent, owner: WriteOwner) -> WriteId {
        self.keys.write_count += 1;
        let write_id = WriteId(self.keys.write_count);
        self.keys
            .writes
            .insert(write_id, PendingWrite { started_at: self.time.monotonic, content, owner });
        write_id
    }

    /// Applies the outcome of a write, and returns whether the owner's change is durable.
    pub(crate) fn finish_write(
        &mut self,
        write_id: WriteId,
        content: WriteContent,
        is_durable: bool,
    ) -> bool {
        let EntryWrite { key_id, packed, is_destroyed } = match content {
            WriteContent::Entry(write) => write,
            WriteContent::ClusterState(digest) => {
                if is_durable {
                    self.gossip.set_stored_digest(digest);
                }
                return is_durable;
            }
        };
        if self.keys.staged.get(&key_id).is_some_and(|newest| newest.write_id == write_id) {
            self.keys.staged.remove(&key_id);
        }
        if is_durable {
            let entry = Arc::new(packed.unpack());
            self.record_entry_change(key_id, &entry);
            self.set_durable_entry(key_id, entry, packed);
        }
        is_durable && !is_destroyed
    }

    /// Writes the entry of `key_id` again, which erases it if the key is destroyed.
    pub(crate) fn rewrite_key(&mut self, key_id: KeyId) {
        self.write_entry(key_id, |_| {}, WriteOwner::None);
    }

    pub(crate) fn set_durable_entry(
        &mut self,
        key_id: KeyId,
        entry: Arc<KeyEntry>,
        packed: PackedEntry,
    ) {
        let scheme = entry.versions.first().map(|version| version.record.descriptor.scheme);
        let cached = self.keys.cache.as_mut().remove(&key_id);
        let previous = self.keys.durable.replace_entry(key_id, &entry, packed);
        let previous = cached.or_else(|| Some(Arc::new(previous?.unpack())));
        if scheme.is_some_and(|scheme| self.keys.schemes.insert(scheme)) {
            self.emit_event(Event::SchemeAdded);
        }
        let count_held = |entry: &KeyEntry| usize::from(entry.get_committed().next().is_some());
        self.keys.held_count =
            self.keys.held_count + count_held(&entry) - previous.as_deref().map_or(0, count_held);
        self.emit_event(Event::EntryChanged { key_id, previous, entry });
    }

    /// Returns the error for a step whose write failed.
    pub(crate) fn create_write_error(&self) -> RequestError {
        RequestError::new(
            ErrorCode::Unavailable,
            format!("node_id {} cannot write to its store", self.id),
        )
    }

    /// Writes to the audit log what the replacement of the durable entry by `new` means.
    fn record_entry_change(&mut self, key_id: KeyId, new: &KeyEntry) {
        let Some(old) = self.keys.clone_entry(&key_id) else { return };
        if let Some(settled) = new.get_settled().filter(|settled| {
            old.get_floor() < Some(settled.id) && old.find_version(&settled.id.digest).is_some()
        }) {
            self.emit_event(Event::VersionSettled(settled.record.clone()));
            // A peer that withholds each next certificate can supersede versions without end.
            let is_supersession = !settled.record.is_refresh()
                && old.get_floor().is_some_and(|old| old.layout == settled.id.layout);
            let (version, record) = (settled.id.number, settled.id.digest);
            let cause = if is_supersession {
                let refresh = old.versions.iter().rfind(|held| held.record.is_refresh());
                refresh.map(|held| Cause::from_superseded_refresh(&held.record, self.time.unix_ms))
            } else {
                Some(Cause::from_settlement(record))
            };
            self.record_caused_event(AuditEvent::VersionSettled { key_id, version, record }, cause);
        } else if new.versions.is_empty() && old.get_committed().next().is_some() {
            self.record_event(AuditEvent::Erased { key_id });
        }
    }
}
