//! The halves that this node keeps as the sender of one peer's VOLEs (S10).

use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::ecdsa::{Round1Message, SenderVole, SetupId};

use super::halves::Halves;
use crate::Limits;
use crate::invariant::{InvariantResult, require_at_most};

/// S6: each kind of half has a limit that a correct peer stays within. Beyond it, the oldest is erased.
#[derive(Default)]
pub(super) struct SenderPool {
    /// These await their gadget seed. Each takes 7.3 KB in base 16.
    large: Halves<SenderVole>,
    compact: Halves<SenderVole>,
}

impl SenderPool {
    pub(super) fn is_empty(&self) -> bool {
        self.large.is_empty() && self.compact.is_empty()
    }

    pub(super) fn insert_half(&mut self, limits: &Limits, half: SenderVole) {
        let (setup, number) = (Arc::clone(half.get_setup()), half.get_number());
        self.large.insert_half(setup, number, half, get_large_capacity(limits));
    }

    /// Makes the half with `number` compact, unless it is already.
    pub(super) fn apply_gadget(
        &mut self,
        limits: &Limits,
        setup_id: SetupId,
        number: u64,
        seed: &[u8; 32],
    ) {
        let Some(mut half) = self.large.take_half(setup_id, number) else { return };
        half.apply_gadget(seed);
        let setup = Arc::clone(half.get_setup());
        self.compact.insert_half(setup, number, half, get_compact_capacity(limits));
    }

    /// S10: removes the half that `message` names, so that no second message can name it.
    pub(super) fn take_half(&mut self, message: &Round1Message) -> Option<SenderVole> {
        let Round1Message { setup_id, vole_number, .. } = *message;
        (self.compact.take_half(setup_id, vole_number))
            .or_else(|| self.large.take_half(setup_id, vole_number))
    }

    /// Returns the numbers from the one that `message` names up to the next half that exists.
    pub(super) fn find_missing_numbers(&self, message: &Round1Message) -> RangeInclusive<u64> {
        let Round1Message { setup_id, vole_number, .. } = *message;
        let next_numbers = [&self.large, &self.compact]
            .map(|halves| halves.find_next_number(setup_id, vole_number));
        let next_number = next_numbers.into_iter().flatten().min();
        vole_number..=next_number.map_or(u64::MAX, |number| number.saturating_sub(1))
    }

    pub(super) fn remove_destroyed(&mut self) {
        self.large.remove_destroyed();
        self.compact.remove_destroyed();
    }

    pub(super) fn check_invariants(&self, limits: &Limits) -> InvariantResult {
        require_at_most("a peer's large half count", self.large.len(), get_large_capacity(limits))?;
        let compact_count = self.compact.len();
        require_at_most("a peer's compact half count", compact_count, get_compact_capacity(limits))
    }
}

/// Covers the receiver's unfinished refills of all urgencies, whose seeds follow with its next request.
fn get_large_capacity(limits: &Limits) -> usize {
    limits.voles_per_peer + 2 * Limits::default().voles_per_peer
}

/// Covers the receiver's pools of a setup and of its replacement, and the halves that its sessions
/// have taken and not yet named.
fn get_compact_capacity(limits: &Limits) -> usize {
    2 * limits.voles_per_peer + limits.surplus_voles_per_peer + Limits::default().ecdsa_sessions
}
