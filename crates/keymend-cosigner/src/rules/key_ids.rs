//! The `keys` of a rule. A key ID has no checksum, so only a request can reveal a mistyped one.

use std::collections::{BTreeSet, HashMap};

use keymend_types::KeyId;

/// The fingerprints of two keys are random, and agree in 16 of 24 bytes with probability 2^-108.
const MAX_MISTYPED_BYTE_COUNT: usize = 8;

#[derive(Debug)]
pub(crate) struct KeyIds {
    pub(crate) ids: BTreeSet<KeyId>,
    /// By the last 16 bytes, which a mistyped seed leaves intact.
    ids_by_suffix: HashMap<[u8; 16], KeyId>,
}

impl KeyIds {
    pub(super) fn new(ids: BTreeSet<KeyId>) -> Self {
        Self { ids_by_suffix: ids.iter().map(|id| (get_suffix(id), *id)).collect(), ids }
    }

    /// Returns a listed ID that has the first or last 16 bytes of the unlisted `key_id`, and most others.
    pub(crate) fn find_mistyped_id(&self, key_id: &KeyId) -> Option<&KeyId> {
        let [start, end] = [0, 0xff].map(|byte| KeyId::new(key_id.get_seed(), [byte; 24]));
        let mut candidates =
            self.ids.range(start..=end).chain(self.ids_by_suffix.get(&get_suffix(key_id)));
        let is_similar = |id: &&KeyId| {
            id.0.iter().zip(&key_id.0).filter(|(a, b)| a != b).count() <= MAX_MISTYPED_BYTE_COUNT
        };
        candidates.find(is_similar).filter(|_| !self.ids.contains(key_id))
    }
}

fn get_suffix(key_id: &KeyId) -> [u8; 16] {
    *key_id.0.last_chunk().expect("a key ID has 40 bytes")
}
