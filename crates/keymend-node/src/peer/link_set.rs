//! All open links of a node: when they are read, when they are written, and what they may buffer.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use keymend_protocol::message::Frame;
use keymend_protocol::{LinkId, Priority};
use tokio::task::JoinSet;

use super::Connection;
use super::framing::SEGMENT_LENGTH;
use super::link::Link;
use crate::driver::{Event, EventSender};
use crate::metrics::Metrics;

/// The most that one link reads before the others get their turn.
const READ_BUFFER_LENGTH: usize = 128 * 1024;
/// Any change that the HTTP API accepts fits, because a blank node needs it before it can
/// authenticate a link (T3).
const MAX_FRAME_LENGTH: usize = keymend_api::MAX_BODY_BYTES;
const MAX_UNAUTHENTICATED_LINK_COUNT: usize = 128;
/// Limits what all unauthenticated links buffer together, in both directions.
const MAX_UNAUTHENTICATED_BYTES: usize = 32 << 20;
/// A write of only small background frames needs a credit. Without one, it waits for the end of the
/// window, and shares its packet with later frames. See journal/scaling.md.
const COALESCING_WINDOW: Duration = Duration::from_millis(30);
const WRITE_CREDITS_PER_WINDOW: usize = 8;
/// Enough for the coordinator of a few isolated dealings.
const MAX_WRITE_CREDITS: usize = 96;

/// The open links. A link that can make progress reports itself by an [`Event::LinkReady`].
pub(crate) struct LinkSet {
    links: BTreeMap<LinkId, LinkState>,
    opened_count: u64,
    unauthenticated_ids: BTreeSet<LinkId>,
    /// Links to write at the end of this turn of the event loop, or of their write interval.
    urgent_ids: Vec<LinkId>,
    /// Links to write by the end of the coalescing window.
    deferred_ids: Vec<LinkId>,
    window_end: Instant,
    write_credits: usize,
    read_buffer: Box<[u8]>,
    closing_links: JoinSet<()>,
    events: EventSender,
    metrics: Arc<Metrics>,
}

struct LinkState {
    link: Link,
    waker: Waker,
    flush: Flush,
    /// Until then, frames accumulate unless they fill a segment.
    next_write_at: Instant,
}

/// When a link is written next, from the least to the most urgent.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Flush {
    NotNeeded,
    Deferred,
    Urgent,
    /// The socket is full, and will wake the link.
    Blocked,
}

struct LinkWaker(LinkId, EventSender);

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.1.send_event(Event::LinkReady(self.0));
    }
}

impl LinkSet {
    pub fn new(events: EventSender, metrics: Arc<Metrics>) -> Self {
        Self {
            links: BTreeMap::new(),
            opened_count: 0,
            unauthenticated_ids: BTreeSet::new(),
            urgent_ids: Vec::new(),
            deferred_ids: Vec::new(),
            window_end: Instant::now(),
            write_credits: MAX_WRITE_CREDITS,
            read_buffer: vec![0; READ_BUFFER_LENGTH].into(),
            closing_links: JoinSet::new(),
            events,
            metrics,
        }
    }

    pub fn add_link(&mut self, connection: Connection) -> LinkId {
        self.opened_count += 1;
        let link_id = LinkId(self.opened_count);
        #[cfg(feature = "plaintext-tap")]
        crate::tap::record_link(link_id, &connection.public_key);
        let waker = Waker::from(Arc::new(LinkWaker(link_id, self.events.clone())));
        waker.wake_by_ref();
        let state = LinkState {
            link: Link::new(connection),
            waker,
            flush: Flush::NotNeeded,
            next_write_at: Instant::now(),
        };
        self.links.insert(link_id, state);
        self.unauthenticated_ids.insert(link_id);
        link_id
    }

    /// Handles an [`Event::LinkReady`], and appends the link's frames to `frames`.
    ///
    /// The frames before an error are valid. The caller then calls [`Self::drop_link`].
    pub fn receive_frames(&mut self, link_id: LinkId, frames: &mut Vec<Frame>) -> io::Result<()> {
        let Some(state) = self.links.get_mut(&link_id) else { return Ok(()) };
        if state.flush == Flush::Blocked {
            state.flush = Flush::Urgent;
            self.urgent_ids.push(link_id);
        }
        let context = &mut Context::from_waker(&state.waker);
        state.link.receive_frames(context, &mut self.read_buffer, MAX_FRAME_LENGTH, |bytes| {
            #[cfg(feature = "plaintext-tap")]
            crate::tap::record_frame(link_id, bytes);
            self.metrics.received_frames.inc();
            self.metrics.received_bytes.inc_by(bytes.len() as u64);
            let result = Frame::decode(bytes);
            frames.push(result.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?);
            Ok(())
        })
    }

