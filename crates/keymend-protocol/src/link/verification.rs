//! The jobs that verify and merge the changes of links, one at a time for each priority.
//!
//! T3: signing messages wait for a merge, so a short one from an approved key has their priority.
//!
//! S6: anyone can open a link, so the event loop itself handles only quick merges from approved keys.
//! A frame of another key with an invalid change counts as lost. An honest peer sends one only until it
//! has merged this node's rotations, and the pull repeats.

use std::collections::BTreeMap;

use super::PageHeader;
use super::gossip::compare_cluster_state;
use super::merge::{
    ChangeSource, FinishedMerge, MergeStep, finish_merge, is_link_key_approved, start_merge,
};
use super::pull::{PullEnd, finish_pull, handle_change_page};
use super::staging::{CheckedPage, PageChecker};
use crate::cluster::{ChangeCursor, MergeDuration, SignedChange};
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
    Merged(Priority, Box<FinishedMerge>, Option<PullEnd>),
}

/// A frame whose changes the event loop may handle.
pub(crate) enum VerifiedFrame {
    /// A push, or the only page of a pull.
    Complete(Vec<SignedChange>, Option<PullEnd>),
    /// One of several pages, with the sender's state tag.
    Page(u64, PageHeader, Box<CheckedPage>),
}

impl ReceivedChanges {
    /// Returns whether this is a push, or the only page of a pull.
    fn is_complete(&self) -> bool {
        self.page.is_none_or(|page| page.start == ChangeCursor::FIRST && page.next.is_none())
    }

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
    let duration = match is_approved {
        true => context.cluster.estimate_merge(changes),
        false => MergeDuration::Long,
    };
    if changes.is_empty() || duration == MergeDuration::Quick {
        let frame = received.check_frame(|| create_checker(context, link_id));
        handle_frame(context, link_id, frame);
    } else if let Some(link) = context.links.links.get_mut(&link_id) {
        let frames = &mut link.sync.unverified;
        let count_bytes = |(_, frame): &(_, ReceivedChanges)| {
            postcard::serialized_size(&frame.changes).unwrap_or(MAX_WAITING.1)
        };
        if frames.is_empty()
            || (is_approved
                && frames.len() < MAX_WAITING.0
                && frames.iter().map(count_bytes).sum::<usize>() < MAX_WAITING.1)
        {
            let is_urgent = duration == MergeDuration::Short && received.is_complete();
            frames.push_back((select_priority(is_urgent), received));
        }
        start_jobs(context);
    }
}

fn select_priority(is_urgent: bool) -> Priority {
    if is_urgent { Priority::Signing } else { Priority::Background }
}

fn create_checker(context: &Context, link_id: LinkId) -> PageChecker {
    let transfer = context.links.links.get(&link_id).and_then(|link| link.sync.transfer.as_ref());
    transfer
        .and_then(|transfer| {
            context.gossip.staging.create_checker(&context.cluster, &transfer.pages)
        })
        .unwrap_or_else(|| PageChecker::new(&context.cluster))
}

/// Removes the oldest waiting frame of `priority`, unless a job of that priority runs.
fn pop_waiting_frame(context: &mut Context, priority: Priority) -> Option<ReceivedChanges> {
    if context.gossip.job_counts[priority as usize] > 0 {
        return None;
    }
    let waiting = context.links.links.values_mut().filter_map(|link| {
        let index = link.sync.unverified.iter().position(|(other, _)| *other == priority)?;
        Some((&mut link.sync.unverified, index))
    });
    let (frames, index) = waiting.min_by_key(|(frames, index)| frames[*index].1.received_at)?;
    frames.remove(index).map(|(_, received)| received)
}

fn start_jobs(context: &mut Context) {
    // Most peers have sent the same changes, so only the first of their frames needs a job.
    while let Some(received) = pop_waiting_frame(context, Priority::Signing) {
        let link_id = received.link_id;
        let frame = received.check_frame(|| create_checker(context, link_id));
        handle_frame(context, link_id, frame);
        compare_announced_state(context, link_id);
    }
    if let Some(received) = pop_waiting_frame(context, Priority::Background) {
        start_verification(context, received);
    }
}

fn compare_announced_state(context: &mut Context, link_id: LinkId) {
    if let Some(tag) = context.links.links.get(&link_id).and_then(|link| link.sync.announced_tag) {
        compare_cluster_state(context, link_id, tag);
    }
}

fn start_verification(context: &mut Context, mut received: ReceivedChanges) {
    let link_id = received.link_id;
    let (checker, is_approved) =
        (create_checker(context, link_id), is_link_key_approved(context, link_id));
    start_change_job(context, link_id, Priority::Background, move || {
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
    priority: Priority,
    work: impl FnOnce() -> ChangeResult + Send + 'static,
) {
    context.gossip.job_counts[priority as usize] += 1;
    let work = move || JobResult::Changes(link_id, work());
    match priority {
        Priority::Signing => context.start_pool_job(work),
        Priority::Background => context.start_job(priority, work),
    }
}

/// Continues with the result of a job, and starts the next one.
pub(crate) fn finish_verification(context: &mut Context, link_id: LinkId, result: ChangeResult) {
    let is_urgent = matches!(result, ChangeResult::Merged(Priority::Signing, ..));
    context.gossip.job_counts[select_priority(is_urgent) as usize] -= 1;
    let is_valid = !matches!(result, ChangeResult::Invalid);
    match result {
        ChangeResult::Verified(frame) => handle_frame(context, link_id, frame),
        ChangeResult::Merged(_, merge, pull) => {
            let step = finish_merge(context, *merge);
            handle_merge_step(context, link_id, step, pull);
        }
        ChangeResult::Invalid => {
            context.links.links.entry(link_id).and_modify(|link| {
                (link.sync.transfer, link.sync.has_open_request) = (None, false)
            });
        }
    }
    if is_valid {
        compare_announced_state(context, link_id);
    }
    start_jobs(context);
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
            let priority = select_priority(
                job.duration == MergeDuration::Short && is_link_key_approved(context, link_id),
            );
            let work = move || ChangeResult::Merged(priority, job.run_merge(), pull);
            start_change_job(context, link_id, priority, work)
        }
    }
}
