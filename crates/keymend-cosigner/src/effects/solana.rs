//! The instructions of a Solana message. Each is matched with its exact length.

use alloy_primitives::U256;
use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest, Sha256};
use solana_address::Address;
use solana_message::VersionedMessage;
use solana_message::compiled_instruction::CompiledInstruction;

use super::{Movement, Payment};
use crate::asset::{Action, Asset, Chain};

const SYSTEM_PROGRAM: Address = Address::from_str_const("11111111111111111111111111111111");
const TOKEN_PROGRAM: Address =
    Address::from_str_const("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA");
const TOKEN_ACCOUNT_PROGRAM: Address =
    Address::from_str_const("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL");
const BUDGET_PROGRAM: Address =
    Address::from_str_const("ComputeBudget111111111111111111111111111111");
const MEMO_PROGRAM: Address =
    Address::from_str_const("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr");
/// The default of `@solana-program/memo`. Its code is not trusted, so it must get no account.
const MEMO_4_PROGRAM: Address =
    Address::from_str_const("Memo4c2pN8afCj432Lb7RMVKi9PbQnnW7ewFFaV3oAH");

const LAMPORTS_PER_SIGNATURE: u128 = 5000;
/// The deposit for a token account of 165 bytes. Its owner can collect it, so it counts as a fee.
const TOKEN_ACCOUNT_LAMPORTS: u128 = 2_039_280;
const DEFAULT_UNITS_PER_INSTRUCTION: usize = 200_000;
/// The default for the system and compute budget programs, which are built into the runtime.
const BUILTIN_UNITS_PER_INSTRUCTION: usize = 3000;
const MAX_UNIT_LIMIT: usize = 1_400_000;

enum Instruction {
    Movement(Movement),
    CreateTokenAccount(Address),
    SetUnitLimit(u32),
    /// In millionths of a lamport.
    SetUnitPrice(u64),
    WithoutEffect,
}

pub(super) fn decode_message(message: &VersionedMessage) -> Result<Payment, String> {
    let (mut movements, mut created_accounts) = (Vec::new(), Vec::new());
    let (mut unit_limit, mut unit_price) = (None, 0);
    for (index, instruction) in message.instructions().iter().enumerate() {
        let instruction = decode_instruction(message.static_account_keys(), instruction);
        match instruction.map_err(|problem| format!("instructions[{index}]: {problem}"))? {
            Instruction::Movement(movement) => movements.push(movement),
            Instruction::CreateTokenAccount(account) => created_accounts.push(account),
            Instruction::SetUnitLimit(limit) => unit_limit = unit_limit.max(Some(limit as usize)),
            Instruction::SetUnitPrice(price) => unit_price = unit_price.max(price),
            Instruction::WithoutEffect => {}
        }
    }
    let receives_tokens = |account: &Address| {
        movements.iter().any(|Movement { action, asset, recipient, .. }| {
            (*action, &recipient[..]) == (Action::Transfer, account.as_ref())
                && *asset != Asset::Native
        })
    };
    if let Some(account) = created_accounts.iter().find(|account| !receives_tokens(account)) {
        return Err(format!(
            "it creates the token account {account}, but transfers no tokens to it"
        ));
    }
    let count_default_units = |instruction: &CompiledInstruction| match message
        .static_account_keys()[usize::from(instruction.program_id_index)]
    {
        SYSTEM_PROGRAM | BUDGET_PROGRAM => BUILTIN_UNITS_PER_INSTRUCTION,
        _ => DEFAULT_UNITS_PER_INSTRUCTION,
    };
    let default_limit = message.instructions().iter().map(count_default_units).sum();
    let unit_limit = unit_limit.unwrap_or(default_limit).min(MAX_UNIT_LIMIT);
    let fee = u128::from(message.header().num_required_signatures) * LAMPORTS_PER_SIGNATURE
        + (u128::from(unit_price) * unit_limit as u128).div_ceil(1_000_000)
        + created_accounts.len() as u128 * TOKEN_ACCOUNT_LAMPORTS;
    let blockhash = Address::from(message.recent_blockhash().to_bytes());
    let description =
        format!("fee payer {}, blockhash {blockhash}", message.static_account_keys()[0]);
    Ok(Payment { chain: Chain::Solana, movements, fee: U256::from(fee), description })
}

