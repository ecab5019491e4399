//! The pull of the changes that a peer has and this node lacks, page by page (T3).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::merge::{MergeReport, is_link_key_approved};
use super::staging::{CheckedPage, StagedPages};
use super::{HEARTBEAT_INTERVAL, LinkMessage};
use crate::api::NodeState;
use crate::cluster::{ChangeCursor, ChangeError, ChangePage, MergeOutcome, SignedChange};
use crate::message::Message;
use crate::{Alarm, ChangeDigest, Context, Instant, LinkId};

/// Asks for the changes from `start` up to `end` that are not among `known`.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageRequest {
    /// The sender's clock when it requested the first page.
    pub sent_us: u64,
    /// The first position.
    pub start: ChangeCursor,
    /// The position of the sender's first change after `known`.
    pub end: Option<ChangeCursor>,
    /// The sender's operator chain and uncommitted changes in that range.
    pub known: BTreeSet<ChangeDigest>,
    /// Entries of the sender's log. It has everything that precedes them.
    pub checkpoints: Vec<ChangeDigest>,
}

/// The range of a page that answers a [`PageRequest`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PageHeader {
    /// Echoes the request.
    pub sent_us: u64,
    /// Echoes the request.
    pub start: ChangeCursor,
    /// Where the next page starts; `None` after the last change.
    pub next: Option<ChangeCursor>,
}

/// A pull whose first page was not its last.
pub(super) struct Transfer {
    sent_us: u64,
    /// The peer's tag at the first page. A change that it learns later can precede the cursor.
    tag: u64,
    next: ChangeCursor,
    /// When `next` was last requested, or became the next page.
    requested_at: Instant,
    pub(super) pages: StagedPages,
    /// Whether a page contained a change that this node refused.
    has_refusal: bool,
}

/// A pull whose pages have all arrived. They are all that the peer knew at the local time `sent_us`,
/// when its state had `tag`.
#[derive(Clone, Copy)]
pub(crate) struct PullEnd {
    pub(super) tag: u64,
    pub(super) sent_us: u64,
    /// Whether a page contained a change that this node refused.
    pub(super) has_refusal: bool,
}

/// Starts a pull, or requests again the page that a transfer has awaited for too long.
pub(super) fn request_changes(context: &mut Context, link_id: LinkId) {
    let now = context.get_now();
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    link.sync.has_open_request = true;
    match &mut link.sync.transfer {
        None => request_change_page(context, link_id, now.0, ChangeCursor::FIRST),
        Some(transfer) if now - transfer.requested_at >= HEARTBEAT_INTERVAL => {
            transfer.requested_at = now;
            let Transfer { sent_us, next, .. } = *transfer;
            request_change_page(context, link_id, sent_us, next);
        }
        Some(_) => {}
    }
}

fn request_change_page(context: &mut Context, link_id: LinkId, sent_us: u64, start: ChangeCursor) {
    let digest_count = context.limits.state_page_bytes.div_ceil(size_of::<ChangeDigest>());
    let mut changes = context.cluster.scan_uncommitted_changes(start);
    let known = changes.by_ref().take(digest_count).map(|(_, digest, _)| digest).collect();
    let end = changes.next().map(|(cursor, ..)| cursor);
    drop(changes);
    let request =
        PageRequest { sent_us, start, end, known, checkpoints: context.cluster.list_checkpoints() };
    context.send_on_link(link_id, Message::Link(LinkMessage::SyncRequest(request)));
}

pub(super) fn answer_page_request(context: &mut Context, link_id: LinkId, request: &PageRequest) {
    let PageRequest { sent_us, start, end, ref known, ref checkpoints } = *request;
    let ChangePage { changes, next } = context.cluster.read_log_page(
        checkpoints,
        (start, end),
        context.limits.state_page_bytes,
        |digest| !known.contains(digest),
    );
    if let Some(link) = context.links.links.get_mut(&link_id).filter(|_| next.is_some()) {
        link.sync.paged_at = context.time.monotonic;
    }
    let page = Some(PageHeader { sent_us, start, next });
    context.send_on_link(link_id, Message::Link(LinkMessage::Changes { page, changes }));
}

