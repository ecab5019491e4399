//! T6: the spread of omitted changes to nodes that were down, restored or replaced.
//!
//! Retired keys can sign an omitted change at any time, so its signatures do not suffice. A node takes
//! one only when its [`Witnesses`] announce it. Until then, a node that cannot start without an
//! announcer enforces a restriction of signing *provisionally*: it neither stores nor announces it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::dial::keep_on_demand_link;
use super::gossip::{
    apply_cluster_state, has_unreplaced_majorities_of, list_needed_peers, needs_replaced_nodes,
    persist_cluster_state,
};
use super::{HEARTBEAT_INTERVAL, Heartbeat, Link, LinkMessage, UNRESPONSIVE_AFTER};
use crate::cluster::{Change, ClusterState, Record, SignedChange, Witnesses, count_placeable};
use crate::message::Message;
use crate::{AuditEvent, ChangeDigest, Context, Instant, LinkId, NodeId};

/// The most digests in one heartbeat or request. Further ones follow in the next heartbeats.
const MAX_DIGEST_COUNT: usize = 64;
/// S6: the most announced and unknown digests that one link remembers.
const MAX_ANNOUNCED_COUNT: usize = 4096;
/// How long a start waits for a peer that it does not need to dial or answer.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Requirement {
    witnesses: Witnesses,
    is_signing_restriction: bool,
}

/// The omitted changes of the other end of a link.
#[derive(Default)]
pub(super) struct PeerOmissions {
    /// Those that this node had not stored, each with its requirement once the peer's copy has arrived.
    missing: BTreeMap<ChangeDigest, Option<Requirement>>,
    /// Of the latest heartbeat. A peer that lacks a rotation does not announce what that omits.
    state_tag: Option<u64>,
    /// Those of the latest heartbeat, until they are requested.
    unrequested: Vec<ChangeDigest>,
    total_count: usize,
    /// The digests that have arrived since `total_count` changed or `missing` was cleared.
    received_count: usize,
    /// When the first of `missing` was requested.
    requested_at: Option<Instant>,
    /// When the latest of `missing` arrived for the first time.
    fetched_at: Option<Instant>,
}

impl PeerOmissions {
    /// T3: returns whether this node has every omitted change of the peer, except those whose
    /// witnesses have not appeared in time.
    pub(super) fn are_fetched(&self, context: &Context) -> bool {
        let is_overdue =
            self.fetched_at.is_some_and(|time| context.get_now() - time >= UNRESPONSIVE_AFTER);
        self.received_count >= self.total_count
            && self
                .list_requirements(context)
                .all(|requirement| is_overdue && requirement.is_some())
    }

    /// T3: returns whether none of those exceptions restricts signing.
    pub(super) fn are_merged(&self, context: &Context) -> bool {
        let mut requirements = self.list_requirements(context).flatten();
        self.are_fetched(context)
            && !requirements.any(|requirement| requirement.is_signing_restriction)
    }

    /// Returns one item for each change that this node still lacks.
    fn list_requirements(&self, context: &Context) -> impl Iterator<Item = Option<Requirement>> {
        (self.missing.iter().filter(|(digest, _)| !context.cluster.is_omission_known(digest)))
            .map(|(_, requirement)| *requirement)
    }

    fn has_missing_change(&self, context: &Context) -> bool {
        self.list_requirements(context).next().is_some()
    }
}

/// The omitted changes that lack their witnesses. None of them is applied.
#[derive(Default)]
pub(crate) struct UnconfirmedOmissions {
    /// Whether each has a layout and the signatures of a retired quorum.
    checked: BTreeMap<ChangeDigest, bool>,
    verified_at: Option<Instant>,
}

/// S7: notes the layouts among `changes`. The other holders can have lost them in a restore.
fn check_unconfirmed_changes(context: &mut Context, changes: Vec<SignedChange>) {
    let now = context.get_now();
    let UnconfirmedOmissions { checked, verified_at } = &mut context.gossip.unconfirmed_omissions;
    if checked.len() >= MAX_ANNOUNCED_COUNT {
        checked.retain(|_, has_layout| *has_layout);
    }
    for change in changes.into_iter().take(MAX_ANNOUNCED_COUNT.saturating_sub(checked.len())) {
        let digest = change.compute_digest();
        let has_layout = matches!(change.parse_body(), Ok(Change::Records { records, .. })
            if records.iter().any(|record| matches!(record, Record::Layout(_))));
        if !has_layout {
            checked.insert(digest, false);
        } else if verified_at.is_none_or(|time| now - time >= HEARTBEAT_INTERVAL) {
            // S6: all peers together cause at most one copy of the state per heartbeat.
            *verified_at = Some(now);
            if context.cluster.clone().add_omissions(&[change]) {
                checked.insert(digest, true);
            }
        }
    }
}

