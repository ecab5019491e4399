//! How many attempts a call starts, and the budget that bounds them (S5, S6).
//!
//! A coordinator, a forwarding node and the SDK choose their targets differently, but all decide
//! with [`plan_attempts`] how many to start.

use std::time::Duration;

/// The default time within which a signature should reach its caller.
pub const DEFAULT_LATENCY_TARGET: Duration = Duration::from_millis(300);

/// The tokens of each bucket of an idle caller.
const MIN_CAPACITY: u32 = 16;

/// Why an attempt starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The call has just arrived.
    First,
    /// An attempt has failed.
    Failure,
    /// Each open attempt waits for a node that answers nothing.
    Silence,
    /// The open attempts are overdue, although their nodes answer probes.
    Slowness,
    /// A node has refused the only attempt as `overloaded`.
    Overload,
}

/// What is known about a call that has no open attempt which is on time.
#[derive(Clone, Copy, Debug)]
pub struct Situation {
    /// Why another attempt is needed.
    pub cause: Cause,
    /// The time since the call began.
    pub age: Duration,
    /// The time within which the call should end.
    pub latency_target: Duration,
    /// The expected duration of an attempt that succeeds.
    pub attempt_duration: Duration,
    /// The time that it takes to find that an attempt will not succeed.
    pub detection_time: Duration,
    /// The number of concurrent attempts of which one must succeed.
    pub full_width: u32,
}

/// Returns how many attempts to start now. [`AttemptBudget::record_attempt`] accounts for each.
///
/// Attempts run one after the other while a further one would still meet the latency target. The
/// last round that meets it tries every alternative.
pub fn plan_attempts(situation: &Situation, budget: &AttemptBudget) -> u32 {
    let Situation { cause, age, latency_target, attempt_duration, detection_time, full_width } =
        *situation;
    let bucket = Bucket::from(cause);
    let (token_count, capacity) = (budget.count_tokens(bucket), budget.get_capacity(bucket));
    let is_free = matches!(cause, Cause::First | Cause::Failure);
    if cause == Cause::Overload {
        return u32::from(token_count > 0 && age < latency_target / 2);
    }
    if token_count == 0 {
        return is_free.into();
    }
    let end = age + attempt_duration;
    let is_last_round = end <= latency_target && latency_target < end + detection_time;
    // Half of the tokens are kept for calls that need one attempt to succeed at all.
    let spare_count = (token_count - u32::from(!is_free)).saturating_sub(capacity / 2);
    if is_last_round { full_width.clamp(1, 1 + spare_count) } else { 1 }
}

/// Pays for one attempt. It goes back to the budget if that attempt wins.
#[derive(Debug)]
pub struct Token(Bucket);

#[derive(Clone, Copy, Debug)]
enum Bucket {
    Silence,
    Slowness,
    Overload,
}

impl From<Cause> for Bucket {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::First | Cause::Silence => Self::Silence,
            Cause::Failure | Cause::Slowness => Self::Slowness,
            Cause::Overload => Self::Overload,
        }
    }
}

impl Bucket {
    /// Returns the largest capacity, and the calls that earn one token.
    fn get_parameters(self) -> (u32, u32) {
        match self {
            Self::Silence => (256, 10),
            Self::Slowness => (32, 100),
            Self::Overload => (32, 10),
        }
    }
}

/// Token buckets that bound the attempts which lose to a fraction of the calls.
///
/// A busy node looks silent, so even hedges against silence have a budget.
#[derive(Debug)]
pub struct AttemptBudget {
    scale: u32,
    /// About the calls of the last second.
    recent_call_count: f32,
    /// By [`Bucket`]: the calls that must still start before it is full again.
    used_units: [u32; 3],
}

impl Default for AttemptBudget {
    fn default() -> Self {
        Self::with_scale(1)
    }
}

impl AttemptBudget {
    /// An idle caller earns tokens as if it made one call per this interval.
    pub const IDLE_CALL_INTERVAL: Duration = Duration::from_millis(10);

    /// Returns a full budget for a caller that has as many open calls as `scale` coordinators.
    pub fn with_scale(scale: u32) -> Self {
        Self { scale, recent_call_count: 0.0, used_units: [0; 3] }
    }

    /// Earns the tokens of `call_count` new calls.
    pub fn record_calls(&mut self, call_count: u32) {
        self.recent_call_count += call_count as f32;
        self.used_units = self.used_units.map(|used_count| used_count.saturating_sub(call_count));
    }

