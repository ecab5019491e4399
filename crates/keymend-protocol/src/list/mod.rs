//! Listing of the cluster's keys.
//!
//! Keys are ordered by their cell in the layout that the cursor pins, then by key ID. For one page,
//! the entry node asks the nodes of one cell for a bounded scan each and merges the results, so the
//! cost of a page depends on neither the number of cells nor the number of keys.
//!
//! Each key comes with its settle certificate, which the client verifies (P8). The entry node drops
//! forged reports first, so that they cannot make the client reject the page. A key that fewer
//! than 3 scans show with a share gets its status from a [`poll`], like a key that is read.
//!
//! If the scans of nodes with all their shares make no page, the other scans count too, and the page
//! names the keys that they leave unresolved. So one corrupt node cannot add such a key.

mod admission;
mod candidates;
mod poll;
mod scan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
pub use keymend_types::list::{Cursor, Filter, Frontier};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use self::admission::PageAdmission;
use self::candidates::{Candidate, Candidates};
pub use self::poll::Holding;
use self::poll::Polls;
pub use self::scan::Scan;
use self::scan::{may_be_restored, scan_keys};
use crate::api::{
    ErrorCode, MAX_PAGE_SIZE, Operation, Request, RequestError, WaitList, WaitReason,
};
use crate::catalog::{self, Row};
use crate::cluster::{Cell, ClusterState, LayoutId, count_placeable};
use crate::conclusion::Conclusion;
use crate::flow::RequestStamp;
use crate::key::KeyDetails;
use crate::reconcile::Reconciler;
use crate::route::Requester;
use crate::schedule::{JobResult, Timer, TimerId};
use crate::{Context, KeyId, Namespace, NodeId, Priority};

/// The scans of a page arrive together, and delay the entry node's signing while it merges them (R9).
const MAX_MERGED_KEYS: usize = 768;
/// Keeps one job within about a millisecond (R9).
const CERTIFICATES_PER_JOB: usize = 8;
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a page that is already complete waits for the remaining nodes.
const GRACE_PERIOD: Duration = Duration::from_millis(50);
/// The first link format that has [`ListMessage::OutdatedScanResponse`] and its successor.
const MIN_QUALIFIED_SCAN_FORMAT: u8 = 8;

/// A message of a listing, or of a poll for statuses.
#[derive(Debug, Serialize, Deserialize)]
pub enum ListMessage {
    /// Asks for the receiver's next keys after the request's cursor.
    ScanRequest {
        /// Chosen by the entry node.
        listing_id: u64,
        /// The client's request, which the receiver verifies itself (T4).
        request: Box<Request>,
        /// The position that the request's cursor stands for.
        cursor: Cursor,
        /// The most keys to return.
        max_key_count: usize,
    },
    /// The answer.
    ScanResponse {
        /// Echoes the request.
        listing_id: u64,
        /// `None` if the sender refuses, or may lack keys that it should hold.
        scan: Option<Scan>,
        /// Whether the sender's store has lacked a share that it once had, beside an unsynchronized peer.
        may_be_restored: bool,
    },
    /// Asks what the receiver has of some keys.
    HoldingRequest {
        /// Chosen by the entry node.
        poll_id: u64,
        /// At most the keys of one page.
        key_ids: Vec<KeyId>,
    },
    /// The answer.
    HoldingResponse {
        /// Echoes the request.
        poll_id: u64,
        /// One for each of the keys.
        holdings: Vec<Holding>,
    },
    /// Replaces `ScanResponse` if the sender's disk can precede the moves out of a retired layout.
    /// From link format 8.
    OutdatedScanResponse {
        /// Echoes the request.
        listing_id: u64,
        /// As in `ScanResponse`.
        scan: Option<Scan>,
        /// As in `ScanResponse`.
        may_be_restored: bool,
    },
    /// Replaces `ScanResponse` if the sender has all its shares, but has not finished its round (K3).
    /// From link format 8.
    UncheckedScanResponse {
        /// Echoes the request.
        listing_id: u64,
        /// Counts only if it has every key of the entry node's catalog.
        scan: Scan,
    },
}

