//! Links between nodes: whom to dial, who is at the other end, and what cluster state it has.
//!
//! TLS proves that the other end owns a key. A link is *authenticated* while that key is the
//! current incarnation of the node ID that the other end claims (T2). Until then it carries only
//! cluster state, which authenticates itself.
//!
//! Every subsystem sends, so [`Links`] and [`Gossip`] are part of the [`Context`].

mod connection;
mod dial;
mod erasure;
mod gossip;
mod input;
mod liveness;
mod merge;
mod page;
mod persistence;
mod process;
mod pull;
mod renewal;
mod staging;
mod startup;
mod verification;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keymend_crypto::identity::PublicKey;
use keymend_crypto::repair::MaskSeed;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use connection::{broadcast_heartbeat, handle_link_opened, receive_frame, remove_link};
pub(crate) use dial::{can_dial_on_demand, count_awaited_dials, record_dial_failure};
pub(crate) use gossip::{Gossip, get_startup_status, handle_state_write};
pub(crate) use input::{LinkTimer, handle_timer, start_links};
pub(crate) use merge::{ChangeSource, finish_merge, merge_changes, start_merge};
pub use merge::{FinishedMerge, MergeJob, MergeReport, MergeStep};
pub(crate) use process::ProcessKey;
pub use process::ProcessProof;
pub use pull::{PageHeader, PageRequest};
pub use staging::{CheckedPage, PageChecker};
pub(crate) use staging::{create_upload_checker, list_staged_changes, stage_page};
pub use startup::StartQuorum;
pub(crate) use verification::{ChangeResult, finish_verification};
pub use voting::PendingVote;
pub(crate) use voting::{VoteVersion, record_vote, release_vote};

use crate::cluster::SignedChange;
use crate::health::{Condition, PeerReport};
use crate::message::{Frame, Message};
use crate::{Action, BootId, ChangeDigest, Context, Instant, LinkId, NodeId, Priority};

/// The time between two ticks, and between the heartbeats of a small cell.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// After this silence a peer is unresponsive, and a second link is dialed beside the first. Unless a
/// request awaits the peer, the ticks without a heartbeat are added.
pub(crate) const UNRESPONSIVE_AFTER: Duration = Duration::from_millis(2500);

/// What the transport knows about a new link.
pub struct LinkInfo {
    /// The key whose possession the other end proved.
    pub public_key: PublicKey,
    /// A secret that is new for this link and known only to its two ends (R2).
    pub secret: Zeroizing<[u8; 32]>,
    /// The node that was dialed; `None` for an incoming link.
    pub dialed: Option<NodeId>,
    /// The highest peer format that both ends support.
    pub format: u8,
}

/// A message that needs no authenticated link.
#[derive(Debug, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Sent when a link opens and then periodically.
    Heartbeat(Heartbeat),
    /// Asks for a page of the changes that the sender lacks.
    SyncRequest(PageRequest),
    /// Operator-signed changes.
    Changes {
        /// `None` for changes that are pushed.
        page: Option<PageHeader>,
        /// The changes, at most those of one page.
        #[serde(deserialize_with = "page::deserialize_changes")]
        changes: Vec<SignedChange>,
    },
}

impl LinkMessage {
    /// R9: bulk cluster state never queues ahead of signing.
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Changes { changes, .. } if !gossip::is_small(changes) => Priority::Background,
            _ => Priority::Signing,
        }
    }
}

/// What a node says once per link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// The sender's process.
    pub proof: ProcessProof,
    /// The seed ID of the sender's responsive link with the receiver, which this link renews (S9).
    pub renewed_seed_id: Option<u64>,
}