    /// Earns the tokens of the whole [`Self::IDLE_CALL_INTERVAL`]s in `elapsed`.
    pub fn record_time(&mut self, elapsed: Duration) {
        let interval_count = elapsed.div_duration_f64(Self::IDLE_CALL_INTERVAL) as u32;
        self.recent_call_count /= 1.0 + elapsed.as_secs_f32();
        for bucket in [Bucket::Silence, Bucket::Slowness, Bucket::Overload] {
            let max_used_count = self.get_capacity(bucket) * bucket.get_parameters().1;
            let used_count = &mut self.used_units[bucket as usize];
            *used_count = max_used_count.min(*used_count).saturating_sub(interval_count);
        }
    }

    /// Pays for the attempt at `index` of a plan. A call's first attempt is free, and so is the
    /// replacement of a failed one.
    pub fn record_attempt(&mut self, cause: Cause, index: u32) -> Option<Token> {
        let bucket = Bucket::from(cause);
        let is_free = index == 0 && matches!(cause, Cause::First | Cause::Failure);
        (!is_free).then(|| {
            self.used_units[bucket as usize] += bucket.get_parameters().1;
            Token(bucket)
        })
    }

    /// Takes back the token of the attempt that produced a call's result.
    pub fn refund_token(&mut self, Token(bucket): Token) {
        let used_count = &mut self.used_units[bucket as usize];
        *used_count = used_count.saturating_sub(bucket.get_parameters().1);
    }

    /// A bucket that is large against the traffic would let every call of a slow period multiply.
    fn get_capacity(&self, bucket: Bucket) -> u32 {
        (MIN_CAPACITY + self.recent_call_count as u32).min(bucket.get_parameters().0 * self.scale)
    }

    fn count_tokens(&self, bucket: Bucket) -> u32 {
        let spent_count = self.used_units[bucket as usize].div_ceil(bucket.get_parameters().1);
        self.get_capacity(bucket).saturating_sub(spent_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_situation(cause: Cause, age_ms: u64) -> Situation {
        Situation {
            cause,
            age: Duration::from_millis(age_ms),
            latency_target: DEFAULT_LATENCY_TARGET,
            attempt_duration: Duration::from_millis(80),
            detection_time: Duration::from_millis(100),
            full_width: 3,
        }
    }

    /// S5
    #[test]
    fn tries_every_alternative_only_in_the_last_round_that_meets_the_target() {
        for (cause, age_ms, expected_count) in [
            (Cause::Silence, 120, 1),
            (Cause::Silence, 121, 3),
            (Cause::Failure, 220, 3),
            (Cause::Slowness, 221, 1),
            (Cause::Overload, 149, 1),
            (Cause::Overload, 150, 0),
        ] {
            let count = plan_attempts(&build_situation(cause, age_ms), &AttemptBudget::default());
            assert_eq!(count, expected_count, "{cause:?} at {age_ms} ms");
        }
    }

    /// S6
    #[test]
    fn sizes_the_buckets_by_the_recent_calls() {
        let (mut budget, mut hedge_count) = (AttemptBudget::with_scale(8), 0);
        for _ in 0..100 {
            budget.record_calls(1);
            budget.record_time(Duration::from_millis(25));
            while plan_attempts(&build_situation(Cause::Silence, 0), &budget) > 0 {
                budget.record_attempt(Cause::Silence, 0);
                hedge_count += 1;
            }
        }
        assert!((60..100).contains(&hedge_count), "{hedge_count}");
    }

    /// S6
    #[test]
    fn bounds_only_the_attempts_that_lose() {
        for (cause, has_won, expected_count) in [
            (Cause::Silence, false, 256 + 1000),
            (Cause::Slowness, false, 32 + 100),
            (Cause::Overload, false, 32 + 1000),
            (Cause::Failure, false, 10_001 + 16 + 100),
            (Cause::Overload, true, 10_001),
        ] {
            let (mut budget, mut attempt_count) = (AttemptBudget::default(), 0);
            for _ in 0..=10_000 {
                budget.record_calls(1);
                for index in 0..plan_attempts(&build_situation(cause, 140), &budget) {
                    attempt_count += 1;
                    if let Some(token) = budget.record_attempt(cause, index).filter(|_| has_won) {
                        budget.refund_token(token);
                    }
                }
            }
            assert_eq!(attempt_count, expected_count, "{cause:?}");
        }
    }
}
