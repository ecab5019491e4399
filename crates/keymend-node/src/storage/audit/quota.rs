//! S6: keeps one client from filling the audit volume, which would stop all others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use keymend_protocol::AuditAccount;
use keymend_protocol::encoding::{decode_value, encode_value};

use super::capacity::{DAY, estimate_stored_bytes};

const DECAY_INTERVAL: Duration = Duration::from_secs(60);
/// The file in the audit directory that keeps the counts across restarts. Shell patterns skip it.
const FILE_NAME: &str = ".quota";

/// The compressed bytes that each account has logged, decaying with a time constant of one day.
///
/// The count of an exhausted account does not decay, or a flood would take the rest in steps.
pub(super) struct AccountUsage {
    byte_counts: BTreeMap<AuditAccount, f64>,
    decayed_at: Instant,
    exhausted_accounts: BTreeSet<AuditAccount>,
    has_unsaved_changes: bool,
    /// The value of `decayed_at` at the last save.
    saved_at: Instant,
}

impl AccountUsage {
    pub fn new(now: Instant) -> Self {
        Self {
            byte_counts: BTreeMap::new(),
            decayed_at: now,
            exhausted_accounts: BTreeSet::new(),
            has_unsaved_changes: false,
            saved_at: now,
        }
    }

    /// Takes the counts of an earlier process from `directory`. A power loss can have damaged them.
    pub fn load_counts(&mut self, directory: &Path) {
        let path = directory.join(FILE_NAME);
        match fs::read(&path).map(|bytes| decode_value(&bytes)) {
            Ok(Some(byte_counts)) => self.byte_counts = byte_counts,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            _ => tracing::warn!(?path, "cannot read the audit quota; it starts at zero"),
        }
    }

    /// Returns whether the last save precedes the last decay.
    pub fn is_save_due(&self) -> bool {
        self.saved_at < self.decayed_at
    }

    /// Replaces the counts in `directory`. It does not sync them, because signatures would wait.
    pub fn save_changes(&mut self, directory: &Path) -> io::Result<()> {
        self.saved_at = self.decayed_at;
        if self.has_unsaved_changes {
            let temporary_path = directory.join(FILE_NAME).with_extension("tmp");
            fs::write(&temporary_path, encode_value(&self.byte_counts))?;
            fs::rename(temporary_path, directory.join(FILE_NAME))?;
            self.has_unsaved_changes = false;
        }
        Ok(())
    }

    /// Adds an event whose body has `byte_count` bytes.
    pub fn add_event(&mut self, account: AuditAccount, byte_count: usize) {
        *self.byte_counts.entry(account).or_default() += estimate_stored_bytes(1, byte_count);
        self.has_unsaved_changes = true;
    }

    /// Returns the accounts that have lately used more of the volume than its `remaining_bytes`.
    /// None uses more than the `log_bytes` of all files, which archiving reduces.
    pub fn list_exhausted_accounts(
        &mut self,
        log_bytes: u64,
        remaining_bytes: u64,
        now: Instant,
    ) -> BTreeSet<AuditAccount> {
        if now >= self.decayed_at + DECAY_INTERVAL {
            let weight = (-(now - self.decayed_at).div_duration_f64(DAY)).exp();
            (self.byte_counts.iter_mut())
                .filter(|(account, _)| !self.exhausted_accounts.contains(account))
                .for_each(|(_, byte_count)| *byte_count *= weight);
            self.byte_counts.retain(|_, byte_count| *byte_count >= 1.0);
            self.decayed_at = now;
            self.has_unsaved_changes |= !self.byte_counts.is_empty();
        }
        let exhausted = (self.byte_counts.iter())
            .filter(|(_, count)| count.min(log_bytes as f64) > remaining_bytes as f64);
        self.exhausted_accounts = exhausted.map(|(account, _)| *account).collect();
        self.exhausted_accounts.clone()
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::PublicKey;

    use super::*;

    #[test]
    fn flood_is_refused_before_a_client_that_has_logged_more_over_a_month() {
        let [steady, flooding] = [1, 2].map(|byte| AuditAccount::Client(PublicKey([byte; 32])));
        let (mut now, mut remaining_bytes) = (Instant::now(), 40_000_000);
        let mut usage = AccountUsage::new(now);
        for _ in 0..30 {
            usage.add_event(steady, 3_000_000);
            (now, remaining_bytes) = (now + DAY, remaining_bytes - 1_000_000);
            assert_eq!(usage.list_exhausted_accounts(u64::MAX, remaining_bytes, now), [].into());
        }
        usage.add_event(flooding, 18_000_000);
        assert_eq!(usage.list_exhausted_accounts(u64::MAX, 4_000_000, now), [flooding].into());
        assert_eq!(usage.list_exhausted_accounts(1_000_000, 4_000_000, now), [].into());
        assert_eq!(usage.list_exhausted_accounts(u64::MAX, 4_000_000, now + DAY), [].into());
    }

    /// Returns what a month leaves of 1 GB. Each minute in which the client is not refused, it logs
    /// `count_bytes(remaining_bytes)` compressed bytes.
    fn simulate_month(count_bytes: impl Fn(u64) -> u64) -> u64 {
        let (mut now, mut remaining_bytes) = (Instant::now(), 1_000_000_000);
        let mut usage = AccountUsage::new(now);
        for _ in 0..30 * 24 * 60 {
            now += DECAY_INTERVAL;
            let log_bytes = 1_000_000_000 - remaining_bytes;
            if usage.list_exhausted_accounts(log_bytes, remaining_bytes, now).is_empty() {
                let byte_count = count_bytes(remaining_bytes).min(remaining_bytes);
                usage.add_event(AuditAccount::Client(PublicKey([1; 32])), 3 * byte_count as usize);
                remaining_bytes -= byte_count;
            }
        }
        remaining_bytes
    }

    #[test]
    fn flood_of_a_month_leaves_the_space_of_its_first_refusal() {
        let remaining_bytes = simulate_month(|_| 10_000_000);
        assert!(remaining_bytes >= 480_000_000, "{remaining_bytes}");
    }

    /// A limit of the threat model: only an archive command or a retention frees space.
    #[test]
    fn client_that_stays_below_its_quota_fills_the_volume_within_a_month() {
        assert!(simulate_month(|remaining_bytes| (remaining_bytes / 6000).max(1)) < 10_000_000);
    }
}
