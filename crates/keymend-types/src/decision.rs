//! Which attempt a call starts, and when it starts another (S5, S6).
//!
//! The SDK, a forwarding node and a coordinator have different plans, but all decide with
//! [`select_plan`] and [`decide_hedge`]. Predictions come from [`crate::response_time`].

use std::time::Duration;

/// A smaller delay of an attempt is jitter, however little slack its call has.
pub(crate) const MIN_HEDGE_MARGIN: Duration = Duration::from_millis(20);

/// One way to serve a call: a coordinator, or a signing method with its signers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// The number of round trips times the slowest member's response time, plus known queueing.
    pub duration: Duration,
    /// The work that it causes, or a rank of the caller. It decides among the timely plans.
    pub cost: u32,
    /// Decides among timely plans of equal `cost`. The lowest wins.
    pub load: Duration,
}

/// The time of a call.
#[derive(Clone, Copy, Debug)]
pub struct CallTime {
    /// The time since the call began, plus the time that its result needs to reach the caller.
    pub age: Duration,
    /// The time within which the call should end.
    pub latency_target: Duration,
}

impl CallTime {
    /// Returns the time until the call is late.
    pub fn get_remaining(self) -> Duration {
        self.latency_target.saturating_sub(self.age)
    }
}

/// Returns the cheapest of the timely `plans`: those that need at most half of the remaining time,
/// or at most 1.5 times as long as the fastest. The first wins a tie.
pub fn select_plan<T>(
    time: CallTime,
    plans: impl Iterator<Item = (T, Plan)> + Clone,
) -> Option<(T, Plan)> {
    let min_duration = plans.clone().map(|(_, plan)| plan.duration).min()?;
    let remaining = time.get_remaining();
    // A slower plan must not make a call late that the fastest one completes in time.
    let max_duration = match min_duration.saturating_add(min_duration / 2) {
        duration if min_duration <= remaining => duration.clamp(remaining / 2, remaining),
        duration => duration,
    };
    (plans.filter(|(_, plan)| plan.duration <= max_duration))
        .min_by_key(|(_, plan)| (plan.cost, plan.load))
}

/// What a call with open attempts does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hedge {
    /// No hedge is due before the delay has grown by this much, or the slack has shrunk by twice as much.
    Wait(Duration),
    /// Start the fallback.
    Start,
    /// Start the fallback and its alternatives, because a further hedge would be late.
    StartAll,
}

/// Decides whether to start a fallback that is predicted to take `fallback_duration`.
///
/// `delay` is the time by which the best open attempt is now predicted to end later than at its
/// start. An attempt may use a third of the slack, which leaves the rest for a fallback that also
/// fails and for the queue of the calls that fall back together.
pub fn decide_hedge(time: CallTime, delay: Duration, fallback_duration: Duration) -> Hedge {
    let slack = time.get_remaining().checked_sub(fallback_duration);
    let margin = match slack {
        Some(slack) => MIN_HEDGE_MARGIN.max(slack / 2),
        // The call is late in any case, so a hedge only has to complete it.
        None => fallback_duration.max(time.latency_target / 2),
    };
    match slack {
        _ if delay < margin => Hedge::Wait(margin - delay),
        Some(slack) if slack < MIN_HEDGE_MARGIN + fallback_duration => Hedge::StartAll,
        _ => Hedge::Start,
    }
}

/// A token bucket that bounds the cost of needless hedges to a fraction of the calls.
#[derive(Debug)]
pub struct HedgeBudget {
    max_cost: u32,
    /// The calls that pay for a hedge of cost 1.
    calls_per_cost: u32,
    /// About the calls of the last second.
    recent_call_count: f32,
    /// The calls that must still start before the bucket is full again.
    used_units: u32,
}

impl HedgeBudget {
    /// An idle caller earns tokens as if it made one call per this interval.
    pub const IDLE_CALL_INTERVAL: Duration = Duration::from_millis(10);
    /// The capacity of an idle caller.
    const MIN_CAPACITY: u32 = 16;

    /// Returns a full bucket. Its capacity follows the calls per second, up to `max_cost`.
    /// Ten calls pay for a hedge of cost 1.
    pub fn new(max_cost: u32) -> Self {
        Self { max_cost, calls_per_cost: 10, recent_call_count: 0.0, used_units: 0 }
    }

    /// Sets how many calls pay for a hedge of cost 1.
    pub fn with_calls_per_cost(self, calls_per_cost: u32) -> Self {
        Self { calls_per_cost, ..self }
    }