impl ListMessage {
    /// R9: a read has the priority of a signature, and a page does not.
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::HoldingRequest { key_ids, .. } if key_ids.len() == 1 => Priority::Signing,
            Self::HoldingResponse { holdings, .. } if holdings.len() == 1 => Priority::Signing,
            _ => Priority::Background,
        }
    }
}

#[derive(Default)]
pub(crate) struct Listings {
    open: BTreeMap<u64, Listing>,
    pub(crate) polls: Polls,
    pub(crate) admission: PageAdmission,
}

/// A page for which this node is the entry node.
struct Listing {
    requester: Requester,
    request: Request,
    cursor: Cursor,
    stamp: RequestStamp,
    /// The longest round trip to a node that scans.
    round_trip: Duration,
    filter: Filter,
    limit: usize,
    /// The most keys of one scan.
    max_key_count: usize,
    started_at_ms: u64,
    awaited: BTreeSet<NodeId>,
    frontiers: BTreeMap<NodeId, Frontier>,
    /// The nodes whose scan has `may_have_undiscovered_keys`.
    uninformed: BTreeSet<NodeId>,
    /// The nodes whose scan is partial or has an unverifiable key, with their unresolved keys.
    partial_scans: BTreeMap<NodeId, Vec<KeyId>>,
    /// Whether a node has reported `may_be_restored`.
    has_restored_node: bool,
    /// The nodes that have sent an `UncheckedScanResponse`.
    unchecked: BTreeSet<NodeId>,
    /// K3: whether the page rests on those, so that it needs every key of this node's catalog.
    counts_unchecked_scans: bool,
    /// The keys that the catalog has in the range of such a page, in ascending order.
    catalogued_key_ids: Vec<KeyId>,
    /// The nodes that have sent an `OutdatedScanResponse`.
    outdated: BTreeSet<NodeId>,
    /// S7: whether those could be 3 holders, so that the page also needs the cells of the retired layouts.
    includes_former_cells: bool,
    candidates: Candidates,
    /// The layouts that were active at the start.
    layouts: Vec<LayoutId>,
    timer: TimerId,
    phase: Phase,
}

#[derive(PartialEq, Eq)]
enum Phase {
    /// The scans so far do not make a page.
    Scanning,
    /// They do, and the remaining nodes have [`GRACE_PERIOD`] to answer.
    GracePeriod(TimerId),
    /// No further scan is accepted, and jobs verify the certificates up to `frontier`.
    Verifying { frontier: Frontier, job_count: usize },
}

/// The output of a job: reported keys, each with whether its certificate is valid.
pub(crate) struct CheckedKeys {
    listing_id: u64,
    results: Vec<(Candidate, bool)>,
}

impl Listing {
    /// Merges `scan`, or returns false if a correct node would not have sent it.
    fn add_scan(
        &mut self,
        cluster: &ClusterState,
        sender: NodeId,
        scan: Scan,
        max_key_count: usize,
    ) -> bool {
        let Scan {
            mut keys,
            mut unresolved_key_ids,
            frontier,
            may_have_undiscovered_keys,
            is_partial,
        } = scan;
        // T6: neither this node nor a client can verify a key of a lifted layout.
        let is_unverifiable = |key: &mut KeyDetails| {
            key.may_name_missing_change(cluster) && self.filter.is_match(&key.record)
        };
        unresolved_key_ids
            .extend(keys.extract_if(.., is_unverifiable).map(|key| key.record.key_id));
        let is_valid_key = |key: &KeyDetails| {
            self.filter.is_match(&key.record) && self.candidates.is_plausible(cluster, key)
        };
        let is_valid = self.filter.is_progress(frontier)
            && keys.len() + unresolved_key_ids.len() <= max_key_count
            && keys.is_sorted_by(|left, right| left.record.key_id < right.record.key_id)
            && keys.iter().all(is_valid_key)
            && unresolved_key_ids.iter().all(|key_id| self.filter.is_in_range(key_id));
        if is_valid {
            let is_listed = |key_id: &KeyId| !cluster.is_key_destroyed(key_id, self.started_at_ms);
            for key in keys.into_iter().filter(|key| is_listed(&key.record.key_id)) {
                self.candidates.insert_report(sender, key);
            }
            if is_partial || !unresolved_key_ids.is_empty() {
                unresolved_key_ids.retain(is_listed);
                self.partial_scans.insert(sender, unresolved_key_ids);
            }
            self.frontiers.insert(sender, frontier);
            self.uninformed.extend(may_have_undiscovered_keys.then_some(sender));
        }
        is_valid
    }

