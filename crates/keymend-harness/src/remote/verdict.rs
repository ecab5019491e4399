//! Judges the partial reports with the checks of a local run, given the declared faults.

use std::collections::{BTreeMap, HashMap};

use keymend_protocol::{KeyId, NodeId};

use super::faults::DeclaredFaults;
use super::part::{LoadPart, MonitorPart};
use crate::check::{
    Availability, FinalState, ItemVerdict, Recovery, Rule, RunRecord, Violations, check_requests,
    list_outages,
};
use crate::events::{EventKind, EventLog};
use crate::history::Interval;
use crate::scenario::Action;

/// How much shorter than scheduled an outage may be at each end.
const SCHEDULE_TOLERANCE_MS: f64 = 3000.0;

/// Checks the incidents of `load`, and returns one verdict for each item of each.
pub fn check_incidents(
    load: &LoadPart,
    monitor: &MonitorPart,
    faults: &DeclaredFaults,
    violations: &mut Violations,
) -> Vec<Vec<ItemVerdict>> {
    let origin_ms = load.interval.start_ms;
    let mut events = faults.build_events(origin_ms);
    // A node's report can only shorten the time that a declared fault allows it.
    for (node, at_ms) in &monitor.ready_times {
        events.push_event(*node, at_ms - origin_ms, EventKind::ReportedReady);
    }
    events.nodes.values_mut().for_each(|list| list.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms)));
    let recoveries = trace_recoveries(load, monitor, &events);
    let run = RunRecord {
        scenario: load.scenario.clone(),
        history: load.incidents.clone(),
        events,
        initial_images: BTreeMap::new(),
        fault_images: Vec::new(),
        final_state: FinalState::default(),
    };
    check_requests(&run, &Availability::new(&run, &recoveries), violations)
}

/// Derives from the repairs which shares each declared disk fault removed, and for how long.
fn trace_recoveries(load: &LoadPart, monitor: &MonitorPart, events: &EventLog) -> Vec<Recovery> {
    let origin_ms = load.interval.start_ms;
    let trace_recovery = |node: NodeId, lost_ms: f64, is_erased: bool| {
        let repairs = monitor.repairs.get(&node).into_iter().flatten().rev();
        let repair_times: HashMap<KeyId, f64> = repairs
            .map(|(key_id, at_ms)| (*key_id, at_ms - origin_ms))
            .filter(|(_, at_ms)| *at_ms > lost_ms)
            .collect();
        let ended_ms = if is_erased {
            let recoveries = monitor.recoveries.iter().filter(|recovery| recovery.node == node);
            let ends = recoveries.filter_map(|recovery| Some(recovery.ended_ms? - origin_ms));
            ends.filter(|end_ms| *end_ms > lost_ms).reduce(f64::min)
        } else {
            Some(repair_times.values().copied().fold(lost_ms, f64::max))
        };
        let shares = load.incidents.keys.iter().filter_map(|key| {
            let recovered_ms = repair_times.get(&key.id).copied();
            (recovered_ms.is_some() || ended_ms.is_none()).then_some((key, recovered_ms))
        });
        Recovery::from_reports(node, lost_ms, ended_ms, shares)
    };
    let recoveries = events.faults.iter().filter_map(|fault| {
        let is_erased = matches!(fault.action, Action::Destroy | Action::Replace);
        (is_erased || matches!(fault.action, Action::RestoreDisk | Action::CorruptDisk))
            .then(|| trace_recovery(fault.node, fault.at_ms, is_erased))
    });
    recoveries.collect()
}

