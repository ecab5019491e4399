//! Everything that a node stores for one key.

use std::sync::Arc;

use keymend_crypto::{SecretScalar, ShareIndex, VerifiedShare, defer_share_check};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Certificate, CertifiedRecord, ErasureCertificate, KeyRecord, Stage, VersionId};
use crate::RecordDigest;

/// The first byte of an encoded entry.
const FORMAT_VERSION: u8 = 1;
/// The first byte of an entry that ends with a [`StoredExtension`].
const EXTENDED_FORMAT_VERSION: u8 = 2;
/// The first byte of an entry in which an [`ErasureCertificate`] follows that extension.
const ERASED_FORMAT_VERSION: u8 = 3;
/// Exceeds the encoded size of a version, so that the buffer never reallocates and leaves a copy.
const MAX_VERSION_BYTES: usize = 1024;

/// A node's versions of one key. The store writes an entry atomically (R7).
#[derive(Clone, Debug, Default)]
pub struct KeyEntry {
    /// In ascending order. Normally there is exactly one, and it is settled.
    pub versions: Vec<HeldVersion>,
    /// The settled version to which the key moved away from this node (L4).
    pub successor: Option<CertifiedRecord>,
    /// V3: whether this node may have signed the settle claim of a creation that is unsettled here.
    pub has_confirmed_creation: bool,
    /// V7: whether a repair or a salvage has left a version above a resharing, which it may predate.
    pub has_repaired_rival: bool,
    /// V3: unsettled versions that no longer reserve the seed. Only the store's copy of an entry has them.
    pub released: Vec<HeldVersion>,
    /// T7: the latest certificate of a destruction. Only the store's copy of an entry has it.
    pub erasure_certificate: Option<Arc<ErasureCertificate>>,
}

/// A version with this node's share of it.
#[derive(Clone, Debug)]
pub struct HeldVersion {
    /// Identifies `record`.
    pub id: VersionId,
    /// The version.
    pub record: Arc<KeyRecord>,
    /// The strongest known certificate; `None` while the version is only prepared.
    pub certificate: Option<Arc<Certificate>>,
    /// The share. It passes the commitment check before any use (R7).
    pub share: Arc<VerifiedShare>,
}

impl HeldVersion {
    /// Returns how far the version has advanced on this node.
    pub fn get_stage(&self) -> Stage {
        self.certificate.as_ref().map_or(Stage::Prepared, |certificate| certificate.get_stage())
    }

    /// Returns the record with its certificate, unless it is only prepared.
    pub fn to_certified(&self) -> Option<CertifiedRecord> {
        Some(CertifiedRecord {
            record: self.record.clone(),
            certificate: self.certificate.clone()?,
        })
    }
}

