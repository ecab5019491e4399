//! The rushing adversary of a random run.

use keymend_crypto::dealing::deal_random_secret;
use keymend_protocol::encoding::hash_parts;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Simulation, note};
use crate::{RareState, RushedCreation, RushingDealer};

/// The chance per event that the adversary stops waiting for more honest messages.
const STEP_PROBABILITY: f64 = 0.03;

impl Simulation {
    /// In half of the runs, one Byzantine node rushes in every creation.
    pub(super) fn select_rushing_dealer(&mut self) {
        let node_id = self.draw_node(self.checker.byzantine).filter(|_| self.rng.random());
        self.interceptor.borrow_mut().rushing_dealer = node_id.map(RushingDealer::new);
    }

    pub(super) fn advance_rushing_dealer(&mut self) {
        let interceptor = self.interceptor.clone();
        let mut interceptor = interceptor.borrow_mut();
        let Some(dealer) = interceptor.rushing_dealer.as_mut() else { return };
        if !dealer.has_messages() || !self.rng.random_bool(STEP_PROBABILITY) {
            return;
        }
        note!(self, "the rushing dealer sends its next messages");
        dealer.send_messages(&mut self.cluster, |creation| {
            self.checker.coverage.mark(RareState::DealingRushed);
            let RushedCreation { dealing_id, curve, index, honest_dealings } = creation;
            let terms: Vec<_> =
                honest_dealings.iter().map(|public| public.get_constant_term().0).collect();
            let mut rng = ChaCha8Rng::from_seed(hash_parts("rushed", &[terms.as_flattened()]));
            self.checker.record_rushed_dealing(&terms);
            deal_random_secret(curve, &dealing_id.0, index, &mut rng)
        });
    }
}
