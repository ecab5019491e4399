//! The transactions of one account that a chain can still mine, by nonce.
//!
//! 1. A transaction is *live* from before its first transmission until the node has refused every
//!    transmission. The history file has it for that time, without its signed bytes.
//! 2. A nonce is *contested* while live transactions of several calls have it. A payment with such a
//!    nonce is acknowledged only once it is mined.
//! 3. Only a fee increase or a cancellation gets the nonce of an acknowledged payment.
//! 4. A process sends only the bytes that one of its calls has signed or carried.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, Bytes, U256, keccak256};
use serde::{Deserialize, Serialize};

/// Past either bound, the lowest nonce is forgotten.
pub(super) const MAX_NONCE_COUNT: usize = 10_000;
const MAX_SIGNED_BYTES: usize = 16 << 20;
/// How long a pending count outweighs a lower one, which a lagging replica of the node can report.
const COUNT_LIFETIME: Duration = Duration::from_secs(60);

/// Identifies a history file.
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

    /// Returns an ID for the transaction `hash`, whose call is unknown and can be any fee increase.
    pub(super) fn from_hash(hash: B256) -> Self {
        let random_bytes = std::array::from_fn(|index| hash[index]);
        Self { random_bytes, has_own_nonce: true, is_cancellation: false }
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
    /// Empty if only the history file knows the payment.
    pub(super) signed: Bytes,
}

impl Payment {
    pub(super) fn compute_hash(&self) -> B256 {
        keccak256(&self.signed)
    }

    /// Returns whether both differ only in their fees, so that either pays the same call.
    pub(super) fn is_equivalent(&self, other: &Self) -> bool {
        (self.call_id, self.effect_hash) == (other.call_id, other.effect_hash)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
    /// The node may have the transaction.
    Unknown,
    Accepted,
    /// A call to this process has the hash as its result.
    Acknowledged,
}

/// A live transaction.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub(super) hash: B256,
    pub(super) payment: Payment,
    pub(super) status: Status,
    /// Whether a response of any process has named `hash` as a call's payment.
    pub(super) is_reported: bool,
    /// Whether the entry was read from the file, which can lack its last `is_reported`.
    pub(super) is_from_file: bool,
    /// The open responses that will name `hash`.
    pub(super) pending_report_count: u64,
    /// The transmissions that the node has not refused. The entry is removed at 0.
    transmission_count: u64,
    /// The calls to this process that have sent the payment, and are open or have been answered.
    caller_count: u64,
    pub(super) sent_at: Instant,
    /// Whether the node has lacked the transaction after the last search for a free nonce.
    pub(super) is_missing: bool,
}

impl Entry {
    /// Returns the entry of a transaction that another process has sent.
    pub(super) fn new(hash: B256, payment: Payment, is_reported: bool) -> Self {
        Self {
            hash,
            payment,
            status: Status::Unknown,
            is_reported,
            is_from_file: false,
            pending_report_count: 0,
            transmission_count: 1,
            caller_count: 0,
            sent_at: Instant::now(),
            is_missing: false,
        }
    }

    /// Returns whether the node has accepted the payment from a call, or a caller expects its resend.
    pub(super) fn may_resend(&self) -> bool {
        !self.payment.signed.is_empty() && (self.is_acknowledged() || self.caller_count > 0)
    }

    pub(super) fn is_acknowledged(&self) -> bool {
        self.status == Status::Acknowledged
    }

    /// Returns whether a response has the hash as its result, or an open one will.
    pub(super) fn is_known_to_caller(&self) -> bool {
        self.is_reported
            || self.pending_report_count > 0
            || (self.is_acknowledged() && self.caller_count > 0)
    }

