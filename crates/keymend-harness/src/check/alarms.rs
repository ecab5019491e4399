//! Every node is honest, and no action of a scenario is a cause for an alarm.

use keymend_protocol::NodeId;

use super::{Rule, Violations};
use crate::events::LoggedAlarm;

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

/// Like [`check_alarms`], after the approval of one recovery set, for which each node raises one alarm.
pub(super) fn check_alarms_with_backup(
    alarms: &[LoggedAlarm],
    alarm_counts: impl Iterator<Item = (NodeId, u64)>,
    violations: &mut Violations,
) {
    let (mut nodes, mut alarms) = (std::collections::BTreeSet::new(), alarms.to_vec());
    alarms.retain(|alarm| !(alarm.line.contains("new recovery set") && nodes.insert(alarm.node)));
    let other_counts = alarm_counts
        .map(|(node, count)| (node, count.saturating_sub(nodes.contains(&node).into())));
    check_alarms(&alarms, other_counts, violations);
}
