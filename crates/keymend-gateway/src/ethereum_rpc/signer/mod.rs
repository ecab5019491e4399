//! Gives each `eth_sendTransaction` of one account a nonce, and pays it at most once.
//!
//! A call is bound to a nonce once it is signed or waits for people. From then on, each error has
//! that nonce, and the call can never get another one.

mod chain;
mod claim;
mod next_nonce;
mod transmission;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, U256};
use chain::{Chain, NodeEntry};
use claim::Claim;
use keymend_http::StopToken;
use keymend_wallet::ethereum::Quantity;
use keymend_wallet::{Account, Error, SignedTransaction, Wallet};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::sync::{OnceCell, RwLock};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::call::Call;
use super::error::{INVALID_PARAMS, Result, RpcError, run_until_stopped};
use super::history::History;
use super::history_file::{AccountId, HistoryFile};
use super::node::EthereumNode;
use super::response::PendingResponse;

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
    genesis_hash: OnceCell<Option<B256>>,
    ready_at: Instant,
    /// When a holder of `nonce_lock` last got a signature or a decision.
    progressed_at: Mutex<Instant>,
}

impl Signer {
    pub(super) fn new(address: Address, account: Account, file: HistoryFile) -> Self {
        Self {
            address,
            account,
            nonce_lock: Arc::default(),
            file,
            history: Arc::default(),
            genesis_hash: OnceCell::new(),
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
                let chain = self.get_chain(node, chain_id).await;
                let _guard = self.lock_nonces(wallet, true).await?;
                let nonce = chain.find_next_nonce(call.compute_effect_hash()).await?;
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
            run_until_stopped(stop, self.prepare_call(wallet, node, response, call)).await?;
        let timeout = wallet.get_client().get_timeout();
        let (mut hash, is_acknowledged) = match claim {
            Claim::Accepted { hash, is_acknowledged } => {
                drop(guard);
                (hash, is_acknowledged)
            }
            Claim::Send(payment) => {
                let hash = payment.compute_hash();
                response.add_transmission(chain.build_reference(nonce, hash));
                let (is_refused, result) = self
                    .spawn_transmission(guard, chain.clone(), stop, timeout, nonce, payment)
                    .await;
                if let Some(attempt) = call.attempt.as_mut().filter(|_| is_refused) {
                    attempt.refused_in = Some(chain.file.id);
                }
                let is_lost = result.as_ref().is_err_and(|error| error.has_code("nonce_used"))
                    && stop.run_until_cancelled(chain.has_contender(nonce, call)).await
                        == Some(true);
                (hash, !is_lost && result?)
            }
        };
        if !is_acknowledged {
            hash = chain.wait_for_mining(nonce, call, stop, timeout).await?;
        }
        response.add_report(chain.build_reference(nonce, hash));
        Ok(hash)
    }

    async fn prepare_call(
        &self,
        wallet: &Wallet,
        node: &EthereumNode,
        response: &PendingResponse,
        call: &mut Call,
    ) -> Result<(NonceGuard, Chain, u64, Claim)> {
        let chain_id = node.fill_request(&mut call.request).await?;
        if call.request.nonce.is_none() || call.attempt.is_some() {
            sleep_until(self.ready_at).await;
        }
        let chain = self.get_chain(node, chain_id).await;
        let guard = self.lock_nonces(wallet, call.request.nonce.is_none()).await?;
        let (nonce, node_entry) = match call.request.nonce {
            Some(Quantity(nonce)) => {
                let nonce = nonce.try_into().map_err(|_| {
                    RpcError::new(INVALID_PARAMS, format!("nonce {nonce} is too large"))
                })?;
                chain.load_entries(nonce).await?;
                if call.attempt.is_some()
                    && let Some(claim) = chain.check_repetition(nonce, call).await?
                {
                    return Ok((guard, chain, nonce, claim));
                }
                chain.import_attempt(nonce, call);
                (nonce, chain.check_owner(nonce, call).await?)
            }
            None => {
                let effect_hash = call.compute_effect_hash();
                let nonce = chain.find_next_nonce(effect_hash).await?;
                chain.check_duplicates(nonce, effect_hash, response).await?;
                call.request.nonce = Some(Quantity(U256::from(nonce)));
                (nonce, None)
            }
        };
        let claim = self.sign_and_claim(wallet, &chain, nonce, node_entry.as_ref(), call).await?;
        Ok((guard, chain, nonce, claim))
    }

    async fn get_chain(&self, node: &EthereumNode, chain_id: U256) -> Chain {
        let genesis_hash = self.genesis_hash.get_or_init(|| node.fetch_genesis_hash()).await;
        let genesis_hash = genesis_hash.map(|hash| hash.0);
        Chain {
            node: node.clone(),
            history: self.history.clone(),
            file: self.file.clone(),
            account_id: AccountId { chain_id, genesis_hash, address: self.address },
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
        let start = Instant::now();
        let result =
            wallet.sign_transaction(std::slice::from_ref(&self.account), &transaction).await;
        let is_outage = |error: &Error| match error {
            // It takes precedence over another co-signer's outage, which uses up most of the timeout.
            Error::ApprovalPending { .. } => {
                start.elapsed() > wallet.get_client().get_timeout() / 2
            }
            error => error.is_retryable(),
        };
        if !result.as_ref().is_err_and(is_outage) {
            *self.progressed_at.lock() = Instant::now();
        }
        Ok(result?)
    }

    async fn sign_and_claim(
        &self,
        wallet: &Wallet,
        chain: &Chain,
        nonce: u64,
        node_entry: Option<&NodeEntry>,
        call: &mut Call,
    ) -> Result<Claim> {
        let digest = call.compute_digest()?;
        let mut payment = call.get_last_payment().filter(|_| call.is_repetition).cloned();
        // Another call with this nonce can finish while this one is signed.
        loop {
            if let Some(claim) = chain.claim_nonce(nonce, call, node_entry, payment)? {
                if let Claim::Send(payment) = &claim {
                    call.record_attempt(digest, Some(payment.clone()));
                }
                return Ok(claim);
            }
            payment = Some(call.build_payment(self.request_signature(wallet, call).await?.bytes)?);
        }
    }
}
