//! Key records and their certificates.

mod attributes;
mod certificate;
mod details;
mod name_votes;
mod record;

pub use attributes::{KeyAttributes, KeyName};
pub use certificate::{Certificate, CertificateCheck, CertifiedRecord, Claim, Endorsement, Stage};
pub use details::{EffectiveStatus, KeyDetails};
pub use name_votes::NameVotes;
pub use record::{
    KeyDescriptor, KeyRecord, MAX_VERSION_NUMBER, RecordError, VersionId, encode_scheme, find_index,
};
