//! The parameter of `eth_sendTransaction`, and the object with which a caller repeats it.

use std::sync::LazyLock;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use keymend_types::encoding::hash_value;
use keymend_wallet::Transaction;
use keymend_wallet::ethereum::EthereumRequest;
use serde_json::{Value, json};

use super::error::{INVALID_PARAMS, Result, RpcError};
use super::history::{CallId, Payment};

/// The field of `data.transaction` that has the call's ID and its [`Attempt`], in hex.
///
/// The caller carries them, so that they outlast the gateway's process.
const REPETITION_FIELD: &str = "repetition";

/// Encodes `is_refused` for this process only, since another can have sent the transaction again.
static REFUSAL_TOKEN: LazyLock<[u8; 8]> = LazyLock::new(rand::random);

#[derive(Debug)]
pub(super) struct Call {
    pub(super) id: CallId,
    pub(super) request: EthereumRequest,
    /// Whether `request` is an unchanged `data.transaction` with a nonce. It then replaces no other call.
    pub(super) is_repetition: bool,
    pub(super) signed: Option<Bytes>,
    /// Whether the node has refused every transmission of `signed`, so that none can still arrive.
    pub(super) is_refused: bool,
    /// Present if `request` is a `data.transaction` with a nonce, changed or not.
    pub(super) previous_attempt: Option<Attempt>,
    has_own_nonce: bool,
}

/// What [`REPETITION_FIELD`] has besides the call's ID.
#[derive(Clone, Debug)]
pub(super) struct Attempt {
    digest: B256,
    is_refused: bool,
    signed: Option<Bytes>,
}

impl Attempt {
    pub(super) fn compute_hash(&self) -> Option<B256> {
        self.signed.as_ref().map(keccak256)
    }
}

impl Call {
    pub(super) fn from_json(mut value: Value) -> Result<Self> {
        let field = value.as_object_mut().and_then(|fields| fields.remove(REPETITION_FIELD));
        let request = EthereumRequest::from_json(value)?;
        let has_own_nonce = request.nonce.is_some();
        let mut call = Self {
            id: CallId::generate_id(has_own_nonce),
            request,
            is_repetition: false,
            signed: None,
            is_refused: false,
            previous_attempt: None,
            has_own_nonce,
        };
        let Some(field) = field else { return Ok(call) };
        let decode_field = || {
            let bytes = const_hex::decode(field.as_str()?).ok()?;
            let (id, rest) = bytes.split_first_chunk()?;
            let (digest, rest) = rest.split_first_chunk()?;
            let (flag, signed) = rest.split_first_chunk()?;
            let signed = (!signed.is_empty()).then(|| Bytes::copy_from_slice(signed));
            Some((
                CallId(*id),
                Attempt { digest: B256::new(*digest), is_refused: *flag == *REFUSAL_TOKEN, signed },
            ))
        };
        let (id, attempt) = decode_field().ok_or_else(|| {
            let message = format!("{REPETITION_FIELD} is not the value from data.transaction");
            RpcError::new(INVALID_PARAMS, message)
        })?;
        // A caller that has changed the object, such as its fee, asks for another transaction.
        if call.compute_digest().is_ok_and(|actual| actual == attempt.digest) {
            (call.is_repetition, call.signed) = (true, attempt.signed.clone());
            call.is_refused = attempt.is_refused;
        }
        if has_own_nonce {
            (call.id, call.previous_attempt) = (id, Some(attempt));
        }
        Ok(call)
    }

    /// Adds the object that repeats this call to `error`, and any transaction that may be mined.
    pub(super) fn describe_error(mut self, mut error: RpcError) -> RpcError {
        if !self.has_own_nonce && self.signed.is_none() {
            match error.has_code("approval_pending") {
                // Only this transaction can use the approval.
                true => self.is_repetition = true,
                // No signature exists, and the next call takes the nonce.
                false => self.request.nonce = None,
            }
        }
        let mut transaction = self.request.to_json();
        let attempt = match self.compute_digest() {
            Ok(digest) if self.is_repetition || self.signed.is_some() => {
                Some(Attempt { digest, is_refused: self.is_refused, signed: self.signed.clone() })
            }
            _ => self.previous_attempt,
        };
        if let Some(Attempt { digest, is_refused, signed }) = attempt {
            let flag = if is_refused { *REFUSAL_TOKEN } else { [0; 8] };
            let bytes = [&self.id.0[..], &digest[..], &flag, &signed.unwrap_or_default()].concat();
            transaction[REPETITION_FIELD] = const_hex::encode_prefixed(bytes).into();
        }
        if let Some(signed) = &self.signed {
            error = error.with_data("transaction_id", json!(keccak256(signed)));
            error = error.with_data("signed", json!(signed));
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
        let EthereumRequest { to, value, data, input, .. } = &self.request;
        let data = data.as_ref().or(input.as_ref()).cloned().unwrap_or_default();
        B256::new(hash_value("keymend/1/gateway-effect", &(to, value.unwrap_or_default(), data)))
    }

    /// Returns the maximum fee and the priority fee. A gas price is both.
    fn get_fees(&self) -> [U256; 2] {
        [self.request.max_fee_per_gas, self.request.max_priority_fee_per_gas]
            .map(|fee| fee.or(self.request.gas_price).unwrap_or_default().0)
    }

    pub(super) fn has_higher_fee(&self, payment: &Payment) -> bool {
        self.get_fees().into_iter().zip(payment.fees).any(|(own, other)| own > other)
    }

    /// Returns `None` until the call is signed.
    pub(super) fn build_payment(&self) -> Result<Option<Payment>> {
        let (call_id, digest, effect_hash) =
            (self.id, self.compute_digest()?, self.compute_effect_hash());
        Ok(self.signed.clone().map(|signed| Payment {
            call_id,
            digest,
            effect_hash,
            fees: self.get_fees(),
            signed,
        }))
    }
}
