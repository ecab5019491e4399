//! Gives each `eth_sendTransaction` of one account a nonce, and pays it at most once.
//!
//! A call is bound to a nonce once it is signed or waits for people. From then on, each error has
//! that nonce, and the call can never get another one.

mod next_nonce;
mod transmission;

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
use tokio::time::{Instant, sleep_until, timeout_at};

use super::call::Call;
use super::error::{INVALID_PARAMS, Result, RpcError, run_until_stopped};
use super::history::{Entry, History, HistoryId, Payment, Status};
use super::history_file::{AccountId, HistoryFile, Reservation};
use super::node::EthereumNode;
use super::response::{PendingResponse, Transmission};

/// The time for the node's pending count to include the last sends of the previous process.
const START_DELAY: Duration = Duration::from_secs(3);

/// Either guard of [`Signer::nonce_lock`].
type NonceGuard = Box<dyn Send>;

#[derive(Debug)]
pub(super) struct Signer {
    pub(super) address: Address,
    pub(super) account: Account,
    /// Held until the node has answered: exclusively by a call that takes the next nonce.
    nonce_lock: Arc<RwLock<()>>,
    file: HistoryFile,
    history: Arc<Mutex<History>>,
    history_id: HistoryId,
    ready_at: Instant,
    /// When a holder of `nonce_lock` last got a signature or a decision.
    progressed_at: Mutex<Instant>,
}

/// The node and the history of an account's chain.
#[derive(Clone)]
struct Chain {
    node: EthereumNode,
    history: Arc<Mutex<History>>,
    file: HistoryFile,
    account_id: AccountId,
}

/// What a call may do with its nonce.
enum Claim {
    /// The history has counted a transmission of the payment.
    Send(Payment),
    Accepted(B256),
}

