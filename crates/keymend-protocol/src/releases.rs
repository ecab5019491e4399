//! Delays each signature, part of one and exported dealing until its audit event is durable, so that
//! neither a kill nor a power loss can lose that event (T4).

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::api::{ErrorCode, RequestError, Response};
use crate::audit_budget::Cause;
use crate::audit_copies::AuditCopies;
use crate::message::Message;
use crate::release_guard::ReleaseGuard;
use crate::route::{Answer, Origin, RouteMessage};
use crate::sign::AttemptId;
use crate::transfer::TransferOutput;
use crate::{Action, Context, Instant, RequestHandle, StateDigest};

/// D3: once an event has been pending this long, the key's other holders log it too. A signature can
/// wait in two attempts, and must still take less than 300 ms.
pub const AUDIT_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
/// D3: once an event or an operation has been pending this long, the audit log is stalled.
pub const AUDIT_STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// An overdue output is reconsidered at least this often.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a node does while its audit volume is stalled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallPolicy {
    /// It signs once the working logs of the key's other holders, up to 3, have the event. If there is
    /// none, a power loss during the stall loses that event.
    #[default]
    #[serde(alias = "SIGN")]
    Sign,
    /// It releases nothing before the event is durable, so no power loss loses one. This is off because
    /// 3 stalled holders then stop a key (P4). Turn it on where a signature without a record is worse
    /// than an outage. See `journal/audit-event-loss.md`.
    #[serde(alias = "REFUSE")]
    Refuse,
}

/// How many of a process's awaited events ([`crate::AuditEvent::is_awaited`]) have reached each stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AuditProgress {
    /// These survive a kill.
    pub written_count: u64,
    /// These survive a power loss.
    pub durable_count: u64,
}

/// Identifies an output until it passes [`ReleaseQueue::filter_action`]. Two peers can choose the same ID.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum OutputId {
    Part(AttemptId),
    Response(RequestHandle),
    Answer { route_id: u64 },
}

impl From<Origin> for OutputId {
    fn from(origin: Origin) -> Self {
        match origin {
            Origin::Client(handle) => Self::Response(handle),
            Origin::Peer { route_id, .. } => Self::Answer { route_id },
        }
    }
}

/// The outputs that wait for their events. The awaited events are numbered from 1, and 0 stands for none.
#[derive(Default)]
pub(crate) struct ReleaseQueue {
    policy: StallPolicy,
    recorded_count: u64,
    progress: AuditProgress,
    /// The events that are not durable: for each time, the number of events recorded up to its end.
    batches: VecDeque<(u64, Instant)>,
    /// The number of the `authorized` event of each item that a client has signed.
    authorizations: BTreeMap<Cause, u64>,
    /// The event and the guard of each output that has yet to pass [`Self::filter_action`].
    requirements: BTreeMap<OutputId, (u64, ReleaseGuard)>,
    /// The cluster state when the node last had no action, which precedes each later output.
    pub(crate) idle_digest: Option<StateDigest>,
    /// The latest event of a signature that this node has aggregated.
    signature_number: u64,
    /// Each output with the number of its event. Those that still wait are in ascending order.
    outputs: VecDeque<(u64, Action, Option<ReleaseGuard>)>,
    /// This many of the first `outputs` have stopped waiting.
    due_count: usize,
    /// When to reconsider an overdue output that still waits.
    poll_at: Instant,
    pub(crate) copies: AuditCopies,
}

impl ReleaseQueue {
    pub(crate) fn new(policy: StallPolicy) -> Self {
        Self { policy, ..Self::default() }
    }

    /// Numbers an awaited event.
    pub(crate) fn count_event(&mut self, now: Instant) {
        self.recorded_count += 1;
        self.batches.pop_back_if(|(_, time)| *time == now);
        self.batches.push_back((self.recorded_count, now));
    }

    /// Returns the number of the event of `cause`, and whether that must be the next one recorded.
    pub(crate) fn number_authorization(&mut self, cause: Cause) -> (u64, bool) {
        let next_number = self.recorded_count + 1;
        let number = *self.authorizations.entry(cause).or_insert(next_number);
        (number, number == next_number)
    }

