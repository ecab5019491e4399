//! When an entry node starts a page (S6). Each page makes a whole cell scan its keys.

use std::time::Duration;

use super::{LISTING_TIMEOUT, Listings, authorize_listing};
use crate::Context;
use crate::api::Request;
use crate::fair_queue::RequestQueue;
use crate::flow::{FlowWindow, RequestStamp};
use crate::route::Requester;
use crate::schedule::Timer;

/// A few pages that wait for silent nodes stop no others.
const MIN_WINDOW: usize = 3;
/// The delay that the scans of concurrent pages may add to a page.
const QUEUE_TARGET: Duration = Duration::from_millis(200);
/// The capacity of the queue, as a multiple of [`crate::Limits::open_listings`].
const QUEUE_FACTOR: usize = 256;

/// The pages that wait, and how many may be open.
pub(crate) struct PageAdmission {
    pub(crate) waiting: RequestQueue,
    window: FlowWindow,
}

impl Default for PageAdmission {
    fn default() -> Self {
        Self { waiting: RequestQueue::default(), window: FlowWindow::new(MIN_WINDOW, QUEUE_TARGET) }
    }
}

impl PageAdmission {
    pub(super) fn stamp_page(&self, context: &Context) -> RequestStamp {
        self.window.stamp_request(context.get_now())
    }

    /// Adapts the window to a page whose scans have taken since `stamp`, of which `round_trip` is distance.
    pub(super) fn record_page(
        &mut self,
        context: &Context,
        stamp: RequestStamp,
        round_trip: Duration,
    ) {
        let now = context.get_now();
        self.window.record_answer(now, stamp, 1, [round_trip, now - stamp.sent_at]);
    }
}

impl Listings {
    /// Answers a `ListKeys` request, which is not yet authorized, with exactly one call of `respond`.
    pub(crate) fn list_keys(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: Request,
    ) {
        if let Err(error) = authorize_listing(context, &request) {
            return context.refuse_request(requester, &request, error);
        }
        let capacity = QUEUE_FACTOR * context.limits.open_listings;
        self.admission.waiting.push_request(context, capacity, (requester, request));
        self.start_waiting_listings(context);
    }

    pub(crate) fn start_waiting_listings(&mut self, context: &mut Context) {
        while self.has_free_slot(context)
            && let Some((mut requester, request)) = self.admission.waiting.pop_request(context)
        {
            // A deadline would cut the poll short, and make the statuses of healthy keys undetermined.
            requester.call.hint.remaining_ms = None;
            if let Err(error) = self.start_listing(context, requester, &request) {
                context.refuse_request(requester, &request, error);
            }
        }
        self.admission.waiting.expire_requests(context, LISTING_TIMEOUT, Timer::WaitingListings);
    }

    /// A page that a later one has overtaken waits for a node of its own, and is outside the window.
    fn has_free_slot(&self, context: &Context) -> bool {
        let window = &self.admission.window;
        let queued = (self.open.values())
            .filter_map(|listing| window.progress.find_last_advance(listing.stamp));
        self.open.len() + self.polls.count_pages() < context.limits.open_listings
            && queued.count() < window.get_size(context.get_now())
    }
}
