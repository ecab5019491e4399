//! Gives each `eth_sendTransaction` of one account a nonce, and pays it at most once.
//!
//! A call is bound to a nonce once it is signed or waits for people. From then on, each error has
//! that nonce, and the call can never get another one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use keymend_http::StopToken;
use keymend_wallet::ethereum::Quantity;
use keymend_wallet::{Account, Error, SignedTransaction, Wallet};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::call::{Attempt, Call};
use super::error::{INVALID_PARAMS, Result, RpcError, run_until_stopped};
use super::history::{Entry, History, Payment, Status};
use super::node::{EthereumNode, Outcome};

/// The time for the node's pending count to include the last sends of the previous process.
const START_DELAY: Duration = Duration::from_secs(3);
/// The age at which a transaction that the node's pending count lacks is sent again.
const RESEND_DELAY: Duration = Duration::from_secs(2);
/// How long a transmission may continue after a stop signal. It must end before the server does.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// Either guard of [`Signer::nonce_lock`].
type NonceGuard = Box<dyn Send>;

#[derive(Debug)]
pub(super) struct Signer {
    pub(super) address: Address,
    pub(super) account: Account,
    /// Held until the node has answered: exclusively by a call that takes the next nonce.
    nonce_lock: Arc<RwLock<()>>,
    history: Mutex<History>,
    ready_at: Instant,
    /// When a holder of `nonce_lock` last got a signature or a decision.
    progressed_at: Mutex<Instant>,
}

/// What a call may do with its nonce.
enum Claim {
    NeedsSignature,
    /// The history has the payment. `is_new` is false if an earlier transmission can still arrive.
    Send {
        payment: Payment,
        is_new: bool,
    },
    Accepted(B256),
}

impl Signer {
    pub(super) fn new(address: Address, account: Account) -> Self {
        Self {
            address,
            account,
            nonce_lock: Arc::default(),
            history: Mutex::default(),
            ready_at: Instant::now() + START_DELAY,
            progressed_at: Mutex::new(Instant::now()),
        }
    }

    /// Executes `eth_signTransaction`, which reserves no nonce.
    pub(super) async fn sign_transaction(
        &self,
        wallet: &Wallet,
        node: Option<&EthereumNode>,
        call: &mut Call,
    ) -> Result<Value> {
        if let Some(node) = node.filter(|_| !call.request.is_complete()) {
            node.fill_request(&mut call.request).await?;
            if call.request.nonce.is_none() {
                let _guard = self.lock_nonces(wallet, true).await?;
                call.request.nonce = Some(Quantity(U256::from(self.find_next_nonce(node).await?)));
            }
        }
        Ok(self.request_signature(wallet, call).await?.encode_text().into())
    }

    /// Executes `eth_sendTransaction`. Once `call` is signed, neither `stop` nor a drop abandons it.
    pub(super) async fn send_transaction(
        self: Arc<Self>,
        wallet: &Wallet,
        node: &EthereumNode,
        stop: &StopToken,
        call: &mut Call,
    ) -> Result<B256> {
        let (guard, nonce, claim) =
            run_until_stopped(stop, self.prepare_call(wallet, node, call)).await?;
        let (payment, is_new) = match claim {
            Claim::Send { payment, is_new } => (payment, is_new),
            Claim::Accepted(hash) => return Ok(hash),
            Claim::NeedsSignature => unreachable!("prepare_call signs"),
        };
        (call.id, call.signed) = (payment.call_id, Some(payment.signed.clone()));
        let (node, stop) = (node.clone(), stop.clone());
        let transmission = tokio::spawn(async move {
            let _guard = guard;
            let outcome = tokio::select! {
                outcome = node.send_payment(&payment, is_new) => outcome,
                () = async { stop.cancelled().await; sleep(STOP_TIMEOUT).await } => {
                    Outcome::Unknown("the gateway stops, and the Ethereum node has not answered".into())
                }
            };
            self.record_outcome(nonce, &payment, is_new, outcome)
        });
        let (is_refused, result) = transmission.await.expect("it neither panics nor is aborted");
        call.is_refused = is_refused;
        result
    }

