//! A node's key entries in memory, and the writes that make changes to them durable.
//!
//! Signing, helping and reporting read only durable entries (R7). A change starts from the latest
//! entry, which includes the writes that are still in flight.

use std::cell::OnceCell;
use std::collections::btree_map::Entry::Occupied;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use elsa::FrozenBTreeMap;
use keymend_crypto::Scheme;

use crate::api::{ErrorCode, RequestError};
use crate::audit_budget::Cause;
use crate::entry_map::EntryMap;
use crate::erasure::ErasedKeys;
use crate::event::Event;
use crate::health::ProbeWrite;
use crate::key::{ErasureCertificate, HeldVersion, KeyEntry, PackedEntry, Stage, VersionId};
use crate::lifecycle::LifecycleWrite;
use crate::reconcile::RecoveryWrite;
use crate::{Action, AuditEvent, Context, Instant, KeyId, Seed, StateDigest, WriteId};

/// S6: bounds the size of an entry. Only repeated attempts to import or move an unsettled key add more than one.
const MAX_RELEASED_VERSIONS: usize = 8;
/// The unpacked entries are dropped beyond this number, which takes about 0.1 ms.
const MAX_UNPACKED_ENTRIES: usize = 256;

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
    ClusterState {
        digest: StateDigest,
        vote_version: crate::link::VoteVersion,
        cancellation_count: usize,
    },
}

/// T7: the cancelled destructions that this process has recorded.
#[derive(Default)]
pub(crate) struct CancellationWrites {
    /// Those that the cluster version does not allow on the disk yet.
    pub(crate) unwritten: Vec<crate::cluster::CancelledDestruction>,
    /// How many are in a write of the cluster state, and how many of those are durable.
    pub(crate) written_count: usize,
    pub(crate) stored_count: usize,
    /// The keys of which 3 holders were silent then. Those can have shares, and lack the cancellation.
    /// A repetition with fewer silent holders sets the time at which that mark expires.
    pub(crate) keys_with_silent_quorum: BTreeMap<KeyId, Option<Instant>>,
}

pub(crate) struct EntryWrite {
    key_id: KeyId,
    entry: PackedEntry,
    certificate: Option<Arc<ErasureCertificate>>,
    /// T7: a certificate was in force, so the owner's change was not applied.
    is_refused: bool,
    /// T7: the write erases the key's shares.
    is_erasure: bool,
}

struct StagedEntry {
    write_id: WriteId,
    packed: PackedEntry,
    unpacked: OnceCell<Arc<KeyEntry>>,
}

impl StagedEntry {
    fn get_entry(&self) -> &Arc<KeyEntry> {
        self.unpacked.get_or_init(|| self.packed.unpack_entry())
    }
}

