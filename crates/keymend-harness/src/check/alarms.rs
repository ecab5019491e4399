//! Every node is honest, so only a fault of the scenario may cause an alarm.

use super::{Rule, RunRecord, Violations};
use crate::scenario::Action;

/// Each kind of alarm that a node may raise after an action on that node.
const EXPLAINED_ALARMS: &[(&str, Action)] = &[];

/// Returns whether `action` on a node explains any of its later alarms.
pub fn can_cause_alarm(action: Action) -> bool {
    EXPLAINED_ALARMS.iter().any(|(_, cause)| *cause == action)
}

/// Checks the alarms of all processes, those that have ended included.
pub fn check_alarms(run: &RunRecord, violations: &mut Violations) {
    for alarm in &run.events.alarms {
        let is_explained = run.events.faults.iter().any(|fault| {
            (fault.node == alarm.node && fault.at_ms < alarm.read_ms)
                && EXPLAINED_ALARMS.contains(&(&alarm.kind, fault.action))
        });
        if !is_explained {
            violations.add_violation(
                Rule::UnexpectedAlarm,
                format_args!("node {}: {}", alarm.node, alarm.line),
            );
        }
    }
    for (node, state) in &run.final_state.running_nodes {
        if state.alarm_count > 0 && run.events.alarms.iter().all(|alarm| alarm.node != *node) {
            violations.add_violation(
                Rule::UnexpectedAlarm,
                format_args!("node {node} has alarm_count {}, but logged none", state.alarm_count),
            );
        }
    }
}