impl KeyEntry {
    /// Returns whether the entry has neither a share nor a forwarding record.
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.successor.is_none() && self.released.is_empty()
    }

    /// Returns the versions that can sign, highest first.
    pub fn get_committed(&self) -> impl Iterator<Item = &HeldVersion> {
        self.versions.iter().rev().filter(|version| version.certificate.is_some())
    }

    /// Returns the highest settled version. A key without one is never shown to clients (V2).
    pub fn get_settled(&self) -> Option<&HeldVersion> {
        self.get_committed().find(|version| version.get_stage() == Stage::Settled)
    }

    /// Returns a version that shows that this node may sign with the key.
    ///
    /// P4: a holder to which a key is moving signs before the move settles, because the old holders
    /// may be down.
    pub(crate) fn find_signable(&self) -> Option<&HeldVersion> {
        self.get_settled().or_else(|| self.get_committed().find(|version| version.id.number > 1))
    }

    /// Returns the version `digest` in any stage.
    pub fn find_version(&self, digest: &RecordDigest) -> Option<&HeldVersion> {
        self.versions.iter().find(|version| version.id.digest == *digest)
    }

    /// Returns the version `digest` if it can sign.
    pub fn find_committed(&self, digest: &RecordDigest) -> Option<&HeldVersion> {
        self.find_version(digest).filter(|version| version.certificate.is_some())
    }

    /// Returns the highest settled version, held or moved away. Lower versions are obsolete.
    pub fn get_floor(&self) -> Option<VersionId> {
        self.get_settled()
            .map(|version| version.id)
            .max(self.successor.as_ref().map(|successor| successor.record.compute_version_id()))
    }

    /// Adds `version`, or strengthens its certificate if it is already held.
    pub(crate) fn insert_version(&mut self, version: HeldVersion) {
        if Some(version.id) >= self.get_floor() {
            let is_settled = version.get_stage() == Stage::Settled;
            self.insert_without_erasure(version);
            if is_settled {
                self.erase_obsolete_versions();
            }
        } else if self.find_version(&version.id.digest).is_some() {
            self.insert_without_erasure(version);
        }
    }

    /// V1: returns whether storing a settle certificate of `version` would erase any share.
    pub(crate) fn has_share_erased_by(&self, version: VersionId) -> bool {
        self.versions.iter().any(|held| held.id < version)
            || self.released.iter().any(|held| held.id != version)
    }

    fn insert_without_erasure(&mut self, version: HeldVersion) {
        match self.versions.binary_search_by_key(&version.id, |held| held.id) {
            Ok(offset) if version.get_stage() >= self.versions[offset].get_stage() => {
                self.versions[offset] = version
            }
            Ok(_) => {}
            Err(offset) => {
                self.versions.reserve_exact(1);
                self.versions.insert(offset, version)
            }
        }
        self.clear_obsolete_fields();
    }

    /// V3: returns whether `version` is above every version that is known to have had 3 shares here.
    pub(crate) fn can_supersede(&self, version: VersionId) -> bool {
        Some(version) > self.get_floor()
            || (Some(version) == self.get_floor() && self.has_versions_below_floor())
    }

    /// V1: returns whether a salvage or a rollback has left versions below the settled one.
    pub(crate) fn has_versions_below_floor(&self) -> bool {
        self.versions.len() > 1 && Some(self.versions[0].id) < self.get_floor()
    }

    /// Like [`Self::insert_version`], for a version that this entry has not admitted in a dealing.
    pub(crate) fn insert_recovered_version(&mut self, version: HeldVersion) {
        self.record_rival(&version);
        self.insert_version(version);
    }

    /// V7: adds the settled `version`, and keeps the later resharing below it until a new dealing.
    pub(crate) fn insert_rollback(&mut self, version: HeldVersion) {
        self.insert_without_erasure(version);
    }

    fn record_rival(&mut self, version: &HeldVersion) {
        let mut ids = self.versions.iter().map(|held| held.id).chain(self.get_floor());
        let is_rival = version.get_stage() != Stage::Settled
            && self.find_version(&version.id.digest).is_none()
            && ids.any(|id| id.number > 1 && id < version.id);
        // A restored disk can have the rival before it has the resharing.
        let has_rival =
            version.id.number > 1 && self.versions.last().is_some_and(|held| held.id > version.id);
        self.has_repaired_rival |= is_rival || has_rival;
    }

    /// T8: adds the verified `versions` of an earlier disk of this node, except the obsolete ones.
    /// Returns whether the entry has gained a share or a stronger certificate.
    ///
    /// V1: the held versions stay, until the reconciler has seen 3 shares of a higher settled one.
    pub fn merge_salvaged_versions(&mut self, versions: Vec<HeldVersion>) -> bool {
        // V7: a node drops prepared versions before it confirms another. If it has confirmed none
        // since `versions` were stored, they are what a restore of their disk would give it.
        let settled = versions.iter().filter(|version| version.get_stage() == Stage::Settled);
        let highest = self.get_committed().next().map(|held| held.id).max(self.get_floor());
        let accepts_prepared =
            self.get_floor().is_none() || highest <= settled.map(|version| version.id).max();
        // The key has won its seed, so the released shares can be needed.
        if versions.iter().any(|version| version.get_stage() == Stage::Settled) {
            for released in std::mem::take(&mut self.released) {
                self.insert_without_erasure(released);
            }
        }
        let mut has_changed = false;
        for version in versions {
            let held_stage = self.find_version(&version.id.digest).map(HeldVersion::get_stage);
            if Some(version.id) > self.get_floor()
                && Some(version.get_stage()) > held_stage
                && (accepts_prepared || version.certificate.is_some())
            {
                self.record_rival(&version);
                self.insert_without_erasure(version);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Drops the lowest prepared versions, until at most `max_count` remain.
    pub(crate) fn drop_prepared_versions(&mut self, max_count: usize) {
        let prepared_count = self.versions.len() - self.get_committed().count();
        let mut excess_count = prepared_count.saturating_sub(max_count);
        self.versions.retain(|held| {
            let is_dropped = held.certificate.is_none() && excess_count > 0;
            excess_count -= usize::from(is_dropped);
            !is_dropped
        });
    }

    /// Records that the key moved away, after the holders of `successor` have confirmed it.
    pub(crate) fn set_successor(&mut self, successor: CertifiedRecord) {
        if Some(successor.record.compute_version_id()) > self.get_floor() {
            self.successor = Some(successor);
            self.erase_obsolete_versions();
        }
    }

    /// V1: only a settled version that this entry contains erases lower versions.
    fn erase_obsolete_versions(&mut self) {
        let floor = self.get_floor();
        self.versions.retain(|version| Some(version.id) >= floor);
        self.versions.shrink_to_fit();
        self.clear_obsolete_fields();
    }

    fn clear_obsolete_fields(&mut self) {
        let floor = self.get_floor();
        self.has_repaired_rival &= self.versions.last().map(|version| version.id) > floor;
        if floor.is_some() {
            (self.has_confirmed_creation, self.released) = (false, Vec::new());
        }
        if self.get_settled().is_some() {
            self.successor = None;
        }
    }

    /// Encodes the entry, shares included. The result must be sealed before it is stored.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(vec![0; self.get_max_encoded_length()]);
        let length = self.encode_into(&mut bytes);
        bytes.truncate(length);
        bytes
    }

    /// Returns the buffer length that [`Self::encode_into`] needs.
    pub fn get_max_encoded_length(&self) -> usize {
        (self.versions.len() + 2 + self.released.len()) * MAX_VERSION_BYTES
    }

    /// Writes the result of [`Self::encode`] to the start of `buffer`, and returns its length.
    pub fn encode_into(&self, buffer: &mut [u8]) -> usize {
        let store_version = |version: &HeldVersion| StoredVersion {
            record: version.record.clone(),
            certificate: version.certificate.clone(),
            index: version.share.get_index(),
            share: version.share.expose_stored_secret().clone(),
        };
        let stored = StoredEntry {
            versions: self.versions.iter().map(store_version).collect(),
            successor: self.successor.clone(),
        };
        let is_extended =
            self.has_confirmed_creation || self.has_repaired_rival || !self.released.is_empty();
        let extension = StoredExtension {
            has_confirmed_creation: self.has_confirmed_creation,
            has_repaired_rival: self.has_repaired_rival,
            released: self.released.iter().map(store_version).collect(),
            settled_at_ms: 0,
        };
        let encoded = match &self.erasure_certificate {
            Some(certificate) => postcard::to_slice(
                &(ERASED_FORMAT_VERSION, &stored, &extension, certificate),
                buffer,
            ),
            None if is_extended => {
                postcard::to_slice(&(EXTENDED_FORMAT_VERSION, &stored, &extension), buffer)
            }
            None => postcard::to_slice(&(FORMAT_VERSION, &stored), buffer),
        };
        encoded.expect("the buffer exceeds the encoded size").len()
    }

    /// Decodes an entry and verifies every share against its commitments (R7).
    pub fn decode(bytes: &[u8]) -> Result<Self, EntryError> {
        let entry = Self::decode_deferred(bytes)?;
        entry.finish_checks()?;
        Ok(entry)
    }

    /// Like [`Self::decode`], but the share of a sole settled version is verified before its first
    /// use, or by [`Self::finish_checks`].
    pub fn decode_deferred(bytes: &[u8]) -> Result<Self, EntryError> {
        let (stored, extension, erasure_certificate) = decode_parts(bytes)?;
        let mut versions = Vec::with_capacity(stored.versions.len());
        versions.extend(stored.versions.into_iter().map(HeldVersion::from));
        let entry = Self {
            versions,
            successor: stored.successor,
            erasure_certificate,
            has_confirmed_creation: extension.has_confirmed_creation,
            has_repaired_rival: extension.has_repaired_rival,
            released: extension.released.into_iter().map(HeldVersion::from).collect(),
        };
        let is_ordinary = entry.versions.len() == 1
            && entry.get_settled().is_some()
            && entry.released.is_empty()
            && entry.erasure_certificate.is_none();
        if !is_ordinary {
            entry.finish_checks()?;
        }
        Ok(entry)
    }

    /// Verifies the shares whose check is deferred.
    pub fn finish_checks(&self) -> Result<(), EntryError> {
        let mut versions = self.versions.iter().chain(&self.released);
        Ok(versions.try_for_each(|version| version.share.finish_check())?)
    }
}

/// The encoded form of a [`KeyEntry`]. Its shares are unverified, so it serves only to inspect a store.
#[derive(Serialize, Deserialize)]
pub struct StoredEntry {
    /// In ascending order.
    pub versions: Vec<StoredVersion>,
    /// The settled version to which the key moved away.
    pub successor: Option<CertifiedRecord>,
}

/// The encoded form of a [`HeldVersion`].
#[derive(Serialize, Deserialize)]
pub struct StoredVersion {
    /// The version.
    pub record: Arc<KeyRecord>,
    /// The strongest known certificate.
    pub certificate: Option<Arc<Certificate>>,
    /// The index of `share`.
    pub index: ShareIndex,
    /// The unverified share.
    pub share: SecretScalar,
}

impl From<StoredVersion> for HeldVersion {
    fn from(StoredVersion { record, certificate, index, share }: StoredVersion) -> Self {
        let curve = record.descriptor.scheme.get_curve();
        let share = Arc::new(defer_share_check(curve, record.clone(), index, share));
        Self { id: record.compute_version_id(), record, certificate, share }
    }
}

/// The fields of a [`KeyEntry`] that are unset for a settled creation.
#[derive(Default, Serialize, Deserialize)]
struct StoredExtension {
    has_confirmed_creation: bool,
    has_repaired_rival: bool,
    released: Vec<StoredVersion>,
    /// Only 0.2.0-alpha.3 used this.
    settled_at_ms: u64,
}

impl StoredEntry {
    /// Encodes the entry like [`KeyEntry::encode`], for a tool that fills a test cluster's stores.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(crate::encoding::encode_value(&(FORMAT_VERSION, self)))
    }

    /// Decodes the output of [`KeyEntry::encode`], without the released versions.
    pub fn decode(bytes: &[u8]) -> Result<Self, EntryError> {
        Ok(decode_parts(bytes)?.0)
    }
}