impl Signer {
    pub(super) fn new(address: Address, account: Account, file: HistoryFile) -> Self {
        Self {
            address,
            account,
            nonce_lock: Arc::default(),
            file,
            history: Arc::default(),
            history_id: rand::random(),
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
            let chain_id = node.fill_request(&mut call.request).await?;
            if call.request.nonce.is_none() {
                let chain = self.get_chain(node, chain_id);
                let _guard = self.lock_nonces(wallet, true).await?;
                let nonce = chain.find_next_nonce().await?;
                call.request.nonce = Some(Quantity(U256::from(nonce)));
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
        response: &PendingResponse,
        call: &mut Call,
    ) -> Result<B256> {
        let (guard, chain, nonce, claim) =
            run_until_stopped(stop, self.prepare_call(wallet, node, call)).await?;
        let (account_id, history_id) = (chain.account_id, self.history_id);
        let reserve_nonce = |hash, is_acknowledged| {
            response.add_reservation(Reservation { account_id, nonce, hash, is_acknowledged })
        };
        let payment = match claim {
            Claim::Send(payment) => payment,
            Claim::Accepted(hash) => {
                reserve_nonce(hash, true);
                return Ok(hash);
            }
        };
        let (hash, history) = (payment.compute_hash(), self.history.clone());
        response.add_transmission(Transmission { history, nonce, payment: payment.clone() });
        let (is_refused, result) =
            self.spawn_transmission(guard, chain, stop, nonce, payment).await;
        if let Some(attempt) = call.attempt.as_mut().filter(|_| is_refused) {
            attempt.refused_in = Some(history_id);
        }
        if result.as_ref().err().is_none_or(|error| error.has_code("outcome_unknown")) {
            reserve_nonce(hash, result.is_ok());
        }
        result
    }

    async fn prepare_call(
        &self,
        wallet: &Wallet,
        node: &EthereumNode,
        call: &mut Call,
    ) -> Result<(NonceGuard, Chain, u64, Claim)> {
        let chain_id = node.fill_request(&mut call.request).await?;
        if call.request.nonce.is_none() || call.attempt.is_some() {
            sleep_until(self.ready_at).await;
        }
        let chain = self.get_chain(node, chain_id);
        let guard = self.lock_nonces(wallet, call.request.nonce.is_none()).await?;
        let nonce = match call.request.nonce {
            Some(Quantity(nonce)) => nonce.try_into().map_err(|_| {
                RpcError::new(INVALID_PARAMS, format!("nonce {nonce} is too large"))
            })?,
            None => chain.find_next_nonce().await?,
        };
        call.request.nonce = Some(Quantity(U256::from(nonce)));
        if let Some(refused_in) = call.attempt.as_ref().map(|attempt| attempt.refused_in) {
            if let Some(hash) = self.check_repetition(&chain, nonce, call).await? {
                return Ok((guard, chain, nonce, Claim::Accepted(hash)));
            }
            // A refusal in another process omits any later repetition that a kill left unanswered.
            // Behind an owner, the refused payment would inherit a nonce that its caller has given up.
            let mut history = chain.history.lock();
            let may_claim = call.is_repetition && history.get_entries(nonce).is_empty();
            if let Some(payment) = call.get_last_payment()
                && refused_in.is_none_or(|id| may_claim && id != self.history_id)
            {
                history.import_payment(nonce, payment);
            }
        } else if call.id.has_own_nonce && call.request.to != Some(self.address) {
            chain.check_replacement(nonce, call.compute_effect_hash()).await?;
        }
        let claim = self.sign_and_claim(wallet, &chain, nonce, call).await?;
        Ok((guard, chain, nonce, claim))
    }

    fn get_chain(&self, node: &EthereumNode, chain_id: U256) -> Chain {
        Chain {
            node: node.clone(),
            history: self.history.clone(),
            file: self.file.clone(),
            account_id: AccountId { chain_id, address: self.address },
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

    /// Asks the node about the previous attempts of `call`. Returns the hash of one that pays `call`.
    async fn check_repetition(
        &self,
        chain @ Chain { node, history, .. }: &Chain,
        nonce: u64,
        call: &Call,
    ) -> Result<Option<B256>> {
        let entries = history.lock().get_entries(nonce).to_vec();
        let payments = entries.iter().map(|entry| &entry.payment);
        let previous_hash = call.get_last_payment().map(Payment::compute_hash);
        let is_own = |payment: &Payment| {
            payment.call_id == call.id && payment.effect_hash == call.compute_effect_hash()
        };
        if payments.clone().any(|p| Some(p.compute_hash()) != previous_hash) {
            // The chain can have mined any transaction with the nonce, not only its owner.
            let own_hashes = payments.clone().filter(|p| is_own(p)).map(Payment::compute_hash);
            let other_hashes = own_hashes.filter(|hash| Some(*hash) != previous_hash);
            for hash in Vec::from_iter(previous_hash.into_iter().chain(other_hashes)) {
                if node.is_mined(hash).await? {
                    let owner = format!("this call's transaction {hash}");
                    return (call.is_repetition.then_some(Some(hash)))
                        .ok_or_else(|| RpcError::nonce_used(nonce, owner));
                }
            }
        }
        // `claim_nonce` decides between this call and an owner.
        if !entries.is_empty() {
            return Ok(None);
        }
        let count = node.fetch_pending_count(self.address).await?;
        let is_counted = nonce < history.lock().record_count(count);
        if !is_counted {
            let is_cancellation = call.request.to == Some(self.address);
            match chain.check_reservation(nonce).await? {
                Some((_, true)) => {}
                // The row can be another attempt of this call, so `nonce_taken` could pay twice.
                Some((Reservation { hash, is_acknowledged: false, .. }, false))
                    if Some(hash) != previous_hash && !is_cancellation =>
                {
                    return Err(RpcError::nonce_reserved(nonce, hash));
                }
                _ => return Ok(None),
            }
        }
        match previous_hash {
            // A changed object may replace its own transaction.
            Some(hash) if node.has_transaction(hash).await? => {
                Ok(Some(hash).filter(|_| call.is_repetition))
            }
            _ if history.lock().get_owner(nonce).is_some() => Ok(None),
            _ => Err(RpcError::nonce_used(nonce, "a transaction that the gateway does not know")),
        }
    }

    async fn sign_and_claim(
        &self,
        wallet: &Wallet,
        chain: &Chain,
        nonce: u64,
        call: &mut Call,
    ) -> Result<Claim> {
        let digest = call.compute_digest()?;
        let mut payment = call.get_last_payment().filter(|_| call.is_repetition).cloned();
        // Another call with this nonce can finish while this one is signed.
        loop {
            if let Some(claim) = self.claim_nonce(chain, nonce, call, payment)? {
                if let Claim::Send(payment) = &claim {
                    call.record_attempt(digest, Some(payment.clone()));
                }
                return Ok(claim);
            }
            payment = Some(call.build_payment(self.request_signature(wallet, call).await?.bytes)?);
        }
    }

    /// Compares `call` with the owner of `nonce`. Returns `None` if `call` needs a `new_payment`.
    fn claim_nonce(
        &self,
        chain: &Chain,
        nonce: u64,
        call: &Call,
        mut new_payment: Option<Payment>,
    ) -> Result<Option<Claim>> {
        let mut history = chain.history.lock();
        if let Some(Entry { payment, status, .. }) = history.get_owner(nonce) {
            let (hash, cancellation_id) =
                (payment.compute_hash(), payment.call_id.get_cancellation_id());
            let has_same_effect = payment.effect_hash == call.compute_effect_hash();
            if call.attempt.is_some() && ![payment.call_id, cancellation_id].contains(&call.id) {
                // Two calls are distinct payments if the gateway has chosen both nonces.
                let may_be_paid =
                    has_same_effect && (payment.call_id.has_own_nonce || call.id.has_own_nonce);
                return Err(match may_be_paid {
                    true => RpcError::nonce_used(nonce, format!("the equal transaction {hash}")),
                    false => RpcError::nonce_taken(nonce, hash),
                });
            }
            // A fee increase has the ID of the payment that it replaces, which does not answer it.
            let is_same_call = payment.digest == call.compute_digest()?
                || (call.is_repetition && has_same_effect && !call.has_higher_fee(&payment));
            let with_id = |call_id| new_payment.map(|new| Payment { call_id, ..new });
            new_payment = match (is_same_call, status) {
                (true, Status::Unknown) => Some(payment),
                // This can be a second withdrawal with equal fields.
                (true, Status::Acknowledged) if !call.is_repetition => {
                    let error =
                        RpcError::nonce_used(nonce, format!("the equal transaction {hash}"));
                    return Err(error.with_data("transaction_id", json!(hash)));
                }
                (true, _) => {
                    history.update_entry(nonce, &payment, |entry| {
                        entry.status = Status::Acknowledged;
                    });
                    return Ok(Some(Claim::Accepted(hash)));
                }
                // The caller raises the fee, so a repetition of the first call is paid by this one.
                (false, _) if has_same_effect => with_id(payment.call_id),
                (false, _)
                    if call.request.to == Some(self.address)
                        && (!call.is_repetition || call.id == cancellation_id) =>
                {
                    with_id(cancellation_id)
                }
                (false, _) => return Err(RpcError::nonce_taken(nonce, hash)),
            };
        }
        let Some(payment) = new_payment else { return Ok(None) };
        history.start_transmission(nonce, &payment);
        Ok(Some(Claim::Send(payment)))
    }
}
