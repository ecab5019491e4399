//! The jobs that verify and merge the changes of links, one at a time.
//!
//! S6: anyone can open a link, so the event loop itself handles only quick merges from approved keys.
//! A frame of another key with an invalid change counts as lost. An honest peer sends one only until it
//! has merged this node's rotations, and the pull repeats.

use std::collections::{BTreeMap, VecDeque};

use super::PageHeader;
use super::gossip::compare_cluster_state;
use super::merge::{
    ChangeSource, FinishedMerge, MergeStep, finish_merge, is_link_key_approved, start_merge,
};
use super::pull::{PullEnd, finish_pull, handle_change_page};
use super::staging::{CheckedPage, PageChecker};
use crate::cluster::{ChangeCursor, SignedChange};
use crate::schedule::JobResult;
use crate::{Context, Instant, LinkId, Priority};

/// S6: the most frames that wait on a link with an approved key, and the bytes above which no other
/// joins them. Any other link can have one.
const MAX_WAITING: (usize, usize) = (64, 4 << 20);

/// The changes of one frame.
pub(crate) struct ReceivedChanges {
    pub(super) link_id: LinkId,
    pub(super) received_at: Instant,
    pub(super) state_tag: u64,
    pub(super) page: Option<PageHeader>,
    pub(super) changes: Vec<SignedChange>,
}

/// The result of a job for one link.
pub(crate) enum ChangeResult {
    Verified(VerifiedFrame),
    Invalid,
    Merged(Box<FinishedMerge>, Option<PullEnd>),
}

/// A frame whose changes the event loop may handle.
pub(crate) enum VerifiedFrame {
    /// A push, or the only page of a pull.
    Complete(Vec<SignedChange>, Option<PullEnd>),
    /// One of several pages, with the sender's state tag.
    Page(u64, PageHeader, Box<CheckedPage>),
}

impl ReceivedChanges {
    fn check_frame(self, create_checker: impl FnOnce() -> PageChecker) -> VerifiedFrame {
        let Self { state_tag: tag, page, changes, .. } = self;
        match page {
            None => VerifiedFrame::Complete(changes, None),
            Some(PageHeader { sent_us, start: ChangeCursor::FIRST, next: None }) => {
                VerifiedFrame::Complete(changes, Some(PullEnd { tag, sent_us, has_refusal: false }))
            }
            Some(header) => {
                VerifiedFrame::Page(tag, header, create_checker().check_page(changes).into())
            }
        }
    }
}

/// Handles a quick frame of an approved key at once. Any other waits for a job.
pub(super) fn receive_changes(context: &mut Context, received: ReceivedChanges) {
    let (link_id, changes) = (received.link_id, &received.changes);
    let is_approved = is_link_key_approved(context, link_id);
    if changes.is_empty() || (is_approved && context.cluster.is_merge_quick(changes)) {
        let frame = received.check_frame(|| create_checker(context, link_id));
        handle_frame(context, link_id, frame);
    } else if let Some(link) = context.links.links.get_mut(&link_id) {
        let frames = &mut link.sync.unverified;
        let count_bytes = |frame: &ReceivedChanges| {
            postcard::serialized_size(&frame.changes).unwrap_or(MAX_WAITING.1)
        };
        if frames.is_empty()
            || (is_approved
                && frames.len() < MAX_WAITING.0
                && frames.iter().map(count_bytes).sum::<usize>() < MAX_WAITING.1)
        {
            frames.push_back(received);
        }
        start_verification(context);
    }
}

fn create_checker(context: &Context, link_id: LinkId) -> PageChecker {
    let transfer = context.links.links.get(&link_id).and_then(|link| link.sync.transfer.as_ref());
    transfer
        .and_then(|transfer| {
            context.gossip.staging.create_checker(&context.cluster, &transfer.pages)
        })
        .unwrap_or_else(|| PageChecker::new(&context.cluster))
}

/// Verifies the oldest waiting frame, unless a job runs.
fn start_verification(context: &mut Context) {
    if context.gossip.job_count > 0 {
        return;
    }
    let waiting = context.links.links.values_mut().map(|link| &mut link.sync.unverified);
    let oldest =
        waiting.filter(|frames| !frames.is_empty()).min_by_key(|frames| frames[0].received_at);
    let Some(mut received) = oldest.and_then(VecDeque::pop_front) else { return };
    let link_id = received.link_id;
    let (checker, is_approved) =
        (create_checker(context, link_id), is_link_key_approved(context, link_id));
    start_change_job(context, link_id, move || {
        if !is_approved {
            let changes = received.changes.drain(..);
            let changes: BTreeMap<_, _> =
                changes.map(|change| (change.compute_digest(), change)).collect();
            if checker.clone_chain().verify_changes(&changes).is_err() {
                return ChangeResult::Invalid;
            }
            received.changes.extend(changes.into_values());
        }
        ChangeResult::Verified(received.check_frame(|| checker))
    });
}

fn start_change_job(
    context: &mut Context,
    link_id: LinkId,
    work: impl FnOnce() -> ChangeResult + Send + 'static,
) {
    context.gossip.job_count += 1;
    context.start_job(Priority::Background, move || JobResult::Changes(link_id, work()));
}

/// Continues with the result of a job, and starts the next one.
pub(crate) fn finish_verification(context: &mut Context, link_id: LinkId, result: ChangeResult) {
    context.gossip.job_count -= 1;
    let is_valid = !matches!(result, ChangeResult::Invalid);
    match result {
        ChangeResult::Verified(frame) => handle_frame(context, link_id, frame),
        ChangeResult::Merged(merge, pull) => {
            let step = finish_merge(context, *merge);
            handle_merge_step(context, link_id, step, pull);
        }
        ChangeResult::Invalid => {
            context.links.links.entry(link_id).and_modify(|link| {
                (link.sync.transfer, link.sync.has_open_request) = (None, false)
            });
        }
    }
    let link = context.links.links.get(&link_id).filter(|_| is_valid);
    if let Some(tag) = link.and_then(|link| link.sync.announced_tag) {
        compare_cluster_state(context, link_id, tag);
    }
    start_verification(context);
}

fn handle_frame(context: &mut Context, link_id: LinkId, frame: VerifiedFrame) {
    let (changes, pull) = match frame {
        VerifiedFrame::Complete(changes, pull) => (changes, pull),
        VerifiedFrame::Page(tag, header, page) => {
            let Some((changes, pull)) = handle_change_page(context, link_id, tag, header, *page)
            else {
                return;
            };
            (changes, Some(pull))
        }
    };
    let step = match changes.is_empty() {
        true => MergeStep::Done(Default::default()),
        false => start_merge(context, ChangeSource::Link(link_id), changes),
    };
    handle_merge_step(context, link_id, step, pull);
}

fn handle_merge_step(
    context: &mut Context,
    link_id: LinkId,
    step: MergeStep,
    pull: Option<PullEnd>,
) {
    match (step, pull) {
        (MergeStep::Done(report), Some(pull)) => finish_pull(context, link_id, pull, report),
        (MergeStep::Done(_), None) => {}
        (MergeStep::Run(job), pull) => {
            start_change_job(context, link_id, move || ChangeResult::Merged(job.run_merge(), pull))
        }
    }
}