type StoredParts = (StoredEntry, StoredExtension, Option<Arc<ErasureCertificate>>);

fn decode_parts(bytes: &[u8]) -> Result<StoredParts, EntryError> {
    let parts = match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => postcard::from_bytes_exact(body)
            .map(|stored| (stored, StoredExtension::default(), None)),
        Some((&EXTENDED_FORMAT_VERSION, body)) => postcard::from_bytes_exact(body)
            .or_else(|error| {
                // The entries of commit e7c2d36 end before `settled_at_ms`.
                postcard::from_bytes_exact(&Zeroizing::new([body, &[0]].concat()))
                    .map_err(|_| error)
            })
            .map(|(stored, extension)| (stored, extension, None)),
        Some((&ERASED_FORMAT_VERSION, body)) => postcard::from_bytes_exact(body)
            .map(|(stored, extension, certificate)| (stored, extension, Some(certificate))),
        Some((&format_version, _)) => return Err(EntryError::UnsupportedFormat(format_version)),
        None => return Err(EntryError::Malformed("the entry is empty".into())),
    };
    parts.map_err(|error| EntryError::Malformed(error.to_string()))
}

/// Why a stored entry cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum EntryError {
    #[error("key entry format version {0} is not supported")]
    UnsupportedFormat(u8),
    #[error("malformed key entry: {0}")]
    Malformed(String),
    #[error("a stored share is invalid: {0}")]
    InvalidShare(#[from] keymend_crypto::Error),
}

