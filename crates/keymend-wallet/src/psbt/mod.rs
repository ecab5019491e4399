//! The signer role of BIP 174 and BIP 371, for segwit and Taproot inputs.
//!
//! Every signature covers all inputs and outputs: the sighash type is `ALL` or `DEFAULT`.

mod ownership;

use std::fmt::Display;

use bitcoin::hashes::Hash;
use bitcoin::psbt::{Input, Psbt};
use bitcoin::script::PushBytes;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, EcdsaSighashType, ScriptBuf, TapSighashType, TxIn, TxOut, Witness, consensus, ecdsa,
    secp256k1, taproot,
};
use keymend_client::{Payload, SignArguments, SignatureOutput, Tweak};
use ownership::{KeyFinder, Spend};

use crate::error::{Error, Result, reject_field};
use crate::{Account, AccountKey, SignedTransaction, TransactionFormat};

const FORMAT: TransactionFormat = TransactionFormat::Psbt;
/// The consensus limit. Each signature of an input hashes the whole script.
const MAX_WITNESS_SCRIPT_BYTES: usize = 10_000;

/// A PSBT with what its signers need to know.
#[derive(Debug)]
pub struct BitcoinTransaction {
    /// The unchanged PSBT.
    pub psbt: Psbt,
    /// For each output, the account that alone can spend it, if that is one of the signing keys.
    pub output_owners: Vec<Option<Account>>,
    /// The fee according to the PSBT's amounts, if it has all. See [`Self::find_unproven_input`].
    pub fee: Option<Amount>,
    /// Has `TxOut::NULL` for another party's input without UTXO data.
    spent_outputs: Vec<TxOut>,
    /// For each signing request, the index of its input.
    spends: Vec<(usize, Spend)>,
}

impl BitcoinTransaction {
    pub(crate) fn plan_signatures(
        keys: &[AccountKey],
        bytes: &[u8],
    ) -> Result<(Self, Vec<SignArguments>)> {
        let psbt = Psbt::deserialize(bytes).map_err(|error| {
            match (&error, std::error::Error::source(&error)) {
                // A read from a slice fails only at its end.
                (bitcoin::psbt::Error::ConsensusEncoding(consensus::encode::Error::Io(_)), _) => {
                    reject_field(FORMAT, format_args!("it ends early, after {} bytes", bytes.len()))
                }
                (_, Some(source)) => reject_field(FORMAT, format_args!("{error}: {source}")),
                (_, None) => reject_field(FORMAT, error),
            }
        })?;
        let spent_outputs = (psbt.inputs.iter().zip(&psbt.unsigned_tx.input).enumerate())
            .map(|(index, (input, spend))| find_spent_output(index, input, spend))
            .collect::<Result<Vec<_>>>()?;
        let unknown_index = spent_outputs.iter().position(Option::is_none);
        let reject_unknown =
            |index| reject_input(index, "it has neither witness_utxo nor non_witness_utxo");
        let spent_outputs: Vec<_> =
            spent_outputs.into_iter().map(|output| output.unwrap_or(TxOut::NULL)).collect();
        let fee =
            unknown_index.is_none().then(|| compute_fee(&spent_outputs, &psbt.unsigned_tx.output));
        let fee = fee.transpose()?;
        let finder = KeyFinder::new(keys)?;
        let mut cache = SighashCache::new(&psbt.unsigned_tx);
        let (mut spends, mut arguments) = (Vec::new(), Vec::new());
        for (index, input) in psbt.inputs.iter().enumerate().filter(|(_, input)| !is_final(input)) {
            if spent_outputs[index] == TxOut::NULL {
                match finder.has_own_origin(input)? {
                    true => return Err(reject_unknown(index)),
                    false => continue,
                }
            }
            for (account, spend) in
                finder.list_spends(input, &spent_outputs[index].script_pubkey)?
            {
                // A Taproot signature covers the outputs that all inputs spend.
                if let (Spend::TaprootKey(_) | Spend::TaprootLeaf(..), Some(index)) =
                    (&spend, unknown_index)
                {
                    return Err(reject_unknown(index));
                }
                let digest = compute_digest(&mut cache, index, input, &spent_outputs, &spend)?;
                let tweak = if let Spend::TaprootKey(tweak) = spend { tweak } else { Tweak::None };
                arguments.push(account.build_arguments(Payload::Digest(digest), tweak));
                spends.push((index, spend));
            }
        }
        if let Some(index) = unknown_index.filter(|_| spends.is_empty()) {
            return Err(reject_unknown(index));
        }
        if spends.is_empty() {
            return Err(reject_field(
                FORMAT,
                "no unsigned segwit or Taproot input belongs to the accounts; an input of a child key needs its BIP-32 derivation",
            ));
        }
        let output_owners = (psbt.outputs.iter().zip(&psbt.unsigned_tx.output))
            .map(|(output, payment)| finder.find_owner(output, &payment.script_pubkey))
            .collect::<Result<_>>()?;
        Ok((Self { psbt, output_owners, fee, spent_outputs, spends }, arguments))
    }

