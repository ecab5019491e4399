//! All open links of a node: when they are read, when they are written, and what they may buffer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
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
pub(super) const MAX_FRAME_LENGTH: usize = keymend_api::MAX_BODY_BYTES;
const MAX_UNAUTHENTICATED_LINK_COUNT: usize = 128;
/// Limits what all unauthenticated links buffer together, in both directions.
const MAX_UNAUTHENTICATED_BYTES: usize = 32 << 20;
/// Beyond this length, a link's received background frames do not wait for a slice. So none is lost,
/// and the socket slows the sender.
const MAX_DEFERRED_LENGTH: usize = 2 << 20;
/// This many signing frames share the cost of a packet so well that they wait for no further one.
const MAX_WAITING_FRAME_COUNT: usize = 32;
/// The time constant of a link's rate of signing frames.
const RATE_SMOOTHING_TIME: Duration = Duration::from_millis(100);

/// R10: heartbeats are small, so an idle link would survive a path that drops full-size packets, until
/// the first ECDSA message. Padding on its first write and at this interval makes it fail at once.
const PADDING_INTERVAL: Duration = Duration::from_secs(10);

/// The open links. A link that can make progress reports itself by an [`Event::LinkReady`].
pub(crate) struct LinkSet {
    links: BTreeMap<LinkId, LinkState>,
    opened_count: u64,
    unauthenticated_ids: BTreeSet<LinkId>,
    /// Links that have queued frames and a socket that is not full.
    writable_ids: Vec<LinkId>,
    /// When the first of them is due.
    flush_deadline: Option<Instant>,
    /// Links that have received background frames. They take turns.
    deferred_ids: VecDeque<LinkId>,
    read_buffer: Box<[u8]>,
    closing_links: JoinSet<()>,
    events: EventSender,
    metrics: Arc<Metrics>,
}

