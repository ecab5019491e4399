//! S6: keeps one client from filling the audit volume, which would stop all others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use keymend_protocol::AuditAccount;
use keymend_protocol::encoding::{decode_value, encode_value};
use parking_lot::Mutex;

use super::capacity::{DAY, estimate_stored_bytes};

const DECAY_INTERVAL: Duration = Duration::from_secs(60);
/// The file in the audit directory that keeps the counts across restarts. Shell patterns skip it.
const FILE_NAME: &str = ".quota";

/// The compressed bytes that each account has logged, decaying with a time constant of one day.
///
/// The count of an exhausted account does not decay, or a flood would take the rest in steps.
/// The event loop shares this with the audit thread, so no method accesses a file under its lock.
pub(super) struct AccountUsage {
    byte_counts: BTreeMap<AuditAccount, f64>,
    /// The bytes that the event loop has recorded and the audit thread has not yet written.
    queued_counts: BTreeMap<AuditAccount, u64>,
    total_queued_count: u64,
    /// The arguments of the last [`Self::list_exhausted_accounts`], plus the events since.
    log_bytes: f64,
    remaining_bytes: f64,
    decayed_at: Instant,
    /// The accounts whose written events exceed their quota.
    exhausted_accounts: BTreeSet<AuditAccount>,
    /// Those, and the accounts that exceed it with the queued events.
    refused_accounts: BTreeSet<AuditAccount>,
    has_unsaved_changes: bool,
    /// The value of `decayed_at` at the last save.
    saved_at: Instant,
}

impl Default for AccountUsage {
    fn default() -> Self {
        Self::new(Instant::now())
    }
}

impl AccountUsage {
    fn new(now: Instant) -> Self {
        Self {
            byte_counts: BTreeMap::new(),
            queued_counts: BTreeMap::new(),
            total_queued_count: 0,
            log_bytes: 0.0,
            remaining_bytes: f64::INFINITY,
            decayed_at: now,
            exhausted_accounts: BTreeSet::new(),
            refused_accounts: BTreeSet::new(),
            has_unsaved_changes: false,
            saved_at: now,
        }
    }

    /// Takes the counts of an earlier process from `directory`. A power loss can have damaged them.
    pub fn load_counts(usage: &Mutex<Self>, directory: &Path) {
        let path = directory.join(FILE_NAME);
        match fs::read(&path).map(|bytes| decode_value(&bytes)) {
            Ok(Some(byte_counts)) => usage.lock().byte_counts = byte_counts,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            _ => tracing::warn!(?path, "cannot read the audit quota; it starts at zero"),
        }
    }

    /// Returns whether the last save precedes the last decay.
    pub fn is_save_due(&self) -> bool {
        self.saved_at < self.decayed_at
    }

    /// Replaces the counts in `directory`. It does not sync them, because signatures would wait.
    /// Only the audit thread changes the counts and calls this.
    pub fn save_changes(usage: &Mutex<Self>, directory: &Path) -> io::Result<()> {
        let bytes = {
            let mut usage = usage.lock();
            usage.saved_at = usage.decayed_at;
            usage.has_unsaved_changes.then(|| encode_value(&usage.byte_counts))
        };
        if let Some(bytes) = bytes {
            let temporary_path = directory.join(FILE_NAME).with_extension("tmp");
            fs::write(&temporary_path, bytes)?;
            fs::rename(temporary_path, directory.join(FILE_NAME))?;
            usage.lock().has_unsaved_changes = false;
        }
        Ok(())
    }

    /// Counts an unwritten event whose body has `byte_count` bytes, and returns whether that adds
    /// `account` to [`Self::get_refused_accounts`].
    pub fn queue_event(&mut self, account: AuditAccount, byte_count: usize) -> bool {
        let stored_count = estimate_stored_bytes(1, byte_count) as u64;
        *self.queued_counts.entry(account).or_default() += stored_count;
        self.total_queued_count += stored_count;
        self.exceeds_quota_with_queue(account) && self.refused_accounts.insert(account)
    }

    /// Reverts [`Self::queue_event`] for an event that is written or superseded.
    pub fn dequeue_event(&mut self, account: AuditAccount, byte_count: usize) {
        if let Some(queued_count) = self.queued_counts.get_mut(&account) {
            let stored_count = (estimate_stored_bytes(1, byte_count) as u64).min(*queued_count);
            *queued_count -= stored_count;
            self.total_queued_count -= stored_count;
        }
    }

    /// Adds a written event whose body has `byte_count` bytes.
    pub fn add_event(&mut self, account: AuditAccount, byte_count: usize) {
        let stored_count = estimate_stored_bytes(1, byte_count);
        *self.byte_counts.entry(account).or_default() += stored_count;
        self.log_bytes += stored_count;
        self.remaining_bytes -= stored_count;
        self.has_unsaved_changes = true;
    }

    /// Returns the accounts that the node must refuse.
    pub fn get_refused_accounts(&self) -> &BTreeSet<AuditAccount> {
        &self.refused_accounts
    }

    /// Recomputes [`Self::get_refused_accounts`] after [`Self::list_exhausted_accounts`], and returns
    /// whether they have changed.
    pub fn update_refused_accounts(&mut self) -> bool {
        self.queued_counts.retain(|_, queued_count| *queued_count > 0);
        let mut accounts = self.exhausted_accounts.clone();
        let queued_accounts = self.queued_counts.keys().copied();
        accounts.extend(queued_accounts.filter(|account| self.exceeds_quota_with_queue(*account)));
        std::mem::replace(&mut self.refused_accounts, accounts) != self.refused_accounts
    }

    fn exceeds_quota_with_queue(&self, account: AuditAccount) -> bool {
        let written_count =
            self.byte_counts.get(&account).map_or(0.0, |count| count.min(self.log_bytes));
        let queued_count = self.queued_counts.get(&account).copied().unwrap_or(0);
        written_count + (queued_count + self.total_queued_count) as f64 > self.remaining_bytes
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
        (self.log_bytes, self.remaining_bytes) = (log_bytes as f64, remaining_bytes as f64);
        let exhausted = (self.byte_counts.iter())
            .filter(|(_, count)| count.min(self.log_bytes) > self.remaining_bytes);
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

    #[test]
    fn unwritten_events_count_against_the_quota() {
        let [flooding, other] = [1, 2].map(|byte| AuditAccount::Client(PublicKey([byte; 32])));
        let (now, byte_count) = (Instant::now(), 2895);
        assert_eq!(estimate_stored_bytes(1, byte_count), 1000.0);
        let mut usage = AccountUsage::new(now);
        usage.list_exhausted_accounts(0, 100_500, now);
        let event_count = (1..1000).find(|_| usage.queue_event(flooding, byte_count));
        assert_eq!(event_count, Some(51));
        assert!(!usage.queue_event(other, byte_count));
        assert!(!usage.update_refused_accounts());
        assert_eq!(*usage.get_refused_accounts(), [flooding].into());

        // One event is written, and the others are superseded.
        (0..51).for_each(|_| usage.dequeue_event(flooding, byte_count));
        usage.add_event(flooding, byte_count);
        assert!(usage.update_refused_accounts() && usage.get_refused_accounts().is_empty());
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
