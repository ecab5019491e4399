//! Limits the open single calls of a client that lacks CPU time (S6).
//!
//! A runtime serves its tasks in order of arrival, and each open call adds timers to it. So once it is
//! behind, every call is late, and no node sees that queue. The excess waits here instead, before it is
//! signed or sent. `journal/client-admission.md` has the measurements.
//!
//! The window applies only once both the runtime's timers and the calls are late. Latency alone is no
//! evidence, because a slow network or a fault raises it too. Each waiting call starts after a bounded
//! part of its timeout. Only behind a long and standing backlog is a new one refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keymend_types::KeyId;
use keymend_types::api::{ErrorCode, Item, RequestError, Response};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::pacing::MAX_WAITING_COUNT;
use crate::{Client, Error, Result};

/// The smallest window. The runtime's lag is sampled from half as many open calls on.
const MIN_CALL_COUNT: usize = 128;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The mean delay of a timer from which the runtime counts as behind. An idle one has about 1 ms.
const MAX_LAG: Duration = Duration::from_millis(5);
/// Longer delays count as this one, so that an occasional pause of the process stays below `MAX_LAG`.
const MAX_LAG_SAMPLE: Duration = Duration::from_millis(10);
/// The window applies for this long after the latest congestion.
const LIMIT_DURATION: Duration = Duration::from_secs(1);
/// The time constant of the rate at which calls end.
const SMOOTHING_TIME: Duration = Duration::from_millis(400);
/// The window holds the calls that end within the latency target divided by this. By Little's law, that
/// is their mean latency while it is full.
const WINDOW_LATENCY_DIVISOR: u32 = 3;
/// The window holds at least the calls that end within this multiple of the shortest call duration.
const MIN_DURATION_FACTOR: f32 = 1.5;
/// The shortest call duration is measured anew after this time.
const MIN_DURATION_LIFETIME: Duration = Duration::from_secs(10);
/// A call starts regardless of the window after it has waited for its timeout divided by this.
const MAX_WAIT_DIVISOR: u32 = 2;
/// A call is late after it has waited for the latency target divided by this.
const FRESH_WAIT_DIVISOR: u32 = 6;
/// Late calls start only while less than this part of the window is in use.
const LATE_WINDOW_SHARE: f32 = 0.75;
/// While the window does not apply, this many more start. All at once would put the runtime behind again.
const LATE_CALLS_PER_SAMPLE: usize = 32;
/// A backlog whose first call has waited for this long is an overload, and no longer one burst of calls.
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);

/// The time at which an open call leaves the window, and a serial number. A late call probably waits
/// for a fault or for an overloaded key, and must not block the calls of other keys.
type CallId = (Instant, u64);

/// The open and the waiting single calls of one client.
#[derive(Default)]
pub(crate) struct CallAdmission {
    open_calls: BTreeSet<CallId>,
    next_serial: u64,
    /// The size of the window, and the time from which it decays.
    window: Option<(f32, Instant)>,
    /// The shortest recent duration of a successful call, without its wait, and the time of that call.
    min_duration: Option<(Duration, Instant)>,
    limited_until: Option<Instant>,
    /// The calls that can still be on time. They are served round-robin over their keys.
    fresh_calls: BTreeMap<Option<KeyId>, VecDeque<WaitingCall>>,
    /// The keys of `fresh_calls`, in serving order.
    key_order: VecDeque<Option<KeyId>>,
    late_calls: VecDeque<WaitingCall>,
    succeeded_at: Option<Instant>,
    /// It ends early with the runtime of the caller that started it.
    monitor: Option<JoinHandle<()>>,
}

struct WaitingCall {
    started: Instant,
    latency_target: Duration,
    reply: oneshot::Sender<CallId>,
}

/// Counts a call as open until it is dropped.
struct CallPermit<'a>(&'a Client, CallId);

impl Drop for CallPermit<'_> {
    fn drop(&mut self) {
        let (mut admission, now) = (self.0.shared.admission.lock(), Instant::now());
        let min_duration = admission.min_duration.map_or(Duration::ZERO, |(duration, _)| duration);
        let increase = (self.0.latency_target / WINDOW_LATENCY_DIVISOR)
            .max(min_duration.mul_f32(MIN_DURATION_FACTOR))
            .div_duration_f32(SMOOTHING_TIME);
        admission.window = Some((admission.get_window_size(now) + increase, now));
        admission.open_calls.remove(&self.1);
        admission.start_waiting_calls(now);
    }
}

