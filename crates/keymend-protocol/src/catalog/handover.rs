//! K5: a key without shares does not move, so its old cell replicates its row to its new cell.
//! The former holders of a moved key do so too, because its new holders can be lost before they announce it.
//!
//! While several layouts are active, each node scans its rows for such keys, one batch at a time. It
//! counts as awaiting a move until the new cell has acknowledged them all, which blocks a retirement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::THRESHOLD;

use super::decide::has_witnesses;
use super::replication::{can_replicate, list_replicas, request_attestations};
use super::table::{CatalogTable, start_table_job};
use super::{CatalogResult, CatalogTimer, Row, SLICE_DURATION};
use crate::cluster::{Cell, Member, Placement, count_placeable, has_quorum};
use crate::entry_map::EntryMap;
use crate::key::PackedEntry;
use crate::{Context, KeyId, NodeId};

/// The rows that one job reads, and those that it selects at most.
const SLICE_ROWS: usize = 4096;
const MAX_BATCH_ROWS: usize = 512;
/// Moves add rows to a batch up to this count. It exceeds [`WITNESS_AGE`] ticks at their default rate.
const MAX_MOVED_ROWS: usize = 2048;
/// R9: the new holders of a moved key announce its row, and their cell stores it within this many ticks.
/// This node's attestation then suffices, while each further witness would send a frame to each member.
const ANNOUNCED_AGE: u32 = 2;
/// The age in ticks from which other witnesses attest the row of a moved key too.
const WITNESS_AGE: u32 = ANNOUNCED_AGE + 2;
/// The witnesses of one request beside this node. They can include 2 corrupt nodes.
const OTHER_WITNESS_COUNT: usize = 5;
/// The attempts, one per tick, before other witnesses are asked. The first only dials the new cell.
const ATTEMPTS_PER_ROTATION: usize = 4;

/// What determines the rows that a node hands over.
#[derive(Clone, Default)]
struct Selection {
    /// This node, once it has a layout.
    node_id: Option<NodeId>,
    /// The newest layout, and the older active ones from whose cell of this node a key can leave.
    newest: Option<Arc<Placement>>,
    old_layouts: Vec<Arc<Placement>>,
    /// The unresponsive members of those cells, where they could be 3 holders.
    silent_nodes: BTreeSet<NodeId>,
}

/// The output of the job of one slice.
pub(crate) struct HandoverSlice {
    /// Each with the index of its layout in [`Selection::old_layouts`].
    rows: Vec<(Row, usize)>,
    next_key_id: Option<KeyId>,
}

struct PendingRow {
    row: Row,
    layout_index: usize,
    acknowledging_nodes: BTreeSet<NodeId>,
    /// The ticks since the move. The row of a scan starts at [`ANNOUNCED_AGE`].
    age: u32,
}

#[derive(Default)]
pub(super) struct Handover {
    selection: Selection,
    /// Where the unfinished scan continues.
    next_key_id: Option<KeyId>,
    /// Whether a row can have arrived behind the scan, or the scan has yet to start.
    needs_scan: bool,
    batch: BTreeMap<KeyId, PendingRow>,
    attempt_count: usize,
    /// Whether a job is running, and whether `selection` has changed since it started.
    has_job: bool,
    is_job_outdated: bool,
}

impl Selection {
    fn from_context(context: &Context) -> Self {
        let mut layouts = context.cluster.get_active_layouts();
        let Some(newest) = layouts.next() else { return Self::default() };
        let mut selection =
            Self { node_id: Some(context.id), newest: Some(newest.clone()), ..Self::default() };
        for layout in layouts {
            let Some(cell) = layout.find_cell(context.id) else { continue };
            if newest.get_layout().cells.iter().all(|new_cell| has_majority_in(cell, new_cell)) {
                continue;
            }
            selection.old_layouts.push(layout.clone());
            let silent =
                cell.members.iter().filter(|member| !context.is_responsive(member.node_id));
            if count_placeable(silent.clone().map(|member| member.zone.as_str())) >= THRESHOLD {
                selection.silent_nodes.extend(silent.map(|member| member.node_id));
            }
        }
        selection
    }