    /// Returns the number of the event of `cause`, if it has one.
    pub(crate) fn find_authorization(&self, cause: &Cause) -> Option<u64> {
        self.authorizations.get(cause).copied()
    }

    /// Frees the causes that no valid message can repeat at `unix_ms`.
    pub(crate) fn remove_expired_authorizations(&mut self, unix_ms: u64) {
        self.authorizations = self.authorizations.split_off(&Cause::get_first_valid(unix_ms));
        self.requirements.clear();
    }

    /// Makes this node's next signature wait for event `number`.
    pub(crate) fn delay_signature(&mut self, number: u64) {
        self.signature_number = number.max(self.signature_number);
    }

    /// Makes the output `id` wait for event `number`, and then pass `guard`.
    pub(crate) fn guard_output(&mut self, id: OutputId, number: u64, guard: ReleaseGuard) {
        match self.requirements.entry(id) {
            Entry::Vacant(entry) => drop(entry.insert((number, guard))),
            // The guard of one request must not permit the output of another.
            Entry::Occupied(mut entry) => {
                let (required_number, earlier_guard) = entry.get_mut();
                *required_number = number.max(*required_number);
                earlier_guard.purpose = None;
            }
        }
    }

    /// Returns `action` and its guard, unless it has to wait.
    #[inline]
    pub(crate) fn filter_action(
        &mut self,
        action: Action,
        now: Instant,
    ) -> Option<(Action, Option<ReleaseGuard>)> {
        let Some((number, guard)) = self.take_requirements(&action) else {
            return Some((action, None));
        };
        if number <= self.progress.durable_count {
            return Some((action, guard));
        }
        let state_digest = self.idle_digest.unwrap_or(StateDigest([0; 16]));
        let guard =
            guard.unwrap_or(ReleaseGuard { purpose: None, state_digest, authorized_at: now });
        self.push_output(number, action, Some(guard));
        None
    }

    /// Returns the event and the guard of `action`, if that outputs a signature, a part or a dealing.
    fn take_requirements(&mut self, action: &Action) -> Option<(u64, Option<ReleaseGuard>)> {
        let id = match action {
            Action::Respond { handle, .. } => OutputId::Response(*handle),
            Action::Send { frame, .. } => match &frame.message {
                Message::Sign(message) => {
                    let id = OutputId::Part(message.find_released_attempt()?);
                    let (number, guard) = self.requirements.remove(&id).unzip();
                    // A part that was delayed elsewhere waits for all events.
                    return Some((number.unwrap_or(self.recorded_count), guard));
                }
                Message::Route(RouteMessage::Answer { route_id, .. }) => {
                    OutputId::Answer { route_id: *route_id }
                }
                _ => return None,
            },
            _ => return None,
        };
        let number = match find_response(action)? {
            Response::Signature(_) => self.signature_number,
            response => is_dealing(response).then_some(self.recorded_count)?,
        };
        Some((number, self.requirements.remove(&id).map(|(_, guard)| guard)))
    }

    fn push_output(&mut self, number: u64, output: Action, guard: Option<ReleaseGuard>) {
        let waiting = self.outputs.range(self.due_count..);
        let later_count = waiting.rev().take_while(|(other, ..)| *other > number).count();
        self.outputs.insert(self.outputs.len() - later_count, (number, output, guard));
        self.poll_at = Instant::default();
    }

    /// Returns the next output that has stopped waiting, and its guard.
    #[inline]
    pub(crate) fn pop_output(&mut self) -> Option<(Action, Option<ReleaseGuard>)> {
        self.due_count = self.due_count.checked_sub(1)?;
        self.outputs.pop_front().map(|(_, output, guard)| (output, guard))
    }

    /// Returns the longest wait of the events that `progress` makes durable, if any has waited.
    pub(crate) fn record_progress(
        &mut self,
        progress: AuditProgress,
        now: Instant,
    ) -> Option<Duration> {
        self.progress = progress;
        let mut max_delay = None;
        while let Some((_, time)) =
            self.batches.pop_front_if(|batch| batch.0 <= progress.durable_count)
        {
            max_delay = max_delay.max(Some(now - time));
        }
        max_delay.filter(|delay| !delay.is_zero())
    }

