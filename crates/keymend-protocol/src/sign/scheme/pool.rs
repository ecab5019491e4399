//! The two ends of a nonce pool: one per signer, coordinator process and curve (S1, S2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::frost::{Nonce, NonceCommitment};

use crate::Instant;

/// The commitments that an idle pool holds. Four nonces share one field inversion.
const IDLE_COUNT: usize = 4;
/// The fewest commitments that replenish a pool in use.
const MIN_REFILL_COUNT: usize = 8;
/// The most commitments that a coordinator holds or awaits.
const MAX_COMMITMENT_COUNT: usize = 1024;
/// The most nonces that a signer keeps. The excess covers attempts and messages in transit.
const MAX_NONCE_COUNT: usize = 3 * MAX_COMMITMENT_COUNT;
/// A pool holds what was used in 1 to 2 half-lives, which covers the round trip of a refill.
const DEMAND_HALF_LIFE: Duration = Duration::from_millis(100);
/// S9: a signer erases a nonce after 1 to 2 of these periods.
const NONCE_PERIOD: Duration = Duration::from_secs(25 * 60);
/// A coordinator drops a commitment after 1 to 2 of these, and so before its nonce expires.
const COMMITMENT_PERIOD: Duration = Duration::from_secs(10 * 60);

/// Every ID below `next_id` was issued before `time`.
#[derive(Default)]
struct Checkpoint {
    time: Instant,
    next_id: u64,
}

impl Checkpoint {
    /// Once per `period`, takes a new checkpoint and returns the `next_id` of the previous one.
    fn advance_period(&mut self, now: Instant, period: Duration, next_id: u64) -> Option<u64> {
        (now - self.time >= period)
            .then(|| std::mem::replace(self, Self { time: now, next_id }).next_id)
    }
}

/// The signer's end: secret nonces, in memory only.
#[derive(Default)]
pub(super) struct NoncePool {
    /// Each with the time at which it was issued.
    nonces: BTreeMap<u64, (Instant, Nonce)>,
    next_id: u64,
    /// Nonces with a lower ID may have been evicted.
    eviction_limit: u64,
    checkpoint: Checkpoint,
    /// The nonces that jobs are generating.
    pub(super) pending_count: usize,
}

/// Why [`NoncePool::take_nonce`] failed.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum NonceError {
    /// The request is a duplicate or a replay.
    Consumed,
    /// The nonce was evicted or never issued.
    Unknown,
}

impl NoncePool {
    /// Returns how many of `count` requested nonces may be generated (S6).
    pub(super) fn reserve_nonces(&mut self, count: usize) -> usize {
        // R9: an idle coordinator repeats a late request. Those jobs would starve all background jobs.
        if count == IDLE_COUNT && self.pending_count > 0 {
            return 0;
        }
        let count = count.min(MAX_COMMITMENT_COUNT - self.pending_count);
        self.pending_count += count;
        count
    }

    /// Adds reserved nonces, evicts the oldest beyond the limit, and returns the first new ID.
    pub(super) fn insert_nonces(&mut self, now: Instant, nonces: Vec<Nonce>) -> u64 {
        let first_id = self.next_id;
        self.next_id += nonces.len() as u64;
        self.pending_count -= nonces.len();
        self.nonces.extend((first_id..).zip(nonces.into_iter().map(|nonce| (now, nonce))));
        while self.nonces.len() > MAX_NONCE_COUNT
            && let Some((id, _)) = self.nonces.pop_first()
        {
            self.eviction_limit = id + 1;
        }
        first_id
    }

    /// S9: erases the nonces that have been unused for a whole period.
    pub(super) fn expire_nonces(&mut self, now: Instant) {
        if let Some(limit) = self.checkpoint.advance_period(now, NONCE_PERIOD, self.next_id) {
            self.nonces.retain(|id, _| *id >= limit);
            self.eviction_limit = self.eviction_limit.max(limit);
        }
    }

