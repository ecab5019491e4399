//! The capacity of a node's network link.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The resolution of the runtime's timers. A packet passes this much early instead of waiting for one.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const MIN_PACKET_BYTES: usize = 1500;

/// One direction of a link: a FIFO queue that all peer connections of the node share.
pub struct LinkQueue {
    bytes_per_s: f64,
    /// When the last queued packet is completely transmitted.
    idle_at: Mutex<Instant>,
}

impl LinkQueue {
    pub fn new(mbit_s: f64) -> Self {
        Self { bytes_per_s: mbit_s * 1e6 / 8.0, idle_at: Instant::now().into() }
    }

    /// Returns the size of the packets into which a sender divides its bytes.
    pub fn get_packet_bytes(&self) -> usize {
        MIN_PACKET_BYTES.max((self.bytes_per_s * TIMER_RESOLUTION.as_secs_f64()) as usize)
    }

    /// Appends a packet of `length` bytes at `now`, and returns when it leaves the queue.
    pub fn enqueue_packet(&self, now: Instant, length: usize) -> Instant {
        let mut idle_at = self.idle_at.lock();
        *idle_at = now.max(*idle_at) + Duration::from_secs_f64(length as f64 / self.bytes_per_s);
        now.max(*idle_at - TIMER_RESOLUTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transmits_in_order_and_accumulates_no_credit_while_idle() {
        let (queue, start) = (LinkQueue::new(8.0), Instant::now());
        let departures_ms = [(0, 500_000), (100, 10_000), (2000, 100), (3000, 250_000)].map(
            |(arrival_ms, length)| {
                let due = queue.enqueue_packet(start + Duration::from_millis(arrival_ms), length);
                (due - start).as_millis()
            },
        );
        assert_eq!(departures_ms, [499, 509, 2000, 3249]);
    }
}
