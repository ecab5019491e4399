//! Runs the `keymend` executable as its users do.

#![allow(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod approval;
mod arithmetic;
mod audit_faults;
mod backup;
mod catalog;
mod cluster_file_faults;
mod commits;
mod control;
mod creation_faults;
mod docs;
mod effects;
mod entropy;
mod evidence;
mod fencing;
mod format_1;
mod governance;
mod handover;
mod health;
mod history;
mod import;
mod import_ids;
mod input;
mod key_status;
mod keys;
mod layout;
mod local;
mod minority;
mod operations;
mod private_keys;
mod process;
mod prompts;
mod proposals;
mod replacement;
mod report;
mod restore;
mod restore_plans;
mod salvage_ages;
mod simultaneous;
mod stale_state;
mod support;
mod undelivered;
mod verdicts;
mod weakening;
