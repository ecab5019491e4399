//! A pass: the comparison of this node's catalog with those of its cells, in steps.
//!
//! K3: a step sends one request at one instant, on existing links only, and decides from its answers
//! alone. So nodes that are restored in turn never add up to a majority. The open and the
//! planned steps cover disjoint sets of keys, so their order does not matter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::decide::{ChildStep, PageLimits, PageReport, Voters, decide_child_step};
use super::row::{CHILD_COUNT, Page, Prefix, Row, Summary, compute_page_digest};
use super::table::STORED_DEPTH;
use super::window::{Reservation, RowWindow};
use super::{
    CatalogAnswer, CatalogMessage, CatalogQuery, CatalogTimer, can_defer_work, has_previous_format,
};
use crate::schedule::TimerId;
use crate::{Context, Instant, NodeId};

/// The timeout of a step. It doubles with each consecutive failure, for slow links.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;
/// Once a majority has answered, the others get this long, or as long again as the majority took.
const GRACE_PERIOD: Duration = Duration::from_millis(50);

/// Ten million rows need no summary at this depth, so a corrupt member of a fast majority may cause it.
const SUSPICIOUS_DEPTH: u8 = 6;

/// A large page has this many times `catalog_page_rows`.
const LARGE_PAGE_FACTOR: usize = 8;
/// A row that arrives during a step makes every peer send its page. That stays rare, because a large
/// page is within a prefix of this depth, so within 1/256 of the key IDs.
const MIN_LARGE_PAGE_DEPTH: u8 = 2;

pub(super) struct Pass {
    /// The steps that have not started. The last is the next.
    backlog: Vec<Work>,
    /// The open steps, by ID.
    steps: BTreeMap<u64, Step>,
    /// The peers that have missed their latest step. Their answers count, but no step waits for them.
    late_peers: BTreeSet<NodeId>,
    /// The peers that have left a fetch unanswered. They get no further one.
    failed_sources: BTreeSet<NodeId>,
    /// Whether each step waits for all peers until its timeout, so that they can outvote a fast one.
    awaits_all_peers: bool,
    /// Whether the latest step found a prefix without rows, which only a false count can have queued.
    pub(super) was_step_needless: bool,
    failure_count: u32,
    window: RowWindow,
}

enum Work {
    Summarize(Prefix),
    /// Gets this node's rows and those of one of the `sources`, so that most peers only send a digest.
    Fetch {
        page: Page,
        row_count: usize,
        sources: Vec<NodeId>,
    },
    /// Gets every node's rows. Those of the reports are known.
    Vote(Page, Vec<PageReport>),
}

struct Step {
    voters: Arc<Voters>,
    work: Work,
    awaited: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, CatalogAnswer>,
    reservation: Reservation,
    /// The `failure_count` of the pass at the start, so that steps that fail together count once.
    failure_count: u32,
    timer: TimerId,
    /// When this node and a majority had answered.
    quorum_at: Option<Instant>,
    /// When the necessary peers had answered. The own answer waits for the writes of earlier pages.
    peers_answered_at: Option<Instant>,
}

/// How a step has ended.
pub(super) enum StepOutcome {
    /// Too few nodes have answered. The step is in the backlog again.
    Failed,
    /// The rows of a page are fetched, and its vote should follow at once.
    Fetched,
    /// These children of a prefix have no row that this node lacks.
    Finished(Page),
    /// A majority has shown its rows of this page.
    Voted(Page, Arc<Voters>, Vec<PageReport>),
}

impl Work {
    fn get_prefix(&self) -> Prefix {
        match self {
            Self::Summarize(prefix) => *prefix,
            Self::Fetch { page, .. } | Self::Vote(page, _) => page.parent,
        }
    }

    fn estimate_row_count(&self) -> usize {
        match self {
            Self::Summarize(_) => 0,
            Self::Fetch { row_count, .. } => *row_count,
            Self::Vote(_, known) => known.iter().map(|report| report.rows.len()).max().unwrap_or(0),
        }
    }
}

