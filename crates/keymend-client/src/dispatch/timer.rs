//! When the open attempts of a request are checked, and when they need a hedge (S5).

use std::time::Duration;

use keymend_types::api::{Operation, Request};
use keymend_types::attempts::Cause;
use keymend_types::decision::{CallTime, Hedge};
use keymend_types::delegation::{OpenAttempts, decide_delegated_hedge};

use crate::Client;
use crate::endpoint::Prediction;
use crate::routing::Route;

/// A request in flight probes its node after this long without any answer from that node.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(15);
/// The same for a request that is not hedged or is already late. Under overload, frequent checks of
/// all the late requests would exhaust the client's CPU.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A batch may take as long as one more single request for this many items.
const ITEMS_PER_DURATION: u32 = 16;

/// The timing of one request's checks and hedges.
#[derive(Clone, Copy)]
pub(crate) struct HedgeTimer {
    /// Creations and refreshes are never hedged (L2); listings are too costly to duplicate.
    pub(crate) is_hedged: bool,
    /// How many times longer than a single request this one may take.
    pub(super) batch_factor: u32,
    latency_target: Duration,
}

impl HedgeTimer {
    pub(crate) fn new(client: &Client, request: &Request, is_combined: bool) -> Self {
        let operation = &request.item.operation;
        let item_count = if is_combined { 1 } else { 1 << request.proof.len() };
        Self {
            is_hedged: matches!(operation, Operation::Sign(_)) || operation.is_key_read(),
            batch_factor: 1 + item_count / ITEMS_PER_DURATION,
            latency_target: client.latency_target,
        }
    }

    pub(crate) fn get_check_interval(self, age: Duration) -> Duration {
        match self.is_hedged && age <= self.latency_target {
            true => SLOW_CHECK_INTERVAL.min(CHECK_INTERVAL * self.batch_factor),
            false => SLOW_CHECK_INTERVAL,
        }
    }

    /// Decides for a request of this `age`, whose latest attempt started `elapsed` ago. `nodes`
    /// have its open attempts, which take `usual` for a single request. `fallback` is the best next one.
    pub(crate) fn decide_hedge(
        self,
        [age, elapsed]: [Duration; 2],
        nodes: &[Prediction],
        usual: Duration,
        fallback: Option<&Route>,
    ) -> (Hedge, Cause) {
        let response_delay = nodes.iter().map(Prediction::get_delay).min().unwrap_or_default();
        let fallback_delay = fallback.map_or(Duration::ZERO, |route| route.delay);
        // A hedge would have this delay too, as in the queue of the client's own link.
        let common_delay = response_delay.min(fallback_delay);
        let attempts = OpenAttempts {
            response_delay,
            fallback_delay,
            overdue: elapsed.saturating_sub(usual * self.batch_factor + common_delay),
            batch_factor: self.batch_factor,
        };
        let time = CallTime { age, latency_target: self.latency_target };
        decide_delegated_hedge(time, attempts, fallback.map_or(usual, |route| route.duration))
    }
}
