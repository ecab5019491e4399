//! Exports keys to an archive for 5 custodians, checks it, and restores keys from it.
//!
//! A restore is an [import](crate::import) with [`propose_restore`], [`open_restore`] and
//! [`deal_archived_keys`] as its steps, and [`propose_enabling`] at its end. `docs/manual/backup.md` describes them.

mod archive;
pub(crate) mod carryover;
mod coverage;
mod export;
mod hidden;
mod node_state;
mod part;
mod receipt;
mod restore;
mod selection;
mod status;
mod target;

pub use self::archive::{Archive, OMISSION_FILE_NAME, read_json};
pub(crate) use self::coverage::ArchivedDealings;
pub use self::export::{ExportReport, export_archive};
pub use self::part::ArchivePart;
pub use self::receipt::{VerifyReport, verify_archive};
pub use self::restore::{
    RestoreScope, deal_archived_keys, open_restore, propose_enabling, propose_restore,
};
pub use self::status::{CoverageReport, check_coverage};