/// Handles one of several pages of a peer whose state has `tag`. Returns all changes after the last.
pub(super) fn handle_change_page(
    context: &mut Context,
    link_id: LinkId,
    tag: u64,
    PageHeader { sent_us, start, next }: PageHeader,
    page: CheckedPage,
) -> Option<(Vec<SignedChange>, PullEnd)> {
    let (now, is_approved) = (context.get_now(), is_link_key_approved(context, link_id));
    let link = context.links.links.get_mut(&link_id)?;
    let source = link.claim.filter(|_| is_approved).map(|claim| claim.node_id);
    let is_expected = match &link.sync.transfer {
        Some(transfer) => (transfer.sent_us, transfer.next) == (sent_us, start),
        None => start == ChangeCursor::FIRST && link.sync.is_waiting,
    };
    if !is_expected || next.is_some_and(|next| next <= start) {
        return None;
    }
    link.sync.paged_at = now;
    let (tag, mut pages, mut has_refusal) = match link.sync.transfer.take() {
        Some(transfer) => (transfer.tag, transfer.pages, transfer.has_refusal),
        None => (tag, StagedPages::new(&page), false),
    };
    let has_changes = page.has_changes;
    let Some(outcome) =
        context.gossip.staging.add_page(&context.cluster, now, &mut pages, source, page)
    else {
        request_changes(context, link_id);
        return None;
    };
    report_fork(context, link_id, &outcome);
    has_refusal |= !outcome.refused.is_empty();
    let Some(next) = next else {
        let changes = context.gossip.staging.list_changes(&pages);
        if changes.is_none() {
            request_changes(context, link_id);
        }
        return Some((changes?, PullEnd { tag, sent_us, has_refusal }));
    };
    // While another link is ahead with the same changes, this one continues only on its timer.
    let is_redundant = has_changes
        && outcome.accepted.is_empty()
        && now - context.gossip.staging.progressed_at < HEARTBEAT_INTERVAL;
    let transfer = Transfer { sent_us, tag, next, requested_at: now, pages, has_refusal };
    context.links.links.entry(link_id).and_modify(|link| link.sync.transfer = Some(transfer));
    if !is_redundant {
        request_change_page(context, link_id, sent_us, next);
    }
    None
}

/// Notes what the merge of a pull's changes has left unmerged.
pub(super) fn finish_pull(
    context: &mut Context,
    link_id: LinkId,
    PullEnd { tag, sent_us, mut has_refusal }: PullEnd,
    MergeReport { outcome, uncommitted_layouts: layouts, .. }: MergeReport,
) {
    report_fork(context, link_id, &outcome);
    let (is_approved, mut has_deferred_replacement) =
        (is_link_key_approved(context, link_id), false);
    for (digest, error) in outcome.refused {
        if is_approved && error == ChangeError::Uncommitted {
            context.cluster.record_uncommitted_peer_change(digest);
        }
        has_deferred_replacement |= error == ChangeError::TooFewPeers;
        // T12: a peer keeps a forced change to itself, and that change is no restriction.
        // T9: history exceeds the limit of freezes only if a corrupt node has a stolen operator key.
        has_refusal |= !is_approved
            || !matches!(error, ChangeError::Uncommitted | ChangeError::TooManyFreezes);
    }
    let Some(link) = context.links.links.get_mut(&link_id) else { return };
    link.sync.has_open_request = link.sync.transfer.is_some();
    link.sync.has_ended_pull = true;
    if let Some(peer) = link.get_sender() {
        context.gossip.start_check.unmerged_peers.remove(&peer);
    }
    link.sync.has_deferred_replacement = has_deferred_replacement;
    if is_approved {
        context.gossip.has_refused_layout |= !layouts.is_empty();
        link.sync.uncommitted_layouts = layouts;
    }
    if is_approved && has_deferred_replacement && context.state == NodeState::Serving {
        link.sync.deferred_merge = Some((tag, Instant(sent_us)));
    }
    // T3, T10: a refused submission can be valid as history, once the link's key is approved.
    // T12: so can a replacement once more peers have linked, and the peer's messages can name it.
    if (has_refusal && !is_approved) || has_deferred_replacement {
        return;
    }
    // T3: a refused change can be a revocation, so a starting node repeats the pull.
    if !has_refusal || context.state == NodeState::Serving {
        link.sync.merged_tag = Some(tag);
    }
    link.sync.merged_until = link.sync.merged_until.max(Some(Instant(sent_us)));
}

fn report_fork(context: &mut Context, link_id: LinkId, outcome: &MergeOutcome) {
    if context.links.is_authenticated(link_id)
        && let Some((change, _)) =
            outcome.refused.iter().find(|(_, error)| matches!(error, ChangeError::Fork { .. }))
    {
        context.raise_alarm(Alarm::OperatorFork { change: *change });
    }
}