impl Context {
    /// Returns the cluster state without the provisional changes, which can end under the same digest.
    pub(crate) fn get_durable_state(&self) -> Cow<'_, ClusterState> {
        match &self.gossip.provisional_omissions {
            digests if digests.is_empty() => Cow::Borrowed(&self.cluster),
            digests => Cow::Owned(remove_omissions(&self.cluster, digests)),
        }
    }

    /// Returns whether a connected peer has an omitted layout that this node has not applied.
    pub(crate) fn has_unconfirmed_layout(&self) -> bool {
        // A corrupt peer can announce any digest, so an unchecked one counts only just after the start.
        let is_starting = self.get_now() - self.started_at < UNRESPONSIVE_AFTER;
        let checked = &self.gossip.unconfirmed_omissions.checked;
        let mut announced =
            self.links.links.values().flat_map(|link| link.sync.omissions.missing.keys());
        (is_starting || !checked.is_empty())
            && announced.any(|digest| {
                *checked.get(digest).unwrap_or(&is_starting)
                    && !self.cluster.is_omission_known(digest)
            })
    }
}

/// Returns the digests for the next heartbeat on `link_id`.
pub(super) fn take_announcement(context: &mut Context, link_id: LinkId) -> Vec<ChangeDigest> {
    let digests = &context.gossip.announced_omissions;
    let link = context.links.links.get_mut(&link_id).filter(|_| !digests.is_empty());
    let Some(Link { sync, .. }) = link else { return Vec::new() };
    let (start, count) =
        (sync.announcement_index % digests.len(), digests.len().min(MAX_DIGEST_COUNT));
    sync.announcement_index = start + count;
    digests.iter().cycle().skip(start).take(count).copied().collect()
}

/// Notes the omitted changes that `heartbeat` announces on `link_id`.
pub(super) fn handle_announcement(
    context: &mut Context,
    link_id: LinkId,
    state_tag: u64,
    heartbeat: &Heartbeat,
) {
    let Some(Link { sync, is_authenticated, .. }) = context.links.links.get_mut(&link_id) else {
        return;
    };
    let is_missing = |digest: &ChangeDigest| {
        !context.cluster.is_omission_known(digest)
            || context.gossip.provisional_omissions.contains(digest)
    };
    let (peer, digests) = (&mut sync.omissions, heartbeat.omissions.iter().take(MAX_DIGEST_COUNT));
    peer.missing.retain(|digest, _| is_missing(digest));
    // An honest peer repeats its digests, and a link that is not authenticated yet keeps only its latest.
    if !*is_authenticated
        || peer.missing.len() >= MAX_ANNOUNCED_COUNT
        || peer.total_count != heartbeat.omission_count
    {
        *peer = PeerOmissions { total_count: heartbeat.omission_count, ..Default::default() };
    }
    peer.received_count += digests.len();
    peer.unrequested = digests.copied().filter(is_missing).collect();
    peer.state_tag = Some(state_tag);
    for digest in &peer.unrequested {
        peer.missing.entry(*digest).or_default();
    }
}

/// Requests the announced changes that are unread or have their witnesses. That waits for the peer's
/// rotations, without which the changes are not omitted here.
pub(super) fn request_announced_changes(context: &mut Context, link_id: LinkId) {
    let link = context.links.links.get_mut(&link_id);
    let Some(link) =
        link.filter(|link| link.is_authenticated && link.sync.is_current(&context.gossip))
    else {
        return;
    };
    let mut digests = std::mem::take(&mut link.sync.omissions.unrequested);
    if digests.is_empty() {
        return;
    }
    link.sync.omissions.requested_at.get_or_insert(context.time.monotonic);
    let missing = &context.links.links[&link_id].sync.omissions.missing;
    let needed_peers = list_needed_peers(context);
    digests.retain(|digest| {
        !context.cluster.is_omission_known(digest)
            && (missing[digest].is_none_or(|requirement| {
                is_confirmed(context, digest, requirement, &needed_peers)
            }) || !context.gossip.unconfirmed_omissions.checked.contains_key(digest))
    });
    if !digests.is_empty() {
        context.send_on_link(link_id, Message::Link(LinkMessage::OmissionRequest(digests)));
    }
}