#[cfg(test)]
mod tests {
    use crate::key::Stage::{Committed, Prepared, Settled};
    use crate::key::fixture::{create_entry, create_version};

    fn read_fixture(name: &str) -> super::KeyEntry {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/key-entry-2");
        super::KeyEntry::decode(&std::fs::read(format!("{directory}/{name}")).unwrap()).unwrap()
    }

    #[test]
    fn decodes_the_confirmed_creation_of_e7c2d36() {
        let entry = read_fixture("e7c2d36");
        assert!(entry.has_confirmed_creation && entry.released.is_empty());
        assert_eq!(entry.versions[0].get_stage(), Committed);
    }

    #[test]
    fn decodes_every_field_of_format_2() {
        let entry = read_fixture("all-fields");
        let numbers = [&entry.versions, &entry.released]
            .map(|versions| Vec::from_iter(versions.iter().map(|held| held.id.number)));
        assert_eq!(numbers, [[2, 3], [4, 5]]);
        assert!(entry.has_repaired_rival && !entry.has_confirmed_creation);
    }

    #[test]
    fn key_signs_with_a_settled_version_or_a_committed_resharing() {
        for (versions, expected_number) in [
            (vec![], None),
            (vec![(1, Committed)], None),
            (vec![(1, Settled)], Some(1)),
            (vec![(1, Settled), (2, Committed)], Some(1)),
            (vec![(2, Prepared)], None),
            (vec![(2, Committed), (3, Prepared)], Some(2)),
        ] {
            let number = create_entry(&versions).find_signable().map(|held| held.id.number);
            assert_eq!(number, expected_number, "{versions:?}");
        }
    }

