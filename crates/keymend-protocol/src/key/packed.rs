//! The form in which a node keeps an entry in memory. `journal/share-memory.md` has the measurements.

use std::fmt;
use std::hint::black_box;
use std::sync::{Arc, Mutex};

use keymend_crypto::PackedShare;

use super::{
    Certificate, CertifiedRecord, EntryError, HeldVersion, KeyEntry, KeyRecord, Stage, VersionId,
};
use crate::RecordDigest;

/// An immutable [`KeyEntry`] that clones share.
///
/// An entry with one settled version and nothing else takes one allocation instead of six.
#[derive(Clone)]
pub struct PackedEntry(Form);

#[derive(Clone)]
enum Form {
    Settled(Arc<SettledEntry>),
    Other(Arc<KeyEntry>),
}

struct SettledEntry {
    digest: RecordDigest,
    record: KeyRecord,
    certificate: Certificate,
    share: PackedShare,
}

/// The allocations of dropped entries, without their secrets, which new entries of any thread reuse.
///
/// glibc reuses freed memory only in the arena of the thread that allocated it, and returns no locked
/// page. Loaders and workers allocate entries, and the event loop their replacements. So without
/// this list, a refresh of all keys doubles their memory. With it, that follows their peak number.
///
/// R9: no thread waits for the lock, since a preempted background thread can have it.
static SPARE_ENTRIES: Mutex<Vec<Arc<SettledEntry>>> = Mutex::new(Vec::new());

/// The public values of a held version, borrowed from either form.
#[derive(Clone, Copy)]
pub(crate) struct VersionView<'a> {
    pub(crate) id: VersionId,
    pub(crate) stage: Stage,
    pub(crate) record: &'a KeyRecord,
}

impl SettledEntry {
    /// Returns the only reference to an allocation with this value.
    fn move_to_heap(self) -> Arc<Self> {
        let spare = SPARE_ENTRIES.try_lock().ok().and_then(|mut entries| entries.pop());
        // The thread that has dropped a spare entry can still have its reference.
        let Some(mut packed) = spare.filter(|spare| Arc::strong_count(spare) == 1) else {
            return Arc::new(self);
        };
        *Arc::get_mut(&mut packed).expect("no other reference exists") = self;
        packed
    }

    fn get_id(&self) -> VersionId {
        VersionId { layout: self.record.layout, number: self.record.number, digest: self.digest }
    }
}

impl PackedEntry {
    /// Packs `entry`.
    pub fn new(entry: &Arc<KeyEntry>) -> Self {
        Self::pack_settled(entry).unwrap_or_else(|| Self(Form::Other(entry.clone())))
    }

    fn pack_settled(entry: &KeyEntry) -> Option<Self> {
        let KeyEntry {
            versions,
            successor: None,
            has_confirmed_creation: false,
            has_repaired_rival: false,
            released,
            erasure_certificate: None,
        } = entry
        else {
            return None;
        };
        let [HeldVersion { id, record, certificate: Some(certificate), share }] = &versions[..]
        else {
            return None;
        };
        if !released.is_empty()
            || certificate.get_stage() != Stage::Settled
            || (id.layout, id.number) != (record.layout, record.number)
        {
            return None;
        }
        let mut packed = SettledEntry {
            digest: id.digest,
            record: KeyRecord::clone(record),
            certificate: Certificate::clone(certificate),
            share: PackedShare::default(),
        }
        .move_to_heap();
        Arc::get_mut(&mut packed).expect("no other reference exists").share.copy_share(share);
        Some(Self(Form::Settled(packed)))
    }

    /// Returns the entry that was packed.
    pub fn unpack_entry(&self) -> Arc<KeyEntry> {
        let packed = match &self.0 {
            Form::Settled(packed) => packed,
            Form::Other(entry) => return entry.clone(),
        };
        let record = Arc::new(packed.record.clone());
        let version = HeldVersion {
            id: packed.get_id(),
            share: Arc::new(packed.share.unpack_share(record.clone())),
            record,
            certificate: Some(Arc::new(packed.certificate.clone())),
        };
        Arc::new(KeyEntry { versions: vec![version], ..KeyEntry::default() })
    }

    /// Returns the entry, unless that needs [`Self::unpack_entry`].
    pub(crate) fn get_unpacked(&self) -> Option<&Arc<KeyEntry>> {
        match &self.0 {
            Form::Settled(_) => None,
            Form::Other(entry) => Some(entry),
        }
    }

