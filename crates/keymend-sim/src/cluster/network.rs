//! Dials, links and frames. The two ends of a link have IDs that differ in the lowest bit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_protocol::deal::DealMessage;
use keymend_protocol::message::{Frame, Message, PEER_FORMATS};
use keymend_protocol::{LinkId, LinkInfo, NodeId};
use rand::RngExt;

use super::bandwidth::Interface;
use super::machine::{MachineId, ProcessId};
use super::queue::Event;
use super::{Cluster, Observation};

/// After this long, a dial that gets no answer fails.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// Linux's first retransmission timeout exceeds the round trip by this. Each further one is twice as long.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Sees the sender, the recipient and every frame when it is sent, and may edit the frame.
pub type FrameHook = Box<dyn FnMut(NodeId, NodeId, &mut Frame) -> Verdict>;

/// What a [`FrameHook`] does with a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Deliver it after the link's delay.
    Deliver,
    /// Lose it.
    Drop,
    /// Deliver it this much later. Other frames overtake it.
    Delay(Duration),
    /// Keep it until [`Cluster::release_held_frames`].
    Hold,
}

/// Random faults of every frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameFaults {
    /// The probability that a frame is lost.
    pub loss_probability: f64,
    /// The probability that a frame arrives twice.
    pub duplication_probability: f64,
    /// The probability that a frame is delayed, and so reordered.
    pub delay_probability: f64,
    /// The upper bound of that delay.
    pub max_delay: Duration,
}

/// Faults of everything that one node sends to its peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutboundFaults {
    /// Added to the delay of each link.
    pub delay: Duration,
    /// The probability that a frame is lost.
    pub loss_probability: f64,
}

#[derive(Default)]
pub(super) struct Network {
    /// By link ID. An even one dialed.
    ends: Vec<LinkEnd>,
    delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// (sender, recipient)
    pub(super) blocked: BTreeSet<(MachineId, MachineId)>,
    pub(super) interfaces: BTreeMap<NodeId, Interface>,
    peer_formats: BTreeMap<NodeId, u8>,
    accept_delays: BTreeMap<NodeId, Duration>,
    are_dials_blocked: bool,
    are_new_connections_silent: bool,
    hook: Option<FrameHook>,
    faults: FrameFaults,
    outbound_faults: BTreeMap<NodeId, OutboundFaults>,
    held_frames: Vec<(LinkId, Vec<u8>)>,
    spare_buffers: Vec<Vec<u8>>,
    /// When the last frame that the hook has delayed arrives.
    last_delayed_arrival: Duration,
    /// See [`Cluster::retransmit_blocked_frames`].
    partition_end: Duration,
}

#[derive(Clone, Copy)]
struct LinkEnd {
    node_id: NodeId,
    machine_id: MachineId,
    process_id: ProcessId,
    is_open: bool,
    drops_frames: bool,
    secret: [u8; 32],
    /// The state tag of the latest frame that this end sent.
    state_tag: u64,
    /// Until then, TCP's backoff holds back what this end sends.
    resumes_at: Duration,
}

impl Network {
    /// Returns the end `link_id` and the opposite one.
    fn get_ends(&self, link_id: LinkId) -> (&LinkEnd, &LinkEnd) {
        (&self.ends[link_id.0 as usize], &self.ends[link_id.0 as usize ^ 1])
    }
}

impl Cluster {
    /// Replaces the hook that sees every frame.
    pub fn set_frame_hook(
        &mut self,
        hook: impl FnMut(NodeId, NodeId, &mut Frame) -> Verdict + 'static,
    ) {
        self.network.hook = Some(Box::new(hook));
    }

    /// Removes the hook. Held frames stay held.
    pub fn clear_frame_hook(&mut self) {
        self.network.hook = None;
    }

    /// Sends the frames for which the hook returned [`Verdict::Hold`], and returns their count.
    pub fn release_held_frames(&mut self) -> usize {
        let frames = std::mem::take(&mut self.network.held_frames);
        let frame_count = frames.len();
        for (link_id, bytes) in frames {
            self.transmit(link_id, Duration::ZERO, |link_id| Event::Frame(link_id, bytes));
        }
        frame_count
    }

