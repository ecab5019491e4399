//! The hedges of a caller that delegates a call to a coordinator: the SDK or a forwarding node (S5, S6).

use std::time::Duration;

use crate::attempts::Cause;
use crate::decision::{CallTime, Hedge, HedgeBudget, MIN_HEDGE_MARGIN, decide_hedge};

/// A coordinator's delay occurs in the caller's round trip, and in 2 round trips to the signers.
pub const ROUND_TRIP_COUNT: u32 = 3;

/// The open attempts of one call.
#[derive(Clone, Copy, Debug)]
pub struct OpenAttempts {
    /// The smallest time by which one of their coordinators answers probes later than usual.
    pub response_delay: Duration,
    /// The same for the fallback's coordinator. A delay that both have is a stall of the caller or
    /// of the whole cluster, which a hedge would only prolong.
    pub fallback_delay: Duration,
    /// The time by which the latest attempt has exceeded the usual duration.
    pub overdue: Duration,
    /// How many times longer than a single request the call may take.
    pub batch_factor: u32,
}

/// Decides whether `attempts` need a fallback that takes `fallback_duration`, and returns the cause.
/// A [`Hedge::Wait`] has the time until the next decision, if no coordinator answers meanwhile.
pub fn decide_delegated_hedge(
    time: CallTime,
    attempts: OpenAttempts,
    fallback_duration: Duration,
) -> (Hedge, Cause) {
    let OpenAttempts { response_delay, fallback_delay, overdue, batch_factor } = attempts;
    let response_delay = response_delay.saturating_sub(fallback_delay);
    let jitter_margin = MIN_HEDGE_MARGIN.saturating_sub(response_delay);
    let node_wait = match decide_hedge(time, response_delay * ROUND_TRIP_COUNT, fallback_duration) {
        Hedge::Wait(margin) => jitter_margin.max(margin * 2 / (2 * ROUND_TRIP_COUNT + 1)),
        _ if !jitter_margin.is_zero() => jitter_margin,
        hedge => return (hedge, Cause::Silence),
    };
    // A responsive coordinator replaces slow signers itself, so while the fallback can be on time,
    // `overdue` counts half. An attempt then gets half of the time that remained at its start.
    let time = CallTime { age: time.age / batch_factor, ..time };
    let divisor = if fallback_duration <= time.get_remaining() { 2 } else { 1 };
    let hedge = match decide_hedge(time, overdue / (divisor * batch_factor), fallback_duration) {
        Hedge::Wait(wait) => Hedge::Wait(node_wait.min(wait * batch_factor)),
        hedge => hedge,
    };
    (hedge, Cause::Slowness)
}

/// Bounds the attempts that lose: to a tenth of the calls beside coordinators that answer probes
/// late, as a busy one does too, and to a hundredth beside responsive or overloaded ones.
#[derive(Debug)]
pub struct DelegationBudget([HedgeBudget; 2]);

impl Default for DelegationBudget {
    fn default() -> Self {
        Self::with_scale(1)
    }
}

impl DelegationBudget {
    /// Returns a full budget for a caller that has as many open calls as `scale` coordinators.
    pub fn with_scale(scale: u32) -> Self {
        Self([HedgeBudget::new(256 * scale), HedgeBudget::new(32 * scale).with_calls_per_cost(100)])
    }

    /// Earns the tokens of one new call.
    pub fn record_call(&mut self) {
        self.0.iter_mut().for_each(|bucket| bucket.record_calls(1));
    }

    /// See [`HedgeBudget::record_time`].
    pub fn record_time(&mut self, elapsed: Duration) {
        self.0.iter_mut().for_each(|bucket| bucket.record_time(elapsed));
    }

    /// Returns whether an attempt for `cause` may start, and pays for it.
    pub fn acquire_token(&mut self, cause: Cause) -> bool {
        self.find_bucket(cause).is_none_or(|bucket| bucket.acquire_tokens(1))
    }

    /// Takes back the token of the attempt that produced a call's result.
    pub fn refund_token(&mut self, cause: Cause) {
        self.find_bucket(cause).into_iter().for_each(|bucket| bucket.refund_tokens(1));
    }

    fn find_bucket(&mut self, cause: Cause) -> Option<&mut HedgeBudget> {
        match cause {
            Cause::First | Cause::Failure => None,
            Cause::Silence => Some(&mut self.0[0]),
            Cause::Slowness | Cause::Overload => Some(&mut self.0[1]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6: under an overload, every call passes through its last milliseconds of slack.
    #[test]
    fn ignores_the_jitter_of_probes_without_slack() {
        let [age, latency_target] = [290, 300].map(Duration::from_millis);
        for (delay_ms, expected) in
            [(19, Hedge::Wait(Duration::from_millis(1))), (20, Hedge::StartAll)]
        {
            let response_delay = Duration::from_millis(delay_ms);
            let attempts = OpenAttempts {
                response_delay,
                fallback_delay: Duration::ZERO,
                overdue: Duration::ZERO,
                batch_factor: 1,
            };
            let time = CallTime { age, latency_target };
            assert_eq!(decide_delegated_hedge(time, attempts, Duration::ZERO).0, expected);
        }
    }

    /// S5: each attempt usually takes 10 ms.
    #[test]
    fn hedges_a_silent_coordinator_earlier_than_a_responsive_one() {
        for (is_silent, batch_factor, expected) in [
            (true, 1, (42, Cause::Silence)),
            (true, 4, (42, Cause::Silence)),
            (false, 1, (150, Cause::Slowness)),
            (false, 4, (600, Cause::Slowness)),
        ] {
            let [usual, latency_target] = [10, 300].map(Duration::from_millis);
            let find_hedge = |age_ms| {
                let age = Duration::from_millis(age_ms);
                let (response_delay, overdue) =
                    (age * is_silent.into(), age.saturating_sub(usual * batch_factor));
                let attempts = OpenAttempts {
                    response_delay,
                    fallback_delay: Duration::ZERO,
                    overdue,
                    batch_factor,
                };
                let (hedge, cause) =
                    decide_delegated_hedge(CallTime { age, latency_target }, attempts, usual);
                (hedge == Hedge::Start).then_some((age_ms, cause))
            };
            assert_eq!((0..1000).find_map(find_hedge), Some(expected));
        }
    }
}
