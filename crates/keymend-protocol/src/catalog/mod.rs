//! The catalog: every node stores a [`Row`] for each settled key of its cells.
//!
//! A row outlives the disks of its key's holders. It only withholds a conclusion or raises a version
//! number, and never installs or erases a share. New rows spread by [`announcement`]. A [`pass`]
//! finds the others. The first pass of a process follows a [`scan`], and is its [`round`].
//! A [`replication`] is acknowledged: a [`confirmation`] and a [`handover`] wait for it.

mod announcement;
mod confirmation;
mod decide;
mod handover;
mod pass;
mod replication;
mod round;
mod row;
mod scan;
mod table;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::THRESHOLD;
use serde::{Deserialize, Serialize};

use self::announcement::Announcements;
pub(crate) use self::confirmation::SettledRequest;
use self::confirmation::{Confirmations, WaitId};
use self::decide::{PageDecision, Voters, decide_page};
use self::handover::{Handover, HandoverSlice};
use self::pass::{Pass, StepOutcome};
use self::replication::{BatchResult, Replication};
pub(crate) use self::round::CatalogRound;
use self::row::compute_page_digest;
pub use self::row::{CHILD_COUNT, Page, PageDigest, Prefix, Row, Summary, VersionRank};
use self::scan::{OwnKeys, ScannedSlice};
use self::table::start_table_job;
pub use self::table::{CatalogJob, CatalogStore, CatalogTable, MemoryCatalog, SummaryTree};
use crate::api::NodeState;
use crate::cluster::LayoutId;
use crate::event::Event;
use crate::key::{KeyRecord, PackedEntry};
use crate::reconcile::{Reconciler, has_earlier_layout};
use crate::schedule::{Timer, TimerId};
use crate::{Context, Instant, KeyId, NodeId};

/// S6: no message has more rows. It is twice the default page, whose rows can grow during a step.
const MAX_MESSAGE_ROWS: usize = 1024;
/// S6: exceeds [`MAX_MESSAGE_ROWS`] rows of at most 104 bytes, each with a node ID.
const MAX_MESSAGE_BYTES: usize = 128 * 1024;
/// S6: replaces [`MAX_MESSAGE_ROWS`] for the answer to a query, from [`MIN_LINK_FORMAT`].
const MAX_ANSWER_ROWS: usize = 5 * MAX_MESSAGE_ROWS;
/// The first link format that has replications and large pages.
const MIN_LINK_FORMAT: u8 = 8;
/// S6: a scan covers 4,096 of a node's keys, so this suffices for the page of a cell of 64 nodes.
const MAX_LISTED_ROWS: usize = 1 << 16;
/// Bounds the rows that wait for a stalled disk. A scan and a pass find those that are dropped.
const MAX_UNWRITTEN_ROWS: usize = 1 << 16;
/// Bounds [`CatalogRound::undetermined`]. Beyond it, the round's pass starts again.
const MAX_UNDETERMINED_KEYS: usize = 1 << 16;
/// R9: the pause between the steps of an urgent pass.
const URGENT_STEP_DELAY: Duration = Duration::from_millis(2);
/// S6: the steps that a round has open or is deciding, and the requests that wait for a node's job.
const MAX_OPEN_STEPS: u32 = 32;
/// R9: the steps that a round starts after each pause, if signing leaves it the cores.
const ROUND_STEPS_PER_PAUSE: u32 = 8;
/// R9: conclusions wait for a round, so the throttle divides its two limits by at most this.
const MAX_THROTTLE_DIVISOR: u32 = 4;
/// About the CPU time of one slice of a scan.
const SLICE_DURATION: Duration = Duration::from_millis(4);
/// Creations make the catalogs differ all the time, so any other pass is slow.
const BACKGROUND_STEP_DELAY: Duration = Duration::from_secs(1);
/// The pause between two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(10);
/// How often a comparison that cannot continue checks its conditions again.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A page with this many new rows shows more than a delayed announcement, so the pass hurries.
const MIN_URGENT_ROW_COUNT: usize = 8;