struct LinkState {
    link: Link,
    waker: Waker,
    flush: Flush,
    written_at: Option<Instant>,
    padded_at: Option<Instant>,
    /// The signing frames since then.
    signing_frame_count: usize,
    /// The recent signing frames per second, as of the write at `measured_at`.
    signing_frame_rate: f32,
    measured_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flush {
    NotNeeded,
    /// The link is in `writable_ids`.
    Pending,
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
            writable_ids: Vec::new(),
            flush_deadline: None,
            deferred_ids: VecDeque::new(),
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
            written_at: None,
            padded_at: None,
            signing_frame_count: 0,
            signing_frame_rate: 0.0,
            measured_at: None,
        };
        self.links.insert(link_id, state);
        self.unauthenticated_ids.insert(link_id);
        link_id
    }

    /// Handles an [`Event::LinkReady`], and appends the link's signing frames to `frames`.
    ///
    /// The frames before an error are valid. The caller then calls [`Self::drop_link`].
    pub fn receive_frames(&mut self, link_id: LinkId, frames: &mut Vec<Frame>) -> io::Result<()> {
        let Some(state) = self.links.get_mut(&link_id) else { return Ok(()) };
        if state.flush == Flush::Blocked {
            state.flush = Flush::Pending;
            self.writable_ids.push(link_id);
        }
        let (link, context) = (&mut state.link, &mut Context::from_waker(&state.waker));
        let had_deferred_frames = link.background_frames.has_frames();
        let mut add_frame = |bytes: &[u8]| {
            decode_frame(link_id, bytes, &self.metrics).map(|frame| frames.push(frame))
        };
        let result =
            link.receive_frames(context, &mut self.read_buffer, MAX_FRAME_LENGTH, &mut add_frame);
        let retained_length = if result.is_ok() { MAX_DEFERRED_LENGTH } else { 0 };
        while let Some(frame) = link.background_frames.pop_frame(retained_length) {
            add_frame(frame.get_body())?;
        }
        match (had_deferred_frames, link.background_frames.has_frames()) {
            (false, true) => self.deferred_ids.push_back(link_id),
            (true, false) => self.deferred_ids.retain(|id| *id != link_id),
            _ => {}
        }
        result
    }

    pub fn has_background_frames(&self) -> bool {
        !self.deferred_ids.is_empty()
    }

    /// Decodes one background frame. After an error, the caller calls [`Self::drop_link`].
    pub fn pop_background_frame(&mut self) -> Option<(LinkId, io::Result<Frame>)> {
        let link_id = self.deferred_ids.pop_front()?;
        let queue = &mut self.links.get_mut(&link_id)?.link.background_frames;
        let frame = queue.pop_frame(0)?;
        if queue.has_frames() {
            self.deferred_ids.push_back(link_id);
        }
        Some((link_id, decode_frame(link_id, frame.get_body(), &self.metrics)))
    }

    /// Queues `frame`, or drops it if the link's queue is full.
    pub fn send_frame(&mut self, link_id: LinkId, frame: &Frame) {
        let Some(state) = self.links.get_mut(&link_id) else { return };
        #[cfg(feature = "plaintext-tap")]
        crate::tap::record_sent_frame(link_id, frame);
        let priority = frame.get_priority();
        state.signing_frame_count += usize::from(priority == Priority::Signing);
        let queue = state.link.get_queue(priority);
        if !queue.push_frame(|buffer| frame.encode_into(buffer)) {
            self.metrics.dropped_frames.inc();
        }
        if state.flush == Flush::NotNeeded {
            state.flush = Flush::Pending;
            self.writable_ids.push(link_id);
        }
    }

    /// Writes the links that are due, and returns those that failed.
    ///
    /// A link is due when its frames are many or fill a segment, or the interval of their priority has
    /// passed since its last write. Signing frames wait only on a link that averages at least one per
    /// interval: on a quieter link, most would wait for the whole interval and still leave alone.
    pub fn flush_links(
        &mut self,
        now: Instant,
        get_interval: impl Fn(Priority) -> Duration,
    ) -> Vec<(LinkId, io::Error)> {
        let mut failures = Vec::new();
        self.flush_deadline = None;
        self.writable_ids.retain(|&link_id| {
            let Some(state) = self.links.get_mut(&link_id) else { return false };
            if state.get_write_time(now, &get_interval) <= now
                && let Err(error) = state.write_frames(now)
            {
                failures.push((link_id, error));
            }
            if state.flush == Flush::Pending {
                let time = state.get_write_time(now, &get_interval);
                self.flush_deadline =
                    Some(self.flush_deadline.map_or(time, |first| first.min(time)));
            }
            state.flush == Flush::Pending
        });
        failures
    }

    /// Returns when [`Self::flush_links`] is due for the frames that it has left.
    pub fn get_flush_deadline(&self) -> Option<Instant> {
        self.flush_deadline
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

    /// Returns whether the peer has ended the session of `link_id` to start another (S9).
    pub fn is_restart_requested(&self, link_id: LinkId) -> bool {
        self.links.get(&link_id).is_some_and(|state| state.link.is_restart_requested())
    }

    /// Returns the link, whose socket stays open.
    pub fn remove_link(&mut self, link_id: LinkId) -> Option<Link> {
        self.unauthenticated_ids.remove(&link_id);
        self.links.remove(&link_id).map(|state| state.link)
    }
}

impl LinkState {
    fn get_write_time(&self, now: Instant, get_interval: impl Fn(Priority) -> Duration) -> Instant {
        let has_signing_frames = self.signing_frame_count > 0;
        let priority = if has_signing_frames { Priority::Signing } else { Priority::Background };
        let interval = get_interval(priority);
        if has_signing_frames && self.signing_frame_rate * interval.as_secs_f32() < 1.0 {
            return now;
        }
        let written_at = self.written_at.filter(|_| {
            self.signing_frame_count < MAX_WAITING_FRAME_COUNT
                && self.link.get_queued_length() < SEGMENT_LENGTH
        });
        written_at.map_or(now, |time| time + interval)
    }

    fn write_frames(&mut self, now: Instant) -> io::Result<()> {
        let elapsed = now - self.measured_at.replace(now).unwrap_or(now);
        self.signing_frame_rate = (RATE_SMOOTHING_TIME.as_secs_f32() * self.signing_frame_rate
            + self.signing_frame_count as f32)
            / (RATE_SMOOTHING_TIME + elapsed).as_secs_f32();
        (self.flush, self.written_at, self.signing_frame_count) = (Flush::NotNeeded, None, 0);
        if self.padded_at.is_none_or(|time| now - time >= PADDING_INTERVAL) {
            self.padded_at = Some(now);
            self.link.write_padding()?;
        }
        match self.link.poll_send(&mut Context::from_waker(&self.waker))? {
            Poll::Pending => self.flush = Flush::Blocked,
            Poll::Ready(()) if self.link.get_queued_length() > 0 => self.flush = Flush::Pending,
            Poll::Ready(()) => self.written_at = Some(now),
        }
        Ok(())
    }
}

