//! The queues and windows of one protocol (S6).
//!
//! A request needs slots in two windows. The node's window protects this node's CPU. The window of its
//! *group*, the keys with the same holders, protects their signers and links. Slow, silent or unlinked
//! signers therefore fill only the windows and queues of their own groups.
//!
//! Neither bounds the signers' queues for an overload over many groups: its sessions leave the node's
//! window when they are late, and each group has only a few. So *bulk* requests first pass a third window,
//! which measures the delay that the sessions of all groups have in common. They are batch items, and
//! the single requests of a client that exceeds its share ([`ClientShares`]).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

use super::Protocol;
use super::queue::{QueueUsage, QueuedRequest, count_slots};
use super::share::ClientShares;
use super::window::Window;
use crate::cluster::Holders;
use crate::fair_queue::FairQueue;
use crate::invariant::{InvariantResult, require_at_most, require_equal};
use crate::key::KeyRecord;
use crate::sign::Method;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::{DropCause, Instant, Limits};

/// A call that has had no turn for this long is refused.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(1);
pub(super) const EXPIRY_INTERVAL: Duration = Duration::from_millis(25);
/// The shortest delay of this many sessions is common to all groups, and not that of a slow signer.
const COMMON_DELAY_SAMPLE_COUNT: usize = 4;
/// The factor on that delay in the bulk window. It keeps the signers' queues short for other requests.
const PROTECTIVE_DELAY_FACTOR: u32 = 16;
/// The same for the single requests of a sole client, which only need to be on time themselves.
const SOLE_CLIENT_DELAY_FACTOR: u32 = 4;

/// One of the queues, each of which has a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueId {
    Node,
    Bulk,
    Group(Holders),
}

