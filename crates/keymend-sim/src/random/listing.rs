//! A client's listing of all keys, page by page, while the faults continue.

use std::time::Duration;

use keymend_protocol::api::{Operation, Response};
use keymend_protocol::{KeyId, NodeId, RequestHandle};

use super::profile::choose;
use super::{Simulation, note};
use crate::RareState;
use crate::check::{CheckResult, require};

/// A listing in progress.
pub(super) struct Listing {
    /// The keys that were confirmed when it started.
    expected: Vec<KeyId>,
    listed: Vec<KeyId>,
    page_count: usize,
    /// Whether a page without a verdict about some key counts. Otherwise it is requested again.
    accepts_undetermined: bool,
    cursor: Vec<u8>,
    /// The open request, with its entry node and the time at which it was sent.
    request: Option<(RequestHandle, NodeId, Duration)>,
}

impl Simulation {
    pub(super) fn start_listing(&mut self) {
        self.listing.get_or_insert(Listing {
            expected: Vec::new(),
            listed: Vec::new(),
            page_count: 0,
            accepts_undetermined: true,
            cursor: Vec::new(),
            request: None,
        });
    }

    /// Takes the open request's answer, and requests the next page or the same one again.
    ///
    /// A listing that ends has each key exactly once that was confirmed before its first request.
    pub(super) fn advance_listing(&mut self) -> CheckResult {
        let Some(mut listing) = self.listing.take() else { return Ok(()) };
        if let Some((_, node_id, sent_at)) = listing.request {
            // An entry node omits the keys that are destroyed in its own cluster state.
            listing
                .expected
                .retain(|key_id| !self.checker.mistakes.was_uninformed(node_id, key_id, sent_at));
        }
        match listing.request.map(|(handle, ..)| self.cluster.find_reply(handle)) {
            None if listing.page_count == 0 => listing.expected = self.list_protected_keys(),
            Some(None) => {
                self.listing = Some(listing);
                return Ok(());
            }
            Some(Some(reply)) => {
                if let Ok(Response::KeyPage(page)) = &reply.result
                    && (listing.accepts_undetermined || page.check_determined().is_ok())
                {
                    let mut determined = page.keys.iter().filter(|key| !key.is_undetermined());
                    determined.try_for_each(|key| self.checker.check_status(key))?;
                    listing.listed.extend(&page.unresolved_key_ids);
                    listing.listed.extend(page.keys.iter().map(|key| key.record.key_id));
                    listing.page_count += 1;
                    let Some(cursor) = &page.next_cursor else {
                        return self.finish_listing(&listing);
                    };
                    listing.cursor = cursor.to_vec();
                }
            }
            None => {}
        }
        let (cursor, limit) = (listing.cursor.clone().into(), choose(&mut self.rng, &[1, 2, 100]));
        let request =
            self.cluster.create_request(Operation::ListKeys { namespace: None, cursor, limit });
        let entry_node = self.draw_node(self.list_running_nodes() - self.checker.byzantine);
        listing.request = entry_node.map(|node_id| {
            (self.cluster.send_request(node_id, request), node_id, self.cluster.get_time())
        });
        self.listing = Some(listing);
        Ok(())
    }

    fn finish_listing(&mut self, listing: &Listing) -> CheckResult {
        note!(self, "list {:?} in {} pages", listing.listed, listing.page_count);
        self.checker.coverage.mark_if(RareState::KeysListedInPages, listing.page_count > 1);
        for key_id in &listing.expected {
            let count = listing.listed.iter().filter(|listed| *listed == key_id).count();
            require!(count == 1, "S7", "a listing has the confirmed key_id {key_id} {count} times");
        }
        Ok(())
    }

    /// Finishes the listing in progress, or else a new one, with a verdict about each further key.
    pub(super) fn check_listing(&mut self, timeout: Duration) -> CheckResult {
        self.start_listing();
        self.listing.iter_mut().for_each(|listing| listing.accepts_undetermined = false);
        let deadline = self.cluster.get_time() + timeout;
        while self.listing.is_some() {
            require!(self.cluster.get_time() < deadline, "P6", "a listing does not end");
            self.run_for(Duration::from_millis(20))?;
        }
        Ok(())
    }
}
