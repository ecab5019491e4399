//! The keys whose signers are close to their timeout, which have their own queue and window (S6).

use std::collections::BTreeMap;

use keymend_crypto::THRESHOLD;

use super::attempt::sort_pair;
use super::{Protocol, QueueId};
use crate::cluster::Holders;
use crate::sign::interface::SIGNING_TIMEOUT;
use crate::{Context, Instant, NodeId};

/// The pairs of other signers with which a recent session came close to its timeout.
#[derive(Default)]
pub(super) struct SlowPairs {
    /// When a session last confirmed each pair.
    confirmation_times: BTreeMap<(Protocol, [NodeId; 2]), Instant>,
}

impl SlowPairs {
    /// Returns whether `pair` is new.
    pub(super) fn add_pair(&mut self, now: Instant, protocol: Protocol, pair: [NodeId; 2]) -> bool {
        self.confirmation_times.insert((protocol, sort_pair(pair)), now).is_none()
    }

    /// Postpones the expiry of the slow pairs among `holders`, including those not in use.
    pub(super) fn confirm_pairs(&mut self, now: Instant, protocol: Protocol, holders: &Holders) {
        for pair in list_pairs(holders) {
            self.confirmation_times.entry((protocol, pair)).and_modify(|time| *time = now);
        }
    }

    pub(super) fn remove_expired_entries(&mut self, now: Instant) {
        self.confirmation_times.retain(|_, time| now - *time <= 2 * SIGNING_TIMEOUT);
    }

    /// Returns the slow queue if `holders` include a slow pair, and no other pair that answers.
    pub(super) fn select_queue(
        &self,
        context: &Context,
        protocol: Protocol,
        holders: &Holders,
    ) -> QueueId {
        let is_slow_pair = |pair| self.confirmation_times.contains_key(&(protocol, pair));
        let is_usable =
            |peer| peer != context.id && context.is_responsive(peer) && !context.is_silent(peer);
        let is_slow = list_pairs(holders).any(is_slow_pair)
            && list_pairs(holders)
                .filter(|pair| pair.iter().copied().all(is_usable))
                .all(is_slow_pair);
        QueueId { protocol, is_slow }
    }
}

/// Returns each pair in ascending order.
fn list_pairs(holders: &Holders) -> impl Iterator<Item = [NodeId; THRESHOLD - 1]> {
    holders.iter().enumerate().flat_map(|(offset, first)| {
        holders[offset + 1..].iter().map(|second| sort_pair([*first, *second]))
    })
}