/// A message of the catalog.
#[derive(Debug, Serialize, Deserialize)]
pub enum CatalogMessage {
    /// Versions that have just settled. The sender is one of their holders.
    Announcement(Vec<Row>),
    /// The query of the step with this ID.
    Request(u64, CatalogQuery),
    /// Answers the `Request` with this ID.
    Response(u64, CatalogAnswer),
    /// Asks the recipient to attest these rows, or higher ones, to their cells. From link format 8.
    AttestationRequest(Vec<Row>),
    /// Rows that the sender has, each with the node that has requested it. From link format 8.
    Attestation(Vec<(Row, NodeId)>),
    /// The sender has synced these rows, which the recipient has requested. From link format 8.
    Acknowledgement(Vec<Row>),
    /// The sender has omitted announcements while the recipient was unresponsive. From link format 8.
    SkippedAnnouncements,
}

impl CatalogMessage {
    /// S6: returns the limit of the encoded length.
    pub(crate) fn get_max_length(&self) -> usize {
        match self {
            Self::Response(..) => MAX_ANSWER_ROWS / MAX_MESSAGE_ROWS * MAX_MESSAGE_BYTES,
            _ => MAX_MESSAGE_BYTES,
        }
    }
}

/// What a step asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogQuery {
    /// The summary of each child.
    Summaries(Prefix),
    /// The rows of a page, unless they have one of these digests.
    Rows(Page, Vec<PageDigest>),
}

/// A node's answer to a [`CatalogQuery`].
#[derive(Debug, Serialize, Deserialize)]
pub enum CatalogAnswer {
    /// By the index of the child.
    Summaries(Box<[Summary; CHILD_COUNT]>),
    /// In ascending order of key ID.
    Rows(Vec<Row>),
    /// The rows have the query's digest at this index.
    KnownRows(usize),
    /// The store has failed, or the page has too many rows.
    Unavailable,
}

pub(crate) enum CatalogTimer {
    Advance,
    EndStep(u64),
    ReplicateBatch,
    RetryConfirmation(WaitId),
    AdvanceHandover,
}

impl From<CatalogTimer> for Timer {
    fn from(timer: CatalogTimer) -> Self {
        Self::Catalog(timer)
    }
}

pub(crate) enum CatalogResult {
    /// The result of a job during which the store has failed, so that it can lack any row.
    StoreFailed(Box<CatalogResult>),
    Written,
    /// With the ID of the step that each answers.
    Answers(NodeId, Vec<(u64, CatalogAnswer)>),
    /// With the ID of its job.
    Scanned(u64, Option<ScannedSlice>),
    /// With the ID of its job, and the number of stored rows. The decision has only this node's keys.
    Decided(u64, Page, PageDecision, usize),
    Replicated(BatchResult),
    HandoverScanned(Option<HandoverSlice>),
    /// With the ID of the listing that has requested them.
    Listed(u64, Option<Vec<Row>>),
    LookedUp(KeyId, Option<Row>),
}

#[derive(Default)]
pub(crate) struct Catalog {
    announcements: Announcements,
    replication: Replication,
    confirmations: Confirmations,
    handover: Handover,
    unwritten: Vec<Row>,
    /// The unfinished jobs that write rows of `unwritten`.
    write_count: usize,
    /// Whether a row of an own entry may be unwritten. No peer could supply it if all holders lack it.
    needs_scan: bool,
    /// S6: the nodes whose requests a job answers, and the latest requests that each has sent since.
    served_nodes: BTreeMap<NodeId, VecDeque<(u64, CatalogQuery)>>,
    /// Whether a scan has begun. Before, it covers every entry, so a rebuild writes no row.
    has_scanned: bool,
    /// Where the unfinished scan continues.
    scan_start: Option<KeyId>,
    pass: Option<Pass>,
    /// The layouts whose majority the round needs. While there are any, `pass` is the round's.
    unchecked_layouts: Vec<LayoutId>,
    /// The jobs on which the scan or the pass waits.
    awaited_jobs: BTreeSet<u64>,
    /// The layouts that were active when the latest scan began.
    layouts: Vec<LayoutId>,
    /// Whether the next step follows at once, and whether all steps of this pass do.
    is_behind: bool,
    is_pass_urgent: bool,
    /// Whether rows can be missing in the part that this pass has covered, so the next is urgent too.
    has_missed_announcements: bool,
    /// When each peer that has connected or reported skipped announcements within the last [`PASS_INTERVAL`] did so.
    connection_times: BTreeMap<NodeId, Instant>,
    timer: Option<(Instant, TimerId)>,
    id_count: u64,
}

