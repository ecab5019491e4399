//! Decides whether and when each outgoing packet of a node arrives.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// The destination address and both ports, in an IPv4 packet without options.
const FLOW_OFFSET: usize = 16;
type Flow = [u8; 8];

/// What happens to the packets that a node sends. The default passes them at once.
#[derive(Clone, Copy, Default)]
pub struct LinkConditions {
    pub delay: Duration,
    /// The maximum of a uniform random addition to `delay`.
    pub jitter: Duration,
    pub loss_fraction: f64,
    pub is_partitioned: bool,
}

/// The packets in transit. Those of one connection keep their order.
pub struct PacketQueue {
    rng: Xoshiro256PlusPlus,
    /// Each packet with its departure time and its sequence number.
    packets: BinaryHeap<Reverse<(Instant, u64, Vec<u8>)>>,
    packet_count: u64,
    /// The departure time of the last packet of each connection that has one in transit.
    last_departures: HashMap<Flow, Instant>,
}

impl PacketQueue {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            packets: BinaryHeap::new(),
            packet_count: 0,
            last_departures: HashMap::new(),
        }
    }

    /// Queues or drops `packet`, which the node sent at `now`.
    pub fn push_packet(&mut self, packet: &[u8], now: Instant, conditions: LinkConditions) {
        if conditions.is_partitioned || self.rng.random_bool(conditions.loss_fraction) {
            return;
        }
        let due = now + conditions.delay + conditions.jitter.mul_f64(self.rng.random());
        let last_departure = self.last_departures.entry(get_flow(packet)).or_insert(due);
        *last_departure = due.max(*last_departure);
        self.packet_count += 1;
        self.packets.push(Reverse((*last_departure, self.packet_count, packet.to_vec())));
    }

    pub fn get_next_departure(&self) -> Option<Instant> {
        self.packets.peek().map(|Reverse((due, ..))| *due)
    }

    /// Removes the next packet if it is due at `now`.
    pub fn pop_due_packet(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.get_next_departure().filter(|due| *due <= now)?;
        let Reverse((due, _, packet)) = self.packets.pop()?;
        let flow = get_flow(&packet);
        if self.last_departures.get(&flow) == Some(&due) {
            self.last_departures.remove(&flow);
        }
        Some(packet)
    }
}

fn get_flow(packet: &[u8]) -> Flow {
    packet.get(FLOW_OFFSET..).and_then(<[u8]>::first_chunk).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 1,000 packets of 100 connections at once, and returns each arrival's index and delay.
    fn transmit_packets(conditions: LinkConditions) -> Vec<(u16, Duration)> {
        let (mut queue, start) = (PacketQueue::new(1), Instant::now());
        for index in 0..1000_u16 {
            let packet = [&index.to_be_bytes()[..], &[(index % 100) as u8; 38]].concat();
            queue.push_packet(&packet, start, conditions);
        }
        let mut arrivals = Vec::new();
        while let Some(due) = queue.get_next_departure() {
            assert_eq!(queue.pop_due_packet(due - Duration::from_nanos(1)), None);
            let packet = queue.pop_due_packet(due).unwrap();
            arrivals.push((u16::from_be_bytes([packet[0], packet[1]]), due - start));
        }
        assert!(queue.last_departures.is_empty());
        arrivals
    }

    #[test]
    fn adds_delay_and_jitter_and_reorders_only_between_connections() {
        let [delay, jitter] = [150, 20].map(Duration::from_millis);
        let arrivals = transmit_packets(LinkConditions { delay, jitter, ..Default::default() });
        let (earliest, latest) = (arrivals[0].1, arrivals[999].1);
        assert!((delay..delay + jitter / 10).contains(&earliest), "{earliest:?}");
        assert!((delay + jitter * 9 / 10..delay + jitter).contains(&latest), "{latest:?}");
        let indexes = || arrivals.iter().map(|(index, _)| index);
        assert!(!indexes().is_sorted());
        assert!((0..100).all(|flow| indexes().filter(|index| *index % 100 == flow).is_sorted()));
    }

    #[test]
    fn drops_the_loss_fraction_or_every_packet() {
        for (loss_fraction, is_partitioned, expected) in
            [(0.0, false, 1000..=1000), (0.1, false, 870..=930), (0.0, true, 0..=0)]
        {
            let conditions = LinkConditions { loss_fraction, is_partitioned, ..Default::default() };
            let arrival_count = transmit_packets(conditions).len();
            assert!(expected.contains(&arrival_count), "{loss_fraction}: {arrival_count}");
        }
    }
}
