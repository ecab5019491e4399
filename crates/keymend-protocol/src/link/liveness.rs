//! When a link needs a heartbeat, and when its silence makes the peer unresponsive.
//!
//! A heartbeat costs a packet and a wake-up, so a large cell sends them less often. A request is
//! answered, so its sender detects a silence just as fast. `journal/links.md` has the measurements.

use std::time::Duration;

use super::{HEARTBEAT_INTERVAL, UNRESPONSIVE_AFTER};
use crate::deal::DealMessage;
use crate::health::{Condition, ShareState};
use crate::list::ListMessage;
use crate::message::Message;
use crate::reconcile::ReconcileMessage;
use crate::repair::RepairMessage;
use crate::route::RouteMessage;
use crate::settle::{SettleMessage, Step};
use crate::sign::SignMessage;
use crate::{Context, Instant, NodeId};

/// T7: an erasure needs answers of the last 5 s.
pub(super) const MAX_PERIOD: u8 = 4;

/// The heartbeat schedules of both ends of a link. A period is a number of ticks.
pub(super) struct Liveness {
    /// What this end has announced.
    pub(super) period: u8,
    /// The ticks since the last periodic heartbeat.
    elapsed_ticks: u8,
    /// Whether a request has arrived since this end last sent a frame.
    owes_frame: bool,
    peer_period: u8,
    pub(super) last_received_at: Instant,
    /// When the first request after `last_received_at` was sent.
    requested_at: Option<Instant>,
}

impl Liveness {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            period: 1,
            elapsed_ticks: 0,
            owes_frame: false,
            peer_period: 1,
            last_received_at: now,
            requested_at: None,
        }
    }

    pub(super) fn record_sent_message(&mut self, now: Instant, message: &Message) {
        self.owes_frame = false;
        if is_request(message) {
            self.requested_at.get_or_insert(now);
        }
    }

    pub(super) fn record_received_message(&mut self, now: Instant, message: &Message) {
        (self.last_received_at, self.requested_at) = (now, None);
        self.owes_frame |= is_request(message);
    }

    pub(super) fn set_peer_period(&mut self, period: u8) {
        self.peer_period = period.clamp(1, MAX_PERIOD);
    }

    /// Returns whether this tick must send a heartbeat, which then announces `period`.
    pub(super) fn advance_tick(&mut self, period: u8) -> bool {
        self.elapsed_ticks += 1;
        let is_due = self.owes_frame || self.elapsed_ticks >= self.period.min(period);
        if is_due {
            (self.period, self.elapsed_ticks) = (period, 0);
        }
        is_due
    }

    pub(super) fn is_responsive(&self, now: Instant) -> bool {
        let pause: Duration = HEARTBEAT_INTERVAL * u32::from(self.peer_period - 1);
        now - self.last_received_at < UNRESPONSIVE_AFTER + pause
            && self.requested_at.is_none_or(|time| now - time < UNRESPONSIVE_AFTER)
    }
}

impl Context {
    /// Returns the period of the heartbeats to a peer that has announced `peer_condition`.
    ///
    /// R8: inventory summaries travel with the heartbeats, and a start or a recovery waits for them.
    pub(super) fn select_heartbeat_period(&self, peer_condition: &Condition) -> u8 {
        let is_steady = |condition: &Condition| {
            condition.is_serving && condition.shares != ShareState::Recovering
        };
        let period = self.links.cell_peers.len().div_ceil(self.limits.heartbeats_per_tick);
        match is_steady(&self.condition) && is_steady(peer_condition) {
            true => period.clamp(1, MAX_PERIOD.into()) as u8,
            false => 1,
        }
    }

    /// Returns whether the latest tick has sent a heartbeat to `peer`, whose packet others can share.
    pub(crate) fn has_sent_heartbeat(&self, peer: NodeId) -> bool {
        self.links.find_link(peer).is_some_and(|link| link.liveness.elapsed_ticks == 0)
    }
}

/// Returns whether the sender of `message` waits for its receiver.
fn is_request(message: &Message) -> bool {
    match message {
        Message::Sign(message) => {
            matches!(message, SignMessage::Probe { .. })
                || message.find_proposed_attempt().is_some()
        }
        Message::Route(RouteMessage::Forward { .. })
        | Message::List(ListMessage::ScanRequest { .. } | ListMessage::HoldingRequest { .. })
        | Message::Deal(DealMessage::Start(_) | DealMessage::CheckSeed(..))
        | Message::Settle(SettleMessage {
            step: Step::Prepare | Step::Store(_) | Step::Confirm(_),
            ..
        })
        | Message::Reconcile(ReconcileMessage::Pull(_) | ReconcileMessage::Query { .. })
        | Message::Repair(RepairMessage::Request { .. } | RepairMessage::RangeRequest(_)) => true,
        _ => false,
    }
}