/// The inputs.
impl Catalog {
    pub(crate) fn handle_tick(&mut self, context: &mut Context, reconciler: &Reconciler) {
        self.announcements.handle_tick(context);
        self.replication.handle_tick();
        self.write_rows(context);
        self.handover.request_batch(context);
        self.advance_handover(context);
        if self.timer.is_none() {
            self.advance_comparison(context, reconciler);
        }
    }

    pub(crate) fn handle_timer(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        timer: CatalogTimer,
    ) {
        match timer {
            CatalogTimer::Advance => {
                self.timer = None;
                self.advance_comparison(context, reconciler);
            }
            CatalogTimer::EndStep(step_id) => self.end_step(context, step_id),
            CatalogTimer::ReplicateBatch => self.replication.handle_batch_timer(context),
            CatalogTimer::RetryConfirmation(wait_id) => {
                self.confirmations.handle_retry_timer(context, wait_id)
            }
            CatalogTimer::AdvanceHandover => self.advance_handover(context),
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: CatalogMessage,
    ) {
        let is_member = sender == context.id || context.links.get_cell_peers().contains(&sender);
        match message {
            CatalogMessage::Announcement(mut rows) => {
                rows.truncate(MAX_MESSAGE_ROWS);
                rows.retain(|row| self.announcements.count_report(context, sender, *row));
                rows.iter().for_each(|row| self.queue_row(*row));
                self.handover.record_new_rows(context, &rows);
                self.report_new_rows(context, rows);
            }
            CatalogMessage::Attestation(rows) => {
                let rows = self.replication.count_attestations(context, sender, rows);
                // A scan that starts before the replication's write must see them.
                rows.iter().for_each(|row| self.queue_row(*row));
                self.report_new_rows(context, rows);
            }
            CatalogMessage::Acknowledgement(rows) => {
                self.handover.count_acknowledgements(context, sender, &rows);
                for row in rows {
                    self.confirmations.count_acknowledgement(context, sender, row);
                }
            }
            CatalogMessage::AttestationRequest(mut rows) => {
                // K1: a holder in the old cell coordinates a refresh that moves the key.
                rows.retain(|row| is_member || is_in_cell_of_key(context, sender, &row.key_id));
                self.replication.attest_rows(context, sender, rows)
            }
            _ if !is_member => {}
            CatalogMessage::SkippedAnnouncements => self.handle_peer_connected(context, sender),
            CatalogMessage::Request(step_id, query) => {
                self.queue_query(context, sender, step_id, query)
            }
            CatalogMessage::Response(step_id, answer) => {
                self.record_answer(context, step_id, sender, Some(answer))
            }
        }
    }

    pub(crate) fn handle_result(&mut self, context: &mut Context, result: CatalogResult) {
        // The job of an abandoned pass has stored its rows too.
        if let CatalogResult::Decided(_, _, decision, _) = &result {
            self.handover.record_new_rows(context, &decision.accepted);
        }
        match result {
            CatalogResult::StoreFailed(result) => {
                (self.needs_scan, self.has_missed_announcements) = (true, true);
                self.handle_result(context, *result);
            }
            CatalogResult::Written => self.write_count -= 1,
            CatalogResult::Answers(node_id, answers) => {
                for (step_id, answer) in answers {
                    context.send_message(node_id, CatalogMessage::Response(step_id, answer));
                }
                let queries = self.served_nodes.remove(&node_id).unwrap_or_default();
                if !queries.is_empty() {
                    self.answer_queries(context, node_id, queries);
                }
            }
            CatalogResult::Scanned(job_id, _) | CatalogResult::Decided(job_id, ..)
                if !self.awaited_jobs.remove(&job_id) => {}
            CatalogResult::Scanned(_, None) => {
                self.schedule_advance(context, BACKGROUND_STEP_DELAY)
            }
            CatalogResult::Scanned(_, Some(ScannedSlice { rows, next })) => {
                report_rows(context, rows);
                self.scan_start = next;
                match next.is_some() || self.is_round_pass() {
                    true if can_defer_work(context) => {
                        let pause = context.throttle_interval(SLICE_DURATION) - SLICE_DURATION;
                        self.schedule_advance(context, pause)
                    }
                    true => self.schedule_advance(context, Duration::ZERO),
                    false => self.finish_pass(context),
                }
            }
            CatalogResult::Decided(_, page, decision, stored_count) => {
                let min_count = MIN_URGENT_ROW_COUNT.min(context.limits.catalog_page_rows / 8);
                self.is_behind = stored_count >= min_count.max(1);
                report_rows(context, decision.accepted);
                self.finish_page(context, page, decision.undetermined);
            }
            CatalogResult::Replicated(result) => self.replication.finish_batch(context, result),
            CatalogResult::HandoverScanned(slice) => self.handover.finish_slice(context, slice),
            CatalogResult::Listed(listing_id, rows) => {
                context.emit_event(Event::RowsListed { listing_id, rows })
            }
            CatalogResult::LookedUp(key_id, row) => {
                context.emit_event(Event::RowLookedUp { key_id, row })
            }
        }
    }

    /// K1: answers `request` once the cell has synced the row of its version.
    pub(crate) fn confirm_request(&mut self, context: &mut Context, request: SettledRequest) {
        self.confirmations.start_wait(context, request);
    }

    /// Counts the versions whose answers wait for their rows.
    pub(crate) fn count_sessions(&self) -> usize {
        self.confirmations.count_sessions()
    }

    /// L4, K5: adds the rows that await a handover to the `share_count` that awaits a move.
    pub(crate) fn add_handover_count(
        &self,
        context: &Context,
        share_count: Option<usize>,
    ) -> Option<usize> {
        let counts = [share_count, self.handover.count_pending_rows(context)];
        let sum = counts.into_iter().flatten().sum();
        (sum > 0 || !counts.contains(&None)).then_some(sum)
    }

    /// Stores and announces the row of a version that has settled on this holder.
    pub(crate) fn announce_version(&mut self, context: &mut Context, record: &KeyRecord) {
        let row = Row::from_record(record);
        self.announcements.queue_row(context, row);
        self.queue_row(row);
    }

    /// Stores the row of a record whose settle certificate this node has verified.
    pub(crate) fn record_version(&mut self, record: &KeyRecord) {
        self.queue_row(Row::from_record(record));
    }

    pub(crate) fn record_entry_change(
        &mut self,
        previous: Option<&PackedEntry>,
        entry: &PackedEntry,
    ) {
        if self.has_scanned && entry.get_floor() > previous.and_then(PackedEntry::get_floor) {
            Row::from_entry(entry).into_iter().for_each(|row| self.queue_row(row));
        }
        self.handover.record_moved_key(entry);
    }

    /// K3: the rows that concern this node depend on the layouts, and a new one can have other voters.
    pub(crate) fn update_layouts(&mut self, context: &mut Context) {
        self.advance_handover(context);
        let layouts = list_layouts(context);
        if !self.has_scanned || layouts == self.layouts {
            return;
        }
        let added: BTreeSet<_> =
            layouts.iter().filter(|id| !self.layouts.contains(id)).copied().collect();
        // The rows of a retired layout pass to the holders in the others. A layout from after the
        // start has no key that this process missed, and its nodes may never start, so it revokes
        // nothing. Only clocks show its age, so it gets a round too.
        if self.layouts.iter().any(|id| !layouts.contains(id))
            || has_earlier_layout(context, &added)
        {
            set_round_finished(context, false);
        }
        if !added.is_empty() {
            context.catalog.awaited_since = Some(context.get_now());
        }
        self.start_round(context);
    }

    /// A peer can bring rows. Fewer than 3 new or resumed links cannot have lost all announcements of a row.
    pub(crate) fn handle_peer_connected(&mut self, context: &mut Context, peer: NodeId) {
        if !context.links.get_cell_peers().contains(&peer) {
            return;
        }
        let now = context.get_now();
        self.connection_times.retain(|_, time| now - *time < PASS_INTERVAL);
        self.connection_times.insert(peer, now);
        self.has_missed_announcements |= self.connection_times.len() >= THRESHOLD;
        if self.has_scanned {
            let delay = if self.is_round_pass() { Duration::ZERO } else { BACKGROUND_STEP_DELAY };
            self.schedule_advance(context, delay);
        }
    }

    pub(crate) fn handle_peer_disconnected(&mut self, context: &mut Context, peer: NodeId) {
        self.confirmations.handle_peer_disconnected(context, peer);
        for step_id in Vec::from_iter(self.pass.iter().flat_map(Pass::list_step_ids)) {
            self.record_answer(context, step_id, peer, None);
        }
    }
}

/// The table.
impl Catalog {
    /// The scan finds the rows from before its start, and a rebuild needs no task for them.
    fn report_new_rows(&mut self, context: &mut Context, rows: Vec<Row>) {
        if self.has_scanned {
            report_rows(context, rows);
        }
    }

