//! Forecasts when the audit log fills its volume, from the growth of the log itself.

use std::fs::Metadata;
use std::time::{Duration, Instant};

use keymend_store::StoreError;
use keymend_store::audit::{count_free_bytes, list_log_files};

use crate::Config;

/// An audit volume with fewer remaining days fails preflight and is a problem in the status.
pub const AUDIT_WARNING_DAYS: u32 = 7;
/// The forecast for a log that does not grow, or whose old files are deleted.
pub(super) const MAX_REMAINING_DAYS: u32 = 9999;
pub(super) const DAY: Duration = Duration::from_secs(86_400);
/// A burst after the start is averaged over at least this time.
const MIN_OBSERVATION_TIME: Duration = Duration::from_secs(600);
/// The sequence number and the hash around an event.
const LINE_OVERHEAD_BYTES: usize = 105;
/// The mean length of the line of a signature outside a batch.
const SIGNATURE_LINE_BYTES: f64 = 700.0;
/// Signatures with a different key each compress slightly better than this.
const COMPRESSION_RATIO: f64 = 3.0;
/// The load on each of 48 nodes that make 4,000 signatures per second, 60% of them with 5 signers.
const DEFAULT_EVENTS_PER_SECOND: u32 = 350;

/// Returns the compressed size of `event_count` events whose bodies have `byte_count` bytes in total.
pub(super) fn estimate_stored_bytes(event_count: usize, byte_count: usize) -> f64 {
    (byte_count + event_count * LINE_OVERHEAD_BYTES) as f64 / COMPRESSION_RATIO
}

/// The log's compressed growth, as an exponential average with a time constant of one day.
#[derive(Default)]
pub(super) struct GrowthRate {
    byte_count: f64,
    observed_days: f64,
    updated_at: Option<Instant>,
}

impl GrowthRate {
    /// Adds `event_count` events whose bodies have `byte_count` bytes in total.
    pub fn add_events(&mut self, event_count: usize, byte_count: usize) {
        self.byte_count += estimate_stored_bytes(event_count, byte_count);
    }

    /// Adds `byte_count` stored bytes, which is negative for freed ones.
    pub fn add_bytes(&mut self, byte_count: f64) {
        self.byte_count += byte_count;
    }

    /// Returns the compressed growth, without `transient_bytes` that will be freed again.
    pub fn estimate_bytes_per_day(&mut self, now: Instant, transient_bytes: f64) -> f64 {
        let elapsed_days =
            (now - self.updated_at.replace(now).unwrap_or(now)).div_duration_f64(DAY);
        let weight = (-elapsed_days).exp();
        self.byte_count *= weight;
        self.observed_days = (self.observed_days + elapsed_days) * weight;
        let days = self.observed_days.max(MIN_OBSERVATION_TIME.div_duration_f64(DAY));
        (self.byte_count - transient_bytes) / days
    }
}

/// Returns the size of the readable files of the log in `directory`.
pub(super) fn measure_log_bytes(directory: &std::path::Path) -> u64 {
    let files = list_log_files(directory).unwrap_or_default();
    files.iter().filter_map(|file| Some(file.read_metadata().ok()?.len())).sum()
}

/// Returns the whole days until `usable_bytes` are written.
pub(super) fn compute_remaining_days(usable_bytes: u64, bytes_per_day: f64) -> u32 {
    ((usable_bytes as f64 / bytes_per_day.max(1.0)) as u32).min(MAX_REMAINING_DAYS)
}

/// The forecast for the audit volume of a node that need not be running.
#[derive(Clone, Copy, Debug)]
pub struct AuditCapacity {
    /// The free space beyond `audit.min_free_bytes`.
    pub usable_bytes: u64,
    /// The size of the log's files.
    pub log_bytes: u64,
    /// The growth at `audit.expected_events_per_second`, or that of the last day if it is higher.
    pub bytes_per_day: u64,
    /// The whole days until the volume is full, if no file is deleted.
    pub remaining_days: u32,
}