    /// Returns the number of frames that [`Self::release_held_frames`] would send.
    pub fn count_held_frames(&self) -> usize {
        self.network.held_frames.len()
    }

    /// Declares that the partitions will be healed after `duration`. Until then they lose no frame:
    /// as in TCP, a link resumes with its first retransmission after that time.
    pub fn retransmit_blocked_frames(&mut self, duration: Duration) {
        self.network.partition_end = self.get_time() + duration;
    }

    /// Sets the random faults of every frame.
    pub fn set_frame_faults(&mut self, faults: FrameFaults) {
        self.network.faults = faults;
    }

    /// Sets the faults of what `sender` sends.
    pub fn set_outbound_faults(&mut self, sender: NodeId, faults: OutboundFaults) {
        self.network.outbound_faults.insert(sender, faults);
    }

    fn get_outbound_faults(&self, sender: NodeId) -> OutboundFaults {
        self.network.outbound_faults.get(&sender).copied().unwrap_or_default()
    }

    /// Sets the one-way delay from `sender` to `recipient`.
    pub fn set_link_delay(&mut self, sender: NodeId, recipient: NodeId, delay: Duration) {
        self.network.delays.insert((sender, recipient), delay);
    }

    /// Sends `message` as `sender` on its newest link to `recipient`, past the hook.
    ///
    /// Returns false if there is no such link.
    pub fn inject_message(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        message: impl Into<Message>,
    ) -> bool {
        let Some(link_id) = self.list_links(sender, recipient).pop() else { return false };
        let state_tag = self.network.get_ends(link_id).0.state_tag;
        let mut bytes = Vec::new();
        Frame { state_tag, load: Default::default(), message: message.into() }
            .encode_into(&mut bytes);
        self.transmit(link_id, Duration::ZERO, |link_id| Event::Frame(link_id, bytes));
        true
    }

    /// Closes every link between `first` and `second` at both ends. They dial again.
    pub fn disconnect_nodes(&mut self, first: NodeId, second: NodeId) {
        for link_id in self.list_links(first, second) {
            for link_id in [link_id, LinkId(link_id.0 ^ 1)] {
                let process_id = self.network.get_ends(link_id).0.process_id;
                self.queue.push(Duration::ZERO, process_id, Event::LinkClosed(link_id));
            }
        }
    }

    /// Returns the ends at `sender` of its open links with `recipient`, oldest first.
    fn list_links(&self, sender: NodeId, recipient: NodeId) -> Vec<LinkId> {
        let machine_ids = (self.get_machine_id(sender), self.get_machine_id(recipient));
        let is_match = |link_id: &LinkId| {
            let (near, far) = self.network.get_ends(*link_id);
            near.is_open && far.is_open && (near.machine_id, far.machine_id) == machine_ids
        };
        (0..self.network.ends.len() as u64).map(LinkId).filter(is_match).collect()
    }

    fn get_link_delay(&self, sender: NodeId, recipient: NodeId) -> Duration {
        self.network.delays.get(&(sender, recipient)).copied().unwrap_or(self.options.link_delay)
            + self.get_outbound_faults(sender).delay
    }

    /// Limits the peer format of the new links of `node_id`, as an earlier release does.
    pub fn set_peer_format(&mut self, node_id: NodeId, format: u8) {
        self.network.peer_formats.insert(node_id, format);
    }

    /// Sets whether new connections fail, as behind a stateful firewall. Established ones still work.
    pub fn set_dials_blocked(&mut self, are_blocked: bool) {
        self.network.are_dials_blocked = are_blocked;
    }

    /// Sets whether new connections complete their handshake, but then lose every frame.
    pub fn set_new_connections_silent(&mut self, are_silent: bool) {
        self.network.are_new_connections_silent = are_silent;
    }

    /// Makes `listener` finish each inbound handshake `delay` after the dialer, whose frames wait for that.
    pub fn set_accept_delay(&mut self, listener: NodeId, delay: Duration) {
        self.network.accept_delays.insert(listener, delay);
    }