    /// A rebuild has yet to restore the entries that the handover would take as lost.
    fn advance_handover(&mut self, context: &mut Context) {
        self.handover.update_selection(context);
        if self.has_scanned && self.handover.is_slice_due() {
            self.start_write(context);
            self.handover.start_slice(context);
        }
    }

    fn queue_row(&mut self, row: Row) {
        if self.unwritten.len() < MAX_UNWRITTEN_ROWS {
            self.unwritten.push(row);
        } else {
            self.needs_scan = true;
        }
    }

    fn write_rows(&mut self, context: &mut Context) {
        if self.write_count == 0 {
            self.start_write(context);
        }
    }

    /// Jobs run in order, so each later one sees the queued rows, unless `needs_scan` reports a failure.
    fn start_write(&mut self, context: &mut Context) {
        if !self.unwritten.is_empty() {
            self.write_count += 1;
            let rows = std::mem::take(&mut self.unwritten);
            start_table_job(context, move |mut table| {
                table.raise_rows(rows);
                CatalogResult::Written
            });
        }
    }

    fn queue_query(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        step_id: u64,
        query: CatalogQuery,
    ) {
        let (CatalogQuery::Summaries(parent) | CatalogQuery::Rows(Page { parent, .. }, _)) = query;
        if !parent.has_children() {
            return context.report_misbehavior(sender, "a catalog query has an invalid prefix");
        }
        let Some(queries) = self.served_nodes.get_mut(&sender) else {
            return self.answer_queries(context, sender, [(step_id, query)].into());
        };
        if queries.len() == MAX_OPEN_STEPS as usize {
            queries.pop_front();
        }
        queries.push_back((step_id, query));
    }