/// Links to the cells of each peer whose omitted change lacks witnesses here. Otherwise a node hears
/// only one member of another cell.
pub(super) fn dial_witnesses(context: &mut Context) {
    let links = context.links.links.values();
    let announcers = links.filter(|link| link.sync.omissions.has_missing_change(context));
    let cells = announcers.filter_map(Link::get_sender).flat_map(|peer| {
        context.cluster.get_active_layouts().filter_map(move |layout| layout.find_cell(peer))
    });
    let node_ids: BTreeSet<_> = (cells.flat_map(|cell| &cell.members).map(|member| member.node_id))
        .filter(|node_id| *node_id != context.id && !context.links.is_permanent(*node_id))
        .filter(|node_id| !context.cluster.is_removed(*node_id))
        .collect();
    node_ids.into_iter().for_each(|node_id| keep_on_demand_link(context, node_id));
}

/// Sends one page of the omitted changes `digests`. The next heartbeat causes a request for the rest.
pub(super) fn answer_request(context: &mut Context, link_id: LinkId, digests: &[ChangeDigest]) {
    if !context.links.is_authenticated(link_id) {
        return;
    }
    let (mut changes, mut byte_count) = (Vec::new(), 0);
    let digests = digests.iter().take(MAX_DIGEST_COUNT);
    for change in digests.filter_map(|digest| context.cluster.get_omitted_change(digest)) {
        byte_count += change.body.len();
        if byte_count > context.limits.state_page_bytes && !changes.is_empty() {
            break;
        }
        changes.push(change.clone());
    }
    context.send_on_link(link_id, Message::Link(LinkMessage::Omissions(changes)));
}

/// Applies and stores the confirmed ones among the `changes` that arrived on `link_id`.
pub(super) fn handle_changes(
    context: &mut Context,
    link_id: LinkId,
    mut changes: Vec<SignedChange>,
) {
    if !context.links.is_authenticated(link_id) {
        return;
    }
    changes.truncate(MAX_DIGEST_COUNT);
    let (needed_peers, mut has_new_change) = (list_needed_peers(context), false);
    let (changes, unconfirmed): (Vec<_>, Vec<_>) = changes.into_iter().partition(|change| {
        let (digest, now, cluster) = (change.compute_digest(), context.get_now(), &context.cluster);
        let Some(link) = context.links.links.get_mut(&link_id) else { return false };
        let PeerOmissions { missing, fetched_at, .. } = &mut link.sync.omissions;
        let Some(entry) = missing.get_mut(&digest) else { return false };
        if entry.is_none() {
            (*fetched_at, has_new_change) = (Some(now), true);
        }
        let requirement = *entry.insert(Requirement {
            witnesses: cluster.select_witnesses(change),
            is_signing_restriction: cluster.is_signing_restriction(change),
        });
        is_confirmed(context, &digest, requirement, &needed_peers)
    });
    if has_new_change && !unconfirmed.is_empty() {
        dial_witnesses(context);
    }
    check_unconfirmed_changes(context, unconfirmed);
    let mut new_digests: BTreeSet<_> = changes.iter().map(SignedChange::compute_digest).collect();
    new_digests.retain(|digest| context.cluster.get_omitted_change(digest).is_none());
    if context.cluster.add_omissions(&changes) {
        for digest in &new_digests {
            let event = context.cluster.get_omitted_change(digest).map(AuditEvent::from_change);
            event.into_iter().for_each(|event| context.record_event(event));
        }
        new_digests.retain(|digest| !is_witnessed(context, digest));
        context.gossip.provisional_omissions.extend(new_digests);
        persist_cluster_state(context);
        apply_cluster_state(context);
    }
}

/// Stores each provisional change that has got its witnesses, and drops each that a majority lacks.
pub(super) fn review_provisional_changes(context: &mut Context) {
    let is_refuted = |digest: &ChangeDigest| {
        has_unreplaced_majorities_of(context, |peer, context| {
            peer.state_tag == Some(context.gossip.get_tag())
                && peer.received_count >= peer.total_count
                && !peer.missing.contains_key(digest)
        })
    };
    let (witnessed, mut refuted): (BTreeSet<_>, BTreeSet<_>) = context
        .gossip
        .provisional_omissions
        .iter()
        .partition(|digest| is_witnessed(context, digest));
    refuted.retain(is_refuted);
    if witnessed.is_empty() && refuted.is_empty() {
        return;
    }
    context.cluster = remove_omissions(&context.cluster, &refuted);
    context.gossip.provisional_omissions.retain(|digest| !witnessed.contains(digest));
    persist_cluster_state(context);
    apply_cluster_state(context);
}

