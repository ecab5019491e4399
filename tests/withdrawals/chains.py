"""Builds and verifies transactions with each chain's own libraries."""

import hashlib
import json
import secrets
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pbk
from embit import bip32, ec, script
from embit.networks import NETWORKS
from embit.psbt import PSBT, DerivationPath
from embit.transaction import Transaction, TransactionInput, TransactionOutput
from eth_keys.datatypes import PublicKey
from solders.account import Account
from solders.instruction import AccountMeta, Instruction
from solders.litesvm import LiteSVM
from solders.message import MessageV0
from solders.pubkey import Pubkey
from solders.signature import Signature
from solders.token import ID as TOKEN_PROGRAM
from solders.token.associated import get_associated_token_address
from solders.token.state import Mint, TokenAccount, TokenAccountState
from solders.transaction import VersionedTransaction
from solders.transaction_metadata import FailedTransactionMetadata
from web3 import Web3

from keymend import Key

SDK_DIRECTORY = Path(__file__).parents[2] / "sdk" / "typescript"
CHAIN_ID = 31337
ETHEREUM_CHAIN = f"eip155:{CHAIN_ID}"
ETHER = 10**18
TOKEN_DECIMALS = 6
ETHEREUM_RECIPIENT = Web3.to_checksum_address(bytes([0xAB]) * 20)
ETHEREUM_THIEF = Web3.to_checksum_address(bytes([0xCD]) * 20)
BITCOIN_RECIPIENT = script.p2wpkh(ec.PrivateKey(bytes([1]) * 32).get_public_key())
BITCOIN_THIEF = script.p2wpkh(ec.PrivateKey(bytes([2]) * 32).get_public_key())
BITCOIN_ADDRESS = BITCOIN_RECIPIENT.address(NETWORKS["regtest"])
SOLANA_RECIPIENT, SOLANA_THIEF, MINT = (Pubkey(bytes([byte]) * 32) for byte in (7, 8, 9))
SYSTEM_PROGRAM = Pubkey.default()
TOKEN_ACCOUNT_PROGRAM = Pubkey.from_string("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL")


def derive_ethereum_address(key: Key, path="m"):
    return PublicKey.from_compressed_bytes(key.derive_public_key(path)).to_checksum_address()


def deploy_token(chain, holder):
    """Return OpenZeppelin's ERC-20 with permits, all of which `holder` owns."""
    output = subprocess.check_output(["node", "tests/compile-token.js"], cwd=SDK_DIRECTORY)
    contract = chain.eth.contract(**json.loads(output))
    transaction_hash = contract.constructor(holder).transact({"from": chain.eth.accounts[0]})
    address = chain.eth.wait_for_transaction_receipt(transaction_hash)["contractAddress"]
    return chain.eth.contract(address, abi=contract.abi)


def build_ethereum_transaction(**fields):
    defaults = {"chainId": CHAIN_ID, "nonce": secrets.randbits(40), "to": ETHEREUM_RECIPIENT}
    return defaults | {"gas": 100_000, "maxFeePerGas": 10**10, "maxPriorityFeePerGas": 1} | fields


def build_permit(token, owner, spender, value):
    def declare_fields(text):
        return [
            dict(zip(("type", "name"), field.split(), strict=True)) for field in text.split(",")
        ]

    fields = "address owner,address spender,uint256 value,uint256 nonce,uint256 deadline"
    domain = {"name": "Token", "version": "1", "chainId": CHAIN_ID}
    message = {"owner": owner, "spender": spender, "value": value, "deadline": 2**200}
    return {
        "types": {"Permit": declare_fields(fields)},
        "primaryType": "Permit",
        "domain": domain | {"verifyingContract": token.address},
        "message": message | {"nonce": token.functions.nonces(owner).call()},
    }


@dataclass
class Coin:
    """An amount at the P2WPKH or BIP-86 address of a key."""

    key: Key
    path: str
    value: int

    def derive_public_key(self):
        return ec.PublicKey.parse(self.key.derive_public_key(self.path).rjust(33, b"\2"))

    def build_output(self):
        build_script = script.p2tr if self.key.scheme == "bip340" else script.p2wpkh
        return TransactionOutput(self.value, build_script(self.derive_public_key()))

    def add_origin(self, scope):
        public_key = self.derive_public_key()
        origin = DerivationPath(bytes(4), bip32.parse_path(self.path))
        if self.key.scheme == "bip340":
            scope.taproot_internal_key = public_key
            scope.taproot_bip32_derivations[public_key] = [], origin
        else:
            scope.bip32_derivations[public_key] = origin


