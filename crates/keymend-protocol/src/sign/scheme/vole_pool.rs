//! The random VOLEs that two processes have computed ahead, and how many they need (S1, S10).
//!
//! The receiver of each direction decides the pool's size. The reserve covers all ECDSA requests for
//! keys that both nodes hold, whichever holders sign them now, because after a failure the two may
//! have to sign them all. With spare CPU time, a surplus extends that reserve to seconds.
//! `journal/vole-pool.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::ecdsa::{
    PairSetup, PendingVole, ReceiverVole, SetupId, VoleKind, VoleResponse,
};

use super::halves::Halves;
use super::sender_pool::SenderPool;
use crate::sign::{RefillRequest, SessionId, Urgency};
use crate::{Instant, Limits};

/// The reserve lasts for this long and for [`COVERED_ROUND_TRIPS`]. That covers the requests which
/// accumulate until a failure is detected, and then TCP's slow start.
const COVERED_TIME: Duration = Duration::from_millis(100);
const COVERED_ROUND_TRIPS: u32 = 6;
/// Limits the effect of a pause or of a slow link on the reserve.
const MAX_REFILL_SAMPLE: Duration = Duration::from_millis(250);
/// A refill replaces what this time consumes, so that a busy pair needs few packets and jobs, and an
/// idle link gets no burst.
const BATCH_TIME: Duration = Duration::from_secs(2);
const MIN_BATCH_SIZE: usize = 2;
/// Keeps a job below 1 ms.
pub(super) const MAX_BATCH_SIZE: usize = 8;
/// Limits the VOLEs in transit with the signing priority, because probes queue behind them.
const LOCAL_AWAITED_COUNT: usize = 48;
const AWAITED_COUNT_PER_MS: usize = 4;
/// With its surplus, a pool lasts for this long. That covers the rebuild of a zone.
const SURPLUS_TIME: Duration = Duration::from_secs(10);
/// The credit that one VOLE of a surplus costs. Each attempt for a common key earns 1, so the 20 pools
/// of 5 holders take a tenth of a VOLE per signature, and fill within about the lifetime of a setup.
const VOLE_CREDIT: usize = 200;
/// The credit that a used VOLE earns besides its replacement, until the pool lasts for the duration.
/// So a pool in use grows by half of that use, and adds as much to the traffic of an outage.
const GROWTH: (usize, Duration) = (VOLE_CREDIT / 2, Duration::from_secs(5));
/// R9: the same on a node that uses over [`BUSY_NODE_RATE`] VOLEs per second. Such nodes limit the
/// cluster's capacity. That surplus outlasts a refill on a machine whose host withholds its cores.
const BUSY_GROWTH: (usize, Duration) = (VOLE_CREDIT / 10, Duration::from_secs(1));
const BUSY_NODE_RATE: u32 = 512;
/// Limits the VOLEs of a surplus in transit, and those that unused credit pays for.
const MAX_SURPLUS_WINDOW: usize = 64;
/// After this time a refill counts as lost. Nothing of it is ever sent again. It is long, because
/// a slow link would otherwise carry only responses that nobody awaits any more.
const REFILL_TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a refill that sessions wait for, and for a request that this node has not answered.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);

/// Both directions of the pool with one process of a peer.
#[derive(Default)]
pub(super) struct VolePool {
    pub(super) receiver_halves: Halves<ReceiverVole>,
    pub(super) sender_halves: SenderPool,
    /// The setups, numbers and gadget seeds of the receiver halves that no request has reported yet.
    gadget_seeds: Vec<(SetupId, u64, [u8; 32])>,
    /// The unfinished refills of `receiver_halves`, by ID.
    pub(super) refills: BTreeMap<u64, Refill>,
    /// The peer's requests that wait for a job or for their setup, with their times of arrival.
    pub(super) requests: VecDeque<(Instant, RefillRequest)>,
    /// The sessions that found `receiver_halves` empty, and when, oldest first.
    pub(super) waiters: VecDeque<(Instant, SessionId)>,
    /// The ECDSA attempts for keys that both nodes hold.
    pub(super) demand: EventRate,
    /// The attempts among them in which both nodes are signers of the three-holder protocol.
    usage: EventRate,
    /// The receiver halves that refills have yielded.
    pub(super) throughput: EventRate,
    /// The receiver halves that were used and have not been requested again. A batch can make it
    /// negative. R9: so only paced refills enlarge the reserve, which grows under congestion.
    consumed_count: isize,
    /// Pays for the surplus. See [`VOLE_CREDIT`].
    credit: usize,
    /// The time for which the reserve covered the demand, at the last plan.
    failover_time: Duration,
    /// The smoothed duration of the refills that are not paced. It grows with the load.
    refill_time: Duration,
    /// The lowest recent round trip, and when it was updated.
    round_trip_floor: Option<(Duration, Instant)>,
}