    async fn prepare_call(
        &self,
        wallet: &Wallet,
        node: &EthereumNode,
        call: &mut Call,
    ) -> Result<(NonceGuard, u64, Claim)> {
        node.fill_request(&mut call.request).await?;
        if call.request.nonce.is_none() || call.previous_attempt.is_some() {
            sleep_until(self.ready_at).await;
        }
        let guard = self.lock_nonces(wallet, call.request.nonce.is_none()).await?;
        let nonce = match call.request.nonce {
            Some(Quantity(nonce)) => nonce.try_into().map_err(|_| {
                RpcError::new(INVALID_PARAMS, format!("nonce {nonce} is too large"))
            })?,
            None => self.find_next_nonce(node).await?,
        };
        call.request.nonce = Some(Quantity(U256::from(nonce)));
        if call.previous_attempt.is_some()
            && let Some(hash) = self.check_repetition(node, nonce, call).await?
        {
            return Ok((guard, nonce, Claim::Accepted(hash)));
        }
        let mut is_new = false;
        // Another call with this nonce can finish while this one is signed.
        loop {
            match self.claim_nonce(nonce, call, is_new) {
                Ok(Claim::NeedsSignature) => {
                    call.signed = Some(self.request_signature(wallet, call).await?.bytes.into());
                    is_new = true;
                }
                Ok(claim) => return Ok((guard, nonce, claim)),
                Err(error) => {
                    call.signed.take_if(|_| is_new);
                    return Err(error);
                }
            }
        }
    }

    /// Fails once no holder of the lock has made progress within the client's timeout.
    async fn lock_nonces(&self, wallet: &Wallet, is_exclusive: bool) -> Result<NonceGuard> {
        let (lock, timeout) = (self.nonce_lock.clone(), wallet.get_client().get_timeout());
        let mut acquisition = pin!(async {
            match is_exclusive {
                true => Box::new(lock.write_owned().await) as NonceGuard,
                false => Box::new(lock.read_owned().await),
            }
        });
        let mut deadline = Instant::now() + timeout;
        while deadline > Instant::now() {
            match timeout_at(deadline, &mut acquisition).await {
                Ok(guard) => return Ok(guard),
                Err(_) => deadline = *self.progressed_at.lock() + timeout,
            }
        }
        Err(RpcError::unavailable(format!(
            "the earlier transactions of {} were not signed and sent within the timeout",
            self.address
        )))
    }

    async fn request_signature(&self, wallet: &Wallet, call: &Call) -> Result<SignedTransaction> {
        let transaction = call.request.build_transaction()?;
        let result =
            wallet.sign_transaction(std::slice::from_ref(&self.account), &transaction).await;
        let is_outage =
            |error: &Error| error.is_retryable() && !matches!(error, Error::ApprovalPending { .. });
        if !result.as_ref().is_err_and(is_outage) {
            *self.progressed_at.lock() = Instant::now();
        }
        Ok(result?)
    }

    /// Returns the lowest free nonce, after sending the payments below it that the node may lack.
    ///
    /// It fails unless the node then has each of their nonces, since a gap holds up all later ones.
    async fn find_next_nonce(&self, node: &EthereumNode) -> Result<u64> {
        let mut nonce = node.fetch_pending_count(self.address).await?;
        let count = self.history.lock().record_count(nonce);
        // The node can lack an accepted payment only if it has lacked all before it.
        let mut may_be_dropped = true;
        loop {
            nonce = self.history.lock().skip_foreign_nonces(nonce, count);
            let Some(Entry { payment, status, sent_at, is_blocking, .. }) =
                self.history.lock().get_entry(nonce).cloned()
            else {
                return Ok(nonce);
            };
            may_be_dropped &= sent_at.elapsed() > RESEND_DELAY;
            if may_be_dropped || is_blocking || status == Status::Unknown {
                let outcome = node.send_payment(&payment, false).await;
                may_be_dropped &= matches!(outcome, Outcome::Accepted { is_new: true });
                let (mut history, hash) = (self.history.lock(), payment.compute_hash());
                match outcome {
                    Outcome::Accepted { .. } => {
                        history.raise_status(nonce, &payment, Status::Accepted);
                    }
                    Outcome::Refused(_) => unreachable!("only a new transaction is refused"),
                    Outcome::Unknown(problem) => {
                        history.mark_blocking(nonce, &payment);
                        return Err(RpcError::nonce_blocked(nonce, hash, &problem));
                    }
                    Outcome::NonceUsed(_) => history.raise_status(nonce, &payment, status),
                }
            }
            nonce += 1;
        }
    }

