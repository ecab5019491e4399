//! The bounds on the audit events that wait in memory (D3, S6).

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use keymend_protocol::AuditEvent;

/// With this many unsynced events, apart from those of repairs, the node stops signing and dealing.
const FULL_EVENT_COUNT: usize = 1 << 15;
/// With this many unsynced events in one backlog, its further events are only counted.
const MAX_EVENT_COUNT: usize = 1 << 16;
/// This many key IDs of a range have the length of an ordinary line.
const KEY_IDS_PER_LINE: usize = 5;

/// A class of events with its own bound.
#[derive(Clone, Copy)]
enum Backlog {
    General,
    /// Repairs and peers never wait for the log (R10), so they must not use up the space of signatures.
    Repair,
    /// A signature also has a `signed` event, and must not take its space twice.
    Authorization,
}

/// The space that an event takes in its backlog.
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    backlog: Backlog,
    /// The number of ordinary lines that take as much memory as the event's line.
    line_count: usize,
}

impl Reservation {
    pub fn from_event(event: &AuditEvent) -> Self {
        let (backlog, line_count) = match event {
            AuditEvent::Contributed { .. } | AuditEvent::Repaired { .. } => (Backlog::Repair, 1),
            AuditEvent::PeerCheckpoint { .. } => (Backlog::Repair, 1),
            AuditEvent::ContributedRange { key_ids, .. }
            | AuditEvent::RepairedRange { key_ids } => {
                (Backlog::Repair, 1 + key_ids.len() / KEY_IDS_PER_LINE)
            }
            AuditEvent::Authorized { .. } => (Backlog::Authorization, 1),
            AuditEvent::Signed { .. }
            | AuditEvent::Refused { .. }
            | AuditEvent::ChangeAccepted { .. }
            | AuditEvent::VersionSettled { .. }
            | AuditEvent::Dealt { .. }
            | AuditEvent::DealtCreation { .. }
            | AuditEvent::Exported { .. }
            | AuditEvent::Erased { .. }
            | AuditEvent::Alarm { .. }
            | AuditEvent::Summary { .. } => (Backlog::General, 1),
        };
        Self { backlog, line_count }
    }
}

/// The numbers of events that are not durable.
#[derive(Default)]
pub(super) struct BacklogCounts {
    queued_counts: [AtomicUsize; 3],
    pub dropped_count: AtomicU64,
}

impl BacklogCounts {
    /// Counts `event` as queued, or as dropped if this returns false.
    ///
    /// The node counts each release event (T4), so none is dropped. [`Self::is_full`] bounds them.
    pub fn admit_event(&self, event: &AuditEvent) -> bool {
        let Reservation { backlog, line_count } = Reservation::from_event(event);
        let queued_count = &self.queued_counts[backlog as usize];
        let is_release = event.is_awaited() || matches!(event, AuditEvent::Signed { .. });
        if queued_count.load(Relaxed) >= MAX_EVENT_COUNT && !is_release {
            self.dropped_count.fetch_add(1, Relaxed);
            return false;
        }
        queued_count.fetch_add(line_count, Relaxed);
        true
    }

    /// Notes that an event is durable.
    pub fn release_event(&self, Reservation { backlog, line_count }: Reservation) {
        self.queued_counts[backlog as usize].fetch_sub(line_count, Relaxed);
    }

    /// Returns whether the node must refuse to sign.
    pub fn is_full(&self) -> bool {
        let get_count = |backlog: Backlog| self.queued_counts[backlog as usize].load(Relaxed);
        // Open and aborted requests have only an authorization, and must not stop signing earlier.
        get_count(Backlog::General) >= FULL_EVENT_COUNT
            || get_count(Backlog::Authorization) >= MAX_EVENT_COUNT
    }

    /// Counts the queued and the dropped events.
    pub fn count_unwritten_events(&self) -> u64 {
        let queued_counts = self.queued_counts.iter().map(|count| count.load(Relaxed) as u64);
        queued_counts.sum::<u64>() + self.dropped_count.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use keymend_protocol::{KeyId, NodeId, RecordDigest};

    use super::*;

    /// D3
    #[test]
    fn open_requests_stop_signing_only_at_their_own_bound() {
        let counts = BacklogCounts::default();
        let authorization_count = &counts.queued_counts[Backlog::Authorization as usize];
        authorization_count.store(FULL_EVENT_COUNT + 128, Relaxed);
        assert!(!counts.is_full());
        authorization_count.store(MAX_EVENT_COUNT, Relaxed);
        assert!(counts.is_full());
    }

    /// R10
    #[test]
    fn repair_events_neither_stop_signing_nor_displace_other_events() {
        let (key_id, record) = (KeyId([0; 40]), RecordDigest([0; 32]));
        let (requester, helpers) = (NodeId(1), [2, 3, 4].map(NodeId));
        for repair_event in [
            AuditEvent::Repaired { key_id, version: 1, record },
            AuditEvent::Contributed { key_id, record, requester, helpers },
        ] {
            let counts = BacklogCounts::default();
            let admitted_count = (0..100_000).filter(|_| counts.admit_event(&repair_event)).count();
            assert_eq!((admitted_count, counts.count_unwritten_events()), (65_536, 100_000));
            for _ in 0..32_768 {
                assert!(!counts.is_full() && counts.admit_event(&AuditEvent::Erased { key_id }));
            }
            assert!(counts.is_full());
            counts.release_event(Reservation::from_event(&AuditEvent::Erased { key_id }));
            assert!(!counts.is_full());
        }
    }
}
