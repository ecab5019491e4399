//! What a holder stores for a key, besides the records and certificates of [`keymend_types::key`].

mod entry;
mod erasure;
#[cfg(test)]
pub(crate) mod fixture;

pub(crate) use entry::prefetch_entries;
pub use entry::{EntryError, HeldVersion, KeyEntry, StoredEntry, StoredVersion};
pub use erasure::{Destruction, ErasureCertificate};
pub use keymend_types::key::*;