/// Identifies the sender, carries its condition, and measures the round trip and the clock offset.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender.
    pub node_id: NodeId,
    /// Present until the receiver has echoed a heartbeat.
    pub introduction: Option<Box<Introduction>>,
    /// The sender's clock.
    pub sent_us: u64,
    /// The receiver's latest `sent_us`, plus the time since it arrived.
    pub echo_us: Option<u64>,
    /// The sender's wall clock, in milliseconds since the Unix epoch.
    pub unix_ms: u64,
    /// What the sender says about itself (D3).
    pub condition: Condition,
    /// T7: the sender's state tag, unless that state may lack the cancellation of a destruction.
    pub erasure_tag: Option<u64>,
    /// T12: the change that named the sender's operators.
    pub operator_link: ChangeDigest,
    /// The sender's next heartbeat follows within this many seconds.
    pub period: u8,
}

#[derive(Default)]
pub(crate) struct Links {
    links: BTreeMap<LinkId, Link>,
    peers: BTreeMap<NodeId, Peer>,
    /// The other members of this node's cells in all active layouts.
    cell_peers: BTreeSet<NodeId>,
    /// The nodes outside those cells with which a link is kept for gossip.
    gossip_peers: BTreeSet<NodeId>,
    /// The peers whose link should have been replaced by now (S9).
    overdue_peers: BTreeSet<NodeId>,
    /// R11: the peers that owe a range, as of the last tick. Their heartbeats can wait behind it, and a
    /// new link would discard it, so their silence causes no dial before their link expires.
    pub(crate) range_senders: BTreeSet<NodeId>,
    /// The held messages that the current input has released.
    released: VecDeque<(LinkId, Message)>,
}

struct Link {
    public_key: PublicKey,
    seed: MaskSeed,
    dialed: Option<NodeId>,
    /// Whether this node has dialed the link, and has yet to learn that the other end has adopted it.
    is_dial_unconfirmed: bool,
    opened_at: Instant,
    liveness: liveness::Liveness,
    format: u8,
    /// When this end dials the link's replacement (S9).
    renew_at: Instant,
    /// After a refresh: when the dialer starts a new session on this connection, unless it is replaced (S9).
    restart_at: Option<Instant>,
    /// This node's, until the other end has echoed a heartbeat.
    introduction: Option<Box<Introduction>>,
    /// What the other end's process must sign.
    challenge: process::Challenge,
    /// From the other end's introduction.
    claim: Option<Claim>,
    is_authenticated: bool,
    /// The other end's latest `sent_us`, and when it arrived.
    last_heartbeat: Option<(u64, Instant)>,
    report: PeerReport,
    sync: gossip::LinkSync,
}

#[derive(Clone, Copy)]
struct Claim {
    node_id: NodeId,
    process: process::Process,
    renewed_seed_id: Option<u64>,
    /// Whether the link has raised [`crate::Alarm::DuplicateIncarnation`].
    is_duplicate: bool,
}

#[derive(Default)]
struct Peer {
    /// The authenticated link on which this node sends.
    link_id: Option<LinkId>,
    processes: process::ProcessHistory,
    /// When the newest link that was ever adopted opened.
    newest_link_opened_at: Instant,
    round_trip: Option<Duration>,
    /// When a message other than a heartbeat was last sent or received.
    last_used_at: Instant,
    dialer: dial::Dialer,
    /// The peer's latest process that has adopted a link which this node has dialed.
    dialed_boot_id: Option<BootId>,
    /// Whether a dial of the peer has reached this process.
    has_dialed: bool,
}

impl Links {
    /// Returns the other members of this node's cells in all active layouts.
    pub(crate) fn get_cell_peers(&self) -> &BTreeSet<NodeId> {
        &self.cell_peers
    }

