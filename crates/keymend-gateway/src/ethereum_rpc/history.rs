//! The transactions of one account that a chain can still mine, by nonce.
//!
//! The invariant: a nonce is free only if the node has refused every transmission of every
//! transaction with that nonce. A transmission counts from before its start.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes, U256, keccak256};
use serde::{Deserialize, Serialize};

/// Past either bound, the lowest nonce is forgotten.
pub(super) const MAX_NONCE_COUNT: usize = 10_000;
const MAX_SIGNED_BYTES: usize = 16 << 20;
/// How long a pending count outweighs a lower one, which a lagging replica of the node can report.
const COUNT_LIFETIME: Duration = Duration::from_secs(60);

/// Identifies the history of one process.
pub(super) type HistoryId = [u8; 16];

/// Identifies one `eth_sendTransaction` across its repetitions. Equal fields do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CallId {
    random_bytes: [u8; 16],
    /// Whether the caller chose the nonce, so that the call can be another's fee increase.
    pub(super) has_own_nonce: bool,
    is_cancellation: bool,
}

impl CallId {
    pub(super) fn generate_id(has_own_nonce: bool) -> Self {
        Self { random_bytes: rand::random(), has_own_nonce, is_cancellation: false }
    }

    /// Returns the ID of the calls that cancel this one. Their repetitions cancel no other call.
    pub(super) fn get_cancellation_id(self) -> Self {
        Self { has_own_nonce: true, is_cancellation: true, ..self }
    }
}

/// A signed transaction, and the call that it pays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Payment {
    pub(super) call_id: CallId,
    /// The hash of the unsigned transaction.
    pub(super) digest: B256,
    /// The hash of the recipient, the value and the data, which a replacement with a higher fee keeps.
    pub(super) effect_hash: B256,
    /// The maximum fee and the priority fee, per gas.
    pub(super) fees: [U256; 2],
    pub(super) signed: Bytes,
}

impl Payment {
    pub(super) fn compute_hash(&self) -> B256 {
        keccak256(&self.signed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
    /// The node may have the transaction.
    Unknown,
    Accepted,
    /// A call has returned the hash.
    Acknowledged,
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub(super) payment: Payment,
    pub(super) status: Status,
    /// The transmissions that the node has not refused. The entry is removed at 0.
    transmission_count: u64,
    /// The calls to this process that have sent the payment, and are open or have been answered.
    caller_count: u64,
    pub(super) sent_at: Instant,
    /// Whether the last resend has failed.
    pub(super) is_blocking: bool,
}

impl Entry {
    /// Returns whether the node has accepted the payment from a call, or a caller expects its resend.
    pub(super) fn may_resend(&self) -> bool {
        self.status == Status::Acknowledged || self.caller_count > 0
    }
}

#[derive(Debug, Default)]
pub(super) struct History {
    /// No list is empty. Its last entry owns the nonce, and replaces the others.
    entries: BTreeMap<u64, Vec<Entry>>,
    signed_bytes: usize,
    max_count: Option<(u64, Instant)>,
}

impl History {
    pub(super) fn get_entries(&self, nonce: u64) -> &[Entry] {
        self.entries.get(&nonce).map_or(&[], Vec::as_slice)
    }

    pub(super) fn get_owner(&self, nonce: u64) -> Option<Entry> {
        self.get_entries(nonce).last().cloned()
    }

    fn get_lowest_nonce(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }

    /// Records the node's pending count, and returns the highest recent one.
    pub(super) fn record_count(&mut self, count: u64) -> u64 {
        match self.max_count {
            Some((max, time)) if max > count && time.elapsed() < COUNT_LIFETIME => max,
            _ => self.max_count.insert((count, Instant::now())).0,
        }
    }

    /// Returns the first nonce from `start` that has an entry or is not below `count`.
    pub(super) fn skip_foreign_nonces(&self, start: u64, count: u64) -> u64 {
        let end = count.max(start);
        self.entries.range(start..end).next().map_or(end, |(nonce, _)| *nonce)
    }

    /// Counts a transmission of `payment`, which then owns `nonce`.
    pub(super) fn start_transmission(&mut self, nonce: u64, payment: &Payment) {
        let mut entry = self.remove_entry(nonce, payment).unwrap_or_else(|| Entry {
            payment: payment.clone(),
            status: Status::Unknown,
            transmission_count: 0,
            caller_count: 0,
            sent_at: Instant::now(),
            is_blocking: false,
        });
        entry.transmission_count += 1;
        entry.caller_count += 1;
        entry.sent_at = Instant::now();
        while (self.entries.len() >= MAX_NONCE_COUNT || self.signed_bytes > MAX_SIGNED_BYTES)
            && self.get_lowest_nonce() != Some(nonce)
            && let Some((_, list)) = self.entries.pop_first()
        {
            self.signed_bytes -= count_signed_bytes(&list);
        }
        self.signed_bytes += payment.signed.len();
        self.entries.entry(nonce).or_default().push(entry);
    }

    /// Counts a transmission by another process, which this one does not resend. An owner of `nonce` stays its owner.
    pub(super) fn import_payment(&mut self, nonce: u64, payment: &Payment) {
        if self.find_entry(nonce, payment).is_none() {
            self.start_transmission(nonce, payment);
            self.record_disconnect(nonce, payment);
            self.entries.entry(nonce).or_default().rotate_right(1);
        }
    }

    /// Ends a transmission that cannot take effect. Returns whether `payment` has no other.
    pub(super) fn record_refusal(&mut self, nonce: u64, payment: &Payment) -> bool {
        let Some(entry) = self.find_entry(nonce, payment) else { return false };
        entry.transmission_count -= 1;
        entry.transmission_count == 0 && self.remove_entry(nonce, payment).is_some()
    }

    /// Records that the node has a transaction with `nonce`. A status never decreases.
    pub(super) fn raise_status(&mut self, nonce: u64, payment: &Payment, status: Status) {
        self.update_entry(nonce, payment, |entry| {
            entry.status = entry.status.max(status);
            (entry.sent_at, entry.is_blocking) = (Instant::now(), false);
        });
    }

    pub(super) fn update_entry(
        &mut self,
        nonce: u64,
        payment: &Payment,
        update: impl FnOnce(&mut Entry),
    ) {
        self.find_entry(nonce, payment).map(update);
    }

    /// Records that a call which has sent `payment` gets no answer.
    pub(super) fn record_disconnect(&mut self, nonce: u64, payment: &Payment) {
        self.update_entry(nonce, payment, |e| e.caller_count = e.caller_count.saturating_sub(1));
    }

    fn find_entry(&mut self, nonce: u64, payment: &Payment) -> Option<&mut Entry> {
        self.entries.get_mut(&nonce)?.iter_mut().find(|e| e.payment.signed == payment.signed)
    }

    fn remove_entry(&mut self, nonce: u64, payment: &Payment) -> Option<Entry> {
        let list = self.entries.get_mut(&nonce)?;
        let entry = list.remove(list.iter().position(|e| e.payment.signed == payment.signed)?);
        if list.is_empty() {
            self.entries.remove(&nonce);
        }
        self.signed_bytes -= payment.signed.len();
        Some(entry)
    }
}

fn count_signed_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.payment.signed.len()).sum()
}
