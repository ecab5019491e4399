//! Work that a node continues later: after a delay, or after a computation on another thread.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::api::InspectionPage;
use crate::catalog::{CatalogResult, CatalogTimer};
use crate::erasure::ErasureResult;
use crate::health::HolderHistogram;
use crate::lifecycle::LifecycleResult;
use crate::link::{ChangeResult, LinkTimer};
use crate::list::CheckedKeys;
use crate::reconcile::{RecoveryResult, RecoveryTimer};
use crate::route::{Requester, RoutingResult, RoutingTimer};
use crate::sign::{SigningResult, SigningTimer};
use crate::sweep::SweepTimer;
use crate::{Action, Completion, Context, Instant, Job, LinkId, NodeId, Priority};

/// What a timer means, by the subsystem that started it.
pub(crate) enum Timer {
    Routing(RoutingTimer),
    Recovery(RecoveryTimer),
    Signing(SigningTimer),
    /// A slot in the window of dealings has become free.
    WaitingDealings,
    /// Sub-shares wait for the renewal of a link.
    HeldDealings,
    /// Listings wait for a slot.
    WaitingListings,
    /// The listing with this ID accepts no further scan.
    Listing(u64),
    /// The status poll with this ID asks its holders again.
    Poll(u64),
    Link(LinkTimer),
    Sweep(SweepTimer),
    Catalog(CatalogTimer),
    /// The state of a holder may have changed.
    HolderCounts,
    /// A new scheme needs its nonces or setups before the next tick.
    SigningSetup,
    /// A stage of the recovery may have ended.
    RecoveryReview,
}

/// The output of a job, by the subsystem that started it.
#[allow(clippy::large_enum_variant, reason = "a completion boxes it")]
pub(crate) enum JobResult {
    Routing(RoutingResult),
    Recovery(Box<RecoveryResult>),
    /// With the CPU time that the job counted as in the signing backlog.
    Signing(Duration, SigningResult),
    Lifecycle(Box<LifecycleResult>),
    Listing(CheckedKeys),
    Erasure(ErasureResult),
    Catalog(Box<CatalogResult>),
    Changes(LinkId, ChangeResult),
    /// The job has only freed memory.
    Freed,
    HolderCounts(BTreeMap<usize, HolderHistogram>),
    ReportPart(Requester, InspectionPage),
    /// The keys in which the sweep has found a corrupt share.
    Scrub(crate::scrub::ScrubResult),
}

/// Identifies a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimerId(Instant, u64);

#[derive(Default)]
pub(crate) struct Timers {
    pending: BTreeMap<TimerId, Timer>,
    created_count: u64,
}

impl Timers {
    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.pending.first_key_value().map(|(id, _)| id.0)
    }

    pub(crate) fn pop_due_timer(&mut self, now: Instant) -> Option<Timer> {
        Some(self.pending.first_entry().filter(|timer| timer.key().0 <= now)?.remove())
    }
}

impl Context {
    /// Returns `timer` to its subsystem after `delay`, and never within the current timeout.
    pub(crate) fn start_timer(&mut self, delay: Duration, timer: impl Into<Timer>) -> TimerId {
        self.timers.created_count += 1;
        let id = TimerId(
            self.get_now() + delay.max(Duration::from_micros(1)),
            self.timers.created_count,
        );
        self.timers.pending.insert(id, timer.into());
        id
    }

    /// Runs `work` on any thread, and returns its result to its subsystem. Any input can come first.
    pub(crate) fn start_job<T: Into<JobResult>>(
        &mut self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) {
        self.push_job(priority, None, work);
    }

    /// Like [`Self::start_job`], for a signing job that is too long for the event loop.
    pub(crate) fn start_pool_job(&mut self, work: impl FnOnce() -> JobResult + Send + 'static) {
        self.start_job(Priority::Signing, work);
        if let Some(Action::Compute(job)) = self.actions.back_mut() {
            job.needs_worker = true;
        }
    }

    /// Like [`Self::start_job`], for a background job that a message of `peer` causes.
    ///
    /// S6: while `peer` has too many unfinished jobs, this has the effect of a lost message.
    pub(crate) fn start_peer_job<T: Into<JobResult>>(
        &mut self,
        peer: NodeId,
        work: impl FnOnce() -> T + Send + 'static,
    ) {
        if self.has_job_capacity(peer) {
            *self.peer_job_counts.entry(peer).or_default() += 1;
            self.push_job(Priority::Background, Some(peer), work);
        }
    }

    fn push_job<T: Into<JobResult>>(
        &mut self,
        priority: Priority,
        peer: Option<NodeId>,
        work: impl FnOnce() -> T + Send + 'static,
    ) {
        let work = Box::new(move || Completion { result: Box::new(work().into()), peer });
        self.actions.push_back(Action::Compute(Job { priority, needs_worker: false, work }));
    }

    /// Does nothing if the timer has fired.
    pub(crate) fn cancel_timer(&mut self, id: TimerId) {
        self.timers.pending.remove(&id);
    }

    /// Returns whether [`Self::start_peer_job`] would start a job for `peer`.
    pub(crate) fn has_job_capacity(&self, peer: NodeId) -> bool {
        self.peer_job_counts.get(&peer).is_none_or(|count| *count < self.limits.jobs_per_peer)
    }
}

/// Limits a rate, and allows a burst of 20 ms of it.
#[derive(Default)]
pub(crate) struct RateLimiter {
    /// When the work admitted so far has been paid for.
    next_admission_ns: u64,
}

impl RateLimiter {
    const BURST_NS: u64 = 20_000_000;

    /// Admits one unit at `rate` per second, or returns a delay after which it will.
    pub(crate) fn try_acquire(&mut self, now: Instant, rate: u32) -> Result<(), Duration> {
        let now_ns = now.0.saturating_mul(1000);
        let backlog_ns = self.next_admission_ns.saturating_sub(now_ns);
        if backlog_ns > Self::BURST_NS {
            return Err(
                Duration::from_nanos(backlog_ns - Self::BURST_NS) + Duration::from_millis(1)
            );
        }
        self.next_admission_ns = now_ns + backlog_ns;
        self.consume_units(1, rate);
        Ok(())
    }

    /// Charges `unit_count` further units for the work that was just admitted.
    pub(crate) fn consume_units(&mut self, unit_count: usize, rate: u32) {
        self.next_admission_ns += unit_count as u64 * 1_000_000_000 / u64::from(rate.max(1));
    }

    /// Reverts the charge for one admitted unit that caused no work.
    pub(crate) fn refund_unit(&mut self, rate: u32) {
        let cost_ns = 1_000_000_000 / u64::from(rate.max(1));
        self.next_admission_ns = self.next_admission_ns.saturating_sub(cost_ns);
    }
}

/// A timeout of 4 times the recent duration of an operation, so that load does not cause retries.
pub(crate) struct AdaptiveTimeout {
    min: Duration,
    max: Duration,
    smoothed: Duration,
}

impl AdaptiveTimeout {
    pub(crate) fn new(min: Duration, max: Duration) -> Self {
        Self { min, max, smoothed: Duration::ZERO }
    }

    pub(crate) fn get(&self) -> Duration {
        (4 * self.smoothed).clamp(self.min, self.max)
    }

    pub(crate) fn record_sample(&mut self, duration: Duration) {
        self.smoothed = (7 * self.smoothed + duration.min(self.max)) / 8;
    }

    /// An operation took at least the whole timeout.
    pub(crate) fn record_timeout(&mut self) {
        self.record_sample(self.get());
    }
}
