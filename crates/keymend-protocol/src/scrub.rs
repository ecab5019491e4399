//! R7: verifies the shares in memory. The store scrubs their sealed copies.
//!
//! After a start, one pass runs the checks that the load has deferred. Then a slow pass verifies all
//! shares again and again.

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{VerifiedShare, verify_share};

use crate::api::{ErrorCode, RequestError};
use crate::event::Event;
use crate::key::{EntryError, HeldVersion, KeyEntry, PackedEntry};
use crate::schedule::JobResult;
use crate::{Action, Alarm, Context, Instant, KeyId, Priority};

/// The time between two slices of the slow pass.
const SLICE_INTERVAL: Duration = Duration::from_secs(2);
/// A pass takes at most about this many slices, or an hour. A million shares then take 1% of a core.
const SLICES_PER_PASS: usize = 1800;
const MIN_SLICE_KEY_COUNT: usize = 8;
/// The jobs of the first pass that run or wait at once. Other background jobs queue behind them.
const MAX_DEFERRED_JOB_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Scrub {
    /// Where the first pass continues, until it has started its last job.
    deferred_start: Option<KeyId>,
    deferred_job_count: usize,
    /// D1: a loaded entry that has failed its deferred check.
    pub(crate) invalid_entry: Option<(KeyId, EntryError)>,
    next_start: Option<KeyId>,
    sliced_at: Instant,
}

pub(crate) enum ScrubResult {
    /// With the first entry that has failed, if any.
    CheckedDeferred(Option<(KeyId, EntryError)>),
    CorruptKeys(Vec<KeyId>),
}

impl Scrub {
    /// Plans the first pass if the loaded `entry` has a deferred check.
    pub(crate) fn record_loaded_entry(&mut self, entry: &PackedEntry) {
        if self.deferred_start.is_none() && entry.is_check_pending() {
            self.deferred_start = Some(KeyId::MIN);
        }
    }

    /// Returns whether every loaded share has passed its check.
    pub(crate) fn has_verified_loaded_shares(&self) -> bool {
        self.deferred_start.is_none()
            && self.deferred_job_count == 0
            && self.invalid_entry.is_none()
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        self.start_deferred_checks(context);
        if !self.has_verified_loaded_shares() || context.get_now() - self.sliced_at < SLICE_INTERVAL
        {
            return;
        }
        self.sliced_at = context.get_now();
        let key_count = (context.keys.count_held() / SLICES_PER_PASS).max(MIN_SLICE_KEY_COUNT);
        let entries = take_slice(context, &mut self.next_start, key_count);
        if !entries.is_empty() {
            context.start_job(Priority::Background, move || {
                let corrupt = entries
                    .iter()
                    .filter(|(_, entry)| !entry.unpack_entry().versions.iter().all(is_intact));
                JobResult::Scrub(ScrubResult::CorruptKeys(
                    corrupt.map(|(key_id, _)| *key_id).collect(),
                ))
            });
        }
    }

    fn start_deferred_checks(&mut self, context: &mut Context) {
        while self.deferred_start.is_some() && self.deferred_job_count < MAX_DEFERRED_JOB_COUNT {
            let key_count = context.limits.swept_keys_per_slice;
            let entries = take_slice(context, &mut self.deferred_start, key_count);
            self.deferred_job_count += 1;
            context.start_job(Priority::Background, move || {
                let mut failures = (entries.iter())
                    .filter_map(|(key_id, entry)| Some((*key_id, entry.finish_checks().err()?)));
                JobResult::Scrub(ScrubResult::CheckedDeferred(failures.next()))
            });
        }
    }

    pub(crate) fn handle_result(&mut self, context: &mut Context, result: ScrubResult) {
        match result {
            ScrubResult::CheckedDeferred(None) => {
                self.deferred_job_count -= 1;
                self.start_deferred_checks(context);
            }
            // D1: the other holders may share the fault, so nothing repairs or replaces the entry.
            ScrubResult::CheckedDeferred(failure) => {
                (self.invalid_entry, self.deferred_start) = (failure, None);
                context.actions.push_back(Action::Exit);
            }
            ScrubResult::CorruptKeys(key_ids) => drop_corrupt_shares(context, key_ids),
        }
    }
}

/// Runs the deferred check of `share` before a dealing or a proof, which require a valid share.
///
/// D1: the first pass finds an invalid one too, and stops the node with the ID of its key.
pub(crate) fn check_loaded_share(share: &VerifiedShare) -> Result<(), RequestError> {
    share.finish_check().map_err(|error| {
        RequestError::new(ErrorCode::Unavailable, format!("a stored share is invalid: {error}"))
    })
}

/// Returns `key_count` entries from `start`, and advances it. It is `None` after the last entry.
fn take_slice(
    context: &Context,
    start: &mut Option<KeyId>,
    key_count: usize,
) -> Vec<(KeyId, PackedEntry)> {
    let mut entries = context.keys.get_entries().range(start.unwrap_or(KeyId::MIN)..);
    let slice = entries.by_ref().take(key_count).map(|(key_id, entry)| (*key_id, entry.clone()));
    let slice = slice.collect();
    *start = entries.next().map(|(key_id, _)| *key_id);
    slice
}

fn is_intact(HeldVersion { record, share, .. }: &HeldVersion) -> bool {
    let secret = share.expose_secret().clone();
    verify_share(share.get_curve(), &record.commitments, share.get_index(), secret).is_ok()
}

/// Removes the corrupt shares of `key_ids` from memory. A stored copy may be intact, so it stays
/// until a repair replaces it.
fn drop_corrupt_shares(context: &mut Context, key_ids: Vec<KeyId>) {
    for key_id in key_ids {
        let mut entry =
            KeyEntry::clone(&context.keys.find_durable(&key_id).cloned().unwrap_or_default());
        entry.versions.retain(is_intact);
        context.set_durable_entry(key_id, Arc::new(entry));
        context.raise_alarm(Alarm::ShareCorrupted { key_id });
        context.emit_event(Event::ShareCorrupted(key_id));
    }
}
