//! Key records and their certificates.

mod certificate;
mod details;
mod record;

pub use certificate::{Certificate, CertificateCheck, CertifiedRecord, Claim, Endorsement, Stage};
pub use details::{EffectiveStatus, KeyDetails};
pub use record::{KeyDescriptor, KeyRecord, RecordError, VersionId, encode_scheme, find_index};
