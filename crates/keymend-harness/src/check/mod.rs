//! Checks the record of a run against the promises. Nothing here performs I/O.

mod alarms;
mod availability;
mod convergence;
#[cfg(test)]
pub mod fixture;
mod recovery;
mod requests;
mod shares;
mod signatures;
#[cfg(test)]
mod tests;
mod versions;
mod violations;

use std::collections::{BTreeMap, HashSet};

use keymend_protocol::cluster::Holders;
use keymend_protocol::{KeyId, NodeId};

pub use alarms::check_alarms;
pub use availability::{Availability, list_outages};
pub use convergence::{FinalState, NodeFinalState, check_convergence};
pub use recovery::Recovery;
pub use requests::{
    DEFAULT_DEADLINE_MS, ItemVerdict, check_best_effort_rate, check_requests,
    check_timely_signature_rate,
};
pub use signatures::check_signatures;
pub use versions::check_versions;
pub use violations::{Rule, Violations};

use crate::events::EventLog;
use crate::history::{History, Key};
use crate::image::StoreImage;
use crate::scenario::{Operation, Scenario};

/// Everything that the harness recorded in one run.
pub struct RunRecord {
    pub scenario: Scenario,
    pub history: History,
    pub events: EventLog,
    /// The stores before the load.
    pub initial_images: BTreeMap<NodeId, StoreImage>,
    /// The stores that events refer to.
    pub fault_images: Vec<StoreImage>,
    pub final_state: FinalState,
}

/// The result of [`check_run`].
pub struct Analysis {
    pub violations: Violations,
    /// One verdict for each item of each request.
    pub verdicts: Vec<Vec<ItemVerdict>>,
    /// One recovery for each erased, restored or corrupted disk, in order of time.
    pub recoveries: Vec<Recovery>,
    /// The confirmed keys that a node reports as `unrecoverable`.
    pub lost_keys: HashSet<KeyId>,
    pub best_effort_rate: f64,
}

/// Runs every check except the leak scan.
pub fn check_run(run: &RunRecord) -> Analysis {
    let mut violations = check_convergence(run);
    let lost_keys = convergence::find_lost_keys(run);
    let mut recoveries = recovery::trace_recoveries(run, &lost_keys, &mut violations);
    recovery::check_recoveries(run, &recoveries, &mut violations);
    recovery::check_lost_keys(run, &recoveries, &lost_keys, &mut violations);
    shares::check_shares(run, &mut recoveries, &mut violations);
    let running_nodes = run.final_state.running_nodes.iter();
    let alarm_counts = running_nodes.map(|(node, state)| (*node, state.alarm_count));
    match run.scenario.keys.imported_count {
        None => check_alarms(&run.events.alarms, alarm_counts, &mut violations),
        Some(_) => alarms::check_alarms_with_backup(&run.events, alarm_counts, &mut violations),
    }
    check_versions(&run.history, &mut violations);
    let availability = Availability::new(run, &recoveries);
    let mut verdicts = check_requests(run, &availability, &mut violations);
    check_signatures(&run.history, &mut verdicts, &mut violations);
    let best_effort = run.history.requests.iter().filter(|request| request.is_best_effort);
    let successes = best_effort
        .flat_map(|request| &request.items)
        .filter(|item| item.outcome.get_error().is_none());
    let best_effort_rate =
        check_best_effort_rate(&run.scenario, successes.count(), &mut violations);
    let limit_ms = run.scenario.expect.max_latency_ms.unwrap_or(DEFAULT_DEADLINE_MS);
    let timely_items = run.history.list_items(Operation::Sign).filter(|(request, item)| {
        item.outcome.get_error().is_none() && request.interval.get_length_ms() <= limit_ms
    });
    check_timely_signature_rate(&run.scenario, timely_items.count(), &mut violations);
    Analysis { violations, verdicts, recoveries, lost_keys, best_effort_rate }
}

impl RunRecord {
    /// Returns the holders of `key` at its creation, and in each later layout signed by `until_ms`.
    fn list_holder_sets(&self, key: &Key, until_ms: f64) -> impl Iterator<Item = Holders> {
        let layouts = self.events.layouts.iter().filter(move |(at_ms, layout)| {
            *at_ms <= until_ms && layout.get_id().number >= key.version.layout.number
        });
        let later_sets = layouts.map(|(_, layout)| layout.select_holders(key.id.get_seed()));
        std::iter::once(key.holders).chain(later_sets)
    }

    /// Returns whether a layout signed by `until_ms` gives `key` other holders.
    fn is_moved(&self, key: &Key, until_ms: f64) -> bool {
        self.list_holder_sets(key, until_ms).any(|holders| holders != key.holders)
    }
}
