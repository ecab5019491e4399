//! Finds the nonce of a new payment, and closes the gaps that would keep the chain from mining it.

use std::time::{Duration, Instant};

use alloy_primitives::U256;
use keymend_wallet::Wallet;
use keymend_wallet::ethereum::Quantity;
use serde_json::json;

use super::{Chain, Claim, Signer};
use crate::ethereum_rpc::call::Call;
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{CallerState, Entry, Status};
use crate::ethereum_rpc::node::Outcome;

/// The age at which a transaction that the node's pending count lacks is sent again.
const RESEND_DELAY: Duration = Duration::from_secs(2);

impl Signer {
    /// Returns the lowest free nonce, after sending the payments below it that the node may lack.
    ///
    /// It fails unless the node then has each of their nonces, since a gap holds up all later ones.
    pub(super) async fn find_next_nonce(&self, wallet: &Wallet, chain: &Chain) -> Result<u64> {
        let mut nonce = chain.node.fetch_pending_count(self.address).await?;
        let count = chain.history.lock_history().record_count(nonce);
        // The node can lack an accepted payment only if it has lacked all before it.
        let mut may_be_dropped = true;
        loop {
            nonce = chain.history.lock_history().skip_foreign_nonces(nonce, count);
            let Some(entry) = chain.history.lock_history().get_owner(nonce) else {
                return Ok(nonce);
            };
            may_be_dropped &= entry.sent_at.is_none_or(|time| time.elapsed() > RESEND_DELAY);
            if may_be_dropped || entry.blocking_since.is_some() || entry.status == Status::Unknown {
                match chain.resend_payment(nonce, &entry).await {
                    Ok(is_new) => may_be_dropped &= is_new,
                    Err(problem) => {
                        self.unblock_nonce(wallet, chain, nonce, &entry, problem).await?
                    }
                }
            }
            nonce += 1;
        }
    }

    /// Cancels the payment of `entry` if no node has ever accepted one with `nonce`, and its resends
    /// have failed for the client's timeout. Either can then be mined, and no other payment is lost.
    async fn unblock_nonce(
        &self,
        wallet: &Wallet,
        chain: &Chain,
        nonce: u64,
        Entry { payment, blocking_since, .. }: &Entry,
        problem: RpcError,
    ) -> Result<()> {
        let is_overdue =
            blocking_since.is_some_and(|time| time.elapsed() > wallet.get_client().get_timeout());
        let may_cancel = {
            let mut history = chain.history.lock_history();
            if is_overdue || blocking_since.is_none() {
                history.update_entry(nonce, payment, |e| e.blocking_since = Some(Instant::now()));
            }
            history.get_entries(nonce).iter().all(|entry| entry.status == Status::Unknown)
        };
        let mut problem = problem.get_message().to_owned();
        let is_cancellation = payment.call_id == payment.call_id.get_cancellation_id();
        if is_overdue && may_cancel && !is_cancellation {
            match self.cancel_payment(wallet, chain, nonce).await {
                Ok(()) => return Ok(()),
                Err(error) => {
                    problem += &format!("; its cancellation failed: {}", error.get_message())
                }
            }
        }
        Err(RpcError::nonce_blocked(nonce, payment.compute_hash(), &problem))
    }

    async fn cancel_payment(&self, wallet: &Wallet, chain: &Chain, nonce: u64) -> Result<()> {
        let mut call =
            Call::from_json(json!({ "from": self.address, "to": self.address, "nonce": nonce }))?;
        chain.node.fill_request(&mut call.request).await?;
        if let Claim::Send(payment) = self.sign_and_claim(wallet, chain, nonce, &mut call).await? {
            let outcome = chain.save_and_send(nonce, &payment).await;
            chain.record_outcome(nonce, &payment, outcome, true).await.1?;
        }
        Ok(())
    }
}

impl Chain {
    /// Fails unless the node has a transaction with `nonce`. Returns whether it lacked one before.
    ///
    /// The history counts no resend: with no call open, `entry` has a transmission that counts for good.
    async fn resend_payment(&self, nonce: u64, entry: &Entry) -> Result<bool> {
        let Entry { payment, caller_state, node_hash, .. } = entry;
        if *caller_state == CallerState::Unanswered {
            let mark_orphan = |entry: &mut Entry| entry.caller_state = CallerState::Orphaned;
            self.history.lock_history().update_entry(nonce, payment, mark_orphan);
            self.history.save_nonce(nonce).await?;
        }
        // The other node can have been a fork for tests, with this chain's ID and genesis block.
        let outcome = match *node_hash == self.node.compute_hash() {
            true => self.node.send_payment(payment).await,
            false if self.node.has_transaction(payment.compute_hash()).await? => {
                Outcome::Accepted { is_new: true }
            }
            false => Outcome::Unknown(format!(
                "it was sent to another --ethereum-rpc, so only a repetition of its call or \
                 eth_sendRawTransaction with {} sends it",
                payment.signed
            )),
        };
        let (status, is_new) = match outcome {
            Outcome::Accepted { is_new } => (Status::Accepted, is_new),
            Outcome::NonceUsed(_) => (Status::Unknown, false),
            Outcome::Refused(error) => return Err(error),
            Outcome::Unknown(problem) => return Err(RpcError::unavailable(problem)),
        };
        self.history.lock_history().raise_status(nonce, payment, status);
        if status > entry.status {
            self.history.save_nonce(nonce).await?;
        }
        Ok(is_new)
    }

    /// Fails if the new `call` equals an orphaned payment, whose repetition it then becomes.
    ///
    /// Its caller has had no answer and can have looked for the payment before the resend.
    pub(super) async fn check_orphans(&self, call: &mut Call) -> Result<()> {
        let orphan = self.history.lock_history().find_orphan(call.compute_effect_hash());
        let Some((nonce, payment)) = orphan else { return Ok(()) };
        let mark_answered = |entry: &mut Entry| entry.caller_state = CallerState::Answered;
        self.history.lock_history().update_entry(nonce, &payment, mark_answered);
        let hash = payment.compute_hash();
        call.request.nonce = Some(Quantity(U256::from(nonce)));
        call.record_attempt(payment.digest, Some(payment));
        // After a failure, a later process reports the payment once more.
        drop(self.history.save_nonce(nonce).await);
        let owner = format!("the equal transaction {hash}, whose call got no answer");
        Err(RpcError::nonce_used(nonce, owner).with_data("transaction_id", json!(hash)))
    }
}
