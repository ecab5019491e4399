//! Exponential backoff for sets of signers whose attempts fail without an identified culprit (S5).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;

/// The suspended sets of signers. The first suspension lasts `MIN_MS`, and each consecutive one
/// twice as long as the last, up to `MAX_MS`. So a suspension is proportional to its fault.
pub(super) struct Suspensions<K, const MIN_MS: u64, const MAX_MS: u64> {
    /// The end and the duration of each set's latest suspension.
    entries: BTreeMap<K, (Instant, Duration)>,
}

impl<K, const MIN_MS: u64, const MAX_MS: u64> Default for Suspensions<K, MIN_MS, MAX_MS> {
    fn default() -> Self {
        Self { entries: BTreeMap::new() }
    }
}

impl<K: Ord, const MIN_MS: u64, const MAX_MS: u64> Suspensions<K, MIN_MS, MAX_MS> {
    const MAX_DURATION: Duration = Duration::from_millis(MAX_MS);

    pub(super) fn is_suspended(&self, now: Instant, signers: &K) -> bool {
        self.entries.get(signers).is_some_and(|(ends_at, _)| now < *ends_at)
    }

    /// Suspends `signers`. The failures of concurrent attempts count once.
    pub(super) fn record_failure(&mut self, now: Instant, signers: K) {
        self.record_trial(now, &signers);
        let duration = Duration::from_millis(MIN_MS);
        self.entries.entry(signers).or_insert((now + duration, duration));
    }

    /// If `signers` have not succeeded since a suspension that has ended, starts the next one.
    pub(super) fn record_trial(&mut self, now: Instant, signers: &K) {
        if let Some((ends_at, duration)) = self.entries.get_mut(signers)
            && now >= *ends_at
        {
            *duration = (2 * *duration).min(Self::MAX_DURATION);
            *ends_at = now + *duration;
        }
    }

    pub(super) fn record_success(&mut self, signers: &K) {
        self.entries.remove(signers);
    }

    /// Removes the sets that have had no suspension for `MAX_MS`.
    pub(super) fn remove_expired_entries(&mut self, now: Instant) {
        self.entries.retain(|_, (ends_at, _)| now < *ends_at + Self::MAX_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_the_duration_up_to_the_limit_until_a_success() {
        let mut suspensions = Suspensions::<(), 10, 40>::default();
        let mut trial_times_ms = Vec::new();
        for time_ms in 0..200 {
            let now = Instant(1000 * time_ms);
            if time_ms == 160 {
                suspensions.record_success(&());
            }
            suspensions.remove_expired_entries(now);
            if !suspensions.is_suspended(now, &()) {
                trial_times_ms.push(time_ms);
            }
            suspensions.record_failure(now, ());
        }
        assert_eq!(trial_times_ms, [0, 10, 30, 70, 110, 150, 160, 170, 190]);
    }
}