/// One batch of VOLEs at its receiver.
pub(super) struct Refill {
    pub(super) count: usize,
    pub(super) urgency: Urgency,
    pub(super) started_at: Instant,
    /// Each request with its first response. It is empty while a job runs.
    pub(super) exchanges: Vec<(PendingVole, Option<VoleResponse>)>,
}

impl Refill {
    pub(super) fn is_answered(&self) -> bool {
        !self.exchanges.is_empty() && self.exchanges.iter().all(|(_, response)| response.is_some())
    }
}

impl VolePool {
    /// S10: removes a half for `session_id`, or makes that session wait for one. `node_rate` is the
    /// number of halves per second that this node takes from all its pools.
    pub(super) fn take_receiver_half(
        &mut self,
        now: Instant,
        session_id: SessionId,
        node_rate: u32,
    ) -> Option<ReceiverVole> {
        self.usage.record_events(now, 1);
        self.consumed_count += 1;
        let (credit, target) = if node_rate > BUSY_NODE_RATE { BUSY_GROWTH } else { GROWTH };
        let is_growing = self.receiver_halves.len() < self.usage.estimate_count(now, target);
        self.add_credit(VOLE_CREDIT + credit * usize::from(is_growing));
        let half = self.receiver_halves.take_oldest();
        self.waiters.extend(half.is_none().then_some((now, session_id)));
        half
    }

    /// Notes attempts for a key that both nodes hold. Returns whether the reserve may be too small.
    pub(super) fn record_demand(&mut self, now: Instant, attempt_count: usize) -> bool {
        self.demand.record_events(now, attempt_count);
        self.add_credit(attempt_count);
        self.demand.estimate_count(now, self.failover_time) > self.receiver_halves.len()
    }

    /// R9: keeps the credit for one refill, or all pools would catch up at once after a suspension.
    pub(super) fn limit_credit(&mut self) {
        self.credit = self.credit.min(MAX_BATCH_SIZE * VOLE_CREDIT);
    }

    fn add_credit(&mut self, credit: usize) {
        self.credit = (self.credit + credit).min(MAX_SURPLUS_WINDOW * VOLE_CREDIT);
    }

    /// S6: beyond the limit, this has the effect of a lost message, except for the gadget seeds.
    pub(super) fn queue_request(
        &mut self,
        now: Instant,
        limits: &Limits,
        mut request: RefillRequest,
    ) {
        self.demand.raise_rate(now, request.demand_per_second);
        for (number, seed) in std::mem::take(&mut request.gadget_seeds) {
            self.sender_halves.apply_gadget(limits, request.setup_id, number, &seed);
        }
        let queued_count: usize =
            self.requests.iter().map(|(_, queued)| queued.requests.len()).sum();
        if queued_count < limits.voles_per_peer {
            self.requests.push_back((now, request));
        }
    }

    /// Returns the seeds for a request on `setup_id`. Round 1 carries all others.
    pub(super) fn take_gadget_seeds(&mut self, setup_id: SetupId) -> Vec<(u64, [u8; 32])> {
        let seeds = self.gadget_seeds.drain(..).filter(|(id, ..)| *id == setup_id);
        seeds.map(|(_, number, seed)| (number, seed)).collect()
    }

    /// Returns the size and the urgency of the refill that should start now with `setup`.
    pub(super) fn plan_refill(
        &mut self,
        now: Instant,
        limits: &Limits,
        round_trip: Duration,
        overdue_after: Duration,
        setup: &PairSetup,
    ) -> Option<(usize, Urgency)> {
        let batch_size =
            self.usage.estimate_count(now, BATCH_TIME).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE);
        let held_count = self.receiver_halves.count_halves(setup.get_id());
        // The reserve does not rely on a surplus, whose jobs can wait for any length of time.
        let surplus_count = self.count_requested(|urgency| urgency == Urgency::Surplus);
        let requested_count = self.count_requested(|urgency| urgency != Urgency::Surplus);
        let free_count = limits.voles_per_peer.saturating_sub(held_count + requested_count);

        // A new session does not rely on a refill that is overdue, and so may be lost.
        let (waiter_count, awaited_count) = self.count_awaited(now, Duration::MAX);
        let (new_waiter_count, timely_count) = self.count_awaited(now, overdue_after);
        let unserved_count = waiter_count
            .saturating_sub(awaited_count)
            .max(new_waiter_count.saturating_sub(timely_count));
        let max_awaited_count =
            LOCAL_AWAITED_COUNT + AWAITED_COUNT_PER_MS * round_trip.as_millis() as usize;
        let urgent_capacity =
            max_awaited_count.min(limits.voles_per_peer).saturating_sub(awaited_count);
        if unserved_count > 0 && urgent_capacity > 0 {
            let count = unserved_count.clamp(batch_size, MAX_BATCH_SIZE);
            return Some((count.min(urgent_capacity), Urgency::Awaited));
        }

