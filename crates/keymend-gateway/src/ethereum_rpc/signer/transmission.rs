//! Sends a payment whose transmission the history has counted, and records the outcome.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use keymend_http::StopToken;
use tokio::time::{Instant, sleep};

use super::{Chain, NonceGuard, Signer};
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Payment, Status};
use crate::ethereum_rpc::node::Outcome;

/// How long a transmission may continue after a stop signal. It must end before the server does.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

impl Signer {
    /// Returns the result of [`Chain::record_outcome`]. Dropping the future ends no transmission.
    pub(super) async fn spawn_transmission(
        self: Arc<Self>,
        guard: NonceGuard,
        chain: Chain,
        stop: &StopToken,
        nonce: u64,
        payment: Payment,
    ) -> (bool, Result<B256>) {
        let stop = stop.clone();
        let task = tokio::spawn(async move {
            let _guard = guard;
            let outcome = tokio::select! {
                outcome = chain.node.send_payment(&payment) => outcome,
                () = async { stop.cancelled().await; sleep(STOP_TIMEOUT).await } => {
                    Outcome::Unknown("the gateway stops, and the Ethereum node has not answered".into())
                }
            };
            if matches!(outcome, Outcome::Accepted { .. }) {
                *self.progressed_at.lock() = Instant::now();
            }
            chain.record_outcome(nonce, &payment, outcome)
        });
        task.await.expect("the task neither panics nor is aborted")
    }
}

impl Chain {
    /// Returns whether the node has refused every transmission of `payment`, and the call's result.
    fn record_outcome(
        &self,
        nonce: u64,
        payment: &Payment,
        outcome: Outcome,
    ) -> (bool, Result<B256>) {
        let report_unknown = |problem: &str| {
            RpcError::unavailable(problem).with_data("code", "outcome_unknown".into())
        };
        let mut history = self.history.lock();
        match outcome {
            Outcome::Accepted { .. } => {
                history.raise_status(nonce, payment, Status::Acknowledged);
                (false, Ok(payment.compute_hash()))
            }
            Outcome::Unknown(problem) => (false, Err(report_unknown(&problem))),
            // The transaction can be an earlier attempt of this call, also one of another process.
            Outcome::NonceUsed(error) => {
                // No nonce below a chosen one or a recent count is free, so the count lags.
                if !payment.call_id.has_own_nonce || nonce <= history.record_count(0) {
                    history.record_count(nonce.saturating_add(1));
                }
                let owner = format!("this or another transaction ({})", error.get_message());
                (history.record_refusal(nonce, payment), Err(RpcError::nonce_used(nonce, owner)))
            }
            Outcome::Refused(error) => match history.record_refusal(nonce, payment) {
                true => (true, Err(error)),
                false => (false, Err(report_unknown(error.get_message()))),
            },
        }
    }
}