#[derive(Default)]
pub(crate) struct Keyring {
    durable: EntryMap,
    /// The entries of `durable` that were read recently, so that readers can borrow them.
    #[expect(clippy::redundant_allocation, reason = "the map lends only what a pointer refers to")]
    unpacked: FrozenBTreeMap<KeyId, Box<Arc<KeyEntry>>>,
    /// The entry of each key's newest unfinished write.
    staged: BTreeMap<KeyId, StagedEntry>,
    writes: BTreeMap<WriteId, PendingWrite>,
    /// V3: the released versions. They are stored with their keys' entries, and otherwise unused
    /// until a settle certificate appears.
    pub(crate) released: BTreeMap<KeyId, Vec<HeldVersion>>,
    /// V1: the unsettled versions that were on the disk at the start. If that disk is a backup, they
    /// can have settled since.
    pub(crate) loaded_unsettled_versions: BTreeSet<VersionId>,
    pub(crate) erased: ErasedKeys,
    write_count: u64,
    pub(crate) cancellation_writes: CancellationWrites,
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
        self.get_shared_entry(key_id).map(AsRef::as_ref)
    }

    /// Like [`Self::get_entry`], for a caller that keeps the entry.
    pub(crate) fn get_shared_entry(&self, key_id: &KeyId) -> Option<&Arc<KeyEntry>> {
        self.unpacked.get(key_id).or_else(|| {
            let packed = self.durable.get(key_id)?;
            let unpack_entry = || self.unpacked.insert(*key_id, Box::new(packed.unpack_entry()));
            Some(packed.get_unpacked().unwrap_or_else(unpack_entry))
        })
    }

    /// Bounds the memory of the entries that reads have unpacked.
    pub(crate) fn trim_unpacked_entries(&mut self) {
        if self.unpacked.len() > MAX_UNPACKED_ENTRIES {
            self.unpacked.as_mut().clear();
        }
    }

    /// Returns the durable entry of `key_id`, even if an erasure certificate has suspended it.
    pub(crate) fn find_durable(&self, key_id: &KeyId) -> Option<&Arc<KeyEntry>> {
        self.get_shared_entry(key_id).or_else(|| self.erased.find_suspended(key_id))
    }

    /// Returns the entry of `key_id` as it will be once the pending writes have finished.
    pub(crate) fn get_latest(&self, key_id: &KeyId) -> Option<&KeyEntry> {
        let staged =
            self.staged.get(key_id).filter(|_| self.erased.find_in_force(key_id).is_none());
        staged.map(|staged| staged.get_entry().as_ref()).or_else(|| self.get_entry(key_id))
    }

    /// Returns the latest entry of `key_id` with its released versions.
    pub(crate) fn get_latest_with_released(&self, key_id: &KeyId) -> KeyEntry {
        let released = self.released.get(key_id).cloned().unwrap_or_default();
        KeyEntry { released, ..self.get_latest(key_id).cloned().unwrap_or_default() }
    }

    /// V3: adds `held` to the released versions that each later write of its key stores.
    pub(crate) fn release_version(&mut self, held: HeldVersion) {
        let released = self.released.entry(held.record.key_id).or_default();
        released.retain(|other| other.id != held.id);
        if released.len() >= MAX_RELEASED_VERSIONS {
            released.remove(0);
        }
        released.reserve_exact(1);
        released.push(held);
    }

    /// Returns the latest entry of each key that has a write in flight.
    pub(crate) fn list_staged(&self) -> impl Iterator<Item = (&KeyId, &PackedEntry)> {
        self.staged.iter().map(|(key_id, staged)| (key_id, &staged.packed))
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
    pub(crate) fn find_by_seed(&self, seed: Seed, excluded: Option<KeyId>) -> Option<KeyId> {
        let range = KeyId::new(seed, [0; 24])..=KeyId::new(seed, [0xff; 24]);
        let staged =
            self.staged.range(range.clone()).map(|(key_id, staged)| (key_id, &staged.packed));
        let rank = |entry: &PackedEntry| {
            (entry.get_floor().is_some(), entry.list_committed().next().is_some())
        };
        self.durable
            .range(range)
            .chain(staged)
            .filter(|(key_id, _)| Some(**key_id) != excluded)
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
        let is_refused = self.is_key_erased(&key_id);
        // T7: a corrupt holder can show a certificate after a cancellation that this node has missed.
        let is_erasure = self.can_erase_suspended_key(&key_id);
        let staged = self.keys.staged.get(&key_id).map(StagedEntry::get_entry);
        let latest = staged.or_else(|| self.keys.find_durable(&key_id)).filter(|_| !is_erasure);
        let mut entry = latest.map(|entry| KeyEntry::clone(entry)).unwrap_or_default();
        if !is_refused {
            change(&mut entry);
        }
        let old = self.keys.find_durable(&key_id);
        let event = old.and_then(|old| describe_entry_change(key_id, old, &entry));
        self.actions.extend(event.map(Action::AuditAhead));
        let entry = Arc::new(entry);
        let packed = PackedEntry::new(&entry);
        let certificate = self.keys.erased.find_latest(&key_id).cloned();
        let released = self.keys.released.get(&key_id);
        let released = released.filter(|_| !is_erasure && entry.get_floor().is_none());
        let stored = match (released, &certificate) {
            (None, None) => Some(packed.clone()).filter(|packed| !packed.is_empty()),
            _ => Some(PackedEntry::from(KeyEntry {
                released: released.cloned().unwrap_or_default(),
                erasure_certificate: certificate.clone(),
                ..KeyEntry::clone(&entry)
            })),
        };
        let write = EntryWrite { key_id, entry: packed, certificate, is_refused, is_erasure };
        self.start_entry_write(write, stored, owner.into());
    }

    /// Like [`Self::write_entry`], for the settled `entry` of a key that has none. R9: it stays packed.
    pub(crate) fn write_new_entry(&mut self, key_id: KeyId, entry: PackedEntry, owner: WriteOwner) {
        debug_assert!(self.keys.get_latest(&key_id).is_none() && entry.get_floor().is_some());
        if self.keys.erased.find_latest(&key_id).is_some() {
            let change = |empty: &mut KeyEntry| *empty = Arc::unwrap_or_clone(entry.unpack_entry());
            return self.write_entry(key_id, change, owner);
        }
        let stored = Some(entry.clone());
        let write =
            EntryWrite { key_id, entry, certificate: None, is_refused: false, is_erasure: false };
        self.start_entry_write(write, stored, owner);
    }

    fn start_entry_write(
        &mut self,
        write: EntryWrite,
        stored: Option<PackedEntry>,
        owner: WriteOwner,
    ) {
        let (key_id, packed) = (write.key_id, write.entry.clone());
        let write_id = self.register_write(WriteContent::Entry(write), owner);
        self.keys
            .staged
            .insert(key_id, StagedEntry { write_id, packed, unpacked: OnceCell::new() });
        self.actions.push_back(Action::PersistKey { write_id, key_id, entry: stored });
    }

    /// Writes the cluster state once, and tells `owner` whether it is durable.
    pub(crate) fn write_cluster_state(&mut self, owner: WriteOwner) {
        let content = WriteContent::ClusterState {
            digest: self.cluster.get_digest(),
            vote_version: self.get_vote_version(),
            cancellation_count: self.keys.cancellation_writes.written_count,
        };
        let write_id = self.register_write(content, owner);
        let changes = self.take_unwritten_changes();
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
        let EntryWrite { key_id, entry, certificate, is_refused, is_erasure } = match content {
            WriteContent::Entry(write) => write,
            WriteContent::ClusterState { digest, vote_version, cancellation_count } => {
                if is_durable {
                    self.gossip.set_stored_state(digest, vote_version);
                    self.keys.cancellation_writes.stored_count = cancellation_count;
                }
                return is_durable;
            }
        };
        if let Occupied(newest) = self.keys.staged.entry(key_id)
            && newest.get().write_id == write_id
        {
            newest.remove();
        }
        if is_durable {
            self.record_entry_change(key_id, &entry);
            if let Some(certificate) = &certificate {
                self.keys.erased.mark_durable(certificate, is_erasure);
            }
            if is_erasure || entry.get_floor().is_some() {
                self.keys.released.remove(&key_id);
            }
            self.set_packed_entry(key_id, entry);
        }
        is_durable && !is_refused
    }

    /// Writes the entry of `key_id` again, which erases it if the destruction is certified and final.
    pub(crate) fn rewrite_key(&mut self, key_id: KeyId) {
        self.write_entry(key_id, |_| {}, WriteOwner::None);
    }

    /// Takes over an entry that the store has loaded.
    pub(crate) fn load_entry(&mut self, key_id: KeyId, packed: PackedEntry) {
        let Some(mut entry) = packed.get_unpacked().cloned() else {
            return self.set_packed_entry(key_id, packed);
        };
        let versions = entry.versions.iter().chain(&entry.released);
        let unsettled = versions.filter(|held| held.get_stage() != Stage::Settled);
        self.keys.loaded_unsettled_versions.extend(unsettled.map(|held| held.id));
        if let Some(certificate) = entry.erasure_certificate.clone() {
            Arc::make_mut(&mut entry).erasure_certificate = None;
            self.insert_erasure_certificate(certificate.clone());
            self.keys.erased.mark_durable(&certificate, false);
        }
        if !entry.released.is_empty() {
            let released = std::mem::take(&mut Arc::make_mut(&mut entry).released);
            self.keys.released.insert(key_id, released);
        }
        self.set_durable_entry(key_id, entry);
    }

    pub(crate) fn set_durable_entry(&mut self, key_id: KeyId, entry: Arc<KeyEntry>) {
        self.set_packed_entry(key_id, PackedEntry::new(&entry));
    }

    /// Like [`Self::set_durable_entry`]. The driver's store can share the allocation of `entry`.
    fn set_packed_entry(&mut self, key_id: KeyId, entry: PackedEntry) {
        let entry = self.keys.erased.suspend_entry(&key_id, entry);
        let previous = self.keys.durable.replace_entry(key_id, entry.clone());
        if previous.is_some() {
            self.keys.unpacked.as_mut().remove(&key_id);
        }
        let scheme = entry.list_versions().next().map(|version| version.record.descriptor.scheme);
        if scheme.is_some_and(|scheme| self.keys.schemes.insert(scheme)) {
            self.emit_event(Event::SchemeAdded);
        }
        let count_held = |entry: &PackedEntry| usize::from(entry.list_committed().next().is_some());
        self.keys.held_count =
            self.keys.held_count + count_held(&entry) - previous.as_ref().map_or(0, count_held);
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
    fn record_entry_change(&mut self, key_id: KeyId, new: &PackedEntry) {
        let Some(old) = self.keys.find_durable(&key_id).cloned() else { return };
        let new = new.unpack_entry();
        let Some(event) = describe_entry_change(key_id, &old, &new) else { return };
        if let Some(settled) = new.get_settled() {
            self.emit_event(Event::VersionSettled(settled.record.clone()));
            // A peer that withholds each next certificate can supersede versions without end.
            let is_supersession = !settled.record.is_refresh()
                && old.get_floor().is_some_and(|old| old.layout == settled.id.layout);
            let cause = if is_supersession {
                let refresh = old.versions.iter().rfind(|held| held.record.is_refresh());
                refresh.map(|held| Cause::from_superseded_refresh(&held.record, self.time.unix_ms))
            } else {
                Some(Cause::from_settlement(settled.id.digest))
            };
            self.record_caused_event(event, cause);
        } else {
            self.record_event(event);
        }
    }
}

/// Returns the audit event for the replacement of the durable entry `old` by `new`.
fn describe_entry_change(key_id: KeyId, old: &KeyEntry, new: &KeyEntry) -> Option<AuditEvent> {
    match new.get_settled().map(|settled| settled.id) {
        Some(id) => {
            (old.get_floor() < Some(id) && old.find_version(&id.digest).is_some()).then_some(
                AuditEvent::VersionSettled { key_id, version: id.number, record: id.digest },
            )
        }
        None => (new.versions.is_empty() && old.get_committed().next().is_some())
            .then_some(AuditEvent::Erased { key_id }),
    }
}