    /// Returns the held versions in any stage, in ascending order.
    pub(crate) fn list_versions(&self) -> impl DoubleEndedIterator<Item = VersionView<'_>> {
        let count = self.get_unpacked().map_or(1, |entry| entry.versions.len());
        (0..count).map(|index| match &self.0 {
            Form::Settled(packed) => {
                VersionView { id: packed.get_id(), stage: Stage::Settled, record: &packed.record }
            }
            Form::Other(entry) => {
                let held = &entry.versions[index];
                VersionView { id: held.id, stage: held.get_stage(), record: &held.record }
            }
        })
    }

    /// Like [`KeyEntry::get_committed`].
    pub(crate) fn list_committed(&self) -> impl Iterator<Item = VersionView<'_>> {
        self.list_versions().rev().filter(|version| version.stage != Stage::Prepared)
    }

    /// Like [`KeyEntry::get_settled`].
    pub(crate) fn find_settled(&self) -> Option<VersionView<'_>> {
        self.list_committed().find(|version| version.stage == Stage::Settled)
    }

    /// Returns the settled version with its certificate. It leaves the share packed.
    pub(crate) fn find_certified(&self) -> Option<CertifiedRecord> {
        match &self.0 {
            Form::Settled(packed) => Some(CertifiedRecord {
                record: Arc::new(packed.record.clone()),
                certificate: Arc::new(packed.certificate.clone()),
            }),
            Form::Other(entry) => entry.get_settled()?.to_certified(),
        }
    }

    /// Like [`KeyEntry::get_floor`].
    pub(crate) fn get_floor(&self) -> Option<VersionId> {
        match &self.0 {
            Form::Settled(packed) => Some(packed.get_id()),
            Form::Other(entry) => entry.get_floor(),
        }
    }

    /// Like [`KeyEntry::is_empty`].
    pub(crate) fn is_empty(&self) -> bool {
        self.get_unpacked().is_some_and(|entry| entry.is_empty())
    }

    /// Returns whether the check of a share is deferred, and has not passed yet.
    pub(crate) fn is_check_pending(&self) -> bool {
        match &self.0 {
            Form::Settled(packed) => packed.share.is_check_pending(),
            Form::Other(entry) => entry.versions.iter().any(|held| held.share.is_check_pending()),
        }
    }

    /// Like [`KeyEntry::finish_checks`]. Entries that are unpacked afterwards need no check.
    pub(crate) fn finish_checks(&self) -> Result<(), EntryError> {
        match &self.0 {
            Form::Settled(packed) => Ok(packed.share.finish_check(&packed.record.commitments)?),
            Form::Other(entry) => entry.finish_checks(),
        }
    }

    /// Loads the entry into the processor's cache. In a loop that does nothing else, the processor
    /// overlaps the cache misses of many entries.
    pub fn prefetch_entry(&self) {
        if let Form::Settled(packed) = &self.0 {
            let SettledEntry { digest, record, certificate, share } = &**packed;
            let signatures =
                certificate.endorsements.each_ref().map(|signed| signed.signature.0[0]);
            let points = record.commitments.0.each_ref().map(|point| point.0[0]);
            black_box((digest.0[0], record.key_id.0[0], record.holders, record.descriptor.scheme));
            black_box((signatures, points, share.is_check_pending()));
        }
    }
}

impl Drop for PackedEntry {
    fn drop(&mut self) {
        if let Form::Settled(packed) = &mut self.0
            && Arc::strong_count(packed) == 1
            && let Some(entry) = Arc::get_mut(packed)
        {
            // S9: the assignment zeroizes the share in place.
            entry.share = PackedShare::default();
            (entry.record.descriptor.chain_code, entry.record.descriptor.attributes) =
                ([0; 32], None);
            if let Ok(mut entries) = SPARE_ENTRIES.try_lock() {
                entries.push(packed.clone());
            }
        }
    }
}

impl From<KeyEntry> for PackedEntry {
    fn from(entry: KeyEntry) -> Self {
        Self::pack_settled(&entry).unwrap_or_else(|| Self(Form::Other(Arc::new(entry))))
    }
}

impl fmt::Debug for PackedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.unpack_entry().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::SecretScalar;

    use super::*;
    use crate::key::Stage::{Committed, Prepared, Settled};
    use crate::key::StoredEntry;
    use crate::key::fixture::{create_entry, create_version};

    #[test]
    fn unpacks_to_the_same_entry() {
        let settled = || create_entry(&[(1, Settled)]);
        let other = create_version(2, Settled);
        for (entry, is_one_allocation) in [
            (settled(), true),
            (KeyEntry::default(), false),
            (create_entry(&[(1, Prepared)]), false),
            (create_entry(&[(1, Committed)]), false),
            (create_entry(&[(2, Settled), (3, Committed), (4, Prepared)]), false),
            (KeyEntry { successor: other.to_certified(), ..settled() }, false),
            (KeyEntry { has_confirmed_creation: true, ..settled() }, false),
            (KeyEntry { has_repaired_rival: true, ..settled() }, false),
            (KeyEntry { released: vec![other.clone()], ..settled() }, false),
        ] {
            let packed = PackedEntry::from(entry.clone());
            assert_eq!(packed.get_unpacked().is_none(), is_one_allocation, "{entry:?}");
            assert_eq!(packed.unpack_entry().encode(), entry.encode());
            assert_eq!(packed.get_floor(), entry.get_floor());
            let certified = entry.get_settled().and_then(HeldVersion::to_certified);
            assert_eq!(packed.find_certified(), certified);
            let committed = packed.list_committed().map(|version| (version.id, version.stage));
            assert!(committed.eq(entry.get_committed().map(|held| (held.id, held.get_stage()))));
        }
    }

    /// R7
    #[test]
    fn packing_keeps_a_deferred_check_pending() {
        for is_valid in [true, false] {
            let mut stored = StoredEntry::decode(&create_entry(&[(1, Settled)]).encode()).unwrap();
            if !is_valid {
                stored.versions[0].share = SecretScalar::from_bytes([1; 32]);
            }
            let packed = PackedEntry::from(KeyEntry::decode_deferred(&stored.encode()).unwrap());
            assert_eq!(packed.unpack_entry().finish_checks().is_ok(), is_valid);
            assert!(packed.is_check_pending());
            assert_eq!(packed.finish_checks().is_ok(), is_valid);
            assert_eq!(packed.unpack_entry().versions[0].share.is_check_pending(), !is_valid);
            assert_eq!(packed.unpack_entry().encode(), stored.encode());
        }
    }

    /// With the allocation's headers and the three indexes, a share then takes less than 1.1 KB.
    #[test]
    fn settled_entry_takes_at_most_824_bytes() {
        assert!(size_of::<SettledEntry>() <= 824, "{} bytes", size_of::<SettledEntry>());
    }
}
