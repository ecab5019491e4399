//! The messages that keep the nonce pools filled, so that FROST takes one round trip (S2).

use std::time::Duration;

use keymend_crypto::Curve;
use keymend_crypto::frost::{Nonce, NonceCommitment, generate_nonces};

use super::pool::CommitmentPool;
use super::{SchemeResult, Schemes};
use crate::entropy::Purpose;
use crate::limits::MAX_SECRET_AGE;
use crate::sign::SignMessage;
use crate::{Context, NodeId};

const NONCE_COST: Duration = Duration::from_micros(20);
/// Keeps a job below 1 ms, and lets several threads share a large request.
const NONCES_PER_JOB: usize = 32;
/// The first peer format with [`SignMessage::NoncesErased`]. An earlier one learns it from a refusal.
const MIN_ERASURE_FORMAT: u8 = 8;

/// New nonces for `coordinator`, whose process state had `serial` when it requested them.
pub(crate) struct NonceBatch {
    coordinator: NodeId,
    curve: Curve,
    serial: u64,
    nonces: Vec<Nonce>,
    commitments: Vec<NonceCommitment>,
}

impl Schemes {
    pub(super) fn get_or_insert_commitment_pool(
        &mut self,
        signer: NodeId,
        curve: Curve,
    ) -> &mut CommitmentPool {
        &mut self.get_or_insert_peer(signer).process.commitments[curve as usize]
    }

    /// Requests commitments from `signer` if the pool is below its demand.
    pub(super) fn replenish_commitments(
        &mut self,
        context: &mut Context,
        signer: NodeId,
        curve: Curve,
    ) {
        let (now, timeout) = (context.get_now(), self.get_refill_timeout(context, signer));
        if let Some(count) =
            self.get_or_insert_commitment_pool(signer, curve).plan_refill(now, timeout)
        {
            let count = u16::try_from(count).expect("a pool holds fewer than 65,536 commitments");
            context.send_request(signer, SignMessage::NonceRequest { curve, count });
        }
    }

    /// Generates nonces that only `coordinator` can use, and sends it their commitments.
    pub(super) fn issue_nonces(
        &mut self,
        context: &mut Context,
        coordinator: NodeId,
        curve: Curve,
        count: u16,
    ) {
        let process = &mut self.get_or_insert_peer(coordinator).process;
        let serial = process.serial;
        let total = process.nonces[curve as usize].reserve_nonces(count.into());
        for offset in (0..total).step_by(NONCES_PER_JOB) {
            let count = NONCES_PER_JOB.min(total - offset);
            let entropy = context.entropy.clone();
            self.start_signing_job(context, NONCE_COST * count as u32, move || {
                let mut rng = entropy.create_generator(Purpose::FrostNonces);
                let (nonces, commitments) =
                    generate_nonces(curve, count, &mut rng).into_iter().unzip();
                SchemeResult::Nonces(NonceBatch { coordinator, curve, serial, nonces, commitments })
            });
        }
    }

    pub(super) fn send_commitments(&mut self, context: &mut Context, batch: NonceBatch) {
        let NonceBatch { coordinator, curve, serial, nonces, commitments } = batch;
        let process = &mut self.get_or_insert_peer(coordinator).process;
        if process.serial == serial {
            let first_id = process.nonces[curve as usize].insert_nonces(context.get_now(), nonces);
            context.send_message(coordinator, SignMessage::Nonces { curve, first_id, commitments });
        }
    }

    /// S9: erases the old nonces before a refresh. With a stolen one, a signature share discloses the
    /// new share. A pool that is in use has none.
    pub(crate) fn erase_old_nonces(&mut self, context: &mut Context, curve: Curve) {
        for (coordinator, peer) in &mut self.peers {
            let pool = &mut peer.process.nonces[curve as usize];
            if let Some(next_id) = pool.evict_old_nonces(context.get_now(), MAX_SECRET_AGE)
                && (*coordinator == context.id
                    || context.links.get_format(*coordinator) >= Some(MIN_ERASURE_FORMAT))
            {
                context.send_message(*coordinator, SignMessage::NoncesErased { curve, next_id });
            }
        }
    }

    /// Stores commitments of `signer`, and continues the requests that waited for them.
    pub(super) fn accept_commitments(
        &mut self,
        context: &mut Context,
        signer: NodeId,
        curve: Curve,
        first_id: u64,
        commitments: Vec<NonceCommitment>,
    ) {
        let (now, timeout) = (context.get_now(), self.get_refill_timeout(context, signer));
        let pool = self.get_or_insert_commitment_pool(signer, curve);
        pool.insert_commitments(now, timeout, first_id, commitments);
        self.refilled_pools.insert((signer, curve));
    }

    /// Returns one waiting request at a time, because each consumes a commitment when it continues.
    pub(super) fn pop_nonce_waiter(&mut self) -> Option<u64> {
        while let Some(&(signer, curve)) = self.refilled_pools.first() {
            if let Some(signing_id) = self.get_or_insert_commitment_pool(signer, curve).pop_waiter()
            {
                return Some(signing_id);
            }
            self.refilled_pools.pop_first();
        }
        None
    }

    fn get_refill_timeout(&mut self, context: &mut Context, signer: NodeId) -> Duration {
        let now = context.get_now();
        2 * context.get_health(signer).get_timeout(now)
    }
}