/// Checks that the monitor covered `loads`, and that it saw exactly what `faults` cause.
pub fn check_monitor(
    monitor: &MonitorPart,
    loads: &[LoadPart],
    faults: &DeclaredFaults,
    violations: &mut Violations,
) {
    let events = faults.build_events(0.0);
    for (node, outage) in &monitor.outages {
        let declared = events.nodes.get(node).map(|list| list_outages(list)).unwrap_or_default();
        if !declared.iter().any(|interval| interval.overlaps(*outage)) {
            violations.add_violation(
                Rule::UndeclaredOutage,
                format_args!(
                    "node {node} was down from Unix time {:.1} to {:.1}, without a fault in --faults",
                    outage.start_ms / 1e3,
                    outage.end_ms / 1e3
                ),
            );
        }
    }
    let mut report_gap = |message: String| violations.add_violation(Rule::RunFailed, message);
    let is_covered = |Interval { start_ms, end_ms }| {
        monitor.interval.is_some_and(|own| own.start_ms <= start_ms && end_ms <= own.end_ms)
    };
    if monitor.interval.is_none() {
        return report_gap("the inputs contain no report of monitor".into());
    } else if !loads.iter().all(|load| is_covered(load.interval)) {
        report_gap("monitor did not run from the start of the load to its end".into());
    }
    if monitor.final_compared_count == 0 {
        report_gap("monitor compared no share; name some nodes with --nodes".into());
    }
    let replacements = events.faults.iter().filter(|fault| fault.action == Action::Replace);
    let mut expected: BTreeMap<_, _> = (loads.iter())
        .flat_map(|load| load.scenario.find_targets(Action::Replace))
        .map(|node| (node, 0.0))
        .collect();
    expected.extend(replacements.map(|fault| (fault.node, fault.at_ms)));
    for (node, at_ms) in expected {
        let mut recoveries = monitor.recoveries.iter();
        match recoveries.rfind(|recovery| recovery.node == node && recovery.ended_ms > Some(at_ms))
        {
            None => report_gap(format!("monitor saw no complete recovery of node {node}")),
            Some(recovery) if recovery.compared_share_count == 0 => {
                report_gap(format!("monitor compared no recovered share of node {node}"));
            }
            Some(_) => {}
        }
    }
    let has_limit = loads.iter().any(|load| load.scenario.expect.max_recovery_s.is_some());
    if has_limit && monitor.recoveries.is_empty() {
        report_gap("the scenario has max_recovery_s, but monitor saw no recovery".into());
    }
}