    fn answer_queries(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        queries: VecDeque<(u64, CatalogQuery)>,
    ) {
        self.served_nodes.insert(sender, VecDeque::new());
        // A row counts from its announcement, not from the next tick.
        self.write_rows(context);
        let max_row_count =
            if has_previous_format(context, sender) { MAX_MESSAGE_ROWS } else { MAX_ANSWER_ROWS };
        start_table_job(context, move |mut table| {
            let answers = queries.into_iter().map(|(step_id, query)| {
                let answer = read_answer(&mut table, query, max_row_count);
                (step_id, answer.unwrap_or(CatalogAnswer::Unavailable))
            });
            CatalogResult::Answers(sender, answers.collect())
        });
    }
}

/// Emits [`Event::RowsListed`] with the rows in `range`, or with none if those are too many or unreadable.
pub(crate) fn list_rows(context: &mut Context, listing_id: u64, range: RangeInclusive<KeyId>) {
    start_table_job(context, move |mut table| {
        let rows = table.read_rows(range, MAX_LISTED_ROWS + 1);
        CatalogResult::Listed(listing_id, rows.filter(|rows| rows.len() <= MAX_LISTED_ROWS))
    });
}

/// Emits [`Event::RowLookedUp`] with the row of `key_id`.
pub(crate) fn look_up_row(context: &mut Context, key_id: KeyId) {
    start_table_job(context, move |mut table| {
        let row = table.read_rows(key_id..=key_id, 1).and_then(|mut rows| rows.pop());
        CatalogResult::LookedUp(key_id, row)
    });
}

/// Returns whether `node_id` is a member of the cell of `key_id` in an active layout.
fn is_in_cell_of_key(context: &Context, node_id: NodeId, key_id: &KeyId) -> bool {
    (context.cluster.get_active_layouts())
        .flat_map(|layout| &layout.select_cell(key_id.get_seed()).members)
        .any(|member| member.node_id == node_id)
}

/// Returns whether the link to `node_id` has a format below [`MIN_LINK_FORMAT`].
fn has_previous_format(context: &Context, node_id: NodeId) -> bool {
    context.links.get_format(node_id).is_some_and(|format| format < MIN_LINK_FORMAT)
}

fn read_answer(
    table: &mut CatalogTable<'_>,
    query: CatalogQuery,
    max_row_count: usize,
) -> Option<CatalogAnswer> {
    match query {
        CatalogQuery::Summaries(parent) => {
            table.read_summaries(parent).map(Box::new).map(CatalogAnswer::Summaries)
        }
        CatalogQuery::Rows(page, known) => {
            let rows = table.read_page(page, max_row_count)?;
            let digest = (!known.is_empty()).then(|| compute_page_digest(&rows));
            let index = known.iter().position(|other| Some(*other) == digest);
            Some(index.map_or(CatalogAnswer::Rows(rows), CatalogAnswer::KnownRows))
        }
    }
}

/// The scan and the passes.
impl Catalog {
    fn start_round(&mut self, context: &mut Context) {
        let previous = std::mem::replace(&mut self.layouts, list_layouts(context));
        let is_unchecked =
            |id: &&LayoutId| self.unchecked_layouts.contains(id) || !previous.contains(id);
        self.unchecked_layouts = self.layouts.iter().filter(is_unchecked).copied().collect();
        (self.has_scanned, self.scan_start) = (true, Some(KeyId::MIN));
        self.abandon_pass();
        self.schedule_advance(context, Duration::ZERO);
    }