fn remove_omissions(state: &ClusterState, digests: &BTreeSet<ChangeDigest>) -> ClusterState {
    let changes = state.list_stored_changes();
    state.replace_omissions(
        changes.iter().filter(|change| !digests.contains(&change.compute_digest())),
    )
}

/// Returns whether this node enforces the omitted change `digest`, and its witnesses announce it.
fn is_witnessed(context: &Context, digest: &ChangeDigest) -> bool {
    (context.cluster.get_omitted_change(digest)).is_some_and(|change| {
        has_witnesses(
            context,
            &list_announcers(context, digest),
            context.cluster.select_witnesses(change),
        )
    })
}

/// T3: returns whether this node knows of an omitted change that it still lacks, and so must not start to serve.
pub(super) fn is_omission_missing(context: &Context) -> bool {
    let announced =
        context.links.links.values().flat_map(|link| link.sync.omissions.missing.keys());
    let mut digests = announced.collect::<BTreeSet<_>>().into_iter();
    let requirement =
        Requirement { witnesses: Witnesses::ThreeHolders, is_signing_restriction: false };
    digests.any(|digest| is_confirmed(context, digest, requirement, &BTreeSet::new()))
}

/// T3: returns whether a peer outside the majority, as in another cell, may be about to supply a change.
pub(super) fn is_change_expected(context: &Context, majority_at: Instant) -> bool {
    let is_recent = |time: Instant| context.get_now() - time < ANSWER_TIMEOUT;
    let mut links = context.links.links.values().filter(|link| link.is_authenticated);
    let is_serving = |peer: &NodeId| {
        context.links.find_link(*peer).is_some_and(|link| link.report.condition.is_serving)
    };
    let (cell_peers, gossip_peers) = (&context.links.cell_peers, &context.links.gossip_peers);
    let has_other_cell = !cell_peers.is_empty() && !gossip_peers.is_subset(cell_peers);
    (has_other_cell && is_recent(majority_at) && !cell_peers.iter().any(is_serving))
        || links.any(|Link { sync, .. }| {
            let is_request_open = sync.omissions.requested_at.is_none_or(is_recent);
            let may_lack_rotation = context.cluster.get_operator_chain().len() > 1
                && sync.omissions.state_tag != Some(context.gossip.get_tag());
            !sync.is_current(&context.gossip)
                || may_lack_rotation
                || (sync.omissions.list_requirements(context))
                    .any(|requirement| requirement.is_some() || is_request_open)
        })
}

/// Returns whether this node lacks the omission `digest`, and its announcers meet `requirement`.
///
/// T3: a majority can have stored a restriction of which only `needed_peers` can tell this node.
/// Beside replaced nodes, that is true of any cell peer. It suffices for no freeze, which one retired
/// key can sign.
fn is_confirmed(
    context: &Context,
    digest: &ChangeDigest,
    requirement: Requirement,
    needed_peers: &BTreeSet<NodeId>,
) -> bool {
    let peers = list_announcers(context, digest);
    !context.cluster.is_omission_known(digest)
        && (has_witnesses(context, &peers, requirement.witnesses)
            || (requirement.is_signing_restriction && !peers.is_disjoint(needed_peers))
            || (requirement.witnesses == Witnesses::ThreeNodes
                && !peers.is_disjoint(&context.links.cell_peers)
                && needs_replaced_nodes(context)))
}

fn list_announcers(context: &Context, digest: &ChangeDigest) -> BTreeSet<NodeId> {
    let links = context.links.links.values();
    let announcers = links.filter(|link| link.sync.omissions.missing.contains_key(digest));
    announcers.filter_map(Link::get_sender).collect()
}

fn has_witnesses(context: &Context, peers: &BTreeSet<NodeId>, witnesses: Witnesses) -> bool {
    let layouts = context.cluster.get_active_layouts();
    let mut cells = layouts.flat_map(|placement| &placement.get_layout().cells);
    match witnesses {
        Witnesses::OneNode => !peers.is_empty(),
        _ if peers.len() < THRESHOLD => false,
        witnesses => cells.any(|cell| {
            let members = cell.members.iter().filter(|member| peers.contains(&member.node_id));
            let witness_count = match witnesses {
                Witnesses::ThreeNodes => members.count(),
                _ => count_placeable(members.map(|member| member.zone.as_str())),
            };
            witness_count >= THRESHOLD
        }),
    }
}