    /// Queues `frame`, or drops it if the link's queue is full.
    pub fn send_frame(&mut self, link_id: LinkId, frame: &Frame) {
        let Some(state) = self.links.get_mut(&link_id) else { return };
        #[cfg(feature = "plaintext-tap")]
        crate::tap::record_sent_frame(link_id, frame);
        let priority = frame.get_priority();
        let queue = state.link.get_queue(priority);
        if !queue.push_frame(|buffer| frame.encode_into(buffer)) {
            self.metrics.dropped_frames.inc();
        }
        let (flush, link_ids) =
            if priority == Priority::Signing || queue.get_byte_count() >= SEGMENT_LENGTH {
                (Flush::Urgent, &mut self.urgent_ids)
            } else {
                (Flush::Deferred, &mut self.deferred_ids)
            };
        if state.flush < flush {
            state.flush = flush;
            link_ids.push(link_id);
        }
    }

    /// Writes the links that are due, and returns those that failed. A link is not due again for
    /// `write_interval`, so only a link with frequent frames delays any.
    pub fn flush_links(
        &mut self,
        now: Instant,
        write_interval: Duration,
    ) -> Vec<(LinkId, io::Error)> {
        if now >= self.window_end {
            let window_count =
                1 + (now - self.window_end).div_duration_f32(COALESCING_WINDOW) as usize;
            self.write_credits =
                MAX_WRITE_CREDITS.min(self.write_credits + window_count * WRITE_CREDITS_PER_WINDOW);
            self.window_end = now + COALESCING_WINDOW;
        }
        if self.write_credits > 0 {
            self.write_credits = self.write_credits.saturating_sub(self.deferred_ids.len());
            self.urgent_ids.append(&mut self.deferred_ids);
        }
        let mut failures = Vec::new();
        self.urgent_ids.retain(|&link_id| {
            let state = self.links.get_mut(&link_id);
            let Some(state) = state.filter(|state| state.flush != Flush::NotNeeded) else {
                return false;
            };
            if now < state.next_write_at && state.link.get_queued_length() < SEGMENT_LENGTH {
                return true;
            }
            state.flush = match state.link.poll_send(&mut Context::from_waker(&state.waker)) {
                Poll::Pending => Flush::Blocked,
                Poll::Ready(result) => {
                    failures.extend(result.err().map(|error| (link_id, error)));
                    state.next_write_at = now + write_interval;
                    Flush::NotNeeded
                }
            };
            false
        });
        failures
    }

    /// Returns when [`Self::flush_links`] is due for the frames that wait.
    pub fn get_flush_deadline(&self) -> Option<Instant> {
        let states = self.urgent_ids.iter().filter_map(|link_id| self.links.get(link_id));
        let window_end = (!self.deferred_ids.is_empty()).then_some(self.window_end);
        states.map(|state| state.next_write_at).chain(window_end).min()
    }

    /// Returns an unauthenticated link to drop, while those links exceed their limits (S6).
    pub fn find_excess_link(
        &mut self,
        is_authenticated: impl Fn(LinkId) -> bool,
    ) -> Option<LinkId> {
        self.unauthenticated_ids.retain(|link_id| !is_authenticated(*link_id));
        if self.unauthenticated_ids.len() > MAX_UNAUTHENTICATED_LINK_COUNT {
            return self.unauthenticated_ids.first().copied();
        }
        let get_byte_count = |link_id: &LinkId| self.links[link_id].link.get_buffered_length();
        let link_ids = self.unauthenticated_ids.iter();
        (link_ids.clone().map(get_byte_count).sum::<usize>() > MAX_UNAUTHENTICATED_BYTES)
            .then(|| link_ids.copied().max_by_key(get_byte_count))?
    }

    /// Closes a link at once.
    pub fn drop_link(&mut self, link_id: LinkId) {
        self.remove_link(link_id);
    }

    /// Closes a link after its queued frames.
    pub fn close_link(&mut self, link_id: LinkId) {
        while self.closing_links.try_join_next().is_some() {}
        if let Some(link) = self.remove_link(link_id)
            && self.closing_links.len() < MAX_UNAUTHENTICATED_LINK_COUNT
        {
            self.closing_links.spawn(link.close_gracefully());
        }
    }

