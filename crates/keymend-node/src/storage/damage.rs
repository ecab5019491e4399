//! D1, V5: decides when the store erases the damage that it retains.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;

use keymend_protocol::KeyId;
use keymend_store::{DamageReport, RecordKey, ShareStore, StoreError};

use super::load_entries;
use crate::driver::{Event, EventSender};
use crate::identity::open_directory;
use crate::metrics::Metrics;
use crate::{Config, NodeError};

/// Bounds the time that the event loop spends on one query.
const MAX_QUERY_LENGTH: usize = 2048;

/// Asks the event loop about the keys of the retained records, one slice at a time.
#[derive(Default)]
pub(super) struct DamageTracker {
    /// Reading a bad sector can take seconds, so damage is examined once per scrub pass.
    pub(super) has_examined_damage: bool,
    unqueried_keys: Vec<RecordKey>,
    answer: Option<Receiver<Vec<KeyId>>>,
    logged_report: DamageReport,
    /// What the event loop was told last. It assumes damage until then.
    is_reported_intact: bool,
}

impl DamageTracker {
    /// Erases what the answer to the previous query supersedes, and sends the next query.
    pub(super) fn erase_superseded_damage(
        &mut self,
        store: &mut ShareStore,
        events: &EventSender,
        metrics: &Metrics,
    ) -> Result<(), StoreError> {
        if !self.has_examined_damage {
            store.examine_damage()?;
            self.has_examined_damage = true;
        }
        let key_ids = self.answer.take().and_then(|answer| answer.try_recv().ok());
        let replaced_keys: BTreeSet<_> = key_ids.iter().flatten().map(|key_id| key_id.0).collect();
        let result = store.erase_superseded_damage(&replaced_keys, Instant::now);
        let report = store.report_damage();
        metrics.retained_damage.set(report.count_items() as i64);
        let is_intact = report.count_items() == 0;
        if std::mem::replace(&mut self.is_reported_intact, is_intact) != is_intact {
            events.send_event(Event::DamageExamined { is_intact });
        }
        if self.unqueried_keys.is_empty() {
            self.unqueried_keys = store.list_retained_keys();
            if report != self.logged_report && report.count_items() > 0 {
                tracing::warn!(
                    ?report,
                    "the store retains damage; see `keymend node erase-damage --help`"
                );
            }
            self.logged_report = report;
        }
        let start = self.unqueried_keys.len().saturating_sub(MAX_QUERY_LENGTH);
        let key_ids: Vec<_> = self.unqueried_keys.drain(start..).map(KeyId).collect();
        if !key_ids.is_empty() {
            let (reply, answer) = mpsc::channel();
            self.answer = Some(answer);
            events.send_event(Event::DamageRetained { key_ids, reply });
        }
        result
    }
}

/// Returns the damage in the data directory of `config`, whose node must be stopped, and erases all
/// of it if `accepts_key_loss`. Records of the share file that are readable now are not damage.
pub fn erase_damage(config: &Config, accepts_key_loss: bool) -> Result<DamageReport, NodeError> {
    let directory = open_directory(config)?.0;
    let mut store = load_entries(&directory, config.get_worker_thread_count(), usize::MAX)?.0;
    store.examine_damage()?;
    store.sync_erasures()?;
    let report = store.report_damage();
    if accepts_key_loss {
        store.erase_all_damage()?;
    }
    Ok(report)
}