impl AuditCapacity {
    /// Measures the volume and the files of the audit directory, which need not exist yet.
    pub fn measure(config: &Config) -> Result<Self, StoreError> {
        let directory = config.get_audit_directory();
        let files = if directory.exists() { list_log_files(&directory)? } else { Vec::new() };
        let is_recent = |metadata: &Metadata| {
            metadata.modified().is_ok_and(|time| time.elapsed().unwrap_or_default() < DAY)
        };
        let (mut log_bytes, mut recent_bytes) = (0, 0.0);
        for file in files {
            // The node can archive a file meanwhile.
            let Ok(metadata) = file.read_metadata() else { continue };
            log_bytes += metadata.len();
            if is_recent(&metadata) {
                let ratio = if file.is_compressed() { 1.0 } else { COMPRESSION_RATIO };
                recent_bytes += metadata.len() as f64 / ratio;
            }
        }
        let event_rate = config.audit.expected_events_per_second;
        let event_count =
            f64::from(event_rate.unwrap_or(DEFAULT_EVENTS_PER_SECOND)) * DAY.as_secs_f64();
        let bytes_per_day =
            (event_count * SIGNATURE_LINE_BYTES / COMPRESSION_RATIO).max(recent_bytes);
        let usable_bytes = count_free_bytes(&config.find_audit_volume())?
            .saturating_sub(config.audit.get_options().min_free_bytes);
        Ok(Self {
            usable_bytes,
            log_bytes,
            bytes_per_day: bytes_per_day as u64,
            remaining_days: compute_remaining_days(usable_bytes, bytes_per_day),
        })
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::{PublicKey, Signature};
    use keymend_protocol::api::{
        Authorization, Item, Operation, Payload, Request, RequestEvidence, SignArguments,
    };
    use keymend_protocol::{AuditEvent, KeyId, NodeId, RequestId};
    use keymend_store::audit::{AuditLog, AuditOptions, CheckpointSigner};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::{TimedEvent, encode_event};
    use super::*;

    #[test]
    fn forecast_follows_a_steady_rate_and_ignores_a_burst_at_the_start() {
        let (mut rate, start) = (GrowthRate::default(), Instant::now());
        let mut forecast_days = |minute: u32, byte_count| {
            rate.add_events(0, byte_count);
            let now = start + minute * Duration::from_secs(60);
            compute_remaining_days(28_800_000_000, rate.estimate_bytes_per_day(now, 0.0))
        };
        assert_eq!(forecast_days(0, 0), MAX_REMAINING_DAYS);
        assert_eq!(forecast_days(0, 2_000_000), 300);
        // This rate compresses to 2.74 GB a day.
        for minute in 1..5000 {
            let days = forecast_days(minute, 5_700_000);
            assert!(days == 10 || (minute < 10 && days > 10), "{days} days at minute {minute}");
        }
    }

    #[test]
    fn constants_bound_the_stored_size_of_signatures() {
        const EVENT_COUNT: u64 = 10_000;
        let (directory, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let client = PublicKey(rng.random());
        let create_line = |index| {
            let (request_id, key_id) = (RequestId(rng.random()), KeyId(rng.random()));
            let time_ms = 1_800_000_000_000 + 4 * index;
            let operation = Operation::Sign(SignArguments {
                key_id,
                payload: Payload::Digest(rng.random()),
                derivation_path: vec![0, rng.random_range(0..100_000)],
                tweak: Default::default(),
            });
            let signature = Signature(rng.random());
            let authorization =
                Authorization { client, expires_at_ms: time_ms + 15_000, signature };
            let request = Request::new(Item { request_id, operation }, authorization, Vec::new());
            let event = AuditEvent::Signed {
                client,
                request_id,
                key_id,
                // With 5 signers for 60% of the signatures, 3 of 4.2 events have it.
                request: RequestEvidence::from_request(&request)
                    .filter(|_| index % 7 < 5)
                    .map(Box::new),
                version: 1,
                item_hash: rng.random(),
                signers: [(); 5].map(|()| NodeId(rng.random_range(1..49))).into(),
            };
            encode_event(&TimedEvent { time_ms, event })
        };
        let lines: Vec<_> = (0..EVENT_COUNT).map(create_line).collect();
        let signer = CheckpointSigner::new([0; 32], |_| [0; 64]);
        let mut log = AuditLog::open(&directory, AuditOptions::default(), signer).unwrap();
        log.append_events(&lines).unwrap();
        let file = list_log_files(directory.path()).unwrap().remove(0);
        let measure_line = || file.read_metadata().unwrap().len() as f64 / EVENT_COUNT as f64;
        let plain_length = measure_line();
        file.compress().unwrap();
        let compressed_length = measure_line();
        assert!(plain_length <= SIGNATURE_LINE_BYTES, "{plain_length}");
        assert!(compressed_length * COMPRESSION_RATIO <= plain_length, "{compressed_length}");
    }
}