    /// T8: version 2 can be the only one with 3 shares.
    #[test]
    fn salvage_of_a_newer_backup_keeps_a_prepared_share() {
        let mut entry = create_entry(&[(1, Settled), (2, Prepared)]);
        entry.merge_salvaged_versions(create_entry(&[(3, Settled)]).versions);
        let has_share = entry.versions.iter().any(|held| held.id.number == 2);
        assert!(has_share, "a salvage drops a prepared share");
    }

    #[test]
    fn salvage_of_a_settled_version_keeps_a_released_share() {
        let released = vec![create_version(1, Committed)];
        let mut entry = super::KeyEntry { released, ..Default::default() };
        entry.merge_salvaged_versions(create_entry(&[(2, Settled)]).versions);
        assert_eq!(Vec::from_iter(entry.versions.iter().map(|held| held.id.number)), [1, 2]);
    }

    #[test]
    fn salvage_takes_a_prepared_version_only_from_a_disk_that_is_not_older() {
        for (held, expected) in [
            (vec![(1, Settled)], vec![1, 2, 4]),
            (vec![(2, Settled)], vec![2, 4]),
            (vec![(2, Settled), (3, Committed)], vec![2, 3]),
            (vec![(3, Settled)], vec![3]),
        ] {
            let mut entry = create_entry(&held);
            entry.merge_salvaged_versions(create_entry(&[(2, Settled), (4, Prepared)]).versions);
            assert_eq!(Vec::from_iter(entry.versions.iter().map(|held| held.id.number)), expected);
        }
    }

    /// V7
    #[test]
    fn recovery_notes_a_rival_above_a_resharing_in_either_order() {
        for (held, (number, stage), expected) in [
            (vec![(1, Settled)], (5, Committed), false),
            (vec![(2, Settled)], (5, Committed), true),
            (vec![(2, Settled)], (5, Settled), false),
            (vec![(2, Settled), (5, Prepared)], (5, Committed), false),
            (vec![(1, Settled), (2, Committed)], (5, Committed), true),
            (vec![(1, Settled), (5, Prepared)], (2, Settled), true),
            (vec![(1, Settled), (2, Prepared), (5, Prepared)], (2, Settled), true),
        ] {
            let mut entry = create_entry(&held);
            entry.insert_recovered_version(create_version(number, stage));
            assert_eq!(entry.has_repaired_rival, expected, "{held:?} {number} {stage:?}");
        }
    }

    #[test]
    fn only_a_settle_certificate_erases_lower_versions() {
        for ((number, stage), expected) in [
            ((5, Prepared), vec![(2, Settled), (4, Committed), (5, Prepared)]),
            ((5, Committed), vec![(2, Settled), (4, Committed), (5, Committed)]),
            ((5, Settled), vec![(5, Settled)]),
            ((4, Settled), vec![(4, Settled)]),
            ((4, Prepared), vec![(2, Settled), (4, Committed)]),
            ((3, Settled), vec![(3, Settled), (4, Committed)]),
            ((2, Committed), vec![(2, Settled), (4, Committed)]),
            ((1, Settled), vec![(2, Settled), (4, Committed)]),
        ] {
            let mut entry = create_entry(&[(2, Settled), (4, Committed)]);
            entry.insert_version(create_version(number, stage));
            let versions = entry.versions.iter().map(|held| (held.id.number, held.get_stage()));
            assert_eq!(versions.collect::<Vec<_>>(), expected, "{number} {stage:?}");
        }
    }
}
