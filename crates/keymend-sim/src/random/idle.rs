//! R9: layout changes without a fault, each after the retirement of the previous layout.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use keymend_protocol::cluster::{MoveRate, Record};
use keymend_protocol::key::Stage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::{KeyId, NodeId};
use rand::RngExt;

use super::{Simulation, note};
use crate::check::{CheckResult, require};
use crate::{RareState, Verdict};

/// One in this many seeds has this phase.
const SEED_PERIOD: u64 = 5;
const LAYOUT_CHANGE_COUNT: usize = 3;
/// Covers the spread of a change, the inventories of a new node and the catalog's round.
const SETTLING_TIME: Duration = Duration::from_secs(8);
/// How often the nodes' statuses are read within that time.
const PENDING_SAMPLE_COUNT: u32 = 16;
/// Covers two passes of the sweep.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// The senders and the debug texts of messages.
type MessageLog = Rc<RefCell<Vec<(NodeId, String)>>>;

impl Simulation {
    /// While the moves are paused, no node examines an intact key, and the cluster becomes idle.
    pub(super) fn check_layout_changes_without_faults(&mut self) -> CheckResult {
        if !(self.profile.options.seed >> 24).is_multiple_of(SEED_PERIOD) {
            return Ok(());
        }
        // A frame that is still delayed is a fault that has not ended: its recipient answers it.
        self.run_for(self.cluster.get_remaining_frame_delay())?;
        let rate = self.cluster.get_cluster_state().get_move_rate().keys_per_second;
        for _ in 0..LAYOUT_CHANGE_COUNT {
            self.set_move_rate(0);
            self.run_for(SETTLING_TIME)?;
            let intact_keys = self.list_intact_keys();
            let has_only_intact_keys = self.has_only_keys(&intact_keys);
            let queries = self.record_messages({
                let key_ids = intact_keys.clone();
                move |message| {
                    matches!(message, Message::Reconcile(ReconcileMessage::Query { key_id, .. })
                        if key_ids.contains(key_id))
                }
            });
            self.add_or_replace_member();
            self.mark_unmoved_keys(&intact_keys);
            for _ in 0..PENDING_SAMPLE_COUNT {
                self.run_for(SETTLING_TIME / PENDING_SAMPLE_COUNT)?;
                let pending_count = self.count_pending_keys();
                require!(
                    pending_count == 0 || !has_only_intact_keys,
                    "R9",
                    "{pending_count} keys are pending without a loss"
                );
            }
            let query = queries.borrow_mut().pop();
            require!(query.is_none(), "R9", "an intact key is examined: {query:?}");
            if has_only_intact_keys {
                let messages = self.record_messages(is_key_work);
                self.run_for(IDLE_TIME)?;
                let message = messages.borrow_mut().pop();
                require!(message.is_none(), "R9", "an idle cluster sends {message:?}");
            }
            self.cluster.clear_frame_hook();
            self.set_move_rate(rate);
            self.wait_for_convergence()??;
        }
        Ok(())
    }

    fn count_pending_keys(&self) -> usize {
        let get_status = |node_id| self.cluster.get_node(node_id).get_status();
        self.list_running_nodes().iter().map(|node_id| get_status(node_id).recovery.pending).sum()
    }

    fn set_move_rate(&mut self, keys_per_second: u32) {
        note!(self, "set the move rate to {keys_per_second}");
        let sequence = self.cluster.get_cluster_state().get_move_rate().sequence + 1;
        self.cluster
            .publish_records(vec![Record::MoveRate(MoveRate { sequence, keys_per_second })]);
    }

    fn add_or_replace_member(&mut self) {
        match self.draw_node(self.list_members()).filter(|_| self.rng.random_bool(0.3)) {
            Some(node_id) => self.drain_node(node_id),
            None => {
                let added = self.cluster.add_node();
                note!(self, "add node {added}");
                self.cluster.change_layout(&[added], &[]);
            }
        }
        self.spread_changes();
    }

    /// Returns the confirmed keys of which the nodes have only settled versions, and no task.
    fn list_intact_keys(&self) -> BTreeSet<KeyId> {
        let is_intact = |key_id: &KeyId| {
            self.list_running_nodes().iter().all(|node_id| {
                let report = self.cluster.get_node(node_id).report_key(*key_id, None);
                report.waits.is_empty()
                    && report.versions.iter().all(|version| version.stage == Stage::Settled)
            })
        };
        self.list_protected_keys().into_iter().filter(is_intact).collect()
    }

    /// Returns whether no node has a share of a key outside `key_ids`, or any unfinished work.
    fn has_only_keys(&self, key_ids: &BTreeSet<KeyId>) -> bool {
        self.list_running_nodes().iter().all(|node_id| {
            let mut entries = self.cluster.get_disk(node_id).entries.iter();
            self.cluster.get_node(node_id).get_status().waits.is_empty()
                && entries.all(|(key_id, entry)| key_ids.contains(key_id) || entry.is_empty())
        })
    }

    /// Counts the state in which a key with a record of a retired layout gets other holders.
    fn mark_unmoved_keys(&mut self, key_ids: &BTreeSet<KeyId>) {
        let state = self.cluster.get_cluster_state();
        let awaits_move = |(node_id, key_id): (NodeId, KeyId)| {
            let entry = self.cluster.get_stored_entry(node_id, key_id);
            entry.and_then(|entry| entry.get_settled()).is_some_and(|held| {
                state.get_retired_layouts().any(|layout| layout.get_id() == held.id.layout)
                    && held.record.holders != self.cluster.get_holders(key_id)
            })
        };
        let is_reached = (self.list_running_nodes().iter())
            .flat_map(|node_id| key_ids.iter().map(move |key_id| (node_id, *key_id)))
            .any(awaits_move);
        self.checker.coverage.mark_if(RareState::RetiredRecordAwaitedMove, is_reached);
    }

    fn record_messages(&mut self, is_selected: impl Fn(&Message) -> bool + 'static) -> MessageLog {
        let log = MessageLog::default();
        let sink = log.clone();
        self.cluster.set_frame_hook(move |sender, _, frame| {
            if is_selected(&frame.message) {
                sink.borrow_mut().push((sender, format!("{:?}", frame.message)));
            }
            Verdict::Deliver
        });
        log
    }
}

/// Returns whether `message` compares, repairs or deals keys. Heartbeats with their summaries, the
/// catalog's passes and the renewal of signing secrets continue in an idle cluster.
fn is_key_work(message: &Message) -> bool {
    match message {
        Message::Reconcile(message) => !matches!(message, ReconcileMessage::Summary { .. }),
        _ => matches!(message, Message::Repair(_) | Message::Deal(_) | Message::Settle(_)),
    }
}
