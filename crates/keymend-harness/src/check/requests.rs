//! Which requests had to succeed, and how fast.

use std::collections::HashMap;

use super::availability::Availability;
use super::{Rule, RunRecord, Violations};
use crate::history::{Interval, Item, KeyIndex, Outcome, Request};
use crate::scenario::{Operation, Scenario};

/// The deadline that `over_deadline` counts against when the scenario sets none.
pub const DEFAULT_DEADLINE_MS: f64 = 300.0;
/// A creation may fail this long before or after a fault.
const CREATION_GRACE_MS: f64 = 1000.0;

/// What the checks found for one item.
#[derive(Clone, Copy, Debug, Default)]
pub struct ItemVerdict {
    /// Whether the item was not allowed to fail. For `sign` and `get_key`: its key had a quorum.
    pub must_succeed: bool,
    pub is_over_deadline: bool,
    pub is_invalid: bool,
}

/// Checks P4, P6 and `max_latency_ms`.
pub fn check_requests(
    run: &RunRecord,
    availability: &Availability<'_>,
    violations: &mut Violations,
) -> Vec<Vec<ItemVerdict>> {
    let mut refreshes = HashMap::<Option<KeyIndex>, Vec<Interval>>::new();
    for (request, item) in run.history.list_items(Operation::RefreshKey) {
        refreshes.entry(item.key).or_default().push(request.interval);
    }
    let must_succeed = |Request { operation, interval, .. }: &Request, item: &Item| {
        let key = item.key.map(|index| &run.history.keys[index]);
        match (operation, key) {
            (Operation::Sign | Operation::GetKey, Some(key)) => {
                availability.has_quorum(key, *interval)
            }
            (Operation::RefreshKey, Some(key)) => {
                // The count includes this item.
                let concurrent =
                    refreshes[&item.key].iter().filter(|other| other.overlaps(*interval));
                !availability.has_impaired_holder(key, *interval) && concurrent.count() == 1
            }
            (_, Some(_)) => true,
            (_, None) => must_creation_succeed(run, availability, *interval),
        }
    };
    let limit_ms = run.scenario.expect.max_latency_ms;
    let check_request = |request: &Request| {
        let mut verdicts: Vec<_> = (request.items.iter())
            .map(|item| ItemVerdict {
                must_succeed: !request.is_best_effort && must_succeed(request, item),
                ..ItemVerdict::default()
            })
            .collect();
        // A batch ends with its last item, so its deadline applies only if every key has a quorum.
        let is_over_deadline = matches!(request.operation, Operation::Sign | Operation::GetKey)
            && request.interval.get_length_ms() > limit_ms.unwrap_or(DEFAULT_DEADLINE_MS)
            && verdicts.iter().all(|verdict| verdict.must_succeed);
        for (item, verdict) in request.items.iter().zip(&mut verdicts) {
            verdict.is_over_deadline = is_over_deadline;
            let rule = match item.outcome {
                Outcome::Hung => Rule::RequestHung,
                Outcome::Error(_) if verdict.must_succeed => Rule::RequestFailed,
                _ if is_over_deadline && limit_ms.is_some() => Rule::LatencyExceeded,
                _ => continue,
            };
            violations.add_violation(rule, describe_item(run, request, item));
        }
        verdicts
    };
    run.history.requests.iter().map(check_request).collect()
}

/// Checks `min_best_effort_rate`, and returns the rate of `success_count` best-effort items.
pub fn check_best_effort_rate(
    scenario: &Scenario,
    success_count: usize,
    violations: &mut Violations,
) -> f64 {
    let rate = success_count as f64 / scenario.measure_best_effort_s().max(f64::MIN_POSITIVE);
    if let Some(min_rate) = scenario.expect.min_best_effort_rate.filter(|min_rate| rate < *min_rate)
    {
        violations.add_violation(
            Rule::BestEffortTooSlow,
            format_args!("{rate:.1} items/s succeeded; min_best_effort_rate is {min_rate}"),
        );
    }
    rate
}

/// Checks `min_timely_signature_rate`. `timely_count` signatures have succeeded within `max_latency_ms`.
pub fn check_timely_signature_rate(
    scenario: &Scenario,
    timely_count: usize,
    violations: &mut Violations,
) {
    let rate = timely_count as f64 / scenario.duration_s;
    if let Some(min_rate) = scenario.expect.min_timely_signature_rate
        && rate < min_rate
    {
        violations.add_violation(
            Rule::TooFewTimelySignatures,
            format_args!(
                "{rate:.1} signatures/s were on time; min_timely_signature_rate is {min_rate}"
            ),
        );
    }
}

fn must_creation_succeed(
    run: &RunRecord,
    availability: &Availability<'_>,
    interval: Interval,
) -> bool {
    let is_near_fault = run.events.faults.iter().any(|fault| {
        [interval.start_ms, interval.end_ms]
            .iter()
            .any(|at_ms| (at_ms - fault.at_ms).abs() <= CREATION_GRACE_MS)
    });
    let cluster = &run.scenario.cluster;
    !is_near_fault
        && cluster.can_place_key(
            cluster.list_nodes().filter(|node| availability.is_live(*node, interval)),
        )
}

fn describe_item(run: &RunRecord, request: &Request, item: &Item) -> String {
    let key = item.key.map(|index| &run.history.keys[index]);
    let key = key.map(|key| format!(" of key {} on {:?}", key.id, key.holders.map(|node| node.0)));
    format!(
        "{} {} scheduled at {:.0} ms took {:.0} ms{}: {}",
        item.scheme,
        request.operation,
        request.interval.start_ms,
        request.interval.get_length_ms(),
        key.unwrap_or_default(),
        item.outcome.get_error().unwrap_or("succeeded")
    )
}
