//! R9: slows the background work that can wait, while signing waits for a core.
//!
//! Thread priorities cannot do that where other processes share the cores, because much of that work
//! runs on event loops. `journal/growth.md` has the measurements.

use std::time::Duration;

use crate::cluster::LayoutId;
use crate::{Context, Instant};

/// The level at which nothing is slowed.
const MAX_LEVEL: u32 = 1024;
/// The work always progresses.
const MIN_LEVEL: u32 = MAX_LEVEL / 32;
/// A wait that stays too long for this time has another cause, such as other programs. The minimum
/// then rises to [`LASTING_MIN_LEVEL`] within the same time again, so that a drain still ends.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(8);
const LASTING_MIN_LEVEL: u32 = MAX_LEVEL * 3 / 8;
/// A saturating wait of this many times the one before that rise is its result, and starts the timeout again.
const MAX_WAIT_GROWTH: u32 = 2;
/// A signature that takes longer, besides [`SIGNATURE_ROUND_TRIPS`] to the median peer, starts that
/// timeout again too. The minimum would otherwise saturate a machine that signing alone keeps busy.
const MAX_SIGNATURE_DURATION: Duration = Duration::from_millis(100);
const SIGNATURE_ROUND_TRIPS: u32 = 3;
/// Without signing for this long, nothing is slowed.
const SIGNING_MEMORY: Duration = Duration::from_secs(2);
/// A longer mean wait shows that about 70% of the cores are busy. That leaves room for the burst of
/// a failure, which the level follows only after a few samples.
const MAX_CORE_WAIT: Duration = Duration::from_micros(100);
/// A longer mean wait shows that no core is idle.
const SATURATED_CORE_WAIT: Duration = Duration::from_micros(400);
/// The time in which the level rises from 0 to its maximum.
const RISE_TIME: Duration = Duration::from_secs(8);
/// The same while keys move and the wait exceeds [`BUSY_CORE_WAIT`]. Half of a move's work follows
/// seconds after its start, so a fast rise would admit more than the remaining cores can do.
const BUSY_RISE_TIME: Duration = Duration::from_secs(64);
/// A longer mean wait shows that about half of the cores are busy.
const BUSY_CORE_WAIT: Duration = Duration::from_micros(15);

/// A level that rises additively and falls multiplicatively, like TCP's congestion window.
pub(crate) struct Throttle {
    level: u32,
    /// Smoothed over about 4 samples.
    core_wait: Duration,
    sampled_at: Instant,
    /// Since when `core_wait` has exceeded its limit, and no signature has been slow.
    congested_since: Option<Instant>,
    /// `core_wait` over about the last 32 samples in which the minimum was not raised.
    base_wait: Duration,
    /// The newest layout at the last sample.
    layout: Option<LayoutId>,
    /// Until then, there is signing to protect.
    active_until: Instant,
}

impl Default for Throttle {
    fn default() -> Self {
        let (core_wait, sampled_at, active_until) = Default::default();
        Self {
            level: MAX_LEVEL,
            core_wait,
            sampled_at,
            congested_since: None,
            base_wait: core_wait,
            layout: None,
            active_until,
        }
    }
}

impl Context {
    /// Notes that this node takes part in a signature.
    pub(crate) fn record_signing(&mut self) {
        self.throttle.active_until = self.get_now() + SIGNING_MEMORY;
    }

    /// Notes that this node has answered a request with a signature, `duration` after its client began.
    pub(crate) fn record_signature_duration(&mut self, duration: Duration) {
        if duration <= MAX_SIGNATURE_DURATION || self.throttle.congested_since.is_none() {
            return;
        }
        let peers = self.links.get_cell_peers().iter();
        let mut round_trips = Vec::from_iter(peers.filter_map(|id| self.links.get_round_trip(*id)));
        round_trips.sort_unstable();
        let round_trip = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        if duration > MAX_SIGNATURE_DURATION + SIGNATURE_ROUND_TRIPS * round_trip {
            self.throttle.congested_since = None;
        }
    }

