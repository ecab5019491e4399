//! The listings, creations or refreshes that wait for a window (S6).

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

use super::{FairQueue, QueueItem, change_count};
use crate::api::{Call, Request};
use crate::route::Requester;
use crate::schedule::Timer;
use crate::{Context, DropCause, Instant, KeyId};

/// The time between two searches for the requests that have waited too long.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(50);

/// A bounded queue. Clients take turns, and each client's single calls precede its batch items.
///
/// Within those, the order is that of arrival: a call that needs several requests then finishes
/// early or is refused, instead of ending late with a part of its results.
#[derive(Default)]
pub(crate) struct RequestQueue {
    queue: FairQueue<(Requester, Request)>,
    client_counts: BTreeMap<PublicKey, usize>,
    /// When the timer of [`Self::expire_requests`] is due.
    expiry_at: Option<Instant>,
}

impl QueueItem for (Requester, Request) {
    fn get_call(&self) -> (&Call, &Request) {
        (&self.0.call, &self.1)
    }

    fn get_key_id(&self) -> KeyId {
        KeyId::MIN
    }

    fn count_slots(&self) -> usize {
        1
    }

    fn shares_turn(&self) -> bool {
        false
    }
}

impl RequestQueue {
    pub(crate) fn count_requests(&self) -> usize {
        self.queue.request_count
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues an authorized request, or refuses it. A client can fill half of what the others have
    /// left of `capacity`, so a further client always finds room.
    pub(crate) fn push_request(
        &mut self,
        context: &mut Context,
        capacity: usize,
        (requester, request): (Requester, Request),
    ) {
        let client = request.authorization.client;
        if self.client_counts.get(&client).unwrap_or(&0) + self.count_requests() >= capacity {
            return context.drop_request(requester, &request, DropCause::QueueFull, Duration::ZERO);
        }
        change_count(&mut self.client_counts, client, 1);
        self.queue.push_request(context.get_now(), (requester, request));
    }

    /// Removes the next request whose caller still waits.
    pub(crate) fn pop_request(&mut self, context: &mut Context) -> Option<(Requester, Request)> {
        loop {
            let (requester, request) = self.queue.pop_request(context.get_now(), Duration::MAX)?;
            change_count(&mut self.client_counts, request.authorization.client, -1);
            if context.get_now() < requester.call.get_deadline() {
                return Some((requester, request));
            }
            context.drop_request(requester, &request, DropCause::Deadline, Duration::ZERO);
        }
    }

    /// Refuses the requests that have neither `max_duration` nor half of their call's timeout left, if
    /// that is due. While requests wait, it keeps a `timer` running, which must lead to another call.
    pub(crate) fn expire_requests(
        &mut self,
        context: &mut Context,
        max_duration: Duration,
        timer: Timer,
    ) {
        let now = context.get_now();
        if self.expiry_at.take_if(|expiry_at| now >= *expiry_at).is_some() {
            self.drop_requests(context, |requester| is_late(&requester.call, now, max_duration));
        }
        if self.is_empty() {
            // This forgets the clients that have been served.
            self.queue = FairQueue::default();
        } else if self.expiry_at.is_none() {
            self.expiry_at = Some(now + EXPIRY_INTERVAL);
            context.start_timer(EXPIRY_INTERVAL, timer);
        }
    }

    /// Refuses the requests that `is_selected` accepts.
    pub(crate) fn drop_requests(
        &mut self,
        context: &mut Context,
        is_selected: impl Fn(&Requester) -> bool,
    ) {
        let removed = self.queue.remove_requests(context.get_now(), |item, _| is_selected(&item.0));
        for (requester, request) in removed {
            change_count(&mut self.client_counts, request.authorization.client, -1);
            context.drop_request(requester, &request, DropCause::Deadline, Duration::ZERO);
        }
    }
}

fn is_late(call: &Call, now: Instant, max_duration: Duration) -> bool {
    call.get_deadline() - now <= call.get_age(now).min(max_duration)
}
