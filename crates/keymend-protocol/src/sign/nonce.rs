//! The messages that keep the nonce pools filled, so that FROST takes one round trip (S2).

use std::time::Duration;

use keymend_crypto::Curve;
use keymend_crypto::frost::{NonceCommitment, generate_nonces};

use super::SignMessage;
use super::pool::CommitmentPool;
use crate::entropy::Purpose;
use crate::{Node, NodeId};

const NONCE_COST: Duration = Duration::from_micros(20);
/// Keeps a job below 1 ms, and lets several threads share a large request.
const NONCES_PER_JOB: usize = 32;

impl Node {
    pub(super) fn get_commitment_pool(
        &mut self,
        signer: NodeId,
        curve: Curve,
    ) -> &mut CommitmentPool {
        &mut self.get_peer(signer).process.commitments[curve as usize]
    }

    /// Requests commitments from `signer` if the pool is below its demand.
    pub(super) fn replenish_commitments(&mut self, signer: NodeId, curve: Curve) {
        let (now, timeout) = (self.get_now(), self.get_refill_timeout(signer));
        if let Some(count) = self.get_commitment_pool(signer, curve).plan_refill(now, timeout) {
            let count = u16::try_from(count).expect("a pool holds fewer than 65,536 commitments");
            self.send_request(signer, SignMessage::NonceRequest { curve, count });
        }
    }

    /// Generates nonces that only `coordinator` can use, and sends it their commitments.
    pub(super) fn issue_nonces(&mut self, coordinator: NodeId, curve: Curve, count: u16) {
        let process = &mut self.get_peer(coordinator).process;
        let serial = process.serial;
        let total = process.nonces[curve as usize].reserve_nonces(count.into());
        for offset in (0..total).step_by(NONCES_PER_JOB) {
            let count = NONCES_PER_JOB.min(total - offset);
            let entropy = self.entropy.clone();
            self.compute_for_signing(
                NONCE_COST * count as u32,
                move || {
                    let mut rng = entropy.create_generator(Purpose::FrostNonces);
                    generate_nonces(curve, count, &mut rng).into_iter().unzip()
                },
                move |node, (nonces, commitments)| {
                    let process = &mut node.get_peer(coordinator).process;
                    if process.serial == serial {
                        let first_id = process.nonces[curve as usize].insert_nonces(nonces);
                        node.send(
                            coordinator,
                            SignMessage::Nonces { curve, first_id, commitments },
                        );
                    }
                },
            );
        }
    }

    /// Stores commitments of `signer`, and continues the requests that waited for them.
    pub(super) fn accept_commitments(
        &mut self,
        signer: NodeId,
        curve: Curve,
        first_id: u64,
        commitments: Vec<NonceCommitment>,
    ) {
        let (now, timeout) = (self.get_now(), self.get_refill_timeout(signer));
        let pool = self.get_commitment_pool(signer, curve);
        pool.insert_commitments(now, timeout, first_id, commitments);
        while let Some(signing_id) = self.get_commitment_pool(signer, curve).pop_waiter() {
            self.resume_coordination(signing_id);
        }
    }

    fn get_refill_timeout(&mut self, signer: NodeId) -> Duration {
        let now = self.get_now();
        2 * self.get_peer(signer).health.get_timeout(now)
    }
}