        // R9: congestion lengthens round trips and refills, and must not enlarge idle pools.
        let failover_time =
            COVERED_TIME + COVERED_ROUND_TRIPS * self.update_round_trip_floor(now, round_trip);
        self.failover_time = failover_time;
        let covered_time = failover_time.max(COVERED_TIME + self.refill_time);
        let min_count = limits.min_vole_demand * failover_time.as_millis() as usize / 1000;
        let max_count = limits.voles_per_peer.saturating_sub(MAX_BATCH_SIZE).max(1);
        let reserve = (self.demand.estimate_count(now, failover_time))
            .max(self.usage.estimate_count(now, covered_time))
            .max(min_count)
            .min(max_count);
        if held_count >= reserve && held_count < self.receiver_halves.len() {
            // No session must start on a replaced setup just before that is destroyed.
            self.receiver_halves.retain_setup(setup.get_id());
        }
        // A pool that would be empty before a refill arrives is as urgent as an empty one.
        let is_draining =
            held_count < self.usage.estimate_count(now, self.refill_time).min(reserve / 2);
        let is_urgent = (waiter_count > 0 || is_draining) && urgent_capacity > 0;
        let expected_count = if is_urgent { awaited_count } else { requested_count };
        let spare_count = expected_count.saturating_sub(waiter_count);
        let is_needed = held_count + spare_count < reserve && free_count > 0;
        // Like TCP's window, this one at most doubles per round trip and shrinks on an idle link. A
        // larger burst would wait in the socket, ahead of small messages.
        let window = self.throughput.estimate_count(now, covered_time).max(MIN_BATCH_SIZE);
        let (count, urgency) = match self.consumed_count {
            // Otherwise these would stay behind the awaited ones, and the pool would remain empty.
            _ if is_urgent => (batch_size, Urgency::Awaited),
            ..=0 => (window.min(MAX_BATCH_SIZE), Urgency::Reserve),
            _ => (batch_size, Urgency::Replacement),
        };
        if is_needed || is_urgent {
            return (is_needed
                && spare_count < window + self.usage.estimate_count(now, covered_time))
            .then_some((count.min(free_count), urgency));
        }
        let size = self.demand.estimate_count(now, SURPLUS_TIME).min(limits.surplus_voles_per_peer);
        // A binary VOLE has three times the bytes, and slow refills show a lack of bandwidth or CPU time.
        (self.credit >= MAX_BATCH_SIZE * VOLE_CREDIT
            && setup.get_kind() == VoleKind::Base16
            && self.refill_time < failover_time / 2
            && surplus_count < window.min(MAX_SURPLUS_WINDOW)
            && held_count + requested_count + surplus_count + MAX_BATCH_SIZE <= size)
            .then_some((MAX_BATCH_SIZE, Urgency::Surplus))
    }

    fn count_requested(&self, is_counted: impl Fn(Urgency) -> bool) -> usize {
        let refills = self.refills.values().filter(|refill| is_counted(refill.urgency));
        refills.map(|refill| refill.count).sum()
    }

    /// Follows a shorter `round_trip` at once, and a longer one by 2 ms per second of demand.
    fn update_round_trip_floor(&mut self, now: Instant, round_trip: Duration) -> Duration {
        let previous = self.round_trip_floor.filter(|(floor, _)| !floor.is_zero());
        let has_demand = self.demand.get_weight(now) > 0;
        let floor = previous.map_or(round_trip, |(floor, time)| {
            round_trip.min(floor + (now - time) / 500 * has_demand.into())
        });
        self.round_trip_floor = Some((floor, now));
        floor
    }

    /// Returns how many sessions began to wait within `duration`, and how many VOLEs were requested
    /// for sessions in that time. A refill of a lower urgency can be behind any amount of traffic.
    fn count_awaited(&self, now: Instant, duration: Duration) -> (usize, usize) {
        let waiters = self.waiters.iter().filter(|(since, _)| now - *since < duration);
        let refills = self.refills.values().filter(|refill| {
            refill.urgency == Urgency::Awaited && now - refill.started_at < duration
        });
        (waiters.count(), refills.map(|refill| refill.count).sum())
    }

    pub(super) fn insert_refill(&mut self, refill_id: u64, refill: Refill) {
        let remainder = self.consumed_count - refill.count as isize;
        self.consumed_count = match refill.urgency {
            Urgency::Replacement => remainder,
            _ => remainder.max(self.consumed_count.min(0)),
        };
        if refill.urgency != Urgency::Reserve {
            self.credit = self.credit.saturating_sub(refill.count * VOLE_CREDIT);
        }
        self.refills.insert(refill_id, refill);
    }

    /// Adds the `halves` of a refill, unless that was discarded.
    pub(super) fn finish_refill(
        &mut self,
        now: Instant,
        refill_id: u64,
        halves: Vec<ReceiverVole>,
    ) {
        let Some(refill) = self.refills.remove(&refill_id) else { return };
        if refill.urgency > Urgency::Reserve {
            self.refill_time =
                (7 * self.refill_time + (now - refill.started_at).min(MAX_REFILL_SAMPLE)) / 8;
        }
        self.throughput.record_events(now, halves.len());
        for half in halves {
            let (setup, number) = (Arc::clone(half.get_setup()), half.get_number());
            self.gadget_seeds.push((setup.get_id(), number, half.get_gadget_seed()));
            self.receiver_halves.insert_half(setup, number, half, usize::MAX);
        }
    }

    /// S10: erases the halves of destroyed setups.
    pub(super) fn remove_destroyed(&mut self) {
        self.receiver_halves.remove_destroyed();
        self.sender_halves.remove_destroyed();
    }

    pub(super) fn expire_refills(&mut self, now: Instant) {
        self.refills.retain(|_, refill| {
            now - refill.started_at
                < if refill.urgency == Urgency::Awaited { SHORT_TIMEOUT } else { REFILL_TIMEOUT }
        });
        self.requests.retain(|(received_at, _)| now - *received_at < SHORT_TIMEOUT);
    }

    /// Forgets the unanswered requests of both nodes.
    pub(super) fn discard_refills(&mut self) {
        self.refills.clear();
        self.requests.clear();
    }

    /// S9: erases every half, and the refills that would yield more.
    pub(super) fn erase_halves(&mut self) {
        self.receiver_halves.clear();
        self.sender_halves = SenderPool::default();
        self.discard_refills();
    }
}

