//! Network interfaces with a limited bandwidth, and an unbounded FIFO queue in each direction.

use std::time::Duration;

use keymend_protocol::NodeId;

use super::Cluster;

/// The length prefix of a frame and the overhead of its TLS record.
const FRAME_OVERHEAD_BYTES: usize = 26;

#[derive(Default)]
pub(super) struct Interface {
    kbit_s: Option<u32>,
    /// When the outgoing and the incoming queue become empty.
    drained_at: [Duration; 2],
    received_bytes: usize,
}

impl Cluster {
    /// Limits the frames of `node_id` to `mbit_s` each way, also on its later machines.
    pub fn set_bandwidth(&mut self, node_id: NodeId, mbit_s: Option<u32>) {
        self.set_bandwidth_kbit_s(node_id, mbit_s.map(|mbit_s| 1000 * mbit_s));
    }

    /// Like [`Self::set_bandwidth`], for links below 1 Mbit/s.
    pub fn set_bandwidth_kbit_s(&mut self, node_id: NodeId, kbit_s: Option<u32>) {
        self.network.interfaces.entry(node_id).or_default().kbit_s = kbit_s;
    }

    /// Returns the bytes of all frames that were sent to `node_id`.
    pub fn count_received_bytes(&self, node_id: NodeId) -> usize {
        self.network.interfaces.get(&node_id).map_or(0, |interface| interface.received_bytes)
    }

    /// Queues a frame of `length` bytes at both interfaces, and returns the longer of the delays.
    pub(super) fn reserve_bandwidth(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        length: usize,
    ) -> Duration {
        let (now, byte_count) = (self.get_time(), length + FRAME_OVERHEAD_BYTES);
        self.network.interfaces.entry(recipient).or_default().received_bytes += byte_count;
        let mut arrival = now;
        for (direction, node_id) in [sender, recipient].into_iter().enumerate() {
            let interface = self.network.interfaces.entry(node_id).or_default();
            if let Some(kbit_s) = interface.kbit_s {
                let drained_at = &mut interface.drained_at[direction];
                *drained_at =
                    now.max(*drained_at) + Duration::from_millis(8 * byte_count as u64) / kbit_s;
                arrival = arrival.max(*drained_at);
            }
        }
        arrival - now
    }
}