    /// Returns whether both select the same rows.
    fn is_equivalent(&self, other: &Self) -> bool {
        let list_ids = |selection: &Self| {
            let newest = selection.newest.iter().filter(|_| !selection.old_layouts.is_empty());
            Vec::from_iter(newest.chain(&selection.old_layouts).map(|layout| layout.get_id()))
        };
        list_ids(self) == list_ids(other) && self.silent_nodes == other.silent_nodes
    }

    /// Returns the index of the old layout from which `node_id` hands `row` over, if it does.
    ///
    /// A holder does so if it has a forwarding record, or lacks the version. Any member of the cell does
    /// so if 3 holders are silent. Without 3 witnesses no node can, and a retirement accepts key loss.
    fn find_layout_index(
        &self,
        node_id: NodeId,
        entry: Option<&PackedEntry>,
        row: &Row,
    ) -> Option<usize> {
        let seed = row.key_id.get_seed();
        let is_silent = |node_id: &NodeId| self.silent_nodes.contains(node_id);
        let lacks_entry = || {
            let floor = entry.and_then(PackedEntry::get_floor);
            floor.is_none_or(|floor| row.is_above(floor))
        };
        let newest = self.newest.as_ref()?;
        let is_forwarded = entry.is_some_and(has_forwarding_record);
        self.old_layouts.iter().position(|layout| {
            let cell = layout.select_cell(seed);
            (is_forwarded || row.rank.0 <= layout.get_id())
                && cell.members.iter().any(|member| member.node_id == node_id)
                && ((layout.is_holder(seed, node_id) && (is_forwarded || lacks_entry()))
                    || (!self.silent_nodes.is_empty()
                        && has_quorum(&layout.select_holders(seed), is_silent)))
                && !has_majority_in(cell, newest.select_cell(seed))
                && has_witnesses(&cell.members, |node_id| !is_silent(node_id))
        })
    }

    fn scan_slice(
        &self,
        table: &mut CatalogTable<'_>,
        (node_id, entries): (NodeId, &EntryMap),
        start: KeyId,
    ) -> Option<HandoverSlice> {
        let mut rows = Vec::new();
        for (index, row) in table.read_rows(start..=KeyId::MAX, SLICE_ROWS + 1)?.iter().enumerate()
        {
            if index == SLICE_ROWS || rows.len() == MAX_BATCH_ROWS {
                return Some(HandoverSlice { rows, next_key_id: Some(row.key_id) });
            }
            rows.extend(
                self.find_layout_index(node_id, entries.get(&row.key_id), row)
                    .map(|index| (*row, index)),
            );
        }
        Some(HandoverSlice { rows, next_key_id: None })
    }
}

impl Handover {
    /// L4: counts the rows that the new cell has yet to acknowledge. `None` stands for an unproven 0.
    pub(super) fn count_pending_rows(&self, context: &Context) -> Option<usize> {
        let is_finished = !self.needs_scan
            && self.next_key_id.is_none()
            && self.selection.is_equivalent(&Selection::from_context(context));
        Some(self.batch.len()).filter(|count| *count > 0 || is_finished)
    }

    /// Scans again if one of `rows`, which this node has just learned, needs a handover.
    ///
    /// A row above a forwarding record needs none: that record's row already keeps the key known.
    pub(super) fn record_new_rows(&mut self, context: &Context, rows: &[Row]) {
        let entries = context.keys.get_entries();
        let is_selected = |row: &Row| {
            let entry = entries.get(&row.key_id);
            let forwarded = entry.filter(|entry| has_forwarding_record(entry));
            forwarded.and_then(PackedEntry::get_floor).is_none_or(|floor| !row.is_above(floor))
                && self.selection.find_layout_index(context.id, entry, row).is_some()
        };
        self.needs_scan = self.needs_scan || rows.iter().any(is_selected);
    }

