//! S6: anyone can open a link, so its changes reach the event loop only after a job has verified them.
//!
//! A frame with an invalid change counts as lost. An honest peer sends one only until it has merged
//! this node's rotations, and the pull repeats.

use std::collections::BTreeMap;

use super::PageHeader;
use super::gossip::{compare_cluster_state, is_link_key_approved, merge_peer_changes};
use super::pull::handle_change_page;
use crate::cluster::SignedChange;
use crate::schedule::JobResult;
use crate::{Context, Instant, LinkId, Priority};

/// The changes of one frame.
pub(crate) struct ReceivedChanges {
    pub(super) link_id: LinkId,
    pub(super) received_at: Instant,
    pub(super) state_tag: u64,
    pub(super) page: Option<PageHeader>,
    pub(super) changes: Vec<SignedChange>,
}

/// Merges the changes of an approved key at once. Any other link can have one frame waiting.
pub(super) fn receive_changes(context: &mut Context, received: ReceivedChanges) {
    if received.changes.is_empty() || is_link_key_approved(context, received.link_id) {
        merge_received_changes(context, &received);
    } else if let Some(link) = context.links.links.get_mut(&received.link_id) {
        link.sync.unverified.get_or_insert(received);
        start_verification(context);
    }
}

/// Verifies the oldest waiting frame, unless a verification runs.
fn start_verification(context: &mut Context) {
    if context.gossip.is_verifying {
        return;
    }
    let waiting = context.links.links.values_mut().filter(|link| link.sync.unverified.is_some());
    let oldest =
        waiting.min_by_key(|link| link.sync.unverified.as_ref().map(|frame| frame.received_at));
    let Some(sync) = oldest.map(|link| &mut link.sync) else { return };
    let Some(mut received) = sync.unverified.take() else { return };
    let chain = (sync.transfer.as_ref())
        .and_then(|transfer| context.gossip.staging.clone_chain(&transfer.pages))
        .unwrap_or_else(|| context.cluster.clone_chain());
    context.gossip.is_verifying = true;
    context.start_job(Priority::Background, move || {
        let changes: BTreeMap<_, _> =
            received.changes.drain(..).map(|change| (change.compute_digest(), change)).collect();
        let is_valid = chain.verify_changes(&changes).is_ok();
        received.changes.extend(changes.into_values());
        JobResult::Changes(if is_valid { Ok(received) } else { Err(received.link_id) })
    });
}

/// Merges the verified changes, or restarts the pull on the link that sent an invalid one.
pub(crate) fn finish_verification(context: &mut Context, result: Result<ReceivedChanges, LinkId>) {
    context.gossip.is_verifying = false;
    match result {
        Ok(received) => {
            merge_received_changes(context, &received);
            let link = context.links.links.get(&received.link_id);
            if let Some(tag) = link.and_then(|link| link.sync.announced_tag) {
                compare_cluster_state(context, received.link_id, tag);
            }
        }
        Err(link_id) => {
            context.links.links.entry(link_id).and_modify(|link| {
                (link.sync.transfer, link.sync.has_open_request) = (None, false)
            });
        }
    }
    start_verification(context);
}

fn merge_received_changes(context: &mut Context, received: &ReceivedChanges) {
    let ReceivedChanges { link_id, state_tag, page, ref changes, .. } = *received;
    match page {
        Some(header) => handle_change_page(context, link_id, state_tag, header, changes),
        None if changes.is_empty() => {}
        None => drop(merge_peer_changes(context, link_id, changes)),
    }
}
