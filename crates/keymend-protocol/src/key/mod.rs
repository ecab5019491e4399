//! Key records, their certificates, and what a holder stores for a key.

mod certificate;
mod details;
mod entry;
#[cfg(test)]
pub(crate) mod fixture;
mod record;

pub use certificate::{Certificate, CertificateCheck, CertifiedRecord, Claim, Endorsement, Stage};
pub use details::{EffectiveStatus, KeyDetails};
pub use entry::{EntryError, HeldVersion, KeyEntry, StoredEntry, StoredVersion};
pub use record::{KeyDescriptor, KeyRecord, RecordError, VersionId};

pub(crate) use record::{encode_scheme, find_index};
