//! The protocol's counters of signing as Prometheus metrics.

use keymend_protocol::attempts::Cause;
use keymend_protocol::sign::{Method, Urgency};
use keymend_protocol::{Counter, DropCause, HedgeDeferral};
use prometheus_client::metrics::counter::{self, ConstCounter};
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

type CounterFamily = Family<Vec<(&'static str, &'static str)>, counter::Counter>;

pub(crate) fn register_signing_metrics(registry: &mut Registry, counters: &[(Counter, u64)]) {
    let [attempts, deferrals, forwards, refusals, drops, voles]: [CounterFamily; 6] =
        Default::default();
    let mut queue_us = 0;
    // Prometheus cannot see the increase with which a series starts.
    let initial = [
        Counter::Attempts(Method::Frost, Cause::First),
        Counter::DeferredHedges(HedgeDeferral::Congestion),
        Counter::Forwards(Cause::First),
        Counter::SignerRefusals("busy"),
        Counter::RequestedVoles(Urgency::Awaited),
        Counter::DroppedRequests(DropCause::QueueTimeout),
    ];
    for &(counter, value) in initial.map(|counter| (counter, 0)).iter().chain(counters) {
        let (family, labels) = match counter {
            Counter::Attempts(method, cause) => {
                (&attempts, vec![("method", method.get_label()), get_cause_label(cause)])
            }
            Counter::DeferredHedges(reason) => (&deferrals, vec![get_deferral_label(reason)]),
            Counter::Forwards(cause) => (&forwards, vec![get_cause_label(cause)]),
            Counter::SignerRefusals(reason) => (&refusals, vec![("reason", reason)]),
            Counter::DroppedRequests(cause) => (&drops, vec![get_drop_label(cause)]),
            Counter::RequestedVoles(urgency) => (&voles, vec![get_urgency_label(urgency)]),
            Counter::QueueMicroseconds => {
                queue_us = value;
                continue;
            }
        };
        family.get_or_create(&labels).inc_by(value);
    }
    registry.register("sign_attempts", "Signing attempts started as coordinator", attempts);
    registry.register("deferred_hedges", "Requests whose due hedge had to wait", deferrals);
    registry.register("forwarded_requests", "Requests sent to a holder", forwards);
    registry.register("signer_refusals", "Attempts that a signer refused", refusals);
    registry.register("requested_voles", "VOLEs requested for three-holder ECDSA", voles);
    registry.register("dropped_requests", "Signing requests without capacity or time", drops);
    let queue_time = ConstCounter::new(queue_us as f64 / 1e6);
    registry.register("sign_queue_seconds", "Time that admitted requests were queued", queue_time);
}

fn get_cause_label(cause: Cause) -> (&'static str, &'static str) {
    let value = match cause {
        Cause::First => "first",
        Cause::Failure => "failure",
        Cause::Silence => "silence",
        Cause::Slowness => "slowness",
        Cause::Overload => "overload",
    };
    ("cause", value)
}

fn get_deferral_label(reason: HedgeDeferral) -> (&'static str, &'static str) {
    let value = match reason {
        HedgeDeferral::Congestion => "congestion",
        HedgeDeferral::Unconfirmed => "unconfirmed",
        HedgeDeferral::Budget => "budget",
    };
    ("reason", value)
}

fn get_drop_label(cause: DropCause) -> (&'static str, &'static str) {
    let value = match cause {
        DropCause::QueueFull => "queue_full",
        DropCause::Speculative => "speculative",
        DropCause::QueueTimeout => "queue_timeout",
        DropCause::SignerOverload => "signer_overload",
        DropCause::Deadline => "deadline",
    };
    ("cause", value)
}

fn get_urgency_label(urgency: Urgency) -> (&'static str, &'static str) {
    let value = match urgency {
        Urgency::Surplus => "surplus",
        Urgency::Reserve => "reserve",
        Urgency::Replacement => "replacement",
        Urgency::Awaited => "awaited",
    };
    ("urgency", value)
}