impl CallAdmission {
    fn get_window_size(&self, now: Instant) -> f32 {
        let (size, updated_at) = self.window.unwrap_or((0.0, now));
        size * (-(now - updated_at).div_duration_f32(SMOOTHING_TIME)).exp()
    }

    fn record_call_duration(&mut self, now: Instant, duration: Duration) {
        self.succeeded_at = Some(now);
        let is_replaced = |(minimum, measured_at)| {
            duration <= minimum || now - measured_at >= MIN_DURATION_LIFETIME
        };
        if self.min_duration.is_none_or(is_replaced) {
            self.min_duration = Some((duration, now));
        }
    }

    fn has_free_slot(&self, now: Instant) -> bool {
        self.limited_until <= Some(now) || self.is_usage_below(now, 1.0)
    }

    /// Returns whether less than `share` of the window is in use.
    fn is_usage_below(&self, now: Instant, share: f32) -> bool {
        self.open_calls.len() < MIN_CALL_COUNT.max((share * self.get_window_size(now)) as usize)
    }

    fn open_call(&mut self, now: Instant, latency_target: Duration) -> CallId {
        self.next_serial += 1;
        let call_id = (now + latency_target, self.next_serial);
        self.open_calls.insert(call_id);
        call_id
    }

    fn push_fresh_call(&mut self, key_id: Option<KeyId>, call: WaitingCall) {
        let calls = self.fresh_calls.entry(key_id).or_default();
        if calls.is_empty() {
            self.key_order.push_back(key_id);
        }
        calls.push_back(call);
    }

    fn pop_fresh_call(&mut self) -> Option<WaitingCall> {
        loop {
            let key_id = self.key_order.pop_front()?;
            let calls = self.fresh_calls.get_mut(&key_id).expect("each ordered key has a call");
            let call =
                std::iter::from_fn(|| calls.pop_front()).find(|call| !call.reply.is_closed());
            match calls.is_empty() {
                true => drop(self.fresh_calls.remove(&key_id)),
                false => self.key_order.push_back(key_id),
            }
            if call.is_some() {
                return call;
            }
        }
    }

    fn start_waiting_calls(&mut self, now: Instant) {
        while self.has_free_slot(now)
            && let Some(call) = self.pop_fresh_call()
        {
            self.start_call(now, call);
        }
        while self.is_usage_below(now, LATE_WINDOW_SHARE)
            && let Some(call) = self.late_calls.pop_front()
        {
            self.start_call(now, call);
        }
    }

    fn start_call(&mut self, now: Instant, WaitingCall { latency_target, reply, .. }: WaitingCall) {
        if let Err(call_id) = reply.send(self.open_call(now, latency_target)) {
            self.open_calls.remove(&call_id);
        }
    }

    /// Returns whether calls wait, or the typical one is about to be late. The latter holds if a quarter
    /// of the open calls have less than a third of `latency_target` left.
    fn is_congested(&self, now: Instant, latency_target: Duration) -> bool {
        let old_count = || self.open_calls.range(..(now + latency_target / 3, 0)).count();
        !self.key_order.is_empty() || 4 * old_count() >= self.open_calls.len()
    }

    /// Returns whether too many calls have waited for too long, and not because of an outage.
    fn is_backlog_standing(&self, now: Instant) -> bool {
        self.late_calls.len() >= MAX_WAITING_COUNT
            && now - self.late_calls[0].started >= MAX_BURST_DURATION
            && self.succeeded_at.is_some_and(|time| now - time < MAX_BURST_DURATION)
    }

    fn needs_monitor(&self) -> bool {
        self.open_calls.len() >= MIN_CALL_COUNT / 2
    }
}

