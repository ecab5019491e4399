//! T6: the spread of omitted changes to nodes that were down, restored or replaced.
//!
//! Retired keys can sign an omitted change at any time, so its signatures do not suffice. A node takes
//! one only when 3 peers that can hold one key announce it. One of them is honest, so some honest node
//! applied the change while its operators were current.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;

use super::gossip::{apply_cluster_state, persist_cluster_state};
use super::{HEARTBEAT_INTERVAL, Link, LinkMessage, UNRESPONSIVE_AFTER};
use crate::cluster::{Change, Record, SignedChange, count_placeable};
use crate::message::Message;
use crate::{ChangeDigest, Context, Instant, LinkId};

/// The most digests in one heartbeat or request. Further ones follow in the next heartbeats.
const MAX_DIGEST_COUNT: usize = 64;
/// S6: the most announced and unknown digests that one link remembers.
const MAX_ANNOUNCED_COUNT: usize = 4096;

/// The omitted changes that fewer than 3 peers have announced. None of them is applied.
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
    /// Returns whether a connected peer has an omitted layout that this node has not applied.
    pub(crate) fn has_unconfirmed_layout(&self) -> bool {
        // A corrupt peer can announce any digest, so an unchecked one counts only just after the start.
        let is_starting = self.get_now() - self.started_at < UNRESPONSIVE_AFTER;
        let checked = &self.gossip.unconfirmed_omissions.checked;
        let mut announced =
            self.links.links.values().flat_map(|link| &link.sync.announced_omissions);
        (is_starting || !checked.is_empty())
            && announced.any(|digest| {
                *checked.get(digest).unwrap_or(&is_starting)
                    && !self.cluster.is_omission_known(digest)
            })
    }
}

/// Returns the digests for the next heartbeat on `link_id`.
pub(super) fn take_announcement(context: &mut Context, link_id: LinkId) -> Vec<ChangeDigest> {
    let digests = &context.gossip.reported_omissions;
    let link = context.links.links.get_mut(&link_id).filter(|_| !digests.is_empty());
    let Some(Link { sync, .. }) = link else { return Vec::new() };
    let (start, count) =
        (sync.announcement_index % digests.len(), digests.len().min(MAX_DIGEST_COUNT));
    sync.announcement_index = start + count;
    digests.iter().cycle().skip(start).take(count).copied().collect()
}

/// Notes the `digests` of a heartbeat on `link_id`, and requests those that have become confirmed.
pub(super) fn handle_announcement(
    context: &mut Context,
    link_id: LinkId,
    digests: &[ChangeDigest],
) {
    let Some(Link { sync, is_authenticated, .. }) = context.links.links.get_mut(&link_id) else {
        return;
    };
    let is_missing = |digest: &ChangeDigest| !context.cluster.is_omission_known(digest);
    let mut missing: Vec<_> =
        digests.iter().take(MAX_DIGEST_COUNT).copied().filter(is_missing).collect();
    sync.announced_omissions.retain(is_missing);
    // An honest peer repeats its digests, and a link that is not authenticated yet keeps only its latest.
    if !*is_authenticated || sync.announced_omissions.len() >= MAX_ANNOUNCED_COUNT {
        sync.announced_omissions.clear();
    }
    sync.announced_omissions.extend(&missing);
    missing.retain(|digest| {
        is_confirmed(context, digest)
            || !context.gossip.unconfirmed_omissions.checked.contains_key(digest)
    });
    if !missing.is_empty() {
        context.send_on_link(link_id, Message::Link(LinkMessage::OmissionRequest(missing)));
    }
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
    let (changes, unconfirmed): (Vec<_>, Vec<_>) =
        changes.into_iter().partition(|change| is_confirmed(context, &change.compute_digest()));
    check_unconfirmed_changes(context, unconfirmed);
    if context.cluster.add_omissions(&changes) {
        persist_cluster_state(context);
        apply_cluster_state(context);
    }
}

/// T3: returns whether this node knows of an omitted change that it still lacks, and so must not start to serve.
pub(super) fn is_omission_missing(context: &Context) -> bool {
    let announced = context.links.links.values().flat_map(|link| &link.sync.announced_omissions);
    announced.collect::<BTreeSet<_>>().into_iter().any(|digest| is_confirmed(context, digest))
}

/// Returns whether this node lacks the omission `digest`, and 3 possible holders of a key announce it.
fn is_confirmed(context: &Context, digest: &ChangeDigest) -> bool {
    let links = context.links.links.values();
    let announcers = links.filter(|link| link.sync.announced_omissions.contains(digest));
    let peers: BTreeSet<_> = announcers.filter_map(Link::get_sender).collect();
    let layouts = context.cluster.get_active_layouts();
    peers.len() >= THRESHOLD
        && !context.cluster.is_omission_known(digest)
        && layouts.flat_map(|placement| &placement.get_layout().cells).any(|cell| {
            let members = cell.members.iter().filter(|member| peers.contains(&member.node_id));
            count_placeable(members.map(|member| member.zone.as_str())) >= THRESHOLD
        })
}
