//! When each holder counts as live and verified.

use std::collections::HashMap;

use keymend_protocol::{KeyId, NodeId};

use super::{Recovery, RunRecord};
use crate::events::{Event, EventKind};
use crate::history::{Interval, Key};

/// A node is live again this long after `resume` or `heal`.
const RECONNECT_GRACE_MS: f64 = 1000.0;
/// A node is live again this long after it starts, or earlier if it reports ready.
const START_GRACE_MS: f64 = 3000.0;

/// The outages and recoveries of every node.
pub struct Availability<'a> {
    run: &'a RunRecord,
    outages: HashMap<NodeId, Vec<Interval>>,
    recoveries: &'a [Recovery],
}

impl<'a> Availability<'a> {
    pub fn new(run: &'a RunRecord, recoveries: &'a [Recovery]) -> Self {
        let outages = run.events.nodes.iter().map(|(node, events)| (*node, list_outages(events)));
        Self { run, outages: outages.collect(), recoveries }
    }

    /// Returns whether `node` is live throughout `interval`.
    pub fn is_live(&self, node: NodeId, interval: Interval) -> bool {
        !self.outages.get(&node).into_iter().flatten().any(|outage| outage.overlaps(interval))
    }

    /// Returns whether `key` has 3 live, verified holders throughout `interval`. A key that a layout
    /// change moves needs them in every layout, because the time of its move is unknown.
    pub fn has_quorum(&self, key: &Key, interval: Interval) -> bool {
        let is_usable = |node: &NodeId| {
            self.is_live(*node, interval) && self.is_verified(*node, key.id, interval)
        };
        self.run
            .list_holder_sets(key, interval.end_ms)
            .all(|holders| holders.into_iter().filter(is_usable).count() >= 3)
    }

    /// Returns whether a holder of `key` is unavailable or recovering at some time in `interval`.
    pub fn has_impaired_holder(&self, key: &Key, interval: Interval) -> bool {
        self.run.list_holder_sets(key, interval.end_ms).flatten().any(|node| {
            !self.is_live(node, interval)
                || !self.is_verified(node, key.id, interval)
                || self
                    .list_recoveries(node)
                    .any(|recovery| recovery.get_interval().overlaps(interval))
        })
    }

    fn is_verified(&self, node: NodeId, key_id: KeyId, interval: Interval) -> bool {
        let mut absences =
            self.list_recoveries(node).filter_map(|recovery| recovery.get_absence(key_id));
        !absences.any(|absence| absence.overlaps(interval))
    }

    fn list_recoveries(&self, node: NodeId) -> impl Iterator<Item = &Recovery> {
        self.recoveries.iter().filter(move |recovery| recovery.node == node)
    }
}

/// Returns the intervals in which a node with `events` is not live. They can overlap.
pub fn list_outages(events: &[Event]) -> Vec<Interval> {
    use EventKind::{
        Copied, Degraded, Healed, Killed, Partitioned, Paused, ReportedReady, Resumed, Started,
    };
    let find_outage = |(index, event): (usize, &Event)| {
        let find_next = |is_match: fn(&EventKind) -> bool| {
            events[index + 1..].iter().find(|next| is_match(&next.kind))
        };
        let end_ms = match event.kind {
            Killed(_) => find_next(|kind| matches!(kind, Started)).map(|next| next.at_ms),
            Started => {
                let ready = find_next(|kind| matches!(kind, ReportedReady));
                Some(
                    ready
                        .map_or(f64::INFINITY, |next| next.at_ms)
                        .min(event.at_ms + START_GRACE_MS),
                )
            }
            Paused => find_next(|kind| matches!(kind, Resumed | Killed(_))).map(|next| {
                next.at_ms + if matches!(next.kind, Resumed) { RECONNECT_GRACE_MS } else { 0.0 }
            }),
            Partitioned | Degraded => {
                find_next(|kind| matches!(kind, Healed)).map(|next| next.at_ms + RECONNECT_GRACE_MS)
            }
            Copied { until_ms } => Some(until_ms),
            _ => return None,
        };
        Some(Interval::new(event.at_ms, end_ms))
    };
    events.iter().enumerate().filter_map(find_outage).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use EventKind::*;

    #[test]
    fn ends_each_outage_after_its_grace_period() {
        let events = [
            (1000.0, Paused),
            (2000.0, Resumed),
            (4000.0, Partitioned),
            (5000.0, Healed),
            (7000.0, Killed(0)),
            (8000.0, Started),
            (8500.0, ReportedReady),
            (9000.0, Killed(1)),
            (10_000.0, Started),
            (14_000.0, Degraded),
            (15_000.0, Healed),
            (20_000.0, Paused),
        ];
        let outages = list_outages(&events.map(|(at_ms, kind)| Event { at_ms, kind }));
        let expected = [
            (1.0, 3.0),
            (4.0, 6.0),
            (7.0, 8.0),
            (8.0, 8.5),
            (9.0, 10.0),
            (10.0, 13.0),
            (14.0, 16.0),
            (20.0, f64::INFINITY),
        ];
        assert_eq!(
            outages,
            expected.map(|(start_s, end_s)| Interval::new(start_s * 1e3, end_s * 1e3))
        );
    }
}
