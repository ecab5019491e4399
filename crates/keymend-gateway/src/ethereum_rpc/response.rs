//! What the response to one HTTP request tells its caller about payments.

use std::mem;

use keymend_http::StopToken;
use parking_lot::Mutex;

use super::history_file::{EntryReference, HistoryFile};

/// Dropping it before [`Self::commit_response`] records that the caller has disconnected.
#[derive(Default)]
pub(super) struct PendingResponse {
    transmissions: Mutex<Vec<EntryReference>>,
    /// The transactions that the response names as the payments of its calls.
    reports: Mutex<Vec<EntryReference>>,
}

impl PendingResponse {
    pub(super) fn add_transmission(&self, reference: EntryReference) {
        self.transmissions.lock().push(reference);
    }

    pub(super) fn add_report(&self, reference: EntryReference) {
        self.reports.lock().push(reference);
    }

    /// Must directly precede the response.
    pub(super) async fn commit_response(self, file: &HistoryFile, stop: &StopToken) {
        let reports = mem::take(&mut *self.reports.lock());
        for EntryReference { history, nonce, hash, .. } in &reports {
            history.lock().update_entry(*nonce, *hash, |entry| entry.is_reported = true);
        }
        if !reports.is_empty() {
            file.save_outcomes(reports, stop).await;
        }
        self.transmissions.lock().clear();
    }
}

impl Drop for PendingResponse {
    fn drop(&mut self) {
        for EntryReference { history, nonce, hash, .. } in self.transmissions.get_mut() {
            history.lock().record_disconnect(*nonce, *hash);
        }
    }
}
