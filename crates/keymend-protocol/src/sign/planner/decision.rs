//! Whether a request starts another attempt (S5, S6). The decision is a pure function of measurements.

use std::time::Duration;

use crate::HedgeDeferral;
use crate::decision::{CallTime, Hedge, decide_hedge};
use crate::sign::Method;

/// The pairs that can join the coordinator.
pub(super) const PAIR_COUNT: u32 = 6;
/// The pairs among 3 holders. One of them succeeds even if a second holder is faulty.
const REMAINING_PAIR_COUNT: u32 = 3;
const MAX_COST: u32 = Method::EcdsaThree.get_cost();

/// A request, and the best plan for its next attempt.
#[derive(Clone, Copy, Debug)]
pub(super) struct RequestView {
    pub(super) time: CallTime,
    /// How late the best open attempt is. `None` if there is none, or if one has just failed.
    pub(super) delay: Option<Duration>,
    /// Whether a signer's response time explains `delay`. Probes have then cleared the plan's signers.
    pub(super) has_late_signer: bool,
    /// Whether exactly 2 holders are silent. A late attempt with one of them gets no margin.
    pub(super) has_silent_pair: bool,
    /// The plan's predicted duration, with the queue of the requests that would fall back together.
    pub(super) duration: Duration,
    /// The part of the plan's duration that is measured, and is not its round trips.
    pub(super) congestion: Duration,
    /// Whether each of the plan's signers has just sent a message.
    pub(super) is_confirmed: bool,
    /// Whether the latest failure or stall has identified a faulty signer.
    pub(super) has_culprit: bool,
    /// The failures and stalls that identified no signer. From 2 on, no quorum is more likely to
    /// succeed than another, so the next attempt starts on all signer pairs.
    pub(super) unattributed_count: u32,
    /// The plan's [`Method::get_cost`].
    pub(super) cost: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    /// Start this many attempts, each with other signers.
    Start(u32),
    /// No hedge is due before the delay has grown by this much.
    Wait(Duration),
    /// A hedge is due, but would only add load.
    Defer(HedgeDeferral),
}

pub(super) fn decide_attempt(view: &RequestView) -> Decision {
    let RequestView {
        time,
        delay,
        has_late_signer,
        has_silent_pair,
        duration,
        congestion,
        is_confirmed,
        has_culprit,
        unattributed_count,
        cost,
    } = *view;
    // A cheaper hedge starts earlier.
    let weight = (MAX_COST / cost).min(3);
    let full_width = if has_culprit { REMAINING_PAIR_COUNT } else { PAIR_COUNT };
    match (decide_hedge(time, delay.map_or(Duration::MAX, |delay| delay * weight), duration), delay)
    {
        (Hedge::Wait(margin), _) if !(has_silent_pair && has_late_signer) => {
            Decision::Wait(margin / weight)
        }
        // A stall of this node, or of every holder, makes all attempts late at once.
        (_, Some(delay)) if congestion * (2 - u32::from(has_late_signer)) > delay => {
            Decision::Defer(HedgeDeferral::Congestion)
        }
        (_, Some(_)) if !is_confirmed => Decision::Defer(HedgeDeferral::Unconfirmed),
        (Hedge::StartAll, _)
            if delay.map_or(has_culprit, |_| !has_late_signer) && 4 * congestion <= duration =>
        {
            Decision::Start(full_width)
        }
        (_, None) if !has_culprit && unattributed_count >= 2 => Decision::Start(full_width),
        _ => Decision::Start(1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S5, S6
    #[test]
    fn hedges_only_a_late_attempt_and_only_with_prompt_signers() {
        use Decision::{Defer, Start, Wait};
        let from_ms = Duration::from_millis;
        for (age_ms, delay_ms, duration_ms, congestion_ms, is_confirmed, expected) in [
            (0, None, 200, 0, false, Start(1)),
            (60, Some(90), 20, 0, true, Wait(from_ms(20))),
            (60, Some(90), 80, 0, true, Start(1)),
            (60, Some(90), 80, 60, true, Defer(HedgeDeferral::Congestion)),
            (60, Some(90), 80, 0, false, Defer(HedgeDeferral::Unconfirmed)),
            (130, Some(50), 80, 0, true, Start(PAIR_COUNT)),
            (130, Some(90), 80, 40, true, Start(1)),
        ] {
            let view = RequestView {
                time: CallTime { age: from_ms(age_ms), latency_target: from_ms(300) },
                delay: delay_ms.map(from_ms),
                duration: from_ms(duration_ms),
                congestion: from_ms(congestion_ms),
                is_confirmed,
                has_culprit: false,
                has_late_signer: false,
                has_silent_pair: false,
                unattributed_count: 0,
                cost: MAX_COST,
            };
            assert_eq!(decide_attempt(&view), expected, "{view:?}");
        }
    }
}