    /// Adjusts the level to `core_wait`, the event loop's mean wait for a core since the last call.
    pub(crate) fn record_core_wait(&mut self, core_wait: Duration) {
        let (now, layout) = (self.get_now(), self.get_newest_layout_id());
        let Throttle { level, sampled_at, .. } = self.throttle;
        let core_wait = (3 * self.throttle.core_wait + core_wait.min(16 * MAX_CORE_WAIT)) / 4;
        let level = if self.is_layout_new() {
            MIN_LEVEL
        } else if core_wait > MAX_CORE_WAIT {
            (f64::from(level) * MAX_CORE_WAIT.div_duration_f64(core_wait).clamp(0.5, 0.95)) as u32
        } else {
            let is_busy =
                core_wait > BUSY_CORE_WAIT && self.cluster.get_active_layouts().count() > 1;
            let rise_time = if is_busy { BUSY_RISE_TIME } else { RISE_TIME };
            let rise = (now - sampled_at).div_duration_f64(rise_time).min(1.0);
            level + (f64::from(MAX_LEVEL) * rise).ceil() as u32
        };
        let base_wait = self.throttle.base_wait;
        let has_grown = core_wait > SATURATED_CORE_WAIT.max(MAX_WAIT_GROWTH * base_wait);
        let started_at = self
            .throttle
            .congested_since
            .filter(|since| !has_grown || now - *since <= CONGESTION_TIMEOUT);
        let congested_since = (core_wait > MAX_CORE_WAIT).then(|| started_at.unwrap_or(now));
        let overdue = (now - congested_since.unwrap_or(now)).saturating_sub(CONGESTION_TIMEOUT);
        let base_wait =
            if overdue.is_zero() { (31 * base_wait + core_wait) / 32 } else { base_wait };
        let progress = overdue.div_duration_f64(CONGESTION_TIMEOUT).min(1.0);
        let min_level = MIN_LEVEL.max((f64::from(LASTING_MIN_LEVEL) * progress) as u32);
        let level = level.clamp(min_level, MAX_LEVEL);
        self.throttle = Throttle {
            level,
            core_wait,
            sampled_at: now,
            congested_since,
            base_wait,
            layout,
            ..self.throttle
        };
    }

    /// Returns the part of the full speed, from 1/32 to 1, at which optional work may run.
    pub(crate) fn get_background_share(&self) -> f64 {
        let level = match self.get_now() < self.throttle.active_until {
            true if self.is_layout_new() => MIN_LEVEL,
            true => self.throttle.level,
            false => MAX_LEVEL,
        };
        f64::from(level) / f64::from(MAX_LEVEL)
    }

    /// Returns the event loop's recent mean wait for a core, up to 16 times [`MAX_CORE_WAIT`].
    pub(crate) fn get_core_wait(&self) -> Duration {
        self.throttle.core_wait
    }

    /// Returns whether work that has no rate, and that nothing waits for, may start.
    pub(crate) fn has_spare_cores(&self) -> bool {
        self.get_background_share() >= 0.5
    }

    /// Returns whether this node signs, and any further work would delay that.
    pub(crate) fn is_machine_saturated(&self) -> bool {
        self.throttle.core_wait > SATURATED_CORE_WAIT && self.get_now() < self.throttle.active_until
    }

    /// Returns the rate that replaces `rate` at present. It is 0 only if `rate` is.
    pub(crate) fn throttle_rate(&self, rate: u32) -> u32 {
        (f64::from(rate) * self.get_background_share()).ceil() as u32
    }

    /// Returns the interval that replaces `interval` at present.
    pub(crate) fn throttle_interval(&self, interval: Duration) -> Duration {
        interval.div_f64(self.get_background_share())
    }

    /// A new layout gives all nodes work at once, so that work starts slowly.
    fn is_layout_new(&self) -> bool {
        self.throttle.layout.is_some_and(|layout| Some(layout) != self.get_newest_layout_id())
    }

    fn get_newest_layout_id(&self) -> Option<LayoutId> {
        self.cluster.get_newest_layout().map(|placement| placement.get_id())
    }
}
