//! The state machines and wire messages of a keymend node.
//!
//! This crate performs no I/O and reads no clock. A driver passes time, randomness and events to
//! [`Node`] and executes the [`Action`]s that it emits, so the simulator runs the production logic.
//! Identifiers such as T3 or R6 name the rules in `docs/internals/guarantees.md`.

mod action;
pub mod api;
mod audit_budget;
mod audit_copies;
mod audit_witness;
mod authorize;
mod backlog;
pub mod catalog;
mod client_keys;
mod client_verifier;
mod conclusion;
mod context;
mod counters;
pub mod deal;
mod ecdsa_mode;
mod entropy;
mod entry_map;
pub mod erasure;
mod event;
mod fair_queue;
mod flow;
pub mod health;
mod invariant;
pub mod key;
mod keyring;
mod lifecycle;
mod limits;
pub mod link;
pub mod list;
pub mod message;
mod node;
mod peer_health;
mod policy;
pub mod reconcile;
pub mod recovery_report;
mod release_guard;
mod releases;
pub mod repair;
mod report;
pub mod route;
mod schedule;
mod scrub;
pub mod settle;
pub mod sign;
mod signature_cache;
mod sweep;
mod throttle;
mod time;
pub mod transfer;

pub use action::{
    Action, Alarm, AuditAccount, AuditEvent, Completion, Job, LinkId, Priority, RequestHandle,
    WriteId,
};
pub use audit_witness::AuditCheckpoint;
pub use client_verifier::{ClientRequest, ClientVerifier};
pub(crate) use context::Context;
pub use counters::{Counter, DropCause, HedgeDeferral};
pub use ecdsa_mode::EcdsaMode;
pub use entropy::EntropySource;
pub use invariant::InvariantError;
pub use keymend_types::{
    BootId, ChangeDigest, ClusterId, DealingId, ImportId, IncarnationDigest, KeyId, LayoutDigest,
    Namespace, NodeId, ParseError, RecordDigest, RecoverySetId, RequestId, Seed, StateDigest,
    VERSION, Version, attempts, cluster, decision, delegation, encoding, redact_secrets,
    response_time, verdict,
};
pub use limits::Limits;
pub use link::LinkInfo;
pub use link::StartQuorum;
pub use node::{Node, NodeConfig};
pub use releases::{AUDIT_STALL_TIMEOUT, AUDIT_WAIT_TIMEOUT, AuditProgress, StallPolicy};
pub use time::{Instant, Time};