    /// Asks `node_ids` for their scans.
    fn request_scans(
        &mut self,
        context: &mut Context,
        listing_id: u64,
        node_ids: BTreeSet<NodeId>,
    ) {
        let Self { cursor, max_key_count, .. } = *self;
        for node_id in node_ids {
            let request = Box::new(self.request.clone());
            context.send_message(
                node_id,
                ListMessage::ScanRequest { listing_id, request, cursor, max_key_count },
            );
            self.awaited.insert(node_id);
        }
    }

    /// S7: if all holders of a key have disks from before its move, only its former holders may have it.
    fn record_outdated_node(&mut self, context: &mut Context, listing_id: u64, sender: NodeId) {
        if !self.awaited.contains(&sender) || self.includes_former_cells {
            return;
        }
        self.outdated.insert(sender);
        let cells = self.filter.find_source_cells(&context.cluster);
        if cells
            .iter()
            .any(|cell| count_holders(cell, |id| self.outdated.contains(id)) >= THRESHOLD)
        {
            let asked = list_reachable_members(context, &cells);
            let former =
                list_reachable_members(context, &self.filter.find_former_cells(&context.cluster));
            self.includes_former_cells = true;
            // The scans so far no longer make a page.
            if let Phase::GracePeriod(timer) = self.phase {
                context.cancel_timer(timer);
                self.phase = Phase::Scanning;
            }
            self.request_scans(context, listing_id, &former - &asked);
        }
    }

    /// Returns the end of the page. Afterwards, `partial_scans` has only the scans that it rests on.
    fn select_frontier(&mut self, context: &Context) -> Option<Frontier> {
        let mut frontier = self.find_frontier(context, false);
        // S7: a node that was restored with it may lack only keys of the silent one, and notice nothing.
        if frontier.is_none() && !self.has_restored_node {
            if let Some(frontier) = self.find_frontier(context, true) {
                return Some(frontier);
            }
            self.counts_unchecked_scans = self.has_all_rows(context);
            frontier = self.find_frontier(context, false);
        }
        self.partial_scans.clear();
        frontier
    }

    /// K3: returns whether this node's catalog has been compared with each cell of the page.
    fn has_all_rows(&self, context: &Context) -> bool {
        let is_member =
            |cell: &&Cell| cell.members.iter().any(|member| member.node_id == context.id);
        !context.may_have_undiscovered_rows()
            && self.filter.find_source_cells(&context.cluster).iter().all(is_member)
    }

    /// Returns the highest frontier up to which at least 3 holders of every key have reported.
    ///
    /// A confirmed key is settled on 3 of its 5 holders (V2), so one of those 3 has reported it.
    /// A holder that has lost its share reports the key once it has found it unrecoverable, so
    /// one holder of every key must also have reported that is not `uninformed`.
    /// Up to 2 holders that report a low frontier cannot slow the listing down.
    fn find_frontier(&self, context: &Context, counts_partial_scans: bool) -> Option<Frontier> {
        let cluster = &context.cluster;
        // L4: a key can have left a retired layout after its new holders answered.
        let is_active =
            |id: &LayoutId| cluster.get_active_layouts().any(|placement| placement.get_id() == *id);
        if !self.layouts.iter().all(is_active) || !context.can_conclude(Conclusion::NoOtherVersion)
        {
            return None;
        }
        let cells = self.filter.find_source_cells(cluster);
        let former_cells =
            self.includes_former_cells.then(|| self.filter.find_former_cells(cluster));
        let is_covered = |frontier: &Frontier| {
            let is_lagging = |node_id: &NodeId| {
                self.frontiers.get(node_id) < Some(frontier)
                    || (!self.counts_unchecked_scans && self.unchecked.contains(node_id))
                    || (!counts_partial_scans && self.partial_scans.contains_key(node_id))
            };
            let may_hide_share = |id: &NodeId| is_lagging(id) && !cluster.is_removed(*id);
            cells.iter().all(|cell| {
                count_holders(cell, is_lagging) <= HOLDER_COUNT - THRESHOLD
                    && count_holders(cell, |id| is_lagging(id) || self.uninformed.contains(id))
                        < HOLDER_COUNT
            }) && (former_cells.iter().flatten())
                .all(|cell| count_holders(cell, may_hide_share) < THRESHOLD)
        };
        let mut frontiers: Vec<Frontier> = self.frontiers.values().copied().collect();
        frontiers.sort_unstable();
        frontiers[..frontiers.partition_point(is_covered)].last().copied()
    }
}

