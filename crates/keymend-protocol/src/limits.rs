//! The capacities of a node's queues, windows, pages and slices.

use std::time::Duration;

use crate::api::MAX_BATCH_SIZE;
use crate::attempts::DEFAULT_LATENCY_TARGET;

/// S9: a refresh uses no TLS session, and its shares use no FROST nonce, that was older than this.
pub(crate) const MAX_SECRET_AGE: Duration = Duration::from_secs(60);

/// How much work a node holds, or does at once (R9, S6).
///
/// Production uses the defaults. The simulator draws values down to 1, so that a run with a few keys
/// fills each queue and needs several pages. No promise about a share may depend on a value. All
/// nodes of a cluster need the same page sizes, since a receiver refuses a larger page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Keys in one inventory page. With the next limit, it keeps a page's work below about 1 ms.
    pub inventory_page_keys: usize,
    /// Entries that a node examines for one inventory page, and on average for one range.
    pub inventory_scanned_keys: usize,
    /// Common keys from which a differing bucket is compared in parts. A part has half as many.
    pub inventory_part_keys: usize,
    /// A pull pauses while this many keys that its peer listed first are unconfirmed.
    pub unconfirmed_keys_per_peer: usize,
    /// No check opens a recovery task while the node has this many of its own.
    pub local_tasks: usize,
    /// No message opens a recovery task while this many count against its sender.
    pub suggested_tasks_per_peer: usize,
    /// Recovery tasks between their first message and their fsync.
    pub recovery_window: usize,
    /// Recovery tasks that start in one slice of about 1 ms.
    pub started_tasks_per_slice: usize,
    /// Rounds per second for the lost, abandoned and other keys of which nothing indicates a change.
    pub rechecks_per_second: u32,
    /// Listed tasks that one slice examines.
    pub promoted_tasks_per_slice: usize,
    /// Keys with a stalled version that one tick takes up.
    pub stalled_keys_per_tick: usize,
    /// Keys in one range of a rebuild, on average. A helper contributes to at most twice as many.
    pub range_keys: usize,
    /// Ranges between their request and their fsync. None starts while a quarter has all its answers.
    pub open_ranges: usize,
    /// About what the repair of one key takes without ranges. A rebuild waits for absent helpers as long
    /// as that would take for the keys that it lacks, so a wait in vain at most doubles its duration.
    pub single_repair_time: Duration,
    /// Repair requests that wait at a helper. The default holds several requesters' windows.
    pub queued_repair_requests: usize,
    /// A helper's contributions per second, for all requesters together. Within a range, 8
    /// contributions or 256 scanned keys count as one.
    pub contributions_per_second: u32,
    /// Rows in one page of the catalog, at most 512. One slice of its scan examines 8 times as many.
    pub catalog_page_rows: usize,
    /// Entries that one slice of the sweep examines.
    pub swept_keys_per_slice: usize,
    /// Dealings and settlements that a node coordinates at once. They share frames and fsyncs.
    pub dealing_window: usize,
    /// Creations and refreshes of a sole client that wait for that window. All clients have twice as many.
    pub queued_dealings: usize,
    /// Refreshes of one key that wait for their predecessor.
    pub deferred_refreshes_per_key: usize,
    /// Dealings that one peer can open here; a further one ends its oldest. The default exceeds the
    /// windows of a whole cell.
    pub participations_per_peer: usize,
    /// Retries of one request that wait for the same version.
    pub waiters_per_settlement: usize,
    /// Prepared versions of one key. It bounds an entry while a holder withholds its votes.
    pub prepared_versions_per_key: usize,
    /// Unsettled versions of one key. Each layout may use half of what the older ones have left.
    pub committed_versions_per_key: usize,
    /// The time within which a signature should reach its caller. It times hedges and queues (S5).
    pub latency_target: Duration,
    /// X1: no recovery set has a shorter waiting period. A node's configuration has its own default.
    pub min_backup_waiting_period: Duration,
    /// Signing requests that wait for a coordinator, per protocol. One client can fill half of it.
    pub queued_signing_items: usize,
    /// The part of that queue that one forwarding node can fill.
    pub forwarded_slots_per_peer: usize,
    /// Signing requests in progress, including those whose holders are silent.
    pub coordinated_signatures: usize,
    /// ECDSA sessions that one peer can open here. The default exceeds a coordinator's window.
    pub ecdsa_sessions_per_peer: usize,
    /// The burst of such sessions beyond 3 per request. A coordinator allows itself half of it.
    pub ecdsa_repeats_per_peer: usize,
    /// ECDSA sessions of all coordinators.
    pub ecdsa_sessions: usize,
    /// Five-holder sessions that one peer can open here. Each takes less than 1 KB besides its request.
    pub five_holder_sessions_per_peer: usize,
    /// VOLEs that this node holds or awaits as the receiver, per peer (S10).
    pub voles_per_peer: usize,
    /// The size to which such a pool grows with spare CPU time. A VOLE takes about 200 bytes per node.
    pub surplus_voles_per_peer: usize,
    /// The ECDSA requests per second that such a pool covers while it is idle.
    pub min_vole_demand: usize,
    /// Requests that this node has forwarded to a holder. One client can fill half of it.
    pub forwarded_requests: usize,
    /// Requests that wait for the verification of their client's signature.
    pub unverified_requests: usize,
    /// Pages of keys that this node assembles for clients.
    pub open_listings: usize,
    /// Entries that one scan for such a page examines, within about 1 ms.
    pub listing_scanned_keys: usize,
    /// Keys in the result of one scan. The default is about 250 KB.
    pub listing_keys_per_scan: usize,
    /// Entries that one page of key reports examines.
    pub inspection_scanned_keys: usize,
    /// Messages that wait for a link to open, besides the forwarded requests.
    pub queued_messages_per_peer: usize,
    /// Unfinished jobs that one peer's messages caused. The default exceeds the windows of its
    /// dealings and of this node's queries together.
    pub jobs_per_peer: usize,
    /// Bytes in one page of cluster state between nodes. A larger change has a page of its own.
    pub state_page_bytes: usize,
    /// The heartbeats that a node sends per second within its cell. Each link gets one within 4 s.
    pub heartbeats_per_tick: usize,
    /// Each link, and so each TLS session between nodes, is renewed within this time (S9).
    pub link_lifetime: Duration,
    /// Whether the transport resolves host names, whose records can be outdated (D3). The simulator's
    /// does not.
    pub resolves_host_names: bool,
    /// No ECDSA setup is used for longer (S9).
    pub ecdsa_setup_lifetime: Duration,
    /// No triple seed is kept for longer (S8). Its owner replaces it within 10/11 of this time.
    pub triple_seed_lifetime: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            inventory_page_keys: 384,
            inventory_scanned_keys: 8192,
            inventory_part_keys: 32,
            unconfirmed_keys_per_peer: 100_000,
            local_tasks: 16_384,
            suggested_tasks_per_peer: 2048,
            recovery_window: 1536,
            started_tasks_per_slice: 192,
            rechecks_per_second: 1000,
            promoted_tasks_per_slice: 1536,
            stalled_keys_per_tick: 512,
            range_keys: 512,
            open_ranges: 64,
            single_repair_time: Duration::from_micros(100),
            queued_repair_requests: 8192,
            contributions_per_second: 20_000,
            swept_keys_per_slice: 256,
            catalog_page_rows: 512,
            dealing_window: 256,
            queued_dealings: 2 * MAX_BATCH_SIZE,
            deferred_refreshes_per_key: 32,
            participations_per_peer: 8192,
            waiters_per_settlement: 16,
            prepared_versions_per_key: 8,
            committed_versions_per_key: 56,
            latency_target: DEFAULT_LATENCY_TARGET,
            min_backup_waiting_period: Duration::ZERO,
            queued_signing_items: 8 * MAX_BATCH_SIZE,
            forwarded_slots_per_peer: 2 * MAX_BATCH_SIZE,
            coordinated_signatures: 8192,
            ecdsa_sessions_per_peer: 384,
            ecdsa_repeats_per_peer: 8192,
            ecdsa_sessions: 1024,
            five_holder_sessions_per_peer: 2048,
            voles_per_peer: 256,
            surplus_voles_per_peer: 8192,
            min_vole_demand: 64,
            forwarded_requests: 4 * MAX_BATCH_SIZE,
            unverified_requests: 2 * MAX_BATCH_SIZE,
            open_listings: 32,
            listing_scanned_keys: 4096,
            listing_keys_per_scan: 320,
            inspection_scanned_keys: 10_000,
            queued_messages_per_peer: 1024,
            jobs_per_peer: 2048,
            state_page_bytes: 256 * 1024,
            heartbeats_per_tick: 12,
            link_lifetime: Duration::from_secs(3600),
            resolves_host_names: false,
            ecdsa_setup_lifetime: Duration::from_secs(3590),
            triple_seed_lifetime: Duration::from_secs(660),
        }
    }
}