/// Samples the runtime's lag, and removes the late calls from the window, while many calls are open.
async fn monitor_runtime(admission: Arc<Mutex<CallAdmission>>, latency_target: Duration) {
    let mut mean_lag = Duration::ZERO;
    loop {
        let due_at = Instant::now() + SAMPLE_INTERVAL;
        sleep_until(due_at).await;
        let (mut admission, now) = (admission.lock(), Instant::now());
        mean_lag = (3 * mean_lag + (now - due_at).min(MAX_LAG_SAMPLE)) / 4;
        if mean_lag >= MAX_LAG && admission.is_congested(now, latency_target) {
            admission.limited_until = Some(now + LIMIT_DURATION);
        } else if admission.limited_until <= Some(now) {
            let count = admission.late_calls.len().min(LATE_CALLS_PER_SAMPLE);
            let calls = Vec::from_iter(admission.late_calls.drain(..count));
            calls.into_iter().for_each(|call| admission.start_call(now, call));
        }
        admission.open_calls = admission.open_calls.split_off(&(now, 0));
        while admission.late_calls.pop_front_if(|call| call.reply.is_closed()).is_some() {}
        admission.start_waiting_calls(now);
        if !admission.needs_monitor() {
            admission.monitor = None;
            return;
        }
    }
}

/// Returns the ID under which the call of `receiver` has started, unless `deadline` comes first.
async fn wait_for_start(
    mut receiver: oneshot::Receiver<CallId>,
    deadline: Instant,
) -> Option<CallId> {
    let result = timeout_at(deadline, &mut receiver).await;
    receiver.close();
    result.ok().map_or_else(|| receiver.try_recv().ok(), std::result::Result::ok)
}

impl Client {
    /// Returns the verified result of one call, which first waits for a slot.
    pub(crate) async fn execute_item(&self, item: Item) -> Result<Response> {
        let key_id = item.operation.get_key_id().copied();
        // Such a call waits for its holders, not for CPU time, and its slot would delay other keys.
        if key_id.is_some_and(|key_id| !self.has_reachable_quorum(key_id.get_seed())) {
            return Box::pin(self.send_item(item)).await;
        }
        let (started, latency_target) = (Instant::now(), self.latency_target);
        let slot = {
            let mut admission = self.shared.admission.lock();
            if admission.needs_monitor()
                && admission.monitor.as_ref().is_none_or(JoinHandle::is_finished)
            {
                admission.monitor = Some(tokio::spawn(monitor_runtime(
                    self.shared.admission.clone(),
                    latency_target,
                )));
            }
            if admission.has_free_slot(started) {
                Ok(CallPermit(self, admission.open_call(started, latency_target)))
            } else {
                let (reply, receiver) = oneshot::channel();
                admission.push_fresh_call(key_id, WaitingCall { started, latency_target, reply });
                Err(receiver)
            }
        };
        let (_permit, client) = match slot {
            Ok(permit) => (permit, self),
            Err(receiver) => {
                let permit = CallPermit(self, self.wait_for_slot(receiver, started).await?);
                // Calls are combined only if their timeouts are equal.
                let step = self.timeout / 64;
                let waited = step * started.elapsed().div_duration_f32(step).ceil() as u32;
                (permit, &self.with_timeout(self.timeout.saturating_sub(waited)))
            }
        };
        let sent_at = Instant::now();
        // A waiting call stays small.
        let response = Box::pin(client.send_item(item)).await.map_err(|error| match error {
            Error::Timeout { last_error, .. } => {
                Error::Timeout { timeout: self.timeout, last_error }
            }
            error => error,
        })?;
        self.shared.admission.lock().record_call_duration(Instant::now(), sent_at.elapsed());
        Ok(response)
    }

    /// Waits as a fresh call, then as a late one, and finally exceeds the window.
    async fn wait_for_slot(
        &self,
        receiver: oneshot::Receiver<CallId>,
        started: Instant,
    ) -> Result<CallId> {
        let (latency_target, max_wait) = (self.latency_target, self.timeout / MAX_WAIT_DIVISOR);
        let fresh_wait = max_wait.min(latency_target / FRESH_WAIT_DIVISOR);
        if let Some(call_id) = wait_for_start(receiver, started + fresh_wait).await {
            return Ok(call_id);
        }
        let (reply, receiver) = oneshot::channel();
        {
            let mut admission = self.shared.admission.lock();
            if admission.is_backlog_standing(Instant::now()) {
                let message = "the client has too little CPU time for its open calls";
                return Err(Error::Refused(RequestError::new(ErrorCode::Overloaded, message)));
            }
            admission.late_calls.push_back(WaitingCall { started, latency_target, reply });
            admission.start_waiting_calls(Instant::now());
        }
        let call_id = wait_for_start(receiver, started + max_wait).await;
        Ok(call_id.unwrap_or_else(|| {
            self.shared.admission.lock().open_call(Instant::now(), latency_target)
        }))
    }
}