    /// Earns the tokens of `call_count` new calls.
    pub fn record_calls(&mut self, call_count: u32) {
        self.recent_call_count += call_count as f32;
        self.used_units = self.used_units.saturating_sub(call_count);
    }

    /// Earns the tokens of the whole [`Self::IDLE_CALL_INTERVAL`]s in `elapsed`.
    pub fn record_time(&mut self, elapsed: Duration) {
        let interval_count = elapsed.div_duration_f64(Self::IDLE_CALL_INTERVAL) as u32;
        self.recent_call_count /= 1.0 + elapsed.as_secs_f32();
        self.used_units = self.used_units.min(self.get_capacity()).saturating_sub(interval_count);
    }

    /// Pays for a hedge of `cost`, and returns false if the bucket has too few tokens.
    pub fn acquire_tokens(&mut self, cost: u32) -> bool {
        let used_units = self.used_units + cost * self.calls_per_cost;
        let is_affordable = used_units <= self.get_capacity();
        if is_affordable {
            self.used_units = used_units;
        }
        is_affordable
    }

    /// Takes back the tokens of a hedge that its call has needed.
    pub fn refund_tokens(&mut self, cost: u32) {
        self.used_units = self.used_units.saturating_sub(cost * self.calls_per_cost);
    }

    /// A bucket that is large against the traffic would let every call of a slow period multiply.
    fn get_capacity(&self) -> u32 {
        self.max_cost.min(Self::MIN_CAPACITY + self.recent_call_count as u32) * self.calls_per_cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(age_ms: u64) -> CallTime {
        CallTime { age: Duration::from_millis(age_ms), latency_target: Duration::from_millis(300) }
    }

    /// S5
    #[test]
    fn selects_the_cheapest_timely_plan() {
        // The first plan is the cheaper one.
        for (age_ms, durations_ms, expected_index) in [
            (0, [150, 5], 0),
            (0, [151, 5], 1),
            (200, [51, 5], 1),
            (0, [270, 180], 0),
            (0, [271, 180], 1),
            (0, [301, 280], 1),
            (300, [450, 300], 0),
            (300, [451, 300], 1),
        ] {
            let plans = (0..).zip(durations_ms).map(|(cost, duration_ms)| {
                let load = Duration::from_millis(1 - u64::from(cost));
                (cost, Plan { duration: Duration::from_millis(duration_ms), cost, load })
            });
            let (index, _) = select_plan(build_time(age_ms), plans).unwrap();
            assert_eq!(index, expected_index, "{durations_ms:?} at {age_ms} ms");
        }
    }

    /// S5
    #[test]
    fn hedges_after_a_third_of_the_slack() {
        for (age_ms, delay_ms, fallback_ms, expected) in [
            (89, 89, 30, Hedge::Wait(Duration::from_micros(1500))),
            (90, 90, 30, Hedge::Start),
            (100, 19, 180, Hedge::Wait(Duration::from_millis(1))),
            (100, 20, 180, Hedge::StartAll),
            (121, 179, 180, Hedge::Wait(Duration::from_millis(1))),
            (900, 149, 5, Hedge::Wait(Duration::from_millis(1))),
            (900, 150, 5, Hedge::Start),
        ] {
            let [delay, fallback] = [delay_ms, fallback_ms].map(Duration::from_millis);
            assert_eq!(decide_hedge(build_time(age_ms), delay, fallback), expected, "{age_ms} ms");
        }
    }

    /// S6
    #[test]
    fn sizes_the_budget_by_the_recent_calls() {
        let (mut budget, mut hedge_count) = (HedgeBudget::new(2048), 0);
        for _ in 0..100 {
            budget.record_calls(1);
            budget.record_time(Duration::from_millis(25));
            while budget.acquire_tokens(1) {
                hedge_count += 1;
            }
        }
        assert!((60..100).contains(&hedge_count), "{hedge_count}");
    }

    /// S6
    #[test]
    fn bounds_only_the_hedges_that_are_not_refunded() {
        for (cost, is_refunded, expected_count) in
            [(1, false, 256 + 1000), (4, false, (256 + 1000) / 4), (4, true, 10_001)]
        {
            let (mut budget, mut hedge_count) = (HedgeBudget::new(256), 0);
            for _ in 0..=10_000 {
                budget.record_calls(1);
                if budget.acquire_tokens(cost) {
                    hedge_count += 1;
                    budget.refund_tokens(cost * u32::from(is_refunded));
                }
            }
            assert_eq!(hedge_count, expected_count, "cost {cost}");
        }
    }
}
