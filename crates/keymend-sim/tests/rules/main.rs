//! Directed tests of the rules for trust, placement, versions and recovery.
#![allow(clippy::unwrap_used, reason = "shared test functions fail like tests")]

mod audit_log;
mod commitment_round;
mod conditions;
mod corrupt_peers;
mod damage;
mod dealing_errors;
mod governance;
mod holder_counts;
mod key_loss;
mod limits;
mod links;
mod lying_peers;
mod moves;
mod omissions;
mod proposals;
mod ranges;
mod recovery;
mod regressions;
mod repair;
mod retirement;
mod routing;
mod seed_reuse;
mod slow_links;
mod stale_versions;
mod startup;
mod state_pages;
mod stranded_creations;
mod support;
mod trust;
mod two_corrupt_dealers;
mod unrecoverable;
mod versions;
mod waits;