    /// Adds the row of `entry` to the batch if it is a forwarding record, in the step in which its
    /// share stops counting as awaiting a move. A scan finds the rows that exceed [`MAX_MOVED_ROWS`].
    pub(super) fn record_moved_key(&mut self, entry: &PackedEntry) {
        let forwarded_row = has_forwarding_record(entry).then(|| Row::from_entry(entry)).flatten();
        let Some((row, node_id)) = forwarded_row.zip(self.selection.node_id) else { return };
        match self.selection.find_layout_index(node_id, Some(entry), &row) {
            Some(_) if self.batch.len() >= MAX_MOVED_ROWS => self.needs_scan = true,
            Some(layout_index) => self.insert_row(row, layout_index, 0),
            None => {}
        }
    }

    fn insert_row(&mut self, row: Row, layout_index: usize, age: u32) {
        if row.is_replacement_for(self.batch.get(&row.key_id).map(|pending| &pending.row)) {
            let pending =
                PendingRow { row, layout_index, acknowledging_nodes: BTreeSet::new(), age };
            self.batch.insert(row.key_id, pending);
        }
    }

    /// Starts again if the layouts or the silent nodes have changed.
    pub(super) fn update_selection(&mut self, context: &Context) {
        let selection = Selection::from_context(context);
        if !self.selection.is_equivalent(&selection) {
            let (needs_scan, has_job) = (!selection.old_layouts.is_empty(), self.has_job);
            *self = Self {
                selection,
                needs_scan,
                has_job,
                is_job_outdated: has_job,
                ..Self::default()
            };
        }
    }

    /// Returns whether [`Self::start_slice`] has work.
    pub(super) fn is_slice_due(&self) -> bool {
        !self.has_job && self.batch.is_empty() && (self.needs_scan || self.next_key_id.is_some())
    }

    pub(super) fn start_slice(&mut self, context: &mut Context) {
        self.needs_scan &= self.next_key_id.is_some();
        let start = *self.next_key_id.get_or_insert(KeyId::MIN);
        let (selection, node_id) = (self.selection.clone(), context.id);
        let entries = context.keys.get_entries().take_snapshot(..);
        self.has_job = true;
        start_table_job(context, move |mut table| {
            CatalogResult::HandoverScanned(selection.scan_slice(
                &mut table,
                (node_id, &entries),
                start,
            ))
        });
    }

    /// The next tick repeats a `slice` that has failed or is outdated.
    pub(super) fn finish_slice(&mut self, context: &mut Context, slice: Option<HandoverSlice>) {
        self.has_job = false;
        let is_outdated = std::mem::take(&mut self.is_job_outdated);
        let Some(HandoverSlice { rows, next_key_id }) = slice.filter(|_| !is_outdated) else {
            return;
        };
        self.next_key_id = next_key_id;
        for (row, layout_index) in rows {
            self.insert_row(row, layout_index, ANNOUNCED_AGE);
        }
        self.request_batch(context);
        self.schedule_slice(context);
    }

    /// Records that `sender` has synced `rows`.
    ///
    /// K3: with a majority of the new cell, every later round finds a row. With 3 of the new holders,
    /// no 3 others whose round is older can deny the key.
    pub(super) fn count_acknowledgements(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        rows: &[Row],
    ) {
        let (Some(newest), false) = (&self.selection.newest, self.batch.is_empty()) else { return };
        for row in rows {
            let pending = self.batch.get_mut(&row.key_id);
            let Some(pending) = pending.filter(|pending| row.rank >= pending.row.rank) else {
                continue;
            };
            pending.acknowledging_nodes.insert(sender);
            let has_row = |node_id: &NodeId| pending.acknowledging_nodes.contains(node_id);
            let list_nodes = || list_replicas(context, &row.key_id);
            if 2 * list_nodes().filter(has_row).count() > list_nodes().count()
                && has_quorum(&newest.select_holders(row.key_id.get_seed()), has_row)
            {
                self.batch.remove(&row.key_id);
            }
        }
        if self.batch.is_empty() {
            // These witnesses have links to the new cell, so the next batch keeps them.
            let rotation = self.attempt_count.saturating_sub(1) / ATTEMPTS_PER_ROTATION;
            self.attempt_count = rotation * ATTEMPTS_PER_ROTATION;
            self.schedule_slice(context);
        }
    }