    pub(super) fn start_dial(&mut self, process_id: ProcessId, dialer: MachineId, peer: NodeId) {
        if self.network.are_dials_blocked {
            return self.queue.push(CONNECT_TIMEOUT, process_id, Event::DialFailed(peer));
        }
        self.start_handshake(process_id, dialer, peer, self.network.are_new_connections_silent);
    }

    pub(super) fn start_handshake(
        &mut self,
        process_id: ProcessId,
        dialer: MachineId,
        peer: NodeId,
        drops_frames: bool,
    ) {
        let node_id = self.machines[dialer.0].node_id;
        let round_trip = self.get_link_delay(node_id, peer) + self.get_link_delay(peer, node_id);
        self.queue.push(2 * round_trip, process_id, Event::Dial { peer, drops_frames });
    }

    pub(super) fn connect_link(&mut self, process_id: ProcessId, peer: NodeId, drops_frames: bool) {
        let Some(process) = &self.processes[process_id.0] else { return };
        let (dialer, listener) = (process.machine_id, self.get_machine_id(peer));
        let is_silent = !self.machines[listener.0].has_power
            || self.find_process(listener).is_some_and(|process| process.is_paused)
            || self.network.blocked.contains(&(dialer, listener))
            || self.network.blocked.contains(&(listener, dialer));
        let Some(listening) = self.machines[listener.0].process_id.filter(|_| !is_silent) else {
            let delay = if is_silent { CONNECT_TIMEOUT } else { Duration::ZERO };
            return self.queue.push(delay, process_id, Event::DialFailed(peer));
        };
        let secret = self.rng.random();
        let accept_delay = self.network.accept_delays.get(&peer).copied().unwrap_or_default();
        for (machine_id, process_id, delay) in
            [(dialer, process_id, Duration::ZERO), (listener, listening, accept_delay)]
        {
            let link_id = LinkId(self.network.ends.len() as u64);
            let node_id = self.machines[machine_id.0].node_id;
            let end = LinkEnd {
                node_id,
                machine_id,
                process_id,
                is_open: true,
                drops_frames,
                secret,
                state_tag: 0,
                resumes_at: self.get_time() + accept_delay,
            };
            self.network.ends.push(end);
            self.queue.push(delay, process_id, Event::LinkOpened(link_id));
        }
    }

    pub(super) fn announce_link(&mut self, process_id: ProcessId, link_id: LinkId) {
        let (near, far) = self.network.get_ends(link_id);
        let info = LinkInfo {
            public_key: self.machines[far.machine_id.0].disk.identity.get_public_key(),
            secret: near.secret.into(),
            dialed: link_id.0.is_multiple_of(2).then_some(far.node_id),
            format: ([near.node_id, far.node_id].iter())
                .filter_map(|node_id| self.network.peer_formats.get(node_id).copied())
                .fold(*PEER_FORMATS.end(), u8::min),
        };
        self.drive_process(process_id, |node| node.handle_link_opened(link_id, info));
    }

    pub(super) fn announce_close(&mut self, process_id: ProcessId, link_id: LinkId) {
        if std::mem::take(&mut self.network.ends[link_id.0 as usize].is_open) {
            self.drive_process(process_id, |node| node.handle_link_closed(link_id));
        }
    }

    pub(super) fn close_link(&mut self, link_id: LinkId) {
        self.network.ends[link_id.0 as usize].is_open = false;
        self.transmit(link_id, Duration::ZERO, Event::LinkClosed);
    }

    pub(super) fn close_links(&mut self, process_id: ProcessId, has_power: bool) {
        for offset in 0..self.network.ends.len() {
            let end = &mut self.network.ends[offset];
            if end.process_id == process_id && std::mem::take(&mut end.is_open) && has_power {
                self.close_link(LinkId(offset as u64));
            }
        }
    }

    /// Answers a frame that arrived at the closed end `link_id`, as the kernel would.
    pub(super) fn reset_link(&mut self, link_id: LinkId) {
        if self.get_machine(self.network.get_ends(link_id).0.node_id).has_power {
            self.close_link(link_id);
        }
    }

