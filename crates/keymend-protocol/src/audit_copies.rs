//! T4, P4: while a signer's own audit log is late, the other holders of the key log its requests.
//!
//! An event is covered once 3 other holders have it in a durable log, of which one is honest. Fewer
//! suffice only if this node's log is stalled, and no other connected holder's log works.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use keymend_crypto::repair::MaskSeed;

use crate::api::{NodeFault, Request};
use crate::cluster::Holders;
use crate::sign::SignMessage;
use crate::{AUDIT_STALL_TIMEOUT, AUDIT_WAIT_TIMEOUT, Context, Instant, NodeId};

/// The first link format with [`SignMessage::AuditCopy`].
const MIN_PEER_FORMAT: u8 = 8;
/// How often the unanswered copies are checked for holders with a new link.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// One link loses a copy only if its queue is full, and a slow volume answers late. So the same link
/// repeats it only after this time, and then whenever its age has doubled.
const MIN_RETRANSMISSION_AGE: Duration = Duration::from_secs(1);
/// A longer time between two inputs shows that the process did not run.
const MAX_INPUT_INTERVAL: Duration = Duration::from_millis(1500);
/// For how long no event waits for a holder that has let a copy time out, unless it answers again
/// or reconnects.
const TIMEOUT_PENALTY: Duration = Duration::from_secs(30);

/// The events are identified by their numbers in [`crate::releases::ReleaseQueue`].
#[derive(Default)]
pub(crate) struct AuditCopies {
    /// The events that an output waits for, and that are neither durable nor covered.
    unsent_events: BTreeMap<u64, (Arc<Request>, Holders)>,
    sent_events: BTreeMap<u64, SentEvent>,
    check_at: Instant,
    /// The end of each holder's [`TIMEOUT_PENALTY`].
    penalties: BTreeMap<NodeId, Instant>,
    updated_at: Option<Instant>,
    /// The end of the last time in which the process did not run.
    resumed_at: Option<Instant>,
    /// The events that were covered by fewer than 3 logs, until they are reported.
    pub(crate) unreplicated_count: u64,
    /// The answer to each peer that waits for an event of this node.
    answers: BTreeMap<(u64, NodeId), SignMessage>,
    /// When the latest copy of a peer arrived.
    pub(crate) received_at: Option<Instant>,
    /// After an invalid copy, a peer's copies are ignored until this time (S6).
    pub(crate) ignored_until: BTreeMap<NodeId, Instant>,
}

struct SentEvent {
    request: Arc<Request>,
    item_hash: [u8; 32],
    sent_at: Instant,
    retransmit_at: Instant,
    /// The other holders that have not answered, each with the seed ID of the link that has its copy.
    pending_holders: BTreeMap<NodeId, Option<u64>>,
    stored_count: usize,
}

impl AuditCopies {
    /// Notes that an output waits for event `number`, which has `request` for a key of `holders`.
    pub(crate) fn add_event(&mut self, number: u64, request: &Arc<Request>, holders: Holders) {
        if !self.sent_events.contains_key(&number) {
            self.unsent_events.insert(number, (Arc::clone(request), holders));
        }
    }

    /// Sends `answer` to `peer` once event `number` is durable.
    pub(crate) fn defer_answer(&mut self, number: u64, peer: NodeId, answer: SignMessage) {
        self.answers.insert((number, peer), answer);
    }

    /// Waits for `holder` again. On a new link, it cannot answer the copies that the old one has lost.
    pub(crate) fn remove_penalty(&mut self, holder: NodeId) {
        self.penalties.remove(&holder);
    }

    pub(crate) fn record_answer(
        &mut self,
        sender: NodeId,
        number: u64,
        item_hash: [u8; 32],
        is_stored: bool,
    ) {
        self.remove_penalty(sender);
        // An answer to an earlier process can have the number of another item.
        if let Some(event) = self.sent_events.get_mut(&number)
            && event.item_hash == item_hash
            && event.pending_holders.remove(&sender).is_some()
        {
            event.stored_count += usize::from(is_stored);
        }
    }
}

fn pop_first_if<K: Ord, V>(
    map: &mut BTreeMap<K, V>,
    is_selected: impl Fn(&K) -> bool,
) -> Option<(K, V)> {
    Some(map.first_entry().filter(|entry| is_selected(entry.key()))?.remove_entry())
}

