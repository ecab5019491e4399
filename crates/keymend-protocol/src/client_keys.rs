//! S6: the precomputed tables of the clients and co-signers that sign most often.

use std::collections::BTreeMap;

use keymend_crypto::identity::{PreparedPublicKey, PublicKey, Signature};
use parking_lot::Mutex;

/// A table takes 20 to 40 KiB. Further keys are verified without one, so no order of requests thrashes.
const MAX_TABLE_COUNT: usize = 1024;
/// A table costs about as much as it saves in this many verifications.
const MIN_USE_COUNT: u32 = 8;
/// After this many valid signatures, each count is halved, and a key without a count is forgotten.
const PERIOD_LENGTH: u32 = 1 << 16;

/// Verifies signatures on any thread. Only a valid one leaves a trace.
#[derive(Debug, Default)]
pub(crate) struct ClientKeys(Mutex<Usage>);

#[derive(Debug, Default)]
struct Usage {
    keys: BTreeMap<PublicKey, KeyUsage>,
    /// The keys with `has_slot`.
    table_count: usize,
    period_use_count: u32,
}

#[derive(Debug, Default)]
struct KeyUsage {
    use_count: u32,
    /// Whether the key has a table, or a thread is computing it.
    has_slot: bool,
    table: Option<PreparedPublicKey>,
}

impl ClientKeys {
    /// Accepts exactly the signatures that [`PublicKey::verify_signature`] accepts.
    pub(crate) fn verify_signature(
        &self,
        key: &PublicKey,
        message: &[u8],
        signature: &Signature,
    ) -> keymend_crypto::Result<()> {
        let table = self.0.lock().keys.get(key).and_then(|usage| usage.table.clone());
        match table {
            Some(table) => table.verify_signature(message, signature)?,
            None => key.verify_signature(message, signature)?,
        }
        let needs_table = self.0.lock().record_use(*key);
        if needs_table {
            let table = PreparedPublicKey::new(key).ok();
            self.0.lock().keys.entry(*key).and_modify(|usage| usage.table = table);
        }
        Ok(())
    }
}

impl Usage {
    /// Returns whether `key` has just got a slot.
    fn record_use(&mut self, key: PublicKey) -> bool {
        self.period_use_count += 1;
        if self.period_use_count == PERIOD_LENGTH {
            self.start_period();
        }
        let usage = self.keys.entry(key).or_default();
        usage.use_count += 1;
        let gets_slot = !usage.has_slot
            && usage.use_count >= MIN_USE_COUNT
            && self.table_count < MAX_TABLE_COUNT;
        usage.has_slot |= gets_slot;
        self.table_count += usize::from(gets_slot);
        gets_slot
    }

    /// A full cache frees the tables of its keys that are far less busy than a key without one.
    fn start_period(&mut self) {
        let waiting = self.keys.values().filter(|usage| !usage.has_slot);
        let mut waiting_counts = Vec::from_iter(waiting.map(|usage| usage.use_count));
        waiting_counts.sort_unstable();
        self.keys.retain(|_, usage| {
            let is_outranked = usage.has_slot
                && waiting_counts.pop_if(|count| *count / 4 > usage.use_count).is_some();
            usage.use_count /= 2;
            usage.use_count > 0 && !is_outranked
        });
        self.table_count = self.keys.values().filter(|usage| usage.has_slot).count();
        self.period_use_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;

    use super::*;

    fn create_key(index: u32) -> PublicKey {
        PublicKey(crate::encoding::hash_parts("test", &[&index.to_be_bytes()]))
    }

    /// Returns how many tables `request_count` requests of `client_count` clients in turn build.
    fn count_new_tables(usage: &mut Usage, client_count: u32, request_count: u32) -> usize {
        let keys = Vec::from_iter((0..client_count).map(create_key));
        let requests = keys.iter().cycle().take(request_count as usize);
        requests.filter(|key| usage.record_use(**key)).count()
    }

    #[test]
    fn builds_each_table_once_for_any_number_of_clients() {
        for (client_count, expected_count) in [(300, 300), (1000, 1000), (3000, MAX_TABLE_COUNT)] {
            let table_count = count_new_tables(&mut Usage::default(), client_count, 500_000);
            assert_eq!(table_count, expected_count);
        }
    }

    #[test]
    fn busy_client_gets_a_table_of_a_full_cache_and_idle_ones_are_forgotten() {
        let (mut usage, busy) = (Usage::default(), PublicKey([1; 32]));
        count_new_tables(&mut usage, 2000, PERIOD_LENGTH);
        assert!((0..PERIOD_LENGTH + 10).any(|_| usage.record_use(busy)));
        (0..8 * PERIOD_LENGTH).for_each(|_| assert!(!usage.record_use(busy)));
        assert_eq!((usage.keys.len(), usage.table_count), (1, 1));
    }

    /// T4
    #[test]
    fn refuses_a_forged_signature_with_and_without_a_table() {
        let (keys, client) = (ClientKeys::default(), SigningKey::from_seed(&[2; 32]));
        let (key, signature) = (client.get_public_key(), client.sign_message(b"message"));
        assert!(keys.verify_signature(&key, b"other", &signature).is_err());
        assert!(keys.0.lock().keys.is_empty());
        for _ in 0..=MIN_USE_COUNT {
            keys.verify_signature(&key, b"message", &signature).unwrap();
            assert!(keys.verify_signature(&key, b"other", &signature).is_err());
        }
        assert!(keys.0.lock().keys[&key].table.is_some());
    }
}