    pub(super) fn send_frame(&mut self, link_id: LinkId, mut frame: Frame) {
        self.network.ends[link_id.0 as usize].state_tag = frame.state_tag;
        let (near, far) = self.network.get_ends(link_id);
        let (sender, recipient) = (near.node_id, far.node_id);
        let (machine_id, recipient_machine) = (near.machine_id, far.machine_id);
        let hook = self.network.hook.as_mut();
        let verdict = hook.map_or(Verdict::Deliver, |hook| hook(sender, recipient, &mut frame));
        let mut bytes = self.network.spare_buffers.pop().unwrap_or_default();
        bytes.clear();
        frame.encode_into(&mut bytes);
        if let Some(recording) = &mut self.recording {
            recording.append_frame(&frame, &bytes);
        }
        self.record_observation(
            machine_id,
            Observation::FrameSent { recipient, recipient_machine, frame },
        );
        let delay = match verdict {
            _ if self.network.ends[link_id.0 as usize].drops_frames => return,
            Verdict::Deliver => Duration::ZERO,
            Verdict::Delay(delay) => {
                let arrival = self.get_time() + delay;
                self.network.last_delayed_arrival = self.network.last_delayed_arrival.max(arrival);
                delay
            }
            Verdict::Drop => return,
            Verdict::Hold => return self.network.held_frames.push((link_id, bytes)),
        };
        let delay = delay + self.reserve_bandwidth(sender, recipient, bytes.len());
        let faults = self.network.faults;
        if self.draw_fault(faults.duplication_probability) {
            let delay = delay + self.rng.random_range(Duration::ZERO..=faults.max_delay);
            self.transmit(link_id, delay, |link_id| Event::Frame(link_id, bytes.clone()));
        }
        let max_delay = self.draw_fault(faults.delay_probability).then_some(faults.max_delay);
        let delay =
            max_delay.map_or(delay, |max| delay + self.rng.random_range(Duration::ZERO..=max));
        if !self.draw_fault(faults.loss_probability)
            && !self.draw_fault(self.get_outbound_faults(sender).loss_probability)
        {
            self.transmit(link_id, delay, |link_id| Event::Frame(link_id, bytes));
        }
    }

    /// Returns the time until every frame that the hook has delayed so far has arrived.
    pub(crate) fn get_remaining_frame_delay(&self) -> Duration {
        self.network.last_delayed_arrival.saturating_sub(self.get_time())
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random_bool(probability)
    }

    /// Queues an event for the end opposite `link_id`, unless a partition is in the way.
    fn transmit(&mut self, link_id: LinkId, delay: Duration, event: impl FnOnce(LinkId) -> Event) {
        let ((&near, &far), now) = (self.network.get_ends(link_id), self.get_time());
        let link_delay = self.get_link_delay(near.node_id, far.node_id);
        let mut sent_at = now.max(near.resumes_at);
        if self.network.blocked.contains(&(near.machine_id, far.machine_id)) {
            if now >= self.network.partition_end {
                return;
            }
            let mut timeout = MIN_RETRANSMISSION_TIMEOUT + 2 * link_delay;
            while sent_at < self.network.partition_end {
                (sent_at, timeout) = (sent_at + timeout, 2 * timeout);
            }
            self.network.ends[link_id.0 as usize].resumes_at = sent_at;
        }
        let delay = delay + link_delay + (sent_at - now);
        self.queue.push(delay, far.process_id, event(LinkId(link_id.0 ^ 1)));
    }

    pub(super) fn deliver_frame(&mut self, process_id: ProcessId, link_id: LinkId, bytes: Vec<u8>) {
        if !self.network.get_ends(link_id).0.is_open {
            return self.reset_link(link_id);
        }
        let frame = Frame::decode(&bytes).expect("an encoded frame decodes");
        self.network.spare_buffers.push(bytes);
        if let Message::Deal(DealMessage::Commitment(dealing_id, _)) = frame.message {
            let (near, far) = self.network.get_ends(link_id);
            let observation = Observation::CommitmentReceived { dealer: far.node_id, dealing_id };
            self.record_observation(near.machine_id, observation);
        }
        self.drive_process(process_id, |node| node.handle_frame(link_id, frame));
    }
}
