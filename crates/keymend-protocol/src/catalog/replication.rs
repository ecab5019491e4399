//! K1, K5: the acknowledged replication of a row, for a [`super::confirmation`] or a [`super::handover`].
//!
//! A requester asks witnesses for a row. Each attests its own row to the key's cell. A member of
//! that cell stores a row that 3 possible holders attest (K2), syncs it, and tells the requester.
//! During a layout change, a member that already has the row needs only the requester's attestation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keymend_crypto::THRESHOLD;

use super::decide::has_witnesses;
use super::table::{CatalogTable, start_table_job};
use super::{CatalogMessage, CatalogResult, CatalogTimer, MAX_MESSAGE_ROWS, MIN_LINK_FORMAT, Row};
use crate::{Context, Instant, KeyId, NodeId};

/// The pause after a batch, per cell peer. It bounds a node's frames and syncs at any request rate.
const BATCH_DELAY_PER_PEER: Duration = Duration::from_millis(1);
/// S6: bounds the rows that one node can request per tick, and that it can attest per tick, for each [`Purpose`].
const MAX_ROWS_PER_TICK: usize = 2048;
/// S6: bounds the rows that wait for a stalled disk. Their requesters repeat the dropped ones.
const MAX_QUEUED_ROWS: usize = 1 << 14;
/// Attestations are kept for between one and two times this many ticks.
const GENERATION_TICKS: u32 = 2;

/// A row, and the node that waits for its replication.
pub(super) type RequestedRow = (Row, NodeId);

/// K1: each has its own quota, so that handovers delay no client's answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Confirmation,
    Handover,
}

/// The output of the job of one batch.
pub(crate) struct BatchResult {
    /// This node's rows for the requests that its entries could not answer.
    found_rows: Vec<RequestedRow>,
    /// The attested rows that are durable.
    synced_rows: Vec<RequestedRow>,
}

/// A node's roles as a witness and as a member of a key's cell.
#[derive(Default)]
pub(super) struct Replication {
    /// The rows of own entries that have the requested layout.
    unsent_rows: BTreeSet<RequestedRow>,
    /// The requests that need a lookup in the table.
    lookups: BTreeSet<RequestedRow>,
    /// The senders of each attestation, in the current generation and the previous one.
    witnesses: [BTreeMap<RequestedRow, BTreeSet<NodeId>>; 2],
    unwritten_rows: BTreeSet<RequestedRow>,
    /// The rows that their requesters have attested. They are acknowledged only if the table has them.
    unproven_rows: BTreeSet<RequestedRow>,
    /// The rows that each node has requested, and those that it has attested, since the last tick.
    request_counts: BTreeMap<(NodeId, Purpose), usize>,
    attestation_counts: BTreeMap<(NodeId, Purpose), usize>,
    tick_count: u32,
    has_job: bool,
    has_timer: bool,
    next_batch_at: Instant,
}

impl Replication {
    pub(super) fn handle_tick(&mut self) {
        self.request_counts.clear();
        self.attestation_counts.clear();
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(GENERATION_TICKS) {
            self.witnesses = [BTreeMap::new(), std::mem::take(&mut self.witnesses[0])];
        }
    }

    /// Attests this node's row for each of `rows`, if its rank is at least the requested one.
    pub(super) fn attest_rows(&mut self, context: &mut Context, requester: NodeId, rows: Vec<Row>) {
        let rows = rows.into_iter().map(|row| (row, requester)).collect();
        for (row, _) in take_within_quota(context, &mut self.request_counts, requester, rows) {
            let own_row = context.keys.get_entries().get(&row.key_id).and_then(Row::from_entry);
            match own_row.filter(|own_row| own_row.rank >= row.rank && own_row.rank.0 == row.rank.0)
            {
                Some(own_row) => insert_bounded(&mut self.unsent_rows, (own_row, requester)),
                None => insert_bounded(&mut self.lookups, (row, requester)),
            }
        }
        self.schedule_batch(context);
    }

