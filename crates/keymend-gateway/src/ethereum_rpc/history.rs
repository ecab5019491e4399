//! The transactions that the gateway has signed and sent for one account, by nonce.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes, U256, keccak256};

/// Past either bound, the lowest nonce is forgotten.
const MAX_ENTRY_COUNT: usize = 10_000;
const MAX_SIGNED_BYTES: usize = 16 << 20;
/// How long a pending count outweighs a lower one, which a lagging replica of the node can report.
const COUNT_LIFETIME: Duration = Duration::from_secs(60);

/// Identifies one `eth_sendTransaction` across its repetitions. Equal fields do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CallId(pub(super) [u8; 16]);

impl CallId {
    pub(super) fn generate_id(has_own_nonce: bool) -> Self {
        let mut bytes: [u8; 16] = rand::random();
        bytes[0] = has_own_nonce.into();
        Self(bytes)
    }

    /// Returns whether the caller chose the nonce, so that the call can be another's fee increase.
    pub(super) fn has_own_nonce(self) -> bool {
        self.0[0] != 0
    }
}

/// A signed transaction, and the call that it pays.
#[derive(Clone, Debug)]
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
    pub(super) sent_at: Instant,
    /// Whether the node has not accepted the last resend.
    pub(super) is_blocking: bool,
    /// Whether a second call has sent the payment, so that a refusal of the first proves nothing.
    is_retransmitted: bool,
    /// The entry that has the nonce again if the node refuses this one.
    replaced: Option<Box<Entry>>,
}

#[derive(Debug, Default)]
pub(super) struct History {
    entries: BTreeMap<u64, Entry>,
    signed_bytes: usize,
    max_count: Option<(u64, Instant)>,
}

impl History {
    pub(super) fn get_entry(&self, nonce: u64) -> Option<&Entry> {
        self.entries.get(&nonce)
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

    /// Gives `nonce` to `payment`. This must precede its first transmission.
    pub(super) fn insert_payment(&mut self, nonce: u64, payment: Payment) {
        let replaced = self.remove_entry(nonce).map(|entry| match entry.replaced {
            Some(accepted) => accepted,
            None => Box::new(entry),
        });
        while (self.entries.len() >= MAX_ENTRY_COUNT || self.signed_bytes > MAX_SIGNED_BYTES)
            && let Some(&lowest_nonce) = self.entries.keys().next()
        {
            self.remove_entry(lowest_nonce);
        }
        let entry = Entry {
            payment,
            status: Status::Unknown,
            sent_at: Instant::now(),
            is_blocking: false,
            is_retransmitted: false,
            replaced,
        };
        self.insert_entry(nonce, entry);
    }

    /// Records a transmission of `payment`. A status never decreases.
    pub(super) fn raise_status(&mut self, nonce: u64, payment: &Payment, status: Status) {
        if let Some(entry) = self.find_entry(nonce, payment) {
            (entry.status, entry.sent_at) = (entry.status.max(status), Instant::now());
            entry.is_blocking = false;
            entry.replaced.take_if(|_| status > Status::Unknown);
        }
    }

    pub(super) fn mark_blocking(&mut self, nonce: u64, payment: &Payment) {
        if let Some(entry) = self.find_entry(nonce, payment) {
            entry.is_blocking = true;
        }
    }

    pub(super) fn mark_retransmitted(&mut self, nonce: u64, payment: &Payment) {
        if let Some(entry) = self.find_entry(nonce, payment) {
            entry.is_retransmitted = true;
        }
    }

    pub(super) fn is_retransmitted(&mut self, nonce: u64, payment: &Payment) -> bool {
        self.find_entry(nonce, payment).is_some_and(|entry| entry.is_retransmitted)
    }

    /// Records that a call returns the hash of the accepted payment, without a transmission.
    pub(super) fn acknowledge_payment(&mut self, nonce: u64, payment: &Payment) {
        if let Some(entry) = self.find_entry(nonce, payment) {
            entry.status = Status::Acknowledged;
        }
    }

    /// Takes `nonce` from `payment`, unless the node has ever accepted that.
    pub(super) fn release_nonce(&mut self, nonce: u64, payment: &Payment) {
        if self.find_entry(nonce, payment).is_some_and(|entry| entry.status == Status::Unknown)
            && let Some(replaced) = self.remove_entry(nonce).and_then(|entry| entry.replaced)
        {
            self.insert_entry(nonce, *replaced);
        }
    }

    fn find_entry(&mut self, nonce: u64, payment: &Payment) -> Option<&mut Entry> {
        self.entries.get_mut(&nonce).filter(|entry| entry.payment.signed == payment.signed)
    }

    fn insert_entry(&mut self, nonce: u64, entry: Entry) {
        self.signed_bytes += entry.payment.signed.len();
        self.entries.insert(nonce, entry);
    }

    fn remove_entry(&mut self, nonce: u64) -> Option<Entry> {
        let entry = self.entries.remove(&nonce)?;
        self.signed_bytes -= entry.payment.signed.len();
        Some(entry)
    }
}
