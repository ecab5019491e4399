//! The offset of this node's wall clock from those of its peers. Positive means ahead.

use std::time::Duration;

use keymend_crypto::THRESHOLD;

use crate::{Context, NodeId};

/// A third of the margin that the SDKs add to the expiry of a request.
pub(super) const MAX_CLOCK_OFFSET_MS: u64 = 10_000;

/// Returns the smallest offset that explains a heartbeat which a peer sent at its time `peer_ms`.
///
/// The heartbeat left at most `round_trip` before this node's time `own_ms`, so a queue or a pause
/// never looks like an offset.
pub(crate) fn measure_clock_offset(own_ms: u64, peer_ms: u64, round_trip: Duration) -> i64 {
    let largest = i128::from(own_ms) - i128::from(peer_ms);
    let smallest = largest - round_trip.as_millis() as i128;
    0.clamp(smallest, largest).clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Returns the median of `offsets_ms`, moved toward 0 until at least 3 peers support it.
pub(super) fn compute_median_offset(mut offsets_ms: Vec<i64>) -> i64 {
    let supporter_count = THRESHOLD.max(offsets_ms.len() / 2 + 1);
    let Some(lower_index) = offsets_ms.len().checked_sub(supporter_count) else { return 0 };
    offsets_ms.sort_unstable();
    0.clamp(offsets_ms[lower_index], offsets_ms[supporter_count - 1])
}

impl Context {
    /// Returns the present Unix time in milliseconds of `peer`, if it has a link.
    pub(crate) fn estimate_peer_time_ms(&self, peer: NodeId) -> Option<u64> {
        let clock = self.links.get_report(peer)?.clock;
        Some(clock.unix_ms.saturating_add((self.get_now() - clock.monotonic).as_millis() as u64))
    }

    /// D3: returns whether `predicate` holds for the present Unix time in milliseconds of most
    /// responsive peers, and of at least 2. A step of this node's wall clock has no effect on this.
    pub(crate) fn is_confirmed_by_peer_clocks(&self, predicate: impl Fn(u64) -> bool) -> bool {
        let (mut peer_count, mut confirming_count) = (0, 0);
        for peer in self.links.list_permanent_peers().filter(|peer| self.is_responsive(*peer)) {
            let Some(peer_ms) = self.estimate_peer_time_ms(peer) else { continue };
            peer_count += 1;
            confirming_count += usize::from(predicate(peer_ms));
        }
        confirming_count >= THRESHOLD - 1 && 2 * confirming_count > peer_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_is_not_an_offset() {
        let round_trip = Duration::from_secs(14);
        assert_eq!(measure_clock_offset(113_000, 100_000, round_trip), 0);
        assert_eq!(measure_clock_offset(145_000, 100_000, round_trip), 31_000);
        assert_eq!(measure_clock_offset(55_000, 100_000, round_trip), -45_000);
        assert_eq!(measure_clock_offset(0, u64::MAX, round_trip), i64::MIN);
    }

    #[test]
    fn an_offset_needs_a_majority_of_at_least_three_peers() {
        for (offsets_ms, expected_ms) in [
            (vec![], 0),
            (vec![90, 90], 0),
            (vec![90, 90, 1], 1),
            (vec![-90, -90, 1, 2], 0),
            (vec![-90, -80, -70, 2], -70),
            (vec![90, 90, 90, 0, 0, 0], 0),
            (vec![45, 46, 47, -90, -90], 45),
        ] {
            assert_eq!(compute_median_offset(offsets_ms.clone()), expected_ms, "{offsets_ms:?}");
        }
    }
}