    /// Counts the attestations of `sender`, and returns the rows that they complete.
    pub(super) fn count_attestations(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        rows: Vec<RequestedRow>,
    ) -> Vec<Row> {
        let mut accepted_rows = Vec::new();
        let rows = take_within_quota(context, &mut self.attestation_counts, sender, rows);
        for (row, requester) in rows {
            let layouts = context.cluster.get_active_layouts();
            let cells =
                Vec::from_iter(layouts.map(|layout| layout.select_cell(row.key_id.get_seed())));
            let is_member = |node_id| {
                cells.iter().flat_map(|cell| &cell.members).any(|member| member.node_id == node_id)
            };
            if !is_member(sender)
                || !is_member(context.id)
                || context.cluster.get_layout(row.rank.0).is_none()
            {
                continue;
            }
            let ([current, previous], key) = (&mut self.witnesses, (row, requester));
            let senders =
                current.entry(key).or_insert_with(|| previous.remove(&key).unwrap_or_default());
            senders.insert(sender);
            if senders.len() >= THRESHOLD
                && cells.iter().any(|cell| has_witnesses(&cell.members, |id| senders.contains(id)))
            {
                current.remove(&key);
                insert_bounded(&mut self.unwritten_rows, key);
                self.unproven_rows.remove(&key);
                accepted_rows.push(row);
            } else if sender == requester && cells.len() > 1 {
                insert_bounded(&mut self.unproven_rows, key);
            }
        }
        self.schedule_batch(context);
        accepted_rows
    }

    pub(super) fn handle_batch_timer(&mut self, context: &mut Context) {
        self.has_timer = false;
        if !self.has_pending_batch() {
            return;
        }
        let peer_count = context.links.get_cell_peers().len() as u32;
        self.next_batch_at = context.get_now() + BATCH_DELAY_PER_PEER * peer_count;
        send_attestations(context, std::mem::take(&mut self.unsent_rows), true);
        if !self.has_pending_batch() {
            return;
        }
        self.has_job = true;
        let lookups = std::mem::take(&mut self.lookups);
        let mut synced_rows = Vec::from_iter(std::mem::take(&mut self.unwritten_rows));
        let unproven_rows = std::mem::take(&mut self.unproven_rows);
        start_table_job(context, move |mut table| {
            synced_rows.extend(find_own_rows(&mut table, unproven_rows));
            let rows = synced_rows.iter().map(|(row, _)| *row);
            if !synced_rows.is_empty() && table.store_rows_durably(rows).is_none() {
                synced_rows.clear();
            }
            let found_rows = find_own_rows(&mut table, lookups);
            CatalogResult::Replicated(BatchResult { found_rows, synced_rows })
        });
    }

    pub(super) fn finish_batch(&mut self, context: &mut Context, result: BatchResult) {
        self.has_job = false;
        send_attestations(context, result.found_rows, false);
        let acknowledgements = result.synced_rows.into_iter().map(|(row, node_id)| (node_id, row));
        send_in_batches(context, acknowledgements, CatalogMessage::Acknowledgement);
        self.schedule_batch(context);
    }

    /// A stalled job delays no attestation of an entry's row.
    fn has_pending_batch(&self) -> bool {
        let needs_job = [&self.lookups, &self.unwritten_rows, &self.unproven_rows]
            .iter()
            .any(|rows| !rows.is_empty());
        !self.unsent_rows.is_empty() || (needs_job && !self.has_job)
    }

    fn schedule_batch(&mut self, context: &mut Context) {
        if self.has_pending_batch() && !std::mem::replace(&mut self.has_timer, true) {
            let now = context.get_now();
            context.start_timer(self.next_batch_at.max(now) - now, CatalogTimer::ReplicateBatch);
        }
    }
}

/// Returns the row in `table` for each of `rows`, if its rank is at least the requested one.
fn find_own_rows(table: &mut CatalogTable<'_>, rows: BTreeSet<RequestedRow>) -> Vec<RequestedRow> {
    let own_rows = rows.into_iter().filter_map(|(row, requester)| {
        let own_row = *table.read_rows(row.key_id..=row.key_id, 1)?.first()?;
        (own_row.rank >= row.rank).then_some((own_row, requester))
    });
    own_rows.collect()
}

