//! The single event queue, ordered by virtual time and then by insertion.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use keymend_protocol::api::{AttemptHint, Request};
use keymend_protocol::{Job, LinkId, NodeId, RequestHandle};

use super::machine::ProcessId;

/// An input of one process.
pub(super) enum Event {
    Timeout,
    /// The handshake of this process's dial has had its round trip.
    Dial {
        peer: NodeId,
        drops_frames: bool,
    },
    DialFailed(NodeId),
    LinkOpened(LinkId),
    LinkClosed(LinkId),
    Frame(LinkId, Vec<u8>),
    DiskStep,
    /// A write or a sync of the audit volume has finished.
    AuditStep {
        is_sync: bool,
    },
    JobFinished(Job),
    /// The oldest job of the catalog runs.
    CatalogStep,
    Request(RequestHandle, Box<Request>, AttemptHint),
}

#[derive(Default)]
pub(super) struct EventQueue {
    now_us: u64,
    /// (time, sequence number, offset in `slots`)
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<(ProcessId, Event)>>,
    free_slots: Vec<u32>,
    pushed_count: u32,
}

impl EventQueue {
    pub(super) fn get_time(&self) -> Duration {
        Duration::from_micros(self.now_us)
    }

    pub(super) fn push(&mut self, delay: Duration, process_id: ProcessId, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some((process_id, event));
        self.pushed_count += 1;
        self.order.push(Reverse((self.now_us + delay.as_micros() as u64, self.pushed_count, slot)));
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub(super) fn pop_until(&mut self, deadline: Duration) -> Option<(ProcessId, Event)> {
        let deadline_us = deadline.as_micros() as u64;
        if self.order.peek().is_none_or(|Reverse((time_us, ..))| *time_us > deadline_us) {
            self.now_us = self.now_us.max(deadline_us);
            return None;
        }
        let Reverse((time_us, _, slot)) = self.order.pop()?;
        self.now_us = time_us;
        self.free_slots.push(slot);
        self.slots[slot as usize].take()
    }
}