    fn schedule_slice(&self, context: &mut Context) {
        if self.is_slice_due() {
            let pause = context.throttle_interval(SLICE_DURATION) - SLICE_DURATION;
            context.start_timer(pause, CatalogTimer::AdvanceHandover);
        }
    }

    /// Asks witnesses to attest the rows of the batch. Each tick repeats that.
    pub(super) fn request_batch(&mut self, context: &mut Context) {
        // A destroyed key's status reserves its seed. T6: no node stores the row of an omitted layout.
        self.batch.retain(|key_id, pending| {
            !context.is_key_destroyed(key_id)
                && context.cluster.get_layout(pending.row.rank.0).is_some()
        });
        if self.batch.is_empty() {
            return;
        }
        let rotation = self.attempt_count / ATTEMPTS_PER_ROTATION;
        self.attempt_count += 1;
        let cells =
            self.selection.old_layouts.iter().filter_map(|layout| layout.find_cell(context.id));
        let witnesses = Vec::from_iter(cells.map(|cell| select_witnesses(context, cell, rotation)));
        let mut requests = Vec::new();
        for PendingRow { row, layout_index, age, .. } in self.batch.values_mut() {
            let is_moved =
                context.keys.get_entries().get(&row.key_id).is_some_and(has_forwarding_record);
            let age = std::mem::replace(age, age.saturating_add(1));
            if is_moved && age < WITNESS_AGE {
                requests.extend((age >= ANNOUNCED_AGE).then_some((context.id, *row)));
                continue;
            }
            // The former holders have the row of a moved key first, and a pass brings it to the others.
            let holders = (rotation.is_multiple_of(2) && is_moved)
                .then(|| {
                    self.selection.old_layouts[*layout_index].select_holders(row.key_id.get_seed())
                })
                .filter(|holders| holders.contains(&context.id));
            let witnesses = holders.as_ref().map_or(&witnesses[*layout_index][..], |ids| &ids[..]);
            requests.extend(witnesses.iter().map(|witness| (*witness, *row)));
        }
        request_attestations(context, requests);
    }
}

fn has_forwarding_record(entry: &PackedEntry) -> bool {
    entry.get_unpacked().is_some_and(|entry| entry.successor.is_some())
}

/// Returns this node, and other responsive members of `cell` from as many zones as possible.
fn select_witnesses(context: &Context, cell: &Cell, rotation: usize) -> Vec<NodeId> {
    let mut members = cell.members.clone();
    members.retain(|member| member.node_id != context.id && can_replicate(context, member.node_id));
    let offset = (context.id.0 as usize + rotation * OTHER_WITNESS_COUNT) % members.len().max(1);
    members.rotate_left(offset);
    let mut zone_counts = BTreeMap::<String, usize>::new();
    let mut ranked_ids = Vec::from_iter(members.into_iter().map(|member| {
        let zone_count = zone_counts.entry(member.zone).or_default();
        *zone_count += 1;
        (*zone_count, member.node_id)
    }));
    ranked_ids.sort_by_key(|(zone_count, _)| *zone_count);
    let other_ids = ranked_ids.into_iter().take(OTHER_WITNESS_COUNT).map(|(_, node_id)| node_id);
    other_ids.chain([context.id]).collect()
}

/// K3: returns whether members of `old_cell` are a majority of `new_cell`, whose rounds then find its rows.
fn has_majority_in(old_cell: &Cell, new_cell: &Cell) -> bool {
    let is_common =
        |member: &&Member| old_cell.members.iter().any(|old| old.node_id == member.node_id);
    2 * new_cell.members.iter().filter(is_common).count() > new_cell.members.len()
}