def build_psbt(inputs, outputs):
    """Spend `inputs`. Each input and output is a `Coin` or a `TransactionOutput`."""

    def build_output(item):
        return item.build_output() if isinstance(item, Coin) else item

    previous = [
        Transaction(vin=[TransactionInput(secrets.token_bytes(32), 0)], vout=[build_output(item)])
        for item in inputs
    ]
    spends = [TransactionInput(transaction.txid(), 0) for transaction in previous]
    psbt = PSBT(Transaction(vin=spends, vout=list(map(build_output, outputs))))
    for scope, transaction in zip(psbt.inputs, previous, strict=True):
        scope.non_witness_utxo, scope.witness_utxo = transaction, transaction.vout[0]
    for scope, item in zip(psbt.inputs + psbt.outputs, inputs + outputs, strict=True):
        if isinstance(item, Coin):
            item.add_origin(scope)
    return psbt


def verify_inputs(raw_transaction, psbt):
    """Return whether Bitcoin Core's script interpreter accepts each input."""
    transaction = pbk.Transaction(raw_transaction)
    spent = [scope.witness_utxo for scope in psbt.inputs]
    scripts = [pbk.ScriptPubkey(output.script_pubkey.data) for output in spent]
    outputs = [
        pbk.TransactionOutput(scripts[index], spent[index].value) for index in range(len(spent))
    ]
    data, flags = (
        pbk.script.PrecomputedTransactionData(transaction, outputs),
        pbk.ScriptVerificationFlags.ALL,
    )
    return [
        scripts[index].verify(output.value, transaction, data, index, flags)
        for index, output in enumerate(spent)
    ]


def hash_with_tag(tag, data):
    return hashlib.sha256(2 * hashlib.sha256(tag.encode()).digest() + data).digest()


class Solana:
    """LiteSVM, in which `key` has 100 SOL and 1,000 tokens of `MINT`."""

    def __init__(self, key, path="m"):
        self.runtime, self.owner = LiteSVM(), Pubkey(key.derive_public_key(path))
        self.source = get_associated_token_address(self.owner, MINT)
        self.runtime.airdrop(self.owner, 100 * 10**9)
        supply = 1000 * 10**TOKEN_DECIMALS
        for address, state in [
            (MINT, Mint(None, supply, TOKEN_DECIMALS, True)),
            (
                self.source,
                TokenAccount(
                    MINT, self.owner, supply, None, TokenAccountState.Initialized, None, 0
                ),
            ),
        ]:
            self.runtime.set_account(address, Account(10**9, bytes(state), TOKEN_PROGRAM))

    def build_transaction(self, *instructions, tables=()):
        blockhash = self.runtime.latest_blockhash()
        message = MessageV0.try_compile(self.owner, instructions, tables, blockhash)
        signatures = [Signature.default()] * message.header.num_required_signatures
        return bytes(VersionedTransaction.populate(message, signatures))

    def build_token_instruction(self, recipient, amount, tag=12, decimals=TOKEN_DECIMALS):
        """Return a TransferChecked, or with the tag 13 an ApproveChecked."""
        accounts = [(self.source, False, True), (MINT, False, False), (recipient, False, True)]
        accounts = [AccountMeta(*account) for account in [*accounts, (self.owner, True, False)]]
        data = bytes([tag, *amount.to_bytes(8, "little"), decimals])
        return Instruction(TOKEN_PROGRAM, data, accounts)

    def build_account_creation(self, owner, token_program=TOKEN_PROGRAM):
        accounts = [AccountMeta(self.owner, True, True)]
        accounts += [AccountMeta(get_associated_token_address(owner, MINT), False, True)]
        others = owner, MINT, SYSTEM_PROGRAM, token_program
        accounts += [AccountMeta(address, False, False) for address in others]
        return Instruction(TOKEN_ACCOUNT_PROGRAM, b"\1", accounts)

    def execute_transaction(self, signed):
        outcome = self.runtime.send_transaction(VersionedTransaction.from_bytes(signed.data))
        assert not isinstance(outcome, FailedTransactionMetadata), outcome
        assert str(outcome.signature()) == signed.transaction_id

    def get_token_balance(self, owner):
        account = self.runtime.get_account(get_associated_token_address(owner, MINT))
        return TokenAccount.from_bytes(account.data).amount