impl Pass {
    pub(super) fn new() -> Self {
        Self {
            backlog: vec![Work::Summarize(Prefix::default())],
            steps: BTreeMap::new(),
            late_peers: BTreeSet::new(),
            failed_sources: BTreeSet::new(),
            awaits_all_peers: false,
            was_step_needless: false,
            failure_count: 0,
            window: RowWindow::new(),
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.backlog.is_empty() && self.steps.is_empty()
    }

    pub(super) fn list_step_ids(&self) -> impl ExactSizeIterator<Item = u64> {
        self.steps.keys().copied()
    }

    /// Counts the open steps that request no large page.
    pub(super) fn count_small_steps(&self, context: &Context) -> usize {
        let row_counts = self.steps.values().map(|step| step.work.estimate_row_count());
        row_counts.filter(|row_count| *row_count <= context.limits.catalog_page_rows).count()
    }

    /// Starts the next step, unless there is none or the window is full.
    pub(super) fn start_step(
        &mut self,
        context: &mut Context,
        step_id: u64,
        voters: &Arc<Voters>,
    ) -> Option<()> {
        let reserved_count = self.steps.values().map(|step| step.reservation.row_count).sum();
        let row_count = self.backlog.last()?.estimate_row_count();
        let reservation = self.window.reserve_rows(context.get_now(), row_count, reserved_count)?;
        let work = self.backlog.pop()?;
        self.awaits_all_peers |=
            work.get_prefix().depth >= SUSPICIOUS_DEPTH || !context.catalog.undetermined.is_empty();
        let mut awaited = context.links.get_cell_peers().clone();
        let query = match &work {
            Work::Summarize(prefix) => CatalogQuery::Summaries(*prefix),
            Work::Fetch { page, sources, .. } => {
                let source = self.select_source(sources, step_id);
                awaited.retain(|peer| Some(*peer) == source);
                CatalogQuery::Rows(*page, Vec::new())
            }
            Work::Vote(page, known) => {
                let digests = known.iter().map(|report| compute_page_digest(&report.rows));
                CatalogQuery::Rows(*page, digests.collect())
            }
        };
        awaited.retain(|peer| context.is_responsive(*peer));
        awaited.insert(context.id);
        for node_id in &awaited {
            context.send_message(*node_id, CatalogMessage::Request(step_id, query.clone()));
        }
        let timeout = STEP_TIMEOUT * (1 << self.failure_count.min(MAX_TIMEOUT_DOUBLINGS));
        let step = Step {
            voters: voters.clone(),
            work,
            awaited,
            answers: BTreeMap::new(),
            reservation,
            failure_count: self.failure_count,
            timer: context.start_timer(timeout, CatalogTimer::EndStep(step_id)),
            quorum_at: None,
            peers_answered_at: None,
        };
        self.steps.insert(step_id, step);
        Some(())
    }

    /// Takes the `sources` in turn, and a late one only if no other remains.
    fn select_source(&self, sources: &[NodeId], step_id: u64) -> Option<NodeId> {
        let usable = sources.iter().copied().filter(|id| !self.failed_sources.contains(id));
        let (late, timely): (Vec<_>, _) = usable.partition(|id| self.late_peers.contains(id));
        let candidates = if timely.is_empty() { late } else { timely };
        candidates.get(step_id as usize % candidates.len().max(1)).copied()
    }

    /// Records that `sender` has given `answer`, or will give none. Returns whether the step can end.
    pub(super) fn record_answer(
        &mut self,
        context: &mut Context,
        step_id: u64,
        sender: NodeId,
        answer: Option<CatalogAnswer>,
    ) -> bool {
        let Some(step) = self.steps.get_mut(&step_id) else { return false };
        if !step.awaited.remove(&sender) {
            return false;
        }
        let is_valid = |answer: &CatalogAnswer| match (&step.work, answer) {
            (Work::Summarize(_), CatalogAnswer::Summaries(_)) => true,
            (Work::Vote(_, known), CatalogAnswer::KnownRows(index)) => *index < known.len(),
            (Work::Fetch { page, .. } | Work::Vote(page, _), CatalogAnswer::Rows(rows)) => {
                are_rows_valid(page, rows)
            }
            _ => false,
        };
        step.answers.extend(answer.filter(is_valid).map(|answer| (sender, answer)));
        let has_answered = |node_id: &NodeId| step.answers.contains_key(node_id);
        if step.peers_answered_at.is_none()
            && (step.awaited.iter().all(|node_id| *node_id == context.id)
                || step
                    .voters
                    .has_majority(|node_id| *node_id == context.id || has_answered(node_id)))
        {
            step.peers_answered_at = Some(context.get_now());
        }
        if step.quorum_at.is_none()
            && has_answered(&context.id)
            && step.voters.has_majority(has_answered)
        {
            step.quorum_at = Some(context.get_now());
            if !self.awaits_all_peers {
                context.cancel_timer(step.timer);
                let delay = GRACE_PERIOD.max(context.get_now() - step.reservation.started_at);
                step.timer = context.start_timer(delay, CatalogTimer::EndStep(step_id));
            }
        }
        step.awaited.is_empty()
            || (step.quorum_at.is_some()
                && !self.awaits_all_peers
                && step.awaited.is_subset(&self.late_peers))
    }

    /// Returns `None` if the step is not open.
    pub(super) fn end_step(&mut self, context: &mut Context, step_id: u64) -> Option<StepOutcome> {
        let Step {
            voters,
            work,
            awaited,
            answers,
            reservation,
            failure_count,
            timer,
            quorum_at,
            peers_answered_at,
        } = self.steps.remove(&step_id)?;
        context.cancel_timer(timer);
        let is_empty = |answer: &CatalogAnswer| matches!(answer, CatalogAnswer::Summaries(summaries) if **summaries == [Summary::default(); CHILD_COUNT]);
        self.was_step_needless = answers.values().all(is_empty);
        let (prefix, is_fetch) = (work.get_prefix(), matches!(work, Work::Fetch { .. }));
        let has_quorum = quorum_at.is_some();
        let round_trips =
            answers.keys().filter_map(|node_id| context.links.get_round_trip(*node_id));
        // A majority ends a step, and a corrupt peer can inflate its own round trip.
        let mut round_trips = Vec::from_iter(round_trips);
        round_trips.sort_unstable();
        let round_trip = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        self.window.record_step(
            reservation,
            peers_answered_at.unwrap_or(context.get_now()),
            round_trip,
        );
        self.late_peers.retain(|peer| !answers.contains_key(peer));
        let outcome = match work {
            // Without a source, every peer sends its rows. So another one is tried first.
            Work::Fetch { page, .. } if awaited.is_empty() => {
                let mut known = group_reports(Vec::new(), answers);
                known.iter_mut().for_each(|report| report.node_ids.clear());
                self.backlog.push(Work::Vote(page, known));
                return Some(StepOutcome::Fetched);
            }
            Work::Summarize(_) if has_quorum => {
                StepOutcome::Finished(self.plan_children(context, &voters, prefix, &answers))
            }
            Work::Vote(page, known) if has_quorum => {
                self.failure_count = 0;
                StepOutcome::Voted(page, voters, group_reports(known, answers))
            }
            _ => {
                // The rows can have outgrown the page, so its size is determined again.
                self.restart_prefix(context, prefix);
                self.failure_count = self.failure_count.max(failure_count + 1);
                self.failed_sources.extend(awaited.into_iter().filter(|_| is_fetch));
                // No majority is faulty, so this node's own link was the cause.
                if voters.has_majority(|node_id| self.failed_sources.contains(node_id)) {
                    self.failed_sources.clear();
                }
                return Some(StepOutcome::Failed);
            }
        };
        self.late_peers.extend(awaited);
        Some(outcome)
    }

    /// Replaces all planned and open steps within `prefix` by its summary.
    fn restart_prefix(&mut self, context: &mut Context, prefix: Prefix) {
        let is_within = |work: &Work| prefix.contains_prefix(work.get_prefix());
        self.backlog.retain(|work| !is_within(work));
        for (_, step) in self.steps.extract_if(.., |_, step| is_within(&step.work)) {
            context.cancel_timer(step.timer);
        }
        self.backlog.push(Work::Summarize(prefix));
    }

    /// Adds the steps for the children of `parent` that differ, and returns the others.
    fn plan_children(
        &mut self,
        context: &Context,
        voters: &Voters,
        parent: Prefix,
        answers: &BTreeMap<NodeId, CatalogAnswer>,
    ) -> Page {
        let mut finished = Page { parent, child_mask: 0 };
        let mut pages = Vec::new();
        // Only the round is awaited, so any other pass saves bytes instead of steps.
        let is_awaited = !can_defer_work(context);
        let has_large_pages = is_awaited
            && parent.depth >= MIN_LARGE_PAGE_DEPTH
            && !context.links.get_cell_peers().iter().any(|id| has_previous_format(context, *id));
        let [row_count, large_row_count] = [1, if has_large_pages { LARGE_PAGE_FACTOR } else { 1 }]
            .map(|factor| {
                self.window.get_size().min(factor * context.limits.catalog_page_rows) as u64
            });
        let decide_step = |index: usize, is_dense| {
            let get_summary = |(node_id, answer): (&NodeId, &CatalogAnswer)| match answer {
                CatalogAnswer::Summaries(summaries) => Some((*node_id, summaries[index])),
                _ => None,
            };
            let summaries: BTreeMap<_, Summary> = answers.iter().filter_map(get_summary).collect();
            let limits = PageLimits { row_count, large_row_count, is_dense };
            decide_child_step(voters, context.id, &summaries, limits)
        };
        // Without stored summaries, a split makes each peer read all rows of the child too.
        let is_differing = |index: &usize| decide_step(*index, true) != ChildStep::Finish;
        let is_dense = is_awaited
            && (parent.depth + 1 >= STORED_DEPTH
                || (0..CHILD_COUNT).filter(is_differing).count() >= CHILD_COUNT / 2);
        for index in 0..CHILD_COUNT {
            let child = parent.get_child(index);
            let page = Page { parent, child_mask: 1 << index };
            match decide_step(index, is_dense) {
                ChildStep::Finish => finished.child_mask |= page.child_mask,
                ChildStep::Split if child.has_children() => {
                    self.backlog.push(Work::Summarize(child))
                }
                ChildStep::Split => {
                    self.backlog.push(Work::Fetch { page, row_count: 0, sources: Vec::new() })
                }
                ChildStep::Compare { row_count, max_row_count, sources } => {
                    match pages.last_mut() {
                        Some(Work::Fetch { page: last, row_count: last_count, .. })
                            if *last_count as u64 + row_count <= max_row_count =>
                        {
                            last.child_mask |= page.child_mask;
                            *last_count += row_count as usize;
                        }
                        _ => {
                            pages.push(Work::Fetch { page, row_count: row_count as usize, sources })
                        }
                    }
                }
            }
        }
        self.backlog.extend(pages);
        finished
    }
}

fn are_rows_valid(page: &Page, rows: &[Row]) -> bool {
    rows.is_sorted_by(|left, right| left.key_id < right.key_id)
        && rows.iter().all(|row| page.contains_key(&row.key_id))
}

/// Adds each of the valid `answers` to the report with its rows. `reports` has the known ones.
fn group_reports(
    mut reports: Vec<PageReport>,
    answers: BTreeMap<NodeId, CatalogAnswer>,
) -> Vec<PageReport> {
    for (node_id, answer) in answers {
        match answer {
            CatalogAnswer::KnownRows(index) => reports[index].node_ids.push(node_id),
            CatalogAnswer::Rows(rows) => reports.push(PageReport { node_ids: vec![node_id], rows }),
            CatalogAnswer::Summaries(_) | CatalogAnswer::Unavailable => {}
        }
    }
    reports
}
