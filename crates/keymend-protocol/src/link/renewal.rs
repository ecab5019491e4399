//! S9: the early renewal of the TLS sessions around a refresh.
//!
//! Stolen session keys open recorded traffic. So the sub-shares of a refresh need a session that is
//! younger than an earlier theft, and that has ended before a later one. No link is renewed before
//! [`MIN_LINK_AGE`], however many keys are refreshed.

use std::time::Duration;

use super::Link;
use super::dial::schedule_dial;
use crate::limits::MAX_SECRET_AGE;
use crate::{Context, Instant, NodeId};

/// During a run of refreshes, links are renewed from this age on, so that no sub-share has to wait.
const MIN_LINK_AGE: Duration = Duration::from_secs(30);
/// The renewals for which nothing waits are spread over this time.
const SPREAD_MS: u64 = 10_000;
/// The end with the higher ID dials only if the other has not. That end acts once per second.
const SECOND_DIAL_DELAY: Duration = Duration::from_secs(2);
/// The same if sub-shares wait, and both ends act at once.
const URGENT_SECOND_DIAL_DELAY: Duration = Duration::from_millis(500);
/// If no new connection succeeds for this long, the session restarts on the old one.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);

impl Link {
    /// Both ends compute the same value.
    fn get_spread(&self) -> Duration {
        Duration::from_millis(self.seed.get_id() % SPREAD_MS)
    }

    /// Returns the time of a renewal that is requested at `now`, and for which nothing waits.
    fn compute_spread_time(&self, now: Instant) -> Instant {
        (self.opened_at + MIN_LINK_AGE).max(now) + self.get_spread()
    }
}

impl Context {
    /// Returns whether the current link with `peer` is too old for the sub-shares of a refresh.
    pub(crate) fn is_link_stale(&self, peer: NodeId) -> bool {
        (self.links.find_link(peer))
            .is_some_and(|link| self.get_now() - link.opened_at > MAX_SECRET_AGE)
    }

    /// Has the current link with `peer` replaced as soon as its age allows.
    pub(crate) fn shorten_link_lifetime(&mut self, peer: NodeId) {
        let Some(link) = self.links.find_link(peer) else { return };
        let due_at = (link.opened_at + MIN_LINK_AGE + link.get_spread()).max(self.get_now());
        let delay = match (self.id < peer, self.is_link_stale(peer)) {
            (true, _) => Duration::ZERO,
            (false, true) => URGENT_SECOND_DIAL_DELAY,
            (false, false) => SECOND_DIAL_DELAY,
        };
        self.advance_renewal(peer, due_at + delay);
    }

    /// Has every link replaced within a minute. Any of them can have delivered the old share, and can
    /// carry the sub-shares of a later move.
    pub(crate) fn renew_all_links(&mut self) {
        for peer in Vec::from_iter(self.links.peers.keys().copied()) {
            let Some(link) = self.links.find_link(peer) else { continue };
            let delay = SECOND_DIAL_DELAY * u32::from(self.id > peer);
            self.advance_renewal(peer, link.compute_spread_time(self.get_now()) + delay);
        }
    }

    fn advance_renewal(&mut self, peer: NodeId, renew_at: Instant) {
        let now = self.get_now();
        let link_id = self.links.peers.get(&peer).and_then(|peer| peer.link_id);
        if let Some(link) = link_id.and_then(|link_id| self.links.links.get_mut(&link_id)) {
            link.renew_at = link.renew_at.min(renew_at);
            link.restart_at.get_or_insert(link.compute_spread_time(now) + RENEWAL_TIMEOUT);
            schedule_dial(self, peer);
        }
    }
}
