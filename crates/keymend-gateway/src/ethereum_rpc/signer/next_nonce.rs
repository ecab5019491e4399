//! Finds the nonce of a new payment, and closes the gaps that would keep the chain from mining it.

use std::time::Duration;

use alloy_primitives::B256;

use super::Chain;
use crate::ethereum_rpc::call::hash_effect;
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Entry, Status};
use crate::ethereum_rpc::history_file::Reservation;
use crate::ethereum_rpc::node::Outcome;

/// The age at which a transaction that the node's pending count lacks is sent again.
const RESEND_DELAY: Duration = Duration::from_secs(2);

impl Chain {
    /// Returns the lowest free nonce, after sending the payments below it that the node may lack.
    ///
    /// It fails unless the node then has each of their nonces, since a gap holds up all later ones.
    pub(super) async fn find_next_nonce(&self) -> Result<u64> {
        let mut nonce = self.node.fetch_pending_count(self.account_id.address).await?;
        let count = self.history.lock().record_count(nonce);
        // The node can lack an accepted payment only if it has lacked all before it.
        let mut may_be_dropped = true;
        loop {
            nonce = self.history.lock().skip_foreign_nonces(nonce, count);
            let owner = self.history.lock().get_owner(nonce);
            if let Some(entry) = owner {
                may_be_dropped &= entry.sent_at.elapsed() > RESEND_DELAY;
                if may_be_dropped || entry.is_blocking || entry.status == Status::Unknown {
                    may_be_dropped &= self.resend_payment(nonce, &entry).await?;
                }
            } else {
                match self.check_reservation(nonce).await? {
                    Some((_, true)) => drop(self.history.lock().record_count(nonce + 1)),
                    Some((Reservation { hash, is_acknowledged: false, .. }, false)) => {
                        return Err(RpcError::nonce_reserved(nonce, hash));
                    }
                    // The node has dropped an acknowledged payment, or that was on another chain.
                    _ => return Ok(nonce),
                }
            }
            nonce += 1;
        }
    }

    /// Returns the history file's row for `nonce`, and whether the node has its transaction.
    pub(super) async fn check_reservation(
        &self,
        nonce: u64,
    ) -> Result<Option<(Reservation, bool)>> {
        let Some(reservation) = self.read_reservation(nonce).await? else { return Ok(None) };
        let has_transaction = self.node.has_transaction(reservation.hash).await?;
        Ok(Some((reservation, has_transaction)))
    }

    /// Fails if only the history file knows `nonce`, for a pending transaction with another effect.
    pub(super) async fn check_replacement(&self, nonce: u64, effect_hash: B256) -> Result<()> {
        if self.history.lock().get_entries(nonce).is_empty()
            && let Some(Reservation { hash, .. }) = self.read_reservation(nonce).await?
            && let Some(pending) = self.node.fetch_pending_effect(hash).await?
            && hash_effect(&pending) != effect_hash
        {
            return Err(RpcError::nonce_taken(nonce, hash));
        }
        Ok(())
    }

    async fn read_reservation(&self, nonce: u64) -> Result<Option<Reservation>> {
        self.file.read_reservation(self.account_id, nonce).await.map_err(|error| {
            RpcError::unavailable(format!(
                "cannot read the gateway's --history-file: {error}; repair it, or delete it and \
                 restart once the account's payments are mined"
            ))
        })
    }

    /// Fails unless the node has a transaction with `nonce`. Returns whether it may have lacked one before.
    ///
    /// The history counts no resend: with no call open, `entry` has a transmission that counts for good.
    async fn resend_payment(&self, nonce: u64, entry: &Entry) -> Result<bool> {
        let (payment, hash) = (&entry.payment, entry.payment.compute_hash());
        let outcome = match entry.may_resend() {
            true => self.node.send_payment(payment).await,
            false if self.node.has_transaction(hash).await? => Outcome::Accepted { is_new: false },
            // The caller can have looked for the payment in vain, and made a new call.
            false => Outcome::Unknown("this process has told no caller that it resends it".into()),
        };
        let mut history = self.history.lock();
        let problem = match outcome {
            Outcome::Accepted { is_new } => {
                history.raise_status(nonce, payment, Status::Accepted);
                return Ok(is_new);
            }
            Outcome::NonceUsed(_) => {
                history.raise_status(nonce, payment, Status::Unknown);
                return Ok(false);
            }
            Outcome::Refused(error) => error.get_message().into(),
            Outcome::Unknown(problem) => problem,
        };
        history.update_entry(nonce, payment, |entry| entry.is_blocking = true);
        Err(RpcError::nonce_blocked(nonce, hash, &problem))
    }
}
