//! What keymend's nodes and clients share: identifiers, requests, key records and cluster state.
//!
//! A client verifies a node's answers with the code that the nodes use among themselves. This crate
//! performs no I/O and reads no clock. Identifiers such as T3 name the rules in `docs/internals/guarantees.md`.

pub mod api;
pub mod attempts;
pub mod cluster;
pub mod decision;
pub mod delegation;
pub mod encoding;
mod id;
pub mod key;
pub mod list;
pub mod merkle;
pub mod recovery_report;
mod redaction;
pub mod response_time;
pub mod transfer;
pub mod verdict;
mod version;

pub use id::{
    BootId, ChangeDigest, ClusterId, DealingId, ImportId, IncarnationDigest, KeyId, LayoutDigest,
    Namespace, NodeId, ParseError, RecordDigest, RecoverySetId, RequestId, Seed, StateDigest,
};
pub use redaction::redact_secrets;
pub use version::{BASE_VERSION, VERSION, Version};
