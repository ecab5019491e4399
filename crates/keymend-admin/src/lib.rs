//! The operators' side of a keymend cluster: the checks of a change, and its submission.
//!
//! Nodes store whatever a quorum of operators signs. What keeps a change from losing a key or from
//! undoing a revocation is [`plan_change`], a pure function of a [`ClusterSnapshot`].
//! [`Session::submit_change`] calls it with a new snapshot before any node receives the change.
//!
//! ```no_run
//! # use keymend_crypto::identity::SigningKey;
//! use keymend_admin::{OperatorKey, Session, SessionOptions, get_unix_time_ms};
//!
//! # async fn run(keys: [SigningKey; 2]) -> Result<(), Box<dyn std::error::Error>> {
//! let session = Session::open_file("cluster.json", SessionOptions::default()).await?;
//! let state = session.get_state();
//! let change = state.propose_records(vec![state.propose_move_rate(100)]);
//! let mut signed = state.create_proposal(&change, get_unix_time_ms() + 60_000);
//! keys.iter().try_for_each(|key| key.approve_change(&mut signed))?;
//! println!("{}", session.submit_change(signed, &keys).await?);
//! # Ok(())
//! # }
//! ```

// These precede the macro below, because they use the `ensure!` of anyhow.
pub mod audit;
pub mod backup;
pub mod import;
pub mod table_file;

/// Returns `Err($error.into())` unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $error:expr $(,)?) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($error.into());
        }
    };
}

mod adoptions;
mod checks;
pub mod cluster_status;
pub mod description;
mod error;
mod job;
pub mod key_listing;
mod operator_key;
pub mod refresh;
mod refusal;
mod report;
pub mod risk;
mod session;
mod snapshot;
pub mod state_download;
#[cfg(test)]
mod test_support;
pub mod text;

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use keymend_crypto::identity::PublicKey;
use keymend_types::Namespace;
use keymend_types::cluster::{ClusterState, Permission};

pub use self::adoptions::Adoptions;
pub use self::checks::{
    CheckedChange, Overrides, check_approval, check_own_version, compute_schedule_times,
    find_replaced_client, plan_change, plan_proposal,
};
pub use self::error::{Error, Result, SubmitError};
pub use self::job::{Observer, Outcome, Progress};
pub use self::operator_key::OperatorKey;
pub use self::refusal::{FencingRisk, MissingKnowledge, Refusal, UPDATE_HINT};
pub use self::report::{ChangeReport, get_new_operators};
pub use self::session::{Delivery, Session, SessionOptions, copy_genesis, describe_locked_entries};
pub use self::snapshot::ClusterSnapshot;

/// The namespace of a key for which none is given.
pub const DEFAULT_NAMESPACE: &str = "default";

/// Returns the namespaces in which the client with `client_key` has `permission`, or just `None` for all.
pub fn list_granted_scopes(
    state: &ClusterState,
    client_key: PublicKey,
    permission: Permission,
) -> BTreeSet<Option<Namespace>> {
    let grants = state.get_clients().get(&client_key).into_iter().flat_map(|record| &record.grants);
    let granted = grants.filter(|grant| grant.permission == permission);
    let scopes: BTreeSet<_> = granted.map(|grant| grant.namespace).collect();
    if scopes.contains(&None) { [None].into() } else { scopes }
}

/// Returns the milliseconds since the Unix epoch.
pub fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