    /// Returns whether a caller can have the hash, or is about to get it.
    pub(super) fn may_be_reported(&self) -> bool {
        self.is_reported || self.is_from_file || self.pending_report_count > 0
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

    /// Returns the entries above `nonce` that own their nonces.
    pub(super) fn list_later_owners(&self, nonce: u64) -> Vec<(u64, Entry)> {
        let lists = self.entries.range((Bound::Excluded(nonce), Bound::Unbounded));
        lists.filter_map(|(nonce, list)| Some((*nonce, list.last()?.clone()))).collect()
    }

    /// Counts a transmission of `payment`, which then owns `nonce`.
    pub(super) fn start_transmission(&mut self, nonce: u64, payment: &Payment) {
        let hash = payment.compute_hash();
        let mut entry = self.remove_entry(nonce, hash).unwrap_or_else(|| Entry {
            transmission_count: 0,
            ..Entry::new(hash, payment.clone(), false)
        });
        entry.payment = payment.clone();
        entry.transmission_count += 1;
        entry.caller_count += 1;
        entry.sent_at = Instant::now();
        self.insert_entry(nonce, usize::MAX, entry);
    }

    /// Adds `entry` of another process, which this one does not resend. An owner of `nonce` stays its owner.
    pub(super) fn import_entry(&mut self, nonce: u64, entry: Entry) {
        match self.find_entry(nonce, entry.hash) {
            None => self.insert_entry(nonce, 0, entry),
            Some(known) => {
                known.is_reported |= entry.is_reported;
                // A row of format 2 has only its hash.
                if known.payment.effect_hash.is_zero() {
                    known.payment = Payment { signed: Bytes::new(), ..entry.payment };
                }
            }
        }
    }

    /// Ends a transmission that cannot take effect. Returns whether `hash` has no other.
    pub(super) fn record_refusal(&mut self, nonce: u64, hash: B256) -> bool {
        let Some(entry) = self.find_entry(nonce, hash) else { return false };
        entry.transmission_count -= 1;
        entry.transmission_count == 0 && self.remove_entry(nonce, hash).is_some()
    }

    /// Records that the node has a transaction with `nonce`. A status never decreases.
    pub(super) fn raise_status(&mut self, nonce: u64, hash: B256, status: Status) {
        self.update_entry(nonce, hash, |entry| {
            entry.status = entry.status.max(status);
            (entry.sent_at, entry.is_missing) = (Instant::now(), false);
        });
    }

    /// Returns whether a live transaction that does not pay the call of `hash` can replace `hash`.
    ///
    /// A cancellation pays nothing, so it is never contested.
    pub(super) fn is_contested(&self, nonce: u64, hash: B256) -> bool {
        let entries = self.get_entries(nonce);
        entries.iter().find(|entry| entry.hash == hash).is_some_and(|own| {
            !own.payment.call_id.is_cancellation
                && entries.iter().any(|other| !other.payment.is_equivalent(&own.payment))
        })
    }

    /// Records that the node has `hash`. Returns whether a call may have that as its result.
    pub(super) fn acknowledge_entry(&mut self, nonce: u64, hash: B256) -> bool {
        let is_final = !self.is_contested(nonce, hash)
            || self.find_entry(nonce, hash).is_some_and(|entry| entry.is_acknowledged());
        let status = if is_final { Status::Acknowledged } else { Status::Accepted };
        self.raise_status(nonce, hash, status);
        is_final
    }

    pub(super) fn set_owner(&mut self, nonce: u64, hash: B256) {
        if let Some(entry) = self.remove_entry(nonce, hash) {
            self.insert_entry(nonce, usize::MAX, entry);
        }
    }

    pub(super) fn update_entry(&mut self, nonce: u64, hash: B256, update: impl FnOnce(&mut Entry)) {
        self.find_entry(nonce, hash).map(update);
    }

    /// Records that a call which has sent `hash` gets no answer.
    pub(super) fn record_disconnect(&mut self, nonce: u64, hash: B256) {
        self.update_entry(nonce, hash, |e| e.caller_count = e.caller_count.saturating_sub(1));
    }

    fn find_entry(&mut self, nonce: u64, hash: B256) -> Option<&mut Entry> {
        self.entries.get_mut(&nonce)?.iter_mut().find(|entry| entry.hash == hash)
    }

    /// An `index` past the end makes `entry` the owner.
    fn insert_entry(&mut self, nonce: u64, index: usize, entry: Entry) {
        while (self.entries.len() >= MAX_NONCE_COUNT || self.signed_bytes > MAX_SIGNED_BYTES)
            && self.get_lowest_nonce() != Some(nonce)
            && let Some((_, list)) = self.entries.pop_first()
        {
            self.signed_bytes -= count_signed_bytes(&list);
        }
        self.signed_bytes += entry.payment.signed.len();
        let list = self.entries.entry(nonce).or_default();
        list.insert(index.min(list.len()), entry);
    }

    fn remove_entry(&mut self, nonce: u64, hash: B256) -> Option<Entry> {
        let list = self.entries.get_mut(&nonce)?;
        let entry = list.remove(list.iter().position(|entry| entry.hash == hash)?);
        if list.is_empty() {
            self.entries.remove(&nonce);
        }
        self.signed_bytes -= entry.payment.signed.len();
        Some(entry)
    }
}

fn count_signed_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.payment.signed.len()).sum()
}