    /// Ends the wait of each output whose events are durable, or overdue at `now` and within `bypass`.
    fn release_outputs(&mut self, now: Instant, bypass: Bypass) {
        let mut is_announced = false;
        self.poll_at = Instant::default();
        while let Some((number, output, _)) = self.outputs.get(self.due_count) {
            let may_bypass = *number < bypass.end_number
                && (bypass.is_stalled || !find_response(output).is_some_and(is_dealing));
            match self.get_overdue_time() {
                None => {}
                Some(time) if now < time => return,
                Some(_) if may_bypass && is_announced => {}
                Some(_) if may_bypass => {
                    is_announced = true;
                    let unreplicated_count = std::mem::take(&mut self.copies.unreplicated_count);
                    let action = Action::BypassAuditLog { unreplicated_count };
                    self.outputs.insert(self.due_count, (0, action, None));
                    self.due_count += 1;
                }
                Some(_) if bypass.is_expected || self.get_event_age(now) < AUDIT_STALL_TIMEOUT => {
                    return self.poll_at = now + POLL_INTERVAL;
                }
                Some(_) => {
                    let Action::Respond { result, .. } = &mut self.outputs[self.due_count].1 else {
                        // The coordinator or the entry node has given this node up by now.
                        self.outputs.remove(self.due_count);
                        continue;
                    };
                    let message = match self.policy {
                        StallPolicy::Sign => "the audit log cannot be written",
                        StallPolicy::Refuse => {
                            "the audit log is stalled, and audit.on_stall is \"refuse\""
                        }
                    };
                    *result = Err(RequestError::new(ErrorCode::Unavailable, message));
                }
            }
            self.due_count += 1;
        }
    }

    /// Returns the age of the oldest event that is not durable.
    pub(crate) fn get_event_age(&self, now: Instant) -> Duration {
        self.batches.front().map_or(Duration::ZERO, |(_, time)| now - *time)
    }

    /// Returns when to reconsider the first waiting output, unless its events are durable.
    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        Some(self.get_overdue_time()?.max(self.poll_at))
    }

    /// Returns from when on the first waiting output is overdue, unless its events are durable.
    fn get_overdue_time(&self) -> Option<Instant> {
        let AuditProgress { written_count, durable_count } = self.progress;
        let event_count =
            self.outputs.get(self.due_count).filter(|output| output.0 > durable_count)?.0;
        // While only syncs are overdue, outputs still wait for the write.
        let finished_count =
            if event_count > written_count { written_count } else { durable_count };
        let (_, start) =
            self.batches[self.batches.partition_point(|batch| batch.0 <= finished_count)];
        Some(
            start
                + match self.policy {
                    StallPolicy::Sign => AUDIT_WAIT_TIMEOUT,
                    StallPolicy::Refuse => AUDIT_STALL_TIMEOUT,
                },
        )
    }
}

/// Which overdue outputs may go ahead of this node's log. By default, none ever does.
#[derive(Clone, Copy, Default)]
struct Bypass {
    /// The first event that the logs of the other holders do not cover.
    end_number: u64,
    /// Whether the log is stalled. An exported dealing, which no other holder logs, needs that.
    is_stalled: bool,
    /// Whether the other outputs can follow later.
    is_expected: bool,
}

impl Context {
    /// T4: ends the wait of each output whose events are durable here, or overdue and covered elsewhere.
    pub(crate) fn release_outputs(&mut self) {
        let now = self.get_now();
        self.finish_audit_copies(self.releases.progress.durable_count);
        self.releases.release_outputs(
            now,
            Bypass { is_expected: self.releases.policy == StallPolicy::Sign, ..Bypass::default() },
        );
        if self.releases.get_overdue_time().is_some_and(|time| now >= time) {
            let bypass = Bypass {
                end_number: self.advance_audit_copies().unwrap_or(u64::MAX),
                is_stalled: self.is_audit_log_stalled(),
                is_expected: self.is_audit_available,
            };
            self.releases.release_outputs(now, bypass);
        }
    }
}