/// An exponentially weighted rate.
#[derive(Default)]
pub(super) struct EventRate {
    /// Each event counts as 1,000 at first.
    weight: u64,
    step_number: u64,
}

impl EventRate {
    /// The weight loses an eighth per step, so it is that of the events of 8 steps.
    const STEP_US: u64 = 62_500;

    pub(super) fn record_events(&mut self, now: Instant, count: usize) {
        self.raise_weight(now, self.get_weight(now) + 1000 * count as u64);
    }

    pub(super) fn get_rate(&self, now: Instant) -> u32 {
        self.estimate_count(now, Duration::from_secs(1)) as u32
    }

    /// Raises the estimate to at least `rate` events per second.
    pub(super) fn raise_rate(&mut self, now: Instant, rate: u32) {
        self.raise_weight(now, u64::from(rate) * 8 * Self::STEP_US / 1000);
    }

    fn raise_weight(&mut self, now: Instant, weight: u64) {
        (self.weight, self.step_number) = (self.get_weight(now).max(weight), now.0 / Self::STEP_US);
    }

    /// Returns the expected number of events in `duration`, rounded down.
    fn estimate_count(&self, now: Instant, duration: Duration) -> usize {
        (self.get_weight(now).saturating_mul(duration.as_micros() as u64) / (8000 * Self::STEP_US))
            as usize
    }

    fn get_weight(&self, now: Instant) -> u64 {
        match (now.0 / Self::STEP_US).saturating_sub(self.step_number) {
            step_count @ ..100 => (0..step_count).fold(self.weight, |weight, _| weight * 7 / 8),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// R9
    #[test]
    fn round_trip_of_an_idle_pool_only_falls() {
        let (mut pool, start) = (VolePool::default(), Instant::default());
        let mut update_floor = |elapsed_s, round_trip_ms| {
            let now = start + Duration::from_secs(elapsed_s);
            pool.update_round_trip_floor(now, Duration::from_millis(round_trip_ms)).as_millis()
        };
        assert_eq!([update_floor(0, 5), update_floor(25, 500), update_floor(26, 2)], [5, 5, 2]);
    }

    /// R9: otherwise each used VOLE would permit another unpaced batch.
    #[test]
    fn replacement_batch_counts_against_later_uses() {
        let mut pool = VolePool { consumed_count: 1, ..VolePool::default() };
        let (urgency, started_at) = (Urgency::Replacement, Instant::default());
        pool.insert_refill(1, Refill { count: 8, urgency, started_at, exchanges: Vec::new() });
        assert_eq!(pool.consumed_count, -7);
    }
}
