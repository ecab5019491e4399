//! The outputs and the fee of a PSBT.

use alloy_primitives::U256;
use keymend_wallet::psbt::BitcoinTransaction;

use super::{Movement, Payment};
use crate::asset::{Action, Asset, Chain};

pub(super) fn decode_transaction(transaction: &BitcoinTransaction) -> Result<Payment, String> {
    if let Some(index) = transaction.find_unproven_input() {
        return Err(format!(
            "inputs[{index}] lacks non_witness_utxo, so the fee is unproven; a segwit version 0 signature does not cover the amounts of other inputs"
        ));
    }
    let unsigned = &transaction.psbt.unsigned_tx;
    let movements =
        unsigned.output.iter().zip(&transaction.output_owners).map(|(output, owner)| {
            let (script, amount) =
                (output.script_pubkey.as_bytes(), U256::from(output.value.to_sat()));
            Movement {
                owner: owner.clone(),
                ..Movement::new(Action::Transfer, Asset::Native, script, amount)
            }
        });
    Ok(Payment {
        chain: Chain::Bitcoin,
        movements: movements.collect(),
        fee: U256::from(
            transaction.fee.ok_or("an input has no UTXO data, so the fee is unknown")?.to_sat(),
        ),
        description: format!(
            "{} inputs, unsigned txid {}",
            unsigned.input.len(),
            unsigned.compute_txid()
        ),
    })
}
