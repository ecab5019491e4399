//! The form in which a node keeps an entry in memory. `journal/share-memory.md` has the measurements.

use std::borrow::Cow;
use std::hint::black_box;
use std::sync::Arc;

use keymend_crypto::{Commitments, PackedShares, PointBytes, THRESHOLD};
use serde::{Deserialize, Serialize};

use super::{
    Certificate, CertifiedRecord, HeldVersion, KeyDescriptor, KeyEntry, KeyRecord, Stage, VersionId,
};
use crate::cluster::{Holders, LayoutId};
use crate::{KeyId, RecordDigest, Seed};

const KEY_BYTES: usize = size_of::<KeyId>();

/// A [`KeyEntry`] with its key ID, in one immutable allocation instead of six. Clones share it.
///
/// The encoding never leaves the process, so it has no format version.
#[derive(Clone, Debug)]
pub struct PackedEntry(PackedShares);

/// The versions and the successor.
type PublicValues<'a> = (Vec<PackedVersion<'a>>, Option<CertifiedRecord>);

/// A record and its certificate. A field is `None` where it equals the one that its comment names.
#[derive(Serialize, Deserialize)]
struct PackedVersion<'a> {
    digest: RecordDigest,
    descriptor: Cow<'a, KeyDescriptor>,
    /// The creation layout.
    layout: Option<LayoutId>,
    number: u64,
    /// The seed of the key ID.
    origin: Option<Seed>,
    holders: Holders,
    /// The public key.
    commitments: [Option<PointBytes>; THRESHOLD],
    certificate: Option<Cow<'a, Certificate>>,
}

impl PackedEntry {
    /// Packs `entry`, whose records must have `key_id`.
    pub fn new(key_id: KeyId, entry: &KeyEntry) -> Self {
        let values: PublicValues =
            (entry.versions.iter().map(PackedVersion::new).collect(), entry.successor.clone());
        let mut bytes = vec![0; entry.get_max_encoded_length()];
        bytes[..KEY_BYTES].copy_from_slice(&key_id.0);
        let encoded = postcard::to_slice(&values, &mut bytes[KEY_BYTES..]);
        let length = KEY_BYTES + encoded.expect("the buffer exceeds the encoded size").len();
        let shares = entry.versions.iter().map(|version| &*version.share);
        Self(PackedShares::new(&bytes[..length], shares))
    }

    /// Returns the key ID.
    pub fn get_key_id(&self) -> KeyId {
        KeyId(*self.get_key_bytes())
    }

    /// Returns the bytes of the key ID.
    pub fn get_key_bytes(&self) -> &[u8; KEY_BYTES] {
        self.0.get_public_bytes().first_chunk().expect("the bytes begin with the key ID")
    }

    /// Reads each cache line. In a loop that does nothing else, the processor overlaps the misses.
    pub(crate) fn prefetch(&self) {
        black_box(self.0.get_public_bytes().iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    }

    /// Returns the entry that was packed.
    pub fn unpack(&self) -> KeyEntry {
        let (key_id, (versions, successor)) = self.decode_values();
        let unpack_version = |(version, share): (PackedVersion, _)| {
            let (digest, (record, certificate)) = (version.digest, version.unpack(key_id));
            let id = VersionId { layout: record.layout, number: record.number, digest };
            HeldVersion { id, record, certificate, share: Arc::new(share) }
        };
        let versions = versions.into_iter().zip(self.0.list_shares()).map(unpack_version).collect();
        KeyEntry { versions, successor }
    }

    /// Returns the highest settled version, held or moved away. It copies no share.
    pub(crate) fn unpack_settled_record(&self) -> Option<CertifiedRecord> {
        let (key_id, (versions, successor)) = self.decode_values();
        let settled = versions.into_iter().rev().find_map(|version| {
            let (record, certificate) = version.unpack(key_id);
            let certificate =
                certificate.filter(|settled| settled.get_stage() == Stage::Settled)?;
            Some(CertifiedRecord { record, certificate })
        });
        settled.or(successor)
    }

    fn decode_values(&self) -> (KeyId, PublicValues<'static>) {
        let values = postcard::from_bytes_exact(&self.0.get_public_bytes()[KEY_BYTES..]);
        (self.get_key_id(), values.expect("this process has encoded the values"))
    }
}

impl<'a> PackedVersion<'a> {
    fn new(HeldVersion { id, record, certificate, .. }: &'a HeldVersion) -> Self {
        let KeyRecord { key_id, ref descriptor, layout, number, origin, holders, commitments } =
            **record;
        Self {
            digest: id.digest,
            descriptor: Cow::Borrowed(descriptor),
            layout: omit_default(layout, descriptor.creation_layout),
            number,
            origin: omit_default(origin, key_id.get_seed()),
            holders,
            commitments: commitments.0.map(|point| omit_default(point, descriptor.public_key)),
            certificate: certificate.as_deref().map(Cow::Borrowed),
        }
    }

    fn unpack(self, key_id: KeyId) -> (Arc<KeyRecord>, Option<Arc<Certificate>>) {
        let descriptor = self.descriptor.into_owned();
        let record = KeyRecord {
            key_id,
            layout: self.layout.unwrap_or(descriptor.creation_layout),
            number: self.number,
            origin: self.origin.unwrap_or(key_id.get_seed()),
            holders: self.holders,
            commitments: Commitments(
                self.commitments.map(|point| point.unwrap_or(descriptor.public_key)),
            ),
            descriptor,
        };
        (Arc::new(record), self.certificate.map(|certificate| Arc::new(certificate.into_owned())))
    }
}

fn omit_default<T: PartialEq>(value: T, default: T) -> Option<T> {
    (value != default).then_some(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Stage::{Committed, Prepared, Settled};
    use crate::key::fixture::{create_entry, create_version};

    /// Returns a settled version whose omissible fields all equal their defaults, or all differ.
    fn create_settled_version(has_defaults: bool) -> HeldVersion {
        let mut version = create_version(1, Settled);
        let record = Arc::make_mut(&mut version.record);
        (record.layout, record.origin) =
            (record.descriptor.creation_layout, record.key_id.get_seed());
        record.commitments.0[0] = record.descriptor.public_key;
        if !has_defaults {
            record.layout.number += 1;
            record.origin.0[0] ^= 1;
            record.commitments.0[0].0[1] ^= 1;
        }
        version
    }

    #[test]
    fn unpacks_to_the_same_entry() {
        let moved = create_settled_version(false);
        for entry in [
            KeyEntry::default(),
            KeyEntry { versions: vec![create_settled_version(true)], successor: None },
            KeyEntry { versions: vec![moved.clone()], successor: None },
            create_entry(&[(2, Settled), (3, Committed), (4, Prepared)]),
            KeyEntry { successor: moved.to_certified(), ..create_entry(&[(3, Committed)]) },
        ] {
            let packed = PackedEntry::new(moved.record.key_id, &entry);
            assert_eq!(packed.unpack().encode(), entry.encode());
            let expected =
                entry.get_settled().and_then(HeldVersion::to_certified).or(entry.successor);
            assert_eq!(packed.unpack_settled_record(), expected);
        }
    }

    /// The share, the allocation's headers and the indexes add 300 bytes.
    #[test]
    fn created_key_leaves_room_for_its_indexes_in_one_kilobyte() {
        let version = create_settled_version(true);
        let key_id = version.record.key_id;
        let packed =
            PackedEntry::new(key_id, &KeyEntry { versions: vec![version], successor: None });
        assert!(packed.0.get_public_bytes().len() <= 700);
    }
}