/// Checks that `monitor` saw each node down for as long as the scheduled `faults` require.
pub fn check_schedule(monitor: &MonitorPart, faults: &DeclaredFaults, violations: &mut Violations) {
    let until_ms = monitor.interval.map_or(0.0, |interval| interval.end_ms);
    for (node, events) in faults.build_events(0.0).nodes {
        for scheduled in list_outages(&events) {
            let is_match = |(other, outage): &(NodeId, Interval)| {
                *other == node
                    && outage.start_ms <= scheduled.start_ms + SCHEDULE_TOLERANCE_MS
                    && outage.end_ms >= scheduled.end_ms.min(until_ms) - SCHEDULE_TOLERANCE_MS
            };
            if !monitor.outages.iter().any(is_match) {
                let [start_s, end_s] = [scheduled.start_ms / 1e3, scheduled.end_ms / 1e3];
                violations.add_violation(
                    Rule::RunFailed,
                    format_args!("node {node} was not down from Unix time {start_s:.1} to {end_s:.1}, as scheduled"),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::fixture::{build_key, build_run};
    use crate::remote::part::{RemoteRecovery, Slice};
    use crate::scenario::Operation;

    /// Returns a load from Unix time 100 to 110, whose signature with key 0 at 105 took 400 ms.
    fn build_parts() -> (LoadPart, MonitorPart) {
        let mut run = build_run();
        run.scenario.expect.max_recovery_s = None;
        run.add_signature([5000.0, 5400.0]);
        let load = LoadPart {
            slice: Slice { index: 0, count: 1 },
            interval: Interval::new(100_000.0, 110_000.0),
            scenario: run.scenario,
            bins: BTreeMap::new(),
            cpu_s: 0.0,
            incidents: run.history,
            violations: Violations::default(),
        };
        let interval = Some(Interval::new(90_000.0, 120_000.0));
        (load, MonitorPart { interval, final_compared_count: 1, ..MonitorPart::default() })
    }

    fn list_rules(parts: &(LoadPart, MonitorPart), faults: &[(f64, &str, &[u32])]) -> Vec<Rule> {
        let format_fault = |(unix_s, action, nodes): &(f64, &str, &[u32])| {
            format!("[[fault]]\nunix_s = {unix_s}\naction = '{action}'\nnodes = {nodes:?}\n")
        };
        let text: String = faults.iter().map(format_fault).collect();
        let (faults, (load, monitor)) = (DeclaredFaults::parse_text(&text).unwrap(), parts);
        let mut violations = Violations::default();
        check_incidents(load, monitor, &faults, &mut violations);
        check_monitor(monitor, std::slice::from_ref(load), &faults, &mut violations);
        violations.count_by_rule().into_keys().collect()
    }

    #[test]
    fn exempts_a_late_signature_only_for_declared_faults_of_three_holders() {
        let mut parts = build_parts();
        let outage = Interval::new(103_000.0, 106_000.0);
        parts.1.outages = [1, 2, 3].map(|node| (NodeId(node), outage)).into();
        assert_eq!(list_rules(&parts, &[]), [Rule::UndeclaredOutage, Rule::LatencyExceeded]);
        assert_eq!(list_rules(&parts, &[(103.0, "pause", &[1, 2, 3])]), []);
        assert_eq!(
            list_rules(&parts, &[(103.0, "pause", &[1, 2, 3]), (103.9, "resume", &[3])]),
            [Rule::LatencyExceeded]
        );
        // A node that stays unready is live 3 s after its start, and a ready one at once.
        assert_eq!(list_rules(&parts, &[(101.9, "restart", &[1, 2, 3])]), [Rule::LatencyExceeded]);
        assert_eq!(list_rules(&parts, &[(103.0, "restart", &[1, 2, 3])]), []);
        parts.1.ready_times.push((NodeId(3), 104_000.0));
        assert_eq!(list_rules(&parts, &[(103.0, "restart", &[1, 2, 3])]), [Rule::LatencyExceeded]);
    }

    #[test]
    fn requires_each_scheduled_outage_for_its_whole_duration() {
        let (mut load, mut monitor) = build_parts();
        for (at_s, action) in [(1, "partition"), (9, "heal")] {
            let text = format!("at_s = {at_s}\naction = '{action}'\nnodes = [1]");
            load.scenario.faults.push(toml::from_str(&text).unwrap());
        }
        let faults = DeclaredFaults::from_schedule(&load).unwrap();
        for (node, start_s, end_s, is_valid) in [
            (1, 102.0, 110.0, true),
            (2, 102.0, 110.0, false),
            (1, 105.0, 110.0, false),
            (1, 102.0, 106.0, false),
        ] {
            monitor.outages = vec![(NodeId(node), Interval::new(start_s * 1e3, end_s * 1e3))];
            let mut violations = Violations::default();
            check_schedule(&monitor, &faults, &mut violations);
            assert_eq!(violations.is_empty(), is_valid, "{node} {start_s} {end_s}");
        }
    }

    #[test]
    fn exempts_a_failed_creation_only_near_a_declared_fault() {
        let mut parts = build_parts();
        let mut run = build_run();
        run.add_failure(Operation::CreateKey, 5000.0);
        parts.0.incidents = run.history;
        assert_eq!(list_rules(&parts, &[(104.5, "kill", &[1])]), []);
        assert_eq!(list_rules(&parts, &[(102.0, "kill", &[1])]), [Rule::RequestFailed]);
    }

    #[test]
    fn counts_a_replaced_holder_as_verified_from_its_repair_of_the_key() {
        for (repaired_ms, expected) in [(105_100.0, &[][..]), (104_900.0, &[Rule::LatencyExceeded])]
        {
            let mut parts = build_parts();
            parts.1.repairs.insert(NodeId(1), vec![(build_key(0, 1).id, repaired_ms)]);
            parts.1.recoveries.push(RemoteRecovery {
                ended_ms: Some(108_000.0),
                compared_share_count: 1,
                ..RemoteRecovery::new(NodeId(1), 100_000.0, 101_000.0)
            });
            let faults = [(101.0, "replace", &[1][..]), (101.0, "kill", &[2, 3])];
            assert_eq!(list_rules(&parts, &faults), expected);
        }
    }

    #[test]
    fn requires_the_monitor_each_expected_recovery_and_compared_shares() {
        let falsifiers: [fn(&mut LoadPart, &mut MonitorPart); 7] = [
            |_, monitor| *monitor = MonitorPart::default(),
            |load, _| load.interval.end_ms = 121_000.0,
            |_, monitor| monitor.final_compared_count = 0,
            |_, monitor| monitor.recoveries.clear(),
            |_, monitor| monitor.recoveries[0].ended_ms = None,
            |_, monitor| monitor.recoveries[0].compared_share_count = 0,
            |load, _| load.scenario.faults[0].nodes = vec![NodeId(2)],
        ];
        for falsify in falsifiers {
            let mut parts = build_parts();
            parts.0.incidents.requests.clear();
            let fault = toml::from_str("at_s = 1\naction = 'replace'\nnodes = [1]").unwrap();
            parts.0.scenario.faults.push(fault);
            parts.1.recoveries.push(RemoteRecovery {
                ended_ms: Some(102_000.0),
                compared_share_count: 1,
                ..RemoteRecovery::new(NodeId(1), 100_000.0, 101_000.0)
            });
            assert_eq!(list_rules(&parts, &[]), []);
            falsify(&mut parts.0, &mut parts.1);
            assert_eq!(list_rules(&parts, &[]), [Rule::RunFailed]);
        }
    }
}