impl Context {
    /// Ends the work for the events up to `durable_count`.
    pub(crate) fn finish_audit_copies(&mut self, durable_count: u64) {
        let (now, copies) = (self.get_now(), &mut self.releases.copies);
        if copies.updated_at.replace(now).is_some_and(|time| now - time > MAX_INPUT_INTERVAL) {
            copies.resumed_at = Some(now);
        }
        let is_durable = |number: &u64| *number <= durable_count;
        while pop_first_if(&mut copies.unsent_events, is_durable).is_some() {}
        while pop_first_if(&mut copies.sent_events, is_durable).is_some() {}
        while let Some(((_, peer), answer)) =
            pop_first_if(&mut self.releases.copies.answers, |(number, _)| is_durable(number))
        {
            self.send_message(peer, answer);
        }
    }

    /// D3: returns whether this node's log is stalled, and a pause of the process does not explain that.
    pub(crate) fn is_audit_log_stalled(&self) -> bool {
        let resumed_at = self.releases.copies.resumed_at;
        self.condition.faults.contains(&NodeFault::AuditStalled)
            && resumed_at.is_none_or(|time| self.get_now() - time >= AUDIT_STALL_TIMEOUT)
    }

    /// Returns whether this node's log is late, or a peer's has been since `start`.
    pub(crate) fn has_late_audit_log(&self, start: Instant) -> bool {
        self.releases.get_event_age(self.get_now()) >= AUDIT_WAIT_TIMEOUT
            || self.releases.copies.received_at >= Some(start)
    }

    /// Sends the copies that are due, and returns the first event that is not covered.
    pub(crate) fn advance_audit_copies(&mut self) -> Option<u64> {
        let now = self.get_now();
        let mut events = std::mem::take(&mut self.releases.copies.sent_events);
        if now >= self.releases.copies.check_at {
            self.releases.copies.check_at = now + CHECK_INTERVAL;
            for (number, event) in &mut events {
                if now >= event.retransmit_at {
                    event.retransmit_at = now + (now - event.sent_at);
                    event.pending_holders.values_mut().for_each(|seed_id| *seed_id = None);
                }
                self.send_copies(*number, event);
            }
        }
        while let Some((number, (request, holders))) =
            self.releases.copies.unsent_events.pop_first()
        {
            let other_holders = holders.into_iter().filter(|holder| *holder != self.id);
            let mut event = SentEvent {
                item_hash: request.item.compute_hash(),
                request,
                sent_at: now,
                retransmit_at: now + MIN_RETRANSMISSION_AGE,
                pending_holders: other_holders.map(|holder| (holder, None)).collect(),
                stored_count: 0,
            };
            self.send_copies(number, &mut event);
            events.insert(number, event);
        }
        while let Some(entry) = events.first_entry()
            && self.check_coverage(entry.get())
        {
            let is_replicated = entry.remove().stored_count >= THRESHOLD;
            self.releases.copies.unreplicated_count += u64::from(!is_replicated);
        }
        let first_number = events.keys().next().copied();
        self.releases.copies.sent_events = events;
        first_number
    }

    fn send_copies(&mut self, number: u64, event: &mut SentEvent) {
        for (&holder, sent_seed_id) in &mut event.pending_holders {
            let seed_id = self.links.get_mask_seed(holder).map(MaskSeed::get_id);
            if event.stored_count < THRESHOLD
                && seed_id != *sent_seed_id
                && self.can_log_copies(holder)
            {
                *sent_seed_id = seed_id;
                let request = Arc::clone(&event.request);
                self.send_message(holder, SignMessage::AuditCopy { number, request });
            }
        }
    }

    fn can_log_copies(&self, holder: NodeId) -> bool {
        let is_audit_fault = |fault: &NodeFault| {
            matches!(fault, NodeFault::AuditStalled | NodeFault::AuditUnavailable)
        };
        let report = self.links.get_report(holder);
        self.has_link(holder)
            && self.links.get_format(holder) >= Some(MIN_PEER_FORMAT)
            && !report.is_some_and(|report| report.condition.faults.iter().any(is_audit_fault))
    }

    /// Returns whether `event` is covered, and penalizes the holders that have let it time out.
    fn check_coverage(&mut self, event: &SentEvent) -> bool {
        if event.stored_count >= THRESHOLD || !self.is_audit_log_stalled() {
            return event.stored_count >= THRESHOLD;
        }
        let (now, penalties) = (self.get_now(), &self.releases.copies.penalties);
        let is_awaited = |holder: &NodeId| {
            self.can_log_copies(*holder) && penalties.get(holder).is_none_or(|end| now >= *end)
        };
        let awaited = Vec::from_iter(event.pending_holders.keys().copied().filter(is_awaited));
        if now - event.sent_at < AUDIT_STALL_TIMEOUT {
            return awaited.is_empty();
        }
        // P4: a paused or corrupt holder must not stop the key.
        let penalties = awaited.into_iter().map(|holder| (holder, now + TIMEOUT_PENALTY));
        self.releases.copies.penalties.extend(penalties);
        true
    }
}