    fn abandon_pass(&mut self) {
        self.pass = None;
        self.awaited_jobs.clear();
    }

    /// Returns whether another piece of the scan or of a pass may start. Only a round that conclusions
    /// wait for has several, because all nodes of a cell make the other passes at the same time.
    ///
    /// R9: the work for a large page is mostly on the catalogs' threads, so the throttle exempts it.
    fn can_start_work(&self, context: &Context) -> bool {
        let step_count = self.pass.as_ref().map_or(0, |pass| pass.list_step_ids().len());
        let work_count = step_count + self.awaited_jobs.len();
        match self.pass.as_ref().filter(|_| !can_defer_work(context)) {
            Some(pass) => {
                work_count < MAX_OPEN_STEPS as usize
                    && pass.count_small_steps(context)
                        < throttle_round(context, MAX_OPEN_STEPS) as usize
            }
            None => work_count == 0,
        }
    }

    fn is_round_pass(&self) -> bool {
        !self.unchecked_layouts.is_empty()
    }

    /// Starts the next pieces of the scan or of a pass, unless too many are unfinished.
    fn advance_comparison(&mut self, context: &mut Context, reconciler: &Reconciler) {
        if context.state != NodeState::Serving || !self.can_start_work(context) {
            return;
        }
        if !self.has_scanned {
            let now = context.get_now();
            context.catalog.awaited_since.get_or_insert(now);
        }
        // R9: a rebuild keeps the whole link and disk.
        if reconciler.is_rebuilding(context) && !context.links.get_cell_peers().is_empty() {
            let is_awaited = reconciler.is_awaiting_catalog(context);
            let delay = if is_awaited { URGENT_STEP_DELAY } else { RETRY_DELAY };
            return self.schedule_advance(context, delay);
        }
        if !self.has_scanned {
            return self.start_round(context);
        }
        if self.needs_scan && self.pass.is_none() && !self.is_round_pass() {
            self.needs_scan &= self.scan_start.is_some();
            self.scan_start.get_or_insert(KeyId::MIN);
        }
        if let Some(start) = self.scan_start {
            let id = self.create_id(context);
            let (keys, limit) = (OwnKeys::take_snapshot(context), context.limits.catalog_page_rows);
            self.start_write(context);
            self.awaited_jobs.insert(id);
            return start_table_job(context, move |mut table| {
                CatalogResult::Scanned(id, keys.scan_slice(&mut table, start, 8 * limit))
            });
        }
        let layouts = if self.is_round_pass() { &self.unchecked_layouts } else { &self.layouts };
        let voters = Voters::new(&context.cluster, context.id, layouts);
        if voters.has_majority(|node_id| context.is_responsive(*node_id)) {
            return self.start_steps(context, Arc::new(voters));
        }
        // A new link or the next tick tries again.
        context.catalog.awaited_since.take_if(|_| context.catalog.is_finished);
    }