impl QueueId {
    fn get_holders(self) -> Option<Holders> {
        match self {
            Self::Group(holders) => Some(holders),
            Self::Node | Self::Bulk => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupId {
    pub(super) protocol: Protocol,
    /// In ascending order.
    pub(super) holders: Holders,
}

impl From<&KeyRecord> for GroupId {
    fn from(record: &KeyRecord) -> Self {
        let mut holders = record.holders;
        holders.sort_unstable();
        Self { protocol: record.descriptor.scheme.into(), holders }
    }
}

/// The share of the windows that a request in progress has.
pub(super) struct Slot {
    pub(super) group_id: GroupId,
    client: PublicKey,
    count: usize,
    is_batch: bool,
    is_bulk: bool,
    /// What [`Window::acquire_slots`] returned for the node's window and for the group's.
    used_counts: [[usize; 2]; 2],
    /// The same for the bulk window, while the request counts in it.
    bulk_counts: Option<[usize; 2]>,
    /// Whether the request still counts in the node's window.
    pub(super) is_active: bool,
    has_fallback: bool,
}

struct AdmissionQueue {
    queue: FairQueue<QueuedRequest>,
    window: Window,
    /// Whether the queue is in [`AdmissionController::schedule`].
    is_scheduled: bool,
    used_at: Instant,
    /// When a queued request last found fewer than 3 holders that answer.
    lacked_quorum_at: Option<Instant>,
    /// When a session of the group last produced a signature.
    succeeded_at: Instant,
}

impl AdmissionQueue {
    fn new(window: Window) -> Self {
        let (queue, used_at, succeeded_at) = Default::default();
        Self { queue, window, is_scheduled: false, used_at, lacked_quorum_at: None, succeeded_at }
    }

    fn is_open(&self) -> bool {
        self.queue.is_empty() && self.window.has_free_slot()
    }

    /// Returns true once for a queue with requests, until it is next served.
    fn acquire_turn(&mut self) -> bool {
        !self.queue.is_empty() && !std::mem::replace(&mut self.is_scheduled, true)
    }
}

pub(super) struct AdmissionController {
    protocol: Protocol,
    latency_target: Duration,
    node: AdmissionQueue,
    bulk: AdmissionQueue,
    /// The delays of the latest sessions of bulk requests, newest first.
    bulk_delays: Option<[Duration; COMMON_DELAY_SAMPLE_COUNT]>,
    groups: BTreeMap<Holders, Box<AdmissionQueue>>,
    /// The groups whose queues may have requests.
    backlogged_groups: BTreeSet<Holders>,
    /// The queues that can be served, in round-robin order.
    schedule: VecDeque<QueueId>,
    usage: QueueUsage,
    /// The slots of the requests in progress that do not count in the node's window.
    inactive_slot_count: usize,
    shares: ClientShares,
}

impl AdmissionController {
    pub(super) fn new(protocol: Protocol, latency_target: Duration) -> Self {
        Self {
            protocol,
            latency_target,
            node: AdmissionQueue::new(Window::new(protocol, latency_target, Duration::ZERO)),
            bulk: AdmissionQueue::new(Window::new(protocol, latency_target, Duration::ZERO)),
            bulk_delays: None,
            groups: BTreeMap::new(),
            backlogged_groups: BTreeSet::new(),
            schedule: VecDeque::new(),
            usage: QueueUsage::default(),
            inactive_slot_count: 0,
            shares: ClientShares::default(),
        }
    }

    pub(super) fn count_queued_slots(&self) -> usize {
        self.usage.slot_count
    }

    pub(super) fn get_window(&mut self, slot: &Slot) -> &mut Window {
        &mut self.get_queue(QueueId::Group(slot.group_id.holders)).window
    }

    /// Notes a single request of `client` whose signature is valid.
    pub(super) fn record_single_request(&mut self, now: Instant, client: PublicKey) {
        self.shares.record_single_request(now, client);
        self.bulk.window.set_growth_limit(true);
    }

    /// Returns whether a request of `client` has to pass the bulk window.
    pub(super) fn is_bulk(&self, now: Instant, client: &PublicKey, is_batch: bool) -> bool {
        let transit_count = self.bulk.window.get_transit_size() as usize;
        self.shares.is_bulk(now, (client, is_batch), &self.usage, transit_count)
    }

    /// Returns the queue in which `queued` has to wait.
    pub(super) fn find_wait(&mut self, queued: &QueuedRequest) -> Option<QueueId> {
        let first = if queued.is_bulk { QueueId::Bulk } else { QueueId::Node };
        if !self.get_queue(first).is_open() || !self.node.is_open() {
            return Some(first);
        }
        Some(QueueId::Group(queued.group_id.holders)).filter(|id| !self.get_queue(*id).is_open())
    }

    /// Queues a request, or returns it with the cause and the predicted wait.
    pub(super) fn push_request(
        &mut self,
        limits: &Limits,
        now: Instant,
        queue_id: QueueId,
        queued: QueuedRequest,
    ) -> Option<(QueuedRequest, DropCause, Duration)> {
        let has_room = self.usage.has_room(limits, &queued);
        let AdmissionQueue { queue, window, .. } = self.get_queue(queue_id);
        let wait = window.predict_wait(queue.count_calls_ahead(&queued) + 1);
        let cause = if queued.requester.call.hint.is_speculative {
            DropCause::Speculative
        } else if now + wait + window.get_session_time() >= queued.requester.call.get_deadline() {
            DropCause::Deadline
        } else if !has_room {
            DropCause::QueueFull
        } else {
            self.usage.add_request(&queued);
            self.append_request(now, queue_id, queued);
            return None;
        };
        Some((queued, cause, wait))
    }

    /// Removes the next request that has room in its windows.
    pub(super) fn pop_request(&mut self, now: Instant) -> Option<QueuedRequest> {
        while !self.schedule.is_empty() && self.node.window.has_free_slot() {
            let (queue_id, target) = (self.schedule.pop_front()?, self.latency_target);
            let AdmissionQueue { queue, window, is_scheduled, .. } = self.get_queue(queue_id);
            *is_scheduled = false;
            // Half of the time that a session leaves is for the queue, and half for a hedge.
            let max_fresh_age = (target.saturating_sub(window.get_session_time()) / 2)
                .clamp(target / 10, target / 3);
            let queued = window.has_free_slot().then(|| queue.pop_request(now, max_fresh_age));
            let Some(queued) = queued.flatten() else { continue };
            self.schedule_queue(queue_id);
            let group_id = QueueId::Group(queued.group_id.holders);
            if queue_id == group_id || self.get_queue(group_id).is_open() {
                self.usage.remove_request(&queued);
                return Some(queued);
            }
            self.append_request(now, group_id, queued);
        }
        None
    }

    /// Removes the calls that have waited too long, or have no time left for a session. Returns each
    /// with its cause, or `None` if `has_quorum` does not hold for its group, given a silence that load explains.
    /// It is also `None` if the group has signed nothing during the wait, although its holders `are_idle`.
    pub(super) fn remove_expired_requests(
        &mut self,
        now: Instant,
        has_quorum: impl Fn(&Holders, Duration) -> bool,
        are_idle: impl Fn(&Holders) -> bool,
    ) -> Vec<(QueuedRequest, Option<DropCause>)> {
        let (mut expired, mut overloaded_groups) = (Vec::new(), BTreeSet::new());
        let group_ids = std::mem::take(&mut self.backlogged_groups).into_iter().map(QueueId::Group);
        for queue_id in group_ids.chain([QueueId::Node, QueueId::Bulk]) {
            let latency_target = self.latency_target;
            let AdmissionQueue { queue, window, lacked_quorum_at, succeeded_at, .. } =
                self.get_queue(queue_id);
            // Saturated signers are silent for as long as their sessions take.
            let session_time = 2 * window.get_session_time();
            let has_quorum =
                queue_id.get_holders().is_none_or(|holders| has_quorum(&holders, session_time));
            if !has_quorum {
                *lacked_quorum_at = Some(now);
            }
            // A wait for silent holders is no overload, and neither is that of a batch behind its own
            // stalled items. Both may last almost as long as a session.
            let is_silent = lacked_quorum_at.is_some_and(|time| now - time < MAX_QUEUE_WAIT);
            let get_max_wait = |queued: &QueuedRequest| match is_silent || queued.is_batch() {
                true => SIGNING_TIMEOUT - 2 * EXPIRY_INTERVAL,
                false => MAX_QUEUE_WAIT,
            };
            let is_late = |queued: &QueuedRequest| {
                now + window.get_session_time() >= queued.requester.call.get_deadline()
            };
            for queued in queue.remove_requests(now, |queued, wait| {
                wait >= get_max_wait(queued) || is_late(queued)
            }) {
                let cause =
                    if is_late(&queued) { DropCause::Deadline } else { DropCause::QueueTimeout };
                if queue_id.get_holders().is_none() && !queued.is_batch() {
                    overloaded_groups.insert(queued.group_id.holders);
                }
                let stall = now - queued.requester.call.received_at.max(*succeeded_at);
                let is_stalled = stall >= latency_target + session_time
                    && queue_id.get_holders().is_some_and(|holders| are_idle(&holders));
                expired.push((queued, (has_quorum && !is_stalled).then_some(cause)));
            }
            if !queue.is_empty() {
                self.backlogged_groups.extend(queue_id.get_holders());
            }
        }
        self.shares.record_expiries(now, overloaded_groups.len());
        expired.iter().for_each(|(queued, _)| self.usage.remove_request(queued));
        expired
    }

    pub(super) fn acquire_slot(&mut self, now: Instant, queued: &QueuedRequest) -> Slot {
        let (group_id, count) = (queued.group_id, count_slots(&queued.request));
        let used_counts = [QueueId::Node, QueueId::Group(group_id.holders)].map(|queue_id| {
            let AdmissionQueue { window, used_at, .. } = self.get_queue(queue_id);
            *used_at = now;
            window.acquire_slots(count)
        });
        let client = queued.request.authorization.client;
        self.shares.change_slot_count(client, count.cast_signed());
        let bulk_counts = queued.is_bulk.then(|| self.bulk.window.acquire_slots(count));
        Slot {
            group_id,
            client,
            count,
            is_batch: queued.is_batch(),
            is_bulk: queued.is_bulk,
            used_counts,
            bulk_counts,
            is_active: true,
            has_fallback: false,
        }
    }

    /// Takes a late request of this `age` out of the bulk window, unless all sessions take that long.
    pub(super) fn release_stalled_bulk_slot(&mut self, slot: &mut Slot, age: Duration) {
        if age >= self.latency_target / 4 + 2 * self.bulk.window.get_session_time() {
            self.release_bulk_slot(slot);
        }
    }

    fn release_bulk_slot(&mut self, slot: &mut Slot) {
        if slot.bulk_counts.take().is_some() {
            self.bulk.window.used_slot_count -= slot.count;
            self.schedule_queue(QueueId::Bulk);
        }
    }

    pub(super) fn record_attempt(&mut self, slot: &Slot, method: Method) {
        self.get_window(slot).record_attempt(method);
        if slot.is_bulk {
            self.bulk.window.record_attempt(method);
        }
    }

    /// Takes a request that only waits for its signers out of the node's window. The payloads of such
    /// requests have a limit.
    pub(super) fn deactivate_slot(&mut self, limits: &Limits, slot: &mut Slot) {
        if slot.is_active && self.inactive_slot_count < limits.coordinated_signatures / 2 {
            slot.is_active = false;
            self.node.window.used_slot_count -= slot.count;
            self.inactive_slot_count += slot.count;
        }
    }

    /// Returns whether the request may hedge five holders with three.
    pub(super) fn acquire_fallback(&mut self, slot: &mut Slot) -> bool {
        let window = self.get_window(slot);
        if !slot.has_fallback && window.has_free_fallback() {
            (slot.has_fallback, window.fallback_count) = (true, window.fallback_count + 1);
        }
        slot.has_fallback
    }

    pub(super) fn release_slot(&mut self, mut slot: Slot) {
        self.release_bulk_slot(&mut slot);
        self.shares.change_slot_count(slot.client, -slot.count.cast_signed());
        self.get_window(&slot).fallback_count -= usize::from(slot.has_fallback);
        match slot.is_active {
            true => self.node.window.used_slot_count -= slot.count,
            false => self.inactive_slot_count -= slot.count,
        }
        self.get_window(&slot).used_slot_count -= slot.count;
        self.schedule_queue(QueueId::Group(slot.group_id.holders));
    }

    /// Adapts the node's window to the time that one job of a request took, with its wait.
    pub(super) fn record_job_delay(&mut self, slot: &Slot, job_delay: Duration) {
        let delay = job_delay * self.protocol.get_threshold_method().get_delay_count();
        self.node.window.record_delay(delay, slot.used_counts[0], false);
        self.node.window.record_success(delay);
    }

    /// Adapts the group's window to a session that exceeded its round trips by `delay`.
    pub(super) fn record_session_delay(&mut self, slot: &Slot, delay: Duration) {
        self.get_window(slot).record_delay(delay, slot.used_counts[1], slot.is_batch);
    }

    /// Like [`Self::record_session_delay`], for a session that has produced its signature. `hidden_delay`
    /// is the queueing that the measured round trips include.
    pub(super) fn record_success(
        &mut self,
        now: Instant,
        slot: &Slot,
        delay: Duration,
        hidden_delay: Duration,
    ) {
        let queueing = match slot.is_batch {
            true => delay,
            false => self.get_window(slot).measure_queueing(now, delay, slot.used_counts[1][0]),
        };
        self.record_session_delay(slot, queueing);
        self.get_window(slot).record_success(delay);
        self.get_queue(QueueId::Group(slot.group_id.holders)).succeeded_at = now;
        if slot.is_bulk {
            let delay = delay + hidden_delay * self.shares.has_single_requests(now).into();
            let delays = self.bulk_delays.get_or_insert([delay; _]);
            delays.rotate_right(1);
            delays[0] = delay;
            let common_delay = delays.iter().copied().fold(delay, Ord::min);
            let factor = match slot.is_batch || self.shares.has_other_client(now, &slot.client) {
                true => PROTECTIVE_DELAY_FACTOR,
                false => SOLE_CLIENT_DELAY_FACTOR,
            };
            let window = &mut self.bulk.window;
            let counts = slot.bulk_counts.unwrap_or([window.used_slot_count.max(slot.count); 2]);
            window.record_delay(common_delay * factor, counts, false);
            window.record_success(common_delay);
            self.schedule_queue(QueueId::Bulk);
        }
    }

    /// Takes the median `round_trip` of the cell peers, and forgets the groups that are not in use.
    pub(super) fn handle_tick(&mut self, now: Instant, round_trip: Duration) {
        self.node.window.set_round_trip(round_trip);
        self.bulk.window.set_round_trip(round_trip);
        self.bulk.window.set_growth_limit(self.shares.has_single_requests(now));
        self.groups.retain(|_, group| {
            group.window.used_slot_count > 0
                || !group.queue.is_empty()
                || now - group.used_at < 2 * SIGNING_TIMEOUT
        });
    }

    /// A request whose signature a job is verifying has its slots already, and is not in `slots`.
    pub(super) fn check_invariants<'a>(
        &self,
        slots: impl Iterator<Item = &'a Slot> + Clone,
        has_jobs: bool,
    ) -> InvariantResult {
        let slots = slots.filter(|slot| slot.group_id.protocol == self.protocol);
        let sum_slots = |is_counted: &dyn Fn(&Slot) -> bool| -> usize {
            slots.clone().filter(|slot| is_counted(slot)).map(|slot| slot.count).sum()
        };
        let require_count = if has_jobs { require_at_most } else { require_equal };
        let used_count = self.node.window.used_slot_count;
        require_count("the active slot count", sum_slots(&|slot| slot.is_active), used_count)?;
        let inactive_count = sum_slots(&|slot| !slot.is_active);
        require_equal("inactive_slot_count", self.inactive_slot_count, inactive_count)?;
        let client_count = self.shares.count_slots();
        require_equal("the clients' slot count", client_count, used_count + inactive_count)?;
        let mut usage = QueueUsage::default();
        let bulk_count = sum_slots(&|slot| slot.bulk_counts.is_some());
        require_count("the bulk slot count", bulk_count, self.bulk.window.used_slot_count)?;
        let is_served = self.bulk.is_scheduled || self.bulk.window.used_slot_count > 0;
        require_equal("the bulk queue's liveness", self.bulk.queue.is_empty() || is_served, true)?;
        let requests = self.node.queue.list_requests().chain(self.bulk.queue.list_requests());
        requests.for_each(|queued| usage.add_request(queued));
        for (holders, group) in &self.groups {
            let slot_count = sum_slots(&|slot| slot.group_id.holders == *holders);
            require_count("a group's slot count", slot_count, group.window.used_slot_count)?;
            let is_served = group.is_scheduled || group.window.used_slot_count > 0;
            let is_tracked = is_served && self.backlogged_groups.contains(holders);
            require_equal("a group's liveness", group.queue.is_empty() || is_tracked, true)?;
            group.queue.list_requests().for_each(|queued| usage.add_request(queued));
        }
        require_equal("the usage of the queues", &self.usage, &usage)
    }

    fn get_queue(&mut self, queue_id: QueueId) -> &mut AdmissionQueue {
        let holders = match queue_id {
            QueueId::Node => return &mut self.node,
            QueueId::Bulk => return &mut self.bulk,
            QueueId::Group(holders) => holders,
        };
        self.groups.entry(holders).or_insert_with(|| {
            let round_trip = self.node.window.get_round_trip();
            Box::new(AdmissionQueue::new(Window::new(
                self.protocol,
                self.latency_target,
                round_trip,
            )))
        })
    }

    fn append_request(&mut self, now: Instant, queue_id: QueueId, queued: QueuedRequest) {
        self.get_queue(queue_id).queue.push_request(now, queued);
        self.backlogged_groups.extend(queue_id.get_holders());
        self.schedule_queue(queue_id);
    }

    fn schedule_queue(&mut self, queue_id: QueueId) {
        if self.get_queue(queue_id).acquire_turn() {
            self.schedule.push_back(queue_id);
        }
    }
}
