//! The faults that the tester injected from outside. Only these excuse a request or an outage.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use keymend_protocol::NodeId;
use serde::Deserialize;

use super::part::LoadPart;
use crate::events::{EventKind, EventLog, ExecutedFault};
use crate::scenario::{Action, Fault};

/// The file of `remote merge --faults`.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredFaults {
    /// In order of time.
    #[serde(default, rename = "fault")]
    faults: Vec<DeclaredFault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclaredFault {
    /// In seconds since the Unix epoch.
    unix_s: f64,
    action: Action,
    nodes: Vec<NodeId>,
}

impl DeclaredFaults {
    /// Reads and validates the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let context = || format!("--faults {}", path.display());
        Self::parse_text(&std::fs::read_to_string(path).with_context(context)?)
            .with_context(context)
    }

    /// Parses and validates `text`.
    pub fn parse_text(text: &str) -> Result<Self> {
        let mut declared: Self = toml::from_str(text)?;
        for DeclaredFault { unix_s, action, nodes } in &declared.faults {
            ensure!(unix_s.is_finite(), "unix_s is {unix_s}, expected a Unix time");
            ensure!(!nodes.is_empty(), "nodes of {action} at {unix_s} is empty");
            ensure!(list_events(*action).is_some(), "action {action} is only for a local run");
        }
        declared.faults.sort_by(|left, right| left.unix_s.total_cmp(&right.unix_s));
        Ok(declared)
    }

    /// Declares the faults of the scenario of `load`, at their scheduled times.
    pub fn from_schedule(load: &LoadPart) -> Result<Self> {
        let declare_fault = |Fault { at_s, action, nodes, .. }: &Fault| {
            ensure!(
                !action.is_degradation(),
                "the monitor cannot confirm the scenario's {action}; declare it with --faults"
            );
            let at_s = at_s.filter(|_| list_events(*action).is_some());
            let at_s =
                at_s.with_context(|| format!("the scenario's {action} is only for a local run"))?;
            Ok(DeclaredFault {
                unix_s: load.interval.start_ms / 1e3 + at_s,
                action: *action,
                nodes: nodes.clone(),
            })
        };
        let mut faults: Vec<_> =
            load.scenario.faults.iter().map(declare_fault).collect::<Result<_>>()?;
        faults.sort_by(|left, right| left.unix_s.total_cmp(&right.unix_s));
        Ok(Self { faults })
    }

    /// Returns the faults and their events, in milliseconds since `origin_ms`.
    pub fn build_events(&self, origin_ms: f64) -> EventLog {
        let mut events = EventLog::default();
        for DeclaredFault { unix_s, action, nodes } in &self.faults {
            let at_ms = unix_s * 1e3 - origin_ms;
            for node in nodes.iter().copied() {
                let fault = ExecutedFault { at_ms, action: *action, node, when_recovered: None };
                events.faults.push(fault);
                let kinds = list_events(*action).into_iter().flatten();
                kinds.for_each(|kind| events.push_event(node, at_ms, kind));
            }
        }
        events
    }
}

/// Returns the events that bound the outage of `action`, unless that needs a local run.
fn list_events(action: Action) -> Option<Vec<EventKind>> {
    // No store is read, so the image index is never used.
    let killed = EventKind::Killed(0);
    Some(match action {
        Action::Kill | Action::PowerLoss | Action::Destroy => vec![killed],
        Action::Restart | Action::Replace => vec![killed, EventKind::Started],
        Action::Pause => vec![EventKind::Paused],
        Action::Resume => vec![EventKind::Resumed],
        Action::Partition => vec![EventKind::Partitioned],
        Action::Delay
        | Action::LosePackets
        | Action::PartitionOutbound
        | Action::ThrottleCpu
        | Action::SlowDisk => vec![EventKind::Degraded],
        Action::Heal => vec![EventKind::Healed],
        Action::RestoreDisk | Action::CorruptDisk => Vec::new(),
        Action::SnapshotDisk
        | Action::AddNodes
        | Action::Drain
        | Action::CompeteLayouts
        | Action::EnrollClient
        | Action::RevokeClient => {
            return None;
        }
    })
}