impl Listings {
    pub(crate) fn handle_list_message(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        message: ListMessage,
    ) {
        match message {
            ListMessage::ScanRequest { listing_id, request, cursor, max_key_count } => {
                let scan = scan_keys(context, reconciler, &request, cursor, max_key_count);
                let checked_scan = scan.as_ref().filter(|_| context.has_checked_catalog());
                let may_be_restored = may_be_restored(context, reconciler, checked_scan);
                let has_format = (context.links.get_format(sender))
                    .is_none_or(|format| format >= MIN_QUALIFIED_SCAN_FORMAT);
                let response = match scan {
                    Some(scan) if !context.has_checked_catalog() => {
                        match has_format && !scan.is_partial && !may_be_restored {
                            true => ListMessage::UncheckedScanResponse { listing_id, scan },
                            false => ListMessage::ScanResponse {
                                listing_id,
                                scan: None,
                                may_be_restored,
                            },
                        }
                    }
                    _ if has_format && context.has_missed_retirement() => {
                        ListMessage::OutdatedScanResponse { listing_id, scan, may_be_restored }
                    }
                    _ => ListMessage::ScanResponse { listing_id, scan, may_be_restored },
                };
                context.send_message(sender, response);
            }
            ListMessage::ScanResponse { listing_id, scan, may_be_restored } => {
                self.merge_scan(context, sender, listing_id, scan, may_be_restored);
            }
            ListMessage::OutdatedScanResponse { listing_id, scan, may_be_restored } => {
                if let Some(listing) = self.open.get_mut(&listing_id) {
                    listing.record_outdated_node(context, listing_id, sender);
                }
                self.merge_scan(context, sender, listing_id, scan, may_be_restored);
            }
            ListMessage::UncheckedScanResponse { listing_id, mut scan } => {
                if let Some(listing) = self.open.get_mut(&listing_id)
                    && listing.awaited.contains(&sender)
                {
                    listing.unchecked.insert(sender);
                }
                scan.may_have_undiscovered_keys = true;
                self.merge_scan(context, sender, listing_id, Some(scan), false);
            }
            ListMessage::HoldingRequest { poll_id, key_ids } => {
                let holdings = (key_ids.into_iter().take(MAX_PAGE_SIZE as usize))
                    .map(|key_id| Holding::new(context, reconciler, key_id))
                    .collect();
                context.send_message(sender, ListMessage::HoldingResponse { poll_id, holdings });
            }
            ListMessage::HoldingResponse { poll_id, holdings } => {
                self.polls.merge_holdings(context, sender, poll_id, holdings);
            }
        }
    }

    fn start_listing(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: &Request,
    ) -> Result<(), RequestError> {
        let (namespace, cursor, limit) = authorize_listing(context, request)?;
        let cursor = Cursor::decode(&context.cluster, &cursor)?;
        let filter = Filter::new(&context.cluster, namespace, cursor)?;
        let cells = filter.find_source_cells(&context.cluster);
        let members = list_reachable_members(context, &cells);
        // The page ends near the shortest scan, so each node returns more than its fair share.
        let fair_share =
            limit.min(MAX_MERGED_KEYS) * HOLDER_COUNT / members.len().max(HOLDER_COUNT);
        let max_key_count = fair_share + fair_share / 4 + 16;
        // A random ID keeps a late response to an earlier process out of this page.
        let listing_id = context.rng.random();
        let round_trips = members.iter().filter_map(|id| context.links.get_round_trip(*id));
        let mut listing = Listing {
            requester,
            request: request.clone(),
            cursor,
            stamp: self.admission.stamp_page(context),
            round_trip: round_trips.max().unwrap_or_default(),
            filter,
            limit,
            max_key_count,
            started_at_ms: context.time.unix_ms,
            awaited: BTreeSet::new(),
            frontiers: BTreeMap::new(),
            uninformed: BTreeSet::new(),
            partial_scans: BTreeMap::new(),
            has_restored_node: false,
            unchecked: BTreeSet::new(),
            counts_unchecked_scans: false,
            catalogued_key_ids: Vec::new(),
            outdated: BTreeSet::new(),
            includes_former_cells: false,
            candidates: Candidates::default(),
            layouts: context
                .cluster
                .get_active_layouts()
                .map(|placement| placement.get_id())
                .collect(),
            timer: context.start_timer(LISTING_TIMEOUT, Timer::Listing(listing_id)),
            phase: Phase::Scanning,
        };
        listing.request_scans(context, listing_id, members);
        self.open.insert(listing_id, listing);
        Ok(())
    }