    /// S9: erases the nonces that are older than `max_age`. If there were any, returns the lowest valid ID.
    pub(super) fn evict_old_nonces(&mut self, now: Instant, max_age: Duration) -> Option<u64> {
        let mut next_id = None;
        while let Some(oldest) = self.nonces.first_entry()
            && now - oldest.get().0 > max_age
        {
            self.eviction_limit = oldest.remove_entry().0 + 1;
            next_id = Some(self.eviction_limit);
        }
        next_id
    }

    /// Erases every nonce. Their IDs are never issued again.
    pub(super) fn evict_nonces(&mut self) {
        self.nonces.clear();
        self.eviction_limit = self.next_id;
    }

    /// Like [`Self::evict_nonces`], for a caller that also discards the results of unfinished jobs.
    pub(super) fn reset_pool(&mut self) {
        self.evict_nonces();
        self.pending_count = 0;
    }

    /// S1: removes the nonce before anything is computed from it.
    pub(super) fn take_nonce(&mut self, id: u64) -> Result<Nonce, NonceError> {
        let was_issued = (self.eviction_limit..self.next_id).contains(&id);
        self.nonces.remove(&id).map(|(_, nonce)| nonce).ok_or(match was_issued {
            true => NonceError::Consumed,
            false => NonceError::Unknown,
        })
    }
}

/// The coordinator's end: public commitments, in a quantity that follows the demand.
#[derive(Default)]
pub(super) struct CommitmentPool {
    /// Batches can arrive in any order.
    commitments: BTreeMap<u64, NonceCommitment>,
    /// Lower IDs are never accepted, so a duplicated message cannot restore a used commitment.
    next_usable_id: u64,
    checkpoint: Checkpoint,
    requested_count: usize,
    /// When `requested_count` is presumed lost.
    request_deadline: Instant,
    recent_use_count: usize,
    decayed_at: Instant,
    /// The signing IDs of the requests that found the pool empty.
    waiters: BTreeSet<u64>,
}

impl CommitmentPool {
    pub(super) fn is_empty(&self) -> bool {
        self.commitments.is_empty()
    }

    pub(super) fn take_commitment(&mut self, now: Instant) -> Option<(u64, NonceCommitment)> {
        let (id, commitment) = self.commitments.pop_first()?;
        self.next_usable_id = id.saturating_add(1);
        self.decay_demand(now);
        self.recent_use_count += 1;
        Some((id, commitment))
    }

    /// Forgets the commitments that have been unused for a whole period.
    pub(super) fn expire_commitments(&mut self, now: Instant) {
        let next_id = self.commitments.last_key_value().map_or(0, |(id, _)| id.saturating_add(1));
        if let Some(limit) = self.checkpoint.advance_period(now, COMMITMENT_PERIOD, next_id) {
            self.remove_commitments(limit);
        }
    }

    /// Forgets the commitments below `next_id`.
    pub(super) fn remove_commitments(&mut self, next_id: u64) {
        self.commitments.retain(|id, _| *id >= next_id);
    }

    /// Forgets the commitments, which the signer no longer honours.
    pub(super) fn discard_commitments(&mut self) {
        self.commitments.clear();
        self.requested_count = 0;
    }

    pub(super) fn add_waiter(&mut self, signing_id: u64) {
        if self.waiters.len() < MAX_COMMITMENT_COUNT {
            self.waiters.insert(signing_id);
        }
    }

    /// Removes the oldest waiter, if there is a commitment for it.
    pub(super) fn pop_waiter(&mut self) -> Option<u64> {
        if self.is_empty() { None } else { self.waiters.pop_first() }
    }

    /// Returns how many commitments to request now. They count as requested for `timeout`.
    pub(super) fn plan_refill(&mut self, now: Instant, timeout: Duration) -> Option<usize> {
        if now >= self.request_deadline {
            self.requested_count = 0;
        }
        self.decay_demand(now);
        let demand = self.recent_use_count + self.waiters.len();
        let supply = self.commitments.len() + self.requested_count;
        let deficit = (IDLE_COUNT + demand).checked_sub(supply).filter(|deficit| *deficit > 0)?;
        let batch_size = if demand == 0 { IDLE_COUNT } else { MIN_REFILL_COUNT.max(demand / 4) };
        let count = deficit.max(batch_size).next_multiple_of(IDLE_COUNT);
        let count = count.min(MAX_COMMITMENT_COUNT.saturating_sub(supply));
        if count < IDLE_COUNT {
            return None;
        }
        if self.requested_count == 0 {
            self.request_deadline = now + timeout;
        }
        self.requested_count += count;
        Some(count)
    }