    fn start_steps(&mut self, context: &mut Context, voters: Arc<Voters>) {
        for _ in 0..throttle_round(context, ROUND_STEPS_PER_PAUSE) {
            let step_id = self.create_id(context);
            if self.pass.is_none() {
                self.is_pass_urgent = std::mem::take(&mut self.has_missed_announcements);
            }
            let pass = self.pass.get_or_insert_with(Pass::new);
            // The end of an open step or of a job continues the pass.
            if pass.start_step(context, step_id, &voters).is_none() || !self.can_start_work(context)
            {
                return;
            }
        }
        self.schedule_advance(context, URGENT_STEP_DELAY);
    }

    fn record_answer(
        &mut self,
        context: &mut Context,
        step_id: u64,
        sender: NodeId,
        answer: Option<CatalogAnswer>,
    ) {
        let Some(pass) = &mut self.pass else { return };
        if pass.record_answer(context, step_id, sender, answer) {
            self.end_step(context, step_id);
        }
    }

    fn end_step(&mut self, context: &mut Context, step_id: u64) {
        match self.pass.as_mut().and_then(|pass| pass.end_step(context, step_id)) {
            None => {}
            Some(StepOutcome::Failed) => {
                let delay = if self.is_round_pass() { RETRY_DELAY } else { BACKGROUND_STEP_DELAY };
                self.schedule_advance(context, delay)
            }
            Some(StepOutcome::Fetched) => self.schedule_advance(context, Duration::ZERO),
            Some(StepOutcome::Finished(page)) => self.finish_page(context, page, BTreeMap::new()),
            Some(StepOutcome::Voted(page, voters, reports)) => {
                let (job_id, own_id) = (self.create_id(context), context.id);
                let keys = OwnKeys::take_snapshot(context);
                self.awaited_jobs.insert(job_id);
                start_table_job(context, move |mut table| {
                    let mut decision = decide_page(&voters, own_id, &reports);
                    // The decision holds for this process even if the disk is full.
                    let stored_count = table.raise_rows(decision.accepted.clone()).unwrap_or(0);
                    decision.accepted.retain(|row| keys.may_lack_version(row));
                    decision.undetermined.retain(|key_id, _| keys.is_placed_here(key_id));
                    CatalogResult::Decided(job_id, page, decision, stored_count)
                });
            }
        }
    }