    fn merge_scan(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        listing_id: u64,
        scan: Option<Scan>,
        may_be_restored: bool,
    ) {
        let Some(listing) = self.open.get_mut(&listing_id) else { return };
        if !listing.awaited.remove(&sender) {
            return;
        }
        listing.has_restored_node |= may_be_restored;
        let is_valid = scan.is_none_or(|scan| {
            listing.add_scan(&context.cluster, sender, scan, context.limits.listing_keys_per_scan)
        });
        if listing.awaited.is_empty() {
            self.finish_listing(context, listing_id);
        } else if listing.phase == Phase::Scanning
            && listing.find_frontier(context, false).is_some()
        {
            let timer = context.start_timer(GRACE_PERIOD, Timer::Listing(listing_id));
            listing.phase = Phase::GracePeriod(timer);
        }
        if !is_valid {
            context.report_misbehavior(sender, "a scan has an invalid key or frontier");
        }
    }

    /// Stops accepting scans, and verifies the keys that fewer than 3 holders have reported.
    pub(crate) fn finish_listing(&mut self, context: &mut Context, listing_id: u64) {
        let Some(listing) = self.open.get_mut(&listing_id) else { return };
        if matches!(listing.phase, Phase::Verifying { .. }) {
            return;
        }
        listing.awaited.clear();
        // The cells are computed again, so a layout that arrived meanwhile cannot hide a key.
        let Some(frontier) = listing.select_frontier(context) else {
            return self.answer_listing(context, listing_id, None);
        };
        let unverified = listing.candidates.list_unverified(frontier, listing.limit);
        let job_count = unverified.len().div_ceil(CERTIFICATES_PER_JOB)
            + usize::from(listing.counts_unchecked_scans);
        if job_count == 0 {
            return self.answer_listing(context, listing_id, Some(frontier));
        }
        listing.phase = Phase::Verifying { frontier, job_count };
        if listing.counts_unchecked_scans {
            let last = if let Frontier::Key(key_id) = frontier { key_id } else { KeyId::MAX };
            let range = listing.cursor.after.unwrap_or(KeyId::MIN)..=last;
            catalog::list_rows(context, listing_id, range);
        }
        for chunk in unverified.chunks(CERTIFICATES_PER_JOB) {
            let checks: Vec<_> = (chunk.iter())
                .map(|report| (report.clone(), context.prepare_certificate_check(&report.key)))
                .collect();
            context.start_job(Priority::Background, move || {
                let results = checks.into_iter().map(|(report, check)| {
                    (report, check.and_then(|check| check.verify_signatures()).is_ok())
                });
                JobResult::Listing(CheckedKeys { listing_id, results: results.collect() })
            });
        }
    }

    pub(crate) fn merge_verifications(
        &mut self,
        context: &mut Context,
        CheckedKeys { listing_id, results }: CheckedKeys,
    ) {
        let Some(listing) = self.open.get_mut(&listing_id) else { return };
        let mut forgers = BTreeSet::new();
        for (report, is_valid) in results {
            if is_valid {
                listing.candidates.mark_verified(&report.key);
            } else if !report.key.may_name_missing_change(&context.cluster) {
                forgers.insert(report.sender);
            }
        }
        self.finish_job(context, listing_id);
        for node_id in forgers {
            context.report_misbehavior(node_id, "a scan has a key with an invalid certificate");
        }
    }

