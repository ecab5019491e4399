//! T11, T12: this node's votes for entries of the log, and the uncommitted changes that it admits.

use super::Link;
use super::gossip::persist_cluster_state;
use crate::api::NodeState;
use crate::cluster::{
    Admission, Ballot, CheckedRequest, SignedChange, VotePhase, VoteRecord, VoteRefusal,
    VoteResponse,
};
use crate::{Context, Instant, LinkId};

/// T12: the cell peers that must vouch for a node's operators. With that node they are a repair's helpers.
const VOUCHING_PEER_COUNT: usize = 2;

/// Orders the vote records of one node.
pub(crate) type VoteVersion = Option<(u64, Ballot)>;

/// A vote that is signed only once its record is durable.
#[derive(Debug)]
pub struct PendingVote {
    phase: VotePhase,
    attempt: SignedChange,
    version: VoteVersion,
}

impl Context {
    pub(crate) fn get_vote_version(&self) -> VoteVersion {
        self.cluster.get_vote_record().map(VoteRecord::get_version)
    }

    /// T10: returns the Unix time by the median clock of the cell.
    pub(crate) fn get_peer_time_ms(&self) -> u64 {
        self.time.unix_ms.saturating_sub_signed(self.clock_offset_ms)
    }

    /// S7: returns whether a connected peer has a valid layout that this node has not admitted.
    pub(crate) fn has_uncommitted_peer_layout(&self) -> bool {
        self.gossip.has_refused_layout
            && self.links.links.values().any(|link| {
                let mut digests = link.sync.uncommitted_layouts.iter();
                digests.any(|digest| !self.cluster.is_omission_known(digest))
            })
    }
}

/// Decides on `checked`, and starts to store the vote. T3: only a serving node votes.
pub(crate) fn record_vote(
    context: &mut Context,
    checked: CheckedRequest,
) -> Result<PendingVote, VoteRefusal> {
    if context.state != NodeState::Serving {
        return Err(VoteRefusal::Unavailable);
    }
    let now = context.get_now() - Instant(0);
    let (phase, attempt) =
        context.cluster.record_vote(checked, &mut context.gossip.successor_priority, now)?;
    let version = context.get_vote_version();
    if context.gossip.stored_vote_version < version {
        persist_cluster_state(context);
    }
    Ok(PendingVote { phase, attempt, version })
}

/// Signs `vote` if it is durable.
pub(crate) fn release_vote(context: &Context, vote: &PendingVote) -> Option<VoteResponse> {
    (context.gossip.stored_vote_version >= vote.version)
        .then(|| VoteResponse::Vote(vote.attempt.sign_vote(vote.phase, &context.identity)))
}

/// Returns the uncommitted changes that this node takes from `link_id`, or else from a submitter.
///
/// T12: a node that has missed a rotation would give its shares to the hosts that retired keys
/// approve. So it takes a replacement only if 2 cell peers have its operators, or offer one too.
pub(super) fn select_admission(context: &Context, link_id: Option<LinkId>) -> Admission {
    let is_cell_peer = |peer: &_| {
        let cell_peers = &context.links.cell_peers;
        context.is_responsive(*peer) && (cell_peers.is_empty() || cell_peers.contains(peer))
    };
    let have_peers_vouched = |is_counted: &dyn Fn(&Link) -> bool| {
        let links = context.links.peers.keys().filter(|peer| is_cell_peer(peer));
        links
            .filter_map(|peer| context.links.find_link(*peer))
            .filter(|link| is_counted(link))
            .nth(VOUCHING_PEER_COUNT - 1)
            .is_some()
    };
    let operator_link = Some(context.cluster.get_operator_link());
    let has_offered = |link: &Link| link.sync.has_deferred_replacement;
    let source = link_id.and_then(|link_id| context.links.links.get(&link_id));
    let is_admitted = context.keys.get_entries().list_slots(..).next().is_none()
        || have_peers_vouched(&|link| link.sync.operator_link == operator_link)
        || (source.is_some_and(has_offered) && have_peers_vouched(&has_offered));
    if is_admitted { Admission::Pending } else { Admission::PendingWithoutReplacements }
}
