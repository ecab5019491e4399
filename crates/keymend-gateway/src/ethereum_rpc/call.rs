//! The parameter of `eth_sendTransaction`, and the object with which a caller repeats it.

use alloy_primitives::{B256, U256, keccak256};
use keymend_types::encoding::{decode_value, encode_value, hash_value};
use keymend_wallet::Transaction;
use keymend_wallet::ethereum::EthereumRequest;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::error::{INVALID_PARAMS, Result, RpcError};
use super::history::{CallId, HistoryId, Payment};

/// The field of `data.transaction` that has the call's ID and its [`Attempt`], in hex.
///
/// The caller carries them, so that they also reach a gateway in another process.
const REPETITION_FIELD: &str = "repetition";

#[derive(Debug)]
pub(super) struct Call {
    pub(super) id: CallId,
    pub(super) request: EthereumRequest,
    /// Whether `request` is that of `attempt`. It then replaces no other call.
    pub(super) is_repetition: bool,
    /// The last attempt. A new call has one if `request` is a `data.transaction` with a nonce, changed or not.
    pub(super) attempt: Option<Attempt>,
    has_own_nonce: bool,
}

/// What [`REPETITION_FIELD`] has besides the call's ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    digest: B256,
    /// The hash of the sender, the chain ID and the nonce.
    nonce_hash: [u8; 16],
    pub(super) payment: Option<Payment>,
    /// The history file in which the node has refused every transmission of `payment`.
    pub(super) refused_in: Option<HistoryId>,
}

impl Call {
    pub(super) fn from_json(mut value: Value) -> Result<Self> {
        let field = value.as_object_mut().and_then(|fields| fields.remove(REPETITION_FIELD));
        let request = EthereumRequest::from_json(value)?;
        let has_own_nonce = request.nonce.is_some();
        let id = CallId::generate_id(has_own_nonce);
        let mut call = Self { id, request, is_repetition: false, attempt: None, has_own_nonce };
        let Some(field) = field else { return Ok(call) };
        let decode_field = || decode_value(&const_hex::decode(field.as_str()?).ok()?);
        let (id, mut attempt): (CallId, Attempt) = decode_field().ok_or_else(|| {
            let message = format!("{REPETITION_FIELD} is not the value from data.transaction");
            RpcError::new(INVALID_PARAMS, message)
        })?;
        // A caller that has changed the object, such as its fee, asks for another transaction.
        match attempt.nonce_hash == call.compute_nonce_hash() {
            true => call.is_repetition = call.compute_digest().ok() == Some(attempt.digest),
            false => attempt.payment = None,
        }
        if has_own_nonce {
            (call.id, call.attempt) = (id, Some(attempt));
        }
        Ok(call)
    }

    /// Returns the signed transaction of the last attempt, which can have other fields than `request`.
    pub(super) fn get_last_payment(&self) -> Option<&Payment> {
        self.attempt.as_ref()?.payment.as_ref()
    }

    /// Binds the call to its nonce, as an attempt with `digest`.
    pub(super) fn record_attempt(&mut self, digest: B256, payment: Option<Payment>) {
        self.id = payment.as_ref().map_or(self.id, |payment| payment.call_id);
        (self.has_own_nonce, self.is_repetition) =
            (true, self.compute_digest().ok() == Some(digest));
        let nonce_hash = self.compute_nonce_hash();
        self.attempt = Some(Attempt { digest, nonce_hash, payment, refused_in: None });
    }

    /// Adds the object that repeats this call to `error`, and any transaction that may be mined.
    pub(super) fn describe_error(mut self, mut error: RpcError) -> RpcError {
        if !self.has_own_nonce {
            match self.compute_digest() {
                // Only this transaction can use the approval.
                Ok(digest) if error.has_code("approval_pending") => {
                    self.record_attempt(digest, None)
                }
                // No signature has left the gateway, and the next call takes the nonce.
                _ => self.request.nonce = None,
            }
        }
        let mut transaction = self.request.to_json();
        if let Some(attempt) = &self.attempt {
            let bytes = encode_value(&(self.id, attempt));
            transaction[REPETITION_FIELD] = const_hex::encode_prefixed(bytes).into();
        }
        if let Some(payment) = self.get_last_payment().filter(|_| self.is_repetition) {
            error = error.with_data("transaction_id", json!(payment.compute_hash()));
            error = error.with_data("signed", json!(payment.signed));
        }
        error.with_data("transaction", transaction)
    }

    pub(super) fn compute_digest(&self) -> Result<B256> {
        match self.request.build_transaction()? {
            Transaction::Ethereum { unsigned, .. } => Ok(keccak256(unsigned)),
            _ => unreachable!("an EthereumRequest builds an Ethereum transaction"),
        }
    }

    pub(super) fn compute_effect_hash(&self) -> B256 {
        hash_effect(&self.request)
    }

    /// Returns whether `payment` is this call's, with any fee.
    pub(super) fn is_paid_by(&self, payment: &Payment) -> bool {
        payment.call_id == self.id && payment.effect_hash == self.compute_effect_hash()
    }

    /// Returns whether the gateway chooses the nonce.
    pub(super) fn needs_nonce(&self) -> bool {
        !self.has_own_nonce
    }

    fn compute_nonce_hash(&self) -> [u8; 16] {
        let EthereumRequest { from, chain_id, nonce, .. } = &self.request;
        hash_value("keymend/1/gateway-nonce", &(from, chain_id, nonce))
    }

    /// Returns the maximum fee and the priority fee. A gas price is both.
    fn get_fees(&self) -> [U256; 2] {
        [self.request.max_fee_per_gas, self.request.max_priority_fee_per_gas]
            .map(|fee| fee.or(self.request.gas_price).unwrap_or_default().0)
    }

    pub(super) fn has_higher_fee(&self, payment: &Payment) -> bool {
        self.get_fees().into_iter().zip(payment.fees).any(|(own, other)| own > other)
    }

    pub(super) fn build_payment(&self, signed: Vec<u8>) -> Result<Payment> {
        Ok(Payment {
            call_id: self.id,
            digest: self.compute_digest()?,
            effect_hash: self.compute_effect_hash(),
            fees: self.get_fees(),
            signed: signed.into(),
        })
    }
}

/// Returns the [`Payment::effect_hash`] of `request`.
pub(super) fn hash_effect(request: &EthereumRequest) -> B256 {
    let EthereumRequest { to, value, data, input, .. } = request;
    let data = data.as_ref().or(input.as_ref()).cloned().unwrap_or_default();
    B256::new(hash_value("keymend/1/gateway-effect", &(to, value.unwrap_or_default(), data)))
}