    /// Asks the node about the previous attempt of `call`. Returns its hash if that pays `call`.
    async fn check_repetition(
        &self,
        node: &EthereumNode,
        nonce: u64,
        call: &Call,
    ) -> Result<Option<B256>> {
        let get_owner = || Some(self.history.lock().get_entry(nonce)?.payment.clone());
        let previous_hash = call.previous_attempt.as_ref().and_then(Attempt::compute_hash);
        if let Some(owner) = get_owner().filter(|owner| owner.call_id == call.id) {
            // The chain can have mined either of a transaction and its replacement.
            let owner_hash = owner.compute_hash();
            let has_same_effect = owner.effect_hash == call.compute_effect_hash();
            return match previous_hash.filter(|hash| call.is_repetition && *hash != owner_hash) {
                Some(hash) if node.is_mined(hash).await? => Ok(Some(hash)),
                Some(_) if has_same_effect && node.is_mined(owner_hash).await? => {
                    Ok(Some(owner_hash))
                }
                _ => Ok(None),
            };
        }
        let count = node.fetch_pending_count(self.address).await?;
        let is_used = nonce < self.history.lock().record_count(count);
        if let Some(hash) = previous_hash
            && is_used
            && node.has_transaction(hash).await?
        {
            return match call.is_repetition {
                true => Ok(Some(hash)),
                // A changed object may replace its own transaction.
                false if get_owner().is_none() => Ok(None),
                false => {
                    Err(RpcError::nonce_used(nonce, format!("this call's transaction {hash}")))
                }
            };
        }
        match is_used && get_owner().is_none() {
            true => {
                Err(RpcError::nonce_used(nonce, "a transaction that the gateway does not know"))
            }
            false => Ok(None),
        }
    }

    /// Compares `call` with the payment that has `nonce`, and records it if it is signed.
    fn claim_nonce(&self, nonce: u64, call: &Call, is_new: bool) -> Result<Claim> {
        let mut history = self.history.lock();
        let (mut new_payment, digest) = (call.build_payment()?, call.compute_digest()?);
        if let Some(Entry { payment, status, .. }) = history.get_entry(nonce).cloned() {
            let hash = payment.compute_hash();
            let has_same_effect = payment.effect_hash == call.compute_effect_hash();
            if call.previous_attempt.is_some() && payment.call_id != call.id {
                // Two calls are distinct payments if the gateway has chosen both nonces.
                let may_be_paid =
                    has_same_effect && (payment.call_id.has_own_nonce() || call.id.has_own_nonce());
                return Err(match may_be_paid {
                    true => RpcError::nonce_used(nonce, format!("the equal transaction {hash}")),
                    false => RpcError::nonce_taken(nonce, hash),
                });
            }
            // A fee increase has the ID of the payment that it replaces, which does not answer it.
            let is_same_call = payment.digest == digest
                || (call.is_repetition && has_same_effect && !call.has_higher_fee(&payment));
            match (is_same_call, status) {
                (true, Status::Unknown) => {
                    history.mark_retransmitted(nonce, &payment);
                    return Ok(Claim::Send { payment, is_new: false });
                }
                // This can be a second withdrawal with equal fields.
                (true, Status::Acknowledged) if !call.is_repetition => {
                    let error =
                        RpcError::nonce_used(nonce, format!("the equal transaction {hash}"));
                    return Err(error.with_data("transaction_id", json!(hash)));
                }
                (true, _) => {
                    history.acknowledge_payment(nonce, &payment);
                    return Ok(Claim::Accepted(hash));
                }
                // The caller raises the fee, so a repetition of the first call is paid by this one.
                (false, _) if has_same_effect => {
                    new_payment =
                        new_payment.map(|new| Payment { call_id: payment.call_id, ..new });
                }
                // The caller cancels the payment.
                (false, _) if !call.is_repetition && call.request.to == Some(self.address) => {}
                (false, _) => return Err(RpcError::nonce_taken(nonce, hash)),
            }
        }
        let Some(payment) = new_payment else { return Ok(Claim::NeedsSignature) };
        history.insert_payment(nonce, payment.clone());
        Ok(Claim::Send { payment, is_new: is_new || call.is_refused })
    }

    /// Returns whether the node has refused every transmission of `payment`, and the call's result.
    fn record_outcome(
        &self,
        nonce: u64,
        payment: &Payment,
        is_new: bool,
        outcome: Outcome,
    ) -> (bool, Result<B256>) {
        let mut history = self.history.lock();
        let is_new = is_new && !history.is_retransmitted(nonce, payment);
        let outcome = match outcome {
            Outcome::Refused(error) if !is_new => Outcome::Unknown(error.get_message().into()),
            outcome => outcome,
        };
        let is_refused = matches!(outcome, Outcome::Refused(_));
        let result = match outcome {
            Outcome::Accepted { .. } => {
                history.raise_status(nonce, payment, Status::Acknowledged);
                *self.progressed_at.lock() = Instant::now();
                Ok(payment.compute_hash())
            }
            Outcome::Unknown(problem) => {
                Err(RpcError::unavailable(problem).with_data("code", "outcome_unknown".into()))
            }
            // The transaction can be an earlier attempt of this call, also one of another process.
            Outcome::NonceUsed(error) => {
                if is_new {
                    history.release_nonce(nonce, payment);
                }
                let owner = format!("this or another transaction ({})", error.get_message());
                Err(RpcError::nonce_used(nonce, owner))
            }
            Outcome::Refused(error) => {
                history.release_nonce(nonce, payment);
                Err(error.into_refusal())
            }
        };
        (is_refused, result)
    }
}