fn find_response(action: &Action) -> Option<&Response> {
    match action {
        Action::Respond { result, .. } => result.as_ref().ok(),
        Action::Send { frame, .. } => match &frame.message {
            Message::Route(RouteMessage::Answer { answer: Answer::Served(result), .. }) => {
                result.as_ref().ok()
            }
            _ => None,
        },
        _ => None,
    }
}

fn is_dealing(response: &Response) -> bool {
    matches!(response, Response::Transfer(output) if matches!(**output, TransferOutput::Dealing(_)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one event for each count up to `recorded_count`, each followed by the response with
    /// that handle. Reports `[written_count, durable_count]`, and describes the delay and the outputs.
    /// The other holders' logs cover every event.
    fn advance_queue(
        queue: &mut ReleaseQueue,
        time_ms: u64,
        recorded_count: u64,
        [written_count, durable_count]: [u64; 2],
    ) -> (Option<u128>, String) {
        let now = Instant(time_ms * 1000);
        for count in queue.recorded_count + 1..=recorded_count {
            queue.count_event(now);
            let result = Err(RequestError::new(ErrorCode::Overloaded, "stands for a signature"));
            queue.push_output(
                count,
                Action::Respond { handle: RequestHandle(count), result },
                None,
            );
        }
        let delay = queue.record_progress(AuditProgress { written_count, durable_count }, now);
        let end_number = if queue.policy == StallPolicy::Sign { u64::MAX } else { 0 };
        queue.release_outputs(now, Bypass { end_number, ..Bypass::default() });
        let outputs = std::iter::from_fn(|| queue.pop_output()).map(|(output, _)| match output {
            Action::BypassAuditLog { .. } => "spill".to_owned(),
            Action::Respond { result: Err(error), .. } if error.code == ErrorCode::Unavailable => {
                "refused".to_owned()
            }
            Action::Respond { handle, .. } => handle.0.to_string(),
            output => panic!("{output:?}"),
        });
        (delay.map(|delay| delay.as_millis()), Vec::from_iter(outputs).join(" "))
    }

    #[test]
    fn reports_the_longest_wait_of_each_sync_once() {
        let mut queue = ReleaseQueue::default();
        for (time_ms, recorded, durable, expected_ms) in
            [(0, 1, 0, None), (10, 2, 0, None), (30, 3, 2, Some(30)), (40, 3, 2, None)]
        {
            assert_eq!(
                advance_queue(&mut queue, time_ms, recorded, [recorded, durable]).0,
                expected_ms
            );
        }
    }

    #[test]
    fn outputs_wait_for_their_events_unless_the_oldest_write_is_overdue() {
        let mut queue = ReleaseQueue::default();
        for (time_ms, recorded, durable, expected) in [
            (0, 1, 0, ""),
            (50, 2, 1, "1"),
            (149, 3, 1, ""),
            (150, 3, 1, "spill 2 3"),
            (151, 4, 1, "spill 4"),
            (152, 5, 4, ""),
            (153, 5, 5, "5"),
        ] {
            let (_, outputs) = advance_queue(&mut queue, time_ms, recorded, [durable; 2]);
            assert_eq!(outputs, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn outputs_wait_for_their_write_while_only_syncs_are_overdue() {
        let mut queue = ReleaseQueue::default();
        for (time_ms, recorded, written, expected) in [
            (0, 1, 1, ""),
            (100, 2, 1, "spill 1"),
            (199, 3, 1, ""),
            (199, 3, 2, "spill 2"),
            (299, 3, 2, "spill 3"),
        ] {
            let (_, outputs) = advance_queue(&mut queue, time_ms, recorded, [written, 0]);
            assert_eq!(outputs, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn refusing_queue_releases_only_durable_outputs() {
        let mut queue = ReleaseQueue::new(StallPolicy::Refuse);
        for (time_ms, durable, expected) in
            [(0, 0, ""), (2999, 0, ""), (2999, 1, "1"), (2999, 1, ""), (3000, 1, "refused")]
        {
            assert_eq!(advance_queue(&mut queue, time_ms, 2, [2, durable]).1, expected);
        }
    }
}
