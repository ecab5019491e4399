//! Which requests pass the bulk window, and whom that window protects (S6).

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::identity::PublicKey;

use super::queue::QueueUsage;
use crate::Instant;
use crate::fair_queue::change_count;

/// A client is within its share with fewer open slots than this, besides those in transit.
const MIN_SHARE_SLOT_COUNT: usize = 32;
/// So is one with less than one part in this many of the longest backlog.
const BACKLOG_SHARE_DIVISOR: usize = 4;
/// A client is protected from the others for this long after its latest single request.
const ACTIVITY_DURATION: Duration = Duration::from_secs(10);
/// The windows of fewer groups than this bound their overload, at a higher rate than the bulk window.
const MIN_OVERLOADED_GROUP_COUNT: usize = 4;
/// The node counts as overloaded for this long after single requests of that many groups have expired.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

/// The clients' use of one protocol at this coordinator.
#[derive(Default)]
pub(super) struct ClientShares {
    /// The slots of the requests in progress.
    slot_counts: BTreeMap<PublicKey, usize>,
    /// The client of the latest valid single request, of any protocol.
    latest_client: Option<PublicKey>,
    /// Until when `latest_client` is active, and until when the client before it is.
    active_until: [Instant; 2],
    overloaded_until: Instant,
}

impl ClientShares {
    pub(super) fn change_slot_count(&mut self, client: PublicKey, change: isize) {
        change_count(&mut self.slot_counts, client, change);
    }

    pub(super) fn count_slots(&self) -> usize {
        self.slot_counts.values().sum()
    }

    pub(super) fn record_single_request(&mut self, now: Instant, client: PublicKey) {
        if self.latest_client.replace(client) != Some(client) {
            self.active_until[1] = self.active_until[0];
        }
        self.active_until[0] = now + ACTIVITY_DURATION;
    }

    /// Notes that single requests of `group_count` groups have expired in the queues that all groups share.
    pub(super) fn record_expiries(&mut self, now: Instant, group_count: usize) {
        if group_count >= MIN_OVERLOADED_GROUP_COUNT {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
    }

    pub(super) fn has_single_requests(&self, now: Instant) -> bool {
        now < self.active_until[0]
    }

    pub(super) fn has_other_client(&self, now: Instant, client: &PublicKey) -> bool {
        now < self.active_until[usize::from(self.latest_client.as_ref() == Some(client))]
    }

    /// A single request is bulk if its client exceeds its share, and either delays another client or
    /// overloads the node. A batch item is, unless its client has little beside another one's backlog.
    pub(super) fn is_bulk(
        &self,
        now: Instant,
        (client, is_batch): (&PublicKey, bool),
        usage: &QueueUsage,
        transit_count: usize,
    ) -> bool {
        let count = usage.count_client_slots(client) + self.slot_counts.get(client).unwrap_or(&0);
        let is_large = count >= MIN_SHARE_SLOT_COUNT + transit_count;
        let is_dominant = || count >= usage.get_max_client_count() / BACKLOG_SHARE_DIVISOR;
        if is_batch {
            return is_large || is_dominant();
        }
        is_large
            && (self.has_other_client(now, client) || now < self.overloaded_until)
            && is_dominant()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S6: a fault gives any busy client a backlog, which the bulk window would prolong.
    #[test]
    fn single_requests_are_bulk_only_beside_another_client_or_in_an_overload() {
        let [client, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let (mut shares, usage, start) =
            (ClientShares::default(), QueueUsage::default(), Instant(0));
        let is_bulk = |shares: &ClientShares, now| shares.is_bulk(now, (&client, false), &usage, 8);
        shares.change_slot_count(client, 40);
        shares.record_single_request(start, client);
        shares.record_expiries(start, 1);
        assert!(!is_bulk(&shares, start));
        shares.record_expiries(start, MIN_OVERLOADED_GROUP_COUNT);
        assert!(is_bulk(&shares, start) && !is_bulk(&shares, start + OVERLOAD_DURATION));
        for latest in [other, client] {
            shares.record_single_request(start, latest);
            assert!(is_bulk(&shares, start + OVERLOAD_DURATION));
            assert!(!is_bulk(&shares, start + ACTIVITY_DURATION));
        }
        shares.change_slot_count(client, -1);
        assert!(!is_bulk(&shares, start));
    }
}
