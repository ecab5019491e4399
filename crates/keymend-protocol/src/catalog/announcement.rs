//! K1: how a new row spreads. Its holders announce it, and each node of the cell counts them.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;

use super::replication::can_replicate;
use super::{CatalogMessage, Row};
use crate::cluster::LayoutId;
use crate::{Context, NodeId};

/// R9: about 11 KB per peer. All rows of a second of bulk creations would fill a slow link at once.
const BATCH_ROW_COUNT: usize = 256;
/// Reports are kept for between one and two times this many ticks.
const GENERATION_TICKS: u32 = 2;
/// S6: bounds the reports of all peers in one generation. A pass finds the rows that are dropped.
const MAX_REPORT_COUNT: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Announcements {
    unsent: Vec<Row>,
    /// The peers that were unresponsive at an announcement, and have not been told of it.
    skipped_peers: BTreeSet<NodeId>,
    /// The current generation and the previous one. Each row has a bit per holder that announced it.
    reports: [BTreeMap<(Row, LayoutId), u8>; 2],
    /// The reports in the current generation, by sender.
    report_counts: BTreeMap<NodeId, usize>,
    tick_count: u32,
}

impl Announcements {
    /// Announces `row` at the next tick, or with a full batch. This node must be a holder of its version.
    pub(super) fn queue_row(&mut self, context: &mut Context, row: Row) {
        self.unsent.push(row);
        if self.unsent.len() >= BATCH_ROW_COUNT {
            self.send_rows(context);
        }
    }

    fn send_rows(&mut self, context: &mut Context) {
        let rows = std::mem::take(&mut self.unsent);
        for peer in context.links.get_cell_peers().clone() {
            if context.is_responsive(peer) {
                context.send_message(peer, CatalogMessage::Announcement(rows[..].into()));
            } else {
                self.skipped_peers.insert(peer);
            }
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        if !self.unsent.is_empty() {
            self.send_rows(context);
        }
        let returned_peers =
            self.skipped_peers.extract_if(.., |peer| can_replicate(context, *peer));
        for peer in Vec::from_iter(returned_peers) {
            context.send_message(peer, CatalogMessage::SkippedAnnouncements);
        }
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(GENERATION_TICKS) {
            self.reports = [BTreeMap::new(), std::mem::take(&mut self.reports[0])];
            self.report_counts.clear();
        }
    }

    /// Returns whether `sender` is the third holder of the version that has announced `row`.
    pub(super) fn count_report(&mut self, context: &Context, sender: NodeId, row: Row) -> bool {
        // The rows of a retired layout have passed to the holders in the oldest active one.
        let layouts = context.cluster.get_active_layouts();
        let placement = layouts.filter(|layout| layout.get_id() >= row.rank.0).last();
        let is_known = context.cluster.get_layout(row.rank.0).is_some();
        let Some(placement) = placement.filter(|_| is_known) else { return false };
        let holders = placement.select_holders(row.key_id.get_seed());
        let Some(offset) = holders.iter().position(|holder| *holder == sender) else {
            return false;
        };
        let report_count = self.report_counts.entry(sender).or_default();
        if *report_count * context.links.get_cell_peers().len().max(1) >= MAX_REPORT_COUNT {
            return false;
        }
        *report_count += 1;
        let [current, previous] = &mut self.reports;
        let key = (row, placement.get_id());
        let mask = current.entry(key).or_insert_with(|| previous.remove(&key).unwrap_or(0));
        let is_new = *mask >> offset & 1 == 0;
        *mask |= 1 << offset;
        is_new && mask.count_ones() as usize == THRESHOLD
    }
}
