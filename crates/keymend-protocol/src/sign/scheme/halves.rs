//! One side's halves of the VOLEs with one peer, by setup and number.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::ecdsa::{PairSetup, SetupId};

/// Both nodes order their halves alike: the earlier setup first, and then by number.
pub(super) struct Halves<T>(Vec<(Arc<PairSetup>, BTreeMap<u64, T>)>);

impl<T> Default for Halves<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Halves<T> {
    pub(super) fn len(&self) -> usize {
        self.0.iter().map(|(_, halves)| halves.len()).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn count_halves(&self, setup_id: SetupId) -> usize {
        self.find_halves(setup_id).map_or(0, BTreeMap::len)
    }

    /// Returns the lowest number of a half that is at least `number`.
    pub(super) fn find_next_number(&self, setup_id: SetupId, number: u64) -> Option<u64> {
        Some(*self.find_halves(setup_id)?.range(number..).next()?.0)
    }

    /// Erases `half` if its setup is destroyed, and the oldest one beyond `capacity`.
    pub(super) fn insert_half(
        &mut self,
        setup: Arc<PairSetup>,
        number: u64,
        half: T,
        capacity: usize,
    ) {
        match self.find_halves_mut(setup.get_id()) {
            Some(halves) => drop(halves.insert(number, half)),
            None => self.0.push((setup, BTreeMap::from([(number, half)]))),
        }
        self.remove_destroyed();
        if self.len() > capacity {
            self.take_oldest();
        }
    }

    pub(super) fn take_oldest(&mut self) -> Option<T> {
        self.0.iter_mut().find_map(|(_, halves)| Some(halves.pop_first()?.1))
    }

    pub(super) fn take_half(&mut self, setup_id: SetupId, number: u64) -> Option<T> {
        self.find_halves_mut(setup_id)?.remove(&number)
    }

    pub(super) fn remove_range(&mut self, setup_id: SetupId, numbers: RangeInclusive<u64>) {
        if let Some(halves) = self.find_halves_mut(setup_id).filter(|_| !numbers.is_empty()) {
            halves.extract_if(numbers, |_, _| true).for_each(drop);
        }
    }

    pub(super) fn retain_setup(&mut self, setup_id: SetupId) {
        self.0.retain(|(setup, _)| setup.get_id() == setup_id);
    }

    /// S10: erases the halves of destroyed setups.
    pub(super) fn remove_destroyed(&mut self) {
        self.0.retain(|(setup, _)| !setup.is_destroyed());
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    fn find_halves(&self, setup_id: SetupId) -> Option<&BTreeMap<u64, T>> {
        Some(&self.0.iter().find(|(setup, _)| setup.get_id() == setup_id)?.1)
    }

    fn find_halves_mut(&mut self, setup_id: SetupId) -> Option<&mut BTreeMap<u64, T>> {
        Some(&mut self.0.iter_mut().find(|(setup, _)| setup.get_id() == setup_id)?.1)
    }
}
