//! What the response to one HTTP request tells its caller about payments.

use parking_lot::Mutex;
use tokio::time::Instant;

use super::history_file::{EntryReference, HistoryFile};

/// Dropping it before [`Self::commit_response`] records that the caller has disconnected.
pub(super) struct PendingResponse {
    /// When the gateway had read the request.
    pub(super) requested_at: Instant,
    transmissions: Mutex<Vec<EntryReference>>,
    /// The transactions that the response names as the payments of its calls.
    reports: Mutex<Vec<EntryReference>>,
}

impl PendingResponse {
    pub(super) fn new() -> Self {
        Self {
            requested_at: Instant::now(),
            transmissions: Mutex::default(),
            reports: Mutex::default(),
        }
    }

    pub(super) fn add_transmission(&self, reference: EntryReference) {
        self.transmissions.lock().push(reference);
    }

    pub(super) fn add_report(&self, reference: EntryReference) {
        let EntryReference { history, nonce, hash, .. } = &reference;
        history.lock().update_entry(*nonce, *hash, |entry| entry.pending_report_count += 1);
        self.reports.lock().push(reference);
    }

    /// No await may lie between this and the response, since a caller could disconnect during it.
    pub(super) fn commit_response(mut self, file: &HistoryFile) {
        let reports = self.reports.get_mut();
        for EntryReference { history, nonce, hash, .. } in reports.iter() {
            history.lock().update_entry(*nonce, *hash, |entry| entry.is_reported = true);
        }
        if !reports.is_empty() {
            file.save_reports(reports.clone());
        }
        self.transmissions.get_mut().clear();
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        for EntryReference { history, nonce, hash, .. } in self.transmissions.get_mut() {
            history.lock().record_disconnect(*nonce, *hash);
        }
        for EntryReference { history, nonce, hash, .. } in self.reports.get_mut() {
            history.lock().update_entry(*nonce, *hash, |entry| {
                entry.pending_report_count = entry.pending_report_count.saturating_sub(1);
            });
        }
    }
}
