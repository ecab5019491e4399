//! The capacity limits of a seed.

use std::time::Duration;

use keymend_protocol::Limits;
use rand::{Rng, RngExt};

use super::profile::choose;

/// Returns the production limits, of which each is replaced by a tiny one with `probability`.
pub(super) fn draw_limits(rng: &mut impl Rng, probability: f64) -> Limits {
    let mut limits = Limits::default();
    // The minimum is the least with which the protocol can make progress.
    for (limit, minimum) in [
        (&mut limits.inventory_page_keys, 1),
        (&mut limits.inventory_scanned_keys, 1),
        (&mut limits.unconfirmed_keys_per_peer, 1),
        (&mut limits.local_tasks, 1),
        (&mut limits.suggested_tasks_per_peer, 1),
        (&mut limits.recovery_window, 1),
        (&mut limits.started_tasks_per_slice, 1),
        (&mut limits.promoted_tasks_per_slice, 1),
        (&mut limits.stalled_keys_per_tick, 1),
        (&mut limits.range_keys, 1),
        (&mut limits.open_ranges, 1),
        (&mut limits.queued_repair_requests, 1),
        (&mut limits.swept_keys_per_slice, 1),
        (&mut limits.dealing_window, 1),
        (&mut limits.queued_dealings, 1),
        (&mut limits.deferred_refreshes_per_key, 1),
        (&mut limits.participations_per_peer, 1),
        (&mut limits.waiters_per_settlement, 1),
        (&mut limits.prepared_versions_per_key, 1),
        (&mut limits.committed_versions_per_key, 4),
        (&mut limits.queued_signing_items, 1),
        (&mut limits.forwarded_slots_per_peer, 1),
        (&mut limits.coordinated_signatures, 1),
        (&mut limits.ecdsa_sessions_per_peer, 1),
        (&mut limits.ecdsa_sessions, 1),
        (&mut limits.voles_per_peer, 1),
        (&mut limits.min_vole_demand, 0),
        (&mut limits.surplus_voles_per_peer, 0),
        (&mut limits.forwarded_requests, 1),
        (&mut limits.unverified_requests, 1),
        (&mut limits.open_listings, 1),
        (&mut limits.listing_scanned_keys, 1),
        (&mut limits.listing_keys_per_scan, 1),
        (&mut limits.inspection_scanned_keys, 1),
        (&mut limits.queued_messages_per_peer, 1),
        (&mut limits.jobs_per_peer, 1),
    ] {
        if rng.random_bool(probability) {
            *limit = minimum + choose(rng, &[0, 0, 1, 2]);
        }
    }
    if rng.random_bool(probability) {
        limits.contributions_per_second = choose(rng, &[10, 100]);
    }
    if rng.random_bool(probability) {
        limits.state_page_bytes = choose(rng, &[1, 2000]);
    }
    for lifetime in [&mut limits.link_lifetime, &mut limits.ecdsa_setup_lifetime] {
        if rng.random_bool(probability) {
            *lifetime = Duration::from_secs(choose(rng, &[8, 30]));
        }
    }
    if limits.started_tasks_per_slice < Limits::default().started_tasks_per_slice {
        limits.rechecks_per_second = 4 * limits.started_tasks_per_slice as u32;
    }
    limits.catalog_page_rows = limits.catalog_page_rows.min(2 * limits.inventory_page_keys);
    limits.inventory_part_keys = limits.inventory_part_keys.min(limits.inventory_page_keys);
    limits.heartbeats_per_tick = limits.heartbeats_per_tick.min(limits.open_listings);
    // Both ECDSA protocols get tiny limits together.
    limits.five_holder_sessions_per_peer = limits.ecdsa_sessions_per_peer;
    limits.triple_seed_lifetime = limits.triple_seed_lifetime.min(limits.ecdsa_setup_lifetime);
    limits
}