    /// Returns an input whose amount could be understated without invalidating a signature.
    ///
    /// A segwit version 0 signature covers only the amount of its own input. Two requests that each
    /// understate another input would yield a valid transaction with a higher fee (CVE-2020-14199).
    pub fn find_unproven_input(&self) -> Option<usize> {
        let mut ecdsa_indexes = self.spends.iter().filter_map(|(index, spend)| {
            matches!(spend, Spend::WitnessKey(_) | Spend::WitnessScript(_)).then_some(*index)
        });
        let first_index = ecdsa_indexes.next()?;
        let covered_index = ecdsa_indexes.all(|index| index == first_index).then_some(first_index);
        (0..self.psbt.inputs.len()).find(|index| {
            self.psbt.inputs[*index].non_witness_utxo.is_none() && Some(*index) != covered_index
        })
    }

    pub(crate) fn insert_signatures(mut self, outputs: &[SignatureOutput]) -> SignedTransaction {
        let mut transaction = self.psbt.unsigned_tx.clone();
        for (spend, input) in transaction.input.iter_mut().zip(&self.psbt.inputs) {
            spend.script_sig = input.final_script_sig.clone().unwrap_or_default();
            spend.witness = input.final_script_witness.clone().unwrap_or_default();
        }
        for ((index, spend), output) in self.spends.iter().zip(outputs) {
            let (input, final_input) =
                (&mut self.psbt.inputs[*index], &mut transaction.input[*index]);
            let convert_ecdsa = || {
                let signature = secp256k1::ecdsa::Signature::from_compact(&output.signature);
                ecdsa::Signature::sighash_all(signature.expect("the client has verified it"))
            };
            let schnorr_signature = taproot::Signature {
                signature: secp256k1::schnorr::Signature::from_slice(&output.signature)
                    .expect("it has 64 bytes"),
                sighash_type: select_taproot_sighash_type(input),
            };
            match spend {
                Spend::WitnessKey(key) => {
                    input.partial_sigs.insert((*key).into(), convert_ecdsa());
                    final_input.witness = Witness::p2wpkh(&convert_ecdsa(), &key.0);
                    if self.spent_outputs[*index].script_pubkey.is_p2sh() {
                        let program = ScriptBuf::new_p2wpkh(&key.wpubkey_hash());
                        let push = <&PushBytes>::try_from(program.as_bytes());
                        final_input.script_sig.push_slice(push.expect("it has 22 bytes"));
                        input.redeem_script = Some(program);
                    }
                }
                Spend::WitnessScript(key) => {
                    input.partial_sigs.insert((*key).into(), convert_ecdsa());
                }
                Spend::TaprootKey(_) => {
                    input.tap_key_sig = Some(schnorr_signature);
                    final_input.witness = Witness::p2tr_key_spend(&schnorr_signature);
                }
                Spend::TaprootLeaf(key, leaf) => {
                    input.tap_script_sigs.insert((*key, *leaf), schnorr_signature);
                }
            }
        }
        let is_signed = |input: &TxIn| !(input.witness.is_empty() && input.script_sig.is_empty());
        let complete = transaction.input.iter().all(is_signed).then_some(&transaction);
        SignedTransaction {
            transaction_id: complete.map(|transaction| transaction.compute_txid().to_string()),
            raw_transaction: complete.map(consensus::serialize),
            ..SignedTransaction::new(FORMAT, self.psbt.serialize())
        }
    }
}

