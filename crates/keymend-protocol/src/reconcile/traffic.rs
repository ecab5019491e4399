//! R11: what the peers' answers show about this node's link, for every request of a recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::flow::{FlowWindow, RequestStamp};
use crate::{Context, Instant, NodeId};

/// The answers for one key: its record, its certificate and 3 contributions.
const BYTES_PER_KEY: usize = 1280;
/// About 80 ms of a link with 2 Mbit/s.
const MIN_WINDOW_KEYS: usize = 16;
/// The delay that a recovery adds to the signing messages on its link.
const QUEUE_TARGET: Duration = Duration::from_millis(50);
/// P6: a peer can answer its earlier requests just often enough to seem busy.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(15);

pub(crate) struct Traffic {
    /// In bytes.
    window: FlowWindow,
    peers: BTreeMap<NodeId, PeerProgress>,
}

struct PeerProgress {
    /// The heartbeats' round trip from before the recovery's own queue lengthened it.
    base_round_trip: Duration,
    answered_at: Instant,
    /// When the newest of the answered requests was sent.
    newest_sent_at: Instant,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            window: FlowWindow::new(MIN_WINDOW_KEYS * BYTES_PER_KEY, QUEUE_TARGET),
            peers: BTreeMap::new(),
        }
    }
}

impl Traffic {
    /// Returns how many keys may wait for their answers.
    pub(crate) fn get_window(&self, context: &Context) -> usize {
        self.window.get_size(context.get_now()) / BYTES_PER_KEY
    }

    pub(crate) fn stamp_request(&self, context: &Context) -> RequestStamp {
        self.window.stamp_request(context.get_now())
    }

    /// Records the `answer` of `peer`, which needed `service_time` for it.
    pub(crate) fn record_answer(
        &mut self,
        context: &Context,
        (peer, stamp): (NodeId, RequestStamp),
        answer: &impl Serialize,
        service_time: Duration,
    ) {
        let (now, sent_at) = (context.get_now(), stamp.sent_at);
        let delay = (now - sent_at).saturating_sub(service_time);
        let round_trip = context.links.get_round_trip(peer).unwrap_or(delay);
        let mut progress =
            PeerProgress { base_round_trip: round_trip, answered_at: now, newest_sent_at: sent_at };
        if let Some(previous) = self.peers.get(&peer) {
            progress.newest_sent_at = sent_at.max(previous.newest_sent_at);
            if !self.window.is_minimal(now) {
                progress.base_round_trip = round_trip.min(previous.base_round_trip);
            }
        }
        let byte_count = postcard::serialized_size(answer).unwrap_or_default();
        self.window.record_answer(now, stamp, byte_count, [progress.base_round_trip, delay]);
        self.peers.insert(peer, progress);
    }

    /// Returns whether the request of `stamp` waits behind earlier ones, of which `peer` has answered
    /// one within `timeout`. A retry would only join the same queue.
    fn is_queued(
        &self,
        context: &Context,
        peer: NodeId,
        stamp: RequestStamp,
        timeout: Duration,
    ) -> bool {
        let now = context.get_now();
        self.peers.get(&peer).is_some_and(|progress| {
            progress.newest_sent_at <= stamp.sent_at
                && now - progress.answered_at < timeout
                && now - stamp.sent_at < MAX_QUEUE_TIME
        })
    }

    /// Returns whether `timeout` has passed since the request of `stamp`, and since its last progress.
    pub(crate) fn is_overdue(
        &self,
        context: &Context,
        peer: NodeId,
        stamp: RequestStamp,
        timeout: Duration,
    ) -> bool {
        context.get_now() - stamp.sent_at >= timeout
            && !self.is_queued(context, peer, stamp, timeout)
    }
}