    /// Notes that every key of `page` is decided, except those in `undetermined`.
    fn finish_page(
        &mut self,
        context: &mut Context,
        page: Page,
        undetermined: BTreeMap<KeyId, NodeId>,
    ) {
        let known: &mut BTreeSet<_> = &mut context.catalog.undetermined;
        for child in page.list_children() {
            let is_decided = |key_id: &KeyId| !undetermined.contains_key(key_id);
            known.extract_if(child.get_key_range(), is_decided).for_each(drop);
        }
        // A later doubt cannot concern this process, which takes part in each dealing of its keys.
        if self.is_round_pass() {
            if known.len() + undetermined.len() > MAX_UNDETERMINED_KEYS {
                self.abandon_pass();
                return self.schedule_advance(context, PASS_INTERVAL);
            }
            known.extend(undetermined.keys());
        }
        // The rows may never decide a key that has left the cell, but its holders' certificate does.
        for (key_id, sender) in undetermined {
            if context.catalog.undetermined.contains(&key_id) {
                context.emit_event(Event::KeySuspected { sender, key_id });
            }
        }
        if self.pass.as_ref().is_some_and(Pass::is_finished) && self.awaited_jobs.is_empty() {
            return self.finish_pass(context);
        }
        let is_urgent = self.pass.as_ref().is_some_and(|pass| pass.was_step_needless)
            || self.is_round_pass()
            || self.is_behind
            || self.is_pass_urgent
            || self.has_missed_announcements;
        let delay = if is_urgent { URGENT_STEP_DELAY } else { BACKGROUND_STEP_DELAY };
        let is_deferred = can_defer_work(context) && !context.has_spare_cores();
        self.schedule_advance(context, if is_deferred { BACKGROUND_STEP_DELAY } else { delay });
    }

    fn finish_pass(&mut self, context: &mut Context) {
        self.pass = None;
        self.unchecked_layouts.clear();
        self.is_behind = false;
        context.catalog.awaited_since = None;
        set_round_finished(context, true);
        // A peer that has just connected can have missed this pass.
        let now = context.get_now();
        let has_new_peer =
            self.connection_times.values().any(|time| now - *time < BACKGROUND_STEP_DELAY);
        let is_due = has_new_peer || !context.catalog.undetermined.is_empty();
        self.schedule_advance(context, if is_due { BACKGROUND_STEP_DELAY } else { PASS_INTERVAL });
    }

    /// Calls [`Self::advance_comparison`] after `delay` at the latest.
    fn schedule_advance(&mut self, context: &mut Context, delay: Duration) {
        let due_at = context.get_now() + delay;
        if self.timer.is_none_or(|(scheduled_at, _)| due_at < scheduled_at) {
            let timer = context.start_timer(delay, CatalogTimer::Advance);
            if let Some((_, replaced)) = self.timer.replace((due_at, timer)) {
                context.cancel_timer(replaced);
            }
        }
    }

    /// Returns an ID that no answer to an earlier process has.
    fn create_id(&mut self, context: &Context) -> u64 {
        self.id_count += 1;
        (u128::from_le_bytes(context.boot_id.0) as u64).wrapping_add(self.id_count)
    }
}

/// R9: scans and passes yield to signing, unless conclusions wait for the round (K3).
fn can_defer_work(context: &Context) -> bool {
    context.catalog.is_finished
}

fn throttle_round(context: &Context, step_count: u32) -> u32 {
    context.throttle_rate(step_count).max(step_count / MAX_THROTTLE_DIVISOR)
}

fn set_round_finished(context: &mut Context, is_finished: bool) {
    if std::mem::replace(&mut context.catalog.is_finished, is_finished) != is_finished {
        context.emit_event(Event::CatalogRoundChanged);
    }
}

fn list_layouts(context: &Context) -> Vec<LayoutId> {
    context.cluster.get_active_layouts().map(|placement| placement.get_id()).collect()
}

fn report_rows(context: &mut Context, rows: Vec<Row>) {
    if !rows.is_empty() {
        context.emit_event(Event::RowsFound(rows));
    }
}