#[cfg_attr(not(feature = "plaintext-tap"), allow(unused_variables))]
fn decode_frame(link_id: LinkId, bytes: &[u8], metrics: &Metrics) -> io::Result<Frame> {
    #[cfg(feature = "plaintext-tap")]
    crate::tap::record_frame(link_id, bytes);
    metrics.received_frames.inc();
    metrics.received_bytes.inc_by(bytes.len() as u64);
    Frame::decode(bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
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

    fn create_signing_frame() -> Frame {
        let message = SignMessage::Probe { sent_us: 0 }.into();
        Frame { state_tag: 0, load: Default::default(), message }
    }

    #[tokio::test]
    async fn signing_frames_wait_only_on_a_link_with_one_per_interval() {
        for (gap_ms, expects_wait) in [(30, false), (11, false), (8, true)] {
            let (mut links, _events) = create_link_set();
            let (link_id, _receiver) = open_link(&mut links).await;
            let start = Instant::now();
            // The last frame follows its predecessor within the interval.
            let times_ms = (0..100).map(|index| index * gap_ms).chain([99 * gap_ms + 1]);
            for (index, time_ms) in times_ms.enumerate() {
                let interval = Duration::from_millis(if index < 100 { 0 } else { 10 });
                links.send_frame(link_id, &create_signing_frame());
                let now = start + Duration::from_millis(time_ms);
                assert!(links.flush_links(now, |_| interval).is_empty());
            }
            assert_eq!(links.get_flush_deadline().is_some(), expects_wait, "gap_ms {gap_ms}");
        }
    }

    #[tokio::test]
    async fn writes_a_link_at_once_and_then_once_per_interval() {
        let (mut links, _events) = create_link_set();
        let (link_id, _receiver) = open_link(&mut links).await;
        links.links.get_mut(&link_id).unwrap().signing_frame_rate = 1000.0;
        let frame = create_signing_frame();
        let (start, interval) = (Instant::now(), Duration::from_millis(10));
        for (elapsed_ms, expected_deadline) in [(0, None), (1, Some(start + interval)), (10, None)]
        {
            links.send_frame(link_id, &frame);
            assert!(
                links
                    .flush_links(start + Duration::from_millis(elapsed_ms), |_| interval)
                    .is_empty()
            );
            assert_eq!(links.get_flush_deadline(), expected_deadline);
            assert_eq!(
                links.links[&link_id].link.get_queued_length() > 0,
                expected_deadline.is_some()
            );
        }
    }

    /// R9: background frames wait undecoded within a limit, and none is lost beyond it or at the end.
    #[tokio::test]
    async fn defers_background_frames_within_a_limit_and_loses_none() {
        const FRAME_COUNT: u64 = 50_000;
        let (mut links, mut events) = create_link_set();
        let (link_id, mut sender) = open_link(&mut links).await;
        for state_tag in 0..FRAME_COUNT {
            let frame = Frame {
                state_tag,
                load: Default::default(),
                message: SignMessage::Probe { sent_us: 0 }.into(),
            };
            sender.get_queue(Priority::Background).push_frame(|buffer| frame.encode_into(buffer));
        }
        tokio::spawn(async move {
            while sender.get_queued_length() > 0 {
                poll_fn(|context| sender.poll_send(context)).await.unwrap();
            }
            sender.close_gracefully().await;
        });
        let (mut frames, mut max_length) = (Vec::new(), 0);
        while events.recv().await.is_some() && links.receive_frames(link_id, &mut frames).is_ok() {
            max_length = max_length.max(links.links[&link_id].link.get_buffered_length());
            frames.extend(links.pop_background_frame().map(|(_, frame)| frame.unwrap()));
        }
        assert!(max_length.abs_diff(MAX_DEFERRED_LENGTH) < 2 * SEGMENT_LENGTH, "{max_length}");
        assert!(frames.iter().map(|frame| frame.state_tag).eq(0..FRAME_COUNT));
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