fn decode_instruction(
    keys: &[Address],
    instruction: &CompiledInstruction,
) -> Result<Instruction, String> {
    let get_account = |position: usize| match instruction.accounts.get(position) {
        None => Err(format!("accounts[{position}] is missing")),
        Some(index) => keys.get(usize::from(*index)).copied().ok_or_else(|| {
            format!("accounts[{position}] comes from a lookup table, whose content is unknown")
        }),
    };
    let build_movement = |action, asset, position, amount: [u8; 8]| {
        let amount = U256::from(u64::from_le_bytes(amount));
        Ok(Instruction::Movement(Movement::new(action, asset, get_account(position)?, amount)))
    };
    let program = &keys[usize::from(instruction.program_id_index)];
    match (program, &instruction.data[..]) {
        (&SYSTEM_PROGRAM, [2, 0, 0, 0, amount @ ..]) if let Ok(amount) = amount.try_into() => {
            build_movement(Action::Transfer, Asset::Native, 1, amount)
        }
        // TransferChecked and ApproveChecked: the source, the mint, the recipient and the authority.
        (&TOKEN_PROGRAM, [tag @ (12 | 13), amount @ .., decimals])
            if let Ok(amount) = amount.try_into() =>
        {
            let action = if *tag == 12 { Action::Transfer } else { Action::Approve };
            build_movement(
                action,
                Asset::Spl { mint: get_account(1)?, decimals: *decimals },
                2,
                amount,
            )
        }
        (&TOKEN_PROGRAM, [3 | 4, ..]) => {
            Err("Transfer and Approve do not name the mint; use TransferChecked or ApproveChecked"
                .into())
        }
        // Create and CreateIdempotent, which pass the payer's signature to the program in position 5.
        (&TOKEN_ACCOUNT_PROGRAM, [] | [0 | 1]) if get_account(5)? == TOKEN_PROGRAM => {
            get_account(1).map(Instruction::CreateTokenAccount)
        }
        (&BUDGET_PROGRAM, [2, limit @ ..]) if let Ok(limit) = limit.try_into() => {
            Ok(Instruction::SetUnitLimit(u32::from_le_bytes(limit)))
        }
        (&BUDGET_PROGRAM, [3, price @ ..]) if let Ok(price) = price.try_into() => {
            Ok(Instruction::SetUnitPrice(u64::from_le_bytes(price)))
        }
        // AdvanceNonceAccount, RequestHeapFrame, SetLoadedAccountsDataSizeLimit and any memo.
        (&SYSTEM_PROGRAM, [4, 0, 0, 0])
        | (&BUDGET_PROGRAM, [1 | 4, _, _, _, _])
        | (&MEMO_PROGRAM, _) => Ok(Instruction::WithoutEffect),
        (&MEMO_4_PROGRAM, _) if instruction.accounts.is_empty() => Ok(Instruction::WithoutEffect),
        (&MEMO_4_PROGRAM, _) => Err(format!("a memo with accounts needs program {MEMO_PROGRAM}")),
        _ => Err(format!("no rule can allow this instruction of program {program}")),
    }
}

/// Returns the associated token account of `owner`: the first program address that is off the curve.
pub(crate) fn derive_token_account(owner: &Address, mint: &Address) -> Address {
    let hash_seeds = |bump: u8| -> [u8; 32] {
        let seeds: [&[u8]; 6] = [
            owner.as_ref(),
            TOKEN_PROGRAM.as_ref(),
            mint.as_ref(),
            &[bump],
            TOKEN_ACCOUNT_PROGRAM.as_ref(),
            b"ProgramDerivedAddress",
        ];
        Sha256::digest(seeds.concat()).into()
    };
    let mut hashes = (1..=u8::MAX).rev().map(hash_seeds);
    let hash = hashes.find(|hash| CompressedEdwardsY(*hash).decompress().is_none());
    hash.expect("half of all hashes are off the curve").into()
}
