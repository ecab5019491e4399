//! What a holder stores for a key, besides the records and certificates of [`keymend_types::key`].

mod entry;
mod erasure;
#[cfg(test)]
pub(crate) mod fixture;
mod packed;

pub use entry::{EntryError, HeldVersion, KeyEntry, StoredEntry, StoredVersion};
pub use erasure::{Destruction, ErasureCertificate};
pub use keymend_types::key::*;
pub use packed::PackedEntry;