fn is_final(input: &Input) -> bool {
    input.final_script_witness.is_some() || input.final_script_sig.is_some()
}

fn reject_input(index: usize, problem: impl Display) -> Error {
    reject_field(format_args!("{FORMAT}: inputs[{index}]"), problem)
}

/// Returns the output that `spend` consumes, after checking any previous transaction against its ID.
fn find_spent_output(index: usize, input: &Input, spend: &TxIn) -> Result<Option<TxOut>> {
    let Some(previous) = &input.non_witness_utxo else {
        return Ok(input.witness_utxo.clone());
    };
    let outpoint = spend.previous_output;
    match previous.output.get(outpoint.vout as usize) {
        Some(output) if input.witness_utxo.as_ref().is_some_and(|other| other != output) => {
            Err(reject_input(index, "witness_utxo differs from the output of non_witness_utxo"))
        }
        Some(output) if previous.compute_txid() == outpoint.txid => Ok(Some(output.clone())),
        _ => Err(reject_input(index, format!("non_witness_utxo does not contain {outpoint}"))),
    }
}

fn compute_fee(spent_outputs: &[TxOut], outputs: &[TxOut]) -> Result<Amount> {
    let sum_values = |outputs: &[TxOut]| {
        outputs.iter().map(|output| u128::from(output.value.to_sat())).sum::<u128>()
    };
    let (input_value, output_value) = (sum_values(spent_outputs), sum_values(outputs));
    let fee = input_value.checked_sub(output_value).and_then(|fee| fee.try_into().ok());
    fee.map(Amount::from_sat).ok_or_else(|| {
        let problem =
            format!("its outputs have {output_value} satoshis, and its inputs {input_value}");
        reject_field(FORMAT, problem)
    })
}

fn select_taproot_sighash_type(input: &Input) -> TapSighashType {
    match input.sighash_type == Some(TapSighashType::All.into()) {
        true => TapSighashType::All,
        false => TapSighashType::Default,
    }
}

fn compute_digest(
    cache: &mut SighashCache<&bitcoin::Transaction>,
    index: usize,
    input: &Input,
    spent_outputs: &[TxOut],
    spend: &Spend,
) -> Result<[u8; 32]> {
    if let Some(sighash_type) = input.sighash_type.filter(|value| value.to_u32() > 1) {
        let problem = format!(
            "sighash_type {sighash_type} would let others change the transaction; expected ALL or DEFAULT"
        );
        return Err(reject_input(index, problem));
    }
    let (value, prevouts) = (spent_outputs[index].value, Prevouts::All(spent_outputs));
    let (ecdsa_type, taproot_type) = (EcdsaSighashType::All, select_taproot_sighash_type(input));
    let valid = "the index, the scripts and the number of spent outputs are valid";
    Ok(match spend {
        Spend::WitnessKey(key) => {
            let program = ScriptBuf::new_p2wpkh(&key.wpubkey_hash());
            cache
                .p2wpkh_signature_hash(index, &program, value, ecdsa_type)
                .expect(valid)
                .to_byte_array()
        }
        Spend::WitnessScript(_) => {
            let script = input.witness_script.as_ref().expect(valid);
            if script.len() > MAX_WITNESS_SCRIPT_BYTES {
                let problem = format!(
                    "witness_script has {} bytes; the limit is {MAX_WITNESS_SCRIPT_BYTES}",
                    script.len()
                );
                return Err(reject_input(index, problem));
            }
            cache
                .p2wsh_signature_hash(index, script, value, ecdsa_type)
                .expect(valid)
                .to_byte_array()
        }
        Spend::TaprootKey(_) => cache
            .taproot_key_spend_signature_hash(index, &prevouts, taproot_type)
            .expect(valid)
            .to_byte_array(),
        Spend::TaprootLeaf(_, leaf) => cache
            .taproot_script_spend_signature_hash(index, &prevouts, *leaf, taproot_type)
            .expect(valid)
            .to_byte_array(),
    })
}
