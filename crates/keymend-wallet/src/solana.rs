//! Solana transactions in their wire format: a count, that many signatures, and the message.

use bytes::Bytes;
use keymend_client::{Payload, Scheme, SignArguments, SignatureOutput, Tweak};
use solana_address::Address;
use solana_message::VersionedMessage;

use crate::error::{Result, reject_field};
use crate::{AccountKey, SignedTransaction, TransactionFormat};

const FORMAT: TransactionFormat = TransactionFormat::SolanaTransaction;
/// The longest legacy or version 0 transaction that Solana accepts.
const MAX_BYTES: usize = 1232;
const SIGNATURE_BYTES: usize = 64;

/// A transaction with the signatures that it already has.
#[derive(Debug)]
pub struct SolanaTransaction {
    /// The sanitized message, whose encoding is exactly the signed bytes.
    pub message: VersionedMessage,
    wire_bytes: Vec<u8>,
    /// For each signing request, the index of its signature.
    signer_indexes: Vec<usize>,
}

/// Returns the address of an `ed25519` account.
pub fn derive_address(key: &AccountKey) -> Result<Address> {
    key.check_scheme("Solana", &[Scheme::Ed25519])?;
    Ok(key.derive_public_key()?[..].try_into().expect("an Ed25519 key has 32 bytes"))
}

impl SolanaTransaction {
    pub(crate) fn plan_signatures(
        keys: &[AccountKey],
        wire_bytes: &Bytes,
    ) -> Result<(Self, Vec<SignArguments>)> {
        let reject = |problem: String| reject_field(FORMAT, problem);
        if wire_bytes.len() > MAX_BYTES {
            return Err(reject(format!(
                "it has {} bytes; the limit is {MAX_BYTES}",
                wire_bytes.len()
            )));
        }
        // At most 19 signatures fit, so their count has one byte.
        let signature_count = usize::from(wire_bytes.first().copied().unwrap_or_default());
        let message_offset = 1 + signature_count * SIGNATURE_BYTES;
        if signature_count == 0 || message_offset >= wire_bytes.len() {
            return Err(reject("signatures: expected a legacy or version 0 transaction with a slot for each signature".into()));
        }
        let message_bytes = wire_bytes.slice(message_offset..);
        let message: VersionedMessage = wincode::deserialize(&message_bytes)
            .map_err(|error| reject(format!("message: {error}; expected a whole transaction")))?;
        message.sanitize().map_err(|error| reject(format!("message: {error}")))?;
        if matches!(message, VersionedMessage::V1(_)) || message.serialize() != message_bytes {
            return Err(reject(
                "message: it has trailing bytes, or is neither legacy nor version 0".into(),
            ));
        }
        let signer_count = usize::from(message.header().num_required_signatures);
        if signer_count != signature_count {
            return Err(reject(format!(
                "signatures has {signature_count} elements, but the message has {signer_count} signers"
            )));
        }
        let signers = &message.static_account_keys()[..signer_count];
        let (mut signer_indexes, mut arguments) = (Vec::new(), Vec::new());
        for key in keys {
            let address = derive_address(key)?;
            let index = signers.iter().position(|signer| *signer == address);
            signer_indexes
                .push(index.ok_or_else(|| reject(format!("account {address} is not a signer")))?);
            let payload = Payload::Message(message_bytes.clone());
            arguments.push(key.account.build_arguments(payload, Tweak::None));
        }
        Ok((Self { message, wire_bytes: wire_bytes.to_vec(), signer_indexes }, arguments))
    }

    pub(crate) fn insert_signatures(mut self, outputs: &[SignatureOutput]) -> SignedTransaction {
        let (signatures, _) = self.wire_bytes[1..].as_chunks_mut::<SIGNATURE_BYTES>();
        for (index, output) in self.signer_indexes.iter().zip(outputs) {
            signatures[*index] = output.signature;
        }
        let transaction_id = (signatures[0] != [0; SIGNATURE_BYTES])
            .then(|| bitcoin::base58::encode(&signatures[0]));
        SignedTransaction { transaction_id, ..SignedTransaction::new(FORMAT, self.wire_bytes) }
    }
}
