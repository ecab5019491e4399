//! What a node has done with signing requests, for its metrics and its log.

use std::collections::BTreeMap;

use crate::api::{Call, Request};
use crate::attempts::Cause;
use crate::schedule::RateLimiter;
use crate::sign::Method;
use crate::{Action, Context};

const LOGGED_REQUESTS_PER_SECOND: u32 = 10;

/// Something that a node counts from its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counter {
    /// The attempts that this node started as coordinator.
    Attempts(Method, Cause),
    /// The requests whose hedge was due and had to wait, by the first reason.
    DeferredHedges(HedgeDeferral),
    /// The times that this node forwarded a request to a holder.
    Forwards(Cause),
    /// The refusals that ended one of its attempts, by reason.
    SignerRefusals(&'static str),
    /// The signing requests that this node refused or abandoned for lack of capacity or time.
    DroppedRequests(DropCause),
    /// The VOLEs that this node requested for its pools.
    RequestedVoles(crate::sign::Urgency),
    /// The total time that admitted signing requests waited in the queue, in microseconds.
    QueueMicroseconds,
}

/// Why a coordinator starts no hedge beside a late attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HedgeDeferral {
    /// Any other attempt would be nearly as late.
    Congestion,
    /// A signer of the hedge has yet to answer a probe.
    Unconfirmed,
    /// The budget has too few tokens, or the key's holders have too many open fallbacks.
    Budget,
}

/// Why a coordinator dropped a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum DropCause {
    #[error("its queue is full")]
    QueueFull,
    #[error("a speculative attempt is not queued")]
    Speculative,
    #[error("the request waited too long in its queue")]
    QueueTimeout,
    #[error("the request cannot finish before its deadline")]
    Deadline,
    #[error("too many of the key's other holders are overloaded")]
    SignerOverload,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub(crate) values: BTreeMap<Counter, u64>,
    log_limiter: RateLimiter,
}

impl Context {
    pub(crate) fn add_count(&mut self, counter: Counter, amount: u64) {
        *self.counters.values.entry(counter).or_default() += amount;
    }

    /// Logs why `request` has failed or missed the latency target, within a rate limit.
    pub(crate) fn log_request(
        &mut self,
        request: &Request,
        call: &Call,
        describe_cause: impl FnOnce() -> String,
    ) {
        let now = self.get_now();
        if self.counters.log_limiter.try_acquire(now, LOGGED_REQUESTS_PER_SECOND).is_ok() {
            let (request_id, duration) = (request.item.request_id, call.get_age(now));
            self.actions.push_back(Action::LogRequest {
                request_id,
                duration,
                cause: describe_cause(),
            });
        }
    }
}
