//! Brings keys of another system into a cluster, without joining their shares.
//!
//! The steps are [`propose_import`], each approver's [`check_import`], [`open_import`], each dealer's
//! [`deal_shares`], and [`run_import`]. The last three can be repeated, and then handle only the keys
//! that have not arrived. `docs/manual/import.md` describes them.

pub(crate) mod deal;
mod duplicates;
pub(crate) mod identity;
pub(crate) mod inventory;
mod manifest;
pub(crate) mod plan;
mod possession;
mod progress;
pub(crate) mod propose;
mod rounds;
mod run;
pub(crate) mod session;
mod source;

pub use self::deal::{DealReport, DealingOptions, deal_shares};
pub use self::plan::Plan;
pub use self::propose::{ImportProposal, ImportTerms, Manifests, check_import, propose_import};
pub use self::run::{KeyFailure, RunReport, run_import};
pub use self::session::{OpenReport, close_import, open_import};
pub use self::source::Format;
