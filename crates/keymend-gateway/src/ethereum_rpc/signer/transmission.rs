//! Sends a payment whose transmission the history has counted, and determines the call's result.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use keymend_http::StopToken;
use tokio::time::{Instant, sleep};

use super::chain::{Chain, NodeEntry, describe_file_error};
use super::claim::describe_conflict;
use super::{NonceGuard, Signer};
use crate::ethereum_rpc::call::Call;
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Payment, Status};
use crate::ethereum_rpc::node::Outcome;

const MINING_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a transmission may continue after a stop signal. It must end before the server does.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

impl Signer {
    /// Returns the result of [`Chain::record_outcome`]. Dropping the future ends no transmission.
    pub(super) async fn spawn_transmission(
        self: Arc<Self>,
        guard: NonceGuard,
        chain: Chain,
        stop: &StopToken,
        timeout: Duration,
        nonce: u64,
        payment: Payment,
    ) -> (bool, Result<bool>) {
        let stop = stop.clone();
        let task = tokio::spawn(async move {
            let _guard = guard;
            let reference = chain.build_reference(nonce, payment.compute_hash());
            let mut refusal_timeout = timeout;
            let save_and_send = async {
                match chain.file.save_entries(reference.clone(), timeout).await {
                    Ok(()) => chain.node.send_payment(&payment).await,
                    Err(error) => {
                        // The deletion is queued, but the call does not wait for the file again.
                        refusal_timeout = Duration::ZERO;
                        Outcome::Refused(describe_file_error("write", &error))
                    }
                }
            };
            let outcome = tokio::select! {
                outcome = save_and_send => outcome,
                () = async { stop.cancelled().await; sleep(STOP_TIMEOUT).await } => {
                    Outcome::Unknown("the gateway stops, and the Ethereum node has not answered".into())
                }
            };
            if matches!(outcome, Outcome::Accepted { .. }) {
                *self.progressed_at.lock() = Instant::now();
            }
            let (is_refused, result) = chain.record_outcome(nonce, &payment, outcome);
            if is_refused {
                chain.file.save_refusal(reference, refusal_timeout, &stop).await;
            }
            (is_refused, result)
        });
        task.await.expect("the task neither panics nor is aborted")
    }
}

impl Chain {
    /// Returns whether the node has refused every transmission of `payment`, and if it has accepted
    /// this one, whether `payment` is acknowledged.
    fn record_outcome(
        &self,
        nonce: u64,
        payment: &Payment,
        outcome: Outcome,
    ) -> (bool, Result<bool>) {
        let (hash, mut history) = (payment.compute_hash(), self.history.lock());
        match outcome {
            Outcome::Accepted { .. } => (false, Ok(history.acknowledge_entry(nonce, hash))),
            Outcome::Unknown(problem) => (false, Err(RpcError::outcome_unknown(problem))),
            // The transaction can be an earlier attempt of this call, also one of another process.
            Outcome::NonceUsed(error) => {
                // No nonce below a chosen one or a recent count is free, so the count lags.
                if !payment.call_id.has_own_nonce || nonce <= history.record_count(0) {
                    history.record_count(nonce.saturating_add(1));
                }
                let owner = format!("this or another transaction ({})", error.get_message());
                (history.record_refusal(nonce, hash), Err(RpcError::nonce_used(nonce, owner)))
            }
            Outcome::Refused(error) => match history.record_refusal(nonce, hash) {
                true => (true, Err(error)),
                false => (false, Err(RpcError::outcome_unknown(error.get_message()))),
            },
        }
    }

    /// Returns whether the node has a transaction with `nonce` that a call other than `call` has sent.
    pub(super) async fn has_contender(&self, nonce: u64, call: &Call) -> bool {
        let is_other = |payment: &Payment| {
            !call.is_paid_by(payment) && payment.call_id.get_cancellation_id() != call.id
        };
        let is_contested =
            self.history.lock().get_entries(nonce).iter().any(|e| is_other(&e.payment));
        is_contested
            && matches!(self.find_node_entry(nonce).await, Ok(Some(found)) if is_other(&found.entry.payment))
    }

    /// Waits up to `timeout` until the chain decides the contested `nonce`.
    pub(super) async fn wait_for_mining(
        &self,
        nonce: u64,
        call: &Call,
        stop: &StopToken,
        timeout: Duration,
    ) -> Result<B256> {
        let poll_node = async {
            loop {
                if let Some(NodeEntry { entry, is_mined }) =
                    self.find_node_entry(nonce).await.ok()?
                {
                    let mut history = self.history.lock();
                    if is_mined && call.is_paid_by(&entry.payment) {
                        history.raise_status(nonce, entry.hash, Status::Acknowledged);
                        return Some(Ok(entry.hash));
                    }
                    let entries = history.get_entries(nonce);
                    if is_mined || !entries.iter().any(|own| call.is_paid_by(&own.payment)) {
                        return Some(Err(describe_conflict(nonce, call, &entry)));
                    }
                }
                sleep(MINING_POLL_INTERVAL).await;
            }
        };
        let result = stop.run_until_cancelled(tokio::time::timeout(timeout, poll_node)).await;
        result.and_then(|result| result.ok()?).unwrap_or_else(|| {
            Err(RpcError::outcome_unknown(format!(
                "a transaction of another call can also be mined with nonce {nonce}; repeat the \
                 call until the chain has mined one of them (after a reset of the chain, delete the \
                 --history-file and restart)"
            )))
        })
    }
}