/// Returns whether `node_id` is responsive, and its release takes part in replications.
pub(super) fn can_replicate(context: &Context, node_id: NodeId) -> bool {
    node_id == context.id
        || (context.is_responsive(node_id)
            && context.links.get_format(node_id) >= Some(MIN_LINK_FORMAT))
}

/// Asks each witness in `requests` to attest the row beside it.
pub(super) fn request_attestations(
    context: &mut Context,
    requests: impl IntoIterator<Item = (NodeId, Row)>,
) {
    send_in_batches(context, requests, CatalogMessage::AttestationRequest);
}

/// Returns the members of the cell of `key_id` in the newest layout.
pub(super) fn list_replicas(context: &Context, key_id: &KeyId) -> impl Iterator<Item = NodeId> {
    let cell =
        context.cluster.get_newest_layout().map(|layout| layout.select_cell(key_id.get_seed()));
    cell.into_iter().flat_map(|cell| &cell.members).map(|member| member.node_id)
}

/// Sends `rows` to their cells. If `is_requested_layout`, each has the layout of its request.
fn send_attestations(
    context: &mut Context,
    rows: impl IntoIterator<Item = RequestedRow>,
    is_requested_layout: bool,
) {
    let mut attestations = Vec::new();
    for (row, requester) in rows {
        // A holder requests a row of the newest layout only for a confirmation, which awaits no holder.
        let holders = (context.cluster.get_newest_layout())
            .filter(|newest| is_requested_layout && newest.get_id() == row.rank.0)
            .map(|newest| newest.select_holders(row.key_id.get_seed()))
            .filter(|holders| holders.contains(&requester));
        let replicas = list_replicas(context, &row.key_id)
            .filter(|node_id| holders.is_none_or(|holders| !holders.contains(node_id)));
        attestations.extend(replicas.map(|node_id| (node_id, (row, requester))));
    }
    send_in_batches(context, attestations, CatalogMessage::Attestation);
}

/// Sends each item to the node beside it. A node without a link is only dialed, because its format
/// is unknown. The requester's next attempt then reaches it.
fn send_in_batches<T: Clone>(
    context: &mut Context,
    items: impl IntoIterator<Item = (NodeId, T)>,
    create_message: fn(Vec<T>) -> CatalogMessage,
) {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    items.into_iter().for_each(|(node_id, item)| batches.entry(node_id).or_default().push(item));
    for (node_id, items) in batches {
        if can_replicate(context, node_id) {
            for items in items.chunks(MAX_MESSAGE_ROWS) {
                context.send_message(node_id, create_message(items.into()));
            }
        } else if context.links.get_format(node_id).is_none() {
            context.send_message(node_id, CatalogMessage::Announcement(Vec::new()));
        }
    }
}

/// Returns the first of `rows` that the quotas of `sender` in `counts` admit, and counts them.
fn take_within_quota(
    context: &Context,
    counts: &mut BTreeMap<(NodeId, Purpose), usize>,
    sender: NodeId,
    mut rows: Vec<RequestedRow>,
) -> Vec<RequestedRow> {
    rows.retain(|row| {
        let count = counts.entry((sender, classify_request(context, row))).or_default();
        *count += 1;
        *count <= MAX_ROWS_PER_TICK
    });
    rows
}

/// A handover needs several active layouts. A holder confirms only rows of the newest one.
fn classify_request(context: &Context, (row, requester): &RequestedRow) -> Purpose {
    let mut layouts = context.cluster.get_active_layouts();
    let is_confirmation = layouts.next().zip(layouts.next()).is_none_or(|(newest, _)| {
        newest.get_id() == row.rank.0 && newest.is_holder(row.key_id.get_seed(), *requester)
    });
    if is_confirmation { Purpose::Confirmation } else { Purpose::Handover }
}

fn insert_bounded(rows: &mut BTreeSet<RequestedRow>, row: RequestedRow) {
    if rows.len() < MAX_QUEUED_ROWS {
        rows.insert(row);
    }
}