    pub(crate) fn merge_rows(
        &mut self,
        context: &mut Context,
        listing_id: u64,
        rows: Option<Vec<Row>>,
    ) {
        let Some(listing) = self.open.get_mut(&listing_id) else { return };
        let Some(rows) = rows else { return self.answer_listing(context, listing_id, None) };
        let is_listed = |row: &Row| {
            listing.filter.is_selected(&row.key_id, row.namespace)
                && !context.cluster.is_key_destroyed(&row.key_id, listing.started_at_ms)
        };
        // With one key more than the limit, the page ends before it.
        let rows = rows.into_iter().filter(is_listed).take(listing.limit + 1);
        listing.catalogued_key_ids = rows.map(|row| row.key_id).collect();
        self.finish_job(context, listing_id);
    }

    fn finish_job(&mut self, context: &mut Context, listing_id: u64) {
        let Some(listing) = self.open.get_mut(&listing_id) else { return };
        let Phase::Verifying { frontier, ref mut job_count } = listing.phase else { return };
        *job_count -= 1;
        if *job_count == 0 {
            let mut key_ids = listing.catalogued_key_ids.iter();
            let is_complete = key_ids.all(|key_id| listing.candidates.contains_genuine(key_id));
            self.answer_listing(context, listing_id, is_complete.then_some(frontier));
        }
    }

    fn answer_listing(
        &mut self,
        context: &mut Context,
        listing_id: u64,
        frontier: Option<Frontier>,
    ) {
        let Some(listing) = self.open.remove(&listing_id) else { return };
        context.cancel_timer(listing.timer);
        self.admission.record_page(context, listing.stamp, listing.round_trip);
        if !self.admission.waiting.is_empty() {
            context.start_timer(Duration::ZERO, Timer::WaitingListings);
        }
        let requester = listing.requester;
        let Some(frontier) = frontier else {
            let message = format!(
                "cannot list cell_id {}: more than 2 holders of some keys are silent or recovering, or all 5 are silent or replaced, or a layout is omitted or was just retired",
                listing.filter.get_cell_id()
            );
            let error = RequestError::new(ErrorCode::Unavailable, message);
            return context.send_response(requester, Err(error));
        };
        let mut confirmed = BTreeSet::new();
        let keys = listing.candidates.into_genuine().map(|report| {
            confirmed.extend(report.is_confirmed().then_some(report.key.record.key_id));
            KeyDetails::new(report.key, &context.cluster, false)
        });
        let unresolved_key_ids = listing.partial_scans.into_values().flatten().collect();
        let page = listing.filter.build_page(keys, unresolved_key_ids, frontier, listing.limit);
        self.polls.confirm_page(context, requester, page, &confirmed);
    }

    pub(crate) fn collect_waits(&self, waits: &mut WaitList) {
        self.polls.collect_waits(waits);
        waits.add_waiters(WaitReason::Scans, self.admission.waiting.count_requests(), []);
        for listing in self.open.values() {
            let reason = match listing.phase {
                Phase::Scanning | Phase::GracePeriod(_) => WaitReason::Scans,
                Phase::Verifying { .. } => WaitReason::Computation,
            };
            waits.add_waiters(reason, 1, listing.awaited.iter().copied());
        }
    }
}

/// Returns how many holders of one key the members of `cell` for which `is_included` holds can be.
fn count_holders(cell: &Cell, is_included: impl Fn(&NodeId) -> bool) -> usize {
    let members = cell.members.iter().filter(|member| is_included(&member.node_id));
    count_placeable(members.map(|member| member.zone.as_str()))
}

fn list_reachable_members(context: &Context, cells: &[&Cell]) -> BTreeSet<NodeId> {
    let members = cells.iter().flat_map(|cell| &cell.members).map(|member| member.node_id);
    members.filter(|node_id| context.is_reachable(*node_id)).collect()
}

/// T4 and T5: returns the namespace, the cursor and the limit of an authorized listing.
fn authorize_listing(
    context: &mut Context,
    request: &Request,
) -> Result<(Option<Namespace>, Bytes, usize), RequestError> {
    let Operation::ListKeys { namespace, cursor, limit } = &request.item.operation else {
        return Err(RequestError::new(ErrorCode::InvalidRequest, "the operation is no listing"));
    };
    context.authorize_request(request, *namespace)?.verify_request(request)?;
    Ok((*namespace, cursor.clone(), *limit as usize))
}
