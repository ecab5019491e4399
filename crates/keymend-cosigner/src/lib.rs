//! A co-signer (T15) that approves transactions by rules, daily limits and people's approvals.
//!
//! It distrusts the client. For each request it recomputes the signing requests from the
//! transaction, lists the transaction's effects, finds a rule for each, and makes the amounts durable
//! in its ledger before it releases a co-signature. It denies whatever it cannot decode.
//! `docs/reference/cosigner.md` describes the rules, and `journal/cosigner.md` the attacks behind them.

mod amount;
pub mod approval;
mod assessment;
mod asset;
mod effects;
mod ledger;
mod rules;
mod server;
#[cfg(test)]
mod tests;

pub use ledger::Ledger;
pub use rules::Rules;
pub use server::Cosigner;