    /// Returns the cell peers, and the nodes with which a link is kept for gossip.
    pub(crate) fn list_permanent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.cell_peers.union(&self.gossip_peers).copied()
    }

    /// Returns the boot ID of `peer`, while it has an authenticated link.
    pub(crate) fn get_boot_id(&self, peer: NodeId) -> Option<BootId> {
        self.find_link(peer)?.claim.map(|claim| claim.process.boot_id)
    }

    /// Returns the peer format of the current link with `peer`. A message that a later format adds
    /// may be sent only on a link of that format.
    pub(crate) fn get_format(&self, peer: NodeId) -> Option<u8> {
        self.find_link(peer).map(|link| link.format)
    }

    /// Returns the secret of the current link with `peer` (R2).
    pub(crate) fn get_mask_seed(&self, peer: NodeId) -> Option<&MaskSeed> {
        self.find_link(peer).map(|link| &link.seed)
    }

    /// Returns when the current link with `peer` last delivered a frame.
    pub(crate) fn get_last_received(&self, peer: NodeId) -> Option<Instant> {
        self.find_link(peer).map(|link| link.liveness.last_received_at)
    }

    /// Returns what the latest heartbeat on the current link with `peer` has shown.
    pub(crate) fn get_report(&self, peer: NodeId) -> Option<&PeerReport> {
        self.find_link(peer).map(|link| &link.report)
    }

    /// Returns the smoothed round trip of heartbeats with `peer`.
    pub(crate) fn get_round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.peers.get(&peer)?.round_trip
    }

    /// Returns the next released message with its sender. T2: those of a closed link are dropped.
    pub(crate) fn pop_released_message(&mut self) -> Option<(NodeId, Message)> {
        loop {
            let (link_id, message) = self.released.pop_front()?;
            if let Some(sender) = self.links.get(&link_id).and_then(Link::get_sender) {
                return Some((sender, message));
            }
        }
    }

    /// Returns whether the other end of `link_id` is a node's current incarnation.
    pub(crate) fn is_authenticated(&self, link_id: LinkId) -> bool {
        self.links.get(&link_id).is_some_and(|link| link.is_authenticated)
    }

    pub(crate) fn get_overdue_peers(&self) -> &BTreeSet<NodeId> {
        &self.overdue_peers
    }

    pub(crate) fn count_released_messages(&self) -> usize {
        self.released.len()
    }

    fn list_link_ids(&self) -> Vec<LinkId> {
        self.links.keys().copied().collect()
    }

    fn find_link(&self, peer: NodeId) -> Option<&Link> {
        self.links.get(&self.peers.get(&peer)?.link_id?)
    }

    fn is_permanent(&self, peer: NodeId) -> bool {
        self.cell_peers.contains(&peer) || self.gossip_peers.contains(&peer)
    }
}

impl Context {
    /// Sends `message` to the current incarnation of `recipient`, which may be this node.
    ///
    /// A node outside this node's cells is dialed on demand. Delivery is not guaranteed.
    pub(crate) fn send_message(&mut self, recipient: NodeId, message: impl Into<Message>) {
        if recipient == self.id {
            return self.loopback.push_back(message.into());
        }
        let now = self.get_now();
        let peer = self.links.peers.entry(recipient).or_default();
        peer.last_used_at = now;
        match peer.link_id {
            Some(link_id) => self.send_on_link(link_id, message.into()),
            None => dial::send_after_dial(self, recipient, message.into()),
        }
    }

    /// Returns whether `peer` is this node, or has an authenticated link that is not silent.
    pub(crate) fn is_responsive(&self, peer: NodeId) -> bool {
        peer == self.id
            || (self.links.find_link(peer))
                .is_some_and(|link| link.liveness.is_responsive(self.get_now()))
    }

    /// Like [`Self::is_responsive`], but also true for a node that can be dialed on demand.
    pub(crate) fn is_reachable(&self, peer: NodeId) -> bool {
        self.is_responsive(peer) || can_dial_on_demand(self, peer)
    }

    fn send_on_link(&mut self, link_id: LinkId, message: Message) {
        if let Some(link) = self.links.links.get_mut(&link_id) {
            link.liveness.record_sent_message(self.time.monotonic, &message);
        }
        self.actions.push_back(Action::Send {
            link_id,
            frame: Frame { state_tag: self.gossip.get_tag(), load: self.load, message },
        });
    }
}