    /// Adds commitments with consecutive IDs. The rest of the requested ones get `timeout` again.
    pub(super) fn insert_commitments(
        &mut self,
        now: Instant,
        timeout: Duration,
        first_id: u64,
        commitments: Vec<NonceCommitment>,
    ) {
        self.requested_count = self.requested_count.saturating_sub(commitments.len());
        self.request_deadline = now + timeout;
        let capacity = MAX_COMMITMENT_COUNT - self.commitments.len();
        let usable =
            (first_id..u64::MAX).zip(commitments).filter(|(id, _)| *id >= self.next_usable_id);
        self.commitments.extend(usable.take(capacity));
    }

    fn decay_demand(&mut self, now: Instant) {
        let halving_count = (now - self.decayed_at).as_micros() / DEMAND_HALF_LIFE.as_micros();
        if halving_count > 0 {
            self.recent_use_count >>= halving_count.min(31);
            self.decayed_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::Curve;
    use keymend_crypto::frost::generate_nonces;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(100);

    fn generate_batch(count: usize) -> (Vec<Nonce>, Vec<NonceCommitment>) {
        generate_nonces(Curve::Ed25519, count, &mut ChaCha20Rng::seed_from_u64(1))
            .into_iter()
            .unzip()
    }

    /// S1, S6
    #[test]
    fn releases_each_nonce_once_and_evicts_oldest() {
        let mut pool = NoncePool::default();
        for _ in 0..4 {
            let count = pool.reserve_nonces(usize::from(u16::MAX));
            assert_eq!((count, pool.reserve_nonces(1)), (MAX_COMMITMENT_COUNT, 0));
            pool.insert_nonces(Instant(0), generate_batch(count).0);
        }
        assert_eq!(pool.nonces.len(), MAX_NONCE_COUNT);
        let last_id = pool.next_id - 1;
        assert!(pool.take_nonce(last_id).is_ok());
        assert_eq!(pool.take_nonce(last_id).err(), Some(NonceError::Consumed));
        assert_eq!(pool.take_nonce(0).err(), Some(NonceError::Unknown));
        assert_eq!(pool.take_nonce(last_id + 1).err(), Some(NonceError::Unknown));
    }

    #[test]
    fn ignores_used_commitments_in_duplicated_batch() {
        let (mut pool, now) = (CommitmentPool::default(), Instant(0));
        let mut used_ids = Vec::new();
        for _ in 0..4 {
            pool.insert_commitments(now, TIMEOUT, 7, generate_batch(3).1);
            used_ids.extend(pool.take_commitment(now).map(|(id, _)| id));
        }
        assert_eq!(used_ids, [7, 8, 9]);
    }

    #[test]
    fn sizes_refill_by_demand_and_repeats_lost_request() {
        let (mut pool, now) = (CommitmentPool::default(), Instant(0));
        assert_eq!(pool.plan_refill(now, TIMEOUT), Some(IDLE_COUNT));
        assert_eq!(pool.plan_refill(now, TIMEOUT), None);
        assert_eq!(pool.plan_refill(now + TIMEOUT, TIMEOUT), Some(IDLE_COUNT));
        (0..500).for_each(|signing_id| pool.add_waiter(signing_id));
        assert_eq!(pool.plan_refill(now + TIMEOUT, TIMEOUT), Some(500));
        (500..5000).for_each(|signing_id| pool.add_waiter(signing_id));
        assert_eq!(pool.plan_refill(now + TIMEOUT, TIMEOUT), Some(MAX_COMMITMENT_COUNT - 504));
    }
}
