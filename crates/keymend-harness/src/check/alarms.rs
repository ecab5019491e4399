//! Every node is honest, and no action of a scenario is a cause for an alarm.

use std::collections::BTreeMap;

use keymend_protocol::NodeId;

use super::{Rule, Violations};
use crate::events::{EventLog, LoggedAlarm};
use crate::scenario::Action;

/// Reports each of `alarms`, and each node whose status counted alarms that its log lacks.
pub fn check_alarms(
    alarms: &[LoggedAlarm],
    alarm_counts: impl Iterator<Item = (NodeId, u64)>,
    violations: &mut Violations,
) {
    for LoggedAlarm { node, line } in alarms {
        violations.add_violation(Rule::UnexpectedAlarm, format_args!("node {node}: {line}"));
    }
    for (node, count) in alarm_counts {
        if count > 0 && alarms.iter().all(|alarm| alarm.node != node) {
            let message = format_args!("node {node} has alarm_count {count}, but no log shows one");
            violations.add_violation(Rule::UnexpectedAlarm, message);
        }
    }
}

/// Like [`check_alarms`], after the approval of one recovery set. Each node raises one alarm for it,
/// and one more at each restart.
pub(super) fn check_alarms_with_backup(
    events: &EventLog,
    alarm_counts: impl Iterator<Item = (NodeId, u64)>,
    violations: &mut Violations,
) {
    let (mut set_alarm_counts, mut alarms) = (BTreeMap::new(), events.alarms.clone());
    alarms.retain(|LoggedAlarm { node, line }| {
        if !line.contains("new recovery set") {
            return true;
        }
        let restarts = events.faults.iter().filter(|fault| fault.action == Action::Restart);
        let count = set_alarm_counts.entry(*node).or_insert(0);
        *count += 1;
        *count > 1 + restarts.filter(|fault| fault.node == *node).count()
    });
    let other_counts = alarm_counts.map(|(node, count)| {
        (node, count.saturating_sub(set_alarm_counts.contains_key(&node).into()))
    });
    check_alarms(&alarms, other_counts, violations);
}