    /// Closes every link after its queued frames.
    pub async fn close_all(mut self) {
        while let Some((&link_id, _)) = self.links.last_key_value() {
            self.close_link(link_id);
        }
        self.closing_links.join_all().await;
    }

    fn remove_link(&mut self, link_id: LinkId) -> Option<Link> {
        self.unauthenticated_ids.remove(&link_id);
        self.links.remove(&link_id).map(|state| state.link)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use keymend_protocol::sign::SignMessage;
    use tokio::sync::mpsc::UnboundedReceiver;

    use super::super::connect::tests::{connect_pair, create_connector};
    use super::*;

    fn create_link_set() -> (LinkSet, UnboundedReceiver<Event>) {
        let (events, receiver) = EventSender::create_channel();
        (LinkSet::new(events, Arc::new(Metrics::new())), receiver)
    }

    /// Adds a link to `links`, and returns its ID and its other end.
    async fn open_link(links: &mut LinkSet) -> (LinkId, Link) {
        let (dialed, accepted) = connect_pair(&create_connector(1), &create_connector(2)).await;
        (links.add_link(accepted.unwrap()), Link::new(dialed.unwrap()))
    }

    /// Sends a frame of `length` invalid bytes, and returns the receiver's error.
    async fn receive_invalid_frame(length: usize, is_authenticated: bool) -> String {
        let (mut links, mut events) = create_link_set();
        let (link_id, mut sender) = open_link(&mut links).await;
        assert_eq!(links.find_excess_link(|_| is_authenticated), None);
        sender.get_queue(Priority::Signing).push_frame(|buffer| buffer.extend(vec![0xff; length]));
        tokio::spawn(async move { poll_fn(|context| sender.poll_send(context)).await });
        loop {
            events.recv().await;
            if let Err(error) = links.receive_frames(link_id, &mut Vec::new()) {
                assert_eq!(error.kind(), ErrorKind::InvalidData);
                return error.to_string();
            }
        }
    }

    #[tokio::test]
    async fn link_carries_the_largest_change_and_no_larger_frame() {
        let length = MAX_FRAME_LENGTH;
        assert!(receive_invalid_frame(length + 1, false).await.contains("the limit is 16777216"));
        for (length, is_authenticated) in
            [(0, false), (100, false), (length, false), (length, true)]
        {
            let message = receive_invalid_frame(length, is_authenticated).await;
            assert!(message.contains(&format!("{length} bytes")), "{message}");
        }
    }

    #[tokio::test]
    async fn writes_a_link_at_once_and_then_once_per_interval() {
        let (mut links, _events) = create_link_set();
        let (link_id, _receiver) = open_link(&mut links).await;
        let frame =
            Frame { state_tag: 0, load: Default::default(), message: SignMessage::Probe.into() };
        let (start, interval) = (Instant::now(), Duration::from_millis(10));
        for (elapsed_ms, expected_deadline) in [(0, None), (1, Some(start + interval)), (10, None)]
        {
            links.send_frame(link_id, &frame);
            assert!(
                links.flush_links(start + Duration::from_millis(elapsed_ms), interval).is_empty()
            );
            assert_eq!(links.get_flush_deadline(), expected_deadline);
            assert_eq!(
                links.links[&link_id].link.get_queued_length() > 0,
                expected_deadline.is_some()
            );
        }
    }

    /// S6: unauthenticated links cannot exhaust descriptors or memory.
    #[tokio::test]
    async fn evicts_the_oldest_or_the_largest_unauthenticated_link() {
        let (mut links, _events) = create_link_set();
        for _ in 0..=MAX_UNAUTHENTICATED_LINK_COUNT {
            assert_eq!(links.find_excess_link(|_| false), None);
            open_link(&mut links).await;
        }
        assert_eq!(links.find_excess_link(|_| false), Some(LinkId(1)));
        assert_eq!(links.find_excess_link(|link_id| link_id == LinkId(1)), None);

        let queue = links.links.get_mut(&LinkId(9)).unwrap().link.get_queue(Priority::Signing);
        queue.push_frame(|buffer| buffer.extend(vec![0; MAX_UNAUTHENTICATED_BYTES]));
        assert_eq!(links.find_excess_link(|_| false), Some(LinkId(9)));
    }
}
